//! Disks that are images, ignore case or store no modes or directory IDs.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::rc::Rc;

use super::super::machine::Machine;
use super::super::oracle::list_tree;
use super::super::process::{ALL_MESSAGES, Program};
use super::harness::Devices;
use crate::local::correct_case;

#[test]
fn older_image_of_the_directory_reverts_and_removes_nothing() {
    let devices = Devices::new();
    devices.write_file(0, "plan", "old");
    devices.run_passes(&[0]);
    let (image_time, old_plan) = (devices.machine.get_time(), devices.directory.path().join("plan"));
    fs::rename(devices.get_path(0, "plan"), &old_plan).unwrap();
    devices.write_file(0, "plan", "new");
    devices.write_file(0, "added", "added");
    devices.run_passes(&[0]);
    fs::rename(old_plan, devices.get_path(0, "plan"))
        .and_then(|()| fs::remove_file(devices.get_path(0, "added")))
        .unwrap();
    devices.machine.image_time.set(Some(image_time));
    devices.run_passes(&[0, 1]);
    assert_eq!([0, 1].map(|device| devices.list_texts(device, "")), [["added", "new"]; 2]);
}

#[test]
fn get_through_a_name_in_another_case_causes_no_removal() {
    let devices = Devices::new();
    let rename_file = |device, names: [&str; 2]| {
        fs::rename(devices.get_path(device, names[0]), devices.get_path(device, names[1])).unwrap()
    };
    devices.write_file(0, "plan", "text");
    devices.run_passes(&[0, 1]);
    rename_file(0, ["plan", "Plan"]);
    devices.run_passes(&[0]);
    rename_file(1, ["plan", "Plan"]);
    devices.machine.alias.replace(Some(devices.get_path(1, "Plan")));
    devices.start_pass(1).continue_with(Program::GetPath("Plan".into())).run_steps(ALL_MESSAGES).unwrap().unwrap();
    devices.machine.alias.take();
    rename_file(1, ["Plan", "plan"]);
    devices.run_passes(&[1, 0]);
    assert_eq!(devices.list_texts(0, ""), ["text"]);
}

#[test]
fn download_whose_name_differs_only_in_case_fails() {
    let devices = Devices::new();
    devices.write_file(0, "readme", "text");
    devices.run_passes(&[0]);
    let (mut pass, path) = (devices.start_pass(1), devices.get_path(1, "readme"));
    devices.machine.alias.replace(Some(path.clone()));
    devices.machine.scheduled_action.replace(Some((0, Box::new(|_| fs::write(path, "other").unwrap()))));
    assert!(pass.run_steps(ALL_MESSAGES).unwrap().is_err());
}

#[test]
fn rename_on_a_disk_without_modes_gives_nobody_access() {
    let devices = Devices::new();
    devices.write_file(0, "private/key", "text");
    fs::set_permissions(devices.get_path(0, "private/key"), Permissions::from_mode(0o600)).unwrap();
    devices.run_passes(&[0]);
    devices.machine.lacks_modes.set(true);
    devices.run_passes(&[1]);
    fs::rename(devices.get_path(1, "private"), devices.get_path(1, "renamed")).unwrap();
    devices.run_passes(&[1]);
    devices.machine.lacks_modes.set(false);
    devices.run_passes(&[0]);
    assert_eq!(
        list_tree(&devices.get_path(0, "")).into_values().map(|item| item.1).collect::<Vec<_>>(),
        [0o700, 0o600]
    );
}

/// Returns a device that has synchronized three files, on a disk without IDs that now lacks the directory.
fn create_device_with_lost_directory() -> Devices {
    let devices =
        Devices { machine: Rc::new(Machine { lacks_directory_ids: true, ..Machine::default() }), ..Devices::new() };
    ["DCIM/1", "DCIM/2", "vendor"].into_iter().for_each(|name| devices.write_file(0, name, name));
    devices.run_passes(&[0]);
    fs::remove_dir_all(devices.get_path(0, "")).unwrap();
    devices
}

#[test]
fn other_disk_with_a_shared_directory_and_file_is_refused() {
    let devices = create_device_with_lost_directory();
    ["DCIM/9", "vendor"].into_iter().for_each(|name| devices.write_file(0, name, name));
    for program in [Program::Sync { is_continuous: false }, Program::Put] {
        assert!(devices.start_pass(0).continue_with(program).run_steps(ALL_MESSAGES).unwrap().is_err());
    }
    devices.run_passes(&[1]);
    assert_eq!(devices.list_texts(1, ""), ["DCIM/1", "DCIM/2", "vendor"]);
}

#[test]
fn incomplete_restore_of_a_lost_directory_causes_no_removal() {
    let devices = create_device_with_lost_directory();
    devices.start_pass(0).continue_with(Program::GetPath("DCIM".into())).run_steps(ALL_MESSAGES).unwrap().unwrap();
    devices.run_passes(&[0]);
    assert_eq!(devices.list_texts(0, ""), ["DCIM/1", "DCIM/2", "vendor"]);
}

#[test]
fn older_image_of_the_directory_restores_no_deleted_file() {
    let devices = Devices::new();
    ["kept", "deleted"].into_iter().for_each(|name| devices.write_file(0, name, name));
    devices.run_passes(&[0]);
    let (time, path, trash) =
        (devices.machine.time.get(), devices.get_path(0, "deleted"), devices.directory.path().join("trash"));
    devices.machine.time.set(time * 2);
    fs::rename(&path, &trash).unwrap();
    devices.run_passes(&[0]);
    fs::rename(trash, path).unwrap();
    devices.machine.time.set(time);
    devices.machine.image_time.set(Some(devices.machine.get_time()));
    devices.run_passes(&[0]);
    assert_eq!(devices.list_texts(0, ""), ["kept"]);
}

#[test]
fn get_of_one_file_into_an_older_image_causes_no_removal() {
    let devices = Devices::new();
    devices.write_file(0, "plan", "plan");
    let image_time = devices.machine.get_time();
    ["urgent", "added"].into_iter().for_each(|name| devices.write_file(0, name, name));
    devices.run_passes(&[0]);
    ["urgent", "added"].into_iter().for_each(|name| fs::remove_file(devices.get_path(0, name)).unwrap());
    devices.machine.image_time.set(Some(image_time));
    devices.start_pass(0).continue_with(Program::GetPath("urgent".into())).run_steps(ALL_MESSAGES).unwrap().unwrap();
    devices.machine.image_time.take();
    devices.run_passes(&[0, 1]);
    assert_eq!(devices.list_texts(1, ""), ["added", "plan", "urgent"]);
}

#[test]
fn get_of_one_file_keeps_a_file_whose_name_differs_only_in_case() {
    let devices = Devices::new();
    devices.write_file(0, "Plan", "remote");
    devices.run_passes(&[0]);
    devices.write_file(1, "Plan", "local");
    devices.machine.alias.replace(Some(devices.get_path(1, "Plan")));
    devices.start_pass(1).continue_with(Program::GetPath("Plan".into())).run_steps(ALL_MESSAGES).unwrap().unwrap_err();
    assert_eq!(devices.list_texts(1, ""), ["local"]);
}

#[test]
fn path_in_the_key_of_a_state_has_the_listed_case() {
    let devices =
        Devices { machine: Rc::new(Machine { lacks_directory_ids: true, ..Machine::default() }), ..Devices::new() };
    devices.write_file(0, "Notes/plan", "text");
    let corrected_path = devices.machine.run_process(|| correct_case(&devices.get_path(0, "notes")));
    assert_eq!(corrected_path, devices.get_path(0, "Notes"));
}

#[test]
fn second_disk_without_directory_ids_has_its_own_bases() {
    let devices =
        Devices { machine: Rc::new(Machine { lacks_directory_ids: true, ..Machine::default() }), ..Devices::new() };
    ["a", "b", "c", "deleted", "first"].into_iter().for_each(|name| devices.write_file(0, name, name));
    // Release 0.4 read no volume ID.
    devices.run_passes(&[0]);
    devices.machine.volume_id.set(Some(1));
    fs::remove_file(devices.get_path(0, "deleted")).unwrap();
    devices.run_passes(&[0]);
    devices.machine.volume_id.set(Some(2));
    fs::remove_file(devices.get_path(0, "first")).unwrap();
    devices.run_passes(&[0, 1]);
    assert_eq!(devices.list_texts(1, ""), ["a", "b", "c", "first"]);
}
