//! What a provider may still copy because of the lag periods that a later one has replaced.
//!
//! Each keeps its own end. If the later period took over its start instead, a provider that renews its lag could copy
//! ever older entries on demand.

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_proof::ProviderId;
use bucketlog_proof::audit::Recovery;

use crate::state::store::{Table, TableId};
use crate::state::{Ledger, Store, StoreError, View};

/// Ordered by their ends. Only version 5 of the rules writes it.
const EARLIER_LAGS: Table<ProviderId, Vec<EarlierLag>> = Table::new(TableId::EarlierLags);

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct EarlierLag {
    /// The ledger time from which the provider may lack entries.
    pub since_time_ms: u64,
    pub end_uptime_ms: u64,
}

impl<S: Store> Ledger<S> {
    /// Keeps `lag`. It is merged into the latest one if that ends less than a renewal interval earlier, which bounds the list.
    pub(super) fn add_earlier_lag(&mut self, provider: &ProviderId, lag: EarlierLag) -> Result<(), StoreError> {
        let mut lags = EARLIER_LAGS.get(&self.store, provider)?.unwrap_or_default();
        lags.retain(|lag| lag.end_uptime_ms > self.summary.clock.uptime_ms);
        match lags.last_mut() {
            Some(last) if lag.end_uptime_ms < last.end_uptime_ms + self.get_lag_renewal_interval_ms() => {
                last.since_time_ms = last.since_time_ms.min(lag.since_time_ms);
            }
            _ => lags.push(lag),
        }
        EARLIER_LAGS.put(&mut self.store, provider, &lags);
        Ok(())
    }

    /// Replaces the end of each earlier lag by the result of `get_end_uptime_ms`.
    pub(super) fn extend_earlier_lags(
        &mut self,
        provider: &ProviderId,
        get_end_uptime_ms: impl Fn(u64) -> u64,
    ) -> Result<(), StoreError> {
        if let Some(mut lags) = EARLIER_LAGS.get(&self.store, provider)? {
            lags.iter_mut().for_each(|lag| lag.end_uptime_ms = get_end_uptime_ms(lag.end_uptime_ms));
            EARLIER_LAGS.put(&mut self.store, provider, &lags);
        }
        Ok(())
    }

    pub(super) fn remove_earlier_lags(&mut self, provider: &ProviderId) {
        EARLIER_LAGS.delete(&mut self.store, provider);
    }
}

impl<S: Store> View<'_, S> {
    /// Extends `recovery` back to the start of each earlier lag that has not ended.
    pub(super) fn include_earlier_lags(
        &self,
        provider: &ProviderId,
        recovery: Recovery,
    ) -> Result<Recovery, StoreError> {
        let (lags, clock) = (EARLIER_LAGS.get(self.store, provider)?.unwrap_or_default(), &self.summary.clock);
        let open_lags = lags.iter().filter(|lag| lag.end_uptime_ms > clock.uptime_ms);
        let age_ms = open_lags.map(|lag| clock.time_ms - lag.since_time_ms).fold(recovery.age_ms, u64::max);
        Ok(Recovery { age_ms, ..recovery })
    }
}
