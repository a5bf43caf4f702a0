//! Version 1 of the rules, which a node applies while it replays a log from before version 2.

use bucketlog_ledger::state::Ledger;
use bucketlog_proof::audit::ChallengeFailure;
use bucketlog_proof::dispute::{ANSWER_TIMEOUT_MS, DismissalReason};
use bucketlog_proof::limits::RECEIPT_DEADLINE_MS;
use bucketlog_proof::verdict::{Exemption, Sanction};
use bucketlog_proof::{Credits, ProviderStatus};

use crate::audit_harness::*;
use crate::fixtures::Parties;
use crate::harness::{ACCUSED, Harness};

const LAPSE_CREDIT: Credits = Credits::from_millis(10);

#[test]
fn corroborated_dispute_yields_a_verdict_a_credit_and_a_suspension() {
    let mut harness = Harness::with_version_1();
    harness.add_witnesses();
    let (owner, operator) = (harness.parties.owner.clone(), harness.parties.get_provider(ACCUSED).clone());
    let keys = [&harness.disputer.clone(), &owner, &operator];
    let (balances, stake) = (keys.map(|key| harness.get_balance(key)), harness.get_stake(ACCUSED));
    let disputes = harness.sign_receipts(ACCUSED, &[harness.create_entry(), harness.create_entry()], harness.time_ms);
    harness.run_ticks(RECEIPT_DEADLINE_MS);
    disputes.iter().for_each(|dispute| harness.open_dispute(dispute).unwrap());
    (1..3).for_each(|index| harness.testify(index, &disputes, true).unwrap());
    harness.run_ticks(ANSWER_TIMEOUT_MS - 500);
    assert_eq!(harness.get_verdict(&disputes[0]), None);
    harness.ledger = Ledger::open(harness.ledger.view().store.clone()).unwrap();
    harness.run_ticks(1_000);

    let [(first, lapse), (second, _)] = [0, 1].map(|index| harness.get_verdict(&disputes[index]).unwrap());
    assert_eq!(
        (first.provider, first.amount, first.sanction),
        (operator.public_key(), LAPSE_CREDIT, Sanction::Suspension)
    );
    assert_eq!((lapse.is_saved_late, lapse.exemption), (false, None));
    assert_eq!(second.amount, Credits::ZERO, "one proposal is paid for once");
    let expected = [balances[0], balances[1] + LAPSE_CREDIT, balances[2] - LAPSE_CREDIT];
    assert_eq!((keys.map(|key| harness.get_balance(key)), harness.get_stake(ACCUSED)), (expected, stake));
    assert_eq!(harness.get_provider(ACCUSED).status, ProviderStatus::Suspended);
    assert_eq!(harness.ledger.view().list_verdicts(0).unwrap().len(), 3);
    harness.check_supply();
}

#[test]
fn provider_that_lost_its_disk_needs_no_anchor() {
    let mut harness = Harness::with_version_1();
    let (entry, dispute) = harness.acknowledge_entry();
    let round = harness.save_entry(&entry);
    harness.run_ticks(60_000);
    harness.declare_disk_loss(ACCUSED);
    harness.open_dispute(&dispute).unwrap();
    harness.answer_as_saved(ACCUSED, &dispute, &round, None).unwrap();
    assert_eq!(harness.get_dismissal(&dispute), Some(DismissalReason::Saved));
}

#[test]
fn testimony_counts_for_an_hour() {
    for (delay_ms, expected) in [(3_500_000, Sanction::Suspension), (3_600_000, Sanction::None)] {
        let mut harness = Harness::with_version_1();
        harness.add_witnesses();
        harness.run_ticks(delay_ms);
        assert_eq!(harness.lapse_with_accusation(0).0.sanction, expected);
    }
}

#[test]
fn operators_without_a_bucket_do_not_raise_the_required_majority() {
    let mut harness = Harness::with_version_1();
    let registrants = Parties::new(harness.parties.network, 20);
    (0..20).for_each(|index| _ = harness.execute_transaction(&registrants.sign_registration(index)));
    assert!(harness.ledger.view().list_providers().unwrap().len() >= 20);
    harness.add_witnesses();
    assert_eq!(harness.lapse_with_accusation(0).0.sanction, Sanction::Suspension);
}

#[test]
fn verdict_without_a_penalty_is_not_counted() {
    let mut harness = Harness::with_version_1();
    assert_eq!(harness.lapse_with_accusation(0).1.exemption, Some(Exemption::FewWitnesses));
    assert_eq!(harness.get_listing(ACCUSED).track_record.verdict_count, 0);
}

#[test]
fn restarts_extend_no_deadline() {
    let mut audits = AuditHarness::with_harness(Harness::with_version_1());
    audits.open_challenge(SIGNER);
    audits.run_with_restarts(1, 31);
    assert_eq!(audits.list_failures(), [(ChallengeFailure::Unanswered, true)]);
}

#[test]
fn declared_loss_is_slashed_without_liability() {
    let mut audits = AuditHarness::with_harness(Harness::with_version_1());
    audits.open_challenge(NON_SIGNER);
    audits.declare_loss(NON_SIGNER, ALL_BYTES);
    assert_eq!(audits.list_failures(), [(ChallengeFailure::DeclaredLoss, true)]);
}
