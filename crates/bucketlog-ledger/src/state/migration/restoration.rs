//! Repeats an activation or a closure that the ledger signed, and then gave up with `ledger resume --accept-data-loss`.

use bucketlog_proof::migration::AbortReason;
use bucketlog_proof::{BucketId, BucketRecord, ProviderId, SignedCheckpoint};

use super::{Cause, OpenMigration};
use crate::state::history::get_record;
use crate::state::market::PriceLimit;
use crate::state::{Ledger, RulesVersion, Store, StoreError, split_error};

impl<S: Store> Ledger<S> {
    /// Closes `bucket` for its primary `sender`, unless it was created again since its closure at `time_ms`.
    pub(super) fn restore_closure(
        &mut self,
        sender: &ProviderId,
        bucket: &BucketId,
        time_ms: u64,
    ) -> Result<(), StoreError> {
        if self.summary.rules >= RulesVersion::V3
            && self.view().find_active_epoch(bucket)?.is_some_and(|(record, _)| record.primaries.0.contains(sender))
            && let Some((_, creation_index)) = self.view().find_epoch(bucket, 0)?
            && get_record(&self.store, creation_index)?.time_ms < time_ms
        {
            self.delete_bucket(bucket)?;
        }
        Ok(())
    }

    /// Has no effect unless `seal` ends the active epoch, which no activation in the current history does.
    pub(super) fn restore_epoch(
        &mut self,
        target: &BucketRecord,
        seal: &SignedCheckpoint,
        first_checkpoint: &SignedCheckpoint,
    ) -> Result<(), StoreError> {
        let BucketRecord { bucket, epoch, primaries, .. } = *target;
        let Some(migration) = self.view().load_migration(&bucket)? else { return Ok(()) };
        if self.summary.rules < RulesVersion::V3
            || !super::steps::is_seal_of(&migration.active, seal)
            || self.view().is_closed(&bucket)?
            || !primaries.0.iter().all(|provider| self.providers.get(provider).is_some())
        {
            return Ok(());
        }
        // Each update also changes the bucket's agreement.
        if migration.get_target() != Some(*target) {
            self.update_migration(&bucket, |ledger, migration| {
                ledger.abort_migration(migration, AbortReason::Cancelled);
                migration.row.abandoned.retain(|provider| !primaries.0.contains(provider));
                migration.row.is_sealed = false;
                Ok(())
            })?;
            self.update_migration(&bucket, |ledger, migration| {
                // The primaries hold the bucket whatever they offer now. Without a valid offer, the prices stay.
                split_error(ledger.reserve_target(&migration.active, &primaries, PriceLimit::Repair))?.ok();
                let start_uptime_ms = ledger.summary.clock.uptime_ms;
                let open = OpenMigration { primaries, cause: Cause::Restoration, start_uptime_ms, byte_count: 0 };
                (migration.row.open, migration.row.latest_epoch) = (Some(open), epoch);
                migration.row.last_abort.take_if(|(aborted_epoch, _)| *aborted_epoch == epoch);
                ledger.schedule_check(bucket, epoch, 0);
                Ok(())
            })?;
        }
        let latest_epoch = migration.row.latest_epoch.max(epoch);
        self.update_migration(&bucket, |ledger, migration| {
            ledger.activate_epoch(migration, seal, first_checkpoint)?;
            migration.row.latest_epoch = latest_epoch;
            Ok(())
        })
        .map(drop)
    }
}
