//! Which receipts the client keeps watching.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use bucketlog_client::*;
use bucketlog_proof::SignedEntry;
use bucketlog_proof::market::LimitError;

use crate::mock::*;

/// Submits an entry that gets receipts and no saved reply, and returns it.
async fn submit_withheld_entry(world: &World, bucket: &Bucket) -> SignedEntry {
    world.set_all_behaviors(Behavior::Withholding);
    let entry = bucket.sign_blob(generate_write_id(), build_blob(0)).unwrap();
    while bucket.client().get_statistics().watched_receipt_count == 0 {
        bucket.submit(entry.clone()).await.unwrap().await.unwrap_err();
    }
    world.set_all_behaviors(Behavior::Honest);
    entry
}

/// Waits until `client` watches no receipt. The mock ledger refuses disputes, which the client then repeats for a minute.
async fn wait_for_end_of_watches(client: &Client) {
    wait_until(|| client.get_statistics().watched_receipt_count == 0).await;
}

#[tokio::test]
async fn saved_retry_ends_the_watches_of_earlier_attempts() {
    for is_attached in [false, true] {
        let world = World::start();
        let (client, mut bucket) = world.create_device(build_config(SHORT_TIMEOUT)).await;
        if is_attached {
            bucket = client.attach_bucket(bucket.record(), world.owner.clone(), None);
        }
        let entry = submit_withheld_entry(&world, &bucket).await;
        while bucket.submit(entry.clone()).await.unwrap().await.is_err() {}
        world.set_all_behaviors(Behavior::Down);
        wait_for_end_of_watches(&client).await;
    }
}

#[tokio::test]
async fn receipt_that_another_process_has_released_is_not_disputed() {
    let (world, store) = (World::start(), Arc::new(MemoryStore::default()));
    world.open_bucket(LONG_TIMEOUT).await;
    let setup_client = world.create_client(build_config(LONG_TIMEOUT), store.clone());
    let other_bucket = setup_client.open_owned_bucket(&world.owner, 0).await.unwrap();
    let client = world.create_client(build_config(SHORT_TIMEOUT), store);
    let entry = submit_withheld_entry(&world, &client.open_owned_bucket(&world.owner, 0).await.unwrap()).await;
    other_bucket.submit(entry).await.unwrap().await.unwrap();
    world.set_all_behaviors(Behavior::Down);
    wait_for_end_of_watches(&client).await;
}

/// The store is then that of a device whose clock was 2 minutes fast when the receipt arrived, and is now right.
#[tokio::test]
async fn late_save_keeps_its_receipt_although_the_stored_time_of_arrival_is_recent() {
    let (world, store) = (World::start(), Arc::new(MemoryStore::default()));
    let create_client = || world.create_client(build_config(LONG_TIMEOUT), store.clone());
    let bucket = create_client().create_bucket(&world.owner, 0, Some(world.primaries)).await.unwrap();
    let entry = bucket.sign_blob(generate_write_id(), build_blob(0)).unwrap();
    world.receipt_age_ms.store(120_000, Ordering::SeqCst);
    world.set_all_behaviors(Behavior::LosingReplies);
    let receipt = bucket.submit(entry.clone()).await.unwrap().wait_for_receipt().await.unwrap();
    drop(bucket);

    world.set_all_behaviors(Behavior::Honest);
    // Without the ledger, no anchor shows that the save was timely.
    world.is_ledger_paused.store(true, Ordering::SeqCst);
    let bucket = create_client().open_owned_bucket(&world.owner, 0).await.unwrap();
    assert_eq!(bucket.release_saved_receipts().await, Ok(0));
    bucket.submit(entry).await.unwrap().await.unwrap();
    assert!(bucket.list_receipts().await.unwrap().iter().any(|kept| kept.receipt == receipt));
}

#[tokio::test]
async fn receipt_of_a_round_that_was_finished_before_the_append_is_not_accepted() {
    for (round, is_accepted) in [(1, false), (2, false), (3, true)] {
        let world = World::start();
        let bucket = world.open_bucket(LONG_TIMEOUT).await;
        for index in 0..2 {
            bucket.append(build_blob(index)).await.unwrap();
        }
        *world.receipt_round.lock() = Some(round);
        let mut pending = bucket.submit(bucket.sign_blob(generate_write_id(), build_blob(2)).unwrap()).await.unwrap();
        assert_eq!(pending.wait_for_receipt().await.is_some(), is_accepted);
    }
}

#[tokio::test]
async fn prompt_save_releases_its_receipt_although_the_clock_is_fast() {
    let world = World::start();
    let bucket = world.open_bucket(LONG_TIMEOUT).await;
    world.receipt_age_ms.store(120_000, Ordering::SeqCst);
    bucket.append(build_blob(0)).await.unwrap();
    assert_eq!(bucket.list_receipts().await, Ok(Vec::new()));
}

#[tokio::test]
async fn refusal_releases_a_receipt_only_if_it_would_dismiss_a_dispute() {
    for (limit, is_kept) in [(LimitError::Unpaid, true), (LimitError::QuotaExceeded { quota_bytes: 1 }, false)] {
        let world = World::start();
        let bucket = world.open_bucket(LONG_TIMEOUT).await;
        world.set_all_behaviors(Behavior::Withholding);
        let mut pending = bucket.submit(bucket.sign_blob(generate_write_id(), build_blob(0)).unwrap()).await.unwrap();
        let receipt = pending.wait_for_receipt().await.unwrap();
        world.set_all_behaviors(Behavior::Refusing(limit.into()));
        assert_eq!(pending.await, Err(Error::Refused { bucket: bucket.id(), refusal: limit.into() }));
        assert_eq!(bucket.list_receipts().await.unwrap().iter().any(|kept| kept.receipt == receipt), is_kept);
    }
}

#[tokio::test]
async fn refusal_by_the_fence_of_the_ledger_keeps_a_receipt_that_a_refusal_by_the_policy_releases() {
    for (refusal, is_kept) in [(Refusal::Fenced, true), (Refusal::Unauthorized, false)] {
        let world = World::start();
        let bucket = world.open_bucket(LONG_TIMEOUT).await;
        world.set_all_behaviors(Behavior::Withholding);
        let mut pending = bucket.submit(bucket.sign_blob(generate_write_id(), build_blob(0)).unwrap()).await.unwrap();
        let receipt = pending.wait_for_receipt().await.unwrap();
        world.set_all_behaviors(Behavior::Refusing(refusal));
        assert_eq!(pending.await, Err(Error::Refused { bucket: bucket.id(), refusal: Refusal::Unauthorized }));
        assert_eq!(bucket.list_receipts().await.unwrap().iter().any(|kept| kept.receipt == receipt), is_kept);
    }
}
