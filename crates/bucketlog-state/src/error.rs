//! Errors of a store.

use std::fmt;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use crate::{MAX_KEY_BYTES, MAX_VALUE_BYTES};

/// How a [`crate::StateStore`] failed. A `location` names a file or a database.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the fields")]
pub enum StateError {
    /// The disk or the origin's quota has no room. Every committed value is intact.
    #[error("cannot write {location}, because the local storage is full; free space and retry: {error}")]
    Full { location: String, error: Source },
    /// The browser or its user has deleted the database since it was opened.
    #[error("{location} was deleted while it was open, with any edits that were not saved yet; reload the application")]
    Deleted { location: String },
    /// No copy of a value is intact.
    #[error("cannot decode {location}: its checksum does not match")]
    Damaged { location: String },
    /// Another process, which is probably suspended, holds the lock of a value.
    #[error("{} has been locked for {timeout:?}; resume or end the process that holds it", path.display())]
    Locked { path: PathBuf, timeout: Duration },
    /// Any other error of the file system.
    #[error("cannot {action} {}: {error}", path.display())]
    File { action: &'static str, path: PathBuf, error: Source },
    /// A key or a prefix is invalid.
    #[error(
        "key {key:?} must have at most {MAX_KEY_BYTES} bytes, in segments of a-z, 0-9 and '-' with '/' between them"
    )]
    InvalidKey { key: String },
    /// A value is too long.
    #[error("the value of {key} has {byte_count} bytes, and the limit is {MAX_VALUE_BYTES}")]
    ValueTooLong { key: String, byte_count: usize },
    /// Any other failure of IndexedDB, or of a store that the application implements.
    #[error(transparent)]
    Other(Source),
}

/// An error of another library, such as an [`std::io::Error`]. Clones share it, and equal messages compare equal.
#[derive(Clone, Debug)]
pub struct Source(Arc<dyn std::error::Error + Send + Sync>);

impl Source {
    /// Wraps an error or a message.
    pub fn new(error: impl Into<Box<dyn std::error::Error + Send + Sync>>) -> Self {
        Self(error.into().into())
    }

    /// Returns the wrapped error if it has the type `E`.
    pub fn downcast_ref<E: std::error::Error + 'static>(&self) -> Option<&E> {
        self.0.downcast_ref()
    }
}

impl fmt::Display for Source {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

impl std::error::Error for Source {
    fn source(&self) -> Option<&(dyn std::error::Error + 'static)> {
        self.0.source()
    }
}

impl PartialEq for Source {
    fn eq(&self, other: &Self) -> bool {
        self.to_string() == other.to_string()
    }
}

impl Eq for Source {}
