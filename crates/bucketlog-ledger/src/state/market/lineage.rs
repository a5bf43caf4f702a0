//! The owners whose successors are all named, so that no client infers one from the contents of their buckets.

use bucketlog_proof::error::{check_field, check_limit};
use bucketlog_proof::market::{LineageRecord, ReplacementState};
use bucketlog_proof::{BucketId, PublicKey};

use super::replacement::REPLACEMENTS;
use crate::state::store::{Table, TableId};
use crate::state::{ApplyError, Ledger, Rejection, RulesVersion, Store, StoreError, View};

/// An owner without a bucket 1 has no lineage, and needs no row.
const RECORDED_LINEAGES: Table<PublicKey, ()> = Table::new(TableId::RecordedLineages);

impl<S: Store> Ledger<S> {
    /// Notes the creation of `owner`'s bucket `bucket_index`. No earlier release has replaced an owner's only bucket.
    pub(in crate::state) fn start_lineage(&mut self, owner: &PublicKey, bucket_index: u32) -> Result<(), StoreError> {
        if self.summary.rules >= RulesVersion::V4 && bucket_index == 1 && self.view().has_bucket(owner, 0)? {
            RECORDED_LINEAGES.put(&mut self.store, owner, &());
        }
        Ok(())
    }

    pub(super) fn record_lineage(&mut self, sender: &PublicKey, record: &LineageRecord) -> Result<(), ApplyError> {
        let &LineageRecord { bucket, bucket_index, generation, ref replaced_indexes, is_ambiguous } = record;
        check_field("support for lineage records", true, self.summary.rules >= RulesVersion::V4)?;
        check_limit("replaced bucket count", replaced_indexes.len(), LineageRecord::MAX_REPLACED_COUNT)?;
        check_field("bucket", BucketId::derive(sender, bucket_index), bucket)?;
        check_field("has_recorded_lineage", false, self.view().has_recorded_lineage(sender)?)?;
        let state = self.view().get_replacement_state(&bucket)?;
        check_field("generation", state.generation, generation)?;
        check_field("replacement of the current bucket", false, replaced_indexes.contains(&bucket_index))?;
        for &index in replaced_indexes.iter().chain([&bucket_index]) {
            let bucket = BucketId::derive(sender, index);
            let agreement = self.view().get_agreement(&bucket)?.ok_or(Rejection::UnknownBucket { bucket })?;
            check_field("successor index", agreement.successor_index.unwrap_or(index), index)?;
        }
        for replaced in replaced_indexes.iter().map(|index| BucketId::derive(sender, *index)) {
            let state = self.view().get_replacement_state(&replaced)?;
            REPLACEMENTS.put(
                &mut self.store,
                &replaced,
                &ReplacementState { generation: state.generation + 1, ..state },
            );
            self.store_successor(replaced, Some(bucket_index))?;
        }
        if is_ambiguous {
            // The devices of the other buckets must not write here before the owner has removed the grants.
            let (generation, fence_expiry_ms) = (generation + 1, Some(0));
            let state =
                ReplacementState { generation, fence_expiry_ms, has_outdated_grants: true, ..Default::default() };
            REPLACEMENTS.put(&mut self.store, &bucket, &state);
            self.store_successor(bucket, Some(bucket_index))?;
        }
        RECORDED_LINEAGES.put(&mut self.store, sender, &());
        Ok(())
    }
}

impl<S: Store> View<'_, S> {
    pub fn has_recorded_lineage(&self, owner: &PublicKey) -> Result<bool, StoreError> {
        Ok(RECORDED_LINEAGES.get(self.store, owner)?.is_some() || !self.has_bucket(owner, 1)?)
    }

    fn has_bucket(&self, owner: &PublicKey, bucket_index: u32) -> Result<bool, StoreError> {
        Ok(self.find_active_epoch(&BucketId::derive(owner, bucket_index))?.is_some())
    }
}
