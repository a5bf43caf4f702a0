//! Answers the other ledger nodes.

use std::io;
use std::time::{Duration, Instant};

use borsh::BorshSerialize;
use bucketlog_proof::error::check_limit;
use bucketlog_proof::lookup::MAX_PROGRESS_QUERIES;
use bucketlog_proof::{PublicKey, decode};
use bucketlog_rpc::{RaftService, Status, encode_bytes};
use bytes::Bytes;
use openraft::raft::VoteRequest;
use openraft::storage::Snapshot;
use tokio::time::timeout;

use super::callers::Reader;
use super::classes::ReadClass;
use super::heads::sign_root;
use super::read_barrier::confirm_read_index;
use super::replica::Replica;
use super::{Node, Phase};
use crate::raft::MAX_LOG_BYTES;
use crate::raft::clock::ClockReading;
use crate::raft::machine::describe_snapshot;
use crate::raft::messages::{
    Append, AppendReply, PROTOCOL_VERSION, Request, SnapshotChunk, VoteKind, VoteReply, is_open_request,
};
use crate::raft::snapshot::SnapshotData;
use crate::raft::types::{LogId, Vote};
use crate::state::Command;

/// A follower that applies more slowly than it receives refuses entries at this size, which no leader's log reaches.
const MAX_FOLLOWER_LOG_BYTES: u64 = MAX_LOG_BYTES / 2 * 3;
const LEADERSHIP_POLL_INTERVAL: Duration = Duration::from_millis(100);

impl RaftService for Node {
    async fn exchange(&self, caller: PublicKey, request: Bytes) -> Result<Bytes, Status> {
        if !is_open_request(&request) && !self.is_ledger_node(&caller) {
            return Err(Status::permission_denied(format!("key {caller} is not a ledger node")));
        }
        // On this status, a caller asks for the current configuration.
        if !is_open_request(&request) && matches!(*self.phase.read(), Phase::Retired) {
            return Err(Status::permission_denied("the node has left the ledger"));
        }
        let Some(request) = request.strip_prefix(&[PROTOCOL_VERSION]) else {
            return Err(Status::invalid_argument(
                "the nodes run releases with different ledger rules; upgrade all of them",
            ));
        };
        let request = decode(request).map_err(|error| Status::invalid_argument(error.to_string()))?;
        self.handle_request(caller, request).await.map_err(|error| Status::unavailable(error.to_string()))
    }
}

impl Node {
    async fn handle_request(&self, caller: PublicKey, request: Request) -> io::Result<Bytes> {
        if let Request::Membership(membership) = &request {
            self.peers.learn_membership(membership).map_err(io::Error::other)?;
            return Ok(encode_reply(self.create_membership_status()));
        }
        if let Request::AcceptLoss(acceptance) = request {
            self.handle_acceptance(acceptance);
            return Ok(encode_reply(()));
        }
        let replica = match (&*self.phase.read(), &request) {
            (Phase::Running(replica), _) => replica.clone(),
            (Phase::Starting(report, _), Request::Report) => {
                return Ok(encode_reply(self.peers.complete_report((**report).clone())));
            }
            (Phase::Retired, _) => return Err(io::Error::other("the node has left the ledger")),
            (Phase::Starting(..), Request::Resume(survey)) => {
                tracing::warn!(?survey, "an operator asserts that these nodes' disks are current");
                *self.operator_survey.lock() = Some(survey.clone());
                return Ok(encode_reply(()));
            }
            (Phase::Starting(_, reason), _) => {
                return Err(io::Error::other(format!("the node is recovering: {reason}")));
            }
            (Phase::Closed, _) => return Err(io::Error::other("the node's storage is closed")),
        };
        Ok(match request {
            Request::Append(append) => {
                let ids = append.previous_id.into_iter().chain(append.entries.iter().map(|entry| entry.id));
                // The vote is read last, because a later leader can replace a deposed one's entries at any time.
                if replica.log.contradicts_commits(ids) && append.vote >= replica.log.get_bounds().0.vote {
                    return Err(self.refuse_leader(&replica, append.vote).await);
                }
                encode_reply(handle_append(&replica, append).await?)
            }
            Request::Synced(id) => {
                let sender = self.list_nodes().into_iter().find(|node| node.key == caller);
                let (commits, peer_id) = (replica.log.commits.clone(), sender.map(|node| (node.index, id)));
                let write_file = move || Ok(commits.update_commits(|commits| commits.peer_ids.extend(peer_id))?);
                encode_reply(replica.monitor.run_blocking(write_file).await?)
            }
            Request::Vote { vote, last_id, kind } => encode_reply(handle_vote(&replica, vote, last_id, kind).await?),
            Request::Snapshot(chunk) => {
                let start_time = Instant::now();
                let vote = self.handle_snapshot_chunk(&replica, chunk).await?;
                encode_reply((vote, start_time.elapsed().as_millis() as u64))
            }
            Request::Report => encode_reply(replica.create_report()),
            Request::Resume(_) | Request::Membership(_) | Request::AcceptLoss(_) => encode_reply(()),
            Request::Consent(change) => {
                drop(replica);
                encode_reply(self.commit_consent(caller, change).await)
            }
            Request::SignChange { applied_index } => encode_reply(self.sign_change(&replica, applied_index).await?),
            Request::Root { applied_index, size } => {
                encode_reply(sign_root(self, &replica, applied_index, size).await?)
            }
            Request::Progress(queries) => {
                drop(replica);
                check_limit("query count", queries.len(), MAX_PROGRESS_QUERIES).map_err(io::Error::other)?;
                let reader = Reader { class: ReadClass::Provider, budget: None };
                encode_reply(self.sign_progress(&reader, queries).await.map_err(io::Error::other)?)
            }
            Request::ReadIndex => encode_reply(confirm_read_index(&replica.raft).await?),
            Request::Barrier => encode_reply(commit_barrier(&replica).await?),
            Request::Submit { transaction, is_provider } => {
                drop(replica);
                encode_reply(self.execute_forwarded_transaction(*transaction, is_provider).await)
            }
        })
    }

    async fn handle_snapshot_chunk(&self, replica: &Replica, chunk: SnapshotChunk) -> io::Result<Vote> {
        let (own_vote, vote) = (replica.log.get_bounds().0.vote, chunk.vote);
        if own_vote > vote {
            return Ok(own_vote);
        }
        let _request = replica.leader_contact.start_request();
        let Some(store) = replica.snapshot_receiver.receive_chunk(chunk).await? else { return Ok(own_vote) };
        let committed_id = replica.log.commits.get_own_id();
        let read_tree = move || {
            let id = store.get_applied_id()?;
            Ok((
                id,
                store.get_roster()?,
                id.index >= committed_id.index && store.has_replaced_entry(committed_id)?,
                store,
            ))
        };
        let (id, roster, is_replaced, store) = replica.monitor.run_blocking(read_tree).await?;
        if is_replaced || replica.log.contradicts_commits([id].into_iter()) {
            return Err(self.refuse_leader(replica, vote).await);
        }
        let meta = describe_snapshot(id, &replica.publisher.complete_roster(roster));
        if let Some(index) = replica.log.find_conflicting_index(id) {
            // openraft 0.10.2 keeps a shorter tail of a higher term, which leaves a hole before the snapshot's end. An
            // append that names another predecessor at `index` removes the tail.
            let previous_id = Some(LogId { index, ..id });
            handle_append(replica, Append { vote, previous_id, entries: Vec::new(), committed_id: None }).await?;
        }
        let snapshot = Snapshot { meta, snapshot: SnapshotData::Received(store) };
        Ok(replica.raft.install_full_snapshot(vote.into(), snapshot).await.map_err(io::Error::other)?.vote.into())
    }
}

/// Fails once this node is not the leader. Its entry's result may then never be known.
async fn commit_barrier(replica: &Replica) -> io::Result<LogId> {
    let mut proposal = std::pin::pin!(replica.propose_command(Command::Tick));
    while replica.is_leader() {
        if let Ok(result) = timeout(LEADERSHIP_POLL_INTERVAL, &mut proposal).await {
            return Ok(result.map_err(io::Error::other)?.0);
        }
    }
    Err(io::Error::other(replica.create_redirect()))
}

async fn handle_append(replica: &Replica, append: Append) -> io::Result<AppendReply> {
    if !append.entries.is_empty() && replica.log.count_bytes_after(0) > MAX_FOLLOWER_LOG_BYTES {
        return Err(io::Error::other(format!("the log exceeds the limit of {MAX_FOLLOWER_LOG_BYTES} bytes")));
    }
    let (vote, committed_id) = (append.vote, append.committed_id);
    let _request = (vote >= replica.log.get_bounds().0.vote).then(|| replica.leader_contact.start_request());
    let result = replica.raft.append_entries(append.into()).await.map_err(io::Error::other)?;
    if let (Ok(_), Some(committed_id)) = (&result, committed_id) {
        replica.record_commit(vote, committed_id);
    }
    Ok(result.into())
}

/// Abstains if the node may have forgotten an entry that the candidate lacks.
async fn handle_vote(
    replica: &Replica,
    vote: Vote,
    last_id: Option<LogId>,
    kind: VoteKind,
) -> io::Result<Option<VoteReply>> {
    if !replica.is_voter() && !replica.bound.allows_vote(last_id.unwrap_or_default()) {
        return Ok(None);
    }
    let request = VoteRequest::new(vote.into(), last_id.map(Into::into));
    let response = match kind {
        VoteKind::PreVote => replica.raft.pre_vote(request).await,
        VoteKind::Vote => replica.raft.vote(request).await,
    };
    Ok(Some(response.map_err(io::Error::other)?.into()))
}

fn encode_reply(reply: impl BorshSerialize) -> Bytes {
    encode_bytes(&(ClockReading::read(), reply))
}

#[cfg(test)]
mod tests {
    use bucketlog_proof::{Genesis, LedgerNode, SigningKey, encode};
    use bucketlog_rpc::TlsIdentity;

    use super::*;
    use crate::LedgerConfig;
    use crate::raft::types::{Entry, Payload};
    use crate::storage::{Monitor, Storage, lock_directory};

    #[tokio::test]
    async fn a_snapshot_replaces_a_shorter_log_with_a_higher_term() {
        let (directory, keys) = (tempfile::tempdir().unwrap(), [(); 3].map(|()| SigningKey::generate()));
        let address = "127.0.0.1:0";
        let ledger_nodes = keys.iter().map(|key| LedgerNode { key: key.public_key(), address: address.to_owned() });
        let genesis = Genesis { ledger_nodes: ledger_nodes.collect(), ..Genesis::default() };
        let config = LedgerConfig::new(directory.path().into(), address.parse().unwrap(), address.parse().unwrap());
        let identity = TlsIdentity::new(&keys[0], genesis.network_id());
        let node = Node::new(config, keys[0].clone(), genesis, std::sync::Arc::new(|| None), identity).unwrap();
        let (monitor, _failures) = Monitor::new(lock_directory(directory.path()).unwrap().into());
        let storage = Storage::open(directory.path(), node.network, 1 << 20, monitor).unwrap();
        let publisher = node.create_publisher(&storage);
        let replica = Replica::start(&node, storage, publisher, Default::default(), Default::default()).await.unwrap();

        let build_id = |term, index| LogId { term, leader: 1, index };
        let build_vote = |term| Vote { term, candidate: 1, is_committed: true };
        let append_entries = async |term, previous_id, ids: &[LogId]| {
            let entries = ids.iter().map(|id| Entry { id: *id, payload: Payload::Blank }).collect();
            let append = Append { vote: build_vote(term), previous_id: Some(previous_id), entries, committed_id: None };
            assert!(matches!(handle_append(&replica, append).await.unwrap(), AppendReply::Accepted(_)));
        };
        append_entries(3, LogId::default(), &[build_id(1, 1), build_id(3, 2)]).await;
        for (chunk_index, rows) in (0..).zip([vec![(vec![0_u8], encode(&build_id(2, 6)))], Vec::new()]) {
            let compressed_rows = zstd::bulk::compress(&encode(&rows), 1).unwrap();
            let chunk = SnapshotChunk { vote: build_vote(4), transfer_id: 1, chunk_index, compressed_rows };
            node.handle_snapshot_chunk(&replica, chunk).await.unwrap();
        }
        append_entries(4, build_id(2, 6), &[build_id(2, 7), build_id(4, 8)]).await;
        let (bounds, last_id) = replica.log.get_bounds();
        assert_eq!((bounds.purged, last_id), (build_id(2, 6), build_id(4, 8)));
    }
}
