//! Opens stores that released programs wrote, and compares all answers with those that the release gave.
//!
//! A fixture is recorded once, by running `record_fixture` at the release's commit, and is never replaced.

use std::fs;
use std::path::Path;
use std::process::Command;
use std::sync::Arc;
use std::time::Duration;

use bucketlog_proof::{BatchPosition, Entry, NetworkId, PublicKey, encode};
use bucketlog_protocol::api::read_range;
use bucketlog_protocol::{LogReader, Storage};
use bucketlog_store::platform::{Caching, Fault, Platform, SimulatedPlatform};
use bucketlog_store::{Store, StoreConfig, restore_journal};
use rand::SeedableRng;
use rand::rngs::StdRng;

use crate::disk::{TestDisk, flip_bit, flip_two_bits, wait_until};
use crate::model::{ModelBucket, fill_buckets};
use crate::runs::apply_random_step;

const DATA_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/data");

/// Returns three disks on which nothing expires or is compacted.
fn create_disks() -> TestDisk {
    let mut disk = TestDisk::new();
    ["second", "third"].into_iter().for_each(|name| _ = disk.add_disk(name));
    (disk.config.min_deleted_bytes, disk.config.min_garbage_bytes) = (u64::MAX, u64::MAX);
    (disk.config.dispute_retention, disk.config.min_free_bytes) = (Duration::from_hours(1 << 20), 0);
    disk
}

fn run_tar(disk: &TestDisk, arguments: &[&str]) {
    let directory = disk.config.directory.parent().unwrap();
    assert!(Command::new("tar").current_dir(directory).args(arguments).status().unwrap().success());
}

fn hash_bytes(bytes: &[u8]) -> String {
    blake3::hash(bytes).to_hex()[..16].to_owned()
}

/// Returns one line for the metadata, and for each bucket and entry. The lines have hashes of all that can be read.
fn describe_store(store: &Store) -> String {
    let mut lines = vec![format!("metadata {}", hash_bytes(&encode(&store.list_metadata("provider/"))))];
    for bucket in store.list_buckets(None, usize::MAX).unwrap() {
        let state = store.load_bucket(&bucket).unwrap().unwrap();
        let staged_ids = state.pending.iter().flat_map(|pending| pending.list_staged());
        let staged = Vec::from_iter(staged_ids.map(|staged| store.read_staged(*staged).unwrap()));
        let size = state.end.frontier.size();
        let runs = store.list_runs(&bucket, 0..size).unwrap();
        let head = (&state.info, state.info.horizon, state.end.frontier.root(), store.get_checkpoint(&bucket).unwrap());
        let (run_count, hash) = (runs.len(), hash_bytes(&encode(&(head, &staged, runs))));
        lines.push(format!("bucket {bucket}: {size} entries, {run_count} runs, {} votes, {hash}", staged.len()));
        for sequence in 0..size {
            let stored = store.read_entries(&bucket, sequence..sequence + 1, 0).unwrap().remove(0);
            let found_sequence = store.find_entry(&bucket, &stored.entry.header.id()).unwrap();
            let proof = (sequence < state.checkpoint.size).then(|| {
                let checkpoint = store.find_earliest_checkpoint(&bucket, sequence).unwrap().unwrap();
                let anchor = store.prove_anchor(&checkpoint).unwrap().map(|proof| (proof.root, proof.inclusion));
                (read_range(store, &bucket, sequence, 1).unwrap().range.unwrap().path, checkpoint.signed, anchor)
            });
            let answers = (stored.byte_offset, stored.entry, stored.deleted_by, found_sequence, proof);
            lines.push(format!("{sequence} {}", hash_bytes(&encode(&answers))));
        }
    }
    lines.join("\n")
}

#[track_caller]
fn check_answers(store: &Store, directory: &Path) {
    let (expected, actual) = (fs::read_to_string(directory.join("expected.txt")).unwrap(), describe_store(store));
    assert_eq!(expected.lines().zip(actual.lines()).find(|(expected, actual)| expected != actual), None);
    assert!(actual == expected && !store.has_lost_state());
    let (boot_id, journal_sequence) = borsh::from_slice(&fs::read(directory.join("position")).unwrap()).unwrap();
    assert!(store.covers_position(&BatchPosition { incarnation: 1, boot_id, journal_sequence }));
}

#[test]
fn store_of_release_3_opens_whole() {
    let keep_index: fn(&TestDisk) = |_| ();
    let remove_index: fn(&TestDisk) = |disk| fs::remove_dir_all(disk.get_path("index")).unwrap();
    let damage_index: fn(&TestDisk) = |disk| flip_bit(&disk.get_path("index/tables/93"), 20_000, 0);
    for (change_index, is_converted) in [(keep_index, true), (remove_index, false), (damage_index, false)] {
        let mut disk = create_disks();
        // A rebuilt index then stays in memory.
        disk.config.memtable_bytes = 1 << 30;
        run_tar(&disk, &["-xzf", &format!("{DATA_DIRECTORY}/store-0.3.tar.gz")]);
        let directory = disk.config.directory.parent().unwrap().to_owned();
        change_index(&disk);
        let mut store = Store::open_read_only(disk.config.clone()).unwrap();
        assert_eq!(store.get_statistics().index_bytes > 0, is_converted);
        check_answers(&store, &directory);
        store.activate(false).unwrap();
        check_answers(&store, &directory);
        store.close();
        store = disk.open_store();
        assert_eq!(store.get_statistics().index_bytes > 0, is_converted);
        check_answers(&store, &directory);

        let mut bucket = ModelBucket::new(100);
        bucket.save(&mut store, &[100]);
        store.close();
        disk.config.min_garbage_bytes = 0;
        store = disk.open_store();
        store.compact_journal().unwrap();
        store = disk.reopen_without_index(store);
        assert!(!store.has_lost_state());
        bucket.verify(&store).unwrap();
    }
}

#[test]
fn read_only_store_changes_no_file_of_an_old_index() {
    let disk = create_disks();
    run_tar(&disk, &["-xzf", &format!("{DATA_DIRECTORY}/store-0.3.tar.gz")]);
    // An earlier list of the tables.
    fs::write(disk.get_path("index/v0"), b"").unwrap();
    let expected_paths = disk.list_files("index");
    assert!(Store::open_read_only(disk.config.clone()).unwrap().get_statistics().index_bytes > 0);
    assert_eq!(disk.list_files("index"), expected_paths);
    assert!(!disk.get_path("index.links").exists());
}

#[test]
fn log_of_release_3_is_salvaged_without_its_first_record() {
    let (disk, bucket) = (create_disks(), ModelBucket::new(0).id);
    run_tar(&disk, &["-xzf", &format!("{DATA_DIRECTORY}/store-0.3.tar.gz")]);
    fs::remove_dir_all(disk.get_path("index")).unwrap();
    let path = disk.get_path("../third/journal/0000000000000000.segment");
    // Only the update that creates the bucket has its ID twice, the second time before its owner.
    let (bytes, pattern) = (fs::read(&path).unwrap(), [bucket.0, [9; 32]].concat());
    let offset = bytes.windows(pattern.len()).position(|window| window == pattern).unwrap();
    flip_two_bits(&path, offset + 40, 0);
    let store = Store::open_read_only(disk.config.clone()).unwrap();
    assert!(store.has_lost_state());
    let copy = store.open_for_salvage(&bucket, Duration::from_secs(120)).unwrap().unwrap();
    assert!(copy.get_checkpoint(&bucket).unwrap().is_some(), "the salvage has no checkpoint");
}

/// Copies the real directory `path` to the same path of `platform`.
fn copy_directory(platform: &SimulatedPlatform, path: &Path) {
    platform.create_directory(path).unwrap();
    for entry in fs::read_dir(path).unwrap().map(Result::unwrap) {
        if entry.path().is_dir() {
            copy_directory(platform, &entry.path());
        } else {
            let directory = platform.open_directory(path).unwrap();
            let mut file = directory.create_file(entry.file_name().to_str().unwrap(), Caching::Buffered).unwrap();
            file.write_at(&fs::read(entry.path()).unwrap(), 0).unwrap();
        }
    }
}

/// Cuts the power at each step of the conversion of the store below `parent` in `archive`, and again in the next start.
fn interrupt_conversion(archive: &str, parent: &str, extra_names: &[&str]) {
    let disk = create_disks();
    run_tar(&disk, &["-xzf", &format!("{}/{archive}", env!("CARGO_MANIFEST_DIR"))]);
    let parent = disk.config.directory.with_file_name(parent);
    let original = SimulatedPlatform::new(0, &[parent.iter().nth(1).unwrap().to_str().unwrap()]);
    copy_directory(&original, &parent);
    let identity = fs::read(parent.join("data/identity")).unwrap();
    let (_version, network, provider, _secret, _checksum): (u32, NetworkId, PublicKey, [u8; 32], u32) =
        borsh::from_slice(&identity).unwrap();
    let build_config = |platform: &SimulatedPlatform| StoreConfig {
        directory: parent.join("data"),
        extra_directories: extra_names.iter().map(|name| parent.join(name)).collect(),
        network,
        provider,
        platform: Arc::new(platform.clone()),
        ..disk.config.clone()
    };
    let convert_store = |platform: &SimulatedPlatform| {
        // `lsm-tree` reads the old index from the real directory, so the simulated one must equal it.
        let files = platform.read_files();
        if files.contains_key(&parent.join("data/index/current"))
            && !files.contains_key(&parent.join("data/rebuild-index"))
        {
            let mut old_files =
                original.read_files().into_iter().filter(|file| file.0.starts_with(parent.join("data/index")));
            assert!(old_files.all(|(path, bytes)| files.get(&path) == Some(&bytes)));
        }
        let store = Store::open_read_only(build_config(platform)).ok()?;
        assert!(!store.has_lost_state());
        store.activate(false).ok()?;
        store.finish_tasks().and_then(|()| store.write_footers()).ok()?;
        platform.advance_time(Duration::from_secs(2));
        store.finish_tasks().ok().map(|()| store)
    };
    let expected = describe_store(&Store::open_read_only(build_config(&original.copy_disks(0))).unwrap());
    assert!(expected.lines().count() > 3, "{expected}");
    for step in 0.. {
        let platform = original.copy_disks(step);
        platform.schedule_fault(step, Fault::PowerLoss);
        let store = convert_store(&platform);
        if platform.get_step_count() <= step {
            return assert!(store.is_some() && step > 30);
        }
        drop(store);
        platform.schedule_fault(platform.get_step_count() + step * 7 % 40, Fault::PowerLoss);
        drop(convert_store(&platform));
        platform.clear_faults();
        platform.cut_power();
        let store = convert_store(&platform).unwrap_or_else(|| panic!("the start after step {step} fails"));
        assert!(describe_store(&store) == expected, "the answers differ after step {step}");
        assert!(store.list_disks()[1..].iter().all(|disk| disk.journal_bytes == 0), "step {step}");
    }
}

#[test]
fn conversion_of_each_release_survives_a_power_loss_at_any_step() {
    for release in ["0.1", "0.2", "0.3"] {
        let archive = format!("../bucketlog/tests/data/extra-disks-{release}.tar.gz");
        interrupt_conversion(&archive, "cluster/nodes/provider-1", &["extra"]);
    }
}

#[test]
fn conversion_of_an_index_with_packs_and_runs_survives_a_power_loss_at_any_step() {
    interrupt_conversion("tests/data/store-0.3.tar.gz", "", &["second", "third"]);
}

/// Opens `name` of the fixture whose providers have added a bulk disk under release 0.4.
fn open_added_disk_store(disk: &TestDisk, name: &str) -> (StoreConfig, Store) {
    let parent = disk.config.directory.with_file_name(name);
    let platform = SimulatedPlatform::new(0, &[parent.iter().nth(1).unwrap().to_str().unwrap()]);
    copy_directory(&platform, &parent);
    let (_version, network, provider, _secret, _checksum): (u32, NetworkId, PublicKey, [u8; 32], u32) =
        borsh::from_slice(&fs::read(parent.join("data/identity")).unwrap()).unwrap();
    let config = StoreConfig {
        extra_directories: vec![parent.join("bulk")],
        platform: Arc::new(platform),
        ..StoreConfig::new(parent.join("data"), network, provider)
    };
    let store = Store::open(config.clone()).unwrap();
    assert!(!store.has_lost_state());
    store.finish_tasks().unwrap();
    (config, store)
}

/// Returns each entry of the only bucket, or `None` if its read fails.
fn read_all_entries(store: &Store) -> Vec<Option<Entry>> {
    let bucket = store.list_buckets(None, 1).unwrap()[0];
    let read_entry = |sequence| Some(store.read_entries(&bucket, sequence..sequence + 1, 0).ok()?.remove(0).entry);
    (0..store.load_bucket(&bucket).unwrap().unwrap().end.frontier.size()).map(read_entry).collect()
}

#[test]
fn store_of_release_4_finds_the_entries_that_its_restore_has_omitted() {
    let disk = create_disks();
    run_tar(&disk, &["-xzf", &format!("{DATA_DIRECTORY}/added-disk-0.4.tar.gz")]);
    let expected = read_all_entries(&open_added_disk_store(&disk, "intact").1);
    assert!(expected.len() >= 600 && expected.iter().all(Option::is_some));
    assert!(read_all_entries(&open_added_disk_store(&disk, "restored").1).contains(&None));
    let (config, store) = open_added_disk_store(&disk, "restored");
    assert!(store.get_repair_progress().unchecked_bytes > 0);
    let (mut copied_count, journal_bytes) = (0, store.get_statistics().journal_bytes);
    while let Some(step) = store.check_damage().unwrap() {
        for (bucket, sequence) in step.damaged {
            assert!(store.repair_entry(&bucket, sequence, expected[sequence as usize].as_ref().unwrap()).unwrap());
            copied_count += 1;
        }
    }
    assert!(copied_count > 0 && read_all_entries(&store) == expected);
    // The deletion of a moved blob would otherwise remove the only copy of its header.
    assert!(store.get_statistics().journal_bytes > journal_bytes + 200_000);
    drop(store);
    assert_eq!(Store::open(config).unwrap().get_repair_progress().damaged_range_count, 0);
}

#[test]
fn footers_of_release_4_get_their_entries() {
    let disk = create_disks();
    run_tar(&disk, &["-xzf", &format!("{DATA_DIRECTORY}/added-disk-0.4.tar.gz")]);
    let (config, store) = open_added_disk_store(&disk, "intact");
    let expected = read_all_entries(&store);
    assert!(store.get_repair_progress().unprotected_bytes > 1 << 20);
    store.write_footers().unwrap();
    assert_eq!(store.get_repair_progress().unprotected_bytes, 0);
    drop(store);
    config.platform.open_directory(config.directory.parent().unwrap()).unwrap().remove_entry("data").unwrap();
    assert_eq!(restore_journal(&config).unwrap().lost_bytes, 0);
    assert!(read_all_entries(&Store::open(config).unwrap()) == expected);
}

/// Saves and deletes `count` blobs one by one, which compaction turns into packs.
fn save_and_delete(store: &mut Store, bucket: &mut ModelBucket, count: usize) {
    for _ in 0..count {
        let sequence = bucket.entries.len() as u64;
        bucket.save(store, &[1500]);
        bucket.delete(store, sequence..sequence + 1).unwrap();
    }
}

#[test]
#[ignore = "writes the fixture of a new release"]
fn record_fixture() {
    let (mut disk, mut random) = (create_disks(), StdRng::seed_from_u64(3));
    disk.config.zero_fill_bytes = 8 << 10;
    let mut buckets = fill_buckets(&mut disk.open_store(), 3, 3);
    let [mut packed, mut collapsed, mut released] = [3, 4, 5].map(ModelBucket::new);
    // Each run writes to the last disk that is not full. Only the last run's garbage stays.
    for (extra_count, is_compacted) in [(2, true), (1, true), (0, false)] {
        disk.config.min_deleted_bytes = if is_compacted { 16 << 10 } else { u64::MAX };
        disk.lock_faults().full_disk = None;
        let full_disk = disk.config.directory.with_file_name("full");
        for (index, path) in disk.config.extra_directories.iter_mut().enumerate() {
            let new_path = if index < extra_count { path.clone() } else { full_disk.join(path.file_name().unwrap()) };
            fs::create_dir_all(&full_disk).and_then(|()| fs::rename(&path, &new_path)).unwrap();
            *path = new_path;
        }
        disk.lock_faults().full_disk = Some(full_disk);
        let mut store = Store::open(disk.config.clone()).unwrap();
        save_and_delete(&mut store, &mut packed, 40);
        let step_count = if is_compacted { 400 } else { 40 };
        (0..step_count).for_each(|_| apply_random_step(&mut store, &mut collapsed, &mut random, 1).unwrap());
        released.delete_log(&mut store).unwrap();
        released.copy(&mut store, &[20; 70], true).unwrap();
        buckets[0].save(&mut store, &[300]);
        assert!(store.repair_entry(&buckets[0].id, 1, &buckets[0].entries[1]).unwrap());
        store.write_metadata(&[(&format!("provider/{extra_count}"), Some(b"value"))]).unwrap();
        store.seal_anchor().unwrap();
        store.compact_journal().unwrap();
        wait_until(|| store.get_statistics().index_bytes > 0);
    }
    for path in &mut disk.config.extra_directories {
        let new_path = disk.config.directory.with_file_name(path.file_name().unwrap());
        fs::rename(&path, &new_path).unwrap();
        *path = new_path;
    }
    // This tail follows the last flush, and has an open vote and an unfinished catch-up.
    disk.config.memtable_bytes = 1 << 30;
    let mut store = disk.open_store();
    buckets[0].delete(&mut store, 0..2).unwrap();
    buckets[1].vote(&mut store, &[200, 0]).unwrap();
    buckets[2].copy(&mut store, &[50; 3], false).unwrap();
    store.sync_journal().unwrap();
    let directory = disk.config.directory.parent().unwrap();
    fs::write(directory.join("expected.txt"), describe_store(&store)).unwrap();
    fs::write(directory.join("position"), encode(&(store.boot_id(), store.get_durable_sequence()))).unwrap();
    disk.cut_power(&store);
    let path = format!("{DATA_DIRECTORY}/store-new.tar.gz");
    run_tar(&disk, &["--owner=0", "--group=0", "-czf", &path, "data", "second", "third", "expected.txt", "position"]);
}
