//! Compares this node's history with the other nodes' before it signs anything.
//!
//! Raft makes the nodes agree on commands. A faulty release, memory or disk can still make one node derive other records
//! from them, and a proof needs only one node's signature. So a node signs only a head that a majority has computed.

use std::convert::Infallible;
use std::io;
use std::time::Duration;

use bucketlog_proof::record::LedgerHead;
use bucketlog_proof::{Canonical, Digest, Signature};
use bucketlog_rpc::LedgerError;
use futures::stream::{FuturesUnordered, StreamExt};
use tokio::sync::{Notify, watch};
use tokio::time::{sleep, timeout};

use super::read_barrier::wait_until_applied;
use super::replica::Replica;
use super::{Node, NodeError};
use crate::raft::messages::Request;

/// The longest time between two comparisons, and so that a diverged node serves unsigned answers.
pub(super) const COMPARISON_INTERVAL: Duration = Duration::from_millis(500);
/// Bounds the requests that calls for new records cause at the other nodes.
const MIN_COMPARISON_INTERVAL: Duration = Duration::from_millis(5);
const RETRY_DELAY: Duration = Duration::from_millis(25);
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(5);

/// A head that a majority of the nodes has computed, with this node's signature.
#[derive(Clone, Copy)]
pub struct SignedHead {
    pub head: LedgerHead,
    pub signature: Signature,
}

#[derive(Default)]
pub struct ConfirmedHeads {
    latest: watch::Sender<Option<SignedHead>>,
    /// Signals that a call waits for a later head. One comparison serves all that wait.
    demand: Notify,
}

impl ConfirmedHeads {
    pub fn has_head(&self) -> bool {
        self.latest.borrow().is_some()
    }

    /// Returns a head of at least `size` records, which the published state already has.
    pub async fn wait_for_head(&self, size: u64) -> Result<SignedHead, LedgerError> {
        let mut receiver = self.latest.subscribe();
        let receive_head = async {
            loop {
                if let Some(signed) = receiver.borrow_and_update().filter(|signed| signed.head.size >= size) {
                    return signed;
                }
                self.demand.notify_one();
                receiver.changed().await.expect("self holds the sender");
            }
        };
        let result = timeout(CONFIRMATION_TIMEOUT, receive_head).await;
        result.map_err(|_| LedgerError::Unavailable(format!("no majority has confirmed the first {size} records")))
    }
}

/// Keeps `replica.heads` current. Returns only if this node's history can have no majority.
pub async fn confirm_heads(node: &Node, replica: &Replica) -> Result<Infallible, NodeError> {
    loop {
        let (applied_index, head) = {
            let state = replica.publisher.get_state();
            (state.id.index, state.summary.get_head())
        };
        if replica.has_recent_state() && compare_head(node, applied_index, head).await? {
            let signature = node.key.sign_digest(&head.signing_digest(&node.network));
            replica.heads.latest.send_replace(Some(SignedHead { head, signature }));
            sleep(MIN_COMPARISON_INTERVAL).await;
            _ = timeout(COMPARISON_INTERVAL, replica.heads.demand.notified()).await;
        } else {
            sleep(RETRY_DELAY).await;
        }
    }
}

/// Returns true once a majority has `head`, and false if too few nodes answer.
async fn compare_head(node: &Node, applied_index: u64, head: LedgerHead) -> Result<bool, NodeError> {
    let request = &Request::Root { applied_index, size: head.size };
    let mut answers: FuturesUnordered<_> = node
        .peers
        .iter()
        .map(|peer| async move { (peer.index, peer.send_control::<Option<Digest>>(request).await) })
        .collect();
    let required_peer_count = usize::from(node.get_node_count() / 2);
    let (mut matching_count, mut node_indexes) = (0, Vec::new());
    while matching_count < required_peer_count {
        match answers.next().await {
            Some((_, Ok(root))) if root == Some(head.root) => matching_count += 1,
            Some((index, Ok(_))) => node_indexes.push(index),
            Some((_, Err(_))) => {}
            None => return Ok(false),
        }
        if node.peers.len() - node_indexes.len() < required_peer_count {
            return Err(NodeError::Diverged { size: head.size, root: head.root, node_indexes });
        }
    }
    Ok(true)
}

/// Returns the root of the first `size` records, or `None` if there are fewer although entry `applied_index` is applied.
pub async fn compute_root(replica: &Replica, applied_index: u64, size: u64) -> io::Result<Option<Digest>> {
    if replica.publisher.get_state().id.index < applied_index {
        wait_until_applied(&replica.raft, applied_index).await?;
    }
    let state = replica.publisher.get_state();
    if state.summary.frontier.size() <= size {
        return Ok((state.summary.frontier.size() == size).then(|| state.summary.frontier.root()));
    }
    let root = replica.monitor.run_blocking(move || state.view().compute_root(size)).await?;
    root.map(Some).ok_or_else(|| io::Error::other(format!("the root of the first {size} records is pruned")))
}
