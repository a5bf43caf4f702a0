//! What providers tell each other about their disks, so that two peers can confirm a start while the ledger is down.

use std::io;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_proof::{BatchPosition, DirectVerifier, ProviderRecord, SignatureVerifier, SignedBatch, encode};
use bucketlog_protocol::startup::{PeerAnswer, WitnessState};
use bucketlog_rpc::LinkStream;
use futures::future::join_all;
use tokio::time::timeout;

use super::Peer;
use crate::node::Node;
use crate::session::Session;
use crate::worker::get_unix_ms;

/// The first byte of a notice that holds the sender's [`BatchPosition`].
pub(super) const POSITION_FRAME_TAG: u8 = u8::MAX - 1;

/// A link's greeting in each direction. Neither side waits for the other's before it sends its own.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Hello {
    /// The sender's own position.
    pub position: BatchPosition,
    /// The latest batch that the recipient has sent to the sender.
    pub last_batch: Option<SignedBatch>,
    pub witness: WitnessState,
    /// The sender's estimate of ledger time.
    pub ledger_time_ms: u64,
}

impl Hello {
    /// Starts a handshake with `peer`.
    pub(super) fn new(session: &Session, peer: &Peer) -> Self {
        let confirmation = &session.ledger_confirmation;
        let announced_position = *peer.announced_position.lock();
        Self {
            position: session.get_position(),
            last_batch: peer.last_batch.lock().get_batch(),
            witness: WitnessState { is_ledger_confirmed: confirmation.is_confirmed(), announced_position },
            ledger_time_ms: confirmation.time.lock().get_time_ms(),
        }
    }

    pub(super) async fn read_greeting(stream: &mut LinkStream) -> io::Result<Self> {
        borsh::from_slice(&stream.read_greeting().await?)
    }

    /// Returns the position of `last_batch`, if the provider of `node` has signed that batch.
    pub(super) fn verify_signed_position(&self, node: &Node) -> Option<BatchPosition> {
        let batch = self.last_batch?;
        let signed = batch.to_signed_digest(&node.tls.network(), node.key.public_key());
        DirectVerifier.verify_signature(&signed).is_ok().then_some(batch.position)
    }
}

/// Returns the notice of the provider's position, unless that equals `last_position`.
pub(super) fn build_announcement(session: &Session, last_position: &mut Option<BatchPosition>) -> Option<Vec<u8>> {
    let position = session.get_position();
    (last_position.replace(position) != Some(position)).then(|| encode(&(POSITION_FRAME_TAG, position)))
}

/// Reads the [`Hello`] of each of `providers` that answers within `poll_timeout`. It sends none, so no link opens.
pub(crate) async fn poll_peers(node: &Node, providers: &[ProviderRecord], poll_timeout: Duration) -> Vec<PeerAnswer> {
    let peers = providers.iter().filter(|record| record.provider != node.key.public_key());
    let results = join_all(peers.map(|record| timeout(poll_timeout, poll_peer(node, record)))).await;
    results.into_iter().flatten().flatten().collect()
}

async fn poll_peer(node: &Node, record: &ProviderRecord) -> io::Result<PeerAnswer> {
    let mut stream = LinkStream::connect(&node.tls, &record.address, record.provider).await?;
    let hello = Hello::read_greeting(&mut stream).await?;
    let (signed_position, clock_offset_ms) =
        (hello.verify_signed_position(node), get_clock_offset(hello.ledger_time_ms));
    Ok(PeerAnswer { state: hello.witness, signed_position, clock_offset_ms })
}

/// Returns `time_ms` minus the local time.
pub(crate) fn get_clock_offset(time_ms: u64) -> i64 {
    i64::try_from(time_ms).unwrap_or(i64::MAX).saturating_sub_unsigned(get_unix_ms())
}
