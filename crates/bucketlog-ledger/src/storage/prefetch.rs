//! Reads, in parallel, the rows that the next commands need. Applying is serial, and cold reads would dominate it.

use std::collections::HashMap;
use std::thread;

use parking_lot::Mutex;

use super::tree::TreeStore;
use crate::state::{RowVisitor, Store, StoreError};

/// Fewer reads than this are not worth starting a thread.
const MIN_KEYS_PER_THREAD: usize = 32;
const MAX_THREAD_COUNT: usize = 4;

/// The only writer of `tree`.
pub struct PrefetchingStore {
    pub tree: TreeStore,
    /// Each row is removed when it is first read or written, so none is ever stale.
    rows: Mutex<HashMap<Vec<u8>, Option<Vec<u8>>>>,
}

impl PrefetchingStore {
    pub fn new(tree: TreeStore) -> Self {
        Self { tree, rows: Mutex::default() }
    }

    /// Replaces the prefetched rows with those of `keys`.
    pub fn prefetch_rows(&self, keys: &[Vec<u8>]) -> Result<(), StoreError> {
        let mut rows = self.rows.lock();
        rows.clear();
        let thread_count = (keys.len() / MIN_KEYS_PER_THREAD).min(MAX_THREAD_COUNT);
        if thread_count < 2 {
            return Ok(());
        }
        let read_rows = |keys: &[Vec<u8>]| -> Result<Vec<_>, StoreError> {
            keys.iter().map(|key| Ok((key.clone(), self.tree.get(key)?))).collect()
        };
        thread::scope(|scope| {
            let (own_keys, other_keys) = keys.split_at(keys.len().div_ceil(thread_count));
            let start_reader = |keys| thread::Builder::new().spawn_scoped(scope, move || read_rows(keys));
            let readers = other_keys.chunks(own_keys.len()).map(start_reader).collect::<Result<Vec<_>, _>>()?;
            rows.extend(read_rows(own_keys)?);
            for reader in readers {
                rows.extend(reader.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))?);
            }
            Ok(())
        })
    }
}

impl Store for PrefetchingStore {
    fn get(&self, key: &[u8]) -> Result<Option<Vec<u8>>, StoreError> {
        let prefetched = self.rows.lock().remove(key);
        prefetched.map_or_else(|| self.tree.get(key), Ok)
    }

    fn put(&mut self, key: &[u8], value: &[u8]) {
        self.rows.get_mut().remove(key);
        self.tree.put(key, value);
    }

    fn delete(&mut self, key: &[u8]) {
        self.rows.get_mut().remove(key);
        self.tree.delete(key);
    }

    fn scan(&self, first_key: &[u8], last_key: &[u8], visit_row: &mut RowVisitor<'_>) -> Result<(), StoreError> {
        self.tree.scan(first_key, last_key, visit_row)
    }
}
