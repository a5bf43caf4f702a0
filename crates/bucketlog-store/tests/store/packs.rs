//! Packing of deleted entries.

use std::fs;
use std::sync::Arc;
use std::time::Duration;

use bucketlog_proof::market::Limits;
use bucketlog_proof::mmr::hash_leaf;
use bucketlog_proof::mmr::verify_inclusion;
use bucketlog_proof::{Canonical, Digest, Entry, NetworkId, PublicKey};
use bucketlog_protocol::api::{MAX_RANGE_ENTRIES, read_range};
use bucketlog_protocol::storage::NewEntries;
use bucketlog_protocol::{LogReader, Storage, StorageError};
use bucketlog_store::platform::{Fault, Platform, SimulatedPlatform};
use bucketlog_store::{BackgroundTask, Store, StoreConfig};
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};

use crate::disk::{TestDisk, remove_parity, wait_until};
use crate::model::ModelBucket;
use crate::random_operations::run_seeds;
use crate::read_faults::ReadFault;

const BLOB_BYTES: usize = 8000;

/// Saves `count` blobs and deletes each in the next round. Seals an anchor after every `anchor_interval` blobs.
fn save_and_delete(store: &mut Store, bucket: &mut ModelBucket, count: usize, anchor_interval: usize) {
    for index in 1..=count {
        let sequence = bucket.entries.len() as u64;
        bucket.save(store, &[BLOB_BYTES]);
        bucket.delete(store, sequence..sequence + 1).unwrap();
        if index % anchor_interval == 0 {
            store.seal_anchor().unwrap();
            store.sync_journal().unwrap();
        }
    }
}

/// Returns the round of the checkpoint that proves each entry, and the root of that checkpoint's anchor.
fn list_proofs(store: &Store, bucket: &ModelBucket) -> Vec<(u64, Digest)> {
    let prove_entry = |sequence| {
        let stored = store.find_earliest_checkpoint(&bucket.id, sequence).unwrap().unwrap();
        assert!(stored.signed.checkpoint.size > sequence && bucket.checkpoints.contains(&stored.signed));
        let proof = store.prove_anchor(&stored).unwrap().unwrap();
        assert_eq!(proof.inclusion.compute_root(hash_leaf(&stored.signed.digest().0)).unwrap(), proof.root);
        (stored.signed.checkpoint.round, proof.root)
    };
    (0..bucket.entries.len() as u64).map(prove_entry).collect()
}

fn count_checkpoints(store: &Store, bucket: &ModelBucket) -> usize {
    list_proofs(store, bucket).chunk_by(|left, right| left.0 == right.0).count()
}

/// Returns a disk that `fill_store` has filled without compaction, and that compacts from its next start on.
fn fill_disk(fill_store: impl FnOnce(&mut Store)) -> TestDisk {
    let mut disk = TestDisk::new();
    (disk.config.segment_bytes, disk.config.min_deleted_bytes) = (1 << 20, u64::MAX);
    fill_store(&mut disk.open_store());
    disk.config.min_deleted_bytes = 16 << 10;
    disk
}

fn open_compacted(disk: &TestDisk) -> Store {
    let store = disk.open_store();
    store.compact_journal().unwrap();
    store
}

#[test]
fn deleted_blob_and_its_delete_entry_keep_under_500_bytes() {
    let mut bucket = ModelBucket::new(0);
    let disk = fill_disk(|store| save_and_delete(store, &mut bucket, 1000, 20));
    let store = open_compacted(&disk);
    // Each of the segments, which are small here, takes up to 28 KiB beyond its records.
    let table_bytes = disk.list_segments().len() as u64 * (28 << 10);
    let journal_bytes = store.get_statistics().journal_file_bytes.saturating_sub(table_bytes);
    assert!(journal_bytes < 1000 * 300, "{journal_bytes} bytes");
    wait_until(|| store.get_statistics().index_bytes < 1000 * 200);
    bucket.verify(&store).unwrap();
    let store = disk.reopen_without_index(store);
    assert!(!store.has_lost_state());
    bucket.verify(&store).unwrap();
}

#[test]
fn packed_entry_stays_provable_in_its_first_anchor_until_the_retention_ends() {
    let (mut bucket, mut first_proofs) = (ModelBucket::new(0), Vec::new());
    let mut disk = fill_disk(|store| {
        save_and_delete(store, &mut bucket, 300, 2);
        first_proofs = list_proofs(store, &bucket);
    });
    let list_roots = |proofs: &[(u64, Digest)]| proofs.iter().map(|proof| proof.1).collect::<Vec<_>>();
    let store = disk.reopen_without_index(open_compacted(&disk));
    assert_eq!(list_roots(&list_proofs(&store, &bucket)), list_roots(&first_proofs));
    assert!(count_checkpoints(&store, &bucket) < 160);
    drop(store);

    disk.config.dispute_retention = Duration::ZERO;
    let store = disk.reopen_without_index(open_compacted(&disk));
    assert!(count_checkpoints(&store, &bucket) < 10);
    bucket.verify(&store).unwrap();
}

/// Returns the digest of each range of a copy of the whole log.
fn copy_ranges(store: &Store, bucket: &ModelBucket) -> Vec<blake3::Hash> {
    let (mut digests, mut size) = (Vec::new(), 0);
    while let Some(range) = read_range(store, &bucket.id, size, MAX_RANGE_ENTRIES).unwrap().range {
        size += range.entries.len() as u64;
        digests.push(blake3::hash(&bucketlog_proof::encode(&range)));
    }
    assert_eq!(size, bucket.entries.len() as u64);
    digests
}

#[test]
fn copy_with_scattered_delete_entries_hashes_few_packed_entries_for_each() {
    // The delete entries exceed the cache of unpacked entries. The rounds are not aligned with any subtree.
    const BLOB_COUNT: u64 = 40_000;
    const ROUND_LENGTH: usize = 125;
    let (mut bucket, mut expected_digests) = (ModelBucket::new(0), Vec::new());
    let mut disk = TestDisk::without_flushes();
    disk.config.min_deleted_bytes = u64::MAX;
    {
        let mut store = disk.open_store();
        let mut sequences = Vec::from_iter(0..BLOB_COUNT);
        sequences.chunks(ROUND_LENGTH).for_each(|_| bucket.save(&mut store, &[600; ROUND_LENGTH]));
        sequences.shuffle(&mut StdRng::seed_from_u64(1));
        for chunk in sequences.chunks(ROUND_LENGTH) {
            // Segments end by time too. One without deleted blobs would not be compacted, and so have no packs.
            let filler_sequence = bucket.entries.len() as u64;
            bucket.save(&mut store, &[64 << 10]);
            let deleted = chunk.iter().chain([&filler_sequence]);
            let entries = deleted.map(|&sequence| bucket.build_deletion(sequence..sequence + 1)).collect();
            bucket.vote_entries(&mut store, entries).unwrap();
            bucket.commit(&mut store).unwrap();
        }
        bucket.save(&mut store, &[1]);
        store.seal_anchor().unwrap();
        store.sync_journal().unwrap();
        expected_digests.extend(copy_ranges(&store, &bucket));
    }
    disk.config.min_deleted_bytes = 16 << 10;
    drop(open_compacted(&disk));
    disk.config.min_deleted_bytes = u64::MAX;
    let store = disk.open_store();
    assert_eq!(copy_ranges(&store, &bucket), expected_digests);
    let unpacked_count = store.get_statistics().unpacked_entry_count;
    assert!((BLOB_COUNT * 4..BLOB_COUNT * 24).contains(&unpacked_count), "{unpacked_count} entries");
}

#[test]
fn checkpoints_near_the_quota_are_all_kept() {
    let mut bucket = ModelBucket::new(0);
    bucket.state.info.limits = Some(Limits { quota_bytes: 1 << 20, write_limit_bytes: 1 << 40, paid_until_ms: 1 });
    let disk = fill_disk(|store| save_and_delete(store, &mut bucket, 100, 20));
    let store = open_compacted(&disk);
    assert!(!disk.contains_pattern(&bucket.entries[50].header.id().0), "the entry is not packed");
    bucket.verify_earliest_checkpoints(&store);
}

#[test]
fn changes_of_info_between_packed_rounds_survive_a_rebuild() {
    let mut bucket = ModelBucket::new(0);
    let disk = fill_disk(|store| {
        for incarnation in 2..5 {
            bucket.set_incarnation(store, incarnation).unwrap();
            save_and_delete(store, &mut bucket, 40, 10);
        }
    });
    let store = disk.reopen_without_index(open_compacted(&disk));
    assert!(count_checkpoints(&store, &bucket) < 20);
    bucket.verify(&store).unwrap();
}

#[test]
fn damaged_pack_is_lost_state_and_its_entries_can_be_copied_again() {
    // The index is flushed after the packs were written, or only before.
    [8 << 10, 1 << 30].into_iter().for_each(recover_from_damaged_pack);
}

#[test]
fn journal_that_ends_before_a_pack_is_lost_state_at_the_rebuild() {
    let mut bucket = ModelBucket::new(0);
    let disk = fill_disk(|store| save_and_delete(store, &mut bucket, 300, 20));
    drop(open_compacted(&disk));
    let paths = disk.list_segments().into_iter().filter(|path| path.extension().unwrap() == "segment");
    paths.for_each(|path| fs::remove_file(path).unwrap());
    fs::remove_dir_all(disk.get_path("index")).unwrap();
    let store = disk.open_store();
    assert!(store.has_lost_state());
    store.acknowledge_lost_state().unwrap();
    assert!(!disk.reopen_without_index(store).has_lost_state());
}

#[test]
fn deleted_log_whose_packs_are_removed_before_their_references_is_not_lost_state() {
    let mut bucket = ModelBucket::new(0);
    let mut disk = fill_disk(|store| save_and_delete(store, &mut bucket, 300, 20));
    disk.config.dispute_retention = Duration::ZERO;
    let mut store = open_compacted(&disk);
    let first_path = disk.list_segments().remove(0);
    let references = fs::read(&first_path).unwrap();
    let packed_hash = bucket.entries[100].header.blob_hash;
    // These blobs share the packs' segment, and make it worth compacting.
    bucket.save(&mut store, &[BLOB_BYTES; 100]);
    store.sync_journal().unwrap();
    bucket.delete_log(&mut store).unwrap();
    wait_until(|| store.get_statistics().journal_file_bytes < 100 * BLOB_BYTES as u64);
    drop(store);
    assert!(!disk.contains_pattern(&packed_hash.0));
    remove_parity(&first_path);
    fs::write(first_path, references).unwrap();
    let store = disk.reopen_without_index(disk.open_store());
    assert!(!store.has_lost_state());
    bucket.verify(&store).unwrap();
}

fn recover_from_damaged_pack(memtable_bytes: usize) {
    let mut bucket = ModelBucket::new(0);
    let mut disk = fill_disk(|store| save_and_delete(store, &mut bucket, 300, 20));
    let default_bytes = std::mem::replace(&mut disk.config.memtable_bytes, memtable_bytes);
    drop(open_compacted(&disk));
    disk.config.memtable_bytes = default_bytes;
    disk.damage_pattern(&bucket.entries[400].header.blob_hash.0);
    let store = disk.open_store();
    assert!(store.has_lost_state() || matches!(bucket.verify(&store), Err(StorageError::Damaged(_))));
    store.close();

    let mut store = disk.open_store();
    assert!(store.has_lost_state());
    store.acknowledge_lost_state().unwrap();
    bucket.roll_back(store.load_bucket(&bucket.id).unwrap());
    assert!((1..=400).contains(&bucket.entries.len()));
    bucket.verify(&store).unwrap();
    save_and_delete(&mut store, &mut bucket, 200, 20);
    store.compact_journal().unwrap();
    let store = disk.reopen_without_index(store);
    assert!(!store.has_lost_state());
    bucket.verify(&store).unwrap();
}

#[test]
fn copied_history_is_packed_once_the_log_reaches_its_deletions() {
    let (mut source, mut copy) = (ModelBucket::new(0), ModelBucket::new(0));
    fill_disk(|store| {
        source.save(store, &[1; 600]);
        source.save(store, &[1; 200]);
        source.delete(store, 0..800).unwrap();
    });
    let disk = fill_disk(|store| {
        for entries in source.entries[..800].chunks(100) {
            let remove_blob = |entry: &Entry| Entry { blob: Default::default(), ..entry.clone() };
            let deleted: Vec<_> = entries.iter().map(remove_blob).collect();
            copy.copy_entries(
                store,
                NewEntries::Copied { entries: &deleted, deleted_by: &[Some(800); 100], hashes: &[] },
            )
            .unwrap();
        }
        copy.entries = source.entries[..800].to_vec();
        copy.delete(store, 0..800).unwrap();
        save_and_delete(store, &mut copy, 40, 10);
    });
    let store = disk.reopen_without_index(open_compacted(&disk));
    assert!(!disk.contains_pattern(&copy.entries[500].header.id().0));
    assert_eq!(list_proofs(&store, &copy)[500].0, 1);
    copy.verify(&store).unwrap();
}

/// Applies a random step of a workload in which most blobs are soon deleted.
fn apply_random_step(store: &mut Store, bucket: &mut ModelBucket, random: &mut StdRng) -> Result<(), StorageError> {
    let size = bucket.entries.len() as u64;
    match random.random_range(0..200) {
        _ if bucket.staged.is_some() => bucket.commit(store),
        0..80 => bucket.vote(store, &[1500; 3][..random.random_range(1..4)]),
        80..140 => bucket.vote_entries(store, vec![bucket.build_deletion(size.saturating_sub(30)..size.max(4) - 3)]),
        140..155 => bucket.copy(store, &[1500; 2], random.random()),
        155..158 => bucket.set_incarnation(store, random.random_range(1..1000)),
        158..160 => bucket.commit(store),
        160..185 => store.seal_anchor().map(|_| bucket.handle_anchor()),
        185..199 => store.compact_journal(),
        _ if random.random_bool(0.3) => bucket.delete_log(store),
        _ => store.sync_journal(),
    }
}

/// Returns the number of checkpoints that packing has removed.
fn run_seed(seed: u64) -> usize {
    println!("seed {seed}");
    let (mut random, mut disk) = (StdRng::seed_from_u64(seed), TestDisk::with_eager_compaction());
    disk.config.memtable_bytes = [8 << 10, 64 << 10, 1 << 30][random.random_range(0..3)];
    let (mut store, mut bucket, mut removed_count) = (disk.open_store(), ModelBucket::new(0), 0);
    for _ in 0..6 {
        let mut faults = disk.lock_faults();
        (faults.remaining_sync_count, faults.tear_seed) = (Some(random.random_range(0..60)), Some(random.random()));
        drop(faults);
        bucket.sequence = 0;
        let mut history = vec![bucket.clone()];
        while history.len() < 300 && apply_random_step(&mut store, &mut bucket, &mut random).is_ok() {
            history.push(bucket.clone());
        }
        disk.cut_power(&store);
        let durable_index = history.iter().rposition(|model| model.sequence <= store.get_durable_sequence()).unwrap();
        store = if random.random() { disk.reopen_without_index(store) } else { disk.open_store() };
        assert!(!store.has_lost_state());
        let state = store.load_bucket(&bucket.id).unwrap();
        let is_recovered = |model: &ModelBucket| state == model.is_created.then(|| model.state.clone());
        bucket = history.drain(durable_index..).rev().find(is_recovered).expect("a durable update is lost");
        bucket.verify(&store).unwrap();
        store.seal_anchor().unwrap();
        bucket.handle_anchor();
        bucket.verify_earliest_checkpoints(&store);
        let mut proven = bucket.clone();
        proven.entries.truncate(bucket.state.checkpoint.size as usize);
        let first_count =
            bucket.checkpoints.chunk_by(|left, right| left.checkpoint.size == right.checkpoint.size).count();
        removed_count += first_count.saturating_sub(count_checkpoints(&store, &proven) + 1);
    }
    removed_count
}

#[test]
fn packing_matches_the_model_across_power_losses() {
    assert!(run_seeds(run_seed).into_iter().sum::<usize>() > 0, "nothing was packed");
}

#[test]
fn index_rows_of_a_deleted_log_are_reclaimed() {
    let mut disk = TestDisk::new();
    (disk.config.segment_bytes, disk.config.memtable_bytes) = (4 << 20, 1 << 20);
    disk.config.dispute_retention = Duration::ZERO;
    let (mut store, mut bucket) = (disk.open_store(), ModelBucket::new(0));
    (0..10).for_each(|_| bucket.copy(&mut store, &[0; 4000], false).unwrap());
    wait_until(|| store.get_statistics().index_bytes > 3 << 20);
    bucket.delete_log(&mut store).unwrap();
    let count_bytes = |path: &std::path::PathBuf| fs::metadata(path).map_or(0, |metadata| metadata.len());
    wait_until(|| disk.list_files("index").iter().map(count_bytes).sum::<u64>() < 1 << 20);
    bucket.verify(&store).unwrap();
}

#[test]
fn released_log_frees_its_blobs_and_proves_its_entries_until_the_retention_ends() {
    let mut bucket = ModelBucket::new(0);
    let mut disk = fill_disk(|store| save_and_delete(store, &mut bucket, 100, 20));
    let mut store = open_compacted(&disk);
    bucket.save(&mut store, &[BLOB_BYTES; 100]);
    store.seal_anchor().unwrap();
    let entries = bucket.entries.clone();
    // The bucket returns and leaves again.
    (0..2).for_each(|_| bucket.delete_log(&mut store).unwrap());
    store.compact_journal().unwrap();
    let store = disk.reopen_without_index(store);
    for entry in &entries {
        let (stored, proof) = store.prove_saved_entry(&bucket.id, &entry.header.id()).unwrap().unwrap();
        let (leaf, checkpoint) = (proof.to_leaf(&entry.header).hash(), stored.signed.checkpoint);
        verify_inclusion(leaf, proof.sequence, checkpoint.size, &proof.path, &checkpoint.root).unwrap();
        assert!(store.prove_anchor(&stored).unwrap().is_some());
    }
    drop(store);
    assert!(!disk.contains_pattern(&entries.last().unwrap().blob));
    disk.config.dispute_retention = Duration::ZERO;
    let store = disk.open_store();
    wait_until(|| matches!(store.prove_saved_entry(&bucket.id, &entries[0].header.id()), Ok(None)));
}

#[test]
fn scrub_checks_the_entries_on_both_sides_of_an_unreadable_pack() {
    let mut bucket = ModelBucket::new(0);
    let mut disk = fill_disk(|store| {
        bucket.save(store, &[BLOB_BYTES; 2]);
        save_and_delete(store, &mut bucket, 40, 40);
        bucket.save(store, &[BLOB_BYTES; 2]);
    });
    open_compacted(&disk).close();
    disk.config.min_deleted_bytes = u64::MAX;
    // The packs are in the segment of the second start.
    let pack_path = disk.list_segments().pop().unwrap();
    let store = disk.open_store();
    let sequences = [1, bucket.entries.len() - 1];
    sequences.iter().for_each(|&sequence| disk.damage_pattern(&bucket.entries[sequence].blob[..32]));
    let _fault = ReadFault::new(&pack_path, 0..u64::MAX);
    assert!(matches!(store.read_entries(&bucket.id, 10..11, usize::MAX), Err(StorageError::Io(_))));
    let step = store.scrub_entries(&mut Default::default(), u64::MAX).unwrap();
    assert_eq!(step.damaged, sequences.map(|sequence| (bucket.id, sequence as u64)));
}

/// Saves a blob and, once `live_sequences` has `live_count`, deletes a random one of them.
fn replace_random_blob(
    store: &mut Store,
    bucket: &mut ModelBucket,
    (live_sequences, live_count): (&mut Vec<u64>, usize),
    random: &mut StdRng,
) -> Result<(), StorageError> {
    live_sequences.push(bucket.entries.len() as u64);
    bucket.vote(store, &[4096])?;
    bucket.commit(store)?;
    if live_sequences.len() > live_count {
        let sequence = live_sequences.swap_remove(random.random_range(0..live_sequences.len()));
        bucket.delete(store, sequence..sequence + 1)?;
    }
    Ok(())
}

fn build_simulated_config(platform: &SimulatedPlatform) -> StoreConfig {
    let config = StoreConfig::new("/disk/data", NetworkId([1; 32]), PublicKey([2; 32]));
    let (segment_bytes, min_deleted_bytes, memtable_bytes) = (512 << 10, 32 << 10, 64 << 10);
    StoreConfig {
        segment_bytes,
        min_deleted_bytes,
        memtable_bytes,
        zero_fill_bytes: 0,
        platform: Arc::new(platform.clone()),
        ..config
    }
}

#[test]
fn random_replacement_of_small_blobs_keeps_under_twice_the_live_bytes() {
    const LIVE_COUNT: usize = 1000;
    let (platform, mut random) = (SimulatedPlatform::new(0, &["disk"]), StdRng::seed_from_u64(0));
    let mut store = Store::open(build_simulated_config(&platform)).unwrap();
    let (mut bucket, mut live_sequences) = (ModelBucket::new(0), Vec::new());
    for index in 1..=4 * LIVE_COUNT {
        replace_random_blob(&mut store, &mut bucket, (&mut live_sequences, LIVE_COUNT), &mut random).unwrap();
        store.sync_journal().unwrap();
        if index % 40 == 0 {
            store.seal_anchor().unwrap();
            store.finish_tasks().unwrap();
        }
    }
    let statistics = store.get_statistics();
    let disk_bytes = statistics.journal_file_bytes + statistics.index_bytes;
    assert!(disk_bytes < 2 * 4096 * LIVE_COUNT as u64, "{statistics:?}");
    bucket.verify(&store).unwrap();
}

/// Returns the number of checkpoints that packing has removed.
fn run_replacement_seed(seed: u64) -> usize {
    println!("seed {seed}");
    let (platform, mut random) = (SimulatedPlatform::new(seed, &["disk"]), StdRng::seed_from_u64(seed));
    let memtable_bytes = [8 << 10, 64 << 10, 1 << 30][random.random_range(0..3)];
    let config = StoreConfig { segment_bytes: 128 << 10, memtable_bytes, ..build_simulated_config(&platform) };
    let (mut store, mut bucket) = (Store::open(config.clone()).unwrap(), ModelBucket::new(0));
    let (mut live_sequences, mut anchor_roots) = (Vec::new(), Vec::new());
    for _ in 0..8 {
        for _ in 0..4 {
            for _ in 0..random.random_range(1..30) {
                replace_random_blob(&mut store, &mut bucket, (&mut live_sequences, 60), &mut random).unwrap();
                match random.random_range(0..100) {
                    0 => bucket.set_incarnation(&mut store, random.random_range(1..1000)).unwrap(),
                    1 => bucket.commit(&mut store).unwrap(),
                    2..30 => store.sync_journal().unwrap(),
                    30..50 => _ = store.run_task(BackgroundTask::ALL[random.random_range(0..5)]).unwrap(),
                    _ => (),
                }
            }
            anchor_roots.resize(bucket.entries.len(), store.seal_anchor().unwrap().unwrap().root);
        }
        store.sync_journal().unwrap();
        if random.random() {
            store.write_footers().unwrap();
        }
        platform.schedule_fault(platform.get_step_count() + random.random_range(0..100), Fault::PowerLoss);
        store.finish_tasks().ok();
        platform.clear_faults();
        platform.cut_power();
        drop(store);
        if random.random() {
            platform.open_directory(&config.directory).unwrap().remove_entry("index").ok();
        }
        store = Store::open(config.clone()).unwrap();
        assert!(!store.has_lost_state());
        bucket.verify(&store).unwrap();
        assert_eq!(Vec::from_iter(list_proofs(&store, &bucket).iter().map(|proof| proof.1)), anchor_roots);
    }
    bucket.entries.len() - count_checkpoints(&store, &bucket)
}

#[test]
fn merged_packs_match_the_model_and_keep_their_anchors_across_power_losses() {
    assert!(run_seeds(run_replacement_seed).into_iter().all(|removed_count| removed_count > 200));
}
