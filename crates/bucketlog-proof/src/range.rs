//! Proofs that a checkpoint contains one entry or a run of consecutive entries.

mod packed;

use std::ops::Deref;

use borsh::{BorshDeserialize, BorshSerialize};

pub use self::packed::PackedRange;
use crate::error::{check_field, check_limit};
use crate::limits::MAX_RANGE_DELETIONS;
use crate::{
    BucketId, Checkpoint, Deletion, DeletionProof, Digest, Entry, EntryHeader, EntryKind, Frontier, Leaf, NodeId,
    VerifiedCheckpoint, VerifyError,
};

/// The end of a log or of one of its prefixes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct LogPosition {
    pub frontier: Frontier,
    /// The total length of the blobs before this position.
    pub byte_count: u64,
}

impl LogPosition {
    /// Returns true if `checkpoint` describes the log that ends here.
    pub fn is_end_of(&self, checkpoint: &Checkpoint) -> bool {
        (checkpoint.size, checkpoint.byte_count) == (self.frontier.size(), self.byte_count)
            && checkpoint.root == self.frontier.root()
    }

    /// Advances past one entry, and calls `visit_node` for each MMR node that the entry completes.
    pub fn append_entry(
        &mut self,
        bucket: BucketId,
        entry_id: Digest,
        blob_length: u32,
        visit_node: impl FnMut(NodeId, Digest),
    ) {
        let leaf = Leaf { bucket, sequence: self.frontier.size(), byte_offset: self.byte_count, entry_id };
        self.frontier.append_leaf(leaf.hash(), visit_node);
        self.byte_count = self.byte_count.saturating_add(blob_length.into());
    }
}

/// Consecutive entries, with the hashes that connect them to a checkpoint.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct LogRange {
    /// The position before the first entry.
    pub start: LogPosition,
    /// A deleted entry has its header and an empty blob.
    pub entries: Vec<Entry>,
    /// The delete entries that release the deleted ones.
    pub deletions: Vec<DeletionProof>,
    /// The consistency proof from the position after the last entry to the checkpoint.
    pub path: Vec<Digest>,
}

impl LogRange {
    /// Checks that `entries`, blobs included, are the log's entries from `first_sequence` on, and that the
    /// checkpoint contains a delete entry for each blob that is left out.
    ///
    /// Returns the position after them. Only a range that starts at the end of the log may be empty.
    pub fn verify(&self, checkpoint: &VerifiedCheckpoint, first_sequence: u64) -> Result<LogPosition, VerifyError> {
        let end = self.hash_entries(Entry::verify_blob)?;
        self.verify_end(checkpoint, first_sequence, &end).map(|()| end)
    }

    /// Returns the position after the entries. `verify_blob` checks each one that `deletions` do not release.
    fn hash_entries(
        &self,
        verify_blob: impl Fn(&Entry) -> Result<(), VerifyError>,
    ) -> Result<LogPosition, VerifyError> {
        self.start.frontier.check_peak_count()?;
        let available_count = u64::MAX - self.start.frontier.size();
        check_limit("entry count", self.entries.len(), available_count.try_into().unwrap_or(usize::MAX))?;
        check_limit("deletion count", self.deletions.len(), MAX_RANGE_DELETIONS)?;
        let mut end = self.start.clone();
        for (entry @ Entry { header, blob }, deleted_by) in self.entries.iter().zip(self.list_deleting_sequences()) {
            match deleted_by {
                Some(_) => check_field("blob length of a deleted entry", 0, blob.len())?,
                None => verify_blob(entry)?,
            }
            end.append_entry(header.bucket, header.id(), header.blob_length, |_, _| ());
        }
        Ok(end)
    }

    /// Checks all that `hash_entries`, whose result is `end`, does not.
    fn verify_end(
        &self,
        checkpoint: &VerifiedCheckpoint,
        first_sequence: u64,
        end: &LogPosition,
    ) -> Result<(), VerifyError> {
        check_field("first sequence", first_sequence, self.start.frontier.size())?;
        let available_count = checkpoint.checkpoint().size.saturating_sub(first_sequence);
        check_limit("entry count", self.entries.len(), available_count.try_into().unwrap_or(usize::MAX))?;
        // Leaves authenticate `start.byte_count`. Without a leaf, only the checkpoint can.
        if self.entries.is_empty() {
            check_field("first sequence of an empty range", checkpoint.checkpoint().size, first_sequence)?;
            check_field("byte count", checkpoint.checkpoint().byte_count, self.start.byte_count)?;
        }
        self.deletions.iter().try_for_each(|deletion| deletion.verify(checkpoint).map(drop))?;
        let bucket = &checkpoint.checkpoint().bucket;
        self.entries.iter().try_for_each(|entry| check_field("bucket", bucket, &entry.header.bucket))?;
        checkpoint.verify_extension(end.frontier.size(), &end.frontier.root(), &self.path)
    }

    /// Returns, for each entry, the lowest sequence number among the `deletions` that release it. The result is
    /// authentic only if [`Self::verify`] succeeds.
    pub fn list_deleting_sequences(&self) -> Vec<Option<u64>> {
        let first_sequence = self.start.frontier.size();
        let end_sequence = first_sequence.saturating_add(self.entries.len() as u64);
        let mut sequences = vec![None; self.entries.len()];
        for DeletionProof { entry, proof } in &self.deletions {
            let deletion = Deletion::from_entry(entry).unwrap_or_default();
            let ranges = deletion.list_ranges_below(proof.sequence.min(end_sequence));
            for sequence in ranges.flat_map(|range| range.start.max(first_sequence)..range.end) {
                let index = (sequence - first_sequence) as usize;
                if self.entries[index].header.kind == EntryKind::Blob {
                    sequences[index] = Some(proof.sequence.min(sequences[index].unwrap_or(u64::MAX)));
                }
            }
        }
        sequences
    }
}

/// An unverified range whose entries are hashed. That is nearly all the work of verifying it, and needs no checkpoint, so
/// several threads can do it for one log.
#[derive(Clone, Debug)]
pub struct HashedRange {
    range: LogRange,
    end: Result<LogPosition, VerifyError>,
}

impl HashedRange {
    fn new(range: LogRange, verify_blob: impl Fn(&Entry) -> Result<(), VerifyError>) -> Self {
        Self { end: range.hash_entries(verify_blob), range }
    }

    /// Has the result of [`LogRange::verify`].
    pub fn verify(&self, checkpoint: &VerifiedCheckpoint, first_sequence: u64) -> Result<LogPosition, VerifyError> {
        let end = self.end.clone()?;
        self.range.verify_end(checkpoint, first_sequence, &end).map(|()| end)
    }
}

impl From<LogRange> for HashedRange {
    fn from(range: LogRange) -> Self {
        Self::new(range, Entry::verify_blob)
    }
}

impl Deref for HashedRange {
    type Target = LogRange;

    fn deref(&self) -> &LogRange {
        &self.range
    }
}

/// One entry's position in a log, and its path to a checkpoint's root.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct EntryProof {
    pub sequence: u64,
    pub byte_offset: u64,
    pub path: Vec<Digest>,
}

impl EntryProof {
    pub fn to_leaf(&self, header: &EntryHeader) -> Leaf {
        Leaf { bucket: header.bucket, sequence: self.sequence, byte_offset: self.byte_offset, entry_id: header.id() }
    }

    /// Checks that the entry of `header` is saved.
    pub fn verify(&self, header: &EntryHeader, checkpoint: &VerifiedCheckpoint) -> Result<(), VerifyError> {
        checkpoint.verify_leaf(&self.to_leaf(header), &self.path)
    }
}
