//! A link: one connection between two providers, which starts with a rollback check in each direction.
//!
//! Either side dials while it has no link, so a restarted provider never waits for its peers' retry timers.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bucketlog_proof::encode;
use bucketlog_protocol::Input;
use bucketlog_protocol::backoff::Backoff;
use bucketlog_rpc::{FrameReader, LinkStream};
use tokio::time::{Instant, sleep, timeout};

use super::audits::{self, AUDIT_FRAME_TAG};
use super::messages::ReceivedFrame;
use super::witness::{Hello, POSITION_FRAME_TAG, announce_position};
use super::{Outbox, Peer};
use crate::error::SessionError;
use crate::session::{Session, StartupCheck};

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(8);
/// The limit per peer. The listener's limits do not count a link.
pub(super) const MAX_INBOUND_HANDSHAKES: usize = 4;
const KEEPALIVE_INTERVAL: Duration = Duration::from_millis(1500);
/// A link closes after this many intervals without a received byte.
const MAX_SILENT_TICKS: u32 = 5;
const REDIAL_BACKOFF: Backoff = Backoff::new(Duration::from_millis(50), MAX_REDIAL_DELAY);
const MAX_REDIAL_DELAY: Duration = Duration::from_secs(1);

pub(super) struct Link {
    pub outbox: Arc<Outbox>,
    peer_boot_id: u32,
    /// True if the provider with the lower ID dialed. Of two links that were dialed at once, both sides keep this one.
    is_preferred: bool,
}

/// Dials `peer` whenever no link is up.
pub(super) async fn maintain_link(
    session: Arc<Session>,
    peer: Arc<Peer>,
    mut startup_check: Option<StartupCheck>,
) -> Result<(), SessionError> {
    let (mut link, mut address) = (peer.link.subscribe(), peer.address.subscribe());
    let mut backoff = REDIAL_BACKOFF;
    loop {
        let start_time = Instant::now();
        address.mark_unchanged();
        if peer.link.borrow().is_none() {
            let address = address.borrow().clone();
            let stream = LinkStream::connect(&session.node.tls, &address, peer.id);
            open_link(&session, &peer, stream, session.id() < peer.id).await;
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

/// Exchanges `Hello` frames, makes the link the current one, and starts its task.
async fn start_link(
    session: &Arc<Session>,
    peer: &Arc<Peer>,
    mut stream: LinkStream,
    is_preferred: bool,
) -> io::Result<()> {
    let own_hello = Hello::new(session, peer);
    stream.writer.write_frame(&encode(&own_hello)).await?;
    let hello = Hello::read_frame(&mut stream.reader).await?;
    if let Some(position) = hello.verify_signed_position(&session.node)
        && let Err(error) = session.check_position(&position, &format!("provider {}", peer.id))
    {
        session.report_error(error);
        return Err(io::Error::other("this provider lost disk state and is restarting"));
    }
    if !own_hello.witness.permits_link(&hello.witness) {
        return Err(io::Error::other("the ledger must first confirm the disk of one of the two providers"));
    }
    let boot_id = hello.position.boot_id;
    *peer.announced_position.lock() = Some(hello.position);
    peer.has_confirmed_disk.store(true, Ordering::Release);
    let outbox = Arc::new(Outbox::default());
    let is_installed = peer.link.send_if_modified(|current| {
        match current {
            Some(link) if link.peer_boot_id == boot_id && link.is_preferred && !is_preferred => return false,
            Some(link) => link.outbox.close(),
            None => session.shards.broadcast_input(Input::PeerLink { peer: peer.id, is_connected: true }),
        }
        session.shards.broadcast_input(Input::LinkSecret { peer: peer.id, secret: stream.shared_secret });
        *current = Some(Link { outbox: outbox.clone(), peer_boot_id: boot_id, is_preferred });
        true
    });
    if !is_installed {
        return Err(io::Error::other("the providers already have a link"));
    }
    session.spawn_task("link", run_link(session.clone(), peer.clone(), stream, outbox));
    Ok(())
}

/// Sends and receives until the link fails or is replaced.
async fn run_link(
    session: Arc<Session>,
    peer: Arc<Peer>,
    stream: LinkStream,
    outbox: Arc<Outbox>,
) -> Result<(), SessionError> {
    let has_received_bytes = stream.reader.get_activity_flag();
    let result = tokio::select! {
        biased;
        result = outbox.send_frames(stream.writer) => result,
        result = receive_frames(&session, &peer, &outbox, stream.reader) => result,
        error = keep_alive(&session, &outbox, &has_received_bytes) => Err(error),
    };
    outbox.close();
    peer.link.send_if_modified(|current| {
        let is_removed = current.take_if(|link| Arc::ptr_eq(&link.outbox, &outbox)).is_some();
        if is_removed {
            tracing::debug!(peer = ?peer.id, ?result, "the link is down");
            session.shards.broadcast_input(Input::PeerLink { peer: peer.id, is_connected: false });
        }
        is_removed
    });
    Ok(())
}

async fn receive_frames(
    session: &Arc<Session>,
    peer: &Arc<Peer>,
    outbox: &Arc<Outbox>,
    mut reader: FrameReader,
) -> io::Result<()> {
    loop {
        let frame = reader.read_frame().await?;
        if let Some((&AUDIT_FRAME_TAG, bytes)) = frame.split_first() {
            audits::handle_frame(session, peer, bytes)?;
            continue;
        }
        if let Some((&POSITION_FRAME_TAG, bytes)) = frame.split_first() {
            *peer.announced_position.lock() = Some(borsh::from_slice(bytes)?);
            continue;
        }
        let (byte_count, hello_count) = (frame.len(), peer.hello_count.load(Ordering::Relaxed));
        let frame = ReceivedFrame { bytes: frame, peer: peer.clone(), outbox: outbox.clone(), hello_count };
        let parts = frame.split_by_shard(session.node.config.threads)?;
        session.counters.received_frames.add(1);
        session.counters.received_bytes.add(byte_count);
        session.shards.send_messages(parts, byte_count).await;
    }
}

/// Sends a frame in every interval, and returns once the peer has sent no byte for several.
///
/// It also ends a replaced link whose peer does not read, which blocks `send_frames` before that sees the closed outbox.
async fn keep_alive(session: &Session, outbox: &Outbox, has_received_bytes: &AtomicBool) -> io::Error {
    let (mut silent_tick_count, mut last_position) = (0, None);
    while !outbox.is_closed() && silent_tick_count < MAX_SILENT_TICKS {
        let flush_count = outbox.get_flush_count();
        sleep(KEEPALIVE_INTERVAL).await;
        silent_tick_count = if has_received_bytes.swap(false, Ordering::Relaxed) { 0 } else { silent_tick_count + 1 };
        announce_position(session, outbox, &mut last_position);
        if outbox.get_flush_count() == flush_count {
            outbox.send_keepalive();
        }
    }
    io::ErrorKind::TimedOut.into()
}
