//! Keeps the entries of a proposal that lost its round on disk, so that a restart does not break their receipts.

use bucketlog_proof::Checkpoint;

use super::Bucket;
use super::persistence::Change;
use crate::candidate::EntryList;
use crate::context::Context;
use crate::storage::StagedId;
use crate::{Storage, StorageError};

/// The entries of a further lost proposal stay only in the queue.
const MAX_LOST_PROPOSAL_COUNT: usize = 16;

impl Bucket {
    /// Keeps this primary's proposal of the round that ends, unless the round ends with its `checkpoint`.
    ///
    /// A proposal repeats the entries of an earlier lost one, and so replaces it. A seal does not, because it has none,
    /// and nor does a proposal that the paid limits have shortened or that omits deferred entries.
    pub(super) fn keep_lost_proposal(&mut self, checkpoint: Option<&Checkpoint>) {
        let own_proposal = self.phase.round().and_then(|round| round.get_own_proposal());
        if let Some(lost) = own_proposal.filter(|own| Some(&own.checkpoint) != checkpoint && !own.proposal.is_seal()) {
            let promised_count = self.queue.iter().filter(|(_, queued)| queued.is_promised).count();
            let covered_count = lost.list.ids.iter().filter(|id| self.queue.get(id).is_some()).count();
            if covered_count >= promised_count && !self.has_deferred_entries {
                self.lost_proposals.clear();
            }
            if self.lost_proposals.len() < MAX_LOST_PROPOSAL_COUNT {
                self.lost_proposals.push(lost.staged);
            }
        }
    }

    /// Queues the entries of the lost proposal that are still valid and not in the log.
    pub(super) fn restore_lost_proposal(
        &mut self,
        context: &mut Context<impl Storage>,
        staged: StagedId,
    ) -> Result<(), StorageError> {
        self.lost_proposals.push(staged);
        let list = EntryList::new(context.storage.read_staged(staged)?.into());
        for (id, signed) in list.ids.iter().zip(list.entries.iter()) {
            if self.is_authorized(&signed.entry.header)
                && self.find_in_log(context, &signed.entry.header, id)?.is_none()
            {
                self.queue.insert(*id, signed.clone(), context.now_us(), self.checkpoint.round).is_promised = true;
            }
        }
        Ok(())
    }

    /// Has the limits judge the deferred entries again.
    pub(super) fn restore_deferred_entries(&mut self, context: &mut Context<impl Storage>) -> Result<(), StorageError> {
        // The entries of an unfinished proposal reach `lost_proposals` only when it loses.
        if !self.is_proposing() && std::mem::take(&mut self.has_deferred_entries) {
            for staged in std::mem::take(&mut self.lost_proposals) {
                self.restore_lost_proposal(context, staged)?;
            }
        }
        Ok(())
    }

    /// Lets storage discard the lost proposal once each of its entries is saved or invalid.
    pub(super) fn release_lost_proposal(&mut self, context: &mut Context<impl Storage>) -> Result<(), StorageError> {
        if self.has_deferred_entries && self.is_active() && !context.has_current_limits() {
            return Ok(());
        }
        self.restore_deferred_entries(context)?;
        if !self.lost_proposals.is_empty()
            && !self.has_deferred_entries
            && !self.queue.iter().any(|(_, queued)| queued.is_promised)
        {
            self.lost_proposals.clear();
            self.write_change(context, Change::PENDING_ONLY)?;
        }
        Ok(())
    }
}
