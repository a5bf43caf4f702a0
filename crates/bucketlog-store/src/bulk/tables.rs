//! The index's two tables for bulk disks, and the journal records that change them. Writing and replay share this code.

use std::collections::{BTreeMap, VecDeque};

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_protocol::StorageError;
use foldhash::HashMap;

use super::segment::{ExtentId, Footer};
use crate::index::{BucketKey, Key, KeyHasher, Memtables, Table, Tree, decode_row};
use crate::journal::frame::Location;
use crate::journal::segments::Segments;
use crate::record::EMPTY_ENTRY_RECORD_BYTES;
use crate::state::State;
use crate::usage::BlobRelease;

/// About what a pack saves of a deleted entry's header and update. Counting it as garbage makes compaction reach them.
const PACKED_ENTRY_SAVING_BYTES: u32 = 512;
/// The releases that are applied while a lock is held.
const RELEASE_STEP_COUNT: usize = 256;

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) enum BulkRecord {
    /// The file is durable, and now holds the extents of `footer`. The file's own footer may list more.
    Add { disk_id: u64, file_bytes: u64, footer: Footer },
    /// The segment whose `Add` is at `location` has no live record, and `extents` are those that no other one has taken over.
    Remove { id: u64, location: Location, extents: Vec<ExtentId> },
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct ExtentRow {
    pub segment_id: u64,
    offset: u32,
    /// By position, with their lengths in the segment.
    pub records: Vec<Location>,
}

impl ExtentRow {
    /// Returns the file offset and the length of the record with `position`.
    pub fn find_record(&self, position: u64) -> Option<(u64, u32)> {
        let index = self.records.binary_search_by_key(&position, |location| location.position).ok()?;
        Some((u64::from(self.offset) + count_bytes(&self.records[..index]), self.records[index].length))
    }
}

fn count_bytes(records: &[Location]) -> u64 {
    records.iter().map(|location| u64::from(location.length)).sum()
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct SegmentRow {
    pub id: u64,
    pub disk_id: u64,
    /// Of its [`BulkRecord::Add`].
    pub location: Location,
    pub file_bytes: u64,
    pub record_bytes: u64,
    /// An estimate, which [`crate::store::Shared::list_live_records`] corrects. An error costs space or time, but no record.
    pub live_bytes: u64,
    /// False until `live_bytes` is first corrected. Blobs may have been released between the file's plan and its commit.
    pub is_counted: bool,
    /// True if a listing of its disk lacks the file.
    #[borsh(skip)]
    pub is_file_absent: bool,
}

impl SegmentRow {
    pub fn count_garbage(&self) -> u64 {
        self.record_bytes.saturating_sub(self.live_bytes)
    }
}

#[derive(Default)]
pub(crate) struct BulkTables {
    pub memtables: Memtables,
    /// All rows of [`Table::BulkSegments`].
    pub segments: BTreeMap<u64, SegmentRow>,
    /// Changes whenever a record moves.
    pub version: u64,
    file_bytes: u64,
}

impl BulkTables {
    pub fn get_file_bytes(&self) -> u64 {
        self.file_bytes
    }

    /// Does nothing if the segment is gone.
    pub fn change_live_bytes(&mut self, id: u64, change_count: impl FnOnce(u64) -> u64) {
        let Some(row) = self.segments.get_mut(&id) else { return };
        let live_bytes = change_count(row.live_bytes);
        if std::mem::replace(&mut row.live_bytes, live_bytes) != live_bytes {
            self.memtables.active.insert_row(Key::for_bulk_segment(id), row);
        }
    }

    pub fn set_exact_live_bytes(&mut self, id: u64, live_bytes: u64) {
        if let Some(row) = self.segments.get_mut(&id).filter(|row| !row.is_counted || row.live_bytes != live_bytes) {
            (row.live_bytes, row.is_counted) = (live_bytes, true);
            self.memtables.active.insert_row(Key::for_bulk_segment(id), row);
        }
    }

    fn insert_segment(&mut self, row: SegmentRow) {
        self.file_bytes += row.file_bytes;
        self.file_bytes -= self.segments.insert(row.id, row).map_or(0, |previous| previous.file_bytes);
    }
}

/// Finds the extents of one log, for ascending positions.
pub(crate) struct ExtentCursor<'a> {
    state: &'a State,
    tree: &'a Tree,
    log_key: BucketKey,
    batch_length: usize,
    /// By last position. They are all extents from the latest position up to `loaded_end`.
    rows: VecDeque<(u64, ExtentRow)>,
    loaded_end: u64,
}

impl<'a> ExtentCursor<'a> {
    /// Each scan of the index loads up to `batch_length` extents.
    pub fn new(state: &'a State, tree: &'a Tree, log_key: BucketKey, batch_length: usize) -> Self {
        Self { state, tree, log_key, batch_length: batch_length.clamp(1, 64), rows: VecDeque::new(), loaded_end: 0 }
    }

    /// Returns the first extent that ends at or after `position`, with its last position.
    pub fn seek_extent(&mut self, position: u64) -> Result<Option<&(u64, ExtentRow)>, StorageError> {
        while self.rows.pop_front_if(|(last_position, _)| *last_position < position).is_some() {}
        while self.rows.is_empty() && self.loaded_end < u64::MAX {
            self.load_batch(position.max(self.loaded_end))?;
        }
        Ok(self.rows.front())
    }

    /// Returns the segment, the file offset and the length of the record with `position`, if it has moved.
    pub fn find_record(&mut self, position: u64) -> Result<Option<(u64, u64, u32)>, StorageError> {
        let Some((_, row)) = self.seek_extent(position)? else { return Ok(None) };
        Ok(row.find_record(position).map(|(offset, length)| (row.segment_id, offset, length)))
    }

    fn load_batch(&mut self, start: u64) -> Result<(), StorageError> {
        let keys = Key::for_extent(self.log_key, start)..=Key::for_extent(self.log_key, u64::MAX);
        // The first value of a position is its newest one. An empty value is a deleted row.
        let mut values = BTreeMap::new();
        for rows in self.state.bulk.read().memtables.list_ordered_rows(&keys) {
            for (key, value) in rows.take(self.batch_length) {
                values.entry(key.get_sequence()).or_insert_with(|| value.to_vec());
            }
        }
        // An extent is written after its records.
        for row in self.tree.list_rows_since(&keys, start).take(self.batch_length) {
            let (key, value) = row?;
            values.entry(key.get_sequence()).or_insert_with(|| value.to_vec());
        }
        // Beyond this many positions, one of the sources may have rows that were not read.
        self.loaded_end = values.keys().nth(self.batch_length - 1).map_or(u64::MAX, |last| last.saturating_add(1));
        let tables = self.state.bulk.read();
        for (last_position, value) in values.into_iter().take(self.batch_length).filter(|row| !row.1.is_empty()) {
            let row: ExtentRow = decode_row(&value)?;
            // A replay without some of the journal's records can leave rows of a removed segment.
            self.rows.extend(tables.segments.contains_key(&row.segment_id).then_some((last_position, row)));
        }
        Ok(())
    }
}

/// A record with everything that applying it would otherwise read or compute under a lock.
pub(super) struct PreparedRecord {
    /// `None` deletes the row.
    extent_rows: Vec<(Key, Option<ExtentRow>)>,
    /// The bytes that other segments lose, by ID.
    replaced_bytes: HashMap<u64, u64>,
    /// The bytes that the journal's segments lose, by start.
    journal_bytes: HashMap<u64, u64>,
}

impl State {
    /// Call it before the replay.
    pub fn load_bulk_segments(&self, tree: &Tree) -> Result<(), StorageError> {
        let releases = tree.get_value(&Key::for_blob_releases())?.as_deref().map(decode_row).transpose()?;
        self.global.write().summary.usage.blob_releases = releases.unwrap_or_default();
        for value in tree.list_values(Table::BulkSegments) {
            let row: SegmentRow = decode_row(&value?)?;
            self.bulk.write().insert_segment(row);
            self.global.write().summary.usage.extend_moved_end(row.location.position);
        }
        Ok(())
    }

    pub fn replay_bulk_record(
        &self,
        (tree, segments): (&Tree, &Segments),
        record: &BulkRecord,
        location: Location,
    ) -> Result<(), StorageError> {
        self.apply_blob_releases(tree, segments)?;
        let prepared = self.prepare_bulk_record(tree, segments, record)?;
        self.apply_bulk_record(&mut self.bulk.write(), segments, record, prepared, location);
        Ok(())
    }

    pub(super) fn get_extent_row(&self, tree: &Tree, key: &Key) -> Result<Option<ExtentRow>, StorageError> {
        // A row leaves the memtables only after it has reached the tree, so this order cannot miss it.
        if let Some(value) = self.bulk.read().memtables.get_value(key) {
            return (!value.is_empty()).then(|| decode_row(value)).transpose();
        }
        tree.get_value(key)?.as_deref().map(decode_row).transpose()
    }

    pub(super) fn prepare_bulk_record(
        &self,
        tree: &Tree,
        segments: &Segments,
        record: &BulkRecord,
    ) -> Result<PreparedRecord, StorageError> {
        let hasher: KeyHasher = self.stripes[0].read().hasher;
        let (mut extent_rows, mut replaced_bytes, mut journal_bytes): (Vec<_>, HashMap<_, _>, HashMap<_, _>) =
            Default::default();
        match record {
            BulkRecord::Remove { extents, .. } => {
                extent_rows.extend(extents.iter().map(|id| (id.get_key(&hasher), None)))
            }
            BulkRecord::Add { footer, .. } => {
                for extent in &footer.extents {
                    let key = extent.id.get_key(&hasher);
                    let records = Vec::from_iter(extent.records.iter().map(|record| record.location));
                    match self.get_extent_row(tree, &key)? {
                        Some(previous) => {
                            *replaced_bytes.entry(previous.segment_id).or_default() += count_bytes(&records)
                        }
                        None => records.iter().for_each(|location| {
                            *journal_bytes.entry(segments.find_start(location.position).unwrap_or(0)).or_default() +=
                                u64::from(location.length.saturating_sub(EMPTY_ENTRY_RECORD_BYTES));
                        }),
                    }
                    extent_rows.push((key, Some(ExtentRow { segment_id: footer.id, offset: extent.offset, records })));
                }
            }
        }
        Ok(PreparedRecord { extent_rows, replaced_bytes, journal_bytes })
    }

    pub(super) fn apply_bulk_record(
        &self,
        tables: &mut BulkTables,
        segments: &Segments,
        record: &BulkRecord,
        prepared: PreparedRecord,
        location: Location,
    ) {
        tables.version += 1;
        for (key, row) in prepared.extent_rows {
            match row {
                Some(row) if prepared.replaced_bytes.is_empty() => _ = tables.memtables.active.insert_row(key, &row),
                Some(row) => tables.memtables.active.replace_row(key, &row),
                None => tables.memtables.active.delete_row(key),
            }
        }
        for (id, byte_count) in prepared.replaced_bytes {
            tables.change_live_bytes(id, |live_bytes| live_bytes.saturating_sub(byte_count));
        }
        match *record {
            BulkRecord::Add { disk_id, file_bytes, ref footer } => {
                let (id, record_bytes) = (footer.id, footer.record_bytes.into());
                let live_bytes = footer.extents.iter().map(|extent| extent.count_bytes()).sum();
                let row = SegmentRow {
                    id,
                    disk_id,
                    location,
                    file_bytes,
                    record_bytes,
                    live_bytes,
                    is_counted: false,
                    is_file_absent: false,
                };
                tables.memtables.active.insert_row(Key::for_bulk_segment(id), &row);
                tables.insert_segment(row);
                let usage = &mut self.global.write().summary.usage;
                usage.extend_moved_end(location.position);
                usage.add_bytes(segments, location.position, location.length);
                for (start, byte_count) in prepared.journal_bytes {
                    usage.release_bytes(segments, start, byte_count.try_into().unwrap_or(u32::MAX));
                }
            }
            BulkRecord::Remove { id, location, .. } => {
                tables.memtables.active.delete_row(Key::for_bulk_segment(id));
                if let Some(row) = tables.segments.remove(&id) {
                    tables.file_bytes -= row.file_bytes;
                    self.global.write().summary.usage.release_bytes(segments, location.position, location.length);
                }
            }
        }
    }

    /// Counts each blob that writes have released as garbage of its bulk segment, or of the journal if it has not moved.
    /// Returns false if there was none.
    pub fn apply_blob_releases(&self, tree: &Tree, segments: &Segments) -> Result<bool, StorageError> {
        let releases = std::mem::take(&mut self.global.write().summary.usage.blob_releases);
        for chunk in releases.chunks(RELEASE_STEP_COUNT) {
            let (mut bulk_bytes, mut journal_bytes) = (HashMap::<u64, u64>::default(), Vec::new());
            let is_later = |left: &BlobRelease, right: &BlobRelease| {
                left.log_key == right.log_key && left.position < right.position
            };
            for group in chunk.chunk_by(is_later) {
                let mut cursor = ExtentCursor::new(self, tree, group[0].log_key, group.len());
                for &BlobRelease { position, blob_bytes, .. } in group {
                    let record = cursor.find_record(position)?;
                    record.iter().for_each(|&(id, _, length)| *bulk_bytes.entry(id).or_default() += u64::from(length));
                    journal_bytes.push((position, record.map_or(blob_bytes, |_| PACKED_ENTRY_SAVING_BYTES)));
                }
            }
            let mut tables = self.bulk.write();
            for (id, byte_count) in bulk_bytes {
                tables.change_live_bytes(id, |live_bytes| live_bytes.saturating_sub(byte_count));
            }
            let usage = &mut self.global.write().summary.usage;
            journal_bytes.into_iter().for_each(|(position, count)| usage.release_bytes(segments, position, count));
        }
        Ok(!releases.is_empty())
    }
}
