//! How long a bucket that moves reserves capacity.
//!
//! A plan can be bought at providers that charge nothing, or that belong to the buyer. So the providers that it moves to
//! reserve it only for twice as long as its escrow pays them. They still hold the bucket through its grace period.

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_proof::{BucketId, BucketRecord, Credits, ProviderId};

use super::agreements::AgreementRow;
use crate::state::store::{Table, TableId};
use crate::state::{Ledger, RulesVersion, Store, StoreError, Summary, View};

/// Only a reservation that ends before the grace period has a row.
const RESERVATIONS: Table<BucketId, Reservation> = Table::new(TableId::Reservations);

const RESERVED_PERIODS_PER_PAID_PERIOD: u64 = 2;

/// The first billing periods without reserved capacity. `None` stands for the end of the grace period.
#[derive(Clone, Copy, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(super) struct Reservation {
    /// At the primaries.
    pub end_period: Option<u64>,
    /// At the providers that join in the open migration.
    pub joining_end_period: Option<u64>,
}

impl AgreementRow {
    /// Extends the reservation by what the current escrow pays for.
    pub(super) fn update_reservation(&mut self, summary: &Summary) {
        let (config, paid_count) = (&summary.market.config, self.count_paid_periods(summary));
        let get_end_period = |count: u64| {
            count.saturating_mul(RESERVED_PERIODS_PER_PAID_PERIOD).saturating_add(summary.get_billing_period())
        };
        let joining_end_period = self.target.as_ref().map(|target| {
            let rates = target.1.iter().map(|prices| prices.get_rate(&self.plan, config.billing_period_ms.get()));
            let count = self.get_escrow(summary).0.checked_div(rates.sum::<Credits>().0).unwrap_or(paid_count.into());
            get_end_period(count.try_into().unwrap_or(u64::MAX))
        });
        let end_period = self.reservation.end_period.map(|period| period.max(get_end_period(paid_count)));
        let is_limit = |period: &u64| summary.rules >= RulesVersion::V3 && *period < self.get_kept_period(config);
        self.reservation = Reservation {
            end_period: end_period.filter(is_limit),
            joining_end_period: joining_end_period.filter(is_limit),
        };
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

    /// Lists the providers at which the bucket of `record`, its active epoch, now reserves its quota.
    pub fn list_reserving_providers(&self, record: &BucketRecord) -> Result<Vec<ProviderId>, StoreError> {
        let row = self.load_agreement(&record.bucket)?;
        let loads = row.list_loads(&self.summary.market.config, &record.primaries);
        let period = self.summary.get_billing_period();
        Ok(loads
            .filter(|(_, end_period, load)| *end_period > period && load.reserved_bytes > 0)
            .map(|item| item.0)
            .collect())
    }
}
