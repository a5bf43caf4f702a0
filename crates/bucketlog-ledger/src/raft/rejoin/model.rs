//! An exhaustive check of the rejoin rules on a model of Raft whose nodes restart with old disks.
//!
//! A request is handled in one step while its sender still has the role in which it sent it. The sender keeps the
//! answer, and may count it long after the receiver has forgotten it. An old disk is any prefix of the node's log, with
//! the lowest vote that fits it. At most a minority of the nodes have an old disk and have not caught up.

use stateright::{Checker, Model, Property};

use super::{NodeReport, PromiseBound, Survey};
use crate::raft::types::{LogId, Vote};

const SAFETY: &str = "no committed entry is lost or replaced";

#[derive(Clone, Copy)]
struct Cluster {
    node_count: usize,
    max_election_count: u8,
    max_restart_count: u8,
    mutation: Option<Mutation>,
}

/// A weakened use of the rules, each of which must violate [`SAFETY`].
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
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    nodes: Vec<Node>,
    committed: Vec<LogId>,
    is_violated: bool,
    election_count: u8,
    restart_count: u8,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Node {
    boot_id: u64,
    vote: Vote,
    log: Vec<LogId>,
    has_old_disk: bool,
    role: Role,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum Role {
    Starting,
    AwaitingBarrier(LogId),
    Surveying(Survey, Vec<Option<NodeReport>>),
    CatchingUp(PromiseBound),
    Follower,
    /// One bit for each node that granted its vote.
    Candidate(u8),
    /// The log length that each node acknowledged. The leader's own is what it has synced.
    Leader(Vec<usize>),
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    StartElection { node: usize },
    RequestVote { node: usize, peer: usize },
    Replicate { node: usize, peer: usize, length: usize },
    Restart { node: usize, old_length: Option<usize> },
    RequestBarrier { node: usize, peer: usize },
    ReceiveBarrier { node: usize },
    RequestReport { node: usize, peer: usize },
}

impl Node {
    fn get_last_id(&self) -> LogId {
        self.log.last().copied().unwrap_or_default()
    }

    fn is_voter(&self) -> bool {
        matches!(self.role, Role::Follower | Role::Candidate(_) | Role::Leader(_))
    }

    fn append_entry(&mut self) -> LogId {
        self.log.push(LogId { term: self.vote.term, leader: self.vote.candidate, index: self.log.len() as u64 + 1 });
        self.get_last_id()
    }

    /// The flags, which only make a node wait longer, are unset: safety must not depend on them.
    fn create_report(&self) -> NodeReport {
        NodeReport { boot_id: self.boot_id, vote: self.vote, last_id: self.get_last_id(), ..NodeReport::default() }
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

impl Cluster {
    fn has_mutation(&self, mutation: Mutation) -> bool {
        self.mutation == Some(mutation)
    }

    fn is_majority(&self, count: usize) -> bool {
        count > self.node_count / 2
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
        let Role::Candidate(grants) = &mut candidate.role else { return None };
        *grants |= 1 << peer;
        if self.is_majority(grants.count_ones() as usize) {
            let mut lengths = vec![0; self.node_count];
            lengths[node] = candidate.log.len();
            (candidate.role, candidate.vote.is_committed) = (Role::Leader(lengths), true);
            let is_later = Some(&candidate.append_entry()) >= state.committed.last();
            state.is_violated |= is_later && !candidate.log[..candidate.log.len() - 1].starts_with(&state.committed);
        }
        Some(())
    }

    fn replicate_log(&self, state: &mut State, node: usize, peer: usize, length: usize) -> Option<()> {
        let (vote, entries) = (state.nodes[node].vote, state.nodes[node].log[..length].to_vec());
        let follower = &mut state.nodes[peer];
        follower.accept_vote(vote)?;
        if !follower.log.starts_with(&entries) {
            follower.log.clone_from(&entries);
        }
        let Role::Leader(lengths) = &mut state.nodes[node].role else { return None };
        lengths[peer] = length;
        let is_committed = |id: &&LogId| {
            (id.term, id.leader) == (vote.term, vote.candidate)
                && self.is_majority(lengths.iter().filter(|length| **length as u64 >= id.index).count())
        };
        let committed = &entries[..entries.iter().rfind(is_committed).map_or(0, |id| id.index as usize)];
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
            (restarted.vote, restarted.has_old_disk) = (PromiseBound::from_barrier(restarted.get_last_id()).vote, true);
        }
        (restarted.role, restarted.boot_id) = (Role::Starting, restarted.boot_id + 1);
        (!self.is_majority(state.nodes.iter().filter(|node| node.has_old_disk).count())).then_some(())
    }

    fn request_report(&self, state: &mut State, node: usize, peer: usize) -> Option<()> {
        let current: Vec<_> = state.nodes.iter().map(|node| Some(node.create_report())).collect();
        let surveyor = &mut state.nodes[node];
        // Boot IDs that were collected earlier either equal these, or fail the survey.
        if surveyor.role == Role::Starting {
            surveyor.role = Role::Surveying(Survey::from_reports(&current).ok()?, vec![None; self.node_count]);
        }
        let Role::Surveying(survey, reports) = &mut surveyor.role else { return None };
        (reports[node], reports[peer]) = (current[node], current[peer]);
        let missing_count = reports.iter().filter(|report| report.is_none()).count();
        let bound = match (self.mutation, missing_count) {
            (Some(Mutation::OmitNode), 1) | (Some(Mutation::IgnoreBootIds), 0) => {
                Survey::from_operator(reports, false).derive_bound(reports)
            }
            _ => survey.derive_bound(reports),
        };
        match bound {
            Ok(bound) => self.start_raft(surveyor, bound),
            Err(_) if missing_count == 0 => surveyor.role = Role::Starting,
            Err(_) => {}
        }
        Some(())
    }
}

impl Model for Cluster {
    type State = State;
    type Action = Action;

    /// Node 0 has just been elected.
    fn init_states(&self) -> Vec<State> {
        let vote = Vote { term: 1, candidate: 0, is_committed: true };
        let follower = Node { boot_id: 0, vote, log: Vec::new(), has_old_disk: false, role: Role::Follower };
        let mut nodes = vec![follower; self.node_count];
        nodes[0].role = Role::Leader(vec![0; self.node_count]);
        nodes[0].append_entry();
        vec![State { nodes, committed: Vec::new(), is_violated: false, election_count: 0, restart_count: 0 }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        for (node, Node { role, log, .. }) in state.nodes.iter().enumerate() {
            if state.restart_count < self.max_restart_count {
                let old_lengths = (0..=log.len()).map(Some).chain([None]);
                actions.extend(old_lengths.map(|old_length| Action::Restart { node, old_length }));
            }
            if state.election_count < self.max_election_count && matches!(role, Role::Follower | Role::Candidate(_)) {
                actions.push(Action::StartElection { node });
            }
            if matches!(role, Role::AwaitingBarrier(id) if state.committed.contains(id)) {
                actions.push(Action::ReceiveBarrier { node });
            }
            for peer in 0..self.node_count {
                match role {
                    Role::Leader(lengths) => {
                        actions.extend((lengths[peer] + 1..=log.len()).map(|length| Action::Replicate {
                            node,
                            peer,
                            length,
                        }));
                    }
                    Role::Candidate(grants) if grants & (1 << peer) == 0 => {
                        actions.push(Action::RequestVote { node, peer })
                    }
                    Role::Surveying(_, reports) if reports[peer].is_none() => {
                        actions.push(Action::RequestReport { node, peer })
                    }
                    Role::Starting if peer != node => {
                        actions.push(Action::RequestReport { node, peer });
                        if matches!(state.nodes[peer].role, Role::Leader(_)) {
                            actions.push(Action::RequestBarrier { node, peer });
                        }
                    }
                    _ => {}
                }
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
                candidate.role = Role::Candidate(1 << node);
            }
            Action::RequestVote { node, peer } => self.request_vote(&mut state, node, peer)?,
            Action::Replicate { node, peer, length } => self.replicate_log(&mut state, node, peer, length)?,
            Action::Restart { node, old_length } => self.restart_node(&mut state, node, old_length)?,
            Action::RequestBarrier { node, .. } if self.has_mutation(Mutation::ReuseBarrier) => {
                let id = state.committed.last().copied().unwrap_or_default();
                self.start_raft(&mut state.nodes[node], PromiseBound::from_barrier(id));
            }
            Action::RequestBarrier { node, peer } => {
                state.nodes[node].role = Role::AwaitingBarrier(state.nodes[peer].append_entry());
            }
            Action::ReceiveBarrier { node } => {
                let Role::AwaitingBarrier(id) = state.nodes[node].role else { return None };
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
        vec![
            Property::always(SAFETY, |_, state: &State| !state.is_violated),
            Property::sometimes("a restarted node leads and commits", |_, state: &State| {
                state.committed.last().is_some_and(|id| {
                    let node = &state.nodes[usize::from(id.leader)];
                    id.index > 1 && id.term > 1 && node.boot_id > 0 && matches!(node.role, Role::Leader(_))
                })
            }),
        ]
    }
}

fn build_cluster(node_count: usize, max_election_count: u8, max_restart_count: u8) -> Cluster {
    Cluster { node_count, max_election_count, max_restart_count, mutation: None }
}

fn check_safety(cluster: Cluster) {
    let checker = cluster.checker().threads(4).spawn_dfs().join();
    println!("{} nodes: {} states", cluster.node_count, checker.unique_state_count());
    checker.assert_properties();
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
    for (mutation, cluster) in [
        (Mutation::OmitNode, build_cluster(3, 1, 1)),
        (Mutation::ReuseBarrier, build_cluster(5, 1, 1)),
        (Mutation::KeepVote, build_cluster(3, 1, 2)),
        (Mutation::VoteEarly, build_cluster(3, 1, 1)),
        (Mutation::OmitNode, build_cluster(5, 1, 1)),
        (Mutation::IgnoreBootIds, build_cluster(3, 1, 3)),
    ] {
        let checker = Cluster { mutation: Some(mutation), ..cluster }.checker().threads(4).spawn_dfs().join();
        println!("{mutation:?}: {} states", checker.unique_state_count());
        assert!(checker.discovery(SAFETY).is_some(), "{mutation:?} was not detected");
    }
}
