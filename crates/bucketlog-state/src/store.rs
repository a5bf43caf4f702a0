//! The storage interface.

use std::fmt::Debug;

use async_trait::async_trait;
use bytes::Bytes;
use futures::stream::{self, StreamExt};

use crate::StateError;

/// The length limit of a key.
pub const MAX_KEY_BYTES: usize = 200;
/// The length limit of a value.
pub const MAX_VALUE_BYTES: usize = 1 << 30;
const READ_CONCURRENCY: usize = 16;

/// A key with its value, or with the reason for which that is unreadable.
pub type ReadResult = (String, Result<Bytes, StateError>);

/// Storage that several processes or browser tabs share. It has two parts, and a key is used in only one of them.
///
/// - *Values* change by transactions, each of which is atomic, isolated and covers one key.
/// - The *cache* has data that the network can supply again. It may lose any item, but never returns a partial one.
///
/// A key consists of segments of lowercase ASCII letters, digits and hyphens, with `/` between them. A *prefix* selects
/// the keys that start with it and have no `/` after it.
///
/// A write whose future fails or is dropped may still take effect.
#[async_trait]
pub trait StateStore: Debug + Send + Sync + 'static {
    /// Returns the value of `key`. A value that is stored but unreadable is an error, never `None`.
    async fn read_value(&self, key: &str) -> Result<Option<Bytes>, StateError>;

    /// Lists the keys that `prefix` selects and that have a value, in ascending order.
    async fn list_keys(&self, prefix: &str) -> Result<Vec<String>, StateError>;

    /// Reads the value of each of [`Self::list_keys`]. An unreadable one fails only its own item.
    async fn read_values(&self, prefix: &str) -> Result<Vec<ReadResult>, StateError> {
        read_values_separately(self, prefix).await
    }

    /// Returns the state that `key` probably has, without I/O. It saves `update_value` a read, and may be outdated.
    fn predict_condition(&self, _key: &str) -> Option<Condition> {
        None
    }

    /// Applies `transaction` and returns true, or changes nothing and returns false if its condition does not hold.
    async fn commit_transaction(&self, transaction: Transaction) -> Result<bool, StateError>;

    /// Returns the cached item of each of `keys`, or `None` if it is missing or damaged.
    async fn read_cache(&self, keys: Vec<String>) -> Result<Vec<Option<Bytes>>, StateError>;

    /// Lists the cached items that `prefix` selects, in any order.
    async fn list_cache(&self, prefix: &str) -> Result<Vec<CacheItem>, StateError>;

    /// Caches each item, or removes it if it is `None`.
    async fn write_cache(&self, items: Vec<(String, Option<Bytes>)>) -> Result<(), StateError>;

    /// Tells the other tabs that share the storage to read it again. By default nobody is told.
    fn announce_change(&self) {}

    /// Returns the number of announcements that this store has received, once that exceeds `count`. The deletion of the
    /// storage counts as one.
    async fn wait_for_announcement(&self, _count: u32) -> u32 {
        std::future::pending().await
    }
}

/// A conditional replacement or removal of one value.
#[derive(Clone, Debug)]
pub struct Transaction {
    /// The key that it reads and writes.
    pub key: String,
    /// What the key must have.
    pub condition: Condition,
    /// The new value, or `None` to remove it.
    pub value: Option<Bytes>,
    /// It also applies if `value` is the current value.
    pub durability: Durability,
}

/// The state of a key on which a [`Transaction`] depends.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Condition {
    /// The key has no value.
    Missing,
    /// The key has this value.
    Equals(Bytes),
    /// Reading the key fails with [`StateError::Damaged`].
    Damaged,
}

/// What a committed transaction survives.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Durability {
    /// It survives a power loss.
    Strict,
    /// It survives the end of the process. A power loss may undo it, but no strict transaction before it. If there is
    /// none, the value may be damaged.
    Relaxed,
}

/// What [`StateStore::list_cache`] returns about an item.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CacheItem {
    /// Its key.
    pub key: String,
    /// The space that it takes, which is at least its length.
    pub byte_count: u64,
    /// It does not decrease from one write to the next, unless the system clock does.
    pub write_time: u64,
}

impl dyn StateStore {
    /// Atomically replaces the value of `key` with the result of `update`, and returns that result.
    ///
    /// `update` receives the current value or [`StateError::Damaged`], and runs again if another user of the store has
    /// changed the value since this one last read or wrote it. If its last run fails, the value stays.
    pub async fn update_value<E: From<StateError>>(
        &self,
        key: &str,
        durability: Durability,
        mut update: impl FnMut(Result<Option<Bytes>, StateError>) -> Result<Option<Bytes>, E>,
    ) -> Result<Option<Bytes>, E> {
        let mut prediction = self.predict_condition(key);
        loop {
            let is_predicted = prediction.is_some();
            let current = match prediction.take() {
                Some(Condition::Equals(value)) => Ok(Some(value)),
                Some(Condition::Missing) => Ok(None),
                Some(Condition::Damaged) | None => self.read_value(key).await,
            };
            let condition = Condition::from_read(&current)?;
            let value = match update(current) {
                Err(_) if is_predicted => continue,
                result => result?,
            };
            let transaction = Transaction { key: key.to_owned(), condition, value: value.clone(), durability };
            if self.commit_transaction(transaction).await? {
                return Ok(value);
            }
        }
    }
}

impl Condition {
    /// Returns the condition that a key is still as [`StateStore::read_value`] has returned it, or else that error.
    pub fn from_read(result: &Result<Option<Bytes>, StateError>) -> Result<Self, StateError> {
        match result {
            Ok(value) => Ok(value.clone().map_or(Self::Missing, Self::Equals)),
            Err(StateError::Damaged { .. }) => Ok(Self::Damaged),
            Err(error) => Err(error.clone()),
        }
    }
}

/// Implements [`StateStore::read_values`] with one read per key.
pub(crate) async fn read_values_separately(
    store: &(impl StateStore + ?Sized),
    prefix: &str,
) -> Result<Vec<ReadResult>, StateError> {
    let read_value = |key: String| async move { store.read_value(&key).await.transpose().map(|value| (key, value)) };
    let reads = stream::iter(store.list_keys(prefix).await?).map(read_value).buffered(READ_CONCURRENCY);
    Ok(reads.boxed().collect::<Vec<_>>().await.into_iter().flatten().collect())
}

/// Fails unless `key` has the form that [`StateStore`] describes.
pub fn check_key(key: &str) -> Result<(), StateError> {
    let is_allowed = |byte: u8| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'-');
    let is_segment = |segment: &str| !segment.is_empty() && segment.bytes().all(is_allowed);
    match key.len() <= MAX_KEY_BYTES && key.split('/').all(is_segment) {
        true => Ok(()),
        false => Err(StateError::InvalidKey { key: key.to_owned() }),
    }
}

/// Fails unless a valid key starts with `prefix`.
pub fn check_prefix(prefix: &str) -> Result<(), StateError> {
    check_key(&format!("{prefix}0")).or_else(|_| check_key(prefix))
}

/// Fails if `key` is invalid or `value` is longer than [`MAX_VALUE_BYTES`].
pub fn check_write(key: &str, value: Option<&Bytes>) -> Result<(), StateError> {
    match value.map_or(0, Bytes::len) {
        ..=MAX_VALUE_BYTES => check_key(key),
        byte_count => Err(StateError::ValueTooLong { key: key.to_owned(), byte_count }),
    }
}
