//! Reads of consecutive entries: one scan of the index, and one read for each run of nearby records.

use std::ops::Range;
use std::sync::atomic::Ordering;

use borsh::BorshDeserialize;
use bucketlog_proof::{BucketId, Entry, EntryHeader};
use bucketlog_protocol::StorageError;
use bucketlog_protocol::storage::{StoredEntry, StoredRun};
use bytes::Bytes;

use crate::index::pages::{PAGE_LENGTH, PageBuilder, decode_slot};
use crate::index::{BucketKey, EntryRow, IndexedEntry, Key, Tree, decode_row};
use crate::journal::frame::{HEADER_BYTES, Location, RecordKind};
use crate::journal::verify_record;
use crate::progress::{build_input_error, is_device_error};
use crate::record::{EMPTY_ENTRY_RECORD_BYTES, decode_entry};
use crate::state::State;
use crate::store::Shared;

const MAX_RANGE_ENTRIES: u64 = 65_536;
/// The rows that are fetched at a time, while the stripe is locked for reading.
const CHUNK_ROW_COUNT: u64 = 256;
/// Two entries are fetched by one read if at most this many other bytes lie between them.
const MAX_SPAN_GAP_BYTES: u64 = 4096;
const MAX_SPAN_BYTES: u64 = 4 << 20;
const MIN_SCAN_ROW_COUNT: usize = 256;
const MIN_SCAN_BYTES: u32 = 512 << 10;

/// The bytes of one read, and the entries in them.
struct Span<'a> {
    location: Location,
    rows: &'a [&'a EntryRow],
}

impl Shared {
    pub fn read_entries(
        &self,
        bucket: &BucketId,
        sequences: Range<u64>,
        max_bytes: usize,
    ) -> Result<Vec<StoredEntry>, StorageError> {
        let mut rows = self.list_entry_rows(bucket, sequences.clone(), max_bytes as u64)?;
        loop {
            let bulk_version = self.get_bulk_version();
            let entries = self.read_indexed_entries(bucket, sequences.start, &rows, max_bytes)?;
            if !entries.is_empty() || rows.is_empty() {
                return Ok(entries);
            }
            // The entry may have been deleted, packed or moved, and compacted away, since its row was read.
            let current_rows = self.list_entry_rows(bucket, sequences.clone(), max_bytes as u64)?;
            if current_rows.first() == rows.first() && self.get_bulk_version() == bulk_version {
                self.damaged_entry_count.fetch_add(1, Ordering::Relaxed);
                // The damage may extend to other records.
                rows[0].as_row().map_or(Ok(()), |row| self.report_damaged_entry(bucket, row))?;
                return Err(StorageError::DamagedEntry { bucket: *bucket, sequence: sequences.start });
            }
            rows = current_rows;
        }
    }

    /// Returns the rows of a log at `sequences`.
    pub fn read_entry_rows(
        &self,
        log_key: BucketKey,
        sequences: Range<u64>,
    ) -> Result<Vec<IndexedEntry>, StorageError> {
        self.state.read_entry_rows(&self.tree, log_key, sequences).map_err(|error| self.handle_index_error(error))
    }

    /// Returns the entry at `sequence`, unless it is collapsed or beyond the log.
    pub fn find_indexed_entry(&self, log_key: BucketKey, sequence: u64) -> Result<Option<IndexedEntry>, StorageError> {
        self.state.get_entry_row(&self.tree, log_key, sequence).map_err(|error| self.handle_index_error(error))
    }

    /// Returns the entries of `rows`, which start at `first_sequence`, up to the first damaged one or `max_bytes`.
    fn read_indexed_entries(
        &self,
        bucket: &BucketId,
        first_sequence: u64,
        rows: &[IndexedEntry],
        max_bytes: usize,
    ) -> Result<Vec<StoredEntry>, StorageError> {
        let unpacked_rows: Vec<_> = rows.iter().filter_map(IndexedEntry::as_row).collect();
        let moved_entries = self.read_moved_entries(bucket, &unpacked_rows)?;
        let other_rows = unpacked_rows.iter().zip(&moved_entries).filter(|(_, entry)| entry.is_none());
        let mut journal_entries =
            self.read_intact_entries(&Vec::from_iter(other_rows.map(|(row, _)| *row)))?.into_iter();
        let mut moved_entries = moved_entries.into_iter();
        let (mut entries, mut byte_count) = (Vec::with_capacity(rows.len()), 0);
        let runs = match rows.contains(&IndexedEntry::Absent) {
            true => self.list_runs(self.get_log_key(bucket)?, first_sequence..first_sequence + rows.len() as u64)?,
            false => Vec::new(),
        };
        for (sequence, row) in (first_sequence..).zip(rows) {
            let stored = match row {
                IndexedEntry::Row(row) => match moved_entries.next().flatten() {
                    Some(entry) => Some(row.to_stored_entry(entry)),
                    None => journal_entries.next(),
                },
                IndexedEntry::Absent => {
                    let run = runs.get(runs.partition_point(|row| row.record.get_sequences().end <= sequence));
                    let run = run.map(|row| &row.record.run).filter(|run| run.bounds.sequences.contains(&sequence));
                    let StoredRun { bounds, collapsed_by } =
                        run.ok_or_else(|| build_input_error(format!("the log has no entry {sequence}")))?;
                    let entry = Entry::for_collapsed(*bucket);
                    Some(StoredEntry { byte_offset: bounds.bytes.start, entry, deleted_by: Some(*collapsed_by) })
                }
                IndexedEntry::Packed(pack) => {
                    let (entry, row) = self.read_packed_entry(bucket, *pack, sequence)?;
                    Some(row.to_stored_entry(entry))
                }
            };
            let Some(stored) = stored else { break };
            byte_count += stored.entry.blob.len();
            entries.push(stored);
            if byte_count >= max_bytes {
                break;
            }
        }
        Ok(entries)
    }

    /// Reads the entries of `rows` from the journal, up to the first one that is damaged or moved.
    pub fn read_intact_entries(&self, rows: &[&EntryRow]) -> Result<Vec<StoredEntry>, StorageError> {
        let spans = self.list_spans(rows);
        spans
            .iter()
            .skip(1)
            .filter(|span| !self.is_scan(span))
            .for_each(|span| self.journal.prefetch_bytes(span.location));
        let read_bytes = |location| match self.journal.read_bytes(location) {
            // The record stays in the journal until a peer's copy has replaced it.
            Err(error) if is_device_error(&error) => Ok(None),
            result => result.map(|bytes| bytes.map(Bytes::from)),
        };
        let mut entries = Vec::with_capacity(rows.len());
        for span in spans {
            // The cached read reports any error.
            let scanned =
                self.is_scan(&span).then(|| self.journal.segments.read_uncached(span.location).ok()).flatten();
            let span_bytes = if scanned.is_some() { scanned } else { read_bytes(span.location)? };
            for row in span.rows {
                let entry = match &span_bytes {
                    Some(bytes) => self.verify_entry(bytes, span.location.position, row),
                    // The unreadable block may belong to another record of the span.
                    None => read_bytes(row.get_read_location())?
                        .and_then(|bytes| self.verify_entry(&bytes, row.location.position, row)),
                };
                let Some(entry) = entry else { return Ok(entries) };
                entries.push(row.to_stored_entry(entry));
            }
        }
        Ok(entries)
    }

    /// Returns true if `span` is part of a copy, an export or a restore, which reads each byte once and would only fill
    /// the page cache.
    fn is_scan(&self, span: &Span<'_>) -> bool {
        (span.rows.len() >= MIN_SCAN_ROW_COUNT || span.location.length >= MIN_SCAN_BYTES)
            && span.location.get_end() <= self.journal.progress.get_durable_sequence()
    }

    /// Returns the entry of `row` from `bytes`, which start at journal position `start`, if it is intact.
    pub fn verify_entry(&self, bytes: &Bytes, start: u64, row: &EntryRow) -> Option<Entry> {
        let record = bytes.get((row.location.position - start) as usize..)?;
        let entry = if row.blob.deleted_by.is_some() {
            // The ID authenticates the header, so the blob's bytes need not be read.
            Entry { header: EntryHeader::deserialize(&mut record.get(HEADER_BYTES..)?).ok()?, blob: Bytes::new() }
        } else {
            decode_entry(bytes, verify_record(record, self.journal.seed, row.location.position, RecordKind::Entry)?)?.0
        };
        (entry.header.id() == row.id && entry.blob.len() == row.blob.get_stored_length() as usize).then_some(entry)
    }

    /// Returns the rows at `sequences`, up to the one whose blob reaches `max_bytes`.
    fn list_entry_rows(
        &self,
        bucket: &BucketId,
        sequences: Range<u64>,
        max_bytes: u64,
    ) -> Result<Vec<IndexedEntry>, StorageError> {
        let log_key = self.get_log_key(bucket)?;
        let end = sequences.end.min(sequences.start.saturating_add(MAX_RANGE_ENTRIES));
        let (mut rows, mut byte_count) = (Vec::new(), 0);
        for chunk in split_chunks(sequences.start..end) {
            for row in self.read_entry_rows(log_key, chunk)? {
                byte_count += row.as_row().map_or(0, |row| u64::from(row.blob.get_stored_length()));
                rows.push(row);
                if byte_count >= max_bytes {
                    return Ok(rows);
                }
            }
        }
        Ok(rows)
    }

    fn list_spans<'a>(&self, mut rows: &'a [&'a EntryRow]) -> Vec<Span<'a>> {
        let mut spans = Vec::new();
        while let Some(first_row) = rows.first() {
            let position = first_row.location.position;
            // Adjacent records are in one batch. Others may be read together only from one file.
            let file_end = self.journal.get_file_end(position);
            let is_near = |pair: &&[&EntryRow]| {
                let (previous, next) = (pair[0].get_read_location(), pair[1].get_read_location());
                let max_gap_bytes = if next.get_end() <= file_end { MAX_SPAN_GAP_BYTES } else { 0 };
                next.position.checked_sub(previous.get_end()).is_some_and(|gap_bytes| gap_bytes <= max_gap_bytes)
                    && next.get_end() - position <= MAX_SPAN_BYTES
            };
            let last_index = rows.windows(2).take_while(is_near).count();
            let location =
                Location { position, length: (rows[last_index].get_read_location().get_end() - position) as u32 };
            spans.push(Span { location, rows: &rows[..=last_index] });
            rows = &rows[last_index + 1..];
        }
        spans
    }
}

impl EntryRow {
    /// Returns the bytes that a read needs. Of a deleted entry, that is only the header.
    fn get_read_location(&self) -> Location {
        let length = if self.blob.deleted_by.is_some() { EMPTY_ENTRY_RECORD_BYTES } else { self.location.length };
        Location { length, ..self.location }
    }

    pub fn to_stored_entry(&self, entry: Entry) -> StoredEntry {
        StoredEntry { byte_offset: self.byte_offset, entry, deleted_by: self.blob.deleted_by }
    }
}

impl State {
    /// Returns the rows of a log at `sequences`.
    pub fn read_entry_rows(
        &self,
        tree: &Tree,
        log_key: BucketKey,
        sequences: Range<u64>,
    ) -> Result<Vec<IndexedEntry>, StorageError> {
        let mut rows = Vec::new();
        for chunk in split_chunks(sequences) {
            rows.extend(
                self.read_chunk(tree, log_key, chunk)?.into_iter().map(|row| row.unwrap_or(IndexedEntry::Absent)),
            );
        }
        Ok(rows)
    }

    /// Returns the entry at `sequence`, unless it is collapsed or beyond the log.
    pub fn get_entry_row(
        &self,
        tree: &Tree,
        log_key: BucketKey,
        sequence: u64,
    ) -> Result<Option<IndexedEntry>, StorageError> {
        if let Some(row) = self.read_row(tree, log_key, &Key::for_entry(log_key, sequence), decode_row)? {
            return Ok(Some(row));
        }
        let key = Key::for_entry_page(log_key, sequence);
        Ok(self.read_row(tree, log_key, &key, |page| decode_slot(page, sequence))?.flatten())
    }

    /// Returns the pages of the ascending `sequences` without the entries in `removed`. No other thread may change them.
    pub fn shrink_pages(
        &self,
        tree: &Tree,
        log_key: BucketKey,
        sequences: impl Iterator<Item = u64>,
        removed: &Range<u64>,
    ) -> Result<Vec<(Key, PageBuilder)>, StorageError> {
        let mut starts = Vec::from_iter(sequences.map(|sequence| sequence - sequence % PAGE_LENGTH));
        starts.dedup();
        let shrink_page = |start| {
            let key = Key::for_entry_page(log_key, start);
            self.read_row(tree, log_key, &key, |page| Ok((key, PageBuilder::from_page(page, start, removed)?)))
                .transpose()
        };
        starts.into_iter().filter_map(shrink_page).collect()
    }

    /// Returns the entry, if any, at each of `sequences`, which is not empty.
    fn read_chunk(
        &self,
        tree: &Tree,
        log_key: BucketKey,
        sequences: Range<u64>,
    ) -> Result<Vec<Option<IndexedEntry>>, StorageError> {
        // An entry's own row and its slot are removed together, so this order never finds a removed entry's slot.
        let mut rows = self.read_own_rows(tree, log_key, sequences.clone())?;
        let mut slots = Vec::from_iter(sequences.zip(&mut rows).filter(|(_, row)| row.is_none()));
        for slots in slots.chunk_by_mut(|left, right| left.0 / PAGE_LENGTH == right.0 / PAGE_LENGTH) {
            let page =
                self.read_row(tree, log_key, &Key::for_entry_page(log_key, slots[0].0), |page| Ok(page.to_vec()))?;
            for (sequence, row) in slots {
                **row = decode_slot(page.as_deref().unwrap_or_default(), *sequence)?;
            }
        }
        Ok(rows)
    }

    /// Like [`Self::read_chunk`], but ignores pages.
    fn read_own_rows(
        &self,
        tree: &Tree,
        log_key: BucketKey,
        sequences: Range<u64>,
    ) -> Result<Vec<Option<IndexedEntry>>, StorageError> {
        let build_key = |sequence| Key::for_entry(log_key, sequence);
        let stripe = self.get_stripe(log_key).read();
        let get_unflushed_row = |sequence| {
            stripe
                .memtables
                .get_value(&build_key(sequence))
                .map(|value| if value.is_empty() { Ok(IndexedEntry::Absent) } else { decode_row(value) })
                .transpose()
        };
        let mut rows = sequences.clone().map(get_unflushed_row).collect::<Result<Vec<_>, _>>()?;
        drop(stripe);
        match rows.iter().rposition(Option::is_none) {
            None => (),
            // Unlike a scan, a point lookup skips tables by their filters.
            Some(0) => rows[0] = tree.get_value(&build_key(sequences.start))?.as_deref().map(decode_row).transpose()?,
            Some(last_index) => {
                let keys = build_key(sequences.start)..=build_key(sequences.start + last_index as u64);
                for flushed_row in tree.list_rows(&keys) {
                    let (key, value) = flushed_row?;
                    let row = &mut rows[(key.get_sequence() - sequences.start) as usize];
                    if row.is_none() {
                        *row = Some(decode_row(&value)?);
                    }
                }
            }
        }
        Ok(rows)
    }
}

fn split_chunks(sequences: Range<u64>) -> impl Iterator<Item = Range<u64>> {
    let end = sequences.end;
    sequences.step_by(CHUNK_ROW_COUNT as usize).map(move |start| start..end.min(start.saturating_add(CHUNK_ROW_COUNT)))
}
