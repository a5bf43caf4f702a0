//! The state of a subset of the buckets.

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_proof::{BucketId, Digest};
use bucketlog_protocol::{Pending, StorageError};
use foldhash::HashMap;

use crate::index::pages::{PAGE_LENGTH, PageBuilder, get_paged_sequences};
use crate::index::{
    BucketKey, EntryRow, Head, HeadTable, IndexedEntry, Key, KeyHasher, Memtables, ProviderTable, Varint,
};
use crate::journal::frame::Location;
use crate::record::{EntrySummary, UpdateRecord};
use crate::update_encoding::decode_pending;

/// The alignment keeps two stripes out of one cache line.
#[repr(align(128))]
pub(crate) struct Stripe {
    pub summary: StripeSummary,
    pub memtables: Memtables,
    pub heads: HeadTable,
    pub hasher: KeyHasher,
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
    pub live_blob_bytes: u64,
}

impl Stripe {
    pub fn new(summary: StripeSummary, hasher: KeyHasher, max_head_bytes: usize) -> Self {
        Self { summary, memtables: Memtables::default(), heads: HeadTable::new(max_head_bytes), hasher }
    }

    pub fn get_pending(&self, bucket: &BucketId) -> Result<Option<Pending>, StorageError> {
        let pending = self.summary.pending.get(bucket).map(|bytes| decode_pending(*bucket, bytes)).transpose();
        pending.map_err(|error| StorageError::Damaged(format!("pending votes of bucket {bucket}: {error}")))
    }

    pub fn apply_pending(&mut self, bucket: BucketId, pending: Option<Box<[u8]>>) {
        match pending {
            Some(pending) => self.summary.pending.insert(bucket, pending),
            None => self.summary.pending.remove(&bucket),
        };
    }

    /// `pages` are from [`crate::state::State::shrink_pages`].
    pub fn delete_entry_rows(
        &mut self,
        log_key: BucketKey,
        sequences: impl IntoIterator<Item = u64>,
        ids: &[Digest],
        pages: &[(Key, PageBuilder)],
    ) {
        let memtable = &mut self.memtables.active;
        pages.iter().for_each(|(key, page)| memtable.replace_row(*key, page));
        sequences.into_iter().for_each(|sequence| memtable.delete_row(Key::for_entry(log_key, sequence)));
        ids.iter().for_each(|id| memtable.delete_row(Key::for_entry_id(log_key, self.hasher.hash_entry_id(id))));
    }

    /// Adds the rows of the entries of the update at `location`, and advances `head` past them.
    pub fn append_entries(
        &mut self,
        log_key: BucketKey,
        record: &UpdateRecord,
        mut hashes: &[Digest],
        location: Location,
        head: &mut Head,
    ) {
        let memtable = &mut self.memtables.active;
        head.prefix.max_write_time_us = head.prefix.max_write_time_us.max(record.max_write_time_us);
        let (update, has_checkpoint) = (location, record.checkpoint.is_some());
        let size = head.end.frontier.size();
        let (paged_sequences, mut page) =
            (get_paged_sequences(size..size + record.entries.len() as u64), PageBuilder::default());
        for &EntrySummary { id, blob, location } in &record.entries {
            let (sequence, byte_offset) = (head.end.frontier.size(), head.end.byte_count);
            let nodes = match head.end.append_hashed_entry(&mut hashes, blob.length) {
                Some((_, nodes)) => nodes.to_vec(),
                None => EntryRow::append_leaf(&mut head.end, record.bucket, id, blob.length),
            };
            let row = IndexedEntry::Row(EntryRow { id, byte_offset, location, blob, update, has_checkpoint, nodes });
            if paged_sequences.contains(&sequence) {
                page.push_entry(sequence, Some(&row));
                if sequence % PAGE_LENGTH == PAGE_LENGTH - 1 {
                    memtable.insert_row(Key::for_entry_page(log_key, sequence), &page);
                }
            } else {
                memtable.insert_row(Key::for_entry(log_key, sequence), &row);
            }
            let entry_id = self.hasher.hash_entry_id(&id);
            memtable.insert_row(Key::for_entry_id(log_key, entry_id), &Varint(sequence));
            self.summary.entry_count += 1;
            self.summary.blob_bytes += u64::from(blob.length);
        }
    }
}
