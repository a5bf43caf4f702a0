//! A directory that returns to an earlier bucket does not take its downloads from another one for edits.

use bucketlog_proof::NetworkId;
use bucketlog_vault::files::{EntryLog, SkipReason, Skipped, SyncReport};
use itertools::iproduct;

use crate::support::{Device, TestBucket, parse_path};

async fn create_devices(bucket: &TestBucket) -> (Device, Device) {
    let (laptop, desktop) = (bucket.open_device().await, bucket.open_device().await);
    laptop.write_at("notes/plan", "first", 1000);
    laptop.sync_path("notes").await;
    desktop.sync_path("notes").await;
    (laptop, desktop)
}

async fn sync_with(bucket: &TestBucket, device: Device) -> Device {
    let device = bucket.reopen_device(device).await;
    device.sync_path("notes").await;
    device.sync_path("notes").await;
    device
}

#[tokio::test]
async fn download_from_an_undone_import_takes_the_name_only_without_a_later_edit() {
    for has_later_edit in [false, true] {
        let bucket = TestBucket::new();
        let (laptop, desktop) = create_devices(&bucket).await;
        let import = bucket.copy_bucket();
        laptop.write_at("notes/plan", "second", 2000);
        let (laptop, desktop) = (sync_with(&import, laptop).await, sync_with(&import, desktop).await);
        let mut expected = vec!["notes/plan=second"];
        if has_later_edit {
            laptop.write_at("notes/plan", "third", 3000);
            sync_with(&bucket, laptop).await;
            expected = vec!["notes/plan=third", "notes/plan (conflict local)=second"];
        }
        assert_eq!(sync_with(&bucket, desktop).await.read_remote_files().await, expected);
    }
}

#[tokio::test]
async fn download_from_an_undone_rollback_does_not_undo_rm() {
    let bucket = TestBucket::new();
    let (laptop, desktop) = create_devices(&bucket).await;
    laptop.write_local("notes/tax/secret", "secret");
    laptop.sync_path("notes").await;
    let import = bucket.copy_bucket();
    laptop.vault.delete_tree(&parse_path("notes/tax")).await.unwrap();
    let desktop = sync_with(&import, sync_with(&bucket, desktop).await).await;
    assert!(desktop.get_path("notes/tax/secret").exists());
    assert_eq!(sync_with(&bucket, desktop).await.list_remote().await, ["notes", "notes/plan"]);
}

#[tokio::test]
async fn idle_device_whose_first_upload_after_a_rollback_fails_displaces_no_edit() {
    let bucket = TestBucket::new();
    let (laptop, desktop) = create_devices(&bucket).await;
    let import = bucket.copy_bucket();
    laptop.write_at("notes/plan", "second", 2000);
    let (laptop, desktop) = (sync_with(&bucket, laptop).await, sync_with(&bucket, desktop).await);
    let desktop = import.reopen_device(desktop).await;
    desktop.log.control.send_modify(|control| control.quota_bytes = Some(0));
    desktop.vault.sync_directory(&desktop.get_path("notes"), &parse_path("notes")).await.unwrap_err();
    laptop.write_at("notes/plan", "third", 3000);
    sync_with(&import, laptop).await;
    assert_eq!(sync_with(&import, desktop).await.read_remote("notes/plan").await, b"third");
}

#[tokio::test]
async fn removal_by_a_pass_with_another_bucket_is_no_deletion_by_the_user() {
    let bucket = TestBucket::new();
    let (laptop, mut desktop) = create_devices(&bucket).await;
    let import = bucket.copy_bucket();
    laptop.vault.delete_tree(&parse_path("notes/plan")).await.unwrap();
    for bucket in [&bucket, &import, &bucket, &import] {
        desktop = sync_with(bucket, desktop).await;
    }
    assert_eq!(desktop.read_remote_files().await, ["notes/plan=first"]);
    assert!(desktop.get_path("notes/plan").exists());
}

#[tokio::test]
async fn touched_download_from_an_undone_import_displaces_no_edit() {
    let bucket = TestBucket::new();
    let (laptop, desktop) = create_devices(&bucket).await;
    let import = bucket.copy_bucket();
    laptop.write_at("notes/plan", "second", 2000);
    let (laptop, desktop) = (sync_with(&import, laptop).await, sync_with(&import, desktop).await);
    desktop.write_at("notes/plan", "second", 2500);
    laptop.write_at("notes/plan", "third", 3000);
    sync_with(&bucket, laptop).await;
    assert_eq!(sync_with(&bucket, desktop).await.read_remote("notes/plan").await, b"third");
}

#[tokio::test]
async fn edit_that_equals_an_outdated_download_of_another_bucket_is_stored() {
    let bucket = TestBucket::new();
    let (_laptop, mut desktop) = create_devices(&bucket).await;
    let backup = bucket.copy_bucket();
    desktop.write_local("notes/other", "text");
    for (text, time_s) in [("second", 2000), ("first", 3000)] {
        desktop.write_at("notes/plan", text, time_s);
        desktop = backup.reopen_device(desktop).await;
        desktop.put_path("notes/other").await;
        desktop = sync_with(&bucket, desktop).await;
    }
    assert_eq!(desktop.read_remote_files().await, ["notes/other=text", "notes/plan=first"]);
}

#[tokio::test]
async fn file_that_the_first_pass_after_a_rollback_skips_displaces_no_edit() {
    let bucket = TestBucket::new();
    let (laptop, desktop) = create_devices(&bucket).await;
    let import = bucket.copy_bucket();
    laptop.write_at("notes/plan", "second", 2000);
    let (laptop, desktop) = (sync_with(&bucket, laptop).await, sync_with(&bucket, desktop).await);
    desktop.write_at(".bucketlogignore", "plan", 1000);
    let desktop = sync_with(&import, desktop).await;
    desktop.write_at(".bucketlogignore", "", 2000);
    laptop.write_at("notes/plan", "third", 3000);
    sync_with(&import, laptop).await;
    assert_eq!(sync_with(&import, desktop).await.read_remote("notes/plan").await, b"third");
}

#[tokio::test]
async fn upload_to_an_undone_import_displaces_no_later_edit() {
    for (path, is_upload_repeated) in [("notes/plan", true), ("notes/plan", false), ("notes/new", false)] {
        let bucket = TestBucket::new();
        let (laptop, desktop) = create_devices(&bucket).await;
        let import = bucket.copy_bucket();
        desktop.write_at(path, "second", 2000);
        let (desktop, mut laptop) = (sync_with(&import, desktop).await, sync_with(&import, laptop).await);
        let mut expected = vec![format!("{path}=third")];
        match is_upload_repeated {
            true => laptop = sync_with(&bucket, laptop).await,
            false => expected.push(format!("{path} (conflict local)=second")),
        }
        laptop.write_at(path, "third", 3000);
        sync_with(&bucket, laptop).await;
        let mut files = sync_with(&bucket, desktop).await.read_remote_files().await;
        files.retain(|file| file.starts_with(path));
        assert_eq!(files, expected);
    }
}

#[tokio::test]
async fn upload_to_an_undone_import_displaces_an_earlier_edit() {
    let bucket = TestBucket::new();
    let (laptop, desktop) = create_devices(&bucket).await;
    let import = bucket.copy_bucket();
    laptop.write_at("notes/plan", "second", 2000);
    sync_with(&bucket, laptop).await;
    desktop.write_at("notes/plan", "third", 3000);
    let files = sync_with(&bucket, sync_with(&import, desktop).await).await.read_remote_files().await;
    assert!(matches!(&files[..], [file, copy] if file == "notes/plan=third" && copy.ends_with("=second")), "{files:?}");
}

#[tokio::test]
async fn file_that_is_touched_after_a_later_edit_does_not_displace_it() {
    for (is_upload, is_rollback) in [(false, false), (true, false), (false, true), (true, true)] {
        let bucket = TestBucket::new();
        let (laptop, desktop) = create_devices(&bucket).await;
        let import = bucket.copy_bucket();
        let (previous, current) = if is_rollback { (&bucket, &import) } else { (&import, &bucket) };
        laptop.write_at("notes/plan", "second", 2000);
        let (laptop, desktop) = (sync_with(previous, laptop).await, sync_with(previous, desktop).await);
        let (idle, editor) = if is_upload { (laptop, desktop) } else { (desktop, laptop) };
        editor.write_at("notes/plan", "third", 3000);
        sync_with(current, editor).await;
        // A change time can lag behind the clock.
        tokio::time::sleep(std::time::Duration::from_millis(20)).await;
        idle.run_script("touch notes/plan");
        assert_eq!(
            sync_with(current, idle).await.read_remote("notes/plan").await,
            b"third",
            "{is_upload} {is_rollback}"
        );
    }
}

/// Returns two more buckets of the owner of `bucket`, which are no imports: one on its network and one on another.
fn create_unrelated_buckets(bucket: &TestBucket) -> [TestBucket; 2] {
    let create_bucket = || TestBucket { entries: Default::default(), ..bucket.copy_bucket() };
    [create_bucket(), TestBucket { network: NetworkId([2; 32]), bucket_index: 0, ..create_bucket() }]
}

#[tokio::test]
async fn first_use_of_an_unrelated_bucket_removes_nothing() {
    let bucket = TestBucket::new();
    let store_notes = async |bucket: &TestBucket| {
        let device = bucket.open_device().await;
        device.run_script("mkdir notes photos; echo text | tee {notes,photos}/{kept,deleted}");
        device.put_path("photos").await;
        device.sync_path("notes").await;
        device
    };
    for other in create_unrelated_buckets(&bucket) {
        let expected = store_notes(&other).await.read_remote_files().await;
        let device = store_notes(&bucket).await;
        device.run_script("rm {notes,photos}/deleted");
        let device = sync_with(&other, device).await;
        device.put_path("photos").await;
        assert_eq!(device.read_remote_files().await, expected);
    }
}

#[tokio::test]
async fn import_takes_the_bases_of_its_source_after_a_use_of_an_unrelated_bucket() {
    let bucket = TestBucket::new();
    let (laptop, _desktop) = create_devices(&bucket).await;
    let [_, other] = create_unrelated_buckets(&bucket);
    let laptop = sync_with(&other, laptop).await;
    laptop.run_script("rm notes/plan");
    assert_eq!(sync_with(&bucket.copy_bucket(), laptop).await.list_remote().await, ["notes"]);
}

/// Why a profile cannot tell whether one log is an import of another.
#[derive(Clone, Copy, Debug)]
enum UnknownLineage {
    DeletedFirstBlob,
    /// An application has started both logs with the same bytes.
    EqualFirstBlob,
    /// The earlier log was last used with that release.
    Release03,
    Release02,
}

/// Returns a new bucket of the owner of `owner_bucket`, and a device that has stored `notes` and `photos` there.
async fn fill_bucket(owner_bucket: &TestBucket, bucket_index: u32, cause: UnknownLineage) -> (TestBucket, Device) {
    let bucket = TestBucket { entries: Default::default(), bucket_index, ..owner_bucket.copy_bucket() };
    let device = bucket.open_device().await;
    if let UnknownLineage::DeletedFirstBlob = cause {
        let sequence = device.log.append_blob("event".into()).await.unwrap();
        device.log.delete_entries(Vec::from_iter(Some(sequence..sequence + 1))).await.unwrap();
    }
    if let UnknownLineage::EqualFirstBlob = cause {
        device.log.append_blob("event".into()).await.unwrap();
    }
    device.run_script("mkdir -p {notes,photos}/tax; echo text | tee {notes,photos}/{edited,late,tax/deleted}");
    device.run_script(&format!("touch -d @{bucket_index}000 notes/*"));
    device.put_path("photos").await;
    device.sync_path("notes").await;
    device.run_script(match cause {
        UnknownLineage::DeletedFirstBlob | UnknownLineage::EqualFirstBlob => "true",
        UnknownLineage::Release03 => "rm -r profile/trees/lineages",
        UnknownLineage::Release02 => {
            "cd profile/trees; rm -r lineages *.last-*; for name in *.v3-*; do mv $name ${name%.*}.v2; done"
        }
    });
    (bucket, device)
}

const UNKNOWN_LINEAGES: [UnknownLineage; 4] = [
    UnknownLineage::EqualFirstBlob,
    UnknownLineage::DeletedFirstBlob,
    UnknownLineage::Release03,
    UnknownLineage::Release02,
];

#[tokio::test]
async fn deletion_before_the_first_use_of_a_possible_import_removes_nothing() {
    for (cause, is_import, has_nested_pass) in iproduct!(UNKNOWN_LINEAGES, [false, true], [false, true]) {
        let (bucket, device) = fill_bucket(&TestBucket::new(), 1, cause).await;
        let other = if is_import { bucket.copy_bucket() } else { fill_bucket(&bucket, 2, cause).await.0 };
        device.run_script("rm -r {notes,photos}/tax; echo edit | tee {notes,photos}/edited");
        let device = other.reopen_device(device).await;
        if has_nested_pass {
            device.put_path("notes/late").await;
            device.put_path("photos/late").await;
        }
        for script in ["true", "rm {notes,photos}/late"] {
            device.run_script(script);
            device.put_path("photos").await;
            let skipped = device.sync_path("notes").await.skipped;
            let expected = Skipped { path: device.get_path("notes/tax"), reason: SkipReason::MissingFromCopy };
            assert_eq!(skipped, [expected], "{cause:?}, is_import {is_import}");
        }
        let expected = ["notes/edited=edit", "notes/tax/deleted=text", "photos/edited=edit", "photos/tax/deleted=text"];
        assert_eq!(device.read_remote_files().await, expected, "{cause:?}, is_import {is_import}");
        match is_import {
            true => drop(device.vault.remove_tree(&parse_path("notes/tax")).await.unwrap()),
            false => drop(device.get_path_as("notes/tax", "notes/tax").await),
        }
        assert_eq!(device.sync_path("notes").await, SyncReport::default());
    }
}

#[tokio::test]
async fn removal_in_a_possible_import_applies_only_to_a_file_with_the_time_of_its_version() {
    for (cause, is_import) in iproduct!(UNKNOWN_LINEAGES, [false, true]) {
        let (bucket, device) = fill_bucket(&TestBucket::new(), 1, cause).await;
        let other = if is_import { bucket.copy_bucket() } else { fill_bucket(&bucket, 2, cause).await.0 };
        other.open_device().await.vault.remove_tree(&parse_path("notes/late")).await.unwrap();
        let device = sync_with(&other, device).await;
        assert_eq!(device.get_path("notes/late").exists(), !is_import, "{cause:?}");
    }
}

#[tokio::test]
async fn failed_read_of_the_first_blob_is_repeated() {
    let bucket = TestBucket::new();
    create_devices(&bucket).await;
    let device = bucket.open_device().await;
    device.vault.refresh().await.unwrap();
    std::fs::remove_dir_all(bucket.get_cache_directory(&device)).unwrap();
    device.log.control.send_modify(|control| control.unreadable_entry = Some(0));
    device.sync_path("notes").await;
    device.log.resume();
    device.sync_path("notes").await;
    device.run_script("rm notes/plan");
    assert_eq!(sync_with(&bucket.copy_bucket(), device).await.list_remote().await, ["notes"]);
}
