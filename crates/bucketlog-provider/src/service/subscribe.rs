//! Live subscriptions. A subscriber reads from the store at its own pace, so nothing is queued for it.

use std::collections::hash_map::Entry;

use bucketlog_proof::BucketId;
use bucketlog_protocol::api::Refusal;
use bucketlog_rpc::provider::{ReadRequest, ReadResponse};
use foldhash::HashMap;
use futures::{Stream, stream};
use parking_lot::Mutex;
use tokio::sync::watch;

use super::read::ReadCall;

/// The buckets that have subscribers.
#[derive(Default)]
pub(crate) struct Subscriptions(Mutex<HashMap<BucketId, Topic>>);

#[derive(Default)]
struct Topic {
    commits: watch::Sender<()>,
    subscriber_count: usize,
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

struct Subscriber {
    call: ReadCall,
    /// The next read.
    request: ReadRequest,
    commits: watch::Receiver<()>,
    /// True if the last response reached the end of the log.
    is_current: bool,
}

pub(super) fn stream_responses(
    call: ReadCall,
    request: ReadRequest,
) -> impl Stream<Item = Result<ReadResponse, Refusal>> {
    let commits = call.session.clients.subscriptions.add_subscriber(request.bucket);
    stream::try_unfold(Subscriber { call, request, commits, is_current: false }, |mut subscriber| async move {
        Ok(Some((subscriber.read_next().await?, subscriber)))
    })
}

impl Subscriber {
    /// Authorization is checked at every read, so a revoked reader's subscription ends.
    async fn read_next(&mut self) -> Result<ReadResponse, Refusal> {
        if self.is_current {
            self.commits.changed().await.ok();
        }
        self.commits.mark_unchanged();
        let response = self.call.read_log(self.request.clone()).await?;
        let size = response.checkpoint.as_ref().map_or(0, |signed| signed.checkpoint.size);
        self.request.first_sequence += response.range.as_ref().map_or(0, |range| range.entries.len() as u64);
        self.request.known_sizes = vec![size];
        self.request.is_fresh = false;
        self.is_current = self.request.max_count == 0 || self.request.first_sequence >= size;
        Ok(response)
    }
}

impl Drop for Subscriber {
    fn drop(&mut self) {
        self.call.session.clients.subscriptions.remove_subscriber(self.request.bucket);
    }
}
