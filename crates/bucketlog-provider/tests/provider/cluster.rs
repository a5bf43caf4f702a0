//! Three providers and a one-node ledger on their own loopback address.

use std::net::{Ipv4Addr, SocketAddr};
use std::path::Path;
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::Duration;

use bucketlog_ledger::{LedgerConfig, run_ledger};
use bucketlog_proof::market::MarketConfig;
use bucketlog_proof::transaction::{OperatorCertificate, Registration};
use bucketlog_proof::{Genesis, LedgerNode, Operation, Primaries, ProviderId, SigningKey, Transaction};
use bucketlog_provider::{BlobHook, HookFactory, ProviderConfig, run_provider_until};
use bucketlog_rpc::{Channel, LedgerClient, ProviderClient, TlsIdentity, connect};
use futures::FutureExt;
use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::oneshot;

pub const TIMEOUT: Duration = Duration::from_secs(90);

pub struct Cluster {
    pub genesis: Genesis,
    pub identity: TlsIdentity,
    pub ledger: LedgerClient,
    pub configs: [ProviderConfig; 3],
    pub keys: [SigningKey; 3],
    pub hooks: [Option<HookFactory>; 3],
    /// The address at which each provider calls the ledger, if it differs from the genesis file's.
    pub ledger_addresses: [Option<String>; 3],
    providers: [Option<NodeThread>; 3],
    ledger_config: LedgerConfig,
    ledger_key: SigningKey,
    ledger_node: Option<NodeThread>,
    _directory: TempDir,
}

/// Stops its node when dropped.
pub struct NodeThread {
    stop_sender: Option<oneshot::Sender<()>>,
    thread: Option<JoinHandle<()>>,
}

impl NodeThread {
    fn spawn<F: Future<Output = ()>>(run: impl FnOnce(oneshot::Receiver<()>) -> F + Send + 'static) -> Self {
        let (stop_sender, stop_receiver) = oneshot::channel();
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build().unwrap();
        let thread = std::thread::spawn(move || runtime.block_on(run(stop_receiver)));
        Self { stop_sender: Some(stop_sender), thread: Some(thread) }
    }
}

impl Drop for NodeThread {
    fn drop(&mut self) {
        self.stop_sender = None;
        let result = self.thread.take().unwrap().join();
        assert!(result.is_ok() || std::thread::panicking(), "a node failed");
    }
}

impl Cluster {
    /// Describes a cluster without starting it. Provider `index` has `index + 1` shards.
    pub fn new() -> Self {
        let filter = tracing_subscriber::EnvFilter::from_default_env();
        tracing_subscriber::fmt().with_env_filter(filter).with_test_writer().try_init().ok();
        let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
        let host = Ipv4Addr::new(127, rand::random_range(1..255), rand::random(), rand::random_range(1..255));
        // Below the ports of local clusters, which some tests bind on all interfaces.
        let get_address = |port: usize| SocketAddr::from((host, 11_000 + port as u16));
        let ledger_config = LedgerConfig::new(directory.path().join("ledger"), get_address(0), get_address(1));
        let ledger_key = SigningKey::generate();
        let node = LedgerNode { key: ledger_key.public_key(), address: ledger_config.listen_address.to_string() };
        let genesis =
            Genesis { ledger_nodes: vec![node], market: MarketConfig::for_test_network(), ..Genesis::default() };
        let identity = TlsIdentity::generate(genesis.network_id());
        let keys = std::array::from_fn(|_| SigningKey::generate());
        let configs = std::array::from_fn(|index| {
            let provider = keys[index].public_key();
            let operator = OperatorCertificate::sign(&SigningKey::generate(), &identity.network(), &provider);
            let data_directory = directory.path().join(format!("provider-{index}"));
            let config =
                ProviderConfig::new(data_directory, get_address(10 + index), get_address(20 + index), operator);
            ProviderConfig { threads: index + 1, min_free_bytes: Some(0), ..config }
        });
        Self {
            ledger: LedgerClient::new(&identity, &genesis).with_timeout(TIMEOUT),
            genesis,
            identity,
            configs,
            keys,
            hooks: Default::default(),
            ledger_addresses: Default::default(),
            providers: Default::default(),
            ledger_config,
            ledger_key,
            ledger_node: None,
            _directory: directory,
        }
    }

    pub async fn start() -> Self {
        let mut cluster = Self::new();
        cluster.start_all().await;
        cluster
    }

    pub async fn start_all(&mut self) {
        self.start_ledger();
        (0..3).for_each(|index| self.spawn_provider(index));
        for index in 0..3 {
            self.wait_for_metric(index, "connected_peers", 2).await;
        }
    }

    pub fn start_ledger(&mut self) {
        let (config, key, genesis) = (self.ledger_config.clone(), self.ledger_key.clone(), self.genesis.clone());
        self.ledger_node = Some(NodeThread::spawn(|stop| async {
            tokio::select! {
                result = run_ledger(config, key, genesis) => result.unwrap(),
                _ = stop => {}
            }
        }));
    }

    pub fn stop_ledger(&mut self) {
        self.ledger_node = None;
    }

    pub fn spawn_provider(&mut self, index: usize) {
        let (config, key, mut genesis) = (self.configs[index].clone(), self.keys[index].clone(), self.genesis.clone());
        if let Some(address) = &self.ledger_addresses[index] {
            genesis.ledger_nodes[0].address.clone_from(address);
        }
        let hook = self.hooks[index].clone();
        self.providers[index] = Some(NodeThread::spawn(|stop| async {
            run_provider_until(config, key, genesis, hook, stop.map(|_| Ok(()))).await.unwrap();
        }));
    }

    /// Starts a fourth provider, which runs until its thread is dropped.
    pub async fn start_spare_provider(&self, blob_hook: Option<Arc<dyn BlobHook>>) -> (ProviderId, NodeThread) {
        let (key, genesis) = (SigningKey::generate(), self.genesis.clone());
        let provider = key.public_key();
        let operator = OperatorCertificate::sign(&SigningKey::generate(), &self.identity.network(), &provider);
        let get_address = |port| SocketAddr::new(self.ledger_config.listen_address.ip(), port);
        let data_directory = self.configs[0].data_directory.with_file_name("provider-3");
        let config = ProviderConfig::new(data_directory, get_address(11_013), get_address(11_023), operator);
        let config = ProviderConfig {
            threads: 1,
            min_free_bytes: Some(0),
            blob_hook,
            audit_samples_per_second: self.configs[0].audit_samples_per_second,
            scrub_interval: self.configs[0].scrub_interval,
            ..config
        };
        let thread = NodeThread::spawn(|stop| async {
            run_provider_until(config, key, genesis, None, stop.map(|_| Ok(()))).await.unwrap();
        });
        let find_offer = async || {
            let listings = crate::sdk::create_client(self).list_listings().await.ok()?;
            listings.into_iter().find(|listing| listing.id() == provider)?.offer
        };
        wait_until("the spare provider has an offer", find_offer).await;
        (provider, thread)
    }

    pub async fn start_provider(&mut self, index: usize) {
        self.spawn_provider(index);
        wait_until("the provider is ready", async || self.is_ready(index).await.then_some(())).await;
    }

    pub fn stop_provider(&mut self, index: usize) {
        self.providers[index] = None;
    }

    /// Lets provider `index` continue on an empty, old or damaged disk, from its next start on.
    pub fn waive_disk_consent(&mut self, index: usize) {
        self.configs[index].accept_any_disk = true;
    }

    /// Registers a provider that runs no process and holds no bucket.
    pub async fn register_idle_provider(&self) -> TlsIdentity {
        let (key, network) = (SigningKey::generate(), self.identity.network());
        let operator = OperatorCertificate::sign(&key, &network, &key.public_key());
        let address = SocketAddr::new(self.ledger_config.listen_address.ip(), 11_099).to_string();
        let registration = Registration { operator, address, incarnation: 1, previous_record_index: None };
        self.ledger
            .submit(&Transaction::sign(Operation::RegisterProvider(registration), &key, &network))
            .await
            .unwrap();
        TlsIdentity::new(&key, network)
    }

    pub fn get_primaries(&self) -> Primaries {
        Primaries(self.keys.each_ref().map(SigningKey::public_key))
    }

    pub fn open_channel(&self, index: usize, identity: &TlsIdentity) -> Channel {
        connect(identity, &self.configs[index].advertised_address, self.keys[index].public_key())
    }

    /// Returns a client with a new connection.
    pub fn connect_provider(&self, index: usize) -> ProviderClient {
        ProviderClient::new(self.open_channel(index, &self.identity))
    }

    /// Waits until provider `index` has opened its store, which may still be read-only.
    pub async fn wait_for_port(&self, index: usize) {
        wait_until("the port is open", async || TcpStream::connect(self.configs[index].listen_address).await.ok())
            .await;
    }

    pub async fn is_ready(&self, index: usize) -> bool {
        self.get_http(index, "/health").await.is_some_and(|response| response.starts_with("HTTP/1.0 200"))
    }

    pub async fn get_metric(&self, index: usize, name: &str) -> Option<u64> {
        let (response, prefix) = (self.get_http(index, "/metrics").await?, format!("bucketlog_{name} "));
        response.lines().find_map(|line| line.strip_prefix(&prefix)?.parse().ok())
    }

    pub async fn wait_for_metric(&self, index: usize, name: &str, expected: u64) {
        let description = format!("{name} of provider {index} is {expected}");
        wait_until(&description, async || self.get_metric(index, name).await.filter(|value| *value == expected)).await;
    }

    pub async fn get_http(&self, index: usize, path: &str) -> Option<String> {
        let mut stream = TcpStream::connect(self.configs[index].http_address).await.ok()?;
        stream.write_all(format!("GET {path} HTTP/1.0\r\n\r\n").as_bytes()).await.ok()?;
        let mut response = String::new();
        stream.read_to_string(&mut response).await.ok().map(|_| response)
    }
}

/// Polls `check` until it returns a value.
pub async fn wait_until<T, F: Future<Output = Option<T>>>(description: &str, check: impl Fn() -> F) -> T {
    let poll = async {
        loop {
            if let Some(value) = check().await {
                return value;
            }
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    tokio::time::timeout(TIMEOUT, poll).await.unwrap_or_else(|_| panic!("timed out waiting until {description}"))
}

pub fn copy_directory(source: &Path, destination: &Path) {
    std::fs::create_dir(destination).unwrap();
    for entry in std::fs::read_dir(source).unwrap().map(Result::unwrap) {
        if entry.file_type().unwrap().is_dir() {
            copy_directory(&entry.path(), &destination.join(entry.file_name()));
        } else {
            std::fs::copy(entry.path(), destination.join(entry.file_name())).unwrap();
        }
    }
}
