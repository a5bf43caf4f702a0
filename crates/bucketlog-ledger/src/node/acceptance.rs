//! Records an operator's [acceptance of a loss](crate::raft::rejoin::Acceptance) in this node's log.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use super::publisher::Publisher;
use super::{Node, Phase};
use crate::raft::rejoin::Acceptance;
use crate::raft::roster::Roster;
use crate::raft::types::{Payload, StampedCommand};
use crate::state::{Command, MembershipCommand};
use crate::storage::log::Log;

impl Node {
    pub(super) fn handle_acceptance(&self, acceptance: Acceptance) {
        match &*self.phase.read() {
            Phase::Starting(..) => {
                self.has_accepted_loss.store(true, Ordering::Relaxed);
                *self.operator_acceptance.lock() = Some(acceptance);
            }
            // Raft owns the log while it runs. The operator's command repeats its request after the restart.
            Phase::Running(replica) if replica.create_report().boot_id == acceptance.boot_id => {
                self.voter_position.lock().take();
                replica.monitor.report_failure(io::Error::other("an operator has accepted a loss").into());
            }
            _ => {}
        }
    }

    pub(super) async fn record_acceptance(
        &self,
        acceptance: Acceptance,
        log: &Log,
        publisher: &Publisher,
    ) -> io::Result<()> {
        let membership = self.peers.get_known().membership.clone();
        if membership.get_number() != acceptance.membership_number {
            return Ok(());
        }
        let state = publisher.get_state();
        let (_, logged) = log.list_rosters_after(state.id.index).pop().unwrap_or_else(|| publisher.get_roster(&state));
        let base = if acceptance.is_adopted { Arc::new(Roster::from_voters(membership.nodes.clone())) } else { logged };
        let own_member = self.list_nodes().into_iter().find(|node| node.index == acceptance.node_index);
        let Some(own_member) = own_member else { return Ok(()) };
        let voters = acceptance.select_voters(&base.get_roles());
        let roster = (acceptance.is_adopted || voters != base.get_roles().voters)
            .then(|| Payload::Roster(Roster::new(voters, [base.nodes(), &[own_member]].concat()).into()));
        let retired_nodes = membership.list_retired_nodes(&self.genesis);
        let command = StampedCommand {
            timestamp_ms: self.peers.clock.get_median_ms(),
            boot_clocks: self.peers.clock.get_boot_clocks(),
            command: Arc::new(Command::Membership(MembershipCommand::AcceptLoss {
                retired_keys: retired_nodes.iter().map(|node| (node.index, node.key)).collect(),
                membership,
                is_adopted: acceptance.is_adopted,
            })),
        };
        // A log that ends before the command still needs an acceptance, so a crash in between changes nothing.
        let payloads = [Payload::Blank].into_iter().chain(roster).chain([Payload::Command(command)]);
        log.append_without_election(acceptance.term, acceptance.node_index, payloads).await?;
        self.is_superseded.store(false, Ordering::Relaxed);
        tracing::warn!(?acceptance, "an operator has accepted a loss, and the ledger continues from this node's log");
        Ok(())
    }
}
