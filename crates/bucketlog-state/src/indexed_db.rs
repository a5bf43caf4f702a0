//! A [`StateStore`] in IndexedDB. `indexed_db.js` has the transactions.

use std::collections::VecDeque;

use async_trait::async_trait;
use bucketlog_runtime::{spawn, unwrap_task};
use bytes::Bytes;
use js_sys::{Array, Promise, Uint8Array};
use parking_lot::Mutex;
use wasm_bindgen::prelude::*;
use wasm_bindgen_futures::JsFuture;

use crate::store::read_values_separately;
use crate::{
    CacheItem, Condition, Durability, ReadResult, Source, StateError, StateStore, Transaction, check_key, check_prefix,
    check_write,
};

/// The limits of `IndexedDbStore::recent_values`.
const MAX_RECENT_COUNT: usize = 32;
const MAX_RECENT_VALUE_BYTES: usize = 128 << 10;

#[wasm_bindgen(module = "/src/indexed_db.js")]
extern "C" {
    #[derive(Debug)]
    type Database;
    #[wasm_bindgen(constructor)]
    fn new(name: &str) -> Database;
    #[wasm_bindgen(method)]
    fn connect(this: &Database) -> Promise;
    #[wasm_bindgen(method)]
    fn close(this: &Database);
    #[wasm_bindgen(method, js_name = readValue)]
    fn read_value(this: &Database, key: &str) -> Promise;
    #[wasm_bindgen(method, js_name = listKeys)]
    fn list_keys(this: &Database, prefix: &str) -> Promise;
    #[wasm_bindgen(method, js_name = readValues)]
    fn read_values(this: &Database, prefix: &str) -> Promise;
    #[wasm_bindgen(method, js_name = commitTransaction)]
    fn commit_transaction(this: &Database, key: &str, expected: JsValue, value: JsValue, is_strict: bool) -> Promise;
    #[wasm_bindgen(method, js_name = readCache)]
    fn read_cache(this: &Database, keys: Vec<String>) -> Promise;
    #[wasm_bindgen(method, js_name = listCache)]
    fn list_cache(this: &Database, prefix: &str) -> Promise;
    #[wasm_bindgen(method, js_name = writeCache)]
    fn write_cache(this: &Database, keys: Vec<String>, values: Array) -> Promise;
    #[wasm_bindgen(method, js_name = announceChange)]
    fn announce_change(this: &Database);
    #[wasm_bindgen(method, js_name = waitForAnnouncement)]
    fn wait_for_announcement(this: &Database, count: u32) -> Promise;
}

#[wasm_bindgen]
extern "C" {
    type StoredItem;
    #[wasm_bindgen(method, getter, js_name = key)]
    fn get_key(this: &StoredItem) -> String;
    #[wasm_bindgen(method, getter, js_name = byteCount)]
    fn get_byte_count(this: &StoredItem) -> f64;
    #[wasm_bindgen(method, getter, js_name = writeTime)]
    fn get_write_time(this: &StoredItem) -> f64;
}

/// Keeps the state in an IndexedDB database, which the tabs and workers of an origin share.
///
/// A full quota is [`StateError::Full`]. After the browser has deleted the database, every call of a store that was
/// open fails with [`StateError::Deleted`], so that no caller mistakes the empty database for its state.
#[derive(Debug)]
pub struct IndexedDbStore {
    name: String,
    database: Database,
    /// What this handle has last read or written, oldest first. It serves only as the condition of a transaction.
    recent_values: Mutex<VecDeque<(String, Option<Bytes>)>>,
}

impl IndexedDbStore {
    /// Opens the database `name`, and creates it if it is missing.
    pub async fn open(name: &str) -> Result<Self, StateError> {
        let store = Self { name: name.to_owned(), database: Database::new(name), recent_values: Mutex::default() };
        store.wait_for_result(store.database.connect()).await?;
        Ok(store)
    }

    async fn wait_for_result(&self, promise: Promise) -> Result<JsValue, StateError> {
        // Unlike the future of a promise, the handle of a task is `Send`.
        let task = spawn(JsFuture::from(promise));
        unwrap_task(task).await.map_err(|error| self.convert_error(error.unchecked_into()))
    }

    fn remember_value(&self, key: &str, value: &Option<Bytes>) {
        let mut recent_values = self.recent_values.lock();
        recent_values.retain(|(recent_key, _)| recent_key != key);
        if value.as_ref().map_or(0, Bytes::len) <= MAX_RECENT_VALUE_BYTES {
            recent_values.push_back((key.to_owned(), value.clone()));
        }
        if recent_values.len() > MAX_RECENT_COUNT {
            recent_values.pop_front();
        }
    }

    fn convert_error(&self, error: js_sys::Error) -> StateError {
        let (location, description) = (format!("IndexedDB database {:?}", self.name), String::from(error.to_string()));
        match error.name().as_string().as_deref() {
            Some("QuotaExceededError") => StateError::Full { location, error: Source::new(description) },
            Some("DatabaseDeletedError") => StateError::Deleted { location },
            _ => StateError::Other(Source::new(format!("cannot access {location}: {description}"))),
        }
    }
}

#[async_trait]
impl StateStore for IndexedDbStore {
    async fn read_value(&self, key: &str) -> Result<Option<Bytes>, StateError> {
        check_key(key)?;
        self.wait_for_result(self.database.read_value(key))
            .await
            .map(to_bytes)
            .inspect(|value| self.remember_value(key, value))
    }

    async fn list_keys(&self, prefix: &str) -> Result<Vec<String>, StateError> {
        check_prefix(prefix)?;
        let keys = self.wait_for_result(self.database.list_keys(prefix)).await?;
        Ok(keys.unchecked_into::<Array>().iter().filter_map(|key| key.as_string()).collect())
    }

    async fn read_values(&self, prefix: &str) -> Result<Vec<ReadResult>, StateError> {
        check_prefix(prefix)?;
        // The request fails as a whole if the file of one large value is lost, or if the result is too large.
        let Ok(pairs) = self.wait_for_result(self.database.read_values(prefix)).await else {
            return read_values_separately(self, prefix).await;
        };
        let convert_pair = |pair: Array| Some((pair.get(0).as_string()?, Ok(to_bytes(pair.get(1))?)));
        Ok(pairs.unchecked_into::<Array>().iter().map(JsCast::unchecked_into).filter_map(convert_pair).collect())
    }

    fn predict_condition(&self, key: &str) -> Option<Condition> {
        let recent_values = self.recent_values.lock();
        let (_, value) = recent_values.iter().find(|(recent_key, _)| recent_key == key)?;
        Some(value.clone().map_or(Condition::Missing, Condition::Equals))
    }

    async fn commit_transaction(&self, transaction: Transaction) -> Result<bool, StateError> {
        let Transaction { key, condition, value, durability } = transaction;
        check_write(&key, value.as_ref())?;
        let expected = match condition {
            Condition::Missing => None,
            Condition::Equals(value) => Some(value),
            Condition::Damaged => return Ok(false),
        };
        let is_strict = durability == Durability::Strict;
        let promise =
            self.database.commit_transaction(&key, from_bytes(expected), from_bytes(value.clone()), is_strict);
        let is_committed = self.wait_for_result(promise).await?.is_truthy();
        if is_committed {
            self.remember_value(&key, &value);
        }
        Ok(is_committed)
    }

    async fn read_cache(&self, keys: Vec<String>) -> Result<Vec<Option<Bytes>>, StateError> {
        keys.iter().try_for_each(|key| check_key(key))?;
        let items = self.wait_for_result(self.database.read_cache(keys)).await?;
        Ok(items.unchecked_into::<Array>().iter().map(to_bytes).collect())
    }

    async fn list_cache(&self, prefix: &str) -> Result<Vec<CacheItem>, StateError> {
        check_prefix(prefix)?;
        let items = self.wait_for_result(self.database.list_cache(prefix)).await?;
        let convert_item = |item: StoredItem| CacheItem {
            key: item.get_key(),
            byte_count: item.get_byte_count() as u64,
            write_time: item.get_write_time() as u64,
        };
        Ok(items.unchecked_into::<Array>().iter().map(JsCast::unchecked_into).map(convert_item).collect())
    }

    async fn write_cache(&self, items: Vec<(String, Option<Bytes>)>) -> Result<(), StateError> {
        items.iter().try_for_each(|(key, value)| check_write(key, value.as_ref()))?;
        let (keys, values): (Vec<_>, Vec<_>) = items.into_iter().unzip();
        let promise = self.database.write_cache(keys, values.into_iter().map(from_bytes).collect());
        self.wait_for_result(promise).await.map(drop)
    }

    fn announce_change(&self) {
        self.database.announce_change();
    }

    async fn wait_for_announcement(&self, count: u32) -> u32 {
        let result = self.wait_for_result(self.database.wait_for_announcement(count)).await;
        result.ok().and_then(|count| count.as_f64()).expect("the promise resolves to a number") as u32
    }
}

impl Drop for IndexedDbStore {
    fn drop(&mut self) {
        self.database.close();
    }
}

/// Copies `bytes`. A view of the module's memory would change, and IndexedDB would store all of that memory.
fn from_bytes(bytes: Option<Bytes>) -> JsValue {
    bytes.map_or(JsValue::UNDEFINED, |bytes| Uint8Array::from(&bytes[..]).into())
}

fn to_bytes(value: JsValue) -> Option<Bytes> {
    value.dyn_into::<Uint8Array>().ok().map(|array| array.to_vec().into())
}
