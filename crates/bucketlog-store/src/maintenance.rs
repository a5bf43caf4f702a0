//! The threads that flush and compact the index. Both sleep without a timer until they have work.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bucketlog_protocol::StorageError;
use parking_lot::{Condvar, Mutex};

use crate::StoreConfig;
use crate::journal::frame::RecordKind;
use crate::progress::is_disk_full;
use crate::state::{SnapshotId, State};
use crate::store::Shared;

const DISK_FULL_RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// `has_capacity` is false while the memtable exceeds its flush threshold by this factor.
const MAX_MEMTABLE_FACTOR: usize = 3;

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
    fn wait_for_work(&self) -> bool {
        let mut flags = self.flags.lock();
        self.condition.wait_while(&mut flags, |flags| !flags.has_work && !flags.is_stopped);
        flags.has_work = false;
        !flags.is_stopped
    }

    /// Returns false if the thread must exit.
    fn wait_before_retry(&self) -> bool {
        let mut flags = self.flags.lock();
        self.condition.wait_while_for(&mut flags, |flags| !flags.is_stopped, DISK_FULL_RETRY_INTERVAL);
        !flags.is_stopped
    }
}

impl Shared {
    /// Starts a flush if one is due. Call it after each write.
    pub fn schedule_flush(&self, state: &State) {
        if !self.is_flush_due(state) {
            return;
        }
        if state.frozen_memtable.is_none() {
            self.flush_signal.request_work();
        } else if state.memtable.get_byte_count() > MAX_MEMTABLE_FACTOR * self.config.memtable_bytes {
            self.is_flush_behind.store(true, Ordering::Relaxed);
        }
    }

    pub fn run_flushes(&self) {
        while self.flush_signal.wait_for_work() {
            if let Err(error) = self.flush_memtable() {
                return self.stop_after_index_error(error);
            }
        }
    }

    pub fn run_compactions(&self) {
        while self.compaction_signal.wait_for_work() {
            match self.retry_while_full(&self.compaction_signal, || self.tree.compact_once()) {
                Ok(true) => self.compaction_signal.request_work(),
                Ok(false) => (),
                Err(error) => return self.stop_after_index_error(error),
            }
            self.is_compaction_behind.store(self.tree.is_compaction_behind(), Ordering::Relaxed);
        }
    }

    fn is_flush_due(&self, state: &State) -> bool {
        state.memtable.get_byte_count() >= self.config.memtable_bytes
            || self.journal.get_end() - state.memtable_start >= self.config.replay_bytes
    }

    fn flush_memtable(&self) -> Result<(), StorageError> {
        let mut state = self.state.write();
        if !self.is_flush_due(&state) {
            return Ok(());
        }
        let nonce: u64 = rand::random();
        let location = self.journal.start_append()?.append_record(RecordKind::IndexSnapshot, &nonce);
        let memtable = Arc::new(state.take_memtable(SnapshotId { location, nonce }));
        state.frozen_memtable = Some(Arc::clone(&memtable));
        self.is_flush_behind.store(false, Ordering::Relaxed);
        drop(state);
        self.retry_while_full(&self.flush_signal, || {
            // The index on disk must never refer to a record that a power loss can still remove.
            self.journal.block_until_durable(location.get_end())?;
            self.tree.ingest_rows(&memtable)
        })?;
        self.state.write().frozen_memtable = None;
        if self.tree.is_compaction_behind() {
            self.is_compaction_behind.store(true, Ordering::Relaxed);
        }
        self.compaction_signal.request_work();
        self.flush_signal.request_work();
        Ok(())
    }

    /// Runs `operation` until it ends with anything but a full disk, or until `signal` stops the thread.
    fn retry_while_full<T>(
        &self,
        signal: &Signal,
        operation: impl Fn() -> Result<T, StorageError>,
    ) -> Result<T, StorageError> {
        let StoreConfig { file_layer, directory, min_free_bytes, .. } = &self.config;
        loop {
            let error = match operation() {
                Err(StorageError::Io(error)) if is_disk_full(&error) => error,
                result => return result,
            };
            tracing::warn!(%error, "the index waits for free disk space");
            // A failed attempt leaves a partial table until the next start, so it is repeated only with ample space.
            loop {
                if !signal.wait_before_retry() {
                    return Err(error.into());
                }
                if file_layer.get_available_bytes(directory)? >= *min_free_bytes {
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
