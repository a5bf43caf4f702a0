//! Verifies and stores fetched ranges, and tracks when a migration's copy is complete.

use bucketlog_proof::{Entry, HashedRange, Primaries, ProviderId, SignedCheckpoint};

use super::Bucket;
use crate::api::FetchResponse;
use crate::context::{Context, HandlerError};
use crate::peers::PeerTable;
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
    /// When it was the target, if enough sources had answered by then.
    current_us: Option<u64>,
}

/// Returns true if the answers of `sources`, which are among `primaries`, show where the log ends.
///
/// One source alone could pretend that the log is short, which would start a seal that times out. It suffices only if no
/// second one can answer and a seal is still possible, which is with a link to an unreachable primary.
fn has_enough_sources(sources: &[ProviderId], primaries: &Primaries, peers: &PeerTable) -> bool {
    let others = primaries.0.iter().filter(|primary| !sources.contains(primary)).map(|primary| peers.get(primary));
    let mut linked_others = others.filter(|peer| peer.is_connected).peekable();
    sources.len() >= 2 || (linked_others.peek().is_some() && linked_others.all(|peer| peer.is_unreachable))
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
        let primaries = self.get_source().primaries;
        let Some(catch_up) = &mut self.catch_up else { return };
        if !catch_up.progress.answered_sources.contains(&source) {
            catch_up.progress.answered_sources.push(source);
        }
        let passed = catch_up
            .progress
            .previous_target
            .take_if(|previous_target| previous_target.signed.checkpoint.size <= self.end.frontier.size());
        if catch_up.progress.previous_target.is_none() {
            let current_us = has_enough_sources(&catch_up.progress.answered_sources, &primaries, &context.peers)
                .then_some(context.now_us());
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
        let primaries = self.get_source().primaries;
        let Some(catch_up) = &mut self.catch_up else { return };
        let reached_sources = &mut catch_up.progress.reached_sources;
        if is_reached && !reached_sources.contains(&source) {
            reached_sources.push(source);
            if has_enough_sources(reached_sources, &primaries, &context.peers) {
                self.end_catch_up(context);
                self.finish_copy(context);
            }
        }
        self.advance_previous_target(context, source);
    }
}

#[cfg(test)]
mod tests {
    use bucketlog_proof::PublicKey;

    use super::*;

    #[test]
    fn one_source_suffices_only_if_every_other_linked_primary_is_unreachable() {
        let primaries = Primaries([0, 1, 2].map(|index| PublicKey([index; 32])));
        // Each state is (is_connected, is_unreachable).
        let (healthy, unreachable, stopped) = ((true, false), (true, true), (false, false));
        for (states, expected) in [
            ([healthy, unreachable, stopped], true),
            ([healthy, unreachable, unreachable], true),
            ([healthy, unreachable, healthy], false),
            ([healthy, healthy, stopped], false),
            ([healthy, (false, true), stopped], false),
            ([unreachable, healthy, healthy], false),
            ([unreachable, stopped, stopped], false),
        ] {
            let mut peers = PeerTable::default();
            for (primary, state) in primaries.0.into_iter().zip(states) {
                let peer = peers.get_mut(primary);
                (peer.is_connected, peer.is_unreachable) = state;
            }
            assert_eq!(has_enough_sources(&primaries.0[..1], &primaries, &peers), expected, "{states:?}");
            assert!(has_enough_sources(&primaries.0[..2], &primaries, &peers));
        }
    }
}
