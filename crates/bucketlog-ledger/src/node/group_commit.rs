//! Holds providers' transactions so that many share one round of replication. See `journal/ledger-decisions.md`.
//!
//! A commit costs every node a sync and several messages, and every provider in it a message of its feed. That far exceeds the cost
//! of a transaction, and a failed provider makes each of its peers send up to 50 a second.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

const SAMPLE_PERIOD: Duration = Duration::from_millis(250);

/// The interval between two groups.
#[derive(Clone, Copy)]
pub struct GroupSpacing {
    /// It is this much for each transaction of the previous period, so a few providers hardly wait.
    interval_per_transaction: Duration,
    max_interval: Duration,
}

impl GroupSpacing {
    pub const DEFAULT: Self =
        Self { interval_per_transaction: Duration::from_micros(20), max_interval: Duration::from_millis(20) };
    /// Each provider posts an anchor every second, and only the first after its start delays writes. See `journal/full-size-cost.md`.
    pub const ANCHORS: Self =
        Self { interval_per_transaction: Duration::from_millis(8), max_interval: Duration::from_millis(100) };
}

pub struct GroupCommit<T>(Mutex<State<T>>);

struct State<T> {
    spacing: GroupSpacing,
    /// The open group.
    members: Vec<T>,
    /// That of the latest group.
    release_time: Instant,
    period_start: Instant,
    transaction_count: u32,
    interval: Duration,
}

impl<T> GroupCommit<T> {
    pub fn new(spacing: GroupSpacing) -> Self {
        let (now, members, interval) = (Instant::now(), Vec::new(), Duration::ZERO);
        Self(Mutex::new(State {
            spacing,
            members,
            release_time: now,
            period_start: now,
            transaction_count: 0,
            interval,
        }))
    }

    /// Adds `member` to the open group. The call that has opened the group returns all members once they are due, and must not be
    /// cancelled. The others return none at once.
    pub async fn join_group(&self, member: T) -> Vec<T> {
        let now = Instant::now();
        let Some(release_time) = self.0.lock().add_member(member, now) else { return Vec::new() };
        if release_time > now {
            sleep_until(release_time).await;
        }
        std::mem::take(&mut self.0.lock().members)
    }
}

impl<T> State<T> {
    /// Returns the group's release time if `member` is its first.
    fn add_member(&mut self, member: T, now: Instant) -> Option<Instant> {
        let elapsed = now.saturating_duration_since(self.period_start);
        if elapsed >= SAMPLE_PERIOD {
            if self.spacing.max_interval < Duration::from_millis(100) {
                self.spacing.interval_per_transaction = Duration::from_micros(crate::get_tuning(1, 20));
            }
            let interval = self.spacing.interval_per_transaction * std::mem::take(&mut self.transaction_count);
            self.interval = interval.mul_f64(SAMPLE_PERIOD.div_duration_f64(elapsed)).min(self.spacing.max_interval);
            self.period_start = now;
        }
        self.transaction_count += 1;
        self.members.push(member);
        (self.members.len() == 1).then(|| {
            self.release_time = now.max(self.release_time + self.interval);
            self.release_time
        })
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;

    use super::*;

    /// Sends `burst_length` transactions every 10 ms for a second. Returns the number of groups and the longest wait.
    async fn run_second(group_commit: &GroupCommit<Instant>, burst_length: u32) -> (usize, Duration) {
        let start_time = Instant::now();
        let send_transaction = async |index: u32| {
            sleep_until(start_time + Duration::from_millis(10) * (1 + index / burst_length)).await;
            Vec::from_iter(group_commit.join_group(Instant::now()).await.iter().map(Instant::elapsed))
        };
        let mut groups = join_all((0..100 * burst_length).map(send_transaction)).await;
        groups.retain(|group| !group.is_empty());
        let waits = groups.concat();
        assert_eq!(waits.len(), 100 * burst_length as usize);
        (groups.len(), waits.into_iter().max().unwrap_or_default())
    }

    #[tokio::test(start_paused = true)]
    async fn many_transactions_share_few_groups_and_few_transactions_do_not_wait() {
        let group_commit = GroupCommit::new(GroupSpacing::DEFAULT);
        assert_eq!(run_second(&group_commit, 1).await, (100, Duration::ZERO));
        run_second(&group_commit, 50).await;
        let (group_count, max_wait) = run_second(&group_commit, 50).await;
        assert!(
            group_count <= 51 && max_wait <= GroupSpacing::DEFAULT.max_interval,
            "{group_count} groups, waits of up to {max_wait:?}"
        );
        tokio::time::sleep(Duration::from_secs(60)).await;
        assert_eq!(run_second(&group_commit, 1).await, (100, Duration::ZERO));
    }

    #[tokio::test(start_paused = true)]
    async fn anchors_of_many_providers_share_few_groups_and_those_of_three_do_not_wait() {
        let group_commit = GroupCommit::new(GroupSpacing::ANCHORS);
        for _ in 0..9 {
            tokio::time::sleep(Duration::from_secs(1) / 3).await;
            assert_eq!(group_commit.join_group(Instant::now()).await[0].elapsed(), Duration::ZERO);
        }
        run_second(&group_commit, 1).await;
        let (group_count, max_wait) = run_second(&group_commit, 1).await;
        assert!(group_count <= 11, "{group_count} groups");
        assert!(max_wait <= GroupSpacing::ANCHORS.max_interval, "waits of up to {max_wait:?}");
    }
}
