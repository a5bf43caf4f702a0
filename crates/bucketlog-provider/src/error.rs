//! Reasons for which a session or the provider stops.

use std::io;
use std::path::PathBuf;

use bucketlog_protocol::StorageError;
use bucketlog_protocol::startup::Outdated;
use bucketlog_store::OpenError;

/// A failure that needs the operator.
#[derive(Debug, thiserror::Error)]
pub enum RunError {
    #[error("invalid configuration: {0}")]
    Config(String),
    #[error(transparent)]
    Open(#[from] OpenError),
    #[error(
        "data_directory lacks this provider's latest data: {reason}; if its volume or that of an extra directory is not \
         mounted, mount it; if that data is lost or damaged, create the file {consent_file:?} to recover it from the other \
         providers"
    )]
    UnacceptedDisk { reason: Outdated, consent_file: PathBuf },
    /// A write or sync failed, so the state of the disk is unknown.
    #[error(transparent)]
    Storage(StorageError),
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("cannot register the provider: {0}")]
    Registration(String),
    #[error("task `{0}` panicked")]
    Panic(&'static str),
}

#[derive(Debug, thiserror::Error)]
pub(crate) enum SessionError {
    /// The ledger has confirmed the disk, but it lacks a position at which this provider signed. The next session
    /// registers a new incarnation.
    #[error("{0}")]
    RolledBack(String),
    /// The disk may not be the current one. Nothing more is written to it until the ledger has answered the next startup.
    #[error("{0}")]
    Unconfirmed(String),
    /// The directories changed before the store was activated. The next session opens them again.
    #[error(transparent)]
    Changed(OpenError),
    /// The next session's store repairs what it can, and reports what it cannot.
    #[error(transparent)]
    Damaged(StorageError),
    #[error(transparent)]
    Fatal(#[from] RunError),
}

impl From<StorageError> for SessionError {
    fn from(error: StorageError) -> Self {
        match error {
            StorageError::Io(_) => Self::Fatal(RunError::Storage(error)),
            StorageError::Damaged(_) | StorageError::DamagedEntry { .. } => Self::Damaged(error),
        }
    }
}
