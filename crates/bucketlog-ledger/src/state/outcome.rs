//! The results of commands and queries.

use bucketlog_proof::{
    BatchPosition, BucketId, BucketRecord, ProviderId, ProviderRecord, PublicKey, Record, RoundValue, VerifyError,
};

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// The command needed no record.
    Accepted,
    /// The index of the record that the command appended, now or in an earlier attempt.
    Recorded(u64),
    /// Each bucket's record index.
    Buckets(Vec<Result<u64, Rejection>>),
    /// Each submitted bucket's latest decision.
    Decisions(Vec<Option<RoundValue>>),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BucketInfo {
    pub record: BucketRecord,
    pub record_index: u64,
    pub decision: Option<RoundValue>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ProviderInfo {
    pub record: ProviderRecord,
    pub record_index: u64,
    pub position: Option<BatchPosition>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FeedRecord {
    pub index: u64,
    pub time_ms: u64,
    pub record: Record,
}

/// Why the ledger refused a transaction or one of its items. The refused part changed nothing.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Rejection {
    #[error(transparent)]
    Invalid(#[from] VerifyError),
    #[error("key {key} is not a curve point of large order")]
    WeakKey { key: PublicKey },
    #[error("address {address:?} is not of the form host:port")]
    InvalidAddress { address: String },
    #[error("provider {provider} is not registered")]
    UnknownProvider { provider: ProviderId },
    #[error("bucket {bucket} does not exist")]
    UnknownBucket { bucket: BucketId },
    #[error("bucket {bucket} already exists with other primaries")]
    BucketExists { bucket: BucketId },
    #[error("operator {operator} runs more than one of the bucket's primaries")]
    SharedOperator { operator: PublicKey },
    #[error("incarnation {actual} is not allowed: the provider's current incarnation is {current}")]
    WrongIncarnation { current: u32, actual: u32 },
    #[error("previous_record_index is {actual:?}, but the provider's latest record has index {expected:?}")]
    StaleRegistration { expected: Option<u64>, actual: Option<u64> },
}
