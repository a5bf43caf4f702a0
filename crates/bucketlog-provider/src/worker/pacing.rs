//! When a worker takes its next step. A larger step means fewer signatures, syncs and packets per write.
//!
//! `journal/step-pacing.md` and `journal/workers.md` have the measurements.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::pin::pin;
use std::sync::Arc;
use std::task::{Context, Wake, Waker};
use std::thread::Thread;
use std::time::Duration;

use tokio::time::Instant;

/// The interval of a thread that waits for a CPU as long as it runs. It is proportional to that ratio.
const UNIT_INTERVAL: Duration = Duration::from_millis(40);
/// That interval is at most this much per bucket with an open round, so a client of a few buckets is never delayed.
const MAX_INTERVAL_PER_BUCKET: Duration = Duration::from_micros(250);
/// Where CPUs are plentiful, the interval is this much for each writing device beyond `UNPACED_WRITER_COUNT`.
///
/// A few clients that wait for each write would lose throughput, and they open as many rounds as hundreds of devices that
/// save once a second. So the rule counts connections, whose number also does not grow with the interval.
const INTERVAL_PER_WRITER: Duration = Duration::from_micros(4);
const UNPACED_WRITER_COUNT: usize = 100;
/// A busy worker's interval is this much for each of its open rounds beyond `UNPACED_BUCKET_COUNT`. A round takes about
/// three times as much of its CPU time, so the rounds wait longer for each other than for the interval.
const INTERVAL_PER_BUCKET: Duration = Duration::from_micros(5);
const UNPACED_BUCKET_COUNT: usize = 256;
const MAX_UNCONTENDED_INTERVAL: Duration = Duration::from_millis(4);
const MIN_INTERVAL: Duration = Duration::from_millis(1);
pub(super) const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);
/// The weight that the earlier samples keep at each new one.
const DECAY_FACTOR: f64 = 0.85;

/// Measures its thread's load and its wait for a CPU.
pub(super) struct Pacer {
    max_interval: Duration,
    /// True if the provider has a single thread. With several, their wake-ups of each other look like a lack of CPUs.
    follows_scheduler: bool,
    /// The thread's scheduler statistics. Only Linux has them.
    statistics_file: Option<File>,
    sample_time: Instant,
    /// The time in [`Self::run_wait`] since `sample_time`.
    idle_time: Duration,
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
        let statistics_file = File::open("/proc/thread-self/schedstat").ok();
        let totals = statistics_file.as_ref().and_then(read_scheduler_times).unwrap_or_default();
        let (sample_time, recent) = (Instant::now(), SchedulerTimes::default());
        Self {
            max_interval,
            follows_scheduler: thread_count == 1,
            statistics_file,
            sample_time,
            idle_time: Duration::ZERO,
            totals,
            recent,
        }
    }

    /// Runs `wait`, whose duration does not count as load.
    pub fn run_wait<T>(&mut self, wait: impl FnOnce() -> T) -> T {
        let (start_time, result) = (Instant::now(), wait());
        self.idle_time += start_time.elapsed();
        result
    }

    /// Returns the time in [`Self::run_wait`] since the latest sample.
    pub fn get_idle_time(&self) -> Duration {
        self.idle_time
    }

    /// Once per [`SAMPLE_INTERVAL`], returns the busy and the elapsed time since the previous sample.
    ///
    /// The busy time includes reads from the disk, but not the wait for a CPU, which a further thread would only lengthen.
    pub fn take_load(&mut self, now: Instant) -> Option<(Duration, Duration)> {
        let elapsed = Some(now - self.sample_time).filter(|elapsed| *elapsed >= SAMPLE_INTERVAL)?;
        self.sample_time = now;
        let totals = self.statistics_file.as_ref().and_then(read_scheduler_times).unwrap_or(self.totals);
        let SchedulerTimes { run_ns, wait_ns } = self.record_totals(totals);
        let awake_time = elapsed.saturating_sub(std::mem::take(&mut self.idle_time));
        let busy_time = awake_time.saturating_sub(Duration::from_nanos(wait_ns as u64));
        Some((busy_time.max(Duration::from_nanos(run_ns as u64)), elapsed))
    }

    /// Returns the time from the start of one step to the next, if the worker should wait.
    pub fn get_interval(&self, active_bucket_count: usize, writer_count: usize) -> Option<Duration> {
        let seconds = UNIT_INTERVAL.as_secs_f64() * self.recent.wait_ns / self.recent.run_ns;
        let contended =
            Duration::try_from_secs_f64(seconds).ok().filter(|_| self.follows_scheduler).unwrap_or_default();
        let contended = contended.min(multiply_duration(MAX_INTERVAL_PER_BUCKET, active_bucket_count));
        let uncontended = multiply_duration(INTERVAL_PER_WRITER, writer_count.saturating_sub(UNPACED_WRITER_COUNT));
        let interval = contended.max(uncontended.min(MAX_UNCONTENDED_INTERVAL)).min(self.max_interval);
        (interval >= MIN_INTERVAL).then_some(interval)
    }

    /// Like [`Self::get_interval`], for a worker with many open rounds. Its step does not wait for its sync, which would
    /// also delay the statements that are durable.
    pub fn get_busy_interval(&self, active_bucket_count: usize) -> Option<Duration> {
        let interval = multiply_duration(INTERVAL_PER_BUCKET, active_bucket_count.saturating_sub(UNPACED_BUCKET_COUNT));
        Some(interval.min(MAX_UNCONTENDED_INTERVAL).min(self.max_interval)).filter(|interval| *interval >= MIN_INTERVAL)
    }

    /// Returns the increase since the previous call.
    fn record_totals(&mut self, totals: SchedulerTimes) -> SchedulerTimes {
        let previous = std::mem::replace(&mut self.totals, totals);
        let (run_ns, wait_ns) = (totals.run_ns - previous.run_ns, totals.wait_ns - previous.wait_ns);
        self.recent.run_ns = DECAY_FACTOR * self.recent.run_ns + run_ns;
        self.recent.wait_ns = DECAY_FACTOR * self.recent.wait_ns + wait_ns;
        SchedulerTimes { run_ns, wait_ns }
    }
}

fn multiply_duration(duration: Duration, count: usize) -> Duration {
    duration * u32::try_from(count).unwrap_or(u32::MAX)
}

/// Blocks the thread until `future` completes or `deadline` passes. Another thread must complete the future.
pub(super) fn block_until_complete(future: impl Future, deadline: Instant) {
    struct ThreadWaker(Thread);
    impl Wake for ThreadWaker {
        fn wake(self: Arc<Self>) {
            self.0.unpark();
        }
    }
    let mut future = pin!(future);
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
        let mut pacer = Pacer { totals: SchedulerTimes::default(), ..Pacer::new(MAX_INTERVAL, 1) };
        pacer.record_totals(SchedulerTimes { run_ns, wait_ns });
        pacer.get_interval(active_bucket_count, UNPACED_WRITER_COUNT)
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
    fn interval_of_several_threads_follows_only_the_writing_devices() {
        let mut pacer = Pacer { totals: SchedulerTimes::default(), ..Pacer::new(MAX_INTERVAL, 2) };
        pacer.record_totals(SchedulerTimes { run_ns: 1e6, wait_ns: 1e8 });
        let intervals = [300, 600, 100_000].map(|writer_count| pacer.get_interval(1000, writer_count));
        assert_eq!(intervals, [None, Some(Duration::from_millis(2)), Some(MAX_UNCONTENDED_INTERVAL)]);
        assert_eq!(Pacer::new(Duration::ZERO, 2).get_interval(1000, 100_000), None);
    }

    #[test]
    fn busy_interval_follows_the_open_rounds_within_its_limits() {
        let pacer = Pacer::new(MAX_INTERVAL, 2);
        let intervals = [256, 400, 656, usize::MAX].map(|bucket_count| pacer.get_busy_interval(bucket_count));
        assert_eq!(intervals, [None, None, Some(Duration::from_millis(2)), Some(MAX_UNCONTENDED_INTERVAL)]);
        assert_eq!(Pacer::new(Duration::ZERO, 2).get_busy_interval(100_000), None);
    }

    #[test]
    fn blocking_wait_ends_on_completion_and_on_timeout() {
        let (sender, mut receiver) = tokio::sync::watch::channel(false);
        let mut is_complete = false;
        block_until_complete(
            async { is_complete = receiver.changed().await.is_ok() },
            Instant::now() + Duration::from_millis(1),
        );
        assert!(!is_complete);
        std::thread::spawn(move || sender.send(true));
        block_until_complete(
            async { is_complete = receiver.changed().await.is_ok() },
            Instant::now() + Duration::from_secs(600),
        );
        assert!(is_complete);
    }
}
