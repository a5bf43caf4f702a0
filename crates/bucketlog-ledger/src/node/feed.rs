//! Streams a provider's feed.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bucketlog_proof::ProviderId;
use bucketlog_rpc::LedgerError;
use futures::stream::{self, BoxStream, StreamExt, TryStreamExt};
use tokio::time::{Instant, sleep_until, timeout_at};

use super::Node;
use super::callers::Reader;
use super::publisher::RecentFeed;
use crate::state::FeedBatch;

/// The most records that are read at once.
const MAX_BATCH_RECORDS: usize = 2048;
/// The most bytes of records in one message, unless it has only one. A reader waits a fixed time for each message.
const MAX_MESSAGE_BYTES: usize = 16 << 10;
/// The longest that a feed is silent. Providers notice an outage after two intervals.
const KEEPALIVE_INTERVAL: Duration = Duration::from_millis(200);
/// The shortest interval between two messages of a current feed, so that their cost does not grow with the commit rate.
const MESSAGE_INTERVAL: Duration = Duration::from_millis(5);

/// Returns the feed from `from_index` on. It ends with an error as soon as this node is not current.
pub fn stream_feed(
    node: Arc<Node>,
    reader: Reader,
    provider: ProviderId,
    from_index: u64,
) -> BoxStream<'static, Result<FeedBatch, LedgerError>> {
    let read_next = move |(node, reader, from_index, period): (Arc<Node>, Reader, _, Range<Instant>)| async move {
        if Instant::now() < period.start {
            sleep_until(period.start).await;
        }
        let batch = read_batch(&node, &reader, provider, from_index, period.end).await?;
        let (next_index, now) = (batch.next_index, Instant::now());
        let pause = if batch.is_current && !batch.records.is_empty() { MESSAGE_INTERVAL } else { Duration::ZERO };
        Ok::<_, LedgerError>(Some((batch, (node, reader, next_index, now + pause..now + KEEPALIVE_INTERVAL))))
    };
    let batches = stream::try_unfold((node, reader, from_index, Instant::now()..Instant::now()), read_next);
    batches.map_ok(|batch| stream::iter(split_batch(batch)).map(Ok)).try_flatten().boxed()
}

fn split_batch(mut batch: FeedBatch) -> Vec<FeedBatch> {
    let (mut parts, mut byte_count) = (Vec::new(), 0);
    for item in std::mem::take(&mut batch.records) {
        let length = borsh::object_length(&item.record).unwrap_or_default();
        if byte_count > 0 && byte_count + length > MAX_MESSAGE_BYTES {
            let records = std::mem::take(&mut batch.records);
            parts.push(FeedBatch { records, next_index: item.index, is_current: false, is_pruned: batch.is_pruned });
            byte_count = 0;
        }
        byte_count += length;
        batch.records.push(item);
    }
    parts.push(batch);
    parts
}

/// Returns the next records, or an empty batch at `deadline`. A waiting feed does not keep the storage open.
async fn read_batch(
    node: &Node,
    reader: &Reader,
    provider: ProviderId,
    mut from_index: u64,
    deadline: Instant,
) -> Result<FeedBatch, LedgerError> {
    loop {
        let feed = node.get_current_replica()?.publisher.read_recent_feed(&provider, from_index, MAX_BATCH_RECORDS);
        match feed {
            RecentFeed::Records(batch) => return Ok(batch),
            RecentFeed::TooOld(state) => {
                let admission = &node.admission;
                return admission
                    .read_state(reader, state, move |view| view.read_feed(&provider, from_index, MAX_BATCH_RECORDS))
                    .await;
            }
            RecentFeed::Empty(next_index, _) if Instant::now() >= deadline => {
                return Ok(FeedBatch { records: Vec::new(), next_index, is_current: true, is_pruned: false });
            }
            RecentFeed::Empty(next_index, mut receiver) => {
                from_index = next_index;
                // Both a new record and the deadline lead to another read.
                _ = timeout_at(deadline, receiver.changed()).await;
            }
        }
    }
}
