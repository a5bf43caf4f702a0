//! Decides when a starting node may take part in Raft. Its disk may be empty or old, and Raft assumes it is neither.
//!
//! Before Raft starts, the node finds a [`Floor`] that covers every vote and acknowledgement that it may have
//! forgotten. It then accepts entries, and becomes a voter once its log has reached the floor.

use std::io;
use std::time::{Duration, Instant};

use futures::stream::{FuturesUnordered, StreamExt};
use tokio::time::{sleep, timeout};

use super::Node;
use super::replica::Replica;
use crate::raft::messages::{NodeReport, Request};
use crate::raft::network::Peer;
use crate::raft::types::{LogId, Vote};
use crate::storage::{Storage, delete_quarantined_data};

/// How long a node with its original files looks for a floor before it trusts them.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_millis(1500);
/// How long such a node waits for a surveyed entry, which may be uncommitted and on a node that has since failed.
const SURVEY_FLOOR_TIMEOUT: Duration = Duration::from_secs(3);
const POLL_INTERVAL: Duration = Duration::from_millis(50);
const WARNING_INTERVAL: Duration = Duration::from_secs(10);

/// An upper bound on what this node promised before it started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Floor {
    pub vote: Vote,
    pub last_id: LogId,
    /// Whether the node votes, before it has caught up, for a candidate whose log has reached `last_id`. That is safe,
    /// and is allowed where an election may need this node's vote.
    pub allows_votes: bool,
    /// When the node stops waiting for `last_id`.
    deadline: Option<Instant>,
}

pub fn describe_storage(storage: &Storage) -> NodeReport {
    let (bounds, last_id) = storage.log.get_bounds();
    let last_id = last_id.max(storage.applied_id);
    NodeReport {
        vote: bounds.vote,
        last_id,
        is_leader: false,
        is_voter: false,
        is_empty: !storage.is_original && last_id == LogId::default(),
        is_replacing_corrupt_data: storage.is_replacing_corrupt_data,
    }
}

/// Returns once a floor is known. That needs a majority of the other nodes, or all nodes, or the original files.
pub async fn find_floor(node: &Node, own_report: NodeReport, is_original: bool) -> Floor {
    let is_trusted = is_original && !node.config.is_disk_untrusted;
    let search = async {
        let mut warning_time = Instant::now() + 2 * CONFIRMATION_TIMEOUT;
        loop {
            match query_peers(node, own_report, is_trusted).await {
                Ok(floor) => return floor,
                Err(reason) if Instant::now() > warning_time => {
                    tracing::warn!(reason, "the disk is new, copied or corrupt, so this node waits for the others");
                    warning_time = Instant::now() + WARNING_INTERVAL;
                }
                Err(_) => {}
            }
            sleep(POLL_INTERVAL).await;
        }
    };
    if is_trusted { timeout(CONFIRMATION_TIMEOUT, search).await.unwrap_or_default() } else { search.await }
}

/// Asks every other node for its report, and any leader for a barrier.
async fn query_peers(node: &Node, own_report: NodeReport, is_trusted: bool) -> Result<Floor, &'static str> {
    let mut queries: FuturesUnordered<_> = node.peers.iter().map(query_peer).collect();
    let mut reports = vec![own_report];
    while let Some(answer) = queries.next().await {
        match answer {
            Some((_, Some(barrier_id))) => return Ok(derive_barrier_floor(barrier_id, is_trusted)),
            Some((report, None)) => reports.push(report),
            None => {}
        }
    }
    if reports.len() <= node.peers.len() {
        return Err("no leader committed a barrier, and not all nodes answered");
    }
    let floor = derive_survey_floor(&reports, node.config.is_data_loss_accepted)?;
    Ok(Floor { deadline: is_trusted.then(|| Instant::now() + SURVEY_FLOOR_TIMEOUT), ..floor })
}

async fn query_peer(peer: &Peer) -> Option<(NodeReport, Option<LogId>)> {
    let report: NodeReport = peer.send_control(&Request::Report).await.ok()?;
    let barrier_id = if report.is_leader { peer.send_control(&Request::Barrier).await.ok() } else { None };
    Some((report, barrier_id))
}

/// Returns the floor of an entry that was proposed after this node started, and committed without it.
///
/// The entry follows everything that can be committed with this node's old acknowledgements. No election can be won
/// with its old votes either: the majority that holds the entry rejects a candidate that lacks it.
fn derive_barrier_floor(id: LogId, is_trusted: bool) -> Floor {
    let vote = Vote { term: id.term, candidate: id.leader, is_committed: true };
    Floor { vote, last_id: id, allows_votes: is_trusted, deadline: None }
}

/// Returns the floor of the reports of all nodes, which include every candidate and leader that this node answered.
///
/// A new network is the case in which all nodes are empty.
fn derive_survey_floor(reports: &[NodeReport], is_data_loss_accepted: bool) -> Result<Floor, &'static str> {
    let is_majority =
        |predicate: fn(&&NodeReport) -> bool| reports.iter().filter(predicate).count() > reports.len() / 2;
    if is_majority(|report| report.is_voter) {
        return Err("the other nodes are electing a leader");
    }
    let vote = reports.iter().map(|report| report.vote).max().unwrap_or_default();
    let last_id = reports.iter().map(|report| report.last_id).max().unwrap_or_default();
    let has_history = last_id > LogId::default() || reports.iter().any(|report| report.is_replacing_corrupt_data);
    if has_history && is_majority(|report| report.is_empty) && !is_data_loss_accepted {
        return Err("a majority of the nodes lost their data; restore their disks, or set is_data_loss_accepted");
    }
    Ok(Floor { vote, last_id, allows_votes: true, deadline: None })
}

/// Makes the node a voter once its log has reached the floor.
pub async fn catch_up(node: &Node, replica: &Replica) -> io::Result<()> {
    let Floor { last_id, deadline, .. } = replica.floor;
    while replica.log.get_bounds().1 < last_id && deadline.is_none_or(|deadline| Instant::now() < deadline) {
        sleep(POLL_INTERVAL).await;
    }
    replica.log.mark_original().await?;
    replica.enable_voting();
    tracing::info!(floor = ?last_id, "the ledger node is a voter");
    let directory = node.config.data_directory.clone();
    replica.monitor.run_blocking(move || Ok(delete_quarantined_data(&directory)?)).await
}
