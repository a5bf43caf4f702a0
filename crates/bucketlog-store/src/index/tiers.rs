//! Size-tiered compaction: a row is rewritten once for each tier, however large the index is.
//!
//! Tier `n` is the tree's level `2 * n`. Its runs are merged into the empty level below it, and the result then moves
//! into the next tier as one more run.

use std::sync::atomic::Ordering;

use bucketlog_protocol::StorageError;
use lsm_tree::compaction::{MoveDown, PullDown};

use super::Tree;

pub(super) const TIER_COUNT: usize = 4;
/// The number of runs at which each tier is merged.
const MAX_RUN_COUNTS: [usize; TIER_COUNT] = [16, 8, 8, 8];
const LAST_TIER: usize = TIER_COUNT - 1;
/// The whole tree is merged when at least one row in this many is obsolete.
const ROWS_PER_OBSOLETE_ROW: u64 = 8;

impl Tree {
    /// Merges the flushed memtables if there are enough and they fit into `max_bytes`. Returns whether it did.
    pub fn compact_first_tier(&self, max_bytes: u64) -> Result<bool, StorageError> {
        let is_due = self.is_merge_due(0, max_bytes);
        if is_due {
            self.merge_tier(0)?;
        }
        Ok(is_due)
    }

    /// Performs one merge of the later tiers, which can take minutes. Returns false if none that fits into `max_bytes` was due.
    pub fn compact_later_tiers(&self, max_bytes: u64) -> Result<bool, StorageError> {
        let (row_count, tombstone_count) = self.count_rows();
        // A restart resets the counter, but the tables know their tombstones.
        let obsolete_count = self.obsolete_count.load(Ordering::Relaxed).max(tombstone_count);
        let is_due = obsolete_count * ROWS_PER_OBSOLETE_ROW > row_count || self.is_tier_full(LAST_TIER);
        if is_due && add_parity_bytes(self.get_disk_bytes()) <= max_bytes {
            self.obsolete_count.store(0, Ordering::Relaxed);
            (0..LAST_TIER - 1).try_for_each(|tier| self.merge_tier(tier))?;
            // Only a merge into the last level drops tombstones.
            self.finish_merge(LAST_TIER - 1)?;
            self.run_strategy(PullDown(get_level(LAST_TIER - 1), get_level(LAST_TIER)))?;
            return Ok(true);
        }
        let Some(tier) = (1..LAST_TIER).find(|&tier| self.is_merge_due(tier, max_bytes)) else { return Ok(false) };
        self.merge_tier(tier).map(|()| true)
    }

    /// Returns true if a flush of `obsolete_count` rows would by itself start a merge of the whole tree.
    pub fn is_worth_purging(&self, obsolete_count: u64) -> bool {
        obsolete_count * (ROWS_PER_OBSOLETE_ROW - 1) > self.count_rows().0
    }

    /// Returns true if compaction is so far behind that reads have become slow.
    pub fn is_compaction_behind(&self) -> bool {
        self.count_runs(0) > 3 * MAX_RUN_COUNTS[0]
    }

    fn is_merge_due(&self, tier: usize, max_bytes: u64) -> bool {
        self.is_tier_full(tier) && add_parity_bytes(self.count_level_bytes(get_level(tier))) <= max_bytes
    }

    fn is_tier_full(&self, tier: usize) -> bool {
        self.count_runs(get_level(tier)) >= MAX_RUN_COUNTS[tier]
    }

    fn merge_tier(&self, tier: usize) -> Result<(), StorageError> {
        let (_lock, level) = (self.tier_locks[tier].lock(), get_level(tier));
        // A crash may have interrupted the previous merge.
        self.finish_merge(tier)?;
        if self.count_runs(level) > 0 {
            self.run_strategy(PullDown(level, level + 1))?;
        }
        self.finish_merge(tier)
    }

    /// Moves the result of a merge of `tier`, if there is one, into the next tier.
    fn finish_merge(&self, tier: usize) -> Result<(), StorageError> {
        let level = get_level(tier) + 1;
        if self.count_runs(level) == 0 { Ok(()) } else { self.run_strategy(MoveDown(level, level + 1)) }
    }
}

fn get_level(tier: usize) -> u8 {
    2 * tier as u8
}

/// Returns an upper bound of the space that tables of `table_bytes` take with their parity files.
fn add_parity_bytes(table_bytes: u64) -> u64 {
    table_bytes + table_bytes / 16
}
