//! A record that is saved after its successor, or after its last sequence number, has no effect.

use bucketlog_proof::encode;
use bucketlog_vault::Keys;
use bucketlog_vault::files::{EntryLog, FileError, GarbageOptions, Timestamp, VaultPath};
use bucketlog_vault_core::envelope::{BodyKind, Link, PADDING_BLOB, compress_bytes};
use bucketlog_vault_core::keyring::Keyring;
use bucketlog_vault_core::record::{Operation, Record};
use itertools::iproduct;

use crate::documents::read_texts;
use crate::support::{Control, Device, TestBucket, generate_bytes, parse_path};

/// Returns the number of versions of all paths that a new device sees.
async fn count_versions(bucket: &TestBucket) -> usize {
    bucket.open_device().await.vault.list_history(&VaultPath::default()).await.unwrap().len()
}

async fn store_note(device: &Device, command: &str, text: &'static str) -> Result<(), FileError> {
    let (vault, directory, root) = (&device.vault, device.get_path("sync"), VaultPath::default());
    device.write_local("sync/note.md", text);
    match command {
        "sync" => vault.sync_directory(&directory, &root).await.map(drop),
        _ => vault.put_tree(&directory, &root).await.map(drop),
    }
}

#[tokio::test]
async fn late_record_of_a_pass_is_rejected() {
    let flags = [false, true];
    for (command, is_reopened, loses_cache, is_refused, event_count) in
        iproduct!(["sync", "put"], flags, flags, flags, [0, 40])
    {
        let bucket = TestBucket::new();
        let device = bucket.open_device().await;
        store_note(&device, command, "first").await.unwrap();
        device.log.fail_after(0);
        store_note(&device, command, "interrupted").await.unwrap_err();
        if loses_cache {
            std::fs::remove_dir_all(bucket.get_cache_directory(&device)).unwrap();
        }
        let interrupted_log = device.log.clone();
        let device = if is_reopened { bucket.reopen_device(device).await } else { device };
        device.log.resume();
        for _ in 0..event_count {
            device.log.append_blob("event".into()).await.unwrap();
        }
        if is_refused {
            device.log.control.send_modify(|control| control.quota_bytes = Some(0));
            store_note(&device, command, "refused").await.unwrap_err();
        }
        let quota_bytes = Some(bucket.count_stored_bytes() + 5000);
        device.log.control.send_replace(Control { quota_bytes, reports_quota: true, ..Control::default() });
        store_note(&device, command, "confirmed").await.unwrap();
        interrupted_log.save_failed_blobs();
        assert_eq!((read_texts(&bucket).await, count_versions(&bucket).await), (vec!["confirmed".into()], 2));
    }
}

#[tokio::test]
async fn late_record_of_the_queue_is_rejected() {
    let bucket = TestBucket::new();
    let device = bucket.open_device().await;
    store_note(&device, "put", "first").await.unwrap();
    let mut document = device.vault.open_document(&parse_path("note.md")).await.unwrap();
    document.queue_contents("edited").await.unwrap();
    device.log.fail_after(0);
    device.vault.flush_queue().await.unwrap().remove(0).result.unwrap_err();
    let (interrupted_log, device) = (device.log.clone(), bucket.reopen_device(device).await);
    device.vault.flush_queue().await.unwrap().remove(0).result.unwrap();
    // With other contents, the late record would cause a conflict.
    let mut document = device.vault.open_document(&parse_path("note.md")).await.unwrap();
    document.queue_contents("later").await.unwrap();
    device.vault.flush_queue().await.unwrap().remove(0).result.unwrap();
    interrupted_log.save_failed_blobs();
    assert_eq!((read_texts(&bucket).await, count_versions(&bucket).await), (vec!["later".into()], 3));
}

#[tokio::test]
async fn record_behind_many_other_writes_applies() {
    let bucket = TestBucket::new();
    let (device, other) = (bucket.open_device().await, bucket.open_device().await);
    store_note(&device, "put", "first").await.unwrap();
    device.log.pause_after(0);
    let write_files = async {
        for index in 0..40 {
            other.vault.write_file(&parse_path(&format!("other/{index}")), "text", None).await.unwrap();
        }
        other.vault.delete_tree(&parse_path("other")).await.unwrap();
        device.log.resume();
    };
    tokio::join!(store_note(&device, "put", "second"), write_files).0.unwrap();
    other.vault.collect_garbage(&GarbageOptions::default()).await.unwrap();
    assert_eq!((read_texts(&bucket).await, count_versions(&bucket).await), (vec!["second".into()], 2));
}

#[tokio::test]
async fn record_with_a_pack_that_was_closed_during_its_upload_is_repeated() {
    let (bucket, contents) = (TestBucket::new(), generate_bytes(1_500_000));
    let (writer, collector) = (bucket.open_device().await, bucket.open_device().await);
    collector.vault.write_file(&parse_path("old"), "text", None).await.unwrap();
    writer.write_local("tree/new", &contents);
    writer.log.pause_after(1);
    let delete_pack = async {
        writer.log.wait_until_paused().await;
        let options = GarbageOptions { includes_unfinished: true, ..Default::default() };
        collector.vault.collect_garbage(&options).await.unwrap();
        writer.log.resume();
    };
    tokio::join!(writer.put_path("tree"), delete_pack);
    assert!(bucket.open_device().await.read_remote("tree/new").await == contents);
    assert_eq!(count_versions(&bucket).await, 3);
}

/// Release 0.3 has written such records and padding.
#[tokio::test]
async fn record_applies_only_up_to_its_last_sequence_number() {
    for (padding_count, expected) in [(1, &[][..]), (2, &["text"])] {
        let bucket = TestBucket::new();
        let device = bucket.open_device().await;
        store_note(&device, "put", "text").await.unwrap();
        let mut keyring = Keyring::new(&Keys::derive(&bucket.phrase), &bucket.get_access());
        bucket.entries.lock().iter().for_each(|entry| keyring.apply_entry(entry));
        let log_size = bucket.entries.lock().len() as u64;
        for _ in 0..padding_count {
            device.log.append_blob(PADDING_BLOB).await.unwrap();
        }
        let operations = vec![Operation::RemoveTree { path: parse_path("note.md"), log_size }];
        let body = compress_bytes(&encode(&Record { device: 1, time: Timestamp::default(), operations }));
        let body_kind = BodyKind::Record { parts: vec![log_size + 1, u64::MAX] };
        device.log.append_blob(keyring.encrypt_entry(Link::default(), body_kind, &body).unwrap()).await.unwrap();
        assert_eq!(read_texts(&bucket).await, expected);
        device.vault.collect_garbage(&GarbageOptions::default()).await.unwrap();
        assert_eq!(read_texts(&bucket).await, expected);
    }
}
