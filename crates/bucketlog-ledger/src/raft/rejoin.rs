//! The rules by which a starting node rejoins Raft. They perform no I/O, and `rejoin/model.rs` checks them.
//!
//! Raft assumes that a node never forgets a vote or an acknowledgement, but a disk can be empty or old without any sign
//! of it. So a starting node obtains a [`PromiseBound`] from the others, raises its vote to it, and becomes a voter
//! once its log has reached it. journal/ledger-recovery.md has the argument.

#[cfg(test)]
mod model;

use borsh::{BorshDeserialize, BorshSerialize};

use super::types::{LogId, Vote};

/// What a starting node needs to know about another.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct NodeReport {
    /// A random value that changes each time that the node opens its storage.
    pub boot_id: u64,
    pub vote: Vote,
    pub last_id: LogId,
    pub is_leader: bool,
    /// True once the node has caught up after its latest start, unless its disk is stalled.
    pub is_voter: bool,
    /// True if the node has never been a voter with its present files.
    pub is_empty: bool,
    /// True if the node's earlier files are corrupt, unreadable or absent, and it has not caught up since.
    pub has_lost_files: bool,
}

/// The nodes whose reports bound a starting node's promises.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Survey {
    /// By node index, the [`NodeReport::boot_id`] from before any report of this survey was requested. A node that
    /// restarts during a survey could count a forgotten acknowledgement first, and report an older log afterwards.
    ///
    /// `None` omits a node. Only an operator does that, by asserting that no other node's disk is old.
    pub boot_ids: Vec<Option<u64>>,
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
    MissingNodes { node_indexes: Vec<usize> },
    #[error("a node has just started")]
    Restart,
    #[error(
        "a majority of the nodes lost their data or do not answer; restore their disks, or run `bucketlog ledger resume \
         --accept-data-loss`"
    )]
    DataLoss,
}

/// An upper bound on the votes and acknowledgements that this node gave before it started, and that can still count.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct PromiseBound {
    pub vote: Vote,
    pub last_id: LogId,
    /// True after a survey, when there may be no leader to catch up from unless this node votes.
    is_election_required: bool,
}

impl Survey {
    /// Starts a survey of all nodes from one report of each, by node index.
    pub fn from_reports(reports: &[Option<NodeReport>]) -> Result<Self, WaitReason> {
        check_no_majority(reports)?;
        let node_indexes: Vec<usize> = (0..reports.len()).filter(|index| reports[*index].is_none()).collect();
        if !node_indexes.is_empty() {
            return Err(WaitReason::MissingNodes { node_indexes });
        }
        Ok(Self::from_operator(reports, false))
    }

    /// Starts a survey of only the nodes that have a report.
    pub fn from_operator(reports: &[Option<NodeReport>], is_data_loss_accepted: bool) -> Self {
        Self {
            boot_ids: reports.iter().map(|report| report.map(|report| report.boot_id)).collect(),
            is_data_loss_accepted,
        }
    }

    /// Completes the survey with `reports`, by node index, which were all requested after it started.
    pub fn derive_bound(&self, reports: &[Option<NodeReport>]) -> Result<PromiseBound, WaitReason> {
        check_no_majority(reports)?;
        let is_same_boot = |(boot_id, report): (&Option<u64>, &Option<NodeReport>)| {
            boot_id.is_none() || *boot_id == report.map(|report| report.boot_id)
        };
        if self.boot_ids.len() != reports.len() || !self.boot_ids.iter().zip(reports).all(is_same_boot) {
            return Err(WaitReason::Restart);
        }
        let present = || reports.iter().flatten();
        let is_unused = |report: NodeReport| report.last_id == LogId::default() && !report.has_lost_files;
        let is_new_network = reports.iter().all(|report| report.is_some_and(is_unused));
        let lost_count = reports.len() - present().filter(|report| !report.is_empty).count();
        if lost_count > reports.len() / 2 && !is_new_network && !self.is_data_loss_accepted {
            return Err(WaitReason::DataLoss);
        }
        Ok(PromiseBound {
            vote: present().map(|report| report.vote).max().unwrap_or_default(),
            last_id: present().map(|report| report.last_id).max().unwrap_or_default(),
            is_election_required: true,
        })
    }
}

/// While a majority are voters, a starting node waits for their leader's barrier, and so catches up before it votes.
fn check_no_majority(reports: &[Option<NodeReport>]) -> Result<(), WaitReason> {
    let voter_count = reports.iter().flatten().filter(|report| report.is_voter).count();
    if voter_count > reports.len() / 2 { Err(WaitReason::Election) } else { Ok(()) }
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

    /// Returns true if a node whose durable log ends at `last_id` may be a voter.
    pub fn is_reached(&self, last_id: LogId) -> bool {
        last_id >= self.last_id
    }

    /// Returns true if a node that is no voter yet may vote for a candidate whose log ends at `candidate_last_id`.
    pub fn allows_vote(&self, candidate_last_id: LogId) -> bool {
        self.is_election_required && self.is_reached(candidate_last_id)
    }
}
