//! Executes the remote part of a plan.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bucketlog_client::{Error, Refusal};
use bucketlog_files::internal::{
    Change, Commit, CommitOptions, MAX_ATTEMPTS, MAX_RECORD_CHANGES, Outcome, Result, Upload, add_pack_overhead,
    fetch_free_bytes,
};
use bucketlog_files::{Conflict, Content, FileError, Node, NodeSummary, VaultPath};
use bucketlog_proof::random::generate_u64;
use bucketlog_vault_core::catalog::Catalog;
use bucketlog_vault_core::envelope::PACK_BYTES;
use bucketlog_vault_core::record::{EditId, Operation};
use tokio_util::task::AbortOnDropHandle;

use super::Command;
use super::bases::{find_copy_removal, resolve_intents};
use super::pass::{Pass, Trees};
use super::plan::{Plan, PlannedUpload};
use super::read::ReadMode;
use super::renames::may_rename_directory;
use super::synced::{Base, Intent, Update};
use crate::local::{Fingerprint, has_identity, is_alias};
use crate::vault::Shared;
use crate::{SkipReason, Vault};

/// Up to this total length, several files are uploaded without asking for the free space.
const MAX_UNCHECKED_BYTES: u64 = 64 << 10;
/// A bound on what a small file adds to the records, besides its path.
const FILE_RECORD_BYTES: u64 = 160;

/// What is known in advance about whether files fit in the bucket.
#[derive(Default)]
pub(super) struct SpaceCheck {
    /// The compressed lengths of the files that did not fit, so that a later pass does not measure them again.
    measured_lengths: BTreeMap<Fingerprint, u64>,
    free_bytes: Option<AbortOnDropHandle<u64>>,
}

impl SpaceCheck {
    /// For an upload of `byte_count` bytes. The connection to the ledger then opens beside that to the providers.
    pub fn prefetch(vault: &Vault, byte_count: u64) -> Self {
        let spawn_fetch = || AbortOnDropHandle::new(tokio::spawn(fetch_free_bytes(vault.0.files.clone())));
        Self { free_bytes: (byte_count > PACK_BYTES as u64).then(spawn_fetch), ..Self::default() }
    }

    async fn fetch_free_bytes(&mut self, vault: &Vault) -> u64 {
        match self.free_bytes.take() {
            Some(task) => task.await.unwrap_or(u64::MAX),
            None => fetch_free_bytes(vault.0.files.clone()).await,
        }
    }
}

#[derive(Default)]
pub(super) struct PushSummary {
    /// The number of the last new version.
    pub version: Option<u64>,
    pub uploaded_bytes: u64,
    /// [`Plan::unseen_count`] before the changes.
    pub unseen_count: usize,
}

impl Pass {
    /// Decides the commits of interrupted passes, so that the plan reflects them and none is saved after this pass.
    pub async fn cancel_pending_commits(&self) -> Result<()> {
        let (root, ids) = {
            let Trees { command, state, local, .. } = &*self.trees.lock();
            if !matches!(command, Command::Put | Command::Sync) || local.is_complete() {
                return Ok(());
            }
            (state.tree.compared_root.clone(), state.tree.list_pending_commits(&state.tree.compared_root))
        };
        for id in ids {
            match self.vault.cancel_edit(id).await {
                Ok(()) => self.trees.lock().state.tree.add_update(Update::PendingCommit(id, None)),
                // The pass can still download.
                Err(error) if error.is_refusal() => {
                    let mut trees = self.trees.lock();
                    // The providers also refuse the commit, for as long as this key may not write.
                    if !matches!(error, FileError::Client(Error::Refused { refusal: Refusal::Unauthorized, .. })) {
                        trees.fail_attributes(&root, error.clone());
                    }
                    trees.cancellation_refusal = Some(error);
                    break;
                }
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    /// Stores the local changes. Returns the plan of what remains afterwards.
    pub async fn push_changes(&self, space: &mut SpaceCheck) -> Result<(Plan, PushSummary)> {
        let mut plan = self.plan_changes().await;
        let mut summary = PushSummary { unseen_count: plan.unseen_count, ..PushSummary::default() };
        // New intents would replace those of the commit that may still be saved.
        let refusal = self.trees.lock().cancellation_refusal.clone();
        if let Some(error) = refusal {
            self.trees.lock().fail_remote_changes(plan, &error);
            return Ok((self.plan_changes().await, summary));
        }
        let undone_removals = self.vault.0.get_share_id().map(|_| self.trees.lock().list_undone_removals(&plan));
        if let Some(paths) = undone_removals.filter(|paths| !paths.is_empty()) {
            Box::pin(self.vault.mark_substitutions(&paths)).await?;
            plan = self.plan_changes().await;
        }
        for attempt in 1..=MAX_ATTEMPTS {
            if plan.uploads.is_empty() && plan.remote_changes.is_empty() && plan.repairs.is_empty() {
                break;
            }
            let paths = plan.uploads.iter().map(|upload| &upload.path).chain(&plan.repairs).rev().cloned().collect();
            let sizes = self.trees.lock().list_upload_sizes(&plan);
            let Upload { operations, byte_count, refusal, .. } = self.upload_files(paths, space).await?;
            self.skip_superseded_uploads(&plan).await?;
            plan = self.run_step(|trees, _| trees.skip_outdated_removals(plan)).await;
            {
                let (mut trees, catalog) = (self.trees.lock(), &self.vault.0.state.read().catalog);
                let mut failed_uploads = trees.select_failed_uploads(catalog, sizes, &operations, refusal.is_some());
                if let Some(error) = refusal.as_ref().filter(|_| !failed_uploads.is_empty()) {
                    trees.record_error(FileError::clone(error));
                }
                let mut filter = self.vault.0.scope.removal_filter.as_ref().map(|filter| filter.lock());
                failed_uploads.extend(filter.iter().flat_map(|filter| filter.failed_uploads.clone()));
                trees.postpone_removals(catalog, &mut plan, &failed_uploads);
                filter.iter_mut().for_each(|filter| trees.apply_removal_filter(catalog, &mut plan, filter));
            }
            summary.uploaded_bytes += byte_count;
            let repairs = std::mem::take(&mut plan.repairs);
            let (changes, commit) = self.commit_plan(operations, plan, refusal.is_none()).await?;
            let get_version =
                |outcome: &Outcome| if let Outcome::Applied { version } = outcome { Some(*version) } else { None };
            summary.version = commit.outcomes.iter().filter_map(get_version).max().or(summary.version);
            // Without a refusal, contents are missing because another device has just collected them.
            let lacks_content = commit.outcomes.iter().any(|outcome| matches!(outcome, Outcome::ContentMissing));
            let is_repeated = lacks_content && refusal.is_none() && attempt < MAX_ATTEMPTS;
            let copy_removals = self
                .run_step(move |trees, shared| {
                    let copy_removals = trees.list_superseded_copies(shared, &commit);
                    trees.apply_outcomes(shared, changes, commit, &refusal, is_repeated);
                    trees.fail_refused_repairs(shared, &repairs, &refusal);
                    copy_removals
                })
                .await;
            self.vault.commit_changes(Vec::new(), copy_removals, CommitOptions::default()).await?;
            plan = self.plan_changes().await;
            if !is_repeated {
                break;
            }
        }
        if summary.version.is_some() {
            // The log may have been empty. After an error, the next pass records it.
            self.vault.record_lineage().await.ok();
        }
        // Other devices' changes during the commit can leave more to store.
        if let Some(filter) = self.vault.0.scope.removal_filter.as_ref().map(|filter| filter.lock()) {
            plan.remote_changes.retain(|change| !filter.postponed_files.contains_key(change.path()));
        }
        let mut trees = self.trees.lock();
        trees.needs_next_pass |= trees.error.is_none() && !(plan.uploads.is_empty() && plan.remote_changes.is_empty());
        Ok((plan, summary))
    }

    /// Skips each upload whose item has changed since the scan, if its path has been removed since, or another command
    /// of this device has stored it.
    async fn skip_superseded_uploads(&self, plan: &Plan) -> Result<()> {
        let mut paths: Vec<_> = plan.uploads.iter().map(|upload| upload.path.clone()).collect();
        let select_changed_paths = |trees: &mut Trees, _: &Shared| {
            paths.retain(|path| trees.has_changed_since_scan(path));
            paths
        };
        let paths = self.run_step(select_changed_paths).await;
        self.vault.update_catalog().await?;
        let scan_log_size = self.trees.lock().scan_log_size;
        if paths.is_empty() || self.vault.0.state.read().log_size == scan_log_size {
            return Ok(());
        }
        self.load_history().await?;
        let (mut trees, remote) = (self.trees.lock(), &self.vault.0.state.read().catalog);
        for path in paths {
            if remote.list_summaries(&path).last().is_some_and(|last| last.number >= scan_log_size)
                && remote.get_current(&path).is_none_or(|(current, _)| current.device == self.vault.0.device)
            {
                trees.local.skip_path(path, SkipReason::Changing);
            }
        }
        Ok(())
    }

    /// Appends the `index` of an upload and the changes of `plan`. Their commit is pending until its outcome is known.
    async fn commit_plan(
        &self,
        mut index: Vec<Operation>,
        plan: Plan,
        is_atomic: bool,
    ) -> Result<(Vec<Change>, Commit)> {
        if may_rename_directory(&self.vault.0.state.read().catalog, &plan) {
            self.load_history().await?;
        }
        let list_changes = |trees: &mut Trees, shared: &Shared| {
            let changes = trees.set_intents(shared, plan);
            let edits = Vec::from_iter(changes.iter().map(|change| trees.create_substitution_id(shared, change)));
            (trees.list_renames(shared, &changes), changes, edits)
        };
        let (renames, changes, edits) = self.run_step(list_changes).await;
        index.extend(renames);
        let root = self.trees.lock().state.tree.compared_root.clone();
        let mut id = self.vault.lock_next_edit(&root).await;
        let options = CommitOptions { id: Some(*id), is_atomic, ..CommitOptions::default() };
        id.index += (changes.len().saturating_sub(1) / MAX_RECORD_CHANGES) as u64;
        // A new time is no edit, and any later version outdates it.
        let is_edit = |change: &Change| match change {
            Change::SetAttributes { path, mode, .. } => {
                self.vault.0.state.read().catalog.get_current(path).is_none_or(|(_, node)| node.mode != *mode)
            }
            _ => true,
        };
        let update = Update::PendingCommit(*id, changes.iter().any(is_edit).then_some(root));
        self.run_step(|trees, _| {
            trees.state.tree.add_update(update);
            trees.state.save()
        })
        .await?;
        let commit =
            self.vault.commit_changes_with_edits(index, changes.iter().cloned().zip(edits).collect(), options).await?;
        self.trees.lock().state.tree.add_update(Update::PendingCommit(*id, None));
        Ok((changes, commit))
    }

    /// Uploads the chunks that the vault lacks, of small files first. A file that exceeds the free space is not begun,
    /// because its packs would fill the bucket, or leave no room for the record of the others.
    async fn upload_files(&self, paths: Vec<VaultPath>, space: &mut SpaceCheck) -> Result<Upload<u64>> {
        let mut files = self.run_step(|trees, shared| trees.list_files_to_upload(shared, paths)).await;
        let total_bytes: u64 = files.iter().map(|(path, fingerprint)| add_overhead(path, fingerprint.size)).sum();
        let max_unchecked_bytes =
            if files.len() == 1 { add_overhead(&files[0].0, PACK_BYTES as u64) } else { MAX_UNCHECKED_BYTES };
        let list_paths = |files: &[(VaultPath, Fingerprint)]| files.iter().map(|(path, _)| path.clone()).collect();
        if total_bytes <= max_unchecked_bytes || total_bytes <= space.fetch_free_bytes(&self.vault).await {
            return self.read_files(list_paths(&files), ReadMode::Upload).await;
        }
        files.sort_by_key(|(_, fingerprint)| fingerprint.size);
        let mut lengths = std::mem::take(&mut space.measured_lengths);
        let unmeasured: Vec<_> = files.iter().filter(|file| !lengths.contains_key(&file.1)).cloned().collect();
        let outputs = self.read_files(list_paths(&unmeasured), ReadMode::Measure).await?.outputs;
        lengths.extend(unmeasured.iter().map(|file| file.1).zip(outputs));
        let (mut free_bytes, mut fitting_paths) = (space.fetch_free_bytes(&self.vault).await, Vec::new());
        for (path, fingerprint) in files {
            let (mut trees, needed_bytes) = (self.trees.lock(), add_overhead(&path, lengths[&fingerprint]));
            match free_bytes.checked_sub(needed_bytes) {
                _ if !trees.local.items.contains_key(&path) => {}
                Some(remaining_bytes) => {
                    free_bytes = remaining_bytes;
                    fitting_paths.push(path);
                }
                None => {
                    space.measured_lengths.insert(fingerprint, lengths[&fingerprint]);
                    trees.fail_path(&path, FileError::ExceedsFreeSpace { needed_bytes, free_bytes });
                }
            }
        }
        self.read_files(fitting_paths, ReadMode::Upload).await
    }
}

/// Adds a bound on the metadata of a file with `byte_count` bytes.
fn add_overhead(path: &VaultPath, byte_count: u64) -> u64 {
    add_pack_overhead(byte_count) + FILE_RECORD_BYTES + path.as_bytes().len() as u64
}

impl Trees {
    /// Lists the files that the user has removed or moved locally, and that `plan` downloads again because of a remote edit.
    fn list_undone_removals(&self, plan: &Plan) -> Vec<VaultPath> {
        let is_removed = |path: &&VaultPath| {
            !self.local.items.contains_key(*path)
                && self.state.tree.get_base(path).is_some_and(|base| !base.is_inferred)
        };
        plan.downloads.iter().map(|download| &download.item.path).filter(is_removed).cloned().collect()
    }

    /// Lists the files among `paths` that have a missing chunk. Those of several chunks come last, by size.
    fn list_files_to_upload(&self, shared: &Shared, paths: Vec<VaultPath>) -> Vec<(VaultPath, Fingerprint)> {
        let catalog = &shared.state.read().catalog;
        let to_file = |path: VaultPath| {
            let item = self.local.items.get(&path).filter(|item| !catalog.can_reuse_content(&item.node))?;
            Some((path, item.fingerprint))
        };
        let mut files: Vec<_> = paths.into_iter().filter_map(to_file).collect();
        files.sort_by_key(|(_, fingerprint)| fingerprint.size.max(PACK_BYTES as u64));
        files
    }

    /// Skips each removed tree that exists again. The put state has no lock, so another `put` may have confirmed that
    /// tree, which takes no new version.
    fn skip_outdated_removals(&mut self, mut plan: Plan) -> Plan {
        let has_returned = |path: &&VaultPath| {
            let (parent, local_path) = (path.parent().unwrap_or_default(), self.local.mapping.to_local(path));
            self.local.items.get(&parent).is_some_and(|item| item.node.is_directory())
                && local_path.symlink_metadata().is_ok()
                && !is_alias(&local_path).unwrap_or(false)
        };
        let is_removal = |change: &&Change| self.state.is_put_state() && matches!(change, Change::Remove { .. });
        let roots: BTreeSet<_> =
            plan.remote_changes.iter().filter(is_removal).map(Change::path).filter(has_returned).cloned().collect();
        plan.remote_changes.retain(|change| !change.path().list_ancestors().any(|path| roots.contains(&path)));
        roots.into_iter().for_each(|root| self.local.skip_path(root, SkipReason::Changing));
        plan
    }

    fn has_changed_since_scan(&self, path: &VaultPath) -> bool {
        let Some(item) = self.local.items.get(path) else { return false };
        !self.local.mapping.to_local(path).symlink_metadata().is_ok_and(|metadata| match item.node.is_directory() {
            true => metadata.is_dir(),
            false => Fingerprint::new(&metadata) == item.fingerprint,
        })
    }

    /// Returns the changes of `plan` in the order of their record, without those of files that were skipped since.
    fn set_intents(&mut self, shared: &Shared, plan: Plan) -> Vec<Change> {
        let (log_size, synced) = (shared.state.read().log_size, &mut self.state.tree);
        let (mut changes, mut writes) = (plan.remote_changes, Vec::new());
        for change in &changes {
            match *change {
                Change::Remove { ref path, base } => {
                    synced.set_intent(path, Some(Intent::RemoveRemote { version: base }))
                }
                Change::SetAttributes { ref path, mode, modified, .. } => {
                    let Some(item) = self.local.items.get(path) else { continue };
                    let node = NodeSummary { mode, modified, ..item.node.to_summary() };
                    synced.set_intent(path, Some(Intent::Upload { base: Base::for_copy(log_size, node, item), node }));
                }
                Change::Write { .. } => {}
            }
        }
        for PlannedUpload { path, base, mode, base_mode } in plan.uploads.into_iter().rev() {
            let Some(item) = self.local.items.get(&path) else { continue };
            let node = Node { mode, ..item.node.clone() };
            let new_base = Base { remote_mode: base_mode, ..Base::new(log_size, node.to_summary(), item) };
            synced.set_intent(&path, Some(Intent::Upload { base: new_base, node: node.to_summary() }));
            writes.push(Change::Write { path, base, node });
        }
        changes.extend(writes);
        changes
    }

    /// Returns an edit ID if `change` writes another local file than that of its base, which may then have moved anywhere. It
    /// keeps the edits of that file's open documents from the members of a shared folder.
    fn create_substitution_id(&self, shared: &Shared, change: &Change) -> Option<EditId> {
        let Change::Write { path, base: remote_base, .. } = change else { return None };
        let is_same_file = match self.state.tree.get_base(path) {
            Some(base) if base.content_id == Content::Directory.compute_id() => return None,
            Some(base) => {
                base.local_identity.is_some_and(|identity| has_identity(&self.local.mapping.to_local(path), identity))
            }
            // The files of a replaced directory have no bases, and conflict with the remote ones.
            None => {
                shared.state.read().catalog.get_current(path).filter(|(_, node)| !node.is_directory())?;
                remote_base.is_some()
            }
        };
        // With an edit ID, replay could remove another path's conflict copy. Editors distrust each write of such a path.
        (!is_same_file && !path.has_ambiguous_conflict_paths()).then(|| EditId::for_substitution(generate_u64()))
    }

    /// Lists the removals of the conflict copies that hold the bases of the edits in `commit`. Without them, two
    /// editors that save one file alternately would leave a copy per save.
    fn list_superseded_copies(&self, shared: &Shared, commit: &Commit) -> Vec<Change> {
        let remote = &shared.state.read().catalog;
        let to_removal = |Conflict { path, copy }: &Conflict| {
            // A file that lost its name to a directory is renamed locally next, and then stored under that name.
            if self.command == Command::Sync && remote.is_directory(path) {
                let (current, node) = remote.get_current(copy)?;
                if self.local.items.get(path)?.node.content == node.content {
                    return Some(Change::Remove { path: copy.clone(), base: current.number });
                }
            }
            find_copy_removal(remote, path, self.state.tree.get_base(path)?)
        };
        commit.conflicts.iter().filter_map(to_removal).collect()
    }

    fn apply_outcomes(
        &mut self,
        shared: &Shared,
        changes: Vec<Change>,
        commit: Commit,
        refusal: &Option<Arc<FileError>>,
        is_repeated: bool,
    ) {
        self.resolve_intents(&shared.state.read().catalog);
        self.report.conflicts.extend(commit.conflicts);
        for (change, outcome) in changes.into_iter().zip(commit.outcomes) {
            let is_attribute_change = matches!(change, Change::SetAttributes { .. });
            let (path, applied_paths) = match change {
                Change::Remove { path, .. } => (path, &mut self.report.removed_remotely),
                Change::Write { path, .. } | Change::SetAttributes { path, .. } => (path, &mut self.report.uploaded),
            };
            match (&outcome, refusal) {
                (Outcome::Applied { .. }, _) => applied_paths.push(path),
                (Outcome::Failed(error), _) if is_attribute_change => {
                    self.fail_attributes(&path, FileError::clone(error))
                }
                (Outcome::Failed(error), _) | (Outcome::ContentMissing, Some(error)) => {
                    self.fail_path(&path, FileError::clone(error));
                }
                (Outcome::ContentMissing, None) if !is_repeated => {
                    self.fail_path(&path, FileError::ConcurrentCollection)
                }
                (Outcome::ContentMissing | Outcome::Outdated, _) => {}
            }
        }
    }

    pub fn resolve_intents(&mut self, remote: &Catalog) {
        let uploads = resolve_intents(remote, &self.local, &mut self.state.tree);
        self.reset_implicit_directories(remote, uploads);
    }

    /// Replay gives a default mode to a parent that was removed just before a write below it. This makes the local mode
    /// count as a change, so that a private directory stays private.
    fn reset_implicit_directories(&mut self, remote: &Catalog, uploads: Vec<(VaultPath, u64)>) {
        let synced = &mut self.state.tree;
        for (path, version) in uploads {
            for parent in path.list_ancestors().skip(1) {
                let Some((_, node)) = remote.get_current(&parent).filter(|(current, _)| current.number == version)
                else {
                    break;
                };
                // An ancestor of a nested target is not scanned, but exists locally.
                if synced.get_base(&parent).is_none()
                    && (&self.state.root.mapping.remote..&self.local.mapping.remote).contains(&&parent)
                {
                    synced.set_base(&parent, Some(Base::from_version(version, node.to_summary())));
                }
                let Some(base) = synced.get_base(&parent).filter(|base| base.version < version) else { continue };
                synced.set_base(
                    &parent,
                    Some(Base { version, remote_mode: node.mode, local_mode: node.mode, ..base.clone() }),
                );
                self.needs_next_pass = true;
            }
        }
    }

    fn fail_remote_changes(&mut self, plan: Plan, error: &FileError) {
        for change in plan.remote_changes {
            match change {
                Change::SetAttributes { path, .. } => self.fail_attributes(&path, error.clone()),
                Change::Remove { path, .. } | Change::Write { path, .. } => self.fail_path(&path, error.clone()),
            }
        }
        let paths = plan.uploads.into_iter().map(|upload| upload.path).chain(plan.repairs);
        paths.for_each(|path| self.fail_path(&path, error.clone()));
    }

    fn fail_refused_repairs(&mut self, shared: &Shared, repairs: &[VaultPath], refusal: &Option<Arc<FileError>>) {
        let Some(error) = refusal else { return };
        for (path, _) in self.list_files_to_upload(shared, repairs.to_vec()) {
            self.fail_path(&path, FileError::clone(error));
        }
    }
}
