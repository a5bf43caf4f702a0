//! Collects a majority's signatures of this node's history.
//!
//! Raft makes the nodes agree on commands. A faulty release, memory or disk can still make one node derive other records
//! from them. Each node signs only a root that it has computed itself, so such a history gets no certificate.

use std::convert::Infallible;
use std::io;
use std::time::Duration;

use bucketlog_proof::membership::{Certificate, NodeSignature, count_majority};
use bucketlog_proof::{
    Canonical, Digest, DirectVerifier, LedgerHead, Member, Membership, Signature, SignatureVerifier, SignedDigest,
};
use futures::stream::{FuturesUnordered, StreamExt};
use tokio::time::{sleep, timeout};

use super::confirmed_heads::SignedHead;
use super::read_barrier::wait_until_applied;
use super::replica::Replica;
use super::{Node, NodeError};
use crate::raft::messages::Request;

/// The longest time between two comparisons, and so that a diverged node serves unsigned answers.
pub(super) const COMPARISON_INTERVAL: Duration = Duration::from_millis(500);
/// Bounds the requests that calls for new records cause at the other nodes.
const MIN_COMPARISON_INTERVAL: Duration = Duration::from_millis(5);
const RETRY_DELAY: Duration = Duration::from_millis(25);

/// Keeps `replica.heads` current. Returns only if this node's history can have no majority.
pub async fn confirm_heads(node: &Node, replica: &Replica) -> Result<Infallible, NodeError> {
    loop {
        let (applied_index, head, membership_state) = {
            let state = replica.publisher.get_state();
            (state.id.index, state.summary.get_head(), state.summary.membership.clone())
        };
        // After an accepted loss, the known configuration can be a later one whose nodes hold no part of this history.
        let membership = membership_state.map_or_else(|| node.get_initial_membership(), |state| state.current.clone());
        if replica.has_recent_state()
            && let Some(certificate) = certify_head(node, &membership, applied_index, head).await?
        {
            replica.heads.publish_head(SignedHead { head, certificate });
            sleep(MIN_COMPARISON_INTERVAL).await;
            _ = timeout(COMPARISON_INTERVAL, replica.heads.wait_for_demand()).await;
        } else {
            sleep(RETRY_DELAY).await;
        }
    }
}

/// Returns `None` if too few nodes of `membership` answer.
async fn certify_head(
    node: &Node,
    membership: &Membership,
    applied_index: u64,
    head: LedgerHead,
) -> Result<Option<Certificate>, NodeError> {
    let (request, digest) = (&Request::Root { applied_index, size: head.size }, head.signing_digest(&node.network));
    let peers = node.connect_peers(&membership.nodes);
    let mut answers: FuturesUnordered<_> = peers
        .iter()
        .map(|peer| async move { (peer, peer.send_control::<Option<(Digest, Signature)>>(request).await) })
        .collect();
    let (node_count, required_count) = (membership.nodes.len(), count_majority(membership.nodes.len()));
    let own_member = membership.find_node(&node.key.public_key());
    let sign_head =
        |member: &Member| NodeSignature { node_index: member.index, signature: node.key.sign_digest(&digest) };
    let mut signatures = Vec::from_iter(own_member.map(sign_head));
    let mut node_indexes = Vec::new();
    while signatures.len() < required_count {
        match answers.next().await {
            Some((peer, Ok(Some((root, signature))))) if root == head.root => {
                if DirectVerifier.verify_signature(&SignedDigest { signer: peer.key, digest, signature }).is_ok() {
                    signatures.push(NodeSignature { node_index: peer.index, signature });
                }
            }
            Some((peer, Ok(_))) => node_indexes.push(peer.index),
            Some((_, Err(_))) => {}
            None => return Ok(None),
        }
        if node_count - node_indexes.len() < required_count {
            return Err(NodeError::Diverged { size: head.size, root: head.root, node_indexes });
        }
    }
    signatures.sort_by_key(|signed| signed.node_index);
    Ok(Some(Certificate { changes: membership.changes.clone(), signatures }))
}

/// Returns the result of [`compute_root`], with this node's signature of that head.
pub async fn sign_root(
    node: &Node,
    replica: &Replica,
    applied_index: u64,
    size: u64,
) -> io::Result<Option<(Digest, Signature)>> {
    let sign_head = |root| (root, node.key.sign_digest(&LedgerHead { size, root }.signing_digest(&node.network)));
    Ok(compute_root(replica, applied_index, size).await?.map(sign_head))
}

/// Returns the root of the first `size` records, or `None` if there are fewer although entry `applied_index` is applied.
async fn compute_root(replica: &Replica, applied_index: u64, size: u64) -> io::Result<Option<Digest>> {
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
