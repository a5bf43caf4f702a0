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
