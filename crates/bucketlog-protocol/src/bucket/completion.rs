//! Finishes a round that is not decided directly: submits it to the ledger, and repeats lost messages.

use bucketlog_proof::{Submission, Support};

use super::Bucket;
use crate::context::Context;
use crate::round::Round;
use crate::timing::MAX_BACKOFF_FACTOR;
use crate::{Output, Storage};

impl Bucket {
    pub(super) fn advance_completion(&mut self, context: &mut Context<impl Storage>) {
        let Some(round) = self.phase.round() else { return };
        let late_peer = self.get_vote_deadline(context, round).filter(|(_, time_us)| *time_us <= context.now_us());
        let is_retry_due = self.get_retry_deadline_us(context, round) <= context.now_us();
        if let Some(((peer_index, _), sent_us)) = late_peer.zip(round.proposal_sent_us)
            && let Some(own) = round.get_own_proposal()
        {
            let peer = context.peers.get_mut(self.get_primary(peer_index));
            peer.record_timeout(sent_us);
            peer.set_probe(own.value.proposal, sent_us, &context.timeouts);
        }
        if is_retry_due {
            self.mark_silent_peers(context, round);
        }
        let Some(round) = self.phase.round_mut() else { return };
        round.needs_ledger |= late_peer.is_some() || is_retry_due;
        if is_retry_due {
            round.is_submitted = false;
            round.attempt_us = context.now_us();
            round.retry_count = round.retry_count.saturating_add(1);
            self.repeat_messages(context);
        }
        self.advance_hedge(context);
        self.submit_round(context);
    }

    /// Marks the peers that have supported nothing in any bucket since this primary repeated its unanswered proposal.
    /// The mark outlasts the next retry, which renews it. A proposal without receipts first gets the time for its transfer.
    fn mark_silent_peers(&self, context: &mut Context<impl Storage>, round: &Round) {
        let is_unanswered = round.get_own_proposal().is_some() && round.first_vote.is_none() && self.decision.is_none();
        if !is_unanswered || round.retry_count == 0 {
            return;
        }
        let now_us = context.now_us();
        let silent_until_us = now_us + (MAX_BACKOFF_FACTOR + 1) * context.get_retry_interval_us();
        for index in self.list_peer_indexes() {
            let peer = context.peers.get_mut(self.get_primary(index));
            let is_in_transit = round.get_own_proposal().is_some_and(|own| {
                !own.has_early_receipts && !own.transmissions[index].may_repeat(peer.connected_us, now_us)
            });
            if peer.last_support_us < round.attempt_us && !is_in_transit {
                peer.silent_until_us = silent_until_us;
            }
        }
    }

    pub(super) fn get_round_deadline_us(&self, context: &Context<impl Storage>) -> Option<u64> {
        let round = self.phase.round().filter(|_| self.can_join_round(context))?;
        let vote_deadline_us = self.get_vote_deadline(context, round).map_or(u64::MAX, |(_, time_us)| time_us);
        let hedge_time_us = self.get_hedge_time_us(context, round).unwrap_or(u64::MAX);
        Some(vote_deadline_us.min(hedge_time_us).min(self.get_retry_deadline_us(context, round)))
    }

    /// Returns the follower whose vote this proposer still awaits, and the time at which it stops waiting.
    fn get_vote_deadline(&self, context: &Context<impl Storage>, round: &Round) -> Option<(usize, u64)> {
        let (voter_index, vote_us) =
            round.first_vote.filter(|_| !round.needs_ledger && round.decided_index.is_none())?;
        let peer_index = crate::ballot::get_third_index(self.own_index, voter_index);
        let peer = self.get_peer(context, peer_index);
        let expected_us = round.proposal_sent_us.unwrap_or(vote_us) + context.timeouts.get_peer_us(&peer.delay);
        let deadline_us = expected_us.max(vote_us + context.get_vote_timeout_us());
        let is_takeover =
            round.proposal_sent_us.is_some_and(|sent_us| self.has_forward_timed_out(context, peer_index, sent_us));
        Some((peer_index, if peer.is_awaited() && !is_takeover { deadline_us } else { vote_us }))
    }

    fn get_retry_deadline_us(&self, context: &Context<impl Storage>, round: &Round) -> u64 {
        let peers = self.list_peer_indexes().map(|index| self.get_peer(context, index));
        let connected_us = peers.iter().map(|peer| peer.connected_us).fold(context.ledger_connected_us, u64::max);
        let awaited = round.candidates.first().filter(|candidate| {
            round.retry_count == 0 && round.decided_index.is_none() && candidate.sender_index != self.own_index
        });
        // A follower steps in sooner if the round delays other work.
        let timeout_us = match awaited.filter(|_| !self.queue.is_empty() || !self.read_waiters.is_empty()) {
            Some(candidate) if !self.get_peer(context, candidate.sender_index).is_responsive() => 0,
            Some(_) => self.get_takeover_timeout_us(context),
            // What was sent while a link was down is lost.
            None if connected_us > round.attempt_us && round.retry_count > 0 => 0,
            None => context.timeouts.get_backoff_us(u64::from(round.retry_count) + 1),
        };
        round.attempt_us + timeout_us
    }

    /// Sends each supported candidate to the peers that may lack it. Any of these messages makes a peer that has
    /// finished the round answer with its checkpoint.
    fn repeat_messages(&mut self, context: &mut Context<impl Storage>) {
        for index in 0.. {
            let Some(candidate) = self.phase.round().and_then(|round| round.candidates.get(index)) else { break };
            if self.decision.is_some_and(|value| value != candidate.value) {
                continue;
            }
            let tally = candidate.to_tally(self.own_index, self.get_incarnations(context));
            for peer_index in self.list_peer_indexes() {
                // A peer whose vote was relayed holds the candidate too.
                if tally.has_current_support(peer_index) {
                    self.send_support(context, index, peer_index, None);
                } else {
                    self.send_proposal(context, index, peer_index);
                }
            }
        }
        self.send_cosignature(context, true);
    }

    fn submit_round(&mut self, context: &mut Context<impl Storage>) {
        if self.decision.is_some() || !self.phase.round().is_some_and(|round| round.needs_ledger && !round.is_submitted)
        {
            return;
        }
        let (incarnations, peer_indexes) = (self.get_incarnations(context), self.list_peer_indexes());
        let Some(round) = self.phase.round() else { return };
        let mut is_submitted = false;
        for candidate in &round.candidates {
            let Some(own_support) = candidate.supports.get_support(self.own_index) else { continue };
            let tally = candidate.to_tally(self.own_index, incarnations);
            // Each peer's statement is tried, because the ledger may know a later incarnation of one of them.
            for peer_index in peer_indexes.into_iter().filter(|index| tally.has_current_support(*index)) {
                let is_valid = |support: &Support| context.is_support_valid(candidate.value, support);
                let Some(peer_support) = candidate.supports.get_support(peer_index).filter(is_valid) else { continue };
                let submission = Submission { value: candidate.value, supports: [own_support.clone(), peer_support] };
                context.outputs.push(Output::Submit(Box::new(submission)));
                is_submitted = true;
            }
        }
        if let Some(round) = self.phase.round_mut() {
            round.is_submitted = is_submitted;
        }
    }
}
