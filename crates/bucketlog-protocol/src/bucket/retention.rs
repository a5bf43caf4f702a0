//! Connects [`ReceiptRetention`](crate::retention::ReceiptRetention) to the bucket's rounds, storage and peers.

use bucketlog_proof::{BucketRecord, Checkpoint};

use super::Bucket;
use super::persistence::Change;
use super::validation::LogStatus;
use crate::candidate::EntryList;
use crate::context::Context;
use crate::storage::StagedId;
use crate::{Message, Output, Storage, StorageError};

impl Bucket {
    /// Keeps this primary's proposal of the round that ends, unless the round ends with its `checkpoint`. A seal has no
    /// entries, so it must not replace an earlier lost proposal.
    pub(super) fn keep_lost_proposal(&mut self, checkpoint: Option<&Checkpoint>) {
        let own_proposal = self.phase.round().and_then(|round| round.get_own_proposal());
        if let Some(lost) = own_proposal.filter(|own| Some(&own.checkpoint) != checkpoint && !own.proposal.is_seal()) {
            self.retention.add_lost_proposal(lost.staged, &lost.list.ids, &self.queue);
        }
    }

    /// Queues the entries of the lost proposal that are still valid and not in the log.
    pub(super) fn restore_lost_proposal(
        &mut self,
        context: &mut Context<impl Storage>,
        staged: StagedId,
    ) -> Result<(), StorageError> {
        self.retention.add_restored_proposal(staged);
        let list = EntryList::new(context.storage.read_staged(staged)?.into());
        for (id, signed) in list.ids.iter().zip(list.entries.iter()) {
            if self.find_in_log(context, &signed.entry.header, id)? == LogStatus::Absent {
                self.queue.insert(*id, signed.clone(), context.now_us(), self.checkpoint.round).is_promised = true;
            }
        }
        self.refuse_unauthorized_entries(context);
        Ok(())
    }

    /// Has the limits and the devices judge the deferred entries again.
    pub(super) fn restore_deferred_entries(&mut self, context: &mut Context<impl Storage>) -> Result<(), StorageError> {
        // The entries of an unfinished proposal are kept only when it loses.
        if !self.is_proposing() {
            for staged in self.retention.take_deferred_proposals() {
                self.restore_lost_proposal(context, staged)?;
            }
        }
        Ok(())
    }

    /// Transfers the entries of a former primary, and lets storage discard the proposals that no receipt needs.
    pub(super) fn advance_retention(&mut self, context: &mut Context<impl Storage>) -> Result<(), StorageError> {
        if !self.needs_transfer() {
            self.retention.end_transfer();
        } else if self.retention.advance_transfer(&mut self.queue, &context.timeouts, context.now_us()) {
            context.outputs.push(Output::Locate(self.id()));
        }
        if self.retention.has_deferred_entries() && (!self.is_active() || self.has_current_ledger_state(context)) {
            self.restore_deferred_entries(context)?;
        }
        if self.retention.release_proposals(&self.queue) {
            self.write_change(context, Change::PENDING_ONLY)?;
        }
        Ok(())
    }

    /// Forwards the entries that have receipts to the primaries of `record`, an epoch that the ledger has activated.
    pub fn handle_located(&mut self, context: &mut Context<impl Storage>, record: BucketRecord) {
        if !self.needs_transfer() {
            return;
        }
        self.retention.forward_entries(record, &self.queue, context.now_us(), |peer, entries, status| {
            if status.may_repeat(context.peers.get(&peer).connected_us, context.now_us()) {
                let message =
                    Message::Forward { bucket: record.bucket, entries: entries.to_vec(), authenticators: Vec::new() };
                *status = context.send_entries(peer, message, None);
            }
        });
    }

    fn needs_transfer(&self) -> bool {
        !self.is_active() && self.queue.has_promised_entry()
    }
}
