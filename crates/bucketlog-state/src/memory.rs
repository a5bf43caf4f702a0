//! A [`StateStore`] in memory.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Bound;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;

use crate::{CacheItem, Condition, StateError, StateStore, Transaction, check_key, check_prefix, check_write};

/// Keeps state until it is dropped. Its futures complete at their first poll.
#[derive(Default)]
pub struct MemoryStore {
    values: Mutex<BTreeMap<String, Bytes>>,
    cache: Mutex<Cache>,
}

#[derive(Default)]
struct Cache {
    /// Each item with the `write_count` of its write.
    items: BTreeMap<String, (Bytes, u64)>,
    write_count: u64,
}

#[async_trait]
impl StateStore for MemoryStore {
    async fn read_value(&self, key: &str) -> Result<Option<Bytes>, StateError> {
        check_key(key).map(|()| self.values.lock().get(key).cloned())
    }

    async fn list_keys(&self, prefix: &str) -> Result<Vec<String>, StateError> {
        check_prefix(prefix)?;
        Ok(select_entries(&self.values.lock(), prefix).map(|(key, _)| key.clone()).collect())
    }

    async fn commit_transaction(&self, transaction: Transaction) -> Result<bool, StateError> {
        let Transaction { key, condition, value, .. } = transaction;
        check_write(&key, value.as_ref())?;
        let mut values = self.values.lock();
        if values.get(&key).cloned().map_or(Condition::Missing, Condition::Equals) != condition {
            return Ok(false);
        }
        match value {
            Some(value) => values.insert(key, value),
            None => values.remove(&key),
        };
        Ok(true)
    }

    async fn read_cache(&self, keys: Vec<String>) -> Result<Vec<Option<Bytes>>, StateError> {
        let items = &self.cache.lock().items;
        keys.iter().map(|key| check_key(key).map(|()| items.get(key).map(|(value, _)| value.clone()))).collect()
    }

    async fn list_cache(&self, prefix: &str) -> Result<Vec<CacheItem>, StateError> {
        check_prefix(prefix)?;
        let describe_item = |(key, (value, write_time)): (&String, &(Bytes, u64))| CacheItem {
            key: key.clone(),
            byte_count: value.len() as u64,
            write_time: *write_time,
        };
        Ok(select_entries(&self.cache.lock().items, prefix).map(describe_item).collect())
    }

    async fn write_cache(&self, items: Vec<(String, Option<Bytes>)>) -> Result<(), StateError> {
        items.iter().try_for_each(|(key, value)| check_write(key, value.as_ref()))?;
        let cache = &mut *self.cache.lock();
        cache.write_count += 1;
        for (key, value) in items {
            match value {
                Some(value) => cache.items.insert(key, (value, cache.write_count)),
                None => cache.items.remove(&key),
            };
        }
        Ok(())
    }
}

impl fmt::Debug for MemoryStore {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("MemoryStore").finish_non_exhaustive()
    }
}

fn select_entries<'a, T>(map: &'a BTreeMap<String, T>, prefix: &'a str) -> impl Iterator<Item = (&'a String, &'a T)> {
    map.range::<str, _>((Bound::Included(prefix), Bound::Unbounded))
        .take_while(move |(key, _)| key.starts_with(prefix))
        .filter(move |(key, _)| !key[prefix.len()..].contains('/'))
}
