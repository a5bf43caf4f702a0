//! Finds the buckets of an owner's shared folders. It needs only the ledger, so it also works if the vault is lost.

use bucketlog_proof::bucket_index::{get_last_index, list_first_share_indexes};
use bucketlog_proof::market::Agreement;
use bucketlog_proof::{BucketId, PublicKey, SigningKey};
use futures::stream::{self, StreamExt};

use crate::{Client, Error, Switched};

/// The search ends after this many unused first indexes. A vault reserves no more for buckets that are not paid for yet.
const MAX_UNUSED_COUNT: usize = 256;
/// The most shared folders that are switched at once.
const SWITCH_CONCURRENCY: usize = 32;

impl Client {
    /// Lists the index of the current bucket of each shared folder that `owner` has not deleted.
    pub async fn list_share_indexes(&self, owner: &PublicKey) -> Result<Vec<u32>, Error> {
        let mut indexes = Vec::new();
        for (first_index, mut agreement) in self.list_created_shares(owner).await? {
            let mut index = first_index;
            // Successors form no cycle, and a fence names its own bucket.
            while let Some(successor) = agreement.successor_index.filter(|successor| *successor != index) {
                (index, agreement) = (successor, self.get_agreement(BucketId::derive(owner, successor)).await?);
            }
            indexes.extend((!agreement.is_closed).then_some(index));
        }
        Ok(indexes)
    }

    /// Returns true if `owner` has ever created a shared folder on this network.
    pub async fn has_created_shares(&self, owner: &PublicKey) -> Result<bool, Error> {
        Ok(!self.list_created_shares(owner).await?.is_empty())
    }

    /// Like [`Self::switch_bucket`], for the vault's `bucket_index` and for each of the shared folders' `share_indexes`, whose
    /// results it also returns, in order.
    ///
    /// The vault commits last, so a failed call can be repeated with the indexes that the replaced vault records. It is
    /// fenced meanwhile, so that no device records the folders' new indexes in the vault that is being left.
    pub async fn switch_with_shares(
        &self,
        owner: &SigningKey,
        bucket_index: u32,
        share_indexes: &[u32],
    ) -> Result<(Switched, Vec<Switched>), Error> {
        let mut shares = Vec::new();
        let switch_shares = async {
            let switches = stream::iter(share_indexes.to_vec()).map(|index| Box::pin(self.switch_bucket(owner, index)));
            // A switch that is dropped after another's failure would leave its fence.
            let results: Vec<_> = switches.buffered(SWITCH_CONCURRENCY).collect().await;
            shares = results.into_iter().collect::<Result<_, _>>()?;
            Ok(())
        };
        let vault = Box::pin(self.switch_after(owner, bucket_index, switch_shares)).await?;
        Ok((vault, shares))
    }

    /// Returns the lowest first index of a shared folder that `owner` has not created and that is not in `reserved`.
    pub async fn find_unused_share_index(&self, owner: &PublicKey, reserved: &[u32]) -> Result<Option<u32>, Error> {
        let created = self.list_created_shares(owner).await?;
        let is_created = |index: &u32| created.binary_search_by_key(index, |(index, _)| *index).is_ok();
        Ok(list_first_share_indexes().find(|index| !is_created(index) && !reserved.contains(index)))
    }

    /// Returns the index of `bucket` among those of `owner`'s shared folders.
    pub(crate) async fn find_share_index(&self, owner: &PublicKey, bucket: BucketId) -> Result<Option<u32>, Error> {
        let created = self.list_created_shares(owner).await?;
        let mut indexes = created.into_iter().flat_map(|(first_index, _)| first_index..=get_last_index(first_index));
        Ok(indexes.find(|index| BucketId::derive(owner, *index) == bucket))
    }

    /// Lists the first index and its agreement for each shared folder, in ascending order.
    async fn list_created_shares(&self, owner: &PublicKey) -> Result<Vec<(u32, Agreement)>, Error> {
        let mut created = Vec::new();
        for indexes in Vec::from_iter(list_first_share_indexes()).chunks(MAX_UNUSED_COUNT) {
            let buckets = Vec::from_iter(indexes.iter().map(|index| BucketId::derive(owner, *index)));
            let (statuses, earlier_count) = (self.get_bucket_statuses(&buckets).await?, created.len());
            let found = indexes.iter().zip(statuses);
            created.extend(found.filter_map(|(index, status)| Some((*index, status?.summary.agreement))));
            if created.len() == earlier_count {
                break;
            }
        }
        Ok(created)
    }
}
