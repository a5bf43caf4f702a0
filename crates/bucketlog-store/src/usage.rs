//! Estimates how much of each journal segment is still needed.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::index::{BucketKey, EntryRow, IndexedEntry, RowMap};
use crate::journal::segments::Segments;
use crate::record::EMPTY_ENTRY_RECORD_BYTES;

/// A segment's positions, and the length of its file.
pub(crate) type SegmentSize = (Range<u64>, u64);

/// The segments whose usage is copied while the writers' lock is held.
const COPY_STEP_COUNT: usize = 256;

/// An error costs disk space or a needless compaction, but never a record.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct JournalUsage {
    /// By the start of each segment.
    pub segments: RowMap<SegmentUsage>,
    /// No blob from this position on has moved to a bulk disk.
    #[borsh(skip)]
    moved_end: u64,
    /// Those before `moved_end`. Finding their segments takes a lookup, for which no write waits.
    #[borsh(skip)]
    pub blob_releases: Vec<BlobRelease>,
}

/// A blob whose record is no longer needed.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct BlobRelease {
    pub log_key: BucketKey,
    pub position: u64,
    pub blob_bytes: u32,
    is_movable: bool,
}

impl BlobRelease {
    pub fn new(log_key: BucketKey, row: &EntryRow) -> Self {
        let (position, blob_bytes) = (row.location.position, row.blob.get_stored_length());
        Self { log_key, position, blob_bytes, is_movable: row.is_movable() }
    }
}

#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct SegmentUsage {
    /// The length that the segment would have after compaction.
    pub needed_bytes: u64,
    /// The bytes of blobs and logs that were deleted since the segment was last compacted.
    pub deleted_bytes: u64,
    /// The bytes of packs' checkpoints that expire, and the time of the latest such pack.
    expiring_bytes: u64,
    pack_unix_seconds: u64,
}

impl SegmentUsage {
    pub fn add_usage(self, other: &Self) -> Self {
        Self {
            needed_bytes: self.needed_bytes + other.needed_bytes,
            deleted_bytes: self.deleted_bytes + other.deleted_bytes,
            expiring_bytes: self.expiring_bytes + other.expiring_bytes,
            pack_unix_seconds: self.pack_unix_seconds.max(other.pack_unix_seconds),
        }
    }
}

impl JournalUsage {
    pub fn add_bytes(&mut self, segments: &Segments, position: u64, byte_count: u32) {
        self.get_usage_mut(segments, position).needed_bytes += u64::from(byte_count);
    }

    pub fn release_bytes(&mut self, segments: &Segments, position: u64, byte_count: u32) {
        let usage = self.get_usage_mut(segments, position);
        usage.needed_bytes = usage.needed_bytes.saturating_sub(byte_count.into());
        usage.deleted_bytes += u64::from(byte_count);
    }

    pub fn release_blob(&mut self, segments: &Segments, release: BlobRelease) {
        match release.is_movable && release.position < self.moved_end {
            true => self.blob_releases.push(release),
            false => self.release_bytes(segments, release.position, release.blob_bytes),
        }
    }

    pub fn extend_moved_end(&mut self, position: u64) {
        self.moved_end = self.moved_end.max(position);
    }

    /// Releases the records of consecutive entries: their own and their updates, or their packs.
    pub fn release_entries(&mut self, segments: &Segments, log_key: BucketKey, entries: &[IndexedEntry]) {
        self.release_entry_records(segments, log_key, entries);
        self.release_updates(segments, entries);
    }

    pub fn release_entry_records(&mut self, segments: &Segments, log_key: BucketKey, entries: &[IndexedEntry]) {
        entries
            .iter()
            .filter_map(IndexedEntry::as_row)
            .for_each(|row| self.release_entry_record(segments, log_key, row));
    }

    pub fn release_entry_record(&mut self, segments: &Segments, log_key: BucketKey, row: &EntryRow) {
        self.release_bytes(segments, row.location.position, EMPTY_ENTRY_RECORD_BYTES);
        self.release_blob(segments, BlobRelease::new(log_key, row));
    }

    /// Releases the updates or packs of consecutive entries.
    pub fn release_updates(&mut self, segments: &Segments, entries: &[IndexedEntry]) {
        let mut previous_location = None;
        for entry in entries {
            let location = match entry {
                IndexedEntry::Row(row) => row.update,
                IndexedEntry::Packed(location) => *location,
                IndexedEntry::Absent => continue,
            };
            if previous_location.replace(location) != Some(location) {
                self.release_bytes(segments, location.position, location.length);
            }
        }
    }

    pub fn add_expiring_bytes(&mut self, segments: &Segments, position: u64, byte_count: u64, unix_seconds: u64) {
        let usage = self.get_usage_mut(segments, position);
        usage.expiring_bytes += byte_count;
        usage.pack_unix_seconds = usage.pack_unix_seconds.max(unix_seconds);
    }

    /// Adds some segments from `start` on to `copy`, and returns the start of the next ones. It first counts the checkpoints
    /// of their packs up to `expired_unix_seconds` as deleted.
    pub fn copy_segments(
        &mut self,
        start: u64,
        expired_unix_seconds: u64,
        copy: &mut Vec<(u64, SegmentUsage)>,
    ) -> Option<u64> {
        let first_index = copy.len();
        copy.extend(self.segments.range(start..).take(COPY_STEP_COUNT).map(|(start, usage)| (start, *usage)));
        for (start, usage) in &mut copy[first_index..] {
            if usage.expiring_bytes > 0 && usage.pack_unix_seconds <= expired_unix_seconds {
                usage.needed_bytes = usage.needed_bytes.saturating_sub(usage.expiring_bytes);
                usage.deleted_bytes += std::mem::take(&mut usage.expiring_bytes);
                *self.segments.get_or_insert(*start, *usage) = *usage;
            }
        }
        copy.get(first_index + COPY_STEP_COUNT - 1).map(|(start, _)| start + 1)
    }

    /// Returns the sum over the segments at `positions`. A restart can bring back segments that have been merged.
    pub fn get_usage(&self, positions: &Range<u64>) -> SegmentUsage {
        self.segments.range(positions.clone()).fold(SegmentUsage::default(), |sum, (_, usage)| sum.add_usage(usage))
    }

    /// Records that the segments at `positions` are one of `file_bytes`, after a compaction that began at `earlier` usage.
    pub fn record_compaction(&mut self, positions: Range<u64>, earlier: SegmentUsage, file_bytes: u64) {
        let merged = self.get_usage(&positions);
        self.segments.remove_range(positions.clone());
        let usage = self.segments.get_or_insert(positions.start, merged);
        usage.deleted_bytes = usage.deleted_bytes.saturating_sub(earlier.deleted_bytes);
        usage.needed_bytes = file_bytes.saturating_sub(usage.deleted_bytes);
    }

    fn get_usage_mut(&mut self, segments: &Segments, position: u64) -> &mut SegmentUsage {
        self.segments.get_or_insert(segments.find_start(position).unwrap_or(0), SegmentUsage::default())
    }
}
