//! Changes agreements together with their providers' totals, and writes each changed row once.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use bucketlog_proof::market::PaymentKind;
use bucketlog_proof::{BucketId, BucketRecord, Credits, Primaries, ProviderId, PublicKey};

use super::agreements::{AGREEMENTS, AgreementRow};
use super::listings::{EXPIRIES, ListingRow, Load, SettledListing};
use super::shares::{Payment, Shares, split_amount, sum_payments};
use super::write_debts::WriteDebt;
use crate::state::{Ledger, RulesVersion, Store, StoreError, View};

/// Changes that take effect in [`Ledger::commit_escrow`]. Dropping the batch discards them.
///
/// Nothing else may write a listing or an agreement while a batch exists.
#[derive(Default)]
pub(in crate::state) struct EscrowBatch {
    listings: BTreeMap<ProviderId, SettledListing>,
    /// What to add to each row of [`EXPIRIES`], and what to subtract. A quote reads none of those rows.
    expiries: BTreeMap<(ProviderId, u64), [Load; 2]>,
    agreements: Vec<(BucketId, Primaries, AgreementRow)>,
    shares: BTreeMap<BucketId, Shares>,
    write_debts: BTreeMap<BucketId, WriteDebt>,
    /// What each account gets back from agreements whose escrow shrank.
    refunds: BTreeMap<PublicKey, Credits>,
    /// The part of them that each bucket's managers get, and under `None` its payer.
    prepayment_refunds: BTreeMap<(BucketId, Option<PublicKey>), Credits>,
    /// The growth of the other agreements' escrow, which the caller takes from an account.
    pub(super) cost: Credits,
    /// True if no bucket's limits or primaries change, so that no record is needed.
    pub(super) is_silent: bool,
}

impl EscrowBatch {
    pub(super) fn load_listing(
        &mut self,
        view: &View<'_, impl Store>,
        provider: &ProviderId,
    ) -> Result<&mut ListingRow, StoreError> {
        Ok(&mut self.settle_listing(view, provider)?.row)
    }

    fn settle_listing(
        &mut self,
        view: &View<'_, impl Store>,
        provider: &ProviderId,
    ) -> Result<&mut SettledListing, StoreError> {
        Ok(match self.listings.entry(*provider) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => entry.insert(view.settle_listing(provider)?),
        })
    }

    pub(super) fn load_write_debt(
        &mut self,
        view: &View<'_, impl Store>,
        bucket: &BucketId,
    ) -> Result<&mut WriteDebt, StoreError> {
        Ok(match self.write_debts.entry(*bucket) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => entry.insert(view.load_write_debt(bucket)?),
        })
    }

    /// Starts the payments of `row`, which replaces an agreement that had `old_escrow`.
    pub(super) fn add_agreement(
        &mut self,
        view: &View<'_, impl Store>,
        bucket: BucketId,
        primaries: Primaries,
        mut row: AgreementRow,
        old_escrow: Credits,
    ) -> Result<(), StoreError> {
        row.update_reservation(view.summary);
        self.change_loads(view, &primaries, &row, true)?;
        let escrow = row.get_escrow(view.summary);
        self.cost += escrow.saturating_sub(old_escrow);
        self.add_refund(row.payer, old_escrow.saturating_sub(escrow));
        self.agreements.push((bucket, primaries, row));
        Ok(())
    }

    /// Starts the payments of `row` to `primaries`. It replaces `old_row`, the removed agreement of `record`.
    ///
    /// `sender` pays for any growth of the escrow, and any decrease returns to the accounts that paid it.
    pub(super) fn replace_agreement(
        &mut self,
        view: &View<'_, impl Store>,
        (record, old_row): (&BucketRecord, &AgreementRow),
        (primaries, row): (Primaries, AgreementRow),
        sender: PublicKey,
    ) -> Result<(), StoreError> {
        let (old_escrow, escrow) = (old_row.get_escrow(view.summary), row.get_escrow(view.summary));
        if view.summary.rules < RulesVersion::V3 {
            return self.add_agreement(view, record.bucket, primaries, row, old_escrow);
        }
        let mut shares = view.load_shares(record, old_row)?;
        if row.is_closed {
            shares.consume_amount(escrow);
        } else if escrow > old_escrow {
            // A positive `old_escrow` is what the shares add up to.
            let paid_count = if old_escrow > Credits::ZERO { old_row.count_paid_periods(view.summary) } else { 0 };
            let repriced_escrow = (row.get_rate(&view.summary.market.config) * paid_count).clamp(old_escrow, escrow);
            shares.add_payment(sender, repriced_escrow - old_escrow, escrow - repriced_escrow);
        }
        self.refund_shares(view, (record, &row), shares, old_escrow.saturating_sub(escrow), Default::default())?;
        self.add_agreement(view, record.bucket, primaries, row, old_escrow.min(escrow))
    }

    /// Replaces `old_row`, the removed agreement of `record`, with the cheaper `row`. Of the difference, providers
    /// get `payments`, and the rest returns to the accounts that paid it. `surcharge_rate` is the part of the
    /// rate's decrease that others than the payer have paid.
    pub(super) fn reduce_agreement(
        &mut self,
        view: &View<'_, impl Store>,
        (record, old_row): (&BucketRecord, &AgreementRow),
        (primaries, row): (Primaries, AgreementRow),
        payments: Vec<Payment>,
        surcharge_rate: Credits,
    ) -> Result<(), StoreError> {
        let (mut shares, escrow) = (view.load_shares(record, old_row)?, row.get_escrow(view.summary));
        let refund = old_row.get_escrow(view.summary) - escrow - self.pay_providers(view, &mut shares, payments)?;
        let surcharge = (surcharge_rate, old_row.get_rate(&view.summary.market.config));
        self.refund_shares(view, (record, &row), shares, refund, surcharge)?;
        self.add_agreement(view, record.bucket, primaries, row, escrow)
    }

    /// Moves `payments` from `shares` to the providers' earnings, and returns their sum.
    fn pay_providers(
        &mut self,
        view: &View<'_, impl Store>,
        shares: &mut Shares,
        payments: Vec<Payment>,
    ) -> Result<Credits, StoreError> {
        for (provider, amount) in &payments {
            self.settle_listing(view, provider)?.add_earnings(*amount);
            shares.consume_amount(*amount);
        }
        Ok(sum_payments(&payments))
    }

    /// Takes at most `max_amount` from the refunds in proportion, and returns each account's part. It stays in the escrow.
    pub(super) fn take_refunds(&mut self, max_amount: Credits) -> Vec<Payment> {
        let amount = max_amount.min(self.refunds.values().copied().sum());
        let parts = split_amount(amount, self.refunds.values().copied().collect());
        let take_part = |((account, refund), part): ((&PublicKey, &mut Credits), Credits)| {
            *refund -= part;
            (*account, part)
        };
        self.refunds.iter_mut().zip(parts).map(take_part).collect()
    }

    /// Returns `total` of `shares`, less the bucket's [`WriteDebt`], to the accounts that paid it, and stores the rest.
    fn refund_shares(
        &mut self,
        view: &View<'_, impl Store>,
        (record, row): (&BucketRecord, &AgreementRow),
        mut shares: Shares,
        mut total: Credits,
        surcharge_fraction: (Credits, Credits),
    ) -> Result<(), StoreError> {
        if total > Credits::ZERO {
            let payments = self.load_write_debt(view, &record.bucket)?.take_payments(total);
            total -= self.pay_providers(view, &mut shares, payments)?;
        }
        let mut refunds = shares.take_surcharges(&row.payer, surcharge_fraction, total);
        refunds.extend(shares.take_amount(total - sum_payments(&refunds)));
        for (account, amount) in refunds {
            self.add_refund(account, amount);
            if account == row.payer || account != record.owner {
                let manager = (account != row.payer).then_some(account);
                *self.prepayment_refunds.entry((record.bucket, manager)).or_default() += amount;
            }
        }
        self.shares.insert(record.bucket, shares);
        Ok(())
    }

    /// Returns `amount` of escrow to `account`.
    pub(super) fn add_refund(&mut self, account: PublicKey, amount: Credits) {
        if amount > Credits::ZERO {
            *self.refunds.entry(account).or_default() += amount;
        }
    }

    /// Stops the payments of `row` from the current billing period on, and frees its capacity. Returns its escrow.
    pub(super) fn remove_agreement(
        &mut self,
        view: &View<'_, impl Store>,
        primaries: &Primaries,
        row: &AgreementRow,
    ) -> Result<Credits, StoreError> {
        self.change_loads(view, primaries, row, false)?;
        Ok(row.get_escrow(view.summary))
    }

    fn change_loads(
        &mut self,
        view: &View<'_, impl Store>,
        primaries: &Primaries,
        row: &AgreementRow,
        is_added: bool,
    ) -> Result<(), StoreError> {
        let current_period = view.summary.get_billing_period();
        for (provider, end_period, load) in row.list_loads(&view.summary.market.config, primaries) {
            if end_period <= current_period {
                continue;
            }
            let change = if is_added { Load::add } else { Load::subtract };
            change(&mut self.load_listing(view, &provider)?.load, load);
            let [added, subtracted] = self.expiries.entry((provider, end_period)).or_default();
            if is_added { added } else { subtracted }.add(load);
        }
        Ok(())
    }
}

impl<S: Store> Ledger<S> {
    /// Writes `batch`, and tells each bucket's primaries its limits.
    pub(super) fn commit_escrow(&mut self, batch: EscrowBatch) -> Result<(), StoreError> {
        self.update_supply(|supply| {
            supply.escrow = supply.escrow + batch.cost - batch.refunds.values().copied().sum()
        })?;
        for (payer, refund) in batch.refunds {
            self.credit_account(&payer, refund, PaymentKind::Storage)?;
        }
        for (provider, listing) in batch.listings {
            self.save_listing(&provider, listing)?;
        }
        for ((provider, period), [added, subtracted]) in batch.expiries {
            let key = (provider, period.to_be_bytes());
            let (_, mut load) = EXPIRIES.get(&self.store, &key)?.unwrap_or_default();
            load.add(added);
            load.subtract(subtracted);
            if load.rate == Credits::ZERO && load.reserved_bytes == 0 {
                EXPIRIES.delete(&mut self.store, &key);
            } else {
                EXPIRIES.put(&mut self.store, &key, &(period, load));
            }
        }
        for ((bucket, manager), refund) in batch.prepayment_refunds {
            self.reduce_prepayment(&bucket, manager, refund)?;
        }
        for (bucket, debt) in &batch.write_debts {
            self.save_write_debt(bucket, debt)?;
        }
        let has_long_outage = self.view().count_long_downtime_ms(0..u64::MAX)? > 0;
        for (bucket, primaries, row) in batch.agreements {
            if has_long_outage {
                self.update_postponement(&bucket)?;
            }
            AGREEMENTS.put(&mut self.store, &bucket, &row);
            self.save_reservation(&bucket, &row.reservation)?;
            self.save_min_write_limit(&bucket, &row);
            if let Some(shares) = batch.shares.get(&bucket) {
                self.save_shares(&bucket, &row, shares)?;
            }
            if batch.is_silent {
                continue;
            }
            self.publish_limits(bucket, primaries, row.get_limits(&self.summary.market.config))?;
        }
        Ok(())
    }
}
