//! The relay's listener, and the admission of each client address.

use std::io;
use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bucketlog_proof::{Genesis, NetworkId};
use bucketlog_rpc::{
    Admission, AdmissionConfig, ConnectionBudget, Metrics, Monitor, RecentTasks, Source, accept_stream, bind_listener,
    encode_proxy_header, get_descriptor_limit, serve_monitoring, wait_for_termination,
};
use futures::future::OptionFuture;
use futures::{SinkExt, StreamExt};
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;
use tokio::task::JoinSet;
use tokio::time::timeout;
use tokio_websockets::Message;

use crate::address_policy::AddressPolicy;
use crate::directory::Directory;
use crate::forwarding::{WebSocket, create_websocket, forward_bytes};
use crate::route::RoutePermit;
use crate::upgrade::{RelayRequest, accept_websocket};
use crate::{Refusal, RelayConfig};

const UPGRADE_TIMEOUT: Duration = Duration::from_secs(10);
const CLOSE_TIMEOUT: Duration = Duration::from_secs(2);
/// The estimated CPU time of a node for one connection, with the 100 µs of each of the handshake's messages on top.
const CONNECTION_COST: Duration = Duration::from_micros(200);
const MAX_UPGRADE_COUNT: usize = 4096;

struct Relay {
    config: RelayConfig,
    network: NetworkId,
    policy: AddressPolicy,
    directory: Directory,
    admission: Arc<Admission>,
    forwarded_bytes: AtomicU64,
    refusal_count: AtomicU64,
}

/// Serves the browsers of the network `genesis` until SIGTERM or SIGINT.
pub async fn run_relay(mut config: RelayConfig, genesis: &Genesis) -> io::Result<()> {
    config.trusted_proxies.iter_mut().for_each(|address| *address = address.to_canonical());
    let listener = bind_listener(config.listen_address)?;
    let http_listener = config.http_address.map(bind_listener).transpose()?;
    // A connection takes two descriptors. The others are for unfinished upgrades and closings, probes and the ledger.
    let (connection_count, upgrade_count) = (get_descriptor_limit() / 3, get_descriptor_limit() / 10);
    let upgrade_count = upgrade_count.min(MAX_UPGRADE_COUNT);
    let admission_config = AdmissionConfig {
        max_connections: Some(connection_count),
        source_cpu_percent: config.source_cpu_percent,
        ..AdmissionConfig::default()
    };
    let relay = Arc::new(Relay {
        network: genesis.network_id(),
        policy: AddressPolicy::new(config.allowed_ranges.clone(), genesis.market.is_test_network()),
        directory: Directory::open(genesis, config.genesis_source.clone(), &config.directory)?,
        admission: Admission::new(&admission_config, 1),
        forwarded_bytes: AtomicU64::new(0),
        refusal_count: AtomicU64::new(0),
        config,
    });
    tracing::info!(address = %listener.local_addr()?, "the relay is listening");
    let accept_clients = async {
        let (mut upgrades, mut closings) = (RecentTasks::new(upgrade_count), RecentTasks::new(upgrade_count));
        let mut connections = JoinSet::new();
        loop {
            tokio::select! {
                (socket, peer) = accept_stream(&listener) => {
                    upgrades.spawn_task(relay.clone().upgrade_socket(socket, peer.ip())).await;
                }
                Some(upgraded) = upgrades.join_next() => {
                    connections.extend(upgraded.map(|(websocket, request)| relay.clone().serve_client(websocket, request)));
                }
                Some(result) = connections.join_next() => {
                    if let Ok((websocket, message)) = result {
                        closings.spawn_task(close_websocket(websocket, message)).await;
                    }
                }
                Some(()) = closings.join_next() => {}
            }
        }
    };
    let monitoring = OptionFuture::from(http_listener.map(|listener| serve_monitoring(listener, relay.clone())));
    tokio::select! {
        result = wait_for_termination() => result,
        result = accept_clients => result,
        never = relay.directory.follow_ledger() => match never {},
        Some(never) = monitoring => match never {},
    }
}

impl Relay {
    async fn upgrade_socket(
        self: Arc<Self>,
        socket: TcpStream,
        peer: IpAddr,
    ) -> Option<(Box<WebSocket>, RelayRequest)> {
        let upgrade = timeout(UPGRADE_TIMEOUT, accept_websocket(socket, peer, &self.config.trusted_proxies));
        let result = upgrade.await.unwrap_or_else(|error| Err(error.into()));
        let (socket, request) = result.inspect_err(|error| tracing::debug!(%peer, %error, "an upgrade failed")).ok()?;
        Some((Box::new(create_websocket(socket)), request))
    }

    /// Returns the message with which to close `websocket`.
    async fn serve_client(
        self: Arc<Self>,
        mut websocket: Box<WebSocket>,
        request: RelayRequest,
    ) -> (Box<WebSocket>, Message) {
        let budget = self.admission.create_budget(Source::from_address(request.client_address));
        let serve_connection = async {
            let _permit = budget.reserve_connection().or(Err(Refusal::Overloaded))?;
            // Boxed, so that an open connection does not keep the memory of a probe's future.
            let (node, _route_permit) = Box::pin(self.connect_node(&request, &budget)).await?;
            forward_bytes(&mut websocket, node, &budget, &self.forwarded_bytes).await
        };
        let result = tokio::select! {
            biased;
            result = serve_connection => result,
            () = budget.wait_for_eviction() => Err(Refusal::Overloaded),
        };
        let message = match result {
            Ok(()) => Message::close(None, ""),
            Err(refusal) => {
                tracing::debug!(client = %request.client_address, node = ?request.node_address, %refusal, "refused a client");
                self.refusal_count.fetch_add(1, Ordering::Relaxed);
                refusal.to_close_message()
            }
        };
        (websocket, message)
    }

    async fn connect_node(
        &self,
        request: &RelayRequest,
        budget: &ConnectionBudget,
    ) -> Result<(TcpStream, RoutePermit), Refusal> {
        budget.admit_work(CONNECTION_COST).await.or(Err(Refusal::Overloaded))?;
        let route = self.directory.find_route(&request.node_address).await.ok_or(Refusal::UnknownAddress)?;
        let permit = route.reserve_connection(budget.source(), self.config.max_node_connections)?;
        let mut node = route.connect(&self.policy, self.network).await?;
        let result = node.write_all(&encode_proxy_header(request.client_address)).await;
        result.map(|()| (node, permit)).map_err(|error| Refusal::Unreachable(error.to_string()))
    }
}

/// Waits for the client's close frame, because a socket that is closed with unread bytes discards its unsent ones.
async fn close_websocket(mut websocket: Box<WebSocket>, message: Message) {
    let exchange_frames = async {
        websocket.send(message).await.ok();
        while let Some(Ok(message)) = websocket.next().await
            && !message.is_ping()
        {}
    };
    timeout(CLOSE_TIMEOUT, exchange_frames).await.ok();
}

impl Monitor for Relay {
    fn is_ready(&self) -> bool {
        self.directory.count_providers() > 0
    }

    fn get_wait_reason(&self) -> Option<String> {
        (!self.is_ready()).then(|| "the ledger's list of providers".to_owned())
    }

    fn collect_metrics(&self, metrics: &mut Metrics) {
        let [forwarded_bytes, refusal_count] =
            [&self.forwarded_bytes, &self.refusal_count].map(|counter| counter.load(Ordering::Relaxed));
        metrics.add_counter("relay_forwarded_bytes", "Bytes passed in both directions", forwarded_bytes);
        metrics.add_counter("relay_refusals", "WebSockets that were closed with a reason", refusal_count);
        metrics.add_gauge("relay_providers", "Known addresses of providers", self.directory.count_providers() as u64);
    }

    fn get_admission(&self) -> Option<&Admission> {
        Some(&self.admission)
    }
}
