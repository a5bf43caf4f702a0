//! Copies missed rounds from peers, verifying each range against a checkpoint.

use std::collections::VecDeque;

use bucketlog_proof::{ProviderId, RoundValue};

use super::Bucket;
use crate::api::{FetchRequest, FetchResponse};
use crate::context::{Context, HandlerError};
use crate::message::Report;
use crate::storage::{NewEntries, Role};
use crate::{Message, Output, Storage, StorageError};

/// A fetch is given up for the next source after this many retry intervals.
const FETCH_INTERVAL_COUNT: u64 = 4;

/// One attempt to catch up and, if necessary, to recover or to confirm custody.
pub(super) struct CatchUp {
    /// The attempt ends at this time unless it makes progress.
    pub deadline_us: u64,
    /// The peers' answers to `Recover`.
    pub reports: [Option<Report>; 3],
    /// The peers to ask, next one first. One that brings nothing new is removed for the rest of the attempt.
    sources: VecDeque<ProviderId>,
    /// The source of the fetch in flight.
    active_source: Option<ProviderId>,
    /// The sources whose checkpoint the log has reached.
    reached_sources: Vec<ProviderId>,
}

impl Bucket {
    /// Starts an attempt, unless one is running.
    pub fn start_catch_up(&mut self, context: &mut Context<impl Storage>) -> Result<(), StorageError> {
        if self.catch_up.is_some() {
            return Ok(());
        }
        let own_id = context.identity.key.public_key();
        let mut sources: Vec<ProviderId> =
            self.get_source().primaries.0.into_iter().filter(|peer| *peer != own_id).collect();
        // The order varies, which spreads the load and keeps a peer that stalls from always being first.
        let first_index = ((context.now_us() / 1000).count_ones() as usize + self.own_index) % sources.len();
        sources.rotate_left(first_index);
        sources.sort_by_key(|peer| !context.peers.get(peer).is_responsive());
        for &peer in &sources {
            if self.is_recovering(context) {
                let message = Message::Recover { bucket: self.id(), incarnation: context.identity.incarnation };
                context.send_message(peer, message, true);
            }
            // A peer may hold the data of this checkpoint and lack only its signatures.
            if let Some(target) = &self.target {
                context.send_message(peer, Message::Checkpoint((**target).clone()), true);
            }
            // If a cheat withholds its co-signature, no checkpoint exists until this primary has the entries.
            if let Some(value) = self.decision.filter(|_| self.can_join_round(context) && self.is_lagging(context)) {
                context.send_message(peer, Message::Request(value), true);
            }
        }
        self.catch_up = Some(Box::new(CatchUp {
            deadline_us: context.now_us() + context.get_retry_interval_us(),
            reports: Default::default(),
            sources: sources.into(),
            active_source: None,
            reached_sources: Vec::new(),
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
        if let Some(index) = self.round.as_ref().and_then(|round| round.find_candidate(&value)) {
            self.send_offer(context, index, sender_index);
        }
        Ok(())
    }

    pub(super) fn advance_catch_up(&mut self, context: &mut Context<impl Storage>) -> Result<(), StorageError> {
        if let Some(catch_up) = self.catch_up.as_mut().filter(|catch_up| catch_up.deadline_us <= context.now_us()) {
            if catch_up.active_source.take().is_some() {
                catch_up.deadline_us = context.now_us() + context.get_retry_interval_us();
            } else {
                self.catch_up = None;
                self.early_offers.clear();
            }
        }
        let needs_entries = self.needs_entries();
        if !needs_entries && !self.is_recovering(context) && !self.needs_confirmation() && self.early_offers.is_empty()
        {
            self.catch_up = None;
            return Ok(());
        }
        // The shard starts the attempts of other buckets, a few at a time.
        if self.has_waiting_work() || self.round.is_some() || self.is_seal_known() {
            self.start_catch_up(context)?;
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
        response: Option<Box<FetchResponse>>,
    ) -> Result<(), HandlerError> {
        let before = (self.end.frontier.size(), self.checkpoint.round);
        let response = response.filter(|_| self.info.role != Role::Retired);
        let is_answered = response.is_some();
        let result = response.map_or(Ok(()), |response| self.apply_fetched(context, *response));
        let is_progress = (self.end.frontier.size(), self.checkpoint.round) != before;
        let is_reached = is_answered && result.is_ok() && self.target.is_none();
        let is_copying = self.is_copying();
        let Some(catch_up) = self.catch_up.as_mut().filter(|catch_up| catch_up.active_source == Some(*peer)) else {
            return result;
        };
        catch_up.active_source = None;
        catch_up.deadline_us = context.now_us() + context.get_retry_interval_us();
        if is_progress {
            catch_up.sources.push_back(*peer);
        }
        if is_copying && is_reached && !catch_up.reached_sources.contains(peer) {
            catch_up.reached_sources.push(*peer);
            // One source alone could pretend that the log is short.
            if catch_up.reached_sources.len() == 2 {
                self.catch_up = None;
                self.send_ready(context);
            }
        }
        result
    }

    /// Returns true if a peer probably has a later checkpoint. Offers and readers are unverified hints.
    fn needs_entries(&self) -> bool {
        let next_round = self.get_next_round();
        let round = self.round.as_ref();
        let is_finishing = round.is_some_and(|round| round.decided_index.is_some());
        let is_joined = round.is_some_and(|round| round.is_joined());
        // A primary that abstains after a recovery may get no message about the round's outcome.
        let is_excluded = round.is_some_and(|round| {
            round.retry_count > 0 && round.candidates.iter().all(|candidate| candidate.own_kind.is_none())
        });
        self.target.is_some()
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
        let request = FetchRequest { bucket: self.id(), first_sequence: self.end.frontier.size() };
        let Some(catch_up) = &mut self.catch_up else { return };
        while catch_up.active_source.is_none()
            && context.storage.has_capacity()
            && let Some(peer) = catch_up.sources.pop_front()
        {
            if context.peers.get(&peer).is_connected {
                catch_up.active_source = Some(peer);
                catch_up.deadline_us = context.now_us() + FETCH_INTERVAL_COUNT * context.get_retry_interval_us();
                context.outputs.push(Output::Fetch { peer, request });
            }
        }
    }

    fn apply_fetched(
        &mut self,
        context: &mut Context<impl Storage>,
        response: FetchResponse,
    ) -> Result<(), HandlerError> {
        let Some(signed) = response.checkpoint.filter(|signed| self.is_later_checkpoint(signed)) else {
            return Ok(());
        };
        let verified = self.verify_checkpoint(context, signed)?;
        self.apply_checkpoint(context, verified.signed().clone())?;
        // The log may have grown since the request.
        let size = self.end.frontier.size();
        if let Some(range) =
            response.range.filter(|range| range.start.frontier.size() == size && !range.entries.is_empty())
        {
            let end = range.verify(&verified, size)?;
            bucketlog_proof::error::check_field("start of range", &self.end, &range.start)?;
            let is_complete = end.frontier.size() == verified.checkpoint().size;
            let entries = NewEntries::Copied { entries: &range.entries, deleted_by: &range.list_deleting_sequences() };
            self.commit_copied_entries(context, entries, end, is_complete.then(|| verified.signed()))?;
        }
        Ok(())
    }
}
