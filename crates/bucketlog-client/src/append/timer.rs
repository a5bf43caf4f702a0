//! The one timer that handles every append's backoff, failover and deadline.

use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use tokio::time::{Instant, sleep};

use super::failover::{Candidate, Timeouts, select_failover};
use super::table::{PendingEntry, fail_append};
use crate::client::Shared;
use crate::provider::{Fault, Health};
use crate::{Error, UnavailableCause};

const TICK_INTERVAL: Duration = Duration::from_millis(15);
/// The pause after a tick is this many times its duration, which limits the timer's share of a core.
const IDLE_RATIO: u32 = 10;
/// Caps that pause, because no retry, failover or deadline fires during it.
const MAX_TICK_INTERVAL: Duration = Duration::from_millis(250);
/// A retry after a failure waits while its provider has this many unanswered appends. An overloaded provider then
/// spends its time on writes and not on refusals, however many appends are pending here.
const MAX_RETRY_WINDOW: usize = 1024;
/// A retry that waited this long for its provider's window is dropped within the last eighth of `append_timeout`.
/// Its receipt would arrive just as the caller gives up, and it would displace a write that can still succeed.
const MAX_FINAL_RETRY_DELAY: Duration = Duration::from_secs(1);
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
            sleep(get_pause(now.elapsed())).await;
        }
    };
    shared.shutdown.run_until_cancelled(run_ticks).await;
    for append_id in table.filter_appends(|_| true) {
        fail_append(&shared, append_id, |_| Error::from_shutdown());
    }
}

fn get_pause(tick_duration: Duration) -> Duration {
    get_scan_pause(tick_duration).max(TICK_INTERVAL)
}

/// Returns the pause after a scan of all pending appends.
pub(super) fn get_scan_pause(scan_duration: Duration) -> Duration {
    (IDLE_RATIO * scan_duration).min(MAX_TICK_INTERVAL)
}

/// Every provider's state at the start of a tick.
struct Snapshot {
    now: Instant,
    /// By provider index.
    candidates: Vec<Candidate>,
    timeouts: Timeouts,
}

impl Snapshot {
    /// `oldest_sent_at` has, by provider index, the time of the oldest unanswered attempt.
    fn new(shared: &Shared, oldest_sent_at: &HashMap<usize, Instant>, now: Instant) -> Self {
        let build_candidate = |(index, health): (usize, Health)| Candidate {
            preference: health.get_preference(),
            is_waiting: false,
            delay: health.estimate_append_delay(oldest_sent_at.get(&index).copied(), now),
            latency: health.get_recent_append_latency(now),
        };
        let candidates: Vec<_> = shared.directory.list_health().into_iter().enumerate().map(build_candidate).collect();
        let pending_bytes = shared.appender.table.get_pending_bytes();
        let upload = Duration::from_secs_f64(pending_bytes as f64 / ASSUMED_UPLOAD_BYTES_PER_SECOND);
        Self { now, timeouts: Timeouts::new(shared.config.min_failover_timeout, upload, &candidates), candidates }
    }
}

fn handle_tick(shared: &Arc<Shared>, now: Instant) {
    let table = &shared.appender.table;
    let mut oldest_sent_at = HashMap::<usize, Instant>::default();
    let mut attempt_counts = HashMap::<usize, usize>::default();
    let due_ids = table.filter_appends(|pending| {
        for (provider, attempt) in pending.providers.iter().zip(&pending.attempts) {
            let Some(attempt) = attempt else { continue };
            *attempt_counts.entry(provider.index).or_default() += 1;
            let oldest = oldest_sent_at.entry(provider.index).or_insert(attempt.sent_at);
            *oldest = attempt.sent_at.min(*oldest);
        }
        let current = pending.attempts[pending.current_rank];
        let late_at = current.map(|attempt| attempt.sent_at + shared.config.min_failover_timeout);
        now >= pending.deadline || pending.retry_at.or(late_at).is_some_and(|due_at| now >= due_at)
    });
    if due_ids.is_empty() {
        return;
    }
    let snapshot = Snapshot::new(shared, &oldest_sent_at, now);
    for append_id in due_ids {
        let mut shard = table.lock_shard(append_id);
        let Some(pending) = shard.get_mut(&append_id) else { continue };
        if now < pending.deadline {
            retry_append(shared, append_id, pending, &snapshot, &mut attempt_counts);
            continue;
        }
        drop(shard);
        fail_append(shared, append_id, |pending| {
            let timeout = shared.config.append_timeout;
            UnavailableCause::AppendTimeout { timeout, failures: pending.failures.list_failures() }.into()
        });
    }
}

fn retry_append(
    shared: &Arc<Shared>,
    append_id: u64,
    pending: &mut PendingEntry,
    snapshot: &Snapshot,
    attempt_counts: &mut HashMap<usize, usize>,
) {
    let Snapshot { now, timeouts, .. } = *snapshot;
    let Some(attempt) = pending.attempts[pending.current_rank] else {
        let is_full = |rank: usize| attempt_counts.get(&pending.providers[rank].index) >= Some(&MAX_RETRY_WINDOW);
        let is_too_late = |retry_at: Instant| {
            now > retry_at + MAX_FINAL_RETRY_DELAY && now + shared.config.append_timeout / 8 > pending.deadline
        };
        if pending.retry_at.is_none_or(|retry_at| now < retry_at || is_too_late(retry_at)) || (0..3).all(is_full) {
            return;
        }
        let rank = pending.select_retry_rank();
        if !is_full(rank) {
            *attempt_counts.entry(pending.providers[rank].index).or_default() += 1;
            pending.send_attempt(shared, append_id, rank, now);
        }
        return;
    };
    let candidates = std::array::from_fn(|rank| Candidate {
        is_waiting: pending.attempts[rank].is_some(),
        ..snapshot.candidates[pending.providers[rank].index]
    });
    let Some(failover) = select_failover(&candidates, pending.current_rank, now - attempt.sent_at, timeouts) else {
        return;
    };
    if failover.is_current_degraded {
        pending.providers[pending.current_rank].report_fault(shared, Fault::Degraded);
    }
    pending.send_attempt(shared, append_id, failover.rank, now);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_tick_does_not_suspend_retries_and_deadlines() {
        let pauses_ms = [0, 5, 1_000, 60_000].map(|tick_ms| get_pause(Duration::from_millis(tick_ms)).as_millis());
        assert_eq!(pauses_ms, [15, 50, 250, 250]);
    }
}
