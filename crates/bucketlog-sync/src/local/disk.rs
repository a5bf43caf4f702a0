//! Changes of the user's files. Every path must be canonical, and a change fails if an ancestor has become a symbolic
//! link, so that none leaves the transferred tree.

use std::collections::{BTreeSet, HashSet};
use std::ffi::{OsStr, OsString};
use std::fs::{self, File, Permissions};
use std::io::{self, ErrorKind, Read};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};

use bucketlog_files::{Content, Node, Timestamp, VaultPath};
use bucketlog_vault_core::envelope::PACK_BYTES;
use bucketlog_vault_core::record::{MODE_MASK, hash_chunk};
use rustix::fs::{AtFlags, Mode, OFlags, RenameFlags, SeekFrom, Timespec, Timestamps, UTIME_OMIT};

use super::link::create_link_marker;
use super::{Fingerprint, LocalItem, SkipReason, open_path};

/// The permission bits with which a directory's owner can change its children.
pub(crate) const OWNER_ACCESS: u32 = 0o700;
const STICKY_BIT: u32 = 0o1000;
/// The umask applies to `mkdir`, so a root gets its mode in a second step. Until then, this otherwise useless mode
/// shows that it is new, also after a kill.
pub(super) const NEW_ROOT_MODE: u32 = STICKY_BIT | OWNER_ACCESS;
/// Each `fsync` waits for the disk, so more paths than this take one `syncfs` per file system.
const MAX_FSYNC_COUNT: usize = 32;

/// Precedes each change of the disk. The simulation injects its faults here.
pub(crate) fn check_fault() -> io::Result<()> {
    #[cfg(test)]
    crate::tree::simulation::run_disk_step()?;
    Ok(())
}

impl LocalItem {
    /// Opens a scanned path, which may have become a link or a pipe since.
    pub fn open(path: &Path) -> io::Result<File> {
        open_path(path, OFlags::RDONLY | OFlags::NONBLOCK)
    }
}

/// Returns the parent directory and the name of `path`.
pub(super) fn open_parent(path: &Path) -> io::Result<(File, &OsStr)> {
    let (parent, name) = path.parent().zip(path.file_name()).unwrap_or((path, OsStr::new(".")));
    Ok((open_path(parent, OFlags::PATH | OFlags::DIRECTORY)?, name))
}

/// Files and directories whose changes must become durable.
#[derive(Default)]
pub(crate) struct UnflushedPaths(HashSet<OsString>);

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
        // The journal commits a change no later than the following removal or rename of its directory.
        let find_existing = |path: OsString| {
            Path::new(&path).ancestors().find(|path| path.symlink_metadata().is_ok()).map(Path::to_owned)
        };
        let uses_syncfs = self.0.len() > MAX_FSYNC_COUNT;
        flush_paths(self.0.drain().filter_map(find_existing).collect(), uses_syncfs)
    }
}

fn flush_paths(paths: HashSet<PathBuf>, uses_syncfs: bool) -> io::Result<()> {
    let mut flushed_devices = BTreeSet::new();
    for path in &paths {
        let Ok(metadata) = path.symlink_metadata() else { continue };
        if !(metadata.is_file() || metadata.is_dir()) || flushed_devices.contains(&metadata.dev()) {
            continue;
        }
        let result = match LocalItem::open(path) {
            Ok(file) if !uses_syncfs => flush_file(&file),
            Ok(file) => {
                flushed_devices.insert(metadata.dev());
                #[cfg(test)]
                crate::tree::simulation::record_flush(None);
                rustix::fs::syncfs(file).map_err(io::Error::from)
            }
            Err(error) => Err(error),
        };
        // A read-only file system has no `fsync`, and a path that is gone or unreadable is never compared.
        result.or_else(|error| match error.kind() {
            ErrorKind::InvalidInput | ErrorKind::ReadOnlyFilesystem | ErrorKind::Unsupported => Ok(()),
            ErrorKind::NotFound | ErrorKind::NotADirectory | ErrorKind::PermissionDenied => Ok(()),
            _ => Err(error),
        })?;
    }
    Ok(())
}

pub(crate) fn flush_file(file: &File) -> io::Result<()> {
    #[cfg(test)]
    crate::tree::simulation::record_flush(Some(file));
    file.sync_all()
}

/// Waits for a running `write` or truncation of `file`, whose times show only its start or its end. Unlike a read, this
/// takes the inode's lock.
pub(crate) fn wait_for_writes(file: &File) {
    rustix::fs::seek(file, SeekFrom::Data(i64::MAX as u64)).ok();
}

/// Reads the whole item at `path`, if it exists. Fails with [`ErrorKind::InvalidData`] if it is a special file or changes.
pub(crate) fn read_node(path: &Path) -> io::Result<Option<Node>> {
    let create_error = || io::Error::new(ErrorKind::InvalidData, SkipReason::Changing.to_string());
    let metadata = match path.symlink_metadata() {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        result => result?,
    };
    let LocalItem { mut node, fingerprint, .. } = LocalItem::read(path, &metadata)?.ok_or_else(create_error)?;
    if let Content::File { size, chunks } = &mut node.content {
        let (file, mut chunk) = (LocalItem::open(path)?, Vec::with_capacity(PACK_BYTES.min(*size as usize)));
        for _ in 0..size.div_ceil(PACK_BYTES as u64) {
            chunk.clear();
            (&file).take(PACK_BYTES as u64).read_to_end(&mut chunk)?;
            chunks.push(hash_chunk(&chunk));
        }
    }
    if Fingerprint::new(&path.symlink_metadata()?) == fingerprint { Ok(Some(node)) } else { Err(create_error()) }
}

/// Returns true if `path` has the contents and mode of `expected`, or is absent as expected. It reads the whole file.
pub(crate) fn is_unchanged(path: &Path, expected: Option<&Node>) -> io::Result<bool> {
    match read_node(path) {
        Err(error) if error.kind() == ErrorKind::InvalidData => Ok(false),
        node => {
            Ok(node?.as_ref().map(|node| (&node.content, node.mode)) == expected.map(|node| (&node.content, node.mode)))
        }
    }
}

/// Returns false if the directory is not empty or is absent.
pub(crate) fn remove_directory(path: &Path) -> io::Result<bool> {
    match unlink_path(path, true) {
        Err(error) if matches!(error.kind(), ErrorKind::DirectoryNotEmpty | ErrorKind::NotFound) => Ok(false),
        result => result.map(|()| true),
    }
}

pub(super) fn unlink_path(path: &Path, is_directory: bool) -> io::Result<()> {
    check_fault()?;
    let (parent, name) = open_parent(path)?;
    Ok(rustix::fs::unlinkat(parent, name, if is_directory { AtFlags::REMOVEDIR } else { AtFlags::empty() })?)
}

pub(super) fn create_directory(path: &Path, mode: u32) -> io::Result<()> {
    let (parent, name) = open_parent(path)?;
    Ok(rustix::fs::mkdirat(parent, name, Mode::from_raw_mode(mode))?)
}

pub(super) fn rename_with(source: &Path, destination: &Path, flags: RenameFlags) -> io::Result<()> {
    check_fault()?;
    #[cfg(test)]
    crate::tree::simulation::check_rename(source, destination, flags)?;
    let (source, destination) = (open_parent(source)?, open_parent(destination)?);
    Ok(rustix::fs::renameat_with(source.0, source.1, destination.0, destination.1, flags)?)
}

/// Renames `source` if `destination` is absent. Returns true if it did.
pub(super) fn rename_to_unused(source: &Path, destination: &Path) -> io::Result<bool> {
    match rename_with(source, destination, RenameFlags::NOREPLACE) {
        Err(error) if error.kind() == ErrorKind::AlreadyExists => Ok(false),
        // NFS and some FUSE file systems lack the flag.
        Err(error) if error.kind() == ErrorKind::InvalidInput => match is_unchanged(destination, None)? {
            true => rename_with(source, destination, RenameFlags::empty()).map(|()| true),
            false => Ok(false),
        },
        result => result.map(|()| true),
    }
}

/// Like [`rename_to_unused`], for a `source` that no editor saves to. Without `RENAME_NOREPLACE`, it prefers a hard
/// link, which also cannot replace a file that is saved at the same moment.
pub(crate) fn install_item(source: &Path, destination: &Path) -> io::Result<bool> {
    let create_link = || {
        create_link_marker(source);
        check_fault()?;
        let (source, destination) = (open_parent(source)?, open_parent(destination)?);
        io::Result::Ok(rustix::fs::linkat(source.0, source.1, destination.0, destination.1, AtFlags::empty()))
    };
    match rename_with(source, destination, RenameFlags::NOREPLACE) {
        Err(error) if error.kind() == ErrorKind::AlreadyExists => Ok(false),
        Err(error) if error.kind() == ErrorKind::InvalidInput => match create_link()? {
            Ok(()) => {
                unlink_path(source, false).ok();
                Ok(true)
            }
            Err(_) => rename_to_unused(source, destination),
        },
        result => result.map(|()| true),
    }
}

/// Renames `source` to an unused conflict copy of `path`, and returns that.
pub(crate) fn rename_to_copy(source: &Path, path: &Path) -> io::Result<PathBuf> {
    let name = VaultPath::parse(path.file_name().unwrap_or_default()).map_err(io::Error::other)?;
    let (mut label, mut number) = ("local".to_owned(), 1_u64);
    loop {
        let copy = path.with_file_name(name.to_conflict_path(&label).name());
        if rename_to_unused(source, &copy)? {
            return Ok(copy);
        }
        number += 1;
        label = format!("local-{number}");
    }
}

/// Sets the nine permission bits of a file or directory, and keeps its other mode bits.
pub(crate) fn set_mode(path: &Path, is_directory: bool, mode: u32) -> io::Result<()> {
    check_fault()?;
    let file = LocalItem::open(path)?;
    if file.metadata()?.is_dir() != is_directory {
        return Err(io::Error::other(SkipReason::Changing.to_string()));
    }
    set_file_mode(&file, mode)
}

/// Gives the directory `path` its `mode`, if it has [`NEW_ROOT_MODE`] and is empty.
pub(super) fn initialize_root_mode(path: &Path, mode: u32) -> io::Result<()> {
    if path.metadata()?.mode() & (STICKY_BIT | MODE_MASK) != NEW_ROOT_MODE || path.read_dir()?.next().is_some() {
        return Ok(());
    }
    check_fault()?;
    replace_mode_bits(&LocalItem::open(path)?, STICKY_BIT | MODE_MASK, mode)
}

pub(super) fn set_file_mode(file: &File, mode: u32) -> io::Result<()> {
    replace_mode_bits(file, MODE_MASK, mode)
}

/// Clears the bits of `mask`, and sets the permission bits of `mode`.
fn replace_mode_bits(file: &File, mask: u32, mode: u32) -> io::Result<()> {
    #[cfg(test)]
    let mode =
        crate::tree::simulation::get_machine().filter(|machine| machine.lacks_modes.get()).map_or(mode, |_| MODE_MASK);
    let metadata = file.metadata()?;
    match file.set_permissions(Permissions::from_mode(metadata.mode() & !mask | mode & MODE_MASK)) {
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
pub(crate) fn restore_mode(path: &Path, mode: u32) -> io::Result<()> {
    let is_widened = |metadata: fs::Metadata| metadata.is_dir() && metadata.mode() & MODE_MASK == mode | OWNER_ACCESS;
    if path.symlink_metadata().is_ok_and(is_widened) { set_mode(path, true, mode) } else { Ok(()) }
}

pub(crate) fn set_modified(path: &Path, time: Timestamp) -> io::Result<()> {
    let (parent, name) = open_parent(path)?;
    Ok(rustix::fs::utimensat(parent, name, &to_timestamps(time), AtFlags::SYMLINK_NOFOLLOW)?)
}

pub(super) fn to_timestamps(time: Timestamp) -> Timestamps {
    Timestamps {
        last_access: Timespec { tv_sec: 0, tv_nsec: UTIME_OMIT },
        last_modification: Timespec { tv_sec: time.seconds, tv_nsec: time.nanoseconds.min(999_999_999).into() },
    }
}
