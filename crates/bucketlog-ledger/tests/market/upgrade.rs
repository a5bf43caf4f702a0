//! What the adoption of the latest rules adds to the state of earlier ones.

use bucketlog_ledger::state::{Command, RulesVersion};
use bucketlog_proof::Credits;
use bucketlog_proof::market::{DAY_MS, MarketAction, MarketAnswer, MarketQuery};

use crate::harness::*;
use crate::obligations::{is_repair_open, open_challenges};

#[test]
fn running_and_queued_challenges_of_earlier_rules_postpone_an_exit() {
    let mut harness = Harness::with_offers_under(RulesVersion::V3);
    harness.create_buckets(PAYER, 0..1, [0, 1, 2]);
    open_challenges(&mut harness, 17);
    harness.apply_command(&Command::AdoptRules(RulesVersion::LATEST)).unwrap();
    harness.start_exit(0);
    for expected_count in [16, 1] {
        harness.run_heartbeats(6_000, &[]);
        assert_eq!((is_repair_open(&harness), harness.pass_challenges(0)), (false, expected_count));
    }
    harness.run_heartbeats(6_000, &[]);
    assert!(is_repair_open(&harness));
}

#[test]
fn statements_start_with_the_first_day_that_the_ledger_has_recorded() {
    // Each case has the first rules, those of the second payment, and the expected start.
    for (first_rules, second_rules, expected_ms) in [
        (RulesVersion::V3, RulesVersion::V3, START_TIME_MS + 4 * DAY_MS),
        (RulesVersion::V3, RulesVersion::V4, START_TIME_MS + 2 * DAY_MS),
        (RulesVersion::LATEST, RulesVersion::LATEST, 0),
    ] {
        let mut harness = Harness::with_rules(first_rules);
        for rules in [second_rules, RulesVersion::LATEST] {
            harness.execute_action(PAYER, MarketAction::Transfer { recipient: OWNER, amount: Credits(7) }).unwrap();
            harness.advance_days(2);
            harness.apply_command(&Command::AdoptRules(rules)).unwrap();
        }
        let answer = harness.view().answer_market_query(&MarketQuery::StatementStart).unwrap();
        assert_eq!(answer, MarketAnswer::StatementStart(expected_ms), "{first_rules:?} {second_rules:?}");
    }
}
