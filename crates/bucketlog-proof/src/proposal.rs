//! Proposals, the votes for them, and receipts.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::error::check_field;
use crate::mmr::{check_root, hash_leaf};
use crate::{
    BucketId, Canonical, Digest, EntryHeader, InclusionPath, NetworkId, Primaries, ProviderId, SignatureVerifier,
    Statement, StatementSignature, VerifyError,
};

/// A candidate for one round. It omits the new root, because an honest primary signs only decided roots.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Proposal {
    pub bucket: BucketId,
    pub epoch: u32,
    pub round: u64,
    pub proposer: ProviderId,
    /// The digest of the previous round's [`crate::Checkpoint`].
    pub parent: Digest,
    pub entry_count: u32,
    /// The root of [`crate::entry::build_entry_tree`] over the entries.
    pub entries_root: Digest,
    /// The proposer's clock, in milliseconds since the Unix epoch. It never affects order.
    pub time_ms: u64,
}

impl Canonical for Proposal {
    const DOMAIN: &'static str = "bucketlog/proposal/1";
}

impl Proposal {
    /// Returns true if the round ends the epoch. No other round is empty, so one proposal cannot pass for both kinds.
    pub fn is_seal(&self) -> bool {
        self.entry_count == 0
    }

    pub fn to_value(&self) -> RoundValue {
        RoundValue { bucket: self.bucket, epoch: self.epoch, round: self.round, proposal: self.digest() }
    }
}

/// Names one proposal of one round. It is the subject of votes, yields and ledger decisions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RoundValue {
    pub bucket: BucketId,
    pub epoch: u32,
    pub round: u64,
    pub proposal: Digest,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub enum SupportKind {
    Vote,
    Yield,
}

impl SupportKind {
    pub fn to_statement(self, value: RoundValue) -> Statement {
        match self {
            Self::Vote => Statement::Vote(value),
            Self::Yield => Statement::Yield(value),
        }
    }
}

/// A primary's signed vote or yield for a value that the context supplies.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Support {
    pub kind: SupportKind,
    pub signature: StatementSignature,
}

/// A proposer's promise that an entry will be in the log, at any position.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Receipt {
    pub proposal: Proposal,
    /// The proposer's vote for `proposal`.
    pub signature: StatementSignature,
    /// The entry's path to `proposal.entries_root`.
    pub inclusion: InclusionPath,
}

impl Receipt {
    /// Checks that a member of `primaries`, the set of the proposal's epoch, acknowledged `header`.
    pub fn verify(
        &self,
        header: &EntryHeader,
        network: &NetworkId,
        primaries: &Primaries,
        verifier: &impl SignatureVerifier,
    ) -> Result<(), VerifyError> {
        check_field("bucket", &header.bucket, &self.proposal.bucket)?;
        check_field("signer", &self.proposal.proposer, &self.signature.signer)?;
        check_field("entry count", self.proposal.entry_count, self.inclusion.size)?;
        primaries.get_index(&self.signature.signer)?;
        check_root(&self.proposal.entries_root, self.inclusion.compute_root(hash_leaf(&header.id().0))?)?;
        self.signature.verify(&Statement::Vote(self.proposal.to_value()), network, verifier)
    }
}
