//! A [`StateStore`] in a directory, with one sync per update.
//!
//! Each key has two files, `KEY.0` and `KEY.1`, which hold the same value with its generation and a checksum.
//! Generation `g` is written in place to file `g % 2` and synced, and is then copied to the other file without a sync.
//! A crash can therefore tear only the file that does not hold the latest durable value, and damage to either file
//! loses nothing. Replacing one file by a rename would need a second sync, of the directory.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use bucketlog_fs::{create_directory, replace_locked_file, sync_directory};

use crate::{Error, Source, StateStore, StoreError, UpdateFunction};

/// Keeps the state in a directory, which several processes may share.
#[derive(Debug)]
pub struct DiskStore {
    directory: PathBuf,
}

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, borsh::BorshSerialize, borsh::BorshDeserialize)]
pub(crate) struct Version {
    generation: u64,
    value: Vec<u8>,
}

impl DiskStore {
    /// Opens `directory`, and creates it if it is missing.
    pub fn open(directory: impl Into<PathBuf>) -> Result<Self, Error> {
        let directory = directory.into();
        create_directory(&directory).map_err(|error| to_store_error("create", &directory, error))?;
        Ok(Self { directory })
    }

    fn get_path(&self, key: &str, extension: impl std::fmt::Display) -> PathBuf {
        self.directory.join(format!("{key}.{extension}"))
    }

    /// Returns the valid contents of both files. It fails if a file exists and neither is valid.
    fn read_versions(&self, key: &str) -> Result<[Option<Version>; 2], Error> {
        let contents = [read_file(&self.get_path(key, 0))?, read_file(&self.get_path(key, 1))?];
        let versions = contents.each_ref().map(|bytes| decode_version(bytes.as_deref()?));
        if versions == [None, None] && contents != [None, None] {
            return Err(StoreError::Checksum { key: self.get_path(key, '*').display().to_string() }.into());
        }
        Ok(versions)
    }

    /// Writes generation 0. The files appear by a rename, so that a crash leaves no torn one without a valid one.
    fn create_files(&self, key: &str, bytes: &[u8]) -> io::Result<()> {
        for index in 0..2 {
            replace_locked_file(&self.get_path(key, index), |mut file| file.write_all(bytes))?;
        }
        allow_missing(fs::remove_file(self.directory.join(key))).map(drop)
    }

    /// Makes both files durable copies of the one at `latest_index`, after a crash or damage has made them differ.
    fn repair_files(&self, key: &str, latest_index: usize, bytes: &[u8]) -> io::Result<()> {
        File::options().write(true).open(self.get_path(key, latest_index))?.sync_data()?;
        overwrite_file(&self.get_path(key, 1 - latest_index), bytes)?.sync_data()?;
        sync_directory(&self.directory)
    }

    fn write_version(&self, key: &str, version: &Version) -> io::Result<()> {
        let (bytes, index) = (encode_version(version), version.generation % 2);
        if version.generation == 0 {
            return self.create_files(key, &bytes);
        }
        overwrite_file(&self.get_path(key, index), &bytes)?.sync_data()?;
        overwrite_file(&self.get_path(key, 1 - index), &bytes).map(drop)
    }
}

impl StateStore for DiskStore {
    fn read_value(&self, key: &str) -> Result<Option<Vec<u8>>, Error> {
        let lock_path = self.get_path(key, "lock");
        let _lock = allow_missing(File::open(&lock_path).and_then(|file| file.lock_shared().map(|()| file)))
            .map_err(|error| to_store_error("lock", &lock_path, error))?;
        match self.read_versions(key)?.into_iter().flatten().max() {
            Some(version) => Ok(Some(version.value)),
            // Version 1 of the store has the plain value in a file without an extension.
            None => read_file(&self.directory.join(key)),
        }
    }

    fn update_value(&self, key: &str, update: &mut UpdateFunction<'_>) -> Result<(), Error> {
        let lock_path = self.get_path(key, "lock");
        let _lock = File::options()
            .append(true)
            .read(true)
            .create(true)
            .open(&lock_path)
            .and_then(|file| file.lock().map(|()| file))
            .map_err(|error| to_store_error("lock", &lock_path, error))?;
        let to_write_error = |error| to_store_error("write", &self.get_path(key, '*'), error);
        let [first, second] = self.read_versions(key)?;
        let version = match first.as_ref().max(second.as_ref()) {
            Some(latest) => {
                if first != second {
                    self.repair_files(key, (second > first).into(), &encode_version(latest)).map_err(to_write_error)?;
                }
                let value = update(Some(&latest.value))?;
                if value == latest.value {
                    return Ok(());
                }
                Version { generation: latest.generation.saturating_add(1), value }
            }
            None => Version { generation: 0, value: update(read_file(&self.directory.join(key))?.as_deref())? },
        };
        self.write_version(key, &version).map_err(to_write_error)
    }
}

/// Returns the encoding of `version` and then its BLAKE3 hash.
fn encode_version(version: &Version) -> Vec<u8> {
    let mut bytes = bucketlog_proof::encode(version);
    bytes.extend_from_slice(blake3::hash(&bytes).as_bytes());
    bytes
}

/// Ignores the bytes after the hash, which remain of a longer value.
pub(crate) fn decode_version(bytes: &[u8]) -> Option<Version> {
    let mut remainder = bytes;
    let version = borsh::BorshDeserialize::deserialize(&mut remainder).ok()?;
    remainder.starts_with(blake3::hash(&bytes[..bytes.len() - remainder.len()]).as_bytes()).then_some(version)
}

/// Writes `bytes` at the start of `path`. The file never shrinks, so a sync rarely has metadata to write.
fn overwrite_file(path: &Path, bytes: &[u8]) -> io::Result<File> {
    let mut file = File::options().write(true).create(true).truncate(false).open(path)?;
    file.write_all(bytes).map(|()| file)
}

fn read_file(path: &Path) -> Result<Option<Vec<u8>>, Error> {
    allow_missing(fs::read(path)).map_err(|error| to_store_error("read", path, error))
}

/// Turns the error for a missing file into `None`.
fn allow_missing<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

fn to_store_error(action: &'static str, path: &Path, error: io::Error) -> Error {
    StoreError::File { action, path: path.into(), error: Source::new(error) }.into()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn append_byte(store: &DiskStore) {
        store.update_value("key", &mut |value| Ok([value.unwrap_or_default(), &[1]].concat())).unwrap();
    }

    #[test]
    fn concurrent_stores_on_one_directory_lose_no_update() {
        let directory = tempfile::tempdir().unwrap();
        std::thread::scope(|scope| {
            for _ in 0..4 {
                scope.spawn(|| {
                    let store = DiskStore::open(directory.path()).unwrap();
                    (0..10).for_each(|_| append_byte(&store));
                });
            }
        });
        assert_eq!(DiskStore::open(directory.path()).unwrap().read_value("key"), Ok(Some(vec![1; 40])));
    }

    #[test]
    fn write_that_is_torn_at_any_byte_leaves_the_old_or_the_new_value() {
        let directory = tempfile::tempdir().unwrap();
        let store = DiskStore::open(directory.path()).unwrap();
        let [old, new] =
            [1, 2].map(|length| encode_version(&Version { generation: length - 1, value: vec![1; length as usize] }));
        for length in 0..new.len() {
            let torn = [&new[..length], old.get(length..).unwrap_or_default()].concat();
            // The first write is to file 1, and the copy to file 0 follows its sync.
            for (files, expected_length) in [([&old, &torn], 1), ([&torn, &new], 2)] {
                (0..2).for_each(|index| fs::write(store.get_path("key", index), files[index]).unwrap());
                assert_eq!(store.read_value("key"), Ok(Some(vec![1; expected_length])), "torn at byte {length}");
            }
        }
    }

    #[test]
    fn damage_to_either_file_loses_nothing_and_is_repaired() {
        let directory = tempfile::tempdir().unwrap();
        let store = DiskStore::open(directory.path()).unwrap();
        for (length, index) in [(1, 0), (2, 0), (3, 1), (4, 1)] {
            append_byte(&store);
            fs::write(store.get_path("key", index), b"damaged").unwrap();
            assert_eq!(store.read_value("key"), Ok(Some(vec![1; length])));
        }
        fs::write(store.get_path("key", 0), b"").unwrap();
        assert!(matches!(store.read_value("key"), Err(Error::Store(StoreError::Checksum { .. }))));
    }

    #[test]
    fn value_of_version_1_is_read_and_replaced() {
        let directory = tempfile::tempdir().unwrap();
        let store = DiskStore::open(directory.path()).unwrap();
        fs::write(directory.path().join("key"), [7]).unwrap();
        assert_eq!(store.read_value("key"), Ok(Some(vec![7])));
        append_byte(&store);
        assert_eq!((store.read_value("key"), directory.path().join("key").exists()), (Ok(Some(vec![7, 1])), false));
    }
}
