//! The ledger records and operations that move a bucket to another set of primaries.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::encoding::hash_tagged;
use crate::{
    BucketId, BucketRecord, Checkpoint, Digest, NetworkId, Primaries, ProviderId, PublicKey, Signature,
    SignedCheckpoint, SignedDigest, SigningKey,
};

/// The most owners' requests in one ledger transaction.
pub const MAX_MIGRATIONS_PER_TRANSACTION: usize = 1024;
/// The most providers' steps in one ledger transaction.
pub const MAX_MIGRATION_STEPS_PER_TRANSACTION: usize = 256;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum MigrationOperation {
    /// Anyone may submit owners' requests.
    Request(Vec<MigrationRequest>),
    /// The sender is a provider.
    Report(Vec<MigrationStep>),
    /// Like [`Self::Request`], but rejects each target whose offers cost the bucket more than the given credits per month.
    RequestWithLimits(Vec<(MigrationRequest, crate::Credits)>),
    /// The ledger's proof of a [`MigrationRecord::Activated`] that it has lost, which anyone may submit. A primary
    /// may also submit that of a [`MigrationRecord::Closed`].
    Restore(Box<crate::RecordProof>),
}

/// A request to move a bucket, or to cancel a move.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct MigrationRequest {
    /// The signer: the bucket's owner or its manager.
    pub owner: PublicKey,
    pub bucket: BucketId,
    /// The target epoch. A new migration must name the one after the bucket's latest, which prevents replay.
    pub epoch: u32,
    /// `None` cancels the migration to `epoch`.
    pub primaries: Option<Primaries>,
    pub signature: Signature,
}

impl MigrationRequest {
    pub fn sign(
        owner: &SigningKey,
        network: &NetworkId,
        bucket: BucketId,
        epoch: u32,
        primaries: Option<Primaries>,
    ) -> Self {
        let signature = owner.sign_digest(&hash_request(network, &bucket, epoch, &primaries));
        Self { owner: owner.public_key(), bucket, epoch, primaries, signature }
    }

    pub fn to_signed_digest(&self, network: &NetworkId) -> SignedDigest {
        let digest = hash_request(network, &self.bucket, self.epoch, &self.primaries);
        SignedDigest { signer: self.owner, digest, signature: self.signature }
    }
}

fn hash_request(network: &NetworkId, bucket: &BucketId, epoch: u32, primaries: &Option<Primaries>) -> Digest {
    hash_tagged("bucketlog/migration-request/1", &(network, bucket, epoch, primaries))
}

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize, thiserror::Error,
)]
#[serde(rename_all = "snake_case")]
pub enum AbortReason {
    #[error("the owner cancelled or replaced it")]
    Cancelled,
    #[error("destination {0} is offline or leaving the network")]
    DestinationUnavailable(ProviderId),
    #[error("destination {0} has no space for the bucket")]
    DestinationFull(ProviderId),
    #[error("the destinations did not finish their copies in time")]
    CopyTimeout,
    #[error("the destinations did not co-sign the sealed log in time")]
    SealTimeout,
}

impl AbortReason {
    /// Returns the destination that caused the abort, if it is known.
    pub fn get_provider(self) -> Option<ProviderId> {
        match self {
            Self::DestinationUnavailable(provider) | Self::DestinationFull(provider) => Some(provider),
            Self::Cancelled | Self::CopyTimeout | Self::SealTimeout => None,
        }
    }
}

/// One event in a bucket's migration. Epoch numbers are never reused, so a target epoch identifies a migration.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum MigrationRecord {
    /// The primaries of `target` start to copy from those of `source`, the active epoch.
    Opened { source: BucketRecord, target: BucketRecord },
    /// `epoch` will never be active.
    Aborted { bucket: BucketId, epoch: u32, reason: AbortReason },
    /// `target` is the active epoch. `first_checkpoint` has exactly the size and root of `seal`.
    /// The record before this one is `Record::Bucket(target)`. The two signers count as confirmed.
    Activated { target: BucketRecord, seal: Box<SignedCheckpoint>, first_checkpoint: Box<SignedCheckpoint> },
    /// `provider`, a primary of `epoch`, holds the whole log.
    Confirmed { bucket: BucketId, epoch: u32, provider: ProviderId },
    /// `provider`'s custody of the bucket has ended, for `epoch` and all earlier ones. It may delete its copy.
    Released { bucket: BucketId, epoch: u32, provider: ProviderId },
    /// The owner deleted the bucket, or it stayed unpaid through its grace period. Its primaries delete it.
    Closed { bucket: BucketId },
}

impl MigrationRecord {
    pub fn bucket(&self) -> BucketId {
        match self {
            Self::Opened { target, .. } | Self::Activated { target, .. } => target.bucket,
            Self::Aborted { bucket, .. }
            | Self::Confirmed { bucket, .. }
            | Self::Released { bucket, .. }
            | Self::Closed { bucket } => *bucket,
        }
    }
}

/// A provider's buckets, counted by its role in them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BucketCountsByRole {
    pub primary_count: u64,
    /// The provider is a destination of the open migration.
    pub joining_count: u64,
    /// The provider is a former primary that has not been released.
    pub retained_count: u64,
    /// Those of `primary_count` whose open repair replaces the provider.
    pub repair_count: u64,
}

impl BucketCountsByRole {
    /// Returns true if no bucket depends on the provider.
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }
}

/// A provider's report to the ledger. A repeated or outdated one has no effect.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum MigrationStep {
    /// The active epoch is sealed. Unless the open migration is activated soon, the ledger aborts it and opens one to
    /// the same primaries.
    PostSeal(Box<SignedCheckpoint>),
    /// Two primaries of the open migration's target have co-signed the seal's successor.
    Activate { seal: Box<SignedCheckpoint>, first_checkpoint: Box<SignedCheckpoint> },
    /// The sender, a primary of the active `epoch`, durably holds the log up to that epoch's first checkpoint.
    Confirm { bucket: BucketId, epoch: u32 },
    /// The sender, a primary of the target `epoch`, has no space for the bucket.
    Decline { bucket: BucketId, epoch: u32 },
    /// A checkpoint of the active epoch, which shows how long the open migration's copy may take.
    ProveSize(Box<SignedCheckpoint>),
    /// The last checkpoint that the sender held of a closed bucket, which shows the written bytes that it is owed for.
    ReportUsage { bucket: BucketId, checkpoint: Option<Box<SignedCheckpoint>> },
    /// The sender, a primary of the sealed epoch, has read this activation in its feed at ledger time `time_ms`. After an
    /// accepted loss, the reports of two such primaries restore it.
    ReportActivation {
        target: BucketRecord,
        seal: Box<SignedCheckpoint>,
        first_checkpoint: Box<SignedCheckpoint>,
        time_ms: u64,
    },
    /// The sender, a primary of the sealed `source_epoch`, knows that no epoch which the ledger has lost has saved a write.
    /// It is ready to resume in `epoch`, which follows the lost ones.
    Resume { bucket: BucketId, source_epoch: u32, epoch: u32 },
}

impl MigrationStep {
    pub fn bucket(&self) -> BucketId {
        match self {
            Self::PostSeal(signed) | Self::Activate { seal: signed, .. } | Self::ProveSize(signed) => {
                signed.checkpoint.bucket
            }
            Self::Resume { bucket, .. } => *bucket,
            Self::ReportActivation { target, .. } => target.bucket,
            Self::Confirm { bucket, .. } | Self::Decline { bucket, .. } | Self::ReportUsage { bucket, .. } => *bucket,
        }
    }
}

impl Checkpoint {
    /// Returns the first checkpoint of `epoch`, if `self` is the seal that precedes it.
    pub fn to_successor(&self, epoch: u32) -> Option<Self> {
        let round = self.round.checked_add(1).filter(|_| self.is_sealed && epoch > self.epoch)?;
        Some(Self { epoch, round, is_sealed: false, ..*self })
    }
}
