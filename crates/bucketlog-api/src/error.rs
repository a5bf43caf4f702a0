//! The one error type, which classifies those of the client, the vault and the store.

use std::fmt::Display;

use bucketlog_client::{Refusal, StoreError};
use bucketlog_files::FileError;
use bucketlog_state::StateError;
use bucketlog_vault_core::VaultError;
use serde::Serialize;

/// The result of every fallible call.
pub type Result<T> = std::result::Result<T, Error>;

/// Why a call failed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, thiserror::Error)]
#[cfg_attr(target_family = "wasm", derive(tsify::Tsify), tsify(rename = "ErrorInfo"))]
#[error("{message}")]
pub struct Error {
    /// What the application should do.
    pub kind: ErrorKind,
    /// The cause, in English. It can contain text from users and providers.
    pub message: String,
}

/// The classes of [`Error`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[cfg_attr(target_family = "wasm", derive(tsify::Tsify))]
#[serde(rename_all = "snake_case")]
pub enum ErrorKind {
    /// An argument is invalid.
    InvalidInput,
    /// The account, path or version does not exist, or its contents were deleted.
    NotFound,
    /// There is no verified answer yet. Retry later; a write may still be saved.
    Unavailable,
    /// A provider's answer or a file fails verification.
    Verification,
    /// The providers or the ledger refuse the request.
    Refused,
    /// The bucket's quota, write allowance or term is used up.
    LimitExceeded,
    /// The company that pays for the vault has not created the bucket of a shared folder yet.
    PaymentRequired,
    /// The device's storage is full. The write is not acknowledged.
    StorageFull,
    /// The device's storage was deleted while it was open. Open a new store, and sign in again.
    StorageDeleted,
    /// Any other cause, such as damage to the device's storage.
    Other,
}

impl Error {
    pub(crate) fn new(kind: ErrorKind, message: impl Display) -> Self {
        Self { kind, message: message.to_string() }
    }

    pub(crate) fn from_argument(name: &str, cause: impl Display) -> Self {
        Self::new(ErrorKind::InvalidInput, format!("{name} is invalid: {cause}"))
    }
}

impl From<StateError> for Error {
    fn from(error: StateError) -> Self {
        Self::new(classify_state_error(&error), error)
    }
}

impl From<bucketlog_client::Error> for Error {
    fn from(error: bucketlog_client::Error) -> Self {
        use bucketlog_client::{Error as ClientError, ErrorKind as ClientKind};
        let kind = match (&error, error.kind()) {
            (_, ClientKind::Unavailable) => ErrorKind::Unavailable,
            (_, ClientKind::Verification) => ErrorKind::Verification,
            (ClientError::Refused { refusal: Refusal::Limit(_), .. }, _) => ErrorKind::LimitExceeded,
            (ClientError::Refused { .. } | ClientError::LedgerRejected(_), _) => ErrorKind::Refused,
            (ClientError::BucketNotFound { .. } | ClientError::EntryNotFound { .. }, _) => ErrorKind::NotFound,
            (ClientError::InvalidInput(_), _) => ErrorKind::InvalidInput,
            (ClientError::Store(cause), _) => classify_store_error(cause),
            _ => ErrorKind::Other,
        };
        Self::new(kind, error)
    }
}

impl From<FileError> for Error {
    fn from(error: FileError) -> Self {
        let kind = match error {
            FileError::Client(error) => return error.into(),
            FileError::Store(error) => return error.into(),
            FileError::BucketReplaced { bucket_index } => {
                let message = format!("the session is moving to bucket {bucket_index}, which has replaced this one");
                return Self::new(ErrorKind::Unavailable, message);
            }
            FileError::InvalidInput(_) => ErrorKind::InvalidInput,
            FileError::NotFound { .. } | FileError::ContentDeleted { .. } => ErrorKind::NotFound,
            FileError::ExceedsFreeSpace { .. } => ErrorKind::LimitExceeded,
            FileError::DeletionNotGranted | FileError::DeviceRevoked | FileError::MissingKey { .. } => {
                ErrorKind::Refused
            }
            FileError::ShareEnded { .. } | FileError::ReadOnlyShare { .. } => ErrorKind::Refused,
            FileError::UnversionedShare { .. } => ErrorKind::InvalidInput,
            FileError::UnpaidShare { .. } => {
                let message = "the vault's payer has not created a bucket for the folder; send it a share request";
                return Self::new(ErrorKind::PaymentRequired, message);
            }
            FileError::ConcurrentCollection
            | FileError::Attached { .. }
            | FileError::ChangingFolder { .. }
            | FileError::ShareReplaced { .. } => ErrorKind::Unavailable,
            FileError::Io { .. }
            | FileError::Malformed { .. }
            | FileError::Cipher(_)
            | FileError::LateWrites { .. } => ErrorKind::Other,
        };
        Self::new(kind, error)
    }
}

impl From<VaultError> for Error {
    fn from(error: VaultError) -> Self {
        FileError::from(error).into()
    }
}

fn classify_store_error(error: &StoreError) -> ErrorKind {
    match error {
        StoreError::State(cause) => classify_state_error(cause),
        StoreError::AfterSave { cause, .. } => classify_store_error(cause),
        _ => ErrorKind::Other,
    }
}

fn classify_state_error(error: &StateError) -> ErrorKind {
    match error {
        StateError::Full { .. } => ErrorKind::StorageFull,
        StateError::Deleted { .. } => ErrorKind::StorageDeleted,
        StateError::Locked { .. } => ErrorKind::Unavailable,
        StateError::ValueTooLong { .. } => ErrorKind::InvalidInput,
        _ => ErrorKind::Other,
    }
}
