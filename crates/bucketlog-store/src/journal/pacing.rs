//! The shortest time between the starts of two syncs. See `journal/store-cost.md`.
//!
//! Each sync costs CPU time by itself, and then makes every shard sign and send. So a busy store syncs less often than its
//! disk allows.

use std::time::{Duration, Instant};

/// This many buckets with open rounds cause no delay, which would slow the few clients that wait for each write.
const UNPACED_BUCKET_COUNT: usize = 16;
const INTERVAL_PER_PENDING_BUCKET: Duration = Duration::from_micros(100);
const SAMPLE_INTERVAL: Duration = Duration::from_millis(20);
/// A batch of this size has amortized its sync, and waiting after it would only leave the disk idle.
const MIN_UNPACED_BATCH_BYTES: u64 = 1 << 20;

pub(super) struct SyncPacer {
    max_interval: Duration,
    interval: Duration,
    sample_time: Instant,
}

impl SyncPacer {
    pub fn new(max_interval: Duration) -> Self {
        Self { max_interval, interval: Duration::ZERO, sample_time: Instant::now() }
    }

    /// Returns the interval after the sync of `batch_bytes` that began at `start_time`.
    pub fn get_interval(
        &mut self,
        start_time: Instant,
        batch_bytes: u64,
        count_pending_buckets: impl FnOnce() -> usize,
    ) -> Duration {
        if start_time >= self.sample_time + SAMPLE_INTERVAL {
            let bucket_count =
                u32::try_from(count_pending_buckets().saturating_sub(UNPACED_BUCKET_COUNT)).unwrap_or(u32::MAX);
            (self.interval, self.sample_time) =
                ((INTERVAL_PER_PENDING_BUCKET * bucket_count).min(self.max_interval), start_time);
        }
        if batch_bytes < MIN_UNPACED_BATCH_BYTES { self.interval } else { Duration::ZERO }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn interval_follows_the_pending_buckets_unless_the_batch_is_large() {
        let max_interval = Duration::from_millis(4);
        let (mut pacer, mut time) = (SyncPacer::new(max_interval), Instant::now());
        let mut get_interval = |batch_bytes, bucket_count| {
            time += SAMPLE_INTERVAL;
            pacer.get_interval(time, batch_bytes, || bucket_count)
        };
        assert_eq!(get_interval(4096, usize::MAX), max_interval);
        assert_eq!(get_interval(4096, UNPACED_BUCKET_COUNT), Duration::ZERO);
        assert_eq!(get_interval(4096, UNPACED_BUCKET_COUNT + 1), INTERVAL_PER_PENDING_BUCKET);
        assert_eq!(get_interval(MIN_UNPACED_BATCH_BYTES, 1000), Duration::ZERO);
    }
}
