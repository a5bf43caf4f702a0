//! Counts a bucket's live bytes, which each checkpoint states, and enforces its paid limits.
//!
//! A round's validity depends only on its parent checkpoint, its proposal and the ledger's limits, so primaries that
//! have the same agreement record agree on it.

use bucketlog_proof::deletion::merge_ranges;
use bucketlog_proof::devices::RevocationCheck;
use bucketlog_proof::market::{LimitError, Limits};
use bucketlog_proof::{Deletion, Entry, EntryKind, SignedEntry};

use super::Bucket;
use super::persistence::Change;
use crate::api::QueuedCause;
use crate::candidate::EntryList;
use crate::context::Context;
use crate::timing::PROPOSAL_GRACE_MS;
use crate::{Storage, StorageError};

/// Adds up entries that would extend the latest checkpoint, and checks each against the limits.
#[derive(Clone, Copy)]
pub(super) struct Allowance {
    limits: Option<Limits>,
    live_bytes: u64,
    written_bytes: u64,
    entry_count: u64,
    time_ms: u64,
    revocation_check: RevocationCheck,
}

impl Allowance {
    /// Only the entry count limits policy and delete entries, and nothing limits a revocation, because a stolen device can
    /// use up that count. A deletion frees quota from the next round on.
    pub fn add_entry(&mut self, entry: &Entry) -> Result<(), LimitError> {
        let result = self.add_entries(entry.header.kind, 1, entry.header.blob_length.into());
        result.or_else(|error| if self.revocation_check.is_revocation(entry) { Ok(()) } else { Err(error) })
    }

    fn add_entries(&mut self, kind: EntryKind, entry_count: u64, byte_count: u64) -> Result<(), LimitError> {
        let Some(limits) = self.limits else { return Ok(()) };
        self.entry_count += entry_count;
        self.written_bytes += byte_count;
        if kind == EntryKind::Blob {
            self.live_bytes += byte_count;
            limits.check_append(self.live_bytes, self.written_bytes, self.time_ms)?;
        }
        limits.check_entry_count(kind, self.entry_count, self.written_bytes)
    }
}

impl Bucket {
    pub fn set_limits(&mut self, context: &mut Context<impl Storage>, limits: Limits) -> Result<(), StorageError> {
        if self.info.limits.replace(limits) != Some(limits) {
            self.write_change(context, Change::INFO_AND_PENDING)?;
            self.restore_deferred_entries(context)?;
        }
        Ok(())
    }

    /// Returns the allowance for entries that arrive at `time_ms`.
    pub(super) fn get_allowance(&self, time_ms: u64) -> Allowance {
        let (live_bytes, written_bytes) = (self.checkpoint.live_byte_count, self.checkpoint.byte_count);
        // The ledger sends a bucket's agreements only to its current primaries.
        let limits = self.info.limits.filter(|_| self.is_active());
        let group_key = self.info.devices.as_ref().and_then(|devices| devices.group_key);
        let revocation_check = RevocationCheck::new(&self.info.policy, group_key);
        Allowance { limits, live_bytes, written_bytes, entry_count: self.checkpoint.size, time_ms, revocation_check }
    }

    /// Returns the allowance for the entries of a proposal that is dated `time_ms`.
    pub(super) fn get_round_allowance(&self, time_ms: u64) -> Allowance {
        self.get_allowance(time_ms.saturating_sub(PROPOSAL_GRACE_MS))
    }

    /// Refuses the queued entries that a round could not contain even alone, such as the loser of a race for the last
    /// of the quota. The latest checkpoint proves this to the holder of a receipt.
    ///
    /// An entry with a receipt stays on disk while the feed may lack a purchase that admits it.
    pub(super) fn refuse_entries_over_limits(&mut self, context: &mut Context<impl Storage>) {
        let allowance = self.get_round_allowance(context.get_ledger_time_ms());
        if { allowance }.add_entries(EntryKind::Blob, self.queue.len() as u64, self.queue.byte_count() as u64).is_ok()
            || self.is_lagging(context)
        {
            return;
        }
        let (is_final, refuser) = (self.has_current_ledger_state(context), self.get_waiter_refuser(context));
        self.queue.retain(|id, queued| {
            let Err(error) = { allowance }.add_entry(&queued.entry.entry) else { return true };
            if queued.is_promised && !is_final {
                self.retention.defer_entry(*id);
                refuser.refuse_kept_entry(context, queued, QueuedCause::Limit(error));
            } else {
                refuser.refuse_dropped_entry(context, (id, queued), &error.into());
            }
            false
        });
    }

    /// Returns the log's live bytes after `list`, which extends the latest checkpoint.
    pub(super) fn count_live_bytes_after(
        &self,
        context: &Context<impl Storage>,
        list: &EntryList,
    ) -> Result<u64, StorageError> {
        let size = self.end.frontier.size();
        let mut ranges = Vec::new();
        for (sequence, signed) in (size..).zip(list.entries.iter()) {
            ranges.extend(Deletion::from_entry(&signed.entry).iter().flat_map(|item| item.list_ranges_below(sequence)));
        }
        let mut released_bytes = 0;
        for range in merge_ranges(ranges) {
            released_bytes += context.storage.count_live_bytes(&self.id(), range.start..range.end.min(size))?;
            let indexes = range.start.saturating_sub(size) as usize..range.end.saturating_sub(size) as usize;
            released_bytes += count_quota_bytes(&list.entries[indexes]);
        }
        Ok((self.checkpoint.live_byte_count + count_quota_bytes(&list.entries)).saturating_sub(released_bytes))
    }
}

/// Returns the number of sequence numbers that `entry` covers if it is a delete entry, or else 0.
pub(super) fn count_deleted_sequences(entry: &Entry) -> usize {
    Deletion::from_entry(entry).map_or(0, |deletion| deletion.count_sequences())
}

/// Returns the total length of the blob entries.
fn count_quota_bytes(entries: &[SignedEntry]) -> u64 {
    let headers = entries.iter().map(|signed| &signed.entry.header);
    headers.filter(|header| header.kind == EntryKind::Blob).map(|header| u64::from(header.blob_length)).sum()
}
