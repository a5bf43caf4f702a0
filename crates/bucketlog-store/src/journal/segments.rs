//! The journal's files. Each is named after the position of its first byte, and ends where the next one starts.
//!
//! New segments are on the first disk, from which compacted ones can spill. Releases up to 0.3 spread them over all disks.
//!
//! A compacted file can replace several segments, so its name also has its end, except in version 1.

use std::collections::BTreeMap;
use std::io;
use std::ops::{Range, RangeInclusive};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use parking_lot::RwLock;
use quick_cache::sync::Cache;

use super::blocks::BLOCK;
use super::compacted::ExtentTable;
use super::frame::Location;
use super::listing::SegmentFile;
use super::parity::JournalParity;
use crate::disks::Disk;
use crate::footers::Footers;
use crate::platform::{Caching, Directory, FileReader, FileWriter, ignore_missing};
use crate::progress::is_device_error;

const MAX_OPEN_FILES: usize = 128;
const MAX_NEIGHBOR_COUNT: usize = 64;
/// The segments that are listed while their lock is held. A write may wait for it.
const LIST_STEP_COUNT: usize = 256;
pub(super) const ORIGINAL_EXTENSION: &str = "segment";
pub(super) const COMPACTED_EXTENSION: &str = "compacted";
pub(super) const TEMPORARY_EXTENSION: &str = "temporary";
/// Files of zeros, each of which lets one start write its boot record to a full disk.
const SPARE_FILE_NAMES: [&str; 2] = ["spare-1", "spare-2"];
pub(super) const SPARE_FILE_BYTES: u64 = 512 << 10;

pub(crate) struct Segments {
    disks: Vec<Disk>,
    /// By start position.
    segments: RwLock<BTreeMap<u64, Segment>>,
    /// The start of the last segment, or `u64::MAX` if it is not known without `segments`.
    last_start: AtomicU64,
    /// The length of all files but the last. It changes under the lock of `segments`.
    ended_bytes: AtomicU64,
    open_files: Cache<u64, Arc<SegmentReader>>,
    pub footers: Footers,
    pub parity: JournalParity,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct Segment {
    pub disk_index: usize,
    /// The length of the file, if it is compacted.
    pub compacted_bytes: Option<u64>,
    /// The end position in the file's name.
    pub end: Option<u64>,
}

impl Segment {
    /// Returns the bytes that the file takes, if the segment has `positions`.
    pub fn count_bytes(self, positions: &Range<u64>) -> u64 {
        self.compacted_bytes.unwrap_or(positions.end.saturating_sub(positions.start))
    }

    pub fn get_name(self, start: u64) -> String {
        let extension = if self.compacted_bytes.is_some() { COMPACTED_EXTENSION } else { ORIGINAL_EXTENSION };
        let end = self.end.map_or_else(String::new, |end| format!("-{end:016x}"));
        format!("{start:016x}{end}.{extension}")
    }
}

impl Segments {
    /// `files` do not overlap.
    pub fn new(disks: Vec<Disk>, files: &[SegmentFile]) -> Self {
        let segments = files.iter().map(|file| (file.start, file.segment)).collect();
        Self {
            disks,
            ended_bytes: count_ended_bytes(&segments, 0..=u64::MAX).into(),
            segments: RwLock::new(segments),
            last_start: u64::MAX.into(),
            open_files: Cache::new(MAX_OPEN_FILES),
            footers: Footers::default(),
            parity: JournalParity::default(),
        }
    }

    /// Returns a segment's start that one of `gaps` reaches. File lengths do not show that, because zero fill can hide an
    /// unfinished copy or a missing short segment.
    pub fn find_missing_end(&self, gaps: &[Range<u64>]) -> Option<u64> {
        gaps.iter().find_map(|gap| self.find_next_start(gap.start).filter(|start| *start <= gap.end))
    }

    pub fn disks(&self) -> &[Disk] {
        &self.disks
    }

    /// Returns the directory and the name of the file of the segment at `start`.
    pub fn find_file(&self, start: u64) -> Option<(&dyn Directory, String)> {
        self.segments.read().get(&start).map(|segment| (self.get_directory(*segment), segment.get_name(start)))
    }

    /// Returns the start of the segment with `positions`, and their offsets in its file, unless compaction has removed them.
    pub fn locate_positions(&self, positions: Range<u64>) -> io::Result<Option<(u64, Range<u64>)>> {
        let (reader, offset) = self.open_reader(positions.start)?;
        let offsets = offset..offset + (positions.end - positions.start);
        let offsets = match &reader.table {
            // A scan's read of one block of positions fails together with either of its blocks in the file.
            Some(table) => table
                .locate_range(&*reader.file, offsets)?
                .map(|(start, length)| start.saturating_sub(BLOCK)..start + u64::from(length) + BLOCK),
            None => Some(offsets),
        };
        Ok(offsets.map(|offsets| (positions.start - offset, offsets)))
    }

    pub fn get_disk_index(&self, start: u64) -> Option<usize> {
        self.segments.read().get(&start).map(|segment| segment.disk_index)
    }

    /// Opens the file of the segment at `start`, which must exist.
    pub fn open_file(&self, start: u64) -> io::Result<Box<dyn FileReader>> {
        let segment = self.segments.read()[&start];
        self.get_directory(segment).open_reader(&segment.get_name(start), Caching::Buffered)
    }

    /// Durably creates the empty file of the segment at `start`, which must be registered.
    pub fn create_file(&self, start: u64) -> io::Result<Box<dyn FileWriter>> {
        let segment = self.segments.read()[&start];
        let file = self.get_directory(segment).create_file(&segment.get_name(start), Caching::Direct)?;
        self.get_directory(segment).sync().map(|()| file)
    }

    /// Durably creates the spare files that do not exist.
    pub fn create_spare_files(&self) -> io::Result<()> {
        let journal = self.disks[0].get_journal();
        for name in SPARE_FILE_NAMES {
            if !journal.contains_name(name)? {
                journal.replace_file(name, &vec![0; SPARE_FILE_BYTES as usize])?;
            }
        }
        Ok(())
    }

    /// Frees the space of one spare file. Returns false if there is none.
    pub fn remove_spare_file(&self) -> io::Result<bool> {
        let Some(journal) = self.disks[0].find_journal()? else { return Ok(false) };
        for name in SPARE_FILE_NAMES {
            if ignore_missing(journal.remove_file(name))?.is_some() {
                return journal.sync().map(|()| true);
            }
        }
        Ok(false)
    }

    /// Durably makes a spare file that of the segment at `start`, which has no durable record. Another program could take the
    /// space that deleting it would free.
    pub fn take_spare_file(&self, start: u64) -> io::Result<Option<Box<dyn FileWriter>>> {
        let (journal, name) = (self.disks[0].get_journal(), Segment::default().get_name(start));
        for spare_name in SPARE_FILE_NAMES {
            if ignore_missing(journal.rename(spare_name, &name))?.is_some() {
                self.open_files.remove(&start);
                return journal.sync().and_then(|()| journal.open_writer(&name)).map(Some);
            }
        }
        Ok(None)
    }

    /// Creates the file for [`Self::install_compacted`].
    pub fn create_temporary_file(&self, start: u64, disk_index: usize) -> io::Result<Box<dyn FileWriter>> {
        self.disks[disk_index].get_journal().create_file(&get_temporary_name(start), Caching::Direct)
    }

    pub fn remove_temporary_file(&self, start: u64, disk_index: usize) -> io::Result<()> {
        self.disks[disk_index].get_journal().remove_file(&get_temporary_name(start))
    }

    /// Lists each segment but the last, with its positions.
    pub fn list_ended_segments(&self) -> Vec<(Range<u64>, Segment)> {
        let mut segments = self.list_segments(0);
        segments.pop();
        segments
    }

    /// Lists each segment with its positions. The last one ends at `end`, or is empty if it has started since the caller read `end`.
    pub fn list_segments(&self, end: u64) -> Vec<(Range<u64>, Segment)> {
        let mut list = Vec::<(Range<u64>, Segment)>::new();
        loop {
            let (previous_count, next_start) =
                (list.len(), list.last().map_or(0, |(last, _)| last.start.saturating_add(1)));
            list.reserve(LIST_STEP_COUNT);
            for (&start, &segment) in self.segments.read().range(next_start..).take(LIST_STEP_COUNT) {
                list.last_mut().into_iter().for_each(|(previous, _)| previous.end = start);
                list.push((start..end.max(start), segment));
            }
            if list.len() < previous_count + LIST_STEP_COUNT {
                return list;
            }
        }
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
                None => start.saturating_add(self.get_directory(segment).get_file_length(&segment.get_name(start))?),
            };
        }
        Ok(ranges)
    }

    /// Registers a segment without a file for every `footer_count` footers of a missing range, so that compaction rewrites
    /// a long one in parts. The first part goes with the segment before it.
    pub fn add_missing_segments(&self, damaged_ranges: &[Range<u64>], footer_count: usize) -> io::Result<()> {
        if damaged_ranges.is_empty() {
            return Ok(());
        }
        for range in self.list_missing_ranges()?.into_iter().filter(|range| self.footers.overlaps_range(range)) {
            let starts = std::iter::successors(Some(range.start), |&start| Some(self.footers.find_next_start(start)));
            let starts = starts.take_while(|start| *start < range.end).step_by(footer_count);
            starts.skip(usize::from(range.start > 0)).for_each(|start| self.add_segment(start));
        }
        if self.find_start(0).is_none() && damaged_ranges.iter().any(|range| range.start == 0) {
            self.add_segment(0);
        }
        Ok(())
    }

    pub fn is_compacted(&self, position: u64) -> bool {
        self.segments
            .read()
            .range(..=position)
            .next_back()
            .is_some_and(|(_, segment)| segment.compacted_bytes.is_some())
    }

    pub fn has_compacted(&self) -> bool {
        self.segments.read().values().any(|segment| segment.compacted_bytes.is_some())
    }

    /// Returns true if a segment is on an extra disk.
    pub fn has_spilled(&self) -> bool {
        self.segments.read().values().any(|segment| segment.disk_index > 0)
    }

    /// Like [`Self::list_segments`], with the bytes that each file takes.
    pub fn list_sizes(&self, end: u64) -> Vec<(Range<u64>, u64)> {
        let segments = self.list_segments(end).into_iter();
        segments.map(|(positions, segment)| (positions.clone(), segment.count_bytes(&positions))).collect()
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
        let segments = self.segments.read();
        let last_bytes = segments.last_key_value().map_or(0, |(&start, last)| last.count_bytes(&(start..end)));
        self.ended_bytes.load(Ordering::Relaxed) + last_bytes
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

    /// Registers the segment at `start`, on the first disk.
    pub fn add_segment(&self, start: u64) {
        let mut segments = self.segments.write();
        self.change_segments(&mut segments, start..=start, |segments| segments.insert(start, Segment::default()));
        self.open_files.remove(&start);
        self.last_start.store(segments.keys().next_back().copied().unwrap_or(start), Ordering::Relaxed);
    }

    /// Durably replaces the segments at `positions` with their temporary file on disk `disk_index`, which is durable
    /// and has `byte_count` bytes.
    pub fn install_compacted(&self, positions: Range<u64>, disk_index: usize, byte_count: u64) -> io::Result<()> {
        let compacted = Segment { disk_index, compacted_bytes: Some(byte_count), end: Some(positions.end) };
        let (directory, name) = (self.get_directory(compacted), compacted.get_name(positions.start));
        self.parity.remove_files(|start| positions.contains(&start))?;
        directory.rename(&get_temporary_name(positions.start), &name)?;
        let mut segments = self.segments.write();
        let replaced = self.change_segments(&mut segments, positions.start..=positions.end, |segments| {
            let replaced = Vec::from_iter(segments.extract_if(positions.clone(), |_, _| true));
            segments.insert(positions.start, compacted);
            replaced
        });
        // Closing the last descriptor of a large file is slow, so it happens after the lock is released.
        let _replaced_readers: Vec<_> = replaced.iter().map(|(start, _)| self.open_files.remove(start)).collect();
        drop(segments);
        directory.sync()?;
        for &(start, segment) in &replaced {
            if (segment.disk_index, &segment.get_name(start)) != (disk_index, &name) {
                ignore_missing(self.get_directory(segment).remove_file(&segment.get_name(start)))?;
            }
        }
        // A start could prefer a file of the same name on another disk to the new one.
        if replaced[0].1.disk_index == disk_index { Ok(()) } else { self.get_directory(replaced[0].1).sync() }
    }

    /// Removes the bytes of the last segment from position `end` on.
    pub fn truncate(&self, end: u64) -> io::Result<()> {
        self.parity.remove_files(|start| start >= end)?;
        let mut segments = self.segments.write();
        let Some((&start, &segment)) = segments.last_key_value() else { return Ok(()) };
        let (directory, name) = (self.get_directory(segment), segment.get_name(start));
        self.open_files.clear();
        if end <= start {
            self.change_segments(&mut segments, start..=start, BTreeMap::pop_last);
            directory.remove_file(&name)?;
            directory.sync()
        } else if segment.compacted_bytes.is_none() {
            directory.truncate_file(&name, end - start)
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
        let (file, length) = (&*reader.file, location.length as usize);
        let Some(table) = &reader.table else { return file.read_uncached(offset, length) };
        let mut bytes = vec![0; length];
        table.read_exact_at(file, &mut bytes, offset, |records, offset| {
            file.read_uncached(offset, records.len()).map(|read| records.copy_from_slice(&read))
        })?;
        Ok(bytes.into())
    }

    /// Returns true if the disk of the segment that holds `position` answers a read that bypasses the page cache. One
    /// bad block does not prevent that.
    pub fn is_disk_readable(&self, position: u64) -> bool {
        let segments = self.segments.read();
        let Some((&start, segment)) = segments.range(..=position).next_back() else { return false };
        let others = segments.iter().filter(|other| *other.0 != start && other.1.disk_index == segment.disk_index);
        let starts: Vec<u64> = others.map(|(&start, _)| start).take(1).chain([start]).collect();
        drop(segments);
        starts.into_iter().filter_map(|start| self.open_reader(start).ok()).any(|(reader, _)| {
            [0, reader.file.get_length().unwrap_or(0).saturating_sub(1)].into_iter().any(|offset| {
                let result = match reader.file.read_uncached(offset, 1) {
                    Err(error) if error.kind() == io::ErrorKind::Unsupported => {
                        reader.file.read_exact_at(&mut [0], offset)
                    }
                    result => result.map(drop),
                };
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
                // The next segment may be missing.
                .filter(|table| offset < table.get_length())
                .is_some_and(|table| matches!(table.locate_range(&*reader.file, offset..offset + 1), Ok(None)))
        })
    }

    pub fn prefetch_bytes(&self, location: Location) -> io::Result<()> {
        let (reader, offset) = self.open_reader(location.position)?;
        let span = match &reader.table {
            Some(table) => table.locate_range(&*reader.file, offset..offset + u64::from(location.length))?,
            None => Some((offset, location.length)),
        };
        span.map_or(Ok(()), |(offset, length)| reader.file.prefetch_bytes(offset, length))
    }

    /// Returns the segment that holds `position`, and the offset in it.
    pub fn open_reader(&self, position: u64) -> io::Result<(Arc<SegmentReader>, u64)> {
        // The lock keeps compaction from removing the file between the lookup and the opening.
        let segments = self.segments.read();
        let (&start, &segment) = segments.range(..=position).next_back().ok_or(io::ErrorKind::NotFound)?;
        let reader = self.open_files.get_or_insert_with(&start, || {
            let (directory, name) = (self.get_directory(segment), segment.get_name(start));
            let file = directory.open_reader(&name, Caching::Direct)?;
            let load_table = if segment.end.is_some() { ExtentTable::load::<u64> } else { ExtentTable::load::<u32> };
            let table = segment.compacted_bytes.map(|_| load_table(&*file)).transpose()?;
            io::Result::Ok(Arc::new(SegmentReader { path: directory.path().join(name), file, table }))
        })?;
        Ok((reader, position - start))
    }

    /// Calls `change_map`, which changes only the segments that start at `starts`.
    fn change_segments<T>(
        &self,
        segments: &mut BTreeMap<u64, Segment>,
        starts: RangeInclusive<u64>,
        change_map: impl FnOnce(&mut BTreeMap<u64, Segment>) -> T,
    ) -> T {
        // The previous segment's end may change.
        let starts = segments.range(..*starts.start()).next_back().map_or(0, |(&start, _)| start)..=*starts.end();
        let other_bytes = self.ended_bytes.load(Ordering::Relaxed) - count_ended_bytes(segments, starts.clone());
        let result = change_map(segments);
        self.ended_bytes.store(other_bytes + count_ended_bytes(segments, starts), Ordering::Relaxed);
        result
    }

    fn get_directory(&self, segment: Segment) -> &dyn Directory {
        self.disks[segment.disk_index].get_journal()
    }
}

/// Returns the length of the files that start at `starts`, except for the journal's last one.
fn count_ended_bytes(segments: &BTreeMap<u64, Segment>, starts: RangeInclusive<u64>) -> u64 {
    let ends = segments.range(*starts.start()..).skip(1);
    segments.range(starts).zip(ends).map(|((&start, segment), (&end, _))| segment.count_bytes(&(start..end))).sum()
}

fn get_temporary_name(start: u64) -> String {
    format!("{start:016x}.{TEMPORARY_EXTENSION}")
}

/// Reads a segment by its original offsets, whether or not it is compacted.
pub(crate) struct SegmentReader {
    path: PathBuf,
    file: Box<dyn FileReader>,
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
        self.file.evict_pages()
    }

    /// Returns the segment's length before any compaction.
    pub fn get_length(&self) -> io::Result<u64> {
        self.table.as_ref().map_or_else(|| self.file.get_length(), |table| Ok(table.get_length()))
    }

    /// Lists the offsets that hold records. It may omit those before `start`.
    pub fn list_extents(&self, start: u64) -> Box<dyn Iterator<Item = io::Result<Range<u64>>> + '_> {
        match &self.table {
            Some(table) => Box::new(table.list_extents(&*self.file, start)),
            None => Box::new(std::iter::once(self.get_length().map(|length| 0..length))),
        }
    }

    pub fn read_exact_at(&self, bytes: &mut [u8], offset: u64) -> io::Result<()> {
        match &self.table {
            Some(table) => {
                table.read_exact_at(&*self.file, bytes, offset, |bytes, offset| self.file.read_exact_at(bytes, offset))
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
        let segments = Segments::new(Vec::new(), &[]);
        [0, 4096].into_iter().for_each(|start| segments.add_segment(start));
        assert_eq!(segments.list_sizes(100), [(0..4096, 4096), (4096..4096, 0)]);
    }

    #[test]
    fn list_and_total_cover_more_segments_than_one_step() {
        let (segments, count) = (Segments::new(Vec::new(), &[]), 2 * LIST_STEP_COUNT as u64);
        (1..=count).for_each(|index| segments.add_segment(10 * index));
        let expected = Vec::from_iter((1..=count).map(|index| (10 * index..10 * index + 10, 10)));
        assert_eq!(
            (segments.list_sizes(10 * count + 10), segments.count_bytes(10 * count + 10)),
            (expected, 10 * count)
        );
    }
}
