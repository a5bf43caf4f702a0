//! The owner's read of whatever copy of a bucket a provider holds. Nothing shows that the copy is current.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::error::check_field;
use crate::{
    BucketId, CollapsedRun, Digest, Leaf, LogPosition, LogRange, Proposal, RunBounds, SignedCheckpoint, SignedEntry,
    VerifiedCheckpoint, VerifyError,
};

/// The answer to a request for a range.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SalvageResponse {
    /// The copy's latest checkpoint, which may be of an earlier epoch.
    pub checkpoint: Option<SignedCheckpoint>,
    pub content: SalvageContent,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum SalvageContent {
    /// No entry was requested, or the checkpoint ends before it.
    None,
    Range(LogRange),
    /// The provider cannot read the first requested entry.
    Lost(LostEntry),
    /// Like `Lost`, where a collapsed run has removed a leaf of that proof.
    LostRun(LostRun),
}

/// Asks what a copy holds beyond its latest checkpoint.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct PendingRequest {
    pub bucket: BucketId,
    /// Counts the proposals that the provider holds, starting with that of its first vote.
    pub candidate_index: u8,
}

#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct PendingResponse {
    /// A checkpoint that the copy has not reached.
    pub target: Option<SignedCheckpoint>,
    pub candidate: Option<(Proposal, Vec<SignedEntry>)>,
}

/// One entry or one collapsed run as hashes. Only the next leaf of the log can prove its byte offsets.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LostRun {
    pub start: LogPosition,
    pub run: CollapsedRun,
    /// The consistency proof from the end of `run`.
    pub path: Vec<Digest>,
}

impl LostRun {
    /// Returns the hashes of `checkpoint` from entry `sequence` on.
    pub fn verify(self, checkpoint: &VerifiedCheckpoint, sequence: u64) -> Result<CollapsedRun, VerifyError> {
        let Self { start: mut position, run, path } = self;
        position.frontier.check_peak_count()?;
        check_field("sequence", sequence, run.bounds.sequences.start)?;
        let end = run.bounds.sequences.end;
        check_field("end of a run", end.min(checkpoint.checkpoint().size), end)?;
        position.append_run(&run, |_, _| ())?;
        checkpoint.verify_extension(end, &position.frontier.root(), &path).map(|()| run)
    }
}

/// The leaf of an entry, and that of the next entry unless the log ends, each with its path.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LostEntry(pub Vec<(Leaf, Vec<Digest>)>);

impl LostEntry {
    /// Returns the hash and the offsets of entry `sequence` of `checkpoint`.
    pub fn verify(&self, checkpoint: &VerifiedCheckpoint, sequence: u64) -> Result<CollapsedRun, VerifyError> {
        let size = checkpoint.checkpoint().size;
        check_field("leaf count", size.saturating_sub(sequence).clamp(1, 2), self.0.len() as u64)?;
        for ((leaf, path), expected) in self.0.iter().zip(sequence..=u64::MAX) {
            check_field("sequence", expected, leaf.sequence)?;
            checkpoint.verify_leaf(leaf, path)?;
        }
        let leaf = &self.0[0].0;
        let end_offset = self.0.get(1).map_or(checkpoint.checkpoint().byte_count, |(next, _)| next.byte_offset);
        let bounds = RunBounds { sequences: sequence..sequence + 1, bytes: leaf.byte_offset..end_offset };
        Ok(CollapsedRun { bounds, subtrees: vec![leaf.hash()] })
    }
}
