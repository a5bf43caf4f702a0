//! Pairs of statements that an honest provider never signs.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::encoding::hash_tagged;
use crate::error::check_field;
use crate::mmr::verify_prefix;
use crate::{
    BucketId, Checkpoint, Digest, NetworkId, ProviderId, RoundValue, SignatureVerifier, Statement, StatementSignature,
    VerifyError,
};

/// Two conflicting statements by one provider. The signatures alone prove the fault.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Equivocation {
    Votes(ConflictingVotes),
    Checkpoints(ConflictingCheckpoints),
}

/// First votes of one incarnation for different proposals of one round.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ConflictingVotes {
    pub values: [RoundValue; 2],
    pub signatures: [StatementSignature; 2],
}

/// Co-signatures of checkpoints that cannot belong to one history.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ConflictingCheckpoints {
    pub checkpoints: [Checkpoint; 2],
    pub signatures: [StatementSignature; 2],
    /// Required if the checkpoints differ in both round and size.
    pub prefix: Option<PrefixProof>,
}

/// The root that the second checkpoint's log had at the first checkpoint's size.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PrefixProof {
    pub root: Digest,
    /// The consistency proof from `root` to the second checkpoint's root.
    pub path: Vec<Digest>,
}

impl Equivocation {
    /// Returns the ID of the ledger's case about the equivocations of `provider`.
    pub fn get_case_id(provider: &ProviderId) -> Digest {
        hash_tagged("bucketlog/equivocation/1", provider)
    }

    pub fn signatures(&self) -> &[StatementSignature; 2] {
        match self {
            Self::Votes(votes) => &votes.signatures,
            Self::Checkpoints(checkpoints) => &checkpoints.signatures,
        }
    }

    pub fn provider(&self) -> ProviderId {
        self.signatures()[0].signer
    }

    pub fn bucket(&self) -> BucketId {
        match self {
            Self::Votes(votes) => votes.values[0].bucket,
            Self::Checkpoints(checkpoints) => checkpoints.checkpoints[0].bucket,
        }
    }

    /// Returns true if no fault of others can make an honest provider sign both statements.
    ///
    /// A conflict that needs a [`PrefixProof`] never qualifies. A primary that copies a collapsed run across the size
    /// that it co-signed lacks the hashes to detect it, and the two colluders that forged the run have them.
    pub fn is_attributable(&self) -> bool {
        self.is_of_one_start_and_epoch() && !matches!(self, Self::Checkpoints(pair) if pair.prefix.is_some())
    }

    /// In one start of its process and one epoch, a provider remembers what it has signed. A crash can erase its latest
    /// co-signature, a rollback any statement, and a release from the bucket the whole log. Two colluding primaries can
    /// then have it sign on a fork.
    pub fn is_of_one_start_and_epoch(&self) -> bool {
        let [first, second] = self.signatures().each_ref().map(|signature| signature.position);
        let is_same_epoch = match self {
            Self::Votes(_) => true,
            Self::Checkpoints(pair) => pair.checkpoints[0].epoch == pair.checkpoints[1].epoch,
        };
        is_same_epoch && (first.incarnation, first.boot_id) == (second.incarnation, second.boot_id)
    }

    /// Checks that one provider signed both statements, and that they conflict.
    pub fn verify(&self, network: &NetworkId, verifier: &impl SignatureVerifier) -> Result<(), VerifyError> {
        let [first, second] = self.signatures();
        check_field("signer", first.signer, second.signer)?;
        let statements = match self {
            Self::Votes(votes) => votes.check_conflict().map(|()| votes.values.map(Statement::Vote))?,
            Self::Checkpoints(pair) => pair.check_conflict().map(|()| pair.checkpoints.map(Statement::Checkpoint))?,
        };
        first.verify(&statements[0], network, verifier)?;
        second.verify(&statements[1], network, verifier)
    }
}

impl ConflictingVotes {
    /// Checks the conflict, but not the signatures.
    pub fn check_conflict(&self) -> Result<(), VerifyError> {
        let Self { values: [first, second], signatures } = self;
        check_field("incarnation", signatures[0].position.incarnation, signatures[1].position.incarnation)?;
        check_field("round", (first.bucket, first.epoch, first.round), (second.bucket, second.epoch, second.round))?;
        require_conflict(first.proposal != second.proposal)
    }
}

impl ConflictingCheckpoints {
    /// Checks the conflict, but not the signatures.
    pub fn check_conflict(&self) -> Result<(), VerifyError> {
        check_checkpoint_conflict(self.checkpoints.each_ref(), self.prefix.as_ref())
    }
}

/// Checks that two checkpoints cannot belong to one history.
pub fn check_checkpoint_conflict(
    [first, second]: [&Checkpoint; 2],
    prefix: Option<&PrefixProof>,
) -> Result<(), VerifyError> {
    check_field("bucket", first.bucket, second.bucket)?;
    let Some(prefix) = prefix else {
        let is_same_round = (first.epoch, first.round) == (second.epoch, second.round);
        let is_same_size = first.size == second.size;
        return require_conflict((is_same_round && first != second) || (is_same_size && first.root != second.root));
    };
    verify_prefix((first.size, &prefix.root), (second.size, &second.root), &prefix.path)?;
    require_conflict(prefix.root != first.root)
}

fn require_conflict(is_conflict: bool) -> Result<(), VerifyError> {
    if is_conflict {
        return Ok(());
    }
    Err(VerifyError::Malformed { format: "equivocation", reason: "the two statements do not conflict".into() })
}
