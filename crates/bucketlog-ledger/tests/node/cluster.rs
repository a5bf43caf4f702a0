//! A cluster of node processes on its own loopback address.

use std::collections::HashMap;
use std::fs::{self, File};
use std::io::Read;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use bucketlog_ledger::{LedgerConfig, ResumeError, Resumption, resume_ledger, run_ledger};
use bucketlog_proof::market::MarketConfig;
use bucketlog_proof::{Genesis, LedgerNode, SigningKey};
use bucketlog_rpc::{LedgerClient, TlsIdentity};
use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::disk_faults::enable_faults;
use crate::fixtures::Parties;

pub const TIMEOUT: Duration = Duration::from_secs(120);
const SPECIFICATION_VARIABLE: &str = "BUCKETLOG_TEST_NODE";

pub struct Cluster {
    pub genesis: Genesis,
    pub client: LedgerClient,
    pub parties: Parties,
    pub configs: Vec<LedgerConfig>,
    /// Whether nodes that start from now on support disk faults, which slows their writes.
    pub has_disk_faults: bool,
    /// What nodes that start from now on add to their system clocks.
    pub clock_offset_seconds: i64,
    /// Replaces the address at which the first node calls the second.
    pub peer_addresses: HashMap<(usize, usize), SocketAddr>,
    seeds: Vec<[u8; 32]>,
    children: Vec<Option<Child>>,
    directory: TempDir,
}

#[test]
#[ignore = "the entry point of the node processes that other tests start"]
fn run_node_process() {
    let Ok(specification) = std::env::var(SPECIFICATION_VARIABLE) else { return };
    let (config, bootstrap_file, seed, genesis, has_disk_faults, offset_seconds): (
        LedgerConfig,
        _,
        [u8; 32],
        Genesis,
        bool,
        i64,
    ) = serde_json::from_str(&specification).unwrap();
    let config = LedgerConfig { bootstrap_file, ..config };
    crate::clocks::CLOCK_OFFSET_SECONDS.store(offset_seconds, std::sync::atomic::Ordering::Relaxed);
    // Standard input closes when the test process ends.
    std::thread::spawn(|| {
        _ = std::io::stdin().read(&mut [0]);
        std::process::exit(1);
    });
    if has_disk_faults {
        enable_faults(config.data_directory.parent().unwrap());
    }
    tracing_subscriber::fmt().with_env_filter("warn,openraft=off,bucketlog_ledger=info").with_ansi(false).init();
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(config.threads).enable_all().build();
    runtime.unwrap().block_on(run_ledger(config, SigningKey::from_seed(&seed), genesis)).unwrap();
}

impl Cluster {
    /// Describes a cluster, without starting it. Its snapshots are frequent, so that short tests purge the log.
    pub fn new(node_count: u16, provider_count: usize) -> Self {
        let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
        let host = Ipv4Addr::new(127, rand::random_range(1..255), rand::random(), rand::random_range(1..255));
        let create_config = |index: u16| {
            let data_directory = directory.path().join(index.to_string()).join("data");
            let [listen_address, http_address] = [11_300, 11_400].map(|port| SocketAddr::from((host, port + index)));
            let config = LedgerConfig::new(data_directory, listen_address, http_address);
            LedgerConfig { threads: 2, snapshot_interval_bytes: 64 << 10, archive_bytes: 256 << 10, ..config }
        };
        let configs: Vec<LedgerConfig> = (0..node_count).map(create_config).collect();
        let seeds: Vec<[u8; 32]> = configs.iter().map(|_| rand::random()).collect();
        let describe_node = |(seed, config): (_, &LedgerConfig)| LedgerNode {
            key: SigningKey::from_seed(seed).public_key(),
            address: config.listen_address.to_string(),
        };
        let ledger_nodes = seeds.iter().zip(&configs).map(describe_node).collect();
        let genesis = Genesis { ledger_nodes, market: MarketConfig::for_test_network(), ..Genesis::default() };
        let client = LedgerClient::new(&TlsIdentity::generate(genesis.network_id()), &genesis).with_timeout(TIMEOUT);
        let parties = Parties::new(genesis.network_id(), provider_count);
        let children = configs.iter().map(|_| None).collect();
        Self {
            genesis,
            client,
            parties,
            configs,
            has_disk_faults: true,
            clock_offset_seconds: 0,
            peer_addresses: HashMap::new(),
            seeds,
            children,
            directory,
        }
    }

    /// Starts a cluster with 6 registered providers.
    pub async fn start(node_count: u16) -> Self {
        let mut cluster = Self::new(node_count, 6);
        cluster.start_network().await;
        cluster
    }

    /// Starts each stopped node, and registers the providers.
    pub async fn start_network(&mut self) {
        self.start_stopped_nodes().await;
        for index in 0..self.parties.providers.len() as u32 {
            self.client.submit(&self.parties.sign_registration(index)).await.unwrap();
        }
    }

    /// Returns once every node is ready.
    pub async fn start_stopped_nodes(&mut self) {
        let stopped: Vec<usize> = (0..self.configs.len()).filter(|index| self.children[*index].is_none()).collect();
        self.start_nodes(&stopped);
        for index in 0..self.configs.len() {
            self.wait_until_ready(index).await;
        }
    }

    pub fn start_nodes(&mut self, indexes: &[usize]) {
        for &index in indexes {
            fs::create_dir_all(self.get_node_directory(index)).unwrap();
            let output = File::options().create(true).append(true).open(self.get_output_path(index)).unwrap();
            let (config, mut genesis) = (&self.configs[index], self.genesis.clone());
            for ((_, target), address) in self.peer_addresses.iter().filter(|((source, _), _)| *source == index) {
                genesis.ledger_nodes[*target].address = address.to_string();
            }
            let specification = (
                config,
                &config.bootstrap_file,
                self.seeds[index],
                genesis,
                self.has_disk_faults,
                self.clock_offset_seconds,
            );
            let child = Command::new(std::env::current_exe().unwrap())
                .args(["--exact", "cluster::run_node_process", "--ignored", "--nocapture"])
                .env(SPECIFICATION_VARIABLE, serde_json::to_string(&specification).unwrap())
                .stdin(Stdio::piped())
                .stdout(output.try_clone().unwrap())
                .stderr(output)
                .spawn();
            assert!(self.children[index].replace(child.unwrap()).is_none(), "node {index} is already running");
        }
    }

    /// Runs the operator's command once a majority of the nodes answer.
    pub async fn resume_ledger(&self, is_data_loss_accepted: bool) -> Result<Resumption, ResumeError> {
        let key = SigningKey::from_seed(&self.seeds[0]);
        let run_command = async || {
            let result = resume_ledger(&key, &self.genesis, is_data_loss_accepted).await;
            (!matches!(result, Err(ResumeError::NoMajority { .. }))).then_some(result)
        };
        wait_until("a majority answers", run_command).await
    }

    /// Sends SIGKILL to all of the nodes before it waits for any.
    pub fn kill_nodes(&mut self, indexes: &[usize]) {
        let mut children: Vec<Child> = indexes.iter().filter_map(|index| self.children[*index].take()).collect();
        children.iter_mut().for_each(|child| child.kill().unwrap());
        children.iter_mut().for_each(|child| _ = child.wait().unwrap());
    }

    #[allow(unsafe_code)]
    pub fn signal_node(&self, index: usize, signal: libc::c_int) {
        // SAFETY: the call takes only integers.
        assert_eq!(unsafe { libc::kill(self.get_process_id(index) as libc::pid_t, signal) }, 0);
    }

    /// Returns whether the node's exit status was 0.
    pub async fn wait_for_exit(&mut self, index: usize) -> bool {
        let child = self.children[index].as_mut().unwrap();
        let status = wait_until("the node exits", async || child.try_wait().unwrap()).await;
        self.children[index] = None;
        status.success()
    }

    pub fn get_process_id(&self, index: usize) -> u32 {
        self.children[index].as_ref().unwrap().id()
    }

    pub fn get_node_directory(&self, index: usize) -> PathBuf {
        self.directory.path().join(index.to_string())
    }

    pub fn read_output(&self, index: usize) -> String {
        fs::read_to_string(self.get_output_path(index)).unwrap_or_default()
    }

    /// Returns a client that knows only the address of node `index`.
    pub fn connect_to_node(&self, index: usize) -> LedgerClient {
        let genesis = Genesis { ledger_nodes: vec![self.genesis.ledger_nodes[index].clone()], ..self.genesis.clone() };
        LedgerClient::new(&TlsIdentity::generate(self.parties.network), &genesis).with_timeout(TIMEOUT)
    }

    pub fn connect_as_provider(&self, provider_index: u32) -> LedgerClient {
        let identity = TlsIdentity::new(self.parties.get_provider(provider_index), self.parties.network);
        LedgerClient::new(&identity, &self.genesis).with_timeout(TIMEOUT)
    }

    pub async fn is_ready(&self, index: usize) -> bool {
        self.send_http_request(index, "/health").await.is_ok_and(|response| response.contains("200 OK"))
    }

    pub async fn wait_until_ready(&self, index: usize) {
        wait_until(&format!("node {index} is ready"), async || self.is_ready(index).await.then_some(())).await;
    }

    /// Returns `None` while the node is down or does not report the metric.
    pub async fn read_metric(&self, index: usize, name: &str) -> Option<u64> {
        let response = self.send_http_request(index, "/metrics").await.ok()?;
        response.lines().find_map(|line| line.strip_prefix(&format!("bucketlog_ledger_{name} "))?.parse().ok())
    }

    pub async fn find_leader(&self) -> usize {
        let find = async || {
            for index in 0..self.configs.len() {
                if self.read_metric(index, "is_leader").await == Some(1) && self.is_ready(index).await {
                    return Some(index);
                }
            }
            None
        };
        wait_until("a node leads", find).await
    }

    fn get_output_path(&self, index: usize) -> PathBuf {
        self.get_node_directory(index).join("output")
    }

    pub async fn send_http_request(&self, index: usize, path: &str) -> std::io::Result<String> {
        let exchange = async {
            let mut stream = TcpStream::connect(self.configs[index].http_address).await?;
            stream.write_all(format!("GET {path} HTTP/1.0\r\n\r\n").as_bytes()).await?;
            let mut response = String::new();
            stream.read_to_string(&mut response).await.map(|_| response)
        };
        tokio::time::timeout(Duration::from_secs(2), exchange).await?
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        let indexes: Vec<usize> = (0..self.configs.len()).collect();
        self.kill_nodes(&indexes);
        for index in indexes.into_iter().filter(|_| std::thread::panicking()) {
            eprintln!("--- node {index} ---\n{}", self.read_output(index));
        }
    }
}

pub async fn wait_until<T>(description: &str, mut get_value: impl AsyncFnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + TIMEOUT;
    loop {
        if let Some(value) = get_value().await {
            return value;
        }
        assert!(Instant::now() < deadline, "timed out waiting until {description}");
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}
