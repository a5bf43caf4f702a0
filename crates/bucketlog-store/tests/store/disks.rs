//! A journal on several disks.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fs, io};

use bucketlog_proof::PublicKey;
use bucketlog_protocol::Storage;
use bucketlog_store::{DiskLayer, FileLayer, OpenError, SegmentFile, Store};

use crate::disk::{Backup, TestDisk, wait_until};
use crate::model::{ModelBucket, fill_buckets, verify_buckets};

/// Returns a closed store with segments on two disks, the second disk's directory, and the buckets.
fn fill_two_disks() -> (TestDisk, PathBuf, Vec<ModelBucket>) {
    let mut disk = TestDisk::new();
    let second = disk.add_disk("second");
    let mut store = disk.open_store();
    let mut buckets = fill_buckets(&mut store, 4, 10);
    for full_disk in [second.clone(), disk.config.directory.clone()] {
        disk.lock_faults().full_disk = Some(full_disk.clone());
        let count_other_segments = || disk.list_segments().iter().filter(|path| !path.starts_with(&full_disk)).count();
        let previous_count = count_other_segments();
        wait_until(|| {
            buckets[0].save(&mut store, &[100]);
            store.sync_journal().unwrap();
            count_other_segments() > previous_count
        });
        assert!(store.has_capacity());
    }
    (disk, second, buckets)
}

#[test]
fn segments_go_to_the_disk_with_free_space() {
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

impl FileLayer for LargeSectors<DiskLayer> {
    fn create_segment(&self, path: &Path) -> io::Result<Box<dyn SegmentFile>> {
        Ok(Box::new(LargeSectors(self.0.create_segment(path)?)))
    }

    fn get_available_bytes(&self, _directory: &Path) -> io::Result<u64> {
        Ok(u64::MAX)
    }

    fn get_write_alignment(&self, _directory: &Path) -> io::Result<usize> {
        Ok(SECTOR_BYTES)
    }
}

impl SegmentFile for LargeSectors<Box<dyn SegmentFile>> {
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
    disk.config.file_layer = Arc::new(LargeSectors(DiskLayer));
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
    // The extra disk is in use, but has no segment.
    for path in disk.list_segments().iter().filter(|path| path.starts_with(&second)) {
        fs::rename(path, disk.get_path("journal").join(path.file_name().unwrap())).unwrap();
    }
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

/// Lists the journal files of `directory` with their contents.
fn read_segments(disk: &TestDisk, directory: &Path) -> Vec<(Vec<u8>, PathBuf)> {
    let paths = disk.list_segments().into_iter().filter(|path| path.starts_with(directory));
    paths.map(|path| (fs::read(&path).unwrap(), path)).collect()
}

fn open_with_full_disk(disk: &TestDisk, full_disk: &Path) -> Result<Store, OpenError> {
    disk.lock_faults().full_disk = Some(full_disk.to_owned());
    Store::open(disk.config.clone())
}

/// Returns a closed store with one segment and an unused second disk, that disk, a snapshot from the run, and the buckets.
fn take_snapshot_during_run() -> (TestDisk, PathBuf, Backup, Vec<ModelBucket>) {
    let mut disk = TestDisk::without_flushes();
    // Compaction then moves no segment off the fuller disk.
    disk.config.min_free_bytes = 0;
    let second = disk.add_disk("second");
    let mut store = open_with_full_disk(&disk, &second).unwrap();
    let mut buckets = fill_buckets(&mut store, 1, 1);
    store.sync_journal().unwrap();
    let snapshot = disk.back_up("journal");
    buckets[0].save(&mut store, &[100]);
    drop(store);
    (disk, second, snapshot, buckets)
}

#[test]
fn old_copy_changes_no_file_of_an_extra_disk() {
    let (mut disk, second, snapshot, buckets) = take_snapshot_during_run();
    (disk.config.may_be_old_copy, disk.config.min_garbage_bytes) = (true, 0);
    let obsolete_path = second.join("journal/0000000000000001.temporary");
    fs::write(&obsolete_path, b"an interrupted compaction").unwrap();
    let (volume, expected) = (disk.back_up(""), read_segments(&disk, &second));
    snapshot.restore();
    for _ in 0..2 {
        open_with_full_disk(&disk, &disk.config.directory).unwrap().compact_journal().unwrap();
    }
    assert!(read_segments(&disk, &second) == expected, "the old copy changed the extra disk");
    volume.restore();
    let store = disk.open_store();
    store.enable_extra_directories().unwrap();
    assert!(!store.has_lost_state() && !obsolete_path.exists());
    verify_buckets(&buckets, &store).unwrap();
}

#[test]
fn old_copy_is_refused_if_an_extra_disk_has_later_segments() {
    let (mut disk, second, snapshot, buckets) = take_snapshot_during_run();
    drop(open_with_full_disk(&disk, &disk.config.directory).unwrap());
    assert_eq!(read_segments(&disk, &second).len(), 1);
    disk.config.may_be_old_copy = true;
    let volume = disk.back_up("");
    // The index may be later than the snapshot.
    fs::remove_dir_all(disk.get_path("index")).unwrap();
    for has_first_segment in [true, true, false] {
        snapshot.restore();
        if !has_first_segment {
            fs::remove_file(&disk.list_files("journal")[0]).unwrap();
        }
        assert!(matches!(Store::open(disk.config.clone()), Err(OpenError::IncompleteJournal { .. })));
    }
    disk.config.may_be_old_copy = false;
    let second_files = read_segments(&disk, &second);
    assert!(open_with_full_disk(&disk, &second).unwrap().has_lost_state());
    // A reported gap needs no further consent.
    disk.config.may_be_old_copy = true;
    drop(disk.open_store());
    assert!(read_segments(&disk, &second) == second_files);
    volume.restore();
    let store = disk.open_store();
    assert!(!store.has_lost_state());
    verify_buckets(&buckets, &store).unwrap();
}

#[test]
fn first_segment_moves_to_the_emptiest_disk_once_that_is_enabled() {
    let (mut disk, second, _, mut buckets) = take_snapshot_during_run();
    disk.config.may_be_old_copy = true;
    let volume = disk.back_up("");
    let mut store = open_with_full_disk(&disk, &disk.config.directory).unwrap();
    buckets[0].save(&mut store, &[100]);
    store.sync_journal().unwrap();
    assert!(read_segments(&disk, &second).is_empty());
    store.enable_extra_directories().and_then(|()| store.compact_journal()).unwrap();
    buckets[0].save(&mut store, &[100]);
    drop(store);
    volume.restore();
    let store = disk.open_store();
    assert!(!store.has_lost_state());
    verify_buckets(&buckets, &store).unwrap();
}

#[test]
fn removal_of_one_of_two_extra_disks_is_not_taken_for_an_old_copy() {
    let (mut disk, _, _) = fill_two_disks();
    disk.add_disk("third");
    drop(disk.open_store());
    disk.config.extra_directories.remove(0);
    disk.config.may_be_old_copy = true;
    (0..2).for_each(|_| assert!(disk.open_store().has_lost_state()));
}

#[test]
fn loss_is_not_recorded_on_a_volume_that_replaced_the_open_directory() {
    let disk = TestDisk::new();
    let (link, volume) = (&disk.config.directory, disk.config.directory.with_file_name("volume"));
    let mount_directory = |directory: &Path| {
        fs::remove_file(link).ok();
        fs::create_dir_all(directory).and_then(|()| std::os::unix::fs::symlink(directory, link)).unwrap();
    };
    mount_directory(&volume);
    drop(disk.open_store());
    mount_directory(&link.with_file_name("mount-point"));
    let store = disk.open_store();
    mount_directory(&volume);
    let error = store.report_lost_state().unwrap_err();
    assert!(error.to_string().contains("was replaced"), "{error}");
    assert!(!volume.join("lost-state").exists());
}

#[test]
fn segment_that_returns_after_a_refused_start_is_no_loss() {
    let (mut disk, second, buckets) = fill_two_disks();
    drop(disk.open_store());
    disk.config.may_be_old_copy = true;
    let mut paths = disk.list_segments();
    paths.sort_by_key(|path| path.file_name().map(ToOwned::to_owned));
    for path in &paths[..paths.len() - 1] {
        fs::rename(path, second.join("moved")).unwrap();
        assert!(matches!(Store::open(disk.config.clone()), Err(OpenError::IncompleteJournal { .. })), "{path:?}");
        fs::rename(second.join("moved"), path).unwrap();
    }
    let store = disk.open_store();
    assert!(!store.has_lost_state());
    verify_buckets(&buckets, &store).unwrap();
}

#[test]
fn full_first_disk_enables_the_extra_disk_only_if_the_journal_ends_there() {
    for is_end_on_extra_disk in [false, true] {
        let (mut disk, ..) = take_snapshot_during_run();
        if is_end_on_extra_disk {
            drop(open_with_full_disk(&disk, &disk.config.directory).unwrap());
        }
        disk.config.may_be_old_copy = true;
        disk.lock_faults().full_disk = None;
        disk.lock_faults().available_bytes = Some(0);
        let store = Store::open(disk.config.clone()).unwrap();
        assert_eq!(store.has_disabled_directories(), !is_end_on_extra_disk);
    }
}
