//! Follows a file through renames and into shared folders.

use std::sync::atomic::Ordering;

use bucketlog_proof::BucketId;

use super::{Mount, Namespace};
use crate::catalog::FileVersions;
use crate::error::{FileError, Result};
use crate::{Attachment, Location, Presence, Share, Vault, VaultPath};

impl Vault {
    /// Follows a `location` in this bucket up to the last replay. It loads the history if the file may have moved.
    ///
    /// The result is in a shared folder if that was created from the file's directory.
    #[doc(hidden)]
    pub async fn follow_path(&self, location: &Location) -> Result<Location> {
        let is_unmoved = {
            let state = self.0.state.read();
            state.log_size <= location.version.saturating_add(1) || state.catalog.is_unmoved(location)
        };
        if is_unmoved && self.0.has_catalog.load(Ordering::Relaxed) {
            return Ok(location.clone());
        }
        self.refresh_history().await?;
        Ok(self.0.state.read().catalog.follow_path(location, |share| self.is_own_share(share)))
    }

    /// Returns true if `share` belongs to the owner of this bucket.
    #[doc(hidden)]
    pub fn is_own_share(&self, share: &Share) -> bool {
        self.0.initial_keyring.is_owner(&share.access.owner)
    }
}

impl Mount {
    /// Returns the location of the inner `path` as of the last replay.
    #[doc(hidden)]
    pub fn get_location(&self, path: &VaultPath) -> Location {
        let state = self.vault.0.state.read();
        let exists = path.is_root() || state.catalog.get_current(path).is_some();
        Location {
            share: self.attachment.as_ref().map(|attachment| attachment.share.get_id()),
            path: path.clone(),
            version: state.log_size.saturating_sub(1),
            presence: if exists { Presence::Stored } else { Presence::New },
        }
    }
}

impl Namespace {
    /// Returns where the file of `location` is, as of fresh checkpoints, and the attachment of its shared folder.
    ///
    /// It fails with [`FileError::ShareEnded`] if that folder is detached, and with [`FileError::Attached`] if the file is
    /// the vault's and a shared folder has taken its path.
    #[doc(hidden)]
    pub async fn resolve_location(&self, location: &Location) -> Result<(Location, Option<Attachment>)> {
        self.vault().refresh().await?;
        let location = match location.share {
            Some(_) => location.clone(),
            None => self.vault().follow_path(location).await?,
        };
        let Some(attachment) = self.find_location_attachment(&location)? else {
            return self.vault().check_detached(&location.path).map(|()| (location, None));
        };
        let location = &location;
        let follow_path = |mount: Mount| async move {
            mount.vault.refresh().await?;
            mount.vault.follow_path(location).await
        };
        Ok((self.run_in_share(&attachment, follow_path).await?, Some(attachment)))
    }

    /// Returns true if a bucket other than the shared folder `id` [has a possible copy](crate::catalog::Catalog::has_possible_copy) of its
    /// `file`.
    pub(crate) async fn has_possible_copy(&self, id: BucketId, file: &FileVersions) -> Result<bool> {
        self.vault().refresh_history().await?;
        {
            let catalog = &self.vault().0.state.read().catalog;
            let attachments = catalog.attachments.list_former().chain(catalog.attachments.get_share(&id));
            let numbers = attachments.filter(|item| item.share.get_id() == id).filter_map(|item| item.number);
            if catalog.has_possible_copy(file, numbers.min().unwrap_or(0)) {
                return Ok(true);
            }
        }
        let mut attachments = self.list_attachments(&VaultPath::default());
        attachments.retain(|attachment| attachment.share.get_id() != id);
        let has_copy = |mount: Mount| async move {
            mount.vault.refresh_history().await?;
            Ok(mount.vault.0.state.read().catalog.has_possible_copy(file, 0))
        };
        let copies = self.run_in_shares(attachments, has_copy).await;
        if copies.value.contains(&true) {
            return Ok(true);
        }
        copies.into_result().map(|_| false).map_err(|error| match error {
            // The caller would take another folder's refusal or import for that of the folder `id`.
            FileError::Client(_) if !error.is_unauthorized() => error,
            error => FileError::InvalidInput(format!("cannot search the other shared folders for the file: {error}")),
        })
    }

    /// Returns the attachment of the shared folder of `location`, as of the last refresh, wherever that has moved.
    #[doc(hidden)]
    pub fn find_location_attachment(&self, location: &Location) -> Result<Option<Attachment>> {
        let Some(id) = location.share else { return Ok(None) };
        let attachments = &self.vault().0.state.read().catalog.attachments;
        if let Some(attachment) = attachments.get_share(&id).filter(|attachment| attachment.number.is_some()) {
            return Ok(Some(attachment.clone()));
        }
        let former = attachments.list_former().rfind(|former| former.share.get_id() == id);
        Err(FileError::ShareEnded { path: former.map(|former| former.path.clone()).unwrap_or_default() })
    }
}
