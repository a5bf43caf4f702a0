//! Runs the [rejoin rules](crate::raft::rejoin) when a node starts.

use std::convert::Infallible;
use std::io;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use futures::stream::{FuturesUnordered, StreamExt};
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use super::Node;
use super::divergence::announce_synced_entries;
use super::publisher::Publisher;
use super::replica::{Replica, describe_log};
use crate::raft::network::Peer;
use crate::raft::rejoin::{Acceptance, NodeReport, PromiseBound, Reports, Survey, WaitReason};
use crate::raft::roster::Roster;
use crate::raft::types::LogId;
use crate::state::StoreError;
use crate::storage::{Storage, delete_bootstrap_file, delete_quarantined_data, keep_quarantined_data};

/// A node that has not caught up, and hears no leader for this long, looks for a new bound. The entry of a surveyed one
/// may be uncommitted, and on a node that has failed since.
const LEADER_TIMEOUT: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(50);
const FIRST_WARNING_DELAY: Duration = Duration::from_secs(3);
/// How often a node tries its unreadable files again while the others cannot replace them.
const REOPEN_INTERVAL: Duration = Duration::from_secs(5);
const WARNING_INTERVAL: Duration = Duration::from_secs(10);
/// A backup that precedes the node's stop by less than this can be restored over the files without a trace.
const TIMESTAMP_INTERVAL: Duration = Duration::from_millis(250);

/// The result of asking every other node once.
enum Answers {
    /// A leader committed this new entry.
    Barrier(LogId),
    /// They include this node's own.
    Reports(Reports),
}

/// What ends a starting node's wait.
enum Resolution {
    Bound(PromiseBound),
    /// The ledger is to continue from this node's log.
    Acceptance(Acceptance),
}

fn describe_storage(node: &Node, storage: &Storage, publisher: &Publisher) -> io::Result<NodeReport> {
    let is_new_node = node.config.bootstrap_file.as_ref().map_or(Ok(true), |path| path.try_exists())?;
    Ok(NodeReport {
        boot_id: bucketlog_proof::random::generate_u64(),
        is_empty: !storage.has_been_voter,
        has_lost_files: storage.is_replacing_corrupt_data || !(storage.has_been_voter || is_new_node),
        ..describe_log(&storage.log, publisher)
    })
}

/// Returns true if the ledger can continue without this node's unreadable files. Otherwise they may be the last copy.
pub async fn can_replace_files(node: &Node) -> bool {
    let boot_id = bucketlog_proof::random::generate_u64();
    let roster = Roster::from_voters(node.peers.get_known().membership.nodes.clone());
    let (rosters, nodes) = (vec![(LogId::default(), roster.get_roles())], roster.nodes().to_vec());
    let report = NodeReport { boot_id, rosters, nodes, is_empty: true, has_lost_files: true, ..NodeReport::default() };
    tokio::time::timeout(REOPEN_INTERVAL, wait_for_resolution(node, &report)).await.is_ok()
}

/// Returns this node's report and its bound. That needs a running majority, or all nodes, or an operator's survey.
///
/// Fails with [`StoreError::Corrupt`] if the files hold a second history, which must be set aside.
pub async fn find_bound(
    node: &Node,
    storage: &Storage,
    publisher: &Publisher,
) -> Result<(NodeReport, PromiseBound), StoreError> {
    let log = &storage.log;
    let (report, bound) = loop {
        let report = describe_storage(node, storage, publisher)?;
        node.learn_index(&report.nodes);
        node.learn_index(&node.peers.get_known().membership.nodes);
        keep_files_after_loss(node).await?;
        *node.phase.write() = super::Phase::Starting(report.clone().into(), WaitReason::Restart);
        let voter_position = node.voter_position.lock().take().map(|position| *position.lock());
        if !report.is_empty && voter_position.is_some_and(|position| position <= *log.synced_position.lock()) {
            // This process wrote the log itself, so it knows that the files lack nothing.
            *node.voter_position.lock() = Some(log.synced_position.clone());
            return Ok((report, PromiseBound::default()));
        }
        match wait_for_resolution(node, &report).await {
            Resolution::Bound(bound) => break (report, bound),
            Resolution::Acceptance(acceptance) => node.record_acceptance(acceptance, log, publisher).await?,
        }
    };
    let (number, is_superseded) =
        (node.peers.get_known().membership.get_number(), node.is_superseded.swap(false, Ordering::Relaxed));
    if report.predates_configuration(number) && (is_superseded || report.last_id > bound.last_id) {
        node.has_accepted_loss.store(true, Ordering::Relaxed);
        return Err(StoreError::Corrupt(format!(
            "this node resumed from a disk that predates configuration {number}; any records that it has confirmed since \
             are not in the ledger, and stay in corrupt-*/"
        )));
    }
    if bound.is_barrier() {
        // A majority holds the history, and the copy may need the space.
        discard_corrupt_files(node).await;
    }
    Ok((report, bound))
}

async fn wait_for_resolution(node: &Node, own_report: &NodeReport) -> Resolution {
    let mut warning_time = Instant::now() + FIRST_WARNING_DELAY;
    let mut survey = Err(WaitReason::Restart);
    loop {
        let acceptance = node.operator_acceptance.lock().take();
        if let Some(acceptance) = acceptance.filter(|acceptance| acceptance.boot_id == own_report.boot_id) {
            return Resolution::Acceptance(acceptance);
        }
        let operator_survey = node.operator_survey.lock().take();
        if let Some(operator_survey) = operator_survey
            && operator_survey.boot_ids.get(&node.get_index()) == Some(&own_report.boot_id)
        {
            if operator_survey.is_data_loss_accepted {
                node.has_accepted_loss.store(true, Ordering::Relaxed);
                keep_files_after_loss(node)
                    .await
                    .unwrap_or_else(|error| tracing::warn!(%error, "cannot rename corrupt/"));
            }
            survey = Ok(operator_survey);
        }
        let reports = match query_peers(node, own_report).await {
            Answers::Barrier(id) => return Resolution::Bound(PromiseBound::from_barrier(id)),
            Answers::Reports(reports) => reports,
        };
        let required_nodes = reports.get_required_nodes();
        let reason = match survey.and_then(|survey| Ok(survey.skip_terms(survey.derive_bound(&reports)?))) {
            _ if required_nodes.len() > 0 && !required_nodes.contains(node.get_index()) => WaitReason::NotMember,
            Ok(bound) => return Resolution::Bound(bound),
            Err(reason) => reason,
        };
        if Instant::now() > warning_time {
            tracing::warn!(%reason, "this node waits, because it cannot tell whether its disk is current");
            warning_time = Instant::now() + WARNING_INTERVAL;
        }
        *node.phase.write() = super::Phase::Starting(own_report.clone().into(), reason);
        survey = Survey::from_reports(&reports);
        sleep(POLL_INTERVAL).await;
    }
}

/// Asks every other node for its report, and any leader for a barrier.
async fn query_peers(node: &Node, own_report: &NodeReport) -> Answers {
    let peers = node.list_peers();
    let mut queries: FuturesUnordered<_> =
        peers.iter().map(|peer| async move { (peer.index, query_peer(node, peer).await) }).collect();
    let mut reports = Reports([(node.get_index(), node.peers.complete_report(own_report.clone()))].into());
    while let Some((index, answer)) = queries.next().await {
        match answer {
            Some((_, Some(barrier_id))) => return Answers::Barrier(barrier_id),
            answer => reports.0.extend(answer.map(|(report, _)| (index, report))),
        }
    }
    Answers::Reports(reports)
}

async fn query_peer(node: &Node, peer: &Peer) -> Option<(NodeReport, Option<LogId>)> {
    let report = peer.request_report().await.ok()?;
    node.learn_index(&report.nodes);
    // A node that the leader has approved, but not yet added, would get no entries.
    let is_replicated = report.rosters.last().is_some_and(|(_, roles)| roles.nodes.contains(node.get_index()));
    let is_leader = report.is_leader && !report.predates_configuration(node.peers.get_known().membership.get_number());
    let barrier_id = if is_leader && is_replicated { peer.request_barrier().await.ok() } else { None };
    Some((report, barrier_id))
}

/// Makes the node a voter once its log has reached the bound. Fails if the bound must be found again.
pub async fn catch_up(node: &Node, replica: &Replica) -> io::Result<Infallible> {
    let bound = replica.bound;
    while !bound.is_reached(replica.log.get_bounds().1) {
        if replica.leader_contact.get_time().elapsed() > LEADER_TIMEOUT {
            return Err(io::Error::other(format!("no leader has sent entry {:?}", bound.last_id)));
        }
        sleep(POLL_INTERVAL).await;
    }
    let directory = replica.log.directory.clone();
    replica.monitor.run_blocking(move || Ok(directory.renew_timestamp()?)).await?;
    replica.log.mark_voter().await?;
    let commits = replica.log.commits.clone();
    replica.monitor.run_blocking(move || Ok(commits.reset_origin()?)).await?;
    while let Some(path) = node.config.bootstrap_file.clone()
        && let Err(error) = spawn_blocking(move || delete_bootstrap_file(&path)).await?
    {
        let reason = format!("{error}; delete it, because it lets an empty data directory start a second history");
        if replica.bootstrap_error.lock().replace(reason.clone()).is_none() {
            tracing::error!(reason, "this node does not vote");
        }
        sleep(POLL_INTERVAL).await;
    }
    *replica.bootstrap_error.lock() = None;
    keep_files_after_loss(node).await?;
    node.has_accepted_loss.store(false, Ordering::Relaxed);
    *node.voter_position.lock() = Some(replica.log.synced_position.clone());
    replica.enable_voting();
    tracing::info!(bound = ?bound.last_id, "the ledger node is a voter");
    match tokio::join!(announce_synced_entries(node, replica), discard_corrupt_files(node), renew_timestamps(replica)).0 {}
}

async fn renew_timestamps(replica: &Replica) -> Infallible {
    loop {
        sleep(TIMESTAMP_INTERVAL).await;
        let directory = replica.log.directory.clone();
        // A failure only detects less, so it does not restart the replica.
        if let Ok(Err(error)) = replica.monitor.run_blocking(move || Ok(directory.renew_timestamp())).await {
            tracing::debug!(%error, "cannot recreate raft/log/timestamp");
        }
    }
}

async fn discard_corrupt_files(node: &Node) {
    let directory = node.config.data_directory.clone();
    let delete_files = async {
        keep_files_after_loss(node).await?;
        spawn_blocking(move || delete_quarantined_data(&directory)).await?
    };
    if let Err(error) = delete_files.await {
        tracing::warn!(%error, "cannot delete corrupt/ in the data directory");
    }
}

/// After an accepted loss, catching up does not replace what the files in `corrupt/` hold.
pub async fn keep_files_after_loss(node: &Node) -> io::Result<()> {
    if !node.has_accepted_loss.load(Ordering::Relaxed) {
        return Ok(());
    }
    let directory = node.config.data_directory.clone();
    spawn_blocking(move || keep_quarantined_data(&directory)).await?
}
