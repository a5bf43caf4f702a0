//! The clock, mounts and faults of one device. The real code reaches them through the hooks in this file.

use std::cell::{Cell, RefCell};
use std::collections::HashMap;
use std::fs::{File, Metadata};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::rc::Rc;
use std::time::{Duration, UNIX_EPOCH};

use bucketlog_files::Timestamp;
use rustix::fs::RenameFlags;

use super::power::{ChangeTime, WriteCache, get_real_change_time, walk_directory};
use crate::local::Fingerprint;

/// Twice the resolution of file times at `CONFIG_HZ=100`.
const MAX_CLOCK_TICK: Duration = Duration::from_millis(20);

thread_local! {
    static CURRENT_MACHINE: RefCell<Option<Rc<Machine>>> = const { RefCell::new(None) };
}

/// An action, and the number of disk steps that precede it.
type ScheduledAction = (usize, Box<dyn FnOnce(&Machine)>);

#[derive(Default)]
pub(crate) struct Machine {
    /// Since the Unix epoch. All machines share it.
    pub time: Rc<Cell<Duration>>,
    /// True if the file system stores even seconds only, as FAT does.
    pub has_coarse_times: bool,
    /// True if the file system has neither `RENAME_EXCHANGE` nor `RENAME_NOREPLACE`, like NFS.
    pub lacks_rename_flags: bool,
    /// True if all directories have the same ID, as on FAT.
    pub lacks_directory_ids: bool,
    /// Of a disk without directory IDs.
    pub volume_id: Cell<Option<u64>>,
    /// A path that exists only because the file system ignores case.
    pub alias: RefCell<Option<PathBuf>>,
    /// True if every item has the mode 777, as on exFAT.
    pub lacks_modes: Cell<bool>,
    /// The change time of all items, if the disk is an image from that time.
    pub image_time: Cell<Option<Timestamp>>,
    /// The directory in the synchronized one at which another file system is mounted now.
    pub mount_point: RefCell<Option<PathBuf>>,
    /// The process changes nothing any more, and its destructors fail.
    pub is_killed: Cell<bool>,
    /// The number of further disk steps that fail with `ENOSPC`.
    pub failing_step_count: Cell<usize>,
    pub scheduled_action: RefCell<Option<ScheduledAction>>,
    /// Set if the machine may lose power.
    pub(super) write_cache: RefCell<Option<WriteCache>>,
    /// The inode numbers that the items had before a power loss, by their current ones.
    pub original_inodes: RefCell<HashMap<u64, u64>>,
}

/// Returns the machine whose process is running on this thread.
pub(crate) fn get_machine() -> Option<Rc<Machine>> {
    CURRENT_MACHINE.with_borrow(Clone::clone)
}

/// Runs the scheduled action if it is due, and fails if the next change of the disk must not happen.
pub(crate) fn run_disk_step() -> io::Result<()> {
    let Some(machine) = get_machine() else { return Ok(()) };
    match machine.scheduled_action.take() {
        Some((0, action)) => action(&machine),
        scheduled => drop(machine.scheduled_action.replace(scheduled.map(|(count, action)| (count - 1, action)))),
    }
    machine.update_write_cache(WriteCache::begin_change);
    if machine.is_killed.get() {
        return Err(io::Error::other("the process is killed"));
    }
    match machine.failing_step_count.replace(machine.failing_step_count.get().saturating_sub(1)) {
        0 => Ok(()),
        _ => Err(io::ErrorKind::StorageFull.into()),
    }
}

/// Fails as a rename from `source` to `destination` does if they are on different mounts, or lack support for `flags`.
pub(crate) fn check_rename(source: &Path, destination: &Path, flags: RenameFlags) -> io::Result<()> {
    match get_machine() {
        Some(machine) if machine.get_mount_id(source) != machine.get_mount_id(destination) => {
            Err(io::ErrorKind::CrossesDevices.into())
        }
        Some(machine) if machine.lacks_rename_flags && !flags.is_empty() => Err(io::ErrorKind::InvalidInput.into()),
        _ => Ok(()),
    }
}

/// Precedes the `fsync` of `file`, or else a `syncfs`.
pub(crate) fn record_flush(file: Option<&File>) {
    if let Some(machine) = get_machine().filter(|machine| !machine.is_killed.get()) {
        machine.update_write_cache(|cache| cache.record_flush(file));
    }
}

impl Machine {
    pub(super) fn update_write_cache(&self, update: impl FnOnce(&mut WriteCache)) {
        self.write_cache.borrow_mut().as_mut().map(update);
    }

    pub fn run_process<T>(self: &Rc<Self>, run: impl FnOnce() -> T) -> T {
        bucketlog_runtime::disable_blocking_pool();
        CURRENT_MACHINE.set(Some(self.clone()));
        let output = run();
        CURRENT_MACHINE.set(None);
        output
    }

    pub fn get_time(&self) -> Timestamp {
        Timestamp::from_system_time(UNIX_EPOCH + self.time.get())
    }

    /// The simulated users set each file's time from the simulated clock. As on FAT, there is no separate change time.
    pub fn get_fingerprint(&self, metadata: &Metadata) -> Fingerprint {
        let mut modified = Timestamp { seconds: metadata.mtime(), nanoseconds: metadata.mtime_nsec() as u32 };
        if metadata.is_dir() {
            modified = self.get_time();
        }
        if self.has_coarse_times {
            modified = Timestamp { seconds: modified.seconds & !1, nanoseconds: 0 };
        }
        let inode = self.original_inodes.borrow().get(&metadata.ino()).copied().unwrap_or(metadata.ino());
        Fingerprint { inode, size: metadata.len(), modified, changed: modified }
    }

    /// Returns the time of the item's last change, apart from its creation by a power loss.
    pub fn get_change_time(&self, metadata: &Metadata) -> ChangeTime {
        self.write_cache
            .borrow()
            .as_ref()
            .map_or(get_real_change_time(metadata), |cache| cache.get_change_time(metadata))
    }

    /// A user acts at least one tick of the kernel's clock after a link to a staged file in `root`.
    pub(super) fn wait_for_clock_tick(&self, root: &Path) {
        let is_marker =
            |path: &Path| path.extension().is_some_and(|name| name.as_encoded_bytes().starts_with(b"link-"));
        if self.lacks_rename_flags && walk_directory(root).iter().any(|(path, _)| is_marker(path)) {
            std::thread::sleep(MAX_CLOCK_TICK);
        }
    }

    pub fn get_mount_id(&self, path: &Path) -> u64 {
        self.mount_point.borrow().as_ref().is_some_and(|mount_point| path.starts_with(mount_point)).into()
    }
}
