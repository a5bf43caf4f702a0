//! A [`StateStore`] in a directory.
//!
//! Each key has two files, `KEY.0` and `KEY.1`, which hold the same value with its generation and a checksum.
//! Generation `g` is written in place to file `g % 2` and synced, and then to the other file. A crash can therefore tear
//! only one of them, and the loss of either file loses no update that has returned.
//!
//! The first release has the plain value in the file `KEY`, which [`build_version_marker`] replaces.

use std::fs::{self, File, TryLockError};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::time::Duration;

use bucketlog_fs::{create_directory, replace_locked_file};

use crate::{Error, Source, StateStore, StoreError, UnavailableCause, UpdateFunction};

/// The longest wait for a lock. It is never broken, because a suspended holder would resume its write.
const LOCK_TIMEOUT: Duration = Duration::from_secs(10);
const LOCK_POLL_INTERVAL: Duration = Duration::from_millis(1);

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

    /// Returns the valid contents of both files. It fails if a file may exist and neither is valid.
    fn read_versions(&self, key: &str) -> Result<[Option<Version>; 2], Error> {
        let contents = [0, 1].map(|index| read_file(&self.get_path(key, index)));
        let versions = contents.each_ref().map(|bytes| decode_version(bytes.as_ref().ok()?.as_deref()?));
        let [first, second] = contents;
        if versions == [None, None] && [first?, second?] != [None, None] {
            return Err(StoreError::Checksum { key: self.get_path(key, '*').display().to_string() }.into());
        }
        Ok(versions)
    }

    fn read_version_1(&self, key: &str) -> Result<Option<Vec<u8>>, Error> {
        Ok(read_file(&self.directory.join(key))?.filter(|value| *value != build_version_marker()))
    }

    /// Replaces both files by renames, which tear neither and leave a bad sector or a failed sync behind.
    fn replace_files(&self, key: &str, version: &Version) -> io::Result<()> {
        let bytes = encode_version(version);
        (0..2).try_for_each(|index| replace_file(&self.get_path(key, index), &bytes))
    }

    fn write_version(&self, key: &str, version: &Version) -> io::Result<()> {
        if version.generation == 0 {
            self.replace_files(key, version)?;
        } else {
            let (bytes, index) = (encode_version(version), version.generation % 2);
            [index, 1 - index].into_iter().try_for_each(|index| overwrite_file(&self.get_path(key, index), &bytes))?;
        }
        // The second release left no marker. A value that the first release has stored since then stays.
        let marker_path = self.directory.join(key);
        if version.generation == 0 || !marker_path.exists() {
            replace_file(&marker_path, &build_version_marker())?;
        }
        Ok(())
    }
}

impl StateStore for DiskStore {
    fn read_value(&self, key: &str) -> Result<Option<Vec<u8>>, Error> {
        let lock_path = self.get_path(key, "lock");
        let lock = allow_missing(File::open(&lock_path)).map_err(|error| to_store_error("lock", &lock_path, error))?;
        lock.as_ref().map_or(Ok(()), |file| wait_for_lock(&lock_path, || file.try_lock_shared()))?;
        match self.read_versions(key)?.into_iter().flatten().max() {
            Some(version) => Ok(Some(version.value)),
            None => self.read_version_1(key),
        }
    }

    fn update_value(&self, key: &str, update: &mut UpdateFunction<'_>) -> Result<(), Error> {
        let lock_path = self.get_path(key, "lock");
        let lock = File::options().append(true).read(true).create(true).open(&lock_path);
        let lock = lock.map_err(|error| to_store_error("lock", &lock_path, error))?;
        wait_for_lock(&lock_path, || lock.try_lock())?;
        let to_write_error = |error| to_store_error("write", &self.get_path(key, '*'), error);
        let [first, second] = self.read_versions(key)?;
        let version = match first.as_ref().max(second.as_ref()) {
            Some(latest) => {
                if first != second {
                    self.replace_files(key, latest).map_err(to_write_error)?;
                }
                let value = update(Some(&latest.value))?;
                if value == latest.value {
                    return Ok(());
                }
                Version { generation: latest.generation.saturating_add(1), value }
            }
            None => Version { generation: 0, value: update(self.read_version_1(key)?.as_deref())? },
        };
        self.write_version(key, &version).map_err(to_write_error)
    }
}

/// Calls `try_lock` until it succeeds or [`LOCK_TIMEOUT`] has passed.
fn wait_for_lock(path: &Path, try_lock: impl Fn() -> Result<(), TryLockError>) -> Result<(), Error> {
    // Only the pauses count, so that a suspension of this process is no timeout.
    let mut waited = Duration::ZERO;
    loop {
        match try_lock() {
            Ok(()) => return Ok(()),
            Err(TryLockError::Error(error)) => return Err(to_store_error("lock", path, error)),
            Err(TryLockError::WouldBlock) if waited >= LOCK_TIMEOUT => {
                return Err(UnavailableCause::StoreLocked { path: path.into(), timeout: LOCK_TIMEOUT }.into());
            }
            Err(TryLockError::WouldBlock) => {
                std::thread::sleep(LOCK_POLL_INTERVAL);
                waited += LOCK_POLL_INTERVAL;
            }
        }
    }
}

/// Returns a value of format version 2 without contents, so that the first release refuses the directory.
fn build_version_marker() -> Vec<u8> {
    [blake3::hash(&[2]).as_bytes().as_slice(), &[2]].concat()
}

fn replace_file(path: &Path, bytes: &[u8]) -> io::Result<()> {
    replace_locked_file(path, |mut file| file.write_all(bytes)).map(drop)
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

/// Writes `bytes` at the start of `path`, and syncs it. The file never shrinks, so that rarely has metadata to write.
fn overwrite_file(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let mut file = File::options().write(true).open(path)?;
    file.write_all(bytes).and_then(|()| file.sync_data())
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
        assert_eq!(store.read_value("key"), Ok(Some(vec![7, 1])));
        assert_eq!(fs::read(directory.path().join("key")).unwrap(), build_version_marker());
    }
}
