//! Limits a provider's **hedges**: submissions of rounds whose last vote may still arrive. See `journal/stragglers.md`.

use std::collections::VecDeque;

use bucketlog_proof::RoundValue;

/// The hedges of all providers together. The rest of the ledger's 20,000 decisions a second is kept for failed primaries.
const NETWORK_HEDGES_PER_SECOND: u64 = 12_000;
/// A provider may use its share of this much time at once.
const BURST_US: u64 = 250_000;
/// A slower ledger is overloaded or distant, and a hedge would gain nothing over the vote timeout.
const MAX_DECISION_DELAY_US: u64 = crate::timing::MIN_VOTE_TIMEOUT_US;
/// The interval of the hedges that measure such a ledger.
const PROBE_INTERVAL_US: u64 = 500_000;
const MAX_PENDING_COUNT: usize = 16;

#[derive(Default)]
pub(crate) struct HedgeBudget {
    /// The time up to which the provider has used its share.
    spent_until_us: u64,
    last_hedge_us: u64,
    /// Some undecided hedges and their times, oldest first.
    pending_hedges: VecDeque<(RoundValue, u64)>,
    is_ledger_slow: bool,
    /// The smoothed time from a hedge to its decision.
    pub decision_delay_us: u64,
}

impl HedgeBudget {
    /// Returns true if one of `provider_count` providers may submit `value` now.
    pub fn take_hedge(&mut self, value: RoundValue, provider_count: usize, now_us: u64) -> bool {
        while self.pending_hedges.pop_front_if(|(_, time_us)| *time_us + MAX_DECISION_DELAY_US < now_us).is_some() {
            self.is_ledger_slow = true;
        }
        if self.spent_until_us > now_us + BURST_US
            || (self.is_ledger_slow && now_us < self.last_hedge_us + PROBE_INTERVAL_US)
        {
            return false;
        }
        let cost_us = provider_count as u64 * 1_000_000 / NETWORK_HEDGES_PER_SECOND;
        (self.spent_until_us, self.last_hedge_us) = (self.spent_until_us.max(now_us) + cost_us, now_us);
        if self.pending_hedges.len() < MAX_PENDING_COUNT {
            self.pending_hedges.push_back((value, now_us));
        }
        true
    }

    /// Records any decision of the ledger. An earlier hedge that is still pending has been lost or refused.
    pub fn record_decision(&mut self, value: &RoundValue, now_us: u64) {
        let is_same_round = |(other, _): &(RoundValue, u64)| (other.bucket, other.round) == (value.bucket, value.round);
        if let Some(index) = self.pending_hedges.iter().position(is_same_round) {
            // Another thread may have recorded the hedge with a later time.
            let delay_us = now_us.saturating_sub(self.pending_hedges[index].1);
            self.is_ledger_slow = delay_us > MAX_DECISION_DELAY_US;
            self.decision_delay_us = (7 * self.decision_delay_us + delay_us.min(MAX_DECISION_DELAY_US / 2)) / 8;
            self.pending_hedges.drain(..=index);
        }
    }
}

#[cfg(test)]
mod tests {
    use bucketlog_proof::{BucketId, Digest};

    use super::*;

    #[test]
    fn all_providers_together_stay_within_the_limit_of_the_network() {
        for provider_count in [12, 60, 600] {
            let mut budget = HedgeBudget::default();
            let take_decided_hedge = |round: &u64| {
                let value =
                    RoundValue { bucket: BucketId([0; 32]), epoch: 0, round: *round, proposal: Digest([0; 32]) };
                let is_taken = budget.take_hedge(value, provider_count, 100 * round);
                budget.record_decision(&value, 100 * round);
                is_taken
            };
            let rate = (0..100_000).filter(take_decided_hedge).count() * provider_count / 10;
            assert!((12_000..12_500).contains(&rate), "{provider_count} providers hedge {rate} rounds a second");
        }
    }
}
