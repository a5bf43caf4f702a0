//! Caches the files of one chunk, so that they open offline, and evicts them if the storage is full.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering;
use std::time::Duration;

use bucketlog_client::ErrorKind;
use bucketlog_runtime::time::Instant;
use futures::StreamExt;

use crate::cache::MAX_CACHE_BYTES;
use crate::error::{FileError, Result, retry_after_collection};
use crate::vault::Shared;
use crate::window::run_transfers;
use crate::{Vault, VaultPath};

/// The shortest interval between two checks of the cached metadata, each of which reads all of it.
const METADATA_CHECK_INTERVAL: Duration = Duration::from_secs(30);

/// Keeps the cache of one bucket filled. It downloads no pack twice, so it does not undo an eviction.
pub struct Prefetcher {
    vault: Vault,
    /// The size of the log whose packs are all in `handled_packs`.
    log_size: u64,
    handled_packs: BTreeSet<u64>,
    /// The time and the log size of the last check of the metadata.
    metadata_check: Option<(Instant, u64)>,
}

impl Prefetcher {
    /// It sends no request.
    pub fn new(vault: Vault) -> Self {
        Self { vault, log_size: 0, handled_packs: BTreeSet::new(), metadata_check: None }
    }

    /// Downloads the small files that replay has added since the last call, as far as the cache and the storage hold them.
    /// Returns false if the log has not grown.
    pub async fn cache_new_documents(&mut self) -> Result<bool> {
        let log_size = self.vault.0.get_verified_size();
        let is_due =
            |(time, size): (Instant, u64)| size != log_size && time + METADATA_CHECK_INTERVAL <= Instant::now();
        let mut result = Ok(());
        if log_size > 0 && self.metadata_check.is_none_or(is_due) {
            self.metadata_check = Some((Instant::now(), log_size));
            result = self.vault.cache_metadata().await.inspect_err(|_| self.metadata_check = None);
        }
        if log_size == self.log_size {
            return result.map(|()| false);
        }
        let packs = self.vault.run_blocking(select_latest_packs).await;
        let new_packs = packs.difference(&self.handled_packs).copied().collect();
        let missing = self.vault.0.cache.select_missing_entries(new_packs).await;
        self.handled_packs = packs;
        missing.iter().for_each(|sequence| _ = self.handled_packs.remove(sequence));
        let vault = self.vault.clone();
        let cache_pack = |sequence| {
            let vault = vault.clone();
            async move { (sequence, vault.cache_pack(sequence).await) }
        };
        let mut downloads = run_transfers(missing.clone().into_iter().map(cache_pack));
        while let Some((sequence, pack_result)) = downloads.next().await {
            match pack_result {
                Err(FileError::Client(error)) if error.kind() == ErrorKind::Unavailable => return Err(error.into()),
                // The storage is full, and saving an edit needs some of it.
                Err(error @ FileError::Store(_)) => {
                    drop(downloads);
                    self.handled_packs.extend(missing);
                    self.vault.shrink_cache().await;
                    return Err(error);
                }
                pack_result => result = result.and(pack_result),
            }
            self.handled_packs.insert(sequence);
        }
        self.log_size = log_size;
        result.map(|()| true)
    }
}

impl Vault {
    /// Downloads the files of one chunk in the tree `root` that are not cached, so that they open offline.
    pub async fn cache_documents(&self, root: &VaultPath) -> Result<()> {
        if self.0.is_unverified.load(Ordering::Relaxed) {
            self.refresh().await?;
        }
        retry_after_collection(|| self.cache_small_files(root)).await
    }

    /// Evicts half of the contents that can be downloaded again. Returns false if that has freed nothing.
    pub(crate) async fn shrink_cache(&self) -> bool {
        self.0.cache.halve_entries(self.run_blocking(Shared::build_retention_policy).await).await
    }

    async fn cache_small_files(&self, root: &VaultPath) -> Result<()> {
        self.update_catalog().await?;
        self.cache_metadata().await?;
        let packs = self.0.state.read().catalog.list_small_file_packs(root);
        let missing = self.0.cache.select_missing_entries(packs.into_iter().collect()).await;
        let downloads = run_transfers(missing.into_iter().map(|sequence| self.clone().cache_pack(sequence)));
        downloads.collect::<Vec<_>>().await.into_iter().collect()
    }

    async fn cache_pack(self, sequence: u64) -> Result<()> {
        self.load_pack(sequence, true, |_, _| Ok(())).await?;
        self.0.cache.check_entries(vec![sequence]).await
    }
}

/// Returns the latest packs of the current files of one chunk, up to the size of the cache.
fn select_latest_packs(shared: &Shared) -> BTreeSet<u64> {
    let (catalog, mut sizes) = (&shared.state.read().catalog, BTreeMap::<u64, u64>::new());
    let nodes = catalog.walk_tree(&VaultPath::default()).filter_map(|(_, versions)| versions.last()?.node());
    let hashes = BTreeSet::from_iter(nodes.map(|node| node.chunks()).filter(|chunks| chunks.len() == 1).flatten());
    for location in hashes.into_iter().filter_map(|hash| catalog.chunks.get_location(hash)) {
        *sizes.entry(location.pack).or_default() += u64::from(location.length);
    }
    let mut byte_count = 0;
    let has_space = |(_, size): &(u64, u64)| {
        byte_count += size;
        byte_count <= MAX_CACHE_BYTES
    };
    sizes.into_iter().rev().take_while(has_space).map(|(pack, _)| pack).collect()
}
