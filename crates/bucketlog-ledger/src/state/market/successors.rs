//! The buckets that are replaced or fenced.

use bucketlog_proof::error::check_field;
use bucketlog_proof::market::{AgreementRecord, Limits};
use bucketlog_proof::{BucketId, Primaries, PublicKey, Record};

use super::MarketRejection;
use crate::state::store::{Table, TableId};
use crate::state::{ApplyError, Audience, Ledger, Rejection, Store, StoreError};

/// The index of each such bucket's successor among its owner's buckets. A fenced bucket has its own index.
pub(super) const REPLACED_BUCKETS: Table<BucketId, u32> = Table::new(TableId::ReplacedBuckets);

pub(in crate::state) fn encode_successor_key(bucket: &BucketId) -> Vec<u8> {
    REPLACED_BUCKETS.encode_key(bucket)
}

impl<S: Store> Ledger<S> {
    pub(super) fn set_successor(
        &mut self,
        sender: &PublicKey,
        bucket: BucketId,
        successor_index: Option<u32>,
    ) -> Result<(), ApplyError> {
        let (record, _) = self.view().find_active_epoch(&bucket)?.ok_or(Rejection::UnknownBucket { bucket })?;
        check_field("owner", &record.owner, sender)?;
        let agreement = self.view().get_agreement(&bucket)?.filter(|agreement| !agreement.is_closed);
        let limits = agreement.ok_or(MarketRejection::Closed { bucket })?.limits;
        // Only a commit selects an unfinished import.
        check_field("is_unfinished_import", false, self.view().get_replacement_state(&bucket)?.source_index.is_some())?;
        match successor_index {
            Some(index) => _ = REPLACED_BUCKETS.put(&mut self.store, &bucket, &index),
            None => REPLACED_BUCKETS.delete(&mut self.store, &bucket),
        }
        Ok(self.publish_limits(bucket, record.primaries, limits)?)
    }

    /// Tells `primaries` the `limits` of `bucket`, and whether it has a successor.
    pub(super) fn publish_limits(
        &mut self,
        bucket: BucketId,
        primaries: Primaries,
        mut limits: Limits,
    ) -> Result<(), StoreError> {
        if REPLACED_BUCKETS.get(&self.store, &bucket)?.is_some() {
            limits.quota_bytes = Limits::REPLACED_QUOTA_BYTES;
        }
        self.append_record(Record::Agreement(AgreementRecord { bucket, limits }), Audience::Primaries(primaries));
        Ok(())
    }
}
