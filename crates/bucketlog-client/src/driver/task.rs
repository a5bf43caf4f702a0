//! The task that feeds one core and executes its outputs.

use std::collections::hash_map::Entry;
use std::pin::pin;
use std::sync::Arc;

use bucketlog_client_core::{
    Answer, BucketState, CheckpointUpdate, ClientCore, ConnectionId, Event, Now, Operation, OperationError,
    OperationId, Output, Statistics,
};
use bucketlog_proof::{BucketId, BucketLookup, ProviderId, SigningKey, WriterKey};
use bucketlog_runtime::time::{Instant, sleep_until};
use foldhash::HashMap;
use tokio::sync::mpsc;

use super::socket::{Dialer, Socket, SocketEvent};
use crate::clock::get_unix_ms;

/// The most inputs between two rounds of outputs. The responses among them share a signature batch.
const MAX_INPUT_BATCH: usize = 1024;

type Input<H> = Box<dyn FnOnce(&mut CoreTask<H>, Now) + Send>;

/// What a core needs from its client. No method may block.
pub(crate) trait Host: Dialer + Sized {
    /// Receives the events of one operation.
    type Handler: Send;

    fn create_core(&self) -> ClientCore;

    /// Runs `task` until it ends or the client shuts down.
    fn spawn_task(&self, task: impl Future<Output = ()> + Send + 'static);

    /// Returns the ledger's unverified answer, if it has one.
    fn look_up_bucket(&self, bucket: BucketId) -> impl Future<Output = Option<BucketLookup>> + Send + 'static;

    /// Stores a lookup that the core has verified.
    fn store_lookup(&self, bucket: &BucketState, lookup: Box<BucketLookup>);

    /// Stores an update that no caller waits for. Later results rely on it, because the core reports it only once.
    fn store_checkpoint(self: &Arc<Self>, update: CheckpointUpdate);

    fn store_writer_key(&self, writer: &SigningKey, provider: &ProviderId, key: WriterKey);

    /// Passes on an event other than the last one of its operation.
    fn deliver_event(self: &Arc<Self>, handler: &mut Self::Handler, event: Event, update: Option<CheckpointUpdate>);

    fn deliver_result(
        self: &Arc<Self>,
        handler: Self::Handler,
        result: Result<Answer, OperationError>,
        update: Option<CheckpointUpdate>,
    );

    /// Returns true if the operation of `handler` must continue after its caller has cancelled it.
    fn ignores_cancellation(handler: &Self::Handler) -> bool;

    fn add_statistics(&self, statistics: Statistics);
}

/// The input queue of one core. Its senders are bounded by the client's capacity and by each socket's permits.
pub(crate) struct CoreHandle<H: Host>(mpsc::UnboundedSender<Input<H>>);

pub(crate) struct CoreTask<H: Host> {
    pub core: ClientCore,
    pub handlers: HashMap<OperationId, H::Handler>,
    sockets: HashMap<ConnectionId, Socket>,
    host: Arc<H>,
    handle: CoreHandle<H>,
}

impl<H: Host> CoreHandle<H> {
    /// Runs `input` on the core's task. After a shutdown, it is dropped instead.
    pub fn send_input(&self, input: impl FnOnce(&mut CoreTask<H>, Now) + Send + 'static) {
        _ = self.0.send(Box::new(input));
    }
}

impl<H: Host> Clone for CoreHandle<H> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

impl<H: Host> CoreTask<H> {
    /// Starts a core. At the client's shutdown, it drops its sockets and handlers, which fails their operations.
    pub(super) fn spawn(host: &Arc<H>) -> CoreHandle<H> {
        let (sender, receiver) = mpsc::unbounded_channel();
        let task = Self {
            core: host.create_core(),
            handlers: HashMap::default(),
            sockets: HashMap::default(),
            host: host.clone(),
            handle: CoreHandle(sender.clone()),
        };
        host.spawn_task(Box::new(task).run(receiver));
        CoreHandle(sender)
    }

    pub fn start_operation(&mut self, id: OperationId, operation: Operation, handler: H::Handler, now: Now) {
        self.handlers.insert(id, handler);
        self.core.start_operation(id, operation, now);
    }

    pub fn cancel_operation(&mut self, id: OperationId) {
        if !self.handlers.get(&id).is_some_and(H::ignores_cancellation) {
            self.handlers.remove(&id);
            self.core.cancel_operation(id);
        }
    }

    async fn run(mut self: Box<Self>, mut receiver: mpsc::UnboundedReceiver<Input<H>>) {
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
                self.host.add_statistics(self.core.take_statistics());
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

    fn execute_output(&mut self, output: Output) {
        match output {
            Output::Connect { connection, provider, has_receipt } => {
                let handle = self.handle.clone();
                let report_event = move |event| {
                    handle.send_input(move |task, now| task.handle_socket_event(connection, event, now));
                };
                self.sockets.insert(connection, Socket::spawn(self.host.clone(), provider, has_receipt, report_event));
            }
            Output::Transmit { connection, bytes } => self.sockets[&connection].queue_bytes(bytes),
            Output::Close { connection } => drop(self.sockets.remove(&connection)),
            Output::LookUpBucket { bucket } => {
                let (request, handle) = (self.host.look_up_bucket(bucket.id()), self.handle.clone());
                self.host.spawn_task(async move {
                    let lookup = request.await.map(Box::new);
                    handle.send_input(move |task, now| task.core.handle_ledger_lookup(&bucket, lookup, now));
                });
            }
            Output::Located { bucket, lookup } => self.host.store_lookup(&bucket, lookup),
            Output::Checkpoint { update, .. } => self.host.store_checkpoint(update),
            Output::WriterKey { writer, provider, key } => self.host.store_writer_key(&writer, &provider, key),
            Output::Event { operation, event, update } => {
                match (event, self.handlers.entry(operation)) {
                    (Event::Finished(result), Entry::Occupied(handler)) => {
                        self.host.deliver_result(handler.remove(), result, update)
                    }
                    (event, Entry::Occupied(handler)) => self.host.deliver_event(handler.into_mut(), event, update),
                    // The operation was cancelled after the core had queued this event.
                    (_, Entry::Vacant(_)) => update.into_iter().for_each(|update| self.host.store_checkpoint(update)),
                }
            }
        }
    }

    fn handle_socket_event(&mut self, id: ConnectionId, event: SocketEvent, now: Now) {
        match event {
            SocketEvent::Connected => self.core.handle_handshake_progress(id, now),
            SocketEvent::Opened(binding) => self.core.handle_opened(id, binding, now),
            SocketEvent::Received(bytes, _permit) => self.core.handle_bytes(id, &bytes, now),
            SocketEvent::Refused => self.core.handle_refused(id, now),
            SocketEvent::Closed(reason) => self.core.handle_closed(id, reason, now),
        }
    }
}
