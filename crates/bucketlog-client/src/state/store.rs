//! Where a client keeps its state. The state contains no secret key and no blob.

use std::collections::HashMap;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use parking_lot::Mutex;

use crate::{Error, Source, StoreError};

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
}

/// Keeps one file per key in a directory, which several processes may share.
#[derive(Debug)]
pub struct DiskStore {
    directory: PathBuf,
}

impl DiskStore {
    /// Opens `directory`, and creates it if it is missing.
    pub fn open(directory: impl Into<PathBuf>) -> Result<Self, Error> {
        let directory = directory.into();
        fs::create_dir_all(&directory).map_err(|error| to_store_error("create", &directory, error))?;
        Ok(Self { directory })
    }

    fn lock_key(&self, key: &str) -> Result<File, Error> {
        let path = self.directory.join(format!("{key}.lock"));
        File::create(&path)
            .and_then(|file| file.lock().map(|()| file))
            .map_err(|error| to_store_error("lock", &path, error))
    }

    fn replace_file(&self, path: &Path, value: &[u8]) -> io::Result<()> {
        let temporary_path = path.with_extension("tmp");
        let mut file = File::create(&temporary_path)?;
        file.write_all(value)?;
        file.sync_data()?;
        fs::rename(&temporary_path, path)?;
        File::open(&self.directory)?.sync_all()
    }
}

impl StateStore for DiskStore {
    fn read_value(&self, key: &str) -> Result<Option<Vec<u8>>, Error> {
        let path = self.directory.join(key);
        match fs::read(&path) {
            Ok(value) => Ok(Some(value)),
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            Err(error) => Err(to_store_error("read", &path, error)),
        }
    }

    fn update_value(&self, key: &str, update: &mut UpdateFunction<'_>) -> Result<(), Error> {
        let _lock = self.lock_key(key)?;
        let current = self.read_value(key)?;
        let value = update(current.as_deref())?;
        if current.as_ref() == Some(&value) {
            return Ok(());
        }
        let path = self.directory.join(key);
        self.replace_file(&path, &value).map_err(|error| to_store_error("write", &path, error))
    }
}

fn to_store_error(action: &'static str, path: &Path, error: io::Error) -> Error {
    StoreError::File { action, path: path.into(), error: Source::new(error) }.into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn concurrent_stores_on_one_directory_lose_no_update() {
        let directory = tempfile::tempdir().unwrap();
        std::thread::scope(|scope| {
            for _ in 0..4 {
                scope.spawn(|| {
                    let store = DiskStore::open(directory.path()).unwrap();
                    for _ in 0..10 {
                        store.update_value("key", &mut |value| Ok([value.unwrap_or_default(), &[1]].concat())).unwrap();
                    }
                });
            }
        });
        assert_eq!(DiskStore::open(directory.path()).unwrap().read_value("key"), Ok(Some(vec![1; 40])));
    }
}
