//! No provider that is online and idle can stall a repair or a release.

use bucketlog_ledger::state::{Command, MAX_OPEN_REPAIRS, MIN_REPAIR_TIMEOUT_MS};
use bucketlog_proof::market::MarketAction;
use bucketlog_proof::migration::AbortReason;
use bucketlog_proof::{Checkpoint, MigrationStep, ProviderId};

use crate::harness::*;
use crate::migration::label_checkpoint;

impl Harness {
    /// Returns the epoch of bucket 0's open migration, and the provider that replaces its first primary.
    fn get_destination(&self) -> (u32, ProviderId) {
        self.get_entry(0).migration.target.map(|target| (target.epoch, target.primaries.0[0])).unwrap()
    }
}

#[test]
fn buckets_that_cannot_be_sealed_do_not_block_the_repair_of_others() {
    const STALLED_COUNT: u32 = MAX_OPEN_REPAIRS as u32 + 100;
    let mut harness = Harness::with_offers();
    for index in 0..PROVIDER_COUNT {
        let stake = MarketAction::Stake { provider: get_provider(index), amount: MIN_STAKE * 5 };
        harness.execute_action(get_operator(index), stake).unwrap();
        harness.publish_offer(index, create_offer(1, 1500)).unwrap();
    }
    assert!(harness.create_buckets(PAYER, 0..STALLED_COUNT + 1, [0, 1, 2]).iter().all(Option::is_none));
    harness.start_exit(0);
    harness.run_heartbeats(2 * MIN_REPAIR_TIMEOUT_MS, &[]);
    harness.finish_migration(STALLED_COUNT);
    harness.run_heartbeats(MIN_REPAIR_TIMEOUT_MS + 15_000, &[]);
    assert!(harness.get_custody(0).repair_count > 0, "the stalled buckets are tried again");
}

#[test]
fn each_timeout_changes_the_destination_and_doubles_the_next_timeout() {
    let mut harness = Harness::with_bucket();
    harness.start_exit(0);
    let (_, first_destination) = harness.get_destination();
    harness.run_heartbeats(MIN_REPAIR_TIMEOUT_MS + 10_000, &[]);
    assert_eq!(harness.get_entry(0).migration.last_abort, Some((1, AbortReason::CopyTimeout)));
    let (epoch, second_destination) = harness.get_destination();
    assert!(epoch == 2 && second_destination != first_destination);
    harness.run_heartbeats(MIN_REPAIR_TIMEOUT_MS + 15_000, &[]);
    assert_eq!(harness.get_destination().0, 2);
    harness.run_heartbeats(MIN_REPAIR_TIMEOUT_MS, &[]);
    assert_eq!(harness.get_destination().0, 3);
}

#[test]
fn only_a_checkpoint_of_the_active_primaries_extends_a_repair() {
    for (epoch, signers, expected_epoch) in [(0, [1, 2], 1), (0, [1, 3], 2), (1, [1, 2], 2)] {
        let mut harness = Harness::with_bucket();
        harness.start_exit(0);
        let checkpoint = Checkpoint { epoch, live_byte_count: 10_000_000, ..Checkpoint::initial(get_bucket_id(0)) };
        let signed = label_checkpoint(checkpoint, signers.map(get_provider));
        harness.report_step(harness.get_destination().1, MigrationStep::ProveSize(signed));
        harness.run_heartbeats(2 * MIN_REPAIR_TIMEOUT_MS, &[]);
        assert_eq!(harness.get_destination().0, expected_epoch);
        harness.run_heartbeats(MIN_REPAIR_TIMEOUT_MS, &[]);
        assert!(harness.get_destination().0 > 1);
    }
}

#[test]
fn owners_migration_without_progress_gives_way_to_a_due_repair() {
    let mut harness = Harness::with_bucket();
    harness.request_migration(1, Some([0, 1, 3])).unwrap();
    harness.run_heartbeats(2 * MIN_REPAIR_TIMEOUT_MS, &[]);
    assert_eq!(harness.get_entry(0).migration.last_abort, None);
    let exit = bucketlog_proof::market::MarketAction::Exit { provider: get_provider(0) };
    harness.execute_action(get_operator(0), exit).unwrap();
    harness.run_heartbeats(MIN_REPAIR_TIMEOUT_MS, &[]);
    assert_eq!(harness.get_entry(0).migration.target.unwrap().primaries.0[1..], [1, 2].map(get_provider));
}

#[test]
fn only_one_failed_request_takes_precedence_over_a_possible_repair() {
    for has_replacement in [true, false] {
        let mut harness = Harness::with_bucket();
        harness.request_migration(1, Some([3, 1, 2])).unwrap();
        harness.execute_action(get_operator(0), MarketAction::Exit { provider: get_provider(0) }).unwrap();
        for index in (3..PROVIDER_COUNT).filter(|_| !has_replacement) {
            harness.publish_offer(index, create_offer(1, 0)).unwrap();
        }
        harness.request_migration(1, None).unwrap();
        for _ in 0..2 {
            let epoch = harness.get_entry(0).migration.latest_epoch + 1;
            let message = harness.request_migration(epoch, Some([3, 1, 2])).unwrap_err();
            assert_eq!(message.contains("repair"), has_replacement, "{message}");
            assert_eq!(harness.get_custody(0).repair_count, u64::from(has_replacement));
        }
    }
}

#[test]
fn full_replacement_blocks_neither_a_more_expensive_one_nor_the_owner() {
    for is_requested in [true, false] {
        let mut harness = Harness::with_bucket();
        (4..PROVIDER_COUNT).for_each(|index| harness.publish_offer(index, create_offer(5, 10)).unwrap());
        harness.request_migration(1, Some([4, 1, 2])).unwrap();
        harness.execute_action(get_operator(0), MarketAction::Exit { provider: get_provider(0) }).unwrap();
        harness.request_migration(1, None).unwrap();
        harness.request_migration(2, Some([4, 1, 2])).unwrap_err();
        let target = harness.get_entry(0).migration.target.unwrap();
        assert_eq!(target.primaries, get_primaries([3, 1, 2]));
        let step = bucketlog_proof::MigrationStep::Decline { bucket: target.bucket, epoch: target.epoch };
        harness.report_step(get_provider(3), step);
        harness.run_heartbeats(15_000, &[]);
        if is_requested {
            harness.request_migration(harness.get_entry(0).migration.latest_epoch + 1, Some([4, 1, 2])).unwrap();
        } else {
            // The full provider is tried again for the repair delay of 30 minutes.
            for _ in 0..=30 * 4 {
                let epoch = harness.get_entry(0).migration.latest_epoch;
                let step = bucketlog_proof::MigrationStep::Decline { bucket: target.bucket, epoch };
                harness.report_step(get_provider(3), step);
                harness.run_heartbeats(15_000, &[]);
            }
        }
        let expected = get_primaries([if is_requested { 4 } else { 5 }, 1, 2]);
        assert_eq!(harness.get_entry(0).migration.target.unwrap().primaries, expected);
    }
}

#[test]
fn repairs_open_more_slowly_while_earlier_ones_are_unfinished() {
    const BUCKET_COUNT: u32 = 500;
    let count_repairs_in_1_s = |are_finished: bool| {
        let mut harness = Harness::with_offers();
        for index in 0..PROVIDER_COUNT {
            let stake = MarketAction::Stake { provider: get_provider(index), amount: MIN_STAKE * 5 };
            harness.execute_action(get_operator(index), stake).unwrap();
            harness.publish_offer(index, create_offer(1, 1500)).unwrap();
        }
        harness.create_buckets(PAYER, 0..BUCKET_COUNT, [0, 1, 2]);
        harness.start_exit(0);
        for _ in 0..25 {
            let is_open = |index: &u32| are_finished && harness.get_entry(*index).migration.target.is_some();
            Vec::from_iter((0..BUCKET_COUNT).filter(is_open))
                .into_iter()
                .for_each(|index| harness.finish_migration(index));
            harness.time_ms += 40;
            harness.apply_command(&Command::Tick).unwrap();
        }
        (0..BUCKET_COUNT).filter(|index| harness.get_entry(*index).migration.latest_epoch > 0).count()
    };
    assert_eq!([true, false].map(count_repairs_in_1_s), [13 * 32, 3 * 32]);
}
