//! Appends, with faulty primaries.

use std::time::Duration;

use std::sync::Arc;

use bucketlog_client::*;
use bucketlog_proof::limits::MAX_BLOB_BYTES;
use bucketlog_proof::policy::GrantOrigin;
use bucketlog_proof::{BucketRequest, Policy, ProviderId, PublicKey};
use bucketlog_protocol::api::QueuedCause;
use tokio::sync::mpsc;

use crate::mock::*;

struct ResultSender(mpsc::UnboundedSender<Result<Saved, Error>>);

impl AppendObserver for ResultSender {
    fn handle_result(&mut self, result: Result<Saved, Error>) {
        self.0.send(result).unwrap();
    }
}

#[tokio::test]
async fn append_yields_receipt_and_saved_result_from_the_leader() {
    let world = World::start();
    let config = ClientConfig { uncached_verification_fraction: 1.0, ..build_config_without_timeouts() };
    let (client, bucket) = world.create_device(config).await;
    let mut pending = bucket.submit(bucket.sign_blob(generate_write_id(), build_blob(0)).unwrap()).await.unwrap();
    assert_eq!(pending.wait_for_receipt().await.unwrap().proposal.proposer, world.get_provider_id(0));
    let saved = pending.await.unwrap();
    assert_eq!((saved.sequence, *saved.checkpoint.checkpoint()), (0, bucket.get_known_checkpoint()));
    assert_eq!(*world.append_indexes.lock(), [0]);
    assert_eq!(client.get_statistics(), ClientStatistics { uncached_verification_count: 1, ..Default::default() });
}

#[tokio::test]
async fn batch_larger_than_the_capacity_is_saved_in_order() {
    let world = World::start();
    let config = ClientConfig { max_pending_appends: 500, ..build_config_without_timeouts() };
    let (_, bucket) = world.create_device(config).await;
    let saved = bucket.append_batch((0..1100).map(build_blob).collect()).await.unwrap();
    assert!(saved.iter().map(|saved| saved.sequence).eq(0..1100));
    assert!(world.log.lock().entries.iter().map(|entry| entry.blob.clone()).eq((0..1100).map(build_blob)));
}

#[tokio::test]
async fn blob_length_is_limited() {
    let bucket = World::start().open_bucket(LONG_TIMEOUT).await;
    assert_eq!(bucket.append(Vec::new()).await.unwrap().sequence, 0);
    assert_eq!(bucket.append(vec![1; MAX_BLOB_BYTES]).await.unwrap().sequence, 1);
    let error = bucket.append(vec![1; MAX_BLOB_BYTES + 1]).await.unwrap_err();
    assert_eq!((error.exit_code(), error.to_string().contains("blob length")), (1, true));
}

#[tokio::test]
async fn faulty_leader_causes_a_failover_and_no_duplicate() {
    let refusals = [Refusal::Unauthorized, Refusal::UnknownBucket, Refusal::Invalid("x".into()), Refusal::Overloaded];
    let faults =
        [Behavior::Down, Behavior::Paused, Behavior::Corrupting, Behavior::Withholding, Behavior::LosingReplies];
    for behavior in refusals.map(Behavior::Refusing).into_iter().chain(faults) {
        let world = World::start();
        let bucket = world.open_bucket(LONG_TIMEOUT).await;
        world.set_behavior(0, behavior.clone());
        let saved = bucket.append(build_blob(0)).await.unwrap();
        assert_eq!(world.log.lock().checkpoints, [saved.checkpoint.into_signed()], "{behavior:?}");
    }
}

#[tokio::test]
async fn paused_leader_is_avoided_until_it_recovers() {
    let world = World::start();
    let (client, bucket) = world.create_device(build_config(LONG_TIMEOUT)).await;
    let is_leader_healthy = async || client.list_providers().await.unwrap()[0].is_healthy;
    world.set_behavior(0, Behavior::Paused);
    let count_first_attempts = || world.append_indexes.lock().iter().filter(|index| **index == 0).count();
    let mut delayed_count = 0;
    while is_leader_healthy().await {
        bucket.append(build_blob(0)).await.unwrap();
        delayed_count += 1;
    }
    wait_until(|| count_first_attempts() == delayed_count).await;
    for index in 0..10 {
        bucket.append(build_blob(index)).await.unwrap();
    }
    assert_eq!(count_first_attempts(), delayed_count);

    world.set_behavior(0, Behavior::Honest);
    let wait_for_recovery = async {
        while !is_leader_healthy().await {
            tokio::time::sleep(std::time::Duration::from_millis(20)).await;
        }
    };
    tokio::time::timeout(LONG_TIMEOUT, wait_for_recovery).await.unwrap();
}

#[tokio::test]
async fn refusal_by_two_primaries_is_unconfirmed_while_the_third_may_hold_the_entry() {
    let check_refusal = async |get_third: fn(ProviderId) -> Behavior| {
        let world = World::start();
        let bucket = world.open_bucket(LONG_TIMEOUT).await;
        world.set_all_behaviors(Behavior::Refusing(Refusal::Unauthorized));
        world.set_behavior(1, get_third(world.get_provider_id(1)));
        let (refusal, provider) = (Refusal::Unauthorized, world.get_provider_id(1));
        let expected = Error::Unavailable(UnavailableCause::UnconfirmedRefusal { refusal, provider });
        let result = bucket.append(build_blob(0)).await;
        assert_eq!(result, Err(expected));
    };
    let behaviors: [fn(ProviderId) -> Behavior; _] = [
        |_| Behavior::Down,
        |_| Behavior::Paused,
        |_| Behavior::Withholding,
        |id| Behavior::Refusing(Refusal::Queued { holders: vec![id], cause: QueuedCause::NoQuorum }),
        |id| Behavior::Refusing(Refusal::Queued { holders: vec![id], cause: QueuedCause::Unauthorized }),
        |id| Behavior::Refusing(Refusal::Queued { holders: vec![id], cause: QueuedCause::Referral }),
    ];
    futures::future::join_all(behaviors.map(check_refusal)).await;
}

/// Primary 0 may have forwarded the entry, and would say so only in its answer to the request that the client cancels.
#[tokio::test]
async fn refusal_is_unconfirmed_if_a_cancelled_request_may_have_left_a_copy_at_an_overloaded_primary() {
    let world = World::start();
    let bucket = world.open_bucket(LONG_TIMEOUT).await;
    world.set_all_behaviors(Behavior::Refusing(Refusal::Overloaded));
    world.set_behavior(0, Behavior::Withholding);
    let refuse_after_repetition = async {
        while world.append_indexes.lock().iter().filter(|index| **index == 0).count() < 2 {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        [0, 2].into_iter().for_each(|index| world.set_behavior(index, Behavior::Refusing(Refusal::Unauthorized)));
    };
    let (result, ()) = tokio::join!(bucket.append(build_blob(0)), refuse_after_repetition);
    let (refusal, provider) = (Refusal::Unauthorized, world.get_provider_id(1));
    assert_eq!(result, Err(Error::Unavailable(UnavailableCause::UnconfirmedRefusal { refusal, provider })));
}

#[tokio::test]
async fn refusal_by_two_primaries_is_final() {
    for third in
        [Refusal::Unauthorized, Refusal::CatchingUp, Refusal::Overloaded, Refusal::NoQuorum].map(Behavior::Refusing)
    {
        let world = World::start();
        let bucket = world.open_bucket(LONG_TIMEOUT).await;
        world.set_all_behaviors(Behavior::Refusing(Refusal::Unauthorized));
        world.set_behavior(1, third);
        let expected = Error::Refused { bucket: bucket.id(), refusal: Refusal::Unauthorized };
        assert_eq!(bucket.append(build_blob(0)).await, Err(expected));
    }
}

#[tokio::test]
async fn lying_primary_and_lagging_primary_cause_no_final_error() {
    let world = World::start();
    let (_, bucket) = world.create_device(build_config_without_timeouts()).await;
    world.set_all_behaviors(Behavior::Refusing(Refusal::Unauthorized));
    world.set_behavior(2, Behavior::Honest);
    assert_eq!(bucket.append(build_blob(0)).await.unwrap().sequence, 0);
}

#[tokio::test]
async fn one_lying_primary_with_two_down_is_unavailable() {
    for behavior in [Behavior::Corrupting, Behavior::Refusing(Refusal::Unauthorized)] {
        let world = World::start();
        let (client, bucket) = world.create_device(build_config(SHORT_TIMEOUT)).await;
        world.set_all_behaviors(Behavior::Down);
        world.set_behavior(0, behavior);
        assert_eq!(bucket.append(build_blob(0)).await.unwrap_err().exit_code(), 4);
        assert_eq!((bucket.get_known_checkpoint().size, client.get_statistics().pending_append_count), (0, 0));
    }
}

#[tokio::test]
async fn overload_is_retried_with_backoff() {
    let world = World::start();
    let bucket = world.open_bucket(SHORT_TIMEOUT).await;
    world.set_all_behaviors(Behavior::Refusing(Refusal::Overloaded));
    assert_eq!(bucket.append(build_blob(0)).await.unwrap_err().kind(), ErrorKind::Unavailable);
    // The shortest backoffs sum to 2 s after 9 retries, and each primary can be late once.
    let request_count = world.append_indexes.lock().len();
    assert!(request_count <= 16, "{request_count} requests");
}

#[tokio::test]
async fn full_client_refuses_and_dropped_client_fails_its_appends() {
    let world = World::start();
    let (client, opened) =
        world.create_device(ClientConfig { max_pending_appends: 2, ..build_config(LONG_TIMEOUT) }).await;
    let bucket = client.attach_bucket(opened.record(), world.owner.clone(), None);
    world.set_all_behaviors(Behavior::Paused);
    let (sender, mut receiver) = mpsc::unbounded_channel();
    let results = [0, 1, 2].map(|index| {
        let entry = bucket.sign_blob(generate_write_id(), build_blob(index)).unwrap();
        bucket.try_submit(entry, ResultSender(sender.clone())).map_err(|error| error.exit_code())
    });
    assert_eq!(results, [Ok(()), Ok(()), Err(4)]);
    drop((client, opened, bucket, sender));
    for _ in 0..2 {
        assert_eq!(receiver.recv().await.unwrap().unwrap_err().exit_code(), 4);
    }
    assert_eq!(receiver.recv().await, None);
}

#[tokio::test]
async fn policy_changes_keep_other_keys() {
    let world = World::start();
    let bucket = world.open_bucket(LONG_TIMEOUT).await;
    let other_device = world.open_bucket(LONG_TIMEOUT).await;
    let [first, second, third] = [1, 2, 3].map(|byte| PublicKey([byte; 32]));
    bucket.grant_writer(first).await.unwrap();
    world.append_entries(150);
    tokio::try_join!(bucket.grant_writer(second), other_device.grant_reader(third)).unwrap();
    bucket.revoke_key(first).await.unwrap();
    let to_origin = |key| GrantOrigin { key, authors: vec![bucket.record().owner], delegate_version: 0 };
    let origins = [second, third].map(to_origin).into();
    let expected = Ok(Policy { writers: vec![second], readers: vec![third], origins, ..Policy::default() });
    assert_eq!(bucket.get_policy().await, expected);
    for index in 0..3 {
        world.set_all_behaviors(Behavior::Honest);
        world.set_behavior(index, Behavior::Corrupting);
        assert_eq!(bucket.get_policy().await, expected);
        world.set_behavior((index + 1) % 3, Behavior::Down);
        assert_eq!(bucket.get_policy().await, expected);
    }
}

#[tokio::test]
async fn buckets_are_created_singly_and_in_bulk() {
    let world = World::start();
    let client = world.create_client(build_config(LONG_TIMEOUT), Arc::new(MemoryStore::default()));
    assert!(matches!(client.open_owned_bucket(&world.owner, 0).await, Err(Error::BucketNotFound { .. })));
    let record = client.create_bucket(&world.owner, 0, None).await.unwrap().record();
    assert!(world.primaries.0.iter().all(|provider| record.primaries.0.contains(provider)));
    let mut other_primaries = world.primaries;
    other_primaries.0[0] = PublicKey([1; 32]);
    assert!(matches!(client.create_bucket(&world.owner, 0, Some(other_primaries)).await, Err(Error::InvalidInput(_))));

    // The mock ledger holds one bucket, and names the index of each other request in its rejection.
    let sign_request = |index| BucketRequest::sign(&world.owner, client.network_id(), index, world.primaries);
    let results = client.create_buckets(&world.owner, (0..5000).map(sign_request).collect()).await.unwrap();
    let rejections = (1..5000).map(|index| Err(Error::LedgerRejected(format!("bucket index {index}"))));
    assert!(results.into_iter().eq([Ok(record)].into_iter().chain(rejections)));
}

#[tokio::test]
async fn append_that_is_admitted_late_has_its_whole_timeout_after_the_receipt() {
    let (world, timeout) = (World::start(), Duration::from_secs(6));
    let bucket = world.open_bucket(timeout).await;
    world.set_all_behaviors(Behavior::Refusing(Refusal::Overloaded));
    let mut pending = bucket.submit(bucket.sign_blob(generate_write_id(), build_blob(0)).unwrap()).await.unwrap();
    tokio::time::sleep(Duration::from_millis(500)).await;
    let admission_time = std::time::Instant::now();
    world.set_all_behaviors(Behavior::Withholding);
    assert!(pending.wait_for_receipt().await.is_some());
    assert_eq!(pending.await.unwrap_err().kind(), ErrorKind::Unavailable);
    assert!(admission_time.elapsed() >= timeout);
}
