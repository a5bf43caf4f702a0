//! A path that local or stored rules ignore is neither uploaded, downloaded nor removed.

use bucketlog_vault::files::{SkipReason, SyncReport};

use crate::support::{Device, TestBucket, parse_path};

/// Returns two devices that have synchronized the directory `home`, which `script` creates.
async fn create_devices(bucket: &TestBucket, script: &str) -> [Device; 2] {
    let devices = [bucket.open_device().await, bucket.open_device().await];
    devices[0].run_script(&format!("mkdir home; cd home; {script}"));
    for device in &devices {
        device.sync_path("home").await;
    }
    devices
}

async fn has_stored_secret(device: &Device) -> bool {
    device.read_remote_files().await.iter().any(|file| file.ends_with("=secret"))
}

#[tokio::test]
async fn stored_rule_applies_before_it_is_downloaded() {
    let bucket = TestBucket::new();
    let [laptop, desktop] = create_devices(&bucket, "mkdir videos notes; echo video > videos/old").await;
    laptop.run_script("echo /videos/ > home/.bucketlogignore");
    laptop.sync_path("home").await;
    assert_eq!(
        bucket.open_device().await.sync_path("home").await.downloaded,
        ["home/.bucketlogignore", "home/notes"].map(parse_path)
    );
    laptop.vault.delete_tree(&parse_path("home/videos")).await.unwrap();
    desktop.write_local("home/videos/new", "secret");
    desktop.put_path("home").await;
    assert_eq!(desktop.sync_path("home").await.removed_locally, []);
    assert!(!has_stored_secret(&laptop).await);

    laptop.run_script("rm -r home/videos; echo other > home/.bucketlogignore");
    laptop.sync_path("home").await;
    desktop.sync_path("home").await;
    assert!(has_stored_secret(&laptop).await);
}

#[tokio::test]
async fn rule_that_is_stored_during_an_upload_prevents_the_removal() {
    let [laptop, desktop] = create_devices(&TestBucket::new(), "echo video > video").await;
    desktop.write_local("home/note", "text");
    desktop.log.pause_after(0);
    let ignore_video = async {
        desktop.log.wait_until_paused().await;
        laptop.write_local("home/.bucketlogignore", "video");
        laptop.sync_path("home").await;
        laptop.vault.remove_tree(&parse_path("home/video")).await.unwrap();
        desktop.log.resume();
    };
    assert_eq!(tokio::join!(desktop.sync_path("home"), ignore_video).0.removed_locally, []);
}

#[tokio::test]
async fn ignore_file_of_a_removed_directory_stays_while_it_ignores_something() {
    for script in ["echo .env > .bucketlogignore", "echo .env > .gitignore; ln -s .gitignore .bucketlogignore"] {
        let [first, second] = create_devices(&TestBucket::new(), &format!("mkdir project; cd project; {script}")).await;
        second.write_local("home/project/.env", "secret");
        first.run_script("mv home/project home/renamed");
        first.sync_path("home").await;
        for _ in 0..2 {
            let report = second.sync_path("home").await;
            assert_eq!((report.uploaded, &report.skipped[0].reason), (Vec::new(), &SkipReason::IgnoresLocalPaths));
        }
        second.run_script("rm home/project/.env");
        second.sync_path("home").await;
        assert!(!second.get_path("home/project").exists());
    }
}

#[tokio::test]
async fn rules_of_a_conflict_copy_apply_until_they_are_merged() {
    let [first, second] = create_devices(&TestBucket::new(), "true").await;
    first.run_script("echo .env > home/.bucketlogignore; echo secret > home/.env");
    second.run_script("echo build > home/.bucketlogignore");
    for device in [&first, &second, &first, &first] {
        device.sync_path("home").await;
    }
    assert!(!has_stored_secret(&first).await);
    second.run_script("cd home; cat .bucketlogignore?* >> .bucketlogignore; rm .bucketlogignore?*");
    second.sync_path("home").await;
    assert_eq!(first.sync_path("home").await.removed_locally.len(), 1);
    assert_eq!(first.sync_path("home").await, SyncReport::default());
}

#[tokio::test]
async fn rules_of_an_enclosing_directory_apply() {
    let script =
        "mkdir project; echo /project/.env > .bucketlogignore; echo secret > project/.env; echo text > project/main";
    let [device, _] = create_devices(&TestBucket::new(), script).await;
    device.put_path("home/project").await;
    device.sync_path("home/project").await;
    assert_eq!(device.put_path_as("home/project", "backup").await.file_count, 1);
    let result = device.vault.put_tree(&device.get_path("home/project/.env"), &parse_path("home/project")).await;
    assert!(result.is_err() && !has_stored_secret(&device).await);
}

#[tokio::test]
async fn file_that_was_deleted_while_ignored_is_downloaded_once_its_rule_is_gone() {
    let [device, _] = create_devices(&TestBucket::new(), "echo video > video").await;
    for script in ["echo video > home/.bucketlogignore; rm home/video", "rm home/.bucketlogignore"] {
        device.run_script(script);
        device.sync_path("home").await;
    }
    assert!(device.get_path("home/video").exists());
}

#[tokio::test]
async fn dangling_link_uses_the_stored_rules_until_its_target_is_downloaded() {
    let bucket = TestBucket::new();
    create_devices(&bucket, "echo .env > .gitignore; ln -s .gitignore .bucketlogignore").await;
    let device = bucket.open_device().await;
    device.run_script("mkdir home; ln -s .gitignore home/.bucketlogignore; echo secret > home/.env");
    assert_eq!(device.sync_path("home").await.downloaded, [parse_path("home/.gitignore")]);
    assert!(!has_stored_secret(&device).await);
}

#[tokio::test]
async fn invalid_stored_rules_fail_their_directory_until_they_are_corrected() {
    let [first, second] = create_devices(&TestBucket::new(), "mkdir project").await;
    second.write_local("home/project/.env", "secret");
    for (rules, skipped_count) in [(&b".env\n\xff"[..], 1), (b".env", 0)] {
        first.write_local("rules", rules);
        first.put_path_as("rules", "home/project/.bucketlogignore").await;
        let report = second.sync_path("home").await;
        assert_eq!((report.uploaded, report.skipped.len()), (Vec::new(), skipped_count));
    }
}

#[tokio::test]
async fn braces_are_literal() {
    let script = r"printf '%s\n' '{a,b}' '\{c' '[{]d[]}]' > .bucketlogignore; echo secret | tee '{a,b}' '{c' '{d}'; echo text > a";
    let [device, _] = create_devices(&TestBucket::new(), script).await;
    assert!(!has_stored_secret(&device).await);
    assert_eq!(device.read_remote("home/a").await, b"text\n");
}

#[tokio::test]
async fn outer_rule_for_a_whole_directory_does_not_apply_to_its_own_transfer() {
    let [device, _] =
        create_devices(&TestBucket::new(), "mkdir photos; touch photos/a; echo 'photos/*' > .bucketlogignore").await;
    assert_eq!(device.put_path_as("home/photos", "pictures").await.file_count, 1);
}

#[tokio::test]
async fn put_reports_what_only_stored_rules_ignore_until_it_has_replaced_them() {
    let bucket = TestBucket::new();
    create_devices(&bucket, "echo raw > .bucketlogignore").await;
    let device = bucket.open_device().await;
    device.run_script("mkdir home; touch home/raw; echo other > home/.bucketlogignore");
    assert_eq!(device.put_path("home").await.skipped[0].reason, SkipReason::IgnoredByOtherRules);
    assert_eq!(device.put_path("home").await.file_count, 2);
}

#[tokio::test]
async fn local_conflict_copy_of_an_ignored_file_is_ignored() {
    let [laptop, _] = create_devices(&TestBucket::new(), "echo template | tee .env keys.json").await;
    laptop.run_script("printf '.env\\n/keys.json' > home/.bucketlogignore");
    laptop.sync_path("home").await;
    for _ in 0..2 {
        laptop.run_script("echo secret | tee home/.env home/keys.json");
        laptop.get_path_as("home", "home").await;
        assert_eq!(laptop.sync_path("home").await, SyncReport::default());
    }
    assert!(!has_stored_secret(&laptop).await);
}
