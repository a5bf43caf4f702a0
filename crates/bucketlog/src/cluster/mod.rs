//! A cluster on this machine: one process per node, on loopback ports that stay the same across restarts.
//!
//! All state is in the cluster's directory, so any process can open it. Nothing restarts a node automatically.

mod health;
mod launcher;
mod layout;
mod ports;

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
pub use self::launcher::{CustomizeLaunch, Launch, Launcher};
use self::launcher::{DirectoryLock, find_pid};
pub use self::layout::{ClusterOptions, MAX_PROVIDERS, NETWORK_FILE_NAME, Node};
use self::layout::{MANIFEST_FILE_NAME, create_layout, load_nodes};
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
        Ok(Self { nodes: load_nodes(&directory)?, genesis, directory, launcher: Launcher::default() })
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

    pub fn get_nodes(&self, role: Role) -> impl Iterator<Item = &Node> {
        self.nodes.iter().filter(move |node| node.role == role)
    }

    /// Finds a node by its name, in any letter case, or by its ID.
    pub fn get_node(&self, name: &str) -> Result<&Node> {
        let is_match = |node: &&Node| node.name.eq_ignore_ascii_case(name.trim()) || name.parse().ok() == Some(node.id);
        let node = self.nodes.iter().find(is_match);
        node.with_context(|| format!("the cluster has no node {name:?}; `bucketlog cluster status` lists the names"))
    }

    /// Returns the node's process ID, or `None` if it is not running.
    pub fn get_pid(&self, name: &str) -> Result<Option<u32>> {
        find_pid(self.get_node(name)?)
    }

    /// Starts every stopped node, and returns when the ledger has a leader and all providers serve.
    pub async fn start_all(&self) -> Result<()> {
        // Providers start second, so that their first ledger request succeeds and none waits in a backoff.
        for role in [Role::Ledger, Role::Provider] {
            try_join_all(self.get_nodes(role).map(|node| self.start_and_wait(node, Health::Degraded))).await?;
        }
        Ok(())
    }

    /// Starts a node unless it is running, and returns when it is ready.
    ///
    /// Readiness needs a ready majority of the ledger, or all of its nodes running. Otherwise it returns when the
    /// node answers HTTP, so that a stopped cluster can be started one node at a time in any order.
    pub async fn start_node(&self, name: &str) -> Result<()> {
        let node = self.get_node(name)?;
        let mut can_be_ready = true;
        for ledger_node in self.get_nodes(Role::Ledger) {
            can_be_ready &= ledger_node.id == node.id || find_pid(ledger_node)?.is_some();
        }
        if !can_be_ready {
            let healths = join_all(self.get_nodes(Role::Ledger).map(Node::check_health)).await;
            can_be_ready = 2 * healths.iter().filter(|health| **health == Health::Ready).count() > healths.len();
        }
        self.start_and_wait(node, if can_be_ready { Health::Degraded } else { Health::NotReady }).await
    }

    /// Starts a node unless it is running, without waiting for it.
    pub fn spawn_node(&self, name: &str) -> Result<()> {
        self.launcher.spawn_node(self.get_node(name)?).map(drop)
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

    /// Stops the providers and then the ledger. A failure does not prevent the other nodes from stopping.
    pub async fn stop_all(&self) -> Result<()> {
        let mut results = Vec::new();
        for role in [Role::Provider, Role::Ledger] {
            results.extend(join_all(self.get_nodes(role).map(|node| self.stop_node(&node.name))).await);
        }
        results.into_iter().collect()
    }

    pub async fn kill_all(&self) -> Result<()> {
        join_all(self.nodes.iter().map(|node| self.kill_node(&node.name))).await.into_iter().collect()
    }

    async fn start_and_wait(&self, node: &Node, expected: Health) -> Result<()> {
        let deadline = Instant::now() + START_TIMEOUT;
        let mut has_spawned = false;
        loop {
            if !has_spawned {
                // This repeats, because a process that was just killed may not have exited yet.
                has_spawned = self.launcher.spawn_node(node).with_context(|| format!("cannot start {}", node.name))?;
            } else if find_pid(node)?.is_none() {
                bail!("{} exited during startup; {}", node.name, node.describe_log());
            }
            if node.check_health().await >= expected {
                return Ok(());
            }
            if Instant::now() >= deadline {
                bail!("{} is not ready after {START_TIMEOUT:?}; {}", node.name, node.describe_log());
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
