//! Routes the shards' outputs back to the requests that wait for them.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bucketlog_proof::{BucketId, CachingVerifier};
use bucketlog_protocol::api::Refusal;
use bucketlog_protocol::{Input, RequestToken};
use bucketlog_rpc::provider::AppendResponse;
use foldhash::HashMap;
use parking_lot::Mutex;
use tokio::sync::{Semaphore, mpsc, oneshot};

use super::overload::AppendLimiter;
use super::subscribe::Subscriptions;
use crate::session::Session;

const CACHED_GRANT_COUNT: usize = 4096;
/// The most unknown buckets that are looked up on the ledger at once. Other requests are refused as `CatchingUp`.
const MAX_BUCKET_LOOKUPS: usize = 16;

/// Unbounded, because a stream's budget bounds the requests that can have replies.
type ResponseSender = mpsc::UnboundedSender<Vec<AppendResponse>>;

pub(crate) struct Clients {
    pub subscriptions: Subscriptions,
    pub(super) grant_verifier: CachingVerifier,
    pub(super) append_limiter: AppendLimiter,
    pub(super) bucket_lookups: Semaphore,
    pub(super) append_streams: Arc<Registry<ResponseSender>>,
    settles: Arc<Registry<oneshot::Sender<Result<(), Refusal>>>>,
}

impl Default for Clients {
    fn default() -> Self {
        Self {
            subscriptions: Subscriptions::default(),
            grant_verifier: CachingVerifier::new(CACHED_GRANT_COUNT),
            append_limiter: AppendLimiter::default(),
            bucket_lookups: Semaphore::new(MAX_BUCKET_LOOKUPS),
            append_streams: Registry::new(),
            settles: Registry::new(),
        }
    }
}

impl Clients {
    /// Discards the responses if the stream has ended.
    pub fn send_responses(&self, stream_id: u64, responses: Vec<AppendResponse>) {
        if let Some(sender) = self.append_streams.values.lock().get(&stream_id) {
            sender.send(responses).ok();
        }
    }

    pub fn handle_relay_output(&self, output: bucketlog_protocol::relay::RelayOutput) {
        tracing::debug!(?output, "no request waits for a relayed read");
    }

    pub fn finish_settle(&self, token: RequestToken, result: Result<(), Refusal>) {
        if let Some(sender) = self.settles.values.lock().remove(&token.request_id) {
            sender.send(result).ok();
        }
    }
}

/// Waits for the shard's answer to an [`Input::Settle`].
pub(crate) async fn settle_bucket(
    session: &Session,
    bucket: BucketId,
    min_round: u64,
    is_fresh: bool,
) -> Result<(), Refusal> {
    let (sender, receiver) = oneshot::channel();
    let registration = session.clients.settles.register_value(sender);
    let token = RequestToken { connection_id: 0, request_id: registration.id };
    session.shards.send_inputs(vec![Input::Settle { token, bucket, min_round, is_fresh }], 0).await;
    receiver.await.unwrap_or(Err(Refusal::CatchingUp))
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
