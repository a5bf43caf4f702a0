//! The fixed subset of seeds that runs with the other tests.

use bucketlog_sim::{
    FIRST_CONNECTION_RESET_SEED, FIRST_WRITER_ATTACK_SEED, Summary, run_collapse_seed, run_device_seed,
    run_migration_seed, run_seed, run_slow_link_seed, run_straggler_seed,
};

#[test]
fn first_seeds_pass_and_cover_each_fault_class() {
    let mut total = Summary::default();
    for seed in 0..400 {
        println!("seed {seed}");
        total += run_seed(seed, false);
    }
    assert!(total.byzantine_run_count > 100 && total.disk_loss_run_count > 50, "{total:?}");
    assert!(total.locked_checkpoint_count > 3000, "{total:?}");
    assert!(total.saved_write_count > 4000 && total.fresh_read_count > 1000, "{total:?}");
    assert!(total.ledger_round_count > 1000 && total.round_count - total.ledger_round_count > 1000, "{total:?}");
}

#[test]
fn a_seed_replays_exactly() {
    for seed in 1000..1040 {
        assert_eq!(run_seed(seed, false), run_seed(seed, false), "seed {seed}");
    }
}

#[test]
fn first_migration_seeds_pass_and_both_activate_and_abort() {
    let mut total = Summary::default();
    for seed in 0..200 {
        println!("seed {seed}");
        total += run_migration_seed(seed, false);
    }
    assert!(total.activated_epoch_count > 300 && total.aborted_epoch_count > 50, "{total:?}");
    assert!(total.byzantine_run_count > 50 && total.disk_loss_run_count > 25, "{total:?}");
}

#[test]
fn first_collapse_seeds_pass_with_catch_up_disk_loss_and_migration() {
    let mut total = Summary::default();
    for seed in 0..300 {
        println!("seed {seed}");
        total += run_collapse_seed(seed, seed % 2 == 1, false);
    }
    assert!(total.collapse_count > 300 && total.copied_run_count > 100 && total.expired_write_count > 50, "{total:?}");
    assert!(total.activated_epoch_count > 100, "{total:?}");
    assert!(total.byzantine_run_count > 50 && total.disk_loss_run_count > 25, "{total:?}");
}

#[test]
fn first_slow_link_seeds_pass() {
    let mut total = Summary::default();
    for seed in 0..200 {
        println!("seed {seed}");
        total += run_slow_link_seed(seed, seed % 2 == 1, false);
    }
    assert!(total.saved_write_count > 2000 && total.activated_epoch_count > 100, "{total:?}");
    assert!(total.byzantine_run_count > 50 && total.disk_loss_run_count > 25, "{total:?}");
}

#[test]
fn first_straggler_seeds_pass() {
    let mut total = Summary::default();
    for seed in 0..40 {
        println!("seed {seed}");
        total += run_straggler_seed(seed, seed % 4 == 3, false);
    }
    assert!(total.deferral_run_count > 10, "{total:?}");
    assert!(total.byzantine_run_count > 10 && total.disk_loss_run_count > 5, "{total:?}");
}

#[test]
fn first_device_seeds_pass() {
    let mut total = Summary::default();
    for seed in 0..200 {
        println!("seed {seed}");
        total += run_device_seed(seed, seed % 2 == 1, false);
    }
    assert!(total.revoked_device_entry_count > 300 && total.activated_epoch_count > 100, "{total:?}");
    assert!(total.byzantine_run_count > 50 && total.disk_loss_run_count > 25, "{total:?}");
}

/// The ledger fails just after an enrollment, which no feed has delivered.
#[test]
fn device_seed_that_once_failed_passes() {
    run_device_seed(1123, false, false);
}

#[test]
fn first_connection_reset_seeds_pass() {
    for seed in FIRST_CONNECTION_RESET_SEED..FIRST_CONNECTION_RESET_SEED + 100 {
        println!("seed {seed}");
        run_device_seed(seed, seed % 2 == 1, false);
    }
}

#[test]
fn first_writer_attack_seeds_pass() {
    let mut total = Summary::default();
    for seed in FIRST_WRITER_ATTACK_SEED..FIRST_WRITER_ATTACK_SEED + 240 {
        println!("seed {seed}");
        total += match seed % 4 {
            0 => run_migration_seed(seed, false),
            1 => run_collapse_seed(seed, false, false),
            _ => run_seed(seed, false),
        };
    }
    assert!(total.unsigned_support_count > 300 && total.withdrawn_write_count > 20, "{total:?}");
}

/// Slow links extend the timeouts, which delayed overdue entries, relayed reads and `Ready` for too long.
/// In seed 2422, an adversary also keeps a refusal from becoming final. In seeds 14945 and 18726, the writes to halted
/// buckets delayed those to another.
#[test]
fn slow_link_seeds_that_once_failed_pass() {
    for seed in [2422, 2863, 4400, 4610, 6335, 7599, 10427, 12013, 12626, 14945, 18726] {
        run_slow_link_seed(seed, false, false);
    }
    for seed in [8469, 10815, 10945, 11102] {
        run_slow_link_seed(seed, true, false);
    }
}

/// Seed 65 had two versions of one run in a read, as 2724, 3440 and 4171 now do. The others have a wrong clock at a
/// collapse, or a lagging primary.
#[test]
fn collapse_seeds_that_once_failed_pass() {
    for seed in [65, 153, 2118, 2724, 3440, 4171, 4540, 6102, 6993] {
        run_collapse_seed(seed, false, false);
    }
}
