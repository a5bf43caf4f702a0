//! Repeats a failed audit, and challenges the peer on the ledger if nothing explains the failure.

use std::sync::Arc;
use std::time::Duration;

use bucketlog_proof::audit::{AuditOperation, AuditRecord, ByteRange, ChallengeRequest, RecoveryKind, SignedVote};
use bucketlog_proof::random::generate_bytes;
use bucketlog_proof::{BucketId, Digest, DirectVerifier, ProviderId, ProviderStatus, Record};
use bucketlog_protocol::LogReader;
use bucketlog_protocol::audit::fetch_authorization::is_recoverable;
use bucketlog_protocol::backoff::Backoff;
use bucketlog_protocol::storage::BucketState;
use bucketlog_rpc::ledger::{AuditStatus, Outcome};
use foldhash::HashMap;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use super::ages::get_entry_age;
use super::commitment::{find_cosigned_checkpoint, find_failure_under_vote};
use super::sample::{AUDIT_TIMEOUT, AuditFailure, PreparedAudit};
use super::submit_audit;
use crate::session::Session;

/// The last retry allows for a link on which the request and its answer wait behind proposals.
const RETRY_TIMEOUTS: [Duration; 2] = [AUDIT_TIMEOUT, Duration::from_secs(60)];
const RETRY_DELAY: Duration = Duration::from_secs(2);
/// A peer whose last heartbeat is older than this may be down, and is not challenged.
const MAX_SILENCE_MS: u64 = 2_500;
/// The samples in each entry that failed, and in its whole bucket.
const ENTRY_SAMPLE_COUNT: u8 = 4;
const BUCKET_SAMPLE_COUNT: u8 = 28;
/// The most stored checkpoints that are searched for a peer's co-signature.
const MAX_SEARCHED_CHECKPOINTS: u64 = 64;
/// A peer with this many open challenges, or with a queued one, gets only one more.
const BUSY_CHALLENGE_COUNT: usize = 8;
const POLL_INTERVAL: Duration = Duration::from_secs(2);
const MAX_POLL_COUNT: usize = 60;
/// How long the buckets of a peer's votes are audited after a failure that none of its co-signatures covers.
const VOTE_SEARCH_TIMEOUT: Duration = Duration::from_secs(30);
/// The pause after a challenge that the peer passed. It doubles, because each one costs this provider its deposit.
const CHALLENGE_BACKOFF: Backoff = Backoff::new(Duration::from_secs(5), Duration::from_secs(3600));
/// After this long without a challenge, the next pause is the shortest again.
const BACKOFF_MEMORY: Duration = Duration::from_secs(24 * 3600);

/// Each peer's lock is held during an investigation, so a peer has one at a time.
#[derive(Default)]
pub(super) struct Escalations(Mutex<HashMap<ProviderId, Arc<tokio::sync::Mutex<Option<Pause>>>>>);

/// The latest pause, if the peer has failed no challenge since.
struct Pause {
    start_time: Instant,
    backoff: Backoff,
}

pub(super) async fn investigate_failure(session: &Arc<Session>, escalations: &Escalations, failure: AuditFailure) {
    let state = escalations.0.lock().entry(failure.peer).or_default().clone();
    let Ok(mut pause) = state.try_lock() else { return };
    let Some(failure) = confirm_failure(session, failure).await else { return };
    let previous = pause.take().filter(|previous| previous.start_time.elapsed() < BACKOFF_MEMORY);
    if challenge_peer(session, failure).await != Some(true) {
        let mut backoff = previous.map_or(CHALLENGE_BACKOFF, |previous| previous.backoff);
        let duration = backoff.take_delay();
        *pause = Some(Pause { start_time: Instant::now(), backoff });
        sleep(duration).await;
    }
}

/// Returns `None` if the peer passes a retry, or the ledger is down or knows a reason for the failure.
async fn confirm_failure(session: &Arc<Session>, mut failure: AuditFailure) -> Option<AuditFailure> {
    let AuditFailure { peer, bucket, .. } = failure;
    for answer_timeout in RETRY_TIMEOUTS {
        let status = wait_for_heartbeat(session, peer, bucket).await.filter(|status| !status.is_joining)?;
        let peer_checkpoint = crate::peer::fetch_checkpoint(session, &peer, bucket).await;
        let prepare = move |session: &Session, state: BucketState| {
            let (network, primaries) = (&session.identity.network, &state.info.record.primaries);
            // The peer may have released the entries for a delete entry that this provider lacks.
            let is_behind = peer_checkpoint.is_some_and(|signed| {
                signed.checkpoint.count_dead_bytes() > state.checkpoint.count_dead_bytes()
                    && signed.verify(network, &bucket, primaries, &DirectVerifier).is_ok()
            });
            let mut sequences = Vec::new();
            for (sequence, bytes) in failure.entries {
                // A lag does not explain an entry that the peer has co-signed a checkpoint of.
                let is_cosigned = || {
                    find_cosigned_checkpoint(&session.store, &state, &peer, sequence, MAX_SEARCHED_CHECKPOINTS)
                        .map(|found| found.is_some())
                };
                let has_lost_disk = status.recovery.is_some_and(|recovery| recovery.kind == RecoveryKind::DiskLoss);
                let is_explained = is_behind
                    || sequence >= state.checkpoint.size
                    || status.losses.iter().any(|loss| loss.contains(bytes.start))
                    || (is_recoverable(status.recovery, get_entry_age(session, &bucket, sequence)?)
                        && (has_lost_disk || !is_cosigned()?));
                sequences.extend((!is_explained).then_some(sequence));
            }
            PreparedAudit::new(session, &state, sequences)
        };
        let prepared = session.reader.background_threads.read_with_repair(session, bucket, prepare).await.ok()?;
        failure = prepared.audit_peer(session, peer, answer_timeout).await?;
    }
    let entry = session.node.ledger.get_provider(peer).await.ok()??;
    (!matches!(entry.record.status, ProviderStatus::Offline | ProviderStatus::Evicted | ProviderStatus::Departed))
        .then_some(failure)
}

/// Returns the status of `peer` after [`RETRY_DELAY`], and later if it is silent: pausing its heartbeats must not end an
/// investigation. Returns `None` if it stays silent or the ledger is down.
async fn wait_for_heartbeat(session: &Session, peer: ProviderId, bucket: BucketId) -> Option<AuditStatus> {
    for _ in 0..MAX_POLL_COUNT {
        sleep(RETRY_DELAY).await;
        let status = session.node.ledger.with_timeout(RETRY_DELAY).get_audit_status(peer, Some(bucket)).await.ok()?;
        if status.silence_ms <= MAX_SILENCE_MS {
            return Some(status);
        }
    }
    None
}

/// Returns whether the peer failed a challenge, or `None` if that is not known.
async fn challenge_peer(session: &Arc<Session>, failure: AuditFailure) -> Option<bool> {
    let peer = failure.peer;
    let (mut cases, is_liable) = open_challenges(session, failure, None).await?;
    let challenge_under_vote = async {
        let (failure, vote) = timeout(VOTE_SEARCH_TIMEOUT, find_failure_under_vote(session, peer)).await.ok()??;
        open_challenges(session, confirm_failure(session, failure).await?, Some(vote)).await
    };
    if !is_liable && let Some((more_cases, _)) = challenge_under_vote.await {
        cases.extend(more_cases);
    }
    wait_for_verdict(session, cases).await
}

/// Challenges each failed entry, and then the whole bucket, so that a peer gains nothing by ignoring all audits.
/// Returns the cases, and whether a signature of the peer makes it liable for the last of the entries.
async fn open_challenges(
    session: &Arc<Session>,
    AuditFailure { peer, bucket, entries }: AuditFailure,
    vote: Option<SignedVote>,
) -> Option<(Vec<Digest>, bool)> {
    let (last_sequence, has_vote) = (entries.last()?.0, vote.is_some());
    let read = move |session: &Session, state: BucketState| {
        let cosigned =
            find_cosigned_checkpoint(&session.store, &state, &peer, last_sequence, MAX_SEARCHED_CHECKPOINTS)?
                .filter(|_| !has_vote);
        // A peer that holds the entries and lags cannot answer for a later checkpoint.
        let earliest = session.store.find_earliest_checkpoint(&bucket, last_sequence)?.map(|stored| stored.signed);
        let earliest = earliest.filter(|signed| signed.checkpoint.epoch == state.checkpoint.epoch);
        Ok(cosigned.or(earliest.or(session.store.get_checkpoint(&bucket)?).map(|signed| (signed, has_vote))))
    };
    let (checkpoint, is_liable) = session.reader.background_threads.read_bucket(session, bucket, read).await.ok()??;
    let all_bytes = ByteRange::from_checkpoint(&checkpoint.checkpoint);
    let ranges =
        entries.iter().map(|(_, bytes)| (*bytes, ENTRY_SAMPLE_COUNT)).chain([(all_bytes, BUCKET_SAMPLE_COUNT)]);
    // Only the first challenge skips the queue. The others of all its peers would make clients wait for minutes.
    let status = session.node.ledger.get_audit_status(peer, None).await.ok()?;
    let is_busy = status.queued_count > 0 || status.challenges.len() >= BUSY_CHALLENGE_COUNT;
    let ranges = ranges.filter(|(bytes, _)| bytes.get_length() > 0).take(if is_busy { 1 } else { usize::MAX });
    let requests = ranges.map(|(bytes, sample_count)| ChallengeRequest {
        provider: peer,
        checkpoint: checkpoint.clone(),
        bytes,
        sample_count,
        nonce: u32::from_le_bytes(generate_bytes()),
        vote: vote.clone().map(Box::new),
    });
    tracing::warn!(%peer, %bucket, ?entries, is_liable, "a peer fails its audits; challenging it on the ledger");
    let requests: Vec<_> = requests.collect();
    let cases = requests.iter().map(|request| request.get_case(&session.id())).collect();
    let result = submit_audit(session, AuditOperation::OpenChallenges(requests)).await;
    if !matches!(&result, Ok(Outcome::Items(results)) if results.iter().all(Result::is_ok)) {
        tracing::warn!(%peer, ?result, "cannot open the challenges");
        return None;
    }
    session.audits.counters.escalations.add(1);
    Some((cases, is_liable))
}

/// Returns whether one of `cases` ends in a verdict, or `None` if they stay open for too long.
async fn wait_for_verdict(session: &Session, mut cases: Vec<Digest>) -> Option<bool> {
    // The first case skips the peer's queue, so it is examined first.
    cases.reverse();
    for _ in 0..MAX_POLL_COUNT {
        sleep(POLL_INTERVAL).await;
        while let Some(case) = cases.last() {
            match session.node.ledger.prove_case(*case).await.ok().flatten().map(|proof| proof.record) {
                None | Some(Record::Audit(AuditRecord::ChallengeStarted { .. })) => break,
                Some(Record::Verdict(_)) => return Some(true),
                Some(_) => cases.pop(),
            };
        }
        if cases.is_empty() {
            return Some(false);
        }
    }
    None
}
