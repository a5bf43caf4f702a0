//! The queue and the cache in a store that is new, full, or left by an earlier release.
//!
//! Releases 0.2 and 0.3 wrote the fixtures `documents-2.tar.gz` and `documents-3.tar.gz`, which are never regenerated.
//! Each has a log, and a profile with a warm cache and these queued edits: `sent`, which is saved and has been replaced
//! since; a replaced draft and the edits of two editors for `edited`; a new file; and a removal.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use bucketlog_state::faults::{Control, FaultyStore};
use bucketlog_state::{DiskStore, StateError};
use bucketlog_vault::Keys;
use bucketlog_vault::files::{FileError, Vault, VaultOptions, VaultPath};
use itertools::iproduct;

use crate::documents::{flush_queue, open_note, read_texts};
use crate::queue::{read_files, save_note};
use crate::support::{Device, TestBucket, parse_path};

/// Opens `device` again with `store`. Its profile directory only has what earlier releases have left.
async fn reopen_with_store(bucket: &TestBucket, device: Device, store: &Arc<FaultyStore>) -> Device {
    let state_directory = Some(device.get_path("profile"));
    let options = VaultOptions { store: Some(store.clone()), state_directory, ..VaultOptions::default() };
    let vault = Vault::open(device.log.clone(), &Keys::derive(&bucket.phrase), &bucket.get_access(), options).await;
    Device { vault: vault.unwrap(), ..device }
}

/// Returns the bucket of the fixture `version`, and a device that has its profile and has not opened it yet.
async fn extract_fixture(version: u8) -> (TestBucket, Device) {
    let bucket = TestBucket { phrase: ("abandon ".repeat(23) + "art").parse().unwrap(), ..TestBucket::new() };
    let device = bucket.open_device().await;
    let path = format!("{}/tests/data/documents-{version}.tar.gz", env!("CARGO_MANIFEST_DIR"));
    device.run_script(&format!("rm -r profile; tar --no-same-owner -xzf '{path}'"));
    *bucket.entries.lock() = bucketlog_proof::decode(&std::fs::read(device.get_path("entries")).unwrap()).unwrap();
    (bucket, device)
}

async fn read_documents(device: &Device) -> BTreeMap<String, String> {
    let mut texts = BTreeMap::new();
    for path in device.vault.list_documents(&VaultPath::default()).await.unwrap().into_keys() {
        let document = device.vault.open_document(&path).await.unwrap();
        texts.insert(path.to_string(), String::from_utf8(document.contents().unwrap().to_vec()).unwrap());
    }
    texts
}

async fn check_fixture(bucket: &TestBucket, device: Device) {
    let (device, large_text) = (bucket.reopen_device(device).await, &*"large".repeat(20_000));
    device.log.set_offline(true);
    let documents = read_documents(&device).await;
    assert!(documents.keys().eq(["edited", "kept", "large", "new", "sent"]), "{:?}", documents.keys());
    assert!(documents.values().eq(["second editor", "saved", large_text, "new", "sent"]));
    assert_eq!(device.log.control.borrow().request_count, 0);

    device.log.resume();
    assert_eq!([flush_queue(&device).await, flush_queue(&device).await], [5, 0]);
    assert!(read_texts(bucket).await == ["second editor", "saved", large_text, "new", "replaced"]);
    assert_eq!(read_files(&device.get_path("profile/queue")), []);
    let history = device.vault.list_history(&VaultPath::default()).await.unwrap();
    let count_versions = |name| history.iter().filter(|(path, _)| *path == parse_path(name)).count();
    assert_eq!(["edited", "new", "sent"].map(count_versions), [3, 1, 2]);
}

#[tokio::test]
async fn queue_and_cache_of_earlier_releases_open_offline_and_save_each_edit_once() {
    for version in [2, 3] {
        let (bucket, device) = extract_fixture(version).await;
        check_fixture(&bucket, device).await;
    }
}

#[tokio::test]
async fn migration_that_stops_before_or_after_any_write_loses_nothing() {
    for (version, applies_failed_write) in iproduct!([2, 3], [false, true]) {
        for write_count in 0..5 {
            let (bucket, device) = extract_fixture(version).await;
            let store = Arc::new(FaultyStore::new(Arc::new(DiskStore::new(device.get_path("profile")))));
            let device = reopen_with_store(&bucket, device, &store).await;
            let (max_write_count, write_count) = (Some(write_count), 0);
            *store.control.lock() = Control { write_count, max_write_count, applies_failed_write };
            let error = device.vault.list_documents(&VaultPath::default()).await.unwrap_err();
            assert!(matches!(error, FileError::Store(StateError::Full { .. })), "{error}");
            check_fixture(&bucket, device).await;
        }
    }
}

#[tokio::test]
async fn device_id_of_an_earlier_release_is_kept() {
    let (bucket, device) = extract_fixture(3).await;
    let device = bucket.reopen_device(device).await;
    flush_queue(&device).await;
    let history = device.vault.list_history(&parse_path("edited")).await.unwrap();
    assert_eq!(history.first().unwrap().1.device, history.last().unwrap().1.device);
}

#[tokio::test]
async fn damaged_edit_of_release_0_3_fails_only_its_path() {
    let (bucket, device) = extract_fixture(3).await;
    let prefix = format!("{:.16}", bucketlog_vault_core::record::hash_chunk(b"new"));
    device.run_script(&format!("truncate -s -1 profile/queue/*/{prefix}-*.edit"));
    let device = bucket.reopen_device(device).await;
    assert!(device.vault.open_document(&parse_path("new")).await.is_err());
    let flushed = device.vault.flush_queue().await.unwrap();
    assert_eq!([flushed.len(), flushed.iter().filter(|edit| edit.result.is_ok()).count()], [5, 4]);
    device.vault.discard_queued_edits(&parse_path("new")).await.unwrap();
    assert_eq!(flush_queue(&device).await, 0);
}

#[tokio::test]
async fn new_cache_never_reports_a_saved_note_as_absent() {
    let bucket = TestBucket::new();
    save_note(&bucket.open_device().await, "saved").await;
    for lists_first in [false, true] {
        let device = bucket.open_device().await;
        device.log.set_offline(true);
        assert!(matches!(device.vault.open_document(&parse_path("note")).await, Err(FileError::Client(_))));
        device.vault.list_documents(&VaultPath::default()).await.unwrap_err();
        device.log.resume();
        if lists_first {
            assert_eq!(device.vault.list_documents(&VaultPath::default()).await.unwrap().len(), 1);
        }
        assert_eq!(open_note(&device).await.contents().unwrap(), "saved");
    }
}

#[tokio::test]
async fn empty_bucket_opens_offline_after_one_refresh() {
    let bucket = TestBucket::new();
    let device = bucket.open_device().await;
    device.vault.refresh().await.unwrap();
    let device = bucket.reopen_device(device).await;
    device.log.set_offline(true);
    assert_eq!(open_note(&device).await.contents(), None);
}

/// The store becomes full at each write of two autosaves in turn, and the process then ends.
#[tokio::test]
async fn full_store_loses_no_acknowledged_edit_and_saves_none_twice() {
    for applies_failed_write in [false, true] {
        for max_write_count in 0.. {
            let (bucket, store) = (TestBucket::new(), Arc::new(FaultyStore::default()));
            let device = reopen_with_store(&bucket, bucket.open_device().await, &store).await;
            save_note(&device, "0").await;
            let (mut note, mut acknowledged) = (open_note(&device).await, 0);
            let (max_write_count, write_count) = (Some(max_write_count), 0);
            *store.control.lock() = Control { write_count, max_write_count, applies_failed_write };
            for number in 1..=2 {
                match note.queue_contents(number.to_string()).await {
                    Ok(()) => acknowledged = number,
                    Err(error) => assert!(error.to_string().contains("local storage is full"), "{error}"),
                }
                if device.vault.flush_queue().await.unwrap().iter().all(|edit| edit.result.is_ok()) {
                    assert!(read_texts(&bucket).await[0] >= acknowledged.to_string(), "{max_write_count:?}");
                }
            }
            let has_failed = Some(store.control.lock().write_count) > max_write_count;
            store.set_full(false);
            let device = reopen_with_store(&bucket, device, &store).await;
            assert!(read_documents(&device).await["note"] >= acknowledged.to_string(), "{max_write_count:?}");
            flush_queue(&device).await;

            let mut texts = Vec::new();
            for (path, version) in device.vault.list_history(&VaultPath::default()).await.unwrap() {
                assert_eq!(path, parse_path("note"), "{max_write_count:?}");
                texts.extend(device.vault.read_file(&path, Some(version.number)).await.unwrap());
            }
            assert!(texts.is_sorted_by(|left, right| left < right), "{texts:?} at {max_write_count:?}");
            assert!(texts.last() >= Some(&(b'0' + acknowledged)), "{texts:?} at {max_write_count:?}");
            if !has_failed {
                assert_eq!(texts, b"012");
                break;
            }
        }
    }
}

#[tokio::test]
async fn opening_a_document_reads_each_queued_edit_of_another_file_once() {
    const NOTE_COUNT: usize = 100;
    let (bucket, store) = (TestBucket::new(), Arc::new(FaultyStore::default()));
    let device = reopen_with_store(&bucket, bucket.open_device().await, &store).await;
    device.vault.write_file(&parse_path("draft"), "saved", None).await.unwrap();
    for path in ["draft".to_owned()].into_iter().chain((1..NOTE_COUNT).map(|index| format!("note-{index}"))) {
        device.vault.open_document(&parse_path(&path)).await.unwrap().queue_contents("queued").await.unwrap();
    }
    let read_count = store.read_count.load(Ordering::Relaxed);
    assert!(read_count < 10 * NOTE_COUNT, "{NOTE_COUNT} notes took {read_count} reads");

    bucket.open_device().await.vault.rename_tree(&parse_path("draft"), &parse_path("final")).await.unwrap();
    device.vault.refresh().await.unwrap();
    for path in ["note-1", "final"] {
        assert_eq!(device.vault.open_document(&parse_path(path)).await.unwrap().contents().unwrap(), "queued");
    }
}
