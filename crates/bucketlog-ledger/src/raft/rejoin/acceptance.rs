//! The entries by which an operator's acceptance of a loss enters the highest log. See journal/ledger-accepted-loss.md.
//!
//! Its node appends them without an election, in a term above all others. Every later leader then has them, so all nodes
//! run with one roster, whatever their own logs and genesis files list.

use std::cmp::Ordering;

use borsh::{BorshDeserialize, BorshSerialize};

use super::{Reports, skip_terms};
use crate::raft::roster::{NodeSet, Roles};
use crate::raft::types::NodeIndex;

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Acceptance {
    /// The node with the highest log.
    pub node_index: NodeIndex,
    /// The acceptance lapses if that node restarts.
    pub boot_id: u64,
    pub term: u64,
    /// The number of the latest configuration that any node knows.
    pub membership_number: u32,
    /// True if that configuration replaces the log's.
    pub is_adopted: bool,
}

impl Acceptance {
    /// Returns `None` if the nodes that have a report are a majority of neither the log's configuration nor the latest.
    pub fn from_reports(reports: &Reports) -> Option<Self> {
        let ((node_index, highest), latest) = (reports.find_highest_log()?, reports.find_latest_configuration()?);
        let nodes = reports.select_nodes(|_| true);
        let has_quorum = reports.list_logged_rosters().iter().all(|roles| roles.is_quorum(nodes));
        // Operators can override a restoration, so the log's own nodes are preferred if one of the latest is absent.
        let is_complete = latest.membership_nodes.difference(nodes).len() == 0;
        let is_adopted = latest.membership_nodes.has_majority_in(nodes)
            && match highest.certified_number.cmp(&latest.membership_number) {
                Ordering::Less => !has_quorum || is_complete,
                // The log can end in joint consensus with nodes that the signed change has removed.
                Ordering::Equal => !has_quorum && latest.membership_number > 0,
                Ordering::Greater => false,
            };
        let term = reports.0.values().map(|report| report.vote.term).max()?;
        (is_adopted || has_quorum).then(|| Self {
            node_index,
            boot_id: highest.boot_id,
            term: skip_terms(term, highest.boot_id),
            membership_number: latest.membership_number,
            is_adopted,
        })
    }

    /// Returns the voters under which the node can be elected. If `roles` lack it, a joint roster adds it, and it resigns
    /// once the others have its log.
    pub fn select_voters(&self, roles: &Roles) -> [NodeSet; 2] {
        match roles.get_all_voters().contains(self.node_index) {
            true => roles.voters,
            false => [roles.voters[0].union(NodeSet::from_iter([self.node_index])), roles.voters[1]],
        }
    }
}
