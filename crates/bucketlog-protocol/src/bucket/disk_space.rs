//! Decides what a primary stores while its disk is nearly full, and what it expects from peers whose disks are.

use bucketlog_proof::limits::MAX_ROUND_BYTES;
use bucketlog_proof::{Checkpoint, HashedRange, SignedEntry, VerifiedCheckpoint};

use super::Bucket;
use super::admission::fits_deletion_reserve;
use crate::context::Context;
use crate::message::{ProposeMessage, count_entry_bytes};
use crate::{DiskSpace, Storage};

/// About what an entry takes on disk apart from its blob.
const ENTRY_OVERHEAD_BYTES: u64 = size_of::<SignedEntry>() as u64;
/// A copy uses the second half of the deletion reserve without a check of each fetched range while this many times its rest
/// is sure to fit. So of many copies that share it, those that are nearest to their deletions finish.
const DELETION_RESERVE_FACTOR: u64 = 4;
/// A range may also use that half if it had this many times the bytes that it stores, before its blobs were deleted.
const DELETED_RANGE_FACTOR: u64 = 16;
/// A proposal of this age has outlasted two retries, so the other two primaries probably cannot finish its round.
const STALLED_PROPOSAL_AGE_MS: u64 = 1000;

/// The blobs that a copy has stored in the second half of the deletion reserve, and that are live in its target.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct CopiedLiveBytes {
    /// Those of the target. A further deletion may cover the blobs.
    deleted_bytes: u64,
    byte_count: u64,
}

impl CopiedLiveBytes {
    fn get_byte_count(self, deleted_bytes: u64) -> u64 {
        if self.deleted_bytes == deleted_bytes { self.byte_count } else { 0 }
    }
}

impl Bucket {
    pub(super) fn get_peer_disk_space(&self, context: &Context<impl Storage>, index: usize) -> DiskSpace {
        context.peers.get_window(self.peer_keys[index]).get_disk_space()
    }

    /// Returns true if the disk has room for a round of the queued entries and `further_bytes`.
    pub(super) fn has_room_for_queue(&self, context: &Context<impl Storage>, further_bytes: usize) -> bool {
        let byte_count = self.queue.byte_count() + self.queue.len() * ENTRY_OVERHEAD_BYTES as usize + further_bytes;
        context.storage.has_room(byte_count.min(2 * MAX_ROUND_BYTES) as u64)
    }

    /// Returns true if the disk has room for a peer's proposal of `entries`, even a decided one. A round that this primary
    /// has joined may need it in order to end, and so may use the deletion reserve.
    pub(super) fn has_room_for_proposal(&self, context: &Context<impl Storage>, entries: &[SignedEntry]) -> bool {
        let (byte_count, is_joined) =
            (count_entry_bytes(entries) as u64, self.phase.round().is_some_and(|round| round.is_joined()));
        entries.is_empty()
            || context.storage.has_room(byte_count)
            || fits_deletion_reserve(context, entries.iter())
            || (is_joined && context.storage.has_deletion_room(byte_count))
    }

    /// Returns true if the disk has room for a copied range of `entry_count` entries and `blob_bytes`.
    ///
    /// An active primary copies as long as it votes. Beyond that, it copies only what leads to a net deletion, or what a
    /// stalled round needs.
    pub(super) fn has_room_for_copy(&self, context: &Context<impl Storage>, entry_count: u64, blob_bytes: u64) -> bool {
        let (storage, range_bytes) = (&context.storage, count_stored_bytes(entry_count, blob_bytes));
        if storage.has_room(range_bytes) {
            return self.is_active() || storage.has_free_space();
        }
        let Some(target) = self.get_admitted_target(context) else { return false };
        // This is only an upper bound, because a copy omits the blobs that are deleted by now.
        let max_blob_bytes = target.byte_count.saturating_sub(self.end.byte_count).min(target.live_byte_count);
        let max_bytes = count_stored_bytes(target.size.saturating_sub(self.end.frontier.size()), max_blob_bytes);
        (storage.has_rewrite_reserve() && storage.has_deletion_room(range_bytes))
            || storage.has_deletion_room(max_bytes.saturating_mul(DELETION_RESERVE_FACTOR))
    }

    /// Returns true if a range of `entry_count` entries is worth a fetch although its upper bound does not fit, because its
    /// blobs may be deleted. After a range that was too large, that takes a further deletion.
    pub(super) fn may_probe_range(&self, context: &Context<impl Storage>, entry_count: u64) -> bool {
        // A stalled round's checkpoint may be unknown, and a response includes it.
        let next_round = self.phase.target().map_or(self.checkpoint.round, |target| target.checkpoint.round) + 1;
        let has_deletion = |target| count_deleted_bytes(target) > self.refused_deleted_bytes;
        (self.get_admitted_target(context).is_some_and(has_deletion)
            || self.has_stalled_round_after(context, next_round))
            && context.storage.has_deletion_room(count_stored_bytes(entry_count, 0))
    }

    /// Returns true if the disk has room for the fetched `range` of the log up to `checkpoint`.
    pub(super) fn admit_range(
        &mut self,
        context: &Context<impl Storage>,
        range: &HashedRange,
        checkpoint: &VerifiedCheckpoint,
    ) -> bool {
        let (size, entry_count) = (self.end.frontier.size(), range.entries.len() as u64);
        let blob_bytes = range.entries.iter().map(|entry| entry.blob.len() as u64).sum();
        if self.has_room_for_copy(context, entry_count, blob_bytes) {
            self.refused_deleted_bytes = 0;
            return true;
        }
        let Some(target) = self.get_admitted_target(context).filter(|_| range.starts_at(size)) else { return false };
        let Ok(end) = range.verify(checkpoint, size) else { return false };
        let (stored_bytes, original_bytes) =
            (count_stored_bytes(entry_count, blob_bytes), end.byte_count.saturating_sub(self.end.byte_count));
        // A copy that frees nothing leaves most of the remaining reserve to deletions.
        let factor = if target.live_byte_count < self.checkpoint.live_byte_count { 1 } else { DELETION_RESERVE_FACTOR };
        let deleted_bytes = count_deleted_bytes(target);
        // A source that lacks the target's deletions may have sent blobs that are no longer live.
        let range_live_bytes =
            if count_deleted_bytes(checkpoint.checkpoint()) == deleted_bytes { blob_bytes } else { 0 };
        let live_bytes = self.copied_live_bytes.get_byte_count(deleted_bytes) + range_live_bytes;
        let max_later_bytes = count_stored_bytes(
            target.size.saturating_sub(end.frontier.size()),
            target.byte_count.saturating_sub(end.byte_count).min(target.live_byte_count.saturating_sub(live_bytes)),
        );
        let has_room = |byte_count: u64| context.storage.has_deletion_room(byte_count.saturating_mul(factor));
        let is_admitted = has_room(stored_bytes.saturating_add(max_later_bytes))
            || (has_room(stored_bytes) && stored_bytes.saturating_mul(DELETED_RANGE_FACTOR) <= original_bytes);
        self.refused_deleted_bytes = if is_admitted { 0 } else { deleted_bytes };
        if is_admitted {
            self.copied_live_bytes = CopiedLiveBytes { deleted_bytes, byte_count: live_bytes };
        }
        is_admitted
    }

    /// Returns the target of this active primary's copy, if the copy may use the deletion reserve: the target has fewer live
    /// bytes than its own log, or a stalled round follows it and the rest of the copy may fit.
    fn get_admitted_target(&self, context: &Context<impl Storage>) -> Option<&Checkpoint> {
        let target = &self.phase.target().filter(|_| self.is_active())?.checkpoint;
        let copied_bytes = self.end.byte_count.saturating_sub(self.checkpoint.byte_count);
        let min_blob_bytes = target.live_byte_count.saturating_sub(self.checkpoint.live_byte_count + copied_bytes);
        let is_admitted = target.live_byte_count < self.checkpoint.live_byte_count
            || (self.has_stalled_round_after(context, target.round)
                && context.storage.has_deletion_room(min_blob_bytes));
        is_admitted.then_some(target)
    }

    /// Returns true if a peer still repeats a proposal for a round after `round`, and so lacks a quorum, while a seal or an
    /// entry waits for which a full disk votes. The proposal is an unverified hint.
    fn has_stalled_round_after(&self, context: &Context<impl Storage>, round: u64) -> bool {
        let has_own_work = || {
            self.get_seal_request().is_some()
                || (!self.queue.is_empty()
                    && fits_deletion_reserve(context, self.queue.iter().map(|(_, queued)| &queued.entry)))
        };
        self.is_active()
            && self.early_proposals.iter().any(|(_, ProposeMessage { proposal, entries, .. }, _)| {
                proposal.round > round
                    && context.get_ledger_time_ms().saturating_sub(proposal.time_ms) >= STALLED_PROPOSAL_AGE_MS
                    && (fits_deletion_reserve(context, entries.iter()) || has_own_work())
            })
    }

    /// Returns true if only a checkpoint that this primary lacks can show whether a copy would free space.
    pub(super) fn needs_target_for_copy(&self, context: &Context<impl Storage>) -> bool {
        let known_round = self.phase.target().map_or(self.checkpoint.round, |target| target.checkpoint.round);
        self.decision.is_some_and(|value| value.round > known_round)
            && self.checkpoint.live_byte_count > 0
            && context.storage.has_deletion_room(0)
    }
}

fn count_deleted_bytes(checkpoint: &Checkpoint) -> u64 {
    checkpoint.byte_count.saturating_sub(checkpoint.live_byte_count)
}

fn count_stored_bytes(entry_count: u64, blob_bytes: u64) -> u64 {
    entry_count.saturating_mul(ENTRY_OVERHEAD_BYTES).saturating_add(blob_bytes)
}
