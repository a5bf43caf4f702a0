//! A bucket is kept for its purchased term, and is protected until it is closed.

use bucketlog_proof::market::MarketAction;

use crate::harness::*;
use crate::migration::create_seal;

/// Returns true if provider 2 can close bucket 0.
fn prune_bucket(harness: &mut Harness) -> bool {
    let action = MarketAction::Close { provider: get_provider(2), buckets: vec![get_bucket_id(0)] };
    harness.execute_action(get_operator(2), action).unwrap();
    harness.get_agreement(0).is_closed
}

fn create_harness_in_extended_grace_period() -> Harness {
    let mut harness = Harness::with_bucket();
    harness.advance_days(50);
    harness.add_outage(20);
    assert!(!prune_bucket(&mut harness));
    harness
}

#[test]
fn repair_to_an_expensive_provider_does_not_bring_the_deletion_forward() {
    let mut harness = Harness::with_bucket();
    harness.pay_until(365).unwrap();
    (3..6).for_each(|index| harness.publish_offer(index, create_offer(50, 10)).unwrap());
    harness.execute_action(get_operator(0), MarketAction::Exit { provider: get_provider(0) }).unwrap();
    harness.finish_migration(0);
    assert_eq!(harness.get_end_day(0), 21);
    harness.advance_days(365 + 29);
    assert!(!prune_bucket(&mut harness));
    harness.advance_days(1);
    assert!(prune_bucket(&mut harness));
}

#[test]
fn agreement_reports_the_retention_of_a_term_that_a_repair_has_shortened() {
    let mut harness = Harness::with_bucket();
    harness.pay_until(365).unwrap();
    let expected_ms = harness.get_agreement(0).kept_until_ms;
    (3..6).for_each(|index| harness.publish_offer(index, create_offer(50, 10)).unwrap());
    harness.execute_action(get_operator(0), MarketAction::Exit { provider: get_provider(0) }).unwrap();
    harness.finish_migration(0);
    assert_eq!((harness.get_end_day(0), harness.get_agreement(0).kept_until_ms), (21, expected_ms));
}

#[test]
fn bucket_can_be_challenged_until_it_is_closed() {
    let mut harness = create_harness_in_extended_grace_period();
    let mut signed = create_seal(&harness.get_entry(0).record);
    signed.checkpoint.byte_count = 100;
    assert_eq!(harness.challenge_provider(2, &signed), Ok(()));
    harness.delete_bucket(OWNER, 0).unwrap();
    assert!(harness.challenge_provider(2, &signed).unwrap_err().contains("no custody"));
}

#[test]
fn former_primaries_of_an_unpaid_bucket_wait_for_proof_or_closure() {
    let mut harness = create_harness_in_extended_grace_period();
    harness.migrate_blobs();
    harness.run_heartbeats(20_000, &[]);
    assert_eq!(harness.get_entry(0).migration.retained_count, 2);
    harness.advance_days(30);
    assert!(prune_bucket(&mut harness));
    assert!((0..PROVIDER_COUNT).all(|index| harness.get_custody(index).is_empty()));
}

#[test]
fn bucket_is_renewed_after_its_capacity_was_sold_again() {
    let mut harness = create_harness_in_extended_grace_period();
    assert!(harness.create_buckets(PAYER, 1..11, [0, 1, 2]).iter().all(Option::is_none));
    harness.pay_until(100).unwrap();
    assert_eq!(harness.get_end_day(0), 100);
}

/// Checks that bucket 0 can be closed in exactly `day_count` days.
fn check_retention(harness: &mut Harness, day_count: u64) {
    harness.advance_days(day_count - 1);
    assert!(!prune_bucket(harness));
    harness.advance_days(1);
    assert!(prune_bucket(harness));
}

/// To the ledger, a start with clocks that are ahead is an outage.
#[test]
fn jump_of_ledger_time_does_not_bring_the_deletion_forward() {
    for jump_days in [100, 400] {
        let mut harness = Harness::with_bucket();
        harness.pay_until(365).unwrap();
        harness.add_outage(jump_days);
        check_retention(&mut harness, 365 + 30);
    }
}

#[test]
fn term_that_a_jump_has_consumed_outlasts_a_migration_and_a_renewal() {
    let mut harness = Harness::with_bucket();
    harness.pay_until(365).unwrap();
    harness.add_outage(400);
    harness.request_migration(1, Some([2, 3, 4])).unwrap();
    harness.finish_migration(0);
    harness.pay_until(430).unwrap();
    check_retention(&mut harness, 365 + 30 + 30);
}

#[test]
fn jump_before_the_creation_of_a_bucket_does_not_postpone_its_deletion() {
    let mut harness = Harness::with_offers();
    harness.add_outage(400);
    assert_eq!(harness.create_buckets(PAYER, 0..1, [0, 1, 2]), [None]);
    check_retention(&mut harness, 31 + 30);
}

#[test]
fn open_migration_does_not_prevent_the_deletion_of_an_expired_bucket() {
    let mut harness = Harness::with_bucket();
    harness.request_migration(1, Some([1, 2, 3])).unwrap();
    check_retention(&mut harness, 31 + 30);
    assert!((0..PROVIDER_COUNT).all(|index| harness.get_custody(index).is_empty()));
}
