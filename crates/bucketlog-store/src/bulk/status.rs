//! What an operator sees of each disk, and the request to drain one.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering;

use serde::{Deserialize, Serialize};

use super::disk::BulkDisk;
use crate::Store;
use crate::disks::ID_FILE_NAME;
use crate::platform::{Platform, ignore_missing};

/// While an extra directory has this file, its blobs move to the other ones.
pub(super) const DRAIN_FILE_NAME: &str = "drain";

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum DiskState {
    Healthy,
    /// The data directory takes no new entries, or a bulk disk has no room for a segment beside `min_free_bytes`.
    Full,
    Draining,
    /// It holds nothing that the store needs, and can be removed from the configuration.
    Drained,
    /// It does not answer.
    Stalled,
    /// A write or a check has failed recently.
    Failed,
    /// It stands for the disks that hold blobs, but are not configured.
    Removed,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskStatus {
    /// Empty for [`DiskState::Removed`].
    pub directory: PathBuf,
    pub state: DiskState,
    pub available_bytes: u64,
    /// The length of its journal segments.
    pub journal_bytes: u64,
    /// The length of its bulk segments.
    pub bulk_bytes: u64,
    /// An estimate of the needed bytes in those.
    pub live_bytes: u64,
    /// The needed bytes whose files are missing, and that peers must supply.
    pub missing_bytes: u64,
    /// The length of the files that have no intact footer, or belong to another history until the provider has recovered.
    pub unknown_bytes: u64,
    /// The bytes that a planned move has yet to write to bulk disks.
    pub pending_bytes: u64,
    /// The failed reads and writes since the store was opened.
    pub error_count: u64,
    pub error: Option<String>,
}

/// Starts or cancels the draining of the extra directory at `path`. A running store notices it within a second.
pub fn set_draining(platform: &dyn Platform, path: &Path, is_draining: bool) -> io::Result<()> {
    let directory = platform.open_directory(path)?;
    if !directory.contains_name(ID_FILE_NAME)? {
        return Err(io::Error::new(io::ErrorKind::NotFound, "it has no disk-id, so it is not in use or not mounted"));
    }
    match is_draining {
        true => directory.replace_file(DRAIN_FILE_NAME, &[]),
        false => ignore_missing(directory.remove_file(DRAIN_FILE_NAME)).and_then(|_| directory.sync()),
    }
}

impl Store {
    /// Lists the data directory, the extra ones, and the removed ones if they still hold blobs. It waits for no disk.
    pub fn list_disks(&self) -> Vec<DiskStatus> {
        let (shared, journal) = (&*self.shared, &self.shared.journal);
        let build_status = |directory: &Path, state| DiskStatus {
            directory: directory.to_owned(),
            state,
            available_bytes: 0,
            journal_bytes: 0,
            bulk_bytes: 0,
            live_bytes: 0,
            missing_bytes: 0,
            unknown_bytes: 0,
            pending_bytes: 0,
            error_count: 0,
            error: None,
        };
        let roots = journal.segments.disks().iter().map(|disk| disk.root.path());
        let mut statuses = Vec::from_iter(roots.map(|path| build_status(path, DiskState::Healthy)));
        for (positions, file_bytes) in journal.segments.list_sizes(journal.get_end()) {
            statuses[journal.segments.get_disk_index(positions.start).unwrap_or(0)].journal_bytes += file_bytes;
        }
        let mut removed = build_status(Path::new(""), DiskState::Removed);
        for row in shared.state.bulk.read().segments.values() {
            match shared.bulk.disks.iter().position(|disk| disk.get_id() == Some(row.disk_id)) {
                None => removed.missing_bytes += row.live_bytes,
                Some(index) if row.is_file_absent => statuses[index + 1].missing_bytes += row.live_bytes,
                Some(index) => {
                    statuses[index + 1].bulk_bytes += row.file_bytes;
                    statuses[index + 1].live_bytes += row.live_bytes;
                }
            }
        }
        statuses[0].available_bytes = journal.available_bytes.load(Ordering::Relaxed);
        statuses[0].pending_bytes = shared.bulk.mover.count_pending_bytes();
        statuses[0].error = self.get_failure().map(|error| error.to_string());
        statuses[0].state = match (&statuses[0].error, journal.has_free_space.load(Ordering::Relaxed)) {
            (Some(_), _) => DiskState::Failed,
            (None, false) => DiskState::Full,
            (None, true) => DiskState::Healthy,
        };
        shared.bulk.disks.iter().zip(&mut statuses[1..]).for_each(|(disk, status)| self.add_health(disk, status));
        statuses.extend((removed.missing_bytes > 0).then_some(removed));
        statuses
    }

    fn add_health(&self, disk: &BulkDisk, status: &mut DiskStatus) {
        let (config, is_stalled) = (&self.shared.config, disk.is_stalled());
        status.error = disk.get_failure();
        let health = disk.health.lock();
        (status.available_bytes, status.unknown_bytes) = (health.available_bytes, health.unknown_bytes);
        status.error_count = health.error_count;
        let is_empty = health.is_listed
            && health.is_journal_gone
            && status.bulk_bytes + status.journal_bytes == 0
            && health.work_time.is_none();
        status.state = match () {
            () if is_stalled => DiskState::Stalled,
            () if status.error.is_some() => DiskState::Failed,
            () if health.is_draining && is_empty => DiskState::Drained,
            () if health.is_draining => DiskState::Draining,
            () if health.is_listed
                && health.available_bytes < config.min_free_bytes.saturating_add(config.segment_bytes) =>
            {
                DiskState::Full
            }
            () => DiskState::Healthy,
        };
    }
}
