//! An archive file that reads as if its damaged frames and metadata blobs were intact.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, BufReader, Read, Seek, SeekFrom};
use std::ops::Bound::{Excluded, Unbounded};
use std::ops::Range;
use std::sync::Arc;

use bucketlog_proof::file::archive::{CopiedRange, SECTOR_BYTES, visit_copies};

/// Small, because a scan discards the buffer at every blob that it skips.
const SCAN_BUFFER_BYTES: usize = 16 << 10;
/// `ERROR_CRC` or `EIO`.
const MEDIUM_ERROR_CODE: i32 = if cfg!(windows) { 23 } else { 5 };

#[derive(Debug)]
pub(super) struct RepairedFile {
    file: Arc<File>,
    /// The part of `file` that holds the archive.
    range: Range<u64>,
    /// The copies that differ from their originals, by offset. They are fixed before the root is checked.
    replacements: BTreeMap<u64, Vec<u8>>,
}

impl RepairedFile {
    /// Returns `range` of `file` without repairs.
    pub fn new(file: Arc<File>, range: Range<u64>) -> Self {
        Self { file, range, replacements: BTreeMap::new() }
    }

    /// Reads the copies of the archive at `range` of the whole file, and returns that archive.
    pub fn open_part(&self, range: Range<u64>) -> Self {
        let original = Self::new(self.file.clone(), range);
        let (mut replacements, mut buffer) = (BTreeMap::new(), Vec::new());
        visit_copies(original.create_reader(0), |CopiedRange { offset, bytes }| {
            buffer.resize(bytes.len(), 0);
            if (FileCursor { source: &original, offset }).read_exact(&mut buffer).is_err() || buffer != bytes {
                replacements.insert(offset, bytes);
            }
        });
        Self { replacements, ..original }
    }

    pub fn create_reader(&self, offset: u64) -> BufReader<FileCursor<'_>> {
        BufReader::with_capacity(SCAN_BUFFER_BYTES, FileCursor { source: self, offset })
    }

    /// The byte at an offset does not depend on where a read starts, even if replacements overlap.
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        let next = self.replacements.range((Excluded(offset), Unbounded)).next();
        let length = next.map_or(u64::MAX, |(start, _)| start - offset).min(buffer.len() as u64);
        let buffer = &mut buffer[..length as usize];
        match self.replacements.range(..=offset).next_back() {
            Some((start, bytes)) if offset - start < bytes.len() as u64 => {
                (&bytes[(offset - start) as usize..]).read(buffer)
            }
            _ => self.read_original(buffer, offset),
        }
    }

    /// An unreadable sector reads as zeros, so the checksums and hashes confine it like any other damage.
    fn read_original(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        let offset = offset.saturating_add(self.range.start);
        let length = self.range.end.saturating_sub(offset).min(buffer.len() as u64);
        let buffer = &mut buffer[..length as usize];
        let read_bytes = |buffer: &mut [u8]| {
            cfg_select! {
                windows => std::os::windows::fs::FileExt::seek_read(&*self.file, buffer, offset),
                _ => std::os::unix::fs::FileExt::read_at(&*self.file, buffer, offset),
            }
        };
        let sector_length = buffer.len().min((SECTOR_BYTES - offset % SECTOR_BYTES) as usize);
        match read_bytes(buffer).or_else(|_| read_bytes(&mut buffer[..sector_length])) {
            Err(error) if error.raw_os_error() == Some(MEDIUM_ERROR_CODE) => {
                io::repeat(0).read(&mut buffer[..sector_length])
            }
            result => result,
        }
    }
}

/// A position of its own in a file that several threads read.
pub(super) struct FileCursor<'a> {
    source: &'a RepairedFile,
    offset: u64,
}

impl Read for FileCursor<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.source.read_at(buffer, self.offset).inspect(|length| self.offset += *length as u64)
    }
}

impl Seek for FileCursor<'_> {
    fn seek(&mut self, position: SeekFrom) -> io::Result<u64> {
        let offset = match position {
            SeekFrom::Start(offset) => Some(offset),
            SeekFrom::Current(delta) => self.offset.checked_add_signed(delta),
            SeekFrom::End(delta) => (self.source.range.end - self.source.range.start).checked_add_signed(delta),
        };
        self.offset = offset.ok_or(io::ErrorKind::InvalidInput)?;
        Ok(self.offset)
    }
}
