//! A deletion succeeds only when the contents are gone, and always has room.

use std::ffi::OsString;
use std::os::unix::ffi::OsStringExt;
use std::os::unix::fs::symlink;

use bucketlog_vault::files::{EntryLog, FileError, GarbageOptions};
use futures::FutureExt;

use crate::documents::flush_queue;
use crate::support::{Device, FIRST_PACK, MIB, RESERVE_BYTES, TestBucket, generate_bytes, parse_path};
use crate::users::TestNetwork;

#[tokio::test]
async fn repeated_deletion_finishes_an_interrupted_one() {
    for append_count in 0.. {
        let (bucket, path) = (TestBucket::new(), parse_path("secret"));
        let device = bucket.open_device().await;
        device.vault.write_file(&path, generate_bytes(16_000), None).await.unwrap();
        device.log.fail_after(append_count);
        let is_complete = device.vault.delete_tree(&path).await.is_ok();
        let result = bucket.reopen_device(device).await.vault.delete_tree(&path).await;
        assert!(bucket.count_stored_bytes() < RESERVE_BYTES + 16_000, "append_count {append_count}");
        assert_eq!(matches!(result, Err(FileError::NotFound { .. })), is_complete, "{result:?}");
        if is_complete {
            break;
        }
    }
}

#[tokio::test]
async fn deletion_reports_an_import_that_replaces_the_bucket_at_any_step() {
    for append_count in 0.. {
        let (device, path) = (TestBucket::new().open_device().await, parse_path("secret"));
        device.vault.write_file(&path, generate_bytes(16_000), None).await.unwrap();
        device.log.fail_after(append_count);
        device.log.control.send_modify(|control| control.successor_index = Some(1));
        let Err(error) = device.vault.delete_tree(&path).await else { break };
        assert!(matches!(error, FileError::BucketReplaced { bucket_index: 1 }), "append_count {append_count}: {error}");
    }
}

#[tokio::test]
async fn deletion_whose_removal_is_saved_is_not_repeatable_after_an_import() {
    for append_count in 0.. {
        let (user, path) = (TestNetwork::default().create_user().open_device().await, parse_path("secret"));
        user.vault().write_file(&path, generate_bytes(16_000), None).await.unwrap();
        user.device.log.fail_after(append_count);
        user.device.log.control.send_modify(|control| control.successor_index = Some(1));
        let Err(error) = user.delete_tree(&path).await else {
            assert!(append_count > 1);
            break;
        };
        let is_removed = user.vault().get_item(&path).is_none();
        assert_eq!(error.is_unconfirmed_change(), is_removed, "append_count {append_count}: {error}");
    }
}

#[tokio::test]
async fn change_without_a_reply_is_not_repeatable() {
    let (user, path) = (TestNetwork::default().create_user().open_device().await, parse_path("file"));
    user.write_text("file", "text").await;
    user.device.log.fail_after(0);
    assert!(user.rename_tree(&path, &parse_path("renamed")).await.unwrap_err().is_unconfirmed_change());
    assert!(user.write_file(&parse_path("other"), "text", None).await.unwrap_err().is_unconfirmed_change());
    assert!(user.delete_tree(&path).await.unwrap_err().is_unconfirmed_change());
}

#[tokio::test]
async fn pack_is_deleted_although_another_device_renames_one_of_its_files() {
    for append_count in 0..5 {
        let (bucket, path) = (TestBucket::new(), parse_path("tree/secret"));
        let (laptop, desktop) = (bucket.open_device().await, bucket.open_device().await);
        ["tree/secret", "tree/other"].into_iter().for_each(|name| desktop.write_local(name, generate_bytes(50_000)));
        desktop.sync_path("tree").await;
        laptop.log.pause_after(append_count);
        let rename_file = async {
            laptop.log.wait_until_paused().await;
            desktop.run_script("mv tree/other tree/renamed");
            desktop.log.pause_after(0);
            // The write names the old pack, and is saved one entry of the deletion later.
            let advance_deletion = async {
                desktop.log.wait_until_paused().await;
                let entry_count = bucket.entries.lock().len();
                laptop.log.resume();
                while bucket.entries.lock().len() == entry_count {
                    tokio::task::yield_now().await;
                }
                laptop.log.pause_after(0);
                desktop.log.resume();
            };
            tokio::join!(desktop.sync_path("tree"), advance_deletion);
            laptop.log.resume();
        };
        tokio::join!(laptop.vault.delete_tree(&path), rename_file).0.unwrap();
        assert!(bucket.entries.lock()[FIRST_PACK as usize].blob.is_empty(), "append_count {append_count}");
        assert_eq!(laptop.read_remote("tree/renamed").await.len(), 50_000);
    }
}

#[tokio::test]
async fn deletion_includes_removed_conflict_copies() {
    let (device, path) = (TestBucket::new().open_device().await, parse_path("diary.md"));
    let mut copies = Vec::new();
    for text in ["removed", "kept", "current"] {
        copies.extend(device.vault.write_file(&path, text, None).await.unwrap().conflicts);
    }
    device.vault.remove_tree(&copies[0].copy).await.unwrap();
    device.vault.delete_tree(&path).await.unwrap();
    assert!(matches!(device.vault.list_history(&copies[0].copy).await, Err(FileError::NotFound { .. })));
    assert_eq!(device.vault.read_file(&copies[1].copy, None).await.unwrap(), b"kept");
}

#[tokio::test]
async fn deletion_keeps_the_edits_of_a_removed_conflict_copy() {
    let (device, path) = (TestBucket::new().open_device().await, parse_path("diary.md"));
    device.vault.write_file(&path, "deleted", None).await.unwrap();
    let copy = device.vault.write_file(&path, "current", None).await.unwrap().conflicts.remove(0).copy;
    device.vault.get_tree(&copy, &device.get_path("copy"), None).await.unwrap();
    device.write_local("copy", "edited");
    device.vault.put_tree(&device.get_path("copy"), &copy).await.unwrap();
    let history = device.vault.list_history(&copy).await.unwrap();
    device.vault.remove_tree(&copy).await.unwrap();
    device.vault.delete_tree(&path).await.unwrap();
    let deleted = device.vault.read_file(&copy, Some(history[0].1.number)).await;
    assert!(matches!(deleted, Err(FileError::ContentDeleted { .. })), "{deleted:?}");
    assert_eq!(device.vault.read_file(&copy, Some(history[1].1.number)).await.unwrap(), b"edited");
}

#[tokio::test]
async fn deletion_covers_the_reverted_edits_of_a_removed_conflict_copy() {
    let (bucket, path) = (TestBucket::new(), parse_path("diary.md"));
    let device = bucket.open_device().await;
    device.vault.write_file(&path, "deleted", None).await.unwrap();
    let copy = device.vault.write_file(&path, "current", None).await.unwrap().conflicts.remove(0).copy;
    let mut versions = vec![device.vault.read_versioned_file(&copy, None).await.unwrap().1];
    for text in ["first edit", "deleted", "second edit", "current"] {
        versions.push(device.vault.write_file(&copy, text, versions.last().copied()).await.unwrap().version);
    }
    device.vault.remove_tree(&copy).await.unwrap();
    device.vault.delete_tree(&path).await.unwrap();
    for reader in [&device, &bucket.open_device().await] {
        let mut texts = Vec::new();
        for version in &versions {
            texts.extend(reader.vault.read_file(&copy, Some(version.number)).await.map(String::from_utf8));
        }
        assert_eq!(texts, ["first edit", "second edit"].map(|text| Ok(text.to_owned())));
    }
}

#[tokio::test]
async fn removals_leave_the_reserve_to_a_deletion() {
    let device = TestBucket::new().open_device().await;
    device.log.control.send_modify(|control| control.quota_bytes = Some(MIB));
    device.write_local("tree/large", generate_bytes(MIB / 2));
    device.run_script("touch tree/a tree/b");
    device.sync_path("tree").await;
    let fill_bucket = async || {
        for blob_length in [10_000, 10] {
            while device.log.append_blob(generate_bytes(blob_length).into()).await.is_ok() {}
        }
    };
    fill_bucket().await;
    device.run_script("rm tree/a");
    drop(device.vault.sync_directory(&device.get_path("tree"), &parse_path("tree")).await);
    drop(device.vault.remove_tree(&parse_path("tree/b")).await);
    fill_bucket().await;
    assert_eq!(device.vault.delete_tree(&parse_path("tree/large")).await.unwrap().1.deleted_pack_count, 1);
}

#[tokio::test]
async fn deletion_works_after_a_collection_has_closed_the_pages_of_the_last_compaction() {
    let bucket = TestBucket::new();
    let (first, second) = (bucket.open_device().await, bucket.open_device().await);
    // The rows exceed one page, so a deletion leaves the first page unchanged.
    (0..5000).for_each(|index| first.write_local(&format!("tree/{index:0250}"), ""));
    first.write_local("tree/secret", "");
    first.put_path("tree").await;
    let options = GarbageOptions { includes_unfinished: true, ..GarbageOptions::default() };
    first.log.pause_after(1);
    let close_page = async {
        first.log.wait_until_paused().await;
        second.log.pause_after(0);
        second.vault.collect_garbage(&options).await.unwrap();
    };
    let store_compaction = async {
        let resume_first = async {
            second.log.wait_until_paused().await;
            first.log.resume();
        };
        tokio::join!(first.vault.collect_garbage(&options), resume_first).0.unwrap();
        second.log.resume();
    };
    tokio::join!(close_page, store_compaction);
    first.vault.delete_tree(&parse_path("tree/secret")).await.unwrap();
}

#[tokio::test]
async fn version_that_lacks_a_dropped_path_is_reported() {
    let (bucket, root) = (TestBucket::new(), parse_path("tree"));
    let (device, mut versions) = (bucket.open_device().await, Vec::new());
    for script in ["mkdir -p tree/old; echo 1 > tree/readme; echo 2 > tree/old/invoice", "mv tree/old tree/new"] {
        device.run_script(script);
        versions.push(device.put_path("tree").await.version);
    }
    device.vault.collect_garbage(&GarbageOptions { keep_count: Some(0), ..GarbageOptions::default() }).await.unwrap();
    let device = bucket.open_device().await;
    assert!(matches!(device.vault.list_tree(&root, versions[0]).await, Err(FileError::ContentDeleted { .. })));
    assert_eq!(device.vault.list_tree(&root, versions[1]).await.unwrap().len(), 4);
    let transfer = device.vault.run_get(&root, &device.get_path("restored"), versions[0]).await.unwrap();
    assert!(transfer.report.file_count == 1 && matches!(transfer.error, Some(FileError::ContentDeleted { .. })));
}

/// Returns a device whose next `put` of `tree` has a record of two entries.
async fn create_large_tree(bucket: &TestBucket) -> Device {
    let device = bucket.open_device().await;
    device.vault.write_file(&parse_path("first"), "text", None).await.unwrap();
    std::fs::create_dir(device.get_path("tree")).unwrap();
    for index in 0..300 {
        let target = OsString::from_vec(generate_bytes(4000).into_iter().map(|byte| byte.max(1)).collect());
        symlink(target, device.get_path(&format!("tree/{index}"))).unwrap();
    }
    device
}

#[tokio::test]
async fn parts_of_an_unsaved_record_are_collected() {
    let bucket = TestBucket::new();
    let device = create_large_tree(&bucket).await;
    device.log.fail_after(1);
    device.vault.put_tree(&device.get_path("tree"), &parse_path("tree")).await.unwrap_err();
    assert!(bucket.count_stored_bytes() > MIB);
    let options = GarbageOptions { includes_unfinished: true, ..Default::default() };
    bucket.open_device().await.vault.collect_garbage(&options).await.unwrap();
    assert!(bucket.count_stored_bytes() < 2 * RESERVE_BYTES);
}

#[tokio::test]
async fn record_is_saved_although_its_parts_are_collected_meanwhile() {
    for append_count in 0..4 {
        let bucket = TestBucket::new();
        let (writer, collector) = (create_large_tree(&bucket).await, bucket.open_device().await);
        writer.log.pause_after(1);
        collector.log.pause_after(append_count);
        let options = GarbageOptions { includes_unfinished: true, ..Default::default() };
        let collect_garbage = async {
            writer.log.wait_until_paused().await;
            collector.vault.collect_garbage(&options).await.unwrap();
        };
        let put_tree = async {
            let resume_writer = collector.log.wait_until_paused().map(|()| writer.log.resume());
            tokio::join!(writer.put_path("tree"), resume_writer);
            collector.log.resume();
        };
        tokio::join!(collect_garbage, put_tree);
        let reader = bucket.open_device().await;
        assert_eq!(reader.list_remote().await.len(), 302, "append_count {append_count}");
        assert!(reader.vault.list_unreadable_entries().is_empty());
    }
}

#[tokio::test]
async fn deletion_includes_the_inline_record_of_another_file_that_has_the_name() {
    let bucket = TestBucket::new();
    let device = bucket.open_device().await;
    device.run_script("mkdir tree; echo text > tree/note; ln -s secret tree/link");
    let record = device.put_path("tree").await.version.unwrap();
    device.vault.delete_tree(&parse_path("tree/link")).await.unwrap();
    assert!(bucket.entries.lock()[record as usize].blob.is_empty());
    assert_eq!(device.read_remote("tree/note").await, b"text\n");
}

#[tokio::test]
async fn conflict_copy_with_a_shortened_name_belongs_only_to_its_own_file() {
    let device = TestBucket::new().open_device().await;
    let names = ["1", "2"].map(|suffix| format!("tree/{}{suffix}", "n".repeat(250)));
    names.iter().for_each(|name| device.write_local(name, name));
    device.put_path("tree").await;
    let [first, second] = names.each_ref().map(|name| parse_path(name));
    let copy = device.vault.write_file(&first, "conflict", None).await.unwrap().conflicts.remove(0).copy;
    device.vault.open_document(&second).await.unwrap().queue_contents("edit").await.unwrap();
    flush_queue(&device).await;
    let version = device.vault.read_versioned_file(&copy, None).await.unwrap().1.number;
    device.vault.remove_tree(&copy).await.unwrap();
    device.vault.delete_tree(&second).await.unwrap();
    assert_eq!(device.vault.read_file(&copy, Some(version)).await.unwrap(), names[0].as_bytes());
    device.vault.delete_tree(&first).await.unwrap();
    assert!(matches!(device.vault.list_history(&copy).await, Err(FileError::NotFound { .. })));
}

#[tokio::test]
async fn deleted_private_blob_is_no_lost_record() {
    let bucket = TestBucket::new();
    let device = bucket.open_device().await;
    device.log.set_offline(true);
    let blob = device.vault.encrypt_blob(b"text").await.unwrap().blob;
    device.log.set_offline(false);
    let sequence = device.log.append_blob(blob).await.unwrap();
    device.vault.write_file(&parse_path("note"), "text", None).await.unwrap();
    device.log.delete_entries(Vec::from_iter(Some(sequence..sequence + 1))).await.unwrap();
    bucket.open_device().await.vault.delete_tree(&parse_path("note")).await.unwrap();
}

#[tokio::test]
async fn more_deleted_private_blobs_than_a_link_marks_are_no_lost_records() {
    const BLOB_COUNT: u64 = 40;
    let bucket = TestBucket::new();
    let device = bucket.open_device().await;
    for _ in 0..BLOB_COUNT {
        device.log.set_offline(true);
        let blob = device.vault.encrypt_blob(b"text").await.unwrap().blob;
        device.log.set_offline(false);
        device.log.append_blob(blob).await.unwrap();
    }
    device.vault.write_file(&parse_path("note"), "text", None).await.unwrap();
    device.log.delete_entries(Vec::from_iter(Some(0..BLOB_COUNT))).await.unwrap();
    assert_eq!(bucket.open_device().await.vault.delete_tree(&parse_path("note")).await.unwrap().0, 1);
}
