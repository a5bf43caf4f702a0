//! Keeps an account's payments within its daily budget.

use anyhow::{Result, ensure};
use bucketlog_proof::Credits;
use bucketlog_proof::dispute::DISPUTE_DEPOSIT;
use bucketlog_proof::market::PaymentKind;
use parking_lot::Mutex;

use super::Daemon;

/// Other work leaves the budget divided by this for disputes, which cannot wait for another day. A dispute that is won
/// returns its deposit, so one share serves any number of them.
const DISPUTE_SHARE_DIVISOR: u64 = 100;

pub struct Budget {
    daily_limit: Credits,
    /// The payments of this process that have started, and that the ledger's statement may not show yet.
    reserved: Mutex<Credits>,
    /// Held from the query of the statement until the reservation.
    turn: tokio::sync::Mutex<()>,
}

/// A part of the budget, which is free again when this is dropped.
pub struct Reservation<'a> {
    budget: &'a Budget,
    pub amount: Credits,
}

#[derive(Debug, thiserror::Error)]
#[error("{required} credits are required, but {remaining} remain of today's --daily-budget")]
pub struct BudgetExhausted {
    required: Credits,
    remaining: Credits,
}

impl Budget {
    pub fn new(daily_limit: Credits) -> Self {
        Self { daily_limit, reserved: Mutex::default(), turn: tokio::sync::Mutex::default() }
    }
}

impl Drop for Reservation<'_> {
    fn drop(&mut self) {
        *self.budget.reserved.lock() -= self.amount;
    }
}

impl Daemon {
    /// Reserves as much of `max_amount` as the budget has, and fails with [`BudgetExhausted`] if that is below `min_amount`.
    pub(super) async fn reserve_budget(&self, min_amount: Credits, max_amount: Credits) -> Result<Reservation<'_>> {
        let daily_limit = self.budget.daily_limit;
        let dispute_share = (daily_limit / DISPUTE_SHARE_DIVISOR).max(DISPUTE_DEPOSIT);
        self.reserve_within_limit(daily_limit.saturating_sub(dispute_share), min_amount, max_amount).await
    }

    /// Like [`Self::reserve_budget`], but may use the share that is kept for disputes.
    pub(super) async fn reserve_dispute_deposit(&self) -> Result<Reservation<'_>> {
        self.reserve_within_limit(self.budget.daily_limit, DISPUTE_DEPOSIT, DISPUTE_DEPOSIT).await
    }

    async fn reserve_within_limit(
        &self,
        limit: Credits,
        min_amount: Credits,
        max_amount: Credits,
    ) -> Result<Reservation<'_>> {
        let budget = &self.budget;
        let _turn = budget.turn.lock().await;
        // It is read first, so a payment that ends during the query counts twice instead of not at all.
        let reserved = *budget.reserved.lock();
        let remaining = limit.saturating_sub(self.fetch_daily_spending().await? + reserved);
        ensure!(remaining >= min_amount, BudgetExhausted { required: min_amount, remaining });
        let amount = max_amount.min(remaining);
        *budget.reserved.lock() += amount;
        Ok(Reservation { budget, amount })
    }

    /// Returns what the account has paid today for storage, and for deposits that have not been returned.
    pub(super) async fn fetch_daily_spending(&self) -> Result<Credits> {
        let time_ms = self.client.get_ledger_time_ms().await?;
        let statement = self.client.get_statement(self.key.account_key(), time_ms).await?;
        let get_totals =
            |kind| statement.days.last().and_then(|day| day.payments.get(&kind)).copied().unwrap_or_default();
        let deposits = get_totals(PaymentKind::DepositsAndFees);
        let spending = get_totals(PaymentKind::Storage).paid + deposits.paid.saturating_sub(deposits.received);
        *self.statistics.balance_and_spending.lock() = Some([statement.balance, spending]);
        Ok(spending)
    }
}
