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
/// Renewals that can wait for another day stop once storage has taken this share of the budget.
const EARLY_RENEWAL_PERCENT: u64 = 66;
/// The audits of one day take at most this share. Sign-ups and urgent renewals have what both leave.
const AUDIT_PERCENT: u64 = 20;

pub struct Budget {
    daily_limit: Credits,
    /// The payments of this process that have started, and that the ledger's statement may not show yet.
    reserved: Mutex<Spending>,
    /// Held from the query of the statement until the reservation.
    turn: tokio::sync::Mutex<()>,
}

/// A part of the budget, which is free again when this is dropped.
pub struct Reservation<'a> {
    budget: &'a Budget,
    pub amount: Credits,
    is_dispute: bool,
}

#[derive(Clone, Copy, Default)]
pub struct Spending {
    deposits: Credits,
    other: Credits,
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

    pub fn get_daily_audit_limit(&self) -> Credits {
        self.daily_limit / 100 * AUDIT_PERCENT
    }
}

impl Spending {
    fn get_part(&mut self, is_dispute: bool) -> &mut Credits {
        if is_dispute { &mut self.deposits } else { &mut self.other }
    }
}

impl Drop for Reservation<'_> {
    fn drop(&mut self) {
        *self.budget.reserved.lock().get_part(self.is_dispute) -= self.amount;
    }
}

impl Daemon {
    /// Reserves as much of `max_amount` as the budget has, and fails with [`BudgetExhausted`] if that is below `min_amount`.
    pub(super) async fn reserve_budget(&self, min_amount: Credits, max_amount: Credits) -> Result<Reservation<'_>> {
        self.reserve_amount(min_amount, max_amount, false).await
    }

    /// Like [`Self::reserve_budget`], but may use the share that is kept for disputes.
    pub(super) async fn reserve_dispute_deposit(&self) -> Result<Reservation<'_>> {
        self.reserve_amount(DISPUTE_DEPOSIT, DISPUTE_DEPOSIT, true).await
    }

    /// Returns the most that [`Self::reserve_budget`] would reserve now.
    pub(super) async fn fetch_remaining_budget(&self) -> Result<Credits> {
        self.fetch_remaining_amount(false).await
    }

    /// Returns the part of [`Self::fetch_remaining_budget`] that a renewal may use if it could wait for another day.
    pub(super) async fn fetch_early_renewal_budget(&self) -> Result<Credits> {
        let (remaining, spent) = (self.fetch_remaining_budget().await?, self.fetch_daily_spending().await?);
        Ok(remaining.min((self.budget.daily_limit / 100 * EARLY_RENEWAL_PERCENT).saturating_sub(spent.other)))
    }

    async fn reserve_amount(
        &self,
        min_amount: Credits,
        max_amount: Credits,
        is_dispute: bool,
    ) -> Result<Reservation<'_>> {
        let budget = &self.budget;
        let _turn = budget.turn.lock().await;
        let remaining = self.fetch_remaining_amount(is_dispute).await?;
        ensure!(remaining >= min_amount, BudgetExhausted { required: min_amount, remaining });
        let amount = max_amount.min(remaining);
        *budget.reserved.lock().get_part(is_dispute) += amount;
        Ok(Reservation { budget, amount, is_dispute })
    }

    async fn fetch_remaining_amount(&self, is_dispute: bool) -> Result<Credits> {
        let daily_limit = self.budget.daily_limit;
        let dispute_share = (daily_limit / DISPUTE_SHARE_DIVISOR).max(DISPUTE_DEPOSIT).min(daily_limit);
        // It is read first, so a payment that ends during the query counts twice instead of not at all.
        let reserved = *self.budget.reserved.lock();
        let spent = self.fetch_daily_spending().await?;
        let (deposits, other) = (spent.deposits + reserved.deposits, spent.other + reserved.other);
        let work_limit = daily_limit - dispute_share;
        Ok(match is_dispute {
            // Other commands can exceed the budget, which must not take the share from the disputes.
            true => daily_limit.saturating_sub(other.min(work_limit) + deposits),
            false => work_limit.saturating_sub(other + deposits),
        })
    }

    /// Returns what the account has paid today for storage, and for deposits that have not been returned.
    pub(super) async fn fetch_daily_spending(&self) -> Result<Spending> {
        let time_ms = self.client.get_ledger_time_ms().await?;
        let statement = self.client.get_statement(self.key.account_key(), time_ms).await?;
        let get_totals =
            |kind| statement.days.last().and_then(|day| day.payments.get(&kind)).copied().unwrap_or_default();
        let deposits = get_totals(PaymentKind::DepositsAndFees);
        let (other, deposits) =
            (get_totals(PaymentKind::Storage).paid, deposits.paid.saturating_sub(deposits.received));
        *self.statistics.balance_and_spending.lock() = Some([statement.balance, other + deposits]);
        Ok(Spending { deposits, other })
    }
}
