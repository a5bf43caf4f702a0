//! Honors the receipts of a provider that has left a bucket.
//!
//! It keeps their entries on disk and forwards them to the primaries that the ledger names, until two of those report
//! each entry as saved or invalid. At most one of the two is Byzantine.

use bucketlog_proof::dispute::DISPUTE_WINDOW_MS;
use bucketlog_proof::{BucketRecord, Digest, ProviderId};

use crate::queue::EntryQueue;
use crate::send_window::TransmissionStatus;
use crate::timing::Timeouts;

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
    pub fn new(now_us: u64) -> Box<Self> {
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

    pub fn is_expired(&self, now_us: u64) -> bool {
        self.expiry_us <= now_us
    }

    /// Returns true if an attempt is due, and then schedules the next.
    pub fn start_due_attempt(&mut self, timeouts: &Timeouts, now_us: u64) -> bool {
        let is_due = self.retry_us <= now_us;
        if is_due {
            self.attempt_count += 1;
            self.retry_us = now_us + timeouts.get_backoff_us(self.attempt_count);
        }
        is_due
    }

    /// Adopts `record` if its epoch is the latest. Returns its primaries, each with its latest `Forward`.
    pub fn select_primaries(
        &mut self,
        record: BucketRecord,
    ) -> impl Iterator<Item = (ProviderId, &mut TransmissionStatus)> {
        if self.record.is_none_or(|known| known.epoch < record.epoch) {
            (self.record, self.resolved_ids) = (Some(record), Default::default());
            self.transmissions = Default::default();
        }
        record.primaries.0.into_iter().zip(&mut self.transmissions)
    }

    pub fn handle_resolved(&mut self, sender: &ProviderId, mut ids: Vec<Digest>, queue: &mut EntryQueue) {
        let Some(index) = self.record.and_then(|record| record.primaries.get_index(sender).ok()) else { return };
        ids.retain(|id| queue.get(id).is_some());
        ids.sort_unstable();
        ids.dedup();
        ids.shrink_to_fit();
        self.resolved_ids[index] = ids;
        let count_reports = |id| self.resolved_ids.iter().filter(|ids| ids.binary_search(&id).is_ok()).count();
        queue.retain(|id, queued| count_reports(*id) < 2 || !queued.tokens.is_empty());
    }
}
