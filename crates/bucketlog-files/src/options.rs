//! Where a vault keeps its local state.

#[cfg(not(target_family = "wasm"))]
use std::path::PathBuf;
use std::sync::Arc;

use bucketlog_state::StateStore;

/// Where a [`super::Vault`] keeps local state. With neither `store` nor `state_directory`, the queue is unavailable, and
/// each vault starts as a new device.
#[derive(Clone, Debug, Default)]
pub struct VaultOptions {
    /// The store for the cache and the queued edits. It may be the client's store. By default they are in the directories
    /// below.
    pub store: Option<Arc<dyn StateStore>>,
    /// The directory for the cache, the queued edits and the state of `put` and `sync`, which needs it.
    #[cfg(not(target_family = "wasm"))]
    pub state_directory: Option<PathBuf>,
    /// A directory that `put` and `sync` skip, such as the profile with its recovery phrase.
    #[cfg(not(target_family = "wasm"))]
    pub excluded_directory: Option<PathBuf>,
    /// The directory for the queued edits and the state of `put`, `get` and `sync`, by default in `state_directory`. A
    /// bucket and its imports should share it, so that local directories continue without conflicts.
    #[cfg(not(target_family = "wasm"))]
    pub tree_state_directory: Option<PathBuf>,
    /// Reads a bucket that an import has replaced, which otherwise fails with [`super::FileError::BucketReplaced`].
    pub allows_replaced_bucket: bool,
    /// A result of [`super::Vault::seal_file_keys`], for a granted key to which the log has not given the file keys yet.
    pub file_keys: Option<Vec<u8>>,
}

#[cfg(target_family = "wasm")]
impl VaultOptions {
    pub(super) async fn open_cache_store(&self) -> super::error::Result<Option<Arc<dyn StateStore>>> {
        Ok(self.store.clone())
    }

    pub(super) fn get_queue_store(&self) -> Option<Arc<dyn StateStore>> {
        self.store.clone()
    }
}

#[cfg(not(target_family = "wasm"))]
impl VaultOptions {
    pub(super) async fn open_cache_store(&self) -> super::error::Result<Option<Arc<dyn StateStore>>> {
        let Some(directory) = self.state_directory.clone() else { return Ok(self.store.clone()) };
        let open_store = move || {
            // The cache of version 1 would keep the names that a compaction deletes.
            std::fs::remove_file(directory.join("metadata")).ok();
            bucketlog_state::DiskStore::open(directory)
        };
        let disk_store = bucketlog_runtime::run_blocking(open_store).await?;
        Ok(self.store.clone().or(Some(Arc::new(disk_store))))
    }

    pub(super) fn get_queue_store(&self) -> Option<Arc<dyn StateStore>> {
        self.store.clone().or_else(|| Some(Arc::new(bucketlog_state::DiskStore::new(self.get_queue_directory()?))))
    }

    pub(super) fn get_queue_directory(&self) -> Option<&PathBuf> {
        self.tree_state_directory.as_ref().or(self.state_directory.as_ref())
    }
}
