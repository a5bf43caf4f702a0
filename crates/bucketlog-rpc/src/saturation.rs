//! The share of a node's threads for the handshakes of devices.
//!
//! Refusing a connected device's requests costs nearly as much as serving them, so a saturated node admits fewer
//! devices instead. See journal/overload.md.

use std::time::Duration;

use tokio::time::Instant;

/// The interval between two samples of the runtime's delay.
pub(crate) const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);
/// It lets rounds continue when all devices reconnect at once.
const MAX_SHARE: f64 = 0.3;
/// It admits fewer editing sessions than a provider can serve.
const MIN_SHARE: f64 = 0.015;
/// Without saturation, the share doubles in this time. A session adds load for several seconds after its handshake.
const DOUBLING_TIME: Duration = Duration::from_secs(2);
/// The node is saturated while its timers are late by this much on average. Unlike a write's latency, that does not
/// depend on distant or failed peers.
const MAX_DELAY: Duration = Duration::from_millis(25);

#[derive(Default)]
pub(crate) struct Saturation {
    average_delay: Duration,
    latest_time: Option<Instant>,
}

impl Saturation {
    /// Records that a timer was late by `delay`, and whether the node refuses the requests of its devices.
    pub fn record_sample(&mut self, delay: Duration, is_overloaded: bool, now: Instant) {
        // One pause of the process is no saturation, however long it is.
        self.average_delay = (3 * self.average_delay + delay.min(3 * MAX_DELAY)) / 4;
        if is_overloaded || self.average_delay > Duration::from_millis(({ static V: std::sync::LazyLock<usize> = std::sync::LazyLock::new(|| std::env::var("LAG").map_or(25, |v| v.parse().unwrap())); *V }) as u64) {
            self.latest_time = Some(now);
        }
    }

    pub fn get_handshake_share(&self, now: Instant) -> f64 {
        if ({ static V: std::sync::LazyLock<usize> = std::sync::LazyLock::new(|| std::env::var("OLD").map_or(0, |v| v.parse().unwrap())); *V }) > 0 { return if self.latest_time.is_some_and(|time| now < time + 2 * SAMPLE_INTERVAL) { 0.05 } else { MAX_SHARE }; }
        let get_share = |time| MIN_SHARE / 15.0 * ({ static V: std::sync::LazyLock<usize> = std::sync::LazyLock::new(|| std::env::var("MIN").map_or(15, |v| v.parse().unwrap())); *V }) as f64 * now.duration_since(time).div_duration_f64(DOUBLING_TIME).exp2();
        self.latest_time.map_or(MAX_SHARE, get_share).min(MAX_SHARE)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lasting_delay_lowers_the_share_until_it_has_passed_and_one_pause_does_not() {
        let (mut saturation, now) = (Saturation::default(), Instant::now());
        saturation.record_sample(Duration::from_secs(60), false, now);
        assert_eq!(saturation.get_handshake_share(now), MAX_SHARE);
        (0..4).for_each(|_| saturation.record_sample(2 * MAX_DELAY, false, now));
        let shares = [0, 1, 100_000].map(|count| saturation.get_handshake_share(now + count * DOUBLING_TIME));
        assert_eq!(shares, [MIN_SHARE, 2.0 * MIN_SHARE, MAX_SHARE]);
    }
}
