//! Release d96856e ignores commit IDs, so it must be unable to decode a record that is saved after its successor.

use bucketlog_vault::Keys;
use bucketlog_vault::files::{EntryLog, FileError, GarbageOptions, VaultPath};
use bucketlog_vault_core::envelope::{BodyKind, MAX_RECORD_BYTES, decompress_bytes};
use bucketlog_vault_core::keyring::Keyring;

use crate::documents::read_texts;
use crate::support::{Control, Device, TestBucket, generate_bytes, parse_path};

/// Counts the records from `start` on that release d96856e decodes, and that contain `text`.
fn count_decoded_records(bucket: &TestBucket, start: usize, text: &str) -> usize {
    let (entries, mut keyring) =
        (bucket.entries.lock(), Keyring::new(&Keys::derive(&bucket.phrase), &bucket.get_access()));
    entries.iter().for_each(|entry| keyring.apply_entry(entry));
    let decrypt_entry = |sequence: u64| keyring.decrypt_entry(sequence, &entries[sequence as usize].blob).ok();
    let decode_record = |sequence| {
        let BodyKind::Record { parts } = decrypt_entry(sequence)?.0.body_kind else { return None };
        let pieces = parts.into_iter().filter(|part| *part < sequence).chain([sequence]);
        let pieces: Option<Vec<_>> = pieces.map(|piece| Some(decrypt_entry(piece)?.1)).collect();
        decompress_bytes(sequence, &pieces?.concat(), MAX_RECORD_BYTES).ok()
    };
    let records = (start as u64..entries.len() as u64).filter_map(decode_record);
    records.filter(|bytes| bytes.windows(text.len()).any(|window| window == text.as_bytes())).count()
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
async fn late_record_of_a_pass_has_expired() {
    for command in ["sync", "put"] {
        let bucket = TestBucket::new();
        let device = bucket.open_device().await;
        store_note(&device, command, "first").await.unwrap();
        device.log.fail_after(0);
        store_note(&device, command, "interrupted").await.unwrap_err();
        let (interrupted_log, device) = (device.log.clone(), bucket.reopen_device(device).await);
        device.log.control.send_modify(|control| control.quota_bytes = Some(0));
        store_note(&device, command, "refused").await.unwrap_err();
        device.log.resume();
        store_note(&device, command, "confirmed").await.unwrap();
        interrupted_log.save_failed_blobs();
        assert_eq!(count_decoded_records(&bucket, 0, "note.md"), 2, "{command}");
    }
}

#[tokio::test]
async fn late_record_of_the_queue_has_expired() {
    let bucket = TestBucket::new();
    let device = bucket.open_device().await;
    store_note(&device, "put", "first").await.unwrap();
    let mut document = device.vault.open_document(&parse_path("note.md")).await.unwrap();
    document.queue_contents("edited").await.unwrap();
    device.log.fail_after(0);
    device.vault.flush_queue().await.unwrap().remove(0).result.unwrap_err();
    let (interrupted_log, device) = (device.log.clone(), bucket.reopen_device(device).await);
    device.vault.flush_queue().await.unwrap().remove(0).result.unwrap();
    interrupted_log.save_failed_blobs();
    assert_eq!(count_decoded_records(&bucket, 0, "note.md"), 2);
}

#[tokio::test]
async fn record_that_expires_behind_other_writes_is_repeated() {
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
        bucket.entries.lock().len()
    };
    let (result, start) = tokio::join!(store_note(&device, "put", "second"), write_files);
    result.unwrap();
    assert_eq!(count_decoded_records(&bucket, start, "note.md"), 1);
    // The deleted entry at the last sequence number is no lost part.
    other.vault.collect_garbage(&GarbageOptions::default()).await.unwrap();
    assert_eq!(read_texts(&bucket).await, ["second"]);
}

#[tokio::test]
async fn put_sends_no_record_with_a_pack_that_was_closed_during_its_upload() {
    let bucket = TestBucket::new();
    let (writer, collector) = (bucket.open_device().await, bucket.open_device().await);
    collector.vault.write_file(&parse_path("old"), "text", None).await.unwrap();
    writer.write_local("tree/new", generate_bytes(1_500_000));
    writer.log.pause_after(1);
    let delete_pack = async {
        writer.log.wait_until_paused().await;
        collector
            .vault
            .collect_garbage(&GarbageOptions { includes_unfinished: true, ..Default::default() })
            .await
            .unwrap();
        writer.log.resume();
    };
    tokio::join!(writer.put_path("tree"), delete_pack);
    assert_eq!(count_decoded_records(&bucket, 0, "tree/new"), 1);
}

/// Release d96856e cannot read the inline chunk of a long record.
#[tokio::test]
async fn record_with_many_changes_has_no_inline_chunk() {
    let bucket = TestBucket::new();
    let device = bucket.open_device().await;
    device.run_script("mkdir -p sync/{1..100}");
    store_note(&device, "sync", "the only copy").await.unwrap();
    assert_eq!(count_decoded_records(&bucket, 0, "the only copy"), 0);
}

#[tokio::test]
async fn late_record_that_has_not_expired_is_rejected() {
    let bucket = TestBucket::new();
    let device = bucket.open_device().await;
    store_note(&device, "sync", "first").await.unwrap();
    device.log.fail_after(0);
    store_note(&device, "sync", "interrupted").await.unwrap_err();
    device.run_script("rm -rf profile/pending-*");
    let (interrupted_log, device) = (device.log.clone(), bucket.reopen_device(device).await);
    store_note(&device, "sync", "confirmed").await.unwrap();
    interrupted_log.save_failed_blobs();
    assert_eq!(count_decoded_records(&bucket, 0, "interrupted"), 1);
    assert_eq!(read_texts(&bucket).await, ["confirmed"]);
}

#[tokio::test]
async fn late_record_has_expired_in_a_nearly_full_bucket() {
    let bucket = TestBucket::new();
    let device = bucket.open_device().await;
    store_note(&device, "sync", "first").await.unwrap();
    device.log.fail_after(0);
    store_note(&device, "sync", "interrupted").await.unwrap_err();
    let quota_bytes = Some(bucket.count_stored_bytes() + 5000);
    device.log.control.send_replace(Control { quota_bytes, reports_quota: true, ..Control::default() });
    store_note(&device, "sync", "confirmed").await.unwrap();
    device.log.save_failed_blobs();
    assert_eq!(read_texts(&bucket).await, ["confirmed"]);
    assert_eq!(count_decoded_records(&bucket, 0, "interrupted"), 0);
}

#[tokio::test]
async fn late_record_has_expired_after_a_loss_of_the_cache() {
    let bucket = TestBucket::new();
    let device = bucket.open_device().await;
    store_note(&device, "sync", "first").await.unwrap();
    device.log.fail_after(0);
    store_note(&device, "sync", "interrupted").await.unwrap_err();
    std::fs::remove_dir_all(bucket.get_cache_directory(&device)).unwrap();
    let (interrupted_log, device) = (device.log.clone(), bucket.reopen_device(device).await);
    store_note(&device, "sync", "confirmed").await.unwrap();
    interrupted_log.save_failed_blobs();
    assert_eq!(count_decoded_records(&bucket, 0, "interrupted"), 0);
}

#[tokio::test]
async fn late_repetition_of_an_expired_record_has_expired() {
    let bucket = TestBucket::new();
    let (device, other) = (bucket.open_device().await, bucket.open_device().await);
    store_note(&device, "sync", "first").await.unwrap();
    device.log.pause_after(0);
    let overtake_record = async {
        device.log.wait_until_paused().await;
        for _ in 0..40 {
            other.log.append_blob("event".into()).await.unwrap();
        }
        device.log.fail_after(0);
    };
    tokio::join!(store_note(&device, "sync", "interrupted"), overtake_record).0.unwrap_err();
    device.log.resume();
    store_note(&device, "sync", "confirmed").await.unwrap();
    device.log.save_failed_blobs();
    assert_eq!(count_decoded_records(&bucket, 0, "interrupted"), 0);
}
