//! Checks of the logs that a bucket's primaries return after the run.

use std::collections::HashMap;
use std::sync::Arc;

use sha2::{Digest, Sha256};

use super::deletions::check_deleted_entries;
use super::epochs::{Epoch, check_seals};
use super::operations::get_observed_size;
use super::runs::{Run, check_runs, count_collapse_entries, is_target_collapsed};
use super::statements::{SignedStatement, StatementKind};
use super::{ViolationKind, Violations};
use crate::history::{Hash, Operation, Outcome};

/// An entry as it was read back. Unless it is deleted, `blob_length` and `blob_hash` describe the returned bytes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LogEntry {
    pub kind: u8,
    pub is_deleted: bool,
    pub write_id: [u8; 16],
    pub writer: [u8; 32],
    pub blob_length: u32,
    pub blob_hash: Hash,
    /// Set if the entry is collapsed. It is then deleted, and its other fields are zeros.
    pub run: Option<Arc<Run>>,
}

impl LogEntry {
    /// Two replicas may have been read on either side of a delete or collapse entry.
    fn conflicts_with(&self, other: &Self) -> bool {
        self.run.is_none() && other.run.is_none() && *other != Self { is_deleted: other.is_deleted, ..self.clone() }
    }
}

#[derive(Clone, Debug)]
pub struct ReplicaLog {
    pub provider_index: usize,
    /// All entries, or the reason why the provider did not return them.
    pub entries: Result<Vec<LogEntry>, String>,
}

/// Checks that every replica holds every saved write, and that every root that a client verified or an honest
/// provider signed is a prefix root of the longest replica.
pub fn check_replicas(
    bucket: &Hash,
    replicas: &[ReplicaLog],
    operations: &[Operation],
    statements: &[SignedStatement],
    epochs: &[Epoch],
    violations: &mut Violations,
) {
    let log = get_longest_log(replicas).unwrap_or_default();
    let observed_size = get_observed_size(operations);
    let is_readable = log.len() as u64 >= observed_size;
    let roots = list_prefix_roots(bucket, log);
    let is_conflicting =
        |size: u64, root: &[u8]| matches!(roots.get(size as usize), Some(Some(own)) if !own.starts_with(root));
    let has_other_root = |entries: &[LogEntry]| {
        entries.iter().chain(log).any(|entry| entry.run.is_some())
            && (0..)
                .zip(list_prefix_roots(bucket, entries))
                .any(|(size, root)| root.is_some_and(|root| is_conflicting(size, &root)))
    };
    for ReplicaLog { provider_index, entries } in replicas {
        match entries {
            Err(reason) => {
                let kind = if is_readable { ViolationKind::UnreadableReplica } else { ViolationKind::LostWrite };
                violations.add(kind, format!("provider-{provider_index} returns no log: {reason}"));
            }
            Ok(entries) if (entries.len() as u64) < observed_size => {
                let description = format!("provider-{provider_index} has {} of {observed_size} entries", entries.len());
                violations.add(ViolationKind::LostWrite, description);
            }
            Ok(entries)
                if entries.iter().zip(log).any(|(entry, other)| entry.conflicts_with(other))
                    || has_other_root(entries) =>
            {
                violations.add(ViolationKind::Fork, format!("provider-{provider_index} has a different log"));
            }
            Ok(entries) => {
                check_deleted_entries(*provider_index, entries, operations, violations);
                check_runs(*provider_index, entries, operations, violations);
            }
        }
    }
    check_entries(log, operations, violations);

    if get_longest_log(replicas).is_some() {
        check_seals(epochs, &roots, violations);
    }
    // No root is left of a size inside a run, so there the clients' roots are compared with the signed ones.
    let mut collapsed_roots = HashMap::new();
    for Operation { size, root, .. } in operations.iter().filter(|operation| operation.has_checkpoint()) {
        if roots.get(*size as usize) == Some(&None) {
            collapsed_roots.insert(*size, root);
        } else if is_conflicting(*size, root) {
            violations.add(ViolationKind::Fork, format!("a verified root of size {size} is not in the final log"));
        }
    }
    for statement in statements.iter().filter(|statement| statement.kind == StatementKind::Checkpoint) {
        let SignedStatement { provider_index, size, digest, .. } = statement;
        if is_conflicting(*size, digest) || collapsed_roots.get(size).is_some_and(|root| !root.starts_with(digest)) {
            let description = format!("provider-{provider_index} signed a root of size {size} not in the final log");
            violations.add(ViolationKind::Equivocation, description);
        }
    }
}

fn get_longest_log(replicas: &[ReplicaLog]) -> Option<&[LogEntry]> {
    replicas.iter().filter_map(|replica| replica.entries.as_deref().ok()).max_by_key(|entries| entries.len())
}

/// Returns the number of collapse entries that were ever appended to the final log.
pub fn count_collapses(replicas: &[ReplicaLog]) -> u64 {
    get_longest_log(replicas).map_or(0, count_collapse_entries)
}

/// Returns the last sequence number at which the final log has the blob of `write`.
pub fn find_sequence(replicas: &[ReplicaLog], write: &Operation) -> Option<u64> {
    get_longest_log(replicas)?.iter().rposition(|entry| entry.blob_hash == write.blob_hash).map(|index| index as u64)
}

/// Lists the writes that have a receipt and are not in the final log.
pub fn list_unhonored_receipts(replicas: &[ReplicaLog], operations: &[Operation]) -> Vec<Operation> {
    let Some(log) = get_longest_log(replicas) else { return Vec::new() };
    let is_unhonored = |operation: &&Operation| {
        operation.receipt_latency_us.is_some()
            && !operation.is_saved()
            && !is_target_collapsed(log, operation)
            && log.iter().all(|entry| entry.blob_hash != operation.blob_hash)
    };
    operations.iter().filter(is_unhonored).copied().collect()
}

fn check_entries(log: &[LogEntry], operations: &[Operation], violations: &mut Violations) {
    // Short blobs can be equal, so a hash may occur once for each write that sent it.
    let mut remaining_counts: HashMap<&Hash, u64> = HashMap::new();
    for operation in operations {
        if operation.is_append() && operation.outcome != Outcome::Dropped {
            let saved_entry = log.get(operation.sequence as usize).filter(|_| operation.is_saved());
            *remaining_counts.entry(&operation.blob_hash).or_default() +=
                u64::from(saved_entry.is_none_or(|entry| entry.run.is_none()));
        }
        let Operation { kind, sequence, blob_hash, .. } = operation;
        if operation.has_entry()
            && log.get(*sequence as usize).is_some_and(|entry| entry.run.is_none() && entry.blob_hash != *blob_hash)
        {
            let violation = if operation.is_append() { ViolationKind::LostWrite } else { ViolationKind::WrongAnswer };
            violations.add(violation, format!("the blob of {kind:?} at sequence {sequence} is not in the final log"));
        }
    }
    for (sequence, entry) in log.iter().enumerate() {
        if entry.run.is_some() || entry.get_collapse_number().is_some() {
            continue;
        }
        match remaining_counts.get_mut(&entry.blob_hash) {
            None => violations.add(ViolationKind::WrongAnswer, format!("no client wrote entry {sequence}")),
            Some(0) => violations.add(ViolationKind::Duplicate, format!("entry {sequence} repeats an earlier write")),
            Some(count) => *count -= 1,
        }
    }
}

/// Returns the RFC 6962 root of each prefix of `log`, indexed by size. A prefix that ends inside a run's subtree has none.
pub(super) fn list_prefix_roots(bucket: &Hash, log: &[LogEntry]) -> Vec<Option<Hash>> {
    let mut tree = PrefixRoots { roots: vec![Some(hash_parts(&[]))], peaks: Vec::new() };
    let mut byte_offset = 0u64;
    for (sequence, LogEntry { kind, write_id, writer, blob_length, blob_hash, run, .. }) in (0u64..).zip(log) {
        if let Some(run) = run.as_ref().filter(|run| run.sequences.start == sequence) {
            for subtree in &run.subtrees {
                tree.append_subtree(
                    (run.sequences.end - tree.get_size()).ilog2().min(tree.get_size().trailing_zeros()),
                    *subtree,
                );
            }
            byte_offset = run.end_offset;
        } else if run.is_none() {
            let length = blob_length.to_le_bytes();
            let entry_id =
                hash_parts(&[b"bucketlog/entry/1\0", bucket, &[*kind], write_id, writer, &length, blob_hash]);
            tree.append_subtree(
                0,
                hash_parts(&[&[0, 1], bucket, &sequence.to_le_bytes(), &byte_offset.to_le_bytes(), &entry_id]),
            );
            byte_offset += u64::from(*blob_length);
        }
    }
    tree.roots
}

struct PrefixRoots {
    roots: Vec<Option<Hash>>,
    peaks: Vec<Hash>,
}

impl PrefixRoots {
    fn get_size(&self) -> u64 {
        self.roots.len() as u64 - 1
    }

    fn append_subtree(&mut self, level: u32, hash: Hash) {
        let merge = |right: Hash, left: &Hash| hash_parts(&[&[1], left, &right]);
        let first_merged_index = self.peaks.len() - (self.get_size() >> level).trailing_ones() as usize;
        let peak = self.peaks.drain(first_merged_index..).rfold(hash, |right, left| merge(right, &left));
        self.roots.extend(std::iter::repeat_n(None, (1 << level) - 1));
        self.roots.push(Some(self.peaks.iter().rfold(peak, merge)));
        self.peaks.push(peak);
    }
}

fn hash_parts(parts: &[&[u8]]) -> Hash {
    parts.iter().fold(Sha256::new(), |hasher, part| hasher.chain_update(part)).finalize().into()
}
