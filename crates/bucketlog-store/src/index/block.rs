//! The data blocks and the filters of a [table](super::table).
//!
//! A data block is rows in key order. A row has the length of the prefix that its key shares with the previous one, the
//! length of its key without trailing zeros, the bytes between these two, and the value's length and bytes.

use std::ops::Range;

use borsh::BorshSerialize;
use bytes::Bytes;

use super::Varint;
use super::rows::{KEY_BYTES, Key};

#[derive(Default)]
pub(super) struct BlockBuilder {
    pub bytes: Vec<u8>,
    pub last_key: Key,
}

impl BlockBuilder {
    /// `key` follows the previous one. An empty `value` is a deleted row.
    #[inline]
    pub fn add_row(&mut self, key: Key, value: &[u8]) {
        let shared_length = if self.bytes.is_empty() { 0 } else { key.count_shared_bytes(&self.last_key) };
        let end = key.0.iter().rposition(|&byte| byte != 0).map_or(0, |index| index + 1).max(shared_length);
        self.bytes.extend_from_slice(&[shared_length as u8, end as u8]);
        self.bytes.extend_from_slice(&key.0[shared_length..end]);
        Varint(value.len() as u64).serialize(&mut self.bytes).expect("writing to memory cannot fail");
        self.bytes.extend_from_slice(value);
        self.last_key = key;
    }
}

/// A position in a data block. It starts before the first row.
#[derive(Default)]
pub(crate) struct BlockCursor {
    bytes: Bytes,
    pub key: Key,
    value: Range<usize>,
}

impl BlockCursor {
    pub fn new(bytes: Bytes) -> Self {
        Self { bytes, ..Self::default() }
    }

    /// Moves to the next row. Returns `None` at the end of the block, and for a malformed row.
    #[inline]
    pub fn advance(&mut self) -> Option<()> {
        let (&[shared_length, end], rest) = self.bytes[self.value.end..].split_first_chunk()?;
        let (suffix, zeros) = self.key.0.split_at_mut_checked(end.into())?;
        let suffix = suffix.get_mut(shared_length.into()..)?;
        let (stored_suffix, mut rest) = rest.split_at_checked(suffix.len())?;
        suffix.copy_from_slice(stored_suffix);
        zeros.fill(0);
        let value_length = match rest.split_first()? {
            (&length @ ..0x80, value) => {
                rest = value;
                length.into()
            }
            _ => super::varint::read(&mut rest).ok()?,
        };
        let start = self.bytes.len() - rest.len();
        self.value = start..start + rest.get(..value_length)?.len();
        Some(())
    }

    pub fn is_at_end(&self) -> bool {
        self.value.end == self.bytes.len()
    }

    /// Moves to the first later row whose key is at least `key`.
    #[inline]
    pub fn seek(&mut self, key: &Key) -> Option<()> {
        self.advance()?;
        while self.key < *key {
            self.advance()?;
        }
        Some(())
    }

    pub fn value(&self) -> &[u8] {
        &self.bytes[self.value.clone()]
    }

    pub fn to_value(&self) -> Bytes {
        self.bytes.slice(self.value.clone())
    }
}

/// About 0.5% of the absent keys pass a filter.
pub(super) const FILTER_BITS_PER_KEY: usize = 12;
/// A key sets one bit in each word of one line, so a lookup has one cache miss.
const FILTER_LINE_BYTES: usize = 32;

/// The part of a key that a Bloom filter needs.
#[derive(Clone, Copy)]
pub(super) struct KeyHash(u128);

impl KeyHash {
    pub fn new(key: &Key) -> Self {
        Self(xxhash_rust::xxh3::xxh3_128(&key.0[..KEY_BYTES]))
    }

    /// Returns the hash of the [group](Key::get_group) that starts at `first_key`.
    pub fn for_group(first_key: &Key) -> Self {
        Self(xxhash_rust::xxh3::xxh3_128_with_seed(&first_key.0, 1))
    }

    pub fn build_filter(hashes: &[Self]) -> Vec<u8> {
        let mut filter = vec![0; (hashes.len() * FILTER_BITS_PER_KEY).div_ceil(8).next_multiple_of(FILTER_LINE_BYTES)];
        for hash in hashes {
            hash.list_bits(filter.len()).for_each(|(index, mask)| filter[index] |= mask);
        }
        filter
    }

    pub fn passes_filter(self, filter: &[u8]) -> bool {
        self.list_bits(filter.len()).all(|(index, mask)| filter.get(index).is_none_or(|byte| byte & mask != 0))
    }

    /// Lists the byte index and the mask of each of the key's bits.
    #[inline]
    fn list_bits(self, filter_length: usize) -> impl Iterator<Item = (usize, u8)> {
        let line_index = (((self.0 >> 64) * (filter_length / FILTER_LINE_BYTES) as u128) >> 64) as usize;
        (0..FILTER_LINE_BYTES / 4).map(move |word_index| {
            let bit_index = (self.0 as u64 >> (5 * word_index)) as usize % 32;
            (line_index * FILTER_LINE_BYTES + 4 * word_index + bit_index / 8, 1 << (bit_index % 8))
        })
    }
}
