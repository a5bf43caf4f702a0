//! Removes the index rows of deleted logs in the background, and counts their records as garbage.

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_protocol::StorageError;

use crate::index::{BucketKey, IndexedEntry, Key};
use crate::store::Shared;

/// The rows that are removed while a stripe is locked.
const STEP_ROW_COUNT: u64 = 256;

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct DeletedLog {
    pub log_key: BucketKey,
    /// The number of entries that still have rows. Rows are removed from the end.
    pub size: u64,
}

impl Shared {
    /// Removes some rows, and returns false if none were left. Only the holder of the compaction lock calls it.
    ///
    /// The change is not journaled. It becomes durable with the next flush, which also stores the remaining sizes.
    pub fn remove_deleted_rows(&self) -> Result<bool, StorageError> {
        let first_log = self.state.global.read().summary.deleted_logs.front().copied();
        let Some(DeletedLog { log_key, size }) = first_log else { return Ok(false) };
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
        summary.usage.release_entries(&self.journal.segments, &entries);
        summary.deleted_logs[0].size = remaining_size;
        summary.deleted_logs.pop_front_if(|log| log.size == 0);
        self.schedule_flush(memtable.get_byte_count() - previous_byte_count);
        Ok(true)
    }
}
