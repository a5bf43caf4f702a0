//! Transfers over a link that is too slow for one message of the largest size.

use std::net::SocketAddr;
use std::time::Duration;

use bucketlog_rpc::{LedgerClient, TlsIdentity};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::sleep;

use crate::cluster::{Cluster, wait_until};
use crate::workload::read_feed;

const BYTES_PER_SECOND: f64 = 100_000.0;
/// A connection is closed after this many bytes in one direction.
const MAX_CONNECTION_BYTES: u64 = 600_000;
const BUCKET_COUNT: u32 = 12_288;

#[tokio::test]
async fn a_feed_catches_up_over_a_slow_link() {
    let mut cluster = Cluster::new(1, 3);
    cluster.start_network().await;
    let parties = &cluster.parties;
    cluster.client.submit(&parties.sign_creation(0..2048)).await.unwrap();
    let (provider, end_index) = (parties.get_provider(0).public_key(), cluster.read_metric(0, "records_total").await);
    let mut genesis = cluster.genesis.clone();
    genesis.ledger_nodes[0].address = start_slow_proxy(cluster.configs[0].listen_address).await.to_string();
    let client = LedgerClient::new(&TlsIdentity::generate(parties.network), &genesis);
    let records = read_feed(&client, provider, end_index.unwrap()).await;
    assert!(records.len() > 2048);
    assert!(records == read_feed(&cluster.client, provider, end_index.unwrap()).await);
}

#[tokio::test]
async fn a_state_copy_ends_over_a_slow_link_whose_connections_fail() {
    let mut cluster = Cluster::new(3, 6);
    cluster.has_disk_faults = false;
    cluster.configs.iter_mut().for_each(|config| config.archive_bytes = 0);
    let address = start_slow_proxy(cluster.configs[2].listen_address).await;
    cluster.peer_addresses.extend([((0, 2), address), ((1, 2), address)]);
    cluster.start_network().await;
    cluster.kill_nodes(&[2]);
    std::fs::remove_dir_all(&cluster.configs[2].data_directory).unwrap();
    for first_index in (0..BUCKET_COUNT).step_by(256) {
        cluster.client.submit(&cluster.parties.sign_creation(first_index..first_index + 256)).await.unwrap();
    }
    for index in 0..2 {
        let is_purged = async || cluster.read_metric(index, "purged_index").await.filter(|purged| *purged > 0);
        wait_until("the log is purged", is_purged).await;
    }
    cluster.start_stopped_nodes().await;
    let bucket = cluster.parties.get_bucket_id(BUCKET_COUNT - 1);
    assert!(cluster.connect_to_node(2).get_bucket(bucket).await.unwrap().is_some());
}

async fn start_slow_proxy(target: SocketAddr) -> SocketAddr {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    tokio::spawn(async move {
        while let Ok((client, _)) = listener.accept().await {
            let Ok(server) = TcpStream::connect(target).await else { continue };
            [&client, &server].into_iter().for_each(|stream| _ = stream.set_nodelay(true));
            let ((client_reader, client_writer), (server_reader, server_writer)) =
                (client.into_split(), server.into_split());
            tokio::spawn(async move {
                tokio::select! {
                    () = relay_bytes(client_reader, server_writer) => {}
                    () = relay_bytes(server_reader, client_writer) => {}
                }
            });
        }
    });
    address
}

async fn relay_bytes(reader: OwnedReadHalf, mut writer: OwnedWriteHalf) {
    let (mut reader, mut buffer) = (reader.take(MAX_CONNECTION_BYTES), [0; 8192]);
    while let Ok(length @ 1..) = reader.read(&mut buffer).await
        && writer.write_all(&buffer[..length]).await.is_ok()
    {
        sleep(Duration::from_secs_f64(length as f64 / BYTES_PER_SECOND)).await;
    }
}
