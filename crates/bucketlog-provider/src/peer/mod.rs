//! Other providers: one link to each that is needed, for protocol messages and audits, and a separate connection for bulk copies.

pub(crate) mod audits;
mod bulk;
mod connection;
mod fetch;
pub(crate) mod link;
mod outbox;
mod reachability;
mod selection;
mod sender;
mod server;
mod tunnels;
mod votes;
pub(crate) mod witness;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicUsize, Ordering};
use std::time::Duration;

use bucketlog_proof::audit::SignedVote;
use bucketlog_proof::{BatchPosition, ProviderId, ProviderRecord, ProviderStatus, SignedBatch};
use bucketlog_protocol::StorageError;
use bucketlog_protocol::link_plan::LinkPlan;
use bucketlog_protocol::rollback::LastBatch;
use bucketlog_store::Store;
use foldhash::HashMap;
use parking_lot::{Mutex, RwLock};
use tokio::sync::{Semaphore, watch};
use tokio_util::sync::DropGuard;

use self::audits::PeerAudits;
pub(crate) use self::audits::call_audit;
use self::bulk::BulkClient;
use self::fetch::{FetchSlots, PeerFetches};
pub(crate) use self::fetch::{
    cancel_fetch, fetch_checkpoint, fetch_entries, fetch_entry, start_fetch, wait_until_overdue,
};
use self::link::Link;
pub(crate) use self::link::{accept_link, describe_refused_links};
use self::outbox::Outbox;
pub(crate) use self::reachability::describe_unreachability;
pub(crate) use self::selection::{start_partner_passes, track_partners, update_links};
pub(crate) use self::sender::send_messages;
pub(crate) use self::server::create_server;
pub(crate) use self::tunnels::accept_tunnel;
use self::votes::{MAX_SAMPLED_VOTES, VoteSample};
use crate::error::SessionError;
use crate::metadata;
use crate::session::Session;

const LAST_BATCH_SAVE_INTERVAL: Duration = Duration::from_secs(1);

/// The providers that the ledger's feed has announced, except those that have departed.
pub(crate) struct PeerTable {
    pub link_plan: Mutex<LinkPlan>,
    peers: RwLock<HashMap<ProviderId, Arc<Peer>>>,
    /// This provider's incarnation at the feed's position.
    own_incarnation: AtomicU32,
    reachability: reachability::Reachability,
    fetch_slots: FetchSlots,
    tunnel_slots: tunnels::TunnelSlots,
    /// Each peer's share of [`MAX_SAMPLED_VOTES`].
    vote_capacity: AtomicUsize,
    /// Includes the connections of links that are being replaced.
    connection_count: AtomicUsize,
}

struct Peer {
    id: ProviderId,
    address: watch::Sender<String>,
    link: watch::Sender<Option<Link>>,
    /// Present while this provider needs the link. Dropping it stops the dialer.
    dialer: Mutex<Option<DropGuard>>,
    /// One permit for each handshake of a link that the peer has dialed.
    handshake_slots: Arc<Semaphore>,
    tunnel_slots: Arc<Semaphore>,
    /// Held during a probe that the peer has requested.
    probe_lock: tokio::sync::Mutex<()>,
    last_batch: Mutex<LastBatch>,
    /// True once a handshake has passed the rollback check in this session.
    has_confirmed_disk: AtomicBool,
    /// The position that the peer last announced in this session.
    announced_position: Mutex<Option<BatchPosition>>,
    /// Since when every handshake has ended because neither provider is a witness of the other.
    first_refusal_time: Mutex<Option<tokio::time::Instant>>,
    bulk: BulkClient,
    fetches: PeerFetches,
    audits: PeerAudits,
    vote_sample: Mutex<VoteSample>,
}

/// Applies a provider record. The caller then calls [`update_links`].
pub(crate) fn register_peer(session: &Arc<Session>, record: &ProviderRecord) -> Result<(), StorageError> {
    let table = &session.peers;
    table.link_plan.lock().apply_provider(record);
    if record.provider == session.id() {
        table.own_incarnation.fetch_max(record.incarnation, Ordering::Relaxed);
        reachability::apply_own_record(session, record);
    } else if record.status == ProviderStatus::Departed {
        if let Some(peer) = table.peers.write().remove(&record.provider) {
            *peer.dialer.lock() = None;
        }
    } else if let Some(peer) = table.get_peer(&record.provider) {
        if *peer.address.borrow() != record.address {
            peer.address.send_replace(record.address.clone());
            crate::ledger::track_address_change(session);
        }
    } else {
        let last_batch = metadata::load_last_batch(&session.store, &record.provider)?;
        let peer = Arc::new(Peer::new(record.provider, record.address.clone(), last_batch));
        table.peers.write().insert(peer.id, peer);
        table.vote_capacity.store(MAX_SAMPLED_VOTES / table.peers.read().len(), Ordering::Relaxed);
    }
    Ok(())
}

pub(crate) async fn persist_last_batches(session: Arc<Session>) -> Result<(), SessionError> {
    loop {
        tokio::time::sleep(LAST_BATCH_SAVE_INTERVAL).await;
        session.peers.save_last_batches(&session.store)?;
    }
}

impl PeerTable {
    pub fn new(own_id: ProviderId) -> Self {
        let (peers, own_incarnation, reachability, fetch_slots, tunnel_slots, vote_capacity) = Default::default();
        let (link_plan, connection_count) = (LinkPlan::new(own_id).into(), AtomicUsize::new(0));
        Self {
            link_plan,
            connection_count,
            peers,
            own_incarnation,
            reachability,
            fetch_slots,
            tunnel_slots,
            vote_capacity,
        }
    }

    pub fn count_known(&self) -> usize {
        self.peers.read().len()
    }

    /// Returns the outbox of the link to `peer`, if one is up.
    pub fn get_outbox(&self, peer: &ProviderId) -> Option<Arc<Outbox>> {
        self.peers.read().get(peer)?.link.borrow().as_ref().map(|link| link.outbox.clone())
    }

    pub fn has_confirmed_disk(&self, peer: &ProviderId) -> bool {
        self.peers.read().get(peer).is_some_and(|peer| peer.has_confirmed_disk.load(Ordering::Acquire))
    }

    /// Returns a sample of the votes that `peer` has sent in this session. They are not verified.
    pub fn list_sampled_votes(&self, peer: &ProviderId) -> Vec<SignedVote> {
        self.get_peer(peer).map_or_else(Vec::new, |peer| peer.vote_sample.lock().votes.clone())
    }

    pub fn get_own_incarnation(&self) -> u32 {
        self.own_incarnation.load(Ordering::Relaxed)
    }

    pub fn count_connected(&self) -> usize {
        self.peers.read().values().filter(|peer| peer.link.borrow().is_some()).count()
    }

    /// Returns the ID and address of each peer with a link.
    pub fn list_connected(&self) -> Vec<(ProviderId, String)> {
        let peers = self.peers.read();
        let connected = peers.values().filter(|peer| peer.link.borrow().is_some());
        connected.map(|peer| (peer.id, peer.address.borrow().clone())).collect()
    }

    pub fn save_last_batches(&self, store: &Store) -> Result<(), StorageError> {
        let take_unsaved = |peer: &Arc<Peer>| Some((peer.id, peer.last_batch.lock().take_unsaved()?));
        let batches: Vec<_> = self.peers.read().values().filter_map(take_unsaved).collect();
        metadata::save_last_batches(store, &batches)
    }

    /// Returns true if the provider of `record` is a peer whose current address differs from it.
    pub fn has_other_address(&self, record: &ProviderRecord) -> bool {
        self.get_peer(&record.provider).is_some_and(|peer| *peer.address.borrow() != record.address)
    }

    fn get_peer(&self, id: &ProviderId) -> Option<Arc<Peer>> {
        self.peers.read().get(id).cloned()
    }
}

impl Peer {
    fn new(id: ProviderId, address: String, last_batch: Option<SignedBatch>) -> Self {
        Self {
            id,
            address: watch::Sender::new(address),
            link: watch::Sender::new(None),
            dialer: Mutex::default(),
            handshake_slots: Arc::new(Semaphore::new(link::MAX_INBOUND_HANDSHAKES)),
            tunnel_slots: Arc::new(Semaphore::new(tunnels::MAX_TUNNELS_PER_PEER)),
            probe_lock: Default::default(),
            last_batch: Mutex::new(LastBatch::new(last_batch)),
            has_confirmed_disk: AtomicBool::new(false),
            announced_position: Mutex::default(),
            first_refusal_time: Mutex::default(),
            bulk: BulkClient::default(),
            fetches: PeerFetches::default(),
            audits: PeerAudits::default(),
            vote_sample: Mutex::default(),
        }
    }
}
