//! Records every change of a balance in the account's totals for the day.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use bucketlog_proof::market::{AccountStatement, DAY_MS, MAX_STATEMENT_DAYS, PaymentKind, StatementDay};
use bucketlog_proof::{Credits, PublicKey};

use super::accounts::ACCOUNTS;
use crate::state::store::{OrderedIndex, Table, TableId};
use crate::state::{Ledger, RulesVersion, Store, StoreError, View};

/// The key has the ledger time at which the day starts.
const STATEMENT_DAYS: Table<(PublicKey, OrderedIndex), StatementDay> = Table::new(TableId::StatementDays);
/// The ledger time before which no payment is recorded. A ledger that had no account before version 5 of the rules lacks it.
const STATEMENT_START: Table<(), u64> = Table::new(TableId::StatementStart);

impl<S: Store> Ledger<S> {
    /// Version 4 of the rules did not store when it was adopted, so the first day that it has recorded stands for that.
    pub(in crate::state) fn record_statement_start(&mut self) -> Result<(), StoreError> {
        let [first_key, last_key] = [0, u8::MAX].map(|byte| (PublicKey([byte; 32]), [byte; 8]));
        if ACCOUNTS.list_values(&self.store, &first_key.0, &last_key.0, 1)?.is_empty() {
            return Ok(());
        }
        let mut start_ms = self.summary.clock.time_ms;
        STATEMENT_DAYS.scan(&self.store, &first_key, &last_key, |day| {
            start_ms = start_ms.min(day.start_ms);
            ControlFlow::Continue(())
        })?;
        STATEMENT_START.put(&mut self.store, &(), &start_ms);
        Ok(())
    }

    pub(super) fn record_payment(
        &mut self,
        account: &PublicKey,
        kind: PaymentKind,
        old_balance: Credits,
        new_balance: Credits,
    ) -> Result<(), StoreError> {
        if self.summary.rules < RulesVersion::V4 || old_balance == new_balance {
            return Ok(());
        }
        let start_ms = self.summary.clock.time_ms / DAY_MS * DAY_MS;
        let key = (*account, start_ms.to_be_bytes());
        let mut day = match STATEMENT_DAYS.get(&self.store, &key)? {
            Some(day) => day,
            None => {
                self.delete_old_days(account, start_ms)?;
                StatementDay { start_ms, opening_balance: old_balance, payments: BTreeMap::new() }
            }
        };
        let totals = day.payments.entry(kind).or_default();
        totals.paid += old_balance.saturating_sub(new_balance);
        totals.received += new_balance.saturating_sub(old_balance);
        STATEMENT_DAYS.put(&mut self.store, &key, &day);
        Ok(())
    }

    fn delete_old_days(&mut self, account: &PublicKey, start_ms: u64) -> Result<(), StoreError> {
        let Some(last_ms) = start_ms.checked_sub((MAX_STATEMENT_DAYS + 1) * DAY_MS) else { return Ok(()) };
        for day in self.view().list_statement_days(account, 0, last_ms)? {
            STATEMENT_DAYS.delete(&mut self.store, &(*account, day.start_ms.to_be_bytes()));
        }
        Ok(())
    }
}

impl<S: Store> View<'_, S> {
    pub(super) fn get_statement_start_ms(&self) -> Result<u64, StoreError> {
        Ok(STATEMENT_START.get(self.store, &())?.unwrap_or(0))
    }

    /// Returns the days from the one that contains `from_ms` on.
    pub(super) fn get_statement(&self, account: &PublicKey, from_ms: u64) -> Result<AccountStatement, StoreError> {
        let days = self.list_statement_days(account, from_ms / DAY_MS * DAY_MS, u64::MAX)?;
        Ok(AccountStatement { days, balance: self.get_balance(account)?, time_ms: self.summary.clock.time_ms })
    }

    fn list_statement_days(
        &self,
        account: &PublicKey,
        first_ms: u64,
        last_ms: u64,
    ) -> Result<Vec<StatementDay>, StoreError> {
        let [first_key, last_key] = [first_ms, last_ms].map(|time_ms| (*account, time_ms.to_be_bytes()));
        STATEMENT_DAYS.list_values(self.store, &first_key, &last_key, usize::MAX)
    }
}
