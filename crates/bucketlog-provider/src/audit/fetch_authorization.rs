//! Collects the facts from which [`bucketlog_protocol::audit::fetch_authorization`] decides what a peer may copy.

use std::sync::Arc;
use std::time::Duration;

use bucketlog_proof::{BucketId, ProviderId};
use bucketlog_protocol::api::{FetchRequest, Refusal};
use bucketlog_protocol::audit::fetch_authorization::{FetchLease, FetchPermissions, LEASE_DURATION, RequestedEntry};
use bucketlog_protocol::storage::{BucketState, Role};
use bucketlog_protocol::{LogReader, Pending};
use foldhash::HashMap;
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::time::Instant;

use super::commitment::find_cosigned_checkpoint;
use crate::reader::ReadError;
use crate::session::Session;

/// Exceeds an election, so only an outage makes a query fail.
const QUERY_TIMEOUT: Duration = Duration::from_millis(1500);
/// The most stored checkpoints that a fetch searches for its caller's co-signature.
const MAX_SEARCHED_CHECKPOINTS: u64 = 8;

/// The lease of each peer that has fetched entries, and its expiry time.
#[derive(Default)]
pub(super) struct Leases(Mutex<HashMap<ProviderId, (FetchLease, Instant)>>);

enum Authorization {
    /// The caller may copy this many entries, and the supply is recorded.
    Granted(u64),
    Restricted(RestrictedFetch),
}

/// A fetch that needs the ledger's permission.
struct RestrictedFetch {
    entry: RequestedEntry,
    /// The primaries that must record the fetch if the ledger is unreachable. `None` if it is then refused.
    witnesses: Option<Vec<ProviderId>>,
}

/// Returns how many entries of `request` the member `caller` may copy, up to its `max_count`.
pub(crate) async fn limit_fetch(
    session: &Arc<Session>,
    caller: ProviderId,
    request: FetchRequest,
) -> Result<u64, ReadError> {
    let (threads, FetchRequest { bucket, first_sequence, max_count }) = (&session.reader.peer_threads, request);
    let find = move |session: &Session, state| authorize_locally(session, &state, caller, request);
    let fetch = match threads.read_bucket(session, bucket, find).await? {
        Authorization::Granted(count) => return Ok(count),
        Authorization::Restricted(fetch) => fetch,
    };
    let end_offset = match query_permissions(session, caller, bucket).await? {
        Some(permissions) => permissions.get_end_offset(&fetch.entry),
        None => {
            let witnesses = fetch.witnesses.ok_or(Refusal::NoQuorum)?;
            let calls = witnesses.iter().map(|witness| session.peers.call_witness(session, witness, caller, bucket));
            if join_all(calls).await.contains(&false) {
                return Err(Refusal::NoQuorum.into());
            }
            session.audits.supplies.record_outage_supply(caller, bucket);
            None
        }
    };
    let find_end = move |session: &Session, BucketState { checkpoint, .. }| match end_offset {
        Some(offset) if offset < checkpoint.byte_count => {
            Ok(session.store.find_entry_at_offset(&checkpoint, offset)?)
        }
        _ => Ok(checkpoint.size),
    };
    let count = threads.read_bucket(session, bucket, find_end).await?.saturating_sub(first_sequence);
    if count == 0 {
        tracing::warn!(peer = %caller, %bucket, first_sequence, "refused a fetch of old entries with no declared loss");
        session.audits.counters.refused_fetches.add(1);
    } else {
        session.audits.supplies.record_supply(caller, bucket);
    }
    Ok(count.min(max_count))
}

/// Like `limit_fetch`, but returns `None` in place of asking the ledger. Blocks.
pub(crate) fn limit_fetch_locally(
    session: &Session,
    caller: ProviderId,
    request: FetchRequest,
) -> Result<Option<u64>, ReadError> {
    let Some(state) = session.store.load_bucket(&request.bucket)? else { return Ok(Some(0)) };
    Ok(match authorize_locally(session, &state, caller, request)? {
        Authorization::Granted(count) => Some(count),
        Authorization::Restricted(_) => None,
    })
}

/// Records that another primary supplies `recipient`, unless this provider reaches the ledger and can decide itself.
pub(crate) async fn witness_supply(
    session: &Arc<Session>,
    recipient: ProviderId,
    bucket: BucketId,
) -> Result<(), ReadError> {
    let check_epoch = |_: &Session, state: BucketState| Ok(is_epoch_open(&state));
    if !session.feed.is_late(Instant::now())
        || query_permissions(session, recipient, bucket).await?.is_some()
        || !session.reader.peer_threads.read_bucket(session, bucket, check_epoch).await?
    {
        return Err(Refusal::Unauthorized.into());
    }
    session.audits.supplies.record_outage_supply(recipient, bucket);
    Ok(())
}

/// Returns true if this provider is a primary that has no part in a seal. Otherwise a later epoch may be active, whose
/// audits and release challenges do not ask this provider what it has supplied.
fn is_epoch_open(BucketState { info, checkpoint, pending, .. }: &BucketState) -> bool {
    let mut candidates = pending.iter().flat_map(Pending::list_candidates);
    matches!(info.role, Role::Active { .. })
        && !checkpoint.is_sealed
        && !candidates.any(|(proposal, ..)| proposal.is_seal())
}

/// Decides with what this provider stores, and with the lease of `caller`. Blocks.
fn authorize_locally(
    session: &Session,
    state: &BucketState,
    caller: ProviderId,
    FetchRequest { bucket, first_sequence, max_count }: FetchRequest,
) -> Result<Authorization, ReadError> {
    let (BucketState { info, checkpoint, .. }, store, audits) = (state, &session.store, &session.audits);
    // Entries and members that are added before the read have not been checked.
    if !info.is_member(&caller) || max_count == 0 || first_sequence >= checkpoint.size {
        return Ok(Authorization::Granted(0));
    }
    let permit_fetch = || {
        audits.supplies.record_supply(caller, bucket);
        Ok(Authorization::Granted(max_count))
    };
    let (is_primary, is_active) = (info.record.primaries.0.contains(&caller), matches!(info.role, Role::Active { .. }));
    // The caller is joining. Its release challenge follows the seal, which a disconnected provider may have missed.
    if !is_primary && !checkpoint.is_sealed && session.feed.is_connected() && !session.feed.is_behind() {
        return permit_fetch();
    }
    let Some(stored) = store.find_earliest_checkpoint(&bucket, first_sequence)? else { return permit_fetch() };
    let is_recent = audits.ages.is_recent(&bucket, first_sequence, &stored);
    let is_signed_by_caller = !is_recent
        && find_cosigned_checkpoint(store, state, &caller, first_sequence, MAX_SEARCHED_CHECKPOINTS)?
            .is_some_and(|(_, is_liable)| is_liable);
    let entry = RequestedEntry {
        bucket,
        byte_offset: store.get_entry_bytes(&bucket, first_sequence)?.start,
        age: audits.ages.get_min_age(&stored),
        is_recent,
        is_signed_by_caller,
    };
    // A recent entry needs the lease too: this provider may have stored it long after the caller claimed it.
    let is_leased = (audits.leases.0.lock().get(&caller))
        .is_some_and(|(lease, expiry_time)| Instant::now() < *expiry_time && lease.permits_entry(&entry));
    let is_recent_in_epoch = is_recent && stored.signed.checkpoint.epoch == info.record.epoch;
    if is_leased
        && is_primary
        && is_active
        && (is_recent_in_epoch || is_in_active_epoch(session, state, first_sequence)?)
    {
        return permit_fetch();
    }
    let witnesses = info.record.primaries.0.into_iter().filter(|primary| ![caller, session.id()].contains(primary));
    Ok(Authorization::Restricted(RestrictedFetch {
        entry,
        witnesses: is_epoch_open(state).then(|| witnesses.collect()),
    }))
}

/// Returns true if a stored checkpoint shows that entry `sequence` follows the start of the active epoch. The entry's own
/// checkpoint does not, because a copy stores one checkpoint for many rounds. Blocks.
fn is_in_active_epoch(session: &Session, state: &BucketState, sequence: u64) -> Result<bool, ReadError> {
    let record = &state.info.record;
    if record.epoch == 0 || sequence == 0 {
        return Ok(record.epoch == 0);
    }
    let previous = session.store.find_earliest_checkpoint(&record.bucket, sequence - 1)?;
    let previous = previous.map(|stored| stored.signed.checkpoint);
    Ok(previous.is_some_and(|checkpoint| checkpoint.epoch == record.epoch && checkpoint.size == sequence))
}

/// Returns `None` if the ledger is unreachable, and an error if only this query has failed.
async fn query_permissions(
    session: &Session,
    peer: ProviderId,
    bucket: BucketId,
) -> Result<Option<FetchPermissions>, Refusal> {
    if !session.feed.is_connected() {
        return Ok(None);
    }
    let expiry_time = Instant::now() + LEASE_DURATION;
    let Ok(status) = session.node.ledger.with_timeout(QUERY_TIMEOUT).get_audit_status(peer, Some(bucket)).await else {
        return if session.feed.is_late(Instant::now()) { Ok(None) } else { Err(Refusal::NoQuorum) };
    };
    let (has_lease, permissions) = (status.has_all_claims, FetchPermissions::from(status));
    let mut leases = session.audits.leases.0.lock();
    match has_lease {
        true => leases.insert(peer, (permissions.lease.clone(), expiry_time)),
        false => leases.remove(&peer),
    };
    Ok(Some(permissions))
}
