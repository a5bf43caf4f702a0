//! Sends one request to a bucket's primaries until one answers it correctly.

use std::pin::pin;
use std::sync::Arc;

use bucketlog_proof::BucketRecord;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::{Instant, sleep, sleep_until};

use crate::bucket::check_primary;
use crate::failure::{Failure, FailureLog, get_backoff};
use crate::provider::{Fault, Provider};
use crate::{Bucket, Error, UnavailableCause};

/// A request is late after this many times the provider's average read latency.
const LATE_FACTOR: u32 = 4;

impl Bucket {
    /// Lists the primaries that may serve this handle's reads: available ones first, then in leader order.
    pub(super) fn list_read_candidates(&self, record: &BucketRecord) -> Result<Vec<Arc<Provider>>, Error> {
        if let Some(provider) = &self.pinned_provider {
            return check_primary(&provider.id, record).map(|()| vec![provider.clone()]);
        }
        let mut providers = self.shared().rank_providers(record).to_vec();
        providers.sort_by_cached_key(|provider| provider.get_health().get_preference());
        if self.read_rotation > 0 {
            let available_count = providers.iter().take_while(|provider| provider.get_health().is_available()).count();
            providers[..available_count].rotate_left(usize::from(self.read_rotation) % available_count.max(1));
        }
        Ok(providers)
    }

    /// Runs `request` at one candidate after another. A late request keeps running while the next one starts.
    pub(crate) async fn query_primaries<T, F>(&self, request: impl Fn(Arc<Provider>) -> F) -> Result<T, Error>
    where
        F: Future<Output = Result<T, Failure>>,
    {
        self.follow_epochs(|record| self.query_epoch(record, &request)).await
    }

    async fn query_epoch<T, F>(&self, record: BucketRecord, request: impl Fn(Arc<Provider>) -> F) -> Result<T, Error>
    where
        F: Future<Output = Result<T, Failure>>,
    {
        let shared = self.shared();
        let candidates = self.list_read_candidates(&record)?;
        let mut running = FuturesUnordered::new();
        let mut started_at: Vec<Option<Instant>> = vec![None; candidates.len()];
        let mut failures = FailureLog::default();
        let (mut next_index, mut failure_count) = (0, 0u32);
        let mut deadline = pin!(sleep(shared.config.read_timeout));
        let mut next_start_at = None;
        loop {
            let indexes = (0..candidates.len()).map(|offset| (next_index + offset) % candidates.len());
            let idle_index = indexes.into_iter().find(|index| started_at[*index].is_none());
            if let Some(index) = idle_index.filter(|_| next_start_at.is_none()) {
                let (provider, now) = (&candidates[index], Instant::now());
                let latency = provider.get_health().read_latency.unwrap_or_default();
                next_start_at = Some(now + shared.config.min_failover_timeout.max(LATE_FACTOR * latency));
                (started_at[index], next_index) = (Some(now), index + 1);
                let future = request(provider.clone());
                running.push(async move { (index, future.await) });
                continue;
            }
            let (index, result) = tokio::select! {
                biased;
                Some(completed) = running.next() => completed,
                () = &mut deadline => return Err(self.to_read_timeout_error(&failures)),
                () = sleep_until(next_start_at.unwrap_or_else(Instant::now)), if idle_index.is_some() => {
                    next_start_at = None;
                    continue;
                }
            };
            let (provider, now) = (&candidates[index], Instant::now());
            let own_start = started_at[index].take().unwrap_or(now);
            let failure = match result {
                Err(failure) => failure,
                Ok(answer) => {
                    provider.update_health(|health| health.record_read(now - own_start));
                    let is_overtaken = |start: &Option<Instant>| start.is_some_and(|start| start < own_start);
                    for (overtaken, _) in candidates.iter().zip(&started_at).filter(|(_, start)| is_overtaken(start)) {
                        overtaken.report_fault(shared, Fault::Degraded);
                    }
                    return Ok(answer);
                }
            };
            self.report_failure(provider, &failure);
            failures.record_failure(self.id(), (provider.id, failure), candidates.len(), now)?;
            failure_count += 1;
            // Each candidate is tried once without a pause.
            let retry_index = failure_count.checked_sub(candidates.len() as u32);
            next_start_at = retry_index.map(|retry_index| now + get_backoff(retry_index, &self.id()));
        }
    }

    pub(super) fn report_failure(&self, provider: &Arc<Provider>, failure: &Failure) {
        provider.report_failure(self.shared(), failure);
        self.shared().check_epoch_after(&self.state, failure);
    }

    pub(super) fn to_read_timeout_error(&self, failures: &FailureLog) -> Error {
        let timeout = self.shared().config.read_timeout;
        UnavailableCause::ReadTimeout { bucket: self.id(), timeout, failures: failures.list_failures() }.into()
    }
}
