//! Writes a new journal from the footers on the bulk disks, after the loss of the data directory.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use bucketlog_proof::deletion::merge_ranges;

use super::summary::expand_summary;
use super::{DIRECTORY_NAME, FooterItem, FooterName, Footers};
use crate::directory::{DataDirectory, Marker};
use crate::disks::{Disk, JOURNAL_NAME, read_own_ids, restore_list};
use crate::identity::{DiskIdentity, EncodedIdentity};
use crate::journal::compacted::CompactedWriter;
use crate::journal::frame::{HEADER_BYTES, Header};
use crate::journal::listing::SegmentFile;
use crate::journal::segments::Segment;
use crate::platform::{Caching, Directory, ignore_missing};
use crate::{OpenError, StoreConfig};

/// The journal is written here, and gets its name when it is complete.
const TEMPORARY_NAME: &str = "journal.temporary";

/// What [`restore_journal`] has done.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RestoredJournal {
    pub footer_count: u64,
    /// The length of the new files.
    pub file_bytes: u64,
    /// The length of the parts of the journal that had no intact footer, apart from its end. Logs end before their records there.
    pub lost_bytes: u64,
}

/// Fills the data directory, which has no journal, from the footers on the extra directories. Spilled segments stay. Blocks.
///
/// The result is a journal with lost state. It lacks its last records, the blobs that had not moved, and the signatures of
/// superseded checkpoints. The call can be repeated until a store has been activated on the result.
pub fn restore_journal(config: &StoreConfig) -> Result<RestoredJournal, OpenError> {
    let directory = DataDirectory::lock(config)?;
    let refuse = |reason| OpenError::CannotRestore { directory: config.directory.clone(), reason };
    let mut disks = vec![Disk::new(directory.root.clone())];
    for path in &config.extra_directories {
        let root = config
            .platform
            .open_directory(path)
            .map_err(|error| io::Error::new(error.kind(), format!("{path:?}: {error}")))?;
        directory.add_lock(&*root, ".")?;
        disks.push(Disk::new(root));
    }
    let own_files = SegmentFile::list(&disks[..1])?;
    // An activation adds a segment that is not compacted, and then removes the marker.
    let is_unused =
        directory.has_marker(Marker::RestoredJournal) && own_files.iter().all(|file| file.segment.end.is_some());
    if !own_files.is_empty() && !is_unused {
        return Err(refuse("it has a journal; empty the directory if that is no longer needed"));
    }
    let spilled_ranges = SegmentFile::list(&disks[1..])?.into_iter().map(|file| Some(file.start..file.segment.end?));
    let spilled_ranges = spilled_ranges
        .collect::<Option<Vec<_>>>()
        .map(merge_ranges)
        .ok_or_else(|| refuse("an extra directory still has journal segments of release 0.3 or earlier"))?;
    let roots = Vec::from_iter(disks.iter().map(|disk| disk.root.clone()));
    let identity = find_identity(&roots[1..])?.ok_or_else(|| {
        refuse("extra_data_directories have no footer; mount their disks, or see the runbook on a lost disk")
    })?;
    identity.check_owner(config)?;
    let disk_ids = read_own_ids(&disks[1..], &identity)?;
    ignore_missing(directory.root.remove_entry(TEMPORARY_NAME))?;
    let journal = directory.root.open_or_create_directory(TEMPORARY_NAME)?;
    let footers = Footers::list(&roots, identity.get_frame_seed());
    let (mut restored, mut position) = (RestoredJournal::default(), 0);
    for spilled in spilled_ranges.into_iter().chain(std::iter::once(u64::MAX..u64::MAX)) {
        while let start = footers.find_file(position).map_or_else(|| footers.find_next_start(position), |_| position)
            && start < spilled.start
        {
            if let Some(end) = write_segment(config, &footers, &*journal, start..spilled.start, &mut restored)? {
                restored.lost_bytes += start - position;
                position = end;
            }
        }
        restored.lost_bytes += if spilled.is_empty() { 0 } else { spilled.start - position };
        position = spilled.end;
    }
    journal.sync()?;
    [Marker::LostState, Marker::RestoredJournal, Marker::RebuildIndex]
        .into_iter()
        .try_for_each(|marker| directory.set_marker(marker))?;
    directory.enable_writes()?;
    restore_list(&*directory.root, &disk_ids)?;
    identity.save_file(&*directory.root)?;
    ignore_missing(directory.root.remove_entry(JOURNAL_NAME))?;
    directory.root.rename(TEMPORARY_NAME, JOURNAL_NAME)?;
    directory.root.sync()?;
    Ok(restored)
}

/// Returns the identity in the latest footer whose copy of it is intact.
fn find_identity(roots: &[Arc<dyn Directory>]) -> io::Result<Option<DiskIdentity>> {
    let mut files = Vec::new();
    for root in roots {
        let Some(directory) = ignore_missing(root.open_directory(DIRECTORY_NAME))? else { continue };
        let names = directory.list_names()?;
        files.extend(names.iter().filter_map(|name| FooterName::parse(name)).map(|name| (name, directory.clone())));
    }
    files.sort_by_key(|(name, _)| name.journal_end);
    Ok(files.iter().rev().find_map(|(name, directory)| {
        let mut bytes: EncodedIdentity = [0; _];
        directory.open_reader(&name.to_string(), Caching::Buffered).ok()?.read_exact_at(&mut bytes, 0).ok()?;
        DiskIdentity::from_bytes(&bytes)
    }))
}

/// Writes one compacted segment from the adjacent footers at `start`, and returns its end, which is at most `max_end`.
/// Returns `None` if the first is damaged.
fn write_segment(
    config: &StoreConfig,
    footers: &Footers,
    journal: &dyn Directory,
    Range { start, end: max_end }: Range<u64>,
    restored: &mut RestoredJournal,
) -> io::Result<Option<u64>> {
    let (name, mut end, mut byte_count) = ("segment.temporary", start, 0);
    let mut writer = CompactedWriter::new(journal.create_file(name, Caching::Direct)?);
    while byte_count < config.segment_bytes / 4
        && end < max_end
        && let Some((file, footer)) = footers.load_footer(end)?
    {
        byte_count += append_records(&mut writer, footer.list_items(end..max_end), footers.seed, start)?;
        (end, restored.footer_count) = (file.name.end.min(max_end), restored.footer_count + 1);
    }
    if end == start {
        return journal.remove_file(name).map(|()| None);
    }
    let file_bytes = writer.finish(end - start)?;
    restored.file_bytes += file_bytes;
    journal
        .rename(name, &Segment { disk_index: 0, compacted_bytes: Some(file_bytes), end: Some(end) }.get_name(start))?;
    Ok(Some(end))
}

/// Returns the length of the records.
fn append_records(
    writer: &mut CompactedWriter,
    items: &[FooterItem],
    seed: u64,
    segment_start: u64,
) -> io::Result<u64> {
    let mut byte_count = 0;
    for item in items {
        // A gap may begin in a spilled segment.
        let position = item.positions.start.max(segment_start);
        let bytes = match item.kind.zip(expand_summary(&item.summary)) {
            Some((kind, body)) => [&Header::new(kind, &body).to_bytes(seed, position), &*body].concat(),
            // A replay must find the gap too.
            None => vec![0xff],
        };
        writer.append_bytes(position - segment_start, &bytes)?;
        byte_count += bytes.len().max(HEADER_BYTES) as u64;
    }
    Ok(byte_count)
}
