//! A directory that takes its bases from another state takes only those that describe it.

mod random;

use bucketlog_proof::Policy;
use bucketlog_vault::Keys;
use itertools::iproduct;

use crate::support::{Device, TestBucket, parse_path};

const NOTES: &str = "home/notes";
/// The targets of `sync` and then of `put`, after which the put state has the bases of [`NOTES`].
const SETUPS: [(Option<&str>, &str); 3] = [(Some(NOTES), "home"), (None, "home"), (None, NOTES)];

async fn create_device((sync_target, put_target): (Option<&str>, &str)) -> Device {
    let device = TestBucket::new().open_device().await;
    device.run_script("mkdir -p home/notes; echo old | tee home/notes/{plan,secret}; echo new | tee plan scan");
    if let Some(target) = sync_target {
        device.sync_path(target).await;
    }
    device.write_local("home/notes/secret", "edited");
    device.put_path(put_target).await;
    device
}

#[tokio::test]
async fn sync_keeps_what_put_has_stored_from_other_sources() {
    for setup in SETUPS {
        let device = create_device(setup).await;
        device.put_path_as("plan", NOTES).await;
        device.put_path_as("scan", NOTES).await;
        device.run_script("rm home/notes/secret");
        device.sync_path(NOTES).await;
        assert_eq!(device.read_remote_files().await, ["home/notes/plan=new", "home/notes/scan=new"], "{setup:?}");
    }
}

#[tokio::test]
async fn sync_after_a_put_does_not_upload_what_rm_has_deleted() {
    let cases = SETUPS.map(|setup| (setup, "home/notes/secret")).into_iter();
    for (setup, path) in cases.chain([(SETUPS[0], NOTES), (SETUPS[0], "home")]) {
        let device = create_device(setup).await;
        device.vault.delete_tree(&parse_path(path)).await.unwrap();
        for _ in 0..2 {
            assert_eq!(device.sync_path(NOTES).await.uploaded, [], "{setup:?}, {path}");
        }
    }
}

#[tokio::test]
async fn moved_nested_target_keeps_a_file_that_was_restored_to_its_old_path() {
    let device = TestBucket::new().open_device().await;
    device.write_local("home/notes/plan", "text");
    device.sync_path("home").await;
    device.sync_path(NOTES).await;
    device.run_script("mv home/notes moved");
    device.vault.write_file(&parse_path("home/notes/scan"), "scan", None).await.unwrap();
    device.get_path_as("home/notes/scan", "home/notes/scan").await;
    device.run_script("rm moved/plan");
    device.vault.sync_directory(&device.get_path("moved"), &parse_path(NOTES)).await.unwrap();
    assert_eq!(device.read_remote_files().await, ["home/notes/scan=scan"]);
}

#[tokio::test]
async fn rebuilt_source_replaces_the_old_one_after_a_get_of_one_file() {
    let device = TestBucket::new().open_device().await;
    let build_script = "mkdir site; echo 1 | tee site/{logo,page}";
    for script in [build_script, "echo 2 | tee site/{page,obsolete}", &format!("mv site old; {build_script}")] {
        device.run_script(script);
        device.put_path("site").await;
        device.get_path_as("site/logo", "site/logo").await;
    }
    assert_eq!(device.read_remote_files().await, ["site/logo=1", "site/page=1"]);
}

#[tokio::test]
async fn first_put_to_the_bucket_of_another_owner_removes_nothing() {
    let (device, other_bucket) = (TestBucket::new().open_device().await, TestBucket::new());
    for device in [&device, &other_bucket.open_device().await] {
        device.run_script("mkdir photos camera; echo wedding > photos/wedding; echo new > camera/new");
        device.put_path("photos").await;
    }
    assert_eq!(other_bucket.reopen_device(device).await.put_path_as("camera", "photos").await.removed_count, 0);
}

#[tokio::test]
async fn deleted_file_whose_name_is_reused_is_not_uploaded_as_a_conflict_copy() {
    for (setup, is_put) in SETUPS.into_iter().flat_map(|setup| [(setup, false), (setup, true)]) {
        let (device, path) = (create_device(setup).await, "home/notes/secret");
        device.vault.delete_tree(&parse_path(path)).await.unwrap();
        match is_put {
            true => drop(device.put_path_as("scan", path).await),
            false => drop(device.vault.write_file(&parse_path(path), "new", None).await.unwrap()),
        }
        let report = device.sync_path(NOTES).await;
        assert_eq!((report.uploaded.len(), report.kept.len()), (0, 1), "{setup:?}, is_put {is_put}");
    }
}

#[tokio::test]
async fn first_sync_does_not_upload_a_deleted_source_of_put() {
    for path in [NOTES, "home/notes/secret"] {
        let device = create_device((None, path)).await;
        device.vault.delete_tree(&parse_path(path)).await.unwrap();
        assert!(!device.sync_path("home").await.uploaded.contains(&parse_path("home/notes/secret")), "{path}");
    }
}

#[tokio::test]
async fn put_state_of_version_2_survives_the_use_of_another_owners_bucket() {
    // Only the bucket's cache of release 0.2 confirms the bases.
    for (has_cache, expected_count) in [(true, 1), (false, 0)] {
        let bucket = TestBucket::new();
        let device = bucket.open_device().await;
        device.run_script("mkdir notes; echo text | tee notes/{plan,deleted} other");
        device.put_path("notes").await;
        device.run_script("rm notes/deleted; cd profile/trees; rm put.last*; mv put.v3* put.v2");
        if has_cache {
            device.run_script(&format!("mkdir profile/cache-{:.16}", bucket.get_access().bucket()));
        }
        let device = TestBucket::new().reopen_device(device).await;
        device.put_path("other").await;
        assert_eq!(bucket.reopen_device(device).await.put_path("notes").await.removed_count, expected_count);
    }
}

#[tokio::test]
async fn command_inside_a_deleted_tree_does_not_make_sync_upload_the_rest() {
    for (setup, root, has_get) in iproduct!(SETUPS, [NOTES, "home"], [false, true]) {
        let device = create_device(setup).await;
        device.vault.delete_tree(&parse_path(root)).await.unwrap();
        device.put_path("home/notes/plan").await;
        if has_get {
            device.get_path_as(NOTES, NOTES).await;
        }
        device.sync_path(NOTES).await;
        assert_eq!(device.read_remote_files().await, ["home/notes/plan=old"], "{setup:?}, {root}, has_get {has_get}");
    }
}

#[tokio::test]
async fn first_sync_does_not_upload_a_source_of_put_whose_parent_was_deleted() {
    let device = create_device((None, "home/notes/secret")).await;
    device.vault.delete_tree(&parse_path(NOTES)).await.unwrap();
    device.sync_path("home").await;
    assert_eq!(device.read_remote_files().await, ["home/notes/plan=old"]);
}

#[tokio::test]
async fn sync_does_not_upload_a_deleted_file_with_a_new_time() {
    for setup in SETUPS {
        let device = create_device(setup).await;
        device.run_script("touch -d @100 home/notes/secret");
        device.vault.delete_tree(&parse_path("home/notes/secret")).await.unwrap();
        for _ in 0..2 {
            assert_eq!(device.sync_path(NOTES).await.uploaded, [], "{setup:?}");
        }
    }
}

#[tokio::test]
async fn file_that_is_moved_back_is_uploaded_if_a_put_has_followed_rm() {
    for target in ["home", NOTES] {
        let device = create_device((None, "home")).await;
        device.vault.delete_tree(&parse_path("home")).await.unwrap();
        for script in ["true", "mv home/notes/secret ."] {
            device.run_script(script);
            device.put_path(target).await;
        }
        device.run_script("mv secret home/notes");
        assert_eq!(device.sync_path(NOTES).await.uploaded, [parse_path("home/notes/secret")], "{target}");
    }
}

#[tokio::test]
async fn version_that_is_restored_into_a_removed_tree_is_uploaded() {
    let (device, path) = (create_device((None, "home")).await, parse_path("home/notes/plan"));
    let version = device.vault.list_history(&path).await.unwrap()[0].1.number;
    device.vault.remove_tree(&parse_path(NOTES)).await.unwrap();
    device.run_script("rm home/notes/plan");
    device.vault.get_tree(&path, &device.get_path("home/notes/plan"), Some(version)).await.unwrap();
    device.sync_path("home").await;
    assert_eq!(device.read_remote_files().await, ["home/notes/plan=old"]);
}

#[tokio::test]
async fn first_sync_does_not_download_a_deleted_target_of_get() {
    let device = create_device((None, NOTES)).await;
    for name in ["plan", "secret"] {
        device.get_path_as(&format!("{NOTES}/{name}"), &format!("copy/{name}")).await;
    }
    device.run_script("rm copy/secret");
    let report = device.vault.sync_directory(&device.get_path("copy"), &parse_path(NOTES)).await.unwrap();
    assert_eq!((report.downloaded, report.removed_remotely), (vec![], vec![parse_path("home/notes/secret")]));
}

#[tokio::test]
async fn first_sync_does_not_download_a_deleted_source_of_put() {
    let device = create_device((None, "home/notes/secret")).await;
    device.run_script("rm home/notes/secret");
    assert_eq!(device.sync_path(NOTES).await.removed_remotely, [parse_path("home/notes/secret")]);
}

#[tokio::test]
async fn get_makes_no_conflict_copy_of_a_deleted_file_whose_name_is_reused() {
    for setup in SETUPS {
        let (device, path) = (create_device(setup).await, parse_path("home/notes/secret"));
        device.vault.delete_tree(&path).await.unwrap();
        device.vault.write_file(&path, "new", None).await.unwrap();
        device.get_path_as(NOTES, NOTES).await;
        assert_eq!(device.sync_path(NOTES).await.uploaded, [], "{setup:?}");
    }
}

#[tokio::test]
async fn enclosing_get_and_sync_do_not_upload_a_file_that_rm_has_deleted() {
    for has_state in [true, false] {
        let device = TestBucket::new().open_device().await;
        device.run_script("mkdir -p home/notes/work; echo text | tee home/notes/work/{plan,secret}");
        device.sync_path("home/notes/work").await;
        device.vault.delete_tree(&parse_path("home/notes/work/secret")).await.unwrap();
        device.run_script(if has_state { "touch -d @100 home/notes/work/secret" } else { "rm -r profile/trees" });
        device.get_path_as(NOTES, NOTES).await;
        device.sync_path("home").await;
        assert_eq!(device.read_remote_files().await, ["home/notes/work/plan=text"], "has_state {has_state}");
    }
}

#[tokio::test]
async fn put_takes_the_bases_of_a_nested_target_after_a_put_from_another_source() {
    let device = create_device(SETUPS[0]).await;
    device.write_local("home/notes/secret", "synchronized");
    device.sync_path(NOTES).await;
    device.put_path_as("plan", NOTES).await;
    device.run_script("rm home/notes/secret");
    assert_eq!(device.put_path("home").await.removed_count, 1);
}

#[tokio::test]
async fn other_source_keeps_its_bases_until_a_nested_target_has_downloaded_its_file() {
    let device = create_device(SETUPS[0]).await;
    device.sync_path(NOTES).await;
    for text in ["first", "second"] {
        device.write_local("scan", text);
        assert_eq!(device.put_path_as("scan", NOTES).await.conflicts, []);
        assert_eq!(device.put_path("home").await.removed_count, 0);
    }
    device.sync_path(NOTES).await;
    device.run_script("rm home/notes/scan");
    assert_eq!(device.put_path("home").await.removed_count, 1);
}

#[tokio::test]
async fn deleted_target_of_get_causes_no_removal_in_a_put_or_after_an_import() {
    for has_import in [false, true] {
        let bucket = TestBucket::new();
        let mut device = bucket.open_device().await;
        device.vault.write_file(&parse_path("notes/passport"), "scan", None).await.unwrap();
        device.get_path_as("notes/passport", "notes/passport").await;
        device.run_script("rm notes/passport; echo text > notes/letter");
        if has_import {
            device = bucket.copy_bucket().reopen_device(device).await;
            device.sync_path("notes").await;
        }
        device.put_path("notes").await;
        assert_eq!(device.read_remote_files().await, ["notes/letter=text", "notes/passport=scan"], "{has_import}");
    }
}

#[tokio::test]
async fn put_state_of_version_2_serves_a_guest_only_in_a_bucket_that_version_2_has_used() {
    for (is_upgraded, has_cache) in iproduct!([true, false], [false, true]) {
        let (bucket, other_bucket) = (TestBucket::new(), TestBucket::new());
        let writers = [Keys::derive(&bucket.phrase).signing_key().public_key()].into();
        other_bucket.set_policy(&Policy { writers, ..Policy::default() });
        let device = bucket.open_device().await;
        for device in [&device, &other_bucket.open_device().await] {
            device.run_script("mkdir photos camera; echo wedding > photos/wedding; echo new > camera/new");
            device.put_path("photos").await;
        }
        device.run_script("cd profile/trees; rm put.last*; mv put.v3* put.v2");
        if is_upgraded {
            device.put_path("photos").await;
        }
        if has_cache {
            device.run_script(&format!("mkdir profile/cache-{:.16}", other_bucket.get_access().bucket()));
        }
        let guest = other_bucket.open_device_with(&bucket.phrase, device.home).await;
        let removed_count = guest.put_path_as("camera", "photos").await.removed_count;
        assert_eq!(removed_count, usize::from(has_cache), "is_upgraded {is_upgraded}");
    }
}

#[tokio::test]
async fn nested_target_that_returns_after_its_removal_is_stored_again() {
    let commands = [(true, "home"), (false, "home"), (false, NOTES)];
    for (target, removal, last) in itertools::iproduct!([NOTES, "home/notes/plan"], &commands[..2], &commands) {
        let device = TestBucket::new().open_device().await;
        let run_command = async |&(is_put, path): &(bool, &str)| match is_put {
            true => drop(device.put_path(path).await),
            false => drop(device.sync_path(path).await),
        };
        ["home/notes/other", "home/notes/plan", "home/other"]
            .into_iter()
            .for_each(|name| device.write_local(name, "text"));
        device.put_path("home").await;
        let expected = device.read_remote_files().await;
        device.get_path_as(target, target).await;
        device.run_script(&format!("mv {target} trash"));
        run_command(removal).await;
        assert_ne!(device.read_remote_files().await, expected, "{target} {removal:?}");
        device.run_script(&format!("mv trash {target}"));
        run_command(last).await;
        assert_eq!(device.read_remote_files().await, expected, "{target} {removal:?} {last:?}");
    }
}

#[tokio::test]
async fn deleted_nested_target_is_removed_with_the_files_that_it_has_stored() {
    for (setup, nested, is_put) in iproduct!(&SETUPS[..2], [NOTES, "home/new"], [false, true]) {
        let device = create_device(*setup).await;
        device.write_local("home/kept", "text");
        for name in ["plan", "added"] {
            device.write_local(&format!("{nested}/{name}"), "nested edit");
            device.sync_path(nested).await;
        }
        device.vault.write_file(&parse_path(&format!("{nested}/unseen")), "text", None).await.unwrap();
        device.run_script(&format!("rm -r {nested}"));
        match is_put {
            true => drop(device.put_path("home").await),
            false => drop(device.sync_path("home").await),
        }
        let mut files = device.read_remote_files().await;
        files.retain(|file| file.starts_with(nested));
        assert_eq!(files, [format!("{nested}/unseen=text")], "{setup:?}, {nested}, is_put {is_put}");
    }
}

#[tokio::test]
async fn deleted_download_into_a_source_of_put_causes_no_removal() {
    let device = create_device((None, "home")).await;
    device.vault.write_file(&parse_path("home/scans/passport"), "scan", None).await.unwrap();
    device.get_path_as("home/scans", "home/scans").await;
    device.run_script("rm -r home/scans");
    assert_eq!(device.put_path("home").await.removed_count, 0);
}

/// Stores the enclosing source, and then runs a nested `sync` whose commit is saved after it has failed.
async fn interrupt_nested_pass(bucket: &TestBucket) -> Device {
    let device = bucket.open_device().await;
    device.run_script("mkdir -p home/notes; echo old | tee home/kept home/notes/plan");
    device.put_path("home").await;
    device.write_local("home/notes/plan", "edit");
    device.log.fail_after(0);
    device.vault.sync_directory(&device.get_path(NOTES), &parse_path(NOTES)).await.unwrap_err();
    device.log.save_failed_blobs();
    device.log.resume();
    device
}

#[tokio::test]
async fn deleted_target_of_an_interrupted_nested_pass_is_removed() {
    for is_import in [false, true] {
        let bucket = TestBucket::new();
        let device = interrupt_nested_pass(&bucket).await;
        device.run_script("rm -r home/notes");
        let device = if is_import { bucket.copy_bucket() } else { bucket }.reopen_device(device).await;
        device.sync_path("home").await;
        assert_eq!(device.read_remote_files().await, ["home/kept=old"], "is_import {is_import}");
    }
}

#[tokio::test]
async fn download_into_the_moved_target_of_an_interrupted_nested_pass_is_not_removed() {
    let device = interrupt_nested_pass(&TestBucket::new()).await;
    device.run_script("mv home/notes moved");
    device.vault.write_file(&parse_path("home/notes/scan"), "scan", None).await.unwrap();
    device.vault.sync_directory(&device.get_path("moved"), &parse_path(NOTES)).await.unwrap();
    device.put_path("home").await;
    assert_eq!(device.read_remote("home/notes/scan").await, b"scan");
}
