//! Proofs that a checkpoint contains one entry or a run of consecutive entries.

mod packed;

use std::collections::HashMap;
use std::ops::{Deref, Range};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

pub use self::packed::PackedRange;
use crate::error::{check_field, check_limit};
use crate::limits::{MAX_RANGE_DELETIONS, MAX_RANGE_ENTRIES};
use crate::{
    BucketId, Checkpoint, Collapse, CollapsedRun, Deletion, DeletionProof, Digest, Entry, EntryHeader, EntryKind,
    Frontier, Leaf, NodeId, VerifiedCheckpoint, VerifyError,
};

/// The end of a log or of one of its prefixes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct LogPosition {
    pub frontier: Frontier,
    /// The total length of the blobs before this position.
    pub byte_count: u64,
}

impl LogPosition {
    /// Like `clone`, but appending one entry to the result does not allocate.
    pub fn clone_for_append(&self) -> Self {
        Self { frontier: self.frontier.clone_for_append(), byte_count: self.byte_count }
    }

    /// Returns true if `checkpoint` describes the log that ends here.
    pub fn is_end_of(&self, checkpoint: &Checkpoint) -> bool {
        (checkpoint.size, checkpoint.byte_count) == (self.frontier.size(), self.byte_count)
            && checkpoint.root == self.frontier.root()
    }

    /// Advances past the entry whose [`HashedRange::hashes`] start `hashes`, and removes those. Returns its ID and the
    /// nodes above its leaf, or `None` if `hashes` is too short.
    pub fn append_hashed_entry<'a>(
        &mut self,
        hashes: &mut &'a [Digest],
        blob_length: u32,
    ) -> Option<(Digest, &'a [Digest])> {
        let own = hashes.split_off(..2 + self.frontier.size().trailing_ones() as usize)?;
        self.frontier.append_peak(own[own.len() - 1]);
        self.byte_count = self.byte_count.saturating_add(blob_length.into());
        Some((own[0], &own[2..]))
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
    /// The position before the first entry or run.
    pub start: LogPosition,
    /// The entries that are in none of `runs`. A deleted entry has its header and an empty blob.
    pub entries: Vec<Entry>,
    /// The collapsed runs among the entries, each of them whole.
    pub runs: Vec<CollapsedRun>,
    /// The delete entries that release the deleted entries, and the collapse entries that list `runs`.
    pub deletions: Vec<DeletionProof>,
    /// The consistency proof from the position after the last entry or run to the checkpoint.
    pub path: Vec<Digest>,
}

/// A part of a [`LogRange`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum RangePart<'a> {
    /// Consecutive entries, as indexes into [`LogRange::entries`].
    Entries {
        first_sequence: u64,
        indexes: Range<usize>,
    },
    Run(&'a CollapsedRun),
}

/// One sequence number of a verified range.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RangeEntry {
    pub sequence: u64,
    /// [`Entry::for_collapsed`] if `collapsed_run` is set.
    pub entry: Entry,
    /// The sequence number of the delete or collapse entry that has released the blob.
    pub deleted_by: Option<u64>,
    pub collapsed_run: Option<Arc<CollapsedRun>>,
}

impl LogRange {
    /// Checks that `entries`, blobs included, and `runs` are the log from `first_sequence` on, and that the checkpoint
    /// contains a delete or collapse entry for all that is left out. A run may start before `first_sequence`.
    ///
    /// Returns the position after them. Only a range that starts at the end of the log may be empty.
    pub fn verify(&self, checkpoint: &VerifiedCheckpoint, first_sequence: u64) -> Result<LogPosition, VerifyError> {
        let end = self.hash_entries(Entry::verify_blob, |_| ())?;
        self.verify_end(checkpoint, first_sequence, &end).map(|()| end)
    }

    /// Returns true if the range starts with entry `sequence`, or with a run that contains it.
    pub fn starts_at(&self, sequence: u64) -> bool {
        let first_run = self.runs.first().map(|run| &run.bounds.sequences).filter(|run| run.contains(&sequence));
        first_run.map_or(sequence, |run| run.start) == self.start.frontier.size()
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty() && self.runs.is_empty()
    }

    /// Returns the sequence number after the last entry or run.
    pub fn get_end_sequence(&self) -> u64 {
        let lengths = self.runs.iter().map(|run| run.bounds.sequences.end.saturating_sub(run.bounds.sequences.start));
        lengths.chain([self.entries.len() as u64]).fold(self.start.frontier.size(), u64::saturating_add)
    }

    /// Lists the entries and runs in the log's order.
    pub fn list_parts(&self) -> Vec<RangePart<'_>> {
        let (mut parts, mut first_sequence, mut index) = (Vec::new(), self.start.frontier.size(), 0);
        for run in self.runs.iter().map(Some).chain([None]) {
            let max_count = run.map_or(u64::MAX, |run| run.bounds.sequences.start.saturating_sub(first_sequence));
            let count = max_count.min((self.entries.len() - index) as u64) as usize;
            parts.extend((count > 0).then_some(RangePart::Entries { first_sequence, indexes: index..index + count }));
            parts.extend(run.map(RangePart::Run));
            (first_sequence, index) = (run.map_or(0, |run| run.bounds.sequences.end), index + count);
        }
        parts
    }

    /// Returns the length of [`Self::into_entries`].
    pub fn count_entries(&self, sequences: Range<u64>) -> u64 {
        sequences.end.min(self.get_end_sequence()).saturating_sub(sequences.start).min(MAX_RANGE_ENTRIES)
    }

    /// Returns one item for each of `sequences` that the range contains, but at most [`MAX_RANGE_ENTRIES`]. The result is
    /// authentic only if [`Self::verify`] succeeds for `sequences.start`.
    pub fn into_entries(mut self, sequences: Range<u64>) -> Vec<RangeEntry> {
        let end = sequences.start + self.count_entries(sequences.clone());
        let deleted_by = self.list_deleting_sequences();
        let collapses: Vec<_> = self
            .list_collapses()
            .map(|proof| proof.map(|proof| (proof.entry.header.bucket, proof.proof.sequence)))
            .collect();
        let mut entries = self.entries.drain(..).zip(deleted_by);
        let mut runs = self.runs.drain(..).map(Arc::new).zip(collapses).peekable();
        let build_entry = |sequence| {
            runs.next_if(|(run, _)| run.bounds.sequences.end <= sequence);
            match runs.peek().filter(|(run, _)| run.bounds.sequences.start <= sequence) {
                Some((run, collapse)) => collapse.map(|(bucket, collapsed_by)| RangeEntry {
                    sequence,
                    entry: Entry::for_collapsed(bucket),
                    deleted_by: Some(collapsed_by),
                    collapsed_run: Some(run.clone()),
                }),
                None => entries.next().map(|(entry, deleted_by)| RangeEntry {
                    sequence,
                    entry,
                    deleted_by,
                    collapsed_run: None,
                }),
            }
        };
        (sequences.start..end).map_while(build_entry).collect()
    }

    /// Returns, for each of `entries`, the lowest sequence number among the `deletions` that release it. The result is
    /// authentic only if [`Self::verify`] succeeds.
    pub fn list_deleting_sequences(&self) -> Vec<Option<u64>> {
        let mut deleted_by = vec![None; self.entries.len()];
        if self.deletions.is_empty() {
            return deleted_by;
        }
        let mut sequences = Vec::with_capacity(self.entries.len());
        for part in self.list_parts() {
            if let RangePart::Entries { first_sequence, indexes } = part {
                sequences.extend((0..indexes.len() as u64).map(|offset| first_sequence.saturating_add(offset)));
            }
        }
        let get_index = |sequence| sequences.partition_point(|other| *other < sequence);
        for DeletionProof { entry, proof } in &self.deletions {
            let deletion = Deletion::from_entry(entry).unwrap_or_default();
            let ranges = deletion.list_ranges_below(proof.sequence);
            for index in ranges.flat_map(|range| get_index(range.start)..get_index(range.end)) {
                if self.entries[index].header.kind == EntryKind::Blob {
                    deleted_by[index] = Some(proof.sequence.min(deleted_by[index].unwrap_or(u64::MAX)));
                }
            }
        }
        deleted_by
    }

    /// Returns, for each of `runs`, the one of `deletions` that lists exactly its bounds.
    pub fn list_collapses(&self) -> impl Iterator<Item = Option<&DeletionProof>> {
        let mut proofs = HashMap::new();
        for proof in self.deletions.iter().filter(|_| !self.runs.is_empty()) {
            proofs.extend(
                Collapse::from_entry(&proof.entry).unwrap_or_default().runs.into_iter().map(|run| (run, proof)),
            );
        }
        self.runs.iter().map(move |run| proofs.get(&run.bounds).copied())
    }

    /// Returns the position after the range. `verify_blob` checks each entry that `deletions` do not release.
    /// `visit_hash` receives [`HashedRange::hashes`].
    fn hash_entries(
        &self,
        verify_blob: impl Fn(&Entry) -> Result<(), VerifyError>,
        mut visit_hash: impl FnMut(Digest),
    ) -> Result<LogPosition, VerifyError> {
        self.start.frontier.check_peak_count()?;
        check_field("is_end_representable", true, self.get_end_sequence() < u64::MAX)?;
        check_limit("deletion count", self.deletions.len(), MAX_RANGE_DELETIONS)?;
        check_field("runs without a collapse entry", 0, self.list_collapses().filter(Option::is_none).count())?;
        let (mut end, deleted_by) = (self.start.clone(), self.list_deleting_sequences());
        for part in self.list_parts() {
            match part {
                RangePart::Run(run) => end.append_run(run, |_, _| ())?,
                RangePart::Entries { indexes, .. } => {
                    for (entry @ Entry { header, blob }, deleted_by) in
                        self.entries[indexes.clone()].iter().zip(&deleted_by[indexes])
                    {
                        match deleted_by {
                            Some(_) => check_field("blob length of a deleted entry", 0, blob.len())?,
                            None => verify_blob(entry)?,
                        }
                        let entry_id = header.id();
                        visit_hash(entry_id);
                        end.append_entry(header.bucket, entry_id, header.blob_length, |_, hash| visit_hash(hash));
                    }
                }
            }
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
        if !self.starts_at(first_sequence) {
            check_field("first sequence", first_sequence, self.start.frontier.size())?;
        }
        let available_count = checkpoint.checkpoint().size.saturating_sub(first_sequence);
        check_limit("entry count", self.entries.len(), available_count.try_into().unwrap_or(usize::MAX))?;
        // Leaves and collapse entries authenticate `start.byte_count`. Without them, only the checkpoint can.
        if self.is_empty() {
            check_field("first sequence of an empty range", checkpoint.checkpoint().size, first_sequence)?;
            check_field("byte count", checkpoint.checkpoint().byte_count, self.start.byte_count)?;
        }
        for deletion in &self.deletions {
            match deletion.entry.header.kind {
                EntryKind::Collapse => drop(deletion.verify_collapse(checkpoint)?),
                _ => drop(deletion.verify(checkpoint)?),
            }
        }
        let bucket = &checkpoint.checkpoint().bucket;
        self.entries.iter().try_for_each(|entry| check_field("bucket", bucket, &entry.header.bucket))?;
        checkpoint.verify_extension(end.frontier.size(), &end.frontier.root(), &self.path)
    }
}

/// An unverified range whose entries are hashed. That is nearly all the work of verifying it, and needs no checkpoint, so
/// several threads can do it for one log.
#[derive(Clone, Debug)]
pub struct HashedRange {
    range: LogRange,
    end: Result<LogPosition, VerifyError>,
    hashes: Vec<Digest>,
}

impl HashedRange {
    fn new(range: LogRange, verify_blob: impl Fn(&Entry) -> Result<(), VerifyError>) -> Self {
        let mut hashes = Vec::with_capacity(3 * range.entries.len() + u64::BITS as usize);
        Self { end: range.hash_entries(verify_blob, |hash| hashes.push(hash)), range, hashes }
    }

    /// Returns, for each entry in turn, its ID, its leaf's hash, and the hashes of the MMR nodes that it completes.
    pub fn hashes(&self) -> &[Digest] {
        &self.hashes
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
