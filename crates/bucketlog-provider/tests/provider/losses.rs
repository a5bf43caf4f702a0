//! Damage and missing volumes on all three primaries.

use std::fs;

use bucketlog_proof::decode;
use bucketlog_proof::salvage::{SalvageContent, SalvageResponse};
use bucketlog_protocol::api::FetchRequest;
use bucketlog_rpc::proto::Payload;
use bucketlog_rpc::proto::salvage_client::SalvageClient;
use bucketlog_rpc::{TlsIdentity, encode_bytes};

use crate::bucket::Bucket;
use crate::cluster::{Cluster, wait_until};

/// Damages each copy of `pattern` beyond correction.
fn damage_pattern(cluster: &Cluster, index: usize, pattern: &[u8]) {
    flip_bits(cluster, index, pattern, 0b11);
}

/// Flips the bits of `mask` in each copy of `pattern` in the journal of provider `index`, which is stopped, and deletes its parity.
fn flip_bits(cluster: &Cluster, index: usize, pattern: &[u8], mask: u8) {
    fs::remove_dir_all(cluster.configs[index].data_directory.join("journal-parity")).unwrap();
    let mut copy_count = 0;
    for segment in fs::read_dir(cluster.configs[index].data_directory.join("journal")).unwrap() {
        let path = segment.unwrap().path();
        let mut bytes = fs::read(&path).unwrap();
        while let Some(offset) = bytes.windows(pattern.len()).position(|window| window == pattern) {
            bytes[offset] ^= mask;
            copy_count += 1;
        }
        fs::write(path, bytes).unwrap();
    }
    assert!(copy_count > 0);
}

/// Saves one entry in each of two buckets. Returns the first bucket, the second, and the second's root.
async fn fill_buckets(cluster: &Cluster) -> (Bucket, Bucket, [u8; 32]) {
    let [first, second] = [Bucket::create(cluster).await, Bucket::create(cluster).await];
    let client = cluster.connect_provider(0);
    first.append_blob(&client, "first").await;
    second.append_blob(&client, "second").await;
    for index in 0..3 {
        cluster.wait_for_metric(index, "entries", 2).await;
    }
    let root = client.read(second.build_read(0)).await.unwrap().checkpoint.unwrap().checkpoint.root;
    (first, second, root.0)
}

#[tokio::test]
async fn damage_to_one_bucket_on_every_primary_leaves_the_others_in_service() {
    let mut cluster = Cluster::start().await;
    let (intact, _, root) = fill_buckets(&cluster).await;
    (0..3).for_each(|index| cluster.stop_provider(index));
    for index in 0..3 {
        damage_pattern(&cluster, index, &root);
        cluster.start_provider(index).await;
        assert_eq!(cluster.get_metric(index, "incarnation").await, Some(2));
    }
    assert_eq!(intact.append_blob(&cluster.connect_provider(0), "later").await, 1);
    for index in 0..3 {
        assert_eq!(intact.read_blobs(&cluster.connect_provider(index), 2).await, ["first", "later"]);
    }
}

#[tokio::test]
async fn flipped_bit_in_the_metadata_of_every_primary_loses_nothing() {
    let mut cluster = Cluster::start().await;
    let (bucket, ..) = fill_buckets(&cluster).await;
    (0..3).for_each(|index| cluster.stop_provider(index));
    for index in 0..3 {
        flip_bits(&cluster, index, b"1/feed-cursor", 1);
        cluster.start_provider(index).await;
    }
    assert_eq!(bucket.append_blob(&cluster.connect_provider(0), "later").await, 1);
    assert_eq!(cluster.get_metric(0, "incarnation").await, Some(1));
}

#[tokio::test]
async fn damaged_bucket_alone_waits_for_a_dead_peer() {
    let mut cluster = Cluster::start().await;
    let (intact, damaged, root) = fill_buckets(&cluster).await;
    cluster.stop_provider(0);
    cluster.stop_provider(1);
    damage_pattern(&cluster, 0, &root);
    cluster.start_provider(0).await;
    let client = cluster.connect_provider(0);
    assert_eq!(intact.append_blob(&client, "later").await, 1);
    assert!(damaged.try_append(&client, &damaged.sign_blob("refused")).await.is_err());
    cluster.wait_for_metric(0, "stuck_buckets", 1).await;
    let health = cluster.get_http(0, "/health").await.unwrap();
    assert!(health.starts_with("HTTP/1.0 503") && health.contains(&damaged.id.to_string()), "{health}");

    cluster.start_provider(1).await;
    assert_eq!(damaged.read_blobs(&client, 1).await, ["second"]);
    wait_until("no bucket is stuck", async || cluster.is_ready(0).await.then_some(())).await;
    cluster.stop_provider(2);
    assert_eq!(damaged.append_blob(&client, "later").await, 1);
}

#[tokio::test]
async fn volumes_that_return_to_every_primary_are_served_again() {
    let mut cluster = Cluster::start().await;
    let (bucket, ..) = fill_buckets(&cluster).await;
    let directories = cluster.configs.each_ref().map(|config| config.data_directory.clone());
    (0..3).for_each(|index| cluster.stop_provider(index));
    for (index, directory) in directories.iter().enumerate() {
        fs::rename(directory, directory.with_extension("unmounted")).unwrap();
        cluster.waive_disk_consent(index);
        cluster.start_provider(index).await;
    }
    (0..3).for_each(|index| cluster.stop_provider(index));
    for (index, directory) in directories.iter().enumerate() {
        fs::remove_dir_all(directory).unwrap();
        fs::rename(directory.with_extension("unmounted"), directory).unwrap();
        cluster.start_provider(index).await;
        cluster.wait_for_metric(index, "incarnation", 3).await;
    }
    assert_eq!(bucket.append_blob(&cluster.connect_provider(0), "later").await, 1);
    assert_eq!(bucket.read_blobs(&cluster.connect_provider(1), 2).await, ["first", "later"]);
}

#[tokio::test]
async fn volumes_resume_the_buckets_in_which_no_other_disk_has_voted() {
    let mut cluster = Cluster::start().await;
    let (bucket, ..) = fill_buckets(&cluster).await;
    let directories = cluster.configs.each_ref().map(|config| config.data_directory.clone());
    (0..3).for_each(|index| cluster.stop_provider(index));
    for (index, directory) in directories.iter().enumerate() {
        fs::rename(directory, directory.with_extension("unmounted")).unwrap();
        cluster.waive_disk_consent(index);
        cluster.spawn_provider(index);
    }
    for index in 0..3 {
        cluster.wait_for_metric(index, "connected_peers", 2).await;
    }
    let interim_bucket = Bucket::create(&cluster).await;
    interim_bucket.append_blob(&cluster.connect_provider(0), "interim").await;
    for index in 0..3 {
        cluster.wait_for_metric(index, "entries", 1).await;
    }
    (0..3).for_each(|index| cluster.stop_provider(index));
    for (index, directory) in directories.iter().enumerate() {
        fs::remove_dir_all(directory).unwrap();
        fs::rename(directory.with_extension("unmounted"), directory).unwrap();
        cluster.spawn_provider(index);
        cluster.wait_for_metric(index, "incarnation", 3).await;
    }
    assert_eq!(bucket.append_blob(&cluster.connect_provider(0), "later").await, 1);
    assert_eq!(bucket.read_blobs(&cluster.connect_provider(1), 2).await, ["first", "later"]);
    let client = cluster.connect_provider(0);
    assert!(interim_bucket.try_append(&client, &interim_bucket.sign_blob("refused")).await.is_err());
}

#[tokio::test]
async fn volume_that_returns_after_another_has_voted_is_not_trusted() {
    let mut cluster = Cluster::start().await;
    let (bucket, ..) = fill_buckets(&cluster).await;
    let directory = cluster.configs[0].data_directory.clone();
    cluster.stop_provider(0);
    fs::rename(&directory, directory.with_extension("unmounted")).unwrap();
    cluster.waive_disk_consent(0);
    cluster.start_provider(0).await;
    assert_eq!(bucket.append_blob(&cluster.connect_provider(0), "later").await, 1);
    cluster.wait_for_metric(2, "entries", 3).await;
    cluster.stop_provider(0);
    cluster.stop_provider(1);
    fs::remove_dir_all(&directory).unwrap();
    fs::rename(directory.with_extension("unmounted"), directory).unwrap();
    cluster.start_provider(0).await;
    cluster.wait_for_metric(0, "lagging_buckets", 2).await;
    let client = cluster.connect_provider(0);
    assert!(bucket.try_append(&client, &bucket.sign_blob("refused")).await.is_err());
    cluster.start_provider(1).await;
    assert_eq!(bucket.read_blobs(&client, 2).await, ["first", "later"]);
}

#[tokio::test]
async fn salvage_answers_only_the_owner() {
    let cluster = Cluster::start().await;
    let (bucket, other, _) = fill_buckets(&cluster).await;
    let read = async |key| {
        let channel = cluster.open_channel(0, &TlsIdentity::new(key, cluster.identity.network()));
        let data = encode_bytes(&FetchRequest { bucket: bucket.id, first_sequence: 0, max_count: 9 });
        SalvageClient::new(channel).read(Payload { data }).await
    };
    assert!(read(&other.owner).await.unwrap_err().message().contains("not authorized"));
    let response: SalvageResponse = decode(&read(&bucket.owner).await.unwrap().get_ref().data).unwrap();
    assert!(matches!(response.content, SalvageContent::Range(range) if range.entries[0].blob == "first"));
}

#[tokio::test]
async fn recovery_ends_only_after_blobs_whose_update_survived_are_copied() {
    let mut cluster = Cluster::new();
    for config in &mut cluster.configs {
        (config.audit_samples_per_second, config.scrub_interval) = (0, std::time::Duration::ZERO);
    }
    cluster.start_all().await;
    let (bucket, blob) = (Bucket::create(&cluster).await, b"a blob in a lost segment");
    bucket.append_blob(&cluster.connect_provider(0), &blob[..]).await;
    for index in 0..3 {
        cluster.wait_for_metric(index, "entries", 1).await;
    }
    cluster.stop_provider(0);
    // Splits the only segment, so that the blob's bytes are in neither file.
    let journal = cluster.configs[0].data_directory.join("journal");
    let path = fs::read_dir(&journal).unwrap().next().unwrap().unwrap().path();
    let bytes = fs::read(&path).unwrap();
    let start = bytes.windows(blob.len()).rposition(|window| window == blob).unwrap();
    let end = start + blob.len();
    fs::write(&path, &bytes[..start]).unwrap();
    fs::write(journal.join(format!("{end:016x}.segment")), &bytes[end..]).unwrap();
    cluster.waive_disk_consent(0);
    cluster.start_provider(0).await;
    assert_eq!(cluster.get_metric(0, "incarnation").await, Some(2));
    wait_until("the recovery has ended", async || {
        let status = cluster.ledger.get_audit_status(cluster.keys[0].public_key(), None).await.unwrap();
        status.recovery.is_none().then_some(())
    })
    .await;
    assert_eq!(cluster.get_metric(0, "repaired_entries_total").await, Some(1));
}
