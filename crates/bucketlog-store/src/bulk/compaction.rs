//! Rewrites bulk segments without their dead records, and empties a draining disk.

use std::sync::atomic::Ordering;
use std::time::Duration;

use bucketlog_protocol::StorageError;

use super::disk::BulkDisk;
use super::liveness::LiveRecord;
use super::segment::{MAX_SEGMENT_RECORD_COUNT, SegmentWriter};
use super::tables::SegmentRow;
use crate::store::Shared;

/// How long a segment is left alone after its compaction has failed to copy a record.
const FAILURE_DELAY: Duration = Duration::from_secs(60);
const MAX_INPUT_COUNT: usize = 16;
/// The part of `min_free_bytes` that stays free while a full disk is compacted.
const FULL_DISK_RESERVE_DIVISOR: u64 = 8;

impl Shared {
    /// Removes or compacts some segments of `disk`. Returns false if nothing was due.
    pub(super) fn compact_bulk_disk(&self, disk: &BulkDisk) -> Result<bool, StorageError> {
        let (now, mut rows) = (self.config.platform.get_monotonic_time(), self.list_disk_segments(disk));
        let mut health = disk.health.lock();
        health.compaction_times.retain(|_, time| now < *time + FAILURE_DELAY);
        rows.retain(|row| !row.is_file_absent && !health.compaction_times.contains_key(&row.id));
        let (available_bytes, is_draining) = (health.available_bytes, health.is_draining);
        drop(health);
        let delay_after_error = |id, _: &StorageError| _ = disk.health.lock().compaction_times.insert(id, now);
        if let Some(row) = rows.iter().find(|row| row.live_bytes == 0) {
            let result = disk.run_work(|| self.remove_empty_segment(row.id));
            return result.inspect_err(|error| delay_after_error(row.id, error)).map(|_| true);
        }
        let is_full = available_bytes < self.config.min_free_bytes.saturating_add(self.config.segment_bytes);
        let Some(garbage_divisor) = self.get_garbage_divisor(&rows, is_draining, is_full) else { return Ok(false) };
        let Some((target, max_bytes)) = self.select_target(disk, is_draining) else { return Ok(false) };
        let has_share = |row: &SegmentRow| row.count_garbage().saturating_mul(garbage_divisor) >= row.record_bytes;
        rows.sort_by_key(|row| 1024 * row.live_bytes / row.record_bytes.max(1));
        let Some(first_index) =
            rows.iter().position(|row| (is_draining || has_share(row)) && row.live_bytes <= max_bytes)
        else {
            return Ok(false);
        };
        // Small segments join, so that the number of files follows the live bytes.
        let is_small = |row: &SegmentRow| row.record_bytes <= self.config.segment_bytes / 16;
        let candidates = rows[first_index..].iter().filter(|row| is_draining || has_share(row) || is_small(row));
        let (mut inputs, mut byte_count, mut record_count) = (Vec::new(), 0, 0);
        for row in candidates.take(MAX_INPUT_COUNT) {
            let max_bytes = if inputs.is_empty() { max_bytes } else { max_bytes.min(self.config.segment_bytes) };
            if byte_count + row.live_bytes > max_bytes {
                break;
            }
            let records = self.list_live_records(row.id).inspect_err(|error| delay_after_error(row.id, error))?;
            let live_bytes = records.iter().map(|record| u64::from(record.location.length)).sum();
            if inputs.is_empty() && !is_draining && !has_share(&SegmentRow { live_bytes, ..*row }) {
                // The estimate was too low, and is corrected now.
                return Ok(true);
            }
            (byte_count, record_count) = (byte_count + live_bytes, record_count + records.len());
            if record_count > MAX_SEGMENT_RECORD_COUNT && !inputs.is_empty() {
                break;
            }
            inputs.push((row.id, records));
        }
        disk.run_work(|| self.rewrite_segments(disk, target, &inputs)).map(|()| true)
    }

    pub(super) fn list_disk_segments(&self, disk: &BulkDisk) -> Vec<SegmentRow> {
        self.state.bulk.read().segments.values().filter(|row| Some(row.disk_id) == disk.get_id()).copied().collect()
    }

    /// Returns the inverse of the share of garbage from which one of `rows` is compacted, unless none is due.
    ///
    /// A disk is compacted while a fifth of it is garbage, which writes at most 4 bytes for each byte that it frees.
    fn get_garbage_divisor(&self, rows: &[SegmentRow], is_draining: bool, is_full: bool) -> Option<u64> {
        let garbage_bytes: u64 = rows.iter().map(SegmentRow::count_garbage).sum();
        let has_share = 5 * garbage_bytes >= rows.iter().map(|row| row.record_bytes).sum();
        let is_due = garbage_bytes >= self.config.min_deleted_bytes && (has_share || is_full);
        (is_due || is_draining).then_some(if is_full { 20 } else { 5 })
    }

    /// Returns the disk for the compaction of `source`, and the bytes that fit there. Only a draining disk or one without
    /// any space writes to another, whose hang then blocks its worker.
    fn select_target<'a>(&'a self, source: &'a BulkDisk, is_draining: bool) -> Option<(&'a BulkDisk, u64)> {
        let min_free_bytes = self.config.min_free_bytes;
        let own_bytes =
            source.get_writable_bytes().unwrap_or(0).saturating_sub(min_free_bytes / FULL_DISK_RESERVE_DIVISOR);
        if own_bytes >= self.config.segment_bytes / 2 {
            return Some((source, own_bytes));
        }
        let others = self
            .bulk
            .disks
            .iter()
            .filter_map(|disk| Some((disk, disk.get_writable_bytes()?.saturating_sub(min_free_bytes))));
        others.chain((!is_draining).then_some((source, own_bytes))).max_by_key(|(_, byte_count)| *byte_count)
    }

    fn rewrite_segments(
        &self,
        source: &BulkDisk,
        target: &BulkDisk,
        inputs: &[(u64, Vec<LiveRecord>)],
    ) -> Result<(), StorageError> {
        let ids = Vec::from_iter(inputs.iter().map(|(id, _)| *id));
        if inputs.iter().any(|(_, records)| !records.is_empty()) {
            let copy_inputs = |writer: &mut SegmentWriter| {
                inputs
                    .iter()
                    .try_for_each(|(id, records)| self.copy_live_records((source, target), *id, records, writer))
            };
            let file_bytes = self.write_segment(target, ids.clone(), copy_inputs)?;
            self.journal_compactor.written_bytes.fetch_add(file_bytes, Ordering::Relaxed);
        }
        for id in ids {
            source.report_progress();
            if !self.remove_empty_segment(id)? {
                source.health.lock().compaction_times.insert(id, self.config.platform.get_monotonic_time());
            }
        }
        Ok(())
    }

    /// An extent with a record that cannot be read stays in its segment until that record is repaired.
    fn copy_live_records(
        &self,
        (source, target): (&BulkDisk, &BulkDisk),
        id: u64,
        records: &[LiveRecord],
        writer: &mut SegmentWriter,
    ) -> Result<(), StorageError> {
        let mut incomplete_ids = Vec::new();
        self.scan_bulk_records(id, records, |record, body| {
            source.report_progress();
            let Some(body) = body else {
                incomplete_ids.extend((incomplete_ids.last() != Some(&record.extent)).then_some(record.extent));
                return Ok(());
            };
            // Most records only fill the buffer. The next read waits for those that write it.
            let start_time = self.config.platform.get_monotonic_time();
            writer.append_record(record.extent, record.sequence, record.location.position, body)?;
            target.budget.charge_since(start_time);
            Ok(())
        })?;
        if !incomplete_ids.is_empty() {
            let (path, extent_count) = (source.root.path(), incomplete_ids.len());
            tracing::error!(?path, id = format!("{id:016x}"), extent_count, "a bulk segment has unreadable blobs");
            self.bulk.suspect_segments.lock().insert(id);
            writer.footer.extents.retain(|extent| !incomplete_ids.contains(&extent.id));
        }
        Ok(())
    }
}
