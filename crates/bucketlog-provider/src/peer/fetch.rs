//! Copies entries from a peer, on a connection that carries no protocol messages.

use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_proof::{BucketId, Entry, HashedRange, PackedRange, ProviderId, VerifyError, decode};
use bucketlog_protocol::Input;
use bucketlog_protocol::api::{FetchRequest, FetchResponse, MAX_RANGE_BYTES};
use bucketlog_rpc::proto::Payload;
use bucketlog_rpc::proto::replication_client::ReplicationClient;
use bucketlog_rpc::{Channel, describe_status, encode_bytes};
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::timeout;

use super::Peer;
use crate::audit;
use crate::node::run_blocking;
use crate::session::Session;

/// A fetch takes one slot for each this many expected bytes.
const SLOT_BYTES: usize = MAX_RANGE_BYTES / 4;
/// The slots for responses from all peers, and from one.
const MAX_SLOTS: usize = 128;
const MAX_SLOTS_PER_PEER: usize = 32;
/// Separate from `FETCH_TIMEOUT`, because with one timeout a long queue would cancel each call just after it began.
const SLOT_TIMEOUT: Duration = Duration::from_millis(1500);
const FETCH_TIMEOUT: Duration = Duration::from_secs(10);
const REPAIR_TIMEOUT: Duration = Duration::from_secs(2);
/// A longer response is hashed on a thread of its own, so that the ranges of one copy use several cores.
const MAX_INLINE_RESPONSE_BYTES: usize = 32 << 10;

/// The payload of a `Fetch` call. The response is a [`FetchResponse`] with a [`PackedRange`].
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) enum FetchCall {
    /// As many of the requested entries as fit a range.
    Range(FetchRequest),
    /// One entry, to repair the caller's copy. The recipient does not try to repair its own.
    Repair(FetchRequest),
}

pub(super) struct FetchSlots(Semaphore);

impl Default for FetchSlots {
    fn default() -> Self {
        Self(Semaphore::new(MAX_SLOTS))
    }
}

pub(super) struct PeerFetches {
    slots: Semaphore,
    /// The bulk connection and the address that it was opened for.
    client: Mutex<Option<(String, ReplicationClient<Channel>)>>,
}

impl Default for PeerFetches {
    fn default() -> Self {
        Self { slots: Semaphore::new(MAX_SLOTS_PER_PEER), client: Mutex::default() }
    }
}

/// Carries out a shard's `Output::Fetch`.
pub(crate) fn start_fetch(session: &Arc<Session>, peer_id: ProviderId, request: FetchRequest, expected_bytes: usize) {
    let slot_count = expected_bytes.div_ceil(SLOT_BYTES).max(1) as u32;
    let task_session = session.clone();
    session.spawn_task("fetch", async move {
        let session = &*task_session;
        let fetch = async {
            let peer = session.peers.get_peer(&peer_id)?;
            let acquire_slots = async {
                let peer_slots = peer.fetches.slots.acquire_many(slot_count).await.ok()?;
                Some((peer_slots, session.peers.fetch_slots.0.acquire_many(slot_count).await.ok()?))
            };
            let (_peer_slots, slots) = timeout(SLOT_TIMEOUT, acquire_slots).await.ok()??;
            Some((timeout(FETCH_TIMEOUT, call_peer(session, &peer, FetchCall::Range(request))).await.ok()??, slots))
        };
        let (response, _slots) = fetch.await.unzip();
        response.iter().for_each(|response| audit::report_refused_fetch(session, request, response));
        let entries = response.iter().flat_map(|response| &response.range).flat_map(|range| &range.entries);
        let byte_count = entries.map(|entry| entry.blob.len() + size_of::<Entry>()).sum();
        let input = Input::Fetched { peer: peer_id, request, response: response.map(Box::new) };
        session.shards.send_inputs(vec![input], byte_count).await;
        Ok(())
    });
}

/// Returns the peer's unverified copy of one entry.
pub(crate) async fn fetch_entry(
    session: &Session,
    peer: &ProviderId,
    bucket: BucketId,
    sequence: u64,
) -> Option<Entry> {
    let peer = session.peers.get_peer(peer)?;
    let call = FetchCall::Repair(FetchRequest { bucket, first_sequence: sequence, max_count: 1 });
    timeout(REPAIR_TIMEOUT, call_peer(session, &peer, call)).await.ok()??.range?.entries.first().cloned()
}

async fn call_peer(session: &Session, peer: &Peer, call: FetchCall) -> Option<FetchResponse<HashedRange>> {
    let (FetchCall::Range(FetchRequest { bucket, .. }) | FetchCall::Repair(FetchRequest { bucket, .. })) = call;
    let result = match get_bulk_client(session, peer).fetch(Payload { data: encode_bytes(&call) }).await {
        Ok(response) => {
            let data = response.into_inner().data;
            let is_short = data.len() <= MAX_INLINE_RESPONSE_BYTES;
            let unpack = move || unpack_response(&data, bucket).map_err(|error| error.to_string());
            if is_short { unpack() } else { run_blocking(unpack).await }
        }
        Err(status) => Err(describe_status(&status)),
    };
    let response = result.inspect_err(|error| tracing::debug!(peer = ?peer.id, error, "a fetch failed")).ok()?;
    session.counters.fetches.add(1);
    Some(response)
}

fn unpack_response(bytes: &[u8], bucket: BucketId) -> Result<FetchResponse<HashedRange>, VerifyError> {
    let FetchResponse::<PackedRange> { checkpoint, range } = decode(bytes)?;
    Ok(FetchResponse { checkpoint, range: range.map(|range| range.unpack(bucket)).transpose()? })
}

fn get_bulk_client(session: &Session, peer: &Peer) -> ReplicationClient<Channel> {
    let mut cached = peer.fetches.client.lock();
    let address = peer.address.borrow().clone();
    cached.take_if(|(cached_address, _)| *cached_address != address);
    cached.get_or_insert_with(|| (address, peer.create_client(session))).1.clone()
}
