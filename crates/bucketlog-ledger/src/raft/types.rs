//! openraft's type parameters, and the Borsh form of its types for the log and the network.

use std::fmt;
use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use openraft::impls::leader_id_adv::LeaderId;
use openraft::type_config::alias::{LogIdOf, VoteOf};
use openraft::{EmptyNode, EntryPayload, Membership};

use crate::state::{BootClocks, Command, Outcome, Rejection};

/// A node's index in the genesis file.
pub type NodeIndex = u8;

openraft::declare_raft_types!(
    pub RaftTypes:
        D = StampedCommand,
        R = Result<Outcome, Rejection>,
        NodeId = NodeIndex,
        Node = EmptyNode,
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
/// The default is entry 0, which every node holds implicitly: the membership of the genesis file.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct LogId {
    pub term: u64,
    pub leader: NodeIndex,
    pub index: u64,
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

pub type RaftEntry =
    openraft::impls::Entry<LeaderId<u64, NodeIndex>, EntryPayload<StampedCommand, Membership<NodeIndex, EmptyNode>>>;

/// A log entry. Only a leader's first entry has no command.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Entry {
    pub id: LogId,
    #[borsh(serialize_with = "serialize_command", deserialize_with = "deserialize_command")]
    pub command: Option<StampedCommand>,
}

/// The tags 0 and 1 are those of the `Option` in the log's versions 1 to 3, whose commands have no `boot_clocks`.
fn serialize_command(command: &Option<StampedCommand>, writer: &mut impl io::Write) -> io::Result<()> {
    match command {
        None => 0u8.serialize(writer),
        Some(stamped) => (2u8, stamped).serialize(writer),
    }
}

fn deserialize_command(reader: &mut impl io::Read) -> io::Result<Option<StampedCommand>> {
    match u8::deserialize_reader(reader)? {
        0 => Ok(None),
        1 => {
            let (timestamp_ms, command) = BorshDeserialize::deserialize_reader(reader)?;
            Ok(Some(StampedCommand { timestamp_ms, command, boot_clocks: BootClocks::default() }))
        }
        2 => StampedCommand::deserialize_reader(reader).map(Some),
        tag => Err(io::Error::new(io::ErrorKind::InvalidData, format!("a log entry has the unknown tag {tag}"))),
    }
}

impl TryFrom<RaftEntry> for Entry {
    type Error = io::Error;

    fn try_from(entry: RaftEntry) -> io::Result<Self> {
        let command = match entry.payload {
            EntryPayload::Blank => None,
            EntryPayload::Normal(command) => Some(command),
            EntryPayload::Membership(_) => return Err(io::Error::other("the genesis file fixes the membership")),
        };
        Ok(Self { id: entry.log_id.into(), command })
    }
}

impl From<Entry> for RaftEntry {
    fn from(entry: Entry) -> Self {
        Self { log_id: entry.id.into(), payload: entry.command.map_or(EntryPayload::Blank, EntryPayload::Normal) }
    }
}
