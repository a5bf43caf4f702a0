//! Confirms that the feed has delivered every record that the ledger had committed at a given time.
//!
//! The feed cannot show that by itself: a record may be in transit, and the node that sends it may lag.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bucketlog_proof::market::{MarketAnswer, MarketQuery, MissedRecords};
use bucketlog_protocol::{Input, UnconfirmedRefusal};
use bucketlog_rpc::ledger::FeedBatch;
use futures::StreamExt;
use tokio::sync::{Mutex, watch};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::LEDGER_TIMEOUT;
use crate::session::Session;

/// The average time between two queries, and the unused time that a burst may take. Anybody can cause a query.
const QUERY_INTERVAL: Duration = Duration::from_millis(20);
const BURST_DURATION: Duration = Duration::from_secs(5);
/// After this time, waiting for the feed's keepalive is as fast as [`is_feed_range_empty`].
const RANGE_CHECK_TIMEOUT: Duration = Duration::from_millis(80);

#[derive(Clone, Copy)]
struct Query {
    start_time: Instant,
    /// The time at which it would have started without a burst.
    scheduled_time: Instant,
    /// `None` if it has failed.
    required_index: Option<u64>,
}

#[derive(Default)]
pub(super) struct FeedConfirmation {
    latest_query: Mutex<Option<Query>>,
    /// The feed's records below this index are applied.
    applied_index: watch::Sender<u64>,
}

/// The requests to the ledger that confirm a feed. Each returns `None` after a failure.
trait LedgerRequests {
    async fn fetch_history_size(&self) -> Option<u64>;

    /// Returns the first message of a new stream of the provider's feed.
    async fn fetch_batch(&self, from_index: u64) -> Option<FeedBatch>;
}

impl LedgerRequests for Session {
    async fn fetch_history_size(&self) -> Option<u64> {
        match self.node.ledger.query_market(&MarketQuery::MissedRecords(self.id(), Vec::new())).await {
            Ok(MarketAnswer::MissedRecords(MissedRecords { history_size, .. })) => Some(history_size),
            _ => None,
        }
    }

    async fn fetch_batch(&self, from_index: u64) -> Option<FeedBatch> {
        self.node.ledger.follow(self.id(), from_index).next().await
    }
}

impl FeedConfirmation {
    pub fn record_applied(&self, next_index: u64) {
        self.applied_index.send_replace(next_index);
    }
}

/// Returns true once the records that were committed before this call are applied, or false after [`LEDGER_TIMEOUT`].
pub(crate) async fn confirm_feed(session: &Session) -> bool {
    let confirm = async {
        let required_index = fetch_required_index(&session.feed.confirmation, session).await?;
        session
            .feed
            .confirmation
            .applied_index
            .subscribe()
            .wait_for(|index| *index >= required_index)
            .await
            .ok()
            .map(drop)
    };
    session.feed.is_connected() && timeout(LEDGER_TIMEOUT, confirm).await == Ok(Some(()))
}

/// Carries out a shard's `Output::ConfirmFeed`.
pub(crate) fn confirm_refusal(session: &Arc<Session>, refusal: Box<UnconfirmedRefusal>) {
    let task_session = session.clone();
    session.spawn_task("feed confirmation", async move {
        let is_confirmed = confirm_feed(&task_session).await;
        task_session.shards.send_inputs(vec![Input::FeedConfirmed { refusal, is_confirmed }], 0).await;
        Ok(())
    });
}

/// Returns the index that the feed must reach, by a query that has started after this call. Concurrent callers share it.
async fn fetch_required_index(confirmation: &FeedConfirmation, ledger: &impl LedgerRequests) -> Option<u64> {
    let call_time = Instant::now();
    let mut latest = confirmation.latest_query.lock().await;
    let scheduled_time = match *latest {
        Some(query) if query.start_time > call_time => return query.required_index,
        Some(query) => call_time.max(query.scheduled_time + QUERY_INTERVAL),
        None => call_time,
    };
    if scheduled_time > call_time + BURST_DURATION {
        sleep_until(scheduled_time - BURST_DURATION).await;
    }
    let query = latest.insert(Query { start_time: Instant::now(), scheduled_time, required_index: None });
    let history_size = ledger.fetch_history_size().await?;
    let applied_index = *confirmation.applied_index.borrow();
    let is_complete = timeout(RANGE_CHECK_TIMEOUT, is_feed_range_empty(ledger, applied_index..history_size)).await;
    Some(*query.required_index.insert(if is_complete == Ok(true) { applied_index } else { history_size }))
}

/// Returns true if the provider's feed has no record in `indexes`.
///
/// The feed would show that only with its next keepalive, whereas a new stream starts with a message.
async fn is_feed_range_empty(ledger: &impl LedgerRequests, indexes: Range<u64>) -> bool {
    while !indexes.is_empty() {
        let Some(batch) = ledger.fetch_batch(indexes.start).await else { return false };
        if batch.is_pruned || batch.records.first().is_some_and(|record| record.index < indexes.end) {
            return false;
        } else if batch.next_index >= indexes.end {
            break;
        }
        // That node lags behind the leader.
        sleep(RANGE_CHECK_TIMEOUT / 4).await;
    }
    true
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use futures::FutureExt;
    use tokio::task::unconstrained;

    use super::*;

    const APPLIED_INDEX: u64 = 10;
    const HISTORY_SIZE: u64 = 20;

    /// A ledger whose records from [`APPLIED_INDEX`] on are for other providers, and that sends no keepalive.
    #[derive(Default)]
    struct MockLedger {
        is_pruned: bool,
        query_count: Cell<usize>,
        stream_count: Cell<usize>,
    }

    impl LedgerRequests for MockLedger {
        async fn fetch_history_size(&self) -> Option<u64> {
            self.query_count.update(|count| count + 1);
            Some(HISTORY_SIZE)
        }

        async fn fetch_batch(&self, _: u64) -> Option<FeedBatch> {
            self.stream_count.update(|count| count + 1);
            Some(FeedBatch { next_index: HISTORY_SIZE, is_pruned: self.is_pruned, ..FeedBatch::default() })
        }
    }

    fn create_confirmation() -> FeedConfirmation {
        let confirmation = FeedConfirmation::default();
        confirmation.record_applied(APPLIED_INDEX);
        confirmation
    }

    /// A `sync` causes about 12 refusals for each of 8 unshared folders, one after another.
    #[tokio::test(start_paused = true)]
    async fn consecutive_refusals_take_two_requests_each_and_wait_for_no_keepalive_or_timer() {
        let (confirmation, ledger) = (create_confirmation(), MockLedger::default());
        for count in 1..=8 * 12 {
            assert_eq!(
                unconstrained(fetch_required_index(&confirmation, &ledger)).now_or_never(),
                Some(Some(APPLIED_INDEX))
            );
            assert_eq!([ledger.query_count.get(), ledger.stream_count.get()], [count; 2]);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn queries_wait_after_their_burst() {
        let (confirmation, ledger) = (create_confirmation(), MockLedger::default());
        for _ in 0..1000 {
            unconstrained(fetch_required_index(&confirmation, &ledger)).now_or_never();
        }
        assert_eq!(ledger.query_count.get(), 1 + 250);
    }

    #[tokio::test(start_paused = true)]
    async fn feed_must_reach_the_history_size_if_a_stream_cannot_show_an_empty_range() {
        let ledger = MockLedger { is_pruned: true, ..MockLedger::default() };
        assert_eq!(fetch_required_index(&create_confirmation(), &ledger).await, Some(HISTORY_SIZE));
    }
}
