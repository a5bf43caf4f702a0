//! Selects the chain of buckets that an import continues.

use bucketlog_proof::bucket_index::{get_first_index, is_share_index};
use bucketlog_proof::{BucketId, SigningKey};

use super::Archive;
use super::import_check::compare_origin;
use crate::lineage::Lineage;
use crate::optional_requests::{REPLACEMENT_TIMEOUT, try_within};
use crate::{Client, Error};

impl Client {
    /// Returns the chain that starts at `replaced_index`, or else at the bucket of `archive`, or else at bucket 0.
    pub(super) async fn resolve_replaced_lineage(
        &self,
        archive: &Archive,
        owner: &SigningKey,
        replaced_index: Option<u32>,
    ) -> Result<Lineage, Error> {
        let key = owner.account_key();
        let first_index = match replaced_index {
            Some(0) => return self.resolve_owner_lineage(owner).await,
            Some(index) if is_share_index(index) => {
                return self.resolve_lineage(&key, get_first_index(index), owner).await;
            }
            Some(index) => index,
            None => self.find_vault_index(&key, archive.id()).await?.unwrap_or(0),
        };
        let mut lineage = self.resolve_lineage(&key, first_index, owner).await?;
        if self.has_recorded_lineage(&key).await? {
            return Ok(lineage);
        }
        // Only its contents tell an unrecorded import from an application's independent bucket.
        let is_related = async |index| compare_origin(archive, &self.open_owned_bucket(owner, index).await?).await;
        if replaced_index.is_none()
            && BucketId::derive(&key, first_index) == archive.id()
            && archive.summary().network == *self.network_id()
        {
            if lineage.unreadable_index == Some(first_index)
                && try_within(REPLACEMENT_TIMEOUT, is_related(lineage.current_index)).await == Some(Some(false))
            {
                lineage = Lineage { current_index: first_index, ..Lineage::default() };
            }
            for index in std::mem::take(&mut lineage.candidate_indexes) {
                let is_independent = try_within(REPLACEMENT_TIMEOUT, is_related(index)).await == Some(Some(false));
                lineage.candidate_indexes.extend((!is_independent).then_some(index));
            }
        }
        if first_index > 0 {
            // The import records the chain on the ledger, which must include the part that recovery starts with.
            let whole = self.resolve_lineage(&key, 0, owner).await?;
            lineage = if whole.current_index == lineage.current_index { whole } else { lineage };
        }
        let last_bucket = BucketId::derive(&key, lineage.current_index);
        if replaced_index.is_none() && self.get_replacement_state(last_bucket).await?.0.generation == 0 {
            let whole = self.resolve_owner_lineage(owner).await?;
            if whole.unrecorded_indexes.contains(&lineage.current_index)
                && is_related(whole.current_index).await? == Some(true)
            {
                lineage = whole;
            }
        }
        Ok(lineage)
    }
}
