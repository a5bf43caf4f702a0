//! Autosave, cached reads and the offline queue.

pub mod identity;
mod model;

use std::time::Duration;

use bucketlog_vault::files::{Document, FileError, VaultPath};

use crate::support::{Device, MIB, TestBucket, describe_tree, generate_bytes, parse_path};

pub async fn open_note(device: &Device) -> Document {
    device.vault.open_document(&parse_path("note")).await.unwrap()
}

pub async fn flush_queue(device: &Device) -> usize {
    device.vault.flush_queue().await.unwrap().into_iter().map(|edit| edit.result.unwrap()).collect::<Vec<_>>().len()
}

/// Returns the texts of all files as a new device reads them, in the order of their paths.
pub async fn read_texts(bucket: &TestBucket) -> Vec<String> {
    let (device, mut texts) = (bucket.open_device().await, Vec::new());
    for name in device.list_remote().await {
        texts.push(String::from_utf8(device.read_remote(&name).await).unwrap());
    }
    texts
}

#[tokio::test]
async fn reading_a_file_after_an_offline_edit_hides_no_conflict() {
    let (bucket, path) = (TestBucket::new(), parse_path("note"));
    let (laptop, phone) = (bucket.open_device().await, bucket.open_device().await);
    let base = Some(laptop.vault.write_file(&path, "original", None).await.unwrap().version);
    phone.vault.write_file(&path, "phone", base).await.unwrap();
    assert_eq!(laptop.read_remote("note").await, b"phone");
    assert_eq!(laptop.vault.write_file(&path, "laptop", base).await.unwrap().conflicts.len(), 1);
    assert_eq!(read_texts(&bucket).await, ["laptop", "phone"]);
}

#[tokio::test(start_paused = true)]
async fn autosave_is_one_entry_and_one_request_while_the_key_is_confirmed() {
    let (bucket, path) = (TestBucket::new(), parse_path("note"));
    let device = bucket.open_device().await;
    let mut base = device.vault.write_file(&path, "first", None).await.unwrap().version;
    let mut count_requests = async |idle_ms, is_prepared| {
        tokio::time::sleep(Duration::from_millis(idle_ms)).await;
        if is_prepared {
            device.vault.prepare_write().await.unwrap();
        }
        device.log.resume();
        let version = device.vault.write_file(&path, generate_bytes(4096), Some(base)).await.unwrap().version;
        assert_eq!(std::mem::replace(&mut base, version).number + 1, version.number);
        device.log.control.borrow().request_count
    };
    // A confirmation also expires in real time, so a stall of this process may add a request.
    for (idle_ms, is_prepared, expected) in [(1900, false, 1), (2100, false, 2), (60_000, true, 1)] {
        assert_eq!(
            count_requests(idle_ms, is_prepared).await.min(count_requests(idle_ms, is_prepared).await),
            expected
        );
    }
}

#[tokio::test]
async fn offline_edits_survive_a_restart_and_keep_concurrent_versions() {
    let bucket = TestBucket::new();
    let (laptop, phone) = (bucket.open_device().await, bucket.open_device().await);
    let base = laptop.vault.write_file(&parse_path("note"), "original", None).await.unwrap().version;
    laptop.vault.write_file(&parse_path("removed"), "removed", None).await.unwrap();
    phone.vault.refresh().await.unwrap();
    let mut phone = phone;
    for (expected, text) in [("original", "first edit"), ("first edit", "second edit")] {
        phone = bucket.reopen_device(phone).await;
        phone.log.set_offline(true);
        let mut note = open_note(&phone).await;
        assert_eq!(note.contents().unwrap(), expected);
        note.queue_contents("draft").await.unwrap();
        note.queue_contents(text).await.unwrap();
        assert!(matches!(phone.vault.flush_queue().await, Err(FileError::Client(_))));
    }
    phone.vault.open_document(&parse_path("removed")).await.unwrap().queue_removal().await.unwrap();
    let documents = phone.vault.list_documents(&VaultPath::default()).await.unwrap();
    assert_eq!(documents, [(parse_path("note"), open_note(&phone).await.get_content_id().unwrap())].into());
    laptop.vault.write_file(&parse_path("note"), "laptop", Some(base)).await.unwrap();

    let phone = bucket.reopen_device(phone).await;
    assert_eq!([flush_queue(&phone).await, flush_queue(&phone).await], [3, 0]);
    assert_eq!(read_texts(&bucket).await, ["second edit", "laptop"]);
}

#[tokio::test]
async fn edit_whose_reply_was_lost_is_not_saved_again() {
    for later_text in [None, Some("later"), Some("")] {
        let (bucket, path) = (TestBucket::new(), parse_path("note"));
        let (laptop, phone) = (bucket.open_device().await, bucket.open_device().await);
        open_note(&phone).await.queue_contents("queued").await.unwrap();
        phone.log.fail_after(2);
        assert!(phone.vault.flush_queue().await.unwrap()[0].result.is_err());
        phone.log.resume();
        let queue = phone.get_path("profile/queue");
        let read_file = |name: std::path::PathBuf| Some((std::fs::read(queue.join(&name)).ok()?, queue.join(name)));
        let files: Vec<_> = describe_tree(&queue).into_keys().filter_map(read_file).collect();
        flush_queue(&phone).await;
        files.iter().for_each(|(bytes, path)| std::fs::write(path, bytes).unwrap());
        let (_, base) = laptop.vault.read_versioned_file(&path, None).await.unwrap();
        match later_text {
            Some("") => _ = laptop.vault.delete_tree(&path).await.unwrap(),
            Some(text) => _ = laptop.vault.write_file(&path, text, Some(base)).await.unwrap(),
            None => {}
        }
        assert_eq!(flush_queue(&bucket.reopen_device(phone).await).await, 1);
        assert_eq!(read_texts(&bucket).await.concat(), later_text.unwrap_or("queued"));
    }
}

#[tokio::test]
async fn two_editors_of_one_note_leave_one_conflict_copy() {
    let bucket = TestBucket::new();
    let devices = [bucket.open_device().await, bucket.open_device().await];
    let mut notes = [open_note(&devices[0]).await, open_note(&devices[1]).await];
    for index in 0..20 {
        notes[index % 2].queue_contents(format!("edit {index}")).await.unwrap();
        flush_queue(&devices[index % 2]).await;
    }
    assert_eq!(read_texts(&bucket).await, ["edit 19", "edit 18"]);
}

#[tokio::test]
async fn refused_edit_stays_queued_and_stops_no_other() {
    let bucket = TestBucket::new();
    let (device, large) = (bucket.open_device().await, generate_bytes(3 * MIB));
    device.log.control.send_modify(|control| control.quota_bytes = Some(MIB / 2));
    device.vault.open_document(&parse_path("large")).await.unwrap().queue_contents(large.clone()).await.unwrap();
    open_note(&device).await.queue_contents("text").await.unwrap();
    let flushed = device.vault.flush_queue().await.unwrap();
    assert!(flushed[0].result.as_ref().is_err_and(FileError::is_quota_exceeded), "{flushed:?}");
    assert_eq!(read_texts(&bucket).await, ["text"]);
    device.log.resume();
    assert_eq!(flush_queue(&device).await, 1);
    assert!(bucket.open_device().await.read_remote("large").await == large);
}

#[tokio::test]
async fn autosaves_beside_the_upload_of_another_device_download_one_pack() {
    let bucket = TestBucket::new();
    let (laptop, phone) = (bucket.open_device().await, bucket.open_device().await);
    let mut note = open_note(&phone).await;
    for index in 0..6 {
        note.queue_contents(index.to_string()).await.unwrap();
        flush_queue(&phone).await;
        laptop.log.fail_after(3);
        laptop.vault.write_file(&parse_path("video"), generate_bytes(4 * MIB), None).await.unwrap_err();
    }
    assert_eq!(phone.read_remote("note").await, b"5");
    assert!(phone.log.control.borrow().read_bytes < MIB + MIB / 2);
}

#[tokio::test]
async fn later_edit_does_not_overtake_the_refused_one_that_it_is_based_on() {
    for later_text in [None, Some("short")] {
        let bucket = TestBucket::new();
        let device = bucket.open_device().await;
        device.vault.write_file(&parse_path("note"), "original", None).await.unwrap();
        device.log.control.send_modify(|control| control.quota_bytes = Some(MIB / 2));
        open_note(&device).await.queue_contents(generate_bytes(MIB)).await.unwrap();
        match later_text {
            Some(text) => open_note(&device).await.queue_contents(text).await.unwrap(),
            None => open_note(&device).await.queue_removal().await.unwrap(),
        }
        assert!(device.vault.flush_queue().await.unwrap().iter().all(|edit| edit.result.is_err()));
        device.log.resume();
        assert_eq!(flush_queue(&device).await, 2);
        assert_eq!(read_texts(&bucket).await, Vec::from_iter(later_text));
    }
}
