//! Imports that have omitted entries.

use bucketlog_proof::{Deletion, EntryKind};
use bucketlog_vault::Keys;
use bucketlog_vault::files::{FileError, GarbageOptions};
use bucketlog_vault_core::envelope::BodyKind;
use bucketlog_vault_core::keyring::Keyring;
use bytes::Bytes;

use crate::support::{Device, FIRST_PACK, TestBucket, generate_bytes, parse_path};

/// Returns the result of `import --allow-missing` if the entry `sequence` of `bucket` is lost.
fn import_without_entry(bucket: &TestBucket, sequence: u64) -> TestBucket {
    let imported = bucket.copy_bucket();
    let mut entries = imported.entries.lock();
    entries[sequence as usize].kind = EntryKind::Delete;
    entries[sequence as usize].blob = Deletion::split_ranges(Some(sequence..sequence + 1))[0].to_blob();
    drop(entries);
    imported
}

fn count_pages(bucket: &TestBucket) -> usize {
    let (keyring, entries) = (Keyring::new(&Keys::derive(&bucket.phrase), &bucket.get_access()), bucket.entries.lock());
    let headers = entries.iter().filter_map(|entry| keyring.open_header(&entry.blob));
    headers.filter(|header| matches!(header.body_kind, BodyKind::Page)).count()
}

#[tokio::test]
async fn lost_entry_of_a_compaction_affects_only_its_own_rows() {
    let (path, contents) = (parse_path("directory/kept"), [(); 3].map(|()| generate_bytes(100_000)));
    let (bucket, old) = loop {
        let bucket = TestBucket::new();
        let writer = bucket.open_device().await;
        let old = writer.vault.write_file(&path, contents[0].clone(), None).await.unwrap().version;
        writer.vault.write_file(&path, contents[1].clone(), Some(old)).await.unwrap();
        writer.vault.write_file(&parse_path("deleted"), contents[2].clone(), None).await.unwrap();
        writer.vault.delete_tree(&parse_path("deleted")).await.unwrap();
        // The hash of a row, which includes its time, can end a page early.
        if count_pages(&bucket) == 2 {
            break (bucket, old);
        }
    };
    // The record that links the compaction and the delete entry follow it.
    let pages_and_record = [5, 4, 3].map(|offset| bucket.entries.lock().len() as u64 - offset);
    // The two pages are appended concurrently.
    let mut results = Vec::new();
    for sequence in pages_and_record {
        let imported = import_without_entry(&bucket, sequence);
        let (device, secret) = (imported.open_device().await, parse_path("secret"));
        device.vault.write_file(&secret, "text", None).await.unwrap();
        let read_versions = async || {
            let Device { vault, home: _home, .. } = imported.open_device().await;
            let has_current = vault.read_file(&path, None).await.is_ok_and(|bytes| bytes == contents[1]);
            (has_current, vault.read_file(&path, Some(old.number)).await.is_ok_and(|bytes| bytes == contents[0]))
        };
        results.push(read_versions().await);

        let log_size = imported.entries.lock().len();
        let result = device.vault.delete_tree(&secret).await;
        assert!(matches!(result, Err(FileError::Malformed { sequence: lost, .. }) if lost == sequence), "{result:?}");
        assert_eq!(imported.entries.lock().len(), log_size);

        device.vault.allow_lost_entries();
        device.vault.delete_tree(&secret).await.unwrap();
        let options = GarbageOptions { includes_unfinished: true, ..GarbageOptions::default() };
        imported.open_device().await.vault.collect_garbage(&options).await.unwrap();
        assert_eq!(results.last(), Some(&read_versions().await), "entry {sequence}");
    }
    results[..2].sort_unstable();
    assert_eq!(results, [(false, true), (true, false), (true, true)]);
}

#[tokio::test]
async fn lost_entry_of_a_large_compaction_leaves_the_files_of_its_other_pages() {
    const FILE_COUNT: usize = 1000;
    let bucket = TestBucket::new();
    let writer = bucket.open_device().await;
    // The rows fill over two pages, and cross their boundaries.
    let directory = format!("{:0250}/", 0).repeat(10);
    (0..FILE_COUNT).for_each(|index| writer.write_local(&format!("tree/{directory}{index}.txt"), "text"));
    writer.put_path("tree").await;
    // The second compaction reuses pages of the first.
    for name in ["x", "y"] {
        writer.vault.write_file(&parse_path(name), name, None).await.unwrap();
        writer.vault.delete_tree(&parse_path(name)).await.unwrap();
    }
    let (log_size, mut missing_count) = (bucket.entries.lock().len() as u64, 0);
    for sequence in 0..log_size {
        let device = import_without_entry(&bucket, sequence).open_device().await;
        missing_count += FILE_COUNT - device.list_remote().await.iter().filter(|path| path.ends_with(".txt")).count();
        if sequence == log_size - 3 {
            assert_eq!(device.vault.list_unreadable_entries(), [sequence]);
        }
    }
    // Each file needs one page. The rows of at most 2 also need the next page, and the record for their order.
    assert!((FILE_COUNT..=FILE_COUNT + 4).contains(&missing_count), "{missing_count}");
}

#[tokio::test]
async fn collection_keeps_a_file_whose_record_is_lost_below_a_snapshot() {
    let (bucket, contents) = (TestBucket::new(), generate_bytes(100_000));
    let (writer, mut base) = (bucket.open_device().await, None);
    let record = writer.vault.write_file(&parse_path("kept"), contents.clone(), None).await.unwrap().version.number;
    for _ in 0..10 {
        base = Some(writer.vault.write_file(&parse_path("note"), generate_bytes(60_000), base).await.unwrap().version);
    }
    writer.vault.close().await;
    bucket.open_device().await.vault.write_file(&parse_path("note"), "last", base).await.unwrap();
    for is_collapsed in [false, true] {
        let imported = import_without_entry(&bucket, record);
        let device = imported.open_device().await;
        match is_collapsed {
            true => imported.entries.lock()[record as usize].blob = Bytes::new(),
            false => device.vault.allow_lost_entries(),
        }
        let options = GarbageOptions { includes_unfinished: true, ..GarbageOptions::default() };
        device.vault.collect_garbage(&options).await.unwrap();
        let reader = imported.open_device().await;
        assert!(reader.read_remote("kept").await == contents);
        assert_eq!(reader.vault.list_history(&parse_path("note")).await.unwrap().len(), 11);
    }
}

#[tokio::test]
async fn put_and_sync_store_the_contents_of_an_omitted_pack_again() {
    for is_put in [false, true] {
        let (bucket, contents) = (TestBucket::new(), generate_bytes(100_000));
        let device = bucket.open_device().await;
        device.write_local("sync/photo", &contents);
        device.sync_root().await;
        let imported = import_without_entry(&bucket, FIRST_PACK);
        let device = imported.reopen_device(device).await;
        match is_put {
            true => drop(device.vault.put_tree(&device.get_path("sync/photo"), &parse_path("photo")).await.unwrap()),
            false => drop(device.sync_root().await),
        }
        assert!(imported.open_device().await.read_remote("photo").await == contents);
    }
}

#[tokio::test]
async fn sync_removes_no_file_whose_current_version_is_lost() {
    for (is_lagging, keep_count) in [(false, None), (true, None), (false, Some(0)), (true, Some(0))] {
        let bucket = TestBucket::new();
        let (mut device, other) = (bucket.open_device().await, bucket.open_device().await);
        device.write_local("sync/directory/thesis", "text");
        device.sync_root().await;
        other.sync_root().await;
        other.run_script("chmod 700 sync/directory/thesis");
        other.sync_root().await;
        if !is_lagging {
            device.sync_root().await;
        }
        let start = bucket.entries.lock().len() as u64;
        other.vault.collect_garbage(&GarbageOptions { keep_count, ..GarbageOptions::default() }).await.unwrap();
        let end = bucket.entries.lock().len() as u64;
        for sequence in start..end {
            let imported = TestBucket { bucket_index: sequence as u32, ..import_without_entry(&bucket, sequence) };
            device = imported.reopen_device(device).await;
            device.sync_root().await;
            assert!(device.get_path("sync/directory/thesis").exists(), "{is_lagging} {keep_count:?} {sequence}");
            assert_eq!(imported.open_device().await.read_remote("directory/thesis").await, b"text");
        }
    }
}

#[tokio::test]
async fn changes_of_a_lost_version_apply_to_the_version_that_replaces_it() {
    let bucket = TestBucket::new();
    let device = bucket.open_device().await;
    for text in ["first", "second"] {
        ["sync/edited", "sync/removed"].into_iter().for_each(|name| device.write_local(name, text));
        device.sync_root().await;
    }
    let start = bucket.entries.lock().len() as u64;
    device.vault.collect_garbage(&GarbageOptions::default()).await.unwrap();
    let end = bucket.entries.lock().len() as u64;
    for script in ["chmod 700 sync/removed; echo last > sync/edited", "rm sync/removed"] {
        device.run_script(script);
        device.sync_root().await;
    }
    for sequence in start..end {
        let reader = import_without_entry(&bucket, sequence).open_device().await;
        assert_eq!(reader.list_remote().await, ["edited"], "entry {sequence}");
    }
}

#[tokio::test]
async fn outdated_device_does_not_upload_a_deleted_file_whose_history_is_lost() {
    for collection_count in 0..3 {
        check_removal_with_lost_history(collection_count).await;
    }
}

/// The first of `collection_count` collections accepts the loss. A new device runs each.
async fn check_removal_with_lost_history(collection_count: usize) {
    let (bucket, device) = loop {
        let bucket = TestBucket::new();
        let (device, other) = (bucket.open_device().await, bucket.open_device().await);
        for name in ["kept", "deleted/unchanged", "deleted/edited", "deleted/reused"] {
            device.write_local(&format!("sync/{name}"), name);
        }
        device.sync_root().await;
        other.vault.delete_tree(&parse_path("deleted")).await.unwrap();
        // The hash of a row, which includes its time, can end a page early.
        if count_pages(&bucket) == 2 {
            break (bucket, device);
        }
    };
    let log_size = bucket.entries.lock().len() as u64;
    let [first, second] = [5, 4].map(|offset| import_without_entry(&bucket, log_size - offset));
    let imported = if first.open_device().await.list_remote().await == ["kept"] { first } else { second };
    for index in 0..collection_count {
        let collector = imported.open_device().await;
        (index == 0).then(|| collector.vault.allow_lost_entries());
        collector.vault.write_file(&parse_path("temporary"), "text", None).await.unwrap();
        collector.vault.delete_tree(&parse_path("temporary")).await.unwrap();
    }
    let other = imported.open_device().await;
    other.vault.write_file(&parse_path("deleted/reused"), "new", None).await.unwrap();

    let device = imported.reopen_device(device).await;
    device.write_local("sync/deleted/edited", "edit");
    let report = device.sync_root().await;
    device.sync_root().await;
    assert_eq!(other.list_remote().await, ["deleted", "deleted/edited", "deleted/reused", "kept"]);
    assert_eq!(other.read_remote("deleted/edited").await, b"edit");
    assert_eq!(other.read_remote("deleted/reused").await, b"new");
    assert_eq!(report.kept.len(), 2);
}

#[tokio::test]
async fn file_that_an_accepted_loss_may_have_deleted_is_stored_only_if_put_names_it() {
    for is_lost in [true, false] {
        let (bucket, archive, device) = loop {
            let bucket = TestBucket::new();
            let device = bucket.open_device().await;
            device.write_local("sync/removed", "removed");
            device.sync_root().await;
            let archive = bucket.copy_bucket();
            device.run_script("rm sync/removed");
            for name in ["sync/file", "sync/directory/file", "sync/edited"] {
                device.write_local(name, name);
            }
            device.sync_root().await;
            device.vault.delete_tree(&parse_path("removed")).await.unwrap();
            // The hash of a row, which includes its time, can end a page early.
            if count_pages(&bucket) == 2 {
                break (bucket, archive, device);
            }
        };
        let log_size = bucket.entries.lock().len() as u64;
        let [first, second] = [5, 4].map(|offset| import_without_entry(&bucket, log_size - offset));
        // Either the page of the current files is lost, or an earlier import has rolled them back.
        let mut imported = match is_lost {
            true if first.open_device().await.list_remote().await.is_empty() => first,
            true => second,
            false => archive,
        };
        let collector = imported.open_device().await;
        collector.vault.allow_lost_entries();
        for _ in 0..2 {
            collector.vault.write_file(&parse_path("temporary"), "text", None).await.unwrap();
            collector.vault.delete_tree(&parse_path("temporary")).await.unwrap();
        }
        imported = imported.copy_bucket();
        let device = imported.reopen_device(device).await;
        device.write_local("sync/edited", "edit");
        if is_lost {
            for is_put in [false, true, false] {
                let (local, root) = (device.get_path("sync"), parse_path("/"));
                let error = match is_put {
                    true => device.vault.put_tree(&local, &root).await.unwrap_err(),
                    false => device.vault.sync_directory(&local, &root).await.unwrap_err(),
                };
                assert!(error.to_string().contains("may have been deleted"), "{error}");
                assert_eq!(device.list_remote().await, ["edited"]);
            }
            for name in ["file", "directory"] {
                device.vault.put_tree(&device.get_path(&format!("sync/{name}")), &parse_path(name)).await.unwrap();
            }
        }
        device.sync_root().await;
        assert_eq!(device.list_remote().await[..4], ["directory", "directory/file", "edited", "file"]);
        assert_eq!(device.read_remote("directory/file").await, b"sync/directory/file");
    }
}
