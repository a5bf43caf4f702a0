//! The parts of the disks that are known to be damaged, from their discovery until they are repaired.
//!
//! A read, the [`scrub`] or a start reports a part. It is then checked until no entry in it is missing, and each check lists
//! the entries that peers must supply. Nothing here is stored: a missing file is seen at each start, and other damage at each
//! pass of the scrub. See `journal/footers.md`.

mod blobs;
pub(crate) mod check;
mod journal;
pub(crate) mod scrub;

use std::collections::BTreeMap;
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
    pub damaged_range_count: u64,
    /// Those of them that may still lack entries.
    pub incomplete_range_count: u64,
    /// The length of the entries that the last checks have found missing.
    pub missing_bytes: u64,
    /// The length of the part of the journal that has no footer yet.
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
        match self.check_damaged_range()? {
            None => self.shared.check_damaged_segment(),
            step => Ok(step),
        }
    }

    pub fn get_repair_progress(&self) -> RepairProgress {
        let mut progress = RepairProgress { unprotected_bytes: self.count_unprotected_bytes(), ..Default::default() };
        self.shared.damage.ranges.lock().values().for_each(|range| progress.add_status(&range.status));
        self.shared.damage.blobs.lock().segments.values().for_each(|segment| progress.add_status(&segment.status));
        progress
    }
}

impl Shared {
    /// Requests a check of the part of the disk in which a read has found the entry of `row` damaged.
    pub fn report_damaged_entry(&self, bucket: &BucketId, row: &EntryRow) -> Result<(), StorageError> {
        match self.find_bulk_segment(bucket, row)? {
            Some(id) => self.report_damaged_segment(id),
            None => self.report_damage(row.location.position..row.location.get_end()),
        }
        Ok(())
    }
}
