//! Bulk disks, which take the live blobs out of the journal.
//!
//! The journal keeps every other record, and the header of each moved entry. So unless it must [`spill`], no write reads a bulk
//! disk, and damage to one costs only blobs, which peers supply again.
//! A record keeps its journal position as its name.
//!
//! The [`mover`] sorts a window of the journal by log. One [`worker`] for each disk writes those records to [`segment`] files,
//! and [commits](commit) each with a journal record, from which the index's [`tables`] follow.

mod commit;
mod compaction;
mod disk;
mod liveness;
mod mover;
mod reader;
pub(crate) mod segment;
mod spill;
mod status;
mod tables;
mod worker;

use std::collections::BTreeSet;
use std::sync::atomic::AtomicU64;
use std::sync::{Arc, OnceLock, Weak};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use quick_cache::sync::Cache;

use self::disk::BulkDisk;
use self::mover::Mover;
pub use self::status::{DiskState, DiskStatus, set_draining};
pub(crate) use self::tables::BulkTables;
#[cfg(any(doc, feature = "fuzzing"))]
pub(crate) use self::tables::{BulkRecord, ExtentRow, SegmentRow};
use crate::StoreConfig;
use crate::disks::Disk;
use crate::platform::FileReader;
use crate::store::Shared;

/// A shorter blob would free less space in the journal than its extent takes there and in the index.
pub(crate) const MIN_MOVED_BLOB_BYTES: u32 = 128;
const MAX_OPEN_FILES: usize = 128;
/// How long the store's shutdown waits for its bulk disks. A step that outlasts it can commit nothing.
const STOP_TIMEOUT: Duration = Duration::from_secs(10);

pub(crate) struct Bulk {
    /// In the order of `extra_directories`.
    pub disks: Vec<BulkDisk>,
    pub mover: Mover,
    pub moved_bytes: AtomicU64,
    /// The segments in which compaction has failed to read a live record.
    pub suspect_segments: Mutex<BTreeSet<u64>>,
    /// For the copy of a salvage, the store whose extents it reads.
    pub owner: OnceLock<Weak<Shared>>,
    /// Held from the lookups for a [`tables::BulkRecord`] until it is applied.
    commit_lock: Mutex<()>,
    open_files: Cache<u64, Arc<dyn FileReader>>,
}

impl Bulk {
    /// `disks` start with the data directory.
    pub fn new(config: &StoreConfig, disks: &[Disk]) -> Self {
        Self {
            disks: disks.iter().skip(1).map(|disk| BulkDisk::new(config, disk.root.clone())).collect(),
            mover: Mover::default(),
            moved_bytes: AtomicU64::new(0),
            suspect_segments: Mutex::default(),
            owner: OnceLock::new(),
            commit_lock: Mutex::default(),
            open_files: Cache::new(MAX_OPEN_FILES),
        }
    }

    /// Returns `None` if the disk is not configured.
    pub fn find_disk(&self, disk_id: u64) -> Option<&BulkDisk> {
        self.disks.iter().find(|disk| disk.get_id() == Some(disk_id))
    }

    /// Returns the free space of the disks that take blobs, at their last checks.
    pub fn sum_available_bytes(&self) -> u64 {
        self.disks.iter().filter_map(BulkDisk::get_writable_bytes).fold(0, u64::saturating_add)
    }

    pub fn request_stop(&self) {
        self.mover.signal.request_stop();
        self.disks.iter().for_each(|disk| disk.signal.request_stop());
    }

    /// Waits until the workers, which fail once the journal is closed, have ended their steps.
    pub fn wait_for_steps(&self) {
        let deadline = Instant::now() + STOP_TIMEOUT;
        for disk in
            self.disks.iter().filter(|disk| disk.is_stalled() || disk.step_lock.try_lock_until(deadline).is_none())
        {
            tracing::warn!(path = ?disk.root.path(), "closing the store although a bulk disk does not answer");
        }
    }

    fn wake_workers(&self) {
        self.disks.iter().for_each(|disk| disk.signal.request_work());
    }
}
