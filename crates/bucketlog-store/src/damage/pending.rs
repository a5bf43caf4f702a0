//! Stores the checks that are pending, so that a restart forgets no damage, and runs the check of the whole journal.
//!
//! That *full check* locates every entry. It follows each event after which any entry may be missing: a restoration, lost
//! state, a rollback, and an upgrade from a release that stored no checks. See `journal/durable-checks.md`.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_proof::deletion::merge_ranges;
use bucketlog_proof::{decode, encode};
use bucketlog_protocol::StorageError;

use super::journal::MAX_CHECKED_BYTES;
use crate::directory::Marker;
use crate::journal::frame::RecordKind;
use crate::record::MetadataRecord;
use crate::store::Shared;
use crate::{ScrubStep, Store};

const PENDING_CHECKS_KEY: &str = "store/pending-checks";
/// Each requests a full check, until that request is durable in the journal.
const FULL_CHECK_MARKERS: [Marker; 2] = [Marker::RestoredJournal, Marker::UncheckedJournal];

#[derive(Default, BorshSerialize, BorshDeserialize)]
struct PendingChecks {
    /// The positions that the full check has yet to read.
    unchecked_positions: Range<u64>,
    damaged_ranges: Vec<Range<u64>>,
    damaged_segment_ids: Vec<u64>,
}

impl Store {
    /// Runs one step of the full check. Returns `None` if none is due.
    pub(super) fn continue_full_check(&self) -> Result<Option<ScrubStep>, StorageError> {
        let shared = &*self.shared;
        let positions = shared.damage.unchecked_positions.lock().clone();
        // A listing commits the files that the journal lacks, and finds the absent ones.
        if positions.is_empty() || shared.bulk.disks.iter().any(|disk| disk.is_listing_due()) {
            return Ok(None);
        }
        let check = self.check_and_record(positions.clone(), MAX_CHECKED_BYTES, true, None)?;
        if check.end >= positions.end {
            shared.poll_disks();
        }
        let mut current_positions = shared.damage.unchecked_positions.lock();
        if *current_positions == positions {
            *current_positions = if check.end < positions.end { check.end..positions.end } else { 0..0 };
        }
        drop(current_positions);
        shared.save_pending_checks()?;
        // The check of the damaged range tells a bad sector from an outage.
        Ok(Some(if check.has_read_errors { ScrubStep::default() } else { check.step }))
    }

    /// Makes the pending checks durable, and then removes the markers that have requested them. Blocks.
    pub(crate) fn commit_pending_checks(&self) -> Result<(), StorageError> {
        self.sync_journal()?;
        Ok(self.shared.directory.clear_markers(|marker| FULL_CHECK_MARKERS.contains(marker))?)
    }
}

impl Shared {
    /// Requests the checks that were pending when the store stopped. Call it before any other request.
    pub fn load_pending_checks(&self) -> Result<(), StorageError> {
        let value = self.state.global.read().summary.metadata.get(PENDING_CHECKS_KEY).cloned();
        let stored = value.and_then(|value| decode::<PendingChecks>(&value).ok());
        let needs_full_check =
            stored.is_none() || FULL_CHECK_MARKERS.into_iter().any(|marker| self.directory.has_marker(marker));
        let PendingChecks { unchecked_positions, damaged_ranges, damaged_segment_ids } = stored.unwrap_or_default();
        let end = unchecked_positions.end.min(self.journal.progress.get_durable_sequence());
        *self.damage.unchecked_positions.lock() = unchecked_positions.start.min(end)..end;
        damaged_ranges.into_iter().for_each(|positions| self.resume_checks(positions));
        damaged_segment_ids.into_iter().for_each(|id| _ = self.add_damaged_segment(id));
        if needs_full_check { self.request_full_check() } else { Ok(()) }
    }

    /// Restarts the full check, for the records that are durable now.
    pub fn request_full_check(&self) -> Result<(), StorageError> {
        let has_entries = self.state.stripes.iter().any(|stripe| stripe.read().summary.entry_count > 0);
        let end = if has_entries { self.journal.progress.get_durable_sequence() } else { 0 };
        *self.damage.unchecked_positions.lock() = 0..end;
        self.save_pending_checks()
    }

    /// Journals the pending checks if they have changed. It does not wait for a sync.
    pub(super) fn save_pending_checks(&self) -> Result<(), StorageError> {
        let _save_lock = self.damage.save_lock.lock();
        // The full check records its findings before it advances, so this order cannot miss them.
        let unchecked_positions = self.damage.unchecked_positions.lock().clone();
        // Any later update may list the entries of a damaged vote.
        let mut damaged_ranges =
            Vec::from_iter(self.damage.votes.lock().iter().map(|&(_, position)| position..u64::MAX));
        damaged_ranges.extend(self.damage.ranges.lock().iter().map(|(&start, range)| start..range.end));
        let damaged_ranges = merge_ranges(damaged_ranges);
        let damaged_segment_ids = self.damage.blobs.lock().list_reported_ids();
        let value = encode(&PendingChecks { unchecked_positions, damaged_ranges, damaged_segment_ids });
        if self.state.global.read().summary.metadata.get(PENDING_CHECKS_KEY) != Some(&value) {
            let record: MetadataRecord = vec![(PENDING_CHECKS_KEY.into(), Some(value))];
            let mut state = self.state.global.write();
            self.journal.start_append()?.append_record(RecordKind::Metadata, &record);
            state.apply_metadata(record);
        }
        Ok(())
    }
}
