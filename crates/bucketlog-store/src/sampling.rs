//! Index lookups with which audits choose bytes. They read only packs from the journal, and all of them block.

use bucketlog_proof::audit::ByteRange;
use bucketlog_proof::{BucketId, Checkpoint, EntryHeader, Leaf};
use bucketlog_protocol::{LogReader, StorageError};

use crate::index::{Key, Table, decode_row};
use crate::journal::frame::HEADER_BYTES;
use crate::{Store, StoredCheckpoint};

/// How many reads of an entry must fail before it counts as lost.
const LOSS_CONFIRMATION_COUNT: usize = 8;

impl Store {
    /// Lists up to `max_count` buckets that follow `after`, in an order that is fixed for this disk. Blocks.
    pub fn list_buckets(&self, after: Option<&BucketId>, max_count: usize) -> Result<Vec<BucketId>, StorageError> {
        let shared = &*self.shared;
        let build_key = |bucket: &BucketId| Key::for_bucket(shared.hasher.hash_bucket(bucket));
        let keys = after.map_or(Key::for_table(Table::Buckets), build_key)..=Key::for_table_end(Table::Buckets);
        let decode_bucket = |value: &[u8]| decode_row::<(BucketId, u32)>(value).map(|(bucket, _)| bucket);
        let mut buckets = Vec::new();
        // The stripes are in the order of their keys.
        for stripe in &shared.state.stripes {
            for (_, value) in
                stripe.read().memtables.list_rows(Table::Buckets as usize).filter(|row| row.0 > *keys.start())
            {
                buckets.push(decode_bucket(value)?);
            }
            // A bucket may be in both of a stripe's memtables.
            if buckets.len() >= max_count.saturating_mul(2) {
                break;
            }
        }
        for row in shared.tree.list_rows(&keys).take(max_count.saturating_add(1)) {
            let bucket = row.and_then(|(_, value)| decode_bucket(&value));
            buckets.push(bucket.map_err(|error| shared.handle_index_error(error))?);
        }
        buckets.retain(|bucket| Some(bucket) != after);
        buckets.sort_by_cached_key(build_key);
        buckets.dedup();
        buckets.truncate(max_count);
        Ok(buckets)
    }

    /// Like [`Self::list_buckets`], with the `live_byte_count` of a recent checkpoint of each bucket.
    ///
    /// It scans the index instead of looking each bucket up, which would evict the active buckets from the cache.
    pub fn list_live_bytes(
        &self,
        after: Option<&BucketId>,
        max_count: usize,
    ) -> Result<Vec<(BucketId, u64)>, StorageError> {
        let (shared, buckets) = (&*self.shared, self.list_buckets(after, max_count)?);
        let Some((first, last)) = buckets.first().zip(buckets.last()) else { return Ok(Vec::new()) };
        let keys = Key::for_head(shared.hasher.hash_bucket(first))..=Key::for_head(shared.hasher.hash_bucket(last));
        let flushed_rows: Vec<_> =
            shared.tree.list_rows(&keys).collect::<Result<_, _>>().map_err(|error| shared.handle_index_error(error))?;
        let get_live_bytes = |bucket: BucketId| {
            let bucket_key = shared.hasher.hash_bucket(&bucket);
            let (key, stripe) = (Key::for_head(bucket_key), shared.state.get_stripe(bucket_key).read());
            let flushed_index = flushed_rows.binary_search_by_key(&key, |(flushed_key, _)| *flushed_key);
            let row = stripe.memtables.get_value(&key).or(flushed_index.ok().map(|index| &*flushed_rows[index].1));
            let head = row.map(|row| stripe.summary.providers.decode_head(bucket, row)).transpose()?;
            Ok((bucket, head.map_or(0, |head| head.checkpoint.live_byte_count)))
        };
        buckets.into_iter().map(get_live_bytes).collect()
    }

    /// Returns the sequence number of the entry whose blob contains `byte_offset`, in the stored log of `checkpoint`.
    /// Requires `byte_offset < checkpoint.byte_count`.
    pub fn find_entry_at_offset(&self, checkpoint: &Checkpoint, byte_offset: u64) -> Result<u64, StorageError> {
        // Of the entries that start at the same offset, all but the last are empty.
        let (mut low, mut high) = (0, checkpoint.size);
        while high - low > 1 {
            let middle = low + (high - low) / 2;
            match self.get_entry_bytes(&checkpoint.bucket, middle)?.start <= byte_offset {
                true => low = middle,
                false => high = middle,
            }
        }
        Ok(low)
    }

    /// Returns the offsets of the entry's blob, even if it is damaged or deleted, or else those of its collapsed run.
    pub fn get_entry_bytes(&self, bucket: &BucketId, sequence: u64) -> Result<ByteRange, StorageError> {
        let (shared, log_key) = (&*self.shared, self.shared.get_log_key(bucket)?);
        let Some(entry) = shared.find_indexed_entry(log_key, sequence)? else {
            let bytes = shared.get_run(log_key, sequence)?.run.bounds.bytes;
            return Ok(ByteRange { start: bytes.start, end: bytes.end });
        };
        let row = shared.resolve_row(bucket, sequence, entry)?;
        Ok(ByteRange { start: row.byte_offset, end: row.byte_offset + u64::from(row.blob.length) })
    }

    /// Returns true if the entry stays damaged while its disk answers other reads. An outage of the disk, or a read that
    /// fails only at times, also makes an entry appear damaged. This reads the entry.
    pub fn is_entry_lost(&self, bucket: &BucketId, sequence: u64) -> Result<bool, StorageError> {
        let shared = &*self.shared;
        let row = shared.get_entry_row(bucket, shared.get_log_key(bucket)?, sequence)?;
        for _ in 0..LOSS_CONFIRMATION_COUNT {
            let result = self.read_entries(bucket, sequence..sequence + 1, 0);
            if !matches!(result, Err(StorageError::DamagedEntry { .. }))
                || !shared.journal.segments.is_disk_readable(row.location.position)
                || !shared.is_bulk_disk_readable(bucket, &row)?
            {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Returns the entry's leaf, even if the entry is damaged.
    pub fn get_leaf(&self, bucket: &BucketId, sequence: u64) -> Result<Leaf, StorageError> {
        let row = self.shared.get_entry_row(bucket, self.shared.get_log_key(bucket)?, sequence)?;
        Ok(Leaf { bucket: *bucket, sequence, byte_offset: row.byte_offset, entry_id: row.id })
    }

    /// Returns the header in the record of a damaged entry, without any check.
    pub fn read_unverified_header(
        &self,
        bucket: &BucketId,
        sequence: u64,
    ) -> Result<Option<EntryHeader>, StorageError> {
        let row = self.shared.get_entry_row(bucket, self.shared.get_log_key(bucket)?, sequence)?;
        let bytes = self.shared.journal.read_bytes(row.location)?.unwrap_or_default();
        Ok(bytes.get(HEADER_BYTES..).and_then(|mut body| borsh::BorshDeserialize::deserialize(&mut body).ok()))
    }

    /// Returns the highest time in the write IDs of the bucket's entries.
    pub fn get_max_write_time_us(&self, bucket: &BucketId) -> Result<u64, StorageError> {
        Ok(self.shared.get_prefix(bucket)?.max_write_time_us)
    }

    pub fn is_entry_deleted(&self, bucket: &BucketId, sequence: u64) -> Result<bool, StorageError> {
        Ok(self.list_deleting_sequences(bucket, sequence..sequence + 1)?[0].is_some())
    }
}

impl StoredCheckpoint {
    /// Returns where the checkpoint was first written. Later checkpoints of any bucket have higher positions.
    pub fn journal_position(&self) -> u64 {
        self.position
    }
}
