//! Prefetches the state that a visit to a bucket reads.

use super::Bucket;
use crate::prefetch::{prefetch_path, prefetch_value};

/// Each pass follows pointers that the previous one has requested, so the cache misses of all `buckets` overlap.
pub(crate) fn prefetch_rounds<'a>(buckets: impl Iterator<Item = &'a Bucket> + Clone) {
    for bucket in buckets.clone() {
        bucket.phase.round().into_iter().for_each(prefetch_value);
        bucket.queue.prefetch_oldest();
        prefetch_value(bucket.end.frontier.peaks());
    }
    let candidates = buckets.filter_map(|bucket| bucket.phase.round()?.candidates.first());
    candidates.clone().for_each(prefetch_value);
    for candidate in candidates {
        candidate.supports.votes.iter().flatten().for_each(prefetch_path);
        prefetch_value(&*candidate.list.entries);
        prefetch_value(candidate.extension.end.frontier.peaks());
    }
}
