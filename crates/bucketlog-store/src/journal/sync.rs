//! The thread that writes and syncs batches.

use std::io;
use std::mem;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use parking_lot::MutexGuard;

use super::Journal;
use super::batch::{AlignedBuffer, Batch};
use super::frame::RecordKind;
use super::pacing::SyncPacer;
use crate::StoreConfig;
use crate::platform::FileWriter;
use crate::progress::is_disk_full;

/// The longest wait of a record whose sync nobody requests, and the interval between checks of the free space.
const SYNC_INTERVAL: Duration = Duration::from_millis(500);
/// The free space is also checked after this many written bytes.
const SPACE_CHECK_BYTES: u64 = 32 << 20;
/// Zero fill doubles the bytes written, so it is used only while the mean batch is at most this large.
const MAX_ZERO_FILL_BATCH_BYTES: u64 = 32 << 10;
const MIN_ZERO_FILL_BYTES: u64 = 64 << 10;
/// A segment holds this fraction of the journal, within `MIN_SEGMENT_BYTES` and the configured limit. Compaction
/// replaces whole segments, so a small journal needs small ones.
const SEGMENT_FRACTION: u64 = 16;
const MIN_SEGMENT_BYTES: u64 = 16 << 20;
/// Starting a segment syncs its directory, so below the configured limit a segment lasts at least this long.
const MIN_SEGMENT_DURATION: Duration = Duration::from_secs(1);

pub(crate) struct SyncWorker<'a> {
    journal: &'a Journal,
    config: &'a StoreConfig,
    /// Called after each check that finds less than `min_free_bytes` on the first disk.
    handle_low_space: &'a dyn Fn(),
    segment_start: u64,
    file: Option<Box<dyn FileWriter>>,
    file_length: u64,
    /// The length at which the current segment ends.
    segment_bytes: u64,
    segment_start_time: Instant,
    /// The disk of the current segment, and the disk with the most free space.
    disk_index: usize,
    emptiest_disk_index: usize,
    spare_buffer: AlignedBuffer,
    zeros: AlignedBuffer,
    mean_batch_bytes: u64,
    /// True if the last batch has records. An empty batch then follows it, which shows recovery that it was
    /// complete, so that damage to it is not taken for a torn write.
    needs_trailer: bool,
    space_check_time: Instant,
    space_check_position: u64,
    is_space_low: bool,
}

impl<'a> SyncWorker<'a> {
    /// Runs until the journal is closed or a write fails.
    pub fn run(
        journal: &'a Journal,
        config: &'a StoreConfig,
        count_pending_buckets: impl Fn() -> usize,
        handle_low_space: &'a dyn Fn(),
    ) {
        let mut worker = Self {
            journal,
            config,
            handle_low_space,
            segment_start: 0,
            file: None,
            file_length: 0,
            segment_bytes: config.segment_bytes,
            segment_start_time: Instant::now(),
            disk_index: 0,
            emptiest_disk_index: 0,
            spare_buffer: AlignedBuffer::default(),
            zeros: AlignedBuffer::default(),
            mean_batch_bytes: 0,
            needs_trailer: false,
            space_check_time: Instant::now(),
            space_check_position: 0,
            is_space_low: false,
        };
        worker.check_disks();
        let mut pacer = SyncPacer::new(config.max_sync_delay);
        while let Some(batch) = worker.wait_for_batch() {
            let (start_time, batch_bytes) = (Instant::now(), batch.get_end() - batch.start);
            if let Err(error) = worker.commit_batch(batch) {
                tracing::error!(%error, "cannot write the journal");
                return journal.set_failure(io::Error::new(error.kind(), format!("journal write: {error}")).into());
            }
            let interval = pacer.get_interval(start_time, batch_bytes, &count_pending_buckets);
            std::thread::sleep(interval.saturating_sub(start_time.elapsed()));
        }
    }

    /// Closes the open batch once it is due, or returns `None` when the journal is closed and empty.
    fn wait_for_batch(&mut self) -> Option<Arc<Batch>> {
        let journal = self.journal;
        let mut queue = journal.queue.lock();
        let mut is_timer_expired = false;
        let has_records = loop {
            let has_records = !queue.open_batch.buffer.as_slice().is_empty();
            if has_records || self.needs_trailer {
                if queue.is_sync_requested || queue.is_closing || is_timer_expired {
                    break has_records;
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
                    MutexGuard::unlocked(&mut queue, || self.check_disks());
                }
                queue.is_idle = false;
            }
        };
        self.needs_trailer = has_records;
        queue.is_sync_requested = false;
        queue.open_batch.append_commit(journal.seed, journal.alignment.load(Ordering::Relaxed));
        let (start, segment_start) = (queue.open_batch.get_end(), queue.open_batch.segment_start);
        let mut next_batch = Batch { start, segment_start, buffer: mem::take(&mut self.spare_buffer) };
        if has_records && (mem::take(&mut queue.is_segment_ending) || self.is_segment_full(start - segment_start)) {
            journal.segments.add_segment(start, 0);
            next_batch.segment_start = start;
            next_batch.append_record(journal.seed, RecordKind::Identity, &journal.identity);
        }
        journal.end.store(next_batch.get_end(), Ordering::Relaxed);
        let batch = Arc::new(mem::replace(&mut queue.open_batch, next_batch));
        queue.closed_batch = Some(Arc::clone(&batch));
        Some(batch)
    }

    fn is_segment_full(&self, length: u64) -> bool {
        length >= self.config.segment_bytes
            || (length >= self.segment_bytes && self.segment_start_time.elapsed() >= MIN_SEGMENT_DURATION)
    }

    fn commit_batch(&mut self, batch: Arc<Batch>) -> io::Result<()> {
        let journal = self.journal;
        if batch.start == batch.segment_start {
            self.start_segment(batch.start, self.emptiest_disk_index);
        }
        self.mean_batch_bytes = (7 * self.mean_batch_bytes + (batch.get_end() - batch.start)) / 8;
        let mut move_count = 0;
        // The batch is still in memory, so repeating the whole write is safe. Repeating a failed sync is not.
        while let Err(error) = self.write_batch(&batch) {
            if !is_disk_full(&error) {
                return Err(error);
            }
            if move_count + 1 < journal.segments.disks().len() && self.move_batch(&batch)? {
                move_count += 1;
                continue;
            }
            if journal.queue.lock().is_closing {
                return Err(error);
            }
            if !journal.is_disk_full.swap(true, Ordering::Relaxed) {
                tracing::warn!(%error, "the journal waits for free disk space");
                journal.wake_blocked_threads();
            }
            std::thread::sleep(SYNC_INTERVAL);
            move_count = 0;
        }
        journal.is_disk_full.store(false, Ordering::Relaxed);
        self.file.as_mut().expect("write_batch opens the file").sync()?;
        journal.sync_count.fetch_add(1, Ordering::Relaxed);
        journal.recent_batches.add_batch(&batch);
        journal.progress.set_durable_sequence(batch.get_end());
        journal.queue.lock().closed_batch = None;
        journal.sync_completed.notify_all();
        if batch.get_end() >= self.space_check_position + SPACE_CHECK_BYTES
            || self.space_check_time.elapsed() >= SYNC_INTERVAL
        {
            self.check_disks();
        }
        if let Some(batch) = Arc::into_inner(batch) {
            self.spare_buffer = batch.buffer;
            self.spare_buffer.clear();
        }
        Ok(())
    }

    fn start_segment(&mut self, start: u64, disk_index: usize) {
        (self.file, self.file_length, self.segment_start_time) = (None, 0, Instant::now());
        (self.segment_start, self.disk_index) = (start, disk_index);
        self.journal.segments.add_segment(start, disk_index);
        let share_bytes = self.journal.segments.count_bytes(start) / SEGMENT_FRACTION;
        self.segment_bytes = share_bytes.max(MIN_SEGMENT_BYTES).min(self.config.segment_bytes);
    }

    /// Makes `batch` the start of a segment on the next disk that has space for it. Returns false if none has.
    ///
    /// Its checksums depend on its position, so that segment may lack an identity record. What the previous file holds of the
    /// batch lies beyond that segment's end, where nothing reads it.
    fn move_batch(&mut self, batch: &Batch) -> io::Result<bool> {
        let spaces = self.journal.list_available_bytes();
        let mut indexes = (1..spaces.len()).map(|offset| (self.disk_index + offset) % spaces.len());
        let required_bytes = (batch.get_end() - batch.start).saturating_add(self.config.min_free_bytes / 4);
        let Some(disk_index) = indexes.find(|&index| spaces[index] >= required_bytes) else { return Ok(false) };
        if batch.start == self.segment_start {
            self.journal.segments.remove_file(batch.start)?;
        }
        let open_batch = &mut self.journal.queue.lock().open_batch;
        open_batch.segment_start = open_batch.segment_start.max(batch.start);
        self.start_segment(batch.start, disk_index);
        Ok(true)
    }

    fn write_batch(&mut self, batch: &Batch) -> io::Result<()> {
        let segments = &self.journal.segments;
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
        let fill_length = (fill_bytes as usize).next_multiple_of(self.journal.alignment.load(Ordering::Relaxed));
        if fill_length > 0 && self.mean_batch_bytes <= MAX_ZERO_FILL_BATCH_BYTES {
            self.zeros.append_zeros(fill_length.saturating_sub(self.zeros.as_slice().len()));
            match file.write_at(&self.zeros.as_slice()[..fill_length], end_offset) {
                Ok(()) => self.file_length += fill_length as u64,
                Err(error) if is_disk_full(&error) => (),
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    /// Updates the flags of the free space, and stops the store if a disk's path has changed.
    fn check_disks(&mut self) {
        if let Err(error) = self.journal.segments.check_paths(&*self.config.platform) {
            self.journal.set_failure(io::Error::other(error).into());
        }
        (self.space_check_time, self.space_check_position) = (Instant::now(), self.journal.get_end());
        let (journal, min_free_bytes) = (self.journal, self.config.min_free_bytes);
        let spaces = journal.list_available_bytes();
        self.emptiest_disk_index = (0..spaces.len()).max_by_key(|&index| spaces[index]).unwrap_or(0);
        // The first disk also holds the index, which grows after that disk has stopped taking segments.
        let has_free_space = spaces[self.emptiest_disk_index] >= min_free_bytes && spaces[0] >= min_free_bytes / 4;
        if has_free_space && spaces[self.disk_index] < min_free_bytes {
            journal.queue.lock().is_segment_ending = true;
        }
        let has_space = |bytes: u64| has_free_space || (spaces[self.disk_index] >= bytes && spaces[0] >= bytes / 4);
        journal.has_deletion_space.store(has_space(min_free_bytes / 4), Ordering::Relaxed);
        journal.has_rewrite_space.store(has_space(min_free_bytes / 8 * 3), Ordering::Relaxed);
        journal.has_reserved_space.store(has_space(min_free_bytes / 2), Ordering::Relaxed);
        journal.has_free_space.store(has_free_space, Ordering::Relaxed);
        if !mem::replace(&mut self.is_space_low, !has_free_space) && !has_free_space {
            tracing::warn!(
                available_bytes = ?spaces,
                min_free_bytes,
                "new entries are refused for lack of disk space: run `bucketlog provider prune`, or add a disk to \
                 extra_data_directories"
            );
        }
        if spaces[0] < min_free_bytes {
            (self.handle_low_space)();
        }
        journal.available_bytes.store(spaces.into_iter().fold(0, u64::saturating_add), Ordering::Relaxed);
    }
}
