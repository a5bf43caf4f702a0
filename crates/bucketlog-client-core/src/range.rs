//! The verification of a read's entries.

use bucketlog_proof::error::check_limit;
use bucketlog_proof::{Checkpoint, EntryHeader, LogRange, VerifiedCheckpoint, VerifyError};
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
    /// A checkpoint that is verified to contain the entry.
    pub checkpoint: Checkpoint,
}

/// Verifies a range that must not be empty, and adds the trees at both of its ends to `prefixes`.
pub(crate) fn verify_range(
    range: Option<LogRange>,
    verified: &VerifiedCheckpoint,
    query: Query,
    prefixes: &mut Vec<Prefix>,
) -> Result<Vec<LogEntry>, VerifyError> {
    let range = range.filter(|range| !range.entries.is_empty()).ok_or_else(|| VerifyError::Malformed {
        format: "read response",
        reason: format!("entry {} is missing", query.first_sequence),
    })?;
    check_limit("entry count", range.entries.len(), query.max_count.try_into().unwrap_or(usize::MAX))?;
    let end = range.verify(verified, query.first_sequence)?;
    prefixes.extend([&range.start, &end].map(|end| Prefix { size: end.frontier.size(), root: end.frontier.root() }));
    let checkpoint = *verified.checkpoint();
    let deleting_sequences = range.list_deleting_sequences();
    let entries = range.entries.into_iter().zip(deleting_sequences).zip(query.first_sequence..);
    Ok(entries
        .map(|((entry, deleted_by), sequence)| LogEntry {
            sequence,
            header: entry.header,
            blob: entry.blob,
            deleted_by,
            checkpoint,
        })
        .collect())
}
