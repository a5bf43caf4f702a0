//! A queue that serves its sources in turn, so that the backlog of one delays no other.

use std::collections::VecDeque;

use bucketlog_rpc::Source;
use foldhash::HashMap;

pub(super) struct SourceQueue<T> {
    /// No list is empty.
    items: HashMap<Source, VecDeque<T>>,
    /// The keys of `items` in the order of service.
    rotation: VecDeque<Source>,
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

    pub fn push_item(&mut self, source: Source, item: T) {
        let items = self.items.entry(source).or_default();
        if items.is_empty() {
            self.rotation.push_back(source);
        }
        items.push_back(item);
        self.item_count += 1;
    }

    pub fn pop_item(&mut self) -> Option<T> {
        let source = self.rotation.pop_front()?;
        let items = self.items.get_mut(&source)?;
        let item = items.pop_front()?;
        if items.is_empty() {
            self.items.remove(&source);
        } else {
            self.rotation.push_back(source);
        }
        self.item_count -= 1;
        Some(item)
    }
}

#[cfg(test)]
pub(super) const fn build_source(index: u8) -> Source {
    Source::Host(std::net::IpAddr::V4(std::net::Ipv4Addr::new(127, 0, 0, index)))
}
