//! Converts an index of format version 2 or 3, which `lsm-tree` wrote. That reads a small fraction of what a rebuild would.

use std::fs;
use std::io::{self, ErrorKind};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::Path;

use bucketlog_protocol::StorageError;
use lsm_tree::{AbstractTree, Config, Guard, SeqNo, SequenceNumberCounter};

use super::manifest::Run;
use super::{Key, Tree};
use crate::platform::{Directory, ignore_missing};
use crate::progress::{is_data_unreadable, is_disk_full};

const CURRENT_NAME: &str = "current";
/// That of the directory through which the library reads the index.
const LINKS_EXTENSION: &str = "links";
/// The last tier of those releases.
const IMPORTED_TIER: usize = 3;

pub(crate) fn is_old_index(directory: &(dyn Directory + 'static)) -> io::Result<bool> {
    directory.contains_name(CURRENT_NAME)
}

impl Tree {
    /// Fills this empty tree from `directory`, which the library reads by its path. Returns [`StorageError::Damaged`] if the
    /// index must be rebuilt instead.
    pub fn import_old_index(&self, directory: &(dyn Directory + 'static)) -> Result<(), StorageError> {
        verify_manifest(directory)?;
        // `lsm-tree` deletes the files that it no longer needs, although the start may still be refused.
        let links_path = directory.path().with_extension(LINKS_EXTENSION);
        let copy_rows = || {
            ignore_missing(fs::remove_dir_all(&links_path))?;
            link_directory(directory.path(), &links_path).map_err(build_error)?;
            let config = Config::new(&links_path, SequenceNumberCounter::new(1), SequenceNumberCounter::default());
            let old_tree = config.open().map_err(convert_error)?;
            let mut rows = old_tree.iter(SeqNo::MAX, None).peekable();
            if rows.peek().is_none() {
                return Ok(());
            }
            self.add_run(|writer| {
                rows.try_for_each(|row| {
                    let (key, value) = row.into_inner().map_err(convert_error)?;
                    let key = Key::from_slice(&key).ok_or_else(|| build_error("a key is too long"))?;
                    Ok::<_, StorageError>(writer.add_row(key, &value)?)
                })?;
                Ok(Run { tier: IMPORTED_TIER, end_position: u64::MAX, ..Run::default() })
            })
        };
        let result = catch_unwind(AssertUnwindSafe(copy_rows));
        ignore_missing(fs::remove_dir_all(&links_path))?;
        match result {
            // A small store can be rebuilt in memory.
            Ok(Err(StorageError::Io(error))) if is_disk_full(&error) => Err(build_error(error)),
            Ok(result) => result,
            Err(_) => Err(build_error("a table cannot be parsed")),
        }
    }
}

/// Creates the directory `target` with a hard link to each file below `source`.
fn link_directory(source: &Path, target: &Path) -> io::Result<()> {
    fs::create_dir(target)?;
    fs::read_dir(source)?.try_for_each(|entry| {
        let entry = entry?;
        let (path, link_path) = (entry.path(), target.join(entry.file_name()));
        if path.is_dir() { link_directory(&path, &link_path) } else { fs::hard_link(path, link_path) }
    })
}

/// Checks the list of tables against the checksum in the file `current`, which `lsm-tree` writes but does not check.
fn verify_manifest(directory: &(dyn Directory + 'static)) -> Result<(), StorageError> {
    if let Ok((version, checksum, 0)) = borsh::from_slice::<(u64, u128, u8)>(&directory.read_file(CURRENT_NAME)?)
        && let Some(bytes) = ignore_missing(directory.read_file(&format!("v{version}")))?
        && xxhash_rust::xxh3::xxh3_128(&bytes) == checksum
    {
        return Ok(());
    }
    Err(build_error("the manifest fails its checksum"))
}

fn convert_error(error: lsm_tree::Error) -> StorageError {
    match error {
        lsm_tree::Error::Io(error) if error.kind() != ErrorKind::Other && !is_data_unreadable(&error) => error.into(),
        error => build_error(error),
    }
}

fn build_error(reason: impl std::fmt::Display) -> StorageError {
    StorageError::Damaged(format!("index of an earlier release: {reason}"))
}
