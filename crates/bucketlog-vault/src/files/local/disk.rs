//! Changes of the user's files. Nothing here follows a symbolic link at the path that it is given.

use std::collections::{BTreeSet, HashSet};
use std::ffi::OsString;
use std::fs::{self, File, Permissions};
use std::io::{self, ErrorKind, Read};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};

use rustix::fs::{AtFlags, CWD, OFlags, RenameFlags, Timespec, Timestamps, UTIME_OMIT};
use rustix::io::Errno;

use super::{Fingerprint, LocalItem, SkipReason};
use crate::files::envelope::PACK_BYTES;
use crate::files::packs::hash_chunk;
use crate::files::record::MODE_MASK;
use crate::files::{Content, Node, Timestamp};

/// The permission bits with which a directory's owner can change its children.
pub(in crate::files) const OWNER_ACCESS: u32 = 0o700;
/// Each `fsync` waits for the disk, so more paths than this take one `syncfs` per file system.
const MAX_FSYNC_COUNT: usize = 32;

/// Precedes each change of the disk. The simulation injects its faults here.
pub(in crate::files) fn check_fault() -> io::Result<()> {
    #[cfg(test)]
    crate::files::tree::simulation::run_disk_step()?;
    Ok(())
}

impl LocalItem {
    /// Opens a scanned path, which may have become a link or a pipe since.
    pub fn open(path: &Path) -> io::Result<File> {
        File::options().read(true).custom_flags((OFlags::NOFOLLOW | OFlags::NONBLOCK).bits() as i32).open(path)
    }
}

/// Files and directories whose changes must become durable.
#[derive(Default)]
pub(in crate::files) struct UnflushedPaths(HashSet<OsString>);

impl UnflushedPaths {
    /// Adds `path`, which need not exist, and its parent.
    pub fn add_path(&mut self, path: &Path) {
        if let Some(parent) = path.parent().map(Path::as_os_str).filter(|parent| !self.0.contains(*parent)) {
            self.0.insert(parent.to_owned());
        }
        // Beyond that count, the `syncfs` of the parent includes it.
        if self.0.len() <= MAX_FSYNC_COUNT {
            self.0.insert(path.into());
        }
    }

    /// It also write-protects the files' mapped pages, so that the next write through a mapping updates their times.
    pub fn flush(&mut self) -> io::Result<()> {
        flush_paths(&self.0.drain().map(PathBuf::from).collect::<Vec<_>>())
    }
}

fn flush_paths(paths: &[PathBuf]) -> io::Result<()> {
    let mut flushed_devices = BTreeSet::new();
    for path in paths {
        let Ok(metadata) = path.symlink_metadata() else { continue };
        if !(metadata.is_file() || metadata.is_dir()) || flushed_devices.contains(&metadata.dev()) {
            continue;
        }
        let result = match LocalItem::open(path) {
            Ok(file) if paths.len() <= MAX_FSYNC_COUNT => flush_file(&file),
            Ok(file) => {
                flushed_devices.insert(metadata.dev());
                #[cfg(test)]
                crate::files::tree::simulation::record_flush(None);
                rustix::fs::syncfs(file).map_err(io::Error::from)
            }
            Err(error) => Err(error),
        };
        // A read-only file system has no `fsync`, and a path that is gone or unreadable is never compared.
        result.or_else(|error| match error.kind() {
            ErrorKind::InvalidInput | ErrorKind::ReadOnlyFilesystem | ErrorKind::Unsupported => Ok(()),
            ErrorKind::NotFound | ErrorKind::PermissionDenied => Ok(()),
            _ => Err(error),
        })?;
    }
    Ok(())
}

pub(in crate::files) fn flush_file(file: &File) -> io::Result<()> {
    #[cfg(test)]
    crate::files::tree::simulation::record_flush(Some(file));
    file.sync_all()
}

/// Returns true if `path` has the contents and mode of `expected`, or is absent as expected. It reads the whole file.
fn is_unchanged(path: &Path, expected: Option<&Node>) -> io::Result<bool> {
    let metadata = match path.symlink_metadata() {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(expected.is_none()),
        result => result?,
    };
    let Some(LocalItem { mut node, fingerprint, .. }) = LocalItem::read(path, &metadata)? else { return Ok(false) };
    if let Content::File { size, chunks } = &mut node.content {
        let (file, mut chunk) = (LocalItem::open(path)?, Vec::with_capacity(PACK_BYTES.min(*size as usize)));
        for _ in 0..size.div_ceil(PACK_BYTES as u64) {
            chunk.clear();
            (&file).take(PACK_BYTES as u64).read_to_end(&mut chunk)?;
            chunks.push(hash_chunk(&chunk));
        }
    }
    let is_equal = expected.is_some_and(|expected| (&expected.content, expected.mode) == (&node.content, node.mode));
    Ok(is_equal && Fingerprint::new(&path.symlink_metadata()?) == fingerprint)
}

/// Removes a directory if it is empty, or anything else if it still has the contents of `node`. Returns true if it did.
pub(in crate::files) fn remove_item(path: &Path, node: &Node) -> io::Result<bool> {
    check_fault()?;
    if node.is_directory() {
        return match fs::remove_dir(path) {
            Err(error) if matches!(error.kind(), ErrorKind::DirectoryNotEmpty | ErrorKind::NotFound) => Ok(false),
            result => result.map(|()| true),
        };
    }
    if is_unchanged(path, Some(node))? { fs::remove_file(path).map(|()| true) } else { Ok(false) }
}

/// Renames `source` if `destination` has the contents and mode of `expected`, or is absent as expected. Returns true if it did.
pub(in crate::files) fn rename_path(source: &Path, destination: &Path, expected: Option<&Node>) -> io::Result<bool> {
    check_fault()?;
    if expected.is_none() {
        match rustix::fs::renameat_with(CWD, source, CWD, destination, RenameFlags::NOREPLACE) {
            Err(Errno::EXIST) => return Ok(false),
            // NFS and some FUSE file systems lack the flag.
            Err(Errno::INVAL) => {}
            result => return Ok(result.map(|()| true)?),
        }
    }
    if is_unchanged(destination, expected)? { fs::rename(source, destination).map(|()| true) } else { Ok(false) }
}

/// Renames `source` if it has the contents and mode of `expected` and `destination` is absent. Returns true if it did.
pub(in crate::files) fn rename_unchanged(
    source: &Path,
    destination: &Path,
    expected: Option<&Node>,
) -> io::Result<bool> {
    check_fault()?;
    let is_allowed = is_unchanged(source, expected)? && is_unchanged(destination, None)?;
    if is_allowed { fs::rename(source, destination).map(|()| true) } else { Ok(false) }
}

/// Sets the nine permission bits of a file or directory, and keeps its other mode bits.
pub(in crate::files) fn set_mode(path: &Path, is_directory: bool, mode: u32) -> io::Result<()> {
    check_fault()?;
    let file = LocalItem::open(path)?;
    if file.metadata()?.is_dir() != is_directory {
        return Err(io::Error::other(SkipReason::Changing.to_string()));
    }
    set_file_mode(&file, mode)
}

pub(super) fn set_file_mode(file: &File, mode: u32) -> io::Result<()> {
    let metadata = file.metadata()?;
    match file.set_permissions(Permissions::from_mode(metadata.mode() & !MODE_MASK | mode & MODE_MASK)) {
        // A file system without modes, such as FAT, refuses even the owner.
        Err(error)
            if matches!(error.kind(), ErrorKind::PermissionDenied | ErrorKind::Unsupported)
                && metadata.uid() == rustix::process::geteuid().as_raw() =>
        {
            Ok(())
        }
        result => result,
    }
}

/// Sets a directory's mode to `mode`, if it is still `mode` with [`OWNER_ACCESS`].
pub(in crate::files) fn restore_mode(path: &Path, mode: u32) -> io::Result<()> {
    let is_widened = |metadata: fs::Metadata| metadata.is_dir() && metadata.mode() & MODE_MASK == mode | OWNER_ACCESS;
    if path.symlink_metadata().is_ok_and(is_widened) { set_mode(path, true, mode) } else { Ok(()) }
}

pub(in crate::files) fn set_modified(path: &Path, time: Timestamp) -> io::Result<()> {
    Ok(rustix::fs::utimensat(CWD, path, &to_timestamps(time), AtFlags::SYMLINK_NOFOLLOW)?)
}

pub(super) fn to_timestamps(time: Timestamp) -> Timestamps {
    Timestamps {
        last_access: Timespec { tv_sec: 0, tv_nsec: UTIME_OMIT },
        last_modification: Timespec { tv_sec: time.seconds, tv_nsec: time.nanoseconds.min(999_999_999).into() },
    }
}
