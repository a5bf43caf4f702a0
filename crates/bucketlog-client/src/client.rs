//! The state that all buckets of a process share.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{SystemTime, UNIX_EPOCH};

use bucketlog_proof::{
    BucketRecord, CachingVerifier, DirectVerifier, Genesis, NetworkId, SignatureVerifier, SignedDigest, VerifyError,
};
use bucketlog_protocol::leader::rank_primaries;
use bucketlog_rpc::{LedgerClient, TlsIdentity};
use tokio::sync::Semaphore;
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::append::Appender;
use crate::disputes::Watcher;
use crate::epoch::MAX_SPECULATIVE_CHECKS;
use crate::open::OpenBuckets;
use crate::provider::{Directory, Provider, run_directory_refresh};
use crate::state::Persistence;
use crate::{ClientConfig, Error, StateStore};

/// The connections, provider directory and signature cache of one network. Clones share them.
///
/// Its tasks stop when the last clone, [`crate::Bucket`] and [`crate::PendingAppend`] is dropped.
#[derive(Clone)]
pub struct Client(Arc<Handle>);

struct Handle {
    shared: Arc<Shared>,
    /// `None` in the handles of the client's own tasks, which must not keep it running.
    _shutdown_guard: Option<DropGuard>,
}

/// Counters since the client's creation, and the current number of appends in flight.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ClientStatistics {
    /// Appends in flight.
    pub pending_append_count: usize,
    /// Receipts of slow or failed appends that are neither honored nor judged yet.
    pub watched_receipt_count: usize,
    /// Times that an append was sent again.
    pub retry_count: u64,
    /// Answers of providers that failed verification.
    pub invalid_reply_count: u64,
    /// Operations that were verified without the signature cache.
    pub uncached_verification_count: u64,
}

impl Client {
    /// Creates a client, which connects to each node on first use.
    ///
    /// # Panics
    ///
    /// Panics outside a tokio runtime.
    pub fn new(genesis: Genesis, config: ClientConfig, store: Arc<dyn StateStore>) -> Result<Self, Error> {
        config.validate()?;
        if genesis.ledger_nodes.is_empty() {
            return Err(Error::InvalidInput("the genesis file lists no ledger nodes".to_owned()));
        }
        let network = genesis.network_id();
        let identity = TlsIdentity::generate(network);
        let (appender, appender_tasks) = Appender::new(&config);
        let shared = Arc::new(Shared {
            ledger: LedgerClient::with_connector(config.connector.clone(), &identity, &genesis)
                .with_timeout(config.read_timeout),
            signature_cache: CachingVerifier::new(config.signature_cache_capacity),
            persistence: Persistence::start(store, network),
            directory: Directory::default(),
            open_buckets: OpenBuckets::default(),
            speculative_checks: Arc::new(Semaphore::new(MAX_SPECULATIVE_CHECKS)),
            watcher: Watcher::default(),
            statistics: Counters::default(),
            shutdown: CancellationToken::new(),
            genesis,
            network,
            config,
            identity,
            appender,
        });
        appender_tasks.spawn_tasks(&shared);
        shared.spawn_task(run_directory_refresh(shared.clone()));
        Ok(Self(Arc::new(Handle { _shutdown_guard: Some(shared.shutdown.clone().drop_guard()), shared })))
    }

    /// Returns the network's genesis parameters.
    pub fn genesis(&self) -> &Genesis {
        &self.shared().genesis
    }

    /// Returns the ID that every signature of this network covers.
    pub fn network_id(&self) -> &NetworkId {
        &self.shared().network
    }

    /// Returns the client of the ledger, for calls that the SDK does not wrap.
    pub fn ledger(&self) -> &LedgerClient {
        &self.shared().ledger
    }

    /// Returns the client's counters.
    pub fn get_statistics(&self) -> ClientStatistics {
        let Shared { appender, statistics, watcher, .. } = &**self.shared();
        ClientStatistics {
            pending_append_count: appender.get_pending_count(),
            watched_receipt_count: watcher.get_receipt_count(),
            retry_count: statistics.retry_count.load(Ordering::Relaxed),
            invalid_reply_count: statistics.invalid_reply_count.load(Ordering::Relaxed),
            uncached_verification_count: statistics.uncached_verification_count.load(Ordering::Relaxed),
        }
    }

    /// Returns a client that, unlike any other, does not keep the tasks of `shared` running.
    pub(crate) fn for_task(shared: &Arc<Shared>) -> Self {
        Self(Arc::new(Handle { shared: shared.clone(), _shutdown_guard: None }))
    }

    pub(crate) fn shared(&self) -> &Arc<Shared> {
        &self.0.shared
    }
}

/// What the client's tasks hold. Unlike a [`Client`], it does not keep them running.
pub(crate) struct Shared {
    pub genesis: Genesis,
    pub network: NetworkId,
    pub config: ClientConfig,
    /// A random session key, which read grants name.
    pub identity: TlsIdentity,
    pub ledger: LedgerClient,
    pub directory: Directory,
    pub appender: Appender,
    pub signature_cache: CachingVerifier,
    pub persistence: Persistence,
    pub open_buckets: OpenBuckets,
    pub speculative_checks: Arc<Semaphore>,
    pub watcher: Watcher,
    pub statistics: Counters,
    pub shutdown: CancellationToken,
}

#[derive(Default)]
pub(crate) struct Counters {
    pub retry_count: AtomicU64,
    pub invalid_reply_count: AtomicU64,
    uncached_verification_count: AtomicU64,
}

impl Shared {
    /// Runs `task` until it ends or the client shuts down.
    pub fn spawn_task(&self, task: impl Future<Output = ()> + Send + 'static) {
        tokio::spawn(self.shutdown.child_token().run_until_cancelled_owned(task));
    }

    /// Returns the bucket's primaries in the current leader order.
    pub fn rank_providers(&self, record: &BucketRecord) -> [Arc<Provider>; 3] {
        let ranking = rank_primaries(&self.genesis.window, &record.bucket, &record.primaries, get_unix_ms());
        ranking.map(|provider| self.directory.get_provider(&provider))
    }

    /// Decides whether a new operation is verified without the signature cache.
    pub fn sample_uncached(&self) -> bool {
        let is_uncached = rand::random_bool(self.config.uncached_verification_fraction);
        if is_uncached {
            self.statistics.uncached_verification_count.fetch_add(1, Ordering::Relaxed);
        }
        is_uncached
    }

    pub fn get_verifier(&self, is_uncached: bool) -> OperationVerifier<'_> {
        OperationVerifier { cache: (!is_uncached).then_some(&self.signature_cache) }
    }
}

pub(crate) fn get_unix_ms() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64
}

pub(crate) struct OperationVerifier<'a> {
    cache: Option<&'a CachingVerifier>,
}

impl SignatureVerifier for OperationVerifier<'_> {
    fn verify_signature(&self, signed: &SignedDigest) -> Result<(), VerifyError> {
        self.cache.map_or_else(|| DirectVerifier.verify_signature(signed), |cache| cache.verify_signature(signed))
    }
}
