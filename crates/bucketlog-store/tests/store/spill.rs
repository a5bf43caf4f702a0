//! A data directory that is too small for the journal's records, beside bulk disks with room. On simulated disks.

use std::time::Duration;

use bucketlog_protocol::Storage;
use bucketlog_store::platform::{Fault, Platform};
use bucketlog_store::{BackgroundTask, DiskState, Store, restore_journal, set_draining};

use crate::bulk::{Machine, list_states};
use crate::model::{ModelBucket, verify_buckets};

const FAST_DISK_BYTES: u64 = 3 << 20;

fn build_machine() -> Machine {
    let mut machine = Machine::new();
    // On a full disk, the padding of each new segment would otherwise make its compaction due.
    machine.config.min_deleted_bytes = 32 << 10;
    machine
}

/// Saves blobs that are too short to move, until the journal has `journal_bytes`.
fn save_small_entries(machine: &Machine, journal_bytes: u64) -> (Store, Vec<ModelBucket>) {
    let (mut store, mut buckets) = (machine.open_store(), Vec::from_iter((0..4).map(ModelBucket::new)));
    machine.finish_tasks(&store);
    while store.get_statistics().journal_file_bytes < journal_bytes {
        assert!(store.has_capacity(), "{:?}", store.list_disks());
        for bucket in &mut buckets {
            (0..8).for_each(|_| bucket.save(&mut store, &[120; 2]));
        }
        machine.platform.advance_time(Duration::from_secs(1));
        store.seal_anchor().unwrap();
        store.finish_tasks().unwrap();
        while store.update_footers().unwrap().is_some() {}
    }
    store.write_footers().unwrap();
    (store, buckets)
}

fn build_spilled_store() -> (Machine, Store, Vec<ModelBucket>) {
    let machine = build_machine();
    machine.platform.set_free_bytes("fast", FAST_DISK_BYTES);
    let (store, buckets) = save_small_entries(&machine, FAST_DISK_BYTES);
    (machine, store, buckets)
}

/// Returns the index of the extra directory with the most spilled bytes.
fn find_spill_disk(store: &Store) -> usize {
    let disks = store.list_disks();
    (0..disks.len() - 1).max_by_key(|index| disks[index + 1].journal_bytes).unwrap()
}

#[test]
fn journal_outgrows_the_data_directory_and_returns_once_that_has_room() {
    let (machine, store, buckets) = build_spilled_store();
    verify_buckets(&buckets, &store).unwrap();
    drop(store);
    machine.platform.set_free_bytes("fast", 1 << 30);
    machine.remove_index();
    let store = machine.open_store();
    machine.finish_tasks(&store);
    assert!(store.list_disks()[1..].iter().all(|disk| disk.journal_bytes == 0));
    verify_buckets(&buckets, &store).unwrap();
}

#[test]
fn data_directory_needs_min_free_bytes_only_while_no_bulk_disk_has_room() {
    let machine = build_machine();
    let store = machine.open_store();
    let has_capacity = |fast_bytes, bulk_bytes| {
        machine.platform.set_free_bytes("fast", fast_bytes);
        ["bulk-1", "bulk-2", "bulk-3"].into_iter().for_each(|name| machine.platform.set_free_bytes(name, bulk_bytes));
        machine.finish_tasks(&store);
        store.has_capacity()
    };
    assert!(has_capacity(600 << 10, 1 << 30));
    assert!(!has_capacity(200 << 10, 1 << 30));
    assert!(!has_capacity(600 << 10, 0) && store.has_deletion_reserve());
    assert!(has_capacity(2 << 20, 0));
}

#[test]
fn draining_passes_spilled_segments_to_another_bulk_disk() {
    let (mut machine, store, buckets) = build_spilled_store();
    let index = find_spill_disk(&store);
    set_draining(&machine.platform, &machine.config.extra_directories[index], true).unwrap();
    machine.finish_tasks(&store);
    assert_eq!(list_states(&store)[index + 1], DiskState::Drained);
    drop(store);
    machine.config.extra_directories.remove(index);
    let store = machine.open_store();
    assert_eq!(store.get_repair_progress().damaged_range_count, 0);
    verify_buckets(&buckets, &store).unwrap();
}

#[test]
fn loss_of_a_disk_with_spilled_segments_loses_no_state_and_needs_no_peer() {
    let (mut machine, store, buckets) = build_spilled_store();
    let index = find_spill_disk(&store);
    drop(store);
    drop(machine.open_store());
    machine.config.extra_directories.remove(index);
    let store = machine.open_store();
    store.run_task(BackgroundTask::WriteBulkDisks).unwrap();
    assert!(store.get_repair_progress().damaged_range_count > 0);
    for _ in 0..20 {
        while let Some(step) = store.check_damage().unwrap() {
            assert_eq!(step.damaged, []);
        }
        machine.platform.advance_time(Duration::from_secs(31));
        store.finish_tasks().ok();
    }
    assert_eq!(store.get_repair_progress().damaged_range_count, 0);
    assert!(store.has_capacity());
    buckets.iter().for_each(|bucket| _ = bucket.verify_entries(&store, 100));
}

#[test]
fn restored_journal_continues_the_spilled_segments() {
    let (machine, store, buckets) = build_spilled_store();
    drop(store);
    machine.platform.open_directory("/fast".as_ref()).unwrap().remove_entry("data").unwrap();
    assert_eq!(restore_journal(&machine.config).unwrap().lost_bytes, 0);
    let store = Store::open_read_only(machine.config.clone()).unwrap();
    store.activate(false).unwrap();
    buckets.iter().for_each(|bucket| _ = bucket.verify_entries(&store, 100));
}

#[test]
fn fault_at_each_step_of_a_spill_loses_nothing() {
    let machine = build_machine();
    let (store, buckets) = save_small_entries(&machine, 300 << 10);
    drop(store);
    let run_with_fault = |fault: Option<(u64, Fault)>| {
        let copy = machine.copy_disks(fault.map_or(0, |(step, _)| step));
        copy.platform.set_free_bytes("fast", 600 << 10);
        let store = copy.open_store();
        let first_step = copy.platform.get_step_count();
        fault.into_iter().for_each(|(step, fault)| copy.platform.schedule_fault(first_step + step, fault));
        store.finish_tasks().ok();
        let step_count = copy.platform.get_step_count() - first_step;
        copy.platform.clear_faults();
        copy.platform.cut_power();
        drop(store);
        let store = copy.open_store();
        copy.finish_tasks(&store);
        verify_buckets(&buckets, &store).unwrap();
        let disks = store.list_disks();
        assert!(disks[0].journal_bytes < 64 << 10, "{fault:?}: {disks:?}");
        step_count
    };
    let step_count = run_with_fault(None);
    assert!(step_count > 20);
    for fault in [Fault::PowerLoss, Fault::IoError] {
        (0..step_count).for_each(|step| _ = run_with_fault(Some((step, fault))));
    }
}

#[test]
fn read_only_bulk_disk_prevents_no_start() {
    let (machine, store, buckets) = build_spilled_store();
    let index = find_spill_disk(&store);
    drop(store);
    machine.platform.set_read_only(&format!("bulk-{}", index + 1));
    let store = machine.open_store();
    store.run_task(BackgroundTask::WriteBulkDisks).unwrap();
    assert_eq!(list_states(&store)[index + 1], DiskState::Failed);
    verify_buckets(&buckets, &store).unwrap();
}

#[test]
fn removed_disk_with_spilled_segments_can_return() {
    for is_repaired in [false, true] {
        let (mut machine, store, buckets) = build_spilled_store();
        let index = find_spill_disk(&store);
        drop(store);
        let repair_store = |machine: &Machine, store: &Store| {
            store.run_task(BackgroundTask::WriteBulkDisks).unwrap();
            for _ in 0..20 {
                while store.check_damage().unwrap().is_some() {}
                machine.platform.advance_time(Duration::from_secs(31));
                store.finish_tasks().ok();
            }
            assert_eq!(store.get_repair_progress().damaged_range_count, 0);
        };
        let path = machine.config.extra_directories.remove(index);
        let store = machine.open_store();
        if is_repaired {
            repair_store(&machine, &store);
        }
        drop(store);
        machine.config.extra_directories.push(path);
        for _ in 0..2 {
            let store = machine.open_store();
            repair_store(&machine, &store);
            buckets.iter().for_each(|bucket| _ = bucket.verify_entries(&store, 100));
        }
    }
}

#[test]
fn bulk_disk_can_be_added_or_removed_while_the_data_directory_is_full() {
    for (old_count, new_count) in [(2, 3), (3, 2)] {
        let mut machine = build_machine();
        let paths = machine.config.extra_directories.clone();
        machine.config.extra_directories = paths[..old_count].into();
        let (store, buckets) = save_small_entries(&machine, 100 << 10);
        drop(store);
        machine.platform.set_free_bytes("fast", 0);
        machine.config.extra_directories = paths[..new_count].into();
        verify_buckets(&buckets, &machine.open_store()).unwrap();
    }
}

#[test]
fn rebuild_uses_the_space_of_the_discarded_index() {
    let mut machine = build_machine();
    machine.config.memtable_bytes = 2 << 10;
    let (store, buckets) = save_small_entries(&machine, 4 << 20);
    let index_bytes = store.get_statistics().index_bytes;
    drop(store);
    let directory = machine.platform.open_directory("/fast/data/index/tables".as_ref()).unwrap();
    let names = directory.list_names().unwrap();
    directory.remove_file(names.iter().min_by_key(|name| directory.get_file_length(name).unwrap()).unwrap()).unwrap();
    machine.platform.set_free_bytes("fast", index_bytes / 2);
    verify_buckets(&buckets, &machine.open_store()).unwrap();
}

#[test]
fn unsynced_records_take_only_a_part_of_the_free_space() {
    let machine = build_machine();
    let (mut store, mut bucket) = (machine.open_store(), ModelBucket::new(0));
    machine.platform.set_free_bytes("fast", 2 << 20);
    machine.finish_tasks(&store);
    while store.has_capacity() {
        bucket.save(&mut store, &[100_000]);
    }
    store.sync_journal().unwrap();
    assert!(bucket.entries.len() > 1);
}

#[test]
fn room_counts_the_requested_and_the_unsynced_bytes() {
    let machine = build_machine();
    let (mut store, mut bucket) = (machine.open_store(), ModelBucket::new(0));
    machine.platform.set_free_bytes("fast", 2 << 20);
    machine.finish_tasks(&store);
    assert!(store.has_reserve() && !store.has_room(2 << 20) && !store.has_deletion_room(2 << 20));
    while store.has_room(300_000) {
        bucket.save(&mut store, &[290_000]);
    }
    store.sync_journal().unwrap();
    assert!(bucket.entries.len() > 3 && store.has_deletion_room(0));
}
