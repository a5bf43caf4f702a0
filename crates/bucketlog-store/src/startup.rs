//! Opens a store in two steps, so that its disks stay unchanged until the provider has confirmed that they are current.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use bucketlog_protocol::StorageError;

use crate::directory::{DataDirectory, Marker};
use crate::disks::DiskList;
use crate::footers::Footers;
use crate::footers::writer::MAX_FOOTER_BYTES;
use crate::identity::DiskIdentity;
use crate::journal::Journal;
use crate::journal::frame::RecordKind;
use crate::journal::listing::{Listing, SegmentFile};
use crate::journal::parity::JournalParity;
use crate::journal::segments::Segments;
use crate::progress::is_disk_full;
use crate::record::BootRecord;
use crate::recovery::{Recovery, recover_state};
use crate::store::Shared;
use crate::{Store, StoreConfig};

#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    #[error("data directory {directory:?} is in use by another process")]
    Locked { directory: PathBuf },
    #[error("data directory {directory:?} has {field} {actual}, but this provider has {field} {expected}")]
    IdentityMismatch { directory: PathBuf, field: &'static str, expected: String, actual: String },
    #[error("extra data directory {directory:?} {reason}")]
    ExtraDirectory { directory: PathBuf, reason: &'static str },
    #[error(
        "the journal lacks the end of a segment before position {position}, so the data directory may be an old copy"
    )]
    IncompleteJournal { position: u64 },
    #[error(
        "journal segments {kept:?} and {quarantined:?} overlap; move away the one that does not belong to this provider's \
         latest data, or accept the disk, which keeps the first and renames the second"
    )]
    ConflictingSegments { kept: PathBuf, quarantined: PathBuf },
    #[error("data directory {directory:?} was replaced or changed while in use; restart the provider")]
    Changed { directory: PathBuf },
    #[error("cannot restore the journal of data directory {directory:?}: {reason}")]
    CannotRestore { directory: PathBuf, reason: &'static str },
    #[error(transparent)]
    Storage(#[from] StorageError),
}

impl From<io::Error> for OpenError {
    fn from(error: io::Error) -> Self {
        Self::Storage(error.into())
    }
}

/// What a read-only store has found, and its activation needs.
pub(crate) struct Activation {
    identity: DiskIdentity,
    disk_list: DiskList,
    files: Vec<SegmentFile>,
    listing: Listing,
    /// A segment's start before which the journal has a gap that no start has reported.
    missing_end: Option<u64>,
    has_stored_index: bool,
}

impl Store {
    /// Opens or creates the store, and activates it with consent. Blocks.
    pub fn open(config: StoreConfig) -> Result<Self, OpenError> {
        let store = Self::open_read_only(config)?;
        store.activate(true).map(|()| store)
    }

    /// Locks the store and recovers it in memory. Blocks.
    ///
    /// All reads work. Writes and reported losses stay in memory until [`Self::activate`], a sync fails, and there is no
    /// capacity. On disk it only creates `config.directory`, and may repair or rebuild the index, which is derived data.
    pub fn open_read_only(config: StoreConfig) -> Result<Self, OpenError> {
        let directory = Arc::new(DataDirectory::lock(&config)?);
        let file_identity = DiskIdentity::read_file(&config, &*directory.root)?;
        let (disk_list, disks) = DiskList::open_disks(&config, &directory, file_identity)?;
        let files = SegmentFile::list(&disks)?;
        let identity = DiskIdentity::select(&config, &directory, file_identity, &disks, &files)?;
        let used_files = Vec::from_iter(files.iter().copied().filter(|file| !disk_list.has_returned(file)));
        let listing = Listing::new(&disks, &used_files, identity.get_frame_seed())?;
        for conflict in &listing.conflicts {
            let markers = conflict.is_loss.then_some(Marker::LostState).into_iter();
            markers
                .chain([Marker::UncheckedJournal, Marker::RebuildIndex])
                .try_for_each(|marker| directory.set_marker(marker))?;
        }
        let mut segments = Segments::new(disks, &listing.live_files);
        segments.footers = Footers::list(segments.disks().iter().map(|disk| &disk.root), identity.get_frame_seed());
        segments.footers.discard_files(|_| !listing.conflicts.is_empty());
        segments.parity = JournalParity::list(&*directory.root);
        let (
            Recovery { mut state, tree, end, truncated_buckets, unknown_buckets, gaps, damaged_ranges, .. },
            has_stored_index,
        ) = recover_state(&config, &directory, &segments, &identity)?;

        let global = state.global.get_mut();
        // The later segments make `covers_position` true, so no other check would reveal an old copy of one disk.
        let may_have_old_disk = segments.disks().len() > 1 && !disk_list.has_removed_disk;
        let missing_end = segments.find_missing_end(&global.summary.unreported_gaps).filter(|_| may_have_old_disk);
        segments
            .add_missing_segments(&damaged_ranges, (config.segment_bytes / 4 / MAX_FOOTER_BYTES).max(1) as usize)?;

        let journal = Journal::new(segments, identity, end);
        let is_unused = |boot_id: &u32| global.summary.boots.iter().all(|boot| boot.boot_id != *boot_id);
        let boot_id = std::iter::repeat_with(|| config.platform.generate_u64() as u32)
            .find(is_unused)
            .expect("the iterator is infinite");
        let record = BootRecord { boot_id, previous_end: end, reported_gaps: global.summary.unreported_gaps.clone() };
        let mut appender = journal.start_append()?;
        appender.append_record(RecordKind::Boot, &record);
        global.apply_boot(&record);
        global.write_full_chunk(&mut appender);
        drop(appender);

        let disk_ids = disk_list.ids.clone();
        let activation = Activation { identity, disk_list, files, listing, missing_end, has_stored_index };
        let store = Self::new(Shared::new(config, directory, journal, tree, state, boot_id), Some(activation));
        store.shared.attach_bulk_disks(&disk_ids);
        store.shared.add_truncations(&[&truncated_buckets[..], &unknown_buckets].concat(), end)?;
        store.shared.load_pending_checks()?;
        damaged_ranges.into_iter().chain(gaps.clone()).for_each(|range| store.shared.report_damage(range));
        store.shared.add_known_gaps(gaps)?;
        truncated_buckets.iter().try_for_each(|(bucket, _)| store.record_truncation(bucket))?;
        store.drop_damaged_pending()?;
        store.restore_lost_runs()?;
        Ok(store)
    }

    pub fn is_active(&self) -> bool {
        self.shared.journal.is_active.load(Ordering::Acquire)
    }

    /// Fails if [`Self::activate`] needs consent, because a segment is incomplete or two overlap.
    pub fn check_journal(&self) -> Result<(), OpenError> {
        self.workers.activation.lock().as_ref().map_or(Ok(()), |activation| activation.check_journal(&self.shared))
    }

    /// Returns true if the store is read-only, and must be opened again once [`Self::activate`] has made its lost state durable.
    ///
    /// If the data directory is an old copy, its index may point to records that a later history has removed from a bulk disk.
    pub fn needs_index_rebuild(&self) -> bool {
        let has_stored_index = self.workers.activation.lock().as_ref().is_some_and(|pending| pending.has_stored_index);
        let Shared { directory, journal, state, .. } = &*self.shared;
        has_stored_index
            && state.flushed_position.load(Ordering::Relaxed) > 0
            && directory.has_marker(Marker::LostState)
            && journal.segments.has_spilled()
    }

    /// Fails if the path of a disk leads to another directory than at the start, as after a mount. Blocks.
    pub fn check_directories(&self) -> Result<(), OpenError> {
        // An active store only stops writing to such a bulk disk.
        let disks = self.shared.journal.segments.disks();
        let checked_disks = if self.is_active() { &disks[..1] } else { disks };
        checked_disks.iter().try_for_each(|disk| disk.check_paths(&*self.shared.config.platform))
    }

    /// Makes all changes since [`Self::open_read_only`] durable, with a new boot, and starts the background work. Blocks.
    ///
    /// It does nothing if the store is active. After an error the store must be closed.
    pub fn activate(&self, has_consent: bool) -> Result<(), OpenError> {
        // The lock also makes `close` wait.
        let mut activation = self.workers.activation.lock();
        self.shared.journal.progress.check_failure()?;
        let Some(pending) = activation.take() else { return Ok(()) };
        let result = if has_consent { Ok(()) } else { pending.check_journal(&self.shared) };
        let result = result.and_then(|()| self.write_changes(pending));
        if let Err(error) = &result {
            self.shared.journal.set_failure(match error {
                OpenError::Storage(error) => crate::progress::clone_error(error),
                error => io::Error::other(error.to_string()).into(),
            });
        }
        drop(activation);
        result.and_then(|()| Ok(self.commit_pending_checks()?))
    }

    /// After a crash between any two steps, the next start finds the same losses.
    fn write_changes(&self, activation: Activation) -> Result<(), OpenError> {
        let Shared { config, directory, journal, tree, .. } = &*self.shared;
        let disks = journal.segments.disks();
        self.check_directories()?;
        let files = SegmentFile::list(disks)?;
        if files != activation.files {
            let [old, new] = [&activation.files, &files].map(|files| files.iter().map(Some).chain([None]));
            let file = old.zip(new).find(|(old, new)| old != new).and_then(|(old, new)| new.or(old));
            let disk = &disks[file.map_or(0, |file| file.segment.disk_index)];
            return Err(OpenError::Changed { directory: disk.root.path().to_owned() });
        }
        directory.enable_writes()?;
        activation.identity.save_file(&*directory.root)?;
        // The list of disks must not make these files a part of the journal again.
        files
            .iter()
            .filter(|file| activation.disk_list.has_returned(file))
            .try_for_each(|file| file.quarantine(disks))?;
        let save_disk_list = || activation.disk_list.save(config, directory, disks, &files, &activation.identity);
        let disk_ids = self.retry_with_spare_space(save_disk_list)?;
        self.shared.attach_bulk_disks(&disk_ids);
        activation.listing.remove_other_files(disks)?;
        journal.segments.footers.remove_obsolete_files(|_| true);
        self.retry_with_spare_space(|| Ok(self.shared.save_truncations()?))?;
        directory.install_index(!activation.has_stored_index && tree.has_files())?;
        tree.enable_writes()?;
        if disks.len() > 1 {
            // A start that finds the disk full has none to replace those that it uses.
            journal
                .segments
                .create_spare_files()
                .or_else(|error| if is_disk_full(&error) { Ok(()) } else { Err(error) })?;
        }
        journal.activate(disks[0].get_journal().get_write_alignment()?)?;
        Ok(self.workers.start()?)
    }

    /// Calls `write_file` again after deleting a spare file, if the disk is full and has one.
    fn retry_with_spare_space<T>(&self, write_file: impl Fn() -> Result<T, OpenError>) -> Result<T, OpenError> {
        match write_file() {
            Err(OpenError::Storage(StorageError::Io(error)))
                if is_disk_full(&error) && self.shared.journal.segments.remove_spare_file()? =>
            {
                write_file()
            }
            result => result,
        }
    }
}

impl Activation {
    fn check_journal(&self, shared: &Shared) -> Result<(), OpenError> {
        if let Some(conflict) = self.listing.conflicts.first() {
            let [kept, quarantined] =
                [conflict.kept, conflict.quarantined].map(|file| file.get_path(shared.journal.segments.disks()));
            return Err(OpenError::ConflictingSegments { kept, quarantined });
        }
        self.missing_end.map_or(Ok(()), |position| Err(OpenError::IncompleteJournal { position }))
    }
}
