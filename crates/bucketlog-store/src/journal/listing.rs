//! Decides at startup which files make up the journal.
//!
//! A file is deleted only if a compacted file of the same history replaces it. Any other overlap comes from two
//! histories, as when a file returns after the provider has continued without it.
//!
//! A spilled file never replaces files of the data directory that have all of its positions. The data directory may be an old
//! copy, which lacks the records for which the spilled file has dropped others.

use std::cmp::Reverse;
use std::io;
use std::path::PathBuf;

use bucketlog_protocol::StorageError;
use foldhash::HashSet;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::batch::BLOCK_BYTES;
use super::frame::{HEADER_BYTES, RecordKind};
use super::scan::{ScanItem, scan_journal};
use super::segments::{COMPACTED_EXTENSION, ORIGINAL_EXTENSION, Segment, Segments, TEMPORARY_EXTENSION};
use crate::disks::Disk;
use crate::identity::EncodedIdentity;
use crate::platform::ignore_missing;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct SegmentFile {
    pub start: u64,
    pub segment: Segment,
    length: u64,
}

impl SegmentFile {
    /// Lists the segment files of `disks` by position. A file precedes those that it replaces.
    pub fn list(disks: &[Disk]) -> io::Result<Vec<Self>> {
        let mut files = Vec::new();
        for (disk_index, disk) in disks.iter().enumerate() {
            let Some(journal) = disk.find_journal()? else { continue };
            for name in journal.list_names()? {
                if let Some((start, end, extension @ (COMPACTED_EXTENSION | ORIGINAL_EXTENSION))) = parse_name(&name) {
                    let length = journal.get_file_length(&name)?;
                    let compacted_bytes = (extension == COMPACTED_EXTENSION).then_some(length);
                    files.push(Self { start, segment: Segment { disk_index, compacted_bytes, end }, length });
                }
            }
        }
        files.sort_by_key(|Self { start, segment, .. }| (*start, Reverse((segment.end, segment.compacted_bytes))));
        Ok(files)
    }

    pub fn get_name(&self) -> String {
        self.segment.get_name(self.start)
    }

    pub fn get_path(&self, disks: &[Disk]) -> PathBuf {
        disks[self.segment.disk_index].get_journal().path().join(self.get_name())
    }

    /// Durably gives the file a name that no start reads.
    pub fn quarantine(&self, disks: &[Disk]) -> io::Result<()> {
        let (journal, name) = (disks[self.segment.disk_index].get_journal(), self.get_name());
        let names = journal.list_names()?;
        let new_name = (1..).map(|number| format!("{name}.quarantined-{number}")).find(|name| !names.contains(name));
        let new_name = new_name.expect("the iterator is infinite");
        tracing::warn!(path = ?journal.path().join(&new_name), "quarantining a segment of another history");
        journal.rename(&name, &new_name)?;
        journal.sync()
    }

    /// Returns the position before which no later file of the same history starts.
    fn get_min_end(&self) -> u64 {
        self.segment.end.unwrap_or(0).max(self.start + 1)
    }

    /// Returns the hash of the boot record of the segment that began at `start`, if this file has one.
    ///
    /// Where two histories diverge, one has a boot record that the other lacks. Compaction keeps those.
    fn hash_boot(&self, disks: &[Disk], seed: u64, start: u64) -> Result<HashSet<u64>, StorageError> {
        let boot_position = start + (HEADER_BYTES + size_of::<EncodedIdentity>()) as u64;
        let is_boot = |kind, position| (kind, position) == (RecordKind::Boot, boot_position);
        Ok(self.hash_records(disks, seed, start..start + BLOCK_BYTES as u64, is_boot)?.1)
    }

    /// Returns the end of the records at `positions`, and the hashes of those whose kind and position `is_selected`.
    fn hash_records(
        &self,
        disks: &[Disk],
        seed: u64,
        positions: std::ops::Range<u64>,
        is_selected: impl Fn(RecordKind, u64) -> bool,
    ) -> Result<(u64, HashSet<u64>), StorageError> {
        let mut hashes = HashSet::default();
        let end = scan_journal(&Segments::new(disks.to_vec(), &[*self]), seed, positions, |item| {
            match item {
                ScanItem::Record { kind, location, body } if is_selected(kind, location.position) => {
                    hashes.insert(xxh3_64_with_seed(body, location.position));
                }
                ScanItem::Unreadable { has_only_entries: false, error, .. } => return Err(error.into()),
                _ => (),
            }
            Ok(())
        })?;
        Ok((end, hashes))
    }
}

/// Two files of different histories that overlap.
pub(crate) struct Conflict {
    pub kept: SegmentFile,
    pub quarantined: SegmentFile,
    /// True if `quarantined` has an update that `kept` lacks.
    pub is_loss: bool,
}

#[derive(Default)]
pub(crate) struct Listing {
    /// The journal, in order.
    pub live_files: Vec<SegmentFile>,
    /// The files that an interrupted compaction has left.
    replaced_files: Vec<SegmentFile>,
    pub conflicts: Vec<Conflict>,
}

impl Listing {
    /// Classifies `files`, which are in the order of [`SegmentFile::list`]. Changes nothing.
    pub fn new(disks: &[Disk], files: &[SegmentFile], seed: u64) -> Result<Self, StorageError> {
        let mut listing = Self::default();
        for file in listing.exclude_spilled_copies(disks, files, seed)? {
            let Some(kept) = listing.live_files.last_mut().filter(|last| file.start < last.get_min_end()) else {
                listing.live_files.push(file);
                continue;
            };
            if kept.segment.compacted_bytes.is_some()
                && file.get_min_end() <= kept.get_min_end()
                && listing.conflicts.last().is_none_or(|conflict| conflict.kept != *kept)
                && kept.hash_boot(disks, seed, file.start)? == file.hash_boot(disks, seed, file.start)?
            {
                listing.replaced_files.push(file);
                continue;
            }
            let hash_updates = |file: &SegmentFile| {
                file.hash_records(disks, seed, file.start..u64::MAX, |kind, _| kind == RecordKind::Update)
            };
            let mut candidates = [(*kept, hash_updates(kept)?), (file, hash_updates(&file)?)];
            if kept.segment.compacted_bytes.is_none() {
                // The later segments must not be spliced to the other history.
                let is_continued = |end: u64| files.iter().any(|other| other.start == end && end > file.start);
                candidates.sort_by_key(|(_, (end, updates))| Reverse((is_continued(*end), updates.len())));
            }
            let [(preferred, (_, kept_updates)), (quarantined, (_, updates))] = candidates;
            *kept = preferred;
            listing.conflicts.push(Conflict {
                kept: preferred,
                quarantined,
                is_loss: !updates.is_subset(&kept_updates),
            });
        }
        Ok(listing)
    }

    /// Returns `files` without the spilled ones in whose place the data directory's files are used, and classifies those.
    fn exclude_spilled_copies(
        &mut self,
        disks: &[Disk],
        files: &[SegmentFile],
        seed: u64,
    ) -> Result<Vec<SegmentFile>, StorageError> {
        let own_files = Vec::from_iter(files.iter().filter(|file| file.segment.disk_index == 0));
        let last_file = files.iter().rfind(|file| file.segment.compacted_bytes.is_none());
        let mut kept_files = Vec::new();
        for &file in files {
            let Some(end) = file.segment.end.filter(|_| file.segment.disk_index > 0) else {
                kept_files.push(file);
                continue;
            };
            let [first_index, end_index] =
                [file.start, end].map(|position| own_files.partition_point(|own| own.start < position));
            let (mut covered_end, mut is_same_history) = (file.start, true);
            for own in &own_files[first_index..end_index] {
                if own.start <= covered_end {
                    covered_end = covered_end.max(own.segment.end.unwrap_or(own.start + own.length));
                    is_same_history &=
                        own.hash_boot(disks, seed, own.start)? == file.hash_boot(disks, seed, own.start)?;
                }
            }
            match own_files[first_index..end_index].last() {
                // The last segment never spills, so a later history has continued it.
                Some(&&kept) if Some(&kept) == last_file && own_files.last() == Some(&&kept) => {
                    self.conflicts.push(Conflict { kept, quarantined: file, is_loss: true });
                }
                Some(_) if covered_end >= end && is_same_history => self.replaced_files.push(file),
                _ => kept_files.push(file),
            }
        }
        Ok(kept_files)
    }

    /// Renames the conflicting files, and deletes the replaced and the temporary ones.
    pub fn remove_other_files(&self, disks: &[Disk]) -> io::Result<()> {
        // A compacted file's name must be durable before the files that it replaces are removed.
        let journals = disks.iter().map(Disk::find_journal).collect::<io::Result<Vec<_>>>()?;
        let journals =
            Vec::from_iter((0..).zip(journals).filter_map(|(disk_index, journal)| Some((disk_index, journal?))));
        // A bulk disk that refuses writes can still be read.
        let check_result = |disk_index: usize, result: io::Result<()>| match result {
            Err(error) if disk_index > 0 && self.replaced_files.is_empty() => {
                tracing::warn!(%error, path = ?disks[disk_index].root.path(), "cannot write to a bulk disk");
                Ok(())
            }
            result => result,
        };
        journals.iter().try_for_each(|(disk_index, journal)| check_result(*disk_index, journal.sync()))?;
        self.conflicts.iter().try_for_each(|conflict| conflict.quarantined.quarantine(disks))?;
        for file in &self.replaced_files {
            ignore_missing(disks[file.segment.disk_index].get_journal().remove_file(&file.get_name()))?;
        }
        for (disk_index, journal) in journals {
            let is_temporary = |name: &String| matches!(parse_name(name), Some((_, _, TEMPORARY_EXTENSION)));
            let mut names = journal.list_names()?.into_iter().filter(is_temporary);
            check_result(disk_index, names.try_for_each(|name| journal.remove_file(&name)))?;
        }
        Ok(())
    }
}

/// Returns the start, the end and the extension in a segment file's name.
fn parse_name(name: &str) -> Option<(u64, Option<u64>, &str)> {
    let (name, extension) = name.split_once('.')?;
    // Positions stay far below 2^63, so sums of positions and lengths cannot overflow.
    let parse_position = |digits: &str| {
        u64::from_str_radix(digits, 16).ok().filter(|position| digits.len() == 16 && position >> 63 == 0)
    };
    match name.split_once('-') {
        Some((start, end)) => Some((parse_position(start)?, Some(parse_position(end)?), extension)),
        None => Some((parse_position(name)?, None, extension)),
    }
}
