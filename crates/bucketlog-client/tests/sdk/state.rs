//! State that survives a restart of the client.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bucketlog_client::*;
use bucketlog_state::faults::FaultyStore;

use crate::mock::*;

async fn open_profile(world: &World, directory: &Path, timeout: Duration) -> Result<Bucket, Error> {
    let client = world.create_client(build_config(timeout), Arc::new(DiskStore::open(directory)?));
    client.open_owned_bucket(&world.owner, 0).await
}

async fn create_profile(world: &World) -> tempfile::TempDir {
    let directory = tempfile::tempdir().unwrap();
    world.open_bucket(LONG_TIMEOUT).await;
    open_profile(world, directory.path(), LONG_TIMEOUT).await.unwrap();
    directory
}

#[tokio::test]
async fn stored_state_suffices_without_the_ledger() {
    let world = World::start();
    let profile = create_profile(&world).await;
    world.is_ledger_paused.store(true, Ordering::SeqCst);
    // A call that waited for the ledger would take an hour.
    let use_bucket = async {
        let bucket = open_profile(&world, profile.path(), Duration::from_secs(3600)).await.unwrap();
        assert_eq!(bucket.append(build_blob(0)).await.unwrap().sequence, 0);
        assert_eq!(bucket.read(0).await.unwrap().blob, build_blob(0));
        assert_eq!(bucket.head().await.unwrap().checkpoint.size, 1);
        assert_eq!(bucket.prove(0).await.unwrap().verify(&world.genesis).unwrap().anchor, None);
    };
    tokio::time::timeout(LONG_TIMEOUT, use_bucket).await.unwrap();
}

#[tokio::test]
async fn clients_of_one_profile_merge_their_checkpoints() {
    let world = World::start();
    let profile = create_profile(&world).await;
    let first = open_profile(&world, profile.path(), LONG_TIMEOUT).await.unwrap();
    let second = open_profile(&world, profile.path(), LONG_TIMEOUT).await.unwrap();
    second.append(build_blob(0)).await.unwrap();
    first.append_batch((1..3).map(build_blob).collect()).await.unwrap();
    world.set_all_behaviors(Behavior::RolledBack(1));
    assert_eq!(second.read_latest().await.unwrap_err().exit_code(), 3);
    assert_eq!(second.get_known_checkpoint().size, 3);

    let restarted = open_profile(&world, profile.path(), LONG_TIMEOUT).await.unwrap();
    assert_eq!(restarted.get_known_checkpoint().size, 3);
    assert_eq!(restarted.read(0).await.unwrap_err().exit_code(), 3);
}

#[tokio::test]
async fn retry_after_restart_is_exactly_once_and_releases_the_receipt() {
    let world = World::start();
    let profile = create_profile(&world).await;
    let write_id = generate_write_id();
    world.set_all_behaviors(Behavior::LosingReplies);
    let bucket = open_profile(&world, profile.path(), LONG_TIMEOUT).await.unwrap();
    let mut pending = bucket.submit(bucket.sign_blob(write_id, build_blob(0)).unwrap()).await.unwrap();
    let receipt = pending.wait_for_receipt().await.unwrap();
    // Waits for the receipts of all three primaries, so that the first client writes nothing after the restart.
    while bucket.list_receipts().await.unwrap().len() < 3 {
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    drop((bucket, pending));

    world.set_all_behaviors(Behavior::Honest);
    world.append_entries(2);
    let bucket = open_profile(&world, profile.path(), LONG_TIMEOUT).await.unwrap();
    let kept = bucket.list_receipts().await.unwrap().into_iter().find(|kept| kept.receipt == receipt).unwrap();
    let summary = bucket.export_receipt(&kept).await.unwrap().verify(&world.genesis).unwrap();
    assert_eq!(summary.provider, receipt.proposal.proposer);
    let saved = bucket.submit(bucket.sign_blob(write_id, build_blob(0)).unwrap()).await.unwrap().await.unwrap();
    assert_eq!((saved.sequence, world.log.lock().size()), (0, 3));
    assert_eq!(bucket.list_receipts().await, Ok(Vec::new()));
}

#[tokio::test]
async fn only_receipts_of_saved_entries_are_released() {
    let world = World::start();
    let bucket = world.open_bucket(LONG_TIMEOUT).await;
    let mut headers = Vec::new();
    for behavior in [Behavior::LosingReplies, Behavior::Withholding] {
        world.set_all_behaviors(behavior);
        let entry = bucket.sign_blob(generate_write_id(), build_blob(0)).unwrap();
        headers.push(entry.entry.header.clone());
        bucket.submit(entry).await.unwrap().wait_for_receipt().await.unwrap();
        wait_until(|| world.append_indexes.lock().len() >= 3 * headers.len()).await;
    }
    assert_eq!(bucket.release_saved_receipts().await, Ok(1));
    assert!(bucket.list_receipts().await.unwrap().iter().any(|kept| kept.header == headers[1]));
}

#[tokio::test]
async fn damaged_state_is_reported() {
    let world = World::start();
    let profile = create_profile(&world).await;
    for file in std::fs::read_dir(profile.path()).unwrap() {
        let path = file.unwrap().path();
        let mut contents = std::fs::read(&path).unwrap_or_default();
        contents.last_mut().into_iter().for_each(|byte| *byte ^= 1);
        std::fs::write(path, contents).unwrap();
    }
    let error = open_profile(&world, profile.path(), LONG_TIMEOUT).await.unwrap_err();
    assert!(error.to_string().contains("checksum"), "{error}");
}

#[tokio::test]
async fn checkpoint_of_a_failed_store_update_is_stored_before_any_later_result() {
    for is_append_repeated in [true, false] {
        let (world, store) = (World::start(), Arc::new(FaultyStore::default()));
        let create_client = || world.create_client(build_config(LONG_TIMEOUT), store.clone());
        let bucket = create_client().create_bucket(&world.owner, 0, Some(world.primaries)).await.unwrap();
        let entry = bucket.sign_blob(generate_write_id(), build_blob(0)).unwrap();
        store.set_full(true);
        assert!(matches!(bucket.submit(entry.clone()).await.unwrap().await, Err(Error::Store(_))));
        assert!(matches!(bucket.head().await, Err(Error::Store(_))));
        store.set_full(false);
        match is_append_repeated {
            true => drop(bucket.submit(entry).await.unwrap().await.unwrap()),
            false => drop(bucket.read(0).await.unwrap()),
        }
        let restarted = create_client().open_owned_bucket(&world.owner, 0).await.unwrap();
        assert_eq!(restarted.get_known_checkpoint().size, 1);
    }
}

#[test]
fn lock_of_a_suspended_process_is_worth_a_retry() {
    let error = Error::from(StateError::Locked { path: "key.lock".into(), timeout: Duration::from_secs(10) });
    assert!(error.exit_code() == 4 && error.to_string().contains("key.lock"), "{error}");
}

#[tokio::test]
async fn burst_of_appends_shares_the_writes_of_a_store_that_never_waits() {
    const APPEND_COUNT: usize = 1000;
    let (world, store) = (World::start(), Arc::new(FaultyStore::default()));
    world.open_bucket(LONG_TIMEOUT).await;
    let client = world.create_client(build_config_without_timeouts(), store.clone());
    let bucket = client.open_owned_bucket(&world.owner, 0).await.unwrap();
    let mut appends = Vec::new();
    for index in 0..APPEND_COUNT as u64 {
        appends.push(bucket.submit(bucket.sign_blob(generate_write_id(), build_blob(index)).unwrap()).await.unwrap());
    }
    futures::future::try_join_all(appends).await.unwrap();
    let write_count = store.control.lock().write_count;
    assert!(write_count < APPEND_COUNT / 4, "{write_count} writes");
}
