//! Finds a peer's own signature for entries that it fails, without which the ledger does not slash it.

use std::sync::Arc;
use std::time::Duration;

use bucketlog_proof::audit::{MAX_SAMPLE_COUNT, SignedVote};
use bucketlog_proof::random::create_generator;
use bucketlog_proof::{DirectVerifier, ProviderId, RoundValue, SignedCheckpoint};
use bucketlog_protocol::storage::BucketState;
use bucketlog_protocol::{LogReader, StorageError};
use bucketlog_store::Store;
use rand::RngExt;
use rand::seq::SliceRandom;
use tokio::time::sleep;

use super::sample::{AUDIT_TIMEOUT, AuditFailure, PreparedAudit};
use crate::reader::find_round_start;
use crate::session::Session;

/// The pause between two audits of the buckets that a suspect has voted in.
const VOTE_AUDIT_INTERVAL: Duration = Duration::from_millis(2);

/// Returns a late checkpoint of the active epoch that `peer` has co-signed and that contains entry `sequence`, and
/// whether an earlier round contains the entry too. Only then is the peer liable for it whatever it answers. Blocks.
pub(super) fn find_cosigned_checkpoint(
    store: &Store,
    BucketState { checkpoint: latest, .. }: &BucketState,
    peer: &ProviderId,
    sequence: u64,
    max_searched_count: u64,
) -> Result<Option<(SignedCheckpoint, bool)>, StorageError> {
    let find_checkpoint =
        |sequence| Ok(store.find_earliest_checkpoint(&latest.bucket, sequence)?.map(|stored| stored.signed));
    let first_round = find_checkpoint(sequence)?.map_or(u64::MAX, |signed| signed.checkpoint.round);
    let step = (latest.size.saturating_sub(sequence) / max_searched_count + 1) as usize;
    let earlier = (sequence..latest.size).rev().step_by(step).map(find_checkpoint);
    for signed in std::iter::once(store.get_checkpoint(&latest.bucket)).chain(earlier) {
        if let Some(signed) = signed?.filter(|signed| signed.checkpoint.epoch == latest.epoch)
            && signed.signatures.iter().any(|signature| signature.signer == *peer)
        {
            let is_liable = signed.checkpoint.round > first_round;
            return Ok(Some((signed, is_liable)));
        }
    }
    Ok(None)
}

/// Audits the buckets in which `peer` has voted, until it fails entries that precede one of those votes.
pub(super) async fn find_failure_under_vote(
    session: &Arc<Session>,
    peer: ProviderId,
) -> Option<(AuditFailure, SignedVote)> {
    let mut votes = session.peers.list_sampled_votes(&peer);
    votes.shuffle(&mut create_generator());
    for vote in votes {
        sleep(VOTE_AUDIT_INTERVAL).await;
        if vote.verify(&session.identity.network, &DirectVerifier).is_ok()
            && let Some(failure) = audit_before_round(session, peer, &vote).await
        {
            return Some((failure, vote));
        }
    }
    None
}

async fn audit_before_round(session: &Arc<Session>, peer: ProviderId, vote: &SignedVote) -> Option<AuditFailure> {
    let RoundValue { bucket, epoch, round, .. } = vote.value;
    let prepare = move |session: &Session, state: BucketState| {
        let is_same_epoch = state.checkpoint.epoch == epoch;
        let size =
            find_round_start(&session.store, &bucket, round, if is_same_epoch { state.checkpoint.size } else { 0 })?;
        let count = size.min(MAX_SAMPLE_COUNT.into());
        let first_sequence = create_generator().random_range(0..=size - count);
        PreparedAudit::new(session, &state, (first_sequence..first_sequence + count).collect())
    };
    let prepared = session.reader.background_threads.read_with_repair(session, bucket, prepare).await.ok()?;
    prepared.audit_peer(session, peer, AUDIT_TIMEOUT).await
}
