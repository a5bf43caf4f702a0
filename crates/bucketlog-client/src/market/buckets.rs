//! Lists the buckets that an account pays for or manages.

use std::sync::Arc;

use bucketlog_proof::BucketId;
use bucketlog_proof::market::{
    BucketFilter, BucketSummary, Delegation, MAX_SUMMARIES_PER_QUERY, MarketAnswer, MarketQuery,
};
use futures::stream::{self, Stream, TryStreamExt};

use crate::transaction::report_mismatch;
use crate::{Client, Error};

/// The queries of one listing that are in flight.
const QUERY_PIPELINE_DEPTH: usize = 4;

/// What the ledger says about one bucket. It carries no proof.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BucketStatus {
    /// Its primaries, its agreement and its open migration.
    pub summary: BucketSummary,
    /// Its manager, if it has one.
    pub delegation: Option<Arc<Delegation>>,
}

impl Client {
    /// Returns the IDs of the buckets that match `filter`, in ascending order.
    pub async fn list_bucket_ids(&self, filter: BucketFilter) -> Result<Vec<BucketId>, Error> {
        self.stream_id_pages(filter, MarketQuery::AccountBuckets).try_concat().await
    }

    /// Like [`Self::list_bucket_ids`], but only the buckets that the account has created, or has named in a purchase as
    /// their manager. Renew this list: anyone can add a bucket to the other by delegating it to the account.
    pub async fn list_accepted_bucket_ids(&self, filter: BucketFilter) -> Result<Vec<BucketId>, Error> {
        self.stream_id_pages(filter, MarketQuery::AcceptedBuckets).try_concat().await
    }

    /// Streams the buckets that match `filter`, in the order of their IDs, with bounded memory.
    pub fn list_buckets(&self, filter: BucketFilter) -> impl Stream<Item = Result<BucketStatus, Error>> + Unpin + '_ {
        let split_page = |page: Vec<BucketId>| {
            let chunks = page.chunks(MAX_SUMMARIES_PER_QUERY).map(|chunk| Ok::<_, Error>(chunk.to_vec()));
            stream::iter(chunks.collect::<Vec<_>>())
        };
        let chunks = self.stream_id_pages(filter, MarketQuery::AccountBuckets).map_ok(split_page).try_flatten();
        let queries = chunks.map_ok(move |buckets| async move { self.get_bucket_statuses(&buckets).await });
        let to_stream = |statuses: Vec<Option<BucketStatus>>| stream::iter(statuses.into_iter().flatten().map(Ok));
        Box::pin(queries.try_buffered(QUERY_PIPELINE_DEPTH).map_ok(to_stream).try_flatten())
    }

    /// Returns the status of `bucket`.
    pub async fn get_bucket_status(&self, bucket: BucketId) -> Result<BucketStatus, Error> {
        self.get_bucket_statuses(&[bucket]).await?.swap_remove(0).ok_or(Error::BucketNotFound { bucket })
    }

    /// Returns the status of each of any number of `buckets`, or `None` for one that does not exist.
    pub async fn get_bucket_statuses(&self, buckets: &[BucketId]) -> Result<Vec<Option<BucketStatus>>, Error> {
        let mut statuses = Vec::with_capacity(buckets.len());
        for chunk in buckets.chunks(MAX_SUMMARIES_PER_QUERY) {
            let answer = match self.ledger().query_market(&MarketQuery::Buckets(chunk.to_vec())).await? {
                MarketAnswer::Buckets(answer) if answer.summaries.len() == chunk.len() => answer,
                _ => return Err(report_mismatch()),
            };
            let delegations: Vec<_> = answer.delegations.into_iter().map(Arc::new).collect();
            let to_status = |(summary, index): (BucketSummary, Option<u32>)| BucketStatus {
                summary,
                delegation: index.and_then(|index| delegations.get(index as usize).cloned()),
            };
            statuses.extend(answer.summaries.into_iter().map(|item| item.map(to_status)));
        }
        Ok(statuses)
    }

    fn stream_id_pages(
        &self,
        filter: BucketFilter,
        build_query: fn(BucketFilter, BucketId) -> MarketQuery,
    ) -> impl Stream<Item = Result<Vec<BucketId>, Error>> + '_ {
        stream::try_unfold(Some(BucketId([0; 32])), move |first_bucket| async move {
            let Some(first_bucket) = first_bucket else { return Ok(None) };
            match self.ledger().query_market(&build_query(filter, first_bucket)).await? {
                MarketAnswer::AccountBuckets(page) => Ok(Some((page.buckets, page.next_bucket))),
                _ => Err(report_mismatch()),
            }
        })
    }
}
