//! When an unpaid bucket may be deleted.
//!
//! The ledger cannot tell a long outage from a start with clocks that are ahead. Either consumes the paid term, so the
//! consumed part postpones the deletion.

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_proof::BucketId;

use super::{AGREEMENTS, AgreementRow, RETENTION_PERIODS};
use crate::state::store::{Table, TableId};
use crate::state::{Ledger, RulesVersion, Store, StoreError, View};

/// A bucket has a row once its agreement has been written after a long outage.
const POSTPONEMENTS: Table<BucketId, Postponement> = Table::new(TableId::DeletionPostponements);

#[derive(Default, BorshSerialize, BorshDeserialize)]
struct Postponement {
    /// The paid time that long outages before `counted_until_ms` have consumed.
    length_ms: u64,
    counted_until_ms: u64,
}

impl<S: Store> Ledger<S> {
    /// Counts the long outages in the stored term of `bucket`, which the caller is about to create or replace.
    pub(in crate::state::market) fn update_postponement(&mut self, bucket: &BucketId) -> Result<(), StoreError> {
        let (view, time_ms) = (self.view(), self.summary.clock.time_ms);
        let Postponement { mut length_ms, counted_until_ms } =
            POSTPONEMENTS.get(view.store, bucket)?.unwrap_or_default();
        if view.count_long_downtime_ms(counted_until_ms..time_ms)? == 0 {
            return Ok(());
        }
        if let Some(row) = view.find_retained_term(bucket)? {
            let paid_until_ms = row.get_limits(&view.summary.market.config).paid_until_ms;
            length_ms += view.count_long_downtime_ms(counted_until_ms..paid_until_ms)?;
        }
        POSTPONEMENTS.put(&mut self.store, bucket, &Postponement { length_ms, counted_until_ms: time_ms });
        Ok(())
    }
}

impl<S: Store> View<'_, S> {
    /// Returns true if `bucket` is open, and its primaries need no longer keep it. Nobody can pay during an outage of
    /// the ledger, so each one since the end of the term extends the grace period.
    pub(in crate::state) fn is_expired(&self, bucket: &BucketId) -> Result<bool, StoreError> {
        let Some(row) = self.find_retained_term(bucket)? else { return Ok(false) };
        let (config, time_ms) = (&self.summary.market.config, self.summary.clock.time_ms);
        let Some(overdue_ms) = time_ms.checked_sub(row.get_kept_until_ms(config)) else { return Ok(false) };
        let Postponement { length_ms, counted_until_ms } = POSTPONEMENTS.get(self.store, bucket)?.unwrap_or_default();
        let paid_until_ms = row.get_limits(config).paid_until_ms;
        let consumed_ms = length_ms + self.count_long_downtime_ms(counted_until_ms..paid_until_ms)?;
        Ok(self.summary.rules < RulesVersion::V2
            || overdue_ms >= consumed_ms + self.count_downtime_ms(paid_until_ms..time_ms)?)
    }

    /// Returns true until `bucket` is closed. Before version 3 of the rules, the grace period after its paid term
    /// also ends it, even if a move has shortened that term.
    pub(in crate::state) fn is_kept(&self, bucket: &BucketId) -> Result<bool, StoreError> {
        let (config, time_ms) = (&self.summary.market.config, self.summary.clock.time_ms);
        Ok(AGREEMENTS.get(self.store, bucket)?.is_some_and(|row| {
            !row.is_closed && (self.summary.rules >= RulesVersion::V3 || time_ms < row.get_kept_until_ms(config))
        }))
    }

    /// Returns the agreement of an open `bucket`, with the `end_period` from which its grace period counts.
    pub(super) fn find_retained_term(&self, bucket: &BucketId) -> Result<Option<AgreementRow>, StoreError> {
        let Some(mut row) = AGREEMENTS.get(self.store, bucket)?.filter(|row| !row.is_closed) else { return Ok(None) };
        row.end_period = row.end_period.max(RETENTION_PERIODS.get(self.store, bucket)?.unwrap_or(0));
        Ok(Some(row))
    }
}
