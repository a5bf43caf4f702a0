//! The receipts and equivocations that a client is following, and the receiver of their evidence.

use std::sync::Arc;

use bucketlog_proof::file::EvidenceFile;
use bucketlog_proof::{Digest, ProviderId};
use foldhash::{HashMap, HashSet};
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, SemaphorePermit, watch};
use tokio_util::sync::CancellationToken;

use super::receipt::HeldReceipt;

/// The most receipts that are watched. Further ones stay in the store until the bucket is opened again.
const MAX_WATCHED_RECEIPTS: usize = 1 << 17;
/// The most receipts that have a request in flight.
const MAX_CONCURRENT_REQUESTS: usize = 1024;

type EvidenceHandler = Arc<dyn Fn(EvidenceFile) + Send + Sync>;
type Watch = (Arc<HeldReceipt>, CancellationToken);

pub(crate) struct Watcher {
    receipts: Arc<Semaphore>,
    /// By entry ID, so that the save of any attempt ends the watches of all.
    watches: Mutex<HashMap<Digest, Vec<Watch>>>,
    requests: Semaphore,
    pub handler: Mutex<Option<EvidenceHandler>>,
    /// The providers whose equivocation this client has reported.
    reported: Mutex<HashSet<ProviderId>>,
    /// Each report that the ledger does not have yet holds a receiver.
    pub pending_reports: watch::Sender<()>,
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

    /// Registers `held`, unless too many receipts are watched. The watch counts until its permit is dropped.
    pub fn insert_watch(&self, held: &Arc<HeldReceipt>) -> Option<(OwnedSemaphorePermit, CancellationToken)> {
        let Ok(permit) = self.receipts.clone().try_acquire_owned() else {
            tracing::warn!(limit = MAX_WATCHED_RECEIPTS, "cannot watch a receipt: too many are unresolved");
            return None;
        };
        let token = CancellationToken::new();
        self.watches.lock().entry(held.kept.header.id()).or_default().push((held.clone(), token.clone()));
        Some((permit, token))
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

    pub async fn acquire_permit(&self) -> SemaphorePermit<'_> {
        self.requests.acquire().await.expect("the semaphore is never closed")
    }

    /// Returns once the ledger has every report of an equivocation.
    pub async fn wait_for_reports(&self) {
        self.pending_reports.closed().await;
    }

    /// Returns false if `provider` was marked before.
    pub fn mark_reported(&self, provider: ProviderId) -> bool {
        self.reported.lock().insert(provider)
    }

    pub fn deliver_evidence(&self, file: EvidenceFile) {
        let handler = self.handler.lock().clone();
        match handler {
            Some(handler) => handler(file),
            None => tracing::warn!("a provider broke a promise, and no evidence handler is set"),
        }
    }
}
