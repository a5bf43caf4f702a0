//! When a shard takes its next step. A larger step means fewer signatures, syncs and system calls per write.

use std::time::Duration;

use bucketlog_protocol::ShardStatistics;
use tokio::time::{Instant, sleep_until};

/// The step interval grows by this much for each entry that waits to be saved.
const INTERVAL_PER_QUEUED_ENTRY: Duration = Duration::from_micros(250);
/// The runtime's timers cannot wait for less than this.
const TIMER_RESOLUTION: Duration = Duration::from_millis(1);

/// Paces by concurrency and not by rate, so that a client that waits for each write is never delayed.
pub(super) struct Pacer {
    max_interval: Duration,
}

impl Pacer {
    pub fn new(max_interval: Duration) -> Self {
        Self { max_interval }
    }

    /// Waits until the step after the one that started at `step_time` may start.
    pub async fn wait_for_next_step(&self, step_time: Instant, statistics: &ShardStatistics) {
        let queued_count = u32::try_from(statistics.queued_entry_count).unwrap_or(u32::MAX);
        let interval = (INTERVAL_PER_QUEUED_ENTRY * queued_count).min(self.max_interval);
        if interval >= TIMER_RESOLUTION && step_time.elapsed() < interval {
            sleep_until(step_time + interval).await;
        } else {
            // Connections that share this thread send the step's output and read what has arrived.
            tokio::task::yield_now().await;
        }
    }
}
