//! Frees deleted logs in the background: their entries at once, and the rest when it can no longer answer a dispute.

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_proof::BucketId;
use bucketlog_protocol::StorageError;

use crate::index::{BucketKey, Key};
use crate::runs::RunRow;
use crate::store::Shared;

/// The rows that are handled while a lock is held.
const STEP_ROW_COUNT: u64 = 256;

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct DeletedLog {
    pub log_key: BucketKey,
    /// The journal position at which the log began.
    pub log_start: u64,
    /// The number of entries that remain to be handled. They are handled from the end.
    pub size: u64,
}

impl Shared {
    /// Lists the journal positions at which the bucket's logs began: the current one, then those that are not freed yet.
    pub fn list_log_starts(&self, bucket: &BucketId) -> Result<Vec<u64>, StorageError> {
        let Some(log_start) = self.get_prefix(bucket)?.log_start else { return Ok(vec![0]) };
        let logs = &self.state.global.read().summary.deleted_logs;
        Ok(std::iter::successors(Some(log_start), |log_start| Some(logs.get(*log_start)?.log_start)).collect())
    }

    /// Returns the log of `bucket` to which the record at `position` belongs, unless that log is freed.
    pub fn find_log_key(&self, bucket: &BucketId, position: u64) -> Result<Option<BucketKey>, StorageError> {
        let log_start = self.list_log_starts(bucket)?.into_iter().find(|&log_start| log_start <= position);
        Ok(log_start.map(|log_start| self.hasher.hash_bucket(bucket).to_log_key(log_start)))
    }

    /// Counts some entry records of deleted logs as garbage, and returns false if none were left. Only the holder of the
    /// compaction lock calls it.
    pub fn release_deleted_entries(&self) -> Result<bool, StorageError> {
        let first_log = self.state.global.read().summary.unreleased_logs.front().copied();
        let Some(DeletedLog { log_key, size, .. }) = first_log else { return Ok(false) };
        let remaining_size = size.saturating_sub(STEP_ROW_COUNT);
        let entries = self.read_entry_rows(log_key, remaining_size..size)?;
        let runs = self.list_runs(log_key, remaining_size..size)?;
        let summary = &mut self.state.global.write().summary;
        summary.usage.release_entry_records(&self.journal.segments, log_key, &entries);
        summary.unreleased_logs[0].size = skip_run(remaining_size, &runs);
        summary.unreleased_logs.pop_front_if(|log| log.size == 0);
        Ok(true)
    }

    /// Returns a deleted log that no dispute can need any more, and the position of its deletion.
    pub fn find_expired_log(&self) -> Option<(u64, DeletedLog)> {
        let summary = &self.state.global.read().summary;
        summary.deleted_logs.range(..summary.get_expired_position()).next().map(|(end, &log)| (end, log))
    }

    /// Removes some rows of an expired log. Only the holder of the compaction lock
    /// calls it, after [`Self::release_deleted_entries`] has returned false.
    ///
    /// The change is not journaled. It becomes durable with the next flush, which also stores the remaining sizes.
    pub fn remove_deleted_rows(&self, log_end: u64, log: DeletedLog) -> Result<(), StorageError> {
        let DeletedLog { log_key, size, .. } = log;
        let remaining_size = size.saturating_sub(STEP_ROW_COUNT);
        let entries = self.read_entry_rows(log_key, remaining_size..size)?;
        let ids: Vec<_> = (remaining_size..)
            .zip(&entries)
            .filter_map(|(sequence, entry)| self.find_entry_id(sequence, entry))
            .collect();
        let runs = self.list_runs(log_key, remaining_size..size)?;
        let pages = self.state.shrink_pages(&self.tree, log_key, remaining_size..size, &(remaining_size..size))?;

        let mut stripe = self.state.get_stripe(log_key).write();
        let summary = &mut self.state.global.write().summary;
        let previous_byte_count = stripe.memtables.active.get_byte_count();
        stripe.delete_entry_rows(log_key, remaining_size..size, &ids, &pages);
        let memtable = &mut stripe.memtables.active;
        for RunRow { location, record } in &runs {
            summary.usage.release_bytes(&self.journal.segments, location.position, location.length);
            memtable.delete_row(Key::for_run(log_key, record.get_sequences().end));
        }
        summary.usage.release_updates(&self.journal.segments, &entries);
        match skip_run(remaining_size, &runs) {
            0 => summary.deleted_logs.remove_range(log_end..=log_end),
            size => summary.deleted_logs.get_or_insert(log_end, log).size = size,
        }
        self.schedule_flush(memtable.get_byte_count() - previous_byte_count);
        Ok(())
    }
}

/// Returns the start of the first of `runs` if that is below `size`.
fn skip_run(size: u64, runs: &[RunRow]) -> u64 {
    runs.first().map_or(size, |row| size.min(row.record.get_sequences().start))
}
