//! Sorts a window of the journal's blobs by log, and splits it into jobs for the disks' workers.
//!
//! It touches no bulk disk for that. A job whose disk fails or hangs goes to another one.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use borsh::BorshDeserialize;
use bucketlog_proof::deletion::merge_ranges;
use bucketlog_proof::{BucketId, EntryHeader, decode, encode};
use bucketlog_protocol::StorageError;
use parking_lot::Mutex;

use super::MIN_MOVED_BLOB_BYTES;
use super::disk::BulkDisk;
use super::segment::{Extent, ExtentId, ExtentRecord, MAX_SEGMENT_RECORD_COUNT};
use super::tables::ExtentCursor;
use crate::index::IndexedEntry;
use crate::journal::frame::{HEADER_BYTES, Location, RecordKind};
use crate::journal::scan::{ScanItem, scan_journal};
use crate::journal::verify_record;
use crate::maintenance::{RETRY_INTERVAL, Signal};
use crate::progress::is_disk_full;
use crate::record::{EMPTY_ENTRY_RECORD_BYTES, MetadataRecord};
use crate::store::Shared;

const MOVED_RANGES_KEY: &str = "store/moved-ranges";
/// A window ends with the journal segment that reaches this many blobs, which take 24 bytes of memory each.
const MAX_WINDOW_RECORD_COUNT: usize = 1 << 21;
/// Bounds an extent's row to about 2.5 KB.
const MAX_EXTENT_RECORD_COUNT: usize = 256;
/// One segment's live bytes are counted exactly at this interval, which corrects what a crash or a lost record has left.
const COUNT_INTERVAL: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct Mover {
    pub signal: Signal,
    /// Held during each step. The value is the time of the last periodic count.
    step_lock: Mutex<Option<Instant>>,
    window: Mutex<Option<Window>>,
    uncounted_ids: Mutex<BTreeSet<u64>>,
}

struct Window {
    positions: Range<u64>,
    /// The unfinished jobs, each with the index of the disk that has taken it last.
    jobs: Vec<(Arc<Job>, Option<usize>)>,
}

/// The extents of one segment. Their records have their lengths in the journal.
#[derive(Default)]
pub(super) struct Job {
    extents: Vec<Extent>,
    record_count: usize,
    byte_count: u64,
}

/// The records of a window, by bucket and the start of its log.
type SortedRecords = BTreeMap<(BucketId, u64), Vec<ExtentRecord>>;

impl Mover {
    pub(super) fn request_count(&self, id: u64) {
        self.uncounted_ids.lock().insert(id);
        self.signal.request_work();
    }

    /// Returns the bytes of the planned moves.
    pub(super) fn count_pending_bytes(&self) -> u64 {
        self.window.lock().iter().flat_map(|window| &window.jobs).map(|(job, _)| job.byte_count).sum()
    }
}

impl Shared {
    pub fn run_moves(&self) {
        while self.bulk.mover.signal.wait_for_work_or(RETRY_INTERVAL) {
            let result = std::iter::repeat_with(|| self.run_move_step()).find(|step| !matches!(step, Ok(true)));
            if let Some(Err(error)) = result.filter(|_| self.journal.progress.check_failure().is_ok()) {
                tracing::warn!(%error, "cannot prepare a move to the bulk disks");
            }
        }
    }

    /// Returns false if there was nothing to do.
    pub fn run_move_step(&self) -> Result<bool, StorageError> {
        let mover = &self.bulk.mover;
        let mut count_time = mover.step_lock.lock();
        self.journal.check_active()?;
        // Each flush stores the releases that are still queued.
        self.apply_blob_releases()?;
        self.prepare_spills()?;
        if count_time.is_none() {
            let rows = Vec::from_iter(self.state.bulk.read().segments.values().copied());
            mover.uncounted_ids.lock().extend(rows.iter().filter(|row| !row.is_counted).map(|row| row.id));
        }
        let now = self.config.platform.get_monotonic_time();
        let is_count_due = now >= *count_time.get_or_insert(now) + COUNT_INTERVAL;
        let finished_window = mover.window.lock().take_if(|window| window.jobs.is_empty());
        if let Some(window) = finished_window {
            return self.add_moved_range(window.positions).map(|()| true);
        }
        if mover.window.lock().is_none()
            && let Some(segments) = self.select_window()
        {
            *mover.window.lock() = Some(self.plan_window(&segments)?);
            self.bulk.wake_workers();
            return Ok(true);
        }
        if is_count_due {
            *count_time = Some(now);
            self.request_random_count();
        }
        let Some(id) = mover.uncounted_ids.lock().pop_first() else { return self.remove_missing_segment() };
        self.list_live_records(id)?;
        self.bulk.wake_workers();
        Ok(true)
    }

    /// Lists the positions whose blobs have moved, in order. A blob there that had no row at the time stays in the journal.
    pub fn load_moved_ranges(&self) -> Vec<Range<u64>> {
        let state = self.state.global.read();
        state.summary.metadata.get(MOVED_RANGES_KEY).and_then(|value| decode(value).ok()).unwrap_or_default()
    }

    /// Runs a job on the disk with `disk_index`, if no idle disk has more free space. Returns false if it takes none.
    pub(super) fn run_move_job(&self, disk_index: usize) -> Result<bool, StorageError> {
        let Some(job) = self.take_job(disk_index) else { return Ok(false) };
        let disk = &self.bulk.disks[disk_index];
        let result = disk.run_work(|| {
            // Another disk may have left the remaining jobs to this one.
            self.bulk.wake_workers();
            self.copy_records(disk, &job)
        });
        if let Some(Window { jobs, .. }) = &mut *self.bulk.mover.window.lock() {
            jobs.retain(|(other, _)| result.is_err() || !Arc::ptr_eq(other, &job));
            jobs.iter_mut().for_each(|(_, index)| _ = index.take_if(|index| *index == disk_index));
        }
        self.bulk.mover.signal.request_work();
        self.bulk.moved_bytes.fetch_add(result?, Ordering::Relaxed);
        Ok(true)
    }

    fn take_job(&self, disk_index: usize) -> Option<Arc<Job>> {
        let disks = &self.bulk.disks;
        let available_bytes = disks[disk_index].get_writable_bytes()?;
        let is_idle = |disk: &&BulkDisk| disk.health.lock().work_time.is_none();
        if disks.iter().filter(is_idle).any(|disk| disk.get_writable_bytes() > Some(available_bytes)) {
            return None;
        }
        let mut window = self.bulk.mover.window.lock();
        let (job, index) = window.as_mut()?.jobs.iter_mut().find(|(job, index)| {
            index.is_none_or(|index| disks[index].is_stalled())
                && available_bytes >= job.byte_count.saturating_add(self.config.min_free_bytes)
        })?;
        *index = Some(disk_index);
        Some(job.clone())
    }

    /// Skips each record that is damaged, unreadable or deleted by now. The journal keeps what it has of those.
    fn copy_records(&self, disk: &BulkDisk, job: &Job) -> Result<u64, StorageError> {
        self.write_segment(disk, Vec::new(), |writer| {
            for extent in &job.extents {
                for &ExtentRecord { sequence, location } in &extent.records {
                    self.journal.progress.check_failure()?;
                    disk.report_progress();
                    let bytes = self.journal.segments.read_bytes(location).unwrap_or_default();
                    let body = verify_record(&bytes, self.journal.seed, location.position, RecordKind::Entry);
                    if let Some((_, body)) = body.and_then(parse_movable_entry) {
                        writer.append_record(extent.id, sequence, location.position, body)?;
                    }
                }
            }
            Ok(())
        })
    }

    /// Returns the positions of the adjacent journal segments to move next, if a move is due.
    fn select_window(&self) -> Option<Vec<Range<u64>>> {
        self.bulk.disks.iter().find_map(BulkDisk::get_writable_bytes)?;
        let (moved_ranges, durable_end) = (self.load_moved_ranges(), self.journal.progress.get_durable_sequence());
        // The positions, the disk and the bytes of each segment's unmoved part.
        let mut parts = Vec::new();
        for (mut positions, segment) in self.journal.segments.list_ended_segments() {
            // Compaction may have merged moved and unmoved segments.
            let first_index = moved_ranges.partition_point(|moved| moved.end <= positions.start);
            for moved in moved_ranges[first_index..].iter().take(2) {
                if moved.contains(&positions.start) {
                    positions.start = moved.end;
                } else if moved.start > positions.start {
                    positions.end = positions.end.min(moved.start);
                }
            }
            if !positions.is_empty() && positions.end <= durable_end {
                let byte_count = segment.compacted_bytes.unwrap_or(positions.end - positions.start);
                parts.push((positions, segment.disk_index, byte_count));
            }
        }
        let unmoved_bytes: u64 = parts.iter().filter(|part| part.1 == 0).map(|part| part.2).sum();
        // Writes continue during a move.
        let spare_bytes = self.get_spare_bytes(self.journal.available_bytes.load(Ordering::Relaxed));
        let is_due = unmoved_bytes > 0 && unmoved_bytes >= self.config.move_window_bytes.min(spare_bytes / 2);
        // A segment that an earlier release has put on a bulk disk moves alone, so that it is sorted in the page cache.
        let start_index = parts.iter().position(|(_, disk_index, _)| (*disk_index == 0) == is_due)?;
        let (mut window, mut byte_count) = (vec![parts[start_index].0.clone()], parts[start_index].2);
        for (positions, disk_index, part_bytes) in parts.drain(start_index + 1..).filter(|_| is_due) {
            if byte_count >= self.config.move_window_bytes
                || disk_index != 0
                || positions.start != window[window.len() - 1].end
            {
                break;
            }
            window.push(positions);
            byte_count += part_bytes;
        }
        Some(window)
    }

    fn plan_window(&self, segments: &[Range<u64>]) -> Result<Window, StorageError> {
        let (mut records, mut positions) = (SortedRecords::new(), segments[0].start..segments[0].start);
        for segment in segments {
            match self.add_movable_records(segment.clone(), &mut records) {
                Err(StorageError::Io(error))
                    if !is_disk_full(&error) && self.journal.progress.check_failure().is_ok() =>
                {
                    tracing::error!(%error, ?segment, "some blobs stay in the journal, because it cannot be read");
                }
                result => result?,
            }
            positions.end = segment.end;
            if records.values().map(Vec::len).sum::<usize>() >= MAX_WINDOW_RECORD_COUNT {
                break;
            }
        }
        let mut jobs = Vec::<Job>::new();
        for ((bucket, log_start), records) in records {
            let log_key = self.hasher.hash_bucket(&bucket).to_log_key(log_start);
            let mut cursor = ExtentCursor::new(&self.state, &self.tree, log_key, 1);
            // The end of the log's next extent, which exists if a restart has interrupted this window.
            let mut previous_boundary = None;
            for record in records {
                let Location { position, length } = record.location;
                let next = cursor.seek_extent(position).map_err(|error| self.handle_index_error(error))?;
                if next.is_some_and(|(_, row)| row.records.first().is_some_and(|first| first.position <= position)) {
                    continue;
                }
                let boundary = Some(next.map(|(last_position, _)| *last_position));
                let is_full = |job: &Job| {
                    job.byte_count >= self.config.segment_bytes || job.record_count >= MAX_SEGMENT_RECORD_COUNT
                };
                if jobs.last().is_none_or(is_full) {
                    jobs.push(Job::default());
                }
                let job = jobs.last_mut().expect("a job was pushed");
                let id = ExtentId { bucket, log_start, last_position: position };
                match job.extents.last_mut() {
                    Some(extent) if previous_boundary == boundary && extent.records.len() < MAX_EXTENT_RECORD_COUNT => {
                        extent.id = id;
                        extent.records.push(record);
                    }
                    _ => job.extents.push(Extent { records: vec![record], ..Extent::new(id, 0) }),
                }
                (job.record_count, job.byte_count) = (job.record_count + 1, job.byte_count + u64::from(length));
                previous_boundary = boundary;
            }
        }
        Ok(Window { positions, jobs: jobs.into_iter().map(|job| (Arc::new(job), None)).collect() })
    }

    fn add_movable_records(&self, positions: Range<u64>, records: &mut SortedRecords) -> Result<(), StorageError> {
        let visit_item = |item: ScanItem<'_>| {
            self.journal.progress.check_failure()?;
            if let ScanItem::DamagedEntries { range, .. }
            | ScanItem::Unreadable { range, .. }
            | ScanItem::Restored { range, .. } = &item
            {
                self.report_damage(range.clone());
            }
            let ScanItem::Record { kind: RecordKind::Entry, location, body } = item else { return Ok(()) };
            let Some((header, _)) = parse_movable_entry(body) else { return Ok(()) };
            let log_start = self.get_prefix(&header.bucket)?.log_start.unwrap_or(0);
            let log_key = self.hasher.hash_bucket(&header.bucket).to_log_key(log_start);
            if let Some((sequence, IndexedEntry::Row(row))) = self.find_entry_row(log_key, &header.id())?
                && row.location.position == location.position
                && row.is_movable()
            {
                records.entry((header.bucket, log_start)).or_default().push(ExtentRecord { sequence, location });
            }
            Ok(())
        };
        scan_journal(&self.journal.segments, self.journal.seed, positions, visit_item).map(drop)
    }

    fn add_moved_range(&self, positions: Range<u64>) -> Result<(), StorageError> {
        let ranges = merge_ranges([self.load_moved_ranges(), vec![positions]].concat());
        let record: MetadataRecord = vec![(MOVED_RANGES_KEY.into(), Some(encode(&ranges)))];
        let mut state = self.state.global.write();
        self.journal.start_append()?.append_record(RecordKind::Metadata, &record);
        state.apply_metadata(record);
        self.journal_compactor.signal.request_work();
        Ok(())
    }

    fn request_random_count(&self) {
        let (start, tables) = (self.config.platform.generate_u64(), self.state.bulk.read());
        let id = tables.segments.range(start..).chain(&tables.segments).next().map(|(id, _)| *id);
        drop(tables);
        id.into_iter().for_each(|id| self.bulk.mover.request_count(id));
    }

    /// Forgets a segment without a file once all of its blobs are repaired or deleted. Returns false if there is none.
    fn remove_missing_segment(&self) -> Result<bool, StorageError> {
        let tables = self.state.bulk.read();
        let mut empty_rows = tables.segments.values().filter(|row| row.live_bytes == 0);
        let id =
            empty_rows.find(|row| row.is_file_absent || self.bulk.find_disk(row.disk_id).is_none()).map(|row| row.id);
        drop(tables);
        id.map_or(Ok(false), |id| self.remove_empty_segment(id).map(|_| true))
    }
}

/// Returns the header in the body of an `Entry` record, and that body without a signature, if its blob is worth moving.
fn parse_movable_entry(body: &[u8]) -> Option<(EntryHeader, &[u8])> {
    let (header, blob_length) = <(EntryHeader, u32)>::deserialize(&mut { body }).ok()?;
    let body = body.get(..EMPTY_ENTRY_RECORD_BYTES as usize - HEADER_BYTES + blob_length as usize)?;
    (blob_length >= MIN_MOVED_BLOB_BYTES).then_some((header, body))
}
