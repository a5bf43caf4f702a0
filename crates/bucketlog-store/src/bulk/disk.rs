//! One bulk disk: its health, and the limit on the threads that it can block.

use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};

use crate::StoreConfig;
use crate::budget::DiskBudget;
use crate::disks::{BULK_NAME, ID_FILE_NAME};
use crate::maintenance::Signal;
use crate::platform::{Caching, Directory, Platform};
use crate::progress::{is_data_unreadable, is_disk_full};

/// The most reads in progress, and so the most readers that a hung disk can block for good.
const MAX_READ_COUNT: usize = 4;
/// A disk is stalled once it has completed none of its reads for this long.
const STALL_TIMEOUT: Duration = Duration::from_secs(2);
/// The same for the worker, whose sync may flush a whole file.
pub(super) const WORKER_TIMEOUT: Duration = Duration::from_secs(30);
/// How long a disk takes no blobs after an error.
const FAILURE_DELAY: Duration = Duration::from_secs(30);

pub(crate) struct BulkDisk {
    pub root: Arc<dyn Directory>,
    pub budget: DiskBudget,
    pub(super) signal: Signal,
    /// Held during each step of the worker.
    pub(super) step_lock: Mutex<()>,
    pub(super) health: Mutex<Health>,
    /// The contents of `disk-id`, and their hash. A new disk has none until the store is activated.
    pub(super) id: OnceLock<(String, u64)>,
    directory: OnceLock<Arc<dyn Directory>>,
    read_finished: Condvar,
    platform: Arc<dyn Platform>,
}

#[derive(Default)]
pub(super) struct Health {
    pub check_time: Option<Instant>,
    pub available_bytes: u64,
    pub is_draining: bool,
    /// True once the disk's files are compared with the index, until an error may have left a file.
    pub is_listed: bool,
    /// True once the list of disks says that this one holds no journal segment.
    pub is_journal_gone: bool,
    /// The length of the files that belong to another history, or have no intact footer.
    pub unknown_bytes: u64,
    pub error_count: u64,
    /// The time of the last error of a write or a check, and its message.
    pub failure: Option<(Instant, String)>,
    /// The time of the worker's last progress, while it uses the disk.
    pub work_time: Option<Instant>,
    /// The time of each recent compaction that has left records behind, by segment.
    pub compaction_times: BTreeMap<u64, Instant>,
    read_count: usize,
    /// The time at which the last read ended, or the first of those in progress began.
    read_time: Option<Instant>,
}

impl BulkDisk {
    pub fn new(config: &StoreConfig, root: Arc<dyn Directory>) -> Self {
        let (signal, step_lock, health, id, directory, read_finished) = Default::default();
        let (budget, platform) = (DiskBudget::new(config), config.platform.clone());
        Self { root, budget, signal, step_lock, health, id, directory, read_finished, platform }
    }

    pub fn get_id(&self) -> Option<u64> {
        self.id.get().map(|(_, hash)| *hash)
    }

    pub(super) fn get_directory(&self) -> io::Result<&(dyn Directory + 'static)> {
        if let Some(directory) = self.directory.get() {
            return Ok(&**directory);
        }
        self.root.open_directory(BULK_NAME).map(|directory| &**self.directory.get_or_init(|| directory))
    }

    /// Returns the free space, unless the disk takes no blobs.
    pub fn get_writable_bytes(&self) -> Option<u64> {
        let is_healthy = self.get_failure().is_none() && !self.is_stalled();
        let health = self.health.lock();
        (is_healthy && health.is_listed && !health.is_draining).then_some(health.available_bytes)
    }

    /// Returns the message of a recent error of a write or a check.
    pub fn get_failure(&self) -> Option<String> {
        let (now, health) = (self.platform.get_monotonic_time(), self.health.lock());
        health.failure.as_ref().filter(|(time, _)| now < *time + FAILURE_DELAY).map(|(_, message)| message.clone())
    }

    pub fn is_stalled(&self) -> bool {
        let (now, health) = (self.platform.get_monotonic_time(), self.health.lock());
        health.are_reads_stalled(now) || health.work_time.is_some_and(|time| now >= time + WORKER_TIMEOUT)
    }

    /// Returns true if the disk answers a read that bypasses the page cache.
    pub fn is_readable(&self) -> bool {
        let result = self.run_read(|| {
            let file = self.root.open_reader(ID_FILE_NAME, Caching::Direct)?;
            match file.read_uncached(0, 1) {
                Err(error) if error.kind() == io::ErrorKind::Unsupported => file.read_exact_at(&mut [0], 0),
                result => result.map(drop),
            }
        });
        result.is_ok()
    }

    /// Waits until fewer than [`MAX_READ_COUNT`] reads are in progress, and runs `read`. Fails instead if they are stalled.
    pub(super) fn run_read<T>(&self, read: impl FnOnce() -> io::Result<T>) -> io::Result<T> {
        let mut health = self.health.lock();
        while health.read_count >= MAX_READ_COUNT {
            if health.are_reads_stalled(self.platform.get_monotonic_time()) {
                return Err(io::Error::new(io::ErrorKind::TimedOut, format!("{:?} does not answer", self.root.path())));
            }
            self.read_finished.wait_for(&mut health, STALL_TIMEOUT / 8);
        }
        health.read_count += 1;
        health.read_time.get_or_insert_with(|| self.platform.get_monotonic_time());
        drop(health);
        let result = read();
        let mut health = self.health.lock();
        health.read_count -= 1;
        health.read_time = (health.read_count > 0).then(|| self.platform.get_monotonic_time());
        health.error_count += u64::from(result.as_ref().is_err_and(|error| !is_data_unreadable(error)));
        self.read_finished.notify_one();
        result
    }

    /// Runs the worker's `operation`, during which other disks take the moves.
    pub(super) fn run_work<T>(&self, operation: impl FnOnce() -> T) -> T {
        self.report_progress();
        let result = operation();
        self.health.lock().work_time = None;
        result
    }

    /// Call it only within [`Self::run_work`].
    pub(super) fn report_progress(&self) {
        self.health.lock().work_time = Some(self.platform.get_monotonic_time());
    }

    pub(super) fn record_failure(&self, error: &io::Error) {
        let message = error.to_string();
        if self.get_failure().as_ref() != Some(&message) {
            tracing::error!(path = ?self.root.path(), %error, "a bulk disk has failed, and takes no blobs");
        }
        let mut health = self.health.lock();
        health.error_count += u64::from(!is_disk_full(error));
        health.failure = Some((self.platform.get_monotonic_time(), message));
    }
}

impl Health {
    fn are_reads_stalled(&self, now: Instant) -> bool {
        self.read_time.is_some_and(|time| now >= time + STALL_TIMEOUT)
    }
}
