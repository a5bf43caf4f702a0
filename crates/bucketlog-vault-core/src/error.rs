//! Errors of paths, records and the catalog.

use crate::VaultPath;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum VaultError {
    #[error("{0}")]
    InvalidInput(String),
    #[error("{path} does not exist in the bucket")]
    NotFound { path: VaultPath },
    #[error("the contents of version {version} of {path} were deleted")]
    ContentDeleted { path: VaultPath, version: u64 },
    #[error("this device has no key for entry {sequence}")]
    MissingKey { sequence: u64 },
    #[error("entry {sequence} is not valid file data: {reason}")]
    Malformed { sequence: u64, reason: String },
}

pub(crate) type Result<T> = std::result::Result<T, VaultError>;
