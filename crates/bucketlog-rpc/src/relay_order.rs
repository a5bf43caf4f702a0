//! The order in which a browser tries its relays.
//!
//! A relay can accept a WebSocket and then drop its traffic, or fail to reach one node, and a client cannot tell that
//! from a failure of the node. A failure therefore changes the first relay only for that node's address.

use std::collections::HashMap;

#[derive(Debug)]
pub(crate) struct RelayOrder {
    relay_count: usize,
    /// The relay that last passed the first answer of a node.
    default_index: usize,
    /// By node address: the relay that follows the one of its last failed connection.
    next_indexes: HashMap<String, usize>,
}

impl RelayOrder {
    pub fn new(relay_count: usize) -> Self {
        Self { relay_count, default_index: 0, next_indexes: HashMap::new() }
    }

    /// Lists every relay once.
    pub fn list_indexes(&self, address: &str) -> Vec<usize> {
        let first_index = self.next_indexes.get(address).copied().unwrap_or(self.default_index);
        (0..self.relay_count).map(|offset| (first_index + offset) % self.relay_count).collect()
    }

    pub fn record_answer(&mut self, address: &str, relay_index: usize) {
        self.default_index = relay_index;
        self.next_indexes.remove(address);
    }

    pub fn record_failure(&mut self, address: &str, relay_index: usize) {
        self.next_indexes.insert(address.to_owned(), (relay_index + 1) % self.relay_count);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn failed_node_tries_each_relay_and_does_not_move_the_other_nodes() {
        let mut order = RelayOrder::new(3);
        order.record_failure("working", 0);
        assert_eq!(order.list_indexes("working"), [1, 2, 0]);
        order.record_answer("working", 1);
        for expected_index in [1, 2, 0, 1] {
            assert_eq!(order.list_indexes("failed")[0], expected_index);
            order.record_failure("failed", expected_index);
            assert_eq!(order.list_indexes("other"), [1, 2, 0]);
        }
    }
}
