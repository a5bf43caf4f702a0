//! Divides a budget among the buckets that are due, so that the one whose term ends first gets the most.

use std::cmp::Reverse;
use std::ops::RangeInclusive;

use anyhow::Result;
use bucketlog_proof::market::{MONTH_MS, RenewalQuote};
use bucketlog_proof::{BucketId, Credits};

pub type Quotes = Vec<(BucketId, RenewalQuote)>;

/// The renewal of some buckets until one ledger time.
pub struct RenewalPlan {
    pub paid_until_ms: u64,
    /// The buckets that it changes.
    pub quotes: Quotes,
    /// The buckets that the budget cannot renew until the earliest acceptable time.
    pub skipped_buckets: Vec<BucketId>,
}

pub fn sum_costs(quotes: &[(BucketId, RenewalQuote)]) -> Credits {
    quotes.iter().map(|(_, quote)| quote.cost).sum()
}

/// Returns the renewal of `buckets` until the latest time in `end_times_ms` that `budget` pays for, within `precision_ms`.
///
/// `fetch_quotes` returns the quotes of those buckets that a renewal until the given time changes.
pub async fn plan_renewal(
    mut buckets: Vec<BucketId>,
    end_times_ms: RangeInclusive<u64>,
    precision_ms: u64,
    budget: Credits,
    fetch_quotes: impl AsyncFn(Vec<BucketId>, u64) -> Result<Quotes>,
) -> Result<RenewalPlan> {
    let (paid_until_ms, mut end_ms) = end_times_ms.into_inner();
    let mut quotes = fetch_quotes(buckets.clone(), paid_until_ms).await?;
    // The bucket that lacks the most time is first. One that does not fit must not block the others.
    let get_missing_ms = |quote: &RenewalQuote| quote.cost.0 * u128::from(MONTH_MS) / quote.monthly_cost.0.max(1);
    quotes.sort_by_key(|(_, quote)| Reverse(get_missing_ms(quote)));
    let (mut remaining, mut skipped_buckets) = (budget, Vec::new());
    quotes.retain(|(bucket, quote)| {
        let rest = remaining.checked_sub(quote.cost);
        remaining = rest.unwrap_or(remaining);
        skipped_buckets.extend(rest.is_none().then_some(*bucket));
        rest.is_some()
    });
    skipped_buckets.sort_unstable();
    buckets.retain(|bucket| skipped_buckets.binary_search(bucket).is_err());

    let (mut plan, mut time_ms) = (RenewalPlan { paid_until_ms, quotes, skipped_buckets }, end_ms);
    while time_ms > plan.paid_until_ms {
        let quotes = fetch_quotes(buckets.clone(), time_ms).await?;
        if sum_costs(&quotes) <= budget {
            (plan.paid_until_ms, plan.quotes) = (time_ms, quotes);
        } else {
            (end_ms, buckets) = (time_ms, quotes.into_iter().map(|(bucket, _)| bucket).collect());
        }
        let range_ms = end_ms - plan.paid_until_ms;
        time_ms = plan.paid_until_ms + if range_ms > precision_ms { range_ms / 2 } else { 0 };
    }
    Ok(plan)
}

#[cfg(test)]
mod tests {
    use bucketlog_proof::market::DAY_MS;
    use futures::executor::block_on;
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    /// Each item of `terms` is a bucket's daily cost and the day on which its term ends. Returns the skipped indexes.
    fn renew_for_one_day(terms: &mut [(u64, u64)], day: u64, budget: Credits) -> Vec<u8> {
        let fetch_quotes = async |buckets: Vec<BucketId>, time_ms: u64| {
            let quote_bucket = |bucket: BucketId| {
                let (rate, end_day) = terms[usize::from(bucket.0[0])];
                // A late renewal buys at least the time since the term's end.
                let new_end_day = time_ms.div_ceil(DAY_MS).max(day + day.saturating_sub(end_day));
                let cost = Credits((rate * new_end_day.saturating_sub(end_day.max(day))).into());
                let (paid_until_ms, monthly_cost) = (new_end_day * DAY_MS, Credits((rate * 30).into()));
                (cost.0 > 0).then_some((bucket, RenewalQuote { cost, paid_until_ms, monthly_cost, is_changed: true }))
            };
            Ok(buckets.into_iter().filter_map(quote_bucket).collect())
        };
        let due_indexes = (0..terms.len()).filter(|index| terms[*index].1 < day + 30);
        let buckets = due_indexes.map(|index| BucketId([index as u8; 32])).collect();
        let end_times_ms = (day + 1) * DAY_MS..=(day + 60) * DAY_MS;
        let plan = block_on(plan_renewal(buckets, end_times_ms, DAY_MS / 24, budget, fetch_quotes)).unwrap();
        assert!(sum_costs(&plan.quotes) <= budget);
        for (bucket, quote) in plan.quotes {
            terms[usize::from(bucket.0[0])].1 = quote.paid_until_ms / DAY_MS;
        }
        plan.skipped_buckets.iter().map(|bucket| bucket.0[0]).collect()
    }

    #[test]
    fn budget_of_twice_the_daily_cost_lets_no_bucket_lapse() {
        for seed in 0..100 {
            let mut random = StdRng::seed_from_u64(seed);
            let bucket_count = random.random_range(1..20);
            let create_term = |_| (10_u64.pow(random.random_range(0..4)), random.random_range(0..40));
            let mut terms = Vec::from_iter((0..bucket_count).map(create_term));
            let budget = Credits(terms.iter().map(|(rate, _)| 2 * u128::from(*rate)).sum());
            for day in 0..100 {
                assert_eq!(renew_for_one_day(&mut terms, day, budget), [0_u8; 0], "seed {seed}");
                assert!(terms.iter().all(|(_, end_day)| *end_day > day), "seed {seed}, day {day}: {terms:?}");
            }
            assert!(terms.iter().all(|(_, end_day)| *end_day >= 125), "seed {seed}: {terms:?}");
        }
    }

    #[test]
    fn late_renewal_that_exceeds_the_budget_is_skipped_and_the_others_get_a_common_end() {
        let mut terms = [(100, 0), (1, 27), (1, 18), (1, 45)];
        assert_eq!(renew_for_one_day(&mut terms, 20, Credits(21)), [0]);
        assert_eq!(terms.map(|(_, end_day)| end_day), [0, 34, 34, 45]);
    }
}
