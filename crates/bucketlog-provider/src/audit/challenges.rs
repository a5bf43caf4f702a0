//! Answers the ledger's challenges.
//!
//! A challenge arrives in the feed, and again in the reply to each heartbeat while it runs. Answering therefore needs
//! no read of the ledger, and works whenever the heartbeats that advance the deadline do.

use std::sync::Arc;
use std::time::Duration;

use bucketlog_proof::audit::{AuditOperation, Challenge, ChallengeAnswer, Commitment};
use bucketlog_proof::{Digest, DirectVerifier, Operation, Record, Transaction, encode};
use bucketlog_protocol::storage::BucketState;
use bucketlog_protocol::{Input, Message, StorageError};
use foldhash::HashSet;
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use super::answer::{build_case_answer, build_exoneration, build_settlement};
use super::deletions::{copy_deletion, prove_later_deletion};
use super::read_at_round;
use crate::reader::ReadError;
use crate::session::Session;

/// Several times the challenges that the ledger runs at once.
const MAX_ATTEMPT_COUNT: usize = 128;

/// The most bytes of answers in flight, so that a slow link completes one after another.
const MAX_UPLOAD_BYTES: u32 = 128 << 10;
/// The slowest link on which answers do not time out.
const MIN_UPLOAD_BYTES_PER_SECOND: u64 = 1 << 10;

pub(super) struct Attempts {
    /// The cases that are being answered.
    cases: Mutex<HashSet<Digest>>,
    upload_bytes: Semaphore,
}

impl Default for Attempts {
    fn default() -> Self {
        Self { cases: Mutex::default(), upload_bytes: Semaphore::new(MAX_UPLOAD_BYTES as usize) }
    }
}

/// Makes one attempt to answer `challenge`, unless one is in progress.
pub(crate) fn start_answer(session: &Arc<Session>, case: Digest, challenge: &Challenge) {
    let mut attempts = session.audits.attempts.cases.lock();
    if attempts.len() >= MAX_ATTEMPT_COUNT || !attempts.insert(case) {
        return;
    }
    let (task_session, challenge) = (session.clone(), challenge.clone());
    session.spawn_task("challenge", async move {
        if let Err(error) = answer_challenge(&task_session, case, challenge.clone()).await
            && let Err(settlement_error) = submit_settlement(&task_session, case, Box::new(challenge)).await
        {
            tracing::warn!(%case, error, settlement_error, "cannot answer a storage challenge");
        }
        task_session.audits.attempts.cases.lock().remove(&case);
        Ok(())
    });
}

async fn answer_challenge(session: &Arc<Session>, case: Digest, challenge: Challenge) -> Result<(), String> {
    let checkpoint = challenge.request.checkpoint.checkpoint;
    // The challenger may have withheld its co-signature, without which this primary cannot finish the round.
    let message = Message::Checkpoint(challenge.request.checkpoint.clone());
    session.shards.send_inputs(vec![Input::Message { sender: session.id(), message }], 0).await;
    let (challenge, threads) = (Box::new(challenge), &session.reader.challenge_threads);
    let terms = challenge.clone();
    let read = move |session: &Session, _| build_case_answer(session, &case, &terms);
    if let Ok(answer) = threads.read_bucket(session, checkpoint.bucket, read.clone()).await
        && submit_answer(session, case, challenge.clone(), answer).await.is_ok()
    {
        return Ok(());
    }
    // The exoneration precedes the catch-up, which the other primaries can stall, and the repair, whose loss
    // declaration ends the challenge.
    if let Some(commitment) = challenge.request.get_commitment()
        && let Err(error) = submit_exoneration(session, case, challenge.clone(), commitment).await
    {
        tracing::debug!(%case, error, "cannot send an exoneration");
    }
    let answer = read_at_round(session, threads, (checkpoint.bucket, checkpoint.round), read).await;
    submit_answer(session, case, challenge, answer.map_err(|error| error.to_string())?).await
}

async fn submit_exoneration(
    session: &Arc<Session>,
    case: Digest,
    challenge: Box<Challenge>,
    commitment: Commitment,
) -> Result<(), String> {
    let (bucket, terms) = (challenge.request.bucket(), challenge.clone());
    let read = move |session: &Session, state: BucketState| {
        build_exoneration(session, &terms, commitment.round, state.checkpoint.size).map(Box::new)
    };
    let result = session.reader.challenge_threads.read_with_repair(session, bucket, read).await;
    // The log is shorter than a verified signature says. Only the challenger may have seen that before a rollback.
    if matches!(result, Err(ReadError::Refused(_)))
        && let Err(error) = session.check_position(&commitment.position, &format!("challenge {case}"))
    {
        session.report_error(error);
    }
    let exoneration = result.map_err(|error| error.to_string())?;
    // That read may have repaired the damage. An exoneration would then end the challenge without its answer.
    let terms = challenge.clone();
    let read = move |session: &Session, _| build_case_answer(session, &case, &terms);
    let answer = session.reader.challenge_threads.read_bucket(session, bucket, read).await;
    let (entry_positions, network) = (challenge.list_entry_positions(&case), &session.identity.network);
    if answer
        .is_ok_and(|answer| answer.verify_with_entries(&challenge, &entry_positions, network, &DirectVerifier).is_ok())
    {
        return Ok(());
    }
    let operation = AuditOperation::Exonerate { case, challenge, exoneration };
    upload_samples(session, operation).await
}

/// Ends a challenge that has outlasted its epoch. The stored log may be in a later epoch by then, and no peer supplies
/// a damaged blob to a former primary.
async fn submit_settlement(session: &Arc<Session>, case: Digest, challenge: Box<Challenge>) -> Result<(), String> {
    let (bucket, threads, ledger) =
        (challenge.request.bucket(), &session.reader.challenge_threads, &session.node.ledger);
    let entry = ledger.get_bucket(bucket).await.map_err(|error| error.to_string())?;
    let Some(active) = entry.filter(|entry| entry.record.epoch != challenge.request.checkpoint.checkpoint.epoch) else {
        return Err("the challenged epoch has not ended".into());
    };
    let read_epoch = |_: &Session, state: BucketState| Ok(state.checkpoint.epoch);
    let epoch = threads.read_bucket(session, bucket, read_epoch).await.map_err(|error| error.to_string())?;
    let proof = ledger.prove_epoch(bucket, epoch).await.map_err(|error| error.to_string())?;
    let Some(Record::Bucket(record)) = proof.map(|proof| proof.record) else {
        return Err(format!("epoch {epoch} of the stored log is not on the ledger"));
    };
    let terms = challenge.clone();
    let read = move |session: &Session| build_settlement(session, &terms, record);
    let mut result = threads.run_read(session, read).await;
    // The reply to the next heartbeat starts another attempt.
    if let Err(ReadError::Storage(StorageError::DamagedEntry { sequence, .. })) = result
        && !copy_deletion(session, &active.record, sequence).await.map_err(|error| error.to_string())?
        // A primary copies the collapse entry instead.
        && !active.record.primaries.0.contains(&session.id())
        && let Some(settlement) = prove_later_deletion(session, &challenge, &active.record, sequence).await
    {
        result = Ok(settlement);
    }
    let (scope, exoneration) = result.map_err(|error| error.to_string())?;
    upload_samples(session, AuditOperation::SettleOverdue { case, challenge, scope, exoneration: exoneration.into() })
        .await
}

async fn submit_answer(
    session: &Arc<Session>,
    case: Digest,
    challenge: Box<Challenge>,
    answer: ChallengeAnswer,
) -> Result<(), String> {
    let operation = AuditOperation::AnswerChallenge { case, challenge, answer: Box::new(answer) };
    upload_samples(session, operation).await?;
    session.audits.counters.answered_challenges.add(1);
    Ok(())
}

async fn upload_samples(session: &Session, operation: AuditOperation) -> Result<(), String> {
    let node = &session.node;
    let transaction = Transaction::sign(Operation::Audit(operation), &node.key, &node.tls.network());
    let length = u32::try_from(encode(&transaction).len()).unwrap_or(u32::MAX);
    let _permit = session.audits.attempts.upload_bytes.acquire_many(length.min(MAX_UPLOAD_BYTES)).await;
    let upload_time = Duration::from_secs(u64::from(length) / MIN_UPLOAD_BYTES_PER_SECOND);
    node.ledger.with_upload_time(upload_time).submit(&transaction).await.map(drop).map_err(|error| error.to_string())
}
