//! Passes a transaction to the leader for a caller that cannot reach it.

use std::collections::HashSet;

use bucketlog_proof::Transaction;
use bucketlog_rpc::{ConnectionBudget, LedgerError, OverloadCause};
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use super::Node;
use super::admission::estimate_cost;
use super::callers::{admit_work, is_provider};
use super::service::SUBMIT_TIMEOUT;
use crate::raft::messages::Request;
use crate::raft::types::NodeIndex;
use crate::state::Outcome;

/// The most bytes that a node forwards at once for clients, and again for providers.
const MAX_FORWARDED_BYTES: usize = 32 << 20;
/// What a smaller transaction counts as, which keeps their number below a connection's limit on streams.
const MIN_TRANSACTION_BYTES: usize = 16 << 10;

pub struct Forwarding {
    /// One permit for each byte, for clients and for providers.
    bytes: [Semaphore; 2],
    /// The signatures of the transactions that this node is executing as the leader.
    active_signatures: Mutex<HashSet<[u8; 64]>>,
}

/// Marks a transaction as active until it is dropped.
pub struct ActiveTransaction<'a>(&'a Forwarding, [u8; 64]);

impl Forwarding {
    pub fn new() -> Self {
        Self { bytes: [(); 2].map(|()| Semaphore::new(MAX_FORWARDED_BYTES)), active_signatures: Mutex::default() }
    }

    /// Returns `None` if `transaction` is already active.
    pub fn start_transaction(&self, transaction: &Transaction) -> Option<ActiveTransaction<'_>> {
        let is_new = self.active_signatures.lock().insert(transaction.signature.0);
        is_new.then(|| ActiveTransaction(self, transaction.signature.0))
    }
}

impl Drop for ActiveTransaction<'_> {
    fn drop(&mut self) {
        self.0.active_signatures.lock().remove(&self.1);
    }
}

impl Node {
    /// Returns the answer of node `leader_index`, which does not forward `transaction` again.
    pub(super) async fn forward_transaction(
        &self,
        transaction: Transaction,
        leader_index: NodeIndex,
        budget: Option<&ConnectionBudget>,
    ) -> Result<Outcome, LedgerError> {
        let leader = self.peers.find_peer(leader_index);
        let leader = leader.ok_or(LedgerError::NotLeader { leader_index: None })?;
        // Through all followers together, an address gets the rate that it has at the leader.
        let follower_count = (self.peers.get_known().membership.nodes.len() - 1).max(1);
        admit_work(budget, estimate_cost(&transaction) * follower_count as u32).await?;
        let is_provider = is_provider(budget);
        let byte_count = borsh::object_length(&transaction).unwrap_or_default().max(MIN_TRANSACTION_BYTES);
        let _permit = self.forwarding.bytes[usize::from(is_provider)]
            .try_acquire_many(byte_count as u32)
            .map_err(|_| self.admission.refuse_call(OverloadCause::AppendQueue, "forwarded transactions"))?;
        let request = Request::Submit { transaction: transaction.into(), is_provider };
        let result = leader.send_transaction(&request, is_provider, SUBMIT_TIMEOUT).await;
        result.map_err(|error| LedgerError::Unavailable(format!("cannot forward to node {leader_index}: {error}")))?
    }

    /// Executes a transaction that a follower has forwarded and charged to its caller.
    pub(super) async fn execute_forwarded_transaction(
        &self,
        transaction: Transaction,
        is_provider: bool,
    ) -> Result<Outcome, LedgerError> {
        // A caller that takes a slow leader for an unreachable one sends a copy through each follower.
        let redirect = LedgerError::NotLeader { leader_index: Some(self.get_index().into()) };
        let _active = self.forwarding.start_transaction(&transaction).ok_or(redirect)?;
        self.execute_transaction(transaction, is_provider).await
    }
}
