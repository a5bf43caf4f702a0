//! Keeps the version summaries in the state directory while a full bucket's compaction omits them.

use std::path::PathBuf;
use std::{fs, io};

use bucketlog_proof::encode;

use super::catalog::Summaries;
use super::error::{IoContext, Result};
use super::vault::Shared;
use crate::atomic_file::{PRIVATE_MODE, replace_file};

impl Shared {
    /// Returns once `summaries` are synced to disk. Without a state directory, it stores nothing.
    pub fn store_pending_summaries(&self, summaries: &Summaries) -> Result<()> {
        let Some(path) = self.get_summaries_path() else { return Ok(()) };
        replace_file(&path, &encode(summaries), PRIVATE_MODE).with_path(&path)
    }

    /// Adds the stored summaries to the catalog, and returns false if there are none.
    pub fn restore_pending_summaries(&self) -> Result<bool> {
        let Some(path) = self.get_summaries_path() else { return Ok(false) };
        let summaries = match fs::read(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(false),
            result => result.and_then(|bytes| borsh::from_slice::<Summaries>(&bytes)).with_path(&path)?,
        };
        let mut state = self.state.write();
        state.catalog.restore_summaries(&summaries);
        state.has_changes = true;
        Ok(true)
    }

    /// After a failure, the next collection only stores the same summaries again.
    pub fn remove_pending_summaries(&self) {
        if let Some(path) = self.get_summaries_path() {
            fs::remove_file(path).ok();
        }
    }

    /// The file is beside the cache directory, because that may be deleted at any time.
    fn get_summaries_path(&self) -> Option<PathBuf> {
        self.cache.0.as_ref().map(|directory| directory.with_extension("summaries"))
    }
}
