//! One provider's connection and health, shared by all buckets.

mod directory;
mod health;

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bucketlog_proof::{ProviderId, ProviderRecord};
use bucketlog_rpc::{ProviderClient, connect_through};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

pub use self::directory::ProviderInfo;
pub(crate) use self::directory::{Directory, run_directory_refresh};
pub(crate) use self::health::{Fault, Health, Preference};
use crate::append::AppendStream;
use crate::client::Shared;
use crate::failure::Failure;

const PROBE_INTERVAL: Duration = Duration::from_millis(250);
/// The probe timeout grows by `min_failover_timeout` in this time, so that a distant provider is not avoided forever.
const PROBE_TIMEOUT_GROWTH_INTERVAL: Duration = Duration::from_secs(30);

pub(crate) struct Provider {
    pub id: ProviderId,
    /// Unique and dense within one client.
    pub index: usize,
    pub append_stream: AppendStream,
    /// `None` until the directory has an address.
    connections: Mutex<Option<Connections>>,
    health: Mutex<Health>,
}

/// Large reads would delay append replies on a shared TCP connection. Each connection opens on first use.
#[derive(Clone)]
pub(crate) struct Connections {
    address: Arc<str>,
    pub append: ProviderClient,
    pub read: ProviderClient,
}

impl Provider {
    fn new(id: ProviderId, index: usize) -> Self {
        Self {
            id,
            index,
            append_stream: AppendStream::default(),
            connections: Mutex::default(),
            health: Mutex::default(),
        }
    }

    pub fn get_health(&self) -> Health {
        *self.health.lock()
    }

    pub fn update_health(&self, update: impl FnOnce(&mut Health)) {
        update(&mut self.health.lock());
    }

    /// Returns the provider's connections. It asks the ledger only if no address is known or stored.
    pub async fn get_connections(&self, shared: &Shared) -> Result<Connections, Failure> {
        let get_known = || self.connections.lock().clone();
        if let Some(connections) = get_known() {
            return Ok(connections);
        }
        let result = shared.directory.resolve_address(shared, || get_known().is_some()).await;
        get_known().ok_or_else(|| {
            let cause = result.map_or_else(|error| error.to_string(), |()| "it is not registered".to_owned());
            Failure::Unreachable(format!("its address is unknown: {cause}"))
        })
    }

    /// Returns the time that the provider takes to answer a request that needs no work.
    pub async fn measure_round_trip(&self, shared: &Shared) -> Result<Duration, Failure> {
        let connections = self.get_connections(shared).await?;
        let started_at = Instant::now();
        connections.read.ping().await?;
        Ok(started_at.elapsed())
    }

    pub fn report_failure(self: &Arc<Self>, shared: &Arc<Shared>, failure: &Failure) {
        tracing::debug!(provider = ?self.id, %failure, "request failed");
        match failure {
            Failure::Unreachable(_) => self.report_fault(shared, Fault::Unreachable),
            Failure::Invalid(_) => {
                shared.statistics.invalid_reply_count.fetch_add(1, Ordering::Relaxed);
                self.report_fault(shared, Fault::Degraded);
            }
            Failure::Refused(_) | Failure::UnknownEpoch(_) => {}
        }
    }

    /// Makes requests prefer other primaries until this one has served its penalty and answered a probe in time.
    pub fn report_fault(self: &Arc<Self>, shared: &Arc<Shared>, fault: Fault) {
        let Some(penalty) = self.health.lock().record_fault(fault, Instant::now()) else { return };
        tracing::debug!(provider = ?self.id, ?fault, ?penalty, "avoiding a provider");
        shared.spawn_task(self.clone().wait_for_recovery(shared.clone(), penalty));
    }

    async fn wait_for_recovery(self: Arc<Self>, shared: Arc<Shared>, penalty: Duration) {
        sleep(penalty).await;
        let started_at = Instant::now();
        loop {
            sleep(PROBE_INTERVAL).await;
            let factor = 1.0 + started_at.elapsed().div_duration_f64(PROBE_TIMEOUT_GROWTH_INTERVAL);
            match timeout(shared.config.min_failover_timeout.mul_f64(factor), self.measure_round_trip(&shared)).await {
                Ok(Ok(_)) => return self.update_health(Health::record_recovery),
                // The provider may have moved to another address.
                Ok(Err(_)) | Err(_) => shared.directory.request_refresh(),
            }
        }
    }

    fn apply_record(&self, record: &ProviderRecord, shared: &Shared) {
        self.update_health(|health| health.is_offline = !record.status.is_serving());
        let mut connections = self.connections.lock();
        if connections.as_ref().is_none_or(|connections| *connections.address != record.address) {
            let Shared { config, identity, .. } = shared;
            let connect = |()| connect_through(config.connector.clone(), identity, &record.address, self.id);
            let [append, read] = [(); 2].map(connect).map(ProviderClient::new);
            *connections = Some(Connections { address: record.address.as_str().into(), append, read });
        }
    }
}
