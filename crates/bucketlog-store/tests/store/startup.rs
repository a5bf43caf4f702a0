//! The read-only start, and the activation that follows it.

use std::fs;
use std::path::{Path, PathBuf};

use bucketlog_proof::BatchPosition;
use bucketlog_protocol::{LogReader, Storage};
use bucketlog_store::{OpenError, Store};

use crate::disk::{Backup, TestDisk, wait_until};
use crate::disks::fill_two_disks;
use crate::model::{ModelBucket, fill_buckets, verify_buckets};

/// Lists the files of all disks with their contents.
fn read_files(disk: &TestDisk) -> Vec<(PathBuf, Vec<u8>)> {
    disk.list_files("..").into_iter().map(|path| (path.clone(), fs::read(path).unwrap())).collect()
}

/// Lists the journal files of `directory` with their contents.
fn read_segments(disk: &TestDisk, directory: &Path) -> Vec<(Vec<u8>, PathBuf)> {
    let paths = disk.list_segments().into_iter().filter(|path| path.starts_with(directory));
    paths.map(|path| (fs::read(&path).unwrap(), path)).collect()
}

fn list_ordered_segments(disk: &TestDisk) -> Vec<PathBuf> {
    let mut paths = disk.list_segments();
    paths.sort_by_key(|path| path.file_name().map(ToOwned::to_owned));
    paths
}

fn open_read_only(disk: &TestDisk) -> Store {
    Store::open_read_only(disk.config.clone()).unwrap()
}

fn open_without_consent(disk: &TestDisk) -> Result<Store, OpenError> {
    let store = Store::open_read_only(disk.config.clone())?;
    store.activate(false).map(|()| store)
}

/// Runs `use_store`, and then puts that run's segment on `second`. Returns the segment's path.
fn run_on_second_disk(disk: &TestDisk, second: &Path, use_store: impl FnOnce(&mut Store)) -> PathBuf {
    use_store(&mut disk.open_store());
    disk.stripe_segment(&list_ordered_segments(disk).pop().unwrap(), second)
}

fn get_position(store: &Store) -> BatchPosition {
    BatchPosition { incarnation: 1, boot_id: store.boot_id(), journal_sequence: store.get_durable_sequence() }
}

/// Returns a closed store with one segment and an unused second disk, that disk, a snapshot from the run, and the buckets.
fn take_snapshot_during_run() -> (TestDisk, PathBuf, Backup, Vec<ModelBucket>) {
    let mut disk = TestDisk::without_flushes();
    let second = disk.add_disk("second");
    let mut store = disk.open_store();
    let mut buckets = fill_buckets(&mut store, 1, 1);
    store.sync_journal().unwrap();
    let snapshot = disk.back_up("journal");
    buckets[0].save(&mut store, &[100]);
    drop(store);
    (disk, second, snapshot, buckets)
}

#[test]
fn read_only_store_serves_reads_and_changes_no_file() {
    let (mut disk, second, buckets) = fill_two_disks();
    // Each of these makes an activation write.
    fs::write(second.join("journal/0000000000000001.temporary"), b"an interrupted compaction").unwrap();
    fs::remove_file(disk.get_path("lock")).unwrap();
    fs::write(disk.get_path("rebuild-index"), b"").unwrap();
    disk.add_disk("third");
    let expected = read_files(&disk);

    let store = open_read_only(&disk);
    verify_buckets(&buckets, &store).unwrap();
    assert!(matches!(Store::open_read_only(disk.config.clone()), Err(OpenError::Locked { .. })));
    store.write_metadata(&[("key", Some(b"value"))]).unwrap();
    store.report_lost_state().unwrap();
    assert!(store.has_lost_state() && !store.is_active() && !store.has_capacity());
    assert!(store.sync_journal().is_err() && store.compact_journal().is_err());
    store.close();
    assert!(store.activate(true).is_err());
    assert!(read_files(&disk) == expected, "the read-only store changed a file");

    let store = disk.open_store();
    assert!(!store.has_lost_state() && store.get_metadata("key").is_none());
}

#[test]
fn activation_makes_the_changes_of_a_read_only_store_durable() {
    let (disk, _, mut buckets) = fill_two_disks();
    let mut store = open_read_only(&disk);
    store.write_metadata(&[("key", Some(b"value"))]).unwrap();
    store.report_lost_state().unwrap();
    (0..2).for_each(|_| store.clone().activate(false).unwrap());
    assert!(store.is_active() && store.has_capacity());
    buckets[0].save(&mut store, &[100]);
    store.sync_journal().unwrap();
    let position = get_position(&store);
    disk.cut_power(&store);
    let store = disk.open_store();
    assert!(store.has_lost_state() && store.get_metadata("key").is_some() && store.covers_position(&position));
    verify_buckets(&buckets, &store).unwrap();
}

#[test]
fn rebuild_that_exceeds_the_memory_keeps_the_old_index_until_the_activation() {
    let mut disk = TestDisk::without_flushes();
    let buckets = fill_buckets(&mut disk.open_store(), 8, 40);
    // A replay flushes only at the record of an earlier flush.
    disk.config.memtable_bytes = 4 << 10;
    let store = disk.open_store();
    wait_until(|| store.get_statistics().index_bytes > 0);
    drop(store);
    fs::write(disk.get_path("rebuild-index"), b"").unwrap();
    let old_files = disk.list_files("index");
    for is_activated in [false, true] {
        let store = open_read_only(&disk);
        assert!(store.get_statistics().index_bytes > 0);
        assert_eq!(disk.list_files("index"), old_files);
        if is_activated {
            store.activate(false).unwrap();
        }
        verify_buckets(&buckets, &store).unwrap();
    }
    assert!(!disk.get_path("index.temporary").exists() && !disk.get_path("rebuild-index").exists());
    verify_buckets(&buckets, &disk.open_store()).unwrap();
}

#[test]
fn start_without_the_last_segment_loses_nothing_once_that_returns() {
    let (disk, second, mut buckets) = fill_two_disks();
    let mut store = disk.open_store();
    buckets[0].save(&mut store, &[100]);
    store.sync_journal().unwrap();
    let position = get_position(&store);
    drop(store);
    let path = list_ordered_segments(&disk).pop().unwrap();
    fs::rename(&path, second.join("moved")).unwrap();
    let store = open_read_only(&disk);
    assert!(!store.covers_position(&position));
    fs::rename(second.join("moved"), &path).unwrap();
    assert!(matches!(store.activate(true), Err(OpenError::Changed { .. })));
    drop(store);
    let store = open_without_consent(&disk).unwrap();
    assert!(store.covers_position(&position) && !store.has_lost_state());
    verify_buckets(&buckets, &store).unwrap();
}

#[test]
fn old_copy_is_refused_if_an_extra_disk_has_later_segments() {
    let (disk, second, snapshot, buckets) = take_snapshot_during_run();
    run_on_second_disk(&disk, &second, |_| ());
    assert_eq!(read_segments(&disk, &second).len(), 1);
    let volume = disk.back_up("");
    // The index may be later than the snapshot.
    fs::remove_dir_all(disk.get_path("index")).unwrap();
    for has_first_segment in [true, true, false] {
        snapshot.restore();
        if !has_first_segment {
            fs::remove_file(&disk.list_files("journal")[0]).unwrap();
        }
        let expected = read_files(&disk);
        assert!(matches!(open_read_only(&disk).check_journal(), Err(OpenError::IncompleteJournal { .. })));
        assert!(matches!(open_without_consent(&disk), Err(OpenError::IncompleteJournal { .. })));
        assert!(read_files(&disk) == expected, "the refused start changed a file");
    }
    let second_files = read_segments(&disk, &second);
    assert!(disk.open_store().has_lost_state());
    // A reported gap needs no further consent.
    drop(open_without_consent(&disk).unwrap());
    // An activation removes the zero fill of the last segment.
    let [(bytes, _)] = &read_segments(&disk, &second)[..] else { panic!("the second disk has another segment") };
    assert!(second_files[0].0.strip_prefix(&bytes[..]).is_some_and(|rest| rest.iter().all(|byte| *byte == 0)));
    volume.restore();
    let store = disk.open_store();
    assert!(!store.has_lost_state());
    verify_buckets(&buckets, &store).unwrap();
}

#[test]
fn removal_of_one_of_two_extra_disks_is_not_taken_for_an_old_copy() {
    let (mut disk, _, _) = fill_two_disks();
    let third = disk.add_disk("third");
    fs::write(third.join("drain"), b"").unwrap();
    drop(disk.open_store());
    disk.config.extra_directories.remove(0);
    (0..2).for_each(|_| assert!(open_without_consent(&disk).unwrap().has_lost_state()));
}

#[test]
fn segment_that_returns_after_a_refused_start_is_no_loss() {
    let (disk, second, buckets) = fill_two_disks();
    drop(disk.open_store());
    let paths = list_ordered_segments(&disk);
    for path in &paths[..paths.len() - 1] {
        fs::rename(path, second.join("moved")).unwrap();
        assert!(matches!(open_without_consent(&disk), Err(OpenError::IncompleteJournal { .. })), "{path:?}");
        fs::rename(second.join("moved"), path).unwrap();
    }
    let store = open_without_consent(&disk).unwrap();
    assert!(!store.has_lost_state());
    verify_buckets(&buckets, &store).unwrap();
}

/// Saves a round in a segment of the second disk. While that file is away, the first disk gets another segment at its
/// position, in which `continue_run` writes. Returns the returned file, and the buckets with and without its round.
fn fork_journal(continue_run: impl FnOnce(&mut Store, &mut ModelBucket)) -> (TestDisk, PathBuf, [ModelBucket; 2]) {
    let (mut disk, second, _, mut buckets) = take_snapshot_during_run();
    disk.config.min_deleted_bytes = 1000;
    let (mut original, mut fork) = (buckets[0].clone(), buckets.remove(0));
    let path = run_on_second_disk(&disk, &second, |store| original.save(store, &[3000; 4]));
    fs::rename(&path, second.join("moved")).unwrap();
    continue_run(&mut disk.open_store(), &mut fork);
    fs::rename(second.join("moved"), &path).unwrap();
    (disk, path, [original, fork])
}

/// Requires a refusal without consent. Returns the store after the consent, and the contents of the quarantined file.
fn resolve_conflict(disk: &TestDisk) -> (Store, Vec<u8>) {
    let expected = read_files(disk);
    let Err(OpenError::ConflictingSegments { quarantined, .. }) = open_without_consent(disk) else {
        panic!("the start was not refused for its overlapping segments");
    };
    assert!(read_files(disk) == expected, "the refused start changed a file");
    let bytes = fs::read(&quarantined).unwrap();
    drop(Store::open(disk.config.clone()).unwrap());
    let store = open_without_consent(disk).unwrap();
    assert!(fs::read(format!("{}.quarantined-1", quarantined.display())).unwrap() == bytes);
    (store, bytes)
}

#[test]
fn returned_segment_is_preferred_to_one_with_only_a_boot_record() {
    let (disk, _, [original, _]) = fork_journal(|_, _| ());
    let (store, _) = resolve_conflict(&disk);
    assert!(!store.has_lost_state());
    original.verify(&store).unwrap();
}

#[test]
fn returned_segment_is_quarantined_if_later_segments_continue_the_other_history() {
    let (disk, path, [_, fork]) = fork_journal(|store, bucket| bucket.copy(store, &[10], true).unwrap());
    let (bytes, hidden_path) = (fs::read(&path).unwrap(), path.with_extension("hidden"));
    fs::rename(&path, &hidden_path).unwrap();
    drop(Store::open(disk.config.clone()).unwrap());
    fs::rename(&hidden_path, &path).unwrap();
    let (store, quarantined_bytes) = resolve_conflict(&disk);
    assert!(quarantined_bytes == bytes && store.has_lost_state());
    fork.verify(&store).unwrap();
}

#[test]
fn compacted_file_of_another_history_does_not_delete_a_returned_segment() {
    let (disk, path, [_, fork]) = fork_journal(|store, bucket| {
        bucket.save(store, &[500_000]);
        bucket.delete(store, 3..4).unwrap();
        store.compact_journal().unwrap();
        assert!(store.get_statistics().compacted_bytes > 0);
    });
    let bytes = fs::read(path).unwrap();
    let (store, quarantined_bytes) = resolve_conflict(&disk);
    assert!(quarantined_bytes == bytes && store.has_lost_state());
    assert_eq!(store.get_checkpoint(&fork.id).unwrap().as_ref(), fork.checkpoints.last());
}

#[test]
fn second_copy_of_a_segment_is_no_loss() {
    let (disk, second, _, buckets) = take_snapshot_during_run();
    let path = disk.list_files("journal").remove(0);
    fs::copy(disk.stripe_segment(&path, &second), &path).unwrap();
    let (store, _) = resolve_conflict(&disk);
    assert!(!store.has_lost_state());
    verify_buckets(&buckets, &store).unwrap();
}

/// Makes `link` lead to `directory`, as a mount does.
fn mount_directory(link: &Path, directory: &Path) {
    let new_link = link.with_extension("new");
    fs::create_dir_all(directory).and_then(|()| std::os::unix::fs::symlink(directory, &new_link)).unwrap();
    fs::rename(new_link, link).unwrap();
}

#[test]
fn loss_is_not_recorded_on_a_volume_that_replaced_the_open_directory() {
    let disk = TestDisk::new();
    let (link, volume) = (&disk.config.directory, disk.config.directory.with_file_name("volume"));
    mount_directory(link, &volume);
    drop(disk.open_store());
    mount_directory(link, &link.with_file_name("mount-point"));
    let store = disk.open_store();
    mount_directory(link, &volume);
    let error = store.report_lost_state().unwrap_err();
    assert!(error.to_string().contains("was replaced"), "{error}");
    assert!(!volume.join("lost-state").exists());
}

#[test]
fn volume_that_is_mounted_over_a_disk_stops_the_start_or_the_journal_and_gets_no_file() {
    for (is_active, name) in [(false, "data"), (false, "second"), (true, "data")] {
        let mut disk = TestDisk::new();
        let second = disk.add_disk("second");
        let [link, hidden, volume] = [name, "hidden", "volume"].map(|name| second.with_file_name(name));
        let mut buckets = fill_buckets(&mut disk.open_store(), 2, 2);
        fs::rename(&link, &hidden).unwrap();
        mount_directory(&link, &hidden);
        let mut store = if is_active { disk.open_store() } else { open_read_only(&disk) };
        fs::create_dir_all(volume.join("journal"))
            .and_then(|()| fs::create_dir_all(volume.join("index/tables")))
            .unwrap();
        mount_directory(&link, &volume);
        assert!(matches!(store.check_directories(), Err(OpenError::Changed { .. })));
        if is_active {
            // These writes start new segments and flushes.
            wait_until(|| buckets[0].copy(&mut store, &[1000; 20], true).is_err());
        } else {
            assert!(matches!(store.activate(true), Err(OpenError::Changed { .. })));
        }
        assert!(store.get_failure().unwrap().to_string().contains("was replaced"));
        store.close();
        assert_eq!(disk.list_files("../volume"), Vec::<PathBuf>::new());
    }
}

#[test]
fn full_first_disk_does_not_block_the_start() {
    let (disk, _, _, mut buckets) = take_snapshot_during_run();
    // The second start finds the disk as full as the first one.
    for _ in 0..2 {
        disk.lock_faults().full_disk = Some(disk.config.directory.clone());
        disk.lock_faults().exhausted_disk = Some(disk.config.directory.clone());
        let mut store = open_without_consent(&disk).unwrap();
        buckets[0].save(&mut store, &[100]);
        store.sync_journal().unwrap();
        verify_buckets(&buckets, &store).unwrap();
    }
    let store = disk.reopen_without_index(disk.open_store());
    assert!(!store.has_lost_state());
    verify_buckets(&buckets, &store).unwrap();
}
