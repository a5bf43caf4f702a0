//! The local side of a transfer. Everything here blocks.

mod disk;
mod displace;
mod identity;
mod ignore;
mod lease;
mod link;
mod scan;
mod staging;
mod volume;

use std::fmt;
use std::fs;
use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use bucketlog_files::internal::{IoContext, Result};
use bucketlog_files::{FileError, VaultPath};
use bucketlog_fs::PRIVATE_MODE;
use rustix::fs::{CWD, Mode, OFlags, ResolveFlags};
use rustix::io::Errno;

use self::disk::{NEW_ROOT_MODE, initialize_root_mode};
pub(super) use self::disk::{
    OWNER_ACCESS, UnflushedPaths, check_fault, flush_file, install_item, is_unchanged, read_node, remove_directory,
    rename_to_copy, restore_mode, set_mode, set_modified, wait_for_writes,
};
pub use self::displace::LocalCopy;
pub(super) use self::displace::{
    Displacer, Replacement, begin_replacements, is_installed, replace_file, undo_displacement,
};
pub(super) use self::identity::{
    DirectoryId, Fingerprint, correct_case, has_identity, is_alias, is_same_time, is_within_resolution,
    read_change_time, read_clock,
};
pub(super) use self::ignore::{
    IGNORE_FILE_NAME, IgnoreRules, MAX_IGNORE_FILE_BYTES, MAX_SAVE_TIME, is_ignore_file_name, load_ignore_file,
    parse_ignore_file,
};
pub(super) use self::lease::has_writer;
pub(super) use self::scan::{LocalItem, LocalTree, Selection};
pub(super) use self::staging::{StagedFile, StagingDirectory, create_chunkless_item, is_temporary_name};

/// A local path and the vault path that it corresponds to.
#[derive(Clone)]
pub(super) struct PathMapping {
    /// Absolute, and no ancestor is a symbolic link.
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

    /// Like [`Self::create_directory`]. A new `directory` gets `mode`, if there is one, with [`OWNER_ACCESS`].
    pub fn create_root(directory: &Path, remote: &VaultPath, mode: Option<u32>) -> Result<Self> {
        let Some(mode) = mode else { return Self::create_directory(directory, remote) };
        // `create_directory` reports the errors.
        directory.parent().map(fs::create_dir_all);
        fs::DirBuilder::new().mode(NEW_ROOT_MODE).create(directory.components().as_path()).ok();
        let mapping = Self::create_directory(directory, remote)?;
        initialize_root_mode(&mapping.local, mode | OWNER_ACCESS).with_path(directory).map(|()| mapping)
    }

    /// `path` must be `self.remote` or a descendant.
    pub fn to_local(&self, path: &VaultPath) -> PathBuf {
        if *path == self.remote { self.local.clone() } else { self.local.join(path.strip_ancestor(&self.remote)) }
    }

    /// Returns the mapping of the parents, if it maps `self.local` to `self.remote`.
    pub fn parent(&self) -> Option<Self> {
        let parent = Self { local: self.local.parent()?.into(), remote: self.remote.parent()? };
        (self.local.file_name() == Some(self.remote.name())).then_some(parent)
    }
}

/// A local path that was not transferred. It and everything below it stay as they are on both sides.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Skipped {
    /// The local path.
    pub path: PathBuf,
    /// The cause.
    pub reason: SkipReason,
}

/// Why a path was not transferred.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum SkipReason {
    /// It is a socket, pipe or device.
    UnsupportedType,
    /// It is [`bucketlog_files::VaultOptions::excluded_directory`].
    Excluded,
    /// It changed while it was being read.
    Changing,
    /// Reading it failed, with this message.
    Unreadable(String),
    /// Its files were on another file system than the one that is there now.
    Unmounted,
    /// `put` found it unchanged, and the vault has a later version or has removed it.
    Outdated,
    /// It equals a version that was deleted from the vault, in a directory that never synchronized that version.
    Deleted,
    /// A copy of a synchronized directory lacks it, so it was either deleted or not copied.
    /// It may also have been deleted before the first use of a bucket that may be unrelated to the previous one.
    MissingFromCopy,
    /// In such a copy, it equals an old version and also a missing file, so it is either outdated or renamed.
    PossiblyRenamed,
    /// It is an ignore file that the vault has removed, and local paths would be uploaded without it.
    IgnoresLocalPaths,
    /// Only an ignore file in the vault, or above the transferred directory, ignores it.
    IgnoredByOtherRules,
    /// It is the shared folder with this path, which a [`crate::Namespace`] transfers and a [`crate::Vault`] does not.
    SharedFolder(VaultPath),
    /// It is a shared folder to which the user has no access any more.
    ShareEnded,
    /// The vault has replaced or removed it, and a program has it open for writing. A later `sync` applies that change.
    OpenForWriting,
    /// Its upload or download failed, with this message.
    Failed(String),
}

impl SkipReason {
    /// Returns true if the path holds data that the user expects to be transferred.
    pub fn is_failure(&self) -> bool {
        matches!(
            self,
            Self::Changing
                | Self::Unreadable(_)
                | Self::Unmounted
                | Self::MissingFromCopy
                | Self::PossiblyRenamed
                | Self::Failed(_)
        )
    }
}

impl fmt::Display for SkipReason {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::UnsupportedType => "it is not a file, directory or symbolic link",
            Self::SharedFolder(_) => "it is a shared folder",
            Self::ShareEnded => "it is a shared folder that was unshared or deleted, or that is not in this archive",
            Self::Excluded => "it is the profile directory, which holds the keys",
            Self::OpenForWriting => "a program has it open for writing, so it is not replaced or removed until that closes it",
            Self::Changing => "it changed while it was being read",
            Self::Unmounted => {
                "its files were on another file system; mount that, restore them with `bucketlog get`, or remove them \
                 with `bucketlog rm --keep-history`"
            }
            Self::Outdated => {
                "it is unchanged, and was replaced or removed in the bucket; `bucketlog sync` updates the local copy"
            }
            Self::Deleted => "it was deleted from the bucket; remove it, or store it again with `bucketlog put`",
            Self::MissingFromCopy => {
                "this copy of a synchronized directory lacks it, or it was deleted before the first sync with this bucket; \
                 run `bucketlog rm --keep-history` on it, or restore it with `bucketlog get`"
            }
            Self::PossiblyRenamed => {
                "it equals an old version; if you renamed a file to it, run `bucketlog put` on its directory, and \
                 otherwise remove it"
            }
            Self::IgnoresLocalPaths => {
                "it was removed from the bucket, but still ignores local files; remove those, or remove it to upload them"
            }
            Self::IgnoredByOtherRules => "a .bucketlogignore in the bucket or in an enclosing directory ignores it",
            Self::Unreadable(message) | Self::Failed(message) => message,
        })
    }
}

/// Fails if any component of `path` is a symbolic link. A new file is private.
pub(super) fn open_path(path: &Path, flags: OFlags) -> io::Result<File> {
    let mode = if flags.contains(OFlags::CREATE) { Mode::from_raw_mode(PRIVATE_MODE) } else { Mode::empty() };
    match rustix::fs::openat2(CWD, path, flags | OFlags::CLOEXEC, mode, ResolveFlags::NO_SYMLINKS) {
        Err(Errno::LOOP) => Err(io::Error::new(ErrorKind::NotADirectory, "it or an ancestor became a symbolic link")),
        result => Ok(result?.into()),
    }
}
