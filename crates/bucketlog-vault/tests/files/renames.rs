//! Renames beside history, deletion, concurrent changes and offline edits.

use std::fs;

use bucketlog_proof::Policy;
use bucketlog_vault::files::internal::Change;
use bucketlog_vault::files::{FileError, FileVersion, GarbageOptions, MoveReport, Node};
use bucketlog_vault::{Keys, RecoveryPhrase};
use bucketlog_vault_core::record::Operation;

use crate::documents::{flush_queue, open_note, read_texts};
use crate::support::{Device, MIB, TestBucket, generate_bytes, parse_path};

/// Replaces the current version with each of `texts`, and returns the last version's number.
async fn write_texts(device: &Device, name: &str, texts: &[&str]) -> u64 {
    let (path, mut number) = (parse_path(name), 0);
    device.vault.refresh().await.unwrap();
    for text in texts {
        let base = device.vault.get_item(&path).as_ref().map(FileVersion::from);
        number = device.vault.write_file(&path, text.to_string(), base).await.unwrap().version.number;
    }
    number
}

async fn rename_tree(device: &Device, source: &str, destination: &str) -> MoveReport {
    device.vault.rename_tree(&parse_path(source), &parse_path(destination)).await.unwrap()
}

/// Returns `path=text` for each restorable file in the history of `root`, as a new device reads it.
async fn read_history(bucket: &TestBucket, root: &str) -> Vec<String> {
    let (device, mut texts) = (bucket.open_device().await, Vec::new());
    for (path, version) in device.vault.list_history(&parse_path(root)).await.unwrap() {
        if version.node().is_some_and(|node| !node.is_directory()) {
            let contents = device.vault.read_file(&path, Some(version.number)).await.unwrap();
            texts.push(format!("{path}={}", String::from_utf8(contents).unwrap()));
        }
    }
    texts
}

async fn collect_garbage(device: &Device, root: &str, keep_count: Option<u32>) {
    let options = GarbageOptions { path: parse_path(root), keep_count, ..GarbageOptions::default() };
    device.vault.collect_garbage(&options).await.unwrap();
}

#[tokio::test]
async fn history_follows_a_file_and_its_directory_through_a_compaction_and_an_import() {
    let bucket = TestBucket::new();
    let device = bucket.open_device().await;
    let first = write_texts(&device, "d/a", &["1"]).await;
    write_texts(&device, "d/a", &["2"]).await;
    rename_tree(&device, "d/a", "d/b").await;
    write_texts(&device, "d/a", &["other"]).await;
    assert_eq!(rename_tree(&device, "d", "x/e").await.path_count, 3);
    assert_eq!(device.list_remote().await, ["x", "x/e", "x/e/a", "x/e/b"]);
    let expected = ["d/a=1", "d/a=2", "d/b=2", "x/e/b=2"];
    assert_eq!(read_history(&bucket, "x/e/b").await, expected);
    collect_garbage(&device, "/", None).await;
    let imported = bucket.copy_bucket();
    assert_eq!(read_history(&imported, "x/e/b").await, expected);
    assert_eq!(read_history(&imported, "x/e/a").await, ["d/a=other", "x/e/a=other"]);
    assert_eq!(device.vault.read_file(&parse_path("x/e/b"), Some(first)).await.unwrap(), b"1");
    device.vault.get_tree(&parse_path("x/e"), &device.get_path("old"), Some(first)).await.unwrap();
    assert_eq!(fs::read(device.get_path("old/a")).unwrap(), b"1");
}

#[tokio::test]
async fn deletion_takes_the_versions_of_one_file_under_all_its_names() {
    for (deleted, expected) in [("b", &["a=new"][..]), ("a", &["a=1", "a=2", "b=2"])] {
        let bucket = TestBucket::new();
        let device = bucket.open_device().await;
        write_texts(&device, "a", &["1", "2"]).await;
        rename_tree(&device, "a", "b").await;
        collect_garbage(&device, "/", None).await;
        let error = device.vault.delete_tree(&parse_path("a")).await.unwrap_err();
        assert!(matches!(error, FileError::NotFound { .. }), "{error}");
        write_texts(&device, "a", &["new"]).await;
        device.vault.delete_tree(&parse_path(deleted)).await.unwrap();
        assert_eq!(read_history(&bucket, "/").await, expected);
    }
}

#[tokio::test]
async fn deletion_of_a_renamed_directory_frees_its_contents_and_names() {
    let bucket = TestBucket::new();
    let device = bucket.open_device().await;
    for name in ["d/large", "d/removed"] {
        device.vault.write_file(&parse_path(name), generate_bytes(2 * MIB), None).await.unwrap();
    }
    device.vault.remove_tree(&parse_path("d/removed")).await.unwrap();
    let stored_bytes = bucket.count_stored_bytes();
    rename_tree(&device, "d", "e").await;
    assert!(bucket.count_stored_bytes() < stored_bytes + 2000);
    device.vault.delete_tree(&parse_path("e")).await.unwrap();
    assert!(bucket.count_stored_bytes() < MIB / 8);
    assert_eq!(bucket.open_device().await.vault.list_history(&parse_path("/")).await.unwrap(), []);
}

#[tokio::test]
async fn collection_keeps_the_newest_versions_of_each_file_across_its_names() {
    let bucket = TestBucket::new();
    let device = bucket.open_device().await;
    write_texts(&device, "a", &["1", "2"]).await;
    rename_tree(&device, "a", "b").await;
    write_texts(&device, "b", &["3"]).await;
    write_texts(&device, "a", &["4", "5", "6", "7"]).await;
    collect_garbage(&device, "/", Some(2)).await;
    assert_eq!(read_history(&bucket, "/").await, ["a=2", "b=2", "b=3", "a=5", "a=6", "a=7"]);
}

#[tokio::test]
async fn rename_by_a_key_that_may_not_delete_makes_no_version_deletable() {
    let (bucket, phrase) = (TestBucket::new(), RecoveryPhrase::generate());
    let owner = bucket.open_device().await;
    write_texts(&owner, "a", &["1", "2"]).await;
    let mut policy = Policy::default();
    policy.writers.extend([Keys::derive(&phrase).signing_key().public_key()]);
    bucket.set_policy(&policy);
    owner.vault.share_file_key().await.unwrap();
    rename_tree(&bucket.open_device_with(&phrase, tempfile::tempdir().unwrap()).await, "a", "b").await;
    assert_eq!(read_history(&bucket, "b").await, ["a=1", "a=2", "b=2"]);
    owner.vault.delete_tree(&parse_path("b")).await.unwrap();
    assert_eq!(read_history(&bucket, "/").await, ["a=1", "a=2"]);
}

#[tokio::test]
async fn rename_loses_no_concurrent_write() {
    let bucket = TestBucket::new();
    let (laptop, phone) = (bucket.open_device().await, bucket.open_device().await);
    write_texts(&laptop, "d/a", &["1"]).await;
    write_texts(&laptop, "d/b", &["2"]).await;
    laptop.log.pause_after(0);
    let write_meanwhile = async {
        laptop.log.wait_until_paused().await;
        write_texts(&phone, "d/a", &["edit"]).await;
        write_texts(&phone, "e/b", &["new"]).await;
        laptop.log.resume();
    };
    let (report, ()) = tokio::join!(rename_tree(&laptop, "d", "e"), write_meanwhile);
    assert_eq!(report.kept, ["d", "d/a"].map(parse_path));
    let copy = report.conflicts[0].copy.to_string();
    for (name, text) in [("d/a", "edit"), ("e/a", "1"), ("e/b", "2"), (&copy, "new")] {
        assert_eq!(phone.read_remote(name).await, text.as_bytes());
    }
    assert_eq!(read_history(&bucket, "e/a").await, ["e/a=1"]);
}

#[tokio::test]
async fn rename_after_a_concurrent_deletion_fails() {
    let (bucket, [source, destination]) = (TestBucket::new(), ["a", "b"].map(parse_path));
    let (laptop, phone) = (bucket.open_device().await, bucket.open_device().await);
    write_texts(&laptop, "a", &["1"]).await;
    laptop.log.pause_after(0);
    let delete_meanwhile = async {
        laptop.log.wait_until_paused().await;
        phone.vault.delete_tree(&source).await.unwrap();
        laptop.log.resume();
    };
    let (result, ()) = tokio::join!(laptop.vault.rename_tree(&source, &destination), delete_meanwhile);
    assert!(matches!(result, Err(FileError::NotFound { .. })), "{result:?}");
    assert!(phone.list_remote().await.is_empty());
}

#[tokio::test]
async fn file_in_a_record_that_a_deletion_has_closed_is_renamed() {
    let bucket = TestBucket::new();
    let device = bucket.open_device().await;
    write_texts(&device, "a", &["1"]).await;
    write_texts(&device, "other", &["2"]).await;
    device.vault.delete_tree(&parse_path("other")).await.unwrap();
    rename_tree(&device, "a", "b").await;
    collect_garbage(&device, "/", None).await;
    assert_eq!(read_history(&bucket, "b").await, ["a=1", "b=1"]);
}

#[tokio::test]
async fn invalid_rename_changes_nothing() {
    let bucket = TestBucket::new();
    let device = bucket.open_device().await;
    write_texts(&device, "d/a", &["1"]).await;
    write_texts(&device, "b", &["2"]).await;
    let (entry_count, long_path) = (bucket.entries.lock().len(), "x/".repeat(2047) + "x");
    for (source, destination, message) in [
        ("d", "d/e", "inside"),
        ("/", "e", "inside"),
        ("d/a", "b", "exists"),
        ("d/a", "/", "exists"),
        ("d", "b/d", "not a directory"),
        ("missing", "e", "does not exist"),
        ("d", &long_path, "at most"),
    ] {
        let error = device.vault.rename_tree(&parse_path(source), &parse_path(destination)).await.unwrap_err();
        assert!(error.to_string().contains(message), "{error}");
    }
    assert_eq!(bucket.entries.lock().len(), entry_count);
}

#[tokio::test]
async fn edits_of_an_open_or_offline_document_follow_its_rename() {
    let bucket = TestBucket::new();
    let (laptop, phone) = (bucket.open_device().await, bucket.open_device().await);
    let mut document = open_note(&laptop).await;
    document.queue_contents("1").await.unwrap();
    rename_tree(&laptop, "note", "second").await;
    let mut offline_document = phone.vault.open_document(&parse_path("second")).await.unwrap();
    offline_document.queue_contents("phone").await.unwrap();
    for text in ["2", "3"] {
        document.queue_contents(text).await.unwrap();
        assert_eq!(flush_queue(&laptop).await, 1);
    }
    rename_tree(&laptop, "second", "third").await;
    document.queue_contents("4").await.unwrap();
    flush_queue(&laptop).await;
    assert_eq!(
        read_history(&bucket, "third").await,
        ["note=1", "second=1", "second=2", "second=3", "third=3", "third=4"]
    );
    assert_eq!(laptop.list_remote().await, ["third"]);
    phone.vault.refresh().await.unwrap();
    flush_queue(&phone).await;
    assert_eq!(read_texts(&bucket).await, ["phone", "4"]);
    assert_eq!(phone.list_remote().await[0], "third");
}

#[tokio::test]
async fn document_that_is_opened_after_a_rename_does_not_follow_it() {
    let bucket = TestBucket::new();
    let device = bucket.open_device().await;
    write_texts(&device, "note", &["renamed"]).await;
    rename_tree(&device, "note", "other").await;
    let mut document = open_note(&device).await;
    document.queue_removal().await.unwrap();
    flush_queue(&device).await;
    document.queue_contents("new").await.unwrap();
    flush_queue(&device).await;
    assert_eq!(device.list_remote().await, ["note", "other"]);
    assert_eq!(read_texts(&bucket).await, ["new", "renamed"]);
}

#[tokio::test]
async fn renamed_directory_is_deleted_in_a_full_bucket() {
    let bucket = TestBucket::new();
    let device = bucket.open_device().await;
    (0..3000).for_each(|index| device.write_local(&format!("d/{index}"), generate_bytes(500)));
    device.put_path("d").await;
    rename_tree(&device, "d", "e").await;
    write_texts(&device, "d/new", &["1", "2"]).await;
    let quota_bytes = bucket.count_stored_bytes();
    device.log.control.send_modify(|control| control.quota_bytes = Some(quota_bytes));
    assert!(!device.vault.delete_tree(&parse_path("e")).await.unwrap().1.lacks_quota);
    assert_eq!(read_history(&bucket, "/").await, ["d/new=1", "d/new=2"]);
}

#[tokio::test]
async fn sync_records_a_rename_only_if_the_source_is_unambiguous() {
    let bucket = TestBucket::new();
    let device = bucket.open_device().await;
    for (name, text) in [("d/a", "1"), ("d/removed", "2"), ("x", "equal"), ("y", "equal"), ("z", "3")] {
        device.write_local(&format!("sync/{name}"), text);
        let file = fs::File::open(device.get_path(&format!("sync/{name}"))).unwrap();
        file.set_modified(std::time::UNIX_EPOCH).unwrap();
    }
    device.sync_root().await;
    fs::remove_file(device.get_path("sync/d/removed")).unwrap();
    for (source, destination) in [("d", "e"), ("x", "v"), ("y", "w"), ("z", "renamed")] {
        fs::rename(device.get_path("sync").join(source), device.get_path("sync").join(destination)).unwrap();
    }
    device.sync_root().await;
    assert_eq!(read_history(&bucket, "e").await, ["d/a=1", "e/a=1"]);
    assert_eq!(read_history(&bucket, "d/removed").await, ["d/removed=2"]);
    assert_eq!(read_history(&bucket, "renamed").await, ["z=3", "renamed=3"]);
    assert_eq!(read_history(&bucket, "v").await, ["v=equal"]);
}

#[tokio::test]
async fn sync_renames_a_directory_only_if_all_its_files_have_moved() {
    let bucket = TestBucket::new();
    let device = bucket.open_device().await;
    for name in ["thesis/scan", "thesis/chapter", "photos/sub/one", "photos/two"] {
        device.write_local(&format!("sync/{name}"), name);
    }
    device.sync_root().await;
    fs::create_dir(device.get_path("sync/trash")).unwrap();
    for (source, destination) in [("thesis/scan", "trash/scan"), ("photos", "pictures")] {
        fs::rename(device.get_path("sync").join(source), device.get_path("sync").join(destination)).unwrap();
    }
    fs::remove_dir_all(device.get_path("sync/thesis")).unwrap();
    device.sync_root().await;
    for name in ["trash", "pictures"] {
        device.vault.delete_tree(&parse_path(name)).await.unwrap();
    }
    assert_eq!(read_history(&bucket, "/").await, ["thesis/chapter=thesis/chapter"]);
    assert!(matches!(device.vault.list_history(&parse_path("photos")).await, Err(FileError::NotFound { .. })));
}

/// The record is the one that `sync` of release 0.4 has written.
#[tokio::test]
async fn stored_rename_of_a_directory_applies_only_to_the_files_that_have_moved() {
    for is_compacted in [false, true] {
        let bucket = TestBucket::new();
        let device = bucket.open_device().await;
        write_texts(&device, "thesis/chapter", &["1", "2"]).await;
        write_texts(&device, "thesis/scan", &["3"]).await;
        let items = device.vault.list_tree(&parse_path("thesis"), None).await.unwrap();
        let mut changes = Vec::from_iter(
            items.iter().rev().map(|item| Change::Remove { path: item.path.clone(), base: item.version }),
        );
        let mut renames = Vec::new();
        for (item, destination) in [(&items[0], parse_path("trash")), (&items[2], parse_path("trash/scan"))] {
            changes.push(Change::Write { path: destination.clone(), base: None, node: Node::clone(&item.node) });
            renames.push(Operation::Rename { source: item.path.clone(), destination });
        }
        device.vault.commit_changes(renames, changes, Default::default()).await.unwrap();
        if is_compacted {
            collect_garbage(&device, "/", None).await;
        }
        assert_eq!(read_history(&bucket, "trash").await, ["thesis/scan=3", "trash/scan=3"]);
        bucket.open_device().await.vault.delete_tree(&parse_path("trash")).await.unwrap();
        assert_eq!(read_history(&bucket, "/").await, ["thesis/chapter=1", "thesis/chapter=2"]);
        assert_eq!(device.vault.list_tree(&parse_path("thesis"), Some(items[1].version)).await.unwrap().len(), 2);
    }
}

#[tokio::test]
async fn deletion_of_a_directory_keeps_the_history_of_files_that_have_left_it() {
    let bucket = TestBucket::new();
    let device = bucket.open_device().await;
    write_texts(&device, "inbox/salaries", &["1", "2"]).await;
    rename_tree(&device, "inbox", "sorting").await;
    rename_tree(&device, "sorting/salaries", "salaries").await;
    device.vault.delete_tree(&parse_path("sorting")).await.unwrap();
    let expected = ["inbox/salaries=1", "inbox/salaries=2", "sorting/salaries=2", "salaries=2"];
    assert_eq!(read_history(&bucket, "salaries").await, expected);
    bucket.open_device().await.vault.delete_tree(&parse_path("salaries")).await.unwrap();
    assert_eq!(device.vault.list_history(&parse_path("/")).await.unwrap(), []);
}

#[tokio::test]
async fn version_of_a_renamed_file_is_its_own_although_another_file_had_the_name() {
    let bucket = TestBucket::new();
    let device = bucket.open_device().await;
    let old = write_texts(&device, "report", &["old"]).await;
    let draft = write_texts(&device, "draft", &["draft"]).await;
    rename_tree(&device, "report", "archived").await;
    rename_tree(&device, "draft", "report").await;
    for (name, version, text) in [("report", draft, "draft"), ("report", old, "old"), ("archived", draft, "old")] {
        let contents = bucket.open_device().await.vault.read_file(&parse_path(name), Some(version)).await.unwrap();
        assert_eq!(contents, text.as_bytes(), "{name} as of {version}");
    }
}

#[tokio::test]
async fn put_does_not_undo_a_rename_on_the_same_device() {
    let device = TestBucket::new().open_device().await;
    device.write_local("source/draft", "draft");
    device.put_path("source").await;
    rename_tree(&device, "source/draft", "source/final").await;
    device.put_path("source").await;
    assert_eq!(device.list_remote().await, ["source", "source/final"]);
    // A `put` whose own root is renamed stores that again.
    rename_tree(&device, "source", "archive").await;
    device.put_path("source").await;
    assert_eq!(device.list_remote().await, ["archive", "archive/final", "source", "source/draft"]);
}

#[tokio::test]
async fn put_stores_its_renamed_root_again_although_that_has_another_file() {
    let device = TestBucket::new().open_device().await;
    device.write_local("source/draft", "draft");
    device.put_path("source").await;
    rename_tree(&device, "source", "archive").await;
    device.vault.create_directory(&parse_path("source/other")).await.unwrap();
    device.put_path("source").await;
    assert_eq!(device.list_remote().await, ["archive", "archive/draft", "source", "source/draft", "source/other"]);
}
