//! The ledger nodes, as this node sees them.

use bucketlog_rpc::Monitor;
use maud::{Markup, html};

use super::layout::{format_count, render_notice, render_table};
use crate::node::{Node, Phase};
use crate::raft::rejoin::NodeReport;

/// Returns each node's report by index, or `None` for a node that does not answer.
fn list_reports(node: &Node) -> Vec<Option<NodeReport>> {
    let reports = node
        .peers
        .iter()
        .map(|peer| peer.get_latest_report().and_then(|(report, is_reachable)| is_reachable.then_some(report)));
    let mut reports: Vec<_> = reports.collect();
    let own_report = match &*node.phase.read() {
        Phase::Running(replica) => Some(replica.create_report()),
        Phase::Starting(report, _) => Some(*report),
        Phase::Closed => None,
    };
    reports.insert(node.index.into(), own_report);
    reports
}

/// Returns the warning that every page shows while a node is down or recovering.
pub fn render_redundancy_warning(node: &Node) -> Option<Markup> {
    let reports = list_reports(node);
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
    let reports = list_reports(node);
    let has_leader = node.get_current_replica().is_ok() && reports.iter().flatten().any(|report| report.is_leader);
    let render_node = |(index, report): (usize, Option<NodeReport>)| {
        let (tone, state) = match report {
            None => ("bad", "unreachable"),
            Some(NodeReport { is_voter: false, .. }) => ("warning", "recovering"),
            Some(_) if !has_leader => ("warning", "no leader"),
            Some(NodeReport { is_leader: true, .. }) => ("good", "leader"),
            Some(_) => ("good", "follower"),
        };
        html! { tr {
            td { (index) @if index == usize::from(node.index) { span.note { " (this node)" } } }
            td { (node.genesis.ledger_nodes[index].address) }
            td { span.badge.(tone) { (state) } }
            td.number { @if let Some(report) = report { (format_count(report.last_id.index)) } }
        } }
    };
    let rows = reports.into_iter().enumerate().map(render_node);
    html! {
        @if let Some(reason) = node.get_wait_reason() { (render_notice("warning", "This node is waiting to rejoin", reason)) }
        h2 { "Ledger nodes" }
        div #nodes { (render_table(&["Node", "Address", "State", "#Last log entry"], rows, "")) }
    }
}
