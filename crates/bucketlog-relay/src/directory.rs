//! The addresses of the network's nodes, from the genesis file and the ledger.

use std::collections::{BTreeSet, HashMap};
use std::convert::Infallible;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use bucketlog_fs::{PUBLIC_MODE, create_directory, replace_file};
use bucketlog_proof::{Genesis, Member};
use bucketlog_rpc::ledger::{GenesisSource, LedgerDirectory, MembershipFile};
use bucketlog_rpc::{LedgerClient, SystemConnector, TlsIdentity};
use parking_lot::RwLock;
use tokio::sync::Notify;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use crate::route::Route;

/// How long the relay may accept an address that a provider has given up.
const REFRESH_INTERVAL: Duration = Duration::from_secs(60);
/// Bounds the ledger calls that requests for unknown addresses cause.
const MIN_REFRESH_INTERVAL: Duration = Duration::from_secs(1);
/// How long such a request waits for the ledger.
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(4);

pub(crate) struct Directory {
    ledger: LedgerClient,
    ledger_nodes: Arc<LedgerDirectory>,
    genesis_source: Option<GenesisSource>,
    provider_count: AtomicUsize,
    file: PathBuf,
    /// By `host:port`, exactly as the genesis file or the ledger has it.
    routes: RwLock<HashMap<String, Arc<Route>>>,
    refresh_request: Notify,
    refresh_completion: Notify,
}

impl Directory {
    /// The ledger also has the providers' addresses, so a missing or damaged file in `directory` is no error.
    pub fn open(genesis: &Genesis, genesis_source: Option<GenesisSource>, directory: &Path) -> io::Result<Self> {
        create_directory(directory)
            .map_err(|error| io::Error::new(error.kind(), format!("cannot create {}: {error}", directory.display())))?;
        let membership_file = MembershipFile(directory.join(format!("ledger-{:.16}", genesis.network_id())));
        let ledger_nodes = Arc::new(LedgerDirectory::new(genesis).with_store(Arc::new(membership_file)));
        let identity = TlsIdentity::anonymous(genesis.network_id());
        let opened = Self {
            ledger: LedgerClient::with_directory(Arc::new(SystemConnector), &identity, ledger_nodes.clone()),
            ledger_nodes,
            genesis_source,
            provider_count: AtomicUsize::default(),
            file: directory.join(format!("providers-{:.16}.json", genesis.network_id())),
            routes: RwLock::default(),
            refresh_request: Notify::new(),
            refresh_completion: Notify::new(),
        };
        let stored = std::fs::read(&opened.file).ok().and_then(|bytes| serde_json::from_slice(&bytes).ok());
        opened.set_provider_addresses(&stored.unwrap_or_default());
        Ok(opened)
    }

    pub fn count_providers(&self) -> usize {
        self.provider_count.load(Ordering::Relaxed)
    }

    /// Returns `None` if `address` is unknown also after a ledger call that started later than this call.
    pub async fn find_route(&self, address: &str) -> Option<Arc<Route>> {
        let get_route = || self.routes.read().get(address).cloned();
        let wait_for_route = async {
            // The first refresh may already be in progress.
            for _ in 0..2 {
                let completion = self.refresh_completion.notified();
                if get_route().is_some() {
                    break;
                }
                self.refresh_request.notify_one();
                completion.await;
            }
        };
        timeout(LOOKUP_TIMEOUT, wait_for_route).await.ok();
        get_route()
    }

    pub async fn follow_ledger(&self) -> Infallible {
        let mut stored_addresses = BTreeSet::new();
        // The providers' addresses may be stored, and the ledger may be unavailable.
        for Member { address, .. } in &self.ledger.load_membership().await.nodes {
            self.routes.write().entry(address.clone()).or_insert_with(|| Arc::new(Route::new(address.clone())));
        }
        loop {
            self.ledger_nodes.reload_genesis(self.genesis_source.as_ref()).await;
            match self.ledger.list_providers().await {
                Ok(records) => {
                    let addresses = BTreeSet::from_iter(records.into_iter().map(|record| record.address));
                    self.set_provider_addresses(&addresses);
                    self.refresh_completion.notify_waiters();
                    if addresses != stored_addresses {
                        match self.store_addresses(&addresses).await {
                            Ok(()) => stored_addresses = addresses,
                            Err(error) => {
                                tracing::warn!(%error, file = %self.file.display(), "cannot store the addresses")
                            }
                        }
                    }
                }
                Err(error) => tracing::warn!(%error, "cannot list the providers"),
            }
            sleep(MIN_REFRESH_INTERVAL).await;
            if self.count_providers() > 0 {
                timeout(REFRESH_INTERVAL, self.refresh_request.notified()).await.ok();
            }
        }
    }

    fn set_provider_addresses(&self, addresses: &BTreeSet<String>) {
        let mut routes = self.routes.write();
        let keep_route = |address: &String| {
            (address.clone(), routes.get(address).cloned().unwrap_or_else(|| Arc::new(Route::new(address.clone()))))
        };
        let membership = self.ledger.get_membership();
        let ledger_addresses = membership.nodes.iter().map(|node| &node.address);
        *routes = addresses.iter().chain(ledger_addresses).map(keep_route).collect();
        self.provider_count.store(addresses.len(), Ordering::Relaxed);
    }

    async fn store_addresses(&self, addresses: &BTreeSet<String>) -> io::Result<()> {
        let (file, contents) = (self.file.clone(), serde_json::to_vec_pretty(addresses)?);
        spawn_blocking(move || replace_file(&file, &contents, PUBLIC_MODE)).await?
    }
}
