//! Reads of buckets, entries, MMR nodes and checkpoints.

use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use borsh::BorshDeserialize;
use bucketlog_proof::{BucketId, Digest, Leaf, NodeId, SignedCheckpoint, SignedEntry};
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
    fn load_bucket(&self, bucket: &BucketId) -> Result<Option<BucketState>, StorageError> {
        let Some(row) = self.shared.get_head_row(self.shared.hasher.hash_bucket(bucket))? else { return Ok(None) };
        let state = self.shared.state.read();
        let head = state.summary.providers.decode_head(*bucket, &row)?;
        let pending = state.summary.get_pending(bucket)?;
        Ok(Some(BucketState { info: head.info.into_owned(), end: head.end, checkpoint: head.checkpoint, pending }))
    }

    fn get_checkpoint(&self, bucket: &BucketId) -> Result<Option<SignedCheckpoint>, StorageError> {
        Ok(self.get_latest_checkpoint(bucket)?.map(|stored| stored.signed))
    }

    fn find_entry(&self, bucket: &BucketId, entry_id: &Digest) -> Result<Option<u64>, StorageError> {
        let shared = &*self.shared;
        let bucket_key = shared.hasher.hash_bucket(bucket);
        let id_key = shared.hasher.hash_entry_id(entry_id);
        if !shared.get_head_prefix(bucket_key)?.is_some_and(|prefix| prefix.may_contain_entry(id_key)) {
            return Ok(None);
        }
        let Some(sequence) = shared.get_row(&Key::for_entry_id(bucket_key, id_key))? else {
            return Ok(None);
        };
        Ok((shared.get_entry_row(bucket, bucket_key, sequence)?.id == *entry_id).then_some(sequence))
    }

    fn get_node(&self, bucket: &BucketId, node: NodeId) -> Result<Digest, StorageError> {
        let build_error = || build_input_error(format!("{node:?} of bucket {bucket} does not exist"));
        let leaf_count = 1u64.checked_shl(node.level.into()).ok_or_else(build_error)?;
        let sequence = node.index.checked_mul(leaf_count).ok_or_else(build_error)? + (leaf_count - 1);
        let row = self.shared.get_entry_row(bucket, self.shared.hasher.hash_bucket(bucket), sequence)?;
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
        let bucket_key = shared.hasher.hash_bucket(bucket);
        let Some(row) = shared.get_row::<EntryRow>(&Key::for_entry(bucket_key, sequence))? else { return Ok(None) };
        let build_key = |size| Key::for_catch_up_checkpoint(bucket_key, size);
        let location = match row.checkpoint_location {
            Some(location) => Some(location),
            None => shared.find_first_row(build_key(sequence + 1)..=build_key(u64::MAX))?,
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
        for (_, value) in self.shared.state.read().list_memtables().flat_map(|table| table.list_rows(Table::Buckets)) {
            let (bucket, stored_incarnation) = decode_row(value)?;
            incarnations.entry(bucket).or_insert(stored_incarnation);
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
    pub fn get_row<T: BorshDeserialize>(&self, key: &Key) -> Result<Option<T>, StorageError> {
        self.read_row(key, decode_row)
    }

    /// Returns the value with the lowest key in `range`, in a table whose rows never change.
    pub fn find_first_row(&self, range: RangeInclusive<Key>) -> Result<Option<Location>, StorageError> {
        let state = self.state.read();
        let unflushed_row = state.list_memtables().filter_map(|memtable| memtable.find_first_row(&range)).min();
        let unflushed_row = unflushed_row.map(|(key, value)| (key.as_slice().into(), value.into()));
        drop(state);
        let flushed_row =
            self.tree.list_rows(&range).next().transpose().map_err(|error| self.handle_index_error(error))?;
        flushed_row.into_iter().chain(unflushed_row).min().map(|(_, value)| decode_row(&value)).transpose()
    }

    pub fn get_head_prefix(&self, bucket: BucketKey) -> Result<Option<HeadPrefix>, StorageError> {
        self.get_head_row(bucket)?.as_deref().map(HeadPrefix::from_row).transpose()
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
        // The cache discards the loaded row if a write inserts a newer one meanwhile.
        let load_row = || self.read_row(&Key::for_head(bucket), |value| Ok(value.into())).map_err(Some)?.ok_or(None);
        self.head_cache.get_or_insert_with(&bucket, load_row).map(Some).or_else(|error| error.map_or(Ok(None), Err))
    }

    fn read_row<T>(
        &self,
        key: &Key,
        decode_value: impl Fn(&[u8]) -> Result<T, StorageError>,
    ) -> Result<Option<T>, StorageError> {
        // A row leaves the memtables only after it has reached the tree, so this order cannot miss it.
        if let Some(value) = self.state.read().get_unflushed_value(key) {
            return decode_value(value).map(Some);
        }
        let row = self.tree.get_value(key).and_then(|value| value.as_deref().map(decode_value).transpose());
        row.map_err(|error| self.handle_index_error(error))
    }

    pub fn get_entry_row(
        &self,
        bucket: &BucketId,
        bucket_key: BucketKey,
        sequence: u64,
    ) -> Result<EntryRow, StorageError> {
        self.get_row(&Key::for_entry(bucket_key, sequence))?
            .ok_or_else(|| build_input_error(format!("bucket {bucket} has no entry {sequence}")))
    }

    fn read_checkpoint(&self, location: Location) -> Result<StoredCheckpoint, StorageError> {
        let position = location.position;
        let record: UpdateRecord = self.journal.read_record(RecordKind::Update, location)?;
        let build_error = || StorageError::Damaged(format!("update at journal position {position} has no checkpoint"));
        Ok(StoredCheckpoint { signed: record.checkpoint.ok_or_else(build_error)?.into_owned(), position })
    }
}
