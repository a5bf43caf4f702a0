//! The threads that flush and compact the index.

use std::sync::atomic::Ordering;
use std::time::Duration;

use bucketlog_proof::random::generate_u64;
use bucketlog_protocol::StorageError;
use parking_lot::{Condvar, Mutex};

use crate::index::Tree;
use crate::journal::frame::RecordKind;
use crate::progress::is_disk_full;
use crate::state::SnapshotId;
use crate::store::Shared;

pub(crate) const RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// `has_capacity` is false while the memtable exceeds its flush threshold by this factor.
const MAX_MEMTABLE_FACTOR: usize = 3;
/// Fewer obsolete rows than this wait for the next regular flush.
const MIN_FLUSHED_OBSOLETE_ROWS: u64 = 8192;

/// Returns the share of its limits at which the next flush starts. It is random, so that providers with equal load do
/// not all flush at once.
pub(crate) fn draw_flush_percent() -> u64 {
    rand::random_range(50..=100)
}

/// Wakes one maintenance thread.
#[derive(Default)]
pub(crate) struct Signal {
    flags: Mutex<SignalFlags>,
    condition: Condvar,
}

#[derive(Default)]
struct SignalFlags {
    has_work: bool,
    is_stopped: bool,
}

impl Signal {
    pub fn request_work(&self) {
        self.flags.lock().has_work = true;
        self.condition.notify_one();
    }

    pub fn request_stop(&self) {
        self.flags.lock().is_stopped = true;
        self.condition.notify_one();
    }

    /// Returns false if the thread must exit.
    pub fn wait_for_work(&self) -> bool {
        let mut flags = self.flags.lock();
        self.condition.wait_while(&mut flags, |flags| !flags.has_work && !flags.is_stopped);
        flags.has_work = false;
        !flags.is_stopped
    }

    /// Like [`Self::wait_for_work`], but returns after `timeout` at the latest.
    pub fn wait_for_work_or(&self, timeout: Duration) -> bool {
        let mut flags = self.flags.lock();
        self.condition.wait_while_for(&mut flags, |flags| !flags.has_work && !flags.is_stopped, timeout);
        flags.has_work = false;
        !flags.is_stopped
    }

    /// Returns false if the thread must exit.
    pub fn wait_for(&self, duration: Duration) -> bool {
        let mut flags = self.flags.lock();
        self.condition.wait_while_for(&mut flags, |flags| !flags.is_stopped, duration);
        !flags.is_stopped
    }
}

impl Shared {
    /// Counts `row_bytes` of new rows, and starts a flush if one is due. Call it after each write.
    pub fn schedule_flush(&self, row_bytes: usize) {
        if row_bytes > 0 {
            self.state.unflushed_bytes.fetch_add(row_bytes, Ordering::Relaxed);
        }
        if self.is_flush_due() && !self.state.is_flushing.load(Ordering::Relaxed) {
            self.flush_signal.request_work();
        }
    }

    pub fn is_index_behind(&self) -> bool {
        self.state.unflushed_bytes.load(Ordering::Relaxed) > MAX_MEMTABLE_FACTOR * self.config.memtable_bytes
            || self.is_compaction_behind.load(Ordering::Relaxed)
    }

    pub fn run_flushes(&self) {
        while self.flush_signal.wait_for_work() {
            if let Err(error) = self.flush_memtables() {
                return self.stop_after_index_error(error);
            }
        }
    }

    pub fn run_first_tier_compactions(&self) {
        self.run_compactions(&self.compaction_signals[0], Tree::compact_first_tier);
    }

    pub fn run_later_tier_compactions(&self) {
        self.run_compactions(&self.compaction_signals[1], Tree::compact_later_tiers);
    }

    /// Starts a flush if that would free much of the index, which an idle store would otherwise keep.
    pub fn flush_obsolete_rows(&self) {
        let count = self.state.stripes.iter().map(|stripe| stripe.read().memtables.active.obsolete_count).sum();
        if count >= MIN_FLUSHED_OBSOLETE_ROWS && self.tree.is_worth_purging(count) {
            self.flush_percent.store(0, Ordering::Relaxed);
            self.flush_signal.request_work();
        }
    }

    pub fn is_flush_due(&self) -> bool {
        let tail_bytes = self.journal.get_end().saturating_sub(self.state.snapshot_position.load(Ordering::Relaxed));
        let percent = self.flush_percent.load(Ordering::Relaxed);
        self.state.unflushed_bytes.load(Ordering::Relaxed) as u64 * 100
            >= (self.config.memtable_bytes as u64).saturating_mul(percent)
            || tail_bytes.saturating_mul(100) >= self.config.replay_bytes.saturating_mul(percent)
    }

    fn run_compactions(&self, signal: &Signal, compact_tree: fn(&Tree, u64) -> Result<bool, StorageError>) {
        // A merge that waits for space gets no signal.
        while signal.wait_for_work_or(RETRY_INTERVAL) {
            let get_available_bytes = || self.directory.root.get_available_bytes().unwrap_or(0);
            let compact = || compact_tree(&self.tree, self.config.get_max_merge_bytes(get_available_bytes()));
            match self.retry_while_full(signal, compact) {
                Ok(true) => self.compaction_signals.iter().for_each(Signal::request_work),
                Ok(false) => (),
                Err(error) => return self.stop_after_index_error(error),
            }
            self.is_compaction_behind.store(self.tree.is_compaction_behind(), Ordering::Relaxed);
        }
    }

    fn flush_memtables(&self) -> Result<(), StorageError> {
        if !self.is_flush_due() {
            return Ok(());
        }
        let nonce = generate_u64();
        let memtables = self.state.start_flush(|| {
            let location = self.journal.start_append()?.append_record(RecordKind::IndexSnapshot, &nonce);
            Ok(SnapshotId { location, nonce })
        })?;
        self.retry_while_full(&self.flush_signal, || {
            // The index on disk must never refer to a record that a power loss can still remove.
            self.journal.block_until_durable(self.state.snapshot_position.load(Ordering::Relaxed))?;
            self.tree.ingest_rows(&memtables)
        })?;
        self.flush_percent.store(draw_flush_percent(), Ordering::Relaxed);
        self.state.finish_flush();
        if self.tree.is_compaction_behind() {
            self.is_compaction_behind.store(true, Ordering::Relaxed);
        }
        self.compaction_signals.iter().for_each(Signal::request_work);
        self.journal_compactor.signal.request_work();
        self.flush_signal.request_work();
        Ok(())
    }

    /// Runs `operation` until it ends with anything but a full disk, or until `signal` stops the thread.
    fn retry_while_full<T>(
        &self,
        signal: &Signal,
        operation: impl Fn() -> Result<T, StorageError>,
    ) -> Result<T, StorageError> {
        loop {
            let error = match operation() {
                Err(StorageError::Io(error)) if is_disk_full(&error) => error,
                result => return result,
            };
            tracing::warn!(%error, "the index waits for free disk space");
            loop {
                self.tree.remove_failed_tables()?;
                if !signal.wait_for(RETRY_INTERVAL) {
                    return Err(error.into());
                }
                if self.directory.root.get_available_bytes()? >= self.config.min_free_bytes / 4 {
                    break;
                }
            }
        }
    }

    fn stop_after_index_error(&self, error: StorageError) {
        if self.journal.progress.check_failure().is_ok() {
            self.journal.set_failure(self.handle_index_error(error));
        }
    }
}
