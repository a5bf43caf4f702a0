//! Creates local files, links and directories. Nothing here follows a symbolic link at the path that it is given.

use std::ffi::OsStr;
use std::fs::{self, DirBuilder, File, Permissions};
use std::io::{self, ErrorKind};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{DirBuilderExt, FileExt, OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};

use parking_lot::Mutex;
use rustix::fs::{AtFlags, CWD, OFlags, Timespec, Timestamps, UTIME_OMIT};

use super::{Fingerprint, PARTIAL_FILE_PREFIX};
use crate::atomic_file::PRIVATE_MODE;
use crate::files::record::MODE_MASK;
use crate::files::{Content, Node};

/// When a restored item may replace what is at its path.
#[derive(Clone, Copy)]
pub(in crate::files) enum Overwrite {
    Always,
    /// Only if the path still has this fingerprint, or is still absent.
    IfUnchanged(Option<Fingerprint>),
}

/// A file that is written in any order under a temporary name, and renamed when it is complete.
///
/// It holds no file descriptor between writes. Dropping it removes an incomplete file.
pub(in crate::files) struct PartialFile {
    pub path: PathBuf,
    temporary_path: PathBuf,
    overwrite: Overwrite,
    progress: Mutex<FileProgress>,
}

#[derive(Default)]
struct FileProgress {
    has_temporary_file: bool,
    written_bytes: u64,
}

impl PartialFile {
    pub fn new(path: PathBuf, overwrite: Overwrite) -> Self {
        Self { temporary_path: generate_temporary_path(&path), path, overwrite, progress: Mutex::default() }
    }

    /// Writes one chunk of `node`. Returns true if that completed the file and it now has its name.
    pub fn write_chunk(&self, node: &Node, offset: u64, bytes: &[u8]) -> io::Result<bool> {
        // The kernel serializes writes to one file with a spinning lock, so threads wait here instead.
        let mut progress = self.progress.lock();
        let mut options = File::options();
        options.write(true).create_new(!progress.has_temporary_file).mode(PRIVATE_MODE);
        let file = options.custom_flags(OFlags::NOFOLLOW.bits() as i32).open(&self.temporary_path)?;
        progress.has_temporary_file = true;
        file.write_all_at(bytes, offset)?;
        progress.written_bytes += bytes.len() as u64;
        if progress.written_bytes < node.size() {
            return Ok(false);
        }
        file.set_permissions(Permissions::from_mode(node.mode & MODE_MASK))?;
        rustix::fs::futimens(&file, &to_timestamps(node))?;
        // After a power loss, an unsynced file would be empty. It must neither replace data nor count as an edit.
        if !matches!(self.overwrite, Overwrite::Always) || get_fingerprint(&self.path)?.is_some() {
            file.sync_all()?;
        }
        let is_renamed = rename_if_allowed(&self.temporary_path, &self.path, self.overwrite)?;
        progress.has_temporary_file = !is_renamed;
        Ok(is_renamed)
    }
}

impl Drop for PartialFile {
    fn drop(&mut self) {
        if self.progress.get_mut().has_temporary_file {
            fs::remove_file(&self.temporary_path).ok();
        }
    }
}

/// Creates a directory, unless one exists. A link to a directory is an error, so that nothing is written through it.
pub(in crate::files) fn create_directory(path: &Path) -> io::Result<()> {
    match DirBuilder::new().mode(0o700).create(path) {
        Err(error) if error.kind() == ErrorKind::AlreadyExists => match fs::symlink_metadata(path)?.is_dir() {
            true => Ok(()),
            false => Err(io::Error::other(
                "a file or link has the name of a directory to restore; move it or choose another target",
            )),
        },
        result => result,
    }
}

/// Returns false if `overwrite` forbids replacing `path`.
pub(in crate::files) fn create_symlink(
    path: &Path,
    node: &Node,
    target: &[u8],
    overwrite: Overwrite,
) -> io::Result<bool> {
    let temporary_path = generate_temporary_path(path);
    std::os::unix::fs::symlink(OsStr::from_bytes(target), &temporary_path)?;
    let result =
        set_attributes(&temporary_path, node).and_then(|()| rename_if_allowed(&temporary_path, path, overwrite));
    if !matches!(result, Ok(true)) {
        fs::remove_file(&temporary_path).ok();
    }
    result
}

/// Sets the time of a link, or the time and mode of a directory.
pub(in crate::files) fn set_attributes(path: &Path, node: &Node) -> io::Result<()> {
    rustix::fs::utimensat(CWD, path, &to_timestamps(node), AtFlags::SYMLINK_NOFOLLOW)?;
    if node.content == Content::Directory {
        let flags = OFlags::NOFOLLOW | OFlags::DIRECTORY;
        let directory = File::options().read(true).custom_flags(flags.bits() as i32).open(path)?;
        directory.set_permissions(Permissions::from_mode(node.mode & MODE_MASK))?;
    }
    Ok(())
}

/// Removes a directory if it is empty, or anything else if it still has `fingerprint`. Returns true if it did.
pub(in crate::files) fn remove_item(path: &Path, node: &Node, fingerprint: Fingerprint) -> io::Result<bool> {
    if node.is_directory() {
        return match fs::remove_dir(path) {
            Err(error) if matches!(error.kind(), ErrorKind::DirectoryNotEmpty | ErrorKind::NotFound) => Ok(false),
            result => result.map(|()| true),
        };
    }
    if get_fingerprint(path)? != Some(fingerprint) {
        return Ok(false);
    }
    fs::remove_file(path).map(|()| true)
}

fn rename_if_allowed(source: &Path, path: &Path, overwrite: Overwrite) -> io::Result<bool> {
    if let Overwrite::IfUnchanged(expected) = overwrite
        && get_fingerprint(path)? != expected
    {
        return Ok(false);
    }
    fs::rename(source, path).map(|()| true)
}

fn get_fingerprint(path: &Path) -> io::Result<Option<Fingerprint>> {
    match fs::symlink_metadata(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        result => result.map(|metadata| Some(Fingerprint::new(&metadata))),
    }
}

fn generate_temporary_path(path: &Path) -> PathBuf {
    path.with_file_name(format!("{PARTIAL_FILE_PREFIX}{:016x}", rand::random::<u64>()))
}

fn to_timestamps(node: &Node) -> Timestamps {
    Timestamps {
        last_access: Timespec { tv_sec: 0, tv_nsec: UTIME_OMIT },
        last_modification: Timespec {
            tv_sec: node.modified.seconds,
            tv_nsec: node.modified.nanoseconds.min(999_999_999).into(),
        },
    }
}
