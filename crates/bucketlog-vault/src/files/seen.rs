//! Which versions this profile has written or downloaded. `put` replaces only those without keeping a conflict copy.
//!
//! Losing this state causes extra conflict copies and nothing else, so it is not synced.

use std::collections::BTreeMap;
use std::io::{self, Read, Write};
use std::path::PathBuf;

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_proof::{decode, encode};
use parking_lot::Mutex;

use super::cache::open_locked;
use super::error::{IoContext, Result};
use super::{VaultPath, Version};

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(super) struct SeenVersions {
    /// This profile's [`Version::device`].
    pub device: u64,
    /// For each downloaded tree, the log's size at that time.
    log_sizes: BTreeMap<VaultPath, u64>,
}

impl SeenVersions {
    pub fn contains(&self, path: &VaultPath, version: &Version) -> bool {
        let is_downloaded = |tree| self.log_sizes.get(&tree).is_some_and(|log_size| version.number < *log_size);
        version.device == self.device || path.list_ancestors().any(is_downloaded)
    }

    pub fn insert_tree(&mut self, path: &VaultPath, log_size: u64) {
        let stored = self.log_sizes.entry(path.clone()).or_default();
        *stored = log_size.max(*stored);
    }
}

/// Keeps the [`SeenVersions`] in a file that processes share, or in memory.
pub(super) struct SeenStore {
    path: Option<PathBuf>,
    versions: Mutex<SeenVersions>,
}

impl SeenStore {
    pub fn new(path: Option<PathBuf>) -> Self {
        let versions = SeenVersions { device: rand::random_range(1..=u64::MAX), log_sizes: BTreeMap::new() };
        Self { path, versions: Mutex::new(versions) }
    }

    /// Runs `operation` on the latest state, and stores its changes. It blocks.
    pub fn access_versions<T>(&self, operation: impl FnOnce(&mut SeenVersions) -> T) -> Result<T> {
        let mut versions = self.versions.lock();
        let Some(path) = &self.path else { return Ok(operation(&mut versions)) };
        let update_file = || -> io::Result<T> {
            let (mut file, mut stored) = (open_locked(path)?, Vec::new());
            file.read_to_end(&mut stored)?;
            if let Ok(decoded) = decode(&stored) {
                *versions = decoded;
            }
            let result = operation(&mut versions);
            let updated = encode(&*versions);
            if updated != stored {
                file.set_len(0)?;
                file.write_all(&updated)?;
            }
            Ok(result)
        };
        update_file().with_path(path)
    }
}
