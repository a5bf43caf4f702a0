//! The connections to one registered address.
//!
//! Anyone can register a provider with any address. A client's bytes therefore go only to an IP address and port that
//! have answered the relay's own TLS handshake as a node of this network.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use bucketlog_proof::NetworkId;
use bucketlog_rpc::{Source, check_network_identity};
use futures::future::select_ok;
use parking_lot::Mutex;
use tokio::net::{TcpStream, lookup_host};
use tokio::time::{Instant, timeout};

use crate::Refusal;
use crate::address_policy::AddressPolicy;

/// Shorter than the 5 s after which a client ends its handshake, so that it receives the cause.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(4);
const PROBE_TIMEOUT: Duration = Duration::from_secs(10);
/// How long the result of a probe is used. A failed connection also ends that of a successful one.
const SUCCESS_LIFETIME: Duration = Duration::from_secs(600);
const FAILURE_LIFETIME: Duration = Duration::from_millis(250);
/// The most IP addresses of one name that are probed.
const MAX_PROBE_COUNT: usize = 8;

pub(crate) struct Route {
    address: String,
    /// Locked during a probe, so that concurrent clients share it.
    probe: tokio::sync::Mutex<Option<Probe>>,
    connection_counts: Mutex<HashMap<Source, usize>>,
}

struct Probe {
    result: Result<SocketAddr, Refusal>,
    expiry_time: Instant,
}

/// Counts one connection of a client address until it is dropped.
pub(crate) struct RoutePermit {
    route: Arc<Route>,
    source: Source,
}

impl Route {
    pub fn new(address: String) -> Self {
        Self { address, probe: Default::default(), connection_counts: Mutex::default() }
    }

    pub fn reserve_connection(self: &Arc<Self>, source: Source, max_count: usize) -> Result<RoutePermit, Refusal> {
        let mut counts = self.connection_counts.lock();
        if counts.get(&source).is_some_and(|count| *count >= max_count) {
            return Err(Refusal::NodeConnections(max_count));
        }
        *counts.entry(source).or_default() += 1;
        Ok(RoutePermit { route: self.clone(), source })
    }

    pub async fn connect(&self, policy: &AddressPolicy, network: NetworkId) -> Result<TcpStream, Refusal> {
        let socket_address = {
            let mut probe = self.probe.lock().await;
            match probe.as_ref().filter(|probe| probe.expiry_time > Instant::now()) {
                Some(probe) => probe.result.clone(),
                None => {
                    let result = timeout(PROBE_TIMEOUT, self.probe_node(policy, network)).await;
                    let result = result.unwrap_or_else(|error| Err(report_unreachable(error.into())));
                    let lifetime = if result.is_ok() { SUCCESS_LIFETIME } else { FAILURE_LIFETIME };
                    probe.insert(Probe { result, expiry_time: Instant::now() + lifetime }).result.clone()
                }
            }
        }?;
        let result = open_socket(socket_address).await;
        if result.is_err() {
            self.probe.lock().await.take_if(|probe| probe.result.is_ok());
        }
        result.map_err(report_unreachable)
    }

    /// Resolves the name once, so that the address that is checked is the one that is used.
    async fn probe_node(&self, policy: &AddressPolicy, network: NetworkId) -> Result<SocketAddr, Refusal> {
        let addresses = lookup_host(&self.address).await.map_err(report_unreachable)?;
        let probe_address = |address| {
            Box::pin(
                async move { check_network_identity(network, open_socket(address).await?).await.map(|()| address) },
            )
        };
        let allowed_addresses = addresses.filter(|address| policy.is_allowed(address.ip()));
        let probes = Vec::from_iter(allowed_addresses.take(MAX_PROBE_COUNT).map(probe_address));
        if probes.is_empty() {
            return Err(Refusal::PrivateAddress);
        }
        select_ok(probes).await.map(|(address, _)| address).map_err(report_unreachable)
    }
}

impl Drop for RoutePermit {
    fn drop(&mut self) {
        if let Entry::Occupied(mut count) = self.route.connection_counts.lock().entry(self.source) {
            *count.get_mut() -= 1;
            if *count.get() == 0 {
                count.remove();
            }
        }
    }
}

async fn open_socket(address: SocketAddr) -> io::Result<TcpStream> {
    let socket = timeout(CONNECT_TIMEOUT, TcpStream::connect(address)).await??;
    socket.set_nodelay(true).map(|()| socket)
}

fn report_unreachable(error: io::Error) -> Refusal {
    Refusal::Unreachable(error.to_string())
}

#[cfg(test)]
mod tests {
    use bucketlog_rpc::{Routes, TlsIdentity, bind_listener, serve};
    use futures::FutureExt;

    use super::*;

    const NETWORK: NetworkId = NetworkId([1; 32]);

    #[tokio::test]
    async fn private_address_gets_no_connection_outside_a_test_network() {
        let listener = bind_listener(([127, 0, 0, 1], 0).into()).unwrap();
        for host in ["127.0.0.1", "localhost", "[::ffff:127.0.0.1]"] {
            let route = Route::new(format!("{host}:{}", listener.local_addr().unwrap().port()));
            let result = route.connect(&AddressPolicy::new(Vec::new(), false), NETWORK).await;
            assert_eq!(result.unwrap_err(), Refusal::PrivateAddress, "{host}");
        }
        assert!(listener.accept().now_or_never().is_none());
    }

    #[tokio::test]
    async fn only_a_node_of_the_network_gets_a_connection() {
        let listener = bind_listener(([127, 0, 0, 1], 0).into()).unwrap();
        let address = listener.local_addr().unwrap().to_string();
        tokio::spawn(async move { serve(&listener, &TlsIdentity::generate(NETWORK), Routes::default()).await });
        let policy = AddressPolicy::new(Vec::new(), true);
        Route::new(address.clone()).connect(&policy, NETWORK).await.unwrap();
        let refusal = Route::new(address).connect(&policy, NetworkId([2; 32])).await.unwrap_err();
        assert!(refusal.to_string().contains("not signed for network"), "{refusal}");
    }
}
