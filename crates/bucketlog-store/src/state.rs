//! The store's state in memory, and how each journal record changes it. Writing and replay share this code.

use std::collections::{BTreeMap, VecDeque};
use std::mem;
use std::ops::Range;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_proof::{BucketId, Digest};

use bucketlog_protocol::{Pending, StorageError};
use foldhash::HashMap;

use crate::anchor::AnchorState;
use crate::index::{EntryRow, Head, Key, KeyHasher, Memtable, ProviderTable, Table, decode_row};
use crate::journal::frame::Location;
use crate::record::{BootRecord, MetadataRecord, UpdateRecord};

/// Older boots are forgotten, so their positions count as not covered.
const MAX_BOOT_COUNT: usize = 4096;

/// The state that is not in index rows. Each flush of the index stores a copy.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Summary {
    /// Encoded [`bucketlog_protocol::Pending`] values.
    pub pending: HashMap<BucketId, Box<[u8]>>,
    pub metadata: BTreeMap<String, Vec<u8>>,
    pub boots: VecDeque<Boot>,
    pub anchors: AnchorState,
    pub providers: ProviderTable,
    /// Gaps that replay has found, and that no boot record has listed since.
    pub unreported_gaps: Vec<Range<u64>>,
    pub has_gaps: bool,
    pub bucket_count: u64,
    pub entry_count: u64,
    pub blob_bytes: u64,
}

impl Summary {
    pub fn get_pending(&self, bucket: &BucketId) -> Result<Option<Pending>, StorageError> {
        self.pending.get(bucket).map(|bytes| decode_row(bytes)).transpose()
    }
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Boot {
    pub boot_id: u32,
    /// The end of the boot's records on this disk, or `None` for the latest boot.
    pub end: Option<u64>,
}

/// Identifies the `IndexSnapshot` record at which a flushed index ends.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct SnapshotId {
    pub location: Location,
    pub nonce: u64,
}

pub(crate) struct State {
    pub summary: Summary,
    pub memtable: Memtable,
    /// The rows that are being flushed.
    pub frozen_memtable: Option<Arc<Memtable>>,
    /// The journal position at which `memtable` starts.
    pub memtable_start: u64,
    hasher: KeyHasher,
}

impl State {
    pub fn new(summary: Summary, memtable_start: u64, hasher: KeyHasher) -> Self {
        Self { summary, memtable: Memtable::default(), frozen_memtable: None, memtable_start, hasher }
    }

    /// Lists the memtables, the newest first.
    pub fn list_memtables(&self) -> impl Iterator<Item = &Memtable> {
        [&self.memtable].into_iter().chain(self.frozen_memtable.as_deref())
    }

    pub fn get_unflushed_value(&self, key: &Key) -> Option<&[u8]> {
        self.list_memtables().find_map(|memtable| memtable.get_value(key))
    }

    /// Ends the memtable at the record of `id`, and returns it with the snapshot row added.
    pub fn take_memtable(&mut self, id: SnapshotId) -> Memtable {
        let successor = self.memtable.build_successor();
        self.memtable.insert_row(Key::for_table(Table::Snapshot), &(id, &self.summary));
        self.memtable_start = id.location.get_end();
        mem::replace(&mut self.memtable, successor)
    }

    pub fn apply_pending(&mut self, bucket: BucketId, pending: Option<Box<[u8]>>) {
        match pending {
            Some(pending) => self.summary.pending.insert(bucket, pending),
            None => self.summary.pending.remove(&bucket),
        };
    }

    /// Applies the update at `location` to `head`, the bucket's state before it. `anchor_leaf` is the hash of the
    /// update's checkpoint. Returns the new head row.
    pub fn apply_update<'a>(
        &mut self,
        record: UpdateRecord<'a>,
        location: Location,
        mut head: Head<'a>,
        anchor_leaf: Option<Digest>,
    ) -> &[u8] {
        let bucket_key = self.hasher.hash_bucket(&record.bucket);
        let checkpoint_location = record.checkpoint.is_some().then_some(location);
        for entry in &record.entries {
            let (sequence, byte_offset) = (head.end.frontier.size(), head.end.byte_count);
            let mut nodes = Vec::with_capacity(sequence.trailing_ones() as usize);
            head.end.append_entry(record.bucket, entry.id, entry.blob_length, |node, hash| {
                nodes.extend((node.level > 0).then_some(hash));
            });
            let row = EntryRow { id: entry.id, byte_offset, location: entry.location, checkpoint_location, nodes };
            self.memtable.insert_row(Key::for_entry(bucket_key, sequence), &row);
            let entry_id = self.hasher.hash_entry_id(&entry.id);
            self.memtable.insert_row(Key::for_entry_id(bucket_key, entry_id), &sequence);
            head.prefix.add_entry(entry_id);
            self.summary.entry_count += 1;
            self.summary.blob_bytes += u64::from(entry.blob_length);
        }
        if let Some(signed) = &record.checkpoint {
            if record.previous_size > head.checkpoint.size {
                self.memtable.insert_row(Key::for_catch_up_checkpoint(bucket_key, signed.checkpoint.size), &location);
            }
            (head.checkpoint, head.prefix.checkpoint_location) = (signed.checkpoint, checkpoint_location);
        }
        if let Some(info) = record.info {
            self.memtable.insert_row(Key::for_bucket(bucket_key), &(record.bucket, info.incarnation));
            head.info = info;
        }
        self.summary.anchors.open_leaves.extend(anchor_leaf);
        self.apply_pending(record.bucket, record.pending);
        let row = self.summary.providers.build_row(head.prefix, &head.info, head.end, head.checkpoint);
        self.memtable.insert_row(Key::for_head(bucket_key), &row)
    }

    pub fn apply_metadata(&mut self, record: MetadataRecord) {
        for (key, value) in record {
            match value {
                Some(value) => self.summary.metadata.insert(key, value),
                None => self.summary.metadata.remove(&key),
            };
        }
    }

    pub fn apply_boot(&mut self, record: &BootRecord) {
        let Summary { boots, unreported_gaps, .. } = &mut self.summary;
        if let Some(previous_boot) = boots.back_mut() {
            previous_boot.end = Some(record.previous_end);
        }
        if boots.len() == MAX_BOOT_COUNT {
            boots.pop_front();
        }
        boots.push_back(Boot { boot_id: record.boot_id, end: None });
        // Both lists are in journal order.
        unreported_gaps.retain(|gap| {
            let later_index = record.reported_gaps.partition_point(|reported| reported.end < gap.end);
            record.reported_gaps.get(later_index).is_none_or(|reported| reported.start > gap.start)
        });
    }
}
