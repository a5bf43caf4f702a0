//! Answers the receipt disputes of this provider's buckets. See `docs/reference/accountability.md`.

mod answer;
mod testimony;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bucketlog_proof::dispute::{
    ANSWER_TIMEOUT_MS, Defense, DisputeOperation, DisputeRecord, DisputedEntry, MAX_DISPUTES_PER_TRANSACTION,
};
use bucketlog_proof::encoding::hash_tagged;
use bucketlog_proof::limits::RECEIPT_DEADLINE_MS;
use bucketlog_proof::{Digest, Operation, ProviderId, Record, decode, encode};
use bucketlog_protocol::StorageError;
use bucketlog_rpc::ledger::FeedRecord;
use foldhash::HashMap;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};

use self::answer::{MAX_ANSWERS_PER_DISPUTE, build_answers};
use self::testimony::build_non_inclusion_statement;
use super::submit_operation;
use crate::blocking::run_blocking;
use crate::error::SessionError;
use crate::session::Session;

/// The most open disputes that are tracked: twice what the ledger queues against one provider.
const MAX_OPEN_DISPUTES: usize = 1 << 18;
/// How long the other primaries leave a dispute to the accused one.
const PEER_DELAY: Duration = Duration::from_secs(2);
/// The interval at which an answer is rebuilt, because the entry or its anchor may have arrived.
const RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// The interval once the ledger's verdict is overdue, which means that the ledger or the feed is behind.
const OVERDUE_RETRY_INTERVAL: Duration = Duration::from_secs(8);
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// The most transactions of answers that are built or submitted at once.
const CONCURRENT_BATCH_COUNT: usize = 4;

/// The metadata key of the history index of the oldest open dispute.
const CURSOR_KEY: &str = "1/dispute-cursor";

/// The disputes that the feed has opened and not yet closed.
#[derive(Default)]
pub(crate) struct OpenDisputes {
    table: Mutex<DisputeTable>,
    opened: Notify,
}

#[derive(Default)]
struct DisputeTable {
    /// Each dispute and the time of its next answer, by the history index of its record.
    disputes: BTreeMap<u64, (Arc<OpenDispute>, Instant)>,
    indexes: HashMap<Digest, u64>,
}

struct OpenDispute {
    promise: DisputedEntry,
    /// The hash of the answers that the ledger has judged, which are not sent again.
    answers_digest: Mutex<Option<Digest>>,
    /// True once the ledger has judged an answer with its anchor. No better one can be built.
    is_answer_final: AtomicBool,
    /// When the receipt's deadline has passed.
    lapse_time: Instant,
    /// The `is_withheld` of the testimony that the ledger has recorded.
    testimony: Mutex<Option<bool>>,
}

impl OpenDisputes {
    /// Returns the history index of the oldest open dispute.
    fn apply_records(&self, own_id: &ProviderId, records: &[FeedRecord]) -> Option<u64> {
        let table = &mut *self.table.lock();
        for item in records {
            let closed_case = match &item.record {
                Record::Dispute(DisputeRecord::Opened(promise)) => {
                    let is_own = promise.proposal.proposer == *own_id;
                    // Disputes against peers never displace this provider's own.
                    if is_own || table.disputes.len() < MAX_OPEN_DISPUTES {
                        let due_time = Instant::now() + if is_own { Duration::ZERO } else { PEER_DELAY };
                        let age_ms = item.time_ms.saturating_sub(promise.proposal.time_ms);
                        let dispute = OpenDispute {
                            promise: DisputedEntry::clone(promise),
                            answers_digest: Mutex::default(),
                            is_answer_final: AtomicBool::new(false),
                            lapse_time: Instant::now()
                                + Duration::from_millis(RECEIPT_DEADLINE_MS.saturating_sub(age_ms)),
                            testimony: Mutex::default(),
                        };
                        table.disputes.insert(item.index, (Arc::new(dispute), due_time));
                        table.indexes.insert(promise.id(), item.index);
                        self.opened.notify_one();
                    }
                    continue;
                }
                Record::Dispute(DisputeRecord::Dismissed { case, .. }) => case,
                Record::Verdict(verdict) => &verdict.case,
                _ => continue,
            };
            table.indexes.remove(closed_case).map(|index| table.disputes.remove(&index));
        }
        table.disputes.first_key_value().map(|(index, _)| *index)
    }

    /// Returns the oldest disputes that are due, which have the earliest deadlines, and postpones them.
    /// Returns `None` if no dispute is open.
    fn take_due_disputes(&self) -> Option<Vec<Arc<OpenDispute>>> {
        let (table, now) = (&mut *self.table.lock(), Instant::now());
        let is_empty = table.disputes.is_empty();
        let due = table
            .disputes
            .values_mut()
            .filter(|(dispute, due_time)| *due_time <= now && !dispute.is_answer_final.load(Ordering::Relaxed));
        let postpone = |(dispute, due_time): &mut (Arc<OpenDispute>, Instant)| {
            let is_overdue = now > dispute.lapse_time + Duration::from_millis(ANSWER_TIMEOUT_MS);
            *due_time = now + if is_overdue { OVERDUE_RETRY_INTERVAL } else { RETRY_INTERVAL };
            dispute.clone()
        };
        (!is_empty).then(|| due.take(16 * MAX_DISPUTES_PER_TRANSACTION).map(postpone).collect())
    }
}

/// Tracks the disputes in `records`. The caller saves the feed cursor afterwards.
pub(crate) fn track_disputes(session: &Session, records: &[FeedRecord]) -> Result<(), StorageError> {
    let cursor = session.disputes.apply_records(&session.id(), records).map(|index| encode(&index));
    if cursor != session.store.get_metadata(CURSOR_KEY) {
        session.store.write_metadata(&[(CURSOR_KEY, cursor.as_deref())])?;
    }
    Ok(())
}

/// Reads again the part of the feed before `feed_cursor` that had open disputes when the provider stopped.
pub(crate) async fn restore_disputes(session: &Session, feed_cursor: u64) -> Result<(), StorageError> {
    let Some(cursor) = session.store.get_metadata(CURSOR_KEY) else { return Ok(()) };
    let mut next_index: u64 =
        decode(&cursor).map_err(|error| StorageError::Damaged(format!("{CURSOR_KEY}: {error}")))?;
    let mut batches = session.node.ledger.follow(session.id(), next_index);
    while next_index < feed_cursor
        && let Some(batch) = batches.next().await
    {
        let length = batch.records.partition_point(|item| item.index < feed_cursor);
        session.disputes.apply_records(&session.id(), &batch.records[..length]);
        next_index = batch.next_index;
    }
    Ok(())
}

pub(crate) async fn answer_disputes(session: Arc<Session>) -> Result<(), SessionError> {
    loop {
        match session.disputes.take_due_disputes() {
            None => session.disputes.opened.notified().await,
            Some(disputes) if disputes.is_empty() => sleep(POLL_INTERVAL).await,
            Some(disputes) => {
                let batches: Vec<_> = disputes
                    .chunks(MAX_DISPUTES_PER_TRANSACTION / MAX_ANSWERS_PER_DISPUTE)
                    .map(<[_]>::to_vec)
                    .collect();
                let post_batch = async |batch: Vec<_>| {
                    post_answers(&session, batch.clone()).await;
                    post_testimonies(&session, batch).await;
                };
                stream::iter(batches).for_each_concurrent(CONCURRENT_BATCH_COUNT, post_batch).await;
            }
        }
    }
}

async fn post_answers(session: &Session, disputes: Vec<Arc<OpenDispute>>) {
    let store = session.store.clone();
    let build_new_answers = move |dispute: Arc<OpenDispute>| {
        let report_error = |error: &StorageError| tracing::warn!(%error, "cannot read the answer to a dispute");
        let answers = build_answers(&store, &dispute.promise).inspect_err(report_error).ok()?;
        let digest = Some(hash_tagged("bucketlog/dispute-answers/1", &answers));
        let is_new = !answers.is_empty() && digest != *dispute.answers_digest.lock();
        let is_final = answers.iter().any(|answer| matches!(answer.defense, Defense::Saved { anchor: Some(_), .. }));
        is_new.then_some(((dispute, digest, is_final), answers))
    };
    let (disputes, answers): (Vec<_>, Vec<_>) =
        run_blocking(move || disputes.into_iter().filter_map(build_new_answers).unzip()).await;
    let answers = answers.concat();
    if answers.is_empty() {
        return;
    }
    session.counters.dispute_answers.add(answers.len());
    match submit_operation(&session.node, Operation::Dispute(DisputeOperation::Answer(answers))).await {
        Ok(_) => disputes.into_iter().for_each(|(dispute, digest, is_final)| {
            *dispute.answers_digest.lock() = digest;
            dispute.is_answer_final.store(is_final, Ordering::Relaxed);
        }),
        Err(error) => tracing::warn!(%error, "cannot answer disputes"),
    }
}

async fn post_testimonies(session: &Arc<Session>, mut disputes: Vec<Arc<OpenDispute>>) {
    disputes.retain(|dispute| dispute.lapse_time <= Instant::now() && *dispute.testimony.lock() != Some(true));
    let task_session = session.clone();
    let build_new_testimony = move |dispute: Arc<OpenDispute>| {
        let report_error = |error: &StorageError| tracing::warn!(%error, "cannot read the bucket of a dispute");
        let testimony =
            build_non_inclusion_statement(&task_session, &dispute.promise).inspect_err(report_error).ok()??;
        let is_new = *dispute.testimony.lock() < Some(testimony.is_withheld);
        is_new.then_some((dispute, testimony))
    };
    let (disputes, testimonies): (Vec<_>, Vec<_>) =
        run_blocking(move || disputes.into_iter().filter_map(build_new_testimony).unzip()).await;
    if testimonies.is_empty() {
        return;
    }
    match submit_operation(&session.node, Operation::Dispute(DisputeOperation::Testify(testimonies.clone()))).await {
        Ok(_) => disputes
            .iter()
            .zip(testimonies)
            .for_each(|(dispute, sent)| *dispute.testimony.lock() = Some(sent.is_withheld)),
        Err(error) => tracing::warn!(%error, "cannot testify in disputes"),
    }
}
