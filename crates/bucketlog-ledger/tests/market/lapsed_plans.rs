//! A bucket whose payer keeps paying stays writable after its owner's larger plan, at no further cost to the payer.

use bucketlog_proof::Credits;
use bucketlog_proof::market::{GIB, MarketAction, MarketAnswer, MarketQuery, Renewal};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::harness::*;
use crate::payer::MONTHLY_COST;
use crate::plans::INITIAL_PLAN;

const TERM_DAYS: u64 = 60;

impl Harness {
    fn with_large_offers() -> Self {
        let mut harness = Self::with_bucket();
        (0..PROVIDER_COUNT).for_each(|index| harness.publish_offer(index, create_offer(1, 10_000)).unwrap());
        harness
    }

    /// Renews bucket 0 as the daemon does, and completes a reduction with `live_bytes`. Returns true after one.
    fn renew_if_due(&mut self, live_bytes: u64) -> bool {
        let (purchase, mut is_reduced) = (create_purchase(0, 0, self.get_day() + TERM_DAYS), false);
        for _ in 0..2 {
            let query = MarketQuery::Renewal(PAYER, Renewal { purchase: purchase.clone(), max_monthly_cost: None });
            let Ok(MarketAnswer::Renewal(quotes)) = self.view().answer_market_query(&query) else { panic!("no quote") };
            if self.get_end_day(0) < self.get_day() + TERM_DAYS / 2 && quotes[0].as_ref().unwrap().is_changed {
                assert_eq!(self.renew_buckets(PAYER, purchase.clone(), None), [Ok(())]);
            }
            if self.get_entry(0).migration.target.is_some() {
                self.activate_with_usage(1, live_bytes, 0);
                is_reduced = true;
            }
        }
        is_reduced
    }
}

#[test]
fn bucket_that_fits_the_payers_plan_stays_writable_whatever_plans_its_owner_buys() {
    for seed in 0..60 {
        let (mut harness, mut random) = (Harness::with_large_offers(), StdRng::seed_from_u64(seed));
        for day in 0..330 {
            match random.random_range(0..40) {
                _ if day >= 200 => {}
                0 | 1 => {
                    let quota_gib = [2, 3, 7, 50, 2048][random.random_range(0..5)];
                    let purchase = create_purchase(0, quota_gib, day + random.random_range(0..70));
                    harness.execute_action(OWNER, MarketAction::Purchase(purchase)).unwrap();
                }
                2 if harness.get_agreement(0).plan != INITIAL_PLAN => {
                    harness.lower_plan(OWNER, 0, INITIAL_PLAN).unwrap();
                    harness.activate_with_usage(1, GIB / 2, 0);
                }
                _ => {}
            }
            harness.renew_if_due(GIB / 2);
            assert!(harness.get_end_day(0) > day, "seed {seed}: the bucket is unpaid on day {day}");
            let total = INITIAL_BALANCE.saturating_sub(harness.get_balance(PAYER));
            assert!(total <= DAILY_RATE * 3 * (day + TERM_DAYS), "seed {seed}: {total} credits on day {day}");
            harness.advance_days(1);
        }
        harness.renew_if_due(GIB / 2);
        assert_eq!(harness.get_agreement(0).plan, INITIAL_PLAN, "seed {seed}");
        assert!(harness.get_end_day(0) >= 330 + TERM_DAYS / 10, "seed {seed}: {}", harness.get_end_day(0));
    }
}

#[test]
fn term_recovers_after_a_long_stay_at_higher_prices() {
    let mut harness = Harness::with_bucket();
    (3..6).for_each(|index| harness.publish_offer(index, create_offer(3, 10)).unwrap());
    harness.move_as_owner([3, 4, 5]);
    for _ in 0..100 {
        harness.advance_days(1);
        harness.renew_if_due(0);
    }
    harness.move_as_owner([0, 1, 2]);
    harness.renew_if_due(0);
    assert!(harness.get_end_day(0) >= 100 + TERM_DAYS / 10, "{}", harness.get_end_day(0));
}

#[test]
fn plan_that_cannot_shrink_opens_one_epoch_a_day_and_one_that_the_payer_accepts_none() {
    let mut harness = Harness::with_large_offers();
    harness.execute_action(OWNER, MarketAction::Purchase(create_purchase(0, 7, 0))).unwrap();
    harness.advance_days(31);
    assert_eq!(harness.renew_buckets(PAYER, create_purchase(0, 0, 35), Some(MONTHLY_COST * 5)), [Ok(())]);
    assert_eq!(harness.get_entry(0).migration.target, None);
    assert_eq!([(); 2].map(|()| harness.renew_if_due(7 * GIB)), [true, false]);
    assert_eq!(harness.get_entry(0).record.epoch, 1);
    harness.advance_days(1);
    assert!(harness.renew_if_due(GIB));
    assert_eq!(harness.get_agreement(0).plan, INITIAL_PLAN);
}

#[test]
fn owner_who_lowers_its_plan_gets_its_whole_payment_back_but_one_day() {
    let mut harness = Harness::with_bucket();
    harness.pay_until(360).unwrap();
    let balance = harness.get_balance(PAYER);
    harness.execute_action(OWNER, MarketAction::Purchase(create_purchase(0, 7, 0))).unwrap();
    harness.lower_plan(OWNER, 0, INITIAL_PLAN).unwrap();
    harness.activate_with_usage(1, 0, 0);
    let (owner_cost, notice_cost) = (INITIAL_BALANCE - harness.get_balance(OWNER), DAILY_RATE * 3 * 4);
    assert_eq!((harness.get_balance(PAYER) - balance, owner_cost), (Credits::ZERO, notice_cost));
}

#[test]
fn repeated_creation_of_a_deleted_bucket_is_rejected() {
    let mut harness = Harness::with_bucket();
    harness.delete_bucket(OWNER, 0).unwrap();
    let reason = harness.create_buckets(PAYER, 0..1, [0, 1, 2]).remove(0);
    assert!(reason.as_ref().is_some_and(|reason| reason.contains("deleted")), "{reason:?}");
}
