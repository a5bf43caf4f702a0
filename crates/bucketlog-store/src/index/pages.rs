//! Entry pages: one row for [`PAGE_LENGTH`] aligned entries that one update appended, as a copy or a large round does.
//!
//! The tree's work is per row, so pages make such entries cheaper to write, merge and scan. A later change to an entry is
//! its own row in [`super::Table::Entries`], which hides its slot. A page is rewritten only to remove entries.

use std::ops::Range;

use borsh::BorshSerialize;
use bucketlog_protocol::StorageError;

use super::{IndexedEntry, decode_row};

pub(crate) const PAGE_LENGTH: u64 = 32;
/// A page starts with the end offset of each slot, as a little-endian `u16`. An empty slot is a removed entry.
const HEADER_BYTES: usize = 2 * PAGE_LENGTH as usize;

/// An encoded page that is being filled in order.
#[derive(Default)]
pub(crate) struct PageBuilder {
    bytes: Vec<u8>,
}

impl PageBuilder {
    /// Sets the slot of `sequence`. The first slot starts a new page.
    pub fn push_entry(&mut self, sequence: u64, entry: Option<&IndexedEntry>) {
        let index = (sequence % PAGE_LENGTH) as usize;
        if index == 0 {
            self.bytes.resize(HEADER_BYTES, 0);
        }
        entry.inspect(|entry| entry.serialize(&mut self.bytes).expect("writing to memory cannot fail"));
        // A page has under 100 MMR nodes, and so under 8 KiB.
        self.bytes.as_chunks_mut().0[index] = (self.bytes.len() as u16).to_le_bytes();
    }

    /// Returns a copy of `page`, which starts at `first_sequence`, without the entries in `removed`.
    pub fn from_page(page: &[u8], first_sequence: u64, removed: &Range<u64>) -> Result<Self, StorageError> {
        let mut builder = Self::default();
        for sequence in first_sequence..first_sequence + PAGE_LENGTH {
            builder
                .push_entry(sequence, decode_slot(page, sequence)?.filter(|_| !removed.contains(&sequence)).as_ref());
        }
        Ok(builder)
    }
}

/// A page without entries has no bytes, which deletes its row.
impl BorshSerialize for PageBuilder {
    fn serialize<W: std::io::Write>(&self, writer: &mut W) -> std::io::Result<()> {
        if self.bytes.len() > HEADER_BYTES { writer.write_all(&self.bytes) } else { Ok(()) }
    }
}

/// Returns the part of `sequences` that consists of whole pages. It may be empty.
pub(crate) fn get_paged_sequences(sequences: Range<u64>) -> Range<u64> {
    sequences.start.next_multiple_of(PAGE_LENGTH)..sequences.end / PAGE_LENGTH * PAGE_LENGTH
}

/// Returns entry `sequence` from its `page`, unless it is removed. A deleted page is empty.
pub(crate) fn decode_slot(page: &[u8], sequence: u64) -> Result<Option<IndexedEntry>, StorageError> {
    let get_end = |index: usize| page.as_chunks().0.get(index).map(|end| usize::from(u16::from_le_bytes(*end)));
    let index = (sequence % PAGE_LENGTH) as usize;
    let start = index.checked_sub(1).map_or(Some(HEADER_BYTES), get_end);
    match start.zip(get_end(index)).and_then(|(start, end)| page.get(start..end)) {
        None if !page.is_empty() => Err(StorageError::Damaged(format!("index: a page lacks entry {sequence}"))),
        None | Some([]) => Ok(None),
        Some(slot) => decode_row(slot).map(Some),
    }
}
