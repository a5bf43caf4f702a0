//! Honors the receipts of a provider that has left a bucket.
//!
//! It keeps their entries on disk and forwards them to the primaries that the ledger names, until two of those report
//! each entry as saved or invalid. At most one of the two is Byzantine.

use bucketlog_proof::dispute::DISPUTE_WINDOW_MS;
use bucketlog_proof::{BucketRecord, Digest, ProviderId};

use super::Bucket;
use crate::context::Context;
use crate::send_window::TransmissionStatus;
use crate::{Message, Output, Storage};

pub(super) struct Transfer {
    /// The latest epoch that the ledger has named. A former primary's feed does not show later ones.
    record: Option<BucketRecord>,
    /// The entry IDs in the latest `Resolved` message of each primary of `record`.
    resolved_ids: [Vec<Digest>; 3],
    /// The latest `Forward` to each primary of `record`.
    transmissions: [TransmissionStatus; 3],
    retry_us: u64,
    attempt_count: u64,
    /// From this time on the receipts are void. The primaries of a closed bucket never answer.
    expiry_us: u64,
}

impl Transfer {
    fn new(now_us: u64) -> Box<Self> {
        let (resolved_ids, expiry_us) = (Default::default(), now_us + DISPUTE_WINDOW_MS * 1000);
        Box::new(Self {
            record: None,
            resolved_ids,
            transmissions: Default::default(),
            retry_us: now_us,
            attempt_count: 0,
            expiry_us,
        })
    }

    pub fn get_deadline_us(&self) -> u64 {
        self.retry_us
    }
}

impl Bucket {
    /// Asks the ledger for the current primaries whenever an attempt is due.
    pub(super) fn advance_transfer(&mut self, context: &mut Context<impl Storage>) {
        if !self.needs_transfer() {
            self.transfer = None;
            return;
        }
        let transfer = self.transfer.get_or_insert_with(|| Transfer::new(context.now_us()));
        if transfer.expiry_us <= context.now_us() {
            self.queue.retain(|_, queued| !queued.is_promised);
            self.transfer = None;
        } else if transfer.retry_us <= context.now_us() {
            transfer.attempt_count += 1;
            transfer.retry_us = context.now_us() + context.timeouts.get_backoff_us(transfer.attempt_count);
            context.outputs.push(Output::Locate(self.id()));
        }
    }

    /// Forwards the entries that have receipts to the primaries of `record`, an epoch that the ledger has activated.
    pub fn handle_located(&mut self, context: &mut Context<impl Storage>, record: BucketRecord) {
        if !self.needs_transfer() {
            return;
        }
        let transfer = self.transfer.get_or_insert_with(|| Transfer::new(context.now_us()));
        if transfer.record.is_none_or(|known| known.epoch < record.epoch) {
            (transfer.record, transfer.resolved_ids) = (Some(record), Default::default());
            transfer.transmissions = Default::default();
        }
        let promised = self.queue.iter().filter(|(_, queued)| queued.is_promised);
        let entries: Vec<_> = promised.map(|(_, queued)| queued.entry.clone()).collect();
        for (peer, status) in record.primaries.0.into_iter().zip(&mut transfer.transmissions) {
            if status.may_repeat(context.peers.get(&peer).connected_us, context.now_us()) {
                *status = context.send_entries(
                    peer,
                    Message::Forward { bucket: record.bucket, entries: entries.clone() },
                    None,
                );
            }
        }
    }

    pub(super) fn handle_resolved(&mut self, sender: &ProviderId, mut ids: Vec<Digest>) {
        let Some(transfer) = &mut self.transfer else { return };
        let Some(index) = transfer.record.and_then(|record| record.primaries.get_index(sender).ok()) else { return };
        ids.retain(|id| self.queue.get(id).is_some());
        ids.sort_unstable();
        ids.dedup();
        ids.shrink_to_fit();
        transfer.resolved_ids[index] = ids;
        let count_reports = |id| transfer.resolved_ids.iter().filter(|ids| ids.binary_search(&id).is_ok()).count();
        self.queue.retain(|id, queued| count_reports(*id) < 2 || !queued.tokens.is_empty());
    }

    fn needs_transfer(&self) -> bool {
        !self.is_active() && self.queue.iter().any(|(_, queued)| queued.is_promised)
    }
}
