//! Checks that need only the operations of one bucket.

use std::collections::{BTreeMap, BTreeSet};

use super::deletions::check_deleted_reads;
use super::{ViolationKind, Violations};
use crate::history::{Operation, OperationKind, Outcome};

pub const RECEIPT_DEADLINE_US: u64 = 30_000_000;

/// Checks the operations of one bucket that was empty before them, and to which primaries appended `collapse_count` entries.
pub fn check_operations(operations: &[Operation], collapse_count: u64, violations: &mut Violations) {
    let count = count_unexplained_entries(operations);
    if count > collapse_count {
        violations.add(
            ViolationKind::Gap,
            format!("{count} entries are of no write, and {collapse_count} are collapse entries"),
        );
    }
    check_sequences(operations, violations);
    check_roots(operations, violations);
    check_read_order(operations, violations);
    check_deliveries(operations, violations);
    check_deleted_reads(operations, violations);
}

fn check_sequences(operations: &[Operation], violations: &mut Violations) {
    let mut saved_hashes = BTreeMap::new();
    for operation in operations.iter().filter(|operation| operation.is_saved()) {
        if saved_hashes.insert(operation.sequence, &operation.blob_hash).is_some() {
            violations.add(ViolationKind::Duplicate, format!("two writes were saved at {}", operation.sequence));
        }
    }
    for operation in operations {
        let Operation { kind, sequence, size, start_us, .. } = operation;
        let is_correct = match operation.outcome {
            Outcome::Ok if !operation.has_entry() => true,
            Outcome::Ok => {
                sequence < size
                    && saved_hashes
                        .get(sequence)
                        .is_none_or(|hash| **hash == operation.blob_hash || operation.is_collapsed())
                    && (matches!(kind, OperationKind::Append | OperationKind::ReadRandom | OperationKind::Receive)
                        || sequence + 1 == *size)
            }
            Outcome::Empty => *size == 0,
            Outcome::Failed => false,
            Outcome::Unavailable | Outcome::Dropped | Outcome::Aborted | Outcome::Evidence => true,
        };
        if !is_correct {
            let outcome = operation.outcome;
            let description = format!("{kind:?} at {start_us} us: {outcome:?}, sequence {sequence}, size {size}");
            violations.add(ViolationKind::WrongAnswer, description);
        }
    }
}

/// Returns the fewest sequence numbers that belong neither to a saved write nor to one whose outcome is unknown.
pub fn count_unexplained_entries(operations: &[Operation]) -> u64 {
    let is_unknown = |operation: &&Operation| matches!(operation.outcome, Outcome::Unavailable | Outcome::Failed);
    let unknown_count = operations.iter().filter(|operation| operation.is_append()).filter(is_unknown).count();
    let saved: BTreeSet<u64> = operations.iter().filter(|write| write.is_saved()).map(|write| write.sequence).collect();
    get_observed_size(operations).saturating_sub((saved.len() + unknown_count) as u64)
}

/// Returns the largest size of any checkpoint that a client verified.
pub(super) fn get_observed_size(operations: &[Operation]) -> u64 {
    operations.iter().filter(|operation| operation.has_checkpoint()).map(|operation| operation.size).max().unwrap_or(0)
}

fn check_roots(operations: &[Operation], violations: &mut Violations) {
    let mut roots = BTreeMap::new();
    for operation in operations.iter().filter(|operation| operation.has_checkpoint()) {
        if *roots.entry(operation.size).or_insert(&operation.root) != &operation.root {
            violations.add(ViolationKind::Fork, format!("clients verified two roots of size {}", operation.size));
        }
    }
}

/// Checks each operation against those that ended before it started.
fn check_read_order(operations: &[Operation], violations: &mut Violations) {
    let mut by_start: Vec<&Operation> = operations.iter().filter(|operation| operation.has_checkpoint()).collect();
    let mut by_end = by_start.clone();
    by_start.sort_by_key(|operation| operation.start_us);
    by_end.sort_by_key(|operation| operation.end_us);
    let mut ended = by_end.into_iter().peekable();
    let mut bucket_size = 0;
    let mut device_sizes = BTreeMap::new();
    for operation in by_start {
        while let Some(earlier) = ended.next_if(|earlier| earlier.end_us < operation.start_us) {
            bucket_size = earlier.size.max(bucket_size);
            let device_size = device_sizes.entry(earlier.device).or_insert(0);
            *device_size = earlier.size.max(*device_size);
        }
        let Operation { kind, sequence, size, start_us, device, .. } = *operation;
        let (violation, actual, minimum) = match kind {
            OperationKind::Append => (ViolationKind::Fork, sequence, bucket_size),
            // A request that is already fulfilled returns the start of an earlier epoch.
            OperationKind::Migrate => continue,
            OperationKind::Receive => continue,
            OperationKind::ReadFresh | OperationKind::ReadHead | OperationKind::Audit => {
                (ViolationKind::StaleRead, size, bucket_size)
            }
            OperationKind::ReadLatest | OperationKind::ReadRandom => {
                (ViolationKind::StaleRead, size, *device_sizes.get(&device).unwrap_or(&0))
            }
        };
        if actual < minimum {
            let description = format!(
                "{kind:?} by device {device} at {start_us} us returned sequence {sequence} and size {size}, \
                 but size {minimum} was verified before"
            );
            violations.add(violation, description);
        }
    }
}

/// Checks that each subscription delivered every saved entry once and in order. `operations` has them in that order.
fn check_deliveries(operations: &[Operation], violations: &mut Violations) {
    let mut next_sequences = BTreeMap::new();
    for delivery in operations.iter().filter(|operation| operation.kind == OperationKind::Receive) {
        let Operation { device, sequence, .. } = *delivery;
        let next_sequence = next_sequences.entry(device).or_insert(0);
        if !delivery.has_entry() {
            continue;
        }
        let expected = *next_sequence;
        *next_sequence = expected.max(sequence) + 1;
        if sequence != expected {
            let description = format!("subscriber {device} received entry {sequence}, expected {expected}");
            violations.add(ViolationKind::WrongAnswer, description);
        }
    }
    let writes = operations.iter().filter(|operation| operation.is_saved());
    let saved_size = writes.map(|write| write.sequence + 1).max().unwrap_or(0);
    for (device, count) in next_sequences.into_iter().filter(|(_, count)| *count < saved_size) {
        violations
            .add(ViolationKind::StaleRead, format!("subscriber {device} received {count} of {saved_size} entries"));
    }
}

/// Lists the writes and reads that timed out although `has_quorum(start_us, end_us)` held throughout.
pub fn list_timeouts_with_quorum(operations: &[Operation], has_quorum: impl Fn(u64, u64) -> bool) -> Vec<Operation> {
    let is_selected = |operation: &&Operation| {
        operation.outcome == Outcome::Unavailable
            && !matches!(operation.kind, OperationKind::Receive | OperationKind::Migrate | OperationKind::Audit)
            && has_quorum(operation.start_us, operation.end_us)
    };
    operations.iter().filter(is_selected).copied().collect()
}

/// Returns the writes that were not saved within 30 s of their receipt. Such a write is a violation if
/// `has_quorum(start_us, end_us)` says that the bucket could decide rounds throughout that time.
///
/// A write whose client timed out before the deadline counts as saved in time if `find_sequence` locates it in the
/// final log, and a checkpoint that was verified by the deadline includes that sequence number.
pub fn check_receipts(
    operations: &[Operation],
    find_sequence: impl Fn(&Operation) -> Option<u64>,
    has_quorum: impl Fn(u64, u64) -> bool,
    violations: &mut Violations,
) -> Vec<Operation> {
    let mut lapsed_writes = Vec::new();
    for operation in operations {
        let Some(latency_us) = operation.receipt_latency_us else { continue };
        let receipt_us = operation.start_us + u64::from(latency_us);
        let deadline_us = receipt_us + RECEIPT_DEADLINE_US;
        let is_verified_in_time = |sequence| {
            operations
                .iter()
                .any(|other| other.has_checkpoint() && other.size > sequence && other.end_us <= deadline_us)
        };
        if operation.end_us <= deadline_us
            && (operation.is_saved() || find_sequence(operation).is_some_and(is_verified_in_time))
        {
            continue;
        }
        lapsed_writes.push(*operation);
        if has_quorum(receipt_us, deadline_us) {
            let Operation { outcome, end_us, .. } = operation;
            let description = format!("the write with a receipt at {receipt_us} us ended at {end_us} us: {outcome:?}");
            violations.add(ViolationKind::LapsedReceipt, description);
        }
    }
    lapsed_writes
}
