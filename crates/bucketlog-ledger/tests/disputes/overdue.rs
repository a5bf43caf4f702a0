//! Delay and a few bad blocks cost no stake, and dropped blobs do.

use bucketlog_ledger::state::{MAX_RUNNING_CHALLENGES, Rejection};
use bucketlog_proof::audit::*;
use bucketlog_proof::*;

use crate::audit_harness::*;

#[test]
fn late_answers_leave_the_evidence_and_cost_nothing() {
    let mut audits = AuditHarness::new();
    let cases = [(); 40].map(|()| audits.open_challenge(SIGNER));
    audits.run_seconds(100);
    assert_eq!([(); 4].map(|()| audits.answer_challenges(SIGNER)), [16, 16, 8, 0]);
    audits.run_seconds(320);
    assert_eq!(audits.list_failures(), [(ChallengeFailure::Unanswered, false); 40]);
    assert!(cases.iter().all(|case| matches!(audits.get_case_record(case), Record::Verdict(_))));
    assert_eq!(audits.harness.get_provider(SIGNER).status, ProviderStatus::Active);
    audits.assert_nothing_is_held();
}

#[test]
fn overdue_challenge_is_not_evaded_by_other_answers_a_free_fetch_or_going_offline() {
    let mut audits = AuditHarness::new();
    (0..=MAX_RUNNING_CHALLENGES).for_each(|_| _ = audits.open_challenge(SIGNER));
    audits.run_seconds(62);
    assert_eq!(audits.answer_challenges(SIGNER), MAX_RUNNING_CHALLENGES);
    let report = AuditOperation::ReportUndelivered(Loss { bucket: audits.entry.header.bucket, bytes: ALL_BYTES });
    assert!(matches!(audits.execute_audit(SIGNER, report), Err(Rejection::ChallengeRunning { .. })));
    audits.harness.stopped_indexes.push(SIGNER);
    audits.expect_deferred_slash();
    audits.assert_nothing_is_held();
}

#[test]
fn disk_that_stalls_and_is_then_replaced_costs_no_stake() {
    let mut audits = AuditHarness::new();
    audits.open_challenge(SIGNER);
    audits.run_seconds(305);
    assert_eq!(audits.harness.get_provider(SIGNER).status, ProviderStatus::Evicted);
    audits.harness.declare_disk_loss(SIGNER);
    audits.run_seconds(20);
    assert_eq!(audits.list_failures(), [(ChallengeFailure::Unanswered, false), (ChallengeFailure::DiskLoss, false)]);
    assert_eq!(audits.harness.get_provider(SIGNER).status, ProviderStatus::Active);
}

#[test]
fn declared_disk_damage_costs_no_stake_and_excuses_no_later_challenge() {
    let mut audits = AuditHarness::new();
    audits.open_challenge(SIGNER);
    let [first, second] = [(); 2].map(|()| {
        audits.execute_audit(SIGNER, AuditOperation::DeclareDiskDamage).unwrap();
        audits.get_status(SIGNER).recovery.unwrap()
    });
    assert!(second.kind == RecoveryKind::DiskLoss && second.record_index > first.record_index);
    // This one waits for the repair.
    audits.open_challenge(SIGNER);
    audits.run_seconds(400);
    assert_eq!(audits.list_failures(), [(ChallengeFailure::DiskLoss, false)]);
    assert_eq!(audits.harness.get_provider(SIGNER).status, ProviderStatus::Active);
    audits.finish_recovery(SIGNER);
    audits.run_seconds(62);
    // An overdue challenge is not ended by another declaration.
    audits.execute_audit(SIGNER, AuditOperation::DeclareDiskDamage).unwrap();
    audits.run_seconds(300);
    assert_eq!(audits.harness.get_provider(SIGNER).status, ProviderStatus::Evicted);
}

#[test]
fn disk_damage_needs_a_bucket_and_uses_up_the_allowance() {
    let mut audits = AuditHarness::new();
    audits.execute_audit(3, AuditOperation::DeclareDiskDamage).unwrap();
    assert_eq!(audits.get_status(3).recovery, None);
    let declare_damage = |_: &u32| {
        audits.execute_audit(SIGNER, AuditOperation::DeclareDiskDamage).unwrap();
        let has_period = audits.get_status(SIGNER).recovery.is_some();
        has_period.then(|| audits.finish_recovery(SIGNER)).is_some()
    };
    // Each period takes at least 30 minutes of 48 hours.
    assert_eq!((0..200).take_while(declare_damage).count(), 96);
}

#[test]
fn provider_is_slashed_for_the_17th_damaged_blob_that_a_challenge_finds() {
    let mut audits = AuditHarness::new();
    for _ in 0..17 {
        assert!(audits.list_failures().iter().all(|failure| *failure == (ChallengeFailure::DeclaredLoss, false)));
        audits.open_challenge(SIGNER);
        audits.declare_loss(SIGNER, ALL_BYTES);
        assert_eq!(audits.answer_challenges(SIGNER), 1);
        audits.run_seconds(61);
    }
    assert_eq!(audits.list_failures()[17..], [(ChallengeFailure::DeclaredLoss, true)]);
    assert_eq!(audits.harness.get_provider(SIGNER).status, ProviderStatus::Evicted);
}

#[test]
fn lag_periods_need_a_bucket_and_are_limited() {
    let mut audits = AuditHarness::new();
    audits.execute_audit(3, AuditOperation::DeclareLag).unwrap();
    assert_eq!(audits.get_status(3).recovery, None);
    for _ in 0..256 {
        audits.execute_audit(SIGNER, AuditOperation::DeclareLag).unwrap();
        audits.finish_recovery(SIGNER);
    }
    assert!(matches!(audits.execute_audit(SIGNER, AuditOperation::DeclareLag), Err(Rejection::RateLimited { .. })));
}

#[test]
fn damaged_blob_that_no_peer_supplies_counts_once() {
    let mut audits = AuditHarness::new();
    audits.open_challenge(SIGNER);
    // Each loss has a repair period of 60 s, after which its provider declares it again.
    for _ in 0..15 {
        audits.declare_loss(SIGNER, ALL_BYTES);
        audits.answer_challenges(SIGNER);
        audits.run_seconds(61);
        audits.open_challenge(SIGNER);
    }
    for _ in 0..3 {
        audits.declare_loss(SIGNER, ALL_BYTES);
        audits.run_seconds(61);
    }
    assert_eq!(audits.list_failures(), [(ChallengeFailure::DeclaredLoss, false); 16]);
}
