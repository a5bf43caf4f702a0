//! The files of a cluster directory.
//!
//! ```text
//! cluster.json      the node list; written last, so its presence means that the directory is complete
//! network.json      the genesis file
//! nodes/NAME/       ROLE.toml, node.key, operator.key (providers), node.log, node.pid, data/
//! relays.json       the relay list, which `cluster up` adds
//! relays/NAME/      node.log, node.pid, the providers' addresses
//! ```

use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use bucketlog_proof::limits::MAX_LEDGER_NODES;
use bucketlog_proof::market::MarketConfig;
use bucketlog_proof::transaction::OperatorCertificate;
use bucketlog_proof::{Genesis, LedgerNode, PublicKey, WindowConfig};
use bucketlog_vault::atomic_file::{PUBLIC_MODE, create_file, create_private_directory};
use serde::{Deserialize, Serialize};
use toml::Table;

use super::Process;
use super::ports::select_addresses;
use crate::files::{format_genesis, load_or_create_key, read_text_file};
use crate::node::{KEY_FILE_NAME, ProviderIdentity, Role, write_node_config};

/// The name of the genesis file in a cluster directory.
pub const NETWORK_FILE_NAME: &str = "network.json";
/// The most providers in a local cluster.
pub const MAX_PROVIDERS: usize = 1024;

pub(super) const MANIFEST_FILE_NAME: &str = "cluster.json";
const LEDGER_THREADS: usize = 2;

/// The shape of a new cluster.
#[derive(Clone, Debug)]
pub struct ClusterOptions {
    pub provider_count: usize,
    pub ledger_node_count: usize,
    /// The first of the nodes' consecutive ports, or `None` for any free ones.
    pub base_port: Option<u16>,
    pub window: WindowConfig,
    pub market: MarketConfig,
    /// Keys that are added to, or replace those of, each provider's configuration file, such as `threads`.
    pub provider_settings: Table,
    /// The same for each ledger node.
    pub ledger_settings: Table,
}

impl Default for ClusterOptions {
    fn default() -> Self {
        Self {
            provider_count: 6,
            ledger_node_count: 5,
            base_port: None,
            window: WindowConfig::default(),
            market: MarketConfig::for_test_network(),
            provider_settings: Table::new(),
            ledger_settings: Table::new(),
        }
    }
}

/// One node of a cluster. None of its fields changes after the cluster is created.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Node {
    /// `provider-N` or `ledger-N`, counted from 0.
    pub name: String,
    pub role: Role,
    pub id: PublicKey,
    pub address: SocketAddr,
    pub http_address: SocketAddr,
    /// Not stored, so that a stopped cluster can be moved.
    #[serde(skip)]
    pub directory: PathBuf,
}

impl Node {
    pub fn config_file(&self) -> PathBuf {
        self.role.get_config_file(&self.directory)
    }

    pub fn data_directory(&self) -> PathBuf {
        self.directory.join("data")
    }

    pub fn log_file(&self) -> PathBuf {
        self.to_process().log_file()
    }

    pub fn to_process(&self) -> Process {
        let Self { name, role, directory, http_address, .. } = self.clone();
        let arguments = vec![role.to_string().into(), "run".into(), "--config".into(), self.config_file().into()];
        Process { name, directory, http_address, arguments, node: Some(self.clone()) }
    }

    pub fn http_url(&self) -> String {
        format!("http://{}", self.http_address)
    }
}

pub(super) fn load_nodes(directory: &Path) -> Result<Vec<Node>> {
    let path = directory.join(MANIFEST_FILE_NAME);
    let mut nodes: Vec<Node> =
        serde_json::from_str(&read_text_file(&path)?).with_context(|| format!("{} is damaged", path.display()))?;
    nodes.iter_mut().for_each(|node| node.directory = directory.join("nodes").join(&node.name));
    Ok(nodes)
}

/// Writes every node's keys and configuration, the genesis file and the manifest.
pub(super) fn create_layout(directory: &Path, options: &ClusterOptions) -> Result<()> {
    let ClusterOptions { provider_count, ledger_node_count, .. } = *options;
    ensure!((3..=MAX_PROVIDERS).contains(&provider_count), "{provider_count} providers: expected 3 to {MAX_PROVIDERS}");
    ensure!(
        (1..=MAX_LEDGER_NODES).contains(&ledger_node_count),
        "{ledger_node_count} ledger nodes: expected 1 to {MAX_LEDGER_NODES}"
    );
    for name in ["nodes", NETWORK_FILE_NAME] {
        ensure!(
            !directory.join(name).exists(),
            "{} contains `{name}` but no {MANIFEST_FILE_NAME}; use another directory, or delete this one if an \
             interrupted `cluster up` left it",
            directory.display()
        );
    }
    let addresses = select_addresses(directory, options.base_port, 2 * (ledger_node_count + provider_count))?;
    let ledger_names = (0..ledger_node_count).map(|index| (Role::Ledger, index));
    let names = ledger_names.chain((0..provider_count).map(|index| (Role::Provider, index)));
    let nodes = map_in_parallel(names.zip(addresses.chunks(2)), |((role, index), addresses)| {
        let name = format!("{role}-{index}");
        let directory = directory.join("nodes").join(&name);
        create_private_directory(&directory.join("data"))?;
        let id = load_or_create_key(&directory.join(KEY_FILE_NAME))?.public_key();
        Ok(Node { name, role, id, address: addresses[0], http_address: addresses[1], directory })
    })?;
    let to_ledger_node = |node: &Node| LedgerNode { key: node.id, address: node.address.to_string() };
    let genesis = Genesis {
        ledger_nodes: nodes[..ledger_node_count].iter().map(to_ledger_node).collect(),
        window: options.window,
        market: options.market.clone(),
        requires_majority: true,
        membership: None,
    };
    map_in_parallel(nodes.iter(), |node| configure_node(node, &genesis, options))?;
    create_file(&directory.join(NETWORK_FILE_NAME), format_genesis(&genesis).as_bytes(), PUBLIC_MODE)?;
    Ok(create_file(&directory.join(MANIFEST_FILE_NAME), &serde_json::to_vec_pretty(&nodes)?, PUBLIC_MODE)?)
}

fn configure_node(node: &Node, genesis: &Genesis, options: &ClusterOptions) -> Result<()> {
    let (provider, thread_count, overrides) = match node.role {
        Role::Ledger => (None, LEDGER_THREADS, &options.ledger_settings),
        Role::Provider => {
            let operator_key = load_or_create_key(&node.directory.join("operator.key"))?;
            let operator = OperatorCertificate::sign(&operator_key, &genesis.network_id(), &node.id);
            let provider = ProviderIdentity { advertised_address: node.address.to_string(), operator };
            let core_count = std::thread::available_parallelism()?.get();
            (Some(provider), (core_count / options.provider_count).max(1), &options.provider_settings)
        }
    };
    let (listen_address, http_address) = (node.address.to_string(), node.http_address.to_string());
    let threads = i64::try_from(thread_count)?;
    let mut settings = toml::toml! { listen_address = listen_address http_address = http_address threads = threads };
    // The data is beside the keys, so an empty directory is never an unmounted volume.
    settings.extend(provider.is_some().then(|| ("accept_any_disk".to_owned(), true.into())));
    settings.extend(overrides.clone());
    write_node_config(&node.config_file(), &Path::new("../..").join(NETWORK_FILE_NAME), provider, settings)
}

/// Runs `operation` on one thread per item, so that the file system commits their syncs together.
fn map_in_parallel<T: Send, U: Send>(
    items: impl Iterator<Item = T>,
    operation: impl Fn(T) -> Result<U> + Sync,
) -> Result<Vec<U>> {
    std::thread::scope(|scope| {
        let threads: Vec<_> = items.map(|item| scope.spawn(|| operation(item))).collect();
        threads
            .into_iter()
            .map(|thread| thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)))
            .collect()
    })
}
