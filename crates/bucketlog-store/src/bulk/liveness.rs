//! Finds the records of a bulk segment that are still needed, from the journal and the index alone.

use bucketlog_protocol::StorageError;
use foldhash::HashMap;

use super::segment::{Extent, ExtentId, ExtentRecord, Footer};
use super::tables::BulkRecord;
use crate::index::{BucketKey, IndexedEntry};
use crate::journal::frame::{Location, RecordKind};
use crate::store::Shared;

/// The rows of two entries are fetched by one scan if at most this many lie between them.
const MAX_ROW_GAP: u64 = 32;

#[derive(Clone, Copy)]
pub(crate) struct LiveRecord {
    pub extent: ExtentId,
    pub sequence: u64,
    /// The record's position in the journal, and its length in the segment.
    pub location: Location,
    pub offset: u64,
    /// False if only a salvage can need the record.
    pub has_row: bool,
}

impl Shared {
    /// Lists the needed records of segment `id` by offset, and corrects its live bytes. A record that is not listed is never
    /// needed again, once the journal is durable up to its current end.
    pub fn list_live_records(&self, id: u64) -> Result<Vec<LiveRecord>, StorageError> {
        // A release that is counted after the correction would be counted twice.
        self.apply_blob_releases()?;
        let mut records = Vec::new();
        for extent in self.list_own_extents(id)? {
            self.add_live_records(&extent, &mut records)?;
        }
        let live_bytes = records.iter().map(|record| u64::from(record.location.length)).sum();
        self.state.bulk.write().set_exact_live_bytes(id, live_bytes);
        Ok(records)
    }

    /// Returns false if no write has released a blob that may have moved.
    pub fn apply_blob_releases(&self) -> Result<bool, StorageError> {
        let result = self.state.apply_blob_releases(&self.tree, &self.journal.segments);
        let has_releases = result.map_err(|error| self.handle_index_error(error))?;
        if has_releases {
            self.bulk.wake_workers();
        }
        Ok(has_releases)
    }

    /// Lists the extents of segment `id` that no other segment has taken over.
    pub(super) fn list_own_extents(&self, id: u64) -> Result<Vec<Extent>, StorageError> {
        let Some(location) = self.state.bulk.read().segments.get(&id).map(|row| row.location) else {
            return Ok(Vec::new());
        };
        let footer = match self.journal.read_record(RecordKind::Bulk, location) {
            Ok(BulkRecord::Add { footer, .. }) => footer,
            _ => self.use_file(id, Footer::load)?,
        };
        let mut extents = Vec::new();
        for extent in footer.extents {
            let row = self.state.get_extent_row(&self.tree, &extent.id.get_key(&self.hasher));
            let row = row.map_err(|error| self.handle_index_error(error))?;
            extents.extend(row.is_some_and(|row| row.segment_id == id).then_some(extent));
        }
        Ok(extents)
    }

    fn add_live_records(&self, extent: &Extent, live_records: &mut Vec<LiveRecord>) -> Result<(), StorageError> {
        let bucket = &extent.id.bucket;
        let prefix = self.get_head_prefix(self.hasher.hash_bucket(bucket))?;
        if prefix.is_some_and(|prefix| prefix.log_start > Some(extent.id.log_start)) {
            return Ok(());
        }
        // A salvage may need the records that follow a lost one, although the index has no rows for them.
        let is_truncated = self.find_truncation(bucket)?.is_some();
        let round_start = prefix.map_or(0, |prefix| prefix.get_round_start());
        let rows = self.read_scattered_rows(extent.id.get_log_key(&self.hasher), &extent.records)?;
        let mut offset = u64::from(extent.offset);
        for &ExtentRecord { sequence, location } in &extent.records {
            let row = rows.get(&sequence);
            let has_row =
                row.and_then(IndexedEntry::as_row).is_some_and(|row| row.location.position == location.position);
            let is_live = match row {
                Some(IndexedEntry::Row(row)) if has_row => row.blob.deleted_by.is_none(),
                Some(IndexedEntry::Row(_) | IndexedEntry::Packed(_)) => is_truncated,
                Some(IndexedEntry::Absent) | None => is_truncated || location.position >= round_start,
            };
            live_records.extend(is_live.then_some(LiveRecord {
                extent: extent.id,
                sequence,
                location,
                offset,
                has_row,
            }));
            offset += u64::from(location.length);
        }
        Ok(())
    }

    /// Returns the rows of `records` by sequence number. Those of repaired entries are in no order.
    fn read_scattered_rows(
        &self,
        log_key: BucketKey,
        records: &[ExtentRecord],
    ) -> Result<HashMap<u64, IndexedEntry>, StorageError> {
        let mut sequences = Vec::from_iter(records.iter().map(|record| record.sequence));
        sequences.sort_unstable();
        let mut rows = HashMap::default();
        for group in sequences.chunk_by(|left, right| right - left <= MAX_ROW_GAP) {
            let range = group[0]..group[group.len() - 1].saturating_add(1);
            rows.extend(range.clone().zip(self.read_entry_rows(log_key, range)?));
        }
        Ok(rows)
    }
}
