//! Builds the answer to a challenge, for the ledger or for a client.

use bucketlog_proof::audit::{Challenge, ChallengeAnswer, Sample, SampleContent};
use bucketlog_proof::mmr::{prove_consistency, prove_inclusion};
use bucketlog_proof::{Checkpoint, EntryProof};
use bucketlog_protocol::api::{Refusal, prove_deletion};
use bucketlog_protocol::storage::StoredEntry;
use bucketlog_protocol::{LogReader, StorageError};

use super::limit_read;
use crate::reader::ReadError;
use crate::session::Session;

/// Answers `challenge` with proofs against the latest stored checkpoint. Blocks.
pub(crate) fn build_answer(session: &Session, challenge: &Challenge) -> Result<ChallengeAnswer, ReadError> {
    let (request, store) = (&challenge.request, &session.store);
    request.check_limits().map_err(|error| Refusal::Invalid(error.to_string()))?;
    let challenged = &request.checkpoint.checkpoint;
    let signed = store.get_checkpoint(&challenged.bucket)?.ok_or(Refusal::CatchingUp)?;
    let checkpoint = signed.checkpoint;
    if checkpoint.size < challenged.size || checkpoint.byte_count < challenged.byte_count {
        return Err(Refusal::CatchingUp.into());
    }
    let (mut samples, mut live_count) = (Vec::new(), 0);
    for position in challenge.list_positions() {
        if live_count == request.sample_count {
            break;
        }
        let sample = build_sample(session, &checkpoint, position)?;
        live_count += u8::from(sample.is_live());
        samples.push(sample);
    }
    let path = prove_consistency(challenged.size, checkpoint.size, |node| store.get_node(&checkpoint.bucket, node))?;
    Ok(ChallengeAnswer { checkpoint: signed, path, samples })
}

fn build_sample(session: &Session, checkpoint: &Checkpoint, position: u64) -> Result<Sample, ReadError> {
    let (bucket, store) = (&checkpoint.bucket, &session.store);
    let sequence = store.find_entry_at_offset(checkpoint, position)?;
    let StoredEntry { byte_offset, entry, deleted_by } = read_entry(session, checkpoint, sequence)?;
    let content = match deleted_by {
        None => SampleContent::from_blob(&entry.blob, position - byte_offset),
        // The blob was deleted while this answer was being built.
        Some(delete_sequence) if delete_sequence >= checkpoint.size => return Err(Refusal::CatchingUp.into()),
        Some(delete_sequence) => {
            SampleContent::Deleted(Box::new(prove_deletion(store, bucket, delete_sequence, checkpoint.size)?))
        }
    };
    let path = prove_inclusion(sequence, checkpoint.size, |node| store.get_node(bucket, node))?;
    Ok(Sample { header: entry.header, proof: EntryProof { sequence, byte_offset, path }, content })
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
