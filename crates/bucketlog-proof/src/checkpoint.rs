//! Checkpoints: the state of a bucket's log after a decided round.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::error::check_field;
use crate::mmr::{get_empty_root, verify_inclusion, verify_prefix};
use crate::{
    BucketId, Canonical, Digest, Leaf, NetworkId, Primaries, SignatureVerifier, Statement, StatementSignature,
    VerifyError,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Checkpoint {
    pub bucket: BucketId,
    pub epoch: u32,
    /// Starts at 1 and never resets.
    pub round: u64,
    /// The number of entries.
    pub size: u64,
    /// The total length of all blobs.
    pub byte_count: u64,
    /// The total length of the [`crate::EntryKind::Blob`] entries that are not deleted. The quota limits it.
    pub live_byte_count: u64,
    pub root: Digest,
    /// True if no later round belongs to this epoch.
    pub is_sealed: bool,
}

impl Canonical for Checkpoint {
    const DOMAIN: &'static str = "bucketlog/checkpoint/1";
}

impl Checkpoint {
    /// Returns the checkpoint of a new bucket, which needs no signatures.
    pub fn initial(bucket: BucketId) -> Self {
        Self {
            bucket,
            epoch: 0,
            round: 0,
            size: 0,
            byte_count: 0,
            live_byte_count: 0,
            root: get_empty_root(),
            is_sealed: false,
        }
    }
}

/// A checkpoint with the co-signatures of two primaries.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SignedCheckpoint {
    pub checkpoint: Checkpoint,
    pub signatures: [StatementSignature; 2],
}

/// The digest is the leaf of an anchor. It covers the signatures, so it shows that they existed.
impl Canonical for SignedCheckpoint {
    const DOMAIN: &'static str = "bucketlog/signed-checkpoint/1";
}

impl SignedCheckpoint {
    /// Checks that two different members of `primaries`, the set of the checkpoint's epoch, signed for `bucket`.
    pub fn verify(
        self,
        network: &NetworkId,
        bucket: &BucketId,
        primaries: &Primaries,
        verifier: &impl SignatureVerifier,
    ) -> Result<VerifiedCheckpoint, VerifyError> {
        check_field("bucket", bucket, &self.checkpoint.bucket)?;
        primaries.check_majority([&self.signatures[0].signer, &self.signatures[1].signer])?;
        for signature in &self.signatures {
            signature.verify(&Statement::Checkpoint(self.checkpoint), network, verifier)?;
        }
        Ok(VerifiedCheckpoint(self))
    }
}

/// A checkpoint that passed [`SignedCheckpoint::verify`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct VerifiedCheckpoint(SignedCheckpoint);

impl VerifiedCheckpoint {
    pub fn checkpoint(&self) -> &Checkpoint {
        &self.0.checkpoint
    }

    pub fn signed(&self) -> &SignedCheckpoint {
        &self.0
    }

    pub fn into_signed(self) -> SignedCheckpoint {
        self.0
    }

    /// Checks that the log contains `leaf`.
    pub fn verify_leaf(&self, leaf: &Leaf, path: &[Digest]) -> Result<(), VerifyError> {
        let checkpoint = self.checkpoint();
        check_field("bucket", &checkpoint.bucket, &leaf.bucket)?;
        verify_inclusion(leaf.hash(), leaf.sequence, checkpoint.size, path, &checkpoint.root)
    }

    /// Checks that the log starts with the log of `old_size` and `old_root`.
    pub fn verify_extension(&self, old_size: u64, old_root: &Digest, path: &[Digest]) -> Result<(), VerifyError> {
        verify_prefix((old_size, old_root), (self.checkpoint().size, &self.checkpoint().root), path)
    }
}
