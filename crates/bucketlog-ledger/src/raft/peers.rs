//! Which other ledger nodes this one talks to, and at which addresses.
//!
//! A node whose disk is old, or that was cut off, knows an old configuration. It learns the current one from the signed
//! chain that any node passes on, and the nodes that are joining from the reports of nodes with longer logs.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::{fmt, io};

use bucketlog_proof::{CachingVerifier, Genesis, Member, Membership, PublicKey, VerifyError};
use bucketlog_rpc::ledger::MembershipStatus;
use bucketlog_rpc::{Connector, Stream, SystemConnector, TlsIdentity};
use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::task::spawn_blocking;

use super::clock::ClusterClock;
use super::messages::Request;
use super::network::Peer;
use super::rejoin::NodeReport;
use super::types::{LogId, NodeIndex};

/// Holds the signatures of the longest chain, so a caller who repeats a valid prefix costs no verification.
const CACHED_SIGNATURE_COUNT: usize = 1024;

/// Reads the genesis file again, or returns `None` if that fails. It may block.
pub type GenesisLoader = Arc<dyn Fn() -> Option<Genesis> + Send + Sync>;

pub struct Peers {
    pub identity: TlsIdentity,
    pub clock: Arc<ClusterClock>,
    genesis: Arc<Genesis>,
    load_genesis: GenesisLoader,
    verifier: CachingVerifier,
    known: Mutex<Arc<KnownMembership>>,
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
struct NodeConnector {
    node: Mutex<Member>,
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
            known: Mutex::new(known.into()),
            peers: Mutex::default(),
            identity,
            genesis,
            load_genesis,
        }
    }

    pub fn get_known(&self) -> Arc<KnownMembership> {
        self.known.lock().clone()
    }

    /// Adopts `membership`, from any source, if it is later than the known one.
    pub fn learn_membership(&self, membership: &Membership) -> Result<(), VerifyError> {
        if membership.get_number() > self.get_known().membership.get_number() {
            membership.verify(&self.genesis, &self.verifier)?;
            self.adopt_membership(membership);
        }
        Ok(())
    }

    /// Adopts a valid `membership` unless the known one is later.
    pub fn adopt_membership(&self, membership: &Membership) {
        let mut known = self.known.lock();
        if membership.get_number() >= known.membership.get_number().max(1) && *membership != known.membership {
            tracing::info!(number = membership.get_number(), "adopted a configuration of the ledger");
            self.clock.set_nodes(membership.nodes.iter().map(|node| node.index));
            *known = KnownMembership::new(membership.clone(), &self.genesis).into();
        }
    }

    /// Lists, in ascending order of index, the nodes that a node with `own_nodes` and the log up to `last_id` talks to.
    pub fn list_nodes(&self, own_nodes: &[Member], last_id: LogId) -> Vec<Member> {
        let (known, peers) = (self.get_known(), self.peers.lock());
        let mut nodes = BTreeMap::<NodeIndex, Member>::new();
        let mut candidates: Vec<Member> = own_nodes.iter().chain(&known.membership.nodes).cloned().collect();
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
        nodes.into_values().collect()
    }

    /// Returns the connections to `node`, which open on first use.
    pub fn get_peer(&self, node: &Member) -> Peer {
        let mut peers = self.peers.lock();
        if let Some((peer, connector)) = peers.get(&node.index).filter(|(peer, _)| peer.key == node.key) {
            let mut known_node = connector.node.lock();
            if node.address_version >= known_node.address_version {
                known_node.clone_from(node);
            }
            return peer.clone();
        }
        let (genesis, load_genesis) = (self.genesis.clone(), self.load_genesis.clone());
        let connector = Arc::new(NodeConnector { node: node.clone().into(), genesis, load_genesis });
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
            let address = self.node.lock().select_address(&local_nodes).to_owned();
            SystemConnector.open_stream(&address).await
        })
    }
}

impl fmt::Debug for NodeConnector {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("NodeConnector").field("node", &self.node).finish_non_exhaustive()
    }
}
