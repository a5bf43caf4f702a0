//! Shards and connections move between worker threads without losing or reordering anything.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};

use bucketlog_protocol::device::{Request, Response};
use futures::future::join_all;

use crate::bucket::Bucket;
use crate::cluster::Cluster;
use crate::device::Device;

const PIPELINE_LENGTH: u64 = 4;

/// Saves pipelined appends until `is_done`, and returns their number. Each is sent once, so a lost input or reply fails.
async fn save_appends(cluster: &Cluster, index: usize, bucket: &Bucket, is_done: &AtomicBool) -> u64 {
    let mut device = Device::connect(cluster, index % 3, index as u8 + 1).await;
    let mut saved_count = device.append_entry(bucket, &bucket.sign_blob("0")).await + 1;
    while !is_done.load(Ordering::Relaxed) {
        let sequences = saved_count..saved_count + PIPELINE_LENGTH;
        let build_request = |sequence: u64| Request::Append(bucket.sign_blob(sequence.to_string()), Default::default());
        let ids = Vec::from_iter(sequences.clone().map(|sequence| device.queue_request(&build_request(sequence))));
        device.send_frames(usize::MAX).await;
        for (id, sequence) in ids.into_iter().zip(sequences) {
            match device.receive_final_reply(id).await {
                Response::Saved { proof, .. } => assert_eq!(proof.sequence, sequence),
                response => panic!("append {sequence} got {response:?}"),
            }
        }
        saved_count += PIPELINE_LENGTH;
    }
    saved_count
}

#[tokio::test]
async fn appends_keep_their_order_while_the_number_of_workers_changes() {
    let (mut cluster, worker_count) = (Cluster::new(), Arc::new(AtomicUsize::new(1)));
    for config in &mut cluster.configs {
        (config.threads, config.worker_count_hook) = (5, Some(worker_count.clone()));
    }
    cluster.start_all().await;
    let (buckets, is_done) = (Bucket::create_many(&cluster, 12).await, AtomicBool::new(false));
    let change_counts = async {
        for count in [2, 5, 1, 3, 2, 1].repeat(3) {
            worker_count.store(count, Ordering::Relaxed);
            join_all((0..3).map(|index| cluster.wait_for_metric(index, "workers", count as u64))).await;
        }
        is_done.store(true, Ordering::Relaxed);
    };
    let writers = buckets.iter().enumerate().map(|(index, bucket)| save_appends(&cluster, index, bucket, &is_done));
    let (saved_counts, ()) = tokio::join!(join_all(writers), change_counts);
    for (index, (bucket, saved_count)) in buckets.iter().zip(saved_counts).enumerate() {
        let blobs = bucket.read_blobs(&cluster.connect_provider((index + 1) % 3), saved_count as usize).await;
        assert_eq!(blobs, Vec::from_iter((0..saved_count).map(|sequence| sequence.to_string())));
    }
}

#[tokio::test]
async fn provider_starts_with_its_minimum_number_of_workers() {
    let mut cluster = Cluster::new();
    cluster.configs[2].min_threads = 3;
    cluster.start_all().await;
    for bucket in Bucket::create_many(&cluster, 12).await {
        assert_eq!(bucket.append_blob(&cluster.connect_provider(2), "note").await, 0);
    }
    assert_eq!(cluster.get_metric(2, "workers").await, Some(3));
}

#[tokio::test]
async fn head_of_a_bucket_in_memory_needs_no_read_thread() {
    let cluster = Cluster::start().await;
    let (bucket, mut device) = (Bucket::create(&cluster).await, Device::connect(&cluster, 0, 1).await);
    for index in 0..3 {
        cluster.wait_for_metric(index, "buckets", 1).await;
    }
    assert_eq!(device.read_fresh(&cluster, &bucket).await.unwrap().0.size, 0);
    assert_eq!(cluster.get_metric(0, "memory_reads_total").await, Some(1));
    // A read thread checks the signature of a new grant.
    let read = Request::Read { query: device.build_query(&bucket, &bucket.owner, 0), max_bytes: 1 };
    for expected_count in [1, 2] {
        assert!(matches!(device.call_provider(read.clone()).await, Response::Read(_)));
        assert_eq!(cluster.get_metric(0, "memory_reads_total").await, Some(expected_count));
    }
}
