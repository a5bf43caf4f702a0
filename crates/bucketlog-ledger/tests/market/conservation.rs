//! Random operations create and destroy no credits, and providers' totals always match the agreements.

use bucketlog_proof::Credits;
use bucketlog_proof::market::{DAY_MS, MarketAction, MarketConfig};
use rand::rngs::StdRng;
use rand::seq::index::sample;
use rand::{RngExt, SeedableRng};

use crate::harness::*;

const SEED_COUNT: u64 = 200;
const STEP_COUNT: usize = 200;
const BUCKET_COUNT: u32 = 12;

#[test]
fn credits_are_conserved() {
    for seed in 0..SEED_COUNT {
        println!("seed {seed}");
        let (mut harness, mut random) = (Harness::with_offers(), StdRng::seed_from_u64(seed));
        for _ in 0..STEP_COUNT {
            // The harness compares the sum of all rows with the issued credits after each command.
            apply_random_step(&mut harness, &mut random);
            check_totals(&harness);
        }
        harness.advance_days(4000);
        (0..PROVIDER_COUNT).for_each(|index| harness.publish_offer(index, create_offer(1, 1)).unwrap());
        let supply = harness.view().get_supply().unwrap();
        assert_eq!((supply.escrow, supply.held), (Credits::ZERO, Credits::ZERO), "every payment has a recipient");
        let MarketConfig { allocations, .. } = &*harness.view().summary.market.config;
        assert!(supply.issued <= allocations.iter().map(|allocation| allocation.credits).sum());
    }
}

fn apply_random_step(harness: &mut Harness, random: &mut StdRng) {
    let index = random.random_range(0..PROVIDER_COUNT);
    let (provider, operator) = (get_provider(index), get_operator(index));
    let [sender, recipient] = [(); 2].map(|()| [PAYER, OWNER, operator, provider][random.random_range(0..4)]);
    let amount = Credits(random.random::<u64>().into()) / (1 << random.random_range(18..50));
    let bucket_index = random.random_range(0..BUCKET_COUNT);
    let (sender, action) = match random.random_range(0..100) {
        0..15 => return harness.advance_days(random.random_range(1..15)),
        15..30 => {
            let indexes = sample(random, PROVIDER_COUNT.into(), 3);
            let primaries = std::array::from_fn(|position| indexes.index(position) as u8);
            return drop(harness.create_buckets(sender, bucket_index..BUCKET_COUNT.min(bucket_index + 2), primaries));
        }
        30..40 => (sender, MarketAction::Transfer { recipient, amount }),
        40..45 => (operator, MarketAction::Stake { provider, amount }),
        45..55 => (operator, MarketAction::Withdraw { provider, amount }),
        55..65 => {
            let offer = create_offer(random.random_range(0..50), random.random_range(0..40));
            (operator, MarketAction::PublishOffer { provider, offer })
        }
        65 => (operator, MarketAction::Exit { provider }),
        66..70 => (operator, MarketAction::Unstake { provider }),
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

/// Compares each provider's incrementally maintained totals with a sum over all buckets.
fn check_totals(harness: &Harness) {
    let view = harness.view();
    let period_ms = view.summary.market.config.billing_period_ms.get();
    for listing in view.list_listings().unwrap() {
        let (mut rate, mut reserved_bytes) = (Credits::ZERO, 0);
        for entry in (0..BUCKET_COUNT).filter_map(|index| view.get_bucket(&get_bucket_id(index)).unwrap()) {
            let agreement = view.get_agreement(&entry.record.bucket).unwrap().unwrap();
            if let Some(index) = entry.record.primaries.get_index(&listing.id()).ok().filter(|_| agreement.is_paid()) {
                rate += agreement.prices[index].get_rate(&agreement.plan, period_ms);
            }
            // An exit opens repairs, whose destinations reserve capacity before they earn.
            let mut records = [entry.record].into_iter().chain(entry.migration.target);
            let is_member = records.any(|record| record.primaries.0.contains(&listing.id()));
            if is_member && agreement.time_ms < agreement.kept_until_ms {
                reserved_bytes += agreement.plan.quota_bytes;
            }
        }
        assert_eq!((listing.monthly_income, listing.reserved_bytes), (rate * 30, reserved_bytes));
    }
}
