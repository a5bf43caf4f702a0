//! Reads the entries that an audit or a challenge samples.

use bucketlog_proof::audit::{Challenge, ChallengeAnswer, Exoneration, ExonerationScope};
use bucketlog_proof::{BucketRecord, Checkpoint, Digest, DirectVerifier};
use bucketlog_protocol::api::Refusal;
use bucketlog_protocol::audit::{self, AnswerError};
use bucketlog_protocol::storage::StoredEntry;
use bucketlog_protocol::{LogReader, StorageError};

use super::hook::{claim_later_deletion, is_evasive};
use super::limit_read;
use crate::reader::{MAX_REPAIR_COUNT, ReadError, find_round_start};
use crate::session::Session;

impl From<AnswerError> for ReadError {
    fn from(error: AnswerError) -> Self {
        match error {
            AnswerError::Refused(refusal) => refusal.into(),
            AnswerError::Storage(error) => error.into(),
        }
    }
}

/// Answers a client's `challenge`. Blocks.
pub(crate) fn build_answer(session: &Session, challenge: &Challenge) -> Result<ChallengeAnswer, ReadError> {
    Ok(audit::build_answer(&session.store, challenge, |checkpoint, position| {
        read_position(session, checkpoint, position)
    })?)
}

/// Answers `challenge`, which the ledger tracks as `case`. Blocks.
pub(super) fn build_case_answer(
    session: &Session,
    case: &Digest,
    challenge: &Challenge,
) -> Result<ChallengeAnswer, ReadError> {
    Ok(audit::build_answer_with_entries(
        &session.store,
        challenge,
        &challenge.list_entry_positions(case),
        |checkpoint, position| read_position(session, checkpoint, position),
        |checkpoint, sequence| read_entry(session, checkpoint, sequence),
    )?)
}

/// Returns a verified exoneration for the commitment of round `signed_round`. Blocks.
pub(super) fn build_exoneration(
    session: &Session,
    challenge: &Challenge,
    signed_round: u64,
    log_size: u64,
) -> Result<Exoneration, ReadError> {
    let (store, bucket) = (&session.store, challenge.request.bucket());
    let read = |checkpoint: &Checkpoint, position| read_position(session, checkpoint, position);
    let verify = |exoneration: &Exoneration| exoneration.verify(challenge, &session.identity.network, &DirectVerifier);
    if is_evasive(session)
        && let Some(claim) = claim_later_deletion(session, &bucket).filter(|claim| verify(claim).is_ok())
    {
        return Ok(claim);
    }
    match audit::build_exoneration(store, challenge, read) {
        // The provider is not liable for a damaged entry of the signed round or a later one.
        Err(error @ AnswerError::Storage(StorageError::DamagedEntry { .. })) => {
            let last_sequence = find_round_start(store, &bucket, signed_round, log_size)?.checked_sub(1);
            let held = last_sequence.map(|sequence| store.find_earliest_checkpoint(&bucket, sequence)).transpose()?;
            let held = held.flatten().map(|stored| stored.signed);
            let exoneration = audit::build_partial_exoneration(store, challenge, held, read)?;
            verify(&exoneration).map_err(|_| error)?;
            Ok(exoneration)
        }
        result => {
            let exoneration = result?;
            verify(&exoneration).map_err(|error| Refusal::Invalid(error.to_string()))?;
            Ok(exoneration)
        }
    }
}

/// Returns a verified exoneration from the stored log, which is in the epoch of `record`, without the damaged blobs. Blocks.
///
/// It fails for a damaged delete entry, whose blobs could exceed the allowance for damage.
pub(super) fn build_settlement(
    session: &Session,
    challenge: &Challenge,
    BucketRecord { bucket, epoch, primaries, .. }: BucketRecord,
) -> Result<(ExonerationScope, Exoneration), ReadError> {
    let store = &session.store;
    let signed = store.get_checkpoint(&bucket)?.ok_or(Refusal::CatchingUp)?;
    let mut scope = ExonerationScope { epoch, primaries, losses: Vec::new() };
    let read = |checkpoint: &Checkpoint, position| read_position(session, checkpoint, position);
    let exoneration = loop {
        match audit::build_scoped_exoneration(store, challenge, (&scope, signed.clone()), read) {
            Err(AnswerError::Storage(StorageError::DamagedEntry { sequence, .. }))
                if scope.losses.len() < MAX_REPAIR_COUNT
                    && !list_deleting_sequences(session, challenge, &signed.checkpoint)?.contains(&sequence)
                    && is_entry_lost(session, &signed.checkpoint, sequence)? =>
            {
                scope.losses.push(store.get_entry_bytes(&bucket, sequence)?);
            }
            result => break result?,
        }
    };
    let result = exoneration.verify_in_scope(challenge, &scope, &session.identity.network, &DirectVerifier);
    result.map_err(|error| Refusal::Invalid(error.to_string()))?;
    Ok((scope, exoneration))
}

/// Lists the delete and collapse entries that prove positions of `challenge` to be deleted. Blocks.
fn list_deleting_sequences(
    session: &Session,
    challenge: &Challenge,
    checkpoint: &Checkpoint,
) -> Result<Vec<u64>, StorageError> {
    let mut sequences = Vec::new();
    for position in challenge.list_positions().filter(|position| *position < checkpoint.byte_count) {
        let sequence = session.store.find_entry_at_offset(checkpoint, position)?;
        sequences.extend(
            session.store.list_deleting_sequences(&checkpoint.bucket, sequence..sequence + 1)?.into_iter().flatten(),
        );
    }
    Ok(sequences)
}

/// A loss costs a fee and can cost stake, so a failed read alone is not declared as one. Blocks.
pub(super) fn is_entry_lost(session: &Session, checkpoint: &Checkpoint, sequence: u64) -> Result<bool, StorageError> {
    Ok(limit_read(session, checkpoint, sequence, 1).is_err()
        || session.store.is_entry_lost(&checkpoint.bucket, sequence)?)
}

fn read_position(
    session: &Session,
    checkpoint: &Checkpoint,
    position: u64,
) -> Result<(u64, StoredEntry), StorageError> {
    let sequence = session.store.find_entry_at_offset(checkpoint, position)?;
    Ok((sequence, read_entry(session, checkpoint, sequence)?))
}

/// Requires `sequence < checkpoint.size`.
pub(super) fn read_entry(
    session: &Session,
    checkpoint: &Checkpoint,
    sequence: u64,
) -> Result<StoredEntry, StorageError> {
    let stored = session.store.read_entries(&checkpoint.bucket, sequence..sequence + 1, 0)?.swap_remove(0);
    if stored.deleted_by.is_none() {
        limit_read(session, checkpoint, sequence, 1)?;
    }
    Ok(stored)
}
