//! Pays the primaries of a deleted or moved bucket for the write allowance that it used in advance.
//!
//! A term's whole allowance is available at its start, and an owner could present an old checkpoint. So the price of the
//! unearned allowance is held until two primaries have reported their last checkpoint. See journal/plan-changes.md.

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_proof::market::{PaymentKind, Plan, Prices};
use bucketlog_proof::{BucketId, BucketRecord, Credits, Primaries, ProviderId};

use super::agreements::AgreementRow;
use super::escrow::EscrowBatch;
use super::shares::{Payment, split_amount, sum_payments};
use crate::state::deadlines::Deadline;
use crate::state::store::{Table, TableId};
use crate::state::{Ledger, Store, StoreError, View};

/// The uptime after which a refund is paid by the reports that have arrived.
pub const USAGE_REPORT_TIMEOUT_MS: u64 = 600_000;

const HELD_REFUNDS: Table<BucketId, HeldRefund> = Table::new(TableId::HeldRefunds);

#[derive(BorshSerialize, BorshDeserialize)]
struct HeldRefund {
    refunds: Vec<Payment>,
    primaries: Primaries,
    prices: [Prices; 3],
    /// The write allowance that the primaries have been paid for.
    earned_bytes: u64,
    /// The highest `byte_count` of a reported checkpoint.
    written_bytes: u64,
    first_reporter: Option<ProviderId>,
}

impl<S: Store> Ledger<S> {
    /// Takes from `batch` the refunds for the write allowance that `row` has less than `old_row`.
    pub(super) fn hold_write_refund(
        &mut self,
        batch: &mut EscrowBatch,
        record: &BucketRecord,
        old_row: &AgreementRow,
        row: &AgreementRow,
    ) -> Result<(), StoreError> {
        let (config, paid_count) = (&self.summary.market.config, row.count_paid_periods(&self.summary));
        let mut write_row = old_row.clone();
        write_row.set_term(&self.summary, old_row.plan, paid_count);
        (write_row.plan.quota_bytes, write_row.min_write_limit_bytes) = (0, 0);
        let earned_bytes = write_row.get_limits(config).write_limit_bytes;
        let amount = write_row.get_rate(config) * (old_row.count_paid_periods(&self.summary) - paid_count);
        if amount == Credits::ZERO {
            return Ok(());
        }
        let (refunds, primaries, prices) = (batch.take_refunds(amount), record.primaries, row.prices);
        let held = HeldRefund { refunds, primaries, prices, earned_bytes, written_bytes: 0, first_reporter: None };
        HELD_REFUNDS.put(&mut self.store, &record.bucket, &held);
        let uptime_ms = self.summary.clock.uptime_ms + USAGE_REPORT_TIMEOUT_MS;
        self.schedule_deadline(uptime_ms, Deadline::UsageReportTimeout(record.bucket));
        Ok(())
    }

    /// Notes that the last checkpoint of `bucket` at `sender` has `written_bytes`. The caller has verified it.
    pub(in crate::state) fn record_final_usage(
        &mut self,
        sender: &ProviderId,
        bucket: &BucketId,
        written_bytes: u64,
    ) -> Result<(), StoreError> {
        let held = HELD_REFUNDS.get(&self.store, bucket)?;
        let Some(mut held) = held.filter(|held| held.primaries.0.contains(sender)) else { return Ok(()) };
        held.written_bytes = held.written_bytes.max(written_bytes);
        let is_majority = held.first_reporter.get_or_insert(*sender) != sender;
        HELD_REFUNDS.put(&mut self.store, bucket, &held);
        if is_majority { self.settle_held_refund(bucket) } else { Ok(()) }
    }

    pub(in crate::state) fn settle_held_refund(&mut self, bucket: &BucketId) -> Result<(), StoreError> {
        let Some(held) = HELD_REFUNDS.get(&self.store, bucket)? else { return Ok(()) };
        HELD_REFUNDS.delete(&mut self.store, bucket);
        let used = Plan { quota_bytes: 0, monthly_write_bytes: held.written_bytes.saturating_sub(held.earned_bytes) };
        let costs = held.prices.map(|prices| prices.get_monthly_cost(&used));
        let (accounts, amounts): (Vec<_>, Vec<_>) = held.refunds.into_iter().unzip();
        let total: Credits = amounts.iter().copied().sum();
        let cost = costs.into_iter().sum::<Credits>().min(total);
        for (provider, amount) in held.primaries.0.iter().zip(split_amount(cost, costs.into())) {
            self.pay_earnings(provider, amount)?;
        }
        self.update_supply(|supply| supply.escrow -= total - cost)?;
        for (account, amount) in accounts.iter().zip(split_amount(total - cost, amounts)) {
            self.credit_account(&self.view().get_current_key(account)?, amount, PaymentKind::Storage)?;
        }
        Ok(())
    }
}

impl AgreementRow {
    /// Returns how many of `advance_bytes` `budget` pays for, and what each primary gets for them.
    pub(super) fn price_advance_writes(&self, advance_bytes: u64, budget: Credits) -> (u64, [Credits; 3]) {
        let used = Plan { quota_bytes: 0, monthly_write_bytes: advance_bytes };
        let costs = self.prices.map(|prices| prices.get_monthly_cost(&used));
        let cost: Credits = costs.into_iter().sum();
        let amount = cost.min(budget);
        if amount == Credits::ZERO {
            return Default::default();
        }
        let paid_bytes = split_amount(Credits(used.monthly_write_bytes.into()), vec![amount, cost - amount]).next();
        let mut payments = split_amount(amount, costs.into());
        (paid_bytes.map_or(0, |bytes| bytes.0 as u64), std::array::from_fn(|_| payments.next().unwrap_or_default()))
    }
}

impl<S: Store> View<'_, S> {
    /// Returns the credits that wait for the primaries' reports.
    pub(super) fn get_held_refund(&self, bucket: &BucketId) -> Result<Credits, StoreError> {
        let held = HELD_REFUNDS.get(self.store, bucket)?;
        Ok(held.map_or(Credits::ZERO, |held| sum_payments(&held.refunds)))
    }
}
