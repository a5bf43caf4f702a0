//! Checks that collapsed runs hide only what clients deleted, and that every sequence number in them is accounted for.

use std::collections::HashSet;
use std::ops::Range;

use super::{LogEntry, ViolationKind, Violations};
use crate::history::{Hash, Operation, Outcome};

const COLLAPSE_KIND: u8 = 3;

/// What a primary keeps of consecutive collapsed entries.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Run {
    pub sequences: Range<u64>,
    /// The byte offset after the run.
    pub end_offset: u64,
    /// The hashes of the largest perfect subtrees that cover `sequences`, from left to right.
    pub subtrees: Vec<Hash>,
}

impl LogEntry {
    /// Returns a collapse entry's number among the collapse entries of its log, from 1.
    pub fn get_collapse_number(&self) -> Option<u64> {
        (self.kind == COLLAPSE_KIND).then(|| u128::from_be_bytes(self.write_id) as u64 % (1 << 40))
    }
}

/// Returns the number of collapse entries that `log` has ever had. The last one is never collapsed.
pub(super) fn count_collapse_entries(log: &[LogEntry]) -> u64 {
    log.iter().rev().find_map(LogEntry::get_collapse_number).unwrap_or(0)
}

/// Checks the collapsed entries at which no client saw a write saved.
///
/// Clients delete only blobs that they saw saved. So each must be an earlier collapse entry, or a delete entry whose
/// client gave up. Any further one is a lost write or a replay.
pub(super) fn check_runs(
    provider_index: usize,
    log: &[LogEntry],
    operations: &[Operation],
    violations: &mut Violations,
) {
    let numbers: Vec<u64> = log.iter().filter_map(LogEntry::get_collapse_number).collect();
    if numbers.is_empty() && log.iter().all(|entry| entry.run.is_none()) {
        return;
    }
    if numbers.first().is_none_or(|number| *number == 0) || !numbers.is_sorted_by(|left, right| left < right) {
        let description = format!("provider-{provider_index} has collapse entries with the numbers {numbers:?}");
        return violations.add(ViolationKind::WrongAnswer, description);
    }
    let saved: HashSet<u64> = operations.iter().filter(|write| write.is_saved()).map(|write| write.sequence).collect();
    let actual = (0..).zip(log).filter(|(sequence, entry)| entry.run.is_some() && !saved.contains(sequence)).count();
    let is_hidden_deletion = |write: &&Operation| {
        matches!(write.outcome, Outcome::Unavailable | Outcome::Failed)
            && is_target_collapsed(log, write)
            && log.iter().all(|entry| entry.blob_hash != write.blob_hash)
    };
    let expected =
        count_collapse_entries(log) as usize - numbers.len() + operations.iter().filter(is_hidden_deletion).count();
    if actual != expected {
        let description = format!(
            "provider-{provider_index} has collapsed {actual} entries that no client saw saved, expected {expected}"
        );
        violations.add(ViolationKind::Gap, description);
    }
}

/// Returns true if `write` appends a delete entry whose blob `log` has collapsed. Only then may it be collapsed too.
pub(super) fn is_target_collapsed(log: &[LogEntry], write: &Operation) -> bool {
    let target = write.deleted_sequence.filter(|_| write.is_append()).and_then(|sequence| log.get(sequence as usize));
    target.is_some_and(|target| target.run.is_some())
}
