//! Frees deleted logs in the background: their entries at once, and the rest when it can no longer answer a dispute.

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_proof::BucketId;
use bucketlog_protocol::StorageError;

use crate::index::{BucketKey, IndexedEntry, Key};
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
        Ok(std::iter::successors(Some(log_start), |log_start| Some(logs.get(log_start)?.log_start)).collect())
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
        let summary = &mut self.state.global.write().summary;
        summary.usage.release_entry_records(&self.journal.segments, &entries);
        summary.unreleased_logs[0].size = remaining_size;
        summary.unreleased_logs.pop_front_if(|log| log.size == 0);
        Ok(true)
    }

    /// Removes some rows of expired logs, and returns false if none were left. Only the holder of the compaction lock
    /// calls it, after [`Self::release_deleted_entries`] has returned false.
    ///
    /// The change is not journaled. It becomes durable with the next flush, which also stores the remaining sizes.
    pub fn remove_deleted_rows(&self) -> Result<bool, StorageError> {
        let first_log = {
            let summary = &self.state.global.read().summary;
            summary.deleted_logs.range(..summary.get_expired_position()).next().map(|(&end, &log)| (end, log))
        };
        let Some((log_end, log @ DeletedLog { log_key, size, .. })) = first_log else { return Ok(false) };
        let remaining_size = size.saturating_sub(STEP_ROW_COUNT);
        let entries = self.read_entry_rows(log_key, remaining_size..size)?;
        let get_id = |(sequence, entry): (u64, &IndexedEntry)| match entry {
            IndexedEntry::Row(row) => Some(row.id),
            // Compaction may have removed the pack first. Its ID rows then stay, unused.
            IndexedEntry::Packed(pack) => Some(self.try_load_pack(*pack).ok()?.get_entries(sequence).first()?.1.id),
        };
        let ids: Vec<_> = (remaining_size..).zip(&entries).filter_map(get_id).collect();

        let mut stripe = self.state.get_stripe(log_key).write();
        let summary = &mut self.state.global.write().summary;
        let memtable = &mut stripe.memtables.active;
        let previous_byte_count = memtable.get_byte_count();
        (remaining_size..size).for_each(|sequence| memtable.delete_row(Key::for_entry(log_key, sequence)));
        ids.iter().for_each(|id| memtable.delete_row(Key::for_entry_id(log_key, self.hasher.hash_entry_id(id))));
        summary.usage.release_updates(&self.journal.segments, &entries);
        match remaining_size {
            0 => summary.deleted_logs.remove(&log_end),
            size => summary.deleted_logs.insert(log_end, DeletedLog { size, ..log }),
        };
        self.schedule_flush(memtable.get_byte_count() - previous_byte_count);
        Ok(true)
    }
}
