//! Counts the device connections that write.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use tokio::time::Instant;

const PERIOD: Duration = Duration::from_secs(1);

pub(super) struct WriterCounter {
    origin: Instant,
    /// For even and for odd periods: the latest one's index in the high half, and its count in the low half.
    counts: [AtomicU64; 2],
}

impl WriterCounter {
    pub fn new(origin: Instant) -> Self {
        Self { origin, counts: Default::default() }
    }

    /// Records a reply to an append. `last_period` belongs to the connection, which counts once per period.
    pub fn record_reply(&self, last_period: &mut Option<u32>, now: Instant) {
        let period = self.get_period(now);
        if last_period.replace(period) != Some(period) {
            let count = &self.counts[period as usize % 2];
            count.fetch_max(u64::from(period) << 32, Ordering::Relaxed);
            count.fetch_add(1, Ordering::Relaxed);
        }
    }

    /// Returns the count of the current or the previous period, whichever is higher.
    pub fn get_count(&self, now: Instant) -> usize {
        let first_period = self.get_period(now).saturating_sub(1);
        let values = self.counts.iter().map(|count| count.load(Ordering::Relaxed));
        values.filter(|value| value >> 32 >= first_period.into()).map(|value| value as u32 as usize).max().unwrap_or(0)
    }

    fn get_period(&self, now: Instant) -> u32 {
        now.saturating_duration_since(self.origin).div_duration_f64(PERIOD) as u32
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn connection_counts_once_until_the_end_of_the_next_period() {
        let origin = Instant::now();
        let (counter, mut connections) = (WriterCounter::new(origin), [None; 3]);
        let mut run_period = |period: u32, connection_indexes: &[usize]| {
            let now = origin + PERIOD * period;
            connection_indexes.iter().for_each(|index| counter.record_reply(&mut connections[*index], now));
            counter.get_count(now)
        };
        assert_eq!(run_period(0, &[0, 1, 0, 2, 0]), 3);
        assert_eq!(run_period(1, &[0]), 3);
        assert_eq!(run_period(2, &[1, 2]), 2);
        assert_eq!(run_period(4, &[]), 0);
    }
}
