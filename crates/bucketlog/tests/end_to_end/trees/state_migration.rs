//! Version 1 of the state of `sync` and `put`.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::time::UNIX_EPOCH;

use bucketlog_proof::encode;

use crate::harness::TestCluster;

/// The results of `sync notes notes`, `put backup` and `export` with version 1. Its recovery phrase protects nothing.
const FIXTURE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/data/sync-state-1.tar.gz");
/// The hash, and the directory's inode number and creation time.
const STATE_HEADER_BYTES: usize = 32 + 8 + 13;

#[test]
fn changes_since_the_last_pass_of_version_1_cause_no_conflict() {
    let cluster = TestCluster::start_minimal();
    let device = cluster.create_user();
    device.run_script(&format!("tar -xzf {FIXTURE}; bucketlog import bucket.archive < phrase; bucketlog ls"));

    // The state names its directory, which `tar` has created anew.
    let directory = device.get_path("notes").canonicalize().unwrap();
    let metadata = directory.metadata().unwrap();
    let created = metadata.created().ok().map(|time| time.duration_since(UNIX_EPOCH).unwrap());
    let mut payload = encode(&(metadata.ino(), created.map(|time| (time.as_secs(), time.subsec_nanos()))));
    payload.extend(&fs::read(device.get_path("sync-state")).unwrap()[STATE_HEADER_BYTES..]);
    fs::write(device.get_path("sync-state"), [blake3::hash(&payload).as_bytes(), &payload[..]].concat()).unwrap();
    let name = blake3::hash(&encode(&(directory.to_str().unwrap(), "notes"))).to_string();
    device.run_script(&format!(
        "cd .local/share/bucketlog/profile/networks/*/files/*/; mv ~/seen .; mv ~/sync-state sync-{name:.32}"
    ));

    let other = cluster.recover_user(&device.run_script("cat phrase"));
    other.run_script("bucketlog sync notes notes; echo new > notes/edited-remotely; rm notes/removed-remotely");
    other.run_script("bucketlog sync notes notes; bucketlog gc --keep 0");
    device.run_script("echo new | tee notes/edited-locally backup/edited; rm notes/removed-locally backup/removed");
    device.run_script("bucketlog sync notes notes; bucketlog put backup");
    assert_eq!(device.read_files("notes"), ["edited-locally=new", "edited-remotely=new", "kept=old"]);
    assert_eq!(other.read_remote_files("notes"), device.read_files("notes"));
    assert_eq!(other.read_remote_files("backup"), ["edited=new"]);
}
