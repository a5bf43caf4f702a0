//! The owner's read of whatever copy of a bucket a provider holds. Nothing shows that the copy is current.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::entry::build_entry_tree;
use crate::error::check_field;
use crate::mmr::check_root;
use crate::{
    BucketId, CollapsedRun, Digest, EntryKind, Leaf, LogPosition, LogRange, NetworkId, Primaries, Proposal, ProviderId,
    RunBounds, SignatureVerifier, SignedCheckpoint, SignedEntry, Statement, StatementSignature, VerifiedCheckpoint,
    VerifyError,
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
    pub candidate: Option<HeldCandidate>,
}

/// A proposal that a primary holds.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct HeldCandidate {
    pub proposal: Proposal,
    /// A blob's signature may be invalid if there is a `proposer_vote`.
    pub entries: Vec<SignedEntry>,
    pub proposer_vote: Option<StatementSignature>,
}

impl HeldCandidate {
    /// Checks that the writers have written `entries`, given that `holder` sent them, and that at most one of
    /// `primaries` is faulty. Those are the primaries of the proposal's epoch, if they are known.
    pub fn verify_entries(
        &self,
        network: &NetworkId,
        holder: &ProviderId,
        primaries: Option<&Primaries>,
        verifier: &impl SignatureVerifier,
    ) -> Result<(), VerifyError> {
        let Self { proposal, entries, proposer_vote } = self;
        check_field("entry count", (proposal.entry_count as usize).max(1), entries.len())?;
        let tree = build_entry_tree(entries.iter().map(|signed| signed.entry.header.id()));
        check_root(&proposal.entries_root, tree.root())?;
        // One of two primaries is honest, and has authenticated every blob.
        let is_primary = |provider| primaries.is_some_and(|primaries| primaries.0.contains(provider));
        let has_two_primaries = *holder != proposal.proposer && is_primary(holder) && is_primary(&proposal.proposer);
        let is_proposer_vote = |vote: &StatementSignature| {
            vote.signer == proposal.proposer
                && vote.verify(&Statement::Vote(proposal.to_value()), network, verifier).is_ok()
        };
        let are_blobs_authentic = has_two_primaries && proposer_vote.as_ref().is_some_and(is_proposer_vote);
        entries.iter().try_for_each(|signed| {
            check_field("bucket", proposal.bucket, signed.entry.header.bucket)?;
            signed.entry.verify_blob()?;
            match signed.entry.header.kind {
                EntryKind::Blob if are_blobs_authentic => Ok(()),
                _ => verifier.verify_signature(&signed.to_signed_digest(network)?),
            }
        })
    }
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
