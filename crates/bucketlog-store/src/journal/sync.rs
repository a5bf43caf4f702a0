//! Writes and syncs batches, on the sync thread or in steps.

use std::io;
use std::mem;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use bucketlog_protocol::StorageError;
use parking_lot::MutexGuard;

use super::batch::{AlignedBuffer, Batch};
use super::frame::RecordKind;
use super::pacing::SyncPacer;
use super::segments::SPARE_FILE_BYTES;
use super::{Journal, Queue};
use crate::StoreConfig;
use crate::platform::FileWriter;
use crate::progress::is_disk_full;

/// The longest wait of a record whose sync nobody requests, and the interval between checks of the free space.
const SYNC_INTERVAL: Duration = Duration::from_millis(500);
/// The free space is also checked after this many written bytes, or after an eighth of it.
const SPACE_CHECK_BYTES: u64 = 32 << 20;
/// Zero fill doubles the bytes written, so it is used only while the mean batch is at most this large.
const MAX_ZERO_FILL_BATCH_BYTES: u64 = 32 << 10;
/// Half of that applies while syncs are further apart than this on average. A faster sync then shortens no step, and the bytes
/// compete with those of other processes. See `journal/bytes-per-write.md`.
const MAX_UNPACED_SYNC_GAP: Duration = Duration::from_millis(5);
const MIN_ZERO_FILL_BYTES: u64 = 64 << 10;
/// A segment holds this fraction of the journal, within `MIN_SEGMENT_BYTES` and the configured limit. Compaction
/// replaces whole segments, so a small journal needs small ones.
const SEGMENT_FRACTION: u64 = 16;
const MIN_SEGMENT_BYTES: u64 = 16 << 20;
/// Starting a segment syncs its directory, so below the configured limit a segment lasts at least this long.
const MIN_SEGMENT_DURATION: Duration = Duration::from_secs(1);

pub(super) struct SyncWorker {
    config: StoreConfig,
    segment_start: u64,
    file: Option<Box<dyn FileWriter>>,
    file_length: u64,
    /// The length at which the current segment ends.
    segment_bytes: u64,
    segment_start_time: Instant,
    spare_buffer: AlignedBuffer,
    zeros: AlignedBuffer,
    mean_batch_bytes: u64,
    mean_sync_gap: Duration,
    close_time: Instant,
    /// True if the last batch has records. An empty batch then follows it, which shows recovery that it was
    /// complete, so that damage to it is not taken for a torn write.
    needs_trailer: bool,
    space_check_time: Instant,
    space_check_position: u64,
    is_space_low: bool,
    /// Set by each check that finds less than `min_free_bytes` on the first disk.
    is_first_disk_low: bool,
}

impl Journal {
    /// Makes the first check of the disks. Call it once, after [`Self::activate`].
    pub fn start_sync_worker(&self, config: &StoreConfig) {
        let now = config.platform.get_monotonic_time();
        let mut worker = SyncWorker {
            config: config.clone(),
            segment_start: 0,
            file: None,
            file_length: 0,
            segment_bytes: config.get_max_journal_segment_bytes(),
            segment_start_time: now,
            spare_buffer: AlignedBuffer::default(),
            zeros: AlignedBuffer::default(),
            mean_batch_bytes: 0,
            mean_sync_gap: Duration::ZERO,
            close_time: now,
            needs_trailer: false,
            space_check_time: now,
            space_check_position: 0,
            is_space_low: false,
            is_first_disk_low: false,
        };
        worker.check_disk(self);
        *self.sync_worker.lock() = Some(worker);
        self.is_synced_inline.store(!config.platform.has_threads(), Ordering::Relaxed);
    }

    /// The sync thread. It runs until the journal is closed or a write fails, and calls `handle_low_space` after each check
    /// that finds less than `min_free_bytes` on the first disk.
    pub fn run_syncs(&self, count_pending_buckets: impl Fn() -> usize, handle_low_space: impl Fn()) {
        let Some(worker) = &mut *self.sync_worker.lock() else { return };
        let mut pacer = SyncPacer::new(worker.config.max_sync_delay);
        let mut earliest_time = Instant::now();
        while let Some(batch) = worker.wait_for_batch(self, earliest_time, &handle_low_space) {
            let (start_time, batch_bytes) = (Instant::now(), batch.get_end() - batch.start);
            drop(batch);
            while worker.commit_batch(self).is_err() {
                if !self.is_disk_full.load(Ordering::Relaxed) {
                    return;
                }
                std::thread::sleep(SYNC_INTERVAL);
            }
            earliest_time = start_time + pacer.get_interval(start_time, batch_bytes, &count_pending_buckets);
        }
    }

    /// Does the sync thread's next step without waiting. Returns false if there was no batch to write.
    pub fn run_sync_step(&self) -> Result<bool, StorageError> {
        self.check_active()?;
        let Some(worker) = &mut *self.sync_worker.lock() else { return Ok(false) };
        worker.check_disk(self);
        let mut queue = self.queue.lock();
        if queue.closed_batch.is_none() {
            if queue.open_batch.buffer.as_slice().is_empty() && !worker.needs_trailer {
                return Ok(false);
            }
            worker.close_batch(self, &mut queue);
        }
        drop(queue);
        Ok(worker.commit_batch(self).map(|()| true)?)
    }
}

impl SyncWorker {
    /// Closes the open batch once it is due and `earliest_time` has passed, or returns `None` when the journal is closed and
    /// empty.
    fn wait_for_batch(
        &mut self,
        journal: &Journal,
        earliest_time: Instant,
        handle_low_space: &dyn Fn(),
    ) -> Option<Arc<Batch>> {
        let mut queue = journal.queue.lock();
        let mut is_timer_expired = false;
        loop {
            if mem::take(&mut self.is_first_disk_low) {
                handle_low_space();
            }
            if !queue.open_batch.buffer.as_slice().is_empty() || self.needs_trailer {
                if queue.is_sync_requested || queue.is_closing || is_timer_expired {
                    // A paced worker's request comes later than that time, so this thread wakes only once for it.
                    if let Some(delay) = earliest_time.checked_duration_since(Instant::now()) {
                        MutexGuard::unlocked(&mut queue, || std::thread::sleep(delay));
                    }
                    return Some(self.close_batch(journal, &mut queue));
                }
                is_timer_expired = journal.work_available.wait_for(&mut queue, SYNC_INTERVAL).timed_out();
            } else if queue.is_closing {
                return None;
            } else {
                queue.open_batch.buffer = AlignedBuffer::default();
                (self.spare_buffer, self.zeros) = Default::default();
                journal.recent_batches.clear();
                queue.is_idle = true;
                // Another program may fill or free a disk.
                if journal.work_available.wait_for(&mut queue, SYNC_INTERVAL).timed_out() {
                    MutexGuard::unlocked(&mut queue, || self.check_disk(journal));
                }
                queue.is_idle = false;
            }
        }
    }

    fn close_batch(&mut self, journal: &Journal, queue: &mut Queue) -> Arc<Batch> {
        let has_records = !queue.open_batch.buffer.as_slice().is_empty();
        self.needs_trailer = has_records;
        queue.is_sync_requested = false;
        queue.open_batch.append_commit(journal.seed, journal.alignment.load(Ordering::Relaxed));
        let (start, segment_start) = (queue.open_batch.get_end(), queue.open_batch.segment_start);
        let mut next_batch = Batch { start, segment_start, buffer: mem::take(&mut self.spare_buffer) };
        if has_records && (mem::take(&mut queue.is_segment_ending) || self.is_segment_full(start - segment_start)) {
            journal.segments.add_segment(start);
            next_batch.segment_start = start;
            next_batch.append_record(journal.seed, RecordKind::Identity, &journal.identity);
        }
        journal.end.store(next_batch.get_end(), Ordering::Relaxed);
        let batch = Arc::new(mem::replace(&mut queue.open_batch, next_batch));
        queue.closed_batch = Some(Arc::clone(&batch));
        self.mean_batch_bytes = (7 * self.mean_batch_bytes + (batch.get_end() - batch.start)) / 8;
        let now = self.get_time();
        let gap = (now - mem::replace(&mut self.close_time, now)).min(2 * MAX_UNPACED_SYNC_GAP);
        self.mean_sync_gap = (7 * self.mean_sync_gap + gap) / 8;
        batch
    }

    fn is_segment_full(&self, length: u64) -> bool {
        length >= self.config.get_max_journal_segment_bytes()
            || (length >= self.segment_bytes && self.get_time() - self.segment_start_time >= MIN_SEGMENT_DURATION)
    }

    fn get_time(&self) -> Instant {
        self.config.platform.get_monotonic_time()
    }

    /// Makes the closed batch durable. After an error, either `is_disk_full` is set and the call can be repeated, or the
    /// journal has failed.
    fn commit_batch(&mut self, journal: &Journal) -> io::Result<()> {
        let batch = journal.queue.lock().closed_batch.clone().expect("a batch is closed");
        let is_retry = journal.is_disk_full.load(Ordering::Relaxed);
        if batch.start == batch.segment_start && !is_retry {
            self.start_segment(journal, batch.start);
        }
        let result = match self.write_batch_or_use_spare(journal, &batch) {
            // The batch is still in memory, so repeating the whole write is safe. Repeating a failed sync is not.
            Err(error) if is_disk_full(&error) && !journal.queue.lock().is_closing => {
                if !journal.is_disk_full.swap(true, Ordering::Relaxed) {
                    tracing::warn!(%error, "the journal waits for free disk space");
                    journal.wake_blocked_threads();
                }
                self.check_disk(journal);
                return Err(error);
            }
            result => result,
        };
        journal.is_disk_full.store(false, Ordering::Relaxed);
        if let Err(error) = result.and_then(|()| self.file.as_mut().expect("write_batch opens the file").sync()) {
            tracing::error!(%error, "cannot write the journal");
            journal.set_failure(io::Error::new(error.kind(), format!("journal write: {error}")).into());
            return Err(error);
        }
        journal.sync_count.fetch_add(1, Ordering::Relaxed);
        journal.recent_batches.add_batch(&batch);
        journal.progress.set_durable_sequence(batch.get_end());
        journal.queue.lock().closed_batch = None;
        journal.sync_completed.notify_all();
        journal.segments.parity.add_batch(&*journal.segments.disks()[0].root, &batch);
        // Without parity, damage to the last batch looks like a rollback. A busy store leaves the write to a later batch.
        if !journal.queue.lock().is_sync_requested {
            journal.segments.parity.write_slots();
        }
        let check_bytes = SPACE_CHECK_BYTES.min(journal.available_bytes.load(Ordering::Relaxed) / 8);
        if journal.get_end() >= self.space_check_position + check_bytes
            || self.get_time() - self.space_check_time >= SYNC_INTERVAL
        {
            self.check_disk(journal);
        }
        if let Some(batch) = Arc::into_inner(batch) {
            self.spare_buffer = batch.buffer;
            self.spare_buffer.clear();
        }
        Ok(())
    }

    /// If the disk is too full for a segment's first batch, as a start can find it, that goes into a spare file.
    fn write_batch_or_use_spare(&mut self, journal: &Journal, batch: &Batch) -> io::Result<()> {
        let result = self.write_batch(journal, batch);
        if batch.start == self.segment_start
            && result.as_ref().is_err_and(is_disk_full)
            && let Some(file) = journal.segments.take_spare_file(batch.start)?
        {
            (self.file, self.file_length) = (Some(file), SPARE_FILE_BYTES);
            return self.write_batch(journal, batch);
        }
        result
    }

    fn start_segment(&mut self, journal: &Journal, start: u64) {
        (self.file, self.file_length) = (None, 0);
        (self.segment_start, self.segment_start_time) = (start, self.get_time());
        let share_bytes = journal.segments.count_bytes(start) / SEGMENT_FRACTION;
        self.segment_bytes = share_bytes.max(MIN_SEGMENT_BYTES).min(self.config.get_max_journal_segment_bytes());
    }

    fn write_batch(&mut self, journal: &Journal, batch: &Batch) -> io::Result<()> {
        let segments = &journal.segments;
        let file = match &mut self.file {
            Some(file) => file,
            None => self.file.insert(segments.create_file(self.segment_start)?),
        };
        file.write_at(batch.buffer.as_slice(), batch.start - self.segment_start)?;
        let end_offset = batch.get_end() - self.segment_start;
        if end_offset <= self.file_length {
            return Ok(());
        }
        self.file_length = end_offset;
        let remaining_bytes = self.segment_bytes.saturating_sub(end_offset);
        let fill_bytes = end_offset.max(MIN_ZERO_FILL_BYTES).min(self.config.zero_fill_bytes).min(remaining_bytes);
        let fill_length = (fill_bytes as usize).next_multiple_of(journal.alignment.load(Ordering::Relaxed));
        let max_batch_bytes = MAX_ZERO_FILL_BATCH_BYTES / if self.mean_sync_gap > MAX_UNPACED_SYNC_GAP { 2 } else { 1 };
        if fill_length > 0 && self.mean_batch_bytes <= max_batch_bytes {
            self.zeros.append_zeros(fill_length.saturating_sub(self.zeros.as_slice().len()));
            match file.write_at(&self.zeros.as_slice()[..fill_length], end_offset) {
                Ok(()) => self.file_length += fill_length as u64,
                Err(error) if is_disk_full(&error) => (),
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    /// Writes the parity, updates the flags of the free space, and stops the store if the path of its directory has changed.
    fn check_disk(&mut self, journal: &Journal) {
        journal.segments.parity.write_slots();
        if let Err(error) = journal.segments.disks()[0].check_paths(&*self.config.platform) {
            journal.set_failure(io::Error::other(error).into());
        }
        (self.space_check_time, self.space_check_position) = (self.get_time(), journal.get_end());
        let (reserved_bytes, available_bytes) = (self.config.get_reserved_bytes(), journal.read_available_bytes(0));
        journal.has_deletion_space.store(available_bytes >= reserved_bytes / 4, Ordering::Relaxed);
        journal.has_reserved_space.store(available_bytes >= reserved_bytes / 2, Ordering::Relaxed);
        let has_bulk_space = journal.has_bulk_space.load(Ordering::Relaxed);
        let min_free_bytes = if has_bulk_space { reserved_bytes } else { self.config.min_free_bytes };
        let is_space_low = available_bytes < min_free_bytes;
        journal.has_free_space.store(!is_space_low, Ordering::Relaxed);
        if !mem::replace(&mut self.is_space_low, is_space_low) && is_space_low {
            tracing::warn!(
                available_bytes,
                min_free_bytes,
                "new entries are refused for lack of space in data_directory: run `bucketlog provider prune`, or add a \
                 disk to extra_data_directories"
            );
        }
        self.is_first_disk_low = available_bytes < self.config.min_free_bytes;
        journal.available_bytes.store(available_bytes, Ordering::Relaxed);
        journal.checked_sequence.store(journal.progress.get_durable_sequence(), Ordering::Release);
    }
}
