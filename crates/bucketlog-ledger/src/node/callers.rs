//! Tells ledger nodes, providers and clients apart, and charges each call to its caller.

use std::collections::HashMap;
use std::time::Duration;

use bucketlog_proof::{ProviderId, PublicKey};
use bucketlog_rpc::{CallerClass, ConnectionBudget, ConnectionHandler, LedgerError, OverloadCause, Pacer, Source};
use parking_lot::Mutex;
use tokio::time::Instant;

use super::Node;
use super::classes::ReadClass;

/// A provider's quota of queries for fresh reads at one node is one per this interval: 20,000 a second.
const PROGRESS_QUERY_INTERVAL: Duration = Duration::from_micros(50);

/// Who waits for a read, and so which queue it joins and whose rate it counts against.
#[derive(Clone)]
pub struct Reader {
    pub class: ReadClass,
    pub budget: Option<ConnectionBudget>,
}

/// Has at most one entry for each registered provider.
#[derive(Default)]
pub struct ProgressQuotas(Mutex<HashMap<ProviderId, Pacer>>);

impl ConnectionHandler for Node {
    fn classify_caller(&self, caller: &PublicKey) -> CallerClass {
        let is_provider = || Some(self.get_replica()?.publisher.established_providers.read().contains(caller));
        if self.is_ledger_node(caller) {
            CallerClass::LedgerNode
        } else if is_provider() == Some(true) {
            CallerClass::Provider
        } else {
            CallerClass::Client
        }
    }
}

impl Reader {
    /// The HTTP port has a rate limit of its own.
    pub const EXPLORER: Self = Self { class: ReadClass::Report, budget: None };
}

impl ProgressQuotas {
    pub fn admit_queries(&self, budget: Option<&ConnectionBudget>, query_count: usize) -> Result<(), LedgerError> {
        let Some((budget, Source::Provider(provider))) = budget.map(|budget| (budget, budget.source())) else {
            return Err(LedgerError::Rejected(
                "only a provider with a stake or a bucket may call ProveProgress".to_owned(),
            ));
        };
        let (mut pacers, now) = (self.0.lock(), Instant::now());
        let pacer = pacers.entry(provider).or_default();
        let delay = pacer.get_delay(now);
        if !delay.is_zero() {
            return Err(LedgerError::Overloaded(
                budget.admission().record_refusal(OverloadCause::LedgerQuota, delay).to_string(),
            ));
        }
        pacer.add_work(PROGRESS_QUERY_INTERVAL * query_count.max(1) as u32, 1.0, now);
        Ok(())
    }
}

pub fn is_provider(budget: Option<&ConnectionBudget>) -> bool {
    budget.is_some_and(|budget| budget.source().class() == CallerClass::Provider)
}

/// Waits until the caller's address is within its rate, and charges it `cost`. Only clients have a rate.
pub async fn admit_work(budget: Option<&ConnectionBudget>, cost: Duration) -> Result<(), LedgerError> {
    let Some(budget) = budget else { return Ok(()) };
    budget.admit_work(cost).await.map_err(|overload| LedgerError::Overloaded(overload.to_string()))
}
