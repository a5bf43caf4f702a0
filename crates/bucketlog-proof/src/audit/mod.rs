//! Storage challenges, their answers, and a provider's declarations of lost data. See `docs/reference/accountability.md`.

mod challenge;
mod liability;
mod loss;
mod sample;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

pub use self::challenge::{
    ByteRange, CHALLENGE_DEADLINE_MS, Challenge, ChallengeFailure, ChallengeRequest, ENTRY_SAMPLING_FLAG,
    EntryPosition, FailedChallenge, LEDGER_CHALLENGER, MAX_POSITIONS_PER_SAMPLE, MAX_SAMPLE_COUNT,
    REPLACEMENT_DELAY_MS,
};
pub use self::liability::{Commitment, Exoneration, ExonerationGround, ExonerationScope, SignedVote};
pub use self::loss::{Loss, PossessionClaim, Recovery, RecoveryKind};
pub use self::sample::{ChallengeAnswer, Sample, SampleContent};
use crate::{BatchPosition, BucketId, Digest, ProviderId};

/// The most challenges that one transaction opens.
pub const MAX_CHALLENGES_PER_TRANSACTION: usize = 256;
/// The most buckets in one [`AuditOperation::ClaimPossession`].
pub const MAX_CLAIMS_PER_TRANSACTION: usize = 256;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum AuditOperation {
    /// Opens challenges, each with a deposit from the sender.
    OpenChallenges(Vec<ChallengeRequest>),
    /// Answers one of the sender's running challenges. The ledger verifies the answer and keeps none of its bytes.
    AnswerChallenge { case: Digest, challenge: Box<Challenge>, answer: Box<ChallengeAnswer> },
    /// The sender has lost these bytes, and pays to copy them from its peers.
    DeclareLoss(Loss),
    /// The sender lacks recent rounds, and starts a [`RecoveryKind::Lag`] period.
    DeclareLag,
    /// Ends the sender's recovery period, which is identified by the index of its record.
    FinishRecovery { record_index: u64 },
    /// The sender cannot answer one of its running challenges, and shows that it is not at fault.
    Exonerate { case: Digest, challenge: Box<Challenge>, exoneration: Box<Exoneration> },
    /// The sender's peers have never supplied these bytes. It may copy them for free, and is replaced in the bucket.
    ReportUndelivered(Loss),
    /// Ends one of the sender's challenges whose epoch has ended, and declares the losses of `scope`.
    SettleOverdue { case: Digest, challenge: Box<Challenge>, scope: ExonerationScope, exoneration: Box<Exoneration> },
    /// Makes a [`PossessionClaim`] for each bucket and byte count, unless the sender has restarted since `position`.
    ClaimPossession { position: BatchPosition, byte_counts: Vec<(BucketId, u64)> },
    /// The sender has neither supplied nor witnessed a fetch without the ledger between reading the ledger time
    /// `since_time_ms` and reading the history size `end_index`. Its peers' release challenges wait for that.
    ReportNoOutageSupply { since_time_ms: u64, end_index: u64 },
    /// The sender has lost many entries but no vote, and starts a [`RecoveryKind::DiskLoss`] period in the same incarnation.
    DeclareDiskDamage,
}

/// A failed challenge is recorded as a [`crate::verdict::Verdict`] instead.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum AuditRecord {
    /// The challenge has left the queue. Its seed is public and its deadline runs.
    ChallengeStarted {
        case: Digest,
        challenge: Box<Challenge>,
    },
    ChallengePassed {
        case: Digest,
        provider: ProviderId,
        bucket: BucketId,
    },
    /// The provider's custody of the checkpoint's epoch ended before the challenge did.
    ChallengeCancelled {
        case: Digest,
        provider: ProviderId,
        bucket: BucketId,
    },
    LossDeclared {
        provider: ProviderId,
        loss: Loss,
    },
    RecoveryStarted {
        provider: ProviderId,
        kind: RecoveryKind,
    },
    UndeliveredReported {
        provider: ProviderId,
        loss: Loss,
    },
}
