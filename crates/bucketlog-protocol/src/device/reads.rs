//! The parameters and results of reads, which the gRPC interface shares.

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_proof::{
    BucketId, DeletionProof, Digest, EntryHeader, EntryProof, Frontier, InclusionPath, LogRange, ReadGrant,
    SignedCheckpoint,
};

use crate::api::{FetchResponse, prove_prefix};
use crate::{LogReader, StorageError};

/// The most consistency proofs that one read asks for.
pub const MAX_KNOWN_SIZES: usize = 32;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReadRequest {
    pub bucket: BucketId,
    /// Required unless `max_count` is 0.
    pub grant: Option<ReadGrant>,
    pub first_sequence: u64,
    /// The provider may return fewer entries. 0 reads only the checkpoint.
    pub max_count: u64,
    /// The provider catches up to this round, or refuses.
    pub min_round: u64,
    /// The provider first completes every round that it has voted in.
    pub is_fresh: bool,
    /// The sizes of at most [`MAX_KNOWN_SIZES`] checkpoints that the reader holds.
    pub known_sizes: Vec<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReadResponse {
    /// `None` before the bucket's first round.
    pub checkpoint: Option<SignedCheckpoint>,
    /// `None` if `max_count` is 0 or the checkpoint has no entry at `first_sequence`.
    pub range: Option<LogRange>,
    /// The consistency proof from each known size to `checkpoint`. It is empty if that size is 0 or exceeds the
    /// checkpoint's.
    pub consistency_paths: Vec<Vec<Digest>>,
    /// The collapse entries inside whose runs a known size ends. See [`prove_prefix`] for the proof of such a size.
    pub collapses: Vec<DeletionProof>,
    /// The peaks of `checkpoint`, with which the reader can check such a proof later.
    pub peaks: Vec<Digest>,
}

impl ReadResponse {
    /// Adds the proofs of `known_sizes` to `fetched`. `end` saves reading the peaks if it has the checkpoint's size.
    pub fn load(
        reader: &impl LogReader,
        bucket: &BucketId,
        FetchResponse { checkpoint, range }: FetchResponse,
        known_sizes: &[u64],
        end: &Frontier,
    ) -> Result<Self, StorageError> {
        let size = checkpoint.as_ref().map_or(0, |signed| signed.checkpoint.size);
        let peaks = match end.size() == size {
            true => end.peaks().to_vec(),
            false => Frontier::load(size, |node| reader.get_node(bucket, node))?.peaks().to_vec(),
        };
        let mut response = Self { checkpoint, range, consistency_paths: Vec::new(), collapses: Vec::new(), peaks };
        for &known_size in known_sizes {
            let (path, collapse) = prove_prefix(reader, bucket, (known_size.min(size), size))?;
            response.consistency_paths.push(path);
            response.collapses.extend(collapse.filter(|collapse| !response.collapses.contains(collapse)));
        }
        Ok(response)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum EntryKey {
    Sequence(u64),
    Id(Digest),
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ProveRequest {
    pub bucket: BucketId,
    pub grant: ReadGrant,
    pub entry: EntryKey,
    /// Selects the earliest stored checkpoint that includes the entry instead of the latest.
    pub is_earliest: bool,
    /// The provider catches up to this round, or refuses.
    pub min_round: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ProveResponse {
    pub header: EntryHeader,
    pub proof: EntryProof,
    pub checkpoint: SignedCheckpoint,
    /// The peaks of `checkpoint` after the one that contains the entry.
    pub later_peaks: Vec<Digest>,
    /// `None` until the provider has put `checkpoint` in an anchor.
    pub anchor: Option<AnchorPath>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PolicyRequest {
    pub bucket: BucketId,
    pub grant: ReadGrant,
    /// The provider catches up to this round, or refuses.
    pub min_round: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SampleRequest {
    pub grant: ReadGrant,
    pub challenge: bucketlog_proof::audit::Challenge,
}

/// A checkpoint's path to the root of one of the answering provider's anchors, which may not be on the ledger yet.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AnchorPath {
    pub root: Digest,
    pub inclusion: InclusionPath,
}
