//! What keeps clients from crowding out providers.

use std::time::Duration;

use bucketlog_proof::lookup::MAX_PROGRESS_QUERIES;
use bucketlog_proof::{Operation, ProgressQuery, ReadNonce};
use bucketlog_rpc::LedgerError;
use futures::future::join_all;

use crate::cluster::Cluster;

#[tokio::test]
async fn a_provider_connects_while_clients_hold_every_connection() {
    let mut cluster = Cluster::new(1, 3);
    cluster.configs[0].admission.max_connections = Some(8);
    cluster.start_network().await;
    let clients: Vec<_> = (0..16).map(|_| cluster.connect_to_node(0).with_timeout(Duration::from_secs(2))).collect();
    assert!(join_all(clients.iter().map(|client| client.get_status())).await.iter().any(Result::is_err));
    assert!(cluster.send_http_request(0, "/health").await.unwrap().contains("refusing: connections"));
    let heartbeat = cluster.parties.sign_operation(0, Operation::PostAnchor(cluster.parties.build_anchor(0, 0)));
    cluster.connect_as_provider(0).submit(&heartbeat).await.unwrap();
}

#[tokio::test]
async fn only_providers_get_statements_for_fresh_reads_and_each_has_a_quota() {
    let cluster = Cluster::start(1).await;
    let query = ProgressQuery { nonce: ReadNonce([1; 16]), bucket: cluster.parties.get_bucket_id(0) };
    assert!(matches!(cluster.client.prove_progress(&[query]).await, Err(LedgerError::Rejected(_))));
    let (provider, queries) = (cluster.connect_as_provider(0), vec![query; MAX_PROGRESS_QUERIES + 1]);
    assert!(matches!(provider.prove_progress(&queries).await, Err(LedgerError::Rejected(_))));
    // The client repeats each refused call until the quota admits it.
    assert!(join_all((0..32).map(|_| provider.prove_progress(&queries[1..]))).await.iter().all(Result::is_ok));
    let metrics = cluster.send_http_request(0, "/metrics").await.unwrap();
    assert!(metrics.contains("refusals_ledger_quota_total") && !metrics.contains("refusals_ledger_quota_total 0"));
}
