//! Reads the journal sequentially, and tells a torn tail from damage.

use std::collections::BTreeSet;
use std::io;
use std::ops::Range;

use bucketlog_protocol::StorageError;

use super::batch::BLOCK_BYTES;
use super::correction::{MAX_CORRECTED_BYTES, correct_header, correct_record};
use super::frame::{HEADER_BYTES, Header, Location, RecordKind};
use super::restoration::visit_damaged_range;
use super::segments::{SegmentReader, Segments};
use crate::progress::{is_data_unreadable, is_device_error};
use crate::record::{EMPTY_ENTRY_RECORD_BYTES, list_entry_locations};

const WINDOW_BYTES: usize = 2 << 20;
/// More failed reads than this in one segment are an outage of the disk, and end the scan.
const MAX_FAILED_BLOCK_COUNT: usize = 1024;
/// The smallest unit that a disk writes atomically.
const SECTOR_BYTES: u64 = 512;

pub(crate) enum ScanItem<'a> {
    Record {
        kind: RecordKind,
        location: Location,
        body: &'a [u8],
    },
    /// Durable bytes that are damaged or missing, that no footer covers, and that may have changed the store's state.
    Gap(Range<u64>),
    /// Damaged entry records, and the start of the first one's body. An entry is repaired when it is read.
    DamagedEntries {
        range: Range<u64>,
        prefix: &'a [u8],
    },
    /// Records that the disk fails to read, that no footer covers, and that may be intact.
    Unreadable {
        range: Range<u64>,
        has_only_entries: bool,
        error: io::Error,
    },
    /// Damaged or missing bytes. The records of their footer follow.
    Restored {
        range: Range<u64>,
        /// True if the bytes can return, with their file or after an outage of the disk.
        may_be_intact: bool,
        has_read_errors: bool,
    },
    /// The following records are those that a compaction kept.
    Compacted,
}

impl ScanItem<'_> {
    pub fn get_positions(&self) -> Option<Range<u64>> {
        match self {
            Self::Record { location, .. } => Some(location.position..location.get_end()),
            Self::Gap(range)
            | Self::DamagedEntries { range, .. }
            | Self::Unreadable { range, .. }
            | Self::Restored { range, .. } => Some(range.clone()),
            Self::Compacted => None,
        }
    }
}

/// Makes the last segment's contents durable, and makes later reads return what the disk holds.
pub(crate) fn sync_tail(segments: &Segments) -> io::Result<()> {
    let Some(&start) = segments.list_starts().last() else { return Ok(()) };
    let file = segments.open_file(start)?;
    file.sync()?;
    file.evict_pages()
}

/// Visits `positions`, which start at a record and end after a durable batch or at `u64::MAX`. Returns the position at which
/// the records end.
pub(crate) fn scan_journal(
    segments: &Segments,
    seed: u64,
    Range { start: mut position, end: max_end }: Range<u64>,
    mut visit_item: impl FnMut(ScanItem<'_>) -> Result<(), StorageError>,
) -> Result<u64, StorageError> {
    let first_start = segments.find_start(position).or_else(|| segments.find_next_start(position));
    for start in std::iter::successors(first_start, |&start| segments.find_next_start(start)) {
        if position >= max_end {
            break;
        }
        if position < start {
            visit_damaged_range(segments, position..start.min(max_end), (true, false), &mut visit_item)?;
            position = start;
        }
        if start >= max_end {
            break;
        }
        position = match segments.open_reader(start) {
            // Neither copy of a compacted segment's table is intact.
            Err(error) if is_data_unreadable(&error) => {
                let end = segments.find_next_start(start).unwrap_or(position + BLOCK_BYTES as u64);
                visit_damaged_range(segments, position..end.min(max_end), (true, false), &mut visit_item)
                    .map(|()| end)?
            }
            Err(error) if is_device_error(&error) => {
                let end = segments.find_next_start(start).unwrap_or(u64::MAX);
                visit_unreadable_table(segments, position..end.min(max_end), error, &mut visit_item).map(|()| end)?
            }
            _ => scan_segment(segments, seed, position..max_end, &mut visit_item)?,
        };
    }
    Ok(position)
}

/// Visits one segment from the record at `position` on, and returns the position at which its records end.
fn scan_segment(
    segments: &Segments,
    seed: u64,
    Range { start: position, end: max_end }: Range<u64>,
    visit_item: &mut impl FnMut(ScanItem<'_>) -> Result<(), StorageError>,
) -> Result<u64, StorageError> {
    let (file, offset) = segments.open_reader(position)?;
    let (start, next_start) = (position - offset, segments.find_next_start(position));
    let end = start.saturating_add(file.get_length()?).min(next_start.unwrap_or(u64::MAX)).min(max_end);
    let may_be_torn = max_end == u64::MAX && next_start.is_none() && !file.is_compacted();
    if file.is_compacted() {
        visit_item(ScanItem::Compacted)?;
    }
    let mut scanner = Scanner {
        segments,
        file: &file,
        seed,
        start,
        end,
        window: Vec::new(),
        window_start: start,
        failed_blocks: BTreeSet::new(),
    };
    let mut scanned_end = position;
    for extent in file.list_extents(offset) {
        let extent = match extent {
            Ok(extent) => extent,
            Err(error) => return visit_unreadable_table(segments, scanned_end..end, error, visit_item).map(|()| end),
        };
        if start.saturating_add(extent.start) >= end {
            break;
        }
        let range = position.max(start.saturating_add(extent.start))..end.min(start.saturating_add(extent.end));
        scanned_end = scanned_end.max(range.end);
        if let Some(torn_position) = scanner.scan_extent(range, may_be_torn, visit_item)? {
            return Ok(torn_position);
        }
    }
    Ok(end.max(position))
}

/// Visits the footers of `range` if `error` is the disk's failure to read the table that locates it. Otherwise returns `error`.
fn visit_unreadable_table(
    segments: &Segments,
    range: Range<u64>,
    error: io::Error,
    visit_item: &mut impl FnMut(ScanItem<'_>) -> Result<(), StorageError>,
) -> Result<(), StorageError> {
    match is_device_error(&error) && segments.footers.covers_range(&range) {
        true => visit_damaged_range(segments, range, (false, true), visit_item),
        false => Err(error.into()),
    }
}

struct Scanner<'a> {
    segments: &'a Segments,
    file: &'a SegmentReader,
    seed: u64,
    start: u64,
    end: u64,
    window: Vec<u8>,
    window_start: u64,
    /// The positions of the blocks whose reads have failed.
    failed_blocks: BTreeSet<u64>,
}

impl Scanner<'_> {
    /// Visits the records at `range`. Returns the position of a torn write, at which the journal ends.
    fn scan_extent(
        &mut self,
        Range { start: mut position, end }: Range<u64>,
        may_be_torn: bool,
        visit_item: &mut impl FnMut(ScanItem<'_>) -> Result<(), StorageError>,
    ) -> Result<Option<u64>, StorageError> {
        let mut restored_position = None;
        while position < end {
            let header = self.read_header(position)?;
            if let Some(header) = header
                && let Some(body) = header.verify_body(self.read_bytes(position, header.get_record_length())?)
            {
                let location = Location { position, length: header.get_record_length() as u32 };
                visit_item(ScanItem::Record { kind: header.kind, location, body })?;
                position = location.get_end();
                continue;
            }
            // Peers hold the second copy of an entry.
            if header.is_none_or(|header| header.kind != RecordKind::Entry)
                && restored_position.replace(position) != Some(position)
            {
                let length = header.map_or(HEADER_BYTES, Header::get_record_length) as u64;
                if self.segments.restore_blocks(position..end.min(position + length))? {
                    (self.window, self.failed_blocks) = Default::default();
                    continue;
                }
            }
            // A commit record carries no state. Its padding and the zeros after it would suggest a torn write.
            let seed = self.seed;
            if let Some(commit) = correct_header(self.read_bytes(position, HEADER_BYTES)?, seed, position)
                && commit.kind == RecordKind::Commit
                && position + commit.get_record_length() as u64 <= end
            {
                position += commit.get_record_length() as u64;
                continue;
            }
            let damage_end = match header {
                Some(header) => end.min(position + header.get_record_length() as u64),
                None => self.find_header(position..end)?.map_or(end, |(next_position, _)| next_position),
            };
            if may_be_torn && self.is_torn(position..damage_end)? {
                // A block that was not read may hold the commit record.
                return self.check_reads(position..self.end).map(|()| Some(position)).map_err(Into::into);
            }
            self.visit_damage(position..damage_end, header, visit_item)?;
            position = damage_end;
        }
        Ok(None)
    }

    /// Visits the durable, invalid bytes at `range`, which start with `header` if that is intact.
    fn visit_damage(
        &mut self,
        range: Range<u64>,
        header: Option<Header>,
        visit_item: &mut impl FnMut(ScanItem<'_>) -> Result<(), StorageError>,
    ) -> Result<(), StorageError> {
        match header.map(|header| header.kind) {
            // These carry no state.
            Some(RecordKind::Commit | RecordKind::Identity) => return Ok(()),
            Some(RecordKind::Entry) => (),
            kind => {
                let (seed, position) = (self.seed, range.start);
                let length = (range.end - position).min(MAX_CORRECTED_BYTES as u64 + 1) as u32;
                if let Some((kind, body)) = &correct_record(self.read_bytes(position, length as usize)?, seed, position)
                {
                    return visit_item(ScanItem::Record { kind: *kind, location: Location { position, length }, body });
                }
                let is_covered = self.segments.footers.covers_range(&range);
                if is_covered || kind.is_some() || !self.has_only_entries(range.clone())? {
                    // Without a header, a block that was not read may hold the record that locates the entries.
                    let result =
                        self.check_reads(position..if is_covered || kind.is_some() { range.end } else { self.end });
                    return match result {
                        Err(error) if !is_covered => {
                            visit_item(ScanItem::Unreadable { range, has_only_entries: false, error })
                        }
                        result => visit_damaged_range(self.segments, range, (false, result.is_err()), visit_item),
                    };
                }
            }
        }
        if let Err(error) = self.check_reads(range.clone()) {
            return visit_item(ScanItem::Unreadable { range, has_only_entries: true, error });
        }
        let bytes =
            self.read_bytes(range.start, (range.end - range.start).min(EMPTY_ENTRY_RECORD_BYTES.into()) as usize)?;
        visit_item(ScanItem::DamagedEntries { range, prefix: bytes.get(HEADER_BYTES..).unwrap_or_default() })
    }

    /// Returns true if later records locate an entry at every byte of `range`. Only this segment's records count, so the
    /// answer stays the same until a compaction removes `range`.
    fn has_only_entries(&mut self, mut range: Range<u64>) -> io::Result<bool> {
        let (mut locations, search_start) = (Vec::new(), range.end);
        for extent in self.file.list_extents(search_start.saturating_sub(self.start)) {
            let extent = extent?;
            let mut position = search_start.max(self.start.saturating_add(extent.start));
            let end = self.end.min(self.start.saturating_add(extent.end));
            while let Some((record_position, header)) = self.find_header(position..end)? {
                position = record_position + header.get_record_length() as u64;
                let body = header.verify_body(self.read_bytes(record_position, header.get_record_length())?);
                let listed = body.and_then(|body| list_entry_locations(header.kind, body)).unwrap_or_default();
                locations.extend(listed.into_iter().filter(|location| location.position < range.end));
                locations.sort_by_key(|location| std::cmp::Reverse(location.position));
                while let Some(location) = locations.pop_if(|location| location.position <= range.start) {
                    range.start = range.start.max(location.get_end());
                }
                if range.is_empty() {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    /// Fails if a read of any byte in `range` has failed.
    fn check_reads(&self, range: Range<u64>) -> io::Result<()> {
        match self.failed_blocks.range(range.start.saturating_sub(BLOCK_BYTES as u64 - 1)..range.end).next() {
            Some(position) => {
                let (path, offset, cause) = (self.file.path(), position - self.start, nix::errno::Errno::EIO);
                Err(io::Error::other(format!("cannot read {path:?} at offset {offset}: {cause}")))
            }
            None => Ok(()),
        }
    }

    /// Returns true if the invalid bytes at `range` of the last segment belong to a write that never completed.
    ///
    /// A batch is written only after the previous one is durable, so they do not if any later batch has left a
    /// record. In the last batch, an interrupted write leaves a sector of zeros or no commit record.
    fn is_torn(&mut self, range: Range<u64>) -> io::Result<bool> {
        let mut has_commit = false;
        let mut position = range.start;
        while let Some((record_position, header)) = self.find_header(position..self.end)? {
            if has_commit {
                return Ok(false);
            }
            if header.kind == RecordKind::Commit {
                has_commit = true;
                let body = header.verify_body(self.read_bytes(record_position, header.get_record_length())?);
                if body.and_then(<[u8]>::first_chunk).is_some_and(|start| u64::from_le_bytes(*start) > range.start) {
                    return Ok(false);
                }
            }
            position = record_position + header.get_record_length() as u64;
        }
        if !has_commit || position > self.end {
            return Ok(true);
        }
        let first_sector = range.start - (range.start - self.start) % SECTOR_BYTES;
        for sector in (first_sector..range.end).step_by(SECTOR_BYTES as usize) {
            if self.read_bytes(sector, SECTOR_BYTES as usize)?.iter().all(|&byte| byte == 0) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Returns the first valid header that starts in `range`.
    fn find_header(&mut self, range: Range<u64>) -> io::Result<Option<(u64, Header)>> {
        for position in range {
            if let Some(header) = self.read_header(position)? {
                return Ok(Some((position, header)));
            }
        }
        Ok(None)
    }

    fn read_header(&mut self, position: u64) -> io::Result<Option<Header>> {
        let seed = self.seed;
        Ok(Header::parse(self.read_bytes(position, HEADER_BYTES)?, seed, position))
    }

    /// Returns `length` bytes, or fewer at the end of the segment. Requires `position < self.end`.
    #[inline]
    fn read_bytes(&mut self, position: u64, length: usize) -> io::Result<&[u8]> {
        let end = self.end.min(position + length as u64);
        if position < self.window_start || end > self.window_start + self.window.len() as u64 {
            self.move_window(position, length)?;
        }
        Ok(&self.window[(position - self.window_start) as usize..(end - self.window_start) as usize])
    }

    fn move_window(&mut self, position: u64, length: usize) -> io::Result<()> {
        self.window_start = position - (position - self.start) % BLOCK_BYTES as u64;
        let offset = self.window_start - self.start;
        let window_bytes = WINDOW_BYTES.max(length + BLOCK_BYTES) as u64;
        self.window.resize(window_bytes.min(self.end - self.window_start) as usize, 0);
        if self.file.read_exact_at(&mut self.window, offset).is_ok() {
            return Ok(());
        }
        for (index, block) in self.window.chunks_mut(BLOCK_BYTES).enumerate() {
            match self.file.read_exact_at(block, offset + (index * BLOCK_BYTES) as u64) {
                // Not zeros, which would suggest a torn write.
                Err(error) if is_data_unreadable(&error) => block.fill(0xff),
                Err(error) if is_device_error(&error) => {
                    block.fill(0xff);
                    self.failed_blocks.insert(self.window_start + (index * BLOCK_BYTES) as u64);
                }
                result => result?,
            }
        }
        if self.failed_blocks.len() > MAX_FAILED_BLOCK_COUNT { self.check_reads(self.start..self.end) } else { Ok(()) }
    }
}
