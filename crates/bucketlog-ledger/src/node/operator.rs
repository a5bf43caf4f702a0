//! The commands that an operator sends with a ledger node's key.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bucketlog_proof::{Genesis, Member, SigningKey};
use bucketlog_rpc::ledger::MembershipChange;
use bucketlog_rpc::{LedgerError, TlsIdentity};
use futures::future::join_all;
use tokio::time::sleep;

use crate::raft::messages::Request;
use crate::raft::network::Peer;
use crate::raft::peers::Peers;
use crate::raft::rejoin::{Acceptance, Reports, Survey};
use crate::raft::types::{LogId, NodeIndex};

const RESUME_TIMEOUT: Duration = Duration::from_secs(90);
const CONSENT_TIMEOUT: Duration = Duration::from_secs(30);
const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// A node counts as absent once it has not answered for this long, which covers a handshake across continents.
const ABSENCE_TIMEOUT: Duration = Duration::from_secs(3);
/// How long the command waits for a running node whose storage is closed. A failed disk can keep it closed for good.
const OPEN_TIMEOUT: Duration = Duration::from_secs(30);

/// The result of [`resume_ledger`]. Nodes are named by their index.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Resumption {
    pub leader_index: usize,
    pub absent_indexes: Vec<usize>,
    /// Of the leader and the absent nodes, among others.
    pub addresses: BTreeMap<usize, String>,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ResumeError {
    #[error(
        "ledger nodes {absent_indexes:?} do not answer, and the others are no majority; start more nodes, with an empty \
         data directory if theirs is lost"
    )]
    NoMajority { absent_indexes: Vec<usize> },
    #[error(
        "a majority of the ledger nodes lost their data, have a copy of it that may be old, or do not answer, so \
         committed records may be missing; start the other nodes, put their own disks back, or pass --accept-data-loss"
    )]
    DataLoss,
    #[error(
        "the ledger committed nothing within {RESUME_TIMEOUT:?}; a node may still be copying, so see the nodes' logs"
    )]
    Timeout,
}

/// Makes the nodes that answer start without those that do not, and returns once they commit. `key` is any node's.
///
/// The caller asserts that no answering node runs on a restored or rolled-back disk, which the nodes cannot always tell.
/// The assertion does not apply to a later start of any node. An accepted loss is recorded in the log.
pub async fn resume_ledger(
    key: &SigningKey,
    genesis: &Genesis,
    is_data_loss_accepted: bool,
) -> Result<Resumption, ResumeError> {
    let (peers, start_time) = (create_peers(key, genesis), Instant::now());
    let (mut answer_times, mut pending_acceptance) = (BTreeMap::new(), None::<Acceptance>);
    while start_time.elapsed() < RESUME_TIMEOUT {
        let (reports, _) = collect_reports(&peers).await;
        answer_times.extend(reports.0.keys().map(|index| (*index, Instant::now())));
        let absent_indexes: Vec<usize> = match reports.0.is_empty() {
            true => peers.list_nodes(&[], LogId::default()).iter().map(|node| node.index.into()).collect(),
            false => reports.list_missing_nodes().into_iter().map(usize::from).collect(),
        };
        // A node has no report while it opens its files, but it answers this request.
        let record_answer = async |index: &usize| {
            let peer = peers.find_peer(*index as NodeIndex).filter(|_| start_time.elapsed() < OPEN_TIMEOUT)?;
            peers.exchange_membership(&peer).await.ok().map(|_| (peer.index, Instant::now()))
        };
        answer_times.extend(join_all(absent_indexes.iter().map(record_answer)).await.into_iter().flatten());
        let number = peers.get_known().membership.get_number();
        for leader in list_leaders(&peers, &reports) {
            let report = &reports.0[&leader.index];
            if !report.predates_configuration(number) && !report.is_restoring && leader.request_barrier().await.is_ok()
            {
                let (nodes, local_nodes) = (peers.list_nodes(&[], LogId::default()), genesis.get_membership().nodes);
                let addresses =
                    nodes.iter().map(|node| (node.index.into(), node.select_address(&local_nodes).to_owned()));
                return Ok(Resumption {
                    leader_index: leader.index.into(),
                    absent_indexes,
                    addresses: addresses.collect(),
                });
            }
        }
        // A node does not answer while it reopens its files, and it may have the highest log.
        let is_restarting = |(index, time): (&NodeIndex, &Instant)| {
            let is_selected = pending_acceptance.is_some_and(|acceptance| acceptance.node_index == *index);
            !reports.0.contains_key(index) && (is_selected || time.elapsed() < ABSENCE_TIMEOUT)
        };
        let is_restoring = reports.0.values().any(|report| report.is_leader && report.is_restoring);
        if !is_restoring
            && (absent_indexes.is_empty() || start_time.elapsed() > ABSENCE_TIMEOUT)
            && !answer_times.iter().any(is_restarting)
        {
            let Some(acceptance) = Acceptance::from_reports(&reports) else {
                return Err(ResumeError::NoMajority { absent_indexes });
            };
            let is_recorded = pending_acceptance.is_some_and(|pending| {
                reports.0[&acceptance.node_index].last_id.term >= pending.term
                    && acceptance.membership_number == pending.membership_number
            });
            let is_lossy = reports.may_lack_entries() || !reports.has_quorum(|_| true);
            let request = match is_lossy && !is_recorded {
                true if !is_data_loss_accepted => return Err(ResumeError::DataLoss),
                true => Request::AcceptLoss(*pending_acceptance.insert(acceptance)),
                false => Request::Resume(Survey::from_operator(&reports, is_data_loss_accepted)),
            };
            let present: Vec<Peer> = reports.0.keys().filter_map(|index| peers.find_peer(*index)).collect();
            // A node that misses this request gets the next one.
            join_all(present.iter().map(|node| node.send_control::<()>(&request))).await;
        }
        sleep(POLL_INTERVAL).await;
    }
    Err(ResumeError::Timeout)
}

/// Commits the consent of the node with `key` to `change`, in place of its earlier one. `None` only withdraws that.
///
/// The ledger makes the change by itself once a majority of its nodes consents to it.
pub async fn consent_to_change(
    key: &SigningKey,
    genesis: &Genesis,
    change: Option<MembershipChange>,
) -> Result<(), LedgerError> {
    let (peers, start_time, request) = (create_peers(key, genesis), Instant::now(), Request::Consent(change));
    let mut failure = "no node that leads has answered".to_owned();
    while start_time.elapsed() < CONSENT_TIMEOUT {
        let (reports, is_refused) = collect_reports(&peers).await;
        if is_refused {
            return Err(LedgerError::Rejected(format!("key {} is not one of the ledger's nodes", key.public_key())));
        }
        for leader in list_leaders(&peers, &reports) {
            match leader.send_data::<Result<(), LedgerError>>(&request, CONSENT_TIMEOUT).await {
                Ok(result @ (Ok(()) | Err(LedgerError::Rejected(_)))) => return result,
                Ok(Err(error)) => failure = error.to_string(),
                Err(error) => failure = error.to_string(),
            }
        }
        sleep(POLL_INTERVAL).await;
    }
    Err(LedgerError::Unavailable(format!("timed out after {CONSENT_TIMEOUT:?}: {failure}")))
}

fn create_peers(key: &SigningKey, genesis: &Genesis) -> Peers {
    Peers::new(TlsIdentity::new(key, genesis.network_id()), Arc::new(genesis.clone()), Arc::new(|| None))
}

/// Also returns true if no current node accepts the caller's key, and one states that it takes no part in the ledger.
async fn collect_reports(peers: &Peers) -> (Reports, bool) {
    let own_key = peers.identity.public_key();
    loop {
        let nodes = peers.list_nodes(&[], LogId::default());
        let answers = join_all(nodes.iter().map(async |node| peers.poll_peer(&peers.get_peer(node)).await)).await;
        let is_listed = |node: &Member| nodes.iter().any(|listed| listed.key == node.key);
        if !peers.list_nodes(&[], LogId::default()).iter().all(is_listed) {
            continue;
        }
        let statuses = answers.iter().filter_map(|(_, status)| status.as_ref()).filter(|status| status.is_current);
        let is_excluded = statuses.into_iter().any(|status| status.participants.iter().all(|node| node.key != own_key));
        let reports = nodes.iter().zip(answers).filter_map(|(node, (report, _))| Some((node.index, report?)));
        let reports = Reports(reports.collect());
        let is_refused = is_excluded && !reports.0.values().any(|report| report.is_current);
        return (reports, is_refused);
    }
}

fn list_leaders(peers: &Peers, reports: &Reports) -> Vec<Peer> {
    let indexes = reports.0.iter().filter(|(_, report)| report.is_leader).map(|(index, _)| index);
    indexes.filter_map(|index: &NodeIndex| peers.find_peer(*index)).collect()
}
