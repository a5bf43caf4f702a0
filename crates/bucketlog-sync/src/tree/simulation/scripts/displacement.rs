//! A save, a kill or a new link before each disk step of a pass that replaces or removes a file.

use std::cell::Cell;
use std::fs::{self, Permissions};
use std::os::unix::fs::{MetadataExt, PermissionsExt, symlink};
use std::path::PathBuf;
use std::process::Command;
use std::rc::Rc;
use std::time::Duration;

use bucketlog_files::FileError;
use itertools::iproduct;

use super::super::machine::Machine;
use super::super::oracle::list_tree;
use super::super::process::{ALL_MESSAGES, Program};
use super::harness::Devices;

/// Returns devices of which device 1 has the outdated file `directory/note`.
fn create_devices(is_removal: bool, lacks_rename_flags: bool) -> Devices {
    let devices = Devices { machine: Rc::new(Machine { lacks_rename_flags, ..Machine::default() }), ..Devices::new() };
    devices.write_file(0, "directory/note", "old");
    devices.run_passes(&[0, 1]);
    match is_removal {
        true => fs::remove_file(devices.get_path(0, "directory/note")).unwrap(),
        false => devices.write_file(0, "directory/note", "new"),
    }
    devices.run_passes(&[0]);
    devices.machine.time.update(|time| time + Duration::from_secs(10));
    devices
}

/// Runs a pass of device 1 with `action` after `step_count` disk steps. Returns false if the pass has no further step.
fn run_with_action(devices: &Devices, step_count: usize, action: impl FnOnce(&Machine) + 'static) -> bool {
    let mut pass = devices.start_pass(1);
    devices.machine.scheduled_action.replace(Some((step_count, Box::new(action))));
    drop(pass.run_steps(ALL_MESSAGES).unwrap());
    devices.machine.scheduled_action.take().is_none()
}

#[test]
fn save_before_any_disk_step_survives_also_a_later_kill() {
    for (is_removal, lacks_rename_flags, kill_delay) in iproduct!([false, true], [false, true], [0, 1, usize::MAX]) {
        for step_count in 0.. {
            let devices = create_devices(is_removal, lacks_rename_flags);
            let (source, path) = (devices.directory.path().join("save"), devices.get_path(1, "directory/note"));
            fs::write(&source, "save").unwrap();
            run_with_action(&devices, step_count, move |machine| {
                fs::rename(source, path).unwrap();
                machine.scheduled_action.replace(Some((kill_delay, Box::new(|machine| machine.is_killed.set(true)))));
            });
            if devices.directory.path().join("save").exists() {
                break;
            }
            devices.run_passes(&[1, 0]);
            let texts = devices.list_texts(0, "");
            assert!(texts == ["save"] || texts == ["new", "save"], "{texts:?} at step_count {step_count}");
        }
    }
}

#[test]
fn file_is_kept_after_a_kill_at_any_disk_step_exactly_if_its_version_is_discarded() {
    for (is_removal, lacks_rename_flags, is_discarded) in iproduct!([false, true], [false, true], [false, true]) {
        for step_count in 0.. {
            let devices = create_devices(is_removal, lacks_rename_flags);
            if is_discarded {
                devices.start_pass(0).continue_with(Program::CollectGarbage).run_steps(ALL_MESSAGES).unwrap().unwrap();
            }
            let is_killed = run_with_action(&devices, step_count, |machine| machine.is_killed.set(true));
            devices.run_passes(&[1]);
            let kept_texts = devices.list_texts(1, ".bucketlog-kept");
            assert_eq!(kept_texts, ["old"][..is_discarded.into()], "step_count {step_count}");
            assert_eq!(devices.list_texts(1, ""), ["new"][is_removal.into()..]);
            let entry_counts = ["", "directory"].map(|name| devices.get_path(1, name).read_dir().unwrap().count());
            assert_eq!(entry_counts, [1 + usize::from(is_discarded), usize::from(!is_removal)]);
            if !is_killed {
                break;
            }
        }
    }
}

#[test]
fn directory_that_becomes_a_link_before_any_disk_step_is_not_followed() {
    for is_removal in [false, true] {
        for step_count in 0.. {
            let devices = create_devices(is_removal, false);
            devices.write_file(0, "directory/added", "added");
            devices.run_passes(&[0]);
            devices.write_file(2, "note", "old");
            let (outside, directory) = (devices.get_path(2, ""), devices.get_path(1, "directory"));
            let (expected, target) = (list_tree(&outside), outside.clone());
            let has_link = run_with_action(&devices, step_count, move |_| {
                fs::rename(&directory, directory.with_extension("old")).unwrap();
                symlink(target, directory).unwrap();
            });
            assert_eq!(list_tree(&outside), expected, "step_count {step_count}");
            if !has_link {
                break;
            }
        }
    }
}

#[test]
fn get_of_one_file_removes_the_staging_directory_of_a_killed_one() {
    for step_count in 0..12 {
        let devices = create_devices(false, false);
        for kill_step in [step_count, usize::MAX] {
            let mut process = devices.start_pass(2).continue_with(Program::GetPath("directory/note".into()));
            devices
                .machine
                .scheduled_action
                .replace(Some((kill_step, Box::new(|machine| machine.is_killed.set(true)))));
            drop(process.run_steps(ALL_MESSAGES).unwrap());
        }
        assert_eq!(devices.get_path(2, "directory").read_dir().unwrap().count(), 1, "step_count {step_count}");
    }
}

#[test]
fn new_root_has_its_stored_mode_before_any_file_and_after_a_kill() {
    let programs = [Program::GetPath("directory".into()), Program::SyncPath("directory".into())];
    for (program, mode, step_count) in iproduct!(programs, [0o700, 0o777], 0..8) {
        let devices = create_devices(false, false);
        fs::set_permissions(devices.get_path(0, "directory"), Permissions::from_mode(mode)).unwrap();
        devices.run_passes(&[0]);
        let run_program = |kill_step| {
            let mut process = devices.start_pass(2).continue_with(program.clone());
            let kill_process = Box::new(|machine: &Machine| machine.is_killed.set(true));
            devices.machine.scheduled_action.replace(Some((kill_step, kill_process)));
            drop(process.run_steps(ALL_MESSAGES).unwrap());
            devices.get_path(2, "directory").metadata().unwrap().mode() & 0o1777
        };
        assert_eq!(run_program(step_count) & 0o777 & !mode, 0, "{program:?} at step_count {step_count}");
        assert_eq!(run_program(usize::MAX), mode, "{program:?} at step_count {step_count}");
    }
}

#[test]
fn directory_stays_until_the_file_that_replaces_it_is_downloaded() {
    let devices = create_devices(false, false);
    fs::remove_dir_all(devices.get_path(0, "directory")).unwrap();
    // It is too large for its record, so its download needs a message.
    let text = "x".repeat(100_000);
    devices.write_file(0, "directory", &text);
    devices.run_passes(&[0]);
    let mut pass = devices.start_pass(1);
    while pass.run_steps(1).is_none() {
        assert_eq!(devices.list_texts(1, ""), ["old"]);
    }
    assert!(devices.list_texts(1, "") == [text]);
}

#[test]
fn file_that_is_linked_before_a_kill_has_its_base() {
    for step_count in 0.. {
        let devices =
            Devices { machine: Rc::new(Machine { lacks_rename_flags: true, ..Machine::default() }), ..Devices::new() };
        devices.write_file(0, "other", "other");
        devices.run_passes(&[0, 1]);
        devices.write_file(0, "note", "old");
        devices.run_passes(&[0]);
        let is_killed = run_with_action(&devices, step_count, |machine| machine.is_killed.set(true));
        devices.write_file(0, "note", "new");
        devices.run_passes(&[0, 1]);
        assert_eq!(devices.list_texts(1, ""), ["new", "other"], "step_count {step_count}");
        if !is_killed {
            break;
        }
    }
}

/// Root ignores modes, so this checks the mode before the last disk step that finds the displaced file.
#[test]
fn removal_in_a_read_only_directory_is_finished_after_a_kill() {
    fn record_modes(machine: &Machine, directory: PathBuf, last_mode: Rc<Cell<u32>>) {
        if directory.read_dir().unwrap().any(|entry| entry.unwrap().file_name() != "note") {
            last_mode.set(directory.metadata().unwrap().mode() & 0o777);
        }
        machine.scheduled_action.replace(Some((0, Box::new(|machine| record_modes(machine, directory, last_mode)))));
    }
    for step_count in 0.. {
        let devices = create_devices(true, false);
        let (directory, last_mode) = (devices.get_path(1, "directory"), Rc::new(Cell::new(0o755)));
        fs::set_permissions(&directory, Permissions::from_mode(0o555)).unwrap();
        if !run_with_action(&devices, step_count, |machine| machine.is_killed.set(true)) {
            break;
        }
        let (path, mode) = (directory.clone(), last_mode.clone());
        run_with_action(&devices, 0, |machine| record_modes(machine, path, mode));
        assert_eq!(last_mode.get(), 0o755, "step_count {step_count}");
        assert_eq!((directory.read_dir().unwrap().count(), directory.metadata().unwrap().mode() & 0o777), (0, 0o555));
    }
}

/// Calls `check` after a kill at each disk step of a pass in which device 1 gets `directory/note` by a hard link.
fn kill_linking_pass(check: impl Fn(&Devices)) {
    for is_new_file in [false, true] {
        for step_count in 0.. {
            let devices = create_devices(is_new_file, true);
            if is_new_file {
                devices.run_passes(&[1]);
                devices.write_file(0, "directory/note", "new");
                devices.run_passes(&[0]);
            }
            if !run_with_action(&devices, step_count, |machine| machine.is_killed.set(true)) {
                break;
            }
            devices.machine.wait_for_clock_tick(&devices.get_path(1, ""));
            check(&devices);
        }
    }
}

#[test]
fn file_that_is_linked_before_a_kill_stays_deleted() {
    kill_linking_pass(|devices| {
        if devices.list_texts(1, "") == ["new"] {
            fs::remove_file(devices.get_path(1, "directory/note")).unwrap();
            devices.run_passes(&[1, 0]);
            assert_eq!([0, 1].map(|device| devices.list_texts(device, "")), [[""; 0]; 2]);
        }
    });
}

#[test]
fn file_that_is_linked_before_a_kill_gets_no_second_name_after_an_edit() {
    kill_linking_pass(|devices| {
        if devices.list_texts(1, "") == ["new"] {
            devices.write_file(1, "directory/note", "edited");
            devices.run_passes(&[1]);
            assert_eq!(devices.list_texts(1, ""), ["edited"]);
        }
    });
}

#[test]
fn recursive_change_after_a_kill_removes_no_staged_file() {
    // A marker changes before its file does.
    let to_script = |command| format!("find . -type f | sort -r | xargs -rn1 {command}");
    for script in [to_script("chmod u+r"), to_script("touch"), "cp -al . ../backup".into()] {
        kill_linking_pass(|devices| {
            let status = Command::new("sh").args(["-c", &script]).current_dir(devices.get_path(1, "")).status();
            assert!(status.unwrap().success());
            devices.run_passes(&[1, 0]);
            assert_eq!([0, 1].map(|device| devices.list_texts(device, "")), [["new"]; 2], "{script}");
        });
    }
}

/// The kernel can read its clock twice for one `touch`.
#[test]
fn touch_that_sets_a_later_change_time_removes_no_staged_file() {
    let script = "find . -type f | sort -r | xargs -rn1 touch; sleep 0.02; \
        find . -type f ! -name '*.link-*' | xargs -r touch -a";
    kill_linking_pass(|devices| {
        assert!(
            Command::new("sh").args(["-c", script]).current_dir(devices.get_path(1, "")).status().unwrap().success()
        );
        devices.run_passes(&[1, 0]);
        assert_eq!([0, 1].map(|device| devices.list_texts(device, "")), [["new"]; 2]);
    });
}

/// Returns devices of which device 1 was killed after it had displaced `directory/note`, and before it replaced it.
fn kill_between_renames(prepare: impl Fn(&Devices)) -> Devices {
    let kill_pass = |step_count| {
        let devices = create_devices(false, true);
        prepare(&devices);
        assert!(run_with_action(&devices, step_count, |machine| machine.is_killed.set(true)));
        Some(devices).filter(|devices| !devices.get_path(1, "directory/note").exists())
    };
    (0..).find_map(kill_pass).unwrap()
}

/// The file of device 1 loses its name in the bucket.
fn create_conflict(devices: &Devices) {
    devices.run_passes(&[1]);
    devices.write_file(1, "directory/note", "displaced");
    devices.write_file(0, "directory/note", "other");
    devices.run_passes(&[1, 0]);
    devices.machine.time.update(|time| time + Duration::from_secs(10));
}

#[test]
fn file_that_is_created_between_two_renames_is_no_edit_of_the_displaced_one() {
    let devices = kill_between_renames(create_conflict);
    devices.write_file(1, "directory/note", "created");
    devices.run_passes(&[1, 0]);
    assert_eq!(devices.list_texts(0, ""), ["created", "displaced", "other"]);
}

#[test]
fn displaced_file_keeps_its_base_during_a_put_or_a_nested_sync() {
    for program in [Program::Put, Program::SyncPath("directory".into())] {
        let devices = kill_between_renames(|_| {});
        fs::remove_file(devices.get_path(0, "directory/note")).unwrap();
        devices.run_passes(&[0]);
        devices.start_pass(1).continue_with(program).run_steps(ALL_MESSAGES).unwrap().unwrap();
        devices.run_passes(&[1, 0]);
        assert_eq!(devices.list_texts(0, ""), [""; 0]);
    }
}

#[test]
fn displaced_file_whose_directory_is_replaced_leaves_no_base() {
    let devices = kill_between_renames(create_conflict);
    fs::remove_dir(devices.get_path(1, "directory")).unwrap();
    devices.write_file(1, "unrelated", "unrelated");
    devices.start_pass(1).continue_with(Program::Put).run_steps(ALL_MESSAGES).unwrap().unwrap();
    devices.write_file(1, "directory/note", "created");
    devices.run_passes(&[1, 0]);
    assert_eq!(devices.list_texts(0, ""), ["created", "displaced", "other", "unrelated"]);
}

#[test]
fn ignore_file_that_is_absent_only_during_the_scan_lets_nothing_through() {
    let devices = Devices::new();
    devices.write_file(1, ".bucketlogignore", "key");
    devices.write_file(1, "key", "secret");
    devices.run_passes(&[1]);
    let (path, backup_path) = (devices.get_path(1, ".bucketlogignore"), devices.directory.path().join("backup"));
    fs::rename(&path, &backup_path).unwrap();
    // Its removal is the first disk step after the scan.
    fs::create_dir(devices.get_path(1, ".bucketlog-partial-0000000000000000")).unwrap();
    assert!(run_with_action(&devices, 0, |_| fs::rename(backup_path, path).unwrap()));
    devices.run_passes(&[1]);
    let mut process = devices.start_pass(0).continue_with(Program::GetPath("key".into()));
    assert!(matches!(process.run_steps(ALL_MESSAGES), Some(Err(FileError::NotFound { .. }))));
}

#[test]
fn ignore_file_without_a_base_that_is_absent_only_during_the_scan_lets_nothing_through() {
    for name in [".bucketlogignore", "../.bucketlogignore"] {
        let devices = Devices::new();
        devices.write_file(1, "key", "secret");
        devices.write_file(1, name, "key\n.bucketlogignore");
        devices.run_passes(&[1]);
        let (path, backup_path) = (devices.get_path(1, name), devices.directory.path().join("backup"));
        fs::rename(&path, &backup_path).unwrap();
        fs::create_dir(devices.get_path(1, ".bucketlog-partial-0000000000000000")).unwrap();
        assert!(run_with_action(&devices, 0, |_| fs::rename(backup_path, path).unwrap()));
        devices.run_passes(&[1, 0]);
        assert_eq!(devices.list_texts(0, ""), [""; 0], "{name}");
        fs::remove_file(devices.get_path(1, name)).unwrap();
        devices.run_passes(&[1, 0]);
        assert_eq!(devices.list_texts(0, ""), ["secret"], "{name}");
    }
}
