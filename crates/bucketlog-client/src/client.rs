//! The state that all buckets of a process share.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use bucketlog_proof::{CachingVerifier, Genesis, NetworkId};
use bucketlog_rpc::ledger::LedgerDirectory;
use bucketlog_rpc::{DeviceConnector, LedgerClient, TlsIdentity};
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::driver::Driver;
use crate::state::{Appender, Directory, OpenBuckets, Persistence, StoredMembership, Watcher};
use crate::{ClientConfig, Error, InputError, StateStore};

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
    /// Creates a client, which has no task and no connection until its first operation.
    ///
    /// # Panics
    ///
    /// Natively, it panics outside a tokio runtime.
    pub fn new(genesis: Genesis, config: ClientConfig, store: Arc<dyn StateStore>) -> Result<Self, Error> {
        config.validate()?;
        if genesis.ledger_nodes.is_empty() {
            return Err(InputError::NoLedgerNodes.into());
        }
        let network = genesis.network_id();
        let stored_membership = Arc::new(StoredMembership::new(store.clone(), network));
        let create_directory = || Arc::new(LedgerDirectory::new(&genesis).with_store(stored_membership));
        let ledger_directory = config.ledger_directory.clone().unwrap_or_else(create_directory);
        let shared = Arc::new(Shared {
            genesis: Arc::new(genesis),
            network,
            runtime: bucketlog_runtime::Handle::current(),
            tls: config.tls_sessions.clone().unwrap_or_else(|| DeviceConnector::new(network)),
            ledger: OnceLock::new(),
            ledger_directory,
            driver: Driver::new(config.verifier_task_count),
            directory: Directory::default(),
            appender: Appender::new(&config),
            signature_cache: Arc::new(CachingVerifier::new(config.signature_cache_capacity)),
            persistence: Persistence::new(store, network),
            open_buckets: OpenBuckets::default(),
            is_link_fast: AtomicBool::new(false),
            watcher: Watcher::default(),
            statistics: Counters::default(),
            shutdown: CancellationToken::new(),
            config,
        });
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
        self.shared().get_ledger()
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
    pub genesis: Arc<Genesis>,
    pub network: NetworkId,
    pub config: ClientConfig,
    /// Lets a caller outside the runtime start a task.
    runtime: bucketlog_runtime::Handle,
    pub tls: DeviceConnector,
    /// Created by the first call that needs the ledger, other than a lookup.
    ledger: OnceLock<LedgerClient>,
    ledger_directory: Arc<LedgerDirectory>,
    pub driver: Driver<Self>,
    pub directory: Directory,
    pub appender: Appender,
    pub signature_cache: Arc<CachingVerifier>,
    pub persistence: Arc<Persistence>,
    pub open_buckets: OpenBuckets,
    /// True while downloads are so fast that one provider may limit them.
    pub is_link_fast: AtomicBool,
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
        self.runtime.spawn(self.shutdown.clone().run_until_cancelled_owned(task));
    }

    pub fn get_ledger(&self) -> &LedgerClient {
        self.ledger.get_or_init(|| self.create_ledger_client())
    }

    /// Returns a ledger client that disconnects when it is dropped, unless the application uses the ledger anyway.
    pub fn get_transient_ledger(&self) -> LedgerClient {
        self.ledger.get().cloned().unwrap_or_else(|| self.create_ledger_client())
    }

    fn create_ledger_client(&self) -> LedgerClient {
        let (_context, identity) = (self.runtime.enter(), TlsIdentity::anonymous(self.network));
        LedgerClient::with_directory(self.config.connector.clone(), &identity, self.ledger_directory.clone())
            .with_timeout(self.config.read_timeout)
    }

    /// Decides whether a new operation is verified without the signature cache.
    pub fn sample_uncached(&self) -> bool {
        let is_uncached = rand::random_bool(self.config.uncached_verification_fraction);
        if is_uncached {
            self.statistics.uncached_verification_count.fetch_add(1, Ordering::Relaxed);
        }
        is_uncached
    }
}
