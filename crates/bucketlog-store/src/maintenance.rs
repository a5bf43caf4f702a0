//! The threads that flush and compact the index.

use std::sync::atomic::Ordering;
use std::time::Duration;

use bucketlog_protocol::StorageError;
use parking_lot::{Condvar, Mutex};

use crate::StoreConfig;
use crate::index::{MergeLimits, MergeScope};
use crate::journal::frame::RecordKind;
use crate::progress::{clone_error, is_disk_full};
use crate::state::SnapshotId;
use crate::store::Shared;

pub(crate) const RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// `has_capacity` is false while the memtable exceeds its flush threshold by this factor.
const MAX_MEMTABLE_FACTOR: usize = 3;
/// Fewer obsolete rows than this wait for the next regular flush.
const MIN_FLUSHED_OBSOLETE_ROWS: u64 = 8192;

/// Returns the share of its limits at which the next flush starts. It is random, so that providers with equal load do
/// not all flush at once.
pub(crate) fn draw_flush_percent(config: &StoreConfig) -> u64 {
    50 + config.platform.generate_u64() % 51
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
        while self.flush_signal.wait_for_work() && self.retry_while_full(&self.flush_signal, Self::flush_memtables) {}
    }

    pub fn run_first_tier_compactions(&self) {
        self.run_compactions(&self.compaction_signals[0], Self::merge_first_tier);
    }

    pub fn run_later_tier_compactions(&self) {
        self.run_compactions(&self.compaction_signals[1], Self::merge_later_tiers);
    }

    /// Returns false if no merge was due.
    pub fn merge_first_tier(&self) -> Result<bool, StorageError> {
        self.merge_runs(MergeScope::FirstTier)
    }

    /// Returns false if no merge was due.
    pub fn merge_later_tiers(&self) -> Result<bool, StorageError> {
        self.merge_runs(MergeScope::LaterTiers)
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

    fn run_compactions(&self, signal: &Signal, merge_runs: fn(&Self) -> Result<bool, StorageError>) {
        // A merge that waits for space gets no signal.
        while signal.wait_for_work_or(RETRY_INTERVAL) && self.retry_while_full(signal, merge_runs) {}
    }

    fn merge_runs(&self, scope: MergeScope) -> Result<bool, StorageError> {
        // The first tier must keep up with the writes.
        let budget = (scope == MergeScope::LaterTiers).then_some(&self.journal_compactor.budget);
        let result = self.tree.run_merge_step(scope, self.get_merge_limits(), budget);
        self.update_merge_backlog();
        if let Ok(true) = result {
            self.compaction_signals.iter().for_each(Signal::request_work);
        }
        result.inspect_err(|error| self.stop_after_index_error(error))
    }

    fn get_merge_limits(&self) -> MergeLimits {
        self.config.get_merge_limits(self.directory.root.get_available_bytes().unwrap_or(0))
    }

    fn update_merge_backlog(&self) {
        // The lock keeps one thread from overwriting another's later result.
        let mut backlog = self.merge_backlog.lock();
        let previous = std::mem::replace(&mut *backlog, self.tree.get_backlog(self.get_merge_limits()));
        if backlog.deferred_count > previous.deferred_count {
            let index_bytes = self.tree.get_disk_bytes();
            tracing::warn!(index_bytes, "a merge of the index waits for free space in data_directory");
        }
        self.is_compaction_behind.store(backlog.is_first_tier_overfull, Ordering::Relaxed);
        self.lacks_merge_space.store(backlog.deferred_count > 0 && backlog.is_later_tier_overfull, Ordering::Relaxed);
    }

    /// Returns false if no flush was due. After a full disk, the next call continues the same flush.
    pub fn flush_memtables(&self) -> Result<bool, StorageError> {
        self.try_flush_memtables().inspect_err(|error| self.stop_after_index_error(error))
    }

    fn try_flush_memtables(&self) -> Result<bool, StorageError> {
        let mut frozen_memtables = self.frozen_memtables.lock();
        let memtables = match &mut *frozen_memtables {
            Some(memtables) => memtables,
            None if !self.is_flush_due() => return Ok(false),
            None => {
                let nonce = self.config.platform.generate_u64();
                frozen_memtables.insert(self.state.start_flush(|| {
                    let location = self.journal.start_append()?.append_record(RecordKind::IndexSnapshot, &nonce);
                    Ok(SnapshotId { location, nonce })
                })?)
            }
        };
        // The index on disk must never refer to a record that a power loss can still remove.
        let end_position = self.state.snapshot_position.load(Ordering::Relaxed);
        self.journal.block_until_durable(end_position)?;
        self.tree.ingest_rows(memtables, end_position)?;
        self.flush_percent.store(draw_flush_percent(&self.config), Ordering::Relaxed);
        self.state.finish_flush();
        // This frees the rows, so it follows the release of the stripes' locks.
        *frozen_memtables = None;
        self.update_merge_backlog();
        self.compaction_signals.iter().for_each(Signal::request_work);
        self.journal_compactor.signal.request_work();
        self.flush_signal.request_work();
        Ok(true)
    }

    /// Runs `operation` until it ends with anything but a full disk. Returns false if the thread must exit.
    fn retry_while_full(&self, signal: &Signal, operation: fn(&Self) -> Result<bool, StorageError>) -> bool {
        loop {
            match operation(self) {
                Err(StorageError::Io(error)) if is_disk_full(&error) => {
                    tracing::warn!(%error, "the index waits for free disk space")
                }
                result => return result.is_ok(),
            }
            let lacks_space = |bytes| bytes < self.config.get_reserved_bytes() / 4;
            loop {
                if !signal.wait_for(RETRY_INTERVAL) {
                    return false;
                }
                if !self.directory.root.get_available_bytes().is_ok_and(lacks_space) {
                    break;
                }
            }
        }
    }

    /// Stops the store, unless `error` is a full disk.
    fn stop_after_index_error(&self, error: &StorageError) {
        if self.journal.progress.check_failure().is_ok()
            && !matches!(error, StorageError::Io(error) if is_disk_full(error))
        {
            self.journal.set_failure(self.handle_index_error(clone_error(error)));
        }
    }
}
