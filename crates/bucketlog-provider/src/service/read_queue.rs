//! Runs clients' reads that need the disk on a few threads, and verifies their grants in batches.
//!
//! Small and bulk reads have separate queues and threads, so each keeps a minimum share.

use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::Arc;

use bucketlog_proof::{CachingVerifier, SignedDigest};
use bucketlog_rpc::Source;
use bucketlog_store::platform::read_from_memory;
use parking_lot::Mutex;
use tokio::sync::oneshot;

use super::source_queue::SourceQueue;

const CACHED_GRANT_COUNT: usize = 8192;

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
    jobs: SourceQueue<Job>,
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

    /// Runs `read` on the calling thread, unless it needs the disk or a signature check for `grant`.
    pub fn run_from_memory<T>(
        &self,
        grant: Option<SignedDigest>,
        read: impl FnOnce(&CachingVerifier) -> T,
    ) -> Option<T> {
        let verifier = &self.0.grant_verifier;
        grant.is_none_or(|signed| verifier.is_cached(&signed)).then(|| read_from_memory(|| read(verifier)))?
    }

    /// Runs `read` with a verifier that probably has `grant` in its cache. Dropping the future cancels a queued read.
    pub async fn run_read<T: Send + 'static>(
        &self,
        source: Source,
        grant: Option<SignedDigest>,
        read: impl FnOnce(&CachingVerifier) -> T + Send + 'static,
    ) -> T {
        let (sender, receiver) = oneshot::channel();
        let job = move |verifier: &CachingVerifier| {
            if !sender.is_closed() {
                sender.send(catch_unwind(AssertUnwindSafe(|| read(verifier)))).ok();
            }
        };
        self.push_job(source, grant, Box::new(job));
        match receiver.await {
            Ok(result) => result.unwrap_or_else(|panic| resume_unwind(panic)),
            // The runtime is shutting down, and is about to drop the caller.
            Err(_) => std::future::pending().await,
        }
    }

    fn push_job(&self, source: Source, grant: Option<SignedDigest>, job: Job) {
        let mut state = self.0.state.lock();
        state.grants.extend(grant);
        state.jobs.push_item(source, job);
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
            let Some(job) = state.jobs.pop_item() else { return state.thread_count -= 1 };
            let mut grants = std::mem::take(&mut state.grants);
            drop(state);
            if grants.len() > 1 {
                self.grant_verifier.preload_signatures(&mut grants);
            }
            job(&self.grant_verifier);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::service::source_queue::build_source;

    #[test]
    fn backlog_of_one_source_does_not_delay_another() {
        // No thread takes the jobs.
        let (queue, (sender, receiver)) = (ReadQueue::new(0, 0), std::sync::mpsc::channel());
        let push_job = |index| {
            let sender = sender.clone();
            queue.push_job(build_source(index), None, Box::new(move |_| sender.send(index).unwrap()));
        };
        let run_job = || {
            queue.0.state.lock().jobs.pop_item().unwrap()(&queue.0.grant_verifier);
            receiver.recv().unwrap()
        };
        (0..1000).for_each(|_| push_job(1));
        run_job();
        push_job(2);
        assert_eq!([run_job(), run_job(), run_job()], [1, 2, 1]);
    }
}
