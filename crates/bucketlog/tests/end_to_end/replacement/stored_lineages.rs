//! Imports that the programs of releases 0.1 to 0.3 stored. `tests/data/record_import_lineages.py` describes each owner.

use bucketlog_client::{Archive, Client, ClientConfig, ImportOptions, MemoryStore};
use bucketlog_proof::BucketId;

use super::derive_key;
use crate::harness::{User, block_on};
use crate::stored_formats::{DATA_DIRECTORY, RunningCluster, create_user, run_tar};

/// One owner of the fixture.
struct StoredOwner {
    /// Has the stored profile that made the imports.
    user: User,
    phrase: String,
}

impl StoredOwner {
    fn open(fixture: &User, name: &str) -> Self {
        let phrase = std::fs::read_to_string(fixture.get_path(&format!("profiles/{name}/recovery-phrase"))).unwrap();
        Self { user: open_profile(fixture, name), phrase }
    }

    fn get_bucket_id(&self, bucket_index: u32) -> String {
        BucketId::derive(&derive_key(&self.phrase).public_key(), bucket_index).to_string()
    }

    /// Asserts that the phrase recovers `bucket_index`, that this has both saved blobs, and that it is protected.
    #[track_caller]
    fn assert_current(&self, bucket_index: u32) {
        let (device, bucket) = (User::new(self.user.network_file.clone()), self.get_bucket_id(bucket_index));
        device.get_stdout(&["init", "--recover"], self.phrase.as_bytes());
        let head = device.get_json(&["head"]);
        assert_eq!(head["bucket"], bucket);
        let outputs =
            (0..head["size"].as_u64().unwrap()).map(|index| device.run_command(&["read", &index.to_string()], b""));
        let blobs = Vec::from_iter(outputs.filter(|output| output.status.success()).map(|output| output.stdout));
        assert_eq!(blobs, [&b"archived"[..], b"later"]);
        device.assert_failure(&["delete-bucket", &bucket], b"", 1, "--current");
    }
}

fn open_profile(fixture: &User, name: &str) -> User {
    let user = User::new(fixture.network_file.clone());
    std::fs::create_dir_all(user.get_path(".local/share/bucketlog")).unwrap();
    let target = fixture.get_path(&format!("profiles/{name}"));
    std::os::unix::fs::symlink(target, user.get_path(".local/share/bucketlog/profile")).unwrap();
    user
}

/// The cluster is first, so that it stops before its directory is deleted.
fn open_fixture() -> (RunningCluster, User) {
    let fixture = create_user();
    run_tar(fixture.home.path(), &["-xzf", &format!("{DATA_DIRECTORY}/import-lineages.tar.gz")]);
    let cluster = RunningCluster::start(&fixture);
    (cluster, fixture)
}

#[test]
fn each_stored_lineage_has_the_same_current_bucket_before_and_after_it_is_recorded() {
    let (_cluster, fixture) = &open_fixture();
    let check_owner = |name: &str, current_index: u32, unused_index: u32| {
        let owner = StoredOwner::open(fixture, name);
        owner.assert_current(current_index);
        assert_eq!(owner.user.get_json(&["switch"])["bucket_index"], current_index);
        owner.assert_current(current_index);
        if name == "undone-deleted" {
            // Nothing tells its deleted import from an independent bucket, so the device needs an explicit `switch`.
            let device = open_profile(fixture, "undone-deleted-device");
            device.assert_failure(&["status"], b"", 1, "switch");
            assert_eq!(device.get_json(&["switch"])["bucket_index"], 0);
        } else {
            // The ledger now names the successor of every other bucket.
            for index in (0..unused_index).filter(|index| *index != current_index && (name, *index) != ("chain", 0)) {
                owner.user.get_json(&["delete-bucket", &owner.get_bucket_id(index)]);
            }
            owner.assert_current(current_index);
        }
        owner.user.get_json(&["export", "archive"]);
        assert_eq!(owner.user.get_json(&["import", "archive"])["replaced_bucket_index"], current_index);
        owner.assert_current(unused_index);
        let device_name = format!("{name}-device");
        if fixture.get_path("profiles").join(&device_name).exists() {
            assert_eq!(
                open_profile(fixture, &device_name).get_json(&["status"])["bucket"],
                owner.get_bucket_id(unused_index)
            );
        }
    };
    let owners = [
        ("unnamed", 1, 2),
        ("chain", 2, 3),
        ("undone", 0, 2),
        ("undone-deleted", 0, 2),
        ("reused", 1, 2),
        ("committed", 1, 2),
    ];
    std::thread::scope(|scope| {
        for (name, current_index, unused_index) in owners {
            let thread = std::thread::Builder::new().name(name.into());
            thread.spawn_scoped(scope, move || check_owner(name, current_index, unused_index)).unwrap();
        }
    });
}

#[test]
fn import_continues_a_stored_lineage_that_is_not_recorded() {
    let (_cluster, fixture) = &open_fixture();
    for name in ["unnamed", "reused"] {
        let owner = StoredOwner::open(fixture, name);
        owner.user.get_json(&["export", "archive"]);
        block_on(async {
            let genesis = bucketlog::files::load_genesis(fixture.network_file.as_ref().unwrap()).unwrap();
            let client =
                Client::new(genesis, ClientConfig::default(), std::sync::Arc::new(MemoryStore::default())).unwrap();
            let (archive, key) = (Archive::open(&owner.user.get_path("archive")).unwrap(), derive_key(&owner.phrase));
            let imported = client.import_archive(&archive, &key, ImportOptions::default(), |_| ()).await.unwrap();
            assert_eq!(imported.replaced_index, Some(1), "{name}");
        });
        owner.assert_current(2);
    }
}
