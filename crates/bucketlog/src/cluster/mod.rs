//! A cluster on this machine: one process per node, on loopback ports that stay the same across restarts.
//!
//! All state is in the cluster's directory, so any process can open it. Nothing restarts a node automatically.

mod health;
mod launcher;
mod layout;
mod ports;
mod relays;

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use bucketlog_proof::Genesis;
use bucketlog_vault::atomic_file::create_private_directory;
use futures::future::{join_all, try_join_all};
pub use rustix::process::Signal;
use rustix::process::{Pid, kill_process};
use tokio::time::{Instant, sleep};

pub use self::health::Health;
pub use self::launcher::{CustomizeLaunch, Launch, Launcher, Process};
use self::launcher::{DirectoryLock, find_pid};
pub use self::layout::{ClusterOptions, MAX_PROVIDERS, NETWORK_FILE_NAME, Node};
use self::layout::{MANIFEST_FILE_NAME, create_layout, load_nodes};
pub use self::relays::{MAX_RELAYS, Relay};
use self::relays::{create_relays, load_relays};
use crate::files::load_genesis;
pub use crate::node::Role;
use crate::node::create_bootstrap_file;

const START_TIMEOUT: Duration = Duration::from_secs(120);
/// The time between SIGTERM and SIGKILL.
const STOP_TIMEOUT: Duration = Duration::from_secs(10);
const KILL_TIMEOUT: Duration = Duration::from_secs(60);
const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// A handle to a cluster directory. Dropping it leaves the nodes running.
#[derive(Clone)]
pub struct Cluster {
    directory: PathBuf,
    genesis: Genesis,
    nodes: Vec<Node>,
    relays: Vec<Relay>,
    launcher: Launcher,
}

impl Cluster {
    pub fn open(directory: &Path) -> Result<Self> {
        ensure!(
            directory.join(MANIFEST_FILE_NAME).exists(),
            "there is no cluster in {}; create one with `bucketlog cluster up`, or pass its --dir",
            directory.display()
        );
        let directory = directory.canonicalize()?;
        let genesis = load_genesis(&directory.join(NETWORK_FILE_NAME))?;
        let (nodes, relays) = (load_nodes(&directory)?, load_relays(&directory)?.unwrap_or_default());
        Ok(Self { nodes, relays, genesis, directory, launcher: Launcher::default() })
    }

    /// Opens the cluster in `directory`, after creating it from `options` if there is none. Starts no process.
    pub fn open_or_create(directory: &Path, options: &ClusterOptions) -> Result<Self> {
        create_private_directory(directory).with_context(|| format!("cannot create {}", directory.display()))?;
        let _guard = DirectoryLock::acquire(directory)?;
        if !directory.join(MANIFEST_FILE_NAME).exists() {
            create_layout(directory, options).context("cannot create the cluster")?;
        }
        let cluster = Self::open(directory)?;
        // The user has reset the cluster, and no node has data of the previous ledger.
        if cluster.nodes.iter().all(|node| node.data_directory().symlink_metadata().is_err()) {
            cluster.get_nodes(Role::Ledger).try_for_each(|node| create_bootstrap_file(&node.config_file()))?;
        }
        Ok(cluster)
    }

    /// Gives the cluster `relay_count` relays, unless an earlier call has set their number. Starts no process.
    pub fn create_relays(&mut self, relay_count: usize, base_port: Option<u16>) -> Result<()> {
        let _guard = DirectoryLock::acquire(&self.directory)?;
        self.relays =
            load_relays(&self.directory)?.map_or_else(|| create_relays(&self.directory, relay_count, base_port), Ok)?;
        Ok(())
    }

    pub fn set_launcher(&mut self, launcher: Launcher) {
        self.launcher = launcher;
    }

    pub fn directory(&self) -> &Path {
        &self.directory
    }

    pub fn genesis(&self) -> &Genesis {
        &self.genesis
    }

    pub fn network_file(&self) -> PathBuf {
        self.directory.join(NETWORK_FILE_NAME)
    }

    /// Returns the ledger nodes and then the providers, each in index order.
    pub fn nodes(&self) -> &[Node] {
        &self.nodes
    }

    pub fn relays(&self) -> &[Relay] {
        &self.relays
    }

    /// Lists the processes of the nodes and then of the relays.
    pub fn list_processes(&self) -> Vec<Process> {
        self.nodes.iter().map(Node::to_process).chain(self.relays.iter().map(Relay::to_process)).collect()
    }

    pub fn get_nodes(&self, role: Role) -> impl Iterator<Item = &Node> {
        self.nodes.iter().filter(move |node| node.role == role)
    }

    /// Finds a node by its name, in any letter case, or by its ID.
    pub fn get_node(&self, name: &str) -> Result<&Node> {
        let is_match = |node: &&Node| node.name.eq_ignore_ascii_case(name.trim()) || name.parse().ok() == Some(node.id);
        let node = self.nodes.iter().find(is_match);
        node.with_context(|| format!("the cluster has no node {name:?}; `bucketlog cluster status` lists the names"))
    }

    /// Returns the process ID of a node or a relay, or `None` if it is not running.
    pub fn get_pid(&self, name: &str) -> Result<Option<u32>> {
        find_pid(&self.get_process(name)?)
    }

    /// Starts every stopped node, and returns when the ledger has a leader and all providers and relays serve.
    pub async fn start_all(&self) -> Result<()> {
        // Providers start second, so that their first ledger request succeeds and none waits in a backoff.
        for role in [Role::Ledger, Role::Provider] {
            try_join_all(self.get_nodes(role).map(|node| self.start_and_wait(node.to_process(), Health::Degraded)))
                .await?;
        }
        try_join_all(self.relays.iter().map(|relay| self.start_and_wait(relay.to_process(), Health::Ready))).await?;
        Ok(())
    }

    /// Starts a node unless it is running, and returns when it is ready.
    ///
    /// Readiness needs a ready majority of the ledger, or all of its nodes running. Otherwise it returns when the
    /// node answers HTTP, so that a stopped cluster can be started one node at a time in any order.
    pub async fn start_node(&self, name: &str) -> Result<()> {
        let process = self.get_process(name)?;
        let mut can_be_ready = true;
        for ledger_node in self.get_nodes(Role::Ledger) {
            can_be_ready &= ledger_node.name == process.name || self.get_pid(&ledger_node.name)?.is_some();
        }
        if !can_be_ready {
            let mut healths = join_all(self.get_nodes(Role::Ledger).map(Node::check_health)).await;
            healths.retain(|health| *health != Health::Retired);
            can_be_ready = 2 * healths.iter().filter(|health| **health == Health::Ready).count() > healths.len();
        }
        // A relay is not ready before a provider has registered.
        can_be_ready &= process.node.is_some();
        self.start_and_wait(process, if can_be_ready { Health::Degraded } else { Health::NotReady }).await
    }

    /// Starts a node unless it is running, without waiting for it.
    pub fn spawn_node(&self, name: &str) -> Result<()> {
        self.launcher.spawn_process(&self.get_process(name)?).map(drop)
    }

    /// Sends `signal` to the node's process, if it is running.
    pub fn signal_node(&self, name: &str, signal: Signal) -> Result<()> {
        let Some(pid) = self.get_pid(name)?.and_then(|pid| Pid::from_raw(pid.try_into().ok()?)) else { return Ok(()) };
        match kill_process(pid, signal) {
            Ok(()) | Err(rustix::io::Errno::SRCH) => Ok(()),
            Err(error) => Err(error).with_context(|| format!("cannot signal {name} (process {})", pid.as_raw_pid())),
        }
    }

    /// Sends SIGTERM, and SIGKILL after 10 seconds. Returns when the process has exited.
    pub async fn stop_node(&self, name: &str) -> Result<()> {
        self.signal_node(name, Signal::TERM)?;
        // A paused process handles SIGTERM only after it resumes.
        self.signal_node(name, Signal::CONT)?;
        if self.wait_for_exit(name, STOP_TIMEOUT).await? { Ok(()) } else { self.kill_node(name).await }
    }

    /// Sends SIGKILL and returns when the process has exited.
    pub async fn kill_node(&self, name: &str) -> Result<()> {
        self.signal_node(name, Signal::KILL)?;
        ensure!(self.wait_for_exit(name, KILL_TIMEOUT).await?, "{name} still runs {KILL_TIMEOUT:?} after SIGKILL");
        Ok(())
    }

    /// Stops the relays, the providers and then the ledger. A failure does not prevent the other nodes from stopping.
    pub async fn stop_all(&self) -> Result<()> {
        let mut results = join_all(self.relays.iter().map(|relay| self.stop_node(&relay.name))).await;
        for role in [Role::Provider, Role::Ledger] {
            results.extend(join_all(self.get_nodes(role).map(|node| self.stop_node(&node.name))).await);
        }
        results.into_iter().collect()
    }

    pub async fn kill_all(&self) -> Result<()> {
        join_all(self.list_processes().iter().map(|process| self.kill_node(&process.name))).await.into_iter().collect()
    }

    fn get_process(&self, name: &str) -> Result<Process> {
        match self.relays.iter().find(|relay| relay.name.eq_ignore_ascii_case(name.trim())) {
            Some(relay) => Ok(relay.to_process()),
            None => self.get_node(name).map(Node::to_process),
        }
    }

    async fn start_and_wait(&self, process: Process, expected: Health) -> Result<()> {
        let deadline = Instant::now() + START_TIMEOUT;
        let mut has_spawned = false;
        loop {
            if !has_spawned {
                // This repeats, because a process that was just killed may not have exited yet.
                has_spawned =
                    self.launcher.spawn_process(&process).with_context(|| format!("cannot start {}", process.name))?;
            } else if find_pid(&process)?.is_none() {
                bail!("{} exited during startup; {}", process.name, process.describe_log());
            }
            if process.check_health().await >= expected {
                return Ok(());
            }
            if Instant::now() >= deadline {
                bail!("{} is not ready after {START_TIMEOUT:?}; {}", process.name, process.describe_log());
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    async fn wait_for_exit(&self, name: &str, timeout: Duration) -> Result<bool> {
        let deadline = Instant::now() + timeout;
        while self.get_pid(name)?.is_some() {
            if Instant::now() >= deadline {
                return Ok(false);
            }
            sleep(POLL_INTERVAL).await;
        }
        Ok(true)
    }
}
