//! The rules by which a starting node rejoins Raft. They perform no I/O, and `rejoin/model.rs` checks them.
//!
//! Raft assumes that a node never forgets a vote or an acknowledgement, but a disk can be empty or old without any sign
//! of it. So a starting node obtains a [`PromiseBound`] from the others, raises its vote to it, and becomes a voter
//! once its log has reached it. Its own disk does not even say who the others are, so their reports do.
//! journal/ledger-recovery.md and journal/ledger-membership.md have the argument.

mod acceptance;
#[cfg(test)]
mod model;

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_proof::Member;

pub use self::acceptance::Acceptance;
use super::roster::{NodeSet, Roles};
use super::types::{LogId, NodeIndex, Vote};

/// Nodes that resume skip a number of terms in this range.
const SKIPPED_TERM_COUNTS: std::ops::Range<u64> = 1 << 16..1 << 26;

/// Starts the reason for which nodes wait after all of their data directories were copied.
pub const COPIED_DISKS: &str = "no node has its original data, only a copy of it that may be old";

/// What a starting node needs to know about another.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct NodeReport {
    /// A random value that changes each time that the node opens its storage.
    pub boot_id: u64,
    pub vote: Vote,
    pub last_id: LogId,
    /// The applied roster, which is committed, and each later one in the log. It is empty while a snapshot is installed.
    pub rosters: Vec<(LogId, Roles)>,
    /// The nodes of `rosters`, and the one that is about to join.
    pub nodes: Vec<Member>,
    /// The number of the latest configuration that the node knows.
    pub membership_number: u32,
    /// The nodes of that configuration.
    pub membership_nodes: NodeSet,
    /// The number of the configuration at the end of the log.
    pub certified_number: u32,
    /// The number of the latest configuration whose loss the log records as accepted.
    pub accepted_number: u32,
    /// The latest committed entry that each other node is known to have synced.
    pub peer_ids: BTreeMap<NodeIndex, LogId>,
    /// The hash of the `market` object in the node's genesis file.
    pub market_hash: u64,
    pub is_leader: bool,
    /// True once the node has caught up after its latest start, unless its disk is stalled.
    pub is_voter: bool,
    /// True while the node answers callers.
    pub is_current: bool,
    /// True while the node refuses owners' transactions after an accepted loss.
    pub is_restoring: bool,
    /// True if the node has never been a voter with its present files.
    pub is_empty: bool,
    /// True if the node's earlier files are corrupt, unreadable or absent, and it has not caught up since.
    pub has_lost_files: bool,
    pub file_origin: FileOrigin,
    /// The time that the node's scheduling and round trips would add to a commit if it led.
    pub step_delay_us: Option<u64>,
}

/// What the file system shows about a node's files, until the node has caught up. A volume rollback shows nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub enum FileOrigin {
    #[default]
    Original,
    /// They got their own permissions again, as some containers do at each start, or were restored in place from a backup
    /// of the node's last moment.
    Modified,
    /// They were restored, or moved from another file system.
    Copied,
}

/// One report of each node that has answered.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Reports(pub BTreeMap<NodeIndex, NodeReport>);

/// The nodes whose reports bound a starting node's promises.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Survey {
    /// By node index, the [`NodeReport::boot_id`] from before any report of this survey was requested. A node that
    /// restarts during a survey could count a forgotten acknowledgement first, and report an older log afterwards.
    pub boot_ids: BTreeMap<NodeIndex, u64>,
    /// Set by an operator who asserts that no listed node's disk is old.
    pub may_omit_nodes: bool,
    /// Set by an operator who accepts that committed records may be missing.
    pub is_data_loss_accepted: bool,
}

/// Why a survey gives no bound yet.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum WaitReason {
    #[error("the other nodes are electing a leader")]
    Election,
    #[error(
        "no majority is running, and nodes {node_indexes:?} do not answer; start them, or if that is impossible, run \
         `bucketlog ledger resume`"
    )]
    MissingNodes { node_indexes: Vec<NodeIndex> },
    #[error("a node has just started")]
    Restart,
    #[error(
        "a majority of the nodes lost their data, have a copy of it that may be old, or do not answer; put their own \
         disks back, or run `bucketlog ledger resume --accept-data-loss`"
    )]
    DataLoss,
    #[error("{COPIED_DISKS}; put their own disks back, or run `bucketlog ledger resume --accept-data-loss`")]
    CopiedDisks,
    #[error(
        "this node is not one of the ledger's nodes; it joins once a majority of their operators has run `bucketlog \
         ledger add` or `bucketlog ledger replace`"
    )]
    NotMember,
    #[error(
        "the genesis files of nodes {node_indexes:?} have another `market` object than that of node {first_index}; give all \
         nodes the same file, and restart them"
    )]
    DifferentMarkets { first_index: NodeIndex, node_indexes: Vec<NodeIndex> },
}

/// An upper bound on the votes and acknowledgements that this node gave before it started, and that can still count.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct PromiseBound {
    pub vote: Vote,
    pub last_id: LogId,
    /// True after a survey, when there may be no leader to catch up from unless this node votes.
    is_election_required: bool,
}

impl NodeReport {
    /// Returns true if the log has neither the change to configuration `number` nor an acceptance of its loss.
    pub fn predates_configuration(&self, number: u32) -> bool {
        !self.rosters.is_empty() && self.certified_number.max(self.accepted_number) < number
    }
}

impl Reports {
    fn find_latest_configuration(&self) -> Option<&NodeReport> {
        self.0.values().max_by_key(|report| report.membership_number)
    }

    /// Lists the logs from which the ledger may continue. A signed configuration is committed, so once one log has it, any
    /// that lacks it is either shorter, or the second history of nodes that resumed from old disks.
    fn list_logs(&self) -> impl Iterator<Item = (NodeIndex, &NodeReport)> {
        let number = self.find_latest_configuration().map_or(0, |report| report.membership_number);
        let is_held = self.0.values().any(|report| report.certified_number >= number);
        let logs = self.0.iter().map(|(index, report)| (*index, report));
        logs.filter(move |(_, report)| !is_held || !report.predates_configuration(number))
    }

    pub fn find_highest_log(&self) -> Option<(NodeIndex, &NodeReport)> {
        self.list_logs().max_by_key(|(_, report)| (report.last_id, !report.rosters.is_empty()))
    }

    /// Returns the nodes of the latest configuration if the highest log predates it, and so lacks committed entries.
    fn find_unlogged_configuration(&self) -> Option<NodeSet> {
        let ((_, highest), latest) = (self.find_highest_log()?, self.find_latest_configuration()?);
        highest.predates_configuration(latest.membership_number).then_some(latest.membership_nodes)
    }

    /// Lists the rosters of the highest log, from the last that is known to be committed.
    fn list_logged_rosters(&self) -> Vec<Roles> {
        let committed_id = self.list_logs().filter_map(|(_, report)| Some(report.rosters.first()?.0)).max();
        let rosters = self.find_highest_log().map_or(&[][..], |(_, report)| &report.rosters);
        let first = rosters.iter().rposition(|(id, _)| Some(*id) <= committed_id).unwrap_or_default();
        rosters[first..].iter().map(|(_, roles)| *roles).collect()
    }

    /// Lists the rosters under which a node may lead. Each new voter was a learner in a committed roster before, so they
    /// include every such node.
    fn list_rosters(&self) -> impl Iterator<Item = Roles> {
        let latest = self.find_unlogged_configuration().map(|nodes| vec![Roles { voters: [nodes; 2], nodes }]);
        latest.unwrap_or_else(|| self.list_logged_rosters()).into_iter()
    }

    /// Returns the nodes that a survey needs.
    pub fn get_required_nodes(&self) -> NodeSet {
        self.list_rosters().fold(NodeSet::default(), |nodes, roles| nodes.union(roles.nodes))
    }

    /// Returns true if committed entries may be on none of the disks that have a report.
    pub fn may_lack_entries(&self) -> bool {
        let required_nodes = self.get_required_nodes();
        let is_unused = |report: &NodeReport| {
            let is_original = !report.has_lost_files && report.file_origin != FileOrigin::Copied;
            report.last_id == LogId::default() && is_original && report.membership_number == 0
        };
        let is_new_network = required_nodes.difference(self.select_nodes(is_unused)).len() == 0;
        let is_old = |index: &NodeIndex| {
            let own = &self.0[index];
            !own.is_voter && self.list_logs().any(|(_, report)| report.peer_ids.get(index) > Some(&own.last_id))
        };
        // A restart with every disk must need no operator, whatever has set the files' permissions.
        let has_all_disks = required_nodes.difference(self.select_nodes(|report| !report.is_empty)).len() == 0;
        let max_origin = if has_all_disks { FileOrigin::Modified } else { FileOrigin::Original };
        let is_intact = |report: &NodeReport| !report.is_empty && report.file_origin <= max_origin;
        let intact_nodes = self.select_nodes(is_intact).iter().filter(|index| !is_old(index));
        let lost_nodes = required_nodes.difference(intact_nodes.collect());
        let is_lost = self.list_rosters().flat_map(|roles| roles.voters).any(|set| set.has_majority_in(lost_nodes));
        is_lost && !is_new_network || self.find_unlogged_configuration().is_some()
    }

    pub fn list_missing_nodes(&self) -> Vec<NodeIndex> {
        self.get_required_nodes().iter().filter(|index| !self.0.contains_key(index)).collect()
    }

    /// Returns true if the nodes whose reports satisfy `is_counted` can elect a leader.
    pub fn has_quorum(&self, is_counted: impl Fn(&NodeReport) -> bool) -> bool {
        let nodes = self.select_nodes(is_counted);
        self.list_rosters().all(|roles| roles.is_quorum(nodes))
    }

    fn select_nodes(&self, is_selected: impl Fn(&NodeReport) -> bool) -> NodeSet {
        self.0.iter().filter(|(_, report)| is_selected(report)).map(|(index, _)| *index).collect()
    }

    /// A new ledger permanently stores the parameters of its first leader, so every node must have the same ones.
    fn check_equal_markets(&self) -> Result<(), WaitReason> {
        let is_new = self.0.values().all(|report| report.last_id == LogId::default());
        let Some((&first_index, first)) = self.0.first_key_value().filter(|_| is_new) else { return Ok(()) };
        let node_indexes = Vec::from_iter(self.select_nodes(|report| report.market_hash != first.market_hash).iter());
        if node_indexes.is_empty() { Ok(()) } else { Err(WaitReason::DifferentMarkets { first_index, node_indexes }) }
    }

    /// While a majority are voters, a starting node waits for their leader's barrier, and so catches up before it votes.
    fn check_no_majority(&self) -> Result<(), WaitReason> {
        if self.has_quorum(|report| report.is_voter) { Err(WaitReason::Election) } else { Ok(()) }
    }
}

impl Survey {
    /// Starts a survey of all nodes from one report of each.
    pub fn from_reports(reports: &Reports) -> Result<Self, WaitReason> {
        reports.check_no_majority()?;
        let node_indexes = reports.list_missing_nodes();
        if !node_indexes.is_empty() {
            return Err(WaitReason::MissingNodes { node_indexes });
        }
        Ok(Self { may_omit_nodes: false, ..Self::from_operator(reports, false) })
    }

    /// Starts a survey of only the nodes that have a report.
    pub fn from_operator(reports: &Reports, is_data_loss_accepted: bool) -> Self {
        let boot_ids =
            reports.get_required_nodes().iter().filter_map(|index| Some((index, reports.0.get(&index)?.boot_id)));
        Self { boot_ids: boot_ids.collect(), may_omit_nodes: true, is_data_loss_accepted }
    }

    /// Completes the survey with `reports`, which were all requested after it started.
    pub fn derive_bound(&self, reports: &Reports) -> Result<PromiseBound, WaitReason> {
        reports.check_no_majority()?;
        let is_same_boot = |(index, boot_id)| reports.0.get(index).map(|report| &report.boot_id) == Some(boot_id);
        let required_nodes = reports.get_required_nodes();
        let is_complete = self.may_omit_nodes || required_nodes.iter().all(|index| self.boot_ids.contains_key(&index));
        if !is_complete || required_nodes.len() == 0 || !self.boot_ids.iter().all(is_same_boot) {
            return Err(WaitReason::Restart);
        }
        let is_accepted = self.is_data_loss_accepted && reports.find_unlogged_configuration().is_none();
        if reports.may_lack_entries() && !is_accepted {
            let copies = reports.select_nodes(|report| !report.is_empty && report.file_origin == FileOrigin::Copied);
            let is_copied = required_nodes.difference(copies).len() == 0;
            return Err(if is_copied { WaitReason::CopiedDisks } else { WaitReason::DataLoss });
        }
        reports.check_equal_markets()?;
        let surveyed = reports.0.iter().filter(|(index, _)| required_nodes.contains(**index));
        // A learner cannot campaign, and each committed entry is on a voter too.
        let voters = reports.list_rosters().fold(NodeSet::default(), |all, roles| all.union(roles.get_all_voters()));
        let logs = reports.list_logs().filter(|(index, _)| voters.contains(*index));
        Ok(PromiseBound {
            vote: surveyed.map(|(_, report)| report.vote).max().unwrap_or_default(),
            last_id: logs.map(|(_, report)| report.last_id).max().unwrap_or_default(),
            is_election_required: true,
        })
    }

    /// Raises the vote of `bound` by a number of terms that is random, and equal on all nodes of this survey.
    ///
    /// If the survey has missed a part of the history, the IDs of the next entries still differ from all of that part's.
    pub fn skip_terms(&self, bound: PromiseBound) -> PromiseBound {
        if bound.last_id == LogId::default() {
            return bound;
        }
        let term = skip_terms(bound.last_id.term, self.boot_ids.values().fold(0, |seed, boot_id| seed ^ boot_id));
        PromiseBound { vote: bound.vote.max(Vote { term, candidate: NodeIndex::MAX, is_committed: false }), ..bound }
    }
}

fn skip_terms(term: u64, seed: u64) -> u64 {
    term.saturating_add(SKIPPED_TERM_COUNTS.start + seed % (SKIPPED_TERM_COUNTS.end - SKIPPED_TERM_COUNTS.start))
}

impl PromiseBound {
    /// Returns the bound of entry `id`, which was proposed after this node started, and committed without it.
    ///
    /// The entry follows everything that can be committed with this node's old acknowledgements. No election can be won
    /// with its old votes either: the majority that holds the entry rejects a candidate that lacks it.
    pub fn from_barrier(id: LogId) -> Self {
        let vote = Vote { term: id.term, candidate: id.leader, is_committed: true };
        Self { vote, last_id: id, is_election_required: false }
    }

    pub fn is_barrier(&self) -> bool {
        !self.is_election_required && self.last_id != LogId::default()
    }

    /// Returns true if a starting node whose log ends at `last_id` has a history that the ledger has lost. A barrier is
    /// proposed after that start, so it follows every entry of the same history.
    pub fn precedes_log(&self, last_id: LogId) -> bool {
        self.is_barrier() && last_id >= self.last_id
    }

    /// Returns true if a node whose durable log ends at `last_id` may be a voter.
    pub fn is_reached(&self, last_id: LogId) -> bool {
        last_id >= self.last_id
    }

    /// Returns true if a node that is no voter yet may vote for a candidate whose log ends at `candidate_last_id`.
    pub fn allows_vote(&self, candidate_last_id: LogId) -> bool {
        self.is_election_required && self.is_reached(candidate_last_id)
    }
}
