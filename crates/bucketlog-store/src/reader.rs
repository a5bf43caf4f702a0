//! Reads of buckets, entries, MMR nodes and checkpoints.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_proof::mmr::prove_inclusion;
use bucketlog_proof::{
    BucketId, Digest, EntryHeader, EntryProof, Frontier, Leaf, NodeId, SignedCheckpoint, SignedEntry,
};
use bucketlog_protocol::storage::{BucketState, StagedId, StoredEntry, StoredRun};
use bucketlog_protocol::{LogReader, StorageError};
use bytes::Bytes;
use foldhash::HashMap;

use crate::Store;
use crate::footers::summary::has_signatures;
use crate::index::{BucketKey, EntryRow, Head, HeadPrefix, IndexedEntry, Key, Table, Varint, decode_row};
use crate::journal::frame::{HEADER_BYTES, Location, RecordKind};
use crate::journal::verify_record;
use crate::progress::{build_input_error, ignore_damage};
use crate::record::{UpdateRecord, decode_entry};
use crate::store::Shared;

/// A checkpoint whose anchor [`Store::prove_anchor`] can find.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StoredCheckpoint {
    pub signed: SignedCheckpoint,
    pub(crate) position: u64,
}

impl LogReader for Store {
    /// On a thread other than the bucket's writer, `pending` may be newer than the other fields.
    fn load_bucket(&self, bucket: &BucketId) -> Result<Option<BucketState>, StorageError> {
        let (shared, key) = (&*self.shared, self.shared.hasher.hash_bucket(bucket));
        let head = shared.state.load_head(&shared.tree, key, *bucket);
        let Some(head) = head.map_err(|error| shared.handle_index_error(error))? else { return Ok(None) };
        let pending = shared.state.get_stripe(key).read().get_pending(bucket)?;
        Ok(Some(BucketState { info: head.info.into_owned(), end: head.end, checkpoint: head.checkpoint, pending }))
    }

    fn get_checkpoint(&self, bucket: &BucketId) -> Result<Option<SignedCheckpoint>, StorageError> {
        Ok(self.get_latest_checkpoint(bucket)?.map(|stored| stored.signed))
    }

    fn find_entry(&self, bucket: &BucketId, entry_id: &Digest) -> Result<Option<u64>, StorageError> {
        Ok(self.shared.find_entry_row(self.shared.get_log_key(bucket)?, entry_id)?.map(|(sequence, _)| sequence))
    }

    fn is_newer_than_log(&self, header: &EntryHeader) -> Result<bool, StorageError> {
        let prefix = self.shared.get_head_prefix(self.shared.hasher.hash_bucket(&header.bucket))?;
        Ok(prefix.is_some_and(|prefix| header.write_id.get_time_us() > prefix.max_write_time_us))
    }

    fn get_node(&self, bucket: &BucketId, node: NodeId) -> Result<Digest, StorageError> {
        self.shared.get_node(bucket, self.shared.get_log_key(bucket)?, node)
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
        let rows = self.shared.read_entry_rows(self.shared.get_log_key(bucket)?, sequences)?;
        let blobs = rows.iter().filter_map(IndexedEntry::as_row).map(|row| row.blob);
        Ok(blobs.filter(|blob| blob.is_deletable).map(|blob| u64::from(blob.get_stored_length())).sum())
    }

    fn list_deleting_sequences(
        &self,
        bucket: &BucketId,
        sequences: Range<u64>,
    ) -> Result<Vec<Option<u64>>, StorageError> {
        let entries = self.shared.read_entry_rows(self.shared.get_log_key(bucket)?, sequences.clone())?;
        let runs = if entries.contains(&IndexedEntry::Absent) {
            self.list_runs(bucket, sequences.clone())?
        } else {
            Vec::new()
        };
        let get_deleted_by = |(sequence, entry)| match runs.iter().find(|run| run.bounds.sequences.contains(&sequence))
        {
            Some(run) => Ok(Some(run.collapsed_by)),
            None => Ok(self.shared.resolve_row(bucket, sequence, entry)?.blob.deleted_by),
        };
        sequences.zip(entries).map(get_deleted_by).collect()
    }

    fn list_live_blobs(&self, bucket: &BucketId, sequences: Range<u64>) -> Result<Vec<bool>, StorageError> {
        let entries = self.shared.read_entry_rows(self.shared.get_log_key(bucket)?, sequences)?;
        let is_live = |row: &EntryRow| row.blob.is_deletable && row.blob.deleted_by.is_none();
        Ok(entries.iter().map(|entry| entry.as_row().is_some_and(is_live)).collect())
    }

    fn list_runs(&self, bucket: &BucketId, sequences: Range<u64>) -> Result<Vec<StoredRun>, StorageError> {
        if self.shared.get_prefix(bucket)?.collapsed_end <= sequences.start {
            return Ok(Vec::new());
        }
        let rows = self.shared.list_runs(self.shared.get_log_key(bucket)?, sequences)?;
        Ok(rows.into_iter().map(|row| row.record.run).collect())
    }

    fn get_byte_offset(&self, bucket: &BucketId, sequence: u64) -> Result<u64, StorageError> {
        Ok(self.get_entry_bytes(bucket, sequence)?.start)
    }

    fn read_staged(&self, staged: StagedId) -> Result<Vec<SignedEntry>, StorageError> {
        // The next start finds the damaged vote, and reports its bucket.
        self.shared.read_staged(staged).map_err(|error| self.shared.handle_damage(error, |_| Ok(())))
    }
}

impl Store {
    pub fn has_bucket(&self, bucket: &BucketId) -> Result<bool, StorageError> {
        let key = self.shared.hasher.hash_bucket(bucket);
        // Reading the row would move it out of the cache of the shard's core.
        let is_cached = self.shared.state.get_stripe(key).read().heads.get_row(key).is_some();
        Ok(is_cached || self.shared.get_head_prefix(key)?.is_some())
    }

    pub fn get_latest_checkpoint(&self, bucket: &BucketId) -> Result<Option<StoredCheckpoint>, StorageError> {
        let get_location = || Ok::<_, StorageError>(self.shared.get_prefix(bucket)?.checkpoint_location);
        loop {
            let Some(location) = get_location()? else { return Ok(None) };
            let result = self.shared.read_checkpoint(location).map(Some);
            // Compaction may have removed the record since it was the latest.
            if result.is_ok() || get_location()? == Some(location) {
                // The rebuild takes the bucket back to its last intact update, from which it can catch up.
                return result.map_err(|error| self.shared.handle_index_error(error));
            }
        }
    }

    /// Returns the earliest intact stored checkpoint that includes the entry at `sequence`, if there is one.
    ///
    /// For a deleted blob or a delete entry, that may be a later one than was first stored. It is then in the same
    /// anchor, until `dispute_retention` has passed. For a collapsed entry, it is that of the entry after its run.
    pub fn find_earliest_checkpoint(
        &self,
        bucket: &BucketId,
        sequence: u64,
    ) -> Result<Option<StoredCheckpoint>, StorageError> {
        match self.find_checkpoint_in_log(bucket, self.shared.get_log_key(bucket)?, sequence) {
            Err(StorageError::Damaged(reason)) if self.get_failure().is_none() => {
                tracing::debug!(%bucket, sequence, reason, "using the latest checkpoint in place of a damaged one");
                self.get_latest_checkpoint(bucket)
            }
            result => result,
        }
    }

    /// Returns the earliest stored checkpoint that includes the entry with `entry_id`, and the entry's proof in it.
    ///
    /// It also searches the bucket's logs that were deleted less than `dispute_retention` ago. Blocks.
    pub fn prove_saved_entry(
        &self,
        bucket: &BucketId,
        entry_id: &Digest,
    ) -> Result<Option<(StoredCheckpoint, EntryProof)>, StorageError> {
        let (shared, bucket_key) = (&*self.shared, self.shared.hasher.hash_bucket(bucket));
        let prove_in_log = |index: usize, log_start: u64| {
            let log_key = bucket_key.to_log_key(log_start);
            let Some((sequence, _)) = shared.find_entry_row(log_key, entry_id)? else { return Ok(None) };
            let stored = match index {
                0 => self.find_earliest_checkpoint(bucket, sequence)?,
                _ => self.find_checkpoint_in_log(bucket, log_key, sequence)?,
            };
            let Some(stored) = stored else { return Ok(None) };
            let byte_offset = shared.get_entry_row(bucket, log_key, sequence)?.byte_offset;
            let get_node = |node| shared.get_node(bucket, log_key, node);
            let path = prove_inclusion(sequence, stored.signed.checkpoint.size, get_node)?;
            Ok(Some((stored, EntryProof { sequence, byte_offset, path })))
        };
        for (index, log_start) in shared.list_log_starts(bucket)?.into_iter().enumerate().rev() {
            let result = prove_in_log(index, log_start);
            // An expired log may be partly removed.
            if let Some(proof) = if index == 0 { result? } else { ignore_damage(result)?.flatten() } {
                return Ok(Some(proof));
            }
        }
        Ok(None)
    }

    pub(crate) fn find_checkpoint_in_log(
        &self,
        bucket: &BucketId,
        log_key: BucketKey,
        sequence: u64,
    ) -> Result<Option<StoredCheckpoint>, StorageError> {
        let shared = &*self.shared;
        let get_row = || shared.find_indexed_entry(log_key, sequence);
        let Some(row) = get_row()? else {
            let run = shared.list_runs(log_key, sequence..sequence.saturating_add(1))?.pop();
            return run
                .map_or(Ok(None), |run| self.find_checkpoint_in_log(bucket, log_key, run.record.get_sequences().end));
        };
        let location = match &row {
            IndexedEntry::Row(row) => row.has_checkpoint.then_some(row.update),
            IndexedEntry::Packed(location) => {
                let checkpoints = &shared.load_pack(bucket, *location, sequence)?.record.checkpoints;
                if let Some(stored) = checkpoints.iter().find(|stored| stored.signed.checkpoint.size > sequence) {
                    // The pack may have dropped the earlier checkpoint, whose peaks a run has kept in place of this one's.
                    let size = stored.signed.checkpoint.size;
                    let run = shared.list_runs(log_key, size..size + 1)?.pop().map(|row| row.record.run.bounds);
                    if let Some(bounds) = run.filter(|bounds| bounds.splits_at(size))
                        && ignore_damage(Frontier::load(size, |node| shared.get_node(bucket, log_key, node)))?.is_none()
                    {
                        return self.find_checkpoint_in_log(bucket, log_key, bounds.sequences.end);
                    }
                    return check_signatures(stored.clone()).map(Some);
                }
                None
            }
            IndexedEntry::Absent => return Ok(None),
        };
        let location = match location {
            Some(location) => Some(location),
            None => shared.find_catch_up_checkpoint(log_key, sequence + 1)?,
        };
        match location.map(|location| shared.read_checkpoint(location)).transpose() {
            // The entry has been packed since its row was read.
            Err(StorageError::Damaged(_)) if get_row()? != Some(row) => {
                self.find_checkpoint_in_log(bucket, log_key, sequence)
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

    /// Returns the value with the lower key, given the first row of a range in the tree and in the memtables.
    pub fn select_first_location(
        &self,
        flushed_row: Result<Option<(Key, Bytes)>, StorageError>,
        unflushed_row: Option<(Key, Location)>,
    ) -> Result<Option<Location>, StorageError> {
        match flushed_row.map_err(|error| self.handle_index_error(error))? {
            Some((key, value)) if unflushed_row.is_none_or(|row| key < row.0) => decode_row(&value).map(Some),
            _ => Ok(unflushed_row.map(|(_, location)| location)),
        }
    }

    pub fn get_head_prefix(&self, bucket: BucketKey) -> Result<Option<HeadPrefix>, StorageError> {
        self.state.get_head_prefix(&self.tree, bucket).map_err(|error| self.handle_index_error(error))
    }

    /// Returns the default for an unknown bucket.
    pub fn get_prefix(&self, bucket: &BucketId) -> Result<HeadPrefix, StorageError> {
        Ok(self.get_head_prefix(self.hasher.hash_bucket(bucket))?.unwrap_or_default())
    }

    pub fn load_head(&self, bucket: &BucketId) -> Result<Option<Head<'static>>, StorageError> {
        self.state
            .load_head(&self.tree, self.hasher.hash_bucket(bucket), *bucket)
            .map_err(|error| self.handle_index_error(error))
    }

    /// Returns the key of the rows of the bucket's current log.
    pub fn get_log_key(&self, bucket: &BucketId) -> Result<BucketKey, StorageError> {
        let bucket_key = self.hasher.hash_bucket(bucket);
        Ok(self.get_head_prefix(bucket_key)?.unwrap_or_default().get_log_key(bucket_key))
    }

    /// Returns the sequence number and the row of the entry with `entry_id` in the log of `log_key`.
    pub fn find_entry_row(
        &self,
        log_key: BucketKey,
        entry_id: &Digest,
    ) -> Result<Option<(u64, IndexedEntry)>, StorageError> {
        let id_key = self.hasher.hash_entry_id(entry_id);
        let Some(Varint(sequence)) = self.get_row(log_key, &Key::for_entry_id(log_key, id_key))? else {
            return Ok(None);
        };
        let row = self.find_indexed_entry(log_key, sequence)?;
        // For a packed entry the keyed hash must do, because a write does not wait for the journal's disk.
        Ok(row.filter(|row| row.as_row().is_none_or(|row| row.id == *entry_id)).map(|row| (sequence, row)))
    }

    pub fn get_node(&self, bucket: &BucketId, log_key: BucketKey, node: NodeId) -> Result<Digest, StorageError> {
        let build_error = || build_input_error(format!("{node:?} of bucket {bucket} does not exist"));
        let leaf_count = 1u64.checked_shl(node.level.into()).ok_or_else(build_error)?;
        let sequence = node.index.checked_mul(leaf_count).ok_or_else(build_error)? + (leaf_count - 1);
        let Some(entry) = self.find_indexed_entry(log_key, sequence)? else {
            return self.find_run_node(log_key, sequence, node)?.ok_or_else(build_error);
        };
        if let IndexedEntry::Packed(location) = entry
            && let Some(hash) = self.pack_cache.find_node(location, node)
        {
            return Ok(hash);
        }
        let row = self.resolve_row(bucket, sequence, entry)?;
        match usize::from(node.level).checked_sub(1) {
            Some(node_index) => row.nodes.get(node_index).copied().ok_or_else(build_error),
            None => Ok(Leaf { bucket: *bucket, sequence, byte_offset: row.byte_offset, entry_id: row.id }.hash()),
        }
    }

    /// Returns true if a checkpoint of `size` entries has ended a catch-up.
    pub fn has_catch_up_checkpoint(&self, log_key: BucketKey, size: u64) -> Result<bool, StorageError> {
        Ok(self.get_row::<Location>(log_key, &Key::for_catch_up_checkpoint(log_key, size))?.is_some())
    }

    /// Returns the first update that ended a catch-up with at least `min_size` entries.
    fn find_catch_up_checkpoint(&self, log_key: BucketKey, min_size: u64) -> Result<Option<Location>, StorageError> {
        let keys = Key::for_catch_up_checkpoint(log_key, min_size)..=Key::for_catch_up_checkpoint(log_key, u64::MAX);
        let unflushed_row = self.state.get_stripe(log_key).read().memtables.find_first_location(&keys)?;
        self.select_first_location(self.tree.list_rows(&keys).next().transpose(), unflushed_row)
    }

    pub fn read_staged(&self, staged: StagedId) -> Result<Vec<SignedEntry>, StorageError> {
        let positions = staged.position..staged.position + u64::from(staged.length);
        match self.try_read_staged(staged) {
            Err(_) if self.journal.segments.restore_blocks(positions)? => self.try_read_staged(staged),
            result => result,
        }
    }

    fn try_read_staged(&self, staged: StagedId) -> Result<Vec<SignedEntry>, StorageError> {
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

    pub fn get_entry_row(
        &self,
        bucket: &BucketId,
        log_key: BucketKey,
        sequence: u64,
    ) -> Result<EntryRow, StorageError> {
        let entry = self.find_indexed_entry(log_key, sequence)?.unwrap_or(IndexedEntry::Absent);
        self.resolve_row(bucket, sequence, entry)
    }

    /// Returns the row of `entry`, from its pack if it has one.
    pub fn resolve_row(&self, bucket: &BucketId, sequence: u64, entry: IndexedEntry) -> Result<EntryRow, StorageError> {
        match entry {
            IndexedEntry::Row(row) => Ok(row),
            IndexedEntry::Packed(pack) => Ok(self.read_packed_entry(bucket, pack, sequence)?.1),
            IndexedEntry::Absent => Err(build_input_error(format!("bucket {bucket} has no entry {sequence}"))),
        }
    }

    fn read_checkpoint(&self, location: Location) -> Result<StoredCheckpoint, StorageError> {
        let position = location.position;
        let checkpoint = match self.journal.read_record::<UpdateRecord>(RecordKind::Update, location) {
            Ok(record) => record.checkpoint.map(|signed| StoredCheckpoint { signed: signed.into_owned(), position }),
            // A log ends with a pack if the update after it was lost.
            Err(error @ StorageError::Damaged(_)) => {
                ignore_damage(self.try_load_pack(location))?.ok_or(error)?.record.checkpoints.last().cloned()
            }
            Err(error) => return Err(error),
        };
        check_signatures(
            checkpoint
                .ok_or_else(|| StorageError::Damaged(format!("journal position {position} has no checkpoint")))?,
        )
    }
}

/// Fails for a checkpoint that a footer has restored without its signatures.
pub(crate) fn check_signatures(stored: StoredCheckpoint) -> Result<StoredCheckpoint, StorageError> {
    match has_signatures(&stored.signed) {
        true => Ok(stored),
        false => Err(StorageError::Damaged(format!("journal position {} has lost its signatures", stored.position))),
    }
}
