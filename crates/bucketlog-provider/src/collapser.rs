//! Proposes collapse entries for the dead entries that are older than `dispute_retention`.

use std::sync::Arc;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use bucketlog_proof::{BucketId, Horizon, SignedEntry};
use bucketlog_protocol::api::Refusal;
use bucketlog_protocol::collapse::plan_entry;
use bucketlog_protocol::storage::BucketState;
use bucketlog_protocol::{Input, RequestToken, ShardConfig};
use futures::{StreamExt, stream};
use tokio::time::{sleep, timeout};

use crate::blocking::run_blocking;
use crate::error::SessionError;
use crate::reader::ReadError;
use crate::session::Session;

const PASSES_PER_RETENTION: u32 = 8;
const MIN_PASS_INTERVAL: Duration = Duration::from_millis(250);
const BUCKET_PAGE_LENGTH: usize = 1024;
const CONCURRENT_BUCKET_COUNT: usize = 16;
const POLL_INTERVAL: Duration = Duration::from_millis(25);
/// A bucket whose collapse entry is not saved within this time is left to a later pass.
const SAVE_TIMEOUT: Duration = Duration::from_secs(2);
/// No connection has this ID, so the replies are dropped.
const TOKEN: RequestToken = RequestToken { connection_id: u64::MAX, request_id: 0 };

pub(crate) async fn collapse_logs(session: Arc<Session>) -> Result<(), SessionError> {
    let interval = (session.node.config.dispute_retention / PASSES_PER_RETENTION).max(MIN_PASS_INTERVAL);
    let interval_us = interval.as_micros() as u64;
    loop {
        // Passes follow the wall clock, so restarts do not postpone them, and a bucket's primaries alternate.
        let now_us = get_unix_us();
        sleep(Duration::from_micros(interval_us - now_us % interval_us)).await;
        let (pass_index, mut last_bucket, session) = (now_us / interval_us, None, &session);
        loop {
            let store = session.store.clone();
            let buckets = run_blocking(move || store.list_buckets(last_bucket.as_ref(), BUCKET_PAGE_LENGTH)).await?;
            let Some(last) = buckets.last() else { break };
            last_bucket = Some(*last);
            let collapse = |bucket| async move {
                if let Err(error) = collapse_log(session, bucket, pass_index).await {
                    tracing::debug!(%bucket, %error, "cannot collapse the log");
                }
            };
            stream::iter(buckets).for_each_concurrent(CONCURRENT_BUCKET_COUNT, collapse).await;
        }
    }
}

async fn collapse_log(session: &Arc<Session>, bucket: BucketId, pass_index: u64) -> Result<(), ReadError> {
    let (threads, mut first_sequence) = (&session.reader.background_threads, 0);
    loop {
        let plan = move |session: &Session, state| sign_next_entry(session, &state, pass_index, first_sequence);
        let Some((entry, next_sequence)) = threads.read_bucket(session, bucket, plan).await? else { return Ok(()) };
        let expected = Horizon::from_header(&entry.entry.header);
        session
            .shards
            .send_inputs(vec![Input::Append { token: TOKEN, entry, authenticators: Default::default() }], 0)
            .await;
        let wait_until_saved = async {
            while Some(threads.read_bucket(session, bucket, |_, state| Ok(state.info.horizon)).await?) != expected {
                sleep(POLL_INTERVAL).await;
            }
            Ok::<_, ReadError>(())
        };
        timeout(SAVE_TIMEOUT, wait_until_saved).await.map_err(|_| Refusal::NoQuorum)??;
        first_sequence = next_sequence;
    }
}

/// Returns the next collapse entry and the end of its search, if the pass assigns the bucket to this primary. Blocks.
fn sign_next_entry(
    session: &Session,
    state: &BucketState,
    pass_index: u64,
    first_sequence: u64,
) -> Result<Option<(SignedEntry, u64)>, ReadError> {
    let checkpoint = &state.checkpoint;
    let primary_index = (pass_index + u64::from(checkpoint.bucket.0[0])) % 3;
    // An import dates its entries by their sequence numbers, and an entry in between would end it.
    if state.info.record.primaries.0[primary_index as usize] != session.id()
        || session.store.get_max_write_time_us(&checkpoint.bucket)? <= checkpoint.size
    {
        return Ok(None);
    }
    let config = ShardConfig { collapse_delay: session.node.config.dispute_retention, ..ShardConfig::default() };
    let planned = plan_entry(&session.store, &config, state, session.id(), (first_sequence, get_unix_us()))?;
    let Some((entry, next_sequence)) = planned else { return Ok(None) };
    let signed = SignedEntry::sign_entries(vec![entry], &session.identity.key, &session.identity.network).pop();
    Ok(signed.map(|entry| (entry, next_sequence)))
}

fn get_unix_us() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_micros() as u64
}
