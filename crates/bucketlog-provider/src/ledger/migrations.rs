//! Reports migration steps to the ledger, batched across buckets, and looks up where a bucket has moved.

use std::sync::Arc;
use std::time::Duration;

use bucketlog_proof::market::{MarketAnswer, MarketQuery};
use bucketlog_proof::migration::MAX_MIGRATION_STEPS_PER_TRANSACTION;
use bucketlog_proof::{BucketId, MigrationOperation, MigrationRecord, MigrationStep, Operation};
use bucketlog_protocol::Input;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep_until};

use super::batching::Batcher;
use super::submit_operation;
use crate::error::SessionError;
use crate::peer::update_links;
use crate::session::Session;

/// The shortest interval between two transactions, of which one is in flight at a time. Writes wait for an activation.
const TRANSACTION_INTERVAL: Duration = Duration::from_millis(10);
/// A step that does not fit the queue is dropped. Its shard repeats it.
pub(crate) const MAX_QUEUED_STEPS: usize = 16 * MAX_MIGRATION_STEPS_PER_TRANSACTION;

pub(crate) async fn post_migration_steps(
    session: Arc<Session>,
    receiver: mpsc::Receiver<MigrationStep>,
) -> Result<(), SessionError> {
    let mut batcher = Batcher::new(receiver, MAX_MIGRATION_STEPS_PER_TRANSACTION);
    while let Some(steps) = batcher.receive_batch().await {
        // Otherwise a volume that lacks the confirmed copy could return without a recovery.
        if steps.iter().any(|step| matches!(step, MigrationStep::Confirm { .. })) {
            session.position_claim.wait_until_claimed().await;
        }
        let start_time = Instant::now();
        let operation = Operation::Migration(MigrationOperation::Report(steps));
        if let Err(error) = submit_operation(&session.node, operation).await {
            tracing::warn!(%error, "cannot report migration steps");
        }
        batcher.record_duration(start_time.elapsed());
        sleep_until(start_time + TRANSACTION_INTERVAL).await;
    }
    Ok(())
}

/// Carries out a shard's `Output::Locate`.
pub(crate) fn locate_bucket(session: &Arc<Session>, bucket: BucketId) {
    let task_session = session.clone();
    session.spawn_task("bucket lookup", async move {
        let Ok(Some(entry)) = task_session.node.ledger.get_bucket(bucket).await else { return Ok(()) };
        // Only the last primaries' feeds have the closure, which ends any open migration.
        let input = if entry.migration.target.is_none() && is_closed(&task_session, bucket).await {
            Input::Migration(MigrationRecord::Closed { bucket })
        } else {
            let has_new_partner = task_session.peers.link_plan.lock().apply_location(entry.record);
            if has_new_partner {
                update_links(&task_session, None);
            }
            Input::Located(entry.record, entry.migration.target.map(Box::new))
        };
        task_session.shards.send_inputs(vec![input], 0).await;
        Ok(())
    });
}

async fn is_closed(session: &Session, bucket: BucketId) -> bool {
    let answer = session.node.ledger.query_market(&MarketQuery::Agreement(bucket)).await;
    matches!(answer, Ok(MarketAnswer::Agreement(Some(agreement))) if agreement.is_closed)
}
