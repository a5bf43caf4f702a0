//! A network that delays, drops, duplicates and reorders packets.

use std::collections::{BTreeMap, BTreeSet};

use crate::packet::{Envelope, Node};
use crate::random::Random;

#[derive(Clone, Copy, Debug)]
pub struct NetworkConditions {
    pub max_delay_us: u64,
    pub loss_probability: f64,
    pub duplicate_probability: f64,
    /// The probability that a packet takes up to `MAX_STRAGGLER_DELAY_US`.
    pub straggler_probability: f64,
}

pub const MAX_STRAGGLER_DELAY_US: u64 = 3_000_000;

impl Default for NetworkConditions {
    fn default() -> Self {
        Self { max_delay_us: 2_000, loss_probability: 0.0, duplicate_probability: 0.0, straggler_probability: 0.0 }
    }
}

type Filter = Box<dyn FnMut(&Envelope) -> bool>;

#[derive(Default)]
pub struct Network {
    pub conditions: NetworkConditions,
    /// The (sender, recipient) pairs whose packets are dropped.
    pub blocked_links: BTreeSet<(Node, Node)>,
    /// Drops the packets for which it returns false. Unlike a blocked link, providers cannot detect it.
    pub filter: Option<Filter>,
    /// The further delay of the packets to each node.
    pub inbound_delays_us: BTreeMap<Node, u64>,
    /// The further delay of the packets of each (sender, recipient) pair.
    pub link_delays_us: BTreeMap<(Node, Node), u64>,
    /// The bandwidth for messages between providers, by the indexes of sender and recipient. The default is unlimited.
    pub bytes_per_second: BTreeMap<(usize, usize), u64>,
    /// When each of those links has sent its queued messages.
    idle_times_us: BTreeMap<(usize, usize), u64>,
}

impl Network {
    /// Queues a message on `link`, and returns the time until its last byte has left.
    pub(crate) fn queue_bytes(&mut self, link: (usize, usize), byte_count: usize, now_us: u64) -> u64 {
        let Some(bytes_per_second) = self.bytes_per_second.get(&link) else { return 0 };
        let idle_us = self.idle_times_us.entry(link).or_default();
        *idle_us = now_us.max(*idle_us) + byte_count as u64 * 1_000_000 / bytes_per_second;
        *idle_us - now_us
    }

    /// Returns the time at which every queued message has left. Ending a limit does not speed those up.
    pub(crate) fn get_idle_time_us(&self) -> u64 {
        self.idle_times_us.values().copied().max().unwrap_or(0)
    }

    pub fn is_connected(&self, first: Node, second: Node) -> bool {
        !self.blocked_links.contains(&(first, second)) && !self.blocked_links.contains(&(second, first))
    }

    /// Returns the delay of each copy of `envelope` that arrives.
    pub(crate) fn draw_delays(&mut self, envelope: &Envelope, random: &mut Random) -> Vec<u64> {
        let conditions = self.conditions;
        if self.filter.as_mut().is_some_and(|filter| !filter(envelope))
            || self.blocked_links.contains(&(envelope.sender, envelope.recipient))
            || random.draw_bool(conditions.loss_probability)
        {
            return Vec::new();
        }
        let copy_count = 1 + usize::from(random.draw_bool(conditions.duplicate_probability));
        let draw_delay = |_| match random.draw_bool(conditions.straggler_probability) {
            true => random.draw_duration(MAX_STRAGGLER_DELAY_US),
            false => 50 + random.draw_below(conditions.max_delay_us),
        };
        let inbound_delay_us = self.inbound_delays_us.get(&envelope.recipient).copied().unwrap_or(0);
        let link_delay_us = self.link_delays_us.get(&(envelope.sender, envelope.recipient)).copied().unwrap_or(0);
        (0..copy_count).map(draw_delay).map(|delay_us| delay_us + inbound_delay_us + link_delay_us).collect()
    }
}
