//! Stores one append's receipts and result, and then delivers them to the caller.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use bucketlog_client_core::{Answer, CheckpointUpdate, OperationError};
use bucketlog_proof::market::{LimitError, MarketAnswer, MarketQuery};
use bucketlog_proof::{BucketId, EntryHeader, Receipt};
use bucketlog_protocol::api::Refusal;
use bucketlog_runtime::time::timeout;
use parking_lot::Mutex;
use tokio::sync::OwnedSemaphorePermit;

use super::AppendObserver;
use crate::client::Shared;
use crate::disputes::watch_receipt;
use crate::optional_requests::OPTIONAL_REQUEST_TIMEOUT;
use crate::state::{BucketState, Change, ClockReading, HeldReceipt};
use crate::{Error, KeptReceipt, Saved, StoreError, UnavailableCause};

pub(crate) struct Job {
    header: EntryHeader,
    bucket: Arc<BucketState>,
    /// Shared with the changes that wait for the store.
    caller: Arc<Mutex<Caller>>,
    /// True once the append is slow or has failed, from when on its receipts are watched.
    is_watched: bool,
    submitted_at: ClockReading,
    receipts: Vec<Arc<HeldReceipt>>,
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
        Self { header, bucket, caller, is_watched: false, submitted_at: ClockReading::now(), receipts: Vec::new() }
    }

    pub fn has_receipt(&self) -> bool {
        !self.receipts.is_empty()
    }

    /// Stores a verified receipt, and then shows the first one to the observer.
    pub fn accept_receipt(&mut self, receipt: Receipt, shared: &Arc<Shared>) {
        let (kept, is_first) = (KeptReceipt::new(self.header.clone(), receipt), self.receipts.is_empty());
        let held = Arc::new(HeldReceipt::from_append(kept, self.submitted_at));
        if self.bucket.is_stored {
            shared.examine_receipt(&self.bucket, &held.kept.receipt);
            let (caller, held) = (self.caller.clone(), held.clone());
            let changes = vec![Change::KeepReceipt(Box::new(held.kept.clone()))];
            shared.persistence.queue_changes(self.bucket.id, changes, move |result| {
                held.is_stored.store(result.is_ok(), Ordering::Relaxed);
                match result {
                    Ok(()) if is_first => caller.lock().observer.handle_receipt(&held.kept.receipt),
                    Ok(()) => {}
                    Err(error) => tracing::warn!(%error, "cannot keep a receipt"),
                }
            });
        } else if is_first {
            self.caller.lock().observer.handle_receipt(&held.kept.receipt);
        }
        if self.is_watched {
            watch_receipt(shared, &self.bucket, &held);
        }
        self.receipts.reserve_exact(1);
        self.receipts.push(held);
    }

    /// Has the append's receipts disputed if they lapse, including those that it has yet to get.
    pub fn watch_receipts(&mut self, shared: &Arc<Shared>) {
        if !std::mem::replace(&mut self.is_watched, true) {
            self.receipts.iter().for_each(|held| watch_receipt(shared, &self.bucket, held));
        }
    }

    /// Ends the watches of the entry's receipts, from any attempt, and returns the change that releases them. An overdue
    /// receipt stays watched and stored.
    fn release_receipts(&mut self, shared: &Arc<Shared>) -> Option<Change> {
        let (now, entry_id) = (ClockReading::now(), self.header.id());
        if self.receipts.iter().any(|held| held.is_overdue(now)) {
            self.watch_receipts(shared);
        }
        let mut held = std::mem::take(&mut self.receipts);
        if shared.watcher.get_receipt_count() > 0 {
            shared.watcher.cancel_watches(&entry_id, |watched| {
                held.push(watched.clone());
                !watched.is_overdue(now)
            });
        }
        let held = held.into_iter().map(|held| (held.clone(), held.is_overdue(now)));
        self.bucket.is_stored.then(|| Change::ReleaseReceipts { entry_id, held: held.collect() })
    }

    /// Delivers `result` once `update` and the append's receipts are durable.
    ///
    /// Primaries judge an entry by the last limits that they know. If the ledger has higher ones, their refusal is not final.
    pub fn accept_result(
        mut self,
        result: Result<Answer, OperationError>,
        update: Option<CheckpointUpdate>,
        shared: &Arc<Shared>,
    ) {
        let Err(
            OperationError::Refused(Refusal::Limit(limit))
            | OperationError::UnconfirmedRefusal { refusal: Refusal::Limit(limit), .. },
        ) = result
        else {
            return self.finish_append(result, update, shared);
        };
        let task_shared = shared.clone();
        shared.spawn_task(async move {
            if !is_limit_outdated(&task_shared, self.bucket.id, limit).await {
                return self.finish_append(result, update, &task_shared);
            }
            self.watch_receipts(&task_shared);
            let error = UnavailableCause::OutdatedLimits { bucket: self.bucket.id }.into();
            self.deliver_when_stored(Err(error), update, None, &task_shared);
        });
    }

    fn finish_append(
        mut self,
        result: Result<Answer, OperationError>,
        update: Option<CheckpointUpdate>,
        shared: &Arc<Shared>,
    ) {
        // At least one honest primary has given such a refusal, so a dispute would only cost its deposit. Neither the end of
        // the term nor the ledger's fence cancels a receipt.
        let refusal = match &result {
            Err(OperationError::Refused(refusal) | OperationError::UnconfirmedRefusal { refusal, .. }) => Some(refusal),
            _ => None,
        };
        let is_invalid = matches!(
            refusal,
            Some(
                Refusal::Unauthorized
                    | Refusal::Limit(LimitError::QuotaExceeded { .. } | LimitError::WriteLimitExceeded { .. })
                    | Refusal::Expired { .. }
                    | Refusal::Withdrawn
            )
        );
        let mut release = None;
        if result.is_ok() || is_invalid {
            release = self.release_receipts(shared);
        } else {
            self.watch_receipts(shared);
        }
        let timeout = shared.config.append_timeout;
        // The caller handles the ledger's fence like the log's.
        let result = result.map_err(|error| match error {
            OperationError::Refused(Refusal::Fenced) => OperationError::Refused(Refusal::Unauthorized),
            error => error,
        });
        let result = match result {
            Ok(Answer::Saved(saved)) => Ok(saved),
            Ok(answer) => unreachable!("an append ended with {answer:?}"),
            Err(error) => Err(Error::from_operation(error, self.bucket.id, |failures| {
                UnavailableCause::AppendTimeout { timeout, failures }
            })),
        };
        self.deliver_when_stored(result, update, release, shared);
    }

    fn deliver_when_stored(
        self,
        result: Result<Saved, Error>,
        update: Option<CheckpointUpdate>,
        release: Option<Change>,
        shared: &Arc<Shared>,
    ) {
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

/// Returns true if the ledger answers in time, and has raised the limit that `error` names.
async fn is_limit_outdated(shared: &Shared, bucket: BucketId, error: LimitError) -> bool {
    let (ledger, query) = (shared.get_ledger(), MarketQuery::Agreement(bucket));
    let answer = timeout(OPTIONAL_REQUEST_TIMEOUT, ledger.query_market(&query)).await;
    let Ok(Ok(MarketAnswer::Agreement(Some(agreement)))) = answer else { return false };
    !agreement.is_closed
        && match error {
            LimitError::Unpaid => agreement.is_paid(),
            LimitError::QuotaExceeded { quota_bytes } => agreement.limits.quota_bytes > quota_bytes,
            LimitError::WriteLimitExceeded { write_limit_bytes } => {
                agreement.limits.write_limit_bytes > write_limit_bytes
            }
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
