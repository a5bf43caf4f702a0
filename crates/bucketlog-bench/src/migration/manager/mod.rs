//! A company that manages all buckets of a run, with no user's key.

mod evasion;
mod evasive_operator;

use std::collections::HashSet;
use std::ops::Range;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use bucketlog_client::{Goal, Move, MoveOptions, MoveOutcome, RebalanceOptions};
use bucketlog_proof::Credits;
use bucketlog_proof::market::{BucketFilter, MONTH_MS, Plan, Purchase, Renewal};
use serde::Serialize;
use tokio::time::sleep_until;

pub use self::evasion::EvasionReport;
pub use self::evasive_operator::TACTICS;
use crate::cluster::TestCluster;
use crate::history::Operation;
use crate::load::buckets::BucketTable;
use crate::load::generator::Generator;
use crate::node::discard::Discard;
use crate::progress::{create_progress_bar, report_progress};
use crate::report::Latencies;

/// The load continues for this long after the manager has finished.
const TAIL_US: u64 = 2_000_000;

#[derive(Clone, Copy, Debug)]
pub struct ManagerPlan {
    /// From the start of the load.
    pub start_delay: Duration,
    pub task: ManagerTask,
}

#[derive(Clone, Copy, Debug)]
pub enum ManagerTask {
    /// Moves this many buckets to cheaper providers, renews all, and ends the load.
    Maintain { move_count: usize },
    /// Waits until provider 0, which is evasive, is avoided. Then audits it until it has used the first `tactic_count`
    /// of [`TACTICS`], and runs the default rebalancing.
    LeaveEvasiveProvider { detection_timeout: Duration, discard: Discard, tactic_count: usize },
}

#[derive(Debug, Default, Serialize)]
pub struct ManagerReport {
    pub moved_count: usize,
    /// From the start of the planning until the last bucket's new primaries are active.
    pub rebalance_seconds: f64,
    /// What the moved buckets cost before and after.
    pub old_monthly_cost: Credits,
    pub new_monthly_cost: Credits,
    /// The p99 of the writes in the second half of the load before the moves.
    pub before_p99_ms: f64,
    /// The writes during the moves, to the buckets that move and to the others.
    pub moved_buckets: Latencies,
    pub other_buckets: Latencies,
    pub renewal: Option<RenewalReport>,
    pub evasion: Option<EvasionReport>,
    #[serde(skip)]
    period_us: Range<u64>,
    #[serde(skip)]
    moved_indexes: HashSet<u32>,
}

#[derive(Debug, Serialize)]
pub struct RenewalReport {
    pub renewed_count: usize,
    /// It includes the listing.
    pub seconds: f64,
    pub listing_seconds: f64,
    /// The writes during `seconds`.
    pub writes: Latencies,
}

impl ManagerReport {
    pub fn add_latencies(mut self, operations: &[Operation]) -> Self {
        let list_writes =
            |period_us: Range<u64>| operations.iter().filter(move |item| period_us.contains(&item.start_us));
        let Range { start, end } = self.period_us;
        self.before_p99_ms = Latencies::from_operations(list_writes(start / 2..start)).saved_p99_ms;
        [self.moved_buckets, self.other_buckets] = [true, false].map(|is_moved| {
            let is_counted = |item: &&Operation| self.moved_indexes.contains(&item.bucket_index) == is_moved;
            Latencies::from_operations(list_writes(start..end).filter(is_counted))
        });
        if let Some(renewal) = &mut self.renewal {
            renewal.writes = Latencies::from_operations(list_writes(end..end + (renewal.seconds * 1e6) as u64));
        }
        self
    }
}

pub struct Manager<'a> {
    pub buckets: &'a BucketTable,
    pub generator: &'a Generator,
}

impl Manager<'_> {
    /// Fails unless every bucket ends as the task requires.
    pub async fn run_plan(&self, plan: ManagerPlan, cluster: Option<&TestCluster>) -> Result<ManagerReport> {
        sleep_until((self.generator.recorder.start + plan.start_delay).into()).await;
        match plan.task {
            ManagerTask::Maintain { move_count } => {
                let result = self.maintain_buckets(move_count).await;
                self.generator.stop_arrivals(self.generator.recorder.get_elapsed_us() + TAIL_US);
                result
            }
            ManagerTask::LeaveEvasiveProvider { detection_timeout, discard, tactic_count } => {
                let cluster = &cluster.context("an evasive provider needs the run's own cluster")?.cluster;
                self.leave_evasive_provider(cluster, detection_timeout, discard, tactic_count).await
            }
        }
    }

    async fn maintain_buckets(&self, move_count: usize) -> Result<ManagerReport> {
        let options =
            RebalanceOptions { goal: Some(Goal::Cheapest), max_move_count: Some(move_count), ..Default::default() };
        let report =
            self.rebalance_buckets(&options, |item| item.target_monthly_cost < item.source_monthly_cost).await?;
        ensure!(report.moved_count == move_count, "{} buckets have moved, expected {move_count}", report.moved_count);
        let renewal = self.renew_buckets().await?;
        let is_loaded = self.generator.recorder.get_elapsed_us() < self.generator.get_end_us();
        ensure!(is_loaded, "the load ended before the manager, which reports {report:?} and {renewal:?}");
        Ok(ManagerReport { renewal: Some(renewal), ..report })
    }

    /// Fails if a planned move is not `is_expected`, or does not complete.
    async fn rebalance_buckets(
        &self,
        options: &RebalanceOptions,
        is_expected: impl Fn(&Move) -> bool,
    ) -> Result<ManagerReport> {
        let (client, key, start) = (self.buckets.client(), self.buckets.payer(), Instant::now());
        let start_us = self.generator.recorder.get_elapsed_us();
        let plan = client.plan_rebalance(key.public_key(), options, || ()).await?;
        ensure!(plan.stuck_buckets.is_empty(), "buckets cannot move, such as {:?}", plan.stuck_buckets[0]);
        let unexpected = plan.moves.iter().find(|item| !is_expected(item));
        ensure!(unexpected.is_none(), "the plan has the move {unexpected:?}");
        let ids: HashSet<_> = plan.moves.iter().map(|item| item.bucket).collect();
        let moved_indexes: HashSet<u32> =
            (0..self.buckets.get_count()).filter(|index| ids.contains(&self.buckets.get_bucket_id(*index))).collect();
        moved_indexes.iter().for_each(|index| self.generator.recorder.moved_buckets.insert_bucket(*index));
        self.report_step(&format!("moving {} buckets", plan.moves.len()));
        let (progress, mut report, mut failures) =
            (create_progress_bar("moving", plan.moves.len()), ManagerReport::default(), Vec::new());
        let add_outcome = |item: &Move, outcome| {
            progress.inc(1);
            match outcome {
                MoveOutcome::Moved => {
                    report.moved_count += 1;
                    report.old_monthly_cost += item.source_monthly_cost;
                    report.new_monthly_cost += item.target_monthly_cost;
                }
                MoveOutcome::Superseded => {}
                outcome => failures.push((item.bucket, outcome)),
            }
        };
        client.execute_moves(key, &plan.moves, MoveOptions::default(), add_outcome).await?;
        ensure!(failures.is_empty(), "{} moves did not complete, such as {:?}", failures.len(), failures[0]);
        let period_us = start_us..self.generator.recorder.get_elapsed_us();
        Ok(ManagerReport { rebalance_seconds: start.elapsed().as_secs_f64(), period_us, moved_indexes, ..report })
    }

    async fn renew_buckets(&self) -> Result<RenewalReport> {
        let (client, key, start) = (self.buckets.client(), self.buckets.payer(), Instant::now());
        let min_paid_until_ms = client.get_ledger_time_ms().await? + 3 * MONTH_MS;
        let filter = BucketFilter { expires_before_ms: Some(min_paid_until_ms), ..BucketFilter::new(key.public_key()) };
        let buckets = client.list_bucket_ids(filter).await?;
        let (listing_seconds, progress) =
            (start.elapsed().as_secs_f64(), create_progress_bar("renewing", buckets.len()));
        self.report_step(&format!("renewing {} buckets", buckets.len()));
        let purchase = Purchase { buckets, min_plan: Plan::default(), min_paid_until_ms, max_cost: Credits(u128::MAX) };
        let renewal = Renewal { purchase, max_monthly_cost: None };
        client.renew_buckets(key, &renewal, |_, result| progress.inc(result.is_ok().into())).await?;
        let (seconds, renewed_count) = (start.elapsed().as_secs_f64(), progress.position() as usize);
        let (unpaid_count, bucket_count) =
            (client.list_bucket_ids(filter).await?.len(), self.buckets.get_count() as usize);
        ensure!(
            (renewed_count, unpaid_count) == (bucket_count, 0),
            "{renewed_count} of {bucket_count} buckets were renewed, and {unpaid_count} still expire earlier"
        );
        Ok(RenewalReport { renewed_count, seconds, listing_seconds, writes: Latencies::default() })
    }

    fn report_step(&self, text: &str) {
        report_progress!("{:9.3} s  manager: {text}", self.generator.recorder.start.elapsed().as_secs_f64());
    }
}
