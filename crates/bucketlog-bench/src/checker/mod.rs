//! Checks the product's promises against a history, one bucket at a time.
//!
//! This module uses no other Bucketlog crate: it derives leaves and roots from the documented byte formats.

mod deletions;
pub mod epochs;
mod log;
mod operations;
pub mod statements;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;

use serde::Serialize;

pub use self::log::{LogEntry, ReplicaLog, check_replicas};
pub use self::operations::{check_operations, check_receipts};

/// The most violations whose description is kept.
const MAX_EXAMPLE_COUNT: usize = 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum ViolationKind {
    /// A sequence number below a checkpoint's size that no write accounts for.
    Gap,
    /// One sequence number with two blobs, or a write that is in the log twice.
    Duplicate,
    /// A saved write that a primary does not return.
    LostWrite,
    /// Two roots of which neither extends the other.
    Fork,
    /// A read whose checkpoint omits a write that it must reflect.
    StaleRead,
    /// An answer that contradicts the log or itself, or an error that no retry resolves.
    WrongAnswer,
    /// A bucket that saves no write although it has a quorum.
    StalledBucket,
    /// A receipt whose write was not saved within 30 s although the bucket had a quorum.
    LapsedReceipt,
    /// Two first votes in one round and incarnation, or two conflicting co-signatures, by honest providers.
    Equivocation,
    /// Epochs that do not form one chain, anything signed or saved outside it, or a migration that never ends.
    BrokenMigration,
    /// A provider that dropped blobs and was not evicted, or whose buckets were not repaired.
    UndetectedLoss,
    /// A verdict against a provider that did not commit the fault.
    FalseEvidence,
    /// A node that exited without a fault that explains it.
    UnexpectedExit,
}

#[derive(Debug, Default, Serialize)]
pub struct Violations {
    pub counts: BTreeMap<ViolationKind, u64>,
    pub examples: Vec<String>,
}

impl Violations {
    pub fn add(&mut self, kind: ViolationKind, description: String) {
        *self.counts.entry(kind).or_default() += 1;
        if self.examples.len() < MAX_EXAMPLE_COUNT {
            self.examples.push(format!("{kind:?}: {description}"));
        }
    }

    /// Adds `other`, and starts each of its descriptions with `subject`.
    pub fn merge(&mut self, other: Self, subject: impl std::fmt::Display) {
        for (kind, count) in other.counts {
            *self.counts.entry(kind).or_default() += count;
        }
        let free_count = MAX_EXAMPLE_COUNT.saturating_sub(self.examples.len());
        self.examples.extend(other.examples.into_iter().take(free_count).map(|example| format!("{subject}{example}")));
    }

    pub fn get_total_count(&self) -> u64 {
        self.counts.values().sum()
    }
}
