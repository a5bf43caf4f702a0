//! Reads and writes one file from memory. A small edit is one entry, and takes one round trip.

use std::path::Path;
use std::sync::atomic::Ordering;

use bucketlog_proof::Digest;
use bytes::Bytes;
use futures::TryStreamExt;
use tokio::io::{AsyncWrite, AsyncWriteExt};

use super::commit::Change;
use super::envelope::PACK_BYTES;
use super::error::{FileError, IoContext, Result, retry_after_collection};
use super::packs::{ClaimedChunks, PackBuilder, Upload};
use super::record::{Operation, hash_chunk};
use super::vault::Shared;
use super::window::run_transfers;
use super::{Conflict, Content, EditId, Item, Node, Timestamp, Vault, VaultPath};

/// The largest file that is stored in its record. Every device downloads such a file with the metadata.
const MAX_INLINE_BYTES: usize = 64 << 10;
const NEW_FILE_MODE: u32 = 0o644;

/// What [`Vault::write_file`] did.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct WriteReport {
    /// The number of the version with the contents. It is the base of the next write.
    pub version: u64,
    /// The versions other than the base that were kept under another name.
    pub conflicts: Vec<Conflict>,
}

impl Vault {
    /// Stores `contents` as the regular file `path`, and creates its missing ancestors.
    ///
    /// `base` is the number of the version that the user edited, or `None` for a new file. Any other current version
    /// is kept as a conflict copy. Within a second of another request or [`Self::prepare_write`], a file of up to
    /// 64 KiB takes one round trip.
    pub async fn write_file(
        &self,
        path: &VaultPath,
        contents: impl Into<Bytes>,
        base: Option<u64>,
    ) -> Result<WriteReport> {
        self.refresh_if_stale().await?;
        self.write_contents(path, &contents.into(), base, None, Timestamp::now()).await
    }

    /// Returns the contents of the regular file `path`, as of the version number `version` or now.
    pub async fn read_file(&self, path: &VaultPath, version: Option<u64>) -> Result<Vec<u8>> {
        Ok(self.read_versioned_file(path, version).await?.0)
    }

    /// Like [`Self::read_file`], and also returns the version number, which is the base of an edit.
    pub async fn read_versioned_file(&self, path: &VaultPath, version: Option<u64>) -> Result<(Vec<u8>, u64)> {
        let (item, mut contents) = (self.find_file(path, version).await?, Vec::new());
        self.copy_contents(&item, &mut contents).await?;
        Ok((contents, item.version))
    }

    /// Writes the contents of the regular file `path` to `output`, in bounded memory.
    pub async fn stream_file(
        &self,
        path: &VaultPath,
        version: Option<u64>,
        output: &mut (impl AsyncWrite + Unpin),
    ) -> Result<()> {
        self.copy_contents(&self.find_file(path, version).await?, output).await
    }

    /// Reads a file of one chunk through the cache, and a larger one from the log.
    pub(super) async fn copy_contents(&self, item: &Item, output: &mut (impl AsyncWrite + Unpin)) -> Result<()> {
        let Content::File { size, chunks } = &item.node.content else { return Err(reject_type(&item.path)) };
        self.0.total_bytes.fetch_add(*size, Ordering::Relaxed);
        let mut chunks = run_transfers((0..chunks.len()).map(|index| self.clone().read_chunk(item.clone(), index)));
        let output_name = Path::new("the output stream");
        while let Some(chunk) = chunks.try_next().await? {
            output.write_all(&chunk).await.with_path(output_name)?;
            self.0.completed_bytes.fetch_add(chunk.len() as u64, Ordering::Relaxed);
        }
        output.flush().await.with_path(output_name)
    }

    async fn find_file(&self, path: &VaultPath, version: Option<u64>) -> Result<Item> {
        let item = self.list_tree(path, version).await?.into_iter().next();
        item.filter(|item| item.path == *path).ok_or_else(|| reject_type(path))
    }

    async fn read_chunk(self, item: Item, index: usize) -> Result<Vec<u8>> {
        let chunks = item.node.chunks();
        retry_after_collection(|| async {
            let location = self.0.state.read().catalog.chunks.get_location(&chunks[index]);
            let location =
                location.ok_or_else(|| FileError::ContentDeleted { path: item.path.clone(), version: item.version })?;
            self.clone().read_located_chunk(chunks[index], location, chunks.len() == 1).await
        })
        .await
    }

    /// Requires a recent [`Self::refresh`].
    pub(super) async fn write_contents(
        &self,
        path: &VaultPath,
        contents: &Bytes,
        base: Option<u64>,
        edit: Option<EditId>,
        modified: Timestamp,
    ) -> Result<WriteReport> {
        let try_write = || async {
            let mode = self.select_file_mode(path)?;
            let upload = self.upload_contents(contents).await?;
            let node =
                Node { content: Content::File { size: contents.len() as u64, chunks: upload.outputs }, mode, modified };
            let change = Change::Write { path: path.clone(), base, node };
            let mut commit = self.commit_edit(upload.operations, vec![change.clone()], edit).await?;
            // If this device has made no later edit, another writer has copied the editor's ID.
            if let Some(edit) = edit.filter(|_| commit.has_superseded_edit)
                && self.is_last_queued_edit(path, edit).await?
            {
                commit = self.commit_edit(Vec::new(), vec![change], None).await?;
            }
            upload.refusal.map_or(Ok(()), |refusal| Err(FileError::clone(&refusal)))?;
            let version = commit.outcomes.remove(0).into_result()?.expect("a write is never outdated");
            Ok(WriteReport { version, conflicts: commit.conflicts })
        };
        let report = retry_after_collection(try_write).await?;
        if self.0.state.read().is_snapshot_due() {
            let vault = self.clone();
            tokio::spawn(async move { vault.store_snapshot_if_due().await });
        }
        Ok(report)
    }

    fn select_file_mode(&self, path: &VaultPath) -> Result<u32> {
        let catalog = &self.0.state.read().catalog;
        if catalog.is_directory(path) {
            return Err(FileError::InvalidInput(format!("{path} is a directory; choose another path for the file")));
        }
        let current = catalog.get_current(path).filter(|(_, node)| matches!(node.content, Content::File { .. }));
        Ok(current.map_or(NEW_FILE_MODE, |(_, node)| node.mode))
    }

    async fn upload_contents(&self, contents: &Bytes) -> Result<Upload<Digest>> {
        if (1..=MAX_INLINE_BYTES).contains(&contents.len()) {
            self.store_reserve().await?;
            let (outputs, operations) = (vec![hash_chunk(contents)], vec![Operation::InlineChunk(contents.to_vec())]);
            return Ok(Upload { outputs, operations, byte_count: 0, refusal: None });
        }
        self.0.total_bytes.fetch_add(contents.len() as u64, Ordering::Relaxed);
        let claimed = ClaimedChunks::default();
        let create_job = |offset: usize| {
            let (vault, claimed) = (self.clone(), claimed.clone());
            let chunk = contents.slice(offset..contents.len().min(offset + PACK_BYTES));
            let build_pack = move |shared: &Shared| {
                let mut pack = PackBuilder::default();
                (claimed.add_chunk(shared, &mut pack, &chunk), pack, chunk.len())
            };
            async move { Ok(vault.run_blocking(build_pack).await) }
        };
        self.upload_packs((0..contents.len()).step_by(PACK_BYTES).map(create_job)).await
    }
}

pub(super) fn reject_type(path: &VaultPath) -> FileError {
    FileError::InvalidInput(format!("{path} is not a regular file"))
}
