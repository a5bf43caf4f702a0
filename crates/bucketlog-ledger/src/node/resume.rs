//! The operator's command that lets waiting nodes start without the others.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bucketlog_proof::{Genesis, SigningKey};
use bucketlog_rpc::TlsIdentity;
use futures::future::join_all;
use tokio::time::sleep;

use crate::raft::addresses::GenesisLoader;
use crate::raft::clock::ClusterClock;
use crate::raft::messages::Request;
use crate::raft::network::Peer;
use crate::raft::rejoin::{NodeReport, Survey, WaitReason};

const RESUME_TIMEOUT: Duration = Duration::from_secs(60);
const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// A node counts as absent once it has not answered for this long, which covers a handshake across continents.
const ABSENCE_TIMEOUT: Duration = Duration::from_secs(3);

/// The result of [`resume_ledger`]. Nodes are named by their index in the genesis file.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Resumption {
    pub leader_index: usize,
    pub absent_indexes: Vec<usize>,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ResumeError {
    #[error(
        "ledger nodes {absent_indexes:?} do not answer, and the others are no majority; start more nodes, with an empty \
         data directory if theirs is lost"
    )]
    NoMajority { absent_indexes: Vec<usize> },
    #[error(
        "a majority of the ledger nodes lost their data or do not answer, so committed records may be missing; restore \
         their disks, or pass --accept-data-loss"
    )]
    DataLoss,
    #[error(
        "the ledger committed nothing within {RESUME_TIMEOUT:?}; a node may still be copying, so see the nodes' logs"
    )]
    Timeout,
}

/// Makes the nodes that answer start without those that do not, and returns once they commit. `key` is any node's.
///
/// The caller asserts that no answering node runs on a restored or rolled-back disk. The assertion is not stored, and
/// does not apply to a later start of any node.
pub async fn resume_ledger(
    key: &SigningKey,
    genesis: &Genesis,
    is_data_loss_accepted: bool,
) -> Result<Resumption, ResumeError> {
    let clock = Arc::new(ClusterClock::new(genesis.ledger_nodes.len(), None));
    let load_genesis: GenesisLoader = Arc::new(|| None);
    let nodes = Peer::list_all(&TlsIdentity::new(key, genesis.network_id()), genesis, &load_genesis, &clock);
    let start_time = Instant::now();
    while start_time.elapsed() < RESUME_TIMEOUT {
        let reports: Vec<Option<NodeReport>> =
            join_all(nodes.iter().map(async |node| node.request_report().await.ok())).await;
        let absent_indexes: Vec<usize> = (0..nodes.len()).filter(|index| reports[*index].is_none()).collect();
        for leader_index in (0..nodes.len()).filter(|index| reports[*index].is_some_and(|report| report.is_leader)) {
            if nodes[leader_index].request_barrier().await.is_ok() {
                return Ok(Resumption { leader_index, absent_indexes });
            }
        }
        if absent_indexes.is_empty() || start_time.elapsed() > ABSENCE_TIMEOUT {
            if nodes.len() - absent_indexes.len() <= nodes.len() / 2 {
                return Err(ResumeError::NoMajority { absent_indexes });
            }
            let survey = Survey::from_operator(&reports, is_data_loss_accepted);
            if survey.derive_bound(&reports) == Err(WaitReason::DataLoss) {
                return Err(ResumeError::DataLoss);
            }
            let request = Request::Resume(survey);
            let present = nodes.iter().filter(|node| reports[usize::from(node.index)].is_some());
            // A node that misses this request gets the next one.
            join_all(present.map(|node| node.send_control::<()>(&request))).await;
        }
        sleep(POLL_INTERVAL).await;
    }
    Err(ResumeError::Timeout)
}
