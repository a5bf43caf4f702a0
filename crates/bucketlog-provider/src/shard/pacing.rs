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

/// The interval is this multiple of the time for which the thread waits for a CPU per step.
const DELAY_FACTOR: u32 = 6;
/// The interval is at most this much per bucket with an open round, so a client of a few buckets is never delayed.
const INTERVAL_PER_ACTIVE_BUCKET: Duration = Duration::from_micros(250);
const MIN_INTERVAL: Duration = Duration::from_millis(1);
const SAMPLE_INTERVAL: Duration = Duration::from_millis(40);

/// Paces a shard that has its runtime's only thread. It blocks that thread, so that packets do not wake it either.
pub(super) struct Pacer {
    max_interval: Duration,
    /// The thread's scheduler statistics. Only Linux has them.
    statistics_file: Option<File>,
    sample_time: Instant,
    /// The thread's total wait for a CPU at `sample_time`.
    total_delay: Duration,
    step_count: u32,
    previous: [f64; 2],
    averages: [f64; 2],
    /// A moving average of the wait for a CPU per step.
    step_delay: Duration,
}

impl Pacer {
    pub fn new(max_interval: Duration, thread_count: usize) -> Self {
        let statistics_file = File::open("/proc/thread-self/schedstat").ok().filter(|_| thread_count == 1);
        let total_delay = statistics_file.as_ref().and_then(read_total_delay).unwrap_or_default();
        let (sample_time, step_delay) = (Instant::now(), Duration::ZERO);
        Self { max_interval, statistics_file, sample_time, total_delay, step_count: 0, previous: [0.0; 2], averages: [0.0; 2], step_delay }
    }

    /// Counts the step that started at `step_time`, and returns the earliest time of the next if it should wait.
    pub fn schedule_next_step(&mut self, step_time: Instant, statistics: &ShardStatistics) -> Option<Instant> {
        self.step_count += 1;
        if step_time >= self.sample_time + SAMPLE_INTERVAL {
            let step_count = std::mem::take(&mut self.step_count);
            self.sample_time = step_time;
            let total_delay = read_total_delay(self.statistics_file.as_ref()?)?;
            let mut b = [0; 64]; let n = self.statistics_file.as_ref()?.read_at(&mut b, 0).ok()?;
            for (i, t) in str::from_utf8(&b[..n]).unwrap().split(' ').take(2).enumerate() {
                let t: f64 = t.parse().unwrap();
                self.averages[i] = self.averages[i] * (1.0 - 1.0 / *N) + t - std::mem::replace(&mut self.previous[i], t);
            }
            let delay = total_delay.saturating_sub(std::mem::replace(&mut self.total_delay, total_delay));
            self.step_delay = (7 * self.step_delay + (delay / step_count).min(self.max_interval)) / 8;
        }
        let active_count = u32::try_from(statistics.active_bucket_count).unwrap_or(u32::MAX);
        let interval =
            (({ static K: std::sync::LazyLock<u32> = std::sync::LazyLock::new(|| std::env::var("BL_FACTOR").map_or(DELAY_FACTOR, |v| v.parse().unwrap())); *K }) * self.step_delay).min(INTERVAL_PER_ACTIVE_BUCKET * active_count).min(self.max_interval);
        let interval = if *K > 0.0 { Duration::from_secs_f64(*K / 1e3 * (self.averages[1] / (self.averages[0] + 1.0)).powf(*P)).min(INTERVAL_PER_ACTIVE_BUCKET * active_count).min(self.max_interval) } else { interval };
        (interval >= MIN_INTERVAL).then(|| step_time + interval)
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

/// Reads the second field, which the kernel's `sched-stats.rst` defines as nanoseconds on a run queue.
fn read_total_delay(file: &File) -> Option<Duration> {
    let mut buffer = [0; 64];
    let length = file.read_at(&mut buffer, 0).ok()?;
    str::from_utf8(&buffer[..length]).ok()?.split(' ').nth(1)?.parse().ok().map(Duration::from_nanos)
}
static K: std::sync::LazyLock<f64> = std::sync::LazyLock::new(|| std::env::var("BL_K").map_or(0.0, |v| v.parse().unwrap()));
static N: std::sync::LazyLock<f64> = std::sync::LazyLock::new(|| std::env::var("BL_N").map_or(16.0, |v| v.parse().unwrap()));
static P: std::sync::LazyLock<f64> = std::sync::LazyLock::new(|| std::env::var("BL_P").map_or(1.0, |v| v.parse().unwrap()));
