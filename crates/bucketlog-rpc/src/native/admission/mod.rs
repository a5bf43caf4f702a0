//! Admission: what one connection, one source and all sources together can make a listener hold and do.
//!
//! `budget` limits what is held, such as connections and bytes. `rate` limits the work that one address causes.

mod budget;
mod descriptors;
mod rate;
mod refusals;

use std::collections::HashMap;
use std::net::{IpAddr, Ipv6Addr};
use std::sync::Arc;
use std::time::Duration;

use bucketlog_proof::PublicKey;
use bucketlog_protocol::device::{Overload, OverloadCause};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

pub(crate) use self::budget::Resource;
pub use self::budget::{ConnectionBudget, Permit, ResponsePermits};
use self::budget::{Pool, SourceShare};
pub use self::descriptors::DescriptorPermit;
use self::descriptors::DescriptorPool;
pub use self::rate::Pacer;
use self::rate::RateLimiter;
use self::refusals::RefusalLog;
use crate::Metrics;

/// Storage, the HTTP port and the ledger's connections keep this many descriptors, or a tenth of all if that is more.
/// What grows with the threads or the peers takes a [`DescriptorPermit`].
const MIN_RESERVED_DESCRIPTORS: usize = 704;
/// Bounds the default of [`AdmissionConfig::max_connections`] where descriptors do not.
const MAX_DEFAULT_DESCRIPTORS: usize = 131_072;

/// The `[admission]` table of a node's configuration file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct AdmissionConfig {
    /// The most connections of clients. The process's descriptor limit bounds it, and gives its default.
    pub max_connections: Option<usize>,
    /// The most bytes of clients' unsent responses. Unanswered appends, and other requests, may each have as many.
    pub max_buffer_bytes: usize,
    /// The estimated share of the node's threads that one address may use beyond the average of the other addresses.
    /// 0 disables the limit, as a proxy that hides the clients' addresses requires.
    pub source_cpu_percent: u8,
    /// The relays and TCP proxies whose connections are charged to the address in their PROXY header.
    pub trusted_proxies: Vec<IpAddr>,
}

impl Default for AdmissionConfig {
    fn default() -> Self {
        Self { max_connections: None, max_buffer_bytes: 512 << 20, source_cpu_percent: 10, trusted_proxies: Vec::new() }
    }
}

/// Each class has a pool of its own, so none can crowd out another. Only clients have a rate limit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum CallerClass {
    Client,
    Provider,
    LedgerNode,
}

/// The party that a connection is charged to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Source {
    /// A client's key costs nothing, so clients are told apart by address.
    Host(IpAddr),
    Provider(PublicKey),
    LedgerNode(PublicKey),
}

impl Source {
    pub fn from_address(address: IpAddr) -> Self {
        Self::Host(match address.to_canonical() {
            // An IPv6 host commonly owns a whole /64.
            IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
            address => address,
        })
    }

    pub fn class(&self) -> CallerClass {
        match self {
            Self::Host(_) => CallerClass::Client,
            Self::Provider(_) => CallerClass::Provider,
            Self::LedgerNode(_) => CallerClass::LedgerNode,
        }
    }
}

/// The limits and usage of one listener.
#[derive(Debug)]
pub struct Admission {
    /// Indexed by [`CallerClass`].
    pools: [Pool; 3],
    descriptors: DescriptorPool,
    sources: Mutex<SourceTable>,
    rate_limiter: RateLimiter,
    refusals: RefusalLog,
    trusted_proxies: Vec<Source>,
}

#[derive(Debug, Default)]
struct SourceTable {
    /// Each connection holds one reference to its source's share.
    shares: HashMap<Source, Arc<SourceShare>>,
    /// The size of `shares` at which the unused ones are removed.
    cleanup_length: usize,
}

impl Admission {
    /// `thread_count` is the number of threads that serve the listener.
    pub fn new(config: &AdmissionConfig, thread_count: usize) -> Arc<Self> {
        Self::with_descriptor_limit(config, thread_count, get_descriptor_limit())
    }

    pub(crate) fn with_descriptor_limit(
        config: &AdmissionConfig,
        thread_count: usize,
        descriptor_limit: usize,
    ) -> Arc<Self> {
        let reserved_count = MIN_RESERVED_DESCRIPTORS.max(descriptor_limit / 10).min(descriptor_limit / 4 * 3);
        let client_descriptors = descriptor_limit - reserved_count;
        let handshake_count = (client_descriptors / 5).min(4096);
        let connection_count = config.max_connections.unwrap_or(MAX_DEFAULT_DESCRIPTORS);
        let connection_count = connection_count.min(client_descriptors - handshake_count);
        let clients = Pool::for_clients(connection_count, handshake_count, config.max_buffer_bytes);
        Arc::new(Self {
            pools: [clients, Pool::for_nodes(), Pool::for_nodes()],
            descriptors: DescriptorPool::new(client_descriptors - handshake_count),
            sources: Mutex::default(),
            rate_limiter: RateLimiter::new(f64::from(config.source_cpu_percent) / 100.0 * thread_count as f64),
            refusals: RefusalLog::default(),
            trusted_proxies: config.trusted_proxies.iter().copied().map(Source::from_address).collect(),
        })
    }

    /// Returns an empty budget for a connection of `source`.
    pub fn create_budget(self: &Arc<Self>, source: Source) -> ConnectionBudget {
        let table = &mut *self.sources.lock();
        if table.shares.len() >= table.cleanup_length {
            table.shares.retain(|_, share| Arc::strong_count(share) > 1 || share.rate.has_backlog());
            table.cleanup_length = 2 * table.shares.len() + 16;
        }
        let share = table.shares.entry(source).or_insert_with(|| Arc::new(SourceShare::new(source)));
        ConnectionBudget::new(self.clone(), share.clone())
    }

    /// Closes a connection of the address that has the most, if it has more than `min_count`.
    fn evict_connection(&self, min_count: usize) -> bool {
        let table = self.sources.lock();
        let clients = table.shares.values().filter(|share| share.source.class() == CallerClass::Client);
        let largest = clients.max_by_key(|share| share.count_connections());
        let Some(share) = largest.filter(|share| share.count_connections() > min_count) else { return false };
        share.eviction.notify_one();
        self.record_refusal(OverloadCause::Connections, Duration::ZERO);
        true
    }

    /// Counts a refusal for `/health` and `/metrics`, and returns its description for the caller.
    pub fn record_refusal(&self, cause: OverloadCause, retry_delay: Duration) -> Overload {
        self.refusals.record_refusal(cause, retry_delay)
    }

    /// Returns the names of the causes of the last few seconds' refusals.
    pub fn list_recent_causes(&self) -> Vec<&'static str> {
        self.refusals.list_recent_causes()
    }

    pub fn collect_metrics(&self, metrics: &mut Metrics) {
        self.refusals.collect_metrics(metrics);
        let help = "Requests and handshakes that waited for their address's rate limit";
        metrics.add_counter("delayed_requests", help, self.rate_limiter.count_delayed());
        self.pools[CallerClass::Client as usize].collect_metrics(self.get_connection_limit(), metrics);
    }

    pub(crate) fn get_client_limit(&self, resource: Resource) -> usize {
        self.pools[CallerClass::Client as usize].get_limit(resource)
    }
}

/// Returns the process's soft limit on open files.
pub fn get_descriptor_limit() -> usize {
    let limit: Option<u64> = cfg_select! {
        unix => rustix::process::getrlimit(rustix::process::Resource::Nofile).current,
        _ => None,
    };
    limit.and_then(|limit| limit.try_into().ok()).unwrap_or(usize::MAX)
}
