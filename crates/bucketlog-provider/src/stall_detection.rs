//! Finds the buckets whose round, catch-up or recovery makes no progress, for `/health` and `/metrics`.

use std::sync::Arc;
use std::time::Duration;

use bucketlog_proof::BucketId;
use bucketlog_protocol::{LogReader, StorageError};
use foldhash::HashMap;

use crate::blocking::run_blocking;
use crate::error::SessionError;
use crate::session::Session;

/// A bucket is stuck if two consecutive checks find it with unfinished work and the same [`Progress`].
const CHECK_INTERVAL: Duration = Duration::from_secs(10);
const MAX_LISTED_BUCKETS: usize = 10;

/// The round of a bucket's checkpoint, and the size of its log.
type Progress = (u64, u64);

pub(crate) async fn watch_buckets(session: Arc<Session>) -> Result<(), SessionError> {
    let mut previous = HashMap::default();
    // Listing the recovering buckets reads every bucket's row, and there are no new ones once the feed is current.
    let mut may_have_recoveries = true;
    loop {
        let mut buckets = session.store.list_pending_buckets();
        if may_have_recoveries {
            may_have_recoveries = !(session.is_ready() && session.feed.is_current());
            buckets.extend(session.list_recovering_buckets().await?);
        }
        buckets.extend(previous.keys());
        let task_session = session.clone();
        let current = run_blocking(move || read_unfinished(&task_session, buckets)).await?;
        let stuck = current.iter().filter(|(bucket, progress)| previous.get(*bucket) == Some(*progress));
        *session.stuck_buckets.lock() = stuck.map(|(bucket, _)| *bucket).collect();
        previous = current;
        tokio::time::sleep(CHECK_INTERVAL).await;
    }
}

pub(crate) fn describe_stuck_buckets(buckets: &[BucketId]) -> Option<String> {
    let heading = format!("{} buckets have made no progress for {CHECK_INTERVAL:?}", buckets.len());
    let add_line = |text, bucket| format!("{text}\nstuck: {bucket}");
    (!buckets.is_empty()).then(|| buckets.iter().take(MAX_LISTED_BUCKETS).fold(heading, add_line))
}

/// Returns the progress of those of `buckets` that recover, lag or hold entries of an undecided round.
fn read_unfinished(session: &Session, buckets: Vec<BucketId>) -> Result<HashMap<BucketId, Progress>, StorageError> {
    let mut unfinished = HashMap::default();
    for bucket in buckets {
        let Some(state) = session.store.load_bucket(&bucket)? else { continue };
        if session.identity.needs_recovery(&state.info)
            || state.pending.is_some_and(|pending| {
                pending.get_target().is_some() || pending.has_decision() || !pending.list_staged().is_empty()
            })
        {
            unfinished.insert(bucket, (state.checkpoint.round, state.end.frontier.size()));
        }
    }
    Ok(unfinished)
}
