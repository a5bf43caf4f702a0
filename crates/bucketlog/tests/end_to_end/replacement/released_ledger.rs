//! Leaving a network whose ledger runs the second release.

use std::sync::Arc;

use bucketlog_client::{Client, ClientConfig, ExportOptions, MemoryStore};
use futures::future::{self, FutureExt};
use tonic::Status;

use super::ledger_proxy::spawn_ledger_proxy;
use crate::harness::{Owner, TestCluster, block_on};

#[test]
fn ledger_without_the_query_for_posted_checkpoints_permits_a_salvage() {
    let cluster = TestCluster::start_minimal();
    let Owner { user, phrase, .. } = cluster.create_owner();
    user.append_blob(b"saved");
    // That release knows none of the market queries that a salvage sends.
    let reject_query = |path: &str| match path.ends_with("/QueryMarket") {
        true => future::err(Status::invalid_argument("Unexpected variant tag")).boxed(),
        false => future::ok(()).boxed(),
    };
    block_on(async {
        let genesis = spawn_ledger_proxy(&cluster, Arc::new(reject_query));
        let client = Client::new(genesis, ClientConfig::default(), Arc::new(MemoryStore::default())).unwrap();
        let bucket = client.open_owned_bucket(&super::derive_key(&phrase), 0).await.unwrap();
        let options = ExportOptions { is_salvage: true, ..Default::default() };
        let summary = bucket.export_archive(&user.get_path("archive"), options, |_| ()).await.unwrap();
        assert_eq!(summary.checkpoint.size, 1);
    });
}
