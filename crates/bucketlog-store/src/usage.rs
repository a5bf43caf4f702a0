//! Estimates how much of each journal segment is still needed, and selects the segment to compact.

use std::collections::BTreeMap;
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::StoreConfig;
use crate::index::{BucketKey, EntryRow, IndexedEntry};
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
    segments: BTreeMap<u64, SegmentUsage>,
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
    needed_bytes: u64,
    /// The bytes of blobs and logs that were deleted since the segment was last compacted.
    deleted_bytes: u64,
    /// The bytes of packs' checkpoints that expire, and the time of the latest such pack.
    expiring_bytes: u64,
    pack_unix_seconds: u64,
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
    pub fn copy_segments(&mut self, start: u64, expired_unix_seconds: u64, copy: &mut Self) -> Option<u64> {
        let mut segments = self.segments.range_mut(start..);
        for (&start, usage) in segments.by_ref().take(COPY_STEP_COUNT) {
            if usage.pack_unix_seconds <= expired_unix_seconds {
                usage.needed_bytes = usage.needed_bytes.saturating_sub(usage.expiring_bytes);
                usage.deleted_bytes += std::mem::take(&mut usage.expiring_bytes);
            }
            copy.segments.insert(start, *usage);
        }
        segments.next().map(|(&start, _)| start)
    }

    /// Returns about the length of the segment with `size` after its compaction.
    pub fn count_needed_bytes(&self, size: &SegmentSize) -> u64 {
        self.get_usage(&size.0).needed_bytes.min(size.1)
    }

    /// Returns true if a fifth of the segment with `size` is deleted or moved data.
    pub fn has_deleted_share(&self, size: &SegmentSize) -> bool {
        5 * self.get_usage(&size.0).deleted_bytes.min(size.1 - self.count_needed_bytes(size)) >= size.1.max(1)
    }

    /// Returns the sum over the segments at `positions`. A restart can bring back segments that have been merged.
    pub fn get_usage(&self, positions: &Range<u64>) -> SegmentUsage {
        self.segments.range(positions.clone()).fold(SegmentUsage::default(), |sum, (_, usage)| SegmentUsage {
            needed_bytes: sum.needed_bytes + usage.needed_bytes,
            deleted_bytes: sum.deleted_bytes + usage.deleted_bytes,
            expiring_bytes: sum.expiring_bytes + usage.expiring_bytes,
            pack_unix_seconds: sum.pack_unix_seconds.max(usage.pack_unix_seconds),
        })
    }

    /// Records that the segments at `positions` are one of `file_bytes`, after a compaction that began at `earlier` usage.
    pub fn record_compaction(&mut self, positions: Range<u64>, earlier: SegmentUsage, file_bytes: u64) {
        let merged = self.get_usage(&positions);
        self.segments.extract_if(positions.clone(), |_, _| true).count();
        let usage = self.segments.entry(positions.start).or_insert(merged);
        usage.deleted_bytes = usage.deleted_bytes.saturating_sub(earlier.deleted_bytes);
        usage.needed_bytes = file_bytes.saturating_sub(usage.deleted_bytes);
    }

    /// Returns the positions of the segment to compact, if compaction is due.
    ///
    /// It is due while a fifth of the journal is deleted data, or half of it is garbage of any kind. The selected
    /// segment then has at least that share, so compaction writes at most 4 bytes for each byte that it frees.
    /// The configured minimum of deleted bytes only delays the start, so it does not apply if `is_running`.
    pub fn select_segment(&self, config: &StoreConfig, sizes: &[SegmentSize], is_running: bool) -> Option<Range<u64>> {
        let count_garbage = |size: &SegmentSize| size.1.saturating_sub(self.get_usage(&size.0).needed_bytes);
        let count_deleted = |size: &SegmentSize| self.get_usage(&size.0).deleted_bytes.min(count_garbage(size));
        let select_by = |count_bytes: &dyn Fn(&SegmentSize) -> u64, divisor: u64, min_bytes: u64, is_started: bool| {
            let byte_count: u64 = sizes.iter().map(count_bytes).sum();
            if (byte_count < min_bytes && !is_started) || divisor * byte_count < sizes.iter().map(|size| size.1).sum() {
                return None;
            }
            let has_share = |size: &&SegmentSize| divisor * count_bytes(size) >= size.1.max(1);
            let (current, ended) = sizes.split_last()?;
            let best = ended.iter().filter(has_share).max_by_key(|size| 1024 * count_garbage(size) / size.1);
            // Ending the current segment early makes a small file, so it is the last choice.
            best.or(Some(current).filter(|size| has_share(size) && count_bytes(size) >= min_bytes))
        };
        let size = select_by(&count_deleted, 5, config.min_deleted_bytes, is_running)
            .or_else(|| select_by(&count_garbage, 2, config.min_garbage_bytes, false))?;
        Some(size.0.clone())
    }

    /// Like [`Self::select_segment`], but while new entries are refused for lack of space. Any segment of which a twentieth
    /// is garbage then qualifies, if the rest of it fits into `available_bytes`.
    pub fn select_segment_of_full_disk(
        &self,
        config: &StoreConfig,
        sizes: &[SegmentSize],
        available_bytes: u64,
    ) -> Option<Range<u64>> {
        let count_garbage = |size: &SegmentSize| size.1.saturating_sub(self.get_usage(&size.0).needed_bytes);
        let is_selectable = |size: &&SegmentSize| {
            count_garbage(size) >= config.min_deleted_bytes.max(size.1 / 20).max(1)
                && size.1 - count_garbage(size) <= available_bytes / 8 * 7
        };
        sizes
            .iter()
            .filter(is_selectable)
            .max_by_key(|size| 1024 * count_garbage(size) / size.1)
            .map(|size| size.0.clone())
    }

    fn get_usage_mut(&mut self, segments: &Segments, position: u64) -> &mut SegmentUsage {
        self.segments.entry(segments.find_start(position).unwrap_or(0)).or_default()
    }
}
