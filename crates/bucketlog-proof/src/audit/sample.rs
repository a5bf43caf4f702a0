//! The answer to a challenge: the bytes at each position, or the proof that they were deleted.

use bao_tree::io::outboard::PreOrderMemOutboard;
use bao_tree::io::sync::{DecodeResponseIter, encode_ranges};
use bao_tree::{BaoTree, BlockSize, ChunkNum, ChunkRanges};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use super::{Challenge, EntryPosition};
use crate::error::{check_field, check_limit};
use crate::limits::MAX_BLOB_BYTES;
use crate::{
    Collapse, DeletionProof, Digest, Entry, EntryHeader, EntryProof, NetworkId, SignatureVerifier, SignedCheckpoint,
    VerifiedCheckpoint, VerifyError,
};

/// BLAKE3 hashes 16 chunks at once with SIMD. The encoding of a single chunk does not depend on this size.
const OUTBOARD_BLOCK_SIZE: BlockSize = BlockSize::from_chunk_log(4);

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ChallengeAnswer {
    /// The challenged checkpoint, or a later one of its epoch, which may contain delete entries that it lacks.
    pub checkpoint: SignedCheckpoint,
    /// The consistency proof from the challenged checkpoint. It is empty if that checkpoint ends inside a collapsed run,
    /// which an additional first sample then proves.
    pub path: Vec<Digest>,
    /// One for each of [`Challenge::list_positions`], up to the last live one that the challenge requires, and then one
    /// for each of [`Challenge::list_entry_positions`].
    pub samples: Vec<Sample>,
}

/// The entry that contains one position.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Sample {
    pub header: EntryHeader,
    pub proof: EntryProof,
    pub content: SampleContent,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum SampleContent {
    /// The blob's 1,024-byte BLAKE3 chunk at the position, preceded by its parent nodes from the root down.
    Chunk(Vec<u8>),
    Deleted(Box<DeletionProof>),
    /// The sample's entry is a collapse entry with this blob, and one of its runs contains the position.
    Collapsed(Bytes),
}

impl ChallengeAnswer {
    /// Checks that this answers `challenge`, whose own checkpoint the caller trusts. Returns the number of positions
    /// that are in live blobs.
    pub fn verify(
        &self,
        challenge: &Challenge,
        network: &NetworkId,
        verifier: &impl SignatureVerifier,
    ) -> Result<usize, VerifyError> {
        self.verify_with_entries(challenge, &[], network, verifier)
    }

    /// Like [`Self::verify`], for an answer that also covers `entry_positions`.
    pub fn verify_with_entries(
        &self,
        challenge: &Challenge,
        entry_positions: &[EntryPosition],
        network: &NetworkId,
        verifier: &impl SignatureVerifier,
    ) -> Result<usize, VerifyError> {
        let challenged = &challenge.request.checkpoint.checkpoint;
        challenge.request.check_limits()?;
        check_field("epoch", challenged.epoch, self.checkpoint.checkpoint.epoch)?;
        let checkpoint = self.checkpoint.clone().verify(network, &challenged.bucket, &challenge.primaries, verifier)?;
        let samples = match self.samples.split_first() {
            Some((first, samples))
                if self.path.is_empty() && (1..checkpoint.checkpoint().size).contains(&challenged.size) =>
            {
                let runs = first.verify_collapse(&checkpoint)?.runs;
                check_field("is_checkpoint_collapsed", true, runs.iter().any(|run| run.splits_at(challenged.size)))?;
                samples
            }
            _ => checkpoint.verify_extension(challenged.size, &challenged.root, &self.path).map(|()| &self.samples)?,
        };
        let byte_sample_count = samples.len().checked_sub(entry_positions.len());
        let (samples, entry_samples) =
            samples.split_at(byte_sample_count.ok_or_else(|| to_malformed("samples of entries are missing".into()))?);
        for (sample, position) in entry_samples.iter().zip(entry_positions) {
            sample.verify_entry(position, &checkpoint)?;
        }
        verify_samples(samples, challenge.list_positions(), challenge.request.sample_count, &checkpoint)
    }
}

/// Checks that `samples` cover `positions` in order, until `sample_count` of them are live. Returns how many are.
pub(super) fn verify_samples(
    samples: &[Sample],
    positions: impl Iterator<Item = u64>,
    sample_count: u8,
    checkpoint: &VerifiedCheckpoint,
) -> Result<usize, VerifyError> {
    let (mut position_count, mut live_count) = (0, 0);
    for position in positions {
        if live_count == usize::from(sample_count) {
            break;
        }
        let sample = samples.get(position_count);
        let sample = sample.ok_or_else(|| to_malformed(format!("no sample for position {position}")))?;
        sample.verify(position, checkpoint)?;
        position_count += 1;
        live_count += usize::from(sample.is_live());
    }
    check_field("sample count", position_count, samples.len()).map(|()| live_count)
}

impl Sample {
    pub fn is_live(&self) -> bool {
        matches!(self.content, SampleContent::Chunk(_))
    }

    fn verify(&self, position: u64, checkpoint: &VerifiedCheckpoint) -> Result<(), VerifyError> {
        let Self { header, proof, content } = self;
        if let SampleContent::Collapsed(_) = content {
            let runs = self.verify_collapse(checkpoint)?.runs;
            return check_field("is_position_collapsed", true, runs.iter().any(|run| run.bytes.contains(&position)));
        }
        proof.verify(header, checkpoint)?;
        let sequence = proof.sequence;
        let offset = position.checked_sub(proof.byte_offset).filter(|offset| *offset < header.blob_length.into());
        let offset = offset.ok_or_else(|| to_malformed(format!("entry {sequence} lacks position {position}")))?;
        self.verify_content(offset, checkpoint)
    }

    fn verify_entry(&self, position: &EntryPosition, checkpoint: &VerifiedCheckpoint) -> Result<(), VerifyError> {
        if let SampleContent::Collapsed(_) = self.content {
            let runs = self.verify_collapse(checkpoint)?.runs;
            let is_collapsed = runs.iter().any(|run| run.sequences.contains(&position.sequence));
            return check_field("is_entry_collapsed", true, is_collapsed);
        }
        check_field("sampled sequence number", position.sequence, self.proof.sequence)?;
        self.proof.verify(&self.header, checkpoint)?;
        position.get_offset(self.header.blob_length).map_or(Ok(()), |offset| self.verify_content(offset, checkpoint))
    }

    /// Requires that the entry's proof is verified, and that `offset` is within its blob.
    fn verify_content(&self, offset: u64, checkpoint: &VerifiedCheckpoint) -> Result<(), VerifyError> {
        let (header, sequence) = (&self.header, self.proof.sequence);
        match &self.content {
            SampleContent::Chunk(encoded) => verify_chunk(header, offset, encoded),
            SampleContent::Deleted(deletion) if deletion.verify(checkpoint)?.releases(sequence, header) => Ok(()),
            _ => Err(to_malformed(format!("the delete entry does not cover entry {sequence}"))),
        }
    }

    fn verify_collapse(&self, checkpoint: &VerifiedCheckpoint) -> Result<Collapse, VerifyError> {
        let SampleContent::Collapsed(blob) = &self.content else {
            return Err(to_malformed("the consistency path is missing".into()));
        };
        let entry = Entry { header: self.header.clone(), blob: blob.clone() };
        DeletionProof { entry, proof: self.proof.clone() }.verify_collapse(checkpoint)
    }

    /// Returns the sample for any position in the runs of a collapse entry.
    pub fn from_collapse(DeletionProof { entry, proof }: DeletionProof) -> Self {
        Self { header: entry.header, proof, content: SampleContent::Collapsed(entry.blob) }
    }
}

impl SampleContent {
    /// Proves the chunk of `blob` that contains `offset`.
    pub fn from_blob(blob: &[u8], offset: u64) -> Self {
        let (outboard, mut encoded) = (PreOrderMemOutboard::create(blob, OUTBOARD_BLOCK_SIZE), Vec::new());
        encode_ranges(blob, outboard, &select_chunk(offset), &mut encoded).expect("the outboard describes the blob");
        Self::Chunk(encoded)
    }
}

fn verify_chunk(header: &EntryHeader, offset: u64, mut encoded: &[u8]) -> Result<(), VerifyError> {
    check_limit("blob length", header.blob_length as usize, MAX_BLOB_BYTES)?;
    let (tree, chunks) = (BaoTree::new(header.blob_length.into(), BlockSize::ZERO), select_chunk(offset));
    DecodeResponseIter::new(header.blob_hash.0.into(), tree, &mut encoded, &chunks)
        .try_for_each(|item| item.map(drop))
        .map_err(|error| to_malformed(format!("range proof of offset {offset}: {error}")))?;
    check_field("bytes after the range proof", 0, encoded.len())
}

fn select_chunk(offset: u64) -> ChunkRanges {
    let chunk = ChunkNum::full_chunks(offset);
    ChunkRanges::from(chunk..chunk + 1)
}

pub(super) fn to_malformed(reason: String) -> VerifyError {
    VerifyError::Malformed { format: "challenge answer", reason }
}
