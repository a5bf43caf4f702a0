//! Devices whose known checkpoint ends inside a collapsed run.

use std::sync::Arc;

use bucketlog_client::*;

use crate::mock::*;

#[tokio::test]
async fn run_around_the_known_size_hides_no_change_before_it() {
    for (known_size, run_start) in [(2, 1), (7, 3), (7, 5), (7, 6), (8, 7), (13, 8), (13, 12)] {
        for fork_size in [None, Some(0), Some(run_start - 1)] {
            let (world, store) = (World::start(), Arc::new(MemoryStore::default()));
            let create_client = || world.create_client(build_config(LONG_TIMEOUT), store.clone());
            let bucket = create_client().create_bucket(&world.owner, 0, Some(world.primaries)).await.unwrap();
            // Odd sizes are known from a saved reply, and even ones from a read.
            world.append_entries(known_size & !1);
            match known_size % 2 {
                1 => drop(bucket.append(build_blob(0)).await.unwrap()),
                _ => drop(bucket.head().await.unwrap()),
            }
            world.append_entries(5);
            fork_size.inspect(|size| world.fork_log(*size));
            world.append_collapse(run_start..known_size + 1);

            let restarted = create_client().open_owned_bucket(&world.owner, 0).await.unwrap();
            let result = restarted.head().await.map(|head| head.checkpoint.size).map_err(|error| error.exit_code());
            let expected = if fork_size.is_some() { Err(3) } else { Ok(known_size + 6) };
            assert_eq!(result, expected, "size {known_size}, run from {run_start}, fork at {fork_size:?}");
            assert_eq!(restarted.get_known_checkpoint().size, expected.unwrap_or(known_size));
        }
    }
}

#[tokio::test]
async fn attached_checkpoint_inside_a_run_needs_its_peaks() {
    let world = World::start();
    let (client, bucket) = world.create_device(build_config(LONG_TIMEOUT)).await;
    bucket.append_batch((0..7).map(build_blob).collect()).await.unwrap();
    world.append_entries(1);
    world.append_collapse(6..8);
    let attached = client.attach_bucket(bucket.record(), world.owner.clone(), Some(bucket.get_known_checkpoint()));
    let error = attached.head().await.unwrap_err();
    assert!(error.to_string().contains("resume_bucket"), "{error:?}");
    let resumed = client.resume_bucket(bucket.record(), world.owner.clone(), bucket.get_checkpoint_with_peaks());
    assert_eq!(resumed.head().await.unwrap().checkpoint.size, 9);
}

#[tokio::test]
async fn run_does_not_confirm_an_append_at_a_sequence_number_that_is_taken() {
    let world = World::start();
    let bucket = world.open_bucket(LONG_TIMEOUT).await;
    bucket.append_batch((0..3).map(build_blob).collect()).await.unwrap();
    *world.log.lock() = Log::default();
    let entry = bucket.sign_blob(generate_write_id(), build_blob(9)).unwrap();
    world.open_bucket(LONG_TIMEOUT).await.submit(entry.clone()).await.unwrap().await.unwrap();
    world.append_entries(3);
    world.append_collapse(0..4);
    let result = bucket.submit(entry).await.unwrap().await;
    assert!(matches!(result, Err(Error::Refused { refusal: Refusal::Expired { .. }, .. })), "{result:?}");
}

#[tokio::test]
async fn missing_peaks_are_neither_a_fork_nor_a_fault_of_the_primaries() {
    let world = World::start();
    let (client, bucket) = world.create_device(build_config(LONG_TIMEOUT)).await;
    let entry = bucket.sign_blob(generate_write_id(), build_blob(0)).unwrap();
    bucket.submit(entry.clone()).await.unwrap().await.unwrap();
    bucket.append_batch((1..7).map(build_blob).collect()).await.unwrap();
    world.append_entries(1);
    world.append_collapse(6..8);
    let attached = client.attach_bucket(bucket.record(), world.owner.clone(), Some(bucket.get_known_checkpoint()));
    let error = attached.submit(entry).await.unwrap().await.unwrap_err();
    assert!(error.exit_code() == 1 && error.to_string().contains("resume_bucket"), "{error:?}");
    assert_eq!(client.get_statistics().invalid_reply_count, 0);
}
