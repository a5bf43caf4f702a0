//! Devices of one bucket, which a test steps itself.

use std::fs::{self, File};
use std::path::PathBuf;
use std::rc::Rc;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use bucketlog_files::VaultPath;
use parking_lot::Mutex;
use tempfile::TempDir;

use super::super::machine::Machine;
use super::super::network::{Bucket, Connection};
use super::super::oracle::list_tree;
use super::super::process::{ALL_MESSAGES, DIRECTORY_NAME, Process, Program};

pub(super) struct Devices {
    pub directory: TempDir,
    pub machine: Rc<Machine>,
    pub bucket: Arc<Mutex<Bucket>>,
}

impl Devices {
    pub fn new() -> Self {
        Self {
            directory: tempfile::tempdir_in("/dev/shm").or_else(|_| tempfile::tempdir()).unwrap(),
            machine: Rc::default(),
            bucket: Arc::default(),
        }
    }

    pub fn get_path(&self, device: usize, name: &str) -> PathBuf {
        self.directory.path().join(device.to_string()).join(DIRECTORY_NAME).join(name)
    }

    /// It takes one second.
    pub fn write_file(&self, device: usize, name: &str, text: &str) {
        let path = self.get_path(device, name);
        fs::create_dir_all(path.parent().unwrap()).and_then(|()| fs::write(&path, text)).unwrap();
        self.machine.time.update(|time| time + Duration::from_secs(1));
        File::open(path).unwrap().set_modified(UNIX_EPOCH + self.machine.time.get()).unwrap();
    }

    pub fn start_pass(&self, device: usize) -> Process {
        self.start_program(device, Program::Sync { is_continuous: true })
    }

    pub fn start_program(&self, device: usize, program: Program) -> Process {
        let (home, connection) = (self.directory.path().join(device.to_string()), Connection::new(self.bucket.clone()));
        Process::start(program, &self.machine, connection, &home, &VaultPath::default(), 0)
    }

    pub fn run_passes(&self, devices: &[usize]) {
        devices.iter().for_each(|device| drop(self.start_pass(*device).run_steps(ALL_MESSAGES).unwrap().unwrap()));
    }

    /// Returns the sorted texts of the files below the directory `name`, without hidden ones.
    pub fn list_texts(&self, device: usize, name: &str) -> Vec<String> {
        let mut texts: Vec<_> =
            list_tree(&self.get_path(device, name)).into_values().filter_map(|item| item.0).collect();
        texts.sort();
        texts
    }
}
