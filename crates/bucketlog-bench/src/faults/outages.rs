//! When each node was faulty, which decides what the checker may demand of a bucket.

use std::collections::BTreeMap;
use std::ops::Range;

use super::schedule::NodeName;

/// Times are microseconds since the start of the load.
#[derive(Clone, Debug, Default)]
pub struct Outages {
    pub ledger_node_count: usize,
    /// Intervals in which a node was down, partitioned, Byzantine or unable to write. An open one ends at `u64::MAX`.
    intervals: BTreeMap<NodeName, Vec<Range<u64>>>,
    /// The time of the first fault of any kind, by provider index.
    first_fault_times: BTreeMap<usize, u64>,
}

impl Outages {
    pub fn new(ledger_node_count: usize) -> Self {
        Self { ledger_node_count, ..Self::default() }
    }

    /// Records the state of `node` after a fault action at `time_us`.
    pub fn record_state(&mut self, node: NodeName, time_us: u64, is_faulty: bool) {
        if let NodeName::Provider(index) = node {
            self.first_fault_times.entry(index).or_insert(time_us);
        }
        let intervals = self.intervals.entry(node).or_default();
        match intervals.last_mut().filter(|interval| interval.end == u64::MAX) {
            Some(interval) if !is_faulty => interval.end = time_us,
            None if is_faulty => intervals.push(time_us..u64::MAX),
            _ => {}
        }
    }

    /// Records a fault whose whole `interval` is known. It may overlap others.
    pub fn add_interval(&mut self, node: NodeName, interval: Range<u64>) {
        if let NodeName::Provider(index) = node {
            let first_us = self.first_fault_times.entry(index).or_insert(interval.start);
            *first_us = interval.start.min(*first_us);
        }
        self.intervals.entry(node).or_default().push(interval);
    }

    /// Returns true if a fault of the provider has no end.
    pub fn is_still_faulty(&self, provider_index: usize) -> bool {
        let mut intervals = self.intervals.get(&NodeName::Provider(provider_index)).into_iter().flatten();
        intervals.any(|interval| interval.end == u64::MAX)
    }

    /// Returns true if one of `primaries` had been the target of a fault by `time_us`.
    pub fn is_affected(&self, primaries: [usize; 3], time_us: u64) -> bool {
        primaries.iter().any(|index| self.first_fault_times.get(index).is_some_and(|first_us| *first_us <= time_us))
    }

    /// Returns true if, at every time in `period`, three `primaries` or two and the ledger's majority were correct.
    pub fn has_quorum(&self, primaries: [usize; 3], period: Range<u64>) -> bool {
        self.list_fault_times(period).all(|time_us| {
            let is_faulty = |node: &NodeName| self.is_faulty(*node, time_us..time_us + 1);
            match primaries.map(NodeName::Provider).into_iter().filter(is_faulty).count() {
                0 => true,
                1 => self.has_ledger_majority(time_us..time_us + 1),
                _ => false,
            }
        })
    }

    /// Returns true if most ledger nodes were correct at every time in `period`.
    pub fn has_ledger_majority(&self, period: Range<u64>) -> bool {
        self.list_fault_times(period).all(|time_us| {
            let nodes = (0..self.ledger_node_count).map(NodeName::Ledger);
            2 * nodes.filter(|node| self.is_faulty(*node, time_us..time_us + 1)).count() < self.ledger_node_count
        })
    }

    /// Returns true if `node` was faulty at some time in `period`.
    pub fn is_faulty(&self, node: NodeName, period: Range<u64>) -> bool {
        let mut intervals = self.intervals.get(&node).into_iter().flatten();
        intervals.any(|interval| interval.start < period.end && period.start < interval.end)
    }

    /// Lists the start of `period`, and those of the faults in it.
    fn list_fault_times(&self, period: Range<u64>) -> impl Iterator<Item = u64> {
        let (first_us, start_times) = (period.start, self.intervals.values().flatten().map(|interval| interval.start));
        start_times.filter(move |time_us| period.contains(time_us)).chain([first_us])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn quorum_needs_three_primaries_or_two_and_the_ledger() {
        let mut outages = Outages::new(3);
        outages.record_state(NodeName::Provider(0), 10, true);
        outages.record_state(NodeName::Ledger(0), 10, true);
        outages.record_state(NodeName::Provider(1), 20, true);
        outages.record_state(NodeName::Provider(1), 30, false);
        outages.record_state(NodeName::Ledger(1), 40, true);
        assert!(outages.has_quorum([0, 1, 2], 0..20));
        assert!(!outages.has_quorum([0, 1, 2], 0..35));
        assert!(outages.has_quorum([0, 1, 2], 30..40));
        assert!(!outages.has_quorum([0, 1, 2], 45..50));
        assert!(outages.has_quorum([1, 2, 3], 0..40) && outages.has_quorum([1, 2, 3], 30..99));
        assert!(outages.is_affected([1, 2, 3], 20) && !outages.is_affected([1, 2, 3], 19));
    }
}
