//! A bucket's entries that are verified and not yet saved, in order of arrival.

use std::sync::Arc;

use bucketlog_proof::{Authenticators, Digest, SignedEntry};
use indexmap::IndexMap;
use smallvec::SmallVec;

use crate::RequestToken;
use crate::pool::Pool;
use crate::prefetch::prefetch_value;

pub(crate) struct QueuedEntry {
    /// Its signature is valid, so every honest primary accepts it from this one.
    pub entry: SignedEntry,
    /// They are unverified, and only passed on.
    pub authenticators: Authenticators,
    /// The client requests that wait for this entry.
    pub tokens: SmallVec<[RequestToken; 1]>,
    pub arrival_us: u64,
    /// The bucket's latest checkpointed round at arrival.
    pub arrival_round: u64,
    /// True if a peer has forwarded the entry, and so takes this primary for the leader.
    pub is_delegated: bool,
    /// True if this primary has proposed the entry, and so has signed its receipt. Such an entry never expires.
    pub is_promised: bool,
    /// Marks the entry for removal while a round is committed.
    pub is_saved: bool,
    /// For each primary, whether the entry has been forwarded to it.
    pub is_forwarded: [bool; 3],
}

impl QueuedEntry {
    pub fn has_authenticators(&self) -> bool {
        self.authenticators != Authenticators::default()
    }
}

#[derive(Default)]
pub(crate) struct EntryQueue {
    entries: IndexMap<Digest, QueuedEntry, foldhash::fast::RandomState>,
    byte_count: usize,
}

impl EntryQueue {
    pub fn len(&self) -> usize {
        self.entries.len()
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub fn byte_count(&self) -> usize {
        self.byte_count
    }

    pub fn has_promised_entry(&self) -> bool {
        self.entries.values().any(|queued| queued.is_promised)
    }

    pub fn get_oldest(&self) -> Option<&QueuedEntry> {
        self.entries.values().next()
    }

    /// Requires `count <= self.len()`.
    pub fn clone_oldest_entries(&self, count: usize) -> Arc<[SignedEntry]> {
        // Unlike the map's iterator, a range lets `Arc` allocate only once.
        (0..count).map(|index| self.entries[index].entry.clone()).collect()
    }

    pub fn prefetch_oldest(&self) {
        self.get_oldest().into_iter().for_each(prefetch_value);
    }

    pub fn get(&self, id: &Digest) -> Option<&QueuedEntry> {
        self.entries.get(id)
    }

    pub fn get_mut(&mut self, id: &Digest) -> Option<&mut QueuedEntry> {
        self.entries.get_mut(id)
    }

    pub fn iter(&self) -> impl Iterator<Item = (&Digest, &QueuedEntry)> {
        self.entries.iter()
    }

    pub fn values_mut(&mut self) -> impl Iterator<Item = &mut QueuedEntry> {
        self.entries.values_mut()
    }

    /// Returns the queued entry with `id`, after adding `entry` at the end if there is none.
    pub fn insert(&mut self, id: Digest, entry: SignedEntry, arrival_us: u64, arrival_round: u64) -> &mut QueuedEntry {
        if self.entries.is_empty() {
            // Most queues never hold a second entry.
            self.entries.reserve_exact(1);
        }
        self.entries.entry(id).or_insert_with(|| {
            self.byte_count += entry.entry.blob.len();
            QueuedEntry {
                entry,
                authenticators: Authenticators::default(),
                tokens: SmallVec::new(),
                arrival_us,
                arrival_round,
                is_delegated: false,
                is_promised: false,
                is_saved: false,
                is_forwarded: [false; 3],
            }
        })
    }

    pub fn retain(&mut self, mut should_keep: impl FnMut(&Digest, &QueuedEntry) -> bool) {
        self.entries.retain(|id, queued| {
            let is_kept = should_keep(id, queued);
            if !is_kept {
                self.byte_count -= queued.entry.entry.blob.len();
            }
            is_kept
        });
    }

    /// Takes the allocations of one of `spares`, unless the queue has its own.
    pub fn acquire_capacity(&mut self, spares: &mut Pool<Self>) {
        if self.entries.capacity() == 0
            && let Some(spare) = spares.take_spare()
        {
            *self = spare;
        }
    }

    /// Leaves an empty queue without allocations. Those for a single entry go to `spares`.
    pub fn release_capacity(&mut self, spares: &mut Pool<Self>) {
        match self.entries.capacity() {
            _ if !self.entries.is_empty() => {}
            0 => {}
            1 => spares.add_spare(std::mem::take(self)),
            _ => *self = Self::default(),
        }
    }
}
