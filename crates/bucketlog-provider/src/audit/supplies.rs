//! The record of which peer has fetched entries of which bucket, from which a client learns what its audit shows.

use std::hash::BuildHasher;
use std::sync::atomic::{AtomicU64, Ordering};

use bucketlog_proof::{BucketId, ProviderId};
use bucketlog_protocol::audit::supply::FetchCounters;
use foldhash::quality::RandomState;

/// Pairs of a peer and a bucket share this many counters. A collision can make an audit slower, but never pass.
const SLOT_COUNT: usize = 1 << 14;

pub(crate) struct SupplyRecord {
    hasher: RandomState,
    supplied: Box<[AtomicU64]>,
    supplied_in_outage: Box<[AtomicU64]>,
}

impl Default for SupplyRecord {
    fn default() -> Self {
        // No value repeats after a restart.
        let initial_value = rand::random();
        let create_counters = || (0..SLOT_COUNT).map(|_| AtomicU64::new(initial_value)).collect();
        Self { hasher: RandomState::default(), supplied: create_counters(), supplied_in_outage: create_counters() }
    }
}

impl SupplyRecord {
    pub fn get_counters(&self, peer: ProviderId, bucket: BucketId) -> FetchCounters {
        let index = self.get_index(peer, bucket);
        FetchCounters {
            supplied: self.supplied[index].load(Ordering::SeqCst),
            supplied_in_outage: self.supplied_in_outage[index].load(Ordering::SeqCst),
        }
    }

    pub(super) fn record_supply(&self, peer: ProviderId, bucket: BucketId) {
        self.supplied[self.get_index(peer, bucket)].fetch_add(1, Ordering::SeqCst);
    }

    pub(super) fn record_outage_supply(&self, peer: ProviderId, bucket: BucketId) {
        self.supplied_in_outage[self.get_index(peer, bucket)].fetch_add(1, Ordering::SeqCst);
    }

    fn get_index(&self, peer: ProviderId, bucket: BucketId) -> usize {
        self.hasher.hash_one((peer, bucket)) as usize % SLOT_COUNT
    }
}
