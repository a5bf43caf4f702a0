//! Reads of consecutive entries: one scan of the index, and one read for each run of nearby records.

use std::ops::Range;
use std::sync::atomic::Ordering;

use bucketlog_proof::{BucketId, Entry};
use bucketlog_protocol::StorageError;
use bucketlog_protocol::storage::StoredEntry;
use bytes::Bytes;

use crate::index::{BucketKey, EntryRow, Key, decode_row};
use crate::journal::frame::{Location, RecordKind};
use crate::journal::verify_record;
use crate::progress::build_input_error;
use crate::record::decode_entry;
use crate::store::Shared;

const MAX_RANGE_ENTRIES: u64 = 65_536;
/// The rows that are fetched at a time, while the stripe is locked for reading.
const PAGE_ROW_COUNT: u64 = 256;
/// Two entries are fetched by one read if at most this many other bytes lie between them.
const MAX_SPAN_GAP_BYTES: u64 = 4096;
const MAX_SPAN_BYTES: u64 = 4 << 20;

/// The bytes of one read, and the entries in them.
struct Span<'a> {
    location: Location,
    rows: &'a [EntryRow],
}

impl Shared {
    pub fn read_entries(
        &self,
        bucket: &BucketId,
        sequences: Range<u64>,
        max_bytes: usize,
    ) -> Result<Vec<StoredEntry>, StorageError> {
        let rows = self.list_entry_rows(bucket, sequences.clone(), max_bytes as u64)?;
        let spans = self.list_spans(&rows);
        spans.iter().skip(1).for_each(|span| self.journal.prefetch_bytes(span.location));
        let read_bytes = |location| self.journal.read_bytes(location).map(|bytes| bytes.map(Bytes::from));
        let mut entries = Vec::with_capacity(rows.len());
        for span in spans {
            let span_bytes = read_bytes(span.location)?;
            for row in span.rows {
                let entry = match &span_bytes {
                    Some(bytes) => self.verify_entry(bytes, span.location.position, row),
                    // The unreadable block may belong to another record of the span.
                    None => read_bytes(row.location)?
                        .and_then(|bytes| self.verify_entry(&bytes, row.location.position, row)),
                };
                match entry {
                    Some(entry) => entries.push(StoredEntry { byte_offset: row.byte_offset, entry }),
                    None if entries.is_empty() => {
                        self.damaged_entry_count.fetch_add(1, Ordering::Relaxed);
                        return Err(StorageError::DamagedEntry { bucket: *bucket, sequence: sequences.start });
                    }
                    None => return Ok(entries),
                }
            }
        }
        Ok(entries)
    }

    /// Returns the entry of `row` from `bytes`, which start at journal position `start`, if it is intact.
    fn verify_entry(&self, bytes: &Bytes, start: u64, row: &EntryRow) -> Option<Entry> {
        let record = bytes.get((row.location.position - start) as usize..)?;
        let body = verify_record(record, self.journal.seed, row.location.position, RecordKind::Entry)?;
        decode_entry(bytes, body).map(|(entry, _)| entry).filter(|entry| entry.header.id() == row.id)
    }

    /// Returns the rows at `sequences`, up to the one whose blob reaches `max_bytes`.
    fn list_entry_rows(
        &self,
        bucket: &BucketId,
        sequences: Range<u64>,
        max_bytes: u64,
    ) -> Result<Vec<EntryRow>, StorageError> {
        let bucket_key = self.hasher.hash_bucket(bucket);
        let end = sequences.end.min(sequences.start.saturating_add(MAX_RANGE_ENTRIES));
        let mut rows: Vec<EntryRow> = Vec::new();
        for page_start in (sequences.start..end).step_by(PAGE_ROW_COUNT as usize) {
            let page = page_start..end.min(page_start.saturating_add(PAGE_ROW_COUNT));
            let page_rows = self.read_page(bucket_key, page.clone()).map_err(|error| self.handle_index_error(error))?;
            for (sequence, row) in page.zip(page_rows) {
                let row = row.ok_or_else(|| build_input_error(format!("bucket {bucket} has no entry {sequence}")))?;
                if rows.first().is_some_and(|first_row| row.byte_offset - first_row.byte_offset >= max_bytes) {
                    return Ok(rows);
                }
                rows.push(row);
            }
        }
        Ok(rows)
    }

    /// Returns the row, if any, of each of `sequences`, which is not empty.
    fn read_page(&self, bucket: BucketKey, sequences: Range<u64>) -> Result<Vec<Option<EntryRow>>, StorageError> {
        let build_key = |sequence| Key::for_entry(bucket, sequence);
        let stripe = self.state.get_stripe(bucket).read();
        let get_unflushed_row = |sequence| stripe.memtables.get_value(&build_key(sequence)).map(decode_row).transpose();
        let mut rows = sequences.clone().map(get_unflushed_row).collect::<Result<Vec<_>, _>>()?;
        drop(stripe);
        match rows.iter().rposition(Option::is_none) {
            None => (),
            // Unlike a scan, a point lookup skips tables by their filters.
            Some(0) => {
                rows[0] = self.tree.get_value(&build_key(sequences.start))?.as_deref().map(decode_row).transpose()?
            }
            Some(last_index) => {
                let keys = build_key(sequences.start)..=build_key(sequences.start + last_index as u64);
                // The flushed rows are a prefix of the log, so they have no holes.
                for (row, flushed_row) in rows.iter_mut().zip(self.tree.list_rows(&keys)) {
                    let (_, value) = flushed_row?;
                    if row.is_none() {
                        *row = Some(decode_row(&value)?);
                    }
                }
            }
        }
        Ok(rows)
    }

    fn list_spans<'a>(&self, mut rows: &'a [EntryRow]) -> Vec<Span<'a>> {
        let mut spans = Vec::new();
        while let Some(first_row) = rows.first() {
            let position = first_row.location.position;
            // Adjacent records are in one batch. Others may be read together only from one file.
            let file_end = self.journal.get_file_end(position);
            let is_near = |pair: &&[EntryRow]| {
                let (previous, next) = (pair[0].location, pair[1].location);
                let max_gap_bytes = if next.get_end() <= file_end { MAX_SPAN_GAP_BYTES } else { 0 };
                next.position.checked_sub(previous.get_end()).is_some_and(|gap_bytes| gap_bytes <= max_gap_bytes)
                    && next.get_end() - position <= MAX_SPAN_BYTES
            };
            let last_index = rows.windows(2).take_while(is_near).count();
            let location = Location { position, length: (rows[last_index].location.get_end() - position) as u32 };
            spans.push(Span { location, rows: &rows[..=last_index] });
            rows = &rows[last_index + 1..];
        }
        spans
    }
}
