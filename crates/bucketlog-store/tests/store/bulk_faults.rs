//! Bulk disks on real files, with the store's threads.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::{fs, io};

use bucketlog_protocol::{LogReader, Storage, StorageError};
use bucketlog_store::platform::{FileWriter, Interceptor, intercept_platform};
use bucketlog_store::{DiskState, Store};

use crate::disk::{TestDisk, wait_until};
use crate::model::{ModelBucket, fill_buckets, verify_buckets};

/// While `is_hung`, each write below `directory` and each read of a bulk disk blocks.
#[derive(Debug)]
struct Hang {
    directory: PathBuf,
    is_hung: AtomicBool,
    blocked_count: AtomicUsize,
}

#[derive(Debug)]
struct HangingDisk(Arc<Hang>);

struct HangingFile(Box<dyn FileWriter>, Arc<Hang>);

impl Interceptor for HangingDisk {
    fn get_available_bytes(&self, directory: &Path) -> io::Result<u64> {
        // The mover prefers the emptier disk.
        Ok(if directory.starts_with(&self.0.directory) { 1 << 41 } else { 1 << 40 })
    }

    fn check_read(&self) -> io::Result<()> {
        if std::thread::current().name() == Some("store-read") {
            wait_until(|| !self.0.is_hung.load(Ordering::Relaxed));
        }
        Ok(())
    }

    fn wrap_segment(&self, path: &Path, file: Box<dyn FileWriter>) -> Box<dyn FileWriter> {
        if path.starts_with(&self.0.directory) { Box::new(HangingFile(file, self.0.clone())) } else { file }
    }
}

impl FileWriter for HangingFile {
    fn write_at(&mut self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.1.blocked_count.fetch_add(1, Ordering::Relaxed);
        wait_until(|| !self.1.is_hung.load(Ordering::Relaxed));
        self.0.write_at(bytes, offset)
    }

    fn sync(&mut self) -> io::Result<()> {
        self.0.sync()
    }
}

fn save_until(store: &mut Store, bucket: &mut ModelBucket, mut is_done: impl FnMut(&Store) -> bool) {
    wait_until(|| {
        assert!(store.has_capacity());
        bucket.save(store, &[3000]);
        store.sync_journal().unwrap();
        std::thread::sleep(std::time::Duration::from_millis(20));
        is_done(store)
    });
}

#[test]
fn hung_disk_delays_no_save_and_another_disk_takes_its_move() {
    let mut disk = TestDisk::with_eager_compaction();
    let hang = Arc::new(Hang { directory: disk.add_disk("third"), is_hung: true.into(), blocked_count: 0.into() });
    disk.config.platform = intercept_platform(HangingDisk(hang.clone()));
    let (mut store, mut bucket) = (disk.open_store(), ModelBucket::new(0));
    save_until(&mut store, &mut bucket, |_| hang.blocked_count.load(Ordering::Relaxed) > 0);
    let blocked_blob = bucket.entries[bucket.entries.len() - 1].blob.clone();
    save_until(&mut store, &mut bucket, |store| store.list_disks()[2].state == DiskState::Stalled);
    let is_in_journal = || {
        disk.list_segments()
            .iter()
            .flat_map(fs::read)
            .any(|bytes| bytes.windows(32).any(|window| *window == blocked_blob[..32]))
    };
    wait_until(|| !is_in_journal());
    // No reader is blocked for good.
    let read_first_entry = || store.read_entries(&bucket.id, 0..1, 0);
    std::thread::scope(|scope| {
        let readers = [(); 6].map(|()| scope.spawn(read_first_entry));
        assert!(
            readers.into_iter().all(|reader| matches!(reader.join().unwrap(), Err(StorageError::DamagedEntry { .. })))
        );
    });
    assert!(!store.is_entry_lost(&bucket.id, 0).unwrap());
    // The late file has only extents that the other disk has taken.
    hang.is_hung.store(false, Ordering::Relaxed);
    wait_until(|| store.list_disks().iter().all(|disk| disk.state == DiskState::Healthy));
    bucket.verify(&disk.reopen_without_index(store)).unwrap();
}

#[test]
fn volume_that_is_mounted_over_a_bulk_disk_gets_no_file() {
    let mut disk = TestDisk::with_eager_compaction();
    let [link, hidden, volume] = ["second", "hidden", "volume"].map(|name| disk.config.directory.with_file_name(name));
    disk.add_disk("third");
    let mut buckets = fill_buckets(&mut disk.open_store(), 2, 2);
    let mut store = disk.open_store();
    fs::create_dir_all(volume.join("bulk")).and_then(|()| fs::rename(&link, &hidden)).unwrap();
    std::os::unix::fs::symlink(&volume, &link).unwrap();
    save_until(&mut store, &mut buckets[0], |store| {
        let disks = store.list_disks();
        disks[1].error.as_ref().is_some_and(|error| error.contains("was replaced")) && disks[2].bulk_bytes > 0
    });
    verify_buckets(&buckets, &store).unwrap();
    store.close();
    assert_eq!(disk.list_files("../volume"), Vec::<PathBuf>::new());
}

#[test]
fn reads_during_moves_and_compactions_find_no_damage() {
    let mut disk = TestDisk::with_eager_compaction();
    (disk.config.segment_bytes, disk.config.move_window_bytes) = (32 << 10, 1);
    let (mut store, mut bucket) = (disk.open_store(), ModelBucket::new(0));
    for sequence in (0..1200).step_by(5) {
        bucket.save(&mut store, &[2000; 4]);
        bucket.delete(&mut store, sequence / 2..sequence / 2 + 1).unwrap();
        store.sync_journal().unwrap();
        bucket.verify(&store).unwrap();
    }
    wait_until(|| store.get_statistics().moved_bytes > 0);
    assert_eq!(store.get_statistics().damaged_entry_count, 0);
}

/// While its flag is set, each read of a bulk disk fails with `EMFILE`.
#[derive(Debug)]
struct ExhaustedDescriptors(Arc<AtomicBool>);

impl Interceptor for ExhaustedDescriptors {
    fn get_available_bytes(&self, _directory: &Path) -> io::Result<u64> {
        Ok(1 << 40)
    }

    fn check_read(&self) -> io::Result<()> {
        let is_failing = self.0.load(Ordering::Relaxed) && std::thread::current().name() == Some("store-read");
        if is_failing { Err(nix::errno::Errno::EMFILE.into()) } else { Ok(()) }
    }
}

#[test]
fn lack_of_descriptors_is_no_outage_of_a_bulk_disk() {
    let (mut disk, is_exhausted) = (TestDisk::with_eager_compaction(), Arc::new(AtomicBool::new(false)));
    disk.config.platform = intercept_platform(ExhaustedDescriptors(is_exhausted.clone()));
    let (mut store, mut bucket) = (disk.open_store(), ModelBucket::new(0));
    save_until(&mut store, &mut bucket, |store| store.get_statistics().moved_bytes > 0);
    is_exhausted.store(true, Ordering::Relaxed);
    let error_count = store.list_disks()[1].error_count;
    while !store.scrub_blobs(0).unwrap().is_pass_complete {}
    assert_eq!(store.list_disks()[1].error_count, error_count);
    is_exhausted.store(false, Ordering::Relaxed);
    bucket.verify(&store).unwrap();
}
