//! Decides whether an import copies an archive's unconfirmed entries.
//!
//! No primary has signed them. A device vouches for them with the issuer key, which it keeps after its revocation, so once
//! the owner has revoked a device, only a bucket can show that they are authentic.

use bucketlog_proof::{EntryKind, SigningKey};
use futures::{StreamExt, TryStreamExt};

use super::import_check::refuse_import;
use super::import_copy::{read_archived_entries, read_bucket_entries};
use super::salvage::Copies;
use super::{Archive, ImportOptions};
use crate::optional_requests::{REPLACEMENT_TIMEOUT, try_within};
use crate::{Bucket, Client, Error, ImportConflict};

impl Client {
    /// Returns `archive`, without its unconfirmed entries if they may be forged and its bucket has not saved them.
    pub(super) async fn select_authentic_entries(
        &self,
        archive: &Archive,
        owner: &SigningKey,
        options: &ImportOptions,
    ) -> Result<Archive, Error> {
        if !archive.has_certified_tail()
            || archive.summary().network != *self.network_id()
            || self.get_confirmed_device_set(owner.account_key()).await?.is_none_or(|set| set.revocation_version == 0)
        {
            return Ok(archive.clone());
        }
        let source = match self.open_bucket(archive.id(), owner).await {
            // The ledger has lost the bucket's creation, and with it the revocations of its devices.
            Err(Error::BucketNotFound { .. }) => return Ok(archive.clone()),
            result => result?,
        };
        // An earlier import may have copied them, and later writes may depend on them.
        let lineage = self.resolve_replaced_lineage(archive, owner, options.replaced_index).await?;
        let current = self.open_owned_bucket(owner, lineage.current_index).await?;
        if current.id() != source.id() && has_saved_tail(archive, &current).await? == Some(true) {
            return Ok(archive.clone());
        }
        match has_saved_tail(archive, &source).await? {
            Some(true) => Ok(archive.clone()),
            Some(false) => Ok(archive.omit_tail()),
            None if options.is_rollback || has_proposed_tail(archive, &source).await? => Ok(archive.clone()),
            None => {
                let first_sequence = archive.summary().checkpoint.size;
                Err(refuse_import(&current, ImportConflict::UnconfirmedEntries { first_sequence }))
            }
        }
    }
}

/// Returns whether `bucket` has the unconfirmed entries of `archive`, or `None` if it has no majority.
async fn has_saved_tail(archive: &Archive, bucket: &Bucket) -> Result<Option<bool>, Error> {
    let range = archive.summary().checkpoint.size..archive.checkpoint().size;
    let Some(head) = try_within(REPLACEMENT_TIMEOUT, bucket.head()).await else { return Ok(None) };
    if head.checkpoint.size < range.end {
        return Ok(Some(false));
    }
    let mut pairs = read_archived_entries(archive, range.clone()).zip(read_bucket_entries(bucket, range));
    while let Some((archived, saved)) = pairs.next().await {
        let (archived, saved) = (archived?, saved?);
        let is_equal = match archived.header.kind {
            kind if kind != saved.header.kind => false,
            EntryKind::Blob => archived.header.blob_hash == saved.header.blob_hash,
            _ => archived.blob == saved.blob,
        };
        if !is_equal {
            return Ok(Some(false));
        }
    }
    Ok(Some(true))
}

/// Returns true if a copy of `bucket`, which has no majority, holds the unconfirmed entries of `archive`.
async fn has_proposed_tail(archive: &Archive, bucket: &Bucket) -> Result<bool, Error> {
    let Ok((mut copies, _)) = Copies::find(bucket).await else { return Ok(false) };
    let (head, round) = copies.read_log_end().await?;
    let entries = archive.read_range(archive.summary().checkpoint.size..);
    Ok(head.checkpoint.root == archive.checkpoint().root
        || entries.try_all(|entry| std::future::ready(round.has_entry(&entry.header))).await?)
}
