//! Providers and clients of a ledger that has pruned its history.

use bucketlog::cluster::{ClusterOptions, Role};
use serde_json::Value;

use crate::harness::{TestCluster, wait_until};

fn read_metric(cluster: &TestCluster, name: &str) -> u64 {
    let metrics = cluster.fetch_page("ledger-0", "/metrics");
    metrics.lines().find_map(|line| line.strip_prefix(&format!("bucketlog_ledger_{name} "))?.parse().ok()).unwrap()
}

#[test]
fn stale_and_empty_providers_recover_from_a_pruned_feed_and_issued_proofs_verify() {
    let ledger_settings = toml::toml! { history_retention = "2s" };
    let cluster = TestCluster::start_with(ClusterOptions {
        provider_count: 4,
        ledger_node_count: 3,
        ledger_settings,
        ..ClusterOptions::default()
    });
    let owner = cluster.create_owner();
    let (user, [stale, continuing, _]) = (&owner.user, &owner.primaries);
    let mut providers = cluster.cluster.get_nodes(Role::Provider).map(|node| node.id.to_string());
    let joining = &providers.find(|id| !owner.primaries.contains(id)).unwrap();
    let append_and_prove = || {
        let sequence = user.append_blob(b"first").to_string();
        std::thread::sleep(std::time::Duration::from_millis(1200));
        Some(user.get_json(&["prove", &sequence])).filter(|proof| !proof["anchor"].is_null())
    };
    let proof = wait_until("a proof has its anchor", append_and_prove);
    user.get_json(&["migrate", "--to", &format!("{stale},{continuing},{joining}")]);
    cluster.kill_node(stale);
    let sequences = [(); 3].map(|()| user.append_blob(b"decided by the ledger").to_string());
    for quota in ["200GiB", "300GiB"] {
        user.get_json(&["fund", "--quota", quota]);
    }
    let record_count = read_metric(&cluster, "records_total");
    wait_until("the history is pruned", || (read_metric(&cluster, "pruned_index") >= record_count).then_some(()));

    let wait_for_copy = |provider: &str| {
        cluster.start_all();
        let read_entry = || user.run_command(&["read", &sequences[2], "--provider", provider], b"").stdout;
        wait_until("the provider has every entry", || (read_entry() == b"decided by the ledger").then_some(()));
    };
    wait_for_copy(stale);
    cluster.kill_node(joining);
    std::fs::remove_dir_all(cluster.cluster.get_node(joining).unwrap().data_directory()).unwrap();
    wait_for_copy(joining);
    user.append_blob(b"after the recovery");

    user.get_stdout(&["verify", "-"], proof.to_string().as_bytes());
    let device = cluster.recover_user(&owner.phrase);
    let later_proof = device.get_json(&["prove", &proof["index"].to_string()]);
    assert_ne!(later_proof["anchor"], proof["anchor"]);
    for file in [later_proof, device.get_json(&["continuity"])].iter().map(Value::to_string) {
        device.get_stdout(&["verify", "-"], file.as_bytes());
    }
}
