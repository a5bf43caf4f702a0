//! Files that are written once, in whole blocks, and that hold two checksummed copies of their tables.

use std::io::{self, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_proof::encode;

use super::batch::{AlignedBuffer, BLOCK_BYTES};
use crate::platform::{FileReader, FileWriter};
use crate::progress::{is_data_unreadable, is_device_error};

pub(crate) const BLOCK: u64 = BLOCK_BYTES as u64;

/// Writes a file whose first and last block hold a summary.
pub(crate) struct BlockWriter {
    file: Box<dyn FileWriter>,
    buffer: AlignedBuffer,
    /// The file offset of `buffer`.
    buffer_offset: u64,
    write_bytes: usize,
}

impl BlockWriter {
    /// Each write but the last ones has at least `write_bytes`.
    pub fn new(file: Box<dyn FileWriter>, write_bytes: usize) -> Self {
        Self { file, buffer: AlignedBuffer::default(), buffer_offset: BLOCK, write_bytes }
    }

    /// Returns the file offset of the next byte.
    pub fn get_offset(&self) -> io::Result<u32> {
        let offset = self.buffer_offset + self.buffer.as_slice().len() as u64;
        offset.try_into().map_err(|_| io::Error::other(format!("file offset {offset} exceeds 32 bits")))
    }

    pub fn append_bytes(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.buffer.write_all(bytes)?;
        if self.buffer.as_slice().len() >= self.write_bytes { self.write_blocks() } else { Ok(()) }
    }

    pub fn pad_to_block(&mut self) {
        self.buffer.pad_to_block();
    }

    /// Adds `value`, its CRC-32 and padding.
    pub fn append_checked(&mut self, value: &impl BorshSerialize) -> io::Result<()> {
        let bytes = encode(value);
        self.buffer.write_all(&bytes)?;
        self.buffer.write_all(&crc32fast::hash(&bytes).to_le_bytes())?;
        self.buffer.pad_to_block();
        Ok(())
    }

    /// Writes both copies of `summary`, syncs the file, and returns its length.
    pub fn finish(mut self, summary: &impl BorshSerialize) -> io::Result<u64> {
        self.append_checked(summary)?;
        self.write_blocks()?;
        let file_length = std::mem::take(&mut self.buffer_offset);
        self.append_checked(summary)?;
        self.write_blocks()?;
        self.file.sync().map(|()| file_length)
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

/// Reads a value and its CRC-32 from the first of `offsets` at which they agree.
pub(crate) fn read_either_copy<T: BorshDeserialize>(
    file: &dyn FileReader,
    offsets: [u64; 2],
    length: u64,
) -> io::Result<T> {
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
