//! A temporary cluster whose nodes are processes of this executable.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bucketlog::cluster::{Cluster, ClusterOptions, Launch, Launcher, Node, Role};
use bucketlog_proof::WindowConfig;
use tempfile::TempDir;

use crate::faults::schedule::{Action, Fault, NodeName};
use crate::node::state::{FaultDirectory, FaultSetup};
use crate::options::CommonOptions;
use crate::plan::create_window;
use crate::progress::report_progress;

/// The leader window of the measurements that have no option for it.
pub const DEFAULT_WINDOW: Duration = Duration::from_secs(60);

pub struct TestCluster {
    pub cluster: Cluster,
    /// In the order of `cluster.nodes()`.
    pub node_names: Vec<NodeName>,
    directory: TempDir,
}

pub fn list_node_names(provider_count: usize, options: &CommonOptions) -> Vec<NodeName> {
    let ledger_nodes = (0..options.ledger_nodes.into()).map(NodeName::Ledger);
    ledger_nodes.chain((0..provider_count).map(NodeName::Provider)).collect()
}

pub fn get_fault_directory(node: &Node) -> FaultDirectory {
    FaultDirectory(node.directory.join("faults"))
}

/// Runs `measure` on a new cluster of three providers, which it destroys afterwards, also on a signal.
pub async fn run_on_three_providers<T>(
    window: Duration,
    options: &CommonOptions,
    default_cpus: &[usize],
    measure: impl AsyncFnOnce(&TestCluster) -> Result<T>,
) -> Result<T> {
    let cluster = TestCluster::create(3, create_window(window, false), &[], options, default_cpus)?;
    let start_and_measure = async {
        cluster.cluster.start_all().await?;
        measure(&cluster).await
    };
    let result = tokio::select! {
        result = start_and_measure => result,
        _ = bucketlog_rpc::wait_for_termination() => Err(anyhow::anyhow!("interrupted by a signal")),
    };
    cluster.destroy().await?;
    result
}

impl TestCluster {
    /// Creates the cluster's files and starts no process. `default_cpus` applies without `--server-cpus`.
    pub fn create(
        provider_count: usize,
        window: WindowConfig,
        faults: &[Fault],
        options: &CommonOptions,
        default_cpus: &[usize],
    ) -> Result<Self> {
        // /tmp is often in memory, where a sync costs nothing.
        let parent = options.dir.clone().or(std::env::var_os("TMPDIR").map(PathBuf::from)).unwrap_or("/var/tmp".into());
        let create_directory = || {
            std::fs::create_dir_all(&parent)?;
            tempfile::Builder::new().prefix("bucketlog-bench-").disable_cleanup(options.keep).tempdir_in(&parent)
        };
        let directory = create_directory().with_context(|| format!("cannot create a directory in {parent:?}"))?;
        if options.keep {
            report_progress!("keeping the cluster in {:?}", directory.path());
        }

        let cpus = options.server_cpus.as_ref().map_or(default_cpus, |list| &list.0).to_vec();
        let ledger_cpus = options.ledger_cpus.as_ref().map_or(&cpus, |list| &list.0).clone();
        let unavailable = cpus.iter().chain(&ledger_cpus).find(|cpu| !default_cpus.contains(cpu));
        ensure!(
            unavailable.is_none(),
            "--server-cpus or --ledger-cpus names CPUs outside the available {default_cpus:?}"
        );
        let share = (cpus.len() / provider_count).max(1);
        let mut provider_settings = toml::Table::from_iter([("threads".into(), (share as i64).into())]);
        provider_settings.extend(options.provider_setting.iter().flat_map(Clone::clone));
        let mut cluster_options = ClusterOptions {
            provider_count,
            ledger_node_count: options.ledger_nodes.into(),
            window,
            provider_settings,
            ledger_settings: options.ledger_setting.iter().flat_map(Clone::clone).collect(),
            ..ClusterOptions::default()
        };
        if let Some(period) = options.unbonding_period {
            cluster_options.market.unbonding_period_ms = period.as_millis() as u64;
        }
        if let Some(delay) = options.repair_delay {
            cluster_options.market.repair_delay_ms = delay.as_millis() as u64;
        }
        let mut cluster = Cluster::open_or_create(directory.path(), &cluster_options)?;
        if let Some(parent) = &options.bulk_disks {
            cluster.get_nodes(Role::Provider).try_for_each(|node| add_bulk_disks(node, &parent.join(&node.name)))?;
        }
        let node_names = list_node_names(provider_count, options);
        let has_faults = !faults.is_empty();
        if has_faults {
            for (node, name) in cluster.nodes().iter().zip(&node_names) {
                get_fault_directory(node).create(&get_fault_setup(node, *name, faults))?;
            }
        }

        let providers = cluster.get_nodes(Role::Provider).filter(|_| options.pin_providers);
        let pinned_ids: Vec<_> = providers.map(|node| node.id).collect();
        let customize = move |node: &Node, launch: &mut Launch| {
            launch.cpus = match pinned_ids.iter().position(|id| *id == node.id) {
                Some(index) => cpus.iter().cycle().skip(index * share).take(share).copied().collect(),
                None if node.role == Role::Ledger => ledger_cpus.clone(),
                None => cpus.clone(),
            };
            if has_faults {
                launch.command.arg("--fault-directory").arg(get_fault_directory(node).0);
            }
        };
        cluster.set_launcher(Launcher {
            executable: None,
            dies_with_parent: true,
            customize: Some(Arc::new(customize)),
        });
        Ok(Self { cluster, node_names, directory })
    }

    /// Kills every node, and removes the directory unless `--keep` is set.
    pub async fn destroy(self) -> Result<()> {
        self.cluster.kill_all().await?;
        drop(self.directory);
        Ok(())
    }
}

/// Configures the subdirectories of `parent` as the extra data directories of `node`.
fn add_bulk_disks(node: &Node, parent: &Path) -> Result<()> {
    let entries = std::fs::read_dir(std::path::absolute(parent)?).with_context(|| format!("cannot list {parent:?}"))?;
    let paths = entries.map(|entry| Ok(entry?.path())).collect::<Result<BTreeSet<_>>>()?;
    let config_path = node.config_file();
    let mut config: toml::Table = std::fs::read_to_string(&config_path)?.parse()?;
    config.insert("extra_data_directories".into(), toml::Value::try_from(paths)?);
    Ok(std::fs::write(config_path, config.to_string())?)
}

fn get_fault_setup(node: &Node, name: NodeName, faults: &[Fault]) -> FaultSetup {
    let has_action =
        |is_match: fn(Action) -> bool| faults.iter().any(|fault| fault.may_affect(name) && is_match(fault.action));
    let is_tracked = has_action(|action| {
        matches!(
            action,
            Action::PowerLoss { .. }
                | Action::FillDisk
                | Action::FailSync
                | Action::SkipSync
                | Action::DelaySync { .. }
        )
    });
    let is_relayed = has_action(|action| matches!(action, Action::Isolate(_) | Action::Delay { .. }));
    FaultSetup {
        tracked_directory: is_tracked.then(|| node.data_directory()),
        relayed_port: is_relayed.then(|| node.address.port()),
        is_target: has_action(|_| true),
        provider_index: if let NodeName::Provider(index) = name { Some(index as u16) } else { None },
    }
}
