//! The provider registry, and each provider's status.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_proof::error::{check_field, check_limit};
use bucketlog_proof::{BatchPosition, ProviderId, ProviderRecord, ProviderStatus, PublicKey, Record};

use super::store::{Table, TableId};
use super::{Audience, Ledger, Outcome, ProviderEntry, Rejection, Store, StoreError, VerifiedRegistration, View};

/// The ledger uptime without an anchor or heartbeat after which a provider is offline.
pub const HEARTBEAT_TIMEOUT_MS: u64 = 5_000;
/// The most registered providers.
pub const MAX_PROVIDER_COUNT: usize = 4096;

const PROVIDERS: Table<ProviderId, ProviderRow> = Table::new(TableId::Providers);

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(super) struct ProviderRow {
    pub record: ProviderRecord,
    record_index: u64,
    /// The highest position in any of the provider's anchors and heartbeats.
    position: Option<BatchPosition>,
    heartbeat_uptime_ms: u64,
}

impl ProviderRow {
    fn into_entry(self) -> ProviderEntry {
        ProviderEntry { record: self.record, record_index: self.record_index, position: self.position }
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

    pub(super) fn register_provider(&mut self, registration: &VerifiedRegistration) -> Result<Outcome, Rejection> {
        let &VerifiedRegistration { provider, operator, incarnation, previous_record_index, .. } = registration;
        let previous = self.providers.get(&provider);
        if let Some(ProviderRow { record, .. }) = previous {
            check_field("operator", record.operator, operator)?;
            if record.incarnation == incarnation && record.address == registration.address {
                return Ok(Outcome::Applied);
            }
        } else {
            check_limit("provider count", self.providers.len() + 1, MAX_PROVIDER_COUNT)?;
        }
        let expected = previous.map(|row| row.record_index);
        if previous_record_index != expected {
            return Err(Rejection::StaleRegistration { expected, actual: previous_record_index });
        }
        let current = previous.map_or(0, |row| row.record.incarnation);
        if !(current.max(1)..=current.saturating_add(1)).contains(&incarnation) {
            return Err(Rejection::WrongIncarnation { current, actual: incarnation });
        }
        let position = previous.and_then(|row| row.position);
        let address = registration.address.clone();
        let record = ProviderRecord { provider, operator, address, incarnation, status: ProviderStatus::Active };
        let record_index = self.append_provider_record(&record);
        let heartbeat_uptime_ms = self.summary.clock.uptime_ms;
        self.save_provider_row(ProviderRow { record, record_index, position, heartbeat_uptime_ms });
        Ok(Outcome::Applied)
    }

    pub(super) fn record_heartbeat(&mut self, provider: &ProviderId, position: BatchPosition) -> Result<(), Rejection> {
        self.check_incarnation(provider, position.incarnation)?;
        let mut row = self.get_provider_row(provider)?.clone();
        check_field("status", ProviderStatus::Active, row.record.status)?;
        let get_order = |position: BatchPosition| (position.incarnation, position.journal_sequence);
        if row.position.map(get_order) <= Some(get_order(position)) {
            row.position = Some(position);
        }
        row.heartbeat_uptime_ms = self.summary.clock.uptime_ms;
        self.set_status(row, ProviderStatus::Active);
        Ok(())
    }

    /// Marks as offline each provider whose last heartbeat is older than [`HEARTBEAT_TIMEOUT_MS`].
    pub(super) fn expire_heartbeats(&mut self) {
        let Some(cutoff_ms) = self.summary.clock.uptime_ms.checked_sub(HEARTBEAT_TIMEOUT_MS) else { return };
        let is_expired =
            |row: &&ProviderRow| row.record.status == ProviderStatus::Active && row.heartbeat_uptime_ms < cutoff_ms;
        let expired_rows: Vec<ProviderRow> = self.providers.values().filter(is_expired).cloned().collect();
        for mut row in expired_rows {
            // The record excludes the provider: its statements are void, and it returns only as a new incarnation.
            row.record.incarnation = row.record.incarnation.saturating_add(1);
            self.set_status(row, ProviderStatus::Offline);
        }
    }

    /// Saves `row` with `status`, and appends a record if that is a change.
    fn set_status(&mut self, mut row: ProviderRow, status: ProviderStatus) {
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
        self.providers.insert(row.record.provider, row);
    }
}

impl<S: Store> View<'_, S> {
    pub fn get_provider(&self, provider: &ProviderId) -> Result<Option<ProviderEntry>, StoreError> {
        Ok(PROVIDERS.get(self.store, provider)?.map(ProviderRow::into_entry))
    }

    /// Returns all providers in the order of their IDs.
    pub fn list_providers(&self) -> Result<Vec<ProviderRecord>, StoreError> {
        Ok(load_providers(self.store)?.into_values().map(|row| row.record).collect())
    }
}

pub(super) fn load_providers(store: &impl Store) -> Result<BTreeMap<ProviderId, ProviderRow>, StoreError> {
    let mut providers = BTreeMap::new();
    PROVIDERS.scan(store, &PublicKey([0; 32]), &PublicKey([u8::MAX; 32]), |row| {
        providers.insert(row.record.provider, row);
        ControlFlow::Continue(())
    })?;
    Ok(providers)
}
