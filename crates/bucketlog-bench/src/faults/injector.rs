//! Applies fault actions to the processes and disks of a test cluster.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow};
use bucketlog::cluster::{Cluster, Health, Node, Role, Signal};
use bucketlog_client::Client;
use futures::future::{select_ok, try_join_all};
use rand::SeedableRng;
use rand::rngs::StdRng;
use tokio::task::JoinSet;

use super::detection::{DetectionReport, wait_for_eviction};
use super::disk::{clear_directory, copy_directory, flip_bits, wipe_disks};
use super::outages::Outages;
use super::schedule::{Action, Fault, Isolation, NodeName, Target};
use crate::checker::{ViolationKind, Violations};
use crate::cluster::{TestCluster, get_fault_directory};
use crate::node::state::{Behavior, FaultState};
use crate::node::undo::discard_unsynced_writes;
use crate::progress::report_progress;
use crate::retry::retry_for;

const LEADER_TIMEOUT: Duration = Duration::from_secs(15);
const STATUS_TIMEOUT: Duration = Duration::from_secs(1);
const HEALTH_POLL_INTERVAL: Duration = Duration::from_millis(10);
const STOP_TIMEOUT: Duration = Duration::from_secs(60);

pub struct Injector<'a> {
    cluster: &'a Cluster,
    client: Client,
    start: Instant,
    random: StdRng,
    nodes: BTreeMap<NodeName, NodeCondition>,
    /// The nodes that `ledger-leader` has stood for, most recent last.
    former_leaders: Vec<NodeName>,
    restart_timers: JoinSet<()>,
    pub result: InjectionResult,
}

#[derive(Default)]
pub struct InjectionResult {
    /// Every fault that was applied.
    pub faults: Vec<Fault>,
    pub outages: Outages,
    pub violations: Violations,
    /// The indexes of the providers that were told to equivocate.
    pub equivocators: BTreeSet<usize>,
    pub discarded_bytes: u64,
    /// The longest time from a provider's `start` until it was ready, or 0.
    pub max_restart_ms: Arc<AtomicU64>,
    pub detection: Option<DetectionReport>,
}

struct NodeCondition {
    state: FaultState,
    is_stopped: bool,
    is_paused: bool,
    has_snapshot: bool,
    /// Set by a disk error, after which a node may exit and wait to be started.
    may_exit: bool,
    /// When the node last began to drop blobs.
    discard_time: Instant,
}

impl NodeCondition {
    fn is_faulty(&self) -> bool {
        self.is_stopped || self.is_paused || FaultState { clock_offset_ms: 0, ..self.state } != FaultState::HEALTHY
    }
}

impl<'a> Injector<'a> {
    pub fn new(test_cluster: &'a TestCluster, client: Client, start: Instant, seed: u64) -> Self {
        let cluster = &test_cluster.cluster;
        let create_condition = || NodeCondition {
            state: FaultState::HEALTHY,
            is_stopped: false,
            is_paused: false,
            has_snapshot: false,
            may_exit: false,
            discard_time: start,
        };
        Self {
            cluster,
            client,
            start,
            random: StdRng::seed_from_u64(seed),
            nodes: test_cluster.node_names.iter().map(|name| (*name, create_condition())).collect(),
            former_leaders: Vec::new(),
            restart_timers: JoinSet::new(),
            result: InjectionResult {
                outages: Outages::new(cluster.genesis().ledger_nodes.len()),
                ..Default::default()
            },
        }
    }

    /// Applies `faults`, which are in order of time.
    pub async fn run_schedule(&mut self, faults: &[Fault]) -> Result<()> {
        self.result.faults.extend(faults);
        for group in faults.chunk_by(|left, right| left.time_ms == right.time_ms) {
            tokio::time::sleep_until((self.start + Duration::from_millis(group[0].time_ms)).into()).await;
            // Consecutive kills or power losses at one time stop all of their nodes before any is waited for.
            for step in group.chunk_by(|left, right| is_stop(left.action) && is_stop(right.action)) {
                let mut actions = Vec::new();
                for fault in step {
                    actions.extend(self.resolve_target(fault).await?.into_iter().map(|node| (node, fault.action)));
                }
                for (node, _) in &actions {
                    self.check_process(*node)?;
                }
                for (node, _) in actions.iter().filter(|(_, action)| is_stop(*action)) {
                    self.cluster.signal_node(&node.to_string(), Signal::KILL)?;
                }
                for (node, action) in actions {
                    report_progress!("{:9.3} s  {node}: {action:?}", self.start.elapsed().as_secs_f64());
                    self.apply_action(node, action)
                        .await
                        .with_context(|| format!("cannot apply {action:?} to {node}"))?;
                }
            }
        }
        Ok(())
    }

    /// Ends every fault, and returns when all nodes are ready.
    pub async fn end_faults(&mut self) -> Result<()> {
        for node in self.nodes.keys().copied().collect::<Vec<_>>() {
            self.check_process(node)?;
            if self.nodes[&node].is_faulty() {
                for action in [Action::Heal, Action::Behave, Action::Resume, Action::Start] {
                    self.apply_action(node, action).await?;
                }
            }
        }
        let names: Vec<String> = self.nodes.keys().map(ToString::to_string).collect();
        try_join_all(names.iter().map(|name| self.cluster.start_node(name))).await.map(drop)
    }

    async fn resolve_target(&mut self, fault: &Fault) -> Result<Vec<NodeName>> {
        let former_leaders = self.former_leaders.iter().copied();
        Ok(match (fault.target, fault.action) {
            (Target::Node(node), _) => vec![node],
            (_, Action::Start | Action::Resume | Action::Heal | Action::ClockOffset { offset_ms: 0 }) => {
                former_leaders.collect::<BTreeSet<_>>().into_iter().collect()
            }
            (_, Action::RestoreDisk) => {
                former_leaders.rev().filter(|node| self.nodes[node].has_snapshot).take(1).collect()
            }
            (_, action) => {
                // A change of disk that follows a kill is meant for the killed node.
                let stopped = self.former_leaders.last().filter(|node| self.nodes[node].is_stopped);
                if let (Some(node), Action::WipeDisk | Action::SnapshotDisk | Action::FlipBits { .. }) =
                    (stopped, action)
                {
                    return Ok(vec![*node]);
                }
                let leader = retry_for(LEADER_TIMEOUT, || self.find_leader()).await?;
                self.former_leaders.push(leader);
                vec![leader]
            }
        })
    }

    async fn find_leader(&self) -> Result<NodeName> {
        let ledger = &self.client.ledger().with_timeout(STATUS_TIMEOUT);
        let check_node = |index| async move {
            let status =
                ledger.get_node_status(index).await.ok().filter(|status| status.leader_index == Some(index as u32));
            status
                .map(|_| NodeName::Ledger(index))
                .ok_or_else(|| anyhow!("ledger-leader: no node reports that it leads"))
        };
        let checks = (0..self.result.outages.ledger_node_count).map(|index| Box::pin(check_node(index)));
        Ok(select_ok(checks).await?.0)
    }

    /// Notes a node that has exited by itself.
    fn check_process(&mut self, name: NodeName) -> Result<()> {
        let condition = self.nodes.get_mut(&name).expect("the schedule names nodes of the cluster");
        let node = self.cluster.get_node(&name.to_string())?;
        if !condition.is_stopped && self.cluster.get_pid(&node.name)?.is_none() {
            condition.is_stopped = true;
            let log = std::fs::read(node.log_file())?;
            let log = String::from_utf8_lossy(&log);
            let tail: Vec<&str> = log.lines().rev().take(4).collect();
            let description = format!("{name} exited; its last log lines, latest first, are {tail:?}");
            if condition.may_exit {
                report_progress!("{description}");
            } else {
                self.result.violations.add(ViolationKind::UnexpectedExit, description);
            }
        }
        Ok(())
    }

    async fn apply_action(&mut self, name: NodeName, action: Action) -> Result<()> {
        let cluster = self.cluster;
        let node = cluster.get_node(&name.to_string())?;
        let directory = get_fault_directory(node);
        let condition = self.nodes.get_mut(&name).expect("the schedule names nodes of the cluster");
        let state = &mut condition.state;
        match action {
            Action::Kill | Action::PowerLoss { .. } => {
                cluster.kill_node(&node.name).await?;
                (condition.is_stopped, condition.is_paused) = (true, false);
                if let Action::PowerLoss { is_torn } = action {
                    let undo_directory = directory.get_undo_directory();
                    self.result.discarded_bytes +=
                        discard_unsynced_writes(&node.data_directory(), &undo_directory, is_torn)?;
                }
            }
            Action::Start => {
                if condition.is_stopped && node.role == Role::Provider {
                    self.restart_timers.spawn(time_restart(node.clone(), self.result.max_restart_ms.clone()));
                }
                cluster.spawn_node(&node.name)?;
                condition.may_exit &= !condition.is_stopped || state.is_disk_full || state.is_sync_failing;
                condition.is_stopped = false;
            }
            Action::Pause | Action::Resume => {
                condition.is_paused = action == Action::Pause;
                cluster.signal_node(&node.name, if condition.is_paused { Signal::STOP } else { Signal::CONT })?;
            }
            Action::PauseAt(step) => {
                let pause_request = Some((step, 1 + self.start.elapsed().as_millis() as u32));
                directory.write_state(&FaultState { pause_request, ..*state })?;
                wait_until_stopped(cluster.get_pid(&node.name)?).await?;
                condition.is_paused = true;
            }
            Action::SnapshotDisk => {
                cluster.signal_node(&node.name, Signal::STOP)?;
                wait_until_stopped(cluster.get_pid(&node.name)?).await?;
                copy_directory(&node.data_directory(), &directory.get_snapshot_directory())?;
                condition.has_snapshot = true;
                if !condition.is_paused {
                    cluster.signal_node(&node.name, Signal::CONT)?;
                }
            }
            Action::WipeDisk | Action::RestoreDisk | Action::FlipBits { .. } => {
                cluster.kill_node(&node.name).await?;
                match action {
                    Action::FlipBits { bit_count } => flip_bits(&node.data_directory(), bit_count, &mut self.random)?,
                    Action::RestoreDisk => copy_directory(&directory.get_snapshot_directory(), &node.data_directory())?,
                    _ => wipe_disks(node)?,
                }
                clear_directory(&directory.get_undo_directory())?;
                condition.is_paused = false;
                if !condition.is_stopped {
                    cluster.spawn_node(&node.name)?;
                }
            }
            Action::FillDisk => (state.is_disk_full, condition.may_exit) = (true, true),
            Action::FailSync => (state.is_sync_failing, condition.may_exit) = (true, true),
            Action::SkipSync => state.is_sync_skipped = true,
            Action::Isolate(isolation) => {
                state.is_inbound_blocked = isolation != Isolation::Outbound;
                state.is_outbound_blocked = isolation != Isolation::Inbound;
            }
            Action::Delay { delay_ms } => state.delay_ms = delay_ms,
            Action::DelaySync { delay_ms } => state.sync_delay_ms = delay_ms,
            Action::Heal => {
                *state = FaultState {
                    behavior: state.behavior,
                    discard: state.discard,
                    is_outsourcing: state.is_outsourcing,
                    clock_offset_ms: state.clock_offset_ms,
                    ..FaultState::HEALTHY
                };
            }
            Action::ClockOffset { offset_ms } => state.clock_offset_ms = offset_ms,
            Action::Withhold => state.behavior = Behavior::Withhold,
            Action::Equivocate => state.behavior = Behavior::Equivocate,
            Action::Corrupt => state.behavior = Behavior::Corrupt,
            Action::CorruptCopies => state.behavior = Behavior::CorruptCopies,
            Action::SkipCosigning => state.behavior = Behavior::SkipCosigning,
            Action::DropBlobs(discard) => (state.discard, condition.discard_time) = (Some(discard), Instant::now()),
            Action::Evade => (state.behavior, state.is_outsourcing) = (Behavior::Evade, true),
            Action::Outsource => state.is_outsourcing = true,
            Action::AwaitEviction { timeout_ms } => {
                match wait_for_eviction(
                    &self.client,
                    node.id,
                    condition.discard_time,
                    Duration::from_millis(timeout_ms),
                )
                .await
                {
                    Ok(report) => self.result.detection = Some(report),
                    Err(error) => {
                        self.result.violations.add(ViolationKind::UndetectedLoss, format!("{name}: {error:#}"))
                    }
                }
            }
            Action::Behave => (state.behavior, state.discard, state.is_outsourcing) = (Behavior::Honest, None, false),
        }
        if let (Action::Equivocate, NodeName::Provider(index)) = (action, name) {
            self.result.equivocators.insert(index);
        }
        directory.write_state(&condition.state)?;
        self.result.outages.record_state(name, self.start.elapsed().as_micros() as u64, condition.is_faulty());
        Ok(())
    }
}

async fn time_restart(node: Node, max_restart_ms: Arc<AtomicU64>) {
    let start = Instant::now();
    while node.check_health().await != Health::Ready {
        tokio::time::sleep(HEALTH_POLL_INTERVAL).await;
    }
    max_restart_ms.fetch_max(start.elapsed().as_millis() as u64, Ordering::Relaxed);
}

fn is_stop(action: Action) -> bool {
    matches!(action, Action::Kill | Action::PowerLoss { .. })
}

/// Returns when every thread of process `pid` has acted on SIGSTOP, so that its files no longer change.
async fn wait_until_stopped(pid: Option<u32>) -> Result<()> {
    let Some(process) = pid.and_then(|pid| procfs::process::Process::new(pid as i32).ok()) else { return Ok(()) };
    let is_running = |task: procfs::process::Task| task.stat().is_ok_and(|stat| !matches!(stat.state, 'T' | 'Z' | 'X'));
    let start = Instant::now();
    while process.tasks().into_iter().flatten().flatten().any(is_running) {
        anyhow::ensure!(
            start.elapsed() < STOP_TIMEOUT,
            "process {} has not stopped within {STOP_TIMEOUT:?}",
            process.pid
        );
        tokio::time::sleep(Duration::from_millis(1)).await;
    }
    Ok(())
}
