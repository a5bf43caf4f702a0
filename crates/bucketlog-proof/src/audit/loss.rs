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
