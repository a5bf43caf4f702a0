//! Asks a provider's peers, before and after an audit, whether they have supplied it with old entries.
//!
//! The ledger cannot tell: a peer that does not reach it supplies any entry.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_client_core::{Answer, Task};
use bucketlog_proof::{BucketId, BucketRecord, ProviderId};
use futures::future::{join_all, ready};
use futures::{StreamExt, stream};

use super::direct::retry_request;
use crate::Bucket;

const MAX_REQUESTS_PER_PEER: usize = 32;

/// The counters of one provider's fetches, by bucket and peer. A peer that did not answer has no item.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct FetchCounters(BTreeMap<(BucketId, ProviderId), u64>);

impl FetchCounters {
    pub async fn read_from_peers(provider: ProviderId, buckets: &[Bucket]) -> Self {
        let mut requests = BTreeMap::<ProviderId, Vec<_>>::new();
        for bucket in buckets {
            for peer in bucket.record().primaries.0.into_iter().filter(|peer| *peer != provider) {
                requests.entry(peer).or_default().push(read_counter(bucket, peer, provider));
            }
        }
        // A peer's first failure ends its requests, each of which could take a timeout.
        let streams: Vec<_> = requests
            .into_values()
            .map(|requests| {
                let results = stream::iter(requests).buffered(MAX_REQUESTS_PER_PEER);
                results.take_while(|result| ready(result.is_some())).collect::<Vec<_>>()
            })
            .collect();
        Self(join_all(streams).await.into_iter().flatten().flatten().collect())
    }

    /// Returns why `provider` may have fetched blobs of the bucket of `record` between `self` and `later`, if it may.
    pub fn find_fetch(&self, later: &Self, provider: ProviderId, record: &BucketRecord) -> Option<String> {
        record.primaries.0.into_iter().filter(|peer| *peer != provider).find_map(|peer| {
            let reason = match [self, later].map(|counters| counters.0.get(&(record.bucket, peer))) {
                [Some(first), Some(second)] if first == second => return None,
                [Some(_), Some(_)] => "has supplied it with blobs or restarted during the audit",
                _ => "did not report whether it has supplied the blobs",
            };
            Some(format!("it answered, but primary {peer} {reason}"))
        })
    }
}

async fn read_counter(
    bucket: &Bucket,
    peer: ProviderId,
    provider: ProviderId,
) -> Option<((BucketId, ProviderId), u64)> {
    let request = || bucket.run_task_once(Task::GetFetchCounter { peer: provider }, peer);
    let answer = retry_request(bucket, request).await.ok()?;
    let Answer::FetchCounter(value) = answer else { unreachable!("the task asks for a counter") };
    Some(((bucket.id(), peer), value))
}
