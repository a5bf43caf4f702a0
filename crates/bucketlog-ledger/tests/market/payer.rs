//! Nobody else can raise what a payer pays.

use bucketlog_ledger::state::{Command, MarketRejection, Outcome, VerifiedMigrationRequest};
use bucketlog_proof::Credits;
use bucketlog_proof::market::{DAY_MS, Delegation, MarketAction, Purchase, Renewal};
use bucketlog_proof::market::{MarketOperation, RENEWAL_NONCE_WINDOW};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::harness::*;

/// What the initial plan costs at three providers with price factor 1.
pub const MONTHLY_COST: Credits = Credits::from_millis(90);

impl Harness {
    /// Returns each bucket's result.
    pub fn renew_buckets(
        &mut self,
        sender: bucketlog_proof::PublicKey,
        purchase: Purchase,
        max_monthly_cost: Option<Credits>,
    ) -> Vec<Result<(), String>> {
        match self
            .apply_command(&self.build_command(sender, MarketAction::Renew(Renewal { purchase, max_monthly_cost })))
        {
            Ok(Outcome::Items(results)) => results,
            result => panic!("unexpected result: {result:?}"),
        }
    }

    /// Returns what the payer pays to extend bucket 0 until `end_day`.
    pub fn pay_until(&mut self, end_day: u64) -> Result<Credits, MarketRejection> {
        let balance = self.get_balance(PAYER);
        self.execute_action(PAYER, MarketAction::Purchase(create_purchase(0, 0, end_day)))?;
        Ok(balance.saturating_sub(self.get_balance(PAYER)))
    }

    pub fn get_end_day(&self, bucket_index: u32) -> u64 {
        (self.get_agreement(bucket_index).limits.paid_until_ms - START_TIME_MS) / DAY_MS
    }

    pub fn move_as_owner(&mut self, indexes: [u8; 3]) {
        let (epoch, primaries) = (self.get_entry(0).migration.latest_epoch + 1, Some(get_primaries(indexes)));
        if self
            .submit_request(VerifiedMigrationRequest { owner: OWNER, bucket: get_bucket_id(0), epoch, primaries })
            .is_ok()
        {
            self.finish_migration(0);
        }
    }
}

#[test]
fn owners_larger_plan_shortens_the_renewed_term_and_does_not_raise_its_cost() {
    let mut harness = Harness::with_bucket();
    // This plan costs 5 times as much.
    harness.execute_action(OWNER, MarketAction::Purchase(create_purchase(0, 7, 0))).unwrap();
    harness.advance_days(30);
    assert_eq!((harness.pay_until(61), harness.get_end_day(0)), (Ok(MONTHLY_COST), 31 + 6));
    assert_eq!(harness.pay_until(61), Ok(Credits::ZERO), "a repeated purchase buys nothing more");

    assert_eq!(harness.renew_buckets(PAYER, create_purchase(0, 0, 61), Some(MONTHLY_COST * 5)), [Ok(())]);
    assert_eq!(harness.get_end_day(0), 61);
    assert_eq!(harness.pay_until(91), Ok(MONTHLY_COST), "the higher limit applied to one renewal");
}

#[test]
fn price_rise_is_paid_only_with_the_payers_consent() {
    let mut harness = Harness::with_bucket();
    harness.publish_offer(0, create_offer(4, 10)).unwrap();
    assert_eq!(harness.pay_until(31), Ok(Credits::ZERO));
    assert!(matches!(harness.pay_until(61), Err(MarketRejection::MonthlyCostTooHigh { .. })));
    for (limit, is_accepted) in [(MONTHLY_COST * 2 - Credits(1), false), (MONTHLY_COST * 2, true)] {
        assert_eq!(harness.renew_buckets(PAYER, create_purchase(0, 0, 61), Some(limit))[0].is_ok(), is_accepted);
    }
    assert_eq!((harness.pay_until(91), harness.get_end_day(0)), (Ok(MONTHLY_COST * 2), 91));
}

#[test]
fn payers_own_larger_plan_is_renewed_in_full() {
    let mut harness = Harness::with_bucket();
    harness.execute_action(PAYER, MarketAction::Purchase(create_purchase(0, 7, 0))).unwrap();
    assert_eq!((harness.pay_until(61), harness.get_end_day(0)), (Ok(MONTHLY_COST * 5), 61));
}

#[test]
fn no_actions_of_the_owner_and_the_providers_raise_the_payers_total() {
    for seed in 0..200 {
        let (mut harness, mut random) = (Harness::with_bucket(), StdRng::seed_from_u64(seed));
        let mut max_end_day = 31;
        for _ in 0..60 {
            let end_day = (harness.time_ms - START_TIME_MS) / DAY_MS + random.random_range(0..90);
            match random.random_range(0..6) {
                0 => harness.advance_days(random.random_range(1..20)),
                1 => harness
                    .publish_offer(random.random_range(0..6), create_offer(random.random_range(0..3), 10))
                    .unwrap(),
                2 => harness.move_as_owner([0, 1, 2].map(|index| index + 3 * random.random_range(0..2))),
                3 => {
                    let purchase = create_purchase(0, random.random_range(0..4), end_day);
                    harness.execute_action(OWNER, MarketAction::Purchase(purchase)).unwrap();
                }
                _ => {
                    _ = harness.pay_until(end_day);
                    max_end_day = end_day.max(max_end_day);
                }
            }
            let total = INITIAL_BALANCE.saturating_sub(harness.get_balance(PAYER));
            assert!(total <= DAILY_RATE * 3 * max_end_day, "seed {seed}: {total} credits for {max_end_day} days");
        }
    }
}

#[test]
fn each_bucket_of_a_renewal_fails_alone() {
    let mut harness = Harness::with_bucket();
    harness.create_buckets(PAYER, 1..4, [3, 4, 5]);
    harness.create_buckets(OWNER, 4..5, [3, 4, 5]);
    harness.publish_offer(0, create_offer(2, 10)).unwrap();
    let buckets = [0, 1, 1, 9, 4, 2, 3].map(get_bucket_id).into();
    let results = harness.renew_buckets(
        PAYER,
        Purchase { buckets, max_cost: MONTHLY_COST * 2, ..create_purchase(0, 0, 61) },
        None,
    );
    let expected = ["above the limit", "", "listed twice", "does not exist", "can pay for it", "", "max_cost"];
    for (result, expected) in results.into_iter().zip(expected) {
        assert!(
            result.as_ref().map_or_else(|reason| reason.contains(expected), |()| expected.is_empty()),
            "{result:?}"
        );
    }
    assert_eq!([0, 1, 2, 3, 4].map(|index| harness.get_end_day(index)), [31, 61, 61, 31, 31]);
}

#[test]
fn renewals_take_effect_once_in_any_order_within_the_nonce_window() {
    let mut harness = Harness::with_offers();
    harness.create_buckets(PAYER, 0..4, [0, 1, 2]);
    harness.apply_command(&Command::SetRetention { retention_ms: 1000 }).unwrap();
    let renew_bucket = |harness: &mut Harness, nonce, index| {
        let action = MarketAction::Renew(Renewal { purchase: create_purchase(index, 0, 90), max_monthly_cost: None });
        let operation = MarketOperation { nonce, request_id: 0, action };
        harness.apply_command(&Command::Market { sender: PAYER, operation }).ok()
    };
    let renewed = Some(Outcome::Items(vec![Ok(())]));
    assert_eq!(renew_bucket(&mut harness, RENEWAL_NONCE_WINDOW, 3), None);
    assert_eq!(renew_bucket(&mut harness, 2, 2), renewed);
    harness.run_heartbeats(3000, &[]);
    assert_eq!(renew_bucket(&mut harness, 2, 2), Some(Outcome::Applied));
    assert_eq!(renew_bucket(&mut harness, 2, 3), None);
    assert_eq!(renew_bucket(&mut harness, 0, 0), renewed);
    assert_eq!(renew_bucket(&mut harness, 1, 1), renewed);
    harness.run_heartbeats(3000, &[]);
    assert_eq!(renew_bucket(&mut harness, 2, 2), None);
    assert_eq!(renew_bucket(&mut harness, 3, 3), renewed);
}

#[test]
fn accepted_prices_follow_their_primaries_when_the_owner_reorders_them() {
    let mut harness = Harness::with_offers();
    for (index, price_factor) in [(0, 4), (3, 2), (4, 4)] {
        harness.publish_offer(index, create_offer(price_factor, 10)).unwrap();
    }
    harness.create_buckets(PAYER, 0..1, [0, 1, 2]);
    harness.delegate_bucket(0, 1, Some(Delegation { manager: PAYER, operators: None })).unwrap();
    let accepted_cost = harness.get_agreement(0).get_monthly_cost();
    harness.move_as_owner([3, 1, 0]);
    // The payer replaces provider 0 by one with equal prices, which accepts no higher cost.
    let primaries = Some(get_primaries([3, 1, 4]));
    harness
        .submit_request(VerifiedMigrationRequest { owner: PAYER, bucket: get_bucket_id(0), epoch: 2, primaries })
        .unwrap();
    harness.finish_migration(0);
    harness.pay_until(61).unwrap();
    let cost = INITIAL_BALANCE - harness.get_balance(PAYER);
    assert!((accepted_cost * 2..=accepted_cost * 61 / 30).contains(&cost), "{cost}");
}
