//! Balances, deposits and the credit supply.

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_proof::market::{MarketConfig, PaymentKind};
use bucketlog_proof::{Credits, PublicKey};

use super::MarketRejection;
use crate::state::store::{Table, TableId};
use crate::state::{ApplyError, Ledger, RulesVersion, Store, StoreError, View};

pub(super) const ACCOUNTS: Table<PublicKey, AccountRow> = Table::new(TableId::Accounts);
const SUPPLY: Table<(), Supply> = Table::new(TableId::Supply);

/// An account has no row until it first changes. Its initial balance is issued then.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct AccountRow {
    pub balance: Credits,
    pub nonce: u64,
}

/// The totals that belong to no account.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Supply {
    pub issued: Credits,
    /// The sum of all deposits.
    pub held: Credits,
    /// What buckets have paid, and providers have not been credited with yet.
    pub escrow: Credits,
    pub burned: Credits,
}

impl AccountRow {
    fn new(config: &MarketConfig, key: &PublicKey) -> Self {
        let allocations = config.allocations.iter().filter(|allocation| allocation.account == *key);
        let balance = config.test_credits + allocations.map(|allocation| allocation.credits).sum();
        Self { balance, nonce: 0 }
    }
}

/// A method that rejects has changed nothing.
impl<S: Store> Ledger<S> {
    pub(in crate::state) fn transfer_credits(
        &mut self,
        sender: &PublicKey,
        recipient: &PublicKey,
        amount: Credits,
    ) -> Result<(), ApplyError> {
        self.debit_account(sender, amount, PaymentKind::Transfers)?;
        Ok(self.credit_account(recipient, amount, PaymentKind::Transfers)?)
    }

    /// Takes a deposit from the balance of `account`. The caller records `amount`, and later releases or burns it.
    pub(in crate::state) fn hold_credits(&mut self, account: &PublicKey, amount: Credits) -> Result<(), ApplyError> {
        self.debit_account(account, amount, PaymentKind::DepositsAndFees)?;
        Ok(self.update_supply(|supply| supply.held += amount)?)
    }

    /// Pays `amount` of held credits to `recipient`.
    pub(in crate::state) fn release_credits(
        &mut self,
        recipient: &PublicKey,
        amount: Credits,
    ) -> Result<(), StoreError> {
        self.update_supply(|supply| supply.held -= amount)?;
        self.credit_account(recipient, amount, PaymentKind::DepositsAndFees)
    }

    /// Destroys `amount` of held credits.
    pub(in crate::state) fn burn_credits(&mut self, amount: Credits) -> Result<(), StoreError> {
        self.update_supply(|supply| {
            supply.held -= amount;
            supply.burned += amount;
        })
    }

    /// Subtracts `amount` from a balance. The caller adds it to another row.
    pub(super) fn debit_account(
        &mut self,
        account: &PublicKey,
        amount: Credits,
        kind: PaymentKind,
    ) -> Result<(), ApplyError> {
        let balance = self.view().get_balance(account)?;
        if balance < amount {
            return Err(MarketRejection::InsufficientBalance { account: *account, balance, required: amount }.into());
        }
        Ok(self.set_balance(account, balance - amount, kind)?)
    }

    /// Adds `amount` to a balance. The caller subtracts it from another row.
    pub(super) fn credit_account(
        &mut self,
        account: &PublicKey,
        amount: Credits,
        kind: PaymentKind,
    ) -> Result<(), StoreError> {
        self.set_balance(account, self.view().get_balance(account)? + amount, kind)
    }

    pub(super) fn set_balance(
        &mut self,
        account: &PublicKey,
        balance: Credits,
        kind: PaymentKind,
    ) -> Result<(), StoreError> {
        self.record_payment(account, kind, self.view().get_balance(account)?, balance)?;
        self.update_account(account, |row| row.balance = balance)
    }

    pub(super) fn set_nonce(&mut self, account: &PublicKey, nonce: u64) -> Result<(), StoreError> {
        self.update_account(account, |row| row.nonce = nonce)
    }

    fn update_account(&mut self, key: &PublicKey, update: impl FnOnce(&mut AccountRow)) -> Result<(), StoreError> {
        let stored = ACCOUNTS.get(&self.store, key)?;
        let is_required = stored.is_some() || self.summary.rules < RulesVersion::V2;
        let mut row = match stored {
            Some(row) => row,
            None => {
                let row = AccountRow::new(&self.summary.market.config, key);
                self.update_supply(|supply| supply.issued += row.balance)?;
                row
            }
        };
        let initial_balance = row.balance;
        update(&mut row);
        // An update of nothing, such as a debit of 0, is free, so it must leave no row.
        if is_required || row.balance > Credits::ZERO || row.nonce > 0 || row.balance != initial_balance {
            ACCOUNTS.put(&mut self.store, key, &row);
        }
        Ok(())
    }

    pub(super) fn update_supply(&mut self, update: impl FnOnce(&mut Supply)) -> Result<(), StoreError> {
        let mut supply = self.view().get_supply()?;
        update(&mut supply);
        SUPPLY.put(&mut self.store, &(), &supply);
        Ok(())
    }
}

impl<S: Store> View<'_, S> {
    pub fn get_balance(&self, key: &PublicKey) -> Result<Credits, StoreError> {
        Ok(self.load_account(key)?.balance)
    }

    pub fn get_supply(&self) -> Result<Supply, StoreError> {
        Ok(SUPPLY.get(self.store, &())?.unwrap_or_default())
    }

    pub(super) fn load_account(&self, key: &PublicKey) -> Result<AccountRow, StoreError> {
        Ok(ACCOUNTS.get(self.store, key)?.unwrap_or_else(|| AccountRow::new(&self.summary.market.config, key)))
    }
}
