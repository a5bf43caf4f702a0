//! Saves queued edits. Each bucket's handle saves those that are assigned to it, and reassigns those whose file has left.

use std::collections::BTreeMap;

use bucketlog_client::ErrorKind;
use bucketlog_proof::BucketId;
use futures::FutureExt;
use futures::stream::{self, Stream, StreamExt};
use tokio::sync::watch;

use super::FlushedEdit;
use super::listing::LocatedEdit;
use super::resolution::{UNKNOWN_VERSION, find_unverified_destination};
use crate::commit::{Change, CommitOptions};
use crate::contents::FileWrite;
use crate::error::{FileError, Result, retry_after_collection};
use crate::queue::{EditorState, Move, QueuedEdit};
use crate::{Attachment, Conflict, EditId, Namespace, Vault, VaultPath};

/// The most files whose edits are saved at once.
const FLUSH_CONCURRENCY: usize = 8;

/// The result of [`Vault::suspend_flushes`].
pub(crate) struct FlushSuspension {
    vault: Vault,
    root: VaultPath,
}

impl Drop for FlushSuspension {
    fn drop(&mut self) {
        let mut roots = self.vault.0.suspended_roots.lock();
        if let Some(index) = roots.iter().position(|root| *root == self.root) {
            roots.swap_remove(index);
        }
        if let Some(queue) = &self.vault.0.queue {
            queue.reassignments.send_replace(());
        }
    }
}

impl Vault {
    /// Yields whenever a [`Self::flush_queue`] of this handle may have changed the `SaveState` of an edit.
    pub fn watch_save_states(&self) -> impl Stream<Item = ()> + Send + use<> {
        into_change_stream(self.0.flushed_edits.subscribe())
    }

    /// Yields whenever a flush of this process has left an edit to the flush of another bucket.
    #[doc(hidden)]
    pub fn watch_reassignments(&self) -> impl Stream<Item = ()> + Send + Unpin + use<> {
        let receiver = self.0.queue.as_ref().map(|queue| queue.reassignments.subscribe());
        Box::pin(stream::iter(receiver).flat_map(into_change_stream).chain(stream::pending()))
    }

    /// Encrypts the queued edits under the current key and saves them, also those of earlier processes.
    ///
    /// An edit that fails stops no other file. If the bucket cannot be reached at all, the result is an error. It leaves
    /// the edits of shared folders to [`crate::Namespace::flush_queue`].
    pub async fn flush_queue(&self) -> Result<Vec<FlushedEdit>> {
        let Some(queue) = &self.0.queue else { return Ok(Vec::new()) };
        let (mut edits, mut errors) = (Vec::new(), Vec::new());
        for (_, result) in queue.load_edits().await? {
            match result {
                Ok(edit) => edits.extend(self.0.is_assigned(&edit).then_some(edit)),
                Err(error) => errors.extend(queue.scope.is_none().then_some(error)),
            }
        }
        errors.extend(queue.check_earlier_edits().await.err());
        let to_result = |error| FlushedEdit { path: VaultPath::default(), result: Err(error) };
        let mut results = Vec::from_iter(errors.into_iter().map(to_result));
        if edits.is_empty() {
            return Ok(results);
        }
        self.refresh_before_flush().await?;
        let (moves, mut edits_by_path) = (queue.load_moves().await?, BTreeMap::<_, Vec<QueuedEdit>>::new());
        // Each edit that needs the history repeats this request, and reports its error.
        if edits.iter().any(|edit| !self.0.resolve_editor(edit, &moves).is_exact) {
            self.refresh_history().await.ok();
        }
        for edit in edits {
            let path = self.0.get_listed_path(&edit, &self.0.resolve_editor(&edit, &moves).state.location);
            edits_by_path.entry(path.unwrap_or_default()).or_default().push(edit);
        }
        let flushes = stream::iter(edits_by_path).map(|(path, edits)| self.flush_file(path, edits));
        results.extend(flushes.buffered(FLUSH_CONCURRENCY).boxed().concat().await);
        Ok(results)
    }

    /// Saves the queued edits if one is in this bucket's tree `root`, and fails if that one stays.
    pub(crate) async fn flush_tree(&self, root: &VaultPath) -> Result<()> {
        let scope = self.0.queue.as_ref().and_then(|queue| queue.scope.as_ref());
        // The vault assigns the edits of the documents that were opened before `share`.
        if let Some((parent, scope)) = scope.and_then(|scope| Some((Vault(scope.parent.upgrade()?), scope)))
            && parent.has_assigned_edit(&scope.path).await?
        {
            parent.flush_queue().await?;
        }
        if self.has_assigned_edit(root).await? {
            let mut flushed = self.flush_queue().await?.into_iter().filter(|edit| edit.path.is_within(root));
            flushed.try_for_each(|edit| edit.result.map(drop))?;
        }
        Ok(())
    }

    /// Records that a tree is removed from one bucket because this one has its copy.
    pub(crate) async fn record_move(&self, item: &Move) -> Result<()> {
        let Some(queue) = &self.0.queue else { return Ok(()) };
        self.persist_cache().await?;
        queue.store_move(item).await
    }

    /// Keeps this handle's flushes from saving an edit in the tree `root` until the result is dropped.
    pub(crate) async fn suspend_flushes(&self, root: &VaultPath) -> FlushSuspension {
        self.0.suspended_roots.lock().push(root.clone());
        let suspension = FlushSuspension { vault: self.clone(), root: root.clone() };
        drop(self.0.flush_lock.write().await);
        suspension
    }

    /// Returns the key, the assigned folder, and whether the file has left that, of each edit in one of the trees `roots`.
    pub(crate) async fn list_assignments(
        &self,
        roots: &[&VaultPath],
        namespace: &Namespace,
    ) -> Result<Vec<(String, Option<BucketId>, bool)>> {
        let mut edits = self.locate_edits(Some(namespace)).await?.edits;
        edits.retain(|located| roots.iter().any(|root| located.path.is_within(root)));
        let describe_edit = |located: LocatedEdit| {
            let share = located.edit.get_share();
            let has_left = located.location.is_some_and(|location| location.share != share);
            (located.key, share.filter(|_| !located.is_assigned), has_left)
        };
        Ok(edits.into_iter().map(describe_edit).collect())
    }

    pub(crate) async fn has_stored_moves(&self) -> Result<bool> {
        Ok(self.0.queue.is_some() && !self.0.get_queue()?.load_moves().await?.is_empty())
    }

    /// Reassigns the edits whose file this device has moved out of the folder `attachment`, which cannot be flushed. With
    /// `has_ended`, a move counts even if the cached catalog cannot show its removal.
    pub(crate) async fn release_moved_edits(
        &self,
        attachment: &Attachment,
        namespace: &Namespace,
        has_ended: bool,
    ) -> Result<()> {
        let (queue, share) = (self.0.get_queue()?, Some(attachment.share.get_id()));
        let moves = queue.load_moves().await?;
        if moves.iter().all(|item| item.source.share != share) {
            return Ok(());
        }
        let mount = namespace.open_cached_share(attachment).await;
        for (_, edit) in queue.load_edits().await? {
            let Some(edit) = edit.ok().filter(|edit| edit.get_share() == share) else { continue };
            let resolution = mount.as_ref().map(|mount| mount.vault.0.resolve_editor(&edit, &moves));
            let state = match resolution {
                Some(resolution) if resolution.is_exact || resolution.state.location.share != share => {
                    Some(resolution.state)
                }
                _ => edit.state.clone().filter(|_| has_ended).and_then(|state| {
                    Some(EditorState { location: find_unverified_destination(&state, &moves)?, anchor: None, ..state })
                }),
            };
            if let Some(mut state) = state.filter(|state| state.location.share != share) {
                queue.store_state(edit.id.editor, &mut state).await?;
                queue.reassignments.send_replace(());
            }
        }
        Ok(())
    }

    async fn has_assigned_edit(&self, root: &VaultPath) -> Result<bool> {
        let queued = self.locate_edits(None).await?;
        Ok(queued.edits.iter().any(|located| located.is_assigned && located.path.is_within(root)))
    }

    /// Members read a record even if it has no effect. So the catalog of a shared folder must have each move out of it that
    /// ended before an edit was queued.
    async fn refresh_before_flush(&self) -> Result<()> {
        if self.0.get_share().is_some() { self.refresh().await.map(drop) } else { self.refresh_if_stale().await }
    }

    /// Stops at the first failure, so that no edit overtakes the one that it is based on.
    async fn flush_file(&self, path: VaultPath, mut edits: Vec<QueuedEdit>) -> Vec<FlushedEdit> {
        let mut flushed = Vec::new();
        while !edits.is_empty() {
            let result = self.flush_first_edit(&mut edits).await.inspect_err(|_| edits.clear());
            flushed.extend(result.transpose().map(|result| FlushedEdit { path: path.clone(), result }));
        }
        flushed
    }

    /// Returns `None` if the edit is reassigned, waits for its base or for a move, or was saved or discarded meanwhile.
    async fn flush_first_edit(&self, edits: &mut Vec<QueuedEdit>) -> Result<Option<Vec<Conflict>>> {
        let queue = self.0.get_queue()?;
        if !queue.contains_edit(&edits[0]).await? {
            *edits = queue.reload_edits(edits).await?;
            if !edits.is_empty() {
                self.refresh_before_flush().await?;
            }
        }
        if edits.is_empty() { Ok(None) } else { self.flush_edit(edits.remove(0)).await }
    }

    async fn flush_edit(&self, edit: QueuedEdit) -> Result<Option<Vec<Conflict>>> {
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

    async fn save_edit(&self, edit: &QueuedEdit) -> Result<Option<Vec<Conflict>>> {
        // Another process may have saved the edit that this one is based on.
        self.update_catalog().await?;
        let Some(conflicts) = retry_after_collection(|| self.apply_edit(edit)).await? else { return Ok(None) };
        self.persist_cache().await?;
        self.0.get_queue()?.remove_edit(edit).await.map(|()| Some(conflicts))
    }

    /// Makes one attempt to apply `edit`, unless it or a later edit of its editor is applied.
    async fn apply_edit(&self, edit: &QueuedEdit) -> Result<Option<Vec<Conflict>>> {
        let _guard = self.0.flush_lock.read().await;
        let resolved_size = self.0.get_share().map(|_| self.0.state.read().log_size);
        let Some(state) = self.relocate_editor(edit).await? else { return Ok(None) };
        let is_suspended = self.0.suspended_roots.lock().iter().any(|root| state.location.path.is_within(root));
        if is_suspended || self.0.get_queue()?.has_predecessor(edit, &state).await? {
            return Ok(None);
        }
        let Some(contents) = &edit.contents else { return self.apply_removal(edit, state).await };
        let path = &state.location.path;
        if state.saved_index >= edit.id.index {
            let applied = self.0.find_applied_edit(edit.id);
            return Ok(Some(applied.map(|applied| self.list_conflicts(path, applied.sequence)).unwrap_or_default()));
        }
        if let Err(FileError::Attached { path: folder }) = self.check_detached(path) {
            // The folder may have been created from the file's directory just now.
            if self.relocate_editor(edit).await?.is_none() {
                return Ok(None);
            }
            return Err(FileError::InvalidInput(format!(
                "the edit of {path} is of a file outside the shared folder {folder}, which has taken its path; copy its \
                 contents to another file, and discard it"
            )));
        }
        let base = self.0.find_base(edit, &state);
        let has_left = match &state.removal {
            Some(removal) => self.is_possible_departure(&state, removal).boxed().await?,
            None => false,
        };
        // A later version with the contents of the base may still be of another file.
        let has_later_version = base.is_none_or(|number| number > state.get_own_location().version);
        let is_refused = has_left
            || self.is_possible_successor_departure(&state).boxed().await?
            || has_later_version && self.is_possible_substitution(&state, base.is_none()).boxed().await?;
        self.record_refusal(edit, is_refused).boxed().await?;
        if is_refused {
            let path = self.0.to_outer_path(path);
            return Err(FileError::InvalidInput(format!(
                "one of your devices may have moved {path} out of its shared folder, or removed or replaced it, so its \
                 edit is not saved for the members; copy the edit's contents to another file, and discard it"
            )));
        }
        let write = FileWrite { path, base, id: edit.id, is_document: true, modified: edit.modified, resolved_size };
        match self.write_contents(write, contents).await {
            Err(FileError::Attached { .. }) => Err(FileError::ConcurrentCollection),
            Err(error) => Err(error),
            Ok(report) => {
                self.record_concurrent_move(edit, &state, report.version.number).boxed().await?;
                Ok(Some(report.conflicts))
            }
        }
    }

    /// Makes the editor's later edits fail if the version `number` of `edit` has restored a file that another device may just
    /// have moved out of this shared folder. Only the last attempt of [`Self::commit_whole_if`] can do that. `state`
    /// precedes that version.
    async fn record_concurrent_move(&self, edit: &QueuedEdit, state: &EditorState, number: u64) -> Result<()> {
        let find_removal =
            || self.0.state.read().catalog.trace_path(&state.location, number.saturating_sub(1), |_| false).1;
        let Some(removal) = self.0.get_share().and_then(|_| find_removal()) else { return Ok(()) };
        if !self.is_possible_departure(state, &removal).await? {
            return Ok(());
        }
        while let Some(mut state) = self.relocate_editor(edit).await? {
            state.removal = Some(removal.clone());
            self.persist_cache().await?;
            if self.0.get_queue()?.store_state(edit.id.editor, &mut state).await? {
                break;
            }
        }
        Ok(())
    }

    /// Returns the editor's state, or `None` if its file is in another bucket. On return, the store has its path and this
    /// handle's key, so each commit of the editor is at the stored path and under a stored key.
    async fn relocate_editor(&self, edit: &QueuedEdit) -> Result<Option<EditorState>> {
        let (queue, mut edit) = (self.0.get_queue()?, edit.clone());
        loop {
            queue.update_state(&mut edit).await?;
            if !self.0.is_assigned(&edit) {
                queue.reassignments.send_replace(());
                return Ok(None);
            }
            let moves = queue.load_moves().await?;
            let mut resolution = self.0.resolve_editor(&edit, &moves);
            if !resolution.is_exact {
                self.refresh_history().await?;
                resolution = self.0.resolve_fresh_editor(&edit, &moves);
            }
            let mut state = resolution.state;
            let (signer, is_here) = (self.0.signing_key.public_key(), state.location.share == self.0.get_share());
            if is_here && !state.signers.contains(&signer) {
                state.signers.push(signer);
            }
            let is_stored = edit.state.as_ref().is_some_and(|stored| {
                stored.location.version != UNKNOWN_VERSION
                    && (stored.anchor.is_some() || state.anchor.is_none())
                    && (&stored.location.share, &stored.location.path, &stored.signers)
                        == (&state.location.share, &state.location.path, &state.signers)
            });
            match (is_stored, is_here) {
                (true, true) => return Ok(Some(state)),
                // The folder has been attached again.
                (true, false) => continue,
                _ => {}
            }
            // Other processes then find the stored version in their cache.
            self.persist_cache().await?;
            if queue.store_state(edit.id.editor, &mut state).await? {
                if is_here {
                    return Ok(Some(state));
                }
                edit.state = Some(state);
            }
        }
    }

    async fn apply_removal(&self, edit: &QueuedEdit, mut state: EditorState) -> Result<Option<Vec<Conflict>>> {
        // Replay detects an outdated base, but not a missing one.
        if self.0.find_base(edit, &state).is_none() {
            self.refresh().await?;
            let Some(current) = self.relocate_editor(edit).await? else { return Ok(None) };
            state = current;
        }
        let path = &state.location.path;
        if state.saved_index < edit.id.index {
            match self.0.find_base(edit, &state) {
                Some(base) => return self.remove_version(path, base, Some(edit.id)).await.map(|()| Some(Vec::new())),
                // The file is gone or has other contents. An earlier edit that is still in flight must not restore it.
                None => {
                    // The cancellation replaces the editor's last commit in the edit table.
                    self.0.get_queue()?.store_state(edit.id.editor, &mut state.clone()).await?;
                    self.cancel_edit(edit.id).await?
                }
            }
        }
        // Such an edit may have been saved just before the cancellation.
        if let Some(base) = self.0.find_earlier_edit(edit, path) {
            self.remove_version(path, base, None).await?;
        }
        Ok(Some(Vec::new()))
    }

    async fn remove_version(&self, path: &VaultPath, base: u64, id: Option<EditId>) -> Result<()> {
        let changes = vec![(Change::Remove { path: path.clone(), base }, None)];
        let options = CommitOptions { id, ..CommitOptions::default() };
        let version = self.commit_edit(Vec::new(), changes, options).await?.outcomes.remove(0).into_result()?;
        // The base was outdated, possibly by this editor, so the caller repeats the attempt.
        version.ok_or(FileError::ConcurrentCollection)?;
        self.store_snapshot_if_due().await;
        Ok(())
    }
}

fn into_change_stream<T: Send + Sync>(receiver: watch::Receiver<T>) -> impl Stream<Item = ()> + Send {
    let wait_for_change =
        |mut receiver: watch::Receiver<_>| async move { receiver.changed().await.ok().map(|()| ((), receiver)) };
    stream::unfold(receiver, wait_for_change)
}
