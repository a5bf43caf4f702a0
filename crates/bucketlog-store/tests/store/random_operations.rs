//! Random operations, restarts and power losses, compared with the model.

use std::collections::BTreeMap;

use bucketlog_proof::mmr::hash_leaf;
use bucketlog_proof::{BatchPosition, Canonical};
use bucketlog_protocol::storage::JournalSequence;
use bucketlog_protocol::{LogReader, Storage, StorageError};
use bucketlog_store::Store;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::disk::TestDisk;
use crate::model::{ModelBucket, verify_buckets};

#[derive(Clone)]
pub struct Model {
    buckets: Vec<ModelBucket>,
    metadata: BTreeMap<String, Vec<u8>>,
    pub sequence: JournalSequence,
}

impl Model {
    pub fn new(bucket_count: u32) -> Self {
        Self { buckets: (0..bucket_count).map(ModelBucket::new).collect(), metadata: BTreeMap::new(), sequence: 0 }
    }

    /// Forgets the sequence numbers of the previous start.
    pub fn reset_sequences(&mut self) {
        self.sequence = 0;
        self.buckets.iter_mut().for_each(|bucket| bucket.sequence = 0);
    }

    fn apply_random_operation(&mut self, store: &mut Store, random: &mut StdRng) -> Result<(), StorageError> {
        let bucket_index = random.random_range(0..self.buckets.len());
        let bucket = &mut self.buckets[bucket_index];
        let blob_lengths: Vec<_> = (0..random.random_range(1..5)).map(|_| random.random_range(0..700) * 2).collect();
        match random.random_range(0..20) {
            0..6 => bucket.vote(store, &blob_lengths)?,
            6..12 => bucket.commit(store)?,
            12..15 => bucket.copy(store, &blob_lengths, random.random())?,
            15 => bucket.set_incarnation(store, random.random_range(1..4))?,
            16 => return self.seal_anchor(store),
            17 => store.sync_journal()?,
            _ => {
                let (set_key, deleted_key) = (format!("a{}", random.random_range(0..3)), "a1");
                let value = random.random::<u64>().to_le_bytes();
                self.sequence = store.write_metadata(&[(deleted_key, None), (&set_key, Some(&value))])?;
                self.metadata.remove(deleted_key);
                self.metadata.insert(set_key, value.to_vec());
            }
        }
        self.sequence = self.sequence.max(bucket.sequence);
        Ok(())
    }

    /// Deletes blobs, deletes a log, compacts the journal, or applies one of the other operations.
    pub fn apply_with_deletions(&mut self, store: &mut Store, random: &mut StdRng) -> Result<(), StorageError> {
        let bucket_index = random.random_range(0..self.buckets.len());
        let bucket = &mut self.buckets[bucket_index];
        let start = random.random_range(0..=bucket.entries.len() as u64);
        match random.random_range(0..50) {
            0..12 => bucket.vote_entries(store, vec![bucket.build_deletion(start / 2..start + 2)])?,
            12..20 if bucket.staged.is_some() => bucket.commit(store)?,
            20 => bucket.delete_log(store)?,
            21..25 => store.compact_journal()?,
            _ => return self.apply_random_operation(store, random),
        }
        self.sequence = self.sequence.max(bucket.sequence);
        Ok(())
    }

    fn seal_anchor(&mut self, store: &Store) -> Result<(), StorageError> {
        store.seal_anchor()?;
        self.buckets.iter_mut().for_each(ModelBucket::handle_anchor);
        Ok(())
    }

    pub fn is_state_of(&self, store: &Store) -> bool {
        let is_stored = |bucket: &ModelBucket| {
            store.load_bucket(&bucket.id).unwrap() == bucket.is_created.then(|| bucket.state.clone())
        };
        self.buckets.iter().all(is_stored) && self.metadata == store.list_metadata("a").into_iter().collect()
    }

    pub fn verify(&mut self, store: &Store) {
        assert!(self.is_state_of(store));
        verify_buckets(&self.buckets, store).unwrap();
        let list_ids = |is_selected: fn(&&ModelBucket) -> bool| {
            sort_values(self.buckets.iter().filter(is_selected).map(|bucket| bucket.id).collect())
        };
        assert_eq!(sort_values(store.list_pending_buckets()), list_ids(|bucket| bucket.staged.is_some()));
        let old_buckets = list_ids(|bucket| bucket.is_created && bucket.state.info.incarnation < 2);
        assert_eq!(sort_values(store.list_buckets_below_incarnation(2).unwrap()), old_buckets);
        let statistics = store.get_statistics();
        assert_eq!(statistics.bucket_count, list_ids(|bucket| bucket.is_created).len() as u64);
        assert_eq!(statistics.entry_count, self.buckets.iter().map(|bucket| bucket.entries.len() as u64).sum::<u64>());
        self.seal_anchor(store).unwrap();
        for bucket in &self.buckets {
            bucket.verify_earliest_checkpoints(store);
            for sequence in 0..bucket.state.checkpoint.size {
                let stored = store.find_earliest_checkpoint(&bucket.id, sequence).unwrap().unwrap();
                let proof = store.prove_anchor(&stored).unwrap().unwrap();
                assert_eq!(proof.inclusion.compute_root(hash_leaf(&stored.signed.digest().0)).unwrap(), proof.root);
            }
        }
    }
}

fn sort_values<T: Ord>(mut values: Vec<T>) -> Vec<T> {
    values.sort();
    values
}

type ApplyOperation = fn(&mut Model, &mut Store, &mut StdRng) -> Result<(), StorageError>;

fn run_seed(seed: u64, mut disk: TestDisk, apply_operation: ApplyOperation) {
    println!("seed {seed}");
    let mut random = StdRng::seed_from_u64(seed);
    disk.config.memtable_bytes = [4 << 10, 24 << 10, 1 << 20][random.random_range(0..3)];
    disk.config.cache_bytes = [0, 2000, 1 << 20][random.random_range(0..3)];
    let mut model = Model::new(8);
    let mut store = disk.open_store();
    let mut signed_positions = Vec::new();
    for _ in 0..6 {
        let is_power_lost = random.random_bool(0.8);
        if is_power_lost {
            let mut faults = disk.lock_faults();
            (faults.remaining_sync_count, faults.tear_seed) = (Some(random.random_range(0..12)), Some(random.random()));
        }
        model.reset_sequences();
        let mut history = vec![model.clone()];
        while history.len() < 150 && apply_operation(&mut model, &mut store, &mut random).is_ok() {
            history.push(model.clone());
        }
        if is_power_lost {
            disk.cut_power(&store);
        } else {
            model.verify(&store);
            store.close();
            assert!(store.get_durable_sequence() >= model.sequence);
        }
        let durable_sequence = store.get_durable_sequence();
        signed_positions.push(BatchPosition {
            incarnation: 1,
            boot_id: store.boot_id(),
            journal_sequence: durable_sequence,
        });
        if random.random_bool(0.2) {
            std::fs::remove_dir_all(disk.get_path("index")).unwrap();
        }

        store = disk.open_store();
        assert!(!store.has_lost_state(), "a torn write was taken for damage");
        assert!(signed_positions.iter().all(|position| store.covers_position(position)));
        let last_durable_index = history.iter().rposition(|model| model.sequence <= durable_sequence).unwrap();
        let recovered = history.drain(last_durable_index..).rev().find(|model| model.is_state_of(&store));
        model = recovered.expect("the recovered state must be a prefix that includes every durable update");
        model.verify(&store);
    }
}

/// `STORE_TEST_SEEDS` sets the number of seeds.
pub fn run_seeds<T: Send>(run_seed: fn(u64) -> T) -> Vec<T> {
    let seed_count = std::env::var("STORE_TEST_SEEDS").map_or(16, |count| count.parse().unwrap());
    std::thread::scope(|scope| {
        let start_thread =
            |first_seed| scope.spawn(move || Vec::from_iter((first_seed..seed_count).step_by(8).map(run_seed)));
        Vec::from_iter((0..8).map(start_thread)).into_iter().flat_map(|thread| thread.join().unwrap()).collect()
    })
}

#[test]
fn random_operations_match_the_model_across_power_losses() {
    run_seeds(|seed| run_seed(seed, TestDisk::new(), Model::apply_random_operation));
}

#[test]
fn deletions_and_compactions_match_the_model_across_power_losses() {
    run_seeds(|seed| run_seed(seed, TestDisk::with_eager_compaction(), Model::apply_with_deletions));
}
