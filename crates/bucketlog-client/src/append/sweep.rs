//! Applies migrations and lost streams to the pending appends.
//!
//! The table has no index by bucket or provider, because that would cost every write. One scan serves all events since
//! the previous one, so the cost does not grow with the product of the events and the pending appends.

use std::sync::Arc;

use foldhash::HashMap;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};

use super::table::{PendingEntry, fail_attempt};
use super::timer::get_scan_pause;
use crate::client::Shared;
use crate::failure::Failure;
use crate::provider::Provider;
use crate::state::BucketState;

#[derive(Default)]
pub(super) struct SweepQueue {
    events: Mutex<Events>,
    signal: Notify,
}

#[derive(Default)]
struct Events {
    /// By the address of the state, which the value keeps from being reused.
    moved_buckets: HashMap<usize, Arc<BucketState>>,
    /// The latest lost stream of each provider, by provider index.
    lost_streams: HashMap<usize, (Failure, Instant)>,
}

impl SweepQueue {
    pub fn add_lost_stream(&self, provider: &Provider, failure: Failure) {
        self.events.lock().lost_streams.insert(provider.index, (failure, Instant::now()));
        self.signal.notify_one();
    }
}

impl Events {
    fn has_moved(&self, pending: &PendingEntry) -> bool {
        !self.moved_buckets.is_empty() && self.moved_buckets.contains_key(&Arc::as_ptr(&pending.job.bucket).addr())
    }

    /// Lists the providers whose streams ended after they got an attempt of `pending`.
    fn list_failures<'a>(&'a self, pending: &'a PendingEntry) -> impl Iterator<Item = (Arc<Provider>, Failure)> + 'a {
        pending.providers.iter().zip(&pending.attempts).filter_map(|(provider, attempt)| {
            let sent_at = attempt.as_ref()?.sent_at;
            let (failure, _) = self.lost_streams.get(&provider.index).filter(|(_, lost_at)| sent_at <= *lost_at)?;
            Some((provider.clone(), failure.clone()))
        })
    }
}

/// Has the appends of `bucket` that wait for an earlier epoch sent to the current primaries, in submission order.
pub(crate) fn reroute_appends(shared: &Shared, bucket: &Arc<BucketState>) {
    let queue = &shared.appender.sweeps;
    queue.events.lock().moved_buckets.insert(Arc::as_ptr(bucket).addr(), bucket.clone());
    queue.signal.notify_one();
}

pub(super) async fn run_sweeps(shared: Arc<Shared>) {
    let (queue, table) = (&shared.appender.sweeps, &shared.appender.table);
    loop {
        queue.signal.notified().await;
        let (events, now) = (std::mem::take(&mut *queue.events.lock()), Instant::now());
        let append_ids =
            table.filter_appends(|pending| events.has_moved(pending) || events.list_failures(pending).next().is_some());
        let scan_duration = now.elapsed();
        for append_id in append_ids {
            let mut shard = table.lock_shard(append_id);
            let Some(pending) = shard.get_mut(&append_id) else { continue };
            if events.has_moved(pending) && pending.follow_epoch(&shared, append_id, Instant::now()) {
                continue;
            }
            let failures: Vec<_> = events.list_failures(pending).collect();
            drop(shard);
            failures
                .into_iter()
                .for_each(|(provider, failure)| fail_attempt(&shared, &provider, append_id, None, failure));
        }
        sleep(get_scan_pause(scan_duration)).await;
    }
}
