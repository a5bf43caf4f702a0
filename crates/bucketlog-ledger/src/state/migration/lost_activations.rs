//! Restores a lost activation whose proof no provider has stored, on the reports of two primaries of the sealed epoch.
//!
//! One of the two is honest, and reports only what it has read in its feed.

use bucketlog_proof::{BucketId, BucketRecord, ProviderId, SignedCheckpoint};

use super::requests::MAX_REQUESTED_EPOCH;
use super::steps::{is_seal_of, is_signed_by};
use crate::state::history::get_record;
use crate::state::store::{Table, TableId};
use crate::state::{Ledger, RulesVersion, Store, StoreError};

/// The target that a primary has reported for the sealed epoch with this record index.
const REPORTS: Table<(BucketId, u64, ProviderId), BucketRecord> = Table::new(TableId::ReportedActivations);

/// The uptime after an accepted loss in which reports count. At other times, two colluding primaries cannot move a bucket.
const REPORT_PERIOD_MS: u64 = 7 * 24 * 60 * 60 * 1000;

impl<S: Store> Ledger<S> {
    /// `time_ms` is the time of the lost record. One from before the bucket's creation belongs to a deleted bucket.
    pub(super) fn record_lost_activation(
        &mut self,
        sender: &ProviderId,
        target: &BucketRecord,
        [seal, first]: [&SignedCheckpoint; 2],
        time_ms: u64,
    ) -> Result<(), StoreError> {
        let (bucket, uptime_ms) = (target.bucket, self.summary.clock.uptime_ms);
        let Some((active, active_index)) = self.view().find_active_epoch(&bucket)? else { return Ok(()) };
        let Some((_, creation_index)) = self.view().find_epoch(&bucket, 0)? else { return Ok(()) };
        let is_valid = self.summary.rules >= RulesVersion::V5
            && self.summary.accepted_loss.is_some_and(|loss| uptime_ms - loss.uptime_ms < REPORT_PERIOD_MS)
            && active.primaries.0.contains(sender)
            && target.owner == active.owner
            && target.epoch <= MAX_REQUESTED_EPOCH
            && target
                .primaries
                .0
                .iter()
                .all(|primary| target.primaries.0.iter().filter(|other| *other == primary).count() == 1)
            && is_seal_of(&active, seal)
            && seal.checkpoint.to_successor(target.epoch) == Some(first.checkpoint)
            && is_signed_by(target, first)
            && get_record(&self.store, creation_index)?.time_ms <= time_ms;
        if !is_valid {
            return Ok(());
        }
        for peer in active.primaries.0.into_iter().filter(|peer| peer != sender) {
            if REPORTS.get(&self.store, &(bucket, active_index, peer))? == Some(*target) {
                return self.restore_epoch(target, seal, first);
            }
        }
        let key = (bucket, active_index, *sender);
        if REPORTS.get(&self.store, &key)?.is_none() {
            REPORTS.put(&mut self.store, &key, target);
            self.schedule_row_deletion(REPORTS.encode_key(&key));
        }
        Ok(())
    }
}
