//! Checks collapse entries, applies them, and copies ranges that contain them or their runs.

use bucketlog_proof::{
    Collapse, CollapsedRun, Entry, EntryHeader, EntryKind, Frontier, Horizon, LogPosition, LogRange, NodeId, RangePart,
    SignedCheckpoint,
};

use super::Bucket;
use super::persistence::Change;
use crate::collapse::{CollapseRules, count_lost_proofs, list_removed_ranges, select_current_runs};
use crate::context::Context;
use crate::storage::NewEntries;
use crate::{Storage, StorageError};

/// The local clock only guards against a ledger that is days ahead, so it may be this slow with any `collapse_delay`.
const LOCAL_CLOCK_TOLERANCE_MS: u64 = 2 * 3_600_000;

impl Bucket {
    /// Returns true if `entry` is a collapse entry that this primary must not queue.
    ///
    /// Only another collapse entry can make a valid one invalid, and it then fails [`Self::is_authorized`].
    pub(super) fn is_invalid_collapse(
        &self,
        context: &Context<impl Storage>,
        entry: &Entry,
    ) -> Result<bool, StorageError> {
        // A peer that starts during a ledger outage cannot check the horizon, so the round would wait for the ledger.
        Ok((entry.header.kind == EntryKind::Collapse && !context.is_ledger_connected)
            || Self::has_premature_horizon(context, &entry.header)
            || self.has_invalid_runs(context, entry)?)
    }

    /// Returns true for a collapse entry unless both the ledger's clock and the local one show that its horizon is old enough.
    ///
    /// Neither suffices: if it is ahead, one adversary could save a horizon that expires future writes.
    pub(super) fn has_premature_horizon(context: &Context<impl Storage>, header: &EntryHeader) -> bool {
        Horizon::from_header(header).is_some_and(|horizon| {
            let due_ms = horizon.write_time_us / 1000 + context.config.collapse_delay.as_millis() as u64;
            let local_ms = context.now.unix_ms.saturating_add(LOCAL_CLOCK_TOLERANCE_MS);
            !context.receipt_clock.has_reading() || context.get_ledger_time_ms().min(local_ms) < due_ms
        })
    }

    /// Returns true if `entry` is a collapse entry that may not follow the latest checkpoint.
    pub(super) fn has_invalid_runs(
        &self,
        context: &Context<impl Storage>,
        entry: &Entry,
    ) -> Result<bool, StorageError> {
        let Some(horizon) = Horizon::from_header(&entry.header) else { return Ok(false) };
        let collapse = Collapse::from_entry(entry);
        let min_removed_count = context.config.min_collapsed_count;
        let rules =
            CollapseRules { reader: &context.storage, checkpoint: &self.checkpoint, horizon, min_removed_count };
        match collapse.map_or(Ok(false), |collapse| rules.is_valid(&collapse)) {
            Err(StorageError::DamagedEntry { .. }) => Ok(true),
            result => result.map(|is_valid| !is_valid),
        }
    }

    /// If `entries`, which are about to extend the log, end with a collapse entry, stores its runs, sets the horizon and
    /// returns true.
    pub(super) fn apply_collapse(
        &mut self,
        context: &mut Context<impl Storage>,
        entries: NewEntries<'_>,
        end: &LogPosition,
    ) -> Result<bool, StorageError> {
        let decode_entry = |entry: &Entry| Collapse::from_entry(entry).zip(Horizon::from_header(&entry.header));
        let Some((collapse, horizon)) = entries.iter().last().and_then(decode_entry) else { return Ok(false) };
        let sequence = end.frontier.size() - 1;
        for bounds in select_current_runs(&context.storage, &self.id(), sequence, &collapse)?.runs {
            let get_node = |node| context.storage.get_node(&self.id(), node);
            let start = LogPosition {
                frontier: Frontier::load(bounds.sequences.start, get_node)?,
                byte_count: bounds.bytes.start,
            };
            let run = CollapsedRun::load(bounds, get_node)?;
            context.storage.collapse_run(&self.id(), &start, &run, sequence)?;
        }
        self.info.horizon = horizon;
        Ok(true)
    }

    /// Returns true if [`Self::copy_collapsed_range`] must store `range`.
    pub(super) fn has_collapse(range: &LogRange) -> bool {
        !range.runs.is_empty() || range.entries.iter().any(|entry| entry.header.kind == EntryKind::Collapse)
    }

    /// Stores `range`, which is verified against `signed` from the end of the log on. It stops at a part that is refused.
    pub(super) fn copy_collapsed_range(
        &mut self,
        context: &mut Context<impl Storage>,
        range: &LogRange,
        signed: &SignedCheckpoint,
    ) -> Result<(), StorageError> {
        let (mut end, deleted_by) = (range.start.clone(), range.list_deleting_sequences());
        let mut collapses = range.list_collapses().flatten();
        for part in range.list_parts() {
            let mut indexes = match part {
                RangePart::Entries { indexes, .. } => indexes,
                RangePart::Run(run) => {
                    let collapsed_by = collapses.next().expect("the range is verified").proof.sequence;
                    if !self.copy_run(context, &end, run, collapsed_by)? {
                        return Ok(());
                    }
                    end = self.end.clone();
                    continue;
                }
            };
            // A collapse entry is stored alone, because it applies to the stored log.
            let is_ordinary = |entry: &Entry| entry.header.kind != EntryKind::Collapse;
            for entries in
                range.entries[indexes.clone()].chunk_by(|left, right| is_ordinary(left) && is_ordinary(right))
            {
                if self.end != end || !self.admit_copied_collapse(context, &entries[0])? {
                    return Ok(());
                }
                for Entry { header, .. } in entries {
                    end.append_entry(header.bucket, header.id(), header.blob_length, |_, _| ());
                }
                let deleted_by = &deleted_by[indexes.start..][..entries.len()];
                indexes.start += entries.len();
                let signed = Some(signed).filter(|signed| signed.checkpoint.size == end.frontier.size());
                self.commit_copied_entries(
                    context,
                    NewEntries::Copied { entries, deleted_by, hashes: &[] },
                    end.clone(),
                    signed,
                )?;
            }
        }
        Ok(())
    }

    /// Extends the log to the end of `run`, which follows `start` and contains the log's end. Returns false to refuse it.
    fn copy_run(
        &mut self,
        context: &mut Context<impl Storage>,
        start: &LogPosition,
        run: &CollapsedRun,
        collapsed_by: u64,
    ) -> Result<bool, StorageError> {
        let (bucket, size, storage) = (self.id(), start.frontier.size(), &context.storage);
        let is_split = storage.list_runs(&bucket, size..size + 1)?.iter().any(|stored| stored.bounds.splits_at(size));
        // Colluding peers must not give the stored entries other hashes or offsets, which would make them unprovable.
        let (mut end, mut is_forked) = (start.clone(), run.bounds.bytes.end < self.end.byte_count);
        let compare_node = |node: NodeId, hash| {
            is_forked |= (node.index + 1) << node.level <= self.end.frontier.size()
                && storage.get_node(&bucket, node).ok() != Some(hash);
        };
        end.append_run(run, compare_node).expect("the range is verified");
        if is_split
            || is_forked
            || !self.has_later_deletion(&self.checkpoint)
            || Frontier::load(size, |node| storage.get_node(&bucket, node))? != start.frontier
        {
            return Ok(false);
        }
        // The count follows the run in the journal, so that a crash cannot leave it too high.
        context.storage.collapse_run(&bucket, start, run, collapsed_by)?;
        self.end = end;
        self.unproven_deletion_count += 1;
        self.write_change(context, Change::PENDING_ONLY).map(|_| true)
    }

    /// Returns false if `entry`, which is next in the log, is a collapse entry that must not be stored. Otherwise counts
    /// the omitted blobs and runs that gain or lose their proof by it.
    fn admit_copied_collapse(
        &mut self,
        context: &mut Context<impl Storage>,
        entry: &Entry,
    ) -> Result<bool, StorageError> {
        let Some(collapse) = Collapse::from_entry(entry) else { return Ok(true) };
        let (bucket, size, storage) = (self.id(), self.end.frontier.size(), &context.storage);
        let collapse = select_current_runs(storage, &bucket, size, &collapse)?;
        let lost_count = count_lost_proofs(storage, &bucket, &self.end, &collapse)?;
        let Some(lost_count) = lost_count.filter(|_| self.has_later_deletion(&self.checkpoint)) else {
            return Ok(false);
        };
        let mut awaited = Vec::new();
        for range in list_removed_ranges(storage, &bucket, size, &collapse)?.unwrap_or_default() {
            awaited.extend(storage.list_deleting_sequences(&bucket, range)?.into_iter().flatten());
        }
        for run in collapse.runs {
            awaited.extend(storage.list_runs(&bucket, run.sequences)?.iter().map(|stored| stored.collapsed_by));
        }
        for sequence in awaited {
            // The awaited entry is still ahead, or the copy has skipped it as part of a run.
            let is_unproven = sequence >= size || !storage.list_runs(&bucket, sequence..sequence + 1)?.is_empty();
            self.unproven_deletion_count = self.unproven_deletion_count.saturating_sub(is_unproven.into());
        }
        // The decrease precedes the runs in the journal, and the increase follows them, so a crash cannot leave it too high.
        self.write_change(context, Change::PENDING_ONLY)?;
        self.unproven_deletion_count += lost_count;
        Ok(true)
    }
}
