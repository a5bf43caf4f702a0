//! Random access to an archive file, with no network.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{Seek, SeekFrom};
use std::ops::{Range, RangeBounds};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bucketlog_proof::error::check_field;
use bucketlog_proof::file::archive::{
    ArchiveError, ArchiveScanner, ArchiveSummary, ArchivedLog, FrameReader, LogFrame, PartTable, RunFrame,
    has_intact_end,
};
use bucketlog_proof::{BucketId, Checkpoint, Entry, EntryKind, Policy, RangeEntry};
use bucketlog_protocol::api::{MAX_RANGE_BYTES, MAX_RANGE_ENTRIES};
use bytes::Bytes;
use futures::stream::{self, BoxStream, StreamExt, TryStreamExt};
use parking_lot::Mutex;

use super::repaired_file::RepairedFile;
use super::{run_blocking, to_archive_error, to_file_error};
use crate::read::resolve_bounds;
use crate::{DamagedEntry, EntryStream, Error, LogEntry};

/// The index has the first sequence number and the offset of one frame in this many.
const INDEX_INTERVAL: u64 = 64;

/// An open archive whose entry headers are proven by its checkpoint. Clones share it.
///
/// The ledger keys that prove the checkpoint come from the archive itself. Before trusting it, compare
/// [`ArchiveSummary::network`] with a trusted network ID, or [`ArchiveSummary::exporter`] with a trusted key.
#[derive(Clone, Debug)]
pub struct Archive {
    index: Arc<Index>,
    /// The entries that [`Self::skip_entry`] has accepted, or `None` if it accepts none.
    skipped_entries: Option<Arc<Mutex<BTreeSet<u64>>>>,
    /// If set, exactly these entries are lost, in ascending order, whatever the disk returns later.
    lost_ranges: Option<Arc<[Range<u64>]>>,
    /// If set, it replaces the summary, and the archive ends with its checkpoint.
    confirmed_summary: Option<Arc<ArchiveSummary>>,
}

type ScannedEntry = Result<LogEntry, DamagedEntry>;

#[derive(Debug)]
struct Index {
    path: PathBuf,
    file: RepairedFile,
    /// The bucket index and the offsets of each shared folder's archive in the same file.
    shares: Vec<(u32, Range<u64>)>,
    summary: ArchiveSummary,
    /// The offset after the trailer.
    trailer_end: u64,
    log: ArchivedLog,
    checkpoint: Checkpoint,
    offsets: Vec<(u64, u64)>,
}

impl Archive {
    /// Reads every entry's header and recomputes the root, blocking the thread. Each blob is rehashed when it is read,
    /// so a damaged blob fails only its own reads. A damaged frame or metadata blob is read from its second copy.
    pub fn open(path: &Path) -> Result<Self, Error> {
        let open_file = || {
            let mut file = File::open(path)?;
            let length = file.seek(SeekFrom::End(0))?;
            Ok(RepairedFile::new(file.into(), 0..length))
        };
        let file = open_file().map_err(|error| to_file_error(path, error))?;
        let table = PartTable::read(file.create_reader(0), true).map_err(|error| to_archive_error(path, error))?;
        let mut parts = table.list_parts();
        let (_, range) = parts.next().expect("a table has a part");
        Self::open_part(path, file.open_part(range), parts.collect())
    }

    /// Lists the bucket indexes of the shared folders that the file has besides the vault.
    pub fn list_share_indexes(&self) -> Vec<u32> {
        self.index.shares.iter().map(|(bucket_index, _)| *bucket_index).collect()
    }

    /// Returns false if the file is truncated or damaged at its end, so that [`Self::list_share_indexes`] may lack folders.
    pub fn has_intact_end(&self) -> bool {
        has_intact_end(self.index.file.create_reader(0), self.index.trailer_end)
    }

    /// Like [`Self::open`], for one of [`Self::list_share_indexes`]. It is of this archive's owner and network, and
    /// [`Self::allow_damage`] carries over.
    pub fn open_share(&self, bucket_index: u32) -> Result<Self, Error> {
        let Index { path, file, shares, summary, .. } = &*self.index;
        let bucket = BucketId::derive(&summary.owner, bucket_index);
        let (_, range) = shares.iter().find(|share| share.0 == bucket_index).ok_or(Error::BucketNotFound { bucket })?;
        let share = Self::open_part(path, file.open_part(range.clone()), Vec::new())?;
        check_field("bucket", bucket, share.id())
            .and(check_field("network", summary.network, share.summary().network))
            .map_err(|cause| {
                to_archive_error(path, ArchiveError::Invalid { offset: range.start, sequence: 0, cause })
            })?;
        Ok(Self { skipped_entries: self.skipped_entries.clone(), ..share })
    }

    fn open_part(path: &Path, file: RepairedFile, shares: Vec<(u32, Range<u64>)>) -> Result<Self, Error> {
        let mut offsets = Vec::new();
        let mut scan = || {
            let mut scanner = ArchiveScanner::new(file.create_reader(0))?;
            loop {
                offsets.push((scanner.log().size(), scanner.offset()));
                for _ in 0..INDEX_INTERVAL {
                    if let Some(summary) = scanner.skip_next()? {
                        return Ok((summary, scanner.log().clone(), scanner.offset()));
                    }
                }
            }
        };
        let (summary, log, trailer_end): (ArchiveSummary, ArchivedLog, u64) =
            scan().map_err(|error| to_archive_error(path, error))?;
        let mut checkpoint = summary.checkpoint;
        if summary.unconfirmed_count > 0 {
            checkpoint = Checkpoint {
                round: checkpoint.round.saturating_add(1),
                size: log.size(),
                byte_count: log.byte_count(),
                live_byte_count: checkpoint
                    .live_byte_count
                    .saturating_add(log.byte_count().saturating_sub(checkpoint.byte_count)),
                root: log.compute_root_after([]),
                ..checkpoint
            };
        }
        let index =
            Arc::new(Index { path: path.to_owned(), file, shares, summary, trailer_end, log, checkpoint, offsets });
        Ok(Self { index, skipped_entries: None, lost_ranges: None, confirmed_summary: None })
    }

    /// Returns a handle on which an import or a vault continues without the damaged entries, instead of failing.
    ///
    /// A vault's files may then be absent or outdated, unless [`Self::list_skipped_entries`] stays empty.
    pub fn allow_damage(self) -> Self {
        Self { skipped_entries: Some(Arc::default()), ..self }
    }

    /// Returns a handle on which a read fails with [`Error::EntryLost`] exactly for the entries of `lost_ranges`.
    pub(super) fn fix_losses(&self, lost_ranges: Arc<[Range<u64>]>) -> Self {
        Self { lost_ranges: Some(lost_ranges), skipped_entries: None, ..self.clone() }
    }

    /// Returns a handle without the unconfirmed entries.
    pub(super) fn omit_tail(&self) -> Self {
        Self {
            confirmed_summary: Some(ArchiveSummary { unconfirmed_count: 0, ..*self.summary() }.into()),
            ..self.clone()
        }
    }

    pub(super) fn has_certified_tail(&self) -> bool {
        self.index.log.has_certified_tail()
    }

    /// Records that a reader continues without `entry`, or returns its error unless [`Self::allow_damage`] was called.
    pub fn skip_entry(&self, entry: DamagedEntry) -> Result<(), Error> {
        self.skipped_entries.as_ref().ok_or(entry.error)?.lock().insert(entry.sequence);
        Ok(())
    }

    /// Returns the first entry for which a read can fail with [`Error::EntryLost`].
    pub(super) fn find_earliest_possible_loss(&self) -> Option<u64> {
        match &self.lost_ranges {
            Some(ranges) => ranges.first().map(|range| range.start),
            None if self.skipped_entries.is_some() => Some(0),
            None => self.summary().first_lost_sequence,
        }
    }

    /// Lists the sequence numbers that [`Self::skip_entry`] has recorded.
    pub fn list_skipped_entries(&self) -> Vec<u64> {
        self.skipped_entries.iter().flat_map(|sequences| sequences.lock().clone()).collect()
    }

    /// Returns what the archive contains, and who exported it.
    pub fn summary(&self) -> &ArchiveSummary {
        self.confirmed_summary.as_deref().unwrap_or(&self.index.summary)
    }

    /// Returns the ID of the exported bucket.
    pub fn id(&self) -> BucketId {
        self.checkpoint().bucket
    }

    /// Returns the checkpoint whose entries the archive holds. With [`ArchiveSummary::unconfirmed_count`] above 0, it
    /// includes those entries, no primary has signed it, and its `live_byte_count` is an upper bound.
    pub fn checkpoint(&self) -> Checkpoint {
        self.confirmed_summary.as_ref().map_or(self.index.checkpoint, |summary| summary.checkpoint)
    }

    /// Returns the latest policy and its version, or `None` if that entry is damaged or may be lost.
    pub async fn read_policy(&self) -> Option<(Policy, u64)> {
        let sequence = self.index.log.last_policy_sequence().filter(|_| self.summary().lost_count == 0);
        let Some(sequence) = sequence else { return (self.summary().lost_count == 0).then(Default::default) };
        let entry = self.read(sequence).await.ok()?;
        Some((Policy::from_blob(&entry.blob).ok()?, entry.header.get_policy_version()))
    }

    /// Returns entry `sequence`.
    pub async fn read(&self, sequence: u64) -> Result<LogEntry, Error> {
        self.check_entry(self.read_page(sequence..sequence.saturating_add(1)).await?.swap_remove(0))
    }

    /// Returns the entries of `range`, as [`crate::Bucket::read_range`] does.
    pub fn read_range(&self, range: impl RangeBounds<u64>) -> EntryStream {
        let state = (self.clone(), self.scan_range(range));
        Box::pin(stream::try_unfold(state, |(archive, mut entries)| async move {
            let Some(entry) = entries.try_next().await? else { return Ok(None) };
            Ok(Some((archive.check_entry(entry)?, (archive, entries))))
        }))
    }

    /// Like [`Self::read_range`], but continues after a damaged or lost entry.
    pub fn scan_range(&self, range: impl RangeBounds<u64>) -> BoxStream<'static, Result<ScannedEntry, Error>> {
        let (start, end) = resolve_bounds(range);
        let end = end.unwrap_or(self.checkpoint().size);
        let pages = stream::try_unfold((self.clone(), start), move |(archive, start)| async move {
            if start >= end {
                return Ok::<_, Error>(None);
            }
            let entries = archive.read_page(start..end).await?;
            let next_start = start + entries.len() as u64;
            Ok(Some((stream::iter(entries).map(Ok), (archive, next_start))))
        });
        pages.try_flatten().boxed()
    }

    fn check_entry(&self, entry: ScannedEntry) -> Result<LogEntry, Error> {
        let (Ok(LogEntry { sequence, .. }) | Err(DamagedEntry { sequence, .. })) = entry;
        if self.lost_ranges.as_ref().is_some_and(|ranges| contains_sequence(ranges, sequence)) {
            return Err(Error::EntryLost { sequence });
        }
        entry.map_err(|DamagedEntry { error, .. }| match self.skipped_entries {
            Some(_) => Error::EntryLost { sequence },
            None => error,
        })
    }

    /// Returns at least the first entry of `range`.
    async fn read_page(&self, range: Range<u64>) -> Result<Vec<ScannedEntry>, Error> {
        let (index, size) = (self.index.clone(), self.checkpoint().size);
        if range.end > size {
            return Err(Error::EntryNotFound { sequence: range.start.max(range.end - 1), size });
        }
        run_blocking(move || index.read_page(range).map_err(|error| to_archive_error(&index.path, error))).await
    }
}

impl Index {
    fn read_page(&self, range: Range<u64>) -> Result<Vec<ScannedEntry>, ArchiveError> {
        let (mut sequence, offset) = self.offsets[self.offsets.partition_point(|frame| frame.0 <= range.start) - 1];
        let mut frames = FrameReader::new(self.file.create_reader(offset), offset, sequence);
        let end = range.end.min(range.start + MAX_RANGE_ENTRIES);
        let (mut entries, mut byte_count) = (Vec::new(), 0);
        while sequence < end && byte_count < MAX_RANGE_BYTES {
            match frames.read_log_frame()? {
                LogFrame::Entry(frame) if sequence < range.start => frames.skip_blob(&frame)?,
                LogFrame::Entry(frame) => {
                    let (start_offset, kind) = (frames.offset(), Some(frame.header.kind));
                    entries.push(match frames.read_checked_blob(&frame)? {
                        Ok(_) if self.log.is_uncovered(sequence) => Err(describe_loss(sequence, kind)),
                        Ok(blob) => {
                            let entry = Entry { header: frame.header, blob: blob.unwrap_or_default() };
                            let entry =
                                RangeEntry { sequence, entry, deleted_by: frame.deleted_by, collapsed_run: None };
                            Ok(LogEntry::new(entry, self.checkpoint))
                        }
                        Err((unverified_blob, error)) => Err(DamagedEntry {
                            sequence,
                            kind,
                            unverified_blob,
                            error: to_archive_error(&self.path, error),
                        }),
                    });
                    byte_count += (frames.offset() - start_offset) as usize;
                }
                LogFrame::Run(RunFrame { run, collapsed_by: deleted_by }) => {
                    let is_lost = deleted_by.is_none() || self.log.is_uncovered(sequence);
                    let (sequences, run) =
                        (sequence.max(range.start)..run.bounds.sequences.end.min(end), Arc::new(run));
                    for sequence in sequences {
                        let (entry, collapsed_run) = (Entry::for_collapsed(self.checkpoint.bucket), Some(run.clone()));
                        let entry =
                            LogEntry::new(RangeEntry { sequence, entry, deleted_by, collapsed_run }, self.checkpoint);
                        entries.push(if is_lost { Err(describe_loss(sequence, None)) } else { Ok(entry) });
                    }
                }
            }
            sequence = frames.sequence();
        }
        Ok(entries)
    }
}

/// `ranges` are disjoint and ascending.
pub(super) fn contains_sequence(ranges: &[Range<u64>], sequence: u64) -> bool {
    ranges.get(ranges.partition_point(|range| range.end <= sequence)).is_some_and(|range| range.contains(&sequence))
}

fn describe_loss(sequence: u64, kind: Option<EntryKind>) -> DamagedEntry {
    DamagedEntry { sequence, kind, unverified_blob: Bytes::new(), error: Error::EntryLost { sequence } }
}
