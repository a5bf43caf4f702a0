//! The runbook's steps for a bucket that its primaries do not serve.

use std::fs;
use std::path::PathBuf;

use bucketlog::cluster::ClusterOptions;
use serde_json::Value;

use crate::harness::{Owner, TestCluster, User, block_on, generate_bytes, list_files, wait_until};
use crate::migration::list_other_providers;

fn get_data_directory(cluster: &TestCluster, provider: &str) -> PathBuf {
    cluster.cluster.get_node(provider).unwrap().data_directory()
}

/// Flips two bits, which no CRC corrects, in each copy of `pattern` in the journal of `provider`.
fn damage_pattern(cluster: &TestCluster, provider: &str, pattern: &[u8]) {
    let mut copy_count = 0;
    for path in list_files(&get_data_directory(cluster, provider).join("journal")) {
        let mut bytes = fs::read(&path).unwrap();
        while let Some(offset) = bytes.windows(pattern.len()).position(|window| window == pattern) {
            bytes[offset] ^= 0b11;
            copy_count += 1;
        }
        fs::write(path, bytes).unwrap();
    }
    assert!(copy_count > 0);
}

/// Saves three blobs on all primaries.
fn append_blobs(user: &User) -> [Vec<u8>; 3] {
    let blobs = [20_000; 3].map(generate_bytes);
    blobs.iter().for_each(|blob| _ = user.append_blob(blob));
    user.get_json(&["audit", "--full"]);
    blobs
}

/// Repeats an export until a provider that is starting answers.
fn wait_for_salvage(user: &User, file: &str) -> Value {
    wait_until("the salvage succeeds", || {
        let output = user.run_command(&["export", file, "--salvage", "--json", "--timeout", "3s"], b"");
        eprintln!("{}", String::from_utf8_lossy(&output.stderr));
        output.status.success().then(|| serde_json::from_slice(&output.stdout).unwrap())
    })
}

#[test]
fn owner_salvages_a_bucket_whose_primaries_have_all_lost_state() {
    let cluster = TestCluster::start_minimal();
    let Owner { user, primaries, .. } = cluster.create_owner();
    let blobs = append_blobs(&user);
    block_on(cluster.cluster.stop_all()).unwrap();
    // Damage to the provider's own records cannot be attributed to a bucket.
    primaries.iter().for_each(|provider| damage_pattern(&cluster, provider, b"1/incarnation"));
    cluster.cluster.spawn_node(&primaries[0]).unwrap();
    let summary = wait_for_salvage(&user, "offline.archive");
    assert_eq!((&summary["size"], &summary["is_fresh"]), (&3.into(), &false.into()));

    cluster.start_all();
    user.assert_failure(&["export", "rest.archive", "--timeout", "2s"], b"", 4, "--salvage");
    assert_eq!(user.get_json(&["export", "rest.archive", "--salvage"])["root"], summary["root"]);
    user.get_json(&["import", "rest.archive"]);
    assert_eq!([0, 1, 2].map(|sequence| user.read_blob(sequence)), blobs);
}

#[test]
fn owner_salvages_from_a_lone_primary_that_no_witness_confirms() {
    let cluster = TestCluster::start_minimal();
    let Owner { user, primaries, .. } = cluster.create_owner();
    let blobs = append_blobs(&user);
    block_on(cluster.cluster.stop_all()).unwrap();
    cluster.cluster.spawn_node(&primaries[1]).unwrap();
    assert_eq!(wait_for_salvage(&user, "rest.archive")["is_fresh"], false);
    assert_eq!(user.get_stdout(&["read", "2", "--archive", "rest.archive"], b""), blobs[2]);
}

#[test]
fn owner_salvages_the_copy_of_a_former_primary() {
    let cluster = TestCluster::start_with(ClusterOptions { ledger_node_count: 1, ..Default::default() });
    let Owner { user, primaries, .. } = cluster.create_owner();
    let blobs = append_blobs(&user);
    // It never learns of its release.
    block_on(cluster.cluster.stop_node(&primaries[0])).unwrap();
    user.get_json(&["migrate", "--to", &list_other_providers(&user, &primaries).join(",")]);
    cluster.kill_all();
    cluster.cluster.spawn_node(&primaries[0]).unwrap();
    assert_eq!(wait_for_salvage(&user, "rest.archive")["epoch"], 0);
    assert_eq!(user.get_stdout(&["read", "2", "--archive", "rest.archive"], b""), blobs[2]);
}

#[test]
fn entry_that_every_primary_has_lost_is_left_out_only_on_request() {
    let cluster = TestCluster::start_minimal();
    let Owner { user, primaries, .. } = cluster.create_owner();
    let blobs = append_blobs(&user);
    user.get_json(&["export", "intact.archive"]);
    let ciphertext = fs::read(user.get_path("intact.archive")).unwrap();
    block_on(cluster.cluster.stop_all()).unwrap();
    primaries.iter().for_each(|provider| damage_pattern(&cluster, provider, &ciphertext[30_000..30_032]));
    cluster.start_all();

    user.assert_failure(&["export", "rest.archive", "--salvage"], b"", 3, "entry 1 is saved, but no intact copy");
    user.assert_failure(&["export", "intact.archive", "--salvage", "--allow-missing"], b"", 1, "choose another file");
    let summary = user.get_json(&["export", "rest.archive", "--allow-missing", "--timeout", "5s"]);
    assert_eq!((&summary["lost_count"], &summary["first_lost_sequence"]), (&1.into(), &1.into()));
    assert_eq!(user.get_json(&["verify", "rest.archive"])["lost_count"], 1);
    user.assert_failure(&["read", "1", "--archive", "rest.archive"], b"", 3, "no intact copy");
    user.get_json(&["import", "rest.archive"]);
    assert_eq!([user.read_blob(0), user.read_blob(2)], [blobs[0].clone(), blobs[2].clone()]);
}

#[test]
fn export_replaces_no_special_file() {
    let cluster = TestCluster::start_minimal();
    let user = cluster.create_owner().user;
    for (socket, file) in [("first", "first"), ("second.partial", "second")] {
        let _listener = std::os::unix::net::UnixListener::bind(user.get_path(socket)).unwrap();
        user.assert_failure(&["export", file], b"", 1, "is not a regular file");
        assert!(!user.get_path(socket).is_file());
    }
}
