//! Messages between the primaries of a bucket. The transport authenticates the sender, and may drop, delay,
//! duplicate or reorder them.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_proof::{
    BucketId, Checkpoint, Proposal, RoundValue, SignedCheckpoint, SignedEntry, StatementSignature, Support,
};

#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum Message {
    /// A candidate, from its proposer or from a primary that completes the round.
    Propose(Offer),
    /// The sender's vote or yield.
    Support { value: RoundValue, support: Support },
    /// The proposer's co-signature, and the vote of the follower that is not the recipient.
    Commit {
        value: RoundValue,
        checkpoint: Checkpoint,
        cosignature: StatementSignature,
        vote: StatementSignature,
        is_urgent: bool,
    },
    /// The sender's co-signature of a decided round.
    Cosign { checkpoint: Checkpoint, cosignature: StatementSignature },
    /// The sender's latest checkpoint, for a recipient that seems to be behind.
    Checkpoint(SignedCheckpoint),
    /// Entries that the sender asks the recipient to propose.
    Forward { bucket: BucketId, entries: Vec<SignedEntry> },
    /// The sender lost disk state and has registered `incarnation`.
    Recover { bucket: BucketId, incarnation: u32 },
    /// The answer to `Recover`. The sender refuses earlier incarnations from now on.
    Report { bucket: BucketId, incarnation: u32, checkpoint: Option<SignedCheckpoint>, values: Vec<RoundValue> },
}

/// A proposal with its entries and the sender's support.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Offer {
    pub proposal: Proposal,
    pub entries: Arc<[SignedEntry]>,
    pub support: Support,
    /// The vote of the third primary on which the sender's own support was based.
    pub sponsor: Option<Support>,
}

impl Message {
    pub fn bucket(&self) -> BucketId {
        match self {
            Self::Propose(offer) => offer.proposal.bucket,
            Self::Support { value, .. } | Self::Commit { value, .. } => value.bucket,
            Self::Cosign { checkpoint, .. } => checkpoint.bucket,
            Self::Checkpoint(signed) => signed.checkpoint.bucket,
            Self::Forward { bucket, .. } | Self::Recover { bucket, .. } | Self::Report { bucket, .. } => *bucket,
        }
    }
}
