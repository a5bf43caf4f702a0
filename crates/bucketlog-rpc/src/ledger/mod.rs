//! The ledger's public interface.

mod audit;
mod client;
mod convert;
mod feed;
mod membership;
#[cfg(not(target_family = "wasm"))]
mod membership_file;
#[cfg(not(target_family = "wasm"))]
mod server;

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_proof::migration::AbortReason;
use bucketlog_proof::{BatchPosition, BucketRecord, ProviderRecord, Record, RoundValue, VerifyError};

pub use audit::AuditStatus;
pub use bucketlog_proof::migration::BucketCountsByRole;
pub use client::LedgerClient;
pub use feed::{FeedCursor, FeedEvent};
pub use membership::{
    GenesisLoader, GenesisSource, LedgerDirectory, MembershipChange, MembershipStatus, MembershipStore,
};
#[cfg(not(target_family = "wasm"))]
pub use membership_file::MembershipFile;
#[cfg(not(target_family = "wasm"))]
pub use server::{LedgerService, create_ledger_server};

/// Grows with each release whose feed has records that the previous one cannot decode. Release 0.4 has 0.
const FEED_VERSION: u32 = 1;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
pub enum LedgerError {
    /// Only a single node returns this. [`LedgerClient`] follows the redirect.
    #[error("the ledger node is not the leader")]
    NotLeader { leader_index: Option<u32> },
    /// Only a single node returns this. The request had no effect, and [`LedgerClient`] repeats it after a pause.
    #[error("the ledger node is overloaded: {0}")]
    Overloaded(String),
    /// The request is invalid, and a retry gets the same answer.
    #[error("the ledger rejected the request: {0}")]
    Rejected(String),
    /// The request may or may not have taken effect, and is worth retrying.
    #[error("the ledger is unavailable: {0}")]
    Unavailable(String),
}

/// The result of a committed transaction.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Outcome {
    /// The result of an operation that has no items.
    Applied,
    /// For each request of `CreateBuckets`: the bucket's record, new or existing, or the reason for its rejection.
    /// For each migration request: its target, the active record after a cancellation, or the reason.
    Buckets(Vec<Result<BucketRecord, String>>),
    /// For each submission of `SubmitRounds`: the latest decision of its bucket.
    Decisions(Vec<Option<RoundValue>>),
    /// For each item of any other operation that has items: the reason for its rejection, if any.
    Items(Vec<Result<(), String>>),
    /// The result of `PostAnchor` for a provider with running challenges: the case and terms of each.
    Challenges(Vec<(bucketlog_proof::Digest, bucketlog_proof::audit::Challenge)>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BucketEntry {
    pub record: BucketRecord,
    /// The index of `record` in the ledger's history.
    pub record_index: u64,
    /// The latest round that the ledger decided. An activation decides its epoch's first round.
    pub decision: Option<RoundValue>,
    pub migration: MigrationStatus,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct MigrationStatus {
    /// The highest epoch that was ever opened. The next request must name the one after it.
    pub latest_epoch: u32,
    /// The target of the open migration.
    pub target: Option<BucketRecord>,
    /// The latest epoch that was aborted.
    pub last_abort: Option<(u32, AbortReason)>,
    /// The active primaries that are known to hold the log.
    pub confirmed_count: u8,
    /// The former primaries that have not been released.
    pub retained_count: u32,
}

/// The status of a bucket that has never had a migration.
impl Default for MigrationStatus {
    fn default() -> Self {
        Self { latest_epoch: 0, target: None, last_abort: None, confirmed_count: 3, retained_count: 0 }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ProviderEntry {
    pub record: ProviderRecord,
    /// The index of `record` in the ledger's history.
    pub record_index: u64,
    /// The position in the provider's latest anchor or heartbeat.
    pub position: Option<BatchPosition>,
    pub custody: BucketCountsByRole,
}

/// One message of a provider's feed. A node with a live leader sends one, possibly empty, about twice a second.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct FeedBatch {
    pub records: Vec<FeedRecord>,
    /// The `from_index` that continues the feed after this batch.
    pub next_index: u64,
    /// True if the batch reaches the end of the node's history.
    pub is_current: bool,
    /// True if the batch starts in the part of the history from which records are pruned.
    pub is_pruned: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FeedRecord {
    pub index: u64,
    pub time_ms: u64,
    pub record: Record,
}

/// One node's view: `role` is `leader`, `follower`, `candidate` or `recovering`.
pub use crate::proto::LedgerStatus;
use crate::{Channel, proto};

pub(super) type NodeClient = proto::ledger_client::LedgerClient<Channel>;

pub(super) fn report_malformed(error: VerifyError) -> LedgerError {
    LedgerError::Unavailable(error.to_string())
}
