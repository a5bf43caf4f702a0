//! Sends Raft requests to the other nodes.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use borsh::BorshDeserialize;
use bucketlog_proof::{Member, PublicKey, decode};
use bucketlog_rpc::{Code, Connector, RaftClient, TlsIdentity, connect_through, describe_status, encode_bytes};
use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::v2::RaftNetworkV2;
use openraft::network::{RPCOption, RaftNetworkFactory};
use openraft::raft::{AppendEntriesRequest, AppendResult, SnapshotResponse, VoteRequest, VoteResponse};
use openraft::type_config::alias::{SnapshotOf, VoteOf};
use parking_lot::Mutex;
use tokio::time::timeout;

use super::clock::{ClockReading, ClusterClock};
use super::messages::{Append, AppendReply, PROTOCOL_VERSION, Request, VoteKind, VoteReply};
use super::peers::Peers;
use super::rejoin::NodeReport;
use super::snapshot::{SnapshotData, send_snapshot};
use super::types::{LogId, NodeIndex, RaftTypes};
use crate::storage::Monitor;
use crate::storage::log::Log;

/// For a request that waits for the receiver's disk.
const SYNC_TIMEOUT: Duration = Duration::from_secs(5);
const MIN_BYTES_PER_SECOND: f64 = 64_000.0;
/// A small request may take this long plus four round trips: its own, and those of a commit that waits for another.
const CONTROL_TIMEOUT: Duration = Duration::from_secs(1);
/// A barrier takes a whole commit. A leader that cannot commit refuses it when it steps down.
const BARRIER_TIMEOUT: Duration = Duration::from_secs(30);
/// The round trip is the lowest of this many measurements, which excludes handshakes and short stalls.
const ROUND_TRIP_SAMPLE_COUNT: usize = 3;

/// Another ledger node.
#[derive(Clone)]
pub struct Peer {
    pub index: NodeIndex,
    pub key: PublicKey,
    /// Heartbeats and votes have their own connection, so they never wait behind entries.
    control_client: RaftClient,
    data_client: RaftClient,
    /// For the forwarded transactions of clients, and of providers.
    transaction_clients: [RaftClient; 2],
    clock: Arc<ClusterClock>,
    observations: Arc<Mutex<Observations>>,
}

#[derive(Default)]
struct Observations {
    /// The latest report, and whether it answered the latest request.
    report: Option<(NodeReport, bool)>,
    round_trips: VecDeque<Duration>,
}

impl Peer {
    /// Connects on first use.
    pub fn new(identity: &TlsIdentity, node: &Member, connector: Arc<dyn Connector>, clock: Arc<ClusterClock>) -> Self {
        let create_client = || RaftClient::new(connect_through(connector.clone(), identity, &node.address, node.key));
        Self {
            index: node.index,
            key: node.key,
            control_client: create_client(),
            data_client: create_client(),
            transaction_clients: [create_client(), create_client()],
            clock,
            observations: Arc::default(),
        }
    }

    /// Asks for the node's report, and measures the round trip.
    pub async fn request_report(&self) -> io::Result<NodeReport> {
        let start_time = Instant::now();
        let result = self.send_control::<NodeReport>(&Request::Report).await;
        let Observations { report, round_trips } = &mut *self.observations.lock();
        if let Ok(answer) = &result {
            *report = Some((answer.clone(), true));
            round_trips.truncate(ROUND_TRIP_SAMPLE_COUNT - 1);
            round_trips.push_front(start_time.elapsed());
        } else if let Some((_, is_reachable)) = report {
            *is_reachable = false;
        }
        result
    }

    /// Returns the latest report, and whether the node answered the latest request for one.
    pub fn get_latest_report(&self) -> Option<(NodeReport, bool)> {
        self.observations.lock().report.clone()
    }

    /// Lists the nodes in the latest report, if it answered the latest request and its log ends after `last_id`.
    pub fn list_nodes_after(&self, last_id: LogId) -> Vec<Member> {
        match &self.observations.lock().report {
            Some((report, true)) if report.last_id > last_id => report.nodes.clone(),
            _ => Vec::new(),
        }
    }

    /// Returns true if the node was a voter when it answered the latest request for a report.
    pub fn is_voter(&self) -> bool {
        self.get_latest_report().is_some_and(|(report, is_reachable)| is_reachable && report.is_voter)
    }

    pub fn get_round_trip(&self) -> Duration {
        self.observations.lock().round_trips.iter().copied().min().unwrap_or_default().min(CONTROL_TIMEOUT)
    }

    /// Sends a request that is small and quick to answer.
    pub async fn send_control<T: BorshDeserialize>(&self, request: &Request) -> io::Result<T> {
        self.exchange(&self.control_client, request, CONTROL_TIMEOUT + 4 * self.get_round_trip()).await
    }

    pub async fn send_data<T: BorshDeserialize>(&self, request: &Request, limit: Duration) -> io::Result<T> {
        self.exchange(&self.data_client, request, limit).await
    }

    pub async fn send_transaction<T: BorshDeserialize>(
        &self,
        request: &Request,
        is_provider: bool,
        limit: Duration,
    ) -> io::Result<T> {
        self.exchange(&self.transaction_clients[usize::from(is_provider)], request, limit).await
    }

    /// Returns the ID of a new entry that the node has committed as the leader.
    pub async fn request_barrier(&self) -> io::Result<LogId> {
        self.exchange(&self.control_client, &Request::Barrier, BARRIER_TIMEOUT).await
    }

    async fn exchange<T: BorshDeserialize>(
        &self,
        client: &RaftClient,
        request: &Request,
        limit: Duration,
    ) -> io::Result<T> {
        let start_time = Instant::now();
        let result = timeout(limit, client.exchange(encode_bytes(&(PROTOCOL_VERSION, request)))).await?;
        let response = result.map_err(|status| match status.code() {
            Code::PermissionDenied => io::Error::new(io::ErrorKind::PermissionDenied, describe_status(&status)),
            _ => io::Error::other(describe_status(&status)),
        })?;
        let (reading, reply) = decode::<(ClockReading, T)>(&response).map_err(io::Error::other)?;
        self.clock.record_reading(self.index, reading.unix_ms);
        self.clock.record_boot_time(self.index, reading.boot_time, start_time.elapsed());
        Ok(reply)
    }
}

#[derive(Clone)]
pub struct Network {
    pub peers: Arc<Peers>,
    pub log: Log,
    /// The index up to which the log is to be purged.
    pub purge_request_index: Arc<AtomicU64>,
    pub monitor: Monitor,
    /// When a node last accepted a part of a snapshot from this one.
    pub transfer_time: Arc<Mutex<Option<Instant>>>,
}

pub struct Connection {
    peer: Peer,
    network: Network,
}

impl RaftNetworkFactory<RaftTypes> for Network {
    type Network = Connection;

    async fn new_client(&mut self, _: NodeIndex, node: &Member) -> Connection {
        Connection { peer: self.peers.get_peer(node), network: self.clone() }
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
        // A node cannot campaign once its log has its own removal, so it must not hold that entry while others lack it.
        if self
            .network
            .log
            .list_rosters_after(0)
            .last()
            .is_some_and(|(_, roster)| !roster.get_roles().nodes.contains(self.peer.index))
        {
            return Err(io::Error::other(format!("node {} is being removed", self.peer.index)));
        }
        let upload_time = estimate_upload_time(borsh::object_length(&append)?);
        self.peer.send_data(&Request::Append(append), SYNC_TIMEOUT + upload_time).await
    }

    async fn send_vote(&self, request: Request) -> Result<VoteResponse<RaftTypes>, RPCError<RaftTypes>> {
        let reply: Option<VoteReply> =
            self.peer.exchange(&self.peer.control_client, &request, SYNC_TIMEOUT).await.map_err(report_unreachable)?;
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
        Ok(self.send_append(request.into()).await.map_err(report_unreachable)?.into())
    }

    async fn vote(
        &mut self,
        request: VoteRequest<RaftTypes>,
        _: RPCOption,
    ) -> Result<VoteResponse<RaftTypes>, RPCError<RaftTypes>> {
        self.send_vote(Request::from_vote_request(request, VoteKind::Vote)).await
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

/// Returns how long `byte_count` bytes take on the slowest supported link.
fn estimate_upload_time(byte_count: usize) -> Duration {
    Duration::from_secs_f64(byte_count as f64 / MIN_BYTES_PER_SECOND)
}

/// Returns the error after which openraft pauses before it retries.
fn report_unreachable(error: io::Error) -> Unreachable<RaftTypes> {
    Unreachable::new(&error)
}
