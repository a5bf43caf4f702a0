//! Decides which entries another primary may copy, so that it cannot pass audits by fetching on demand.
//!
//! An entry's age follows from the journal position of its first checkpoint, so nothing is kept per bucket.

use std::sync::Arc;
use std::time::Duration;

use bucketlog_proof::audit::RecoveryKind;
use bucketlog_proof::{BucketId, ProviderId, Record};
use bucketlog_protocol::LogReader;
use bucketlog_protocol::api::FetchRequest;
use bucketlog_protocol::storage::{BucketState, Role};
use bucketlog_protocol::{Storage, StorageError};
use bucketlog_rpc::ledger::{AuditStatus, Recovery};
use bucketlog_store::StoredCheckpoint;
use foldhash::HashMap;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use super::ages::AgeMarks;
use crate::error::SessionError;
use crate::metadata;
use crate::reader::ReadError;
use crate::session::Session;

/// Any primary may copy an entry that this provider stored more recently than this.
const RECENT_AGE: Duration = Duration::from_secs(10);
const MARK_INTERVAL: Duration = Duration::from_secs(2);
const MARKS_PER_SAVE: u32 = 3;
/// How long an answer of the ledger, or its silence, permits further fetches.
const STATUS_LIFETIME: Duration = Duration::from_secs(1);
/// The same for an answer that lists a recovery, during which a query per second and peer would delay every fetch.
const RECOVERY_STATUS_LIFETIME: Duration = Duration::from_secs(5);
/// Exceeds an election, so only an outage opens the gate.
const QUERY_TIMEOUT: Duration = Duration::from_millis(1500);

#[derive(Default)]
pub(super) struct Gate {
    marks: Mutex<AgeMarks>,
    /// Each peer's lock is held during its query, so a peer has one at a time.
    statuses: Mutex<HashMap<ProviderId, Arc<tokio::sync::Mutex<Option<CachedStatus>>>>>,
    fetch_counters: FetchCounters,
}

/// Counts the permitted fetches of old entries, from which a client learns whether an audit shows anything.
struct FetchCounters {
    /// Random, so that no value repeats after a restart.
    initial_value: u64,
    /// By peer and by the first byte of the bucket's ID, which bounds their number.
    counts: Mutex<HashMap<(ProviderId, u8), u64>>,
}

impl Default for FetchCounters {
    fn default() -> Self {
        Self { initial_value: rand::random(), counts: Mutex::default() }
    }
}

pub(crate) fn get_fetch_counter(session: &Session, peer: ProviderId, bucket: &BucketId) -> u64 {
    let FetchCounters { initial_value, counts } = &session.audits.gate.fetch_counters;
    initial_value.wrapping_add(counts.lock().get(&(peer, bucket.0[0])).copied().unwrap_or(0))
}

fn count_fetch(session: &Session, peer: ProviderId, bucket: &BucketId) {
    *session.audits.gate.fetch_counters.counts.lock().entry((peer, bucket.0[0])).or_default() += 1;
}

struct CachedStatus {
    expiry_time: Instant,
    bucket: BucketId,
    /// `None` if the ledger did not answer.
    status: Option<AuditStatus>,
}

/// The first entry of a fetch that is not recent, or precedes the active epoch. A provider that has just joined the
/// bucket has stored all of those recently, whatever their age.
#[derive(Clone, Copy)]
struct OldEntry {
    bucket: BucketId,
    /// The epoch of the earliest stored checkpoint that includes the entry.
    epoch: u32,
    age: Duration,
    byte_offset: u64,
}

pub(super) async fn record_positions(session: Arc<Session>) -> Result<(), SessionError> {
    let (marks, store) = (&session.audits.gate.marks, &session.store);
    *marks.lock() = AgeMarks::from_saved(&metadata::load_age_marks(store)?, Instant::now());
    loop {
        for _ in 0..MARKS_PER_SAVE {
            marks.lock().add_mark(store.get_durable_sequence(), Instant::now());
            sleep(MARK_INTERVAL).await;
        }
        let saved = marks.lock().to_saved(Instant::now());
        metadata::save_age_marks(store, &saved)?;
    }
}

/// Returns how many entries of `request` the member `caller` may copy, up to `max_count`.
pub(crate) async fn limit_fetch(
    session: &Arc<Session>,
    caller: ProviderId,
    request: FetchRequest,
    max_count: u64,
) -> Result<u64, ReadError> {
    let (threads, FetchRequest { bucket, first_sequence, .. }) = (&session.reader.peer_threads, request);
    let find = move |session: &Session, state| find_old_entry(session, &state, caller, request);
    let Some(entry) = threads.read_bucket(session, bucket, find).await? else { return Ok(max_count) };
    let end_offset = match session.audits.gate.get_end_offset(session, caller, entry).await {
        Some(end_offset) if !is_recent_for_caller(session, caller, entry).await => end_offset,
        _ => {
            count_fetch(session, caller, &bucket);
            return Ok(max_count);
        }
    };
    let find_end = move |session: &Session, BucketState { checkpoint, .. }| match end_offset < checkpoint.byte_count {
        true => Ok(session.store.find_entry_at_offset(&checkpoint, end_offset)?),
        false => Ok(checkpoint.size),
    };
    let count = threads.read_bucket(session, bucket, find_end).await?.saturating_sub(first_sequence);
    if count == 0 {
        tracing::warn!(peer = %caller, %bucket, first_sequence, "refused a fetch of old entries with no declared loss");
        session.audits.counters.refused_fetches.add(1);
    } else {
        count_fetch(session, caller, &bucket);
    }
    Ok(count.min(max_count))
}

/// Returns true if `entry` was stored recently and `caller` was a primary of its epoch, whose last rounds it may lack.
async fn is_recent_for_caller(session: &Session, caller: ProviderId, entry: OldEntry) -> bool {
    if entry.age > RECENT_AGE {
        return false;
    }
    let proof = session.node.ledger.with_timeout(QUERY_TIMEOUT).prove_epoch(entry.bucket, entry.epoch).await;
    let Some(Record::Bucket(record)) = proof.ok().flatten().map(|proof| proof.record) else { return true };
    record.primaries.0.contains(&caller)
}

/// Returns true if `limit_fetch` would permit all of `request` without asking the ledger, and counts it likewise. Blocks.
pub(crate) fn is_fetch_unrestricted(
    session: &Session,
    caller: ProviderId,
    request: FetchRequest,
) -> Result<bool, ReadError> {
    let Some(state) = session.store.load_bucket(&request.bucket)? else { return Ok(true) };
    let Some(entry) = find_old_entry(session, &state, caller, request)? else { return Ok(true) };
    let Some(cached) = session.audits.gate.statuses.lock().get(&caller).cloned() else { return Ok(false) };
    let is_permitted =
        cached.try_lock().is_ok_and(|cached| cached.as_ref().is_some_and(|cached| cached.permits_entry(entry)));
    if is_permitted {
        count_fetch(session, caller, &request.bucket);
    }
    Ok(is_permitted)
}

fn find_old_entry(
    session: &Session,
    state: &BucketState,
    caller: ProviderId,
    FetchRequest { bucket, first_sequence, .. }: FetchRequest,
) -> Result<Option<OldEntry>, ReadError> {
    // Any other member is joining the bucket.
    if !state.info.record.primaries.0.contains(&caller) || first_sequence >= state.checkpoint.size {
        return Ok(None);
    }
    let Some(stored) = session.store.find_earliest_checkpoint(&bucket, first_sequence)? else { return Ok(None) };
    let (epoch, age) = (stored.signed.checkpoint.epoch, get_checkpoint_age(session, &stored));
    let precedes_active_epoch = matches!(state.info.role, Role::Active { .. }) && epoch < state.info.record.epoch;
    if age <= RECENT_AGE && !precedes_active_epoch {
        return Ok(None);
    }
    let byte_offset = session.store.get_entry_bytes(&bucket, first_sequence)?.start;
    Ok(Some(OldEntry { bucket, epoch, age, byte_offset }))
}

/// Returns a lower bound of the time since this provider stored the entry. Blocks.
pub(super) fn get_entry_age(session: &Session, bucket: &BucketId, sequence: u64) -> Result<Duration, StorageError> {
    let stored = session.store.find_earliest_checkpoint(bucket, sequence)?;
    Ok(stored.map_or(Duration::ZERO, |stored| get_checkpoint_age(session, &stored)))
}

fn get_checkpoint_age(session: &Session, stored: &StoredCheckpoint) -> Duration {
    session.audits.gate.marks.lock().get_min_age(stored.journal_position(), Instant::now())
}

/// Returns true if a provider in `recovery` may lack an entry of `age`.
pub(super) fn is_recoverable(recovery: Option<Recovery>, age: Duration) -> bool {
    recovery.is_some_and(|recovery| {
        recovery.kind == RecoveryKind::DiskLoss || age <= RECENT_AGE + Duration::from_millis(recovery.age_ms)
    })
}

impl Gate {
    /// Returns the byte offset at which `peer` must stop copying from `entry` on, or `None` if there is no limit.
    async fn get_end_offset(&self, session: &Session, peer: ProviderId, entry: OldEntry) -> Option<u64> {
        let cached = self.statuses.lock().entry(peer).or_default().clone();
        let mut cached = cached.lock().await;
        // A refusal is never taken from the cache, because the peer retries as soon as it has declared the loss.
        if cached.as_ref().is_some_and(|cached| cached.permits_entry(entry)) {
            return None;
        }
        let query = session.node.ledger.with_timeout(QUERY_TIMEOUT);
        let status = query.get_audit_status(peer, Some(entry.bucket)).await.ok();
        let lifetime = match &status {
            Some(status) if status.recovery.is_some() => RECOVERY_STATUS_LIFETIME,
            Some(_) => STATUS_LIFETIME,
            // During an outage, a query's timeout must not dominate the time of the fetches that it permits.
            None => 4 * QUERY_TIMEOUT,
        };
        cached
            .insert(CachedStatus { expiry_time: Instant::now() + lifetime, bucket: entry.bucket, status })
            .get_end_offset(entry)
    }
}

impl CachedStatus {
    fn permits_entry(&self, entry: OldEntry) -> bool {
        self.expiry_time > Instant::now() && self.get_end_offset(entry).is_none()
    }

    fn get_end_offset(&self, entry: OldEntry) -> Option<u64> {
        // Without the ledger a peer cannot declare a loss, and its recovery matters more than the restriction.
        let status = self.status.as_ref()?;
        let is_same_bucket = self.bucket == entry.bucket;
        if is_recoverable(status.recovery, entry.age) || (is_same_bucket && status.is_joining) {
            return None;
        }
        let losses = status.losses.iter().filter(|loss| is_same_bucket && loss.contains(entry.byte_offset));
        Some(losses.map(|loss| loss.end).max().unwrap_or(entry.byte_offset))
    }
}
