//! Escrow, settlement, capacity and purchases.

use bucketlog_ledger::state::{MarketRejection, VerifiedMigrationRequest};
use bucketlog_proof::market::{DAY_MS, GIB, MarketAction, MarketAnswer, MarketQuery, Purchase};
use bucketlog_proof::{Credits, PublicKey};

use crate::harness::*;

/// 30 days, and the day of the creation.
const INITIAL_DAY_COUNT: u64 = 31;

fn create_harness() -> Harness {
    let mut harness = Harness::with_offers();
    assert_eq!(harness.create_buckets(PAYER, 0..1, [0, 1, 2]), [None]);
    harness
}

#[test]
fn escrow_pays_the_primaries_until_the_term_ends() {
    let mut harness = create_harness();
    assert_eq!(harness.get_balance(PAYER), INITIAL_BALANCE - DAILY_RATE * 3 * INITIAL_DAY_COUNT);
    harness.advance_days(10);
    assert_eq!(harness.get_listing(0).finances.earnings, DAILY_RATE * 10);
    assert_eq!(harness.get_listing(0).monthly_income, DAILY_RATE * 30);
    assert_eq!(harness.get_agreement(0).escrow, DAILY_RATE * 3 * (INITIAL_DAY_COUNT - 10));

    harness.advance_days(25);
    let (provider, amount) = (get_provider(0), DAILY_RATE * INITIAL_DAY_COUNT);
    let result =
        harness.execute_action(get_operator(0), MarketAction::Withdraw { provider, amount: Some(amount + Credits(1)) });
    assert!(matches!(result, Err(MarketRejection::InsufficientEarnings { .. })));
    harness.execute_action(get_operator(0), MarketAction::Withdraw { provider, amount: None }).unwrap();
    assert_eq!(harness.get_balance(get_operator(0)), INITIAL_BALANCE - MIN_STAKE + amount);
    assert!(!harness.get_agreement(0).is_paid());
}

#[test]
fn a_provider_needs_an_offer_a_stake_and_capacity() {
    let mut harness = Harness::new();
    let get_reason = |harness: &mut Harness| harness.create_buckets(PAYER, 0..1, [0, 1, 2]).remove(0).unwrap();
    assert!(get_reason(&mut harness).contains("has not published an offer"));
    harness.publish_offer(0, create_offer(1, 1)).unwrap();
    assert!(get_reason(&mut harness).contains("is below the minimum"));

    let mut harness = Harness::with_offers();
    let results = harness.create_buckets(PAYER, 0..12, [0, 1, 2]);
    assert_eq!(results.iter().position(Option::is_some), Some(10));
    assert_eq!(harness.get_balance(PAYER), INITIAL_BALANCE - DAILY_RATE * 30 * INITIAL_DAY_COUNT);
    harness.advance_days(INITIAL_DAY_COUNT + 29);
    assert_eq!(harness.get_listing(0).reserved_bytes, 10 * GIB, "the grace period has not ended");
    harness.advance_days(1);
    assert_eq!(harness.create_buckets(PAYER, 10..12, [0, 1, 2]), [None, None]);
}

#[test]
fn a_payer_creates_only_the_buckets_that_it_can_afford() {
    let mut harness = Harness::with_offers();
    let (recipient, amount) = (PublicKey([200; 32]), DAILY_RATE * 3 * INITIAL_DAY_COUNT * 2);
    harness.execute_action(PAYER, MarketAction::Transfer { recipient, amount }).unwrap();
    let results = harness.create_buckets(recipient, 0..3, [0, 1, 2]);
    assert_eq!(results.iter().position(Option::is_some), Some(2));
    assert_eq!(harness.view().get_bucket(&get_bucket_id(2)).unwrap(), None);
    assert_eq!(harness.create_buckets(recipient, 0..2, [0, 1, 2]), [None, None], "a retry is free");
}

#[test]
fn a_price_change_applies_from_the_next_purchase() {
    let mut harness = create_harness();
    harness.publish_offer(0, create_offer(4, 10)).unwrap();
    harness.advance_days(1);
    assert_eq!(harness.get_listing(0).finances.earnings, DAILY_RATE);

    let cost = DAILY_RATE * (6 * 40 - 3 * 30);
    let purchase = Purchase { max_cost: cost - Credits(1), ..create_purchase(0, 0, 41) };
    let answer = harness.view().answer_market_query(&MarketQuery::Cost(OWNER, purchase.clone())).unwrap();
    assert_eq!(answer, MarketAnswer::Cost(Ok(cost)));
    let result = harness.execute_action(OWNER, MarketAction::Purchase(purchase.clone()));
    assert!(matches!(result, Err(MarketRejection::CostTooHigh { .. })));
    harness.execute_action(OWNER, MarketAction::Purchase(Purchase { max_cost: cost, ..purchase })).unwrap();
    assert_eq!(harness.get_balance(OWNER), INITIAL_BALANCE - cost);
    assert_eq!(harness.get_agreement(0).limits.paid_until_ms, harness.time_ms + 40 * DAY_MS);
}

#[test]
fn a_refund_after_a_price_cut_goes_to_the_payer() {
    let mut harness = create_harness();
    harness.publish_offer(0, create_offer(0, 10)).unwrap();
    harness.execute_action(OWNER, MarketAction::Purchase(create_purchase(0, 0, 0))).unwrap();
    assert_eq!(harness.get_balance(PAYER), INITIAL_BALANCE - DAILY_RATE * 2 * INITIAL_DAY_COUNT);
    assert_eq!(harness.get_balance(OWNER), INITIAL_BALANCE);
}

#[test]
fn an_unpaid_bucket_is_renewed_from_the_present() {
    let mut harness = create_harness();
    let old_limits = harness.get_agreement(0).limits;
    harness.advance_days(40);
    harness.execute_action(PAYER, MarketAction::Purchase(create_purchase(0, 0, 70))).unwrap();
    let limits = harness.get_agreement(0).limits;
    assert_eq!(limits.paid_until_ms, harness.time_ms + 30 * DAY_MS);
    assert_eq!(limits.write_limit_bytes, old_limits.write_limit_bytes + 2 * GIB);
    assert_eq!(harness.get_listing(0).reserved_bytes, GIB);
}

#[test]
fn a_rejected_purchase_changes_no_bucket() {
    let mut harness = create_harness();
    harness.create_buckets(PAYER, 1..2, [0, 1, 2]);
    let before = [0, 1].map(|index| harness.get_agreement(index));
    let both = Purchase { buckets: [0, 1, 1].map(get_bucket_id).into(), ..create_purchase(0, 6, 0) };
    let mut purchase = |sender, purchase| harness.execute_action(sender, MarketAction::Purchase(purchase));
    assert!(matches!(purchase(PAYER, both), Err(MarketRejection::PlanTooLarge { .. })));
    assert!(matches!(purchase(get_operator(0), create_purchase(0, 2, 0)), Err(MarketRejection::NotPayer { .. })));
    let endless = Purchase { min_paid_until_ms: u64::MAX, ..create_purchase(0, 0, 0) };
    assert!(matches!(purchase(PAYER, endless), Err(MarketRejection::TermTooLong { .. })));
    assert_eq!([0, 1].map(|index| harness.get_agreement(index)), before);

    harness.execute_action(PAYER, MarketAction::Purchase(create_purchase(0, 9, 0))).unwrap();
    assert_eq!(harness.get_listing(0).reserved_bytes, 10 * GIB);
}

#[test]
fn a_repair_takes_an_expensive_provider_only_as_the_last_choice() {
    for (capacity_gib, expected_index) in [(10, 4), (0, 3)] {
        let mut harness = create_harness();
        for (index, offer) in [(3, create_offer(3, 10)), (4, create_offer(2, capacity_gib)), (5, create_offer(1, 0))] {
            harness.publish_offer(index, offer).unwrap();
        }
        harness.execute_action(get_operator(0), MarketAction::Exit { provider: get_provider(0) }).unwrap();
        assert_eq!(harness.activate_target(0).primaries, get_primaries([expected_index, 1, 2]));
    }
}

#[test]
fn a_migration_pays_the_prices_of_its_start_from_the_same_escrow() {
    let mut harness = create_harness();
    harness.publish_offer(3, create_offer(4, 10)).unwrap();
    let (bucket, primaries) = (get_bucket_id(0), Some(get_primaries([3, 1, 2])));
    harness.submit_request(VerifiedMigrationRequest { owner: OWNER, bucket, epoch: 1, primaries }).unwrap();
    harness.publish_offer(3, create_offer(50, 10)).unwrap();
    harness.advance_days(1);
    harness.activate_target(0);
    assert_eq!(harness.get_agreement(0).limits.paid_until_ms, harness.time_ms + 15 * DAY_MS);
    harness.advance_days(100);
    let earnings = [0, 1, 3].map(|index| harness.get_listing(index).finances.earnings);
    assert_eq!(earnings, [1, 16, 60].map(|day_count| DAILY_RATE * day_count));
}

#[test]
fn only_a_primary_closes_a_bucket_and_only_after_the_grace_period() {
    let mut harness = create_harness();
    let close_bucket = |harness: &mut Harness, index| {
        let action = MarketAction::Close { provider: get_provider(index), buckets: vec![get_bucket_id(0); 2] };
        harness.execute_action(get_operator(index), action).unwrap();
        harness.get_agreement(0).is_closed
    };
    harness.advance_days(INITIAL_DAY_COUNT + 29);
    assert!(!close_bucket(&mut harness, 0));
    harness.advance_days(1);
    assert!(!close_bucket(&mut harness, 3));
    assert!(close_bucket(&mut harness, 0));
    assert!(harness.get_listing(1).custody.is_empty());

    let (bucket, primaries) = (get_bucket_id(0), Some(get_primaries([3, 1, 2])));
    let result = harness.execute_action(PAYER, MarketAction::Purchase(create_purchase(0, 0, 100)));
    assert_eq!(result, Err(MarketRejection::Closed { bucket }));
    let result = harness.submit_request(VerifiedMigrationRequest { owner: OWNER, bucket, epoch: 1, primaries });
    assert!(result.unwrap_err().contains("was deleted"));
}

#[test]
fn a_ledger_outage_extends_the_grace_period() {
    let mut harness = create_harness();
    let close_bucket = |harness: &mut Harness| {
        let action = MarketAction::Close { provider: get_provider(0), buckets: vec![get_bucket_id(0)] };
        harness.execute_action(get_operator(0), action).unwrap();
        harness.get_agreement(0).is_closed
    };
    harness.advance_days(INITIAL_DAY_COUNT + 28);
    harness.add_outage(10);
    assert!(!close_bucket(&mut harness));
    harness.advance_days(1);
    assert!(!close_bucket(&mut harness));
    harness.advance_days(1);
    assert!(close_bucket(&mut harness));
}
