//! Moves buckets away from avoided providers, and a share of them each day to cheaper or faster ones.

use std::sync::atomic::Ordering;

use anyhow::Result;
use bucketlog_client::{Move, MoveOptions, MoveOutcome, RebalanceOptions};
use bucketlog_proof::market::{BucketFilter, DAY_MS, PeriodicJob};

use super::Daemon;

impl Daemon {
    pub(super) async fn move_due_buckets(&self) -> Result<u64> {
        let (client, interval_ms) = (&self.client, self.options.interval);
        let options = RebalanceOptions { max_monthly_cost: self.options.max_monthly_cost, ..Default::default() };
        self.execute_plan(&options).await?;
        let bucket_count = client.list_bucket_ids(BucketFilter::new(self.key.account_key())).await?.len();
        self.statistics.bucket_count.store(bucket_count as u64, Ordering::Relaxed);
        let start_ms = client.get_ledger_time_ms().await? / interval_ms * interval_ms;
        let end_ms = start_ms + interval_ms;
        let move_count = count_moves(bucket_count, self.options.daily_move_percent, start_ms..end_ms);
        let goal = self.options.move_by.to_goal();
        if goal.is_some() && move_count > 0 && client.acquire_lease(&self.key, PeriodicJob::Rebalance, end_ms).await? {
            self.execute_plan(&RebalanceOptions { goal, max_move_count: Some(move_count), ..options }).await?;
        }
        Ok(end_ms.saturating_sub(client.get_ledger_time_ms().await?))
    }

    async fn execute_plan(&self, options: &RebalanceOptions) -> Result<()> {
        let plan = self.client.plan_rebalance(self.key.account_key(), options, || ()).await?;
        self.statistics.unmovable_bucket_count.store(plan.stuck_buckets.len() as u64, Ordering::Relaxed);
        let count_outcome = |item: &Move, outcome| match outcome {
            MoveOutcome::Moved => _ = self.statistics.moves.fetch_add(1, Ordering::Relaxed),
            MoveOutcome::Failed(error) => {
                self.statistics.failed_moves.fetch_add(1, Ordering::Relaxed);
                tracing::warn!(bucket = %item.bucket, %error, "cannot move the bucket");
            }
            MoveOutcome::Superseded | MoveOutcome::Pending => {}
        };
        Ok(self.client.execute_moves(&self.key, &plan.moves, MoveOptions::default(), count_outcome).await?)
    }
}

/// Returns the moves of `period_ms`. The fractions of consecutive periods add up, so a small account also gets its share.
fn count_moves(bucket_count: usize, daily_percent: u32, period_ms: std::ops::Range<u64>) -> usize {
    let count_until = |time_ms: u64| {
        u128::from(time_ms) * bucket_count as u128 * u128::from(daily_percent) / (100 * u128::from(DAY_MS))
    };
    usize::try_from(count_until(period_ms.end) - count_until(period_ms.start)).unwrap_or(usize::MAX)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hourly_moves_add_up_to_the_daily_share() {
        let hour_ms = DAY_MS / 24;
        for (bucket_count, day_count, expected) in [(3_000_000, 1, 30_000), (250, 2, 5), (10, 10, 1)] {
            let starts = (0..24 * day_count).map(|hour| 20_000 * DAY_MS + hour * hour_ms);
            let total: usize = starts.map(|start_ms| count_moves(bucket_count, 1, start_ms..start_ms + hour_ms)).sum();
            assert_eq!(total, expected);
        }
    }
}
