//! What one address or one bucket can take from other users. The bounds on work hold on a machine of any speed.

use std::time::{Duration, Instant};

use bucketlog_proof::limits::MAX_BLOB_BYTES;
use bucketlog_protocol::device::{Overload, OverloadCause, Request, Response};
use bucketlog_rpc::provider::AppendRequest;
use futures::stream::{self, TryStreamExt};
use tokio::time::sleep;

use crate::bucket::Bucket;
use crate::cluster::{Cluster, wait_until};
use crate::device::{Device, list_blob_lengths};

/// After this long, the work of an earlier busy address no longer raises the average that the next one may use.
const USAGE_EXPIRY: Duration = Duration::from_millis(500);

/// Returns how many items of `cost_us` fit a tenth of one thread since `start_time`, with the initial burst.
fn get_max_count(start_time: Instant, cost_us: u64) -> u64 {
    (start_time.elapsed() + Duration::from_millis(250)).as_micros() as u64 / (9 * cost_us)
}

#[tokio::test]
async fn invalid_repeated_and_valid_appends_of_one_address_get_only_its_share() {
    let cluster = Cluster::start().await;
    let [bucket, busy_bucket] = <[_; 2]>::try_from(Bucket::create_many(&cluster, 2).await).ok().unwrap();
    let mut device = Device::connect(&cluster, 0, 1).await;
    let mut repeated = busy_bucket.sign_blob(vec![7; MAX_BLOB_BYTES]);
    device.append_entry(&busy_bucket, &repeated).await;
    repeated.entry.blob.clear();
    let sign_invalid = || {
        let mut entry = busy_bucket.sign_blob("invalid");
        entry.signature.signature.0[40] ^= 1;
        entry
    };
    let generators: [&dyn Fn() -> _; 3] = [&sign_invalid, &|| repeated.clone(), &|| busy_bucket.sign_blob("valid")];
    for (create_entry, host) in generators.into_iter().zip(2..) {
        sleep(USAGE_EXPIRY).await;
        let mut busy_device = Device::connect(&cluster, 0, host).await;
        let ids = Vec::from_iter(
            (0..250).map(|_| busy_device.queue_request(&Request::Append(create_entry(), Default::default()))),
        );
        let start_time = Instant::now();
        busy_device.send_frames(0).await;
        device.append_entry(&bucket, &bucket.sign_blob("note")).await;
        for id in &ids {
            let response = busy_device.receive_final_reply(*id).await;
            assert!(host != 2 || response.is_refusal(), "{response:?}");
            assert!(*id <= get_max_count(start_time, 300), "request {id} ended after {:?}", start_time.elapsed());
        }
    }

    let build_request = |request_id| AppendRequest {
        request_id,
        entry: busy_bucket.sign_blob("gRPC"),
        is_takeover: false,
        authenticators: Default::default(),
    };
    let batch = Vec::from_iter((0..250).map(build_request));
    sleep(USAGE_EXPIRY).await;
    let (client, start_time) = (cluster.connect_provider(0), Instant::now());
    let responses: Vec<_> = client.append(stream::iter([batch])).await.unwrap().try_concat().await.unwrap();
    assert!(responses.len() >= 250 && get_max_count(start_time, 300) >= 250, "{:?}", start_time.elapsed());
}

#[tokio::test]
async fn paused_subscribers_hold_only_the_memory_of_their_address_and_then_lose_it() {
    let mut cluster = Cluster::new();
    cluster.configs[2].admission.max_buffer_bytes = 64 << 20;
    cluster.start_all().await;
    let bucket = Bucket::create(&cluster).await;
    let mut device = Device::connect(&cluster, 2, 1).await;
    device.append_entry(&bucket, &bucket.sign_blob(vec![7; MAX_BLOB_BYTES])).await;
    let mut paused_devices = Vec::new();
    for _ in 0..200 {
        let mut paused = Device::connect(&cluster, 2, 2).await;
        paused.send_request(paused.build_subscription(&bucket, 0, 100)).await;
        paused_devices.push(paused);
    }
    let count_refusals = async || cluster.get_metric(2, "refusals_memory_total").await.filter(|count| *count > 0);
    wait_until("the address has used its memory", count_refusals).await;
    let read = Request::Read { query: device.build_query(&bucket, &bucket.owner, 0), max_bytes: 1 };
    for _ in 0..5 {
        assert_eq!(list_blob_lengths(&bucket, 0, device.call_provider(read.clone()).await), [MAX_BLOB_BYTES]);
        assert!(cluster.get_metric(2, "client_response_bytes").await.unwrap() <= 50 << 20);
    }
    let read_from_same_address = async || {
        let response = Device::connect(&cluster, 2, 2).await.call_provider(read.clone()).await;
        matches!(response, Response::Read(_)).then_some(())
    };
    wait_until("stalled connections are closed", read_from_same_address).await;
}

#[tokio::test]
async fn pushes_to_many_subscribers_of_one_bucket_are_combined() {
    const ENTRY_COUNT: u64 = 30;
    let cluster = Cluster::start().await;
    let bucket = Bucket::create(&cluster).await;
    let mut writer = Device::connect(&cluster, 0, 1).await;
    writer.append_entry(&bucket, &bucket.sign_blob("first")).await;
    let mut devices = Vec::new();
    for host in 10..60 {
        let mut device = Device::connect(&cluster, 0, host).await;
        let request = device.build_subscription(&bucket, 0, u16::MAX);
        for _ in 0..20 {
            assert_eq!(list_blob_lengths(&bucket, 0, device.call_provider(request.clone()).await), [5]);
        }
        devices.push(device);
    }
    let start_time = Instant::now();
    for _ in 1..ENTRY_COUNT {
        writer.append_entry(&bucket, &bucket.sign_blob("edit")).await;
    }
    for device in &mut devices {
        for id in 1..=20 {
            let mut size = 1;
            while size < ENTRY_COUNT {
                let push = device.receive_response(id).await;
                let Some(Response::Read(response)) = push else { panic!("expected a push, got {push:?}") };
                size += response.range.map_or(0, |range| range.entries.len() as u64);
            }
        }
    }
    let push_count = cluster.get_metric(0, "reads_total").await.unwrap() - 1000;
    assert!(push_count <= get_max_count(start_time, 100), "{push_count} pushes in {:?}", start_time.elapsed());
}

#[tokio::test]
async fn devices_at_the_connection_limit_are_told_so_and_do_not_keep_a_provider_out() {
    let mut cluster = Cluster::new();
    cluster.configs[0].admission.max_connections = Some(8);
    cluster.start_all().await;
    let bucket = Bucket::create(&cluster).await;
    let mut devices = Vec::new();
    for host in 1..=8 {
        devices.push(Device::connect(&cluster, 0, host).await);
    }
    cluster.wait_for_metric(0, "client_connections", 8).await;
    let mut refused = Device::connect(&cluster, 0, 9).await;
    refused.send_request(Request::Ping).await;
    let overload = Overload { cause: OverloadCause::Connections, retry_after_ms: 1000 };
    assert_eq!(refused.receive_response(0).await, Some(Response::Overloaded(overload)));
    assert!(cluster.get_http(0, "/health").await.unwrap().contains("\nrefusing: connections\n"));
    assert_eq!(cluster.get_metric(0, "refusals_connections_total").await, Some(1));

    // Provider 1 needs a new link to provider 0, and must fetch the entry from it.
    cluster.stop_provider(1);
    devices[0].append_entry(&bucket, &bucket.sign_blob("missed")).await;
    cluster.stop_provider(2);
    cluster.start_provider(1).await;
    assert_eq!(devices[0].append_entry(&bucket, &bucket.sign_blob("next")).await, 1);
    assert_eq!(devices[7].call_provider(Request::Ping).await, Response::Pong);
}

#[tokio::test]
async fn address_with_all_connections_gives_them_up_to_others() {
    let mut cluster = Cluster::new();
    cluster.configs[0].admission.max_connections = Some(8);
    cluster.start_all().await;
    let (mut devices, mut results) = (Vec::new(), Vec::new());
    for host in [[1; 9].as_slice(), &[2; 5], &[3]].concat() {
        let device = devices.push_mut(Device::connect(&cluster, 0, host).await);
        let id = device.send_request(Request::Ping).await;
        results.push(device.receive_response(id).await.is_some());
        cluster.wait_for_metric(0, "client_connections", results.len().min(8) as u64).await;
    }
    assert_eq!(results, [[true; 8].as_slice(), &[false], &[true; 4], &[false, true]].concat());
    for device in &mut devices[..4] {
        assert_eq!(device.receive_response(2).await, None);
    }
}
