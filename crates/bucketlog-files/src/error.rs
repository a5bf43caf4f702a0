//! Errors of file operations.

use std::io;
use std::path::{Path, PathBuf};

use bucketlog_client::{Source, UnavailableCause};

use super::VaultPath;
use crate::VaultError;

/// The reason for which a file operation failed.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the fields")]
pub enum FileError {
    /// The bucket could not be read or written. Repeating the operation continues it.
    #[error(transparent)]
    Client(bucketlog_client::Error),
    /// A local file or directory could not be accessed.
    #[error("cannot access {}", path.display())]
    Io { path: PathBuf, source: io::Error },
    /// The store of the queued edits and the cache has failed.
    #[error(transparent)]
    Store(#[from] bucketlog_state::StateError),
    /// A path, or a combination of arguments, is invalid.
    #[error("{0}")]
    InvalidInput(String),
    /// The vault has nothing at the path.
    #[error(
        "{path} does not exist in the bucket; `bucketlog ls` lists the files, and `bucketlog history` old versions"
    )]
    NotFound { path: VaultPath },
    /// The contents of the version were deleted from the providers.
    #[error("the contents of version {version} of {path} were deleted; `bucketlog history` lists the other versions")]
    ContentDeleted { path: VaultPath, version: u64 },
    /// The entry is encrypted under a key that was created after this profile's revocation, or not shared yet.
    #[error(
        "this profile has no key for entry {sequence}; ask the bucket's owner to run `bucketlog grant` again, or as the \
         owner run `bucketlog init --recover`"
    )]
    MissingKey { sequence: u64 },
    /// A writer of the bucket stored an entry that does not match its description.
    #[error("entry {sequence} is not valid file data: {reason}; `bucketlog history` lists other versions")]
    Malformed { sequence: u64, reason: String },
    /// A file is larger than the rest of the quota or of the write allowance.
    #[error(
        "the file needs {needed_bytes} bytes, and the bucket has {free_bytes} left of its quota and write allowance; \
         free space with `bucketlog rm` or `bucketlog gc --unfinished`, or raise them with `bucketlog fund`"
    )]
    ExceedsFreeSpace { needed_bytes: u64, free_bytes: u64 },
    /// A blob is too large, or does not decrypt.
    #[error(transparent)]
    Cipher(#[from] crate::CipherError),
    /// The operation would destroy history, and this key's grant does not allow that.
    #[error(
        "this key is not authorized to delete permanently, which takes the owner or `bucketlog grant --delete`; \
         `bucketlog rm --keep-history` removes a file and keeps its versions"
    )]
    DeletionNotGranted,
    /// The ledger does not list this device for its owner.
    #[error("this device is revoked; enroll it again with the recovery phrase or a pairing code")]
    DeviceRevoked,
    /// The owner has imported an archive, and the files continue in its bucket `bucket_index`.
    #[error(
        "an import has replaced this bucket with its owner's bucket {bucket_index}; run `bucketlog switch` to use that one"
    )]
    BucketReplaced { bucket_index: u32 },
    /// This device has stored `paths` and removed `removed_paths` in a bucket that an import had already replaced, and
    /// cannot copy that. It is reported once.
    #[error(
        "the new bucket lacks {}, which this device saved in the old one after an import; repeat that, or ask the \
         owner to read the old bucket ({cause})",
        Self::format_paths(paths, removed_paths)
    )]
    LateWrites { paths: Vec<VaultPath>, removed_paths: Vec<VaultPath>, cause: String },
    /// The path is in a shared folder, whose files a [`crate::Namespace`] reaches and a [`crate::Vault`] does not.
    #[error("{path} has become a shared folder; repeat the operation")]
    Attached { path: VaultPath },
    /// An import has replaced the bucket of a shared folder during the operation. A repeat uses the new one.
    #[error("an import has replaced the bucket of the shared folder {path}; repeat the operation")]
    ShareReplaced { path: VaultPath },
    /// The folder's owner has deleted it or removed this user, or the archive or network has no such bucket.
    #[error("the shared folder {path} is no longer accessible: it was unshared or deleted, or is not in this archive")]
    ShareEnded { path: VaultPath },
    /// The user may only read the folder.
    #[error("the shared folder {path} is read-only for this user")]
    ReadOnlyShare { path: VaultPath },
    /// A version number names a state of one bucket.
    #[error("{path} is a shared folder with its own versions; name it to select one of those")]
    UnversionedShare { path: VaultPath },
    /// Another account pays for the vault, and has not created the folder's bucket yet.
    #[error(
        "the account {payer} pays for this vault, and has not paid for the bucket of {path}; send it the output of \
         `bucketlog share --request`, and then repeat this command"
    )]
    UnpaidShare { path: VaultPath, payer: bucketlog_proof::PublicKey },
    /// Other devices changed the folder in each attempt to share or attach it, or to commit a conditional change. Its files
    /// are still in the vault.
    #[error("another device keeps changing {path}; repeat the command when it has finished")]
    ChangingFolder { path: VaultPath },
    /// Other devices repeatedly moved or deleted chunks that the operation uses.
    #[error("another device freed space concurrently in each of {MAX_ATTEMPTS} attempts; retry when it has finished")]
    ConcurrentCollection,
}

/// One cause can fail many paths. The copy of an I/O error has only its kind and message.
impl Clone for FileError {
    fn clone(&self) -> Self {
        match *self {
            Self::Client(ref error) => Self::Client(error.clone()),
            Self::Io { ref path, ref source } => {
                Self::Io { path: path.clone(), source: io::Error::new(source.kind(), source.to_string()) }
            }
            Self::Store(ref error) => Self::Store(error.clone()),
            Self::InvalidInput(ref message) => Self::InvalidInput(message.clone()),
            Self::NotFound { ref path } => Self::NotFound { path: path.clone() },
            Self::ContentDeleted { ref path, version } => Self::ContentDeleted { path: path.clone(), version },
            Self::MissingKey { sequence } => Self::MissingKey { sequence },
            Self::Malformed { sequence, ref reason } => Self::Malformed { sequence, reason: reason.clone() },
            Self::ExceedsFreeSpace { needed_bytes, free_bytes } => Self::ExceedsFreeSpace { needed_bytes, free_bytes },
            Self::Cipher(ref error) => Self::Cipher(error.clone()),
            Self::DeviceRevoked => Self::DeviceRevoked,
            Self::DeletionNotGranted => Self::DeletionNotGranted,
            Self::BucketReplaced { bucket_index } => Self::BucketReplaced { bucket_index },
            Self::LateWrites { ref paths, ref removed_paths, ref cause } => {
                Self::LateWrites { paths: paths.clone(), removed_paths: removed_paths.clone(), cause: cause.clone() }
            }
            Self::Attached { ref path } => Self::Attached { path: path.clone() },
            Self::ShareReplaced { ref path } => Self::ShareReplaced { path: path.clone() },
            Self::ShareEnded { ref path } => Self::ShareEnded { path: path.clone() },
            Self::ReadOnlyShare { ref path } => Self::ReadOnlyShare { path: path.clone() },
            Self::UnversionedShare { ref path } => Self::UnversionedShare { path: path.clone() },
            Self::ChangingFolder { ref path } => Self::ChangingFolder { path: path.clone() },
            Self::UnpaidShare { ref path, payer } => Self::UnpaidShare { path: path.clone(), payer },
            Self::ConcurrentCollection => Self::ConcurrentCollection,
        }
    }
}

impl From<VaultError> for FileError {
    fn from(error: VaultError) -> Self {
        match error {
            VaultError::InvalidInput(message) => Self::InvalidInput(message),
            VaultError::NotFound { path } => Self::NotFound { path },
            VaultError::ContentDeleted { path, version } => Self::ContentDeleted { path, version },
            VaultError::MissingKey { sequence } => Self::MissingKey { sequence },
            VaultError::Malformed { sequence, reason } => Self::Malformed { sequence, reason },
        }
    }
}

impl From<bucketlog_client::Error> for FileError {
    fn from(error: bucketlog_client::Error) -> Self {
        use bucketlog_client::{Error, InputError};
        match error {
            Error::InvalidInput(InputError::BucketReplaced { bucket_index }) => Self::BucketReplaced { bucket_index },
            error => Self::Client(error),
        }
    }
}

/// The failure of an operation whose record may be saved. An import may copy that record, so a repeat could apply it twice.
#[derive(Debug, thiserror::Error)]
#[error(transparent)]
struct UnconfirmedChange(UnavailableCause);

impl FileError {
    fn from_unconfirmed_change(cause: UnavailableCause) -> Self {
        Self::Client(UnavailableCause::Application(Source::new(UnconfirmedChange(cause))).into())
    }

    /// Makes [`Self::is_unconfirmed_change`] true for an `Unavailable` error that is no refusal, and keeps its message.
    pub(crate) fn mark_unavailable_as_unconfirmed(self) -> Self {
        match self {
            error if error.is_refused_by_majority() => error,
            Self::Client(bucketlog_client::Error::Unavailable(cause)) => Self::from_unconfirmed_change(cause),
            error => error,
        }
    }

    /// Like [`Self::mark_unavailable_as_unconfirmed`], for a failure after the record was saved. It also marks an import.
    pub(crate) fn mark_failure_after_save(self) -> Self {
        match self {
            Self::BucketReplaced { .. } => {
                let cause = Source::new("an import has replaced the bucket before the operation finished");
                Self::from_unconfirmed_change(UnavailableCause::Application(cause))
            }
            error => error.mark_unavailable_as_unconfirmed(),
        }
    }

    /// Returns true if the failed operation may have taken effect, so that it must not run again in the bucket's successor.
    #[doc(hidden)]
    pub fn is_unconfirmed_change(&self) -> bool {
        matches!(
            self,
            Self::Client(bucketlog_client::Error::Unavailable(UnavailableCause::Application(source)))
                if source.downcast_ref::<UnconfirmedChange>().is_some()
        )
    }

    /// Returns true if the providers refused one entry, for its size or its writer. Other requests may succeed.
    pub fn is_refusal(&self) -> bool {
        matches!(self, Self::Client(bucketlog_client::Error::Refused { .. }))
    }

    /// Like [`Self::is_refusal`], for an entry that may harmlessly be saved later by a primary that does not answer.
    pub fn is_refused_by_majority(&self) -> bool {
        self.get_majority_refusal().is_some()
    }

    fn get_majority_refusal(&self) -> Option<&bucketlog_client::Refusal> {
        use bucketlog_client::Error;
        match self {
            Self::Client(
                Error::Refused { refusal, .. }
                | Error::Unavailable(UnavailableCause::UnconfirmedRefusal { refusal, .. }),
            ) => Some(refusal),
            _ => None,
        }
    }

    /// Returns the SDK's error that this is, or else one that wraps it.
    pub fn into_client_error(self) -> bucketlog_client::Error {
        match self {
            Self::Client(error) => error,
            error => bucketlog_client::InputError::Application(bucketlog_client::Source::new(error)).into(),
        }
    }

    /// Returns true if the providers refused the key.
    pub fn is_unauthorized(&self) -> bool {
        matches!(
            self,
            Self::Client(bucketlog_client::Error::Refused { refusal: bucketlog_client::Refusal::Unauthorized, .. })
        )
    }

    /// Returns true if the bucket is full. A primary that does not answer may save the entry once there is room.
    pub fn is_quota_exceeded(&self) -> bool {
        use bucketlog_proof::market::LimitError;
        matches!(self.get_majority_refusal(), Some(bucketlog_client::Refusal::Limit(LimitError::QuotaExceeded { .. })))
    }
}

/// How often an operation runs if another device's garbage collection invalidates it.
#[doc(hidden)]
pub const MAX_ATTEMPTS: usize = 5;

#[doc(hidden)]
pub type Result<T, E = FileError> = std::result::Result<T, E>;

#[doc(hidden)]
pub trait IoContext<T> {
    /// Names the path that caused the error.
    fn with_path(self, path: &Path) -> Result<T>;
}

impl<T> IoContext<T> for io::Result<T> {
    fn with_path(self, path: &Path) -> Result<T> {
        self.map_err(|source| FileError::Io { path: path.into(), source })
    }
}

/// Runs `attempt` again while it fails with [`FileError::ConcurrentCollection`].
pub(super) async fn retry_after_collection<T, F: Future<Output = Result<T>>>(attempt: impl Fn() -> F) -> Result<T> {
    for _ in 1..MAX_ATTEMPTS {
        match attempt().await {
            Err(FileError::ConcurrentCollection) => {}
            result => return result,
        }
    }
    attempt().await
}
