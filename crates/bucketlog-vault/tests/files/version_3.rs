//! Opens what release 0.3 stored. The fixtures are never regenerated, and their keys protect nothing.
//!
//! `profile-3.tar.gz` has a network file, an archive, two directories and one profile. The CLI ran `sync notes notes`
//! twice and `put backup`, and kept an unconfirmed `append` with its receipt. The notes example saved three notes, and
//! then queued an edit, a removal and a new note offline.
//!
//! `lost-page-snapshot-2.tar.gz` has the archive of an import without a history page. Release 0.2 then wrote a snapshot
//! that lacks the file `kept`.

use std::fs;
use std::path::PathBuf;
use std::sync::Arc;

use bucketlog_client::{Archive, Client, ClientConfig, DiskStore};
use bucketlog_vault::files::{EntryLog, GarbageOptions, Vault, VaultOptions};
use bucketlog_vault::{Keys, Profile};
use futures::TryStreamExt;
use futures::future::BoxFuture;

use crate::documents::flush_queue;
use crate::support::{Device, TestBucket, parse_path};

/// Returns the bucket of the fixture's archive, and a device whose home directory has the fixture's files.
async fn extract_fixture(name: &str, phrase_path: &str) -> (TestBucket, Device) {
    let device = TestBucket::new().open_device().await;
    let path = format!("{}/tests/data/{name}.tar.gz", env!("CARGO_MANIFEST_DIR"));
    device.run_script(&format!("rm -rf profile; tar --no-same-owner -xzf '{path}'"));
    let archive = Archive::open(&device.get_path("bucket.archive")).unwrap();
    let phrase = fs::read_to_string(device.get_path(phrase_path)).unwrap().parse().unwrap();
    let bucket = TestBucket { phrase, network: archive.summary().network, ..TestBucket::new() };
    let entries = archive.read_entries(0..archive.checkpoint().size).try_collect().await.unwrap();
    *bucket.entries.lock() = entries;
    (bucket, device)
}

/// Opens the fixture's profile with `state_name` as the state directory below that of its network.
async fn open_profile(bucket: &TestBucket, device: Device, state_name: &str, trees: Option<PathBuf>) -> Device {
    let profile = Profile::new(device.get_path("profile"));
    let state_directory = Some(profile.create_state_directory(&bucket.network).unwrap().with_file_name(state_name));
    let (access, log) = (profile.load_access(&bucket.network).unwrap().unwrap(), bucket.open_device().await.log);
    let options = VaultOptions { state_directory, tree_state_directory: trees, ..VaultOptions::default() };
    let keys = Keys::derive(&profile.load_phrase().unwrap().unwrap());
    Device { vault: Vault::open(log.clone(), &keys, &access, options).await.unwrap(), log, ..device }
}

#[tokio::test]
async fn changes_since_the_last_sync_and_put_cause_no_conflict() {
    let (bucket, device) = extract_fixture("profile-3", "profile/recovery-phrase").await;
    let (state_name, trees) = (format!("files/{}", bucket.get_access().bucket()), device.get_path("profile/trees"));
    // A state's name derives from its directory, which `tar` has created anew. A first pass shows the new name.
    device.run_script("mv profile/trees recorded");
    let device = open_profile(&bucket, device, &state_name, Some(trees)).await;
    assert_eq!(device.sync_path("notes").await.uploaded, []);
    device.run_script(
        "cd profile/trees; rm -r lineages; cp ../../recorded/*-*.v3-* *-*.v3-*; cp -r ../../recorded/put.* .",
    );

    let other = bucket.open_device().await;
    for script in ["true", "echo new > notes/edited-remotely; rm notes/removed-remotely"] {
        other.run_script(script);
        other.sync_path("notes").await;
    }
    other.vault.collect_garbage(&GarbageOptions { keep_count: Some(0), ..Default::default() }).await.unwrap();
    device.run_script("echo new > notes/edited-locally; echo first > notes/reverted; rm notes/removed-locally");
    device.sync_path("notes").await;
    let mut files = other.read_remote_files().await;
    files.retain(|file| file.starts_with("notes/"));
    assert_eq!(
        files,
        ["notes/edited-locally=new", "notes/edited-remotely=new", "notes/kept=old", "notes/reverted=first"]
    );

    device.run_script("echo new > backup/edited");
    let report = device.put_path("backup").await;
    assert_eq!((report.conflicts, other.read_remote("backup/edited").await), (Vec::new(), b"new\n".to_vec()));
}

#[tokio::test]
async fn queue_and_cache_in_a_profile_open_offline() {
    let (bucket, device) = extract_fixture("profile-3", "profile/recovery-phrase").await;
    let device = open_profile(&bucket, device, "notes", None).await;
    device.log.set_offline(true);
    for (name, expected) in [("cached", Some("saved")), ("plan", Some("queued")), ("obsolete", None)] {
        let document = device.vault.open_document(&parse_path(name)).await.unwrap();
        assert_eq!(document.contents().map(|contents| &contents[..]), expected.map(str::as_bytes), "{name}");
    }
    device.log.resume();
    assert_eq!(flush_queue(&device).await, 3);
    let mut files = bucket.open_device().await.read_remote_files().await;
    files.retain(|file| !file.contains('/'));
    assert_eq!(files, ["cached=saved", "new=queued", "plan=queued"]);
}

#[tokio::test]
async fn snapshot_of_release_0_2_after_a_lost_page_hides_no_file() {
    let (bucket, fixture) = extract_fixture("lost-page-snapshot-2", "phrase").await;
    let (bucket, expected) = (TestBucket { bucket_index: 1, ..bucket }, fs::read(fixture.get_path("kept")).unwrap());
    let device = bucket.open_device().await;
    assert!(device.read_remote("kept").await == expected);
    device.vault.allow_lost_entries();
    device.vault.collect_garbage(&GarbageOptions::default()).await.unwrap();
    assert!(bucket.open_device().await.read_remote("kept").await == expected);
}

#[tokio::test]
async fn checkpoint_and_receipt_open_without_the_network() {
    let (bucket, device) = extract_fixture("profile-3", "profile/recovery-phrase").await;
    let genesis: bucketlog_proof::Genesis =
        serde_json::from_slice(&fs::read(device.get_path("network.json")).unwrap()).unwrap();
    let directory = Profile::new(device.get_path("profile")).create_state_directory(&bucket.network).unwrap();
    let config = ClientConfig { connector: Arc::new(OfflineConnector), ..ClientConfig::default() };
    let client = Client::new(genesis.clone(), config, Arc::new(DiskStore::open(directory).unwrap())).unwrap();
    let opened = client.open_owned_bucket(Keys::derive(&bucket.phrase).signing_key(), 0).await.unwrap();
    assert_eq!(opened.get_known_checkpoint().size, bucket.entries.lock().len() as u64);
    let receipts = opened.list_receipts().await.unwrap();
    opened.export_receipt(&receipts[0]).await.unwrap().verify(&genesis).unwrap();
}

/// The fixture's ports may belong to other programs by now.
#[derive(Debug)]
struct OfflineConnector;

impl bucketlog_client::Connector for OfflineConnector {
    fn open_stream<'a>(&'a self, _address: &'a str) -> BoxFuture<'a, std::io::Result<bucketlog_client::Stream>> {
        Box::pin(std::future::pending())
    }
}
