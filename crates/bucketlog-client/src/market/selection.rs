//! Choosing a bucket's providers from the ledger's listings.

use std::collections::{HashMap, HashSet};
use std::time::Duration;

use bucketlog_proof::market::{Listing, Plan};
use bucketlog_proof::{BucketId, Credits, Primaries, ProviderId};
use bucketlog_runtime::time::timeout;
use futures::stream::FuturesUnordered;
use futures::{StreamExt, stream};
use rand::seq::SliceRandom;

use crate::{Client, Error, UnavailableCause};

const MAX_CONCURRENT_PROBES: usize = 64;
/// A selection stops probing after this many providers, which suggests that the client's own network is at fault.
const MAX_SELECTION_PROBES: usize = 12;
const SELECTION_PROBE_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_PROBE_ATTEMPT_COUNT: usize = 4;
/// A latency is the lowest of this many round trips, which removes most queueing delay.
const PROBE_COUNT: usize = 3;
/// A new bucket avoids providers that cost more than this multiple of the median.
pub(super) const MAX_PRICE_FACTOR: u64 = 2;
/// A provider replaces a primary only if it is this much faster, and also 10% faster. Less is measurement noise.
const MIN_LATENCY_GAIN: Duration = Duration::from_millis(1);

/// What a migration should minimize.
#[derive(Clone, Copy, Debug, PartialEq, Eq, borsh::BorshSerialize)]
pub enum Goal {
    /// The monthly cost of the bucket's plan.
    Cheapest,
    /// The round-trip time from this client.
    Fastest,
}

/// Three providers, with what they cost one bucket.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ProviderSet {
    /// The providers, of three different operators.
    pub primaries: Primaries,
    /// The cost of the bucket's plan at all three.
    pub monthly_cost: Credits,
    /// The mean round-trip time, or `None` if a provider does not answer.
    pub latency: Option<Duration>,
}

/// The best set for a [`Goal`], beside the current one. They are equal if no move helps.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MigrationPlan {
    /// The bucket's primaries, at their agreed prices.
    pub current: ProviderSet,
    /// A primary that stays keeps its agreed prices. A joining one has its offer's.
    pub proposed: ProviderSet,
}

/// In the order of preference.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum ProbeState {
    Answered,
    Running,
    Failed,
}

struct Candidate<'a> {
    listing: &'a Listing,
    monthly_cost: Credits,
    latency: Option<Duration>,
    is_primary: bool,
}

impl Client {
    /// Selects at random 3 providers of distinct operators that can take a new bucket.
    ///
    /// It prefers providers that are not avoided for their track record, then those that answer this client
    /// within 2 s, then healthy ones, then those that cost at most twice the median. If too few answer in that time, it
    /// waits for the first ones that do.
    pub async fn select_primaries(&self) -> Result<Primaries, Error> {
        self.select_primaries_with_quota(0).await
    }

    /// Like [`Self::select_primaries`], among providers that can also reserve `quota_bytes`.
    pub async fn select_primaries_with_quota(&self, quota_bytes: u64) -> Result<Primaries, Error> {
        let (listings, config) = (self.list_listings().await?, &self.genesis().market);
        let plan = Plan { quota_bytes: quota_bytes.max(config.initial_plan.quota_bytes), ..config.initial_plan };
        let quote_cost = |listing: &Listing| Some(listing.quote_prices(config, &plan).ok()?.get_monthly_cost(&plan));
        let build_candidate =
            |listing| Some(Candidate { listing, monthly_cost: quote_cost(listing)?, latency: None, is_primary: false });
        let mut candidates: Vec<Candidate> = listings.iter().filter_map(build_candidate).collect();
        candidates.sort_by_key(|candidate| candidate.monthly_cost);
        let median_cost = candidates.get(candidates.len() / 2).map_or(Credits::ZERO, |median| median.monthly_cost);
        let health = self.get_provider_health().await;
        candidates.shuffle(&mut rand::rng());
        let (mut states, mut probes) = (HashMap::new(), FuturesUnordered::new());
        let probe_provider = async |provider: ProviderId| (provider, self.probe_provider(&provider).await);
        loop {
            candidates.sort_by_cached_key(|candidate| {
                // A provider that is not probed yet is as good as one that has answered.
                let state = states.get(&candidate.listing.id()).copied().unwrap_or(ProbeState::Answered);
                let is_unhealthy = health.get(&candidate.listing.id()).is_some_and(|health| health.is_avoided);
                let is_expensive = candidate.monthly_cost > median_cost * MAX_PRICE_FACTOR;
                (candidate.listing.faults.is_avoided(), state, is_unhealthy, is_expensive)
            });
            let primaries = select_set(&candidates)?.primaries;
            let unprobed = Vec::from_iter(primaries.0.into_iter().filter(|provider| !states.contains_key(provider)));
            if !unprobed.is_empty() && states.len() < MAX_SELECTION_PROBES {
                states.extend(unprobed.iter().map(|provider| (*provider, ProbeState::Running)));
                probes.extend(unprobed.iter().copied().map(probe_provider));
                let wait_for_probes = async {
                    while unprobed.iter().any(|provider| states[provider] == ProbeState::Running) {
                        let result = probes.next().await;
                        states.extend(result);
                    }
                };
                _ = timeout(SELECTION_PROBE_TIMEOUT, wait_for_probes).await;
                continue;
            }
            // On a slow link or a busy device, only a longer wait tells a slow provider from an unreachable one.
            let lacks_answer = primaries.0.iter().any(|provider| states.get(provider) > Some(&ProbeState::Answered));
            let is_alternative = |(provider, state)| state == &ProbeState::Running && !primaries.0.contains(provider);
            if !lacks_answer || !states.iter().any(is_alternative) {
                return Ok(primaries);
            }
            states.extend(probes.next().await);
        }
    }

    /// Repeats a failed probe, because a busy device or a slow link can make either side give up a handshake.
    async fn probe_provider(&self, provider: &ProviderId) -> ProbeState {
        for _ in 0..MAX_PROBE_ATTEMPT_COUNT {
            if self.measure_latency(provider).await.is_ok() {
                return ProbeState::Answered;
            }
        }
        ProbeState::Failed
    }

    /// Measures the round-trip time to each of `providers`. It is `None` for one that does not answer.
    pub async fn measure_latencies(&self, providers: &[ProviderId]) -> Vec<Option<Duration>> {
        let measure_lowest = async |provider: ProviderId| {
            let mut lowest = Duration::MAX;
            for _ in 0..PROBE_COUNT {
                lowest = lowest.min(self.measure_latency(&provider).await.ok()?);
            }
            Some(lowest)
        };
        stream::iter(providers.iter().copied().map(measure_lowest)).buffered(MAX_CONCURRENT_PROBES).collect().await
    }

    /// Finds the best providers for `bucket` among those that answer and can take it. It changes nothing.
    pub async fn plan_migration(&self, bucket: BucketId, goal: Goal) -> Result<MigrationPlan, Error> {
        let primaries =
            self.ledger().get_bucket(bucket).await?.ok_or(Error::BucketNotFound { bucket })?.record.primaries;
        let (agreement, listings) = (self.get_agreement(bucket).await?, self.list_listings().await?);
        let build_candidate = |listing| {
            let index = primaries.get_index(&Listing::id(listing)).ok();
            let prices = match index {
                Some(index) => agreement.prices[index],
                None => listing.quote_prices(&self.genesis().market, &agreement.plan).ok()?,
            };
            let monthly_cost = prices.get_monthly_cost(&agreement.plan);
            Some(Candidate { listing, monthly_cost, latency: None, is_primary: index.is_some() })
        };
        let mut candidates: Vec<Candidate> = listings.iter().filter_map(build_candidate).collect();
        let providers: Vec<ProviderId> = candidates.iter().map(|candidate| candidate.listing.id()).collect();
        for (candidate, latency) in candidates.iter_mut().zip(self.measure_latencies(&providers).await) {
            candidate.latency = latency;
        }
        candidates.sort_by_key(|candidate| !candidate.is_primary);
        let current = ProviderSet { primaries, ..select_set(&candidates)? };
        candidates.retain(|item| item.latency.is_some() && item.listing.record.status.accepts_buckets());
        rank_candidates(&mut candidates, goal);
        let best = select_set(&candidates)?;
        let is_unchanged = best.primaries.0.iter().all(|provider| primaries.0.contains(provider));
        Ok(MigrationPlan { current, proposed: if is_unchanged { current } else { best } })
    }
}

/// Sorts the best first, and avoided providers last. A primary wins a tie, because moving has a cost.
fn rank_candidates(candidates: &mut [Candidate], goal: Goal) {
    match goal {
        Goal::Cheapest => candidates.sort_by_key(|item| (item.monthly_cost, !item.is_primary, item.latency)),
        Goal::Fastest => candidates.sort_by_key(|item| {
            let get_margin = |latency| if item.is_primary { Duration::ZERO } else { get_latency_margin(latency) };
            item.latency.map(|latency| latency + get_margin(latency))
        }),
    }
    candidates.sort_by_key(|item| item.listing.faults.is_avoided());
}

/// Returns by how much a primary must be slower than a provider with `latency` to be replaced by it.
pub(super) fn get_latency_margin(latency: Duration) -> Duration {
    MIN_LATENCY_GAIN.max(latency / 10)
}

/// Takes the first candidate of each of the first three operators.
fn select_set(candidates: &[Candidate]) -> Result<ProviderSet, Error> {
    let mut operators = HashSet::new();
    let distinct: Vec<&Candidate> =
        candidates.iter().filter(|item| operators.insert(item.listing.record.operator)).collect();
    let selected =
        distinct.first_chunk::<3>().ok_or(UnavailableCause::TooFewOperators { operator_count: distinct.len() })?;
    Ok(ProviderSet {
        primaries: Primaries(selected.map(|item| item.listing.id())),
        monthly_cost: selected.iter().map(|item| item.monthly_cost).sum(),
        latency: selected.iter().map(|item| item.latency).sum::<Option<Duration>>().map(|sum| sum / 3),
    })
}

#[cfg(test)]
mod tests {
    use bucketlog_proof::{ProviderRecord, PublicKey};

    use super::*;

    /// Each row is an operator, a monthly cost and a latency in milliseconds. The first three are the primaries.
    fn select_indexes(rows: &[(u8, u32, u64)], goal: Goal) -> [u8; 3] {
        let build_listing = |(index, row): (u8, &(u8, u32, u64))| {
            let (provider, operator) = (PublicKey([index; 32]), PublicKey([row.0; 32]));
            let status = bucketlog_proof::ProviderStatus::Active;
            Listing::new(ProviderRecord { provider, operator, address: String::new(), incarnation: 1, status })
        };
        let listings: Vec<Listing> = (0..).zip(rows).map(build_listing).collect();
        let candidates = listings.iter().zip(rows).enumerate().map(|(index, (listing, row))| Candidate {
            listing,
            monthly_cost: Credits::from_whole(row.1),
            latency: Some(Duration::from_millis(row.2)),
            is_primary: index < 3,
        });
        let mut candidates: Vec<Candidate> = candidates.rev().collect();
        rank_candidates(&mut candidates, goal);
        select_set(&candidates).unwrap().primaries.0.map(|provider| provider.0[0])
    }

    #[test]
    fn cheapest_set_has_distinct_operators_and_keeps_a_primary_on_a_tie() {
        let rows = [(0, 5, 9), (1, 9, 9), (2, 3, 9), (3, 1, 9), (3, 2, 9), (4, 5, 1)];
        assert_eq!(select_indexes(&rows, Goal::Cheapest), [3, 2, 0]);
    }

    #[test]
    fn fastest_set_ignores_a_small_gain() {
        let rows = [(0, 1, 50), (1, 1, 51), (2, 1, 200), (3, 1, 48), (4, 1, 10)];
        assert_eq!(select_indexes(&rows, Goal::Fastest), [4, 0, 1]);
    }
}
