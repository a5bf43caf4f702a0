//! What a primary keeps so that its receipts survive a lost round, a restart and its departure from the bucket.

mod transfer;

use bucketlog_proof::{BucketRecord, Digest, ProviderId, SignedEntry};

use self::transfer::Transfer;
use crate::queue::EntryQueue;
use crate::send_window::TransmissionStatus;
use crate::storage::StagedId;
use crate::timing::Timeouts;

/// The entries of a further lost proposal stay only in the queue.
const MAX_LOST_PROPOSAL_COUNT: usize = 16;

/// It allocates nothing while the primary is active and wins the rounds of its proposals.
#[derive(Default)]
pub(crate) struct ReceiptRetention(Option<Box<State>>);

#[derive(Default)]
struct State {
    /// The entries of this primary's proposals that lost their rounds, while any of them is queued or deferred.
    lost_proposals: Vec<StagedId>,
    /// The entries of `lost_proposals` that limits or devices which may be outdated have removed from the queue.
    deferred_ids: foldhash::HashSet<Digest>,
    transfer: Option<Box<Transfer>>,
}

impl ReceiptRetention {
    /// Returns the proposals that storage must keep.
    pub fn list_proposals(&self) -> &[StagedId] {
        self.0.as_ref().map_or(&[], |state| &state.lost_proposals)
    }

    pub fn has_deferred_entries(&self) -> bool {
        self.0.as_ref().is_some_and(|state| !state.deferred_ids.is_empty())
    }

    pub fn is_deferred(&self, id: &Digest) -> bool {
        self.0.as_ref().is_some_and(|state| state.deferred_ids.contains(id))
    }

    pub fn is_transferring(&self) -> bool {
        self.get_transfer().is_some()
    }

    pub fn get_transfer_deadline_us(&self) -> Option<u64> {
        self.get_transfer().map(Transfer::get_deadline_us)
    }

    /// Keeps the proposal `staged`, which has the entries `ids` and has lost its round.
    ///
    /// A proposal repeats the entries of an earlier lost one, and so replaces it, unless the paid limits have shortened it
    /// or it omits deferred entries.
    pub fn add_lost_proposal(&mut self, staged: StagedId, ids: &[Digest], queue: &EntryQueue) {
        let state = self.0.get_or_insert_default();
        let promised_count = queue.iter().filter(|(_, queued)| queued.is_promised).count();
        let covered_count = ids.iter().filter(|id| queue.get(id).is_some()).count();
        if covered_count >= promised_count && state.deferred_ids.is_empty() {
            state.lost_proposals.clear();
        }
        if state.lost_proposals.len() < MAX_LOST_PROPOSAL_COUNT {
            state.lost_proposals.push(staged);
        }
    }

    /// Keeps a proposal that was kept before, and whose entries are queued again.
    pub fn add_restored_proposal(&mut self, staged: StagedId) {
        self.0.get_or_insert_default().lost_proposals.push(staged);
    }

    /// Records that an entry with a receipt has left the queue, and must be judged again by later records of the ledger.
    pub fn defer_entry(&mut self, id: Digest) {
        self.0.get_or_insert_default().deferred_ids.insert(id);
    }

    /// Returns the proposals that the caller must restore, which are none unless entries are deferred.
    pub fn take_deferred_proposals(&mut self) -> Vec<StagedId> {
        let Some(state) = self.0.as_mut().filter(|state| !state.deferred_ids.is_empty()) else { return Vec::new() };
        state.deferred_ids = Default::default();
        std::mem::take(&mut state.lost_proposals)
    }

    pub fn discard_proposals(&mut self) {
        self.0.iter_mut().for_each(|state| state.lost_proposals.clear());
    }

    /// Discards the proposals once each of their entries is saved or invalid. Returns true if storage must be updated.
    pub fn release_proposals(&mut self, queue: &EntryQueue) -> bool {
        let Some(state) = self.0.as_mut().filter(|state| state.deferred_ids.is_empty()) else { return false };
        let is_released = !state.lost_proposals.is_empty() && !queue.has_promised_entry();
        if is_released {
            state.lost_proposals.clear();
        }
        self.0.take_if(|state| state.lost_proposals.is_empty() && state.transfer.is_none());
        is_released
    }

    pub fn end_transfer(&mut self) {
        self.0.iter_mut().for_each(|state| state.transfer = None);
    }

    /// Starts or continues a transfer, or removes its entries from `queue` once their receipts are void. Returns true if
    /// the caller must ask the ledger for the current primaries.
    pub fn advance_transfer(&mut self, queue: &mut EntryQueue, timeouts: &Timeouts, now_us: u64) -> bool {
        let transfer = self.start_transfer(now_us);
        if transfer.is_expired(now_us) {
            queue.retain(|_, queued| !queued.is_promised);
            self.end_transfer();
            return false;
        }
        transfer.start_due_attempt(timeouts, now_us)
    }

    /// Calls `forward` for each primary of `record`, with the entries that have receipts and their latest transmission.
    pub fn forward_entries(
        &mut self,
        record: BucketRecord,
        queue: &EntryQueue,
        now_us: u64,
        mut forward: impl FnMut(ProviderId, &[SignedEntry], &mut TransmissionStatus),
    ) {
        let promised = queue.iter().filter(|(_, queued)| queued.is_promised);
        let entries: Vec<_> = promised.map(|(_, queued)| queued.entry.clone()).collect();
        for (peer, status) in self.start_transfer(now_us).select_primaries(record) {
            forward(peer, &entries, status);
        }
    }

    /// Removes the entries from `queue` that two current primaries have reported as saved or invalid.
    pub fn handle_resolved(&mut self, sender: &ProviderId, ids: Vec<Digest>, queue: &mut EntryQueue) {
        if let Some(transfer) = self.0.as_mut().and_then(|state| state.transfer.as_mut()) {
            transfer.handle_resolved(sender, ids, queue);
        }
    }

    fn get_transfer(&self) -> Option<&Transfer> {
        self.0.as_ref()?.transfer.as_deref()
    }

    fn start_transfer(&mut self, now_us: u64) -> &mut Transfer {
        self.0.get_or_insert_default().transfer.get_or_insert_with(|| Transfer::new(now_us))
    }
}
