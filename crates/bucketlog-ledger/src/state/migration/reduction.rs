//! Opens the epoch in which a smaller plan takes effect.

use bucketlog_proof::BucketId;

use super::{Cause, MigrationRejection};
use crate::state::allowances::Allowance;
use crate::state::{ApplyError, Ledger, Rejection, Store};

impl<S: Store> Ledger<S> {
    /// Opens a migration of `bucket` to its own primaries. Any requested migration replaces it.
    pub(in crate::state) fn open_reduction_epoch(
        &mut self,
        bucket: &BucketId,
        is_owner: bool,
    ) -> Result<(), ApplyError> {
        let allowance = if is_owner { Allowance::Migrations } else { Allowance::ManagerMigrations };
        let unit = self.check_allowance(allowance, bucket.0)??;
        let result = self.update_migration(bucket, |ledger, migration| {
            Ok(if migration.row.open.is_some() {
                Err(MigrationRejection::AlreadyOpen { epoch: migration.row.latest_epoch })
            } else if ledger.is_frozen_by_loss(migration)? {
                Err(MigrationRejection::SealMayBeLost)
            } else if ledger.is_repair_due(migration) {
                Err(MigrationRejection::RepairDue)
            } else {
                ledger.open_migration(migration, migration.active.primaries, Cause::PlanReduction);
                Ok(())
            })
        })?;
        result.ok_or(Rejection::UnknownBucket { bucket: *bucket })?.map_err(Rejection::from)?;
        self.spend_allowance(unit);
        Ok(())
    }
}
