//! Chooses each bucket's new primaries from the ledger's listings. It performs no I/O.

use std::collections::HashMap;
use std::time::Duration;

use bucketlog_proof::market::{BucketSummary, Delegation, Listing, MarketConfig, Plan};
use bucketlog_proof::{Credits, Primaries, ProviderId, ProviderStatus};

use super::{Move, RebalanceOptions, StuckReason};
use crate::Goal;
use crate::market::selection::{MAX_PRICE_FACTOR, get_latency_margin};

/// Moves for a [`Goal`] go to the best operators, counted as all operators divided by this. With only the best three,
/// every bucket would end up on the same providers.
const BEST_SHARE_DIVISOR: usize = 4;
/// A provider replaces a primary for its price only if that saves the primary's cost divided by this.
const MIN_SAVING_DIVISOR: u64 = 20;

pub(super) struct Planner<'a> {
    config: &'a MarketConfig,
    options: &'a RebalanceOptions,
    /// The best for the goal is first.
    providers: Vec<Provider>,
    indexes: HashMap<ProviderId, usize>,
}

struct Provider {
    /// Its `reserved_bytes` include the planned moves.
    listing: Listing,
    /// `None` if the provider does not answer.
    latency: Option<Duration>,
    assigned_count: u64,
}

/// A provider, with what it costs one bucket per month.
#[derive(Clone, Copy)]
struct Choice {
    index: usize,
    cost: Credits,
}

impl<'a> Planner<'a> {
    /// `listings` are sorted by price, and `latencies` are in their order.
    pub fn new(
        config: &'a MarketConfig,
        options: &'a RebalanceOptions,
        listings: Vec<Listing>,
        latencies: Vec<Option<Duration>>,
    ) -> Self {
        let to_provider = |(listing, latency)| Provider { listing, latency, assigned_count: 0 };
        let mut providers: Vec<_> = listings.into_iter().zip(latencies).map(to_provider).collect();
        if options.goal == Some(Goal::Fastest) {
            providers.sort_by_key(|provider| provider.latency);
        }
        let indexes = providers.iter().enumerate().map(|(index, provider)| (provider.listing.id(), index)).collect();
        Self { config, options, providers, indexes }
    }

    /// Lists the providers that hold buckets, all of which have to leave them.
    pub fn list_excluded_providers(&self) -> Vec<ProviderId> {
        let listings = self.providers.iter().map(|provider| &provider.listing);
        listings.filter(|item| self.is_excluded(item) && item.custody.primary_count > 0).map(Listing::id).collect()
    }

    /// Returns `None` if the bucket stays, and an error if it cannot leave an excluded provider. `delegation` is `None`
    /// unless the planning account is the bucket's manager.
    pub fn plan_move(
        &mut self,
        BucketSummary { record, agreement, .. }: &BucketSummary,
        delegation: Option<&Delegation>,
    ) -> Result<Option<Move>, StuckReason> {
        let plan = &agreement.plan;
        // The current offers apply from the next renewal on.
        let get_choice = |position: usize| {
            let index = *self.indexes.get(&record.primaries.0[position])?;
            let prices =
                self.providers[index].listing.offer.as_ref().map_or(agreement.prices[position], |offer| offer.prices);
            Some(Choice { index, cost: prices.get_monthly_cost(plan) })
        };
        let [Some(first), Some(second), Some(third)] = [0, 1, 2].map(get_choice) else { return Ok(None) };
        let source = [first, second, third];
        let has_excluded =
            |choices: &[Choice; 3]| choices.iter().any(|choice| self.is_excluded(self.get_listing(choice)));
        let get_cost = |choices: &[Choice; 3]| choices.iter().map(|choice| choice.cost).sum::<Credits>();
        let offline = source.iter().filter(|choice| self.get_listing(choice).record.status == ProviderStatus::Offline);
        let result = match delegation.map(|delegation| self.select_target(source, plan, delegation)) {
            None => Err(StuckReason::NotManager),
            _ if offline.count() > 1 => Err(StuckReason::PrimariesOffline),
            Some(target) if has_excluded(&target) => Err(StuckReason::NoReplacement),
            Some(target) => match self.options.max_monthly_cost {
                Some(limit) if get_cost(&target) > limit.max(get_cost(&source)) => Err(StuckReason::TooExpensive),
                _ => Ok(target),
            },
        };
        let target = match result {
            Ok(target) if source.iter().zip(&target).any(|(old, new)| old.index != new.index) => target,
            Err(reason) if has_excluded(&source) => return Err(reason),
            _ => return Ok(None),
        };
        for (_, new) in source.iter().zip(&target).filter(|(old, new)| old.index != new.index) {
            self.providers[new.index].assigned_count += 1;
            self.providers[new.index].listing.reserved_bytes += plan.quota_bytes;
        }
        Ok(Some(Move {
            bucket: record.bucket,
            source: record.primaries,
            target: Primaries(target.map(|choice| self.get_listing(&choice).id())),
            source_monthly_cost: get_cost(&source),
            target_monthly_cost: get_cost(&target),
        }))
    }

    /// Replaces each primary that must leave, and each that one of the best operators' providers improves on.
    fn select_target(&self, mut target: [Choice; 3], plan: &Plan, delegation: &Delegation) -> [Choice; 3] {
        let candidates = self.list_candidates(plan, delegation);
        let best = &candidates[..self.count_best(&candidates)];
        let median_cost = candidates.get(candidates.len() / 2).map_or(Credits::ZERO, |median| median.cost);
        let (source, mut positions) = (target, [0, 1, 2]);
        positions.sort_by_key(|position| (!self.must_leave(&source[*position]), usize::MAX - source[*position].index));
        for position in positions {
            let old = source[position];
            let kept_operators =
                [1, 2].map(|offset| self.get_listing(&target[(position + offset) % 3]).record.operator);
            let is_possible = |new: &&Choice| {
                !kept_operators.contains(&self.get_listing(new).record.operator)
                    && source.iter().all(|primary| primary.index != new.index)
            };
            let get_load = |new: &Choice| self.providers[new.index].assigned_count;
            let is_best = |choice: &Choice| best.last().is_some_and(|last| choice.index <= last.index);
            let replacement = if self.must_leave(&old) {
                let is_expensive = |new: &Choice| new.cost > median_cost.max(old.cost) * MAX_PRICE_FACTOR;
                let get_rank = |new: &&Choice| (is_expensive(new), !is_best(new), get_load(new));
                candidates.iter().filter(is_possible).min_by_key(get_rank)
            } else {
                let improvements = best.iter().filter(|new| !is_best(&old) && self.is_improvement(&old, new));
                improvements.filter(is_possible).min_by_key(|new| get_load(new))
            };
            target[position] = replacement.copied().unwrap_or(old);
        }
        target
    }

    /// Lists the providers that can take a bucket with `plan`, the best first.
    fn list_candidates(&self, plan: &Plan, delegation: &Delegation) -> Vec<Choice> {
        let to_choice = |(index, Provider { listing, latency, .. }): (usize, &Provider)| {
            let is_allowed = delegation.allows_operator(&listing.record.operator) && !self.is_excluded(listing);
            let prices = listing.quote_prices(self.config, plan).ok().filter(|_| is_allowed && latency.is_some())?;
            Some(Choice { index, cost: prices.get_monthly_cost(plan) })
        };
        self.providers.iter().enumerate().filter_map(to_choice).collect()
    }

    /// Returns the length of the shortest prefix of `candidates` that has the best share of them, and 3 operators.
    fn count_best(&self, candidates: &[Choice]) -> usize {
        let mut operators = Vec::new();
        let has_three_operators = |choice: &Choice| {
            let operator = self.get_listing(choice).record.operator;
            operators.extend((!operators.contains(&operator)).then_some(operator));
            operators.len() == 3
        };
        let min_count = candidates.iter().position(has_three_operators).map_or(candidates.len(), |index| index + 1);
        if self.options.goal.is_some() { min_count.max(candidates.len() / BEST_SHARE_DIVISOR) } else { 0 }
    }

    fn is_improvement(&self, old: &Choice, new: &Choice) -> bool {
        match (self.options.goal, self.providers[old.index].latency, self.providers[new.index].latency) {
            (Some(Goal::Cheapest), ..) => new.cost + old.cost / MIN_SAVING_DIVISOR < old.cost,
            (Some(Goal::Fastest), Some(old), Some(new)) => new + get_latency_margin(new) < old,
            _ => false,
        }
    }

    /// The ledger refuses a target that keeps a provider that is leaving the network.
    fn must_leave(&self, choice: &Choice) -> bool {
        let listing = self.get_listing(choice);
        self.is_excluded(listing) || listing.is_exiting || listing.record.status == ProviderStatus::Evicted
    }

    fn is_excluded(&self, listing: &Listing) -> bool {
        listing.faults.is_avoided() || self.options.excluded_providers.contains(&listing.id())
    }

    fn get_listing(&self, choice: &Choice) -> &Listing {
        &self.providers[choice.index].listing
    }
}

#[cfg(test)]
mod tests;
