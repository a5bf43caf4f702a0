//! A [`StateStore`] in a directory. A key is a relative path.

mod cache;
mod lock;
mod value;

use std::collections::BTreeSet;
use std::fs::{self, DirEntry, File, OpenOptions};
use std::io;
use std::path::{Path, PathBuf};

use async_trait::async_trait;
use bucketlog_fs::create_private_directory;
use bucketlog_runtime::run_blocking;
use bytes::Bytes;

use self::value::ValueFiles;
use crate::{CacheItem, Source, StateError, StateStore, Transaction, check_key, check_prefix, check_write};

/// Keeps the state in a directory, which several processes may share.
///
/// Each value has two checksummed copies and its own lock. Damage to one file therefore loses nothing, and a suspended
/// process blocks at most the keys that it was writing.
#[derive(Clone, Debug)]
pub struct DiskStore {
    directory: PathBuf,
}

impl DiskStore {
    /// Opens `directory`, and creates it if it is missing.
    pub fn open(directory: impl Into<PathBuf>) -> Result<Self, StateError> {
        let store = Self::new(directory);
        create_private_directory(&store.directory).map_err(|error| to_error("create", &store.directory, error))?;
        Ok(store)
    }

    /// Like [`Self::open`], but the first write creates `directory`.
    pub fn new(directory: impl Into<PathBuf>) -> Self {
        Self { directory: directory.into() }
    }

    /// Converts the files whose keys start with `prefix`. `convert` receives a file and its relative path.
    async fn list_files<T: Send + 'static>(
        &self,
        prefix: &str,
        convert: fn(DirEntry, String) -> Option<T>,
    ) -> Result<Vec<T>, StateError> {
        check_prefix(prefix)?;
        let (parent, prefix) = (prefix[..prefix.rfind('/').map_or(0, |index| index + 1)].to_owned(), prefix.to_owned());
        let directory = self.directory.join(&parent);
        run_blocking(move || {
            let to_list_error = |error| to_error("list", &directory, error);
            let mut items = Vec::new();
            for file in allow_missing(fs::read_dir(&directory)).map_err(to_list_error)?.into_iter().flatten() {
                let file = file.map_err(to_list_error)?;
                let path = format!("{parent}{}", file.file_name().to_string_lossy());
                items.extend(path.starts_with(&prefix).then(|| convert(file, path)).flatten());
            }
            Ok(items)
        })
        .await
    }
}

#[async_trait]
impl StateStore for DiskStore {
    async fn read_value(&self, key: &str) -> Result<Option<Bytes>, StateError> {
        check_key(key)?;
        let files = ValueFiles(self.directory.join(key));
        run_blocking(move || files.read_value()).await
    }

    async fn list_keys(&self, prefix: &str) -> Result<Vec<String>, StateError> {
        let to_key = |_, path: String| value::parse_key(&path).filter(|key| check_key(key).is_ok()).map(str::to_owned);
        Ok(BTreeSet::from_iter(self.list_files(prefix, to_key).await?).into_iter().collect())
    }

    async fn commit_transaction(&self, transaction: Transaction) -> Result<bool, StateError> {
        check_write(&transaction.key, transaction.value.as_ref())?;
        let files = ValueFiles(self.directory.join(&transaction.key));
        run_blocking(move || files.commit_transaction(transaction)).await
    }

    async fn read_cache(&self, keys: Vec<String>) -> Result<Vec<Option<Bytes>>, StateError> {
        keys.iter().try_for_each(|key| check_key(key))?;
        let directory = self.directory.clone();
        Ok(run_blocking(move || keys.iter().map(|key| cache::read_item(&directory.join(key))).collect()).await)
    }

    async fn list_cache(&self, prefix: &str) -> Result<Vec<CacheItem>, StateError> {
        self.list_files(prefix, |file, key| check_key(&key).ok().and_then(|()| cache::describe_item(&file, key))).await
    }

    async fn write_cache(&self, items: Vec<(String, Option<Bytes>)>) -> Result<(), StateError> {
        items.iter().try_for_each(|(key, value)| check_write(key, value.as_ref()))?;
        let directory = self.directory.clone();
        let write_item = move |(key, value): (String, Option<Bytes>)| {
            let path = directory.join(key);
            cache::write_item(&path, value.as_deref()).map_err(|error| to_error("write", &path, error))
        };
        // One file that cannot be written stops no other.
        run_blocking(move || items.into_iter().map(write_item).fold(Ok(()), Result::and)).await
    }
}

/// Opens `path` with `options`, and creates it and its directory if they are missing. Only the user has access to them.
fn create_file(path: &Path, options: &mut OpenOptions) -> io::Result<File> {
    #[cfg(unix)]
    std::os::unix::fs::OpenOptionsExt::mode(options, bucketlog_fs::PRIVATE_MODE);
    if let Some(file) = allow_missing(options.create(true).open(path))? {
        return Ok(file);
    }
    create_private_directory(get_directory(path)).and_then(|()| options.open(path))
}

fn get_directory(path: &Path) -> &Path {
    path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."))
}

/// Turns the error for a missing file into `None`.
fn allow_missing<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

fn to_error(action: &'static str, path: &Path, error: io::Error) -> StateError {
    match error.kind() {
        io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => {
            StateError::Full { location: path.display().to_string(), error: Source::new(error) }
        }
        _ => StateError::File { action, path: path.into(), error: Source::new(error) },
    }
}
