//! Transfers of directories that were copied, moved or deleted, and of files that are open.

use std::fs::File;
use std::io::Write;

use bucketlog_vault::files::SkipReason;

use crate::support::{TestBucket, parse_path};

#[tokio::test]
async fn file_that_is_open_for_writing_keeps_its_later_writes() {
    let bucket = TestBucket::new();
    let (laptop, desktop) = (bucket.open_device().await, bucket.open_device().await);
    laptop.run_script("mkdir -p notes/old; cd notes; printf first | tee closed edited old/removed");
    laptop.sync_path("notes").await;
    desktop.sync_path("notes").await;
    desktop.run_script("cd notes; printf second | tee closed edited; rm -r old");
    desktop.sync_path("notes").await;
    let paths = ["notes/closed", "notes/edited", "notes/old/removed"].map(|name| laptop.get_path(name));
    let [closed, mut edited, mut removed] = paths.map(|path| File::options().append(true).open(path).unwrap());
    let skipped = laptop.sync_path("notes").await.skipped;
    assert_eq!(Vec::from_iter(skipped.into_iter().map(|item| item.reason)), vec![SkipReason::OpenForWriting; 3]);
    assert!(laptop.vault.get_tree(&parse_path("notes"), &laptop.get_path("notes"), None).await.is_err());
    edited.write_all(b" edit").and_then(|()| removed.write_all(b" edit")).unwrap();
    drop((closed, edited, removed));
    laptop.sync_path("notes").await;
    let mut files = desktop.read_remote_files().await;
    files.retain(|file| !file.contains("conflict"));
    assert_eq!(files, ["notes/closed=second", "notes/edited=first edit", "notes/old/removed=first edit"]);
    laptop.run_script("grep second notes/closed");
}

#[tokio::test]
async fn directory_without_bases_uploads_no_deleted_contents() {
    let bucket = TestBucket::new();
    let (laptop, desktop) = (bucket.open_device().await, bucket.open_device().await);
    laptop.run_script("mkdir notes; printf deleted > notes/secret; printf other > notes/other; cp -a notes copy");
    laptop.put_path("notes").await;
    laptop.put_path_as("copy", "notes").await;
    desktop.vault.delete_tree(&parse_path("notes/secret")).await.unwrap();
    desktop.write_local("new", "new");
    desktop.put_path_as("new", "notes/secret").await;
    let kept = laptop.sync_path("notes").await.kept;
    assert_eq!(std::fs::read_to_string(&kept[0].copy).unwrap(), "deleted");
    laptop.sync_path("notes").await;
    assert_eq!(desktop.read_remote_files().await, ["notes/other=other", "notes/secret=new"]);
}

#[tokio::test]
async fn directory_that_is_synchronized_at_a_new_path_is_not_removed() {
    for is_put in [true, false] {
        let device = TestBucket::new().open_device().await;
        let store_source = async || {
            if is_put { drop(device.put_path("source").await) } else { drop(device.sync_path("source").await) }
        };
        device.run_script("mkdir -p source/notes; printf other > source/other; printf first > source/notes/first");
        store_source().await;
        device.sync_path("source/notes").await;
        device.run_script("mv source/notes moved");
        device.vault.sync_directory(&device.get_path("moved"), &parse_path("source/notes")).await.unwrap();
        store_source().await;
        assert_eq!(device.read_remote_files().await, ["source/notes/first=first", "source/other=other"]);
    }
}

#[tokio::test]
async fn restore_into_a_deleted_directory_is_stored() {
    for path in ["home", "home/notes"] {
        let device = TestBucket::new().open_device().await;
        device.run_script("mkdir -p home/notes; printf old | tee home/notes/{edited,removed}");
        device.sync_path("home").await;
        let version = device.vault.refresh().await.unwrap() - 1;
        device.run_script("printf new > home/notes/edited; rm home/notes/removed");
        device.sync_path("home").await;
        device.run_script("rm -r home");
        device.vault.get_tree(&parse_path(path), &device.get_path(path), Some(version)).await.unwrap();
        device.sync_path("home").await;
        let mut files = device.read_remote_files().await;
        files.retain(|file| !file.contains("conflict"));
        assert_eq!(files, ["home/notes/edited=old", "home/notes/removed=old"]);
    }
}

#[tokio::test]
async fn pass_that_removes_abandoned_links_fails_no_file() {
    let bucket = TestBucket::new();
    let (laptop, desktop) = (bucket.open_device().await, bucket.open_device().await);
    laptop.write_local("notes/old", "text");
    laptop.sync_path("notes").await;
    desktop.vault.rename_tree(&parse_path("notes/old"), &parse_path("notes/new")).await.unwrap();
    // The pause exceeds the resolution of change times.
    laptop.run_script("cd notes; mkdir -m 700 .bucketlog-partial-0123456789abcdef; ln old .bucketlog-partial-0123456789abcdef/0; sleep 0.02");
    assert_eq!(laptop.sync_path("notes").await.skipped, []);
    laptop.run_script("test $(ls -A notes) = new");
}
