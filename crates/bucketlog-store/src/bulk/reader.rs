//! Reads of moved records: one read for each run of nearby records, and all disks in parallel.

use std::cell::Cell;
use std::io;
use std::ops::Range;

use bucketlog_proof::{BucketId, Entry};
use bucketlog_protocol::StorageError;
use bytes::Bytes;

use super::MIN_MOVED_BLOB_BYTES;
use super::disk::BulkDisk;
use super::liveness::LiveRecord;
use super::segment::{SEGMENT_EXTENSION, TRANSFER_BYTES, get_file_name};
use super::tables::ExtentCursor;
use crate::index::{BucketKey, EntryRow};
use crate::journal::frame::RecordKind;
use crate::journal::verify_record;
use crate::platform::{FileReader, check_bulk_access};
use crate::progress::{is_data_unreadable, is_device_error};
use crate::store::Shared;

/// Two records are fetched by one read if at most this many bytes lie between them, which take less time than a seek.
const MAX_GAP_BYTES: u64 = 512 << 10;

/// Where a moved record is.
#[derive(Clone, Copy)]
struct Address {
    segment_id: u64,
    offset: u64,
    length: u32,
}

impl Address {
    fn get_offsets(&self) -> Range<u64> {
        self.offset..self.offset + u64::from(self.length)
    }
}

/// Splits `items` into the groups that one read fetches, each with its offsets.
fn list_spans<T>(mut items: &[T], get_address: impl Fn(&T) -> Address) -> Vec<(Range<u64>, &[T])> {
    let mut spans = Vec::new();
    while let Some(first) = items.first().map(&get_address) {
        let (mut offsets, mut count) = (first.get_offsets(), 1);
        while let Some(next) = items.get(count).map(&get_address)
            && next.segment_id == first.segment_id
            && next.offset.checked_sub(offsets.end).is_some_and(|gap_bytes| gap_bytes <= MAX_GAP_BYTES)
            && next.get_offsets().end - offsets.start <= TRANSFER_BYTES as u64
        {
            (offsets.end, count) = (next.get_offsets().end, count + 1);
        }
        spans.push((offsets, items.split_off(..count).expect("count is within the slice")));
    }
    spans
}

impl EntryRow {
    pub fn is_movable(&self) -> bool {
        self.blob.is_deletable && self.blob.get_stored_length() >= MIN_MOVED_BLOB_BYTES
    }
}

impl Shared {
    /// Returns a number that changes whenever a record moves.
    pub fn get_bulk_version(&self) -> u64 {
        self.use_bulk_owner(|owner| owner.state.bulk.read().version)
    }

    /// Returns the entry of each of `rows` whose blob is intact on a bulk disk.
    pub fn read_moved_entries(
        &self,
        bucket: &BucketId,
        rows: &[&EntryRow],
    ) -> Result<Vec<Option<Entry>>, StorageError> {
        self.use_bulk_owner(|owner| {
            let mut entries = vec![None; rows.len()];
            if owner.state.bulk.read().segments.is_empty() {
                return Ok(entries);
            }
            let addresses = owner.find_addresses(self.get_log_key(bucket)?, rows)?;
            let spans = list_spans(&addresses, |(_, address)| *address);
            for (offsets, items) in spans.iter().skip(1) {
                let (offset, length) = (offsets.start, (offsets.end - offsets.start) as u32);
                // The read that follows reports any error.
                let _ = owner.use_file(items[0].1.segment_id, move |file| file.prefetch_bytes(offset, length));
            }
            for (offsets, items) in spans {
                let read_bytes = |offsets| owner.use_file(items[0].1.segment_id, |file| read_cached(file, offsets));
                let result = visit_span(
                    offsets,
                    items,
                    |(_, address)| *address,
                    read_bytes,
                    |&(index, _), bytes| {
                        let row = rows[index];
                        entries[index] = bytes.and_then(|bytes| self.verify_entry(&bytes, row.location.position, row));
                        // The caller needs no entry after a missing one, and a failing disk is slow.
                        Ok(entries[index].is_some())
                    },
                );
                if !result? {
                    break;
                }
            }
            Ok(entries)
        })
    }

    /// Returns true if a file on a configured disk holds the blob of `row`, so that the journal can drop it.
    pub fn has_bulk_copy(&self, log_key: BucketKey, row: &EntryRow) -> Result<bool, StorageError> {
        if self.state.bulk.read().segments.is_empty() {
            return Ok(false);
        }
        let address = self.find_addresses(log_key, &[row])?.pop();
        Ok(address.is_some_and(|(_, address)| self.find_segment_disk(address.segment_id).is_some()))
    }

    /// Returns false if the blob of `row` is on a configured bulk disk that does not answer.
    pub fn is_bulk_disk_readable(&self, bucket: &BucketId, row: &EntryRow) -> Result<bool, StorageError> {
        let id = self.find_bulk_segment(bucket, row)?;
        Ok(self.use_bulk_owner(|owner| id.and_then(|id| owner.find_segment_disk(id)).is_none_or(BulkDisk::is_readable)))
    }

    /// Returns the ID of the segment to which the blob of `row` has moved.
    pub fn find_bulk_segment(&self, bucket: &BucketId, row: &EntryRow) -> Result<Option<u64>, StorageError> {
        let log_key = self.get_log_key(bucket)?;
        Ok(self
            .use_bulk_owner(|owner| owner.find_addresses(log_key, &[row]))?
            .pop()
            .map(|(_, address)| address.segment_id))
    }

    /// Reads `records`, which are those of segment `id` in the order of their offsets, from the disk and within its budget.
    /// Visits each with its body, or with `None` if that is damaged or unreadable.
    pub fn scan_bulk_records(
        &self,
        id: u64,
        records: &[LiveRecord],
        mut visit_record: impl FnMut(&LiveRecord, Option<&[u8]>) -> io::Result<()>,
    ) -> Result<(), StorageError> {
        let get_address =
            |record: &LiveRecord| Address { segment_id: id, offset: record.offset, length: record.location.length };
        let read_bytes = |offsets: Range<u64>| {
            let disk = self.find_segment_disk(id).ok_or(io::ErrorKind::NotFound)?;
            disk.budget.run(|| self.use_file(id, |file| read_uncached(file, offsets)))
        };
        for (offsets, items) in list_spans(records, get_address) {
            self.journal.progress.check_failure()?;
            visit_span(offsets, items, get_address, read_bytes, |record, bytes| {
                let (seed, position) = (self.journal.seed, record.location.position);
                let body = bytes.as_deref().and_then(|bytes| verify_record(bytes, seed, position, RecordKind::Entry));
                visit_record(record, body).map(|()| true)
            })?;
        }
        Ok(())
    }

    /// Returns the disk that has the file of segment `id`, or `None` if that is missing.
    pub fn find_segment_disk(&self, id: u64) -> Option<&BulkDisk> {
        let row = self.state.bulk.read().segments.get(&id).copied()?;
        self.bulk.find_disk(row.disk_id).filter(|_| !row.is_file_absent)
    }

    /// Calls `read` with the file of segment `id`. Fails if its disk does not answer in time.
    pub(super) fn use_file<T: Send + 'static>(
        &self,
        id: u64,
        read: impl FnOnce(&dyn FileReader) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        check_bulk_access()?;
        let disk = self.find_segment_disk(id).ok_or(io::ErrorKind::NotFound)?;
        let file =
            self.bulk.open_files.get_or_insert_with(&id, || disk.open_file(get_file_name(id, SEGMENT_EXTENSION)))?;
        // A descriptor that was opened during the segment's removal would keep its space in use.
        if self.find_segment_disk(id).is_none() {
            self.bulk.open_files.remove(&id);
        }
        disk.run_read(move || read(&*file))
    }

    /// Lists the index and the address of each of `rows` that has moved, by position.
    fn find_addresses(&self, log_key: BucketKey, rows: &[&EntryRow]) -> Result<Vec<(usize, Address)>, StorageError> {
        let mut indexes = Vec::from_iter((0..rows.len()).filter(|&index| rows[index].is_movable()));
        indexes.sort_by_key(|&index| rows[index].location.position);
        let mut cursor = ExtentCursor::new(&self.state, &self.tree, log_key, indexes.len());
        let mut addresses = Vec::new();
        for index in indexes {
            let found =
                cursor.find_record(rows[index].location.position).map_err(|error| self.handle_index_error(error))?;
            addresses.extend(found.map(|(segment_id, offset, length)| (index, Address { segment_id, offset, length })));
        }
        addresses.sort_by_key(|(index, _)| *index);
        Ok(addresses)
    }

    fn use_bulk_owner<T>(&self, use_owner: impl FnOnce(&Self) -> T) -> T {
        use_owner(self.bulk.owner.get().and_then(|owner| owner.upgrade()).as_deref().unwrap_or(self))
    }
}

/// Reads `offsets`, and visits each of `items` with its bytes until `visit_item` returns false. Returns false in that case.
fn visit_span<T>(
    offsets: Range<u64>,
    items: &[T],
    get_address: impl Fn(&T) -> Address,
    read_bytes: impl Fn(Range<u64>) -> io::Result<Bytes>,
    mut visit_item: impl FnMut(&T, Option<Bytes>) -> io::Result<bool>,
) -> io::Result<bool> {
    let is_timed_out = Cell::new(false);
    let try_read = |offsets| match read_bytes(offsets) {
        Err(error) if error.kind() == io::ErrorKind::TimedOut => {
            is_timed_out.set(true);
            Ok(None)
        }
        Err(error) if is_data_unreadable(&error) || is_device_error(&error) => Ok(None),
        result => result.map(Some),
    };
    let span_bytes = try_read(offsets.clone())?;
    for item in items {
        let Range { start, end } = get_address(item).get_offsets();
        let bytes = match &span_bytes {
            Some(bytes) => Some(bytes.slice((start - offsets.start) as usize..(end - offsets.start) as usize)),
            // The unreadable block may belong to another record of the span.
            None if items.len() > 1 && !is_timed_out.get() => try_read(start..end)?,
            None => None,
        };
        if !visit_item(item, bytes)? {
            return Ok(false);
        }
    }
    Ok(true)
}

fn read_cached(file: &dyn FileReader, offsets: Range<u64>) -> io::Result<Bytes> {
    let mut bytes = vec![0; (offsets.end - offsets.start) as usize];
    file.read_exact_at(&mut bytes, offsets.start).map(|()| bytes.into())
}

fn read_uncached(file: &dyn FileReader, offsets: Range<u64>) -> io::Result<Bytes> {
    match file.read_uncached(offsets.start, (offsets.end - offsets.start) as usize) {
        Err(error) if error.kind() == io::ErrorKind::Unsupported => read_cached(file, offsets),
        result => result,
    }
}
