//! What identifies the state of a file, a directory and a mount.

use std::ffi::{OsStr, OsString};
use std::fs::Metadata;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_files::Timestamp;
use bucketlog_files::internal::{IoContext, Result};
use itertools::Itertools;
use rustix::fs::{AtFlags, CWD, StatxFlags};

use super::volume::read_volume_id;
#[cfg(test)]
use crate::tree::simulation;

/// The coarsest resolution of file times, which is FAT's.
const TIME_RESOLUTION_SECONDS: u64 = 2;

/// Values of `f_type` in statfs(2).
const BTRFS: u32 = 0x9123_683e;
const EXT4: u32 = 0xef53;
/// These two, XFS, F2FS and ZFS, where every write, rename or removal sets a change time from the local clock.
const TYPES_WITH_CHANGE_TIMES: [u32; 5] = [BTRFS, EXT4, 0x5846_5342, 0xf2f5_2010, 0x2fc1_2fc1];
/// FAT, exFAT and FUSE, whose inode numbers may change with each mount, and which may store no change times or modes.
const TYPES_WITHOUT_STABLE_INODES: [u32; 3] = [0x4d44, 0x2011_bab0, 0x6573_5546];
/// tmpfs and ramfs, where a write through a shared mapping may never update the file's times.
const TYPES_WITHOUT_WRITEBACK: [u32; 2] = [0x0102_1994, 0x8584_58f6];

/// Attributes of which one changes with a file's contents, if the file was flushed and its times are not recent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) struct Fingerprint {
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
pub(crate) fn read_clock() -> Timestamp {
    #[cfg(test)]
    if let Some(machine) = simulation::get_machine() {
        return machine.get_time();
    }
    Timestamp::now()
}

/// Returns true if a file system may round both times to one value.
pub(crate) fn is_within_resolution(left: Timestamp, right: Timestamp) -> bool {
    left.seconds.abs_diff(right.seconds) <= TIME_RESOLUTION_SECONDS
}

/// Returns true if `local` is `stored`, as far as the trailing zeros of `local` allow that a file system has rounded it.
pub(crate) fn is_same_time(stored: Timestamp, local: Timestamp) -> bool {
    let to_nanoseconds = |time: Timestamp| i128::from(time.seconds) * 1_000_000_000 + i128::from(time.nanoseconds);
    let resolution = match local.nanoseconds {
        0 => TIME_RESOLUTION_SECONDS as u32 * 1_000_000_000,
        fraction => {
            (0..9).map(|exponent| 10_u32.pow(exponent)).rfind(|unit| fraction.is_multiple_of(*unit)).unwrap_or(1)
        }
    };
    to_nanoseconds(stored).abs_diff(to_nanoseconds(local)) < resolution.into()
}

/// Returns [`Fingerprint::changed`], if the file system maintains it.
pub(crate) fn read_change_time(path: &Path) -> Option<Timestamp> {
    #[cfg(test)]
    if let Some(machine) = simulation::get_machine() {
        return machine.image_time.get();
    }
    let metadata = path.symlink_metadata().ok()?;
    let file_system = read_file_system_type(if metadata.is_dir() { path } else { path.parent()? }).ok()?;
    TYPES_WITH_CHANGE_TIMES.contains(&file_system).then(|| Fingerprint::new(&metadata).changed)
}

/// Returns true if `path` is provably the item that had the number `inode` at its change time `changed`.
///
/// A new item may reuse the number, so a file system without birth times proves nothing.
pub(crate) fn has_identity(path: &Path, (inode, changed): (u64, Timestamp)) -> bool {
    let Ok(metadata) = path.symlink_metadata() else { return false };
    let has_inode = Fingerprint::new(&metadata).inode == inode;
    #[cfg(test)]
    if let Some(machine) = simulation::get_machine() {
        return has_inode && !machine.lacks_directory_ids;
    }
    let created = metadata.created().ok().map(Timestamp::from_system_time);
    has_inode && created.is_some_and(|time| time.seconds > 0 && time <= changed)
}

/// Identifies a directory across renames and mounts. A field is `None` if the file system does not store it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) struct DirectoryId {
    pub inode: Option<u64>,
    pub created: Option<Timestamp>,
    /// The `f_fsid`. A btrfs snapshot copies the other two fields, and the roots of two ext4 disks may share them.
    /// Without one, a directory that has no unique ID has the [`read_volume_id`].
    volume: Option<u64>,
}

impl DirectoryId {
    pub fn read(directory: &Path) -> io::Result<Self> {
        #[cfg(test)]
        if let Some(machine) = simulation::get_machine().filter(|machine| machine.lacks_directory_ids) {
            return Ok(Self { inode: None, created: None, volume: machine.volume_id.get() });
        }
        let (metadata, file_system) = (directory.metadata()?, read_file_system_type(directory)?);
        let id = Self {
            inode: (!TYPES_WITHOUT_STABLE_INODES.contains(&file_system)).then(|| metadata.ino()),
            created: metadata.created().ok().map(Timestamp::from_system_time).filter(|time| time.seconds > 0),
            volume: if [BTRFS, EXT4].contains(&file_system) {
                Some(rustix::fs::statvfs(directory)?.f_fsid)
            } else {
                None
            },
        };
        Ok(Self { volume: id.volume.or_else(|| (!id.is_unique()).then(|| read_volume_id(directory))?), ..id })
    }

    /// Returns the ID of `path` if it is a mount point.
    pub fn read_mount_point(path: &Path) -> io::Result<Option<Self>> {
        let is_mount_point =
            path.is_dir() && Mount::read(path, None)?.id != Mount::read(path.parent().unwrap_or(path), None)?.id;
        is_mount_point.then(|| Self::read(path)).transpose()
    }

    /// Returns the ID that `directory` had in version 2 of the sync state.
    pub fn to_version_2(self, directory: &Path) -> io::Result<Self> {
        Ok(if read_file_system_type(directory)? == BTRFS { self } else { Self { volume: None, ..self } })
    }

    /// Returns the ID that `directory` had in release 0.4, which lacked the [`read_volume_id`].
    pub fn to_release_4(self, directory: &Path) -> io::Result<Self> {
        let is_unchanged =
            self.is_unique() || self.inode.is_some() && [BTRFS, EXT4].contains(&read_file_system_type(directory)?);
        Ok(if is_unchanged { self } else { Self { volume: None, ..self } })
    }

    /// Compares an ID from a state, which may be from a release that read no `volume` for it.
    pub fn matches(&self, current: &Self) -> bool {
        *current == Self { volume: self.volume.or(current.volume), ..*self }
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
    /// True if every change of a flushed file changes its [`Fingerprint`].
    pub has_fingerprints: bool,
    pub may_lack_modes: bool,
}

impl Mount {
    /// Returns the mount of `path`. It saves a system call if that is `parent`.
    pub fn read(path: &Path, parent: Option<Self>) -> io::Result<Self> {
        #[cfg(test)]
        if let Some(machine) = simulation::get_machine() {
            return Ok(Self {
                id: (machine.get_mount_id(path), 0, 0),
                has_fingerprints: true,
                may_lack_modes: machine.lacks_modes.get(),
            });
        }
        let status = rustix::fs::statx(CWD, path, AtFlags::SYMLINK_NOFOLLOW, StatxFlags::MNT_ID)?;
        let id = (status.stx_mnt_id, status.stx_dev_major, status.stx_dev_minor);
        match parent.filter(|parent| parent.id == id) {
            Some(parent) => Ok(parent),
            None => Ok(Self::new(id, read_file_system_type(path)?)),
        }
    }

    fn new(id: (u64, u32, u32), file_system: u32) -> Self {
        let may_lack_modes = TYPES_WITHOUT_STABLE_INODES.contains(&file_system);
        Self {
            id,
            has_fingerprints: !may_lack_modes && !TYPES_WITHOUT_WRITEBACK.contains(&file_system),
            may_lack_modes,
        }
    }
}

/// Returns true if `path` exists although its directory lists no such name, as on a file system that ignores case.
pub(crate) fn is_alias(path: &Path) -> io::Result<bool> {
    let Some((parent, name)) = path.parent().zip(path.file_name()).filter(|_| path.symlink_metadata().is_ok()) else {
        return Ok(false);
    };
    #[cfg(test)]
    if let Some(machine) = simulation::get_machine() {
        return Ok(machine.alias.borrow().as_deref() == Some(path));
    }
    parent.read_dir()?.process_results(|mut entries| entries.all(|entry| entry.file_name() != name))
}

/// Returns the absolute `path` with each name as its directory lists it, on a file system that may ignore case.
pub(crate) fn correct_case(path: &Path) -> PathBuf {
    let may_ignore_case = |path| DirectoryId::read(path).is_ok_and(|id| id.inode.is_none());
    let Some((parent, name)) = path.parent().filter(|parent| may_ignore_case(parent)).zip(path.file_name()) else {
        return path.into();
    };
    correct_case(parent).join(find_listed_name(parent, name))
}

/// Returns `name`, unless `directory` lists it only in another case.
fn find_listed_name(directory: &Path, name: &OsStr) -> OsString {
    let fold_case = |name: &OsStr| name.to_string_lossy().to_lowercase();
    let names = directory.read_dir().into_iter().flatten().flatten().map(|entry| entry.file_name());
    let variants = names.filter(|listed| fold_case(listed) == fold_case(name));
    variants.max_by_key(|listed| listed == name).unwrap_or(name.into())
}

fn read_file_system_type(path: &Path) -> io::Result<u32> {
    Ok(rustix::fs::statfs(path)?.f_type as u32)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hashes_are_not_cached_without_change_times() {
        assert_eq!(
            TYPES_WITHOUT_STABLE_INODES.map(|file_system| Mount::new((0, 0, 0), file_system).has_fingerprints),
            [false; 3]
        );
        assert!(Mount::new((0, 0, 0), EXT4).has_fingerprints);
    }
}
