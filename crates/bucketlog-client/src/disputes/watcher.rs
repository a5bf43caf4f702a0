//! Follows each receipt whose entry is not saved promptly, with one task per receipt.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bucketlog_proof::file::EvidenceFile;
use bucketlog_proof::{Digest, ProviderId};
use bucketlog_protocol::backoff::Backoff;
use bucketlog_runtime::time::sleep;
use foldhash::{HashMap, HashSet};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit, watch};
use tokio_util::sync::CancellationToken;

use super::{HeldReceipt, ReceiptOutcome};
use crate::client::Shared;
use crate::state::{BucketState, Change};
use crate::{Bucket, Client, Error, ErrorKind, StoreError};

/// The most receipts that are watched. Further ones stay in the store until the bucket is opened again.
const MAX_WATCHED_RECEIPTS: usize = 1 << 17;
/// The most receipts that have a request in flight.
const MAX_CONCURRENT_REQUESTS: usize = 1024;
const RETRY_BACKOFF: Backoff = Backoff::new(Duration::from_secs(1), Duration::from_secs(60));

type EvidenceHandler = Arc<dyn Fn(EvidenceFile) + Send + Sync>;
type Watch = (Arc<HeldReceipt>, CancellationToken);

pub(crate) struct Watcher {
    receipts: Arc<Semaphore>,
    /// By entry ID, so that the save of any attempt ends the watches of all.
    watches: Mutex<HashMap<Digest, Vec<Watch>>>,
    requests: Semaphore,
    handler: Mutex<Option<EvidenceHandler>>,
    /// The providers whose equivocation this client has reported.
    reported: Mutex<HashSet<ProviderId>>,
    /// Each report that the ledger does not have yet holds a receiver.
    pub(super) pending_reports: watch::Sender<()>,
}

impl Default for Watcher {
    fn default() -> Self {
        Self {
            receipts: Arc::new(Semaphore::new(MAX_WATCHED_RECEIPTS)),
            watches: Mutex::default(),
            requests: Semaphore::new(MAX_CONCURRENT_REQUESTS),
            handler: Mutex::default(),
            reported: Mutex::default(),
            pending_reports: watch::Sender::new(()),
        }
    }
}

impl Watcher {
    pub fn get_receipt_count(&self) -> usize {
        MAX_WATCHED_RECEIPTS - self.receipts.available_permits()
    }

    /// Ends the watches of the receipts of entry `entry_id` that satisfy `predicate`.
    pub fn cancel_watches(&self, entry_id: &Digest, mut predicate: impl FnMut(&Arc<HeldReceipt>) -> bool) {
        let mut watches = self.watches.lock();
        let Some(entry_watches) = watches.get_mut(entry_id) else { return };
        entry_watches.extract_if(.., |(held, _)| predicate(held)).for_each(|(_, token)| token.cancel());
        if entry_watches.is_empty() {
            watches.remove(entry_id);
        }
    }

    pub(super) async fn acquire_permit(&self) -> SemaphorePermit<'_> {
        self.requests.acquire().await.expect("the semaphore is never closed")
    }

    /// Returns once the ledger has every report of an equivocation.
    pub async fn wait_for_reports(&self) {
        self.pending_reports.closed().await;
    }

    /// Returns false if `provider` was marked before.
    pub(super) fn mark_reported(&self, provider: ProviderId) -> bool {
        self.reported.lock().insert(provider)
    }

    pub(super) fn deliver_evidence(&self, file: EvidenceFile) {
        let handler = self.handler.lock().clone();
        match handler {
            Some(handler) => handler(file),
            None => tracing::warn!("a provider broke a promise, and no evidence handler is set"),
        }
    }
}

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
    let (entry_id, token) = (held.kept.header.id(), CancellationToken::new());
    let Ok(permit) = shared.watcher.receipts.clone().try_acquire_owned() else {
        return tracing::warn!(limit = MAX_WATCHED_RECEIPTS, "cannot watch a receipt: too many are unresolved");
    };
    shared.watcher.watches.lock().entry(entry_id).or_default().push((held.clone(), token.clone()));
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
