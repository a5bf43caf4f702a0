//! Finds the user's shared folders whose buckets the ledger does not have.
//!
//! After an accepted loss, the ledger can lack a bucket that its primaries still serve to all members. Only the vault then
//! names that bucket, and only a device that has stored its record can reach it. An import of its export creates it again.

use bucketlog_client::{Bucket, Error};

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
        let (client, shares) = (self.get_client()?, self.list_own_shares(false).await?);
        for Attachment { share, path, .. } in self.list_own_attachments() {
            let bucket = share.access.bucket();
            if shares.iter().any(|listed| listed.bucket.id() == bucket)
                || client.ledger().get_bucket(bucket).await.map_err(Error::from)?.is_some()
            {
                continue;
            }
            let Some(listed) = shares.iter().find(|listed| listed.path.as_ref() == Some(&path)) else {
                return Err(FileError::InvalidInput(format!(
                    "the ledger has no bucket for the shared folder {path}, so the archive would lack it; export on a device \
                     that can read the folder, or remove it with `bucketlog rm`"
                )));
            };
            // The vault is from another network, unless the listed bucket's log names a successor that the ledger has lost.
            client
                .follow_successors(&share.access.owner, listed.access.bucket_index, self.0.keys.signing_key())
                .await?;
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
            }
        }
        Ok(())
    }
}
