//! The daily totals of an account's payments.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;

use crate::Credits;

/// The days for which the ledger keeps an account's totals.
pub const MAX_STATEMENT_DAYS: u64 = 800;

/// Why a balance changed. The encoding is stored, so variants are only ever appended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum PaymentKind {
    /// New buckets, renewals and larger plans, and their refunds.
    Storage,
    /// Transfers, including the balance that a successor takes over.
    Transfers,
    /// The deposits of audits and disputes, fees, and rewards.
    DepositsAndFees,
    /// A provider's stake, and its return.
    Stakes,
    /// The earnings that an operator has withdrawn.
    Earnings,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct PaymentTotals {
    pub paid: Credits,
    pub received: Credits,
}

/// One UTC day of ledger time on which an account's balance changed.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct StatementDay {
    pub start_ms: u64,
    pub opening_balance: Credits,
    pub payments: BTreeMap<PaymentKind, PaymentTotals>,
}

/// An account's payments up to one instant, and its balance at that instant.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AccountStatement {
    pub days: Vec<StatementDay>,
    pub balance: Credits,
    pub time_ms: u64,
}

impl StatementDay {
    /// Returns `None` if the payments exceed the credits that the account had.
    pub fn get_closing_balance(&self) -> Option<Credits> {
        let mut totals = self.payments.values();
        let available =
            totals.clone().try_fold(self.opening_balance.0, |sum, item| sum.checked_add(item.received.0))?;
        totals.try_fold(Credits(available), |rest, item| rest.checked_sub(item.paid))
    }
}

impl AccountStatement {
    /// Returns true if each day's payments lead to the next day's opening balance, and the last day's to `balance`.
    pub fn is_reconciled(&self) -> bool {
        let next_balances = self.days.iter().skip(1).map(|day| day.opening_balance).chain([self.balance]);
        self.days.iter().zip(next_balances).all(|(day, balance)| day.get_closing_balance() == Some(balance))
    }
}
