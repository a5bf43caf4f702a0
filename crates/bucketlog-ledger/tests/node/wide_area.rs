//! Nodes on different continents.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep_until};

use crate::cluster::Cluster;
use crate::workload::Workload;

/// The round trip of every connection to each node.
const ROUND_TRIPS_MS: [u64; 5] = [200, 320, 260, 320, 290];

#[tokio::test]
async fn distant_nodes_keep_one_leader_and_replace_it() {
    check_distant_nodes(true).await;
}

#[tokio::test]
async fn nodes_whose_round_trips_grow_keep_one_leader_and_replace_it() {
    check_distant_nodes(false).await;
}

async fn check_distant_nodes(is_delayed_at_start: bool) {
    let mut cluster = Cluster::new(5, 3);
    cluster.has_disk_faults = false;
    let delays_ms =
        ROUND_TRIPS_MS.map(|round_trip| Arc::new(AtomicU64::new(if is_delayed_at_start { round_trip / 2 } else { 0 })));
    for (config, delay_ms) in cluster.configs.iter_mut().zip(&delays_ms) {
        let listener = TcpListener::bind(config.listen_address).await.unwrap();
        config.listen_address.set_port(config.listen_address.port() + 50);
        tokio::spawn(run_proxy(listener, config.listen_address, delay_ms.clone()));
    }
    cluster.start_network().await;
    delays_ms
        .iter()
        .zip(ROUND_TRIPS_MS)
        .for_each(|(delay_ms, round_trip)| delay_ms.store(round_trip / 2, Ordering::Relaxed));
    let workload = Workload::start(&cluster);
    workload.wait_for_progress().await;
    workload.wait_for_progress().await;
    let leader = cluster.find_leader().await;
    let term = cluster.read_metric(leader, "term").await;
    workload.wait_for_progress().await;
    workload.wait_for_progress().await;
    assert_eq!(cluster.read_metric(leader, "term").await, term);

    cluster.kill_nodes(&[leader]);
    workload.wait_for_progress().await;
    cluster.start_stopped_nodes().await;
    workload.check_nodes(&cluster, &[0, 1, 2, 3, 4]).await;
}

async fn run_proxy(listener: TcpListener, target: SocketAddr, delay_ms: Arc<AtomicU64>) {
    loop {
        let (client, _) = listener.accept().await.unwrap();
        let Ok(server) = TcpStream::connect(target).await else { continue };
        [&client, &server].into_iter().for_each(|stream| _ = stream.set_nodelay(true));
        let ((client_reader, client_writer), (server_reader, server_writer)) =
            (client.into_split(), server.into_split());
        tokio::spawn(forward_bytes(client_reader, server_writer, delay_ms.clone()));
        tokio::spawn(forward_bytes(server_reader, client_writer, delay_ms.clone()));
    }
}

async fn forward_bytes(mut reader: OwnedReadHalf, mut writer: OwnedWriteHalf, delay_ms: Arc<AtomicU64>) {
    let (sender, mut receiver) = mpsc::unbounded_channel();
    let read_chunks = async move {
        let mut buffer = vec![0; 1 << 16];
        while let Ok(length @ 1..) = reader.read(&mut buffer).await {
            _ = sender.send((
                Instant::now() + Duration::from_millis(delay_ms.load(Ordering::Relaxed)),
                buffer[..length].to_vec(),
            ));
        }
    };
    let write_chunks = async move {
        while let Some((time, chunk)) = receiver.recv().await {
            sleep_until(time).await;
            if writer.write_all(&chunk).await.is_err() {
                break;
            }
        }
    };
    tokio::join!(read_chunks, write_chunks);
}
