//! Documents that an editor opens from the cache and saves without the network, and the queue of their edits.
//!
//! Each edit is one immutable file, which is removed once it is saved or a later edit of its editor is durable.
//! Replay ignores a repeated edit, so processes share the directory without locks.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fs, io};

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_proof::random::generate_u64;
use bucketlog_proof::{decode, encode};
use bytes::Bytes;
use futures::stream::{self, StreamExt};

use super::commit::Change;
use super::envelope::PACK_BYTES;
use super::error::{FileError, IoContext, Result, retry_after_collection};
use super::record::hash_chunk;
use super::vault::Shared;
use super::window::run_transfers;
use super::{Conflict, Content, ContentId, EditId, Item, Node, Timestamp, Vault, VaultPath, Version};
use crate::atomic_file::{PRIVATE_MODE, create_file, create_private_directory, sync_directory};
use crate::{ENVELOPE_OVERHEAD_BYTES, MAX_PLAINTEXT_BYTES};

/// The most files whose edits are saved at once.
const FLUSH_CONCURRENCY: usize = 8;
const EDIT_EXTENSION: &str = "edit";
/// An empty file with this extension shows that the edit of the same name may be saved already.
const ATTEMPT_EXTENSION: &str = "sent";

/// A file in one editor. It keeps the base of its edits, so reading the file elsewhere never hides a conflict.
pub struct Document {
    vault: Vault,
    edit: QueuedEdit,
}

/// What [`Vault::flush_queue`] did with one edit.
#[derive(Debug)]
pub struct FlushedEdit {
    /// The edited file.
    pub path: VaultPath,
    /// The conflicts that the saved edit caused. After an error, it stays in the queue.
    pub result: Result<Vec<Conflict>>,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
struct QueuedEdit {
    id: EditId,
    path: VaultPath,
    /// The contents that the editor opened. Unlike a version number, they have the same meaning after an import.
    base: Option<ContentId>,
    /// The number of queued edits by other editors that this one is based on.
    depth: u64,
    modified: Timestamp,
    /// `None` if the file is missing or removed.
    contents: Option<Bytes>,
}

impl Document {
    /// Returns the contents as of the last edit, or `None` if the file does not exist.
    pub fn contents(&self) -> Option<&Bytes> {
        self.edit.contents.as_ref()
    }

    /// Returns the ID that [`Vault::list_documents`] has for these contents.
    pub fn get_content_id(&self) -> Option<ContentId> {
        self.edit.get_content_id()
    }

    /// Replaces the contents. On return the edit is durable on this device, and [`Vault::flush_queue`] saves it.
    pub async fn queue_contents(&mut self, contents: impl Into<Bytes>) -> Result<()> {
        self.queue_edit(Some(contents.into())).await
    }

    /// Like [`Self::queue_contents`], but removes the file unless another editor changes it first.
    pub async fn queue_removal(&mut self) -> Result<()> {
        self.queue_edit(None).await
    }

    async fn queue_edit(&mut self, contents: Option<Bytes>) -> Result<()> {
        self.edit.id.index += 1;
        let edit = QueuedEdit { contents, modified: Timestamp::now(), ..self.edit.clone() };
        self.edit = self.vault.run_blocking(move |shared| shared.store_edit(&edit).map(|()| edit)).await?;
        Ok(())
    }
}

impl Vault {
    /// Opens the regular file `path`, which need not exist, as of the last [`Self::refresh`] and the queued edits.
    ///
    /// It sends a request only if the contents are not cached.
    pub async fn open_document(&self, path: &VaultPath) -> Result<Document> {
        let own_path = path.clone();
        let queued = self.run_blocking(move |shared| shared.load_edits(Some(&own_path))).await?;
        let (contents, depth) = match queued.into_iter().flatten().next_back() {
            Some(edit) => (edit.contents, edit.depth + 1),
            None => (retry_after_collection(|| self.read_cached_file(path)).await?, 0),
        };
        let mut document = self.create_document(path);
        (document.edit.contents, document.edit.depth) = (contents, depth);
        document.edit.base = document.get_content_id();
        Ok(document)
    }

    /// Starts a file that the user believes to be new. If `path` exists when it is saved, that is a conflict.
    pub fn create_document(&self, path: &VaultPath) -> Document {
        let (id, modified) = (EditId { editor: generate_u64(), index: 0 }, Timestamp::now());
        Document {
            vault: self.clone(),
            edit: QueuedEdit { id, path: path.clone(), base: None, depth: 0, modified, contents: None },
        }
    }

    /// Downloads the files of one chunk in the tree `root` that are not cached, so that they open offline.
    pub async fn cache_documents(&self, root: &VaultPath) -> Result<()> {
        let packs = self.0.state.read().catalog.list_small_file_packs(root);
        let select_missing =
            |shared: &Shared| Vec::from_iter(packs.into_iter().filter(|pack| !shared.cache.contains_entry(*pack)));
        let cache_pack = |sequence| {
            let vault = self.clone();
            async move { vault.load_pack(sequence, true, |_, _| Ok(())).await }
        };
        let results: Vec<_> =
            run_transfers(self.run_blocking(select_missing).await.into_iter().map(cache_pack)).collect().await;
        results.into_iter().collect()
    }

    /// Lists the regular files in the tree `root` as of the last [`Self::refresh`] and the queued edits, offline.
    pub async fn list_documents(&self, root: &VaultPath) -> Result<BTreeMap<VaultPath, ContentId>> {
        // An edit leaves the queue after it has reached the catalog, so this order misses none.
        let queued = self.run_blocking(|shared| shared.load_edits(None)).await?;
        let mut documents = BTreeMap::new();
        for (path, versions) in self.0.state.read().catalog.walk_tree(root) {
            let node =
                versions.last().and_then(Version::node).filter(|node| matches!(node.content, Content::File { .. }));
            documents.extend(node.map(|node| (path.clone(), node.content.compute_id())));
        }
        for edit in queued.into_iter().flatten().filter(|edit| edit.path.list_ancestors().any(|path| path == *root)) {
            documents.remove(&edit.path);
            documents.extend(edit.get_content_id().map(|content_id| (edit.path, content_id)));
        }
        Ok(documents)
    }

    /// Encrypts the queued edits under the current key and saves them, also those of earlier processes.
    ///
    /// An edit that fails stops no other path. If the bucket cannot be reached at all, the result is an error.
    pub async fn flush_queue(&self) -> Result<Vec<FlushedEdit>> {
        let (mut edits_by_path, mut results) = (BTreeMap::<VaultPath, Vec<QueuedEdit>>::new(), Vec::new());
        for result in self.run_blocking(|shared| shared.load_edits(None)).await? {
            match result {
                Ok(edit) => edits_by_path.entry(edit.path.clone()).or_default().push(edit),
                Err(error) => results.push(FlushedEdit { path: VaultPath::default(), result: Err(error) }),
            }
        }
        if !edits_by_path.is_empty() {
            self.refresh_if_stale().await?;
        }
        let flushes = stream::iter(edits_by_path.into_values()).map(|edits| self.flush_path(edits));
        results.extend(flushes.buffered(FLUSH_CONCURRENCY).boxed().concat().await);
        Ok(results)
    }

    /// Drops the queued edits of `path`, such as one that can never be saved because `path` has become a directory.
    pub async fn discard_queued_edits(&self, path: &VaultPath) -> Result<()> {
        let (directory, prefix) = (self.0.get_queue_directory()?, get_name_prefix(path));
        let remove_files = move |_: &Shared| {
            let names = list_names(&directory, &prefix).with_path(&directory)?;
            names.iter().try_for_each(|name| remove_edits(&directory, name, true)).with_path(&directory)
        };
        self.run_blocking(remove_files).await
    }

    /// Stops at the first failure, so that no edit overtakes the one that it is based on.
    async fn flush_path(&self, edits: Vec<QueuedEdit>) -> Vec<FlushedEdit> {
        let mut flushed = Vec::new();
        for edit in edits {
            let result = self.flush_edit(&edit).await;
            let has_failed = result.is_err();
            flushed.push(FlushedEdit { path: edit.path, result });
            if has_failed {
                break;
            }
        }
        flushed
    }

    async fn read_cached_file(&self, path: &VaultPath) -> Result<Option<Bytes>> {
        let to_item = |(version, node): (&Version, &Arc<Node>)| Item {
            path: path.clone(),
            version: version.number,
            node: node.clone(),
        };
        let Some(item) = self.0.state.read().catalog.get_current(path).map(to_item) else {
            return if path.is_root() { Err(super::contents::reject_type(path)) } else { Ok(None) };
        };
        let mut contents = Vec::new();
        self.copy_contents(&item, &mut contents).await?;
        Ok(Some(contents.into()))
    }

    async fn flush_edit(&self, edit: &QueuedEdit) -> Result<Vec<Conflict>> {
        let directory = self.0.get_queue_directory()?;
        let path = directory.join(edit.get_file_name()).with_extension(EDIT_EXTENSION);
        // If the edit is gone, another process may have saved it.
        let mark_attempt =
            move |_: &Shared| fs::File::create_new(path.with_extension(ATTEMPT_EXTENSION)).is_err() || !path.exists();
        let is_retry = self.run_blocking(mark_attempt).await;
        let mut conflicts = Vec::new();
        // Replay recognizes a repeated edit only while it is the current version.
        if !(is_retry && self.0.find_base(edit).is_none() && self.is_in_history(edit).await?) {
            let (path, base) = (edit.path.clone(), self.0.find_base(edit));
            if let Some(contents) = &edit.contents {
                conflicts = self.write_contents(&path, contents, base, Some(edit.id), edit.modified).await?.conflicts;
            } else if let Some(base) = base {
                self.commit_changes(Vec::new(), vec![Change::Remove { path, base }])
                    .await?
                    .outcomes
                    .remove(0)
                    .into_result()?;
            }
        }
        let last_name = edit.get_file_name();
        self.run_blocking(move |_| remove_edits(&directory, &last_name, true).with_path(&directory)).await?;
        Ok(conflicts)
    }

    /// Returns true if `edit` of `path` is still queued, and no later edit of its editor is.
    pub(super) async fn is_last_queued_edit(&self, path: &VaultPath, edit: EditId) -> Result<bool> {
        let path = path.clone();
        let edits = self.run_blocking(move |shared| shared.load_edits(Some(&path))).await?;
        Ok(edits.iter().flatten().any(|queued| queued.id == edit))
    }

    async fn is_in_history(&self, edit: &QueuedEdit) -> Result<bool> {
        self.refresh_history().await?;
        let mut nodes =
            self.0.state.read().catalog.list_summaries(&edit.path).into_iter().filter_map(|summary| summary.node);
        let content_id = edit.get_content_id();
        Ok(nodes.any(|node| (Some(node.content_id), node.modified) == (content_id, edit.modified)))
    }
}

impl QueuedEdit {
    fn get_content_id(&self) -> Option<ContentId> {
        let contents = self.contents.as_ref()?;
        let chunks = contents.chunks(PACK_BYTES).map(hash_chunk).collect();
        Some(Content::File { size: contents.len() as u64, chunks }.compute_id())
    }

    /// The names of one path, and those of one editor, have a common prefix. Later edits sort after earlier ones.
    fn get_file_name(&self) -> String {
        format!("{}{:016x}-{:016x}", get_name_prefix(&self.path), self.id.editor, self.id.index)
    }
}

impl Shared {
    fn get_queue_directory(&self) -> Result<PathBuf> {
        let directory = self.options.tree_state_directory.as_ref().or(self.options.state_directory.as_ref());
        let to_error = || FileError::InvalidInput("queued edits need VaultOptions::state_directory".to_owned());
        Ok(directory.ok_or_else(to_error)?.join("queue"))
    }

    /// Returns the current version's number, if the editor has opened or written its contents.
    fn find_base(&self, edit: &QueuedEdit) -> Option<u64> {
        let state = self.state.read();
        let (version, node) = state.catalog.get_current(&edit.path)?;
        let is_earlier_edit = version.edit.is_some_and(|id| id.editor == edit.id.editor && id.index < edit.id.index);
        (is_earlier_edit || Some(node.content.compute_id()) == edit.base).then_some(version.number)
    }

    fn store_edit(&self, edit: &QueuedEdit) -> Result<()> {
        let (directory, name) = (self.get_queue_directory()?, edit.get_file_name());
        let mut bytes = Vec::new();
        for piece in encode(edit).chunks(MAX_PLAINTEXT_BYTES) {
            bytes.extend(self.local_cipher.encrypt_blob(piece)?);
        }
        let path = directory.join(&name).with_extension(EDIT_EXTENSION);
        create_private_directory(&directory)
            .and_then(|()| create_file(&path, &bytes, PRIVATE_MODE))
            .with_path(&path)?;
        remove_edits(&directory, &name, false).with_path(&directory)
    }

    /// Returns the last edit of each editor of `path`, or of all paths. An edit follows those that it is based on.
    fn load_edits(&self, path: Option<&VaultPath>) -> Result<Vec<Result<QueuedEdit>>> {
        let Ok(directory) = self.get_queue_directory() else { return Ok(Vec::new()) };
        'listing: loop {
            let (mut edits, mut editors) = (Vec::new(), BTreeSet::new());
            let names = list_names(&directory, &path.map(get_name_prefix).unwrap_or_default()).with_path(&directory)?;
            for path in
                names.iter().rev().filter(|name| name.ends_with(EDIT_EXTENSION)).map(|name| directory.join(name))
            {
                match self.load_edit(&path) {
                    Ok(edit) => edits.extend(editors.insert(edit.id.editor).then_some(Ok(edit))),
                    // A later edit may have replaced it since the listing.
                    Err(error) if error.kind() == io::ErrorKind::NotFound && !path.is_symlink() => continue 'listing,
                    result => edits.push(result.with_path(&path)),
                }
            }
            edits.sort_by_key(|edit| edit.as_ref().ok().map(|edit| (edit.depth, edit.modified)));
            return Ok(edits);
        }
    }

    fn load_edit(&self, path: &Path) -> io::Result<QueuedEdit> {
        let mut bytes = Vec::new();
        for blob in fs::read(path)?.chunks(MAX_PLAINTEXT_BYTES + ENVELOPE_OVERHEAD_BYTES) {
            bytes.extend(self.local_cipher.decrypt_blob(blob).map_err(io::Error::other)?);
        }
        decode(&bytes).map_err(io::Error::other)
    }
}

fn get_name_prefix(path: &VaultPath) -> String {
    format!("{:.16}-", hash_chunk(path.as_bytes()))
}

fn list_names(directory: &Path, prefix: &str) -> io::Result<BTreeSet<String>> {
    let mut names = BTreeSet::new();
    for file in directory.try_exists()?.then(|| fs::read_dir(directory)).transpose()?.into_iter().flatten() {
        names.extend(file?.file_name().into_string().ok().filter(|name| name.starts_with(prefix)));
    }
    Ok(names)
}

/// Removes the files of an editor's edits before `last_name`, and with `is_saved` also its own.
fn remove_edits(directory: &Path, last_name: &str, is_saved: bool) -> io::Result<()> {
    let (editor_prefix, _) = last_name.rsplit_once('-').expect("the name ends with the edit's index");
    for name in list_names(directory, editor_prefix)? {
        if (*name < *last_name || (is_saved && name.starts_with(last_name)))
            && let Err(error) = fs::remove_file(directory.join(name))
            && error.kind() != io::ErrorKind::NotFound
        {
            return Err(error);
        }
    }
    // A saved edit that returned after a power loss, without its marker, could restore a removed file.
    if is_saved { sync_directory(directory) } else { Ok(()) }
}
