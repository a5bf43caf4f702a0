//! Size-tiered compaction: the runs of a full tier are merged into one run of the next, so a row is rewritten once for each tier.
//!
//! A merge advances by key range. Each [step](super::merge_step) frees the input tables that it has passed, so it needs a few
//! tables of free space however large its runs are, and a lower tier can be merged between two steps.

use std::ops::Range;
use std::sync::Arc;

use bucketlog_protocol::StorageError;

use super::Tree;
use super::manifest::{Run, sum_tables};
use super::run_writer::MAX_TABLE_BYTES;
use super::table::TableInfo;
use crate::budget::DiskBudget;

/// The number of runs at which the first tier is merged, and that for each later one.
const FULL_RUN_COUNTS: [usize; 2] = [16, 8];
/// A tier with more than this multiple of its full count is merged without a budget.
const URGENT_RUN_FACTOR: usize = 2;
/// A tier with more than this multiple stops writes.
const MAX_RUN_FACTOR: usize = 3;
/// All runs are merged when more than one row in this many is obsolete. That rewrites up to 3 rows for each one that it drops.
const ROWS_PER_OBSOLETE_ROW: u64 = 4;
/// A merge writes tables of this fraction of the index. It needs the space of one for each input.
const TABLES_PER_INDEX: u64 = 1024;

/// Each has its own thread, so that a flush never waits for a long merge.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum MergeScope {
    FirstTier,
    LaterTiers,
}

#[derive(Clone, Copy)]
pub(crate) struct MergeLimits {
    /// The space that a merge may take.
    pub free_bytes: u64,
    pub min_table_bytes: u64,
}

/// How far the merges lag.
#[derive(Clone, Copy, Default)]
pub(crate) struct MergeBacklog {
    pub run_count: usize,
    /// The merges that are due, but do not fit on the disk.
    pub deferred_count: usize,
    /// True if flushes have outrun their merges so far that reads have become slow.
    pub is_first_tier_overfull: bool,
    pub is_later_tier_overfull: bool,
}

/// A merge that is due or unfinished.
pub(super) struct Merge {
    /// Indexes into the list of runs.
    pub inputs: Range<usize>,
    /// The tier of the output, or `None` if that already follows the inputs.
    pub new_tier: Option<usize>,
    /// True if it takes runs of all tiers, to drop their obsolete rows.
    pub is_purge: bool,
    pub scope: MergeScope,
}

impl Tree {
    /// Performs one step of a merge. Returns false if none that fits into `limits` was due.
    pub fn run_merge_step(
        &self,
        scope: MergeScope,
        limits: MergeLimits,
        budget: Option<&DiskBudget>,
    ) -> Result<bool, StorageError> {
        let _merge_lock = self.merge_locks[scope as usize].lock();
        let manifest_lock = self.manifest_lock.lock();
        let runs = self.get_runs();
        let table_bytes = get_table_bytes(&runs, limits);
        let is_possible = |merge: &Merge| merge.scope == scope && fits_into(&runs, merge, limits);
        let Some(merge) = list_merges(&runs).into_iter().find(is_possible) else { return Ok(false) };
        let merged_runs = self.start_merge(&manifest_lock, &merge);
        drop(manifest_lock);
        let budget = budget.filter(|_| !has_later_tier_above(&runs, URGENT_RUN_FACTOR));
        drop(runs);
        self.continue_merge(&merged_runs, table_bytes, budget).map(|()| true)
    }

    /// Returns true if a flush of `obsolete_count` rows would by itself start a merge of all runs.
    pub fn is_worth_purging(&self, obsolete_count: u64) -> bool {
        obsolete_count * (ROWS_PER_OBSOLETE_ROW - 1) > sum_tables(&self.get_runs(), |table| table.row_count)
    }

    pub fn get_backlog(&self, limits: MergeLimits) -> MergeBacklog {
        let runs = self.get_runs();
        MergeBacklog {
            run_count: runs.len(),
            deferred_count: list_merges(&runs).iter().filter(|merge| !fits_into(&runs, merge, limits)).count(),
            is_first_tier_overfull: runs.iter().filter(|run| run.tier == 0).count()
                > MAX_RUN_FACTOR * FULL_RUN_COUNTS[0],
            is_later_tier_overfull: has_later_tier_above(&runs, MAX_RUN_FACTOR),
        }
    }
}

/// Lists the merges that are unfinished or due, the most urgent first.
fn list_merges(runs: &[Arc<Run>]) -> Vec<Merge> {
    let get_scope = |index: usize| if runs[index].tier == 0 { MergeScope::FirstTier } else { MergeScope::LaterTiers };
    let outputs = runs.iter().enumerate().filter(|(_, run)| run.input_count > 0);
    let mut merges = Vec::from_iter(outputs.map(|(index, run)| {
        let inputs = index - run.input_count..index;
        Merge { scope: get_scope(inputs.start), inputs, new_tier: None, is_purge: false }
    }));
    let oldest_start = merges.last().map_or(0, |merge| merge.inputs.end + 1);
    let has_later_merge = merges.iter().any(|merge| merge.scope == MergeScope::LaterTiers);
    for group in list_idle_groups(runs) {
        let (tier, full_count) = (runs[group.start].tier, FULL_RUN_COUNTS[runs[group.start].tier.min(1)]);
        // The output must not precede the inputs of an unfinished merge of the same tier.
        if group.len() >= full_count && runs.get(group.end).is_none_or(|next| next.tier > tier) {
            let (inputs, scope) = (group.end - full_count..group.end, get_scope(group.start));
            merges.push(Merge { inputs, new_tier: Some(tier + 1), is_purge: false, scope });
        }
    }
    merges.sort_by_key(|merge| merge.inputs.start);
    let oldest_runs = &runs[oldest_start..];
    let obsolete_count: u64 = oldest_runs.iter().map(|run| run.count_obsolete_rows()).sum();
    if !has_later_merge && obsolete_count * ROWS_PER_OBSOLETE_ROW > sum_tables(oldest_runs, |table| table.row_count) {
        let new_tier = oldest_runs.iter().map(|run| run.tier.max(1)).max();
        let (inputs, scope) = (oldest_start..runs.len(), MergeScope::LaterTiers);
        merges.insert(0, Merge { inputs, new_tier, is_purge: true, scope });
    }
    merges
}

/// Splits the runs that take part in no merge by tier. A run that follows one of a higher tier counts as one of that tier.
fn list_idle_groups(runs: &[Arc<Run>]) -> Vec<Range<usize>> {
    let mut is_idle = vec![true; runs.len()];
    for (index, run) in runs.iter().enumerate().filter(|(_, run)| run.input_count > 0) {
        is_idle[index - run.input_count..=index].fill(false);
    }
    let mut groups = Vec::<Range<usize>>::new();
    for index in (0..runs.len()).filter(|&index| is_idle[index]) {
        match groups.last_mut() {
            Some(group) if group.end == index && runs[index].tier <= runs[group.start].tier => group.end += 1,
            _ => groups.push(index..index + 1),
        }
    }
    groups
}

fn has_later_tier_above(runs: &[Arc<Run>], run_factor: usize) -> bool {
    let is_above = |group: &Range<usize>| runs[group.start].tier > 0 && group.len() > run_factor * FULL_RUN_COUNTS[1];
    list_idle_groups(runs).iter().any(is_above)
}

fn get_table_bytes(runs: &[Arc<Run>], limits: MergeLimits) -> u64 {
    (sum_tables(runs, TableInfo::get_file_bytes) / TABLES_PER_INDEX).max(limits.min_table_bytes).min(MAX_TABLE_BYTES)
}

/// Returns true if there is space for the merge's next table and, unless it has started, for a second copy of one table of
/// each input. A table is freed only when the merge has passed its end.
fn fits_into(runs: &[Arc<Run>], merge: &Merge, limits: MergeLimits) -> bool {
    let inputs = &runs[merge.inputs.clone()];
    let get_largest_bytes = |run: &Arc<Run>| run.tables.iter().map(|table| table.info.get_file_bytes()).max();
    let copied_bytes = merge.new_tier.map_or(0, |_| inputs.iter().filter_map(get_largest_bytes).sum());
    let table_bytes = (copied_bytes + get_table_bytes(runs, limits)).min(sum_tables(inputs, TableInfo::get_file_bytes));
    // With the parity.
    table_bytes + table_bytes / 16 <= limits.free_bytes
}
