//! Decides when a primary sends the receipts of a proposal. `journal/receipt-timing.md` has the alternatives.
//!
//! A receipt promises that its entry is saved in time. Any undecided proposal can lose its round, and the entry then waits
//! for further transfers. So a receipt precedes its checkpoint only if none of those transfers would wait for a blob,
//! and if a quorum has the disk space for them.
//! Every other receipt is sent with the checkpoint, which has honored it already.

use super::Bucket;
use crate::api::AppendReply;
use crate::candidate::Candidate;
use crate::context::Context;
use crate::link_frames::MessageClass;
use crate::message::count_entry_bytes;
use crate::timing::MAX_RECEIPT_AGE_MS;
use crate::{DiskSpace, Storage};

impl Bucket {
    /// Sends the receipts of candidate `index` if it is small and uncontested, and no link or primary is congested
    /// or needed despite a nearly full disk.
    pub(super) fn send_early_receipts(&mut self, context: &mut Context<impl Storage>, index: usize) {
        let Some(round) = self.phase.round().filter(|_| !self.queue.is_empty()) else { return };
        let candidate = &round.candidates[index];
        let is_uncontested = round.candidates.len() == 1 && self.decision.is_none_or(|value| value == candidate.value);
        let entries = &candidate.list.entries;
        let max_bytes = count_entry_bytes(entries) + entries.len() * size_of::<bucketlog_proof::Authenticator>();
        if is_uncontested
            && MessageClass::from_entry_bytes(max_bytes) != MessageClass::Bulk
            && !context.timeouts.is_congested()
            && !self.list_windows(context).any(|window| window.is_congested(context.now_us()))
            && !self.needs_low_disk(context)
        {
            self.send_receipts(context, candidate);
            self.phase.round_mut().into_iter().for_each(|round| round.candidates[index].has_early_receipts = true);
        }
    }

    /// Returns true if the quorum includes a primary that may soon stop voting for lack of space.
    fn needs_low_disk(&self, context: &Context<impl Storage>) -> bool {
        let is_free = |index| self.get_peer_disk_space(context, index) == DiskSpace::Free;
        let are_peers_free = self.list_peer_indexes().into_iter().all(is_free);
        !context.storage.has_free_space() || !(are_peers_free || self.has_quorum_among(context, is_free))
    }

    /// Sends the receipts of `candidate` to the clients that wait here for its entries.
    pub(super) fn send_receipts(&self, context: &mut Context<impl Storage>, candidate: &Candidate) {
        if context.get_ledger_time_ms().saturating_sub(candidate.proposal.time_ms) > MAX_RECEIPT_AGE_MS {
            return;
        }
        for (entry_index, id) in candidate.list.ids.iter().enumerate() {
            for token in self.queue.get(id).iter().flat_map(|queued| &queued.tokens) {
                if let Some(receipt) = candidate.create_receipt(entry_index) {
                    context.send_reply(*token, AppendReply::Acknowledged(receipt));
                }
            }
        }
    }
}
