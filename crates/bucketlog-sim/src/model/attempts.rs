//! A model of numbered attempts, a design that finishes a round with two proposals without the ledger.
//!
//! The product does not use it. `journal/bugs/known-two-proposals-wait-for-ledger.md` has the rules and the reason.

use bucketlog_proof::SupportKind;
use bucketlog_protocol::ballot::{Ballot, Tally, list_other_indexes};
use stateright::{Model, Property};

use super::{ALL_PRIMARIES, BYZANTINE_INDEX, explore_states};

/// Primary `n` proposes value `n`, and the Byzantine primary also the last one.
const VALUES: [u8; 4] = [0, 1, 2, 3];
const NO_FORK: &str = "no fork";
const NOT_BLOCKED: &str = "two honest primaries and the ledger finish";
const FINISHES_WITHOUT_LEDGER: &str = "three honest primaries finish without the ledger";
const NO_VOIDED_DECISION: &str = "no decision is voided";
const USES_SECOND_ATTEMPT: &str = "the second attempt saves a value";

#[derive(Clone, Copy, Debug)]
pub struct AttemptModel {
    pub has_byzantine_primary: bool,
    pub has_second_decision: bool,
    /// Also requires that the round ends with the ledger's first decision, if it has made one.
    pub protects_first_decision: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Replica {
    ballot: Ballot<u8>,
    is_supported: [bool; 4],
    /// The primary co-signs no other value on the evidence of the first attempt.
    released_for: Option<u8>,
    has_voted_again: bool,
    /// The primary casts no vote in the second attempt.
    has_withdrawn: bool,
    cosigned: Option<u8>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    replicas: [Replica; 3],
    decisions: [Option<u8>; 2],
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Propose,
    /// With the Byzantine primary's vote if the flag is set, and otherwise with its yield.
    Support(u8, bool),
    CosignFirstAttempt(u8),
    Release(u8),
    VoteAgain,
    CosignSecondAttempt,
    Withdraw,
    CosignDecision,
    Submit(u8),
    SubmitReleases,
    SubmitWithdrawals,
}

impl AttemptModel {
    /// Explores every state. Returns their number, or a violated property with the steps that lead to it.
    pub fn check_states(self, thread_count: usize) -> Result<usize, String> {
        let invariants = [NO_FORK, NOT_BLOCKED, FINISHES_WITHOUT_LEDGER, NO_VOIDED_DECISION];
        explore_states(self, thread_count, &invariants, USES_SECOND_ATTEMPT)
    }

    fn is_honest(&self, index: usize) -> bool {
        !self.has_byzantine_primary || index != BYZANTINE_INDEX
    }

    fn list_steps(&self, group: &[usize], has_ledger: bool) -> Vec<(usize, Step)> {
        let mut steps = vec![Step::Propose, Step::VoteAgain, Step::CosignSecondAttempt];
        for value in VALUES {
            steps.extend([Step::Support(value, true), Step::Support(value, false)]);
            steps.extend([Step::CosignFirstAttempt(value), Step::Release(value)]);
            steps.extend(has_ledger.then_some(Step::Submit(value)));
        }
        if has_ledger {
            steps.extend([Step::Withdraw, Step::CosignDecision, Step::SubmitReleases, Step::SubmitWithdrawals]);
        }
        let indexes = group.iter().filter(|index| self.is_honest(**index));
        indexes.flat_map(|index| steps.iter().map(|step| (*index, *step))).collect()
    }

    /// Applies a step of primary `index` with the statements of `group`. The Byzantine primary has signed everything.
    fn apply_step(&self, previous: &State, group: &[usize], (index, step): (usize, Step)) -> Option<State> {
        let has_signed = |peer: usize, is_signed: &dyn Fn(&Replica) -> bool| {
            group.contains(&peer) && (!self.is_honest(peer) || is_signed(&previous.replicas[peer]))
        };
        let count_signers = |is_signed: &dyn Fn(&Replica) -> bool| {
            ALL_PRIMARIES.into_iter().filter(|peer| has_signed(*peer, is_signed)).count()
        };
        let build_tally = |value: u8, has_byzantine_vote: bool| {
            Tally {
            value,
            own_index: index,
            proposer_index: usize::from(value % 3),
            votes: ALL_PRIMARIES.map(|peer| {
                let has_voted = has_signed(peer, &|replica| replica.ballot.get_first_vote() == Some(value));
                // An honest primary that follows a value passes on the Byzantine primary's vote for it.
                let is_relayed = ALL_PRIMARIES.into_iter().any(|other| {
                    has_signed(other, &|replica| matches!(replica.ballot, Ballot::Followed { value: followed, .. } if followed == value))
                });
                if self.is_honest(peer) { has_voted } else { has_byzantine_vote && (has_voted || is_relayed) }.then_some(1)
            }),
            yields: ALL_PRIMARIES
                .map(|peer| has_signed(peer, &|replica| replica.is_supported[usize::from(value)]).then_some(1)),
            incarnations: [1; 3],
        }
        };
        let mut state = previous.clone();
        let (own, [first, second]) = (&mut state.replicas[index], previous.decisions);
        let released_for = own.released_for;
        // A primary that has voted again has stored all three releases.
        let has_releases = released_for.is_some()
            && (count_signers(&|replica| replica.released_for == released_for) == 3 || own.has_voted_again);
        match step {
            Step::Propose => own.is_supported[index] = own.ballot.propose(index as u8).then_some(true)?,
            Step::Support(value, has_byzantine_vote) => {
                let kind = own.ballot.support(&build_tally(value, has_byzantine_vote));
                own.is_supported[usize::from(value)] = matches!(kind?, SupportKind::Vote | SupportKind::Yield);
            }
            Step::CosignFirstAttempt(value) => {
                let tally = build_tally(value, true);
                let has_commit = has_signed(tally.proposer_index, &|replica| replica.cosigned == Some(value));
                let may_cosign = own.ballot.cosign_as_proposer(&tally)
                    || own.ballot.may_cosign_as_follower(&tally, has_commit.then_some(1));
                own.cosigned = Some(value).filter(|_| may_cosign && released_for.is_none_or(|other| other == value));
                own.cosigned?;
            }
            Step::Release(value) => {
                let is_chosen = self.has_byzantine_primary || select_value(previous) == Some(value);
                let is_free = released_for.is_none() && own.cosigned.is_none_or(|other| other == value);
                (is_chosen && is_free && count_signers(&|replica| replica.is_supported[usize::from(value)]) == 3)
                    .then(|| own.released_for = Some(value))?;
            }
            Step::VoteAgain => own.has_voted_again |= has_releases && !own.has_withdrawn,
            Step::CosignSecondAttempt => {
                let has_voted = |replica: &Replica| replica.has_voted_again && replica.released_for == released_for;
                (count_signers(&has_voted) == 3).then(|| own.cosigned = released_for)?;
            }
            Step::Withdraw => own.has_withdrawn |= first.is_some() && !own.has_voted_again,
            Step::CosignDecision => {
                own.cosigned = Some(second.or(first.filter(|value| released_for.is_none_or(|other| other == *value)))?);
            }
            Step::Submit(value) => {
                let is_decidable =
                    first.is_none() && count_signers(&|replica| replica.is_supported[usize::from(value)]) >= 2;
                is_decidable.then(|| state.decisions[0] = Some(value))?;
            }
            Step::SubmitReleases => {
                (self.has_second_decision && second.is_none() && has_releases)
                    .then(|| state.decisions[1] = released_for)?;
            }
            Step::SubmitWithdrawals => {
                let is_decidable = second.is_none() && count_signers(&|replica| replica.has_withdrawn) >= 2;
                (self.has_second_decision && is_decidable).then(|| state.decisions[1] = first)?;
            }
        }
        (state != *previous).then_some(state)
    }

    /// Lists the co-signed values, and one whose locked co-signatures the Byzantine proposer can unlock.
    fn list_outcomes(&self, state: &State) -> Vec<u8> {
        let [first, second] =
            list_other_indexes(BYZANTINE_INDEX).map(|index| state.replicas[index].ballot.get_first_vote());
        let unlocked = first.filter(|value| self.has_byzantine_primary && first == second && value % 3 == 0);
        state.replicas.iter().filter_map(|replica| replica.cosigned).chain(unlocked).collect()
    }

    fn is_blocked(&self, state: &State, group: &[usize], has_ledger: bool) -> bool {
        group.iter().all(|index| self.is_honest(*index))
            && group.iter().filter(|index| state.replicas[**index].cosigned.is_some()).count() < 2
            && self.list_steps(group, has_ledger).into_iter().all(|step| self.apply_step(state, group, step).is_none())
    }
}

/// Returns the value with the most first votes, once every primary has a ballot.
fn select_value(state: &State) -> Option<u8> {
    let ballots = state.replicas.each_ref().map(|replica| &replica.ballot);
    let count_votes = |value: &u8| ballots.iter().filter(|ballot| ballot.get_first_vote() == Some(*value)).count();
    VALUES.into_iter().max_by_key(count_votes).filter(|_| !ballots.contains(&&Ballot::Open))
}

impl Model for AttemptModel {
    type State = State;
    type Action = (usize, Step);

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, steps: &mut Vec<(usize, Step)>) {
        steps.extend(self.list_steps(&ALL_PRIMARIES, true));
    }

    fn next_state(&self, state: &State, step: (usize, Step)) -> Option<State> {
        let next = self.apply_step(state, &ALL_PRIMARIES, step)?;
        let [before, after] = [state, &next].map(|state| state.replicas[step.0].cosigned);
        assert!(before.is_none() || before == after, "{step:?} co-signs {after:?} after {before:?}");
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NO_FORK, |model: &Self, state| model.list_outcomes(state).is_sorted_by(|a, b| a == b)),
            Property::always(NOT_BLOCKED, |model: &Self, state| {
                ALL_PRIMARIES.map(list_other_indexes).iter().all(|pair| !model.is_blocked(state, pair, true))
            }),
            Property::always(FINISHES_WITHOUT_LEDGER, |model: &Self, state: &State| {
                state.decisions != [None; 2] || !model.is_blocked(state, &ALL_PRIMARIES, false)
            }),
            Property::always(NO_VOIDED_DECISION, |model: &Self, state: &State| {
                let decision = state.decisions[0].filter(|_| model.protects_first_decision);
                decision.is_none_or(|value| model.list_outcomes(state).iter().all(|outcome| *outcome == value))
            }),
            Property::sometimes(USES_SECOND_ATTEMPT, |_, state: &State| {
                let has_yielded = |replica: &Replica| replica.cosigned != replica.ballot.get_first_vote();
                state.decisions == [None; 2]
                    && state.replicas.iter().any(|replica| replica.cosigned.is_some() && has_yielded(replica))
            }),
        ]
    }
}
