//! Keeps a primary able to defend itself when both peers collude and control the log that it copies.
//!
//! With at most one adversary, no check here ever fails. The ledger's `audits` module explains what each one prevents.

use bucketlog_proof::{Checkpoint, Deletion, Entry, Frontier, LogPosition};
use foldhash::HashSet;

use super::Bucket;
use crate::context::Context;
use crate::{Storage, StorageError};

/// No bucket reaches this round, and counting on from it does not overflow.
const MAX_ROUND: u64 = 1 << 63;
/// The same for a log's size and byte count, which a forged collapsed run can raise at no cost.
const MAX_LOG_COUNT: u64 = 1 << 62;

impl Bucket {
    /// Returns false for a checkpoint that no round could have led to from the highest known one.
    pub(super) fn is_plausible(&self, checkpoint: &Checkpoint) -> bool {
        let target = self.phase.target().map(|target| &target.checkpoint);
        let known = target.filter(|target| target.round < checkpoint.round).unwrap_or(&self.checkpoint);
        (known.round + 1..MAX_ROUND).contains(&checkpoint.round)
            && checkpoint.size.max(checkpoint.byte_count) < MAX_LOG_COUNT
            && checkpoint.live_byte_count <= checkpoint.byte_count
            && checkpoint.count_dead_bytes() >= known.count_dead_bytes()
    }

    /// Returns false for a position that no log reaches. A copy stores runs before it has a checkpoint that covers them.
    pub(super) fn is_plausible_end(end: &LogPosition) -> bool {
        end.frontier.size().max(end.byte_count) < MAX_LOG_COUNT
    }

    /// Returns true if the stored checkpoint is of the active epoch, ends the log, and contains what this primary co-signed.
    pub(super) fn is_log_provable(&self) -> bool {
        self.checkpoint.epoch == self.info.record.epoch
            && self.checkpoint.size == self.end.frontier.size()
            && self.abandoned_checkpoint.is_none()
    }

    /// Decides what to store of copied `entries`, which lead to `end`, and counts their unproven deletions. Returns
    /// `None` to store nothing, and otherwise whether `checkpoint` may be stored with them.
    ///
    /// A deletion cannot be proven until a checkpoint that contains it is stored. Until then the target must have more
    /// dead bytes than the stored checkpoint, which exonerates this primary if it is challenged.
    pub(super) fn admit_copy(
        &mut self,
        context: &Context<impl Storage>,
        (entries, deleted_by): (&[Entry], &[Option<u64>]),
        end: &LogPosition,
        checkpoint: Option<&Checkpoint>,
    ) -> Result<Option<bool>, StorageError> {
        // The preceding part of the same range may have been refused.
        if self.end.frontier.size() + entries.len() as u64 != end.frontier.size() {
            return Ok(None);
        }
        let unproven_count = self.count_unproven_deletions(context, entries, deleted_by)?;
        // The entries before a run that the copy has joined in its middle have no proof until its collapse entry removes them.
        let has_unproven_run = unproven_count > 0
            && checkpoint.is_some()
            && !context.storage.list_runs(&self.id(), self.checkpoint.size..end.frontier.size())?.is_empty();
        let has_checkpoint = checkpoint.is_some_and(|checkpoint| {
            end.is_end_of(checkpoint)
                && !has_unproven_run
                && self.is_plausible(checkpoint)
                && (unproven_count == 0 || (!checkpoint.is_sealed && self.has_later_deletion(checkpoint)))
        });
        let is_deleting = unproven_count > 0 || entries.iter().any(|entry| Deletion::from_entry(entry).is_some());
        if !has_checkpoint
            && (self.phase.target().is_none() || (is_deleting && !self.has_later_deletion(&self.checkpoint)))
        {
            return Ok(None);
        }
        self.unproven_deletion_count = unproven_count;
        Ok(Some(has_checkpoint))
    }

    /// Returns true if the target has more dead bytes than `checkpoint`.
    pub(super) fn has_later_deletion(&self, checkpoint: &Checkpoint) -> bool {
        self.phase.target().is_some_and(|target| {
            target.checkpoint.round > checkpoint.round
                && target.checkpoint.count_dead_bytes() > checkpoint.count_dead_bytes()
        })
    }

    /// Returns how many entries will still await their delete entry after `entries` are appended.
    fn count_unproven_deletions(
        &self,
        context: &Context<impl Storage>,
        entries: &[Entry],
        deleted_by: &[Option<u64>],
    ) -> Result<u64, StorageError> {
        let count = self.unproven_deletion_count + deleted_by.iter().flatten().count() as u64;
        let (start, mut proven) = (self.end.frontier.size(), HashSet::default());
        for (delete_sequence, entry) in (start..).zip(entries).filter(|_| count > 0) {
            let Some(deletion) = Deletion::from_entry(entry) else { continue };
            for range in deletion.list_ranges_below(delete_sequence) {
                let split = start.clamp(range.start, range.end);
                let stored = context.storage.list_deleting_sequences(&self.id(), range.start..split)?;
                let appended = (split..range.end).map(|sequence| deleted_by[(sequence - start) as usize]);
                let runs = context.storage.list_runs(&self.id(), range.start..split)?;
                let rows = range.zip(stored.into_iter().chain(appended));
                let rows = rows.filter(|(sequence, _)| runs.iter().all(|run| !run.bounds.sequences.contains(sequence)));
                proven.extend(
                    rows.filter(|(_, awaited)| *awaited >= Some(delete_sequence)).map(|(sequence, _)| sequence),
                );
            }
        }
        Ok(count.saturating_sub(proven.len() as u64))
    }

    /// Forgets the abandoned checkpoint once the log is known to contain it.
    pub(super) fn release_abandoned_checkpoint(&mut self, context: &Context<impl Storage>) -> Result<(), StorageError> {
        let abandoned =
            self.abandoned_checkpoint.as_deref().filter(|abandoned| abandoned.size <= self.end.frontier.size());
        let Some(&Checkpoint { bucket, size, root, .. }) = abandoned else { return Ok(()) };
        let is_collapsed =
            context.storage.list_runs(&bucket, size..size + 1)?.iter().any(|run| run.bounds.splits_at(size));
        if is_collapsed || Frontier::load(size, |node| context.storage.get_node(&bucket, node))?.root() == root {
            self.abandoned_checkpoint = None;
        }
        Ok(())
    }
}
