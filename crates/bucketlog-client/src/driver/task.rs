//! The task that feeds one core and executes its outputs.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use bucketlog_client_core::{
    Answer, CheckpointUpdate, ClientCore, ConnectionId, Event, LogEntry, Now, Operation, OperationId, Output,
};
use bucketlog_proof::random::generate_bytes;
use bucketlog_proof::{BucketId, ReadNonce};
use bucketlog_runtime::time::{Instant, sleep_until};
use foldhash::HashMap;
use tokio::sync::{mpsc, oneshot};

use super::socket::Socket;
use super::{CoreHandle, Input, convert_read_error};
use crate::Error;
use crate::append::Job;
use crate::client::{Shared, get_unix_ms};
use crate::state::{BucketState, Change};

/// The most inputs between two rounds of outputs. The responses among them share a signature batch.
const MAX_INPUT_BATCH: usize = 1024;

/// Receives the events of one operation.
pub(crate) enum Handler {
    Append(Box<Job>),
    Request(Arc<BucketState>, oneshot::Sender<Result<Answer, Error>>),
    /// The core's credit bounds the channel.
    Subscription(Arc<BucketState>, mpsc::UnboundedSender<Result<Vec<LogEntry>, Error>>),
    Ping(oneshot::Sender<Result<Answer, Error>>),
}

pub(crate) struct CoreTask {
    pub core: ClientCore,
    pub handlers: HashMap<OperationId, Handler>,
    sockets: HashMap<ConnectionId, Socket>,
    shared: Arc<Shared>,
    handle: CoreHandle,
}

impl CoreTask {
    /// Starts a core. At the client's shutdown, it drops its sockets and handlers, which fails their operations.
    pub(super) fn spawn(shared: &Arc<Shared>) -> CoreHandle {
        let (sender, receiver) = mpsc::unbounded_channel();
        let (config, cache) = (shared.config.to_core_config(), shared.signature_cache.clone());
        let task = Self {
            core: ClientCore::new(shared.genesis.clone(), config, cache, || ReadNonce(generate_bytes())),
            handlers: HashMap::default(),
            sockets: HashMap::default(),
            shared: shared.clone(),
            handle: CoreHandle(sender.clone()),
        };
        shared.spawn_task(Box::new(task).run(receiver));
        CoreHandle(sender)
    }

    pub fn start_operation(&mut self, id: OperationId, operation: Operation, handler: Handler, now: Now) {
        self.handlers.insert(id, handler);
        self.core.start_operation(id, operation, now);
    }

    /// An append that has a receipt continues, so that the receipt is released or disputed.
    pub fn cancel_operation(&mut self, id: OperationId) {
        if !matches!(self.handlers.get(&id), Some(Handler::Append(job)) if job.has_receipt()) {
            self.handlers.remove(&id);
            self.core.cancel_operation(id);
        }
    }

    async fn run(mut self: Box<Self>, mut receiver: mpsc::UnboundedReceiver<Input>) {
        let (origin, mut inputs) = (Instant::now(), Vec::new());
        let mut timer = pin!(sleep_until(origin));
        let mut is_timer_set = false;
        // The unhandled inputs that arrived before the timeouts were last handled.
        let mut backlog_count = 0_usize;
        loop {
            tokio::select! {
                biased;
                _ = receiver.recv_many(&mut inputs, MAX_INPUT_BATCH) => {}
                () = &mut timer, if is_timer_set => {
                    is_timer_set = false;
                    // After a pause of this process, the sockets must deliver their bytes before anything is late.
                    bucketlog_runtime::yield_now().await;
                    inputs.extend(std::iter::from_fn(|| receiver.try_recv().ok()).take(MAX_INPUT_BATCH));
                }
            }
            let now = Now { elapsed: origin.elapsed(), unix_ms: get_unix_ms() };
            backlog_count = backlog_count.saturating_sub(inputs.len());
            inputs.drain(..).for_each(|input| input(&mut self, now));
            // Timeouts after each batch of a long backlog would leave no time for the responses that prevent them.
            if backlog_count == 0 {
                self.core.handle_timeout(now);
                backlog_count = receiver.len();
            }
            loop {
                let output = self.core.poll_output();
                self.publish_statistics();
                let Some(output) = output else { break };
                self.execute_output(output);
            }
            let deadline = self.core.get_next_timeout().map(|elapsed| origin + elapsed);
            if let Some(deadline) = deadline.filter(|deadline| !is_timer_set || *deadline < timer.deadline()) {
                timer.as_mut().reset(deadline);
                is_timer_set = true;
            }
        }
    }

    fn publish_statistics(&mut self) {
        let (new, counters) = (self.core.take_statistics(), &self.shared.statistics);
        if new != Default::default() {
            counters.retry_count.fetch_add(new.retry_count, Ordering::Relaxed);
            counters.invalid_reply_count.fetch_add(new.invalid_reply_count, Ordering::Relaxed);
        }
    }

    fn execute_output(&mut self, output: Output) {
        let shared = &self.shared;
        match output {
            Output::Connect { connection, provider } => {
                self.sockets
                    .insert(connection, Socket::spawn(shared.clone(), self.handle.clone(), connection, provider));
            }
            Output::Transmit { connection, bytes } => self.sockets[&connection].queue_bytes(bytes),
            Output::Close { connection } => drop(self.sockets.remove(&connection)),
            Output::LookUpBucket { bucket } => {
                let (ledger, handle) = (shared.get_transient_ledger(), self.handle.clone());
                shared.spawn_task(async move {
                    let result = ledger.lookup_bucket(bucket.id()).await;
                    let lookup = result.inspect_err(|error| tracing::debug!(%error, "cannot look up a bucket"));
                    let lookup = lookup.ok().flatten().map(Box::new);
                    handle.send_input(move |task, now| task.core.handle_ledger_lookup(&bucket, lookup, now));
                });
            }
            Output::Located { bucket, lookup } => {
                let mut changes = Vec::from_iter(shared.directory.apply_lookup(&lookup));
                changes.extend(bucket.is_stored().then(|| Change::InsertEpoch(Box::new(lookup.bucket))));
                shared.persistence.queue_changes(bucket.id(), changes, warn_about_failure);
            }
            Output::Checkpoint { update, .. } => self.store_checkpoint(Some(update)),
            Output::Event { operation, event, update } => self.deliver_event(operation, event, update),
        }
    }

    fn deliver_event(&mut self, id: OperationId, event: Event, update: Option<CheckpointUpdate>) {
        let shared = &self.shared;
        let Event::Finished(result) = event else {
            return match (self.handlers.get_mut(&id), event) {
                (Some(Handler::Append(job)), Event::Acknowledged(receipt)) => job.accept_receipt(receipt, shared),
                (Some(Handler::Append(job)), Event::Slow) => job.watch_receipts(shared),
                (Some(Handler::Subscription(state, sender)), Event::Entries(entries)) => {
                    let sender = sender.clone();
                    shared.store_update(state, update, None, move |stored| _ = sender.send(stored.map(|()| entries)));
                }
                // The operation was cancelled after the core had queued this event.
                (None, _) => self.store_checkpoint(update),
                (_, event) => unreachable!("the handler of {id:?} does not expect {event:?}"),
            };
        };
        match self.handlers.remove(&id) {
            Some(Handler::Append(job)) => job.accept_result(result, update, shared),
            Some(Handler::Request(state, sender)) => {
                let result = result.map_err(|error| convert_read_error(error, state.id, shared));
                shared.store_update(&state, update, None, move |stored| {
                    _ = sender.send(result.and_then(|answer| stored.map(|()| answer)));
                });
            }
            Some(Handler::Subscription(state, sender)) => {
                let error =
                    convert_read_error(result.expect_err("a subscription only ends by failing"), state.id, shared);
                shared.store_update(&state, update, None, move |_| _ = sender.send(Err(error)));
            }
            Some(Handler::Ping(sender)) => {
                _ = sender.send(result.map_err(|error| convert_read_error(error, BucketId([0; _]), shared)));
            }
            None => self.store_checkpoint(update),
        }
    }

    /// Stores an update that no caller waits for. Later results rely on it, because the core reports it only once.
    fn store_checkpoint(&self, update: Option<CheckpointUpdate>) {
        let find_state =
            |update: &CheckpointUpdate| self.shared.open_buckets.get_state(&update.signed.checkpoint.bucket);
        if let Some(state) = update.as_ref().and_then(find_state) {
            self.shared.store_update(&state, update, None, warn_about_failure);
        }
    }
}

fn warn_about_failure(result: Result<(), Error>) {
    if let Err(error) = result {
        tracing::warn!(%error, "cannot write client state");
    }
}
