//! Confirms that the feed has delivered every record that the ledger had committed at a given time.
//!
//! The feed cannot show that by itself: a record may be in transit, and the node that sends it may lag.

use std::sync::Arc;
use std::time::Duration;

use bucketlog_proof::market::{MarketAnswer, MarketQuery};
use bucketlog_protocol::{Input, UnconfirmedRefusal};
use tokio::sync::{Mutex, watch};
use tokio::time::{Instant, sleep_until, timeout};

use super::LEDGER_TIMEOUT;
use crate::session::Session;

/// The least time between two queries. Anybody can cause one, with a key that has no access.
const QUERY_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(super) struct FeedConfirmation {
    /// The start of the latest query, and the size of the ledger's history unless the query has failed.
    latest_query: Mutex<Option<(Instant, Option<u64>)>>,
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
        let history_size = fetch_history_size(session).await?;
        session
            .feed
            .confirmation
            .applied_index
            .subscribe()
            .wait_for(|index| *index >= history_size)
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

/// Returns the result of a query that has started after this call. Concurrent callers share it.
async fn fetch_history_size(session: &Session) -> Option<u64> {
    let call_time = Instant::now();
    let mut latest_query = session.feed.confirmation.latest_query.lock().await;
    match *latest_query {
        Some((start_time, history_size)) if start_time > call_time => return history_size,
        Some((start_time, _)) => sleep_until(start_time + QUERY_INTERVAL).await,
        None => {}
    }
    let (_, history_size) = latest_query.insert((Instant::now(), None));
    let answer = session.node.ledger.query_market(&MarketQuery::MissedRecords(session.id(), Vec::new())).await;
    if let Ok(MarketAnswer::MissedRecords(answer)) = answer {
        *history_size = Some(answer.history_size);
    }
    *history_size
}
