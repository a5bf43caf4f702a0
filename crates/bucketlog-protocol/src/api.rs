//! Requests that a provider answers, and the reads that answer them.

use std::collections::{BTreeSet, hash_map};
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_proof::limits::MAX_RANGE_DELETIONS;
pub use bucketlog_proof::limits::MAX_RANGE_ENTRIES;
use bucketlog_proof::market::LimitError;
use bucketlog_proof::mmr::{list_aligned_subtrees, prove_consistency, prove_inclusion, round_up_to_peak};
use bucketlog_proof::{
    BucketId, CollapsedRun, DeletionProof, Digest, Entry, EntryHeader, EntryKind, EntryProof, Frontier, LogPosition,
    LogRange, NodeId, Receipt, SignedCheckpoint,
};
use foldhash::HashMap;

use crate::storage::StoredEntry;
use crate::{LogReader, StorageError};

/// The most blob bytes in one range, apart from its last entry.
pub const MAX_RANGE_BYTES: usize = 2 << 20;

/// An append gets any number of receipts, and then one final reply.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum AppendReply {
    Acknowledged(Receipt),
    /// `later_peaks` are the checkpoint's peaks after the one that contains the entry.
    Saved {
        checkpoint: SignedCheckpoint,
        proof: EntryProof,
        later_peaks: Vec<Digest>,
    },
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
    #[error(
        "the write is dated at or before Unix time {horizon_us} µs, so it may have been saved and deleted already; if it is \
         new, correct this device's clock and write it again"
    )]
    Expired { horizon_us: u64 },
    /// Unlike [`Self::Unauthorized`], it cancels no receipt, because no checkpoint proves it.
    #[error("the ledger has fenced the bucket for an import, and its log has no fence")]
    Fenced,
    #[error("the writer has withdrawn this write ID, so the blob needs a new one")]
    Withdrawn,
    /// The provider has queued the entry, and has ended only the request. Each of `holders` may save the entry until it
    /// has refused it. They include the provider itself.
    #[error("the provider has queued the entry, which may still be saved; {cause}")]
    Queued { holders: Vec<bucketlog_proof::ProviderId>, cause: QueuedCause },
}

/// Why a primary has ended the request for an entry that it has queued.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum QueuedCause {
    /// Another primary may answer sooner.
    Referral,
    NoQuorum,
    Unauthorized,
    Fenced,
    Limit(LimitError),
}

impl QueuedCause {
    pub fn from_refusal(refusal: &Refusal) -> Self {
        match refusal {
            Refusal::NoQuorum => Self::NoQuorum,
            Refusal::Unauthorized => Self::Unauthorized,
            Refusal::Fenced => Self::Fenced,
            Refusal::Limit(error) => Self::Limit(*error),
            _ => Self::Referral,
        }
    }

    /// Returns the refusal that the request would get if no provider had a copy of its entry.
    pub fn to_refusal(self) -> Refusal {
        match self {
            Self::Referral => Refusal::CatchingUp,
            Self::NoQuorum => Refusal::NoQuorum,
            Self::Unauthorized => Refusal::Unauthorized,
            Self::Fenced => Refusal::Fenced,
            Self::Limit(error) => Refusal::Limit(error),
        }
    }
}

impl std::fmt::Display for QueuedCause {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Referral => formatter.write_str("retry at another primary"),
            cause => cause.to_refusal().fmt(formatter),
        }
    }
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

/// Returns the bucket's state if `caller` may copy its entries: it is a primary, or is joining the bucket.
pub fn authorize_fetch(
    reader: &impl LogReader,
    caller: &bucketlog_proof::ProviderId,
    request: &FetchRequest,
) -> Result<Result<crate::storage::BucketState, Refusal>, StorageError> {
    Ok(match reader.load_bucket(&request.bucket)? {
        Some(state) if state.info.is_member(caller) => Ok(state),
        Some(_) => Err(Refusal::Unauthorized),
        None => Err(Refusal::UnknownBucket),
    })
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
    let (sequences, max_bytes) = (first_sequence..end, max_bytes.min(MAX_RANGE_BYTES));
    let has_deletions =
        checkpoint.as_ref().is_some_and(|signed| signed.checkpoint.live_byte_count < signed.checkpoint.byte_count);
    let mut stored = match has_deletions {
        true => read_until_deletion_limit(reader, bucket, sequences, max_bytes)?,
        false => reader.read_entries(bucket, sequences, max_bytes)?,
    };
    // A delete entry may have been committed since the checkpoint was read.
    if stored.iter().any(|stored| stored.deleted_by >= Some(get_size(&checkpoint))) {
        checkpoint = reader.get_checkpoint(bucket)?;
    }
    let size = get_size(&checkpoint);
    // Reading the runs last finds every run that `stored` reflects.
    let has_deleted = stored.iter().any(|stored| stored.deleted_by.is_some());
    let sequences = first_sequence..first_sequence + stored.len() as u64;
    let mut runs = if has_deleted { reader.list_runs(bucket, sequences.clone())? } else { Vec::new() };
    for run in &runs {
        let overlap = run.bounds.sequences.start.max(sequences.start)..run.bounds.sequences.end.min(sequences.end);
        overlap.for_each(|sequence| stored[(sequence - first_sequence) as usize].deleted_by = Some(run.collapsed_by));
    }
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
    let deletions = prove_deletions(reader, bucket, deleting_sequences, size)?;
    let get_node = |node| reader.get_node(bucket, node);
    let end = first_sequence + stored.len() as u64;
    runs.retain(|run| run.bounds.sequences.start < end);
    let (start_sequence, byte_count) = match runs.first().filter(|run| run.bounds.sequences.start <= first_sequence) {
        Some(run) => (run.bounds.sequences.start, run.bounds.bytes.start),
        None => (first_sequence, stored[0].byte_offset),
    };
    let start = LogPosition { frontier: Frontier::load(start_sequence, get_node)?, byte_count };
    let path = prove_consistency(runs.last().map_or(end, |run| end.max(run.bounds.sequences.end)), size, get_node)?;
    let is_collapsed = |sequence: &u64| {
        let index = runs.partition_point(|run| run.bounds.sequences.end <= *sequence);
        runs.get(index).is_some_and(|run| run.bounds.sequences.contains(sequence))
    };
    let entries =
        (first_sequence..).zip(stored).filter(|item| !is_collapsed(&item.0)).map(|item| item.1.entry).collect();
    let runs = runs.into_iter().map(|run| CollapsedRun::load(run.bounds, get_node)).collect::<Result<_, _>>()?;
    let range = LogRange { start, entries, runs, deletions, path };
    // A copy that has skipped a delete or collapse entry lacks this proof until it reaches the one that replaces it.
    let is_proven = range.deletions.iter().all(|proof| proof.entry.header.kind != EntryKind::Blob);
    Ok(FetchResponse { checkpoint, range: is_proven.then_some(range) })
}

/// Like [`LogReader::read_entries`], but ends soon after the entries have more delete entries than one range can prove.
fn read_until_deletion_limit(
    reader: &impl LogReader,
    bucket: &BucketId,
    sequences: Range<u64>,
    max_bytes: usize,
) -> Result<Vec<StoredEntry>, StorageError> {
    let (mut entries, mut deleting_sequences, mut byte_count) = (Vec::new(), BTreeSet::new(), 0);
    let (mut start, mut length) = (sequences.start, MAX_RANGE_DELETIONS);
    loop {
        let end = sequences.end.min(start.saturating_add(length as u64));
        let part = match reader.read_entries(bucket, start..end, max_bytes - byte_count) {
            Err(StorageError::DamagedEntry { .. }) if !entries.is_empty() => return Ok(entries),
            result => result?,
        };
        start += part.len() as u64;
        byte_count += part.iter().map(|stored| stored.entry.blob.len()).sum::<usize>();
        deleting_sequences.extend(part.iter().filter_map(|stored| stored.deleted_by));
        entries.extend(part);
        if start < end
            || end == sequences.end
            || byte_count >= max_bytes
            || deleting_sequences.len() > MAX_RANGE_DELETIONS
        {
            return Ok(entries);
        }
        // The number of entries that would reach the limit at the density so far.
        let remaining_count = MAX_RANGE_DELETIONS + 1 - deleting_sequences.len();
        length = (remaining_count * entries.len() / deleting_sequences.len().max(1)).max(MAX_RANGE_DELETIONS / 8);
    }
}

/// Like [`prove_deletion`] for each of `sequences`. It reads each node once, because their paths share the upper ones.
fn prove_deletions(
    reader: &impl LogReader,
    bucket: &BucketId,
    sequences: BTreeSet<u64>,
    size: u64,
) -> Result<Vec<DeletionProof>, StorageError> {
    let mut nodes = HashMap::default();
    let mut get_node = |node: NodeId| match nodes.entry(node) {
        hash_map::Entry::Occupied(entry) => Ok(*entry.get()),
        hash_map::Entry::Vacant(entry) => reader.get_node(bucket, node).map(|hash| *entry.insert(hash)),
    };
    let prove = |sequence| {
        let (entry, proof) = read_with_nodes(reader, bucket, sequence, size, &mut get_node)?;
        Ok(DeletionProof { entry, proof })
    };
    sequences.into_iter().map(prove).collect()
}

/// Returns the consistency proof from `old_size` to `size`. Requires `old_size <= size`.
///
/// If a run has removed its hashes, it also returns the proof of that run's collapse entry. The consistency proof then
/// starts at the last peak of `old_size` that has an entry before the run, which the run's subtrees always allow.
pub fn prove_prefix(
    reader: &impl LogReader,
    bucket: &BucketId,
    (old_size, size): (u64, u64),
) -> Result<(Vec<Digest>, Option<DeletionProof>), StorageError> {
    let prove_size = |old_size| prove_consistency(old_size, size, |node| reader.get_node(bucket, node));
    prove_size(old_size).map(|path| (path, None)).or_else(|error| {
        let mut runs = reader.list_runs(bucket, old_size..old_size + 1)?.into_iter();
        let run = runs.find(|run| run.bounds.splits_at(old_size) && run.collapsed_by < size).ok_or(error)?;
        let path = prove_size(round_up_to_peak(run.bounds.sequences.start, old_size))?;
        Ok((path, Some(prove_deletion(reader, bucket, run.collapsed_by, size)?)))
    })
}

/// Returns the peaks of the log of `size` entries that follow the one with entry `sequence`. Requires `sequence < size`.
pub fn load_later_peaks(
    reader: &impl LogReader,
    bucket: &BucketId,
    sequence: u64,
    size: u64,
) -> Result<Vec<Digest>, StorageError> {
    list_aligned_subtrees(round_up_to_peak(sequence + 1, size)..size)
        .map(|node| reader.get_node(bucket, node))
        .collect()
}

/// Proves entry `sequence`, which is not collapsed, without reading it. Requires `sequence < size`.
pub fn prove_sequence(
    reader: &impl LogReader,
    bucket: &BucketId,
    sequence: u64,
    size: u64,
) -> Result<EntryProof, StorageError> {
    let path = prove_inclusion(sequence, size, |node| reader.get_node(bucket, node))?;
    Ok(EntryProof { sequence, byte_offset: reader.get_byte_offset(bucket, sequence)?, path })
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

/// Proves the delete or collapse entry at `sequence` in the log of `size` entries. Requires `sequence < size`.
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
    read_with_nodes(reader, bucket, sequence, size, |node| reader.get_node(bucket, node))
}

fn read_with_nodes(
    reader: &impl LogReader,
    bucket: &BucketId,
    sequence: u64,
    size: u64,
    get_node: impl FnMut(NodeId) -> Result<Digest, StorageError>,
) -> Result<(Entry, EntryProof), StorageError> {
    let stored = reader.read_entries(bucket, sequence..sequence + 1, 0)?.swap_remove(0);
    let path = prove_inclusion(sequence, size, get_node)?;
    Ok((stored.entry, EntryProof { sequence, byte_offset: stored.byte_offset, path }))
}
