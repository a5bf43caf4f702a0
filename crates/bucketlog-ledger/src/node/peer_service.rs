//! Answers the other ledger nodes.

use std::io;

use borsh::BorshSerialize;
use bucketlog_proof::{PublicKey, decode};
use bucketlog_rpc::{RaftService, Status, encode_bytes};
use bytes::Bytes;
use openraft::raft::{AppendError, VoteRequest};
use openraft::storage::Snapshot;

use super::read_barrier::confirm_read_index;
use super::replica::Replica;
use super::{Node, Phase};
use crate::raft::MAX_LOG_BYTES;
use crate::raft::clock::read_system_clock_ms;
use crate::raft::fence::Fence;
use crate::raft::machine::describe_snapshot;
use crate::raft::messages::{Append, AppendReply, Request, SnapshotChunk, VoteKind, VoteReply};
use crate::raft::snapshot::SnapshotData;
use crate::raft::types::{LogId, Vote};
use crate::state::Command;

/// A follower that applies more slowly than it receives refuses entries at this size, which no leader's log reaches.
const MAX_FOLLOWER_LOG_BYTES: u64 = MAX_LOG_BYTES / 2 * 3;

impl RaftService for Node {
    async fn exchange(&self, caller: PublicKey, request: Bytes) -> Result<Bytes, Status> {
        if !self.is_ledger_node(&caller) {
            return Err(Status::permission_denied(format!("key {caller} is not a ledger node")));
        }
        let request = decode(&request).map_err(|error| Status::invalid_argument(error.to_string()))?;
        self.handle_request(request).await.map_err(|error| Status::unavailable(error.to_string()))
    }
}

impl Node {
    async fn handle_request(&self, request: Request) -> io::Result<Bytes> {
        if let Request::Fence { min_term } = request {
            self.fence.raise_fence(min_term).await;
        }
        let replica = match (&*self.phase.read(), &request) {
            (Phase::Running(replica), _) => replica.clone(),
            (Phase::Starting(report), Request::Report | Request::Fence { .. }) => return Ok(encode_reply(report)),
            (Phase::Starting(_) | Phase::Closed, _) => return Err(io::Error::other("the node is recovering")),
        };
        Ok(match request {
            Request::Append(append) => encode_reply(handle_append(&replica, &self.fence, append).await?),
            Request::Vote { vote, last_id, kind } => {
                encode_reply(handle_vote(&replica, &self.fence, vote, last_id, kind).await?)
            }
            Request::Snapshot(chunk) => encode_reply(self.handle_snapshot_chunk(&replica, chunk).await?),
            Request::Report | Request::Fence { .. } => encode_reply(replica.create_report()),
            Request::ReadIndex => encode_reply(confirm_read_index(&replica.raft).await?),
            Request::Barrier => encode_reply(replica.propose_command(Command::Tick).await.map_err(io::Error::other)?.0),
        })
    }

    async fn handle_snapshot_chunk(&self, replica: &Replica, chunk: SnapshotChunk) -> io::Result<Vote> {
        let (own_vote, vote) = (replica.log.get_bounds().0.vote, chunk.vote);
        if own_vote > vote {
            return Ok(own_vote);
        }
        replica.record_leader_contact();
        let Some(store) = replica.snapshot_receiver.receive_chunk(chunk).await? else { return Ok(own_vote) };
        let (id, store) = replica.monitor.run_blocking(move || Ok((store.get_applied_id()?, store))).await?;
        let snapshot =
            Snapshot { meta: describe_snapshot(id, self.get_node_count()), snapshot: SnapshotData::Received(store) };
        Ok(replica.raft.install_full_snapshot(vote.into(), snapshot).await.map_err(io::Error::other)?.vote.into())
    }
}

async fn handle_append(replica: &Replica, fence: &Fence, append: Append) -> io::Result<AppendReply> {
    if !append.entries.is_empty() && replica.log.count_bytes_after(0) > MAX_FOLLOWER_LOG_BYTES {
        return Err(io::Error::other(format!("the log exceeds the limit of {MAX_FOLLOWER_LOG_BYTES} bytes")));
    }
    let (vote, committed_id) = (append.vote, append.committed_id);
    let fence = fence.lock_state().await;
    if let Some(higher_vote) = fence.find_higher_vote(vote) {
        return Ok(AppendReply::HigherVote(higher_vote));
    }
    let result = replica.raft.append_entries(append.into()).await.map_err(io::Error::other)?;
    if !matches!(result, Err(AppendError::HigherVote(_))) {
        replica.record_leader_contact();
    }
    if let (Ok(_), Some(committed_id)) = (&result, committed_id) {
        replica.record_commit(vote, committed_id);
    }
    Ok(result.into())
}

/// Abstains if the node may have forgotten an entry that the candidate lacks, or if the election predates the fence.
async fn handle_vote(
    replica: &Replica,
    fence: &Fence,
    vote: Vote,
    last_id: Option<LogId>,
    kind: VoteKind,
) -> io::Result<(u64, Option<VoteReply>)> {
    let fence = fence.lock_state().await;
    let may_vote = replica.is_voter() || replica.floor.allows_votes && last_id >= Some(replica.floor.last_id);
    let request = VoteRequest::new(vote.into(), last_id.map(Into::into));
    let response = match kind {
        VoteKind::PreVote if may_vote => replica.raft.pre_vote(request).await,
        VoteKind::Vote { fence_id } if may_vote && fence_id == Some(fence.id) => replica.raft.vote(request).await,
        _ => return Ok((fence.id, None)),
    };
    Ok((fence.id, Some(response.map_err(io::Error::other)?.into())))
}

fn encode_reply(reply: impl BorshSerialize) -> Bytes {
    encode_bytes(&(read_system_clock_ms(), reply))
}
