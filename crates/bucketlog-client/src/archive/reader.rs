//! Random access to an archive file, with no network.

use std::fs::File;
use std::io::{self, BufReader, Read, Seek, SeekFrom};
use std::ops::{Range, RangeBounds};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bucketlog_proof::file::archive::{ArchiveError, ArchiveScanner, ArchiveSummary, FrameReader};
use bucketlog_proof::{BucketId, Checkpoint};
use bucketlog_protocol::api::{MAX_RANGE_BYTES, MAX_RANGE_ENTRIES};
use futures::stream;

use super::{run_blocking, to_archive_error, to_file_error};
use crate::read::{flatten_pages, resolve_bounds};
use crate::{EntryStream, Error, LogEntry};

/// The index has the offset of every entry whose sequence number is a multiple of this.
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
    offsets: Vec<u64>,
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
                if scanner.log().size().is_multiple_of(INDEX_INTERVAL) {
                    offsets.push(scanner.offset());
                }
                if let Some(summary) = scanner.skip_next()? {
                    return Ok(summary);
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
        run_blocking(move || index.read_page(range).map_err(|error| to_archive_error(&index.path, error))).await
    }
}

impl Index {
    fn read_page(&self, range: Range<u64>) -> Result<Vec<LogEntry>, ArchiveError> {
        let offset = self.offsets[(range.start / INDEX_INTERVAL) as usize];
        let source = BufReader::with_capacity(SCAN_BUFFER_BYTES, FileCursor { file: &self.file, offset });
        let mut frames = FrameReader::new(source, offset, range.start - range.start % INDEX_INTERVAL);
        for _ in 0..range.start % INDEX_INTERVAL {
            let frame = frames.read_entry_frame()?;
            frames.skip_blob(&frame)?;
        }
        let (mut entries, mut byte_count) = (Vec::new(), 0);
        for sequence in range.take(MAX_RANGE_ENTRIES as usize) {
            let frame = frames.read_entry_frame()?;
            let blob = frames.read_blob(&frame)?.unwrap_or_default();
            byte_count += blob.len();
            entries.push(LogEntry {
                sequence,
                header: frame.header,
                blob,
                deleted_by: frame.deleted_by,
                checkpoint: self.summary.checkpoint,
            });
            if byte_count >= MAX_RANGE_BYTES {
                break;
            }
        }
        Ok(entries)
    }
}

/// A position of its own in a file that several threads read.
struct FileCursor<'a> {
    file: &'a File,
    offset: u64,
}

impl Read for FileCursor<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.file.read_at(buffer, self.offset).inspect(|length| self.offset += *length as u64)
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
