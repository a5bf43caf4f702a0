//! Verifies and stores fetched ranges, and tracks when a migration's copy is complete.

use bucketlog_proof::{Entry, HashedRange, ProviderId, SignedCheckpoint};

use super::Bucket;
use crate::api::FetchResponse;
use crate::context::{Context, HandlerError};
use crate::storage::NewEntries;
use crate::{Storage, StorageError};

#[derive(Default)]
pub(super) struct CopyProgress {
    /// The sources whose checkpoint the log has reached.
    reached_sources: Vec<ProviderId>,
    /// The sources that have sent a valid response.
    answered_sources: Vec<ProviderId>,
    previous_target: Option<PreviousTarget>,
}

/// An earlier target, which is stored when the log passes it.
///
/// While entries arrive faster than one response carries them, no response reaches its own checkpoint.
struct PreviousTarget {
    signed: SignedCheckpoint,
    /// When it was the target, if two sources had answered by then.
    current_us: Option<u64>,
}

impl Bucket {
    pub(super) fn apply_fetched(
        &mut self,
        context: &mut Context<impl Storage>,
        response: FetchResponse<HashedRange>,
    ) -> Result<(), HandlerError> {
        let Some(signed) = response.checkpoint.filter(|signed| self.is_later_checkpoint(signed)) else {
            return Ok(());
        };
        let verified = self.verify_checkpoint(context, signed)?;
        self.apply_checkpoint(context, verified.signed().clone())?;
        // The log may have grown since the request.
        let size = self.end.frontier.size();
        if let Some(range) = response.range.as_ref().filter(|range| Self::has_collapse(range)) {
            if range.starts_at(size) && Self::is_plausible_end(&range.verify(&verified, size)?) {
                self.copy_collapsed_range(context, range, verified.signed())?;
            }
        } else if let Some(range) =
            response.range.filter(|range| range.start.frontier.size() == size && !range.entries.is_empty())
        {
            let end = range.verify(&verified, size)?;
            bucketlog_proof::error::check_field("start of range", &self.end, &range.start)?;
            let is_complete = end.frontier.size() == verified.checkpoint().size;
            let deleted_by = range.list_deleting_sequences();
            let count =
                if is_complete { 0 } else { self.commit_previous_target(context, &range.entries, &deleted_by)? };
            if count < range.entries.len() {
                let hashes = if count == 0 { range.hashes() } else { &[] };
                let entries =
                    NewEntries::Copied { entries: &range.entries[count..], deleted_by: &deleted_by[count..], hashes };
                self.commit_copied_entries(context, entries, end, is_complete.then(|| verified.signed()))?;
            }
        }
        // A seal adds no entry, so a source that has not learned of it still supplies the whole log.
        if let Some(target) =
            self.phase.target().cloned().filter(|target| target.checkpoint.size == self.end.frontier.size())
        {
            self.apply_checkpoint(context, target)?;
        }
        Ok(())
    }

    /// Stores the verified `entries` up to the previous target, if it lies within them. Returns their number.
    fn commit_previous_target(
        &mut self,
        context: &mut Context<impl Storage>,
        entries: &[Entry],
        deleted_by: &[Option<u64>],
    ) -> Result<usize, StorageError> {
        let Some(PreviousTarget { signed, .. }) =
            self.catch_up.as_ref().and_then(|catch_up| catch_up.progress.previous_target.as_ref())
        else {
            return Ok(0);
        };
        let count = signed.checkpoint.size.saturating_sub(self.end.frontier.size());
        if count == 0 || count > entries.len() as u64 {
            return Ok(0);
        }
        let (count, signed, mut end) = (count as usize, signed.clone(), self.end.clone());
        for Entry { header, .. } in &entries[..count] {
            end.append_entry(header.bucket, header.id(), header.blob_length, |_, _| ());
        }
        if end.frontier.root() != signed.checkpoint.root {
            return Ok(0);
        }
        let entries = NewEntries::Copied { entries: &entries[..count], deleted_by: &deleted_by[..count], hashes: &[] };
        self.commit_copied_entries(context, entries, end, Some(&signed))?;
        Ok(count)
    }

    /// Replaces a previous target that the log has passed, after a valid response of `source`.
    fn advance_previous_target(&mut self, context: &mut Context<impl Storage>, source: ProviderId) {
        let Some(catch_up) = &mut self.catch_up else { return };
        if !catch_up.progress.answered_sources.contains(&source) {
            catch_up.progress.answered_sources.push(source);
        }
        let passed = catch_up
            .progress
            .previous_target
            .take_if(|previous_target| previous_target.signed.checkpoint.size <= self.end.frontier.size());
        if catch_up.progress.previous_target.is_none() {
            let current_us = (catch_up.progress.answered_sources.len() >= 2).then_some(context.now_us());
            catch_up.progress.previous_target =
                self.phase.target().cloned().map(|signed| PreviousTarget { signed, current_us });
        }
        // The rest of the log arrived within one interval, so it takes less than that to copy after a seal.
        let oldest_us = context.now_us().saturating_sub(context.get_retry_interval_us());
        if passed.is_some_and(|previous_target| previous_target.current_us >= Some(oldest_us)) && self.is_copying() {
            self.send_ready(context);
        }
    }

    pub(super) fn record_valid_response(&mut self, context: &mut Context<impl Storage>, source: ProviderId) {
        let is_reached = self.phase.target().is_none() && self.is_copying();
        let Some(catch_up) = &mut self.catch_up else { return };
        let reached_sources = &mut catch_up.progress.reached_sources;
        if is_reached && !reached_sources.contains(&source) {
            reached_sources.push(source);
            // One source alone could pretend that the log is short.
            if reached_sources.len() == 2 {
                self.end_catch_up(context);
                self.finish_copy(context);
            }
        }
        self.advance_previous_target(context, source);
    }
}
