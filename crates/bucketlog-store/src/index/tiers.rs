//! Size-tiered compaction: a row is rewritten once for each tier, however large the index is.
//!
//! The runs of a full tier are merged into one run of the next. Each run costs a lookup one probe, so a tier whose merge does
//! not fit on the disk merges pairs of its runs, and stops new entries if not even those fit.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use bucketlog_protocol::StorageError;

use super::Tree;
use super::manifest::{Run, sum_tables};
use super::table::TableInfo;

const TIER_COUNT: usize = 4;
/// The number of runs at which each tier is merged.
const FULL_RUN_COUNTS: [usize; TIER_COUNT] = [16, 8, 8, 8];
/// A tier with this multiple of its full count merges pairs.
const PAIR_MERGE_FACTOR: usize = 2;
/// A tier with more than this multiple stops writes.
const MAX_RUN_FACTOR: usize = 3;
pub(super) const LAST_TIER: usize = TIER_COUNT - 1;
/// The whole tree is merged when at least one row in this many is obsolete.
const ROWS_PER_OBSOLETE_ROW: u64 = 8;

/// How far the merges lag.
#[derive(Clone, Copy, Default)]
pub(crate) struct MergeBacklog {
    pub run_count: usize,
    /// The merges that are due, but do not fit on the disk.
    pub deferred_count: usize,
}

impl Tree {
    /// Merges flushed memtables if there are enough and they fit into `max_bytes`. Returns whether it did.
    pub fn compact_first_tier(&self, max_bytes: u64) -> Result<bool, StorageError> {
        let _lock = self.merge_locks[0].lock();
        self.compact_tier(0, max_bytes)
    }

    /// Performs one merge of the later tiers, which can take minutes. Returns false if none that fits into `max_bytes` was due.
    pub fn compact_later_tiers(&self, max_bytes: u64) -> Result<bool, StorageError> {
        let _lock = self.merge_locks[1].lock();
        if self.is_full_merge_due() && fits_into(&self.get_runs(), max_bytes) {
            self.obsolete_count.store(0, Ordering::Relaxed);
            // Flushes continue during the long merge, so it must leave the first tier to the other thread.
            let first_tier_lock = self.merge_locks[0].lock();
            let runs = self.list_runs(0..1);
            if !runs.is_empty() {
                self.merge_runs(&runs, 1)?;
            }
            drop(first_tier_lock);
            return self.merge_runs(&self.list_runs(1..TIER_COUNT), LAST_TIER).map(|()| true);
        }
        for tier in 1..TIER_COUNT {
            if self.compact_tier(tier, max_bytes)? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Returns true if a flush of `obsolete_count` rows would by itself start a merge of the whole tree.
    pub fn is_worth_purging(&self, obsolete_count: u64) -> bool {
        obsolete_count * (ROWS_PER_OBSOLETE_ROW - 1) > sum_tables(&self.get_runs(), |table| table.row_count)
    }

    /// Returns true if flushes have outrun their merges so far that reads have become slow.
    pub fn is_compaction_behind(&self) -> bool {
        self.is_tier_overfull(0)
    }

    /// Returns true if a later tier has so many runs that reads have become slow.
    pub fn has_overfull_later_tier(&self) -> bool {
        (1..TIER_COUNT).any(|tier| self.is_tier_overfull(tier))
    }

    pub fn get_backlog(&self, max_bytes: u64) -> MergeBacklog {
        let is_deferred = |tier: &usize| match *tier {
            LAST_TIER => self.is_full_merge_due() && !fits_into(&self.get_runs(), max_bytes),
            tier => self.is_tier_full(tier) && !fits_into(&self.list_runs(tier..tier + 1), max_bytes),
        };
        MergeBacklog { run_count: self.get_runs().len(), deferred_count: (0..TIER_COUNT).filter(is_deferred).count() }
    }

    fn compact_tier(&self, tier: usize, max_bytes: u64) -> Result<bool, StorageError> {
        let runs = self.list_runs(tier..tier + 1);
        if tier < LAST_TIER && runs.len() >= FULL_RUN_COUNTS[tier] && fits_into(&runs, max_bytes) {
            return self.merge_runs(&runs, tier + 1).map(|()| true);
        }
        let smallest_pair = runs.windows(2).min_by_key(|pair| sum_tables(pair, TableInfo::get_file_bytes));
        match smallest_pair.filter(|pair| fits_into(pair, max_bytes)) {
            Some(pair) if runs.len() >= PAIR_MERGE_FACTOR * FULL_RUN_COUNTS[tier] => {
                self.merge_runs(pair, tier).map(|()| true)
            }
            _ => Ok(false),
        }
    }

    fn is_full_merge_due(&self) -> bool {
        let runs = self.get_runs();
        // A restart resets the counter, but the tables know their tombstones.
        let obsolete_count =
            self.obsolete_count.load(Ordering::Relaxed).max(sum_tables(&runs, |table| table.tombstone_count));
        obsolete_count * ROWS_PER_OBSOLETE_ROW > sum_tables(&runs, |table| table.row_count)
            || self.is_tier_full(LAST_TIER)
    }

    fn is_tier_full(&self, tier: usize) -> bool {
        self.list_runs(tier..tier + 1).len() >= FULL_RUN_COUNTS[tier]
    }

    fn is_tier_overfull(&self, tier: usize) -> bool {
        self.list_runs(tier..tier + 1).len() > MAX_RUN_FACTOR * FULL_RUN_COUNTS[tier]
    }

    fn list_runs(&self, tiers: std::ops::Range<usize>) -> Vec<Arc<Run>> {
        self.get_runs().iter().filter(|run| tiers.contains(&run.tier)).cloned().collect()
    }
}

/// Returns true if a copy of `runs`, with its parity, takes at most `max_bytes`.
fn fits_into(runs: &[Arc<Run>], max_bytes: u64) -> bool {
    let table_bytes = sum_tables(runs, TableInfo::get_file_bytes);
    table_bytes + table_bytes / 16 <= max_bytes
}
