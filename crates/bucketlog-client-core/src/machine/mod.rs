//! The state machine. This file has its inputs, its outputs and its deadline queue.
//!
//! An [`operation`] has up to one attempt per primary. [`attempts`] sends them and decides when they are late,
//! [`routing`] selects their providers, and [`responses`] verifies and applies what comes back.

mod appends;
mod attempts;
mod backlog;
mod connection_backoff;
mod connections;
mod epochs;
mod linking;
mod operation;
mod requests;
mod responses;
mod routing;
mod subscriptions;
mod throttle;

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bucketlog_proof::{CachingVerifier, Genesis, NetworkId, ProviderId, ReadNonce};
use bucketlog_protocol::device::Response;
use foldhash::HashMap;

use self::connections::Provider;
use self::operation::{PendingOperation, Purpose};
use crate::{
    Answer, BucketState, CheckpointUpdate, CoreConfig, Event, Now, Operation, OperationError, OperationId, Output,
    Statistics, Task,
};

/// The client of one network, for any number of buckets.
///
/// After any inputs, the driver calls [`Self::poll_output`] until it returns `None`, and then waits for further input
/// or for [`Self::get_next_timeout`]. Responses that were passed in together have their signatures verified as a batch.
pub struct ClientCore {
    genesis: Arc<Genesis>,
    network: NetworkId,
    config: CoreConfig,
    signature_cache: Arc<CachingVerifier>,
    generate_nonce: Box<dyn FnMut() -> ReadNonce + Send>,
    /// The latest [`Now::elapsed`].
    now: Duration,
    unix_ms: u64,
    /// An operation is taken out while it is updated. The map is never iterated, so its order has no effect.
    operations: HashMap<OperationId, Box<PendingOperation>>,
    /// The operations by [`get_bucket_key`].
    bucket_operations: BTreeSet<(u64, OperationId)>,
    last_internal_id: OperationId,
    providers: Vec<Provider>,
    provider_indexes: HashMap<ProviderId, usize>,
    /// The only deadline queue. Each operation and each connection has at most one entry.
    timers: BTreeSet<(Duration, Timer)>,
    /// Decoded responses that are not yet verified, with their request IDs.
    responses: Vec<(u64, Response)>,
    /// Operations to update because another operation or the driver changed their bucket's state.
    woken_operations: BTreeSet<OperationId>,
    /// The provider and class indexes of the throttles that may have capacity for a waiting operation.
    released_throttles: BTreeSet<(usize, usize)>,
    /// The subscriptions that wait before they reconnect. Some may have ended.
    delayed_subscriptions: BTreeSet<OperationId>,
    /// The indexes of the providers whose connections may have bytes to write.
    flush_queue: Vec<usize>,
    outputs: VecDeque<Output>,
    ledger_lookup_count: usize,
    statistics: Statistics,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Timer {
    Connection { provider_index: usize },
    Operation(OperationId),
}

/// The end of an operation, and what the driver must store first.
struct Completion {
    result: Result<Answer, OperationError>,
    update: Option<CheckpointUpdate>,
}

impl From<OperationError> for Completion {
    fn from(error: OperationError) -> Self {
        Self { result: Err(error), update: None }
    }
}

impl ClientCore {
    /// `generate_nonce` must be unpredictable, because the freshness of reads rests on it.
    pub fn new(
        genesis: Arc<Genesis>,
        config: CoreConfig,
        signature_cache: Arc<CachingVerifier>,
        generate_nonce: impl FnMut() -> ReadNonce + Send + 'static,
    ) -> Self {
        Self {
            network: genesis.network_id(),
            genesis,
            config,
            signature_cache,
            generate_nonce: Box::new(generate_nonce),
            now: Duration::ZERO,
            unix_ms: 0,
            operations: HashMap::default(),
            bucket_operations: BTreeSet::new(),
            last_internal_id: OperationId::MAX,
            providers: Vec::new(),
            provider_indexes: HashMap::default(),
            timers: BTreeSet::new(),
            responses: Vec::new(),
            woken_operations: BTreeSet::new(),
            released_throttles: BTreeSet::new(),
            delayed_subscriptions: BTreeSet::new(),
            flush_queue: Vec::new(),
            outputs: VecDeque::new(),
            ledger_lookup_count: 0,
            statistics: Statistics::default(),
        }
    }

    /// Starts `operation`, whose events will carry `id`.
    pub fn start_operation(&mut self, id: OperationId, operation: Operation, now: Now) {
        assert!(id.0 > 0 && id <= OperationId::MAX, "{id:?} is out of range");
        self.set_time(now);
        self.insert_operation(id, operation, Purpose::Application);
    }

    /// Ends operation `id`. Its queued events are still returned. A cancelled append may still be saved.
    pub fn cancel_operation(&mut self, id: OperationId) {
        if let Some(mut operation) = self.operations.remove(&id) {
            self.release_operation(&mut operation);
        }
    }

    /// Handles every deadline up to `now`. Responses that have arrived are handled first.
    pub fn handle_timeout(&mut self, now: Now) {
        self.set_time(now);
        self.process_responses();
        while let Some(&(time, timer)) = self.timers.first().filter(|(time, _)| *time <= self.now) {
            self.timers.remove(&(time, timer));
            match timer {
                Timer::Connection { provider_index } => self.handle_connection_timeout(provider_index),
                Timer::Operation(id) => self.update_operation(id, |_, operation| {
                    operation.timer_at = None;
                    None
                }),
            }
        }
    }

    /// Returns the [`Now::elapsed`] at which [`Self::handle_timeout`] is due. It is `None` without any connection or
    /// operation.
    pub fn get_next_timeout(&self) -> Option<Duration> {
        self.timers.first().map(|(time, _)| *time)
    }

    /// Returns the next thing that the driver must do.
    pub fn poll_output(&mut self) -> Option<Output> {
        if self.outputs.is_empty() {
            self.process_responses();
            while let Some(id) = self.woken_operations.pop_first() {
                self.update_operation(id, |_, _| None);
            }
            self.resume_throttled_operations();
            self.flush_connections();
        }
        self.outputs.pop_front()
    }

    /// Returns the counters, and resets them.
    pub fn take_statistics(&mut self) -> Statistics {
        std::mem::take(&mut self.statistics)
    }

    fn set_time(&mut self, now: Now) {
        (self.now, self.unix_ms) = (self.now.max(now.elapsed), now.unix_ms);
    }

    fn allocate_internal_id(&mut self) -> OperationId {
        self.last_internal_id.0 += 1;
        self.last_internal_id
    }

    fn insert_operation(&mut self, id: OperationId, operation: Operation, purpose: Purpose) {
        let is_fresh = matches!(operation.task, Task::FreshRead(_));
        let nonce = if is_fresh { (self.generate_nonce)() } else { ReadNonce([0; _]) };
        self.bucket_operations.insert((get_bucket_key(&operation.bucket), id));
        let operation = Box::new(PendingOperation::new(id, operation, purpose, nonce, self.now));
        self.resume_operation(operation, None);
    }

    /// Applies `update` to operation `id`, unless it has ended. If `update` does not end it, it then advances.
    fn update_operation(
        &mut self,
        id: OperationId,
        update: impl FnOnce(&mut Self, &mut PendingOperation) -> Option<Completion>,
    ) {
        if let Some(mut operation) = self.operations.remove(&id) {
            let completion = update(self, &mut operation);
            self.resume_operation(operation, completion);
        }
    }

    fn resume_operation(&mut self, mut operation: Box<PendingOperation>, completion: Option<Completion>) {
        let id = operation.id;
        let completion = match completion {
            Some(completion) => completion,
            None => match self.advance_operation(&mut operation) {
                Ok(time) => {
                    assert!(time > self.now, "the next timeout of {id:?} is not in the future");
                    // An earlier entry stays, because handling it early costs less than moving it at each response.
                    if operation.timer_at.is_none_or(|timer_at| time < timer_at) {
                        set_timer(&mut self.timers, Timer::Operation(id), &mut operation.timer_at, Some(time));
                    }
                    return assert!(self.operations.insert(id, operation).is_none(), "{id:?} is used twice");
                }
                Err(error) => error.into(),
            },
        };
        self.release_operation(&mut operation);
        let Completion { result, update } = completion;
        match std::mem::replace(&mut operation.purpose, Purpose::Consistency(None)) {
            Purpose::Application => self.push_event(id, Event::Finished(result), update),
            Purpose::Consistency(Some(overlap)) => self.finish_overlapping_appends(*overlap, result, update),
            purpose => {
                let bucket = &operation.request.bucket;
                self.outputs.extend(update.map(|update| Output::Checkpoint { bucket: bucket.clone(), update }));
                if let Err(error) = &result {
                    tracing::debug!(%error, "a background request failed");
                }
                match purpose {
                    Purpose::Lookup => self.wake_operations(bucket),
                    Purpose::Link(share) => self.finish_linking(&operation, &share, result.is_ok()),
                    Purpose::SourceCheck(subscription) if self.operations.contains_key(&subscription) => {
                        self.update_operation(subscription, |core, operation| {
                            core.finish_source_check(operation, result)
                        });
                    }
                    Purpose::SourceCheck(_) if result.is_err() => self.replace_next_source(&operation),
                    _ => {}
                }
            }
        }
    }

    fn wake_operations(&mut self, bucket: &BucketState) {
        let key = get_bucket_key(bucket);
        let entries = self.bucket_operations.range((key, OperationId(0))..=(key, OperationId(u64::MAX)));
        self.woken_operations.extend(entries.map(|(_, id)| *id));
    }

    /// Removes every reference to an operation that has been taken out of `operations`.
    fn release_operation(&mut self, operation: &mut PendingOperation) {
        let id = operation.id;
        self.cancel_attempts(operation, |_, _| true);
        set_timer(&mut self.timers, Timer::Operation(id), &mut operation.timer_at, None);
        self.bucket_operations.remove(&(get_bucket_key(&operation.request.bucket), id));
        // A running check continues, because the next subscription relies on it.
        if operation.subscription.take().is_some() {
            operation.request.bucket.lock().subscriptions.retain(|other| *other != id);
        }
    }

    fn push_event(&mut self, operation: OperationId, event: Event, update: Option<CheckpointUpdate>) {
        self.outputs.push_back(Output::Event { operation, event, update });
    }
}

/// Moves `timer`, whose entry in `timers` is at `timer_at`, to `time`.
fn set_timer(
    timers: &mut BTreeSet<(Duration, Timer)>,
    timer: Timer,
    timer_at: &mut Option<Duration>,
    time: Option<Duration>,
) {
    if let Some(previous) = std::mem::replace(timer_at, time) {
        timers.remove(&(previous, timer));
    }
    timers.extend(time.map(|time| (time, timer)));
}

/// Returns the first 8 bytes of the bucket's ID. A collision only wakes an operation needlessly.
fn get_bucket_key(bucket: &BucketState) -> u64 {
    let id = bucket.id();
    u64::from_le_bytes(std::array::from_fn(|index| id.0[index]))
}
