//! The commit point of an import or a switch: one transaction selects the bucket that replaces another.

use bucketlog_proof::error::check_field;
use bucketlog_proof::market::{Replacement, ReplacementState, ReplacementStep};
use bucketlog_proof::{BucketId, PublicKey};

use super::MarketRejection;
use super::successors::REPLACED_BUCKETS;
use crate::state::store::{Table, TableId};
use crate::state::{ApplyError, Ledger, Rejection, RulesVersion, Store, StoreError, View};

pub(super) const REPLACEMENTS: Table<BucketId, ReplacementState> = Table::new(TableId::Replacements);
/// By bucket: the source of the latest commit to it.
pub(super) const LAST_PREDECESSORS: Table<BucketId, BucketId> = Table::new(TableId::LastPredecessors);

/// The most successors of one bucket that a query follows.
const MAX_SUCCESSOR_DEPTH: usize = 16;

impl<S: Store> Ledger<S> {
    /// Only a bucket without a successor gets one, and its target then has none, so successors form no cycle.
    pub(super) fn advance_replacement(
        &mut self,
        sender: &PublicKey,
        &Replacement { bucket, bucket_index, generation, step }: &Replacement,
    ) -> Result<(), ApplyError> {
        check_field("bucket", BucketId::derive(sender, bucket_index), bucket)?;
        let agreement = self.view().get_agreement(&bucket)?.ok_or(Rejection::UnknownBucket { bucket })?;
        let mut state = self.view().get_replacement_state(&bucket)?;
        check_field("generation", state.generation, generation)?;
        if step == ReplacementStep::Delete {
            return Ok(self.delete_bucket(&bucket)?);
        }
        check_field("current bucket index", agreement.successor_index.unwrap_or(bucket_index), bucket_index)?;
        state.generation += u64::from(step != ReplacementStep::Finish);
        let target_index = match step {
            ReplacementStep::BeginImport { target_index }
            | ReplacementStep::BeginSwitch { target_index }
            | ReplacementStep::ReferToSource { target_index }
            | ReplacementStep::Commit { target_index } => target_index,
            _ => bucket_index,
        };
        let target = BucketId::derive(sender, target_index);
        let mut target_state = state;
        if target != bucket {
            let agreement = self.view().get_agreement(&target)?.ok_or(Rejection::UnknownBucket { bucket: target })?;
            if agreement.is_closed && !matches!(step, ReplacementStep::BeginSwitch { .. }) {
                return Err(MarketRejection::Closed { bucket: target }.into());
            }
            REPLACEMENTS.put(&mut self.store, &bucket, &state);
            target_state = self.view().get_replacement_state(&target)?;
            target_state.generation += 1;
        }
        match step {
            ReplacementStep::BeginImport { .. } => {
                target_state.is_unfinished_import = true;
                if self.summary.rules >= RulesVersion::V4 {
                    target_state.source_index = (target != bucket).then_some(bucket_index);
                }
            }
            ReplacementStep::BeginSwitch { .. } => self.store_successor(target, Some(bucket_index))?,
            ReplacementStep::Fence { is_enforced } => {
                target_state.fence_expiry_ms = Some(self.summary.clock.time_ms + ReplacementState::FENCE_TIMEOUT_MS);
                if is_enforced {
                    self.store_successor(bucket, Some(bucket_index))?;
                }
            }
            ReplacementStep::Commit { .. } => {
                if target == bucket && agreement.is_closed && state.is_unfinished_import {
                    return Err(MarketRejection::Closed { bucket }.into());
                }
                // Any device of the owner may now remove the fence from the target's log.
                (target_state.is_unfinished_import, target_state.fence_expiry_ms) = (false, Some(0));
                target_state.source_index = None;
                target_state.continues_unrecorded_import = state.continues_unrecorded_import;
                if target != bucket {
                    target_state.has_outdated_grants = false;
                    self.store_successor(bucket, Some(target_index))?;
                    if self.summary.rules >= RulesVersion::V5 {
                        LAST_PREDECESSORS.put(&mut self.store, &target, &bucket);
                    }
                }
                self.store_successor(target, None)?;
            }
            ReplacementStep::Finish => target_state.fence_expiry_ms = None,
            ReplacementStep::ReferToSource { .. } => {
                check_field("is_unfinished_import", true, target_state.is_unfinished_import)?;
                target_state.source_index = (target != bucket).then_some(bucket_index);
            }
            ReplacementStep::MarkUnrecordedImport => {
                target_state.continues_unrecorded_import = true;
                (target_state.is_unfinished_import, target_state.source_index) = (false, None);
            }
            ReplacementStep::MarkGrants { is_outdated } => target_state.has_outdated_grants = is_outdated,
            ReplacementStep::Delete => {}
        }
        REPLACEMENTS.put(&mut self.store, &target, &target_state);
        Ok(())
    }

    /// Before [`RulesVersion::V4`], rejects `owner`'s new bucket `bucket_index` while the previous one leads to a bucket
    /// that may be fenced. An import of release 0.2 took the fence for a successor.
    pub(in crate::state) fn check_no_pending_commit(
        &self,
        owner: &PublicKey,
        bucket_index: u32,
    ) -> Result<(), ApplyError> {
        let Some(mut index) = bucket_index.checked_sub(1).filter(|_| self.summary.rules < RulesVersion::V4) else {
            return Ok(());
        };
        for _ in 0..MAX_SUCCESSOR_DEPTH {
            let bucket = BucketId::derive(owner, index);
            let state = self.view().get_replacement_state(&bucket)?;
            // No step removes the fence of a deleted bucket or of an unfinished import.
            let is_pending = state.fence_expiry_ms.is_some() && !state.is_unfinished_import;
            match REPLACED_BUCKETS.get(&self.store, &bucket)?.or(state.source_index) {
                Some(next_index) if next_index != index => index = next_index,
                _ if is_pending && !self.view().is_closed(&bucket)? => {
                    return Err(MarketRejection::PendingCommit { bucket }.into());
                }
                _ => break,
            }
        }
        Ok(())
    }

    pub(super) fn store_successor(&mut self, bucket: BucketId, successor_index: Option<u32>) -> Result<(), StoreError> {
        let agreement = self.view().get_agreement(&bucket)?;
        match successor_index {
            Some(index) => _ = REPLACED_BUCKETS.put(&mut self.store, &bucket, &index),
            None => REPLACED_BUCKETS.delete(&mut self.store, &bucket),
        }
        if let Some((agreement, (record, _))) = agreement.zip(self.view().find_active_epoch(&bucket)?)
            && !agreement.is_closed
            && agreement.successor_index.is_some() != successor_index.is_some()
        {
            self.publish_limits(bucket, record.primaries, agreement.limits)?;
        }
        Ok(())
    }
}

impl<S: Store> View<'_, S> {
    pub fn get_replacement_state(&self, bucket: &BucketId) -> Result<ReplacementState, StoreError> {
        Ok(REPLACEMENTS.get(self.store, bucket)?.unwrap_or_default())
    }

    /// Returns true if another bucket has replaced `bucket`, and the current one of its successors is not deleted.
    pub(in crate::state) fn has_open_successor(&self, bucket: &BucketId) -> Result<bool, StoreError> {
        let current = self.find_last_successor(bucket)?;
        Ok(current != *bucket && self.get_agreement(&current)?.is_some_and(|agreement| !agreement.is_closed))
    }

    /// Returns `bucket` itself if it has no successor.
    pub(in crate::state) fn find_last_successor(&self, bucket: &BucketId) -> Result<BucketId, StoreError> {
        let mut current = *bucket;
        for _ in 0..MAX_SUCCESSOR_DEPTH {
            let Some(index) = REPLACED_BUCKETS.get(self.store, &current)? else { break };
            let Some((record, _)) = self.find_active_epoch(&current)? else { break };
            current = BucketId::derive(&record.owner, index);
        }
        Ok(current)
    }

    /// Returns true if primaries must learn the decisions of `bucket` from their feeds, in which its fence is earlier.
    pub(in crate::state) fn is_fenced(&self, bucket: &BucketId) -> Result<bool, StoreError> {
        Ok(self.summary.rules >= RulesVersion::V3 && REPLACED_BUCKETS.get(self.store, bucket)?.is_some())
    }
}
