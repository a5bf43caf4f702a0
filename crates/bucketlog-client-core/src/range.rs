//! The verification of a read's entries.

use std::sync::Arc;

use bucketlog_proof::error::check_limit;
use bucketlog_proof::{Checkpoint, CollapsedRun, EntryHeader, LogRange, RangeEntry, VerifiedCheckpoint, VerifyError};
use bytes::Bytes;

use crate::{Prefix, Query};

/// An entry that is verified to be saved.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LogEntry {
    /// The entry's index in the log.
    pub sequence: u64,
    /// The entry's header, whose `kind` distinguishes ciphertext from policies and deletions.
    pub header: EntryHeader,
    /// The bytes that were appended, or none if the entry is deleted.
    pub blob: Bytes,
    /// The sequence number of a delete entry that is verified to have released the blob.
    pub deleted_by: Option<u64>,
    /// Set if a collapse entry, which `deleted_by` then names, has removed the entry. Its `header` is then all zeros.
    pub collapsed_run: Option<Arc<CollapsedRun>>,
    /// A checkpoint that is verified to contain the entry.
    pub checkpoint: Checkpoint,
}

impl LogEntry {
    /// Converts an entry of a range that was verified against `checkpoint`.
    pub fn new(RangeEntry { sequence, entry, deleted_by, collapsed_run }: RangeEntry, checkpoint: Checkpoint) -> Self {
        Self { sequence, header: entry.header, blob: entry.blob, deleted_by, collapsed_run, checkpoint }
    }
}

/// Verifies a range that must not be empty, and adds the trees at both of its ends to `prefixes`.
pub(crate) fn verify_range(
    range: Option<LogRange>,
    verified: &VerifiedCheckpoint,
    query: Query,
    prefixes: &mut Vec<Prefix>,
) -> Result<Vec<LogEntry>, VerifyError> {
    let range = range.filter(|range| !range.is_empty()).ok_or_else(|| VerifyError::Malformed {
        format: "read response",
        reason: format!("entry {} is missing", query.first_sequence),
    })?;
    check_limit("entry count", range.entries.len(), query.max_count.try_into().unwrap_or(usize::MAX))?;
    let end = range.verify(verified, query.first_sequence)?;
    prefixes
        .extend([&range.start, &end].map(|end| Prefix { size: end.frontier.size(), root: Some(end.frontier.root()) }));
    let checkpoint = *verified.checkpoint();
    let entries = range.into_entries(query.first_sequence..query.first_sequence.saturating_add(query.max_count));
    Ok(entries.into_iter().map(|entry| LogEntry::new(entry, checkpoint)).collect())
}
