//! Schedules the events of one seed, and checks the result.

use std::cell::{Cell, RefCell};
use std::fmt::Debug;
use std::fs;
use std::path::{Path, PathBuf};
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bucketlog_files::{FileError, VaultPath};
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::seq::IteratorRandom;
use rand::{RngExt, SeedableRng};
use tempfile::TempDir;

use super::device::Device;
use super::history::BUCKET;
use super::machine::Machine;
use super::network::{Bucket, Connection};
use super::oracle::{Listing, TextEvent, list_tree};
use super::power::{WriteCache, walk_directory};
use super::process::{ALL_MESSAGES, DIRECTORY_NAME, Process, Program};
use super::user::{MOUNT_NAME, Users, list_files};
use crate::{SkipReason, Skipped, SyncReport};

pub(super) const DEVICE_COUNT: usize = 3;
const SYNC: Program = Program::Sync { is_continuous: false };
/// Without faults and edits, the directories must be equal after this many passes of each device.
const CONVERGENCE_ROUND_COUNT: usize = 2;

pub(super) struct World {
    devices: Vec<Device>,
    pub users: Rc<RefCell<Users>>,
    random: StdRng,
    /// Draws the power losses and the changes of copies, so that they do not shift a seed's other events.
    fault_random: StdRng,
    /// Draws the file systems without rename flags and the nested targets, for the same reason.
    variant_random: Option<StdRng>,
    /// Draws the times at which the appends of interrupted processes are saved, for the same reason.
    delivery_random: Option<StdRng>,
    /// True if a copy may be incomplete, have unstored edits, or lose files before its first pass.
    has_changed_copies: bool,
    bucket: Arc<Mutex<Bucket>>,
    /// With the number of actions that precede it.
    archive: Option<(Bucket, usize)>,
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
    /// Without `has_all_faults`, no device loses power and no copy differs from a synchronized directory.
    pub fn new(seed: u64, has_all_faults: bool) -> Self {
        let mut random = StdRng::seed_from_u64(seed);
        let users = Users::new(StdRng::seed_from_u64(random.random()));
        let mut fault_random = StdRng::seed_from_u64(!seed);
        let (remote, has_single_editor) = (if random.random() { "/" } else { "tree" }, random.random_ratio(1, 4));
        let mut world = Self {
            devices: Vec::new(),
            users: Rc::new(RefCell::new(users)),
            bucket: Arc::default(),
            archive: None,
            import_count: 0,
            remote: remote.parse().unwrap(),
            time: Rc::new(Cell::new(Duration::from_secs(1_700_000_000))),
            has_single_editor,
            has_changed_copies: has_all_faults && !has_single_editor && fault_random.random(),
            edited_listing: Rc::default(),
            home_count: 0,
            // On tmpfs, `fsync` costs nothing.
            directory: tempfile::tempdir_in("/dev/shm").or_else(|_| tempfile::tempdir()).unwrap(),
            random,
            fault_random,
            delivery_random: has_all_faults.then(|| StdRng::seed_from_u64(seed.rotate_left(32) ^ 2)),
            variant_random: has_all_faults.then(|| StdRng::seed_from_u64(seed.rotate_left(32) ^ 1)),
        };
        for index in 0..DEVICE_COUNT {
            let machine = Machine {
                time: world.time.clone(),
                has_coarse_times: world.random.random(),
                lacks_rename_flags: world.draw_variant(4),
                ..Machine::default()
            };
            let device = Device::create(world.generate_home(), machine, world.random.random());
            if has_all_faults && world.fault_random.random_ratio(1, 3) {
                let random = StdRng::seed_from_u64(world.fault_random.random());
                device.machine.write_cache.replace(Some(WriteCache::new(&device.home, random)));
            }
            let listings = [&Listing::new(), &device.list_directory()];
            world.users.borrow_mut().history.record_action(index, Vec::new(), listings);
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
            if self.fault_random.random_ratio(1, if self.devices[index].machine.is_killed.get() { 3 } else { 12 }) {
                self.cut_power(index);
            }
            if self.delivery_random.as_mut().is_some_and(|random| random.random_ratio(1, 16)) {
                let blob_count = self.bucket.lock().save_late_blobs();
                (blob_count > 0).then(|| self.record_event("save late appends", index, blob_count));
            }
            self.check_single_editor()?;
        }
        self.check_convergence()?;
        self.check_single_editor()?;
        self.users.borrow().history.check_result(&self.devices[0].list_directory())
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
            33..36 if !is_running && is_mounted => self.move_home(index),
            36 => self.archive = Some((self.bucket.lock().clone(), self.users.borrow().history.count_actions())),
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
                    if is_mounted && self.devices[index].synced_edit_count > Some(0) && self.draw_variant(8) {
                        self.sync_subdirectory(index)?;
                    }
                    let program = self.choose_program(index);
                    self.start_process(index, program);
                    self.schedule_disk_event(index);
                }
                let message_count = if self.random.random() { ALL_MESSAGES } else { self.random.random_range(1..14) };
                // After a pause or an edit, the report may be outdated.
                let edit_count = self.devices[index].edit_count.get();
                if let Some(Ok(report)) = self.run_process(index, message_count)?
                    && !is_running
                    && is_mounted
                    && self.devices[index].edit_count.get() == edit_count
                    && self.fault_random.random()
                {
                    self.resolve_missing_paths(index, &report)?;
                }
            }
        }
        Ok(())
    }

    /// Returns true in one of `period` calls.
    fn draw_variant(&mut self, period: u32) -> bool {
        self.variant_random.as_mut().is_some_and(|random| random.random_ratio(1, period))
    }

    fn sync_subdirectory(&mut self, index: usize) -> Result<(), String> {
        self.record_event("sync of a subdirectory", index, ());
        let (device, connection) = (&mut self.devices[index], Connection::new(self.bucket.clone()));
        let program = Program::SyncPath(MOUNT_NAME.into());
        device.idle_process = None;
        device.process = Some((
            Process::start(program, &device.machine, connection, &device.home, &self.remote, self.import_count),
            None,
        ));
        self.run_process(index, ALL_MESSAGES).map(drop)
    }

    fn create_user_action(&self, index: usize) -> impl FnOnce() + use<> {
        let device = &self.devices[index];
        let (users, time, edit_count) = (self.users.clone(), self.time.clone(), device.edit_count.clone());
        let (root, is_mounted, has_bases) =
            (device.get_directory(), device.unmounted_path.is_none(), device.synced_edit_count.is_some());
        // An edit in a copy that has not synchronized yet has no base, and so is a conflict.
        let is_allowed = is_mounted && (!self.has_single_editor || index == 0 && has_bases);
        let edited_listing = self.has_single_editor.then(|| self.edited_listing.clone());
        let (machine, may_remove) = (device.machine.clone(), has_bases || self.has_changed_copies);
        move || {
            if is_allowed {
                time.update(|time| time + Duration::from_millis(1));
                machine.wait_for_clock_tick(&root);
                machine.update_write_cache(WriteCache::begin_change);
                let action = users.borrow_mut().run_action(index, &root, time.get(), may_remove);
                if !has_bases {
                    users.borrow_mut().history.remove_bases(index);
                }
                machine.update_write_cache(|cache| cache.record_action(action.id, action.written_path));
                edit_count.update(|count| count + usize::from(action.is_edit));
                edited_listing.inspect(|listing| drop(listing.replace(action.listing)));
            }
        }
    }

    /// Renames or copies the device's home directory. A copy may be incomplete.
    fn move_home(&mut self, index: usize) {
        let is_copy = !self.devices[index].has_unsynced_edit() || self.has_changed_copies && self.fault_random.random();
        self.record_event(if is_copy { "copy profile and directory" } else { "rename directory" }, index, ());
        let home = self.generate_home();
        let device = &mut self.devices[index];
        device.move_home(home, is_copy);
        if !is_copy {
            return;
        }
        self.users.borrow_mut().history.remove_bases(index);
        if self.has_changed_copies && !device.has_unsynced_edit() && self.fault_random.random_ratio(1, 3) {
            let paths = device.list_directory().into_keys().filter(|path| path != MOUNT_NAME);
            let Some(path) = paths.choose(&mut self.fault_random) else { return };
            let local_path = device.get_directory().join(&path);
            fs::remove_file(&local_path).or_else(|_| fs::remove_dir_all(&local_path)).unwrap();
            self.record_event("omit from the copy", index, path);
        }
    }

    /// Does nothing on a device that never loses power.
    fn cut_power(&mut self, index: usize) {
        let machine = self.devices[index].machine.clone();
        if machine.write_cache.borrow().is_some() {
            self.devices[index].kill_process();
        }
        machine.update_write_cache(|cache| {
            let action_ids = cache.cut_power(&mut machine.original_inodes.borrow_mut());
            self.record_event("power loss, reverting user actions:", index, action_ids.len());
            action_ids.iter().for_each(|id| self.users.borrow_mut().history.revert_action(*id));
            if self.has_single_editor && !action_ids.is_empty() {
                self.edited_listing.replace(self.devices[index].list_directory());
            }
        });
    }

    /// Follows the advice for each path of a copy that `sync` cannot decide. Returns false if `report` has none.
    fn resolve_missing_paths(&mut self, index: usize, report: &SyncReport) -> Result<bool, String> {
        let (root, mut renames, mut has_paths) = (self.devices[index].get_directory(), Vec::new(), false);
        let mut deleted_paths = Vec::new();
        for Skipped { path: local_path, reason } in &report.skipped {
            let path = local_path.strip_prefix(&root).unwrap().to_str().unwrap();
            let is_removed = self.users.borrow().history.has_removed(index, path) || local_path.exists();
            let is_renamed = self.users.borrow().history.has_renamed_to(index, path);
            match reason {
                SkipReason::MissingFromCopy if is_removed => {
                    let listing = self.list_remote_tree()?;
                    self.remove_remote_path(index, &listing, path, true)?;
                }
                SkipReason::MissingFromCopy => drop(self.run_program(index, Program::GetPath(path.into()))?),
                SkipReason::PossiblyRenamed | SkipReason::Deleted if is_renamed => {
                    let (text, source) = (fs::read_to_string(local_path).unwrap(), path.to_owned());
                    renames.push(TextEvent::Rename { destination: source.clone(), source, text });
                    deleted_paths.extend((*reason == SkipReason::Deleted).then(|| path.to_owned()));
                }
                SkipReason::PossiblyRenamed => {
                    fs::remove_file(local_path).unwrap();
                    self.devices[index].flush_disks();
                }
                _ => continue,
            }
            self.record_event("decide a path of a copy", index, (path, reason));
            has_paths = true;
        }
        if !renames.is_empty() {
            // An earlier pass may have stored the rename, so the `put` counts as another edit.
            self.users.borrow_mut().history.record_action(index, renames, [&Listing::new(); 2]);
            self.bucket.lock().is_full = false;
            self.run_program(index, Program::Put)?;
            deleted_paths.into_iter().try_for_each(|path| self.run_program(index, Program::PutPath(path)).map(drop))?;
        }
        Ok(has_paths)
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
            Program::Sync { .. } | Program::SyncPath(_) => "sync",
            Program::Put | Program::PutPath(_) => "put",
            Program::Get | Program::GetPath(_) | Program::GetVersion(..) => "get",
            Program::CollectGarbage => "gc",
            Program::Remove { .. } => "rm",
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
        device.process = Some((process, Some((device.edit_count.get(), self.users.borrow().history.start_pass()))));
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
        let (mut process, mut start) = device.process.take().unwrap();
        // A paused process has planned with an earlier log, and the user may overwrite a text at a disk step.
        let (listing, edit_count) = ((!process.is_paused).then(|| device.list_directory()), device.edit_count.get());
        let result = process.run_steps(if process.program == Program::Get { ALL_MESSAGES } else { message_count });
        process.is_paused = result.is_none();
        if let Some(listing) = listing.filter(|_| device.edit_count.get() == edit_count) {
            let texts: Vec<_> = walk_directory(&device.get_directory())
                .into_iter()
                .flat_map(|item| fs::read_to_string(item.0))
                .collect();
            let is_destroyed =
                |text: &String| !text.is_empty() && !texts.contains(text) && !process.can_restore_text(text);
            if let Some(text) = listing.into_values().filter_map(|(text, _)| text).find(is_destroyed) {
                return Err(format!("destroyed contents: device {index} lacks {text}, which the log cannot restore"));
            }
        }
        let is_sync = matches!(process.program, Program::Sync { .. });
        if (is_sync || matches!(process.program, Program::SyncPath(_)))
            && process.connection.append_count.load(Ordering::Relaxed) > 0
            && !device.has_unsynced_edit()
        {
            return Err(format!("upload without an edit: device {index}, {result:?}"));
        }
        let is_complete = is_sync && matches!(&result, Some(Ok(report)) if report.skipped.is_empty());
        if let Some((edit_count, start)) = start.take_if(|_| is_complete && device.unmounted_path.is_none()) {
            // Actions that cancel each other leave nothing that a pass could flush.
            if process.connection.append_count.load(Ordering::Relaxed) == 0 && device.has_unsynced_edit() {
                device.machine.update_write_cache(WriteCache::commit_actions);
            }
            device.synced_edit_count = Some(edit_count);
            self.users.borrow_mut().history.complete_pass(index, start, process.program != SYNC);
        }
        match result {
            None => device.process = Some((process, start)),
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
            archive.as_ref().map(|(archive, _)| archive.entries.len()),
        );
        self.devices.iter_mut().for_each(Device::kill_process);
        self.import_count += 1;
        if let Some((archive, action_count)) = archive {
            *self.bucket.lock() = archive;
            for device in &mut self.devices {
                device.mount_disk();
                device.flush_disks();
                device.edit_count.update(|count| count + 1);
            }
            let listings: Vec<Listing> = self.devices.iter().map(Device::list_recovered_directory).collect();
            let remote_listing = self.list_remote_tree()?;
            self.users.borrow_mut().history.record_rollback(remote_listing, action_count, listings);
        }
        // They were sent to the replaced bucket.
        self.bucket.lock().late_blobs.clear();
        Ok(())
    }

    fn remove_remote_tree(&mut self, index: usize) -> Result<(), String> {
        let listing = self.list_remote_tree()?;
        let Some(path) = listing.keys().filter(|path| *path != MOUNT_NAME).choose(&mut self.random) else {
            return Ok(());
        };
        self.remove_remote_path(index, &listing, path, false)
    }

    /// With `is_confirmation`, it repeats a local removal or rename, and so gives up no text that the user has moved.
    fn remove_remote_path(
        &mut self,
        index: usize,
        listing: &Listing,
        path: &str,
        is_confirmation: bool,
    ) -> Result<(), String> {
        let to_event = |(path, text): (&String, &String)| match is_confirmation {
            true => TextEvent::Confirmation { path: path.clone(), text: text.clone() },
            false => TextEvent::Removal { path: path.clone(), text: text.clone() },
        };
        let events = list_files(listing, path).map(to_event).collect();
        let mut remaining = listing.clone();
        remaining.retain(|other, _| !Path::new(other).starts_with(path));
        self.users.borrow_mut().history.record_action(BUCKET, events, [listing, &remaining]);
        self.bucket.lock().is_full = false;
        self.run_program(index, Program::Remove { path: path.into(), keeps_history: is_confirmation }).map(drop)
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
            let index = pass_index % DEVICE_COUNT;
            let report = self.run_program(index, SYNC)?;
            if self.resolve_missing_paths(index, &report)? {
                self.run_program(index, SYNC)?;
            }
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
