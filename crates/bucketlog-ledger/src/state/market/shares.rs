//! Whose payments a bucket's escrow consists of.
//!
//! The primaries earn from all shares in proportion, so no account is refunded more than it has paid.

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
const MAX_SHARE_COUNT: usize = 64;

/// Each account's positive share of an amount of escrow.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct Shares(Vec<(PublicKey, Credits)>);

impl Shares {
    /// Checks that `account` has a share, or that there is room for one.
    pub fn check_capacity(&self, account: &PublicKey) -> Result<(), VerifyError> {
        let other_count = self.0.iter().filter(|(other, _)| other != account).count();
        check_limit("number of accounts that pay for the bucket", other_count + 1, MAX_SHARE_COUNT)
    }

    pub fn add_payment(&mut self, account: PublicKey, amount: Credits) {
        match self.0.iter_mut().find(|(other, _)| *other == account) {
            Some((_, share)) => *share += amount,
            None => self.0.extend((amount > Credits::ZERO).then_some((account, amount))),
        }
    }

    /// Reduces the shares in proportion until their sum is at most `escrow`. Returns each account's reduction.
    pub fn reduce_to(&mut self, escrow: Credits) -> Vec<(PublicKey, Credits)> {
        let mut total: Credits = self.0.iter().map(|(_, share)| *share).sum();
        let (mut excess, mut reductions) = (total.saturating_sub(escrow), Vec::new());
        for (account, share) in &mut self.0 {
            // Without the shift, the product of two very large amounts would overflow.
            let shift = u128::BITS.saturating_sub(excess.0.leading_zeros() + total.0.leading_zeros());
            let proportional = Credits(excess.0 * (share.0 >> shift) / (total.0 >> shift).max(1));
            total -= *share;
            let reduction = proportional.clamp(excess.saturating_sub(total), *share);
            (*share, excess) = (*share - reduction, excess - reduction);
            reductions.push((*account, reduction));
        }
        self.0.retain(|(_, share)| *share > Credits::ZERO);
        reductions
    }
}

impl<S: Store> View<'_, S> {
    /// Returns the shares of the current escrow of `row`, the stored agreement of `record`, by current key.
    pub(super) fn load_shares(&self, record: &BucketRecord, row: &AgreementRow) -> Result<Shares, StoreError> {
        let (mut shares, escrow) = (Shares(Vec::new()), row.get_escrow(self.summary));
        if let Some(stored) = SHARES.get(self.store, &record.bucket)? {
            for (account, amount) in stored.0 {
                shares.add_payment(self.get_current_key(&account)?, amount);
            }
            shares.reduce_to(escrow);
        } else {
            let terms = PAYER_TERMS.get(self.store, &record.bucket)?;
            let prepaid = terms.map_or(escrow, |terms| terms.get_prepaid(self.summary).min(escrow));
            shares.add_payment(row.payer, prepaid);
            shares.add_payment(record.owner, escrow - prepaid);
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
        let is_derivable = shares.0.iter().all(|(account, _)| *account == row.payer)
            && PAYER_TERMS.get(&self.store, bucket)?.is_none();
        if !is_derivable && !row.is_closed {
            SHARES.put(&mut self.store, bucket, shares);
        } else if SHARES.get(&self.store, bucket)?.is_some() {
            SHARES.delete(&mut self.store, bucket);
        }
        Ok(())
    }
}
