//! Submits rounds to the ledger, batched across buckets and at a bounded rate.

use std::sync::Arc;
use std::time::Duration;

use bucketlog_proof::limits::MAX_SUBMISSIONS_PER_TRANSACTION;
use bucketlog_proof::{Operation, Submission};
use bucketlog_protocol::Input;
use bucketlog_rpc::ledger::Outcome;
use foldhash::HashSet;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep_until};

use super::batching::Batcher;
use super::submit_operation;
use crate::error::SessionError;
use crate::session::Session;

/// The shortest average interval between two transactions, of which one is in flight at a time.
const TRANSACTION_INTERVAL: Duration = Duration::from_millis(20);
/// This much unused time is saved up, so that a provider with few submissions does not wait for that interval.
const BURST_DURATION: Duration = Duration::from_millis(100);
const MAX_QUEUED_SUBMISSIONS: usize = 8 * MAX_SUBMISSIONS_PER_TRANSACTION;

pub(crate) struct SubmissionQueue(mpsc::Sender<Submission>);

impl SubmissionQueue {
    pub fn new() -> (Self, mpsc::Receiver<Submission>) {
        let (sender, receiver) = mpsc::channel(MAX_QUEUED_SUBMISSIONS);
        (Self(sender), receiver)
    }

    /// Drops the submission if the queue is full. Its shard repeats it.
    pub fn add_submission(&self, submission: Submission) {
        self.0.try_send(submission).ok();
    }
}

pub(crate) async fn post_submissions(
    session: Arc<Session>,
    receiver: mpsc::Receiver<Submission>,
) -> Result<(), SessionError> {
    let mut batcher = Batcher::new(receiver, MAX_SUBMISSIONS_PER_TRANSACTION);
    let (mut latest_decisions, mut spent_until) = (Vec::new(), Instant::now());
    while let Some(submissions) = batcher.receive_batch().await {
        let start_time = Instant::now();
        // Shards repeat a submission while a slow transaction decides it. Among the rest, a repeat may have newer
        // signatures, so the last one of each value is kept.
        let mut values: HashSet<_> = latest_decisions.drain(..).collect();
        let batch: Vec<_> =
            submissions.into_iter().rev().filter(|submission| values.insert(submission.value)).collect();
        if batch.is_empty() {
            continue;
        }
        session.counters.submissions.add(batch.len());
        match submit_operation(&session.node, Operation::SubmitRounds(batch)).await {
            Ok(Outcome::Decisions(decisions)) => {
                latest_decisions.extend(decisions.into_iter().flatten());
                session.shards.send_inputs(latest_decisions.iter().copied().map(Input::Decision).collect(), 0).await;
            }
            Ok(outcome) => tracing::warn!(?outcome, "the ledger answered submissions with no decisions"),
            Err(error) => tracing::warn!(%error, "cannot submit rounds"),
        }
        batcher.record_duration(start_time.elapsed());
        spent_until = spent_until.max(start_time) + Duration::from_millis(crate::get_tuning(0, 20));
        if crate::is_disabled("burst") {
            sleep_until(start_time + TRANSACTION_INTERVAL).await;
        } else if spent_until > Instant::now() + BURST_DURATION {
            sleep_until(spent_until - BURST_DURATION).await;
        }
    }
    Ok(())
}
