//! The ledger process. It keeps its listeners open, and restarts its [`Replica`] after any storage failure.

mod acceptance;
mod admission;
mod callers;
mod classes;
mod config;
mod confirmed_heads;
mod divergence;
mod elections;
mod explorer;
mod feed;
mod forwarding;
mod group_commit;
mod heads;
mod leader_contact;
mod log_purge;
mod maintenance;
mod membership;
mod monitoring;
mod operator;
mod peer_service;
mod proofs;
pub(crate) mod publisher;
mod read_barrier;
mod recovery;
mod replica;
mod resignation;
mod service;
mod slow_leader;

use std::convert::Infallible;
use std::fs::File;
use std::io;
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bucketlog_proof::limits::MAX_LEDGER_NODES;
use bucketlog_proof::{Digest, Genesis, Member, NetworkId, PublicKey, SigningKey};
pub use bucketlog_rpc::ledger::GenesisLoader;
use bucketlog_rpc::ledger::create_ledger_server;
use bucketlog_rpc::{
    Routes, TlsIdentity, bind_listener, create_raft_server, serve_callers, serve_monitoring, wait_for_termination,
};
use parking_lot::{Mutex, RwLock};
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::sleep;

use self::admission::Admission;
pub use self::config::LedgerConfig;
use self::config::MAX_SNAPSHOT_INTERVAL_BYTES;
pub use self::operator::{ResumeError, Resumption, consent_to_change, resume_ledger};
use self::publisher::Publisher;
use self::replica::{Replica, preview_membership};
use crate::raft::peers::Peers;
use crate::raft::rejoin::{Acceptance, NodeReport, Survey, WaitReason};
use crate::raft::roster::Roster;
use crate::raft::types::NodeIndex;
use crate::state::{MIN_RETENTION_MS, StoreError};
use crate::storage::log::SyncedPosition;
use crate::storage::{self, Monitor, OpenError, Storage, is_media_failure};

const RESTART_DELAY: Duration = Duration::from_secs(1);
/// What `/health` says on a node that has been removed.
pub const RETIREMENT: &str = "this node has left the ledger; stop it, and delete its key and its data directory";
const MIN_TEST_RETENTION: Duration = Duration::from_secs(2);

// Pruning must not pass the latest confirmed head, under which records are proven.
const _: () = assert!(2 * heads::COMPARISON_INTERVAL.as_millis() < MIN_TEST_RETENTION.as_millis());

/// A reason that a node cannot run. A node recovers from storage failures by itself, if it has other nodes.
#[derive(Debug, thiserror::Error)]
pub enum NodeError {
    #[error(
        "the genesis file has {node_count} ledger nodes; it must have 1 to {MAX_LEDGER_NODES}, with different keys"
    )]
    InvalidGenesis { node_count: usize },
    #[error(
        "key {key} is not one of the genesis file's ledger nodes; check key_file and network_file, or set may_join = true to join a running ledger"
    )]
    UnknownKey { key: PublicKey },
    #[error("snapshot_interval_bytes is {actual}, which exceeds the limit of {MAX_SNAPSHOT_INTERVAL_BYTES}")]
    InvalidSnapshotInterval { actual: u64 },
    #[error("history_retention is {actual:?}, below this network's minimum of {minimum:?}")]
    InvalidRetention { actual: Duration, minimum: Duration },
    #[error("max_recovery_time is allowed only on a test network")]
    InvalidRecoveryLimit,
    #[error("cannot use data directory {directory}: {reason}")]
    DataDirectory { directory: String, reason: String },
    #[error(
        "this node's history has diverged: its first {size} records have root {root}, unlike those of nodes \
         {node_indexes:?}; it has not signed them; install the other nodes' release, and start with an empty data directory"
    )]
    Diverged { size: u64, root: Digest, node_indexes: Vec<u8> },
    #[error(
        "this node holds committed entries up to index {index} that the ledger lacks, because the other nodes resumed \
         without them; its data directory is unchanged; see \"The ledger has stopped\" in the runbook"
    )]
    MissingCommits { index: u64 },
    #[error(transparent)]
    Io(#[from] io::Error),
}

/// The parts of a node that outlive a restart of its replica.
struct Node {
    config: LedgerConfig,
    genesis: Arc<Genesis>,
    key: SigningKey,
    network: NetworkId,
    /// Unknown while the node waits for the ledger to approve it.
    index: OnceLock<NodeIndex>,
    peers: Arc<Peers>,
    admission: Admission,
    forwarding: forwarding::Forwarding,
    progress_quotas: callers::ProgressQuotas,
    phase: RwLock<Phase>,
    /// The latest request of `bucketlog ledger resume`.
    operator_survey: Mutex<Option<Survey>>,
    /// The latest request of `bucketlog ledger resume --accept-data-loss`.
    operator_acceptance: Mutex<Option<Acceptance>>,
    /// True from an operator's acceptance of a loss, or the end of a second history, until this node has caught up.
    has_accepted_loss: AtomicBool,
    /// True from this node's commit in a history that lacks a signed configuration until it has a new bound.
    is_superseded: AtomicBool,
    /// The end of the log that this process has written since it became a voter.
    voter_position: Mutex<Option<SyncedPosition>>,
}

enum Phase {
    /// The storage is not open.
    Closed,
    /// The node is asking the others what it may have forgotten. Raft is not running.
    Starting(Box<NodeReport>, WaitReason),
    Running(Arc<Replica>),
    /// The ledger has removed this node. It only tells callers the later configuration.
    Retired,
}

/// Runs a ledger node until the process receives SIGTERM or SIGINT. Requires a tokio runtime.
pub async fn run_ledger(config: LedgerConfig, key: SigningKey, genesis: Genesis) -> Result<(), NodeError> {
    run_ledger_with(config, key, genesis, Arc::new(|| None)).await
}

/// Like [`run_ledger`], but takes another node's address from `load_genesis` each time that it connects.
pub async fn run_ledger_with(
    mut config: LedgerConfig,
    key: SigningKey,
    genesis: Genesis,
    load_genesis: GenesisLoader,
) -> Result<(), NodeError> {
    config.data_directory = std::path::absolute(&config.data_directory)?;
    let identity = TlsIdentity::new(&key, genesis.network_id());
    let node = Arc::new(Node::new(config, key, genesis, load_genesis, identity.clone())?);
    let lock = storage::lock_directory(&node.config.data_directory).map_err(|error| node.describe_directory(error))?;
    let listener = bind_listener(node.config.listen_address)?;
    let http_listener = bind_listener(node.config.http_address)?;
    let service = Arc::new(service::Service { node: node.clone(), budget: None });
    let routes = Routes::new(create_ledger_server(service)).add_service(create_raft_server(node.clone()));
    tracing::info!(node_index = node.index.get(), address = %node.config.listen_address, "ledger node started");
    let result = tokio::select! {
        never = serve_callers(&listener, &identity, routes, node.admission.port.clone(), node.clone()) => match never {},
        never = serve_monitoring(http_listener, node.clone()) => match never {},
        result = wait_for_termination() => result.map_err(NodeError::from),
        Err(error) = node.run_until_retired(lock.into()) => Err(error),
    };
    node.stop_replica().await;
    result
}

impl Node {
    fn new(
        config: LedgerConfig,
        key: SigningKey,
        genesis: Genesis,
        load_genesis: GenesisLoader,
        identity: TlsIdentity,
    ) -> Result<Self, NodeError> {
        let keys: Vec<PublicKey> = genesis.ledger_nodes.iter().map(|node| node.key).collect();
        let has_duplicate = || keys.iter().enumerate().any(|(index, key)| keys[..index].contains(key));
        if !(1..=MAX_LEDGER_NODES).contains(&keys.len()) || has_duplicate() {
            return Err(NodeError::InvalidGenesis { node_count: keys.len() });
        }
        let membership = genesis.get_membership();
        let mut listed_nodes =
            membership.nodes.iter().map(Member::to_node_key).chain(membership.list_retired_nodes(&genesis));
        let index = listed_nodes.find(|node| node.key == key.public_key()).map(|node| node.index);
        if index.is_none() && !config.may_join {
            return Err(NodeError::UnknownKey { key: key.public_key() });
        }
        if config.snapshot_interval_bytes > MAX_SNAPSHOT_INTERVAL_BYTES {
            return Err(NodeError::InvalidSnapshotInterval { actual: config.snapshot_interval_bytes });
        }
        let minimum =
            if genesis.market.is_test_network() { MIN_TEST_RETENTION } else { Duration::from_millis(MIN_RETENTION_MS) };
        if config.history_retention < minimum {
            return Err(NodeError::InvalidRetention { actual: config.history_retention, minimum });
        }
        if config.max_recovery_time.is_some() && !genesis.market.is_test_network() {
            return Err(NodeError::InvalidRecoveryLimit);
        }
        let (network, genesis) = (identity.network(), Arc::new(genesis));
        let peers = Arc::new(Peers::new(identity, genesis.clone(), load_genesis));
        index.inspect(|index| peers.clock.set_own_index(*index));
        Ok(Self {
            network,
            peers,
            admission: Admission::new(bucketlog_rpc::Admission::new(&config.admission, config.threads)),
            forwarding: forwarding::Forwarding::new(),
            progress_quotas: Default::default(),
            phase: RwLock::new(Phase::Closed),
            operator_survey: Mutex::new(None),
            operator_acceptance: Mutex::new(None),
            has_accepted_loss: AtomicBool::default(),
            is_superseded: AtomicBool::default(),
            voter_position: Mutex::new(None),
            config,
            genesis,
            key,
            index: index.map_or_else(OnceLock::new, OnceLock::from),
        })
    }

    fn get_replica(&self) -> Option<Arc<Replica>> {
        match &*self.phase.read() {
            Phase::Running(replica) => Some(replica.clone()),
            Phase::Closed | Phase::Starting(..) | Phase::Retired => None,
        }
    }

    /// Keeps `lock` after the retirement too, so that no other process uses this node's key and files.
    async fn run_until_retired(&self, lock: Arc<File>) -> Result<Infallible, NodeError> {
        tokio::select! {
            Err(error) = self.supervise_replica(lock.clone()) => return Err(error),
            () = membership::poll_peers(self) => {}
        }
        self.stop_replica().await;
        *self.phase.write() = Phase::Retired;
        tracing::warn!("{RETIREMENT}");
        std::future::pending().await
    }

    /// Runs the replica, and reopens it after each failure. Corrupt files are replaced from the other nodes.
    async fn supervise_replica(&self, lock: Arc<File>) -> Result<Infallible, NodeError> {
        loop {
            let (monitor, mut failures) = Monitor::new(lock.clone());
            let mut failure = tokio::select! {
                biased;
                Some(error) = failures.recv() => error,
                result = self.run_replica(monitor) => result?,
            };
            tracing::error!(error = %failure, "the ledger replica stopped, and will restart");
            self.stop_replica().await;
            // The channel closes once nothing uses the files.
            while let Some(error) = failures.recv().await {
                if matches!(error, StoreError::Corrupt(_))
                    || !matches!(failure, StoreError::Corrupt(_)) && is_media_failure(&error)
                {
                    failure = error;
                }
            }
            let (directory, is_io_failure) = (self.config.data_directory.clone(), is_media_failure(&failure));
            let failure = spawn_blocking(move || storage::diagnose_failure(&directory, failure))
                .await
                .map_err(io::Error::from)?;
            let is_corrupt = matches!(failure, StoreError::Corrupt(_));
            if is_corrupt && self.list_peers().is_empty() {
                return Err(self.describe_directory(failure));
            }
            let is_corrupt = is_corrupt && (!is_io_failure || recovery::can_replace_files(self).await);
            while let Err(error) = self.prepare_restart(is_corrupt.then_some(&failure), is_io_failure).await {
                tracing::error!(%error, "the ledger's disk is not writable");
            }
        }
    }

    /// Returns the failure after which the storage must be reopened, or an error that ends the process.
    async fn run_replica(&self, monitor: Monitor) -> Result<StoreError, NodeError> {
        let replica = match self.start_replica(monitor).await {
            Ok(replica) => replica?,
            Err(OpenError::Store(error)) => return Ok(error),
            Err(error @ OpenError::Foreign { .. }) => return Err(self.describe_directory(error)),
        };
        // It has a task of its own, because a hung disk can block this one.
        let mut watchdog = JoinSet::new();
        watchdog.spawn(resignation::watch_leadership(replica.clone()));
        let error = tokio::select! {
            Some(Ok(Err(error))) = watchdog.join_next() => error,
            Err(error) = heads::confirm_heads(self, &replica) => return Err(error),
            () = replica.divergence.notified() => {
                return Err(NodeError::MissingCommits { index: replica.log.commits.get_own_id().index });
            }
            Err(error) = recovery::catch_up(self, &replica) => error,
            Err(error) = elections::run_election_timer(self, &replica) => error,
            Err(error) = slow_leader::watch_step_delay(self, &replica) => error,
            Err(error) = maintenance::maintain_replica(self, &replica) => error,
            Err(error) = membership::reconfigure_ledger(self, &replica) => error,
            Err(error) = log_purge::limit_log(self, &replica) => error,
            Err(error) = maintenance::compact_state(&replica) => error,
        };
        Ok(error.into())
    }

    async fn start_replica(&self, monitor: Monitor) -> Result<Result<Arc<Replica>, NodeError>, OpenError> {
        let (directory, network, cache_bytes) =
            (self.config.data_directory.clone(), self.network, self.config.cache_bytes);
        let storage = spawn_blocking(move || Storage::open(&directory, network, cache_bytes, monitor)).await;
        let storage = storage.map_err(io::Error::from)??;
        let publisher = self.create_publisher(&storage);
        let (report, bound) = recovery::find_bound(self, &storage, &publisher).await?;
        // With its higher term, this node would otherwise depose the leader.
        if bound.precedes_log(report.last_id) {
            return Ok(Err(NodeError::MissingCommits { index: storage.log.commits.get_own_id().index }));
        }
        storage.log.raise_vote(bound.vote).await?;
        let replica = Arc::new(Replica::start(self, storage, publisher, report, bound).await?);
        *self.phase.write() = Phase::Running(replica.clone());
        Ok(Ok(replica))
    }

    /// Also adopts the configuration of the committed entries that the snapshot lacks.
    fn create_publisher(&self, storage: &Storage) -> Arc<Publisher> {
        let (summary, committed_id) = (storage.ledger.view().summary, storage.log.commits.get_own_id());
        let commands = storage.log.get_tail_after(storage.applied_id.index).membership_commands;
        self.peers.adopt_state(&preview_membership(summary, commands.iter().filter(|(id, _)| *id <= committed_id)));
        // After the loss of every disk, release 0.4 started a log with a later configuration, and without a roster.
        let first_state =
            (0..=commands.len()).find_map(|count| preview_membership(summary, commands[..count].iter()).membership);
        let nodes = first_state.map_or_else(|| self.genesis.list_initial_nodes(), |state| state.current.nodes.clone());
        Arc::new(Publisher::new(storage, Roster::from_voters(nodes).into()))
    }

    async fn stop_replica(&self) {
        let phase = std::mem::replace(&mut *self.phase.write(), Phase::Closed);
        let Phase::Running(replica) = phase else { return };
        if let Err(error) = replica.raft.shutdown().await {
            tracing::error!(%error, "Raft did not stop cleanly");
        }
    }

    /// Sets the files aside if `corruption` is given, unless it came from a read that succeeds now.
    async fn prepare_restart(&self, corruption: Option<&StoreError>, is_io_failure: bool) -> io::Result<()> {
        sleep(RESTART_DELAY).await;
        let (directory, corruption) = (self.config.data_directory.clone(), corruption.map(ToString::to_string));
        // After an accepted loss, the files may hold records that the others have given up.
        let may_be_intact = is_io_failure && !self.has_accepted_loss.load(std::sync::atomic::Ordering::Relaxed);
        let prepare = move || {
            storage::probe_disk(&directory)?;
            let Some(error) = corruption.filter(|_| !(may_be_intact && storage::are_files_readable(&directory))) else {
                return Ok(());
            };
            tracing::error!(%error, "this node sets its files aside, and copies the other nodes' state");
            storage::quarantine_data(&directory)
        };
        spawn_blocking(prepare).await?
    }

    fn describe_directory(&self, reason: impl ToString) -> NodeError {
        NodeError::DataDirectory {
            directory: self.config.data_directory.display().to_string(),
            reason: reason.to_string(),
        }
    }
}
