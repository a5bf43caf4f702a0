//! Bad requests, and clients that exhaust a limit.

use std::collections::BTreeMap;
use std::sync::Arc;

use bucketlog_proof::limits::MAX_BLOB_BYTES;
use bucketlog_protocol::api::{AppendReply, FetchRequest, Refusal};
use bucketlog_protocol::{Input, LogReader, Output};
use bucketlog_provider::ShardHook;
use bucketlog_rpc::LinkStream;
use bucketlog_rpc::proto::provider_client::ProviderClient as RawClient;
use bucketlog_rpc::proto::replication_client::ReplicationClient;
use bucketlog_rpc::provider::{AppendRequest, AppendResponse, MAX_APPEND_BATCH_BYTES, ReadRequest};
use bucketlog_rpc::{ProviderError, TlsIdentity, Wire, encode_bytes, proto};
use bytes::Bytes;
use futures::stream::{self, FuturesUnordered, StreamExt, TryStreamExt};
use tonic::Code;

use crate::bucket::Bucket;
use crate::cluster::{Cluster, wait_until};

fn build_request(bucket: &Bucket, request_id: u64) -> AppendRequest {
    AppendRequest {
        request_id,
        entry: bucket.sign_blob("blob"),
        is_takeover: false,
        authenticators: Default::default(),
    }
}

pub fn build_fetch(bucket: &Bucket, first_sequence: u64) -> proto::Payload {
    proto::Payload { data: encode_bytes(&(0u8, FetchRequest { bucket: bucket.id, first_sequence, max_count: 1 })) }
}

#[tokio::test]
async fn bad_requests_fail_alone() {
    let cluster = Cluster::start().await;
    let bucket = Bucket::create(&cluster).await;
    for index in 0..3 {
        cluster.wait_for_metric(index, "buckets", 1).await;
    }
    let mut requests: Vec<_> = (0..4).map(|request_id| build_request(&bucket, request_id).into_proto()).collect();
    requests[0].blob = vec![0; MAX_BLOB_BYTES + 1].into();
    requests[1].header = Bytes::from_static(b"truncated");
    requests[2].blob = Bytes::from_static(b"bolb");
    requests.push(build_request(&Bucket::new(&cluster), 4).into_proto());
    let mut client = RawClient::new(cluster.open_channel(0, &cluster.identity));
    let batches = client.append(stream::iter([proto::AppendBatch { requests }])).await.unwrap().into_inner();
    let responses: Vec<_> = batches.map_ok(|batch| batch.responses).try_concat().await.unwrap();
    let decode_response = |message| AppendResponse::from_proto(message).map(|item| (item.request_id, item.reply));
    let replies: BTreeMap<_, _> = responses.into_iter().map(decode_response).collect::<Result<_, _>>().unwrap();

    for (request_id, cause) in [(0, "blob length is 1049601"), (1, "malformed"), (2, "blob hash mismatch")] {
        let reply = &replies[&request_id];
        assert!(matches!(reply, AppendReply::Refused(Refusal::Invalid(reason)) if reason.contains(cause)), "{reply:?}");
    }
    assert!(matches!(replies[&3], AppendReply::Saved { .. }), "{:?}", replies[&3]);
    assert_eq!(replies[&4], AppendReply::Refused(Refusal::UnknownBucket));

    let oversized = proto::AppendRequest { blob: vec![0; MAX_APPEND_BATCH_BYTES].into(), ..Default::default() };
    let batches = client.append(stream::iter([proto::AppendBatch { requests: vec![oversized] }])).await.unwrap();
    assert_eq!(batches.into_inner().message().await.unwrap_err().code(), Code::OutOfRange);
    let requests = vec![proto::AppendRequest::default(); 32_769];
    let batches = client.append(stream::iter([proto::AppendBatch { requests }])).await.unwrap();
    assert_eq!(batches.into_inner().message().await.unwrap_err().code(), Code::InvalidArgument);
    assert_eq!(client.read(proto::ReadRequest::default()).await.unwrap_err().code(), Code::InvalidArgument);
    let request = ReadRequest { known_sizes: vec![1; 33], ..bucket.build_read(0) };
    assert_eq!(client.read(request.into_proto()).await.unwrap_err().code(), Code::InvalidArgument);
    assert!(client.read(bucket.build_read(0).into_proto()).await.unwrap().into_inner().range.is_some());
}

#[tokio::test]
async fn only_registered_providers_may_link_and_only_primaries_may_fetch() {
    let cluster = Cluster::start().await;
    let bucket = Bucket::create(&cluster).await;
    bucket.append_blob(&cluster.connect_provider(0), "blob").await;
    let call = build_fetch(&bucket, 0);

    let mut client = ReplicationClient::new(cluster.open_channel(0, &cluster.identity));
    assert_eq!(client.fetch(call.clone()).await.unwrap_err().code(), Code::PermissionDenied);
    let (address, provider) = (&cluster.configs[0].advertised_address, cluster.keys[0].public_key());
    let mut link = LinkStream::connect(&cluster.identity, address, provider).await.unwrap();
    assert!(link.read_greeting().await.is_err());
    let primary = TlsIdentity::new(&cluster.keys[1], cluster.identity.network());
    let mut link = LinkStream::connect(&primary, address, provider).await.unwrap();
    assert!(link.read_greeting().await.is_ok());
    assert!(ReplicationClient::new(cluster.open_channel(0, &primary)).fetch(call.clone()).await.is_ok());

    let non_primary = cluster.register_idle_provider().await;
    let client = ReplicationClient::new(cluster.open_channel(0, &non_primary));
    let is_refused = async || {
        let error = ProviderError::from(client.clone().fetch(call.clone()).await.unwrap_err());
        (error == Refusal::Unauthorized.into()).then_some(())
    };
    wait_until("the provider that is not a primary is refused", is_refused).await;
}

/// Discards one bucket's appends, so that they stay pending.
struct AppendFilter(Bucket);

impl ShardHook for AppendFilter {
    fn intercept_inputs(&mut self, inputs: &mut Vec<Input>, _: &dyn LogReader) {
        inputs.retain(|input| !matches!(input, Input::Append { entry, .. } if entry.entry.header.bucket == self.0.id));
    }

    fn intercept_outputs(&mut self, _: &mut Vec<Output>, _: &dyn LogReader) {}
}

#[tokio::test]
async fn connection_at_its_append_limit_is_refused_and_others_are_served() {
    let mut cluster = Cluster::new();
    let stalled = Bucket::new(&cluster);
    let filtered = stalled.clone();
    cluster.hooks[0] = Some(Arc::new(move |_| Box::new(AppendFilter(filtered.clone()))));
    cluster.start_all().await;
    let (bucket, saturated_client) = (Bucket::create(&cluster).await, cluster.connect_provider(0));

    let template = build_request(&stalled, 0);
    let requests = (0..=4096).map(|request_id| AppendRequest { request_id, ..template.clone() }).collect();
    let mut responses = saturated_client.append(stream::iter([requests])).await.unwrap();
    let refusal = AppendResponse { request_id: 4096, reply: AppendReply::Refused(Refusal::Overloaded) };
    assert_eq!(responses.try_next().await, Ok(Some(vec![refusal])));
    assert_eq!(
        bucket.try_append(&saturated_client, &bucket.sign_blob("second stream")).await,
        Err(Refusal::Overloaded.into())
    );
    assert_eq!(bucket.append_blob(&cluster.connect_provider(0), "other connection").await, 0);

    drop(responses);
    assert_eq!(bucket.append_blob(&saturated_client, "after the release").await, 1);
}

#[tokio::test]
async fn connection_that_reads_no_responses_buffers_few_and_others_are_served() {
    let cluster = Cluster::start().await;
    let (bucket, client) = (Bucket::create(&cluster).await, cluster.connect_provider(0));
    bucket.append_blob(&client, vec![7; MAX_BLOB_BYTES]).await;
    let stalled = cluster.connect_provider(0);
    let mut subscriptions = Vec::new();
    for _ in 0..200 {
        subscriptions.push(stalled.subscribe(bucket.build_read(0)).await.unwrap());
    }
    let count_reads = async || cluster.get_metric(0, "reads_total").await;
    wait_until("the connection's window is full", async || count_reads().await.filter(|count| *count >= 31)).await;
    for _ in 0..20 {
        assert_eq!(bucket.read_blobs(&client, 1).await[0].len(), MAX_BLOB_BYTES);
    }
    // 16 responses fit the HTTP/2 window of the connection, and 16 its budget.
    let read_count = count_reads().await.unwrap();
    assert!(read_count <= 16 + 16 + 20, "{read_count} responses were read from disk");
}

#[tokio::test]
async fn clients_that_hold_all_response_buffers_of_their_host_do_not_block_a_peer() {
    let cluster = Cluster::start().await;
    let bucket = Bucket::create(&cluster).await;
    bucket.append_blob(&cluster.connect_provider(0), vec![7; MAX_BLOB_BYTES]).await;
    let mut subscriptions = Vec::new();
    for stalled in [0; 8].map(|index| cluster.connect_provider(index)) {
        for _ in 0..40 {
            subscriptions.push(stalled.subscribe(bucket.build_read(0)).await.unwrap());
        }
    }
    let count_reads = async || cluster.get_metric(0, "reads_total").await;
    wait_until("every window is full", async || count_reads().await.filter(|count| *count >= 8 * 31)).await;

    let primary = TlsIdentity::new(&cluster.keys[1], cluster.identity.network());
    let client = ReplicationClient::new(cluster.open_channel(0, &primary));
    // A peer may copy only recent entries, and the first one may be too old by now.
    let sequence = bucket.append_blob(&cluster.connect_provider(1), vec![8; MAX_BLOB_BYTES]).await;
    let fetch_entry = async || {
        let response = client.clone().fetch(build_fetch(&bucket, sequence)).await.unwrap();
        (response.get_ref().data.len() > MAX_BLOB_BYTES).then_some(())
    };
    let fetch = wait_until("the peer gets the entry", fetch_entry);
    tokio::time::timeout(std::time::Duration::from_secs(60), fetch).await.unwrap();
}

#[tokio::test]
async fn reads_that_wait_for_a_distant_round_do_not_block_a_fresh_read() {
    let cluster = Cluster::start().await;
    let (bucket, client) = (Bucket::create(&cluster).await, cluster.connect_provider(0));
    bucket.append_blob(&client, "blob").await;
    // A read of the checkpoint needs no grant.
    let request = ReadRequest { grant: None, max_count: 0, min_round: u64::MAX, ..bucket.build_read(0) };
    let mut reads: FuturesUnordered<_> = (0..2000).map(|_| client.read(request.clone())).collect();
    while reads.next().await.is_some_and(|result| result != Err(Refusal::Overloaded.into())) {}
    let fresh_read = ReadRequest { is_fresh: true, ..bucket.build_read(0) };
    assert!(cluster.connect_provider(0).read(fresh_read).await.unwrap().range.is_some());
}

/// Hides the feed's bucket records, like a feed that is live but stale.
struct BucketRecordFilter;

impl ShardHook for BucketRecordFilter {
    fn intercept_inputs(&mut self, inputs: &mut Vec<Input>, _: &dyn LogReader) {
        inputs.retain(|input| !matches!(input, Input::Bucket(_) | Input::PaidBucket(..)));
    }

    fn intercept_outputs(&mut self, _: &mut Vec<Output>, _: &dyn LogReader) {}
}

#[tokio::test]
async fn provider_with_a_stale_feed_does_not_deny_that_it_holds_a_bucket() {
    let mut cluster = Cluster::new();
    cluster.hooks[0] = Some(Arc::new(|_| Box::new(BucketRecordFilter)));
    cluster.start_all().await;
    let (bucket, client) = (Bucket::create(&cluster).await, cluster.connect_provider(0));
    cluster.wait_for_metric(0, "ledger_feed_current", 1).await;
    assert_eq!(client.read(bucket.build_read(0)).await, Err(Refusal::CatchingUp.into()));
    assert_eq!(bucket.try_append(&client, &bucket.sign_blob("blob")).await, Err(Refusal::CatchingUp.into()));
}

#[tokio::test]
async fn one_provider_cannot_hold_many_unfinished_link_handshakes() {
    let cluster = Cluster::start().await;
    let (address, provider) = (&cluster.configs[0].advertised_address, cluster.keys[0].public_key());
    let primary = TlsIdentity::new(&cluster.keys[1], cluster.identity.network());
    let open_link = async |_| {
        let mut link = LinkStream::connect(&primary, address, provider).await.unwrap();
        link.read_greeting().await.is_ok().then_some(link)
    };
    let links = futures::future::join_all((0..16).map(open_link)).await;
    let accepted_count = links.iter().flatten().count();
    assert!((1..=4).contains(&accepted_count), "{accepted_count} handshakes were accepted");
    drop(links);
    wait_until("a handshake is accepted again", async || open_link(0).await).await;
}
