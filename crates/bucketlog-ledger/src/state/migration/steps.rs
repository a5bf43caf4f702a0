//! Applies the providers' reports. A step that is invalid or outdated has no effect.

use bucketlog_proof::migration::AbortReason;
use bucketlog_proof::{
    BucketId, BucketRecord, Canonical, MigrationRecord, MigrationStep, ProviderId, Record, RoundValue, SignedCheckpoint,
};

use super::{Cause, Migration, PAST_EPOCHS, SEAL_TIMEOUT_MS};
use crate::state::deadlines::Deadline;
use crate::state::history::get_record;
use crate::state::{Audience, Ledger, RulesVersion, Store, StoreError};

impl<S: Store> Ledger<S> {
    pub(super) fn handle_migration_step(
        &mut self,
        sender: &ProviderId,
        step: &MigrationStep,
    ) -> Result<(), StoreError> {
        if let MigrationStep::ReportActivation { target, seal, first_checkpoint, time_ms } = step {
            return self.record_lost_activation(sender, target, [seal, first_checkpoint], *time_ms);
        }
        if let MigrationStep::ProveSize(signed) = step {
            signed.signatures.iter().for_each(|item| self.record_signed_position(&item.signer, item.position));
        }
        self.update_migration(&step.bucket(), |ledger, migration| {
            match step {
                MigrationStep::Activate { seal, first_checkpoint }
                    if ledger.is_activation(migration, seal, first_checkpoint) =>
                {
                    let full_provider = ledger.view().find_full_provider(&step.bucket(), &migration.list_joining())?;
                    let cancellation = ledger.is_requester_retired(migration)?.then_some(AbortReason::Cancelled);
                    migration.row.is_sealed = true;
                    match cancellation.or(full_provider.map(AbortReason::DestinationFull)) {
                        Some(reason) if !ledger.is_frozen_by_loss(migration)? => {
                            ledger.abort_migration(migration, reason);
                        }
                        _ => ledger.activate_epoch(migration, seal, first_checkpoint)?,
                    }
                }
                MigrationStep::Resume { source_epoch, epoch, .. } if *source_epoch == migration.active.epoch => {
                    ledger.record_resumption_consent(migration, sender, *epoch)?;
                }
                MigrationStep::PostSeal(seal) | MigrationStep::Activate { seal, .. } => {
                    ledger.record_seal(migration, seal);
                }
                MigrationStep::Confirm { epoch, .. } if *epoch == migration.active.epoch => {
                    ledger.confirm_copy(migration, sender)?;
                }
                MigrationStep::Decline { epoch, .. }
                    if migration.is_open(*epoch)
                        && migration.list_joining().contains(sender)
                        && !ledger.is_frozen_by_loss(migration)? =>
                {
                    ledger.abort_migration(migration, AbortReason::DestinationFull(*sender));
                }
                MigrationStep::ProveSize(signed) if is_checkpoint_of(&migration.active, signed) => {
                    migration.row.open.iter_mut().for_each(|open| open.record_size(&signed.checkpoint));
                }
                MigrationStep::ReportUsage { bucket, checkpoint: None } => {
                    ledger.record_final_usage(sender, bucket, 0)?
                }
                MigrationStep::ReportUsage { bucket, checkpoint: Some(signed) } => {
                    let epoch = ledger.view().find_epoch(bucket, signed.checkpoint.epoch)?;
                    if signed.checkpoint.bucket == *bucket
                        && epoch.is_some_and(|(record, _)| is_signed_by(&record, signed))
                    {
                        ledger.record_final_usage(sender, bucket, signed.checkpoint.byte_count)?;
                    }
                }
                MigrationStep::Confirm { .. }
                | MigrationStep::Decline { .. }
                | MigrationStep::ProveSize(_)
                | MigrationStep::Resume { .. }
                | MigrationStep::ReportActivation { .. } => {}
            }
            Ok(())
        })
        .map(drop)
    }

    /// Starts the open migration's timeout. If none is open, `update_migration` resumes the bucket at once.
    pub(super) fn record_seal(&mut self, migration: &mut Migration, seal: &SignedCheckpoint) {
        if migration.row.is_sealed || !is_seal_of(&migration.active, seal) {
            return;
        }
        migration.row.is_sealed = true;
        if migration
            .row
            .open
            .is_some_and(|open| !matches!(open.cause, Cause::Resumption | Cause::UnconfirmedResumption))
        {
            let deadline = Deadline::SealTimeout(migration.active.bucket, migration.row.latest_epoch);
            self.schedule_deadline(self.summary.clock.uptime_ms + SEAL_TIMEOUT_MS, deadline);
        }
    }

    fn is_activation(&self, migration: &Migration, seal: &SignedCheckpoint, first: &SignedCheckpoint) -> bool {
        let Some(target) = migration.get_target() else { return false };
        migration.row.open.is_some_and(|open| open.cause != Cause::UnconfirmedResumption)
            && is_seal_of(&migration.active, seal)
            && seal.checkpoint.to_successor(target.epoch) == Some(first.checkpoint)
            && is_signed_by(&target, first)
            // A signer that has lost its disk since no longer holds the log.
            && first.signatures.iter().all(|item| self.check_incarnation(&item.signer, item.position.incarnation).is_ok())
    }

    pub(super) fn activate_epoch(
        &mut self,
        migration: &mut Migration,
        seal: &SignedCheckpoint,
        first: &SignedCheckpoint,
    ) -> Result<(), StoreError> {
        let (source, Some(target)) = (migration.active, migration.get_target()) else { return Ok(()) };
        let joining = migration.list_joining();
        let BucketRecord { bucket, epoch, primaries, .. } = target;
        self.record_epoch_cause(migration)?;
        self.clear_opening(&bucket);
        PAST_EPOCHS.put(&mut self.store, &(bucket, source.epoch), &(source, migration.active_index));
        migration.active_index = self.append_record(Record::Bucket(target), Audience::Nobody);
        migration.active = target;
        let (seal, first_checkpoint) = (Box::new(seal.clone()), Box::new(first.clone()));
        self.append_handover_record(MigrationRecord::Activated { target, seal, first_checkpoint }, source, target);
        self.publish_devices(&target)?;
        self.publish_revocation(&target)?;
        // A fresh read then refuses a primary that has not reached this epoch, and may have missed whole earlier ones.
        let decision = RoundValue { bucket, epoch, round: first.checkpoint.round, proposal: first.checkpoint.digest() };
        self.replace_active_epoch(&target, migration.active_index, decision);
        if migration.row.open.is_some_and(|open| open.cause == Cause::PlanReduction) {
            self.apply_plan_reduction(&target, &first.checkpoint)?;
        }

        let row = &mut migration.row;
        (row.open, row.is_sealed, row.timeout_count) = (None, false, 0);
        row.suspects.retain(|_| self.summary.rules < RulesVersion::V3);
        row.activation_uptime_ms = self.summary.clock.uptime_ms;
        let has_signed = |provider: &ProviderId| first.signatures.iter().any(|item| item.signer == *provider);
        row.unconfirmed = primaries.0.into_iter().filter(|provider| !has_signed(provider)).collect();
        row.retained.extend(source.primaries.0);
        row.retained.retain(|provider| !primaries.0.contains(provider));
        row.unproven.extend(joining.into_iter().filter(|_| first.checkpoint.byte_count > 0));
        let is_kept = self.is_bucket_kept(&bucket)?;
        row.unproven.retain(|provider| is_kept && primaries.0.contains(provider));
        for provider in row.unproven.iter().filter(|provider| has_signed(provider)) {
            self.open_release_challenge(*provider, first.clone(), row.retained.len())?;
        }
        Ok(())
    }

    fn confirm_copy(&mut self, migration: &mut Migration, provider: &ProviderId) -> Result<(), StoreError> {
        let Some(index) = migration.row.unconfirmed.iter().position(|other| other == provider) else { return Ok(()) };
        migration.row.unconfirmed.remove(index);
        let BucketRecord { bucket, epoch, .. } = migration.active;
        let record = MigrationRecord::Confirmed { bucket, epoch, provider: *provider };
        self.append_record(Record::Migration(record), Audience::Provider(*provider));
        if migration.row.unproven.contains(provider)
            && let Some(first_checkpoint) = self.find_first_checkpoint(migration)?
        {
            self.open_release_challenge(*provider, first_checkpoint, migration.row.retained.len())?;
        }
        Ok(())
    }

    /// Returns the checkpoint that activated the active epoch, which must not be the bucket's first.
    pub(super) fn find_first_checkpoint(&self, migration: &Migration) -> Result<Option<SignedCheckpoint>, StoreError> {
        Ok(match get_record(&self.store, migration.active_index + 1)?.record {
            Record::Migration(MigrationRecord::Activated { first_checkpoint, .. }) => Some(*first_checkpoint),
            _ => None,
        })
    }

    /// Notes that `provider` has passed its storage challenge in `epoch`, which may release the former primaries.
    pub(in crate::state) fn record_proven_copy(
        &mut self,
        bucket: &BucketId,
        epoch: u32,
        provider: &ProviderId,
    ) -> Result<(), StoreError> {
        self.update_migration(bucket, |_, migration| {
            let is_active = migration.active.epoch == epoch;
            migration.row.unproven.retain(|other| !is_active || other != provider);
            Ok(())
        })
        .map(drop)
    }
}

pub(super) fn is_seal_of(record: &BucketRecord, signed: &SignedCheckpoint) -> bool {
    signed.checkpoint.is_sealed && is_checkpoint_of(record, signed)
}

fn is_checkpoint_of(record: &BucketRecord, signed: &SignedCheckpoint) -> bool {
    signed.checkpoint.epoch == record.epoch && is_signed_by(record, signed)
}

pub(super) fn is_signed_by(record: &BucketRecord, signed: &SignedCheckpoint) -> bool {
    record.primaries.check_majority(signed.signatures.each_ref().map(|signature| &signature.signer)).is_ok()
}
