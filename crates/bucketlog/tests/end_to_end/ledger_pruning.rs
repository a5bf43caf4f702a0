//! Providers and clients of a ledger that has pruned its history.

use bucketlog::cluster::{ClusterOptions, Role};
use serde_json::Value;

use crate::harness::{TestCluster, block_on, wait_until};

pub fn read_metric(cluster: &TestCluster, node: &str, name: &str) -> u64 {
    let metrics = cluster.fetch_page(node, "/metrics");
    metrics.lines().find_map(|line| line.strip_prefix(&format!("bucketlog_{name} "))?.parse().ok()).unwrap()
}

fn wait_for_pruning(cluster: &TestCluster) {
    let record_count = read_metric(cluster, "ledger-0", "ledger_records_total");
    let is_pruned = || read_metric(cluster, "ledger-0", "ledger_pruned_index") >= record_count;
    wait_until("the history is pruned", || is_pruned().then_some(()));
    // A node serves its recent records from memory, whether or not they are pruned.
    for node in cluster.cluster.get_nodes(Role::Ledger) {
        block_on(cluster.cluster.stop_node(&node.name)).unwrap();
    }
    for node in cluster.cluster.get_nodes(Role::Ledger) {
        cluster.cluster.spawn_node(&node.name).unwrap();
    }
    let user = cluster.create_user();
    wait_until("the ledger has resumed", || user.run_command(&["providers"], b"").status.success().then_some(()));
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
    wait_for_pruning(&cluster);

    let wait_for_copy = |provider: &str| {
        cluster.start_all();
        let read_entry = || user.run_command(&["read", &sequences[2], "--provider", provider], b"").stdout;
        wait_until("the provider has every entry", || (read_entry() == b"decided by the ledger").then_some(()));
    };
    wait_for_copy(stale);
    cluster.kill_node(joining);
    std::fs::remove_dir_all(cluster.cluster.get_node(joining).unwrap().data_directory()).unwrap();
    cluster.waive_disk_consent(joining);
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

#[test]
fn provider_that_missed_pruned_migrations_deletes_only_the_buckets_that_have_left() {
    let ledger_settings = toml::toml! { history_retention = "2s" };
    let options = ClusterOptions { provider_count: 5, ledger_node_count: 1, ledger_settings, ..Default::default() };
    let cluster = TestCluster::start_with(options);
    let ids: Vec<_> = cluster.cluster.get_nodes(Role::Provider).map(|node| node.id.to_string()).collect();
    let (stale, join_ids) = (&ids[0], |indexes: [usize; 3]| indexes.map(|index| &*ids[index]).join(","));
    let [moved, deleted, continuing, aborted] = [(); 4].map(|()| {
        let user = cluster.create_user();
        user.get_json(&["init", "--providers", &join_ids([0, 1, 2])]);
        user.append_blob(b"note");
        user.get_stdout(&["read", "0", "--provider", stale], b"");
        user
    });
    let wait_for_entries = |count| (read_metric(&cluster, stale, "entries") == count).then_some(());
    wait_until("the provider has every entry", || wait_for_entries(4));
    cluster.kill_node(&ids[4]);
    aborted.get_json(&["migrate", "--to", &join_ids([1, 2, 4]), "--no-wait"]);
    wait_for_pruning(&cluster);
    cluster.kill_node(stale);
    aborted.get_json(&["migrate", "--cancel"]);
    moved.get_json(&["migrate", "--to", &join_ids([1, 2, 3])]);
    deleted.get_json(&["delete-bucket", deleted.get_json(&["manager"])["bucket"].as_str().unwrap(), "--current"]);
    for indexes in [[0, 1, 3], [0, 2, 3]] {
        continuing.get_json(&["migrate", "--to", &join_ids(indexes)]);
    }
    (0..2).for_each(|_| wait_for_pruning(&cluster));

    cluster.start_all();
    wait_until("the provider has deleted two buckets", || wait_for_entries(2));
    // Each of these writes now needs the vote of the provider that was away.
    cluster.kill_node(&ids[2]);
    for user in [continuing, aborted] {
        assert_eq!(user.append_blob(b"later"), 1);
        assert_eq!(user.get_stdout(&["read", "0", "--provider", stale], b""), b"note");
    }
}

#[test]
fn provider_replaces_its_single_signer_proof_of_a_pruned_closure() {
    use bucketlog_proof::membership::NodeSignature;
    use bucketlog_proof::{HeadSignature, RecordProof, Signature, decode, encode};

    let ledger_settings = toml::toml! { history_retention = "2s" };
    let options = ClusterOptions { provider_count: 3, ledger_node_count: 1, ledger_settings, ..Default::default() };
    let cluster = TestCluster::start_with(options);
    let user = cluster.create_owner().user;
    let bucket = user.get_json(&["manager"])["bucket"].as_str().unwrap().to_owned();
    user.get_json(&["delete-bucket", &bucket, "--current"]);
    let directory = cluster.cluster.get_node("provider-0").unwrap().data_directory().join("lookups");
    let path = directory.join("closed").join(&bucket);
    let load_proof = || decode::<Vec<RecordProof>>(&std::fs::read(&path).ok()?).unwrap().pop();
    let proof = wait_until("the provider has stored the proof", load_proof);
    cluster.kill_node("provider-0");
    // Release 0.3 left such a proof, and none of the later markers.
    let signature = HeadSignature::Single(NodeSignature { node_index: 0, signature: Signature([0; 64]) });
    std::fs::write(&path, encode(&vec![RecordProof { signature, ..proof.clone() }])).unwrap();
    std::fs::remove_file(directory.join("complete-3")).ok();
    wait_for_pruning(&cluster);
    cluster.start_all();
    let repeated = wait_until("the proof has a certificate", || load_proof().filter(RecordProof::has_certificate));
    assert!(repeated.record == proof.record && repeated.index > proof.index);
    // The ledger prunes a second record of the closure too.
    wait_for_pruning(&cluster);
}
