//! The one timer that handles every append's backoff, failover and deadline.

use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use tokio::time::{Instant, sleep};

use super::failover::{Candidate, Timeouts, select_failover};
use super::table::{PendingEntry, fail_append};
use crate::Error;
use crate::client::Shared;
use crate::provider::{Fault, Provider};

const TICK_INTERVAL: Duration = Duration::from_millis(15);
/// The pause after a tick is at least this many times its duration, which bounds the timer's share of a core.
const MIN_IDLE_RATIO: u32 = 10;
/// The upload rate that is assumed while nothing is known about the other primaries.
const ASSUMED_UPLOAD_BYTES_PER_SECOND: f64 = 10e6;

/// Runs until the client shuts down, and then fails the appends that remain.
pub(super) async fn run_timer(shared: Arc<Shared>) {
    let table = &shared.appender.table;
    let run_ticks = async {
        loop {
            if table.get_pending_count() == 0 {
                table.activity.notified().await;
            }
            let now = Instant::now();
            handle_tick(&shared, now);
            sleep(TICK_INTERVAL.max(MIN_IDLE_RATIO * now.elapsed())).await;
        }
    };
    shared.shutdown.run_until_cancelled(run_ticks).await;
    for append_id in table.filter_appends(|_| true) {
        fail_append(&shared, append_id, |_| Error::from_shutdown());
    }
}

/// Each provider's state at the start of a tick, by provider index.
struct Snapshot {
    now: Instant,
    oldest_sent_at: Vec<Option<Instant>>,
    candidates: HashMap<usize, Candidate>,
}

impl Snapshot {
    fn record_attempts(&mut self, pending: &PendingEntry) {
        for (provider, attempt) in pending.providers.iter().zip(&pending.attempts) {
            let Some(attempt) = attempt else { continue };
            self.oldest_sent_at.resize(self.oldest_sent_at.len().max(provider.index + 1), None);
            let oldest = self.oldest_sent_at[provider.index].get_or_insert(attempt.sent_at);
            *oldest = attempt.sent_at.min(*oldest);
        }
    }

    fn get_candidate(&mut self, provider: &Provider, is_waiting: bool) -> Candidate {
        let candidate = self.candidates.entry(provider.index).or_insert_with(|| {
            let health = provider.get_health();
            let oldest_sent_at = self.oldest_sent_at.get(provider.index).copied().flatten();
            Candidate {
                is_available: health.is_available(),
                is_waiting: false,
                delay: health.estimate_append_delay(oldest_sent_at, self.now),
                latency: health.get_recent_append_latency(self.now),
            }
        });
        Candidate { is_waiting, ..*candidate }
    }
}

fn handle_tick(shared: &Arc<Shared>, now: Instant) {
    let table = &shared.appender.table;
    let upload = Duration::from_secs_f64(table.get_pending_bytes() as f64 / ASSUMED_UPLOAD_BYTES_PER_SECOND);
    let timeouts = Timeouts { minimum: shared.config.min_failover_timeout, upload };
    let mut snapshot = Snapshot { now, oldest_sent_at: Vec::new(), candidates: HashMap::default() };
    let due_ids = table.filter_appends(|pending| {
        snapshot.record_attempts(pending);
        let late_at = || pending.attempts[pending.current_rank].map(|attempt| attempt.sent_at + timeouts.minimum);
        now >= pending.deadline || pending.retry_at.or_else(late_at).is_some_and(|due_at| now >= due_at)
    });
    for append_id in due_ids {
        let mut shard = table.lock_shard(append_id);
        let Some(pending) = shard.get_mut(&append_id) else { continue };
        if now < pending.deadline {
            retry_append(shared, (append_id, pending), &mut snapshot, timeouts);
            continue;
        }
        drop(shard);
        fail_append(shared, append_id, |pending| {
            let timeout = shared.config.append_timeout;
            pending.failures.to_timeout_error(&format!("the write was not confirmed as saved within {timeout:?}"))
        });
    }
}

fn retry_append(
    shared: &Arc<Shared>,
    (append_id, pending): (u64, &mut PendingEntry),
    snapshot: &mut Snapshot,
    timeouts: Timeouts,
) {
    let now = snapshot.now;
    let Some(attempt) = pending.attempts[pending.current_rank] else {
        if pending.retry_at.is_some_and(|retry_at| now >= retry_at) {
            pending.send_attempt(shared, append_id, pending.select_retry_rank(), now);
        }
        return;
    };
    let candidates =
        std::array::from_fn(|rank| snapshot.get_candidate(&pending.providers[rank], pending.attempts[rank].is_some()));
    let Some(failover) = select_failover(&candidates, pending.current_rank, now - attempt.sent_at, timeouts) else {
        return;
    };
    if failover.is_current_degraded {
        pending.providers[pending.current_rank].report_fault(shared, Fault::Degraded);
    }
    pending.send_attempt(shared, append_id, failover.rank, now);
}
