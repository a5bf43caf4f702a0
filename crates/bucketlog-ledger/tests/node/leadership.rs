//! A leader that callers or other nodes cannot reach, or whose disk hangs.

use std::collections::HashMap;
use std::fs::{self, File};
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use bucketlog_proof::Operation;
use bucketlog_rpc::{LedgerClient, LedgerError, TlsIdentity};
use futures::StreamExt;
use tokio::io::{AsyncReadExt, AsyncWriteExt, copy};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::{JoinHandle, JoinSet};

use crate::cluster::{Cluster, TIMEOUT, wait_until};
use crate::disk_faults::{HUNG_READ, HUNG_SYNC, HUNG_VERSION_SYNC};
use crate::workload::Workload;

#[tokio::test]
async fn a_caller_that_reaches_only_followers_commits() {
    let cluster = Cluster::start(5).await;
    let (parties, leader) = (&cluster.parties, cluster.find_leader().await);
    let silent_listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let refusing_address = format!("{}:1", cluster.configs[0].listen_address.ip());
    for (index, address) in (0..).zip([refusing_address, silent_listener.local_addr().unwrap().to_string()]) {
        let mut genesis = cluster.genesis.clone();
        genesis.ledger_nodes[leader].address = address;
        let connect = |key| LedgerClient::new(&TlsIdentity::new(key, parties.network), &genesis).with_timeout(TIMEOUT);
        let (client, provider) = (connect(&parties.owner), connect(parties.get_provider(index)));
        client.submit(&parties.sign_creation(index..index + 1)).await.unwrap();
        let value = parties.build_value(index, 1);
        provider.submit(&parties.sign_submissions(index, &[value])).await.unwrap();
        assert_eq!(client.get_bucket(value.bucket).await.unwrap().unwrap().decision, Some(value));
        let mut forged = parties.sign_operation(index, Operation::PostAnchor(parties.build_anchor(index, 1)));
        forged.signature.0[0] ^= 1;
        assert!(matches!(client.submit(&forged).await, Err(LedgerError::Rejected(_))));
    }
}

#[tokio::test]
async fn a_leader_without_a_majority_lets_three_connected_voters_elect_another() {
    let mut cluster = Cluster::new(5, 6);
    let links = start_links(&mut cluster).await;
    cluster.start_network().await;
    let workload = Workload::start(&cluster);
    let leader = cluster.find_leader().await;
    let [stopped, first, second, third] = [1, 2, 3, 4].map(|offset| (leader + offset) % 5);
    cluster.kill_nodes(&[stopped]);
    for follower in [first, second] {
        [(leader, follower), (follower, leader)].iter().for_each(|link| links[link].task.abort());
    }
    wait_for_resignation(&cluster, leader).await;
    workload.wait_for_progress().await;
    workload.check_nodes(&cluster, &[first, second, third]).await;
}

#[tokio::test]
async fn a_leader_whose_machine_is_slow_steps_down() {
    let cluster = Cluster::start(3).await;
    let workload = Workload::start(&cluster);
    // On a busy machine, a stall can also cause an ordinary election, and the next leader is then slowed.
    let stall_leader = async || {
        let leader = cluster.find_leader().await;
        for _ in 0..10 {
            cluster.signal_node(leader, libc::SIGSTOP);
            tokio::time::sleep(Duration::from_millis(150)).await;
            cluster.signal_node(leader, libc::SIGCONT);
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
        cluster.read_output(leader).contains("much slower than the other nodes").then_some(leader)
    };
    let slow_index = wait_until("a slow leader steps down", stall_leader).await;
    wait_for_resignation(&cluster, slow_index).await;
    workload.wait_for_progress().await;
    workload.check_nodes(&cluster, &[0, 1, 2]).await;
}

#[tokio::test]
async fn a_leader_whose_heartbeats_arrive_without_its_entries_steps_down() {
    let mut cluster = Cluster::new(5, 6);
    let links = start_links(&mut cluster).await;
    cluster.start_network().await;
    let leader = cluster.find_leader().await;
    let followers = [1, 2, 3, 4].map(|offset| (leader + offset) % 5);
    followers.iter().for_each(|follower| links[&(leader, *follower)].max_read_bytes.store(4096, Ordering::Relaxed));
    cluster.client.submit(&cluster.parties.sign_creation(0..256)).await.unwrap();
    assert_ne!(cluster.find_leader().await, leader);
}

#[tokio::test]
async fn a_leader_whose_reads_hang_steps_down() {
    check_hung_disk(HUNG_READ).await;
}

#[tokio::test]
async fn a_call_to_a_node_whose_reads_hang_blocks_no_runtime_thread() {
    let mut cluster = Cluster::new(1, 6);
    let config = &mut cluster.configs[0];
    (config.threads, config.cache_bytes, config.snapshot_interval_bytes, config.archive_bytes) = (1, 0, 1, 0);
    cluster.start_network().await;
    cluster.client.submit(&cluster.parties.sign_creation(0..6)).await.unwrap();
    // A published state keeps the memtables of its time, so several ticks must follow the flush.
    let min_index = cluster.read_metric(0, "applied_index").await.unwrap() + 4;
    let is_flushed = async || cluster.read_metric(0, "purged_index").await.filter(|index| *index >= min_index);
    wait_until("the providers' rows are on disk", is_flushed).await;
    File::create(cluster.get_node_directory(0).join(HUNG_READ)).unwrap();
    // The node serves a recent feed from memory, once it has classified the caller.
    let mut feed = cluster.connect_as_provider(0).follow(cluster.parties.get_provider(0).public_key(), 0);
    let batch = tokio::time::timeout(TIMEOUT, feed.next()).await.expect("the node's runtime is blocked");
    assert!(!batch.unwrap().records.is_empty());
}

#[tokio::test]
async fn a_leader_whose_syncs_hang_steps_down() {
    check_hung_disk(HUNG_SYNC).await;
}

#[tokio::test]
async fn a_leader_whose_sync_hangs_under_the_version_lock_steps_down() {
    check_hung_disk(HUNG_VERSION_SYNC).await;
}

#[tokio::test]
async fn restarted_nodes_do_not_wait_for_the_vote_of_a_follower_whose_syncs_hang() {
    let mut cluster = Cluster::start(5).await;
    let leader = cluster.find_leader().await;
    let [hung, restarted @ ..] = [1, 2, 3].map(|offset| (leader + offset) % 5);
    File::create(cluster.get_node_directory(hung).join(HUNG_SYNC)).unwrap();
    cluster.client.submit(&cluster.parties.sign_creation(0..1)).await.unwrap();
    cluster.kill_nodes(&restarted);
    cluster.start_nodes(&restarted);
    cluster.client.submit(&cluster.parties.sign_creation(1..2)).await.unwrap();
    assert!(cluster.client.get_bucket(cluster.parties.get_bucket_id(0)).await.unwrap().is_some());
}

async fn check_hung_disk(fault: &str) {
    let mut cluster = Cluster::new(5, 6);
    cluster.configs.iter_mut().for_each(|config| config.cache_bytes = 4096);
    cluster.start_network().await;
    let workload = Workload::start(&cluster);
    let has_tables = async || cluster.read_metric(0, "purged_index").await.filter(|index| *index > 0);
    wait_until("the state is on disk", has_tables).await;
    let leader = cluster.find_leader().await;
    let fault_path = cluster.get_node_directory(leader).join(fault);
    File::create(&fault_path).unwrap();
    wait_for_resignation(&cluster, leader).await;
    workload.wait_for_progress().await;
    let read_health = async || cluster.send_http_request(leader, "/health").await.ok();
    let is_reported = async || read_health().await.filter(|page| page.contains(" 503 ") && page.contains("the disk"));
    wait_until("/health names the disk", is_reported).await;
    fs::remove_file(fault_path).unwrap();
    workload.check_nodes(&cluster, &[0, 1, 2, 3, 4]).await;
}

async fn wait_for_resignation(cluster: &Cluster, index: usize) {
    let has_resigned = async || cluster.read_metric(index, "is_leader").await.filter(|is_leader| *is_leader == 0);
    wait_until("the leader steps down", has_resigned).await;
}

/// A proxy for the connections that one node opens to another.
struct Link {
    task: JoinHandle<()>,
    /// A connection stalls once the caller sends more than this at once, as with a wrong MTU.
    max_read_bytes: Arc<AtomicUsize>,
}

/// Returns the link of each caller and callee.
async fn start_links(cluster: &mut Cluster) -> HashMap<(usize, usize), Link> {
    let mut links = HashMap::new();
    for (source, target) in (0..5).flat_map(|source| (0..5).map(move |target| (source, target))) {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        cluster.peer_addresses.insert((source, target), listener.local_addr().unwrap());
        let (address, max_read_bytes) =
            (cluster.configs[target].listen_address, Arc::new(AtomicUsize::new(usize::MAX)));
        let limit = max_read_bytes.clone();
        let task = tokio::spawn(async move {
            let mut connections = JoinSet::new();
            while let Ok((client, _)) = listener.accept().await {
                connections.spawn(relay_connection(client, address, limit.clone()));
            }
        });
        links.insert((source, target), Link { task, max_read_bytes });
    }
    links
}

async fn relay_connection(mut client: TcpStream, address: SocketAddr, limit: Arc<AtomicUsize>) -> io::Result<()> {
    let mut server = TcpStream::connect(address).await?;
    client.set_nodelay(true).and(server.set_nodelay(true))?;
    let ((mut client_reader, mut client_writer), (mut server_reader, mut server_writer)) =
        (client.split(), server.split());
    let relay_requests = async {
        let (mut buffer, mut is_stalled) = (vec![0; 1 << 16], false);
        while let length @ 1.. = client_reader.read(&mut buffer).await? {
            is_stalled |= length > limit.load(Ordering::Relaxed);
            if !is_stalled {
                server_writer.write_all(&buffer[..length]).await?;
            }
        }
        Ok(())
    };
    tokio::select! {
        result = relay_requests => result,
        result = copy(&mut server_reader, &mut client_writer) => result.map(drop),
    }
}
