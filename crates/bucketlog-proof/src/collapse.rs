//! Collapse entries, which replace runs of dead entries by the hashes of their subtrees.
//!
//! Primaries write them, and each voter checks that no run contains a live blob or a policy entry. So a co-signed
//! checkpoint that contains a collapse entry proves that of its runs. See `crates/bucketlog-protocol/src/collapse.md`.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use crate::error::{check_field, check_limit};
use crate::limits::MAX_COLLAPSE_RUNS;
use crate::mmr::list_aligned_subtrees;
use crate::{
    BucketId, DeletionProof, Digest, Entry, EntryHeader, EntryKind, LogPosition, NodeId, PublicKey, VerifiedCheckpoint,
    VerifyError, WriteId, decode, encode,
};

/// Consecutive entries, and the offsets of their blobs.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct RunBounds {
    pub sequences: Range<u64>,
    pub bytes: Range<u64>,
}

impl RunBounds {
    /// Returns true if the run has every sequence number of `other`.
    pub fn covers(&self, other: &Range<u64>) -> bool {
        self.sequences.start <= other.start && other.end <= self.sequences.end
    }

    /// Returns true if a log of `size` entries ends strictly inside the run. No consistency proof can start there.
    pub fn splits_at(&self, size: u64) -> bool {
        self.sequences.start < size && size < self.sequences.end
    }
}

/// The blob of a collapse entry.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Collapse {
    /// Ascending and separated. Each contains every earlier run that it overlaps.
    pub runs: Vec<RunBounds>,
}

impl Collapse {
    pub fn from_blob(blob: &[u8]) -> Result<Self, VerifyError> {
        let runs: Vec<RunBounds> = decode(blob)?;
        check_limit("collapsed run count", runs.len(), MAX_COLLAPSE_RUNS)?;
        if runs.iter().any(|run| run.sequences.is_empty() || run.bytes.start > run.bytes.end)
            || runs.windows(2).any(|pair| pair[0].sequences.end >= pair[1].sequences.start)
        {
            let reason = "runs must be non-empty, ascending and separated".to_owned();
            return Err(VerifyError::Malformed { format: "collapse", reason });
        }
        Ok(Self { runs })
    }

    /// Returns the collapse of `entry`, or `None` unless it is a well-formed collapse entry.
    pub fn from_entry(entry: &Entry) -> Option<Self> {
        (entry.header.kind == EntryKind::Collapse).then(|| Self::from_blob(&entry.blob).ok())?
    }

    /// Returns the entry with which primary `writer` collapses the runs and sets `horizon`.
    pub fn to_entry(&self, bucket: BucketId, writer: PublicKey, horizon: Horizon) -> Result<Entry, VerifyError> {
        let count_bytes = horizon.collapse_count.to_be_bytes();
        let write_id = WriteId::from_time(horizon.write_time_us, *count_bytes.last_chunk().expect("a u64 has 5 bytes"));
        Entry::new(bucket, EntryKind::Collapse, write_id, writer, encode(&self.runs).into())
    }

    pub fn covers(&self, sequences: &Range<u64>) -> bool {
        self.runs.iter().any(|run| run.covers(sequences))
    }
}

/// The write ID of a log's latest collapse entry. It replaces the IDs of the collapsed entries in duplicate detection.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Horizon {
    /// No collapsed entry has a later time in its write ID.
    pub write_time_us: u64,
    /// The number of collapse entries so far.
    pub collapse_count: u64,
}

impl Horizon {
    /// Returns the horizon that a collapse entry sets.
    pub fn from_header(header: &EntryHeader) -> Option<Self> {
        let collapse_count = u128::from_be_bytes(header.write_id.0) as u64 & ((1 << 40) - 1);
        (header.kind == EntryKind::Collapse)
            .then(|| Self { write_time_us: header.write_id.get_time_us(), collapse_count })
    }

    /// Returns true if the entry is old enough to be collapsed. It then may no longer be appended, as it could be a
    /// replay. Policy entries and write IDs without a time never are.
    pub fn covers(&self, header: &EntryHeader) -> bool {
        header.kind != EntryKind::Policy && (1..=self.write_time_us).contains(&header.write_id.get_time_us())
    }

    /// Returns true if a collapse entry that sets `next` may follow.
    pub fn precedes(&self, next: &Self) -> bool {
        next.collapse_count == self.collapse_count + 1 && next.write_time_us >= self.write_time_us.max(1)
    }
}

/// What remains of a run of entries.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct CollapsedRun {
    pub bounds: RunBounds,
    /// The hashes of the largest perfect subtrees that cover the run, from left to right.
    pub subtrees: Vec<Digest>,
}

impl CollapsedRun {
    pub fn load<E>(bounds: RunBounds, get_node: impl FnMut(NodeId) -> Result<Digest, E>) -> Result<Self, E> {
        let subtrees = list_aligned_subtrees(bounds.sequences.clone()).map(get_node).collect::<Result<_, E>>()?;
        Ok(Self { bounds, subtrees })
    }
}

impl LogPosition {
    /// Advances past `run`, which must start here, and calls `visit_node` for each known MMR node that it completes.
    /// After an error the position is unchanged.
    pub fn append_run(
        &mut self,
        run: &CollapsedRun,
        mut visit_node: impl FnMut(NodeId, Digest),
    ) -> Result<(), VerifyError> {
        let RunBounds { sequences, bytes } = &run.bounds;
        check_field("first sequence of a run", self.frontier.size(), sequences.start)?;
        check_field("first byte of a run", self.byte_count, bytes.start)?;
        check_field("is_run_ascending", true, sequences.start < sequences.end && bytes.start <= bytes.end)?;
        check_field("subtree count", list_aligned_subtrees(sequences.clone()).count(), run.subtrees.len())?;
        for (node, hash) in list_aligned_subtrees(sequences.clone()).zip(&run.subtrees) {
            self.frontier.append_subtree(node.level, *hash, &mut visit_node);
        }
        self.byte_count = bytes.end;
        Ok(())
    }
}

impl Entry {
    /// Returns what readers get for a collapsed entry: a deleted blob whose header is all zeros apart from `bucket`.
    pub fn for_collapsed(bucket: BucketId) -> Self {
        let (write_id, writer, blob_hash) = (WriteId([0; 16]), PublicKey([0; 32]), Digest([0; 32]));
        let header = EntryHeader { bucket, kind: EntryKind::Blob, write_id, writer, blob_length: 0, blob_hash };
        Self { header, blob: Bytes::new() }
    }
}

impl DeletionProof {
    /// Checks that the entry is a collapse entry in the log of `checkpoint`.
    pub fn verify_collapse(&self, checkpoint: &VerifiedCheckpoint) -> Result<Collapse, VerifyError> {
        check_field("entry kind", EntryKind::Collapse, self.entry.header.kind)?;
        let collapse = Collapse::from_blob(&self.entry.blob)?;
        self.entry.verify_blob()?;
        self.proof.verify(&self.entry.header, checkpoint).map(|()| collapse)
    }
}

impl VerifiedCheckpoint {
    /// Returns the run inside which the log of `old_size` entries ends, and its horizon, if one of `collapses` proves one.
    pub fn find_split_run(&self, old_size: u64, collapses: &[DeletionProof]) -> Option<(RunBounds, Horizon)> {
        let runs = collapses.iter().filter_map(|proof| {
            Some((proof, Collapse::from_entry(&proof.entry)?.runs.into_iter().find(|run| run.splits_at(old_size))?))
        });
        // An earlier collapse entry, which is there for another of its runs, may list a part of this run.
        let (proof, run) = runs.max_by_key(|(proof, _)| proof.proof.sequence)?;
        proof.verify_collapse(self).ok()?;
        Some((run, Horizon::from_header(&proof.entry.header)?))
    }
}
