//! `cluster up`, `status`, `start`, `stop` and `down`.

use std::path::{Path, PathBuf};
use std::pin::pin;
use std::time::Duration;

use anyhow::{Result, ensure};
use bucketlog::cluster::{Cluster, ClusterOptions, Health, Node, Process, Role};
use bucketlog::node::NodeSetup;
use bucketlog_ledger::{LedgerConfig, resume_ledger};
use futures::future::join_all;
use serde_json::{Value, json};
use tokio::time::sleep;

use super::SignalGuard;
use crate::arguments::{ClusterCommand, ClusterShape};
use crate::context::{Context, get_default_cluster_directory};
use crate::output::{format_table, print_diagnostic};

/// Two, so that an app can be tested with one of them down.
const DEFAULT_RELAY_COUNT: usize = 2;
const COPY_POLL_INTERVAL: Duration = Duration::from_secs(1);

pub async fn run_cluster_command(context: &Context, directory: Option<PathBuf>, command: ClusterCommand) -> Result<()> {
    // A signal must not separate the start of a process from the record of its ID.
    let mut signals = SignalGuard::install()?;
    let is_default = directory.is_none();
    let directory = directory.map_or_else(get_default_cluster_directory, Ok)?;
    let cluster = match &command {
        ClusterCommand::Up(shape) => open_or_create_cluster(&directory, shape)?,
        _ => Cluster::open(&directory)?,
    };
    let summary = match command {
        ClusterCommand::Up(_) => {
            start_cluster(&cluster, &mut signals).await?;
            Some(describe_ready_cluster(&cluster, is_default))
        }
        ClusterCommand::Status => None,
        ClusterCommand::Start { name } => {
            signals.run_until_signal(cluster.start_node(&name)).await?;
            Some(format!("{name} is running."))
        }
        ClusterCommand::Stop { name } => {
            signals.run_until_signal(cluster.stop_node(&name)).await?;
            Some(format!("{name} is stopped."))
        }
        ClusterCommand::Down => {
            signals.run_until_signal(cluster.stop_all()).await?;
            Some(format!("All nodes are stopped. Their data stays in {}.", cluster.directory().display()))
        }
    };
    print_status(context, &cluster, summary).await
}

fn open_or_create_cluster(directory: &Path, shape: &ClusterShape) -> Result<Cluster> {
    let mut options = ClusterOptions::default();
    options.provider_count = shape.providers.unwrap_or(options.provider_count);
    options.ledger_node_count = shape.ledger_nodes.unwrap_or(options.ledger_node_count);
    options.window.length_ms = shape.window.unwrap_or(options.window.length_ms);
    options.base_port = shape.base_port;
    let mut cluster = Cluster::open_or_create(directory, &options)?;
    let base_port = cluster.nodes()[0].address.port();
    ensure!(
        shape.base_port.is_none_or(|port| port == base_port),
        "{} already holds a cluster with other ports; omit --base-port to resume it, or use another --dir",
        directory.display()
    );
    let relay_port = shape.base_port.map(|port| port.saturating_add(2 * cluster.nodes().len() as u16));
    cluster.create_relays(shape.relays.unwrap_or(DEFAULT_RELAY_COUNT), relay_port)?;

    let provider_count = cluster.get_nodes(Role::Provider).count();
    let ledger_node_count = cluster.get_nodes(Role::Ledger).count();
    let relay_count = cluster.relays().len();
    let window_ms = cluster.genesis().window.length_ms;
    ensure!(
        shape.providers.is_none_or(|count| count == provider_count)
            && shape.ledger_nodes.is_none_or(|count| count == ledger_node_count)
            && shape.relays.is_none_or(|count| count == relay_count)
            && shape.window.is_none_or(|length_ms| length_ms == window_ms),
        "{} already holds a cluster with --providers {provider_count} --ledger-nodes {ledger_node_count} --window \
         {window_ms}ms --relays {relay_count}; omit these options to resume it, or use another --dir",
        directory.display()
    );
    Ok(cluster)
}

/// Starts all nodes. On failure, stops those that it started.
async fn start_cluster(cluster: &Cluster, signals: &mut SignalGuard) -> Result<()> {
    let mut stopped_processes = cluster.list_processes();
    stopped_processes.retain(|process| matches!(cluster.get_pid(&process.name), Ok(None)));
    let start_nodes = async {
        let mut start = pin!(cluster.start_all());
        tokio::select! {
            result = &mut start => result,
            // The nodes are ready before the ledger accepts owners' transactions again, so both must finish.
            node = wait_for_copied_ledger(cluster) => tokio::try_join!(start, resume_copied_ledger(node)).map(drop),
        }
    };
    let result = signals.run_until_signal(start_nodes).await;
    if result.is_err() {
        join_all(stopped_processes.iter().map(|process| cluster.kill_node(&process.name))).await;
    }
    result
}

/// Returns a ledger node that waits because the cluster's directory was copied, or moved to another file system.
async fn wait_for_copied_ledger(cluster: &Cluster) -> &Node {
    loop {
        sleep(COPY_POLL_INTERVAL).await;
        for node in cluster.get_nodes(Role::Ledger) {
            if node.has_only_copied_disks().await {
                return node;
            }
        }
    }
}

async fn resume_copied_ledger(node: &Node) -> Result<()> {
    print_diagnostic(
        "warning: the ledger's data is a copy, so it resumes without anything that the original has committed since",
    );
    let NodeSetup { key, genesis, .. } = NodeSetup::<LedgerConfig>::load(&node.config_file())?;
    Ok(resume_ledger(&key, &genesis, true).await.map(drop)?)
}

fn describe_ready_cluster(cluster: &Cluster, is_default: bool) -> String {
    let network_file = cluster.network_file();
    let option = if is_default { String::new() } else { format!(" --network {network_file:?}") };
    let relays: String =
        cluster.relays().iter().map(|relay| format!("Relay for browsers: {}\n", relay.url())).collect();
    format!(
        "{} ledger nodes and {} providers are ready.\nGenesis file: {}\n{relays}Create a bucket with: bucketlog{option} init",
        cluster.get_nodes(Role::Ledger).count(),
        cluster.get_nodes(Role::Provider).count(),
        network_file.display()
    )
}

/// Every cluster command prints the same JSON. In text, a `summary` replaces the table.
async fn print_status(context: &Context, cluster: &Cluster, summary: Option<String>) -> Result<()> {
    if let Some(summary) = summary.as_ref().filter(|_| !context.json) {
        return crate::output::print_line(summary);
    }
    let mut nodes: Vec<Value> = Vec::new();
    let mut rows = Vec::new();
    let mut states = join_all(cluster.list_processes().iter().map(|process| get_state(cluster, process))).await;
    let relay_states = states.split_off(cluster.nodes().len());
    for (node, state) in cluster.nodes().iter().zip(states) {
        let (pid, state) = state?;
        nodes.push(json!({
            "name": node.name,
            "role": node.role,
            "id": node.id,
            "pid": pid,
            "state": state,
            "address": node.address,
            "http_url": node.http_url(),
            "data_directory": node.data_directory().display().to_string(),
            "config_file": node.config_file().display().to_string(),
            "log_file": node.log_file().display().to_string(),
        }));
        let pid = pid.map_or("-".into(), |pid| pid.to_string());
        rows.push([node.name.clone(), state.into(), pid, node.http_url(), node.id.to_string()]);
    }
    let mut relays: Vec<Value> = Vec::new();
    for (relay, state) in cluster.relays().iter().zip(relay_states) {
        let ((pid, state), http_url) = (state?, format!("http://{}", relay.http_address));
        relays.push(json!({
            "name": relay.name,
            "pid": pid,
            "state": state,
            "url": relay.url(),
            "http_url": http_url,
            "log_file": relay.to_process().log_file().display().to_string(),
        }));
        let pid = pid.map_or("-".into(), |pid| pid.to_string());
        rows.push([relay.name.clone(), state.into(), pid, http_url, relay.url()]);
    }
    let json = json!({ "network": cluster.network_file().display().to_string(), "nodes": nodes, "relays": relays });
    context.print_result(json, &format_table(["NAME", "STATE", "PID", "HTTP", "ID"], rows))
}

async fn get_state(cluster: &Cluster, process: &Process) -> Result<(Option<u32>, &'static str)> {
    let Some(pid) = cluster.get_pid(&process.name)? else { return Ok((None, "stopped")) };
    let state = match process.check_health().await {
        Health::Ready => "ready",
        Health::Retired => "retired",
        Health::Degraded => "degraded",
        Health::NotReady => "not_ready",
        Health::Unreachable => "unreachable",
    };
    Ok((Some(pid), state))
}
