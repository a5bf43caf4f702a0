//! Two-way synchronization. A pass stores the local changes, lets replay settle any conflicts, and then makes the
//! directory equal to the vault, except for files that have changed again.

use std::path::{Path, PathBuf};

use bucketlog_files::internal::{IoContext, Result};
use bucketlog_files::{Conflict, FileError, VaultPath};

use super::pass::{Pass, Trees};
use super::plan::Plan;
use super::push::SpaceCheck;
use super::{Command, MAX_PASS_COUNT, Transfer};
use crate::local::{LocalCopy, PathMapping, Selection, is_ignore_file_name, read_clock};
use crate::{Skipped, Vault};

/// A file that was modified this recently counts as open in an editor that saves it again.
const AUTOSAVE_INTERVAL_SECONDS: u64 = 3;

/// What one [`Vault::sync_directory`] changed.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SyncReport {
    /// Paths that were created or changed in the vault.
    pub uploaded: Vec<VaultPath>,
    /// Paths that were removed from the vault. Their history stays.
    pub removed_remotely: Vec<VaultPath>,
    /// Paths that were created or changed in the directory.
    pub downloaded: Vec<VaultPath>,
    /// Paths that were removed from the directory.
    pub removed_locally: Vec<VaultPath>,
    /// Paths that both sides had changed.
    pub conflicts: Vec<Conflict>,
    /// The replaced and removed files that were moved to `.bucketlog-kept`, because the vault cannot restore them.
    pub kept: Vec<LocalCopy>,
    /// Local paths that were left as they are on both sides.
    pub skipped: Vec<Skipped>,
}

/// Repeated synchronizations of one directory.
pub struct SyncSession {
    vault: Vault,
    directory: PathBuf,
    remote: VaultPath,
    is_continuous: bool,
    space: SpaceCheck,
}

impl Vault {
    /// Exchanges the changes between `directory` and the vault's directory `remote` since their last synchronization.
    ///
    /// Concurrent edits keep both versions, and an edit wins over a removal. A replaced `directory` is filled again
    /// and removes nothing. If a transfer fails, it finishes the others and returns the first error. It needs
    /// [`bucketlog_files::VaultOptions::state_directory`].
    pub async fn sync_directory(&self, directory: &Path, remote: &VaultPath) -> Result<SyncReport> {
        SyncSession::new(self, directory, remote, false).run_sync().await?.into_result()
    }
}

impl SyncSession {
    /// If `is_continuous`, the caller repeats [`Self::run_sync`] every few seconds. A file that lost a conflict then
    /// keeps its contents while an editor is saving it, so that the editor's saves share one conflict copy.
    pub fn new(vault: &Vault, directory: &Path, remote: &VaultPath, is_continuous: bool) -> Self {
        let (vault, directory, remote) = (vault.clone(), directory.into(), remote.clone());
        Self { vault, directory, remote, is_continuous, space: SpaceCheck::default() }
    }

    /// Takes over what `previous` has learned about the bucket's free space.
    pub(crate) fn continue_session(&mut self, previous: Self) {
        self.space = previous.space;
    }

    /// Runs [`Vault::sync_directory`], and also returns the report if some paths failed.
    pub async fn run_sync(&mut self) -> Result<Transfer<SyncReport>> {
        if self.vault.0.options.state_directory.is_none() {
            return Err(FileError::InvalidInput("sync needs a state_directory".into()));
        }
        let (mut transfer, mut needs_next_pass) = self.run_pass(SyncReport::default()).await?;
        for _ in 1..MAX_PASS_COUNT {
            if needs_next_pass {
                (transfer, needs_next_pass) = self.run_pass(transfer.report).await?;
            }
        }
        let SyncReport { uploaded, removed_remotely, downloaded, removed_locally, .. } = &mut transfer.report;
        for paths in [uploaded, removed_remotely, downloaded, removed_locally] {
            paths.retain(|path| *path != self.remote);
            paths.sort();
            paths.dedup();
        }
        Ok(transfer)
    }

    /// Adds to `report`. Also returns [`Trees::needs_next_pass`].
    async fn run_pass(&mut self, report: SyncReport) -> Result<(Transfer<SyncReport>, bool)> {
        let Self { vault, directory, remote, .. } = &*self;
        vault.refresh().await?;
        let is_new = !directory.try_exists().with_path(directory)?;
        let root = vault.0.state.read().catalog.get_current(remote).map(|(_, node)| node.clone());
        let mode = root.as_ref().filter(|node| node.is_directory()).map(|node| node.mode);
        let mapping = PathMapping::create_root(directory, remote, mode)?;
        if root.is_some_and(|node| !node.is_directory()) {
            let message = format!("{remote} is not a directory in the bucket; choose another name");
            return Err(FileError::InvalidInput(message));
        }
        let selection = Selection::Unignored { includes_editor_rules: true };
        let state = Pass::open_state(vault, Command::Sync, &mapping, true, None).await?;
        let pass = Pass::start(vault, Command::Sync, mapping, state, selection, None).await?;
        pass.run_step(move |trees, _| {
            trees.report = SyncReport { skipped: std::mem::take(&mut trees.report.skipped), ..report };
            trees.check_root().map(|()| trees.reset_new_directory(is_new))
        })
        .await?;
        let log_size = vault.0.state.read().log_size;
        pass.prepare_trees().await?;
        pass.trees.lock().state.tree.raise_first_unsynced_version(log_size);
        let (mut plan, _) = pass.push_changes(&mut self.space).await?;
        if self.is_continuous {
            pass.trees.lock().postpone_downloads(&mut plan);
        }
        let mut plan = pass
            .run_step(|trees, shared| {
                if trees.has_outdated_rules(&shared.state.read().catalog) {
                    trees.needs_next_pass = true;
                    return Plan::default();
                }
                trees.keep_used_ignore_files(&mut plan);
                plan
            })
            .await;
        let skipped = std::mem::take(&mut plan.skipped);
        pass.pull_changes(plan).await?;
        pass.transfer_root_attributes().await;
        pass.run_step(|trees, _| {
            let (report, error) = trees.finish(skipped)?;
            // The replaced rules may have ignored more.
            let mut changed_paths = report.downloaded.iter().chain(&report.removed_locally);
            trees.needs_next_pass |= changed_paths.any(|path| is_ignore_file_name(path.name()));
            Ok((Transfer { report, error }, trees.needs_next_pass))
        })
        .await
    }
}

impl Trees {
    /// Where the file system gives no unique ID, the state may be that of another directory with the same path.
    fn reset_new_directory(&mut self, is_new: bool) {
        let (root, synced) = (&self.local.mapping.remote, &mut self.state.tree);
        if is_new && self.local.items.len() == 1 {
            synced.clear_tree(root);
            synced.lower_first_unsynced_version(root, 0);
        }
    }

    fn postpone_downloads(&self, plan: &mut Plan) {
        let now = read_clock();
        let get_age = |path: &VaultPath| now.seconds.abs_diff(self.local.items[path].node.modified.seconds);
        plan.downloads
            .retain(|download| !download.follows_conflict || get_age(&download.item.path) > AUTOSAVE_INTERVAL_SECONDS);
    }
}
