//! Each provider's stake, offer and earnings.
//!
//! A provider's row holds the sum of its agreements' rates, and [`EXPIRIES`] holds when that sum falls. Settling a
//! provider therefore reads no bucket. It happens when the row is used, so idle providers and buckets cost nothing.

use std::collections::HashSet;
use std::ops::ControlFlow;

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_proof::error::check_limit;
use bucketlog_proof::market::{Finances, Listing, MAX_REGION_BYTES, MONTH_MS, Offer, PaymentKind, Prices, TrackRecord};
use bucketlog_proof::{Credits, ProviderId, PublicKey, decode};

use super::MarketRejection;
use crate::state::providers::{PROVIDERS, ProviderRow};
use crate::state::registry::Registry;
use crate::state::store::{OrderedIndex, Table, TableId};
use crate::state::{ApplyError, Ledger, Store, StoreError, View, split_error};

pub(super) const LISTINGS: Table<ProviderId, ListingRow> = Table::new(TableId::Listings);
/// The load that ends when a billing period starts. The value repeats that period's number.
pub(super) const EXPIRIES: Table<(ProviderId, OrderedIndex), (u64, Load)> = Table::new(TableId::Expiries);

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(super) struct ListingRow {
    pub offer: Option<Offer>,
    pub finances: Finances,
    pub track_record: TrackRecord,
    pub load: Load,
    /// Every earlier billing period is paid out.
    settled_period: u64,
    /// The ledger time of the provider's exit, or of the last departure of a bucket if that is later.
    pub unbonding_start_ms: u64,
}

/// The totals of some of a provider's agreements.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Load {
    /// The income in each billing period.
    pub rate: Credits,
    pub reserved_bytes: u64,
}

/// A row that is settled in memory, with the credits that saving it moves.
pub(super) struct SettledListing {
    pub row: ListingRow,
    earned: Credits,
    /// The periods whose rows of [`EXPIRIES`] have been applied to `row`.
    expired_periods: Vec<u64>,
}

impl Load {
    pub fn add(&mut self, other: Self) {
        self.rate += other.rate;
        self.reserved_bytes += other.reserved_bytes;
    }

    pub fn subtract(&mut self, other: Self) {
        self.rate -= other.rate;
        self.reserved_bytes -= other.reserved_bytes;
    }
}

impl SettledListing {
    fn earn_until(&mut self, period: u64) {
        let earned = self.row.load.rate * (period - self.row.settled_period);
        self.row.settled_period = period;
        self.add_earnings(earned);
    }

    /// Pays `earned` out of the escrow.
    pub fn add_earnings(&mut self, earned: Credits) {
        self.row.finances.earnings += earned;
        self.row.finances.total_earned += earned;
        self.earned += earned;
    }
}

/// Pays fees from earnings as far as they reach, and returns the amount.
fn pay_fees(finances: &mut Finances) -> Credits {
    let paid = finances.unpaid_fees.min(finances.earnings);
    finances.unpaid_fees -= paid;
    finances.earnings -= paid;
    paid
}

impl<S: Store> Ledger<S> {
    /// Takes `amount` from the stake of `provider`, or the whole stake if that is less, and returns what it took.
    /// Those credits are now held, so the caller releases or burns them.
    pub(in crate::state) fn slash_stake(
        &mut self,
        provider: &ProviderId,
        amount: Credits,
    ) -> Result<Credits, StoreError> {
        let slashed = self.update_listing(provider, |ListingRow { finances, .. }| {
            let slashed = amount.min(finances.stake);
            finances.stake -= slashed;
            finances.total_slashed += slashed;
            slashed
        })?;
        self.update_supply(|supply| supply.held += slashed)?;
        Ok(slashed)
    }

    /// Charges `provider` for `decision_count` decisions. It cannot refuse, because writes wait for decisions.
    pub(in crate::state) fn charge_decisions(
        &mut self,
        provider: &ProviderId,
        decision_count: u64,
    ) -> Result<(), StoreError> {
        if decision_count == 0 {
            return Ok(());
        }
        let fees = self.summary.market.config.decision_fee * decision_count;
        self.update_listing(provider, |row| {
            row.finances.unpaid_fees += fees;
            row.finances.total_fees += fees;
        })
    }

    pub(in crate::state) fn update_track_record(
        &mut self,
        provider: &ProviderId,
        update: impl FnOnce(&mut TrackRecord),
    ) -> Result<(), StoreError> {
        self.update_listing(provider, |row| update(&mut row.track_record))
    }

    /// Adds a provider that has just registered. On a test network it also gets a stake and an offer.
    pub(in crate::state) fn open_listing(
        &mut self,
        operator: &PublicKey,
        provider: &ProviderId,
    ) -> Result<(), StoreError> {
        let (config, time_ms) = (self.summary.market.config.clone(), self.summary.clock.time_ms);
        self.update_listing(provider, |row| {
            row.track_record.registered_at_ms = time_ms;
            row.offer = config.is_test_network().then(|| create_test_offer(provider));
        })?;
        if config.is_test_network() {
            // An operator that has spent its test credits registers without a stake.
            _ = split_error(self.add_stake(operator, provider, config.min_stake * 2))?;
        }
        Ok(())
    }

    pub(super) fn add_stake(
        &mut self,
        operator: &PublicKey,
        provider: &ProviderId,
        amount: Credits,
    ) -> Result<(), ApplyError> {
        self.debit_account(operator, amount, PaymentKind::Stakes)?;
        Ok(self.update_listing(provider, |row| row.finances.stake += amount)?)
    }

    pub(super) fn publish_offer(&mut self, provider: &ProviderId, offer: &Offer) -> Result<(), ApplyError> {
        check_limit("region length", offer.region.len(), MAX_REGION_BYTES)?;
        let (price, max_price) =
            (offer.prices.storage_price.max(offer.prices.write_price), self.summary.market.config.max_price);
        if price > max_price {
            return Err(MarketRejection::PriceTooHigh { price, max_price }.into());
        }
        Ok(self.update_listing(provider, |row| row.offer = Some(offer.clone()))?)
    }

    pub(super) fn withdraw_earnings(
        &mut self,
        operator: &PublicKey,
        provider: &ProviderId,
        amount: Option<Credits>,
    ) -> Result<(), ApplyError> {
        let earnings = self.view().get_finances(provider)?.earnings;
        let amount = amount.unwrap_or(earnings);
        if amount > earnings {
            return Err(MarketRejection::InsufficientEarnings { earnings, requested: amount }.into());
        }
        self.update_listing(provider, |row| {
            row.finances.earnings -= amount;
            row.finances.total_withdrawn += amount;
        })?;
        Ok(self.credit_account(operator, amount, PaymentKind::Earnings)?)
    }

    pub(super) fn start_exit(&mut self, provider: &ProviderId) -> Result<(), ApplyError> {
        if !self.get_provider_row(provider)?.is_exiting {
            let time_ms = self.summary.clock.time_ms;
            self.update_listing(provider, |row| row.unbonding_start_ms = time_ms)?;
            self.mark_exiting(provider)?;
        }
        Ok(())
    }

    /// Returns the stake of a provider that has completed its exit, less unpaid fees.
    pub(super) fn return_stake(&mut self, operator: &PublicKey, provider: &ProviderId) -> Result<(), ApplyError> {
        if !self.get_provider_row(provider)?.is_exiting {
            return Err(MarketRejection::NotExiting.into());
        }
        let ListingRow { finances, unbonding_start_ms, .. } = self.view().settle_listing(provider)?.row;
        if !self.view().get_custody(provider)?.is_empty() {
            return Err(MarketRejection::StillHoldsBuckets.into());
        }
        let end_ms = unbonding_start_ms.saturating_add(self.summary.market.config.unbonding_period_ms);
        if let remaining_ms @ 1.. = end_ms.saturating_sub(self.summary.clock.time_ms) {
            return Err(MarketRejection::Unbonding { remaining_seconds: remaining_ms.div_ceil(1000) }.into());
        }
        let fees = finances.unpaid_fees.min(finances.stake);
        self.update_listing(provider, |row| {
            row.finances.stake = Credits::ZERO;
            row.finances.unpaid_fees -= fees;
        })?;
        self.update_supply(|supply| supply.burned += fees)?;
        Ok(self.credit_account(operator, finances.stake - fees, PaymentKind::Stakes)?)
    }

    /// Pays `amount` out of the escrow to `provider`.
    pub(super) fn pay_earnings(&mut self, provider: &ProviderId, amount: Credits) -> Result<(), StoreError> {
        let mut listing = self.view().settle_listing(provider)?;
        listing.add_earnings(amount);
        self.save_listing(provider, listing)
    }

    pub(super) fn save_listing(&mut self, provider: &ProviderId, listing: SettledListing) -> Result<(), StoreError> {
        let SettledListing { mut row, earned, expired_periods } = listing;
        expired_periods.iter().for_each(|period| EXPIRIES.delete(&mut self.store, &(*provider, period.to_be_bytes())));
        let fees = pay_fees(&mut row.finances);
        LISTINGS.put(&mut self.store, provider, &row);
        if earned + fees == Credits::ZERO {
            return Ok(());
        }
        self.update_supply(|supply| {
            supply.escrow -= earned;
            supply.burned += fees;
        })
    }

    fn update_listing<T>(
        &mut self,
        provider: &ProviderId,
        update: impl FnOnce(&mut ListingRow) -> T,
    ) -> Result<T, StoreError> {
        let mut listing = self.view().settle_listing(provider)?;
        let result = update(&mut listing.row);
        self.save_listing(provider, listing).map(|()| result)
    }
}

impl<S: Store> View<'_, S> {
    pub fn get_stake(&self, provider: &ProviderId) -> Result<Credits, StoreError> {
        Ok(LISTINGS.get(self.store, provider)?.unwrap_or_default().finances.stake)
    }

    /// Returns the providers that satisfy [`Self::has_stake_or_custody`].
    pub(crate) fn list_established_providers(&self) -> Result<HashSet<ProviderId>, StoreError> {
        let mut candidates = Vec::from_iter(self.list_providers()?.into_iter().map(|record| record.provider));
        LISTINGS.scan_rows(self.store, &PublicKey([0; 32]), &PublicKey([u8::MAX; 32]), |provider, _| {
            candidates.push(provider);
            ControlFlow::Continue(())
        })?;
        let select_provider = |provider| Ok(self.has_stake_or_custody(&provider)?.then_some(provider));
        candidates.into_iter().map(select_provider).filter_map(Result::transpose).collect()
    }

    /// Returns the provider whose [`Self::has_stake_or_custody`] depends on the row with `key`.
    pub(crate) fn parse_stake_or_custody_key(key: &[u8]) -> Option<ProviderId> {
        let (table, provider) = key.split_first()?;
        [TableId::Listings as u8, TableId::Custody as u8].contains(table).then(|| decode(provider).ok())?
    }

    /// Returns the provider's offer, if it has the minimum stake.
    pub(in crate::state) fn get_staked_offer(&self, provider: &ProviderId) -> Result<Option<Offer>, StoreError> {
        let row = LISTINGS.get(self.store, provider)?.unwrap_or_default();
        Ok(row.offer.filter(|_| row.finances.stake >= self.summary.market.config.min_stake))
    }

    /// Returns the sum of the quotas of the provider's buckets.
    pub(in crate::state) fn get_reserved_bytes(&self, provider: &ProviderId) -> Result<u64, StoreError> {
        Ok(self.settle_listing(provider)?.row.load.reserved_bytes)
    }

    pub fn get_finances(&self, provider: &ProviderId) -> Result<Finances, StoreError> {
        let mut finances = self.settle_listing(provider)?.row.finances;
        pay_fees(&mut finances);
        Ok(finances)
    }

    /// Returns every provider's listing, the cheapest for a new bucket first.
    pub fn list_listings(&self) -> Result<Vec<Listing>, StoreError> {
        let registry = Registry::load(self.store)?;
        let mut listings = registry.values().map(|row| self.get_listing(row.clone())).collect::<Result<Vec<_>, _>>()?;
        let plan = &self.summary.market.config.initial_plan;
        listings.sort_by_key(|listing| {
            listing.offer.as_ref().map_or(Credits(u128::MAX), |offer| offer.prices.get_monthly_cost(plan))
        });
        Ok(listings)
    }

    pub(super) fn find_listing(&self, provider: &ProviderId) -> Result<Option<Listing>, StoreError> {
        PROVIDERS.get(self.store, provider)?.map(|row| self.get_listing(row)).transpose()
    }

    fn get_listing(&self, ProviderRow { record, is_exiting, .. }: ProviderRow) -> Result<Listing, StoreError> {
        let ListingRow { offer, mut finances, track_record, load, .. } = self.settle_listing(&record.provider)?.row;
        pay_fees(&mut finances);
        let monthly_income = load.rate * MONTH_MS / self.summary.market.config.billing_period_ms.get().into();
        let (reserved_bytes, custody) = (load.reserved_bytes, self.get_custody(&record.provider)?);
        let faults = self.get_fault_record(&record.provider)?;
        Ok(Listing {
            record,
            is_exiting,
            offer,
            finances,
            track_record,
            faults,
            reserved_bytes,
            custody,
            monthly_income,
        })
    }

    /// Credits `provider` with each billing period that has ended, and ends the loads that have expired.
    pub(super) fn settle_listing(&self, provider: &ProviderId) -> Result<SettledListing, StoreError> {
        let period = self.summary.get_billing_period();
        let row = LISTINGS.get(self.store, provider)?.unwrap_or_default();
        let mut listing = SettledListing { row, earned: Credits::ZERO, expired_periods: Vec::new() };
        if listing.row.settled_period < period {
            let [first_key, last_key] =
                [listing.row.settled_period + 1, period].map(|period| (*provider, period.to_be_bytes()));
            EXPIRIES.scan(self.store, &first_key, &last_key, |(expiry_period, load)| {
                listing.earn_until(expiry_period);
                listing.row.load.subtract(load);
                listing.expired_periods.push(expiry_period);
                ControlFlow::Continue(())
            })?;
            listing.earn_until(period);
        }
        Ok(listing)
    }
}

/// The prices depend on the provider's ID, so that a test network has different prices to compare.
fn create_test_offer(provider: &ProviderId) -> Offer {
    let storage_price = Credits::from_millis(5) + Credits::from_millis(provider.0[0].into()) / 25;
    let prices = Prices { storage_price, write_price: storage_price / 10 };
    Offer { prices, capacity_bytes: 1 << 60, region: "test".to_owned() }
}
