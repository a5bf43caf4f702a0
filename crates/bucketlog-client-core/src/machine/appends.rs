//! Applies the verified receipts and saved replies of appends.

use std::time::Duration;

use bucketlog_proof::dispute::DISPUTE_WINDOW_MS;
use bucketlog_proof::{EntryKind, ProviderId, Receipt};
use bucketlog_protocol::api::Refusal;

use super::operation::{PendingOperation, Purpose};
use super::{ClientCore, Completion, get_bucket_key};
use crate::timing::{MIN_BYTES_PER_SECOND, SLOW_APPEND_DELAY};
use crate::{
    Answer, CheckpointUpdate, Event, Fork, KnownCheckpoint, Operation, OperationError, OperationId, Query, Saved,
    Target, Task, VerifiedTree,
};

/// Saved replies whose sequence numbers a known checkpoint already assigns.
///
/// Repeated appends and reordered replies have such numbers, and only a consistency proof tells them from a fork.
pub(super) struct Overlap {
    pub known: KnownCheckpoint,
    pub received: KnownCheckpoint,
    /// One more than the highest sequence number in `appends`.
    pub end_sequence: u64,
    appends: Vec<(OperationId, Saved)>,
    /// The read that checks them.
    request: Operation,
}

impl PendingOperation {
    /// Records that `provider` may hold the entry of an append. A policy entry needs no record, because a grant takes its
    /// version.
    pub(super) fn record_entry_copy(&mut self, provider: ProviderId, now: Duration) {
        if matches!(&self.request.task, Task::Append { entry, .. } if entry.entry.header.kind != EntryKind::Policy) {
            self.retries.failures.unanswered.add_copy(provider, now);
        }
    }
}

impl ClientCore {
    pub(super) fn accept_receipt(&mut self, operation: &mut PendingOperation, receipt: Receipt) {
        operation.record_entry_copy(receipt.proposal.proposer, self.now);
        // A backdated receipt counts as none, or a provider could date its receipts so that they cannot be disputed.
        // With a finished round in it, a policy or a full quota that has ended since would dismiss its dispute.
        let is_backdated = self.unix_ms.saturating_sub(receipt.proposal.time_ms) > DISPUTE_WINDOW_MS / 2
            || receipt.proposal.round <= operation.start_round;
        let key = (receipt.proposal.epoch, receipt.proposal.proposer);
        if !is_backdated && !operation.receipts.contains(&key) {
            // An append that has waited for its admission would otherwise time out just before it is saved.
            if operation.receipts.is_empty() {
                (operation.progress_at, operation.receipt_overdue_at) = (self.now, Some(self.now + SLOW_APPEND_DELAY));
            }
            operation.receipts.push(key);
            self.push_event(operation.id, Event::Acknowledged(receipt), None);
        }
    }

    pub(super) fn accept_saved(
        &mut self,
        operation: &mut PendingOperation,
        saved: Saved,
        tree: VerifiedTree,
    ) -> Completion {
        self.restart_queued_timeouts(operation);
        let received = *saved.checkpoint.checkpoint();
        let bucket = operation.request.bucket.lock();
        let known = bucket.known.find_overlap(&received, saved.sequence);
        let known = known.filter(|_| bucket.known.check_checkpoint(&received, &tree.prefixes).is_ok());
        let check_id = bucket.consistency_check;
        drop(bucket);
        let running_check = check_id.and_then(|id| self.operations.get_mut(&id)).map(|check| &mut check.purpose);
        let Some(known) = known else {
            let (result, update) = self.record_checkpoint(operation, saved.checkpoint.signed(), tree);
            return Completion { result: result.map(|()| Answer::Saved(saved)).map_err(Into::into), update };
        };
        let (append, end_sequence) = ((operation.id, saved.clone()), saved.sequence + 1);
        let received = tree.to_known_checkpoint(received);
        match running_check {
            Some(Purpose::Consistency(Some(overlap))) if (&overlap.known, &overlap.received) == (&known, &received) => {
                overlap.end_sequence = overlap.end_sequence.max(end_sequence);
                overlap.appends.push(append);
            }
            _ => {
                let overlap =
                    Overlap { known, received, end_sequence, appends: vec![append], request: build_check(operation) };
                self.start_consistency_check(build_check(operation), overlap);
            }
        }
        // The check now reports the result to the application.
        operation.purpose = Purpose::Consistency(None);
        Completion { result: Ok(Answer::Saved(saved)), update: None }
    }

    /// Counts the slow upload `saved` as progress of the bucket's other appends, which share the primaries' links with it.
    ///
    /// An upload that began a timeout after an append does not count, so no primary can hold that one back forever.
    fn restart_queued_timeouts(&mut self, saved: &PendingOperation) {
        let Task::Append { entry, .. } = &saved.request.task else { return };
        if !saved.is_slow || (entry.entry.blob.len() as u64) < MIN_BYTES_PER_SECOND * SLOW_APPEND_DELAY.as_secs() {
            return;
        }
        let key = get_bucket_key(&saved.request.bucket);
        for (_, id) in self.bucket_operations.range((key, OperationId(0))..=(key, OperationId(u64::MAX))) {
            let Some(other) = self.operations.get_mut(id) else { continue };
            if let Task::Append { entry: queued, .. } = &other.request.task
                && queued.entry.header.bucket == entry.entry.header.bucket
                && saved.started_at < other.started_at + self.config.append_timeout
            {
                other.progress_at = self.now;
            }
        }
    }

    pub(super) fn finish_overlapping_appends(
        &mut self,
        Overlap { request, known, received, end_sequence, mut appends }: Overlap,
        result: Result<Answer, OperationError>,
        update: Option<CheckpointUpdate>,
    ) {
        if matches!(result, Err(OperationError::Refused(Refusal::Expired { .. }))) {
            // Only the last append is known to be collapsed, so the others need another check.
            let earlier = Vec::from_iter(appends.extract_if(.., |(_, saved)| saved.sequence + 1 < end_sequence));
            if let Some(end_sequence) = earlier.iter().map(|(_, saved)| saved.sequence + 1).max() {
                let overlap = Overlap {
                    known: known.clone(),
                    received: received.clone(),
                    end_sequence,
                    appends: earlier,
                    request: request.clone(),
                };
                self.start_consistency_check(request, overlap);
            }
        }
        let result = match result {
            // Two primaries cannot prove that two co-signed checkpoints are of one log, and an honest one could.
            Err(OperationError::Invalid(_)) => {
                Err(Fork { known: Box::new(known.checkpoint), received: Box::new(received.checkpoint) }.into())
            }
            result => result.map(drop),
        };
        for (id, saved) in appends {
            self.push_event(id, Event::Finished(result.clone().map(|()| Answer::Saved(saved))), update.clone());
        }
    }

    fn start_consistency_check(&mut self, request: Operation, overlap: Overlap) {
        let id = self.allocate_internal_id();
        request.bucket.lock().consistency_check = Some(id);
        self.insert_operation(id, request, Purpose::Consistency(Some(Box::new(overlap))));
    }
}

fn build_check(append: &PendingOperation) -> Operation {
    append.derive_request(Task::Read(Query::default()), Target::Primaries)
}
