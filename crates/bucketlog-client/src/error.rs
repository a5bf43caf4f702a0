//! Errors, grouped by the caller's next step.

use bucketlog_proof::{BucketId, Checkpoint, VerifyError};
use bucketlog_protocol::api::Refusal;
use bucketlog_rpc::LedgerError;

/// What the caller should do about an [`Error`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ErrorKind {
    /// Repeating the same request will fail again. Exit code 1.
    Other,
    /// A provider is at fault. Exit code 3.
    Verification,
    /// Retry later. Exit code 4.
    Unavailable,
}

/// The reason for which an operation failed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the fields")]
pub enum Error {
    /// No verified answer arrived in time. An append may or may not be saved; submitting the same entry again is safe.
    #[error("unavailable, retry later: {reason}")]
    Unavailable { reason: String },
    /// Two primaries, the pinned primary or the ledger sent answers that fail verification.
    #[error("verification failed: {reason}")]
    Verification { reason: String },
    /// Two co-signed checkpoints conflict, which takes at least two faulty primaries.
    #[error(
        "bucket {} has forked: the checkpoint of round {} (size {}, root {}) conflicts with the known checkpoint of \
         round {} (size {}, root {})",
        known.bucket, received.round, received.size, received.root, known.round, known.size, known.root
    )]
    Fork { known: Box<Checkpoint>, received: Box<Checkpoint> },
    /// Two primaries, or the pinned primary, refused the request for a reason that a retry does not change.
    #[error("request for bucket {bucket} was refused: {refusal}")]
    Refused { bucket: BucketId, refusal: Refusal },
    /// The ledger has no record of the bucket.
    #[error("bucket {bucket} does not exist")]
    BucketNotFound { bucket: BucketId },
    /// A fresh checkpoint ends before `sequence`.
    #[error("entry {sequence} does not exist: the bucket has {size} entries")]
    EntryNotFound { sequence: u64, size: u64 },
    /// The reachable primaries end before entries that this client has seen saved.
    #[error("entries {first_sequence} to {} are saved, but no reachable primary has them", size - 1)]
    MissingEntries { first_sequence: u64, size: u64 },
    /// The ledger aborted a migration. The bucket continues on its previous primaries.
    #[error("the migration to epoch {epoch} was aborted: {reason}")]
    MigrationAborted { epoch: u32, reason: String },
    /// An archive file cannot be read or written.
    #[error("cannot access {reason}")]
    File { reason: String },
    /// An argument or setting is invalid.
    #[error("{0}")]
    InvalidInput(String),
    /// The ledger rejected a transaction.
    #[error("the ledger rejected the request: {0}")]
    LedgerRejected(String),
    /// The [`crate::StateStore`] failed or holds damaged data.
    #[error("client state store: {reason}")]
    Store { reason: String },
}

impl Error {
    /// Returns the class of the error.
    pub fn kind(&self) -> ErrorKind {
        match self {
            Self::Unavailable { .. } | Self::MissingEntries { .. } | Self::MigrationAborted { .. } => {
                ErrorKind::Unavailable
            }
            Self::Verification { .. } | Self::Fork { .. } => ErrorKind::Verification,
            _ => ErrorKind::Other,
        }
    }

    /// Returns the exit code that a command reports for this error.
    pub fn exit_code(&self) -> u8 {
        match self.kind() {
            ErrorKind::Other => 1,
            ErrorKind::Verification => 3,
            ErrorKind::Unavailable => 4,
        }
    }

    /// Names `subject` in the reason of a failed request.
    pub(crate) fn with_context(mut self, subject: &str) -> Self {
        if let Self::Unavailable { reason } | Self::Verification { reason } = &mut self {
            *reason = format!("{subject}: {reason}");
        }
        self
    }

    pub(crate) fn from_input(error: VerifyError) -> Self {
        Self::InvalidInput(error.to_string())
    }

    pub(crate) fn from_ledger_proof(error: VerifyError) -> Self {
        Self::Verification { reason: format!("ledger record: {error}") }
    }

    pub(crate) fn from_shutdown() -> Self {
        Self::Unavailable { reason: "the client has shut down".to_owned() }
    }
}

impl From<LedgerError> for Error {
    fn from(error: LedgerError) -> Self {
        match error {
            LedgerError::Rejected(reason) => Self::LedgerRejected(reason),
            error => Self::Unavailable { reason: error.to_string() },
        }
    }
}
