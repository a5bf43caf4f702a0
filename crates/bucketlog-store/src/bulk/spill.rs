//! Spills journal segments to the bulk disks while the data directory is short of space. See `journal/full-data-directory.md`.
//!
//! A spilled segment is compacted, its blobs have moved, and it is never the last one. So no save writes to a bulk disk, and a
//! start that lacks the segment sees a missing range, for which the footers stand in.

use std::sync::atomic::Ordering;

use bucketlog_protocol::StorageError;

use crate::disks::JOURNAL_NAME;
use crate::store::Shared;
use crate::usage::SegmentSize;

/// Segments spill while the spare space is below this fraction of the data directory's segments, which keeps windows large.
const SPILL_DIVISOR: u64 = 16;
/// They return while it is above this fraction. The difference keeps a segment from moving back and forth.
const RETURN_DIVISOR: u64 = 8;
/// Without spare space, the last segment ends at this fraction of the free space, because it can neither move nor spill.
const LAST_SEGMENT_DIVISOR: u64 = 8;

impl Shared {
    /// Returns the part of the data directory's `available_bytes` that neither accepted entries nor the index needs.
    pub fn get_spare_bytes(&self, available_bytes: u64) -> u64 {
        let index_bytes = self.tree.get_disk_bytes() / 16 + self.state.unflushed_bytes.load(Ordering::Relaxed) as u64;
        available_bytes.saturating_sub(self.config.min_free_bytes.saturating_add(index_bytes))
    }

    /// Returns the part of `spare_bytes` that segments of the bulk disks may take, if the journal has `sizes`.
    pub fn get_returnable_bytes(&self, sizes: &[SegmentSize], spare_bytes: u64) -> u64 {
        spare_bytes.saturating_sub(self.count_unspilled_bytes(sizes) / RETURN_DIVISOR) / 2
    }

    /// Returns the first of `sizes` that must go to a bulk disk and that `is_moved` accepts, with the index of that disk.
    pub fn select_spill<'a>(
        &self,
        sizes: &'a [SegmentSize],
        spare_bytes: u64,
        is_moved: impl Fn(&SegmentSize) -> bool,
    ) -> Option<(&'a SegmentSize, usize)> {
        self.bulk.disks.first()?;
        let is_short = spare_bytes <= self.count_unspilled_bytes(sizes) / SPILL_DIVISOR;
        let is_leaving = |size: &&SegmentSize| match self.journal.segments.get_disk_index(size.0.start) {
            Some(0) | None => is_short,
            Some(disk_index) => self.bulk.disks[disk_index - 1].health.lock().is_draining,
        };
        let size = sizes.iter().filter(is_leaving).find(|size| is_moved(size))?;
        Some((size, self.select_spill_disk(size)?))
    }

    /// Returns the index of a disk with room for the segment of `size`, after creating its journal directory.
    ///
    /// It prefers the disk of the previous segment, so that the other disks can hold the footers of both.
    pub fn select_spill_disk(&self, (positions, file_bytes): &SegmentSize) -> Option<usize> {
        let segments = &self.journal.segments;
        let previous_start = positions.start.checked_sub(1).and_then(|position| segments.find_start(position));
        let previous_index = previous_start.and_then(|start| segments.get_disk_index(start));
        // A missing segment has the length of its positions.
        let min_bytes = self.config.segment_bytes.min(*file_bytes).saturating_add(self.config.min_free_bytes);
        let (_, _, disk_index) = (1..)
            .zip(&self.bulk.disks)
            .filter_map(|(index, disk)| Some((Some(index) == previous_index, disk.get_writable_bytes()?, index)))
            .filter(|(_, available_bytes, _)| *available_bytes >= min_bytes)
            .max()?;
        let disk = &segments.disks()[disk_index];
        let result = disk.root.open_or_create_directory(JOURNAL_NAME).and_then(|_| disk.find_journal());
        result.inspect_err(|error| self.bulk.disks[disk_index - 1].record_failure(error)).ok()?.map(|_| disk_index)
    }

    /// Tells the journal whether a bulk disk has room, and ends the last segment if it takes too much of the free space.
    pub(super) fn prepare_spills(&self) -> Result<(), StorageError> {
        let (journal, config) = (&self.journal, &self.config);
        let min_bytes = Some(config.min_free_bytes.saturating_mul(2));
        let has_bulk_space = self.bulk.disks.iter().any(|disk| disk.get_writable_bytes() >= min_bytes);
        journal.has_bulk_space.store(has_bulk_space, Ordering::Relaxed);
        let (available_bytes, end) = (journal.available_bytes.load(Ordering::Relaxed), journal.get_end());
        let last_bytes = end - journal.segments.find_start(end).unwrap_or(end);
        let max_bytes = (available_bytes / LAST_SEGMENT_DIVISOR).max(config.get_reserved_bytes() / 4).max(1 << 16);
        match has_bulk_space && self.get_spare_bytes(available_bytes) == 0 && last_bytes > max_bytes {
            true => journal.end_segment(),
            false => Ok(()),
        }
    }

    fn count_unspilled_bytes(&self, sizes: &[SegmentSize]) -> u64 {
        let is_unspilled = |size: &&SegmentSize| self.journal.segments.get_disk_index(size.0.start) == Some(0);
        sizes.iter().filter(is_unspilled).map(|size| size.1).sum()
    }
}
