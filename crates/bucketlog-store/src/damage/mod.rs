//! The parts of the disks that are known to be damaged, from their discovery until they are repaired.
//!
//! A read, the [`scrub`] or a start reports a part. It is then checked until no entry in it is missing, and each check lists
//! the entries that peers must supply. The [`pending`] checks are stored, and continue after a restart. See
//! `journal/footers.md`.

mod blobs;
pub(crate) mod check;
mod journal;
mod listings;
mod pending;
pub(crate) mod scrub;
mod votes;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::{Duration, Instant};

use bucketlog_proof::BucketId;
use bucketlog_protocol::StorageError;
use bucketlog_protocol::backoff::Backoff;
use parking_lot::Mutex;

use self::blobs::DamagedBlobs;
use self::check::IntactEntries;
use self::journal::DamagedRange;
use crate::index::EntryRow;
use crate::store::Shared;
use crate::{ScrubStep, Store};

/// A disk is repaired once it has answered no read for this long. That precedes the deadline of a challenge.
const MAX_OUTAGE_DURATION: Duration = Duration::from_secs(10);
const CHECK_BACKOFF: Backoff = Backoff::new(Duration::from_secs(1), Duration::from_mins(5));

#[derive(Default)]
pub(crate) struct Damage {
    /// By start position in the journal. They do not overlap.
    ranges: Mutex<BTreeMap<u64, DamagedRange>>,
    blobs: Mutex<DamagedBlobs>,
    /// The bucket and the position of each vote whose staged entries a check has failed to read.
    votes: Mutex<BTreeSet<(BucketId, u64)>>,
    /// The positions that the full check has yet to read.
    unchecked_positions: Mutex<Range<u64>>,
    /// Held from reading the pending checks until they are journaled.
    save_lock: Mutex<()>,
    /// Held during each check of the journal, and while compaction replaces a file.
    pub check_lock: Mutex<()>,
    /// For the scrub, and for the footers.
    intact_entries: [Mutex<IntactEntries>; 2],
}

#[derive(Clone)]
struct RepairStatus {
    first_time: Instant,
    /// `None` once no entry is missing.
    check_time: Option<Instant>,
    backoff: Backoff,
    missing_bytes: u64,
    /// False until a check has found damage.
    is_confirmed: bool,
}

impl RepairStatus {
    fn new(now: Instant) -> Self {
        Self { first_time: now, check_time: Some(now), backoff: CHECK_BACKOFF, missing_bytes: 0, is_confirmed: false }
    }

    fn is_due(&self, now: Instant) -> bool {
        self.check_time.is_some_and(|time| time <= now)
    }
}

/// The state of the repairs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RepairProgress {
    /// The bulk segments and the parts of the journal that wait for a check, for entries from peers or for a rewrite.
    /// An unfinished check of the whole journal counts as one.
    pub damaged_range_count: u64,
    /// Those of them that may still lack entries.
    pub incomplete_range_count: u64,
    /// The length of the entries that the last checks have found missing.
    pub missing_bytes: u64,
    /// The length of the part of the journal that a check of the whole journal has yet to read.
    pub unchecked_bytes: u64,
    /// The length of the parts of the journal that lack a footer, which must be on a bulk disk if there is one.
    pub unprotected_bytes: u64,
}

impl RepairProgress {
    fn add_status(&mut self, status: &RepairStatus) {
        self.damaged_range_count += 1;
        self.incomplete_range_count += u64::from(status.check_time.is_some());
        self.missing_bytes += status.missing_bytes;
    }
}

impl Store {
    /// Checks one damaged part of the disks, and lists its missing entries. Returns `None` if no check is due.
    ///
    /// Blocks, for good if a bulk disk hangs meanwhile. Another call then continues with the other parts.
    pub fn check_damage(&self) -> Result<Option<ScrubStep>, StorageError> {
        self.shared.journal.check_active()?;
        self.check_damaged_votes()?;
        let step = match self.check_damaged_range()? {
            None => self.shared.check_damaged_segment()?,
            step => step,
        };
        self.shared.save_pending_checks()?;
        // The full check can take hours, so known damage comes first.
        if step.is_some() { Ok(step) } else { self.continue_full_check() }
    }

    pub fn get_repair_progress(&self) -> RepairProgress {
        // The full check records its findings before it advances, so this order cannot miss them.
        let Range { start, end } = *self.shared.damage.unchecked_positions.lock();
        let mut progress = RepairProgress {
            damaged_range_count: u64::from(start < end),
            incomplete_range_count: u64::from(start < end),
            missing_bytes: 0,
            unchecked_bytes: end - start,
            unprotected_bytes: self.count_unprotected_bytes(),
        };
        self.shared.damage.ranges.lock().values().for_each(|range| progress.add_status(&range.status));
        let blobs = self.shared.damage.blobs.lock();
        // A missing file may remain in the list for records that no log has, and needs no rewrite.
        let statuses = blobs.segments.values().map(|segment| &segment.status);
        statuses.filter(|status| status.check_time.is_some()).for_each(|status| progress.add_status(status));
        progress
    }
}

impl Shared {
    /// Requests a check of the part of the disk in which a read has found the entry of `row` damaged.
    pub fn report_damaged_entry(&self, bucket: &BucketId, row: &EntryRow) -> Result<(), StorageError> {
        match self.find_bulk_segment(bucket, row)? {
            Some(id) if self.add_damaged_segment(id) => self.save_report(),
            Some(_) => (),
            None => self.report_damage(row.location.position..row.location.get_end()),
        }
        Ok(())
    }

    /// Journals the pending checks after a report of damage or a rewrite.
    fn save_report(&self) {
        // Only a store that has already stopped refuses the record.
        self.save_pending_checks().ok();
    }
}
