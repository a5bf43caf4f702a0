use bucketlog_proof::market::{Agreement, GIB, Limits, Offer, Prices};
use bucketlog_proof::{BucketId, BucketRecord, ProviderRecord, PublicKey};

use super::*;

const ANY_OPERATOR: Delegation = Delegation { manager: PublicKey([0; 32]), operators: None };

/// Provider `n` costs `10 + n` credits per GiB, has a latency of `200 - 3n` ms, and is its own operator.
fn create_listings(count: u8) -> (Vec<Listing>, Vec<Option<Duration>>) {
    let create_listing = |index: u8| {
        let (provider, status) = (PublicKey([index; 32]), ProviderStatus::Active);
        let mut listing = Listing::new(ProviderRecord {
            provider,
            operator: provider,
            address: String::new(),
            incarnation: 1,
            status,
        });
        let prices = Prices { storage_price: Credits::from_whole(10 + u32::from(index)), ..Prices::default() };
        listing.offer = Some(Offer { prices, capacity_bytes: 1_000 * GIB, region: String::new() });
        listing.finances.stake = MarketConfig::default().min_stake;
        (listing, Some(Duration::from_millis(200 - 3 * u64::from(index))))
    };
    (0..count).map(create_listing).unzip()
}

/// Returns the sorted indexes of the bucket's primaries after its move.
fn plan_target(
    planner: &mut Planner,
    indexes: [u8; 3],
    delegation: Option<&Delegation>,
) -> Result<[u8; 3], StuckReason> {
    let (owner, primaries) = (PublicKey([0; 32]), Primaries(indexes.map(|index| PublicKey([index; 32]))));
    let agreement = Agreement {
        payer: owner,
        plan: planner.config.initial_plan,
        limits: Limits { quota_bytes: GIB, write_limit_bytes: GIB, paid_until_ms: 1 },
        prices: Default::default(),
        escrow: Credits::ZERO,
        kept_until_ms: 1,
        is_closed: false,
        successor_index: None,
        time_ms: 0,
    };
    let record = BucketRecord { bucket: BucketId([0; 32]), owner, epoch: 0, primaries };
    let summary =
        BucketSummary { record, agreement, delegation_version: 1, latest_epoch: 0, target: None, last_abort: None };
    let mut target = planner.plan_move(&summary, delegation)?.map_or(primaries, |item| item.target).0.map(|id| id.0[0]);
    target.sort_unstable();
    Ok(target)
}

#[test]
fn default_replaces_only_avoided_providers_within_the_delegation() {
    let (config, options, (mut listings, latencies)) =
        (MarketConfig::default(), RebalanceOptions::default(), create_listings(8));
    listings[0].faults.avoided_until_ms = Some(1);
    listings[6].track_record.verdict_count = 1_000;
    let planner = &mut Planner::new(&config, &options, listings, latencies);
    let allow = |indexes: [u8; 2]| Delegation {
        operators: Some(indexes.map(|index| PublicKey([index; 32])).into()),
        ..ANY_OPERATOR
    };
    assert_eq!(plan_target(planner, [5, 6, 7], Some(&ANY_OPERATOR)), Ok([5, 6, 7]));
    assert_eq!(plan_target(planner, [0, 6, 7], Some(&allow([4, 7]))), Ok([4, 6, 7]));
    assert_eq!(plan_target(planner, [0, 6, 7], Some(&allow([0, 7]))), Err(StuckReason::NoReplacement));
    assert_eq!(plan_target(planner, [0, 6, 7], None), Err(StuckReason::NotManager));
}

#[test]
fn moves_by_price_are_spread_over_the_cheapest_quarter_and_are_final() {
    let options = RebalanceOptions { goal: Some(Goal::Cheapest), ..RebalanceOptions::default() };
    let (config, (listings, latencies)) = (MarketConfig::default(), create_listings(60));
    let planner = &mut Planner::new(&config, &options, listings, latencies);
    for _ in 0..100 {
        let target = plan_target(planner, [20, 40, 59], Some(&ANY_OPERATOR)).unwrap();
        assert_eq!(plan_target(planner, target, Some(&ANY_OPERATOR)), Ok(target));
    }
    assert!(planner.providers[..15].iter().all(|provider| provider.assigned_count == 20));
}

#[test]
fn moves_respect_capacity_operators_and_reachability() {
    let options = RebalanceOptions { goal: Some(Goal::Cheapest), ..RebalanceOptions::default() };
    let (config, (mut listings, mut latencies)) = (MarketConfig::default(), create_listings(10));
    listings[0].offer.as_mut().unwrap().capacity_bytes = GIB;
    (latencies[1], listings[3].record.operator) = (None, listings[2].record.operator);
    let planner = &mut Planner::new(&config, &options, listings, latencies);
    assert_eq!(plan_target(planner, [7, 8, 9], Some(&ANY_OPERATOR)), Ok([0, 2, 4]));
    assert_eq!(plan_target(planner, [7, 8, 9], Some(&ANY_OPERATOR)), Ok([3, 4, 5]));
}

#[test]
fn move_by_latency_stays_within_the_cost_limit() {
    for (limit, expected) in [(100, [9, 10, 11]), (59, [0, 1, 2])] {
        let max_monthly_cost = Some(Credits::from_whole(limit));
        let options = RebalanceOptions { goal: Some(Goal::Fastest), max_monthly_cost, ..RebalanceOptions::default() };
        let (config, (listings, latencies)) = (MarketConfig::default(), create_listings(12));
        let planner = &mut Planner::new(&config, &options, listings, latencies);
        assert_eq!(plan_target(planner, [0, 1, 2], Some(&ANY_OPERATOR)), Ok(expected));
    }
}
