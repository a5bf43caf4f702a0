//! Reasons for which a session or the provider stops.

use std::io;
use std::path::PathBuf;

use bucketlog_protocol::StorageError;
use bucketlog_store::OpenError;

/// A failure that needs the operator.
#[derive(Debug, thiserror::Error)]
pub enum RunError {
    #[error("invalid configuration: {0}")]
    Config(String),
    #[error(transparent)]
    Open(#[from] OpenError),
    #[error(
        "data_directory lacks this provider's latest data; if its volume is not mounted, mount it; if that data is lost or \
         damaged, create the file {consent_file:?} to recover it from the other providers"
    )]
    UnacceptedDisk { consent_file: PathBuf },
    #[error(
        "extra data directory {directory:?} is older than data_directory; if its volume is not mounted, mount it; if its \
         latest data is lost, create the file {consent_file:?} to recover it from the other providers"
    )]
    OldExtraDirectory { directory: PathBuf, consent_file: PathBuf },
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
    /// The disk lacks something that this provider signed or wrote. The next session registers a new incarnation.
    #[error("{0}")]
    LostState(String),
    /// The provider has run with another disk. The next session registers a new incarnation, and recovers its buckets
    /// only if a peer or the ledger has seen a signature that was made with that disk.
    #[error("{0}")]
    Superseded(String),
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
