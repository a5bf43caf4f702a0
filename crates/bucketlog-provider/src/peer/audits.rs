//! Carries peer audits over the link, which is open anyway. A connection per peer for them cost more than the audits.

use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_proof::audit::MAX_SAMPLE_COUNT;
use bucketlog_proof::{Digest, ProviderId, encode};
use foldhash::HashMap;
use parking_lot::Mutex;
use tokio::sync::{Semaphore, oneshot};

use super::Peer;
use crate::audit::{self, PeerAudit};
use crate::session::Session;

/// The first byte of a frame that holds one [`AuditFrame`]. No protocol message starts with it.
pub(crate) const AUDIT_FRAME_TAG: u8 = u8::MAX;
/// The most requests of one peer that are being answered. Further ones are dropped.
const MAX_OPEN_REQUESTS: usize = 256;
/// Holds a frame with the most samples.
const MAX_FRAME_BYTES: usize = 128 + MAX_SAMPLE_COUNT as usize * size_of::<Digest>();

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) enum AuditFrame {
    Request(PeerAudit),
    /// `hashes` is empty if the request was refused.
    Response {
        nonce: Digest,
        hashes: Vec<Digest>,
    },
}

pub(super) struct PeerAudits {
    /// This provider's requests, by nonce.
    calls: Mutex<HashMap<Digest, oneshot::Sender<Vec<Digest>>>>,
    request_slots: Arc<Semaphore>,
}

impl Default for PeerAudits {
    fn default() -> Self {
        Self { calls: Mutex::default(), request_slots: Arc::new(Semaphore::new(MAX_OPEN_REQUESTS)) }
    }
}

/// Returns the peer's unverified answer to `audit`. The caller applies a timeout.
pub(crate) async fn call_audit(session: &Session, peer_id: &ProviderId, audit: &PeerAudit) -> Option<Vec<Digest>> {
    let (peer, outbox) = (session.peers.get_peer(peer_id)?, session.peers.get_outbox(peer_id)?);
    let (sender, receiver) = oneshot::channel();
    {
        let mut calls = peer.audits.calls.lock();
        calls.retain(|_, sender| !sender.is_closed());
        calls.insert(audit.nonce, sender);
    }
    outbox.send_frame(encode(&(AUDIT_FRAME_TAG, AuditFrame::Request(audit.clone()))));
    receiver.await.ok()
}

/// Handles `bytes`, which follow [`AUDIT_FRAME_TAG`] in a frame from `peer`.
pub(super) fn handle_frame(session: &Arc<Session>, peer: &Peer, bytes: &[u8]) -> io::Result<()> {
    if bytes.len() > MAX_FRAME_BYTES {
        return Err(io::Error::other(format!(
            "an audit has {} bytes, expected at most {MAX_FRAME_BYTES}",
            bytes.len()
        )));
    }
    match borsh::from_slice(bytes)? {
        AuditFrame::Request(request) => {
            let Ok(slot) = peer.audits.request_slots.clone().try_acquire_owned() else { return Ok(()) };
            let (task_session, caller, nonce) = (session.clone(), peer.id, request.nonce);
            session.spawn_task("audit response", async move {
                let result = audit::answer_peer_audit(&task_session, caller, request).await;
                let log_refusal = |refusal: &_| tracing::debug!(peer = %caller, %refusal, "refused an audit");
                let hashes = result.inspect_err(log_refusal).unwrap_or_default();
                if let Some(outbox) = task_session.peers.get_outbox(&caller) {
                    outbox.send_frame(encode(&(AUDIT_FRAME_TAG, AuditFrame::Response { nonce, hashes })));
                }
                drop(slot);
                Ok(())
            });
        }
        AuditFrame::Response { nonce, hashes } => {
            if let Some(sender) = peer.audits.calls.lock().remove(&nonce) {
                sender.send(hashes).ok();
            }
        }
    }
    Ok(())
}
