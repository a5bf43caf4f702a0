//! Listings and reads.

use std::ops::Range;

use super::{DISPLACED_NUMBERS, Mount, Namespace, Partial};
use crate::error::{FileError, Result};
use crate::{FileStream, FileVersion, Item, VaultPath, Version, VersionState};

impl Namespace {
    /// Like [`crate::Vault::list_tree`]. A `version` names a state of one bucket, so a shared folder below `path` that was
    /// attached by then counts as failed.
    pub async fn list_tree(&self, path: &VaultPath, version: Option<u64>) -> Result<Partial<Vec<Item>>> {
        let list_mount = |mount: Mount, root: VaultPath| async move {
            let version = version.map(|number| mount.to_inner_number(number));
            let items = mount.vault.list_tree(&mount.to_inner_path(&root), version).await?;
            // The caller repeats the listing in the share.
            if mount.attachment.is_none() && version.is_none() {
                mount.vault.check_detached(&root)?;
            }
            Ok((mount.attachment.is_some(), Vec::from_iter(items.into_iter().map(|item| mount.to_outer_item(item)))))
        };
        let (is_share, mut items) = self.route(path, version, |mount| list_mount(mount, path.clone())).await?;
        if is_share {
            items.splice(..0, self.vault().get_item(path));
            return Ok(Partial { value: items, failures: Vec::new() });
        }
        let mut attachments = self.list_attachments(path);
        if let Some(mut version) = version {
            if DISPLACED_NUMBERS.contains(&version) {
                version -= DISPLACED_NUMBERS.start;
            }
            attachments.retain(|attachment| attachment.number <= Some(version) && attachment.path != *path);
            let to_failure = |path: VaultPath| (path.clone(), FileError::UnversionedShare { path });
            let failures = attachments.into_iter().map(|attachment| to_failure(attachment.path)).collect();
            return Ok(Partial { value: items, failures });
        }
        // Another call may have replayed an attachment since the listing.
        items.retain(|item| self.find_attachment(&item.path).is_none_or(|attachment| attachment.path == item.path));
        let list_share = |mount: Mount| list_mount(mount.clone(), mount.get_root());
        let Partial { value, failures } = self.run_in_shares(attachments, list_share).await;
        if !value.is_empty() {
            items.extend(value.into_iter().flat_map(|(_, items)| items));
            items.sort_by(|left, right| left.path.cmp(&right.path));
        }
        Ok(Partial { value: items, failures })
    }

    /// Like [`crate::Vault::list_history`]. The versions of each bucket are in order, and those of the vault come first.
    pub async fn list_history(&self, path: &VaultPath) -> Result<Partial<Vec<(VaultPath, Version)>>> {
        self.vault().refresh().await?;
        let enclosing = self.find_attachment(path);
        if let Some(attachment) = enclosing.as_ref().filter(|attachment| attachment.path != *path) {
            self.load_share_changes(attachment).await?;
        }
        let mut history = allow_absence(self.vault().list_history(path).await)?.unwrap_or_default();
        let attachments = enclosing.clone().map_or_else(|| self.list_attachments(path), |attachment| vec![attachment]);
        // The move to a share is no removal, and the numbers from the offset on select the folder's versions.
        history.retain(|(path, version)| match attachments.iter().find(|item| path.is_within(&item.path)) {
            Some(attachment) if *path != attachment.path => {
                !self.is_share_version(attachment, Some(version.number))
                    && (version.state != VersionState::Removed || Some(version.number) != attachment.number)
            }
            // The number of a later change of the directory's attributes would select one of the folder's versions.
            Some(attachment) => version.write_number == version.number || Some(version.number) < attachment.number,
            None => true,
        });
        let displaced_mount = Mount { version_offset: DISPLACED_NUMBERS.start, ..self.get_root_mount() };
        for entry in &mut history {
            let attachment =
                enclosing.as_ref().or_else(|| attachments.iter().find(|item| entry.0.is_within(&item.path)));
            let earlier_offset = attachment.and_then(|attachment| self.get_earlier_offset(attachment));
            if earlier_offset.is_some_and(|offset| entry.1.number >= offset) {
                *entry = displaced_mount.to_outer_version(entry.clone());
            }
        }
        let list_share = |mount: Mount| async move {
            let root = if path.is_within(&mount.get_root()) { mount.to_inner_path(path) } else { VaultPath::default() };
            let versions = allow_absence(mount.vault.list_history(&root).await)?.into_iter().flatten();
            Ok(Vec::from_iter(versions.map(|version| mount.to_outer_version(version))))
        };
        let Partial { value, mut failures } = self.run_in_shares(attachments, list_share).await;
        history.extend(value.into_iter().flatten());
        if let Some((_, error)) = failures.pop_if(|_| enclosing.is_some()) {
            return Err(error);
        }
        if history.is_empty() && !path.is_root() {
            return Err(FileError::NotFound { path: path.clone() });
        }
        Ok(Partial { value: history, failures })
    }

    /// Replays the vault, and the shared folder that holds `path`, up to fresh checkpoints.
    pub async fn refresh_path(&self, path: &VaultPath) -> Result<()> {
        self.vault().refresh().await?;
        let Some(attachment) = self.find_attachment(path) else { return Ok(()) };
        match self.run_in_share(&attachment, |mount| async move { mount.vault.refresh().await }).await {
            // The directory itself is the vault's, so the user can still remove it.
            Err(FileError::ShareEnded { .. }) if attachment.path == *path => Ok(()),
            result => result.map(drop),
        }
    }

    /// Like [`crate::Vault::get_item`], as of the last [`Self::refresh_path`] of `path`.
    pub fn get_item(&self, path: &VaultPath) -> Option<Item> {
        let mount = self.find_open_mount(&path.parent()?)?;
        mount.vault.get_item(&mount.to_inner_path(path)).map(|item| mount.to_outer_item(item))
    }

    /// Like [`crate::Vault::list_children`], as of the last [`Self::refresh_path`] of `directory`.
    pub fn list_children(&self, directory: &VaultPath) -> Vec<Item> {
        let Some(mount) = self.find_open_mount(directory) else { return Vec::new() };
        mount
            .vault
            .list_children(&mount.to_inner_path(directory))
            .into_iter()
            .map(|item| mount.to_outer_item(item))
            .collect()
    }

    /// Like [`crate::Vault::read_item_range`], for a result of [`Self::get_item`].
    pub fn read_item_range(&self, item: Item, range: Range<u64>) -> Result<FileStream> {
        let mount = self.find_open_mount(&item.path).ok_or_else(|| FileError::NotFound { path: item.path.clone() })?;
        let item = Item { path: mount.to_inner_path(&item.path), version: mount.to_inner_number(item.version), ..item };
        let file = mount.vault.read_item_range(item, range).map_err(|error| mount.to_outer_error(error))?;
        Ok(mount.into_outer_stream(file))
    }

    fn find_open_mount(&self, path: &VaultPath) -> Option<Mount> {
        self.find_attachment(path)
            .map_or_else(|| Some(self.get_root_mount()), |attachment| self.find_open_share(&attachment))
    }

    /// Like [`crate::Vault::read_versioned_file`].
    pub async fn read_versioned_file(&self, path: &VaultPath, version: Option<u64>) -> Result<(Vec<u8>, FileVersion)> {
        let read_file = |mount: Mount| async move {
            let version = version.map(|number| mount.to_inner_number(number));
            let (contents, version) = mount.vault.read_versioned_file(&mount.to_inner_path(path), version).await?;
            Ok((contents, mount.to_outer_file_version(version)))
        };
        self.route(path, version, read_file).await
    }

    /// Like [`crate::Vault::read_range`].
    pub async fn read_range(&self, path: &VaultPath, version: Option<u64>, range: Range<u64>) -> Result<FileStream> {
        let range = &range;
        let open_file = |mount: Mount| async move {
            let version = version.map(|number| mount.to_inner_number(number));
            let file = mount.vault.read_range(&mount.to_inner_path(path), version, range.clone()).await?;
            Ok(mount.into_outer_stream(file))
        };
        self.route(path, version, open_file).await
    }
}

pub(super) fn allow_absence<T>(result: Result<T>) -> Result<Option<T>> {
    match result {
        Err(FileError::NotFound { .. }) => Ok(None),
        result => result.map(Some),
    }
}
