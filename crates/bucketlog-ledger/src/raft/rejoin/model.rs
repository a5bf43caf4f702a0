//! An exhaustive check of the rejoin rules on a model of Raft whose nodes restart with old disks, also during changes of
//! the nodes.
//!
//! A request is handled in one step while its sender still has the role in which it sent it. The sender keeps the
//! answer, and may count it long after the receiver has forgotten it. An old disk is any prefix of the node's log, with
//! the lowest vote that fits it. At most a minority of each configuration that Raft may still need has an old disk and
//! has not caught up. Its genesis file has the latest committed configuration, for which the change's last roster stands.

use stateright::{Checker, Model, Property};

use super::{FileOrigin, NodeReport, PromiseBound, Reports, Survey};
use crate::raft::reconfiguration::may_append_roster;
use crate::raft::roster::{NodeSet, Roles};
use crate::raft::types::{LogId, Vote};

const SAFETY: &str = "no committed entry is lost or replaced";
const LIVENESS: &str = "with all nodes running, a leader can be elected";

#[derive(Clone, Copy, Debug)]
struct Cluster {
    /// The voters at the start and after each change. Node 0 leads first.
    configurations: &'static [&'static [u8]],
    /// The stage that all nodes have applied at the start.
    initial_stage: Stage,
    max_election_count: u8,
    max_restart_count: u8,
    /// Limits the entries that are no roster, barrier or leader's first entry.
    max_proposal_count: u8,
    /// Each old disk is a file copy, which its node recognizes. Any number of disks may then be old.
    has_file_copies: bool,
    mutation: Option<Mutation>,
}

/// Names a roster of one change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Stage {
    Old,
    Learner,
    /// The operators have withdrawn their consent.
    Cancelled,
    Joint,
    New,
}

/// A weakened use of the rules, each of which must violate [`SAFETY`], or else [`LIVENESS`].
#[derive(Clone, Copy, Debug, PartialEq)]
enum Mutation {
    /// A survey omits one node without an operator's assertion.
    OmitNode,
    /// A survey accepts the report of a node that restarted during it.
    IgnoreBootIds,
    /// A barrier is the leader's last committed entry, and not a new one.
    ReuseBarrier,
    /// A node keeps the vote on its disk.
    KeepVote,
    /// A node that has not caught up votes for any candidate.
    VoteEarly,
    /// A survey asks the nodes that the surveyor's own disk lists.
    TrustOwnRoster,
    /// A survey omits a node whose removal may not be committed.
    OmitLeavingNode,
    OmitLearner,
    /// A leader appends the roster that removes it.
    RemoveLeader,
    SkipJointConsensus,
    /// A survey accepts a highest log that predates a known configuration.
    IgnoreConfiguration,
    /// A learner's log raises the bound, which violates [`LIVENESS`].
    CountLearnerLog,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    nodes: Vec<Node>,
    committed: Vec<Entry>,
    is_violated: bool,
    election_count: u8,
    restart_count: u8,
    proposal_count: u8,
}

/// An ID, and the stage if the entry is a roster.
type Entry = (LogId, Option<Stage>);

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Node {
    boot_id: u64,
    vote: Vote,
    log: Vec<Entry>,
    /// The log's length up to the last roster that the node knows to be committed.
    applied_length: usize,
    has_old_disk: bool,
    /// The configuration in its genesis file.
    file_number: usize,
    role: Role,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum Role {
    Starting,
    AwaitingBarrier(LogId),
    /// Each node's boot ID at the start, and the reports since.
    Surveying(Vec<u64>, Reports),
    CatchingUp(PromiseBound),
    Follower,
    /// The nodes that granted their votes.
    Candidate(NodeSet),
    /// The log length that each node acknowledged. The leader's own is what it has synced.
    Leader(Vec<usize>),
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    StartElection { node: usize },
    RequestVote { node: usize, peer: usize },
    Propose { node: usize, stage: Option<Stage> },
    Replicate { node: usize, peer: usize, length: usize },
    Restart { node: usize, old_length: Option<usize> },
    RequestBarrier { node: usize, peer: usize },
    ReceiveBarrier { node: usize },
    RequestReport { node: usize, peer: usize },
}

impl Node {
    fn get_last_id(&self) -> LogId {
        self.log.last().map(|(id, _)| *id).unwrap_or_default()
    }

    fn is_voter(&self) -> bool {
        matches!(self.role, Role::Follower | Role::Candidate(_) | Role::Leader(_))
    }

    fn append_entry(&mut self, stage: Option<Stage>) -> LogId {
        let id = LogId { term: self.vote.term, leader: self.vote.candidate, index: self.log.len() as u64 + 1 };
        self.log.push((id, stage));
        id
    }

    /// Records that the first `length` entries are committed.
    fn apply_entries(&mut self, length: usize) {
        self.applied_length = self.applied_length.max(count_to_last_roster(&self.log[..length]));
    }

    /// Returns `None` if the node does not run Raft, or has promised to ignore `vote`.
    fn accept_vote(&mut self, vote: Vote) -> Option<()> {
        if !(self.is_voter() || matches!(self.role, Role::CatchingUp(_))) || vote < self.vote {
            return None;
        }
        if self.is_voter() && vote > self.vote {
            self.role = Role::Follower;
        }
        self.vote = vote;
        Some(())
    }
}

fn count_to_last_roster(log: &[Entry]) -> usize {
    log.iter().rposition(|(_, stage)| stage.is_some()).map_or(0, |position| position + 1)
}

/// Returns the stage of the change that follows the last complete one.
fn get_stage(log: &[Entry]) -> Stage {
    log.iter().rev().find_map(|(_, stage)| *stage).filter(|stage| *stage != Stage::New).unwrap_or(Stage::Old)
}

fn count_changes(log: &[Entry]) -> usize {
    log.iter().filter(|(_, stage)| *stage == Some(Stage::New)).count()
}

impl Cluster {
    fn has_mutation(&self, mutation: Mutation) -> bool {
        self.mutation == Some(mutation)
    }

    fn get_nodes(&self, number: usize) -> NodeSet {
        self.configurations[number.min(self.configurations.len() - 1)].iter().copied().collect()
    }

    /// Returns the roles of `stage` in the change that follows configuration `number`.
    fn get_roles(&self, number: usize, stage: Stage) -> Roles {
        let [old, new] = [number, number + 1].map(|number| self.get_nodes(number));
        match stage {
            Stage::Old | Stage::Cancelled => Roles { voters: [old; 2], nodes: old },
            Stage::Learner => Roles { voters: [old; 2], nodes: old.union(new) },
            Stage::Joint => Roles { voters: [old, new], nodes: old.union(new) },
            Stage::New => Roles { voters: [new; 2], nodes: new },
        }
    }

    fn get_logged_roles(&self, log: &[Entry]) -> Roles {
        self.get_roles(count_changes(log), get_stage(log))
    }

    fn list_next_stages(&self, log: &[Entry]) -> &'static [Stage] {
        let [old, learner] = [Stage::Old, Stage::Learner].map(|stage| self.get_roles(count_changes(log), stage));
        match get_stage(log) {
            _ if count_changes(log) + 1 == self.configurations.len() => &[],
            Stage::Old if learner != old => &[Stage::Learner],
            Stage::Old => &[Stage::Joint],
            Stage::Learner if self.has_mutation(Mutation::SkipJointConsensus) => &[Stage::New],
            Stage::Learner => &[Stage::Joint, Stage::Cancelled],
            Stage::Joint => &[Stage::New],
            Stage::Cancelled | Stage::New => &[],
        }
    }

    /// The flags, which only make a node wait longer, are unset: safety must not depend on them.
    fn create_report(&self, node: &Node) -> NodeReport {
        let ids = node.log.iter().filter(|(_, stage)| stage.is_some()).map(|(id, _)| *id);
        let mut rosters: Vec<_> = std::iter::once(LogId::default())
            .chain(ids)
            .filter(|id| id.index >= node.applied_length as u64)
            .map(|id| (id, self.get_logged_roles(&node.log[..id.index as usize])))
            .collect();
        if self.has_mutation(Mutation::OmitLeavingNode) {
            rosters.drain(..rosters.len() - 1);
        }
        if self.has_mutation(Mutation::OmitLearner) {
            rosters.iter_mut().for_each(|(_, roles)| roles.nodes = roles.get_all_voters());
        }
        // The known configuration also corrects an old roster, which would hide the other mutations.
        let number = match self.mutation {
            Some(Mutation::IgnoreConfiguration | Mutation::TrustOwnRoster) => 0,
            _ => node.file_number.max(count_changes(&node.log[..node.applied_length])),
        };
        NodeReport {
            boot_id: node.boot_id,
            vote: node.vote,
            last_id: node.get_last_id(),
            rosters,
            membership_number: number as u32,
            membership_nodes: self.get_nodes(number),
            certified_number: count_changes(&node.log) as u32,
            file_origin: if self.has_file_copies && node.has_old_disk {
                FileOrigin::Copied
            } else {
                FileOrigin::Original
            },
            ..NodeReport::default()
        }
    }

    /// Returns true if a survey of all nodes gives a bound under which a quorum votes for one of them.
    fn can_elect_leader(&self, state: &State) -> bool {
        let reports = Reports((0..).zip(state.nodes.iter().map(|node| self.create_report(node))).collect());
        let Ok(mut bound) = Survey::from_reports(&reports).and_then(|survey| survey.derive_bound(&reports)) else {
            return false;
        };
        if self.has_mutation(Mutation::CountLearnerLog) {
            bound.last_id = state.nodes.iter().map(Node::get_last_id).max().unwrap_or_default();
        }
        (0..).zip(&state.nodes).any(|(index, candidate)| {
            let (roles, last_id) = (self.get_logged_roles(&candidate.log), candidate.get_last_id());
            let grants = reports.get_required_nodes().iter().filter(|voter| reports.0[voter].last_id <= last_id);
            roles.get_all_voters().contains(index) && bound.allows_vote(last_id) && roles.is_quorum(grants.collect())
        })
    }

    fn start_raft(&self, node: &mut Node, bound: PromiseBound) {
        if !self.has_mutation(Mutation::KeepVote) {
            node.vote = node.vote.max(bound.vote);
        }
        node.role = Role::CatchingUp(bound);
    }

    fn request_vote(&self, state: &mut State, node: usize, peer: usize) -> Option<()> {
        let [candidate, voter] = state.nodes.get_disjoint_mut([node, peer]).ok()?;
        let last_id = candidate.get_last_id();
        let abstains = matches!(voter.role, Role::CatchingUp(bound) if !bound.allows_vote(last_id));
        if abstains && !self.has_mutation(Mutation::VoteEarly) || last_id < voter.get_last_id() {
            return None;
        }
        voter.accept_vote(candidate.vote)?;
        self.count_vote(state, node, peer)
    }

    fn count_vote(&self, state: &mut State, node: usize, peer: usize) -> Option<()> {
        let node_count = state.nodes.len();
        let candidate = &mut state.nodes[node];
        let Role::Candidate(grants) = &mut candidate.role else { return None };
        *grants = grants.union(NodeSet::from_iter([peer as u8]));
        if self.get_logged_roles(&candidate.log).is_quorum(*grants) {
            let mut lengths = vec![0; node_count];
            lengths[node] = candidate.log.len();
            (candidate.role, candidate.vote.is_committed) = (Role::Leader(lengths), true);
            let is_later = Some(candidate.append_entry(None)) >= state.committed.last().map(|(id, _)| *id);
            state.is_violated |= is_later && !candidate.log[..candidate.log.len() - 1].starts_with(&state.committed);
        }
        Some(())
    }

    /// Returns the length that `leader` has committed in its own term, or 0.
    fn get_commit_length(&self, leader: &Node) -> usize {
        let (Role::Leader(lengths), vote) = (&leader.role, leader.vote) else { return 0 };
        let roles = self.get_logged_roles(&leader.log);
        let is_committed = |(id, _): &Entry| {
            let holders = (0..).zip(lengths).filter(|(_, length)| **length as u64 >= id.index).map(|(index, _)| index);
            (id.term, id.leader) == (vote.term, vote.candidate) && roles.is_quorum(holders.collect())
        };
        leader.log.iter().rposition(is_committed).map_or(0, |position| position + 1)
    }

    fn replicate_log(&self, state: &mut State, node: usize, peer: usize, length: usize) -> Option<()> {
        let leader = &state.nodes[node];
        let (vote, entries, applied_length) = (leader.vote, leader.log[..length].to_vec(), leader.applied_length);
        let follower = &mut state.nodes[peer];
        follower.accept_vote(vote)?;
        if !follower.log.starts_with(&entries) {
            state.is_violated |= !entries.starts_with(&follower.log[..follower.applied_length]);
            follower.log.clone_from(&entries);
            follower.applied_length = follower.applied_length.min(count_to_last_roster(&entries));
        }
        follower.apply_entries(applied_length.min(length));
        let leader = &mut state.nodes[node];
        let Role::Leader(lengths) = &mut leader.role else { return None };
        lengths[peer] = length;
        let commit_length = self.get_commit_length(leader);
        leader.apply_entries(commit_length);
        let committed = &leader.log[..commit_length];
        if committed.starts_with(&state.committed) {
            state.committed = committed.to_vec();
        } else {
            state.is_violated |= !state.committed.starts_with(committed);
        }
        Some(())
    }

    fn restart_node(&self, state: &mut State, node: usize, old_length: Option<usize>) -> Option<()> {
        state.restart_count += 1;
        let restarted = &mut state.nodes[node];
        if let Role::Leader(lengths) = &restarted.role {
            restarted.log.truncate(lengths[node]);
        }
        if let Some(length) = old_length {
            restarted.log.truncate(length);
            restarted.file_number = count_changes(&state.committed);
            (restarted.vote, restarted.has_old_disk) = (PromiseBound::from_barrier(restarted.get_last_id()).vote, true);
        }
        restarted.applied_length =
            count_to_last_roster(&restarted.log[..restarted.applied_length.min(restarted.log.len())]);
        (restarted.role, restarted.boot_id) = (Role::Starting, restarted.boot_id + 1);
        let old_nodes = (0..).zip(&state.nodes).filter(|(_, node)| node.has_old_disk).map(|(index, _)| index).collect();
        let stage = get_stage(&state.committed);
        let roles = self
            .get_roles(count_changes(&state.committed), if stage == Stage::Cancelled { stage } else { Stage::Joint });
        (self.has_file_copies || !roles.voters.iter().any(|voters| voters.has_majority_in(old_nodes))).then_some(())
    }

    fn request_report(&self, state: &mut State, node: usize, peer: usize) -> Option<()> {
        let [own_report, mut report] = [node, peer].map(|index| self.create_report(&state.nodes[index]));
        if self.has_mutation(Mutation::TrustOwnRoster) {
            report.rosters.clone_from(&own_report.rosters);
        }
        // Boot IDs that were collected earlier either equal these, or fail the survey.
        let current_boot_ids = state.nodes.iter().map(|node| node.boot_id).collect();
        let surveyor = &mut state.nodes[node];
        if surveyor.role == Role::Starting {
            surveyor.role = Role::Surveying(current_boot_ids, Reports::default());
        }
        let Role::Surveying(boot_ids, reports) = &mut surveyor.role else { return None };
        reports.0.extend([(node as u8, own_report), (peer as u8, report)]);
        // The first pass may have reached any of the nodes, so it is taken to be the one that lets this pass succeed.
        let mut survey = Survey::from_operator(reports, false);
        survey.may_omit_nodes = self.has_mutation(Mutation::OmitNode) && reports.list_missing_nodes().len() == 1;
        if !self.has_mutation(Mutation::IgnoreBootIds) {
            survey.boot_ids.iter_mut().for_each(|(index, boot_id)| *boot_id = boot_ids[usize::from(*index)]);
        }
        match survey.derive_bound(reports) {
            Ok(bound) if reports.get_required_nodes().contains(node as u8) => self.start_raft(surveyor, bound),
            _ if reports.0.len() == boot_ids.len() || peer == node => surveyor.role = Role::Starting,
            _ => {}
        }
        Some(())
    }

    fn list_leader_actions(&self, state: &State, node: usize, lengths: &[usize], actions: &mut Vec<Action>) {
        let leader = &state.nodes[node];
        for peer in
            self.get_logged_roles(&leader.log).nodes.union(NodeSet::from_iter([node as u8])).iter().map(usize::from)
        {
            actions.extend((lengths[peer] + 1..=leader.log.len()).map(|length| Action::Replicate {
                node,
                peer,
                length,
            }));
        }
        if state.proposal_count < self.max_proposal_count {
            actions.push(Action::Propose { node, stage: None });
        }
        if self.get_commit_length(leader) >= count_to_last_roster(&leader.log).max(1) {
            let is_allowed = |stage: &&Stage| {
                may_append_roster(&self.get_roles(count_changes(&leader.log), **stage), node as u8)
                    || self.has_mutation(Mutation::RemoveLeader)
            };
            let stages = self.list_next_stages(&leader.log).iter().filter(is_allowed);
            actions.extend(stages.map(|stage| Action::Propose { node, stage: Some(*stage) }));
        }
    }
}

impl Model for Cluster {
    type State = State;
    type Action = Action;

    /// Node 0 has just been elected, or has committed the roster of `initial_stage` on all nodes.
    fn init_states(&self) -> Vec<State> {
        let vote = Vote { term: 1, candidate: 0, is_committed: true };
        let mut follower = Node {
            boot_id: 0,
            vote,
            log: Vec::new(),
            applied_length: 0,
            has_old_disk: false,
            file_number: 0,
            role: Role::Follower,
        };
        if self.initial_stage != Stage::Old {
            follower.append_entry(Some(self.initial_stage));
            follower.apply_entries(1);
        }
        let all_nodes: NodeSet = self.configurations.concat().into_iter().collect();
        let (node_count, committed) = (all_nodes.len(), follower.log.clone());
        let mut nodes = vec![follower; node_count];
        nodes[0].role = Role::Leader(vec![committed.len(); node_count]);
        if committed.is_empty() {
            nodes[0].append_entry(None);
        }
        vec![State { nodes, committed, is_violated: false, election_count: 0, restart_count: 0, proposal_count: 0 }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        for (node, Node { role, log, .. }) in state.nodes.iter().enumerate() {
            let voters = self.get_logged_roles(log).get_all_voters();
            if state.restart_count < self.max_restart_count {
                let old_lengths = (0..=log.len()).map(Some).chain([None]);
                actions.extend(old_lengths.map(|old_length| Action::Restart { node, old_length }));
            }
            let may_campaign = matches!(role, Role::Follower | Role::Candidate(_)) && voters.contains(node as u8);
            if state.election_count < self.max_election_count && may_campaign {
                actions.push(Action::StartElection { node });
            }
            let peers = 0..state.nodes.len();
            match role {
                Role::AwaitingBarrier(id) if state.committed.contains(&(*id, None)) => {
                    actions.push(Action::ReceiveBarrier { node })
                }
                Role::Leader(lengths) => self.list_leader_actions(state, node, lengths, actions),
                Role::Candidate(grants) => actions.extend(
                    voters.difference(*grants).iter().map(|peer| Action::RequestVote { node, peer: peer.into() }),
                ),
                Role::Surveying(_, reports) => actions.extend(
                    peers
                        .filter(|peer| !reports.0.contains_key(&(*peer as u8)))
                        .map(|peer| Action::RequestReport { node, peer }),
                ),
                Role::Starting => {
                    // A survey may complete without any other node's report.
                    actions.push(Action::RequestReport { node, peer: node });
                    for peer in peers.filter(|peer| *peer != node) {
                        actions.push(Action::RequestReport { node, peer });
                        if matches!(state.nodes[peer].role, Role::Leader(_)) {
                            actions.push(Action::RequestBarrier { node, peer });
                        }
                    }
                }
                _ => {}
            }
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = state.clone();
        match action {
            Action::StartElection { node } => {
                state.election_count += 1;
                let candidate = &mut state.nodes[node];
                candidate.vote = Vote { term: candidate.vote.term + 1, candidate: node as u8, is_committed: false };
                candidate.role = Role::Candidate(NodeSet::default());
                self.count_vote(&mut state, node, node)?;
            }
            Action::RequestVote { node, peer } => self.request_vote(&mut state, node, peer)?,
            Action::Propose { node, stage } => {
                state.proposal_count += u8::from(stage.is_none());
                state.nodes[node].append_entry(stage);
            }
            Action::Replicate { node, peer, length } => self.replicate_log(&mut state, node, peer, length)?,
            Action::Restart { node, old_length } => self.restart_node(&mut state, node, old_length)?,
            Action::RequestBarrier { node, .. } if self.has_mutation(Mutation::ReuseBarrier) => {
                let id = state.committed.last().map(|(id, _)| *id).unwrap_or_default();
                self.start_raft(&mut state.nodes[node], PromiseBound::from_barrier(id));
            }
            Action::RequestBarrier { node, peer } => {
                state.nodes[node].role = Role::AwaitingBarrier(state.nodes[peer].append_entry(None));
            }
            Action::ReceiveBarrier { node } => {
                let Role::AwaitingBarrier(id) = state.nodes[node].role else { return None };
                state.is_violated |= PromiseBound::from_barrier(id).precedes_log(state.nodes[node].get_last_id());
                self.start_raft(&mut state.nodes[node], PromiseBound::from_barrier(id));
            }
            Action::RequestReport { node, peer } => self.request_report(&mut state, node, peer)?,
        }
        for node in &mut state.nodes {
            if matches!(node.role, Role::CatchingUp(bound) if bound.is_reached(node.get_last_id())) {
                (node.role, node.has_old_disk) = (Role::Follower, false);
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let mut properties = vec![Property::always(SAFETY, |_, state: &State| !state.is_violated)];
        if matches!(self.mutation, None | Some(Mutation::CountLearnerLog)) && !self.has_file_copies {
            properties.push(Property::always(LIVENESS, Self::can_elect_leader));
        }
        if self.mutation.is_none() {
            properties.push(Property::sometimes(
                "a restarted node leads, and commits after any change",
                |cluster: &Self, state: &State| {
                    let is_complete = count_changes(&state.committed) + 1 == cluster.configurations.len();
                    is_complete
                        && state.committed.last().is_some_and(|(id, _)| {
                            let node = &state.nodes[usize::from(id.leader)];
                            id.index > 1 && id.term > 1 && node.boot_id > 0 && matches!(node.role, Role::Leader(_))
                        })
                },
            ));
        }
        properties
    }
}

fn build_cluster(node_count: usize, max_election_count: u8, max_restart_count: u8) -> Cluster {
    const CONFIGURATIONS: [&[u8]; 3] = [&[0, 1, 2], &[0, 1, 2, 3], &[0, 1, 2, 3, 4]];
    build_change(&CONFIGURATIONS[node_count - 3..][..1], Stage::Old, max_election_count, max_restart_count)
}

fn build_change(
    configurations: &'static [&'static [u8]],
    initial_stage: Stage,
    max_election_count: u8,
    max_restart_count: u8,
) -> Cluster {
    Cluster {
        configurations,
        initial_stage,
        max_election_count,
        max_restart_count,
        max_proposal_count: 0,
        has_file_copies: false,
        mutation: None,
    }
}

fn check_safety(cluster: Cluster) {
    let checker = cluster.checker().threads(4).spawn_dfs().join();
    println!("{cluster:?}: {} states", checker.unique_state_count());
    checker.assert_properties();
}

fn check_mutation((mutation, cluster): (Mutation, Cluster)) {
    let checker = Cluster { mutation: Some(mutation), ..cluster }.checker().threads(4).spawn_dfs().join();
    println!("{mutation:?}: {} states", checker.unique_state_count());
    assert!(checker.discovery(SAFETY).is_some(), "{mutation:?} was not detected");
}

#[test]
fn no_schedule_loses_a_committed_entry() {
    [build_cluster(3, 1, 2), build_cluster(3, 2, 1), build_cluster(4, 1, 1)].into_iter().for_each(check_safety);
}

#[test]
#[ignore = "takes about a minute"]
fn no_longer_schedule_loses_a_committed_entry() {
    [build_cluster(5, 1, 1), build_cluster(3, 2, 2), build_cluster(3, 1, 3)].into_iter().for_each(check_safety);
}

#[test]
fn each_mutation_loses_a_committed_entry() {
    let cases = [
        (Mutation::OmitNode, build_cluster(3, 1, 1)),
        (Mutation::ReuseBarrier, build_cluster(5, 1, 1)),
        (Mutation::KeepVote, build_cluster(3, 1, 2)),
        (Mutation::VoteEarly, build_cluster(3, 1, 1)),
        (Mutation::OmitNode, build_cluster(5, 1, 1)),
        (Mutation::IgnoreBootIds, build_cluster(3, 1, 3)),
    ];
    cases.into_iter().for_each(check_mutation);
}

/// Without the copies' reports, the same omission and the same ignored configuration are mutations that lose an entry.
#[test]
fn no_number_of_file_copies_loses_a_committed_entry() {
    let growth = build_change(&[&[0], &[0, 1], &[0, 1, 2]], Stage::Old, 1, 1);
    for (mutation, cluster) in [(Mutation::OmitNode, build_cluster(3, 1, 2)), (Mutation::IgnoreConfiguration, growth)] {
        check_safety(Cluster { has_file_copies: true, mutation: Some(mutation), ..cluster });
    }
}

/// Node 0 leads, so it must hand over first in the changes that remove it.
const REPLACEMENTS: [&[&[u8]]; 2] = [&[&[0, 1, 2], &[0, 1, 3]], &[&[0, 1, 2], &[1, 2, 3]]];

#[test]
fn no_schedule_of_a_change_loses_a_committed_entry() {
    REPLACEMENTS
        .map(|configurations| build_change(configurations, Stage::Joint, 1, 1))
        .into_iter()
        .for_each(check_safety);
    let cases: [(&[&[u8]], u8); 5] = [
        (&[&[0, 1, 2], &[0, 1]], 1),
        (&[&[0, 1, 2], &[1, 2]], 1),
        (&[&[0, 1], &[0, 1, 2]], 1),
        (&[&[0], &[0, 1]], 2),
        (&[&[0], &[1]], 2),
    ];
    cases
        .into_iter()
        .for_each(|(configurations, count)| check_safety(build_change(configurations, Stage::Old, count, count)));
}

#[test]
fn each_mutation_of_a_change_loses_a_committed_entry() {
    let cases = [
        (Mutation::TrustOwnRoster, build_change(&[&[0, 1], &[0, 1, 2]], Stage::Old, 1, 1)),
        (Mutation::OmitLeavingNode, build_change(REPLACEMENTS[0], Stage::Joint, 1, 1)),
        (Mutation::SkipJointConsensus, build_change(REPLACEMENTS[0], Stage::Learner, 1, 1)),
    ];
    cases.into_iter().for_each(check_mutation);
}

/// An old disk can predate both changes.
#[test]
fn consecutive_changes_lose_a_committed_entry_only_if_a_survey_ignores_the_known_configuration() {
    let growth = build_change(&[&[0], &[0, 1], &[0, 1, 2]], Stage::Old, 1, 1);
    check_safety(growth);
    check_safety(build_change(&[&[0], &[0, 1], &[1, 2]], Stage::Old, 1, 1));
    check_mutation((Mutation::IgnoreConfiguration, growth));
}

#[test]
fn bound_from_a_learners_log_prevents_every_election() {
    let cluster = build_change(REPLACEMENTS[0], Stage::Learner, 1, 1);
    let checker = Cluster { mutation: Some(Mutation::CountLearnerLog), ..cluster }.checker();
    let checker = checker.finish_when(stateright::HasDiscoveries::AnyFailures).spawn_bfs().join();
    assert!(checker.discovery(LIVENESS).is_some());
}

#[test]
#[ignore = "takes several minutes"]
fn longer_schedules_of_a_change_lose_a_committed_entry_only_with_a_mutation() {
    let with_proposal = Cluster { max_proposal_count: 1, ..build_change(REPLACEMENTS[1], Stage::Joint, 1, 1) };
    check_mutation((Mutation::RemoveLeader, with_proposal));
    check_safety(with_proposal);
    REPLACEMENTS
        .map(|configurations| build_change(configurations, Stage::Learner, 1, 1))
        .into_iter()
        .for_each(check_safety);
}

/// A search needs 250 million states to find this mutation. Only learner 3 gets the joint roster, and campaigns.
#[test]
fn survey_without_the_learner_loses_a_committed_entry() {
    use Action::*;
    let schedule = [
        Propose { node: 0, stage: Some(Stage::Joint) },
        Replicate { node: 0, peer: 3, length: 2 },
        StartElection { node: 3 },
        RequestVote { node: 3, peer: 1 },
        Restart { node: 1, old_length: Some(1) },
        Restart { node: 0, old_length: None },
        RequestReport { node: 1, peer: 0 },
        RequestReport { node: 1, peer: 2 },
        RequestReport { node: 0, peer: 1 },
        RequestReport { node: 0, peer: 2 },
        StartElection { node: 0 },
        RequestVote { node: 0, peer: 1 },
        Replicate { node: 0, peer: 0, length: 2 },
        Replicate { node: 0, peer: 1, length: 2 },
        RequestVote { node: 3, peer: 2 },
    ];
    for (mutation, expected) in [(Some(Mutation::OmitLearner), Some(true)), (None, None)] {
        let cluster = Cluster { mutation, ..build_change(REPLACEMENTS[0], Stage::Learner, 2, 2) };
        let take_action = |state: State, action| {
            cluster.next_steps(&state).into_iter().find(|(enabled, _)| *enabled == action).map(|(_, next)| next)
        };
        let end = schedule.into_iter().try_fold(cluster.init_states().remove(0), take_action);
        assert_eq!(end.map(|state| state.is_violated), expected, "{mutation:?}");
    }
}
