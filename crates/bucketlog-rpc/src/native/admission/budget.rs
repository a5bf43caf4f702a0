//! Limits on what one connection, one source and one pool of sources make a listener hold.
//!
//! A source may hold no more of a resource than its pool has left. Connections are held for days, so they follow another
//! rule: any address may take a free one, and when none is free, the address that has the most gives one up.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bucketlog_protocol::device::{Overload, OverloadCause};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};
use tonic::{Request, Response, Status};

use super::rate::{SourceRate, WorkKind};
use super::{Admission, CallerClass, Source};
use crate::{Metrics, wait_unless_zero};

/// A connection may hold this many bytes of each kind whatever its source and pool hold, so a light user is never refused.
const GUARANTEED_BYTES: usize = 32 << 10;
/// Each append counts as at least this many bytes, which bounds a connection's appends at 4,096.
const MIN_APPEND_BYTES: usize = 8 << 10;
/// What a response counts as until its length is known.
const UNREAD_RESPONSE_BYTES: usize = 1 << 20;
/// Work that would wait longer than this for its address's rate is refused.
const MAX_WORK_DELAY: Duration = Duration::from_secs(1);
const RETRY_DELAY: Duration = Duration::from_millis(250);
/// How often a node's call checks whether other connections have released their responses.
const RESPONSE_POLL_INTERVAL: Duration = Duration::from_millis(10);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Resource {
    Connections,
    /// Connections whose TLS handshake is unfinished. All count as clients'.
    Handshakes,
    /// Open ledger feeds.
    Feeds,
    /// Appends that wait for their final reply.
    AppendBytes,
    /// Other requests in progress.
    RequestBytes,
    /// Responses that are being read from disk or wait to be sent.
    ResponseBytes,
}

/// Indexed by [`Resource`].
type Resources<T> = [T; 6];

const CONNECTION_LIMITS: Resources<usize> = [1, 1, 1024, 32 << 20, 128 << 20, 16 << 20];
/// One node's connections, which bounds the descriptors that a faulty one can take.
const MAX_NODE_CONNECTIONS: usize = 16;
/// The most connections beyond the limit, while those that they replace are closing.
const MAX_PENDING_EVICTIONS: usize = 16;

#[derive(Debug)]
pub(super) struct Pool {
    limits: Resources<usize>,
    usage: Resources<AtomicUsize>,
}

impl Pool {
    pub fn for_clients(connection_count: usize, handshake_count: usize, byte_count: usize) -> Self {
        let limits = [connection_count, handshake_count, 8192, byte_count, byte_count, byte_count];
        Self { limits, usage: Resources::default() }
    }

    pub fn for_nodes() -> Self {
        Self { limits: [16_384, 0, 8192, 512 << 20, 1 << 30, 256 << 20], usage: Resources::default() }
    }

    pub fn get_limit(&self, resource: Resource) -> usize {
        self.limits[resource as usize]
    }

    pub fn count_connections(&self) -> usize {
        self.usage[Resource::Connections as usize].load(Relaxed)
    }

    pub fn collect_metrics(&self, connection_limit: usize, metrics: &mut Metrics) {
        let mut limits = self.limits;
        limits[Resource::Connections as usize] = connection_limit;
        let descriptions: Resources<_> = [
            ("client_connections", "Connections of clients"),
            ("handshakes", "TLS handshakes in progress"),
            ("client_feeds", "Ledger feeds of clients"),
            ("client_append_bytes", "Bytes of clients' unanswered appends"),
            ("client_request_bytes", "Bytes of clients' other requests in progress"),
            ("client_response_bytes", "Bytes of clients' unsent responses"),
        ];
        for (index, (name, help)) in descriptions.into_iter().enumerate() {
            metrics.add_gauge(name, help, self.usage[index].load(Relaxed) as u64);
            metrics.add_gauge(&format!("{name}_limit"), &format!("The limit on {name}"), limits[index] as u64);
        }
    }
}

#[derive(Debug)]
pub(super) struct SourceShare {
    pub source: Source,
    pub eviction: Notify,
    usage: Resources<AtomicUsize>,
    pub rate: SourceRate,
    rate_queue: tokio::sync::Mutex<()>,
}

impl SourceShare {
    pub fn count_connections(&self) -> usize {
        self.usage[Resource::Connections as usize].load(Relaxed)
    }

    pub fn new(source: Source) -> Self {
        Self {
            source,
            eviction: Notify::new(),
            usage: Resources::default(),
            rate: SourceRate::default(),
            rate_queue: Default::default(),
        }
    }
}

/// What one connection holds. Clones share it.
#[derive(Clone, Debug)]
pub struct ConnectionBudget(Arc<ConnectionShare>);

#[derive(Debug)]
struct ConnectionShare {
    admission: Arc<Admission>,
    source: Arc<SourceShare>,
    usage: Resources<AtomicUsize>,
    response_release: Notify,
    rate_queue: tokio::sync::Mutex<()>,
}

/// A part of a budget, which is returned on drop.
#[derive(Debug)]
pub struct Permit {
    budget: ConnectionBudget,
    resource: Resource,
    amount: usize,
}

impl ConnectionBudget {
    pub(super) fn new(admission: Arc<Admission>, source: Arc<SourceShare>) -> Self {
        Self(Arc::new(ConnectionShare {
            admission,
            source,
            usage: Resources::default(),
            rate_queue: Default::default(),
            response_release: Notify::new(),
        }))
    }

    /// Returns the budget of the connection that carried `request`.
    pub fn from_request<T>(request: &Request<T>) -> Result<Self, Status> {
        request.extensions().get().cloned().ok_or_else(|| Status::internal("the connection has no budget"))
    }

    pub fn source(&self) -> Source {
        self.0.source.source
    }

    pub fn admission(&self) -> &Arc<Admission> {
        &self.0.admission
    }

    pub(crate) fn is_trusted_proxy(&self) -> bool {
        self.0.admission.trusted_proxies.contains(&self.source())
    }

    /// Charges a client's address with `cost`, an estimate of CPU time, and returns how long that work must wait.
    pub fn schedule_work(&self, cost: Duration) -> Result<Duration, Overload> {
        let refuse = || self.0.admission.record_refusal(OverloadCause::SourceRate, MAX_WORK_DELAY);
        self.schedule_within((WorkKind::Request, cost), MAX_WORK_DELAY).ok_or_else(refuse)
    }

    /// Like [`Self::schedule_work`], and waits.
    pub async fn admit_work(&self, cost: Duration) -> Result<(), Overload> {
        wait_unless_zero(self.schedule_work(cost)?).await;
        Ok(())
    }

    /// Like [`Self::schedule_work`], for work that is already done or that is never refused.
    pub fn charge_work(&self, cost: Duration) -> Duration {
        self.schedule_within((WorkKind::Request, cost), Duration::MAX).unwrap_or_default()
    }

    /// Charges a client's address with the cost of stored bytes that have been read.
    pub fn charge_response(&self, cost: Duration) {
        self.schedule_within((WorkKind::Response, cost), Duration::MAX);
    }

    /// Returns true if no stored bytes may be read for this address before [`Self::wait_for_response_rate`].
    pub fn is_above_response_rate(&self) -> bool {
        !self.0.source.rate.get_response_delay().is_zero()
    }

    /// Waits until the address is within its rate. Its other waiting reads stay behind the returned guard, so the
    /// caller charges its bytes first. The address's connections take turns.
    pub async fn wait_for_response_rate(&self) -> impl Send + '_ {
        let guards = (self.0.rate_queue.lock().await, self.0.source.rate_queue.lock().await);
        wait_unless_zero(self.0.source.rate.get_response_delay()).await;
        guards
    }

    /// Reserves space for an append of `byte_count` bytes.
    pub fn reserve_append(&self, byte_count: usize) -> Result<Permit, Overload> {
        self.reserve_resource(Resource::AppendBytes, byte_count.max(MIN_APPEND_BYTES))
    }

    /// Reserves space for any other request.
    pub fn reserve_request(&self, byte_count: usize) -> Result<Permit, Overload> {
        self.reserve_resource(Resource::RequestBytes, byte_count)
    }

    pub fn reserve_connection(&self) -> Result<Permit, Overload> {
        let permit = self.take_permit(Resource::Connections, 1);
        let [_, source, pool] = self.list_usage(Resource::Connections).map(|usage| usage.load(Relaxed));
        let is_admitted = match self.source().class() {
            CallerClass::Client => {
                let excess_count = pool.saturating_sub(self.0.admission.get_connection_limit());
                excess_count == 0
                    || (excess_count <= MAX_PENDING_EVICTIONS && self.0.admission.evict_connection(source))
            }
            CallerClass::Provider | CallerClass::LedgerNode => {
                pool <= self.get_pool().get_limit(Resource::Connections) && source <= MAX_NODE_CONNECTIONS
            }
        };
        if is_admitted { Ok(permit) } else { Err(self.record_refusal(Resource::Connections)) }
    }

    /// Completes when this connection must close for one of another address. The oldest of an address is chosen.
    pub async fn wait_for_eviction(&self) {
        self.0.source.eviction.notified().await;
    }

    pub(crate) fn reserve_feed(&self) -> Option<Permit> {
        self.reserve_resource(Resource::Feeds, 1).ok()
    }

    /// Returns the right to read one more response, unless the connection's unsent ones have reached its limit.
    /// [`Permit::set_response_length`] then applies the limits of the source and the pool.
    pub fn start_response(&self) -> Option<Permit> {
        let permit = self.take_permit(Resource::ResponseBytes, UNREAD_RESPONSE_BYTES);
        self.is_within_connection_limit(Resource::ResponseBytes, UNREAD_RESPONSE_BYTES - 1).then_some(permit)
    }

    /// Waits until [`Self::start_response`] may succeed.
    pub async fn wait_for_response_space(&self) {
        let index = Resource::ResponseBytes as usize;
        loop {
            let release = pin!(self.0.response_release.notified());
            if self.0.usage[index].load(Relaxed) < CONNECTION_LIMITS[index] {
                return;
            }
            release.await;
        }
    }

    /// Waits until a node's connection may buffer one more large response. See [`ResponsePermits`].
    pub async fn reserve_response(&self) -> Permit {
        loop {
            self.wait_for_response_space().await;
            match self.start_response().filter(|_| self.is_within_share(Resource::ResponseBytes)) {
                Some(permit) => return permit,
                None => sleep(RESPONSE_POLL_INTERVAL).await,
            }
        }
    }

    /// Returns true if the unsent responses of this connection's source may be keeping its other ones out.
    pub fn is_response_space_scarce(&self) -> bool {
        let [_, source, pool] = self.list_usage(Resource::ResponseBytes).map(|usage| usage.load(Relaxed));
        2 * (source + pool) > self.get_pool().get_limit(Resource::ResponseBytes)
    }

    pub(crate) fn reserve_resource(&self, resource: Resource, amount: usize) -> Result<Permit, Overload> {
        let permit = self.take_permit(resource, amount);
        if self.is_within_connection_limit(resource, 0) && self.is_within_share(resource) {
            return Ok(permit);
        }
        Err(self.record_refusal(resource))
    }

    fn schedule_within(&self, work: (WorkKind, Duration), max_delay: Duration) -> Option<Duration> {
        let SourceShare { source, rate, .. } = &*self.0.source;
        if source.class() != CallerClass::Client {
            return Some(Duration::ZERO);
        }
        self.0.admission.rate_limiter.schedule_work((*source, rate), work, max_delay, Instant::now())
    }

    fn take_permit(&self, resource: Resource, amount: usize) -> Permit {
        let mut permit = Permit { budget: self.clone(), resource, amount: 0 };
        permit.set_amount(amount);
        permit
    }

    fn is_within_connection_limit(&self, resource: Resource, tolerance: usize) -> bool {
        self.0.usage[resource as usize].load(Relaxed) <= CONNECTION_LIMITS[resource as usize] + tolerance
    }

    fn is_within_share(&self, resource: Resource) -> bool {
        let [connection, source, pool] = self.list_usage(resource).map(|usage| usage.load(Relaxed));
        let has_share = source + pool <= self.get_pool().get_limit(resource).saturating_add(1);
        match resource {
            Resource::Connections | Resource::Feeds => has_share,
            // The listener ends the oldest handshake when the pool is full, so that a node can always connect.
            Resource::Handshakes => 2 * source <= self.get_pool().get_limit(resource),
            Resource::AppendBytes | Resource::RequestBytes | Resource::ResponseBytes => {
                has_share || connection <= GUARANTEED_BYTES
            }
        }
    }

    fn record_refusal(&self, resource: Resource) -> Overload {
        match resource {
            Resource::Connections | Resource::Handshakes => {
                self.0.admission.record_refusal(OverloadCause::Connections, MAX_WORK_DELAY)
            }
            _ => self.0.admission.record_refusal(OverloadCause::Memory, RETRY_DELAY),
        }
    }

    /// Returns the usage of the connection, its source and its pool.
    fn list_usage(&self, resource: Resource) -> [&AtomicUsize; 3] {
        [&self.0.usage, &self.0.source.usage, &self.get_pool().usage].map(|usage| &usage[resource as usize])
    }

    fn get_pool(&self) -> &Pool {
        &self.0.admission.pools[self.source().class() as usize]
    }
}

impl Permit {
    pub fn amount(&self) -> usize {
        self.amount
    }

    pub fn budget(&self) -> &ConnectionBudget {
        &self.budget
    }

    /// Makes a permit from [`ConnectionBudget::start_response`] count `byte_count` bytes.
    pub fn set_response_length(&mut self, byte_count: usize) -> Result<(), Overload> {
        self.set_amount(byte_count);
        if self.budget.is_within_share(self.resource) { Ok(()) } else { Err(self.budget.record_refusal(self.resource)) }
    }

    fn set_amount(&mut self, amount: usize) {
        let old_amount = std::mem::replace(&mut self.amount, amount);
        for usage in self.budget.list_usage(self.resource) {
            usage.fetch_add(amount.wrapping_sub(old_amount), Relaxed);
        }
        if self.resource == Resource::ResponseBytes && amount < old_amount {
            self.budget.0.response_release.notify_waiters();
        }
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        self.set_amount(0);
    }
}

/// Keeps permits until the response bytes that they stand for have left the HTTP/2 send buffer, so that a caller
/// that does not read its responses stops only itself. Clones share the permits.
#[derive(Clone, Debug, Default)]
pub struct ResponsePermits(Arc<Mutex<Vec<Permit>>>);

impl ResponsePermits {
    /// Ties `permit` to the next message of the response.
    pub fn add_permit(&self, permit: Permit) {
        self.0.lock().push(permit);
    }

    pub fn build_response<T>(self, message: T) -> Response<T> {
        let mut response = Response::new(message);
        response.extensions_mut().insert(self);
        response
    }

    pub(crate) fn take_permits(&self) -> Vec<Permit> {
        std::mem::take(&mut self.0.lock())
    }
}

#[cfg(test)]
mod tests {
    use bucketlog_proof::PublicKey;

    use super::*;
    use crate::AdmissionConfig;

    fn create_admission(descriptor_limit: usize) -> Arc<Admission> {
        Admission::with_descriptor_limit(&AdmissionConfig::default(), 1, descriptor_limit)
    }

    fn parse_host(address: &str) -> Source {
        Source::from_address(address.parse().unwrap())
    }

    /// Reserves `amount` on one new connection of `source` after another, until that is refused.
    fn exhaust_source(admission: &Arc<Admission>, source: Source, resource: Resource, amount: usize) -> Vec<Permit> {
        std::iter::from_fn(|| admission.create_budget(source).reserve_resource(resource, amount).ok()).collect()
    }

    #[test]
    fn each_host_gets_half_of_what_is_left_and_a_light_connection_is_never_refused() {
        let admission = create_admission(20_000);
        let exhaust = |source| exhaust_source(&admission, source, Resource::AppendBytes, 32 << 20);
        let hosts = ["2001:db8::1", "2001:db8::2", "192.0.2.1", "192.0.2.2", "192.0.2.3", "192.0.2.4"].map(parse_host);
        let mut permits = hosts.map(exhaust);
        assert_eq!(permits.each_ref().map(Vec::len), [8, 0, 4, 2, 1, 0]);
        assert_eq!(permits[0][0].budget.reserve_append(1).unwrap_err().cause, OverloadCause::Memory);
        assert!(admission.create_budget(hosts[0]).reserve_append(GUARANTEED_BYTES).is_ok());
        assert!(!exhaust(Source::Provider(PublicKey([1; 32]))).is_empty());
        permits[0].clear();
        assert_eq!(exhaust(hosts[5]).len(), 4);
    }

    #[test]
    fn clients_at_the_connection_limit_leave_descriptors_for_storage_and_nodes() {
        for (descriptor_limit, min_reserved_count) in [(1024, 700), (20_000, 2000)] {
            let admission = create_admission(descriptor_limit);
            let exhaust = |source| {
                Vec::from_iter(std::iter::from_fn(|| admission.create_budget(source).reserve_connection().ok()))
            };
            let clients = exhaust(parse_host("192.0.2.1"));
            assert_eq!(clients.len(), admission.get_client_limit(Resource::Connections));
            let handshake_count = admission.get_client_limit(Resource::Handshakes);
            assert!(clients.len() + handshake_count + min_reserved_count <= descriptor_limit);
            for source in [Source::Provider, Source::LedgerNode] {
                assert_eq!(exhaust(source(PublicKey([1; 32]))).len(), MAX_NODE_CONNECTIONS);
            }
            assert_eq!(admission.list_recent_causes(), ["connections"]);
        }
    }
}
