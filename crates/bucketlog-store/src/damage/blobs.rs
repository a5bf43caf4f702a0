//! Bulk segments that are damaged, missing, or on a disk that has failed. The index and the journal list their blobs.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use bucketlog_protocol::StorageError;

use super::{MAX_OUTAGE_DURATION, RepairStatus};
use crate::ScrubStep;
use crate::store::Shared;

const POLL_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct DamagedBlobs {
    /// By ID.
    pub segments: BTreeMap<u64, DamagedSegment>,
    /// The time at which each disk stopped answering, by the disk's ID.
    outage_times: BTreeMap<u64, Instant>,
    poll_time: Option<Instant>,
}

pub(super) struct DamagedSegment {
    pub status: RepairStatus,
    scope: Scope,
    /// True if a read or a check has failed. False if the file is only missing or its disk is down, which each start sees.
    is_reported: bool,
}

/// The records of a segment that may be missing.
#[derive(Clone, PartialEq, Eq)]
enum Scope {
    /// Any. The next check reads the whole file.
    Unknown,
    /// Those at these journal positions.
    Records(BTreeSet<u64>),
    /// All, for as long as the file is missing or its disk is down.
    File,
}

impl DamagedBlobs {
    fn add_segment(&mut self, id: u64, now: Instant) -> &mut DamagedSegment {
        let build_segment =
            || DamagedSegment { status: RepairStatus::new(now), scope: Scope::Unknown, is_reported: true };
        self.segments.entry(id).or_insert_with(build_segment)
    }

    pub fn list_reported_ids(&self) -> Vec<u64> {
        self.segments.iter().filter(|(_, segment)| segment.is_reported).map(|(&id, _)| id).collect()
    }
}

impl Shared {
    /// Requests a check of segment `id`. Returns false if one is already pending.
    pub(super) fn add_damaged_segment(&self, id: u64) -> bool {
        let mut blobs = self.damage.blobs.lock();
        let is_new = !blobs.segments.contains_key(&id);
        let segment = blobs.add_segment(id, self.config.platform.get_monotonic_time());
        // The last check may not have found the record that has failed now.
        if let Scope::Records(_) = segment.scope {
            segment.scope = Scope::Unknown;
        }
        is_new
    }

    /// Returns `None` if no check is due.
    pub(super) fn check_damaged_segment(&self) -> Result<Option<ScrubStep>, StorageError> {
        let (poll_time, now) = (self.damage.blobs.lock().poll_time, self.config.platform.get_monotonic_time());
        if poll_time.is_none_or(|time| now >= time + POLL_INTERVAL) {
            self.poll_disks();
        }
        let (mut blobs, now) = (self.damage.blobs.lock(), self.config.platform.get_monotonic_time());
        let Some((&id, segment)) = blobs.segments.iter_mut().find(|(_, segment)| segment.status.is_due(now)) else {
            return Ok(None);
        };
        segment.status.check_time = Some(now + segment.status.backoff.take_delay());
        let scope = segment.scope.clone();
        drop(blobs);
        self.check_segment(id, scope).map(Some)
    }

    /// Reads all live records of segment `id`, and notes its damage.
    pub(super) fn scrub_segment(&self, id: u64) -> Result<ScrubStep, StorageError> {
        let is_known = self.damage.blobs.lock().segments.get(&id).is_some_and(|segment| segment.scope == Scope::File);
        let step = if is_known { ScrubStep::default() } else { self.check_segment(id, Scope::Unknown)? };
        self.save_pending_checks().map(|()| step)
    }

    fn check_segment(&self, id: u64, scope: Scope) -> Result<ScrubStep, StorageError> {
        let mut step = ScrubStep { is_disk_lost: scope == Scope::File, ..Default::default() };
        let now = self.config.platform.get_monotonic_time();
        if let Some(disk) = self.find_segment_disk(id).filter(|_| scope != Scope::File)
            && (disk.is_stalled() || !disk.is_readable())
        {
            // The outage may end before anything needs a repair.
            disk.get_id().into_iter().for_each(|id| _ = self.damage.blobs.lock().outage_times.entry(id).or_insert(now));
            return Ok(step);
        }
        let result = self.list_missing_records(id, &scope, &mut step);
        let positions = match result {
            Err(StorageError::Io(error)) if self.journal.progress.check_failure().is_ok() => {
                tracing::error!(%error, id = format!("{id:016x}"), "cannot check a bulk segment");
                return Ok(step);
            }
            result => result?,
        };
        let mut blobs = self.damage.blobs.lock();
        if positions.is_empty() && scope != Scope::File {
            blobs.segments.remove(&id);
            return Ok(step);
        }
        let segment = blobs.add_segment(id, now);
        if scope != Scope::File && !std::mem::replace(&mut segment.status.is_confirmed, true) {
            tracing::warn!(id = format!("{id:016x}"), missing_count = positions.len(), "a bulk segment is damaged");
            self.damaged_entry_count.fetch_add(positions.len() as u64, Ordering::Relaxed);
        }
        segment.status.missing_bytes = step.missing_bytes;
        match scope {
            Scope::File if positions.is_empty() => segment.status.check_time = None,
            Scope::File => (),
            _ => segment.scope = Scope::Records(positions),
        }
        Ok(step)
    }

    /// Adds the missing entries of segment `id` to `step`, and returns their journal positions.
    fn list_missing_records(
        &self,
        id: u64,
        scope: &Scope,
        step: &mut ScrubStep,
    ) -> Result<BTreeSet<u64>, StorageError> {
        let mut records = self.list_live_records(id)?;
        records.retain(|record| match scope {
            Scope::Records(positions) => record.has_row && positions.contains(&record.location.position),
            _ => record.has_row,
        });
        if *scope != Scope::File {
            let mut damaged_records = Vec::new();
            self.scan_bulk_records(id, &records, |record, body| {
                step.byte_count += u64::from(record.location.length);
                damaged_records.extend(body.is_none().then_some(*record));
                Ok(())
            })?;
            // Compaction may have replaced the file during the scan.
            let is_replaced = !self.state.bulk.read().segments.contains_key(&id);
            records = if is_replaced { Vec::new() } else { damaged_records };
        }
        step.damaged.extend(records.iter().map(|record| (record.extent.bucket, record.sequence)));
        step.missing_bytes = records.iter().map(|record| u64::from(record.location.length)).sum();
        Ok(records.iter().map(|record| record.location.position).collect())
    }

    /// Adds the segments whose files are missing or whose disks are down, and removes those that have returned.
    pub(super) fn poll_disks(&self) {
        let (mut blobs, now) = (self.damage.blobs.lock(), self.config.platform.get_monotonic_time());
        blobs.poll_time = Some(now);
        let mut outage_times = blobs.outage_times.clone();
        drop(blobs);
        for (disk, id) in self.bulk.disks.iter().filter_map(|disk| Some((disk, disk.get_id()?))) {
            let is_suspect = outage_times.contains_key(&id) || disk.get_failure().is_some();
            match disk.is_stalled() || (is_suspect && !disk.is_readable()) {
                true => _ = outage_times.entry(id).or_insert(now),
                false => _ = outage_times.remove(&id),
            }
        }
        let is_down = |disk_id| outage_times.get(&disk_id).is_some_and(|time| now >= *time + MAX_OUTAGE_DURATION);
        let tables = self.state.bulk.read();
        let missing_rows = tables.segments.values().filter(|row| {
            row.live_bytes > 0
                && (row.is_file_absent || is_down(row.disk_id) || self.bulk.find_disk(row.disk_id).is_none())
        });
        let missing_bytes = BTreeMap::from_iter(missing_rows.map(|row| (row.id, row.live_bytes)));
        let live_ids = BTreeSet::from_iter(tables.segments.values().filter(|row| row.live_bytes > 0).map(|row| row.id));
        drop(tables);
        let suspect_ids = std::mem::take(&mut *self.bulk.suspect_segments.lock());
        let mut blobs = self.damage.blobs.lock();
        let is_returned =
            |id: &u64, segment: &mut DamagedSegment| segment.scope == Scope::File && !missing_bytes.contains_key(id);
        let returned = Vec::from_iter(blobs.segments.extract_if(.., is_returned));
        // A file that was damaged before its outage still is.
        let damaged = returned.into_iter().filter(|(id, segment)| segment.is_reported && live_ids.contains(id));
        damaged.map(|(id, _)| id).chain(suspect_ids).for_each(|id| _ = blobs.add_segment(id, now));
        for (id, byte_count) in missing_bytes {
            let is_reported = blobs.segments.contains_key(&id);
            let segment = blobs.add_segment(id, now);
            if segment.scope != Scope::File {
                *segment = DamagedSegment { status: RepairStatus::new(now), scope: Scope::File, is_reported };
            }
            segment.status.missing_bytes = segment.status.check_time.map_or(0, |_| byte_count);
        }
        blobs.outage_times = outage_times;
    }
}
