//! Reaches the ledger through a peer while no direct connection works.
//!
//! A primary acts on a decision or an activation only once the ledger has told it. So one primary that reaches the ledger
//! could otherwise stall a bucket whose other two do not. TLS still ends at the ledger, so the peer can only drop bytes.

use std::collections::BTreeMap;
use std::net::Shutdown;
use std::os::fd::AsFd;
use std::sync::Arc;
use std::time::Duration;
use std::{fmt, io};

use bucketlog_proof::market::MarketQuery;
use bucketlog_proof::{Genesis, ProviderId};
use bucketlog_protocol::backoff::Backoff;
use bucketlog_rpc::ledger::LedgerDirectory;
use bucketlog_rpc::{Connector, LedgerClient, Stream, SystemConnector, TlsIdentity, open_tunnel};
use futures::future::BoxFuture;
use parking_lot::Mutex;
use rand::seq::IndexedRandom;
use tokio::time::{Instant, sleep, timeout};

use super::LEDGER_TIMEOUT;
use crate::error::SessionError;
use crate::session::Session;

const CHECK_INTERVAL: Duration = Duration::from_millis(500);
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
/// The time that the feed gets on a new route. A direct connection that has fallen silent takes up to 8 s to fail.
const TRIAL_DURATION: Duration = Duration::from_secs(10);
/// The time that a route with a working feed gets for a call. It grows, because a new route cancels the calls of a slow one.
const ANSWER_BACKOFF: Backoff = Backoff::new(TRIAL_DURATION, Duration::from_secs(160));
const SWITCHES_PER_DOUBLING: u32 = 3;

/// Opens all of a provider's connections to the ledger.
pub(crate) struct LedgerRoute {
    identity: TlsIdentity,
    pub directory: Arc<LedgerDirectory>,
    relay: Mutex<Option<Relay>>,
    answer_time: Mutex<Instant>,
}

/// The peer that carries the tunnels. Dropping it closes them.
struct Relay {
    peer: ProviderId,
    address: String,
    /// A duplicate of the latest socket for each ledger node.
    sockets: BTreeMap<u8, std::net::TcpStream>,
}

impl Drop for Relay {
    fn drop(&mut self) {
        self.sockets.values().for_each(|socket| drop(socket.shutdown(Shutdown::Both)));
    }
}

impl LedgerRoute {
    pub fn new(identity: &TlsIdentity, genesis: &Genesis) -> Self {
        Self {
            identity: identity.clone(),
            directory: Arc::new(LedgerDirectory::new(genesis).with_confirmation()),
            relay: Mutex::default(),
            answer_time: Mutex::new(Instant::now()),
        }
    }

    /// Records the answer to a call that needs the leader. A follower that cannot connect to it still serves feeds.
    pub fn record_answer(&self) {
        *self.answer_time.lock() = Instant::now();
    }

    pub fn is_direct(&self) -> bool {
        self.relay.lock().is_none()
    }

    pub fn close_tunnels(&self) {
        *self.relay.lock() = None;
    }

    async fn connect_node(&self, address: &str) -> io::Result<Stream> {
        let membership = self.directory.get_membership();
        let node_index = membership.nodes.iter().find(|node| node.address == address).map(|node| node.index);
        let relay = self.relay.lock().as_ref().map(|relay| (relay.peer, relay.address.clone()));
        let Some((node_index, (peer, peer_address))) = node_index.zip(relay) else {
            return SystemConnector.open_stream(address).await;
        };
        let socket = open_tunnel(&self.identity, &peer_address, peer, node_index).await?;
        let mut relay = self.relay.lock();
        let relay = relay.as_mut().filter(|relay| relay.peer == peer);
        let relay = relay.ok_or_else(|| io::Error::other("the route to the ledger has changed"))?;
        relay.sockets.insert(node_index, socket.get_socket().as_fd().try_clone_to_owned()?.into());
        Ok(socket)
    }
}

impl fmt::Debug for LedgerRoute {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("LedgerRoute").field("is_direct", &self.is_direct()).finish_non_exhaustive()
    }
}

impl Connector for LedgerRoute {
    fn open_stream<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Stream>> {
        Box::pin(self.connect_node(address))
    }
}

/// Tries one peer after another while the feed is silent or calls fail, and returns to direct connections once they work.
pub(crate) async fn maintain_route(session: Arc<Session>) -> Result<(), SessionError> {
    session.spawn_task("ledger membership", super::membership::track_membership(session.clone()));
    let route = &session.node.ledger_route;
    let mut next_search_time = Instant::now() + LEDGER_TIMEOUT;
    let (mut switch_time, mut switch_count) = (Instant::now(), 0);
    loop {
        sleep(CHECK_INTERVAL).await;
        let answer_time = *route.answer_time.lock();
        if answer_time > switch_time {
            switch_count = 0;
        }
        let are_calls_failing =
            answer_time.max(switch_time).elapsed() >= ANSWER_BACKOFF.get_delay(switch_count / SWITCHES_PER_DOUBLING);
        let needs_relay = (!session.feed.is_connected() || are_calls_failing) && Instant::now() >= next_search_time;
        let relay = if needs_relay { probe_random_peer(&session).await } else { None };
        if relay.is_none() && route.is_direct() {
            continue;
        }
        // This follows the peer's probe, so a ledger that has just returned causes no detour.
        if probe_direct_route(&session).await {
            route.close_tunnels();
            tracing::info!("the ledger is reachable directly");
        } else if let Some(relay) = relay {
            tracing::warn!(peer = %relay.peer, "the ledger is unreachable, so its connections go through a peer");
            *route.relay.lock() = Some(relay);
            next_search_time = Instant::now() + TRIAL_DURATION;
            (switch_time, switch_count) = (Instant::now(), switch_count + 1);
        }
    }
}

/// Returns a random peer other than the current relay, if it opens a tunnel to a random ledger node.
async fn probe_random_peer(session: &Session) -> Option<Relay> {
    let current = session.node.ledger_route.relay.lock().as_ref().map(|relay| (relay.peer, relay.address.clone()));
    let mut peers = session.peers.list_connected();
    peers.retain(|peer| Some(peer) != current.as_ref());
    let (peer, address) = peers.choose(&mut rand::rng())?.clone();
    let node_index = session.node.ledger.get_membership().nodes.choose(&mut rand::rng())?.index;
    timeout(PROBE_TIMEOUT, open_tunnel(&session.node.tls, &address, peer, node_index)).await.ok()?.ok()?;
    Some(Relay { peer, address, sockets: BTreeMap::new() })
}

async fn probe_direct_route(session: &Session) -> bool {
    let directory = LedgerDirectory::new(&session.node.genesis);
    directory.adopt_membership((*session.node.ledger.get_membership()).clone());
    let ledger = LedgerClient::with_directory(Arc::new(SystemConnector), &session.node.tls, directory.into())
        .with_timeout(PROBE_TIMEOUT);
    ledger.query_market(&MarketQuery::Time).await.is_ok()
}
