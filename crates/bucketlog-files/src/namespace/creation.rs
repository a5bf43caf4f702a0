//! Moves a folder into a bucket of its own.
//!
//! The vault first records the share, so that any device can continue or cancel it. The files are then copied while the vault
//! still holds them. One record finally attaches the share, unless the folder has changed since the copy.

use std::ops::Range;

use bucketlog_client::{Bucket, Error, InputError};
use bucketlog_proof::bucket_index::{get_first_index, list_first_share_indexes};
use bucketlog_proof::market::SignUpRequest;

use super::keys::derive_bucket_access;
use super::{Mount, Namespace, ShareSource};
use crate::catalog::{AttachmentChange, Catalog, MAX_SHARE_COUNT};
use crate::error::{FileError, Result};
use crate::packs::add_pack_overhead;
use crate::record::Operation;
use crate::{Attachment, BucketAccess, Share, VaultPath};

/// How often a step is repeated because another device has changed the folder or the shares meanwhile.
pub(super) const MAX_ATTEMPTS: usize = 16;
/// The search for an owner's folders ends at [`MAX_SHARE_COUNT`] indexes that the ledger lacks, so fewer are reserved.
const MAX_RESERVED_FORMER_COUNT: usize = MAX_SHARE_COUNT / 2;
/// A bound on the records and snapshots of one path, besides its name.
const PATH_METADATA_BYTES: u64 = 512;

impl Namespace {
    /// Makes the directory `path` a shared folder without members, unless it is one. A repeat continues an interrupted call.
    ///
    /// The new bucket gets the vault's providers, manager and term. If another account renews the vault, this fails with
    /// [`FileError::UnpaidShare`] until that account has submitted the result of [`Self::create_share_request`].
    pub async fn create_share(&self, path: &VaultPath) -> Result<Attachment> {
        let attachment = self.add_share(path).await?;
        if attachment.number.is_some() {
            return Ok(attachment);
        }
        self.prepare_bucket(&attachment).await?;
        // The ledger may have lost an earlier folder's bucket with this index. The repeat then selects another.
        if self.get_client().is_ok() && self.has_members(&attachment).await? {
            return Box::pin(self.create_share(path)).await;
        }
        for _ in 0..MAX_ATTEMPTS {
            match self.run_in_share(&attachment, |mount| self.move_files(mount)).await {
                Ok(None) | Err(FileError::ConcurrentCollection) => {}
                Ok(Some(attached)) => {
                    // Another device may have begun to share the same folder.
                    for other in self.list_pending_shares(path) {
                        let id = other.share.get_id();
                        self.change_attachments([AttachmentChange::Remove { id, is_attached: false }]).await?;
                        self.delete_cancelled_buckets(&[other]).await?;
                    }
                    return Ok(attached);
                }
                Err(error) => return Err(error),
            }
        }
        Err(FileError::ChangingFolder { path: path.clone() })
    }

    /// Returns the user's consent to the bucket of the shared folder `path`, which the vault's payer submits like a sign-up.
    pub async fn create_share_request(&self, path: &VaultPath) -> Result<SignUpRequest> {
        let (attachment, client) = (self.add_share(path).await?, self.get_client()?);
        let status = client.get_bucket_status(self.vault().0.bucket).await?;
        let (quota_bytes, delegation) = (self.estimate_quota(path), status.delegation.as_deref().cloned());
        let primaries = client.select_eligible_primaries(status.summary.record.primaries, quota_bytes).await?;
        let bucket_index = attachment.share.access.bucket_index;
        let request =
            SignUpRequest::sign(self.0.keys.signing_key(), client.network_id(), bucket_index, primaries, delegation);
        Ok(SignUpRequest { quota_bytes, ..request })
    }

    /// Deletes the buckets of the unfinished shares among `shares` that a record has removed. Until that record, another
    /// device may attach them.
    pub(super) async fn delete_cancelled_buckets(&self, shares: &[Attachment]) -> Result<()> {
        for attachment in shares.iter().filter(|item| item.number.is_none() && self.is_own(item)) {
            let id = attachment.share.get_id();
            let is_removed = || self.vault().0.state.read().catalog.attachments.get_share(&id).is_none();
            if is_removed() && !self.has_members(attachment).await? && is_removed() {
                self.delete_buckets(&attachment.share).await?;
            }
        }
        Ok(())
    }

    /// Returns true if `rm` has removed the user's own folder `attachment`, and then deletes the bucket that an import of
    /// it has created meanwhile. `rm` does the same after its record, so one of the two finds that bucket.
    pub async fn delete_removed_share(&self, attachment: &Attachment) -> Result<bool> {
        self.vault().refresh().await?;
        let is_removed =
            self.vault().0.state.read().catalog.attachments.get_share(&attachment.share.get_id()).is_none();
        match attachment.number {
            _ if !is_removed || !self.is_own(attachment) => {}
            Some(_) => self.delete_buckets(&attachment.share).await?,
            None => self.delete_cancelled_buckets(std::slice::from_ref(attachment)).await?,
        }
        Ok(is_removed)
    }

    /// Deletes the bucket of the user's own `share`, and those that imports have replaced.
    pub(super) async fn delete_buckets(&self, share: &Share) -> Result<()> {
        if let ShareSource::Host(host) = &self.0.source {
            return host.delete_bucket(&share.access).await;
        }
        let (client, owner) = (self.get_client()?, self.get_identity());
        for index in self.list_bucket_indexes(share).await? {
            let bucket = bucketlog_proof::BucketId::derive(&owner, index);
            if !client.get_agreement(bucket).await?.is_closed {
                client.delete_bucket(self.0.keys.signing_key(), bucket).await?;
            }
        }
        Ok(())
    }

    /// Returns true if one of the buckets of the user's own `share` is not deleted.
    pub(super) async fn has_open_bucket(&self, share: &Share) -> Result<bool> {
        if let ShareSource::Host(host) = &self.0.source {
            return Ok(host.open_log(&share.access).is_some());
        }
        for index in self.list_bucket_indexes(share).await? {
            let bucket = bucketlog_proof::BucketId::derive(&self.get_identity(), index);
            if !self.get_client()?.get_agreement(bucket).await?.is_closed {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Returns the indexes of the buckets that the ledger has for the user's own `share`.
    pub(super) async fn list_bucket_indexes(&self, share: &Share) -> Result<Range<u32>> {
        let first_index = get_first_index(share.access.bucket_index);
        if let ShareSource::Host(_) = &self.0.source {
            return Ok(first_index..first_index + 1);
        }
        Ok(first_index..self.get_client()?.find_next_bucket_index(&self.get_identity(), first_index).await?)
    }

    /// Creates the bucket of `attachment` unless it exists, and gives the user's current devices access to it.
    async fn prepare_bucket(&self, attachment: &Attachment) -> Result<()> {
        if let ShareSource::Host(host) = &self.0.source {
            return host.create_bucket(&attachment.share.access).await;
        }
        let bucket = self.create_bucket(attachment).await?;
        // A log without a policy entry has a key that a revoked device may know.
        if bucket.head().await?.checkpoint.size == 0 {
            bucket.revoke_keys(&[]).await?;
        }
        Ok(bucket.update_devices().await?)
    }

    /// Returns the first index for a shared folder that has no bucket and is not `reserved`.
    async fn find_unused_index(&self, reserved: &[u32]) -> Result<Option<u32>> {
        if let ShareSource::Host(host) = &self.0.source {
            let is_created = |index| host.has_bucket(&derive_bucket_access(&self.0.keys, index));
            return Ok(list_first_share_indexes().find(|index| !reserved.contains(index) && !is_created(*index)));
        }
        Ok(self.get_client()?.find_unused_share_index(&self.get_identity(), reserved).await?)
    }

    /// Attaches `share` at `path`, which must be absent or an empty directory. With `is_new`, it adds the share first.
    #[doc(hidden)]
    pub async fn attach_empty_directory(&self, share: &Share, path: &VaultPath, is_new: bool) -> Result<()> {
        let (vault, id) = (self.vault(), share.get_id());
        for attempt in 1..=MAX_ATTEMPTS {
            vault.confirm_key().await?;
            vault.refresh_history().await?;
            let (operations, log_size) = {
                let state = vault.0.state.read();
                let catalog = &state.catalog;
                match catalog.attachments.get_share(&id).filter(|other| other.number.is_some()) {
                    Some(other) if other.path == *path => return Ok(()),
                    Some(Attachment { path, .. }) => {
                        let message = format!("the folder is already attached at {path}; `bucketlog mv` moves it");
                        return Err(FileError::InvalidInput(message));
                    }
                    None => check_location(catalog, path)?,
                }
                if catalog.has_children(path) {
                    let message = format!("{path} is not empty; choose a new path for the shared folder");
                    return Err(FileError::InvalidInput(message));
                }
                let (path, tree_hash) = (path.clone(), Catalog::default().hash_descendants(path));
                let attachment = Attachment { share: share.clone(), path: path.clone(), number: None };
                let renumbering =
                    vault.hides_versions(catalog, &attachment, &path).then(|| Operation::create_renumbering(id));
                let addition = is_new.then(|| AttachmentChange::Add { share: share.clone(), path: path.clone() });
                let changes = addition.into_iter().chain([AttachmentChange::Attach { id, path, tree_hash }]);
                (Vec::from_iter(changes.map(Operation::ChangeAttachment).chain(renumbering)), state.log_size)
            };
            // `Attach` would move a folder that another device has attached meanwhile. The last attempt accepts that, so
            // that another device's upload cannot block this one.
            vault.append_record_at(operations, (attempt < MAX_ATTEMPTS).then_some(log_size)).await?;
            vault.cache_saved_write().await;
            if self.find_attachment(path).is_some_and(|other| (other.share.get_id(), &other.path) == (id, path)) {
                return Ok(());
            }
            self.check_share_count()?;
        }
        Err(FileError::ChangingFolder { path: path.clone() })
    }

    /// Appends `changes` in one record. Returns false if one has no effect.
    ///
    /// A single `Add` only updates a share, and does not restore one that another device has removed.
    #[doc(hidden)]
    pub async fn change_attachments(&self, changes: impl IntoIterator<Item = AttachmentChange>) -> Result<bool> {
        let (vault, operations) = (self.vault(), Vec::from_iter(changes.into_iter().map(Operation::ChangeAttachment)));
        for attempt in 1..=MAX_ATTEMPTS {
            let mut log_size = None;
            if let [Operation::ChangeAttachment(AttachmentChange::Add { share, .. })] = &operations[..] {
                vault.confirm_key().await?;
                vault.refresh().await?;
                let state = vault.0.state.read();
                if state.catalog.attachments.get_share(&share.get_id()).is_none() {
                    return Ok(false);
                }
                // The last attempt has no condition, so that another device's upload cannot block it.
                log_size = (attempt < MAX_ATTEMPTS).then_some(state.log_size);
            }
            match vault.append_record_at(operations.clone(), log_size).await? {
                (_, Some(outcome)) => {
                    vault.cache_saved_write().await;
                    return Ok(outcome.rejected_indexes.is_empty());
                }
                _ if log_size.is_none() => break,
                _ => {}
            }
        }
        Err(FileError::ConcurrentCollection)
    }

    /// Fails for a guest of another user's vault.
    pub(super) fn check_own_vault(&self) -> Result<()> {
        let message = "this profile is a guest in another user's vault, and only its owner can attach, move or remove shared folders";
        let is_own = self.vault().0.initial_keyring.is_owner(&self.get_identity());
        if is_own { Ok(()) } else { Err(FileError::InvalidInput(message.into())) }
    }

    /// Returns the user's share for the directory `path`, after adding one to the vault if necessary.
    async fn add_share(&self, path: &VaultPath) -> Result<Attachment> {
        self.check_own_vault()?;
        self.vault().refresh().await?;
        for _ in 0..MAX_ATTEMPTS {
            if let Some(attachment) = self.find_attachment(path).filter(|attachment| attachment.path == *path) {
                return self.check_ownership(attachment);
            }
            check_location(&self.vault().0.state.read().catalog, path)?;
            if let Some(attachment) = self.list_pending_shares(path).into_iter().next() {
                match Box::pin(self.check_pending_share(&attachment)).await? {
                    Some(correction) => self.change_attachments([correction]).await?,
                    None => return Ok(attachment),
                };
                continue;
            }
            self.vault().get_item(path).ok_or_else(|| FileError::NotFound { path: path.clone() })?;
            self.check_share_count()?;
            // The primaries keep a former folder's log or its deletion, even if the ledger has lost the bucket.
            let former = Vec::from_iter(self.vault().0.state.read().catalog.attachments.list_former().cloned());
            let former = former.into_iter().rev().filter(|attachment| self.is_own(attachment));
            let own = self.vault().list_shares().into_iter().filter(|attachment| self.is_own(attachment));
            let own = own.chain(former.take(MAX_RESERVED_FORMER_COUNT));
            let reserved = Vec::from_iter(own.map(|attachment| get_first_index(attachment.share.access.bucket_index)));
            let bucket_index = self.find_unused_index(&reserved).await?;
            let to_error =
                || FileError::InvalidInput("this user has created the most shared folders that one can".into());
            let access = derive_bucket_access(&self.0.keys, bucket_index.ok_or_else(to_error)?);
            let share = Share { access, file_keys: Vec::new() };
            let addition = AttachmentChange::Add { share, path: path.clone() };
            self.vault().append_record(vec![Operation::ChangeAttachment(addition)]).await?;
            self.vault().cache_saved_write().await;
        }
        Err(FileError::ChangingFolder { path: path.clone() })
    }

    /// Returns the change that must precede the next copy into the unfinished share `attachment`, if any.
    async fn check_pending_share(&self, attachment: &Attachment) -> Result<Option<AttachmentChange>> {
        let Attachment { share, path, .. } = attachment;
        let removal = AttachmentChange::Remove { id: share.get_id(), is_attached: false };
        let is_deleted = if let ShareSource::Host(host) = &self.0.source {
            host.has_bucket(&share.access) && host.open_log(&share.access).is_none()
        } else {
            let (client, access) = (self.get_client()?, &share.access);
            let bucket_index =
                match client.follow_successors(&access.owner, access.bucket_index, self.0.keys.signing_key()).await {
                    Err(Error::BucketNotFound { .. }) => return Ok(None),
                    result => result?,
                };
            // An import has replaced the bucket.
            if bucket_index != access.bucket_index {
                let share = Share { access: BucketAccess { bucket_index, ..access.clone() }, ..share.clone() };
                return Ok(Some(AttachmentChange::Add { share, path: path.clone() }));
            }
            match client.get_agreement(access.bucket()).await {
                Err(Error::BucketNotFound { .. }) => return Ok(None),
                result => result?.is_closed,
            }
        };
        Ok((is_deleted || self.has_members(attachment).await?).then_some(removal))
    }

    /// Returns true if the bucket of the unfinished share `attachment` has members, whose files it may hold. It was then
    /// attached in a later state of the vault, which an import has rolled back, or has just been attached.
    pub(super) async fn has_members(&self, attachment: &Attachment) -> Result<bool> {
        let has_members = |mount: Mount| async move {
            mount.vault.refresh().await?;
            let state = mount.vault.0.state.read();
            Ok(!state.policy().members.is_empty() || !state.policy().writers.is_empty())
        };
        match self.run_in_share(attachment, has_members).await {
            Err(FileError::ShareEnded { .. }) => Ok(false),
            result => result,
        }
    }

    pub(super) fn check_ownership(&self, attachment: Attachment) -> Result<Attachment> {
        let Attachment { path, share, .. } = &attachment;
        let message = || format!("{path} belongs to {}, and only that user changes its members", share.access.owner);
        if self.is_own(&attachment) { Ok(attachment) } else { Err(FileError::InvalidInput(message())) }
    }

    fn check_share_count(&self) -> Result<()> {
        let message =
            || format!("the vault has {MAX_SHARE_COUNT} shared folders, which is the limit; remove one first");
        if self.vault().list_shares().len() < MAX_SHARE_COUNT {
            Ok(())
        } else {
            Err(FileError::InvalidInput(message()))
        }
    }

    /// Lists the user's shares for `path` that are not attached yet.
    pub(super) fn list_pending_shares(&self, path: &VaultPath) -> Vec<Attachment> {
        let mut shares = self.vault().list_shares();
        shares.retain(|attachment| attachment.number.is_none() && attachment.path == *path && self.is_own(attachment));
        shares
    }

    /// Creates the bucket unless it exists, and if the user pays for it, makes its plan fit the folder.
    async fn create_bucket(&self, Attachment { share, path, .. }: &Attachment) -> Result<Bucket> {
        let (client, key, vault) = (self.get_client()?, self.0.keys.signing_key(), self.vault().0.bucket);
        match client.prepare_share_bucket(key, vault, share.access.bucket_index, self.estimate_quota(path)).await {
            Err(Error::InvalidInput(InputError::RequestRequired { payer })) => {
                Err(FileError::UnpaidShare { path: path.clone(), payer })
            }
            result => Ok(result?),
        }
    }

    /// Returns a quota that holds the tree `path`, and leaves a quarter of that for its members.
    fn estimate_quota(&self, path: &VaultPath) -> u64 {
        let catalog = &self.vault().0.state.read().catalog;
        let estimate_bytes = |(path, versions): (&VaultPath, &Vec<crate::Version>)| {
            Some(
                add_pack_overhead(versions.last()?.node()?.size()) + path.as_bytes().len() as u64 + PATH_METADATA_BYTES,
            )
        };
        let byte_count = catalog.walk_tree(path).filter_map(estimate_bytes).fold(0, u64::saturating_add);
        byte_count.saturating_add(byte_count / 4)
    }
}

/// Fails unless a share can be attached at `path`.
pub(super) fn check_location(catalog: &Catalog, path: &VaultPath) -> Result<()> {
    let file = path.list_ancestors().find(|path| catalog.get_current(path).is_some() && !catalog.is_directory(path));
    let message = match (file, catalog.attachments.find_overlap(path)) {
        _ if path.is_root() => {
            "the root cannot be a shared folder; name a directory, or use `bucketlog grant`".to_owned()
        }
        (Some(file), _) => format!("{file} is not a directory, and only a directory can be a shared folder"),
        (_, Some(other)) if other.path == *path => format!("{path} is another shared folder; choose a new path"),
        (_, Some(other)) => format!("{path} overlaps the shared folder {}, and one cannot contain another", other.path),
        (None, None) => return Ok(()),
    };
    Err(FileError::InvalidInput(message))
}
