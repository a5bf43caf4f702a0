//! The worker of one bulk disk. No other background thread waits for that disk.

use std::io;
use std::time::Duration;

use bucketlog_protocol::StorageError;
use foldhash::HashSet;
use xxhash_rust::xxh3::xxh3_64;

use super::disk::BulkDisk;
use super::segment::{Footer, SEGMENT_EXTENSION, TEMPORARY_EXTENSION, parse_file_name};
use super::status::DRAIN_FILE_NAME;
use super::tables::SegmentRow;
use crate::disks::{BULK_NAME, mark_bulk_only};
use crate::journal::listing::SegmentFile;
use crate::platform::Caching;
use crate::progress::{is_data_unreadable, is_device_error, is_disk_full};
use crate::store::{Shared, Store};

const CHECK_INTERVAL: Duration = Duration::from_secs(1);

impl Store {
    /// Returns true if a bulk disk has segments that a later state of the data directory wrote, and no entry is known to be
    /// missing.
    pub fn has_removable_segments(&self) -> bool {
        let shared = &*self.shared;
        let is_absent = |row: &SegmentRow| row.is_file_absent && row.live_bytes > 0;
        shared.bulk.disks.iter().any(|disk| disk.health.lock().has_foreign_files)
            && !self.has_lost_state()
            && !shared.state.bulk.read().segments.values().any(is_absent)
            && self.get_repair_progress().incomplete_range_count == 0
    }

    /// Makes the disks' workers delete those segments. Call it only once every bucket is recovered from its peers, because the
    /// later journal needs them if it returns. Blocks.
    pub fn remove_foreign_segments(&self) -> Result<(), StorageError> {
        self.sync_journal()?;
        for disk in &self.shared.bulk.disks {
            let mut health = disk.health.lock();
            if health.has_foreign_files {
                (health.is_foreign_removal_due, health.is_listed, health.check_time) = (true, false, None);
            }
        }
        Ok(())
    }
}

impl Shared {
    /// Tells each disk the contents of its `disk-id`, which a new one lacks until the store is activated.
    pub fn attach_bulk_disks(&self, ids: &[Option<String>]) {
        for (disk, id) in self.bulk.disks.iter().zip(ids) {
            id.iter().for_each(|id| _ = disk.id.set((id.clone(), xxh3_64(id.as_bytes()))));
        }
    }

    pub fn run_disk_worker(&self, disk_index: usize) {
        let disk = &self.bulk.disks[disk_index];
        disk.signal.request_work();
        while disk.signal.wait_for_work_or(CHECK_INTERVAL) {
            let result =
                std::iter::repeat_with(|| self.run_disk_step(disk_index)).find(|step| !matches!(step, Ok(true)));
            if let Some(Err(error)) = result.filter(|_| self.journal.progress.check_failure().is_ok()) {
                tracing::debug!(%error, path = ?disk.root.path(), "a step on a bulk disk has failed");
                // Another disk takes over a move.
                self.bulk.wake_workers();
                disk.signal.wait_for(CHECK_INTERVAL);
            }
        }
    }

    /// Runs a step for each disk. Returns false if none had anything to do, and no error of a bulk disk.
    pub fn run_disk_steps(&self) -> Result<bool, StorageError> {
        let mut has_run = false;
        for (disk_index, disk) in self.bulk.disks.iter().enumerate() {
            let had_failure = disk.get_failure().is_some();
            has_run |= self.run_disk_step(disk_index).unwrap_or_else(|_| !had_failure && disk.get_failure().is_some());
        }
        self.journal.check_active().map(|()| has_run)
    }

    /// Returns false if there was nothing to do.
    fn run_disk_step(&self, disk_index: usize) -> Result<bool, StorageError> {
        let (disk, now) = (&self.bulk.disks[disk_index], self.config.platform.get_monotonic_time());
        let _step_lock = disk.step_lock.lock();
        self.journal.check_active()?;
        if disk.health.lock().check_time.is_none_or(|time| now >= time + CHECK_INTERVAL) {
            disk.health.lock().check_time = Some(now);
            let result = disk.run_work(|| self.check_disk(disk_index));
            if let Err(StorageError::Io(error)) = &result {
                self.journal.check_active()?;
                disk.record_failure(error);
            }
            // The change may concern the other disks' moves.
            self.bulk.mover.signal.request_work();
            return result.map(|()| true);
        }
        Ok(disk.health.lock().is_listed && self.run_move_job(disk_index)? || self.compact_bulk_disk(disk)?)
    }

    fn check_disk(&self, disk_index: usize) -> Result<(), StorageError> {
        let (disk, journal_disk) = (&self.bulk.disks[disk_index], &self.journal.segments.disks()[disk_index + 1]);
        journal_disk.check_paths(&*self.config.platform).map_err(io::Error::other)?;
        let is_draining = disk.root.contains_name(DRAIN_FILE_NAME)?;
        let (is_listed, is_journal_gone) = {
            let mut health = disk.health.lock();
            health.is_draining = is_draining;
            (health.is_listed, health.is_journal_gone)
        };
        disk.check_reads()?;
        if !is_listed {
            self.list_disk(disk)?;
        }
        let available_bytes = disk.get_directory()?.get_available_bytes()?;
        disk.health.lock().available_bytes = available_bytes;
        if !is_journal_gone && SegmentFile::list(std::slice::from_ref(journal_disk))?.is_empty() {
            journal_disk.find_journal()?.map(|journal| journal.sync()).transpose()?;
            let (id, _) = disk.id.get().expect("an active store's disks have IDs");
            let _commit_lock = self.bulk.commit_lock.lock();
            self.journal.check_active()?;
            match mark_bulk_only(&*self.directory.root, id) {
                Err(error) if is_disk_full(&error) => (),
                result => disk.health.lock().is_journal_gone = result.map(|()| true)?,
            }
        }
        Ok(())
    }

    /// Compares the disk's files with the index. It deletes temporary files, and others only on request.
    fn list_disk(&self, disk: &BulkDisk) -> Result<(), StorageError> {
        let directory = disk.root.open_or_create_directory(BULK_NAME)?;
        // An earlier process may have named a file without a sync.
        directory.sync()?;
        let (rows, mut present_ids, mut unknown_bytes) = (self.list_disk_segments(disk), HashSet::default(), 0);
        let (is_removal_due, mut has_foreign_files) =
            (std::mem::take(&mut disk.health.lock().is_foreign_removal_due), false);
        let mut names = directory.list_names()?;
        names.sort_unstable();
        for name in names {
            disk.report_progress();
            match parse_file_name(&name) {
                Some((_, TEMPORARY_EXTENSION)) => directory.remove_file(&name)?,
                Some((id, SEGMENT_EXTENSION)) if self.state.bulk.read().segments.contains_key(&id) => {
                    _ = present_ids.insert(id)
                }
                Some((id, SEGMENT_EXTENSION)) => {
                    let file = directory.open_reader(&name, Caching::Buffered)?;
                    match Footer::load(&*file) {
                        Ok(footer)
                            if footer.id == id && self.covers_sequence(footer.boot_id, footer.journal_sequence) =>
                        {
                            self.commit_segment(disk, footer, file.get_length()?)?;
                        }
                        Err(error) if !is_data_unreadable(&error) && !is_device_error(&error) => {
                            return Err(error.into());
                        }
                        Ok(_) if is_removal_due => {
                            tracing::info!(path = ?directory.path().join(&name), "removing a bulk segment of another history");
                            directory.remove_file(&name)?;
                        }
                        result => {
                            unknown_bytes += file.get_length()?;
                            has_foreign_files |= result.is_ok();
                        }
                    }
                }
                _ => (),
            }
        }
        let (mut tables, mut absent_count) = (self.state.bulk.write(), 0);
        for id in rows.iter().map(|row| row.id) {
            tables.segments.entry(id).and_modify(|row| {
                row.is_file_absent = !present_ids.contains(&id);
                absent_count += usize::from(row.is_file_absent && row.live_bytes > 0);
            });
        }
        drop(tables);
        if absent_count > 0 || unknown_bytes > 0 {
            let path = directory.path();
            tracing::warn!(
                ?path,
                absent_count,
                unknown_bytes,
                "a bulk disk lacks segments, or has some of another history"
            );
        }
        rows.iter().filter(|row| !present_ids.contains(&row.id)).for_each(|row| self.bulk.mover.request_count(row.id));
        let mut health = disk.health.lock();
        (health.is_listed, health.unknown_bytes, health.has_foreign_files) = (true, unknown_bytes, has_foreign_files);
        Ok(())
    }
}
