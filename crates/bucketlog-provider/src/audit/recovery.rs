//! Tells the ledger what this provider lacks, so that its peers supply it and no challenge blames it.

use std::sync::Arc;
use std::time::Duration;

use bucketlog_proof::audit::{AuditOperation, ByteRange, Loss, Recovery, RecoveryKind};
use bucketlog_proof::{DirectVerifier, HashedRange, SignedCheckpoint};
use bucketlog_protocol::api::{FetchRequest, FetchResponse, Refusal};
use bucketlog_protocol::storage::BucketState;
use foldhash::HashMap;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};

use super::hook::is_evasive;
use super::{TICK_INTERVAL, create_ticker, submit_audit};
use crate::blocking::run_blocking;
use crate::error::SessionError;
use crate::session::Session;

/// The consecutive ticks with a lagging bucket before a lag is declared, and without one before a period ends.
const LAGGING_TICK_COUNT: u32 = 4;
const CURRENT_TICK_COUNT: u32 = 3;
/// The ticks after which a continuing lag is declared again.
const LAG_RENEWAL_TICK_COUNT: u32 = 10;
/// How long a catch-up may be refused at one position before its range is reported as undelivered.
const MAX_REFUSAL_DURATION: Duration = Duration::from_secs(10);
/// A refused catch-up that is not repeated within this time has made progress.
const REFUSAL_LIFETIME: Duration = Duration::from_secs(30);
const MAX_REFUSAL_COUNT: usize = 1024;
/// How long entries that no peer supplies prolong the recovery from a disk loss.
const MISSING_ENTRY_TIMEOUT: Duration = Duration::from_hours(1);
const FOREIGN_SEGMENT_INTERVAL: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(super) struct RecoveryState {
    pub period_change: Notify,
    period: Mutex<Option<Recovery>>,
    refusals: Mutex<HashMap<FetchRequest, RefusedFetch>>,
    /// Notified when a peer withholds entries.
    refusal: Notify,
}

struct RefusedFetch {
    first_time: Instant,
    /// The unverified checkpoint of a refusal that came [`MAX_REFUSAL_DURATION`] or more after the first.
    checkpoint: Option<SignedCheckpoint>,
}

impl RecoveryState {
    pub fn has_lost_disk(&self) -> bool {
        self.period.lock().is_some_and(|period| period.kind == RecoveryKind::DiskLoss)
    }

    /// Removes and returns the fetches that are still refused.
    fn take_refusals(&self) -> Vec<(FetchRequest, SignedCheckpoint)> {
        let mut refusals = self.refusals.lock();
        let ended = refusals
            .extract_if(|_, refused| refused.checkpoint.is_some() || refused.first_time.elapsed() > REFUSAL_LIFETIME);
        ended.filter_map(|(request, refused)| Some((request, refused.checkpoint?))).collect()
    }
}

/// Notes `response` if it withholds entries that its checkpoint contains.
pub(crate) fn report_refused_fetch(session: &Session, request: FetchRequest, response: &FetchResponse<HashedRange>) {
    let Some(signed) = response.checkpoint.as_ref().filter(|_| response.range.is_none()) else { return };
    let mut refusals = session.audits.recovery.refusals.lock();
    if request.first_sequence >= signed.checkpoint.size {
        return;
    }
    session.audits.recovery.refusal.notify_one();
    if let Some(refused) = refusals.get_mut(&request) {
        refused.checkpoint = (refused.first_time.elapsed() >= MAX_REFUSAL_DURATION).then(|| signed.clone());
    } else if refusals.len() < MAX_REFUSAL_COUNT {
        refusals.insert(request, RefusedFetch { first_time: Instant::now(), checkpoint: None });
    }
}

/// Reads the provider's recovery period from the ledger, at startup and after each change.
pub(super) async fn follow_period(session: Arc<Session>) -> Result<(), SessionError> {
    loop {
        match update_period(&session).await {
            true => session.audits.recovery.period_change.notified().await,
            false => sleep(TICK_INTERVAL).await,
        }
    }
}

/// Returns false if the ledger did not answer.
pub(super) async fn update_period(session: &Session) -> bool {
    let status = session.node.ledger.get_audit_status(session.id(), None).await;
    status.map(|status| *session.audits.recovery.period.lock() = status.recovery).is_ok()
}

/// Declares a lag while buckets lag, and ends any recovery period once none does.
pub(super) async fn maintain_recovery(session: Arc<Session>) -> Result<(), SessionError> {
    let (mut ticker, mut lagging_ticks, mut current_ticks) = (create_ticker(), 0, 0);
    let (state, mut previous_index) = (&session.audits.recovery, None);
    // The number of repaired entries, and when it last changed.
    let (mut is_refused, mut repair_progress) = (false, (0, Instant::now()));
    loop {
        // At most every second iteration is early.
        is_refused = tokio::select! {
            _ = ticker.tick() => false,
            () = state.refusal.notified(), if !is_refused && previous_index.is_none() => true,
        };
        let period = *state.period.lock();
        let is_lagging = session.shards.list_statistics().iter().any(|shard| shard.lagging_bucket_count > 0);
        let is_same_period = previous_index == period.map(|period| period.record_index);
        previous_index = period.map(|period| period.record_index);
        let repaired_count = session.counters.repaired_entries.get();
        // A check of the whole journal may find missing entries until its end.
        let is_checking = period.is_some() && session.store.get_repair_progress().unchecked_bytes > 0;
        if !is_same_period || is_checking || repaired_count != repair_progress.0 {
            repair_progress = (repaired_count, Instant::now());
        }
        // Under load some bucket always lags, which must not prolong the recovery from a disk loss.
        let has_lost_disk = period.is_some_and(|period| period.kind == RecoveryKind::DiskLoss);
        let is_current =
            (has_lost_disk || !is_lagging) && is_same_period && session.is_ready() && session.feed.is_current();
        lagging_ticks = if is_lagging { lagging_ticks + 1 } else { 0 };
        current_ticks = if is_current { current_ticks + 1 } else { 0 };
        let operation = match period {
            // The ledger ignores this during a period, and a period may have expired since the last query.
            _ if lagging_ticks % LAG_RENEWAL_TICK_COUNT == LAGGING_TICK_COUNT => Some(AuditOperation::DeclareLag),
            // Peers refuse old entries until the lag is declared, and writes may wait for those.
            None if lagging_ticks > LAGGING_TICK_COUNT || (is_lagging && is_refused) => {
                Some(AuditOperation::DeclareLag)
            }
            Some(Recovery { record_index, .. }) if current_ticks >= CURRENT_TICK_COUNT && !is_evasive(&session) => {
                // The list reads every bucket's row.
                current_ticks = 0;
                let is_finished = !has_lost_disk
                    || ((session.store.get_repair_progress().incomplete_range_count == 0
                        || repair_progress.1.elapsed() > MISSING_ENTRY_TIMEOUT)
                        && session.list_recovering_buckets().await?.is_empty());
                is_finished.then_some(AuditOperation::FinishRecovery { record_index })
            }
            _ => None,
        };
        if let Some(operation) = operation
            && submit_audit(&session, operation).await.is_ok()
        {
            state.period_change.notify_one();
        }
        for (request, checkpoint) in state.take_refusals() {
            report_refused_range(&session, request, checkpoint).await;
        }
    }
}

/// Frees the bulk segments that a lost or later data directory wrote, once the peers have supplied all that those held.
pub(super) async fn remove_foreign_segments(session: Arc<Session>) -> Result<(), SessionError> {
    loop {
        sleep(FOREIGN_SEGMENT_INTERVAL).await;
        if session.store.has_removable_segments()
            && session.is_ready()
            && session.feed.is_current()
            && update_period(&session).await
            && !session.audits.recovery.has_lost_disk()
            && session.list_recovering_buckets().await?.is_empty()
        {
            let store = session.store.clone();
            run_blocking(move || store.remove_foreign_segments()).await?;
        }
    }
}

/// The last resort of a catch-up, for entries that are older than any recovery period allows.
async fn report_refused_range(session: &Arc<Session>, request: FetchRequest, signed: SignedCheckpoint) {
    let bucket = request.bucket;
    let find_range = move |session: &Session, state: BucketState| {
        let (network, primaries) = (&session.identity.network, &state.info.record.primaries);
        let verified = signed.verify(network, &bucket, primaries, &DirectVerifier);
        let end = verified.map_err(|error| Refusal::Invalid(error.to_string()))?.checkpoint().byte_count;
        let is_stalled = state.end.frontier.size() == request.first_sequence;
        Ok((is_stalled && state.end.byte_count < end).then_some(ByteRange { start: state.end.byte_count, end }))
    };
    if let Ok(Some(bytes)) = session.reader.background_threads.read_bucket(session, bucket, find_range).await {
        let result = submit_audit(session, AuditOperation::ReportUndelivered(Loss { bucket, bytes })).await;
        tracing::warn!(%bucket, ?bytes, ?result, "reported entries that no peer supplies");
    }
}
