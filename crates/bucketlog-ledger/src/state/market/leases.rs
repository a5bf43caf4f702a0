//! Lets several processes of one account agree on which of them runs a periodic job.

use bucketlog_proof::PublicKey;
use bucketlog_proof::market::{MONTH_MS, PeriodicJob};

use super::MarketRejection;
use crate::state::store::{Table, TableId};
use crate::state::{ApplyError, Ledger, Store, StoreError, View};

/// The ledger time at which the latest lease ends.
const LEASES: Table<(PublicKey, PeriodicJob), u64> = Table::new(TableId::JobLeases);

impl<S: Store> Ledger<S> {
    pub(super) fn acquire_lease(
        &mut self,
        sender: &PublicKey,
        job: PeriodicJob,
        end_ms: u64,
    ) -> Result<(), ApplyError> {
        let time_ms = self.summary.clock.time_ms;
        if time_ms < self.view().get_lease_end_ms(sender, job)? || !(time_ms + 1..=time_ms + MONTH_MS).contains(&end_ms)
        {
            return Err(MarketRejection::LeaseUnavailable.into());
        }
        LEASES.put(&mut self.store, &(*sender, job), &end_ms);
        Ok(())
    }
}

impl<S: Store> View<'_, S> {
    pub(super) fn get_lease_end_ms(&self, account: &PublicKey, job: PeriodicJob) -> Result<u64, StoreError> {
        Ok(LEASES.get(self.store, &(*account, job))?.unwrap_or(0))
    }
}
