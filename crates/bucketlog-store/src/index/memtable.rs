//! Index rows that have not been flushed.

use std::collections::{BTreeSet, HashMap};
use std::hash::BuildHasherDefault;
use std::mem;
use std::ops::RangeInclusive;
use std::sync::Arc;

use borsh::BorshSerialize;
use bucketlog_protocol::StorageError;

use super::rows::IdentityHasher;
use super::{Key, Table, decode_row};
use crate::journal::frame::Location;

/// A value's offset and length in the arena.
type Span = (u32, u32);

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

    /// Lists the rows in `range`, which lies within [`Table::Runs`]: in order for each memtable, the newer one first.
    pub fn list_run_rows(
        &self,
        range: &RangeInclusive<Key>,
    ) -> impl Iterator<Item = impl Iterator<Item = (Key, &[u8])>> {
        self.list_memtables().map(|memtable| {
            memtable.run_keys.range(range.clone()).filter_map(|key| Some((*key, memtable.get_value(key)?)))
        })
    }

    /// Returns the row with the lowest key in `range`, which lies within one table of locations.
    pub fn find_first_location(&self, range: &RangeInclusive<Key>) -> Result<Option<(Key, Location)>, StorageError> {
        let rows =
            self.list_rows(range.start().get_table_index()).filter(|row| range.contains(&row.0) && !row.1.is_empty());
        rows.min_by_key(|row| row.0).map(|(key, value)| Ok((key, decode_row(value)?))).transpose()
    }

    pub fn freeze(&mut self) -> Arc<Memtable> {
        let successor = self.active.build_successor();
        Arc::clone(self.frozen.insert(Arc::new(mem::replace(&mut self.active, successor))))
    }

    pub fn drop_frozen(&mut self) {
        self.frozen = None;
    }

    fn list_memtables(&self) -> impl Iterator<Item = &Memtable> {
        [&self.active].into_iter().chain(self.frozen.as_deref())
    }
}

/// Rows are hashed, and sorted only once, by the thread that flushes them.
#[derive(Default)]
pub(crate) struct Memtable {
    tables: [HashMap<Key, Span, BuildHasherDefault<IdentityHasher>>; Table::COUNT],
    /// The keys of [`Table::Runs`], which is searched by range.
    run_keys: BTreeSet<Key>,
    arena: Vec<u8>,
    /// The rows that delete or replace the row of an entry.
    pub obsolete_count: u64,
}

impl Memtable {
    /// Returns an empty memtable that takes as many rows as this one without reallocating.
    fn build_successor(&self) -> Self {
        let build_table = |table: &HashMap<_, _, _>| HashMap::with_capacity_and_hasher(table.len(), Default::default());
        let arena = Vec::with_capacity(self.arena.len() * 9 / 8);
        Self { tables: self.tables.each_ref().map(build_table), run_keys: BTreeSet::new(), arena, obsolete_count: 0 }
    }

    /// Returns the encoded value.
    pub fn insert_row(&mut self, key: Key, value: &impl BorshSerialize) -> &[u8] {
        let offset = self.arena.len();
        value.serialize(&mut self.arena).expect("writing to memory cannot fail");
        self.tables[key.get_table_index()].insert(key, (offset as u32, (self.arena.len() - offset) as u32));
        if key.get_table_index() == Table::Runs as usize {
            self.run_keys.insert(key);
        }
        &self.arena[offset..]
    }

    /// Like `insert_row`, for a key whose earlier value takes space until a merge drops it.
    pub fn replace_row(&mut self, key: Key, value: &impl BorshSerialize) {
        self.insert_row(key, value);
        self.obsolete_count += 1;
    }

    pub fn delete_row(&mut self, key: Key) {
        self.replace_row(key, &());
    }

    pub fn get_value(&self, key: &Key) -> Option<&[u8]> {
        self.tables[key.get_table_index()].get(key).map(|&span| self.get_span(span))
    }

    pub fn list_rows(&self, table_index: usize) -> impl Iterator<Item = (Key, &[u8])> {
        self.tables[table_index].iter().map(|(&key, &span)| (key, self.get_span(span)))
    }

    pub fn get_byte_count(&self) -> usize {
        self.arena.len() + self.tables.iter().map(HashMap::len).sum::<usize>() * size_of::<(Key, Span)>()
    }

    fn get_span(&self, (offset, length): Span) -> &[u8] {
        &self.arena[offset as usize..][..length as usize]
    }
}
