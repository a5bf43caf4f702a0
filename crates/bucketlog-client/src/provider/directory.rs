//! The providers that a client knows, from the ledger or from its store.

use std::sync::Arc;
use std::time::Duration;

use bucketlog_proof::{ProviderId, ProviderRecord};
use foldhash::HashMap;
use parking_lot::RwLock;
use tokio::sync::{Mutex, Notify, OnceCell};
use tokio::time::{sleep, timeout};

use super::{Health, Provider};
use crate::client::Shared;
use crate::{Client, Error};

const MIN_REFRESH_INTERVAL: Duration = Duration::from_secs(2);
const MAX_REFRESH_INTERVAL: Duration = Duration::from_secs(30);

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
        let shared = self.shared();
        let build_info = |record: ProviderRecord| {
            let health = shared.directory.get_provider(&record.provider).get_health();
            let (append_latency, read_latency) = (health.append_latency, health.read_latency);
            ProviderInfo { record, append_latency, read_latency, is_healthy: health.is_available() }
        };
        Ok(shared.directory.refresh_records(shared).await?.into_iter().map(build_info).collect())
    }

    /// Measures one round trip to `provider` on an open connection.
    pub async fn measure_latency(&self, provider: &ProviderId) -> Result<Duration, Error> {
        let shared = self.shared();
        let provider = shared.directory.get_provider(provider);
        let measure = async {
            provider.measure_round_trip(shared).await?;
            provider.measure_round_trip(shared).await
        };
        let cause = match timeout(shared.config.read_timeout, measure).await {
            Ok(Ok(latency)) => {
                provider.update_health(|health| health.record_read(latency));
                return Ok(latency);
            }
            Ok(Err(failure)) => failure.to_string(),
            Err(_) => format!("no answer within {:?}", shared.config.read_timeout),
        };
        Err(Error::Unavailable { reason: format!("provider {:.12}: {cause}", provider.id) })
    }
}

#[derive(Default)]
pub(crate) struct Directory {
    providers: RwLock<HashMap<ProviderId, Arc<Provider>>>,
    /// Set once the stored records are applied, which precedes any record from the ledger.
    stored_records: OnceCell<()>,
    /// Lets one caller at a time ask the ledger for a missing address.
    resolution_lock: Mutex<()>,
    refresh_request: Notify,
}

impl Directory {
    /// Returns the provider `id`, whose address may still be unknown.
    pub fn get_provider(&self, id: &ProviderId) -> Arc<Provider> {
        if let Some(provider) = self.providers.read().get(id) {
            return provider.clone();
        }
        let mut providers = self.providers.write();
        let index = providers.len();
        providers.entry(*id).or_insert_with(|| Arc::new(Provider::new(*id, index))).clone()
    }

    /// Returns every provider's health, by [`Provider::index`].
    pub fn list_health(&self) -> Vec<Health> {
        let providers = self.providers.read();
        let mut health = vec![Health::default(); providers.len()];
        providers.values().for_each(|provider| health[provider.index] = provider.get_health());
        health
    }

    /// Applies and stores the ledger's records.
    pub async fn refresh_records(&self, shared: &Shared) -> Result<Vec<ProviderRecord>, Error> {
        self.load_stored_records(shared).await;
        let records = shared.ledger.list_providers().await?;
        self.apply_records(shared, &records);
        shared.persistence.save_providers(&records).await?;
        Ok(records)
    }

    pub(super) fn request_refresh(&self) {
        self.refresh_request.notify_one();
    }

    /// Consults the store and then the ledger, unless `is_resolved` by then.
    pub(super) async fn resolve_address(&self, shared: &Shared, is_resolved: impl Fn() -> bool) -> Result<(), Error> {
        self.load_stored_records(shared).await;
        if is_resolved() {
            return Ok(());
        }
        let _guard = self.resolution_lock.lock().await;
        if is_resolved() { Ok(()) } else { self.refresh_records(shared).await.map(drop) }
    }

    async fn load_stored_records(&self, shared: &Shared) {
        let load = || async {
            match shared.persistence.load_providers().await {
                Ok(records) => self.apply_records(shared, &records.unwrap_or_default()),
                Err(error) => tracing::warn!(%error, "ignoring the stored provider addresses"),
            }
        };
        self.stored_records.get_or_init(load).await;
    }

    fn apply_records(&self, shared: &Shared, records: &[ProviderRecord]) {
        records.iter().for_each(|record| self.get_provider(&record.provider).apply_record(record, shared));
    }
}

/// Keeps addresses and statuses current. No request waits for it.
pub(crate) async fn run_directory_refresh(shared: Arc<Shared>) {
    loop {
        if let Err(error) = shared.directory.refresh_records(&shared).await {
            tracing::debug!(%error, "cannot refresh the provider directory");
        }
        sleep(MIN_REFRESH_INTERVAL).await;
        let _ = timeout(MAX_REFRESH_INTERVAL, shared.directory.refresh_request.notified()).await;
    }
}
