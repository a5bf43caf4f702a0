//! Limits on what one connection, one source and all sources together make a server hold.

use std::collections::HashMap;
use std::net::{IpAddr, Ipv6Addr};
use std::sync::Arc;

use bucketlog_proof::PublicKey;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tonic::{Request, Response, Status};

/// Each request counts as at least this many bytes, which bounds a connection's requests at 4,096.
const MIN_REQUEST_BYTES: usize = 8 << 10;

const CONNECTION_LIMITS: Resources<usize> =
    Resources { connections: 1, responses: 16, feeds: 1024, pending_bytes: 32 << 20, buffer_bytes: 128 << 20 };
const PEER_LIMITS: Resources<usize> = Resources { connections: 64, ..CONNECTION_LIMITS };
/// Half of [`POOL_LIMITS`], so that one host cannot use up a server.
const HOST_LIMITS: Resources<usize> =
    Resources { connections: 8192, responses: 128, feeds: 4096, pending_bytes: 256 << 20, buffer_bytes: 512 << 20 };
/// The limits of all clients together, and those of all peers together.
const POOL_LIMITS: Resources<usize> =
    Resources { connections: 16_384, responses: 256, feeds: 8192, pending_bytes: 512 << 20, buffer_bytes: 1 << 30 };

#[derive(Debug)]
struct Resources<T> {
    connections: T,
    /// Responses that are being read from disk or wait to be sent.
    responses: T,
    /// Open ledger feeds.
    feeds: T,
    /// The bytes of appends that wait for their final reply.
    pending_bytes: T,
    /// The bytes of calls in progress, of their request messages, and of their other unsent responses.
    buffer_bytes: T,
}

/// What is left of the limits of one connection, source or pool.
type Share = Resources<Arc<Semaphore>>;

fn create_share(limits: &Resources<usize>) -> Arc<Share> {
    let create = |limit| Arc::new(Semaphore::new(limit));
    Arc::new(Resources {
        connections: create(limits.connections),
        responses: create(limits.responses),
        feeds: create(limits.feeds),
        pending_bytes: create(limits.pending_bytes),
        buffer_bytes: create(limits.buffer_bytes),
    })
}

/// The party that a connection is charged to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Source {
    /// A client's key costs nothing, so clients are told apart by address.
    Host(IpAddr),
    /// A node that the server works with. Peers have their own pool, so clients cannot crowd them out.
    Peer(PublicKey),
}

impl Source {
    pub fn from_address(address: IpAddr) -> Self {
        Self::Host(match address.to_canonical() {
            // An IPv6 host commonly owns a whole /64.
            IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
            address => address,
        })
    }
}

/// The budgets of one listener.
pub(crate) struct ServerBudget {
    client_pool: Arc<Share>,
    peer_pool: Arc<Share>,
    /// Each connection holds one reference to its source's share.
    sources: HashMap<Source, Arc<Share>>,
    /// The size of `sources` at which those without connections are removed.
    cleanup_length: usize,
}

impl ServerBudget {
    pub fn new() -> Self {
        let [client_pool, peer_pool] = [&POOL_LIMITS; 2].map(create_share);
        Self { client_pool, peer_pool, sources: HashMap::new(), cleanup_length: 0 }
    }

    /// Returns the budget of a new connection and the permit that counts it, or `None` if there are too many.
    pub fn admit_connection(&mut self, source: Source) -> Option<(ConnectionBudget, Permit)> {
        if self.sources.len() >= self.cleanup_length {
            self.sources.retain(|_, share| Arc::strong_count(share) > 1);
            self.cleanup_length = 2 * self.sources.len() + 16;
        }
        let (limits, pool) = match source {
            Source::Host(_) => (&HOST_LIMITS, &self.client_pool),
            Source::Peer(_) => (&PEER_LIMITS, &self.peer_pool),
        };
        let share = self.sources.entry(source).or_insert_with(|| create_share(limits));
        let budget = ConnectionBudget(Arc::new([create_share(&CONNECTION_LIMITS), share.clone(), pool.clone()]));
        let permit = budget.try_reserve(1, |share| &share.connections)?;
        Some((budget, permit))
    }
}

/// The shares of one connection, its source and its pool. Clones use the same ones.
#[derive(Clone, Debug)]
pub struct ConnectionBudget(Arc<[Arc<Share>; 3]>);

/// A part of a budget, which is returned on drop.
#[derive(Debug)]
pub struct Permit {
    _permits: [OwnedSemaphorePermit; 3],
}

impl ConnectionBudget {
    /// Returns the budget of the connection that carried `request`.
    pub fn from_request<T>(request: &Request<T>) -> Result<Self, Status> {
        request.extensions().get().cloned().ok_or_else(|| Status::internal("the connection has no budget"))
    }

    /// Waits until the connection may buffer one more large response. See [`ResponsePermits`].
    pub async fn reserve_response(&self) -> Permit {
        let acquire = async |level: usize| {
            self.0[level].responses.clone().acquire_owned().await.expect("the semaphore is never closed")
        };
        Permit { _permits: [acquire(0).await, acquire(1).await, acquire(2).await] }
    }

    /// Reserves space for a request of `byte_count` bytes, or returns `None` if the budget is used up.
    pub fn reserve_request(&self, byte_count: usize) -> Option<Permit> {
        self.try_reserve(byte_count.max(MIN_REQUEST_BYTES), |share| &share.pending_bytes)
    }

    pub(crate) fn reserve_buffer(&self, byte_count: usize) -> Option<Permit> {
        self.try_reserve(byte_count, |share| &share.buffer_bytes)
    }

    pub(crate) fn reserve_feed(&self) -> Option<Permit> {
        self.try_reserve(1, |share| &share.feeds)
    }

    fn try_reserve(&self, count: usize, get_semaphore: impl Fn(&Share) -> &Arc<Semaphore>) -> Option<Permit> {
        let count = u32::try_from(count).ok()?;
        let acquire = |level: usize| get_semaphore(&self.0[level]).clone().try_acquire_many_owned(count).ok();
        Some(Permit { _permits: [acquire(0)?, acquire(1)?, acquire(2)?] })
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
    use super::*;

    fn parse_host(address: &str) -> Source {
        Source::from_address(address.parse().unwrap())
    }

    /// Opens connections from `source`, and fills each with requests, until one gets no space.
    fn exhaust_source(server: &mut ServerBudget, source: Source) -> Vec<(ConnectionBudget, Permit)> {
        let fill_connection = || {
            let (budget, _) = server.admit_connection(source)?;
            let permit = budget.reserve_request(CONNECTION_LIMITS.pending_bytes)?;
            assert!(budget.reserve_request(1).is_none());
            Some((budget, permit))
        };
        std::iter::from_fn(fill_connection).collect()
    }

    #[test]
    fn a_host_gets_half_of_the_server_and_the_server_is_bounded() {
        let mut server = ServerBudget::new();
        let first = exhaust_source(&mut server, parse_host("2001:db8::1"));
        assert_eq!(first.len(), 8);
        assert_eq!(exhaust_source(&mut server, parse_host("2001:db8::2")).len(), 0);
        let second = exhaust_source(&mut server, parse_host("192.0.2.1"));
        assert_eq!(second.len(), 8);
        assert_eq!(exhaust_source(&mut server, parse_host("192.0.2.2")).len(), 0);
        assert_eq!(exhaust_source(&mut server, Source::Peer(PublicKey([1; 32]))).len(), 1);
        drop(first);
        assert_eq!(exhaust_source(&mut server, parse_host("192.0.2.2")).len(), 8);
    }

    #[test]
    fn hosts_at_the_connection_limit_leave_room_for_peers() {
        let mut server = ServerBudget::new();
        let sources = ["192.0.2.1", "192.0.2.2", "192.0.2.3"].map(parse_host);
        let mut open_connections = |source| Vec::from_iter(std::iter::from_fn(|| server.admit_connection(source)));
        let mut connections = sources.map(&mut open_connections);
        assert_eq!(connections.each_ref().map(Vec::len), [HOST_LIMITS.connections, HOST_LIMITS.connections, 0]);
        assert_eq!(open_connections(Source::Peer(PublicKey([1; 32]))).len(), PEER_LIMITS.connections);
        connections[0].pop();
        assert_eq!(open_connections(sources[0]).len(), 1);
    }
}
