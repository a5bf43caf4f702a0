//! The client's timeouts and limits.

use std::sync::Arc;
use std::time::Duration;

use bucketlog_proof::limits::MAX_BLOB_BYTES;
use bucketlog_rpc::{Connector, DirectConnector};

use crate::Error;

const MAX_TIMEOUT: Duration = Duration::from_secs(365 * 24 * 3600);

/// Timeouts and limits. None of them affects which answers are accepted.
#[derive(Clone, Debug)]
pub struct ClientConfig {
    /// The time after which an unsaved append ends with [`Error::Unavailable`].
    pub append_timeout: Duration,
    /// The same for one read request or ledger call.
    pub read_timeout: Duration,
    /// The time without progress after which a client stops waiting for a migration, which itself continues.
    pub migration_timeout: Duration,
    /// The shortest wait for a primary before the next one is tried. The wait grows with measured latency.
    pub min_failover_timeout: Duration,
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
    /// The number of tasks that verify append replies. Fewer tasks form larger signature batches.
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
            max_pending_appends: 65_536,
            max_pending_bytes: 128 << 20,
            signature_cache_capacity: 32_768,
            uncached_verification_fraction: 0.0,
            verifier_task_count: tokio::runtime::Handle::try_current()
                .map_or(1, |runtime| runtime.metrics().num_workers().div_ceil(2).min(4)),
            connector: Arc::new(DirectConnector),
        }
    }
}

impl ClientConfig {
    pub(crate) fn validate(&self) -> Result<(), Error> {
        check_range("append_timeout", self.append_timeout, Duration::from_millis(1), MAX_TIMEOUT)?;
        check_range("read_timeout", self.read_timeout, Duration::from_millis(1), MAX_TIMEOUT)?;
        check_range("migration_timeout", self.migration_timeout, Duration::from_millis(1), MAX_TIMEOUT)?;
        check_range("min_failover_timeout", self.min_failover_timeout, Duration::from_millis(1), MAX_TIMEOUT)?;
        check_range("max_pending_appends", self.max_pending_appends, 1, 1 << 24)?;
        check_range("max_pending_bytes", self.max_pending_bytes, MAX_BLOB_BYTES, u32::MAX as usize)?;
        check_range("signature_cache_capacity", self.signature_cache_capacity, 1, 1 << 24)?;
        check_range("uncached_verification_fraction", self.uncached_verification_fraction, 0.0, 1.0)?;
        check_range("verifier_task_count", self.verifier_task_count, 1, 256)
    }
}

fn check_range<T: PartialOrd + std::fmt::Debug>(name: &str, value: T, min: T, max: T) -> Result<(), Error> {
    if value >= min && value <= max {
        return Ok(());
    }
    Err(Error::InvalidInput(format!("{name} is {value:?}, but must be from {min:?} to {max:?}")))
}
