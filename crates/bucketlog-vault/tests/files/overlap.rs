//! A command that overlaps another one of its profile does not undo that one's changes.

use std::fs::{self, File};

use bucketlog_vault::files::GarbageOptions;

use crate::queue::open_process;
use crate::support::{Device, TestBucket, generate_bytes, parse_path};

/// Runs `first` after `second` has refreshed the catalog of `process`, and before it has opened its state.
async fn overlap_commands(process: &Device, first: impl Future, second: impl Future) {
    process.log.control.send_modify(|control| (control.holds_heads, control.request_count) = (true, 0));
    let run_first = async {
        process.log.control.subscribe().wait_for(|control| control.request_count > 0).await.unwrap();
        first.await;
        process.log.resume();
    };
    tokio::join!(second, run_first);
}

async fn create_processes(bucket: &TestBucket) -> (Device, Device) {
    let device = bucket.open_device().await;
    device.run_script("mkdir notes; echo old | tee notes/{kept,plan}");
    device.sync_path("notes").await;
    (open_process(bucket, bucket, &device, false).await, device)
}

#[tokio::test]
async fn second_sync_does_not_download_what_the_first_has_removed() {
    let (process, device) = create_processes(&TestBucket::new()).await;
    let (local, remote) = (device.get_path("notes"), parse_path("notes"));
    device.run_script("rm notes/plan");
    let second = async { process.vault.sync_directory(&local, &remote).await.unwrap() };
    overlap_commands(&process, device.sync_path("notes"), second).await;
    File::open(local.join("plan")).unwrap_err();
}

#[tokio::test]
async fn get_does_not_revert_what_a_put_has_stored() {
    let (process, device) = create_processes(&TestBucket::new()).await;
    let (local, remote) = (device.get_path("notes"), parse_path("notes"));
    device.write_local("notes/plan", "edit");
    let second = async { process.vault.get_tree(&remote, &local, None).await.unwrap() };
    overlap_commands(&process, device.put_path("notes"), second).await;
    assert_eq!(fs::read(local.join("plan")).unwrap(), b"edit");
}

#[tokio::test]
async fn long_put_does_not_revert_a_later_put_of_one_file() {
    let bucket = TestBucket::new();
    let device = bucket.open_device().await;
    device.write_local("notes/plan", "old");
    device.put_path("notes").await;
    device.write_local("notes/plan", "first");
    device.write_local("notes/video", generate_bytes(100_000));
    let (local, remote) = (device.get_path("notes"), parse_path("notes"));
    let process = open_process(&bucket, &bucket, &device, false).await;
    process.log.pause_after(0);
    let put_file = async {
        process.log.wait_until_paused().await;
        device.write_local("notes/plan", "second");
        device.put_path("notes/plan").await;
        process.log.resume();
    };
    tokio::join!(process.vault.put_tree(&local, &remote), put_file).0.unwrap();
    assert_eq!(device.read_remote("notes/plan").await, b"second");
    assert_eq!(device.list_remote().await, ["notes", "notes/plan", "notes/video"]);
}

#[tokio::test]
async fn read_of_the_current_version_follows_a_replacement_and_a_collection() {
    let (bucket, path) = (TestBucket::new(), parse_path("plan"));
    let (reader, writer) = (bucket.open_device().await, bucket.open_device().await);
    let base = writer.vault.write_file(&path, generate_bytes(100_000), None).await.unwrap().version;
    reader.vault.refresh().await.unwrap();
    let replace_file = async {
        writer.vault.write_file(&path, "new", Some(base)).await.unwrap();
        writer.vault.collect_garbage(&GarbageOptions { keep_count: Some(0), ..Default::default() }).await.unwrap();
    };
    overlap_commands(&reader, replace_file, async { assert_eq!(reader.read_remote("plan").await, b"new") }).await;
}

#[tokio::test]
async fn long_put_does_not_restore_a_file_that_was_deleted_on_both_sides() {
    for (is_synchronized, has_second_put) in [(false, true), (false, false), (true, false)] {
        let bucket = TestBucket::new();
        let device = bucket.open_device().await;
        device.run_script("mkdir -p notes/work; echo old | tee notes/work/{plan,secret}");
        if is_synchronized {
            drop(device.sync_path("notes").await)
        } else {
            drop(device.put_path("notes").await)
        }
        device.write_local("notes/work/secret", "edit");
        device.write_local("notes/video", generate_bytes(100_000));
        let (local, remote) = (device.get_path("notes"), parse_path("notes"));
        let process = open_process(&bucket, &bucket, &device, false).await;
        process.log.pause_after(0);
        let delete_file = async {
            process.log.wait_until_paused().await;
            device.run_script("rm notes/work/secret");
            if has_second_put {
                assert_eq!(device.put_path("notes/work").await.removed_count, 1);
            }
            device.vault.delete_tree(&parse_path("notes/work/secret")).await.unwrap();
            process.log.resume();
        };
        tokio::join!(process.vault.put_tree(&local, &remote), delete_file).0.unwrap();
        let expected = ["notes", "notes/video", "notes/work", "notes/work/plan"];
        assert_eq!(device.list_remote().await, expected, "{is_synchronized}, {has_second_put}");
    }
}

#[tokio::test]
async fn long_put_does_not_remove_a_tree_that_was_moved_back_and_stored() {
    let bucket = TestBucket::new();
    let device = bucket.open_device().await;
    device.write_local("notes/work/plan", "text");
    device.put_path("notes").await;
    device.run_script("mv notes/work .");
    device.write_local("notes/video", generate_bytes(100_000));
    let (local, remote) = (device.get_path("notes"), parse_path("notes"));
    let process = open_process(&bucket, &bucket, &device, false).await;
    process.log.pause_after(0);
    let put_file = async {
        process.log.wait_until_paused().await;
        device.run_script("mv work notes");
        device.put_path("notes/work/plan").await;
        process.log.resume();
    };
    tokio::join!(process.vault.put_tree(&local, &remote), put_file).0.unwrap();
    assert_eq!(device.list_remote().await, ["notes", "notes/video", "notes/work", "notes/work/plan"]);
}
