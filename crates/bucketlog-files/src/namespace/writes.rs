//! Writes, renames and removals.

use bucketlog_client::{Error, Source, UnavailableCause};
use bytes::Bytes;
use futures::stream::Stream;

use super::copy::has_equal_nodes;
use super::reads::allow_absence;
use super::{Mount, Namespace};
use crate::commit::{Change, CommitOptions, Outcome};
use crate::error::{FileError, Result, retry_after_collection};
use crate::{Attachment, FileVersion, GarbageOptions, GarbageReport, MoveReport, Timestamp, VaultPath, WriteReport};

impl Namespace {
    /// Like [`crate::Vault::write_file`].
    pub async fn write_file(
        &self,
        path: &VaultPath,
        contents: impl Into<Bytes>,
        base: Option<FileVersion>,
    ) -> Result<WriteReport> {
        let contents = &contents.into();
        let write_file = |mount: Mount| async move {
            mount.vault.refresh_if_stale().await?;
            let path = mount.to_inner_path(path);
            let base = mount.to_inner_base(&path, base);
            Ok(mount.to_outer_report(mount.vault.write_file(&path, contents.clone(), base).await?))
        };
        self.route(path, None, write_file).await
    }

    /// Like [`crate::Vault::write_dated_stream`]. It fails with [`FileError::Attached`] if another device shares the file's
    /// folder during the upload.
    pub async fn write_dated_stream(
        &self,
        path: &VaultPath,
        pieces: impl Stream<Item = Result<Bytes>> + Send,
        expected_bytes: Option<u64>,
        base: Option<FileVersion>,
        modified: Option<Timestamp>,
    ) -> Result<WriteReport> {
        let prepare_mount = |mount: Mount| async move {
            mount.vault.refresh_if_stale().await?;
            mount.vault.check_detached(&mount.to_inner_path(path))?;
            mount.check_write_access().map(|()| mount)
        };
        let mount = self.route(path, None, prepare_mount).await?;
        let inner_path = mount.to_inner_path(path);
        let base = mount.to_inner_base(&inner_path, base);
        match mount.vault.write_dated_stream(&inner_path, pieces, expected_bytes, base, modified).await {
            // The user's key changes when another of its devices is revoked. Unless the access has ended, a repeat succeeds.
            Err(error) if error.is_unauthorized() && mount.attachment.is_some() => {
                let check_access =
                    |mount: Mount| async move { mount.vault.refresh().await.and_then(|_| mount.check_write_access()) };
                self.route(path, None, check_access).await?;
                let cause = Source::new(FileError::InvalidInput(format!(
                    "the keys of {} changed during the upload",
                    mount.get_root()
                )));
                Err(Error::Unavailable(UnavailableCause::Application(cause)).into())
            }
            result => result.map(|report| mount.to_outer_report(report)).map_err(|error| mount.to_outer_error(error)),
        }
    }

    /// Like [`crate::Vault::create_directory`].
    pub async fn create_directory(&self, path: &VaultPath) -> Result<u64> {
        let create_directory = |mount: Mount| async move {
            Ok(mount.to_outer_number(mount.vault.create_directory(&mount.to_inner_path(path)).await?))
        };
        self.route(path, None, create_directory).await
    }

    /// Like [`crate::Vault::rename_tree`]. A shared folder itself moves only in this vault. A tree that enters or leaves
    /// one is copied and then removed, and its history stays behind.
    pub async fn rename_tree(&self, source: &VaultPath, destination: &VaultPath) -> Result<MoveReport> {
        self.vault().refresh().await?;
        let attachments = self.list_attachments(source);
        if attachments.is_empty() {
            return self.transfer_tree(source, destination, true).await;
        }
        if self.find_attachment(destination).is_some() {
            return Err(FileError::InvalidInput(format!(
                "{destination} is in a shared folder, which cannot contain another"
            )));
        }
        // This leaves an empty directory at each end of an attachment.
        let mut report = self.vault().rename_tree(source, destination).await?;
        for Attachment { share, path, .. } in attachments {
            self.attach_empty_directory(&share, &path.rebase(source, destination)?, false).await?;
        }
        let remaining = report.kept.iter().rev().filter_map(|path| self.vault().get_item(path));
        let directories = remaining.filter(|item| item.node.is_directory());
        let changes = directories.map(|item| Change::Remove { path: item.path, base: item.version }).collect();
        self.vault().commit_changes(Vec::new(), changes, CommitOptions::default()).await?;
        report.kept.retain(|path| self.vault().get_item(path).is_some());
        Ok(report)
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

    /// Like [`crate::Vault::copy_tree`]. The copy of a shared folder is not shared.
    pub async fn copy_tree(&self, source: &VaultPath, destination: &VaultPath) -> Result<MoveReport> {
        self.vault().refresh().await?;
        let mut report = self.transfer_tree(source, destination, false).await?;
        for attachment in self.list_attachments(source).into_iter().filter(|attachment| attachment.path != *source) {
            let target = attachment.path.rebase(source, destination)?;
            report.path_count += self.copy_across(&attachment.path, &target, false).await?.path_count - 1;
        }
        Ok(report)
    }

    /// Like [`crate::Vault::remove_tree`]. If the tree contains a whole shared folder, a member leaves that, and its owner
    /// removes its files for all members.
    pub async fn remove_tree(&self, path: &VaultPath) -> Result<usize> {
        let mut removed_count = 0;
        for attachment in self.list_removed_shares(path).await? {
            removed_count += match self.is_own(&attachment) && attachment.number.is_some() {
                true => self.run_in_share(&attachment, remove_children).await?,
                false => self.remove_share(&attachment).await.map(|()| 1)?,
            };
        }
        let remove_tree = |mount: Mount| async move {
            let path = mount.to_inner_path(path);
            let count =
                if path.is_root() && mount.attachment.is_some() { 0 } else { mount.vault.remove_tree(&path).await? };
            // Another device has shared the folder meanwhile, so the caller repeats the removal there.
            if count == 0 { mount.vault.check_detached(&path).map(|()| 0) } else { Ok(count) }
        };
        match self.route(path, None, remove_tree).await {
            Err(FileError::NotFound { .. }) if removed_count > 0 => Ok(removed_count),
            result => Ok(removed_count + result?),
        }
    }

    /// Like [`crate::Vault::delete_tree`]. If the tree contains a whole shared folder, a member leaves that, and its owner
    /// deletes its bucket.
    pub async fn delete_tree(&self, path: &VaultPath) -> Result<(usize, GarbageReport)> {
        let (mut removed_count, mut report, mut is_found) = (0, GarbageReport::default(), false);
        for attachment in self.list_removed_shares(path).await? {
            self.remove_share(&attachment).await?;
            (removed_count, is_found) = (removed_count + 1, true);
        }
        let mut add_result = |result: Option<(usize, GarbageReport)>| {
            is_found |= result.is_some();
            let (count, other) = result.unwrap_or_default();
            (removed_count, report) = (removed_count + count, add_reports(report, other));
        };
        // The vault also has the versions from before a folder was shared.
        if self.find_attachment(path).is_none_or(|attachment| self.is_own(&attachment)) {
            add_result(allow_absence(self.vault().delete_tree(path).await)?);
        }
        if let Some(attachment) = self.find_attachment(path) {
            let delete_tree = |mount: Mount| async move { mount.vault.delete_tree(&mount.to_inner_path(path)).await };
            add_result(allow_absence(self.run_in_share(&attachment, delete_tree).await)?);
        }
        if is_found { Ok((removed_count, report)) } else { Err(FileError::NotFound { path: path.clone() }) }
    }

    /// Like [`crate::Vault::collect_garbage`]. It includes another user's folder only if the path is within that.
    pub async fn collect_garbage(&self, options: &GarbageOptions) -> Result<GarbageReport> {
        let path = &options.path;
        let collect_mount = |mount: Mount| async move {
            let path = if path.is_within(&mount.get_root()) { mount.to_inner_path(path) } else { VaultPath::default() };
            allow_absence(mount.vault.collect_garbage(&GarbageOptions { path, ..options.clone() }).await)
        };
        self.vault().refresh().await?;
        let (enclosing, mut reports) = (self.find_attachment(path), Vec::new());
        if enclosing.as_ref().is_none_or(|attachment| self.is_own(attachment)) {
            reports.push(collect_mount(self.get_root_mount()).await?);
        }
        let own = self.list_attachments(path).into_iter().filter(|attachment| self.is_own(attachment));
        let attachments = enclosing.map_or_else(|| own.collect(), |attachment| vec![attachment]);
        reports.extend(self.run_in_shares(attachments, collect_mount).await.into_result()?);
        reports.into_iter().flatten().reduce(add_reports).ok_or_else(|| FileError::NotFound { path: path.clone() })
    }

    /// Lists the shares at and below `path`, also those that are not attached yet.
    async fn list_removed_shares(&self, path: &VaultPath) -> Result<Vec<Attachment>> {
        self.vault().refresh().await?;
        let shares = self.vault().list_shares().into_iter();
        Ok(shares.filter(|attachment| !path.is_root() && attachment.path.is_within(path)).collect())
    }

    async fn transfer_tree(&self, source: &VaultPath, destination: &VaultPath, is_rename: bool) -> Result<MoveReport> {
        let attachment = self.find_attachment(source);
        if attachment != self.find_attachment(destination) {
            let has_path = |mount: Mount| async move { mount.vault.has_path(&mount.to_inner_path(destination)).await };
            if self.route(destination, None, has_path).await?
                && !(is_rename && self.is_interrupted_rename(source, destination).await?)
            {
                let message = format!("{destination} already exists; choose another path, or remove it first");
                return Err(FileError::InvalidInput(message));
            }
            return self.copy_across(source, destination, is_rename).await;
        }
        let transfer_tree = |mount: Mount| async move {
            let [source, destination] = [source, destination].map(|path| mount.to_inner_path(path));
            let report = match is_rename {
                true => mount.vault.rename_tree(&source, &destination).await?,
                false => mount.vault.copy_tree(&source, &destination).await?,
            };
            Ok(MoveReport {
                version: mount.to_outer_number(report.version),
                kept: report.kept.iter().map(|path| mount.to_outer_path(path)).collect(),
                conflicts: report.conflicts.iter().map(|conflict| mount.to_outer_conflict(conflict)).collect(),
                ..report
            })
        };
        match attachment {
            Some(attachment) => self.run_in_share(&attachment, transfer_tree).await,
            None => transfer_tree(self.get_root_mount()).await,
        }
    }

    /// Copies a tree between two buckets. With `removes_source`, it then removes the versions that it has copied.
    async fn copy_across(
        &self,
        source: &VaultPath,
        destination: &VaultPath,
        removes_source: bool,
    ) -> Result<MoveReport> {
        let capture_source = |mount: Mount| async move {
            let root = mount.to_inner_path(source);
            mount.vault.list_tree(&root, None).await?;
            if removes_source {
                mount.check_write_access()?;
                mount.vault.flush_tree(&root).await?;
            }
            Ok((mount.vault.capture_tree(&root), mount))
        };
        let (mut tree, from) = self.route(source, None, capture_source).await?;
        tree.extend(self.vault().capture_tree(source).into_iter().filter(|_| from.get_root() == *source));
        let (tree, from) = (&tree, &from);
        let copy_tree = |mount: Mount| async move {
            let (root, empty) = (mount.to_inner_path(destination), Default::default());
            mount.vault.refresh().await?;
            let current = mount.vault.capture_tree(&root);
            let result = match has_equal_nodes(&current, tree) {
                true => current.values().map(|item| (item.version, Vec::new())).next(),
                false => retry_after_collection(|| mount.vault.mirror_tree(&root, &empty, &from.vault, tree)).await?,
            };
            let (number, conflicts) = result.unwrap_or_default();
            let conflicts = conflicts.iter().map(|conflict| mount.to_outer_conflict(conflict)).collect();
            Ok(MoveReport {
                version: mount.to_outer_number(number),
                path_count: tree.len(),
                kept: Vec::new(),
                conflicts,
            })
        };
        let mut report =
            self.route(destination, None, copy_tree).await.map_err(|error| from.convert_replacement(error))?;
        if removes_source {
            let paths = Vec::from_iter(tree.iter().rev().map(|(path, item)| (path.add_prefix(source), item.version)));
            let to_removal =
                |(path, base): &(VaultPath, u64)| Change::Remove { path: from.to_inner_path(path), base: *base };
            let commit =
                from.vault.commit_changes(Vec::new(), paths.iter().map(to_removal).collect(), Default::default());
            for ((path, _), outcome) in
                paths.iter().zip(commit.await.map_err(|error| from.to_outer_error(error))?.outcomes).rev()
            {
                report.kept.extend(matches!(outcome, Outcome::Outdated).then(|| path.clone()));
                outcome.into_result().map_err(|error| from.to_outer_error(error))?;
            }
        }
        Ok(report)
    }
}

async fn remove_children(mount: Mount) -> Result<usize> {
    mount.vault.refresh().await?;
    let mut removed_count = 0;
    for child in mount.vault.list_children(&VaultPath::default()) {
        removed_count += allow_absence(mount.vault.remove_tree(&child.path).await)?.unwrap_or(0);
    }
    Ok(removed_count)
}

fn add_reports(left: GarbageReport, right: GarbageReport) -> GarbageReport {
    GarbageReport {
        deleted_pack_count: left.deleted_pack_count + right.deleted_pack_count,
        rewritten_bytes: left.rewritten_bytes + right.rewritten_bytes,
        unfinished_pack_count: left.unfinished_pack_count + right.unfinished_pack_count,
        lacks_quota: left.lacks_quota || right.lacks_quota,
    }
}
