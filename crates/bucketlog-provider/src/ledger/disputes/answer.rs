//! Finds the checkpoint that answers a dispute.

use bucketlog_proof::dispute::{Defense, DisputeAnswer, DisputedEntry, find_omitting_version, is_revoked_by};
use bucketlog_proof::{BucketId, DeletionProof, EntryHeader, EntryKind, Policy, SignedCheckpoint};
use bucketlog_protocol::api::{prove_deletion, prove_entry};
use bucketlog_protocol::storage::BucketState;
use bucketlog_protocol::{LogReader, StorageError};
use bucketlog_store::Store;

use crate::reader::find_round_start;

/// The most rounds after a receipt's that are searched for the one that made its entry invalid. A valid entry is saved
/// within about 8.
const MAX_SEARCHED_ROUNDS: usize = 256;
/// The same if the log has a policy, even one that has undone a revocation. A leader that was cut off may have missed any number of rounds.
const MAX_ROUNDS_UNTIL_REVOCATION: usize = 1 << 16;
/// Each of a receipt's first rounds is offered, because later ones may follow a purchase of higher limits.
const OFFERED_ROUND_COUNT: usize = 8;

pub(super) const MAX_ANSWERS_PER_DISPUTE: usize = OFFERED_ROUND_COUNT + 3;

/// Returns what the log offers in defense of `promise`, which may be nothing. Blocks.
pub(super) fn build_answers(store: &Store, promise: &DisputedEntry) -> Result<Vec<DisputeAnswer>, StorageError> {
    let bucket = &promise.entry.bucket;
    let Some(state) = store.load_bucket(bucket)? else { return Ok(Vec::new()) };
    let defenses = match store.prove_saved_entry(bucket, &promise.entry.id())? {
        Some((stored, proof)) => {
            let anchor = store.prove_anchor(&stored)?.filter(|anchor| anchor.is_confirmed);
            vec![(stored.signed, Defense::Saved { proof, anchor: anchor.map(|anchor| anchor.inclusion) })]
        }
        None if state.info.horizon.covers(&promise.entry) => Vec::from_iter(prove_expired(store, bucket)?),
        None => match prove_withdrawn(store, &promise.entry)? {
            Some(defense) => vec![defense],
            None => prove_invalid(store, promise, &state)?,
        },
    };
    let build_answer = |(checkpoint, defense)| DisputeAnswer { promise: promise.clone(), checkpoint, defense };
    Ok(defenses.into_iter().map(build_answer).collect())
}

fn prove_withdrawn(store: &Store, entry: &EntryHeader) -> Result<Option<(SignedCheckpoint, Defense)>, StorageError> {
    let Some(withdrawal) = entry.to_withdrawal() else { return Ok(None) };
    let saved = store.prove_saved_entry(&entry.bucket, &withdrawal.id())?;
    Ok(saved.map(|(stored, proof)| (stored.signed, Defense::Withdrawn { proof })))
}

/// Proves the latest collapse entry, which has set the bucket's horizon.
fn prove_expired(store: &Store, bucket: &BucketId) -> Result<Option<(SignedCheckpoint, Defense)>, StorageError> {
    let Some(signed) = store.get_checkpoint(bucket)? else { return Ok(None) };
    let size = signed.checkpoint.size;
    let sequences = store.list_runs(bucket, 0..size)?.into_iter().map(|run| run.collapsed_by);
    let Some(sequence) = sequences.filter(|sequence| *sequence < size).max() else { return Ok(None) };
    let DeletionProof { entry, proof } = prove_deletion(store, bucket, sequence, size)?;
    Ok(Some((signed, Defense::Revoked { policy: entry, proof })))
}

/// Only the ledger knows the limits and the devices that applied then. Unless a policy excludes the entry whoever wrote it,
/// this returns the policy that excludes the most devices, the first checkpoints, and those with the most live bytes and
/// with the most written bytes.
fn prove_invalid(
    store: &Store,
    promise: &DisputedEntry,
    BucketState { info, checkpoint, .. }: &BucketState,
) -> Result<Vec<(SignedCheckpoint, Defense)>, StorageError> {
    let bucket = &promise.entry.bucket;
    let mut sequence = find_round_start(store, bucket, promise.proposal.round, checkpoint.size)?;
    let has_policy = info.policy_version > 0 || info.policy != Policy::default() || !info.may_append(&promise.entry);
    let max_round_count = if has_policy { MAX_ROUNDS_UNTIL_REVOCATION } else { MAX_SEARCHED_ROUNDS };
    let (writer, mut checkpoints, mut exclusion) = (&promise.entry.writer, Vec::new(), None);
    while checkpoints.len() < max_round_count
        && let Some(stored) = store.find_earliest_checkpoint(bucket, sequence)?
        && let size = stored.signed.checkpoint.size
        && size > sequence
    {
        if store.list_runs(bucket, size - 1..size)?.is_empty()
            && let (header, proof) = prove_entry(store, bucket, size - 1, size)?
            && header.kind == EntryKind::Policy
        {
            let policy = store.read_entries(bucket, size - 1..size, 0)?.swap_remove(0).entry;
            if is_revoked_by(&promise.entry, true, &policy) {
                return Ok(vec![(stored.signed, Defense::Revoked { policy, proof })]);
            }
            let version = find_omitting_version(writer, &policy);
            if *writer != info.record.owner
                && is_revoked_by(&promise.entry, false, &policy)
                && exclusion.as_ref().is_none_or(|(highest_version, _)| *highest_version < version)
            {
                exclusion = Some((version, (stored.signed.clone(), Defense::Revoked { policy, proof })));
            }
        }
        checkpoints.push(stored.signed);
        sequence = size;
    }
    let fullest = checkpoints.iter().max_by_key(|signed| signed.checkpoint.live_byte_count);
    let mut candidates: Vec<_> =
        checkpoints.iter().take(OFFERED_ROUND_COUNT).chain(fullest).chain(checkpoints.last()).collect();
    candidates.sort_by_key(|signed| signed.checkpoint.size);
    candidates.dedup();
    let usages = candidates.into_iter().map(|signed| (signed.clone(), Defense::OverLimit));
    Ok(exclusion.map(|(_, defense)| defense).into_iter().chain(usages).collect())
}
