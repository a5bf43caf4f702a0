//! Random scenarios in which every provider also runs the real store.

use bucketlog_sim::{
    Summary, count_moved_bytes, run_collapse_seed, run_migration_seed, run_seed, run_slow_link_seed, with_real_stores,
};

#[test]
fn real_store_gives_the_answers_of_the_in_memory_one() {
    let mut total = Summary::default();
    for seed in 0..60 {
        println!("seed {seed}");
        total += with_real_stores(seed, || run_seed(seed, false));
        total += with_real_stores(seed, || run_migration_seed(seed, false));
        total += with_real_stores(seed, || run_collapse_seed(seed, seed % 2 == 1, false));
    }
    assert!(total.disk_loss_run_count > 20 && total.activated_epoch_count > 80, "{total:?}");
    assert!(total.collapse_count > 50 && total.copied_run_count > 10, "{total:?}");
}

/// Only these scenarios have blobs that are long enough to move.
#[test]
fn real_store_gives_the_same_answers_from_its_bulk_disk() {
    for seed in 0..20 {
        println!("seed {seed}");
        with_real_stores(seed, || run_slow_link_seed(seed, seed % 2 == 1, false));
    }
    assert!(count_moved_bytes() > 1 << 20, "{} bytes have moved", count_moved_bytes());
}

#[test]
fn a_seed_with_real_stores_replays_exactly() {
    let mut changed_count = 0;
    for seed in 1000..1010 {
        let [first, second] = [(); 2].map(|()| with_real_stores(seed, || run_collapse_seed(seed, true, false)));
        assert_eq!(first, second, "seed {seed}");
        changed_count += u32::from(first != run_collapse_seed(seed, true, false));
    }
    // A real store keeps other records at a power loss.
    assert!(changed_count > 0);
}

/// A start took the leftover of a compaction for another history, because the next boot record was in its first block.
#[test]
fn real_store_seeds_that_once_failed_pass() {
    with_real_stores(4749, || run_collapse_seed(4749, false, false));
}
