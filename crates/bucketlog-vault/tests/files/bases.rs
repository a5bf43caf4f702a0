//! A base describes one directory and one log, and no guess overrides it.

use std::fs::{self, File};
use std::process::Command;
use std::time::{Duration, UNIX_EPOCH};

use bucketlog_vault::files::{PutReport, SkipReason, SyncReport};

use crate::support::{Device, FIRST_PACK, TestBucket, generate_bytes, parse_path};

impl Device {
    /// Runs a shell script in the home directory.
    #[track_caller]
    pub fn run_script(&self, script: &str) {
        assert!(
            Command::new("bash").args(["-ec", script]).current_dir(self.home.path()).output().unwrap().status.success()
        );
    }

    /// Synchronizes the local directory `name` with the same remote path.
    pub async fn sync_path(&self, name: &str) -> SyncReport {
        self.vault.sync_directory(&self.get_path(name), &parse_path(name)).await.unwrap()
    }

    pub async fn put_path_as(&self, local: &str, remote: &str) -> PutReport {
        self.vault.put_tree(&self.get_path(local), &parse_path(remote)).await.unwrap()
    }

    /// Returns `path=text` for each regular file in the bucket.
    pub async fn read_remote_files(&self) -> Vec<String> {
        let mut files = Vec::new();
        for path in self.list_remote().await {
            let contents = self.vault.read_file(&parse_path(&path), None).await;
            files
                .extend(contents.map(|contents| format!("{path}={}", String::from_utf8(contents).unwrap().trim_end())));
        }
        files
    }

    pub fn write_at(&self, name: &str, text: &str, time_s: u64) {
        self.write_local(name, text);
        File::open(self.get_path(name)).unwrap().set_modified(UNIX_EPOCH + Duration::from_secs(time_s)).unwrap();
    }
}

#[tokio::test]
async fn added_file_that_equals_a_deleted_version_stays_in_place() {
    let device = TestBucket::new().open_device().await;
    device.run_script("mkdir photos holiday; echo old > photos/old; echo new > holiday/new");
    device.sync_path("photos").await;
    device.put_path_as("holiday", "photos/holiday").await;
    device.vault.delete_tree(&parse_path("photos/holiday")).await.unwrap();
    device.run_script("mv holiday photos");
    for _ in 0..2 {
        let report = device.sync_path("photos").await;
        assert_eq!((report.removed_locally, &report.skipped[0].reason), (Vec::new(), &SkipReason::Deleted));
    }
    device.put_path("photos/holiday").await;
    assert_eq!(device.sync_path("photos").await, SyncReport::default());
    assert_eq!(device.read_remote_files().await, ["photos/holiday/new=new", "photos/old=old"]);
}

#[tokio::test]
async fn edit_and_rename_that_another_device_made_and_undid_are_stored() {
    let bucket = TestBucket::new();
    let (laptop, desktop) = (bucket.open_device().await, bucket.open_device().await);
    laptop.run_script("mkdir notes; echo open > notes/todo; echo text > notes/a");
    laptop.sync_path("notes").await;
    for script in ["true", "echo done > notes/todo; cp -p notes/a notes/b", "echo open > notes/todo; rm notes/b"] {
        desktop.run_script(script);
        desktop.sync_path("notes").await;
    }
    laptop.run_script("echo done > notes/todo; touch -d @100 notes/todo; mv notes/a notes/b");
    laptop.sync_path("notes").await;
    assert_eq!([laptop.read_remote("notes/todo").await, laptop.read_remote("notes/b").await], [b"done\n", b"text\n"]);
}

#[tokio::test]
async fn restored_profile_reverts_nothing_also_after_a_get_of_one_file() {
    let bucket = TestBucket::new();
    let (laptop, desktop) = (bucket.open_device().await, bucket.open_device().await);
    for (text, script) in [("1", "cp -a profile/trees backup"), ("2", "rm -r profile/trees; mv backup profile/trees")] {
        desktop.run_script(&format!("mkdir -p notes; echo a{text} > notes/a; echo b{text} > notes/b"));
        desktop.sync_path("notes").await;
        laptop.sync_path("notes").await;
        laptop.run_script(script);
    }
    desktop.run_script("echo a3 > notes/a; echo b3 > notes/b");
    desktop.sync_path("notes").await;
    laptop.get_path_as("notes/a", "notes/a").await;
    assert_eq!(laptop.sync_path("notes").await.uploaded, []);
}

#[tokio::test]
async fn get_keeps_an_edit_that_equals_an_old_version_but_not_a_restored_version() {
    let device = TestBucket::new().open_device().await;
    for (text, time_s) in [("false", 100), ("true", 200)] {
        device.write_at("project/debug", text, time_s);
        device.sync_path("project").await;
    }
    let (remote, local) = (parse_path("project"), device.get_path("project"));
    let first_version = device.vault.list_history(&remote).await.unwrap()[0].1.number;
    for version in [Some(first_version), None] {
        assert_eq!(device.vault.get_tree(&remote, &local, version).await.unwrap().copies, []);
    }
    device.write_at("project/debug", "false", 300);
    let report = device.vault.get_tree(&remote, &local, None).await.unwrap();
    assert_eq!(fs::read(&report.copies[0].copy).unwrap(), b"false");
}

#[tokio::test]
async fn nested_and_enclosing_targets_share_their_bases() {
    for [first, second] in [["notes", "notes/work"], ["notes/work", "notes"]] {
        let device = TestBucket::new().open_device().await;
        device.run_script("mkdir -p notes/work; cd notes/work; echo old | tee deleted later plan; echo false > debug");
        for (script, target) in [
            ("true", first),
            ("echo true > debug", first),
            ("rm deleted; echo new > plan; echo false > debug", second),
            ("rm later; echo old > plan", first),
        ] {
            device.run_script(&format!("cd notes/work; {script}"));
            let report = device.sync_path(target).await;
            assert!(report.downloaded.is_empty() && report.skipped.is_empty(), "{report:?}");
        }
        assert_eq!(device.read_remote_files().await, ["notes/work/debug=false", "notes/work/plan=old"]);
    }
}

#[tokio::test]
async fn missing_or_replaced_nested_target_causes_no_removal() {
    let device = TestBucket::new().open_device().await;
    device.run_script("mkdir -p notes/work; echo a > notes/work/a; cp -a notes/work old; echo b > notes/work/b");
    device.sync_path("notes").await;
    for script in ["rm -r notes/work", "mv notes/work first; mkdir notes/work", "rm -r notes/work; mv old notes/work"] {
        device.run_script(script);
        assert_eq!(device.sync_path("notes/work").await.removed_remotely, [], "{script}");
    }
}

#[tokio::test]
async fn directory_that_appears_during_the_first_request_keeps_its_bases() {
    let device = TestBucket::new().open_device().await;
    device.run_script("mkdir notes; echo old | tee notes/deleted notes/plan");
    device.sync_path("notes").await;
    device.run_script("rm notes/deleted; echo new > notes/plan; mv notes unmounted");
    tokio::join!(biased; device.sync_path("notes"), async { device.run_script("mv -T unmounted notes") });
    assert_eq!(device.read_remote_files().await, ["notes/plan=new"]);
}

#[tokio::test]
async fn put_removes_only_what_the_same_source_or_its_rebuild_had() {
    let device = TestBucket::new().open_device().await;
    device.run_script("mkdir -p documents/photos card; echo 1 | tee documents/{a,b,c} card/photo scan");
    for (local, remote) in
        [("documents", "backup"), ("card", "backup/photos"), ("scan", "backup/photos"), ("documents", "backup")]
    {
        assert_eq!(device.put_path_as(local, remote).await.removed_count, 0, "{local}");
    }
    for script in ["rm documents/a", "mv documents old; cp -r old documents; rm documents/b"] {
        device.run_script(script);
        assert_eq!(device.put_path_as("documents", "backup").await.removed_count, 1, "{script}");
    }
    assert_eq!(device.read_remote_files().await, ["backup/c=1", "backup/photos/photo=1", "backup/photos/scan=1"]);
}

#[tokio::test]
async fn put_of_an_outdated_copy_reverts_nothing_after_an_unrelated_put() {
    let device = TestBucket::new().open_device().await;
    for script in [
        "mkdir notes; echo old | tee notes/deleted notes/plan unrelated; cp -a notes copy",
        "rm notes/deleted; echo new > notes/plan",
    ] {
        device.run_script(script);
        device.sync_path("notes").await;
    }
    device.put_path("unrelated").await;
    device.put_path_as("copy", "notes").await;
    assert_eq!(device.read_remote_files().await, ["notes/plan=new", "unrelated=old"]);
}

#[tokio::test]
async fn file_that_was_stored_again_after_the_export_is_uploaded_after_the_import() {
    let bucket = TestBucket::new();
    let device = bucket.open_device().await;
    device.run_script("mkdir notes; echo text > notes/thesis; cp -p notes/thesis thesis");
    device.sync_path("notes").await;
    device.vault.delete_tree(&parse_path("notes/thesis")).await.unwrap();
    let archive = bucket.copy_bucket();
    device.put_path_as("thesis", "notes").await;
    device.sync_path("notes").await;
    let device = archive.reopen_device(device).await;
    assert_eq!(device.sync_path("notes").await.uploaded, [parse_path("notes/thesis")]);
}

#[tokio::test]
async fn idle_device_follows_the_changes_after_an_import() {
    let bucket = TestBucket::new();
    let (laptop, desktop) = (bucket.open_device().await, bucket.open_device().await);
    laptop.write_local("notes/readme", "text");
    laptop.sync_path("notes").await;
    let archive = bucket.copy_bucket();
    for index in 0..10 {
        laptop.run_script(&format!("echo {index} | tee notes/plan notes/deleted"));
        laptop.sync_path("notes").await;
    }
    desktop.sync_path("notes").await;
    let (laptop, desktop) = (archive.reopen_device(laptop).await, archive.reopen_device(desktop).await);
    assert_eq!(laptop.sync_path("notes").await.uploaded.len(), 2);
    laptop.run_script("rm notes/deleted; echo new > notes/plan");
    laptop.sync_path("notes").await;
    let (downloaded, removed_locally) = (vec![parse_path("notes/plan")], vec![parse_path("notes/deleted")]);
    assert_eq!(desktop.sync_path("notes").await, SyncReport { downloaded, removed_locally, ..SyncReport::default() });
}

#[tokio::test]
async fn second_bucket_has_its_own_bases() {
    let bucket = TestBucket::new();
    let backup = bucket.copy_bucket();
    let (laptop, desktop) = (bucket.open_device().await, bucket.open_device().await);
    laptop.run_script("mkdir notes; echo old | tee notes/plan notes/deleted");
    laptop.sync_path("notes").await;
    desktop.sync_path("notes").await;
    desktop.write_local("notes/plan", "new");
    desktop.sync_path("notes").await;
    laptop.run_script("rm notes/deleted");
    let laptop = backup.reopen_device(laptop).await;
    laptop.put_path("notes").await;
    bucket.reopen_device(laptop).await.sync_path("notes").await;
    assert_eq!(desktop.read_remote_files().await, ["notes/plan=new"]);
}

#[tokio::test]
async fn directory_keeps_its_bases_if_it_is_renamed_out_of_an_enclosing_target() {
    let device = TestBucket::new().open_device().await;
    device.run_script("mkdir -p home/notes; echo old | tee home/notes/{plan,deleted}");
    device.sync_path("home/notes").await;
    device.get_path_as("home", "home").await;
    device.write_local("home/notes/plan", "new");
    device.sync_path("home/notes").await;
    device.run_script("mv home/notes renamed; rm renamed/deleted; echo old > renamed/plan");
    device.vault.sync_directory(&device.get_path("renamed"), &parse_path("home/notes")).await.unwrap();
    assert_eq!(device.read_remote_files().await, ["home/notes/plan=old"]);
}

#[tokio::test]
async fn nested_source_keeps_its_bases_during_a_put_of_the_outer_one() {
    let device = TestBucket::new().open_device().await;
    for script in [
        "mkdir documents site; echo old | tee documents/a site/{page,deleted}",
        "rm site/deleted; echo new > site/page",
    ] {
        device.run_script(script);
        device.put_path_as("documents", "backup").await;
        device.put_path_as("site", "backup/site").await;
    }
    assert_eq!(device.put_path_as("documents", "backup").await.unseen_count, 2);
    assert_eq!(device.read_remote_files().await, ["backup/a=old", "backup/site/page=new"]);
}

#[tokio::test]
async fn put_stores_an_earlier_directory_that_is_renamed_back() {
    let device = TestBucket::new().open_device().await;
    for script in [
        "mkdir site; echo 1 > site/page",
        "mv site old; mkdir site; echo 2 | tee site/{page,added}",
        "rm -r site; mv old site",
    ] {
        device.run_script(script);
        device.put_path("site").await;
    }
    assert_eq!(device.read_remote_files().await, ["site/page=1"]);
}

#[tokio::test]
async fn nested_state_with_later_bases_wins_although_the_enclosing_one_has_seen_a_longer_log() {
    let device = TestBucket::new().open_device().await;
    // Version 2 kept a state for each target. Hiding each from the other has that result.
    for (script, target) in [
        ("mkdir -p home/notes; echo off > home/notes/setting", "home"),
        ("mv profile/trees outer", "home/notes"),
        ("echo on > home/notes/setting", "home/notes"),
        ("mv profile/trees inner; mv outer profile/trees; echo notes > home/.bucketlogignore", "home"),
        ("cp -r inner/*-* profile/trees; rm home/.bucketlogignore; echo off > home/notes/setting", "home/notes"),
    ] {
        device.run_script(script);
        device.sync_path(target).await;
    }
    assert_eq!(device.read_remote("home/notes/setting").await, b"off\n");
}

#[tokio::test]
async fn failed_get_of_a_lost_directory_causes_no_removal() {
    let bucket = TestBucket::new();
    let device = bucket.open_device().await;
    device.write_local("home/photos/photo", generate_bytes(100_000));
    device.sync_path("home").await;
    device.run_script("rm -r home/photos");
    let pack = std::mem::replace(&mut bucket.entries.lock()[FIRST_PACK as usize].blob, "damaged".into());
    device.vault.get_tree(&parse_path("home/photos"), &device.get_path("home/photos"), None).await.unwrap_err();
    bucket.entries.lock()[FIRST_PACK as usize].blob = pack;
    assert_eq!(device.sync_path("home/photos").await.downloaded, [parse_path("home/photos/photo")]);
}

#[tokio::test]
async fn rebuilt_source_replaces_the_old_one_after_a_sync_of_its_subdirectory() {
    let device = TestBucket::new().open_device().await;
    let build_script = "rm -rf site; mkdir -p site/notes; echo 1 > site/page";
    for script in [build_script, "echo 2 > site/page", &format!("mv site old; {build_script}")] {
        device.run_script(script);
        device.put_path("site").await;
        device.sync_path("site/notes").await;
    }
    assert_eq!(device.read_remote_files().await, ["site/page=1"]);
}

#[tokio::test]
async fn put_and_sync_of_nested_directories_share_their_bases() {
    let (outer, inner) = ("home", "home/notes");
    let cases: [&[(bool, &str)]; 4] = [
        &[(true, outer), (false, inner), (true, outer), (false, inner)],
        &[(false, inner), (true, outer), (false, inner), (true, outer)],
        &[(false, inner), (false, inner), (true, outer), (false, outer)],
        &[(true, inner), (true, inner), (true, inner), (false, outer)],
    ];
    for commands in cases {
        let device = TestBucket::new().open_device().await;
        let scripts = [
            "echo first | tee reverted edited",
            "",
            "echo second | tee reverted edited deleted",
            "echo first > reverted; echo third > edited; rm deleted",
        ];
        for (&(is_put, path), script) in commands.iter().zip(scripts) {
            device.run_script(&format!("mkdir -p home/notes; cd home/notes; {script}"));
            if is_put { drop(device.put_path(path).await) } else { drop(device.sync_path(path).await) }
        }
        let expected = ["home/notes/edited=third", "home/notes/reverted=first"];
        assert_eq!(device.read_remote_files().await, expected, "{commands:?}");
    }
}

#[tokio::test]
async fn idle_device_does_not_displace_an_edit_that_follows_an_import() {
    let bucket = TestBucket::new();
    let (laptop, desktop) = (bucket.open_device().await, bucket.open_device().await);
    laptop.write_at("notes/plan", "first", 1000);
    laptop.sync_path("notes").await;
    let archive = bucket.copy_bucket();
    laptop.write_at("notes/plan", "second", 2000);
    laptop.sync_path("notes").await;
    desktop.sync_path("notes").await;
    let (laptop, desktop) = (archive.reopen_device(laptop).await, archive.reopen_device(desktop).await);
    laptop.write_at("notes/plan", "third", 3000);
    laptop.sync_path("notes").await;
    desktop.sync_path("notes").await;
    let files = desktop.read_remote_files().await;
    assert_eq!(files[0], "notes/plan=third");
    assert_eq!(files.last().unwrap(), "notes/plan (conflict local)=second");
}

#[tokio::test]
async fn directory_that_a_nested_put_has_created_stays_deleted() {
    let device = TestBucket::new().open_device().await;
    device.write_local("notes/plan", "text");
    device.sync_path("notes").await;
    device.write_local("notes/new/draft", "text");
    device.put_path("notes/new/draft").await;
    device.run_script("rm -r notes/new");
    device.sync_path("notes").await;
    assert_eq!(device.list_remote().await, ["notes", "notes/plan"]);
}

#[tokio::test]
async fn restored_version_that_the_device_never_synchronized_is_stored() {
    let bucket = TestBucket::new();
    let (laptop, desktop) = (bucket.open_device().await, bucket.open_device().await);
    laptop.write_local("notes/plan", "draft");
    laptop.sync_path("notes").await;
    for script in ["true", "echo final > notes/plan", "echo damaged > notes/plan"] {
        desktop.run_script(script);
        desktop.sync_path("notes").await;
    }
    let (remote, local) = (parse_path("notes/plan"), laptop.get_path("notes/plan"));
    let version = laptop.vault.list_history(&remote).await.unwrap()[1].1.number;
    laptop.vault.get_tree(&remote, &local, Some(version)).await.unwrap();
    laptop.sync_path("notes").await;
    assert_eq!(laptop.read_remote("notes/plan").await, b"final\n");
}

#[tokio::test]
async fn restored_version_that_equals_the_base_is_stored() {
    let bucket = TestBucket::new();
    let (laptop, desktop) = (bucket.open_device().await, bucket.open_device().await);
    laptop.run_script("mkdir notes; echo good | tee notes/{edited,missing,removed,unchanged}");
    laptop.sync_path("notes").await;
    let version = laptop.vault.list_history(&parse_path("notes")).await.unwrap().last().unwrap().1.number;
    for script in ["true", "echo damaged > notes/edited; rm notes/{missing,removed}"] {
        desktop.run_script(script);
        desktop.sync_path("notes").await;
    }
    laptop.run_script("rm notes/missing");
    laptop.vault.get_tree(&parse_path("notes"), &laptop.get_path("notes"), Some(version)).await.unwrap();
    let paths = ["notes/edited", "notes/missing", "notes/removed"];
    assert_eq!(laptop.sync_path("notes").await.uploaded, paths.map(parse_path));
    for path in paths {
        assert_eq!(laptop.read_remote(path).await, b"good\n");
    }
}

#[tokio::test]
async fn repeated_get_of_a_link_does_not_write_through_it() {
    let (device, path) = (TestBucket::new().open_device().await, parse_path("site/current"));
    device.run_script("mkdir site restored first second");
    for target in ["first", "first", "second"] {
        device.run_script(&format!("ln -sfn ../{target} site/current"));
        device.sync_path("site").await;
        device.vault.get_tree(&path, &device.get_path("restored/current"), None).await.unwrap();
        device.run_script(&format!("test $(readlink restored/current) = ../{target} -a ! -L first/current"));
    }
    device.vault.get_tree(&path, &device.get_path("restored/current/"), None).await.unwrap();
    assert!(device.get_path("second/current").is_symlink());
}

#[tokio::test]
async fn get_does_not_write_through_a_restored_link_that_a_writer_has_replaced() {
    for (script, expected) in [("echo stored > current", "current"), ("mkdir current; echo stored > current/a", "a")] {
        let (device, path) = (TestBucket::new().open_device().await, parse_path("site/current"));
        device.run_script("mkdir site outside; ln -s ../outside site/current");
        device.sync_path("site").await;
        device.get_path_as("site/current", "restored/current").await;
        device.run_script(&format!("cp -a restored own; cd site; rm current; {script}"));
        device.sync_path("site").await;
        let result = device.vault.get_tree(&path, &device.get_path("restored/current"), None).await;
        assert_eq!(result.is_ok(), device.get_path("restored/current").is_file(), "{result:?}");
        assert_eq!(device.get_path("outside").read_dir().unwrap().count(), 0, "{script}");
        device.get_path_as("site/current", "own/current/").await;
        assert_eq!(fs::read(device.get_path("outside").join(expected)).unwrap(), b"stored\n");
    }
}

#[tokio::test]
async fn restored_version_that_was_current_is_no_edit() {
    let (device, path) = (TestBucket::new().open_device().await, parse_path("notes/plan"));
    let first = device.vault.write_file(&path, "first", None).await.unwrap().version;
    device.sync_path("notes").await;
    let second = device.vault.write_file(&path, "second", Some(first)).await.unwrap().version;
    device.vault.get_tree(&parse_path("notes"), &device.get_path("notes"), Some(second.number)).await.unwrap();
    device.vault.write_file(&path, "third", Some(second)).await.unwrap();
    assert_eq!(device.sync_path("notes").await.uploaded, []);
}

#[tokio::test]
async fn restored_version_that_was_current_becomes_the_base() {
    let bucket = TestBucket::new();
    let (laptop, desktop) = (bucket.open_device().await, bucket.open_device().await);
    desktop.run_script("mkdir notes; echo 1 | tee notes/{deleted,edited,secret}");
    desktop.sync_path("notes").await;
    laptop.sync_path("notes").await;
    desktop.run_script("for name in deleted edited secret; do echo $name > notes/$name; done");
    let version = desktop.put_path("notes").await.version;
    laptop.vault.get_tree(&parse_path("notes"), &laptop.get_path("notes"), version).await.unwrap();
    desktop.vault.delete_tree(&parse_path("notes/secret")).await.unwrap();
    desktop.vault.write_file(&parse_path("notes/secret"), "redacted", None).await.unwrap();
    laptop.run_script("rm notes/deleted; echo 3 > notes/edited");
    laptop.sync_path("notes").await;
    assert_eq!(laptop.read_remote_files().await, ["notes/edited=3", "notes/secret=redacted"]);
}
