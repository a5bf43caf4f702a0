//! Checkpoints that await a consistency proof. The mock proves each entry against a checkpoint of its own.

use std::sync::Arc;

use bucketlog_client::*;

use crate::mock::*;

#[tokio::test]
async fn headers_of_many_rounds_do_not_block_appends() {
    let world = World::start();
    let bucket = world.open_bucket(LONG_TIMEOUT).await;
    world.append_entries(1100);
    for sequence in 0..1100 {
        bucket.read_header(sequence).await.unwrap();
    }
    assert_eq!(bucket.append(build_blob(0)).await.unwrap().sequence, 1100);
}

#[tokio::test]
async fn linking_does_not_wait_for_earlier_linking_reads() {
    let world = World::start();
    let bucket = world.open_bucket(LONG_TIMEOUT).await;
    *world.ignored_read_sizes.lock() = Some(Default::default());
    for index in 0..200 {
        world.append_entries(1);
        bucket.append(build_blob(index)).await.unwrap();
    }
    wait_until(|| world.ignored_read_sizes.lock().as_ref().unwrap().len() > 180).await;
}

#[tokio::test]
async fn append_at_the_limit_waits_for_the_linking_that_it_starts() {
    for is_forked in [false, true] {
        let (world, store) = (World::start(), Arc::new(MemoryStore::default()));
        let create_client = |timeout| world.create_client(build_config(timeout), store.clone());
        let bucket = create_client(LONG_TIMEOUT).create_bucket(&world.owner, 0, Some(world.primaries)).await.unwrap();
        world.append_entries(1100);
        *world.ignored_read_sizes.lock() = Some(Default::default());
        for sequence in 0..1100 {
            bucket.read_header(sequence).await.unwrap();
        }
        drop(bucket);
        *world.ignored_read_sizes.lock() = None;
        if is_forked {
            world.fork_log(0);
        }
        let client = create_client(if is_forked { SHORT_TIMEOUT } else { LONG_TIMEOUT });
        let result = client.open_owned_bucket(&world.owner, 0).await.unwrap().append(build_blob(0)).await;
        if is_forked {
            assert!(
                matches!(result, Err(Error::Unavailable(UnavailableCause::UnlinkedCheckpoints { .. }))),
                "{result:?}"
            );
            assert_eq!(world.log.lock().size(), 1100);
        } else {
            assert_eq!(result.unwrap().sequence, 1100);
        }
    }
}
