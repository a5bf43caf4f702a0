//! Reads, subscriptions and proofs, with faulty primaries.

use std::sync::atomic::Ordering;

use bucketlog_client::*;
use futures::{StreamExt, TryStreamExt};

use crate::mock::*;

fn list_read_faults() -> [Behavior; 6] {
    let refusing = Behavior::Refusing(Refusal::Unauthorized);
    [Behavior::Down, Behavior::Paused, Behavior::Corrupting, Behavior::RolledBack(0), Behavior::RolledBack(2), refusing]
}

async fn assert_entries(entries: &mut EntryStream, expected: std::ops::Range<u64>) {
    for sequence in expected {
        let entry = tokio::time::timeout(LONG_TIMEOUT, entries.try_next()).await.unwrap().unwrap().unwrap();
        assert_eq!((entry.sequence, entry.blob), (sequence, build_blob(sequence)));
    }
}

#[tokio::test]
async fn range_reads_return_exactly_their_entries() {
    let world = World::start();
    let bucket = world.open_bucket(LONG_TIMEOUT).await;
    assert_eq!(bucket.read_range(..).count().await, 0);
    assert_eq!(bucket.read_latest().await, Ok(None));
    world.append_entries(350);
    for (mut entries, expected) in [(bucket.read_range(..), 0..350), (bucket.read_range(7..=255), 7..256)] {
        assert_entries(&mut entries, expected).await;
        assert_eq!(entries.next().await, None);
    }
    let not_found = Error::EntryNotFound { sequence: 350, size: 350 };
    assert_eq!(bucket.read_range(340..351).collect::<Vec<_>>().await, [Err(not_found.clone())]);
    assert_eq!(bucket.read(350).await, Err(not_found));
    assert_eq!(bucket.read(u64::MAX).await.unwrap_err().exit_code(), 1);
}

#[tokio::test]
async fn one_faulty_primary_changes_no_answer_of_a_new_device() {
    for behavior in list_read_faults() {
        let world = World::start();
        world.append_entries(5);
        world.set_behavior(0, behavior.clone());
        let open_bucket = || world.open_bucket(LONG_TIMEOUT);
        assert_eq!(open_bucket().await.read(4).await.unwrap().blob, build_blob(4), "{behavior:?}");
        assert_eq!(open_bucket().await.head().await.unwrap().checkpoint.size, 5, "{behavior:?}");
        assert_eq!(open_bucket().await.read_head().await.unwrap().checkpoint.size, 5, "{behavior:?}");
        assert_eq!(open_bucket().await.read_latest().await.unwrap().unwrap().sequence, 4, "{behavior:?}");
        assert_entries(&mut open_bucket().await.read_range(..), 0..5).await;
        assert_entries(&mut open_bucket().await.subscribe(1), 1..5).await;
        let summary = open_bucket().await.prove(2).await.unwrap().verify(&world.genesis).unwrap();
        assert_eq!(summary.sequence, 2, "{behavior:?}");
    }
}

#[tokio::test]
async fn reads_reflect_own_writes_despite_rolled_back_primaries() {
    let world = World::start();
    let bucket = world.open_bucket(LONG_TIMEOUT).await;
    bucket.append_batch((0..3).map(build_blob).collect()).await.unwrap();
    world.set_behavior(0, Behavior::RolledBack(0));
    world.set_behavior(1, Behavior::RolledBack(2));
    assert_eq!(bucket.read_head().await.unwrap().checkpoint.size, 3);
    world.set_behavior(2, Behavior::RolledBack(2));
    assert_eq!(bucket.read(0).await.unwrap_err().exit_code(), 3);
}

#[tokio::test]
async fn pinned_read_does_not_fail_over() {
    for (behavior, exit_code) in [(Behavior::Corrupting, 3), (Behavior::RolledBack(0), 3), (Behavior::Down, 4)] {
        let world = World::start();
        let timeout = if exit_code == 4 { SHORT_TIMEOUT } else { LONG_TIMEOUT };
        let pinned = world.open_bucket(timeout).await.pin_provider(world.get_provider_id(1)).unwrap();
        world.append_entries(1);
        world.set_behavior(1, behavior);
        assert_eq!(pinned.read(0).await.unwrap_err().exit_code(), exit_code);
    }
}

#[tokio::test]
async fn fresh_head_needs_three_primaries_or_two_and_the_ledger() {
    let world = World::start();
    let (bucket, short_timeout_bucket) =
        (world.open_bucket(LONG_TIMEOUT).await, world.open_bucket(SHORT_TIMEOUT).await);
    world.append_entries(3);
    world.is_ledger_paused.store(true, Ordering::SeqCst);
    assert_eq!(bucket.head().await.unwrap().checkpoint.size, 3);
    world.set_behavior(2, Behavior::Paused);
    assert_eq!(short_timeout_bucket.head().await.unwrap_err().exit_code(), 4);
    world.is_ledger_paused.store(false, Ordering::SeqCst);
    assert_eq!(bucket.head().await.unwrap().checkpoint.size, 3);
}

#[tokio::test]
async fn fresh_head_is_never_below_the_ledgers_decision() {
    let world = World::start();
    let bucket = world.open_bucket(SHORT_TIMEOUT).await;
    world.append_entries(3);
    world.decided_round.store(3, Ordering::SeqCst);
    world.set_behavior(0, Behavior::Paused);
    world.set_behavior(1, Behavior::RolledBack(2));
    world.set_behavior(2, Behavior::RolledBack(2));
    assert_ne!(bucket.head().await.unwrap_err().kind(), ErrorKind::Other);
}

#[tokio::test]
async fn subscription_fails_over_without_gaps_or_duplicates() {
    for behavior in [Behavior::Down, Behavior::Paused, Behavior::Corrupting, Behavior::RolledBack(3)] {
        let world = World::start();
        let mut entries = world.open_bucket(LONG_TIMEOUT).await.subscribe(0);
        world.append_entries(3);
        assert_entries(&mut entries, 0..3).await;
        let source_index = world.subscription_indexes.lock().last().copied().unwrap_or(0);
        world.set_behavior(source_index, behavior);
        for first_sequence in [3, 153, 303] {
            world.append_entries(150);
            assert_entries(&mut entries, first_sequence..first_sequence + 150).await;
        }
    }
}

#[tokio::test]
async fn subscription_ends_when_no_primary_answers() {
    let world = World::start();
    let mut entries = world.open_bucket(SHORT_TIMEOUT).await.subscribe(0);
    world.set_all_behaviors(Behavior::Paused);
    assert_eq!(entries.try_next().await.unwrap_err().exit_code(), 4);
    assert_eq!(entries.next().await, None);
}

#[tokio::test]
async fn proof_contains_the_anchor() {
    let world = World::start();
    let bucket = world.open_bucket(LONG_TIMEOUT).await;
    world.append_entries(3);
    // A slow ledger costs a proof its anchor, so a loaded machine may need several attempts.
    let prove_with_anchor =
        async { while bucket.prove(1).await.unwrap().verify(&world.genesis).unwrap().anchor.is_none() {} };
    tokio::time::timeout(LONG_TIMEOUT, prove_with_anchor).await.unwrap();
}

#[tokio::test]
async fn saved_reply_that_replaces_the_known_tree_is_a_fork() {
    let world = World::start();
    let bucket = world.open_bucket(LONG_TIMEOUT).await;
    bucket.append_batch((0..3).map(build_blob).collect()).await.unwrap();
    *world.log.lock() = Log::default();
    world.append_entries(3);
    assert!(matches!(bucket.append(build_blob(3)).await, Err(Error::Fork { .. })));
}

#[tokio::test]
async fn saved_reply_at_a_sequence_number_that_is_taken_is_a_fork() {
    let world = World::start();
    let bucket = world.open_bucket(LONG_TIMEOUT).await;
    bucket.append_batch((0..3).map(build_blob).collect()).await.unwrap();
    // After a rollback of all primaries, the entry gets sequence number 1, and the log then outgrows the known one.
    *world.log.lock() = Log::default();
    world.append_entries(1);
    let entry = bucket.sign_blob(generate_write_id(), build_blob(9)).unwrap();
    world.open_bucket(LONG_TIMEOUT).await.submit(entry.clone()).await.unwrap().await.unwrap();
    world.append_entries(3);
    let result = bucket.submit(entry).await.unwrap().await;
    assert!(
        matches!(&result, Err(Error::Fork { known, received }) if (known.size, received.size) == (3, 5)),
        "{result:?}"
    );
}

#[tokio::test]
async fn newer_checkpoint_does_not_mask_a_fork() {
    let world = World::start();
    let bucket = world.open_bucket(LONG_TIMEOUT).await;
    bucket.append(build_blob(0)).await.unwrap();
    *world.log.lock() = Log::default();
    world.append_entries(5);
    assert_eq!(bucket.append(build_blob(5)).await.unwrap().sequence, 5);
    assert_eq!(bucket.read(5).await.unwrap_err().exit_code(), 3);
}

#[tokio::test]
async fn appends_interleaved_with_another_device_never_reach_the_unlinked_limit() {
    let world = World::start();
    let (client, opened) = world.create_device(build_config(LONG_TIMEOUT)).await;
    let bucket = client.attach_bucket(opened.record(), world.owner.clone(), None);
    for index in 0..1100 {
        world.append_entries(1);
        assert_eq!(bucket.append(build_blob(index)).await.unwrap().sequence, 2 * index + 1);
    }
}

#[tokio::test]
async fn latest_entry_is_the_last_of_its_checkpoint_while_the_log_grows() {
    let world = World::start();
    let bucket = world.open_bucket(LONG_TIMEOUT).await;
    world.is_growing_on_read.store(true, Ordering::SeqCst);
    for _ in 0..3 {
        let known_size = bucket.get_known_checkpoint().size;
        let entry = bucket.read_latest().await.unwrap().unwrap();
        assert_eq!(entry.sequence + 1, entry.checkpoint.size);
        assert!(entry.checkpoint.size > known_size);
    }
}
