//! Keeps a [`super::parity`] file for each of the index's files, and repairs them while the store serves.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;
use std::{fs, io};

use bucketlog_protocol::StorageError;
use parking_lot::Mutex;

use super::parity::{repair_pages, write_parity};
use crate::platform::ignore_missing;
use crate::progress::is_device_error;

const MAX_LOCK_WAIT: Duration = Duration::from_millis(50);

pub(super) struct Repairer {
    index_path: PathBuf,
    parity_path: PathBuf,
    /// Held while parity files are created and removed.
    update_lock: Mutex<()>,
    pub repaired_page_count: AtomicU64,
}

impl Repairer {
    pub fn new(index_path: &Path) -> Self {
        let (update_lock, repaired_page_count) = Default::default();
        Self { index_path: index_path.into(), parity_path: index_path.join("parity"), update_lock, repaired_page_count }
    }

    /// Runs `operation`. If it meets damage, repairs the tables that `list_table_ids` returns, and runs it again.
    pub fn retry_after_repair<T>(
        &self,
        mut operation: impl FnMut() -> Result<T, StorageError>,
        list_table_ids: impl FnOnce() -> Vec<u64>,
    ) -> Result<T, StorageError> {
        match operation() {
            Err(StorageError::Damaged(reason)) => self.repair_files(list_table_ids(), &reason),
            Err(StorageError::Io(error)) if is_device_error(&error) => {
                let previous_count = self.repaired_page_count.load(Ordering::Relaxed);
                self.repair_files(list_table_ids(), &error.to_string());
                // Without a bad sector, the error may be that of a sync, which must not be repeated.
                if self.repaired_page_count.load(Ordering::Relaxed) == previous_count {
                    return Err(error.into());
                }
            }
            result => return result,
        }
        operation()
    }

    /// Checks the manifest and the tables with `table_ids` against their parity, and repairs them.
    pub fn repair_files(&self, table_ids: Vec<u64>, reason: &str) {
        for (parity_path, path) in self.list_files(table_ids) {
            match repair_pages(&path, &parity_path) {
                Ok(0) => (),
                Ok(page_count) => {
                    tracing::warn!(reason, ?path, page_count, "repaired an index file from its parity");
                    self.repaired_page_count.fetch_add(page_count, Ordering::Relaxed);
                }
                Err(error) => tracing::debug!(%error, ?path, "cannot check an index file against its parity"),
            }
        }
    }

    /// Creates the missing parity files of the tables that `list_table_ids` returns, and removes all others.
    pub fn update_parity(&self, list_table_ids: impl FnOnce() -> Vec<u64>) {
        // A flush does not wait for the parity of a long merge. The next flush covers its table.
        let Some(_update_lock) = self.update_lock.try_lock_for(MAX_LOCK_WAIT) else { return };
        if let Err(error) = self.replace_parity_files(self.list_files(list_table_ids())) {
            tracing::warn!(%error, "cannot write the index's parity");
        }
    }

    /// Lists the numbers that follow `prefix` in the names of the files in the index's subdirectory `name`.
    pub fn list_file_numbers(&self, name: &str, prefix: &str) -> Vec<u64> {
        let entries = fs::read_dir(self.index_path.join(name)).into_iter().flatten().flatten();
        entries.filter_map(|entry| entry.file_name().to_str()?.strip_prefix(prefix)?.parse().ok()).collect()
    }

    fn replace_parity_files(&self, mut files: BTreeMap<PathBuf, PathBuf>) -> io::Result<()> {
        fs::create_dir_all(&self.parity_path)?;
        for entry in fs::read_dir(&self.parity_path)? {
            let parity_path = entry?.path();
            if files.remove(&parity_path).is_none() {
                fs::remove_file(parity_path)?;
            }
        }
        files.iter().try_for_each(|(parity_path, path)| ignore_missing(write_parity(path, parity_path)).map(drop))
    }

    /// Returns the paths of the manifest and of the tables with `table_ids`, by the paths of their parity files.
    fn list_files(&self, table_ids: Vec<u64>) -> BTreeMap<PathBuf, PathBuf> {
        let name_table = |id| (format!("table-{id}"), format!("{}/{id}", lsm_tree::file::TABLES_FOLDER));
        let mut names: Vec<_> = table_ids.into_iter().map(name_table).collect();
        if let Some(version) = self.list_file_numbers("", "v").into_iter().max() {
            names.push((format!("v{version}"), format!("v{version}")));
        }
        names.into_iter().map(|(parity, name)| (self.parity_path.join(parity), self.index_path.join(name))).collect()
    }
}
