//! Decides when a starting node may take part in Raft. Its disk may be empty or old, and Raft assumes it is neither.
//!
//! Before Raft starts, the node finds a [`Floor`] that covers every vote and acknowledgement that it may have
//! forgotten. It then accepts entries, and becomes a voter once its log has reached the floor.

use std::io;
use std::time::{Duration, Instant};

use futures::future::join_all;
use futures::stream::{FuturesUnordered, StreamExt};
use tokio::time::sleep;

use super::Node;
use super::replica::Replica;
use crate::raft::messages::{NodeReport, Request};
use crate::raft::network::Peer;
use crate::raft::types::{LogId, Vote};
use crate::storage::log::Log;
use crate::storage::{Storage, delete_quarantined_data};

/// How long a node waits for a barrier or for all nodes before it turns to a method that tolerates fewer rollbacks.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_millis(1500);
/// How long a node without a leader waits for a surveyed entry, which may be uncommitted and on a node that has failed.
const SURVEY_FLOOR_TIMEOUT: Duration = Duration::from_secs(5);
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
    /// True if `last_id` is from a survey, and so may never be committed.
    is_surveyed: bool,
}

pub fn describe_storage(storage: &Storage) -> NodeReport {
    let (bounds, last_id) = storage.log.get_bounds();
    let last_id = last_id.max(storage.applied_id);
    NodeReport {
        vote: bounds.vote,
        last_id,
        is_leader: false,
        is_voter: false,
        is_original: storage.is_original,
        is_empty: !storage.is_original && last_id == LogId::default(),
        is_replacing_corrupt_data: storage.is_replacing_corrupt_data,
    }
}

/// Returns once a floor is known. That needs a majority of the other nodes, or one node more than a majority.
pub async fn find_floor(node: &Node, own_report: NodeReport, log: &Log) -> Floor {
    let voter_position = node.voter_position.lock().as_ref().map(|position| *position.lock());
    if own_report.is_original && voter_position.is_some_and(|position| position <= *log.synced_position.lock()) {
        // This process wrote the log itself, so it knows that the files lack nothing.
        return Floor::default();
    }
    let confirmation_deadline = Instant::now() + CONFIRMATION_TIMEOUT;
    let mut warning_time = confirmation_deadline + CONFIRMATION_TIMEOUT;
    loop {
        let is_overdue = Instant::now() > confirmation_deadline;
        if is_overdue && own_report.is_original && node.config.is_disk_trusted {
            return Floor::default();
        }
        match query_peers(node, own_report, is_overdue).await {
            Ok(floor) => return floor,
            Err(reason) if Instant::now() > warning_time => {
                tracing::warn!(reason, "this node waits until other nodes confirm that its disk is current");
                warning_time = Instant::now() + WARNING_INTERVAL;
            }
            Err(_) => {}
        }
        sleep(POLL_INTERVAL).await;
    }
}

/// Asks every other node for its report, and any leader for a barrier.
async fn query_peers(node: &Node, own_report: NodeReport, may_omit_nodes: bool) -> Result<Floor, &'static str> {
    let mut queries: FuturesUnordered<_> = node.peers.iter().map(query_peer).collect();
    let mut reports = vec![own_report];
    while let Some(answer) = queries.next().await {
        match answer {
            Some((_, Some(barrier_id))) => return Ok(derive_barrier_floor(barrier_id, own_report.is_original)),
            Some((report, None)) => reports.push(report),
            None => {}
        }
    }
    let node_count = node.peers.len() + 1;
    if reports.iter().filter(|report| report.is_voter).count() > node_count / 2 {
        return Err("the other nodes are electing a leader");
    }
    if reports.len() == node_count {
        // The nodes that kept their data may start, because they are then no majority.
        if own_report.is_empty && !node.config.is_data_loss_accepted {
            check_data_loss(&reports)?;
        }
        return Ok(derive_survey_floor(&reports));
    }
    if !may_omit_nodes || !has_reliable_majority(&reports, node_count) {
        return Err(if reports.iter().all(|report| report.is_empty) {
            "a new network needs all of its nodes; start the others, and check their addresses in network_file"
        } else {
            "too few nodes are up to rule out a rollback; start another node, or see is_disk_trusted"
        });
    }
    survey_behind_fence(node, own_report, derive_survey_floor(&reports).vote.term.saturating_add(1)).await
}

/// Repeats a survey that omits nodes, after making it impossible for those to use this node's forgotten answers.
async fn survey_behind_fence(node: &Node, own_report: NodeReport, min_term: u64) -> Result<Floor, &'static str> {
    node.fence.raise_fence(min_term).await;
    let request = Request::Fence { min_term };
    let answers = join_all(node.peers.iter().map(|peer| peer.send_control(&request))).await;
    let reports: Vec<NodeReport> = answers.into_iter().flatten().chain([own_report]).collect();
    let floor = derive_survey_floor(&reports);
    // A leader in `min_term` or later may have been elected just before the fence.
    if floor.vote.term >= min_term || !has_reliable_majority(&reports, node.peers.len() + 1) {
        return Err("the other nodes changed during the survey");
    }
    Ok(floor)
}

/// Returns true if a majority of all nodes have reported everything that they promised, even if one of the nodes that
/// have just started was rolled back together with its file metadata.
fn has_reliable_majority(reports: &[NodeReport], node_count: usize) -> bool {
    let voter_count = reports.iter().filter(|report| report.is_voter).count();
    let unconfirmed_count = reports.iter().filter(|report| !report.is_voter && report.is_original).count();
    voter_count + unconfirmed_count.saturating_sub(1) > node_count / 2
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
fn derive_barrier_floor(id: LogId, is_original: bool) -> Floor {
    let vote = Vote { term: id.term, candidate: id.leader, is_committed: true };
    Floor { vote, last_id: id, allows_votes: is_original, is_surveyed: false }
}

/// Returns the floor of a survey, whose reports include every election and entry that this node helped to decide.
fn derive_survey_floor(reports: &[NodeReport]) -> Floor {
    let vote = reports.iter().map(|report| report.vote).max().unwrap_or_default();
    let last_id = reports.iter().map(|report| report.last_id).max().unwrap_or_default();
    Floor { vote, last_id, allows_votes: true, is_surveyed: true }
}

/// Checks the reports of all nodes. A new network is the case in which all of them are empty.
fn check_data_loss(reports: &[NodeReport]) -> Result<(), &'static str> {
    let has_history =
        reports.iter().any(|report| report.last_id > LogId::default() || report.is_replacing_corrupt_data);
    let is_majority_empty = reports.iter().filter(|report| report.is_empty).count() > reports.len() / 2;
    if has_history && is_majority_empty {
        return Err("a majority of the nodes lost their data; restore their disks, or set is_data_loss_accepted");
    }
    Ok(())
}

/// Makes the node a voter once its log has reached the floor. Fails if the floor must be found again.
pub async fn catch_up(node: &Node, replica: &Replica) -> io::Result<()> {
    let Floor { last_id, is_surveyed, .. } = replica.floor;
    while replica.log.get_bounds().1 < last_id {
        if is_surveyed && replica.leader_contact_time.lock().elapsed() > SURVEY_FLOOR_TIMEOUT {
            return Err(io::Error::other(format!("no leader has sent the surveyed entry {last_id:?}")));
        }
        sleep(POLL_INTERVAL).await;
    }
    replica.log.mark_original().await?;
    replica.enable_voting();
    tracing::info!(floor = ?last_id, "the ledger node is a voter");
    let directory = node.config.data_directory.clone();
    replica.monitor.run_blocking(move || Ok(delete_quarantined_data(&directory)?)).await
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_survey_discounts_one_restarted_node_and_every_replaced_disk() {
        let build_report = |state: char| NodeReport {
            vote: Vote::default(),
            last_id: LogId::default(),
            is_leader: false,
            is_voter: state == 'v',
            is_original: state == 'o',
            is_empty: state == 'e',
            is_replacing_corrupt_data: false,
        };
        // `v` is a voter, `o` has restarted with its original files, `c` with a copy, and `e` with an empty disk.
        let accepted = ["oooo", "ooov", "oovv"];
        for states in accepted.into_iter().chain(["ooo", "ovv", "eooo", "covv", "eevv"]) {
            let reports: Vec<_> = states.chars().map(build_report).collect();
            assert_eq!(has_reliable_majority(&reports, 5), accepted.contains(&states), "{states}");
        }
    }
}
