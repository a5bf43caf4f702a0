//! Copies missed rounds from peers, verifying each range against a checkpoint.

use bucketlog_proof::{ProviderId, RoundValue};

use super::Bucket;
use crate::api::{FetchRequest, FetchResponse};
use crate::ballot::get_third_index;
use crate::context::{Context, HandlerError};
use crate::message::Report;
use crate::{Message, Output, Storage, StorageError};

/// A fetch is given up for the other peer after this many retry intervals.
const FETCH_INTERVAL_COUNT: u64 = 4;

/// One attempt to catch up and, if necessary, to recover.
pub(super) struct CatchUp {
    /// The attempt ends at this time unless it makes progress.
    pub deadline_us: u64,
    /// The peers' answers to `Recover`.
    pub reports: [Option<Report>; 3],
    next_peer_index: usize,
    is_fetching: bool,
    /// Consecutive fetches that brought nothing. After one from each peer, the attempt waits for its deadline.
    failure_count: u32,
}

impl Bucket {
    /// Starts an attempt, unless one is running.
    pub fn start_catch_up(&mut self, context: &mut Context<impl Storage>) {
        if self.catch_up.is_some() {
            return;
        }
        // The choice varies with time, so that a peer that stalls is not asked first in every attempt.
        let mut peer_indexes = self.list_peer_indexes();
        peer_indexes.rotate_left((context.now_us() / 1000).count_ones() as usize % 2);
        peer_indexes.sort_by_key(|index| !self.get_peer(context, *index).is_responsive());
        self.catch_up = Some(Box::new(CatchUp {
            deadline_us: context.now_us() + context.get_retry_interval_us(),
            reports: Default::default(),
            next_peer_index: peer_indexes[0],
            is_fetching: false,
            failure_count: 0,
        }));
        for peer in peer_indexes.map(|index| self.get_primary(index)) {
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

    pub(super) fn advance_catch_up(&mut self, context: &mut Context<impl Storage>) {
        if let Some(catch_up) = self.catch_up.as_mut().filter(|catch_up| catch_up.deadline_us <= context.now_us()) {
            if catch_up.is_fetching && catch_up.failure_count == 0 {
                catch_up.is_fetching = false;
                catch_up.failure_count = 1;
                catch_up.deadline_us = context.now_us() + context.get_retry_interval_us();
            } else {
                self.catch_up = None;
                self.early_offers.clear();
            }
        }
        let needs_entries = self.needs_entries();
        if !needs_entries && !self.is_recovering(context) {
            self.catch_up = None;
            return;
        }
        // The shard starts the attempts of other buckets, a few at a time.
        if self.has_waiting_work() || self.round.is_some() {
            self.start_catch_up(context);
        }
        if needs_entries {
            self.fetch_entries(context);
        }
    }

    pub fn handle_fetched(
        &mut self,
        context: &mut Context<impl Storage>,
        peer: &ProviderId,
        response: Option<Box<FetchResponse>>,
    ) -> Result<(), HandlerError> {
        let peer_index = self.get_peer_index(peer)?;
        let before = (self.end.frontier.size(), self.checkpoint.round);
        let result = response.map_or(Ok(()), |response| self.apply_fetched(context, *response));
        let is_progress = (self.end.frontier.size(), self.checkpoint.round) != before;
        if let Some(catch_up) = self.catch_up.as_mut().filter(|catch_up| catch_up.is_fetching) {
            catch_up.is_fetching = false;
            catch_up.next_peer_index = get_third_index(self.own_index, peer_index);
            catch_up.failure_count = if is_progress { 0 } else { catch_up.failure_count + 1 };
            catch_up.deadline_us = context.now_us() + context.get_retry_interval_us();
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
            || is_excluded
            || self.decision.is_some_and(|value| value.round > next_round || !is_finishing)
            || self.early_offers.iter().any(|(_, offer)| offer.proposal.round > next_round + u64::from(is_finishing))
            || self.read_waiters.iter().any(|waiter| waiter.min_round >= next_round + u64::from(is_joined))
    }

    fn fetch_entries(&mut self, context: &mut Context<impl Storage>) {
        let request = FetchRequest { bucket: self.id(), first_sequence: self.end.frontier.size() };
        let primaries = self.info.record.primaries.0;
        let Some(catch_up) = &mut self.catch_up else { return };
        while !catch_up.is_fetching && catch_up.failure_count < 2 && context.storage.has_capacity() {
            let peer = primaries[catch_up.next_peer_index];
            catch_up.next_peer_index = get_third_index(self.own_index, catch_up.next_peer_index);
            if context.peers.get(&peer).is_connected {
                catch_up.is_fetching = true;
                catch_up.deadline_us = context.now_us() + FETCH_INTERVAL_COUNT * context.get_retry_interval_us();
                context.outputs.push(Output::Fetch { peer, request });
            } else {
                catch_up.failure_count += 1;
            }
        }
    }

    fn apply_fetched(
        &mut self,
        context: &mut Context<impl Storage>,
        response: FetchResponse,
    ) -> Result<(), HandlerError> {
        let Some(signed) = response.checkpoint.filter(|signed| signed.checkpoint.round >= self.get_next_round()) else {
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
            self.commit_copied_entries(context, &range.entries, end, is_complete.then(|| verified.signed()))?;
        }
        Ok(())
    }
}
