//! Live subscriptions. A subscriber reads from the store at its own pace, so nothing is queued for it.

use std::collections::hash_map::Entry;
use std::time::Duration;

use bucketlog_proof::BucketId;
use bucketlog_rpc::provider::{ReadRequest, ReadResponse};
use bucketlog_rpc::{Pacer, wait_unless_zero};
use foldhash::HashMap;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use super::RequestError;
use super::costs::{QUEUE_RETRY_DELAY, READ_COST, get_response_cost};
use super::read::{ReadCall, ReadResult};

/// The share of the threads for one bucket's pushes. Beyond it, each push waits and so carries more entries.
const BUCKET_CPU_SHARE: f64 = 0.1;

/// The buckets that have subscribers.
#[derive(Default)]
pub(crate) struct Subscriptions(Mutex<HashMap<BucketId, Topic>>);

#[derive(Default)]
struct Topic {
    commits: watch::Sender<()>,
    subscriber_count: usize,
    /// For the subscribers without a grant and for those with one, so that strangers cannot delay a bucket's readers.
    pacers: [Pacer; 2],
}

impl Subscriptions {
    pub fn notify_subscribers(&self, bucket: &BucketId) {
        if let Some(topic) = self.0.lock().get(bucket) {
            topic.commits.send_replace(());
        }
    }

    fn add_subscriber(&self, bucket: BucketId) -> watch::Receiver<()> {
        let mut topics = self.0.lock();
        let topic = topics.entry(bucket).or_default();
        topic.subscriber_count += 1;
        topic.commits.subscribe()
    }

    fn remove_subscriber(&self, bucket: BucketId) {
        if let Entry::Occupied(mut topic) = self.0.lock().entry(bucket) {
            topic.get_mut().subscriber_count -= 1;
            if topic.get().subscriber_count == 0 {
                topic.remove();
            }
        }
    }
}

pub(super) struct Subscriber {
    call: ReadCall,
    /// The next read.
    request: ReadRequest,
    max_bytes: usize,
    commits: watch::Receiver<()>,
    state: SubscriberState,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum SubscriberState {
    /// Nothing has been sent, and the grant's signature is unverified.
    New,
    Behind,
    /// The last response reached the end of the log.
    Current,
}

impl Subscriber {
    pub fn new(call: ReadCall, request: ReadRequest, max_bytes: usize) -> Self {
        let commits = call.session.clients.subscriptions.add_subscriber(request.bucket);
        Self { call, request, max_bytes, commits, state: SubscriberState::New }
    }

    /// Checks the grant against the current policy at every read, so a revoked reader's subscription ends.
    pub async fn read_next(&mut self) -> ReadResult<ReadResponse> {
        if self.state == SubscriberState::Current {
            self.commits.changed().await.ok();
        }
        // Boxed, so that an idle subscriber does not hold the memory of a read.
        let (response, permit) = Box::pin(self.read_response()).await?;
        let size = response.checkpoint.as_ref().map_or(0, |signed| signed.checkpoint.size);
        let sequences = self.request.first_sequence..self.request.first_sequence.saturating_add(self.request.max_count);
        self.request.first_sequence += response.range.as_ref().map_or(0, |range| range.count_entries(sequences));
        self.request.known_sizes = vec![size];
        self.request.is_fresh = false;
        let is_current = self.request.max_count == 0 || self.request.first_sequence >= size;
        self.state = if is_current { SubscriberState::Current } else { SubscriberState::Behind };
        Ok((response, permit))
    }

    async fn read_response(&mut self) -> ReadResult<ReadResponse> {
        if self.state == SubscriberState::New {
            self.commits.mark_unchanged();
            return self.call.read_log(self.request.clone(), self.max_bytes).await;
        }
        loop {
            wait_unless_zero(self.charge_bucket(READ_COST).max(self.call.budget.charge_work(READ_COST))).await;
            self.commits.mark_unchanged();
            match self.call.read_log_again(self.request.clone(), self.max_bytes).await {
                // A refusal would only make the device subscribe again.
                Err(RequestError::Overloaded(_)) => sleep(QUEUE_RETRY_DELAY).await,
                result => {
                    return result.inspect(|(_, permit)| _ = self.charge_bucket(get_response_cost(permit.amount())));
                }
            }
        }
    }

    /// Adds `cost` to the bucket's pushes, and returns how long that work must wait.
    fn charge_bucket(&self, cost: Duration) -> Duration {
        let session = &self.call.session;
        let mut topics = session.clients.subscriptions.0.lock();
        let topic = topics.get_mut(&self.request.bucket).expect("the subscriber keeps its topic");
        let (pacer, now) = (&mut topic.pacers[usize::from(self.request.max_count > 0)], Instant::now());
        let delay = pacer.get_delay(now);
        pacer.add_work(cost, BUCKET_CPU_SHARE * session.node.config.threads as f64, now);
        delay
    }
}

impl Drop for Subscriber {
    fn drop(&mut self) {
        self.call.session.clients.subscriptions.remove_subscriber(self.request.bucket);
    }
}
