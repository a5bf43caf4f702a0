//! The reasons for which a provider may copy old entries from its peers.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use super::ByteRange;
use crate::BucketId;

/// Blob bytes that a provider does not hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Loss {
    pub bucket: BucketId,
    pub bytes: ByteRange,
}

/// A bounded period in which a provider copies entries of any of its buckets without declaring each loss.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RecoveryKind {
    /// The provider was offline or fell behind. It may copy the entries that were saved since then.
    Lag,
    /// The provider registered a new incarnation. It may copy every entry.
    DiskLoss,
}

/// An open recovery period.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Recovery {
    pub kind: RecoveryKind,
    /// The history index of the period's latest record.
    pub record_index: u64,
    /// The ledger time since which the provider may lack entries.
    pub age_ms: u64,
}

/// A provider's statement that it holds the first `byte_count` bytes of `bucket`. No peer supplies them while it lasts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PossessionClaim {
    pub bucket: BucketId,
    pub byte_count: u64,
    /// The ledger uptime since which the claim has lasted without interruption.
    pub start_uptime_ms: u64,
}
