//! Converts an index of format version 2 or 3, which `lsm-tree` wrote. That reads a small fraction of what a rebuild would.

use std::io::ErrorKind;
use std::panic::{AssertUnwindSafe, catch_unwind};

use bucketlog_protocol::StorageError;
use lsm_tree::{AbstractTree, Config, Guard, SeqNo, SequenceNumberCounter};

use super::manifest::Run;
use super::{Key, Tree};
use crate::platform::{Directory, ignore_missing};
use crate::progress::{is_data_unreadable, is_disk_full};

const CURRENT_NAME: &str = "current";
/// The last tier of those releases.
const IMPORTED_TIER: usize = 3;

pub(crate) fn is_old_index(directory: &(dyn Directory + 'static)) -> std::io::Result<bool> {
    directory.contains_name(CURRENT_NAME)
}

impl Tree {
    /// Fills this empty tree from `directory`, which the library reads by its path. Returns [`StorageError::Damaged`] if the
    /// index must be rebuilt instead.
    pub fn import_old_index(&self, directory: &(dyn Directory + 'static)) -> Result<(), StorageError> {
        verify_manifest(directory)?;
        let copy_rows = || {
            let config = Config::new(directory.path(), SequenceNumberCounter::new(1), SequenceNumberCounter::default());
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
        match catch_unwind(AssertUnwindSafe(copy_rows)) {
            // A small store can be rebuilt in memory.
            Ok(Err(StorageError::Io(error))) if is_disk_full(&error) => Err(build_error(error)),
            Ok(result) => result,
            Err(_) => Err(build_error("a table cannot be parsed")),
        }
    }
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
