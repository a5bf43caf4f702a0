//! A link: one bidirectional stream between two providers, which starts with a rollback check in each direction.
//!
//! Either side dials while it has no link, so a restarted provider never waits for its peers' retry timers.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_proof::{DirectVerifier, SignatureVerifier, SignedBatch, decode};
use bucketlog_protocol::{Input, Message};
use bucketlog_rpc::proto::Payload;
use bucketlog_rpc::{describe_status, encode_bytes};
use futures::stream::{self, Stream, StreamExt};
use tokio::time::{Instant, sleep, timeout};
use tonic::{Status, Streaming};

use super::outbox::MAX_FRAME_MESSAGES;
use super::{Outbox, Peer};
use crate::error::SessionError;
use crate::session::{Session, StartupCheck};

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(8);
const MIN_REDIAL_DELAY: Duration = Duration::from_millis(50);
const MAX_REDIAL_DELAY: Duration = Duration::from_secs(1);

pub(super) struct Link {
    pub outbox: Arc<Outbox>,
    peer_boot_id: u32,
    /// True if the provider with the lower ID dialed. Of two links that were dialed at once, both sides keep this one.
    is_preferred: bool,
}

/// The first frame in each direction.
#[derive(BorshSerialize, BorshDeserialize)]
enum Hello {
    V1 {
        boot_id: u32,
        /// The latest batch that the recipient has sent to the sender.
        last_batch: Option<SignedBatch>,
    },
}

/// Dials `peer` whenever no link is up.
pub(super) async fn maintain_link(
    session: Arc<Session>,
    peer: Arc<Peer>,
    mut startup_check: Option<StartupCheck>,
) -> Result<(), SessionError> {
    let (mut link, mut address) = (peer.link.subscribe(), peer.address.subscribe());
    let mut redial_delay = MIN_REDIAL_DELAY;
    loop {
        let start_time = Instant::now();
        address.mark_unchanged();
        if peer.link.borrow().is_none() {
            let result = timeout(HANDSHAKE_TIMEOUT, dial_link(&session, &peer)).await;
            if let Err(status) = result.unwrap_or_else(|_| Err(Status::deadline_exceeded("the handshake timed out"))) {
                tracing::debug!(peer = ?peer.id, error = describe_status(&status), "cannot open a link");
            }
        }
        drop(startup_check.take());
        let was_connected = peer.link.borrow().is_some();
        link.wait_for(|link| link.is_none()).await.ok();
        if was_connected && start_time.elapsed() > MAX_REDIAL_DELAY {
            redial_delay = MIN_REDIAL_DELAY;
        }
        tokio::select! {
            () = sleep(redial_delay) => {}
            _ = address.changed() => {}
        }
        redial_delay = (2 * redial_delay).min(MAX_REDIAL_DELAY);
    }
}

/// Completes the handshake of a link that `peer` dialed, and returns the frames to send on it.
pub(super) async fn accept_link(
    session: &Arc<Session>,
    peer: &Arc<Peer>,
    incoming: Streaming<Payload>,
) -> Result<impl Stream<Item = Payload> + use<>, Status> {
    let outbox = Arc::new(Outbox::default());
    let handshake = start_link(session, peer, incoming, outbox.clone(), peer.id < session.id());
    timeout(HANDSHAKE_TIMEOUT, handshake).await.map_err(|_| Status::deadline_exceeded("no handshake arrived"))??;
    Ok(build_outgoing(session, peer, outbox))
}

async fn dial_link(session: &Arc<Session>, peer: &Arc<Peer>) -> Result<(), Status> {
    let outbox = Arc::new(Outbox::default());
    let outbox_guard = OutboxGuard(Some(outbox.clone()));
    let incoming = peer.create_client(session).link(build_outgoing(session, peer, outbox.clone())).await?.into_inner();
    start_link(session, peer, incoming, outbox, session.id() < peer.id).await?;
    outbox_guard.disarm();
    Ok(())
}

fn build_outgoing(session: &Session, peer: &Peer, outbox: Arc<Outbox>) -> impl Stream<Item = Payload> + use<> {
    let hello = Hello::V1 { boot_id: session.identity.boot_id, last_batch: peer.last_batch.lock().get_batch() };
    stream::iter([Payload { data: encode_bytes(&hello) }]).chain(outbox.stream_frames())
}

/// Checks the peer's `Hello`, makes the link the current one, and starts receiving on it.
async fn start_link(
    session: &Arc<Session>,
    peer: &Arc<Peer>,
    mut incoming: Streaming<Payload>,
    outbox: Arc<Outbox>,
    is_preferred: bool,
) -> Result<(), Status> {
    let frame = incoming.message().await?.ok_or_else(|| Status::aborted("the link ended before its handshake"))?;
    let Hello::V1 { boot_id, last_batch } =
        decode(&frame.data).map_err(|error| Status::invalid_argument(error.to_string()))?;
    if let Some(batch) = last_batch
        && let Err(error) = session.check_position(&batch.position, &format!("provider {}", peer.id))
        && DirectVerifier.verify_signature(&batch.to_signed_digest(&session.identity.network, session.id())).is_ok()
    {
        session.report_error(error);
        return Err(Status::unavailable("the provider lost disk state and is restarting"));
    }
    peer.is_witness.store(true, Ordering::Release);
    let is_installed = peer.link.send_if_modified(|current| {
        match current {
            Some(link) if link.peer_boot_id == boot_id && link.is_preferred && !is_preferred => return false,
            Some(link) => link.outbox.close(),
            None => session.shards.broadcast_input(Input::PeerLink { peer: peer.id, is_connected: true }),
        }
        *current = Some(Link { outbox: outbox.clone(), peer_boot_id: boot_id, is_preferred });
        true
    });
    if !is_installed {
        return Err(Status::already_exists("the providers already have a link"));
    }
    session.spawn_task("link", run_link(session.clone(), peer.clone(), incoming, outbox));
    Ok(())
}

/// Receives until the link fails or is replaced.
async fn run_link(
    session: Arc<Session>,
    peer: Arc<Peer>,
    incoming: Streaming<Payload>,
    outbox: Arc<Outbox>,
) -> Result<(), SessionError> {
    let _outbox_guard = OutboxGuard(Some(outbox.clone()));
    let is_current = |link: &Option<Link>| link.as_ref().is_some_and(|link| Arc::ptr_eq(&link.outbox, &outbox));
    let mut link = peer.link.subscribe();
    let result = tokio::select! {
        biased;
        result = receive_frames(&session, &peer, incoming) => result,
        _ = link.wait_for(|link| !is_current(link)) => return Ok(()),
    };
    peer.link.send_if_modified(|current| {
        let is_removed = current.take_if(|link| Arc::ptr_eq(&link.outbox, &outbox)).is_some();
        if is_removed {
            tracing::debug!(peer = ?peer.id, error = result.as_ref().err().map(describe_status), "the link is down");
            session.shards.broadcast_input(Input::PeerLink { peer: peer.id, is_connected: false });
        }
        is_removed
    });
    Ok(())
}

async fn receive_frames(session: &Session, peer: &Peer, mut incoming: Streaming<Payload>) -> Result<(), Status> {
    while let Some(Payload { data }) = incoming.message().await? {
        let (inputs, byte_count) = (decode_frame(peer, &data)?, data.len());
        drop(data);
        session.counters.received_frames.add(1);
        session.counters.received_bytes.add(byte_count);
        session.shards.send_inputs(inputs, byte_count).await;
    }
    Ok(())
}

fn decode_frame(peer: &Peer, mut frame: &[u8]) -> Result<Vec<Input>, Status> {
    let mut inputs = Vec::new();
    let mut last_batch = peer.last_batch.lock();
    while !frame.is_empty() {
        if inputs.len() == MAX_FRAME_MESSAGES {
            return Err(Status::invalid_argument(format!("a frame has more than {MAX_FRAME_MESSAGES} messages")));
        }
        let message = Message::deserialize(&mut frame)
            .map_err(|error| Status::invalid_argument(format!("malformed message: {error}")))?;
        last_batch.observe_message(&peer.id, &message);
        inputs.push(Input::Message { sender: peer.id, message });
    }
    Ok(inputs)
}

/// Ends the outgoing half of a link when its owner returns or is cancelled.
struct OutboxGuard(Option<Arc<Outbox>>);

impl OutboxGuard {
    fn disarm(mut self) {
        self.0 = None;
    }
}

impl Drop for OutboxGuard {
    fn drop(&mut self) {
        if let Some(outbox) = &self.0 {
            outbox.close();
        }
    }
}
