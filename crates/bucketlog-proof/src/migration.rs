//! The ledger records and operations that move a bucket to another set of primaries.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{BucketId, BucketRecord, Checkpoint, ProviderId, SignedCheckpoint};

/// One event in a bucket's migration. Epoch numbers are never reused, so a target epoch identifies a migration.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum MigrationRecord {
    /// The primaries of `target` start to copy from those of `source`, the active epoch.
    Opened { source: BucketRecord, target: BucketRecord },
    /// `epoch` will never be active.
    Aborted { bucket: BucketId, epoch: u32 },
    /// `target` is the active epoch. `first_checkpoint` has exactly the size and root of `seal`.
    /// The record before this one is `Record::Bucket(target)`. The two signers count as confirmed.
    Activated { target: BucketRecord, seal: Box<SignedCheckpoint>, first_checkpoint: Box<SignedCheckpoint> },
    /// `provider`, a primary of `epoch`, holds the whole log.
    Confirmed { bucket: BucketId, epoch: u32, provider: ProviderId },
    /// `provider`'s custody of the bucket has ended, for `epoch` and all earlier ones. It may delete its copy.
    Released { bucket: BucketId, epoch: u32, provider: ProviderId },
}

impl MigrationRecord {
    pub fn bucket(&self) -> BucketId {
        match self {
            Self::Opened { target, .. } | Self::Activated { target, .. } => target.bucket,
            Self::Aborted { bucket, .. } | Self::Confirmed { bucket, .. } | Self::Released { bucket, .. } => *bucket,
        }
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
}

impl Checkpoint {
    /// Returns the first checkpoint of `epoch`, if `self` is the seal that precedes it.
    pub fn to_successor(&self, epoch: u32) -> Option<Self> {
        let round = self.round.checked_add(1).filter(|_| self.is_sealed && epoch > self.epoch)?;
        Some(Self { epoch, round, is_sealed: false, ..*self })
    }
}
