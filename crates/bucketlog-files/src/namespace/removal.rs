//! Removals, deletions and garbage collection. Each checks all buckets that it will change before it changes one.

use std::collections::BTreeMap;

use bucketlog_proof::BucketId;
use itertools::Itertools;

use super::creation::MAX_ATTEMPTS;
use super::reads::allow_absence;
use super::{Mount, Namespace};
use crate::catalog::AttachmentChange;
use crate::error::{FileError, Result};
use crate::record::Operation;
use crate::{Attachment, GarbageOptions, GarbageReport, Item, Node, Share, Vault, VaultPath};

/// The number of removed paths and the freed space, or `None` if the path had no version.
type Deletion = Option<(usize, GarbageReport)>;

impl Namespace {
    /// Like [`crate::Vault::remove_tree`]. If the tree contains a whole shared folder, a member leaves that, and its owner
    /// removes its files for all members. If one of those fails, it removes the rest and returns the error.
    pub async fn remove_tree(&self, path: &VaultPath) -> Result<usize> {
        Ok(self.remove_paths(path, None).await?.expect("there is no condition"))
    }

    /// Like [`Self::remove_tree`]. It returns `None`, and changes nothing, unless `version` is the [`crate::Item::version`]
    /// of `path`.
    pub async fn remove_tree_if(&self, path: &VaultPath, version: u64) -> Result<Option<usize>> {
        Ok(self.remove_paths(path, Some(version)).await?.filter(|count| {
            // Another device's write has preceded the record.
            *count > 0 || self.get_item(path).is_some_and(|item| item.version == version)
        }))
    }

    /// Like [`crate::Vault::delete_tree`]. If the tree contains a whole shared folder, a member leaves that, and its owner
    /// deletes its bucket.
    pub async fn delete_tree(&self, path: &VaultPath) -> Result<(usize, GarbageReport)> {
        let (vault, mut total) = (self.vault(), None);
        let _token = vault.0.deletion_token.clone();
        self.flush_moved_edits(&[path]).await?;
        for _ in 0..MAX_ATTEMPTS {
            let log_size = vault.refresh().await?;
            if let Some(attachment) = self.find_parent_attachment(path) {
                total = add_deletions(total, Box::pin(self.delete_in_share(&attachment, path)).await?);
            } else {
                total = add_deletions(total, Box::pin(self.delete_in_vault(path)).await?);
                if self.find_new_share(path, log_size).is_some() {
                    continue;
                }
            }
            return total.ok_or_else(|| FileError::NotFound { path: path.clone() });
        }
        Err(FileError::ChangingFolder { path: path.clone() })
    }

    /// Like [`crate::Vault::collect_garbage`]. It includes another user's folder only if the path is within that.
    pub async fn collect_garbage(&self, options: &GarbageOptions) -> Result<GarbageReport> {
        let path = &options.path;
        let collect_mount = |mount: Mount| async move {
            let path = if path.is_within(&mount.get_root()) { mount.to_inner_path(path) } else { VaultPath::default() };
            allow_absence(mount.vault.collect_garbage(&GarbageOptions { path, ..options.clone() }).await)
        };
        self.vault().refresh().await?;
        // It may discard the version that shows an interrupted deletion.
        if options.keep_count.is_some() {
            Box::pin(self.finish_share_deletions(&[])).await?;
        }
        let (enclosing, mut reports, mut first_error) = (self.find_attachment(path), Vec::new(), None);
        let own = self.list_attachments(path).into_iter().filter(|attachment| self.is_own(attachment));
        let mut attachments = Vec::new();
        // A folder's collection drops the renames that lead to the vault's versions, so those are discarded first.
        for attachment in enclosing.clone().map_or_else(|| own.collect(), |attachment| vec![attachment]) {
            let result = if options.keep_count.is_some() { self.load_share_changes(&attachment).await } else { Ok(()) };
            match result {
                Ok(()) => attachments.push(attachment),
                Err(error) if enclosing.is_some() => return Err(error),
                Err(FileError::ShareEnded { .. }) => {}
                Err(error) => first_error = first_error.or(Some(error)),
            }
        }
        if enclosing.is_none_or(|attachment| self.get_version_offset(&attachment) > 0) {
            reports.push(collect_mount(self.get_root_mount()).await?);
        }
        reports.extend(self.run_in_shares(attachments, collect_mount).await.into_result()?);
        first_error.map_or(Ok(()), Err)?;
        reports.into_iter().flatten().reduce(add_reports).ok_or_else(|| FileError::NotFound { path: path.clone() })
    }

    /// Returns the shared folder that has `path` as a descendant, as of the last refresh.
    pub(super) fn find_parent_attachment(&self, path: &VaultPath) -> Option<Attachment> {
        self.find_attachment(&path.parent()?)
    }

    /// Returns a folder that overlaps `path`, and that one of the user's devices has shared since the vault had `log_size`.
    pub(super) fn find_new_share(&self, path: &VaultPath, log_size: u64) -> Option<Attachment> {
        let mut attachments = self.list_attachments(path).into_iter().chain(self.find_attachment(path));
        attachments.find(|attachment| self.is_own(attachment) && attachment.number >= Some(log_size))
    }

    async fn remove_paths(&self, path: &VaultPath, mut version: Option<u64>) -> Result<Option<usize>> {
        let (vault, mut total) = (self.vault(), None);
        let to_result =
            |total: Option<usize>| total.map(Some).ok_or_else(|| FileError::NotFound { path: path.clone() });
        self.flush_moved_edits(&[path]).await?;
        for _ in 0..MAX_ATTEMPTS {
            let removal = vault.prepare_removal(path, false).await?;
            if let Some(attachment) = self.find_parent_attachment(path) {
                let remove_tree = |mount: Mount| async move {
                    let path = mount.to_inner_path(path);
                    let removal = mount.vault.prepare_removal(&path, false).await?;
                    let current = mount.vault.get_item(&path).map(|item| mount.to_outer_number(item.version));
                    match version.is_none() || version == current {
                        true => mount.vault.commit_removal(&removal, &[]).await.map(Some),
                        false => Ok(None),
                    }
                };
                return match self.run_in_share(&attachment, remove_tree).await {
                    Err(FileError::NotFound { .. }) if total.is_some() => Ok(total),
                    result => Ok(result?.map(|count| count + total.unwrap_or(0))),
                };
            } else if version.is_some() && version != vault.get_item(path).map(|item| item.version) {
                return Ok(None);
            }
            if self.has_former_directory(path) {
                Box::pin(self.finish_share_deletions(&[])).await?;
            }
            let is_emptied = |attachment: &Attachment| self.is_own(attachment) && attachment.number.is_some();
            let (own, detached): (Vec<_>, Vec<_>) = self.list_removed_shares(path)?.into_iter().partition(is_emptied);
            for attachment in detached.iter().filter(|attachment| attachment.number.is_some()) {
                self.flush_share(attachment).await?;
            }
            let is_own_folder = own.iter().any(|attachment| attachment.path == *path) && detached.is_empty();
            let emptied = self.run_in_shares(own, remove_children).await;
            let count = match is_own_folder {
                true => Some(0),
                false => allow_absence(vault.commit_removal(&removal, &detached).await)?,
            };
            self.delete_cancelled_buckets(&detached).await?;
            total =
                [total, count].into_iter().flatten().chain(emptied.into_result()?).reduce(|left, right| left + right);
            // A folder that another device has shared meanwhile has blocked the removal of its files.
            if self.find_new_share(path, removal.log_size).is_none() {
                return to_result(total);
            }
            version = version.filter(|_| total.unwrap_or(0) == 0);
        }
        Err(FileError::ChangingFolder { path: path.clone() })
    }

    /// Deletes a `path` that is in no shared folder. It may be one, or contain some.
    async fn delete_in_vault(&self, path: &VaultPath) -> Result<Deletion> {
        let vault = self.vault();
        let mut removal = vault.prepare_removal(path, true).await?;
        let mut attached = self.list_removed_shares(path)?;
        attached.retain(|attachment| attachment.number.is_some());
        if let Some(attachment) = attached.iter().find(|attachment| self.is_own(attachment)) {
            // Nothing changes during an outage of the ledger.
            self.list_bucket_indexes(&attachment.share).await?;
        }
        self.check_deletable_shares(&attached).await?;
        // After this record no device can move the folders. Each one's directory stays until its bucket is deleted.
        Box::pin(self.detach_shares(&attached)).await?;
        for attachment in &attached {
            vault.discard_queued_tree(&attachment.path).await?;
        }
        self.finish_share_deletions(&attached).await?;
        if !attached.is_empty() {
            removal = vault.prepare_removal(path, true).await?;
        }
        let (mut shares, copies) = (self.list_removed_shares(path)?, self.list_unfinished_copies(path));
        shares.retain(|attachment| attachment.number.is_none());
        let result = allow_absence(vault.commit_removal(&removal, &shares).await)?;
        self.delete_cancelled_buckets(&shares).await?;
        let result = result.ok_or_else(|| FileError::NotFound { path: path.clone() });
        let mut deletion = allow_absence(vault.finish_routed_deletion(path, result).await)?;
        for attachment in copies {
            let report = self.prune_share(&attachment).await?;
            deletion = add_deletions(deletion, (report != GarbageReport::default()).then_some((0, report)));
        }
        Ok(deletion)
    }

    /// Replaces each of the attached `shares` by an empty directory. It fails if another device has moved one, which stays.
    async fn detach_shares(&self, shares: &[Attachment]) -> Result<()> {
        let (vault, Some(first)) = (self.vault(), shares.first()) else { return Ok(()) };
        let report_move = |source: &VaultPath, destination: &VaultPath| {
            FileError::InvalidInput(format!(
                "another device has moved the shared folder {source} to {destination} meanwhile, so it is not deleted"
            ))
        };
        for attempt in 1..=MAX_ATTEMPTS {
            vault.confirm_key().await?;
            let log_size = vault.refresh().await?;
            let (mut operations, mut removals) = (Vec::new(), Vec::new());
            for Attachment { share, path, .. } in shares {
                let Some(current) = self.find_share_attachment(share) else { continue };
                if current.path != *path {
                    return Err(report_move(path, &current.path));
                }
                removals.push((operations.len(), current));
                operations.extend(vault.list_detach_operations(share, path));
            }
            if operations.is_empty() {
                return Ok(());
            }
            // The last attempt has no condition, so that another device's upload cannot block it.
            let outcome = match vault.append_record_at(operations, (attempt < MAX_ATTEMPTS).then_some(log_size)).await {
                Err(error) if error.is_quota_exceeded() && vault.delete_reserves().await? => continue,
                result => result?.1,
            };
            let Some(outcome) = outcome else { continue };
            let mut result = Ok(());
            for (_, Attachment { share, path, .. }) in
                removals.iter().filter(|item| !outcome.rejected_indexes.contains(&item.0))
            {
                let former = self.list_former_shares().remove(&share.get_id());
                if let Some(moved) = former.filter(|former| former.path != *path) {
                    self.attach_empty_directory(share, &moved.path, true).await?;
                    result = Err(report_move(path, &moved.path));
                }
            }
            return result;
        }
        Err(FileError::ChangingFolder { path: first.path.clone() })
    }

    /// Deletes the buckets of the user's folders among `detached`, and of those whose deletion was interrupted.
    async fn finish_share_deletions(&self, detached: &[Attachment]) -> Result<()> {
        let mut shares = self.list_unfinished_deletions().await?;
        let is_detached = |item: &&Attachment| self.is_own(item) && self.find_share_attachment(&item.share).is_none();
        shares.extend(detached.iter().filter(is_detached).cloned());
        for attachment in shares.iter().unique_by(|attachment| attachment.share.get_id()) {
            self.delete_buckets(&attachment.share).await?;
        }
        Ok(())
    }

    /// Fails if the tree `root` has the directory of a folder whose deletion is running or was interrupted.
    pub(super) async fn check_share_deletions(&self, root: &VaultPath) -> Result<()> {
        if !self.has_former_directory(root) {
            return Ok(());
        }
        for Attachment { share, path, .. } in self.list_unfinished_deletions().await? {
            if path.is_within(root) && self.has_open_bucket(&share).await? {
                return Err(FileError::InvalidInput(format!(
                    "`bucketlog rm` has begun to delete the shared folder {path}; if it was interrupted, repeat it"
                )));
            }
        }
        Ok(())
    }

    /// Returns true if the tree `root` has a directory at the last path of an own folder that the vault no longer has.
    fn has_former_directory(&self, root: &VaultPath) -> bool {
        let has_directory = |former: &Attachment| {
            self.is_own(former) && former.path.is_within(root) && self.vault().get_item(&former.path).is_some()
        };
        self.list_former_shares().values().any(has_directory)
    }

    /// Lists the user's folders that a deletion has detached without reaching its last record.
    async fn list_unfinished_deletions(&self) -> Result<Vec<Attachment>> {
        let mut shares = Vec::from_iter(self.list_former_shares().into_values().filter(|former| self.is_own(former)));
        if !shares.is_empty() {
            self.vault().refresh_history().await?;
            let catalog = &self.vault().0.state.read().catalog;
            shares.retain(|former| {
                catalog.has_unfinished_deletion(former)
                    && catalog.attachments.get_share(&former.share.get_id()).is_none()
            });
        }
        Ok(shares)
    }

    /// Returns the last attachment of each share that the vault no longer has, by its ID.
    fn list_former_shares(&self) -> BTreeMap<BucketId, Attachment> {
        let attachments = &self.vault().0.state.read().catalog.attachments;
        let former = attachments.list_former().map(|former| (former.share.get_id(), former.clone()));
        former.filter(|(id, _)| attachments.get_share(id).is_none()).collect()
    }

    /// Returns the attachment of `share` as of the last refresh.
    pub(super) fn find_share_attachment(&self, share: &Share) -> Option<Attachment> {
        let attachments = &self.vault().0.state.read().catalog.attachments;
        attachments.get_share(&share.get_id()).filter(|attachment| attachment.number.is_some()).cloned()
    }

    /// Deletes a descendant `path` of the folder `attachment`, and the vault's versions of its files.
    async fn delete_in_share(&self, attachment: &Attachment, path: &VaultPath) -> Result<Deletion> {
        let mut deletion = None;
        if self.get_version_offset(attachment) > 0 {
            let check_share = |mount: Mount| async move {
                mount.vault.prepare_removal(&mount.to_inner_path(path), true).await.map(drop)
            };
            self.run_in_share(attachment, check_share).await?;
            // The folder's deletion drops the renames that lead to those versions.
            self.load_share_changes(attachment).await?;
            deletion = allow_absence(self.vault().delete_tree(path).await)?;
        }
        let delete_tree = |mount: Mount| async move {
            let (vault, path) = (&mount.vault, mount.to_inner_path(path));
            let _token = vault.0.deletion_token.clone();
            let removal = vault.prepare_removal(&path, true).await?;
            vault.finish_routed_deletion(&path, vault.commit_removal(&removal, &[]).await).await
        };
        Ok(add_deletions(deletion, allow_absence(self.run_in_share(attachment, delete_tree).await)?))
    }

    /// Lists the shares at and below `path`, also those that are not attached yet. It fails if a guest would remove one.
    fn list_removed_shares(&self, path: &VaultPath) -> Result<Vec<Attachment>> {
        let mut shares = self.vault().list_shares();
        shares.retain(|attachment| attachment.path.is_within(path));
        match self.check_own_vault() {
            Ok(()) => Ok(shares),
            Err(error) if shares.iter().any(|attachment| attachment.number.is_some()) => Err(error),
            Err(_) => Ok(Vec::new()),
        }
    }

    /// Lists the unfinished shares whose buckets may have a copy of a file of the tree `root`. It needs the history.
    fn list_unfinished_copies(&self, root: &VaultPath) -> Vec<Attachment> {
        let mut shares = self.vault().list_shares();
        shares.retain(|attachment| attachment.number.is_none() && self.is_own(attachment));
        if !shares.is_empty() {
            let catalog = &self.vault().0.state.read().catalog;
            let versions = catalog.list_history(root);
            let paths = || versions.iter().map(|(path, _)| *path).chain([root]);
            shares.retain(|share| !share.path.is_within(root) && paths().any(|path| path.is_within(&share.path)));
        }
        shares
    }
}

impl Vault {
    /// Returns the operations that replace `share`, which is attached at `path`, by an empty directory.
    fn list_detach_operations(&self, share: &Share, path: &VaultPath) -> impl Iterator<Item = Operation> + use<> {
        let removal = AttachmentChange::Remove { id: share.get_id(), is_attached: true };
        let write = self.get_item(path).map(|Item { path, node, .. }| Operation::Write {
            path,
            base: None,
            node: Node::clone(&node),
            locations: Vec::new(),
            edit: None,
        });
        [Operation::ChangeAttachment(removal)].into_iter().chain(write)
    }
}

async fn remove_children(mount: Mount) -> Result<usize> {
    mount.vault.flush_tree(&VaultPath::default()).await?;
    mount.vault.refresh().await?;
    let mut removed_count = 0;
    for child in mount.vault.list_children(&VaultPath::default()) {
        removed_count += allow_absence(mount.vault.remove_tree(&child.path).await)?.unwrap_or(0);
    }
    Ok(removed_count)
}

fn add_deletions(left: Deletion, right: Deletion) -> Deletion {
    left.into_iter().chain(right).reduce(|left, right| (left.0 + right.0, add_reports(left.1, right.1)))
}

fn add_reports(left: GarbageReport, right: GarbageReport) -> GarbageReport {
    GarbageReport {
        deleted_pack_count: left.deleted_pack_count + right.deleted_pack_count,
        rewritten_bytes: left.rewritten_bytes + right.rewritten_bytes,
        unfinished_pack_count: left.unfinished_pack_count + right.unfinished_pack_count,
        lacks_quota: left.lacks_quota || right.lacks_quota,
    }
}
