//! Schedules the events of one seed, and checks the result.

use std::cell::{Cell, RefCell};
use std::fmt::Debug;
use std::path::PathBuf;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::seq::IteratorRandom;
use rand::{RngExt, SeedableRng};
use tempfile::TempDir;

use super::Trace;
use super::device::Device;
use super::machine::Machine;
use super::network::{Bucket, Connection};
use super::oracle::{Listing, Oracle, list_tree};
use super::process::{ALL_MESSAGES, DIRECTORY_NAME, Process, Program};
use super::user::{MOUNT_NAME, Users, list_files};
use crate::files::{FileError, SyncReport, VaultPath};

const DEVICE_COUNT: usize = 3;
const SYNC: Program = Program::Sync { is_continuous: false };
/// Without faults and edits, the directories must be equal after this many passes of each device.
const CONVERGENCE_ROUND_COUNT: usize = 2;

pub(super) struct World {
    devices: Vec<Device>,
    pub users: Rc<RefCell<Users>>,
    random: StdRng,
    bucket: Arc<Mutex<Bucket>>,
    archive: Option<Bucket>,
    import_count: usize,
    remote: VaultPath,
    time: Rc<Cell<Duration>>,
    /// True if only device 0 changes files. Then no conflict may arise, and no pass may change its directory.
    has_single_editor: bool,
    /// The directory of the single editor after its last change.
    edited_listing: Rc<RefCell<Listing>>,
    home_count: usize,
    directory: TempDir,
}

impl World {
    pub fn new(seed: u64) -> Self {
        let mut random = StdRng::seed_from_u64(seed);
        let users = Users {
            random: StdRng::seed_from_u64(random.random()),
            oracle: Oracle::default(),
            trace: Trace::default(),
            write_count: 0,
        };
        let mut world = Self {
            devices: Vec::new(),
            users: Rc::new(RefCell::new(users)),
            bucket: Arc::default(),
            archive: None,
            import_count: 0,
            remote: if random.random() { "/" } else { "tree" }.parse().unwrap(),
            time: Rc::new(Cell::new(Duration::from_secs(1_700_000_000))),
            has_single_editor: random.random_ratio(1, 4),
            edited_listing: Rc::default(),
            home_count: 0,
            // On tmpfs, `fsync` costs nothing.
            directory: tempfile::tempdir_in("/dev/shm").or_else(|_| tempfile::tempdir()).unwrap(),
            random,
        };
        for _ in 0..DEVICE_COUNT {
            let machine =
                Machine { time: world.time.clone(), has_coarse_times: world.random.random(), ..Machine::default() };
            let device = Device::create(world.generate_home(), machine, world.random.random());
            world.devices.push(device);
        }
        world.edited_listing.replace(world.devices[0].list_directory());
        world
    }

    /// Returns the first violation of a property.
    pub fn run_seed(&mut self) -> Result<(), String> {
        for _ in 0..self.random.random_range(20..120) {
            self.time.update(|time| time + Duration::from_millis(self.random.random_range(1..700)));
            let index = self.random.random_range(0..DEVICE_COUNT);
            self.run_event(index)?;
            self.check_single_editor()?;
        }
        self.check_convergence()?;
        self.check_single_editor()?;
        self.users.borrow().oracle.check_result(&self.devices[0].list_directory())
    }

    fn run_event(&mut self, index: usize) -> Result<(), String> {
        let device = &self.devices[index];
        let (is_running, is_mounted) = (device.process.is_some(), device.unmounted_path.is_none());
        match self.random.random_range(0..100) {
            0..30 if !is_mounted => {
                self.record_event("mount", index, ());
                self.devices[index].mount_disk();
            }
            0..30 => self.create_user_action(if self.has_single_editor { 0 } else { index })(),
            30..33 if is_mounted => {
                let prefers_nested = self.random.random();
                self.devices[index].unmount_disk(prefers_nested);
                self.record_event("unmount", index, &self.devices[index].unmounted_path);
            }
            33..36 if !is_running && is_mounted => {
                // In a copy, a deleted file cannot be told from one that was not copied, so a `sync` comes between.
                let is_copy = !device.has_unsynced_edit();
                self.record_event(if is_copy { "copy profile and directory" } else { "rename directory" }, index, ());
                let home = self.generate_home();
                self.devices[index].move_home(home, is_copy);
            }
            36 => self.archive = Some(self.bucket.lock().clone()),
            37 => self.import_bucket()?,
            38 if !is_running && !self.has_single_editor => self.remove_remote_tree(index)?,
            39..46 => {
                let is_full = self.random.random_ratio(1, 7);
                self.bucket.lock().is_full = is_full;
                self.record_event(if is_full { "fill bucket" } else { "free bucket" }, index, ());
            }
            46..52 if is_running => self.interrupt_process(index),
            _ => {
                if !is_running {
                    let program = self.choose_program(index);
                    self.start_process(index, program);
                    self.schedule_disk_event(index);
                }
                let message_count = if self.random.random() { ALL_MESSAGES } else { self.random.random_range(1..14) };
                self.run_process(index, message_count)?;
            }
        }
        Ok(())
    }

    fn create_user_action(&self, index: usize) -> impl FnOnce() + use<> {
        let device = &self.devices[index];
        let (users, time, edit_count) = (self.users.clone(), self.time.clone(), device.edit_count.clone());
        let (root, is_mounted, may_remove) =
            (device.get_directory(), device.unmounted_path.is_none(), device.synced_edit_count.is_some());
        // An edit in a copy that has not synchronized yet has no base, and so is a conflict.
        let is_allowed = is_mounted && (!self.has_single_editor || index == 0 && may_remove);
        let edited_listing = self.has_single_editor.then(|| self.edited_listing.clone());
        move || {
            if is_allowed {
                time.update(|time| time + Duration::from_millis(1));
                let is_edit = users.borrow_mut().change_directory(index, &root, time.get(), may_remove);
                edit_count.update(|count| count + usize::from(is_edit));
                edited_listing.inspect(|listing| drop(listing.replace(list_tree(&root))));
            }
        }
    }

    fn choose_program(&mut self, index: usize) -> Program {
        let device = &self.devices[index];
        let has_state = device.unmounted_path.is_none() && device.synced_edit_count > Some(0);
        match self.random.random_range(0..20) {
            0..2 => Program::CollectGarbage,
            2 if has_state => Program::Put,
            // A `get` restores the files that the user has deleted, as requested.
            3 if has_state && !device.has_unsynced_edit() => Program::Get,
            number => Program::Sync { is_continuous: number % 2 == 0 },
        }
    }

    fn start_process(&mut self, index: usize, program: Program) {
        let name = match program {
            Program::Sync { .. } => "sync",
            Program::Put => "put",
            Program::Get => "get",
            Program::CollectGarbage => "gc",
            Program::Remove(_) => "rm",
        };
        self.record_event(name, index, &program);
        let (device, connection) = (&mut self.devices[index], Connection::new(self.bucket.clone()));
        let process = match device
            .idle_process
            .take()
            .filter(|process| process.can_continue() && self.random.random_ratio(7, 8))
        {
            Some(process) => process.continue_with(program),
            None => Process::start(program, &device.machine, connection, &device.home, &self.remote, self.import_count),
        };
        device.process = Some((process, Some(device.edit_count.get())));
    }

    /// Schedules a kill, a full disk or a user's change between two disk steps of the process.
    fn schedule_disk_event(&mut self, index: usize) {
        let (users, change_directory) = (self.users.clone(), self.create_user_action(index));
        let (kind, step_count, failure_count) =
            (self.random.random_range(0..5), self.random.random_range(0..16), self.random.random_range(1..8));
        let is_get = self.devices[index].process.as_ref().is_some_and(|(process, _)| process.program == Program::Get);
        let action = move |machine: &Machine| {
            let name = match kind {
                0 | 1 => {
                    machine.is_killed.set(true);
                    "kill at a disk step"
                }
                2 => {
                    machine.failing_step_count.set(failure_count);
                    "fill disk"
                }
                3 if !is_get => {
                    change_directory();
                    "change at a disk step"
                }
                _ => return,
            };
            users.borrow_mut().trace.record_event(name, index, step_count);
        };
        self.devices[index].machine.scheduled_action.replace(Some((step_count, Box::new(action))));
    }

    fn interrupt_process(&mut self, index: usize) {
        let device = &mut self.devices[index];
        let name = match self.random.random_range(0..3) {
            0 => {
                device.kill_process();
                "kill at a message"
            }
            1 => {
                device.process = None;
                "cancel"
            }
            _ => {
                device.process.iter().for_each(|(process, _)| process.connection.permits.close());
                "disconnect"
            }
        };
        self.record_event(name, index, ());
    }

    /// Returns the result of the process if it has ended.
    fn run_process(
        &mut self,
        index: usize,
        message_count: usize,
    ) -> Result<Option<Result<SyncReport, FileError>>, String> {
        let device = &mut self.devices[index];
        let (mut process, start_edit_count) = device.process.take().unwrap();
        let result = process.run_steps(if process.program == Program::Get { ALL_MESSAGES } else { message_count });
        let is_sync = matches!(process.program, Program::Sync { .. });
        if is_sync && process.connection.append_count.load(Ordering::Relaxed) > 0 && !device.has_unsynced_edit() {
            return Err(format!("upload without an edit: device {index}, {result:?}"));
        }
        let is_complete = is_sync && matches!(&result, Some(Ok(report)) if report.skipped.is_empty());
        if is_complete && device.unmounted_path.is_none() {
            device.synced_edit_count = start_edit_count.or(device.synced_edit_count);
        }
        match result {
            None => device.process = Some((process, start_edit_count)),
            Some(_) => device.idle_process = Some(process),
        }
        self.record_event(
            if result.is_some() { "exit" } else { "pause" },
            index,
            (self.bucket.lock().entries.len(), &result),
        );
        Ok(result)
    }

    /// Runs `program` without faults.
    fn run_program(&mut self, index: usize, program: Program) -> Result<SyncReport, String> {
        self.start_process(index, program);
        let result = self.run_process(index, ALL_MESSAGES)?.ok_or("no convergence: a command does not end")?;
        result.map_err(|error| format!("no convergence: device {index} fails with {error:?}"))
    }

    /// Moves all devices to a copy of the bucket, or of an older archive.
    fn import_bucket(&mut self) -> Result<(), String> {
        let archive = self.archive.take().filter(|_| !self.has_single_editor);
        self.record_event(
            if archive.is_some() { "import an older archive" } else { "import" },
            0,
            archive.as_ref().map(|archive| archive.entries.len()),
        );
        self.devices.iter_mut().for_each(Device::kill_process);
        self.import_count += 1;
        if let Some(archive) = archive {
            *self.bucket.lock() = archive;
            for device in &mut self.devices {
                device.mount_disk();
                device.edit_count.update(|count| count + 1);
            }
            let listings: Vec<Listing> = self.devices.iter().map(Device::list_directory).collect();
            let remote_listing = self.list_remote_tree()?;
            self.users.borrow_mut().oracle.record_rollback(&remote_listing, &listings);
        }
        Ok(())
    }

    fn remove_remote_tree(&mut self, index: usize) -> Result<(), String> {
        let listing = self.list_remote_tree()?;
        let Some(path) = listing.keys().filter(|path| *path != MOUNT_NAME).choose(&mut self.random) else {
            return Ok(());
        };
        list_files(&listing, path).for_each(|(path, text)| self.users.borrow_mut().oracle.record_removal(path, text));
        self.bucket.lock().is_full = false;
        self.run_program(index, Program::Remove(format!("{}/{path}", self.remote).parse().unwrap())).map(drop)
    }

    /// Returns what a new device downloads.
    fn list_remote_tree(&mut self) -> Result<Listing, String> {
        let (home, connection) = (self.generate_home(), Connection::new(self.bucket.clone()));
        match Process::start(SYNC, &Rc::default(), connection, &home, &self.remote, 0).run_steps(ALL_MESSAGES) {
            Some(Ok(_)) => Ok(list_tree(&home.join(DIRECTORY_NAME))),
            result => Err(format!("lost edit: a new device fails with {result:?}")),
        }
    }

    fn check_single_editor(&self) -> Result<(), String> {
        if !self.has_single_editor || self.devices[0].unmounted_path.is_some() {
            return Ok(());
        }
        let (expected, actual) = (self.edited_listing.borrow(), self.devices[0].list_directory());
        if *expected == actual {
            Ok(())
        } else {
            Err(format!("changed directory of the only editor: expected {expected:?}, actual {actual:?}"))
        }
    }

    fn check_convergence(&mut self) -> Result<(), String> {
        self.record_event("end of faults", 0, ());
        self.bucket.lock().is_full = false;
        self.devices.iter_mut().for_each(Device::kill_process);
        self.devices.iter_mut().for_each(Device::mount_disk);
        for pass_index in 0..CONVERGENCE_ROUND_COUNT * DEVICE_COUNT {
            self.run_program(pass_index % DEVICE_COUNT, SYNC)?;
        }
        let expected = self.list_remote_tree()?;
        for index in 0..DEVICE_COUNT {
            let (report, actual) = (self.run_program(index, SYNC)?, self.devices[index].list_directory());
            if report != SyncReport::default() || actual != expected {
                let extra: Vec<_> = actual.iter().filter(|(path, item)| expected.get(*path) != Some(item)).collect();
                let missing: Vec<_> = expected.iter().filter(|(path, item)| actual.get(*path) != Some(item)).collect();
                return Err(format!("no convergence: device {index} has {extra:?} and lacks {missing:?}; {report:?}"));
            }
        }
        Ok(())
    }

    fn generate_home(&mut self) -> PathBuf {
        self.home_count += 1;
        self.directory.path().join(self.home_count.to_string())
    }

    fn record_event(&self, name: &'static str, device: usize, details: impl Debug) {
        self.users.borrow_mut().trace.record_event(name, device, details);
    }
}
