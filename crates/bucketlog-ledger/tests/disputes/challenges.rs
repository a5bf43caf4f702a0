//! Storage challenges, loss declarations and recovery periods, on an in-memory store.

use bucketlog_ledger::state::{
    Command, MAX_RUNNING_CHALLENGES, Outcome, Rejection, SAMPLE_DEPOSIT, SAMPLES_PER_SECOND,
};
use bucketlog_proof::audit::*;
use bucketlog_proof::*;

use crate::audit_harness::*;
use crate::harness::ACCUSED;

#[test]
fn valid_answer_passes_and_is_paid_for_once() {
    let mut audits = AuditHarness::new();
    let (challenger, provider) = (audits.challenger.public_key(), audits.harness.get_id(SIGNER));
    let balances = [challenger, provider].map(|key| audits.get_balance(&key));
    let request = audits.build_request(SIGNER, 8);
    let case = audits.submit_requests(vec![request.clone()]).remove(0).unwrap();
    assert_eq!(audits.answer_challenges(SIGNER), 1);
    assert!(matches!(audits.get_case_record(&case), Record::Audit(AuditRecord::ChallengePassed { .. })));

    assert_eq!(audits.submit_requests(vec![request]), [Ok(case)]);
    audits.run_seconds(40);
    assert_eq!((audits.get_status(SIGNER).challenges, audits.list_failures()), (Vec::new(), Vec::new()));
    assert_eq!(audits.get_balance(&challenger), balances[0] - SAMPLE_DEPOSIT * 8);
    assert_eq!(audits.get_balance(&provider), balances[1] + SAMPLE_DEPOSIT * 4);
    audits.assert_nothing_is_held();
}

#[test]
fn answer_needs_the_bytes_the_seed_and_the_challenged_provider() {
    let mut audits = AuditHarness::new();
    audits.open_challenge(SIGNER);
    let (case, challenge) = audits.get_status(SIGNER).challenges.remove(0);
    let other_seed = Challenge { seed: Digest([7; 32]), ..challenge.clone() };
    for (index, operation) in [
        (SIGNER, audits.build_answer(case, challenge.clone(), &[0; BLOB_LENGTH as usize])),
        (SIGNER, audits.build_answer(case, other_seed, &audits.entry.blob)),
        (1, audits.build_answer(case, challenge, &audits.entry.blob)),
    ] {
        assert!(matches!(audits.execute_audit(index, operation), Err(Rejection::Invalid(_))));
    }
    audits.run_seconds(29);
    assert_eq!(audits.list_failures(), []);
    audits.run_seconds(2);
    assert_eq!(audits.list_failures(), [(ChallengeFailure::Unanswered, false)]);
    audits.expect_deferred_slash();
    assert_eq!(audits.harness.get_provider(SIGNER).status, ProviderStatus::Evicted);
    audits.assert_nothing_is_held();
}

#[test]
fn forged_and_invalid_challenges_are_rejected() {
    let mut audits = AuditHarness::new();
    let (valid, challenger) = (audits.build_request(SIGNER, 8), audits.challenger.public_key());
    let balance = audits.get_balance(&challenger);
    let invalid = [
        ChallengeRequest { sample_count: 0, ..valid.clone() },
        ChallengeRequest { sample_count: MAX_SAMPLE_COUNT + 1, ..valid.clone() },
        ChallengeRequest { bytes: ByteRange { start: 5, end: 5 }, ..valid.clone() },
        ChallengeRequest { bytes: ByteRange { start: 0, end: BLOB_LENGTH + 1 }, ..valid.clone() },
        audits.build_request(3, 8),
    ];
    assert!(audits.submit_requests(invalid.into()).iter().all(Result::is_err));
    assert_eq!(audits.get_balance(&challenger), balance);

    let (mut altered, mut foreign) = (valid.clone(), valid);
    altered.checkpoint.checkpoint.root.0[0] ^= 1;
    let statement = Statement::Checkpoint(foreign.checkpoint.checkpoint);
    foreign.checkpoint.signatures[1] = audits.harness.parties.sign_statements(3, 1, &[statement]).remove(0);
    assert!(audits.submit_requests(vec![altered, foreign]).iter().all(Result::is_err));
    assert_eq!(audits.get_balance(&challenger), balance - Credits::from_millis(200));
    assert_eq!(audits.get_status(SIGNER).challenges, []);
}

#[test]
fn ledger_outage_does_not_count_against_the_deadline() {
    let mut audits = AuditHarness::new();
    audits.open_challenge(SIGNER);
    audits.run_seconds(10);
    audits.harness.time_ms += 3_600_000;
    audits.run_seconds(15);
    assert_eq!((audits.answer_challenges(SIGNER), audits.list_failures()), (1, Vec::new()));
}

#[test]
fn slow_ledger_stretches_the_deadline_and_delivers_the_challenge_with_each_heartbeat() {
    let mut audits = AuditHarness::new();
    audits.open_challenge(SIGNER);
    let (expected, parties) =
        (Outcome::Challenges(audits.get_status(SIGNER).challenges), audits.harness.parties.clone());
    let heartbeat = parties.sign_operation(SIGNER, Operation::PostAnchor(parties.build_anchor(SIGNER, 0)));
    // Each heartbeat takes 5 s, and so uses up 1.5 s of the deadline.
    for _ in 0..19 {
        assert_eq!(audits.harness.execute_transaction(&heartbeat), expected);
        audits.run_offline(SIGNER, 5);
    }
    assert_eq!(audits.list_failures(), []);
    audits.run_seconds(5);
    assert_eq!(audits.list_failures(), [(ChallengeFailure::Unanswered, false)]);
    audits.expect_deferred_slash();
}

#[test]
fn offline_provider_is_reported_and_slashed_only_if_it_returns_without_an_answer() {
    for is_answered in [true, false] {
        let mut audits = AuditHarness::new();
        audits.open_challenge(SIGNER);
        audits.run_offline(SIGNER, 40);
        assert_eq!(audits.list_failures(), [(ChallengeFailure::Offline, false)]);
        audits.run_seconds(20);
        if is_answered {
            assert_eq!(audits.answer_challenges(SIGNER), 1);
        }
        audits.run_seconds(20);
        let expected = (!is_answered).then_some((ChallengeFailure::Unanswered, false));
        assert_eq!(audits.list_failures().get(1).copied(), expected);
        if !is_answered {
            audits.expect_deferred_slash();
        }
        audits.assert_nothing_is_held();
    }
}

#[test]
fn return_from_offline_starts_a_lag_period_that_covers_the_absence() {
    let mut audits = AuditHarness::new();
    audits.run_seconds(3);
    assert_eq!(audits.get_status(SIGNER).recovery, None);
    audits.run_offline(SIGNER, 20);
    audits.harness.time_ms += 600_000;
    audits.run_seconds(1);
    let recovery = audits.get_status(SIGNER).recovery.unwrap();
    assert!(recovery.kind == RecoveryKind::Lag && (620_000..625_000).contains(&recovery.age_ms), "{recovery:?}");
    audits.finish_recovery(SIGNER);
    assert_eq!(audits.get_status(SIGNER).recovery, None);
}

/// Returns a network whose recovery periods last 160 s, and a function that returns how many seconds back
/// [`SIGNER`] may copy entries.
fn limit_lag_periods() -> (AuditHarness, impl Fn(&AuditHarness) -> Option<u64>) {
    let mut audits = AuditHarness::new();
    let command = Command::LimitRecovery { max_recovery_ms: Some(160_000) };
    audits.harness.ledger.apply(&command, audits.harness.time_ms).unwrap();
    audits.run_seconds(100);
    (audits, |audits: &AuditHarness| audits.get_status(SIGNER).recovery.map(|recovery| recovery.age_ms / 1000))
}

#[test]
fn return_near_the_end_of_a_lag_period_starts_a_whole_one() {
    let (mut audits, get_age_seconds) = limit_lag_periods();
    audits.execute_audit(SIGNER, AuditOperation::DeclareLag).unwrap();
    audits.run_seconds(20);
    audits.run_offline(SIGNER, 135);
    audits.run_seconds(130);
    // The outage has not used up the earlier lag's 160 s.
    assert_eq!(get_age_seconds(&audits), Some(60 + 20 + 135 + 130));
    audits.run_seconds(25);
    assert!(matches!(get_age_seconds(&audits), Some(290..=291)), "{:?}", get_age_seconds(&audits));
    audits.run_seconds(10);
    assert_eq!(get_age_seconds(&audits), None);
}

#[test]
fn continuing_lag_covers_the_entries_of_one_period_at_all_times() {
    let (mut audits, get_age_seconds) = limit_lag_periods();
    for second in 0..500 {
        if second % 10 == 0 {
            audits.execute_audit(SIGNER, AuditOperation::DeclareLag).unwrap();
        }
        let age_seconds = get_age_seconds(&audits).unwrap();
        assert!((60 + second.min(140)..=60 + 160).contains(&age_seconds), "{age_seconds} s after {second} s");
        audits.run_seconds(1);
    }
    audits.finish_recovery(SIGNER);
    audits.execute_audit(SIGNER, AuditOperation::DeclareLag).unwrap();
    assert_eq!(get_age_seconds(&audits), Some(60));
}

#[test]
fn repeated_returns_keep_no_old_entries_available() {
    let (mut audits, get_age_seconds) = limit_lag_periods();
    for _ in 0..8 {
        audits.run_offline(SIGNER, 10);
        audits.run_seconds(100);
        assert!(matches!(get_age_seconds(&audits), Some(110..=111)), "{:?}", get_age_seconds(&audits));
    }
}

#[test]
fn return_near_the_end_of_a_disk_recovery_keeps_the_missed_entries_available() {
    let (mut audits, get_age_seconds) = limit_lag_periods();
    audits.harness.declare_disk_loss(SIGNER);
    audits.run_seconds(20);
    audits.run_offline(SIGNER, 135);
    audits.run_seconds(10);
    audits.execute_audit(SIGNER, AuditOperation::DeclareLag).unwrap();
    assert!(matches!(get_age_seconds(&audits), Some(145..=146)), "{:?}", get_age_seconds(&audits));
}

#[test]
fn loss_that_is_declared_first_costs_a_fee_and_extends_the_deadline() {
    let mut audits = AuditHarness::new();
    let provider = audits.harness.get_id(SIGNER);
    let (balance, stake) = (audits.get_balance(&provider), audits.harness.ledger.view().get_stake(&provider).unwrap());
    (0..2).for_each(|_| audits.declare_loss(SIGNER, ALL_BYTES));
    assert_eq!(audits.get_status(SIGNER).losses, [ALL_BYTES]);
    assert_eq!((balance - audits.get_balance(&provider)).round(), Credits::from_millis(10));
    audits.open_challenge(SIGNER);
    audits.run_seconds(80);
    assert_eq!((audits.get_status(SIGNER).losses, audits.answer_challenges(SIGNER)), (Vec::new(), 1));
    assert_eq!(
        (audits.list_failures(), audits.harness.ledger.view().get_stake(&provider).unwrap()),
        (Vec::new(), stake)
    );
}

#[test]
fn loss_of_other_bytes_leaves_a_challenge_open() {
    let mut audits = AuditHarness::new();
    let request = ChallengeRequest { bytes: ByteRange { start: 0, end: 100 }, ..audits.build_request(SIGNER, 64) };
    audits.submit_requests(vec![request]).remove(0).unwrap();
    audits.declare_loss(SIGNER, ByteRange { start: 100, end: BLOB_LENGTH });
    assert_eq!((audits.answer_challenges(SIGNER), audits.list_failures()), (1, Vec::new()));
}

#[test]
fn disk_loss_is_not_slashed_until_its_allowance_is_used_up() {
    let mut audits = AuditHarness::new();
    audits.open_challenge(SIGNER);
    audits.harness.declare_disk_loss(SIGNER);
    assert_eq!(audits.list_failures(), [(ChallengeFailure::DiskLoss, false)]);
    audits.open_challenge(SIGNER);
    audits.run_seconds(100);
    assert_eq!(audits.get_status(SIGNER).queued_count, 1);
    audits.finish_recovery(SIGNER);
    assert_eq!(audits.answer_challenges(SIGNER), 1);

    (0..95).for_each(|_| audits.harness.declare_disk_loss(SIGNER));
    audits.finish_recovery(SIGNER);
    audits.sign_checkpoint_again();
    audits.open_challenge(SIGNER);
    audits.harness.declare_disk_loss(SIGNER);
    assert_eq!(audits.get_status(SIGNER).recovery, None);
    audits.run_seconds(31);
    assert_eq!(audits.list_failures()[1..], [(ChallengeFailure::Unanswered, false)]);
    audits.expect_deferred_slash();
}

#[test]
fn schedule_12_flood_of_100_000_challenges_is_tracked_capped_and_paid_for() {
    const CHALLENGE_COUNT: u64 = 100_000;
    let mut audits = AuditHarness::new();
    let balance = audits.get_balance(&audits.challenger.public_key());
    let (mut cases, template) = (Vec::new(), audits.build_request(SIGNER, 1));
    for first_nonce in (0..CHALLENGE_COUNT as u32).step_by(250) {
        let requests = (first_nonce..first_nonce + 250).map(|nonce| ChallengeRequest { nonce, ..template.clone() });
        cases.extend(audits.submit_requests(requests.collect()).into_iter().map(Result::unwrap));
    }
    assert_eq!(audits.get_status(SIGNER).queued_count, CHALLENGE_COUNT - MAX_RUNNING_CHALLENGES as u64);

    // The test's time goes into signatures, so it answers for 40 s of ledger time, which exceeds the deadline.
    let mut answered_count = 0;
    for elapsed_seconds in 1..=40 {
        while let count @ 1.. = audits.answer_challenges(SIGNER) {
            assert!(count <= MAX_RUNNING_CHALLENGES);
            answered_count += count as u64;
        }
        assert!(answered_count <= elapsed_seconds * SAMPLES_PER_SECOND + elapsed_seconds, "{answered_count}");
        audits.run_seconds(1);
    }
    let status = audits.get_status(SIGNER);
    assert!(answered_count >= 30 * SAMPLES_PER_SECOND, "{answered_count}");
    assert_eq!(answered_count + status.challenges.len() as u64 + status.queued_count, CHALLENGE_COUNT);
    assert_eq!(status.challenges[0].0, cases[answered_count as usize]);
    assert_eq!(audits.list_failures(), []);
    assert_eq!(audits.get_balance(&audits.challenger.public_key()), balance - SAMPLE_DEPOSIT * CHALLENGE_COUNT);
}

#[test]
fn one_open_challenge_does_not_hide_another() {
    let mut audits = AuditHarness::new();
    let cases = [(); 3].map(|()| audits.open_challenge(SIGNER));
    for (case, challenge) in audits.get_status(SIGNER).challenges.into_iter().filter(|(case, _)| *case != cases[1]) {
        audits.execute_audit(SIGNER, audits.build_answer(case, challenge, &audits.entry.blob)).unwrap();
    }
    audits.run_seconds(31);
    assert!(matches!(audits.get_case_record(&cases[1]), Record::Verdict(_)));
    assert_eq!(audits.list_failures(), [(ChallengeFailure::Unanswered, false)]);
    audits.expect_deferred_slash();
}

#[test]
fn schedule_13_primary_that_never_cosigns_is_slashed_once() {
    let mut audits = AuditHarness::new();
    let requests = [(); 2].map(|()| audits.build_request_with_vote(NON_SIGNER, 2));
    assert!(audits.submit_requests(requests.into()).iter().all(Result::is_ok));
    audits.run_seconds(31);
    assert_eq!(audits.list_failures(), [(ChallengeFailure::Unanswered, false), (ChallengeFailure::Unanswered, false)]);
    audits.expect_deferred_slash();
    audits.assert_nothing_is_held();
}

#[test]
fn declared_lag_delays_no_challenge() {
    for (index, expected) in
        [(SIGNER, (ChallengeFailure::Unanswered, false)), (NON_SIGNER, (ChallengeFailure::Uncommitted, false))]
    {
        let mut audits = AuditHarness::new();
        audits.open_challenge(index);
        audits.execute_audit(index, AuditOperation::DeclareLag).unwrap();
        assert_eq!(audits.get_status(index).recovery.unwrap().age_ms, 60_000);
        audits.run_seconds(29);
        assert_eq!(audits.list_failures(), []);
        audits.run_seconds(2);
        assert_eq!(audits.list_failures(), [expected]);
        if index == SIGNER {
            audits.expect_deferred_slash();
        }
    }
}

#[test]
fn schedule_14_loss_declaration_after_a_challenge_fails_it() {
    let mut audits = AuditHarness::new();
    audits.open_challenge(SIGNER);
    audits.declare_loss(SIGNER, ALL_BYTES);
    assert_eq!(audits.list_failures(), [(ChallengeFailure::DeclaredLoss, false)]);
    audits.run_seconds(311);
    assert_eq!(audits.list_failures()[1..], [(ChallengeFailure::Unanswered, true)]);
    audits.assert_nothing_is_held();
}

#[test]
fn schedule_14_answer_to_a_self_issued_challenge_reveals_no_bytes() {
    let mut audits = AuditHarness::new();
    audits.challenger = audits.harness.parties.get_provider(NON_SIGNER).clone();
    audits.submit_requests(vec![audits.build_request(SIGNER, 64)]).remove(0).unwrap();
    let (case, challenge) = audits.get_status(SIGNER).challenges.remove(0);
    let answer = Operation::Audit(audits.build_answer(case, challenge, &audits.entry.blob));
    let transaction = audits.harness.parties.sign_operation(SIGNER, answer);
    let contains_chunk = |bytes: &[u8]| {
        audits.entry.blob.chunks(1024).any(|chunk| bytes.windows(16).any(|window| window == &chunk[..16]))
    };
    assert!(contains_chunk(&encode(&transaction)));
    // The command is all that Raft replicates, so the state, the history and the outcome derive from it.
    let command = Command::verify(&transaction, &audits.harness.parties.network, &CachingVerifier::new(64));
    assert!(!contains_chunk(&encode(&command.unwrap())));
}

#[test]
fn provider_in_a_crash_loop_is_not_slashed_and_passes_afterwards() {
    let mut audits = AuditHarness::new();
    let case = audits.open_challenge(SIGNER);
    audits.run_with_restarts(1, 240);
    assert_eq!(audits.list_failures(), [(ChallengeFailure::Offline, false)]);
    audits.run_seconds(25);
    assert_eq!(audits.answer_challenges(SIGNER), 1);
    assert!(matches!(audits.get_case_record(&case), Record::Audit(AuditRecord::ChallengePassed { .. })));
    audits.assert_nothing_is_held();
}

#[test]
fn restarts_do_not_evade_the_slash_once_the_provider_stays_up() {
    let mut audits = AuditHarness::new();
    audits.open_challenge(SIGNER);
    audits.run_with_restarts(25, 100);
    audits.run_seconds(6);
    assert_eq!(audits.list_failures(), [(ChallengeFailure::Offline, false), (ChallengeFailure::Unanswered, false)]);
    audits.expect_deferred_slash();
}

#[test]
fn provider_that_restarts_before_each_deadline_gets_a_verdict_and_is_replaced() {
    let mut audits = AuditHarness::new();
    audits.open_challenge(SIGNER);
    audits.run_with_restarts(25, 400);
    assert_eq!(audits.list_failures(), [(ChallengeFailure::Offline, false), (ChallengeFailure::Interrupted, false)]);
    let entry = audits.harness.ledger.view().get_bucket(&audits.entry.header.bucket).unwrap().unwrap();
    assert_eq!(entry.migration.latest_epoch, 1);
    audits.assert_nothing_is_held();
}

#[test]
fn declared_loss_is_not_slashed_without_liability() {
    let mut audits = AuditHarness::new();
    audits.open_challenge(NON_SIGNER);
    audits.declare_loss(NON_SIGNER, ALL_BYTES);
    // A co-signature of round 1 makes the signer liable only for the empty log.
    audits.open_challenge(SIGNER);
    let (case, challenge) = audits.get_status(SIGNER).challenges.remove(0);
    let exoneration = Box::new(Exoneration { checkpoint: None, ground: ExonerationGround::Samples(Vec::new()) });
    audits
        .execute_audit(SIGNER, AuditOperation::Exonerate { case, challenge: Box::new(challenge), exoneration })
        .unwrap();
    audits.declare_loss(SIGNER, ALL_BYTES);
    assert_eq!(audits.list_failures(), [(ChallengeFailure::DeclaredLoss, false); 2]);
    audits.assert_nothing_is_held();
}

#[test]
fn allowance_for_a_disk_loss_follows_the_quotas_of_the_providers_buckets() {
    // Half of these buckets, of 100 GiB each, are on the signer. 840 make 45 TB, which take 125 hours at 100 MB/s.
    for (bucket_count, expected_hours) in [(1, 48), (840, 125)] {
        let mut audits = AuditHarness::new();
        audits.harness.execute_transaction(&audits.harness.parties.sign_creation(0..bucket_count));
        // Each disk loss uses half an hour.
        let mut is_excused = || {
            audits.harness.declare_disk_loss(SIGNER);
            audits.get_status(SIGNER).recovery.is_some()
        };
        assert_eq!((0..).take_while(|_| is_excused()).count(), 2 * expected_hours);
    }
}

#[test]
fn provider_that_fills_its_own_queue_does_not_delay_one_challenge_of_each_peer() {
    let mut audits = AuditHarness::new();
    let build_requests = |audits: &AuditHarness, count| -> Vec<_> {
        (0..count).map(|nonce| ChallengeRequest { nonce, ..audits.build_request(ACCUSED, 64) }).collect()
    };
    audits.execute_audit(ACCUSED, AuditOperation::OpenChallenges(build_requests(&audits, 256))).unwrap();
    let initial_count = audits.get_status(ACCUSED).challenges.len();
    // Provider 3 is not a primary of the bucket.
    for (index, expected_count) in [(3, 0), (1, 1), (2, 2)] {
        audits.execute_audit(index, AuditOperation::OpenChallenges(build_requests(&audits, 3))).unwrap();
        assert_eq!(audits.get_status(ACCUSED).challenges.len(), initial_count + expected_count);
    }
}

#[test]
fn lag_period_follows_a_recovery_only_if_the_provider_was_offline_during_it() {
    for (offline_seconds, expected) in [(0, None), (100, Some(RecoveryKind::Lag))] {
        let mut audits = AuditHarness::new();
        audits.run_offline(ACCUSED, 20);
        audits.harness.declare_disk_loss(ACCUSED);
        audits.run_offline(ACCUSED, offline_seconds);
        audits.run_seconds(10);
        audits.finish_recovery(ACCUSED);
        let recovery = audits.get_status(ACCUSED).recovery;
        assert_eq!(recovery.map(|recovery| recovery.kind), expected);
        assert!(recovery.is_none_or(|recovery| recovery.age_ms > 1000 * offline_seconds));
    }
}

#[test]
fn challenges_that_skip_the_queue_take_none_of_its_slots() {
    let mut audits = AuditHarness::new();
    for index in [1, 2] {
        audits.execute_audit(index, AuditOperation::OpenChallenges(vec![audits.build_request(ACCUSED, 1)])).unwrap();
    }
    audits.submit_requests((0..17).map(|_| audits.build_request(ACCUSED, 1)).collect());
    let status = audits.get_status(ACCUSED);
    assert_eq!((status.challenges.len(), status.queued_count), (18, 1));
}
