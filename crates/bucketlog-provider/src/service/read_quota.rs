//! Admits a fixed number of reads for each step of the shards.
//!
//! An idle provider steps at once, so the quota does not limit it. A busy one steps less often, so reads keep a share of
//! it and cannot starve the rounds. See journal/overload.md.

use std::sync::Arc;
use std::time::Duration;

use bucketlog_rpc::Source;
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::Instant;

use super::source_queue::SourceQueue;
use crate::error::SessionError;
use crate::session::Session;

/// A read is refused if it would wait longer than this at the latest step's duration.
const MAX_DELAY: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(super) struct ReadQuota(Mutex<State>);

#[derive(Default)]
struct State {
    /// The reads admitted since the quota was last renewed.
    used_count: usize,
    waiters: SourceQueue<oneshot::Sender<()>>,
    step_duration: Duration,
    is_renewing: bool,
}

enum Admission {
    Admitted,
    Refused,
    Waiting(oneshot::Receiver<()>),
}

/// Returns false if the read is refused.
pub(super) async fn admit_read(session: &Arc<Session>, source: Source) -> bool {
    let quota = session.clients.append_limiter.get_read_quota();
    let admission = {
        let state = &mut *session.clients.read_quota.0.lock();
        // Renewal starts early, so that no read waits at a moderate load.
        if 2 * state.used_count >= quota && !std::mem::replace(&mut state.is_renewing, true) {
            session.spawn_task("read quota", renew_quota(session.clone()));
        }
        state.add_read(source, quota)
    };
    match admission {
        Admission::Admitted => true,
        Admission::Refused => false,
        Admission::Waiting(receiver) => receiver.await.is_ok(),
    }
}

/// Renews the quota after each step, until no read waits.
async fn renew_quota(session: Arc<Session>) -> Result<(), SessionError> {
    loop {
        let start_time = Instant::now();
        session.shards.wait_until_handled().await;
        let quota = session.clients.append_limiter.get_read_quota();
        let state = &mut *session.clients.read_quota.0.lock();
        state.finish_step(quota, start_time.elapsed());
        if !state.is_renewing {
            return Ok(());
        }
    }
}

impl State {
    fn add_read(&mut self, source: Source, quota: usize) -> Admission {
        if self.waiters.is_empty() && self.used_count < quota {
            self.used_count += 1;
            return Admission::Admitted;
        }
        if self.step_duration * (self.waiters.count_preceding(source) / quota) as u32 > MAX_DELAY {
            return Admission::Refused;
        }
        let (sender, receiver) = oneshot::channel();
        self.waiters.push_item(source, sender);
        Admission::Waiting(receiver)
    }

    fn finish_step(&mut self, quota: usize, duration: Duration) {
        (self.used_count, self.step_duration) = (self.waiters.len().min(quota), duration);
        std::iter::from_fn(|| self.waiters.pop_item()).take(self.used_count).for_each(|waiter| _ = waiter.send(()));
        self.is_renewing = !self.waiters.is_empty();
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::service::source_queue::build_source;

    /// Offers `read_count` reads per step. Returns how many the last step refused, and how many then wait.
    fn run_steps(step_duration: Duration, read_count: usize) -> (usize, usize) {
        let (mut state, mut refused_count) = (State::default(), 0);
        for _ in 0..20 {
            state.finish_step(100, step_duration);
            refused_count =
                (0..read_count).filter(|_| matches!(state.add_read(build_source(1), 100), Admission::Refused)).count();
        }
        (refused_count, state.waiters.len())
    }

    #[test]
    fn waiting_reads_of_one_source_do_not_refuse_another() {
        let mut state = State::default();
        state.finish_step(100, Duration::from_millis(100));
        while !matches!(state.add_read(build_source(1), 100), Admission::Refused) {}
        let Admission::Waiting(mut receiver) = state.add_read(build_source(2), 100) else {
            panic!("the read is not queued")
        };
        state.finish_step(100, Duration::from_millis(100));
        receiver.try_recv().unwrap();
    }

    #[test]
    fn only_the_excess_of_a_busy_provider_is_refused() {
        assert_eq!(run_steps(Duration::from_millis(100), 100), (0, 0));
        assert_eq!(run_steps(Duration::from_millis(100), 350), (250, 300));
        assert_eq!(run_steps(Duration::from_micros(100), 350).0, 0);
    }
}
