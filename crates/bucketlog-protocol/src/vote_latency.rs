//! The time until a proposal's first vote, from which a shard's timeouts follow. One slow peer does not affect it.

/// The longest wait for a round's last vote.
const MAX_VOTE_TIMEOUT_US: u64 = 2_000_000;
/// The wait is this multiple of the latency.
const TIMEOUT_FACTOR: u64 = 4;
/// The age at which a sample no longer shows the current load.
const SAMPLE_LIFETIME_US: u64 = 5_000_000;
/// Without a recent sample, only this much latency is attributed to the network, and any more to a load that has passed.
const MAX_IDLE_LATENCY_US: u64 = 100_000;

#[derive(Default)]
pub(crate) struct VoteLatency {
    average_us: u64,
    sample_time_us: u64,
}

impl VoteLatency {
    pub fn record_sample(&mut self, latency_us: u64, now_us: u64) {
        self.average_us = (7 * self.get_average_us(now_us) + latency_us.min(MAX_VOTE_TIMEOUT_US)) / 8;
        self.sample_time_us = now_us;
    }

    /// Returns the wait for a last vote. It grows with general load, so overload does not flood the ledger.
    pub fn get_timeout_us(&self, now_us: u64) -> u64 {
        (TIMEOUT_FACTOR * self.get_average_us(now_us)).min(MAX_VOTE_TIMEOUT_US)
    }

    /// A lagging primary hardly proposes, so it would otherwise catch up with the timeouts of its worst moment.
    fn get_average_us(&self, now_us: u64) -> u64 {
        let is_recent = now_us < self.sample_time_us + SAMPLE_LIFETIME_US;
        if is_recent { self.average_us } else { self.average_us.min(MAX_IDLE_LATENCY_US) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn latency_of_an_overload_expires_and_that_of_a_network_stays() {
        for (latency_us, expected_us) in [(3_000_000, [2_000_000, 400_000]), (80_000, [320_000, 320_000])] {
            let mut latency = VoteLatency { average_us: latency_us, sample_time_us: 0 };
            latency.record_sample(latency_us, 1);
            assert_eq!([1, 1 + SAMPLE_LIFETIME_US].map(|now_us| latency.get_timeout_us(now_us)), expected_us);
        }
    }
}
