//! Equivocation reports.

use bucketlog_ledger::state::{Outcome, SUSPENSION_MS};
use bucketlog_proof::dispute::{DISPUTE_FEE, DisputeOperation};
use bucketlog_proof::equivocation::{ConflictingVotes, Equivocation};
use bucketlog_proof::verdict::Sanction;
use bucketlog_proof::*;

use crate::harness::{ACCUSED, Harness};

/// Returns two votes for one round. Each item of `starts` is a vote's incarnation and boot ID.
fn sign_votes(harness: &Harness, starts: [(u32, u32); 2]) -> Equivocation {
    let values = [(); 2].map(|()| harness.parties.build_value(0, 1));
    let sign_vote = |index: usize| {
        let position = BatchPosition { incarnation: starts[index].0, boot_id: starts[index].1, journal_sequence: 1 };
        let (key, statements) = (harness.parties.get_provider(ACCUSED), [Statement::Vote(values[index])]);
        StatementSignature::sign_statements(statements.iter(), key, &harness.parties.network, position).remove(0)
    };
    Equivocation::Votes(ConflictingVotes { values, signatures: [0, 1].map(sign_vote) })
}

fn report_equivocation(harness: &mut Harness, statements: &Equivocation) -> Result<(), String> {
    let operation = DisputeOperation::ReportEquivocation(Box::new(statements.clone()));
    harness.execute_operation(&harness.disputer.clone(), operation).remove(0)
}

#[test]
fn equivocation_is_slashed_and_eviction_is_final() {
    let mut harness = Harness::new();
    let (statements, stake) = (sign_votes(&harness, [(1, 1); 2]), harness.get_stake(ACCUSED));
    report_equivocation(&mut harness, &statements).unwrap();
    let Some(Record::Verdict(verdict)) = harness.get_case_record(&Equivocation::get_case_id(&harness.get_id(ACCUSED)))
    else {
        panic!("no verdict")
    };
    assert!(stake > Credits::ZERO);
    assert_eq!(
        (verdict.amount, verdict.sanction, harness.get_stake(ACCUSED)),
        (stake, Sanction::Eviction, Credits::ZERO)
    );

    let second_report = sign_votes(&harness, [(1, 1); 2]);
    report_equivocation(&mut harness, &second_report).unwrap();
    assert_eq!(harness.ledger.view().list_verdicts(0).unwrap().len(), 1);
    harness.stopped_indexes = vec![ACCUSED];
    harness.run_ticks(10_000);
    assert_eq!(harness.get_provider(ACCUSED).status, ProviderStatus::Evicted);
    harness.stopped_indexes.clear();
    harness.declare_disk_loss(ACCUSED);
    harness.run_ticks(10_000);
    assert_eq!(harness.get_provider(ACCUSED).status, ProviderStatus::Evicted);
    let Outcome::Buckets(results) = harness.execute_transaction(&harness.parties.sign_creation(5..6)) else { panic!() };
    assert!(results[0].as_ref().unwrap_err().contains("evicted"), "{results:?}");
    harness.check_supply();
}

#[test]
fn votes_of_two_incarnations_are_no_equivocation() {
    let mut harness = Harness::new();
    let (statements, balance) = (sign_votes(&harness, [(1, 1), (2, 2)]), harness.get_balance(&harness.disputer));
    assert!(report_equivocation(&mut harness, &statements).unwrap_err().contains("incarnation"));
    assert_eq!(harness.get_balance(&harness.disputer), balance - DISPUTE_FEE);
    assert_eq!(harness.get_provider(ACCUSED).status, ProviderStatus::Active);
}

#[test]
fn votes_around_an_undetected_rollback_deprioritize_once_and_slash_nothing() {
    let mut harness = Harness::new();
    let stake = harness.get_stake(ACCUSED);
    for (starts, expected) in
        [([(1, 1), (1, 2)], ProviderStatus::Deprioritized), ([(1, 2), (1, 1)], ProviderStatus::Active)]
    {
        let statements = sign_votes(&harness, starts);
        report_equivocation(&mut harness, &statements).unwrap();
        assert_eq!((harness.get_provider(ACCUSED).status, harness.get_stake(ACCUSED)), (expected, stake));
        harness.run_ticks(SUSPENSION_MS);
    }
}

#[test]
fn provider_that_a_challenge_has_evicted_loses_the_rest_of_its_stake_for_an_equivocation() {
    let mut audits = crate::audit_harness::AuditHarness::new();
    audits.open_challenge(ACCUSED);
    audits.run_seconds(311);
    let mut harness = audits.harness;
    assert_eq!(harness.get_provider(ACCUSED).status, ProviderStatus::Evicted);
    let statements = sign_votes(&harness, [(1, 1); 2]);
    report_equivocation(&mut harness, &statements).unwrap();
    assert_eq!(harness.get_stake(ACCUSED), Credits::ZERO);
}
