//! Decides a round: handles offers, votes, the proposer's commit, ledger decisions and co-signatures.

use bucketlog_proof::error::{check_field, check_limit};
use bucketlog_proof::{Checkpoint, RoundValue, Statement, StatementSignature, Support, SupportKind};

use super::Bucket;
use super::persistence::Change;
use crate::api::AppendReply;
use crate::ballot::{Ballot, get_third_index};
use crate::candidate::{Candidate, EntryList, Supports};
use crate::context::{Context, HandlerError};
use crate::leader::has_precedence;
use crate::message::{Commit, Offer};
use crate::round::Round;
use crate::{Message, Storage, StorageError};

/// Bounds what a cheating peer can make a primary store in one round. An honest peer offers at most three values.
const MAX_CANDIDATES_PER_SENDER: usize = 4;
/// A shard holds this many times its own queue limit in candidates from peers.
const CANDIDATE_BYTES_FACTOR: usize = 3;
/// A primary insists on its own proposal for this many retries, which outlasts a peer's fetch from a silent cheat.
const PRECEDENCE_RETRY_COUNT: u32 = 4;

impl Bucket {
    pub(super) fn handle_offer(
        &mut self,
        context: &mut Context<impl Storage>,
        sender_index: usize,
        offer: Offer,
    ) -> Result<(), HandlerError> {
        let value = offer.proposal.to_value();
        if value.round < self.get_next_round() {
            return Ok(self.send_checkpoint(context, sender_index)?);
        }
        if value.round > self.get_next_round() || !self.can_join_round(context) {
            self.hold_early_offer(context, sender_index, offer);
            return Ok(());
        }
        let known_index = self.round.as_ref().and_then(|round| round.find_candidate(&value));
        let known = known_index.zip(self.round.as_ref()).map(|(index, round)| &round.candidates[index]);
        let mut supports = known.map_or_else(Supports::default, |candidate| candidate.supports.clone());
        let is_supported = known.is_some_and(|candidate| candidate.own_kind.is_some());
        let third_vote = offer.third_vote.map(|signature| Support { kind: SupportKind::Vote, signature });
        let third_index = get_third_index(self.own_index, sender_index);
        for (index, support) in [(sender_index, Some(offer.support)), (third_index, third_vote)] {
            if let Some(support) = support {
                self.verify_peer_statement(context, index, &support.kind.to_statement(value), &support.signature)?;
                supports.insert(index, support);
            }
        }
        if let Some((index, round)) = known_index.zip(self.round.as_mut()).filter(|_| is_supported) {
            round.candidates[index].supports = supports;
            self.send_support(context, index, sender_index);
            return Ok(());
        }

        let has_both_votes = supports.votes[sender_index].is_some() && supports.votes[third_index].is_some();
        let is_decided = self.decision == Some(value);
        if !is_decided && (self.decision.is_some() || !self.should_consider(context, sender_index, has_both_votes)?) {
            return Ok(());
        }
        let proposer_index = self.info.record.primaries.get_index(&offer.proposal.proposer)?;
        let tally = supports.to_tally(value.proposal, self.own_index, proposer_index, self.get_incarnations(context));
        let mut ballot = self.round.as_ref().map_or(Ballot::Open, |round| round.ballot.clone());
        let is_contested = ballot != Ballot::Open;
        let own_kind = ballot.support(&tally);
        if let Some(round) = &mut self.round {
            round.needs_ledger |= is_contested;
        }
        if own_kind.is_none() && !is_decided {
            return Ok(());
        }

        let list = EntryList::new(offer.entries);
        self.verify_proposal(context, &offer.proposal, &list)?;
        let round = self.round.get_or_insert_with(|| Round::new(context.now_us()));
        let index = round.find_candidate(&value).unwrap_or(round.candidates.len());
        if index == round.candidates.len() {
            let staged = context.storage.stage_entries(&value.bucket, &list.entries)?;
            round.candidates.push(Candidate::new(
                offer.proposal,
                proposer_index,
                sender_index,
                list,
                staged,
                &self.end,
            ));
        }
        round.ballot = ballot;
        round.needs_ledger |= own_kind == Some(SupportKind::Yield) || sender_index != proposer_index;
        round.candidates[index].supports = supports;
        round.candidates[index].own_kind = own_kind;
        self.write_ballot(context)?;
        if let Some(kind) = own_kind {
            self.sign_when_durable(context, kind.to_statement(value));
        }
        self.send_receipts(context, index);
        Ok(())
    }

    /// Applies the limits on a new candidate that affect progress only.
    fn should_consider(
        &mut self,
        context: &mut Context<impl Storage>,
        sender_index: usize,
        has_both_votes: bool,
    ) -> Result<bool, HandlerError> {
        if self.has_overdue_entry(context) {
            if self.can_propose(context) {
                self.propose_entries(context)?;
            }
            // Two honest primaries may each have an overdue entry. Only one of them insists on its own proposal.
            let is_insisting = self
                .round
                .as_ref()
                .is_some_and(|round| round.get_own_proposal().is_some() && round.retry_count < PRECEDENCE_RETRY_COUNT);
            if is_insisting && !has_both_votes && has_precedence(self.get_next_round(), self.own_index, sender_index) {
                return Ok(false);
            }
        }
        let Some(round) = self.round.as_ref().filter(|round| round.is_joined()) else {
            let byte_limit = CANDIDATE_BYTES_FACTOR * context.config.max_queued_bytes;
            return Ok(context.storage.has_capacity() && context.usage.candidate_bytes < byte_limit);
        };
        let held_count = round.candidates.iter().filter(|candidate| candidate.sender_index == sender_index).count();
        check_limit("candidates from one peer", held_count + 1, MAX_CANDIDATES_PER_SENDER)?;
        Ok(true)
    }

    /// Keeps `offer` until this primary can join its round, unless too many bytes wait so. Its sender repeats it.
    fn hold_early_offer(&mut self, context: &Context<impl Storage>, sender_index: usize, offer: Offer) {
        // A busy bucket's next offer often precedes this primary's co-signature. A cheat must not crowd that one out.
        let is_expected = offer.proposal.round == self.get_next_round() + 1
            && self.round.as_ref().is_some_and(|round| round.decided_index.is_some());
        self.early_offers.retain(|(index, _)| *index != sender_index);
        if is_expected || context.usage.early_offer_bytes + offer.count_bytes() <= context.config.max_queued_bytes {
            self.early_offers.push((sender_index, offer));
        }
    }

    /// Handles the offers that were held back, once their round is this primary's next.
    pub(super) fn handle_early_offers(&mut self, context: &mut Context<impl Storage>) -> Result<(), StorageError> {
        while let Some(position) = self.early_offers.iter().position(|(_, offer)| {
            offer.proposal.round < self.get_next_round()
                || (offer.proposal.round == self.get_next_round() && self.can_join_round(context))
        }) {
            let (sender_index, offer) = self.early_offers.remove(position);
            let result = self.handle_offer(context, sender_index, offer);
            context.discard_invalid(result)?;
            self.advance_round(context)?;
        }
        Ok(())
    }

    pub(super) fn handle_support(
        &mut self,
        context: &mut Context<impl Storage>,
        sender_index: usize,
        value: RoundValue,
        support: Support,
    ) -> Result<(), HandlerError> {
        if value.round < self.get_next_round() {
            return Ok(self.send_checkpoint(context, sender_index)?);
        }
        let Some(index) = self.round.as_ref().and_then(|round| round.find_candidate(&value)) else { return Ok(()) };
        self.verify_peer_statement(context, sender_index, &support.kind.to_statement(value), &support.signature)?;
        context.peers.get_mut(self.get_primary(sender_index)).is_slow = false;
        let Some(round) = &mut self.round else { return Ok(()) };
        let is_yield = support.kind == SupportKind::Yield;
        round.needs_ledger |= is_yield;
        round.candidates[index].supports.insert(sender_index, support);
        if round.first_vote.is_none() && round.get_own_proposal().is_some() {
            round.first_vote = Some((sender_index, context.now_us()));
            // Support in a contested round, or after the decision, is late for other reasons than load.
            if !is_yield && round.candidates.len() == 1 && round.decided_index.is_none() {
                context.record_vote_latency(context.now_us() - round.attempt_us);
            }
        }
        Ok(())
    }

    pub(super) fn handle_commit(
        &mut self,
        context: &mut Context<impl Storage>,
        sender_index: usize,
        commit: Commit,
    ) -> Result<(), HandlerError> {
        let index = self.round.as_ref().and_then(|round| round.find_candidate(&commit.value));
        let Some(index) = index.filter(|_| self.can_join_round(context)) else { return Ok(()) };
        let voter_index = get_third_index(self.own_index, sender_index);
        self.verify_peer_statement(
            context,
            sender_index,
            &Statement::Checkpoint(commit.checkpoint),
            &commit.cosignature,
        )?;
        self.verify_peer_statement(context, voter_index, &Statement::Vote(commit.value), &commit.vote)?;
        let incarnations = self.get_incarnations(context);
        let Some(round) = &mut self.round else { return Ok(()) };
        let candidate = &mut round.candidates[index];
        check_field("proposer index", candidate.proposer_index, sender_index)?;
        check_field("checkpoint", &candidate.checkpoint, &commit.checkpoint)?;
        candidate.supports.insert(voter_index, Support { kind: SupportKind::Vote, signature: commit.vote });
        let tally = candidate.to_tally(self.own_index, incarnations);
        let may_cosign = round.ballot.may_cosign_as_follower(&tally, Some(commit.cosignature.position.incarnation));
        round.cosignatures[sender_index] = Some((commit.checkpoint, commit.cosignature));
        if may_cosign && round.decided_index.is_none() {
            round.is_commit_urgent = Some(commit.is_urgent);
            self.cosign_candidate(context, index);
        }
        Ok(())
    }

    pub(super) fn handle_cosignature(
        &mut self,
        context: &mut Context<impl Storage>,
        sender_index: usize,
        checkpoint: Checkpoint,
        cosignature: StatementSignature,
        is_retry: bool,
    ) -> Result<(), HandlerError> {
        if checkpoint.round < self.get_next_round() && is_retry {
            self.send_checkpoint(context, sender_index)?;
        }
        if checkpoint.round == self.get_next_round() && self.round.is_some() {
            check_field("epoch", self.info.record.epoch, checkpoint.epoch)?;
            self.verify_peer_statement(context, sender_index, &Statement::Checkpoint(checkpoint), &cosignature)?;
            if let Some(round) = &mut self.round {
                round.cosignatures[sender_index] = Some((checkpoint, cosignature));
            }
        }
        Ok(())
    }

    pub fn handle_decision(
        &mut self,
        context: &mut Context<impl Storage>,
        value: RoundValue,
    ) -> Result<(), StorageError> {
        if value.round > self.decision.map_or(self.checkpoint.round, |known| known.round) {
            self.decision = Some(value);
            self.write_change(context, Change::PENDING_ONLY)?;
        }
        Ok(())
    }

    /// Co-signs once the round is decided, and commits once two primaries have co-signed.
    pub(super) fn advance_round(&mut self, context: &mut Context<impl Storage>) -> Result<(), StorageError> {
        let Some(round) = &self.round else { return Ok(()) };
        if let Some(signed) = round.find_checkpoint() {
            return self.apply_checkpoint(context, signed);
        }
        if !self.can_join_round(context) {
            return Ok(());
        }
        if round.decided_index.is_none() {
            match self.decision.and_then(|value| round.find_candidate(&value)) {
                Some(index) => self.cosign_candidate(context, index),
                None => self.try_decide_directly(context)?,
            }
        }
        self.advance_completion(context);
        Ok(())
    }

    fn try_decide_directly(&mut self, context: &mut Context<impl Storage>) -> Result<(), StorageError> {
        let excluded_index = self.find_excluded_index(context);
        let Some(candidate) = self.round.as_ref().and_then(|round| round.get_own_proposal()) else {
            if let Some(index) = excluded_index.and_then(|index| self.find_pair_decision(context, index)) {
                self.cosign_candidate(context, index);
            }
            return Ok(());
        };
        let (value, tally) = (candidate.value, candidate.to_tally(self.own_index, self.get_incarnations(context)));
        let Some(round) = &mut self.round else { return Ok(()) };
        if let Some(index) = round.find_candidate(&value)
            && (round.ballot.cosign_as_proposer(&tally)
                || self.decision.is_none()
                    && excluded_index.is_some_and(|index| round.ballot.cosign_without_excluded(&tally, index)))
        {
            self.write_ballot(context)?;
            self.cosign_candidate(context, index);
        }
        Ok(())
    }

    /// Returns the candidate that this follower and its proposer have decided without the excluded primary.
    fn find_pair_decision(&self, context: &Context<impl Storage>, excluded_index: usize) -> Option<usize> {
        let round = self.round.as_ref().filter(|_| self.decision.is_none())?;
        round.candidates.iter().position(|candidate| {
            let tally = candidate.to_tally(self.own_index, self.get_incarnations(context));
            round.cosignatures[candidate.proposer_index].as_ref().is_some_and(|(checkpoint, signature)| {
                *checkpoint == candidate.checkpoint
                    && round.ballot.may_follow_without_excluded(&tally, excluded_index, signature.position.incarnation)
            })
        })
    }

    /// The only path to a co-signature. Candidate `index` is decided.
    fn cosign_candidate(&mut self, context: &mut Context<impl Storage>, index: usize) {
        let Some(round) = &mut self.round else { return };
        round.decided_index = Some(index);
        (round.attempt_us, round.retry_count) = (context.now_us(), 0);
        let statement = Statement::Checkpoint(round.candidates[index].checkpoint);
        self.sign_when_durable(context, statement);
    }

    /// Sends a statement that the shard has signed. The round may have finished meanwhile.
    pub fn handle_signed(
        &mut self,
        context: &mut Context<impl Storage>,
        statement: Statement,
        signature: StatementSignature,
    ) {
        let next_round = self.get_next_round();
        let Some(round) = &mut self.round else { return };
        let (kind, value) = match statement {
            Statement::Vote(value) => (SupportKind::Vote, value),
            Statement::Yield(value) => (SupportKind::Yield, value),
            Statement::Checkpoint(checkpoint) => {
                if checkpoint.round == next_round {
                    round.cosignatures[self.own_index] = Some((checkpoint, signature));
                    self.send_cosignature(context, false);
                }
                return;
            }
        };
        let Some(index) = round.find_candidate(&value) else { return };
        let candidate = &mut round.candidates[index];
        candidate.supports.insert(self.own_index, Support { kind, signature });
        let sender_index = candidate.sender_index;
        if sender_index != self.own_index {
            return self.send_support(context, index, sender_index);
        }
        round.attempt_us = context.now_us();
        self.list_peer_indexes().into_iter().for_each(|peer_index| self.send_offer(context, index, peer_index));
        self.send_receipts(context, index);
    }

    pub(super) fn send_offer(&self, context: &mut Context<impl Storage>, index: usize, peer_index: usize) {
        let Some(candidate) = self.round.as_ref().map(|round| &round.candidates[index]) else { return };
        let Some(support) = candidate.supports.get_support(self.own_index) else { return };
        let third_vote = candidate.supports.votes[get_third_index(self.own_index, peer_index)].clone();
        let offer =
            Offer { proposal: candidate.proposal, entries: candidate.list.entries.clone(), support, third_vote };
        context.send_message(self.get_primary(peer_index), Message::Propose(offer), true);
    }

    pub(super) fn send_support(&self, context: &mut Context<impl Storage>, index: usize, peer_index: usize) {
        let Some(candidate) = self.round.as_ref().map(|round| &round.candidates[index]) else { return };
        let Some(support) = candidate.supports.get_support(self.own_index) else { return };
        context.send_message(self.get_primary(peer_index), Message::Support { value: candidate.value, support }, true);
    }

    /// Sends this primary's co-signature. A proposer that decided directly adds the votes that followers need.
    pub(super) fn send_cosignature(&self, context: &mut Context<impl Storage>, is_retry: bool) {
        let Some(round) = &self.round else { return };
        let Some((index, (checkpoint, cosignature))) =
            round.decided_index.zip(round.cosignatures[self.own_index].as_ref())
        else {
            return;
        };
        let candidate = &round.candidates[index];
        let is_direct_proposer = matches!(round.ballot, Ballot::Proposed { has_cosigned: true, .. });
        let (checkpoint, value) = (*checkpoint, candidate.value);
        for peer_index in self.list_peer_indexes() {
            let peer = self.get_primary(peer_index);
            let vote = &candidate.supports.votes[get_third_index(self.own_index, peer_index)];
            if let Some(vote) = vote.clone().filter(|_| is_direct_proposer) {
                // One reply completes the checkpoint, so the slower follower's copy shares a later packet.
                let is_urgent = is_retry || round.first_vote.is_none_or(|(index, _)| index == peer_index);
                let commit = Commit { value, checkpoint, cosignature: cosignature.clone(), vote, is_urgent };
                context.send_message(peer, Message::Commit(commit), is_urgent);
                if !is_retry {
                    continue;
                }
            }
            if round.is_commit_urgent.is_none() || peer_index == candidate.proposer_index {
                let message = Message::Cosign { checkpoint, cosignature: cosignature.clone(), is_retry };
                context.send_message(peer, message, round.is_commit_urgent.unwrap_or(true));
            }
        }
    }

    /// Sends candidate `index`'s receipts to the clients that wait here for its entries.
    fn send_receipts(&self, context: &mut Context<impl Storage>, index: usize) {
        let Some(round) = self.round.as_ref().filter(|_| !self.queue.is_empty()) else { return };
        let candidate = &round.candidates[index];
        for (entry_index, id) in candidate.list.ids.iter().enumerate() {
            for token in self.queue.get(id).iter().flat_map(|queued| &queued.tokens) {
                if let Some(receipt) = candidate.create_receipt(entry_index) {
                    context.send_reply(*token, AppendReply::Acknowledged(receipt));
                }
            }
        }
    }
}
