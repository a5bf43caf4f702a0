//! How long a bucket that moves reserves capacity.
//!
//! A plan can be bought at providers that charge nothing, or that belong to the buyer. So the providers that it moves to
//! reserve it only for twice as long as its escrow pays them. They still hold the bucket through its grace period.
//! An open migration pays its destinations nothing and its source can prolong it, so it reserves nothing.

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_proof::{BucketId, ProviderId};

use super::agreements::AgreementRow;
use crate::state::store::{Table, TableId};
use crate::state::{Ledger, RulesVersion, Store, StoreError, Summary, View};

/// A default reservation has no row.
const RESERVATIONS: Table<BucketId, Reservation> = Table::new(TableId::Reservations);

const RESERVED_PERIODS_PER_PAID_PERIOD: u64 = 2;

#[derive(Clone, Copy, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(super) struct Reservation {
    /// The first billing period without reserved capacity. `None` stands for the end of the grace period.
    pub end_period: Option<u64>,
    /// False without an open migration, and for one whose destinations have reserved capacity under earlier rules.
    pub is_target_unreserved: bool,
}

pub(in crate::state) fn encode_reservation_key(bucket: &BucketId) -> Vec<u8> {
    RESERVATIONS.encode_key(bucket)
}

impl AgreementRow {
    /// Extends the reservation by what the current escrow pays for.
    pub(super) fn update_reservation(&mut self, summary: &Summary) {
        let (config, paid_count) = (&summary.market.config, self.count_paid_periods(summary));
        let paid_end_period = summary.get_billing_period() + paid_count * RESERVED_PERIODS_PER_PAID_PERIOD;
        let end_period = self.reservation.end_period.map(|period| period.max(paid_end_period));
        let is_limit = |period: &u64| summary.rules >= RulesVersion::V3 && *period < self.get_kept_period(config);
        self.reservation.end_period = end_period.filter(is_limit);
        self.reservation.is_target_unreserved = self.target.is_some() && summary.rules >= RulesVersion::V3;
    }
}

impl<S: Store> Ledger<S> {
    pub(super) fn save_reservation(&mut self, bucket: &BucketId, reservation: &Reservation) -> Result<(), StoreError> {
        if *reservation != Reservation::default() {
            RESERVATIONS.put(&mut self.store, bucket, reservation);
        } else if RESERVATIONS.get(&self.store, bucket)?.is_some() {
            RESERVATIONS.delete(&mut self.store, bucket);
        }
        Ok(())
    }
}

impl<S: Store> View<'_, S> {
    pub(super) fn load_reservation(&self, bucket: &BucketId) -> Result<Reservation, StoreError> {
        Ok(RESERVATIONS.get(self.store, bucket)?.unwrap_or_default())
    }

    /// Returns the first of `providers`, which join `bucket`, that has no capacity left for its quota.
    pub(in crate::state) fn find_full_provider(
        &self,
        bucket: &BucketId,
        providers: &[ProviderId],
    ) -> Result<Option<ProviderId>, StoreError> {
        let agreement = self.load_agreement(bucket)?;
        let quota_bytes = agreement.plan.quota_bytes;
        for provider in providers.iter().filter(|_| agreement.reservation.is_target_unreserved) {
            let row = self.settle_listing(provider)?.row;
            if row.offer.is_some_and(|offer| offer.check_capacity(row.load.reserved_bytes, quota_bytes).is_err()) {
                return Ok(Some(*provider));
            }
        }
        Ok(None)
    }
}
