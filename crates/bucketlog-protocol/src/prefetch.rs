//! Hints that bring memory into the CPU's cache. They have no visible effect.
//!
//! A step's blobs evict the state of all open rounds, so a visit would wait for each of its cache lines in turn.
//! `journal/round-cost.md` has the gain.

use bucketlog_proof::StatementSignature;

use crate::{Input, Message};

const CACHE_LINE_BYTES: usize = 64;
/// The hardware's own prefetcher continues a longer sequential read.
const MAX_PREFETCHED_BYTES: usize = 2048;
/// The number of buckets whose cache misses overlap. Their state must fit the first-level cache.
pub(crate) const PREFETCH_GROUP_LENGTH: usize = 8;

/// Starts to load `value`, but not what it points to.
pub(crate) fn prefetch_value<T: ?Sized>(value: &T) {
    let start = std::ptr::from_ref(value).cast::<u8>();
    let padding = start.addr() % CACHE_LINE_BYTES;
    for offset in (0..padding + size_of_val(value).min(MAX_PREFETCHED_BYTES)).step_by(CACHE_LINE_BYTES) {
        branches::prefetch_read_data::<u8, 0>(start.wrapping_add(offset));
    }
}

pub(crate) fn prefetch_path(signature: &StatementSignature) {
    prefetch_value(&*signature.inclusion.path);
}

/// Starts to load what the frequent messages point to, apart from their blobs.
pub(crate) fn prefetch_input(input: &Input) {
    let Input::Message { message, .. } = input else { return };
    match message {
        Message::Propose(message) => {
            prefetch_path(&message.support.signature);
            prefetch_value(&*message.entries);
        }
        Message::Checkpoint(signed) => signed.signatures.iter().for_each(prefetch_path),
        _ => {}
    }
}
