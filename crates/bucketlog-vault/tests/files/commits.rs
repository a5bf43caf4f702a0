//! A commit of `put` or `sync` applies whole, and never after a later command of its profile.

use std::path::PathBuf;

use bucketlog_vault::files::VaultPath;

use crate::documents::read_texts;
use crate::support::{MIB, TestBucket, describe_tree, generate_bytes, parse_path};

#[tokio::test]
async fn upload_that_is_saved_after_the_next_sync_has_no_effect() {
    // The second text needs no upload.
    for text in ["confirmed", "first"] {
        let bucket = TestBucket::new();
        let device = bucket.open_device().await;
        device.write_local("sync/note", "first");
        device.sync_root().await;
        device.write_local("sync/note", "interrupted");
        device.log.fail_after(0);
        device.vault.sync_directory(&device.get_path("sync"), &VaultPath::default()).await.unwrap_err();
        let (interrupted_log, device) = (device.log.clone(), bucket.reopen_device(device).await);
        device.write_local("sync/note", text);
        device.log.control.send_modify(|control| control.quota_bytes = Some(0));
        device.vault.sync_directory(&device.get_path("sync"), &VaultPath::default()).await.unwrap_err();
        device.log.resume();
        device.sync_root().await;
        interrupted_log.save_failed_blobs();
        assert_eq!(read_texts(&bucket).await, [text]);
        let entry_count = bucket.entries.lock().len();
        device.sync_root().await;
        assert_eq!(bucket.entries.lock().len(), entry_count);
    }
}

#[tokio::test]
async fn put_that_is_saved_after_the_next_command_has_no_effect() {
    for command in ["put", "sync", "rm"] {
        let (bucket, path) = (TestBucket::new(), parse_path("sync"));
        let device = bucket.open_device().await;
        device.write_local("sync/note", "first");
        device.put_path("sync").await;
        device.write_local("sync/note", "interrupted");
        device.log.fail_after(0);
        device.vault.put_tree(&device.get_path("sync"), &path).await.unwrap_err();
        let (interrupted_log, device) = (device.log.clone(), bucket.reopen_device(device).await);
        device.write_local("sync/note", "confirmed");
        match command {
            "put" => drop(device.put_path("sync").await),
            "sync" => drop(device.vault.sync_directory(&device.get_path("sync"), &path).await.unwrap()),
            _ => drop(device.vault.remove_tree(&path).await.unwrap()),
        }
        let expected = device.vault.list_tree(&VaultPath::default(), None).await.unwrap();
        interrupted_log.save_failed_blobs();
        assert_eq!(device.vault.list_tree(&VaultPath::default(), None).await.unwrap(), expected, "{command}");
    }
}

#[tokio::test]
async fn put_is_one_version_although_a_reused_chunk_is_deleted_meanwhile() {
    // The deletion precedes either the building of the record, or only its saving.
    for append_count in [0, 1] {
        let (bucket, contents) = (TestBucket::new(), generate_bytes(100_000));
        let (writer, collector) = (bucket.open_device().await, bucket.open_device().await);
        collector.vault.write_file(&parse_path("old"), contents.clone(), None).await.unwrap();
        writer.write_local("tree/reused", contents);
        writer.write_local("tree/new", generate_bytes(100_000));
        writer.log.pause_after(append_count);
        let delete_file = async {
            writer.log.wait_until_paused().await;
            collector.vault.delete_tree(&parse_path("old")).await.unwrap();
            writer.vault.refresh().await.unwrap();
            writer.log.resume();
        };
        tokio::join!(writer.put_path("tree"), delete_file);
        let items = collector.vault.list_tree(&parse_path("tree"), None).await.unwrap();
        assert_eq!(Vec::from_iter(items.iter().map(|item| item.version)), [items[0].version; 3]);
    }
}

#[tokio::test]
async fn rename_that_the_quota_refuses_removes_nothing() {
    let bucket = TestBucket::new();
    let device = bucket.open_device().await;
    (0..50).for_each(|index| device.write_local(&format!("home/notes/{index}"), generate_bytes(10)));
    device.put_path("home").await;
    let (paths, quota_bytes) = (device.list_remote().await, bucket.count_stored_bytes() + 1500);
    device.log.control.send_modify(|control| control.quota_bytes = Some(quota_bytes));
    device.run_script("mv home/notes home/renamed");
    device.vault.put_tree(&device.get_path("home"), &parse_path("home")).await.unwrap_err();
    assert_eq!(device.list_remote().await, paths);
}

#[tokio::test]
async fn rename_of_an_edited_file_that_does_not_fit_removes_nothing() {
    let scripts = [
        "mv notes renamed; echo edit >> renamed/note",
        "mv notes/note notes/renamed; echo edit >> notes/renamed",
        "mv notes/note moved; mkdir notes/note; mv moved notes/note; echo edit >> notes/note/moved",
    ];
    // The space check refuses the large file, and the providers refuse the small one.
    for (script, byte_count) in scripts.into_iter().flat_map(|script| [(script, 200_000), (script, 3 * MIB / 2)]) {
        let bucket = TestBucket::new();
        let device = bucket.open_device().await;
        device.write_local("sync/notes/note", generate_bytes(byte_count));
        device.write_local("sync/unrelated", "text");
        device.sync_root().await;
        let quota_bytes = Some(bucket.count_stored_bytes() + 100_000);
        device.log.control.send_modify(|control| (control.quota_bytes, control.reports_quota) = (quota_bytes, true));
        device.run_script(&format!("cd sync; rm unrelated; {script}"));
        let list_local_paths = || Vec::from_iter(describe_tree(&device.get_path("sync")).into_keys().skip(1));
        let expected = list_local_paths();
        device.vault.sync_directory(&device.get_path("sync"), &VaultPath::default()).await.unwrap_err();
        assert_eq!(device.read_remote("notes/note").await.len(), byte_count, "{script}");
        assert!(!device.list_remote().await.contains(&"unrelated".to_owned()), "{script}");
        device.log.resume();
        device.sync_root().await;
        assert_eq!(list_local_paths(), expected, "{script}");
        assert_eq!(Vec::from_iter(device.list_remote().await.into_iter().map(PathBuf::from)), expected, "{script}");
    }
}

#[tokio::test]
async fn directory_that_an_interrupted_commit_creates_again_stays_private() {
    let bucket = TestBucket::new();
    let (device, other) = (bucket.open_device().await, bucket.open_device().await);
    device.run_script("mkdir -p sync/private; chmod 700 sync/private");
    device.sync_root().await;
    device.write_local("sync/private/key", "");
    device.log.fail_after(0);
    device.vault.sync_directory(&device.get_path("sync"), &VaultPath::default()).await.unwrap_err();
    other.vault.remove_tree(&parse_path("private")).await.unwrap();
    device.log.save_failed_blobs();
    let device = bucket.reopen_device(device).await;
    device.sync_root().await;
    assert_eq!(other.vault.list_tree(&parse_path("private"), None).await.unwrap()[0].node.mode, 0o700);
}

#[tokio::test]
async fn sync_that_is_saved_after_rm_has_no_effect() {
    let bucket = TestBucket::new();
    let device = bucket.open_device().await;
    device.write_local("sync/note", "first");
    device.sync_root().await;
    device.write_local("sync/note", "secret");
    device.log.fail_after(0);
    device.vault.sync_directory(&device.get_path("sync"), &VaultPath::default()).await.unwrap_err();
    let (interrupted_log, device) = (device.log.clone(), bucket.reopen_device(device).await);
    device.vault.delete_tree(&parse_path("note")).await.unwrap();
    interrupted_log.save_failed_blobs();
    assert_eq!(device.list_remote().await, [""; 0]);
}
