//! Two primaries and the owner collude against the third primary, and an adversary tries to hide behind its defenses.

use bucketlog_ledger::state::Rejection;
use bucketlog_proof::audit::*;
use bucketlog_proof::dispute::{ANSWER_TIMEOUT_MS, DisputeOperation};
use bucketlog_proof::equivocation::{ConflictingCheckpoints, ConflictingVotes, Equivocation};
use bucketlog_proof::limits::RECEIPT_DEADLINE_MS;
use bucketlog_proof::verdict::{Exemption, Sanction};
use bucketlog_proof::*;

use crate::audit_harness::*;
use crate::harness::{ACCUSED, Harness};

const UNCOMMITTED: (ChallengeFailure, bool) = (ChallengeFailure::Uncommitted, false);
const SLASHED: (ChallengeFailure, bool) = (ChallengeFailure::Unanswered, true);

fn expect_outcome(audits: &mut AuditHarness, (failure, is_slashed): (ChallengeFailure, bool)) {
    assert_eq!(audits.list_failures(), [(failure, false)]);
    if is_slashed {
        audits.expect_deferred_slash();
    }
}

fn assert_unpenalized(harness: &Harness, index: u32) {
    let listing = harness.get_listing(index);
    assert!(listing.record.status.accepts_buckets(), "{listing:?}");
    assert_eq!((listing.finances.total_slashed, listing.faults.is_avoided()), (Credits::ZERO, false));
}

fn assert_replaced_after_delay(audits: &mut AuditHarness, index: u32) {
    let get_target = |audits: &AuditHarness| {
        audits.harness.ledger.view().get_bucket(&audits.entry.header.bucket).unwrap().unwrap().migration.target
    };
    audits.harness.run_ticks(REPLACEMENT_DELAY_MS - 2_000);
    assert_eq!(get_target(audits), None);
    audits.run_seconds(3);
    assert!(!get_target(audits).unwrap().primaries.0.contains(&audits.harness.get_id(index)));
    assert_unpenalized(&audits.harness, index);
}

/// Opens `request`, and sends the exoneration that `build` returns for it.
fn exonerate(
    audits: &mut AuditHarness,
    index: u32,
    request: ChallengeRequest,
    build: impl Fn(&AuditHarness, &Challenge) -> Exoneration,
) -> bool {
    audits.submit_requests(vec![request]).remove(0).unwrap();
    let (case, challenge) = audits.get_status(index).challenges.remove(0);
    let (exoneration, challenge) = (Box::new(build(audits, &challenge)), Box::new(challenge));
    audits.execute_audit(index, AuditOperation::Exonerate { case, challenge, exoneration }).is_ok()
}

#[test]
fn checkpoint_whose_entries_are_withheld_replaces_the_third_primary_without_a_slash() {
    let mut audits = AuditHarness::new();
    audits.open_challenge(NON_SIGNER);
    audits.run_seconds(31);
    assert_eq!(audits.list_failures(), [UNCOMMITTED]);
    assert_replaced_after_delay(&mut audits, NON_SIGNER);
    audits.assert_nothing_is_held();
}

#[test]
fn vote_binds_only_for_the_rounds_before_it() {
    for (round, expected) in [(1, UNCOMMITTED), (2, SLASHED)] {
        let mut audits = AuditHarness::new();
        let request = audits.build_request_with_vote(NON_SIGNER, round);
        let build = |_: &_, _: &_| Exoneration { checkpoint: None, ground: ExonerationGround::Samples(Vec::new()) };
        assert_eq!(exonerate(&mut audits, NON_SIGNER, request, build), expected == UNCOMMITTED);
        audits.run_seconds(31);
        expect_outcome(&mut audits, expected);
    }
}

#[test]
fn challenge_on_a_fork_is_met_from_the_own_log_but_only_with_its_bytes() {
    for (has_blob, expected) in [(true, UNCOMMITTED), (false, SLASHED)] {
        let mut audits = AuditHarness::new();
        let fork = Checkpoint { round: 7, root: Digest([9; 32]), ..audits.checkpoint.checkpoint };
        let checkpoint = audits.harness.sign_checkpoint(fork, [0, 1]);
        let request = ChallengeRequest { checkpoint, ..audits.build_request_with_vote(NON_SIGNER, 2) };
        let build = |audits: &AuditHarness, challenge: &Challenge| {
            let blob = if has_blob { audits.entry.blob.to_vec() } else { vec![0; BLOB_LENGTH as usize] };
            let ground = ExonerationGround::Samples(audits.build_samples(challenge, &blob));
            Exoneration { checkpoint: Some(audits.checkpoint.clone()), ground }
        };
        assert_eq!(exonerate(&mut audits, NON_SIGNER, request, build), has_blob);
        audits.run_seconds(31);
        expect_outcome(&mut audits, expected);
    }
}

#[test]
fn later_deletion_exonerates_only_with_a_majority_and_more_dead_bytes() {
    for (round, dead_byte_count, signers, expected) in
        [(2, 1, [0, 1], UNCOMMITTED), (2, 0, [0, 1], SLASHED), (2, 1, [2, 3], SLASHED)]
    {
        let mut audits = AuditHarness::new();
        let request = audits.build_request_with_vote(NON_SIGNER, 2);
        let build = |audits: &AuditHarness, _: &_| {
            let held = audits.checkpoint.checkpoint;
            let later = Checkpoint { round, byte_count: held.byte_count + dead_byte_count, ..held };
            let ground = ExonerationGround::LaterDeletion(Box::new(audits.harness.sign_checkpoint(later, signers)));
            Exoneration { checkpoint: Some(audits.checkpoint.clone()), ground }
        };
        assert_eq!(exonerate(&mut audits, NON_SIGNER, request, build), expected == UNCOMMITTED);
        audits.run_seconds(31);
        expect_outcome(&mut audits, expected);
    }
}

#[test]
fn vote_of_another_provider_bucket_or_epoch_is_a_forgery() {
    let mut audits = AuditHarness::new();
    let valid = audits.build_request_with_vote(NON_SIGNER, 2);
    let value = valid.vote.as_ref().unwrap().value;
    let other_bucket = RoundValue { bucket: audits.harness.parties.get_bucket_id(1), ..value };
    let requests = [(1, value, value), (2, other_bucket, other_bucket), (2, RoundValue { round: 1, ..value }, value)]
        .into_iter()
        .chain([(2, RoundValue { epoch: 1, ..value }, RoundValue { epoch: 1, ..value })])
        .map(|(signer, signed_value, value)| {
            let signature =
                audits.harness.parties.sign_statements(signer, 1, &[Statement::Vote(signed_value)]).remove(0);
            ChallengeRequest { vote: Some(Box::new(SignedVote { value, signature })), ..valid.clone() }
        });
    let requests = requests.collect();
    assert!(audits.submit_requests(requests).iter().all(Result::is_err));
}

#[test]
fn signature_from_before_a_disk_loss_does_not_bind_even_if_the_recovery_is_withheld() {
    let mut audits = AuditHarness::new();
    for _ in 0..2 {
        audits.sign_checkpoint_again();
        audits.harness.declare_disk_loss(SIGNER);
        // The recovery never ends, which uses up the allowance.
        audits.harness.stopped_indexes = (1..6).collect();
        audits.run_seconds(48 * 3600 + 1);
        audits.harness.stopped_indexes.clear();
        audits.open_challenge(SIGNER);
        audits.run_seconds(31);
    }
    assert_eq!(audits.list_failures(), [UNCOMMITTED; 2]);
}

#[test]
fn undelivered_bytes_cost_no_fee_and_cannot_be_fetched_for_a_running_challenge() {
    let mut audits = AuditHarness::new();
    let (provider, bucket) = (audits.harness.get_id(NON_SIGNER), audits.entry.header.bucket);
    let report = AuditOperation::ReportUndelivered(Loss { bucket, bytes: ByteRange { start: 0, end: u64::MAX } });
    audits.open_challenge(NON_SIGNER);
    assert!(matches!(audits.execute_audit(NON_SIGNER, report.clone()), Err(Rejection::ChallengeRunning { .. })));
    audits.answer_challenges(NON_SIGNER);
    let balance = audits.get_balance(&provider);
    audits.execute_audit(NON_SIGNER, report).unwrap();
    assert_eq!((audits.get_balance(&provider), audits.get_status(NON_SIGNER).losses.len()), (balance, 1));
    assert_replaced_after_delay(&mut audits, NON_SIGNER);
}

#[test]
fn report_of_undelivered_bytes_does_not_let_an_adversary_outwait_a_challenge() {
    let mut audits = AuditHarness::new();
    let loss = Loss { bucket: audits.entry.header.bucket, bytes: ALL_BYTES };
    audits.execute_audit(SIGNER, AuditOperation::ReportUndelivered(loss)).unwrap();
    audits.run_seconds(5);
    audits.open_challenge(SIGNER);
    audits.run_seconds(31);
    expect_outcome(&mut audits, SLASHED);
}

#[test]
fn cosignatures_of_a_fork_are_slashed_only_within_one_epoch_and_one_start() {
    for (epoch, (incarnation, boot_id), is_larger, expected) in [
        (0, (1, 1), false, Sanction::Eviction),
        (0, (1, 1), true, Sanction::None),
        (1, (1, 1), false, Sanction::None),
        (0, (1, 2), false, Sanction::None),
        (0, (2, 1), false, Sanction::None),
    ] {
        let mut harness = Harness::new();
        let first = harness.save_entry(&harness.create_entry()).checkpoint.checkpoint;
        let hash = Digest([9; 32]);
        let prefix = is_larger.then(|| bucketlog_proof::equivocation::PrefixProof { root: hash, path: vec![hash] });
        let (size, root) = if is_larger {
            (2 * first.size, bucketlog_proof::mmr::hash_node(&hash, &hash))
        } else {
            (first.size, hash)
        };
        let second = Checkpoint { epoch, round: 5, size, root, ..first };
        let signatures = [(first, 1, 1), (second, incarnation, boot_id)].map(|(checkpoint, incarnation, boot_id)| {
            let (key, statements) = (harness.parties.get_provider(ACCUSED), [Statement::Checkpoint(checkpoint)]);
            let position = BatchPosition { incarnation, boot_id, journal_sequence: 1 };
            StatementSignature::sign_statements(statements.iter(), key, &harness.parties.network, position).remove(0)
        });
        let pair = ConflictingCheckpoints { checkpoints: [first, second], signatures, prefix };
        let operation = DisputeOperation::ReportEquivocation(Box::new(Equivocation::Checkpoints(pair)));
        harness.execute_operation(&harness.disputer.clone(), operation).remove(0).unwrap();
        let record = harness.get_case_record(&Equivocation::get_case_id(&harness.get_id(ACCUSED)));
        assert!(matches!(&record, Some(Record::Verdict(verdict)) if verdict.sanction == expected), "{record:?}");
        if expected == Sanction::None {
            assert_unpenalized(&harness, ACCUSED);
        }
    }
}

#[test]
fn two_primaries_that_do_not_vote_get_evidence_and_never_a_penalty() {
    let mut harness = Harness::new();
    for _ in 0..10 {
        assert_eq!(harness.lapse_with_accusation(0).1.exemption, Some(Exemption::FewWitnesses));
    }
    assert_unpenalized(&harness, ACCUSED);
    harness.check_supply();
}

#[test]
fn lapse_carries_no_penalty_unless_both_peers_say_that_the_entry_was_withheld() {
    for testimonies in [&[][..], &[(1, true)], &[(1, true), (2, false)], &[(0, true), (1, true)]] {
        let mut harness = Harness::new();
        harness.add_witnesses();
        let disputes = [harness.acknowledge_entry().1];
        harness.run_ticks(RECEIPT_DEADLINE_MS);
        harness.open_dispute(&disputes[0]).unwrap();
        testimonies.iter().for_each(|&(index, is_withheld)| harness.testify(index, &disputes, is_withheld).unwrap());
        assert!(harness.testify(3, &disputes, true).unwrap_err().contains("not a primary"));
        harness.run_ticks(ANSWER_TIMEOUT_MS);
        assert_eq!(harness.get_verdict(&disputes[0]).unwrap().1.exemption, Some(Exemption::Uncorroborated));
        assert_unpenalized(&harness, ACCUSED);
    }
}

#[test]
fn dispute_waits_for_lagging_feeds_for_five_minutes() {
    for (lag_ms, is_dismissed) in [(290_000, true), (320_000, false)] {
        let mut harness = Harness::new();
        let (entry, dispute) = harness.acknowledge_entry();
        let round = harness.save_entry(&entry);
        let anchor = harness.post_anchor(ACCUSED, &round);
        harness.run_ticks(RECEIPT_DEADLINE_MS);
        harness.execute_operation(&harness.disputer.clone(), DisputeOperation::Open(vec![dispute.clone()]));
        harness.run_ticks(lag_ms);
        harness.answer_as_saved(ACCUSED, &dispute, &round, Some(anchor)).unwrap();
        assert_eq!(harness.get_dismissal(&dispute).is_some(), is_dismissed);
        assert_unpenalized(&harness, ACCUSED);
    }
}

#[test]
fn witness_that_the_ledger_skips_as_a_leader_does_not_corroborate() {
    let mut harness = Harness::new();
    harness.add_witnesses();
    let values = [(); 2].map(|()| harness.parties.build_value(1, 1));
    let signatures = values.map(|value| harness.parties.sign_statements(1, 1, &[Statement::Vote(value)]).remove(0));
    let statements = Box::new(Equivocation::Votes(ConflictingVotes { values, signatures }));
    harness.execute_operation(&harness.disputer.clone(), DisputeOperation::ReportEquivocation(statements));
    assert_eq!(harness.lapse_with_accusation(0).1.exemption, Some(Exemption::Uncorroborated));
}
