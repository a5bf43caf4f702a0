//! Which entries a collapse entry may remove. The proposer plans by these rules, and each voter checks them.
//!
//! An entry is removable if the horizon covers it, and it is a deleted blob, or a delete or collapse entry that no
//! remaining entry or run needs as its proof. Every answer depends on the log alone, so all primaries agree.
//!
#![cfg_attr(doc, doc = include_str!("collapse.md"))]

use std::ops::Range;

use bucketlog_proof::deletion::merge_ranges;
use bucketlog_proof::limits::{MAX_COLLAPSE_RUNS, MAX_DELETION_SEQUENCES};
use bucketlog_proof::{
    BucketId, Checkpoint, Collapse, CollapsedRun, Deletion, Entry, EntryKind, Frontier, Horizon, LogPosition,
    ProviderId, RunBounds,
};

use crate::storage::{BucketState, Role, StoredEntry};
use crate::{LogReader, ShardConfig, StorageError};

/// The most entries that a collapse entry removes, and the most sequence numbers in their delete entries. A voter reads them all.
pub const MAX_REMOVED_COUNT: u64 = 1024;
const MAX_TARGET_COUNT: usize = 4 * MAX_DELETION_SEQUENCES;
/// With this many, another delete entry may not fit, so a collapse entry is valid however *short* it is. It removes at least 4 entries.
const FULL_TARGET_COUNT: usize = MAX_TARGET_COUNT - MAX_DELETION_SEQUENCES + 1;
const SCAN_PAGE_LENGTH: u64 = 1024;

/// A bucket's log up to a checkpoint.
pub struct CollapseRules<'a, R> {
    pub reader: &'a R,
    pub checkpoint: &'a Checkpoint,
    pub horizon: Horizon,
    /// [`ShardConfig::min_collapsed_count`].
    pub min_removed_count: u64,
}

/// Returns the next collapse entry that primary `writer` should append at Unix time `now_us`, and the sequence number at
/// which the search, which starts at `first_sequence`, continues once that entry is saved.
pub fn plan_entry(
    reader: &impl LogReader,
    config: &ShardConfig,
    BucketState { info, checkpoint, .. }: &BucketState,
    writer: ProviderId,
    (first_sequence, now_us): (u64, u64),
) -> Result<Option<(Entry, u64)>, StorageError> {
    if !matches!(info.role, Role::Active { successor: None, .. }) || checkpoint.count_dead_bytes() == 0 {
        return Ok(None);
    }
    // The margin allows for voters whose clocks are behind.
    let age = config.collapse_delay + config.collapse_delay / 8;
    let write_time_us = now_us.saturating_sub(age.as_micros() as u64).max(info.horizon.write_time_us);
    let horizon = Horizon { write_time_us, collapse_count: info.horizon.collapse_count + 1 };
    let rules = CollapseRules { reader, checkpoint, horizon, min_removed_count: config.min_collapsed_count };
    Ok(rules.plan_collapse(first_sequence, now_us)?.map(|(collapse, next_sequence)| {
        let entry = collapse.to_entry(checkpoint.bucket, writer, horizon);
        (entry.expect("a collapse is below the blob limit"), next_sequence)
    }))
}

fn count_sequences(ranges: &[Range<u64>]) -> u64 {
    ranges.iter().map(|range| range.end - range.start).sum()
}

/// The entries that a plan has selected.
#[derive(Default)]
struct Selection {
    ranges: Vec<Range<u64>>,
    removed_count: u64,
    target_count: usize,
}

impl<R: LogReader> CollapseRules<'_, R> {
    /// Returns true if `collapse` may follow the checkpoint.
    pub fn is_valid(&self, collapse: &Collapse) -> Result<bool, StorageError> {
        let (reader, bucket) = (self.reader, &self.checkpoint.bucket);
        let Some(removed) = list_removed_ranges(reader, bucket, self.checkpoint.size, collapse)? else {
            return Ok(false);
        };
        let removed_count = count_sequences(&removed);
        let ranges: Vec<_> = collapse.runs.iter().map(|run| run.sequences.clone()).collect();
        if removed_count > MAX_REMOVED_COUNT || self.build_collapse(&ranges)? != *collapse {
            return Ok(false);
        }
        let mut target_count = 0;
        for range in removed {
            if reader.list_live_blobs(bucket, range.clone())?.contains(&true) {
                return Ok(false);
            }
            for (sequence, stored) in range.clone().zip(read_all_entries(reader, bucket, range)?) {
                target_count += count_targets(&stored);
                if target_count > MAX_TARGET_COUNT
                    || !self.horizon.covers(&stored.entry.header)
                    || !list_dependents(reader, bucket, sequence, &stored)?.iter().all(|range| collapse.covers(range))
                {
                    return Ok(false);
                }
            }
        }
        Ok(removed_count >= self.min_removed_count || target_count >= FULL_TARGET_COUNT)
    }

    /// Returns the first valid collapse that removes entries from `first_sequence` on, and the sequence number at which
    /// the search continues once it is saved. The search ends at an entry that was written between the horizon and `now_us`.
    pub fn plan_collapse(&self, first_sequence: u64, now_us: u64) -> Result<Option<(Collapse, u64)>, StorageError> {
        let is_worthwhile = |selection: &Selection| {
            selection.removed_count >= self.min_removed_count || selection.target_count >= FULL_TARGET_COUNT
        };
        let (reader, bucket, size) = (self.reader, &self.checkpoint.bucket, self.checkpoint.size);
        let (mut selection, mut sequence) = (Selection::default(), first_sequence);
        'scan: while sequence < size {
            let page = sequence..size.min(sequence + SCAN_PAGE_LENGTH);
            // The selection must be able to extend a run that ends where the page starts.
            let runs = reader.list_runs(bucket, page.start.saturating_sub(1)..page.end + 1)?;
            let runs: Vec<_> = runs.into_iter().map(|run| run.bounds.sequences).collect();
            let entries = page.clone().zip(reader.list_live_blobs(bucket, page.clone())?);
            let dead = entries.filter(|(sequence, is_live)| !is_live && !runs.iter().any(|run| run.contains(sequence)));
            for range in merge_ranges(dead.map(|(sequence, _)| sequence..sequence + 1)) {
                for (current, stored) in range.clone().zip(read_all_entries(reader, bucket, range)?) {
                    sequence = current;
                    if (self.horizon.write_time_us + 1..=now_us).contains(&stored.entry.header.write_id.get_time_us()) {
                        break 'scan;
                    }
                    if self.horizon.covers(&stored.entry.header)
                        && !self.select_entry(&mut selection, sequence, &stored, &runs)?
                    {
                        if is_worthwhile(&selection) {
                            break 'scan;
                        }
                        selection = Selection::default();
                    }
                }
            }
            sequence = runs.iter().find(|run| run.contains(&page.end)).map_or(page.end, |run| run.end);
        }
        is_worthwhile(&selection).then(|| Ok((self.build_collapse(&selection.ranges)?, sequence))).transpose()
    }

    /// Adds a dead entry and the adjacent `runs` to `selection`, if it is removable. Returns false if `selection` is full.
    fn select_entry(
        &self,
        selection: &mut Selection,
        sequence: u64,
        stored: &StoredEntry,
        runs: &[Range<u64>],
    ) -> Result<bool, StorageError> {
        let mut dependents = list_dependents(self.reader, &self.checkpoint.bucket, sequence, stored)?;
        dependents
            .retain(|range| !selection.ranges.iter().any(|other| other.start <= range.start && range.end <= other.end));
        // An old collapse entry is removed by listing its runs again, unless they would fill the new one.
        let max_dependent_count =
            if stored.entry.header.kind == EntryKind::Collapse { MAX_COLLAPSE_RUNS / 4 } else { 0 };
        if dependents.len() > max_dependent_count {
            return Ok(true);
        }
        let adjacent = runs.iter().filter(|run| run.end == sequence || run.start == sequence + 1);
        dependents.push(sequence..sequence + 1);
        let ranges = merge_ranges(selection.ranges.iter().chain(adjacent).cloned().chain(dependents));
        let (removed_count, target_count) =
            (selection.removed_count + 1, selection.target_count + count_targets(stored));
        let has_space =
            ranges.len() <= MAX_COLLAPSE_RUNS && removed_count <= MAX_REMOVED_COUNT && target_count <= MAX_TARGET_COUNT;
        if has_space {
            *selection = Selection { ranges, removed_count, target_count };
        }
        Ok(has_space)
    }

    /// Requires that none of `ranges` starts or ends inside a run.
    fn build_collapse(&self, ranges: &[Range<u64>]) -> Result<Collapse, StorageError> {
        let get_offset = |sequence| match sequence < self.checkpoint.size {
            true => self.reader.get_byte_offset(&self.checkpoint.bucket, sequence),
            false => Ok(self.checkpoint.byte_count),
        };
        let build_run = |range: &Range<u64>| {
            Ok(RunBounds { sequences: range.clone(), bytes: get_offset(range.start)?..get_offset(range.end)? })
        };
        Ok(Collapse { runs: ranges.iter().map(build_run).collect::<Result<_, StorageError>>()? })
    }
}

/// Returns the runs of `collapse`, the entry at `sequence`, except those of which a copy already has a later version.
pub(crate) fn select_current_runs(
    reader: &impl LogReader,
    bucket: &BucketId,
    sequence: u64,
    collapse: &Collapse,
) -> Result<Collapse, StorageError> {
    let mut runs = Vec::new();
    for run in &collapse.runs {
        if reader.list_runs(bucket, run.sequences.clone())?.iter().all(|stored| stored.collapsed_by <= sequence) {
            runs.push(run.clone());
        }
    }
    Ok(Collapse { runs })
}

/// Returns the number of deleted blobs and runs whose proofs `collapse` removes from a copy that ends at `end`, or `None`
/// if it does not fit that copy.
///
/// In a valid log, collapse entries that the copy has skipped have removed them, and later ones list them again.
pub(crate) fn count_lost_proofs(
    reader: &impl LogReader,
    bucket: &BucketId,
    end: &LogPosition,
    collapse: &Collapse,
) -> Result<Option<u64>, StorageError> {
    let size = end.frontier.size();
    let Some(removed) = list_removed_ranges(reader, bucket, size, collapse)? else { return Ok(None) };
    let get_offset =
        |sequence| if sequence < size { reader.get_byte_offset(bucket, sequence) } else { Ok(end.byte_count) };
    let get_node = |node| reader.get_node(bucket, node);
    for run in &collapse.runs {
        // Nodes are missing only beside a run that the copy has joined in its middle, which `run` must then contain.
        if run.bytes != (get_offset(run.sequences.start)?..get_offset(run.sequences.end)?)
            || Frontier::load(run.sequences.start, get_node).and(CollapsedRun::load(run.clone(), get_node)).is_err()
        {
            return Ok(None);
        }
    }
    let mut lost_count = 0;
    // The entry also removes the entries of all the collapse entries that the copy has skipped, so their number has no limit.
    for range in removed {
        let live_flags = reader.list_live_blobs(bucket, range.clone())?;
        let entries = range.clone().zip(reader.list_deleting_sequences(bucket, range)?).zip(live_flags);
        for ((sequence, _), _) in entries.filter(|((_, deleted_by), is_live)| deleted_by.is_none() && !is_live) {
            let stored = match reader.read_entries(bucket, sequence..sequence + 1, 0) {
                // The peers have removed the entry, so it cannot be repaired.
                Err(StorageError::DamagedEntry { .. }) => continue,
                result => result?.swap_remove(0),
            };
            lost_count += list_dependents(reader, bucket, sequence, &stored)?
                .iter()
                .filter(|range| !collapse.covers(range))
                .count() as u64;
        }
    }
    Ok(Some(lost_count))
}

/// Lists the entries of `collapse` that are in no earlier run. Returns `None` if it splits a run or exceeds `size`.
pub(crate) fn list_removed_ranges(
    reader: &impl LogReader,
    bucket: &BucketId,
    size: u64,
    collapse: &Collapse,
) -> Result<Option<Vec<Range<u64>>>, StorageError> {
    let mut ranges = Vec::new();
    for run in &collapse.runs {
        let earlier_runs = reader.list_runs(bucket, run.sequences.clone())?;
        if run.sequences.end > size || !earlier_runs.iter().all(|earlier| run.covers(&earlier.bounds.sequences)) {
            return Ok(None);
        }
        let mut start = run.sequences.start;
        for earlier in earlier_runs {
            ranges.push(std::mem::replace(&mut start, earlier.bounds.sequences.end)..earlier.bounds.sequences.start);
        }
        ranges.push(start..run.sequences.end);
    }
    Ok(Some(merge_ranges(ranges)))
}

/// Lists the deleted blobs and the runs whose proof is `stored`, the entry at `sequence`.
fn list_dependents(
    reader: &impl LogReader,
    bucket: &BucketId,
    sequence: u64,
    stored: &StoredEntry,
) -> Result<Vec<Range<u64>>, StorageError> {
    let mut dependents = Vec::new();
    for range in Deletion::from_entry(&stored.entry).unwrap_or_default().list_ranges_below(sequence) {
        let targets = range.clone().zip(reader.list_deleting_sequences(bucket, range)?);
        dependents.extend(targets.filter(|target| target.1 == Some(sequence)).map(|(target, _)| target..target + 1));
    }
    for listed in Collapse::from_entry(&stored.entry).unwrap_or_default().runs {
        let runs = reader.list_runs(bucket, listed.sequences)?.into_iter();
        dependents.extend(runs.filter(|run| run.collapsed_by == sequence).map(|run| run.bounds.sequences));
    }
    Ok(dependents)
}

fn count_targets(stored: &StoredEntry) -> usize {
    Deletion::from_entry(&stored.entry).map_or(0, |deletion| deletion.count_sequences())
}

fn read_all_entries(
    reader: &impl LogReader,
    bucket: &BucketId,
    sequences: Range<u64>,
) -> Result<Vec<StoredEntry>, StorageError> {
    let mut entries = Vec::new();
    while let remaining = (sequences.start + entries.len() as u64..sequences.end)
        && !remaining.is_empty()
    {
        entries.extend(reader.read_entries(bucket, remaining, usize::MAX)?);
    }
    Ok(entries)
}
