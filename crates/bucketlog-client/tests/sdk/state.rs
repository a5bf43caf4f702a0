//! State that survives a restart of the client.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bucketlog_client::*;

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

#[derive(Default)]
struct FailingStore {
    values: MemoryStore,
    is_failing: AtomicBool,
}

impl StateStore for FailingStore {
    fn read_value(&self, key: &str) -> Result<Option<Vec<u8>>, Error> {
        self.values.read_value(key)
    }

    fn update_value(&self, key: &str, update: &mut UpdateFunction<'_>) -> Result<(), Error> {
        if self.is_failing.load(Ordering::SeqCst) {
            return Err(StoreError::Application(Source::new("the disk is full")).into());
        }
        self.values.update_value(key, update)
    }
}

#[tokio::test]
async fn checkpoint_of_a_failed_store_update_is_stored_before_any_later_result() {
    for is_append_repeated in [true, false] {
        let (world, store) = (World::start(), Arc::new(FailingStore::default()));
        let create_client = || world.create_client(build_config(LONG_TIMEOUT), store.clone());
        let bucket = create_client().create_bucket(&world.owner, 0, Some(world.primaries)).await.unwrap();
        let entry = bucket.sign_blob(generate_write_id(), build_blob(0)).unwrap();
        store.is_failing.store(true, Ordering::SeqCst);
        assert!(matches!(bucket.submit(entry.clone()).await.unwrap().await, Err(Error::Store(_))));
        assert!(matches!(bucket.head().await, Err(Error::Store(_))));
        store.is_failing.store(false, Ordering::SeqCst);
        match is_append_repeated {
            true => drop(bucket.submit(entry).await.unwrap().await.unwrap()),
            false => drop(bucket.read(0).await.unwrap()),
        }
        let restarted = create_client().open_owned_bucket(&world.owner, 0).await.unwrap();
        assert_eq!(restarted.get_known_checkpoint().size, 1);
    }
}

#[cfg(unix)]
#[test]
fn unreadable_copy_loses_nothing_and_is_replaced() {
    for index in 0..2 {
        let directory = tempfile::tempdir().unwrap();
        let store = DiskStore::open(directory.path()).unwrap();
        store.update_value("key", &mut |_| Ok(vec![1])).unwrap();
        // A link to itself cannot be read or overwritten.
        let break_copy = |index: usize| {
            let path = directory.path().join(format!("key.{index}"));
            std::fs::remove_file(&path).and_then(|()| std::os::unix::fs::symlink(&path, &path)).unwrap();
        };
        break_copy(index);
        assert_eq!(store.read_value("key"), Ok(Some(vec![1])));
        store.update_value("key", &mut |value| Ok([value.unwrap(), &[2]].concat())).unwrap();
        break_copy(1 - index);
        assert_eq!(store.read_value("key"), Ok(Some(vec![1, 2])));
        break_copy(index);
        assert!(matches!(store.read_value("key"), Err(Error::Store(StoreError::File { .. }))));
        assert!(store.update_value("key", &mut |_| Ok(vec![3])).is_err());
    }
}

#[test]
fn lock_of_a_suspended_process_is_neither_awaited_forever_nor_broken() {
    let directory = tempfile::tempdir().unwrap();
    let store = Arc::new(DiskStore::open(directory.path()).unwrap());
    store.update_value("key", &mut |_| Ok(vec![1])).unwrap();
    let lock = std::fs::File::open(directory.path().join("key.lock")).unwrap();
    lock.lock().unwrap();
    let (sender, receiver) = std::sync::mpsc::channel();
    for is_update in [false, true] {
        let (store, sender) = (store.clone(), sender.clone());
        std::thread::spawn(move || match is_update {
            true => sender.send(store.update_value("key", &mut |_| Ok(vec![2]))),
            false => sender.send(store.read_value("key").map(drop)),
        });
    }
    for _ in 0..2 {
        let error = receiver.recv_timeout(LONG_TIMEOUT).unwrap().unwrap_err();
        assert!(error.exit_code() == 4 && error.to_string().contains("key.lock"), "{error}");
    }
    drop(lock);
    assert_eq!(store.read_value("key"), Ok(Some(vec![1])));
}

#[tokio::test]
async fn first_release_finds_a_value_of_a_later_format() {
    let world = World::start();
    let profile = create_profile(&world).await;
    let key = format!(
        "{:.16}-bucket-{}",
        world.genesis.network_id(),
        bucketlog_proof::BucketId::derive(&world.owner.public_key(), 0)
    );
    // It reads the file `key`: a checksum, and then a body that starts with the version.
    let check_version = || {
        let contents = std::fs::read(profile.path().join(&key)).unwrap();
        assert!(blake3::hash(&contents[32..]) == contents[..32] && contents[32] > 1);
    };
    check_version();
    // The second release left no such file.
    std::fs::remove_file(profile.path().join(&key)).unwrap();
    open_profile(&world, profile.path(), LONG_TIMEOUT).await.unwrap().append(build_blob(0)).await.unwrap();
    check_version();
    (0..2).for_each(|index| std::fs::remove_file(profile.path().join(format!("{key}.{index}"))).unwrap());
    assert_eq!(open_profile(&world, profile.path(), LONG_TIMEOUT).await.unwrap().get_known_checkpoint().size, 0);
}
