//! What one device costs the network: connections, ledger calls and writes to its store.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use bucketlog_client::*;
use bucketlog_state::faults::FaultyStore;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};

use crate::mock::*;

#[tokio::test]
async fn session_uses_one_connection_and_calls_the_ledger_once_without_state_and_never_with_it() {
    let (world, store) = (World::start(), Arc::new(MemoryStore::default()));
    world.open_bucket(LONG_TIMEOUT).await;
    for expected_call_count in [1, 0] {
        world.ledger_call_count.store(0, Ordering::SeqCst);
        world.connection_indexes.lock().clear();
        let client = world.create_client(build_config_without_timeouts(), store.clone());
        let bucket = client.open_owned_bucket(&world.owner, 0).await.unwrap();
        let (_, saved) = tokio::try_join!(bucket.head(), bucket.append(vec![7; 300_000])).unwrap();
        let entry = bucket.subscribe(saved.sequence).try_next().await.unwrap().unwrap();
        assert_eq!(bucket.read(saved.sequence).await.unwrap().blob, entry.blob);
        bucket.grant_reader(world.get_provider_id(0)).await.unwrap();
        assert_eq!(bucket.get_policy().await.unwrap().readers.len(), 1);
        assert_eq!(*world.connection_indexes.lock(), [0]);
        assert_eq!(world.ledger_call_count.load(Ordering::SeqCst), expected_call_count);
    }
}

#[tokio::test]
async fn append_updates_the_store_at_most_twice_and_an_unchanged_head_never() {
    let (world, store) = (World::start(), Arc::new(FaultyStore::default()));
    let client = world.create_client(build_config_without_timeouts(), store.clone());
    let bucket = client.create_bucket(&world.owner, 0, Some(world.primaries)).await.unwrap();
    let take_write_count = || std::mem::take(&mut store.control.lock().write_count);
    take_write_count();
    bucket.append(build_blob(0)).await.unwrap();
    // The first append through a primary also caches its writer key.
    assert_eq!(store.list_cache("writer-keys/").await.unwrap().len(), 1);
    assert!((2..=3).contains(&take_write_count()));
    bucket.append(build_blob(1)).await.unwrap();
    assert!((1..=2).contains(&take_write_count()));
    bucket.head().await.unwrap();
    assert_eq!(take_write_count(), 0);
}

#[tokio::test]
async fn batch_of_mixed_lengths_keeps_its_order_and_a_separate_note_overtakes_it() {
    let world = World::start();
    let (_, bucket) = world.create_device(build_config_without_timeouts()).await;
    let lengths = [900_000, 10, 60_000, 20, 200_000, 9_000, 30];
    let blobs = Vec::from(lengths.map(|length| Bytes::from(vec![1; length])));
    tokio::try_join!(biased; bucket.append_batch(blobs), bucket.append(vec![2; 5])).unwrap();
    let saved_lengths = Vec::from_iter(world.log.lock().entries.iter().map(|entry| entry.blob.len()));
    assert_eq!(saved_lengths.split_first(), Some((&5, &lengths[..])));
}

#[tokio::test]
async fn unpolled_subscriptions_block_nothing_and_resume_without_a_gap() {
    let world = World::start();
    let (_, bucket) = world.create_device(build_config_without_timeouts()).await;
    world.append_entries(1);
    let mut subscriptions = Vec::from_iter((0..30).map(|_| bucket.subscribe(0)));
    for subscription in &mut subscriptions {
        subscription.try_next().await.unwrap();
    }
    // The mock pushes 100 entries at a time, so this exceeds a subscription's credit.
    world.append_entries(700);
    assert_eq!(bucket.append(build_blob(701)).await.unwrap().sequence, 701);
    assert_eq!(bucket.read_range(..).count().await, 702);
    for subscription in subscriptions {
        let blobs: Vec<_> = subscription.take(701).map_ok(|entry| entry.blob).try_collect().await.unwrap();
        assert!(blobs.into_iter().eq((1..702).map(build_blob)));
    }
    assert_eq!(world.subscription_indexes.lock().len(), 30);
}

#[tokio::test]
async fn own_write_exposes_a_source_that_withholds_entries() {
    let world = World::start();
    let config = ClientConfig { subscription_check_interval: 2 * LONG_TIMEOUT, ..build_config(LONG_TIMEOUT) };
    let (_, bucket) = world.create_device(config).await;
    world.append_entries(1);
    let mut entries = bucket.subscribe(0);
    entries.try_next().await.unwrap();
    world.set_behavior(*world.subscription_indexes.lock().last().unwrap(), Behavior::RolledBack(1));
    bucket.append(build_blob(1)).await.unwrap();
    let entry = tokio::time::timeout(LONG_TIMEOUT, entries.try_next()).await.unwrap();
    assert_eq!(entry.unwrap().unwrap().blob, build_blob(1));
}

#[tokio::test]
async fn idle_subscriber_waits_before_it_reconnects_unless_it_writes() {
    let world = World::start();
    let max_resubscribe_delay = std::time::Duration::from_hours(24 * 365);
    let (_, bucket) = world
        .create_device(ClientConfig {
            max_resubscribe_delay,
            subscription_check_interval: 2 * LONG_TIMEOUT,
            ..build_config_without_timeouts()
        })
        .await;
    world.append_entries(1);
    let mut entries = bucket.subscribe(0);
    entries.try_next().await.unwrap();
    world.set_behavior(0, Behavior::Down);
    tokio::time::sleep(SHORT_TIMEOUT).await;
    assert_eq!(*world.connection_indexes.lock(), [0]);
    bucket.append(build_blob(1)).await.unwrap();
    let entry = tokio::time::timeout(LONG_TIMEOUT, entries.try_next()).await.unwrap();
    assert_eq!(entry.unwrap().unwrap().blob, build_blob(1));
    assert_eq!(*world.connection_indexes.lock(), [0, 1]);
}

#[tokio::test]
async fn batch_keeps_its_order_while_an_upload_occupies_the_connection_to_a_follower() {
    let world = World::start();
    let (_, bucket) = world.create_device(build_config_without_timeouts()).await;
    bucket.head().await.unwrap();
    // The leader refuses an upload, which then stays pending at the second primary.
    world.set_behavior(0, Behavior::Refusing(Refusal::CatchingUp));
    world.set_behavior(1, Behavior::Paused);
    let _upload = bucket.submit(bucket.sign_blob(generate_write_id(), vec![1; 9_000].into()).unwrap()).await.unwrap();
    wait_until(|| world.append_indexes.lock().contains(&1)).await;
    world.set_all_behaviors(Behavior::Honest);
    let saved = bucket.append_batch(vec![vec![2; 500_000].into(), vec![3; 10].into()]).await.unwrap();
    assert_eq!(*world.append_indexes.lock(), [0, 1, 1, 1]);
    assert!(saved[0].sequence < saved[1].sequence);
}

#[tokio::test]
async fn subscriptions_that_are_shorter_than_the_check_interval_leave_a_withholding_source() {
    let world = World::start();
    let config = ClientConfig { subscription_check_interval: SHORT_TIMEOUT, ..build_config(LONG_TIMEOUT) };
    let (_, bucket) = world.create_device(config).await;
    bucket.append(build_blob(0)).await.unwrap();
    world.set_behavior(*world.append_indexes.lock().last().unwrap(), Behavior::RolledBack(1));
    world.append_entries(1);
    let restart_subscriptions = async {
        loop {
            if let Ok(entry) = tokio::time::timeout(SHORT_TIMEOUT / 4, bucket.subscribe(1).try_next()).await {
                return entry.unwrap().unwrap();
            }
        }
    };
    assert_eq!(tokio::time::timeout(LONG_TIMEOUT, restart_subscriptions).await.unwrap().blob, build_blob(1));
}
