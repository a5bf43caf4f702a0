//! Invitations and members.

mod revocation;

use bucketlog_client::Bucket;
use bucketlog_proof::bucket_index::{get_first_index, is_share_index};
use bucketlog_proof::devices::DeviceOperation;
use bucketlog_proof::policy::KeyAccess;
use bucketlog_proof::{BucketId, PublicKey};
use bucketlog_runtime::time::timeout;
use bucketlog_vault_core::{Invitation, InvitationError};
use futures::future::join_all;

pub use self::revocation::ShareRevocation;
use super::keys::derive_bucket_access;
use super::{LEDGER_TIMEOUT, Mount, Namespace};
use crate::catalog::AttachmentChange;
use crate::devices::update_bucket_keys;
use crate::error::{FileError, Result};
use crate::{Attachment, BucketAccess, Share, VaultPath};

/// Separates an invitation from the hex digits of the file keys, if the log could not take them.
const FILE_KEYS_SEPARATOR: char = '.';

/// A user who has access to a shared folder, other than its owner.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Member {
    /// The result of that user's [`Namespace::get_identity`].
    pub identity: PublicKey,
    /// What all of that user's devices may do.
    pub access: KeyAccess,
}

/// One result of [`Namespace::list_shares`].
#[derive(Debug)]
pub struct ShareStatus {
    /// The folder. It has no number if its creation is unfinished.
    pub attachment: Attachment,
    /// Its current bucket and its members, or why they cannot be read.
    pub members: Result<(BucketId, Vec<Member>)>,
}

/// The current bucket of one of the user's own shared folders.
#[derive(Clone)]
pub struct OwnShare {
    /// The folder's path, if the cached vault has it.
    pub path: Option<VaultPath>,
    /// The bucket's index and data key.
    pub access: BucketAccess,
    /// A handle with this device's key.
    pub bucket: Bucket,
    /// True if the ledger has lost the bucket, so that no transaction can change it.
    pub is_lost: bool,
}

impl Namespace {
    /// Gives the user `identity` access to the directory `path`, after [`Self::create_share`], and returns the invitation.
    ///
    /// Only that user can accept it, so any channel may carry it. A repeat replaces the user's access.
    pub async fn share_folder(&self, path: &VaultPath, identity: PublicKey, access: KeyAccess) -> Result<String> {
        let client = self.get_client()?;
        let reject_identity = |reason: &str| Err(FileError::InvalidInput(format!("the identity {identity} {reason}")));
        if identity == self.get_identity() {
            return reject_identity(
                "is this user's own; pass the one that the other user's `bucketlog identity` prints",
            );
        } else if client
            .ledger()
            .get_bucket(BucketId::derive(&identity, 0))
            .await
            .map_err(bucketlog_client::Error::from)?
            .is_none()
        {
            return reject_identity("has no vault on this network; pass the one that `bucketlog identity` prints");
        } else if access == KeyAccess::Audit {
            return reject_identity("cannot be an auditor of a shared folder");
        }
        let invite_member = |Mount { vault, bucket, attachment, .. }| async move {
            let (bucket, attachment) = bucket.zip(attachment).expect("the share is on the network");
            bucket.set_member_access(identity, Some(access)).await?;
            let recipient = client.get_member_key(identity).await?;
            let invitation =
                Invitation::create_for_access(&self.0.keys, &attachment.share.access, client.network_id(), recipient);
            let invitation = invitation.map_err(convert_invitation_error)?;
            match vault.share_file_key().await {
                // A full or unpaid bucket accepts a policy but no key entry.
                Err(error) if error.is_refused_by_majority() => {
                    Ok(format!("{invitation}{FILE_KEYS_SEPARATOR}{}", hex::encode(vault.seal_file_keys().await?)))
                }
                result => result.map(|()| invitation.to_string()),
            }
        };
        self.run_in_share(&self.create_share(path).await?, invite_member).await
    }

    /// Attaches the folder of `invitation` at `path`, which must be absent or an empty directory, for all of the user's devices.
    ///
    /// Anyone who knows an identity can invite it, and then read what it stores there. With `expected_owner`, it refuses any
    /// other user's invitation.
    pub async fn accept_share(
        &self,
        invitation: &str,
        path: &VaultPath,
        expected_owner: Option<PublicKey>,
    ) -> Result<Attachment> {
        self.check_own_vault()?;
        let (client, (text, file_keys)) =
            (self.get_client()?, invitation.split_once(FILE_KEYS_SEPARATOR).unwrap_or((invitation, "")));
        let invitation: Invitation = text.parse().map_err(convert_invitation_error)?;
        let file_keys = hex::decode(String::from_iter(file_keys.split_whitespace()));
        let file_keys = file_keys.map_err(|_| convert_invitation_error(InvitationError::Malformed))?;
        let access = invitation.accept(&self.load_member_keys(true).await?, client.network_id());
        let share = Share { access: access.map_err(convert_invitation_error)?, file_keys };
        let owner = share.access.owner;
        if let Some(expected) = expected_owner.filter(|expected| *expected != owner) {
            return Err(FileError::InvalidInput(format!("the invitation is from {owner}, not from {expected}")));
        } else if owner == self.get_identity() || !is_share_index(share.access.bucket_index) {
            return Err(FileError::InvalidInput("the invitation is for a whole vault; use `bucketlog join`".into()));
        }
        self.vault().refresh().await?;
        let existing = self.vault().list_shares().into_iter().find(|other| other.share.get_id() == share.get_id());
        let existing = existing.filter(|existing| existing.number.is_some());
        if let Some(Attachment { path: other, .. }) = existing.as_ref().filter(|existing| existing.path != *path) {
            return Err(FileError::InvalidInput(format!(
                "the folder is already attached at {other}; `bucketlog mv` moves it"
            )));
        }
        let invited = Attachment { share: share.clone(), path: path.clone(), number: None };
        self.run_in_share(&invited, |mount| async move { mount.vault.refresh().await }).await?;
        let acceptance = DeviceOperation::RecordAcceptance(share.get_id());
        client.execute_device_operation(self.0.keys.signing_key(), acceptance).await?;
        match existing {
            Some(_) => drop(self.change_attachments([AttachmentChange::Add { share, path: path.clone() }]).await?),
            None => self.attach_empty_directory(&share, path, true).await?,
        }
        let attachment = self.find_attachment(path).ok_or_else(|| FileError::ChangingFolder { path: path.clone() })?;
        // A revocation since the check has not found the share in the vault.
        self.update_share_keys(&attachment).await.map(|()| attachment)
    }

    /// Ends the access of the user `identity` to the shared folder `path`. That user cannot decrypt what is written after
    /// this returns. The result is false if the user was no member.
    pub async fn unshare_folder(&self, path: &VaultPath, identity: PublicKey) -> Result<bool> {
        self.vault().refresh().await?;
        let to_error =
            || FileError::InvalidInput(format!("{path} is not a shared folder; `bucketlog shares` lists them"));
        let attachment =
            self.find_attachment(path).filter(|attachment| attachment.path == *path).ok_or_else(to_error)?;
        let revoke_member = |mount: Mount| async move {
            let bucket = mount.bucket.expect("the share is on the network");
            let is_member = bucket.get_policy().await?.find_member(&identity).is_some();
            // The entry also cancels a grant that has timed out.
            bucket.set_member_access(identity, None).await?;
            Ok(is_member)
        };
        self.get_client()?;
        self.run_in_share(&self.check_ownership(attachment)?, revoke_member).await
    }

    /// Lists the user's own and accepted shared folders, by path.
    pub async fn list_shares(&self) -> Result<Vec<ShareStatus>> {
        self.get_client()?;
        self.vault().refresh().await?;
        let list_members = |mount: Mount| async move {
            mount.vault.refresh().await?;
            let policy = mount.vault.0.state.read().policy().clone();
            let to_member = |identity| Some(Member { identity, access: policy.get_access(&identity)? });
            Ok((mount.vault.0.bucket, policy.members.iter().filter_map(|member| to_member(member.identity)).collect()))
        };
        let get_status = |attachment: Attachment| async move {
            let members = match attachment.number {
                Some(_) => self.run_in_share(&attachment, list_members).await,
                None => Ok((attachment.share.access.bucket(), Vec::new())),
            };
            ShareStatus { attachment, members }
        };
        let mut shares = self.vault().list_shares();
        shares.sort_by(|left, right| left.path.cmp(&right.path));
        Ok(join_all(shares.into_iter().map(get_status)).await)
    }

    /// Lists the buckets of the user's own shared folders, for exports, audits, renewals and migrations.
    ///
    /// The ledger has the list, so the vault may be lost. Without the ledger it is the vault's, which with `allows_cache`
    /// may be the cached one. The cached vault also supplies the buckets that the ledger has lost.
    pub async fn list_own_shares(&self, allows_cache: bool) -> Result<Vec<OwnShare>> {
        let client = self.get_client()?;
        if self.check_own_vault().is_err() {
            return Ok(Vec::new());
        }
        let list_attached = || self.list_own_attachments().into_iter();
        let mut lost_indexes = Vec::new();
        let indexes = match timeout(LEDGER_TIMEOUT, client.list_share_indexes(&self.get_identity())).await {
            Ok(Ok(mut indexes)) => {
                for attachment in list_attached() {
                    let index = attachment.share.access.bucket_index;
                    if !indexes.contains(&index) && self.find_lost_bucket(&attachment).await?.is_some() {
                        indexes.retain(|other| get_first_index(*other) != get_first_index(index));
                        indexes.push(index);
                        lost_indexes.push(index);
                    }
                }
                indexes
            }
            _ => {
                match allows_cache {
                    true => drop(timeout(LEDGER_TIMEOUT, self.vault().refresh()).await),
                    false => drop(self.vault().refresh().await?),
                }
                list_attached().map(|attachment| attachment.share.access.bucket_index).collect()
            }
        };
        let mut shares = Vec::new();
        for bucket_index in indexes {
            let access = derive_bucket_access(&self.0.keys, bucket_index);
            let id = Share { access: access.clone(), file_keys: Vec::new() }.get_id();
            let path =
                list_attached().find(|attachment| attachment.share.get_id() == id).map(|attachment| attachment.path);
            shares.push(OwnShare {
                path,
                bucket: client.open_bucket(access.bucket(), self.0.keys.signing_key()).await?,
                access,
                is_lost: lost_indexes.contains(&bucket_index),
            });
        }
        Ok(shares)
    }

    /// Gives the user's current devices the keys of every shared folder. They have them already, unless the recovery phrase
    /// has just enrolled the first device on this network, or a stolen device has locked the others out.
    pub async fn admit_devices(&self) -> Result<()> {
        self.vault().refresh().await?;
        let admit_devices = |Mount { vault, bucket, attachment, .. }| async move {
            let (bucket, attachment) = bucket.zip(attachment).expect("the share is on the network");
            match self.is_own(&attachment) {
                true => bucket.update_devices().await?,
                false => self.update_share_keys(&attachment).await?,
            }
            match vault.share_file_key().await {
                // A read-only member, or any user of a full bucket, appends no key entry.
                Err(error) if error.is_refused_by_majority() && vault.refresh().await.is_ok() => {
                    let Attachment { share, path, .. } = attachment;
                    let share = Share { file_keys: vault.seal_file_keys().await?.into(), ..share };
                    self.change_attachments([AttachmentChange::Add { share, path }]).await.map(drop)
                }
                result => result,
            }
        };
        self.get_client()?;
        self.run_in_shares(self.list_attachments(&VaultPath::default()), admit_devices).await.into_result().map(drop)
    }

    /// Makes the user's current group key its delegate in another user's folder, unless its access there has ended.
    pub(super) async fn update_share_keys(&self, attachment: &Attachment) -> Result<()> {
        let client = self.get_client()?;
        let Some(bucket) = self.find_current_bucket(attachment).await? else { return Ok(()) };
        if client.get_agreement(bucket).await?.is_closed {
            return Ok(());
        }
        match update_bucket_keys(client, &self.0.keys, bucket).await {
            Err(error) if error.is_unauthorized() => Ok(()),
            Err(FileError::BucketReplaced { .. }) => Err(FileError::ShareReplaced { path: attachment.path.clone() }),
            result => result,
        }
    }
}

fn convert_invitation_error(error: InvitationError) -> FileError {
    FileError::InvalidInput(match error {
        InvitationError::WrongRecipient { .. } => "the invitation is for another user's identity".to_owned(),
        InvitationError::Malformed => {
            "the invitation is malformed: expected the text that `bucketlog share` printed".to_owned()
        }
        error => error.to_string(),
    })
}
