//! The damaged parts of the journal. Once no entry is missing in one, compaction rewrites it with the records of its footer.

use std::collections::BTreeMap;
use std::io::ErrorKind::NotFound;
use std::ops::Range;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use bucketlog_proof::deletion::merge_ranges;
use bucketlog_protocol::StorageError;

use super::check::{JournalCheck, contains_range};
use super::listings::ListingDistances;
use super::{MAX_OUTAGE_DURATION, RepairStatus};
use crate::footers::writer::FooterBuilder;
use crate::store::Shared;
use crate::usage::SegmentSize;
use crate::{ScrubStep, Store};

/// How long a sector must stay unreadable before a rewrite gives up its checkpoints' signatures.
const MIN_UNREADABLE_DURATION: Duration = Duration::from_mins(1);
/// The most bytes that one check reads.
pub(super) const MAX_CHECKED_BYTES: u64 = 64 << 20;

type DamagedRanges = BTreeMap<u64, DamagedRange>;

pub(super) struct DamagedRange {
    pub end: u64,
    pub status: RepairStatus,
    /// The parts that the last check has failed to read. A rewrite may give up no other bytes.
    failed_ranges: Vec<Range<u64>>,
    /// The time since which the checks have failed only at `failed_ranges`.
    failure_time: Instant,
}

impl DamagedRange {
    fn new(end: u64, now: Instant) -> Self {
        Self { end, status: RepairStatus::new(now), failed_ranges: Vec::new(), failure_time: now }
    }
}

impl Store {
    /// Returns `None` if no check is due.
    pub(super) fn check_damaged_range(&self) -> Result<Option<ScrubStep>, StorageError> {
        let shared = &*self.shared;
        let positions = std::mem::take(&mut *shared.journal.segments.footers.damaged_positions.lock());
        positions.into_iter().for_each(|position| shared.report_damage(position..position + 1));
        let now = shared.config.platform.get_monotonic_time();
        let is_due = |range: &DamagedRange| range.status.is_due(now);
        let due =
            shared.damage.ranges.lock().iter().find(|(_, range)| is_due(range)).map(|(start, range)| *start..range.end);
        let Some(positions) = due else { return Ok(None) };
        let check = self.check_and_record(positions.clone(), MAX_CHECKED_BYTES, true, None)?;
        // Only this caller repairs what it finds, so a check by the scrub delays no later one.
        let now = shared.config.platform.get_monotonic_time();
        let mut is_recent = false;
        for (_, DamagedRange { status, .. }) in shared.damage.ranges.lock().range_mut(positions.start..check.end) {
            is_recent |= now - status.first_time < MAX_OUTAGE_DURATION;
            status.check_time = status.check_time.map(|_| now + status.backoff.take_delay());
        }
        let is_outage =
            check.has_read_errors && is_recent && !shared.journal.segments.is_disk_readable(positions.start);
        Ok(Some(if is_outage { ScrubStep::default() } else { check.step }))
    }

    /// Runs [`Shared::check_journal`] within the disk's budget, and notes the damage that it finds.
    pub(crate) fn check_and_record(
        &self,
        mut positions: Range<u64>,
        max_bytes: u64,
        mut finds_dropped_blobs: bool,
        builder: Option<&mut FooterBuilder>,
    ) -> Result<JournalCheck, StorageError> {
        let (shared, compactor) = (&*self.shared, &self.shared.journal_compactor);
        compactor.budget.wait_for_turn();
        // It keeps the segments unchanged, and makes `close` wait.
        let _check_lock = shared.damage.check_lock.lock();
        shared.journal.check_active()?;
        // Only a check that locates every entry may end a repair.
        match list_overlapping(&shared.damage.ranges.lock(), positions.clone()).next() {
            Some((start, _)) if start > positions.start && !finds_dropped_blobs => positions.end = start,
            first => finds_dropped_blobs |= first.is_some(),
        }
        let start_time = shared.config.platform.get_monotonic_time();
        let mut check = shared.check_journal(positions.clone(), max_bytes, finds_dropped_blobs, builder)?;
        compactor.budget.charge_since(start_time);
        // Entries that remain in the list keep their range incomplete.
        if shared.journal.has_reserved_space.load(Ordering::Relaxed) {
            for (sequence, entry) in std::mem::take(&mut check.readable_entries) {
                self.repair_entry(&entry.header.bucket, sequence, &entry)?;
            }
        }
        self.add_damaged_votes(&check.failed_ranges)?;
        shared.record_check(positions.start, &check);
        shared.save_pending_checks().map(|()| check)
    }
}

impl Shared {
    /// Requests a check of the records at `positions`, which start with a record, and of the updates that list them.
    pub fn report_damage(&self, positions: Range<u64>) {
        // The damage may begin in an earlier record.
        let start =
            self.journal.segments.footers.find_file(positions.start).map_or(positions.start, |file| file.name.start);
        let end = self.find_record_end(self.load_listing_distances().get_listing_end(&positions));
        let is_new = self.request_checks(&mut self.damage.ranges.lock(), start..end);
        if is_new {
            self.save_report();
        }
    }

    /// Like [`Self::report_damage`], but also repeats the checks that are complete, which may not have failed at `positions`.
    pub fn report_unrepaired_damage(&self, positions: Range<u64>) {
        let end = self.find_record_end(self.load_listing_distances().get_listing_end(&positions));
        self.repeat_checks(&mut self.damage.ranges.lock(), positions.start..end);
        self.report_damage(positions);
    }

    /// Requests the checks of `positions`, whose start may be within a record.
    pub(super) fn resume_checks(&self, positions: Range<u64>) {
        // Before a restart, a check may have ended within damaged bytes that have returned since.
        let segments = &self.journal.segments;
        let footer_start = segments.footers.find_file(positions.start).map(|file| file.name.start);
        let start = footer_start.max(segments.find_start(positions.start)).unwrap_or(0);
        self.request_checks(&mut self.damage.ranges.lock(), start..positions.end);
    }

    /// Call it without the lock of the damaged ranges.
    fn load_listing_distances(&self) -> ListingDistances {
        self.state.global.read().summary.load_listing_distances()
    }

    /// Returns a position from `min_end` on at which a check can end.
    fn find_record_end(&self, min_end: u64) -> u64 {
        let segments = &self.journal.segments;
        // A range ends between two records, as a footer and a segment do.
        let end =
            segments.footers.find_file(min_end).map(|file| file.name.end).or_else(|| segments.find_next_start(min_end));
        end.unwrap_or(u64::MAX)
    }

    /// Adds the durable parts of `positions` that `ranges` lack. Returns false if there is none.
    fn request_checks(&self, ranges: &mut DamagedRanges, Range { mut start, end }: Range<u64>) -> bool {
        let (end, now) =
            (end.min(self.journal.progress.get_durable_sequence()), self.config.platform.get_monotonic_time());
        let previous_count = ranges.len();
        while start < end {
            start = match ranges.range(..=start).next_back().filter(|(_, range)| range.end > start) {
                Some((_, range)) => range.end,
                None => {
                    let end = ranges.range(start..end).next().map_or(end, |(&next_start, _)| next_start);
                    ranges.insert(start, DamagedRange::new(end, now));
                    end
                }
            };
        }
        ranges.len() > previous_count
    }

    /// Makes each complete one of `ranges` that overlaps `positions` due.
    fn repeat_checks(&self, ranges: &mut DamagedRanges, positions: Range<u64>) {
        let now = self.config.platform.get_monotonic_time();
        let overlapping = ranges.range_mut(..positions.end).rev().take_while(|(_, range)| range.end > positions.start);
        overlapping.for_each(|(_, range)| _ = range.status.check_time.get_or_insert(now));
    }

    /// Replaces what is known about the journal from `start` to the end of `check`.
    fn record_check(&self, start: u64, check: &JournalCheck) {
        let distances = self.load_listing_distances();
        let (mut ranges, now) = (self.damage.ranges.lock(), self.config.platform.get_monotonic_time());
        let previous = remove_ranges(&mut ranges, start..check.end);
        if let Some(damaged) = check.damaged_positions.clone() {
            let mut status = previous.first().map_or_else(|| RepairStatus::new(now), |range| range.status.clone());
            let is_new = !std::mem::replace(&mut status.is_confirmed, true);
            let failed_ranges = clip_ranges(&check.failed_ranges, start..check.end);
            let known_ranges = merge_ranges(previous.iter().flat_map(|range| range.failed_ranges.clone()));
            let has_new_failure = failed_ranges.iter().any(|failed| !contains_range(&known_ranges, failed));
            let failure_times =
                previous.iter().filter(|range| !range.failed_ranges.is_empty()).map(|range| range.failure_time);
            let failure_time = failure_times.max().filter(|_| !has_new_failure).unwrap_or(now);
            status.missing_bytes = check.step.missing_bytes;
            let may_be_outage = check.has_read_errors && now - failure_time < MIN_UNREADABLE_DURATION;
            let is_complete = check.step.damaged.is_empty()
                && check.readable_entries.is_empty()
                && !may_be_outage
                && check.unreadable_start.is_none();
            status.check_time = (!is_complete).then(|| status.check_time.unwrap_or(now));
            // A read can fail exactly at `check.end`, and `request_checks` cannot advance past an empty range.
            let damage_start = damaged.start.max(start);
            if damage_start < check.end && (!is_complete || check.needs_rewrite) {
                ranges.insert(damage_start, DamagedRange { end: check.end, status, failed_ranges, failure_time });
            }
            if is_new {
                tracing::warn!(positions = ?damaged, missing_count = check.step.damaged.len(), "the journal is damaged");
            }
            let listing_end = distances.get_listing_end(&damaged);
            if (is_new || has_new_failure) && check.end < listing_end {
                let later_positions = check.end..self.find_record_end(listing_end);
                if has_new_failure {
                    self.repeat_checks(&mut ranges, later_positions.clone());
                }
                self.request_checks(&mut ranges, later_positions);
            }
        }
        if !previous.is_empty() || check.needs_rewrite {
            self.journal_compactor.signal.request_work();
        }
    }

    /// Lists the ranges that the last checks of `positions` have failed to read, in order.
    pub(super) fn list_failed_ranges(&self, positions: Range<u64>) -> Vec<Range<u64>> {
        merge_ranges(
            list_overlapping(&self.damage.ranges.lock(), positions).flat_map(|(_, range)| range.failed_ranges.clone()),
        )
    }

    /// Returns true if compaction may give up the unreadable bytes at `positions`. A check must have failed at all of them, and
    /// every entry there must have another copy since.
    pub fn is_repaired(&self, positions: &Range<u64>) -> bool {
        let (distances, ranges) = (self.load_listing_distances(), self.damage.ranges.lock());
        let failed_ranges =
            list_overlapping(&ranges, positions.clone()).flat_map(|(_, range)| range.failed_ranges.clone());
        contains_range(&merge_ranges(failed_ranges), positions) && are_checks_complete(&ranges, &distances, positions)
    }

    /// Returns the first of the segments of `sizes` whose repair lacks only the rewrite.
    pub fn find_repaired_segment<'a>(&self, sizes: &'a [SegmentSize]) -> Option<&'a SegmentSize> {
        let (distances, ranges) = (self.load_listing_distances(), self.damage.ranges.lock());
        let starts = ranges.iter().filter(|(_, range)| range.status.check_time.is_none()).map(|(&start, _)| start);
        let find_segment =
            |start| sizes.get(sizes.partition_point(|size| size.0.end <= start)).filter(|size| size.0.start <= start);
        starts.filter_map(find_segment).find(|size| are_checks_complete(&ranges, &distances, &size.0))
    }

    /// Notes that compaction has rewritten the journal at `positions`.
    pub fn handle_compaction(&self, positions: Range<u64>) {
        let is_next_missing =
            self.journal.segments.open_reader(positions.end).is_err_and(|error| error.kind() == NotFound);
        let mut ranges = self.damage.ranges.lock();
        let repaired = ranges.extract_if(positions.clone(), |_, range| range.status.check_time.is_none()).last();
        // The damage may continue in the next segment.
        match repaired.filter(|(_, range)| range.end > positions.end) {
            Some((_, range)) if is_next_missing => _ = ranges.insert(positions.end, range),
            Some((_, range)) => _ = self.request_checks(&mut ranges, positions.end..range.end),
            None => (),
        }
        drop(ranges);
        self.save_report();
        self.footer_writer.request_shrink(positions, self.journal.progress.get_durable_sequence());
    }
}

/// Lists those of `ranges` that overlap `positions`, with their starts.
fn list_overlapping(ranges: &DamagedRanges, positions: Range<u64>) -> impl Iterator<Item = (u64, &DamagedRange)> {
    let first_start = ranges.range(..=positions.start).next_back().map_or(positions.start, |(&start, _)| start);
    let candidates = ranges.range(first_start..positions.end.max(first_start)).map(|(&start, range)| (start, range));
    candidates.filter(move |(_, range)| range.end > positions.start)
}

/// Returns true if none of `ranges` that can list an entry at `positions` waits for a check.
fn are_checks_complete(ranges: &DamagedRanges, distances: &ListingDistances, positions: &Range<u64>) -> bool {
    list_overlapping(ranges, positions.start..distances.get_listing_end(positions))
        .all(|(_, range)| range.status.check_time.is_none())
}

/// Returns the parts of `ranges` within `bounds`, merged.
fn clip_ranges(ranges: &[Range<u64>], bounds: Range<u64>) -> Vec<Range<u64>> {
    merge_ranges(ranges.iter().map(|range| range.start.max(bounds.start)..range.end.min(bounds.end)))
}

/// Removes `positions` from `ranges`, and returns the ranges that they overlap.
fn remove_ranges(ranges: &mut DamagedRanges, positions: Range<u64>) -> Vec<DamagedRange> {
    let first_start = ranges.range(..=positions.start).next_back().map_or(positions.start, |(&start, _)| start);
    let overlapping =
        Vec::from_iter(ranges.extract_if(first_start..positions.end, |_, range| range.end > positions.start));
    for (start, range) in &overlapping {
        for part in [*start..positions.start, positions.end..range.end].into_iter().filter(|part| !part.is_empty()) {
            let status = RepairStatus { missing_bytes: 0, ..range.status.clone() };
            let failed_ranges = clip_ranges(&range.failed_ranges, part.clone());
            ranges.insert(part.start, DamagedRange { end: part.end, status, failed_ranges, ..*range });
        }
    }
    overlapping.into_iter().map(|(_, range)| range).collect()
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use bucketlog_proof::{NetworkId, PublicKey};

    use super::*;
    use crate::StoreConfig;

    #[test]
    fn read_error_at_the_end_of_a_checked_range_requests_the_next_check() {
        let directory = tempfile::tempdir().unwrap();
        let store = Store::open(StoreConfig::new(directory.path(), NetworkId([1; 32]), PublicKey([2; 32]))).unwrap();
        let journal_end = store.shared.journal.progress.get_durable_sequence();
        let end = journal_end / 2;
        let check = JournalCheck {
            end,
            damaged_positions: Some(end..journal_end),
            has_read_errors: true,
            unreadable_start: Some(end),
            ..JournalCheck::default()
        };
        let (sender, receiver) = mpsc::channel();
        std::thread::spawn(move || {
            store.shared.record_check(0, &check);
            let ranges = store.shared.damage.ranges.lock();
            sender.send(Vec::from_iter(ranges.iter().map(|(&start, range)| (start, range.end)))).unwrap();
        });
        assert_eq!(receiver.recv_timeout(Duration::from_secs(30)), Ok(vec![(end, journal_end)]));
    }
}
