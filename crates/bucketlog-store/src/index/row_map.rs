//! A map in memory that is also a table of the index. A flush writes only its changed values.

use std::collections::BTreeMap;
use std::io;
use std::ops::RangeBounds;

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_protocol::StorageError;

use super::{Key, Memtable, Table, Tree, decode_row};

pub(crate) struct RowMap<Value> {
    /// The flag is true if `changed_keys` has the key.
    values: BTreeMap<u64, (Value, bool)>,
    changed_keys: Vec<u64>,
}

impl<Value: BorshSerialize + BorshDeserialize> RowMap<Value> {
    pub fn get(&self, key: u64) -> Option<&Value> {
        self.values.get(&key).map(|(value, _)| value)
    }

    pub fn range(&self, keys: impl RangeBounds<u64>) -> impl DoubleEndedIterator<Item = (u64, &Value)> {
        self.values.range(keys).map(|(key, (value, _))| (*key, value))
    }

    pub fn get_or_insert(&mut self, key: u64, default: Value) -> &mut Value {
        let (value, is_changed) = self.values.entry(key).or_insert((default, false));
        if !std::mem::replace(is_changed, true) {
            self.changed_keys.push(key);
        }
        value
    }

    pub fn remove_range(&mut self, keys: impl RangeBounds<u64>) {
        self.changed_keys.extend(self.values.extract_if(keys, |_, _| true).map(|(key, _)| key));
    }

    /// Adds the rows of `table`.
    pub fn load_rows(&mut self, tree: &Tree, table: Table) -> Result<(), StorageError> {
        tree.list_rows(&(Key::for_table(table)..=Key::for_table_end(table))).try_for_each(|row| {
            let (key, value) = row?;
            self.values.insert(key.get_number(), (decode_row(&value)?, false));
            Ok(())
        })
    }

    /// Adds the changes since the last call to `memtable`, as rows of `table`.
    pub fn write_changes(&mut self, memtable: &mut Memtable, table: Table) {
        for key in self.changed_keys.drain(..) {
            match self.values.get_mut(&key) {
                Some((value, is_changed)) => {
                    memtable.insert_row(Key::for_number(table, key), value);
                    *is_changed = false;
                }
                None => memtable.delete_row(Key::for_number(table, key)),
            }
        }
    }
}

impl<Value> Default for RowMap<Value> {
    fn default() -> Self {
        Self { values: BTreeMap::new(), changed_keys: Vec::new() }
    }
}

/// A snapshot has an empty map in its place.
impl<Value> BorshSerialize for RowMap<Value> {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        BTreeMap::<u64, u8>::new().serialize(writer)
    }
}

/// Releases up to 0.3 kept the values in the snapshot.
impl<Value: BorshDeserialize> BorshDeserialize for RowMap<Value> {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let values = BTreeMap::<u64, Value>::deserialize_reader(reader)?;
        let changed_keys = values.keys().copied().collect();
        Ok(Self { values: values.into_iter().map(|(key, value)| (key, (value, true))).collect(), changed_keys })
    }
}
