//! One exception class for each [`ErrorKind`].

use bucketlog_api::ErrorKind;

pub type Result<T> = std::result::Result<T, BucketlogError>;

/// Why a call failed. The message is in English, and can contain text from users and providers.
#[derive(Debug, thiserror::Error, uniffi::Error)]
#[uniffi(flat_error)]
pub enum BucketlogError {
    /// An argument is invalid.
    #[error("{0}")]
    InvalidInput(String),
    /// The account, path or version does not exist.
    #[error("{0}")]
    NotFound(String),
    /// There is no verified answer yet. Retry later; a write may still be saved.
    #[error("{0}")]
    Unavailable(String),
    /// A provider's answer or a file fails verification.
    #[error("{0}")]
    Verification(String),
    /// The providers or the ledger refuse the request.
    #[error("{0}")]
    Refused(String),
    /// The bucket's quota, write allowance or term is used up.
    #[error("{0}")]
    LimitExceeded(String),
    /// The vault's payer has not created the bucket of a shared folder yet.
    #[error("{0}")]
    PaymentRequired(String),
    /// The device's storage is full.
    #[error("{0}")]
    StorageFull(String),
    /// The state directory was deleted while it was open.
    #[error("{0}")]
    StorageDeleted(String),
    /// Any other cause.
    #[error("{0}")]
    Other(String),
}

impl From<bucketlog_api::Error> for BucketlogError {
    fn from(bucketlog_api::Error { kind, message }: bucketlog_api::Error) -> Self {
        match kind {
            ErrorKind::InvalidInput => Self::InvalidInput(message),
            ErrorKind::NotFound => Self::NotFound(message),
            ErrorKind::Unavailable => Self::Unavailable(message),
            ErrorKind::Verification => Self::Verification(message),
            ErrorKind::Refused => Self::Refused(message),
            ErrorKind::LimitExceeded => Self::LimitExceeded(message),
            ErrorKind::PaymentRequired => Self::PaymentRequired(message),
            ErrorKind::StorageFull => Self::StorageFull(message),
            ErrorKind::StorageDeleted => Self::StorageDeleted(message),
            ErrorKind::Other => Self::Other(message),
        }
    }
}
