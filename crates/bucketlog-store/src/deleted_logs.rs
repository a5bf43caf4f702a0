//! Removes the index rows of deleted logs in the background, and counts their records as garbage.

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_protocol::StorageError;

use crate::index::{BucketKey, Key};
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
        let rows = self.state.read_entry_rows(&self.tree, log_key, remaining_size..size);
        let rows = rows.map_err(|error| self.handle_index_error(error))?;

        let mut stripe = self.state.get_stripe(log_key).write();
        let summary = &mut self.state.global.write().summary;
        let (memtable, segments) = (&mut stripe.memtables.active, &self.journal.segments);
        let previous_byte_count = memtable.get_byte_count();
        for (sequence, row) in (remaining_size..).zip(&rows) {
            memtable.delete_row(Key::for_entry(log_key, sequence));
            memtable.delete_row(Key::for_entry_id(log_key, self.hasher.hash_entry_id(&row.id)));
            summary.usage.release_bytes(segments, row.location.position, row.blob.get_record_length());
        }
        let rounds = rows.chunk_by(|left, right| left.checkpoint_location == right.checkpoint_location);
        for location in rounds.filter_map(|round| round[0].checkpoint_location) {
            summary.usage.release_bytes(segments, location.position, location.length);
        }
        summary.deleted_logs[0].size = remaining_size;
        summary.deleted_logs.pop_front_if(|log| log.size == 0);
        self.schedule_flush(memtable.get_byte_count() - previous_byte_count);
        Ok(true)
    }
}
