//! The damaged parts of the journal. Once no entry is missing in one, compaction rewrites it with the records of its footer.

use std::collections::BTreeMap;
use std::io::ErrorKind::NotFound;
use std::ops::Range;
use std::time::Duration;

use bucketlog_protocol::StorageError;
use parking_lot::MutexGuard;

use super::check::JournalCheck;
use super::{MAX_OUTAGE_DURATION, RepairStatus};
use crate::directory::Marker;
use crate::footers::writer::FooterBuilder;
use crate::store::Shared;
use crate::usage::SegmentSize;
use crate::{ScrubStep, Store};

/// How long a sector must stay unreadable before a rewrite gives up its checkpoints' signatures.
const MIN_UNREADABLE_DURATION: Duration = Duration::from_mins(1);
/// The update that lists an entry follows it within this distance, unless its round was interrupted.
const MAX_LISTING_DISTANCE: u64 = 16 << 20;
/// The most bytes that one check reads.
const MAX_CHECKED_BYTES: u64 = 64 << 20;

pub(super) struct DamagedRange {
    end: u64,
    pub status: RepairStatus,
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
        let Some(positions) = due else {
            if shared.damage.ranges.lock().is_empty() && shared.directory.has_marker(Marker::RestoredJournal) {
                self.sync_journal()?;
                shared.directory.clear_markers(|marker| *marker == Marker::RestoredJournal)?;
            }
            return Ok(None);
        };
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
        positions: Range<u64>,
        max_bytes: u64,
        finds_dropped_blobs: bool,
        builder: Option<&mut FooterBuilder>,
    ) -> Result<JournalCheck, StorageError> {
        let (shared, compactor) = (&*self.shared, &self.shared.journal_compactor);
        compactor.budget.wait_for_turn();
        // It keeps the segments unchanged, and makes `close` wait.
        let _compaction_lock = compactor.lock.lock();
        shared.journal.check_active()?;
        let start_time = shared.config.platform.get_monotonic_time();
        let check = shared.check_journal(positions.clone(), max_bytes, finds_dropped_blobs, builder)?;
        compactor.budget.charge_since(start_time);
        for (sequence, entry) in &check.readable_entries {
            self.repair_entry(&entry.header.bucket, *sequence, entry)?;
        }
        shared.record_check(positions.start, &check);
        Ok(check)
    }
}

impl Shared {
    /// Requests a check of the records at `positions`, which start with a record, and of the updates that list them.
    pub fn report_damage(&self, positions: Range<u64>) {
        // The damage may begin in an earlier record.
        let footer = self.journal.segments.footers.find_file(positions.start);
        self.request_checks(footer.map_or(positions.start, |file| file.name.start), positions.end);
    }

    /// Requests checks of all parts of a restored journal whose blobs had not moved.
    pub fn report_unmoved_ranges(&self) {
        if self.directory.has_marker(Marker::RestoredJournal) {
            let (moved_ranges, end) = (self.load_moved_ranges(), self.journal.progress.get_durable_sequence());
            let starts = std::iter::once(0).chain(moved_ranges.iter().map(|range| range.end));
            let ranges = starts.zip(moved_ranges.iter().map(|range| range.start).chain([end]));
            ranges.filter(|(start, end)| start < end).for_each(|(start, end)| self.request_checks(start, end));
        }
    }

    /// Requests checks from the record at `start` up to the updates that can list entries before `damage_end`.
    fn request_checks(&self, mut start: u64, damage_end: u64) {
        let (segments, min_end) = (&self.journal.segments, damage_end.saturating_add(MAX_LISTING_DISTANCE));
        if start >= min_end {
            return;
        }
        // A range ends between two records, as a footer and a segment do.
        let end =
            segments.footers.find_file(min_end).map(|file| file.name.end).or_else(|| segments.find_next_start(min_end));
        let end = end.unwrap_or(u64::MAX).min(self.journal.progress.get_durable_sequence());
        let (mut ranges, now) = (self.damage.ranges.lock(), self.config.platform.get_monotonic_time());
        while start < end {
            start = match ranges.range(..=start).next_back().filter(|(_, range)| range.end > start) {
                Some((_, range)) => range.end,
                None => {
                    let end = ranges.range(start..end).next().map_or(end, |(&next_start, _)| next_start);
                    ranges.insert(start, DamagedRange { end, status: RepairStatus::new(now) });
                    end
                }
            };
        }
    }

    /// Replaces what is known about the journal from `start` to the end of `check`.
    fn record_check(&self, start: u64, check: &JournalCheck) {
        let (mut ranges, now) = (self.damage.ranges.lock(), self.config.platform.get_monotonic_time());
        let previous = remove_ranges(&mut ranges, start..check.end);
        if let Some(damaged) = check.damaged_positions.clone() {
            let mut status = previous.clone().unwrap_or_else(|| RepairStatus::new(now));
            let is_new = !std::mem::replace(&mut status.is_confirmed, true);
            status.missing_bytes = check.step.missing_bytes;
            let may_be_outage = check.has_read_errors && now - status.first_time < MIN_UNREADABLE_DURATION;
            let is_complete = check.step.damaged.is_empty() && !may_be_outage && check.unreadable_start.is_none();
            status.check_time = (!is_complete).then(|| status.check_time.unwrap_or(now));
            // A read can fail exactly at `check.end`, and `request_checks` cannot advance past an empty range.
            let damage_start = damaged.start.max(start);
            if damage_start < check.end && (!is_complete || check.needs_rewrite) {
                ranges.insert(damage_start, DamagedRange { end: check.end, status });
            }
            drop(ranges);
            if is_new {
                tracing::warn!(positions = ?damaged, missing_count = check.step.damaged.len(), "the journal is damaged");
                self.request_checks(check.end, damaged.end);
            }
        }
        if previous.is_some() || check.needs_rewrite {
            self.journal_compactor.signal.request_work();
        }
    }

    pub fn is_damaged(&self, position: u64) -> bool {
        let ranges = self.damage.ranges.lock();
        ranges
            .range(..=position)
            .next_back()
            .is_some_and(|(_, range)| range.end > position && range.status.is_confirmed)
    }

    /// Returns true if compaction may give up the unreadable bytes at `position`, because nothing needs them any more.
    pub fn is_repaired(&self, position: u64) -> bool {
        let ranges = self.damage.ranges.lock();
        let range = ranges.range(..=position).next_back().map(|(_, range)| range);
        range.is_some_and(|range| range.end > position && range.status.check_time.is_none())
    }

    /// Returns the first of the segments of `sizes` whose repair lacks only the rewrite.
    pub fn find_repaired_segment<'a>(&self, sizes: &'a [SegmentSize]) -> Option<&'a SegmentSize> {
        let ranges = self.damage.ranges.lock();
        let is_incomplete = |positions: &Range<u64>| {
            let earlier = ranges.range(..positions.end.saturating_add(MAX_LISTING_DISTANCE)).rev();
            earlier
                .take_while(|(_, range)| range.end > positions.start)
                .any(|(_, range)| range.status.check_time.is_some())
        };
        let starts = ranges.iter().filter(|(_, range)| range.status.check_time.is_none()).map(|(&start, _)| start);
        let find_segment =
            |start| sizes.get(sizes.partition_point(|size| size.0.end <= start)).filter(|size| size.0.start <= start);
        starts.filter_map(find_segment).find(|size| !is_incomplete(&size.0))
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
            Some((_, range)) => MutexGuard::unlocked(&mut ranges, || self.request_checks(positions.end, range.end)),
            None => (),
        }
        drop(ranges);
        self.footer_writer.request_shrink(positions, self.journal.progress.get_durable_sequence());
    }
}

/// Removes `positions` from `ranges`, and returns the status of the first range that they overlap.
fn remove_ranges(ranges: &mut BTreeMap<u64, DamagedRange>, positions: Range<u64>) -> Option<RepairStatus> {
    let first_start = ranges.range(..=positions.start).next_back().map_or(positions.start, |(&start, _)| start);
    let overlapping =
        Vec::from_iter(ranges.extract_if(first_start..positions.end, |_, range| range.end > positions.start));
    for (start, DamagedRange { end, status }) in &overlapping {
        for part in [*start..positions.start, positions.end..*end].into_iter().filter(|part| !part.is_empty()) {
            ranges.insert(
                part.start,
                DamagedRange { end: part.end, status: RepairStatus { missing_bytes: 0, ..status.clone() } },
            );
        }
    }
    overlapping.into_iter().next().map(|(_, range)| range.status)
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
