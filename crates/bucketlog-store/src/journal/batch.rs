//! The records of one group commit, in memory that is aligned for direct I/O.

use std::io;

use borsh::BorshSerialize;

use super::EncodedRecords;
use super::frame::{HEADER_BYTES, Header, Location, RecordKind};

/// The smallest unit of a write.
pub(crate) const BLOCK_BYTES: usize = 4096;
/// The largest sector that Linux supports.
pub(crate) const BUFFER_ALIGNMENT: usize = 64 << 10;
const MIN_CAPACITY_BYTES: usize = 64 << 10;

/// A growable buffer whose contents start at a multiple of [`BUFFER_ALIGNMENT`].
#[derive(Default)]
pub(crate) struct AlignedBuffer {
    storage: Vec<u8>,
    offset: usize,
}

impl AlignedBuffer {
    pub fn as_slice(&self) -> &[u8] {
        &self.storage[self.offset..]
    }

    pub fn clear(&mut self) {
        self.storage.truncate(self.offset);
    }

    pub fn append_zeros(&mut self, length: usize) {
        self.reserve(length);
        self.storage.resize(self.storage.len() + length, 0);
    }

    pub fn pad_to_block(&mut self) {
        self.append_zeros(self.as_slice().len().wrapping_neg() % BLOCK_BYTES);
    }

    pub fn remove_prefix(&mut self, length: usize) {
        self.storage.drain(self.offset..self.offset + length);
    }

    #[inline]
    fn reserve(&mut self, additional_bytes: usize) {
        if self.storage.capacity() - self.storage.len() < additional_bytes {
            self.grow(additional_bytes);
        }
    }

    #[cold]
    fn grow(&mut self, additional_bytes: usize) {
        let capacity = (self.as_slice().len() + additional_bytes).next_power_of_two().max(MIN_CAPACITY_BYTES);
        let mut storage = Vec::<u8>::with_capacity(capacity + BUFFER_ALIGNMENT);
        let offset = storage.as_ptr().addr().wrapping_neg() % BUFFER_ALIGNMENT;
        storage.resize(offset, 0);
        storage.extend_from_slice(self.as_slice());
        *self = Self { storage, offset };
    }
}

impl io::Write for AlignedBuffer {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.write_all(bytes).map(|()| bytes.len())
    }

    #[inline]
    fn write_all(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.reserve(bytes.len());
        self.storage.extend_from_slice(bytes);
        Ok(())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

pub(crate) struct Batch {
    pub start: u64,
    /// The position at which the batch's segment starts.
    pub segment_start: u64,
    pub buffer: AlignedBuffer,
}

impl Batch {
    pub fn get_end(&self) -> u64 {
        self.start + self.buffer.as_slice().len() as u64
    }

    pub fn get_bytes(&self, location: Location) -> Option<&[u8]> {
        let offset = usize::try_from(location.position.checked_sub(self.start)?).ok()?;
        self.buffer.as_slice().get(offset..)?.get(..location.length as usize)
    }

    pub fn append_record(&mut self, seed: u64, kind: RecordKind, body: &impl BorshSerialize) -> Location {
        self.append_frame(seed, kind, |buffer| body.serialize(buffer).expect("writing to memory cannot fail"))
    }

    pub fn append_encoded(&mut self, seed: u64, records: &EncodedRecords<'_>) -> Location {
        let position = self.get_end();
        for (header, parts) in records.list_records() {
            let header_bytes = header.to_bytes(seed, self.get_end());
            self.buffer.reserve(header.get_record_length());
            self.buffer.storage.extend_from_slice(&header_bytes);
            parts.iter().for_each(|part| self.buffer.storage.extend_from_slice(part));
        }
        Location { position, length: (self.get_end() - position) as u32 }
    }

    /// Appends the record that ends the batch at a multiple of `alignment`, so that no write touches a durable sector.
    pub fn append_commit(&mut self, seed: u64, alignment: usize) {
        let start = self.start;
        self.append_frame(seed, RecordKind::Commit, |buffer| {
            start.serialize(buffer).expect("writing to memory cannot fail");
            buffer.append_zeros(buffer.as_slice().len().wrapping_neg() % alignment);
        });
    }

    fn append_frame(&mut self, seed: u64, kind: RecordKind, write_body: impl FnOnce(&mut AlignedBuffer)) -> Location {
        let position = self.get_end();
        self.buffer.append_zeros(HEADER_BYTES);
        write_body(&mut self.buffer);
        let record = &mut self.buffer.storage[self.buffer.offset + (position - self.start) as usize..];
        let (header, body) = record.split_at_mut(HEADER_BYTES);
        header.copy_from_slice(&Header::new(kind, body).to_bytes(seed, position));
        Location { position, length: record.len() as u32 }
    }
}
