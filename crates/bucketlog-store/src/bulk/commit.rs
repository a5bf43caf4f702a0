//! Adds and removes bulk segments.
//!
//! A file gets its name once it is durable, and is then committed by a journal record. The journal drops a blob, and
//! compaction an older segment, only once that record is durable. A named file without one is committed later in the same
//! way, so a crash between any two steps needs no other recovery.

use std::io;

use bucketlog_protocol::StorageError;

use super::disk::BulkDisk;
use super::segment::{Extent, Footer, SEGMENT_EXTENSION, SegmentWriter, TEMPORARY_EXTENSION, get_file_name};
use super::tables::{BulkRecord, ExtentCursor};
use crate::journal::EncodedRecords;
use crate::journal::frame::RecordKind;
use crate::platform::{Caching, ignore_missing};
use crate::store::Shared;

impl Shared {
    /// Writes a segment to `disk` and commits it. Returns the length of its file.
    pub(super) fn write_segment(
        &self,
        disk: &BulkDisk,
        replaced_ids: Vec<u64>,
        append_records: impl FnOnce(&mut SegmentWriter) -> Result<(), StorageError>,
    ) -> Result<u64, StorageError> {
        // The file omits the records that deletions have released, so those must survive a power loss.
        let journal_sequence = self.journal.get_end();
        self.journal.block_until_durable(journal_sequence)?;
        let (id, boot_id) = (self.config.platform.generate_u64(), self.boot_id);
        let footer = Footer { id, boot_id, journal_sequence, replaced_ids, record_bytes: 0, extents: Vec::new() };
        let [temporary_name, name] =
            [TEMPORARY_EXTENSION, SEGMENT_EXTENSION].map(|extension| get_file_name(id, extension));
        let write_file = || {
            let directory = disk.get_directory()?;
            let mut writer =
                SegmentWriter::new(directory.create_file(&temporary_name, Caching::Direct)?, self.journal.seed, footer);
            append_records(&mut writer)?;
            let (footer, file_bytes) = writer.finish()?;
            self.journal.progress.check_failure()?;
            directory.rename(&temporary_name, &name)?;
            directory.sync()?;
            self.commit_segment(disk, footer, file_bytes).map(|()| file_bytes)
        };
        let result = write_file();
        let mut health = disk.health.lock();
        // The next listing removes or commits what an error has left.
        (health.check_time, health.is_listed) = (None, health.is_listed && result.is_ok());
        health.available_bytes = health.available_bytes.saturating_sub(*result.as_ref().unwrap_or(&0));
        drop(health);
        if let Err(StorageError::Io(error)) = &result
            && self.journal.progress.check_failure().is_ok()
        {
            disk.record_failure(error);
        }
        result
    }

    /// Gives the durable file with `footer` each of its extents that is new, or that it has copied from its current segment.
    pub(super) fn commit_segment(
        &self,
        disk: &BulkDisk,
        mut footer: Footer,
        file_bytes: u64,
    ) -> Result<(), StorageError> {
        let (_commit_lock, id) = (self.bulk.commit_lock.lock(), footer.id);
        if self.state.bulk.read().segments.contains_key(&id) {
            return Ok(());
        }
        for extent in std::mem::take(&mut footer.extents) {
            let Some(first) = extent.records.first() else { continue };
            let mut cursor = ExtentCursor::new(&self.state, &self.tree, extent.id.get_log_key(&self.hasher), 1);
            let next = cursor.seek_extent(first.location.position).map_err(|error| self.handle_index_error(error))?;
            let is_accepted = next.is_none_or(|(last_position, row)| match *last_position == extent.id.last_position {
                true => footer.replaced_ids.contains(&row.segment_id),
                false => row.records.first().is_some_and(|other| other.position > extent.id.last_position),
            });
            footer.extents.extend(is_accepted.then_some(Extent { entry_ids: Vec::new(), ..extent }));
        }
        let disk_id = disk.get_id().expect("an active store's disks have IDs");
        self.write_bulk_record(&BulkRecord::Add { disk_id, file_bytes, footer })?;
        self.bulk.mover.request_count(id);
        self.journal_compactor.signal.request_work();
        Ok(())
    }

    /// Removes segment `id` and its file, unless it has a live record. Returns true if it does so.
    pub(super) fn remove_empty_segment(&self, id: u64) -> Result<bool, StorageError> {
        let Some(location) = self.state.bulk.read().segments.get(&id).map(|row| row.location) else { return Ok(false) };
        if !self.list_live_records(id)?.is_empty() {
            return Ok(false);
        }
        let extents = self.list_own_extents(id)?;
        self.journal.block_until_durable(self.journal.get_end())?;
        if let Some(disk) = self.find_segment_disk(id) {
            self.remove_segment_file(disk, id).inspect_err(|error| disk.record_failure(error))?;
        }
        let _commit_lock = self.bulk.commit_lock.lock();
        let mut own_ids = Vec::new();
        for extent in extents {
            let row = self.state.get_extent_row(&self.tree, &extent.id.get_key(&self.hasher));
            let row = row.map_err(|error| self.handle_index_error(error))?;
            own_ids.extend(row.is_some_and(|row| row.segment_id == id).then_some(extent.id));
        }
        self.bulk.suspect_segments.lock().remove(&id);
        self.write_bulk_record(&BulkRecord::Remove { id, location, extents: own_ids }).map(|()| true)
    }

    /// Returns true if a replay may need the `Bulk` record with `body`.
    pub fn is_bulk_record_needed(&self, position: u64, body: &[u8]) -> bool {
        position >= self.state.flushed_position.load(std::sync::atomic::Ordering::Relaxed)
            || match borsh::from_slice(body) {
                Ok(BulkRecord::Add { footer, .. }) => {
                    self.state.bulk.read().segments.get(&footer.id).is_some_and(|row| row.location.position == position)
                }
                Ok(BulkRecord::Remove { location, .. }) => !self.journal.segments.is_removed(location),
                Err(_) => true,
            }
    }

    fn remove_segment_file(&self, disk: &BulkDisk, id: u64) -> io::Result<()> {
        let directory = disk.get_directory()?;
        ignore_missing(directory.remove_file(&get_file_name(id, SEGMENT_EXTENSION)))?;
        directory.sync()?;
        self.state.bulk.write().segments.entry(id).and_modify(|row| row.is_file_absent = true);
        self.bulk.open_files.remove(&id);
        disk.health.lock().check_time = None;
        Ok(())
    }

    fn write_bulk_record(&self, record: &BulkRecord) -> Result<(), StorageError> {
        let prepared = self.state.prepare_bulk_record(&self.tree, &self.journal.segments, record);
        let prepared = prepared.map_err(|error| self.handle_index_error(error))?;
        let encoded = EncodedRecords::from_record(RecordKind::Bulk, record);
        let mut tables = self.state.bulk.write();
        let location = self.journal.start_append()?.append_encoded(&encoded);
        let previous_byte_count = tables.memtables.active.get_byte_count();
        self.state.apply_bulk_record(&mut tables, &self.journal.segments, record, prepared, location);
        self.schedule_flush(tables.memtables.active.get_byte_count() - previous_byte_count);
        Ok(())
    }
}
