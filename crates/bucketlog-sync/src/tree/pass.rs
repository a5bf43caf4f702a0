//! Builds the local and synced trees of one pass.

use std::collections::{BTreeMap, BTreeSet};
use std::error::Error as _;
use std::path::PathBuf;
use std::sync::Arc;

use bucketlog_files::internal::{IoContext, Result};
use bucketlog_files::{ContentId, FileError, Mount, VaultPath};
use bucketlog_proof::BucketId;
use futures::FutureExt;
use itertools::{EitherOrBoth, merge_join_by};
use parking_lot::Mutex;

use super::attached::{list_attached_paths, list_former_folders};
use super::bases::{has_content, is_unknown_base};
use super::migration::{describes_log, find_other_bucket_file, find_version_1_file, migrate_state};
use super::moved::MovedStates;
use super::plan::{Plan, plan_changes};
use super::read::ReadMode;
use super::relocation::list_sources;
use super::state::SyncState;
use super::subtree::Subtrees;
use super::synced::{Intent, PathState};
use super::{Command, SyncReport};
use crate::local::{Displacer, LocalItem, LocalTree, PathMapping, Selection, StagingDirectory, UnflushedPaths};
use crate::vault::Shared;
use crate::{SkipReason, Skipped, Vault};

pub(super) struct Pass {
    pub vault: Vault,
    /// Blocking tasks share it, so a cancelled pass holds the state's lock until they have ended.
    pub trees: Arc<Mutex<Trees>>,
}

/// The local and synced trees of a pass, and its results so far.
pub(super) struct Trees {
    pub command: Command,
    pub local: LocalTree,
    /// The size of the replayed log before the scan.
    pub scan_log_size: u64,
    /// By the root of their mount.
    pub staging_directories: BTreeMap<PathBuf, StagingDirectory>,
    pub subtrees: Subtrees,
    pub displacer: Displacer,
    /// The files that the pass replaces or removes, and whose contents the vault cannot restore.
    pub unrestorable_paths: BTreeSet<VaultPath>,
    /// By the path of a download of another type, the removals that wait until it is staged. Children come first.
    pub deferred_removals: BTreeMap<VaultPath, Vec<VaultPath>>,
    /// The stored ignore files that the scan has accounted for, and the targets of their links.
    pub known_ignore_files: BTreeSet<(VaultPath, ContentId)>,
    pub state: SyncState,
    /// In a relocation, the states that this one takes over.
    pub moved_states: MovedStates,
    /// In a shared folder's first pass, those of [`list_former_folders`] that can be read, with their histories.
    pub former_folders: BTreeMap<BucketId, bucketlog_files::Vault>,
    /// The result of [`bucketlog_files::Vault::fetch_accepted_loss_size`], if a base needs it, or else 0.
    pub accepted_loss_size: u64,
    pub report: SyncReport,
    /// The first error of an upload or download.
    pub error: Option<FileError>,
    /// Set if the bucket has refused to cancel an interrupted commit.
    pub cancellation_refusal: Option<FileError>,
    /// True if a side has changed during the pass, so that another pass has work to do.
    pub needs_next_pass: bool,
}

impl Pass {
    /// Like [`Self::open_bucket_state`], after it has relocated the bases that other buckets have for `mapping`. `version` is
    /// that of [`Command::GetVersion`].
    pub async fn open_state(
        vault: &Vault,
        command: Command,
        mapping: &PathMapping,
        is_directory: bool,
        version: Option<u64>,
    ) -> Result<SyncState> {
        let (state, root) = (Self::open_bucket_state(vault, command, mapping, is_directory).await?, mapping.clone());
        let find_sources = move |shared: &Shared| (list_sources(shared, &state, &root, command, version), state);
        let (sources, state) = vault.run_blocking(find_sources).await;
        let sources = sources?;
        if sources.is_empty() {
            return Ok(state);
        }
        drop(state);
        let (failures, new_directories) = vault.relocate_bases(sources, &mapping.remote, command).await?;
        let mut state = Self::open_bucket_state(vault, command, mapping, is_directory).await?;
        (state.relocation_failures, state.new_directories) = (failures, new_directories);
        Ok(state)
    }

    /// Waits for the state of `mapping`, and brings the catalog, which must be fresh, up to the passes that have used it.
    pub async fn open_bucket_state(
        vault: &Vault,
        command: Command,
        mapping: &PathMapping,
        is_directory: bool,
    ) -> Result<SyncState> {
        vault.record_lineage().await?;
        let root = mapping.clone();
        let open_state = move |shared: &Shared| SyncState::open(&shared.tree_states, &root, is_directory, command);
        let mut state = vault.run_blocking(open_state).await?;
        state.tree.compared_root = mapping.remote.clone();
        state.start_pass(command);
        // Another process may have advanced the state while this one waited for its lock.
        vault.update_catalog().await?;
        vault.check_imported_packs().await?;
        let log_size = vault.0.state.read().log_size;
        if vault.0.find_version_1_file(&state, |_| true).is_some()
            || !state.tree.list_roots_above(&VaultPath::default(), log_size).is_empty()
        {
            state.tree.lower_first_unsynced_version(&VaultPath::default(), vault.refresh_history().await?);
        }
        Ok(state)
    }

    /// Scans `mapping.local`. `state` is from [`Self::open_state`].
    pub async fn start(
        vault: &Vault,
        command: Command,
        mapping: PathMapping,
        mut state: SyncState,
        selection: Selection,
        version: Option<u64>,
    ) -> Result<Self> {
        let attached_paths = match selection {
            Selection::All => Vec::new(),
            _ => list_attached_paths(&vault.0.state.read().catalog, &mapping.remote, version),
        };
        if let Some(path) = attached_paths.iter().find(|path| mapping.remote.is_within(path)) {
            return Err(FileError::Attached { path: path.clone() });
        }
        let scan_log_size = vault.0.state.read().log_size;
        let (rules, known_ignore_files) = match selection {
            Selection::Unignored { .. } => vault.load_ignore_rules(&state, &mapping, command).await?,
            Selection::All | Selection::Paths(_) => Default::default(),
        };
        let scan_tree = move |shared: &Shared| {
            let is_usable = |path: &PathBuf| describes_log(path, &state, &shared.state.read().catalog);
            if let Some(path) = shared.find_version_1_file(&state, is_usable) {
                let is_of_other_bucket = path.parent() != shared.options.state_directory.as_deref();
                migrate_state(&path, &mut state, &shared.state.read().catalog, is_of_other_bucket).with_path(&path)?;
                state.save()?;
                std::fs::remove_file(&path).ok();
            }
            let pending_paths = state.recover_downloads(true)?;
            let scan_directory = || {
                LocalTree::scan(
                    &mapping,
                    selection.clone(),
                    rules.clone(),
                    &attached_paths,
                    shared.options.excluded_directory.as_deref(),
                )
            };
            let local = scan_directory()?;
            state.root.check_identity()?;
            // The put state first needs its new source.
            if !state.is_put_state() {
                state.merge_nested_states(Some(shared), &local)?;
            }
            let (staging_directories, subtrees, unrestorable_paths, deferred_removals, report) = Default::default();
            let mut trees = Trees {
                command,
                local,
                scan_log_size,
                staging_directories,
                subtrees,
                displacer: Displacer::new(),
                unrestorable_paths,
                deferred_removals,
                known_ignore_files,
                state,
                moved_states: MovedStates::new(),
                former_folders: BTreeMap::new(),
                accepted_loss_size: 0,
                report,
                error: None,
                cancellation_refusal: None,
                needs_next_pass: false,
            };
            let staging_paths = trees.local.staging_paths.clone();
            if command != Command::Put {
                trees.remove_abandoned_staging(pending_paths)?;
            }
            // A staging directory has hard links to the user's files, whose removal sets their change times.
            let has_removed_staging = staging_paths.iter().any(|path| path.symlink_metadata().is_err());
            if std::mem::take(&mut trees.displacer.has_returned_file) || has_removed_staging {
                trees.local = scan_directory()?;
                trees.state.root.check_identity()?;
            }
            if matches!(selection, Selection::Unignored { .. }) {
                trees.check_missing_ignore_files(&shared.tree_states)?;
            }
            for (path, error) in std::mem::take(&mut trees.state.relocation_failures) {
                trees.fail_path(&path, error);
            }
            Ok::<_, FileError>(trees)
        };
        Ok(Self { vault: vault.clone(), trees: Arc::new(Mutex::new(vault.run_blocking(scan_tree).await?)) })
    }

    pub async fn run_step<T: Send + 'static>(&self, step: impl FnOnce(&mut Trees, &Shared) -> T + Send + 'static) -> T {
        let trees = self.trees.clone();
        self.vault.run_blocking(move |shared| step(&mut trees.lock(), shared)).await
    }

    /// Reads the local files that may equal a version, and corrects the synced tree. Planning can follow.
    pub async fn prepare_trees(&self) -> Result<()> {
        self.cancel_pending_commits().await?;
        if self.run_step(|trees, shared| trees.needs_history(shared)).await {
            self.load_history().await?;
        }
        if self.run_step(|trees, shared| trees.has_closed_unknown_base(shared)).await {
            let size = self.vault.fetch_accepted_loss_size().boxed().await?;
            self.trees.lock().accepted_loss_size = size;
        }
        let paths = self.run_step(|trees, shared| trees.list_files_to_hash(shared)).await?;
        self.read_files(paths, ReadMode::Hash).await?;
        self.load_former_folders().boxed().await;
        self.run_step(|trees, shared| trees.correct_bases(shared)).await
    }

    /// Sets [`Trees::former_folders`], if a tree that was never compared has local items.
    async fn load_former_folders(&self) {
        let ids = BTreeSet::from_iter(list_former_folders(&self.vault.0).iter().map(|former| former.share.get_id()));
        let is_needed = !ids.is_empty() && {
            let Trees { local, state, .. } = &*self.trees.lock();
            let (synced, root) = (&state.tree, &local.mapping.remote);
            let is_uncompared = !synced.list_unsynced_roots(root).is_empty()
                || synced.walk_tree(root).any(|(_, state)| state.intent.as_deref() == Some(&Intent::Compare));
            local.items.len() > 1 && !local.is_complete() && is_uncompared
        };
        let Some(namespace) = self.vault.0.scope.namespace.as_ref().filter(|_| is_needed) else { return };
        for attachment in namespace.list_attachments(&VaultPath::default()) {
            let load_history = |mount: Mount| async move { mount.vault.refresh_history().await.map(|_| mount.vault) };
            if ids.contains(&attachment.share.get_id())
                && let Ok(vault) = namespace.run_in_share(&attachment, load_history).await
            {
                self.trees.lock().former_folders.insert(attachment.share.get_id(), vault);
            }
        }
    }

    /// The catalog is fresh, so this needs no further checkpoint.
    pub async fn load_history(&self) -> Result<()> {
        let log_size = self.vault.0.state.read().log_size;
        self.vault.load_history(log_size).await.map(drop)
    }

    /// Plans `sync` or `put`, and records the paths that are equal on both sides.
    pub async fn plan_changes(&self) -> Plan {
        self.run_step(|trees, shared| {
            let remote = &shared.state.read().catalog;
            trees.skip_attached_paths(remote);
            let mut plan = plan_changes(remote, &trees.local, &trees.state.tree, trees.command);
            plan.bases.drain(..).for_each(|(path, base)| trees.state.tree.set_base(&path, base));
            plan
        })
        .await
    }
}

impl Shared {
    /// Also returns the file of another bucket, which an import may have replaced, if `is_usable` accepts it.
    fn find_version_1_file(&self, state: &SyncState, is_usable: impl FnOnce(&PathBuf) -> bool) -> Option<PathBuf> {
        let directory = self.options.state_directory.as_ref()?;
        let parent = directory.parent().filter(|_| self.options.tree_state_directory.is_some());
        find_version_1_file(directory, state).or_else(|| find_other_bucket_file(parent?, state).filter(is_usable))
    }
}

impl Trees {
    /// Leaves `path` and its descendants as they are for the rest of the pass.
    pub fn fail_path(&mut self, path: &VaultPath, error: FileError) {
        let reason = self.record_error(error);
        self.local.skip_path(path.clone(), reason);
    }

    /// Reports that the attributes of `path` were not changed. Its contents and descendants are still transferred.
    pub fn fail_attributes(&mut self, path: &VaultPath, error: FileError) {
        let reason = self.record_error(error);
        self.report.skipped.push(Skipped { path: self.local.mapping.to_local(path), reason });
    }

    pub fn record_error(&mut self, error: FileError) -> SkipReason {
        let message = match (&error, error.source()) {
            (FileError::Io { source, .. }, _) => source.to_string(),
            (_, Some(source)) => format!("{error}: {source}"),
            (_, None) => error.to_string(),
        };
        // Another device may have replaced and collected the version during its download.
        self.needs_next_pass |= matches!(error, FileError::ContentDeleted { .. });
        self.error.get_or_insert(error);
        SkipReason::Failed(message)
    }

    /// Saves the state, and returns the results. `skipped` is from the last plan.
    pub fn finish(&mut self, skipped: Vec<(VaultPath, SkipReason)>) -> Result<(SyncReport, Option<FileError>)> {
        self.state.finish_pass()?;
        self.state.remove_nested_bases(&self.report.removed_remotely)?;
        self.needs_next_pass |= self.displacer.has_returned_file && self.command == Command::Sync;
        self.report.kept.append(&mut self.displacer.kept_files);
        self.report.skipped.extend(self.local.list_skipped());
        let to_skipped = |(path, reason)| Skipped { path: self.local.mapping.to_local(&path), reason };
        self.report.skipped.extend(skipped.into_iter().rev().map(to_skipped));
        Ok((std::mem::take(&mut self.report), self.error.take()))
    }

    /// Fails if the scan could not list the root.
    pub fn check_root(&self) -> Result<()> {
        let PathMapping { local, remote } = &self.local.mapping;
        if self.local.items.contains_key(remote) {
            return Ok(());
        }
        let reason = self.local.get_skip_reason(remote).unwrap_or(&SkipReason::Changing);
        match reason.is_failure() {
            true => Err(std::io::Error::other(reason.to_string())).with_path(local),
            false => Err(FileError::InvalidInput(format!("cannot store {}: {reason}", local.display()))),
        }
    }

    /// Returns false if there is nothing to compare with old versions, as in the first download of a new device.
    fn needs_history(&self, shared: &Shared) -> bool {
        let root = &self.local.mapping.remote;
        let has_remote_tree =
            root.is_root() || self.local.is_complete() || shared.state.read().catalog.get_current(root).is_some();
        let has_local_item = self.local.items.iter().any(|(path, item)| path != root || !item.node.is_directory());
        self.state.tree.walk_tree(root).next().is_some() || has_remote_tree && has_local_item
    }

    /// Returns true if a collection has closed the record of a base that the log lacks.
    fn has_closed_unknown_base(&self, shared: &Shared) -> bool {
        let remote = &shared.state.read().catalog;
        let mut bases = self.state.tree.walk_bases(&self.local.mapping.remote);
        !self.local.is_complete()
            && bases
                .any(|(path, base)| remote.chunks.closed.contains(&base.version) && is_unknown_base(remote, path, base))
    }

    /// Applies the cached contents, and lists the other files whose paths have a history. A file at a new path is an
    /// edit whatever it contains, so only its upload reads it.
    fn list_files_to_hash(&mut self, shared: &Shared) -> Result<Vec<VaultPath>> {
        if self.command == Command::Sync {
            self.apply_cache()?;
        }
        let replica = shared.state.read();
        let has_history = |path: &VaultPath| {
            !replica.catalog.list_summaries(path).is_empty()
                || self.moved_states.contains_key(path)
                || self.state.tree.get_base(path).is_some_and(|base| {
                    base.is_moved() || base.version < replica.catalog.lost_history_size.max(self.accepted_loss_size)
                })
        };
        let needs_hash = |(path, item): &(&VaultPath, &LocalItem)| item.is_unread() && has_history(path);
        Ok(self.local.items.iter().filter(needs_hash).map(|(path, _)| path.clone()).collect())
    }

    /// Also flushes the files that this pass will add to the cache.
    fn apply_cache(&mut self) -> Result<()> {
        let Self { local: LocalTree { mapping, items, .. }, state, .. } = self;
        let mut outdated_paths = Vec::new();
        for (path, path_state) in state.tree.walk_tree(&mapping.remote) {
            let Some((fingerprint, content)) = &path_state.cache else { continue };
            match items.get_mut(path).filter(|item| item.fingerprint == *fingerprint) {
                Some(item) => item.node.content = content.clone(),
                None => outdated_paths.push(path.clone()),
            }
        }
        outdated_paths.iter().for_each(|path| state.tree.set_cache(path, None));
        let uncached = items.iter().filter(|(_, item)| item.is_cacheable && item.is_unread());
        let mut paths = UnflushedPaths::default();
        uncached.for_each(|(path, _)| paths.add_path(&mapping.to_local(path)));
        paths.flush().with_path(&mapping.local)
    }

    /// Makes the next save flush the user's changes. If a power loss reverted one after that, it would count as an edit.
    pub fn flush_changes_before_save(&mut self) {
        let (local, synced) = (&self.local, &self.state.tree);
        let get_changed_path = |pair: EitherOrBoth<(&VaultPath, &LocalItem), (&VaultPath, &PathState)>| {
            let (path, is_changed) = match pair {
                EitherOrBoth::Both((path, item), (_, PathState { base: Some(base), .. })) => {
                    (path, base.local_mode != item.node.mode || !has_content(item, base))
                }
                EitherOrBoth::Both((path, _), _) | EitherOrBoth::Left((path, _)) => (path, !path.is_root()),
                EitherOrBoth::Right((path, _)) => (path, local.is_known_absent(path, false)),
            };
            is_changed.then(|| local.mapping.to_local(path))
        };
        let pairs =
            merge_join_by(&local.items, synced.walk_tree(&local.mapping.remote), |left, right| left.0.cmp(right.0));
        let paths: Vec<PathBuf> = pairs.filter_map(get_changed_path).collect();
        paths.into_iter().for_each(|path| self.state.flush_before_save(path));
    }
}
