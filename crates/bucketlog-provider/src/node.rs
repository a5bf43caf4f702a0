//! The provider's process: runs one session after another.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use bucketlog_proof::{Genesis, SigningKey};
use bucketlog_protocol::StorageError;
use bucketlog_protocol::backoff::Backoff;
use bucketlog_rpc::{Admission, LedgerClient, TlsIdentity, bind_listener, serve_monitoring, wait_for_termination};
use bucketlog_store::{OpenError, Store, is_disk_full};
use futures::TryFutureExt;
use futures::future::join_all;
use tokio::time::{Instant, sleep};
use tokio_util::task::{AbortOnDropHandle, TaskTracker};

use crate::blocking::run_blocking;
use crate::disk_consent::save_consent;
use crate::error::SessionError;
use crate::hook::HookFactory;
use crate::ledger::LedgerRoute;
use crate::metrics::ProviderMonitor;
use crate::session::run_session;
use crate::{ProviderConfig, RunError};

/// The first restart is immediate. The delay doubles, up to the maximum, while sessions keep ending within it.
const RESTART_BACKOFF: Backoff = Backoff::new(Duration::from_millis(250), MAX_RESTART_DELAY);
const MAX_RESTART_DELAY: Duration = Duration::from_secs(30);
const FULL_DISK_RETRY_DELAY: Duration = Duration::from_secs(1);

/// Runs a provider until SIGTERM or SIGINT.
pub async fn run_provider(config: ProviderConfig, key: SigningKey, genesis: Genesis) -> Result<(), RunError> {
    run_provider_until(config, key, genesis, None, wait_for_termination()).await
}

/// Like [`run_provider`], with a hook around every step of every shard.
#[cfg(feature = "test-hooks")]
pub async fn run_provider_with_hooks(
    config: ProviderConfig,
    key: SigningKey,
    genesis: Genesis,
    create_hook: HookFactory,
) -> Result<(), RunError> {
    run_provider_until(config, key, genesis, Some(create_hook), wait_for_termination()).await
}

/// Runs a provider until `shutdown` completes. On return its store is synced and closed.
pub async fn run_provider_until(
    config: ProviderConfig,
    key: SigningKey,
    genesis: Genesis,
    create_hook: Option<HookFactory>,
    shutdown: impl Future<Output = std::io::Result<()>>,
) -> Result<(), RunError> {
    config.check_limits()?;
    let http_listener = bind_listener(config.http_address)?;
    let node = Arc::new(Node::new(config, key, genesis, create_hook));
    let _handshakes = AbortOnDropHandle::new(tokio::spawn(connect_ledger_nodes(node.clone())));
    let mut store = None;
    let result = tokio::select! {
        biased;
        result = shutdown => result.map_err(RunError::from),
        never = serve_monitoring(http_listener, node.monitor.clone()) => match never {},
        never = node.admission.evict_excess_connections() => match never {},
        Err(error) = run_sessions(&node, &mut store) => Err(error),
    };
    close_store(&node, &mut store).await;
    result
}

/// What outlives a session.
pub(crate) struct Node {
    pub config: ProviderConfig,
    pub key: SigningKey,
    pub genesis: Genesis,
    pub tls: TlsIdentity,
    pub ledger: LedgerClient,
    pub ledger_route: Arc<LedgerRoute>,
    pub create_hook: Option<HookFactory>,
    pub admission: Arc<Admission>,
    pub monitor: Arc<ProviderMonitor>,
    /// Has a token for each worker thread that is running.
    pub worker_threads: TaskTracker,
}

impl Node {
    pub fn new(config: ProviderConfig, key: SigningKey, genesis: Genesis, create_hook: Option<HookFactory>) -> Self {
        let tls = TlsIdentity::new(&key, genesis.network_id());
        let ledger_route = Arc::new(LedgerRoute::new(&tls, &genesis));
        let ledger = LedgerClient::with_directory(ledger_route.clone(), &tls, ledger_route.directory.clone());
        let admission = Admission::new(&config.admission, config.threads);
        let monitor = Arc::new(ProviderMonitor::new(admission.clone()));
        let worker_threads = TaskTracker::new();
        worker_threads.close();
        Self { config, key, genesis, tls, ledger, ledger_route, create_hook, admission, monitor, worker_threads }
    }
}

/// Makes the handshakes with distant ledger nodes overlap the store's recovery. Later calls report any failure.
async fn connect_ledger_nodes(node: Arc<Node>) {
    let membership = node.ledger.get_membership();
    join_all(membership.nodes.iter().map(|member| node.ledger.get_node_status(member.index.into()))).await;
}

/// Leaves the current store in `current_store`, so that the caller can close it after dropping this future.
async fn run_sessions(node: &Arc<Node>, current_store: &mut Option<Store>) -> Result<Infallible, RunError> {
    let (mut restart_delay, mut backoff) = (Duration::ZERO, RESTART_BACKOFF);
    let mut requires_ledger = false;
    loop {
        let store = open_store(node).await?;
        *current_store = Some(store.clone());
        crate::ledger::restore_membership(node, &store);
        let start_time = Instant::now();
        let Err(error) = run_session(node, &store, requires_ledger).await;
        tracing::error!(%error, "the provider stopped serving");
        requires_ledger = matches!(error, SessionError::Unconfirmed(_)) || (requires_ledger && !store.is_active());
        // Other errors may be consequences of the store's failure, which is the one that decides.
        let store_failure = store.get_failure().map(SessionError::from);
        let has_failed_store = store_failure.is_some() && store.is_active();
        let result = match (error, store_failure) {
            (SessionError::Changed(_), _) => Ok(()),
            (SessionError::Damaged(_) | SessionError::Fatal(RunError::Storage(_)), Some(SessionError::Damaged(_))) => {
                Ok(())
            }
            (SessionError::Fatal(error), _) | (_, Some(SessionError::Fatal(error))) => Err(error),
            (SessionError::Unconfirmed(_), _) => Ok(()),
            // The ledger has this start's position, so it would refuse the later disk. An exit would preserve nothing.
            (SessionError::RolledBack(_), _) => {
                save_consent(&node.config, &store).and_then(|()| report_lost_state(&store)).await
            }
            (SessionError::Damaged(_), _) => report_lost_state(&store).await,
        };
        match result {
            // The next session starts once there is space, and repeats every check as after a crash.
            Err(RunError::Storage(StorageError::Io(error))) if is_disk_full(&error) && !has_failed_store => {}
            result => result?,
        }
        close_store(node, current_store).await;
        if start_time.elapsed() > MAX_RESTART_DELAY {
            (restart_delay, backoff) = (Duration::ZERO, RESTART_BACKOFF);
        }
        sleep(restart_delay).await;
        restart_delay = backoff.take_delay();
    }
}

async fn report_lost_state(store: &Store) -> Result<(), RunError> {
    let store = store.clone();
    run_blocking(move || store.report_lost_state()).await.map_err(RunError::Storage)
}

/// Returns a read-only store. Waits for as long as the disk is full.
async fn open_store(node: &Node) -> Result<Store, OpenError> {
    loop {
        let config = node.config.to_store_config(node.tls.network(), node.key.public_key());
        match run_blocking(move || Store::open_read_only(config)).await {
            Err(OpenError::Storage(StorageError::Io(error))) if is_disk_full(&error) => {
                tracing::warn!(%error, "cannot open the store until the disk has free space");
                sleep(FULL_DISK_RETRY_DELAY).await;
            }
            result => return result,
        }
    }
}

/// The session must have ended.
async fn close_store(node: &Node, current_store: &mut Option<Store>) {
    if let Some(store) = current_store.clone() {
        run_blocking(move || store.close()).await;
    }
    node.worker_threads.wait().await;
    *current_store = None;
}
