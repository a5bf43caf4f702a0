//! Stores files and trees.

use std::collections::BTreeSet;
use std::path::Path;

use bucketlog_files::internal::{IoContext, Result};
use bucketlog_files::{Conflict, FileError, VaultPath};
use itertools::Itertools;

use super::pass::{Pass, Trees};
use super::push::SpaceCheck;
use super::{Command, Transfer};
use crate::local::{PathMapping, Selection};
use crate::vault::Shared;
use crate::{Skipped, Vault};

/// What [`Vault::put_tree`] did.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct PutReport {
    /// Where the file or tree is stored.
    pub path: VaultPath,
    /// The number of the new versions, or `None` if nothing changed.
    pub version: Option<u64>,
    /// Regular files and symbolic links, whether changed or not.
    pub file_count: usize,
    /// Their total length.
    pub byte_count: u64,
    /// The compressed length of the chunks that the vault lacked.
    pub uploaded_bytes: u64,
    /// Paths that have a new version.
    pub changed_count: usize,
    /// Paths that were removed because the local tree lacks them. Their history stays.
    pub removed_count: usize,
    /// Paths that the local tree lacks, and that stay because it never had their current version.
    pub unseen_count: usize,
    /// Versions that the local tree never had, and that were kept under another name.
    pub conflicts: Vec<Conflict>,
    /// Local paths that were not stored.
    pub skipped: Vec<Skipped>,
}

impl Vault {
    /// Stores the changes of the file or tree `local` in `remote`. A file goes into `remote` if that is a directory.
    ///
    /// Nothing is visible until the contents are saved. After an interruption, a new call reuses the saved chunks. If
    /// an upload is refused, it stores the other paths and returns the first error.
    pub async fn put_tree(&self, local: &Path, remote: &VaultPath) -> Result<PutReport> {
        self.run_put(local, remote).await?.into_result()
    }

    /// Runs [`Self::put_tree`], and also returns the report if some paths failed.
    pub async fn run_put(&self, local: &Path, remote: &VaultPath) -> Result<Transfer<PutReport>> {
        let mut space = SpaceCheck::prefetch(self, local.metadata().with_path(local)?.len());
        self.refresh().await?;
        let mut mapping = PathMapping { local: local.canonicalize().with_path(local)?, remote: remote.clone() };
        let is_directory = mapping.local.is_dir();
        if !is_directory && self.0.state.read().catalog.is_directory(remote) {
            mapping.remote = remote.join(local.file_name().unwrap_or_default().as_encoded_bytes())?;
        }
        let selection = Selection::Unignored { includes_editor_rules: false };
        let state = Pass::open_state(self, Command::Put, &mapping, is_directory, None).await?;
        let pass = Pass::start(self, Command::Put, mapping, state, selection, None).await?;
        let other_count = pass.run_step(Trees::check_source).await?;
        pass.prepare_trees().await?;
        let (plan, summary) = pass.push_changes(&mut space).await?;
        pass.transfer_root_attributes().await;
        pass.run_step(move |trees, shared| {
            let (report, error) = trees.finish(plan.skipped)?;
            // The mode of a shared folder's directory has no version in the folder.
            let last_number = shared.state.read().log_size.checked_sub(1);
            let last_number = last_number.filter(|_| report.uploaded.iter().any(VaultPath::is_root));
            let nodes = trees.local.items.values().map(|item| &item.node);
            let report = PutReport {
                path: trees.local.mapping.remote.clone(),
                version: summary.version.or(last_number),
                file_count: nodes.clone().filter(|node| !node.is_directory()).count(),
                byte_count: nodes.map(|node| node.size()).sum(),
                uploaded_bytes: summary.uploaded_bytes,
                changed_count: report.uploaded.len(),
                removed_count: report.removed_remotely.len(),
                unseen_count: summary.unseen_count + other_count,
                conflicts: report.conflicts,
                skipped: report.skipped,
            };
            Ok(Transfer { report, error })
        })
        .await
    }
}

impl Trees {
    /// Returns the number of stored paths that are left out, because they are from other sources.
    fn check_source(&mut self, shared: &Shared) -> Result<usize> {
        self.check_root()?;
        let PathMapping { local, remote } = &self.local.mapping;
        if self.local.items.len() == 1
            && self.local.list_skipped().is_empty()
            && shared.state.read().catalog.has_children(remote)
        {
            return Err(FileError::InvalidInput(format!(
                "{} is empty, but {remote} is not; check that its disk is mounted, or remove the files with `bucketlog rm --keep-history`",
                local.display()
            )));
        }
        let other_roots = self.select_put_source(shared)?;
        let catalog = &shared.state.read().catalog;
        let paths = other_roots.iter().flat_map(|root| catalog.walk_tree(root)).map(|(path, _)| path);
        Ok(paths.filter(|path| catalog.get_current(path).is_some()).unique().count())
    }

    /// Makes the put state describe the scanned tree. Returns the trees of other sources, which the pass leaves out.
    pub fn select_put_source(&mut self, shared: &Shared) -> Result<BTreeSet<VaultPath>> {
        let mut other_roots = self.state.set_put_source(&self.local)?;
        if self.state.is_put_state() {
            self.state.merge_nested_states(Some(shared), &self.local)?;
            other_roots.retain(|root| self.state.tree.get_put_source(root).is_some());
        }
        other_roots.iter().for_each(|root| self.local.ignore_path(root.clone()));
        Ok(other_roots)
    }
}
