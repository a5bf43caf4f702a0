//! Limits on what one connection, one host and all callers together make a server hold.

use std::collections::HashMap;
use std::net::{IpAddr, Ipv6Addr};
use std::sync::Arc;

use bytes::Bytes;
use http_body_util::BodyExt;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tonic::body::Body;
use tonic::{Request, Response, Status};

/// A limit for a connection, for a host, and for the server. One host never gets more than half of a server.
type Limits = [usize; 3];

/// The most responses that are being read from disk or wait to be sent.
const MAX_BUFFERED_RESPONSES: Limits = [16, 128, 256];
/// The most request bytes that wait for their final reply.
const MAX_PENDING_BYTES: Limits = [32 << 20, 256 << 20, 512 << 20];
/// The most bytes of request messages that have arrived in part.
const MAX_INBOUND_BYTES: Limits = [64 << 20, 256 << 20, 1 << 30];
const MAX_HOST_CONNECTIONS: usize = 8192;
/// Each request counts as at least this many bytes, which bounds a connection's requests at 4,096.
const MIN_REQUEST_BYTES: usize = 8 << 10;

/// What is left of the limits of one connection, host or server.
#[derive(Debug)]
struct Share {
    responses: Arc<Semaphore>,
    pending_bytes: Arc<Semaphore>,
    inbound_bytes: Arc<Semaphore>,
}

impl Share {
    fn new(level: usize) -> Arc<Self> {
        let [responses, pending_bytes, inbound_bytes] = [MAX_BUFFERED_RESPONSES, MAX_PENDING_BYTES, MAX_INBOUND_BYTES]
            .map(|limits| Arc::new(Semaphore::new(limits[level])));
        Arc::new(Self { responses, pending_bytes, inbound_bytes })
    }
}

/// The budgets of one listener.
pub(crate) struct ServerBudget {
    server: Arc<Share>,
    /// Each connection holds one reference to its host's share.
    hosts: HashMap<IpAddr, Arc<Share>>,
    /// The size of `hosts` at which those without connections are removed.
    cleanup_length: usize,
}

impl ServerBudget {
    pub fn new() -> Self {
        Self { server: Share::new(2), hosts: HashMap::new(), cleanup_length: 0 }
    }

    /// Returns the budget of a new connection from `address`, or `None` if its host has too many.
    pub fn admit_connection(&mut self, address: IpAddr) -> Option<ConnectionBudget> {
        if self.hosts.len() >= self.cleanup_length {
            self.hosts.retain(|_, share| Arc::strong_count(share) > 1);
            self.cleanup_length = 2 * self.hosts.len() + 16;
        }
        let host = match address.to_canonical() {
            // An IPv6 host commonly owns a whole /64.
            IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
            address => address,
        };
        let share = self.hosts.entry(host).or_insert_with(|| Share::new(1));
        let is_admitted = Arc::strong_count(share) <= MAX_HOST_CONNECTIONS;
        is_admitted.then(|| ConnectionBudget(Arc::new([Share::new(0), share.clone(), self.server.clone()])))
    }
}

/// One connection's share of a server. Clones share it.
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
        self.reserve_bytes(byte_count.max(MIN_REQUEST_BYTES), |share| &share.pending_bytes)
    }

    pub(crate) fn reserve_inbound(&self, byte_count: usize) -> Option<Permit> {
        self.reserve_bytes(byte_count, |share| &share.inbound_bytes)
    }

    fn reserve_bytes(&self, byte_count: usize, get_semaphore: impl Fn(&Share) -> &Arc<Semaphore>) -> Option<Permit> {
        let cost = u32::try_from(byte_count).ok()?;
        let acquire = |level: usize| get_semaphore(&self.0[level]).clone().try_acquire_many_owned(cost).ok();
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
}

struct BufferedData {
    data: Bytes,
    _permits: Vec<Permit>,
}

impl AsRef<[u8]> for BufferedData {
    fn as_ref(&self) -> &[u8] {
        &self.data
    }
}

/// Moves a response's permits into its data frames.
pub(crate) fn attach_permits(mut response: hyper::Response<Body>) -> hyper::Response<Body> {
    let Some(ResponsePermits(permits)) = response.extensions_mut().remove() else { return response };
    let wrap_data =
        move |data| Bytes::from_owner(BufferedData { data, _permits: std::mem::take(&mut *permits.lock()) });
    response.map(|body| Body::new(body.map_frame(move |frame| frame.map_data(&wrap_data))))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Opens connections from `address`, and fills each with requests, until one gets no space.
    fn exhaust_host(server: &mut ServerBudget, address: &str) -> Vec<(ConnectionBudget, Permit)> {
        let fill_connection = || {
            let budget = server.admit_connection(address.parse().unwrap())?;
            let permit = budget.reserve_request(MAX_PENDING_BYTES[0])?;
            assert!(budget.reserve_request(1).is_none());
            Some((budget, permit))
        };
        std::iter::from_fn(fill_connection).collect()
    }

    #[test]
    fn a_host_gets_half_of_the_server_and_the_server_is_bounded() {
        let mut server = ServerBudget::new();
        let first = exhaust_host(&mut server, "2001:db8::1");
        assert_eq!(first.len(), 8);
        assert_eq!(exhaust_host(&mut server, "2001:db8::2").len(), 0);
        let second = exhaust_host(&mut server, "192.0.2.1");
        assert_eq!(second.len(), 8);
        assert_eq!(exhaust_host(&mut server, "192.0.2.2").len(), 0);
        drop(first);
        assert_eq!(exhaust_host(&mut server, "192.0.2.2").len(), 8);
    }

    #[test]
    fn a_host_has_a_bounded_number_of_connections() {
        let (mut server, address) = (ServerBudget::new(), "192.0.2.1".parse().unwrap());
        let mut connections: Vec<_> = std::iter::from_fn(|| server.admit_connection(address)).collect();
        assert_eq!(connections.len(), MAX_HOST_CONNECTIONS);
        connections.pop();
        assert!(server.admit_connection(address).is_some());
    }
}
