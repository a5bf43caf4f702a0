//! Reasons for which the ledger refuses a transaction.

use bucketlog_proof::{BucketId, Digest, ProviderId, PublicKey, VerifyError};
use bucketlog_rpc::LedgerError;

use super::{DeviceRejection, DisputeRejection, MarketRejection, MembershipRejection, MigrationRejection};

/// Why the ledger refused a transaction or one of its items. The refused part changed nothing.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Rejection {
    #[error(transparent)]
    Invalid(#[from] VerifyError),
    #[error(transparent)]
    Market(#[from] MarketRejection),
    #[error(transparent)]
    Dispute(#[from] DisputeRejection),
    #[error(transparent)]
    Migration(#[from] MigrationRejection),
    #[error(transparent)]
    Membership(#[from] MembershipRejection),
    #[error(transparent)]
    Device(#[from] DeviceRejection),
    #[error("there have been too many {name}; retry in {retry_after_seconds} s")]
    RateLimited { name: &'static str, retry_after_seconds: u64 },
    #[error("address {address:?} is not of the form host:port")]
    InvalidAddress { address: String },
    #[error("provider {provider} is not registered")]
    UnknownProvider { provider: ProviderId },
    #[error("provider {provider} is evicted")]
    EvictedProvider { provider: ProviderId },
    #[error("bucket {bucket} does not exist")]
    UnknownBucket { bucket: BucketId },
    #[error("provider {provider} has no custody of bucket {bucket}: it is not a primary, or is still joining")]
    NoCustody { provider: ProviderId, bucket: BucketId },
    #[error("challenge {case} on this bucket is running; retry after it has ended")]
    ChallengeRunning { case: Digest },
    #[error("bucket {bucket} already exists with other primaries")]
    BucketExists { bucket: BucketId },
    #[error("operator {operator} runs more than one of the bucket's primaries")]
    SharedOperator { operator: PublicKey },
    #[error("incarnation {actual} is not allowed: the provider's current incarnation is {current}")]
    WrongIncarnation { current: u32, actual: u32 },
    #[error("previous_record_index is {actual:?}, but the provider's latest record has index {expected:?}")]
    StaleRegistration { expected: Option<u64>, actual: Option<u64> },
}

impl Rejection {
    /// Returns true if the sender should repeat the transaction unchanged.
    pub(super) fn is_temporary(&self) -> bool {
        matches!(self, Self::Device(DeviceRejection::Unconfirmed { .. }))
    }
}

impl From<Rejection> for LedgerError {
    fn from(rejection: Rejection) -> Self {
        let reason = rejection.to_string();
        if rejection.is_temporary() { Self::Overloaded(reason) } else { Self::Rejected(reason) }
    }
}
