//! Buckets that a program of format version 2 has replaced, which names the successor only in the old log.

use bucketlog_client::{Archive, Bucket, Client, Error, ExportOptions, ImportOptions, UnavailableCause};
use bucketlog_proof::policy::Successor;
use bucketlog_proof::{Policy, SigningKey};

use crate::harness::{TestCluster, block_on};
use crate::migration_sdk::create_client;

/// Returns a new owner with one bucket for each of `successor_indexes`.
async fn create_buckets(client: &Client, successor_indexes: &[Option<u32>]) -> (SigningKey, Vec<Bucket>) {
    let (owner, mut buckets) = (SigningKey::generate(), Vec::new());
    for (index, successor_index) in (0..).zip(successor_indexes) {
        let bucket = client.create_bucket(&owner, index, None).await.unwrap();
        bucket.append("blob").await.unwrap();
        if let &Some(bucket_index) = successor_index {
            let successor = Some(Successor { replaced_bucket: bucket.id(), bucket_index }.into());
            bucket.set_policy(&Policy { successor, ..Policy::default() }).await.unwrap();
        }
        buckets.push(bucket);
    }
    (owner, buckets)
}

#[test]
fn successors_that_only_logs_name_are_followed_past_deleted_buckets_and_cycles() {
    let (cluster, directory) = (TestCluster::start_minimal(), tempfile::tempdir().unwrap());
    block_on(async {
        let (client, path) = (create_client(&cluster), directory.path().join("archive"));
        let (owner, buckets) = create_buckets(&client, &[Some(1), None, Some(1)]).await;
        assert_eq!(client.find_current_bucket_index(&owner).await, Ok(Some(1)));
        buckets[1].export_archive(&path, ExportOptions::default(), |_| ()).await.unwrap();
        client.delete_bucket(&owner, buckets[0].id()).await.unwrap();
        assert_eq!(client.find_current_bucket_index(&owner).await, Ok(Some(1)));
        let archive = Archive::open(&path).unwrap();
        let imported = client.import_archive(&archive, &owner, ImportOptions::default(), |_| ()).await.unwrap();
        assert_eq!((imported.replaced_index, client.find_current_bucket_index(&owner).await), (Some(1), Ok(Some(3))));

        let (owner, buckets) = create_buckets(&client, &[Some(1), None, None]).await;
        client.delete_bucket(&owner, buckets[0].id()).await.unwrap();
        let cause = UnavailableCause::AmbiguousSuccessor { bucket_index: 0, candidate_indexes: vec![1, 2] };
        assert_eq!(client.find_current_bucket_index(&owner).await, Err(Error::Unavailable(cause)));
        client.switch_bucket(&owner, 1).await.unwrap();
        assert_eq!(client.follow_successors(&owner.public_key(), 2, &owner).await, Ok(1));
        assert_eq!(client.find_current_bucket_index(&owner).await, Ok(Some(1)));

        for bucket_index in [0, 1] {
            let (owner, buckets) = create_buckets(&client, &[Some(1), Some(0)]).await;
            client.switch_bucket(&owner, bucket_index).await.unwrap();
            assert_eq!(client.find_current_bucket_index(&owner).await, Ok(Some(bucket_index)));
            buckets[bucket_index as usize].append("later").await.unwrap();
        }
    });
}
