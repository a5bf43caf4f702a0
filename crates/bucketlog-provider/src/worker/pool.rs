//! The worker threads. A provider uses as few as its load needs, because each has its own signatures, packets and wake-ups.

use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock, mpsc};
use std::task::Wake;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::time::Instant;

use super::Worker;
use super::inbox::Signal;
use super::pacing::SAMPLE_INTERVAL;
use super::partition::{MovedPartition, create_partitions};
use crate::RunError;
use crate::session::Session;

/// The count doubles once a worker has been busy for this share of an interval.
const MAX_LOAD: f64 = 0.7;
/// The count halves once the remaining workers would have stayed under this load for `SHRINK_DELAY`.
const MAX_MERGED_LOAD: f64 = 0.4;
const SHRINK_DELAY: Duration = Duration::from_secs(2);
/// Two polls, a waker and the scheduler's statistics.
const DESCRIPTORS_PER_WORKER: usize = 4;
/// The workers take at most this fraction of the descriptors that they share with clients.
const DESCRIPTOR_SHARE_DIVISOR: usize = 4;
pub(super) const SIGNAL_TOKEN: mio::Token = mio::Token(usize::MAX);

pub(super) struct WorkerPool {
    session: Arc<Session>,
    runtime: Handle,
    /// A thread starts when it is first needed, and runs until the session ends.
    workers: Vec<OnceLock<WorkerHandle>>,
    scaler: Mutex<Scaler>,
    /// The total time for which all workers have been busy.
    busy_ns: AtomicU64,
}

struct WorkerHandle {
    signal: Arc<Signal>,
    partitions: mpsc::Sender<MovedPartition>,
}

/// Starts the threads that drive the shards until the session ends. A thread's error or panic ends the session.
pub(crate) fn start_workers(session: &Arc<Session>) -> io::Result<()> {
    let config = &session.node.config;
    let descriptor_count = session.node.admission.count_shared_descriptors() / DESCRIPTOR_SHARE_DIVISOR;
    let max_count = (descriptor_count / DESCRIPTORS_PER_WORKER).clamp(1, config.threads);
    let min_count = config.min_threads.min(max_count);
    if max_count < config.threads {
        tracing::warn!(max_count, config.threads, "the limit on open files allows fewer workers than `threads`");
    }
    let pool = Arc::new(WorkerPool {
        session: session.clone(),
        runtime: Handle::current(),
        workers: (0..max_count).map(|_| OnceLock::new()).collect(),
        scaler: Mutex::new(Scaler::new(min_count, max_count, Instant::now())),
        busy_ns: AtomicU64::new(0),
    });
    pool.set_worker_count(min_count)?;
    create_partitions(session)?.into_iter().for_each(|partition| pool.send_partition(partition));
    Ok(())
}

impl WorkerPool {
    pub fn get_worker_count(&self) -> usize {
        self.session.shards.worker_count.load(Ordering::Acquire)
    }

    /// Passes `partition` to the worker that must now drive it.
    pub fn send_partition(&self, partition: MovedPartition) {
        let worker = self.workers[partition.0.index % self.get_worker_count()].get().expect("the worker has started");
        // The channel closes only with the session.
        worker.partitions.send(partition).ok();
        worker.signal.wake_by_ref();
    }

    /// Records that one worker has been busy for `busy_time` of `elapsed`, and adapts the number of workers.
    pub fn report_load(self: &Arc<Self>, busy_time: Duration, elapsed: Duration, now: Instant) {
        let busy_ns = busy_time.as_nanos() as u64;
        let total_busy_time = Duration::from_nanos(self.busy_ns.fetch_add(busy_ns, Ordering::Relaxed) + busy_ns);
        let (mut scaler, old_count) = (self.scaler.lock(), self.get_worker_count());
        let new_count = match &self.session.node.config.worker_count_hook {
            Some(count) => count.load(Ordering::Relaxed).clamp(1, self.workers.len()),
            None => scaler.select_count(old_count, busy_time.div_duration_f64(elapsed), total_busy_time, now),
        };
        if new_count != old_count {
            tracing::debug!(old_count, new_count, "changing the number of workers");
            if let Err(error) = self.set_worker_count(new_count) {
                tracing::warn!(%error, "cannot start a further worker");
            }
        }
    }

    /// Only one thread at a time may call it.
    fn set_worker_count(self: &Arc<Self>, worker_count: usize) -> io::Result<()> {
        for (worker_index, worker) in self.workers[..worker_count].iter().enumerate() {
            if worker.get().is_none() {
                worker.set(self.start_thread(worker_index)?).ok();
            }
        }
        self.session.shards.worker_count.store(worker_count, Ordering::Release);
        self.workers.iter().filter_map(OnceLock::get).for_each(|worker| worker.signal.wake_by_ref());
        Ok(())
    }

    fn start_thread(self: &Arc<Self>, worker_index: usize) -> io::Result<WorkerHandle> {
        let descriptors = self.session.node.admission.reserve_descriptors(DESCRIPTORS_PER_WORKER);
        let poll = mio::Poll::new()?;
        let (signal, (sender, receiver)) = (Signal::new(&poll, SIGNAL_TOKEN)?, mpsc::channel());
        let (pool, own_signal, token) = (self.clone(), signal.clone(), self.session.node.worker_threads.token());
        std::thread::Builder::new().name(format!("worker-{worker_index}")).spawn(move || {
            let (session, runtime) = (pool.session.clone(), pool.runtime.clone());
            let _runtime_guard = runtime.enter();
            let run = || Worker::new(worker_index, session.clone(), pool, poll, own_signal, receiver).run_steps();
            if let Err(error) = catch_unwind(AssertUnwindSafe(run)).unwrap_or(Err(RunError::Panic("worker").into())) {
                session.report_error(error);
            }
            drop((session, descriptors, token));
        })?;
        Ok(WorkerHandle { signal, partitions: sender })
    }
}

/// Selects the number of workers.
struct Scaler {
    min_count: usize,
    max_count: usize,
    change_time: Instant,
    /// The start of the period over which the total load is averaged, and the total busy time then.
    period_start: (Instant, Duration),
}

impl Scaler {
    fn new(min_count: usize, max_count: usize, now: Instant) -> Self {
        Self { min_count, max_count, change_time: now, period_start: (now, Duration::ZERO) }
    }

    /// `load` is one worker's busy share of the latest interval.
    fn select_count(&mut self, count: usize, load: f64, total_busy_time: Duration, now: Instant) -> usize {
        let (period, busy_time) = (now - self.period_start.0, total_busy_time.saturating_sub(self.period_start.1));
        let mut new_count = count;
        if load >= MAX_LOAD {
            // An interval that began before the latest change does not show its effect.
            if now >= self.change_time + SAMPLE_INTERVAL {
                new_count = self.max_count.min(2 * count);
            }
        } else if period < SHRINK_DELAY {
            return count;
        } else {
            let lower_count = self.min_count.max(count.div_ceil(2));
            if busy_time.div_duration_f64(period) < MAX_MERGED_LOAD * lower_count as f64 {
                new_count = lower_count;
            }
        }
        self.period_start = (now, total_busy_time);
        if new_count != count {
            self.change_time = now;
        }
        new_count
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the count after each of `interval_count` intervals in which the workers share `total_load`.
    fn list_counts(min_count: usize, first_count: usize, total_load: f64, interval_count: u32) -> Vec<usize> {
        let start_time = Instant::now();
        let (mut scaler, mut count) = (Scaler::new(min_count, 6, start_time), first_count);
        let run_interval = |index| {
            let (elapsed, load) = (SAMPLE_INTERVAL * index, (total_load / count as f64).min(1.0));
            let report_load =
                |count, _| scaler.select_count(count, load, elapsed.mul_f64(total_load), start_time + elapsed);
            count = (0..count).fold(count, report_load);
            count
        };
        (1..=interval_count).map(run_interval).collect()
    }

    #[test]
    fn count_doubles_once_per_interval_until_the_load_fits() {
        assert_eq!(list_counts(1, 1, 0.6, 2), [1, 1]);
        assert_eq!(list_counts(1, 1, 2.0, 4), [2, 4, 4, 4]);
        assert_eq!(list_counts(1, 1, 9.0, 4), [2, 4, 6, 6]);
    }

    #[test]
    fn count_halves_after_the_delay_if_the_load_stays_low() {
        let list_changes = |min_count, total_load| {
            let counts = list_counts(min_count, 6, total_load, 100);
            assert_eq!(counts[18], 6);
            Vec::from_iter(counts.chunk_by(usize::eq).map(|run| run[0]))
        };
        assert_eq!(list_changes(1, 0.1), [6, 3, 2, 1]);
        assert_eq!(list_changes(2, 0.1), [6, 3, 2]);
        assert_eq!(list_changes(1, 1.0), [6, 3]);
    }
}
