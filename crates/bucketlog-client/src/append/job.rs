//! One append's entry, and the delivery of its receipt and result to the caller.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use bucketlog_proof::{Proposal, Receipt, SignedEntry};
use bucketlog_protocol::api::Refusal;
use parking_lot::Mutex;
use tokio::sync::OwnedSemaphorePermit;
use tokio_util::sync::CancellationToken;

use super::{AppendObserver, Saved};
use crate::client::Shared;
use crate::disputes::watch_receipt;
use crate::state::{BucketState, Change, Prefix};
use crate::{Error, KeptReceipt, StoreError};

pub(crate) struct Job {
    pub entry: SignedEntry,
    pub bucket: Arc<BucketState>,
    /// True if replies are verified without the signature cache.
    pub is_uncached: bool,
    /// True once the append is slow or has failed, from when on its receipts are watched.
    is_watched: AtomicBool,
    progress: Mutex<Progress>,
}

struct Progress {
    /// `None` once the result is delivered.
    observer: Option<(Box<dyn AppendObserver>, OwnedSemaphorePermit)>,
    has_result: bool,
    /// The latest epoch of an accepted receipt.
    receipt_epoch: Option<u32>,
    /// Which primaries' receipts were accepted in that epoch, by index in its record.
    has_receipt: [bool; 3],
    /// The accepted receipts, each with the token that ends its watch if it has one.
    receipts: Vec<(KeptReceipt, Option<CancellationToken>)>,
}

impl Job {
    pub fn new(
        entry: SignedEntry,
        bucket: Arc<BucketState>,
        is_uncached: bool,
        observer: Box<dyn AppendObserver>,
        permit: OwnedSemaphorePermit,
    ) -> Self {
        let progress = Progress {
            observer: Some((observer, permit)),
            has_result: false,
            receipt_epoch: None,
            has_receipt: [false; 3],
            receipts: Vec::new(),
        };
        Self { entry, bucket, is_uncached, is_watched: AtomicBool::new(false), progress: Mutex::new(progress) }
    }

    /// Stores a verified receipt, one per proposer and epoch, and then shows the first one to the observer.
    pub fn accept_receipt(self: &Arc<Self>, receipt: Receipt, shared: &Arc<Shared>) {
        let kept = KeptReceipt::new(self.entry.entry.header.clone(), receipt);
        if kept.is_backdated() {
            return;
        }
        let Proposal { epoch, proposer, .. } = kept.receipt.proposal;
        let Ok(Ok(index)) = self.bucket.get_primaries(epoch).map(|primaries| primaries.get_index(&proposer)) else {
            return;
        };
        let mut progress = self.progress.lock();
        let is_first = progress.receipt_epoch.is_none();
        if progress.receipt_epoch < Some(epoch) {
            (progress.receipt_epoch, progress.has_receipt) = (Some(epoch), [false; 3]);
        }
        if progress.has_result
            || progress.receipt_epoch > Some(epoch)
            || std::mem::replace(&mut progress.has_receipt[index], true)
        {
            return;
        }
        if self.bucket.is_stored {
            self.store_receipt(kept.clone(), is_first, shared);
        } else if is_first {
            progress.deliver_receipt(&kept.receipt);
        }
        progress.receipts.reserve_exact(1);
        progress.receipts.push((kept, None));
        if self.is_watched() {
            progress.watch_receipts(&self.bucket, shared);
        }
    }

    pub fn is_watched(&self) -> bool {
        self.is_watched.load(Ordering::Relaxed)
    }

    /// Has the append's receipts disputed if they lapse, including those that it has yet to get.
    pub fn watch_receipts(&self, shared: &Arc<Shared>) {
        let mut progress = self.progress.lock();
        self.is_watched.store(true, Ordering::Relaxed);
        progress.watch_receipts(&self.bucket, shared);
    }

    fn store_receipt(self: &Arc<Self>, kept: KeptReceipt, is_first: bool, shared: &Arc<Shared>) {
        shared.examine_receipt(&self.bucket, &kept.receipt);
        let (job, receipt) = (self.clone(), kept.receipt.clone());
        // Queued while `progress` is locked, so that it precedes the change that releases the receipt.
        let changes = vec![Change::KeepReceipt(Box::new(kept))];
        shared.persistence.queue_changes(self.bucket.id, changes, move |result| match result {
            Ok(()) if is_first => job.progress.lock().deliver_receipt(&receipt),
            Ok(()) => {}
            Err(error) => tracing::warn!(%error, "cannot keep a receipt"),
        });
    }

    /// Records a verified result in the bucket's state, and then delivers it.
    pub fn accept_saved(self: &Arc<Self>, saved: Saved, shared: &Arc<Shared>) {
        let checkpoint = *saved.checkpoint.checkpoint();
        shared.examine_checkpoint(&self.bucket, saved.checkpoint.signed());
        self.progress.lock().finish_append();
        let prefix = Prefix::from_entry_proof(&saved.proof, checkpoint.size);
        let mut known = self.bucket.known.lock();
        let result = known.insert_checkpoint(checkpoint, prefix.as_slice());
        let overlap = known.find_overlap(&checkpoint, saved.sequence);
        drop(known);
        if let Err(error) = result {
            return self.deliver_result(Err(error));
        }
        let Some(known) = overlap else { return self.store_saved(saved, prefix, shared) };
        // A repeated append has such a sequence number too, and only a consistency proof tells it from a fork.
        let (job, bucket) = (self.clone(), crate::Client::create_background_handle(shared, &self.bucket));
        tokio::spawn(async move {
            match bucket.read_any_head().await {
                Ok(_) => job.store_saved(saved, prefix, bucket.shared()),
                Err(Error::Verification { .. }) => {
                    job.deliver_result(Err(Error::Fork { known: Box::new(known), received: Box::new(checkpoint) }))
                }
                Err(error) => job.deliver_result(Err(error)),
            }
        });
    }

    fn store_saved(self: &Arc<Self>, saved: Saved, prefix: Option<Prefix>, shared: &Arc<Shared>) {
        let checkpoint = *saved.checkpoint.checkpoint();
        if !self.bucket.is_stored {
            return self.deliver_result(Ok(saved));
        }
        let changes = vec![
            Change::InsertCheckpoint(checkpoint, prefix.into_iter().collect()),
            Change::ReleaseReceipts { entry_id: saved.header.id() },
        ];
        let job = self.clone();
        shared.persistence.queue_changes(checkpoint.bucket, changes, move |result| {
            job.deliver_result(match result {
                Ok(()) => Ok(saved),
                Err(Error::Store(cause)) => {
                    Err(StoreError::AfterSave { sequence: saved.sequence, cause: cause.into() }.into())
                }
                Err(error) => Err(error),
            });
        });
    }

    /// Delivers `error` once the append's receipts are durable.
    pub fn accept_error(self: &Arc<Self>, error: Error, shared: &Arc<Shared>) {
        let mut progress = self.progress.lock();
        let is_receipt_queued = self.bucket.is_stored && progress.has_receipt.contains(&true);
        let mut changes = Vec::new();
        // An honest primary is among those that say so, and a dispute would only cost its deposit.
        if matches!(error, Error::Refused { refusal: Refusal::Unauthorized | Refusal::Limit(_), .. }) {
            progress.finish_append();
            changes.push(Change::ReleaseReceipts { entry_id: self.entry.entry.header.id() });
        }
        progress.has_result = true;
        progress.watch_receipts(&self.bucket, shared);
        drop(progress);
        if !is_receipt_queued {
            return self.deliver_result(Err(error));
        }
        let job = self.clone();
        shared.persistence.queue_changes(self.bucket.id, changes, move |_| job.deliver_result(Err(error)));
    }

    fn deliver_result(&self, result: Result<Saved, Error>) {
        let observer = self.progress.lock().observer.take();
        if let Some((mut observer, permit)) = observer {
            drop(permit);
            observer.handle_result(result);
        }
    }
}

impl Progress {
    fn watch_receipts(&mut self, bucket: &Arc<BucketState>, shared: &Arc<Shared>) {
        for (kept, token) in self.receipts.iter_mut().filter(|(_, token)| token.is_none()) {
            watch_receipt(shared, bucket, kept.clone(), token.insert(CancellationToken::new()).clone());
        }
    }

    /// Ends the watch of the receipts whose deadline has not passed, because the entry is saved or invalid.
    fn finish_append(&mut self) {
        self.has_result = true;
        for (kept, token) in self.receipts.drain(..) {
            token.filter(|_| !kept.is_overdue()).inspect(CancellationToken::cancel);
        }
    }

    fn deliver_receipt(&mut self, receipt: &Receipt) {
        if let Some((observer, _)) = &mut self.observer {
            observer.handle_receipt(receipt);
        }
    }
}
