//! This executable as a node: the real provider or ledger node, with fault layers around it if the run has faults.

pub mod discard;
mod equivocation;
mod hook;
mod interpose;
mod relay;
pub mod state;
pub mod steps;
pub mod tap;
mod trace;
pub mod undo;

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::Result;
use bucketlog::node::{run_ledger_node, run_provider_node, run_provider_node_with};
use bucketlog_protocol::Identity;
use bucketlog_provider::{ShardHook, run_provider_with_hooks};
use bucketlog_store::platform::intercept_platform;
use clap::Subcommand;

use self::discard::DiscardHook;
use self::hook::FaultHook;
use self::state::{FaultDirectory, FaultSetup};
use self::trace::{SyncTimer, TraceHook};
use crate::progress::report_progress;

#[derive(Subcommand, Debug)]
pub enum NodeCommand {
    Run {
        #[arg(long)]
        config: PathBuf,
        #[arg(long)]
        fault_directory: Option<PathBuf>,
        /// A provider appends the stages of a sample of the writes to this file.
        #[arg(long, conflicts_with = "fault_directory")]
        trace_file: Option<PathBuf>,
    },
}

pub fn run_ledger(NodeCommand::Run { config, fault_directory, .. }: NodeCommand) -> Result<()> {
    if let Some(directory) = fault_directory {
        install_fault_layers(&directory)?;
    }
    run_ledger_node(&config)
}

pub fn run_provider(NodeCommand::Run { config, fault_directory, trace_file }: NodeCommand) -> Result<()> {
    if let Some(path) = trace_file {
        return run_traced_provider(&config, path);
    }
    let Some(directory) = fault_directory else { return run_provider_node(&config) };
    let provider_index = install_fault_layers(&directory)?.provider_index.unwrap_or_default();
    let statement_directory = FaultDirectory(directory).get_statement_directory();
    let create_hook = move |identity: &Identity| -> Box<dyn ShardHook> {
        Box::new(exit_on_error(FaultHook::new(identity, provider_index, &statement_directory)))
    };
    run_provider_node_with(&config, async |mut config, key, genesis| {
        let discard_hook = Arc::new(DiscardHook::default());
        tokio::spawn(discard_hook.clone().report_missed_blobs(key.clone(), genesis.clone()));
        config.blob_hook = Some(discard_hook);
        Ok(run_provider_with_hooks(config, key, genesis, Arc::new(create_hook)).await?)
    })
}

fn run_traced_provider(config_file: &Path, trace_file: PathBuf) -> Result<()> {
    let create_hook = move |identity: &Identity| -> Box<dyn ShardHook> {
        Box::new(exit_on_error(TraceHook::create(&trace_file, identity.key.public_key())))
    };
    run_provider_node_with(config_file, async |mut config, key, genesis| {
        config.platform = Some(intercept_platform(SyncTimer));
        Ok(run_provider_with_hooks(config, key, genesis, Arc::new(create_hook)).await?)
    })
}

fn install_fault_layers(directory: &Path) -> Result<FaultSetup> {
    let directory = FaultDirectory(directory.to_owned());
    let setup = directory.read_setup()?;
    if setup.is_target {
        directory.follow_state()?;
    }
    if let Some(data_directory) = &setup.tracked_directory {
        interpose::track_directory(data_directory.clone(), directory.get_undo_directory());
    }
    if let Some(port) = setup.relayed_port {
        relay::start_relay(port)?;
    }
    Ok(setup)
}

/// Ends the process if a fault layer itself fails, because the node must not take that for an injected fault.
fn exit_on_error<T>(result: Result<T, impl Into<anyhow::Error>>) -> T {
    result.unwrap_or_else(|error| {
        report_progress!("fault injection failed: {:#}", error.into());
        std::process::abort()
    })
}
