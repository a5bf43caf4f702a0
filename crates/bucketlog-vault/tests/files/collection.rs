//! Deletion, and its races with other devices.

use bucketlog_vault::files::{EntryLog, FileError, GarbageOptions};
use bytes::Bytes;
use futures::stream::{self, StreamExt};

use crate::support::{Device, FIRST_PACK, MIB, RESERVE_BYTES, TestBucket, describe_tree, generate_bytes, parse_path};

/// A file of this length is not stored inline.
const PACKED_FILE_BYTES: usize = 100_000;

#[tokio::test]
async fn deletion_frees_space_and_keeps_shared_chunks() {
    let bucket = TestBucket::new();
    let device = bucket.open_device().await;
    let shared = generate_bytes(2 * MIB);
    device.write_local("tree/kept/shared", &shared);
    device.write_local("tree/removed/shared", &shared);
    device.write_local("tree/removed/large", generate_bytes(8 * MIB));
    let raw_sequence = device.log.append_blob("not a file".into()).await.unwrap();
    (0..100).for_each(|index| device.write_local(&format!("tree/mixed/{index:02}"), generate_bytes(40_000)));
    device.put_path("tree").await;

    assert_eq!(device.vault.delete_tree(&parse_path("tree/removed")).await.unwrap().0, 3);
    for index in (0..100).filter(|index| index % 4 != 0) {
        device.vault.remove_tree(&parse_path(&format!("tree/mixed/{index:02}"))).await.unwrap();
    }
    let options = GarbageOptions { keep_count: Some(0), includes_unfinished: true, ..GarbageOptions::default() };
    assert!(device.vault.collect_garbage(&options).await.unwrap().rewritten_bytes > 0);
    assert!(bucket.count_stored_bytes() < (2 * MIB + 25 * 40_000) * 11 / 10, "{}", bucket.count_stored_bytes());
    assert_eq!(bucket.entries.lock()[raw_sequence as usize].blob, "not a file");

    let new_device = bucket.open_device().await;
    let (source, copy) =
        (describe_tree(&device.get_path("tree")), describe_tree(&new_device.get_path_as("tree", "copy").await));
    assert_eq!(copy.len(), 3 + 1 + 25);
    assert!(copy.iter().all(|(path, description)| source[path] == *description));
}

#[tokio::test]
async fn deleting_a_small_file_deletes_the_pack_that_it_shared() {
    let bucket = TestBucket::new();
    let device = bucket.open_device().await;
    let kept = generate_bytes(500_000);
    device.write_local("tree/kept", &kept);
    device.write_local("tree/secret", "password");
    device.put_path("tree").await;
    assert!(bucket.entries.lock()[FIRST_PACK as usize].blob.len() > kept.len());

    assert_eq!(device.vault.delete_tree(&parse_path("tree/secret")).await.unwrap().1.deleted_pack_count, 1);
    assert!(bucket.entries.lock()[FIRST_PACK as usize].blob.is_empty());
    assert!(bucket.open_device().await.read_remote("tree/kept").await == kept);
    assert_eq!(device.vault.collect_garbage(&GarbageOptions::default()).await.unwrap().rewritten_bytes, 0);
}

#[tokio::test]
async fn collection_keeps_the_requested_number_of_old_versions() {
    let device = TestBucket::new().open_device().await;
    let (path, mut versions) = (parse_path("note"), Vec::new());
    let texts = ["0", "1", "2", "3"].map(|text| text.repeat(PACKED_FILE_BYTES).into_bytes());
    for text in texts.clone() {
        versions.push(Some(
            device.vault.write_file(&path, text, versions.last().copied().flatten()).await.unwrap().version,
        ));
    }
    let versions = Vec::from_iter(versions.into_iter().map(|version| version.map(|version| version.number)));
    assert_eq!(device.vault.collect_garbage(&GarbageOptions::default()).await.unwrap().deleted_pack_count, 0);
    let options = GarbageOptions { keep_count: Some(1), ..GarbageOptions::default() };
    assert_eq!(device.vault.collect_garbage(&options).await.unwrap().deleted_pack_count, 2);
    assert!(matches!(device.vault.read_file(&path, versions[1]).await, Err(FileError::ContentDeleted { .. })));
    assert!(device.vault.read_file(&path, versions[2]).await.unwrap() == texts[2]);
    assert!(device.read_remote("note").await == texts[3]);
}

/// Pauses one side before each of its appends, while the other side runs to completion.
#[tokio::test]
async fn put_that_reuses_chunks_survives_their_deletion_in_every_order() {
    let contents = generate_bytes(MIB + 1000);
    for (pauses_put, append_count) in [(true, 0), (false, 0), (false, 1), (false, 2)] {
        let bucket = TestBucket::new();
        let (writer, collector) = (bucket.open_device().await, bucket.open_device().await);
        let (old_path, new_path) = (parse_path("old"), parse_path("new"));
        collector.vault.write_file(&old_path, contents.clone(), None).await.unwrap();
        let paused_log = if pauses_put { &writer.log } else { &collector.log };
        paused_log.pause_after(append_count);
        let put = async { drop(writer.vault.write_file(&new_path, contents.clone(), None).await.unwrap()) };
        let delete = async { _ = collector.vault.delete_tree(&old_path).await.unwrap() };
        match pauses_put {
            true => _ = tokio::join!(put, run_while_paused(paused_log, delete)),
            false => _ = tokio::join!(delete, run_while_paused(paused_log, put)),
        }
        let new_device = bucket.open_device().await;
        assert_eq!(new_device.list_remote().await, ["new"]);
        assert!(new_device.read_remote("new").await == contents, "{pauses_put} {append_count}");
        assert!(bucket.count_stored_bytes() < RESERVE_BYTES + MIB + 20_000);
    }
}

async fn run_while_paused(log: &crate::support::MemoryLog, operation: impl Future<Output = ()>) {
    log.wait_until_paused().await;
    operation.await;
    log.resume();
}

#[tokio::test]
async fn running_upload_keeps_its_packs_or_repeats_them() {
    let contents = generate_bytes(100 * MIB);
    for includes_unfinished in [false, true] {
        let bucket = TestBucket::new();
        let (writer, collector) = (bucket.open_device().await, bucket.open_device().await);
        writer.log.pause_after(95);
        let collect = async {
            let options = GarbageOptions { keep_count: Some(0), includes_unfinished, ..GarbageOptions::default() };
            let report = collector.vault.collect_garbage(&options).await.unwrap();
            assert_eq!(report.deleted_pack_count > 0, includes_unfinished);
        };
        let path = parse_path("file");
        let (result, ()) = tokio::join!(
            writer.vault.write_file(&path, contents.clone(), None),
            run_while_paused(&writer.log, collect)
        );
        result.unwrap();
        assert!(bucket.open_device().await.read_remote("file").await == contents);
    }
}

#[tokio::test]
async fn interrupted_deletion_loses_nothing_and_continues() {
    let kept = generate_bytes(100_000);
    for append_count in 1.. {
        let bucket = TestBucket::new();
        let device = bucket.open_device().await;
        device.write_local("tree/kept", &kept);
        device.write_local("tree/removed/large", generate_bytes(2 * MIB));
        device.write_local("tree/removed/a", generate_bytes(500_000));
        device.put_path("tree").await;
        device.log.fail_after(append_count);
        let is_complete = device.vault.delete_tree(&parse_path("tree/removed")).await.is_ok();

        let other = bucket.open_device().await;
        assert!(other.read_remote("tree/kept").await == kept);
        other.vault.collect_garbage(&GarbageOptions { includes_unfinished: true, ..Default::default() }).await.unwrap();
        assert!(other.read_remote("tree/kept").await == kept);
        assert!(
            bucket.count_stored_bytes() < RESERVE_BYTES + 120_000,
            "{append_count}: {}",
            bucket.count_stored_bytes()
        );
        if is_complete {
            assert!(append_count > 5);
            break;
        }
    }
}

#[tokio::test]
async fn entries_that_an_application_deleted_are_reported_and_never_reused() {
    let bucket = TestBucket::new();
    let device = bucket.open_device().await;
    let path = parse_path("file");
    device.vault.write_file(&path, vec![1; PACKED_FILE_BYTES], None).await.unwrap();
    device.log.delete_entries(std::iter::once(FIRST_PACK..FIRST_PACK + 1).collect()).await.unwrap();
    assert!(matches!(device.vault.read_file(&path, None).await, Err(FileError::ContentDeleted { .. })));
    device.vault.write_file(&path, vec![1; PACKED_FILE_BYTES], None).await.unwrap();
    assert!(device.read_remote("file").await == vec![1; PACKED_FILE_BYTES]);

    device.log.delete_entries(std::iter::once(FIRST_PACK + 1..FIRST_PACK + 2).collect()).await.unwrap();
    let new_device = bucket.open_device().await;
    let result = new_device.vault.collect_garbage(&GarbageOptions::default()).await;
    assert!(matches!(result, Err(FileError::Malformed { sequence, .. }) if sequence == FIRST_PACK + 1), "{result:?}");
}

#[tokio::test]
async fn full_bucket_can_delete_files_repeatedly() {
    let device = TestBucket::new().open_device().await;
    device.log.control.send_modify(|control| control.quota_bytes = Some(2 * MIB));
    for length in [MIB + MIB / 2, MIB] {
        device.vault.write_file(&parse_path("large"), generate_bytes(length), None).await.unwrap();
        for blob_length in [10_000, 10] {
            while device.log.append_blob(generate_bytes(blob_length).into()).await.is_ok() {}
        }
        assert!(device.vault.write_file(&parse_path("note"), "refused", None).await.is_err());
        assert_eq!(device.vault.delete_tree(&parse_path("large")).await.unwrap().1.deleted_pack_count, 2);
    }
}

#[tokio::test]
async fn deletion_also_deletes_the_unindexed_packs_of_an_interrupted_upload_of_the_file() {
    let (bucket, path, contents) = (TestBucket::new(), parse_path("file"), generate_bytes(4 * MIB));
    let writer = bucket.open_device().await;
    writer.log.append_blob(generate_bytes(MIB).into()).await.unwrap();
    writer.log.fail_after(4);
    writer.vault.write_file(&path, contents.clone(), None).await.unwrap_err();
    let writer = bucket.reopen_device(writer).await;
    for reads_blob in [true, false] {
        writer.vault.refresh().await.unwrap();
        writer.vault.write_file(&path, contents.clone(), None).await.unwrap();
        let collector = bucket.open_device().await;
        collector.vault.delete_tree(&path).await.unwrap();
        assert!((MIB..MIB + RESERVE_BYTES + 20_000).contains(&bucket.count_stored_bytes()));
        assert_eq!(collector.log.control.borrow().read_bytes > MIB, reads_blob);
    }
}

/// Streams `contents` to `path`, runs `action` once four packs are saved, and then ends the stream with its result.
async fn write_paused_stream(
    bucket: &TestBucket,
    writer: &Device,
    (path, contents): (&str, &[u8]),
    action: impl Future<Output = Result<(), FileError>> + Send,
) -> Result<(), FileError> {
    let (start, rest) = contents.split_at(4 * MIB);
    let finish_stream = async {
        while bucket.count_stored_bytes() < 4_000_000 + RESERVE_BYTES {
            tokio::task::yield_now().await;
        }
        action.await.map(|()| Bytes::copy_from_slice(rest))
    };
    let pieces = stream::iter([Ok(Bytes::copy_from_slice(start))]).chain(stream::once(finish_stream));
    writer.vault.write_stream(&parse_path(path), pieces, None, None).await.map(drop)
}

#[tokio::test]
async fn deletion_of_another_file_keeps_the_packs_of_a_running_stream() {
    let (bucket, contents, path) = (TestBucket::new(), generate_bytes(5 * MIB), parse_path("scratch"));
    let (writer, collector) = (bucket.open_device().await, bucket.open_device().await);
    let delete_file = async {
        collector.vault.write_file(&path, "text", None).await?;
        collector.vault.delete_tree(&path).await.map(drop)
    };
    write_paused_stream(&bucket, &writer, ("video", &contents), delete_file).await.unwrap();
    assert!(bucket.open_device().await.read_remote("video").await == contents);
    collector.vault.delete_tree(&parse_path("video")).await.unwrap();
    assert!(bucket.count_stored_bytes() < RESERVE_BYTES + 20_000);
}

#[tokio::test]
async fn deletion_also_deletes_the_packs_of_an_interrupted_stream_of_the_file() {
    for has_earlier_deletion in [false, true] {
        let (bucket, contents, path) = (TestBucket::new(), generate_bytes(5 * MIB), parse_path("video"));
        let writer = bucket.open_device().await;
        let interrupt_writer = async {
            writer.log.fail_after(0);
            Ok(())
        };
        write_paused_stream(&bucket, &writer, ("video", &contents), interrupt_writer).await.unwrap_err();
        let device = bucket.open_device().await;
        if has_earlier_deletion {
            device.vault.write_file(&path, "text", None).await.unwrap();
            device.vault.delete_tree(&path).await.unwrap();
        }
        device.vault.write_file(&path, contents, None).await.unwrap();
        bucket.open_device().await.vault.delete_tree(&path).await.unwrap();
        assert!(bucket.count_stored_bytes() < RESERVE_BYTES + 20_000, "{has_earlier_deletion}");
    }
}

#[tokio::test]
async fn failed_stream_deletes_its_packs() {
    for (is_refused, is_indexed) in itertools::iproduct!([false, true], [false, true]) {
        let (bucket, contents, path) = (TestBucket::new(), generate_bytes(8 * MIB), parse_path("scratch"));
        let (writer, other) = (bucket.open_device().await, bucket.open_device().await);
        let fail_stream = async {
            if is_indexed {
                other.vault.write_file(&path, "text", None).await?;
                other.vault.delete_tree(&path).await?;
            }
            let quota_bytes = Some(bucket.count_stored_bytes());
            writer
                .log
                .control
                .send_modify(|control| (control.quota_bytes, control.reports_quota) = (quota_bytes, true));
            if is_refused { Ok(()) } else { Err(FileError::InvalidInput("the source has failed".into())) }
        };
        let error = write_paused_stream(&bucket, &writer, ("video", &contents), fail_stream).await.unwrap_err();
        assert_eq!(error.is_quota_exceeded(), is_refused);
        assert!(bucket.count_stored_bytes() < RESERVE_BYTES + 20_000, "{is_refused} {is_indexed}");
    }
}

#[tokio::test]
async fn failed_stream_leaves_room_for_its_expected_length() {
    let (bucket, contents, path) = (TestBucket::new(), Bytes::from(generate_bytes(24 * MIB)), parse_path("video"));
    let writer = bucket.open_device().await;
    writer.log.control.send_modify(|control| (control.quota_bytes, control.reports_quota) = (Some(28 * MIB), true));
    let fail_stream = async {
        while writer.vault.get_progress().completed_bytes < 8_000_000 {
            tokio::task::yield_now().await;
        }
        Err(FileError::InvalidInput("the source has failed".into()))
    };
    let (pieces, expected_bytes) =
        (stream::iter([Ok(contents.slice(..contents.len() / 2))]), Some(contents.len() as u64));
    writer.vault.write_stream(&path, pieces.chain(stream::once(fail_stream)), expected_bytes, None).await.unwrap_err();
    writer.vault.write_stream(&path, stream::iter([Ok(contents)]), expected_bytes, None).await.unwrap();
}

#[tokio::test]
async fn failed_stream_keeps_the_packs_that_its_repeat_reuses() {
    let (bucket, contents, path) = (TestBucket::new(), generate_bytes(5 * MIB), parse_path("scratch"));
    let writer = bucket.open_device().await;
    let [is_indexed, is_reused, has_failed] = [(); 3].map(|()| tokio::sync::Notify::new());
    let fail_stream = async {
        writer.vault.write_file(&path, "text", None).await?;
        writer.vault.delete_tree(&path).await?;
        is_indexed.notify_one();
        is_reused.notified().await;
        let quota_bytes = Some(bucket.count_stored_bytes() + 2 * MIB);
        writer.log.control.send_modify(|control| (control.quota_bytes, control.reports_quota) = (quota_bytes, true));
        Err(FileError::InvalidInput("the source has failed".into()))
    };
    let first = async {
        write_paused_stream(&bucket, &writer, ("video", &contents), fail_stream).await.unwrap_err();
        has_failed.notify_one();
    };
    let second = async {
        is_indexed.notified().await;
        let completed_bytes = writer.vault.get_progress().completed_bytes;
        let wait_for_failure = async {
            while writer.vault.get_progress().completed_bytes < completed_bytes + 4_000_000 {
                tokio::task::yield_now().await;
            }
            is_reused.notify_one();
            has_failed.notified().await;
            Ok(())
        };
        write_paused_stream(&bucket, &writer, ("video", &contents), wait_for_failure).await.unwrap();
    };
    tokio::join!(first, second);
    assert!(bucket.open_device().await.read_remote("video").await == contents);
}

#[tokio::test]
async fn aborted_stream_keeps_the_packs_of_another_devices_stream() {
    let (bucket, contents) = (TestBucket::new(), generate_bytes(5 * MIB));
    let (writer, other) = (bucket.open_device().await, bucket.open_device().await);
    let [is_uploaded, has_failed] = [(); 2].map(|()| tokio::sync::Notify::new());
    let fail_stream = async {
        is_uploaded.notified().await;
        Err(FileError::InvalidInput("the source has failed".into()))
    };
    let first = async {
        write_paused_stream(&bucket, &writer, ("first", &contents), fail_stream).await.unwrap_err();
        has_failed.notify_one();
    };
    let wait_for_failure = async {
        while [&writer, &other].iter().any(|device| device.vault.get_progress().completed_bytes < 4_000_000) {
            tokio::task::yield_now().await;
        }
        is_uploaded.notify_one();
        has_failed.notified().await;
        Ok(())
    };
    tokio::join!(first, write_paused_stream(&bucket, &other, ("second", &contents), wait_for_failure)).1.unwrap();
    assert!(bucket.open_device().await.read_remote("second").await == contents);
}

#[tokio::test]
async fn conflict_copy_is_a_change_only_of_the_devices_that_wrote_its_versions() {
    let (bucket, path) = (TestBucket::new(), parse_path("note"));
    let (first, second, reader) = (bucket.open_device().await, bucket.open_device().await, bucket.open_device().await);
    first.vault.write_file(&path, "first", None).await.unwrap();
    assert_eq!(second.vault.write_file(&path, "second", None).await.unwrap().conflicts.len(), 1);
    for (device, expected_count) in [(first, 1), (second, 2), (reader, 0)] {
        device.vault.refresh().await.unwrap();
        assert_eq!(device.vault.list_own_changes(Default::default()).len(), expected_count);
    }
}

#[tokio::test]
async fn deletion_works_again_after_appends_have_taken_the_freed_room() {
    let bucket = TestBucket::new();
    let device = bucket.open_device().await;
    let paths = ["first", "second"].map(parse_path);
    for path in &paths {
        device.vault.write_file(path, generate_bytes(200_000), None).await.unwrap();
    }
    for path in &paths {
        let quota_bytes = Some(bucket.count_stored_bytes());
        device.log.control.send_modify(|control| (control.quota_bytes, control.reports_quota) = (quota_bytes, true));
        device.vault.delete_tree(path).await.unwrap();
    }
}

#[tokio::test]
async fn deletion_works_again_after_one_that_freed_less_than_it_appended() {
    let bucket = TestBucket::new();
    let device = bucket.open_device().await;
    let files = [("small", 10), ("medium", 100_000), ("large", 200_000)];
    for (name, length) in files {
        device.vault.write_file(&parse_path(name), generate_bytes(length), None).await.unwrap();
    }
    for (name, _) in &files[..2] {
        let quota_bytes = Some(bucket.count_stored_bytes());
        device.log.control.send_modify(|control| (control.quota_bytes, control.reports_quota) = (quota_bytes, true));
        device.vault.delete_tree(&parse_path(name)).await.unwrap();
    }
    // The second deletion has freed the room for a whole reserve.
    assert!((RESERVE_BYTES..RESERVE_BYTES + 10_000).contains(&(bucket.count_stored_bytes() - 200_000)));
}

async fn store_partly_replaced_packs(device: &Device, pack_count: usize) {
    for index in 0..pack_count {
        device.write_local(&format!("tree/{index:02}/kept"), generate_bytes(900_000));
        device.write_local(&format!("tree/{index:02}/old"), generate_bytes(100));
    }
    device.put_path("tree").await;
    (0..pack_count).for_each(|index| device.write_local(&format!("tree/{index:02}/old"), "new"));
    device.put_path("tree").await;
}

#[tokio::test]
async fn interrupted_rewrite_has_deleted_the_packs_that_it_copied() {
    let bucket = TestBucket::new();
    let device = bucket.open_device().await;
    store_partly_replaced_packs(&device, 20).await;
    let stored_bytes = bucket.count_stored_bytes();
    device.log.fail_after(15);
    device.vault.collect_garbage(&GarbageOptions { keep_count: Some(0), ..Default::default() }).await.unwrap_err();
    assert!(bucket.count_stored_bytes() < stored_bytes + 8 * MIB);
}

#[tokio::test]
async fn collection_rewrites_all_packs_with_room_for_one() {
    let bucket = TestBucket::new();
    let device = bucket.open_device().await;
    store_partly_replaced_packs(&device, 5).await;
    let quota_bytes = Some(bucket.count_stored_bytes() + MIB);
    device.log.control.send_modify(|control| control.quota_bytes = quota_bytes);
    let options = GarbageOptions { keep_count: Some(0), ..Default::default() };
    assert!(!device.vault.collect_garbage(&options).await.unwrap().lacks_quota);
}

#[tokio::test]
async fn collection_needs_room_for_the_rest_of_only_one_pack() {
    // A pack holds 20 of the files.
    for (removed_count, free_bytes) in [(2, 1_000_000), (14, 400_000)] {
        let bucket = TestBucket::new();
        let device = bucket.open_device().await;
        (0..100).for_each(|index| device.write_local(&format!("tree/{index:02}"), generate_bytes(50_000)));
        device.put_path("tree").await;
        for index in (0..100).filter(|index| index % 20 < removed_count) {
            std::fs::remove_file(device.get_path(&format!("tree/{index:02}"))).unwrap();
        }
        device.put_path("tree").await;
        let quota_bytes = Some(bucket.count_stored_bytes() + free_bytes);
        device.log.control.send_modify(|control| (control.quota_bytes, control.reports_quota) = (quota_bytes, true));
        let options = GarbageOptions { keep_count: Some(0), ..Default::default() };
        assert!(!device.vault.collect_garbage(&options).await.unwrap().lacks_quota, "{removed_count}");
        assert_eq!(describe_tree(&device.get_path_as("tree", "copy").await), describe_tree(&device.get_path("tree")));
    }
}
