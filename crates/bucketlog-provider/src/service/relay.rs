//! The ledger's part in devices' reads: statements for fresh reads, in batches, and bucket lookups. Both have a quota.

use std::sync::Arc;
use std::time::Duration;

use bucketlog_proof::lookup::MAX_PROGRESS_QUERIES;
use bucketlog_proof::{BucketId, BucketLookup, ProgressQuery};
use bucketlog_protocol::Input;
use bucketlog_protocol::api::Refusal;
use bucketlog_protocol::device::OverloadCause;
use bucketlog_protocol::relay::RelayInput;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep_until, timeout};

use super::RequestError;
use super::costs::QUEUE_RETRY_DELAY;
use crate::blocking::run_blocking;
use crate::error::SessionError;
use crate::ledger::load_lookup;
use crate::session::Session;

const LEDGER_TIMEOUT: Duration = Duration::from_secs(3);
/// How long a lookup waits for its turn. A refusal would only send it to the next primary.
const MAX_LOOKUP_DELAY: Duration = Duration::from_secs(1);
/// The pause after a call, and its addition for each query: at most 100 calls and 10,000 queries a second.
const CALL_INTERVAL: Duration = Duration::from_millis(10);
const QUERY_INTERVAL: Duration = Duration::from_micros(100);

/// The queries that wait for the next call, with their read IDs.
#[derive(Default)]
pub(super) struct LedgerQueries {
    queries: Mutex<Vec<(u64, ProgressQuery)>>,
    wakeup: Notify,
}

impl LedgerQueries {
    pub fn add_query(&self, read_id: u64, query: ProgressQuery) {
        self.queries.lock().push((read_id, query));
        self.wakeup.notify_one();
    }
}

/// Keeps at most one call in progress. Queries beyond one call's capacity fail, so a slow ledger builds no backlog.
pub(crate) async fn fetch_ledger_statements(session: Arc<Session>) -> Result<(), SessionError> {
    let (pending, ledger) = (&session.clients.ledger_queries, session.node.ledger.with_timeout(LEDGER_TIMEOUT));
    loop {
        let (read_ids, queries): (Vec<_>, Vec<_>) = std::mem::take(&mut *pending.queries.lock()).into_iter().unzip();
        if queries.is_empty() {
            pending.wakeup.notified().await;
            continue;
        }
        let sent = &queries[..queries.len().min(MAX_PROGRESS_QUERIES)];
        let next_call_time = Instant::now() + CALL_INTERVAL + QUERY_INTERVAL * sent.len() as u32;
        session.counters.ledger_queries.add(sent.len());
        let result = ledger.prove_progress(sent).await;
        let result = result.inspect_err(|error| tracing::debug!(%error, "cannot get statements for fresh reads"));
        let mut answers = result.unwrap_or_default().into_iter();
        let build_input = |(read_id, query): (u64, ProgressQuery)| {
            Input::Relay(RelayInput::LedgerAnswer { read_id, bucket: query.bucket, answer: answers.next().flatten() })
        };
        session.shards.send_inputs(read_ids.into_iter().zip(queries).map(build_input).collect(), 0).await;
        sleep_until(next_call_time).await;
    }
}

/// Returns the ledger's unverified records of `epoch`, or of the active epoch, and of its primaries.
///
/// Without the ledger, it returns the stored ones. They may be outdated, but a device adopts only later epochs.
pub(super) async fn locate_bucket(
    session: &Arc<Session>,
    bucket: BucketId,
    epoch: Option<u32>,
) -> Result<Option<BucketLookup>, RequestError> {
    let refuse = |_| session.node.admission.record_refusal(OverloadCause::LedgerQuota, QUEUE_RETRY_DELAY);
    let _permit = timeout(MAX_LOOKUP_DELAY, session.clients.bucket_lookups.acquire()).await.map_err(refuse)?;
    let ledger = session.node.ledger.with_timeout(LEDGER_TIMEOUT);
    let result = match epoch {
        None => ledger.lookup_bucket(bucket).await,
        Some(epoch) => ledger.lookup_epoch(bucket, epoch).await,
    };
    if let Ok(lookup) = result {
        return Ok(lookup);
    }
    let session = session.clone();
    let stored = run_blocking(move || load_lookup(&session, &bucket)).await;
    let stored = stored.filter(|(stored_epoch, _)| epoch.is_none_or(|epoch| epoch == *stored_epoch));
    stored.map(|(_, lookup)| Some(lookup)).ok_or_else(|| Refusal::NoQuorum.into())
}
