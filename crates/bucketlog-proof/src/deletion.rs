//! Delete entries, and the proof that a blob was deleted.
//!
//! A delete entry releases the blobs of earlier entries. Their headers and leaves stay in the log.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use crate::error::{check_field, check_limit};
use crate::limits::{MAX_DELETION_RANGES, MAX_DELETION_SEQUENCES};
use crate::{Entry, EntryHeader, EntryKind, EntryProof, VerifiedCheckpoint, VerifyError, decode, encode};

/// The blob of a delete entry. It releases each [`EntryKind::Blob`] entry in its ranges that precedes it, and has no
/// effect on any other entry, so it is valid at every position in a log.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Deletion {
    ranges: Vec<Range<u64>>,
}

impl Deletion {
    /// Returns deletions that together cover exactly `ranges`, which may overlap and be in any order.
    pub fn split_ranges(ranges: impl IntoIterator<Item = Range<u64>>) -> Vec<Self> {
        let (mut deletions, mut sequence_count) = (Vec::<Self>::new(), 0);
        for mut range in merge_ranges(ranges) {
            while !range.is_empty() {
                let is_full =
                    |last: &Self| last.ranges.len() == MAX_DELETION_RANGES || sequence_count == MAX_DELETION_SEQUENCES;
                if deletions.last().is_none_or(is_full) {
                    deletions.push(Self::default());
                    sequence_count = 0;
                }
                let length = (range.end - range.start).min((MAX_DELETION_SEQUENCES - sequence_count) as u64);
                deletions.last_mut().expect("the list is not empty").ranges.push(range.start..range.start + length);
                range.start += length;
                sequence_count += length as usize;
            }
        }
        deletions
    }

    /// Decodes the blob of a delete entry.
    pub fn from_blob(blob: &[u8]) -> Result<Self, VerifyError> {
        let deletion = Self { ranges: decode(blob)? };
        let ranges = &deletion.ranges;
        check_limit("deletion range count", ranges.len(), MAX_DELETION_RANGES)?;
        if ranges.iter().any(Range::is_empty) || ranges.windows(2).any(|pair| pair[0].end >= pair[1].start) {
            let reason = "ranges must be non-empty, ascending and separated".to_owned();
            return Err(VerifyError::Malformed { format: "deletion", reason });
        }
        check_limit("deletion sequence count", deletion.count_sequences(), MAX_DELETION_SEQUENCES)?;
        Ok(deletion)
    }

    /// Returns the deletion of `entry`, or `None` unless it is a well-formed delete entry.
    pub fn from_entry(entry: &Entry) -> Option<Self> {
        (entry.header.kind == EntryKind::Delete).then(|| Self::from_blob(&entry.blob).ok())?
    }

    pub fn to_blob(&self) -> Bytes {
        encode(&self.ranges).into()
    }

    /// Returns the ranges in ascending order.
    pub fn ranges(&self) -> &[Range<u64>] {
        &self.ranges
    }

    /// Lists the parts of the ranges that precede a delete entry at `own_sequence`.
    pub fn list_ranges_below(&self, own_sequence: u64) -> impl Iterator<Item = Range<u64>> {
        self.ranges.iter().map(move |range| range.start..range.end.min(own_sequence)).filter(|range| !range.is_empty())
    }

    pub fn contains(&self, sequence: u64) -> bool {
        let index = self.ranges.partition_point(|range| range.end <= sequence);
        self.ranges.get(index).is_some_and(|range| range.contains(&sequence))
    }

    pub fn count_sequences(&self) -> usize {
        // Disjoint ranges of `u64` values cannot overflow the sum.
        self.ranges.iter().map(|range| range.end - range.start).sum::<u64>().try_into().unwrap_or(usize::MAX)
    }
}

/// Returns the union of `ranges` as ascending, separated ranges.
pub fn merge_ranges(ranges: impl IntoIterator<Item = Range<u64>>) -> Vec<Range<u64>> {
    let mut ranges: Vec<_> = ranges.into_iter().filter(|range| !range.is_empty()).collect();
    ranges.sort_unstable_by_key(|range| range.start);
    ranges.dedup_by(|next, previous| {
        let is_joined = next.start <= previous.end;
        if is_joined {
            previous.end = previous.end.max(next.end);
        }
        is_joined
    });
    ranges
}

/// A delete entry and its path to a checkpoint's root.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct DeletionProof {
    pub entry: Entry,
    pub proof: EntryProof,
}

impl DeletionProof {
    /// Checks that the log of `checkpoint` contains the delete entry.
    pub fn verify(&self, checkpoint: &VerifiedCheckpoint) -> Result<VerifiedDeletion, VerifyError> {
        check_field("entry kind", EntryKind::Delete, self.entry.header.kind)?;
        let deletion = Deletion::from_blob(&self.entry.blob)?;
        self.entry.verify_blob()?;
        self.proof.verify(&self.entry.header, checkpoint)?;
        Ok(VerifiedDeletion { sequence: self.proof.sequence, deletion })
    }
}

/// A delete entry that passed [`DeletionProof::verify`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct VerifiedDeletion {
    sequence: u64,
    deletion: Deletion,
}

impl VerifiedDeletion {
    /// Returns the delete entry's own sequence number.
    pub fn sequence(&self) -> u64 {
        self.sequence
    }

    /// Returns true if the delete entry releases the blob of the same log's entry at `sequence`, which has `header`.
    pub fn releases(&self, sequence: u64, header: &EntryHeader) -> bool {
        header.kind == EntryKind::Blob && sequence < self.sequence && self.deletion.contains(sequence)
    }
}
