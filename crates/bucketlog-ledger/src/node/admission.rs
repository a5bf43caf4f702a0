//! Bounds the work in progress, and moves signature checks and reads to blocking threads.
//!
//! Raft commits and applies in order, so a transaction waits for everything that entered the log before it. Each class
//! of work therefore has its own queue and a bounded share of the log, and a flood of one class delays the others by at
//! most that share. The thread limits keep most of the runtime's 512 blocking threads free for the state machine.
//! See journal/ledger-overload.md.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bucketlog_proof::{CachingVerifier, Genesis, Operation, Transaction};
use bucketlog_rpc::{LedgerError, OverloadCause};
use rustix::time::{ClockId, clock_gettime};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use super::callers::{Reader, admit_work};
use super::classes::TransactionClass;
use super::config::count_cores;
use super::publisher::AppliedState;
use crate::state::{Command, StoreError, View};
use crate::storage::tree::TreeStore;

/// The most reads of one class in progress.
const MAX_READ_COUNT: usize = 8192;
/// The most bulk transactions in Raft at once, and so ahead of a decision.
const MAX_BULK_PROPOSAL_COUNT: usize = 2;
/// A transaction that has waited this long for its share of the log is refused, well before its sender's timeout.
pub(super) const MAX_QUEUE_WAIT: Duration = Duration::from_secs(3);
/// The most threads for each kind of blocking work.
const MAX_THREAD_COUNT: usize = 8;
/// What a client's address is charged in advance. A read is charged its measured CPU time afterwards too.
const READ_COST: Duration = Duration::from_micros(100);
const TRANSACTION_COST: Duration = Duration::from_micros(200);
const ITEM_COST: Duration = Duration::from_micros(40);
/// A bucket of a market operation has no signature of its own.
const MARKET_ITEM_COST: Duration = Duration::from_micros(10);
const SIGNATURE_CACHE_CAPACITY: usize = 65_536;

/// A read of the state.
pub trait Query<T>: FnOnce(View<'_, TreeStore>) -> Result<T, StoreError> + Send + 'static {}

impl<T, F: FnOnce(View<'_, TreeStore>) -> Result<T, StoreError> + Send + 'static> Query<T> for F {}

pub struct Admission {
    /// By [`TransactionClass`].
    transaction_queues: [TransactionQueue; TransactionClass::ALL.len()],
    bulk_proposals: Arc<Semaphore>,
    /// By [`super::classes::ReadClass`].
    read_queues: [ReadQueue; 4],
    /// The listener's admission, whose refusals `/health` shows.
    pub port: Arc<bucketlog_rpc::Admission>,
    verifier: Arc<CachingVerifier>,
    refused_count: AtomicU64,
}

struct TransactionQueue {
    /// One permit for each item that waits or is active.
    items: Arc<Semaphore>,
    /// One permit for each item that is being verified, committed or applied.
    active_items: Arc<Semaphore>,
    threads: ThreadLimit,
}

struct ReadQueue {
    reads: Arc<Semaphore>,
    threads: ThreadLimit,
}

struct ThreadLimit(Arc<Semaphore>);

impl Admission {
    pub fn new(port: Arc<bucketlog_rpc::Admission>) -> Self {
        let core_count = count_cores();
        let create_transaction_queue = |class: TransactionClass| TransactionQueue {
            items: Arc::new(Semaphore::new(class.get_limits().item_count)),
            active_items: Arc::new(Semaphore::new(class.get_limits().active_item_count)),
            threads: ThreadLimit::new(core_count),
        };
        let create_read_queue = |thread_count| ReadQueue {
            reads: Arc::new(Semaphore::new(MAX_READ_COUNT)),
            threads: ThreadLimit::new(thread_count),
        };
        Self {
            transaction_queues: TransactionClass::ALL.map(create_transaction_queue),
            bulk_proposals: Arc::new(Semaphore::new(MAX_BULK_PROPOSAL_COUNT)),
            read_queues: [core_count, core_count / 2, core_count / 2, core_count / 4].map(create_read_queue),
            port,
            verifier: Arc::new(CachingVerifier::new(SIGNATURE_CACHE_CAPACITY)),
            refused_count: AtomicU64::new(0),
        }
    }

    /// Returns the number of calls that were refused because of overload.
    pub fn get_refused_count(&self) -> u64 {
        self.refused_count.load(Ordering::Relaxed)
    }

    pub async fn admit_read(&self, reader: &Reader) -> Result<OwnedSemaphorePermit, LedgerError> {
        admit_work(reader.budget.as_ref(), READ_COST).await?;
        let reads = self.read_queues[reader.class as usize].reads.clone();
        reads.try_acquire_owned().map_err(|_| self.refuse_call(OverloadCause::ReadQueue, "reads"))
    }

    /// Waits for the turn of `transaction` and verifies it. The caller keeps the permits until the command is applied.
    pub async fn admit_transaction(
        &self,
        transaction: Transaction,
        genesis: Arc<Genesis>,
        is_provider: bool,
    ) -> Result<(Command, Vec<OwnedSemaphorePermit>), LedgerError> {
        let (class, item_count) = TransactionClass::classify_operation(&transaction.operation);
        let class = if is_provider || class == TransactionClass::Bulk { class } else { TransactionClass::Client };
        let (queue, limits) = (&self.transaction_queues[class as usize], class.get_limits());
        // A transaction that is larger than its class's share takes all of it. Verification enforces its own limit.
        let item_count = item_count.clamp(1, limits.active_item_count) as u32;
        let items = queue
            .items
            .clone()
            .try_acquire_many_owned(item_count)
            .map_err(|_| self.refuse_call(OverloadCause::AppendQueue, limits.name))?;
        let active_items = timeout(MAX_QUEUE_WAIT, acquire_permits(&queue.active_items, item_count)).await;
        let mut permits =
            vec![items, active_items.map_err(|_| self.refuse_call(OverloadCause::AppendQueue, limits.name))?];
        if is_provider
            && matches!(transaction.operation, Operation::SubmitRounds(_))
            && u64::from(item_count) <= crate::get_tuning(2, 0)
        {
            return Ok((Command::verify_with_genesis(&transaction, &genesis, &self.verifier)?, permits));
        }
        let verifier = self.verifier.clone();
        let command = run_with_permit(acquire_permits(&queue.threads.0, 1).await, move || {
            Command::verify_with_genesis(&transaction, &genesis, &verifier)
        })
        .await??;
        if class == TransactionClass::Bulk {
            permits.push(acquire_permits(&self.bulk_proposals, 1).await);
        }
        Ok((command, permits))
    }

    /// Runs `query` on a thread of the reader's class. The cost of a query is known only afterwards, so an address's
    /// reads run one at a time while it is above its rate.
    pub async fn read_state<T: Send + 'static>(
        &self,
        reader: &Reader,
        state: Arc<AppliedState>,
        query: impl Query<T>,
    ) -> Result<T, LedgerError> {
        let (threads, budget) = (&self.read_queues[reader.class as usize].threads, reader.budget.clone());
        let (mut permit, mut _turn) = (acquire_permits(&threads.0, 1).await, None);
        if let Some(budget) = reader.budget.as_ref().filter(|budget| budget.is_above_response_rate()) {
            drop(permit);
            _turn = Some(budget.wait_for_response_rate().await);
            permit = acquire_permits(&threads.0, 1).await;
        }
        let read = move || {
            let start_time = read_thread_cpu_time();
            let result = query(state.view()).map_err(|error| state.store.get_monitor().report_failure(error));
            budget.inspect(|budget| budget.charge_response(read_thread_cpu_time().saturating_sub(start_time)));
            result
        };
        run_with_permit(permit, read).await?.map_err(|error| LedgerError::Unavailable(error.to_string()))
    }

    pub fn refuse_call(&self, cause: OverloadCause, name: &str) -> LedgerError {
        self.port.record_refusal(cause, Duration::ZERO);
        self.refused_count.fetch_add(1, Ordering::Relaxed);
        LedgerError::Overloaded(format!("too many {name} are in progress"))
    }
}

impl ThreadLimit {
    fn new(thread_count: usize) -> Self {
        Self(Arc::new(Semaphore::new(thread_count.clamp(1, MAX_THREAD_COUNT))))
    }
}

/// Returns what a client's address is charged for `transaction`.
pub fn estimate_cost(transaction: &Transaction) -> Duration {
    let item_cost = if matches!(transaction.operation, Operation::Market(_)) { MARKET_ITEM_COST } else { ITEM_COST };
    TRANSACTION_COST + item_cost * TransactionClass::classify_operation(&transaction.operation).1 as u32
}

async fn run_with_permit<T: Send + 'static>(
    permit: OwnedSemaphorePermit,
    work: impl FnOnce() -> T + Send + 'static,
) -> Result<T, LedgerError> {
    let task = spawn_blocking(move || {
        let _permit = permit;
        work()
    });
    task.await.map_err(|error| LedgerError::Unavailable(error.to_string()))
}

fn read_thread_cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}

async fn acquire_permits(semaphore: &Arc<Semaphore>, count: u32) -> OwnedSemaphorePermit {
    semaphore.clone().acquire_many_owned(count).await.expect("the semaphore is never closed")
}

#[cfg(test)]
mod tests {
    use bucketlog_proof::audit::AuditOperation;
    use bucketlog_proof::dispute::DisputeOperation;
    use bucketlog_proof::{MigrationOperation, SigningKey};

    use super::*;

    #[tokio::test]
    async fn full_class_is_refused_and_the_others_are_admitted() {
        let (admission, key, genesis) = (
            Admission::new(bucketlog_rpc::Admission::new(&Default::default(), 1)),
            SigningKey::generate(),
            Arc::new(Genesis::default()),
        );
        let admit = |operation| {
            admission.admit_transaction(
                Transaction::sign(operation, &key, &genesis.network_id()),
                genesis.clone(),
                true,
            )
        };
        let open_disputes = || Operation::Dispute(DisputeOperation::Open(Vec::new()));
        let mut active = Vec::new();
        for _ in 0..TransactionClass::Client.get_limits().active_item_count {
            active.push(admit(open_disputes()).await.unwrap());
        }
        for operation in [
            Operation::Audit(AuditOperation::DeclareLag),
            Operation::SubmitRounds(Vec::new()),
            Operation::Migration(MigrationOperation::Report(Vec::new())),
            Operation::Dispute(DisputeOperation::Answer(Vec::new())),
        ] {
            admit(operation).await.unwrap();
        }
        assert!(matches!(admit(open_disputes()).await, Err(LedgerError::Overloaded(_))));
        assert_eq!(admission.get_refused_count(), 1);
        active.pop();
        admit(open_disputes()).await.unwrap();
    }
}
