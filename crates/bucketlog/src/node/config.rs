//! A node's TOML configuration file: `key_file`, `network_file`, and the fields of its role's configuration type.

use std::fmt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use bucketlog_proof::transaction::OperatorCertificate;
use bucketlog_proof::{Genesis, SigningKey};
use bucketlog_vault::atomic_file::{PUBLIC_MODE, create_file};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use toml::{Table, Value};

use crate::files::{load_genesis, load_key, read_text_file};

/// The name of a new node's key file, beside its configuration file.
pub const KEY_FILE_NAME: &str = "node.key";

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    Ledger,
    Provider,
}

impl Role {
    pub fn get_config_file(self, node_directory: &Path) -> PathBuf {
        node_directory.join(format!("{self}.toml"))
    }
}

impl fmt::Display for Role {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(match self {
            Self::Ledger => "ledger",
            Self::Provider => "provider",
        })
    }
}

/// The settings that a provider has and a ledger node lacks.
#[derive(Clone, Debug, Serialize)]
pub struct ProviderIdentity {
    pub advertised_address: String,
    pub operator: OperatorCertificate,
}

/// Everything that a node reads before it starts.
pub struct NodeSetup<Config> {
    pub config: Config,
    pub key: SigningKey,
    pub genesis: Genesis,
}

impl<Config: DeserializeOwned> NodeSetup<Config> {
    /// Relative paths are resolved against the directory of `config_file`.
    pub fn load(config_file: &Path) -> Result<Self> {
        let text = read_text_file(config_file)?;
        let (config, key_file, network_file) = parse_config(&text, config_file)
            .with_context(|| format!("{} is not a valid configuration file", config_file.display()))?;
        let key = load_key(&key_file).context("cannot load key_file")?;
        let genesis = load_genesis(&network_file).context("cannot load network_file")?;
        Ok(Self { config, key, genesis })
    }
}

fn parse_config<Config: DeserializeOwned>(text: &str, config_file: &Path) -> Result<(Config, PathBuf, PathBuf)> {
    let mut table: Table = text.parse()?;
    let config_file = std::path::absolute(config_file)?;
    let mut take_path = |name: &str| match table.remove(name) {
        Some(Value::String(path)) if !path.is_empty() => Ok(config_file.with_file_name(path)),
        Some(value) => bail!("`{name}` is {value}, expected a path in quotes"),
        None => bail!("missing key `{name}`"),
    };
    let (key_file, network_file) = (take_path("key_file")?, take_path("network_file")?);
    let data_directory = Value::try_from(take_path("data_directory")?)?;
    table.insert("data_directory".into(), data_directory);
    for value in table.get_mut("extra_data_directories").and_then(Value::as_array_mut).into_iter().flatten() {
        if let Value::String(path) = value {
            *value = Value::try_from(config_file.with_file_name(path))?;
        }
    }
    Ok((table.try_into()?, key_file, network_file))
}

/// Creates `config_file` from `settings`, with the key file and data directory beside it. Never overwrites.
pub fn write_node_config(
    config_file: &Path,
    network_file: &Path,
    provider: Option<ProviderIdentity>,
    settings: Table,
) -> Result<()> {
    let is_ledger_node = provider.is_none();
    let mut table = provider.map_or(Ok(Table::new()), Table::try_from)?;
    table.insert("key_file".into(), KEY_FILE_NAME.into());
    table.insert("network_file".into(), Value::try_from(network_file)?);
    table.insert("data_directory".into(), "data".into());
    table.extend(settings);
    // Tables are inline, so that a line that an operator appends is a top-level key.
    let lines: String = table.iter().map(|(key, value)| format!("{key} = {value}\n")).collect();
    let text = format!("# Relative paths are resolved against this file's directory.\n{lines}");
    create_file(config_file, text.as_bytes(), PUBLIC_MODE)
        .with_context(|| format!("cannot create {}", config_file.display()))?;
    if is_ledger_node { create_bootstrap_file(config_file) } else { Ok(()) }
}

/// Lets the ledger node with `config_file` start a new ledger.
pub fn create_bootstrap_file(config_file: &Path) -> Result<()> {
    let path = get_bootstrap_file(config_file);
    if !path.exists() {
        let text = b"This node may start a new ledger. It deletes this file when it first joins one.\n";
        create_file(&path, text, PUBLIC_MODE).with_context(|| format!("cannot create {}", path.display()))?;
    }
    Ok(())
}

/// Returns the [`bucketlog_ledger::LedgerConfig::bootstrap_file`] of the node with `config_file`.
pub fn get_bootstrap_file(config_file: &Path) -> PathBuf {
    config_file.with_extension("bootstrap")
}
