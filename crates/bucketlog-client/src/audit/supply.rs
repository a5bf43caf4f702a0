//! Collects what rules out that a provider fetches blobs during an audit: its peers' records, and its claims.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bucketlog_client_core::{Answer, Failure, Task};
use bucketlog_proof::audit::PossessionClaim;
use bucketlog_proof::{Checkpoint, ProviderId};
use bucketlog_protocol::audit::supply::{CLAIM_DELAY, FetchCounters, SupplyObservation};
use bucketlog_runtime::time::{Instant, sleep, timeout};
use futures::future::{Either, select};
use futures::{StreamExt, stream};
use parking_lot::Mutex;

use super::direct::retry_request;
use crate::Bucket;

const MAX_CONCURRENT_BUCKETS: usize = 32;
/// How long the second peer may take once the first has reported.
const SECOND_REPORT_TIMEOUT: Duration = Duration::from_secs(2);
/// How long the ledger may take to show a claim that its provider has queued.
const CLAIM_TIMEOUT: Duration = Duration::from_secs(5);
const POLL_INTERVAL: Duration = Duration::from_millis(250);

/// Observes `provider` in each of `buckets`.
pub(crate) async fn observe_supply(provider: ProviderId, buckets: &[Bucket]) -> Vec<SupplyObservation> {
    let silent_peers = Mutex::default();
    let observations: Vec<_> = buckets.iter().map(|bucket| observe_bucket(bucket, provider, &silent_peers)).collect();
    stream::iter(observations).buffered(MAX_CONCURRENT_BUCKETS).collect().await
}

/// Has `provider` claim each of `checkpoints`, and waits until the claims bind its peers. Returns the observations
/// with which an audit of `buckets` starts.
pub(crate) async fn observe_supply_under_claims(
    provider: ProviderId,
    buckets: &[Bucket],
    checkpoints: &[Checkpoint],
) -> Vec<SupplyObservation> {
    let has_failed = AtomicBool::new(false);
    let request = |(bucket, checkpoint)| request_claim(bucket, provider, checkpoint, &has_failed);
    let requests: Vec<_> = buckets.iter().zip(checkpoints).map(request).collect();
    let claims: Vec<_> = stream::iter(requests).buffered(MAX_CONCURRENT_BUCKETS).collect().await;
    if claims.iter().any(Option::is_some) {
        sleep(CLAIM_DELAY).await;
    }
    let observations = observe_supply(provider, buckets).await.into_iter().zip(claims);
    observations.map(|(observation, claim_uptime_ms)| SupplyObservation { claim_uptime_ms, ..observation }).collect()
}

/// Returns the `start_uptime_ms` of a claim that covers `checkpoint`. A provider that `has_failed` is not asked again,
/// because each request could take a timeout.
async fn request_claim(
    bucket: &Bucket,
    provider: ProviderId,
    checkpoint: &Checkpoint,
    has_failed: &AtomicBool,
) -> Option<u64> {
    if has_failed.load(Ordering::Relaxed) {
        return None;
    }
    let request = || bucket.run_task_once(Task::ClaimPossession { min_round: checkpoint.round }, provider);
    if let Err(failure) = retry_request(bucket, request).await {
        has_failed.fetch_or(matches!(failure, Failure::Unreachable(_)), Ordering::Relaxed);
        return None;
    }
    let deadline = Instant::now() + CLAIM_TIMEOUT;
    while Instant::now() < deadline {
        sleep(POLL_INTERVAL).await;
        match find_claim(bucket, provider).await {
            Some(claim) if claim.byte_count >= checkpoint.byte_count => return Some(claim.start_uptime_ms),
            _ => {}
        }
    }
    has_failed.store(true, Ordering::Relaxed);
    None
}

async fn find_claim(bucket: &Bucket, provider: ProviderId) -> Option<PossessionClaim> {
    let status = bucket.client().ledger().get_audit_status(provider, Some(bucket.id())).await.ok()?;
    status.claims.into_iter().find(|claim| claim.bucket == bucket.id() && !status.is_joining)
}

async fn observe_bucket(
    bucket: &Bucket,
    provider: ProviderId,
    silent_peers: &Mutex<BTreeSet<ProviderId>>,
) -> SupplyObservation {
    let (counters, claim, entry) = futures::join!(
        read_counters(bucket, provider, silent_peers),
        find_claim(bucket, provider),
        bucket.client().ledger().get_bucket(bucket.id()),
    );
    let migration = entry.ok().flatten().map(|entry| entry.migration);
    let settled = migration.filter(|migration| migration.target.is_none() && migration.retained_count == 0);
    SupplyObservation {
        counters,
        settled_epoch: settled.map(|migration| migration.latest_epoch),
        claim_uptime_ms: claim.map(|claim| claim.start_uptime_ms),
    }
}

/// Asks both peers of `provider`, except `silent_peers`, and adds those to them that do not answer.
async fn read_counters(
    bucket: &Bucket,
    provider: ProviderId,
    silent_peers: &Mutex<BTreeSet<ProviderId>>,
) -> [Option<FetchCounters>; 2] {
    let peers = Vec::from_iter(bucket.record().primaries.0.into_iter().filter(|peer| *peer != provider));
    let read = |peer: ProviderId| {
        Box::pin(async move {
            if silent_peers.lock().contains(&peer) {
                return None;
            }
            let request = || bucket.run_task_once(Task::GetFetchCounters { peer: provider }, peer);
            let answer = retry_request(bucket, request).await.ok()?;
            let Answer::FetchCounters(counters) = answer else { unreachable!("the task asks for counters") };
            Some(counters)
        })
    };
    let (first_index, (first, second)) = match select(read(peers[0]), read(peers[1])).await {
        Either::Left(result) => (0, result),
        Either::Right(result) => (1, result),
    };
    let mut counters = [first; 2];
    counters[1 - first_index] = match first {
        Some(_) => timeout(SECOND_REPORT_TIMEOUT, second).await.ok().flatten(),
        None => second.await,
    };
    let unanswered = peers.into_iter().zip(counters).filter(|(_, counters)| counters.is_none());
    silent_peers.lock().extend(unanswered.map(|(peer, _)| peer));
    counters
}
