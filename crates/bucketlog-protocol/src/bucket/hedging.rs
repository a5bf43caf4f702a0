//! Takes a slow primary off the critical path: races the ledger against its vote, and tells it to defer its leadership.

use bucketlog_proof::RoundValue;

use super::Bucket;
use crate::ballot::get_third_index;
use crate::context::Context;
use crate::round::Round;
use crate::stragglers::VoteProbe;
use crate::{Message, Storage};

impl Bucket {
    /// Records the vote of follower `voter_index` for this primary's uncontested proposal `value`, which left at `sent_us`.
    pub(super) fn sample_vote(
        &self,
        context: &mut Context<impl Storage>,
        voter_index: usize,
        value: &RoundValue,
        sent_us: u64,
        is_first: bool,
    ) {
        let (now_us, voter) = (context.now_us(), self.get_primary(voter_index));
        let mut detector = context.stragglers.lock();
        detector.record_vote(voter, value, Some(now_us - sent_us), now_us);
        let Some(allowance_us) = context.straggler_summary.distance_allowance_us.filter(|_| is_first) else { return };
        let other_index = get_third_index(self.own_index, voter_index);
        let (other, peer) = (self.get_primary(other_index), self.get_peer(context, other_index));
        let deadline_us = now_us.max(sent_us + allowance_us) + context.timeouts.get_hedge_us();
        let probe = VoteProbe { proposal: value.proposal, deadline_us };
        detector.sample_followers(voter, peer.is_connected.then_some(other), probe, now_us);
        let is_report_due =
            peer.straggler_wait_us.is_some() && !crate::is_disabled("defer") && detector.take_report(other, now_us);
        drop(detector);
        if is_report_due {
            context.send_message(other, Message::ReportStraggler { bucket: self.id() });
        }
    }

    /// Counts the report of primary `sender_index`, and announces a deferral to all peers if one is due.
    pub(super) fn handle_straggler_report(&self, context: &mut Context<impl Storage>, sender_index: usize) {
        let peers = Vec::from_iter(context.peers.list_providers(|peer| peer.is_connected));
        let (reporter, own_id) = (self.get_primary(sender_index), self.get_primary(self.own_index));
        if context.stragglers.lock().record_report(reporter, own_id, peers.len(), context.now_us()) {
            peers.into_iter().for_each(|peer| context.send_message(peer, Message::Defer { bucket: self.id() }));
        }
    }

    /// Returns the time at which this proposer may submit `round` although its last vote has not timed out.
    pub(super) fn get_hedge_time_us(&self, context: &Context<impl Storage>, round: &Round) -> Option<u64> {
        let is_awaiting_vote = !round.needs_ledger && round.decided_index.is_none();
        let (voter_index, vote_us) = round.first_vote.filter(|_| is_awaiting_vote && !round.has_tried_hedge)?;
        let (allowance_us, sent_us) = context.straggler_summary.distance_allowance_us.zip(round.proposal_sent_us)?;
        let peer = self.get_peer(context, get_third_index(self.own_index, voter_index));
        Some(match peer.straggler_wait_us {
            // One that has recovered votes within the typical time, and its lease then expires.
            Some(wait_us) => {
                (vote_us + wait_us).max(sent_us + allowance_us.max(context.timeouts.get_typical_vote_us()))
            }
            None => {
                let wait_us = context.timeouts.get_hedge_us().max(context.straggler_summary.decision_delay_us);
                vote_us.max(sent_us + allowance_us.max(peer.delay.get_delay_us())) + wait_us
            }
        })
    }

    /// Marks the round for the ledger if its hedge is due and within the budget. The last vote can still decide it first.
    pub(super) fn advance_hedge(&mut self, context: &mut Context<impl Storage>) {
        let now_us = context.now_us();
        let is_due = |round: &&Round| self.get_hedge_time_us(context, round).is_some_and(|time_us| time_us <= now_us);
        let Some(value) = self.phase.round().filter(is_due).and_then(Round::get_own_proposal).map(|own| own.value)
        else {
            return;
        };
        let provider_count = context.peers.list_providers(|peer| peer.is_active).count();
        let is_hedged = context.is_ledger_live()
            && !crate::is_disabled("hedge")
            && context.stragglers.lock().hedge_budget.take_hedge(value, provider_count, now_us);
        if let Some(round) = self.phase.round_mut() {
            (round.has_tried_hedge, round.needs_ledger) = (true, is_hedged);
        }
    }
}
