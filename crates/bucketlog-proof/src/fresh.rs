//! Proof that a checkpoint covers every write that was saved before a read began. Any provider can relay it.
//!
//! A saved round was decided by all three primaries, or by two and the ledger. In the first case, any two primaries
//! include an honest one that voted in it. In the second, the ledger lists it, and all three include an honest
//! supporter. A primary signs a [`FreshStatement`] only after completing the rounds that it voted in.
//! The same holds for a seal, so three statements without one rule out a later epoch. Otherwise only the ledger does.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::encoding::hash_tagged;
use crate::error::check_field;
use crate::lookup::{ProgressQuery, ReadNonce, SignedProgress};
use crate::{
    BucketRecord, Checkpoint, Digest, Genesis, Policy, ProviderId, SignatureVerifier, Statement, StatementSignature,
    VerifyError,
};

/// What a primary states in place of a policy hash while the ledger names a successor of the bucket.
pub const REPLACED_POLICY_HASH: Digest = Digest([0; 32]);

/// A primary's claim that, after it received `nonce`, `checkpoint` covered every round that it had voted in or knew to
/// be decided.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct FreshStatement {
    pub nonce: ReadNonce,
    pub checkpoint: Checkpoint,
    /// The [`hash_policy`] of the signer's log, which reaches at least `checkpoint`, or [`REPLACED_POLICY_HASH`].
    /// It is [`hash_unknown_policy`] if the log is shorter.
    pub policy_hash: Digest,
}

impl FreshStatement {
    /// Returns true if the signer has taken no part in ending `epoch`.
    pub fn is_in_open_epoch(&self, epoch: u32) -> bool {
        self.checkpoint.epoch == epoch && !self.checkpoint.is_sealed
    }
}

/// Identifies `policy` as set by the entry whose [`crate::EntryHeader::get_policy_version`] is `version`.
/// A new bucket has the default policy and version 0.
pub fn hash_policy(policy: &Policy, version: u64) -> Digest {
    hash_tagged("bucketlog/policy/2", &(version, policy))
}

/// Returns a value that matches no policy, no other primary's statement and no other read, so the reader fetches the policy.
pub fn hash_unknown_policy(signer: &ProviderId, nonce: &ReadNonce) -> Digest {
    hash_tagged("bucketlog/unknown-policy/1", &(signer, nonce))
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct SignedFreshStatement {
    pub statement: FreshStatement,
    pub signature: StatementSignature,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
#[allow(clippy::large_enum_variant, reason = "the larger variant is the usual one")]
pub enum FreshnessProof {
    /// The statements of all three primaries.
    Primaries([SignedFreshStatement; 3]),
    /// The statements of two primaries, both of which reach the round in the ledger's statement.
    Ledger([SignedFreshStatement; 2], SignedProgress),
}

/// The result of [`FreshnessProof::verify`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct Freshness {
    /// The [`hash_policy`] of a policy that no write saved before the read began has replaced.
    /// `None` if the statements differ: the policy is changing, or a primary lies. Only the log then shows the policy.
    pub policy_hash: Option<Digest>,
}

impl FreshnessProof {
    /// Checks that `head` covers every write that was saved before `nonce` was generated.
    ///
    /// The caller verifies the co-signatures of `head`, and must not have used `nonce` for an earlier read.
    pub fn verify(
        &self,
        nonce: &ReadNonce,
        head: &Checkpoint,
        record: &BucketRecord,
        genesis: &Genesis,
        verifier: &impl SignatureVerifier,
    ) -> Result<Freshness, VerifyError> {
        check_field("bucket", &record.bucket, &head.bucket)?;
        let decided_round = match self {
            Self::Primaries(_) => None,
            Self::Ledger(_, signed) => {
                let query = ProgressQuery { nonce: *nonce, bucket: record.bucket };
                let progress = signed.verify(&query, genesis, verifier)?;
                check_field("active epoch", record.epoch, progress.epoch)?;
                Some(progress.decided_round)
            }
        };
        let (network, mut has_signed) = (genesis.network_id(), [false; 3]);
        for SignedFreshStatement { statement, signature } in self.statements() {
            if std::mem::replace(&mut has_signed[record.primaries.get_index(&signature.signer)?], true) {
                return Err(VerifyError::DuplicateSigner { signer: signature.signer });
            }
            check_field("nonce", nonce, &statement.nonce)?;
            check_field("bucket", &record.bucket, &statement.checkpoint.bucket)?;
            check_min_round("checkpoint round", statement.checkpoint.round, head.round)?;
            match decided_round {
                Some(round) => check_min_round("statement round", round, statement.checkpoint.round)?,
                None => check_field("open epoch", true, statement.is_in_open_epoch(record.epoch))?,
            }
            signature.verify(&Statement::Fresh(*statement), &network, verifier)?;
        }
        let mut hashes = self.statements().iter().map(|signed| signed.statement.policy_hash);
        Ok(Freshness { policy_hash: hashes.next().filter(|first| hashes.all(|hash| hash == *first)) })
    }

    pub fn statements(&self) -> &[SignedFreshStatement] {
        match self {
            Self::Primaries(statements) => statements,
            Self::Ledger(statements, _) => statements,
        }
    }

    /// Returns the epoch whose record [`Self::verify`] needs. The value is unverified.
    pub fn get_epoch(&self) -> u32 {
        match self {
            Self::Primaries([first, ..]) => first.statement.checkpoint.epoch,
            Self::Ledger(_, signed) => signed.progress.epoch,
        }
    }
}

fn check_min_round(field: &'static str, min_round: u64, round: u64) -> Result<(), VerifyError> {
    if round >= min_round {
        return Ok(());
    }
    Err(VerifyError::FieldMismatch { field, expected: format!("at least {min_round}"), actual: round.to_string() })
}
