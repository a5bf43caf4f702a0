//! Which other ledger nodes this one talks to, and at which addresses.
//!
//! A node whose disk is old, or that was cut off, knows an old configuration. It learns the current one from the signed
//! chain that any node passes on, and the nodes that are joining from the reports of nodes with longer logs.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::{fmt, io};

use bucketlog_proof::{CachingVerifier, Genesis, Member, Membership, PublicKey, VerifyError};
use bucketlog_rpc::ledger::{GenesisLoader, MembershipStatus};
use bucketlog_rpc::{Connector, Stream, SystemConnector, TlsIdentity};
use futures::future::BoxFuture;
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use tokio::task::spawn_blocking;

use super::clock::ClusterClock;
use super::messages::Request;
use super::network::Peer;
use super::rejoin::NodeReport;
use super::roster::NodeSet;
use super::types::{LogId, NodeIndex};
use crate::state::Summary;

/// Holds the signatures of the longest chain, so a caller who repeats a valid prefix costs no verification.
const CACHED_SIGNATURE_COUNT: usize = 1024;

pub struct Peers {
    pub identity: TlsIdentity,
    pub clock: Arc<ClusterClock>,
    genesis: Arc<Genesis>,
    load_genesis: GenesisLoader,
    verifier: CachingVerifier,
    known: Arc<Mutex<Arc<KnownMembership>>>,
    /// The highest number of a lost configuration that the operators have replaced with a change of their own.
    overridden_number: AtomicU32,
    peers: Mutex<BTreeMap<NodeIndex, (Peer, Arc<NodeConnector>)>>,
}

/// The latest configuration that this process knows.
pub struct KnownMembership {
    pub membership: Membership,
    /// The nodes that earlier changes removed. Raft may still need the one that the last change removes.
    former_keys: Vec<PublicKey>,
}

/// Connects to the address that the genesis file has now, unless the ledger has set a later one. So a node that has moved
/// is found without a restart of this one, which can cost the ledger its majority.
///
/// An address that is only proposed may be wrong, so it is tried beside that one.
struct NodeConnector {
    /// The node as a log or a report last listed it.
    node: Mutex<Member>,
    known: Arc<Mutex<Arc<KnownMembership>>>,
    /// The file as it was at the start.
    genesis: Arc<Genesis>,
    load_genesis: GenesisLoader,
}

impl Peers {
    pub fn new(identity: TlsIdentity, genesis: Arc<Genesis>, load_genesis: GenesisLoader) -> Self {
        let known = KnownMembership::new(genesis.get_membership(), &genesis);
        Self {
            clock: Arc::new(ClusterClock::new(known.membership.nodes.iter().map(|node| node.index), None)),
            verifier: CachingVerifier::new(CACHED_SIGNATURE_COUNT),
            known: Arc::new(Mutex::new(known.into())),
            overridden_number: AtomicU32::default(),
            peers: Mutex::default(),
            identity,
            genesis,
            load_genesis,
        }
    }

    pub fn get_known(&self) -> Arc<KnownMembership> {
        self.known.lock().clone()
    }

    /// Adopts `membership`, from any source, if it is later than the known one, or has the signed addresses that it lacks.
    pub fn learn_membership(&self, membership: &Membership) -> Result<(), VerifyError> {
        let (number, known) = (membership.get_number(), &self.get_known().membership);
        let is_later = number > known.get_number() || number == known.get_number() && known.has_edited_addresses();
        let is_overridden =
            number <= self.overridden_number.load(Ordering::Relaxed) && !membership.is_compatible_with(known);
        if is_later && !is_overridden && !membership.has_edited_addresses() {
            membership.verify(&self.genesis, &self.verifier)?;
            self.adopt_membership(membership, 0);
        }
        Ok(())
    }

    /// Adopts the configuration of a committed state, unless the known one is later and the state has not overridden it.
    pub fn adopt_state(&self, summary: &Summary) {
        if let Some(state) = &summary.membership {
            self.adopt_membership(&state.current, summary.get_accepted_number());
        }
    }

    fn adopt_membership(&self, membership: &Membership, lost_number: u32) {
        self.overridden_number.fetch_max(lost_number, Ordering::Relaxed);
        let mut known = self.known.lock();
        let known_number = known.membership.get_number();
        let is_overridden = known_number <= lost_number && !membership.is_compatible_with(&known.membership);
        if (membership.get_number() >= known_number.max(1) || is_overridden) && *membership != known.membership {
            tracing::info!(number = membership.get_number(), "adopted a configuration of the ledger");
            self.clock.set_nodes(membership.nodes.iter().map(|node| node.index));
            *known = KnownMembership::new(membership.clone(), &self.genesis).into();
        }
    }

    /// Returns `report` with the known configuration.
    pub fn complete_report(&self, report: NodeReport) -> NodeReport {
        let known = &self.get_known().membership;
        NodeReport {
            membership_number: known.get_number(),
            membership_nodes: NodeSet::from_members(&known.nodes),
            market_hash: xxhash_rust::xxh3::xxh3_64(&bucketlog_proof::encode(&self.genesis.market)),
            ..report
        }
    }

    /// Lists, in ascending order of index, the nodes that a node with `own_nodes` and the log up to `last_id` talks to.
    pub fn list_nodes(&self, own_nodes: &[Member], last_id: LogId) -> Vec<Member> {
        let (known, peers) = (self.get_known(), self.peers.lock());
        let mut nodes = BTreeMap::<NodeIndex, Member>::new();
        // If a lost configuration gave an index to another key, this node's own log has precedence.
        let mut candidates: Vec<Member> = known.membership.nodes.iter().chain(own_nodes).cloned().collect();
        while let Some(node) = candidates.pop() {
            if let Some(listed) = nodes.get_mut(&node.index) {
                if listed.key == node.key && listed.address_version < node.address_version {
                    *listed = node;
                }
            } else if !known.former_keys.contains(&node.key) {
                let peer = peers.get(&node.index).filter(|(peer, _)| peer.key == node.key);
                candidates.splice(..0, peer.into_iter().flat_map(|(peer, _)| peer.list_nodes_after(last_id)));
                nodes.insert(node.index, node);
            }
        }
        for node in nodes.values() {
            if let Some((_, connector)) = peers.get(&node.index).filter(|(peer, _)| peer.key == node.key) {
                connector.node.lock().clone_from(node);
            }
        }
        nodes.into_values().collect()
    }

    /// Returns the connections to `node`, which open on first use.
    pub fn get_peer(&self, node: &Member) -> Peer {
        let mut peers = self.peers.lock();
        if let Some((peer, _)) = peers.get(&node.index).filter(|(peer, _)| peer.key == node.key) {
            return peer.clone();
        }
        let (genesis, load_genesis) = (self.genesis.clone(), self.load_genesis.clone());
        let connector =
            Arc::new(NodeConnector { node: node.clone().into(), known: self.known.clone(), genesis, load_genesis });
        let peer = Peer::new(&self.identity, node, connector.clone(), self.clock.clone());
        peers.insert(node.index, (peer.clone(), connector));
        peer
    }

    pub fn find_peer(&self, index: NodeIndex) -> Option<Peer> {
        self.peers.lock().get(&index).map(|(peer, _)| peer.clone())
    }

    /// Asks `peer` for its report. Unless that shows the same configuration, the two nodes exchange theirs.
    pub async fn poll_peer(&self, peer: &Peer) -> (Option<NodeReport>, Option<MembershipStatus>) {
        let (report, known) = (peer.request_report().await, self.get_known());
        let is_needed = match &report {
            Ok(report) => report.membership_number != known.membership.get_number(),
            Err(error) => error.kind() == io::ErrorKind::PermissionDenied,
        };
        let status = if is_needed { self.exchange_membership(peer).await.ok() } else { None };
        let report = if status.is_some() { peer.request_report().await } else { report };
        (report.ok(), status)
    }

    pub async fn exchange_membership(&self, peer: &Peer) -> io::Result<MembershipStatus> {
        let request = Request::Membership(self.get_known().membership.clone());
        let status: MembershipStatus = peer.send_control(&request).await?;
        self.learn_membership(&status.membership).map_err(io::Error::other)?;
        Ok(status)
    }
}

impl KnownMembership {
    fn new(membership: Membership, genesis: &Genesis) -> Self {
        let previous_keys: Vec<PublicKey> = match &*membership.changes.0 {
            [.., previous, _] => previous.nodes.iter().map(|node| node.key).collect(),
            _ => genesis.ledger_nodes.iter().map(|node| node.key).collect(),
        };
        let retired_keys = membership.list_retired_nodes(genesis).into_iter().map(|node| node.key);
        Self { former_keys: retired_keys.filter(|key| !previous_keys.contains(key)).collect(), membership }
    }
}

impl Connector for NodeConnector {
    fn open_stream<'a>(&'a self, _: &'a str) -> BoxFuture<'a, io::Result<Stream>> {
        let load_genesis = self.load_genesis.clone();
        Box::pin(async move {
            let genesis = spawn_blocking(move || load_genesis()).await?;
            let local_nodes = genesis.as_ref().unwrap_or(&self.genesis).get_membership().nodes;
            let (node, known) = (self.node.lock().clone(), self.known.lock().clone());
            let signed = known.membership.find_node(&node.key).unwrap_or(&node);
            let proposed = (node.address_version > signed.address_version).then_some(&node);
            let mut candidates = [signed, proposed.unwrap_or(signed)].map(|node| node.select_address(&local_nodes));
            // Either address may accept the connection with another key, or never answer.
            candidates.shuffle(&mut rand::rng());
            match SystemConnector.open_stream(candidates[0]).await {
                Err(_) if candidates[0] != candidates[1] => SystemConnector.open_stream(candidates[1]).await,
                result => result,
            }
        })
    }
}

impl fmt::Debug for NodeConnector {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("NodeConnector").field("node", &self.node).finish_non_exhaustive()
    }
}
