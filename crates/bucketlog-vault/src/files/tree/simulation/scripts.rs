//! Schedules that need the simulated clock or an exact order of messages.

use std::fs::{self, File, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;
use std::rc::Rc;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use parking_lot::Mutex;
use tempfile::TempDir;

use super::machine::Machine;
use super::network::{Bucket, Connection};
use super::oracle::list_tree;
use super::process::{ALL_MESSAGES, DIRECTORY_NAME, Process, Program};
use crate::files::VaultPath;

struct Devices {
    directory: TempDir,
    machine: Rc<Machine>,
    bucket: Arc<Mutex<Bucket>>,
}

impl Devices {
    fn new() -> Self {
        Self { directory: tempfile::tempdir().unwrap(), machine: Rc::default(), bucket: Arc::default() }
    }

    fn get_path(&self, device: usize, name: &str) -> PathBuf {
        self.directory.path().join(device.to_string()).join(DIRECTORY_NAME).join(name)
    }

    /// It takes one second.
    fn write_file(&self, device: usize, name: &str, text: &str) {
        let path = self.get_path(device, name);
        fs::create_dir_all(path.parent().unwrap()).and_then(|()| fs::write(&path, text)).unwrap();
        self.machine.time.update(|time| time + Duration::from_secs(1));
        File::open(path).unwrap().set_modified(UNIX_EPOCH + self.machine.time.get()).unwrap();
    }

    fn start_pass(&self, device: usize) -> Process {
        let (home, connection) = (self.directory.path().join(device.to_string()), Connection::new(self.bucket.clone()));
        Process::start(
            Program::Sync { is_continuous: true },
            &self.machine,
            connection,
            &home,
            &VaultPath::default(),
            0,
        )
    }

    fn run_passes(&self, devices: &[usize]) {
        devices.iter().for_each(|device| drop(self.start_pass(*device).run_steps(ALL_MESSAGES).unwrap().unwrap()));
    }
}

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
