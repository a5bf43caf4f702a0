//! Disk space after a deletion and after a migration.

use std::fs;

use bucketlog::cluster::Role;

use crate::harness::{Owner, TestCluster, generate_bytes, list_files, wait_until};
use crate::migration::list_other_providers;

const MIB: u64 = 1 << 20;

/// Waits until the journals of the providers with `ids` each take at most `max_bytes`.
fn wait_for_journals(cluster: &TestCluster, ids: &[String], max_bytes: u64) {
    for node in cluster.cluster.get_nodes(Role::Provider).filter(|node| ids.contains(&node.id.to_string())) {
        wait_until("a smaller journal", || {
            let files = list_files(&node.data_directory().join("journal"));
            let byte_count: u64 = files.iter().filter_map(|path| Some(fs::metadata(path).ok()?.len())).sum();
            (byte_count <= max_bytes).then_some(())
        });
    }
}

#[test]
fn deletion_and_release_free_disks_while_proofs_audits_and_export_still_work() {
    let cluster = TestCluster::start();
    let Owner { user, primaries, .. } = cluster.create_owner();
    let bytes = generate_bytes(32 * MIB as usize);
    let (kept, removed) = bytes.split_at(8 * MIB as usize);
    for (name, contents) in [("removed", removed), ("kept", kept)] {
        fs::write(user.get_path(name), contents).unwrap();
        user.get_json(&["put", name]);
    }
    user.get_json(&["rm", "removed"]);
    wait_for_journals(&cluster, &primaries, 16 * MIB);

    user.get_json(&["migrate", "--to", &list_other_providers(&user, &primaries).join(",")]);
    wait_for_journals(&cluster, &primaries, 3 * MIB);
    user.get_stdout(&["verify", "-"], &user.get_stdout(&["prove", "10"], b""));
    user.get_json(&["audit", "--full"]);
    user.get_json(&["export", "archive"]);
    assert!(fs::metadata(user.get_path("archive")).unwrap().len() < 9 * MIB);
    assert!(user.get_stdout(&["get", "kept", "-"], b"") == kept);
}
