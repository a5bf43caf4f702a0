//! A plan can be lowered to its bucket's use, and no use of a plan goes unpaid.

use bucketlog_ledger::state::{Outcome, USAGE_REPORT_TIMEOUT_MS};
use bucketlog_proof::market::{Agreement, DAY_MS, GIB, MarketAction, MarketAnswer, MarketQuery, PeriodicJob, Plan};
use bucketlog_proof::{Checkpoint, Credits, EntryKind, MigrationStep, PublicKey};

use crate::harness::*;
use crate::management::{MANAGER, create_delegation};
use crate::migration::{create_seal, label_checkpoint};
use crate::payer::MONTHLY_COST;

pub const INITIAL_PLAN: Plan = Plan { quota_bytes: GIB, monthly_write_bytes: 2 * GIB };

impl Harness {
    pub fn lower_plan(&mut self, sender: PublicKey, bucket_index: u32, max_plan: Plan) -> Result<(), String> {
        let action = MarketAction::LowerPlans { buckets: vec![get_bucket_id(bucket_index)], max_plan };
        match self.apply_command(&self.build_command(sender, action)) {
            Ok(Outcome::Items(mut results)) => results.remove(0),
            result => Err(format!("{result:?}")),
        }
    }

    /// Activates the open epoch of bucket 0, after a seal with these totals.
    pub fn activate_with_usage(&mut self, size: u64, live_byte_count: u64, byte_count: u64) {
        let mut seal = create_seal(&self.get_entry(0).record);
        seal.checkpoint = Checkpoint { size, live_byte_count, byte_count, ..seal.checkpoint };
        self.activate_with_seal(0, seal);
    }

    fn report_usage(&mut self, index: u8, signers: [u8; 2], byte_count: u64) {
        let bucket = get_bucket_id(0);
        let checkpoint = Checkpoint { round: 1, byte_count, ..Checkpoint::initial(bucket) };
        let checkpoint = Some(label_checkpoint(checkpoint, signers.map(get_provider)));
        self.report_step(get_provider(index), MigrationStep::ReportUsage { bucket, checkpoint });
    }

    /// The payer has bought a quota of 7 GiB, which costs 5 times as much as the initial plan, until day 91.
    pub fn with_large_plan() -> Self {
        let mut harness = Self::with_bucket();
        harness.execute_action(PAYER, MarketAction::Purchase(create_purchase(0, 7, 91))).unwrap();
        harness
    }
}

#[test]
fn lower_plan_keeps_the_term_refunds_the_savings_and_is_renewed_at_its_own_cost() {
    let mut harness = Harness::with_large_plan();
    let balance = harness.get_balance(PAYER);
    harness.lower_plan(PAYER, 0, INITIAL_PLAN).unwrap();
    assert_eq!(harness.get_agreement(0).limits.quota_bytes, 7 * GIB, "limits never decrease within an epoch");
    harness.activate_with_usage(1, GIB / 2, GIB / 2);
    assert_eq!((harness.get_agreement(0).plan, harness.get_end_day(0)), (INITIAL_PLAN, 91));
    assert_eq!(harness.get_balance(PAYER) - balance, DAILY_RATE * 3 * 4 * 90);
    let listing = harness.get_listing(0);
    assert_eq!((listing.reserved_bytes, listing.finances.earnings), (GIB, DAILY_RATE * 4));
    assert_eq!(harness.pay_until(121), Ok(MONTHLY_COST));
}

#[test]
fn lower_plan_still_holds_the_live_bytes_the_written_bytes_and_the_entries() {
    for (size, live_bytes, written_bytes, expected) in
        [(1, 3 * GIB, 4 * GIB, (3 * GIB, 4 * GIB)), (GIB / 32, 0, 0, (Plan::MIN_REDUCED_QUOTA_BYTES, 4 * GIB))]
    {
        let mut harness = Harness::with_large_plan();
        harness.lower_plan(OWNER, 0, Plan::default()).unwrap();
        harness.activate_with_usage(size, live_bytes, written_bytes);
        let limits = harness.get_agreement(0).limits;
        assert_eq!(limits.quota_bytes, expected.0);
        assert_eq!(limits.write_limit_bytes, expected.1 + (4 << 20));
        let paid_bytes = harness.get_agreement(0).plan.monthly_write_bytes * harness.get_end_day(0) / 30;
        assert!((expected.1..expected.1 + 8).contains(&paid_bytes), "{paid_bytes}");
    }
}

#[test]
fn payer_cannot_lower_what_the_owner_has_bought_and_a_manager_nothing() {
    let mut harness = Harness::with_large_plan();
    harness.delegate_bucket(0, 1, create_delegation(None)).unwrap();
    assert!(harness.lower_plan(MANAGER, 0, INITIAL_PLAN).unwrap_err().contains("only the payer and the owner"));
    harness.lower_plan(PAYER, 0, INITIAL_PLAN).unwrap();
    harness.execute_action(OWNER, MarketAction::Purchase(create_purchase(0, 0, 100))).unwrap();
    harness.activate_with_usage(0, 0, 0);
    assert_eq!(harness.get_agreement(0).plan.quota_bytes, 7 * GIB);
    assert!(harness.lower_plan(PAYER, 0, INITIAL_PLAN).unwrap_err().contains("another account has paid"));
}

#[test]
fn reduction_ends_without_effect_after_a_purchase_a_migration_a_timeout_or_a_deletion() {
    let interruptions: [fn(&mut Harness); 4] = [
        |harness| {
            harness.execute_action(PAYER, MarketAction::Purchase(create_purchase(0, 8, 0))).unwrap();
            harness.finish_migration(0);
        },
        |harness| harness.move_as_owner([3, 1, 2]),
        |harness| harness.run_heartbeats(45_000, &[]),
        |harness| _ = harness.delete_bucket(OWNER, 0).unwrap(),
    ];
    for interrupt in interruptions {
        let mut harness = Harness::with_large_plan();
        harness.lower_plan(PAYER, 0, INITIAL_PLAN).unwrap();
        interrupt(&mut harness);
        assert_eq!(harness.get_entry(0).migration.target, None);
        assert!(harness.get_agreement(0).plan.quota_bytes >= 7 * GIB);
    }
}

#[test]
fn deletion_pays_the_primaries_for_the_write_allowance_that_was_used_in_advance() {
    let mut harness = Harness::with_bucket();
    harness.pay_until(3000).unwrap();
    harness.close_bucket(OWNER, 0).unwrap();
    // A checkpoint of other signers, a stranger's report and a repeated report do not end the wait.
    harness.report_usage(1, [3, 4], 200 * GIB);
    harness.report_usage(3, [0, 1], 0);
    (0..2).for_each(|_| harness.report_usage(0, [0, 1], 0));
    harness.report_usage(2, [0, 1], 100 * GIB);
    // The allowance of the day of notice is part of that day's payment.
    let write_cost = Credits::from_millis(5 * 100) - DAILY_RATE / 3;
    let paid = INITIAL_BALANCE - harness.get_balance(PAYER);
    assert!(paid.0.abs_diff(((DAILY_RATE + write_cost) * 3).0) < 10_000, "{paid}");
    assert_eq!(harness.get_listing(1).finances.earnings, paid / 3 - DAILY_RATE);
}

#[test]
fn move_to_cheaper_primaries_pays_the_former_ones_for_the_write_allowance_that_was_used_in_advance() {
    // Each case has the destinations' price factor, the target, the written GiB, and each former primary's millicredits.
    for (factor, target, written_gib, expected) in [
        (0, [3, 4, 5], 100, [500, 500, 500]),
        (0, [0, 4, 5], 100, [500, 500, 500]),
        (0, [3, 4, 5], 0, [0; 3]),
        (1, [3, 4, 5], 100, [0; 3]),
        (2, [3, 4, 5], 100, [0; 3]),
    ] {
        let mut harness = Harness::with_bucket();
        harness.pay_until(3000).unwrap();
        (3..6).for_each(|index| harness.publish_offer(index, create_offer(factor, 10)).unwrap());
        harness.request_migration(1, Some(target)).unwrap();
        harness.activate_with_usage(1, 0, written_gib * GIB);
        harness.apply_command(&bucketlog_ledger::state::Command::Tick).unwrap();
        let earnings = [0, 1, 2].map(|index| harness.get_listing(index).finances.earnings);
        assert_eq!(earnings, expected.map(Credits::from_millis), "{factor} {target:?} {written_gib}");
        assert!(factor == 2 || harness.get_agreement(0).limits.paid_until_ms >= START_TIME_MS + 3000 * DAY_MS);
    }
}

#[test]
fn move_with_lower_write_and_higher_storage_prices_shortens_neither_term_nor_allowance() {
    let mut harness = Harness::with_bucket();
    harness.pay_until(3000).unwrap();
    let (before, mut offer) = (harness.get_agreement(0).limits, create_offer(0, 10));
    offer.prices.storage_price = Credits::from_millis(29);
    (3..6).for_each(|index| harness.publish_offer(index, offer.clone()).unwrap());
    harness.request_migration(1, Some([3, 4, 5])).unwrap();
    harness.activate_with_usage(1, 0, 190 * GIB);
    let after = harness.get_agreement(0).limits;
    assert!(after.paid_until_ms >= before.paid_until_ms && after.write_limit_bytes >= before.write_limit_bytes);
}

#[test]
fn repair_to_a_far_higher_price_leaves_only_the_writes_of_a_removal() {
    for (size, written_bytes) in [(1, 2 * GIB - (8 << 20)), (GIB / 65, 0)] {
        let mut harness = Harness::with_bucket();
        (3..6).for_each(|index| harness.publish_offer(index, create_offer(50, 10)).unwrap());
        harness.start_exit(0);
        harness.activate_with_usage(size, 0, written_bytes);
        let Agreement { limits, time_ms, .. } = harness.get_agreement(0);
        let is_admitted = |kind| limits.check_entry_count(kind, size + 1, written_bytes + (4 << 20)).is_ok();
        assert_eq!([EntryKind::Blob, EntryKind::Delete, EntryKind::Policy].map(is_admitted), [true; 3]);
        assert_eq!(limits.check_append(0, written_bytes + (4 << 20), time_ms), Ok(()));
        assert_eq!(limits.write_limit_bytes, written_bytes.max(size * 128) + (4 << 20));
    }
}

#[test]
fn move_to_a_higher_price_and_back_gains_no_write_allowance() {
    let mut harness = Harness::with_bucket();
    let limit_bytes = harness.get_agreement(0).limits.write_limit_bytes;
    (3..6).for_each(|index| harness.publish_offer(index, create_offer(10, 10)).unwrap());
    for (epoch, target) in (1..).zip([[3, 4, 5], [0, 1, 2], [3, 4, 5], [0, 1, 2]]) {
        harness.request_migration(epoch, Some(target)).unwrap();
        harness.activate_with_usage(1, 0, GIB);
        harness.report_step(get_provider(target[0]), MigrationStep::Confirm { bucket: get_bucket_id(0), epoch });
        assert!((GIB + (4 << 20)..=limit_bytes).contains(&harness.get_agreement(0).limits.write_limit_bytes));
    }
}

#[test]
fn repeated_moves_pay_once_for_the_bytes_written_in_advance() {
    let mut harness = Harness::with_offers();
    (0..3).for_each(|index| harness.publish_offer(index, create_offer(2, 10)).unwrap());
    harness.create_buckets(PAYER, 0..1, [0, 1, 2]);
    harness.pay_until(1000).unwrap();
    for (epoch, target) in (1..).zip([[3, 4, 5], [0, 1, 2], [3, 4, 5], [0, 1, 2], [3, 4, 5]]) {
        harness.request_migration(epoch, Some(target)).unwrap();
        harness.activate_with_usage(1, 0, 50 * GIB);
        harness.report_step(get_provider(target[0]), MigrationStep::Confirm { bucket: get_bucket_id(0), epoch });
        assert_eq!(harness.get_listing(0).finances.earnings, Credits::from_millis(10 * 50), "epoch {epoch}");
        assert!(harness.get_agreement(0).limits.write_limit_bytes > 50 * GIB);
    }
}

/// The write price of 100 GiB at each primary of [`Harness::with_bucket`].
const ADVANCE_COST: Credits = Credits::from_millis(500);

impl Harness {
    /// Moves bucket 0, which has written 100 GiB, and confirms the move.
    fn move_with_advance_writes(&mut self, epoch: u32, target: [u8; 3]) {
        self.request_migration(epoch, Some(target)).unwrap();
        self.activate_with_usage(1, 0, 100 * GIB);
        self.report_step(get_provider(target[0]), MigrationStep::Confirm { bucket: get_bucket_id(0), epoch });
    }

    /// The bucket has written the allowance of 1,500 of its 3,000 days, and has moved to providers 3 to 5, which have the
    /// same monthly cost but free writes.
    fn with_write_debt() -> Self {
        let (mut harness, mut offer) = (Self::with_bucket(), create_offer(0, 10));
        harness.pay_until(3000).unwrap();
        offer.prices.storage_price = MONTHLY_COST / 3;
        (3..6).for_each(|index| harness.publish_offer(index, offer.clone()).unwrap());
        harness.move_with_advance_writes(1, [3, 4, 5]);
        assert_eq!((harness.get_end_day(0), harness.get_listing(0).finances.earnings), (3000, Credits::ZERO));
        harness
    }
}

#[test]
fn each_refund_after_a_move_to_free_writes_first_pays_for_the_bytes_written_in_advance() {
    let refunds: [fn(&mut Harness); 4] = [
        |_| {},
        |harness| {
            harness.lower_plan(PAYER, 0, Plan::default()).unwrap();
            harness.activate_with_usage(1, 0, 100 * GIB);
        },
        |harness| {
            (3..6).for_each(|index| harness.publish_offer(index, create_offer(0, 10)).unwrap());
            harness.pay_until(3000).unwrap();
        },
        |harness| {
            harness.publish_offer(2, create_offer(0, 10)).unwrap();
            harness.move_with_advance_writes(2, [2, 4, 5]);
        },
    ];
    for (index, refund) in refunds.into_iter().enumerate() {
        let mut harness = Harness::with_write_debt();
        refund(&mut harness);
        let earnings = harness.get_listing(0).finances.earnings;
        assert_eq!(earnings, if index == 0 { Credits::ZERO } else { ADVANCE_COST }, "case {index}");
        harness.delete_bucket(OWNER, 0).unwrap();
        let earnings = [0, 1, 2].map(|index| harness.get_listing(index).finances.earnings);
        assert_eq!(earnings, [ADVANCE_COST; 3], "case {index}");
    }
}

#[test]
fn write_debt_ends_with_the_paid_time_and_not_with_a_free_allowance() {
    for (day_count, expected) in [(750, ADVANCE_COST / 2), (1500, Credits::ZERO)] {
        let mut harness = Harness::with_write_debt();
        let mut purchase = create_purchase(0, 0, 0);
        purchase.min_plan.monthly_write_bytes = 1000 * GIB;
        harness.execute_action(PAYER, MarketAction::Purchase(purchase)).unwrap();
        harness.advance_days(day_count);
        harness.delete_bucket(OWNER, 0).unwrap();
        assert_eq!(harness.get_listing(0).finances.earnings, expected, "{day_count} days");
    }
}

#[test]
fn moves_to_free_writes_and_back_pay_once_for_the_bytes_written_in_advance() {
    for move_count in [2, 3] {
        let mut harness = Harness::with_write_debt();
        for (epoch, target) in (2..=move_count).zip([[0, 1, 2], [3, 4, 5]]) {
            harness.move_with_advance_writes(epoch, target);
        }
        harness.close_bucket(OWNER, 0).unwrap();
        (0..2).for_each(|index| harness.report_usage(index, [0, 1], 100 * GIB));
        let paid = INITIAL_BALANCE - harness.get_balance(PAYER);
        assert!((ADVANCE_COST * 3..=(ADVANCE_COST + DAILY_RATE) * 3).contains(&paid), "{move_count} moves: {paid}");
    }
}

#[test]
fn refund_is_complete_if_the_primaries_never_report() {
    let mut harness = Harness::with_bucket();
    harness.close_bucket(OWNER, 0).unwrap();
    assert!(INITIAL_BALANCE - harness.get_balance(PAYER) > DAILY_RATE * 3);
    harness.run_heartbeats(USAGE_REPORT_TIMEOUT_MS + 1000, &[]);
    assert_eq!(INITIAL_BALANCE - harness.get_balance(PAYER), DAILY_RATE * 3);
}

/// Returns a bucket whose owner has stopped paying for 7 GiB, after the payer's renewal near the grace period's end.
fn renew_lapsed_plan() -> (Harness, u64) {
    let mut harness = Harness::with_bucket();
    harness.execute_action(OWNER, MarketAction::Purchase(create_purchase(0, 7, 0))).unwrap();
    harness.advance_days(31 + 28);
    let kept_until_ms = harness.get_agreement(0).kept_until_ms;
    assert_eq!(harness.pay_until(31 + 28 + 30), Ok(MONTHLY_COST));
    let added_day_count = (harness.get_agreement(0).kept_until_ms - kept_until_ms) / DAY_MS;
    (harness, added_day_count)
}

#[test]
fn payer_of_a_small_plan_does_not_restart_the_grace_period_of_a_full_large_one() {
    let (mut harness, added_day_count) = renew_lapsed_plan();
    assert_eq!(added_day_count, 2 * 6, "the payment buys 6 days, and restores 6 of the grace period");
    harness.activate_with_usage(1, 7 * GIB, 0);
    harness.advance_days(6 + 8);
    harness
        .execute_action(
            get_operator(0),
            MarketAction::Close { provider: get_provider(0), buckets: vec![get_bucket_id(0)] },
        )
        .unwrap();
    assert!(harness.get_agreement(0).is_closed);
}

#[test]
fn lapsed_plan_of_the_owner_falls_back_to_the_payers_with_its_whole_grace_period() {
    let (mut harness, _) = renew_lapsed_plan();
    harness.activate_with_usage(1, GIB / 2, GIB / 2);
    let agreement = harness.get_agreement(0);
    assert_eq!((agreement.plan, agreement.kept_until_ms - agreement.limits.paid_until_ms), (INITIAL_PLAN, 30 * DAY_MS));
    assert_eq!(harness.get_end_day(0), 31 + 28 + 30, "the payer owes no notice for the owner's plan");
}

#[test]
fn lease_is_granted_once_until_it_ends() {
    let mut harness = Harness::with_offers();
    let mut acquire = |sender, job, end_day: u64, day_count| {
        harness.advance_days(day_count);
        let end_ms = START_TIME_MS + end_day * DAY_MS;
        harness.execute_action(sender, MarketAction::AcquireLease { job, end_ms }).is_ok()
    };
    let results = [
        acquire(PAYER, PeriodicJob::Audit, 40, 0),
        acquire(PAYER, PeriodicJob::Audit, 2, 0),
        acquire(PAYER, PeriodicJob::Rebalance, 2, 0),
        acquire(OWNER, PeriodicJob::Audit, 2, 0),
        acquire(PAYER, PeriodicJob::Audit, 3, 1),
        acquire(PAYER, PeriodicJob::Audit, 2, 1),
        acquire(PAYER, PeriodicJob::Audit, 3, 0),
    ];
    assert_eq!(results, [false, true, true, true, false, false, true]);
}

#[test]
fn statement_keeps_the_days_of_its_retention_period() {
    let mut harness = Harness::with_offers();
    for day_count in [0, 1, 800] {
        harness.advance_days(day_count);
        harness.execute_action(PAYER, MarketAction::Transfer { recipient: OWNER, amount: Credits(5) }).unwrap();
    }
    let Ok(MarketAnswer::Statement(statement)) = harness.view().answer_market_query(&MarketQuery::Statement(PAYER, 0))
    else {
        panic!("the answer is not a statement");
    };
    let days = statement.days.iter().map(|day| ((day.start_ms - START_TIME_MS) / DAY_MS, day.opening_balance));
    assert_eq!(Vec::from_iter(days), [(1, INITIAL_BALANCE - Credits(5)), (801, INITIAL_BALANCE - Credits(10))]);
}
