//! Confirms that the feed has delivered every record that the ledger had committed at a given time.
//!
//! The feed cannot show that by itself: a record may be in transit, and the node that sends it may lag.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bucketlog_proof::market::{MarketAnswer, MarketQuery, MissedRecords};
use bucketlog_protocol::{Input, UnconfirmedRefusal};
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

impl FeedConfirmation {
    pub fn record_applied(&self, next_index: u64) {
        self.applied_index.send_replace(next_index);
    }
}

/// Returns true once the records that were committed before this call are applied, or false after [`LEDGER_TIMEOUT`].
pub(crate) async fn confirm_feed(session: &Session) -> bool {
    let confirm = async {
        let required_index = fetch_required_index(session).await?;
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
async fn fetch_required_index(session: &Session) -> Option<u64> {
    let call_time = Instant::now();
    let mut latest = session.feed.confirmation.latest_query.lock().await;
    let scheduled_time = match *latest {
        Some(query) if query.start_time > call_time => return query.required_index,
        Some(query) => call_time.max(query.scheduled_time + QUERY_INTERVAL),
        None => call_time,
    };
    if scheduled_time > call_time + BURST_DURATION {
        sleep_until(scheduled_time - BURST_DURATION).await;
    }
    let query = latest.insert(Query { start_time: Instant::now(), scheduled_time, required_index: None });
    let answer = session.node.ledger.query_market(&MarketQuery::MissedRecords(session.id(), Vec::new())).await;
    let Ok(MarketAnswer::MissedRecords(MissedRecords { history_size, .. })) = answer else { return None };
    let applied_index = *session.feed.confirmation.applied_index.borrow();
    let is_complete = timeout(RANGE_CHECK_TIMEOUT, is_feed_range_empty(session, applied_index..history_size)).await;
    Some(*query.required_index.insert(if is_complete == Ok(true) { applied_index } else { history_size }))
}

/// Returns true if the provider's feed has no record in `indexes`.
///
/// The feed would show that only with its next keepalive, whereas a new stream starts with a message.
async fn is_feed_range_empty(session: &Session, indexes: Range<u64>) -> bool {
    while !indexes.is_empty() {
        let Some(batch) = session.node.ledger.follow(session.id(), indexes.start).next().await else { return false };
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
