//! A mock network with one bucket. Provider indexes are the bucket's leader ranks.

mod ledger;
mod log;
mod provider;

use std::collections::BTreeSet;
use std::num::NonZeroU64;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use bucketlog_client::{Bucket, Client, ClientConfig, MemoryStore, StateStore, generate_write_id};
use bucketlog_proof::market::MarketConfig;
use bucketlog_proof::*;
use bucketlog_protocol::leader::rank_primaries;
use bucketlog_rpc::ledger::create_ledger_server;
use bucketlog_rpc::{Routes, TlsIdentity, bind_listener, serve};
use bytes::Bytes;
use parking_lot::Mutex;
use tokio::net::TcpListener;

pub use self::log::Log;
pub use self::provider::{Behavior, MockConnection};

/// For operations that are expected to succeed, also on a loaded machine.
pub const LONG_TIMEOUT: Duration = Duration::from_secs(60);
/// For operations that are expected to reach their deadline.
pub const SHORT_TIMEOUT: Duration = Duration::from_secs(2);

pub struct World {
    pub genesis: Genesis,
    pub owner: SigningKey,
    pub primaries: Primaries,
    pub log: Mutex<Log>,
    pub is_ledger_paused: AtomicBool,
    /// Makes another device save an entry before each read.
    pub is_growing_on_read: AtomicBool,
    /// While it is `Some`, plain reads get no answer, and it collects the sizes that they ask to be linked.
    pub ignored_read_sizes: Mutex<Option<BTreeSet<u64>>>,
    /// The latest round that the ledger decided, or 0.
    pub decided_round: AtomicU64,
    pub migration: Mutex<bucketlog_rpc::ledger::MigrationStatus>,
    /// The provider index of each append request.
    pub append_indexes: Mutex<Vec<usize>>,
    /// The provider index of each connection.
    pub connection_indexes: Mutex<Vec<usize>>,
    pub ledger_call_count: AtomicU64,
    /// The age of a receipt when it is issued.
    pub receipt_age_ms: AtomicU64,
    /// The round in each receipt. By default, it is the next one.
    pub receipt_round: Mutex<Option<u64>>,
    /// The provider index of each subscription.
    pub subscription_indexes: Mutex<Vec<usize>>,
    network: NetworkId,
    ledger_key: SigningKey,
    provider_keys: [SigningKey; 3],
    provider_records: Vec<ProviderRecord>,
    behaviors: Mutex<[Behavior; 3]>,
    record: Mutex<Option<BucketRecord>>,
}

impl World {
    pub fn start() -> Arc<Self> {
        let [ledger_listener, listeners @ ..] = [(); 4].map(|()| bind_listener(([127, 0, 0, 1], 0).into()).unwrap());
        let get_address = |listener: &TcpListener| listener.local_addr().unwrap().to_string();
        let [owner, ledger_key, mut provider_keys @ ..] = [(); 5].map(|()| SigningKey::generate());
        // One window covers all time, so the ranking never changes.
        let window = WindowConfig { length_ms: NonZeroU64::MAX, is_aligned: true };
        let ledger_nodes = vec![LedgerNode { key: ledger_key.public_key(), address: get_address(&ledger_listener) }];
        let genesis = Genesis { ledger_nodes, window, market: MarketConfig::for_test_network(), ..Genesis::default() };
        let primaries = Primaries(provider_keys.each_ref().map(SigningKey::public_key));
        let ranking = rank_primaries(&window, &BucketId::derive(&owner.public_key(), 0), &primaries, 0);
        provider_keys.sort_by_key(|key| ranking.iter().position(|provider| *provider == key.public_key()));
        let build_record = |(provider, listener)| ProviderRecord {
            provider,
            operator: provider,
            address: get_address(listener),
            incarnation: 1,
            status: ProviderStatus::Active,
        };
        let world = Arc::new(Self {
            network: genesis.network_id(),
            provider_records: ranking.into_iter().zip(&listeners).map(build_record).collect(),
            genesis,
            owner,
            primaries,
            ledger_key,
            provider_keys,
            log: Mutex::default(),
            is_ledger_paused: AtomicBool::default(),
            is_growing_on_read: AtomicBool::default(),
            ignored_read_sizes: Mutex::default(),
            decided_round: AtomicU64::default(),
            migration: Mutex::default(),
            append_indexes: Mutex::default(),
            connection_indexes: Mutex::default(),
            ledger_call_count: AtomicU64::default(),
            receipt_age_ms: AtomicU64::default(),
            receipt_round: Mutex::default(),
            subscription_indexes: Mutex::default(),
            behaviors: Mutex::default(),
            record: Mutex::default(),
        });
        world.spawn_server(ledger_listener, &world.ledger_key, Routes::new(create_ledger_server(world.clone())));
        for (index, listener) in listeners.into_iter().enumerate() {
            tokio::spawn(world.clone().serve_devices(index, listener));
        }
        world
    }

    pub fn create_client(&self, config: ClientConfig, store: Arc<dyn StateStore>) -> Client {
        Client::new(self.genesis.clone(), config, store).unwrap()
    }

    /// Creates or opens the bucket in a new client with no state.
    pub async fn create_device(&self, config: ClientConfig) -> (Client, Bucket) {
        let store = Arc::new(MemoryStore::default());
        let setup_client = self.create_client(build_config(LONG_TIMEOUT), store.clone());
        setup_client.create_bucket(&self.owner, 0, Some(self.primaries)).await.unwrap();
        let client = self.create_client(config, store);
        (client.clone(), client.open_owned_bucket(&self.owner, 0).await.unwrap())
    }

    pub async fn open_bucket(&self, timeout: Duration) -> Bucket {
        self.create_device(build_config(timeout)).await.1
    }

    pub fn get_provider_id(&self, index: usize) -> ProviderId {
        self.provider_keys[index].public_key()
    }

    pub fn set_behavior(&self, index: usize, behavior: Behavior) {
        self.behaviors.lock()[index] = behavior;
    }

    pub fn set_all_behaviors(&self, behavior: Behavior) {
        self.behaviors.lock().fill(behavior);
    }

    /// Saves `count` entries as another device would. The blob of entry `n` is `build_blob(n)`.
    pub fn append_entries(&self, count: u64) {
        let (owner, mut log) = (self.owner.public_key(), self.log.lock());
        for _ in 0..count {
            let blob = build_blob(log.size());
            let entry = Entry::new(BucketId::derive(&owner, 0), EntryKind::Blob, generate_write_id(), owner, blob);
            log.append_entry(entry.unwrap(), self.get_signers(), &self.network);
        }
    }

    /// Saves `blob` as another device would.
    pub fn append_blob(&self, blob: Bytes) {
        let owner = self.owner.public_key();
        let entry = Entry::new(BucketId::derive(&owner, 0), EntryKind::Blob, generate_write_id(), owner, blob);
        self.log.lock().append_entry(entry.unwrap(), self.get_signers(), &self.network);
    }

    /// Replaces the entries from `size` on by as many others, as two colluding primaries can.
    pub fn fork_log(&self, size: u64) {
        let original = std::mem::take(&mut *self.log.lock());
        for entry in &original.entries[..size as usize] {
            self.log.lock().append_entry(entry.clone(), self.get_signers(), &self.network);
        }
        self.append_entries(original.size() - size);
    }

    /// Saves a collapse entry with the run `sequences`, whether or not it is dead.
    pub fn append_collapse(&self, sequences: std::ops::Range<u64>) {
        let collapse = Collapse { runs: vec![RunBounds { sequences, bytes: 0..0 }] };
        let horizon = Horizon { write_time_us: 1, collapse_count: 1 };
        let entry = collapse.to_entry(BucketId::derive(&self.owner.public_key(), 0), self.get_provider_id(0), horizon);
        self.log.lock().append_entry(entry.unwrap(), self.get_signers(), &self.network);
    }

    fn get_behavior(&self, index: usize) -> Behavior {
        self.behaviors.lock()[index].clone()
    }

    fn get_signers(&self) -> [&SigningKey; 2] {
        [&self.provider_keys[0], &self.provider_keys[1]]
    }

    fn spawn_server(&self, listener: TcpListener, key: &SigningKey, routes: Routes) {
        let identity = TlsIdentity::new(key, self.network);
        tokio::spawn(async move { serve(&listener, &identity, routes).await });
    }
}

pub fn build_config(timeout: Duration) -> ClientConfig {
    let subscription_check_interval = Duration::from_millis(400);
    ClientConfig {
        append_timeout: timeout,
        read_timeout: timeout,
        subscription_check_interval,
        max_resubscribe_delay: Duration::from_millis(100),
        ..ClientConfig::default()
    }
}

/// Returns a configuration in which a provider is never late, so that a test can assert which one is used.
pub fn build_config_without_timeouts() -> ClientConfig {
    ClientConfig { min_failover_timeout: LONG_TIMEOUT, ..build_config(LONG_TIMEOUT) }
}

pub fn build_blob(index: u64) -> Bytes {
    format!("blob {index}").into()
}

pub async fn wait_until(mut condition: impl FnMut() -> bool) {
    let poll = async {
        while !condition() {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    };
    tokio::time::timeout(LONG_TIMEOUT, poll).await.expect("the condition did not become true");
}
