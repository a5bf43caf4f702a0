//! An append-only sequence of checksummed records, with group commit.
//!
//! A position is a byte offset into the concatenation of all segments. A record's [`JournalSequence`] is the
//! position of its end.

pub(crate) mod batch;
pub(crate) mod blocks;
pub(crate) mod compacted;
mod correction;
mod encoded;
pub(crate) mod frame;
pub(crate) mod listing;
mod pacing;
pub(crate) mod parity;
mod recent;
pub(crate) mod restoration;
pub(crate) mod scan;
pub(crate) mod segments;
mod sync;

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering};

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_protocol::StorageError;
use bucketlog_protocol::storage::JournalSequence;
use crossbeam_utils::CachePadded;
use parking_lot::{Condvar, Mutex, MutexGuard};

use self::batch::{AlignedBuffer, Batch};
use self::correction::{correct_header, correct_record};
pub(crate) use self::encoded::{EncodedRecords, encode_boxed};
use self::frame::{Header, Location, RecordKind};
use self::recent::RecentBatches;
use self::restoration::decode_or_restore;
use self::segments::Segments;
use self::sync::SyncWorker;
use crate::identity::{DiskIdentity, EncodedIdentity};
use crate::progress::{Progress, is_data_unreadable};

/// A batch of this size is written without a request.
const EAGER_BATCH_BYTES: u64 = 4 << 20;

pub(crate) struct Journal {
    pub progress: Progress,
    pub seed: u64,
    /// Batches start and end at multiples of this power of two within their segment.
    alignment: AtomicUsize,
    /// False while appends stay in memory.
    pub is_active: AtomicBool,
    pub sync_count: AtomicU64,
    /// The free space of the first disk at the last check.
    pub available_bytes: AtomicU64,
    /// The durable sequence number at that check.
    pub checked_sequence: AtomicU64,
    /// True if the last check found enough free space for new entries.
    pub has_free_space: AtomicBool,
    /// True while a bulk disk can take blobs and spilled segments.
    pub has_bulk_space: AtomicBool,
    /// True while at least half of [`crate::StoreConfig::get_reserved_bytes`] is free.
    pub has_reserved_space: AtomicBool,
    /// True while at least a quarter of it is free.
    pub has_deletion_space: AtomicBool,
    /// True while a write is being repeated because the disk is full.
    pub is_disk_full: AtomicBool,
    pub identity: EncodedIdentity,
    pub segments: Arc<Segments>,
    /// Each append changes these two, so they share no cache line with the fields that it only reads.
    end: CachePadded<AtomicU64>,
    queue: CachePadded<Mutex<Queue>>,
    recent_batches: RecentBatches,
    /// Present once the journal is active. The sync thread holds its lock for as long as it runs.
    sync_worker: Mutex<Option<SyncWorker>>,
    /// True if there is no sync thread, so that a wait for a sync must perform it.
    is_synced_inline: AtomicBool,
    /// Wakes the sync thread.
    work_available: Condvar,
    /// Wakes threads in [`Journal::block_until_durable`].
    sync_completed: Condvar,
}

/// The records that are not yet durable.
struct Queue {
    open_batch: Batch,
    /// The batch that the sync thread is writing.
    closed_batch: Option<Arc<Batch>>,
    is_sync_requested: bool,
    /// True if the open batch must be the last of its segment.
    is_segment_ending: bool,
    /// True while the sync thread has nothing to write, so that an append must start its timer.
    is_idle: bool,
    is_closing: bool,
}

impl Journal {
    /// Returns a read-only journal that continues at `end`. Everything before `end` must be durable.
    pub fn new(segments: Segments, identity: DiskIdentity, end: u64) -> Self {
        Self::from_parts(segments.into(), identity.get_frame_seed(), identity.to_bytes(), end)
    }

    /// Drops the torn tail, and starts a segment for the records that were appended so far. The sync thread starts next.
    pub fn activate(&self, alignment: usize) -> io::Result<()> {
        let end = self.progress.get_durable_sequence();
        self.segments.truncate(end)?;
        self.segments.add_segment(end);
        self.alignment.store(alignment, Ordering::Relaxed);
        self.is_active.store(true, Ordering::Release);
        Ok(())
    }

    /// Fails if no further record can become durable.
    pub fn check_active(&self) -> Result<(), StorageError> {
        self.progress.check_failure()?;
        match self.is_active.load(Ordering::Acquire) {
            true => Ok(()),
            false => Err(io::Error::new(io::ErrorKind::ReadOnlyFilesystem, "the store is not activated").into()),
        }
    }

    /// Returns a journal that reads the records that are durable now. It has no sync thread, so its appends stay in memory.
    pub fn open_view(&self) -> Self {
        let end = self.progress.get_durable_sequence();
        Self::from_parts(self.segments.clone(), self.seed, self.identity, end)
    }

    fn from_parts(segments: Arc<Segments>, seed: u64, identity: EncodedIdentity, end: u64) -> Self {
        let mut open_batch = Batch { start: end, segment_start: end, buffer: AlignedBuffer::default() };
        open_batch.append_record(seed, RecordKind::Identity, &identity);
        let progress = Progress::default();
        progress.set_durable_sequence(end);
        Self {
            progress,
            seed,
            alignment: AtomicUsize::new(0),
            is_active: AtomicBool::new(false),
            sync_count: AtomicU64::new(0),
            available_bytes: AtomicU64::new(0),
            checked_sequence: AtomicU64::new(end),
            has_free_space: AtomicBool::new(false),
            has_bulk_space: AtomicBool::new(false),
            has_reserved_space: AtomicBool::new(false),
            has_deletion_space: AtomicBool::new(false),
            is_disk_full: AtomicBool::new(false),
            identity,
            segments,
            end: AtomicU64::new(open_batch.get_end()).into(),
            queue: Mutex::new(Queue {
                open_batch,
                closed_batch: None,
                is_sync_requested: false,
                is_segment_ending: false,
                is_idle: false,
                is_closing: false,
            })
            .into(),
            recent_batches: RecentBatches::default(),
            sync_worker: Mutex::default(),
            is_synced_inline: AtomicBool::new(false),
            work_available: Condvar::new(),
            sync_completed: Condvar::new(),
        }
    }

    /// Locks the end of the journal. The records of one [`Appender`] are adjacent and in one batch.
    pub fn start_append(&self) -> Result<Appender<'_>, StorageError> {
        self.progress.check_failure()?;
        Ok(Appender { journal: self, queue: self.queue.lock() })
    }

    pub fn get_end(&self) -> JournalSequence {
        self.end.load(Ordering::Relaxed)
    }

    pub fn get_unsynced_bytes(&self) -> u64 {
        self.get_end().saturating_sub(self.progress.get_durable_sequence())
    }

    /// Returns the free space of a disk that holds segments, or 0 if it cannot be read.
    pub fn read_available_bytes(&self, disk_index: usize) -> u64 {
        let result = self.segments.disks()[disk_index].get_journal().get_available_bytes();
        result.inspect_err(|error| tracing::warn!(%error, "cannot read the free space")).unwrap_or(0)
    }

    pub fn request_sync(&self, sequence: JournalSequence) {
        let mut queue = self.queue.lock();
        if !queue.is_sync_requested && sequence.min(queue.open_batch.get_end()) > queue.open_batch.start {
            queue.is_sync_requested = true;
            drop(queue);
            self.work_available.notify_one();
        }
    }

    /// Syncs up to `sequence`. Fails with [`io::ErrorKind::StorageFull`] instead of waiting for free space.
    pub fn block_until_durable(&self, sequence: JournalSequence) -> Result<(), StorageError> {
        while self.is_synced_inline.load(Ordering::Relaxed) && self.progress.get_durable_sequence() < sequence {
            assert!(self.run_sync_step()?, "sequence {sequence} is beyond the journal's end");
        }
        self.request_sync(sequence);
        let mut queue = self.queue.lock();
        while self.progress.get_durable_sequence() < sequence {
            self.check_active()?;
            if self.is_disk_full.load(Ordering::Relaxed) {
                return Err(io::Error::new(io::ErrorKind::StorageFull, "the journal's disk is full").into());
            }
            self.sync_completed.wait(&mut queue);
        }
        Ok(())
    }

    /// Starts a new segment, and waits until its file is durable.
    pub fn end_segment(&self) -> Result<(), StorageError> {
        let mut appender = self.start_append()?;
        appender.queue.is_segment_ending = true;
        // The sync thread ends a segment only after a batch with records.
        let end = appender.append_record(RecordKind::Identity, &self.identity).get_end();
        drop(appender);
        self.block_until_durable(end)?;
        self.block_until_durable(self.get_end())
    }

    /// Makes the sync thread write the remaining records and exit.
    pub fn start_close(&self) {
        self.queue.lock().is_closing = true;
        self.work_available.notify_one();
    }

    /// Refuses all further appends, and ends all waits for durability.
    pub fn set_failure(&self, error: StorageError) {
        self.progress.set_failure(error);
        self.wake_blocked_threads();
    }

    /// Returns the end of the durable part of the segment that contains `position`.
    pub fn get_file_end(&self, position: u64) -> u64 {
        self.progress.get_durable_sequence().min(self.segments.find_next_start(position).unwrap_or(u64::MAX))
    }

    /// Returns the unverified bytes at `location`, or `None` if they are unreadable. They must lie within one batch,
    /// or end at or before [`Self::get_file_end`].
    pub fn read_bytes(&self, location: Location) -> io::Result<Option<Vec<u8>>> {
        if location.get_end() > self.progress.get_durable_sequence() {
            let queue = self.queue.lock();
            let mut batches = queue.closed_batch.as_deref().into_iter().chain([&queue.open_batch]);
            if let Some(bytes) = batches.find_map(|batch| batch.get_bytes(location)) {
                return Ok(Some(bytes.to_vec()));
            }
            if location.get_end() > self.progress.get_durable_sequence() {
                return Ok(None);
            }
        }
        if let Some(bytes) = self.recent_batches.read_bytes(location, self.get_end()) {
            return Ok(Some(bytes));
        }
        match self.segments.read_bytes(location) {
            Err(error) if is_data_unreadable(&error) => Ok(None),
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => Err(error),
            Err(error) => {
                let file = self.segments.open_reader(location.position).ok();
                let (path, offset) = file.as_ref().map(|(reader, offset)| (reader.path(), *offset)).unzip();
                tracing::warn!(%error, ?path, offset, length = location.length, "cannot read the journal");
                Err(error)
            }
            Ok(bytes) => Ok(Some(bytes)),
        }
    }

    /// Starts reading `location`, so that several reads use the disk in parallel.
    pub fn prefetch_bytes(&self, location: Location) {
        if location.get_end() <= self.progress.get_durable_sequence() {
            // The read that follows reports any error.
            let _ = self.segments.prefetch_bytes(location);
        }
    }

    /// Reads, verifies and decodes one record, or else its footer's copy.
    pub fn read_record<T: BorshDeserialize>(&self, kind: RecordKind, location: Location) -> Result<T, StorageError> {
        decode_or_restore(&self.segments, self.seed, kind, location, self.read_bytes(location))?
            .ok_or_else(|| StorageError::Damaged(format!("{kind:?} record at journal position {}", location.position)))
    }

    fn wake_blocked_threads(&self) {
        // Taking the lock orders this call after the check of a thread that is about to wait.
        drop(self.queue.lock());
        self.sync_completed.notify_all();
    }
}

/// Returns the body of the record that `bytes` starts with, if it is an intact record of `kind` at `position`.
pub(crate) fn verify_record(bytes: &[u8], seed: u64, position: u64, kind: RecordKind) -> Option<&[u8]> {
    Header::parse(bytes, seed, position).filter(|header| header.kind == kind)?.verify_body(bytes)
}

/// Decodes the record of `kind` at `position`, even if one of its bits has flipped. `bytes` have the record's original
/// length, which exceeds its current one if compaction has shortened it.
pub(crate) fn decode_record<T: BorshDeserialize>(
    bytes: &[u8],
    seed: u64,
    position: u64,
    kind: RecordKind,
) -> Option<T> {
    match Header::parse(bytes, seed, position).map(|header| (header.kind, header.verify_body(bytes))) {
        Some((actual_kind, _)) if actual_kind != kind => None,
        Some((_, Some(body))) => borsh::from_slice(body).ok(),
        _ => {
            let bytes =
                bytes.get(..correct_header(bytes, seed, position).map_or(bytes.len(), Header::get_record_length))?;
            borsh::from_slice(&correct_record(bytes, seed, position).filter(|record| record.0 == kind)?.1).ok()
        }
    }
}

pub(crate) struct Appender<'a> {
    journal: &'a Journal,
    queue: MutexGuard<'a, Queue>,
}

impl Appender<'_> {
    pub fn get_end(&self) -> u64 {
        self.queue.open_batch.get_end()
    }

    /// Returns the location of all of `records`.
    pub fn append_encoded(&mut self, records: &EncodedRecords<'_>) -> Location {
        self.queue.open_batch.append_encoded(self.journal.seed, records)
    }

    pub fn append_record(&mut self, kind: RecordKind, body: &impl BorshSerialize) -> Location {
        self.queue.open_batch.append_record(self.journal.seed, kind, body)
    }
}

impl Drop for Appender<'_> {
    fn drop(&mut self) {
        let end = self.get_end();
        self.journal.end.store(end, Ordering::Relaxed);
        self.queue.is_sync_requested |= end - self.queue.open_batch.start >= EAGER_BATCH_BYTES;
        if self.queue.is_idle || self.queue.is_sync_requested {
            self.journal.work_available.notify_one();
        }
    }
}
