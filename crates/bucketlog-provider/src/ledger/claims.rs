//! Claims recovered buckets on the ledger, batched across buckets.

use std::sync::Arc;
use std::time::Duration;

use bucketlog_proof::Operation;
use bucketlog_proof::recovery::{BucketClaim, MAX_CLAIMS_PER_TRANSACTION, RecoveryOperation};
use bucketlog_protocol::Input;
use bucketlog_rpc::ledger::Outcome;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep_until};

use super::batching::Batcher;
use super::submit_operation;
use crate::error::SessionError;
use crate::session::Session;

/// The shortest interval between two transactions, of which one is in flight at a time.
const TRANSACTION_INTERVAL: Duration = Duration::from_millis(10);
/// A claim that does not fit the queue is dropped. Its shard repeats it.
pub(crate) const MAX_QUEUED_CLAIMS: usize = 64 * MAX_CLAIMS_PER_TRANSACTION;

pub(crate) async fn post_claims(
    session: Arc<Session>,
    receiver: mpsc::Receiver<BucketClaim>,
) -> Result<(), SessionError> {
    let mut batcher = Batcher::new(receiver, MAX_CLAIMS_PER_TRANSACTION);
    let incarnation = session.identity.incarnation;
    while let Some(claims) = batcher.receive_batch().await {
        let start_time = Instant::now();
        let operation = Operation::Recovery(RecoveryOperation::ClaimBuckets { incarnation, claims: claims.clone() });
        match submit_operation(&session.node, operation).await {
            Ok(Outcome::Items(results)) => {
                let accepted = claims.into_iter().zip(results).filter(|(_, result)| result.is_ok());
                session.shards.send_inputs(accepted.map(|(claim, _)| Input::Claimed(claim)).collect(), 0).await;
            }
            result => tracing::warn!(?result, "cannot claim recovered buckets"),
        }
        batcher.record_duration(start_time.elapsed());
        sleep_until(start_time + TRANSACTION_INTERVAL).await;
    }
    Ok(())
}
