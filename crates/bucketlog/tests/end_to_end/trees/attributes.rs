//! Modes, holes and temporary files.

use super::start_devices;
use crate::files::RunningCommand;
use crate::harness::LONG_TIMEOUT;

#[test]
fn get_and_first_sync_never_widen_an_existing_directory() {
    let (_cluster, first, second) = start_devices();
    first.run_script("mkdir -m 700 private; echo text > private/diary; bucketlog sync private private");
    first.run_script(
        "bucketlog get private private; bucketlog get private copy; bucketlog put private/diary public/diary",
    );
    assert_eq!(first.run_script("stat -c %a private copy"), "700\n700");
    second.run_script("mkdir -m 700 restored synced; bucketlog get public restored; bucketlog sync synced public");
    assert_eq!(second.run_script("stat -c %a restored synced"), "700\n700");
}

#[test]
fn directory_modes_are_synchronized() {
    let (_cluster, first, second) = start_devices();
    for mode in ["755", "700", "775"] {
        first.run_script(&format!("mkdir -p notes/tax; chmod {mode} notes/tax; bucketlog sync notes tree"));
        second.sync_without_upload("notes");
        assert_eq!(second.run_script("stat -c %a notes/tax"), mode);
    }
}

#[test]
fn zeros_are_restored_as_holes() {
    let (_cluster, device, _) = start_devices();
    device.run_script("truncate -s 32M image; echo middle >> image; truncate -s 64M image");
    device.run_script(
        "bucketlog put image; bucketlog get image copy; cmp image copy; test $(du -k copy | cut -f 1) -lt 1024",
    );
}

#[test]
fn partial_files_of_a_killed_download_are_private_and_the_next_pass_removes_them() {
    let (_cluster, first, second) = start_devices();
    first.run_script(
        "mkdir -p notes/secret; head -c 64M /dev/urandom | split -b 16M - notes/secret/; bucketlog sync notes tree",
    );
    let (start, find_partial_files) =
        (std::time::Instant::now(), "find notes -path '*bucketlog-partial*' -type f || true");
    while second.run_script(find_partial_files).is_empty() {
        assert!(start.elapsed() < LONG_TIMEOUT);
        second.run_script("rm -rf notes");
        let mut command = RunningCommand::spawn(&second, &["sync", "notes", "tree"]);
        while second.run_script(find_partial_files).is_empty() && command.0.try_wait().unwrap().is_none() {}
    }
    assert_eq!(second.run_script("find notes -name '.bucketlog-partial*' -perm /077"), "");
    first.run_script("bucketlog rm tree/secret");
    second.sync_without_upload("notes");
    assert_eq!(second.run_script("ls -A notes"), "");
}
