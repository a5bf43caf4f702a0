//! Rewrites journal segments without deleted and moved blobs, packed rounds, deleted logs, superseded votes and padding.
//!
//! A record keeps its position, so the index does not change, and replaying the remaining records gives the same
//! state. A record is removed only after the record that supersedes it is durable.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use bucketlog_protocol::StorageError;
use parking_lot::Mutex;

use crate::budget::DiskBudget;
use crate::journal::compacted::{CompactedWriter, MIN_FILE_BYTES};
use crate::journal::frame::{HEADER_BYTES, Header, Location};
use crate::journal::scan::{ScanItem, scan_journal};
use crate::loss::MAX_EXAMINED_BYTES;
use crate::maintenance::{RETRY_INTERVAL, Signal};
use crate::progress::{is_data_unreadable, is_disk_full};
use crate::retention::Retention;
use crate::selection::Selection;
use crate::store::Shared;
use crate::{Store, StoreConfig};

/// Lets a burst of deletions finish before compaction starts.
const START_DELAY: Duration = Duration::from_millis(250);
/// How long other segments are preferred to one whose compaction has failed.
const FAILURE_DELAY: Duration = Duration::from_secs(30);
/// A compacted file up to this length is merged when a neighbor is compacted, so that its tables take little space.
const MAX_MERGED_FILE_BYTES: u64 = 8 * MIN_FILE_BYTES;

/// Compaction charges the disk's budget after reading this many bytes.
const BUDGET_STEP_BYTES: u64 = 4 << 20;

pub(crate) struct JournalCompactor {
    /// That of the data directory's disk.
    pub budget: DiskBudget,
    pub signal: Signal,
    /// Held during each step. The value is true if the last selection by garbage found a segment.
    pub lock: Mutex<bool>,
    pub written_bytes: AtomicU64,
    /// The journal position at which the disk would have no space for the running compaction, or `u64::MAX`.
    pub max_journal_end: AtomicU64,
    /// The time of each recent failure, by the segment's start.
    failure_times: Mutex<BTreeMap<u64, Instant>>,
}

impl JournalCompactor {
    pub fn new(config: &StoreConfig) -> Self {
        let (signal, lock, written_bytes, failure_times) = Default::default();
        let max_journal_end = AtomicU64::new(u64::MAX);
        Self { budget: DiskBudget::new(config), signal, lock, written_bytes, max_journal_end, failure_times }
    }
}

impl Store {
    /// Compacts the journal until no compaction is due, as the store otherwise does in the background. Blocks.
    pub fn compact_journal(&self) -> Result<(), StorageError> {
        self.shared.journal_compactor.failure_times.lock().clear();
        while self.shared.run_compaction_step()? {}
        Ok(())
    }
}

impl Shared {
    pub fn run_journal_compactions(&self) {
        let signal = &self.journal_compactor.signal;
        let get_timeout = || match self.journal_compactor.failure_times.lock().is_empty() {
            true => self.get_time_mark_interval(),
            false => self.get_time_mark_interval().min(FAILURE_DELAY),
        };
        while signal.wait_for_work_or(get_timeout()) && signal.wait_for(START_DELAY) {
            let result = std::iter::repeat_with(|| self.run_compaction_step()).find(|step| !matches!(step, Ok(true)));
            if let Some(Err(error)) = result.filter(|_| self.journal.progress.check_failure().is_ok()) {
                tracing::warn!(%error, "cannot compact the journal");
                if matches!(&error, StorageError::Io(error) if is_disk_full(error)) && signal.wait_for(RETRY_INTERVAL) {
                    signal.request_work();
                }
            }
        }
    }

    /// Returns false if there was nothing to do.
    pub fn run_compaction_step(&self) -> Result<bool, StorageError> {
        let mut is_running = self.journal_compactor.lock.lock();
        let (journal, platform) = (&self.journal, &self.config.platform);
        journal.check_active()?;
        self.update_time_marks()?;
        self.apply_blob_releases()?;
        if self.release_deleted_entries()? || self.remove_expired_anchors()? {
            return Ok(true);
        }
        if let Some((log_end, log)) = self.find_expired_log() {
            // Removing rows faster than they are flushed would stop writes. The flush signals its end.
            return if self.is_flush_due() { Ok(false) } else { self.remove_deleted_rows(log_end, log).map(|()| true) };
        }
        let mut failure_times = self.journal_compactor.failure_times.lock();
        failure_times.retain(|_, time| platform.get_monotonic_time() - *time < FAILURE_DELAY);
        let failed_starts = Vec::from_iter(failure_times.keys().copied());
        drop(failure_times);
        let durable_end = journal.progress.get_durable_sequence();
        let selection = self.select_segments(&failed_starts, &mut is_running);
        let Some(Selection { positions, disk_index, is_urgent, remaining_bytes }) = selection else {
            self.flush_obsolete_rows();
            return Ok(false);
        };
        let start = positions.start;
        // Recovery looks for a torn write only in the last file, so a later one must exist.
        let last_start = journal.segments.find_start(positions.end.saturating_sub(1).max(start)).unwrap_or(start);
        match journal.segments.find_next_start(last_start) {
            Some(next_start) => journal.block_until_durable(next_start + 1)?,
            None => journal.end_segment()?,
        }
        let [end, merged_end] =
            [start, last_start].map(|start| journal.segments.find_next_start(start).expect("a later segment exists"));
        // A file that is missing or has no intact table is left as it is, until it is repaired.
        let is_damaged = |start| {
            !self.is_repaired(&(start..start + 1))
                && journal.segments.open_reader(start).is_err_and(|error| is_data_unreadable(&error))
        };
        let is_readable = |positions: &Range<u64>| {
            let starts = std::iter::successors(Some(positions.start), |&start| journal.segments.find_next_start(start));
            starts.take_while(|start| *start < positions.end).all(|start| !is_damaged(start))
        };
        let merged = journal.segments.add_small_neighbors(start..merged_end, MAX_MERGED_FILE_BYTES);
        let positions = Some(merged).filter(|merged| disk_index == 0 && is_readable(merged)).unwrap_or(start..end);
        let earlier_usage = self.state.global.read().summary.usage.get_usage(&positions);
        let file_bytes = if is_readable(&positions) {
            let max_journal_end = &self.journal_compactor.max_journal_end;
            max_journal_end.store(remaining_bytes.map_or(u64::MAX, |bytes| durable_end + bytes), Ordering::Relaxed);
            let result = self.compact_segments(positions.clone(), disk_index, is_urgent);
            max_journal_end.store(u64::MAX, Ordering::Relaxed);
            result.inspect_err(|error| {
                if !matches!(error, StorageError::Io(error) if is_disk_full(error)) {
                    self.journal_compactor.failure_times.lock().insert(start, platform.get_monotonic_time());
                    self.journal_compactor.signal.request_work();
                }
            })?
        } else {
            tracing::error!(start, "a journal segment is unreadable, and is not compacted");
            self.journal_compactor.failure_times.lock().insert(start, platform.get_monotonic_time());
            end - start
        };
        self.state.global.write().summary.usage.record_compaction(positions, earlier_usage, file_bytes);
        Ok(true)
    }

    /// Replaces the segments at `positions` with a file on disk `disk_index`, and returns its length.
    fn compact_segments(&self, positions: Range<u64>, disk_index: usize, is_urgent: bool) -> Result<u64, StorageError> {
        let (journal, start) = (&self.journal, positions.start);
        let writer = CompactedWriter::new(journal.segments.create_temporary_file(start, disk_index)?);
        let result = self.copy_needed_records(positions.clone(), writer, is_urgent).and_then(|file_bytes| {
            // The deletions and checkpoints that made records unnecessary must survive a power loss.
            journal.block_until_durable(journal.get_end())?;
            let check_lock = self.damage.check_lock.lock();
            journal.segments.install_compacted(positions.clone(), disk_index, file_bytes)?;
            self.handle_compaction(positions.clone());
            drop(check_lock);
            journal.segments.write_compacted_parity(&positions);
            self.journal_compactor.written_bytes.fetch_add(file_bytes, Ordering::Relaxed);
            Ok(file_bytes)
        });
        // If this fails too, the next start removes the file.
        result.inspect_err(|_| _ = journal.segments.remove_temporary_file(start, disk_index))
    }

    fn copy_needed_records(
        &self,
        Range { start, end }: Range<u64>,
        mut writer: CompactedWriter,
        is_urgent: bool,
    ) -> Result<u64, StorageError> {
        let segments = &self.journal.segments;
        let starts = std::iter::successors(Some(start), |&start| segments.find_next_start(start));
        let may_pack = starts.take_while(|start| *start < end).all(|start| segments.get_disk_index(start) == Some(0));
        let (seed, mut retention) = (self.journal.seed, Retention::new(self, may_pack));
        let budget = &self.journal_compactor.budget;
        let (mut step_time, mut step_bytes) = (self.config.platform.get_monotonic_time(), 0);
        scan_journal(&self.journal.segments, seed, start..end, |item| {
            self.journal.progress.check_failure()?;
            if let ScanItem::Record { location, .. } = &item {
                step_bytes += u64::from(location.length);
            }
            if step_bytes >= BUDGET_STEP_BYTES && !is_urgent {
                budget.charge_since(step_time);
                (step_time, step_bytes) = (budget.wait_for_turn(), 0);
            }
            let (position, retained) = match item {
                ScanItem::Record { kind, location, body } => {
                    (location.position, retention.retain_record(kind, location.position, body)?)
                }
                ScanItem::DamagedEntries { range, prefix } => {
                    self.report_damage(range.clone());
                    (range.start, retention.retain_damaged_entry(range.start, prefix)?)
                }
                // A later replay must find the gap too, and needs its bytes to attribute it to a bucket.
                ScanItem::Gap(range) => {
                    retention.handle_replay_start();
                    let location = Location { position: range.start, length: (range.end - range.start) as u32 };
                    let is_examined = range.end - range.start <= MAX_EXAMINED_BYTES;
                    let bytes = if is_examined { self.journal.read_bytes(location)? } else { None };
                    return Ok(writer.append_bytes(range.start - start, bytes.as_deref().unwrap_or(&[0xff]))?);
                }
                ScanItem::Unreadable { range, has_only_entries, error }
                    if !has_only_entries || !self.is_repaired(&range) =>
                {
                    self.report_unrepaired_damage(range);
                    return Err(error.into());
                }
                ScanItem::Restored { range, may_be_intact, .. } if !self.is_repaired(&range) => {
                    self.report_unrepaired_damage(range.clone());
                    let message = format!("journal positions {range:?} wait for their repair");
                    return if may_be_intact { Err(std::io::Error::other(message).into()) } else { Ok(()) };
                }
                ScanItem::Unreadable { .. } | ScanItem::Restored { .. } | ScanItem::Compacted => return Ok(()),
            };
            let Some((kind, body)) = retained else { return Ok(()) };
            let offset = position - start;
            writer.append_bytes(offset, &Header::new(kind, &body).to_bytes(seed, position))?;
            Ok(writer.append_bytes(offset + HEADER_BYTES as u64, &body)?)
        })?;
        Ok(writer.finish(end - start)?)
    }

    /// Returns the latest time of a pack whose checkpoints no dispute can need any more.
    pub fn get_expired_unix_seconds(&self) -> u64 {
        self.retention_clock.get_unix_seconds().saturating_sub(self.config.dispute_retention.as_secs())
    }
}
