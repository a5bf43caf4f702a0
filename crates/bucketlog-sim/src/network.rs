//! A network that delays, drops, duplicates and reorders packets.

use std::collections::{BTreeMap, BTreeSet};

use crate::link::Link;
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
    /// A provider's bandwidth toward all of its peers, which its busy links share equally.
    pub uplink_bytes_per_second: BTreeMap<usize, u64>,
    /// The links that have had either limit.
    pub(crate) links: BTreeMap<(usize, usize), Link>,
}

impl Network {
    /// Returns the current rate of the link from `sender` to `recipient`, if it is limited.
    pub(crate) fn get_link_rate(&self, (sender, recipient): (usize, usize)) -> Option<u64> {
        let get_share = |bytes_per_second: &u64| {
            let links = self.links.range((sender, 0)..(sender + 1, 0));
            bytes_per_second / (1 + links.filter(|(key, link)| key.1 != recipient && link.is_busy()).count() as u64)
        };
        let share = self.uplink_bytes_per_second.get(&sender).map(get_share);
        share.into_iter().chain(self.bytes_per_second.get(&(sender, recipient)).copied()).min()
    }

    /// Returns the time at which every queued message has left. Ending a limit does not speed those up.
    pub(crate) fn get_idle_time_us(&self) -> u64 {
        self.links.values().map(Link::get_idle_time_us).max().unwrap_or(0)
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
