//! Sends Raft requests to the other nodes.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use borsh::BorshDeserialize;
use bucketlog_proof::{Genesis, decode};
use bucketlog_rpc::{RaftClient, TlsIdentity, connect, describe_status, encode_bytes};
use openraft::EmptyNode;
use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::v2::RaftNetworkV2;
use openraft::network::{RPCOption, RaftNetworkFactory};
use openraft::raft::{AppendEntriesRequest, AppendResult, SnapshotResponse, VoteRequest, VoteResponse};
use openraft::type_config::alias::{SnapshotOf, VoteOf};
use parking_lot::Mutex;
use tokio::time::timeout;

use super::clock::ClusterClock;
use super::fence::PeerFences;
use super::messages::{Append, AppendReply, Request, VoteKind, VoteReply};
use super::snapshot::{SnapshotData, send_snapshot};
use super::types::{NodeIndex, RaftTypes};
use crate::storage::Monitor;

const APPEND_TIMEOUT: Duration = Duration::from_secs(5);
const CONTROL_TIMEOUT: Duration = Duration::from_secs(1);

/// Another ledger node.
#[derive(Clone)]
pub struct Peer {
    pub index: NodeIndex,
    /// Heartbeats and votes have their own connection, so they never wait behind entries.
    control_client: RaftClient,
    data_client: RaftClient,
    clock: Arc<ClusterClock>,
}

impl Peer {
    /// Returns every node of `genesis` except this one.
    pub fn list_all(identity: &TlsIdentity, genesis: &Genesis, clock: &Arc<ClusterClock>) -> Vec<Self> {
        let nodes = (0..).zip(&genesis.ledger_nodes).filter(|(_, node)| node.key != identity.public_key());
        nodes
            .map(|(index, node)| {
                let create_client = || RaftClient::new(connect(identity, &node.address, node.key));
                Self { index, control_client: create_client(), data_client: create_client(), clock: clock.clone() }
            })
            .collect()
    }

    /// Sends a request that is small and quick to answer.
    pub async fn send_control<T: BorshDeserialize>(&self, request: &Request) -> io::Result<T> {
        self.exchange(&self.control_client, request, CONTROL_TIMEOUT).await
    }

    pub async fn send_data<T: BorshDeserialize>(&self, request: &Request, limit: Duration) -> io::Result<T> {
        self.exchange(&self.data_client, request, limit).await
    }

    async fn exchange<T: BorshDeserialize>(
        &self,
        client: &RaftClient,
        request: &Request,
        limit: Duration,
    ) -> io::Result<T> {
        let result = timeout(limit, client.exchange(encode_bytes(request))).await?;
        let response = result.map_err(|status| io::Error::other(describe_status(&status)))?;
        let (unix_ms, reply) = decode::<(u64, T)>(&response).map_err(io::Error::other)?;
        self.clock.record_reading(self.index, unix_ms);
        Ok(reply)
    }
}

#[derive(Clone)]
pub struct Network {
    pub peers: Vec<Peer>,
    /// The index up to which the log is to be purged.
    pub purge_request_index: Arc<AtomicU64>,
    pub monitor: Monitor,
    pub fences: Arc<PeerFences>,
    /// When a node last accepted a part of a snapshot from this one.
    pub transfer_time: Arc<Mutex<Option<Instant>>>,
}

pub struct Connection {
    peer: Peer,
    network: Network,
}

impl RaftNetworkFactory<RaftTypes> for Network {
    type Network = Connection;

    async fn new_client(&mut self, target: NodeIndex, _: &EmptyNode) -> Connection {
        let peer = self.peers.iter().find(|peer| peer.index == target).expect("the membership is the genesis file's");
        Connection { peer: peer.clone(), network: self.clone() }
    }
}

impl Connection {
    async fn send_append(&self, append: Append) -> io::Result<AppendReply> {
        let Some(first_entry) = append.entries.first() else {
            return self.peer.send_control(&Request::Append(append)).await;
        };
        // openraft purges no entry that it is replicating, so a slow follower would make the log grow without limit.
        if first_entry.id.index <= self.network.purge_request_index.load(Ordering::Relaxed) {
            return Err(io::Error::other(format!("node {} lacks entries that are being purged", self.peer.index)));
        }
        self.peer.send_data(&Request::Append(append), APPEND_TIMEOUT).await
    }

    async fn send_vote(&self, request: Request) -> Result<VoteResponse<RaftTypes>, RPCError<RaftTypes>> {
        let (fence_id, reply): (u64, Option<VoteReply>) =
            self.peer.send_control(&request).await.map_err(report_unreachable)?;
        self.network.fences.record_fence_id(self.peer.index, fence_id);
        let describe_abstention = || io::Error::other(format!("node {} abstains", self.peer.index));
        Ok(reply.ok_or_else(|| report_unreachable(describe_abstention()))?.into())
    }
}

impl RaftNetworkV2<RaftTypes> for Connection {
    type SnapshotData = SnapshotData;

    async fn append_entries(
        &mut self,
        request: AppendEntriesRequest<RaftTypes>,
        _: RPCOption,
    ) -> Result<AppendResult<RaftTypes>, RPCError<RaftTypes>> {
        let append = request.try_into().map_err(report_unreachable)?;
        Ok(self.send_append(append).await.map_err(report_unreachable)?.into())
    }

    async fn vote(
        &mut self,
        request: VoteRequest<RaftTypes>,
        _: RPCOption,
    ) -> Result<VoteResponse<RaftTypes>, RPCError<RaftTypes>> {
        let fence_id = self.network.fences.get_election_fence_id(request.vote.into(), self.peer.index);
        let kind = VoteKind::Vote { fence_id: fence_id.map_err(report_unreachable)? };
        self.send_vote(Request::from_vote_request(request, kind)).await
    }

    async fn pre_vote(
        &mut self,
        request: VoteRequest<RaftTypes>,
        _: RPCOption,
    ) -> Result<VoteResponse<RaftTypes>, RPCError<RaftTypes>> {
        self.send_vote(Request::from_vote_request(request, VoteKind::PreVote)).await
    }

    async fn full_snapshot(
        &mut self,
        vote: VoteOf<RaftTypes>,
        snapshot: SnapshotOf<RaftTypes, SnapshotData>,
        cancel: impl Future<Output = ReplicationClosed> + Send + 'static,
        _: RPCOption,
    ) -> Result<SnapshotResponse<RaftTypes>, StreamingError<RaftTypes>> {
        tokio::select! {
            closed = cancel => Err(closed.into()),
            result = send_snapshot(&self.network, &self.peer, vote.into(), snapshot.snapshot) => {
                Ok(SnapshotResponse::new(result.map_err(report_unreachable)?.into()))
            }
        }
    }
}

/// Returns the error after which openraft pauses before it retries.
fn report_unreachable(error: io::Error) -> Unreachable<RaftTypes> {
    Unreachable::new(&error)
}
