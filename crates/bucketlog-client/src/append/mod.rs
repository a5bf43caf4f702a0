//! The append pipeline. It has one stream per provider, a few verifier tasks and one timer, whatever the load.
//!
//! A caller signs an entry and inserts it in the [`table`], which queues it on a provider's [`stream`]. The [`replies`]
//! tasks verify answers in batches and complete the append's [`job`]. The [`timer`] retries appends that are late.

mod failover;
mod job;
mod replies;
mod slow;
mod stream;
mod sweep;
mod table;
mod timer;

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use bucketlog_proof::{EntryHeader, EntryProof, Receipt, SignedEntry, VerifiedCheckpoint};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot};

use self::job::Job;
pub(crate) use self::stream::AppendStream;
pub(crate) use self::sweep::reroute_appends;
use self::table::Table;
use crate::client::Shared;
use crate::state::BucketState;
use crate::{Client, ClientConfig, Error, UnavailableCause};

/// The most reply messages that wait for one verifier task. A full queue stops reading from the providers.
const REPLY_QUEUE_CAPACITY: usize = 256;

/// The verified proof that an entry is saved.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Saved {
    /// The entry's index in the log.
    pub sequence: u64,
    /// The entry's header.
    pub header: EntryHeader,
    /// A checkpoint that contains the entry, co-signed by two primaries.
    pub checkpoint: VerifiedCheckpoint,
    /// The entry's path to the checkpoint's root.
    pub proof: EntryProof,
}

/// Receives the events of one append. Its methods run on the client's tasks and must not block.
pub trait AppendObserver: Send + 'static {
    /// Receives the first verified receipt. It is not called if the result comes first.
    fn handle_receipt(&mut self, _receipt: &Receipt) {}

    /// Receives the result. It is called exactly once.
    fn handle_result(&mut self, result: Result<Saved, Error>);
}

/// An append in flight. Await it for the result. Dropping it does not cancel the append.
#[must_use = "the entry is not known to be saved until this future returns"]
pub struct PendingAppend {
    receipt_receiver: Option<oneshot::Receiver<Box<Receipt>>>,
    receipt: Option<Box<Receipt>>,
    result_receiver: oneshot::Receiver<Result<Saved, Error>>,
    /// Keeps the client's tasks running.
    _client: Client,
}

impl PendingAppend {
    pub(crate) fn new(client: Client) -> (Self, Box<dyn AppendObserver>) {
        let (receipt_sender, receipt_receiver) = oneshot::channel();
        let (result_sender, result_receiver) = oneshot::channel();
        let observer = ChannelObserver { receipt_sender: Some(receipt_sender), result_sender: Some(result_sender) };
        let receipt_receiver = Some(receipt_receiver);
        (Self { receipt_receiver, receipt: None, result_receiver, _client: client }, Box::new(observer))
    }

    /// Returns the first verified receipt, or `None` if the append ends without one, as a repeated append does.
    pub async fn wait_for_receipt(&mut self) -> Option<Receipt> {
        if let Some(receiver) = &mut self.receipt_receiver {
            self.receipt = receiver.await.ok();
            self.receipt_receiver = None;
        }
        self.receipt.as_deref().cloned()
    }
}

impl Future for PendingAppend {
    type Output = Result<Saved, Error>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        Pin::new(&mut self.result_receiver).poll(context).map(|result| result.map_err(|_| Error::from_shutdown())?)
    }
}

struct ChannelObserver {
    receipt_sender: Option<oneshot::Sender<Box<Receipt>>>,
    result_sender: Option<oneshot::Sender<Result<Saved, Error>>>,
}

impl AppendObserver for ChannelObserver {
    fn handle_receipt(&mut self, receipt: &Receipt) {
        if let Some(sender) = self.receipt_sender.take() {
            let _ = sender.send(Box::new(receipt.clone()));
        }
    }

    fn handle_result(&mut self, result: Result<Saved, Error>) {
        if let Some(sender) = self.result_sender.take() {
            let _ = sender.send(result);
        }
    }
}

/// An entry that has its share of the client's capacity.
pub(crate) struct Submission {
    pub entry: SignedEntry,
    pub observer: Box<dyn AppendObserver>,
    pub permit: OwnedSemaphorePermit,
}

pub(crate) struct Appender {
    table: Table,
    sweeps: sweep::SweepQueue,
    /// One permit per pending blob byte.
    capacity: Arc<Semaphore>,
    /// The fewest permits that an append takes, which bounds the number of appends.
    min_permit_count: usize,
    reply_senders: Vec<mpsc::Sender<replies::ReplyMessage>>,
}

/// The appender's tasks, which can start once the [`Shared`] that contains it exists.
pub(crate) struct AppenderTasks(Vec<mpsc::Receiver<replies::ReplyMessage>>);

impl AppenderTasks {
    pub fn spawn_tasks(self, shared: &Arc<Shared>) {
        self.0.into_iter().for_each(|receiver| shared.spawn_task(replies::run_verifier(shared.clone(), receiver)));
        shared.spawn_task(slow::watch_slow_appends(shared.clone()));
        shared.spawn_task(sweep::run_sweeps(shared.clone()));
        tokio::spawn(timer::run_timer(shared.clone()));
    }
}

impl Appender {
    pub fn new(config: &ClientConfig) -> (Self, AppenderTasks) {
        let (reply_senders, receivers) =
            (0..config.verifier_task_count).map(|_| mpsc::channel(REPLY_QUEUE_CAPACITY)).unzip();
        let appender = Self {
            table: Table::default(),
            sweeps: sweep::SweepQueue::default(),
            capacity: Arc::new(Semaphore::new(config.max_pending_bytes)),
            min_permit_count: (config.max_pending_bytes / config.max_pending_appends).max(1),
            reply_senders,
        };
        (appender, AppenderTasks(receivers))
    }

    pub fn get_pending_count(&self) -> usize {
        self.table.get_pending_count()
    }

    /// Returns the share of `max_pending_bytes` that `entry` takes.
    pub fn get_permit_count(&self, entry: &SignedEntry) -> usize {
        entry.entry.blob.len().max(self.min_permit_count)
    }

    /// Waits for `permit_count` permits. Requires `permit_count <= max_pending_bytes`.
    pub async fn acquire_permits(&self, permit_count: usize) -> Result<OwnedSemaphorePermit, Error> {
        self.capacity.clone().acquire_many_owned(permit_count as u32).await.map_err(|_| Error::from_shutdown())
    }

    pub fn try_acquire_permits(&self, permit_count: usize) -> Result<OwnedSemaphorePermit, Error> {
        self.capacity
            .clone()
            .try_acquire_many_owned(permit_count as u32)
            .map_err(|_| UnavailableCause::ClientFull.into())
    }
}

/// Sends `submissions` to one primary of `bucket`, in order.
pub(crate) fn start_appends(
    shared: &Arc<Shared>,
    bucket: &Arc<BucketState>,
    submissions: impl IntoIterator<Item = Submission>,
) {
    let jobs = submissions.into_iter().map(|Submission { entry, observer, permit }| {
        Job::new(entry, bucket.clone(), shared.sample_uncached(), observer, permit)
    });
    table::insert_jobs(shared, &bucket.get_record(), jobs);
}
