//! The source of ledger time: the median of the nodes' clocks.

use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use parking_lot::Mutex;

use super::types::NodeIndex;

/// A node is polled each second. An older reading than this would only repeat the rate of this node's own clock.
const MAX_READING_AGE: Duration = Duration::from_secs(3);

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
    ///
    /// Without recent readings of a majority, the latest old ones complete it, unchanged.
    pub fn get_median_ms(&self) -> u64 {
        let mut latest = self.0.lock().clone();
        latest.sort_unstable_by_key(|reading| std::cmp::Reverse(reading.map(|(_, instant)| instant)));
        let select_reading = |(index, &(unix_ms, instant)): (usize, &(u64, Instant))| match instant.elapsed() {
            age if age <= MAX_READING_AGE => Some(unix_ms.saturating_add(age.as_millis() as u64)),
            _ => (index < latest.len() / 2).then_some(unix_ms),
        };
        let mut readings: Vec<u64> = latest.iter().flatten().enumerate().filter_map(select_reading).collect();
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
    fn stopped_nodes_do_not_support_a_fast_clock() {
        const AGE_MS: u64 = 20_000;
        let (clock, own_ms) = (ClusterClock::new(5), read_system_clock_ms());
        clock.0.lock()[3..].fill(Some((own_ms - AGE_MS, Instant::now() - Duration::from_millis(AGE_MS))));
        (1..3).for_each(|node| clock.record_reading(node, own_ms - HOUR_MS));
        assert!(clock.get_median_ms() < own_ms - HOUR_MS / 2);
    }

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
