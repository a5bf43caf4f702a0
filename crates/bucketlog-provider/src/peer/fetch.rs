//! Copies entries from a peer, on a connection that carries no protocol messages.
//!
//! Short ranges of many buckets share one call. `journal/catch-up-limits.md` has the measurements.

use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_proof::{BucketId, Entry, HashedRange, PackedRange, ProviderId, VerifyError, decode};
use bucketlog_protocol::Input;
use bucketlog_protocol::api::{FetchRequest, FetchResponse};
use bucketlog_protocol::fetch_queue::{
    BULK_FETCH_TIMEOUT_US, Call, FULL_BATCH_BYTES, FetchQueue, PROGRESS_INTERVAL_US,
};
use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout};

use super::{Peer, bulk};
use crate::audit;
use crate::blocking::run_blocking;
use crate::error::SessionError;
use crate::session::Session;

/// The slots for responses from all peers. A call takes one for each `FULL_BATCH_BYTES` that it expects.
const MAX_SLOTS: usize = 128;
const SLOT_TIMEOUT: Duration = Duration::from_millis(1500);
/// A longer call continues without its slots, so that a few slow peers cannot take all of them.
const MAX_SLOT_DURATION: Duration = Duration::from_secs(10);
const REPAIR_TIMEOUT: Duration = Duration::from_secs(2);
/// A longer response is hashed on a thread of its own, so that the ranges of one copy use several cores.
const MAX_INLINE_RESPONSE_BYTES: usize = 32 << 10;

/// The payload of a `Fetch` call. The response is a [`FetchResponse`] with a [`PackedRange`].
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) enum FetchCall {
    /// As many of the requested entries as fit a range.
    Range(FetchRequest),
    /// The same, to repair the caller's copy. The recipient does not try to repair its own.
    Repair(FetchRequest),
    /// Like `Range` for each request. The response is a `Vec<Option<Bytes>>` with the encoded responses to a non-empty
    /// prefix of them, and `None` for a refusal.
    Batch(Vec<FetchRequest>),
    /// Asks the third primary to record that the caller supplies `recipient` without the ledger. The response is empty.
    Witness { recipient: ProviderId, bucket: BucketId },
}

pub(super) struct FetchSlots(Semaphore);

impl Default for FetchSlots {
    fn default() -> Self {
        Self(Semaphore::new(MAX_SLOTS))
    }
}

pub(super) struct PeerFetches {
    queue: Mutex<FetchQueue>,
    /// The origin of the queue's clock.
    start_time: Instant,
    next_report_us: Mutex<u64>,
}

impl Default for PeerFetches {
    fn default() -> Self {
        Self { queue: Mutex::default(), start_time: Instant::now(), next_report_us: Mutex::default() }
    }
}

impl PeerFetches {
    fn get_time_us(&self) -> u64 {
        self.start_time.elapsed().as_micros() as u64
    }
}

/// Carries out a shard's `Output::Fetch`.
pub(crate) fn start_fetch(session: &Arc<Session>, peer_id: ProviderId, request: FetchRequest, missing_bytes: usize) {
    let Some(peer) = session.peers.get_peer(&peer_id) else { return };
    peer.fetches.queue.lock().add_fetch(request, missing_bytes);
    start_calls(session, &peer);
}

pub(crate) fn cancel_fetch(session: &Session, peer_id: &ProviderId, request: &FetchRequest) {
    if let Some(peer) = session.peers.get_peer(peer_id) {
        peer.fetches.queue.lock().cancel_fetch(request);
    }
}

fn start_calls(session: &Arc<Session>, peer: &Arc<Peer>) {
    let mut queue = peer.fetches.queue.lock();
    while let Some(call) = queue.start_call(peer.fetches.get_time_us()) {
        session.spawn_task("fetch", run_call(session.clone(), peer.clone(), call));
    }
}

type Response = Option<FetchResponse<HashedRange>>;

async fn run_call(session: Arc<Session>, peer: Arc<Peer>, call: Call) -> Result<(), SessionError> {
    let slot_count = call.expected_bytes.div_ceil(FULL_BATCH_BYTES) as u32;
    let slots = timeout(SLOT_TIMEOUT, session.peers.fetch_slots.0.acquire_many(slot_count)).await;
    let (has_slots, first) = (slots.is_ok(), call.requests[0]);
    let mut transfer = std::pin::pin!(async {
        let responses = match call.is_batch {
            _ if !has_slots => None,
            true => call_for_batch(&session, &peer, call.requests.clone()).await.filter(|batch| !batch.is_empty()),
            false => Some(vec![call_for_range(&session, &peer, FetchCall::Range(first), first.bucket).await]),
        };
        let responses = responses.unwrap_or_else(|| vec![None; call.requests.len()]);
        peer.fetches.queue.lock().finish_call(&call, responses.len(), peer.fetches.get_time_us());
        start_calls(&session, &peer);
        deliver_responses(&session, peer.id, call.requests.iter().copied().zip(responses).collect()).await;
    });
    if timeout(MAX_SLOT_DURATION, &mut transfer).await.is_err() {
        drop(slots);
        transfer.await;
    }
    Ok(())
}

/// Tells the shards that `peer` is sending, unless they have just been told or wait for nothing.
fn report_progress(session: &Session, peer: &Peer) {
    let (queue, mut next_report_us) = (peer.fetches.queue.lock(), peer.fetches.next_report_us.lock());
    let now_us = peer.fetches.get_time_us();
    if *next_report_us <= now_us && !queue.is_empty() {
        *next_report_us = now_us + PROGRESS_INTERVAL_US;
        let call_ages_us = queue.list_call_ages_us(now_us);
        session.shards.broadcast_input(Input::FetchProgress { peer: peer.id, call_ages_us });
    }
}

async fn deliver_responses(session: &Session, peer: ProviderId, results: Vec<(FetchRequest, Response)>) {
    let (mut inputs, mut byte_count) = (Vec::with_capacity(results.len()), 0);
    for (request, response) in results {
        if let Some(response) = &response {
            audit::report_refused_fetch(session, request, response);
            audit::record_copy(session, request, response);
        }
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
    fetch_entries(session, peer, bucket, sequence..sequence.saturating_add(1)).await?.into_iter().next()
}

/// Returns the peer's unverified copy of the first entries at `sequences`.
pub(crate) async fn fetch_entries(
    session: &Session,
    peer: &ProviderId,
    bucket: BucketId,
    sequences: std::ops::Range<u64>,
) -> Option<Vec<Entry>> {
    let peer = session.peers.get_peer(peer)?;
    let request = FetchRequest { bucket, first_sequence: sequences.start, max_count: sequences.end - sequences.start };
    Some(call_for_range(session, &peer, FetchCall::Repair(request), bucket).await?.range?.entries.clone())
}

impl super::PeerTable {
    /// Returns true if `witness` has recorded that this provider supplies `recipient` with entries of `bucket`.
    pub async fn call_witness(
        &self,
        session: &Session,
        witness: &ProviderId,
        recipient: ProviderId,
        bucket: BucketId,
    ) -> bool {
        let Some(peer) = self.get_peer(witness) else { return false };
        bulk::send_call(session, &peer, &FetchCall::Witness { recipient, bucket }, || ()).await.is_ok()
    }
}

/// Completes when a repair that waits for `peer` should also ask another one.
pub(crate) async fn wait_until_overdue(session: &Session, peer: &ProviderId) {
    if let Some(peer) = session.peers.get_peer(peer) {
        let idle = peer.bulk.wait_until_idle(REPAIR_TIMEOUT, || ());
        timeout(Duration::from_micros(BULK_FETCH_TIMEOUT_US), idle).await.ok();
    }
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
    let result = match bulk::send_call(session, peer, &call, || report_progress(session, peer)).await {
        Ok(data) => {
            report_progress(session, peer);
            let is_short = data.len() <= MAX_INLINE_RESPONSE_BYTES;
            let unpack = move || unpack(&data).map_err(|error| error.to_string());
            if is_short { unpack() } else { run_blocking(unpack).await }
        }
        Err(error) => Err(error),
    };
    let response = result.inspect_err(|error| tracing::debug!(peer = ?peer.id, error, "a fetch failed")).ok()?;
    session.counters.fetches.add(1);
    Some(response)
}

fn unpack_response(bytes: &[u8], bucket: BucketId) -> Result<FetchResponse<HashedRange>, VerifyError> {
    let FetchResponse::<PackedRange> { checkpoint, range } = decode(bytes)?;
    Ok(FetchResponse { checkpoint, range: range.map(|range| range.unpack(bucket)).transpose()? })
}
