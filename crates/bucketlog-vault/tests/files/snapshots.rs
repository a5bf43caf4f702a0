//! Snapshots and compactions of the catalog.

use std::collections::BTreeMap;
use std::task::Poll;
use std::time::Duration;

use bucketlog_proof::EntryKind;
use bucketlog_vault::files::{FileError, FileVersion, GarbageOptions, VaultPath};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::support::{Device, MIB, RESERVE_BYTES, TestBucket, generate_bytes, parse_path};

/// Saves up to `version_count` versions of 20 notes, and returns each note's last version and contents.
async fn save_versions(device: &Device, version_count: usize) -> BTreeMap<String, (FileVersion, Vec<u8>)> {
    let mut notes = BTreeMap::<String, (FileVersion, Vec<u8>)>::new();
    for name in (0..version_count).map(|index| format!("note-{}", index % 20)) {
        let (base, contents) = (notes.get(&name).map(|note| note.0), generate_bytes(4096));
        match device.vault.write_file(&parse_path(&name), contents.clone(), base).await {
            Err(error) if error.is_quota_exceeded() => break,
            result => notes.insert(name, (result.unwrap().version, contents)),
        };
    }
    notes
}

fn discard_all() -> GarbageOptions {
    GarbageOptions { keep_count: Some(0), ..GarbageOptions::default() }
}

#[tokio::test]
async fn new_device_reads_the_current_files_and_loads_the_history_on_demand() {
    let bucket = TestBucket::new();
    let writer = bucket.open_device().await;
    let notes = save_versions(&writer, 1000).await;
    let device = bucket.open_device().await;
    for (name, (version, contents)) in &notes {
        assert!(device.vault.read_file(&parse_path(name), Some(version.number)).await.unwrap() == *contents);
    }
    let read_bytes = device.log.control.borrow().read_bytes;
    assert!(read_bytes < MIB / 2, "{read_bytes}");
    let history = device.vault.list_history(&VaultPath::default()).await.unwrap();
    assert!(history.len() == 1000 && history == writer.vault.list_history(&VaultPath::default()).await.unwrap());
    assert_eq!(device.vault.read_file(&history[0].0, Some(history[0].1.number)).await.unwrap().len(), 4096);
    let history_bytes = device.log.control.borrow().read_bytes - read_bytes;
    assert!(history_bytes < 1000 * 150, "{history_bytes}");
}

#[tokio::test]
async fn new_device_needs_few_requests_after_records_that_alternate_with_packs() {
    let bucket = TestBucket::new();
    let writer = bucket.open_device().await;
    for index in 0..300 {
        writer.write_local("note", index.to_string());
        writer.put_path("note").await;
    }
    let device = bucket.open_device().await;
    assert_eq!(device.read_remote("note").await, b"299");
    assert!(device.log.control.borrow().request_count < 70);
}

#[tokio::test]
async fn collection_empties_a_bucket_that_is_full_of_old_versions() {
    let bucket = TestBucket::new();
    let (device, idle_device) = (bucket.open_device().await, bucket.open_device().await);
    idle_device.vault.write_file(&parse_path("early"), "early", None).await.unwrap();
    device.log.control.send_modify(|control| control.quota_bytes = Some(4 * MIB));
    let notes = save_versions(&device, usize::MAX).await;
    assert!(!device.vault.collect_garbage(&discard_all()).await.unwrap().lacks_quota);
    assert!(bucket.count_stored_bytes() < RESERVE_BYTES + 20 * 4096 + 40_000, "{}", bucket.count_stored_bytes());
    for device in [idle_device, bucket.open_device().await, bucket.reopen_device(device).await] {
        for (name, (_, contents)) in &notes {
            assert!(device.read_remote(name).await == *contents);
        }
        assert_eq!(device.vault.list_unreadable_entries(), [0_u64; 0]);
    }
}

#[tokio::test]
async fn full_bucket_is_emptied_beside_a_primary_that_does_not_answer() {
    let bucket = TestBucket::new();
    let device = bucket.open_device().await;
    device.log.control.send_modify(|control| control.quota_bytes = Some(4 * MIB));
    save_versions(&device, usize::MAX).await;
    let byte_count = bucket.count_stored_bytes();
    device
        .log
        .control
        .send_modify(|control| (control.quota_bytes, control.has_silent_primary) = (Some(byte_count), true));
    device.vault.collect_garbage(&discard_all()).await.unwrap();
    assert!(bucket.count_stored_bytes() < byte_count / 2, "{}", bucket.count_stored_bytes());
}

#[tokio::test]
async fn full_bucket_without_room_for_summaries_is_emptied_and_keeps_them() {
    let (bucket, path) = (TestBucket::new(), parse_path("note"));
    let (device, mut base) = (bucket.open_device().await, None);
    device.log.control.send_modify(|control| control.quota_bytes = Some(10 * MIB));
    for index in 0.. {
        let Ok(report) = device.vault.write_file(&path, format!("{index}"), base).await else { break };
        base = Some(report.version);
        if index == 5 {
            device.get_path_as("/", "sync").await;
        }
    }
    let contents = device.read_remote("note").await;
    assert!(!device.vault.collect_garbage(&discard_all()).await.unwrap().lacks_quota);
    assert!((5 * RESERVE_BYTES / 2..MIB / 2).contains(&bucket.count_stored_bytes()), "{}", bucket.count_stored_bytes());
    assert_eq!(device.sync_root().await.uploaded, []);
    assert_eq!(device.read_synced_files()["note"].as_bytes(), contents);
}

#[tokio::test]
async fn deletion_leaves_no_entry_with_the_name_and_rewrites_few_pages() {
    let bucket = TestBucket::new();
    let (device, other) = (bucket.open_device().await, bucket.open_device().await);
    (0..30_000).for_each(|index| device.write_local(&format!("tree/{}/{index}", index % 100), ""));
    device.put_path("tree").await;
    device.vault.collect_garbage(&GarbageOptions::default()).await.unwrap();
    let is_stored = |sequence: &usize| bucket.entries.lock()[*sequence].blob.len() > 1000;
    let pages: Vec<usize> = {
        let size = bucket.entries.lock().len();
        (1..size).filter(is_stored).collect()
    };
    let secret = parse_path("tree/secret");
    let record = device.vault.write_file(&secret, "password", None).await.unwrap().version.number;
    assert_eq!(other.read_remote("tree/secret").await, b"password");

    device.vault.delete_tree(&secret).await.unwrap();
    assert!(bucket.entries.lock()[record as usize].blob.is_empty());
    assert!(pages.iter().filter(|page| !is_stored(page)).count() <= 3, "of {}", pages.len());
    for device in [device, other] {
        assert!(matches!(device.vault.list_history(&secret).await, Err(FileError::NotFound { .. })));
        assert!(!bucket.get_cache_directory(&device).join(record.to_string()).exists());
    }
}

#[tokio::test]
async fn deletion_copies_only_the_autosaves_whose_records_have_the_deleted_name() {
    let bucket = TestBucket::new();
    let writer = bucket.open_device().await;
    let notes = save_versions(&writer, 1000).await;
    writer.write_local("copy", &notes["note-0"].1);
    writer.put_path("copy").await;
    let device = bucket.open_device().await;
    device.vault.delete_tree(&parse_path("note-0")).await.unwrap();
    assert!(device.log.control.borrow().read_bytes < MIB);
    assert!(bucket.entries.lock()[notes["note-0"].0.number as usize].blob.is_empty());
    for is_compressed in [false, true] {
        assert_eq!(bucket.entries.lock()[notes["note-1"].0.number as usize].blob.is_empty(), is_compressed);
        let device = bucket.open_device().await;
        let history = device.vault.list_history(&VaultPath::default()).await.unwrap();
        assert_eq!(history.len(), 951);
        for (path, version) in history {
            assert_eq!(device.vault.read_file(&path, Some(version.number)).await.unwrap().len(), 4096);
        }
        device.vault.collect_garbage(&GarbageOptions::default()).await.unwrap();
    }
}

/// Each device owns one note, so it knows the expected contents whatever the others do.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn autosaves_survive_concurrent_and_interrupted_compactions() {
    let run_device = async |bucket: &TestBucket, seed: u64| {
        let (mut random, mut device) = (StdRng::seed_from_u64(seed), bucket.open_device().await);
        let (path, mut contents) = (parse_path(&seed.to_string()), Vec::new());
        for _ in 0..30 {
            let mut note = device.vault.open_document(&path).await.unwrap();
            contents = generate_bytes(random.random_range(1..90_000));
            note.queue_contents(contents.clone()).await.unwrap();
            while let Some(edit) = device.vault.flush_queue().await.unwrap().pop() {
                assert!(
                    matches!(edit.result.as_deref(), Ok([]) | Err(FileError::ConcurrentCollection)),
                    "seed {seed}: {edit:?}"
                );
            }
            if random.random_bool(0.2) {
                device.log.fail_after(random.random_range(0..16));
                let result =
                    device.vault.collect_garbage(&GarbageOptions { includes_unfinished: true, ..discard_all() }).await;
                assert!(
                    matches!(result, Ok(_) | Err(FileError::Client(_) | FileError::ConcurrentCollection)),
                    "seed {seed}: {result:?}"
                );
                device = if random.random() { bucket.reopen_device(device).await } else { bucket.open_device().await };
            }
            assert!(device.vault.read_file(&path, None).await.unwrap() == contents, "seed {seed}");
            assert_eq!(device.vault.list_unreadable_entries(), [0_u64; 0], "seed {seed}");
        }
        (path, contents)
    };
    for seed in 0..8 {
        let bucket = TestBucket::new();
        let notes = futures::future::join_all((0..3).map(|index| run_device(&bucket, seed * 3 + index))).await;
        let device = bucket.open_device().await;
        assert_eq!(device.list_remote().await.len(), 3, "seed {seed}");
        for (path, contents) in notes {
            assert!(device.vault.read_file(&path, None).await.unwrap() == contents, "seed {seed}");
        }
    }
}

#[tokio::test]
async fn outdated_directories_upload_nothing_after_any_deletion_of_a_full_buckets_collection() {
    let (bucket, path) = (TestBucket::new(), parse_path("note"));
    let (writer, mut versions, mut outdated_devices) = (bucket.open_device().await, Vec::new(), Vec::new());
    let set_quota = |device: &Device| device.log.control.send_modify(|control| control.quota_bytes = Some(10 * MIB));
    set_quota(&writer);
    while let Ok(report) = writer.vault.write_file(&path, versions.len().to_string(), versions.last().copied()).await {
        versions.push(report.version);
        while versions.len() == 5 && outdated_devices.len() < 8 {
            let device = bucket.open_device().await;
            device.get_path_as("/", "sync").await;
            outdated_devices.push(device);
        }
    }
    // Other devices cannot tell a crash from a collection that is not polled.
    let (options, expected) = (discard_all(), (versions.len() - 1).to_string());
    let (mut collection, mut deletion_count) = (std::pin::pin!(writer.vault.collect_garbage(&options)), 0);
    let report = loop {
        let result = futures::poll!(&mut collection);
        let new_count = bucket.entries.lock().iter().filter(|entry| entry.kind == EntryKind::Delete).count();
        if std::mem::replace(&mut deletion_count, new_count) != new_count {
            let device = outdated_devices.pop().unwrap();
            assert_eq!(device.sync_root().await.uploaded, []);
            assert_eq!(device.read_synced_files()["note"], expected);
        }
        match result {
            Poll::Ready(result) => break result.unwrap(),
            Poll::Pending => tokio::time::sleep(Duration::from_millis(1)).await,
        }
    };
    assert!(!report.lacks_quota && bucket.count_stored_bytes() < MIB / 2 && outdated_devices.len() <= 6);
}
