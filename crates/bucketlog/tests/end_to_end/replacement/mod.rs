//! How `import` and `switch` replace an owner's current bucket.

mod contents;
mod copied_records;
mod devices;
mod forged_tails;
mod interruptions;
mod late_writes;
mod ledger_loss;
mod ledger_proxy;
mod mixed_releases;
mod model;
mod outages;
mod races;
mod saved_writes;
mod stored_lineages;
mod version_2;

use bucketlog::cluster::ClusterOptions;
use bucketlog_proof::SigningKey;
use bucketlog_vault::Keys;

use crate::harness::{TestCluster, User};

/// Starts 6 providers, so that an import can leave a bucket's primaries.
fn start_large_cluster() -> TestCluster {
    TestCluster::start_with(ClusterOptions { ledger_node_count: 1, ..Default::default() })
}

fn derive_key(phrase: &str) -> SigningKey {
    Keys::derive(&phrase.parse().unwrap()).signing_key().clone()
}

fn put_file(user: &User, name: &str, contents: &str) {
    std::fs::write(user.get_path(name), contents).unwrap();
    user.get_json(&["put", name]);
}

#[track_caller]
fn get_file(user: &User, name: &str) -> String {
    String::from_utf8(user.get_stdout(&["get", name, "-"], b"")).unwrap()
}

/// Returns a guest that may delete, and its key.
fn invite_guest(cluster: &TestCluster, owner: &User) -> (User, String) {
    let guest = cluster.create_user();
    let key = guest.join_bucket(owner, &["--delete"]);
    (guest, key)
}
