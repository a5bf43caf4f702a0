//! The links of a network that has more providers than each one has neighbors.

use bucketlog::cluster::{ClusterOptions, Role};
use bucketlog_protocol::link_plan::NEIGHBOR_COUNT;

use crate::harness::{TestCluster, wait_until};
use crate::ledger_pruning::read_metric;

const PROVIDER_COUNT: usize = 15;

#[test]
fn links_follow_a_bucket_and_a_departed_provider_is_forgotten_until_it_returns() {
    let ledger_settings = toml::toml! { departure_delay = "1s" };
    let options =
        ClusterOptions { provider_count: PROVIDER_COUNT, ledger_node_count: 1, ledger_settings, ..Default::default() };
    let cluster = TestCluster::start_with(options);
    let mut ids: Vec<_> = cluster.cluster.get_nodes(Role::Provider).map(|node| node.id.to_string()).collect();
    ids.sort();
    // No two of these are neighbors.
    let (source, target) = ([0, 5, 10], [1, 6, 11]);
    let join_ids = |indexes: [usize; 3]| indexes.map(|index| &*ids[index]).join(",");
    let wait_for_links = |primaries: &[usize]| {
        let has_expected_links = |(index, id): (usize, &String)| {
            let expected_count = NEIGHBOR_COUNT + if primaries.contains(&index) { 2 } else { 0 };
            read_metric(&cluster, id, "connected_peers") == expected_count as u64
        };
        wait_until("each provider has its links", || ids.iter().enumerate().all(has_expected_links).then_some(()));
    };
    wait_for_links(&[]);

    let user = cluster.create_user();
    user.get_json(&["init", "--providers", &join_ids(source)]);
    assert_eq!(user.append_blob(b"first"), 0);
    wait_for_links(&source);
    user.get_json(&["migrate", "--to", &join_ids(target)]);
    wait_for_links(&target);

    // Without the ledger, a write needs all three links, so the provider must find its partners on its disk.
    cluster.kill_node("ledger-0");
    cluster.kill_node(&ids[target[0]]);
    cluster.cluster.spawn_node(&cluster.cluster.get_node(&ids[target[0]]).unwrap().name).unwrap();
    assert_eq!(user.append_blob(b"second"), 1);
    cluster.start_all();

    let wait_for_known_peers = |count: usize| {
        let is_current = || read_metric(&cluster, &ids[2], "known_peers") == count as u64;
        wait_until("the provider knows the current peers", || is_current().then_some(()));
    };
    cluster.kill_node(&ids[3]);
    wait_for_known_peers(PROVIDER_COUNT - 2);
    assert!(!user.get_json(&["providers"]).to_string().contains(&ids[3]));
    cluster.kill_node(&ids[2]);
    cluster.start_all();
    wait_for_known_peers(PROVIDER_COUNT - 1);
    wait_for_links(&target);
    user.get_json(&["migrate", "--to", &join_ids([3, 8, 13])]);
    assert_eq!(user.read_blob(1), b"second");
}
