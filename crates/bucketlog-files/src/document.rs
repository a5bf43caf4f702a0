//! Documents that an editor opens from the cache and saves without the network, and the saving of their queued edits.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;

use bucketlog_client::ErrorKind;
use bucketlog_proof::random::generate_u64;
use bytes::Bytes;
use futures::stream::{self, Stream, StreamExt};
use tokio::sync::watch;

use super::catalog::Catalog;
use super::commit::{Change, CommitOptions};
use super::contents::FileWrite;
use super::error::{FileError, Result, retry_after_collection};
use super::queue::{Queue, QueuedEdit};
use super::vault::Shared;
use super::window::run_transfers;
use super::{Conflict, Content, ContentId, EditId, Timestamp, Vault, VaultPath, Version, VersionState, VersionSummary};

/// The most files whose edits are saved at once.
const FLUSH_CONCURRENCY: usize = 8;

/// A file in one editor. It keeps the base of its edits, so reading the file elsewhere never hides a conflict.
pub struct Document {
    vault: Vault,
    edit: QueuedEdit,
}

/// How far the last edit of a file has got.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SaveState {
    /// It is only in this device's queue.
    Unsaved,
    /// It is still queued, and this handle has a primary's receipt, which is a signed promise to save it within 30 s.
    Acknowledged,
    /// A verified checkpoint includes it.
    Saved,
}

/// What [`Vault::flush_queue`] did with one edit.
#[derive(Debug)]
pub struct FlushedEdit {
    /// The edited file.
    pub path: VaultPath,
    /// The conflicts that the saved edit caused. After an error, it stays in the queue.
    pub result: Result<Vec<Conflict>>,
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

    /// Like [`Self::queue_contents`], but removes the file unless another editor has given it other contents.
    pub async fn queue_removal(&mut self) -> Result<()> {
        self.queue_edit(None).await
    }

    async fn queue_edit(&mut self, contents: Option<Bytes>) -> Result<()> {
        self.edit.id.index += 1;
        let origin = self.edit.origin.or(Some((self.vault.0.bucket, self.vault.0.get_verified_size())));
        let removed = contents.is_none().then(|| self.get_content_id().or(self.edit.removed)).flatten();
        let edit = QueuedEdit { contents, modified: Timestamp::now(), origin, removed, ..self.edit.clone() };
        self.edit = self.vault.0.get_queue()?.store_edit(edit).await?;
        Ok(())
    }
}

impl Vault {
    /// Opens the regular file `path`, which need not exist, as of the last [`Self::refresh`] and the queued edits.
    ///
    /// It sends a request only if the contents are not cached, or the cache is new or damaged.
    pub async fn open_document(&self, path: &VaultPath) -> Result<Document> {
        let queued = self.0.load_edits(Some(path)).await?;
        let contents = match queued.into_iter().collect::<Result<Vec<_>>>()?.pop() {
            Some(edit) => edit.contents,
            None => retry_after_collection(|| self.read_cached_file(path)).await?,
        };
        let mut document = self.create_document(path);
        document.edit.contents = contents;
        document.edit.base = document.get_content_id();
        Ok(document)
    }

    /// Starts a file that the user believes to be new. If `path` exists when it is saved, that is a conflict.
    pub fn create_document(&self, path: &VaultPath) -> Document {
        let (id, modified) = (EditId { editor: generate_u64(), index: 0 }, Timestamp::now());
        let (base, depth, contents, origin, removed, has_version_2_attempt) = Default::default();
        let edit = QueuedEdit {
            id,
            path: path.clone(),
            base,
            depth,
            modified,
            contents,
            origin,
            removed,
            has_version_2_attempt,
        };
        Document { vault: self.clone(), edit }
    }

    /// Downloads the files of one chunk in the tree `root` that are not cached, so that they open offline.
    pub async fn cache_documents(&self, root: &VaultPath) -> Result<()> {
        if self.0.is_unverified.load(std::sync::atomic::Ordering::Relaxed) {
            self.refresh().await?;
        }
        retry_after_collection(|| self.cache_small_files(root)).await
    }

    async fn cache_small_files(&self, root: &VaultPath) -> Result<()> {
        self.update_catalog().await?;
        self.cache_metadata().await?;
        let packs = self.0.state.read().catalog.list_small_file_packs(root);
        let missing = self.0.cache.select_missing_entries(packs.into_iter().collect()).await;
        let cache_pack = |sequence| {
            let vault = self.clone();
            async move {
                vault.load_pack(sequence, true, |_, _| Ok(())).await?;
                vault.0.cache.check_entries(vec![sequence]).await
            }
        };
        let results: Vec<_> = run_transfers(missing.into_iter().map(cache_pack)).collect().await;
        results.into_iter().collect()
    }

    /// Lists the regular files in the tree `root` as of the last [`Self::refresh`] and the queued edits.
    ///
    /// It sends a request only if the cache is new or damaged.
    pub async fn list_documents(&self, root: &VaultPath) -> Result<BTreeMap<VaultPath, ContentId>> {
        let states = self.list_document_states(root).await?;
        Ok(states.into_iter().filter_map(|(path, (content_id, _))| Some((path, content_id?))).collect())
    }

    /// Like [`Self::list_documents`], and adds the state of each path. A queued removal has no content ID.
    pub async fn list_document_states(
        &self,
        root: &VaultPath,
    ) -> Result<BTreeMap<VaultPath, (Option<ContentId>, SaveState)>> {
        // An edit leaves the queue after it has reached the cache, so this order misses none.
        let flushed_edits = self.0.flushed_edits.borrow().clone();
        let queued = self.0.load_edits(None).await?;
        self.update_catalog().await?;
        let mut documents = BTreeMap::new();
        for (path, versions) in self.0.state.read().catalog.walk_tree(root) {
            let node =
                versions.last().and_then(Version::node).filter(|node| matches!(node.content, Content::File { .. }));
            documents.extend(node.map(|node| (path.clone(), (Some(node.content.compute_id()), SaveState::Saved))));
        }
        let queued = queued.into_iter().collect::<Result<Vec<_>>>()?;
        for edit in queued.into_iter().filter(|edit| edit.path.is_within(root)) {
            let content_id = edit.get_content_id();
            let is_acknowledged = flushed_edits.get(&edit.id) == Some(&true);
            let state = if is_acknowledged { SaveState::Acknowledged } else { SaveState::Unsaved };
            documents.insert(edit.path, (content_id, state));
        }
        Ok(documents)
    }

    /// Yields whenever a [`Self::flush_queue`] of this handle may have changed the [`SaveState`] of an edit.
    pub fn watch_save_states(&self) -> impl Stream<Item = ()> + Send + use<> {
        let wait_for_change =
            |mut edits: watch::Receiver<_>| async move { edits.changed().await.ok().map(|()| ((), edits)) };
        stream::unfold(self.0.flushed_edits.subscribe(), wait_for_change)
    }

    /// Encrypts the queued edits under the current key and saves them, also those of earlier processes.
    ///
    /// An edit that fails stops no other path. If the bucket cannot be reached at all, the result is an error. It leaves
    /// the edits of shared folders to [`crate::Namespace::flush_queue`].
    pub async fn flush_queue(&self) -> Result<Vec<FlushedEdit>> {
        let (mut edits_by_path, mut results) = (BTreeMap::<VaultPath, Vec<QueuedEdit>>::new(), Vec::new());
        for result in self.0.load_edits(None).await? {
            match result {
                Ok(edit) if self.check_detached(&edit.path).is_err() => {}
                Ok(edit) => edits_by_path.entry(edit.path.clone()).or_default().push(edit),
                Err(error) => results.push(FlushedEdit { path: VaultPath::default(), result: Err(error) }),
            }
        }
        if let Some(queue) = &self.0.queue
            && let Err(error) = queue.check_earlier_edits().await
        {
            results.push(FlushedEdit { path: VaultPath::default(), result: Err(error) });
        }
        if !edits_by_path.is_empty() {
            self.refresh_if_stale().await?;
        }
        let flushes = stream::iter(edits_by_path.into_values()).map(|edits| self.flush_path(edits));
        results.extend(flushes.buffered(FLUSH_CONCURRENCY).boxed().concat().await);
        results.retain(|edit| !matches!(edit.result, Err(FileError::Attached { .. })));
        Ok(results)
    }

    pub(super) async fn list_queued_paths(&self) -> Result<BTreeSet<VaultPath>> {
        Ok(self.0.load_edits(None).await?.into_iter().flatten().map(|edit| edit.path).collect())
    }

    /// Drops the queued edits of `path`, such as one that can never be saved because `path` has become a directory.
    ///
    /// An edit that a flush has already begun to send may still be saved.
    pub async fn discard_queued_edits(&self, path: &VaultPath) -> Result<()> {
        self.0.get_queue()?.remove_edits(path).await
    }

    /// Stops at the first failure, so that no edit overtakes the one that it is based on.
    async fn flush_path(&self, edits: Vec<QueuedEdit>) -> Vec<FlushedEdit> {
        let (mut edits, mut flushed) = (VecDeque::from(edits), Vec::new());
        while let Some(path) = edits.front().map(|edit| edit.path.clone()) {
            let pending = std::mem::take(&mut edits);
            let result = match self.0.reload_outdated_edits(pending).await {
                Ok(mut pending) => {
                    let Some(edit) = pending.pop_front() else { break };
                    self.flush_edit(edit).await.inspect(|_| edits = pending)
                }
                Err(error) => Err(error),
            };
            flushed.push(FlushedEdit { path, result });
        }
        flushed
    }

    async fn read_cached_file(&self, path: &VaultPath) -> Result<Option<Bytes>> {
        self.update_catalog().await?;
        let Some(item) = self.get_item(path) else {
            return if path.is_root() { Err(super::contents::reject_type(path)) } else { Ok(None) };
        };
        let mut contents = Vec::new();
        let result = self.copy_contents(&item, &mut contents).await;
        let is_replaced = self.get_item(path) != Some(item);
        match result {
            Err(FileError::ContentDeleted { .. }) if is_replaced => Err(FileError::ConcurrentCollection),
            result => result.map(|()| Some(contents.into())),
        }
    }

    async fn flush_edit(&self, edit: QueuedEdit) -> Result<Vec<Conflict>> {
        self.0.flushed_edits.send_if_modified(|edits| {
            edits.retain(|id, _| id.editor != edit.id.editor || id.index >= edit.id.index);
            edits.entry(edit.id).or_default();
            false
        });
        let result = self.save_edit(&edit).await;
        // A receipt still binds its primary after a timeout.
        if !matches!(&result, Err(FileError::Client(error)) if error.kind() == ErrorKind::Unavailable) {
            self.0.flushed_edits.send_modify(|edits| _ = edits.remove(&edit.id));
        }
        result
    }

    async fn save_edit(&self, edit: &QueuedEdit) -> Result<Vec<Conflict>> {
        // Another process may have saved the edit that this one is based on.
        self.update_catalog().await?;
        let conflicts = retry_after_collection(|| self.apply_edit(edit)).await?;
        self.persist_cache().await?;
        self.0.get_queue()?.remove_edit(edit).await.map(|()| conflicts)
    }

    /// Makes one attempt to apply `edit`, unless it or a later edit of its editor is applied.
    async fn apply_edit(&self, edit: &QueuedEdit) -> Result<Vec<Conflict>> {
        let Some(contents) = &edit.contents else { return self.apply_removal(edit).await.map(|()| Vec::new()) };
        if let Some(applied) = self.0.find_applied_edit(edit.id) {
            return Ok(self.list_conflicts(&edit.path, applied.sequence));
        }
        if self.is_in_history(edit).await? {
            return Ok(Vec::new());
        }
        let (path, base) = match self.find_renamed_path(edit).await? {
            Some(path) => {
                let edit = QueuedEdit { path, ..edit.clone() };
                if self.is_in_history(&edit).await? {
                    return Ok(Vec::new());
                }
                let base = self.0.find_base(&edit).or_else(|| self.0.find_renamed_base(&edit));
                (edit.path, base)
            }
            None => (edit.path.clone(), self.0.find_base(edit)),
        };
        let write = FileWrite { path: &path, base, id: edit.id, is_document: true, modified: edit.modified };
        Ok(self.write_contents(write, contents).await?.conflicts)
    }

    /// Returns the latest path of the editor's file, if a rename has left nothing at the path of `edit`.
    async fn find_renamed_path(&self, edit: &QueuedEdit) -> Result<Option<VaultPath>> {
        let last_sequence = self.0.find_last_edit(edit.id).map(|last_edit| last_edit.sequence);
        if self.get_item(&edit.path).is_some() || edit.base.is_none() && last_sequence.is_none() {
            return Ok(None);
        }
        self.refresh_history().await?;
        let catalog = &self.0.state.read().catalog;
        let [.., previous, Version { state: VersionState::Removed, .. }] = catalog.get_versions(&edit.path) else {
            return Ok(None);
        };
        let path = catalog.follow_renames(&edit.path, previous.number, false);
        // An editor that has neither opened nor saved the renamed file is creating a new one.
        let is_last_edit = |(_, version): &(_, &Version)| Some(version.number) == last_sequence;
        let is_same_file = || edit.base.is_some() || catalog.list_history(&path).iter().any(is_last_edit);
        Ok((path != edit.path && !catalog.is_directory(&path) && is_same_file()).then_some(path))
    }

    /// Saves the queued edits if one is in the tree `root`, and fails if that one stays.
    pub(super) async fn flush_tree(&self, root: &VaultPath) -> Result<()> {
        if self.0.load_edits(None).await?.iter().flatten().any(|edit| edit.path.is_within(root)) {
            let mut flushed = self.flush_queue().await?.into_iter().filter(|edit| edit.path.is_within(root));
            flushed.try_for_each(|edit| edit.result.map(drop))?;
        }
        Ok(())
    }

    async fn apply_removal(&self, edit: &QueuedEdit) -> Result<()> {
        // Replay detects an outdated base, but not a missing one.
        if self.0.find_base(edit).is_none() {
            self.refresh().await?;
        }
        // The history has the contents that the editor saved last.
        let exists = self.0.state.read().catalog.get_current(&edit.path).is_some();
        if exists && self.0.find_base(edit).is_none() && self.0.find_last_edit(edit.id).is_some() {
            self.refresh_history().await?;
        }
        if self.0.find_applied_edit(edit.id).is_none() && !self.is_in_history(edit).await? {
            match self.0.find_base(edit) {
                Some(base) => return self.remove_version(&edit.path, base, Some(edit.id)).await,
                // The file is gone or has other contents. An earlier edit that is still in flight must not restore it.
                None => {
                    self.check_detached(&edit.path)?;
                    self.cancel_edit(edit.id).await?
                }
            }
        }
        // Such an edit may have been saved just before the cancellation.
        match self.0.find_earlier_edit(edit) {
            Some(base) => self.remove_version(&edit.path, base, None).await,
            None => Ok(()),
        }
    }

    async fn remove_version(&self, path: &VaultPath, base: u64, id: Option<EditId>) -> Result<()> {
        let changes = vec![Change::Remove { path: path.clone(), base }];
        let options = CommitOptions { id, ..CommitOptions::default() };
        let version = self.commit_edit(Vec::new(), changes, options).await?.outcomes.remove(0).into_result()?;
        // The base was outdated, possibly by this editor, so the caller repeats the attempt.
        version.ok_or(FileError::ConcurrentCollection)?;
        self.store_snapshot_if_due().await;
        Ok(())
    }

    /// Looks for `edit` among the versions that the catalog's edit table does not cover.
    async fn is_in_history(&self, edit: &QueuedEdit) -> Result<bool> {
        let numbers = self.0.select_untracked_range(edit);
        if numbers.is_empty() {
            return Ok(false);
        }
        self.refresh_history().await?;
        let (catalog, content_id) = (&self.0.state.read().catalog, edit.get_content_id());
        let is_match = |version: &Version| match version.edit {
            Some(id) => id.editor == edit.id.editor && id.index >= edit.id.index,
            None => {
                let is_own_removal = version.state == VersionState::Removed && version.device == self.0.device;
                content_id.is_none() && is_own_removal && version.time >= edit.modified
            }
        };
        let mut versions = catalog.get_versions(&edit.path).iter().filter(|version| numbers.contains(&version.number));
        let mut nodes = catalog.list_summaries(&edit.path).into_iter().filter_map(|summary| summary.node);
        Ok(versions.any(is_match)
            || nodes.any(|node| (Some(node.content_id), node.modified) == (content_id, edit.modified)))
    }
}

impl Shared {
    /// Records a receipt for the record of `id`, if that is a queued edit.
    pub(super) fn acknowledge_edit(&self, id: EditId) {
        self.flushed_edits.send_if_modified(|edits| edits.get_mut(&id).map(|flag| *flag = true).is_some());
    }

    fn get_queue(&self) -> Result<&Queue> {
        let message = "queued edits need a bucket, and VaultOptions::store or state_directory";
        self.queue.as_ref().ok_or_else(|| FileError::InvalidInput(message.to_owned()))
    }

    async fn load_edits(&self, path: Option<&VaultPath>) -> Result<Vec<Result<QueuedEdit>>> {
        let Some(queue) = &self.queue else { return Ok(Vec::new()) };
        queue.load_edits(path).await
    }

    /// If the first of one path's `edits` was saved, replaced or discarded meanwhile, loads those of their editors again.
    async fn reload_outdated_edits(&self, edits: VecDeque<QueuedEdit>) -> Result<VecDeque<QueuedEdit>> {
        if self.get_queue()?.contains_edit(&edits[0]).await? {
            return Ok(edits);
        }
        let editors: BTreeSet<u64> = edits.iter().map(|edit| edit.id.editor).collect();
        let queued = self.load_edits(Some(&edits[0].path)).await?.into_iter();
        queued.filter(|edit| !edit.as_ref().is_ok_and(|edit| !editors.contains(&edit.id.editor))).collect()
    }

    /// Returns the sequence numbers at which `edit` may be applied although the edit table does not show it.
    fn select_untracked_range(&self, edit: &QueuedEdit) -> Range<u64> {
        let table_start = self.state.read().catalog.edits.start();
        match edit.origin {
            _ if self.find_last_edit(edit.id).is_some() => 0..0,
            Some((bucket, log_size)) if bucket == self.bucket => log_size..table_start,
            None if edit.contents.is_some() || edit.has_version_2_attempt => 0..u64::MAX,
            _ => 0..table_start,
        }
    }

    /// Returns the current version's number, if the editor has written it, is removing its contents, or has opened
    /// them and saved nothing.
    fn find_base(&self, edit: &QueuedEdit) -> Option<u64> {
        let (last_edit, earlier_edit) = (self.find_last_edit(edit.id), self.find_earlier_edit(edit));
        let catalog = &self.state.read().catalog;
        let (version, node) = catalog.get_current(&edit.path)?;
        let content_id = Some(node.content.compute_id());
        let is_base = match last_edit {
            Some(last_edit) if last_edit.sequence == version.write_number => true,
            Some(last_edit) => {
                edit.contents.is_none() && catalog.find_content_id(&edit.path, last_edit.sequence) == content_id
            }
            None => content_id == edit.base && !self.may_have_untracked_edit(catalog, edit),
        };
        (is_base || content_id == edit.removed).then_some(version.number).or(earlier_edit)
    }

    /// Returns the current version's number, if it has the contents that the editor saved last, under any path.
    fn find_renamed_base(&self, edit: &QueuedEdit) -> Option<u64> {
        let last_edit = self.find_last_edit(edit.id)?;
        let catalog = &self.state.read().catalog;
        let (current, node) = catalog.get_current(&edit.path)?;
        let is_last_edit = |(_, version): &(_, &Version)| {
            version.number == last_edit.sequence && version.node().is_some_and(|saved| saved.content == node.content)
        };
        catalog.list_history(&edit.path).iter().any(is_last_edit).then_some(current.number)
    }

    /// Returns the current version's number, if it is an earlier edit of the editor.
    fn find_earlier_edit(&self, edit: &QueuedEdit) -> Option<u64> {
        let state = self.state.read();
        let (version, _) = state.catalog.get_current(&edit.path)?;
        version.edit.filter(|id| id.editor == edit.id.editor && id.index < edit.id.index).map(|_| version.number)
    }

    /// Returns true if a version that the edit table does not cover may be an earlier edit of the editor. It needs the
    /// history that [`Vault::is_in_history`] loads.
    fn may_have_untracked_edit(&self, catalog: &Catalog, edit: &QueuedEdit) -> bool {
        let Some((_, log_size)) = edit.origin.filter(|_| edit.id.index > 1) else { return false };
        let versions = catalog.get_versions(&edit.path);
        let is_own_version = |version: &Version| match version.edit {
            Some(id) => id.editor == edit.id.editor,
            None => version.state == VersionState::Removed && version.device == self.device,
        };
        // An edit follows its base, and one that equals its base has replaced nothing.
        let differs_from_base = |summary: &VersionSummary| summary.node.map(|node| node.content_id) != edit.base;
        let later_summaries = catalog.list_summaries(&edit.path).into_iter().skip_while(differs_from_base);
        // A compaction drops the writers of discarded versions.
        later_summaries
            .filter(differs_from_base)
            .map(|summary| summary.number)
            .filter(|number| (log_size..catalog.edits.start()).contains(number))
            .any(|number| versions.iter().find(|version| version.number == number).is_none_or(is_own_version))
    }
}
