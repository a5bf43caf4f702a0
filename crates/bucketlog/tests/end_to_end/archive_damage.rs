//! Damage to an archive affects only the data that needs the damaged bytes.

use std::fs;

use bucketlog_client::{Archive, LogEntry};
use bucketlog_proof::EntryKind;
use futures::TryStreamExt;

use crate::harness::{TestCluster, User, block_on, generate_bytes};

pub fn export_entries(user: &User) -> Vec<LogEntry> {
    user.get_json(&["export", "intact.archive"]);
    block_on(Archive::open(&user.get_path("intact.archive")).unwrap().read_range(..).try_collect()).unwrap()
}

/// Copies `intact.archive` to `damaged.archive`, with a flipped bit at the end of the blob of `entry`.
fn damage_entry(user: &User, entry: &LogEntry) {
    let mut bytes = fs::read(user.get_path("intact.archive")).unwrap();
    let header = bucketlog_proof::encode(&entry.header);
    let header_offset = bytes.windows(header.len()).position(|window| window == header).unwrap();
    // `deleted_by` and the checksum lie between the header and the blob.
    bytes[header_offset + header.len() + 5 + entry.blob.len() - 1] ^= 1;
    fs::write(user.get_path("damaged.archive"), bytes).unwrap();
}

pub fn put_files<const COUNT: usize>(user: &User, names: [&str; COUNT]) -> [Vec<u8>; COUNT] {
    names.map(|name| {
        let contents = generate_bytes(200_000);
        fs::write(user.get_path(name), &contents).unwrap();
        user.get_json(&["put", name]);
        contents
    })
}

#[test]
fn each_damaged_blob_leaves_other_files_readable_and_no_listing_silently_wrong() {
    let cluster = TestCluster::start_minimal();
    let user = cluster.create_owner().user;
    user.get_json(&["grant", cluster.create_user().get_json(&["key"])["key"].as_str().unwrap()]);
    put_files(&user, ["removed"]);
    user.get_json(&["rm", "removed"]);
    let [contents] = put_files(&user, ["first"]);
    let first_size = user.get_json(&["head"])["size"].as_u64().unwrap();
    put_files(&user, ["second"]);
    let last_sequence = [b"note"; 3].map(|blob| user.append_blob(blob))[2];
    let (entries, listing) = (export_entries(&user), user.get_stdout(&["ls"], b""));
    assert!(
        [EntryKind::Policy, EntryKind::Delete].iter().all(|kind| entries.iter().any(|item| item.header.kind == *kind))
    );

    for entry in entries.iter().filter(|entry| !entry.blob.is_empty()) {
        damage_entry(&user, entry);
        let run = |arguments: &[&str]| user.run_command(&[arguments, &["--archive", "damaged.archive"]].concat(), b"");
        let output = run(&["ls"]);
        let is_complete = output.status.success() && output.stdout == listing;
        assert!(is_complete || output.status.code() == Some(3), "entry {}: {output:?}", entry.sequence);
        if entry.sequence >= first_size {
            assert!(run(&["get", "first", "-"]).stdout == contents, "entry {}", entry.sequence);
            assert!(is_complete || entry.blob.len() < contents.len(), "pack {}: {output:?}", entry.sequence);
        }
        if entry.header.kind == EntryKind::Delete {
            assert_eq!(run(&["read", &last_sequence.to_string()]).stdout, b"note");
        }
        user.assert_failure(&["verify", "damaged.archive"], b"", 3, "blob hash mismatch");
    }
}

#[test]
fn import_skips_a_damaged_blob_only_on_request() {
    let (cluster, other_cluster) = (TestCluster::start_minimal(), TestCluster::start_minimal());
    let mut user = cluster.create_owner().user;
    let [_, contents] = put_files(&user, ["damaged", "intact"]);
    damage_entry(&user, export_entries(&user).iter().find(|entry| entry.blob.len() > contents.len()).unwrap());
    user.network_file = Some(other_cluster.cluster.network_file());
    user.assert_failure(&["import", "damaged.archive"], b"", 3, "blob hash mismatch");
    user.get_json(&["import", "damaged.archive", "--allow-missing"]);
    assert!(user.get_stdout(&["get", "intact", "-"], b"") == contents);
    assert!(!user.run_command(&["get", "damaged", "-"], b"").status.success());
}
