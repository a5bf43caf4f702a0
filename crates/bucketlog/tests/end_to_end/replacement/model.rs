//! Seeded imports, switches, revocations, deletions and recoveries by several devices, checked against a model.
//!
//! Each seed has its own owner, and all share one cluster and its outages. A seed fixes the operations and the number of
//! polls after which each replacement is killed or paused, but not the timing of the processes.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use bucketlog_client::{
    Archive, Bucket, Client, ClientConfig, Error, ExportOptions, ImportOptions, MemoryStore, Refusal,
};
use bucketlog_proof::market::{DAY_MS, Plan, Purchase};
use bucketlog_proof::{BucketId, Credits, Primaries, SigningKey};
use bytes::Bytes;
use futures::FutureExt;
use futures::future::{LocalBoxFuture, join_all, poll_fn};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::start_large_cluster;
use crate::harness::{TestCluster, block_on};
use crate::migration_sdk::create_client;

const SEED_COUNT: u64 = 8;
/// The timeout of devices during an outage.
const DEVICE_TIMEOUT: Duration = Duration::from_secs(2);
/// Slightly more polls than an undisturbed import takes.
const MAX_POLL_COUNT: u32 = 90;

/// The saved blobs of one log, by sequence number.
type Blobs = BTreeMap<u64, Bytes>;

#[derive(Clone, Copy, Debug)]
enum Outage {
    None,
    /// Two primaries of this provider set are down.
    Majority(usize),
    /// The ledger stops while the replacements run.
    Ledger,
}

#[derive(Clone, Copy, Debug)]
enum Operation {
    Import { archive_index: usize, set_index: usize, is_rollback: bool },
    Switch { bucket_index: u32 },
}

/// One owner, and the model of its buckets.
struct World {
    seed: u64,
    random: StdRng,
    owner: SigningKey,
    provider_sets: [Primaries; 2],
    directory: tempfile::TempDir,
    archives: Vec<(Archive, Blobs)>,
    current_index: u32,
    saved_blobs: BTreeMap<u32, Blobs>,
    granted_key: SigningKey,
    revoked_keys: Vec<SigningKey>,
    paid_until_ms: u64,
    /// The replacements of the open round. Several are all imports that keep every write.
    operations: Vec<Operation>,
    /// The writes that the open round has saved, each with its bucket's index.
    round_writes: Vec<(u32, u64, Bytes)>,
    paused_operations: Vec<LocalBoxFuture<'static, ()>>,
}

#[test]
fn seeded_replacements_keep_one_current_bucket_with_every_write_revocation_and_term() {
    let first_seed = std::env::var("BUCKETLOG_FIRST_SEED").map_or(0, |text| text.parse().unwrap());
    let cluster = start_large_cluster();
    block_on(tokio::task::LocalSet::new().run_until(async {
        let providers = create_client(&cluster).list_providers().await.unwrap();
        let sets =
            [[0, 1, 2], [3, 4, 5]].map(|indexes| Primaries(indexes.map(|index| providers[index].record.provider)));
        let mut worlds =
            join_all((first_seed..first_seed + SEED_COUNT).map(|seed| World::create(&cluster, seed, sets))).await;
        for outage in [Outage::None, Outage::Majority(0), Outage::None, Outage::Ledger, Outage::Majority(1)] {
            join_all(worlds.iter_mut().map(|world| world.prepare_round(&cluster))).await;
            if let Outage::Majority(set_index) = outage {
                for provider in &sets[set_index].0[..2] {
                    cluster.cluster.kill_node(&provider.to_string()).await.unwrap();
                }
            }
            let stop_ledger = async {
                if matches!(outage, Outage::Ledger) {
                    tokio::time::sleep(Duration::from_millis(400)).await;
                    cluster.cluster.kill_node("ledger-0").await.unwrap();
                }
            };
            tokio::join!(join_all(worlds.iter_mut().map(|world| world.run_round(&cluster))), stop_ledger);
            cluster.cluster.start_all().await.unwrap();
            join_all(worlds.iter_mut().map(|world| world.finish_round(&cluster))).await;
        }
        join_all(worlds.iter_mut().map(|world| world.check_progress(&cluster))).await;
    }));
}

impl World {
    async fn create(cluster: &TestCluster, seed: u64, provider_sets: [Primaries; 2]) -> Self {
        let owner = SigningKey::generate();
        create_client(cluster).create_bucket(&owner, 0, Some(provider_sets[0])).await.unwrap();
        Self {
            seed,
            random: StdRng::seed_from_u64(seed),
            owner,
            provider_sets,
            directory: tempfile::tempdir().unwrap(),
            archives: Vec::new(),
            current_index: 0,
            saved_blobs: BTreeMap::new(),
            granted_key: SigningKey::generate(),
            revoked_keys: Vec::new(),
            paid_until_ms: 0,
            operations: Vec::new(),
            round_writes: Vec::new(),
            paused_operations: Vec::new(),
        }
    }

    /// Grants a key, extends the term, writes, exports, may delete another bucket, and draws the round's replacements.
    async fn prepare_round(&mut self, cluster: &TestCluster) {
        let client = create_client(cluster);
        let bucket = client.open_owned_bucket(&self.owner, self.current_index).await.unwrap();
        self.granted_key = SigningKey::generate();
        bucket.grant_deleter(self.granted_key.public_key()).await.unwrap();
        self.paid_until_ms = client.get_agreement(bucket.id()).await.unwrap().limits.paid_until_ms + 10 * DAY_MS;
        let (buckets, max_cost) = (vec![bucket.id()], Credits(u128::MAX));
        let purchase = Purchase { buckets, min_plan: Plan::default(), min_paid_until_ms: self.paid_until_ms, max_cost };
        client.fund_buckets(&self.owner, &purchase).await.unwrap();
        self.append_blob(&bucket).await;
        let path = self.directory.path().join(self.archives.len().to_string());
        bucket.export_archive(&path, ExportOptions::default(), |_| ()).await.unwrap();
        self.archives.push((Archive::open(&path).unwrap(), self.saved_blobs[&self.current_index].clone()));

        let bucket_count = client.find_unused_bucket_index(&self.owner.public_key()).await.unwrap();
        let deleted_index = self.random.random_range(0..2 * bucket_count);
        if deleted_index < bucket_count && deleted_index != self.current_index {
            client.delete_bucket(&self.owner, self.get_bucket_id(deleted_index)).await.unwrap();
        }
        self.round_writes.clear();
        self.operations = match self.random.random_range(0..5) {
            0 if bucket_count > 1 => {
                vec![Operation::Switch { bucket_index: self.random.random_range(0..bucket_count) }]
            }
            1 => vec![self.draw_import(true)],
            2 => vec![self.draw_import(false), self.draw_import(false)],
            _ => vec![self.draw_import(false)],
        };
    }

    fn draw_import(&mut self, is_rollback: bool) -> Operation {
        let archive_index = self.random.random_range(0..2 * self.archives.len()).min(self.archives.len() - 1);
        Operation::Import { archive_index, set_index: self.random.random_range(0..2), is_rollback }
    }

    /// Runs the replacements while the owner and a guest write, and another device revokes the guest.
    async fn run_round(&mut self, cluster: &TestCluster) {
        let mut replacements = Vec::new();
        for operation in self.operations.clone() {
            let (poll_count, is_paused) =
                (self.random.random_range(0..2 * MAX_POLL_COUNT), self.random.random_bool(0.5));
            let poll_count = if poll_count < MAX_POLL_COUNT { poll_count } else { u32::MAX };
            let replacement = self.start_operation(create_device(cluster), operation).map(drop).boxed_local();
            replacements.push(interrupt_future(replacement, poll_count).map(move |rest| rest.filter(|_| is_paused)));
        }
        let [owner_delay, guest_delay, revocation_delay] =
            [(); 3].map(|()| Duration::from_millis(self.random.random_range(0..200)));
        let blobs = [(); 2].map(|()| Vec::from_iter((0..4).map(|_| self.generate_blob())));
        let append_blobs = async |key: &SigningKey, blobs: &[Bytes], delay: Duration| {
            let (client, mut index, mut writes) = (create_device(cluster), self.current_index, Vec::new());
            for blob in blobs {
                let Ok(bucket) = client.open_bucket(self.get_bucket_id(index), key).await else { break };
                tokio::time::sleep(delay).await;
                match bucket.append(blob.clone()).await {
                    Ok(saved) => writes.push((index, saved.sequence, blob.clone())),
                    Err(_) if let Ok(Some(successor_index)) = bucket.get_successor_index().await => {
                        index = successor_index
                    }
                    Err(_) => break,
                }
            }
            writes
        };
        let revoke_key = async {
            let bucket = create_device(cluster).open_owned_bucket(&self.owner, self.current_index).await?;
            tokio::time::sleep(4 * revocation_delay).await;
            bucket.revoke_key(self.granted_key.public_key()).await
        };
        let (paused, owner_writes, guest_writes, revocation) = tokio::join!(
            join_all(replacements),
            append_blobs(&self.owner, &blobs[0], owner_delay),
            append_blobs(&self.granted_key, &blobs[1], guest_delay),
            revoke_key
        );
        self.paused_operations.extend(paused.into_iter().flatten());
        self.round_writes.extend([owner_writes, guest_writes].concat());
        self.revoked_keys.extend(revocation.is_ok().then(|| self.granted_key.clone()));
    }

    async fn finish_round(&mut self, cluster: &TestCluster) {
        self.check_buckets(cluster).await;
        while let Some(operation) = self.paused_operations.pop() {
            let bucket = create_client(cluster).open_owned_bucket(&self.owner, self.current_index).await.unwrap();
            bucket.revoke_key(self.granted_key.public_key()).await.unwrap();
            self.revoked_keys.push(self.granted_key.clone());
            operation.await;
            self.check_buckets(cluster).await;
        }
    }

    /// Without faults, an import of a new archive replaces the bucket and keeps its grants.
    async fn check_progress(&mut self, cluster: &TestCluster) {
        self.prepare_round(cluster).await;
        let operation = Operation::Import { archive_index: self.archives.len() - 1, set_index: 0, is_rollback: false };
        let previous_index = self.current_index;
        self.operations = vec![operation];
        self.start_operation(create_client(cluster), operation).await.unwrap();
        self.check_buckets(cluster).await;
        assert_ne!(self.current_index, previous_index, "seed {}", self.seed);
        let bucket =
            create_client(cluster).open_bucket(self.get_bucket_id(self.current_index), &self.granted_key).await;
        bucket.unwrap().append("guest").await.unwrap();
    }

    fn start_operation(&self, client: Client, operation: Operation) -> LocalBoxFuture<'static, Result<(), Error>> {
        let (seed, owner, archives, sets) = (self.seed, self.owner.clone(), self.archives.clone(), self.provider_sets);
        Box::pin(async move {
            let result = match operation {
                Operation::Switch { bucket_index } => client.switch_bucket(&owner, bucket_index).await.map(drop),
                Operation::Import { archive_index, set_index, is_rollback } => {
                    let options = ImportOptions { primaries: Some(sets[set_index]), is_rollback, ..Default::default() };
                    client.import_archive(&archives[archive_index].0, &owner, options, |_| ()).await.map(drop)
                }
            };
            println!("seed {seed}: {operation:?}: {:?}", result.as_ref().map_err(Error::to_string));
            result
        })
    }

    /// Recovers the current bucket on a new device, applies the round to the model, and compares the two.
    async fn check_buckets(&mut self, cluster: &TestCluster) {
        let (client, owner) = (create_client(cluster), self.owner.clone());
        let index = client.find_current_bucket_index(&owner).await.unwrap().unwrap();
        let context = format!("seed {}, {:?}, bucket {} to {index}", self.seed, self.operations, self.current_index);
        println!("{context}");
        let (mut expected, keeps_writes) = match self.operations[0] {
            Operation::Switch { bucket_index } if index != self.current_index => {
                assert_eq!(index, bucket_index, "{context}");
                self.paid_until_ms = 0;
                (self.saved_blobs.get(&index).cloned().unwrap_or_default(), false)
            }
            Operation::Import { archive_index, is_rollback: true, .. } if index != self.current_index => {
                (self.archives[archive_index].1.clone(), false)
            }
            _ => (self.saved_blobs[&self.current_index].clone(), true),
        };
        for (bucket_index, sequence, blob) in self.round_writes.drain(..) {
            expected.extend((keeps_writes || bucket_index == index).then(|| (sequence, blob.clone())));
            self.saved_blobs.entry(bucket_index).or_default().insert(sequence, blob);
        }
        let bucket = client.open_owned_bucket(&owner, index).await.unwrap();
        assert_eq!(bucket.get_successor_index().await, Ok(None), "{context}");
        for (sequence, blob) in &expected {
            assert_eq!(bucket.read(*sequence).await.map(|entry| entry.blob), Ok(blob.clone()), "{context}");
        }
        assert!(
            client.get_agreement(bucket.id()).await.unwrap().limits.paid_until_ms >= self.paid_until_ms,
            "{context}"
        );
        self.current_index = index;
        self.saved_blobs.insert(index, expected);
        self.append_blob(&bucket).await;

        let is_refused =
            |error: Option<Error>| matches!(error, Some(Error::Refused { refusal: Refusal::Unauthorized, .. }));
        for other_index in 0..client.find_unused_bucket_index(&owner.public_key()).await.unwrap() {
            let other = client.open_owned_bucket(&owner, other_index).await.unwrap();
            let was_current = self.saved_blobs.contains_key(&other_index);
            if was_current {
                assert_eq!(
                    client.follow_successors(&owner.public_key(), other_index, &owner).await,
                    Ok(index),
                    "{context}"
                );
            }
            if client.get_agreement(other.id()).await.unwrap().is_closed {
                continue;
            }
            // The handles share this checkpoint, so no primary that lacks a revocation answers.
            other.head().await.unwrap();
            if was_current && other_index != index {
                assert!(
                    is_refused(other.append("stranded").await.err()),
                    "{context}: bucket {other_index} is writable"
                );
            }
            for key in &self.revoked_keys {
                let handle = client.open_bucket(other.id(), key).await.unwrap();
                let errors = [handle.append("revoked").await.err(), handle.read(0).await.err()];
                assert!(errors.clone().into_iter().all(is_refused), "{context}: bucket {other_index}: {errors:?}");
            }
        }
    }

    async fn append_blob(&mut self, bucket: &Bucket) {
        let blob = self.generate_blob();
        let sequence = bucket.append(blob.clone()).await.unwrap().sequence;
        self.saved_blobs.entry(self.current_index).or_default().insert(sequence, blob);
    }

    fn generate_blob(&mut self) -> Bytes {
        self.random.random::<u64>().to_string().into()
    }

    fn get_bucket_id(&self, bucket_index: u32) -> BucketId {
        BucketId::derive(&self.owner.public_key(), bucket_index)
    }
}

fn create_device(cluster: &TestCluster) -> Client {
    let config =
        ClientConfig { append_timeout: DEVICE_TIMEOUT, read_timeout: DEVICE_TIMEOUT, ..ClientConfig::default() };
    Client::new(cluster.cluster.genesis().clone(), config, Arc::new(MemoryStore::default())).unwrap()
}

/// Polls `future` at most `poll_count` times, and returns it unless it has finished.
async fn interrupt_future(
    mut future: LocalBoxFuture<'static, ()>,
    mut poll_count: u32,
) -> Option<LocalBoxFuture<'static, ()>> {
    // Its own task polls it only when it can make progress.
    let task = tokio::task::spawn_local(async move {
        let is_finished = poll_fn(|context| match poll_count.checked_sub(1) {
            Some(remaining_count) => {
                poll_count = remaining_count;
                future.poll_unpin(context).map(|()| true)
            }
            None => Poll::Ready(false),
        });
        (!is_finished.await).then_some(future)
    });
    task.await.unwrap()
}
