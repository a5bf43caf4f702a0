//! Selects the journal segments to compact, from a copy of their usage.

use std::cmp::Reverse;
use std::ops::Range;

use parking_lot::RwLockWriteGuard;

use crate::StoreConfig;
use crate::journal::segments::Segment;
use crate::store::Shared;
use crate::usage::SegmentUsage;

/// The most segments of a moved window that become one file.
const MAX_MERGED_SEGMENT_COUNT: usize = 16;
/// It exceeds the tables that a compacted file adds.
const MIN_FULL_DISK_GARBAGE_BYTES: u64 = 128 << 10;

/// What one compaction does.
pub(crate) struct Selection {
    /// Those of one or more segments.
    pub positions: Range<u64>,
    /// The disk of the new file.
    pub disk_index: usize,
    /// True if the garbage must go faster than the disk's budget allows.
    pub is_urgent: bool,
    /// The free space that the new file leaves, if that is below `min_free_bytes` in the data directory.
    pub remaining_bytes: Option<u64>,
}

struct Candidate {
    positions: Range<u64>,
    segment: Segment,
    file_bytes: u64,
    /// About the length of the file after its compaction.
    needed_bytes: u64,
    /// The part of the garbage that is deleted or moved data.
    deleted_bytes: u64,
}

impl Candidate {
    fn count_garbage(&self) -> u64 {
        self.file_bytes - self.needed_bytes
    }

    fn get_garbage_share(&self) -> u64 {
        1024 * self.count_garbage() / self.file_bytes.max(1)
    }
}

impl Shared {
    /// Ignores the segments at `failed_starts`. `is_running` is true if the last selection by garbage found a segment.
    pub fn select_segments(&self, failed_starts: &[u64], is_running: &mut bool) -> Option<Selection> {
        let (config, mut candidates) = (&self.config, self.list_candidates());
        candidates.retain(|candidate| failed_starts.binary_search(&candidate.positions.start).is_err());
        let available_bytes = self.journal.read_available_bytes(0);
        let is_full = available_bytes < config.min_free_bytes;
        let sum_bytes = |get_bytes: fn(&Candidate) -> u64| candidates.iter().map(get_bytes).sum::<u64>();
        let (is_near_bound, file_bytes) = (self.is_near_disk_bound(), sum_bytes(|other| other.file_bytes));
        let is_urgent = is_full || sum_bytes(Candidate::count_garbage) > file_bytes / if is_near_bound { 6 } else { 3 };
        let sizes = Vec::from_iter(candidates.iter().map(|other| (other.positions.clone(), other.file_bytes)));
        let spare_bytes = self.get_spare_bytes(available_bytes);
        let returnable_bytes = self.get_returnable_bytes(&sizes, spare_bytes);
        if let Some(size) = self.find_repaired_segment(&sizes) {
            let candidate = candidates.iter().find(|candidate| candidate.positions == size.0)?;
            let disk_index = match candidate.needed_bytes < returnable_bytes {
                true => 0,
                false => self.select_spill_disk(size).unwrap_or(candidate.segment.disk_index),
            };
            return Some(Selection { positions: size.0.clone(), disk_index, is_urgent, remaining_bytes: None });
        }
        let moved_ranges = self.load_moved_ranges();
        let is_moved = |positions: &Range<u64>| {
            let moved_range = moved_ranges.get(moved_ranges.partition_point(|range| range.end < positions.end));
            moved_range.is_some_and(|range| range.start <= positions.start)
        };
        let is_freeable = |candidate: &Candidate| {
            let Candidate { ref positions, segment, file_bytes, needed_bytes, deleted_bytes } = *candidate;
            is_moved(positions)
                && match segment.disk_index {
                    0 if segment.compacted_bytes.is_none() => 5 * needed_bytes <= 4 * file_bytes,
                    0 => 5 * deleted_bytes >= file_bytes.max(1) && file_bytes >= config.min_deleted_bytes,
                    _ => needed_bytes < returnable_bytes,
                }
        };
        // Each record takes lookups, and one with a moved blob frees far more than a header. So a compactor that lacks time
        // keeps up with the moves, and leaves more garbage in the old segments. See `journal/compaction.md`.
        let freeable = candidates.iter().enumerate().filter(|(_, candidate)| !is_full && is_freeable(candidate));
        let get_rank = |old: &Candidate| old.segment.compacted_bytes.map(|_| Reverse(old.get_garbage_share()));
        if let Some((first_index, _)) = freeable.min_by_key(|(_, candidate)| get_rank(candidate)) {
            let Candidate { ref positions, needed_bytes: mut byte_count, .. } = candidates[first_index];
            let mut positions = positions.clone();
            for candidate in candidates[first_index + 1..].iter().take(MAX_MERGED_SEGMENT_COUNT - 1) {
                byte_count += candidate.needed_bytes;
                if candidate.positions.start != positions.end
                    || byte_count > (config.segment_bytes / 4).min(spare_bytes / 2)
                    || !is_freeable(candidate)
                {
                    break;
                }
                positions.end = candidate.positions.end;
            }
            return Some(Selection { positions, disk_index: 0, is_urgent, remaining_bytes: None });
        }
        let candidate = match is_full {
            true => select_on_full_disk(config, &candidates, available_bytes),
            false => match select_by_garbage(config, &candidates, *is_running, is_near_bound) {
                Some(best) if best.segment.disk_index == 0 && best.needed_bytes >= available_bytes => {
                    select_on_full_disk(config, &candidates, available_bytes)
                }
                best => best,
            },
        };
        *is_running = candidate.is_some();
        let Some(Candidate { positions, segment, needed_bytes, .. }) = candidate else {
            let ((positions, _), disk_index) = self.select_spill(&sizes, spare_bytes, |size| is_moved(&size.0))?;
            return Some(Selection { positions: positions.clone(), disk_index, is_urgent, remaining_bytes: None });
        };
        let remaining_bytes = Some(available_bytes.saturating_sub(*needed_bytes))
            .filter(|bytes| segment.disk_index == 0 && *bytes < config.min_free_bytes);
        // Writes may wait for such a compaction.
        let is_urgent = is_urgent || remaining_bytes.is_some();
        // A segment on a bulk disk stays there until its blobs have moved and the data directory has room.
        Some(Selection { positions: positions.clone(), disk_index: segment.disk_index, is_urgent, remaining_bytes })
    }

    /// Returns true if `data_directory` approaches twice the live bytes, as it does with small blobs.
    fn is_near_disk_bound(&self) -> bool {
        let live_bytes: u64 = self.state.stripes.iter().map(|stripe| stripe.read().summary.live_blob_bytes).sum();
        (self.journal.segments.count_bytes(self.journal.get_end()) + self.tree.get_disk_bytes()) / 3 > live_bytes / 2
    }

    /// Holds the writers' locks only for a few segments at a time.
    fn list_candidates(&self) -> Vec<Candidate> {
        let segments = self.journal.segments.list_segments(self.journal.get_end());
        let (mut usages, mut next_start) = (Vec::with_capacity(segments.len()), Some(0));
        let expired_seconds = self.get_expired_unix_seconds();
        while let Some(start) = next_start {
            let mut state = self.state.global.write();
            next_start = state.summary.usage.copy_segments(start, expired_seconds, &mut usages);
            RwLockWriteGuard::unlock_fair(state);
        }
        let mut usages = usages.iter().peekable();
        let build_candidate = |(positions, segment): (Range<u64>, Segment)| {
            // A restart can bring back the usage of segments that have been merged.
            let parts = std::iter::from_fn(|| usages.next_if(|(start, _)| *start < positions.end));
            let own_parts = parts.filter(|(start, _)| *start >= positions.start);
            let usage = own_parts.fold(SegmentUsage::default(), |sum, (_, usage)| sum.add_usage(usage));
            let file_bytes = segment.count_bytes(&positions);
            let needed_bytes = usage.needed_bytes.min(file_bytes);
            let deleted_bytes = usage.deleted_bytes.min(file_bytes - needed_bytes);
            Candidate { positions, segment, file_bytes, needed_bytes, deleted_bytes }
        };
        segments.into_iter().map(build_candidate).collect()
    }
}

/// Compaction is due while a fifth of the journal is deleted data, or half of it is garbage of any kind. The selected
/// segment then has at least that share, so compaction writes at most 4 bytes for each byte that it frees.
/// The configured minimum of deleted bytes only delays the start, so it does not apply if `is_running`.
///
/// If `is_near_bound`, a tenth of any garbage is enough, but only amid deletions. Votes and padding would otherwise keep a store
/// that only grows compacting all the time.
fn select_by_garbage<'a>(
    config: &StoreConfig,
    candidates: &'a [Candidate],
    is_running: bool,
    is_near_bound: bool,
) -> Option<&'a Candidate> {
    let file_bytes: u64 = candidates.iter().map(|candidate| candidate.file_bytes).sum();
    let select_by = |count_bytes: fn(&Candidate) -> u64, divisor: u64, min_bytes: u64, is_started: bool| {
        let byte_count: u64 = candidates.iter().map(count_bytes).sum();
        if (byte_count < min_bytes && !is_started) || divisor * byte_count < file_bytes {
            return None;
        }
        let has_share = |candidate: &&Candidate| divisor * count_bytes(candidate) >= candidate.file_bytes.max(1);
        let (current, ended) = candidates.split_last()?;
        let best = ended.iter().filter(has_share).max_by_key(|candidate| candidate.get_garbage_share());
        // Ending the current segment early makes a small file, so it is the last choice.
        best.or(Some(current).filter(|current| has_share(current) && count_bytes(current) >= min_bytes))
    };
    let deleted_bytes: u64 = candidates.iter().map(|candidate| candidate.deleted_bytes).sum();
    let is_tight = is_near_bound && deleted_bytes >= config.min_deleted_bytes.max(file_bytes / 64);
    select_by(|candidate| candidate.deleted_bytes, 5, config.min_deleted_bytes, is_running)
        .or_else(|| {
            is_tight.then(|| {
                select_by(Candidate::count_garbage, 10, config.min_garbage_bytes.min(file_bytes / 10), false)
            })?
        })
        .or_else(|| select_by(Candidate::count_garbage, 2, config.min_garbage_bytes, false))
}

/// While new entries are refused for lack of space, any segment of which a twentieth is garbage qualifies, if the rest of it
/// fits into `available_bytes`.
fn select_on_full_disk<'a>(
    config: &StoreConfig,
    candidates: &'a [Candidate],
    available_bytes: u64,
) -> Option<&'a Candidate> {
    // A small `min_free_bytes` shortens the segments, and so their garbage.
    let min_bytes = config.min_deleted_bytes.min((config.min_free_bytes / 64).max(MIN_FULL_DISK_GARBAGE_BYTES));
    let is_selectable = |candidate: &&Candidate| {
        candidate.count_garbage() >= min_bytes.max(candidate.file_bytes / 20).max(1)
            && candidate.needed_bytes <= available_bytes / 8 * 7
    };
    candidates.iter().filter(is_selectable).max_by_key(|candidate| candidate.get_garbage_share())
}
