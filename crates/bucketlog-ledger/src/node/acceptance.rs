//! Records an operator's [acceptance of a loss](crate::raft::rejoin::Acceptance) in this node's log.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use super::publisher::Publisher;
use super::replica::{Replica, preview_membership};
use super::{Node, Phase};
use crate::raft::rejoin::Acceptance;
use crate::raft::roster::Roster;
use crate::raft::types::{Payload, StampedCommand};
use crate::state::{AuditAction, AuditCommand, Command, DisputeCommand, MembershipCommand, MigrationCommand};
use crate::storage::log::Log;

impl Replica {
    /// Returns true while a device whose revocation was lost may still be valid.
    pub fn is_restoring_revocations(&self) -> bool {
        let state = self.publisher.get_state();
        // A new leader accepts transactions before it has applied the acceptance.
        let commands = self.log.get_tail_after(state.id.index).membership_commands;
        let is_restoring = match commands.is_empty() {
            true => state.summary.is_restoring_revocations(),
            false => preview_membership(&state.summary, commands.iter()).is_restoring_revocations(),
        };
        // No device exists without a bucket. The state shows that only once it has every entry before the acceptance.
        is_restoring && !(commands.is_empty() && self.publisher.established_providers.read().is_empty())
    }
}

/// Returns true if a device can use `command` to spend, move or delete what its owner has, or to change the devices.
pub fn has_owner_authority(command: &Command) -> bool {
    matches!(
        command,
        Command::CreateBuckets { .. }
            | Command::CreateBucketsWithLimit { .. }
            | Command::Market { .. }
            | Command::Management(_)
            | Command::Devices { .. }
            | Command::Migration(MigrationCommand::Request(_) | MigrationCommand::RequestWithLimits(..))
            | Command::Audit(AuditCommand { action: AuditAction::OpenChallenges(_), .. })
            | Command::Dispute(DisputeCommand::OpenWithReceipts(_) | DisputeCommand::ReportEquivocation(_))
    )
}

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
