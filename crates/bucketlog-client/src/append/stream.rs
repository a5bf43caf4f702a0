//! One provider's append stream. Whatever is queued when the stream can send forms one message.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use bucketlog_protocol::api::{AppendReply, Refusal};
use bucketlog_rpc::provider::{APPEND_OVERHEAD_BYTES, AppendRequest, AppendResponse};
use futures::{Stream, TryStreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep_until};

use super::job::Job;
use super::replies::ReplyMessage;
use super::table::fail_provider;
use crate::client::Shared;
use crate::failure::Failure;
use crate::provider::Provider;

/// A message ends with the request that reaches this size, so that the provider starts on it early.
const TARGET_BATCH_BYTES: usize = 512 << 10;
const _: () = assert!(
    TARGET_BATCH_BYTES + bucketlog_proof::limits::MAX_BLOB_BYTES + 4 * APPEND_OVERHEAD_BYTES
        <= bucketlog_rpc::provider::MAX_APPEND_BATCH_BYTES
);

/// A small message delays the next by the provider's append latency over this divisor, so that appends share a packet.
/// A caller that waits for each result is never delayed. See journal/client-send-interval.md.
const SEND_INTERVAL_DIVISOR: u32 = 16;
const MAX_SEND_INTERVAL: Duration = Duration::from_millis(4);
/// The resolution of the runtime's timer. A shorter interval is not applied.
const MIN_SEND_INTERVAL: Duration = Duration::from_millis(1);
/// A message of this size fills its packets, and delays no other.
const LARGE_BATCH_BYTES: usize = 64 << 10;

/// The most bytes of one provider's replies that wait for verification, unless they are one message. It bounds the
/// memory and the share of a verifier task that a provider can take.
const MAX_QUEUED_REPLY_BYTES: usize = 1 << 20;

/// The requests that wait for a provider's stream, and the room for its replies.
pub(crate) struct AppendStream {
    queue: Mutex<QueueState>,
    reply_capacity: Arc<Semaphore>,
}

impl Default for AppendStream {
    fn default() -> Self {
        Self { queue: Mutex::default(), reply_capacity: Arc::new(Semaphore::new(MAX_QUEUED_REPLY_BYTES)) }
    }
}

#[derive(Default)]
struct QueueState {
    /// Bounded by the pending appends: requests of ended ones are removed before the queue grows.
    requests: VecDeque<QueuedRequest>,
    waker: Option<Waker>,
    is_stream_open: bool,
    /// Increases when a stream ends, so that a stream that the transport still polls takes no more requests.
    generation: u64,
}

struct QueuedRequest {
    request_id: u64,
    is_takeover: bool,
    /// Weak, so that a stalled provider's queue keeps no blob that another primary has saved.
    job: Weak<Job>,
}

/// Queues a request, and opens the provider's stream if it has none.
pub(super) fn queue_request(
    shared: &Arc<Shared>,
    provider: &Arc<Provider>,
    request_id: u64,
    is_takeover: bool,
    job: &Arc<Job>,
) {
    let mut state = provider.append_stream.queue.lock();
    if state.requests.len() == state.requests.capacity() {
        state.requests.retain(|request| request.job.strong_count() > 0);
        let live_count = state.requests.len();
        state.requests.reserve(live_count);
    }
    state.requests.push_back(QueuedRequest { request_id, is_takeover, job: Arc::downgrade(job) });
    if !std::mem::replace(&mut state.is_stream_open, true) {
        shared.spawn_task(run_stream(shared.clone(), provider.clone(), state.generation));
    }
    let waker = state.waker.take();
    drop(state);
    waker.into_iter().for_each(Waker::wake);
}

impl AppendStream {
    fn poll_batch(&self, generation: u64, context: &mut Context<'_>) -> Poll<Option<Vec<AppendRequest>>> {
        let mut state = self.queue.lock();
        if state.generation != generation {
            return Poll::Ready(None);
        }
        let (mut batch, mut byte_count) = (Vec::new(), 0);
        while byte_count < TARGET_BATCH_BYTES
            && let Some(QueuedRequest { request_id, is_takeover, job }) = state.requests.pop_front()
        {
            let Some(job) = job.upgrade() else { continue };
            byte_count += job.entry.entry.blob.len() + APPEND_OVERHEAD_BYTES;
            batch.push(AppendRequest { request_id, entry: job.entry.clone(), is_takeover });
        }
        if batch.is_empty() {
            state.waker = Some(context.waker().clone());
            return Poll::Pending;
        }
        Poll::Ready(Some(batch))
    }
}

/// Ends a stream's request side when its task ends, also by cancellation.
struct StreamGuard<'a>(&'a AppendStream);

impl Drop for StreamGuard<'_> {
    fn drop(&mut self) {
        let mut state = self.0.queue.lock();
        let generation = state.generation + 1;
        let previous = std::mem::replace(&mut *state, QueueState { generation, ..QueueState::default() });
        drop(state);
        previous.waker.into_iter().for_each(Waker::wake);
    }
}

async fn run_stream(shared: Arc<Shared>, provider: Arc<Provider>, generation: u64) {
    let guard = StreamGuard(&provider.append_stream);
    let result = receive_replies(&shared, &provider, generation).await;
    let failure = result.err().unwrap_or_else(|| Failure::Unreachable("it closed the append stream".to_owned()));
    provider.report_failure(&shared, &failure);
    drop(guard);
    fail_provider(&shared, &provider, &failure);
}

async fn receive_replies(shared: &Shared, provider: &Arc<Provider>, generation: u64) -> Result<(), Failure> {
    let connections = provider.get_connections(shared).await?;
    let mut messages = connections.append.append(stream_batches(provider.clone(), generation)).await?;
    // One verifier task handles all replies of a provider, which keeps their order and checks its signatures once.
    let senders = &shared.appender.reply_senders;
    let sender = &senders[provider.index % senders.len()];
    while let Some(replies) = messages.try_next().await? {
        let byte_count = replies.iter().map(estimate_reply_bytes).sum::<usize>().clamp(1, MAX_QUEUED_REPLY_BYTES);
        let Ok(permit) = provider.append_stream.reply_capacity.clone().acquire_many_owned(byte_count as u32).await
        else {
            break;
        };
        if sender.send(ReplyMessage { provider: provider.clone(), replies, _permit: permit }).await.is_err() {
            break;
        }
    }
    Ok(())
}

fn stream_batches(provider: Arc<Provider>, generation: u64) -> impl Stream<Item = Vec<AppendRequest>> {
    stream::unfold((provider, None), move |(provider, send_time)| async move {
        if let Some(time) = send_time {
            sleep_until(time).await;
        }
        let batch = poll_fn(|context| provider.append_stream.poll_batch(generation, context)).await?;
        let (now, byte_count) = (Instant::now(), batch.iter().map(|request| request.entry.entry.blob.len()).sum());
        let interval = get_send_interval(provider.get_health().get_recent_append_latency(now), byte_count);
        Some((batch, (provider, interval.map(|interval| now + interval))))
    })
}

/// Returns the least time from a message with `byte_count` blob bytes until the next one.
fn get_send_interval(append_latency: Option<Duration>, byte_count: usize) -> Option<Duration> {
    let interval = (append_latency? / SEND_INTERVAL_DIVISOR).min(MAX_SEND_INTERVAL);
    (interval >= MIN_SEND_INTERVAL && byte_count < LARGE_BATCH_BYTES).then_some(interval)
}

fn estimate_reply_bytes(response: &AppendResponse) -> usize {
    let variable_bytes = match &response.reply {
        AppendReply::Acknowledged(receipt) => {
            size_of_val(&*receipt.inclusion.path) + size_of_val(&*receipt.signature.inclusion.path)
        }
        AppendReply::Saved { checkpoint, proof } => {
            let signature_paths = checkpoint.signatures.iter().map(|signature| size_of_val(&*signature.inclusion.path));
            size_of_val(&*proof.path) + signature_paths.sum::<usize>()
        }
        AppendReply::Refused(Refusal::Invalid(reason)) => reason.len(),
        AppendReply::Refused(_) => 0,
    };
    size_of::<AppendResponse>() + variable_bytes
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_small_message_to_a_slow_provider_delays_the_next() {
        let get_interval_ms = |latency_ms: Option<u64>, byte_count| {
            get_send_interval(latency_ms.map(Duration::from_millis), byte_count).map(|interval| interval.as_millis())
        };
        let intervals_ms = [None, Some(15), Some(32), Some(5000)].map(|latency_ms| get_interval_ms(latency_ms, 4096));
        assert_eq!(intervals_ms, [None, None, Some(2), Some(4)]);
        assert_eq!(get_interval_ms(Some(5000), LARGE_BATCH_BYTES), None);
    }
}
