//! The list of disks, and a journal that an earlier release has spread over them.

use std::path::{Path, PathBuf};
use std::{fs, io};

use bucketlog_proof::PublicKey;
use bucketlog_store::platform::{FileWriter, Interceptor, intercept_platform};
use bucketlog_store::{OpenError, Store};

use crate::disk::TestDisk;
use crate::model::{ModelBucket, fill_buckets, verify_buckets};

/// Returns a closed store with segments on two disks, the second disk's directory, and the buckets.
pub fn fill_two_disks() -> (TestDisk, PathBuf, Vec<ModelBucket>) {
    let mut disk = TestDisk::new();
    let second = disk.add_disk("second");
    let mut buckets = fill_buckets(&mut disk.open_store(), 4, 10);
    (0..2).for_each(|_| buckets[0].save(&mut disk.open_store(), &[100]));
    disk.list_segments().iter().rev().step_by(2).for_each(|path| _ = disk.stripe_segment(path, &second));
    (disk, second, buckets)
}

#[test]
fn journal_on_two_disks_is_replayed_whole() {
    let (disk, _, buckets) = fill_two_disks();
    fs::remove_dir_all(disk.get_path("index")).unwrap();
    let store = disk.open_store();
    assert!(!store.has_lost_state());
    verify_buckets(&buckets, &store).unwrap();
}

#[test]
fn unmounted_disk_is_refused_without_loss() {
    let (disk, second, buckets) = fill_two_disks();
    fs::rename(&second, second.with_extension("unmounted")).unwrap();
    let error = Store::open(disk.config.clone()).unwrap_err();
    assert!(error.to_string().contains("mount its disk"), "{error}");
    fs::rename(second.with_extension("unmounted"), &second).unwrap();
    let store = disk.open_store();
    assert!(!store.has_lost_state());
    verify_buckets(&buckets, &store).unwrap();
}

#[test]
fn empty_mount_point_is_refused_without_loss() {
    let (disk, second, buckets) = fill_two_disks();
    fs::rename(&second, second.with_extension("unmounted")).unwrap();
    fs::create_dir(&second).unwrap();
    let error = Store::open(disk.config.clone()).unwrap_err();
    assert!(error.to_string().contains("mount that disk"), "{error}");
    fs::remove_dir_all(&second).unwrap();
    fs::rename(second.with_extension("unmounted"), &second).unwrap();
    let store = disk.open_store();
    assert!(!store.has_lost_state());
    verify_buckets(&buckets, &store).unwrap();
}

/// Refuses unaligned writes, as direct I/O does on a disk with 16 KiB sectors.
#[derive(Debug)]
struct LargeSectors<T>(T);
const SECTOR_BYTES: usize = 16 << 10;

impl Interceptor for LargeSectors<()> {
    fn wrap_segment(&self, _path: &Path, file: Box<dyn FileWriter>) -> Box<dyn FileWriter> {
        Box::new(LargeSectors(file))
    }

    fn get_available_bytes(&self, _directory: &Path) -> io::Result<u64> {
        Ok(u64::MAX)
    }

    fn get_write_alignment(&self, _actual: usize) -> io::Result<usize> {
        Ok(SECTOR_BYTES)
    }
}

impl FileWriter for LargeSectors<Box<dyn FileWriter>> {
    fn write_at(&mut self, bytes: &[u8], offset: u64) -> io::Result<()> {
        match (bytes.as_ptr().addr() | bytes.len() | offset as usize) % SECTOR_BYTES {
            0 => self.0.write_at(bytes, offset),
            _ => Err(io::ErrorKind::InvalidInput.into()),
        }
    }

    fn sync(&mut self) -> io::Result<()> {
        self.0.sync()
    }
}

#[test]
fn journal_writes_whole_sectors_of_16_kib() {
    let mut disk = TestDisk::new();
    let mut buckets = fill_buckets(&mut disk.open_store(), 2, 3);
    disk.config.platform = intercept_platform(LargeSectors(()));
    let mut store = disk.open_store();
    for length in (0..100_000).step_by(9_000) {
        buckets[0].save(&mut store, &[length]);
        store.sync_journal().unwrap();
    }
    verify_buckets(&buckets, &disk.reopen_without_index(store)).unwrap();
}

#[test]
fn removed_disk_is_lost_state_and_cannot_return() {
    let (mut disk, second, _) = fill_two_disks();
    disk.config.extra_directories.clear();
    assert!(disk.open_store().has_lost_state());
    disk.config.extra_directories.push(second);
    assert!(matches!(Store::open(disk.config.clone()), Err(OpenError::ExtraDirectory { .. })));
}

#[test]
fn directory_is_accepted_only_once() {
    let mut disk = TestDisk::new();
    let second = disk.add_disk("second");
    for repeated in [second.clone(), disk.config.directory.clone()] {
        disk.config.extra_directories = vec![second.clone(), repeated];
        let error = Store::open(disk.config.clone()).unwrap_err();
        assert!(error.to_string().contains("configured twice"), "{error}");
    }
}

#[test]
fn start_with_another_key_changes_no_file() {
    let (disk, _, _) = fill_two_disks();
    fs::write(disk.get_path("journal/0000000000000000.temporary"), b"an interrupted compaction").unwrap();
    let read_files = || Vec::from_iter(disk.list_files("").into_iter().map(|path| (fs::read(&path).unwrap(), path)));
    let (expected, mut config) = (read_files(), disk.config.clone());
    (config.provider, config.extra_directories) = (PublicKey([3; 32]), Vec::new());
    assert!(matches!(Store::open(config), Err(OpenError::IdentityMismatch { .. })));
    assert!(read_files() == expected, "the refused start changed the data directory");
}

#[test]
fn start_without_the_main_volume_is_refused_and_keeps_the_id_of_an_extra_disk() {
    let mut disk = TestDisk::new();
    let buckets = fill_buckets(&mut disk.open_store(), 2, 2);
    let second = disk.add_disk("second");
    drop(disk.open_store());
    assert!(second.join("disk-id").exists() && disk.list_files("../second/bulk").is_empty());
    let mut config = disk.config.clone();
    config.directory.set_file_name("mount-point");
    let error = Store::open(config).unwrap_err();
    assert!(error.to_string().contains("mount the volume of data_directory"), "{error}");
    let store = disk.open_store();
    assert!(!store.has_lost_state());
    verify_buckets(&buckets, &store).unwrap();
}

#[test]
fn copy_of_the_data_directory_cannot_share_an_extra_disk_with_a_running_store() {
    let mut disk = TestDisk::new();
    disk.add_disk("second");
    // The first start takes the disk into use.
    for name in ["first-copy", "second-copy"] {
        let (_store, mut config) = (disk.open_store(), disk.config.clone());
        config.directory.set_file_name(name);
        fs::create_dir(&config.directory).unwrap();
        for file_name in ["identity", "disks"] {
            fs::copy(disk.get_path(file_name), config.directory.join(file_name)).unwrap();
        }
        assert!(matches!(Store::open(config), Err(OpenError::Locked { .. })));
    }
}

#[test]
fn extra_disk_without_its_journal_directory_is_refused_without_loss() {
    let (disk, second, buckets) = fill_two_disks();
    fs::rename(second.join("journal"), second.join("moved")).unwrap();
    assert!(matches!(Store::open(disk.config.clone()), Err(OpenError::ExtraDirectory { .. })));
    fs::rename(second.join("moved"), second.join("journal")).unwrap();
    let store = disk.open_store();
    assert!(!store.has_lost_state());
    verify_buckets(&buckets, &store).unwrap();
}
