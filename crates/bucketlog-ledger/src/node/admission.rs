//! Bounds the work in progress, and moves signature checks and reads to blocking threads.
//!
//! The limits keep most of the runtime's 512 blocking threads free for the state machine.

use std::sync::Arc;

use bucketlog_proof::audit::AuditOperation;
use bucketlog_proof::{CachingVerifier, MigrationOperation, NetworkId, Operation, Transaction};
use bucketlog_rpc::LedgerError;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::task::spawn_blocking;

use super::config::count_cores;
use super::publisher::AppliedState;
use crate::state::{Command, StoreError, View};
use crate::storage::tree::TreeStore;

const MAX_FEED_COUNT: usize = 8192;
const MAX_READ_COUNT: usize = 16_384;
/// The most submissions and small transactions in progress.
const MAX_REGULAR_ITEM_COUNT: usize = 65_536;
/// The most bucket requests of bulk transactions in progress.
const MAX_BULK_ITEM_COUNT: usize = 1 << 20;
/// The most bulk transactions in Raft at once, and so ahead of a decision.
const MAX_BULK_PROPOSAL_COUNT: usize = 2;
/// A transaction with more bucket or migration requests than this is a bulk transaction.
const MAX_REGULAR_CREATION_COUNT: usize = 16;
/// The most threads for each kind of blocking work.
const MAX_THREAD_COUNT: usize = 8;
const SIGNATURE_CACHE_CAPACITY: usize = 65_536;

/// A read of the state.
pub trait Query<T>: FnOnce(View<'_, TreeStore>) -> Result<T, StoreError> + Send + 'static {}

impl<T, F: FnOnce(View<'_, TreeStore>) -> Result<T, StoreError> + Send + 'static> Query<T> for F {}

pub struct Admission {
    regular_queue: TransactionQueue,
    bulk_queue: TransactionQueue,
    feeds: Arc<Semaphore>,
    feed_threads: ThreadLimit,
    reads: Arc<Semaphore>,
    read_threads: ThreadLimit,
    verifier: Arc<CachingVerifier>,
}

struct TransactionQueue {
    items: Arc<Semaphore>,
    threads: ThreadLimit,
    proposals: Arc<Semaphore>,
}

struct ThreadLimit(Arc<Semaphore>);

impl Admission {
    pub fn new() -> Self {
        let create_queue = |item_count, proposal_count| TransactionQueue {
            items: Arc::new(Semaphore::new(item_count)),
            threads: ThreadLimit::new(),
            proposals: Arc::new(Semaphore::new(proposal_count)),
        };
        Self {
            regular_queue: create_queue(MAX_REGULAR_ITEM_COUNT, MAX_REGULAR_ITEM_COUNT),
            bulk_queue: create_queue(MAX_BULK_ITEM_COUNT, MAX_BULK_PROPOSAL_COUNT),
            feeds: Arc::new(Semaphore::new(MAX_FEED_COUNT)),
            feed_threads: ThreadLimit::new(),
            reads: Arc::new(Semaphore::new(MAX_READ_COUNT)),
            read_threads: ThreadLimit::new(),
            verifier: Arc::new(CachingVerifier::new(SIGNATURE_CACHE_CAPACITY)),
        }
    }

    pub fn admit_feed(&self) -> Result<OwnedSemaphorePermit, LedgerError> {
        acquire_permits(&self.feeds, 1, "feeds")
    }

    pub fn admit_read(&self) -> Result<OwnedSemaphorePermit, LedgerError> {
        acquire_permits(&self.reads, 1, "reads")
    }

    /// Verifies `transaction` and waits for its turn. The caller keeps the permits until the command is applied.
    pub async fn admit_transaction(
        &self,
        transaction: Transaction,
        network: NetworkId,
    ) -> Result<(Command, [OwnedSemaphorePermit; 2]), LedgerError> {
        let (queue, item_count) = match &transaction.operation {
            Operation::CreateBuckets(requests) if requests.len() > MAX_REGULAR_CREATION_COUNT => {
                (&self.bulk_queue, requests.len())
            }
            Operation::SubmitRounds(submissions) => (&self.regular_queue, submissions.len().max(1)),
            Operation::Migration(MigrationOperation::Request(requests))
                if requests.len() > MAX_REGULAR_CREATION_COUNT =>
            {
                (&self.bulk_queue, requests.len())
            }
            Operation::Migration(MigrationOperation::Report(steps)) => (&self.regular_queue, steps.len().max(1)),
            Operation::Audit(AuditOperation::OpenChallenges(requests)) => (&self.regular_queue, requests.len().max(1)),
            Operation::Market(operation) if operation.action.buckets().len() > MAX_REGULAR_CREATION_COUNT => {
                (&self.bulk_queue, operation.action.buckets().len())
            }
            _ => (&self.regular_queue, 1),
        };
        let items = acquire_permits(&queue.items, item_count, "transactions")?;
        let verifier = self.verifier.clone();
        let command = queue.threads.run_blocking(move || Command::verify(&transaction, &network, &verifier)).await??;
        let proposal = queue.proposals.clone().acquire_owned().await.expect("the semaphore is never closed");
        Ok((command, [items, proposal]))
    }

    pub async fn read_state<T: Send + 'static>(
        &self,
        state: Arc<AppliedState>,
        query: impl Query<T>,
    ) -> Result<T, LedgerError> {
        self.read_threads.run_query(state, query).await
    }

    /// Like [`Self::read_state`], on other threads, so that feeds that catch up do not delay short reads.
    pub async fn read_feed_page<T: Send + 'static>(
        &self,
        state: Arc<AppliedState>,
        query: impl Query<T>,
    ) -> Result<T, LedgerError> {
        self.feed_threads.run_query(state, query).await
    }
}

impl ThreadLimit {
    fn new() -> Self {
        Self(Arc::new(Semaphore::new(count_cores().min(MAX_THREAD_COUNT))))
    }

    async fn run_blocking<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, LedgerError> {
        let permit = self.0.clone().acquire_owned().await;
        let task = spawn_blocking(move || {
            let _permit = permit;
            work()
        });
        task.await.map_err(|error| LedgerError::Unavailable(error.to_string()))
    }

    async fn run_query<T: Send + 'static>(
        &self,
        state: Arc<AppliedState>,
        query: impl Query<T>,
    ) -> Result<T, LedgerError> {
        let read = move || query(state.view()).map_err(|error| state.store.get_monitor().report_failure(error));
        self.run_blocking(read).await?.map_err(|error| LedgerError::Unavailable(error.to_string()))
    }
}

fn acquire_permits(semaphore: &Arc<Semaphore>, count: usize, name: &str) -> Result<OwnedSemaphorePermit, LedgerError> {
    let result = semaphore.clone().try_acquire_many_owned(count as u32);
    result.map_err(|_| LedgerError::Unavailable(format!("the node is overloaded: too many {name} are in progress")))
}
