//! A caller's knowledge of the ledger's nodes, which follows their changes.
//!
//! Every response names the latest configuration that its node knows. A caller that knows an earlier one then fetches the
//! signed chain, so it needs no new genesis file while one node that it knows answers.

use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_proof::membership::count_majority;
use bucketlog_proof::{DirectVerifier, Genesis, Member, Membership, PublicKey, VerifyError, decode};
use bucketlog_runtime::time::{Instant, timeout};
use futures::future::BoxFuture;
use futures::stream::{FuturesUnordered, StreamExt};
use parking_lot::Mutex;
use tokio::sync::OnceCell;
use tonic::metadata::MetadataMap;

use super::{LedgerError, NodeClient, report_malformed};
use crate::{Connector, MAX_MESSAGE_BYTES, TlsIdentity, connect_through, proto};

/// The metadata key of the configuration's number. Configuration 0 has none.
pub(super) const MEMBERSHIP_KEY: &str = "bucketlog-configuration";
/// Covers a handshake across continents.
const FETCH_TIMEOUT: Duration = Duration::from_secs(2);
/// How long announcements are ignored after one that its node did not prove.
const FETCH_RETRY_DELAY: Duration = Duration::from_secs(1);

/// Adds a node, removes one, or does both at once. With one key in both fields, it changes that node's address.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct MembershipChange {
    pub removed_key: Option<PublicKey>,
    /// A key and its `host:port`.
    pub added_node: Option<(PublicKey, String)>,
}

/// One ledger node's view. Only `membership` is signed.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct MembershipStatus {
    pub membership: Membership,
    /// The change to which each node index consents.
    pub consents: Vec<(u8, MembershipChange)>,
    /// True once the change with a majority's consent can no longer be cancelled.
    pub has_begun: bool,
    /// The nodes of `membership`, and any that is joining or is still needed to finish its removal.
    pub participants: Vec<Member>,
    /// False if the node may be behind.
    pub is_current: bool,
}

/// Keeps a caller's latest membership across restarts. Failures are the implementation's to report.
pub trait MembershipStore: Send + Sync + 'static {
    fn load_membership(&self) -> BoxFuture<'_, Option<Membership>>;

    fn save_membership<'a>(&'a self, membership: &'a Membership) -> BoxFuture<'a, ()>;
}

/// Reads the genesis file again, or returns `None` if that fails. It may block.
pub type GenesisLoader = Arc<dyn Fn() -> Option<Genesis> + Send + Sync>;

/// A server's genesis file, which its operator replaces after a change of the ledger's nodes.
#[derive(Clone)]
pub struct GenesisSource(pub GenesisLoader);

/// The latest membership that a caller knows. Several [`super::LedgerClient`]s can share one.
pub struct LedgerDirectory {
    /// Only its nodes.
    genesis: Genesis,
    membership: Mutex<Arc<Membership>>,
    /// `membership` without the genesis file's edits of its addresses, with which nobody could verify it.
    signed_membership: Mutex<Arc<Membership>>,
    store: Option<Arc<dyn MembershipStore>>,
    requires_confirmation: bool,
    preparation: OnceCell<()>,
    failure_time: Mutex<Option<Instant>>,
}

/// The connections to the nodes of a directory.
#[derive(Debug)]
pub(super) struct NodeConnections {
    pub directory: Arc<LedgerDirectory>,
    connector: Arc<dyn Connector>,
    identity: TlsIdentity,
    nodes: Mutex<Arc<NodeList>>,
}

#[derive(Debug, Default)]
pub(super) struct NodeList {
    pub number: u32,
    pub nodes: Vec<(Member, NodeClient)>,
}

impl MembershipChange {
    /// Returns true if `membership` is as this change would leave it, and callers learn any new address from it.
    pub fn is_complete(&self, membership: &Membership) -> bool {
        let moved_key = self.added_node.as_ref().map(|(key, _)| key).filter(|key| Some(**key) == self.removed_key);
        // At version 0, each caller's own genesis file has precedence.
        let is_published = |node: &Member| node.address_version > 0 && !membership.has_edited_addresses();
        self.is_listed(membership) && moved_key.and_then(|key| membership.find_node(key)).is_none_or(is_published)
    }

    /// Returns true if `membership` lists the keys and the address with which this change would leave it.
    pub fn is_listed(&self, membership: &Membership) -> bool {
        let is_added =
            |(key, address): &(_, String)| membership.find_node(key).is_some_and(|node| node.address == *address);
        let added_key = self.added_node.as_ref().map(|(key, _)| key);
        self.added_node.iter().all(is_added)
            && self.removed_key.iter().all(|key| Some(key) == added_key || membership.find_node(key).is_none())
    }
}

impl LedgerDirectory {
    pub fn new(genesis: &Genesis) -> Self {
        let (ledger_nodes, membership) = (genesis.ledger_nodes.clone(), genesis.membership.clone());
        Self {
            membership: Mutex::new(genesis.get_membership().into()),
            signed_membership: Mutex::new(genesis.get_membership().into()),
            genesis: Genesis { ledger_nodes, membership, ..Genesis::default() },
            store: None,
            requires_confirmation: false,
            preparation: OnceCell::new(),
            failure_time: Mutex::default(),
        }
    }

    /// Reads `store` before the first call, and writes each later membership to it.
    pub fn with_store(self, store: Arc<dyn MembershipStore>) -> Self {
        Self { store: Some(store), ..self }
    }

    /// Asks a majority of the known nodes for their membership before the first call. Otherwise a caller that was offline
    /// believes the unsigned answers of whoever holds a retired node's key and address.
    pub fn with_confirmation(self) -> Self {
        Self { requires_confirmation: true, ..self }
    }

    /// Each node has the genesis file's address, unless the ledger has set a later one.
    pub fn get_membership(&self) -> Arc<Membership> {
        self.membership.lock().clone()
    }

    /// Its addresses are edited only if the genesis file is its only source.
    pub fn get_signed_membership(&self) -> Arc<Membership> {
        self.signed_membership.lock().clone()
    }

    /// Adopts the genesis file's membership if it is now a later one. A caller that has missed a change may know no node
    /// that still answers.
    #[cfg(not(target_arch = "wasm32"))]
    pub async fn reload_genesis(&self, source: Option<&GenesisSource>) {
        let Some(GenesisSource(load_genesis)) = source.cloned() else { return };
        if let Ok(Some(Genesis { membership: Some(membership), .. })) =
            tokio::task::spawn_blocking(move || load_genesis()).await
            && membership.verify_keys(&self.genesis, &DirectVerifier).is_ok()
            && self.adopt_membership(membership)
        {
            tracing::info!(number = self.get_membership().get_number(), "the genesis file has later ledger nodes");
        }
    }

    /// Adopts `membership`, which the caller has verified or stored itself, and returns true if it is a later one.
    pub fn adopt_membership(&self, membership: Membership) -> bool {
        let mut known = self.membership.lock();
        let is_later = membership.get_number() > known.get_number() && !membership.nodes.is_empty();
        let mut signed = self.signed_membership.lock();
        if is_later || membership.get_number() == signed.get_number() && signed.has_edited_addresses() {
            *signed = membership.clone().into();
        }
        if is_later {
            *known = membership.with_local_addresses(&self.genesis.get_membership().nodes).into();
        }
        is_later
    }

    async fn learn_membership(&self, membership: &Membership) -> Result<(), VerifyError> {
        if membership.get_number() <= self.get_membership().get_number() {
            return Ok(());
        }
        membership.verify(&self.genesis, &DirectVerifier)?;
        if self.adopt_membership(membership.clone()) {
            tracing::info!(number = membership.get_number(), "the ledger's nodes have changed");
            if let Some(store) = &self.store {
                store.save_membership(membership).await;
            }
        }
        Ok(())
    }
}

impl fmt::Debug for GenesisSource {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("GenesisSource").finish_non_exhaustive()
    }
}

impl fmt::Debug for LedgerDirectory {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("LedgerDirectory").field("nodes", &self.get_membership().nodes).finish_non_exhaustive()
    }
}

impl NodeConnections {
    pub fn new(connector: Arc<dyn Connector>, identity: &TlsIdentity, directory: Arc<LedgerDirectory>) -> Self {
        let connections = Self { directory, connector, identity: identity.clone(), nodes: Mutex::default() };
        connections.get_nodes();
        connections
    }

    /// Returns the directory's nodes. Each one that has not changed keeps its connection.
    pub fn get_nodes(&self) -> Arc<NodeList> {
        let mut list = self.nodes.lock();
        let membership = self.directory.get_membership();
        if list.nodes.is_empty() || list.number != membership.get_number() {
            let connect_node = |member: &Member| {
                list.nodes.iter().find(|(known, _)| known == member).cloned().unwrap_or_else(|| {
                    let channel = connect_through(self.connector.clone(), &self.identity, &member.address, member.key);
                    (member.clone(), NodeClient::new(channel).max_decoding_message_size(MAX_MESSAGE_BYTES))
                })
            };
            let nodes = membership.nodes.iter().map(connect_node).collect();
            *list = Arc::new(NodeList { number: membership.get_number(), nodes });
        }
        list.clone()
    }

    /// Like [`Self::get_nodes`], after the directory has been loaded and confirmed.
    pub async fn prepare_nodes(&self) -> Arc<NodeList> {
        let directory = &self.directory;
        let prepare_directory = async || {
            if let Some(store) = &directory.store
                && let Some(membership) = store.load_membership().await
                && membership.verify(&directory.genesis, &DirectVerifier).is_ok()
            {
                directory.adopt_membership(membership);
            }
            if directory.requires_confirmation {
                self.confirm_membership().await;
            }
        };
        directory.preparation.get_or_init(prepare_directory).await;
        self.get_nodes()
    }

    /// Returns once a majority of the nodes has answered, or the others have failed.
    pub async fn confirm_membership(&self) {
        let list = self.get_nodes();
        let calls: FuturesUnordered<_> = list.nodes.iter().map(|(_, node)| self.fetch_status(node.clone())).collect();
        let answers = calls.filter(|result| std::future::ready(result.is_ok()));
        answers.take(count_majority(list.nodes.len())).count().await;
    }

    /// Returns true if `metadata` announces a configuration that is worth fetching.
    pub fn is_change_announced(&self, metadata: &MetadataMap) -> bool {
        let number = metadata.get(MEMBERSHIP_KEY).and_then(|value| value.to_str().ok()?.parse::<u32>().ok());
        number.is_some_and(|number| number > self.directory.get_membership().get_number())
            && self.directory.failure_time.lock().is_none_or(|time| time.elapsed() > FETCH_RETRY_DELAY)
    }

    /// Fetches the configuration that `node` has announced.
    pub async fn fetch_change(&self, node: NodeClient) {
        let number = self.directory.get_membership().get_number();
        let result = self.fetch_status(node).await;
        if self.directory.get_membership().get_number() == number {
            tracing::debug!(error = ?result.err(), "a ledger node did not prove the configuration that it announced");
            *self.directory.failure_time.lock() = Some(Instant::now());
        }
    }

    async fn fetch_status(&self, mut node: NodeClient) -> Result<MembershipStatus, LedgerError> {
        let response = timeout(FETCH_TIMEOUT, node.get_membership(proto::Empty {})).await;
        let response = response.map_err(|_| LedgerError::Unavailable(format!("no answer in {FETCH_TIMEOUT:?}")))??;
        let status = self.accept_status(response.into_inner()).await?;
        let known = self.directory.get_signed_membership();
        // A stopped ledger needs it most, because it must not resume with a log that predates it.
        if status.membership.get_number() < known.get_number() {
            let report = proto::MembershipReport { membership: crate::encode_bytes(&*known) };
            _ = timeout(FETCH_TIMEOUT, node.report_membership(report)).await;
        }
        Ok(status)
    }

    pub async fn accept_status(&self, response: proto::MembershipResponse) -> Result<MembershipStatus, LedgerError> {
        let status: MembershipStatus = decode(&response.status).map_err(report_malformed)?;
        self.directory.learn_membership(&status.membership).await.map_err(report_malformed)?;
        Ok(status)
    }
}

impl NodeList {
    pub fn find_position(&self, node_index: u32) -> Option<usize> {
        self.nodes.iter().position(|(member, _)| u32::from(member.index) == node_index)
    }
}
