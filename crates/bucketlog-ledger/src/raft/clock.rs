//! The source of ledger time: the median of the nodes' clocks.

use std::time::{Instant, SystemTime, UNIX_EPOCH};

use parking_lot::Mutex;

use super::types::NodeIndex;

/// The latest reading of each other node's clock. Every response between nodes carries one.
pub struct ClusterClock(Mutex<Vec<Option<(u64, Instant)>>>);

impl ClusterClock {
    pub fn new(node_count: usize) -> Self {
        Self(Mutex::new(vec![None; node_count]))
    }

    pub fn record_reading(&self, node: NodeIndex, unix_ms: u64) {
        self.0.lock()[usize::from(node)] = Some((unix_ms, Instant::now()));
    }

    /// Returns the median clock. Of two middle values it takes the lower, because ledger time cannot move back.
    pub fn get_median_ms(&self) -> u64 {
        let extrapolate =
            |(unix_ms, instant): &(u64, Instant)| unix_ms.saturating_add(instant.elapsed().as_millis() as u64);
        let mut readings: Vec<u64> = self.0.lock().iter().flatten().map(extrapolate).collect();
        readings.push(read_system_clock_ms());
        readings.sort_unstable();
        readings[(readings.len() - 1) / 2]
    }
}

pub fn read_system_clock_ms() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).map_or(0, |duration| duration.as_millis() as u64)
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR_MS: u64 = 3_600_000;

    #[test]
    fn one_wrong_clock_does_not_move_the_median() {
        let now_ms = read_system_clock_ms();
        // In the last two cases the wrong clock is this node's.
        let cases = [(now_ms, u64::MAX), (now_ms, 0), (now_ms + HOUR_MS, now_ms + HOUR_MS), (HOUR_MS, HOUR_MS)];
        for (correct_ms, other_ms) in cases {
            let clock = ClusterClock::new(5);
            clock.record_reading(1, correct_ms);
            clock.record_reading(2, other_ms);
            assert!(clock.get_median_ms().abs_diff(correct_ms) < HOUR_MS / 2);
        }
    }
}
