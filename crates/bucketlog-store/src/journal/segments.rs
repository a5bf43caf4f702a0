//! The journal's files. Each is named after the position of its first byte, and ends where the next one starts.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bucketlog_fs::sync_directory;
use parking_lot::RwLock;
use quick_cache::sync::Cache;

use super::compacted::ExtentTable;
use super::file::{disable_read_ahead, prefetch_bytes};
use super::frame::Location;
use crate::directory::ignore_missing;

const MAX_OPEN_FILES: usize = 128;
const ORIGINAL_EXTENSION: &str = "segment";
const COMPACTED_EXTENSION: &str = "compacted";
const TEMPORARY_EXTENSION: &str = "temporary";

pub(crate) struct Segments {
    /// One for each disk.
    directories: Vec<PathBuf>,
    /// By start position.
    segments: RwLock<BTreeMap<u64, Segment>>,
    open_files: Cache<u64, Arc<SegmentReader>>,
}

#[derive(Clone, Copy, Default)]
struct Segment {
    directory_index: usize,
    /// The length of the file, if it is compacted.
    compacted_bytes: Option<u64>,
}

impl Segments {
    /// Lists the segments in `directories`, and removes the files that an interrupted compaction left.
    pub fn open(directories: Vec<PathBuf>) -> io::Result<Self> {
        let mut segments = BTreeMap::new();
        for (directory_index, directory) in directories.iter().enumerate() {
            for entry in fs::read_dir(directory)? {
                let path = entry?.path();
                let Some((start, extension)) = parse_file_name(&path) else { continue };
                let compacted_bytes = match extension {
                    COMPACTED_EXTENSION => Some(fs::metadata(&path)?.len()),
                    ORIGINAL_EXTENSION if !path.with_extension(COMPACTED_EXTENSION).try_exists()? => None,
                    ORIGINAL_EXTENSION | TEMPORARY_EXTENSION => {
                        // The compacted file's name must be durable before the original is removed.
                        sync_directory(directory)?;
                        fs::remove_file(&path)?;
                        continue;
                    }
                    _ => continue,
                };
                segments.insert(start, Segment { directory_index, compacted_bytes });
            }
        }
        Ok(Self { directories, segments: RwLock::new(segments), open_files: Cache::new(MAX_OPEN_FILES) })
    }

    pub fn directories(&self) -> &[PathBuf] {
        &self.directories
    }

    /// Requires that a segment starts at `start`.
    pub fn get_path(&self, start: u64) -> PathBuf {
        self.build_path(start, self.segments.read()[&start])
    }

    pub fn get_temporary_path(&self, start: u64) -> PathBuf {
        self.get_path(start).with_extension(TEMPORARY_EXTENSION)
    }

    pub fn list_starts(&self) -> Vec<u64> {
        self.segments.read().keys().copied().collect()
    }

    pub fn has_compacted(&self) -> bool {
        self.segments.read().values().any(|segment| segment.compacted_bytes.is_some())
    }

    /// Lists each segment's positions and the bytes that its file takes. The last segment ends at `end`.
    pub fn list_sizes(&self, end: u64) -> Vec<(Range<u64>, u64)> {
        let segments = self.segments.read();
        let ends = segments.keys().skip(1).copied().chain([end]);
        let describe = |((&start, segment), end): ((&u64, &Segment), u64)| {
            (start..end, segment.compacted_bytes.unwrap_or(end.saturating_sub(start)))
        };
        segments.iter().zip(ends).map(describe).collect()
    }

    /// Returns the total length of the files, if the last segment ends at `end`.
    pub fn count_bytes(&self, end: u64) -> u64 {
        self.list_sizes(end).iter().map(|(_, byte_count)| byte_count).sum()
    }

    /// Returns the start of the segment that contains `position`.
    pub fn find_start(&self, position: u64) -> Option<u64> {
        self.segments.read().range(..=position).next_back().map(|(&start, _)| start)
    }

    pub fn find_next_start(&self, position: u64) -> Option<u64> {
        self.segments.read().range(position.saturating_add(1)..).next().map(|(&start, _)| start)
    }

    /// Registers the segment at `start`, or changes its directory before its file is created.
    pub fn add_segment(&self, start: u64, directory_index: usize) {
        self.segments.write().insert(start, Segment { directory_index, compacted_bytes: None });
    }

    /// Durably replaces the segment's file with its temporary file, which is durable and has `byte_count` bytes.
    pub fn install_compacted(&self, start: u64, byte_count: u64) -> io::Result<()> {
        let path = self.get_temporary_path(start);
        fs::rename(&path, path.with_extension(COMPACTED_EXTENSION))?;
        path.parent().map_or(Ok(()), sync_directory)?;
        let mut segments = self.segments.write();
        segments.entry(start).or_default().compacted_bytes = Some(byte_count);
        // Closing the last descriptor of a large file is slow, so it happens after the lock is released.
        let _replaced_reader = self.open_files.remove(&start);
        drop(segments);
        ignore_missing(fs::remove_file(path.with_extension(ORIGINAL_EXTENSION)))
    }

    /// Removes the bytes of the last segment from position `end` on.
    pub fn truncate(&self, end: u64) -> io::Result<()> {
        let mut segments = self.segments.write();
        let Some((&start, &segment)) = segments.last_key_value() else { return Ok(()) };
        let path = self.build_path(start, segment);
        self.open_files.clear();
        if end <= start {
            segments.pop_last();
            fs::remove_file(path)?;
            sync_directory(&self.directories[segment.directory_index])
        } else if segment.compacted_bytes.is_none() {
            let file = File::options().write(true).open(path)?;
            file.set_len(end - start)?;
            file.sync_all()
        } else {
            Ok(())
        }
    }

    pub fn read_bytes(&self, location: Location) -> io::Result<Vec<u8>> {
        let (reader, offset) = self.open_reader(location.position)?;
        let mut bytes = vec![0; location.length as usize];
        reader.read_exact_at(&mut bytes, offset)?;
        Ok(bytes)
    }

    /// Returns true if compaction has removed the record at `location`.
    pub fn is_removed(&self, location: Location) -> bool {
        self.open_reader(location.position).is_ok_and(|(reader, offset)| {
            reader
                .table
                .as_ref()
                .is_some_and(|table| matches!(table.locate_range(&reader.file, offset..offset + 1), Ok(None)))
        })
    }

    pub fn prefetch_bytes(&self, location: Location) -> io::Result<()> {
        let (reader, offset) = self.open_reader(location.position)?;
        let span = match &reader.table {
            Some(table) => table.locate_range(&reader.file, offset..offset + u64::from(location.length))?,
            None => Some((offset, location.length)),
        };
        span.map_or(Ok(()), |(offset, length)| prefetch_bytes(&reader.file, offset, length))
    }

    /// Returns the segment that holds `position`, and the offset in it.
    pub fn open_reader(&self, position: u64) -> io::Result<(Arc<SegmentReader>, u64)> {
        // The lock keeps compaction from removing the file between the lookup and the opening.
        let segments = self.segments.read();
        let (&start, &segment) = segments.range(..=position).next_back().ok_or(io::ErrorKind::NotFound)?;
        let reader = self.open_files.get_or_insert_with(&start, || {
            let file = File::open(self.build_path(start, segment))?;
            disable_read_ahead(&file)?;
            let table = segment.compacted_bytes.map(|_| ExtentTable::load(&file)).transpose()?;
            io::Result::Ok(Arc::new(SegmentReader { file, table }))
        })?;
        Ok((reader, position - start))
    }

    fn build_path(&self, start: u64, segment: Segment) -> PathBuf {
        let extension = if segment.compacted_bytes.is_some() { COMPACTED_EXTENSION } else { ORIGINAL_EXTENSION };
        self.directories[segment.directory_index].join(format!("{start:016x}.{extension}"))
    }
}

/// Returns the start position and the extension in a segment file's name.
fn parse_file_name(path: &Path) -> Option<(u64, &str)> {
    let (digits, extension) = path.file_name()?.to_str()?.split_once('.')?;
    // Positions stay far below 2^63, so sums of positions and lengths cannot overflow.
    let start = u64::from_str_radix(digits, 16).ok().filter(|start| digits.len() == 16 && start >> 63 == 0)?;
    Some((start, extension))
}

/// Reads a segment by its original offsets, whether or not it is compacted.
pub(crate) struct SegmentReader {
    file: File,
    table: Option<ExtentTable>,
}

impl SegmentReader {
    pub fn is_compacted(&self) -> bool {
        self.table.is_some()
    }

    /// Returns the segment's length before any compaction.
    pub fn get_length(&self) -> io::Result<u64> {
        self.table.as_ref().map_or_else(|| Ok(self.file.metadata()?.len()), |table| Ok(table.get_length()))
    }

    /// Lists the offsets that hold records.
    pub fn list_extents(&self) -> io::Result<Vec<Range<u64>>> {
        match &self.table {
            Some(table) => table.list_extents(&self.file),
            None => Ok(std::iter::once(0..self.get_length()?).collect()),
        }
    }

    pub fn read_exact_at(&self, bytes: &mut [u8], offset: u64) -> io::Result<()> {
        match &self.table {
            Some(table) => table.read_exact_at(&self.file, bytes, offset),
            None => self.file.read_exact_at(bytes, offset),
        }
    }
}
