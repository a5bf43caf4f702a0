//! Copies missed rounds from peers, verifying each range against a checkpoint.

mod fetching;
mod ranges;

use bucketlog_proof::{MigrationStep, ProviderId, RoundValue};

use super::Bucket;
use crate::attempts::AttemptClass;
use crate::catch_up::{CatchUp, CatchUpOptions};
use crate::context::Context;
use crate::{Message, Output, Storage, StorageError};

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
        sources.sort_by_key(|peer| !context.peers.get(peer).is_responsive());
        for &peer in &sources {
            if self.is_recovering(context) {
                let message = Message::Recover { bucket: self.id(), incarnation: context.identity.incarnation };
                context.send_message(peer, message);
            }
            // A peer may hold the data of this checkpoint and lack only its signatures.
            if let Some(target) = self.phase.target() {
                context.send_message(peer, Message::Checkpoint(target.clone()));
            }
        }
        // A report counts only during an attempt, and a background attempt that ends is not repeated soon.
        let are_reports_due = matches!(class, AttemptClass::Background)
            && self.is_recovering(context)
            && sources.iter().all(|peer| context.peers.get(peer).is_connected);
        let (is_bulk, is_after_seal) = (context.usage.attempts.is_bulk(), self.is_seal_known());
        let options = CatchUpOptions { class, sources, are_reports_due, is_bulk, is_after_seal };
        self.catch_up = Some(CatchUp::new(options, context.get_retry_time()));
        self.report_custody(context)
    }

    pub(super) fn end_catch_up(&mut self, context: &mut Context<impl Storage>) {
        if let Some(mut catch_up) = self.catch_up.take() {
            catch_up.cancel_fetches(&mut context.outputs);
        }
    }

    pub(super) fn handle_request(
        &mut self,
        context: &mut Context<impl Storage>,
        sender_index: usize,
        value: RoundValue,
    ) -> Result<(), StorageError> {
        if value.round < self.get_next_round() {
            return self.send_checkpoint(context, sender_index);
        }
        if let Some(index) = self.phase.round().and_then(|round| round.find_candidate(&value)) {
            self.send_proposal(context, index, sender_index);
        }
        Ok(())
    }

    /// Asks for the decided proposal: if a peer withholds its co-signature, no checkpoint exists until this primary has it.
    /// A bulk catch-up asks only if a write or read waits, or if a fetch is late or has not brought the round.
    fn request_decided_proposal(&mut self, context: &mut Context<impl Storage>) {
        let is_awaited = !self.queue.is_empty() || !self.read_waiters.is_empty();
        // A full disk may fetch nothing, but a fresh statement needs only the checkpoint with which a peer answers.
        let needs_checkpoint =
            !context.storage.has_free_space() && (!self.read_waiters.is_empty() || self.needs_target_for_copy(context));
        let Some(catch_up) = &mut self.catch_up else { return };
        let is_due = catch_up.take_proposal_request(is_awaited, context.now_us());
        if ((needs_checkpoint && catch_up.take_checkpoint_request()) || is_due)
            && let Some(value) =
                self.decision.filter(|_| (needs_checkpoint || self.can_join_round(context)) && self.is_lagging(context))
        {
            for index in self.list_peer_indexes() {
                context.send_message(self.get_primary(index), Message::Request(value));
            }
        }
    }

    pub(super) fn advance_catch_up(&mut self, context: &mut Context<impl Storage>) -> Result<(), StorageError> {
        self.request_decided_proposal(context);
        if self.catch_up.as_ref().is_some_and(|catch_up| catch_up.is_overdue(context.now_us()))
            && !self.check_awaited_source(context)
        {
            self.end_catch_up(context);
            self.early_proposals.clear();
        }
        // Writes wait for the tail, and the sources that an earlier attempt has given up on may have it now.
        if self.is_seal_known() && self.catch_up.as_ref().is_some_and(|catch_up| !catch_up.is_after_seal()) {
            self.end_catch_up(context);
        }
        let needs_entries = self.needs_entries();
        if !needs_entries
            && !self.is_recovering(context)
            && !self.needs_confirmation()
            && self.early_proposals.is_empty()
        {
            self.end_catch_up(context);
            return Ok(());
        }
        // The shard starts the attempts of other buckets, a few at a time.
        if self.catch_up.is_none() && (self.has_waiting_work() || self.phase.round().is_some() || self.is_seal_known())
        {
            let is_limited = (needs_entries || self.is_recovering(context)) && !self.is_seal_known();
            if is_limited && !context.may_start_attempt(AttemptClass::Urgent) {
                // Their senders repeat them, and only the end of an attempt would free them.
                self.early_proposals.clear();
            } else {
                self.start_catch_up(context, AttemptClass::Urgent)?;
                self.request_decided_proposal(context);
            }
        }
        let copy_target = self.phase.target().filter(|_| self.is_copying());
        if let Some(catch_up) = &mut self.catch_up {
            catch_up.end_pause();
            if let Some(target) = copy_target
                && catch_up.take_size_proof(context.now_us())
            {
                context.outputs.push(Output::Migrate(MigrationStep::ProveSize(Box::new(target.clone()))));
            }
        }
        if needs_entries {
            self.fetch_entries(context);
        }
        Ok(())
    }

    /// Returns true if a peer probably has a later checkpoint. Early proposals and readers are unverified hints.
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
            || self.early_proposals.iter().any(|(_, message, _)| {
                message.proposal.epoch == self.get_source().epoch
                    && message.proposal.round > next_round + u64::from(is_finishing)
            })
            || self.read_waiters.iter().any(|waiter| waiter.min_round >= next_round + u64::from(is_joined))
    }
}
