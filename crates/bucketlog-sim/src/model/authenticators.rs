//! Rules under which a primary supports entries without a valid writer's signature.
//!
//! `journal/writer-authenticators.md` has the results.

use bucketlog_protocol::ballot::{Ballot, list_other_indexes};

use super::state::{State, Value};
use super::{BYZANTINE_INDEX, RoundModel};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, clap::ValueEnum)]
pub enum EntryRule {
    /// Every signature is valid. It has a fifth of the states of `Complete`.
    Signature,
    /// Beside the proposer's vote, any of these suffices: an authenticator, the other follower's vote, or the
    /// ledger's decision. It is the protocol's rule.
    #[default]
    Complete,
    /// Flawed: like `Complete`, without the ledger's decision.
    NoDecision,
    /// Flawed: like `Complete`, without the other follower's vote.
    NoFollowerVote,
    /// Flawed: the proposer's vote suffices.
    OneVote,
    /// Flawed: like `Signature`, but a follower does not verify the proposer's vote, and so cannot pass it on.
    UnverifiedProposer,
}

/// What authenticates the entries of one of the Byzantine primary's values.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum EntryClass {
    #[default]
    Signed,
    /// The signature is invalid. The Byzantine primary can supply either follower's authenticator at any time.
    Authenticated,
    /// No writer has sent the entries.
    Forged,
}

impl State {
    fn get_entry_class(&self, value: Value) -> EntryClass {
        self.entry_classes.get(usize::from(value)).copied().unwrap_or_default()
    }

    pub fn has_supported_forgery(&self) -> bool {
        let mut values = (0..2).filter(|value| self.get_entry_class(*value) == EntryClass::Forged);
        values.any(|value| self.rounds.iter().any(|record| record.is_supported(value) || record.outcome == Some(value)))
    }

    /// Returns the incarnation of the Byzantine primary's vote that primary `index` stores for `value`, or 0.
    fn get_stored_vote(&self, index: usize, round: u8, value: Value) -> u8 {
        let replica = &self.replicas[index];
        let is_followed = matches!(replica.ballot, Ballot::Followed { value: followed, .. } if followed == value);
        if is_followed && replica.round == round { replica.relayed_votes[BYZANTINE_INDEX] } else { 0 }
    }
}

impl RoundModel {
    pub(super) fn list_initial_states(&self) -> Vec<State> {
        if !self.has_byzantine_primary
            || matches!(self.entry_rule, EntryRule::Signature | EntryRule::UnverifiedProposer)
        {
            return vec![State::default()];
        }
        let classes = [EntryClass::Signed, EntryClass::Authenticated, EntryClass::Forged];
        let pairs = classes.into_iter().flat_map(|first| classes.map(|second| [first, second]));
        pairs.map(|entry_classes| State { entry_classes, ..State::default() }).collect()
    }

    /// Returns true if primary `index` accepts the entries of an offer with `votes`. Only an offer of the Byzantine
    /// primary `has_authenticator`, because that primary chooses the authenticators that an honest one could pass on.
    pub(super) fn accepts_offer(
        &self,
        state: &State,
        index: usize,
        value: Value,
        votes: [u8; 3],
        has_authenticator: bool,
    ) -> bool {
        let (replica, class) = (&state.replicas[index], state.get_entry_class(value));
        let has_proposer_vote = votes[BYZANTINE_INDEX] > 0;
        let is_authenticated = has_proposer_vote && has_authenticator && class == EntryClass::Authenticated;
        let has_both_votes = list_other_indexes(index).into_iter().all(|peer| votes[peer] > 0);
        let record = &state.rounds[usize::from(replica.round)];
        let is_decided = has_proposer_vote && record.is_ledger_decided && record.outcome == Some(value);
        class == EntryClass::Signed
            || state.has_supported(index, replica.round, value)
            || match self.entry_rule {
                EntryRule::Complete => is_authenticated || has_both_votes || is_decided,
                EntryRule::NoDecision => is_authenticated || has_both_votes,
                EntryRule::NoFollowerVote => is_authenticated || is_decided,
                EntryRule::OneVote => has_proposer_vote,
                EntryRule::Signature | EntryRule::UnverifiedProposer => false,
            }
    }

    /// Returns true if primary `index` can get the decided entries from `group` in a form that it accepts.
    ///
    /// Every rule requires the proposer's vote for entries that are not signed, so each holder can supply that vote.
    pub(super) fn accepts_decision(&self, state: &State, index: usize, group: &[usize]) -> bool {
        let round = state.replicas[index].round;
        let Some(value) = state.rounds[usize::from(round)].outcome else { return false };
        let has_both_votes = |peer: &usize| match self.is_honest(*peer) {
            true => state.get_stored_vote(*peer, round, value) > 0,
            false => true,
        };
        self.entry_rule != EntryRule::NoDecision
            || state.get_entry_class(value) == EntryClass::Signed
            || state.holds_outcome(index, round)
            || group.iter().any(has_both_votes)
    }

    /// Returns true if a member of `group` can submit the Byzantine primary's vote for `value` without its help.
    ///
    /// Only a flawed rule gets this step, so that its counterexample is no artifact of the model.
    pub(super) fn can_submit_stored_vote(&self, state: &State, group: &[usize], round: u8, value: Value) -> bool {
        self.entry_rule == EntryRule::NoFollowerVote
            && group.iter().any(|index| {
                self.is_honest(*index)
                    && state.has_supported(*index, round, value)
                    && state.get_stored_vote(*index, round, value) >= state.incarnations[BYZANTINE_INDEX]
            })
    }
}
