//! Starts and cancels the operations of a client's cores.

use std::sync::Arc;

use bucketlog_client_core::{Answer, Failure, Operation, OperationId, Target, Task};
use bucketlog_proof::{BucketId, ProviderId};
use bucketlog_runtime::time::timeout;
use tokio::sync::oneshot;

use crate::client::Shared;
pub(crate) use crate::host::Handler;
use crate::{Bucket, Error, UnavailableCause};

pub(crate) type CoreHandle = crate::driver::CoreHandle<Shared>;

impl Shared {
    /// Returns the core that runs all operations of `bucket`.
    pub fn get_core(self: &Arc<Self>, bucket: &BucketId) -> &CoreHandle {
        self.driver.get_core(self, bucket)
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
