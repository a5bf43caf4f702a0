//! No account pays for what it has not agreed to, or is refunded another account's payment.

use bucketlog_ledger::state::MarketRejection;
use bucketlog_proof::market::{BucketFilter, DAY_MS, GIB, MarketAction, MarketAnswer, MarketQuery};
use bucketlog_proof::{BucketId, Credits, PublicKey};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::harness::*;
use crate::management::{MANAGER, create_delegation};
use crate::payer::MONTHLY_COST;

pub fn list_accepted_buckets(harness: &Harness, account: PublicKey) -> Vec<BucketId> {
    let query = MarketQuery::AcceptedBuckets(BucketFilter::new(account), BucketId([0; 32]));
    match harness.view().answer_market_query(&query) {
        Ok(MarketAnswer::AccountBuckets(page)) => page.buckets,
        answer => panic!("unexpected answer: {answer:?}"),
    }
}

#[test]
fn owners_larger_plan_for_an_expired_bucket_does_not_raise_the_payers_cost() {
    let mut harness = Harness::with_bucket();
    harness.advance_days(40);
    harness.execute_action(OWNER, MarketAction::Purchase(create_purchase(0, 7, 0))).unwrap();
    assert_eq!(harness.pay_until(100), Ok(MONTHLY_COST * 2));
}

#[test]
fn larger_plan_is_paid_for_at_least_30_days() {
    for day_count in [30, 40] {
        let mut harness = Harness::with_bucket();
        harness.advance_days(day_count);
        let amount = INITIAL_BALANCE - MONTHLY_COST * 4;
        harness.execute_action(OWNER, MarketAction::Transfer { recipient: PAYER, amount }).unwrap();
        // This plan costs 5 times as much.
        let raise = MarketAction::Purchase(create_purchase(0, 7, 0));
        let result = harness.execute_action(OWNER, raise.clone());
        assert!(matches!(result, Err(MarketRejection::InsufficientBalance { .. })), "{result:?}");
        assert_eq!(harness.get_listing(0).reserved_bytes, GIB);
        harness.execute_action(PAYER, raise).unwrap();
        assert_eq!((harness.get_listing(0).reserved_bytes, harness.get_end_day(0)), (7 * GIB, day_count + 30));
    }
}

#[test]
fn manager_renews_in_bulk_only_the_buckets_that_it_has_named_in_a_purchase() {
    let mut harness = Harness::with_bucket();
    harness.delegate_bucket(0, 1, create_delegation(None)).unwrap();
    harness.execute_action(OWNER, MarketAction::Purchase(create_purchase(0, 0, 40))).unwrap();
    assert_eq!(list_accepted_buckets(&harness, MANAGER), []);
    assert_eq!(list_accepted_buckets(&harness, PAYER), [get_bucket_id(0)]);
    assert_eq!(harness.renew_buckets(MANAGER, create_purchase(0, 0, 0), Some(MONTHLY_COST)), [Ok(())]);
    harness.delegate_bucket(0, 2, create_delegation(Some(&[3]))).unwrap();
    assert_eq!(list_accepted_buckets(&harness, MANAGER), [get_bucket_id(0)]);
}

#[test]
fn owners_renewal_pays_for_a_price_rise_only_within_its_limit() {
    let mut harness = Harness::with_bucket();
    harness.publish_offer(0, create_offer(4, 10)).unwrap();
    for (limit, is_accepted) in [(None, false), (Some(MONTHLY_COST * 2), true)] {
        assert_eq!(harness.renew_buckets(OWNER, create_purchase(0, 0, 32), limit)[0].is_ok(), is_accepted);
    }
}

#[test]
fn payers_migration_accepts_only_the_prices_of_the_joining_primaries() {
    let mut harness = Harness::with_offers();
    harness.create_buckets(MANAGER, 0..1, [0, 1, 2]);
    harness.delegate_bucket(0, 1, create_delegation(None)).unwrap();
    harness.publish_offer(3, create_offer(4, 10)).unwrap();
    for (signer, indexes) in [(OWNER, [0, 1, 3]), (MANAGER, [4, 1, 3])] {
        harness.request_as(signer, Some(indexes)).unwrap();
        harness.finish_migration(0);
    }
    let balance = harness.get_balance(MANAGER);
    assert_eq!(harness.renew_buckets(MANAGER, create_purchase(0, 0, 61), None), [Ok(())]);
    assert_eq!(balance - harness.get_balance(MANAGER), MONTHLY_COST);
}

#[test]
fn activation_keeps_the_prices_of_a_term_that_was_bought_during_the_migration() {
    let mut harness = Harness::with_bucket();
    harness.request_migration(1, Some([3, 1, 2])).unwrap();
    harness.publish_offer(1, create_offer(0, 10)).unwrap();
    harness.pay_until(360).unwrap();
    harness.finish_migration(0);
    assert_eq!(harness.get_end_day(0), 360);
}

#[test]
fn no_account_is_refunded_more_than_it_has_paid() {
    let accounts = [PAYER, OWNER, MANAGER];
    for seed in 0..200 {
        let (mut harness, mut random) = (Harness::with_offers(), StdRng::seed_from_u64(seed));
        let initial_balances = accounts.map(|account| harness.get_balance(account));
        harness.create_buckets(PAYER, 0..1, [0, 1, 2]);
        harness.delegate_bucket(0, 1, create_delegation(None)).unwrap();
        for _ in 0..12 {
            let end_day = (harness.time_ms - START_TIME_MS) / DAY_MS + random.random_range(0..400);
            let (account, index) = (accounts[random.random_range(0..3)], random.random_range(0..6));
            match random.random_range(0..5) {
                0 => harness.advance_days(random.random_range(1..40)),
                1 => harness.publish_offer(index, create_offer(random.random_range(0..3), 10)).unwrap(),
                2 => harness.move_as_owner([0, 1, 2].map(|index| index + 3 * random.random_range(0..2))),
                _ => {
                    let purchase = create_purchase(0, index.into(), end_day);
                    harness.renew_buckets(account, purchase, Some(Credits::from_whole(10)));
                }
            }
        }
        harness.delete_bucket(OWNER, 0).unwrap();
        for (account, initial_balance) in accounts.into_iter().zip(initial_balances) {
            assert!(harness.get_balance(account) <= initial_balance, "seed {seed}: {account}");
        }
    }
}

#[test]
fn manager_does_not_use_up_the_owners_migrations() {
    let mut harness = Harness::with_bucket();
    harness.delegate_bucket(0, 1, create_delegation(None)).unwrap();
    while harness.request_as(MANAGER, Some([3, 1, 2])).is_ok() {
        harness.request_as(MANAGER, None).unwrap();
    }
    assert_eq!(harness.request_as(OWNER, Some([4, 1, 2])), Ok(257));
}

#[test]
fn refund_is_what_each_account_has_paid_for_the_remaining_days() {
    // The owner's plan costs 5 times as much, so it also pays for the payer's 31 days.
    for (quota_gib, day_count, expected_days) in [(0, 10, [20, 69]), (0, 40, [0, 59]), (7, 10, [20, 20 * 4 + 69 * 5])] {
        let mut harness = Harness::with_bucket();
        harness.execute_action(OWNER, MarketAction::Purchase(create_purchase(0, quota_gib, 100))).unwrap();
        harness.advance_days(day_count);
        let balances = [PAYER, OWNER].map(|account| harness.get_balance(account));
        harness.delete_bucket(OWNER, 0).unwrap();
        let refunds = [harness.get_balance(PAYER) - balances[0], harness.get_balance(OWNER) - balances[1]];
        assert_eq!(refunds, expected_days.map(|count| DAILY_RATE * 3 * count));
    }
}

#[test]
fn refunded_credits_do_not_count_as_prepaid() {
    for sender in [PAYER, OWNER] {
        let mut harness = Harness::with_offers();
        let set_prices = |harness: &mut Harness, factor| {
            (0..3).for_each(|index| harness.publish_offer(index, create_offer(factor, 10)).unwrap());
        };
        set_prices(&mut harness, 2);
        harness.create_buckets(PAYER, 0..1, [0, 1, 2]);
        harness.pay_until(90).unwrap();
        set_prices(&mut harness, 1);
        assert_eq!(harness.renew_buckets(sender, create_purchase(0, 0, 100), Some(MONTHLY_COST * 2)), [Ok(())]);
        set_prices(&mut harness, 2);
        assert_eq!(harness.renew_buckets(PAYER, create_purchase(0, 0, 110), Some(MONTHLY_COST * 2)), [Ok(())]);
        assert_eq!(harness.get_end_day(0), 110);
    }
}

#[test]
fn renewal_in_the_grace_period_buys_as_many_days_as_it_has_used() {
    let mut harness = Harness::with_bucket();
    harness.advance_days(31 + 20);
    assert_eq!((harness.pay_until(52), harness.get_end_day(0)), (Ok(DAILY_RATE * 3 * 20), 71));
}

#[test]
fn plan_from_free_providers_reserves_capacity_elsewhere_only_for_twice_the_paid_days() {
    let mut harness = Harness::with_offers();
    (0..3).for_each(|index| harness.publish_offer(index, create_offer(0, 10)).unwrap());
    harness.create_buckets(OWNER, 0..1, [0, 1, 2]);
    harness.execute_action(OWNER, MarketAction::Purchase(create_purchase(0, 10, 0))).unwrap();
    harness.request_migration(1, Some([3, 4, 5])).unwrap();
    assert_eq!(harness.get_listing(3).reserved_bytes, 0);
    harness.finish_migration(0);
    assert_eq!(harness.get_listing(3).reserved_bytes, 0);
    harness.execute_action(OWNER, MarketAction::Purchase(create_purchase(0, 0, 2))).unwrap();
    for (day_count, expected) in [(3, 10 * GIB), (1, 0)] {
        harness.advance_days(day_count);
        assert_eq!(harness.get_listing(3).reserved_bytes, expected);
    }
    assert!(harness.get_agreement(0).is_kept());
}

#[test]
fn joining_provider_reserves_for_twice_the_days_that_the_escrow_pays_it() {
    for is_activated in [false, true] {
        let mut harness = Harness::with_bucket();
        harness.advance_days(21);
        // The escrow of 10 days pays this set for 5.
        harness.publish_offer(3, create_offer(4, 10)).unwrap();
        harness.request_migration(1, Some([3, 1, 2])).unwrap();
        if is_activated {
            harness.finish_migration(0);
        }
        for (day_count, expected) in [(0, GIB), (9, GIB), (1, 0)] {
            harness.advance_days(day_count);
            assert_eq!(harness.get_listing(3).reserved_bytes, if is_activated { expected } else { 0 });
        }
    }
}

#[test]
fn payers_monthly_renewals_keep_a_bucket_whose_owner_has_raised_the_plan() {
    let mut harness = Harness::with_bucket();
    harness.execute_action(OWNER, MarketAction::Purchase(create_purchase(0, 7, 0))).unwrap();
    for month in 1..4 {
        harness.advance_days(30);
        assert_eq!(harness.pay_until(31 + 30 * month), Ok(MONTHLY_COST));
    }
}
