//! Fresh reads, which also reflect the writes of other devices.
//!
//! A saved round was decided by all three primaries, or by two and the ledger. In the first case, any two primaries
//! include an honest one that voted in it. In the second, the ledger lists it, and all three include an honest
//! supporter. A primary answers a fresh request only after completing the rounds that it voted in.

use std::pin::pin;
use std::time::Duration;

use bucketlog_proof::{ProviderId, ProviderStatus};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tokio::time::{Instant, sleep};

use super::VerifiedHead;
use super::answer::Query;
use crate::failure::{FailureLog, get_backoff};
use crate::{Bucket, Error};

/// How long the ledger is left alone in the hope that all three primaries answer.
const LEDGER_DELAY: Duration = Duration::from_millis(50);

impl Bucket {
    /// Returns a checkpoint that includes every write that any device saw saved before this call.
    ///
    /// It needs all 3 primaries, or 2 and the ledger, even if the handle is pinned.
    pub async fn head(&self) -> Result<VerifiedHead, Error> {
        let shared = self.shared();
        let providers = shared.rank_providers(self.record());
        let request = |index: usize, min_round: u64, delay: Duration| {
            // Indexes 3 to 5 mark the requests that were sent after the ledger's answer.
            let provider = providers[index % 3].clone();
            async move {
                wait_unless_zero(delay).await;
                (index, self.fetch_answer(provider, Query { min_round, is_fresh: true, ..Query::default() }).await)
            }
        };
        let mut running: FuturesUnordered<_> = (0..3).map(|index| request(index, 0, Duration::ZERO)).collect();
        let is_healthy = providers.iter().all(|provider| provider.get_health().is_available());
        let ledger_delay = if is_healthy { LEDGER_DELAY } else { Duration::ZERO };
        let mut ledger_call = pin!(self.fetch_decided_round(ledger_delay).fuse());
        let mut deadline = pin!(sleep(shared.config.read_timeout));
        let mut decided_round = None;
        let mut highest: Option<VerifiedHead> = None;
        let mut has_answered = [false; 6];
        let mut failure_counts = [0; 6];
        let mut failures = FailureLog::default();
        loop {
            tokio::select! {
                biased;
                Some((index, result)) = running.next() => match result {
                    Ok(mut answer) => {
                        self.record_answer(&mut answer).await?;
                        has_answered[index] = true;
                        let heads = highest.into_iter().chain([answer.head]);
                        highest = heads.max_by_key(|head| head.checkpoint.round);
                    }
                    Err(failure) => {
                        providers[index % 3].report_failure(shared, &failure);
                        failures.record_failure(self.id(), (providers[index % 3].id, failure), 3, Instant::now())?;
                        let backoff = get_backoff(failure_counts[index], &self.id());
                        running.push(request(index, decided_round.unwrap_or(0), backoff));
                        failure_counts[index] += 1;
                    }
                },
                () = &mut deadline => return Err(self.to_read_timeout_error(&failures)),
                Some(round) = &mut ledger_call => {
                    let (round, active_providers) = round?;
                    decided_round = Some(round);
                    // An excluded primary may not know that the other two decide rounds without it.
                    let indexes = (0..3).filter(|index| active_providers.contains(&providers[*index].id));
                    running.extend(indexes.map(|index| request(index + 3, round, Duration::ZERO)));
                }
            }
            let answer_count = has_answered[3..].iter().filter(|has_answered| **has_answered).count();
            let is_fresh = |head: &mut VerifiedHead| {
                has_answered[..3] == [true; 3]
                    || (answer_count >= 2 && decided_round.is_some_and(|round| head.checkpoint.round >= round))
            };
            if let Some(head) = highest.take_if(is_fresh) {
                return Ok(head);
            }
        }
    }

    /// Returns the latest round that the ledger decided, or `None` if the ledger is unavailable.
    async fn fetch_decided_round(&self, delay: Duration) -> Option<Result<(u64, Vec<ProviderId>), Error>> {
        wait_unless_zero(delay).await;
        let mut active_providers = Vec::new();
        for provider in self.record().primaries.0 {
            let entry = self.client.ledger().get_provider(provider).await.ok()?;
            active_providers
                .extend(entry.filter(|entry| entry.record.status == ProviderStatus::Active).map(|_| provider));
        }
        let Some(entry) = self.client.ledger().get_bucket(self.id()).await.ok()? else {
            return Some(Err(Error::BucketNotFound { bucket: self.id() }));
        };
        let round = entry.decision.map_or(0, |decision| decision.round);
        Some(
            self.state
                .get_primaries(entry.record.epoch)
                .map(|_| (round, active_providers))
                .map_err(Error::from_ledger_proof),
        )
    }
}

/// A zero sleep would still wait for the timer's next tick.
async fn wait_unless_zero(delay: Duration) {
    if !delay.is_zero() {
        sleep(delay).await;
    }
}
