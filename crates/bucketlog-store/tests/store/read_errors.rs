//! Reads that fail with `EIO` although the stored bytes are intact.

use std::fs;

use bucketlog_protocol::{LogReader, Storage, StorageError};
use bucketlog_store::{ScrubCursor, Store};
use nix::errno::Errno;

use crate::disk::{TestDisk, wait_until};
use crate::model::{ModelBucket, fill_buckets, verify_buckets};
use crate::read_faults::{READ_ERROR, ReadFault};

#[test]
fn start_with_any_unreadable_block_of_the_last_segment_loses_nothing() {
    let disk = TestDisk::without_flushes();
    let mut store = disk.open_store();
    let buckets = fill_buckets(&mut store, 2, 3);
    // No empty batch follows the last one.
    disk.cut_power(&store);
    let (backup, path) = (disk.back_up(""), disk.list_segments().remove(0));
    for start in (0..store.get_durable_sequence()).step_by(4096) {
        for end in [start + 4096, u64::MAX] {
            backup.restore();
            let fault = ReadFault::new(&path, start..end);
            if let Err(error) = Store::open(disk.config.clone()) {
                assert!(["EIO", "os error 5"].iter().any(|text| error.to_string().contains(text)), "{error}");
            }
            drop(fault);
            let store = disk.open_store();
            assert!(!store.has_lost_state(), "offsets {start}..{end}");
            verify_buckets(&buckets, &store).unwrap();
        }
    }
}

#[test]
fn compaction_keeps_a_segment_that_it_cannot_read() {
    for is_whole_file in [true, false] {
        let disk = TestDisk::without_flushes();
        let (mut store, mut buckets) = (disk.open_store(), [0, 1].map(ModelBucket::new));
        buckets[0].save(&mut store, &[20_000]);
        buckets[1].save(&mut store, &[500_000; 4]);
        store.close();
        store = disk.open_store();
        let (offset, path) = disk.find_pattern(&buckets[0].entries[0].blob[10_000..10_032]).unwrap();
        let fault =
            if is_whole_file { ReadFault::new(&path, 0..u64::MAX) } else { ReadFault::for_block(&path, offset) };
        buckets[1].delete(&mut store, 0..4).unwrap();
        // The background thread may be the one that gets the error.
        store.compact_journal().ok();
        assert!(path.exists());
        drop(fault);
        store.compact_journal().unwrap();
        assert!(!path.exists());
        verify_buckets(&buckets, &store).unwrap();
    }
}

#[test]
fn outage_of_all_reads_neither_stops_the_store_nor_discards_the_index() {
    let mut disk = TestDisk::new();
    disk.config.cache_bytes = 0;
    let mut store = disk.open_store();
    let buckets = fill_buckets(&mut store, 6, 16);
    wait_until(|| store.get_statistics().index_bytes > 0);
    store.close();
    disk.config.memtable_bytes = 1 << 30;
    let store = disk.open_store();
    for name in ["journal", "index"] {
        let fault = ReadFault::new(&disk.get_path(name), 0..u64::MAX);
        assert!(matches!(verify_buckets(&buckets, &store), Err(StorageError::Io(_))));
        drop(fault);
        assert!(store.get_failure().is_none() && !disk.get_path("rebuild-index").exists());
        verify_buckets(&buckets, &store).unwrap();
    }
}

#[test]
fn bad_sector_across_two_entries_is_repaired_and_prevents_no_start() {
    let disk = TestDisk::without_flushes();
    let (mut store, mut bucket) = (disk.open_store(), ModelBucket::new(0));
    bucket.save(&mut store, &[20_000; 2]);
    store.close();
    let (offset, path) = disk.find_pattern(&bucket.entries[1].blob[..32]).unwrap();
    let _fault = ReadFault::new(&path, offset as u64 - 4096..offset as u64);
    let store = disk.open_store();
    for (sequence, entry) in (0..).zip(&bucket.entries) {
        let result = store.read_entries(&bucket.id, sequence..sequence + 1, usize::MAX);
        assert!(matches!(result, Err(StorageError::DamagedEntry { .. })));
        assert!(store.repair_entry(&bucket.id, sequence, entry).unwrap());
    }
    let store = disk.reopen_without_index(store);
    assert!(!store.has_lost_state() && fs::exists(path).unwrap());
    bucket.verify(&store).unwrap();
}

#[test]
fn entry_is_lost_after_a_bad_sector_but_not_during_an_outage() {
    let disk = TestDisk::without_flushes();
    let (mut store, mut bucket) = (disk.open_store(), ModelBucket::new(0));
    bucket.save(&mut store, &[20_000]);
    store.close();
    let (offset, path) = disk.find_pattern(&bucket.entries[0].blob[10_000..10_032]).unwrap();
    let store = disk.open_store();
    assert!(!store.is_entry_lost(&bucket.id, 0).unwrap());
    let (directory, offset) = (disk.get_path("journal"), offset as u64);
    for (path, offsets, is_lost) in
        [(&directory, 0..u64::MAX, false), (&path, offset..offset + 1, true), (&path, 0..offset, true)]
    {
        let _fault = ReadFault::new(path, offsets);
        assert!(matches!(store.read_entries(&bucket.id, 0..1, 0), Err(StorageError::DamagedEntry { .. })));
        assert_eq!(store.is_entry_lost(&bucket.id, 0).unwrap(), is_lost);
    }
}

#[test]
fn start_that_can_read_no_copy_of_the_identity_keeps_it() {
    let disk = TestDisk::new();
    let buckets = fill_buckets(&mut disk.open_store(), 2, 3);
    let fault = ReadFault::new(&disk.config.directory, 0..u64::MAX);
    Store::open(disk.config.clone()).unwrap_err();
    drop(fault);
    let store = disk.open_store();
    assert!(!store.has_lost_state());
    verify_buckets(&buckets, &store).unwrap();
}

#[test]
fn scrub_checks_the_entries_of_a_bucket_whose_latest_checkpoint_is_unreadable() {
    let disk = TestDisk::without_flushes();
    let (mut store, mut bucket) = (disk.open_store(), ModelBucket::new(0));
    bucket.save(&mut store, &[20_000; 3]);
    store.sync_journal().unwrap();
    bucket.commit(&mut store).unwrap();
    store.close();
    let store = disk.open_store();
    disk.damage_pattern(&bucket.entries[1].blob[..32]);
    let _fault = ReadFault::for_block(&disk.list_segments()[0], bucket.sequence as usize - 1);
    assert!(store.get_checkpoint(&bucket.id).is_err());
    assert_eq!(store.scrub_entries(&mut ScrubCursor::default(), u64::MAX).unwrap().damaged, [(bucket.id, 1)]);
}

#[test]
fn scrub_finds_a_bad_sector_that_the_page_cache_hides() {
    let disk = TestDisk::without_flushes();
    let (mut store, mut bucket) = (disk.open_store(), ModelBucket::new(0));
    bucket.save(&mut store, &[20_000]);
    store.close();
    let store = disk.open_store();
    let (offset, path) = disk.find_pattern(&bucket.entries[0].blob[10_000..10_032]).unwrap();
    let fault = ReadFault::for_block(&path, offset);
    fault.hide_in_page_cache();
    bucket.verify(&store).unwrap();
    let list_damaged = || store.scrub_entries(&mut ScrubCursor::default(), u64::MAX).unwrap().damaged;
    list_damaged();
    // This completes the checks of the segments that the pass has requested.
    store.compact_journal().unwrap();
    assert_eq!(list_damaged(), [(bucket.id, 0)]);
}

#[test]
fn scrub_finds_a_bad_sector_with_any_error_of_the_device() {
    let disk = TestDisk::without_flushes();
    let (mut store, mut bucket) = (disk.open_store(), ModelBucket::new(0));
    bucket.save(&mut store, &[20_000]);
    store.close();
    let store = disk.open_store();
    let (offset, path) = disk.find_pattern(&bucket.entries[0].blob[10_000..10_032]).unwrap();
    let _fault = ReadFault::for_block(&path, offset);
    for error in [Errno::ENODATA, Errno::EILSEQ, Errno::ENOLINK, Errno::EBADMSG] {
        READ_ERROR.set(error);
        let step = store.scrub_entries(&mut ScrubCursor::default(), u64::MAX).unwrap();
        assert_eq!(step.damaged, [(bucket.id, 0)], "{error}");
    }
}

#[cfg(target_os = "linux")]
#[test]
fn denied_access_names_the_file() {
    use std::os::unix::fs::PermissionsExt;

    use bucketlog_store::platform::{NativePlatform, Platform};

    let temporary_directory = tempfile::tempdir().unwrap();
    let path = temporary_directory.path().join("0.segment");
    std::fs::File::create(&path).unwrap().set_permissions(PermissionsExt::from_mode(0o444)).unwrap();
    let directory = NativePlatform.open_directory(temporary_directory.path()).unwrap();
    let open_file = move || {
        // Root could open any file. This changes only the calling thread.
        nix::unistd::setfsuid(65_534.into());
        directory.open_writer("0.segment").err()
    };
    let error = std::thread::spawn(open_file).join().unwrap().unwrap();
    assert!(error.to_string().contains(path.to_str().unwrap()), "{error}");
}
