//! One run of Raft on open storage.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::{Duration, Instant};

use bucketlog_proof::Member;
use bucketlog_rpc::LedgerError;
use futures::StreamExt;
use openraft::Instant as _;
use openraft::async_runtime::WatchReceiver;
use openraft::raft::WriteOption;
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};

use super::Node;
use super::confirmed_heads::ConfirmedHeads;
use super::group_commit::{GroupCommit, GroupSpacing};
use super::leader_contact::LeaderContact;
use super::publisher::{AppliedState, Publisher};
use super::read_barrier::ReadBarrier;
use crate::raft::machine::StateMachine;
use crate::raft::network::Network;
use crate::raft::peers::Peers;
use crate::raft::rejoin::{NodeReport, PromiseBound};
use crate::raft::roster::{LoggedRoster, Roles};
use crate::raft::snapshot::SnapshotReceiver;
use crate::raft::types::{LogId, NodeIndex, StampedCommand, Vote};
use crate::raft::{MAX_LOG_BYTES, Raft, build_raft_config};
use crate::state::{Command, MembershipCommand, NodeCache, Outcome, Rejection, Summary};
use crate::storage::log::{Log, LogTail};
use crate::storage::{Monitor, Storage};

/// A node serves feeds, and is healthy, while its state is at most this old, plus two round trips to its
/// leader. That covers one election.
const MAX_STALENESS: Duration = Duration::from_millis(1500);
/// About 20 MB, which holds the paths of all providers' records and the upper levels of every other path.
const CACHED_NODE_COUNT: usize = 1 << 18;

// An idle node must stay current when one tick is late.
const _: () = assert!(2 * (crate::state::TICK_INTERVAL_MS as u128) < MAX_STALENESS.as_millis());

/// The ID of a command's entry, and the command's result.
type AppliedCommand = (LogId, Result<Outcome, Rejection>);

pub struct Replica {
    pub raft: Raft,
    pub log: Log,
    pub publisher: Arc<Publisher>,
    pub monitor: Monitor,
    pub snapshot_receiver: SnapshotReceiver,
    pub bound: PromiseBound,
    pub heads: ConfirmedHeads,
    pub node_cache: Arc<NodeCache>,
    /// Signals that the state has new tables.
    pub compaction_trigger: Notify,
    /// Signals that the leader lacks an entry that this node has applied.
    pub divergence: Notify,
    /// When a node last accepted a part of a snapshot from this one.
    pub transfer_time: Arc<Mutex<Option<Instant>>>,
    /// The index up to which the log is to be purged.
    pub purge_request_index: Arc<AtomicU64>,
    pub proposal_time: Mutex<Instant>,
    pub leader_contact: LeaderContact,
    /// Why the bootstrap file still exists, which keeps the node from voting.
    pub bootstrap_error: Mutex<Option<String>>,
    /// When this node last stepped down as the leader.
    pub resignation_time: Mutex<Option<Instant>>,
    /// True while this node leads, and its entries do not reach a majority.
    pub is_commit_stalled: AtomicBool,
    /// See [`NodeReport::step_delay_us`].
    pub step_delay_us: Mutex<Option<u64>>,
    read_barrier: ReadBarrier,
    group_commit: GroupCommit<(Command, oneshot::Sender<AppliedCommand>)>,
    anchor_group_commit: GroupCommit<(Command, oneshot::Sender<AppliedCommand>)>,
    peers: Arc<Peers>,
    initial_report: NodeReport,
    is_voter: AtomicBool,
    follower_progress: Mutex<FollowerProgress>,
}

/// Measures how far a follower's state lags the leader's.
#[derive(Default)]
struct FollowerProgress {
    /// The latest entry that a leader has announced as committed.
    committed_id: LogId,
    /// A committed entry that may not be applied yet, and when the leader announced it.
    target: Option<(LogId, Instant)>,
    /// The state includes everything that was committed at this time.
    current_time: Option<Instant>,
}

impl Replica {
    pub async fn start(
        node: &Node,
        storage: Storage,
        publisher: Arc<Publisher>,
        initial_report: NodeReport,
        bound: PromiseBound,
    ) -> io::Result<Self> {
        let Storage { log, trees, ledger, .. } = storage;
        let monitor = trees.monitor.clone();
        let machine = StateMachine::new(ledger, publisher.clone(), log.clone(), monitor.clone());
        let transfer_time = Arc::new(Mutex::new(None));
        let purge_request_index = Arc::<AtomicU64>::default();
        let network = Network {
            peers: node.peers.clone(),
            log: log.clone(),
            purge_request_index: purge_request_index.clone(),
            monitor: monitor.clone(),
            transfer_time: transfer_time.clone(),
        };
        let config = Arc::new(build_raft_config());
        let raft =
            Raft::new(node.get_index(), config, network, log.clone(), machine).await.map_err(io::Error::other)?;
        Ok(Self {
            read_barrier: ReadBarrier::start(raft.clone(), node.peers.clone()),
            group_commit: GroupCommit::new(GroupSpacing::DEFAULT),
            anchor_group_commit: GroupCommit::new(GroupSpacing::ANCHORS),
            snapshot_receiver: SnapshotReceiver::new(trees),
            compaction_trigger: Notify::new(),
            divergence: Notify::new(),
            proposal_time: Mutex::new(Instant::now()),
            leader_contact: LeaderContact::new(),
            bootstrap_error: Mutex::new(None),
            resignation_time: Mutex::new(None),
            is_commit_stalled: AtomicBool::new(false),
            step_delay_us: Mutex::new(None),
            is_voter: AtomicBool::new(false),
            follower_progress: Mutex::default(),
            raft,
            log,
            publisher,
            monitor,
            bound,
            node_cache: NodeCache::new(CACHED_NODE_COUNT).into(),
            heads: ConfirmedHeads::default(),
            peers: node.peers.clone(),
            transfer_time,
            purge_request_index,
            initial_report,
        })
    }

    pub fn is_voter(&self) -> bool {
        self.is_voter.load(Ordering::Acquire)
    }

    /// Unlike openraft's metrics, this does not wait for the disk to sync a higher vote.
    pub fn is_leader(&self) -> bool {
        self.raft.is_leader() && self.log.get_bounds().0.vote.candidate == *self.raft.node_id()
    }

    /// Returns how long the entries that are being applied, or the log's sync, have taken so far.
    pub fn get_disk_delay(&self) -> Duration {
        self.publisher.apply_timer.get_delay().max(self.log.sync_timer.get_delay())
    }

    /// Returns true while one group of entries has been in progress for so long that the state is not recent.
    pub fn is_apply_stalled(&self) -> bool {
        self.publisher.apply_timer.get_delay() >= MAX_STALENESS
    }

    /// Returns the age of the latest request of this leader that a majority has answered.
    pub fn get_majority_delay(&self) -> Option<Duration> {
        // A single node is its own majority, and sends no heartbeats that would renew `last_quorum_acked`.
        if self.is_only_voter() {
            return Some(Duration::ZERO);
        }
        self.raft.metrics().borrow_watched().last_quorum_acked.map(|time| time.elapsed())
    }

    pub fn enable_voting(&self) {
        self.is_voter.store(true, Ordering::Release);
    }

    /// Lists the roster of `state`, and each later one in the log.
    pub fn list_rosters_of(&self, state: &AppliedState) -> Vec<LoggedRoster> {
        [vec![self.publisher.get_roster(state)], self.log.list_rosters_after(state.id.index)].concat()
    }

    /// Returns the roles under which this node counts quorums.
    pub fn get_roles(&self) -> Roles {
        self.list_rosters_of(&self.publisher.get_state()).pop().expect("it has the applied roster").1.get_roles()
    }

    pub fn is_only_voter(&self) -> bool {
        self.get_roles().get_all_voters().iter().eq([*self.raft.node_id()])
    }

    pub fn list_nodes(&self) -> Vec<Member> {
        describe_log(&self.log, &self.publisher).nodes
    }

    pub fn create_report(&self) -> NodeReport {
        let is_voter = self.is_voter();
        self.peers.complete_report(NodeReport {
            is_current: self.is_current(),
            is_restoring: self.is_restoring_revocations(),
            is_leader: self.is_leader(),
            step_delay_us: *self.step_delay_us.lock(),
            is_voter: is_voter && self.get_disk_delay() < super::resignation::BASE_STALL_TIMEOUT,
            boot_id: self.initial_report.boot_id,
            is_empty: self.initial_report.is_empty && !is_voter,
            has_lost_files: self.initial_report.has_lost_files && !is_voter,
            ..describe_log(&self.log, &self.publisher)
        })
    }

    /// Returns the last index that this node can no longer send to another.
    pub fn get_purged_index(&self) -> u64 {
        self.raft.metrics().borrow_watched().purged.map_or(0, |id| id.index)
    }

    pub fn get_leader_index(&self) -> Option<NodeIndex> {
        self.raft.metrics().borrow_watched().current_leader
    }

    /// Records that the leader with `vote` has just announced `committed_id`.
    pub fn record_commit(&self, vote: Vote, committed_id: LogId) {
        let applied_id = self.publisher.get_state().id;
        let mut progress = self.follower_progress.lock();
        if let Some((_, time)) = progress.target.take_if(|(id, _)| *id <= applied_id) {
            progress.current_time = Some(time);
        }
        // A new leader knows the full extent of the committed log only once it has committed an entry of its own.
        // One without a majority keeps sending heartbeats, so only a new commit shows that it still leads.
        if (committed_id.term, committed_id.leader) == (vote.term, vote.candidate)
            && committed_id > progress.committed_id
        {
            progress.committed_id = committed_id;
            progress.target.get_or_insert((committed_id, Instant::now()));
        }
    }

    /// Returns true if this node may answer: its state is recent, and has matched a majority's.
    pub fn is_current(&self) -> bool {
        self.heads.has_head() && self.has_recent_state()
    }

    /// Returns true if this node has caught up, has a live leader, and lags it by at most [`MAX_STALENESS`].
    pub fn has_recent_state(&self) -> bool {
        let is_current_leader = || {
            let has_majority = self.get_majority_delay().is_some_and(|delay| delay < MAX_STALENESS)
                && !self.is_commit_stalled.load(Ordering::Relaxed);
            let is_working = has_majority && self.is_leader() && !self.is_apply_stalled();
            let metrics = self.raft.metrics();
            let metrics = metrics.borrow_watched();
            is_working && metrics.last_applied.is_some_and(|id| id.leader_id == metrics.vote.leader_id)
        };
        let FollowerProgress { committed_id, current_time, .. } = *self.follower_progress.lock();
        let leader = self.peers.find_peer(committed_id.leader);
        let max_age = MAX_STALENESS + 2 * leader.map_or(Duration::ZERO, |leader| leader.get_round_trip());
        self.is_voter() && (current_time.is_some_and(|time| time.elapsed() < max_age) || is_current_leader())
    }

    pub fn create_redirect(&self) -> LedgerError {
        let leader_index = self.get_leader_index().filter(|index| index != self.raft.node_id());
        LedgerError::NotLeader { leader_index: leader_index.map(u32::from) }
    }

    /// Commits and applies `command`.
    pub async fn propose_command(&self, command: Command) -> Result<AppliedCommand, LedgerError> {
        self.check_capacity()?;
        let response = self.raft.client_write(self.stamp_command(command)).await.map_err(|_| self.create_redirect())?;
        Ok((response.log_id.into(), response.data))
    }

    /// Like [`Self::propose_command`], together with the commands of concurrent calls. The future must not be dropped, because it
    /// may propose those.
    pub async fn propose_in_group(&self, command: Command) -> Result<AppliedCommand, LedgerError> {
        self.check_capacity()?;
        let (sender, receiver) = oneshot::channel();
        let is_anchor = matches!(command, Command::PostAnchor(_));
        let group_commit = if is_anchor { &self.anchor_group_commit } else { &self.group_commit };
        let members = group_commit.join_group((command, sender)).await.into_iter();
        let (commands, senders): (Vec<_>, Vec<_>) =
            members.map(|(command, sender)| (self.stamp_command(command), sender)).unzip();
        let mut senders = senders.into_iter();
        if !commands.is_empty()
            && let Ok(mut results) = self.raft.client_write_many(commands, WriteOption::default()).await
        {
            while let Some((result, sender)) = results.next().await.zip(senders.next()) {
                if let Ok(Ok(written)) = result {
                    sender.send((written.log_id.into(), written.response)).ok();
                }
            }
        }
        drop(senders);
        receiver.await.map_err(|_| self.create_redirect())
    }

    fn check_capacity(&self) -> Result<(), LedgerError> {
        let log_bytes = self.log.count_bytes_after(0);
        if log_bytes > MAX_LOG_BYTES {
            let reason = format!("the log holds {log_bytes} bytes, which exceeds the limit of {MAX_LOG_BYTES}");
            return Err(LedgerError::Unavailable(reason));
        }
        // Each command adds to the uptime, in which the deadlines of the unanswered callers run.
        if self.is_apply_stalled() {
            return Err(LedgerError::Overloaded(format!("no entry has been applied for {MAX_STALENESS:?}")));
        }
        Ok(())
    }

    pub fn stamp_command(&self, command: Command) -> StampedCommand {
        *self.proposal_time.lock() = Instant::now();
        let (timestamp_ms, boot_clocks) = (self.peers.clock.get_median_ms(), self.peers.clock.get_boot_clocks());
        StampedCommand { timestamp_ms, command: Arc::new(command), boot_clocks }
    }

    /// Returns once the published state includes every command acknowledged before this call.
    pub async fn wait_until_linearizable(&self) -> Result<(), LedgerError> {
        if self.read_barrier.wait_until_passed().await { Ok(()) } else { Err(self.create_redirect()) }
    }
}

/// Returns the parts of a report that come from the log and the state. It has no `rosters` if they are unknown.
pub fn describe_log(log: &Log, publisher: &Publisher) -> NodeReport {
    let (state, commits) = (publisher.get_state(), log.commits.get_commits());
    let LogTail { bounds, last_id, rosters, membership_commands } = log.get_tail_after(state.id.index);
    // The rosters in between are unknown while a snapshot is installed, or if the log was purged since `state` was read.
    let is_complete = bounds.purged.index <= state.id.index;
    let mut rosters = [vec![publisher.get_roster(&state)], rosters].concat();
    // After a restart, the state lacks the committed entries since its snapshot.
    rosters.drain(..rosters.iter().rposition(|(id, _)| *id <= commits.own_id).unwrap_or_default());
    // The roster before an adopted configuration's command replaces all earlier ones, without their nodes' consent.
    let is_adoption = |command: &Command| {
        matches!(command, Command::Membership(MembershipCommand::AcceptLoss { is_adopted: true, .. }))
    };
    if let Some((adoption_id, _)) = membership_commands.iter().rfind(|(_, command)| is_adoption(command)) {
        rosters.drain(..rosters.iter().rposition(|(id, _)| id < adoption_id).unwrap_or_default());
    }
    let logged = preview_membership(&state.summary, membership_commands.iter());
    let target = state.summary.membership.iter().filter_map(|membership| membership.target.as_ref()).flatten();
    let mut nodes: Vec<Member> = rosters.iter().flat_map(|(_, roster)| roster.nodes()).chain(target).cloned().collect();
    nodes.sort_by_key(|node| (node.index, std::cmp::Reverse(node.address_version)));
    nodes.dedup_by_key(|node| node.index);
    let rosters = rosters.iter().filter(|_| is_complete).map(|(id, roster)| (*id, roster.get_roles())).collect();
    NodeReport {
        vote: bounds.vote,
        last_id,
        rosters,
        nodes,
        certified_number: logged.get_certified_number(),
        accepted_number: logged.get_accepted_number(),
        peer_ids: commits.peer_ids,
        file_origin: commits.origin,
        ..NodeReport::default()
    }
}

/// Returns `summary` with the membership that it has after `commands`.
pub fn preview_membership<'a>(summary: &Summary, commands: impl Iterator<Item = &'a (LogId, Arc<Command>)>) -> Summary {
    let mut summary = summary.clone();
    for (_, command) in commands {
        match &**command {
            Command::AdoptRules(rules) => summary.rules = summary.rules.max(*rules),
            Command::Membership(command) => _ = summary.apply_membership_command(command),
            _ => {}
        }
    }
    summary
}
