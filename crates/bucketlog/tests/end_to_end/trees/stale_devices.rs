//! A device that edited nothing reverts no edit and restores no deleted file.

use rustix::process::{Pid, Signal, kill_process};

use super::start_devices;
use crate::files::RunningCommand;
use crate::harness::{LONG_TIMEOUT, TestCluster, User};

const CURRENT_FILES: [&str; 2] = ["edited=new", "kept=old"];

/// Returns devices that have synchronized `notes`. The first has since edited and deleted a file, and discarded both.
fn create_stale_device() -> (TestCluster, User, User) {
    let (cluster, first, stale) = start_devices();
    first.run_script("mkdir notes; echo old | tee notes/{edited,deleted,kept}; touch -d @1700000000.123456789 notes/*");
    first.run_script("bucketlog sync notes tree");
    stale.sync_without_upload("notes");
    first.run_script("echo new > notes/edited; rm notes/deleted; bucketlog sync notes tree; bucketlog gc --keep 0");
    (cluster, first, stale)
}

/// Runs `script` on a stale device, which must then receive the changes in `directory` and upload nothing.
#[track_caller]
fn check_no_edit(script: &str, directory: &str) {
    let (_cluster, _, stale) = create_stale_device();
    stale.run_script(script);
    stale.sync_without_upload(directory);
    assert_eq!(stale.read_files(directory), CURRENT_FILES);
}

#[test]
fn rounded_times_are_no_edit() {
    check_no_edit("touch -d @1700000000 notes/*", "notes");
}

#[test]
fn touch_and_rewrite_with_equal_contents_are_no_edit() {
    check_no_edit("touch notes/*; rm notes/deleted; echo old > notes/deleted", "notes");
}

#[test]
fn renamed_directory_keeps_its_state() {
    check_no_edit("mv notes renamed", "renamed");
}

#[test]
fn get_into_a_copy_does_not_make_its_deleted_files_new() {
    // The `get` keeps a copy of the old `edited`, whose version is discarded.
    check_no_edit("cp -a notes copy; rm -r notes; bucketlog get tree copy; rm copy/edited?*", "copy");
}

#[test]
fn pass_over_an_empty_mount_point_keeps_the_state_of_the_disk() {
    check_no_edit("mv notes disk; bucketlog sync notes tree; mv notes mount-point; mv disk notes", "notes");
}

#[test]
fn chmod_on_a_stale_device_changes_only_modes() {
    let (_cluster, first, stale) = create_stale_device();
    stale.run_script("chmod 600 notes/*; bucketlog sync notes tree");
    first.sync_without_upload("notes");
    for device in [first, stale] {
        assert_eq!(device.read_files("notes"), CURRENT_FILES);
        assert_eq!(device.run_script("stat -c %a notes/*"), "600\n600");
    }
}

#[test]
fn copied_directory_without_a_state_is_no_edit() {
    let (_cluster, first, second) = start_devices();
    first.run_script("mkdir -p notes/old; echo old | tee notes/{edited,old/deleted,kept}; bucketlog sync notes tree");
    second.run_script(&format!("cp -a {} notes", first.get_path("notes").display()));
    first.run_script("echo new > notes/edited; rm -r notes/old; bucketlog sync notes tree");
    second.sync_without_upload("notes");
    assert_eq!(second.read_files("notes"), CURRENT_FILES);
}

#[test]
fn put_of_an_unchanged_tree_reverts_nothing() {
    let (_cluster, first, second) = start_devices();
    first.run_script("mkdir tree; echo old | tee tree/{edited,deleted,kept}; bucketlog put tree");
    second.run_script("bucketlog get tree tree; echo new > tree/edited; rm tree/deleted; bucketlog put tree");
    assert_eq!(first.get_json(&["put", "tree"])["skipped"].as_array().unwrap().len(), 2);
    first.run_script("touch tree/*; bucketlog put tree; bucketlog get tree tree; bucketlog put tree");
    assert_eq!(first.read_remote_files("tree"), CURRENT_FILES);
}

#[test]
fn last_file_stays_deleted_until_it_is_moved_back() {
    let (_cluster, first, second) = start_devices();
    first.run_script("mkdir notes; echo text > notes/note; bucketlog sync notes tree");
    second.sync_without_upload("notes");
    for (script, expected) in [("mv notes/note trash", &[][..]), ("mv trash notes/note", &["note=text"])] {
        first.run_script(&format!("{script}; bucketlog sync notes tree"));
        second.sync_without_upload("notes");
        assert_eq!([first.read_files("notes"), second.read_files("notes")], [expected; 2]);
    }
}

#[test]
fn files_of_an_interrupted_download_are_no_edit() {
    let (_cluster, first, second) = start_devices();
    first.run_script("mkdir -p notes/old; seq 3000 | split -l 1 -a 3 - notes/old/; bucketlog sync notes tree");
    for (directory, signal) in [("terminated", Signal::TERM), ("killed", Signal::KILL)] {
        let mut command = RunningCommand::spawn(&second, &["sync", directory, "tree", "--watch"]);
        let start = std::time::Instant::now();
        while !second.get_path(directory).join("old/aaa").exists() {
            assert!(start.elapsed() < LONG_TIMEOUT);
        }
        kill_process(Pid::from_child(&command.0), signal).unwrap();
        command.0.wait().unwrap();
    }
    first.run_script("mv notes/old notes/new; bucketlog sync notes tree");
    for directory in ["terminated", "killed"] {
        second.sync_without_upload(directory);
        assert_eq!(second.run_script(&format!("ls -A {directory}")), "new");
    }
}

#[test]
fn file_that_a_copy_lacks_is_neither_restored_nor_removed_until_the_user_decides() {
    let (_cluster, device, _) = start_devices();
    device.run_script(
        "mkdir notes; for name in deleted omitted kept; do echo $name > notes/$name; done; bucketlog sync notes tree
        cp -a notes copy; rm -r notes copy/{deleted,omitted}; echo new > copy/added
        expect_exit 1 bucketlog sync copy tree; grep copy/deleted stderr; grep copy/omitted stderr",
    );
    assert_eq!(device.read_files("copy"), ["added=new", "kept=kept"]);
    assert_eq!(device.read_remote_files("tree"), ["added=new", "deleted=deleted", "kept=kept", "omitted=omitted"]);
    device.run_script("bucketlog rm --keep-history tree/deleted; bucketlog get tree copy");
    device.sync_without_upload("copy");
    assert_eq!(device.read_files("copy"), ["added=new", "kept=kept", "omitted=omitted"]);
}

#[test]
fn restored_backup_receives_the_later_files() {
    let (_cluster, device, _) = start_devices();
    device.run_script(
        "mkdir notes; echo old > notes/kept; touch -d yesterday notes; bucketlog sync notes tree; cp -a notes backup
        echo new > notes/added; bucketlog sync notes tree; rm -r notes; cp -a backup notes",
    );
    device.sync_without_upload("notes");
    assert_eq!(device.read_files("notes"), ["added=new", "kept=old"]);
}
