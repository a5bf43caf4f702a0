//! Routes inputs, replies and new connections to the partitions' inboxes.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use bucketlog_proof::CachingVerifier;
use bucketlog_protocol::CACHED_SIGNATURE_COUNT;
use bucketlog_protocol::leader::get_shard_index;
use bucketlog_protocol::{Input, SendWindows, ShardStatistics, StragglerDetector};
use bucketlog_rpc::provider::AppendResponse;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};
use tokio::time::Instant;

use super::Connection;
use super::connection_table::get_partition_index;
use super::inbox::{ConnectionEvent, Inbox};
use super::writers::WriterCounter;

/// The most bytes of input from tasks that wait for all shards. Senders wait, in arrival order, for space.
const MAX_TASK_BYTES: usize = 48 << 20;
/// What each input counts in addition to its payload, which bounds their number and so the duration of a step.
const INPUT_OVERHEAD_BYTES: usize = 4 << 10;
/// The caches of signatures and keys grow with the number of shards, up to this many.
const MAX_CACHE_FACTOR: usize = 8;
/// One shard saves at most about this many writes a second, and an editing session about one.
const CACHED_KEY_COUNT: usize = 16 << 10;

/// A link counts as this many devices, so that a few busy devices are read by the workers that read no link.
const LINK_WEIGHT: u64 = 8;

pub(crate) struct ShardRouter {
    pub(super) inboxes: Vec<Arc<Inbox>>,
    pub verifier: Arc<CachingVerifier>,
    pub windows: SendWindows,
    pub stragglers: StragglerDetector,
    task_capacity: Arc<Semaphore>,
    /// The sum of all inboxes' [`super::inbox::Delivery::connection_bytes`].
    pub(super) connection_bytes: AtomicUsize,
    /// For each partition, the total weight of the connections that it has been given.
    connection_weights: Mutex<Vec<u64>>,
    pub(super) worker_count: AtomicUsize,
    pub(super) writers: WriterCounter,
    /// The origin of every shard's monotonic clock.
    pub clock_origin: Instant,
}

impl ShardRouter {
    pub fn new(shard_count: usize) -> Self {
        let cache_factor = shard_count.min(MAX_CACHE_FACTOR);
        let verifier = CachingVerifier::new(CACHED_SIGNATURE_COUNT * cache_factor);
        Self {
            inboxes: (0..shard_count).map(|_| Arc::default()).collect(),
            verifier: Arc::new(verifier.with_key_cache(CACHED_KEY_COUNT * cache_factor)),
            windows: SendWindows::default(),
            stragglers: StragglerDetector::default(),
            task_capacity: Arc::new(Semaphore::new(MAX_TASK_BYTES)),
            connection_bytes: AtomicUsize::new(0),
            connection_weights: Mutex::new(vec![0; shard_count]),
            worker_count: AtomicUsize::new(1),
            writers: WriterCounter::new(Instant::now()),
            clock_origin: Instant::now(),
        }
    }

    /// Waits for space, and queues `inputs`, whose payloads have `byte_count` bytes, in order.
    pub async fn send_inputs(&self, inputs: Vec<Input>, byte_count: usize) {
        if inputs.is_empty() {
            return;
        }
        let permit = self.reserve_space(inputs.len(), byte_count).await;
        let mut buffer = InputBuffer::new(self.inboxes.len());
        inputs.into_iter().for_each(|input| buffer.push_input(input, 0));
        for (shard_index, inputs, _) in buffer.drain_batches() {
            self.inboxes[shard_index].update_delivery(|delivery| {
                delivery.inputs.append(inputs);
                delivery.permits.push(permit.clone());
            });
        }
    }

    /// Queues a change of link or membership state for every shard, without waiting.
    pub fn broadcast_input(&self, input: Input) {
        for inbox in &self.inboxes {
            inbox.update_delivery(|delivery| delivery.inputs.push(input.clone()));
        }
    }

    /// Waits until every shard has handled the inputs that were queued before the call.
    pub async fn wait_until_handled(&self) {
        let add_barrier = |inbox: &Arc<Inbox>| {
            let (sender, receiver) = oneshot::channel();
            inbox.update_delivery(|delivery| delivery.barriers.push(sender));
            receiver
        };
        for barrier in self.inboxes.iter().map(add_barrier).collect::<Vec<_>>() {
            if barrier.await.is_err() {
                // The session is ending, which cancels the caller.
                std::future::pending::<()>().await;
            }
        }
    }

    /// Passes an established connection to the partitions, which take turns by weight.
    pub fn add_connection(&self, connection: Box<dyn Connection>) {
        let mut weights = self.connection_weights.lock();
        let partition_index = (0..weights.len()).min_by_key(|index| weights[*index]).expect("there is a partition");
        weights[partition_index] += if connection.is_link() { LINK_WEIGHT } else { 1 };
        drop(weights);
        self.inboxes[partition_index].add_event(ConnectionEvent::Added(connection));
    }

    pub fn list_statistics(&self) -> Vec<ShardStatistics> {
        self.inboxes.iter().map(|inbox| *inbox.statistics.lock()).collect()
    }

    /// Returns the number of threads among which the partitions are divided.
    pub fn get_worker_count(&self) -> usize {
        self.worker_count.load(Ordering::Relaxed)
    }

    /// Drops all queued and later inputs and connections.
    pub fn close_inboxes(&self) {
        self.inboxes.iter().for_each(|inbox| inbox.close());
    }

    /// Passes `replies` to the partition of `connection_id`, or returns them if that is the ID of a gRPC stream.
    pub(super) fn route_replies(
        &self,
        connection_id: u64,
        replies: Vec<AppendResponse>,
    ) -> Option<Vec<AppendResponse>> {
        let Some(inbox) = get_partition_index(connection_id).and_then(|index| self.inboxes.get(index)) else {
            return Some(replies);
        };
        inbox.add_event(ConnectionEvent::Replies { connection_id, replies });
        None
    }

    /// Moves the inputs that a worker's connections have read to the inboxes, with one lock each.
    pub(super) fn flush_inputs(&self, buffer: &mut InputBuffer) {
        if buffer.byte_count == 0 {
            return;
        }
        self.connection_bytes.fetch_add(buffer.byte_count, Ordering::Relaxed);
        for (shard_index, inputs, byte_count) in buffer.drain_batches() {
            self.inboxes[shard_index].update_delivery(|delivery| {
                move_inputs(inputs, &mut delivery.inputs);
                delivery.connection_bytes += byte_count;
            });
            // A closed inbox has not taken them.
            inputs.clear();
        }
    }

    async fn reserve_space(&self, input_count: usize, byte_count: usize) -> Arc<OwnedSemaphorePermit> {
        let cost = (byte_count + input_count * INPUT_OVERHEAD_BYTES).min(MAX_TASK_BYTES) as u32;
        Arc::new(self.task_capacity.clone().acquire_many_owned(cost).await.expect("the semaphore is never closed"))
    }
}

/// Inputs that are divided by shard.
pub(super) struct InputBuffer {
    /// Each shard's inputs, and the bytes that they count as.
    batches: Vec<(Vec<Input>, usize)>,
    /// The total of `batches`.
    pub byte_count: usize,
}

impl InputBuffer {
    pub fn new(shard_count: usize) -> Self {
        Self { batches: vec![(Vec::new(), 0); shard_count], byte_count: 0 }
    }

    pub fn push_input(&mut self, input: Input, payload_bytes: usize) {
        let (shard_count, byte_count) = (self.batches.len(), payload_bytes + INPUT_OVERHEAD_BYTES);
        let mut push = |shard_index: usize, input| {
            self.batches[shard_index].0.push(input);
            self.batches[shard_index].1 += byte_count;
            self.byte_count += byte_count;
        };
        match input.get_bucket() {
            Some(bucket) => push(get_shard_index(&bucket, shard_count), input),
            None => (0..shard_count).for_each(|shard_index| push(shard_index, input.clone())),
        }
    }

    /// Lists the index, the inputs and the byte count of each shard that has inputs. The caller removes the inputs.
    fn drain_batches(&mut self) -> impl Iterator<Item = (usize, &mut Vec<Input>, usize)> {
        self.byte_count = 0;
        let batches = self.batches.iter_mut().enumerate().filter(|(_, (inputs, _))| !inputs.is_empty());
        batches.map(|(shard_index, (inputs, byte_count))| (shard_index, inputs, std::mem::take(byte_count)))
    }
}

/// Appends `source` to `target`, without a copy if that is empty.
pub(super) fn move_inputs(source: &mut Vec<Input>, target: &mut Vec<Input>) {
    if target.is_empty() { std::mem::swap(source, target) } else { target.append(source) }
}
