//! Renames and copies. Inside one bucket each is one record. Between two, the destination's record comes first.

use std::sync::Arc;

use super::copy::{Tree, has_equal_nodes};
use super::creation::MAX_ATTEMPTS;
use super::{Mount, Namespace};
use crate::commit::{Change, CommitOptions, Outcome};
use crate::document::FlushSuspension;
use crate::error::{FileError, Result, retry_after_collection};
use crate::queue::Move;
use crate::trees::{MoveOptions, check_destination, check_disjoint, select_replacement_mode};
use crate::{MoveConditions, MoveReport, Timestamp, VaultPath};

impl Namespace {
    /// Like [`crate::Vault::rename_tree`]. A shared folder itself moves only in this vault. A tree that enters or leaves
    /// one is copied and then removed, and its history stays behind.
    pub async fn rename_tree(&self, source: &VaultPath, destination: &VaultPath) -> Result<MoveReport> {
        Ok(self.move_paths(source, destination, true, None).await?.expect("there are no conditions"))
    }

    /// Like [`Self::rename_tree`], and replaces the destination in the record that writes it. It returns `None`, and changes
    /// nothing, unless `conditions` hold, or if another device changes one of the trees before that record. A file that
    /// replaces a file gets no wider mode than that had.
    ///
    /// Between two buckets, the report has a change of the source instead. See also [`MoveConditions::is_strict`].
    pub async fn rename_tree_if(
        &self,
        source: &VaultPath,
        destination: &VaultPath,
        conditions: MoveConditions,
    ) -> Result<Option<MoveReport>> {
        self.move_paths(source, destination, true, Some(conditions)).await
    }

    /// Like [`crate::Vault::copy_tree`]. The copy of a shared folder is not shared.
    pub async fn copy_tree(&self, source: &VaultPath, destination: &VaultPath) -> Result<MoveReport> {
        Ok(self.move_paths(source, destination, false, None).await?.expect("there are no conditions"))
    }

    /// Like [`Self::copy_tree`], with the `conditions` of [`Self::rename_tree_if`].
    pub async fn copy_tree_if(
        &self,
        source: &VaultPath,
        destination: &VaultPath,
        conditions: MoveConditions,
    ) -> Result<Option<MoveReport>> {
        self.move_paths(source, destination, false, Some(conditions)).await
    }

    /// Returns true if `destination` is an exact copy of `source` in another bucket, as of the last [`Self::refresh_path`] of
    /// `destination`. An interrupted [`Self::rename_tree`] leaves that, and a repeat only removes `source`.
    pub async fn is_interrupted_rename(&self, source: &VaultPath, destination: &VaultPath) -> Result<bool> {
        let has_attachment = |path| !self.list_attachments(path).is_empty();
        if self.find_attachment(source) == self.find_attachment(destination)
            || has_attachment(source)
            || has_attachment(destination)
            || self.get_item(destination).is_none()
        {
            return Ok(false);
        }
        let capture_tree = |path| {
            self.route(path, None, move |mount: Mount| async move {
                mount.vault.refresh().await.map(|_| mount.vault.capture_tree(&mount.to_inner_path(path)))
            })
        };
        Ok(has_equal_nodes(&capture_tree(source).await?, &capture_tree(destination).await?))
    }

    /// Fails if the rename of `report` was between two buckets and has kept a path of `source`, whose editors continue there.
    #[doc(hidden)]
    pub fn check_source_removed(&self, source: &VaultPath, destination: &VaultPath, report: &MoveReport) -> Result<()> {
        match report.kept.last().filter(|_| self.find_attachment(source) != self.find_attachment(destination)) {
            Some(path) => Err(FileError::InvalidInput(format!(
                "another device has changed {path} during the move, so it has not moved; {destination} has a copy of \
                 {source} from before that change"
            ))),
            None => Ok(()),
        }
    }

    async fn move_paths(
        &self,
        source: &VaultPath,
        destination: &VaultPath,
        is_rename: bool,
        conditions: Option<MoveConditions>,
    ) -> Result<Option<MoveReport>> {
        let options = MoveOptions { is_rename, moves_shares: is_rename && self.check_own_vault().is_ok(), conditions };
        check_disjoint(source, destination, options)?;
        let removed_roots = [is_rename.then_some(source), options.replaces_destination().then_some(destination)];
        self.flush_moved_edits(&Vec::from_iter(removed_roots.into_iter().flatten())).await?;
        let list_attachments =
            || [source, destination].map(|path| (self.find_attachment(path), self.list_attachments(path)));
        for _ in 0..MAX_ATTEMPTS {
            let log_size = self.vault().refresh().await?;
            if is_rename {
                Box::pin(self.check_share_deletions(source)).await?;
            }
            let (attachments, tree) = (list_attachments(), self.vault().capture_tree(source));
            match Box::pin(self.transfer_tree(source, destination, options)).await {
                // Another device has shared, moved or removed a folder, so the paths are in other buckets.
                Err(FileError::Attached { .. } | FileError::NotFound { .. }) if attachments != list_attachments() => {}
                Ok(Some(report)) if is_rename => {
                    if let Some(removed) =
                        attachments[0].1.iter().find(|item| self.find_share_attachment(&item.share).is_none())
                    {
                        return Err(FileError::InvalidInput(format!(
                            "another device has removed the shared folder {} meanwhile, so {destination} lacks its files",
                            removed.path
                        )));
                    }
                    return Box::pin(self.finish_rename(source, destination, &tree, log_size, report)).await.map(Some);
                }
                Ok(Some(report)) => return Box::pin(self.copy_shares(source, destination, report)).await.map(Some),
                result => return result,
            }
        }
        Err(FileError::ChangingFolder { path: source.clone() })
    }

    async fn transfer_tree(
        &self,
        source: &VaultPath,
        destination: &VaultPath,
        options: MoveOptions,
    ) -> Result<Option<MoveReport>> {
        let (mut from, to) = (self.find_attachment(source), self.find_parent_attachment(destination));
        if options.is_rename && !self.list_attachments(source).is_empty() {
            self.check_own_vault()?;
            if to.is_some() {
                let message = format!("{destination} is in a shared folder, which cannot contain another");
                return Err(FileError::InvalidInput(message));
            }
            from = None;
        }
        if from != to {
            return self.transfer_across(source, destination, options).await;
        }
        let transfer_tree = |mount: Mount| async move {
            let [source, destination] = [source, destination].map(|path| mount.to_inner_path(path));
            // A number below the offset may be that of a removed file of the vault, so it matches no version.
            let to_condition = |number: u64| number.saturating_sub(mount.version_offset);
            let conditions = options.conditions.map(|conditions| MoveConditions {
                source_version: to_condition(conditions.source_version),
                destination_version: conditions.destination_version.map(to_condition),
                ..conditions
            });
            let report =
                mount.vault.transfer_tree(&source, &destination, MoveOptions { conditions, ..options }).await?;
            Ok(report.map(|report| MoveReport {
                version: mount.to_outer_number(report.version),
                kept: report.kept.iter().map(|path| mount.to_outer_path(path)).collect(),
                conflicts: report.conflicts.iter().map(|conflict| mount.to_outer_conflict(conflict)).collect(),
                ..report
            }))
        };
        match from {
            Some(attachment) => self.run_in_share(&attachment, transfer_tree).await,
            None => transfer_tree(self.get_root_mount()).await,
        }
    }

    /// Copies a tree between two buckets. For a rename, it then removes the versions that it has copied.
    async fn transfer_across(
        &self,
        source: &VaultPath,
        destination: &VaultPath,
        options: MoveOptions,
    ) -> Result<Option<MoveReport>> {
        let (tree, from, _suspension) = &self.capture_source(source, options.is_rename).await?;
        if options
            .conditions
            .is_some_and(|seen| Some(seen.source_version) != self.get_item(source).map(|item| item.version))
        {
            return Ok(None);
        } else if tree.is_empty() {
            return Err(FileError::NotFound { path: source.clone() });
        }
        let source_location = &from.get_location(&from.to_inner_path(source));
        let copy_tree = |mount: Mount| async move {
            let root = mount.to_inner_path(destination);
            if options.replaces_destination() {
                mount.vault.prepare_removal(&root, false).await?;
            } else {
                mount.vault.refresh().await?;
            }
            let current = mount.vault.capture_tree(&root);
            let version = current.get(&VaultPath::default()).map(|item| mount.to_outer_number(item.version));
            if options.conditions.is_some_and(|seen| seen.destination_version != version) {
                return Ok(None);
            }
            let is_repeat = options.is_rename && has_equal_nodes(&current, tree);
            let is_replaced = is_repeat || options.replaces_destination();
            check_destination(&mount.vault.0.state.read().catalog, &root, is_replaced).map_err(
                |error| match error {
                    FileError::InvalidInput(message) if mount.attachment.is_some() => {
                        FileError::InvalidInput(format!("{}/{message}", mount.get_root()))
                    }
                    error => error,
                },
            )?;
            let mut tree = tree.clone();
            if let Some((item, replaced)) = tree.get_mut(&VaultPath::default()).zip(current.get(&VaultPath::default()))
            {
                let mode = select_replacement_mode(&item.node, &replaced.node);
                Arc::make_mut(&mut item.node).mode = mode;
            }
            let Some(report) = copy_into_mount(&mount, &root, &current, from, &tree, options).await? else {
                return Ok(None);
            };
            let (source, destination) = (source_location.clone(), mount.get_location(&root));
            let item = Move { source, destination, time: Timestamp::now(), is_saved: false };
            if options.is_rename {
                mount.vault.record_move(&item).await?;
            }
            Ok(Some((report, item)))
        };
        let result = self.route(&destination.parent().unwrap_or_default(), None, copy_tree).await;
        let Some((mut report, item)) = result.map_err(|error| from.convert_replacement(error))? else {
            return Ok(None);
        };
        if options.is_rename {
            let result = remove_versions(from, source, tree, Some(item.time)).await;
            report.kept = result.map_err(|error| from.to_outer_error(error))?;
            // The source's log may be unreadable later, and no edit may enter a shared folder on a guess.
            if item.source.share.is_some() && item.destination.share.is_some() && report.kept.is_empty() {
                from.vault.record_move(&Move { is_saved: true, ..item }).await?;
            }
            if let Some(hooks) = from.vault.0.removal_hooks.get() {
                hooks.finish_rename(&from.vault, &from.to_inner_path(source)).await;
            }
        }
        Ok(Some(report))
    }

    /// Returns the current tree `source`, which is empty if that does not exist, and its bucket. If it `is_removed`, its edits
    /// wait until the last result is dropped.
    async fn capture_source(
        &self,
        source: &VaultPath,
        is_removed: bool,
    ) -> Result<(Tree, Mount, Option<FlushSuspension>)> {
        let capture_source = |mount: Mount| async move {
            let root = mount.to_inner_path(source);
            mount.vault.refresh().await?;
            let mut suspension = None;
            if is_removed {
                mount.check_write_access()?;
                mount.vault.prepare_removal(&root, false).await?;
                suspension = Some(mount.vault.suspend_flushes(&root).await);
            }
            mount.vault.check_detached(&root)?;
            Ok((mount.vault.capture_tree(&root), mount, suspension))
        };
        let (mut tree, from, suspension) = self.route(source, None, capture_source).await?;
        // The vault has the attributes of a folder's root.
        tree.extend(self.vault().capture_tree(source).into_iter().filter(|_| from.get_root() == *source));
        Ok((tree, from, suspension))
    }

    /// Fills the empty directories that the copy of `source` has in place of its shared folders.
    async fn copy_shares(
        &self,
        source: &VaultPath,
        destination: &VaultPath,
        mut report: MoveReport,
    ) -> Result<MoveReport> {
        for attachment in self.list_attachments(source).into_iter().filter(|attachment| attachment.path != *source) {
            let target = &attachment.path.rebase(source, destination)?;
            let (tree, from, _) = &self.capture_source(&attachment.path, false).await?;
            let copy_tree = |mount: Mount| async move {
                let root = mount.to_inner_path(target);
                let report = copy_into_mount(&mount, &root, &Tree::new(), from, tree, MoveOptions::default()).await?;
                Ok(report.expect("there are no conditions"))
            };
            let result = self.route(target, None, copy_tree).await;
            report.path_count += result.map_err(|error| from.convert_replacement(error))?.path_count - 1;
        }
        Ok(report)
    }

    /// Repeats the removals of a rename that a shared folder has blocked. The vault had `tree` at `source`, and `log_size`.
    async fn finish_rename(
        &self,
        source: &VaultPath,
        destination: &VaultPath,
        tree: &Tree,
        log_size: u64,
        mut report: MoveReport,
    ) -> Result<MoveReport> {
        if let Some(path) =
            self.list_attachments(source).into_iter().map(|item| item.path).find(|path| report.kept.contains(path))
        {
            return Err(FileError::InvalidInput(format!(
                "another device has changed {source} or {destination} meanwhile, so the shared folder {path} has not \
                 moved; {destination} has the other files, and is not shared"
            )));
        }
        if let Some(attachment) = self.find_new_share(source, log_size).filter(|_| !report.kept.is_empty()) {
            let remove_copied = |mount: Mount| async move {
                mount.vault.refresh().await?;
                let (mut copied, root) = (mount.vault.capture_tree(&mount.to_inner_path(source)), mount.get_root());
                copied.retain(|path, item| tree.get(path).is_some_and(|other| other.node == item.node));
                remove_versions(&mount, source, &copied, None).await?;
                let remaining = mount.vault.capture_tree(&source.strip_prefix(&root)).into_keys();
                Ok(remaining.map(|path| path.add_prefix(source)).collect())
            };
            if source.is_within(&attachment.path) {
                report.kept = self.run_in_share(&attachment, remove_copied).await?;
            }
        }
        Ok(report)
    }
}

/// Replaces `current`, which is the tree `root` of `mount`, by the `tree` of `from`. Returns `None` unless the conditions
/// of `options` hold.
async fn copy_into_mount(
    mount: &Mount,
    root: &VaultPath,
    current: &Tree,
    from: &Mount,
    tree: &Tree,
    options: MoveOptions,
) -> Result<Option<MoveReport>> {
    let result = retry_after_collection(|| mount.vault.replace_tree(root, current, &from.vault, tree, options)).await?;
    let Some((number, conflicts)) = result else { return Ok(None) };
    let conflicts = conflicts.iter().map(|conflict| mount.to_outer_conflict(conflict)).collect();
    Ok(Some(MoveReport { version: mount.to_outer_number(number), path_count: tree.len(), kept: Vec::new(), conflicts }))
}

/// Removes the versions of `tree`, which is at the outer path `root` in `mount`. Returns the outer paths that stay. See
/// [`CommitOptions::time`].
async fn remove_versions(
    mount: &Mount,
    root: &VaultPath,
    tree: &Tree,
    time: Option<Timestamp>,
) -> Result<Vec<VaultPath>> {
    let paths = Vec::from_iter(tree.iter().rev().map(|(path, item)| (path.add_prefix(root), item.version)));
    let to_removal = |(path, base): &(VaultPath, u64)| Change::Remove { path: mount.to_inner_path(path), base: *base };
    let changes = paths.iter().map(to_removal).collect();
    let (commit, mut kept) = (
        mount.vault.commit_changes(Vec::new(), changes, CommitOptions { time, ..Default::default() }).await?,
        Vec::new(),
    );
    for ((path, _), outcome) in paths.into_iter().zip(commit.outcomes).rev() {
        kept.extend(matches!(outcome, Outcome::Outdated).then_some(path));
        outcome.into_result()?;
    }
    Ok(kept)
}
