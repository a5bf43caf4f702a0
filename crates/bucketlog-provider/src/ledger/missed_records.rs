//! Brings the buckets up to date after the provider has read a pruned part of its feed.
//!
//! That part lacks the records that ended migrations and released copies. The ledger derives their equivalents for each
//! bucket on this disk. See journal/ledger-growth.md.

use std::sync::Arc;

use bucketlog_proof::BucketId;
use bucketlog_proof::market::{MAX_SUMMARIES_PER_QUERY, MarketAnswer, MarketQuery, MissedRecords};
use bucketlog_protocol::Input;
use bucketlog_rpc::ledger::FeedBatch;

use super::LEDGER_TIMEOUT;
use crate::blocking::run_blocking;
use crate::error::SessionError;
use crate::session::Session;

/// Exists from before the feed cursor passes a pruned part until every bucket has been examined.
const PENDING_KEY: &str = "2/missed-records";

/// A pass over all buckets, with one page for each batch of a current feed.
pub(super) enum MissedRecordScan {
    Idle,
    /// The next page follows this bucket.
    Listing(Option<BucketId>),
    /// The answer for the page that ends with this bucket waits for the feed.
    Waiting(BucketId, MissedRecords),
}

impl MissedRecordScan {
    pub fn load(session: &Session) -> Self {
        session.store.get_metadata(PENDING_KEY).map_or(Self::Idle, |_| Self::Listing(None))
    }

    /// Starts the pass again if `batch`, which the caller is about to apply, is pruned.
    pub fn observe_batch(&mut self, session: &Session, batch: &FeedBatch) -> Result<(), SessionError> {
        if batch.is_pruned && matches!(std::mem::replace(self, Self::Listing(None)), Self::Idle) {
            session.store.write_metadata(&[(PENDING_KEY, Some(&[]))])?;
        }
        Ok(())
    }

    /// Takes the steps that are possible once the feed is applied up to `feed_index`.
    pub async fn advance(&mut self, session: &Arc<Session>, feed_index: u64) -> Result<(), SessionError> {
        if let Self::Waiting(last_bucket, answer) = self
            && answer.history_size <= feed_index
        {
            session.shards.send_inputs(answer.records.drain(..).map(Input::Migration).collect(), 0).await;
            session.shards.wait_until_handled().await;
            *self = Self::Listing(Some(*last_bucket));
        }
        let Self::Listing(after) = *self else { return Ok(()) };
        let store = session.store.clone();
        let buckets = run_blocking(move || store.list_buckets(after.as_ref(), MAX_SUMMARIES_PER_QUERY)).await?;
        let Some(&last_bucket) = buckets.last() else {
            *self = Self::Idle;
            return Ok(session.store.write_metadata(&[(PENDING_KEY, None)]).map(drop)?);
        };
        let query = MarketQuery::MissedRecords(session.id(), buckets);
        match session.node.ledger.with_timeout(LEDGER_TIMEOUT).query_market(&query).await {
            Ok(MarketAnswer::MissedRecords(answer)) => *self = Self::Waiting(last_bucket, answer),
            result => tracing::warn!(error = ?result.err(), "cannot ask the ledger for missed records; retrying"),
        }
        Ok(())
    }
}
