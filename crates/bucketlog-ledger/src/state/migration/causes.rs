//! Why each epoch began.

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_proof::{BucketId, ProviderId, ProviderStatus};

use super::{Cause, Migration};
use crate::state::store::{Table, TableId};
use crate::state::{Ledger, RulesVersion, Store, StoreError, View};

const EPOCH_CAUSES: Table<(BucketId, u32), EpochCause> = Table::new(TableId::EpochCauses);

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum EpochCause {
    OwnerMigration,
    ManagerMigration,
    /// The ledger replaced this provider, which had failed.
    Repair(ProviderId),
    /// The ledger replaced this provider, which was leaving the network.
    Exit(ProviderId),
    /// The same primaries continued after a migration had failed.
    Resumption,
    /// The same primaries continued with a smaller plan.
    PlanReduction,
}

impl<S: Store> Ledger<S> {
    /// Stores the cause of the open migration, which is being activated.
    pub(super) fn record_epoch_cause(&mut self, migration: &Migration) -> Result<(), StoreError> {
        if self.summary.rules >= RulesVersion::V2
            && let Some(cause) = self.view().find_open_cause(migration)?
        {
            EPOCH_CAUSES.put(&mut self.store, &(migration.active.bucket, migration.row.latest_epoch), &cause);
        }
        Ok(())
    }
}

impl<S: Store> View<'_, S> {
    /// Returns `None` for epoch 0, an aborted epoch, and one that was activated under version 1 of the rules.
    pub fn find_epoch_cause(&self, bucket: &BucketId, epoch: u32) -> Result<Option<EpochCause>, StoreError> {
        match self.load_migration(bucket)? {
            Some(migration) if migration.is_open(epoch) => self.find_open_cause(&migration),
            _ => EPOCH_CAUSES.get(self.store, &(*bucket, epoch)),
        }
    }

    fn find_open_cause(&self, migration: &Migration) -> Result<Option<EpochCause>, StoreError> {
        let Some(open) = migration.row.open else { return Ok(None) };
        Ok(Some(match open.cause {
            Cause::Owner => EpochCause::OwnerMigration,
            Cause::Manager(_) => EpochCause::ManagerMigration,
            Cause::Restoration => return Ok(None),
            Cause::PlanReduction => EpochCause::PlanReduction,
            Cause::Resumption | Cause::UnconfirmedResumption => EpochCause::Resumption,
            Cause::Repair(provider) => match self.get_provider(&provider)?.map(|entry| entry.record.status) {
                Some(ProviderStatus::Exiting) => EpochCause::Exit(provider),
                _ => EpochCause::Repair(provider),
            },
        }))
    }
}
