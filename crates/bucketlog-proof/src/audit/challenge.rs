//! What a challenge asks for, and how it fails.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use super::SignedVote;
use crate::encoding::hash_tagged;
use crate::error::check_limit;
use crate::{BucketId, Canonical, Checkpoint, Digest, Primaries, ProviderId, PublicKey, SignedCheckpoint, VerifyError};

/// The most live positions in one challenge.
pub const MAX_SAMPLE_COUNT: u8 = 64;
/// The ledger uptime within which an online provider must answer.
pub const CHALLENGE_DEADLINE_MS: u64 = 30_000;
/// The uptime until a provider that lacks a bucket's entries is replaced in it. The new epoch cancels the challenges of
/// the old one, so this outlasts those that a failed audit leads to.
pub const REPLACEMENT_DELAY_MS: u64 = 2 * CHALLENGE_DEADLINE_MS;
/// A challenge ends after this many positions per sample, so a mostly deleted log has a bounded answer.
pub const MAX_POSITIONS_PER_SAMPLE: u32 = 4;
/// Names the ledger's own cases. It has small order, so nobody can sign for it.
pub const LEDGER_CHALLENGER: PublicKey = PublicKey([0; 32]);
/// With this bit in its nonce, a challenge of [`LEDGER_CHALLENGER`] also samples entries, however small they are.
pub const ENTRY_SAMPLING_FLAG: u32 = 1 << 31;

/// A random byte of one entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct EntryPosition {
    pub sequence: u64,
    offset_seed: u64,
}

impl EntryPosition {
    /// Returns the offset within the entry's blob, or `None` if that is empty.
    pub fn get_offset(&self, blob_length: u32) -> Option<u64> {
        self.offset_seed.checked_rem(blob_length.into())
    }
}

/// Offsets `start..end` in the concatenation of a bucket's blobs, deleted ones included.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ByteRange {
    pub start: u64,
    pub end: u64,
}

impl ByteRange {
    /// Returns all bytes below `checkpoint`.
    pub fn from_checkpoint(checkpoint: &Checkpoint) -> Self {
        Self { start: 0, end: checkpoint.byte_count }
    }

    pub fn get_length(&self) -> u64 {
        self.end.saturating_sub(self.start)
    }

    pub fn contains(&self, offset: u64) -> bool {
        (self.start..self.end).contains(&offset)
    }

    /// Checks that the range is not empty and ends at or before `byte_count`.
    pub fn check_bounds(&self, byte_count: u64) -> Result<(), VerifyError> {
        if self.start < self.end && self.end <= byte_count {
            return Ok(());
        }
        let reason = format!("{}..{} is empty or exceeds the byte count {byte_count}", self.start, self.end);
        Err(VerifyError::Malformed { format: "byte range", reason })
    }
}

/// A request that `provider` prove that it holds random positions of `bytes`.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ChallengeRequest {
    pub provider: ProviderId,
    pub checkpoint: SignedCheckpoint,
    pub bytes: ByteRange,
    pub sample_count: u8,
    /// Distinguishes a new challenge from the retry of an earlier one.
    pub nonce: u32,
    /// A vote of `provider` in this epoch, which makes it liable although it has not co-signed `checkpoint`.
    pub vote: Option<Box<SignedVote>>,
}

impl ChallengeRequest {
    pub fn bucket(&self) -> BucketId {
        self.checkpoint.checkpoint.bucket
    }

    /// Returns the ID under which the ledger tracks this request of `challenger`.
    pub fn get_case(&self, challenger: &PublicKey) -> Digest {
        hash_tagged("bucketlog/challenge-case/1", &(challenger, self))
    }

    /// Checks the range and the sample count. It verifies no signature.
    pub fn check_limits(&self) -> Result<(), VerifyError> {
        check_limit("sample count", self.sample_count.into(), MAX_SAMPLE_COUNT.into())?;
        if self.sample_count == 0 {
            return Err(VerifyError::Malformed { format: "challenge", reason: "sample_count is 0".into() });
        }
        self.bytes.check_bounds(self.checkpoint.checkpoint.byte_count)
    }
}

/// A request with the randomness that selects its positions.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Challenge {
    pub request: ChallengeRequest,
    /// The primaries of the checkpoint's epoch.
    pub primaries: Primaries,
    pub seed: Digest,
}

impl Canonical for Challenge {
    const DOMAIN: &'static str = "bucketlog/challenge/1";
}

impl Challenge {
    /// Lists the byte offsets that an answer covers in order, until `sample_count` of them are in live blobs.
    pub fn list_positions(&self) -> impl Iterator<Item = u64> + use<> {
        let ChallengeRequest { provider, bytes, sample_count, .. } = self.request;
        let (seed, bucket, length) = (self.seed, self.request.bucket(), u128::from(bytes.get_length()));
        (0..MAX_POSITIONS_PER_SAMPLE * u32::from(sample_count)).filter_map(move |index| {
            let hash = hash_tagged("bucketlog/challenge-position/1", &(seed, bucket, provider, index));
            let value = u128::from_le_bytes(std::array::from_fn(|index| hash.0[index]));
            Some(bytes.start + value.checked_rem(length)? as u64)
        })
    }

    /// Lists the entries that the answer to `case` covers after the byte offsets. See [`ENTRY_SAMPLING_FLAG`].
    pub fn list_entry_positions(&self, case: &Digest) -> Vec<EntryPosition> {
        let request @ ChallengeRequest { provider, sample_count, nonce, .. } = &self.request;
        if nonce & ENTRY_SAMPLING_FLAG == 0 || *case != request.get_case(&LEDGER_CHALLENGER) {
            return Vec::new();
        }
        let draw_position = |index: u8| {
            let hash = hash_tagged("bucketlog/challenge-entry/1", &(self.seed, request.bucket(), provider, index));
            let value = u128::from_le_bytes(std::array::from_fn(|index| hash.0[index]));
            let offset_seed = u64::from_le_bytes(std::array::from_fn(|index| hash.0[16 + index]));
            Some(EntryPosition {
                sequence: value.checked_rem(request.checkpoint.checkpoint.size.into())? as u64,
                offset_seed,
            })
        };
        (0..*sample_count).filter_map(draw_position).collect()
    }
}

/// The subject of a verdict on a challenge.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FailedChallenge {
    pub challenge: Challenge,
    /// The history index of the bucket's record for the checkpoint's epoch.
    pub bucket_record_index: u64,
    /// The ledger time at which the seed was published.
    pub start_time_ms: u64,
    pub failure: ChallengeFailure,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ChallengeFailure {
    /// The provider was online for the whole deadline, and sent no valid answer for entries that it had signed for.
    Unanswered,
    /// The provider declared the loss of a challenged position. It is slashed only if it had signed for the entries.
    DeclaredLoss,
    /// The provider was offline at the deadline, or had restarted. The challenge continues.
    Offline,
    /// The provider registered a new incarnation. It is not slashed.
    DiskLoss,
    /// The provider sent no valid answer, but no signature of its own makes it liable for the missing entries. The other
    /// primaries may have withheld them, so it is not slashed. It is replaced in the bucket.
    Uncommitted,
    /// The provider restarted before each deadline, and never answered. It is not slashed, but replaced in the bucket.
    Interrupted,
}
