//! The threads that drive the shards and their connections. See `journal/workers.md`.
//!
//! A *partition* is a shard with its connections and its inbox. A *worker* is a thread that drives several partitions,
//! in steps that share one batch of signature checks, one sync, one signature and one write to each socket.

mod connection;
mod connection_table;
mod dispatch;
mod inbox;
mod pacing;
mod partition;
mod pool;
mod reports;
mod router;
mod writers;

use std::io;
use std::pin::pin;
use std::sync::atomic::Ordering;
use std::sync::{Arc, mpsc};
use std::task::{Context, Waker};
use std::time::{Duration, SystemTime};

use bucketlog_protocol::storage::JournalSequence;
use bucketlog_protocol::{Now, ShardGroup};
use bucketlog_store::Store;
use futures::future::BoxFuture;
use mio::unix::SourceFd;
use mio::{Events, Interest, Poll, Token};
use tokio::sync::watch;
use tokio::time::Instant;

pub(crate) use self::connection::{Connection, ConnectionContext, ReadState};
use self::inbox::Signal;
use self::pacing::{Pacer, block_until_complete};
use self::partition::{MovedPartition, Partition};
pub(crate) use self::pool::start_workers;
use self::pool::{SIGNAL_TOKEN, WorkerPool};
use self::router::InputBuffer;
pub(crate) use self::router::ShardRouter;
use crate::RunError;
use crate::error::SessionError;
use crate::peer::send_messages;
use crate::session::Session;

/// No connection is read while this many bytes of their input wait for all shards.
const MAX_QUEUED_BYTES: usize = 48 << 20;
/// The interval at which a worker examines that limit again.
const FULL_QUEUE_RETRY_DELAY: Duration = Duration::from_millis(1);
/// A step reads a connection again only until it has this many bytes, so that its blobs stay in the CPU's cache.
const MAX_REREAD_BYTES: usize = 2 << 20;
const MAX_READ_PASSES: usize = 16;
const EVENT_CAPACITY: usize = 1024;

struct Worker {
    index: usize,
    session: Arc<Session>,
    pool: Arc<WorkerPool>,
    /// Has `signal`, and each partition's poll descriptor under the partition's index.
    poll: Poll,
    events: Events,
    socket_events: Events,
    signal: Arc<Signal>,
    waker: Waker,
    moved_partitions: mpsc::Receiver<MovedPartition>,
    /// In the order of `group.shards`.
    partitions: Vec<Partition>,
    group: ShardGroup<Store>,
    inputs: InputBuffer,
    pacer: Pacer,
    durable_sequence: watch::Receiver<JournalSequence>,
    claim: PositionClaim,
}

/// No signature may leave the provider before the ledger has its disk's position.
enum PositionClaim {
    NotNeeded,
    /// The shards keep their outputs and take no step. The connections continue.
    Pending(BoxFuture<'static, ()>),
    Confirmed,
}

impl Worker {
    /// Must be called on the worker's thread.
    fn new(
        index: usize,
        session: Arc<Session>,
        pool: Arc<WorkerPool>,
        poll: Poll,
        signal: Arc<Signal>,
        moved_partitions: mpsc::Receiver<MovedPartition>,
    ) -> Self {
        Self {
            index,
            pool,
            poll,
            events: Events::with_capacity(EVENT_CAPACITY),
            socket_events: Events::with_capacity(EVENT_CAPACITY),
            waker: signal.clone().into(),
            signal,
            moved_partitions,
            partitions: Vec::new(),
            group: ShardGroup::new(Vec::new()),
            inputs: InputBuffer::new(session.shards.inboxes.len()),
            pacer: Pacer::new(session.node.config.max_step_interval, session.node.config.threads),
            durable_sequence: session.store.subscribe_durable(),
            claim: PositionClaim::NotNeeded,
            session,
        }
    }

    /// Returns once the session has ended.
    fn run_steps(mut self) -> Result<(), SessionError> {
        let cancellation = self.session.cancellation.clone();
        let mut cancelled = pin!(cancellation.cancelled());
        if cancelled.as_mut().poll(&mut Context::from_waker(&self.waker)).is_ready() {
            return Ok(());
        }
        loop {
            self.wait_for_events().map_err(RunError::from)?;
            if cancellation.is_cancelled() {
                return Ok(());
            }
            self.run_step()?;
        }
    }

    fn run_step(&mut self) -> Result<(), SessionError> {
        let step_time = Instant::now();
        if let Some((busy_time, elapsed)) = self.pacer.take_load(step_time) {
            self.pool.report_load(busy_time, elapsed, step_time);
        }
        let (worker_count, earlier_idle_time) = (self.pool.get_worker_count(), self.pacer.get_idle_time());
        if !self.is_holding_outputs() {
            self.exchange_partitions(worker_count).map_err(RunError::from)?;
        }
        self.read_connections(step_time);
        let active_bucket_count = self.group.get_statistics().active_bucket_count;
        let interval = self.pacer.get_interval(active_bucket_count, self.session.shards.writers.get_count(step_time));
        let [sync_deadline, next_step_time] =
            [interval, interval.max(self.pacer.get_busy_interval(active_bucket_count))].map(|interval| {
                interval.filter(|_| !self.has_unread_connections()).map(|interval| step_time + interval)
            });
        if !self.is_holding_outputs() {
            self.step_shards(sync_deadline)?;
        }
        if self.poll_position_claim() {
            self.dispatch_outputs(step_time);
        }
        self.write_connections();
        let idle_time = self.pacer.get_idle_time() - earlier_idle_time;
        self.session.clients.admission.record_step(step_time.elapsed().saturating_sub(idle_time));
        if let Some(time) = next_step_time {
            // Packets do not end this sleep, so their senders pay for no wake-up.
            self.pacer.run_wait(|| std::thread::sleep(time.saturating_duration_since(Instant::now())));
        }
        Ok(())
    }

    /// Passes on the partitions that belong to other workers, and takes those that others have passed on.
    fn exchange_partitions(&mut self, worker_count: usize) -> io::Result<()> {
        let registry = self.poll.registry();
        for moved in self.moved_partitions.try_iter() {
            let (mut partition, shard) = *moved;
            let descriptor = partition.connections.get_poll_descriptor();
            registry.register(&mut SourceFd(&descriptor), Token(partition.index), Interest::READABLE)?;
            partition.inbox.set_signal(self.signal.clone());
            partition.connections.poll_sockets(&mut self.socket_events)?;
            self.partitions.push(partition);
            self.group.shards.push(shard);
        }
        let is_foreign = |partition: &Partition| partition.index % worker_count != self.index;
        for position in (0..self.partitions.len()).rev() {
            if is_foreign(&self.partitions[position]) {
                let partition = self.partitions.swap_remove(position);
                registry.deregister(&mut SourceFd(&partition.connections.get_poll_descriptor()))?;
                self.pool.send_partition(Box::new((partition, self.group.shards.swap_remove(position))));
            }
        }
        Ok(())
    }

    /// Reads the links and then the devices, and passes their inputs to the inboxes.
    fn read_connections(&mut self, now: Instant) {
        let writers = &self.session.shards.writers;
        self.partitions.iter_mut().for_each(|partition| partition.connections.collect_events(writers, now));
        let mut max_bytes = self.get_read_allowance();
        for _ in 0..MAX_READ_PASSES {
            for is_link in [true, false] {
                for partition in &mut self.partitions {
                    partition.connections.read_connections(is_link, &mut self.inputs, max_bytes, now);
                }
            }
            max_bytes = max_bytes.min(MAX_REREAD_BYTES);
            if self.inputs.byte_count >= max_bytes || !self.has_unread_connections() {
                break;
            }
        }
        self.session.shards.flush_inputs(&mut self.inputs);
    }

    /// Returns the bytes that this step may read. It is the only limit that a worker applies. A connection admits or refuses
    /// each request that it has read.
    fn get_read_allowance(&self) -> usize {
        MAX_QUEUED_BYTES.saturating_sub(self.session.shards.connection_bytes.load(Ordering::Relaxed))
    }

    fn has_unread_connections(&self) -> bool {
        self.partitions.iter().any(|partition| partition.connections.has_unread_connections())
    }

    /// Runs one step of the group. A paced step waits for its sync until `sync_deadline`.
    fn step_shards(&mut self, sync_deadline: Option<Instant>) -> Result<(), SessionError> {
        let Self { session, group, partitions, .. } = self;
        let pairs = partitions.iter_mut().zip(&mut group.shards);
        session.counters.step_inputs.add(pairs.map(|(partition, shard)| partition.take_inputs(session, shard)).sum());
        session.counters.steps.add(1);
        let (origin, start_time) = (session.shards.clock_origin, Instant::now());
        group.set_ledger_late(session.feed.is_late(start_time));
        group.set_feed_behind(session.feed.is_behind());
        group.prepare_step(read_clocks(start_time - origin))?;
        if let (Some(sequence), Some(deadline)) = (group.request_sync(), sync_deadline) {
            // All of the step's statements then share one signature, and one packet per peer.
            let sync = self.durable_sequence.wait_for(|durable| *durable >= sequence);
            self.pacer.run_wait(|| block_until_complete(sync, deadline));
        }
        self.durable_sequence.mark_unchanged();
        group.finish_step(read_clocks(origin.elapsed()))?;
        group.request_sync();
        partitions.iter_mut().for_each(|partition| partition.release_senders(session));
        Ok(())
    }

    fn is_holding_outputs(&self) -> bool {
        matches!(self.claim, PositionClaim::Pending(_))
    }

    /// Returns true if the shards' outputs may leave the provider.
    fn poll_position_claim(&mut self) -> bool {
        if matches!(self.claim, PositionClaim::NotNeeded) && self.group.get_statistics().signed_batch_count > 0 {
            let session = self.session.clone();
            self.claim =
                PositionClaim::Pending(Box::pin(async move { session.position_claim.wait_until_claimed().await }));
        }
        if let PositionClaim::Pending(future) = &mut self.claim
            && future.as_mut().poll(&mut Context::from_waker(&self.waker)).is_ready()
        {
            self.claim = PositionClaim::Confirmed;
            // The wake-ups for partitions that have moved meanwhile had no effect.
            self.waker.wake_by_ref();
        }
        !self.is_holding_outputs()
    }

    fn dispatch_outputs(&mut self, now: Instant) {
        let Self { session, group, partitions, .. } = self;
        for (partition, shard) in partitions.iter_mut().zip(&mut group.shards) {
            if let Some(hook) = &mut partition.hook {
                hook.intercept_outputs(shard.outputs_mut(), &session.store);
            }
        }
        send_messages(session, group.shards.iter_mut().flat_map(|shard| shard.outputs_mut()));
        for (partition, shard) in partitions.iter_mut().zip(&mut group.shards) {
            dispatch::dispatch_outputs(session, shard.outputs_mut(), &mut partition.replies, now);
            *partition.inbox.statistics.lock() = shard.get_statistics();
        }
        group.drain_equivocations().for_each(|statements| reports::report_equivocation(session, statements));
    }

    fn write_connections(&mut self) {
        let (writers, now) = (&self.session.shards.writers, Instant::now());
        for partition in &mut self.partitions {
            partition.connections.collect_events(writers, now);
            partition.connections.write_connections(&mut self.inputs, now);
        }
        self.session.shards.flush_inputs(&mut self.inputs);
    }

    /// Waits until a step has something to do, and schedules the connections whose sockets have events.
    fn wait_for_events(&mut self) -> io::Result<()> {
        self.signal.set_waiting(true);
        let mut timeout = self.get_timeout();
        {
            let is_waiting_for_sync = timeout != Some(Duration::ZERO) && self.group.is_waiting_for_sync();
            let is_waiting_for_sync = is_waiting_for_sync && !self.is_holding_outputs();
            let sync = pin!(self.durable_sequence.changed());
            if is_waiting_for_sync && sync.poll(&mut Context::from_waker(&self.waker)).is_ready() {
                timeout = Some(Duration::ZERO);
            }
            if timeout == Some(Duration::ZERO) {
                self.signal.set_waiting(false);
            }
            match self.pacer.run_wait(|| self.poll.poll(&mut self.events, timeout)) {
                Err(error) if error.kind() == io::ErrorKind::Interrupted => self.events.clear(),
                result => result?,
            }
        }
        self.signal.set_waiting(false);
        for token in self.events.iter().map(|event| event.token()).filter(|token| *token != SIGNAL_TOKEN) {
            if let Some(partition) = self.partitions.iter_mut().find(|partition| partition.index == token.0) {
                partition.connections.poll_sockets(&mut self.socket_events)?;
            }
        }
        Ok(())
    }

    /// Returns the time until a step is needed without a further event.
    fn get_timeout(&self) -> Option<Duration> {
        let (is_stepping, has_unread_connections) = (!self.is_holding_outputs(), self.has_unread_connections());
        let has_work = |inbox: &inbox::Inbox| inbox.has_events() || (is_stepping && inbox.has_delivery());
        if (has_unread_connections && self.get_read_allowance() > 0)
            || self.partitions.iter().any(|partition| has_work(&partition.inbox))
        {
            return Some(Duration::ZERO);
        }
        let (origin, now) = (self.session.shards.clock_origin, Instant::now());
        let shard_deadline =
            self.group.get_deadline_us().map(|deadline_us| origin + Duration::from_micros(deadline_us));
        let reply_deadlines = self.partitions.iter().filter_map(|partition| partition.replies.get_deadline());
        let step_deadline = reply_deadlines.chain(shard_deadline).min();
        let deadlines = self.partitions.iter().filter_map(|partition| partition.connections.get_deadline());
        let deadline = deadlines.chain(step_deadline.filter(|_| is_stepping)).min();
        let retry_delay = has_unread_connections.then_some(FULL_QUEUE_RETRY_DELAY);
        deadline.map(|deadline| deadline.saturating_duration_since(now)).into_iter().chain(retry_delay).min()
    }
}

fn read_clocks(uptime: Duration) -> Now {
    Now { monotonic_us: uptime.as_micros() as u64, unix_ms: get_unix_ms() }
}

pub(crate) fn get_unix_ms() -> u64 {
    SystemTime::now().duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_millis() as u64
}
