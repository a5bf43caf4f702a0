//! Index rows that have not been flushed.

use std::collections::BTreeSet;
use std::hash::BuildHasher;
use std::mem;
use std::ops::RangeInclusive;
use std::sync::Arc;

use borsh::BorshSerialize;
use bucketlog_protocol::StorageError;
use foldhash::fast::FixedState;
use hashbrown::HashTable;
use parking_lot::{Mutex, MutexGuard};

use super::{Key, Table, decode_row};
use crate::journal::frame::Location;

const CHUNK_BYTES: usize = 8 << 10;
/// A longer value can make its chunk grow.
const TYPICAL_MAX_VALUE_BYTES: usize = 640;

/// The memtable that takes new rows, and the one that is being flushed.
#[derive(Default)]
pub(crate) struct Memtables {
    pub active: Memtable,
    frozen: Option<Arc<Memtable>>,
}

impl Memtables {
    /// An empty value is a deleted row.
    pub fn get_value(&self, key: &Key) -> Option<&[u8]> {
        self.list_memtables().find_map(|memtable| memtable.get_value(key))
    }

    /// Lists the rows of the table with `table_index`, in no order except that a row precedes its older value.
    pub fn list_rows(&self, table_index: usize) -> impl Iterator<Item = (Key, &[u8])> {
        self.list_memtables().flat_map(move |memtable| memtable.list_rows(table_index))
    }

    /// Lists the rows in `range`, which lies within [`Table::Runs`] or [`Table::Extents`]: in order for each memtable, the newer one first.
    pub fn list_ordered_rows(
        &self,
        range: &RangeInclusive<Key>,
    ) -> impl Iterator<Item = impl Iterator<Item = (Key, &[u8])>> {
        self.list_memtables().map(|memtable| {
            memtable.ordered_keys.range(range.clone()).filter_map(|key| Some((*key, memtable.get_value(key)?)))
        })
    }

    /// Returns the row with the lowest key in `range`, which lies within one table of locations.
    pub fn find_first_location(&self, range: &RangeInclusive<Key>) -> Result<Option<(Key, Location)>, StorageError> {
        let rows =
            self.list_rows(range.start().get_table_index()).filter(|row| range.contains(&row.0) && !row.1.is_empty());
        rows.min_by_key(|row| row.0).map(|(key, value)| Ok((key, decode_row(value)?))).transpose()
    }

    pub fn freeze(&mut self) -> Arc<Memtable> {
        Arc::clone(self.frozen.insert(Arc::new(mem::take(&mut self.active))))
    }

    pub fn drop_frozen(&mut self) {
        self.frozen = None;
    }

    fn list_memtables(&self) -> impl Iterator<Item = &Memtable> {
        [&self.active].into_iter().chain(self.frozen.as_deref())
    }
}

/// A write only appends its rows. A table's hash index is built when it is read, and a flush sorts the rows.
#[derive(Default)]
pub(crate) struct Memtable {
    tables: [Vec<Row>; Table::COUNT],
    hash_indexes: Box<[Mutex<HashIndex>; Table::COUNT]>,
    /// The keys of [`Table::Runs`] and [`Table::Extents`], which are searched by range.
    ordered_keys: BTreeSet<Key>,
    /// The values. Small chunks need no copy when they grow, and no large allocation while a flush holds every lock.
    full_chunks: Vec<Vec<u8>>,
    chunk: Vec<u8>,
    byte_count: usize,
    /// The rows that delete or replace the row of an entry.
    pub obsolete_count: u64,
}

/// A key and the bounds of its value. A later row of the same key replaces it.
struct Row {
    key: Key,
    chunk_index: u32,
    offset: u16,
    length: u32,
}

/// For each key among a table's first `row_count` rows, the index of its latest row.
#[derive(Default)]
struct HashIndex {
    row_indexes: HashTable<u32>,
    row_count: usize,
}

impl Memtable {
    /// Returns the encoded value.
    pub fn insert_row(&mut self, key: Key, value: &impl BorshSerialize) -> &[u8] {
        if self.chunk.len() > CHUNK_BYTES - TYPICAL_MAX_VALUE_BYTES {
            self.full_chunks.push(mem::replace(&mut self.chunk, Vec::with_capacity(CHUNK_BYTES)));
        }
        let (chunk_index, offset) = (self.full_chunks.len() as u32, self.chunk.len());
        value.serialize(&mut self.chunk).expect("writing to memory cannot fail");
        let length = (self.chunk.len() - offset) as u32;
        self.tables[key.get_table_index()].push(Row { key, chunk_index, offset: offset as u16, length });
        self.byte_count += length as usize + size_of::<Row>();
        if [Table::Runs as usize, Table::Extents as usize].contains(&key.get_table_index()) {
            self.ordered_keys.insert(key);
        }
        &self.chunk[offset..]
    }

    /// Like `insert_row`, for a key whose earlier value takes space until a merge drops it.
    pub fn replace_row(&mut self, key: Key, value: &impl BorshSerialize) {
        self.insert_row(key, value);
        self.obsolete_count += u64::from(Table::counts_obsolete_rows(key.get_table_index()));
    }

    pub fn delete_row(&mut self, key: Key) {
        self.replace_row(key, &());
    }

    pub fn get_value(&self, key: &Key) -> Option<&[u8]> {
        let (rows, hash_index) = (&self.tables[key.get_table_index()], self.update_hash_index(key.get_table_index()));
        let row_index = hash_index.row_indexes.find(hash_key(key), |&index| rows[index as usize].key == *key)?;
        Some(self.get_row_value(&rows[*row_index as usize]))
    }

    pub fn list_rows(&self, table_index: usize) -> impl Iterator<Item = (Key, &[u8])> {
        let row_indexes: Vec<u32> = self.update_hash_index(table_index).row_indexes.iter().copied().collect();
        row_indexes.into_iter().map(move |row_index| self.get_row(table_index, row_index))
    }

    pub fn list_sorted_rows(&self, table_index: usize) -> impl ExactSizeIterator<Item = (Key, &[u8])> {
        let mut order: Vec<_> = self.tables[table_index].iter().map(|row| row.key.to_sort_key()).zip(0u32..).collect();
        order.sort_unstable_by_key(|(sort_key, _)| *sort_key);
        order.dedup_by(|removed, kept| {
            let is_same_key = removed.0 == kept.0;
            if is_same_key {
                kept.1 = kept.1.max(removed.1);
            }
            is_same_key
        });
        order.into_iter().map(move |(_, row_index)| self.get_row(table_index, row_index))
    }

    /// Returns the number of rows in the table with `table_index`, including those that a later one replaces.
    pub fn count_rows(&self, table_index: usize) -> usize {
        self.tables[table_index].len()
    }

    pub fn get_byte_count(&self) -> usize {
        self.byte_count
    }

    fn update_hash_index(&self, table_index: usize) -> MutexGuard<'_, HashIndex> {
        let (rows, mut hash_index) = (&self.tables[table_index], self.hash_indexes[table_index].lock());
        let first_index = mem::replace(&mut hash_index.row_count, rows.len());
        let hash_row = |&index: &u32| hash_key(&rows[index as usize].key);
        hash_index.row_indexes.reserve(rows.len() - first_index, hash_row);
        for (row_index, Row { key, .. }) in (first_index as u32..).zip(&rows[first_index..]) {
            let has_key = |&index: &u32| rows[index as usize].key == *key;
            hash_index.row_indexes.entry(hash_key(key), has_key, hash_row).insert(row_index);
        }
        hash_index
    }

    fn get_row(&self, table_index: usize, row_index: u32) -> (Key, &[u8]) {
        let row = &self.tables[table_index][row_index as usize];
        (row.key, self.get_row_value(row))
    }

    fn get_row_value(&self, row: &Row) -> &[u8] {
        &self.full_chunks.get(row.chunk_index as usize).unwrap_or(&self.chunk)[row.offset as usize..]
            [..row.length as usize]
    }
}

/// A key contains a keyed hash, so a client cannot choose collisions.
fn hash_key(key: &Key) -> u64 {
    FixedState::default().hash_one(key.to_sort_key())
}
