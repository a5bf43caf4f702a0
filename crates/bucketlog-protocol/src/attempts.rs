//! Limits how many buckets of a shard catch up at once. `journal/catch-up-limits.md` has the measurements.

/// A shard fetches for this many times its background limit of buckets that have waiting work.
const URGENT_FACTOR: usize = 2;
/// For each attempt that may fetch, this many may exist. The others wait for a peer, which costs little, and would
/// otherwise let a few silent peers take all of the capacity.
const WAITING_FACTOR: usize = 4;
const MIN_BULK_COUNT: usize = 16;

/// Each class of attempts has its own limits, so that neither starves the other.
#[derive(Clone, Copy)]
pub(crate) enum AttemptClass {
    /// Started by the shard, in the order in which buckets were found to lag.
    Background,
    /// Started because a write, read or round waits.
    Urgent,
}

/// Attempts to catch up, indexed by class.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct AttemptCounts {
    total: [usize; 2],
    fetching: [usize; 2],
}

impl AttemptCounts {
    pub fn from_attempt(class: AttemptClass, is_fetching: bool) -> Self {
        let mut counts = Self::default();
        counts.total[class as usize] = 1;
        counts.fetching[class as usize] = is_fetching.into();
        counts
    }

    pub fn replace_share(&mut self, old: Self, new: Self) {
        for index in 0..2 {
            self.total[index] = self.total[index] + new.total[index] - old.total[index];
            self.fetching[index] = self.fetching[index] + new.fetching[index] - old.fetching[index];
        }
    }

    pub fn count_total(&self) -> usize {
        self.total.iter().sum()
    }

    /// Returns true if so many buckets lag that the provider has been away, and its peers have continued without it.
    pub fn is_bulk(&self) -> bool {
        self.count_total() >= MIN_BULK_COUNT
    }

    /// Returns true if another attempt of `class` may start, given [`crate::ShardConfig::max_catch_up_count`].
    pub fn has_capacity(&self, class: AttemptClass, max_catch_up_count: usize) -> bool {
        let limit = match class {
            AttemptClass::Background => max_catch_up_count,
            AttemptClass::Urgent => URGENT_FACTOR * max_catch_up_count,
        };
        self.fetching[class as usize] < limit && self.total[class as usize] < WAITING_FACTOR * limit
    }
}
