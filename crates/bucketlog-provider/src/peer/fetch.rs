//! Copies entries from a peer, on a connection that carries no protocol messages.
//!
//! Short ranges of many buckets share one call. `journal/catch-up-limits.md` has the measurements.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_proof::{BucketId, Entry, HashedRange, PackedRange, ProviderId, VerifyError, decode};
use bucketlog_protocol::Input;
use bucketlog_protocol::api::{FetchRequest, FetchResponse, MAX_RANGE_BYTES};
use bucketlog_rpc::proto::Payload;
use bucketlog_rpc::proto::replication_client::ReplicationClient;
use bucketlog_rpc::{Channel, describe_status, encode_bytes};
use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::{Instant, timeout};

use super::Peer;
use crate::audit;
use crate::error::SessionError;
use crate::node::run_blocking;
use crate::session::Session;

/// A fetch takes one slot for each this many expected bytes.
pub(super) const SLOT_BYTES: usize = MAX_RANGE_BYTES / 4;
/// The slots for responses from all peers, and from one.
const MAX_SLOTS: usize = 128;
const MAX_SLOTS_PER_PEER: usize = 32;
/// Separate from `FETCH_TIMEOUT`, because with one timeout a long queue would cancel each call just after it began.
const SLOT_TIMEOUT: Duration = Duration::from_millis(1500);
const FETCH_TIMEOUT: Duration = Duration::from_secs(10);
/// A range that is expected to be longer gets a call of its own.
const MAX_BATCHED_RANGE_BYTES: usize = 64 << 10;
pub(super) const MAX_BATCH_LENGTH: usize = 256;
/// The most batches in flight to one peer.
const MAX_BATCH_CALLS: usize = 2;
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
    /// Like `Range` for each request. The response is a `Vec<Option<Bytes>>` with the encoded responses to a non-empty
    /// prefix of them, and `None` for a refusal.
    Batch(Vec<FetchRequest>),
}

pub(super) struct FetchSlots(Semaphore);

impl Default for FetchSlots {
    fn default() -> Self {
        Self(Semaphore::new(MAX_SLOTS))
    }
}

pub(super) struct PeerFetches {
    slots: Semaphore,
    batch: Mutex<BatchQueue>,
    /// The bulk connection and the address that it was opened for.
    client: Mutex<Option<(String, ReplicationClient<Channel>)>>,
}

#[derive(Default)]
struct BatchQueue {
    /// Each request with its arrival time.
    requests: VecDeque<(FetchRequest, Instant)>,
    task_count: usize,
}

impl BatchQueue {
    /// Returns a task's next batch, or ends the task.
    fn take_batch(&mut self) -> Option<Vec<(FetchRequest, Instant)>> {
        let length = self.requests.len().min(MAX_BATCH_LENGTH);
        self.task_count -= usize::from(length == 0);
        (length > 0).then(|| self.requests.drain(..length).collect())
    }
}

impl Default for PeerFetches {
    fn default() -> Self {
        Self { slots: Semaphore::new(MAX_SLOTS_PER_PEER), batch: Mutex::default(), client: Mutex::default() }
    }
}

/// Carries out a shard's `Output::Fetch`.
pub(crate) fn start_fetch(session: &Arc<Session>, peer_id: ProviderId, request: FetchRequest, expected_bytes: usize) {
    let Some(peer) = session.peers.get_peer(&peer_id) else { return };
    if expected_bytes > MAX_BATCHED_RANGE_BYTES {
        return session.spawn_task("fetch", fetch_range(session.clone(), peer, request, expected_bytes));
    }
    let mut queue = peer.fetches.batch.lock();
    queue.requests.push_back((request, Instant::now()));
    if queue.task_count < MAX_BATCH_CALLS {
        queue.task_count += 1;
        session.spawn_task("batched fetches", fetch_batches(session.clone(), peer.clone()));
    }
}

type Response = Option<FetchResponse<HashedRange>>;

async fn fetch_range(
    session: Arc<Session>,
    peer: Arc<Peer>,
    request: FetchRequest,
    expected_bytes: usize,
) -> Result<(), SessionError> {
    let slots = acquire_slots(&session, &peer, expected_bytes).await;
    let response = if slots.is_some() {
        call_for_range(&session, &peer, FetchCall::Range(request), request.bucket).await
    } else {
        None
    };
    deliver_responses(&session, peer.id, vec![(request, response)]).await;
    Ok(())
}

async fn fetch_batches(session: Arc<Session>, peer: Arc<Peer>) -> Result<(), SessionError> {
    let take_batch = || peer.fetches.batch.lock().take_batch();
    while let Some(mut batch) = take_batch() {
        while !batch.is_empty() {
            // The shard has turned to another source for an old request.
            let expired = batch.extract_if(.., |(_, arrival_time)| arrival_time.elapsed() > FETCH_TIMEOUT);
            let mut results: Vec<_> = expired.map(|(request, _)| (request, None)).collect();
            let slots = acquire_slots(&session, &peer, SLOT_BYTES).await;
            let requests: Vec<_> = batch.iter().map(|(request, _)| *request).collect();
            let responses = if slots.is_some() && !requests.is_empty() {
                call_for_batch(&session, &peer, requests).await
            } else {
                None
            };
            let responses =
                responses.filter(|responses| !responses.is_empty()).unwrap_or_else(|| vec![None; batch.len()]);
            results.extend(batch.drain(..responses.len()).map(|(request, _)| request).zip(responses));
            deliver_responses(&session, peer.id, results).await;
        }
    }
    Ok(())
}

async fn acquire_slots<'a>(
    session: &'a Session,
    peer: &'a Peer,
    byte_count: usize,
) -> Option<[SemaphorePermit<'a>; 2]> {
    let slot_count = byte_count.div_ceil(SLOT_BYTES) as u32;
    let acquire = async {
        let peer_slots = peer.fetches.slots.acquire_many(slot_count).await.ok()?;
        Some([peer_slots, session.peers.fetch_slots.0.acquire_many(slot_count).await.ok()?])
    };
    timeout(SLOT_TIMEOUT, acquire).await.ok()?
}

async fn deliver_responses(session: &Session, peer: ProviderId, results: Vec<(FetchRequest, Response)>) {
    let (mut inputs, mut byte_count) = (Vec::with_capacity(results.len()), 0);
    for (request, response) in results {
        response.iter().for_each(|response| audit::report_refused_fetch(session, request, response));
        let entries = response.iter().flat_map(|response| &response.range).flat_map(|range| &range.entries);
        byte_count += entries.map(|entry| entry.blob.len() + size_of::<Entry>()).sum::<usize>();
        inputs.push(Input::Fetched { peer, request, response: response.map(Box::new) });
    }
    session.shards.send_inputs(inputs, byte_count).await;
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
    timeout(REPAIR_TIMEOUT, call_for_range(session, &peer, call, bucket)).await.ok()??.range?.entries.first().cloned()
}

/// Returns the peer's unverified latest checkpoint.
pub(crate) async fn fetch_checkpoint(
    session: &Session,
    peer: &ProviderId,
    bucket: BucketId,
) -> Option<bucketlog_proof::SignedCheckpoint> {
    let peer = session.peers.get_peer(peer)?;
    let call = FetchCall::Repair(FetchRequest { bucket, first_sequence: u64::MAX, max_count: 0 });
    timeout(REPAIR_TIMEOUT, call_for_range(session, &peer, call, bucket)).await.ok()??.checkpoint
}

async fn call_for_range(session: &Session, peer: &Peer, call: FetchCall, bucket: BucketId) -> Response {
    call_peer(session, peer, call, move |bytes| unpack_response(bytes, bucket)).await
}

async fn call_for_batch(session: &Session, peer: &Peer, requests: Vec<FetchRequest>) -> Option<Vec<Response>> {
    call_peer(session, peer, FetchCall::Batch(requests.clone()), move |bytes| unpack_batch(bytes, &requests)).await
}

fn unpack_batch(bytes: &[u8], requests: &[FetchRequest]) -> Result<Vec<Response>, VerifyError> {
    let length: u32 = decode(bytes.get(..size_of::<u32>()).unwrap_or(bytes))?;
    bucketlog_proof::error::check_limit("response count", length as usize, requests.len())?;
    let responses = decode::<Vec<Option<Bytes>>>(bytes)?.into_iter().zip(requests);
    responses.map(|(bytes, request)| bytes.map(|bytes| unpack_response(&bytes, request.bucket)).transpose()).collect()
}

async fn call_peer<T: Send + 'static>(
    session: &Session,
    peer: &Peer,
    call: FetchCall,
    unpack: impl FnOnce(&[u8]) -> Result<T, VerifyError> + Send + 'static,
) -> Option<T> {
    let mut client = get_bulk_client(session, peer);
    let result = match timeout(FETCH_TIMEOUT, client.fetch(Payload { data: encode_bytes(&call) })).await.ok()? {
        Ok(response) => {
            let data = response.into_inner().data;
            let is_short = data.len() <= MAX_INLINE_RESPONSE_BYTES;
            let unpack = move || unpack(&data).map_err(|error| error.to_string());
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
