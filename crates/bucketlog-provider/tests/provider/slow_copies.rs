//! Transfers between providers that take longer than any fixed timeout.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpSocket;
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::time::{sleep, timeout};

use crate::bucket::Bucket;
use crate::cluster::{Cluster, wait_until};
use crate::faults::damage_blob;

/// A blob takes 13 s.
const BYTES_PER_SECOND: usize = 40_000;
const BLOB_BYTES: usize = 512 << 10;
const BLOB_START: [u8; 1000] = [7; 1000];

#[derive(Default)]
struct Throttle {
    /// For each direction of each connection. 0 means no limit.
    bytes_per_second: AtomicUsize,
    /// Counted while there is a limit.
    byte_count: AtomicUsize,
    /// Makes new connections lose the bytes that the link has not carried when their sender closes them.
    should_discard_on_close: AtomicBool,
}

impl Throttle {
    async fn relay_bytes(self: Arc<Self>, mut reader: OwnedReadHalf, writer: OwnedWriteHalf) -> io::Result<()> {
        if !self.should_discard_on_close.load(Ordering::Relaxed) {
            return self.copy_bytes(reader, writer).await;
        }
        let (queue_reader, mut queue_writer) = tokio::io::duplex(16 << 20);
        tokio::select! {
            result = tokio::io::copy(&mut reader, &mut queue_writer) => result.map(drop),
            result = self.copy_bytes(queue_reader, writer) => result,
        }
    }

    async fn copy_bytes(&self, mut reader: impl AsyncRead + Unpin, mut writer: OwnedWriteHalf) -> io::Result<()> {
        let mut buffer = [0; 4096];
        while let length @ 1.. = reader.read(&mut buffer).await? {
            if let rate @ 1.. = self.bytes_per_second.load(Ordering::Relaxed) {
                self.byte_count.fetch_add(length, Ordering::Relaxed);
                sleep(Duration::from_secs_f64(length as f64 / rate as f64)).await;
            }
            writer.write_all(&buffer[..length]).await?;
        }
        Ok(())
    }
}

/// With the default buffer, the proxy would acknowledge megabytes that its link has not carried.
fn create_socket() -> TcpSocket {
    let socket = TcpSocket::new_v4().unwrap();
    socket.set_recv_buffer_size(64 << 10).unwrap();
    socket
}

/// Starts a cluster whose providers are behind proxies, with a bucket of one blob.
async fn start_cluster() -> (Cluster, Bucket, Arc<Throttle>) {
    let (mut cluster, throttle) = (Cluster::new(), Arc::new(Throttle::default()));
    for config in &mut cluster.configs {
        let socket = create_socket();
        socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
        let listener = socket.listen(64).unwrap();
        (config.advertised_address, config.audit_samples_per_second) = (listener.local_addr().unwrap().to_string(), 0);
        let (target, throttle) = (config.listen_address, throttle.clone());
        tokio::spawn(async move {
            while let Ok((client, _)) = listener.accept().await {
                let Ok(server) = create_socket().connect(target).await else { continue };
                let (client, server) = (client.into_split(), server.into_split());
                tokio::spawn(throttle.clone().relay_bytes(client.0, server.1));
                tokio::spawn(throttle.clone().relay_bytes(server.0, client.1));
            }
        });
    }
    cluster.start_all().await;
    let bucket = Bucket::create(&cluster).await;
    bucket
        .append_blob(&cluster.connect_provider(0), [&BLOB_START[..], &vec![1; BLOB_BYTES - BLOB_START.len()]].concat())
        .await;
    for index in 0..3 {
        cluster.wait_for_metric(index, "entries", 1).await;
    }
    throttle.bytes_per_second.store(BYTES_PER_SECOND, Ordering::Relaxed);
    (cluster, bucket, throttle)
}

#[tokio::test]
async fn empty_disk_recovers_over_a_slow_link() {
    let (mut cluster, _, throttle) = start_cluster().await;
    cluster.stop_provider(0);
    std::fs::remove_dir_all(&cluster.configs[0].data_directory).unwrap();
    cluster.waive_disk_consent(0);
    throttle.should_discard_on_close.store(true, Ordering::Relaxed);
    cluster.spawn_provider(0);
    cluster.wait_for_metric(0, "entries", 1).await;
    assert!(throttle.byte_count.load(Ordering::Relaxed) < BLOB_BYTES * 5 / 2, "a peer has sent the blob twice");
}

#[tokio::test]
async fn repair_over_a_slow_link_outlasts_the_reads_that_need_it() {
    let (cluster, bucket, throttle) = start_cluster().await;
    damage_blob(&cluster, 0, &BLOB_START).await;
    let client = cluster.connect_provider(0);
    let is_repaired = async || {
        timeout(Duration::from_millis(500), client.read(bucket.build_read(0))).await.ok();
        cluster.get_metric(0, "repaired_entries_total").await.filter(|count| *count == 1)
    };
    wait_until("the entry is repaired", is_repaired).await;
    assert!(throttle.byte_count.load(Ordering::Relaxed) < BLOB_BYTES * 5 / 2, "a peer has sent the blob twice");
}

#[tokio::test]
async fn proposal_is_not_repeated_while_a_slow_link_carries_it() {
    let (mut cluster, bucket, throttle) = start_cluster().await;
    cluster.stop_provider(2);
    throttle.bytes_per_second.store(5 * BYTES_PER_SECOND, Ordering::Relaxed);
    let client = cluster.connect_provider(0);
    bucket.append_blob(&client, vec![2; 2 * BLOB_BYTES]).await;
    // This round's messages follow every queued copy of the blob.
    bucket.append_blob(&client, "last").await;
    // The client's upload passes a proxy too. Then the blob can be forwarded, and both primaries can propose it.
    let byte_count = throttle.byte_count.load(Ordering::Relaxed) - 2 * BLOB_BYTES;
    assert!(byte_count < 7 * BLOB_BYTES, "the links have carried {byte_count} bytes");
}

#[tokio::test]
async fn repair_asks_a_returning_peer_while_a_slow_one_still_sends() {
    let (mut cluster, bucket, throttle) = start_cluster().await;
    cluster.stop_provider(2);
    damage_blob(&cluster, 0, &BLOB_START).await;
    // The blob would take over 2 minutes.
    throttle.bytes_per_second.store(BYTES_PER_SECOND / 12, Ordering::Relaxed);
    let (client, request) = (cluster.connect_provider(0), bucket.build_read(0));
    tokio::spawn(async move { client.read(request).await });
    cluster.wait_for_metric(0, "declared_losses_total", 1).await;
    // The second pass finds the slow peer overdue, and the other one down.
    sleep(Duration::from_secs(12)).await;
    cluster.configs[2].advertised_address = cluster.configs[2].listen_address.to_string();
    cluster.start_provider(2).await;
    cluster.wait_for_metric(0, "repaired_entries_total", 1).await;
}
