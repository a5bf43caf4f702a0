//! Errors, grouped by the caller's next step.

mod causes;

use std::path::PathBuf;

use bucketlog_client_core::{Fork, OperationError, ProviderFailures};
use bucketlog_proof::migration::AbortReason;
use bucketlog_proof::{BucketId, Checkpoint, VerifyError};
use bucketlog_protocol::api::Refusal;
use bucketlog_rpc::LedgerError;
use bucketlog_state::{Source, StateError};

pub use self::causes::*;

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
    #[error("unavailable, retry later: {0}")]
    Unavailable(UnavailableCause),
    /// Two primaries, the pinned primary or the ledger sent answers that fail verification.
    #[error("verification failed: {0}")]
    Verification(VerificationCause),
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
    /// No copy of the entry can be read, or the archive was exported without it.
    #[error("entry {sequence} is saved, but no intact copy of it was found")]
    EntryLost { sequence: u64 },
    /// The ledger aborted a migration. The bucket continues on its previous primaries.
    #[error(
        "the migration to epoch {epoch} was aborted: {}",
        reason.map_or("a later request replaced it".to_owned(), |reason| reason.to_string())
    )]
    MigrationAborted { epoch: u32, reason: Option<AbortReason> },
    /// An archive file cannot be read or written.
    #[error("cannot access {}: {error}", path.display())]
    File { path: PathBuf, error: Source },
    /// An argument or setting is invalid.
    #[error("{0}")]
    InvalidInput(InputError),
    /// The ledger rejected a transaction.
    #[error("the ledger rejected the request: {0}")]
    LedgerRejected(String),
    /// The [`crate::StateStore`] failed or holds damaged data.
    #[error("client state store: {0}")]
    Store(StoreError),
}

impl Error {
    /// Returns the class of the error.
    pub fn kind(&self) -> ErrorKind {
        match self {
            Self::Unavailable { .. } | Self::MissingEntries { .. } | Self::MigrationAborted { .. } => {
                ErrorKind::Unavailable
            }
            Self::Verification { .. } | Self::Fork { .. } | Self::EntryLost { .. } => ErrorKind::Verification,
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

    /// Names entry `sequence` in the cause of a failed request.
    pub(crate) fn at_entry(self, sequence: u64) -> Self {
        match self {
            Self::Unavailable(cause) => UnavailableCause::AtEntry { sequence, cause: cause.into() }.into(),
            Self::Verification(cause) => VerificationCause::AtEntry { sequence, cause: cause.into() }.into(),
            error => error,
        }
    }

    /// Converts the error of an operation on `bucket`. `describe_timeout` names the deadline that applied.
    pub(crate) fn from_operation(
        error: OperationError,
        bucket: BucketId,
        describe_timeout: impl FnOnce(ProviderFailures) -> UnavailableCause,
    ) -> Self {
        match error {
            OperationError::Timeout(failures) => describe_timeout(failures).into(),
            OperationError::UnlinkedCheckpoints { count } => {
                UnavailableCause::UnlinkedCheckpoints { bucket, count }.into()
            }
            OperationError::Invalid(failures) => VerificationCause::Providers(failures).into(),
            OperationError::Refused(refusal) => Self::Refused { bucket, refusal },
            OperationError::UnconfirmedRefusal { refusal, provider } => {
                UnavailableCause::UnconfirmedRefusal { refusal, provider }.into()
            }
            OperationError::Fork(fork) => fork.into(),
            OperationError::MissingPeaks => InputError::MissingPeaks.into(),
            OperationError::NotPrimary { provider, epoch } => InputError::NotPrimary { provider, bucket, epoch }.into(),
            OperationError::Attempt(provider, failure) => {
                UnavailableCause::Provider(ProviderFailures(vec![(provider, *failure)])).into()
            }
        }
    }

    pub(crate) fn from_input(error: VerifyError) -> Self {
        InputError::Format(error).into()
    }

    pub(crate) fn from_ledger_proof(error: VerifyError) -> Self {
        VerificationCause::LedgerRecord(error).into()
    }

    pub(crate) fn from_shutdown() -> Self {
        UnavailableCause::Shutdown.into()
    }
}

impl From<Fork> for Error {
    fn from(Fork { known, received }: Fork) -> Self {
        Self::Fork { known, received }
    }
}

impl From<LedgerError> for Error {
    fn from(error: LedgerError) -> Self {
        match error {
            LedgerError::Rejected(reason) => Self::LedgerRejected(reason),
            error => UnavailableCause::Ledger(error).into(),
        }
    }
}

impl From<UnavailableCause> for Error {
    fn from(cause: UnavailableCause) -> Self {
        Self::Unavailable(cause)
    }
}

impl From<VerificationCause> for Error {
    fn from(cause: VerificationCause) -> Self {
        Self::Verification(cause)
    }
}

impl From<InputError> for Error {
    fn from(cause: InputError) -> Self {
        Self::InvalidInput(cause)
    }
}

impl From<StoreError> for Error {
    fn from(cause: StoreError) -> Self {
        Self::Store(cause)
    }
}

impl From<StateError> for Error {
    fn from(error: StateError) -> Self {
        match error {
            StateError::Locked { path, timeout } => UnavailableCause::StoreLocked { path, timeout }.into(),
            StateError::File { action, path, error } => StoreError::File { action, path, error }.into(),
            StateError::Damaged { location } => StoreError::Checksum { key: location }.into(),
            error => StoreError::State(error).into(),
        }
    }
}
