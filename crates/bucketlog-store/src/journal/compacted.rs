//! The file of a compacted segment: the records that are still needed, and a table of their original offsets.
//!
//! Records keep their journal positions, so compaction changes nothing outside this file. The layout, in blocks:
//! summary, records, table, table again, summary again. A table is pages of extents, then each page's first offset.

use std::io::{self, Write};
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_proof::encode;

use super::batch::{AlignedBuffer, BLOCK_BYTES};
use crate::platform::{FileReader, FileWriter};
use crate::progress::{is_data_unreadable, is_device_error};

const BLOCK: u64 = BLOCK_BYTES as u64;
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

    /// Lists the segment's offsets that hold records. A page without an intact copy is listed as one extent, whose
    /// reads fail.
    pub fn list_extents(&self, file: &dyn FileReader) -> io::Result<Vec<Range<u64>>> {
        let mut extents = Vec::new();
        for (page_index, &first_offset) in self.first_offsets.iter().enumerate() {
            match self.read_page(file, page_index) {
                Err(error) if is_data_unreadable(&error) => {
                    let end = self.first_offsets.get(page_index + 1).unwrap_or(&self.summary.length);
                    extents.push(first_offset..*end);
                }
                page => extents.extend(page?.into_iter().map(Extent::to_range)),
            }
        }
        Ok(extents)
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

/// Reads a value and its CRC-32 from the first of `offsets` at which they agree.
fn read_either_copy<T: BorshDeserialize>(file: &dyn FileReader, offsets: [u64; 2], length: u64) -> io::Result<T> {
    let (mut bytes, mut device_error) = (vec![0; length as usize], None);
    for offset in offsets {
        match file.read_exact_at(&mut bytes, offset) {
            Err(error) if is_data_unreadable(&error) => continue,
            Err(error) if is_device_error(&error) => {
                device_error = Some(error);
                continue;
            }
            result => result?,
        }
        let mut rest = &bytes[..];
        let Ok((value, checksum)) = <(T, u32)>::deserialize(&mut rest) else { continue };
        if crc32fast::hash(&bytes[..bytes.len() - rest.len() - 4]) == checksum {
            return Ok(value);
        }
    }
    let message = format!("both table copies at offsets {offsets:?} are damaged");
    Err(device_error.unwrap_or_else(|| io::Error::new(io::ErrorKind::InvalidData, message)))
}

/// Writes a compacted file.
pub(crate) struct CompactedWriter {
    file: Box<dyn FileWriter>,
    buffer: AlignedBuffer,
    /// The file offset of `buffer`.
    buffer_offset: u64,
    extents: Vec<Extent>,
}

impl CompactedWriter {
    pub fn new(file: Box<dyn FileWriter>) -> Self {
        Self { file, buffer: AlignedBuffer::default(), buffer_offset: BLOCK, extents: Vec::new() }
    }

    /// Adds the bytes that belong at `offset` of the original segment, after all that were added before.
    pub fn append_bytes(&mut self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let (file_offset, length) = (to_offset(self.get_file_length())?, to_offset(bytes.len() as u64)?);
        match self.extents.last_mut() {
            Some(last) if last.to_range().end == offset => last.length += length,
            _ => self.extents.push(Extent { offset, file_offset, length }),
        }
        self.buffer.write_all(bytes)?;
        if self.buffer.as_slice().len() >= WRITE_BYTES { self.write_blocks() } else { Ok(()) }
    }

    /// Writes the table for an original segment of `length` bytes, syncs the file, and returns its length.
    pub fn finish(mut self, length: u64) -> io::Result<u64> {
        let extents = std::mem::take(&mut self.extents);
        let first_offsets: Vec<u64> = extents.chunks(PAGE_EXTENT_COUNT).map(|page| page[0].offset).collect();
        self.buffer.pad_to_block();
        let mut table_offsets = [0; 2];
        for table_offset in &mut table_offsets {
            *table_offset = to_offset(self.get_file_length())?;
            extents.chunks(PAGE_EXTENT_COUNT).try_for_each(|page| self.write_checked(&page))?;
            self.write_checked(&first_offsets)?;
        }
        let summary = Summary { length, page_count: first_offsets.len() as u32, table_offsets };
        self.write_checked(&summary)?;
        self.write_blocks()?;
        let file_length = std::mem::take(&mut self.buffer_offset);
        self.write_checked(&summary)?;
        self.write_blocks()?;
        self.file.sync().map(|()| file_length)
    }

    fn get_file_length(&self) -> u64 {
        self.buffer_offset + self.buffer.as_slice().len() as u64
    }

    /// Adds `value`, its CRC-32 and padding.
    fn write_checked(&mut self, value: &impl BorshSerialize) -> io::Result<()> {
        let bytes = encode(value);
        self.buffer.write_all(&bytes)?;
        self.buffer.write_all(&crc32fast::hash(&bytes).to_le_bytes())?;
        self.buffer.pad_to_block();
        Ok(())
    }

    /// Writes the buffer's complete blocks.
    fn write_blocks(&mut self) -> io::Result<()> {
        let length = self.buffer.as_slice().len() / BLOCK_BYTES * BLOCK_BYTES;
        self.file.write_at(&self.buffer.as_slice()[..length], self.buffer_offset)?;
        self.buffer_offset += length as u64;
        self.buffer.remove_prefix(length);
        Ok(())
    }
}

fn to_offset(offset: u64) -> io::Result<u32> {
    offset.try_into().map_err(|_| io::Error::other(format!("file offset {offset} exceeds 32 bits")))
}
