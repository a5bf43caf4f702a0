//! Index rows that have not been flushed.

use std::ops::RangeInclusive;

use borsh::BorshSerialize;
use foldhash::{HashMap, HashMapExt};

use super::{Key, Table};

/// A value's offset and length in the arena.
type Span = (usize, u32);

/// Rows are hashed, and sorted only once, by the thread that flushes them.
#[derive(Default)]
pub(crate) struct Memtable {
    tables: [HashMap<Key, Span>; Table::COUNT],
    arena: Vec<u8>,
}

impl Memtable {
    /// Returns an empty memtable that takes as many rows as this one without reallocating.
    pub fn build_successor(&self) -> Self {
        let build_table = |table: &HashMap<_, _>| HashMap::with_capacity(table.len());
        Self { tables: self.tables.each_ref().map(build_table), arena: Vec::with_capacity(self.arena.len() * 9 / 8) }
    }

    /// Returns the encoded value.
    pub fn insert_row(&mut self, key: Key, value: &impl BorshSerialize) -> &[u8] {
        let offset = self.arena.len();
        value.serialize(&mut self.arena).expect("writing to memory cannot fail");
        self.tables[key.get_table_index()].insert(key, (offset, (self.arena.len() - offset) as u32));
        &self.arena[offset..]
    }

    pub fn get_value(&self, key: &Key) -> Option<&[u8]> {
        self.tables[key.get_table_index()].get(key).map(|&span| self.get_span(span))
    }

    /// Lists the rows of `table`, in no order.
    pub fn list_rows(&self, table: Table) -> impl Iterator<Item = (&Key, &[u8])> {
        self.tables[table as usize].iter().map(|(key, &span)| (key, self.get_span(span)))
    }

    /// Returns the row with the lowest key in `range`, which lies within one table.
    pub fn find_first_row(&self, range: &RangeInclusive<Key>) -> Option<(Key, &[u8])> {
        let rows = self.tables[range.start().get_table_index()].iter().filter(|(key, _)| range.contains(key));
        rows.min_by_key(|(key, _)| **key).map(|(&key, &span)| (key, self.get_span(span)))
    }

    pub fn list_sorted_rows(&self) -> impl Iterator<Item = (Key, &[u8])> {
        self.tables.iter().flat_map(|table| {
            let mut rows: Vec<_> = table.iter().map(|(&key, &span)| (key, self.get_span(span))).collect();
            rows.sort_unstable_by_key(|row| row.0);
            rows
        })
    }

    pub fn get_byte_count(&self) -> usize {
        self.arena.len() + self.tables.iter().map(HashMap::len).sum::<usize>() * size_of::<(Key, Span)>()
    }

    fn get_span(&self, (offset, length): Span) -> &[u8] {
        &self.arena[offset..][..length as usize]
    }
}
