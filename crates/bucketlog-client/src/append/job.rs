//! Stores one append's receipts and result, and then delivers them to the caller.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use bucketlog_client_core::{Answer, CheckpointUpdate, OperationError};
use bucketlog_proof::{EntryHeader, Receipt};
use bucketlog_protocol::api::Refusal;
use parking_lot::Mutex;
use tokio::sync::OwnedSemaphorePermit;
use tokio_util::sync::CancellationToken;

use super::AppendObserver;
use crate::client::Shared;
use crate::disputes::watch_receipt;
use crate::state::{BucketState, Change};
use crate::{Error, KeptReceipt, Saved, StoreError, UnavailableCause};

pub(crate) struct Job {
    header: EntryHeader,
    bucket: Arc<BucketState>,
    /// Shared with the changes that wait for the store.
    caller: Arc<Mutex<Caller>>,
    /// True once the append is slow or has failed, from when on its receipts are watched.
    is_watched: bool,
    /// Each receipt with the token that ends its watch, if it has one.
    receipts: Vec<(KeptReceipt, Option<CancellationToken>)>,
}

struct Caller {
    observer: Box<dyn AppendObserver>,
    /// The append's share of the client's capacity. It is `None` once the result is delivered.
    permit: Option<OwnedSemaphorePermit>,
    pending_count: Arc<AtomicUsize>,
}

impl Job {
    pub(super) fn new(
        header: EntryHeader,
        bucket: Arc<BucketState>,
        (observer, permit): (Box<dyn AppendObserver>, OwnedSemaphorePermit),
        pending_count: Arc<AtomicUsize>,
    ) -> Self {
        pending_count.fetch_add(1, Ordering::Relaxed);
        let caller = Arc::new(Mutex::new(Caller { observer, permit: Some(permit), pending_count }));
        Self { header, bucket, caller, is_watched: false, receipts: Vec::new() }
    }

    pub fn has_receipt(&self) -> bool {
        !self.receipts.is_empty()
    }

    /// Stores a verified receipt, and then shows the first one to the observer.
    pub fn accept_receipt(&mut self, receipt: Receipt, shared: &Arc<Shared>) {
        let (kept, is_first) = (KeptReceipt::new(self.header.clone(), receipt), self.receipts.is_empty());
        if self.bucket.is_stored {
            shared.examine_receipt(&self.bucket, &kept.receipt);
            let (caller, receipt) = (self.caller.clone(), kept.receipt.clone());
            let changes = vec![Change::KeepReceipt(Box::new(kept.clone()))];
            shared.persistence.queue_changes(self.bucket.id, changes, move |result| match result {
                Ok(()) if is_first => caller.lock().observer.handle_receipt(&receipt),
                Ok(()) => {}
                Err(error) => tracing::warn!(%error, "cannot keep a receipt"),
            });
        } else if is_first {
            self.caller.lock().observer.handle_receipt(&kept.receipt);
        }
        self.receipts.reserve_exact(1);
        self.receipts.push((kept, None));
        if self.is_watched {
            self.watch_receipts(shared);
        }
    }

    /// Has the append's receipts disputed if they lapse, including those that it has yet to get.
    pub fn watch_receipts(&mut self, shared: &Arc<Shared>) {
        self.is_watched = true;
        for (kept, token) in self.receipts.iter_mut().filter(|(_, token)| token.is_none()) {
            watch_receipt(shared, &self.bucket, kept.clone(), token.insert(CancellationToken::new()).clone());
        }
    }

    /// Delivers `result` once `update` and the append's receipts are durable.
    pub fn accept_result(
        mut self,
        result: Result<Answer, OperationError>,
        update: Option<CheckpointUpdate>,
        shared: &Arc<Shared>,
    ) {
        // At least one honest primary has given such a refusal, so a dispute would only cost its deposit.
        let is_invalid = matches!(
            result,
            Err(OperationError::Refused(Refusal::Unauthorized | Refusal::Limit(_) | Refusal::Expired { .. }))
        );
        let mut release = None;
        if result.is_ok() || is_invalid {
            let tokens = self.receipts.iter().filter_map(|(kept, token)| token.as_ref().filter(|_| !kept.is_overdue()));
            tokens.for_each(CancellationToken::cancel);
            // An overdue receipt stays in the store, so that a later process can dispute it.
            let is_honored = || !self.receipts.iter().any(|(kept, _)| kept.is_overdue());
            release = (self.bucket.is_stored && (is_invalid || is_honored()))
                .then(|| Change::ReleaseReceipts { entry_id: self.header.id() });
        } else {
            self.watch_receipts(shared);
        }
        let timeout = shared.config.append_timeout;
        let result = match result {
            Ok(Answer::Saved(saved)) => Ok(saved),
            Ok(answer) => unreachable!("an append ended with {answer:?}"),
            Err(error) => Err(Error::from_operation(error, self.bucket.id, |failures| {
                UnavailableCause::AppendTimeout { timeout, failures }
            })),
        };
        let caller = self.caller;
        shared.store_update(&self.bucket, update, release, move |stored| {
            caller.lock().deliver_result(result.and_then(|saved| match stored {
                Err(Error::Store(cause)) => {
                    Err(StoreError::AfterSave { sequence: saved.sequence, cause: cause.into() }.into())
                }
                stored => stored.map(|()| saved),
            }));
        });
    }
}

impl Caller {
    fn deliver_result(&mut self, result: Result<Saved, Error>) {
        self.permit = None;
        self.pending_count.fetch_sub(1, Ordering::Relaxed);
        self.observer.handle_result(result);
    }
}

impl Drop for Caller {
    fn drop(&mut self) {
        if self.permit.is_some() {
            self.deliver_result(Err(Error::from_shutdown()));
        }
    }
}
