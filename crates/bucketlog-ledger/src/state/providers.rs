//! The registration of providers, and each provider's status.

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_proof::error::check_field;
use bucketlog_proof::{BatchPosition, Credits, ProviderId, ProviderRecord, ProviderStatus, Record};
use bucketlog_rpc::ledger::BucketCountsByRole;

use super::allowances::Allowance;
use super::penalties::{Demotion, PenaltyState};
use super::registry::Registry;
use super::store::{Table, TableId};
use super::{
    ApplyError, Audience, Clock, Ledger, Outcome, ProviderEntry, Rejection, RulesVersion, Store, StoreError,
    VerifiedRegistration, View,
};

/// The ledger uptime without an anchor or heartbeat after which a provider is offline.
pub const HEARTBEAT_TIMEOUT_MS: u64 = 5_000;
/// The silence that counts as an outage. A restart of 5 s also has the second since the previous heartbeat, and the
/// time to commit the next one.
const MIN_OUTAGE_MS: u64 = HEARTBEAT_TIMEOUT_MS + 1_500;
/// A provider's row is permanent, so each further provider costs its operator a fee.
const FREE_PROVIDER_COUNT: usize = 256;
/// The registration fee is the minimum stake divided by this.
const REGISTRATION_FEE_DIVISOR: u64 = 10;

pub(super) const PROVIDERS: Table<ProviderId, ProviderRow> = Table::new(TableId::Providers);
pub(super) const DEPARTURE_DELAY: Table<(), u64> = Table::new(TableId::DepartureDelay);

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(super) struct ProviderRow {
    pub record: ProviderRecord,
    record_index: u64,
    /// The highest position in any of the provider's anchors and heartbeats.
    pub position: Option<BatchPosition>,
    pub heartbeat_uptime_ms: u64,
    pub heartbeat_time_ms: u64,
    /// Stays set while the provider has another status.
    pub is_exiting: bool,
    pub is_offline: bool,
    pub penalties: PenaltyState,
}

impl ProviderRow {
    fn new(record: ProviderRecord) -> Self {
        let penalties = PenaltyState::default();
        Self {
            record,
            record_index: 0,
            position: None,
            heartbeat_uptime_ms: 0,
            heartbeat_time_ms: 0,
            is_exiting: false,
            is_offline: false,
            penalties,
        }
    }

    pub fn has_departed(&self) -> bool {
        self.record.status == ProviderStatus::Departed
    }

    fn derive_status(&self) -> ProviderStatus {
        match self {
            _ if self.is_offline && self.has_departed() => ProviderStatus::Departed,
            _ if self.penalties.is_evicted => ProviderStatus::Evicted,
            _ if self.is_offline => ProviderStatus::Offline,
            _ if self.penalties.is_demoted(Demotion::Suspension) => ProviderStatus::Suspended,
            _ if self.is_exiting => ProviderStatus::Exiting,
            // The statuses above end it, and so does a registration. The provider then reports again.
            _ if self.record.status == ProviderStatus::Unreachable => ProviderStatus::Unreachable,
            _ if self.penalties.is_demoted(Demotion::Deprioritization) => ProviderStatus::Deprioritized,
            _ => ProviderStatus::Active,
        }
    }

    fn mark_online(&mut self, clock: &Clock) {
        (self.heartbeat_uptime_ms, self.heartbeat_time_ms) = (clock.uptime_ms, clock.time_ms);
        if std::mem::take(&mut self.is_offline) {
            self.penalties.record_return(clock.time_ms);
        }
    }

    fn into_entry(self, custody: BucketCountsByRole) -> ProviderEntry {
        ProviderEntry { record: self.record, record_index: self.record_index, position: self.position, custody }
    }
}

impl<S: Store> Ledger<S> {
    pub(super) fn get_provider_row(&self, provider: &ProviderId) -> Result<&ProviderRow, Rejection> {
        self.providers.get(provider).ok_or(Rejection::UnknownProvider { provider: *provider })
    }

    /// Checks that `incarnation` is the current one of `provider`.
    pub(super) fn check_incarnation(&self, provider: &ProviderId, incarnation: u32) -> Result<(), Rejection> {
        let current = self.get_provider_row(provider)?.record.incarnation;
        if incarnation == current { Ok(()) } else { Err(Rejection::WrongIncarnation { current, actual: incarnation }) }
    }

    pub(super) fn register_provider(&mut self, registration: &VerifiedRegistration) -> Result<Outcome, ApplyError> {
        let &VerifiedRegistration { provider, operator, incarnation, previous_record_index, .. } = registration;
        let previous = self.providers.get(&provider);
        if let Some(ProviderRow { record, .. }) = previous {
            check_field("operator", record.operator, operator)?;
            if record.incarnation == incarnation && record.address == registration.address {
                return Ok(Outcome::Applied);
            }
        }
        self.providers.check_room(&provider)?;
        let expected = previous.map(|row| row.record_index);
        if previous_record_index != expected {
            return Err(Rejection::StaleRegistration { expected, actual: previous_record_index }.into());
        }
        let current = previous.map_or(0, |row| row.record.incarnation);
        if !(current.max(1)..=current.saturating_add(1)).contains(&incarnation) {
            return Err(Rejection::WrongIncarnation { current, actual: incarnation }.into());
        }
        let (previous, unit) = (previous.cloned(), self.check_allowance(Allowance::Registrations, provider.0)??);
        if previous.is_none() && self.providers.len() >= FREE_PROVIDER_COUNT {
            let fee = self.summary.market.config.min_stake / REGISTRATION_FEE_DIVISOR;
            self.hold_credits(&operator, fee)?;
            self.burn_credits(fee)?;
        }
        self.spend_allowance(unit);
        let address = registration.address.clone();
        let record = ProviderRecord { provider, operator, address, incarnation, status: ProviderStatus::Active };
        let mut row = match previous {
            Some(row) => ProviderRow { record, ..row },
            None => ProviderRow::new(record),
        };
        row.mark_online(&self.summary.clock);
        if current > 0 && incarnation > current {
            row.penalties.disk_loss_time_ms = Some(self.summary.clock.time_ms);
        }
        row.record.status = row.derive_status();
        row.record_index = self.append_provider_record(&row.record);
        self.save_provider_row(row);
        if current == 0 {
            self.open_listing(&operator, &provider)?;
        }
        Ok(Outcome::Applied)
    }

    pub(super) fn record_heartbeat(&mut self, provider: &ProviderId, position: BatchPosition) -> Result<(), Rejection> {
        self.check_incarnation(provider, position.incarnation)?;
        self.providers.check_room(provider)?;
        let get_order = |position: BatchPosition| (position.incarnation, position.journal_sequence);
        let clock = self.summary.clock;
        // An empty disk claims no position, and must not erase the one that shows whether its predecessor is current.
        let is_claimed = position.journal_sequence > 0 || self.summary.rules < super::RulesVersion::V2;
        self.update_provider_row(provider, |row| {
            if is_claimed && row.position.map(get_order) <= Some(get_order(position)) {
                row.position = Some(position);
            }
            row.mark_online(&clock);
        });
        Ok(())
    }

    /// Advances the position of `provider` to one that it has signed in the start of its latest heartbeat. Only the
    /// provider's own heartbeat may announce a restart.
    pub(super) fn record_signed_position(&mut self, provider: &ProviderId, position: BatchPosition) {
        let is_earlier = |known: BatchPosition| {
            (known.incarnation, known.boot_id) == (position.incarnation, position.boot_id)
                && known.journal_sequence < position.journal_sequence
        };
        if self.summary.rules >= super::RulesVersion::V5
            && self.providers.get(provider).is_some_and(|row| row.position.is_some_and(is_earlier))
        {
            self.update_provider_row(provider, |row| row.position = Some(position));
        }
    }

    pub(super) fn report_reachability(
        &mut self,
        provider: &ProviderId,
        is_reachable: bool,
        previous_record_index: u64,
    ) -> Result<Outcome, ApplyError> {
        let mut row = self.get_provider_row(provider)?.clone();
        check_field("previous record index", row.record_index, previous_record_index)?;
        if row.has_departed() {
            return Ok(Outcome::Applied);
        }
        let previous_status = row.record.status;
        row.record.status = if is_reachable { ProviderStatus::Active } else { ProviderStatus::Unreachable };
        row.record.status = row.derive_status();
        if row.record.status != previous_status {
            if !is_reachable {
                let unit = self.check_allowance(Allowance::UnreachablePeriods, provider.0)??;
                self.spend_allowance(unit);
            }
            row.record_index = self.append_provider_record(&row.record);
            self.save_provider_row(row);
        }
        Ok(Outcome::Applied)
    }

    pub(super) fn mark_exiting(&mut self, provider: &ProviderId) -> Result<(), Rejection> {
        self.get_provider_row(provider)?;
        self.update_provider_row(provider, |row| row.is_exiting = true);
        Ok(())
    }

    /// Marks as offline each provider whose last heartbeat is older than [`HEARTBEAT_TIMEOUT_MS`], and counts the
    /// outages that began since `previous_uptime_ms`.
    pub(super) fn expire_heartbeats(&mut self, previous_uptime_ms: u64) -> Result<(), StoreError> {
        let Some(cutoff_ms) = self.summary.clock.uptime_ms.checked_sub(HEARTBEAT_TIMEOUT_MS) else { return Ok(()) };
        let is_expired = |row: &&ProviderRow| !row.is_offline && row.heartbeat_uptime_ms < cutoff_ms;
        let providers: Vec<_> = self.providers.values().filter(is_expired).map(|row| row.record.provider).collect();
        for provider in providers {
            self.update_provider_row(&provider, |row| row.is_offline = true);
        }
        let (period_ms, min_outage_ms) = (previous_uptime_ms..self.summary.clock.uptime_ms, self.get_min_outage_ms());
        let has_new_outage = |row: &&ProviderRow| period_ms.contains(&(row.heartbeat_uptime_ms + min_outage_ms));
        let providers: Vec<_> = self.providers.values().filter(has_new_outage).map(|row| row.record.provider).collect();
        for provider in providers {
            self.update_track_record(&provider, |record| record.outage_count += 1)?;
        }
        Ok(())
    }

    pub(super) fn set_departure_delay(&mut self, delay_ms: u64) -> Outcome {
        self.summary.departure_delay_ms = Some(delay_ms);
        DEPARTURE_DELAY.put(&mut self.store, &(), &delay_ms);
        Outcome::Applied
    }

    /// Marks as departed each provider without a bucket that has been offline for the departure delay.
    pub(super) fn expire_providers(&mut self) {
        let (uptime_ms, delay_ms) = (self.summary.clock.uptime_ms, self.summary.departure_delay_ms);
        let Some(cutoff_ms) = delay_ms.and_then(|delay_ms| uptime_ms.checked_sub(delay_ms)) else { return };
        let expired = self.providers.values().filter(|row| row.is_offline && row.heartbeat_uptime_ms < cutoff_ms);
        let departed = expired.filter(|row| self.custody.get_counts(&row.record.provider).is_empty());
        for mut row in Vec::from_iter(departed.cloned()) {
            row.record.status = ProviderStatus::Departed;
            row.record_index = self.append_provider_record(&row.record);
            self.save_provider_row(row);
        }
    }

    pub(super) fn cancel_departure(&mut self, provider: &ProviderId) {
        if self.providers.get(provider).is_some_and(ProviderRow::has_departed) {
            // The row's status is then derived again, which appends a record.
            self.update_provider_row(provider, |row| row.record.status = ProviderStatus::Active);
        }
    }

    /// Returns the silence beyond which a provider's outage is recorded.
    pub(super) fn get_min_outage_ms(&self) -> u64 {
        if self.summary.rules >= RulesVersion::V3 { MIN_OUTAGE_MS } else { HEARTBEAT_TIMEOUT_MS }
    }

    /// Applies `update` to a registered provider's row, and appends a record if its status changes.
    pub(super) fn update_provider_row(&mut self, provider: &ProviderId, update: impl FnOnce(&mut ProviderRow)) {
        let Some(mut row) = self.providers.get(provider).cloned() else { return };
        update(&mut row);
        let status = row.derive_status();
        if row.record.status != status {
            row.record.status = status;
            row.record_index = self.append_provider_record(&row.record);
        }
        self.save_provider_row(row);
    }

    fn append_provider_record(&mut self, record: &ProviderRecord) -> u64 {
        self.append_record(Record::Provider(record.clone()), Audience::AllProviders)
    }

    fn save_provider_row(&mut self, row: ProviderRow) {
        PROVIDERS.put(&mut self.store, &row.record.provider, &row);
        self.providers.insert(row);
    }
}

impl<S: Store> View<'_, S> {
    pub fn get_provider(&self, provider: &ProviderId) -> Result<Option<ProviderEntry>, StoreError> {
        let custody = self.get_custody(provider)?;
        Ok(PROVIDERS.get(self.store, provider)?.map(|row| row.into_entry(custody)))
    }

    /// Returns false for a key that has only registered, which may have cost nothing.
    pub fn has_stake_or_custody(&self, provider: &ProviderId) -> Result<bool, StoreError> {
        Ok(self.get_custody(provider)? != BucketCountsByRole::default() || self.get_stake(provider)? > Credits::ZERO)
    }

    /// Returns the uptime since the provider's last heartbeat, or 0 if it is not registered.
    pub fn get_silence_ms(&self, provider: &ProviderId) -> Result<u64, StoreError> {
        let row = PROVIDERS.get(self.store, provider)?;
        Ok(row.map_or(0, |row| self.summary.clock.uptime_ms.saturating_sub(row.heartbeat_uptime_ms)))
    }

    /// Returns the providers that have not departed, in the order of their IDs.
    pub fn list_providers(&self) -> Result<Vec<ProviderRecord>, StoreError> {
        Ok(Registry::load(self.store)?.values().map(|row| row.record.clone()).collect())
    }
}
