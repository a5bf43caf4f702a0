//! The journal's files. Each is named after the position of its first byte, and ends where the next one starts.
//!
//! A compacted file can replace several segments, so its name also has its end, except in version 1.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use bucketlog_fs::sync_directory;
use bytes::Bytes;
use parking_lot::{Mutex, RwLock};
use quick_cache::sync::Cache;

use super::compacted::ExtentTable;
use super::file::{disable_read_ahead, evict_pages, open_direct, prefetch_bytes, read_direct};
use super::frame::Location;
use crate::directory::ignore_missing;
use crate::progress::is_device_error;

const MAX_OPEN_FILES: usize = 128;
const MAX_NEIGHBOR_COUNT: usize = 64;
const ORIGINAL_EXTENSION: &str = "segment";
const COMPACTED_EXTENSION: &str = "compacted";
const TEMPORARY_EXTENSION: &str = "temporary";

pub(crate) struct Segments {
    /// One for each disk.
    directories: Vec<PathBuf>,
    /// The files that an interrupted compaction left.
    obsolete_paths: Mutex<Vec<PathBuf>>,
    are_extra_directories_enabled: AtomicBool,
    /// By start position.
    segments: RwLock<BTreeMap<u64, Segment>>,
    /// The start of the last segment, or `u64::MAX` if it is not known without `segments`.
    last_start: AtomicU64,
    open_files: Cache<u64, Arc<SegmentReader>>,
}

#[derive(Clone, Copy, Default)]
struct Segment {
    directory_index: usize,
    /// The length of the file, if it is compacted.
    compacted_bytes: Option<u64>,
    /// The end position in the file's name.
    end: Option<u64>,
}

impl Segments {
    /// Lists the segments in those of `directories` that exist. Changes nothing.
    pub fn open(directories: Vec<PathBuf>) -> io::Result<Self> {
        let (mut files, mut obsolete_paths) = (Vec::new(), Vec::new());
        for (directory_index, directory) in directories.iter().enumerate() {
            if !directory.try_exists()? {
                continue;
            }
            for entry in fs::read_dir(directory)? {
                let path = entry?.path();
                let Some((start, end, extension)) = parse_file_name(&path) else { continue };
                let compacted_bytes = match extension {
                    COMPACTED_EXTENSION => Some(fs::metadata(&path)?.len()),
                    ORIGINAL_EXTENSION => None,
                    TEMPORARY_EXTENSION => {
                        obsolete_paths.push(path);
                        continue;
                    }
                    _ => continue,
                };
                files.push((start, Segment { directory_index, compacted_bytes, end }, path));
            }
        }
        files.sort_by_key(|(start, segment, _)| (*start, Reverse((segment.end, segment.compacted_bytes))));
        let (mut segments, mut next_start) = (BTreeMap::new(), 0);
        for (start, segment, path) in files {
            if start < next_start {
                obsolete_paths.push(path);
            } else {
                next_start = segment.end.unwrap_or(0).max(start + 1);
                segments.insert(start, segment);
            }
        }
        Ok(Self {
            directories,
            obsolete_paths: obsolete_paths.into(),
            are_extra_directories_enabled: AtomicBool::new(false),
            segments: RwLock::new(segments),
            last_start: u64::MAX.into(),
            open_files: Cache::new(MAX_OPEN_FILES),
        })
    }

    /// Removes the obsolete files of `directories`.
    pub fn remove_obsolete_files(&self, directories: &[PathBuf]) -> io::Result<()> {
        // A compacted file's name must be durable before the files that it replaces are removed.
        self.directories.iter().try_for_each(|directory| sync_directory(directory))?;
        let is_selected = |path: &mut PathBuf| directories.iter().any(|directory| path.parent() == Some(directory));
        self.obsolete_paths.lock().extract_if(.., is_selected).try_for_each(fs::remove_file)
    }

    pub fn enable_extra_directories(&self) -> io::Result<()> {
        if self.has_disabled_directories() {
            self.remove_obsolete_files(&self.directories[1..])?;
            self.are_extra_directories_enabled.store(true, Ordering::Release);
        }
        Ok(())
    }

    /// Returns true while there are extra directories in which no segment may be created or replaced.
    pub fn has_disabled_directories(&self) -> bool {
        self.directories.len() > 1 && !self.are_extra_directories_enabled.load(Ordering::Acquire)
    }

    /// Returns a segment's start that one of `gaps` reaches. File lengths do not show that, because zero fill can hide an
    /// unfinished copy or a missing short segment.
    pub fn find_missing_end(&self, gaps: &[Range<u64>]) -> Option<u64> {
        gaps.iter().find_map(|gap| self.find_next_start(gap.start).filter(|start| *start <= gap.end))
    }

    pub fn directories(&self) -> &[PathBuf] {
        &self.directories
    }

    /// Requires that a segment starts at `start`.
    pub fn get_path(&self, start: u64) -> PathBuf {
        self.build_path(start, self.segments.read()[&start])
    }

    pub fn get_temporary_path(&self, start: u64, directory_index: usize) -> PathBuf {
        self.build_path(start, Segment { directory_index, ..Segment::default() }).with_extension(TEMPORARY_EXTENSION)
    }

    pub fn get_directory_index(&self, start: u64) -> Option<usize> {
        self.segments.read().get(&start).map(|segment| segment.directory_index)
    }

    /// Durably removes the file, if any, of the segment at `start`, which has no durable record.
    pub fn remove_file(&self, start: u64) -> io::Result<()> {
        let segment = self.segments.read()[&start];
        ignore_missing(fs::remove_file(self.build_path(start, segment)))?;
        sync_directory(&self.directories[segment.directory_index])
    }

    pub fn list_starts(&self) -> Vec<u64> {
        self.segments.read().keys().copied().collect()
    }

    /// Lists the positions before the last segment for which a file is missing or too short.
    pub fn list_missing_ranges(&self) -> io::Result<Vec<Range<u64>>> {
        let (mut ranges, mut previous_end) = (Vec::new(), 0);
        for (&start, &segment) in self.segments.read().iter() {
            ranges.extend(Some(previous_end..start).filter(|range| !range.is_empty()));
            previous_end = match segment.compacted_bytes {
                Some(_) => segment.end.unwrap_or(u64::MAX),
                None => start.saturating_add(fs::metadata(self.build_path(start, segment))?.len()),
            };
        }
        Ok(ranges)
    }

    pub fn has_compacted(&self) -> bool {
        self.segments.read().values().any(|segment| segment.compacted_bytes.is_some())
    }

    /// Lists each segment's positions and the bytes that its file takes. The last segment ends at `end`, or is
    /// empty if it has started since the caller read `end`.
    pub fn list_sizes(&self, end: u64) -> Vec<(Range<u64>, u64)> {
        let segments = self.segments.read();
        let ends = segments.keys().skip(1).copied().chain([end]);
        let describe = |((&start, segment), end): ((&u64, &Segment), u64)| {
            (start..end.max(start), segment.compacted_bytes.unwrap_or(end.saturating_sub(start)))
        };
        segments.iter().zip(ends).map(describe).collect()
    }

    /// Extends `positions`, those of one segment, over the adjacent compacted segments of at most `max_bytes` each.
    pub fn add_small_neighbors(&self, positions: Range<u64>, max_bytes: u64) -> Range<u64> {
        let segments = self.segments.read();
        let is_small =
            |(_, segment): &(&u64, &Segment)| segment.compacted_bytes.is_some_and(|bytes| bytes <= max_bytes);
        let earlier = segments.range(..positions.start).rev().take_while(is_small).take(MAX_NEIGHBOR_COUNT);
        let later_count = segments.range(positions.end..).take_while(is_small).take(MAX_NEIGHBOR_COUNT).count();
        let get_start = |segment: Option<(&u64, _)>, default| segment.map_or(default, |(&start, _)| start);
        get_start(earlier.last(), positions.start)
            ..get_start(segments.range(positions.end..).nth(later_count), positions.end)
    }

    /// Returns the total length of the files, if the last segment ends at `end`.
    pub fn count_bytes(&self, end: u64) -> u64 {
        self.list_sizes(end).iter().map(|(_, byte_count)| byte_count).sum()
    }

    /// Returns the start of the segment that contains `position`.
    pub fn find_start(&self, position: u64) -> Option<u64> {
        let last_start = self.last_start.load(Ordering::Relaxed);
        if position >= last_start {
            return Some(last_start);
        }
        self.segments.read().range(..=position).next_back().map(|(&start, _)| start)
    }

    pub fn find_next_start(&self, position: u64) -> Option<u64> {
        self.segments.read().range(position.saturating_add(1)..).next().map(|(&start, _)| start)
    }

    /// Registers the segment at `start`, or changes its directory before its file is created.
    pub fn add_segment(&self, start: u64, directory_index: usize) {
        let mut segments = self.segments.write();
        segments.insert(start, Segment { directory_index, ..Segment::default() });
        self.open_files.remove(&start);
        self.last_start.store(segments.keys().next_back().copied().unwrap_or(start), Ordering::Relaxed);
    }

    /// Durably replaces the segments at `positions` with their temporary file on disk `directory_index`, which is durable
    /// and has `byte_count` bytes.
    pub fn install_compacted(&self, positions: Range<u64>, directory_index: usize, byte_count: u64) -> io::Result<()> {
        let compacted = Segment { directory_index, compacted_bytes: Some(byte_count), end: Some(positions.end) };
        let path = self.build_path(positions.start, compacted);
        fs::rename(self.get_temporary_path(positions.start, directory_index), &path)?;
        let mut segments = self.segments.write();
        let replaced: Vec<_> = segments.extract_if(positions.clone(), |_, _| true).collect();
        segments.insert(positions.start, compacted);
        // Closing the last descriptor of a large file is slow, so it happens after the lock is released.
        let _replaced_readers: Vec<_> = replaced.iter().map(|(start, _)| self.open_files.remove(start)).collect();
        drop(segments);
        sync_directory(&self.directories[directory_index])?;
        let mut replaced_paths =
            replaced.iter().map(|&(start, segment)| self.build_path(start, segment)).filter(|other| *other != path);
        replaced_paths.try_for_each(|other| ignore_missing(fs::remove_file(other)))?;
        // A start could prefer a file of the same name on another disk to the new one.
        match replaced[0].1.directory_index {
            index if index == directory_index => Ok(()),
            index => sync_directory(&self.directories[index]),
        }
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

    /// Like [`Self::read_bytes`], but bypasses the page cache. It fails where the file system has no direct I/O.
    pub fn read_uncached(&self, location: Location) -> io::Result<Bytes> {
        let (reader, offset) = self.open_reader(location.position)?;
        let (file, length) = (reader.direct_file.as_ref().ok_or(io::ErrorKind::Unsupported)?, location.length as usize);
        let Some(table) = &reader.table else { return read_direct(file, offset, length) };
        let mut bytes = vec![0; length];
        table.read_exact_at(&reader.file, &mut bytes, offset, |records, offset| {
            read_direct(file, offset, records.len()).map(|read| records.copy_from_slice(&read))
        })?;
        Ok(bytes.into())
    }

    /// Returns true if the disk of the segment that holds `position` answers a read that bypasses the page cache. One
    /// bad block does not prevent that.
    pub fn is_disk_readable(&self, position: u64) -> bool {
        let segments = self.segments.read();
        let Some((&start, segment)) = segments.range(..=position).next_back() else { return false };
        let others =
            segments.iter().filter(|other| *other.0 != start && other.1.directory_index == segment.directory_index);
        let starts: Vec<u64> = others.map(|(&start, _)| start).take(1).chain([start]).collect();
        drop(segments);
        starts.into_iter().filter_map(|start| self.open_reader(start).ok()).any(|(reader, _)| {
            let (file, length) =
                (reader.direct_file.as_ref(), reader.file.metadata().map_or(0, |metadata| metadata.len()));
            [0, length.saturating_sub(1)].into_iter().any(|offset| {
                let result = read_direct(file.unwrap_or(&reader.file), offset, 1);
                !result.is_err_and(|error| is_device_error(&error))
            })
        })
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
            let path = self.build_path(start, segment);
            let (file, direct_file) = (File::open(&path)?, open_direct(File::options().read(true), &path));
            disable_read_ahead(&file)?;
            let load_table = if segment.end.is_some() { ExtentTable::load::<u64> } else { ExtentTable::load::<u32> };
            let table = segment.compacted_bytes.map(|_| load_table(&file)).transpose()?;
            io::Result::Ok(Arc::new(SegmentReader { path, file, direct_file, table }))
        })?;
        Ok((reader, position - start))
    }

    fn build_path(&self, start: u64, segment: Segment) -> PathBuf {
        let extension = if segment.compacted_bytes.is_some() { COMPACTED_EXTENSION } else { ORIGINAL_EXTENSION };
        let end = segment.end.map_or_else(String::new, |end| format!("-{end:016x}"));
        self.directories[segment.directory_index].join(format!("{start:016x}{end}.{extension}"))
    }
}

/// Returns the start, the end and the extension in a segment file's name.
fn parse_file_name(path: &Path) -> Option<(u64, Option<u64>, &str)> {
    let (name, extension) = path.file_name()?.to_str()?.split_once('.')?;
    // Positions stay far below 2^63, so sums of positions and lengths cannot overflow.
    let parse_position = |digits: &str| {
        u64::from_str_radix(digits, 16).ok().filter(|position| digits.len() == 16 && position >> 63 == 0)
    };
    match name.split_once('-') {
        Some((start, end)) => Some((parse_position(start)?, Some(parse_position(end)?), extension)),
        None => Some((parse_position(name)?, None, extension)),
    }
}

/// Reads a segment by its original offsets, whether or not it is compacted.
pub(crate) struct SegmentReader {
    path: PathBuf,
    file: File,
    direct_file: Option<File>,
    table: Option<ExtentTable>,
}

impl SegmentReader {
    pub fn path(&self) -> &Path {
        &self.path
    }

    pub fn is_compacted(&self) -> bool {
        self.table.is_some()
    }

    pub fn evict_pages(&self) -> io::Result<()> {
        evict_pages(&self.file)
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
            Some(table) => {
                table.read_exact_at(&self.file, bytes, offset, |bytes, offset| self.file.read_exact_at(bytes, offset))
            }
            None => self.file.read_exact_at(bytes, offset),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn segment_that_starts_after_the_end_was_read_is_empty() {
        let segments = Segments::open(Vec::new()).unwrap();
        [0, 4096].into_iter().for_each(|start| segments.add_segment(start, 0));
        assert_eq!(segments.list_sizes(100), [(0..4096, 4096), (4096..4096, 0)]);
    }
}
