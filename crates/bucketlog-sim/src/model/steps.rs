//! The model's transitions. Every vote, yield and direct co-signature is a decision of the real [`Ballot`].

use bucketlog_proof::{SupportKind, decode, encode};
use bucketlog_protocol::ballot::{Ballot, Tally, get_third_index, list_other_indexes};

use super::state::{Replica, Report, RoundRecord, State, VALUE_COUNT, Value, get_proposer};
use super::{BYZANTINE_INDEX, EntryRule, RoundModel};

/// The highest incarnation that the Byzantine primary registers or claims.
const MAX_INCARNATION: u8 = 2;

/// The first field of most steps is the honest primary that acts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Propose(usize),
    /// Handles an offer that comes with the peers' `votes` and `yields`.
    Support {
        index: usize,
        value: Value,
        votes: [u8; 3],
        yields: [u8; 3],
        has_authenticator: bool,
    },
    CosignDirectly(usize, Value),
    CosignDecision(usize),
    /// Yields to the ledger's decision, whose proposal it has rebuilt, whatever its ballot is.
    RebuildDecision(usize),
    /// Stores the checkpoint of the current round.
    Advance(usize),
    Submit {
        round: u8,
        value: Value,
    },
    /// Reads the record of `peer`'s latest incarnation from the feed.
    LearnIncarnation {
        index: usize,
        peer: usize,
    },
    ReceiveReport {
        index: usize,
        peer: usize,
    },
    /// `false_vote` is the Byzantine primary's report.
    FinishRecovery {
        index: usize,
        false_vote: Option<Value>,
    },
    Restart(usize),
    /// Restarts with a disk that is at `round`, and registers the next incarnation.
    LoseDisk {
        index: usize,
        round: u8,
    },
    /// All primaries that may lose their disks restart at once, with their returned disks or with empty ones.
    ReturnDisks,
    /// Ends a recovery with the returned disk's ballot.
    KeepBallot(usize),
    /// The Byzantine primary registers its next incarnation.
    Reincarnate,
}

impl RoundModel {
    /// Lists the steps that the primaries in `group` and the ledger can attempt without any other primary.
    pub(super) fn list_protocol_steps(&self, state: &State, group: &[usize], steps: &mut Vec<Step>) {
        for &index in group.iter().filter(|index| self.is_honest(**index)) {
            let replica = &state.replicas[index];
            let peers = list_other_indexes(index);
            steps.extend(peers.map(|peer| Step::LearnIncarnation { index, peer }));
            if replica.recovery.is_some() {
                self.list_recovery_steps(index, group, steps);
            }
            if replica.round == self.round_count {
                continue;
            }
            let record = &state.rounds[usize::from(replica.round)];
            let has_outcome = |peer: &usize| !self.is_honest(*peer) || state.holds_outcome(*peer, replica.round);
            let is_ahead = |peer: &usize| self.is_honest(*peer) && state.replicas[*peer].round > replica.round;
            let has_cosigned = |peer: &&usize| !self.is_honest(**peer) || record.cosignatures[**peer] > 0;
            let has_entries = group.iter().any(has_outcome);
            if group.iter().any(is_ahead) || (has_entries && group.iter().filter(has_cosigned).count() >= 2) {
                steps.push(Step::Advance(index));
            }
            if replica.recovery.is_some() {
                continue;
            }
            if record.is_ledger_decided && has_entries && self.accepts_decision(state, index, group) {
                steps.push(Step::CosignDecision(index));
            }
            if replica.round >= replica.first_open_round {
                steps.push(Step::Propose(index));
                self.list_values().for_each(|value| self.list_offers(state, index, value, group, steps));
            }
        }
        for round in state.ledger_round..self.round_count {
            for value in self.list_values() {
                let is_supporter =
                    |index: &&usize| !self.is_honest(**index) || state.has_supported(**index, round, value);
                if group.iter().filter(is_supporter).count() >= 2
                    || self.can_submit_stored_vote(state, group, round, value)
                {
                    steps.push(Step::Submit { round, value });
                }
            }
        }
    }

    /// Lists the steps that progress must not depend on: faults, direct decisions, and offers that combine any
    /// statements ever signed.
    pub(super) fn list_other_steps(&self, state: &State, steps: &mut Vec<Step>) {
        let loss_count = self.list_honest().filter(|index| state.incarnations[*index] > 1).count();
        for index in self.list_honest() {
            let replica = &state.replicas[index];
            steps.push(Step::Restart(index));
            steps.extend(state.has_locked_checkpoint(index).then_some(Step::Advance(index)));
            // The honest primaries are interchangeable, so they lose their disks in the order of their indexes.
            if loss_count < self.disk_loss_count && self.list_honest().nth(loss_count) == Some(index) {
                match loss_count < self.returned_disk_count {
                    true => steps.push(Step::ReturnDisks),
                    false => steps.extend((0..=replica.round).map(|round| Step::LoseDisk { index, round })),
                }
            }
            if replica.recovery.is_none() && (replica.first_open_round..self.round_count).contains(&replica.round) {
                if self.disk_loss_count > 0 && !state.holds_outcome(index, replica.round) {
                    steps.push(Step::RebuildDecision(index));
                }
                for value in self.list_values() {
                    steps.push(Step::CosignDirectly(index, value));
                    self.list_arbitrary_offers(state, index, value, steps);
                }
            }
        }
        if self.has_byzantine_primary && state.incarnations[BYZANTINE_INDEX] < MAX_INCARNATION {
            steps.push(Step::Reincarnate);
        }
    }

    /// Returns the state after `step`, or `None` if the step is refused or changes nothing.
    pub(super) fn apply_step(&self, previous: &State, step: Step) -> Option<State> {
        let mut state = previous.clone();
        match step {
            Step::Propose(index) => {
                let value = 2 * index as u8 + state.incarnations[index] - 1;
                state.replicas[index].ballot.propose(value).then_some(())?;
                record_support(&mut state, index, value, SupportKind::Vote);
            }
            Step::Support { index, value, votes, yields, has_authenticator } => {
                self.accepts_offer(previous, index, value, votes, has_authenticator).then_some(())?;
                let replica = &mut state.replicas[index];
                let is_open = replica.ballot == Ballot::Open;
                let kind = replica.ballot.support(&create_tally(replica, index, value, votes, yields))?;
                if is_open && kind == SupportKind::Vote && self.entry_rule != EntryRule::UnverifiedProposer {
                    // An offer carries the third primary's vote, and the Byzantine primary needs no offer.
                    let is_relayed = |voter| self.is_honest(get_third_index(index, voter));
                    for voter in list_other_indexes(index).into_iter().filter(|voter| is_relayed(*voter)) {
                        replica.relayed_votes[voter] = votes[voter];
                    }
                }
                record_support(&mut state, index, value, kind);
                self.record_lock(&mut state, index, is_open);
            }
            Step::CosignDirectly(index, value) => self.cosign_directly(&mut state, index, value)?,
            Step::CosignDecision(index) => {
                state.rounds[usize::from(state.replicas[index].round)].cosignatures[index] = state.incarnations[index];
            }
            Step::RebuildDecision(index) => {
                let record = &state.rounds[usize::from(state.replicas[index].round)];
                let value = record.outcome.filter(|_| record.is_ledger_decided)?;
                record_support(&mut state, index, value, SupportKind::Yield);
            }
            Step::Advance(index) => self.advance_round(&mut state, index),
            Step::Submit { round, value } => {
                state.ledger_round = round + 1;
                state.rounds[usize::from(round)].is_ledger_decided = true;
                state.record_outcome(round, value);
            }
            Step::LearnIncarnation { index, peer } => {
                state.replicas[index].incarnations[peer] = state.incarnations[peer];
                self.record_lock(&mut state, index, false);
            }
            Step::ReceiveReport { index, peer } => {
                let Replica { round, ballot, incarnations, recovery, .. } = &previous.replicas[peer];
                (incarnations[index] == state.incarnations[index]).then_some(())?;
                let is_recovering = recovery.is_some() || ballot.is_uncertain();
                let vote = ballot.get_first_vote().filter(|_| recovery.is_none());
                let report = Report { round: *round, vote, is_recovering };
                state.replicas[index].recovery.as_mut()?[peer] = Some(report);
            }
            Step::FinishRecovery { index, false_vote } => {
                self.finish_recovery(&mut state.replicas[index], false_vote)?
            }
            Step::Restart(index) => {
                let replica = &mut state.replicas[index];
                replica.ballot = decode(&encode(&replica.ballot)).expect("a ballot decodes");
                replica.recovery = replica.recovery.map(|_| [None; 3]);
            }
            Step::LoseDisk { index, round } => {
                state.incarnations[index] += 1;
                state.replicas[index] = Replica {
                    round,
                    ballot: Ballot::Open,
                    relayed_votes: [0; 3],
                    incarnations: state.incarnations,
                    first_open_round: state.ledger_round,
                    recovery: Some([None; 3]),
                    has_returned_disk: false,
                };
            }
            Step::ReturnDisks => {
                for index in self.list_honest().take(self.disk_loss_count) {
                    state = self.apply_step(&state, Step::LoseDisk { index, round: 0 })?;
                }
                for index in self.list_honest().take(self.returned_disk_count) {
                    let (replica, returned) = (&mut state.replicas[index], &previous.replicas[index]);
                    (replica.round, replica.ballot) = (returned.round, returned.ballot.clone());
                    (replica.relayed_votes, replica.has_returned_disk) = (returned.relayed_votes, true);
                }
            }
            Step::KeepBallot(index) => self.keep_ballot(&mut state, index)?,
            Step::Reincarnate => state.incarnations[BYZANTINE_INDEX] += 1,
        }
        state.drop_late_yields();
        (state != *previous).then_some(state)
    }

    /// Lists the values that can exist. The Byzantine primary also signs those in an honest primary's name.
    fn list_values(&self) -> impl Iterator<Item = Value> {
        let may_lose_disk = |proposer| self.list_honest().take(self.disk_loss_count).any(|index| index == proposer);
        (0..VALUE_COUNT as u8).filter(move |value| {
            value % 2 == 0 || !self.is_honest(get_proposer(*value)) || may_lose_disk(get_proposer(*value))
        })
    }

    fn list_recovery_steps(&self, index: usize, group: &[usize], steps: &mut Vec<Step>) {
        let peers = group.iter().filter(|peer| **peer != index && self.is_honest(**peer));
        steps.extend(peers.map(|&peer| Step::ReceiveReport { index, peer }));
        if group.len() == 3 {
            steps.push(Step::KeepBallot(index));
            let false_votes = self.list_values().filter(|_| self.has_byzantine_primary).map(Some);
            steps.extend(false_votes.chain([None]).map(|false_vote| Step::FinishRecovery { index, false_vote }));
        }
    }

    /// Lists the offers of `value` that honest peers in `group` send to primary `index`.
    fn list_offers(&self, state: &State, index: usize, value: Value, group: &[usize], steps: &mut Vec<Step>) {
        let round = state.replicas[index].round;
        let record = &state.rounds[usize::from(round)];
        for &peer in group.iter().filter(|peer| **peer != index && self.is_honest(**peer)) {
            let sender = &state.replicas[peer];
            if sender.round != round || !state.has_supported(peer, round, value) {
                continue;
            }
            let (mut votes, mut yields) = ([0; 3], [0; 3]);
            if record.votes[usize::from(value)][peer] == state.incarnations[peer] {
                let third = get_third_index(index, peer);
                (votes[peer], votes[third]) = (state.incarnations[peer], sender.relayed_votes[third]);
            } else {
                yields[peer] = state.incarnations[peer];
            }
            steps.push(Step::Support { index, value, votes, yields, has_authenticator: false });
        }
    }

    fn list_arbitrary_offers(&self, state: &State, index: usize, value: Value, steps: &mut Vec<Step>) {
        let record = &state.rounds[usize::from(state.replicas[index].round)];
        // The Byzantine primary's two values are interchangeable, so it starts with the first.
        if self.has_byzantine_primary && value == 1 && !record.is_supported(0) && !record.is_supported(1) {
            return;
        }
        let list_statements = |peer: usize| {
            let (vote, yielded) = (record.votes[usize::from(value)][peer], record.yields[usize::from(value)][peer]);
            let mut pairs = match self.is_honest(peer) {
                true => vec![(0, 0), (vote, 0), (0, yielded)],
                false => vec![(0, 0), (1, 0), (MAX_INCARNATION, 0), (0, MAX_INCARNATION)],
            };
            pairs.sort_unstable();
            pairs.dedup();
            pairs
        };
        let [first, second] = list_other_indexes(index);
        for first_pair in list_statements(first) {
            for second_pair in list_statements(second) {
                let (mut votes, mut yields) = ([0; 3], [0; 3]);
                ((votes[first], yields[first]), (votes[second], yields[second])) = (first_pair, second_pair);
                steps.push(Step::Support { index, value, votes, yields, has_authenticator: true });
            }
        }
    }

    fn cosign_directly(&self, state: &mut State, index: usize, value: Value) -> Option<()> {
        let replica = &mut state.replicas[index];
        let (round, record) = (replica.round, &mut state.rounds[usize::from(replica.round)]);
        let (mut votes, yields) = (record.votes[usize::from(value)], record.yields[usize::from(value)]);
        let mut cosignatures = if record.outcome == Some(value) { record.cosignatures } else { [0; 3] };
        if self.has_byzantine_primary {
            (votes[BYZANTINE_INDEX], cosignatures[BYZANTINE_INDEX]) = (MAX_INCARNATION, MAX_INCARNATION);
        }
        let tally = create_tally(replica, index, value, votes, yields);
        let may_cosign = replica.ballot.cosign_as_proposer(&tally)
            || replica.ballot.may_cosign_as_follower(&tally, to_incarnation(cosignatures[get_proposer(value)]));
        may_cosign.then(|| record.cosignatures[index] = state.incarnations[index])?;
        state.record_outcome(round, value);
        Some(())
    }

    fn advance_round(&self, state: &mut State, index: usize) {
        let replica = &mut state.replicas[index];
        let round = replica.round;
        (replica.round, replica.ballot, replica.relayed_votes) = (round + 1, Ballot::Open, [0; 3]);
        // Nobody signs in this round again, and each submission of its statements was also possible before this
        // step. Dropping them keeps the state counts of the rounds from multiplying.
        if self.list_honest().all(|index| state.replicas[index].round > round) {
            state.rounds[usize::from(round)] = RoundRecord::default();
        }
    }

    /// The Byzantine primary reports that it is recovering.
    fn keep_ballot(&self, state: &mut State, index: usize) -> Option<()> {
        let replica = &mut state.replicas[index];
        let reports = replica.recovery.take().filter(|_| std::mem::take(&mut replica.has_returned_disk))?;
        let has_reported = |peer: usize| {
            !self.is_honest(peer)
                || reports[peer].is_some_and(|report| report.is_recovering && report.round <= replica.round)
        };
        list_other_indexes(index).into_iter().all(has_reported).then_some(())?;
        let record = state.rounds.get_mut(usize::from(replica.round))?;
        for statements in record.votes.iter_mut().chain(&mut record.yields).filter(|statements| statements[index] > 0) {
            statements[index] = state.incarnations[index];
        }
        Some(())
    }

    fn finish_recovery(&self, replica: &mut Replica, false_vote: Option<Value>) -> Option<()> {
        let mut reports = replica.recovery.take()?;
        (replica.has_returned_disk, replica.relayed_votes) = (false, [0; 3]);
        if self.has_byzantine_primary {
            reports[BYZANTINE_INDEX] = Some(Report { round: replica.round, vote: false_vote, is_recovering: false });
        }
        let received = reports.iter().flatten();
        let is_complete = received.clone().count() == 2
            && received.clone().any(|report| !report.is_recovering)
            && received.clone().all(|report| report.round <= replica.round);
        let votes = reports.map(|report| report.filter(|report| report.round == replica.round)?.vote);
        is_complete.then(|| replica.ballot = Ballot::recover(votes))
    }
}

fn to_incarnation(incarnation: u8) -> Option<u32> {
    (incarnation > 0).then_some(incarnation.into())
}

fn create_tally(replica: &Replica, own_index: usize, value: Value, votes: [u8; 3], yields: [u8; 3]) -> Tally<Value> {
    Tally {
        value,
        own_index,
        proposer_index: get_proposer(value),
        votes: votes.map(to_incarnation),
        yields: yields.map(to_incarnation),
        incarnations: replica.incarnations.map(u32::from),
    }
}

fn record_support(state: &mut State, index: usize, value: Value, kind: SupportKind) {
    let record = &mut state.rounds[usize::from(state.replicas[index].round)];
    let statements = if kind == SupportKind::Vote { &mut record.votes } else { &mut record.yields };
    statements[usize::from(value)][index] = state.incarnations[index];
}
