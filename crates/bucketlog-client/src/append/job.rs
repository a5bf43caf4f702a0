//! One append's entry, and the delivery of its receipt and result to the caller.

use std::sync::Arc;

use bucketlog_proof::{Proposal, Receipt, SignedEntry};
use parking_lot::Mutex;
use tokio::sync::OwnedSemaphorePermit;

use super::{AppendObserver, Saved};
use crate::state::{BucketState, Change, Persistence, Prefix};
use crate::{Error, KeptReceipt};

pub(crate) struct Job {
    pub entry: SignedEntry,
    pub bucket: Arc<BucketState>,
    /// True if replies are verified without the signature cache.
    pub is_uncached: bool,
    known_size: u64,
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
}

impl Job {
    pub fn new(
        entry: SignedEntry,
        bucket: Arc<BucketState>,
        is_uncached: bool,
        observer: Box<dyn AppendObserver>,
        permit: OwnedSemaphorePermit,
    ) -> Self {
        let known_size = bucket.known.lock().highest().size;
        let progress = Progress {
            observer: Some((observer, permit)),
            has_result: false,
            receipt_epoch: None,
            has_receipt: [false; 3],
        };
        Self { entry, bucket, is_uncached, known_size, progress: Mutex::new(progress) }
    }

    /// Stores a verified receipt, one per proposer and epoch, and then shows the first one to the observer.
    pub fn accept_receipt(self: &Arc<Self>, receipt: Receipt, persistence: &Persistence) {
        let Proposal { epoch, proposer, .. } = receipt.proposal;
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
        if !self.bucket.is_stored {
            if is_first {
                progress.deliver_receipt(&receipt);
            }
            return;
        }
        let header = self.entry.entry.header.clone();
        let kept = KeptReceipt { header, receipt: receipt.clone(), known_size: self.known_size };
        let job = self.clone();
        // Queued while `progress` is locked, so that it precedes the change that releases the receipt.
        let changes = vec![Change::KeepReceipt(Box::new(kept))];
        persistence.queue_changes(self.bucket.id, changes, move |result| match result {
            Ok(()) if is_first => job.progress.lock().deliver_receipt(&receipt),
            Ok(()) => {}
            Err(error) => tracing::warn!(%error, "cannot keep a receipt"),
        });
    }

    /// Records a verified result in the bucket's state, and then delivers it.
    pub fn accept_saved(self: &Arc<Self>, saved: Saved, persistence: &Persistence) {
        let checkpoint = *saved.checkpoint.checkpoint();
        let prefix = Prefix::from_entry_proof(&saved.proof, checkpoint.size);
        let result = self.bucket.known.lock().insert_checkpoint(checkpoint, prefix.as_slice());
        if result.is_err() || !self.bucket.is_stored {
            return self.deliver_result(result.map(|_| saved));
        }
        self.progress.lock().has_result = true;
        let changes = vec![
            Change::InsertCheckpoint(checkpoint, prefix.into_iter().collect()),
            Change::ReleaseReceipts { entry_id: saved.header.id() },
        ];
        let job = self.clone();
        persistence.queue_changes(checkpoint.bucket, changes, move |result| {
            job.deliver_result(match result {
                Ok(()) => Ok(saved),
                Err(Error::Store { reason }) => Err(Error::Store {
                    reason: format!("{reason} (the entry is saved at sequence {})", saved.sequence),
                }),
                Err(error) => Err(error),
            });
        });
    }

    /// Delivers `error` once the append's receipts are durable.
    pub fn accept_error(self: &Arc<Self>, error: Error, persistence: &Persistence) {
        let mut progress = self.progress.lock();
        progress.has_result = true;
        let is_receipt_queued = self.bucket.is_stored && progress.has_receipt.contains(&true);
        drop(progress);
        if !is_receipt_queued {
            return self.deliver_result(Err(error));
        }
        let job = self.clone();
        persistence.queue_changes(self.bucket.id, Vec::new(), move |_| job.deliver_result(Err(error)));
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
    fn deliver_receipt(&mut self, receipt: &Receipt) {
        if let Some((observer, _)) = &mut self.observer {
            observer.handle_receipt(receipt);
        }
    }
}
