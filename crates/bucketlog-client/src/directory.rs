//! The providers' addresses, from the store, from lookups or from the ledger. Nothing refreshes them on a timer.

use std::collections::HashMap;
use std::time::Duration;

use bucketlog_client_core::{Answer, Failure, ProviderHealth};
use bucketlog_proof::{BucketId, ProviderId, ProviderRecord};
use bucketlog_runtime::time::timeout;
use tokio::sync::oneshot;

use crate::client::Shared;
use crate::operations::{CoreHandle, Handler, OperationGuard};
use crate::state::{Address, Addresses};
use crate::{Client, Error, ProviderFailures, UnavailableCause};

const REFRESH_TIMEOUT: Duration = Duration::from_secs(2);

/// A provider's registration, and what this client has measured of it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ProviderInfo {
    /// The ledger's latest record.
    pub record: ProviderRecord,
    /// The moving average of the time from sending an append to its verified saved reply.
    pub append_latency: Option<Duration>,
    /// The moving average of the time that a read takes.
    pub read_latency: Option<Duration>,
    /// False while the provider is offline, or avoided because it failed or was late.
    pub is_healthy: bool,
}

impl Client {
    /// Returns the ledger's providers.
    pub async fn list_providers(&self) -> Result<Vec<ProviderInfo>, Error> {
        let records = self.shared().refresh_addresses(self.ledger()).await?;
        let health = self.get_provider_health().await;
        let build_info = |record: ProviderRecord| {
            let health = health.get(&record.provider).copied().unwrap_or_default();
            let is_healthy = record.status.is_serving() && !health.is_avoided;
            ProviderInfo {
                record,
                append_latency: health.append_latency,
                read_latency: health.read_latency,
                is_healthy,
            }
        };
        Ok(records.into_iter().map(build_info).collect())
    }

    /// Measures one round trip to `provider` on an open connection.
    pub async fn measure_latency(&self, provider: &ProviderId) -> Result<Duration, Error> {
        let (shared, provider) = (self.shared(), *provider);
        let (id, core, (sender, receiver)) =
            (shared.driver.allocate_operation_id(), shared.get_any_core(), oneshot::channel());
        core.send_input(move |task, now| {
            task.handlers.insert(id, Handler::Ping(sender));
            task.core.start_ping(id, provider, now);
        });
        let (guard, limit) = (OperationGuard { id, core: Some(core.clone()) }, shared.config.read_timeout);
        let Ok(result) = timeout(limit, guard.wait_for_result(receiver)).await else {
            return Err(report_unreachable(provider, format!("no answer within {limit:?}")));
        };
        let Answer::RoundTrip(round_trip) = result? else { unreachable!("a ping ends with its round trip") };
        Ok(round_trip)
    }

    /// Returns the address of `provider`, from the store if the ledger does not answer promptly.
    pub(crate) async fn get_provider_address(&self, provider: &ProviderId) -> Result<String, Error> {
        _ = self.shared().refresh_addresses(&self.ledger().with_timeout(REFRESH_TIMEOUT)).await;
        let address = self.shared().directory.get_address(provider);
        address.ok_or_else(|| report_unreachable(*provider, "its address is unknown".to_owned()))
    }

    /// Returns the measurements of the providers that this client has used. One that any core avoids is avoided.
    pub(crate) async fn get_provider_health(&self) -> HashMap<ProviderId, ProviderHealth> {
        let mut merged = HashMap::<_, ProviderHealth>::new();
        for core in Vec::from_iter(self.shared().driver.list_started_cores()) {
            let (sender, receiver) = oneshot::channel();
            core.send_input(|task, now| _ = sender.send(task.core.check_providers(now)));
            for (provider, health) in receiver.await.unwrap_or_default() {
                let total = merged.entry(provider).or_default();
                total.append_latency = total.append_latency.max(health.append_latency);
                total.read_latency = total.read_latency.max(health.read_latency);
                total.is_avoided |= health.is_avoided;
            }
        }
        merged
    }
}

impl Shared {
    /// Returns the address of `provider`. It asks the ledger only if none is known or stored.
    pub async fn resolve_address(&self, provider: &ProviderId) -> Result<Option<String>, Error> {
        self.directory.load_stored_addresses(&self.persistence).await;
        if let Some(address) = self.directory.get_address(provider) {
            return Ok(Some(address));
        }
        let _guard = self.directory.resolution_lock.lock().await;
        if self.directory.get_address(provider).is_none() {
            self.refresh_addresses(&self.get_transient_ledger()).await?;
        }
        Ok(self.directory.get_address(provider))
    }

    /// Adopts and stores the ledger's records of all providers.
    async fn refresh_addresses(&self, ledger: &bucketlog_rpc::LedgerClient) -> Result<Vec<ProviderRecord>, Error> {
        self.directory.load_stored_addresses(&self.persistence).await;
        let records = ledger.list_providers().await?;
        self.driver.list_started_cores().for_each(|core| report_statuses(core, &records));
        let get_address = |record: &ProviderRecord| Address { text: record.address.clone(), record_index: None };
        let addresses = Addresses(records.iter().map(|record| (record.provider, get_address(record))).collect());
        let changes = Vec::from_iter(self.directory.apply_addresses(addresses));
        self.persistence.apply_changes(BucketId([0; _]), changes).await.map(|()| records)
    }
}

/// Tells `core` which of `records`, which the ledger has just returned, may lead.
pub(crate) fn report_statuses(core: &CoreHandle, records: &[ProviderRecord]) {
    let statuses: Vec<_> = records.iter().map(|record| (record.provider, record.status.is_serving())).collect();
    core.send_input(move |task, now| {
        statuses
            .into_iter()
            .for_each(|(provider, is_serving)| task.core.set_provider_status(provider, is_serving, now));
    });
}

fn report_unreachable(provider: ProviderId, reason: String) -> Error {
    UnavailableCause::Provider(ProviderFailures(vec![(provider, Failure::Unreachable(reason))])).into()
}
