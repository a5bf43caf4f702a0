//! openraft's type parameters, and the Borsh form of its types for the log and the network.

use std::fmt;
use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_proof::Member;
use openraft::impls::leader_id_adv::LeaderId;
use openraft::type_config::alias::{LogIdOf, VoteOf};
use openraft::{EntryPayload, Membership};

use super::roster::Roster;
use crate::state::{BootClocks, Command, Outcome, Rejection};

/// A [`Member::index`]. No two keys ever have the same one.
pub type NodeIndex = u8;

openraft::declare_raft_types!(
    pub RaftTypes:
        D = StampedCommand,
        R = Result<Outcome, Rejection>,
        NodeId = NodeIndex,
        Node = Member,
);

/// A command with the time at which the leader accepted it.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct StampedCommand {
    pub timestamp_ms: u64,
    pub boot_clocks: BootClocks,
    pub command: Arc<Command>,
}

impl fmt::Display for StampedCommand {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "command at {} ms", self.timestamp_ms)
    }
}

impl fmt::Debug for StampedCommand {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

/// Identifies a log entry. The derived order equals openraft's.
///
/// The default is entry 0, which every node holds implicitly: the roster of the genesis file.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct LogId {
    pub term: u64,
    pub leader: NodeIndex,
    pub index: u64,
}

impl LogId {
    pub fn has_same_leader(self, other: Self) -> bool {
        (self.term, self.leader) == (other.term, other.leader)
    }
}

impl From<LogIdOf<RaftTypes>> for LogId {
    fn from(id: LogIdOf<RaftTypes>) -> Self {
        Self { term: id.leader_id.term, leader: id.leader_id.node_id, index: id.index }
    }
}

impl From<LogId> for LogIdOf<RaftTypes> {
    fn from(id: LogId) -> Self {
        Self::new(LeaderId { term: id.term, node_id: id.leader }, id.index)
    }
}

/// A node's promise to ignore lower candidates and leaders. The derived order equals openraft's.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct Vote {
    pub term: u64,
    pub candidate: NodeIndex,
    /// True once a majority has elected `candidate`.
    pub is_committed: bool,
}

impl From<VoteOf<RaftTypes>> for Vote {
    fn from(vote: VoteOf<RaftTypes>) -> Self {
        Self { term: vote.leader_id.term, candidate: vote.leader_id.node_id, is_committed: vote.committed }
    }
}

impl From<Vote> for VoteOf<RaftTypes> {
    fn from(vote: Vote) -> Self {
        Self { leader_id: LeaderId { term: vote.term, node_id: vote.candidate }, committed: vote.is_committed }
    }
}

pub type RaftMembership = Membership<NodeIndex, Member>;

pub type RaftEntry = openraft::impls::Entry<LeaderId<u64, NodeIndex>, EntryPayload<StampedCommand, RaftMembership>>;

/// A log entry.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Entry {
    pub id: LogId,
    pub payload: Payload,
}

#[derive(Clone, Debug)]
pub enum Payload {
    /// A leader's first entry.
    Blank,
    Command(StampedCommand),
    Roster(Arc<Roster>),
}

/// The tags 0 and 1 are those of an `Option` in the log's versions 1 to 3, whose commands have no `boot_clocks`.
impl BorshSerialize for Payload {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        match self {
            Self::Blank => 0u8.serialize(writer),
            Self::Command(stamped) => (2u8, stamped).serialize(writer),
            Self::Roster(roster) => (3u8, roster).serialize(writer),
        }
    }
}

impl BorshDeserialize for Payload {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        match u8::deserialize_reader(reader)? {
            0 => Ok(Self::Blank),
            1 => {
                let (timestamp_ms, command) = BorshDeserialize::deserialize_reader(reader)?;
                Ok(Self::Command(StampedCommand { timestamp_ms, command, boot_clocks: BootClocks::default() }))
            }
            2 => StampedCommand::deserialize_reader(reader).map(Self::Command),
            3 => Roster::deserialize_reader(reader).map(|roster| Self::Roster(roster.into())),
            tag => Err(io::Error::new(io::ErrorKind::InvalidData, format!("a log entry has the unknown tag {tag}"))),
        }
    }
}

impl From<RaftEntry> for Entry {
    fn from(entry: RaftEntry) -> Self {
        let payload = match entry.payload {
            EntryPayload::Blank => Payload::Blank,
            EntryPayload::Normal(command) => Payload::Command(command),
            EntryPayload::Membership(membership) => Payload::Roster(Roster::from(&membership).into()),
        };
        Self { id: entry.log_id.into(), payload }
    }
}

impl From<Entry> for RaftEntry {
    fn from(entry: Entry) -> Self {
        let payload = match entry.payload {
            Payload::Blank => EntryPayload::Blank,
            Payload::Command(command) => EntryPayload::Normal(command),
            Payload::Roster(roster) => EntryPayload::Membership((&*roster).into()),
        };
        Self { log_id: entry.id.into(), payload }
    }
}
