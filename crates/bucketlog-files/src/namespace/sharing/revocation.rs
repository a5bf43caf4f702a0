//! Completes the revocation of a device in the user's own shared folders, and in those of other users.

use std::collections::BTreeMap;
use std::time::Duration;

use bucketlog_client::{Error, ErrorKind, Source, UnavailableCause};
use bucketlog_proof::bucket_index::get_first_index;
use bucketlog_proof::{BucketId, PublicKey};
use bucketlog_runtime::time::timeout;
use futures::future::join_all;
use futures::stream::{self, StreamExt};
use itertools::Itertools;

use crate::catalog::AttachmentChange;
use crate::devices::{finish_revocation, update_bucket_keys};
use crate::error::{FileError, Result};
use crate::record::Operation;
use crate::{Attachment, BucketAccess, Item, Namespace, Node, Vault, VaultOptions};

/// The most buckets that one revocation changes at once. Each takes a policy lease.
const BUCKET_CONCURRENCY: usize = 128;
/// How long a revocation reads a vault that an import has replaced, which is often lost.
const REPLACED_VAULT_TIMEOUT: Duration = Duration::from_secs(10);
/// How often a bucket may be replaced during its update.
const MAX_SUCCESSOR_COUNT: usize = 8;

/// The result of [`Namespace::finish_revocation`].
#[derive(Debug, Default)]
pub struct ShareRevocation {
    /// The identities of the members that were removed from the user's own folders.
    pub removed_keys: Vec<PublicKey>,
    /// The folders of other users that were detached from the vault.
    pub left_folders: Vec<Attachment>,
    /// What could not be checked about folders that the user's vault does not have.
    pub warnings: Vec<String>,
}

/// Why a revocation visits a bucket.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Relation {
    /// The user owns the folder or is its registered member, or the vault has it.
    Current,
    /// Only a former attachment or a replaced vault has the folder.
    Former,
}

/// The result of a revocation in one bucket.
enum BucketUpdate {
    /// It has the removed keys.
    Complete(Vec<PublicKey>),
    /// A bucket without registered members refuses the device, which does not show that the user's access has ended.
    RefusesDevice,
    /// Such a bucket refuses the recovery phrase, so the access has ended.
    RefusesPhrase,
}

impl Namespace {
    /// Completes the revocation of one of the user's devices in every shared folder, also in those that the user has left
    /// or not accepted yet. In the user's own, it also removes the members that one of the devices `granters` may have added.
    /// It leaves each folder that they may have accepted, whose owner would read what the user stores there. With the
    /// phrase, it also leaves each folder from which release 0.4 has removed the user.
    ///
    /// It finishes all other folders before it returns an error that names each unfinished one, and a repeat continues.
    pub async fn finish_revocation(&self, granters: &[PublicKey]) -> Result<ShareRevocation> {
        let (client, identity) = (self.get_client()?, self.get_identity());
        let (mut result, mut failures) = (ShareRevocation::default(), Vec::new());
        // Each bucket's name in messages, and its relation.
        let (mut targets, mut share_ids, mut ended_ids) = (BTreeMap::new(), BTreeMap::new(), Vec::new());
        for bucket in client.list_member_buckets(identity).await? {
            targets.insert(bucket, (format!("the bucket {bucket}, to which this user is invited"), Relation::Current));
        }
        for index in client.list_share_indexes(&identity).await? {
            let bucket = BucketId::derive(&identity, index);
            targets.insert(bucket, (format!("the bucket {bucket}"), Relation::Current));
        }
        failures
            .extend(self.vault().refresh().await.err().map(|error| ("the vault's list of folders".to_owned(), error)));
        let mut attachments = self.list_replaced_attachments(&mut result.warnings).await?;
        attachments.extend(list_all_attachments(self.vault()));
        let current = self.vault().list_shares();
        for attachment in attachments.iter().rev().unique_by(|attachment| attachment.share.get_id()) {
            let name = format!("the shared folder {}", attachment.path);
            match self.find_current_bucket(attachment).await {
                Ok(bucket) => {
                    let relation = if current.contains(attachment) { Relation::Current } else { Relation::Former };
                    share_ids.extend(bucket.map(|bucket| (bucket, attachment.share.get_id())));
                    targets.extend(bucket.map(|bucket| (bucket, (name, relation))));
                }
                Err(error) => failures.push((name, error)),
            }
        }
        let update_target =
            |(bucket, target)| async move { (self.update_bucket(bucket, granters).await, bucket, target) };
        let updates = stream::iter(targets).map(update_target).buffered(BUCKET_CONCURRENCY).boxed();
        for (update, bucket, (name, relation)) in updates.collect::<Vec<_>>().await {
            let reason = "it refuses this device, because its owner has removed this user or a stolen device has replaced \
                          the user's key there; `bucketlog devices revoke --use-phrase` covers both cases";
            match update {
                Ok(BucketUpdate::Complete(removed_keys)) => result.removed_keys.extend(removed_keys),
                Ok(BucketUpdate::RefusesPhrase) => ended_ids.extend(share_ids.get(&bucket).copied()),
                Ok(BucketUpdate::RefusesDevice) if relation == Relation::Current => {
                    failures.push((name, FileError::InvalidInput(reason.to_owned())))
                }
                Ok(BucketUpdate::RefusesDevice) => {
                    result.warnings.push(format!("cannot check {name}, which the user has left: {reason}"))
                }
                Err(error) => failures.push((name, error)),
            }
        }
        // While the vault has such a folder, each later revocation would need the phrase.
        let (ended, mut accepted): (Vec<_>, Vec<_>) =
            current.into_iter().partition(|item| ended_ids.contains(&item.share.get_id()));
        accepted.retain(|item| !self.is_own(item) && !granters.is_empty());
        if !accepted.is_empty() {
            let folders = client.list_acceptances(identity, granters).await?;
            accepted.retain(|attachment| !folders.contains(&attachment.share.get_id()));
        }
        for attachment in accepted.into_iter().chain(ended) {
            match self.leave_folder(&attachment).await {
                Ok(()) => result.left_folders.push(attachment),
                Err(error) => failures.push((format!("the shared folder {}", attachment.path), error)),
            }
        }
        if failures.is_empty() { Ok(result) } else { Err(report_failures(&failures, &result)) }
    }

    /// After an import or a switch, leaves and returns each folder of another user that a revocation may have left: no
    /// current device has accepted it, and the vault that this one has last replaced lacks it or is unreadable.
    pub async fn leave_reattached_folders(&self) -> Result<Vec<Attachment>> {
        let (client, identity) = (self.get_client()?, self.get_identity());
        let Some(set) = client.get_device_set(identity).await?.filter(|set| set.revocation_version > 0) else {
            return Ok(Vec::new());
        };
        // An import also works for files that this device cannot decrypt.
        if let Err(error @ FileError::Client(_)) = self.vault().refresh().await {
            return Err(error);
        }
        let revoked_keys = Vec::from_iter(set.revoked_devices.iter().map(|device| device.key));
        let accepted = client.list_acceptances(identity, &revoked_keys).await?;
        let mut attachments = self.vault().list_shares();
        attachments.retain(|item| !self.is_own(item) && !accepted.contains(&item.share.get_id()));
        if attachments.is_empty() {
            return Ok(attachments);
        }
        let (accesses, mut predecessor_folders) = (self.list_other_vaults().await?, Vec::new());
        let last_predecessor = client.find_last_predecessor(self.vault().0.bucket).await?;
        for access in accesses.iter().filter(|access| last_predecessor.is_none_or(|bucket| bucket == access.bucket())) {
            let successor_index = client.get_agreement(access.bucket()).await?.successor_index;
            if successor_index.is_some_and(|index| BucketId::derive(&identity, index) == self.vault().0.bucket) {
                let vault = timeout(REPLACED_VAULT_TIMEOUT, self.read_other_vault(access)).await;
                let shares = vault.ok().and_then(|result| result.ok()?).map(|vault| vault.list_shares());
                predecessor_folders.push(Vec::from_iter(shares.iter().flatten().map(|item| item.share.get_id())));
            }
        }
        if accesses.is_empty() || !predecessor_folders.is_empty() {
            attachments.retain(|item| predecessor_folders.iter().any(|ids| !ids.contains(&item.share.get_id())));
        }
        for attachment in &attachments {
            self.leave_folder(attachment).await?;
        }
        Ok(attachments)
    }

    /// Leaves a folder that the user may still expect. The same record creates an empty directory at its path, by which
    /// `sync` tells that from `rm`.
    #[doc(hidden)]
    pub async fn leave_folder(&self, Attachment { share, path, number }: &Attachment) -> Result<()> {
        let removal = AttachmentChange::Remove { id: share.get_id(), is_attached: number.is_some() };
        let directory = self.vault().get_item(path).filter(|item| number.is_some() && item.node.is_directory());
        let write = directory.map(|Item { path, node, .. }| Operation::Write {
            path,
            base: None,
            node: Node::clone(&node),
            locations: Vec::new(),
            edit: None,
        });
        self.vault().append_record([Operation::ChangeAttachment(removal)].into_iter().chain(write).collect()).await?;
        self.vault().cache_saved_write().await;
        Ok(())
    }

    /// Returns the last successor of the folder's bucket, unless the network lacks that bucket.
    pub(super) async fn find_current_bucket(&self, attachment: &Attachment) -> Result<Option<BucketId>> {
        let (client, access) = (self.get_client()?, &attachment.share.access);
        let key = self.load_share_keys(access, true).await?.signing_key().clone();
        match client.follow_successors(&access.owner, get_first_index(access.bucket_index), &key).await {
            // The share is on the network from which the vault was imported, or is not paid for yet.
            Err(Error::BucketNotFound { .. }) => Ok(None),
            result => Ok(Some(BucketId::derive(&access.owner, result?))),
        }
    }

    /// Completes the revocation in `bucket` or its last successor.
    async fn update_bucket(&self, mut bucket: BucketId, granters: &[PublicKey]) -> Result<BucketUpdate> {
        let (client, keys) = (self.get_client()?, &self.0.keys);
        for _ in 0..MAX_SUCCESSOR_COUNT {
            let handle = client.open_bucket(bucket, keys.signing_key()).await?;
            let ((state, agreement), owner) = (client.get_replacement_state(bucket).await?, handle.record().owner);
            let successor_index = agreement.successor_index.filter(|index| BucketId::derive(&owner, *index) != bucket);
            let result = match successor_index {
                // Its commit takes the grants of its source, which is another target.
                _ if state.is_unfinished_import => Ok(Vec::new()),
                Some(bucket_index) => Err(FileError::BucketReplaced { bucket_index }),
                None if agreement.is_closed => Ok(Vec::new()),
                None if owner == self.get_identity() => finish_revocation(&handle, granters).await,
                None => match update_bucket_keys(client, keys, bucket).await {
                    Err(error) if error.is_unauthorized() => {
                        return Ok(match client.list_registered_members(bucket).await? {
                            Some(_) => BucketUpdate::Complete(Vec::new()),
                            None if keys.is_device() => BucketUpdate::RefusesDevice,
                            None => BucketUpdate::RefusesPhrase,
                        });
                    }
                    result => result.map(|()| Vec::new()),
                },
            };
            match result {
                Err(FileError::BucketReplaced { bucket_index }) => bucket = BucketId::derive(&owner, bucket_index),
                result => return result.map(BucketUpdate::Complete),
            }
        }
        Err(Error::Unavailable(UnavailableCause::ReplacementConflict { bucket }).into())
    }

    /// Lists the folders of the user's other vaults. The ledger does not list the user for a folder of release 0.4, and
    /// an import or a switch can drop its attachment.
    async fn list_replaced_attachments(&self, warnings: &mut Vec<String>) -> Result<Vec<Attachment>> {
        let accesses = self.list_other_vaults().await?;
        let reads = accesses.iter().map(|access| timeout(REPLACED_VAULT_TIMEOUT, self.read_other_vault(access)));
        let mut attachments = Vec::new();
        for (access, result) in accesses.iter().zip(join_all(reads).await) {
            match result {
                Ok(Ok(vault)) => attachments.extend(vault.iter().flat_map(list_all_attachments).filter(|item| !self.is_own(item))),
                _ => warnings.push(format!(
                    "cannot read the replaced vault {}; if only that has a folder that another user shared with release \
                     0.4, ask that user to repeat `bucketlog share`",
                    access.bucket()
                )),
            }
        }
        Ok(attachments)
    }

    async fn list_other_vaults(&self) -> Result<Vec<BucketAccess>> {
        let to_access = |bucket_index| BucketAccess { bucket_index, ..self.0.keys.derive_owner_access() };
        let accesses = (0..self.get_client()?.find_unused_bucket_index(&self.get_identity()).await?).map(to_access);
        Ok(accesses.filter(|access| access.bucket() != self.vault().0.bucket).collect())
    }

    /// Returns `None` if the bucket of `access` is deleted, or is an unfinished import.
    async fn read_other_vault(&self, access: &BucketAccess) -> Result<Option<Vault>> {
        let (client, keys) = (self.get_client()?, &self.0.keys);
        let (state, agreement) = client.get_replacement_state(access.bucket()).await?;
        if agreement.is_closed || state.is_unfinished_import {
            return Ok(None);
        }
        let options = VaultOptions { allows_replaced_bucket: true, ..VaultOptions::default() };
        let bucket = client.open_bucket(access.bucket(), keys.signing_key()).await?;
        let vault = Vault::open(bucket, keys, access, options).await?;
        vault.refresh().await?;
        Ok(Some(vault))
    }
}

/// Lists the former attachments of `vault`, oldest first, and then the current ones.
fn list_all_attachments(vault: &Vault) -> Vec<Attachment> {
    let former = Vec::from_iter(vault.0.state.read().catalog.attachments.list_former().cloned());
    [former, vault.list_shares()].concat()
}

/// Returns an error of the kind `Unavailable` if a repeat may succeed for all of `failures`.
fn report_failures(failures: &[(String, FileError)], result: &ShareRevocation) -> FileError {
    let causes = failures.iter().map(|(name, error)| format!("the revocation is unfinished in {name}: {error}"));
    let removed = result.removed_keys.iter().map(|key| format!("it has removed the member {key}"));
    let left = result.left_folders.iter().map(|folder| format!("it has left the shared folder {}", folder.path));
    let message = causes.chain(removed).chain(left).join("; ");
    let is_transient = |(_, error): &(String, FileError)| matches!(error, FileError::Client(cause) if cause.kind() == ErrorKind::Unavailable);
    match failures.iter().all(is_transient) {
        true => Error::Unavailable(UnavailableCause::Application(Source::new(message))).into(),
        false => FileError::InvalidInput(message),
    }
}
