//! The entries that a primary has forwarded and then dropped, until their recipients have confirmed the `Forward`s.
//!
//! A link can stall for seconds. The recipient may refuse the entry to its client meanwhile, and admit the late `Forward`
//! after a grant or a purchase. So the sender counts as a holder of the entry until its link has delivered that message.

use bucketlog_proof::{BucketId, Digest, ProviderId};
use foldhash::{HashMap, HashSet};

use crate::send_window::TransmissionStatus;

/// A link that is silent for a quarter of this time is closed. A peer of release 0.4 confirms nothing.
const LIFETIME_US: u64 = 30_000_000;
/// The most IDs of one shard. Only a peer that does not answer lets them accumulate.
const MAX_ID_COUNT: usize = 1 << 16;

#[derive(Default)]
pub(crate) struct DroppedForwards {
    links: HashMap<(BucketId, ProviderId), Link>,
    id_count: usize,
    next_purge_us: u64,
}

#[derive(Default)]
struct Link {
    ids: HashSet<Digest>,
    dropped_us: u64,
    /// The latest `Forward` of each message class. A request for a confirmation would overtake one that is queued.
    forwards: [TransmissionStatus; 2],
    request_us: Option<u64>,
}

impl DroppedForwards {
    /// Records that entry `id` has left the queue. `forwards` are the bucket's latest to that peer.
    pub fn add_entry(
        &mut self,
        key: (BucketId, ProviderId),
        id: Digest,
        forwards: &[TransmissionStatus; 2],
        now_us: u64,
    ) {
        if now_us >= self.next_purge_us {
            self.links.retain(|_, link| now_us < link.dropped_us + LIFETIME_US);
            self.id_count = self.links.values().map(|link| link.ids.len()).sum();
            self.next_purge_us = now_us + LIFETIME_US / 4;
        }
        if self.id_count < MAX_ID_COUNT {
            let link = self.links.entry(key).or_default();
            self.id_count += usize::from(link.ids.insert(id));
            (link.dropped_us, link.forwards) = (now_us, forwards.clone());
        }
    }

    pub fn has_entry(&self, key: &(BucketId, ProviderId), id: &Digest, now_us: u64) -> bool {
        self.links.get(key).is_some_and(|link| now_us < link.dropped_us + LIFETIME_US && link.ids.contains(id))
    }

    /// Returns true if the caller must now send a `ConfirmForwards` with `now_us`, which then follows all of those `Forward`s.
    pub fn start_request(&mut self, key: &(BucketId, ProviderId), now_us: u64) -> bool {
        let link = self.links.get_mut(key).filter(|link| !link.forwards.iter().any(TransmissionStatus::is_queued));
        link.is_some_and(|link| link.request_us.replace(now_us) != Some(now_us))
    }

    /// Takes the answer to the request of `request_us`.
    pub fn handle_confirmation(&mut self, key: &(BucketId, ProviderId), request_us: u64) {
        if self.links.get(key).is_some_and(|link| request_us >= link.dropped_us) {
            self.id_count -= self.links.remove(key).map_or(0, |link| link.ids.len());
        }
    }
}
