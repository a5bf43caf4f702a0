//! A store that counts and fails writes, for tests of its users.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;

use crate::{CacheItem, MemoryStore, Source, StateError, StateStore, Transaction};

/// Forwards each call to another store, by default a new [`MemoryStore`].
#[derive(Debug)]
pub struct FaultyStore {
    inner: Arc<dyn StateStore>,
    /// The counter and the planned failure.
    pub control: Mutex<Control>,
    /// The calls of [`StateStore::read_value`] so far.
    pub read_count: AtomicUsize,
}

/// The writes of a [`FaultyStore`], which are its transactions and its calls of [`StateStore::write_cache`].
#[derive(Debug, Default)]
pub struct Control {
    /// The writes so far, including failed ones.
    pub write_count: usize,
    /// The value of `write_count` from which each write fails with [`StateError::Full`].
    pub max_write_count: Option<usize>,
    /// True if the first write that fails takes effect.
    pub applies_failed_write: bool,
}

impl FaultyStore {
    /// Wraps `inner`, and plans no failure.
    pub fn new(inner: Arc<dyn StateStore>) -> Self {
        Self { inner, control: Mutex::default(), read_count: AtomicUsize::new(0) }
    }

    /// Makes all writes fail from now on, or none.
    pub fn set_full(&self, is_full: bool) {
        self.control.lock().max_write_count = is_full.then_some(0);
    }

    async fn run_write<T>(&self, write: impl Future<Output = Result<T, StateError>>) -> Result<T, StateError> {
        let (is_failing, is_applied) = {
            let control = &mut *self.control.lock();
            let (index, max_count) = (control.write_count, control.max_write_count.unwrap_or(usize::MAX));
            control.write_count += 1;
            (index >= max_count, index == max_count && control.applies_failed_write)
        };
        if !is_failing {
            return write.await;
        } else if is_applied {
            write.await?;
        }
        Err(StateError::Full { location: "the test store".to_owned(), error: Source::new("injected failure") })
    }
}

impl Default for FaultyStore {
    fn default() -> Self {
        Self::new(Arc::new(MemoryStore::default()))
    }
}

#[async_trait]
impl StateStore for FaultyStore {
    async fn read_value(&self, key: &str) -> Result<Option<Bytes>, StateError> {
        self.read_count.fetch_add(1, Ordering::Relaxed);
        self.inner.read_value(key).await
    }

    async fn list_keys(&self, prefix: &str) -> Result<Vec<String>, StateError> {
        self.inner.list_keys(prefix).await
    }

    async fn commit_transaction(&self, transaction: Transaction) -> Result<bool, StateError> {
        self.run_write(self.inner.commit_transaction(transaction)).await
    }

    async fn read_cache(&self, keys: Vec<String>) -> Result<Vec<Option<Bytes>>, StateError> {
        self.inner.read_cache(keys).await
    }

    async fn list_cache(&self, prefix: &str) -> Result<Vec<CacheItem>, StateError> {
        self.inner.list_cache(prefix).await
    }

    async fn write_cache(&self, items: Vec<(String, Option<Bytes>)>) -> Result<(), StateError> {
        self.run_write(self.inner.write_cache(items)).await
    }
}
