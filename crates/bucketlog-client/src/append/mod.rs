//! Appends as the caller sees them: capacity, receipts and results. The core sends, retries and verifies them.

mod job;

use std::pin::Pin;
use std::task::{Context, Poll};

use bucketlog_client_core::{OperationId, Target, Task};
use bucketlog_proof::withdrawal::WITHDRAWAL_BLOB;
use bucketlog_proof::{Receipt, SignedEntry, WriteId};
use bytes::Bytes;
use tokio::sync::{OwnedSemaphorePermit, oneshot};

pub(crate) use self::job::Job;
use crate::operations::{Handler, OperationGuard};
use crate::{Bucket, Client, Error, Saved, generate_write_id};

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

impl Bucket {
    /// Saves a [withdrawal](bucketlog_proof::withdrawal) of this key's blobs with `write_id`. Such a blob is then in the
    /// result's checkpoint, or is never saved. It releases their receipts, unless those are overdue.
    pub async fn withdraw_write(&self, write_id: WriteId) -> Result<Saved, Error> {
        let entry = self.sign_blob(write_id, Bytes::from_static(WITHDRAWAL_BLOB))?;
        let withdrawal = Some(entry.entry.header.clone());
        let saved = self.submit(entry).await?.await?;
        for kept in self.list_receipts().await? {
            if kept.header.to_withdrawal() == withdrawal && !kept.is_overdue() {
                self.release_receipt(&kept).await?;
            }
        }
        Ok(saved)
    }

    /// Like [`Self::append`], but dropping the future discards the unsent part of `blob`. A blob that was sent
    /// completely may still be saved.
    pub async fn append_cancellable(&self, blob: Bytes) -> Result<Saved, Error> {
        self.submit_cancellable(self.sign_blob(generate_write_id(), blob)?).await
    }

    /// Like [`Self::append_cancellable`], for an entry that is already signed.
    pub async fn submit_cancellable(&self, entry: SignedEntry) -> Result<Saved, Error> {
        let appender = &self.shared().appender;
        self.check_submission(&entry)?;
        let permit = appender.acquire_permits(appender.get_permit_count(&entry)).await?;
        let (pending, observer) = PendingAppend::new(self.client().clone());
        let id = self.start_appends([Submission { entry, observer, permit }]);
        let _guard = id.map(|id| OperationGuard { id, core: Some(self.shared().get_core(&self.id()).clone()) });
        pending.await
    }

    /// Sends `submissions` to one primary, in order. Returns the ID of the last one.
    pub(crate) fn start_appends(&self, submissions: impl IntoIterator<Item = Submission>) -> Option<OperationId> {
        let (shared, mut previous_id) = (self.shared(), None);
        let build_append = |Submission { entry, observer, permit }| {
            let (id, pending_count) = (shared.driver.allocate_operation_id(), shared.appender.pending_count.clone());
            let job = Job::new(entry.entry.header.clone(), self.state.clone(), (observer, permit), pending_count);
            let task = Task::Append { entry, predecessor: previous_id.replace(id) };
            (id, self.build_operation(task, Target::Primaries), Handler::Append(Box::new(job)))
        };
        let appends: Vec<_> = submissions.into_iter().map(build_append).collect();
        shared.get_core(&self.id()).send_input(move |task, now| {
            appends.into_iter().for_each(|(id, operation, handler)| task.start_operation(id, operation, handler, now));
        });
        previous_id
    }
}
