//! Measures the time between two commands by the nodes' clocks since boot, which nobody can set.

use borsh::{BorshDeserialize, BorshSerialize};

use super::store::{Table, TableId};

pub(super) const BOOT_CLOCKS: Table<(), BootClocks> = Table::new(TableId::BootClocks);

/// A reading of one machine's clock since boot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BootTime {
    /// Readings are comparable only if this is equal.
    pub boot_id: u64,
    pub time_ms: u64,
}

/// Simultaneous readings, in the order of the configuration's nodes.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BootClocks(pub Vec<Option<BootTime>>);

impl BootClocks {
    /// Returns the time from these readings to `later`, or `None` if they have no boot in common.
    ///
    /// It is the median of the nodes' measurements, and of two middle values the lower, as for the system clocks.
    pub fn measure_elapsed_ms(&self, later: &Self) -> Option<u64> {
        let measure_node = |(start, end): (&Option<BootTime>, &Option<BootTime>)| {
            let (start, end) = start.zip(*end)?;
            (start.boot_id == end.boot_id).then(|| end.time_ms.saturating_sub(start.time_ms))
        };
        let mut measurements_ms: Vec<u64> = self.0.iter().zip(&later.0).filter_map(measure_node).collect();
        measurements_ms.sort_unstable();
        measurements_ms.get(measurements_ms.len().checked_sub(1)? / 2).copied()
    }

    /// Moves on to `later`, and returns the elapsed time. The readings that `later` lacks are extrapolated, so that a node
    /// that was already down can measure an outage.
    pub(super) fn advance(&mut self, later: &Self) -> Option<u64> {
        let elapsed_ms = self.measure_elapsed_ms(later);
        self.0.resize(later.0.len(), None);
        for (reading, later_reading) in self.0.iter_mut().zip(&later.0) {
            let extrapolate = |(start, elapsed_ms): (BootTime, u64)| BootTime {
                time_ms: start.time_ms.saturating_add(elapsed_ms),
                ..start
            };
            *reading = later_reading.or(reading.zip(elapsed_ms).map(extrapolate));
        }
        elapsed_ms
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each item is a boot ID and a time. The boot ID 0 stands for no reading.
    fn build_clocks(readings: [(u64, u64); 3]) -> BootClocks {
        BootClocks(readings.map(|(boot_id, time_ms)| (boot_id > 0).then_some(BootTime { boot_id, time_ms })).into())
    }

    #[test]
    fn one_machine_without_a_reboot_suffices_and_one_wrong_clock_has_no_effect() {
        let start = build_clocks([(1, 100), (2, 200), (3, 300)]);
        let cases = [
            ([(1, 140), (2, 240), (3, u64::MAX)], Some(40)),
            ([(1, 140), (2, 240), (3, 0)], Some(40)),
            ([(1, 140), (0, 0), (3, u64::MAX)], Some(40)),
            ([(4, 900), (5, 900), (3, 340)], Some(40)),
            ([(4, 900), (5, 900), (0, 0)], None),
        ];
        for (readings, expected_ms) in cases {
            assert_eq!(start.measure_elapsed_ms(&build_clocks(readings)), expected_ms, "{readings:?}");
        }
    }

    #[test]
    fn node_that_was_down_before_an_outage_measures_only_the_outage() {
        let mut clocks = build_clocks([(1, 100), (2, 200), (3, 300)]);
        assert_eq!(clocks.advance(&build_clocks([(1, 1100), (2, 1200), (0, 0)])), Some(1000));
        assert_eq!(clocks.advance(&build_clocks([(4, 5), (5, 5), (3, 1340)])), Some(40));
    }
}
