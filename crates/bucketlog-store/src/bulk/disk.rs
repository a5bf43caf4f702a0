//! One bulk disk: its health, and reads that give up on it.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock, mpsc};
use std::time::{Duration, Instant};
use std::{io, thread};

use parking_lot::{Condvar, Mutex};

use crate::StoreConfig;
use crate::budget::DiskBudget;
use crate::disks::{BULK_NAME, ID_FILE_NAME, list_copy_names};
use crate::maintenance::Signal;
use crate::platform::{Caching, Directory, FileReader, Platform, check_bulk_access};
use crate::progress::{is_data_unreadable, is_disk_full, is_resource_exhausted};

/// The most reads in progress, and so the most threads that a hung disk can block.
const MAX_READ_COUNT: usize = 4;
/// A read fails after this long, and the disk is stalled once it has completed none of its reads for as long.
const READ_TIMEOUT: Duration = Duration::from_secs(5);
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
    directory: Arc<OnceLock<Arc<dyn Directory>>>,
    reads: Arc<ReadSlots>,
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
    /// True if the last listing has left a file of another history.
    pub has_foreign_files: bool,
    /// True if the next listing removes those files.
    pub is_foreign_removal_due: bool,
    pub error_count: u64,
    /// The `error_count` when the disk last passed [`BulkDisk::check_reads`].
    checked_error_count: u64,
    /// The time of the last error of a write or a check, and its message.
    pub failure: Option<(Instant, String)>,
    /// The time of the worker's last progress, while it uses the disk.
    pub work_time: Option<Instant>,
    /// The time of each recent compaction that has left records behind, by segment.
    pub compaction_times: BTreeMap<u64, Instant>,
}

#[derive(Default)]
struct ReadSlots {
    /// The number of reads in progress, and the time at which the last one ended or the first of those began.
    state: Mutex<(usize, Option<Instant>)>,
    read_finished: Condvar,
}

impl BulkDisk {
    pub fn new(config: &StoreConfig, root: Arc<dyn Directory>) -> Self {
        let (signal, step_lock, health, id, directory, reads) = Default::default();
        let (budget, platform) = (DiskBudget::new(config), config.platform.clone());
        Self { root, budget, signal, step_lock, health, id, directory, reads, platform }
    }

    pub fn get_id(&self) -> Option<u64> {
        self.id.get().map(|(_, hash)| *hash)
    }

    pub(super) fn get_directory(&self) -> io::Result<&(dyn Directory + 'static)> {
        open_bulk_directory(&*self.root, &self.directory)
    }

    /// Opens the file `name` of the bulk directory, as a [`Self::run_read`].
    pub(super) fn open_file(&self, name: String) -> io::Result<Arc<dyn FileReader>> {
        let (root, directory) = (self.root.clone(), self.directory.clone());
        self.run_read(move || {
            open_bulk_directory(&*root, &directory)?.open_reader(&name, Caching::Direct).map(Arc::from)
        })
    }

    /// Returns the free space, unless the disk takes no blobs.
    pub fn get_writable_bytes(&self) -> Option<u64> {
        let is_healthy = self.get_failure().is_none() && !self.is_stalled();
        let health = self.health.lock();
        (is_healthy && health.is_listed && !health.is_draining).then_some(health.available_bytes)
    }

    /// Returns true if the disk answers, and its files are not yet compared with the index.
    pub fn is_listing_due(&self) -> bool {
        let is_listed = self.health.lock().is_listed;
        !is_listed && self.get_failure().is_none() && !self.is_stalled()
    }

    /// Returns the message of a recent error of a write or a check.
    pub fn get_failure(&self) -> Option<String> {
        let (now, health) = (self.platform.get_monotonic_time(), self.health.lock());
        health.failure.as_ref().filter(|(time, _)| now < *time + FAILURE_DELAY).map(|(_, message)| message.clone())
    }

    pub fn is_stalled(&self) -> bool {
        let (now, read_time) = (self.platform.get_monotonic_time(), self.reads.state.lock().1);
        read_time.is_some_and(|time| now >= time + READ_TIMEOUT)
            || self.health.lock().work_time.is_some_and(|time| now >= time + WORKER_TIMEOUT)
    }

    /// Returns true if the disk answers a read that bypasses the page cache, or if the process lacks the resources to try.
    pub fn is_readable(&self) -> bool {
        let read_file = |name: String| {
            let root = self.root.clone();
            self.run_read(move || {
                let file = root.open_reader(&name, Caching::Direct)?;
                match file.read_uncached(0, 1) {
                    Err(error) if error.kind() == io::ErrorKind::Unsupported => file.read_exact_at(&mut [0], 0),
                    result => result.map(drop),
                }
            })
        };
        list_copy_names(ID_FILE_NAME)
            .into_iter()
            .any(|name| read_file(name).err().is_none_or(|error| is_resource_exhausted(&error)))
    }

    /// Fails if the disk has had an error and now answers no read. The kernel answers the other checks from its caches.
    pub(super) fn check_reads(&self) -> io::Result<()> {
        let health = self.health.lock();
        let (error_count, checked_error_count) = (health.error_count, health.checked_error_count);
        drop(health);
        if error_count > checked_error_count && !self.is_readable() {
            return Err(io::Error::other(format!("cannot read {ID_FILE_NAME} or its copy")));
        }
        self.health.lock().checked_error_count = error_count;
        Ok(())
    }

    /// Runs `read` on a thread of its own, so that a disk that hangs blocks no thread that also serves the other disks.
    pub(super) fn run_read<T: Send + 'static>(
        &self,
        read: impl FnOnce() -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        check_bulk_access()?;
        let result = if self.platform.has_threads() { self.spawn_read(read) } else { read() };
        let is_disk_error = |error: &io::Error| !is_data_unreadable(error) && !is_resource_exhausted(error);
        self.health.lock().error_count += u64::from(result.as_ref().is_err_and(is_disk_error));
        result
    }

    fn spawn_read<T: Send + 'static>(&self, read: impl FnOnce() -> io::Result<T> + Send + 'static) -> io::Result<T> {
        let build_error = || io::Error::new(io::ErrorKind::TimedOut, format!("{:?} does not answer", self.root.path()));
        let mut state = self.reads.state.lock();
        while let (MAX_READ_COUNT.., Some(time)) = *state {
            let remaining_time = (time + READ_TIMEOUT).checked_duration_since(self.platform.get_monotonic_time());
            self.reads.read_finished.wait_for(&mut state, remaining_time.ok_or_else(build_error)?);
        }
        let (slots, platform, (sender, receiver)) = (self.reads.clone(), self.platform.clone(), mpsc::sync_channel(1));
        let pending_read = Arc::new(Mutex::new(Some(read)));
        let run_read = move || pending_read.lock().take().expect("only one thread runs the read")();
        let run_in_thread = run_read.clone();
        let result = thread::Builder::new().name("store-read".into()).spawn(move || {
            // The caller may have given up.
            let _ = sender.send(run_in_thread());
            let mut state = slots.state.lock();
            *state = (state.0 - 1, (state.0 > 1).then(|| platform.get_monotonic_time()));
            slots.read_finished.notify_one();
        });
        if result.is_err() {
            // The process has reached its task limit, which shows nothing about the disk.
            drop(state);
            return run_read();
        }
        *state = (state.0 + 1, state.1.or(Some(self.platform.get_monotonic_time())));
        drop(state);
        receiver.recv_timeout(READ_TIMEOUT).map_err(|_| build_error())?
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

fn open_bulk_directory<'a>(
    root: &dyn Directory,
    cached: &'a OnceLock<Arc<dyn Directory>>,
) -> io::Result<&'a (dyn Directory + 'static)> {
    if let Some(directory) = cached.get() {
        return Ok(&**directory);
    }
    root.open_directory(BULK_NAME).map(|directory| &**cached.get_or_init(|| directory))
}
