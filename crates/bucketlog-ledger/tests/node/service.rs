//! The public interface of a healthy cluster.

use std::time::Duration;

use bucketlog_ledger::state::{HEARTBEAT_TIMEOUT_MS, Outcome};
use bucketlog_proof::market::{MarketAnswer, MarketQuery, Plan, Purchase};
use bucketlog_proof::{Credits, Digest, DirectVerifier, Operation, ProviderStatus, Record};
use bucketlog_rpc::{LedgerError, RaftClient, TlsIdentity, connect};
use futures::future::join_all;

use crate::cluster::{Cluster, wait_until};
use crate::workload::Workload;

#[tokio::test]
async fn clusters_of_one_to_seven_nodes_commit_and_restart() {
    for node_count in [1, 2, 3, 7] {
        let mut cluster = Cluster::start(node_count).await;
        let indexes: Vec<usize> = (0..node_count.into()).collect();
        let workload = Workload::start(&cluster);
        workload.wait_for_progress().await;
        cluster.kill_nodes(&indexes);
        cluster.start_stopped_nodes().await;
        workload.wait_for_progress().await;
        workload.check_nodes(&cluster, &indexes).await;
    }
}

#[tokio::test]
async fn proofs_verify_with_the_genesis_file_and_missing_records_are_reported() {
    let cluster = Cluster::start(3).await;
    let (client, parties) = (&cluster.client, &cluster.parties);
    client.submit(&parties.sign_creation(0..100)).await.unwrap();
    let anchor = parties.build_anchor(0, 5);
    assert_eq!(client.submit(&parties.sign_operation(0, Operation::PostAnchor(anchor))).await, Ok(Outcome::Applied));

    let entry = client.get_bucket(parties.get_bucket_id(42)).await.unwrap().unwrap();
    let proof = client.prove_bucket(entry.record.bucket).await.unwrap().unwrap();
    assert_eq!(proof.verify(&cluster.genesis, &DirectVerifier), Ok(&Record::Bucket(entry.record)));
    let proof = client.prove_anchor(anchor.provider, anchor.root).await.unwrap().unwrap();
    assert_eq!(proof.verify(&cluster.genesis, &DirectVerifier), Ok(&Record::Anchor(anchor)));
    assert_eq!(client.get_provider(anchor.provider).await.unwrap().unwrap().position, Some(anchor.position));
    assert_eq!(client.list_providers().await.unwrap().len(), parties.providers.len());

    assert_eq!(client.get_bucket(parties.get_bucket_id(100)).await, Ok(None));
    assert_eq!(client.prove_anchor(anchor.provider, Digest([0; 32])).await, Ok(None));
    assert_eq!(client.prove_record(u64::MAX).await, Ok(None));
    let mut forged = parties.sign_creation(100..101);
    forged.signature.0[0] ^= 1;
    assert!(matches!(client.submit(&forged).await, Err(LedgerError::Rejected(_))));
}

/// `CreateBuckets` writes its agreements after all of its buckets, and a cost query reads both rows.
#[tokio::test]
async fn a_query_never_sees_part_of_a_command() {
    const BATCH_LENGTH: u32 = 2048;
    let cluster = Cluster::start(1).await;
    let (client, parties) = (&cluster.client.with_timeout(Duration::from_secs(30)), &cluster.parties);
    client.submit(&parties.sign_creation(0..BATCH_LENGTH)).await.unwrap();
    for first_index in (1..5).map(|batch_index| batch_index * BATCH_LENGTH) {
        let creation = parties.sign_creation(first_index..first_index + BATCH_LENGTH);
        // The query reads buckets in the order of their IDs. The lower ones delay it until the command is in progress.
        let new_bucket = (first_index..first_index + 16).map(|index| parties.get_bucket_id(index)).max().unwrap();
        let old_buckets = (0..BATCH_LENGTH).map(|index| parties.get_bucket_id(index));
        let buckets = old_buckets.filter(|bucket| *bucket < new_bucket).chain([new_bucket]).collect();
        let purchase = Purchase { buckets, min_plan: Plan::default(), min_paid_until_ms: 0, max_cost: Credits::ZERO };
        let query = MarketQuery::Cost(parties.owner.public_key(), purchase);
        let query_until_created = async |_| {
            while let MarketAnswer::Cost(Err(reason)) = client.query_market(&query).await.unwrap() {
                assert!(reason.contains("does not exist"), "{reason}");
            }
        };
        let (outcome, _) = tokio::join!(client.submit(&creation), join_all((0..16).map(query_until_created)));
        outcome.unwrap();
    }
    assert!(!cluster.read_output(0).contains("corrupt"));
}

#[tokio::test]
async fn only_genesis_keys_may_use_the_raft_transport() {
    let cluster = Cluster::start(1).await;
    let node = &cluster.genesis.ledger_nodes[0];
    let client = RaftClient::new(connect(&TlsIdentity::generate(cluster.parties.network), &node.address, node.key));
    let status = client.exchange(vec![3].into()).await.unwrap_err();
    assert!(status.message().contains("is not a ledger node"), "{status}");
}

#[tokio::test]
async fn a_silent_provider_goes_offline_but_not_during_a_ledger_outage() {
    let mut cluster = Cluster::start(1).await;
    let heartbeat = cluster.parties.build_anchor(0, 0);
    let transaction = cluster.parties.sign_operation(0, Operation::PostAnchor(heartbeat));
    cluster.client.submit(&transaction).await.unwrap();
    let heartbeat_time_ms = cluster.read_metric(0, "time_ms").await.unwrap();
    cluster.kill_nodes(&[0]);
    tokio::time::sleep(Duration::from_millis(HEARTBEAT_TIMEOUT_MS)).await;
    cluster.start_stopped_nodes().await;

    let get_entry = async || cluster.client.get_provider(heartbeat.provider).await.unwrap();
    let is_offline = async || get_entry().await.filter(|entry| entry.record.status == ProviderStatus::Offline);
    let entry = wait_until("the provider is offline", is_offline).await;
    let proof = cluster.client.prove_record(entry.record_index).await.unwrap().unwrap();
    assert!(proof.time_ms > heartbeat_time_ms + 2 * HEARTBEAT_TIMEOUT_MS - 1000);
    cluster.client.submit(&transaction).await.unwrap();
    assert!(get_entry().await.unwrap().record_index > entry.record_index);
}

#[tokio::test]
async fn sigterm_stops_a_node_cleanly() {
    let mut cluster = Cluster::start(3).await;
    let leader = cluster.find_leader().await;
    cluster.signal_node(leader, libc::SIGTERM);
    assert!(cluster.wait_for_exit(leader).await);
}

#[tokio::test]
async fn the_data_directory_of_another_network_is_refused_and_kept() {
    let mut cluster = Cluster::start(1).await;
    cluster.kill_nodes(&[0]);
    let mut other = Cluster::new(1, 0);
    other.configs[0].data_directory = cluster.configs[0].data_directory.clone();
    other.start_nodes(&[0]);
    assert!(!other.wait_for_exit(0).await);
    assert!(other.read_output(0).contains("belongs to another network"));
    cluster.start_stopped_nodes().await;
    assert_eq!(cluster.client.list_providers().await.unwrap().len(), cluster.parties.providers.len());
}
