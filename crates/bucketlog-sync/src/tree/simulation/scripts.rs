//! Schedules that need the simulated clock or an exact order of messages.

mod disks;
mod displacement;
mod harness;
mod removals;

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::time::Duration;

use self::harness::Devices;
use super::oracle::list_tree;
use super::process::ALL_MESSAGES;

/// Each device sees the other's version before its own next save.
#[test]
fn continuous_autosaves_share_one_conflict_copy() {
    let devices = Devices::new();
    for index in 0..10 {
        devices.write_file(0, "note", &format!("first {index}"));
        devices.write_file(1, "note", &format!("second {index}"));
        devices.run_passes(&[0, 1, 0]);
    }
    devices.machine.time.update(|time| time + Duration::from_secs(3));
    devices.run_passes(&[0]);
    let texts: Vec<String> = list_tree(&devices.get_path(0, "")).into_values().filter_map(|(text, _)| text).collect();
    assert_eq!(texts, ["second 9", "first 9"]);
}

#[test]
fn private_directory_stays_private_if_its_removal_races_with_a_new_file() {
    for message_count in 1..16 {
        let devices = Devices::new();
        devices.write_file(0, "private/old", "old");
        fs::set_permissions(devices.get_path(0, "private"), Permissions::from_mode(0o700)).unwrap();
        devices.run_passes(&[0, 1]);
        devices.write_file(0, "private/new", "new");
        fs::remove_dir_all(devices.get_path(1, "private")).unwrap();
        let mut pass = devices.start_pass(0);
        let result = pass.run_steps(message_count);
        devices.run_passes(&[1]);
        result.or_else(|| pass.run_steps(ALL_MESSAGES)).unwrap().unwrap();
        devices.run_passes(&[1]);
        assert_eq!([0, 1].map(|device| list_tree(&devices.get_path(device, ""))["private"].1), [0o700; 2]);
    }
}

/// Device 0's download of `note` is postponed, so its base is older than the version that it renames.
#[test]
fn conflict_copy_that_is_renamed_over_its_original_is_stored() {
    let devices = Devices::new();
    for (device, text) in ["first", "second", "third"].into_iter().enumerate() {
        devices.write_file(device, "note", text);
    }
    devices.run_passes(&[0, 1, 2, 0]);
    let listing = list_tree(&devices.get_path(0, ""));
    assert_eq!(listing["note"].0.as_deref(), Some("first"));
    let (copy, _) = listing.iter().find(|(_, (text, _))| text.as_deref() == Some("second")).unwrap();
    fs::rename(devices.get_path(0, copy), devices.get_path(0, "note")).unwrap();
    devices.machine.time.update(|time| time + Duration::from_secs(10));
    devices.run_passes(&[0, 2]);
    assert_eq!(fs::read_to_string(devices.get_path(2, "note")).unwrap(), "second");
}

#[test]
fn disk_keeps_its_bases_while_the_directory_below_its_mount_point_is_synchronized() {
    let devices = Devices::new();
    let (mount_point, swap_path) = (devices.get_path(0, "m"), |name: &str| devices.directory.path().join(name));
    let set_mounted = |is_mounted: bool| {
        let [leaving, arriving] = if is_mounted { ["covered", "disk"] } else { ["disk", "covered"] }.map(swap_path);
        fs::rename(&mount_point, leaving).and_then(|()| fs::rename(arriving, &mount_point)).unwrap();
        devices.machine.mount_point.replace(is_mounted.then(|| mount_point.clone()));
    };
    fs::create_dir(swap_path("disk")).unwrap();
    devices.write_file(1, "m/kept", "old");
    devices.run_passes(&[1, 0]);
    set_mounted(true);
    devices.write_file(1, "m/deleted", "old");
    devices.run_passes(&[1, 0]);
    set_mounted(false);
    devices.run_passes(&[0]);
    fs::remove_file(swap_path("disk/deleted")).unwrap();
    set_mounted(true);
    devices.write_file(0, "m/kept", "new");
    devices.run_passes(&[0, 1]);
    let texts = list_tree(&devices.get_path(1, "m")).into_iter().map(|(path, (text, _))| (path, text.unwrap()));
    assert_eq!(texts.collect::<Vec<_>>(), [("kept".to_owned(), "new".to_owned())]);
}

#[test]
fn download_keeps_a_local_mode_that_is_not_stored_yet() {
    for (message_count, is_full) in [(0, true), (1, false), (2, false), (3, false), (4, false), (5, false)] {
        let devices = Devices::new();
        devices.write_file(0, "note", "old");
        devices.run_passes(&[0, 1]);
        devices.write_file(0, "note", "new");
        devices.run_passes(&[0]);
        devices.bucket.lock().is_full = is_full;
        let mut pass = devices.start_pass(1);
        let result = pass.run_steps(message_count);
        fs::set_permissions(devices.get_path(1, "note"), Permissions::from_mode(0o600)).unwrap();
        assert_eq!(result.or_else(|| pass.run_steps(ALL_MESSAGES)).unwrap().is_err(), is_full);
        devices.bucket.lock().is_full = false;
        devices.run_passes(&[1, 0]);
        for device in [0, 1] {
            assert_eq!(list_tree(&devices.get_path(device, ""))["note"], (Some("new".to_owned()), 0o600));
        }
    }
}

#[test]
fn edit_keeps_a_mode_that_is_stored_during_its_upload() {
    for message_count in 0..8 {
        let devices = Devices::new();
        devices.write_file(0, "note", "old");
        devices.run_passes(&[0, 1]);
        devices.write_file(0, "note", "new");
        let mut pass = devices.start_pass(0);
        let result = pass.run_steps(message_count);
        fs::set_permissions(devices.get_path(1, "note"), Permissions::from_mode(0o600)).unwrap();
        devices.run_passes(&[1]);
        result.or_else(|| pass.run_steps(ALL_MESSAGES)).unwrap().unwrap();
        devices.run_passes(&[1, 0]);
        for device in [0, 1] {
            assert_eq!(list_tree(&devices.get_path(device, ""))["note"], (Some("new".to_owned()), 0o600));
        }
    }
}
