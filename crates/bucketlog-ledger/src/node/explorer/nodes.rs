//! The ledger nodes, as this node sees them.

use bucketlog_proof::Member;
use bucketlog_rpc::Monitor;
use maud::{Markup, html};

use super::components::{format_count, render_notice, render_table};
use crate::node::{Node, Phase};
use crate::raft::rejoin::NodeReport;

/// Returns each node of the configuration with its report, which is `None` if it does not answer.
fn list_reports(node: &Node) -> (Vec<Member>, Vec<Option<NodeReport>>) {
    let local_nodes = node.genesis.get_membership().nodes;
    let members = node.peers.get_known().membership.clone().with_local_addresses(&local_nodes).nodes;
    let get_report = |member: &Member| {
        if member.index != node.get_index() {
            let (report, is_reachable) = node.peers.find_peer(member.index)?.get_latest_report()?;
            return is_reachable.then_some(report);
        }
        match &*node.phase.read() {
            Phase::Running(replica) => Some(replica.create_report()),
            Phase::Starting(report, _) => Some((**report).clone()),
            Phase::Closed | Phase::Retired => None,
        }
    };
    let reports = members.iter().map(get_report).collect();
    (members, reports)
}

/// Returns the warning that every page shows while a node is down or recovering.
pub fn render_redundancy_warning(node: &Node) -> Option<Markup> {
    let (_, reports) = list_reports(node);
    let voter_count = reports.iter().flatten().filter(|report| report.is_voter).count();
    let (tone, consequence) = match voter_count.checked_sub(reports.len() / 2 + 1) {
        _ if voter_count == reports.len() => return None,
        None => ("bad", "Those that this node reaches are no majority.".to_owned()),
        Some(0) => ("bad", "One more failure stops the ledger.".to_owned()),
        Some(spare_count) => ("warning", format!("{} more failures stop the ledger.", spare_count + 1)),
    };
    let title = format!("Only {voter_count} of {} ledger nodes in service", reports.len());
    Some(render_notice(tone, &title, consequence))
}

pub fn render_nodes(node: &Node) -> Markup {
    let (members, reports) = list_reports(node);
    let has_leader = node.get_current_replica().is_ok() && reports.iter().flatten().any(|report| report.is_leader);
    let render_node = |(member, report): (Member, Option<NodeReport>)| {
        let (tone, state) = match report {
            None => ("bad", "unreachable"),
            Some(NodeReport { is_voter: false, .. }) => ("warning", "recovering"),
            Some(_) if !has_leader => ("warning", "no leader"),
            Some(NodeReport { is_leader: true, .. }) => ("good", "leader"),
            Some(_) => ("good", "follower"),
        };
        html! { tr {
            td { (member.index) @if member.index == node.get_index() { span.note { " (this node)" } } }
            td { (member.address) }
            td { span.badge.(tone) { (state) } }
            td.number { @if let Some(report) = report { (format_count(report.last_id.index)) } }
        } }
    };
    let rows = members.into_iter().zip(reports).map(render_node);
    html! {
        @if let Some(reason) = node.get_wait_reason() { (render_notice("warning", "This node is waiting to rejoin", reason)) }
        h2 { "Ledger nodes" }
        div #nodes { (render_table(&["Node", "Address", "State", "#Last log entry"], rows, "")) }
    }
}
