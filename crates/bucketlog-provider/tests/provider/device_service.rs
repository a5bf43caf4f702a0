//! The device protocol.

use std::sync::Arc;

use bucketlog_proof::authenticator::{WriterKeyRequest, WriterSecret};
use bucketlog_proof::fresh::{FreshnessProof, hash_policy};
use bucketlog_proof::limits::MAX_BLOB_BYTES;
use bucketlog_proof::policy::GrantOrigin;
use bucketlog_proof::{DirectVerifier, EntryKind, Policy, SigningKey, Statement, StatementSignature, encode};
use bucketlog_protocol::api::Refusal;
use bucketlog_protocol::device::{PolicyRequest, Request, Response};
use bucketlog_protocol::relay::RelayMessage;
use bucketlog_protocol::{Identity, Input, LogReader, Message, Output};
use bucketlog_provider::ShardHook;
use bucketlog_rpc::DeviceConnector;

use crate::bucket::Bucket;
use crate::cluster::{Cluster, wait_until};
use crate::device::{Device, list_blob_lengths};

#[tokio::test]
async fn session_needs_one_connection_and_no_ledger() {
    let mut cluster = Cluster::start().await;
    let bucket = Bucket::create(&cluster).await;
    for index in 0..3 {
        cluster.wait_for_metric(index, "buckets", 1).await;
    }
    cluster.stop_ledger();
    for (index, sequence) in (0..3).zip(0..) {
        let mut device = Device::connect(&cluster, index, 1).await;
        let (head, proof, freshness) = device.read_fresh(&cluster, &bucket).await.unwrap();
        assert_eq!((head.size, freshness.policy_hash), (sequence, Some(hash_policy(&Policy::default(), 0))));
        assert!(matches!(proof, FreshnessProof::Primaries(_)));
        let subscription = device.send_request(device.build_subscription(&bucket, sequence, 2)).await;
        assert_eq!(list_blob_lengths(&bucket, sequence, device.receive_response(subscription).await.unwrap()), [0; 0]);
        assert_eq!(device.append_entry(&bucket, &bucket.sign_blob("note")).await, sequence);
        assert_eq!(list_blob_lengths(&bucket, sequence, device.receive_response(subscription).await.unwrap()), [4]);
        assert_eq!(cluster.get_metric(index, "client_connections").await, Some(1));
    }
}

#[tokio::test]
async fn device_of_release_0_4_is_served_until_it_would_read_a_later_policy() {
    let cluster = Cluster::start().await;
    let (bucket, guest) = (Bucket::create(&cluster).await, SigningKey::generate().public_key());
    let connector = DeviceConnector::for_version_2(cluster.identity.network());
    let (mut old, mut new) =
        (Device::connect_with(connector, &cluster, 0, 1).await, Device::connect(&cluster, 0, 1).await);
    let mut policy = Policy { readers: vec![guest], ..Policy::default() };
    old.append_entry(&bucket, &bucket.sign_entry(&bucket.owner, EntryKind::Policy, encode(&policy))).await;
    let query = old.build_query(&bucket, &bucket.owner, 0);
    let requests = [
        Request::GetPolicy(PolicyRequest { bucket: bucket.id, grant: query.grant.clone().unwrap(), min_round: 0 }),
        Request::Read { query: query.clone(), max_bytes: 1 << 20 },
        Request::FreshRead { query, max_bytes: 1 << 20, nonce: bucketlog_proof::ReadNonce([1; _]) },
    ];
    for request in &requests {
        assert!(!old.call_provider(request.clone()).await.is_refusal());
    }
    let subscription = old.send_request(old.build_subscription(&bucket, 1, 2)).await;
    assert!(!old.receive_response(subscription).await.unwrap().is_refusal());

    policy.origins = vec![GrantOrigin { key: guest, authors: vec![bucket.owner.public_key()], delegate_version: 0 }];
    new.append_entry(&bucket, &bucket.sign_entry(&bucket.owner, EntryKind::Policy, encode(&policy))).await;
    let is_upgrade_error =
        |response| matches!(response, Response::Refused(Refusal::Invalid(message)) if message.contains("upgrade it"));
    assert!(is_upgrade_error(old.receive_response(subscription).await.unwrap()));
    for request in requests {
        assert!(is_upgrade_error(old.call_provider(request.clone()).await));
        assert!(!new.call_provider(request).await.is_refusal());
    }
}

#[tokio::test]
async fn request_for_a_writer_key_is_valid_on_one_connection_only() {
    let cluster = Cluster::start().await;
    let (writer, network, provider) = (SigningKey::generate(), cluster.genesis.network_id(), &cluster.keys[0]);
    let mut device = Device::connect(&cluster, 0, 1).await;
    let request = WriterKeyRequest::sign(&writer, &network, &provider.public_key(), &device.session_binding);
    let expected = WriterSecret::derive(provider, &network).derive_writer_key(&writer.public_key());
    assert_eq!(device.call_provider(Request::GetWriterKey(request)).await, Response::WriterKey(expected));
    for index in [0, 1] {
        let response = Device::connect(&cluster, index, 1).await.call_provider(Request::GetWriterKey(request)).await;
        assert!(matches!(response, Response::Refused(Refusal::Invalid(_))), "{response:?}");
    }
}

#[tokio::test]
async fn fresh_read_without_one_primary_has_a_ledger_statement_or_fails() {
    let mut cluster = Cluster::start().await;
    let bucket = Bucket::create(&cluster).await;
    cluster.stop_provider(2);
    let policy = Policy { readers: vec![SigningKey::generate().public_key()], ..Policy::default() };
    let entry = bucket.sign_entry(&bucket.owner, EntryKind::Policy, encode(&policy));
    Device::connect(&cluster, 1, 1).await.append_entry(&bucket, &entry).await;

    let mut device = Device::connect(&cluster, 0, 2).await;
    let (head, proof, freshness) = device.read_fresh(&cluster, &bucket).await.unwrap();
    assert_eq!(freshness.policy_hash, Some(hash_policy(&policy, entry.entry.header.get_policy_version())));
    assert!(matches!(proof, FreshnessProof::Ledger(_, signed) if signed.progress.decided_round == head.round));
    for epoch in [None, Some(0)] {
        let response = device.call_provider(Request::Locate { bucket: bucket.id, epoch }).await;
        let Response::Location(Some(lookup)) = response else { panic!("the lookup got {response:?}") };
        let (record, _) = lookup.verify(&bucket.id, &cluster.genesis, &DirectVerifier).unwrap();
        assert_eq!(record.primaries, cluster.get_primaries());
    }
    assert_eq!(
        device.call_provider(Request::Locate { bucket: bucket.id, epoch: Some(1) }).await,
        Response::Location(None)
    );
    cluster.stop_ledger();
    assert_eq!(*device.read_fresh(&cluster, &bucket).await.unwrap_err(), Response::Refused(Refusal::NoQuorum));
}

#[tokio::test]
async fn grant_is_valid_only_at_its_provider_and_until_its_reader_is_revoked() {
    let cluster = Cluster::start().await;
    let (bucket, reader) = (Bucket::create(&cluster).await, SigningKey::generate());
    let sign_policy =
        |readers| bucket.sign_entry(&bucket.owner, EntryKind::Policy, encode(&Policy { readers, ..Policy::default() }));
    let (mut device, mut other_device) = (Device::connect(&cluster, 0, 1).await, Device::connect(&cluster, 1, 1).await);
    device.append_entry(&bucket, &sign_policy(vec![reader.public_key()])).await;
    let (query, unauthorized) = (device.build_query(&bucket, &reader, 0), Response::Refused(Refusal::Unauthorized));
    let read = Request::Read { query: query.clone(), max_bytes: 1 };
    assert_eq!(list_blob_lengths(&bucket, 0, device.call_provider(read.clone()).await).len(), 1);

    assert_eq!(other_device.call_provider(read.clone()).await, unauthorized);
    assert_eq!(cluster.connect_provider(1).read(query.clone()).await, Err(Refusal::Unauthorized.into()));
    let session_grant_read = Request::Read { query: bucket.build_read(0), max_bytes: 1 };
    assert_eq!(device.call_provider(session_grant_read).await, unauthorized);

    let subscription = device.send_request(Request::Subscribe { query, max_bytes: 1, credit: 8 }).await;
    assert_eq!(list_blob_lengths(&bucket, 0, device.receive_response(subscription).await.unwrap()).len(), 1);
    other_device.append_entry(&bucket, &sign_policy(Vec::new())).await;
    assert_eq!(device.receive_response(subscription).await.unwrap(), unauthorized);
    assert_eq!(device.call_provider(read).await, unauthorized);
}

#[tokio::test]
async fn subscriptions_cause_no_read_while_idle_or_without_credit_and_do_not_block_their_connection() {
    let cluster = Cluster::start().await;
    let [bucket, idle_bucket] = <[_; 2]>::try_from(Bucket::create_many(&cluster, 2).await).ok().unwrap();
    let mut device = Device::connect(&cluster, 0, 1).await;
    let mut ids = vec![device.send_request(device.build_subscription(&idle_bucket, 0, 100)).await];
    for _ in 0..24 {
        ids.push(device.send_request(device.build_subscription(&bucket, 0, 1)).await);
    }
    for id in &ids {
        assert_eq!(list_blob_lengths(&bucket, 0, device.receive_response(*id).await.unwrap()), [0; 0]);
    }
    for length in [1, 100_000, 3] {
        device.append_entry(&bucket, &bucket.sign_blob(vec![0; length])).await;
    }
    assert_eq!(device.read_fresh(&cluster, &bucket).await.unwrap().0.size, 3);
    assert_eq!(cluster.get_metric(0, "reads_total").await, Some(26));

    device.encoder.push_message(ids[1], &Request::Cancel);
    device.encoder.push_message(ids[1], &Request::Credit(2));
    device.encoder.push_message(ids[2], &Request::Credit(2));
    device.send_frames(0).await;
    assert_eq!(list_blob_lengths(&bucket, 0, device.receive_response(ids[2]).await.unwrap()), [1, 100_000]);
    assert_eq!(list_blob_lengths(&bucket, 2, device.receive_response(ids[2]).await.unwrap()), [3]);
    assert_eq!(device.count_buffered_responses(ids[1]), 0);
    drop(device);
    for name in ["client_connections", "client_request_bytes", "client_response_bytes", "client_append_bytes"] {
        cluster.wait_for_metric(0, name, 0).await;
    }
}

#[tokio::test]
async fn note_is_saved_in_the_middle_of_an_upload() {
    let cluster = Cluster::start().await;
    let bucket = Bucket::create(&cluster).await;
    let mut device = Device::connect(&cluster, 0, 1).await;
    device.append_entry(&bucket, &bucket.sign_blob("first")).await;
    let upload = device.queue_request(&Request::Append(bucket.sign_blob(vec![7; MAX_BLOB_BYTES]), Default::default()));
    device.send_frames(50_000).await;
    while device.receive_response(0).await.unwrap() != (Response::Received { chunk_byte_count: 50_000 }) {}
    let note = device.queue_request(&Request::Append(bucket.sign_blob("note"), Default::default()));
    device.send_frames(0).await;
    assert!(matches!(device.receive_final_reply(note).await, Response::Saved { proof, .. } if proof.sequence == 1));
    device.send_frames(usize::MAX).await;
    assert!(matches!(device.receive_final_reply(upload).await, Response::Saved { proof, .. } if proof.sequence == 2));
    let read = Request::Read { query: device.build_query(&bucket, &bucket.owner, 1), max_bytes: u32::MAX };
    assert_eq!(list_blob_lengths(&bucket, 1, device.call_provider(read).await), [4, MAX_BLOB_BYTES]);
}

#[tokio::test]
async fn malformed_frame_or_reused_id_closes_only_its_connection() {
    let cluster = Cluster::start().await;
    let bucket = Bucket::create(&cluster).await;
    let mut other_device = Device::connect(&cluster, 0, 1).await;
    let mut device = Device::connect(&cluster, 0, 1).await;
    device.send_bytes(&[0xff; 64]).await;
    assert_eq!(device.receive_response(1).await, None);
    let mut device = Device::connect(&cluster, 0, 1).await;
    let request = device.build_subscription(&bucket, 0, 0);
    device.encoder.push_message(1, &request);
    let id = device.send_request(request).await;
    assert_eq!(device.receive_response(id).await, None);
    cluster.wait_for_metric(0, "client_connections", 1).await;
    assert_eq!(other_device.call_provider(Request::Ping).await, Response::Pong);
}

/// Answers fresh reads in turn with an invalid signature, a round that does not exist, a seal, and nothing.
struct LyingPrimary {
    identity: Identity,
    answer_count: usize,
}

impl ShardHook for LyingPrimary {
    fn intercept_inputs(&mut self, _: &mut Vec<Input>, _: &dyn LogReader) {}

    fn intercept_outputs(&mut self, outputs: &mut Vec<Output>, _: &dyn LogReader) {
        outputs.retain_mut(|output| {
            let Output::Send { message: Message::Relay(RelayMessage::Answer { signed: Some(signed), .. }), .. } =
                output
            else {
                return true;
            };
            self.answer_count += 1;
            let (Identity { key, network, .. }, position) = (&self.identity, signed.signature.position);
            signed.statement.checkpoint.round += if self.answer_count == 2 { 1000 } else { 0 };
            signed.statement.checkpoint.is_sealed = self.answer_count == 3;
            let statements = [Statement::Fresh(signed.statement)];
            signed.signature = StatementSignature::sign_statements(statements.iter(), key, network, position).remove(0);
            signed.signature.signature.0[0] ^= u8::from(self.answer_count == 1);
            self.answer_count < 4
        });
    }
}

#[tokio::test]
async fn lying_or_silent_primary_cannot_spoil_a_fresh_read() {
    let mut cluster = Cluster::new();
    cluster.hooks[0] =
        Some(Arc::new(|identity| Box::new(LyingPrimary { identity: identity.clone(), answer_count: 0 })));
    cluster.start_all().await;
    let bucket = Bucket::create(&cluster).await;
    let (mut reader, mut writer) = (Device::connect(&cluster, 1, 1).await, Device::connect(&cluster, 2, 2).await);
    for size in 1..=4 {
        writer.append_entry(&bucket, &bucket.sign_blob("note")).await;
        let (head, proof, _) = reader.read_fresh(&cluster, &bucket).await.unwrap();
        assert!(head.size == size && matches!(proof, FreshnessProof::Ledger(..)), "{head:?} {proof:?}");
    }
}

#[tokio::test]
async fn cancelled_downloads_release_their_memory_and_a_small_response_overtakes_the_others() {
    let cluster = Cluster::start().await;
    let bucket = Bucket::create(&cluster).await;
    let mut device = Device::connect(&cluster, 0, 1).await;
    device.append_entry(&bucket, &bucket.sign_blob(vec![7; MAX_BLOB_BYTES])).await;
    let read = Request::Read { query: device.build_query(&bucket, &bucket.owner, 0), max_bytes: 1 };
    let ids = [(); 3].map(|()| device.queue_request(&read));
    device.send_frames(0).await;
    cluster.wait_for_metric(0, "reads_total", 3).await;
    ids[1..].iter().for_each(|id| _ = device.encoder.push_message(*id, &Request::Cancel));
    let ping = device.send_request(Request::Ping).await;
    let get_bytes = async || cluster.get_metric(0, "client_response_bytes").await.filter(|bytes| *bytes < 2 << 20);
    wait_until("only one response is left", get_bytes).await;
    assert_eq!(device.receive_response(ping).await, Some(Response::Pong));
    assert_eq!(device.count_buffered_responses(ids[0]), 0);
    assert_eq!(list_blob_lengths(&bucket, 0, device.receive_response(ids[0]).await.unwrap()), [MAX_BLOB_BYTES]);
}

#[tokio::test]
async fn fresh_head_reaches_the_statements_of_a_round_that_ends_during_the_read() {
    let cluster = Cluster::start().await;
    let (bucket, mut device) = (Bucket::create(&cluster).await, Device::connect(&cluster, 0, 1).await);
    device.append_entry(&bucket, &bucket.sign_blob("first")).await;
    for saved_count in 1..30 {
        let entry = bucket.sign_blob("note");
        device.queue_request(&Request::Append(entry.clone(), Default::default()));
        // `read_fresh` verifies that the head reaches each statement.
        assert!(device.read_fresh(&cluster, &bucket).await.unwrap().0.size >= saved_count);
        device.append_entry(&bucket, &entry).await;
    }
}
