//! A node's status, health and metrics.

use std::sync::Arc;

use bucketlog_rpc::ledger::LedgerStatus;
use bucketlog_rpc::{Admission, Metrics, Monitor};
use openraft::ServerState;
use openraft::async_runtime::WatchReceiver;

use super::explorer::create_explorer;
use super::resignation::BASE_STALL_TIMEOUT;
use super::{Node, Phase, RETIREMENT};

const DISK_STALL: &str = "the disk does not complete a read or a sync";

impl Node {
    pub(super) fn create_status(&self) -> LedgerStatus {
        let node_index = self.get_index().into();
        let Some(replica) = self.get_replica().filter(|replica| replica.is_voter()) else {
            return LedgerStatus { node_index, role: "recovering".to_owned(), ..LedgerStatus::default() };
        };
        let is_leader = replica.is_leader();
        let role = match replica.raft.metrics().borrow_watched().state {
            ServerState::Leader if is_leader => "leader",
            ServerState::Candidate => "candidate",
            _ => "follower",
        };
        let summary = &replica.publisher.get_state().summary;
        LedgerStatus {
            node_index,
            role: role.to_owned(),
            leader_index: replica.get_leader_index().filter(|_| replica.is_current()).map(u32::from),
            history_size: summary.frontier.size(),
            history_bytes: summary.history_bytes,
            decision_count: summary.decision_count,
        }
    }
}

impl Monitor for Node {
    fn is_ready(&self) -> bool {
        self.get_current_replica().is_ok()
    }

    fn get_wait_reason(&self) -> Option<String> {
        match &*self.phase.read() {
            Phase::Closed => Some("the storage is being opened, or its disk is not writable".to_owned()),
            Phase::Retired => Some(RETIREMENT.to_owned()),
            Phase::Starting(_, reason) => Some(reason.to_string()),
            Phase::Running(replica) if replica.is_current() => None,
            Phase::Running(replica) => Some(match replica.bootstrap_error.lock().clone() {
                Some(error) => error,
                None if !replica.is_voter() => "the node is catching up".to_owned(),
                None if replica.get_disk_delay() >= BASE_STALL_TIMEOUT => DISK_STALL.to_owned(),
                None => "no leader with a majority has brought this node up to date".to_owned(),
            }),
        }
    }

    fn get_degradation(&self) -> Option<String> {
        (self.get_replica()?.get_disk_delay() >= BASE_STALL_TIMEOUT).then(|| DISK_STALL.to_owned())
    }

    fn create_pages(self: Arc<Self>) -> axum::Router {
        create_explorer(self)
    }

    fn get_admission(&self) -> Option<&Admission> {
        Some(&self.admission.port)
    }

    fn collect_metrics(&self, metrics: &mut Metrics) {
        let replica = self.get_replica();
        let is_voter = replica.as_ref().is_some_and(|replica| replica.is_voter());
        metrics.add_gauge("ledger_is_voter", "1 once the node has caught up", is_voter.into());
        metrics.add_counter("ledger_refused_calls", "Calls refused by overload", self.admission.get_refused_count());
        let number = self.peers.get_known().membership.get_number();
        metrics.add_gauge("ledger_configuration", "The number of changes of the ledger's nodes", number.into());
        let Some(replica) = replica else { return };
        let (bounds, state) = (replica.log.get_bounds().0, replica.publisher.get_state());
        metrics.add_gauge("ledger_is_leader", "1 on the leader", replica.is_leader().into());
        let step_delay_us = replica.step_delay_us.lock().unwrap_or(0);
        metrics.add_gauge("ledger_step_delay_us", "What this node would add to a commit as the leader", step_delay_us);
        metrics.add_gauge("ledger_term", "The Raft term", bounds.vote.term);
        metrics.add_gauge("ledger_applied_index", "The last applied Raft entry", state.id.index);
        metrics.add_gauge("ledger_purged_index", "The last purged Raft entry", replica.get_purged_index());
        metrics.add_gauge("ledger_log_bytes", "The memory size of the Raft log", replica.log.count_bytes_after(0));
        metrics.add_gauge("ledger_time_ms", "Ledger time", state.summary.clock.time_ms);
        let step_ms = state.summary.clock.get_untrusted_step_ms();
        metrics.add_gauge(
            "ledger_untrusted_step_ms",
            "A lead of the clocks that ledger time has not followed",
            step_ms,
        );
        metrics.add_counter("ledger_records", "Records in the history", state.summary.frontier.size());
        metrics.add_counter("ledger_history_bytes", "The size of the history", state.summary.history_bytes);
        metrics.add_gauge(
            "ledger_pruned_index",
            "No record from this index on is pruned",
            state.summary.pruning.next_index,
        );
        metrics.add_counter("ledger_decisions", "Decided rounds", state.summary.decision_count);
    }
}
