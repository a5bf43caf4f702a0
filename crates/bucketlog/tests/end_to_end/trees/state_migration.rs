//! The states of `sync` and `put` that earlier releases have stored.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::time::UNIX_EPOCH;

use bucketlog_proof::encode;

use crate::harness::{TestCluster, User};

/// The recovery phrases of the fixtures protect nothing.
const DATA_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/data");
/// The hash, and the directory's inode number and creation time.
const STATE_HEADER_BYTES: usize = 32 + 8 + 13;

/// Returns a device with the bucket, the directory `notes` and the state files of the fixture `name`.
fn install_fixture(cluster: &TestCluster, name: &str) -> User {
    let device = cluster.create_user();
    device.run_script(&format!(
        "tar -xzf {DATA_DIRECTORY}/{name}; bucketlog import bucket.archive < phrase; bucketlog ls"
    ));

    // The state names its directory, which `tar` has created anew.
    let directory = device.get_path("notes").canonicalize().unwrap();
    let metadata = directory.metadata().unwrap();
    let created = metadata.created().ok().map(|time| time.duration_since(UNIX_EPOCH).unwrap());
    let mut payload = encode(&(metadata.ino(), created.map(|time| (time.as_secs(), time.subsec_nanos()))));
    payload.extend(&fs::read(device.get_path("sync-state")).unwrap()[STATE_HEADER_BYTES..]);
    fs::write(device.get_path("sync-state"), [blake3::hash(&payload).as_bytes(), &payload[..]].concat()).unwrap();
    let name = blake3::hash(&encode(&(directory.to_str().unwrap(), "notes"))).to_string();
    device.run_script(&format!(
        "cd .local/share/bucketlog/profile/networks/*/files/*/; test ! -e ~/seen || mv ~/seen .; mv ~/sync-state sync-{name:.32}"
    ));
    device
}

/// The fixture has the results of `sync notes notes`, `put backup` and `export`.
#[test]
fn changes_since_the_last_pass_of_version_1_cause_no_conflict() {
    let cluster = TestCluster::start_minimal();
    let device = install_fixture(&cluster, "sync-state-1.tar.gz");
    let other = cluster.recover_user(&device.run_script("cat phrase"));
    other.run_script("bucketlog sync notes notes; echo new > notes/edited-remotely; rm notes/removed-remotely");
    other.run_script("bucketlog sync notes notes; bucketlog gc --keep 0");
    device.run_script("echo new | tee notes/edited-locally backup/edited; rm notes/removed-locally backup/removed");
    device.run_script("bucketlog sync notes notes; bucketlog put backup");
    assert_eq!(device.read_files("notes"), ["edited-locally=new", "edited-remotely=new", "kept=old"]);
    assert_eq!(other.read_remote_files("notes"), device.read_files("notes"));
    assert_eq!(other.read_remote_files("backup"), ["edited=new"]);
}

/// The fixture's `sync` stored each file as `first`, and then as `second version`.
#[test]
fn import_before_the_first_pass_after_version_1_causes_no_conflict() {
    let cluster = TestCluster::start_minimal();
    let device = install_fixture(&cluster, "edited-sync-state-1.tar.gz");
    device.run_script("bucketlog export current.archive; bucketlog import current.archive");
    device.run_script("cd notes; echo third > edited; echo first > reverted; rm deleted");
    // The state does not show that the bucket is an import, so the user decides the deletion.
    let output = device.run_script("bucketlog sync notes notes 2>&1 || echo exit $?");
    assert!(
        output.contains("before the first sync with this bucket") && output.lines().last() == Some("exit 1"),
        "{output}"
    );
    let expected = ["deleted=second version", "edited=third", "kept=second version", "reverted=first"];
    assert_eq!(device.read_remote_files("notes"), expected);
    device.run_script("bucketlog rm --keep-history notes/deleted; bucketlog sync notes notes");
    assert_eq!(device.read_remote_files("notes"), expected[1..]);
    assert_eq!(device.read_files("notes"), expected[1..]);
}

/// After the fixture's `sync`, another device edited two files, removed one of them, and ran `gc --keep 0`.
#[test]
fn idle_device_uploads_no_version_that_release_0_1_has_collected() {
    let cluster = TestCluster::start_minimal();
    let device = install_fixture(&cluster, "collected-sync-state-1.tar.gz");
    device.run_script("bucketlog export current.archive; bucketlog import current.archive; bucketlog sync notes notes");
    assert_eq!(device.read_remote_files("notes"), ["edited=second", "kept=kept"]);
}

/// Both the folder's and the vault's state have the bases of the 400 files, of which the killed `sync` has removed some.
#[test]
fn sync_that_release_0_4_began_at_the_former_path_of_a_folder_removes_nothing() {
    let cluster = TestCluster::start_minimal();
    let device = cluster.create_user();
    // A state's name derives from its directory, which `tar` has created anew. A first pass shows the new names.
    device.run_script(&format!(
        r#"mkdir recorded trip; tar -xzf {DATA_DIRECTORY}/sync-state-4.tar.gz -C recorded
        bucketlog import recorded/bucket.archive < recorded/phrase
        bucketlog sync trip Trip; bucketlog sync trip Rome; rm trip/*; cp -a recorded/trip/* trip
        cd $(find .local -type d -name trees)
        for lock in *-*.lock; do
            rm -f ${{lock%.*}}.v3-* ${{lock%.*}}.last-*
            for file in ~/recorded/trees/${{lock%-*}}-*; do cp $file ${{lock%.*}}.${{file##*.}}; done
        done
        cp ~/recorded/trees/lineages/* lineages"#
    ));
    device.run_script("echo edited > trip/1; bucketlog sync trip Rome");
    let files = device.read_files("trip");
    assert_eq!((files.len(), files.contains(&"1=edited".into())), (400, true));
    assert_eq!(device.run_script("bucketlog get Rome/99 -; bucketlog get Rome/1 -"), "99\nedited");
}
