//! When an unpaid bucket may be deleted.
//!
//! The ledger cannot tell a long outage from a start with clocks that are ahead. Either consumes the paid term, so the
//! consumed part postpones the deletion.

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_proof::BucketId;

use super::{AGREEMENTS, AgreementRow, RETENTION_PERIODS, count_periods};
use crate::state::store::{Table, TableId};
use crate::state::{Ledger, RulesVersion, Store, StoreError, View};

/// A bucket has a row once its agreement has been written after a long outage.
const POSTPONEMENTS: Table<BucketId, Postponement> = Table::new(TableId::DeletionPostponements);

/// The billing periods of its grace period that a bucket has used under its owner's plan, and that no payment has
/// restored since.
const USED_GRACE: Table<BucketId, u64> = Table::new(TableId::UsedGracePeriods);

#[derive(Default, BorshSerialize, BorshDeserialize)]
struct Postponement {
    /// The paid time that long outages before `counted_until_ms` have consumed.
    length_ms: u64,
    counted_until_ms: u64,
}

impl<S: Store> Ledger<S> {
    pub(in crate::state::market) fn save_used_grace(
        &mut self,
        bucket: &BucketId,
        period_count: u64,
    ) -> Result<(), StoreError> {
        if period_count > 0 {
            USED_GRACE.put(&mut self.store, bucket, &period_count);
        } else if USED_GRACE.get(&self.store, bucket)?.is_some() {
            USED_GRACE.delete(&mut self.store, bucket);
        }
        Ok(())
    }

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
    /// Returns the used grace periods of `bucket` after a purchase that replaces `old_row` with `row`.
    ///
    /// Each bought period restores one. The time since the term ended counts as used only if `is_owners_plan`. Otherwise
    /// the purchase covers that time, or a move has raised the prices, which must not bring the deletion forward.
    pub(in crate::state::market) fn count_used_grace(
        &self,
        bucket: &BucketId,
        (old_row, row): (&AgreementRow, &AgreementRow),
        is_owners_plan: bool,
    ) -> Result<u64, StoreError> {
        let (config, mut used_count) = (&self.summary.market.config, USED_GRACE.get(self.store, bucket)?.unwrap_or(0));
        let bought_count =
            row.count_paid_periods(self.summary).saturating_sub(old_row.count_paid_periods(self.summary));
        if is_owners_plan && bought_count > 0 && self.summary.rules >= RulesVersion::V4 {
            let end_period = old_row.end_period.max(RETENTION_PERIODS.get(self.store, bucket)?.unwrap_or(0));
            let period_ms = u64::from(config.billing_period_ms.get());
            let unpaid_range = end_period.saturating_mul(period_ms)..self.summary.clock.time_ms;
            if !unpaid_range.is_empty() {
                used_count += self.count_uptime_ms(unpaid_range)? / period_ms;
            }
        }
        Ok(used_count.min(count_periods(config, config.grace_period_ms)).saturating_sub(bought_count))
    }

    /// Returns how much shorter the next grace period of `bucket` is.
    pub(super) fn get_used_grace_ms(&self, bucket: &BucketId) -> Result<u64, StoreError> {
        let period_count = USED_GRACE.get(self.store, bucket)?.unwrap_or(0);
        Ok(period_count * u64::from(self.summary.market.config.billing_period_ms.get()))
    }

    /// Returns true if `bucket` is open, and its primaries need no longer keep it. Nobody can pay during an outage of
    /// the ledger, so each one since the end of the term extends the grace period.
    pub(in crate::state) fn is_expired(&self, bucket: &BucketId) -> Result<bool, StoreError> {
        let Some(row) = self.find_retained_term(bucket)? else { return Ok(false) };
        let (config, time_ms) = (&self.summary.market.config, self.summary.clock.time_ms);
        let kept_until_ms = row.get_kept_until_ms(config) - self.get_used_grace_ms(bucket)?;
        let Some(overdue_ms) = time_ms.checked_sub(kept_until_ms) else { return Ok(false) };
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
