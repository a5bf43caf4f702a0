//! The credits that back a provider's promises.

use bucketlog_proof::{Credits, ProviderId, PublicKey};

use crate::state::store::{Table, TableId};
use crate::state::{ApplyError, Ledger, Store, StoreError, View, split_error};

pub(super) const STAKES: Table<ProviderId, Credits> = Table::new(TableId::Listings);

impl<S: Store> Ledger<S> {
    /// Takes `amount` from the stake of `provider`, or the whole stake if that is less, and returns what it took.
    /// Those credits are now held, so the caller releases or burns them.
    pub fn slash_stake(&mut self, provider: &ProviderId, amount: Credits) -> Result<Credits, StoreError> {
        let stake = self.view().get_stake(provider)?;
        let slashed = amount.min(stake);
        STAKES.put(&mut self.store, provider, &(stake - slashed));
        self.update_supply(|supply| supply.held += slashed)?;
        Ok(slashed)
    }

    /// Stakes twice the minimum for a provider that has just registered on a test network, if its operator can afford it.
    pub(in crate::state) fn open_listing(
        &mut self,
        operator: &PublicKey,
        provider: &ProviderId,
    ) -> Result<(), StoreError> {
        if self.summary.market.config.is_test_network() {
            _ = split_error(self.add_stake(operator, provider, self.summary.market.config.min_stake * 2))?;
        }
        Ok(())
    }

    pub(super) fn add_stake(
        &mut self,
        operator: &PublicKey,
        provider: &ProviderId,
        amount: Credits,
    ) -> Result<(), ApplyError> {
        self.check_operator(operator, provider)?;
        self.debit_account(operator, amount)?;
        let stake = self.view().get_stake(provider)?;
        STAKES.put(&mut self.store, provider, &(stake + amount));
        Ok(())
    }
}

impl<S: Store> View<'_, S> {
    pub fn get_stake(&self, provider: &ProviderId) -> Result<Credits, StoreError> {
        Ok(STAKES.get(self.store, provider)?.unwrap_or_default())
    }
}
