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
