//! Reads all entries in steps, to find damage before a reader or a challenge does.

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_proof::BucketId;
use bucketlog_proof::deletion::merge_ranges;
use bucketlog_protocol::{LogReader, StorageError};

use crate::Store;
use crate::index::{EntryRow, Key, Table, decode_row};
use crate::progress::is_device_error;

const BUCKET_PAGE_LENGTH: usize = 256;
const ROW_PAGE_LENGTH: usize = 4096;
const MAX_READ_BYTES: u64 = 1 << 20;
/// Each bucket and each entry counts as at least one block, so that a step also bounds the number of disk reads.
const MIN_ITEM_BYTES: u64 = 4096;
/// The length of a write ID.
const MIN_STORED_ENTRY_BYTES: u64 = 16;

/// Where the next step of a scrub begins. It stays valid across restarts. The default is the start of a pass.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ScrubCursor {
    /// The last bucket that is complete.
    previous_bucket: Option<BucketId>,
    /// The bucket in progress, and its next sequence number.
    current: Option<(BucketId, u64)>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ScrubStep {
    /// The bucket and sequence number of each damaged entry, for [`Store::repair_entry`].
    pub damaged: Vec<(BucketId, u64)>,
    pub byte_count: u64,
    /// True if the step reached the last bucket. The cursor is then at the start again.
    pub is_pass_complete: bool,
}

impl Store {
    /// Verifies about `max_bytes` of entries, and each of their buckets' latest checkpoint. A pass ends with the
    /// index. The same share of the journal's other records is checked in the background. Blocks.
    pub fn scrub_entries(&self, cursor: &mut ScrubCursor, max_bytes: u64) -> Result<ScrubStep, StorageError> {
        let journal_share = self.get_statistics().journal_file_bytes as f64 / self.count_scrub_bytes().max(1) as f64;
        self.shared.scrub_segments((max_bytes as f64 * journal_share).ceil() as u64);
        let (mut step, mut page) = (ScrubStep::default(), Vec::new().into_iter());
        loop {
            if let Some((bucket, sequence)) = &mut cursor.current {
                if !self.scrub_bucket(bucket, sequence, &mut step, max_bytes)? {
                    return Ok(step);
                }
                *cursor = ScrubCursor { previous_bucket: Some(*bucket), current: None };
            }
            if page.len() == 0 {
                page = self.list_buckets(cursor.previous_bucket.as_ref(), BUCKET_PAGE_LENGTH)?.into_iter();
            }
            let Some(bucket) = page.next() else {
                self.shared.tree.scrub_files();
                *cursor = ScrubCursor::default();
                return Ok(ScrubStep { is_pass_complete: true, ..step });
            };
            cursor.current = Some((bucket, 0));
            if step.byte_count >= max_bytes.max(1) {
                return Ok(step);
            }
        }
    }

    /// Lists the bucket and sequence number of each entry whose record is in a lost part of the journal, although its
    /// update is not. A catch-up does not copy those. Reads the whole index unless the journal has no gap, and blocks.
    pub fn list_missing_entries(&self) -> Result<Vec<(BucketId, u64)>, StorageError> {
        let (shared, mut entries) = (&*self.shared, self.shared.list_missing_blobs()?);
        let gaps = merge_ranges(shared.state.load_known_gaps());
        if gaps.is_empty() {
            return Ok(entries);
        }
        let is_missing = |row: &EntryRow| {
            let (start, length) = (row.location.position, u64::from(row.blob.get_record_length()));
            gaps.get(gaps.partition_point(|gap| gap.end <= start)).is_some_and(|gap| gap.start < start + length)
                // The gap has the repair that replaced this record.
                || shared.journal.segments.is_removed(row.location)
        };
        for bucket in self.list_buckets(None, usize::MAX)? {
            let size = shared.load_head(&bucket)?.map_or(0, |head| head.checkpoint.size);
            for start in (0..size).step_by(ROW_PAGE_LENGTH) {
                shared.journal.progress.check_failure()?;
                let sequences = start..size.min(start + ROW_PAGE_LENGTH as u64);
                let rows = (start..).zip(shared.read_entry_rows(shared.get_log_key(&bucket)?, sequences)?);
                let missing = rows.filter(|(_, row)| row.as_row().is_some_and(is_missing));
                entries.extend(missing.map(|(sequence, _)| (bucket, sequence)));
            }
        }
        Ok(entries)
    }

    /// Returns an upper bound of the bytes that [`Self::scrub_entries`] counts in one pass.
    pub fn count_scrub_bytes(&self) -> u64 {
        let statistics = self.get_statistics();
        // The entries of runs are counted but not read. Each other entry takes some bytes of the journal, even in a pack.
        let entry_count = statistics.entry_count.min(statistics.journal_file_bytes / MIN_STORED_ENTRY_BYTES);
        statistics.journal_file_bytes
            + statistics.bulk_file_bytes
            + (statistics.bucket_count + entry_count) * MIN_ITEM_BYTES
    }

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

    /// Advances `sequence`, and returns true if it has reached the end of the bucket's log.
    fn scrub_bucket(
        &self,
        bucket: &BucketId,
        sequence: &mut u64,
        step: &mut ScrubStep,
        max_bytes: u64,
    ) -> Result<bool, StorageError> {
        let get_size = || Ok::<_, StorageError>(self.shared.load_head(bucket)?.map_or(0, |head| head.checkpoint.size));
        if *sequence == 0 {
            skip_unreadable(bucket, self.get_checkpoint(bucket))?;
            step.byte_count += MIN_ITEM_BYTES;
        }
        let Some(size) = skip_unreadable(bucket, get_size())? else { return Ok(true) };
        while *sequence < size {
            let read_bytes = max_bytes.saturating_sub(step.byte_count).clamp(MIN_ITEM_BYTES, MAX_READ_BYTES);
            let sequences = *sequence..size.min(*sequence + read_bytes / MIN_ITEM_BYTES);
            let runs = skip_unreadable(bucket, self.list_runs(bucket, *sequence..*sequence + 1))?;
            if let Some(run) = runs.unwrap_or_default().pop() {
                *sequence = run.bounds.sequences.end;
                continue;
            }
            let read = |sequences| self.read_entries(bucket, sequences, read_bytes as usize);
            let result = read(sequences.clone()).or_else(|error| match error {
                // The unreadable record may be the pack of a later entry in the range.
                StorageError::Io(error) if is_device_error(&error) => read(*sequence..*sequence + 1),
                error => Err(error),
            });
            let lengths = match skip_unreadable(bucket, result) {
                Ok(Some(entries)) => entries.iter().map(|stored| stored.entry.blob.len() as u64).collect(),
                Ok(None) => vec![0],
                // The log was deleted meanwhile.
                Err(_) if skip_unreadable(bucket, get_size())?.is_some_and(|actual| actual < size) => return Ok(true),
                Err(StorageError::DamagedEntry { .. }) => {
                    step.damaged.push((*bucket, *sequence));
                    vec![0]
                }
                // Some of the entries were collapsed meanwhile.
                Err(_) if !self.list_runs(bucket, sequences)?.is_empty() && self.get_failure().is_none() => vec![0],
                Err(error) => return Err(error),
            };
            *sequence += lengths.len() as u64;
            step.byte_count += lengths.into_iter().map(|length: u64| length.max(MIN_ITEM_BYTES)).sum::<u64>();
            if step.byte_count >= max_bytes {
                break;
            }
        }
        Ok(*sequence >= size)
    }
}

/// Returns `None` if the disk has failed the read, so that the scrub continues with the next record.
fn skip_unreadable<T>(bucket: &BucketId, result: Result<T, StorageError>) -> Result<Option<T>, StorageError> {
    match result {
        Err(StorageError::Io(error)) if is_device_error(&error) => {
            tracing::error!(%error, %bucket, "the scrub skips an unreadable record");
            Ok(None)
        }
        result => result.map(Some),
    }
}
