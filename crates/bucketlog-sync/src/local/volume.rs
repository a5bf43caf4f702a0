//! Identifies a file system whose directories have no unique ID, such as FAT, NFS or FUSE.

use std::ffi::OsStr;
use std::fs;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileTypeExt, MetadataExt};
use std::path::Path;

use bucketlog_vault_core::record::hash_chunk;
use rustix::fs::{AtFlags, CWD, StatxFlags};

/// Returns a hash of what is mounted at `directory`: the UUID of a block device, or else the mount's source, such as
/// `server:/export`. A device's name is no identity, because each disk gets the first free one.
pub(super) fn read_volume_id(directory: &Path) -> Option<u64> {
    let mount_id = rustix::fs::statx(CWD, directory, AtFlags::empty(), StatxFlags::MNT_ID).ok()?.stx_mnt_id;
    let mount_table = fs::read("/proc/self/mountinfo").ok()?;
    let (root, source) = find_mount_source(&mount_table, mount_id)?;
    let name = match source.starts_with(b"/dev/") && source != b"/dev/fuse" {
        true => find_device_uuid(OsStr::from_bytes(source).as_ref(), "/dev/disk/by-uuid".as_ref())?,
        false => source.to_vec(),
    };
    Some(u64::from_le_bytes(*hash_chunk(&[root, b" ", &name].concat()).0.first_chunk()?))
}

/// Returns the fields "root" and "mount source" of proc_pid_mountinfo(5).
fn find_mount_source(mount_table: &[u8], mount_id: u64) -> Option<(&[u8], &[u8])> {
    let prefix = format!("{mount_id} ");
    let line = mount_table.split(|byte| *byte == b'\n').find(|line| line.starts_with(prefix.as_bytes()))?;
    let mut fields = line.split(|byte| *byte == b' ');
    Some((fields.nth(3)?, fields.skip_while(|field| *field != b"-").nth(2)?))
}

/// Returns the name of the link to `device` in `link_directory`.
fn find_device_uuid(device: &Path, link_directory: &Path) -> Option<Vec<u8>> {
    let read_number = |path: &Path| {
        path.metadata().ok().filter(|metadata| metadata.file_type().is_block_device()).map(|metadata| metadata.rdev())
    };
    let number = read_number(device)?;
    let links = link_directory.read_dir().ok()?.flatten().filter(|link| read_number(&link.path()) == Some(number));
    links.map(|link| link.file_name().into_encoded_bytes()).min()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn mount_source_follows_the_optional_fields() {
        let table = b"36 35 0:5 / /a rw - fuse.rclone first: rw\n3 35 0:6 /sub /my\\040disk rw shared:1 master:2 - nfs host:/b rw\n";
        assert_eq!(find_mount_source(table, 36), Some((&b"/"[..], &b"first:"[..])));
        assert_eq!(find_mount_source(table, 3), Some((&b"/sub"[..], &b"host:/b"[..])));
        assert_eq!(find_mount_source(table, 35), None);
        assert_ne!(read_volume_id("/proc".as_ref()).unwrap(), read_volume_id("/sys".as_ref()).unwrap());
    }
}
