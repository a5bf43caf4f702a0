//! Shows the ledger the journal positions of peers that have stopped before they could anchor their checkpoints.
//!
//! An anchor has only its own provider's position, so the ledger would otherwise confirm backups of both other primaries
//! that lack an anchored write. See journal/bugs/two-backups-replace-saved-write.md.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bucketlog_proof::migration::MAX_MIGRATION_STEPS_PER_TRANSACTION;
use bucketlog_proof::{MigrationOperation, MigrationStep, Operation, ProviderId, SignedCheckpoint};
use bucketlog_protocol::{LogReader, StorageError};
use foldhash::HashMap;
use tokio::sync::Notify;
use tokio::time::sleep;

use super::submit_operation;
use crate::blocking::run_blocking;
use crate::error::SessionError;
use crate::session::Session;

/// The time in which a running peer links to this provider. It anchors its own checkpoints, so it needs no scan.
const LINK_DELAY: Duration = Duration::from_secs(2);
const PAGE_LENGTH: usize = 256;

/// By signer, its latest incarnation and journal sequence in any checkpoint, and that checkpoint.
type LatestCheckpoints = HashMap<ProviderId, ((u32, u64), SignedCheckpoint)>;

/// Runs one scan of the buckets after each notification of `backlog`, if a peer has no link.
pub(super) async fn post_peer_positions(session: Arc<Session>, backlog: Arc<Notify>) -> Result<(), SessionError> {
    loop {
        backlog.notified().await;
        sleep(LINK_DELAY).await;
        let mut absent_peers = session.peers.link_plan.lock().select_peers();
        absent_peers.retain(|peer| session.peers.get_outbox(peer).is_none());
        if absent_peers.is_empty() {
            continue;
        }
        let Ok(checkpoints) = find_latest_checkpoints(&session, absent_peers).await else { continue };
        let steps =
            Vec::from_iter(checkpoints.into_values().map(|(_, signed)| MigrationStep::ProveSize(signed.into())));
        for chunk in steps.chunks(MAX_MIGRATION_STEPS_PER_TRANSACTION) {
            let operation = Operation::Migration(MigrationOperation::Report(chunk.to_vec()));
            while let Err(error) = submit_operation(&session.node, operation.clone()).await {
                tracing::debug!(%error, "cannot post the positions of absent peers; retrying");
                sleep(LINK_DELAY).await;
            }
        }
    }
}

/// Skips a checkpoint that cannot be read.
async fn find_latest_checkpoints(
    session: &Session,
    signers: BTreeSet<ProviderId>,
) -> Result<LatestCheckpoints, StorageError> {
    let (mut latest, mut last_bucket) = (LatestCheckpoints::default(), None);
    loop {
        let store = session.store.clone();
        let (next_bucket, checkpoints) = run_blocking(move || {
            let buckets = store.list_buckets(last_bucket.as_ref(), PAGE_LENGTH)?;
            let checkpoints = buckets.iter().filter_map(|bucket| store.get_checkpoint(bucket).ok()?);
            Ok::<_, StorageError>((buckets.last().copied(), Vec::from_iter(checkpoints)))
        })
        .await?;
        for signed in checkpoints {
            for signature in signed.signatures.iter().filter(|signature| signers.contains(&signature.signer)) {
                let order = (signature.position.incarnation, signature.position.journal_sequence);
                if latest.get(&signature.signer).is_none_or(|(known, _)| *known < order) {
                    latest.insert(signature.signer, (order, signed.clone()));
                }
            }
        }
        if next_bucket.is_none() {
            return Ok(latest);
        }
        last_bucket = next_bucket;
    }
}
