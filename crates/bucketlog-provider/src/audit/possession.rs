//! Makes the possession claims that auditors ask for, in batches, so that they cannot flood the ledger.

use std::sync::Arc;
use std::time::Duration;

use bucketlog_proof::audit::{AuditOperation, MAX_CLAIMS_PER_TRANSACTION};
use bucketlog_proof::market::{MarketAnswer, MarketQuery};
use bucketlog_proof::{BatchPosition, BucketId, Checkpoint, PublicKey};
use bucketlog_protocol::api::Refusal;
use foldhash::HashMap;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::sleep;

use super::submit_audit;
use crate::error::SessionError;
use crate::session::Session;

const SUBMISSION_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(crate) struct PendingClaims {
    byte_counts: Mutex<HashMap<BucketId, u64>>,
    addition: Notify,
}

impl PendingClaims {
    /// Queues a claim of the stored `checkpoint`.
    pub fn queue_claim(&self, checkpoint: &Checkpoint) -> Result<(), Refusal> {
        let mut byte_counts = self.byte_counts.lock();
        if byte_counts.len() >= MAX_CLAIMS_PER_TRANSACTION {
            return Err(Refusal::Overloaded);
        }
        let byte_count = byte_counts.entry(checkpoint.bucket).or_default();
        *byte_count = checkpoint.byte_count.max(*byte_count);
        self.addition.notify_one();
        Ok(())
    }
}

pub(super) async fn submit_claims(session: Arc<Session>) -> Result<(), SessionError> {
    let (pending, identity) = (&session.audits.claims, &session.identity);
    let position = BatchPosition { incarnation: identity.incarnation, boot_id: identity.boot_id, journal_sequence: 0 };
    loop {
        pending.addition.notified().await;
        let byte_counts = Vec::from_iter(pending.byte_counts.lock().drain());
        if !byte_counts.is_empty()
            && let Err(error) = submit_audit(&session, AuditOperation::ClaimPossession { position, byte_counts }).await
        {
            tracing::debug!(%error, "cannot submit possession claims");
        }
        sleep(SUBMISSION_INTERVAL).await;
    }
}

/// Returns true if the ledger names `key` as the payer or the manager of `bucket`.
pub(crate) async fn is_payer_or_manager(session: &Session, bucket: BucketId, key: PublicKey) -> bool {
    let query = MarketQuery::Buckets(vec![bucket]);
    let Ok(MarketAnswer::Buckets(answer)) = session.node.ledger.query_market(&query).await else { return false };
    answer.summaries.iter().flatten().any(|(summary, _)| summary.agreement.payer == key)
        || answer.delegations.iter().any(|delegation| delegation.manager == key)
}
