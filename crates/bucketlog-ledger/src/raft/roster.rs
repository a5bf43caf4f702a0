//! The nodes that take part in Raft: openraft's membership, in the form that the log stores.

use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_proof::Member;
use bucketlog_proof::limits::MAX_LEDGER_KEYS;
use bucketlog_proof::membership::count_majority;

use super::types::{LogId, NodeIndex, RaftMembership};

const _: () = assert!(MAX_LEDGER_KEYS <= u128::BITS as usize);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct NodeSet(u128);

/// Who votes and who receives the log. A quorum is a majority of each of `voters`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Roles {
    /// The old and the new configuration. They differ only during joint consensus.
    pub voters: [NodeSet; 2],
    /// The voters and the learners.
    pub nodes: NodeSet,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize)]
pub struct Roster {
    voters: [NodeSet; 2],
    /// In ascending order of index. Each has the address with which it joined.
    nodes: Vec<Member>,
}

/// A roster with the ID of its log entry.
pub type LoggedRoster = (LogId, Arc<Roster>);

impl NodeSet {
    pub fn from_members(nodes: &[Member]) -> Self {
        nodes.iter().map(|node| node.index).collect()
    }

    pub fn contains(self, index: NodeIndex) -> bool {
        self.0.unbounded_shr(index.into()) & 1 == 1
    }

    pub fn iter(self) -> impl Iterator<Item = NodeIndex> {
        (0..(u128::BITS - self.0.leading_zeros()) as NodeIndex).filter(move |index| self.contains(*index))
    }

    pub fn len(self) -> usize {
        self.0.count_ones() as usize
    }

    pub fn union(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }

    pub fn difference(self, other: Self) -> Self {
        Self(self.0 & !other.0)
    }

    /// Returns true if `nodes` include a majority of this set.
    pub fn has_majority_in(self, nodes: Self) -> bool {
        Self(self.0 & nodes.0).len() >= count_majority(self.len())
    }
}

/// Ignores indexes that no node can have.
impl FromIterator<NodeIndex> for NodeSet {
    fn from_iter<I: IntoIterator<Item = NodeIndex>>(indexes: I) -> Self {
        Self(indexes.into_iter().fold(0, |bits, index| bits | 1u128.unbounded_shl(index.into())))
    }
}

impl Roles {
    pub fn is_quorum(&self, nodes: NodeSet) -> bool {
        self.voters.iter().all(|voters| voters.has_majority_in(nodes))
    }

    pub fn get_all_voters(&self) -> NodeSet {
        self.voters[0].union(self.voters[1])
    }
}

impl Roster {
    /// `nodes` must include `voters`. Of two nodes with one index, the first counts.
    pub fn new(voters: [NodeSet; 2], mut nodes: Vec<Member>) -> Self {
        nodes.sort_by_key(|node| node.index);
        nodes.dedup_by_key(|node| node.index);
        Self { voters, nodes }
    }

    /// Returns the roster in which exactly `nodes` vote.
    pub fn from_voters(nodes: Vec<Member>) -> Self {
        Self::new([NodeSet::from_members(&nodes); 2], nodes)
    }

    pub fn nodes(&self) -> &[Member] {
        &self.nodes
    }

    pub fn get_roles(&self) -> Roles {
        Roles { voters: self.voters, nodes: NodeSet::from_members(&self.nodes) }
    }
}

impl BorshDeserialize for Roster {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (voters, nodes): ([NodeSet; 2], Vec<Member>) = BorshDeserialize::deserialize_reader(reader)?;
        let indexes = NodeSet::from_members(&nodes);
        let is_listed = |voters: &NodeSet| voters.len() > 0 && voters.difference(indexes).len() == 0;
        if !indexes.iter().eq(nodes.iter().map(|node| node.index)) || !voters.iter().all(is_listed) {
            return Err(io::Error::new(
                io::ErrorKind::InvalidData,
                "a roster lacks a voter, or its nodes are unordered",
            ));
        }
        Ok(Self { voters, nodes })
    }
}

impl From<&Roster> for RaftMembership {
    fn from(roster: &Roster) -> Self {
        let mut voter_sets: Vec<_> = roster.voters.iter().map(|voters| voters.iter().collect()).collect();
        voter_sets.dedup();
        let nodes: std::collections::BTreeMap<_, _> =
            roster.nodes.iter().map(|node| (node.index, node.clone())).collect();
        Self::new(voter_sets, nodes).expect("a roster lists its voters")
    }
}

impl From<&RaftMembership> for Roster {
    fn from(membership: &RaftMembership) -> Self {
        let sets = membership.get_joint_config();
        let voters = [sets.first(), sets.last()].map(|set| set.into_iter().flatten().copied().collect());
        Self::new(voters, membership.nodes().map(|(_, node)| node.clone()).collect())
    }
}
