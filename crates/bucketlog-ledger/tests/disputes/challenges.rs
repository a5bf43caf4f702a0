//! Storage challenges, loss declarations and recovery periods, on an in-memory store.

use bucketlog_ledger::state::{
    Command, MAX_RUNNING_CHALLENGES, Outcome, Rejection, SAMPLE_DEPOSIT, SAMPLES_PER_SECOND,
};
use bucketlog_proof::audit::*;
use bucketlog_proof::verdict::{Fault, Sanction};
use bucketlog_proof::*;
use bucketlog_rpc::ledger::AuditStatus;

use crate::harness::Harness;

const BLOB_LENGTH: u64 = 5000;
const ALL_BYTES: ByteRange = ByteRange { start: 0, end: BLOB_LENGTH };
/// Providers 0 and 1 sign the checkpoint, and provider 2 is the third primary.
const SIGNER: u32 = 0;
const NON_SIGNER: u32 = 2;

/// A ledger whose bucket 0 has one entry.
struct AuditHarness {
    harness: Harness,
    entry: Entry,
    checkpoint: SignedCheckpoint,
    challenger: SigningKey,
}

impl AuditHarness {
    fn new() -> Self {
        let harness = Harness::new();
        let (bucket, writer) = (harness.parties.get_bucket_id(0), harness.parties.owner.public_key());
        let blob = (0..BLOB_LENGTH).map(|_| rand::random()).collect();
        let entry = Entry::new(bucket, EntryKind::Blob, WriteId([1; 16]), writer, blob).unwrap();
        let root = Leaf { bucket, sequence: 0, byte_offset: 0, entry_id: entry.header.id() }.hash();
        let checkpoint = Checkpoint { round: 1, size: 1, byte_count: BLOB_LENGTH, root, ..Checkpoint::initial(bucket) };
        let sign = |index| harness.parties.sign_statements(index, 1, &[Statement::Checkpoint(checkpoint)]).remove(0);
        let checkpoint = SignedCheckpoint { checkpoint, signatures: [0, 1].map(sign) };
        Self { harness, entry, checkpoint, challenger: SigningKey::generate() }
    }

    fn build_request(&self, index: u32, sample_count: u8) -> ChallengeRequest {
        let (provider, checkpoint) = (self.harness.get_id(index), self.checkpoint.clone());
        ChallengeRequest { provider, checkpoint, bytes: ALL_BYTES, sample_count, nonce: rand::random() }
    }

    fn submit_requests(&mut self, requests: Vec<ChallengeRequest>) -> Vec<Result<Digest, String>> {
        let cases: Vec<_> = requests.iter().map(|request| request.get_case(&self.challenger.public_key())).collect();
        let operation = Operation::Audit(AuditOperation::OpenChallenges(requests));
        let transaction = Transaction::sign(operation, &self.challenger, &self.harness.parties.network);
        match self.harness.execute_transaction(&transaction) {
            Outcome::Items(results) => {
                results.into_iter().zip(cases).map(|(result, case)| result.map(|()| case)).collect()
            }
            outcome => panic!("unexpected outcome {outcome:?}"),
        }
    }

    fn open_challenge(&mut self, index: u32) -> Digest {
        self.submit_requests(vec![self.build_request(index, 8)]).remove(0).unwrap()
    }

    fn execute_audit(&mut self, index: u32, operation: AuditOperation) -> Result<Outcome, Rejection> {
        let transaction = self.harness.parties.sign_operation(index, Operation::Audit(operation));
        let command = Command::verify(&transaction, &self.harness.parties.network, &CachingVerifier::new(64))?;
        self.harness.ledger.apply(&command, self.harness.time_ms).unwrap().result
    }

    fn get_status(&self, index: u32) -> AuditStatus {
        self.harness
            .ledger
            .view()
            .get_audit_status(&self.harness.get_id(index), Some(self.entry.header.bucket))
            .unwrap()
    }

    fn build_answer(&self, case: Digest, challenge: Challenge, blob: &[u8]) -> AuditOperation {
        let build_sample = |position| Sample {
            header: self.entry.header.clone(),
            proof: EntryProof { sequence: 0, byte_offset: 0, path: Vec::new() },
            content: SampleContent::from_blob(blob, position),
        };
        let samples =
            challenge.list_positions().take(challenge.request.sample_count.into()).map(build_sample).collect();
        let answer = ChallengeAnswer { checkpoint: self.checkpoint.clone(), path: Vec::new(), samples };
        AuditOperation::AnswerChallenge { case, challenge: Box::new(challenge), answer: Box::new(answer) }
    }

    /// Answers every running challenge, and returns their number.
    fn answer_challenges(&mut self, index: u32) -> usize {
        let challenges = self.get_status(index).challenges;
        for (case, challenge) in &challenges {
            self.execute_audit(index, self.build_answer(*case, challenge.clone(), &self.entry.blob)).unwrap();
        }
        challenges.len()
    }

    fn declare_loss(&mut self, index: u32, bytes: ByteRange) {
        self.execute_audit(index, AuditOperation::DeclareLoss(Loss { bucket: self.entry.header.bucket, bytes }))
            .unwrap();
    }

    fn finish_recovery(&mut self, index: u32) {
        let record_index = self.get_status(index).recovery.unwrap().record_index;
        self.execute_audit(index, AuditOperation::FinishRecovery { record_index }).unwrap();
    }

    fn run_seconds(&mut self, seconds: u64) {
        self.harness.run_ticks(1000 * seconds);
    }

    fn run_offline(&mut self, index: u32, seconds: u64) {
        self.harness.stopped_indexes.push(index);
        self.run_seconds(seconds);
        self.harness.stopped_indexes.clear();
    }

    fn get_case_record(&self, case: &Digest) -> Record {
        let view = self.harness.ledger.view();
        view.prove_record(view.find_case(case).unwrap().unwrap()).unwrap().unwrap().0.record
    }

    /// Returns each verdict's reason, and whether it slashed and evicted the provider.
    fn list_failures(&self) -> Vec<(ChallengeFailure, bool)> {
        let describe = |record: Record| match &record {
            Record::Verdict(verdict) if let Fault::FailedChallenge(failed) = &verdict.fault => {
                assert_eq!(verdict.amount > Credits::ZERO, verdict.sanction == Sanction::Eviction);
                (failed.failure, verdict.amount > Credits::ZERO)
            }
            record => panic!("unexpected record {record:?}"),
        };
        self.harness.ledger.view().list_verdicts(0).unwrap().into_iter().map(|row| describe(row.record)).collect()
    }

    fn get_balance(&self, key: &PublicKey) -> Credits {
        self.harness.ledger.view().get_balance(key).unwrap()
    }

    fn assert_nothing_is_held(&self) {
        assert_eq!(self.harness.ledger.view().get_supply().unwrap().held, Credits::ZERO);
    }
}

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
    assert_eq!(audits.list_failures(), [(ChallengeFailure::Unanswered, true)]);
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
    assert_eq!(audits.list_failures(), [(ChallengeFailure::Unanswered, true)]);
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
        let expected = (!is_answered).then_some((ChallengeFailure::Unanswered, true));
        assert_eq!(audits.list_failures().get(1).copied(), expected);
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
    audits.open_challenge(SIGNER);
    audits.harness.declare_disk_loss(SIGNER);
    assert_eq!(audits.get_status(SIGNER).recovery, None);
    audits.run_seconds(31);
    assert_eq!(audits.list_failures()[1..], [(ChallengeFailure::Unanswered, true)]);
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
    assert_eq!(audits.list_failures(), [(ChallengeFailure::Unanswered, true)]);
}

#[test]
fn schedule_13_primary_that_never_cosigns_is_slashed_once() {
    let mut audits = AuditHarness::new();
    (0..2).for_each(|_| _ = audits.open_challenge(NON_SIGNER));
    audits.run_seconds(31);
    assert_eq!(audits.list_failures(), [(ChallengeFailure::Unanswered, true), (ChallengeFailure::Unanswered, false)]);
    audits.assert_nothing_is_held();
}

#[test]
fn lag_delays_only_a_non_signer_and_only_for_an_hour() {
    for (index, expected_seconds) in [(SIGNER, 30), (NON_SIGNER, 3630)] {
        let mut audits = AuditHarness::new();
        audits.open_challenge(index);
        audits.execute_audit(index, AuditOperation::DeclareLag).unwrap();
        assert_eq!(audits.get_status(index).recovery.unwrap().age_ms, 60_000);
        audits.run_seconds(expected_seconds - 1);
        assert_eq!(audits.list_failures(), []);
        audits.run_seconds(2);
        assert_eq!(audits.list_failures(), [(ChallengeFailure::Unanswered, true)]);
    }
}

#[test]
fn schedule_14_loss_declaration_after_a_challenge_fails_it() {
    let mut audits = AuditHarness::new();
    audits.open_challenge(SIGNER);
    audits.declare_loss(SIGNER, ALL_BYTES);
    assert_eq!(audits.list_failures(), [(ChallengeFailure::DeclaredLoss, true)]);
    audits.assert_nothing_is_held();
}

#[test]
fn schedule_14_answer_to_a_cheats_own_challenge_reveals_no_bytes() {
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
