//! Reads and writes one file from memory. A small edit is one entry, and takes one round trip.

use std::collections::HashMap;
use std::path::Path;
use std::sync::atomic::Ordering;

use bucketlog_proof::Digest;
use bucketlog_runtime::time::timeout;
use bytes::Bytes;
use futures::TryStreamExt;
use tokio::io::{AsyncWrite, AsyncWriteExt};
use tokio_util::io::InspectWriter;

use super::catalog::Catalog;
use super::commit::{APPEND_DRAIN_TIMEOUT, Change, Commit, CommitOptions};
use super::envelope::{PACK_BYTES, compress_bytes};
use super::error::{FileError, IoContext, MAX_ATTEMPTS, Result, retry_after_collection};
use super::packs::{ClaimedChunks, PackBuilder, Upload, add_pack_overhead, fetch_free_bytes};
use super::record::{Operation, hash_chunk};
use super::vault::Shared;
use super::window::run_transfers;
use super::{Conflict, Content, ContentId, EditId, Item, Node, Timestamp, Vault, VaultPath, Version};

/// The largest file that is stored in its record. Every device downloads such a file with the metadata.
pub(super) const MAX_INLINE_BYTES: usize = 64 << 10;
pub(super) const NEW_FILE_MODE: u32 = 0o644;

/// A version as the base of a write. Its number alone may name other contents after an import.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FileVersion {
    /// The [`super::Version::number`].
    pub number: u64,
    /// Identifies the contents.
    pub content_id: ContentId,
}

impl From<&Item> for FileVersion {
    fn from(item: &Item) -> Self {
        Self { number: item.version, content_id: item.node.content.compute_id() }
    }
}

/// What [`Vault::write_file`] did.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct WriteReport {
    /// The version with the contents. It is the base of the next write.
    pub version: FileVersion,
    /// The versions other than the base that were kept under another name.
    pub conflicts: Vec<Conflict>,
}

/// The attributes of one write.
#[derive(Clone, Copy)]
pub(super) struct FileWrite<'a> {
    pub path: &'a VaultPath,
    pub base: Option<u64>,
    pub id: EditId,
    /// If true, the write replaces the earlier ones of its editor without a conflict.
    pub is_document: bool,
    pub modified: Timestamp,
    /// The log size at which the caller began to resolve `path`. With it, the write fails with
    /// [`FileError::ConcurrentCollection`] if a later record has removed `path` or an ancestor.
    pub resolved_size: Option<u64>,
}

impl Vault {
    /// Stores `contents` as the regular file `path`, and creates its missing ancestors.
    ///
    /// `base` is the version that the user edited, or `None` for a new file. Any other current version
    /// is kept as a conflict copy. Within a second of another request or [`Self::prepare_write`], a file of up to
    /// 64 KiB takes one round trip.
    pub async fn write_file(
        &self,
        path: &VaultPath,
        contents: impl Into<Bytes>,
        base: Option<FileVersion>,
    ) -> Result<WriteReport> {
        self.write_bytes(path, contents.into(), base, Timestamp::now()).await
    }

    pub(super) async fn write_bytes(
        &self,
        path: &VaultPath,
        contents: Bytes,
        base: Option<FileVersion>,
        modified: Timestamp,
    ) -> Result<WriteReport> {
        let id = self.lock_next_edit(path).await;
        let base = self.resolve_base(path, base).await?;
        let write = FileWrite { path, base, id: *id, is_document: false, modified, resolved_size: None };
        // A repeat of this call would have another `id`.
        let result = retry_after_collection(|| self.write_contents(write, &contents)).await;
        let report = result.map_err(FileError::mark_unavailable_as_unconfirmed)?;
        self.cache_saved_write().await;
        Ok(report)
    }

    /// Like [`Self::write_bytes`], with the condition of [`Self::commit_contents_if`].
    pub(super) async fn write_bytes_if(
        &self,
        path: &VaultPath,
        contents: Bytes,
        expected: Option<FileVersion>,
        modified: Timestamp,
    ) -> Result<Option<WriteReport>> {
        let id = self.lock_next_edit(path).await;
        let base = self.resolve_base(path, expected).await?;
        let write = FileWrite { path, base, id: *id, is_document: false, modified, resolved_size: None };
        let report = retry_after_collection(|| async {
            if self.0.find_applied_edit(write.id).is_some() {
                return self.write_contents(write, &contents).await.map(Some);
            }
            let (mode, upload) = (self.select_file_mode(path)?, self.upload_contents(&contents).await?);
            self.commit_contents_if(write, mode, contents.len() as u64, upload, expected).await
        });
        let report = report.await?;
        self.cache_saved_write().await;
        Ok(report)
    }

    /// Returns the number of `base` if it is the current version.
    pub(super) async fn resolve_base(&self, path: &VaultPath, base: Option<FileVersion>) -> Result<Option<u64>> {
        self.refresh_if_stale().await?;
        if base.is_some_and(|base| base.number >= self.0.state.read().log_size) {
            self.refresh().await?;
        }
        Ok(base.filter(|base| self.is_current_version(path, base)).map(|base| base.number))
    }

    pub(super) async fn cache_saved_write(&self) {
        if let Err(error) = self.persist_cache().await {
            tracing::warn!(%error, "cannot cache a saved write");
        }
    }

    /// Returns the contents of the regular file `path`, as of the version number `version` or now.
    pub async fn read_file(&self, path: &VaultPath, version: Option<u64>) -> Result<Vec<u8>> {
        Ok(self.read_versioned_file(path, version).await?.0)
    }

    /// Like [`Self::read_file`], and also returns the version, which is the base of an edit.
    pub async fn read_versioned_file(&self, path: &VaultPath, version: Option<u64>) -> Result<(Vec<u8>, FileVersion)> {
        let mut contents = Vec::new();
        let item = self.copy_file(path, version, &mut contents).await?;
        Ok((contents, FileVersion::from(&item)))
    }

    /// Writes the contents of the regular file `path` to `output`, in bounded memory.
    pub async fn stream_file(
        &self,
        path: &VaultPath,
        version: Option<u64>,
        output: &mut (impl AsyncWrite + Unpin),
    ) -> Result<()> {
        self.copy_file(path, version, output).await.map(drop)
    }

    /// Starts again if the current version is replaced and collected before `output` has any of it.
    async fn copy_file(
        &self,
        path: &VaultPath,
        version: Option<u64>,
        output: &mut (impl AsyncWrite + Unpin),
    ) -> Result<Item> {
        for _ in 0..MAX_ATTEMPTS {
            let (item, mut has_output) = (self.find_file(path, version).await?, false);
            let result = self.copy_contents(&item, &mut InspectWriter::new(&mut *output, |_| has_output = true)).await;
            let last_number = self.0.state.read().catalog.get_versions(path).last().map(|last| last.number);
            match result {
                Err(FileError::ContentDeleted { .. })
                    if version.is_none() && !has_output && last_number != Some(item.version) => {}
                result => return result.map(|()| item),
            }
        }
        Err(FileError::ConcurrentCollection)
    }

    /// Reads a file of one chunk through the cache, and a larger one from the log.
    #[doc(hidden)]
    pub async fn copy_contents(&self, item: &Item, output: &mut (impl AsyncWrite + Unpin)) -> Result<()> {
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

    pub(super) async fn find_file(&self, path: &VaultPath, version: Option<u64>) -> Result<Item> {
        let item = self.list_tree(path, version).await?.into_iter().next();
        item.filter(|item| item.path == *path).ok_or_else(|| reject_type(path))
    }

    pub(super) async fn read_chunk(self, item: Item, index: usize) -> Result<Vec<u8>> {
        let chunks = item.node.chunks();
        retry_after_collection(|| async {
            let location = self.0.state.read().catalog.chunks.get_location(&chunks[index]);
            let location =
                location.ok_or_else(|| FileError::ContentDeleted { path: item.path.clone(), version: item.version })?;
            self.clone().read_located_chunk(chunks[index], location, chunks.len() == 1).await
        })
        .await
    }

    /// Makes one attempt to apply `write`, unless it is applied. Requires a recent [`Self::refresh`].
    pub(super) async fn write_contents(&self, write: FileWrite<'_>, contents: &Bytes) -> Result<WriteReport> {
        if let Some(applied) = self.0.find_applied_edit(write.id) {
            let version = FileVersion { number: applied.sequence, content_id: compute_content_id(contents) };
            return Ok(WriteReport { version, conflicts: self.list_conflicts(write.path, applied.sequence) });
        }
        let mode = self.select_file_mode(write.path)?;
        self.commit_contents(write, mode, contents.len() as u64, self.upload_contents(contents).await?).await
    }

    /// Appends the record of a file whose `size` bytes are the chunks of `upload`.
    pub(super) async fn commit_contents(
        &self,
        FileWrite { path, base, id, is_document, modified, resolved_size }: FileWrite<'_>,
        mode: u32,
        size: u64,
        upload: Upload<Digest>,
    ) -> Result<WriteReport> {
        let content = Content::File { size, chunks: upload.outputs };
        let content_id = content.compute_id();
        let change = Change::Write { path: path.clone(), base, node: Node { content, mode, modified } };
        // The base is current, so a copy of that number is of another long name. An edit ID would remove it.
        let is_base_copy = |(_, copy): (_, &Version)| copy.source_number == base;
        let has_foreign_copy = self.0.state.read().catalog.list_conflict_copies(path).any(is_base_copy);
        let version_edit = (is_document && !has_foreign_copy).then_some(id);
        // After a refusal, the record has only the index of the saved packs.
        let resolved_size = resolved_size.filter(|_| upload.refusal.is_none());
        let mut commit =
            self.commit_write(upload.operations, (change.clone(), version_edit), id, resolved_size).await?;
        // Replay has found no later commit of this key, so another writer has copied the editor's ID into a version.
        if commit.has_superseded_edit {
            commit = self.commit_write(Vec::new(), (change, None), id, resolved_size).await?;
        }
        upload.refusal.map_or(Ok(()), |refusal| Err(FileError::clone(&refusal)))?;
        self.finish_write(commit, content_id)
    }

    /// Appends `index` and one write with its [`Version::edit`]. See [`FileWrite::resolved_size`].
    async fn commit_write(
        &self,
        index: Vec<Operation>,
        (change, version_edit): (Change, Option<EditId>),
        id: EditId,
        resolved_size: Option<u64>,
    ) -> Result<Commit> {
        let Some(resolved_size) = resolved_size else {
            let options = CommitOptions { id: Some(id), is_atomic: true, time: None };
            return self.commit_edit(index, vec![(change, version_edit)], options).await;
        };
        // Of two concurrent records, the second would have no effect.
        let _guard = timeout(APPEND_DRAIN_TIMEOUT, self.0.shared_edit_lock.lock()).await;
        let (path, editor) = (change.path().clone(), id.bind_signer(&self.0.signing_key.public_key()).editor);
        let is_expected = |catalog: &Catalog| {
            catalog.list_removals(&path, resolved_size).is_empty()
                && catalog.edits.get_last_edit(editor).is_none_or(|last| last.index < id.index)
        };
        let commit =
            Box::pin(self.commit_whole_if(index, vec![(change, version_edit)], id, false, is_expected)).await?;
        commit.ok_or(FileError::ConcurrentCollection)
    }

    /// Like [`Self::commit_contents`], if the path has the contents of `expected`, or without that does not exist.
    /// Otherwise it returns `None`, and has changed nothing.
    pub(super) async fn commit_contents_if(
        &self,
        FileWrite { path, id, modified, .. }: FileWrite<'_>,
        mode: u32,
        size: u64,
        upload: Upload<Digest>,
        expected: Option<FileVersion>,
    ) -> Result<Option<WriteReport>> {
        upload.refusal.map_or(Ok(()), |refusal| Err(FileError::clone(&refusal)))?;
        let content = Content::File { size, chunks: upload.outputs };
        let (content_id, expected_id) = (content.compute_id(), expected.map(|version| version.content_id));
        let base = expected.map(|version| version.number);
        let change = Change::Write { path: path.clone(), base, node: Node { content, mode, modified } };
        let is_expected = |catalog: &Catalog| {
            let is_file = |path: VaultPath| catalog.get_current(&path).is_some() && !catalog.is_directory(&path);
            catalog.get_current(path).map(|(_, node)| node.content.compute_id()) == expected_id
                && !path.list_ancestors().skip(1).any(is_file)
        };
        let commit = self.commit_whole_if(upload.operations, vec![(change, None)], id, true, is_expected).await?;
        commit.map(|commit| self.finish_write(commit, content_id)).transpose()
    }

    /// Returns the report of the `commit` of one write.
    fn finish_write(&self, mut commit: Commit, content_id: ContentId) -> Result<WriteReport> {
        let number = commit.outcomes.remove(0).into_result()?.expect("a write is never outdated");
        if self.0.state.read().is_snapshot_due() {
            let vault = self.clone();
            bucketlog_runtime::spawn(async move { vault.store_snapshot_if_due().await });
        }
        Ok(WriteReport { version: FileVersion { number, content_id }, conflicts: commit.conflicts })
    }

    /// Lists the remaining conflict copy of `path` that the record `sequence` has created.
    pub(super) fn list_conflicts(&self, path: &VaultPath, sequence: u64) -> Vec<Conflict> {
        let copy = path.to_conflict_path(&sequence.to_string());
        let exists = self.0.state.read().catalog.get_current(&copy).is_some();
        Vec::from_iter(exists.then(|| Conflict { path: path.clone(), copy }))
    }

    fn is_current_version(&self, path: &VaultPath, version: &FileVersion) -> bool {
        self.0.state.read().catalog.get_current(path).is_some_and(|(current, node)| {
            (current.write_number..=current.number).contains(&version.number)
                && node.content.compute_id() == version.content_id
        })
    }

    pub(super) fn select_file_mode(&self, path: &VaultPath) -> Result<u32> {
        self.check_detached(path)?;
        let catalog = &self.0.state.read().catalog;
        if catalog.is_directory(path) {
            return Err(FileError::InvalidInput(format!("{path} is a directory; choose another path for the file")));
        }
        let current = catalog.get_current(path).filter(|(_, node)| matches!(node.content, Content::File { .. }));
        Ok(current.map_or(NEW_FILE_MODE, |(_, node)| node.mode))
    }

    /// Fails if `contents` have several chunks and do not fit, because their first packs would fill the bucket.
    async fn check_free_space(&self, contents: &Bytes) -> Result<()> {
        if contents.len() <= PACK_BYTES {
            return Ok(());
        }
        let (contents, free_bytes) = (contents.clone(), fetch_free_bytes(self.clone()).await);
        let mut needed_bytes = add_pack_overhead(contents.len() as u64);
        if needed_bytes > free_bytes {
            let measure_chunks = move |shared: &Shared| {
                let chunks: HashMap<_, _> =
                    contents.chunks(PACK_BYTES).map(|chunk| (hash_chunk(chunk), chunk)).collect();
                let missing = chunks.iter().filter(|(hash, _)| !shared.state.read().catalog.chunks.is_reusable(hash));
                missing.map(|(_, chunk)| compress_bytes(chunk).len() as u64).sum()
            };
            needed_bytes = add_pack_overhead(self.run_blocking(measure_chunks).await);
        }
        if needed_bytes > free_bytes { Err(FileError::ExceedsFreeSpace { needed_bytes, free_bytes }) } else { Ok(()) }
    }

    async fn upload_contents(&self, contents: &Bytes) -> Result<Upload<Digest>> {
        if (1..=MAX_INLINE_BYTES).contains(&contents.len()) {
            self.store_reserve().await?;
            let (outputs, operations) = (vec![hash_chunk(contents)], vec![Operation::InlineChunk(contents.to_vec())]);
            return Ok(Upload { outputs, operations, byte_count: 0, refusal: None });
        }
        self.check_free_space(contents).await?;
        self.0.total_bytes.fetch_add(contents.len() as u64, Ordering::Relaxed);
        let claimed = ClaimedChunks::default();
        let create_job = |offset: usize| {
            self.clone().build_pack(claimed.clone(), contents.slice(offset..contents.len().min(offset + PACK_BYTES)))
        };
        self.upload_packs((0..contents.len()).step_by(PACK_BYTES).map(create_job)).await
    }

    /// The job of [`Self::upload_packs`] for one chunk.
    pub(super) async fn build_pack(self, claimed: ClaimedChunks, chunk: Bytes) -> Result<(Digest, PackBuilder, usize)> {
        let add_chunk = move |shared: &Shared| {
            let mut pack = PackBuilder::default();
            (claimed.add_chunk(shared, &mut pack, &chunk), pack, chunk.len())
        };
        Ok(self.run_blocking(add_chunk).await)
    }
}

pub(super) fn reject_type(path: &VaultPath) -> FileError {
    FileError::InvalidInput(format!("{path} is not a regular file"))
}

/// Returns the ID of a regular file with `contents`.
pub(super) fn compute_content_id(contents: &Bytes) -> ContentId {
    let chunks = contents.chunks(PACK_BYTES).map(hash_chunk).collect();
    Content::File { size: contents.len() as u64, chunks }.compute_id()
}
