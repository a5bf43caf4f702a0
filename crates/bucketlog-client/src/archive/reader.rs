//! Random access to an archive file, with no network.

use std::fs::File;
use std::io::{self, BufReader, Read, Seek, SeekFrom};
use std::ops::{Range, RangeBounds};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bucketlog_proof::file::archive::{ArchiveError, ArchiveScanner, ArchiveSummary, FrameReader, LogFrame, RunFrame};
use bucketlog_proof::{BucketId, Checkpoint, Entry, RangeEntry};
use bucketlog_protocol::api::{MAX_RANGE_BYTES, MAX_RANGE_ENTRIES};
use futures::stream;

use super::{run_blocking, to_archive_error, to_file_error};
use crate::read::{flatten_pages, resolve_bounds};
use crate::{EntryStream, Error, LogEntry};

/// The index has the first sequence number and the offset of one frame in this many.
const INDEX_INTERVAL: u64 = 64;
/// Small, because a scan discards the buffer at every blob that it skips.
const SCAN_BUFFER_BYTES: usize = 16 << 10;

/// An open archive whose entry headers are proven by its checkpoint. Clones share it.
///
/// The ledger keys that prove the checkpoint come from the archive itself. Before trusting it, compare
/// [`ArchiveSummary::network`] with a trusted network ID, or [`ArchiveSummary::exporter`] with a trusted key.
#[derive(Clone, Debug)]
pub struct Archive(Arc<Index>);

#[derive(Debug)]
struct Index {
    path: PathBuf,
    file: File,
    summary: ArchiveSummary,
    offsets: Vec<(u64, u64)>,
}

impl Archive {
    /// Reads every entry's header and recomputes the root, blocking the thread. Each blob is rehashed when it is read,
    /// so a damaged blob fails only its own reads.
    pub fn open(path: &Path) -> Result<Self, Error> {
        let file = File::open(path).map_err(|error| to_file_error(path, error))?;
        let mut offsets = Vec::new();
        let mut scan = || {
            let mut scanner = ArchiveScanner::new(BufReader::with_capacity(SCAN_BUFFER_BYTES, &file))?;
            loop {
                offsets.push((scanner.log().size(), scanner.offset()));
                for _ in 0..INDEX_INTERVAL {
                    if let Some(summary) = scanner.skip_next()? {
                        return Ok(summary);
                    }
                }
            }
        };
        let summary = scan().map_err(|error| to_archive_error(path, error))?;
        Ok(Self(Arc::new(Index { path: path.to_owned(), file, summary, offsets })))
    }

    /// Returns what the archive contains, and who exported it.
    pub fn summary(&self) -> &ArchiveSummary {
        &self.0.summary
    }

    /// Returns the ID of the exported bucket.
    pub fn id(&self) -> BucketId {
        self.checkpoint().bucket
    }

    /// Returns the checkpoint whose entries the archive holds.
    pub fn checkpoint(&self) -> Checkpoint {
        self.0.summary.checkpoint
    }

    /// Returns entry `sequence`.
    pub async fn read(&self, sequence: u64) -> Result<LogEntry, Error> {
        Ok(self.read_page(sequence..sequence.saturating_add(1)).await?.swap_remove(0))
    }

    /// Returns the entries of `range`, as [`crate::Bucket::read_range`] does.
    pub fn read_range(&self, range: impl RangeBounds<u64>) -> EntryStream {
        let (start, end) = resolve_bounds(range);
        let end = end.unwrap_or(self.checkpoint().size);
        flatten_pages(stream::try_unfold((self.clone(), start), move |(archive, start)| async move {
            if start >= end {
                return Ok(None);
            }
            let entries = archive.read_page(start..end).await?;
            let next_start = start + entries.len() as u64;
            Ok(Some((entries, (archive, next_start))))
        }))
    }

    /// Returns at least the first entry of `range`.
    async fn read_page(&self, range: Range<u64>) -> Result<Vec<LogEntry>, Error> {
        let (index, size) = (self.0.clone(), self.checkpoint().size);
        if range.end > size {
            return Err(Error::EntryNotFound { sequence: range.start.max(range.end - 1), size });
        }
        let sequence = range.start;
        let read_page = move || index.read_page(range).map_err(|error| to_archive_error(&index.path, error));
        Some(run_blocking(read_page).await?).filter(|entries| !entries.is_empty()).ok_or(Error::EntryLost { sequence })
    }
}

impl Index {
    /// Stops before a lost entry.
    fn read_page(&self, range: Range<u64>) -> Result<Vec<LogEntry>, ArchiveError> {
        let (mut sequence, offset) = self.offsets[self.offsets.partition_point(|frame| frame.0 <= range.start) - 1];
        let source = BufReader::with_capacity(SCAN_BUFFER_BYTES, FileCursor { file: &self.file, offset });
        let (mut frames, checkpoint) = (FrameReader::new(source, offset, sequence), self.summary.checkpoint);
        let end = range.end.min(range.start + MAX_RANGE_ENTRIES);
        let (mut entries, mut byte_count) = (Vec::new(), 0);
        while sequence < end && byte_count < MAX_RANGE_BYTES {
            match frames.read_log_frame()? {
                LogFrame::Entry(frame) if sequence < range.start => {
                    frames.skip_blob(&frame)?;
                    sequence += 1;
                }
                LogFrame::Entry(frame) => {
                    let blob = frames.read_blob(&frame)?.unwrap_or_default();
                    byte_count += blob.len();
                    let (entry, deleted_by) = (Entry { header: frame.header, blob }, frame.deleted_by);
                    entries.push(RangeEntry { sequence, entry, deleted_by, collapsed_run: None });
                    sequence += 1;
                }
                LogFrame::Run(RunFrame { run, collapsed_by }) => {
                    let (sequences, run) =
                        (sequence.max(range.start)..run.bounds.sequences.end.min(end), Arc::new(run));
                    if collapsed_by.is_none() && !sequences.is_empty() {
                        break;
                    }
                    entries.extend(sequences.map(|sequence| RangeEntry {
                        sequence,
                        entry: Entry::for_collapsed(checkpoint.bucket),
                        deleted_by: collapsed_by,
                        collapsed_run: Some(run.clone()),
                    }));
                    sequence = run.bounds.sequences.end;
                }
            }
        }
        Ok(entries.into_iter().map(|entry| LogEntry::new(entry, checkpoint)).collect())
    }
}

/// A position of its own in a file that several threads read.
struct FileCursor<'a> {
    file: &'a File,
    offset: u64,
}

impl Read for FileCursor<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let result = cfg_select! {
            windows => std::os::windows::fs::FileExt::seek_read(self.file, buffer, self.offset),
            _ => std::os::unix::fs::FileExt::read_at(self.file, buffer, self.offset),
        };
        result.inspect(|length| self.offset += *length as u64)
    }
}

impl Seek for FileCursor<'_> {
    fn seek(&mut self, position: SeekFrom) -> io::Result<u64> {
        let offset = match position {
            SeekFrom::Start(offset) => Some(offset),
            SeekFrom::Current(delta) => self.offset.checked_add_signed(delta),
            SeekFrom::End(delta) => self.file.metadata()?.len().checked_add_signed(delta),
        };
        self.offset = offset.ok_or(io::ErrorKind::InvalidInput)?;
        Ok(self.offset)
    }
}
