//! Posts the seals of this provider's active epochs after an accepted loss.
//!
//! The ledger takes the provider's confirmation of its restoration to mean that it has signed no other seal.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bucketlog_proof::migration::MAX_MIGRATION_STEPS_PER_TRANSACTION;
use bucketlog_proof::{BucketId, MigrationOperation, MigrationStep, Operation, SignedCheckpoint};
use bucketlog_protocol::LogReader;
use bucketlog_protocol::storage::Role;
use tokio::time::{Instant, sleep};

use super::submit_operation;
use crate::blocking::run_blocking;
use crate::session::Session;

/// The longest wait for unfinished seal rounds. One without a quorum must not delay the confirmation for all other buckets.
const SEAL_ROUND_TIMEOUT: Duration = Duration::from_secs(15);
const POLL_INTERVAL: Duration = Duration::from_millis(200);

enum Seal {
    Signed(Box<SignedCheckpoint>),
    /// The round is unfinished on this disk. A peer may already have two co-signatures.
    Proposed,
}

/// Returns once the ledger has every seal that the store holds.
pub(super) async fn post_seals(session: &Arc<Session>) -> io::Result<()> {
    let (deadline, mut buckets) = (Instant::now() + SEAL_ROUND_TIMEOUT, session.store.list_pending_buckets());
    loop {
        let (task_session, unchecked) = (session.clone(), std::mem::take(&mut buckets));
        let find_seals = move || Vec::from_iter(unchecked.into_iter().map(|id| (id, find_seal(&task_session, &id))));
        let mut steps = Vec::new();
        for (bucket, seal) in run_blocking(find_seals).await {
            match seal {
                Some(Seal::Signed(signed)) => steps.push(MigrationStep::PostSeal(signed)),
                Some(Seal::Proposed) => buckets.push(bucket),
                None => {}
            }
        }
        for chunk in steps.chunks(MAX_MIGRATION_STEPS_PER_TRANSACTION) {
            let operation = Operation::Migration(MigrationOperation::Report(chunk.to_vec()));
            submit_operation(&session.node, operation).await.map_err(io::Error::other)?;
        }
        if buckets.is_empty() || Instant::now() >= deadline {
            return Ok(());
        }
        sleep(POLL_INTERVAL).await;
    }
}

/// Returns `None` for a damaged bucket too, in which this provider is the faulty primary. Blocks.
fn find_seal(session: &Session, bucket: &BucketId) -> Option<Seal> {
    let state =
        session.store.load_bucket(bucket).ok()?.filter(|state| matches!(state.info.role, Role::Active { .. }))?;
    if state.checkpoint.is_sealed && state.checkpoint.epoch == state.info.record.epoch {
        return session.store.get_checkpoint(bucket).ok()?.map(Box::new).map(Seal::Signed);
    }
    let pending = state.pending?;
    match pending.get_target().filter(|target| target.checkpoint.is_sealed) {
        Some(target) => Some(Seal::Signed(Box::new(target.clone()))),
        None => pending.list_candidates().iter().any(|(proposal, ..)| proposal.is_seal()).then_some(Seal::Proposed),
    }
}
