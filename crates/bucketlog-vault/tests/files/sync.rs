//! Two-way synchronization.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::time::{Duration, SystemTime};

use bucketlog_vault::files::SyncReport;

use crate::support::{Device, TestBucket, parse_path};

/// Returns two devices that have synchronized `files`, each of which contains its own name.
async fn create_devices(bucket: &TestBucket, files: &[&str]) -> [Device; 2] {
    let devices = [bucket.open_device().await, bucket.open_device().await];
    files.iter().for_each(|name| devices[0].write_local(&format!("sync/{name}"), name));
    converge_devices(&devices).await;
    devices
}

/// Synchronizes until both directories are equal, and returns the contents of their files.
async fn converge_devices([first, second]: &[Device; 2]) -> BTreeSet<String> {
    for device in [first, second, first] {
        device.sync_root().await;
    }
    assert_eq!([first.sync_root().await, second.sync_root().await], [SyncReport::default(), SyncReport::default()]);
    assert_eq!(list_files(first), list_files(second));
    first.read_synced_files().into_values().collect()
}

/// Returns `path=text` for each file, without the random name below `.bucketlog-kept`.
fn list_files(device: &Device) -> Vec<String> {
    let format_file = |(path, text): (String, String)| match path.strip_prefix(".bucketlog-kept/") {
        Some(path) => format!(".bucketlog-kept/{}={text}", path.split_once('/').unwrap().1),
        None => format!("{path}={text}"),
    };
    device.read_synced_files().into_iter().map(format_file).collect()
}

fn to_set(texts: &[&str]) -> BTreeSet<String> {
    texts.iter().map(ToString::to_string).collect()
}

#[tokio::test]
async fn edits_removals_and_type_changes_reach_the_other_device() {
    let bucket = TestBucket::new();
    let devices = create_devices(&bucket, &["edited", "removed/file", "directory/file", "file"]).await;
    let [first, second] = &devices;
    first.write_local("sync/edited", "new text");
    fs::remove_dir_all(first.get_path("sync/removed")).unwrap();
    fs::remove_dir_all(second.get_path("sync/directory")).unwrap();
    second.write_local("sync/directory", "now a file");
    fs::remove_file(second.get_path("sync/file")).unwrap();
    second.write_local("sync/file/child", "now a directory");
    assert_eq!(converge_devices(&devices).await, to_set(&["new text", "now a file", "now a directory"]));
    assert!(!second.get_path("sync/removed").exists());
    assert!(first.vault.list_history(&parse_path("removed/file")).await.unwrap()[0].1.node().is_some());

    first.vault.delete_tree(&parse_path("edited")).await.unwrap();
    let entry_count = bucket.entries.lock().len();
    converge_devices(&devices).await;
    assert_eq!(
        list_files(first),
        [".bucketlog-kept/edited=new text", "directory=now a file", "file/child=now a directory"]
    );
    assert_eq!(bucket.entries.lock().len(), entry_count);
}

#[tokio::test]
async fn concurrent_changes_keep_every_edit() {
    let devices = create_devices(&TestBucket::new(), &["both", "edited-or-removed", "directory/old", "same"]).await;
    let [first, second] = &devices;
    for (device, name) in [(first, "first"), (second, "second")] {
        device.write_local("sync/both", format!("{name} edit"));
        device.write_local("sync/same", "equal edit");
    }
    fs::remove_file(first.get_path("sync/edited-or-removed")).unwrap();
    second.write_local("sync/edited-or-removed", "surviving edit");
    fs::remove_dir_all(first.get_path("sync/directory")).unwrap();
    second.write_local("sync/directory/new", "new child");
    first.write_local("sync/type/child", "child");
    second.write_local("sync/type", "file");
    let expected = ["first edit", "second edit", "equal edit", "surviving edit", "new child", "child", "file"];
    assert_eq!(converge_devices(&devices).await, to_set(&expected));
    assert_eq!(first.read_synced_files().len(), expected.len());
}

#[tokio::test]
async fn edit_during_a_pass_is_not_overwritten() {
    let devices = create_devices(&TestBucket::new(), &["note", "removed", "other"]).await;
    let [first, second] = &devices;
    first.write_local("sync/note", "remote edit");
    fs::remove_file(first.get_path("sync/removed")).unwrap();
    first.sync_root().await;
    second.write_local("sync/other", "delays the pass");
    second.log.pause_after(0);
    let edit_files = async {
        second.log.wait_until_paused().await;
        second.write_local("sync/note", "late local edit");
        second.write_local("sync/removed", "late edit of a removed file");
        second.log.resume();
    };
    tokio::join!(second.sync_root(), edit_files);
    let expected = ["remote edit", "late local edit", "late edit of a removed file", "delays the pass"];
    assert_eq!(converge_devices(&devices).await, to_set(&expected));
}

/// Joplin issue 5738.
#[tokio::test]
async fn wrong_clocks_cause_no_conflict_and_change_no_order() {
    let devices = create_devices(&TestBucket::new(), &["note"]).await;
    let hour = Duration::from_secs(3600);
    let times = [SystemTime::now() + hour, SystemTime::now() - hour];
    for index in 0..4 {
        let (device, text) = (&devices[index % 2], format!("edit {index}"));
        device.write_local("sync/note", &text);
        File::open(device.get_path("sync/note")).unwrap().set_modified(times[index % 2]).unwrap();
        assert_eq!(converge_devices(&devices).await, to_set(&[&text]));
    }
}

/// Joplin issue 661.
#[tokio::test]
async fn replaced_directory_or_empty_bucket_causes_no_removal() {
    let bucket = TestBucket::new();
    let devices = create_devices(&bucket, &["a", "b"]).await;
    fs::remove_dir_all(devices[0].get_path("sync")).unwrap();
    assert_eq!(converge_devices(&devices).await, to_set(&["a", "b"]));

    // An unmounted disk leaves another directory of the same name.
    fs::rename(devices[0].get_path("sync"), devices[0].get_path("unmounted")).unwrap();
    devices[0].write_local("sync/stray", "stray");
    assert_eq!(converge_devices(&devices).await, to_set(&["a", "b", "stray"]));

    let [device, _] = devices;
    bucket.entries.lock().clear();
    fs::remove_dir_all(bucket.get_cache_directory(&device)).unwrap();
    let device = bucket.reopen_device(device).await;
    assert_eq!(device.sync_root().await.removed_locally, []);
    assert_eq!(device.read_synced_files().len(), 3);
}

#[tokio::test]
async fn stale_copy_is_updated_without_a_conflict() {
    let bucket = TestBucket::new();
    let [first, _] = create_devices(&bucket, &["note"]).await;
    let late = bucket.open_device().await;
    late.get_path_as("/", "sync").await;
    first.write_local("sync/note", "newer");
    assert_eq!(converge_devices(&[first, late]).await, to_set(&["newer"]));
}
