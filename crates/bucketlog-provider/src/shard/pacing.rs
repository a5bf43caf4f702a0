//! When a shard takes its next step. A larger step means fewer signatures, syncs and packets per write.
//!
//! Waiting pays only while threads compete for CPUs, so the interval follows the scheduler's delay.
//! `journal/step-pacing.md` has the measurements.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::pin::pin;
use std::sync::Arc;
use std::task::{Context, Wake, Waker};
use std::thread::Thread;
use std::time::Duration;

use bucketlog_protocol::ShardStatistics;
use tokio::task::coop::unconstrained;
use tokio::task::yield_now;
use tokio::time::Instant;

/// The interval of a thread that waits for a CPU as long as it runs. It is proportional to that ratio.
const UNIT_INTERVAL: Duration = Duration::from_millis(40);
/// The interval is at most this much per bucket with an open round, so a client of a few buckets is never delayed.
const INTERVAL_PER_ACTIVE_BUCKET: Duration = Duration::from_micros(250);
static UNIT_SECONDS: std::sync::LazyLock<f64> = std::sync::LazyLock::new(|| {
    super::read_switch("UNIT_MS").map_or(UNIT_INTERVAL.as_secs_f64(), |time_ms| time_ms as f64 / 1e3)
});
const MIN_INTERVAL: Duration = Duration::from_millis(1);
const SAMPLE_INTERVAL: Duration = Duration::from_millis(40);
/// The weight that the earlier samples keep at each new one.
const DECAY_FACTOR: f64 = 15.0 / 16.0;

/// Paces a shard that has its runtime's only thread. It blocks that thread, so that packets do not wake it either.
pub(super) struct Pacer {
    max_interval: Duration,
    /// The thread's scheduler statistics. Only Linux has them.
    statistics_file: Option<File>,
    sample_time: Instant,
    /// The thread's totals at `sample_time`.
    totals: SchedulerTimes,
    /// Decaying sums of the increases of `totals`.
    recent: SchedulerTimes,
}

#[derive(Clone, Copy, Default)]
struct SchedulerTimes {
    run_ns: f64,
    wait_ns: f64,
}

impl Pacer {
    pub fn new(max_interval: Duration, thread_count: usize) -> Self {
        let statistics_file = File::open("/proc/thread-self/schedstat").ok().filter(|_| thread_count == 1);
        let totals = statistics_file.as_ref().and_then(read_scheduler_times).unwrap_or_default();
        Self { max_interval, statistics_file, sample_time: Instant::now(), totals, recent: SchedulerTimes::default() }
    }

    /// Returns the earliest time of the step after the one that starts at `step_time`, if it should wait.
    pub fn schedule_next_step(&mut self, step_time: Instant, statistics: &ShardStatistics) -> Option<Instant> {
        if step_time >= self.sample_time + SAMPLE_INTERVAL {
            self.sample_time = step_time;
            self.record_totals(read_scheduler_times(self.statistics_file.as_ref()?)?);
        }
        self.get_interval(statistics.active_bucket_count).map(|interval| step_time + interval)
    }

    fn record_totals(&mut self, totals: SchedulerTimes) {
        let previous = std::mem::replace(&mut self.totals, totals);
        self.recent.run_ns = DECAY_FACTOR * self.recent.run_ns + totals.run_ns - previous.run_ns;
        self.recent.wait_ns = DECAY_FACTOR * self.recent.wait_ns + totals.wait_ns - previous.wait_ns;
    }

    fn get_interval(&self, active_bucket_count: usize) -> Option<Duration> {
        let seconds = *UNIT_SECONDS * self.recent.wait_ns / self.recent.run_ns;
        let bucket_limit = INTERVAL_PER_ACTIVE_BUCKET * u32::try_from(active_bucket_count).unwrap_or(u32::MAX);
        let interval = Duration::try_from_secs_f64(seconds).ok()?.min(bucket_limit).min(self.max_interval);
        (interval >= MIN_INTERVAL).then_some(interval)
    }
}

/// Lets the connections that share this thread send a step's output, and read what arrives until `next_step_time`.
pub(super) async fn wait_for_next_step(next_step_time: Option<Instant>) {
    yield_now().await;
    if let Some(time) = next_step_time {
        std::thread::sleep(time.saturating_duration_since(Instant::now()));
        yield_now().await;
    }
}

/// Blocks the thread until `future` completes or `timeout` passes. Another thread must complete the future.
pub(super) fn block_until_complete(future: impl Future, timeout: Duration) {
    struct ThreadWaker(Thread);
    impl Wake for ThreadWaker {
        fn wake(self: Arc<Self>) {
            self.0.unpark();
        }
    }
    let (mut future, deadline) = (pin!(unconstrained(future)), Instant::now() + timeout);
    let waker = Waker::from(Arc::new(ThreadWaker(std::thread::current())));
    while future.as_mut().poll(&mut Context::from_waker(&waker)).is_pending()
        && let Some(remaining) = deadline.checked_duration_since(Instant::now())
    {
        std::thread::park_timeout(remaining);
    }
}

/// Reads the first two fields, which the kernel's `sched-stats.rst` defines as nanoseconds on a CPU and on a run queue.
fn read_scheduler_times(file: &File) -> Option<SchedulerTimes> {
    let mut buffer = [0; 64];
    let length = file.read_at(&mut buffer, 0).ok()?;
    let mut fields = str::from_utf8(&buffer[..length]).ok()?.split(' ').map(|field| field.parse().ok());
    Some(SchedulerTimes { run_ns: fields.next()??, wait_ns: fields.next()?? })
}

#[cfg(test)]
mod tests {
    use super::*;

    const MAX_INTERVAL: Duration = Duration::from_millis(25);

    fn get_interval(run_ns: f64, wait_ns: f64, active_bucket_count: usize) -> Option<Duration> {
        let mut pacer = Pacer::new(MAX_INTERVAL, 2);
        pacer.record_totals(SchedulerTimes { run_ns, wait_ns });
        pacer.get_interval(active_bucket_count)
    }

    #[test]
    fn interval_follows_the_ratio_of_waiting_to_running_within_its_limits() {
        assert_eq!(get_interval(0.0, 0.0, 1000), None);
        assert_eq!(get_interval(1e7, 1e5, 1000), None);
        assert_eq!(get_interval(4e6, 1e6, 1000), Some(UNIT_INTERVAL / 4));
        assert_eq!(get_interval(4e7, 1e7, 1000), Some(UNIT_INTERVAL / 4));
        assert_eq!(get_interval(1e6, 1e8, 1000), Some(MAX_INTERVAL));
        assert_eq!(get_interval(1e6, 1e8, 3), None);
    }

    #[test]
    fn blocking_wait_ends_on_completion_and_on_timeout() {
        let (sender, mut receiver) = tokio::sync::watch::channel(false);
        let mut is_complete = false;
        block_until_complete(async { is_complete = receiver.changed().await.is_ok() }, Duration::from_millis(1));
        assert!(!is_complete);
        std::thread::spawn(move || sender.send(true));
        block_until_complete(async { is_complete = receiver.changed().await.is_ok() }, Duration::from_secs(600));
        assert!(is_complete);
    }
}
