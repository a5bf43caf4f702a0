//! What a provider tells the ledger about its disks, so that a disk that returns knows where another one has voted.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{BatchPosition, BucketId};

pub const MAX_CLAIMS_PER_TRANSACTION: usize = 1024;

/// An `incarnation` must be the sender's current one.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum RecoveryOperation {
    /// Promises that `incarnation` votes in an epoch that began before `intact_incarnation` only if it, or another
    /// incarnation since `intact_incarnation`, has claimed the bucket. It precedes the incarnation's first heartbeat.
    DeclareIncarnation { incarnation: u32, intact_incarnation: u32 },
    /// The outcome has one item for each claim.
    ClaimBuckets { incarnation: u32, claims: Vec<BucketClaim> },
    /// States that the sender has submitted all of its proofs since the ledger's accepted loss at `loss_time_ms`.
    ConfirmRestoration { loss_time_ms: u64 },
    /// Asks for another record of the closure of `bucket`, because the ledger has pruned the first one before the sender
    /// had a valid proof of it. It has no effect unless the sender was a primary at that closure.
    RepeatClosure { bucket: BucketId },
}

/// Announces that the sender is about to vote again in `bucket`, which it has recovered.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct BucketClaim {
    pub bucket: BucketId,
    /// The ledger refuses the claim if an earlier incarnation above this one has claimed the bucket.
    pub max_previous_incarnation: u32,
}

/// What the ledger knows about the incarnations after a disk's last one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum LaterIncarnations {
    /// One of them may have voted in the disk's epochs without a claim.
    Undeclared,
    /// Each has claimed the buckets in which it has voted. The last position before them was `previous_position`.
    Declared { previous_position: Option<BatchPosition> },
}
