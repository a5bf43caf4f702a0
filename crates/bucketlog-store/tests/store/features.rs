//! Identity, reads, anchors and concurrency without faults.

use std::sync::Arc;

use bucketlog_proof::mmr::hash_leaf;
use bucketlog_proof::{Canonical, MerkleTree, NetworkId, NodeId, PublicKey};
use bucketlog_protocol::LogReader;
use bucketlog_store::platform::NativePlatform;
use bucketlog_store::{OpenError, Store, StoreConfig};

use crate::disk::{TestDisk, wait_until};
use crate::model::{ModelBucket, fill_buckets, verify_buckets};

#[test]
fn directory_of_another_process_provider_or_network_is_refused() {
    let disk = TestDisk::new();
    let store = disk.open_store();
    assert!(matches!(Store::open(disk.config.clone()), Err(OpenError::Locked { .. })));
    store.close();
    // The second pass relies on the segments' copies.
    for _ in 0..2 {
        let result = Store::open(StoreConfig { provider: PublicKey([8; 32]), ..disk.config.clone() });
        assert!(matches!(result, Err(OpenError::IdentityMismatch { field: "key", .. })));
        let result = Store::open(StoreConfig { network: NetworkId([8; 32]), ..disk.config.clone() });
        assert!(matches!(result, Err(OpenError::IdentityMismatch { field: "network", .. })));
        std::fs::write(disk.get_path("identity"), b"").unwrap();
    }
    assert!(!disk.open_store().has_lost_state());
}

#[test]
fn reads_stop_at_max_bytes_and_refuse_positions_outside_the_log() {
    let disk = TestDisk::new();
    let mut store = disk.open_store();
    let mut bucket = ModelBucket::new(0);
    bucket.save(&mut store, &[100, 0, 100, 1 << 20, 100]);
    for (max_bytes, expected_count) in [(0, 1), (100, 1), (101, 3), (201, 4), (usize::MAX, 5)] {
        assert_eq!(store.read_entries(&bucket.id, 0..5, max_bytes).unwrap().len(), expected_count);
    }
    assert!(store.read_entries(&bucket.id, 5..u64::MAX, 100).is_err());
    for (level, index) in [(0, 5), (3, 0), (64, 0), (63, u64::MAX)] {
        assert!(store.get_node(&bucket.id, NodeId { level, index }).is_err());
    }
    assert!(store.get_failure().is_none());
}

#[test]
fn long_range_reads_combine_flushed_and_unflushed_rows() {
    let disk = TestDisk::new();
    let mut store = disk.open_store();
    let mut buckets = [0, 1].map(ModelBucket::new);
    for round in 0..40 {
        buckets[0].save(&mut store, &[3; 50]);
        buckets[1].save(&mut store, &[round * 300]);
    }
    wait_until(|| store.get_statistics().index_bytes > 0);
    assert!(store.repair_entry(&buckets[0].id, 20, &buckets[0].entries[20]).unwrap());
    buckets[0].save(&mut store, &[3]);
    let entries = store.read_entries(&buckets[0].id, 7..2001, usize::MAX).unwrap();
    assert!(entries.iter().map(|stored| &stored.entry).eq(&buckets[0].entries[7..]));
    assert!(store.read_entries(&buckets[0].id, 1990..2010, usize::MAX).is_err());
}

#[test]
fn anchors_equal_the_tree_over_their_checkpoints_across_restarts() {
    let disk = TestDisk::new();
    let mut store = disk.open_store();
    assert_eq!(store.seal_anchor().unwrap(), None);
    let mut anchors = Vec::new();
    for (index, checkpoint_count) in (0..).zip([1, 255, 256, 257, 800]) {
        let mut bucket = ModelBucket::new(index);
        (0..checkpoint_count).for_each(|_| bucket.save(&mut store, &[1]));
        assert_eq!(store.prove_anchor(&store.get_latest_checkpoint(&bucket.id).unwrap().unwrap()).unwrap(), None);
        store.close();
        store = disk.open_store();
        anchors.push((store.seal_anchor().unwrap().unwrap(), bucket));
    }
    store.confirm_anchor(&anchors[0].0.root).unwrap();
    store.close();

    let store = disk.open_store();
    assert_eq!(store.list_unconfirmed_anchors(), anchors[1..].iter().map(|(anchor, _)| *anchor).collect::<Vec<_>>());
    for (anchor_index, (anchor, bucket)) in anchors.iter().enumerate() {
        let tree = MerkleTree::new(bucket.checkpoints.iter().map(|signed| hash_leaf(&signed.digest().0)).collect());
        assert_eq!((anchor.root, anchor.checkpoint_count), (tree.root(), tree.size()));
        for index in 0..bucket.checkpoints.len() {
            let checkpoint = store.find_earliest_checkpoint(&bucket.id, index as u64).unwrap().unwrap();
            let proof = store.prove_anchor(&checkpoint).unwrap().unwrap();
            assert_eq!((proof.root, proof.inclusion), (tree.root(), tree.prove_inclusion(index)));
            assert_eq!(proof.is_confirmed, anchor_index == 0);
        }
    }
}

#[test]
fn concurrent_shards_read_their_writes_during_flushes_and_compactions() {
    let mut disk = TestDisk::new();
    (disk.config.platform, disk.config.min_free_bytes) = (Arc::new(NativePlatform), 0);
    let store = disk.open_store();
    let run_shard = |shard_index: u32| {
        let mut store = store.clone();
        let mut buckets: Vec<_> = (0..4).map(|index| ModelBucket::new(4 * shard_index + index)).collect();
        for round in 0..60 {
            buckets.iter_mut().for_each(|bucket| bucket.save(&mut store, &[round * 10, 5]));
            buckets[round % 4].verify(&store).unwrap();
            store.sync_journal().unwrap();
        }
        buckets
    };
    let buckets: Vec<_> = std::thread::scope(|scope| {
        let threads = [0, 1, 2, 3].map(|shard_index| scope.spawn(move || run_shard(shard_index)));
        threads.into_iter().flat_map(|thread| thread.join().unwrap()).collect()
    });
    store.close();
    verify_buckets(&buckets, &disk.open_store()).unwrap();
}

#[test]
fn startup_does_not_read_the_journal_before_the_last_flush() {
    let mut disk = TestDisk::new();
    (disk.config.memtable_bytes, disk.config.replay_bytes) = (1 << 30, 300 << 10);
    let mut store = disk.open_store();
    let buckets = fill_buckets(&mut store, 4, 60);
    wait_until(|| store.get_statistics().index_bytes > 0);
    store.close();
    // Replay would report this as lost state.
    disk.damage_pattern(&buckets[0].checkpoints[0].signatures[0].signature.0);
    let store = disk.open_store();
    assert!(!store.has_lost_state());
    verify_buckets(&buckets, &store).unwrap();
}
