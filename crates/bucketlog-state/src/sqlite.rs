//! A [`StateStore`] in one SQLite database with a write-ahead log. `journal/device-storage.md` compares it.

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use async_trait::async_trait;
use bucketlog_runtime::run_blocking;
use bytes::Bytes;
use parking_lot::Mutex;
use rusqlite::{Connection, OptionalExtension, TransactionBehavior};

use crate::{
    CacheItem, Condition, Durability, Source, StateError, StateStore, Transaction, check_key, check_prefix, check_write,
};

const SCHEMA: &str = "PRAGMA journal_mode = WAL; PRAGMA secure_delete = ON;
    CREATE TABLE IF NOT EXISTS state (key TEXT PRIMARY KEY, value BLOB, generation INTEGER);
    CREATE TABLE IF NOT EXISTS cache (key TEXT PRIMARY KEY, time INTEGER, value BLOB);";
const PREFIX_FILTER: &str = "key >= ?1 AND key < ?1 || '~' AND instr(substr(key, length(?1) + 1), '/') = 0";

/// Keeps the state in one database, which several processes may share.
#[derive(Debug)]
pub struct SqliteStore(Arc<Mutex<Connection>>);

impl SqliteStore {
    /// Opens or creates the database `path`.
    pub fn open(path: &Path) -> Result<Self, StateError> {
        let connection = Connection::open(path).map_err(to_error)?;
        connection
            .busy_timeout(Duration::from_secs(10))
            .and_then(|()| connection.execute_batch(SCHEMA))
            .map_err(to_error)?;
        Ok(Self(Arc::new(Mutex::new(connection))))
    }

    async fn run_query<T: Send + 'static>(
        &self,
        query: impl FnOnce(&mut Connection) -> rusqlite::Result<T> + Send + 'static,
    ) -> Result<T, StateError> {
        let connection = self.0.clone();
        run_blocking(move || query(&mut connection.lock()).map_err(to_error)).await
    }
}

#[async_trait]
impl StateStore for SqliteStore {
    async fn read_value(&self, key: &str) -> Result<Option<Bytes>, StateError> {
        let key = check_key(key).map(|()| key.to_owned())?;
        self.run_query(move |connection| select_value(connection, "state", &key)).await
    }

    async fn list_keys(&self, prefix: &str) -> Result<Vec<String>, StateError> {
        let prefix = check_prefix(prefix).map(|()| prefix.to_owned())?;
        let query = format!("SELECT key FROM state WHERE {PREFIX_FILTER} ORDER BY key");
        self.run_query(move |connection| {
            connection.prepare_cached(&query)?.query_map([prefix], |row| row.get(0))?.collect()
        })
        .await
    }

    async fn commit_transaction(&self, transaction: Transaction) -> Result<bool, StateError> {
        let Transaction { key, condition, value, durability } = transaction;
        check_write(&key, value.as_ref())?;
        self.run_query(move |connection| {
            connection.pragma_update(
                None,
                "synchronous",
                if durability == Durability::Strict { "FULL" } else { "NORMAL" },
            )?;
            let transaction = connection.transaction_with_behavior(TransactionBehavior::Immediate)?;
            if select_value(&transaction, "state", &key)?.map_or(Condition::Missing, Condition::Equals) != condition {
                return Ok(false);
            }
            match value {
                // An unchanged row would write and sync nothing.
                Some(value) => {
                    transaction.prepare_cached("REPLACE INTO state VALUES (?, ?, random())")?.execute((key, &*value))
                }
                None => transaction.prepare_cached("DELETE FROM state WHERE key = ?")?.execute([key]),
            }?;
            transaction.commit().map(|()| true)
        })
        .await
    }

    async fn read_cache(&self, keys: Vec<String>) -> Result<Vec<Option<Bytes>>, StateError> {
        keys.iter().try_for_each(|key| check_key(key))?;
        self.run_query(move |connection| keys.iter().map(|key| select_value(connection, "cache", key)).collect()).await
    }

    async fn list_cache(&self, prefix: &str) -> Result<Vec<CacheItem>, StateError> {
        let prefix = check_prefix(prefix).map(|()| prefix.to_owned())?;
        let query = format!("SELECT key, length(value), time FROM cache WHERE {PREFIX_FILTER}");
        let to_item = |row: &rusqlite::Row<'_>| {
            Ok(CacheItem {
                key: row.get(0)?,
                byte_count: row.get::<_, i64>(1)? as u64,
                write_time: row.get::<_, i64>(2)? as u64,
            })
        };
        self.run_query(move |connection| connection.prepare_cached(&query)?.query_map([prefix], to_item)?.collect())
            .await
    }

    async fn write_cache(&self, items: Vec<(String, Option<Bytes>)>) -> Result<(), StateError> {
        items.iter().try_for_each(|(key, value)| check_write(key, value.as_ref()))?;
        let time = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_micros() as i64;
        self.run_query(move |connection| {
            connection.pragma_update(None, "synchronous", "NORMAL")?;
            let transaction = connection.transaction_with_behavior(TransactionBehavior::Immediate)?;
            for (key, value) in items {
                match value {
                    Some(value) => {
                        transaction.prepare_cached("REPLACE INTO cache VALUES (?, ?, ?)")?.execute((key, time, &*value))
                    }
                    None => transaction.prepare_cached("DELETE FROM cache WHERE key = ?")?.execute([key]),
                }?;
            }
            transaction.commit()
        })
        .await
    }
}

fn select_value(connection: &Connection, table: &str, key: &str) -> rusqlite::Result<Option<Bytes>> {
    let mut statement = connection.prepare_cached(&format!("SELECT value FROM {table} WHERE key = ?"))?;
    statement.query_row([key], |row| row.get::<_, Vec<u8>>(0).map(Bytes::from)).optional()
}

fn to_error(error: rusqlite::Error) -> StateError {
    StateError::Other(Source::new(error))
}
