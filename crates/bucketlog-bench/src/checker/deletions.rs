//! Checks that exactly the blobs that clients deleted are gone.

use std::collections::HashMap;

use super::runs::is_target_collapsed;
use super::{LogEntry, ViolationKind, Violations};
use crate::history::{Operation, OperationKind, Outcome};

/// Checks each read of one bucket against the deletion of the entry that it returned.
pub(super) fn check_deleted_reads(operations: &[Operation], violations: &mut Violations) {
    let deletions = list_deletions(operations);
    let writes = list_saved_writes(operations, operations.iter().any(Operation::is_collapsed));
    for read in operations.iter().filter(|operation| !operation.is_append() && operation.has_entry()) {
        // The final log shows whether a collapsed entry that is no saved blob may be missing.
        if read.is_collapsed() && writes.get(&read.sequence).is_none_or(|write| write.deleted_sequence.is_some()) {
            continue;
        }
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
    let writes = list_saved_writes(operations, log.iter().any(|entry| entry.run.is_some()));
    for (sequence, entry) in (0..).zip(log) {
        // `check_runs` counts the collapsed entries that are no saved write.
        if entry.run.is_some() && writes.get(&sequence).is_none_or(|write| is_target_collapsed(log, write)) {
            continue;
        }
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

/// Returns the saved writes by their sequence numbers, or none unless `is_needed`.
fn list_saved_writes(operations: &[Operation], is_needed: bool) -> HashMap<u64, &Operation> {
    operations.iter().filter(|write| is_needed && write.is_saved()).map(|write| (write.sequence, write)).collect()
}
