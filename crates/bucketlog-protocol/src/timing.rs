//! The timeouts of rounds, queues, catch-up and migration, and the delays that they follow. None affects safety.
//!
//! A shard's timeouts follow the time until its proposals get their first vote, which shows the general load and ignores
//! one slow peer. A wait for one peer also follows that peer's own delay, which shows its distance.
//! `journal/round-timeouts.md` has the measurements.

use bucketlog_proof::limits::RECEIPT_DEADLINE_MS;

use crate::ShardConfig;

const RECEIPT_DEADLINE_US: u64 = RECEIPT_DEADLINE_MS * 1000;

/// The defaults of [`ShardConfig::vote_timeout`] and [`ShardConfig::retry_interval`].
pub(crate) const MIN_VOTE_TIMEOUT_US: u64 = 100_000;
pub(crate) const MIN_RETRY_INTERVAL_US: u64 = 400_000;
/// The vote timeout is this multiple of the first vote's delay, up to `MAX_VOTE_TIMEOUT_US`.
const LOAD_FACTOR: u64 = 4;
const MAX_VOTE_TIMEOUT_US: u64 = 2_000_000;
/// A proposer waits at least this long for the last vote of a peer that is no straggler, before it hedges.
const MIN_HEDGE_TIMEOUT_US: u64 = 20_000;
/// The retry interval is at least this many vote timeouts.
const RETRY_FACTOR: u64 = 3;
/// The most that a peer's own delay extends a wait for it, since a Byzantine peer chooses its delay.
const MAX_PEER_DELAY_US: u64 = 300_000;
/// The delay of a peer that has not been measured.
const INITIAL_PEER_DELAY_US: u64 = 200_000;
/// The age at which a sample no longer shows the current load.
const SAMPLE_LIFETIME_US: u64 = 5_000_000;
/// Without a recent sample, only this much delay is attributed to the network, and any more to a load that has passed.
const MAX_IDLE_DELAY_US: u64 = 100_000;

/// A primary with waiting work gives the leader this many vote timeouts, beyond its distance.
const TAKEOVER_FACTOR: u64 = 2;
/// Repeated attempts slow down to this many retry intervals, but not beyond the longest interval.
pub(crate) const MAX_BACKOFF_FACTOR: u64 = 4;
pub(crate) const MAX_BACKOFF_US: u64 = RETRY_FACTOR * MAX_VOTE_TIMEOUT_US;
/// An entry is overdue after this many retry intervals, if two rounds have omitted it.
pub(crate) const OVERDUE_INTERVAL_COUNT: u64 = 3;
/// Under any load, it is overdue after this long at the head of its queue.
pub(crate) const MAX_OVERDUE_US: u64 = 4_000_000;
/// The longest wait of a relayed read for the ledger, which is a client's default timeout.
pub(crate) const MAX_RELAY_TIMEOUT_US: u64 = 10_000_000;
/// A primary with an overdue entry ignores competing proposals for this many retries of its own.
pub(crate) const PRECEDENCE_RETRY_COUNT: u32 = 4;
/// A fetch moves to the next source after this many retry intervals in which no bytes arrive.
pub(crate) const FETCH_INTERVAL_COUNT: u64 = 4;
/// How long other sources are preferred after that.
pub(crate) const FETCH_PENALTY_US: u64 = 30_000_000;
/// A source whose calls take this many times as long as another's is slow by itself, and not through a shared link.
pub(crate) const SLOW_SOURCE_FACTOR: u64 = 4;
/// The shortest wait for a source that sends bytes, if no write or read is about to need them.
pub const BULK_FETCH_TIMEOUT_US: u64 = 10_000_000;
/// A read waits for this many retry intervals.
pub(crate) const READ_INTERVAL_COUNT: u64 = 5;
/// How long the winner of a contested round stays leader, and a recent proposer counts as active.
pub(crate) const LEADER_MEMORY_US: u64 = 1_000_000;
/// Rounds need a reservation for this long after a window starts, and for at most a quarter of the window.
pub(crate) const MAX_HANDOFF_MS: u64 = 500;
/// An entry without a receipt leaves the queue after this time.
pub(crate) const QUEUE_EXPIRY_US: u64 = RECEIPT_DEADLINE_US / 2;
/// How long a checkpoint waits for other traffic to a follower at which no write or read waits.
pub(crate) const CHECKPOINT_DELAY_US: u64 = 25_000;
/// How much longer it waits if the link's messages are at most this far apart on average.
pub(crate) const CHECKPOINT_EXTENSION_US: u64 = 50_000;
pub(crate) const CHECKPOINT_SLACK_US: u64 = 5_000;
/// A round that has been repeated this often counts as stalled.
pub(crate) const STALLED_RETRY_COUNT: u32 = 3;
/// The shortest time for which one full send window holds back a proposal that the other peer could take.
pub(crate) const WINDOW_TIMEOUT_US: u64 = 2_000_000;
/// A proposal of this age yields no more receipts, because their deadline counts from its creation.
pub(crate) const MAX_RECEIPT_AGE_MS: u64 = RECEIPT_DEADLINE_MS / 3;
/// The range of intervals at which a queue checks a full send window, which another shard may have filled.
pub(crate) const MIN_WINDOW_POLL_US: u64 = 2_000;
pub(crate) const MAX_WINDOW_POLL_US: u64 = 100_000;
/// Entries that were admitted before the paid term ended may be proposed for this long, which honors their receipts.
pub(crate) const PROPOSAL_GRACE_MS: u64 = 600_000;

/// How long a copy pauses when the disk or the index is behind.
pub(crate) const SYNC_WAIT_US: u64 = 2_000;
/// The interval at which a migration's copy proves the log's size to the ledger, whose timeout depends on it.
pub(crate) const SIZE_PROOF_INTERVAL_US: u64 = 10_000_000;
/// The pause between a complete copy's comparisons with its sources doubles up to this many times while nothing changes.
pub(crate) const MAX_COPY_PAUSE_DOUBLINGS: u32 = 5;
/// Storage that lacks capacity for this long is full, and not merely busy.
pub(crate) const OUT_OF_SPACE_US: u64 = 5_000_000;

const _: () = {
    assert!(INITIAL_PEER_DELAY_US <= MAX_PEER_DELAY_US);
    // A proposer does not repeat a proposal while it still waits for a distant follower.
    assert!(MAX_PEER_DELAY_US + MIN_VOTE_TIMEOUT_US <= MIN_RETRY_INTERVAL_US);
    // A follower does not step in while its checkpoint is delayed.
    assert!(MAX_PEER_DELAY_US + CHECKPOINT_DELAY_US + CHECKPOINT_EXTENSION_US < MIN_RETRY_INTERVAL_US);
    // A leader has time to wait for its last vote and to ask the ledger before a follower takes over.
    assert!(TAKEOVER_FACTOR > 1 && TAKEOVER_FACTOR < RETRY_FACTOR);
    // Clients rely on a takeover within 4 s.
    assert!(TAKEOVER_FACTOR * MAX_VOTE_TIMEOUT_US <= 4_000_000);
    // A forwarded entry stays queued through two takeovers.
    assert!(2 * TAKEOVER_FACTOR * MAX_VOTE_TIMEOUT_US < QUEUE_EXPIRY_US);
    // A censored entry becomes overdue before it expires.
    assert!(2 * MAX_OVERDUE_US < QUEUE_EXPIRY_US);
    // A read outlasts the takeover of a stalled round, and one retry.
    assert!(TAKEOVER_FACTOR + 2 < READ_INTERVAL_COUNT);
    // Under any load, a round is repeated four times before its receipts lapse.
    assert!(4 * MAX_BACKOFF_US + MAX_VOTE_TIMEOUT_US < RECEIPT_DEADLINE_US);
    // Precedence outlasts a peer's fetch from a silent adversary.
    assert!(PRECEDENCE_RETRY_COUNT as u64 >= FETCH_INTERVAL_COUNT);
    assert!(RECEIPT_DEADLINE_MS < PROPOSAL_GRACE_MS);
};

/// One peer's shortest recent time from a proposal to its vote, which shows its distance and ignores its stalls.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct PeerDelay {
    /// `None` before the first sample.
    delay_us: Option<u64>,
}

impl PeerDelay {
    pub fn get_measured_us(&self) -> Option<u64> {
        self.delay_us
    }

    pub fn get_delay_us(&self) -> u64 {
        self.delay_us.unwrap_or(INITIAL_PEER_DELAY_US)
    }

    pub fn record_sample(&mut self, sample_us: u64) {
        let sample_us = sample_us.min(MAX_PEER_DELAY_US);
        self.delay_us = Some(sample_us.min((7 * self.delay_us.unwrap_or(sample_us) + sample_us) / 8));
    }
}

/// A shard's current timeouts.
pub(crate) struct Timeouts {
    min_vote_us: u64,
    min_retry_us: u64,
    /// The smoothed time from a proposal to its first vote.
    first_vote_us: u64,
    sample_time_us: u64,
}

impl Timeouts {
    pub fn new(config: &ShardConfig) -> Self {
        let [min_vote_us, min_retry_us] =
            [config.vote_timeout, config.retry_interval].map(|time| time.as_micros() as u64);
        Self { min_vote_us, min_retry_us, first_vote_us: 0, sample_time_us: 0 }
    }

    pub fn record_first_vote(&mut self, delay_us: u64, now_us: u64) {
        self.first_vote_us = (7 * self.first_vote_us + delay_us.min(MAX_VOTE_TIMEOUT_US)) / 8;
        self.sample_time_us = now_us;
    }

    /// Records that a link needs `delay_us` for a proposal. Followers and contested rounds measure no first vote.
    pub fn record_link_delay(&mut self, delay_us: u64, now_us: u64) {
        if delay_us >= self.first_vote_us.max(self.min_vote_us) {
            (self.first_vote_us, self.sample_time_us) = (delay_us.min(MAX_VOTE_TIMEOUT_US / LOAD_FACTOR), now_us);
        }
    }

    /// A lagging primary hardly proposes, so it would otherwise catch up with the timeouts of its highest load.
    pub fn expire_samples(&mut self, now_us: u64) {
        if now_us >= self.sample_time_us + SAMPLE_LIFETIME_US {
            self.first_vote_us = self.first_vote_us.min(MAX_IDLE_DELAY_US);
        }
    }

    /// Returns true if load or slow links have raised the timeouts to their maximum.
    pub fn is_congested(&self) -> bool {
        LOAD_FACTOR * self.first_vote_us >= MAX_VOTE_TIMEOUT_US
    }

    /// Returns the wait for a last vote after the first. It grows with the load, so overload does not flood the ledger.
    pub fn get_vote_us(&self) -> u64 {
        (LOAD_FACTOR * self.first_vote_us).min(MAX_VOTE_TIMEOUT_US).max(self.min_vote_us)
    }

    /// Like [`Self::get_vote_us`], for the wait before a hedge. It has a lower minimum, because hedges have a budget.
    pub fn get_hedge_us(&self) -> u64 {
        (LOAD_FACTOR * self.first_vote_us).clamp(MIN_HEDGE_TIMEOUT_US, MAX_VOTE_TIMEOUT_US)
    }

    /// Returns the time after a proposal within which most last votes arrive from peers at an equal distance.
    pub fn get_typical_vote_us(&self) -> u64 {
        2 * self.first_vote_us
    }

    /// Returns the time for a peer's answer that the vote timeout assumes.
    pub fn get_round_trip_us(&self) -> u64 {
        self.get_vote_us() / LOAD_FACTOR
    }

    /// Returns the time after a proposal within which a peer with `delay` is expected to vote.
    pub fn get_peer_us(&self, delay: &PeerDelay) -> u64 {
        self.get_vote_us().max(delay.get_delay_us() + MIN_VOTE_TIMEOUT_US)
    }

    pub fn get_retry_us(&self) -> u64 {
        (RETRY_FACTOR * self.get_vote_us()).max(self.min_retry_us)
    }

    /// Returns the pause after `attempt_count` attempts.
    pub fn get_backoff_us(&self, attempt_count: u64) -> u64 {
        let retry_us = self.get_retry_us();
        (retry_us * attempt_count.min(MAX_BACKOFF_FACTOR)).min(MAX_BACKOFF_US.max(retry_us))
    }

    /// Returns how long a write or read waits for a round that peers with `delays` should finish.
    pub fn get_takeover_us(&self, delays: [&PeerDelay; 2]) -> u64 {
        let delay_us = delays.into_iter().filter_map(|delay| delay.delay_us).max().unwrap_or(0);
        (TAKEOVER_FACTOR * self.get_vote_us() + delay_us).min(TAKEOVER_FACTOR * MAX_VOTE_TIMEOUT_US)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn delay_of_an_overload_expires_and_that_of_a_network_stays() {
        for (delay_us, expected_us) in [(3_000_000, [2_000_000, 400_000]), (80_000, [320_000, 320_000])] {
            let mut timeouts = Timeouts { first_vote_us: delay_us, ..Timeouts::new(&ShardConfig::default()) };
            timeouts.record_first_vote(delay_us, 1);
            let get_timeout_us = |now_us| {
                timeouts.expire_samples(now_us);
                timeouts.get_vote_us()
            };
            assert_eq!([1, 1 + SAMPLE_LIFETIME_US].map(get_timeout_us), expected_us);
        }
    }

    #[test]
    fn peer_timeout_follows_the_peer_up_to_its_limit_and_falls_at_once() {
        let (timeouts, mut delay) = (Timeouts::new(&ShardConfig::default()), PeerDelay::default());
        for (delay_us, sample_count, expected_ms) in
            [(1_000, 1, 101), (140_000, 50, 240), (9_000_000, 50, 400), (1_000, 1, 101)]
        {
            (0..sample_count).for_each(|_| delay.record_sample(delay_us));
            assert_eq!(timeouts.get_peer_us(&delay).div_ceil(1000), expected_ms);
        }
    }
}
