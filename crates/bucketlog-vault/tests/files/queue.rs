//! A queued edit applies once, in order and in its own bucket, and a cached read is current or an error.

use std::fs;
use std::path::{Path, PathBuf};

use bucketlog_proof::{NetworkId, Policy, encode};
use bucketlog_vault::Keys;
use bucketlog_vault::files::{
    EntryLog, FileError, GarbageOptions, Prefetcher, Timestamp, Vault, VaultOptions, VaultPath,
};
use bucketlog_vault_core::envelope::{BodyKind, Link, compress_bytes};
use bucketlog_vault_core::keyring::Keyring;
use bucketlog_vault_core::record::{Operation, Record};
use bucketlog_vault_core::replica::Replica;

use crate::documents::{flush_queue, open_note, read_texts};
use crate::support::{Device, MIB, TestBucket, describe_tree, generate_bytes, parse_path};

/// Opens `bucket` with the key and the state directory of `device`, whose own bucket is `home_bucket`.
pub async fn open_process(bucket: &TestBucket, home_bucket: &TestBucket, device: &Device, is_archive: bool) -> Device {
    let Device { mut log, home, .. } = bucket.open_device_with(&home_bucket.phrase, tempfile::tempdir().unwrap()).await;
    log.bucket = log.bucket.filter(|_| !is_archive);
    let options = VaultOptions { state_directory: Some(device.get_path("profile")), ..Default::default() };
    let vault = Vault::open(log.clone(), &Keys::derive(&home_bucket.phrase), &bucket.get_access(), options).await;
    Device { vault: vault.unwrap(), log, home }
}

pub async fn save_note(device: &Device, text: &str) {
    device.vault.refresh().await.unwrap();
    open_note(device).await.queue_contents(text.to_owned()).await.unwrap();
    flush_queue(device).await;
}

pub fn read_files(root: &Path) -> Vec<(PathBuf, Vec<u8>)> {
    let read_file = |name: PathBuf| Some((root.join(&name), fs::read(root.join(name)).ok()?));
    describe_tree(root).into_keys().filter_map(read_file).collect()
}

pub fn restore_files(files: &[(PathBuf, Vec<u8>)]) {
    files.iter().for_each(|(path, bytes)| fs::write(path, bytes).unwrap());
}

#[tokio::test]
async fn edit_is_not_saved_in_a_bucket_of_another_owner_or_network() {
    let bucket = TestBucket::new();
    let others = [TestBucket::new(), TestBucket { network: NetworkId([2; 32]), ..bucket.copy_bucket() }];
    others[0].set_policy(&Policy { writers: vec![bucket.get_access().owner], ..Policy::default() });
    let device = bucket.open_device().await;
    open_note(&device).await.queue_contents("private").await.unwrap();
    for other in others {
        assert_eq!(flush_queue(&open_process(&other, &bucket, &device, false).await).await, 0);
    }
    let imported = bucket.copy_bucket();
    flush_queue(&imported.reopen_device(device).await).await;
    assert_eq!(read_texts(&imported).await, ["private"]);
}

#[tokio::test]
async fn archive_and_other_network_share_no_cache_with_the_bucket() {
    for (network, is_archive) in [(1, true), (2, false)] {
        let bucket = TestBucket::new();
        let device = bucket.open_device().await;
        save_note(&device, "first").await;
        let other = TestBucket { network: NetworkId([network; 32]), bucket_index: 0, ..bucket.copy_bucket() };
        save_note(&device, "live").await;
        for text in ["earlier", "other"] {
            save_note(&other.open_device().await, text).await;
            assert_eq!(
                open_process(&other, &bucket, &device, is_archive).await.read_remote("note").await,
                text.as_bytes()
            );
        }
        assert_eq!(bucket.reopen_device(device).await.read_remote("note").await, b"live");
    }
}

#[tokio::test]
async fn note_that_is_created_again_follows_its_removal() {
    let bucket = TestBucket::new();
    let device = bucket.open_device().await;
    open_note(&device).await.queue_contents("text").await.unwrap();
    open_note(&device).await.queue_removal().await.unwrap();
    device.vault.create_document(&parse_path("note")).queue_contents("text").await.unwrap();
    assert_eq!(open_note(&device).await.contents(), Some(&"text".into()));
    flush_queue(&device).await;
    assert_eq!(read_texts(&bucket).await, ["text"]);
}

#[tokio::test]
async fn removal_applies_to_an_edit_that_its_process_has_not_seen_saved() {
    for is_new_file in [false, true] {
        let bucket = TestBucket::new();
        let device = bucket.open_device().await;
        device.vault.write_file(&parse_path(if is_new_file { "other" } else { "note" }), "x", None).await.unwrap();
        let mut note = open_note(&device).await;
        note.queue_contents("edit").await.unwrap();
        device.log.fail_after(0);
        assert!(device.vault.flush_queue().await.unwrap()[0].result.is_err());
        device.log.save_failed_blobs();
        device.log.resume();
        note.queue_removal().await.unwrap();
        assert_eq!(flush_queue(&device).await, 1);
        assert_eq!(read_texts(&bucket).await, Vec::from_iter(is_new_file.then_some("x")));
    }
}

#[tokio::test]
async fn repeated_edit_does_not_undo_a_revert() {
    for (is_removal, is_compacted) in [(false, false), (true, false), (false, true), (true, true)] {
        let bucket = TestBucket::new();
        let (laptop, phone) = (bucket.open_device().await, bucket.open_device().await);
        save_note(&laptop, "open").await;
        let mut note = open_note(&laptop).await;
        if is_removal { note.queue_removal().await } else { note.queue_contents("closed").await }.unwrap();
        let backup = read_files(&laptop.get_path("profile/queue"));
        flush_queue(&laptop).await;
        save_note(&phone, "open").await;
        if is_compacted {
            phone.vault.delete_tree(&parse_path("note")).await.unwrap();
            save_note(&phone, "open").await;
        }
        restore_files(&backup);
        assert_eq!(flush_queue(&bucket.reopen_device(laptop).await).await, 1);
        assert_eq!(read_texts(&bucket).await, ["open"], "is_removal {is_removal}, is_compacted {is_compacted}");
    }
}

#[tokio::test]
async fn editor_that_has_saved_keeps_a_revert_to_its_first_contents() {
    let bucket = TestBucket::new();
    let laptop = bucket.open_device().await;
    save_note(&laptop, "open").await;
    let mut note = open_note(&laptop).await;
    note.queue_contents("closed").await.unwrap();
    flush_queue(&laptop).await;
    save_note(&bucket.open_device().await, "open").await;
    laptop.vault.refresh().await.unwrap();
    note.queue_contents("done").await.unwrap();
    flush_queue(&laptop).await;
    assert_eq!(read_texts(&bucket).await, ["done", "open"]);
}

#[tokio::test]
async fn restored_edit_does_not_replace_its_successor() {
    let bucket = TestBucket::new();
    let device = bucket.open_device().await;
    let mut note = open_note(&device).await;
    note.queue_contents("draft").await.unwrap();
    let backup = read_files(&device.get_path("profile/queue"));
    note.queue_contents("final").await.unwrap();
    flush_queue(&device).await;
    restore_files(&backup);
    flush_queue(&bucket.reopen_device(device).await).await;
    assert_eq!(read_texts(&bucket).await, ["final"]);
}

#[tokio::test]
async fn attempt_that_is_saved_after_its_successor_has_no_effect() {
    for is_queued in [true, false] {
        let (bucket, path) = (TestBucket::new(), parse_path("note"));
        let device = bucket.open_device().await;
        let base = Some(device.vault.write_file(&path, "first", None).await.unwrap().version);
        device.log.fail_after(0);
        if is_queued {
            open_note(&device).await.queue_contents("second").await.unwrap();
            assert!(device.vault.flush_queue().await.unwrap()[0].result.is_err());
            device.log.resume();
            save_note(&device, "third").await;
        } else {
            device.vault.write_file(&path, "second", base).await.unwrap_err();
            device.log.resume();
            device.vault.write_file(&path, "third", base).await.unwrap();
        }
        device.vault.collect_garbage(&Default::default()).await.unwrap();
        device.log.save_failed_blobs();
        assert_eq!(read_texts(&bucket).await, ["third"], "is_queued {is_queued}");
    }
}

#[tokio::test]
async fn edit_whose_record_is_compacted_before_the_reply_is_not_written_again() {
    let bucket = TestBucket::new();
    let (laptop, phone) = (bucket.open_device().await, bucket.open_device().await);
    save_note(&laptop, "first").await;
    open_note(&laptop).await.queue_contents("second").await.unwrap();
    laptop.log.pause_after(0);
    let delete_note = async {
        laptop.log.wait_until_paused().await;
        phone.vault.write_file(&parse_path("other"), "other", None).await.unwrap();
        laptop.log.resume();
        laptop.log.control.send_modify(|control| control.delays_replies = true);
        phone.vault.wait_for_change().await.unwrap();
        for name in ["other", "note"] {
            phone.vault.delete_tree(&parse_path(name)).await.unwrap();
        }
        laptop.log.resume();
    };
    tokio::join!(flush_queue(&laptop), delete_note);
    assert_eq!(read_texts(&bucket).await, [""; 0]);
}

#[tokio::test]
async fn edit_that_is_discarded_during_a_flush_is_not_sent() {
    let bucket = TestBucket::new();
    let device = bucket.open_device().await;
    for text in ["sent", "discarded"] {
        open_note(&device).await.queue_contents(text).await.unwrap();
    }
    device.log.pause_after(0);
    let discard_edits = async {
        device.log.wait_until_paused().await;
        device.vault.discard_queued_edits(&parse_path("note")).await.unwrap();
        device.log.resume();
    };
    tokio::join!(flush_queue(&device), discard_edits);
    assert_eq!(read_texts(&bucket).await, ["sent"]);
}

#[tokio::test]
async fn base_from_before_an_import_hides_no_conflict() {
    let (bucket, path) = (TestBucket::new(), parse_path("note"));
    let laptop = bucket.open_device().await;
    let exported = laptop.vault.write_file(&path, "exported", None).await.unwrap().version;
    let imported = bucket.copy_bucket();
    let base = laptop.vault.write_file(&path, "rolled back", Some(exported)).await.unwrap().version;
    save_note(&imported.open_device().await, "phone").await;
    imported.reopen_device(laptop).await.vault.write_file(&path, "laptop", Some(base)).await.unwrap();
    assert_eq!(read_texts(&imported).await, ["laptop", "phone"]);
}

#[tokio::test]
async fn document_has_the_edit_that_another_process_has_flushed() {
    let bucket = TestBucket::new();
    let editor = bucket.open_device().await;
    save_note(&editor, "old").await;
    open_note(&editor).await.queue_contents("latest").await.unwrap();
    flush_queue(&open_process(&bucket, &bucket, &editor, false).await).await;
    editor.log.set_offline(true);
    assert_eq!(open_note(&editor).await.contents().unwrap(), "latest");
}

#[tokio::test]
async fn listing_works_offline_after_another_process_has_stored_a_large_file() {
    let bucket = TestBucket::new();
    let device = bucket.open_device().await;
    save_note(&device, "text").await;
    let process = open_process(&bucket, &bucket, &device, false).await;
    process.vault.write_file(&parse_path("video"), generate_bytes(2 * MIB), None).await.unwrap();
    device.log.set_offline(true);
    assert_eq!(device.vault.list_documents(&VaultPath::default()).await.unwrap().len(), 2);
}

#[tokio::test(start_paused = true)]
async fn wait_ends_when_a_failed_head_names_a_successor() {
    let device = TestBucket::new().open_device().await;
    device.log.control.send_modify(|control| control.salvaged_index = Some(1));
    tokio::time::advance(std::time::Duration::from_secs(301)).await;
    assert!(matches!(futures::FutureExt::now_or_never(device.vault.wait_for_change()), Some(Ok(()))));
}

#[tokio::test(start_paused = true)]
async fn wait_ends_when_another_call_has_found_a_successor() {
    let device = TestBucket::new().open_device().await;
    let mut wait = Box::pin(device.vault.wait_for_change());
    assert!(futures::poll!(&mut wait).is_pending());
    device.log.control.send_modify(|control| control.salvaged_index = Some(1));
    device.vault.refresh().await.unwrap_err();
    assert!(matches!(futures::FutureExt::now_or_never(wait), Some(Ok(()))));
}

#[tokio::test(start_paused = true)]
async fn unanswered_append_ends_once_the_bucket_has_a_successor() {
    let (device, path) = (TestBucket::new().open_device().await, parse_path("note"));
    save_note(&device, "saved").await;
    device.log.pause_after(0);
    let (mut write, timeout) =
        (Box::pin(device.vault.write_file(&path, "late", None)), std::time::Duration::from_secs(10));
    tokio::time::timeout(timeout, &mut write).await.expect_err("the append waits while there is no successor");
    device.log.control.send_modify(|control| control.salvaged_index = Some(1));
    let error = tokio::time::timeout(timeout, write).await.expect("the append has ended").unwrap_err();
    // The entry may be saved, so the error is not a refusal.
    assert!(matches!(error, FileError::Client(error) if error.kind() == bucketlog_client::ErrorKind::Unavailable));
}

#[tokio::test]
async fn prefetcher_caches_a_saved_edit_and_does_not_undo_an_eviction() {
    let (owner, [laptop, _], _) = crate::documents::identity::create_devices().await;
    let mut prefetcher = Prefetcher::new(laptop.vault().clone());
    for (is_evicted, text) in [(false, "first".repeat(20_000)), (true, "second".repeat(20_000))] {
        save_note(&laptop.device, &text).await;
        assert!(prefetcher.cache_new_documents().await.unwrap());
        while is_evicted && laptop.shrink_caches().await {}
        laptop.write_text("other", "text").await;
        assert!(prefetcher.cache_new_documents().await.unwrap());
        let process = open_process(&owner.bucket, &owner.bucket, &laptop.device, false).await;
        process.log.set_offline(true);
        assert_eq!(process.vault.list_documents(&VaultPath::default()).await.unwrap().len(), 2);
        assert_eq!(process.vault.open_document(&parse_path("note")).await.is_err(), is_evicted);
    }
}

#[tokio::test]
async fn damaged_cache_file_gives_no_wrong_listing_and_is_repaired() {
    let (bucket, root) = (TestBucket::new(), VaultPath::default());
    let device = bucket.open_device().await;
    device.vault.write_file(&parse_path("note"), generate_bytes(100_000), None).await.unwrap();
    device.vault.cache_documents(&root).await.unwrap();
    for (path, _) in read_files(&bucket.get_cache_directory(&device)) {
        fs::write(&path, "").unwrap();
        let process = open_process(&bucket, &bucket, &device, false).await;
        process.log.set_offline(true);
        assert!(!process.vault.list_documents(&root).await.is_ok_and(|documents| documents.is_empty()), "{path:?}");
        process.log.set_offline(false);
        process.vault.cache_documents(&root).await.unwrap();
        let process = open_process(&bucket, &bucket, &device, false).await;
        process.log.set_offline(true);
        assert_eq!(open_note(&process).await.contents().unwrap().len(), 100_000);
    }
}

#[tokio::test]
async fn offline_start_lists_the_notes_after_each_snapshot_of_another_device() {
    let bucket = TestBucket::new();
    let (laptop, mut phone) = (bucket.open_device().await, bucket.open_device().await);
    let mut note = open_note(&laptop).await;
    for _ in 0..3 {
        for _ in 0..30 {
            note.queue_contents(generate_bytes(12_000)).await.unwrap();
            flush_queue(&laptop).await;
        }
        phone.log.set_offline(false);
        phone.vault.refresh().await.unwrap();
        phone = bucket.reopen_device(phone).await;
        phone.log.set_offline(true);
        assert_eq!(phone.vault.list_documents(&VaultPath::default()).await.unwrap().len(), 1);
    }
}

#[tokio::test(start_paused = true)]
async fn removal_applies_after_another_device_has_edited_and_reverted_the_file() {
    for (has_edit, is_edit_saved) in [(false, false), (true, false), (true, true)] {
        let bucket = TestBucket::new();
        let (laptop, phone) = (bucket.open_device().await, bucket.open_device().await);
        save_note(&laptop, "opened").await;
        let mut note = open_note(&laptop).await;
        if has_edit {
            note.queue_contents("edit").await.unwrap();
        }
        if is_edit_saved {
            flush_queue(&laptop).await;
        }
        note.queue_removal().await.unwrap();
        save_note(&phone, "temporary").await;
        laptop.vault.refresh().await.unwrap();
        save_note(&phone, if is_edit_saved { "edit" } else { "opened" }).await;
        assert_eq!(flush_queue(&laptop).await, 1);
        assert_eq!(read_texts(&bucket).await, [""; 0], "has_edit {has_edit}, is_edit_saved {is_edit_saved}");
    }
}

#[tokio::test]
async fn removal_applies_to_an_edit_that_is_saved_just_before_its_record() {
    for is_interrupted in [false, true] {
        let bucket = TestBucket::new();
        let device = bucket.open_device().await;
        device.vault.write_file(&parse_path("other"), "other", None).await.unwrap();
        let mut note = open_note(&device).await;
        note.queue_contents("edit").await.unwrap();
        device.log.fail_after(0);
        assert!(device.vault.flush_queue().await.unwrap()[0].result.is_err());
        note.queue_removal().await.unwrap();
        device.log.pause_after(0);
        let save_edit = async {
            device.log.wait_until_paused().await;
            device.log.save_failed_blobs();
            if is_interrupted { device.log.fail_after(0) } else { device.log.resume() }
        };
        let (flushed, ()) = tokio::join!(device.vault.flush_queue(), save_edit);
        assert_eq!(flushed.unwrap()[0].result.is_err(), is_interrupted);
        flush_queue(&bucket.reopen_device(device).await).await;
        assert_eq!(read_texts(&bucket).await, ["other"], "is_interrupted {is_interrupted}");
    }
}

#[tokio::test]
async fn record_that_could_not_be_cached_is_cached_with_the_documents() {
    let (bucket, root) = (TestBucket::new(), VaultPath::default());
    let (laptop, phone) = (bucket.open_device().await, bucket.open_device().await);
    save_note(&phone, "first").await;
    let blocked_path = bucket.get_cache_directory(&phone).join(bucket.entries.lock().len().to_string());
    laptop.vault.write_file(&parse_path("other"), generate_bytes(0), None).await.unwrap();
    fs::create_dir(&blocked_path).unwrap();
    phone.vault.refresh().await.unwrap();
    fs::remove_dir(blocked_path).unwrap();
    phone.vault.cache_documents(&root).await.unwrap();
    let phone = bucket.reopen_device(phone).await;
    phone.log.set_offline(true);
    assert_eq!(phone.vault.list_documents(&root).await.unwrap().len(), 2);
}

#[tokio::test]
async fn removal_in_a_full_bucket_keeps_the_reserve() {
    for is_dropped in [false, true] {
        let bucket = TestBucket::new();
        let device = bucket.open_device().await;
        save_note(&device, "text").await;
        open_note(&device).await.queue_removal().await.unwrap();
        if is_dropped {
            save_note(&bucket.open_device().await, "edit").await;
        }
        let byte_count = bucket.count_stored_bytes();
        device.log.control.send_modify(|control| control.quota_bytes = Some(byte_count));
        assert!(device.vault.flush_queue().await.unwrap()[0].result.as_ref().unwrap_err().is_quota_exceeded());
        assert_eq!(bucket.count_stored_bytes(), byte_count);
    }
}

#[tokio::test]
async fn edit_that_exceeds_the_free_space_uploads_nothing() {
    let bucket = TestBucket::new();
    let device = bucket.open_device().await;
    device.log.control.send_modify(|control| (control.quota_bytes, control.reports_quota) = (Some(3 * MIB), true));
    open_note(&device).await.queue_contents(generate_bytes(4 * MIB)).await.unwrap();
    assert!(device.vault.flush_queue().await.unwrap()[0].result.is_err());
    assert!(bucket.count_stored_bytes() < MIB / 8);
    // These contents fit once they are compressed.
    let contents: Vec<u8> = (0..4 * MIB).map(|index| (index / 1000) as u8).collect();
    device.vault.write_file(&parse_path("other"), contents, None).await.unwrap();
}

#[tokio::test]
async fn concurrent_key_confirmations_share_a_failure() {
    let device = TestBucket::new().open_device().await;
    device.log.control.send_modify(|control| (control.is_offline, control.delays_heads) = (true, true));
    let results = futures::future::join_all((0..30).map(|_| device.vault.prepare_write())).await;
    assert!(results.iter().all(Result::is_err));
    assert_eq!(device.log.control.borrow().request_count, 1);
    device.log.resume();
    device.vault.prepare_write().await.unwrap();
}

#[tokio::test]
async fn removal_that_replaces_an_edit_applies_to_the_last_saved_contents() {
    let bucket = TestBucket::new();
    let laptop = bucket.open_device().await;
    let mut note = open_note(&laptop).await;
    note.queue_contents("first").await.unwrap();
    flush_queue(&laptop).await;
    note.queue_contents("second").await.unwrap();
    note.queue_removal().await.unwrap();
    save_note(&bucket.open_device().await, "first").await;
    flush_queue(&laptop).await;
    assert_eq!(read_texts(&bucket).await, [""; 0]);
}

#[tokio::test]
async fn read_of_a_path_with_a_damaged_edit_fails_until_that_is_discarded() {
    let (device, path) = (TestBucket::new().open_device().await, parse_path("damaged"));
    device.vault.write_file(&path, "old", None).await.unwrap();
    device.vault.open_document(&path).await.unwrap().queue_contents("latest").await.unwrap();
    device.run_script("truncate -s -1 profile/queue/*/*.[01]");
    assert!(device.vault.open_document(&path).await.is_err());
    device.vault.list_documents(&VaultPath::default()).await.unwrap_err();
    device.vault.open_document(&parse_path("other")).await.unwrap();
    device.vault.discard_queued_edits(&path).await.unwrap();
    assert_eq!(device.vault.open_document(&path).await.unwrap().contents().unwrap(), "old");
}

/// Appends the record of a snapshot without the edit table, as release d96856e does.
async fn drop_edit_table(bucket: &TestBucket, device: &Device) {
    let keyring = Keyring::new(&Keys::derive(&bucket.phrase), &bucket.get_access());
    let mut snapshot = Replica::new(keyring.clone()).start_snapshot().0;
    snapshot.log_size = bucket.entries.lock().len() as u64;
    let record = Record { device: 1, time: Timestamp::default(), operations: vec![Operation::Snapshot(snapshot)] };
    let (body_kind, body) = (BodyKind::Record { parts: Vec::new() }, compress_bytes(&encode(&record)));
    device.log.append_blob(keyring.encrypt_with_first_key(Link::default(), body_kind, &body)).await.unwrap();
}

#[tokio::test]
async fn collection_without_the_edit_table_keeps_the_base_of_unchanged_contents() {
    for expected in [Some("last"), None] {
        let bucket = TestBucket::new();
        let (device, other) = (bucket.open_device().await, bucket.open_device().await);
        save_note(&device, "first").await;
        let mut note = open_note(&device).await;
        note.queue_contents("draft").await.unwrap();
        match expected {
            Some(text) => note.queue_contents(text).await.unwrap(),
            None => note.queue_removal().await.unwrap(),
        }
        save_note(&other, "first").await;
        save_note(&other, "first").await;
        other.vault.collect_garbage(&GarbageOptions { keep_count: Some(0), ..Default::default() }).await.unwrap();
        drop_edit_table(&bucket, &other).await;
        device.vault.refresh().await.unwrap();
        flush_queue(&device).await;
        assert_eq!(read_texts(&bucket).await, expected.as_slice());
    }
}

#[tokio::test]
async fn document_reads_follow_a_version_that_is_replaced_and_collected() {
    for caches_documents in [false, true] {
        let bucket = TestBucket::new();
        let (device, other) = (bucket.open_device().await, bucket.open_device().await);
        // It is too long for a record, so replay does not cache it.
        save_note(&other, &"first".repeat(20_000)).await;
        device.vault.refresh().await.unwrap();
        save_note(&other, "second").await;
        other.vault.collect_garbage(&GarbageOptions { keep_count: Some(0), ..Default::default() }).await.unwrap();
        if caches_documents {
            device.vault.cache_documents(&VaultPath::default()).await.unwrap();
            device.log.set_offline(true);
        }
        assert_eq!(open_note(&device).await.contents().unwrap(), "second");
    }
}
