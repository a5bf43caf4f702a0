//! Routes the shards' outputs back to the requests that wait for them.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bucketlog_proof::fresh::FreshnessProof;
use bucketlog_proof::{BucketId, ProgressQuery};
use bucketlog_protocol::api::Refusal;
use bucketlog_protocol::relay::{RelayInput, RelayOutput};
use bucketlog_protocol::{Input, RequestToken};
use bucketlog_rpc::provider::AppendResponse;
use foldhash::HashMap;
use parking_lot::Mutex;
use tokio::sync::{Semaphore, mpsc, oneshot};

use super::admission::SharedController;
use super::read_queue::ReadQueue;
use super::relay::LedgerQueries;
use super::subscribe::Subscriptions;
use crate::session::Session;

/// The most buckets that are looked up on the ledger at once. A ledger node runs 8,192 reads for all providers.
const MAX_BUCKET_LOOKUPS: usize = 128;

/// Unbounded, because a stream's budget bounds the requests that can have replies.
pub(super) type ResponseSender = mpsc::UnboundedSender<Vec<AppendResponse>>;
/// The requests that wait for one answer of a shard.
type Waiters<T> = Registry<oneshot::Sender<Result<T, Refusal>>>;

pub(crate) struct Clients {
    pub subscriptions: Subscriptions,
    pub admission: Arc<SharedController>,
    pub(super) small_reads: ReadQueue,
    pub(super) bulk_reads: ReadQueue,
    pub(super) ledger_queries: LedgerQueries,
    pub(super) bucket_lookups: Semaphore,
    pub(super) append_streams: Arc<Registry<ResponseSender>>,
    round_waits: Arc<Waiters<()>>,
    relayed_reads: Arc<Waiters<Box<FreshnessProof>>>,
}

impl Clients {
    pub fn new(thread_count: usize) -> Self {
        Self {
            subscriptions: Subscriptions::default(),
            admission: SharedController::new(thread_count),
            small_reads: ReadQueue::for_small_reads(),
            bulk_reads: ReadQueue::for_bulk_reads(),
            ledger_queries: LedgerQueries::default(),
            bucket_lookups: Semaphore::new(MAX_BUCKET_LOOKUPS),
            append_streams: Registry::new(),
            round_waits: Registry::new(),
            relayed_reads: Registry::new(),
        }
    }

    /// Discards the responses if the stream has ended.
    pub fn send_responses(&self, stream_id: u64, responses: Vec<AppendResponse>) {
        if let Some(sender) = self.append_streams.values.lock().get(&stream_id) {
            sender.send(responses).ok();
        }
    }

    pub fn handle_relay_output(&self, output: RelayOutput) {
        match output {
            RelayOutput::AskLedger { read_id, query } => self.ledger_queries.add_query(read_id, query),
            RelayOutput::Finished { token, result } => self.relayed_reads.send_result(token, result),
        }
    }

    pub fn finish_round_wait(&self, token: RequestToken, result: Result<(), Refusal>) {
        self.round_waits.send_result(token, result);
    }
}

/// Waits for the shard's answer to an [`Input::AwaitRound`].
pub(crate) async fn wait_for_round(
    session: &Session,
    bucket: BucketId,
    min_round: u64,
    is_fresh: bool,
) -> Result<(), Refusal> {
    session
        .clients
        .round_waits
        .call_shard(session, |token| Input::AwaitRound { token, bucket, min_round, is_fresh })
        .await
}

/// Waits for the shard's answer to a [`RelayInput::Start`].
pub(super) async fn relay_read(
    session: &Session,
    query: ProgressQuery,
    min_round: u64,
) -> Result<Box<FreshnessProof>, Refusal> {
    let build_input = |token| Input::Relay(RelayInput::Start { token, query, min_round });
    session.clients.relayed_reads.call_shard(session, build_input).await
}

impl<T> Waiters<T> {
    async fn call_shard(
        self: &Arc<Self>,
        session: &Session,
        build_input: impl FnOnce(RequestToken) -> Input,
    ) -> Result<T, Refusal> {
        let (sender, receiver) = oneshot::channel();
        let registration = self.register_value(sender);
        let inputs = vec![build_input(RequestToken { connection_id: 0, request_id: registration.id })];
        session.shards.send_inputs(inputs, 0).await;
        receiver.await.unwrap_or(Err(Refusal::CatchingUp))
    }

    fn send_result(&self, token: RequestToken, result: Result<T, Refusal>) {
        if let Some(sender) = self.values.lock().remove(&token.request_id) {
            sender.send(result).ok();
        }
    }
}

/// Values under IDs that are never reused.
pub(super) struct Registry<T> {
    next_id: AtomicU64,
    values: Mutex<HashMap<u64, T>>,
}

/// Removes its value when dropped.
pub(super) struct Registration<T> {
    pub id: u64,
    registry: Arc<Registry<T>>,
}

impl<T> Registry<T> {
    fn new() -> Arc<Self> {
        Arc::new(Self { next_id: AtomicU64::new(1), values: Mutex::default() })
    }

    pub fn register_value(self: &Arc<Self>, value: T) -> Registration<T> {
        let id = self.next_id.fetch_add(1, Ordering::Relaxed);
        self.values.lock().insert(id, value);
        Registration { id, registry: self.clone() }
    }
}

impl<T> Drop for Registration<T> {
    fn drop(&mut self) {
        self.registry.values.lock().remove(&self.id);
    }
}
