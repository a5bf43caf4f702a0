//! The local side of a transfer. Everything here blocks.

mod scan;
mod target;

use std::fmt;
use std::fs::{self, Metadata};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};

pub(super) use self::scan::{LocalItem, LocalTree};
pub(super) use self::target::{Overwrite, PartialFile, create_directory, create_symlink, remove_item, set_attributes};
use super::error::{FileError, IoContext, Result};
use super::{Timestamp, VaultPath};

/// The start of the name of a file that is being restored. Scans ignore such files.
const PARTIAL_FILE_PREFIX: &str = ".bucketlog-partial-";

/// A local path and the vault path that it corresponds to.
#[derive(Clone)]
pub(super) struct PathMapping {
    pub local: PathBuf,
    pub remote: VaultPath,
}

impl PathMapping {
    /// Maps `remote` to the canonical path of `directory`, which is created if it is missing.
    pub fn create_directory(directory: &Path, remote: &VaultPath) -> Result<Self> {
        if directory.exists() && !directory.is_dir() {
            let message = format!("{} is not a directory; name a directory or a new path", directory.display());
            return Err(FileError::InvalidInput(message));
        }
        fs::create_dir_all(directory).with_path(directory)?;
        Ok(Self { local: fs::canonicalize(directory).with_path(directory)?, remote: remote.clone() })
    }

    /// `path` must be `self.remote` or a descendant.
    pub fn to_local(&self, path: &VaultPath) -> PathBuf {
        if *path == self.remote { self.local.clone() } else { self.local.join(path.strip_ancestor(&self.remote)) }
    }
}

/// Attributes of which at least one changes whenever a file's contents do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Fingerprint {
    inode: u64,
    size: u64,
    modified: Timestamp,
    /// The time of the last change of the contents or attributes, which programs cannot set.
    pub changed: Timestamp,
}

impl Fingerprint {
    pub fn new(metadata: &Metadata) -> Self {
        Self {
            inode: metadata.ino(),
            size: metadata.len(),
            modified: Timestamp { seconds: metadata.mtime(), nanoseconds: metadata.mtime_nsec() as u32 },
            changed: Timestamp { seconds: metadata.ctime(), nanoseconds: metadata.ctime_nsec() as u32 },
        }
    }
}

/// A local path that was not stored. The vault's version of it, and of everything below it, stays as it is.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Skipped {
    /// The local path.
    pub path: PathBuf,
    /// The cause.
    pub reason: SkipReason,
}

/// Why a local path was not stored.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum SkipReason {
    /// It is a socket, pipe or device.
    UnsupportedType,
    /// It is [`super::VaultOptions::excluded_directory`].
    Excluded,
    /// It changed while it was being read.
    Changing,
    /// Reading it failed, with this message.
    Unreadable(String),
}

impl SkipReason {
    /// Returns true if the path holds data that the user expects to be stored.
    pub fn is_failure(&self) -> bool {
        matches!(self, Self::Changing | Self::Unreadable(_))
    }
}

impl fmt::Display for SkipReason {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::UnsupportedType => "it is not a file, directory or symbolic link",
            Self::Excluded => "it is the profile directory, which holds the keys",
            Self::Changing => "it changed while it was being read",
            Self::Unreadable(message) => message,
        })
    }
}
