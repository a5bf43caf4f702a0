//! What a bucket owes to former primaries for the bytes that it wrote in advance, after a move to lower write prices.
//!
//! [`super::held_refunds`] prices those bytes at the current write prices, and the debt is the difference from the former
//! ones. Only a refund or the savings of a move pay it, so it shortens no term. It falls to zero over the billing periods
//! whose allowance those bytes have used. See journal/plan-changes.md.

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_proof::market::{MAX_TERM_MS, MONTH_MS, Plan, Prices};
use bucketlog_proof::{BucketId, Credits, Primaries};

use super::agreements::{AgreementRow, count_periods};
use super::shares::{Payment, Tranche, split_amount};
use crate::state::store::{Table, TableId};
use crate::state::{Ledger, Store, StoreError, Summary, View};

/// A bucket without claims has no row.
const WRITE_DEBTS: Table<BucketId, WriteDebt> = Table::new(TableId::WriteDebts);

/// Beyond this, the smallest claims are dropped.
const MAX_CLAIM_COUNT: usize = 16;

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(super) struct WriteDebt {
    /// Each provider's claim in the billing period `period`.
    claims: Tranche,
    period: u64,
    /// The first billing period in which the claims are zero.
    end_period: u64,
}

impl WriteDebt {
    /// Removes at most `budget` from the claims in proportion, and returns each provider's part.
    pub fn take_payments(&mut self, budget: Credits) -> Vec<Payment> {
        self.claims.take_amount(budget.min(self.claims.get_total()))
    }

    /// Accounts for a move from `source` to `target`, in which `unpaid_bytes` are beyond the earned allowance.
    pub fn add_move(
        &mut self,
        summary: &Summary,
        (source, old_row): (&Primaries, &AgreementRow),
        (target, row): (&Primaries, &AgreementRow),
        unpaid_bytes: u64,
    ) {
        let unpaid = Plan { quota_bytes: 0, monthly_write_bytes: unpaid_bytes };
        let get_cost = |prices: Prices| prices.get_monthly_cost(&unpaid);
        let [old_cost, cost] = [old_row, row].map(|row| row.prices.into_iter().map(get_cost).sum::<Credits>());
        if cost >= old_cost {
            // The higher write prices now cover this much of the debt.
            return drop(self.take_payments(cost - old_cost));
        }
        let leavers = source.0.into_iter().zip(old_row.prices).filter(|(provider, _)| !target.0.contains(provider));
        let (providers, weights): (Vec<_>, _) = leavers.map(|(provider, prices)| (provider, get_cost(prices))).unzip();
        for claim in providers.into_iter().zip(split_amount(old_cost - cost, weights)) {
            self.claims.add_payment(claim);
        }
        self.claims.keep_largest(MAX_CLAIM_COUNT);
        let earning_ms =
            u128::from(unpaid_bytes) * u128::from(MONTH_MS) / u128::from(row.plan.monthly_write_bytes.max(1));
        let period_count = count_periods(&summary.market.config, earning_ms.clamp(1, MAX_TERM_MS.into()) as u64);
        self.end_period = self.end_period.max(self.period + period_count);
    }
}

impl<S: Store> View<'_, S> {
    /// Returns the debt of `bucket` in the current billing period.
    pub(super) fn load_write_debt(&self, bucket: &BucketId) -> Result<WriteDebt, StoreError> {
        let (mut debt, period) =
            (WRITE_DEBTS.get(self.store, bucket)?.unwrap_or_default(), self.summary.get_billing_period());
        let (total, period_count) = (debt.claims.get_total(), debt.end_period.saturating_sub(debt.period));
        let remaining_count = debt.end_period.saturating_sub(period).min(period_count);
        let weights = [period_count - remaining_count, remaining_count].map(|count| Credits(count.into()));
        debt.take_payments(split_amount(total, weights.into()).next().unwrap_or_default());
        Ok(WriteDebt { period, ..debt })
    }
}

impl<S: Store> Ledger<S> {
    pub(super) fn save_write_debt(&mut self, bucket: &BucketId, debt: &WriteDebt) -> Result<(), StoreError> {
        if debt.claims.get_total() > Credits::ZERO {
            WRITE_DEBTS.put(&mut self.store, bucket, debt);
        } else if WRITE_DEBTS.get(&self.store, bucket)?.is_some() {
            WRITE_DEBTS.delete(&mut self.store, bucket);
        }
        Ok(())
    }
}
