//! Removals that meet a restore, an ignored file or a nested target. Each case first cancels its decisive command after
//! some messages, and then repeats it.

use std::fs;

use itertools::iproduct;

use super::super::oracle::list_tree;
use super::super::process::{ALL_MESSAGES, Program};
use super::harness::Devices;
use crate::{SkipReason, SyncReport};

const SYNC: Program = Program::Sync { is_continuous: false };
const MESSAGE_COUNTS: std::ops::Range<usize> = 0..8;

impl Devices {
    fn run_program(&self, device: usize, program: Program) -> SyncReport {
        self.start_program(device, program).run_steps(ALL_MESSAGES).unwrap().unwrap()
    }

    fn run_twice(&self, device: usize, program: Program, message_count: usize) -> SyncReport {
        drop(self.start_program(device, program.clone()).run_steps(message_count));
        self.run_program(device, program)
    }

    /// Returns the paths that a new device downloads.
    fn list_remote_paths(&self) -> Vec<String> {
        self.run_passes(&[2]);
        list_tree(&self.get_path(2, "")).into_keys().collect()
    }

    /// Stores `d/kept`, `d/file` and the directory `d/empty` on devices 0 and 1, and lets device 1 remove the last two.
    /// Device 0 applies that unless it `is_outdated`. Returns the version that has all three.
    fn remove_stored_items(&self, is_outdated: bool) -> u64 {
        ["d/kept", "d/file"].into_iter().for_each(|name| self.write_file(0, name, name));
        fs::create_dir(self.get_path(0, "d/empty")).unwrap();
        self.run_passes(&[0, 1]);
        let version = self.bucket.lock().entries.len() as u64 - 1;
        fs::remove_file(self.get_path(1, "d/file")).and_then(|()| fs::remove_dir(self.get_path(1, "d/empty"))).unwrap();
        self.run_passes(if is_outdated { &[1] } else { &[1, 0] });
        version
    }
}

#[test]
fn get_cancels_the_restore_of_removed_items() {
    for (is_outdated, message_count) in iproduct!([true, false], MESSAGE_COUNTS) {
        let devices = Devices::new();
        let version = devices.remove_stored_items(is_outdated);
        devices.run_program(0, Program::GetVersion("d".into(), version));
        devices.run_twice(0, Program::Get, message_count);
        let report = devices.run_program(0, SYNC);
        assert_eq!(devices.list_remote_paths(), ["d", "d/kept"], "is_outdated {is_outdated}");
        assert_eq!(Vec::from_iter(report.skipped.iter().map(|item| &item.reason)), [&SkipReason::Deleted]);
        devices.run_program(0, Program::PutPath("d/file".into()));
        assert_eq!(devices.list_remote_paths(), ["d", "d/file", "d/kept"]);
    }
}

#[test]
fn restored_empty_directory_is_stored() {
    for (is_outdated, target, message_count) in iproduct!([true, false], ["d", "d/empty"], MESSAGE_COUNTS) {
        let devices = Devices::new();
        let version = devices.remove_stored_items(is_outdated);
        devices.run_twice(0, Program::GetVersion(target.into(), version), message_count);
        devices.run_passes(&[0]);
        assert!(devices.list_remote_paths().contains(&"d/empty".into()), "is_outdated {is_outdated}, {target}");
    }
}

#[test]
fn deleted_directory_does_not_return_for_an_ignored_file() {
    for message_count in MESSAGE_COUNTS {
        let devices = Devices::new();
        ["kept", "d/e/file", "d/e/file~"].into_iter().for_each(|name| devices.write_file(0, name, name));
        devices.run_passes(&[0]);
        devices.run_program(0, Program::Put);
        fs::remove_dir_all(devices.get_path(0, "d")).unwrap();
        devices.run_twice(0, SYNC, message_count);
        assert_eq!(devices.run_program(0, SYNC), SyncReport::default());
        assert!(!devices.get_path(0, "d").exists());
        devices.write_file(1, "d/e/new", "new");
        devices.run_passes(&[1, 0]);
        assert_eq!(devices.list_texts(0, "d"), ["new"]);
    }
}

#[test]
fn deleted_nested_target_does_not_return() {
    for message_count in MESSAGE_COUNTS {
        let devices = Devices::new();
        ["kept", "d/edited", "d/unchanged"].into_iter().for_each(|name| devices.write_file(0, name, name));
        devices.run_program(0, Program::Put);
        devices.write_file(0, "d/edited", "edit");
        devices.run_twice(0, Program::SyncPath("d".into()), message_count);
        fs::remove_dir_all(devices.get_path(0, "d")).unwrap();
        devices.run_passes(&[0]);
        assert_eq!(devices.list_remote_paths(), ["kept"]);
    }
}

#[test]
fn deleted_nested_target_does_not_return_after_a_kill() {
    for (is_put, is_moved) in iproduct!([false, true], [false, true]) {
        for step_count in 0.. {
            let devices = Devices::new();
            ["kept", "d/edited", "d/unchanged"].into_iter().for_each(|name| devices.write_file(0, name, name));
            devices.run_program(0, Program::Put);
            ["d/edited", "d/added"].into_iter().for_each(|name| devices.write_file(0, name, "edit"));
            let mut pass = devices.start_program(0, Program::SyncPath("d".into()));
            devices.machine.scheduled_action.replace(Some((step_count, Box::new(|item| item.is_killed.set(true)))));
            drop(pass.run_steps(ALL_MESSAGES).unwrap());
            let is_complete = devices.machine.scheduled_action.take().is_some();
            drop(pass);
            match is_moved {
                true => fs::rename(devices.get_path(0, "d"), devices.directory.path().join("moved")).unwrap(),
                false => fs::remove_dir_all(devices.get_path(0, "d")).unwrap(),
            }
            devices.run_program(0, if is_put { Program::Put } else { SYNC });
            assert_eq!(devices.list_remote_paths(), ["kept"], "is_put {is_put}, step_count {step_count}");
            if is_complete {
                break;
            }
        }
    }
}

#[test]
fn deleted_nested_target_does_not_return_after_a_pass_beside_the_first_put() {
    for message_count in 0.. {
        let devices = Devices::new();
        ["kept", "d/edited"].into_iter().for_each(|name| devices.write_file(0, name, name));
        let mut put = devices.start_program(0, Program::Put);
        if put.run_steps(message_count).is_some() {
            break;
        }
        ["d/edited", "d/added"].into_iter().for_each(|name| devices.write_file(0, name, "edit"));
        devices.run_program(0, Program::SyncPath("d".into()));
        put.run_steps(ALL_MESSAGES).unwrap().unwrap();
        fs::remove_dir_all(devices.get_path(0, "d")).unwrap();
        devices.run_passes(&[0]);
        assert_eq!(devices.list_remote_paths(), ["kept"], "message_count {message_count}");
    }
}
