//! The SDK across migrations of a real cluster.

use std::sync::Arc;

use bucketlog_client::{Client, ClientConfig, Error, MemoryStore};
use bucketlog_proof::{Primaries, SigningKey};
use futures::{StreamExt, TryStreamExt};

use crate::harness::{LONG_TIMEOUT, TestCluster, block_on};

pub fn create_client(cluster: &TestCluster) -> Client {
    let config = ClientConfig { append_timeout: LONG_TIMEOUT, read_timeout: LONG_TIMEOUT, ..ClientConfig::default() };
    Client::new(cluster.cluster.genesis().clone(), config, Arc::new(MemoryStore::default())).unwrap()
}

/// Returns two disjoint sets and one that overlaps both.
async fn list_sets(client: &Client) -> [Primaries; 3] {
    let providers = client.list_providers().await.unwrap();
    [[0, 1, 2], [3, 4, 5], [0, 1, 5]].map(|indexes| Primaries(indexes.map(|index| providers[index].record.provider)))
}

#[test]
fn appends_and_a_subscription_continue_across_migrations() {
    let cluster = TestCluster::start();
    block_on(async {
        let (owner, client) = (SigningKey::generate(), create_client(&cluster));
        let [first, second, third] = list_sets(&client).await;
        let bucket = client.create_bucket(&owner, 0, Some(first)).await.unwrap();
        let writer = create_client(&cluster).open_owned_bucket(&owner, 0).await.unwrap();
        let subscriber = create_client(&cluster).open_owned_bucket(&owner, 0).await.unwrap();
        let migrations = tokio::spawn(async move {
            for primaries in [second, third, first] {
                assert_eq!(bucket.migrate(primaries, |_| ()).await.unwrap().record.primaries, primaries);
            }
        });
        let mut entries = subscriber.subscribe(0);
        for sequence in 0u64.. {
            let is_last = migrations.is_finished();
            let blob = sequence.to_le_bytes().to_vec();
            assert_eq!(writer.append(blob.clone()).await.unwrap().sequence, sequence);
            let entry = entries.try_next().await.unwrap().unwrap();
            assert_eq!((entry.sequence, &*entry.blob), (sequence, &*blob));
            if is_last {
                break;
            }
        }
        migrations.await.unwrap();
        assert!(writer.record().epoch >= 3 && subscriber.record().epoch == writer.record().epoch);
        subscriber.prove(0).await.unwrap().verify(client.genesis()).unwrap();
    });
}

#[test]
fn batch_moves_each_bucket_and_concurrent_requests_leave_one_set() {
    let cluster = TestCluster::start();
    block_on(async {
        let (owner, client) = (SigningKey::generate(), create_client(&cluster));
        let [first, second, third] = list_sets(&client).await;
        let create_bucket = |index| client.create_bucket(&owner, index, Some(first));
        let buckets: Vec<_> = futures::stream::iter(0..8).then(create_bucket).try_collect().await.unwrap();
        let mut moves: Vec<_> = buckets.iter().map(|bucket| (bucket.clone(), second)).collect();
        moves[1].0 = client.attach_bucket(buckets[1].record(), SigningKey::generate(), None);
        moves[2].1 = first;
        let results = client.migrate_buckets(&owner, &moves).await;
        assert!(matches!(results[1], Err(Error::InvalidInput(_))), "{:?}", results[1]);
        for index in [0, 2, 3, 4, 5, 6, 7] {
            let migrated = results[index].as_ref().unwrap();
            assert_eq!((migrated.record.primaries, migrated.continuity.is_some()), (moves[index].1, index != 2));
        }

        let bucket = &buckets[1];
        bucket.append(b"before".to_vec()).await.unwrap();
        let (left, right) = tokio::join!(bucket.migrate(second, |_| ()), bucket.migrate(third, |_| ()));
        let latest =
            [left, right].into_iter().flatten().map(|migrated| migrated.record).max_by_key(|record| record.epoch);
        assert_eq!(Some(bucket.refresh_record().await.unwrap()), latest);
        assert_eq!(bucket.append(b"after".to_vec()).await.unwrap().sequence, 1);
    });
}
