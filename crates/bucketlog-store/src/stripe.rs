//! The state of a subset of the buckets, and how an update changes it. Writing and replay share this code.

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_proof::{BucketId, Checkpoint};
use bucketlog_protocol::{Pending, StorageError};
use foldhash::HashMap;

use crate::index::{BucketKey, EntryRow, Head, Key, KeyHasher, Memtables, ProviderTable, decode_row};
use crate::journal::frame::Location;
use crate::record::UpdateRecord;

/// The alignment keeps two stripes out of one cache line.
#[repr(align(128))]
pub(crate) struct Stripe {
    pub summary: StripeSummary,
    pub memtables: Memtables,
    hasher: KeyHasher,
}

/// The part of a stripe that is not in index rows. Each flush of the index stores a copy.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct StripeSummary {
    /// Encoded [`Pending`] values.
    pub pending: HashMap<BucketId, Box<[u8]>>,
    pub providers: ProviderTable,
    pub bucket_count: u64,
    pub entry_count: u64,
    pub blob_bytes: u64,
}

impl Stripe {
    pub fn new(summary: StripeSummary, hasher: KeyHasher) -> Self {
        Self { summary, memtables: Memtables::default(), hasher }
    }

    pub fn get_pending(&self, bucket: &BucketId) -> Result<Option<Pending>, StorageError> {
        self.summary.pending.get(bucket).map(|bytes| decode_row(bytes)).transpose()
    }

    pub fn apply_pending(&mut self, bucket: BucketId, pending: Option<Box<[u8]>>) {
        match pending {
            Some(pending) => self.summary.pending.insert(bucket, pending),
            None => self.summary.pending.remove(&bucket),
        };
    }

    /// Applies the update at `location` to `head`, the bucket's state before it. Returns the new head row.
    pub fn apply_update<'a>(
        &mut self,
        bucket_key: BucketKey,
        record: UpdateRecord<'a>,
        location: Location,
        mut head: Head<'a>,
    ) -> &[u8] {
        self.apply_pending(record.bucket, record.pending);
        if record.is_log_deleted {
            self.summary.entry_count -= head.end.frontier.size();
            self.summary.blob_bytes -= head.end.byte_count;
            (head.prefix, head.end) = Default::default();
            head.checkpoint = Checkpoint::initial(record.bucket);
        }
        let memtable = &mut self.memtables.active;
        let checkpoint_location = record.checkpoint.is_some().then_some(location);
        for entry in &record.entries {
            let (sequence, byte_offset) = (head.end.frontier.size(), head.end.byte_count);
            let mut nodes = Vec::with_capacity(sequence.trailing_ones() as usize);
            head.end.append_entry(record.bucket, entry.id, entry.blob_length, |node, hash| {
                nodes.extend((node.level > 0).then_some(hash));
            });
            let row = EntryRow { id: entry.id, byte_offset, location: entry.location, checkpoint_location, nodes };
            memtable.insert_row(Key::for_entry(bucket_key, sequence), &row);
            let entry_id = self.hasher.hash_entry_id(&entry.id);
            memtable.insert_row(Key::for_entry_id(bucket_key, entry_id), &sequence);
            head.prefix.add_entry(entry_id);
            self.summary.entry_count += 1;
            self.summary.blob_bytes += u64::from(entry.blob_length);
        }
        if let Some(signed) = &record.checkpoint {
            if record.previous_size > head.checkpoint.size {
                memtable.insert_row(Key::for_catch_up_checkpoint(bucket_key, signed.checkpoint.size), &location);
            }
            (head.checkpoint, head.prefix.checkpoint_location) = (signed.checkpoint, checkpoint_location);
        }
        if let Some(info) = record.info {
            memtable.insert_row(Key::for_bucket(bucket_key), &(record.bucket, info.incarnation));
            head.info = info;
        }
        let row = self.summary.providers.build_row(head.prefix, &head.info, head.end, head.checkpoint);
        memtable.insert_row(Key::for_head(bucket_key), &row)
    }
}
