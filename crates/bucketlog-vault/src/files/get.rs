//! Reads single files into memory or a stream.

use std::path::Path;
use std::sync::atomic::Ordering;

use futures::TryStreamExt;
use tokio::io::{AsyncWrite, AsyncWriteExt};

use super::error::{FileError, IoContext, Result, retry_after_collection};
use super::packs::Pack;
use super::vault::Shared;
use super::window::run_transfers;
use super::{Content, Item, Vault, VaultPath, Version};

impl Vault {
    /// Returns the contents of the regular file `path`, as of the version number `version` or now.
    pub async fn read_file(&self, path: &VaultPath, version: Option<u64>) -> Result<Vec<u8>> {
        let mut contents = Vec::new();
        self.stream_file(path, version, &mut contents).await?;
        Ok(contents)
    }

    /// Writes the contents of the regular file `path` to `output`, in bounded memory.
    pub async fn stream_file(
        &self,
        path: &VaultPath,
        version: Option<u64>,
        output: &mut (impl AsyncWrite + Unpin),
    ) -> Result<()> {
        let (items, log_size) = self.list_download(path, version).await?;
        let item = items.first().filter(|item| item.path == *path && matches!(item.node.content, Content::File { .. }));
        let item = item.ok_or_else(|| FileError::InvalidInput(format!("{path} is not a regular file")))?;
        self.0.total_bytes.fetch_add(item.node.size(), Ordering::Relaxed);
        let read_chunk = |index| {
            let (vault, item) = (self.clone(), item.clone());
            async move { vault.read_chunk(&item, index).await }
        };
        let mut chunks = run_transfers((0..item.node.chunks().len()).map(read_chunk));
        let output_name = Path::new("the output stream");
        while let Some(chunk) = chunks.try_next().await? {
            output.write_all(&chunk).await.with_path(output_name)?;
            self.0.completed_bytes.fetch_add(chunk.len() as u64, Ordering::Relaxed);
        }
        output.flush().await.with_path(output_name)?;
        self.mark_downloaded(path, log_size).await
    }

    /// Returns the items, and the log size below which they include every change.
    async fn list_download(&self, path: &VaultPath, version: Option<u64>) -> Result<(Vec<Item>, u64)> {
        self.refresh().await?;
        let state = self.0.state.read();
        let log_size = version.map_or(u64::MAX, |version| version.saturating_add(1)).min(state.log_size);
        Ok((state.list_tree(path, version)?, log_size))
    }

    async fn read_chunk(&self, item: &Item, index: usize) -> Result<Vec<u8>> {
        let hash = item.node.chunks()[index];
        retry_after_collection(|| async move {
            let location = self.0.state.read().catalog.chunks.get_location(&hash);
            let location =
                location.ok_or_else(|| FileError::ContentDeleted { path: item.path.clone(), version: item.version })?;
            let copy_chunk = move |_: &Shared, pack: Pack| pack.get_chunk(&hash, location).map(<[u8]>::to_vec);
            let result = self.clone().read_pack(location.pack, copy_chunk).await;
            if matches!(result, Err(FileError::ConcurrentCollection)) {
                self.refresh().await?;
            }
            result
        })
        .await
    }

    async fn mark_downloaded(&self, root: &VaultPath, log_size: u64) -> Result<()> {
        let root = root.clone();
        let mark_tree = move |shared: &Shared| {
            let mut seen = shared.load_seen_versions()?;
            let is_new = |(path, versions): (_, &Vec<Version>)| {
                versions.last().is_some_and(|version| version.number < log_size && !seen.contains(path, version))
            };
            let has_new_version = shared.state.read().catalog.walk_tree(&root).any(is_new);
            if has_new_version { seen.insert_tree(root, log_size) } else { Ok(()) }
        };
        self.run_blocking(mark_tree).await
    }
}
