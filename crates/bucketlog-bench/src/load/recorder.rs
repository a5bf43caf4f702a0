//! Collects finished operations from many threads.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Instant;

use bucketlog_client::{AppendObserver, Bucket, Error, ErrorKind, KnownCheckpoint, Saved};
use bucketlog_proof::{Checkpoint, Receipt};
use foldhash::HashMap;
use parking_lot::Mutex;
use rand::RngExt;
use tokio::sync::oneshot;

use super::workload::Workload;
use crate::history::{Operation, Outcome};
use crate::migration::MovedBuckets;
use crate::progress::report_progress;

const SHARD_COUNT: usize = 256;
/// Operations are kept in chunks, because reallocating one large vector would stall the generator.
const CHUNK_LENGTH: usize = 1024;
const MAX_REPORTED_ERRORS: u64 = 10;

pub struct Recorder {
    pub start: Instant,
    pub counters: Counters,
    pub moved_buckets: MovedBuckets,
    /// Only reads depend on what a device has seen, so a load without them keeps no device state.
    has_reads: bool,
    max_live_blob_count: Option<u32>,
    shards: Vec<Mutex<Shard>>,
}

#[derive(Default)]
pub struct Counters {
    pub in_flight_count: AtomicU64,
    pub saved_count: AtomicU64,
    /// Operations that were dropped, timed out or failed.
    pub incomplete_count: AtomicU64,
    error_count: AtomicU64,
}

#[derive(Default)]
struct Shard {
    chunks: Vec<Vec<Operation>>,
    /// The highest checkpoint that each (bucket index, device) has seen.
    known_checkpoints: HashMap<(u32, u32), KnownCheckpoint>,
    /// The sequence numbers of each bucket's saved blobs that no operation has tried to delete.
    live_sequences: HashMap<u32, Vec<u64>>,
}

/// An operation that has started. Dropping it records it.
pub struct PendingOperation {
    pub operation: Operation,
    /// The handle whose checkpoint the device keeps for its next operation.
    handle: Option<Bucket>,
    pub recorder: Arc<Recorder>,
    /// Closes when the operation has been recorded.
    _completion: Option<oneshot::Sender<()>>,
}

impl Recorder {
    pub fn new(start: Instant, workload: &Workload) -> Self {
        let shards = (0..SHARD_COUNT).map(|_| Mutex::default()).collect();
        let (has_reads, max_live_blob_count) = (workload.has_reads(), workload.get_max_live_blob_count());
        Self {
            start,
            counters: Counters::default(),
            moved_buckets: MovedBuckets::default(),
            has_reads,
            max_live_blob_count,
            shards,
        }
    }

    pub fn get_elapsed_us(&self) -> u64 {
        self.start.elapsed().as_micros() as u64
    }

    pub fn get_known_checkpoint(&self, bucket_index: u32, device: u32) -> Option<KnownCheckpoint> {
        let shard = self.has_reads.then(|| self.shards[bucket_index as usize % SHARD_COUNT].lock())?;
        shard.known_checkpoints.get(&(bucket_index, device)).cloned()
    }

    /// Selects a blob to delete, if the bucket has reached the workload's limit of live blobs.
    pub fn take_live_sequence(&self, bucket_index: u32, random: &mut impl RngExt) -> Option<u64> {
        let max_count = self.max_live_blob_count? as usize;
        let mut shard = self.shards[bucket_index as usize % SHARD_COUNT].lock();
        let sequences = shard.live_sequences.get_mut(&bucket_index).filter(|sequences| sequences.len() >= max_count)?;
        Some(sequences.swap_remove(random.random_range(0..sequences.len())))
    }

    pub fn begin_operation(
        self: &Arc<Self>,
        operation: Operation,
        completion: Option<oneshot::Sender<()>>,
    ) -> PendingOperation {
        self.counters.in_flight_count.fetch_add(1, Ordering::Relaxed);
        PendingOperation { operation, handle: None, recorder: self.clone(), _completion: completion }
    }

    /// Moves the recorded operations to `operations`.
    pub fn take_operations(&self, operations: &mut Vec<Operation>) {
        let count_operations = |shard: &Mutex<Shard>| shard.lock().chunks.iter().map(Vec::len).sum::<usize>();
        operations.reserve_exact(self.shards.iter().map(count_operations).sum());
        for shard in &self.shards {
            operations.extend(std::mem::take(&mut *shard.lock()).chunks.into_iter().flatten());
        }
    }
}

impl PendingOperation {
    /// Returns the time since the scheduled start.
    pub fn get_latency_us(&self) -> u32 {
        self.recorder.get_elapsed_us().saturating_sub(self.operation.start_us).try_into().unwrap_or(u32::MAX)
    }

    pub fn set_handle(&mut self, handle: &Bucket) {
        self.handle = self.recorder.has_reads.then(|| handle.clone());
    }

    pub fn set_success(&mut self, outcome: Outcome, checkpoint: Checkpoint) {
        let operation = &mut self.operation;
        operation.set_checkpoint(outcome, &checkpoint);
        if checkpoint.epoch > 0 {
            self.recorder.moved_buckets.insert_bucket(operation.bucket_index);
        }
    }

    pub fn set_error(&mut self, error: &Error) {
        let is_unavailable = error.kind() == ErrorKind::Unavailable;
        self.operation.outcome = if is_unavailable { Outcome::Unavailable } else { Outcome::Failed };
        if self.recorder.counters.error_count.fetch_add(1, Ordering::Relaxed) < MAX_REPORTED_ERRORS {
            report_progress!("{:?} at {} us failed: {error}", self.operation.kind, self.operation.start_us);
        }
    }
}

impl AppendObserver for PendingOperation {
    fn handle_receipt(&mut self, _receipt: &Receipt) {
        let latency_us = self.get_latency_us();
        self.operation.receipt_latency_us.get_or_insert(latency_us);
    }

    fn handle_result(&mut self, result: Result<Saved, Error>) {
        match result {
            Ok(saved) => {
                self.operation.sequence = saved.sequence;
                self.set_success(Outcome::Ok, *saved.checkpoint.checkpoint());
            }
            Err(error) => self.set_error(&error),
        }
    }
}

impl Drop for PendingOperation {
    fn drop(&mut self) {
        let Self { operation, recorder, .. } = self;
        let latest =
            self.handle.take().filter(|_| operation.has_checkpoint()).map(|handle| handle.get_checkpoint_with_peaks());
        let mut shard = recorder.shards[operation.bucket_index as usize % SHARD_COUNT].lock();
        if let Some(latest) = latest.filter(|latest| latest.checkpoint.size > 0) {
            let key = (operation.bucket_index, operation.device);
            if shard.known_checkpoints.get(&key).is_none_or(|known| latest.checkpoint.round > known.checkpoint.round) {
                shard.known_checkpoints.insert(key, latest);
            }
        }
        if recorder.max_live_blob_count.is_some() && operation.is_saved() && operation.deleted_sequence.is_none() {
            shard.live_sequences.entry(operation.bucket_index).or_default().push(operation.sequence);
        }
        // The end time follows the update, so an operation that starts later sees this checkpoint.
        operation.end_us = recorder.get_elapsed_us().max(operation.start_us);
        if shard.chunks.last().is_none_or(|chunk| chunk.len() == CHUNK_LENGTH) {
            shard.chunks.push(Vec::with_capacity(CHUNK_LENGTH));
        }
        shard.chunks.last_mut().expect("a chunk was added").push(*operation);
        drop(shard);
        if operation.is_saved() {
            recorder.counters.saved_count.fetch_add(1, Ordering::Relaxed);
        } else if !operation.has_checkpoint() {
            recorder.counters.incomplete_count.fetch_add(1, Ordering::Relaxed);
        }
        recorder.counters.in_flight_count.fetch_sub(1, Ordering::Release);
    }
}
