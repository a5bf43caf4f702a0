//! Where a client keeps its state. The state contains no secret key and no blob.

use std::collections::HashMap;

use parking_lot::Mutex;

use crate::Error;

/// Computes a key's new value from its current one.
pub type UpdateFunction<'a> = dyn FnMut(Option<&[u8]>) -> Result<Vec<u8>, Error> + 'a;

/// A map from keys to opaque values. Keys consist of lowercase ASCII letters, digits and hyphens.
///
/// The client calls it from threads that may block.
pub trait StateStore: Send + Sync + 'static {
    /// Returns the value of `key`.
    fn read_value(&self, key: &str) -> Result<Option<Vec<u8>>, Error>;

    /// Replaces the value of `key` with the result of `update`, atomically with respect to all users of the store.
    /// The new value is durable on return. If `update` fails, the value stays.
    fn update_value(&self, key: &str, update: &mut UpdateFunction<'_>) -> Result<(), Error>;

    /// Returns false if the methods never wait for a disk or a network. The client then calls them on its own tasks.
    fn is_blocking(&self) -> bool {
        true
    }
}

/// Keeps state until it is dropped.
#[derive(Debug, Default)]
pub struct MemoryStore {
    values: Mutex<HashMap<String, Vec<u8>>>,
}

impl StateStore for MemoryStore {
    fn read_value(&self, key: &str) -> Result<Option<Vec<u8>>, Error> {
        Ok(self.values.lock().get(key).cloned())
    }

    fn update_value(&self, key: &str, update: &mut UpdateFunction<'_>) -> Result<(), Error> {
        let mut values = self.values.lock();
        let value = update(values.get(key).map(Vec::as_slice))?;
        values.insert(key.to_owned(), value);
        Ok(())
    }

    fn is_blocking(&self) -> bool {
        false
    }
}
