//! Takes the tree's reads and writes off the thread that applies commands.
//!
//! Applying is serial, and the tree's work is most of its cost. So the rows that a group of commands will read are
//! fetched in parallel before it, and its writes are stored in parallel after it. See journal/ledger-decisions.md.

use std::collections::BTreeMap;
use std::sync::LazyLock;

use bucketlog_proof::ProviderId;
use foldhash::{HashMap, HashSet};
use parking_lot::Mutex;
use rayon::prelude::*;
use rayon::{ThreadPool, ThreadPoolBuilder};

use super::tree::TreeStore;
use crate::state::{RowVisitor, Store, StoreError, View};

/// Fewer rows than this are not worth waking another thread.
const MIN_ROWS_PER_THREAD: usize = 64;
const MAX_THREAD_COUNT: usize = 4;

/// `None` if the task limit allowed no such pool at the first large batch.
static THREAD_POOL: LazyLock<Option<ThreadPool>> = LazyLock::new(|| {
    let thread_count = std::thread::available_parallelism().map_or(1, |count| count.get().min(MAX_THREAD_COUNT));
    let builder = ThreadPoolBuilder::new().num_threads(thread_count).thread_name(|_| "ledger-rows".to_owned());
    builder.build().inspect_err(|error| tracing::warn!(%error, "storing rows serially; raise the task limit")).ok()
});

/// The only writer of `tree`.
pub struct BatchingStore {
    /// Lacks the writes since the last [`Self::flush_writes`].
    pub tree: TreeStore,
    /// Rows as `tree` held them. Each is removed when it is written.
    prefetched: HashMap<Vec<u8>, Option<Vec<u8>>>,
    /// `None` deletes a row.
    writes: Mutex<BTreeMap<Vec<u8>, Option<Vec<u8>>>>,
    /// The providers whose stake or custody has been written since the last [`Self::take_changed_providers`].
    changed_providers: HashSet<ProviderId>,
}

impl BatchingStore {
    pub fn new(tree: TreeStore) -> Self {
        Self { tree, prefetched: HashMap::default(), writes: Mutex::default(), changed_providers: HashSet::default() }
    }

    pub fn take_changed_providers(&mut self) -> HashSet<ProviderId> {
        std::mem::take(&mut self.changed_providers)
    }

    fn write_row(&mut self, key: &[u8], value: Option<&[u8]>) {
        self.changed_providers.extend(View::<Self>::parse_stake_or_custody_key(key));
        self.prefetched.remove(key);
        self.writes.get_mut().insert(key.to_vec(), value.map(<[u8]>::to_vec));
    }

    /// Replaces the prefetched rows with those of `keys`.
    pub fn prefetch_rows(&mut self, mut keys: Vec<Vec<u8>>) -> Result<(), StoreError> {
        self.flush_writes();
        keys.sort_unstable();
        keys.dedup();
        let rows = map_in_parallel(keys, |key| self.tree.get(&key).map(|value| (key, value)));
        self.prefetched = rows.into_iter().collect::<Result<_, _>>()?;
        Ok(())
    }

    /// Passes the last write of each row to `tree`, in the order of the keys, so that neighbors share cached nodes.
    pub fn flush_writes(&mut self) {
        let writes = std::mem::take(self.writes.get_mut()).into_iter().collect();
        map_in_parallel(writes, |(key, value): (Vec<u8>, Option<Vec<u8>>)| self.tree.write_row(&key, value.as_deref()));
    }
}

impl Store for BatchingStore {
    fn get(&self, key: &[u8]) -> Result<Option<Vec<u8>>, StoreError> {
        let known = self.prefetched.get(key).cloned().or_else(|| self.writes.lock().get(key).cloned());
        known.map_or_else(|| self.tree.get(key), Ok)
    }

    fn put(&mut self, key: &[u8], value: &[u8]) {
        self.write_row(key, Some(value));
    }

    fn delete(&mut self, key: &[u8]) {
        self.write_row(key, None);
    }

    fn scan(&self, first_key: &[u8], last_key: &[u8], visit_row: &mut RowVisitor<'_>) -> Result<(), StoreError> {
        for (key, value) in self.writes.lock().extract_if(first_key.to_vec()..=last_key.to_vec(), |_, _| true) {
            self.tree.write_row(&key, value.as_deref());
        }
        self.tree.scan(first_key, last_key, visit_row)
    }
}

fn map_in_parallel<T: Send, U: Send>(items: Vec<T>, map_item: impl Fn(T) -> U + Send + Sync) -> Vec<U> {
    if items.len() >= 2 * MIN_ROWS_PER_THREAD
        && let Some(pool) = &*THREAD_POOL
    {
        return pool.install(|| items.into_par_iter().with_min_len(MIN_ROWS_PER_THREAD).map(map_item).collect());
    }
    items.into_iter().map(map_item).collect()
}
