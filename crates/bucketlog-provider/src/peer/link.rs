//! A link: one connection between two providers, which starts with a rollback check in each direction.
//!
//! Either side dials while it has no link, so a restarted provider never waits for its peers' retry timers.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bucketlog_proof::encode;
use bucketlog_protocol::Input;
use bucketlog_protocol::backoff::Backoff;
use bucketlog_rpc::{DescriptorPermit, LinkStream};
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::CancellationToken;

use super::connection::LinkConnection;
use super::witness::Hello;
use super::{Outbox, Peer};
use crate::error::SessionError;
use crate::session::{Session, StartupCheck};

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(8);
/// The limit per peer. The listener's limits do not count a link.
pub(super) const MAX_INBOUND_HANDSHAKES: usize = 4;
const REDIAL_BACKOFF: Backoff = Backoff::new(Duration::from_millis(50), MAX_REDIAL_DELAY);
const MAX_REDIAL_DELAY: Duration = Duration::from_secs(1);
/// A refused link is reported after this long, like a stuck bucket.
const REFUSAL_REPORT_DELAY: Duration = Duration::from_secs(10);
const MAX_LISTED_PEERS: usize = 10;

pub(super) struct Link {
    pub outbox: Arc<Outbox>,
    peer_boot_id: u32,
    /// True if the provider with the lower ID dialed. Of two links that were dialed at once, both sides keep this one.
    is_preferred: bool,
    /// For the link, and for the connection on which the peer fetches.
    _descriptors: DescriptorPermit,
}

/// Dials `peer` whenever no link is up, until `cancellation`. A peer that still needs the link then dials again.
pub(super) async fn maintain_link(
    session: Arc<Session>,
    peer: Arc<Peer>,
    cancellation: CancellationToken,
    startup_check: Option<StartupCheck>,
) -> Result<(), SessionError> {
    cancellation.run_until_cancelled(dial_repeatedly(&session, &peer, startup_check)).await;
    if let Some(link) = &*peer.link.borrow() {
        link.outbox.close();
    }
    Ok(())
}

async fn dial_repeatedly(session: &Arc<Session>, peer: &Arc<Peer>, mut startup_check: Option<StartupCheck>) {
    let (mut link, mut address) = (peer.link.subscribe(), peer.address.subscribe());
    let mut backoff = REDIAL_BACKOFF;
    loop {
        let start_time = Instant::now();
        address.mark_unchanged();
        if peer.link.borrow().is_none() {
            let address = address.borrow().clone();
            let stream = LinkStream::connect(&session.node.tls, &address, peer.id);
            open_link(session, peer, stream, session.id() < peer.id).await;
        }
        drop(startup_check.take());
        let was_connected = peer.link.borrow().is_some();
        link.wait_for(|link| link.is_none()).await.ok();
        if was_connected && start_time.elapsed() > MAX_REDIAL_DELAY {
            backoff = REDIAL_BACKOFF;
        }
        tokio::select! {
            () = sleep(backoff.take_delay()) => {}
            _ = address.changed() => {}
        }
    }
}

/// Completes the handshake of a link that another provider dialed. A caller that is not registered is dropped.
pub(crate) fn accept_link(session: Arc<Session>, stream: LinkStream) {
    let Some(peer) = session.peers.get_peer(&stream.peer) else { return };
    let Ok(slot) = peer.handshake_slots.clone().try_acquire_owned() else { return };
    session.clone().spawn_task("link handshake", async move {
        let is_preferred = peer.id < session.id();
        open_link(&session, &peer, async { Ok(stream) }, is_preferred).await;
        drop(slot);
        Ok(())
    });
}

async fn open_link(
    session: &Arc<Session>,
    peer: &Arc<Peer>,
    stream: impl Future<Output = io::Result<LinkStream>>,
    is_preferred: bool,
) {
    let handshake = async { timeout(HANDSHAKE_TIMEOUT, start_link(session, peer, stream.await?, is_preferred)).await? };
    if let Err(error) = handshake.await {
        tracing::debug!(peer = ?peer.id, %error, "cannot open a link");
    }
}

/// Names the peers that share a bucket with this provider, and cannot link to it until the ledger confirms its disk.
///
/// The peer reports nothing, because any registered provider could claim to be unconfirmed.
pub(crate) fn describe_refused_links(session: &Session) -> Option<String> {
    if session.ledger_confirmation.is_confirmed() {
        return None;
    }
    let (plan, peers) = (session.peers.link_plan.lock(), session.peers.peers.read());
    let is_refused = |peer: &&Arc<Peer>| {
        let is_lasting = peer.first_refusal_time.lock().is_some_and(|time| time.elapsed() >= REFUSAL_REPORT_DELAY);
        is_lasting && peer.link.borrow().is_none() && plan.is_partner(&peer.id)
    };
    let ids: Vec<_> = peers.values().filter(is_refused).map(|peer| peer.id).collect();
    let heading = format!("{} peers accept no link until the ledger confirms this provider's disk", ids.len());
    let add_line = |text, id| format!("{text}\nno link: {id}");
    (!ids.is_empty()).then(|| ids.iter().take(MAX_LISTED_PEERS).fold(heading, add_line))
}

/// Exchanges `Hello`s, makes the link the current one, and passes it to a worker.
async fn start_link(
    session: &Arc<Session>,
    peer: &Arc<Peer>,
    mut stream: LinkStream,
    is_preferred: bool,
) -> io::Result<()> {
    let own_hello = Hello::new(session, peer);
    stream.write_greeting(&encode(&own_hello)).await?;
    let hello = Hello::read_greeting(&mut stream).await?;
    if let Some(position) = hello.verify_signed_position(&session.node)
        && let Err(error) = session.check_position(&position, &format!("provider {}", peer.id))
    {
        session.report_error(error);
        return Err(io::Error::other("this provider lost disk state and is restarting"));
    }
    if !own_hello.witness.permits_link(&hello.witness) {
        peer.first_refusal_time.lock().get_or_insert_with(Instant::now);
        return Err(io::Error::other("the ledger must first confirm the disk of one of the two providers"));
    }
    *peer.first_refusal_time.lock() = None;
    let boot_id = hello.position.boot_id;
    *peer.announced_position.lock() = Some(hello.position);
    peer.has_confirmed_disk.store(true, Ordering::Release);
    let secret = stream.shared_secret;
    let connection = Box::new(LinkConnection::new(session.clone(), peer.clone(), stream)?);
    let mut result = Ok(());
    peer.link.send_if_modified(|current| {
        if let Some(link) = current {
            if link.peer_boot_id == boot_id && link.is_preferred && !is_preferred {
                result = Err(io::Error::other("the providers already have a link"));
                return false;
            }
            link.outbox.close();
        }
        // The previous link may have delivered a signature of the peer's previous run after `own_hello` was built.
        let last_batch = peer.last_batch.lock().get_batch();
        if last_batch != own_hello.last_batch && last_batch.is_some_and(|batch| batch.position.boot_id != boot_id) {
            result = Err(io::Error::other("the handshake has not shown the peer its latest signature"));
            return false;
        }
        if current.is_none() {
            session.shards.broadcast_input(Input::PeerLink { peer: peer.id, is_connected: true });
        }
        session.shards.broadcast_input(Input::LinkSecret { peer: peer.id, secret });
        let _descriptors = session.node.admission.reserve_descriptors(2);
        *current = Some(Link { outbox: connection.outbox.clone(), peer_boot_id: boot_id, is_preferred, _descriptors });
        true
    });
    result.map(|()| session.shards.add_connection(connection))
}
