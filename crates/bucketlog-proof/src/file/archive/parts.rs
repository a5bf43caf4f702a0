//! A file with the archive of a vault, the archives of its shared folders, and twice the table of their lengths.

use std::io::{self, Read, Seek, SeekFrom};
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};

use super::frame::Frame;
use super::{ArchiveError, FrameReader, to_malformed};
use crate::encode;

const MAGIC: &[u8] = b"bucketlog/archive-parts/4\n";
/// Each table is padded to this length, so that no sector has a part of both.
const BLOCK_BYTES: usize = 8192;
/// The most archives in one file. Their table takes less than half of a block.
pub const MAX_PART_COUNT: usize = 320;

/// The archives of a file, in order. The first is the vault's.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PartTable {
    /// The bucket index of each shared folder, or 0 for the vault, and the archive's length.
    parts: Vec<(u32, u64)>,
}

impl PartTable {
    pub fn add_part(&mut self, bucket_index: u32, length: u64) -> io::Result<()> {
        if self.parts.len() == MAX_PART_COUNT {
            return Err(io::Error::other(format!("an archive holds at most {MAX_PART_COUNT} buckets")));
        }
        self.parts.push((bucket_index, length));
        Ok(())
    }

    /// Returns the bytes that end the file.
    pub fn encode_blocks(&self) -> Vec<u8> {
        let mut block = self.encode_checked();
        block.resize(BLOCK_BYTES, 0);
        block.repeat(2)
    }

    fn encode_checked(&self) -> Vec<u8> {
        let bytes = [MAGIC, &encode(self)].concat();
        [&bytes[..], &crc32fast::hash(&bytes).to_le_bytes()].concat()
    }

    /// Lists the bucket index and the offsets of each archive.
    pub fn list_parts(&self) -> impl Iterator<Item = (u32, Range<u64>)> {
        self.parts.iter().scan(0_u64, |end, &(bucket_index, length)| {
            let start = std::mem::replace(end, end.saturating_add(length));
            Some((bucket_index, start..*end))
        })
    }

    /// Returns the table of `file`, which for a single archive has one part. Unless `allows_damage`, both copies must be intact.
    pub fn read(mut file: impl Read + Seek, allows_damage: bool) -> Result<Self, ArchiveError> {
        let length = file.seek(SeekFrom::End(0))?;
        let single = Self { parts: vec![(0, length)] };
        let Some(offset) = length.checked_sub(2 * BLOCK_BYTES as u64) else { return Ok(single) };
        let mut blocks = vec![0; 2 * BLOCK_BYTES];
        file.seek(SeekFrom::Start(offset))?;
        file.read_exact(&mut blocks)?;
        // A writer of the bucket may have stored a blob that looks like a table.
        let last_frame = &blocks[blocks.len() - super::copies::END_FRAME_BYTES as usize..];
        if matches!(FrameReader::new(last_frame, 0, 0).read_frame(), Ok(Frame::End { .. })) {
            return Ok(single);
        }
        match blocks.chunks(BLOCK_BYTES).rev().find_map(|block| Self::decode_block(block, offset)) {
            Some(table) if allows_damage || table.encode_blocks() == blocks => Ok(table),
            Some(_) => {
                let cause = to_malformed("one copy of the table of its shared folders is damaged");
                Err(ArchiveError::Invalid { offset, sequence: 0, cause })
            }
            None => Ok(single),
        }
    }

    /// Returns `None` unless `block` starts with an intact table, which describes exactly `length` bytes.
    fn decode_block(block: &[u8], length: u64) -> Option<Self> {
        let table = Self::deserialize(&mut block.strip_prefix(MAGIC)?).ok()?;
        let is_valid = table.parts.len() <= MAX_PART_COUNT
            && table.list_parts().last()?.1.end == length
            && block.starts_with(&table.encode_checked());
        is_valid.then_some(table)
    }
}

#[cfg(test)]
mod tests {
    use std::io::Cursor;

    use super::super::SECTOR_BYTES;
    use super::*;

    #[test]
    fn table_survives_the_loss_of_any_sector() {
        let mut table = PartTable::default();
        (0..MAX_PART_COUNT as u32).for_each(|index| table.add_part(index, 7).unwrap());
        assert!(table.add_part(0, 0).is_err());
        let file = [vec![1; 7 * MAX_PART_COUNT], table.encode_blocks()].concat();
        assert_eq!(PartTable::read(Cursor::new(&file), false).unwrap(), table);
        for start in (7 * MAX_PART_COUNT..file.len()).step_by(61) {
            let mut damaged = file.clone();
            damaged[start..].iter_mut().take(SECTOR_BYTES as usize).for_each(|byte| *byte ^= 0xff);
            let result = PartTable::read(Cursor::new(&damaged), true).unwrap();
            assert_eq!(result, table, "offset {start}");
            assert!(PartTable::read(Cursor::new(&damaged), false).is_err(), "offset {start}");
        }
        assert_eq!(PartTable::read(Cursor::new(&file[1..]), false).unwrap().list_parts().count(), 1);
    }
}
