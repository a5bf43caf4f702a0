//! Restores files and trees.

use std::path::Path;

use bucketlog_files::internal::{IoContext, Result};
use bucketlog_files::{Conflict, FileError, VaultPath};

use super::attached::list_attached_paths;
use super::bases::{find_content_version, has_content};
use super::pass::{Pass, Trees};
use super::plan::plan_restore;
use super::synced::{Base, Intent, PathState};
use super::{Command, MAX_PASS_COUNT, Transfer};
use crate::local::{LocalCopy, LocalItem, PathMapping, Selection};
use crate::vault::Shared;
use crate::{Skipped, Vault};

/// What [`Vault::get_tree`] restored.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct GetReport {
    /// Regular files and symbolic links that now equal the vault's.
    pub file_count: usize,
    /// Their total length.
    pub byte_count: u64,
    /// The local edits that were renamed to conflict copies.
    pub copies: Vec<LocalCopy>,
    /// The replaced files that were moved to `.bucketlog-kept`, because their versions were deleted from the vault.
    pub kept: Vec<LocalCopy>,
    /// Paths that were not restored.
    pub skipped: Vec<Skipped>,
}

impl Vault {
    /// Restores the file or tree `remote` as `local`, as of the version number `version` or now.
    ///
    /// A symbolic link `local` is followed only if the path ends with `/`.
    ///
    /// A file goes into `local` if that is a directory. Files of the same names are replaced, or renamed if the vault
    /// lacks their contents, and other local files stay. Nothing is written outside `local`, except its missing
    /// ancestors, and a temporary directory and a renamed copy beside a single file. If a path fails, it restores the
    /// others and returns the first error.
    pub async fn get_tree(&self, remote: &VaultPath, local: &Path, version: Option<u64>) -> Result<GetReport> {
        self.run_get(remote, local, version).await?.into_result()
    }

    /// Runs [`Self::get_tree`], and also returns the report if some paths failed.
    pub async fn run_get(&self, remote: &VaultPath, local: &Path, version: Option<u64>) -> Result<Transfer<GetReport>> {
        let mut earlier = GetReport::default();
        for _ in 1..MAX_PASS_COUNT {
            match self.run_get_pass(remote, local, version, earlier).await? {
                (transfer, true) => earlier = transfer.report,
                (transfer, false) => return Ok(transfer),
            }
        }
        Ok(self.run_get_pass(remote, local, version, earlier).await?.0)
    }

    /// `earlier` is the previous pass's report. Also returns [`Trees::needs_next_pass`].
    async fn run_get_pass(
        &self,
        remote: &VaultPath,
        local: &Path,
        version: Option<u64>,
        earlier: GetReport,
    ) -> Result<(Transfer<GetReport>, bool)> {
        if version.is_some() {
            self.refresh_history().await?
        } else {
            self.refresh().await?
        };
        let items = self.0.list_replayed_tree(remote, version)?;
        let is_directory = remote.is_root() || items[0].node.is_directory();
        // An earlier `get` may have restored `local` as a link, whose target the vault's writers chose. With a trailing
        // slash, `local` names the target.
        let (is_new, is_link) = (!local.exists(), local.is_symlink());
        if is_link && is_directory {
            return Err(create_link_error(local));
        }
        let mode = items.first().filter(|item| item.path == *remote).map(|item| item.node.mode);
        let mapping = if is_directory {
            PathMapping::create_root(local, remote, mode)?
        } else {
            map_file(remote, local, is_link)?
        };
        let command = if version.is_some() { Command::GetVersion } else { Command::Get };
        let state = Pass::open_state(self, command, &mapping, is_directory, version).await?;
        // The bases may be later than the first list.
        let mut items = self.0.list_replayed_tree(remote, version)?;
        let selection = Selection::Paths(items.iter().map(|item| item.path.clone()).collect());
        let pass = Pass::start(self, command, mapping, state, selection, version).await?;
        let attached_paths = list_attached_paths(&self.0.state.read().catalog, remote, version);
        items.retain(|item| !attached_paths.iter().any(|path| item.path.is_within(path)));
        pass.prepare_trees().await?;
        let mut plan = pass
            .run_step(|trees, shared| {
                plan_restore(&shared.state.read().catalog, &trees.local, &trees.state.tree, items)
            })
            .await;
        // `local` may be a link such as `/dev/stdout`.
        if is_link && plan.downloads.iter().any(|download| download.keeps_copy) {
            return Err(create_link_error(local));
        }
        if is_directory {
            pass.trees.lock().check_root()?;
        }
        // Some file systems store no sticky bit.
        if let Some((item, mode)) = plan.local_attributes.last_mut().filter(|_| is_new) {
            *mode = item.node.mode;
        }
        pass.pull_changes(plan).await?;
        pass.transfer_root_attributes().await;
        if let Some(version) = version {
            pass.run_step(Trees::mark_restored_bases).await;
            pass.run_step(Trees::unmark_current_versions).await;
            let paths = self.0.state.read().catalog.list_incomplete_directories(remote, version);
            for path in paths {
                pass.trees.lock().fail_attributes(&path, FileError::ContentDeleted { path: path.clone(), version });
            }
        } else {
            pass.run_step(Trees::cancel_restores).await;
        }
        pass.run_step(|trees, _| Ok((trees.finish_get(earlier)?, trees.needs_next_pass))).await
    }
}

fn create_link_error(local: &Path) -> FileError {
    let advice =
        if local.is_dir() { "append `/` to restore into its target" } else { "name its target, or `-` for stdout" };
    FileError::InvalidInput(format!("{} is a symbolic link; {advice}", local.display()))
}

/// Returns the mapping of the file `remote`, after creating the ancestors of its local path.
fn map_file(remote: &VaultPath, local: &Path, is_link: bool) -> Result<PathMapping> {
    let absolute = std::path::absolute(local).with_path(local)?;
    let is_directory = local.is_dir() && !is_link || local.as_os_str().as_encoded_bytes().ends_with(b"/");
    let (parent, name) =
        absolute.parent().zip(absolute.file_name()).filter(|_| !is_directory).unwrap_or((&absolute, remote.name()));
    let mut mapping = PathMapping::create_directory(parent, remote)?;
    mapping.local.push(name);
    Ok(mapping)
}

impl Trees {
    /// An old version that `get --version` has restored is an edit, also if it equals the base.
    fn mark_restored_bases(&mut self, shared: &Shared) {
        let (remote, synced) = (&shared.state.read().catalog, &mut self.state.tree);
        for path in &self.report.downloaded {
            // The base of the state's directory identifies it.
            let is_state_directory =
                |item: &LocalItem| item.node.is_directory() && *path == self.state.root.mapping.remote;
            let Some(item) = self.local.items.get(path).filter(|item| !is_state_directory(item)) else { continue };
            if synced.get_base(path).is_none_or(|base| has_content(item, base))
                && remote.get_current(path).is_none_or(|(_, node)| node.content != item.node.content)
            {
                synced.set_base(path, None);
                synced.set_intent(path, Some(Intent::RestoredVersion(item.node.content.compute_id())));
            }
        }
    }

    /// A file that `get --version` has only brought up to date is no edit. A directory without bases gets none, so that
    /// its first `sync` still takes it for a copy.
    fn unmark_current_versions(&mut self, shared: &Shared) {
        let (remote, synced) = (&shared.state.read().catalog, &mut self.state.tree);
        for (path, item) in &self.local.items {
            let Some((current, node)) = remote.get_current(path) else { continue };
            if node.content != item.node.content
                || synced.get_intent(path) != Some(&Intent::RestoredVersion(node.content.compute_id()))
            {
                continue;
            }
            synced.set_intent(path, None);
            if synced.get_first_unsynced_version(path) > 0 {
                let content_version = find_content_version(remote, synced, path, current.number);
                let base = Base::for_copy(current.number, node.to_summary(), item);
                synced.set_base(path, Some(Base { content_version, is_downloaded: true, ..base }));
            }
        }
    }

    /// A `get` of the current versions ends an earlier `get --version`. It removes no local item, so one that the vault has
    /// removed gets the restored version as its base. `sync` then keeps a file, and does not upload it.
    fn cancel_restores(&mut self, shared: &Shared) {
        let (remote, synced) = (&shared.state.read().catalog, &mut self.state.tree);
        let to_base = |(path, state): (&VaultPath, &PathState)| {
            let Some(&Intent::RestoredVersion(content_id)) = state.intent.as_deref() else { return None };
            let summaries = remote.get_current(path).is_none().then(|| remote.list_summaries(path))?;
            let mut versions = summaries.into_iter().filter_map(|summary| Some((summary.number, summary.node?)));
            // A shared folder lacks the versions from before it was shared.
            let Some((version, node)) = versions.rfind(|(_, node)| node.content_id == content_id) else {
                return Some((path.clone(), Base::for_other_bucket(content_id)));
            };
            let content_version = find_content_version(remote, synced, path, version);
            Some((path.clone(), Base { content_version, ..Base::from_version(version, node) }))
        };
        for (path, base) in Vec::from_iter(synced.walk_tree(&self.local.mapping.remote).filter_map(to_base)) {
            synced.set_base(&path, Some(base));
            synced.set_intent(&path, Some(Intent::ConfirmRemoval));
        }
    }

    fn finish_get(&mut self, earlier: GetReport) -> Result<Transfer<GetReport>> {
        let (report, error) = self.finish(Vec::new())?;
        let nodes = report.downloaded.iter().filter_map(|path| Some(&self.local.items.get(path)?.node));
        let to_copy = |Conflict { path, copy }: &Conflict| {
            let path = self.local.mapping.to_local(path);
            LocalCopy { copy: path.with_file_name(copy.name()), path }
        };
        let report = GetReport {
            file_count: nodes.clone().filter(|node| !node.is_directory()).count(),
            byte_count: nodes.map(|node| node.size()).sum(),
            kept: [earlier.kept, report.kept].concat(),
            copies: earlier.copies.into_iter().chain(report.conflicts.iter().map(to_copy)).collect(),
            skipped: report.skipped,
        };
        Ok(Transfer { report, error })
    }
}
