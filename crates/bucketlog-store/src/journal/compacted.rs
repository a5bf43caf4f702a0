//! The file of a compacted segment: the records that are still needed, and a table of their original offsets.
//!
//! Records keep their journal positions, so compaction changes nothing outside this file. The layout, in blocks:
//! summary, records, table, table again, summary again. A table is pages of extents, then each page's first offset.

use std::io;
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};

use super::batch::BLOCK_BYTES;
use super::blocks::{BLOCK, BlockWriter, read_either_copy};
use crate::platform::{FileReader, FileWriter};
use crate::progress::is_data_unreadable;

/// A page is one block: a count, the extents and a checksum.
const PAGE_EXTENT_COUNT: usize = (BLOCK_BYTES - 8) / size_of::<Extent>();
/// The length of a file with one small record.
pub(crate) const MIN_FILE_BYTES: u64 = 7 * BLOCK;
const WRITE_BYTES: usize = 1 << 20;

/// A run of whole records. `Offset` is `u32` in a file of version 1.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
struct Extent<Offset = u64> {
    /// The offset in the original segment.
    offset: Offset,
    file_offset: u32,
    length: u32,
}

impl Extent {
    fn to_range(self) -> Range<u64> {
        self.offset..self.offset.saturating_add(self.length.into())
    }
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Summary<Offset = u64> {
    /// The length of the original segment.
    length: Offset,
    page_count: u32,
    /// The file offset of each copy of the table.
    table_offsets: [u32; 2],
}

/// Maps offsets in the original segment to offsets in the compacted file.
pub(crate) struct ExtentTable {
    summary: Summary,
    first_offsets: Vec<u64>,
    read_extents: fn(&dyn FileReader, [u64; 2]) -> io::Result<Vec<Extent>>,
}

impl ExtentTable {
    pub fn load<Offset: BorshDeserialize + Into<u64>>(file: &dyn FileReader) -> io::Result<Self> {
        let file_length = file.get_length()?;
        let Summary::<Offset> { length, page_count, table_offsets } =
            read_either_copy(file, [0, file_length.saturating_sub(BLOCK)], BLOCK)?;
        let summary = Summary { length: length.into(), page_count, table_offsets };
        let page_count = u64::from(page_count).min(file_length / BLOCK);
        let first_offsets: Vec<Offset> =
            read_either_copy(file, summary.locate_page(page_count), size_of::<Offset>() as u64 * page_count + 8)?;
        let read_extents = |file: &dyn FileReader, offsets| {
            let widen = |Extent::<Offset> { offset, file_offset, length }| Extent {
                offset: offset.into(),
                file_offset,
                length,
            };
            Ok(read_either_copy::<Vec<_>>(file, offsets, BLOCK)?.into_iter().map(widen).collect())
        };
        Ok(Self { summary, first_offsets: first_offsets.into_iter().map(Into::into).collect(), read_extents })
    }

    pub fn get_length(&self) -> u64 {
        self.summary.length
    }

    /// Lists the segment's offsets that hold records, from the page with `start` on. A page without an intact copy is listed as one
    /// extent, whose reads fail.
    pub fn list_extents(&self, file: &dyn FileReader, start: u64) -> impl Iterator<Item = io::Result<Range<u64>>> {
        let first_index = self.first_offsets.partition_point(|&offset| offset <= start).saturating_sub(1);
        (first_index..self.first_offsets.len()).flat_map(move |page_index| match self.read_page(file, page_index) {
            Ok(page) => page.into_iter().map(|extent| Ok(extent.to_range())).collect(),
            Err(error) if is_data_unreadable(&error) => {
                let end = self.first_offsets.get(page_index + 1).unwrap_or(&self.summary.length);
                vec![Ok(self.first_offsets[page_index]..*end)]
            }
            Err(error) => vec![Err(error)],
        })
    }

    /// Fills `bytes` as a read of the original segment at `offset` would, with zeros for the records that are gone.
    /// `read_records` reads from `file` at a file offset.
    pub fn read_exact_at(
        &self,
        file: &dyn FileReader,
        bytes: &mut [u8],
        offset: u64,
        read_records: impl FnOnce(&mut [u8], u64) -> io::Result<()>,
    ) -> io::Result<()> {
        let parts = self.list_parts(file, offset..offset + bytes.len() as u64)?;
        // The parts are adjacent in the file. They are read at once, then moved to their offsets, the last first.
        let mut packed_length: usize = parts.iter().map(|part| part.length as usize).sum();
        let packed = bytes.get_mut(..packed_length).ok_or(io::ErrorKind::InvalidData)?;
        read_records(packed, parts.first().map_or(0, |part| part.file_offset.into()))?;
        let mut filled_start = bytes.len();
        for part in parts.iter().rev() {
            let (start, length) = ((part.offset - offset) as usize, part.length as usize);
            packed_length -= length;
            bytes.get_mut(start + length..filled_start).ok_or(io::ErrorKind::InvalidData)?.fill(0);
            bytes.copy_within(packed_length..packed_length + length, start);
            filled_start = start;
        }
        bytes[..filled_start].fill(0);
        Ok(())
    }

    /// Returns the file offset and the length of the bytes that a read of `range` fetches.
    pub fn locate_range(&self, file: &dyn FileReader, range: Range<u64>) -> io::Result<Option<(u64, u32)>> {
        let parts = self.list_parts(file, range)?;
        let length = parts.iter().fold(0u32, |sum, part| sum.saturating_add(part.length));
        Ok(parts.first().map(|part| (part.file_offset.into(), length)))
    }

    /// Lists the intersections of the extents with `range`.
    fn list_parts(&self, file: &dyn FileReader, range: Range<u64>) -> io::Result<Vec<Extent>> {
        let count_pages = |end| self.first_offsets.partition_point(|&first_offset| first_offset < end);
        let mut parts = Vec::new();
        for page_index in count_pages(range.start + 1).saturating_sub(1)..count_pages(range.end) {
            for extent in self.read_page(file, page_index)? {
                let (start, end) = (range.start.max(extent.offset), range.end.min(extent.to_range().end));
                if start < end {
                    let file_offset = extent.file_offset.saturating_add((start - extent.offset) as u32);
                    parts.push(Extent { offset: start, file_offset, length: (end - start) as u32 });
                }
            }
        }
        Ok(parts)
    }

    fn read_page(&self, file: &dyn FileReader, page_index: usize) -> io::Result<Vec<Extent>> {
        (self.read_extents)(file, self.summary.locate_page(page_index as u64))
    }
}

impl Summary {
    fn locate_page(&self, page_index: u64) -> [u64; 2] {
        self.table_offsets.map(|table_offset| u64::from(table_offset) + page_index * BLOCK)
    }
}

/// Writes a compacted file.
pub(crate) struct CompactedWriter {
    blocks: BlockWriter,
    extents: Vec<Extent>,
}

impl CompactedWriter {
    pub fn new(file: Box<dyn FileWriter>) -> Self {
        Self { blocks: BlockWriter::new(file, WRITE_BYTES), extents: Vec::new() }
    }

    /// Adds the bytes that belong at `offset` of the original segment, after all that were added before. They are at most one
    /// record.
    pub fn append_bytes(&mut self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let (file_offset, length) = (self.blocks.get_offset()?, bytes.len() as u32);
        match self.extents.last_mut() {
            Some(last) if last.to_range().end == offset => last.length += length,
            _ => self.extents.push(Extent { offset, file_offset, length }),
        }
        self.blocks.append_bytes(bytes)
    }

    /// Writes the table for an original segment of `length` bytes, syncs the file, and returns its length.
    pub fn finish(self, length: u64) -> io::Result<u64> {
        let Self { mut blocks, extents } = self;
        let first_offsets: Vec<u64> = extents.chunks(PAGE_EXTENT_COUNT).map(|page| page[0].offset).collect();
        blocks.pad_to_block();
        let mut table_offsets = [0; 2];
        for table_offset in &mut table_offsets {
            *table_offset = blocks.get_offset()?;
            extents.chunks(PAGE_EXTENT_COUNT).try_for_each(|page| blocks.append_checked(&page))?;
            blocks.append_checked(&first_offsets)?;
        }
        blocks.finish(&Summary { length, page_count: first_offsets.len() as u32, table_offsets })
    }
}
