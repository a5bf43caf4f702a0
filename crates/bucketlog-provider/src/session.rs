//! One session: its startup order, its shared state and its tasks.

use std::convert::Infallible;
use std::panic::AssertUnwindSafe;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bucketlog_proof::recovery::BucketClaim;
use bucketlog_proof::{BucketId, MigrationStep, ProviderId};
use bucketlog_protocol::storage::{BucketState, Role};
use bucketlog_protocol::{Identity, Input, LogReader, StorageError};
use bucketlog_rpc::{Routes, bind_listener, serve_callers};
use bucketlog_store::Store;
use futures::FutureExt;
use parking_lot::Mutex;
use tokio::net::TcpListener;
use tokio::sync::mpsc;
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;

use crate::audit::{self, Audits};
use crate::blocking::run_blocking;
use crate::disk_confirmation::LedgerConfirmation;
use crate::error::SessionError;
use crate::ledger::{self, FeedState, OpenDisputes, SubmissionQueue};
use crate::metrics::Counters;
use crate::node::Node;
use crate::peer::{self, PeerTable};
use crate::reader::Reader;
use crate::service::{self, Clients};
use crate::startup::activate_store;
use crate::worker::{self, ShardRouter};
use crate::{RunError, metadata, salvage};

/// How long the shards wait for the session's first anchor and for its links.
const STARTUP_CHECK_TIMEOUT: Duration = Duration::from_millis(800);
const RESUME_BATCH_LENGTH: usize = 1024;

pub(crate) struct Session {
    pub node: Arc<Node>,
    pub identity: Identity,
    pub store: Store,
    pub shards: ShardRouter,
    pub peers: PeerTable,
    pub clients: Clients,
    pub reader: Reader,
    pub audits: Audits,
    pub feed: FeedState,
    pub ledger_confirmation: LedgerConfirmation,
    pub position_claim: ledger::PositionClaim,
    pub submissions: SubmissionQueue,
    pub migration_steps: mpsc::Sender<MigrationStep>,
    pub claims: mpsc::Sender<BucketClaim>,
    pub disputes: OpenDisputes,
    pub lookups: ledger::StoredLookups,
    /// What the ledger last said about this provider.
    pub listing: Mutex<Option<bucketlog_proof::market::Listing>>,
    pub counters: Counters,
    pub stuck_buckets: Mutex<Vec<BucketId>>,
    is_started: AtomicBool,
    pub cancellation: CancellationToken,
    error_sender: mpsc::Sender<SessionError>,
}

/// Startup waits, up to its timeout, until every clone of this is dropped.
pub(crate) type StartupCheck = mpsc::Sender<Infallible>;

/// Serves until the session fails. Dropping the future cancels all of its tasks and closes its connections.
///
/// `store` is read-only until its disk is confirmed. If `requires_ledger`, only the ledger can confirm it.
pub(crate) async fn run_session(
    node: &Arc<Node>,
    store: &Store,
    requires_ledger: bool,
) -> Result<Infallible, SessionError> {
    let listener = bind_listener(node.config.listen_address).map_err(RunError::from)?;
    let (incarnation, ledger_confirmation) = tokio::select! {
        result = activate_store(node, store, requires_ledger) => result?,
        never = bucketlog_rpc::serve(&listener, &node.tls, Routes::new(salvage::create_server(store))) => match never {},
    };
    let (error_sender, mut error_receiver) = mpsc::channel(1);
    let (submissions, submission_receiver) = SubmissionQueue::new();
    let (migration_steps, step_receiver) = mpsc::channel(ledger::MAX_QUEUED_STEPS);
    let (claims, claim_receiver) = mpsc::channel(ledger::MAX_QUEUED_CLAIMS);
    let session = Arc::new(Session {
        node: node.clone(),
        identity: Identity {
            key: node.key.clone(),
            network: node.tls.network(),
            incarnation,
            boot_id: store.boot_id(),
            losses: metadata::load_losses(store)?.into(),
        },
        store: store.clone(),
        shards: ShardRouter::new(node.config.threads),
        peers: PeerTable::new(node.key.public_key()),
        clients: Clients::new(node.config.threads),
        reader: Reader::new(node.config.extra_data_directories.len()),
        audits: Audits::default(),
        feed: FeedState::default(),
        ledger_confirmation,
        position_claim: ledger::PositionClaim::load(store),
        submissions,
        migration_steps,
        claims,
        disputes: OpenDisputes::default(),
        lookups: ledger::StoredLookups::default(),
        listing: Mutex::default(),
        counters: Counters::default(),
        stuck_buckets: Mutex::default(),
        is_started: AtomicBool::new(false),
        cancellation: CancellationToken::new(),
        error_sender,
    });
    let _stop_guard = StopGuard(session.clone());
    node.monitor.set_session(&session);

    // Each timely answer can reveal a rollback. A bucket then waits for the answers that it needs.
    let (startup_check, mut startup_checks) = mpsc::channel(1);
    session.spawn_task("anchors", ledger::post_anchors(session.clone(), startup_check.clone()));
    for record in metadata::load_providers(store)? {
        peer::register_peer(&session, &record)?;
        session.shards.broadcast_input(Input::Provider(record));
    }
    peer::start_partner_passes(&session).await?;
    peer::update_links(&session, Some(&startup_check));
    drop(startup_check);
    // Not a task, which could still hold the port when the next session binds it.
    let mut server = Box::pin(serve_port(session.clone(), listener));
    tokio::select! {
        biased;
        Some(error) = error_receiver.recv() => return Err(error),
        _ = timeout(STARTUP_CHECK_TIMEOUT, startup_checks.recv()) => {}
        never = &mut server => match never {},
    }
    // A check that failed has reported its error before it dropped its `StartupCheck`.
    if let Ok(error) = error_receiver.try_recv() {
        return Err(error);
    }

    // No receipt is dated by the local clock, even while the ledger is down.
    let time_ms = session.ledger_confirmation.time.lock().get_time_ms();
    session.shards.broadcast_input(Input::LedgerTime { time_ms });
    if !session.ledger_confirmation.is_initial_time_confirmed {
        tracing::warn!(
            "the peers' ledger time is far behind the local clock, so this provider leads no round until the ledger answers"
        );
        session.shards.broadcast_input(Input::UnconfirmedTime);
    }
    worker::start_workers(&session).map_err(RunError::from)?;
    let feed_session = session.clone();
    session.spawn_task("feed", async move {
        feed_session.ledger_confirmation.wait_for_registration().await;
        ledger::follow_feed(feed_session).await
    });
    session.spawn_task("ledger route", ledger::maintain_route(session.clone()));
    session.spawn_task("submissions", ledger::post_submissions(session.clone(), submission_receiver));
    session.spawn_task("migration steps", ledger::post_migration_steps(session.clone(), step_receiver));
    session.spawn_task("claims", ledger::post_claims(session.clone(), claim_receiver));
    session.spawn_task("fresh reads", service::fetch_ledger_statements(session.clone()));
    session.spawn_task("stored lookups", ledger::store_lookups(session.clone()));
    session.spawn_task("listing", ledger::refresh_listing(session.clone()));
    session.spawn_task("disputes", ledger::answer_disputes(session.clone()));
    session.spawn_task("resume", resume_buckets(session.clone()));
    session.spawn_task("last batches", peer::persist_last_batches(session.clone()));
    session.spawn_task("collapser", crate::collapser::collapse_logs(session.clone()));
    session.spawn_task("stuck buckets", crate::stall_detection::watch_buckets(session.clone()));
    audit::spawn_tasks(&session);
    session.is_started.store(true, Ordering::Relaxed);
    tracing::info!(provider = %session.id(), incarnation, address = %node.config.listen_address, "serving");
    tokio::select! {
        Some(error) = error_receiver.recv() => Err(error),
        error = store.wait_for_failure() => Err(error.into()),
        never = server => match never {},
    }
}

impl Session {
    pub fn id(&self) -> ProviderId {
        self.identity.key.public_key()
    }

    /// Returns true once the shards run and the feed has reached this incarnation's registration.
    pub fn is_ready(&self) -> bool {
        self.is_started.load(Ordering::Relaxed)
            && !self.cancellation.is_cancelled()
            && self.peers.get_own_incarnation() >= self.identity.incarnation
    }

    /// Runs `task` until the session ends. Its error or panic ends the session.
    pub fn spawn_task(
        &self,
        name: &'static str,
        task: impl Future<Output = Result<(), SessionError>> + Send + 'static,
    ) {
        let (cancellation, error_sender) = (self.cancellation.clone(), self.error_sender.clone());
        tokio::spawn(async move {
            let error = match cancellation.run_until_cancelled(AssertUnwindSafe(task).catch_unwind()).await {
                None | Some(Ok(Ok(()))) => return,
                Some(Ok(Err(error))) => error,
                Some(Err(_)) => RunError::Panic(name).into(),
            };
            error_sender.try_send(error).ok();
        });
    }

    /// Ends the session, unless an earlier error already does.
    pub fn report_error(&self, error: SessionError) {
        self.error_sender.try_send(error).ok();
    }

    /// Lists the buckets in which the provider may have forgotten a vote, or lacks the log before its active epoch.
    pub async fn list_recovering_buckets(&self) -> Result<Vec<BucketId>, StorageError> {
        let (store, identity) = (self.store.clone(), self.identity.clone());
        run_blocking(move || {
            let mut buckets = match identity.losses.intact_incarnation {
                Some(incarnation @ 2..) => store.list_buckets_below_incarnation(incarnation)?,
                _ => Vec::new(),
            };
            for bucket in identity.losses.buckets.keys() {
                let state = store.load_bucket(bucket)?;
                buckets.extend(state.is_some_and(|state| identity.needs_recovery(&state.info)).then_some(bucket));
            }
            // An activation makes the earlier votes irrelevant, but leaves the copy unfinished.
            for bucket in store.list_pending_buckets() {
                let is_copying = |state: BucketState| {
                    matches!(state.info.role, Role::Active { .. }) && state.checkpoint.epoch < state.info.record.epoch
                };
                buckets.extend(store.load_bucket(&bucket)?.is_some_and(is_copying).then_some(bucket));
            }
            Ok(buckets)
        })
        .await
    }
}

struct StopGuard(Arc<Session>);

impl Drop for StopGuard {
    fn drop(&mut self) {
        self.0.cancellation.cancel();
        self.0.shards.close_inboxes();
        self.0.node.ledger_route.close_tunnels();
        if let Err(error) = self.0.peers.save_last_batches(&self.0.store) {
            tracing::debug!(%error, "cannot save the peers' last batches");
        }
    }
}

async fn serve_port(session: Arc<Session>, listener: TcpListener) -> Infallible {
    let routes = Routes::new(service::create_server(&session))
        .add_service(peer::create_server(&session))
        .add_service(salvage::create_server(&session.store));
    serve_callers(&listener, &session.node.tls, routes, session.node.admission.clone(), session.clone()).await
}

/// Names every bucket with an unfinished round, catch-up or recovery to its shard.
async fn resume_buckets(session: Arc<Session>) -> Result<(), SessionError> {
    let mut buckets = session.store.list_pending_buckets();
    buckets.extend(session.list_recovering_buckets().await?);
    for batch in buckets.chunks(RESUME_BATCH_LENGTH) {
        session.shards.send_inputs(batch.iter().copied().map(Input::Resume).collect(), 0).await;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::net::SocketAddr;

    use bucketlog_proof::market::MarketConfig;
    use bucketlog_proof::transaction::OperatorCertificate;
    use bucketlog_proof::{Genesis, LedgerNode, SigningKey};

    use super::*;
    use crate::ProviderConfig;

    #[tokio::test]
    async fn port_is_free_as_soon_as_the_session_has_ended() {
        let (directory, key) = (tempfile::tempdir().unwrap(), SigningKey::generate());
        let silent_ledger = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let ledger_address = silent_ledger.local_addr().unwrap();
        let ledger_nodes = vec![LedgerNode { key: key.public_key(), address: ledger_address.to_string() }];
        let genesis = Genesis { ledger_nodes, market: MarketConfig::for_test_network(), ..Genesis::default() };
        let (network, address) = (genesis.network_id(), SocketAddr::from(([127, 0, 0, 2], ledger_address.port())));
        let operator = OperatorCertificate::sign(&key, &network, &key.public_key());
        let config = ProviderConfig::new(directory.path().into(), address, address, operator);
        let store = Store::open_read_only(config.to_store_config(network, key.public_key())).unwrap();
        let node = Arc::new(Node::new(config, key, genesis, None));

        let mut session = Box::pin(run_session(&node, &store, true));
        assert!(session.as_mut().now_or_never().is_none());
        assert!(bind_listener(address).is_err());
        drop(session);
        bind_listener(address).unwrap();
        store.close();
    }
}
