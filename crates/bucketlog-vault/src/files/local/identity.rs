//! What identifies the state of a file, a directory and a mount.

use std::fs::Metadata;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};
use rustix::fs::{AtFlags, CWD, StatxFlags};

use crate::files::Timestamp;
use crate::files::error::{IoContext, Result};
#[cfg(test)]
use crate::files::tree::simulation;

/// The coarsest resolution of file times, which is FAT's.
const TIME_RESOLUTION_SECONDS: u64 = 2;

/// Values of `f_type` in statfs(2).
const BTRFS: u32 = 0x9123_683e;
/// FAT, exFAT and FUSE, whose inode numbers may change with each mount.
const TYPES_WITHOUT_STABLE_INODES: [u32; 3] = [0x4d44, 0x2011_bab0, 0x6573_5546];
/// tmpfs and ramfs, where a write through a shared mapping may never update the file's times.
const TYPES_WITHOUT_WRITEBACK: [u32; 2] = [0x0102_1994, 0x8584_58f6];

/// Attributes of which one changes with a file's contents, if the file was flushed and its times are not recent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(in crate::files) struct Fingerprint {
    pub inode: u64,
    pub size: u64,
    pub modified: Timestamp,
    /// The time of the last change of the contents or attributes, which programs cannot set.
    pub changed: Timestamp,
}

impl Fingerprint {
    pub fn new(metadata: &Metadata) -> Self {
        #[cfg(test)]
        if let Some(machine) = simulation::get_machine() {
            return machine.get_fingerprint(metadata);
        }
        Self {
            inode: metadata.ino(),
            size: metadata.len(),
            modified: Timestamp { seconds: metadata.mtime(), nanoseconds: metadata.mtime_nsec() as u32 },
            changed: Timestamp { seconds: metadata.ctime(), nanoseconds: metadata.ctime_nsec() as u32 },
        }
    }
}

/// Returns the time that a file would get if it changed now.
pub(in crate::files) fn read_clock() -> Timestamp {
    #[cfg(test)]
    if let Some(machine) = simulation::get_machine() {
        return machine.get_time();
    }
    Timestamp::now()
}

/// Returns true if a file system may round both times to one value.
pub(in crate::files) fn is_within_resolution(left: Timestamp, right: Timestamp) -> bool {
    left.seconds.abs_diff(right.seconds) <= TIME_RESOLUTION_SECONDS
}

/// Identifies a directory across renames and mounts. A field is `None` if the file system does not store it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(in crate::files) struct DirectoryId {
    pub inode: Option<u64>,
    pub created: Option<Timestamp>,
    /// A btrfs snapshot copies the other two fields.
    subvolume: Option<u64>,
}

impl DirectoryId {
    pub fn read(directory: &Path) -> io::Result<Self> {
        let (metadata, file_system) = (directory.metadata()?, read_file_system_type(directory)?);
        Ok(Self {
            inode: (!TYPES_WITHOUT_STABLE_INODES.contains(&file_system)).then(|| metadata.ino()),
            created: metadata.created().ok().map(Timestamp::from_system_time).filter(|time| time.seconds > 0),
            subvolume: if file_system == BTRFS { Some(rustix::fs::statvfs(directory)?.f_fsid) } else { None },
        })
    }

    /// Fails if `directory` no longer has this ID.
    pub fn check_directory(&self, directory: &Path) -> Result<()> {
        if Self::read(directory).with_path(directory)? == *self {
            return Ok(());
        }
        Err(io::Error::other("it was unmounted or replaced during the transfer")).with_path(directory)
    }

    /// Returns false if another directory may have the same ID, now or later.
    pub fn is_unique(&self) -> bool {
        self.inode.is_some() && self.created.is_some()
    }
}

/// A mount or btrfs subvolume. A rename cannot leave it.
#[derive(Clone, Copy)]
pub(super) struct Mount {
    /// The mount ID and the device numbers.
    pub id: (u64, u32, u32),
    pub has_writeback: bool,
}

impl Mount {
    /// Returns the mount of `path`. It saves a system call if that is `parent`.
    pub fn read(path: &Path, parent: Option<Self>) -> io::Result<Self> {
        #[cfg(test)]
        if let Some(machine) = simulation::get_machine() {
            return Ok(Self { id: (machine.get_mount_id(path), 0, 0), has_writeback: true });
        }
        let status = rustix::fs::statx(CWD, path, AtFlags::SYMLINK_NOFOLLOW, StatxFlags::MNT_ID)?;
        let id = (status.stx_mnt_id, status.stx_dev_major, status.stx_dev_minor);
        match parent.filter(|parent| parent.id == id) {
            Some(parent) => Ok(parent),
            None => Ok(Self { id, has_writeback: !TYPES_WITHOUT_WRITEBACK.contains(&read_file_system_type(path)?) }),
        }
    }
}

fn read_file_system_type(path: &Path) -> io::Result<u32> {
    Ok(rustix::fs::statfs(path)?.f_type as u32)
}
