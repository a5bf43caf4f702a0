//! Keeps a bounded number of migrations open until each move has ended.
//!
//! Each step reads all open moves from the ledger in one query, and sends the due requests in one transaction.

use std::time::Duration;

use bucketlog_proof::market::BucketSummary;
use bucketlog_proof::migration::MAX_MIGRATIONS_PER_TRANSACTION;
use bucketlog_proof::{MigrationOperation, MigrationRequest, Operation, Primaries, SigningKey};
use bucketlog_runtime::time::{Instant, sleep};

use super::Move;
use crate::{Client, Error};

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// How often one move is requested, if the ledger aborts it.
const MAX_ATTEMPT_COUNT: u8 = 3;

/// The options of [`Client::execute_moves`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MoveOptions {
    /// The most migrations that are open at once, from 1 to 1,024.
    pub concurrency: usize,
    /// How long one move is waited for.
    pub timeout: Duration,
}

impl Default for MoveOptions {
    fn default() -> Self {
        Self { concurrency: 128, timeout: Duration::from_secs(600) }
    }
}

/// How one move ended.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum MoveOutcome {
    /// The target is the bucket's active set.
    Moved,
    /// The owner or a repair has moved the bucket elsewhere since the plan was made, or it was deleted.
    Superseded,
    /// A migration was still open after [`MoveOptions::timeout`]. The providers continue it by themselves.
    Pending,
    /// The ledger rejected or aborted the migration, and the bucket stays where it was.
    Failed(Error),
}

struct OpenMove<'a> {
    item: &'a Move,
    deadline: Instant,
    attempt_count: u8,
    outcome: Option<MoveOutcome>,
}

impl OpenMove<'_> {
    /// Sets the outcome if the move has ended. Otherwise returns the epoch to request, if one is due.
    fn handle_summary(&mut self, summary: Option<BucketSummary>) -> Option<u32> {
        let summary = summary.filter(|summary| !summary.agreement.is_closed);
        self.outcome = match summary {
            Some(summary) if is_same_set(&summary.record.primaries, &self.item.target) => Some(MoveOutcome::Moved),
            Some(summary) if is_same_set(&summary.record.primaries, &self.item.source) => match summary.target {
                Some(_) => (Instant::now() >= self.deadline).then_some(MoveOutcome::Pending),
                None if self.attempt_count < MAX_ATTEMPT_COUNT => {
                    self.attempt_count += 1;
                    return Some(summary.latest_epoch.saturating_add(1));
                }
                None => {
                    let (epoch, reason) = summary.last_abort.unzip();
                    Some(MoveOutcome::Failed(Error::MigrationAborted { epoch: epoch.unwrap_or(0), reason }))
                }
            },
            _ => Some(MoveOutcome::Superseded),
        };
        None
    }
}

impl Client {
    /// Executes `moves` as their buckets' `manager`, and passes each one's outcome to `report_outcome`.
    ///
    /// Each move ends alone, and fails if its target costs more than planned. The call fails only if the ledger is unavailable, and can then be repeated with the same
    /// moves.
    pub async fn execute_moves(
        &self,
        manager: &SigningKey,
        moves: &[Move],
        options: MoveOptions,
        mut report_outcome: impl FnMut(&Move, MoveOutcome),
    ) -> Result<(), Error> {
        let (mut remaining, mut open_moves) = (moves.iter(), Vec::new());
        loop {
            let deadline = Instant::now() + options.timeout;
            let free_count = options.concurrency.clamp(1, MAX_MIGRATIONS_PER_TRANSACTION) - open_moves.len();
            let start_move = |item| OpenMove { item, deadline, attempt_count: 0, outcome: None };
            open_moves.extend(remaining.by_ref().take(free_count).map(start_move));
            if open_moves.is_empty() {
                return Ok(());
            }
            self.advance_moves(manager, &mut open_moves).await?;
            open_moves
                .retain_mut(|open| open.outcome.take().map(|outcome| report_outcome(open.item, outcome)).is_none());
            if !open_moves.is_empty() {
                sleep(POLL_INTERVAL).await;
            }
        }
    }

    async fn advance_moves(&self, manager: &SigningKey, open_moves: &mut [OpenMove<'_>]) -> Result<(), Error> {
        let buckets: Vec<_> = open_moves.iter().map(|open| open.item.bucket).collect();
        let (mut requested, mut requests) = (Vec::new(), Vec::new());
        for (open, status) in open_moves.iter_mut().zip(self.get_bucket_statuses(&buckets).await?) {
            if let Some(epoch) = open.handle_summary(status.map(|status| status.summary)) {
                let Move { bucket, target, target_monthly_cost, .. } = *open.item;
                let request = MigrationRequest::sign(manager, self.network_id(), bucket, epoch, Some(target));
                requests.push((request, target_monthly_cost));
                requested.push(open);
            }
        }
        if requests.is_empty() {
            return Ok(());
        }
        let operation = Operation::Migration(MigrationOperation::RequestWithLimits(requests));
        let results = self.submit_bucket_operation(operation, requested.len(), manager).await?;
        for (open, result) in requested.into_iter().zip(results) {
            // A repair may have opened since the query, so only the last attempt's rejection is final.
            open.outcome = result.err().filter(|_| open.attempt_count == MAX_ATTEMPT_COUNT).map(MoveOutcome::Failed);
        }
        Ok(())
    }
}

fn is_same_set(left: &Primaries, right: &Primaries) -> bool {
    left.0.iter().all(|provider| right.0.contains(provider))
}
