//! Checks the product's promises against a history, one bucket at a time.
//!
//! This module uses no other Bucketlog crate: it derives leaves and roots from the documented byte formats.

mod deletions;
pub mod epochs;
mod log;
mod operations;
mod runs;
pub mod statements;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;

use serde::{Serialize, Serializer};

pub use self::log::{LogEntry, ReplicaLog, check_replicas, count_collapses, find_sequence, list_unhonored_receipts};
pub use self::operations::{
    RECEIPT_DEADLINE_US, check_operations, check_receipts, count_unexplained_entries, list_timeouts_with_quorum,
};
pub use self::runs::Run;

/// The most descriptions of one kind that are kept, and that a report shows.
pub const MAX_DESCRIPTION_COUNT: usize = 100_000;
const MAX_EXAMPLE_COUNT: usize = 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum ViolationKind {
    /// A sequence number below a checkpoint's size that no write accounts for.
    Gap,
    /// One sequence number with two blobs, or a write that is in the log twice.
    Duplicate,
    /// A saved write that no primary returns, or that is missing from the log that one returns.
    LostWrite,
    /// A correct primary that returns no log, while no saved write is missing from what the others return.
    UnreadableReplica,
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
    /// A write or read that timed out although the bucket had a quorum, unless the run is meant to overload it.
    Timeout,
    /// Two first votes in one round and incarnation, or two conflicting co-signatures, by honest providers.
    Equivocation,
    /// Epochs that do not form one chain, or anything signed or saved outside it.
    BrokenMigration,
    /// A migration that does not end after all faults have, or a former primary that is not released.
    StalledMigration,
    /// A receipt whose entry is not in the final log or has no anchor within its deadline, and for which the client obtained no evidence.
    MissingEvidence,
    /// A provider that dropped blobs and was not evicted, or whose buckets were not repaired.
    UndetectedLoss,
    /// A manager's task that does not end as required, such as a move away from an honest provider.
    FailedManagement,
    /// A verdict against a provider that did not commit the fault.
    FalseEvidence,
    /// A node that exited without a fault that explains it.
    UnexpectedExit,
}

#[derive(Debug, Default, Serialize)]
pub struct Violations {
    pub counts: BTreeMap<ViolationKind, u64>,
    #[serde(rename = "examples", serialize_with = "serialize_examples")]
    pub descriptions: Descriptions,
}

type Descriptions = BTreeMap<ViolationKind, Vec<String>>;

fn select_examples(descriptions: &Descriptions) -> BTreeMap<ViolationKind, &[String]> {
    descriptions.iter().map(|(kind, texts)| (*kind, &texts[..texts.len().min(MAX_EXAMPLE_COUNT)])).collect()
}

fn serialize_examples<S: Serializer>(descriptions: &Descriptions, serializer: S) -> Result<S::Ok, S::Error> {
    select_examples(descriptions).serialize(serializer)
}

impl Violations {
    pub fn add(&mut self, kind: ViolationKind, description: String) {
        *self.counts.entry(kind).or_default() += 1;
        self.keep_description(kind, description);
    }

    /// Adds `other`, and starts each of its descriptions with `subject`.
    pub fn merge(&mut self, other: Self, subject: impl std::fmt::Display) {
        for (kind, count) in other.counts {
            *self.counts.entry(kind).or_default() += count;
        }
        for (kind, descriptions) in other.descriptions {
            descriptions.iter().for_each(|description| self.keep_description(kind, format!("{subject}{description}")));
        }
    }

    fn keep_description(&mut self, kind: ViolationKind, description: String) {
        let descriptions = self.descriptions.entry(kind).or_default();
        if descriptions.len() < MAX_DESCRIPTION_COUNT {
            descriptions.push(description);
        }
    }

    pub fn list_examples(&self) -> BTreeMap<ViolationKind, &[String]> {
        select_examples(&self.descriptions)
    }

    pub fn get_total_count(&self) -> u64 {
        self.counts.values().sum()
    }
}
