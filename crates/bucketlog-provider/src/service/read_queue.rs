//! Runs clients' reads on a few threads, and verifies their grants in batches.
//!
//! Small and bulk reads have separate queues and threads, so each keeps a minimum share.

use std::collections::VecDeque;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::Arc;
use std::time::Duration;

use bucketlog_proof::{CachingVerifier, SignedDigest};
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::Instant;

const CACHED_GRANT_COUNT: usize = 8192;
/// New reads are refused while the oldest queued one has waited this long.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(500);
/// The reads that may be queued whatever their delay. A pause of the process must not look like a full queue.
const MIN_QUEUE_LENGTH: usize = 256;

type Job = Box<dyn FnOnce(&CachingVerifier) + Send>;

#[derive(Clone)]
pub(super) struct ReadQueue(Arc<Shared>);

struct Shared {
    state: Mutex<State>,
    grant_verifier: CachingVerifier,
    max_thread_count: usize,
    /// Another thread starts once this many reads are queued for each running one.
    jobs_per_thread: usize,
}

#[derive(Default)]
struct State {
    jobs: VecDeque<(Instant, Job)>,
    /// The grants of the jobs that were queued since a thread last took one.
    grants: Vec<SignedDigest>,
    thread_count: usize,
}

impl ReadQueue {
    pub fn for_small_reads() -> Self {
        Self::new(8, 16)
    }

    pub fn for_bulk_reads() -> Self {
        Self::new(8, 0)
    }

    fn new(max_thread_count: usize, jobs_per_thread: usize) -> Self {
        let grant_verifier = CachingVerifier::new(CACHED_GRANT_COUNT);
        Self(Arc::new(Shared { state: Mutex::default(), grant_verifier, max_thread_count, jobs_per_thread }))
    }

    pub fn is_full(&self) -> bool {
        let jobs = &self.0.state.lock().jobs;
        jobs.len() >= MIN_QUEUE_LENGTH && jobs.front().is_some_and(|(time, _)| time.elapsed() > MAX_QUEUE_DELAY)
    }

    /// Runs `read` with a verifier that probably has `grant` in its cache. Dropping the future cancels a queued read.
    pub async fn run_read<T: Send + 'static>(
        &self,
        grant: Option<SignedDigest>,
        read: impl FnOnce(&CachingVerifier) -> T + Send + 'static,
    ) -> T {
        let (sender, receiver) = oneshot::channel();
        let job = move |verifier: &CachingVerifier| {
            if !sender.is_closed() {
                sender.send(catch_unwind(AssertUnwindSafe(|| read(verifier)))).ok();
            }
        };
        self.push_job(grant, Box::new(job));
        match receiver.await {
            Ok(result) => result.unwrap_or_else(|panic| resume_unwind(panic)),
            // The runtime is shutting down, and is about to drop the caller.
            Err(_) => std::future::pending().await,
        }
    }

    fn push_job(&self, grant: Option<SignedDigest>, job: Job) {
        let mut state = self.0.state.lock();
        state.grants.extend(grant);
        state.jobs.push_back((Instant::now(), job));
        if state.thread_count < self.0.max_thread_count
            && state.jobs.len() > self.0.jobs_per_thread * state.thread_count
        {
            state.thread_count += 1;
            drop(state);
            let shared = self.0.clone();
            tokio::task::spawn_blocking(move || shared.run_jobs());
        }
    }
}

impl Shared {
    fn run_jobs(&self) {
        loop {
            let mut state = self.state.lock();
            let Some((_, job)) = state.jobs.pop_front() else { return state.thread_count -= 1 };
            let mut grants = std::mem::take(&mut state.grants);
            drop(state);
            if grants.len() > 1 {
                self.grant_verifier.preload_signatures(&mut grants);
            }
            job(&self.grant_verifier);
        }
    }
}
