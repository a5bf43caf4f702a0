//! Whose payments a bucket's escrow consists of.
//!
//! The escrow is a sequence of tranches, which the primaries earn in order. A longer term adds a tranche, and a higher
//! rate adds to the existing ones. So an account is refunded what it has paid for the periods that remain.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_proof::error::check_limit;
use bucketlog_proof::{BucketId, BucketRecord, Credits, PublicKey, VerifyError};

use super::agreements::AgreementRow;
use super::purchases::PAYER_TERMS;
use crate::state::store::{Table, TableId};
use crate::state::{Ledger, Store, StoreError, View};

/// A bucket without a row has the shares that [`View::load_shares`] derives from its payer's terms.
const SHARES: Table<BucketId, Shares> = Table::new(TableId::EscrowShares);

/// Each former manager that has paid keeps a share.
pub(super) const MAX_SHARE_COUNT: usize = 64;
/// Beyond this, the first two tranches are merged.
const MAX_TRANCHE_COUNT: usize = 16;

pub(super) type Payment = (PublicKey, Credits);

/// Each account's positive share of the payment for some consecutive billing periods. They are earned in proportion.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Tranche(Vec<Payment>);

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Shares(Vec<Tranche>);

/// Splits `amount` in proportion to `weights`, whose sum is positive unless `amount` is zero. If `amount` is at most that
/// sum, no part exceeds its weight.
pub(super) fn split_amount(mut amount: Credits, weights: Vec<Credits>) -> impl Iterator<Item = Credits> {
    let mut total: Credits = weights.iter().copied().sum();
    weights.into_iter().map(move |weight| {
        // Without the shift, the product of two very large amounts would overflow.
        let shift = u128::BITS.saturating_sub(amount.0.leading_zeros() + total.0.leading_zeros());
        let mut part = Credits(amount.0 * (weight.0 >> shift) / (total.0 >> shift).max(1));
        if amount <= total {
            part = part.clamp(amount.saturating_sub(total - weight), weight);
        } else if weight == total {
            part = amount;
        }
        (amount, total) = (amount - part, total - weight);
        part
    })
}

pub(super) fn sum_payments(payments: &[Payment]) -> Credits {
    payments.iter().map(|(_, amount)| *amount).sum()
}

impl Tranche {
    pub fn get_total(&self) -> Credits {
        sum_payments(&self.0)
    }

    pub fn add_payment(&mut self, (account, amount): Payment) {
        match self.0.iter_mut().find(|(other, _)| *other == account) {
            Some((_, share)) => *share += amount,
            None => self.0.extend((amount > Credits::ZERO).then_some((account, amount))),
        }
    }

    pub fn keep_largest(&mut self, share_count: usize) {
        self.0.sort_by_key(|(_, share)| Reverse(*share));
        self.0.truncate(share_count);
    }

    /// Takes `amount`, which is at most the total, from the shares in proportion. Returns each account's part.
    pub fn take_amount(&mut self, amount: Credits) -> Vec<Payment> {
        let parts = split_amount(amount, self.0.iter().map(|(_, share)| *share).collect());
        let take_part = |((account, share), part): (&mut Payment, Credits)| {
            *share -= part;
            (*account, part)
        };
        let parts = self.0.iter_mut().zip(parts).map(take_part).collect();
        self.0.retain(|(_, share)| *share > Credits::ZERO);
        parts
    }
}

impl Shares {
    /// Checks that `account` has a share, or that there is room for one.
    pub fn check_capacity(&self, account: &PublicKey) -> Result<(), VerifyError> {
        let others: BTreeSet<_> =
            self.list_payments().map(|(other, _)| other).filter(|other| *other != account).collect();
        check_limit("number of accounts that pay for the bucket", others.len() + 1, MAX_SHARE_COUNT)
    }

    pub fn list_payments(&self) -> impl Iterator<Item = &Payment> {
        self.0.iter().flat_map(|tranche| &tranche.0)
    }

    /// Returns the part of the escrow that the primaries earn until `account` has no share left.
    pub fn sum_through_last_share(&self, account: &PublicKey) -> Credits {
        let lacks_account = |tranche: &&Tranche| tranche.0.iter().all(|(other, _)| other != account);
        self.0.iter().rev().skip_while(lacks_account).map(Tranche::get_total).sum()
    }

    /// Adds the payment of `account`: `surcharge` for the periods that are already paid, and `extension` for later ones.
    pub fn add_payment(&mut self, account: PublicKey, surcharge: Credits, extension: Credits) {
        for (index, part) in split_amount(surcharge, self.list_totals()).enumerate() {
            self.0[index].add_payment((account, part));
        }
        if self.0.last().is_none_or(|last| last.0.iter().any(|(other, _)| *other != account)) {
            self.0.push(Tranche::default());
        }
        self.0.last_mut().into_iter().for_each(|last| last.add_payment((account, extension)));
        self.0.retain(|tranche| !tranche.0.is_empty());
        if self.0.len() > MAX_TRANCHE_COUNT {
            self.0.remove(0).0.into_iter().for_each(|payment| self.0[0].add_payment(payment));
        }
    }

    /// Removes `amount`, which the primaries earn, from the first tranches.
    pub fn consume_amount(&mut self, mut amount: Credits) {
        for tranche in &mut self.0 {
            let part = amount.min(tranche.get_total());
            tranche.take_amount(part);
            amount -= part;
        }
        self.0.retain(|tranche| !tranche.0.is_empty());
    }

    /// Takes `amount`, which is at most the escrow, from all shares in proportion. Returns the parts.
    pub fn take_amount(&mut self, amount: Credits) -> Vec<Payment> {
        let parts = split_amount(amount, self.list_totals());
        let parts = self.0.iter_mut().zip(parts).flat_map(|(tranche, part)| tranche.take_amount(part)).collect();
        self.0.retain(|tranche| !tranche.0.is_empty());
        parts
    }

    /// Takes the fraction `numerator / denominator` of each tranche from the shares of others than `payer`, and at most
    /// `max_amount` in total. Returns the parts.
    pub fn take_surcharges(
        &mut self,
        payer: &PublicKey,
        (numerator, denominator): (Credits, Credits),
        mut max_amount: Credits,
    ) -> Vec<Payment> {
        let mut parts = Vec::new();
        for tranche in self.0.iter_mut().filter(|_| numerator > Credits::ZERO) {
            let surcharge = split_amount(tranche.get_total(), vec![numerator, denominator - numerator]).next();
            let mut others = Tranche(tranche.0.extract_if(.., |(account, _)| account != payer).collect());
            let amount = surcharge.unwrap_or_default().min(others.get_total()).min(max_amount);
            parts.extend(others.take_amount(amount));
            tranche.0.append(&mut others.0);
            max_amount -= amount;
        }
        parts
    }

    fn list_totals(&self) -> Vec<Credits> {
        self.0.iter().map(Tranche::get_total).collect()
    }
}

impl<S: Store> View<'_, S> {
    /// Returns the shares of the current escrow of `row`, the stored agreement of `record`, by current key.
    pub(super) fn load_shares(&self, record: &BucketRecord, row: &AgreementRow) -> Result<Shares, StoreError> {
        let (mut shares, escrow) = (Shares::default(), row.get_escrow(self.summary));
        if let Some(stored) = SHARES.get(self.store, &record.bucket)? {
            for payments in stored.0 {
                let mut tranche = Tranche::default();
                for (account, amount) in payments.0 {
                    tranche.add_payment((self.get_current_key(&account)?, amount));
                }
                shares.0.push(tranche);
            }
            shares.consume_amount(shares.list_totals().into_iter().sum::<Credits>().saturating_sub(escrow));
        } else if let Some(terms) = PAYER_TERMS.get(self.store, &record.bucket)? {
            let prepaid = terms.get_prepaid(self.summary).min(escrow);
            let rate = row.get_rate(&self.summary.market.config);
            let shared_escrow = (rate * terms.count_paid_periods(self.summary)).clamp(prepaid, escrow);
            let surcharge = if prepaid > Credits::ZERO { shared_escrow - prepaid } else { Credits::ZERO };
            shares.add_payment(row.payer, Credits::ZERO, prepaid);
            shares.add_payment(record.owner, surcharge, escrow - prepaid - surcharge);
        } else {
            shares.add_payment(row.payer, Credits::ZERO, escrow);
        }
        Ok(shares)
    }
}

impl<S: Store> Ledger<S> {
    /// Stores the `shares` of the escrow of `row`. The bucket's [`PAYER_TERMS`] must be up to date.
    pub(super) fn save_shares(
        &mut self,
        bucket: &BucketId,
        row: &AgreementRow,
        shares: &Shares,
    ) -> Result<(), StoreError> {
        let is_derivable = shares.list_payments().all(|(account, _)| *account == row.payer)
            && PAYER_TERMS.get(&self.store, bucket)?.is_none();
        if !is_derivable && !row.is_closed {
            SHARES.put(&mut self.store, bucket, shares);
        } else if SHARES.get(&self.store, bucket)?.is_some() {
            SHARES.delete(&mut self.store, bucket);
        }
        Ok(())
    }
}
