//! A leader that callers or other nodes cannot reach, or whose disk hangs.

use std::collections::HashMap;
use std::fs::{self, File};

use bucketlog_proof::Operation;
use bucketlog_rpc::{LedgerClient, LedgerError, TlsIdentity};
use tokio::io::copy_bidirectional;
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;

use crate::cluster::{Cluster, TIMEOUT, wait_until};
use crate::disk_faults::{HUNG_READ, HUNG_SYNC};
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
    let mut proxies = HashMap::new();
    for (source, target) in (0..5).flat_map(|source| (0..5).map(move |target| (source, target))) {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        cluster.peer_addresses.insert((source, target), listener.local_addr().unwrap());
        let address = cluster.configs[target].listen_address;
        let relay_connections = async move {
            let mut connections = JoinSet::new();
            while let Ok((mut client, _)) = listener.accept().await {
                connections.spawn(async move {
                    let mut server = TcpStream::connect(address).await?;
                    client.set_nodelay(true).and(server.set_nodelay(true))?;
                    copy_bidirectional(&mut client, &mut server).await
                });
            }
        };
        proxies.insert((source, target), tokio::spawn(relay_connections));
    }
    cluster.start_network().await;
    let workload = Workload::start(&cluster);
    let leader = cluster.find_leader().await;
    let [stopped, first, second, third] = [1, 2, 3, 4].map(|offset| (leader + offset) % 5);
    cluster.kill_nodes(&[stopped]);
    for follower in [first, second] {
        [(leader, follower), (follower, leader)].iter().for_each(|link| proxies[link].abort());
    }
    wait_for_resignation(&cluster, leader).await;
    workload.wait_for_progress().await;
    workload.check_nodes(&cluster, &[first, second, third]).await;
}

#[tokio::test]
async fn a_leader_whose_reads_hang_steps_down() {
    check_hung_disk(HUNG_READ).await;
}

#[tokio::test]
async fn a_leader_whose_syncs_hang_steps_down() {
    check_hung_disk(HUNG_SYNC).await;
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
