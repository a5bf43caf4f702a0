//! The part of a provider's track record that counts its faults. See `docs/reference/accountability.md`.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;

/// Why a provider got a verdict. The ledger stores the encoding, so variants are only ever appended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Cause {
    /// A receipt's entry was not saved, and both other primaries testified that it was never proposed to them.
    WithheldEntry,
    /// A receipt's entry was not saved, and a [`crate::verdict::Exemption`] applies.
    LapsedReceipt,
    /// A receipt's entry was saved after its deadline.
    LateSave,
    Equivocation,
    /// This variant and the next five are those of [`crate::audit::ChallengeFailure`].
    Unanswered,
    DeclaredLoss,
    Offline,
    DiskLoss,
    Uncommitted,
    Interrupted,
    /// The provider itself reported that it lacked saved entries. That has the effects of a verdict `Uncommitted`.
    Undelivered,
}

impl fmt::Display for Cause {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        Serialize::serialize(self, formatter)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct CauseCount {
    pub cause: Cause,
    pub count: u64,
    /// The distinct operators of the other primaries of the affected buckets.
    pub operator_count: u32,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct FaultRecord {
    /// In the order of their first occurrence.
    pub causes: Vec<CauseCount>,
    /// [`CauseCount::operator_count`] over all causes.
    pub operator_count: u32,
    /// The time that the provider was offline, less a thirtieth of the time since.
    pub recent_downtime_ms: u64,
    /// The ledger time until which new buckets, repairs and rebalancing avoid the provider, if that is in the future.
    pub avoided_until_ms: Option<u64>,
}

impl FaultRecord {
    pub fn is_avoided(&self) -> bool {
        self.avoided_until_ms.is_some()
    }
}
