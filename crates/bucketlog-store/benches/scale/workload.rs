//! The storage calls of a replica that saves one entry in each round.

use std::thread;
use std::time::{Duration, Instant};

use bucketlog_proof::*;
use bucketlog_protocol::storage::{BucketInfo, BucketState, BucketUpdate, NewEntries};
use bucketlog_protocol::{LogReader, Storage};
use bucketlog_store::Store;
use bytes::Bytes;
use rand::RngExt;

pub const OWNER: PublicKey = PublicKey([2; 32]);
/// A provider anchors its checkpoints once a second, and saves this many writes in that time.
pub const WRITES_PER_SECOND: u64 = 2000;
const BATCH_INTERVAL: Duration = Duration::from_millis(5);

/// Writes to its own buckets, as a shard does.
pub struct Writer {
    pub store: Store,
    pub buckets: Vec<BucketId>,
    template: SignedEntry,
    time_us: u64,
    /// The index of the bucket and the sequence number of each blob that may be deleted.
    live_blobs: Vec<(u32, u32)>,
}

impl Writer {
    /// Creates `buckets`.
    pub fn new(mut store: Store, buckets: Vec<BucketId>, blob_bytes: usize) -> Self {
        for &bucket in &buckets {
            let record = BucketRecord { bucket, owner: OWNER, epoch: 0, primaries: Primaries([OWNER; 3]) };
            let (info, checkpoint) = (BucketInfo::new(record, 1), Checkpoint::initial(bucket));
            let state = BucketState { info, end: LogPosition::default(), checkpoint, pending: None };
            store.write_update(BucketUpdate { is_info_changed: true, ..state.to_update() }).unwrap();
        }
        let blob = Bytes::from_iter(rand::random_iter().take(blob_bytes));
        let entry = Entry::new(buckets[0], EntryKind::Blob, WriteId([0; 16]), OWNER, blob).unwrap();
        let template =
            SignedEntry::sign_entries(vec![entry], &SigningKey::from_seed(&[3; 32]), &NetworkId([1; 32])).remove(0);
        Self { store, buckets, template, time_us: 0, live_blobs: Vec::new() }
    }

    /// Saves a blob in a random bucket. Only if `is_deletable` is it remembered, which takes memory.
    pub fn save_blob(&mut self, is_deletable: bool) {
        let bucket_index = rand::random_range(0..self.buckets.len());
        let mut entry = self.template.entry.clone();
        entry.header.bucket = self.buckets[bucket_index];
        let sequence = self.save_entry(entry, 0);
        self.live_blobs.extend(is_deletable.then_some((bucket_index as u32, sequence as u32)));
    }

    /// Deletes a live blob of any age, with equal probability.
    pub fn delete_blob(&mut self) {
        let (bucket_index, sequence) = self.live_blobs.swap_remove(rand::random_range(0..self.live_blobs.len()));
        let sequences = std::iter::once(sequence.into()..u64::from(sequence) + 1);
        let (bucket, blob) = (self.buckets[bucket_index as usize], Deletion::split_ranges(sequences)[0].to_blob());
        let entry = Entry::new(bucket, EntryKind::Delete, WriteId([0; 16]), OWNER, blob).unwrap();
        self.save_entry(entry, self.template.entry.blob.len() as u64);
    }

    /// Offers `WRITES_PER_SECOND` blobs and as many deletions, and returns the sorted times of the batches: from the scheduled
    /// start until durable, of the store's calls, and of the sync.
    pub fn measure_saves(&mut self, duration: Duration) -> [Vec<Duration>; 3] {
        let (start_time, batch_count) = (Instant::now(), duration.div_duration_f64(BATCH_INTERVAL) as u32);
        let latencies = Vec::from_iter((0..batch_count).map(|batch_index| {
            let batch_time = start_time + BATCH_INTERVAL * batch_index;
            thread::sleep(batch_time.saturating_duration_since(Instant::now()));
            let call_time = Instant::now();
            for _ in 0..(BATCH_INTERVAL.as_secs_f64() * WRITES_PER_SECOND as f64) as u32 {
                self.save_blob(true);
                self.delete_blob();
            }
            let sync_time = Instant::now();
            self.store.sync_journal().unwrap();
            [batch_time.elapsed(), sync_time - call_time, sync_time.elapsed()]
        }));
        std::array::from_fn(|index| {
            let mut durations = Vec::from_iter(latencies.iter().map(|latency| latency[index]));
            durations.sort_unstable();
            durations
        })
    }

    /// Returns the entry's sequence number. It writes no votes, which compaction drops and the index never sees.
    fn save_entry(&mut self, mut entry: Entry, freed_bytes: u64) -> u64 {
        let (store, bucket, blob_bytes) = (&mut self.store, entry.header.bucket, entry.blob.len() as u64);
        self.time_us += 1;
        entry.header.write_id = WriteId::from_time(self.time_us, rand::rng().random());
        let state = store.load_bucket(&bucket).unwrap().unwrap();
        let entries = [SignedEntry { entry, signature: self.template.signature.clone() }];
        let staged = store.stage_entries(&bucket, &entries).unwrap();
        let parent = state.checkpoint;
        let checkpoint = Checkpoint {
            round: parent.round + 1,
            size: parent.size + 1,
            byte_count: parent.byte_count + blob_bytes,
            live_byte_count: parent.live_byte_count + if freed_bytes == 0 { blob_bytes } else { 0 } - freed_bytes,
            ..parent
        };
        // The signatures have the size of one from a batch of 16.
        let inclusion = InclusionPath { index: 0, size: 16, path: [Digest([7; 32]); 4].into() };
        let position = BatchPosition { incarnation: 1, boot_id: 1, journal_sequence: 1 };
        let signature = StatementSignature { signer: OWNER, position, inclusion, signature: Signature([5; 64]) };
        let signed = SignedCheckpoint { checkpoint, signatures: [signature.clone(), signature], lock_key: None };
        let entries = NewEntries::Staged(staged, &entries);
        store.write_update(BucketUpdate { entries, checkpoint: Some(&signed), ..state.to_update() }).unwrap();
        if self.time_us.is_multiple_of(WRITES_PER_SECOND) {
            store.seal_anchor().unwrap().inspect(|anchor| store.confirm_anchor(&anchor.root).unwrap());
        }
        parent.size
    }
}
