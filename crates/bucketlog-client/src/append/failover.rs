//! Decides when a late append is also sent to another primary.
//!
//! An append is late only in comparison with what another primary would take. So a stalled provider loses its appends
//! after the minimum timeout, while general overload, which delays every primary, causes no retries.

use std::time::Duration;

use crate::provider::Preference;

/// The wait after which an append is sent again whatever the other primaries' latency.
const MAX_ATTEMPT_TIMEOUT: Duration = Duration::from_secs(4);
/// How much longer the wait is before a primary that is itself avoided is tried.
const AVOIDED_TIMEOUT_FACTOR: u32 = 4;

/// One primary of a late append.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Candidate {
    pub preference: Preference,
    /// True if it has the append and has not answered.
    pub is_waiting: bool,
    /// The result of [`crate::provider::Health::estimate_append_delay`].
    pub delay: Option<Duration>,
    /// Its recent average latency.
    pub latency: Option<Duration>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Failover {
    pub rank: usize,
    /// True if the current primary is late with all of its appends, and not only with this one.
    pub is_current_degraded: bool,
}

/// The lower bounds on the wait for a primary.
#[derive(Clone, Copy, Debug)]
pub(super) struct Timeouts {
    minimum: Duration,
    /// An allowance for uploading the client's pending blobs. It applies if the other primary's delay is unknown.
    upload: Duration,
}

impl Timeouts {
    /// Raises `minimum` to twice the median delay of `providers`. Otherwise, under general overload, one provider that
    /// is idle because it was avoided would attract the appends of all others.
    pub fn new(minimum: Duration, upload: Duration, providers: &[Candidate]) -> Self {
        let mut delays: Vec<_> = providers.iter().map(|provider| provider.delay.unwrap_or_default()).collect();
        delays.sort_unstable();
        let median = delays.get(delays.len().saturating_sub(1) / 2).copied().unwrap_or_default();
        Self { minimum: minimum.max((2 * median).min(MAX_ATTEMPT_TIMEOUT)), upload }
    }
}

/// Returns where to send an append that has waited for `wait` at the primary of `current_rank`, if anywhere.
pub(super) fn select_failover(
    candidates: &[Candidate; 3],
    current_rank: usize,
    wait: Duration,
    timeouts: Timeouts,
) -> Option<Failover> {
    let current = &candidates[current_rank];
    let other_ranks = [1, 2].map(|offset| (current_rank + offset) % 3);
    let best_preference =
        other_ranks.iter().map(|rank| candidates[*rank].preference).fold(Preference::Inactive, Ord::min);
    let failover = other_ranks.into_iter().find_map(|rank| {
        let candidate = &candidates[rank];
        let timeout = match candidate.delay {
            Some(delay) => timeouts.minimum.max(2 * delay),
            None => timeouts.minimum.max(3 * current.latency.unwrap_or_default()) + timeouts.upload,
        };
        let timeout = if candidate.preference == best_preference { timeout } else { AVOIDED_TIMEOUT_FACTOR * timeout };
        let is_current_degraded = timeout < MAX_ATTEMPT_TIMEOUT && current.delay >= Some(timeout);
        (!candidate.is_waiting && wait >= timeout).then_some(Failover { rank, is_current_degraded })
    });
    let is_expired = wait >= MAX_ATTEMPT_TIMEOUT.max(timeouts.minimum);
    failover.or(is_expired.then_some(Failover { rank: (current_rank + 1) % 3, is_current_degraded: false }))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn select(delays_ms: [u64; 3], wait_ms: u64) -> Option<(usize, bool)> {
        select_among([Preference::Available; 3], delays_ms, wait_ms)
    }

    fn select_among(preferences: [Preference; 3], delays_ms: [u64; 3], wait_ms: u64) -> Option<(usize, bool)> {
        let mut candidates = [0, 1, 2].map(|rank| Candidate {
            preference: preferences[rank],
            delay: Some(Duration::from_millis(delays_ms[rank])),
            ..Candidate::default()
        });
        candidates[0].is_waiting = true;
        let timeouts = Timeouts::new(Duration::from_millis(180), Duration::ZERO, &candidates);
        select_failover(&candidates, 0, Duration::from_millis(wait_ms), timeouts)
            .map(|failover| (failover.rank, failover.is_current_degraded))
    }

    #[test]
    fn stalled_provider_is_replaced_at_the_minimum_timeout() {
        assert_eq!(select([179, 10, 10], 179), None);
        assert_eq!(select([180, 10, 10], 180), Some((1, true)));
    }

    #[test]
    fn evicted_primary_replaces_a_stalled_one_only_if_no_other_is_available() {
        use Preference::*;
        assert_eq!(select_among([Inactive; 3], [180, 10, 10], 180), Some((1, true)));
        assert_eq!(select_among([Available, Inactive, Available], [180, 10, 10], 180), Some((2, true)));
        assert_eq!(select_among([Available, Avoided, Avoided], [180, 10, 10], 180), None);
    }

    #[test]
    fn one_late_append_does_not_degrade_its_provider() {
        assert_eq!(select([10, 10, 10], 180), Some((1, false)));
    }

    #[test]
    fn general_overload_causes_no_retry_before_the_maximum_timeout() {
        assert_eq!(select([900, 700, 800], 1_200), None);
        assert_eq!(select([900, 900, 0], 900), None);
        assert_eq!(select([3_999, 3_999, 3_999], 3_999), None);
        assert_eq!(select([4_000, 4_000, 4_000], 4_000), Some((1, false)));
    }
}
