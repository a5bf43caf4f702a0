//! Random operations create and destroy no credits, and providers' totals always match the agreements.

use std::collections::BTreeMap;

use bucketlog_ledger::state::{BucketEntry, Store, USAGE_REPORT_TIMEOUT_MS, VerifiedMigrationRequest};
use bucketlog_proof::market::{Agreement, DAY_MS, GIB, MarketAction, MarketAnswer, MarketConfig, MarketQuery, Plan};
use bucketlog_proof::{BucketId, BucketRecord, Credits, MigrationStep, Primaries, PublicKey};
use rand::rngs::StdRng;
use rand::seq::index::sample;
use rand::{RngExt, SeedableRng};

use crate::cases::apply_random_case;
use crate::harness::*;
use crate::management::{MANAGER, create_delegation};
use crate::migration::create_seal;

const SEED_COUNT: u64 = 200;
const STEP_COUNT: usize = 200;
const BUCKET_COUNT: u32 = 12;
const WRITE_DEBT_TABLE_ID: u8 = 217;
const BUYERS: [PublicKey; 3] = [PAYER, OWNER, MANAGER];

#[test]
fn credits_are_conserved() {
    for seed in 0..SEED_COUNT {
        println!("seed {seed}");
        let (mut harness, mut random) = (Harness::with_offers(), StdRng::seed_from_u64(seed));
        let mut reservations = ReservationModel::default();
        for _ in 0..STEP_COUNT {
            // The harness compares the sum of all rows with the issued credits after each command.
            apply_random_step(&mut harness, &mut random);
            check_totals(&harness, &mut reservations);
        }
        check_final_supply(&mut harness);
    }
}

#[test]
fn credits_are_conserved_through_moves_of_buckets_that_have_written_in_advance() {
    let mut debt_count = 0;
    for seed in 0..SEED_COUNT {
        println!("seed {seed}");
        let (mut harness, mut random) = (Harness::with_bucket(), StdRng::seed_from_u64(seed));
        let (mut reservations, mut byte_count) = (ReservationModel::default(), 0);
        harness.pay_until(1000).unwrap();
        for _ in 0..STEP_COUNT / 2 {
            let BucketEntry { record, migration, .. } = harness.get_entry(0);
            match (random.random_range(0..6), migration.target) {
                (0, _) => {
                    let mut offer = create_offer(random.random_range(0..3), 40);
                    offer.prices.storage_price = Credits::from_millis(random.random_range(10..40));
                    _ = harness.publish_offer(random.random_range(0..PROVIDER_COUNT), offer);
                }
                (1 | 2, Some(_)) => {
                    let mut seal = create_seal(&record);
                    byte_count =
                        random.random_range(0..harness.get_agreement(0).limits.write_limit_bytes).max(byte_count);
                    seal.checkpoint.byte_count = byte_count;
                    let old_limit_bytes = harness.get_agreement(0).limits.write_limit_bytes;
                    harness.activate_with_seal(0, seal);
                    let is_moved = harness.get_entry(0).record.primaries != record.primaries;
                    let min_limit_bytes = old_limit_bytes.min(byte_count + (4 << 20));
                    assert!(!is_moved || harness.get_agreement(0).limits.write_limit_bytes >= min_limit_bytes);
                }
                (1..4, None) => advance_migration(&mut harness, &mut random, 0),
                _ => apply_random_step(&mut harness, &mut random),
            }
            check_totals(&harness, &mut reservations);
            debt_count += u32::from(has_write_debt(&harness));
        }
        _ = harness.close_bucket(OWNER, 0);
        assert!(!has_write_debt(&harness));
        check_final_supply(&mut harness);
    }
    assert!(debt_count > 200, "{debt_count}");
}

fn has_write_debt(harness: &Harness) -> bool {
    let key = [&[WRITE_DEBT_TABLE_ID][..], &get_bucket_id(0).0].concat();
    harness.view().store.get(&key).unwrap().is_some()
}

#[test]
fn credits_are_conserved_through_disputes_and_challenges() {
    let mut history = String::new();
    for seed in 0..SEED_COUNT / 4 {
        println!("seed {seed}");
        let (mut harness, mut random) = (Harness::with_offers(), StdRng::seed_from_u64(seed));
        let mut reservations = ReservationModel::default();
        for _ in 0..STEP_COUNT {
            apply_random_step(&mut harness, &mut random);
            if let Some(entry) =
                harness.view().get_bucket(&get_bucket_id(random.random_range(0..BUCKET_COUNT))).unwrap()
            {
                apply_random_case(&mut harness, &mut random, entry.record);
            }
            check_totals(&harness, &mut reservations);
        }
        // Every case reaches its deadline.
        harness.run_heartbeats(500_000, &[]);
        check_final_supply(&mut harness);
        history += &format!("{:?}", harness.view().list_records(0..u64::MAX).unwrap());
    }
    for name in [
        "LapsedReceipt",
        "Dismissed",
        "Equivocation",
        "ChallengePassed",
        "FailedChallenge",
        "LossDeclared",
        "Decision",
        "Activated",
        "Closed",
    ] {
        assert!(history.contains(name), "no seed produced the record {name}");
    }
}

/// What the buyers of bucket 0 have paid, according to their balances alone.
#[derive(Default)]
struct PaymentModel {
    net_payments: [Credits; 3],
    /// What each buyer has paid for each day. It holds only while no price changes.
    days: BTreeMap<u64, [Credits; 3]>,
}

impl PaymentModel {
    /// Runs `step`, in which only the buyer `sender_index` may pay, and at most `max_cost`. Returns the refunds.
    fn check_step(
        &mut self,
        harness: &mut Harness,
        (sender_index, max_cost): (usize, Credits),
        step: impl FnOnce(&mut Harness),
    ) -> [Credits; 3] {
        let balances = BUYERS.map(|account| harness.get_balance(account));
        step(harness);
        let refunds = std::array::from_fn(|index| {
            let balance = harness.get_balance(BUYERS[index]);
            let (cost, refund) = (balances[index].saturating_sub(balance), balance.saturating_sub(balances[index]));
            assert!(cost <= if index == sender_index { max_cost } else { Credits::ZERO }, "buyer {index} paid {cost}");
            assert!(refund <= self.net_payments[index], "buyer {index} got {refund}");
            self.net_payments[index] = self.net_payments[index] + cost - refund;
            refund
        });
        let days = harness.get_day()..harness.get_end_day(0);
        let daily_cost = harness.get_agreement(0).escrow / days.end.saturating_sub(days.start).max(1);
        for day in days {
            let payments = self.days.entry(day).or_default();
            payments[sender_index] += daily_cost.saturating_sub(payments.iter().copied().sum());
        }
        refunds
    }
}

impl Harness {
    pub fn get_day(&self) -> u64 {
        (self.time_ms - START_TIME_MS) / DAY_MS
    }
}

#[test]
fn each_buyer_pays_within_its_limits_and_is_refunded_its_own_payments() {
    let mut refund_counts = [0; 3];
    for seed in 0..2 * SEED_COUNT {
        println!("seed {seed}");
        let (mut harness, mut random) = (Harness::with_offers(), StdRng::seed_from_u64(seed));
        let (mut model, has_fixed_prices) = (PaymentModel::default(), seed % 2 == 0);
        model.check_step(&mut harness, (0, DAILY_RATE * 3 * 31), |harness| {
            _ = harness.create_buckets(PAYER, 0..1, [0, 1, 2])
        });
        harness.delegate_bucket(0, 1, create_delegation(None)).unwrap();
        for _ in 0..30 {
            let (sender_index, index) = (random.random_range(0..3), random.random_range(0..PROVIDER_COUNT));
            let mut purchase =
                create_purchase(0, random.random_range(0..3), harness.get_day() + random.random_range(0..200));
            purchase.max_cost = Credits::from_millis(random.random_range(0..2000));
            let limit = Credits::from_millis(random.random_range(0..400));
            // A larger plan is bought for at least 30 days.
            let day_count = ((purchase.min_paid_until_ms - harness.time_ms) / DAY_MS).max(30);
            let day_count = day_count.max(harness.get_end_day(0).saturating_sub(harness.get_day()));
            let action_index = random.random_range(0..8);
            let max_cost = match action_index {
                0..3 => purchase.max_cost.min((limit / 30 + Credits(3)) * day_count),
                3 => purchase.max_cost,
                _ => Credits::ZERO,
            };
            model.check_step(&mut harness, (sender_index, max_cost), |harness| match action_index {
                0..3 => _ = harness.renew_buckets(BUYERS[sender_index], purchase, Some(limit)),
                3 => _ = harness.execute_action(BUYERS[sender_index], MarketAction::Purchase(purchase)),
                4 if !has_fixed_prices => {
                    harness.publish_offer(index, create_offer(random.random_range(0..4), 10)).unwrap()
                }
                5 | 6 => advance_migration(harness, &mut random, 0),
                _ => harness.advance_days(random.random_range(1..40)),
            });
        }
        let refunds =
            model.check_step(&mut harness, (0, Credits::ZERO), |harness| _ = harness.delete_bucket(OWNER, 0).unwrap());
        for (index, refund) in refunds.into_iter().enumerate().filter(|_| has_fixed_prices) {
            let expected: Credits =
                model.days.range(harness.get_day() + 1..).map(|(_, payments)| payments[index]).sum();
            assert!(refund.0.abs_diff(expected.0) < 100, "buyer {index} got {refund}, expected {expected}");
            refund_counts[index] += u32::from(refund > Credits::ZERO);
        }
        check_final_supply(&mut harness);
    }
    assert!(refund_counts.iter().all(|count| *count > 20), "{refund_counts:?}");
}

#[test]
fn payer_without_a_monthly_limit_pays_at_most_its_initial_rate() {
    let mut payment_count = 0;
    for seed in 0..SEED_COUNT {
        let (mut harness, mut random) = (Harness::with_bucket(), StdRng::seed_from_u64(seed));
        harness.delegate_bucket(0, 1, create_delegation(None)).unwrap();
        let mut max_end_day = 31;
        for _ in 0..40 {
            let (day, index) = (harness.get_day(), random.random_range(0..PROVIDER_COUNT));
            let (end_day, balance) = (day + random.random_range(30..90), harness.get_balance(PAYER));
            match random.random_range(0..7) {
                0 => harness.advance_days(random.random_range(1..40)),
                1 => harness.publish_offer(index, create_offer(random.random_range(0..4), 10)).unwrap(),
                2 | 3 => advance_migration(&mut harness, &mut random, 0),
                4 => {
                    let sender = [OWNER, MANAGER, get_provider(index)][random.random_range(0..3)];
                    harness.renew_buckets(sender, create_purchase(0, index.into(), end_day), Some(INITIAL_BALANCE));
                }
                _ => {
                    harness.renew_buckets(PAYER, create_purchase(0, 0, end_day), None);
                    let cost = balance.saturating_sub(harness.get_balance(PAYER));
                    assert!(cost <= DAILY_RATE * 3 * (end_day.max(max_end_day) - day), "seed {seed}: {cost}");
                    max_end_day = max_end_day.max(end_day);
                    payment_count += u32::from(cost > Credits::ZERO);
                }
            }
            assert!(INITIAL_BALANCE - harness.get_balance(PAYER) <= DAILY_RATE * 3 * max_end_day, "seed {seed}");
        }
    }
    assert!(payment_count > 200, "{payment_count}");
}

/// Lets all terms end, and settles each provider.
fn check_final_supply(harness: &mut Harness) {
    let is_held = |index| {
        let answer = harness.view().answer_market_query(&MarketQuery::HeldRefund(get_bucket_id(index)));
        answer.unwrap() != MarketAnswer::HeldRefund(Credits::ZERO)
    };
    if (0..BUCKET_COUNT).any(is_held) {
        harness.run_heartbeats(USAGE_REPORT_TIMEOUT_MS + 1000, &[]);
    }
    for account in
        BUYERS.into_iter().chain((0..PROVIDER_COUNT).flat_map(|index| [get_operator(index), get_provider(index)]))
    {
        let answer = harness.view().answer_market_query(&MarketQuery::Statement(account, 0));
        assert!(matches!(&answer, Ok(MarketAnswer::Statement(statement)) if statement.is_reconciled()), "{answer:?}");
    }
    harness.advance_days(4000);
    (0..PROVIDER_COUNT).for_each(|index| harness.publish_offer(index, create_offer(1, 1)).unwrap());
    let supply = harness.view().get_supply().unwrap();
    assert_eq!((supply.escrow, supply.held), (Credits::ZERO, Credits::ZERO), "every payment has a recipient");
    let MarketConfig { allocations, .. } = &*harness.view().summary.market.config;
    assert!(supply.issued <= allocations.iter().map(|allocation| allocation.credits).sum());
}

fn apply_random_step(harness: &mut Harness, random: &mut StdRng) {
    let index = random.random_range(0..PROVIDER_COUNT);
    let (provider, operator) = (get_provider(index), get_operator(index));
    let [sender, recipient] = [(); 2].map(|()| [PAYER, OWNER, operator, provider][random.random_range(0..4)]);
    let amount = Credits(random.random::<u64>().into()) / (1 << random.random_range(18..50));
    let bucket_index = random.random_range(0..BUCKET_COUNT);
    let (sender, action) = match random.random_range(0..165) {
        0..15 => return harness.advance_days(random.random_range(1..15)),
        100..140 => return advance_migration(harness, random, bucket_index),
        140..143 => return harness.run_heartbeats(4000, &[]),
        143 => return drop(harness.delete_bucket(OWNER, bucket_index)),
        144..148 => {
            let delegation = create_delegation(None).filter(|_| random.random_bool(0.8));
            return drop(harness.delegate_bucket(bucket_index, random.random_range(0..10), delegation));
        }
        148..155 => {
            let end_day = (harness.time_ms - START_TIME_MS) / DAY_MS + random.random_range(0..60);
            let mut purchase = create_purchase(0, random.random_range(0..3), end_day);
            purchase.buckets = (0..BUCKET_COUNT).map(get_bucket_id).collect();
            let sender = if random.random_bool(0.3) { MANAGER } else { sender };
            return drop(harness.renew_buckets(sender, purchase, Some(amount).filter(|amount| amount.0 % 2 > 0)));
        }
        155..164 => {
            let [quota_bytes, monthly_write_bytes] = [(); 2].map(|()| random.random_range(0..3 * GIB));
            return drop(harness.lower_plan(sender, bucket_index, Plan { quota_bytes, monthly_write_bytes }));
        }
        164 => return drop(harness.close_bucket(OWNER, bucket_index)),
        15..30 => {
            let primaries = draw_providers(random);
            return drop(harness.create_buckets(sender, bucket_index..BUCKET_COUNT.min(bucket_index + 2), primaries));
        }
        30..40 => (sender, MarketAction::Transfer { recipient, amount }),
        40..45 => (operator, MarketAction::Stake { provider, amount }),
        45..55 => {
            (operator, MarketAction::Withdraw { provider, amount: Some(amount).filter(|amount| amount.0 % 4 > 0) })
        }
        55..65 => {
            let offer = create_offer(random.random_range(0..50), random.random_range(0..40));
            (operator, MarketAction::PublishOffer { provider, offer })
        }
        65 => (operator, MarketAction::Exit { provider }),
        66 => (operator, MarketAction::Close { provider, buckets: (0..BUCKET_COUNT).map(get_bucket_id).collect() }),
        67..70 => (operator, MarketAction::Unstake { provider }),
        _ => {
            let end_day = (harness.time_ms - START_TIME_MS) / DAY_MS + random.random_range(0..60);
            let purchase = create_purchase(bucket_index, random.random_range(0..5), end_day);
            (sender, MarketAction::Purchase(purchase))
        }
    };
    let command = harness.build_command(sender, action);
    for _ in 0..random.random_range(1..=2) {
        _ = harness.apply_command(&command);
    }
}

fn draw_providers(random: &mut StdRng) -> [u8; 3] {
    let indexes = sample(random, PROVIDER_COUNT.into(), 3);
    std::array::from_fn(|position| indexes.index(position) as u8)
}

/// Requests, cancels, seals, activates or confirms a migration. The ledger may reject the step.
fn advance_migration(harness: &mut Harness, random: &mut StdRng, bucket_index: u32) {
    let bucket = get_bucket_id(bucket_index);
    let Some(BucketEntry { record, migration, .. }) = harness.view().get_bucket(&bucket).unwrap() else { return };
    let (epoch, primaries) = match (random.random_range(0..6), migration.target) {
        (0..3, Some(_)) => {
            let listings = harness.view().list_listings().unwrap();
            harness.activate_target(bucket_index);
            for (old, new) in listings.into_iter().zip(harness.view().list_listings().unwrap()) {
                assert!(new.reserved_bytes <= old.reserved_bytes.max(new.offer.unwrap().capacity_bytes));
            }
            return;
        }
        (3, Some(_)) => {
            return harness.report_step(record.primaries.0[0], MigrationStep::PostSeal(create_seal(&record)));
        }
        (4, Some(target)) => (target.epoch, None),
        (0, None) => {
            return harness.report_step(record.primaries.0[0], MigrationStep::Confirm { bucket, epoch: record.epoch });
        }
        _ => (migration.latest_epoch + 1, Some(get_primaries(draw_providers(random)))),
    };
    let owner = if random.random_bool(0.2) { MANAGER } else { OWNER };
    _ = harness.submit_request(VerifiedMigrationRequest { owner, bucket, epoch, primaries });
}

/// Each bucket's primaries, and the day on which its reservation ends if that precedes the end of its grace period.
#[derive(Default)]
struct ReservationModel(BTreeMap<BucketId, (Primaries, Option<u64>)>);

impl ReservationModel {
    /// Applies the bucket's state after a step, and returns true if it must reserve its quota.
    fn update_bucket(&mut self, record: &BucketRecord, agreement: &Agreement) -> bool {
        let (primaries, end_day) = self.0.entry(record.bucket).or_insert((record.primaries, None));
        if std::mem::replace(primaries, record.primaries) != record.primaries {
            *end_day = Some(0);
        }
        let day = agreement.time_ms / DAY_MS;
        let min_end_day = day + 2 * (agreement.limits.paid_until_ms / DAY_MS).saturating_sub(day);
        *end_day = end_day.map(|end_day| end_day.max(min_end_day)).filter(|day| day * DAY_MS < agreement.kept_until_ms);
        agreement.is_kept() && end_day.is_none_or(|end_day| day < end_day)
    }
}

/// Compares each provider's incrementally maintained totals with a sum over all buckets.
fn check_totals(harness: &Harness, reservations: &mut ReservationModel) {
    let view = harness.view();
    let period_ms = view.summary.market.config.billing_period_ms.get();
    for listing in view.list_listings().unwrap() {
        let (mut rate, mut reserved_bytes, mut bucket_count) = (Credits::ZERO, 0, 0);
        for entry in (0..BUCKET_COUNT).filter_map(|index| view.get_bucket(&get_bucket_id(index)).unwrap()) {
            let agreement = view.get_agreement(&entry.record.bucket).unwrap().unwrap();
            let index = entry.record.primaries.get_index(&listing.id()).ok();
            if let Some(index) = index.filter(|_| agreement.is_paid()) {
                rate += agreement.prices[index].get_rate(&agreement.plan, period_ms);
            }
            bucket_count += u64::from(index.is_some() && !agreement.is_closed);
            assert!(!(agreement.is_closed && agreement.is_kept()));
            let is_reserved = reservations.update_bucket(&entry.record, &agreement) && index.is_some();
            reserved_bytes += if is_reserved { agreement.plan.quota_bytes } else { 0 };
        }
        assert_eq!((listing.monthly_income, listing.reserved_bytes), (rate * 30, reserved_bytes));
        assert_eq!(listing.custody.primary_count, bucket_count);
    }
}
