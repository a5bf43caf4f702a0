//! Checks that exactly the blobs that clients deleted are gone.

use std::collections::HashMap;

use super::{LogEntry, ViolationKind, Violations};
use crate::history::{Operation, OperationKind, Outcome};

/// Checks each read of one bucket against the deletion of the entry that it returned.
pub(super) fn check_deleted_reads(operations: &[Operation], violations: &mut Violations) {
    let deletions = list_deletions(operations);
    for read in operations.iter().filter(|operation| !operation.is_append() && operation.has_entry()) {
        let (Operation { kind, sequence, start_us, .. }, deletion) = (read, deletions.get(&read.sequence));
        let is_known = |deletion: &&Operation| {
            let is_visible = deletion.device == read.device || *kind == OperationKind::ReadFresh;
            deletion.is_saved() && deletion.end_us < *start_us && is_visible
        };
        if read.deleted_sequence.is_some() && deletion.is_none_or(|deletion| deletion.start_us > read.end_us) {
            let description = format!("{kind:?} at {start_us} us found entry {sequence} deleted before any deletion");
            violations.add(ViolationKind::LostWrite, description);
        } else if read.deleted_sequence.is_none() && deletion.is_some_and(is_known) {
            let description = format!("{kind:?} at {start_us} us returned the deleted blob of entry {sequence}");
            violations.add(ViolationKind::StaleRead, description);
        }
    }
}

/// Checks a log that was read back after all operations had ended.
pub(super) fn check_deleted_entries(
    provider_index: usize,
    log: &[LogEntry],
    operations: &[Operation],
    violations: &mut Violations,
) {
    let deletions = list_deletions(operations);
    for (sequence, entry) in (0..).zip(log) {
        let deletion = deletions.get(&sequence);
        if entry.is_deleted && deletion.is_none() {
            let description =
                format!("provider-{provider_index} shows entry {sequence} as deleted, but no client deleted it");
            violations.add(ViolationKind::LostWrite, description);
        } else if !entry.is_deleted && deletion.is_some_and(|deletion| deletion.is_saved()) {
            let description = format!("provider-{provider_index} returns the deleted blob of entry {sequence}");
            violations.add(ViolationKind::WrongAnswer, description);
        }
    }
}

/// Returns the deletions that were sent, by the sequence number of their blob. Each blob has at most one.
fn list_deletions(operations: &[Operation]) -> HashMap<u64, &Operation> {
    let sent = operations.iter().filter(|operation| operation.is_append() && operation.outcome != Outcome::Dropped);
    sent.filter_map(|operation| Some((operation.deleted_sequence?, operation))).collect()
}
