//! Lowers the plans of any number of buckets, each of which succeeds or fails alone.

use std::time::Duration;

use bucketlog_proof::market::{BucketSummary, MarketAction, Plan};
use bucketlog_proof::{BucketId, SigningKey};
use bucketlog_rpc::ledger::Outcome;
use bucketlog_runtime::time::sleep;

use crate::{Client, Error};

/// The reductions that are open at once. Each pauses its bucket's writes like a migration.
const CHUNK_LENGTH: usize = 256;
const POLL_INTERVAL: Duration = Duration::from_millis(100);

impl Client {
    /// Lowers the plan of each of `buckets` to `max_plan`, and passes each resulting plan to `report_result`.
    ///
    /// A plan stays large enough for what its bucket holds and has written. The term keeps its end, and the savings
    /// beyond one day return to those who paid. `sender` is the owner or the payer. The call can be repeated.
    pub async fn lower_plans(
        &self,
        sender: &SigningKey,
        buckets: &[BucketId],
        max_plan: Plan,
        mut report_result: impl FnMut(BucketId, Result<Plan, Error>),
    ) -> Result<(), Error> {
        for chunk in buckets.chunks(CHUNK_LENGTH) {
            let mut requests = Vec::new();
            for (&bucket, status) in chunk.iter().zip(self.get_bucket_statuses(chunk).await?) {
                match status.map(|status| status.summary) {
                    None => report_result(bucket, Err(Error::BucketNotFound { bucket })),
                    Some(BucketSummary { agreement, .. }) if agreement.plan.lower_to(max_plan) == agreement.plan => {
                        report_result(bucket, Ok(agreement.plan))
                    }
                    Some(summary) => requests.push((bucket, summary.latest_epoch.saturating_add(1))),
                }
            }
            if requests.is_empty() {
                continue;
            }
            let buckets = requests.iter().map(|(bucket, _)| *bucket).collect();
            // Without these results, a rejection shows as an epoch that was never activated.
            if let Outcome::Items(results) =
                self.submit_action(sender, MarketAction::LowerPlans { buckets, max_plan }).await?
            {
                let mut results = results.into_iter();
                requests.retain(|(bucket, _)| {
                    let reason = results.next().and_then(Result::err);
                    reason.map(|reason| report_result(*bucket, Err(Error::LedgerRejected(reason)))).is_none()
                });
            }
            self.wait_for_reductions(requests, &mut report_result).await?;
        }
        Ok(())
    }

    /// Each request is a bucket and the epoch of its reduction. The ledger aborts that epoch after 30 s.
    async fn wait_for_reductions(
        &self,
        mut requests: Vec<(BucketId, u32)>,
        report_result: &mut impl FnMut(BucketId, Result<Plan, Error>),
    ) -> Result<(), Error> {
        while !requests.is_empty() {
            sleep(POLL_INTERVAL).await;
            let buckets: Vec<_> = requests.iter().map(|(bucket, _)| *bucket).collect();
            let mut statuses = self.get_bucket_statuses(&buckets).await?.into_iter();
            requests.retain(|&(bucket, epoch)| {
                let result = match statuses.next().flatten().map(|status| status.summary) {
                    None => Err(Error::BucketNotFound { bucket }),
                    Some(summary) if summary.target.is_some() && summary.latest_epoch == epoch => return true,
                    Some(summary) if summary.record.epoch == epoch => Ok(summary.agreement.plan),
                    Some(summary) => {
                        let abort = summary.last_abort.filter(|(aborted_epoch, _)| *aborted_epoch == epoch);
                        Err(Error::MigrationAborted { epoch, reason: abort.map(|(_, reason)| reason) })
                    }
                };
                report_result(bucket, result);
                false
            });
        }
        Ok(())
    }
}
