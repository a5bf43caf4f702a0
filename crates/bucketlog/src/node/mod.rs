//! Entry points of node processes.

mod config;
mod process;

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context as _, Result, ensure};
use bucketlog_ledger::LedgerConfig;
use bucketlog_proof::{DirectVerifier, Genesis, SignatureVerifier, SigningKey};
use bucketlog_provider::ProviderConfig;
use bucketlog_relay::RelayConfig;
use bucketlog_rpc::ledger::{GenesisLoader, GenesisSource};
use serde::de::DeserializeOwned;

pub use self::config::{KEY_FILE_NAME, NodeSetup, ProviderIdentity, Role, create_bootstrap_file, write_node_config};
pub(crate) use self::process::PARENT_PID_VARIABLE;
use self::process::{build_runtime, explain_task_limit};
pub use self::process::{prepare_process, raise_open_file_limit};
use crate::files::check_public_address;

/// How long a provider that has closed its store waits for its other disk operations before it exits.
const BLOCKING_TASK_TIMEOUT: Duration = Duration::from_secs(2);

/// Runs the ledger node of `config_file` until SIGTERM. Call it from the main thread, outside any runtime.
pub fn run_ledger_node(config_file: &Path) -> Result<()> {
    prepare_process()?;
    let NodeSetup { mut config, key, genesis } = NodeSetup::<LedgerConfig>::load(config_file)?;
    config.bootstrap_file = Some(self::config::get_bootstrap_file(config_file));
    let load_genesis = create_genesis_loader::<LedgerConfig>(config_file);
    Ok(build_runtime(config.threads)?.block_on(bucketlog_ledger::run_ledger_with(
        config,
        key,
        genesis,
        load_genesis,
    ))?)
}

fn create_genesis_loader<Config: DeserializeOwned>(config_file: &Path) -> GenesisLoader {
    let config_file = config_file.to_owned();
    Arc::new(move || Some(NodeSetup::<Config>::load(&config_file).ok()?.genesis))
}

/// Runs a relay until SIGTERM. Call it from the main thread, outside any runtime.
pub fn run_relay(config: RelayConfig, genesis: &Genesis, thread_count: usize) -> Result<()> {
    prepare_process()?;
    Ok(build_runtime(thread_count)?.block_on(bucketlog_relay::run_relay(config, genesis))?)
}

/// Runs the provider of `config_file` until SIGTERM. Call it from the main thread, outside any runtime.
pub fn run_provider_node(config_file: &Path) -> Result<()> {
    run_provider_node_with(config_file, async |config, key, genesis| {
        Ok(bucketlog_provider::run_provider(config, key, genesis).await?)
    })
}

/// Prepares the process and its runtime as [`run_provider_node`] does, and then calls `run_provider`.
pub fn run_provider_node_with<F: Future<Output = Result<()>>>(
    config_file: &Path,
    run_provider: impl FnOnce(ProviderConfig, SigningKey, Genesis) -> F,
) -> Result<()> {
    prepare_process()?;
    let NodeSetup { mut config, key, genesis } = NodeSetup::<ProviderConfig>::load(config_file)?;
    config.genesis_source = Some(GenesisSource(create_genesis_loader::<ProviderConfig>(config_file)));
    check_public_address(&config.advertised_address)
        .with_context(|| format!("invalid advertised_address in {}", config_file.display()))?;
    let certificate = config.operator.to_signed_digest(&genesis.network_id(), &key.public_key());
    ensure!(
        DirectVerifier.verify_signature(&certificate).is_ok(),
        "the `operator` certificate in {} is not for this provider key and network; check key_file and network_file",
        config_file.display()
    );
    let runtime = build_runtime(config.threads)?;
    let result = runtime.block_on(async { run_provider(config, key, genesis).await });
    // An active store is closed by now. A read-only start may still rebuild the index, and a read may hang on a bulk disk.
    runtime.shutdown_timeout(BLOCKING_TASK_TIMEOUT);
    result.map_err(explain_task_limit)
}
