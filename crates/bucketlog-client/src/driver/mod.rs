//! Runs [`bucketlog_client_core::ClientCore`] on tokio. Each core has one [`task`], and each connection a [`socket`].
//!
//! A client of many buckets spreads them over several cores. A core starts when it gets its first operation.

mod socket;
mod task;

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use bucketlog_client_core::{Answer, Failure, Now, Operation, OperationError, OperationId, Target, Task};
use bucketlog_proof::{BucketId, ProviderId};
use bucketlog_protocol::leader::get_shard_index;
use bucketlog_runtime::time::timeout;
use tokio::sync::{mpsc, oneshot};

pub(crate) use self::task::{CoreTask, Handler};
use crate::client::Shared;
use crate::{Bucket, Error, UnavailableCause};

type Input = Box<dyn FnOnce(&mut CoreTask, Now) + Send>;

pub(crate) struct Driver {
    cores: Box<[OnceLock<CoreHandle>]>,
    next_operation_id: AtomicU64,
}

/// The input queue of one core. Its senders are bounded by the client's capacity and by each socket's permits.
#[derive(Clone)]
pub(crate) struct CoreHandle(mpsc::UnboundedSender<Input>);

impl CoreHandle {
    /// Runs `input` on the core's task. After a shutdown, it is dropped instead.
    pub fn send_input(&self, input: impl FnOnce(&mut CoreTask, Now) + Send + 'static) {
        _ = self.0.send(Box::new(input));
    }
}

impl Driver {
    pub fn new(core_count: usize) -> Self {
        Self { cores: (0..core_count).map(|_| OnceLock::new()).collect(), next_operation_id: AtomicU64::new(1) }
    }

    pub fn allocate_operation_id(&self) -> OperationId {
        OperationId(self.next_operation_id.fetch_add(1, Ordering::Relaxed))
    }

    pub fn list_started_cores(&self) -> impl Iterator<Item = &CoreHandle> {
        self.cores.iter().filter_map(OnceLock::get)
    }
}

impl Shared {
    /// Returns the core that runs all operations of `bucket`.
    pub fn get_core(self: &Arc<Self>, bucket: &BucketId) -> &CoreHandle {
        let cores = &self.driver.cores;
        cores[get_shard_index(bucket, cores.len())].get_or_init(|| CoreTask::spawn(self))
    }

    /// Returns a core for an operation that has no bucket.
    pub fn get_any_core(self: &Arc<Self>) -> &CoreHandle {
        self.driver.list_started_cores().next().unwrap_or_else(|| self.get_core(&BucketId([0; _])))
    }
}

/// Cancels its operation when it is dropped.
pub(crate) struct OperationGuard {
    pub id: OperationId,
    /// `None` once the operation has ended.
    pub core: Option<CoreHandle>,
}

impl OperationGuard {
    pub async fn wait_for_result(
        mut self,
        receiver: oneshot::Receiver<Result<Answer, Error>>,
    ) -> Result<Answer, Error> {
        let result = receiver.await;
        self.core = None;
        result.map_err(|_| Error::from_shutdown())?
    }
}

impl Drop for OperationGuard {
    fn drop(&mut self) {
        let id = self.id;
        self.core.take().inspect(|core| core.send_input(move |task, _| task.cancel_operation(id)));
    }
}

impl Bucket {
    /// Returns the providers that may serve this handle's reads.
    pub(crate) fn get_read_target(&self) -> Target {
        self.pinned_provider.map_or(Target::Primaries, Target::Pinned)
    }

    pub(crate) fn build_operation(&self, task: Task, target: Target) -> Operation {
        let (bucket, key) = (self.state.verified.clone(), self.key.clone());
        Operation { bucket, key, target, task, is_uncached: self.shared().sample_uncached() }
    }

    pub(crate) fn start_task(&self, task: Task, target: Target, handler: Handler) -> OperationGuard {
        let (id, core) = (self.shared().driver.allocate_operation_id(), self.shared().get_core(&self.id()));
        let operation = self.build_operation(task, target);
        core.send_input(move |task, now| task.start_operation(id, operation, handler, now));
        OperationGuard { id, core: Some(core.clone()) }
    }

    /// Runs `task`, and returns its verified answer once the checkpoint of that is stored.
    pub(crate) async fn run_task(&self, task: Task, target: Target) -> Result<Answer, Error> {
        let (sender, receiver) = oneshot::channel();
        let guard = self.start_task(task, target, Handler::Request(self.state.clone(), sender));
        let result = guard.wait_for_result(receiver).await;
        if let Err(Error::Fork { .. }) = result {
            // The caller may exit on this error.
            _ = timeout(self.shared().config.read_timeout, self.shared().watcher.wait_for_reports()).await;
        }
        result
    }

    /// Makes one attempt at `provider`, which need not be a primary.
    pub(crate) async fn run_task_once(&self, task: Task, provider: ProviderId) -> Result<Answer, Failure> {
        self.run_task(task, Target::Once(provider)).await.map_err(|error| match error {
            Error::Unavailable(UnavailableCause::Provider(mut failures)) => failures.0.remove(0).1,
            error => Failure::Unreachable(error.to_string()),
        })
    }
}

/// Converts the error of an operation on `bucket` other than an append.
fn convert_read_error(error: OperationError, bucket: BucketId, shared: &Shared) -> Error {
    let timeout = shared.config.read_timeout;
    Error::from_operation(error, bucket, |failures| UnavailableCause::ReadTimeout { bucket, timeout, failures })
}
