//! Replaces one primary of one bucket, without a penalty.

use bucketlog_proof::{BucketId, ProviderId};

use crate::state::{Ledger, Store, StoreError};

impl<S: Store> Ledger<S> {
    /// Opens a repair away from `provider`, which lacks entries of `epoch`, if that epoch is still active. If none can
    /// be opened now, the next failed audit or refused catch-up leads here again.
    pub(in crate::state) fn replace_primary(
        &mut self,
        bucket: &BucketId,
        epoch: u32,
        provider: ProviderId,
    ) -> Result<(), StoreError> {
        self.update_migration(bucket, |ledger, migration| {
            let is_due = migration.active.epoch == epoch && migration.row.open.is_none() && ledger.can_open_repairs(1);
            if is_due { ledger.open_repair(migration, provider) } else { Ok(()) }
        })
        .map(drop)
    }
}
