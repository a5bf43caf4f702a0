//! Estimates how much of each journal segment is still needed, and selects the segment to compact.

use std::collections::BTreeMap;
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::StoreConfig;
use crate::journal::segments::Segments;

/// By the start of each segment. An error costs disk space or a needless compaction, but never a record.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct JournalUsage(BTreeMap<u64, SegmentUsage>);

#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct SegmentUsage {
    /// The length that the segment would have after compaction.
    needed_bytes: u64,
    /// The bytes of blobs and logs that were deleted since the segment was last compacted.
    deleted_bytes: u64,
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

    pub fn get_usage(&self, start: u64) -> SegmentUsage {
        self.0.get(&start).copied().unwrap_or_default()
    }

    /// Records that the segment at `start` has `file_bytes` after a compaction that began at `earlier` usage.
    pub fn record_compaction(&mut self, start: u64, earlier: SegmentUsage, file_bytes: u64) {
        let usage = self.0.entry(start).or_default();
        usage.deleted_bytes = usage.deleted_bytes.saturating_sub(earlier.deleted_bytes);
        usage.needed_bytes = file_bytes.saturating_sub(usage.deleted_bytes);
    }

    /// Returns the positions of the segment with the highest share of garbage, if compaction is due.
    ///
    /// It is due while a third of the journal is garbage. The selected segment then has at least that share, so
    /// compaction writes at most 2 bytes for each byte that it frees.
    pub fn select_segment(&self, config: &StoreConfig, sizes: &[(Range<u64>, u64)]) -> Option<Range<u64>> {
        let count_garbage = |(positions, file_bytes): &(Range<u64>, u64)| {
            file_bytes.saturating_sub(self.get_usage(positions.start).needed_bytes)
        };
        let count_deleted =
            |size: &(Range<u64>, u64)| self.get_usage(size.0.start).deleted_bytes.min(count_garbage(size));
        let garbage_bytes: u64 = sizes.iter().map(count_garbage).sum();
        let is_due = 3 * garbage_bytes >= sizes.iter().map(|(_, file_bytes)| file_bytes).sum()
            && (garbage_bytes >= config.min_garbage_bytes
                || sizes.iter().map(count_deleted).sum::<u64>() >= config.min_deleted_bytes);
        // Ending the current segment early makes a small file, so it is selected only for its deleted bytes.
        let is_eligible = |&(index, size): &(usize, &(Range<u64>, u64))| {
            is_due
                && 3 * count_garbage(size) >= size.1.max(1)
                && (index + 1 < sizes.len() || count_deleted(size) >= config.min_deleted_bytes)
        };
        let candidates = sizes.iter().enumerate().filter(is_eligible);
        let (_, size) =
            candidates.max_by_key(|&(index, size)| (index + 1 < sizes.len(), 1024 * count_garbage(size) / size.1))?;
        Some(size.0.clone())
    }

    fn get_usage_mut(&mut self, segments: &Segments, position: u64) -> &mut SegmentUsage {
        self.0.entry(segments.find_start(position).unwrap_or(0)).or_default()
    }
}
