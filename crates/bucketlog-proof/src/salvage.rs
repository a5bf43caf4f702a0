//! The owner's read of whatever copy of a bucket a provider holds. Nothing shows that the copy is current.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::error::check_field;
use crate::{CollapsedRun, Digest, Leaf, LogRange, RunBounds, SignedCheckpoint, VerifiedCheckpoint, VerifyError};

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
