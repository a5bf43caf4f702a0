//! Finds the user's shared folders whose buckets the ledger does not have.
//!
//! After an accepted loss, the ledger can lack a bucket that its primaries still serve to all members. Only the vault then
//! names that bucket, and only a device that has stored its record can reach it. An import of its export creates it again.

use std::sync::atomic::Ordering;

use bucketlog_client::{Bucket, Error, UnavailableCause};
use bucketlog_proof::bucket_index::get_first_index;

use super::{Namespace, OwnShare};
use crate::Attachment;
use crate::error::{FileError, Result};

impl Namespace {
    /// Like [`Self::list_own_shares`], but fails unless the list has the current bucket of each own folder that the vault
    /// has attached and that is not deleted.
    pub async fn list_exported_shares(&self) -> Result<Vec<OwnShare>> {
        if self.check_own_vault().is_err() {
            return Ok(Vec::new());
        }
        // An export copies ciphertext, so it also works for files that this device cannot decrypt.
        if let Err(error @ FileError::Client(_)) = self.vault().refresh().await {
            return Err(error);
        }
        let shares = self.list_own_shares(false).await?;
        for attachment in self.list_own_attachments() {
            if !shares.iter().any(|listed| listed.bucket.id() == attachment.share.access.bucket()) {
                self.check_known_bucket(&attachment).await?;
            }
        }
        Ok(shares)
    }

    /// Lists the own folders that the cached vault has attached.
    pub(super) fn list_own_attachments(&self) -> Vec<Attachment> {
        let mut shares = self.vault().list_shares();
        shares.retain(|attachment| self.is_own(attachment) && attachment.number.is_some());
        shares
    }

    /// Returns the bucket of the own folder `attachment` if this device has its record and the ledger does not.
    pub(super) async fn find_lost_bucket(&self, attachment: &Attachment) -> Result<Option<Bucket>> {
        let (client, bucket) = (self.get_client()?, attachment.share.access.bucket());
        if client.ledger().get_bucket(bucket).await.map_err(Error::from)?.is_some() {
            return Ok(None);
        }
        match client.open_bucket(bucket, self.0.keys.signing_key()).await {
            Err(Error::BucketNotFound { .. }) => Ok(None),
            result => Ok(Some(result?)),
        }
    }

    /// Fails if the deletion of an own folder among the attached `shares` would leave a bucket that the ledger has lost.
    pub(super) async fn check_deletable_shares(&self, shares: &[Attachment]) -> Result<()> {
        let is_checked = |item: &&Attachment| self.is_own(item) && self.get_client().is_ok();
        for attachment in shares.iter().filter(is_checked) {
            if self.find_lost_bucket(attachment).await?.is_some() {
                return Err(FileError::InvalidInput(format!(
                    "the ledger has lost the bucket of the shared folder {}, so it cannot delete it for the members; run \
                     `bucketlog export` and `bucketlog import` first",
                    attachment.path
                )));
            } else if !self.vault().0.allows_lost_entries.load(Ordering::Relaxed) {
                self.check_known_bucket(attachment).await?;
            }
        }
        Ok(())
    }

    /// Fails unless the ledger has the bucket of the own folder `attachment`, or the one that an import from another
    /// network has made of it.
    async fn check_known_bucket(&self, Attachment { share, path, .. }: &Attachment) -> Result<()> {
        let (client, access) = (self.get_client()?, &share.access);
        if client.ledger().get_bucket(access.bucket()).await.map_err(Error::from)?.is_some() {
            return Ok(());
        }
        let first_index = get_first_index(access.bucket_index);
        match client.follow_successors(&access.owner, first_index, self.0.keys.signing_key()).await {
            Err(Error::BucketNotFound { .. } | Error::Unavailable(UnavailableCause::AmbiguousSuccessor { .. })) => {
                Err(FileError::InvalidInput(format!(
                    "the ledger has no bucket for the shared folder {path}; if it has lost that, run `bucketlog export` and \
                     `bucketlog import` on a device that can read the folder; if an import has left the folder out, remove \
                     it with `bucketlog rm --allow-missing`"
                )))
            }
            result => Ok(result.map(drop)?),
        }
    }
}
