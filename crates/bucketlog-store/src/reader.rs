//! Reads of buckets, entries, MMR nodes and checkpoints.

use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use borsh::BorshDeserialize;
use bucketlog_proof::{BucketId, Digest, EntryHeader, Leaf, NodeId, SignedCheckpoint, SignedEntry};
use bucketlog_protocol::storage::{BucketState, StagedId, StoredEntry};
use bucketlog_protocol::{LogReader, StorageError};
use bytes::Bytes;
use foldhash::HashMap;

use crate::Store;
use crate::directory::Marker;
use crate::index::{BucketKey, EntryRow, HeadPrefix, Key, Table, decode_row};
use crate::journal::frame::{HEADER_BYTES, Location, RecordKind};
use crate::journal::verify_record;
use crate::progress::build_input_error;
use crate::record::{UpdateRecord, decode_entry};

use crate::store::Shared;

/// A checkpoint whose anchor [`Store::prove_anchor`] can find.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StoredCheckpoint {
    pub signed: SignedCheckpoint,
    pub(crate) position: u64,
}

impl LogReader for Store {
    /// On a thread other than the bucket's writer, `pending` may be newer than the other fields.
    fn load_bucket(&self, bucket: &BucketId) -> Result<Option<BucketState>, StorageError> {
        let bucket_key = self.shared.hasher.hash_bucket(bucket);
        let Some(row) = self.shared.get_head_row(bucket_key)? else { return Ok(None) };
        let stripe = self.shared.state.get_stripe(bucket_key).read();
        let head = stripe.summary.providers.decode_head(*bucket, &row)?;
        let pending = stripe.get_pending(bucket)?;
        Ok(Some(BucketState { info: head.info.into_owned(), end: head.end, checkpoint: head.checkpoint, pending }))
    }

    fn get_checkpoint(&self, bucket: &BucketId) -> Result<Option<SignedCheckpoint>, StorageError> {
        Ok(self.get_latest_checkpoint(bucket)?.map(|stored| stored.signed))
    }

    fn find_entry(&self, bucket: &BucketId, entry_id: &Digest) -> Result<Option<u64>, StorageError> {
        let shared = &*self.shared;
        let bucket_key = shared.hasher.hash_bucket(bucket);
        let Some(prefix) = shared.get_head_prefix(bucket_key)? else { return Ok(None) };
        Ok(shared.find_entry_row(bucket_key, &prefix, entry_id)?.map(|(sequence, _)| sequence))
    }

    fn is_newer_than_log(&self, header: &EntryHeader) -> Result<bool, StorageError> {
        let prefix = self.shared.get_head_prefix(self.shared.hasher.hash_bucket(&header.bucket))?;
        Ok(prefix.is_some_and(|prefix| header.write_id.get_time_us() > prefix.max_write_time_us))
    }

    fn get_node(&self, bucket: &BucketId, node: NodeId) -> Result<Digest, StorageError> {
        let build_error = || build_input_error(format!("{node:?} of bucket {bucket} does not exist"));
        let leaf_count = 1u64.checked_shl(node.level.into()).ok_or_else(build_error)?;
        let sequence = node.index.checked_mul(leaf_count).ok_or_else(build_error)? + (leaf_count - 1);
        let row = self.shared.get_entry_row(bucket, self.shared.get_log_key(bucket)?, sequence)?;
        match usize::from(node.level).checked_sub(1) {
            Some(node_index) => row.nodes.get(node_index).copied().ok_or_else(build_error),
            None => Ok(Leaf { bucket: *bucket, sequence, byte_offset: row.byte_offset, entry_id: row.id }.hash()),
        }
    }

    /// Also stops early after 65,536 entries, and before a damaged entry unless that entry is the first.
    fn read_entries(
        &self,
        bucket: &BucketId,
        sequences: Range<u64>,
        max_bytes: usize,
    ) -> Result<Vec<StoredEntry>, StorageError> {
        self.shared.read_entries(bucket, sequences, max_bytes)
    }

    fn count_live_bytes(&self, bucket: &BucketId, sequences: Range<u64>) -> Result<u64, StorageError> {
        let shared = &*self.shared;
        let rows = shared.state.read_entry_rows(&shared.tree, shared.get_log_key(bucket)?, sequences);
        let blobs = rows.map_err(|error| shared.handle_index_error(error))?.into_iter().map(|row| row.blob);
        Ok(blobs.filter(|blob| blob.is_deletable).map(|blob| u64::from(blob.get_stored_length())).sum())
    }

    fn read_staged(&self, staged: StagedId) -> Result<Vec<SignedEntry>, StorageError> {
        self.shared.read_staged(staged).map_err(|error| self.shared.handle_damage(error, &[Marker::LostState]))
    }
}

impl Store {
    pub fn get_latest_checkpoint(&self, bucket: &BucketId) -> Result<Option<StoredCheckpoint>, StorageError> {
        let prefix = self.shared.get_head_prefix(self.shared.hasher.hash_bucket(bucket))?;
        let location = prefix.and_then(|prefix| prefix.checkpoint_location);
        let checkpoint = location.map(|location| self.shared.read_checkpoint(location)).transpose();
        // The rebuild takes the bucket back to its last intact update, from which it can catch up.
        checkpoint.map_err(|error| self.shared.handle_damage(error, &[Marker::LostState, Marker::RebuildIndex]))
    }

    /// Returns the earliest intact stored checkpoint that includes the entry at `sequence`, if there is one.
    pub fn find_earliest_checkpoint(
        &self,
        bucket: &BucketId,
        sequence: u64,
    ) -> Result<Option<StoredCheckpoint>, StorageError> {
        let shared = &*self.shared;
        let log_key = shared.get_log_key(bucket)?;
        let Some(row) = shared.get_row::<EntryRow>(log_key, &Key::for_entry(log_key, sequence))? else {
            return Ok(None);
        };
        let build_key = |size| Key::for_catch_up_checkpoint(log_key, size);
        let location = match row.checkpoint_location {
            Some(location) => Some(location),
            None => {
                let later_sizes = build_key(sequence + 1)..=build_key(u64::MAX);
                let unflushed_row =
                    shared.state.get_stripe(log_key).read().memtables.find_first_location(&later_sizes)?;
                shared.find_first_location(&later_sizes, unflushed_row)?
            }
        };
        match location.map(|location| shared.read_checkpoint(location)).transpose() {
            Err(StorageError::Damaged(reason)) => {
                tracing::warn!(%bucket, sequence, reason, "using the latest checkpoint in place of a damaged one");
                self.get_latest_checkpoint(bucket)
            }
            result => result,
        }
    }

    /// Lists the buckets whose `info.incarnation` is below `incarnation`. Reads every bucket's row, and blocks.
    pub fn list_buckets_below_incarnation(&self, incarnation: u32) -> Result<Vec<BucketId>, StorageError> {
        let mut incarnations: HashMap<BucketId, u32> = HashMap::default();
        for stripe in &self.shared.state.stripes {
            for (_, value) in stripe.read().memtables.list_rows(Table::Buckets as usize) {
                let (bucket, stored_incarnation) = decode_row(value)?;
                incarnations.entry(bucket).or_insert(stored_incarnation);
            }
        }
        let mut buckets = Vec::new();
        for value in self.shared.tree.list_values(Table::Buckets) {
            let row = value.and_then(|value| decode_row::<(BucketId, u32)>(&value));
            let (bucket, stored_incarnation) = row.map_err(|error| self.shared.handle_index_error(error))?;
            buckets.extend((stored_incarnation < incarnation && !incarnations.contains_key(&bucket)).then_some(bucket));
        }
        buckets.extend(incarnations.into_iter().filter(|row| row.1 < incarnation).map(|(bucket, _)| bucket));
        Ok(buckets)
    }
}

impl Shared {
    /// Returns the row at `key`, which belongs to `bucket`.
    pub fn get_row<T: BorshDeserialize>(&self, bucket: BucketKey, key: &Key) -> Result<Option<T>, StorageError> {
        self.state.read_row(&self.tree, bucket, key, decode_row).map_err(|error| self.handle_index_error(error))
    }

    /// Returns the value with the lowest key in `range`, given the memtables' first row in it. The rows never change.
    pub fn find_first_location(
        &self,
        range: &RangeInclusive<Key>,
        unflushed_row: Option<(Key, Location)>,
    ) -> Result<Option<Location>, StorageError> {
        match self.tree.list_rows(range).next().transpose().map_err(|error| self.handle_index_error(error))? {
            Some((key, value)) if unflushed_row.is_none_or(|row| *key < *row.0.as_slice()) => {
                decode_row(&value).map(Some)
            }
            _ => Ok(unflushed_row.map(|(_, location)| location)),
        }
    }

    pub fn get_head_prefix(&self, bucket: BucketKey) -> Result<Option<HeadPrefix>, StorageError> {
        self.get_head_row(bucket)?.as_deref().map(HeadPrefix::from_row).transpose()
    }

    /// Returns the key of the rows of the bucket's current log.
    pub fn get_log_key(&self, bucket: &BucketId) -> Result<BucketKey, StorageError> {
        let bucket_key = self.hasher.hash_bucket(bucket);
        Ok(self.get_head_prefix(bucket_key)?.unwrap_or_default().get_log_key(bucket_key))
    }

    /// Returns the sequence number and the row of the entry with `entry_id` in the log of `prefix`.
    pub fn find_entry_row(
        &self,
        bucket_key: BucketKey,
        prefix: &HeadPrefix,
        entry_id: &Digest,
    ) -> Result<Option<(u64, EntryRow)>, StorageError> {
        let (log_key, id_key) = (prefix.get_log_key(bucket_key), self.hasher.hash_entry_id(entry_id));
        let Some(sequence) = self.get_row(log_key, &Key::for_entry_id(log_key, id_key))? else { return Ok(None) };
        let row = self.get_row::<EntryRow>(log_key, &Key::for_entry(log_key, sequence))?;
        Ok(row.filter(|row| row.id == *entry_id).map(|row| (sequence, row)))
    }

    pub fn read_staged(&self, staged: StagedId) -> Result<Vec<SignedEntry>, StorageError> {
        let location = Location { position: staged.position, length: staged.length };
        let bytes = Bytes::from(self.journal.read_bytes(location)?.unwrap_or_default());
        let decode_staged = |offset: usize| {
            let position = staged.position + offset as u64;
            let body = verify_record(bytes.get(offset..)?, self.journal.seed, position, RecordKind::Entry)?;
            let (entry, signature) = decode_entry(&bytes, body)?;
            Some((SignedEntry { entry, signature: borsh::from_slice(signature).ok()? }, HEADER_BYTES + body.len()))
        };
        let (mut entries, mut offset) = (Vec::new(), 0);
        while offset < staged.length as usize {
            let (entry, length) = decode_staged(offset)
                .ok_or_else(|| StorageError::Damaged(format!("entry {} of {staged:?}", entries.len())))?;
            entries.push(entry);
            offset += length;
        }
        Ok(entries)
    }

    fn get_head_row(&self, bucket: BucketKey) -> Result<Option<Arc<[u8]>>, StorageError> {
        self.state.get_head_row(&self.tree, bucket).map_err(|error| self.handle_index_error(error))
    }

    pub fn get_entry_row(
        &self,
        bucket: &BucketId,
        log_key: BucketKey,
        sequence: u64,
    ) -> Result<EntryRow, StorageError> {
        self.get_row(log_key, &Key::for_entry(log_key, sequence))?
            .ok_or_else(|| build_input_error(format!("bucket {bucket} has no entry {sequence}")))
    }

    fn read_checkpoint(&self, location: Location) -> Result<StoredCheckpoint, StorageError> {
        let position = location.position;
        let record: UpdateRecord = self.journal.read_record(RecordKind::Update, location)?;
        let build_error = || StorageError::Damaged(format!("update at journal position {position} has no checkpoint"));
        Ok(StoredCheckpoint { signed: record.checkpoint.ok_or_else(build_error)?.into_owned(), position })
    }
}
