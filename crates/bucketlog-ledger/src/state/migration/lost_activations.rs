//! Decides how a sealed epoch continues if an accepted loss may have given up its successor's activation.
//!
//! That successor may have saved writes, and a first checkpoint's signatures name neither their primaries nor their
//! migration. So the ledger acts only on equal reports of two primaries of the sealed epoch, of which one is honest: it
//! restores the activation that they have read in their feeds, or resumes the bucket if they have ruled one out.
//! No timeout ends that wait.
//!
//! A provider posts its seals before it confirms its restoration. So the confirmations of an epoch's primaries show that
//! it was not sealed at the loss, and no migration opens or is aborted without them.

use bucketlog_proof::migration::AbortReason;
use bucketlog_proof::{BucketId, BucketRecord, ProviderId, SignedCheckpoint};

use super::requests::MAX_REQUESTED_EPOCH;
use super::steps::{is_seal_of, is_signed_by};
use super::{Cause, Migration};
use crate::state::history::get_record;
use crate::state::store::{Table, TableId};
use crate::state::{Ledger, RulesVersion, Store, StoreError};

/// The target that a primary has reported for the sealed epoch with this record index.
const REPORTS: Table<(BucketId, u64, ProviderId), BucketRecord> = Table::new(TableId::ReportedActivations);

/// The time of the latest accepted loss that is known to have given up no activation from the active epoch.
const LOSSES_BEFORE_OPENINGS: Table<BucketId, u64> = Table::new(TableId::LossesBeforeOpenings);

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
        let Some(loss) = self.summary.accepted_loss else { return Ok(()) };
        if self.summary.rules < RulesVersion::V5 || get_record(&self.store, creation_index)?.time_ms > time_ms {
            return Ok(());
        }
        // The sender has left the sealed epoch, so it posts the seal in no other step.
        self.update_migration(&bucket, |ledger, migration| {
            ledger.record_seal(migration, seal);
            Ok(())
        })?;
        let is_valid = uptime_ms - loss.uptime_ms < REPORT_PERIOD_MS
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
            && is_signed_by(target, first);
        if is_valid && self.record_report(sender, (&active, active_index), target)? {
            self.restore_epoch(target, seal, first)?;
        }
        Ok(())
    }

    /// Ends the wait for a lost activation once two primaries name `epoch`, in which the bucket then resumes.
    pub(super) fn record_resumption_consent(
        &mut self,
        migration: &mut Migration,
        sender: &ProviderId,
        epoch: u32,
    ) -> Result<(), StoreError> {
        let active = migration.active;
        let is_unconfirmed = migration.row.open.is_some_and(|open| open.cause == Cause::UnconfirmedResumption);
        let min_epoch = migration.row.latest_epoch + u32::from(!is_unconfirmed);
        if self.awaits_lost_activation(migration)?
            && active.primaries.0.contains(sender)
            && (min_epoch..=MAX_REQUESTED_EPOCH).contains(&epoch)
            && self.record_report(sender, (&active, migration.active_index), &BucketRecord { epoch, ..active })?
        {
            if migration.is_open(epoch) {
                migration.row.open.iter_mut().for_each(|open| open.cause = Cause::Resumption);
            } else {
                // `update_migration` opens the resumption.
                self.abort_migration(migration, AbortReason::Cancelled);
                migration.row.latest_epoch = epoch - 1;
            }
            self.record_opening(&active.bucket);
        }
        Ok(())
    }

    /// Returns true if another primary of the active epoch has reported `target` too.
    fn record_report(
        &mut self,
        sender: &ProviderId,
        (active, active_index): (&BucketRecord, u64),
        target: &BucketRecord,
    ) -> Result<bool, StoreError> {
        for peer in active.primaries.0.into_iter().filter(|peer| peer != sender) {
            if REPORTS.get(&self.store, &(active.bucket, active_index, peer))? == Some(*target) {
                return Ok(true);
            }
        }
        let key = (active.bucket, active_index, *sender);
        if REPORTS.get(&self.store, &key)?.is_none() {
            self.schedule_row_deletion(REPORTS.encode_key(&key));
        }
        REPORTS.put(&mut self.store, &key, target);
        Ok(false)
    }

    /// Returns true if a seal of the active epoch may precede the latest loss.
    pub(super) fn may_have_lost_activation(&self, migration: &Migration) -> Result<bool, StoreError> {
        if self.summary.rules < RulesVersion::V5 {
            return Ok(false);
        }
        let loss_ms = self.summary.accepted_loss.map(|loss| loss.time_ms);
        Ok(migration.row.latest_epoch == migration.active.epoch
            || loss_ms.is_some() && LOSSES_BEFORE_OPENINGS.get(&self.store, &migration.active.bucket)? != loss_ms)
    }

    /// Returns true if the epoch is sealed, and a lost successor may have saved writes.
    pub(super) fn awaits_lost_activation(&self, migration: &Migration) -> Result<bool, StoreError> {
        let is_unconfirmed = migration.row.open.is_some_and(|open| open.cause == Cause::UnconfirmedResumption);
        Ok(is_unconfirmed || migration.row.is_sealed && self.may_have_lost_activation(migration)?)
    }

    /// Returns true if no migration may open or be aborted, because the epoch is or may be sealed for a lost one. A new
    /// target would replace the lost epoch, and an abort would make the primaries forget the target that has to report.
    pub(super) fn is_frozen_by_loss(&self, migration: &Migration) -> Result<bool, StoreError> {
        if migration.row.is_sealed {
            return self.awaits_lost_activation(migration);
        }
        if !self.may_have_lost_activation(migration)? {
            return Ok(false);
        }
        let (confirmed, mut intact_count) = (self.list_confirmed_primaries(migration)?, 0);
        if confirmed.len() == 3 {
            return Ok(false);
        }
        for primary in &confirmed {
            intact_count += usize::from(!self.view().is_recovering_since(primary, migration.active_index)?);
        }
        // Two primaries have signed any seal. Two must suffice, because the third may be the one that a repair replaces.
        Ok(intact_count < 2 || self.summary.is_restoring_revocations())
    }

    /// Lets a migration that was open at the loss end like any other, once all three primaries have confirmed without a seal.
    pub(super) fn rule_out_lost_activation(&mut self, migration: &Migration) -> Result<(), StoreError> {
        if migration.row.open.is_some()
            && !migration.row.is_sealed
            && self.may_have_lost_activation(migration)?
            && self.list_confirmed_primaries(migration)?.len() == 3
        {
            self.record_opening(&migration.active.bucket);
        }
        Ok(())
    }

    /// Lists the active primaries that have confirmed their restoration. Without an accepted loss, those are all three.
    fn list_confirmed_primaries(&self, migration: &Migration) -> Result<Vec<ProviderId>, StoreError> {
        let mut confirmed = Vec::new();
        for primary in migration.active.primaries.0 {
            confirmed.extend(self.view().find_unrestored_loss(&primary)?.is_none().then_some(primary));
        }
        Ok(confirmed)
    }

    pub(super) fn record_opening(&mut self, bucket: &BucketId) {
        if let Some(loss) = self.summary.accepted_loss.filter(|_| self.summary.rules >= RulesVersion::V5) {
            LOSSES_BEFORE_OPENINGS.put(&mut self.store, bucket, &loss.time_ms);
        }
    }

    pub(super) fn clear_opening(&mut self, bucket: &BucketId) {
        if self.summary.accepted_loss.is_some() && self.summary.rules >= RulesVersion::V5 {
            LOSSES_BEFORE_OPENINGS.delete(&mut self.store, bucket);
        }
    }
}
