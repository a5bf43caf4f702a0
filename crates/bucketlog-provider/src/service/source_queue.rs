//! A queue that serves its sources in turn, so that the backlog of one delays no other.

use std::collections::VecDeque;

use bucketlog_rpc::Source;
use foldhash::HashMap;
use tokio::time::Instant;

pub(super) struct SourceQueue<T> {
    /// Each source's items with their arrival times. No list is empty.
    items: HashMap<Source, VecDeque<(Instant, T)>>,
    /// The keys of `items` in the order of service, each with the time since which it waits to be served.
    rotation: VecDeque<(Instant, Source)>,
    item_count: usize,
}

impl<T> Default for SourceQueue<T> {
    fn default() -> Self {
        Self { items: HashMap::default(), rotation: VecDeque::new(), item_count: 0 }
    }
}

impl<T> SourceQueue<T> {
    pub fn len(&self) -> usize {
        self.item_count
    }

    pub fn is_empty(&self) -> bool {
        self.item_count == 0
    }

    /// Returns an upper bound of the queued items that precede a new one of `source`.
    pub fn count_preceding(&self, source: Source) -> usize {
        self.item_count.min((self.items.get(&source).map_or(0, VecDeque::len) + 1) * self.rotation.len())
    }

    /// Returns the arrival of the oldest item of `source`, or the earliest time since which any source waits to be served.
    pub fn get_wait_start(&self, source: Source) -> Option<Instant> {
        let arrival = self.items.get(&source).and_then(VecDeque::front).map(|(time, _)| *time);
        arrival.into_iter().chain(self.rotation.front().map(|(time, _)| *time)).min()
    }

    pub fn push_item(&mut self, source: Source, item: T) {
        let (items, now) = (self.items.entry(source).or_default(), Instant::now());
        if items.is_empty() {
            self.rotation.push_back((now, source));
        }
        items.push_back((now, item));
        self.item_count += 1;
    }

    pub fn pop_item(&mut self) -> Option<T> {
        let (_, source) = self.rotation.pop_front()?;
        let items = self.items.get_mut(&source)?;
        let (_, item) = items.pop_front()?;
        if items.is_empty() {
            self.items.remove(&source);
        } else {
            self.rotation.push_back((Instant::now(), source));
        }
        self.item_count -= 1;
        Some(item)
    }
}

#[cfg(test)]
pub(super) const fn build_source(index: u8) -> Source {
    Source::Host(std::net::IpAddr::V4(std::net::Ipv4Addr::new(127, 0, 0, index)))
}
