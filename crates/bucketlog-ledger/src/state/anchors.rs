//! Anchors, and checkpoints that are posted individually.

use bucketlog_proof::error::check_field;
use bucketlog_proof::{AnchorRecord, BucketId, Checkpoint, Digest, ProviderId, PublicKey, Record};

use super::allowances::Allowance;
use super::store::{OrderedIndex, Table, TableId};
use super::{ApplyError, Audience, Ledger, OPERATION_FEE, Outcome, Rejection, Store, StoreError, View};

/// The record index of each provider's first anchor with a given root.
const ANCHORS: Table<(ProviderId, Digest), u64> = Table::new(TableId::Anchors);
/// Each posted checkpoint and its ledger time, by bucket, descending round and epoch.
const CHECKPOINTS: Table<(BucketId, OrderedIndex, u32), (Checkpoint, u64)> = Table::new(TableId::Checkpoints);

impl<S: Store> Ledger<S> {
    pub(super) fn post_anchor(&mut self, anchor: &AnchorRecord) -> Result<Outcome, ApplyError> {
        let has_checkpoints = anchor.checkpoint_count > 0;
        if has_checkpoints && self.view().find_anchor(&anchor.provider, &anchor.root)?.is_some() {
            return Ok(Outcome::Applied);
        }
        let unit = if has_checkpoints {
            let allowance = if self.view().has_stake_or_custody(&anchor.provider)? {
                Allowance::Anchors
            } else {
                Allowance::UnstakedAnchors
            };
            Some(self.check_allowance(allowance, anchor.provider.0)??)
        } else {
            None
        };
        self.record_heartbeat(&anchor.provider, anchor.position)?;
        if let Some(unit) = unit {
            self.spend_allowance(unit);
            self.record_activity(&anchor.provider, anchor.checkpoint_count);
            let record_index = self.append_record(Record::Anchor(*anchor), Audience::Nobody);
            ANCHORS.put(&mut self.store, &(anchor.provider, anchor.root), &record_index);
        }
        Ok(self.acknowledge_heartbeat(&anchor.provider)?)
    }

    /// A bucket's checkpoints are public, so any `sender` but its owner pays instead of using the bucket's allowance.
    pub(super) fn post_checkpoint(
        &mut self,
        sender: Option<&PublicKey>,
        checkpoint: &Checkpoint,
        signers: &[ProviderId; 2],
    ) -> Result<Outcome, ApplyError> {
        let bucket = checkpoint.bucket;
        let (active, _) = self.view().find_active_epoch(&bucket)?.ok_or(Rejection::UnknownBucket { bucket })?;
        let record = self.view().find_epoch(&bucket, checkpoint.epoch)?.map_or(active, |(record, _)| record);
        check_field("epoch", record.epoch, checkpoint.epoch)?;
        record.primaries.check_majority(signers.each_ref())?;
        let key = to_checkpoint_key(checkpoint);
        if let Some((posted, _)) = CHECKPOINTS.get(&self.store, &key)? {
            check_field("checkpoint of this round", &posted, checkpoint)?;
            return Ok(Outcome::Applied);
        }
        if let Some(sender) = sender.filter(|sender| **sender != record.owner) {
            self.hold_credits(sender, OPERATION_FEE)?;
            self.burn_credits(OPERATION_FEE)?;
        } else {
            self.spend_allowance(self.check_allowance(Allowance::PostedCheckpoints, bucket.0)??);
        }
        self.append_record(Record::Checkpoint(*checkpoint), Audience::Nobody);
        CHECKPOINTS.put(&mut self.store, &key, &(*checkpoint, self.summary.clock.time_ms));
        Ok(Outcome::Applied)
    }

    pub(super) fn delete_anchor(&mut self, anchor: &AnchorRecord) {
        ANCHORS.delete(&mut self.store, &(anchor.provider, anchor.root));
    }

    pub(super) fn delete_posted_checkpoint(&mut self, checkpoint: &Checkpoint) {
        CHECKPOINTS.delete(&mut self.store, &to_checkpoint_key(checkpoint));
    }
}

fn to_checkpoint_key(checkpoint: &Checkpoint) -> (BucketId, OrderedIndex, u32) {
    (checkpoint.bucket, (!checkpoint.round).to_be_bytes(), checkpoint.epoch)
}

impl<S: Store> View<'_, S> {
    /// Returns the latest `max_count` posted checkpoints of `bucket` with their ledger times, the latest first.
    pub fn list_posted_checkpoints(
        &self,
        bucket: &BucketId,
        max_count: usize,
    ) -> Result<Vec<(Checkpoint, u64)>, StoreError> {
        CHECKPOINTS.list_values(self.store, &(*bucket, [0; 8], 0), &(*bucket, [u8::MAX; 8], u32::MAX), max_count)
    }

    /// Returns the history index of `provider`'s anchor with `root`.
    pub fn find_anchor(&self, provider: &ProviderId, root: &Digest) -> Result<Option<u64>, StoreError> {
        ANCHORS.get(self.store, &(*provider, *root))
    }
}
