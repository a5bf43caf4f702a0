//! Ends every wait of a migration: for the copies, for the activation and for the last confirmation.
//!
//! A provider can post heartbeats and do nothing else, so being online does not show that a wait will end.

use bucketlog_proof::migration::AbortReason;
use bucketlog_proof::{BucketId, Checkpoint, ProviderId};

use super::{Cause, Migration, OpenMigration};
use crate::state::deadlines::Deadline;
use crate::state::{Ledger, RulesVersion, Store, StoreError};

/// The ledger uptime from a posted seal until the bucket resumes on its old primaries, unless the target is activated.
pub const SEAL_TIMEOUT_MS: u64 = 3_000;
/// The uptime in which the first attempt to repair an empty bucket must be activated.
pub const MIN_REPAIR_TIMEOUT_MS: u64 = 30_000;
/// A repair gets this much longer per byte of the bucket, which is 250 KB/s.
const REPAIR_US_PER_BYTE: u64 = 4;
/// What an entry adds to a copy besides its blob.
const ENTRY_OVERHEAD_BYTES: u64 = 256;
/// The timeout of an owner's migration, and the longest of a repair, for a bucket of up to 691 MB.
const MAX_COPY_TIMEOUT_MS: u64 = 24 * 60 * 60 * 1000;
/// A larger bucket gets this long per byte, which is 64 kbit/s.
const MAX_COPY_US_PER_BYTE: u64 = 125;
/// An owner's migration waits this long, plus a quarter of its age, for a destination that is offline.
const MIN_RESTART_TIMEOUT_MS: u64 = 30_000;
/// A primary has the genesis file's `repair_delay_ms` to confirm its copy, and at least this long.
const MIN_CONFIRMATION_TIMEOUT_MS: u64 = 60_000;
/// The interval between checks of an unfinished migration. It grows with the migration's age.
const MIN_CHECK_INTERVAL_MS: u64 = 5_000;
const MAX_CHECK_INTERVAL_MS: u64 = 60_000;

// A sealed bucket saves no write, and its receipts must survive a failed activation.
const _: () = assert!(2 * SEAL_TIMEOUT_MS < bucketlog_proof::limits::RECEIPT_DEADLINE_MS);

impl OpenMigration {
    /// Extends a repair's timeout to the size of the log at `checkpoint`, whose signatures are valid.
    pub(super) fn record_size(&mut self, checkpoint: &Checkpoint) {
        let byte_count =
            checkpoint.size.saturating_mul(ENTRY_OVERHEAD_BYTES).saturating_add(checkpoint.live_byte_count);
        self.byte_count = self.byte_count.max(byte_count);
    }

    /// Each earlier timeout doubles the result, so a repair finishes however slow the network is.
    /// A requested migration has a repair's timeout while it keeps one from opening.
    fn get_timeout_ms(&self, timeout_count: u8, is_repair_due: bool, rules: RulesVersion) -> u64 {
        let max_us_per_byte = if rules >= RulesVersion::V3 { MAX_COPY_US_PER_BYTE } else { 0 };
        let max_timeout_ms = MAX_COPY_TIMEOUT_MS.max(self.byte_count.saturating_mul(max_us_per_byte) / 1000);
        match self.cause {
            Cause::PlanReduction => return MIN_REPAIR_TIMEOUT_MS,
            Cause::Repair(_) => {}
            Cause::Owner | Cause::Manager(_) if is_repair_due => {}
            _ => return max_timeout_ms,
        }
        let first_timeout_ms = MIN_REPAIR_TIMEOUT_MS + self.byte_count.saturating_mul(REPAIR_US_PER_BYTE) / 1000;
        let factor = 2u64.saturating_pow(timeout_count.into());
        first_timeout_ms.min(MAX_COPY_TIMEOUT_MS).saturating_mul(factor).min(max_timeout_ms)
    }
}

impl<S: Store> Ledger<S> {
    /// Examines the migration to `epoch`, and does so again later until it is aborted, finished or superseded.
    pub(in crate::state) fn check_migration(&mut self, bucket: &BucketId, epoch: u32) -> Result<(), StoreError> {
        self.update_migration(bucket, |ledger, migration| match migration.row.open {
            Some(open) if migration.is_open(epoch) => {
                if ledger.is_frozen_by_loss(migration)? {
                    ledger.schedule_check(*bucket, epoch, ledger.summary.clock.uptime_ms - open.start_uptime_ms);
                    return Ok(());
                }
                match ledger.is_requester_retired(migration)? {
                    true => ledger.abort_migration(migration, AbortReason::Cancelled),
                    false => ledger.check_destinations(migration, open),
                }
                Ok(())
            }
            _ if migration.active.epoch == epoch => ledger.check_copies(migration),
            _ => Ok(()),
        })
        .map(drop)
    }

    /// Aborts the migration to `epoch` if the seal is still waiting for it.
    pub(in crate::state) fn expire_seal(&mut self, bucket: &BucketId, epoch: u32) -> Result<(), StoreError> {
        self.update_migration(bucket, |ledger, migration| {
            if migration.is_open(epoch) && !ledger.is_frozen_by_loss(migration)? {
                ledger.abort_migration(migration, AbortReason::SealTimeout);
            }
            Ok(())
        })
        .map(drop)
    }

    /// Schedules the next check of the migration to `epoch`, whose current wait has lasted `age_ms`.
    pub(super) fn schedule_check(&mut self, bucket: BucketId, epoch: u32, age_ms: u64) {
        let interval_ms = (age_ms / 4).clamp(MIN_CHECK_INTERVAL_MS, MAX_CHECK_INTERVAL_MS);
        self.schedule_deadline(self.summary.clock.uptime_ms + interval_ms, Deadline::MigrationCheck(bucket, epoch));
    }

    /// Aborts `open` if a destination is gone or the copy has taken too long.
    fn check_destinations(&mut self, migration: &mut Migration, open: OpenMigration) {
        let age_ms = self.summary.clock.uptime_ms - open.start_uptime_ms;
        // The ledger starts a repair again with another destination, but an owner may be offline.
        let max_silence_ms = if let Cause::Repair(_) = open.cause { 0 } else { MIN_RESTART_TIMEOUT_MS + age_ms / 4 };
        let timeout_ms =
            open.get_timeout_ms(migration.row.timeout_count, self.is_repair_due(migration), self.summary.rules);
        if let Some(provider) =
            migration.list_joining().into_iter().find(|id| !self.is_destination_available(id, max_silence_ms))
        {
            self.abort_migration(migration, AbortReason::DestinationUnavailable(provider));
        } else if age_ms >= timeout_ms {
            migration.row.timeout_count = migration.row.timeout_count.saturating_add(1);
            self.abort_migration(migration, AbortReason::CopyTimeout);
        } else {
            self.schedule_check(migration.active.bucket, migration.row.latest_epoch, age_ms);
        }
    }

    /// Returns true if a primary must be replaced, and enough are online for that.
    pub(super) fn is_repair_due(&self, migration: &Migration) -> bool {
        let mut rows = migration.active.primaries.0.iter().filter_map(|primary| self.providers.get(primary));
        self.summary.rules >= RulesVersion::V3
            && rows.clone().filter(|row| row.is_offline).count() <= 1
            && rows.any(|row| self.needs_repair(row))
    }

    /// Returns true if `provider` is not leaving the network, and is online or has been silent for under `max_silence_ms`.
    fn is_destination_available(&self, provider: &ProviderId, max_silence_ms: u64) -> bool {
        self.get_provider_row(provider).is_ok_and(|row| {
            let silence_ms = self.summary.clock.uptime_ms - row.heartbeat_uptime_ms;
            (!row.is_offline || silence_ms < max_silence_ms) && !self.needs_repair(row)
        })
    }

    /// Replaces an active primary that does not confirm its copy. Until then no challenge may test a joining one.
    fn check_copies(&mut self, migration: &mut Migration) -> Result<(), StoreError> {
        let is_released = migration.row.retained.is_empty() || self.summary.rules < RulesVersion::V3;
        if migration.row.unconfirmed.is_empty() && migration.row.unproven.is_empty() && is_released {
            return Ok(());
        }
        let age_ms = self.summary.clock.uptime_ms - migration.row.activation_uptime_ms;
        self.schedule_check(migration.active.bucket, migration.active.epoch, age_ms);
        if !self.is_bucket_kept(&migration.active.bucket)? {
            // The ledger cancels an expired bucket's challenges, and a bucket cannot be closed while `retained` is not empty.
            (migration.row.unconfirmed, migration.row.unproven) = Default::default();
        }
        let is_overdue = self.is_copy_overdue(migration);
        match migration.row.unconfirmed.first() {
            Some(&provider) if is_overdue && migration.row.open.is_none() && self.can_open_repairs(1) => {
                self.open_repair(migration, provider)
            }
            _ => Ok(()),
        }
    }

    /// Returns true if `provider` has had as long to pass its release challenge as it gets to confirm its copy.
    pub(in crate::state) fn is_copy_proof_overdue(
        &self,
        bucket: &BucketId,
        provider: &ProviderId,
    ) -> Result<bool, StoreError> {
        let migration = self.view().load_migration(bucket)?;
        Ok(migration.is_some_and(|item| item.row.unproven.contains(provider) && self.is_copy_overdue(&item)))
    }

    fn is_copy_overdue(&self, migration: &Migration) -> bool {
        let age_ms = self.summary.clock.uptime_ms - migration.row.activation_uptime_ms;
        age_ms >= self.summary.market.config.repair_delay_ms.max(MIN_CONFIRMATION_TIMEOUT_MS)
    }
}

#[cfg(test)]
mod tests {
    use bucketlog_proof::{Primaries, PublicKey};

    use super::*;

    #[test]
    fn copy_of_a_large_bucket_may_take_over_a_day() {
        // 300 GB at 10 Mbit/s.
        let (byte_count, copy_ms) = (300_000_000_000, 240_000_000);
        let (provider, primaries) = (PublicKey([0; 32]), Primaries([PublicKey([0; 32]); 3]));
        let migration = OpenMigration { primaries, cause: Cause::Owner, start_uptime_ms: 0, byte_count };
        assert!(migration.get_timeout_ms(0, false, RulesVersion::V3) > copy_ms);
        let repair = OpenMigration { cause: Cause::Repair(provider), ..migration };
        assert_eq!(repair.get_timeout_ms(0, true, RulesVersion::V3), MAX_COPY_TIMEOUT_MS);
        assert!(repair.get_timeout_ms(2, true, RulesVersion::V3) > copy_ms);
        for open in [migration, repair] {
            assert_eq!(open.get_timeout_ms(2, false, RulesVersion::V2), MAX_COPY_TIMEOUT_MS);
        }
    }
}
