//! Follows each receipt whose entry is not saved promptly, with one task per receipt.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bucketlog_proof::file::EvidenceFile;
use bucketlog_protocol::backoff::Backoff;
use bucketlog_runtime::time::sleep;

use super::ReceiptOutcome;
use crate::client::Shared;
use crate::state::{BucketState, Change, HeldReceipt};
use crate::{Bucket, Client, Error, ErrorKind, StoreError};

const RETRY_BACKOFF: Backoff = Backoff::new(Duration::from_secs(1), Duration::from_secs(60));

impl Client {
    /// Sets the function that receives the evidence that this client obtains by itself. It must not block.
    ///
    /// The evidence of a stored receipt is delivered again each time that its bucket is opened, until
    /// [`crate::Bucket::release_receipt`].
    pub fn set_evidence_handler(&self, handler: impl Fn(EvidenceFile) + Send + Sync + 'static) {
        *self.shared().watcher.handler.lock() = Some(Arc::new(handler));
    }
}

/// Resolves `held` in the background, unless it is released first.
pub(crate) fn watch_receipt(shared: &Arc<Shared>, state: &Arc<BucketState>, held: &Arc<HeldReceipt>) {
    let Some((permit, token)) = shared.watcher.insert_watch(held) else { return };
    let entry_id = held.kept.header.id();
    let (bucket, held) = (Client::create_background_handle(shared, state), held.clone());
    shared.spawn_task(async move {
        let _permit = permit;
        let outcome = token.run_until_cancelled(retry_request(|| resolve_held_receipt(&bucket, &held))).await;
        let watcher = &bucket.shared().watcher;
        watcher.cancel_watches(&entry_id, |other| Arc::ptr_eq(other, &held));
        if let Some(Some(Some(ReceiptOutcome::Lapsed(file)))) = outcome {
            watcher.deliver_evidence(*file);
        }
    });
}

/// Returns `None` if another process has released the receipt.
async fn resolve_held_receipt(bucket: &Bucket, held: &HeldReceipt) -> Result<Option<ReceiptOutcome>, Error> {
    let kept = &held.kept;
    bucket.wait_for_search_time(kept).await?;
    if held.is_stored.load(Ordering::Relaxed) {
        let change = Change::RequireReceipt { entry_id: kept.header.id(), proposer: kept.receipt.proposal.proposer };
        let result = bucket.shared().persistence.apply_changes(bucket.id(), vec![change]).await;
        if result == Err(StoreError::ReceiptReleased.into()) {
            return Ok(None);
        }
    }
    bucket.conclude_receipt(kept).await.map(Some)
}

/// Repeats `request` for as long as it is worth retrying. Returns `None` after logging any other error.
pub(super) async fn retry_request<T, F: Future<Output = Result<T, Error>>>(request: impl Fn() -> F) -> Option<T> {
    let mut backoff = RETRY_BACKOFF;
    loop {
        let error = match request().await {
            Ok(value) => return Some(value),
            Err(error) => error,
        };
        // A full queue or an empty account can change, and repeating a refused request costs nothing.
        let may_change = matches!(error, Error::LedgerRejected(_)) && !backoff.is_at_max();
        if error.kind() != ErrorKind::Unavailable && !may_change {
            tracing::warn!(%error, "cannot submit a dispute or an equivocation report");
            return None;
        }
        sleep(backoff.take_delay()).await;
    }
}
