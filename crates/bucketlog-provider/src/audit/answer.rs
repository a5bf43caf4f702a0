//! Reads the entries that an audit or a challenge samples.

use bucketlog_proof::Checkpoint;
use bucketlog_proof::audit::{Challenge, ChallengeAnswer, Exoneration};
use bucketlog_protocol::audit::{self, AnswerError};
use bucketlog_protocol::storage::StoredEntry;
use bucketlog_protocol::{LogReader, StorageError};

use super::limit_read;
use crate::reader::ReadError;
use crate::session::Session;

impl From<AnswerError> for ReadError {
    fn from(error: AnswerError) -> Self {
        match error {
            AnswerError::Refused(refusal) => refusal.into(),
            AnswerError::Storage(error) => error.into(),
        }
    }
}

/// Answers `challenge`, for the ledger or for a client. Blocks.
pub(crate) fn build_answer(session: &Session, challenge: &Challenge) -> Result<ChallengeAnswer, ReadError> {
    Ok(audit::build_answer(&session.store, challenge, |checkpoint, position| {
        read_position(session, checkpoint, position)
    })?)
}

/// Blocks.
pub(super) fn build_exoneration(session: &Session, challenge: &Challenge) -> Result<Exoneration, ReadError> {
    Ok(audit::build_exoneration(&session.store, challenge, |checkpoint, position| {
        read_position(session, checkpoint, position)
    })?)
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
