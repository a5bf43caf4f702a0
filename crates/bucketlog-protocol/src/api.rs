//! Requests that a provider answers, and the reads that answer them.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_proof::limits::MAX_RANGE_DELETIONS;
pub use bucketlog_proof::limits::MAX_RANGE_ENTRIES;
use bucketlog_proof::market::LimitError;
use bucketlog_proof::mmr::{prove_consistency, prove_inclusion};
use bucketlog_proof::{
    BucketId, DeletionProof, Entry, EntryHeader, EntryProof, Frontier, LogPosition, LogRange, Receipt, SignedCheckpoint,
};

use crate::storage::StoredEntry;
use crate::{LogReader, StorageError};

/// The most blob bytes in one range, apart from its last entry.
pub const MAX_RANGE_BYTES: usize = 2 << 20;

/// An append gets any number of receipts, and then one final reply.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum AppendReply {
    Acknowledged(Receipt),
    Saved { checkpoint: SignedCheckpoint, proof: EntryProof },
    Refused(Refusal),
}

/// A provider's unverified reason for not serving a request. A refused append may still be saved by another primary.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
pub enum Refusal {
    #[error("the provider does not hold this bucket")]
    UnknownBucket,
    #[error("the key is not authorized for this bucket")]
    Unauthorized,
    #[error("the request is invalid: {0}")]
    Invalid(String),
    #[error("the provider is overloaded or its disk is full; retry later")]
    Overloaded,
    #[error("the provider cannot reach enough primaries; retry later")]
    NoQuorum,
    #[error("the provider is catching up on this bucket; retry at another primary")]
    CatchingUp,
    #[error("the bucket has moved to other primaries; get its current epoch from the ledger")]
    Moved,
    #[error("the provider is still copying this bucket for a migration, and has {size} entries of {byte_count} bytes")]
    Copying { size: u64, byte_count: u64 },
    #[error(transparent)]
    Limit(#[from] LimitError),
}

/// A primary's request for the entries that it lacks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct FetchRequest {
    pub bucket: BucketId,
    pub first_sequence: u64,
    pub max_count: u64,
}

/// A provider's latest checkpoint and a range of the entries below it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct FetchResponse<R = LogRange> {
    /// `None` before the bucket's first round.
    pub checkpoint: Option<SignedCheckpoint>,
    /// `None` if the checkpoint has no entry at `first_sequence`, or if the provider is catching up and cannot yet
    /// prove that entry's deletion.
    pub range: Option<R>,
}

impl FetchResponse {
    /// Converts the range for the wire, or for [`crate::Input::Fetched`].
    pub fn convert_range<R: From<LogRange>>(self) -> FetchResponse<R> {
        FetchResponse { checkpoint: self.checkpoint, range: self.range.map(R::from) }
    }
}

/// Reads the latest checkpoint and up to `max_count` entries from `first_sequence` on.
pub fn read_range(
    reader: &impl LogReader,
    bucket: &BucketId,
    first_sequence: u64,
    max_count: u64,
) -> Result<FetchResponse, StorageError> {
    read_limited_range(reader, bucket, first_sequence, max_count, MAX_RANGE_BYTES)
}

/// Like [`read_range`], but ends with the entry at which the blobs reach `max_bytes`.
pub fn read_limited_range(
    reader: &impl LogReader,
    bucket: &BucketId,
    first_sequence: u64,
    max_count: u64,
    max_bytes: usize,
) -> Result<FetchResponse, StorageError> {
    let get_size = |signed: &Option<SignedCheckpoint>| signed.as_ref().map_or(0, |signed| signed.checkpoint.size);
    let mut checkpoint = reader.get_checkpoint(bucket)?;
    let end = first_sequence.saturating_add(max_count.min(MAX_RANGE_ENTRIES)).min(get_size(&checkpoint));
    if first_sequence >= end {
        return Ok(FetchResponse { checkpoint, range: None });
    }
    let mut stored = reader.read_entries(bucket, first_sequence..end, max_bytes.min(MAX_RANGE_BYTES))?;
    // A delete entry may have been committed since the checkpoint was read.
    if stored.iter().any(|stored| stored.deleted_by >= Some(get_size(&checkpoint))) {
        checkpoint = reader.get_checkpoint(bucket)?;
    }
    let size = get_size(&checkpoint);
    let mut deleting_sequences = BTreeSet::new();
    let is_provable = |stored: &&StoredEntry| {
        let Some(sequence) = stored.deleted_by else { return true };
        let has_space = deleting_sequences.len() < MAX_RANGE_DELETIONS;
        deleting_sequences.contains(&sequence) || (sequence < size && has_space && deleting_sequences.insert(sequence))
    };
    stored.truncate(stored.iter().take_while(is_provable).count());
    if stored.is_empty() || end > size {
        return Ok(FetchResponse { checkpoint, range: None });
    }
    let prove = |sequence| prove_deletion(reader, bucket, sequence, size);
    let deletions = deleting_sequences.into_iter().map(prove).collect::<Result<_, _>>()?;
    let get_node = |node| reader.get_node(bucket, node);
    let start = LogPosition { frontier: Frontier::load(first_sequence, get_node)?, byte_count: stored[0].byte_offset };
    let path = prove_consistency(first_sequence + stored.len() as u64, size, get_node)?;
    let entries = stored.into_iter().map(|stored| stored.entry).collect();
    Ok(FetchResponse { checkpoint, range: Some(LogRange { start, entries, runs: Vec::new(), deletions, path }) })
}

/// Returns the header of entry `sequence` and its proof in the log of `size` entries. Requires `sequence < size`.
pub fn prove_entry(
    reader: &impl LogReader,
    bucket: &BucketId,
    sequence: u64,
    size: u64,
) -> Result<(EntryHeader, EntryProof), StorageError> {
    read_with_proof(reader, bucket, sequence, size).map(|(entry, proof)| (entry.header, proof))
}

/// Proves the delete entry at `sequence` in the log of `size` entries. Requires `sequence < size`.
pub fn prove_deletion(
    reader: &impl LogReader,
    bucket: &BucketId,
    sequence: u64,
    size: u64,
) -> Result<DeletionProof, StorageError> {
    read_with_proof(reader, bucket, sequence, size).map(|(entry, proof)| DeletionProof { entry, proof })
}

fn read_with_proof(
    reader: &impl LogReader,
    bucket: &BucketId,
    sequence: u64,
    size: u64,
) -> Result<(Entry, EntryProof), StorageError> {
    let stored = reader.read_entries(bucket, sequence..sequence + 1, 0)?.swap_remove(0);
    let path = prove_inclusion(sequence, size, |node| reader.get_node(bucket, node))?;
    Ok((stored.entry, EntryProof { sequence, byte_offset: stored.byte_offset, path }))
}
