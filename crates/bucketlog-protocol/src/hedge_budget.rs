//! Limits a provider's **hedges**: submissions of rounds whose last vote may still arrive. See `journal/stragglers.md`.

use std::collections::VecDeque;

use bucketlog_proof::market::MONTH_MS;
use bucketlog_proof::{Credits, RoundValue};

/// The hedges of all providers together. The rest of the ledger's 20,000 decisions a second is kept for failed primaries.
const NETWORK_HEDGES_PER_SECOND: u64 = 12_000;
/// The fees of a provider's hedges are at most its income divided by this, because a peer can stay slow for months.
const INCOME_DIVISOR: u128 = 10;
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
    /// The mean interval of the hedges that the provider's income pays for. It is 0 until that income is known.
    affordable_interval_us: u64,
    /// Some undecided hedges and their times, oldest first.
    pending_hedges: VecDeque<(RoundValue, u64)>,
    is_ledger_slow: bool,
    /// The smoothed time from a hedge to its decision.
    pub decision_delay_us: u64,
}

impl HedgeBudget {
    pub fn set_income(&mut self, monthly_income: Credits, decision_fee: Credits) {
        let scaled_fee = u128::from(MONTH_MS) * 1000 * INCOME_DIVISOR * decision_fee.0;
        let interval_us = (scaled_fee / monthly_income.0.max(1)).min(u128::from(MONTH_MS) * 1000) as u64;
        if interval_us < std::mem::replace(&mut self.affordable_interval_us, interval_us) {
            self.spent_until_us = self.spent_until_us.min(self.last_hedge_us + BURST_US + interval_us);
        }
    }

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
        let cost_us = (provider_count as u64 * 1_000_000 / NETWORK_HEDGES_PER_SECOND).max(self.affordable_interval_us);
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

    /// Offers a hedge every 100 µs during `seconds`, and returns the number that `budget` allows.
    fn count_hedges(budget: &mut HedgeBudget, provider_count: usize, seconds: std::ops::Range<u64>) -> usize {
        let take_decided_hedge = |round: &u64| {
            let value = RoundValue { bucket: BucketId([0; 32]), epoch: 0, round: *round, proposal: Digest([0; 32]) };
            let is_taken = budget.take_hedge(value, provider_count, 100 * round);
            budget.record_decision(&value, 100 * round);
            is_taken
        };
        (10_000 * seconds.start..10_000 * seconds.end).filter(take_decided_hedge).count()
    }

    #[test]
    fn all_providers_together_stay_within_the_limit_of_the_network() {
        for provider_count in [12, 60, 600] {
            let rate = count_hedges(&mut HedgeBudget::default(), provider_count, 0..10) * provider_count / 10;
            assert!((12_000..12_500).contains(&rate), "{provider_count} providers hedge {rate} rounds a second");
        }
    }

    #[test]
    fn fees_of_hedges_stay_within_a_tenth_of_the_current_income() {
        let mut budget = HedgeBudget::default();
        // A fee of 1,000 units each second is 2.592 credits a month.
        for (seconds, monthly_credits, expected) in [(0..10, 0, 1..2), (10..20, 2592, 1000..1030), (20..30, 26, 10..12)]
        {
            budget.set_income(Credits::from_whole(monthly_credits), Credits(1000));
            let count = count_hedges(&mut budget, 12, seconds);
            assert!(expected.contains(&count), "{count} hedges with {monthly_credits} credits a month");
        }
    }
}
