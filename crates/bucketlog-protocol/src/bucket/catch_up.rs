//! Copies missed rounds from peers, verifying each range against a checkpoint.

use bucketlog_proof::{Entry, HashedRange, MigrationStep, ProviderId, RoundValue, SignedCheckpoint};

use super::Bucket;
use crate::api::{FetchRequest, FetchResponse};
use crate::attempts::{AttemptClass, AttemptCounts};
use crate::context::{Context, HandlerError};
use crate::fetch_window::{Fetch, FetchWindow, MissingRange};
use crate::message::Report;
use crate::storage::{NewEntries, Role};
use crate::timing::{FETCH_INTERVAL_COUNT, FETCH_PENALTY_US, SIZE_PROOF_INTERVAL_US, SYNC_WAIT_US};
use crate::{Message, Output, Storage, StorageError};

/// With this many attempts, the provider has been away, and its peers have checkpoints for what it lacks.
const MIN_BULK_ATTEMPT_COUNT: usize = 16;
/// The most ranges that a shard reads ahead, for all of its buckets.
const MAX_READ_AHEAD_COUNT: usize = 24;

/// One attempt to catch up and, if necessary, to recover or to confirm custody.
pub(super) struct CatchUp {
    class: AttemptClass,
    /// The attempt ends at this time unless it makes progress.
    deadline_us: u64,
    /// The end of a pause for the disk.
    resume_us: Option<u64>,
    next_size_proof_us: u64,
    /// When to ask both peers for the decided proposal, if that has not been done.
    request_us: Option<u64>,
    /// True if the attempt began after the seal was known.
    is_after_seal: bool,
    /// The peers' answers to `Recover`.
    pub reports: [Option<Report>; 3],
    /// A source that fails or brings nothing new is removed for the rest of the attempt.
    pub window: FetchWindow,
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

impl CatchUp {
    pub fn to_counts(&self) -> AttemptCounts {
        AttemptCounts::from_attempt(self.class, self.window.get_awaited_source().is_some())
    }

    pub fn get_deadline_us(&self) -> u64 {
        [self.resume_us, self.request_us].into_iter().flatten().fold(self.deadline_us, u64::min)
    }

    fn extend_deadline(&mut self, context: &Context<impl Storage>) {
        let interval_count = if self.window.get_awaited_source().is_some() { FETCH_INTERVAL_COUNT } else { 1 };
        self.deadline_us = context.now_us() + interval_count * context.get_retry_interval_us();
    }
}

impl Bucket {
    /// Starts an attempt, unless one is running.
    pub fn start_catch_up(
        &mut self,
        context: &mut Context<impl Storage>,
        class: AttemptClass,
    ) -> Result<(), StorageError> {
        if self.catch_up.is_some() {
            return Ok(());
        }
        let own_id = context.identity.key.public_key();
        let mut sources: Vec<ProviderId> =
            self.get_source().primaries.0.into_iter().filter(|peer| *peer != own_id).collect();
        // The order varies, which spreads the load and keeps a peer that stalls from always being first.
        let first_index = ((context.now_us() / 1000).count_ones() as usize + self.own_index) % sources.len();
        sources.rotate_left(first_index);
        sources.sort_by_key(|peer| {
            let peer = context.peers.get(peer);
            (peer.last_source_until_us.max(context.now_us()), !peer.is_responsive())
        });
        for &peer in &sources {
            if self.is_recovering(context) {
                let message = Message::Recover { bucket: self.id(), incarnation: context.identity.incarnation };
                context.send_message(peer, message, true);
            }
            // A peer may hold the data of this checkpoint and lack only its signatures.
            if let Some(target) = self.phase.target() {
                context.send_message(peer, Message::Checkpoint(target.clone()), true);
            }
        }
        // A report counts only during an attempt, and a background attempt that ends is not repeated soon.
        let are_reports_due = matches!(class, AttemptClass::Background)
            && self.is_recovering(context)
            && sources.iter().all(|peer| context.peers.get(peer).is_connected);
        let interval_count = if are_reports_due { FETCH_INTERVAL_COUNT } else { 1 };
        let is_bulk = context.usage.attempts.count_total() >= MIN_BULK_ATTEMPT_COUNT;
        self.catch_up = Some(Box::new(CatchUp {
            class,
            deadline_us: context.now_us() + interval_count * context.get_retry_interval_us(),
            reports: Default::default(),
            resume_us: None,
            request_us: Some(context.now_us() + if is_bulk { context.get_retry_interval_us() } else { 0 }),
            is_after_seal: self.is_seal_known(),
            next_size_proof_us: context.now_us() + SIZE_PROOF_INTERVAL_US / 2,
            window: FetchWindow::new(sources),
            reached_sources: Vec::new(),
            answered_sources: Vec::new(),
            previous_target: None,
        }));
        self.report_custody(context)
    }

    pub(super) fn handle_request(
        &self,
        context: &mut Context<impl Storage>,
        sender_index: usize,
        value: RoundValue,
    ) -> Result<(), StorageError> {
        if value.round < self.get_next_round() {
            return self.send_checkpoint(context, sender_index);
        }
        if let Some(index) = self.phase.round().and_then(|round| round.find_candidate(&value)) {
            self.send_offer(context, index, sender_index);
        }
        Ok(())
    }

    /// Asks for the decided proposal: if a peer withholds its co-signature, no checkpoint exists until this primary has it.
    /// A bulk catch-up asks only if a write or read waits, or if a fetch is late or has not brought the round.
    fn request_decided_proposal(&mut self, context: &mut Context<impl Storage>) {
        let is_awaited = !self.queue.is_empty() || !self.read_waiters.is_empty();
        let Some(catch_up) = &mut self.catch_up else { return };
        if catch_up.request_us.take_if(|time_us| is_awaited || *time_us <= context.now_us()).is_some()
            && let Some(value) = self.decision.filter(|_| self.can_join_round(context) && self.is_lagging(context))
        {
            for index in self.list_peer_indexes() {
                context.send_message(self.get_primary(index), Message::Request(value), true);
            }
        }
    }

    pub(super) fn advance_catch_up(&mut self, context: &mut Context<impl Storage>) -> Result<(), StorageError> {
        self.request_decided_proposal(context);
        if let Some(catch_up) = self.catch_up.as_mut().filter(|catch_up| catch_up.deadline_us <= context.now_us()) {
            if let Some(peer) = catch_up.window.get_awaited_source() {
                context.peers.get_mut(peer).last_source_until_us = context.now_us() + FETCH_PENALTY_US;
                catch_up.window.remove_source(&peer);
                catch_up.extend_deadline(context);
            } else {
                self.catch_up = None;
                self.early_offers.clear();
            }
        }
        // Writes wait for the tail, and the sources that an earlier attempt has given up on may have it now.
        let is_seal_known = self.is_seal_known();
        self.catch_up.take_if(|catch_up| is_seal_known && !catch_up.is_after_seal);
        let needs_entries = self.needs_entries();
        if !needs_entries && !self.is_recovering(context) && !self.needs_confirmation() && self.early_offers.is_empty()
        {
            self.catch_up = None;
            return Ok(());
        }
        // The shard starts the attempts of other buckets, a few at a time.
        if self.catch_up.is_none() && (self.has_waiting_work() || self.phase.round().is_some() || self.is_seal_known())
        {
            let is_limited = (needs_entries || self.is_recovering(context)) && !self.is_seal_known();
            if is_limited && !context.may_start_attempt(AttemptClass::Urgent) {
                // Their senders repeat them, and only the end of an attempt would free them.
                self.early_offers.clear();
            } else {
                self.start_catch_up(context, AttemptClass::Urgent)?;
                self.request_decided_proposal(context);
            }
        }
        let copy_target = self.phase.target().filter(|_| self.is_copying());
        if let Some(catch_up) = &mut self.catch_up {
            catch_up.resume_us = None;
            if let Some(target) = copy_target.filter(|_| catch_up.next_size_proof_us <= context.now_us()) {
                catch_up.next_size_proof_us = context.now_us() + SIZE_PROOF_INTERVAL_US;
                context.outputs.push(Output::Migrate(MigrationStep::ProveSize(Box::new(target.clone()))));
            }
        }
        if needs_entries {
            self.fetch_entries(context);
        }
        Ok(())
    }

    pub fn handle_fetched(
        &mut self,
        context: &mut Context<impl Storage>,
        peer: &ProviderId,
        request: &FetchRequest,
        response: Option<Box<FetchResponse<HashedRange>>>,
    ) -> Result<(), StorageError> {
        let prompt_start_us = context.now_us().saturating_sub(context.get_retry_interval_us() / 2);
        let window = self.catch_up.as_mut().map(|catch_up| &mut catch_up.window);
        let Some((mut fetch, window)) =
            window.and_then(|window| Some((window.finish_fetch(peer, request, prompt_start_us)?, window)))
        else {
            // A response that came too late for its attempt may still extend the log.
            let response = response.filter(|_| self.info.role != Role::Retired);
            let result = response.map_or(Ok(()), |response| self.apply_fetched(context, *response));
            return context.discard_invalid(result);
        };
        fetch.response = response;
        window.record_response(&fetch);
        if fetch.count_entries() > 0 && request.first_sequence > self.end.frontier.size() {
            window.hold_fetch(fetch);
            return Ok(());
        }
        self.complete_fetch(context, fetch)?;
        while let Some(fetch) =
            self.catch_up.as_mut().and_then(|catch_up| catch_up.window.take_held_fetch(self.end.frontier.size()))
        {
            self.complete_fetch(context, fetch)?;
        }
        Ok(())
    }

    /// Stores the result of `fetch`, and judges its source by it.
    fn complete_fetch(&mut self, context: &mut Context<impl Storage>, fetch: Fetch) -> Result<(), StorageError> {
        let before = (self.end.frontier.size(), self.checkpoint.round);
        let is_outdated = fetch.request.first_sequence < before.0;
        let result = fetch.response.map(|response| self.apply_fetched(context, *response));
        let is_valid = matches!(result, Some(Ok(())));
        context.discard_invalid(result.unwrap_or(Ok(())))?;
        let is_progress = (self.end.frontier.size(), self.checkpoint.round) != before;
        let is_reached = is_valid && self.phase.target().is_none() && self.is_copying();
        let Some(catch_up) = &mut self.catch_up else { return Ok(()) };
        catch_up.request_us = catch_up.request_us.map(|_| context.now_us());
        if !is_valid || !(is_progress || is_outdated) {
            catch_up.window.remove_source(&fetch.peer);
        }
        catch_up.extend_deadline(context);
        if is_reached && !catch_up.reached_sources.contains(&fetch.peer) {
            catch_up.reached_sources.push(fetch.peer);
            // One source alone could pretend that the log is short.
            if catch_up.reached_sources.len() == 2 {
                self.catch_up = None;
                self.finish_copy(context);
            }
        }
        if is_valid {
            self.advance_previous_target(context, fetch.peer);
        }
        Ok(())
    }

    /// Replaces a previous target that the log has passed, after a valid response of `source`.
    fn advance_previous_target(&mut self, context: &mut Context<impl Storage>, source: ProviderId) {
        let Some(catch_up) = &mut self.catch_up else { return };
        if !catch_up.answered_sources.contains(&source) {
            catch_up.answered_sources.push(source);
        }
        let passed = catch_up
            .previous_target
            .take_if(|previous_target| previous_target.signed.checkpoint.size <= self.end.frontier.size());
        if catch_up.previous_target.is_none() {
            let current_us = (catch_up.answered_sources.len() >= 2).then_some(context.now_us());
            catch_up.previous_target = self.phase.target().cloned().map(|signed| PreviousTarget { signed, current_us });
        }
        // The rest of the log arrived within one interval, so it takes less than that to copy after a seal.
        let oldest_us = context.now_us().saturating_sub(context.get_retry_interval_us());
        if passed.is_some_and(|previous_target| previous_target.current_us >= Some(oldest_us)) && self.is_copying() {
            self.send_ready(context);
        }
    }

    /// Returns true if a peer probably has a later checkpoint. Offers and readers are unverified hints.
    fn needs_entries(&self) -> bool {
        let next_round = self.get_next_round();
        let round = self.phase.round();
        let is_finishing = round.is_some_and(|round| round.decided_index.is_some());
        let is_joined = round.is_some_and(|round| round.is_joined());
        // A primary that abstains after a recovery may get no message about the round's outcome.
        let is_excluded = round.is_some_and(|round| {
            round.retry_count > 0 && round.candidates.iter().all(|candidate| candidate.own_kind.is_none())
        });
        self.phase.target().is_some()
            || self.is_copying()
            || is_excluded
            || self.decision.is_some_and(|value| value.round > next_round || !is_finishing)
            || self.early_offers.iter().any(|(_, offer)| {
                offer.proposal.epoch == self.get_source().epoch
                    && offer.proposal.round > next_round + u64::from(is_finishing)
            })
            || self.read_waiters.iter().any(|waiter| waiter.min_round >= next_round + u64::from(is_joined))
    }

    fn fetch_entries(&mut self, context: &mut Context<impl Storage>) {
        let (bucket, first_sequence) = (self.id(), self.end.frontier.size());
        let Some(catch_up) = self.catch_up.as_mut().filter(|_| context.storage.has_free_space()) else { return };
        let target = self.phase.target().map_or(&self.checkpoint, |target| &target.checkpoint);
        let missing = MissingRange {
            bucket,
            first_sequence,
            entry_count: target.size.saturating_sub(first_sequence),
            byte_count: target.byte_count.saturating_sub(self.end.byte_count),
        };
        let is_sync_behind =
            missing.is_long() && context.unsynced_copies.is_full(context.storage.get_durable_sequence());
        if is_sync_behind || !context.storage.has_capacity() {
            // A short copy for which no write waits is left to its next attempt.
            catch_up.resume_us =
                (missing.is_long() || catch_up.is_after_seal).then_some(context.now_us() + SYNC_WAIT_US);
            return;
        }
        catch_up.window.retain_sources(|peer| context.peers.get(peer).is_connected);
        let may_read_ahead = context.usage.read_ahead_count < MAX_READ_AHEAD_COUNT;
        while let Some(&Fetch { peer, request, .. }) =
            catch_up.window.start_fetch(missing, may_read_ahead, context.now_us())
        {
            let expected_bytes = missing.count_response_bytes();
            context.outputs.push(Output::Fetch { peer, request, expected_bytes });
            if request.first_sequence == first_sequence {
                catch_up.extend_deadline(context);
            }
        }
    }

    fn apply_fetched(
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
            if range.starts_at(size) {
                range.verify(&verified, size)?;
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
            self.catch_up.as_ref().and_then(|catch_up| catch_up.previous_target.as_ref())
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
}
