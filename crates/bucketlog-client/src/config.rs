//! The client's timeouts and limits.

use std::sync::Arc;
use std::time::Duration;

use bucketlog_client_core::CoreConfig;
use bucketlog_client_core::timing::IDLE_CONNECTION_TIMEOUT;
use bucketlog_proof::limits::MAX_BLOB_BYTES;
use bucketlog_rpc::ledger::LedgerDirectory;
use bucketlog_rpc::{Connector, DeviceConnector, SystemConnector};

use crate::{Error, InputError};

const MAX_TIMEOUT: Duration = Duration::from_secs(365 * 24 * 3600);

/// Timeouts and limits. None of them affects which answers are accepted.
#[derive(Clone, Debug)]
pub struct ClientConfig {
    /// The time without progress after which an unsaved append ends with [`Error::Unavailable`]. Its first receipt
    /// counts as progress.
    pub append_timeout: Duration,
    /// The same for one read request or ledger call.
    pub read_timeout: Duration,
    /// The time without progress after which a client stops waiting for a migration, which itself continues.
    pub migration_timeout: Duration,
    /// The shortest wait for a primary before the next one is tried. The wait grows with measured latency.
    pub min_failover_timeout: Duration,
    /// The time between the fresh reads with which a subscription detects a primary that withholds entries.
    pub subscription_check_interval: Duration,
    /// The longest random wait before a subscription reconnects, so that idle devices leave a provider's capacity for
    /// handshakes to those that write. Any other operation connects at once, and ends the wait.
    pub max_resubscribe_delay: Duration,
    /// Connects to each new leader, instead of having the connected primary forward appends.
    ///
    /// It saves the forwarding hop, and is off because it costs a handshake per leader window and up to three
    /// connections. Turn it on for a server that writes steadily. See journal/client-routing.md.
    pub is_following_leader: bool,
    /// The TLS session tickets to resume. By default a client has its own. Pass one value to the successive clients
    /// of one device, and not to those of different users, whom a provider could then link.
    pub tls_sessions: Option<DeviceConnector>,
    /// The ledger's nodes, for clients of one network that share them. By default a client keeps them in its state store.
    pub ledger_directory: Option<Arc<LedgerDirectory>>,
    /// The most appends in flight.
    pub max_pending_appends: usize,
    /// The most blob bytes in flight.
    pub max_pending_bytes: usize,
    /// The number of valid provider signatures that are remembered.
    pub signature_cache_capacity: usize,
    /// The fraction of operations whose signatures are verified one by one, without the cache.
    ///
    /// It is 0 by default because the cache accepts the same signatures at a lower cost. A load generator, whose
    /// simulated users share one cache, sets it to check that. See journal/client-append-pipeline.md.
    pub uncached_verification_fraction: f64,
    /// The most tasks that send requests and verify answers. Each serves a share of the buckets on its own connections.
    pub verifier_task_count: usize,
    /// Opens the TCP connections to providers and ledger nodes.
    pub connector: Arc<dyn Connector>,
}

impl Default for ClientConfig {
    fn default() -> Self {
        Self {
            append_timeout: Duration::from_secs(15),
            read_timeout: Duration::from_secs(10),
            migration_timeout: Duration::from_secs(60),
            min_failover_timeout: Duration::from_millis(180),
            subscription_check_interval: Duration::from_secs(60),
            max_resubscribe_delay: Duration::from_secs(15),
            is_following_leader: false,
            tls_sessions: None,
            ledger_directory: None,
            max_pending_appends: 65_536,
            max_pending_bytes: 128 << 20,
            signature_cache_capacity: 32_768,
            uncached_verification_fraction: 0.0,
            verifier_task_count: bucketlog_runtime::get_worker_count().min(8),
            connector: Arc::new(SystemConnector),
        }
    }
}

impl ClientConfig {
    pub(crate) fn to_core_config(&self) -> CoreConfig {
        let Self { append_timeout, read_timeout, min_failover_timeout, subscription_check_interval, .. } = *self;
        let is_following_leader = self.is_following_leader;
        CoreConfig {
            max_resubscribe_delay: self.max_resubscribe_delay,
            append_timeout,
            read_timeout,
            min_failover_timeout,
            subscription_check_interval,
            is_following_leader,
        }
    }

    pub(crate) fn validate(&self) -> Result<(), Error> {
        check_range("append_timeout", self.append_timeout, Duration::from_millis(1), MAX_TIMEOUT)?;
        check_range("read_timeout", self.read_timeout, Duration::from_millis(1), MAX_TIMEOUT)?;
        check_range("migration_timeout", self.migration_timeout, Duration::from_millis(1), MAX_TIMEOUT)?;
        check_range("min_failover_timeout", self.min_failover_timeout, Duration::from_millis(1), MAX_TIMEOUT)?;
        let check_interval = self.subscription_check_interval;
        check_range("subscription_check_interval", check_interval, Duration::from_millis(1), IDLE_CONNECTION_TIMEOUT)?;
        check_range("max_resubscribe_delay", self.max_resubscribe_delay, Duration::ZERO, MAX_TIMEOUT)?;
        check_range("max_pending_appends", self.max_pending_appends, 1, 1 << 24)?;
        check_range("max_pending_bytes", self.max_pending_bytes, MAX_BLOB_BYTES, u32::MAX as usize)?;
        check_range("signature_cache_capacity", self.signature_cache_capacity, 1, 1 << 24)?;
        check_range("uncached_verification_fraction", self.uncached_verification_fraction, 0.0, 1.0)?;
        check_range("verifier_task_count", self.verifier_task_count, 1, 256)
    }
}

fn check_range<T: PartialOrd + std::fmt::Debug>(name: &'static str, value: T, min: T, max: T) -> Result<(), Error> {
    if value >= min && value <= max {
        return Ok(());
    }
    let [value, min, max] = [value, min, max].map(|value| format!("{value:?}"));
    Err(InputError::Setting { name, value, min, max }.into())
}
