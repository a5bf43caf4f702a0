//! The requests between ledger nodes. A response is this node's clocks followed by the type that the request names.

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_proof::{Membership, ProgressQuery, Transaction};
use bucketlog_rpc::ledger::MembershipChange;
use openraft::raft::{AppendEntriesRequest, AppendError, AppendResult, ConflictHint, VoteRequest, VoteResponse};

use super::rejoin::{Acceptance, Survey};
use super::types::{Entry, LogId, RaftTypes, Vote};
use crate::state::RulesVersion;

/// Precedes each request. Nodes whose latest rules differ refuse each other, so a leader can adopt its rules at once, and
/// no node receives a command that it would apply differently. The first release sent no such byte, and no tag this high.
pub const PROTOCOL_VERSION: u8 = 0x80 + RulesVersion::LATEST as u8;
/// The longest chain has about 70 KB.
const MAX_MEMBERSHIP_BYTES: usize = 128 << 10;

#[derive(BorshSerialize, BorshDeserialize)]
pub enum Request {
    /// The sender's latest configuration, which [any key may send](is_open_request). Answered with a `MembershipStatus`.
    Membership(Membership),
    /// Answered with [`AppendReply`].
    Append(Append),
    /// Answered with a [`VoteReply`], or with `None` by a node that abstains.
    Vote { vote: Vote, last_id: Option<LogId>, kind: VoteKind },
    /// Answered with the receiver's [`Vote`], and the milliseconds that it took, as a `u64`.
    Snapshot(SnapshotChunk),
    /// Answered with a [`NodeReport`](super::rejoin::NodeReport).
    Report,
    /// Asks the leader to commit a new entry. Answered with its [`LogId`].
    Barrier,
    /// An operator's survey, for a node that is starting. Answered with `()`.
    Resume(Survey),
    /// Asks the leader for the index that a follower must apply before a linearizable read. Answered with a `u64`.
    ReadIndex,
    /// Answered, once entry `applied_index` is applied, with the root of the first `size` records and the signature of
    /// that head, or with `None`.
    Root { applied_index: u64, size: u64 },
    /// A caller's transaction, for the leader. Answered with a `Result<Outcome, LedgerError>`.
    Submit { transaction: Box<Transaction>, is_provider: bool },
    /// Answered with a [`ProgressBatch`](bucketlog_proof::ProgressBatch), after a linearizable read.
    Progress(Vec<ProgressQuery>),
    /// An operator's consent, for the leader. Answered with a `Result<(), LedgerError>`.
    Consent(Option<MembershipChange>),
    /// Answered, once entry `applied_index` is applied, with the signature of the change that has begun.
    SignChange { applied_index: u64 },
    /// An operator's acceptance of a loss, which precedes the survey. Answered with `()`.
    AcceptLoss(Acceptance),
    /// A committed entry that the sender has synced. Answered with `()`.
    Synced(LogId),
}

/// Returns true if `bytes` are a version and a [`Request::Membership`]. It proves itself, and is how a node learns of
/// keys that joined while it was away.
pub fn is_open_request(bytes: &[u8]) -> bool {
    matches!(bytes, [PROTOCOL_VERSION, 0, membership @ ..] if membership.len() <= MAX_MEMBERSHIP_BYTES)
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub enum VoteKind {
    PreVote,
    Vote,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub struct Append {
    pub vote: Vote,
    pub previous_id: Option<LogId>,
    pub entries: Vec<Entry>,
    pub committed_id: Option<LogId>,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub enum AppendReply {
    Accepted(Option<LogId>),
    Conflict { id: LogId, hint: Option<Vec<LogId>> },
    HigherVote(Vote),
}

#[derive(BorshSerialize, BorshDeserialize)]
pub struct VoteReply {
    vote: Vote,
    last_id: Option<LogId>,
    is_granted: bool,
}

/// A part of the state. The last chunk has no rows.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct SnapshotChunk {
    pub vote: Vote,
    pub transfer_id: u64,
    pub chunk_index: u64,
    /// A list of keys and values, compressed with Zstandard.
    pub compressed_rows: Vec<u8>,
}

impl From<AppendEntriesRequest<RaftTypes>> for Append {
    fn from(request: AppendEntriesRequest<RaftTypes>) -> Self {
        Self {
            vote: request.vote.into(),
            previous_id: request.prev_log_id.map(Into::into),
            entries: request.entries.into_iter().map(Entry::from).collect(),
            committed_id: request.leader_commit.map(Into::into),
        }
    }
}

impl From<Append> for AppendEntriesRequest<RaftTypes> {
    fn from(append: Append) -> Self {
        Self {
            vote: append.vote.into(),
            prev_log_id: append.previous_id.map(Into::into),
            entries: append.entries.into_iter().map(Into::into).collect(),
            leader_commit: append.committed_id.map(Into::into),
        }
    }
}

impl From<AppendResult<RaftTypes>> for AppendReply {
    fn from(result: AppendResult<RaftTypes>) -> Self {
        match result {
            Ok(id) => Self::Accepted(id.map(Into::into)),
            Err(AppendError::Conflict { log_id, hint }) => Self::Conflict {
                id: log_id.into(),
                hint: hint.map(|hint| hint.log_ids.into_iter().map(Into::into).collect()),
            },
            Err(AppendError::HigherVote(vote)) => Self::HigherVote(vote.into()),
        }
    }
}

impl From<AppendReply> for AppendResult<RaftTypes> {
    fn from(reply: AppendReply) -> Self {
        match reply {
            AppendReply::Accepted(id) => Ok(id.map(Into::into)),
            AppendReply::Conflict { id, hint } => Err(AppendError::Conflict {
                log_id: id.into(),
                hint: hint.map(|ids| ConflictHint::new(ids.into_iter().map(Into::into).collect())),
            }),
            AppendReply::HigherVote(vote) => Err(AppendError::HigherVote(vote.into())),
        }
    }
}

impl Request {
    pub fn from_vote_request(request: VoteRequest<RaftTypes>, kind: VoteKind) -> Self {
        Self::Vote { vote: request.vote.into(), last_id: request.last_log_id.map(Into::into), kind }
    }
}

impl From<VoteResponse<RaftTypes>> for VoteReply {
    fn from(response: VoteResponse<RaftTypes>) -> Self {
        Self {
            vote: response.vote.into(),
            last_id: response.last_log_id.map(Into::into),
            is_granted: response.vote_granted,
        }
    }
}

impl From<VoteReply> for VoteResponse<RaftTypes> {
    fn from(reply: VoteReply) -> Self {
        Self { vote: reply.vote.into(), last_log_id: reply.last_id.map(Into::into), vote_granted: reply.is_granted }
    }
}
