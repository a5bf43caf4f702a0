//! Receipt disputes.

use bucketlog_ledger::state::Command;
use bucketlog_proof::devices::{DeviceConsent, DeviceOperation, Enrollment, GroupKey, PolicyDevices};
use bucketlog_proof::dispute::*;
use bucketlog_proof::limits::RECEIPT_DEADLINE_MS;
use bucketlog_proof::market::{ManagementOperation, MarketAction, MarketConfig, MarketOperation, Plan, Purchase};
use bucketlog_proof::verdict::{Exemption, Sanction};
use bucketlog_proof::{
    Checkpoint, Credits, Digest, EntryKind, Operation, Policy, PublicKey, Signature, SigningKey, Transaction, WriteId,
    encode,
};

use crate::harness::{ACCUSED, Harness};

#[test]
fn timely_anchor_of_any_primary_dismisses_a_dispute_and_forfeits_its_deposit() {
    for answerer in 0..3 {
        let mut harness = Harness::new();
        let (entry, dispute) = harness.acknowledge_entry();
        harness.run_ticks(RECEIPT_DEADLINE_MS);
        let round = harness.save_entry(&entry);
        let anchor = harness.post_anchor(answerer, &round);
        harness.run_ticks(600_000);
        let balance = harness.get_balance(&harness.disputer);
        harness.open_dispute(&dispute).unwrap();
        harness.answer_as_saved(answerer, &dispute, &round, Some(anchor)).unwrap();
        harness.run_ticks(2 * ANSWER_TIMEOUT_MS);
        assert_eq!(harness.get_dismissal(&dispute), Some(DismissalReason::Saved));
        assert_eq!(harness.get_balance(&harness.disputer), balance - DISPUTE_DEPOSIT);
        harness.check_supply();
    }
}

#[test]
fn late_anchor_does_not_dismiss_a_dispute() {
    let mut harness = Harness::new();
    let (entry, dispute) = harness.acknowledge_entry();
    harness.run_ticks(RECEIPT_DEADLINE_MS + 500);
    let round = harness.save_entry(&entry);
    let anchor = harness.post_anchor(ACCUSED, &round);
    harness.open_dispute(&dispute).unwrap();
    assert!(harness.answer_as_saved(ACCUSED, &dispute, &round, Some(anchor)).unwrap_err().contains("no anchor within"));
    harness.run_ticks(ANSWER_TIMEOUT_MS);
    assert!(harness.get_verdict(&dispute).unwrap().1.is_saved_late);
}

#[test]
fn forged_answers_do_not_dismiss_a_dispute() {
    let mut harness = Harness::new();
    let old_policy = harness.create_policy_entry(Vec::new());
    let old_round = harness.save_entry(&old_policy);
    let (entry, dispute) = harness.acknowledge_entry();
    let other_round = harness.save_entry(&harness.create_entry());
    let other_anchor = harness.post_anchor(ACCUSED, &other_round);
    let permissive_policy = harness.create_policy_entry(vec![harness.writer]);
    let permissive_round = harness.save_entry(&permissive_policy);
    let mut round = harness.save_entry(&entry);
    let checkpoint = round.checkpoint.checkpoint;
    harness.open_dispute(&dispute).unwrap();

    assert!(harness.answer_as_saved(ACCUSED, &dispute, &other_round, Some(other_anchor.clone())).is_err());
    assert!(harness.answer_as_saved(ACCUSED, &dispute, &round, Some(other_anchor)).is_err());
    for signers in [[ACCUSED, ACCUSED], [ACCUSED, 3]] {
        round.checkpoint = harness.sign_checkpoint(checkpoint, signers);
        let anchor = harness.post_anchor(ACCUSED, &round);
        assert!(harness.answer_as_saved(ACCUSED, &dispute, &round, Some(anchor)).is_err());
    }
    for (policy, round) in [(old_policy, old_round), (permissive_policy, permissive_round)] {
        let defense = Defense::Revoked { policy, proof: round.proof };
        assert!(harness.answer_dispute(ACCUSED, &dispute, &round.checkpoint, defense).is_err());
    }
    harness.run_ticks(RECEIPT_DEADLINE_MS + ANSWER_TIMEOUT_MS);
    assert!(harness.get_verdict(&dispute).is_some());
}

#[test]
fn schedule_11_owner_races_a_write_against_a_revocation_and_disputes_the_loser() {
    let mut harness = Harness::new();
    let (_, dispute) = harness.acknowledge_entry();
    let revocation = harness.create_policy_entry(Vec::new());
    let round = harness.save_entry(&revocation);
    // Restoring the writer does not restore the receipt.
    harness.save_entry(&harness.create_policy_entry(vec![harness.writer]));
    harness.run_ticks(RECEIPT_DEADLINE_MS);
    let balance = harness.get_balance(&harness.disputer);
    harness.open_dispute(&dispute).unwrap();
    let defense = Defense::Revoked { policy: revocation, proof: round.proof };
    harness.answer_dispute(ACCUSED, &dispute, &round.checkpoint, defense).unwrap();
    harness.run_ticks(2 * ANSWER_TIMEOUT_MS);
    assert_eq!(harness.get_dismissal(&dispute), Some(DismissalReason::Invalid));
    assert_eq!(harness.get_balance(&harness.disputer), balance - DISPUTE_DEPOSIT);
}

#[test]
fn list_of_devices_cancels_the_receipt_of_a_device_that_it_omits_after_its_enrollment() {
    // The writer is the second device, so version 1 precedes it.
    for (version, is_listed, is_dismissed) in
        [(1, false, false), (2, false, true), (99, false, true), (99, true, false)]
    {
        let mut harness = Harness::new();
        let (owner, group_key) = (harness.parties.owner.public_key(), PublicKey([3; 32]));
        for key in [PublicKey([4; 32]), harness.writer] {
            let group = GroupKey { key: group_key, sealed_secret: Vec::new(), earlier_secrets: Vec::new() };
            let consent = DeviceConsent { owner, key, signature: Signature([0; 64]) };
            let enrollment = Enrollment { consent, encrypted_name: Vec::new(), sealed_secret: Vec::new(), group };
            let command = Command::Devices { sender: owner, operation: DeviceOperation::Enroll(enrollment.into()) };
            harness.ledger.apply(&command, harness.time_ms).unwrap().result.unwrap();
        }
        let (_, dispute) = harness.acknowledge_entry();
        let devices = PolicyDevices { version, group_key, keys: Vec::from_iter(is_listed.then_some(harness.writer)) };
        let blob = encode(&Policy { devices: Some(devices.into()), ..Policy::default() });
        let policy = harness.build_entry(EntryKind::Policy, owner, blob);
        let round = harness.save_entry(&policy);
        harness.run_ticks(RECEIPT_DEADLINE_MS);
        harness.open_dispute(&dispute).unwrap();
        let defense = Defense::Revoked { policy, proof: round.proof };
        assert_eq!(harness.answer_dispute(ACCUSED, &dispute, &round.checkpoint, defense).is_ok(), is_dismissed);
        assert_eq!(harness.get_dismissal(&dispute), is_dismissed.then_some(DismissalReason::Invalid));
    }
}

#[test]
fn receipt_of_a_policy_is_dismissed_only_by_another_of_its_version_or_a_later_one() {
    for (saved_version, expected) in
        [(4, None), (5, Some(DismissalReason::Invalid)), (6, Some(DismissalReason::Invalid))]
    {
        let mut harness = Harness::new();
        let [acknowledged, saved] = [5, saved_version].map(|version| {
            let mut entry = harness.create_policy_entry(Vec::new());
            entry.header.write_id = WriteId::from_time(version, rand::random());
            entry
        });
        let dispute = harness.sign_receipts(ACCUSED, &[acknowledged], harness.time_ms).remove(0);
        let round = harness.save_entry(&saved);
        harness.run_ticks(RECEIPT_DEADLINE_MS);
        harness.open_dispute(&dispute).unwrap();
        let defense = Defense::Revoked { policy: saved, proof: round.proof };
        assert_eq!(harness.answer_dispute(ACCUSED, &dispute, &round.checkpoint, defense).is_ok(), expected.is_some());
        assert_eq!(harness.get_dismissal(&dispute), expected);
    }
}

#[test]
fn schedule_11_owner_races_for_the_last_of_the_quota_and_raises_it_before_the_dispute() {
    let mut harness = Harness::new();
    let (bucket, plan) = (harness.parties.get_bucket_id(0), MarketConfig::for_test_network().initial_plan);
    let (entry, dispute) = harness.acknowledge_entry();
    let checkpoint = harness.save_entry(&harness.create_entry()).checkpoint.checkpoint;
    let purchase = Purchase {
        buckets: vec![bucket],
        min_plan: Plan { quota_bytes: 2 * plan.quota_bytes, ..plan },
        min_paid_until_ms: 0,
        max_cost: Credits::from_whole(1000),
    };
    let operation = Operation::Market(MarketOperation {
        nonce: 0,
        request_id: Default::default(),
        action: MarketAction::Purchase(purchase),
    });
    harness.execute_transaction(&Transaction::sign(operation, &harness.parties.owner, &harness.parties.network));
    harness.run_ticks(3_600_000);
    harness.open_dispute(&dispute).unwrap();
    let max_live_bytes = plan.quota_bytes - u64::from(entry.header.blob_length);
    for (round, live_byte_count, expected) in
        [(0, u64::MAX, false), (1, max_live_bytes, false), (1, max_live_bytes + 1, true)]
    {
        let signed = harness.sign_checkpoint(Checkpoint { round, live_byte_count, ..checkpoint }, [1, 2]);
        assert_eq!(harness.answer_dispute(ACCUSED, &dispute, &signed, Defense::OverLimit).is_ok(), expected);
    }
    assert_eq!(harness.get_dismissal(&dispute), Some(DismissalReason::Invalid));
}

#[test]
fn early_dispute_leaves_the_whole_deadline_and_costs_the_fee() {
    let mut harness = Harness::new();
    let (entry, dispute) = harness.acknowledge_entry();
    let balance = harness.get_balance(&harness.disputer);
    harness.open_dispute(&dispute).unwrap();
    harness.run_ticks(RECEIPT_DEADLINE_MS);
    let round = harness.save_entry(&entry);
    let anchor = harness.post_anchor(ACCUSED, &round);
    harness.run_ticks(1_500);
    harness.answer_as_saved(ACCUSED, &dispute, &round, Some(anchor)).unwrap();
    assert_eq!(harness.get_dismissal(&dispute), Some(DismissalReason::Saved));
    assert_eq!(harness.get_balance(&harness.disputer), balance - DISPUTE_FEE);
}

#[test]
fn post_dated_receipt_gains_no_time() {
    let mut harness = Harness::new();
    let (dispute, open_time_ms) =
        (harness.sign_receipts(ACCUSED, &[harness.create_entry()], u64::MAX).remove(0), harness.time_ms);
    harness.open_dispute(&dispute).unwrap();
    harness.run_ticks(RECEIPT_DEADLINE_MS + 2_000);
    assert_eq!(harness.get_verdict(&dispute).unwrap().1.start_time_ms, open_time_ms);
}

#[test]
fn ledger_outage_counts_against_neither_deadline() {
    let mut harness = Harness::new();
    let (entry, dispute) = harness.acknowledge_entry();
    let round = harness.save_entry(&entry);
    harness.time_ms += 300_000;
    harness.run_ticks(1_000);
    let anchor = harness.post_anchor(ACCUSED, &round);
    harness.run_ticks(RECEIPT_DEADLINE_MS);
    harness.open_dispute(&dispute).unwrap();
    harness.time_ms += 300_000;
    harness.run_ticks(1_000);
    harness.answer_as_saved(ACCUSED, &dispute, &round, Some(anchor)).unwrap();
    assert_eq!(harness.get_dismissal(&dispute), Some(DismissalReason::Saved));
}

#[test]
fn lapse_with_an_exemption_yields_evidence_and_no_penalty() {
    let stop_peer: fn(&mut Harness) = |harness| {
        harness.stopped_indexes = vec![1];
        harness.run_ticks(6_000);
        harness.stopped_indexes.clear();
    };
    for (expected, inject_fault) in [
        (Exemption::PeerOffline, stop_peer),
        (Exemption::PeerOffline, |harness| harness.declare_disk_loss(2)),
        (Exemption::LedgerOutage, |harness| harness.time_ms += 60_000),
        (Exemption::DiskLoss, |harness| harness.declare_disk_loss(ACCUSED)),
    ] {
        let mut harness = Harness::new();
        harness.add_witnesses();
        let (_, dispute) = harness.acknowledge_entry();
        inject_fault(&mut harness);
        harness.run_ticks(RECEIPT_DEADLINE_MS);
        harness.open_dispute(&dispute).unwrap();
        (1..3).for_each(|index| harness.testify(index, std::slice::from_ref(&dispute), true).unwrap());
        harness.run_ticks(ANSWER_TIMEOUT_MS);
        let (verdict, lapse) = harness.get_verdict(&dispute).unwrap();
        assert_eq!(
            (lapse.exemption, verdict.amount, verdict.sanction),
            (Some(expected), Credits::ZERO, Sanction::None)
        );
        harness.check_supply();
    }
}

#[test]
fn late_save_yields_evidence_that_counts_against_nobody_if_a_primary_lost_its_disk() {
    for (lost_index, expected_count) in [(Some(ACCUSED), 0), (Some(1), 0), (None, 1)] {
        let mut harness = Harness::new();
        let (entry, dispute) = harness.acknowledge_entry();
        harness.run_ticks(35_000);
        lost_index.into_iter().for_each(|index| harness.declare_disk_loss(index));
        let round = harness.save_entry(&entry);
        let anchor = harness.post_anchor(2, &round);
        harness.open_dispute(&dispute).unwrap();
        assert!(harness.answer_as_saved(2, &dispute, &round, Some(anchor)).is_err());
        harness.run_ticks(ANSWER_TIMEOUT_MS);
        let (_, lapse) = harness.get_verdict(&dispute).unwrap();
        assert!(lapse.is_saved_late);
        assert_eq!(lapse.exemption == Some(Exemption::LostProof), lost_index.is_some());
        assert_eq!(harness.get_listing(ACCUSED).track_record.verdict_count, expected_count);
    }
}

#[test]
fn receipt_that_is_backdated_into_an_earlier_outage_gets_no_exemption() {
    let mut harness = Harness::new();
    let time_ms = harness.time_ms;
    harness.time_ms += 60_000;
    harness.stopped_indexes = vec![1];
    harness.run_ticks(10_000);
    harness.stopped_indexes.clear();
    harness.run_ticks(600_000);
    let disputes = harness.sign_receipts(ACCUSED, &[harness.create_entry()], time_ms);
    harness.open_dispute(&disputes[0]).unwrap();
    (1..3).for_each(|index| harness.testify(index, &disputes, true).unwrap());
    harness.run_ticks(ANSWER_TIMEOUT_MS);
    assert_eq!(harness.get_verdict(&disputes[0]).unwrap().1.exemption, Some(Exemption::FewWitnesses));
}

#[test]
fn forged_expired_and_replayed_disputes_fail_and_cost_their_sender() {
    let mut harness = Harness::new();
    let (_, valid) = harness.acknowledge_entry();
    let entries = [harness.create_entry()];
    let mut altered_time = valid.clone();
    altered_time.receipt.proposal.time_ms -= 60_000;
    let mut unknown_bucket = valid.clone();
    unknown_bucket.entry.bucket = harness.parties.get_bucket_id(9);
    let mut other_root = valid.clone();
    other_root.receipt.proposal.entries_root = Digest([7; 32]);
    harness.open_dispute(&valid).unwrap();
    let sender = SigningKey::generate();
    for (dispute, expected) in [
        (altered_time, "invalid signature"),
        (unknown_bucket, "bucket mismatch"),
        (other_root, "root mismatch"),
        (Dispute { entry: entries[0].header.clone(), ..valid.clone() }, "root mismatch"),
        (harness.sign_receipts(3, &entries, harness.time_ms).remove(0), "is not a primary"),
        (harness.sign_receipts(ACCUSED, &entries, harness.time_ms - DISPUTE_WINDOW_MS - 1).remove(0), "dispute window"),
        (valid, "opened before"),
    ] {
        let (balance, size) = (harness.get_balance(&sender), harness.ledger.view().summary.frontier.size());
        // Anyone can resend the transaction, which must not charge its sender again.
        for _ in 0..2 {
            let message = harness
                .execute_operation(&sender, DisputeOperation::Open(vec![dispute.clone()]))
                .remove(0)
                .unwrap_err();
            assert!(message.contains(expected), "{message}");
            assert_eq!(harness.get_balance(&sender), balance - DISPUTE_FEE);
        }
        assert_eq!(harness.ledger.view().summary.frontier.size(), size);
    }
}

#[test]
fn retried_dispute_takes_one_deposit() {
    let mut harness = Harness::new();
    let (_, dispute) = harness.acknowledge_entry();
    let balance = harness.get_balance(&harness.disputer);
    (0..3).for_each(|_| harness.open_dispute(&dispute).unwrap());
    assert_eq!(harness.get_balance(&harness.disputer), balance - DISPUTE_DEPOSIT);
}

#[test]
fn flood_of_disputes_is_paced_and_each_takes_a_deposit() {
    const DISPUTE_COUNT: usize = 4096;
    let mut harness = Harness::new();
    let entries: Vec<_> = (0..DISPUTE_COUNT).map(|_| harness.create_entry()).collect();
    let disputes = harness.sign_receipts(ACCUSED, &entries, harness.time_ms - RECEIPT_DEADLINE_MS);
    let balance = harness.get_balance(&harness.disputer);
    for batch in disputes.chunks(MAX_DISPUTES_PER_TRANSACTION) {
        let operation = Operation::Dispute(DisputeOperation::Open(batch.to_vec()));
        harness.execute_transaction(&Transaction::sign(operation, &harness.disputer, &harness.parties.network));
        harness.testify(ACCUSED, batch, false).unwrap();
    }
    assert_eq!(harness.get_balance(&harness.disputer), balance - DISPUTE_DEPOSIT * DISPUTE_COUNT as u64);
    harness.run_ticks(ANSWER_TIMEOUT_MS + 2_000);
    let closed_count = disputes.iter().take_while(|dispute| harness.get_verdict(dispute).is_some()).count();
    assert_eq!(closed_count, 2_001, "a provider has to answer 1,000 disputes a second");
    harness.run_ticks(2_500);
    harness.check_supply();
}

#[test]
fn quota_that_a_checkpoint_exceeds_does_not_dismiss_a_dispute() {
    let mut harness = Harness::new();
    let (bucket, plan) = (harness.parties.get_bucket_id(0), MarketConfig::for_test_network().initial_plan);
    let min_plan = Plan { quota_bytes: 2 * plan.quota_bytes, ..plan };
    let purchase = Purchase { buckets: vec![bucket], min_plan, min_paid_until_ms: 0, max_cost: Credits(u128::MAX) };
    harness.execute_action(&harness.parties.owner.clone(), MarketAction::Purchase(purchase));
    let (_, dispute) = harness.acknowledge_entry();
    let checkpoint = harness.save_entry(&harness.create_entry()).checkpoint.checkpoint;
    harness.open_dispute(&dispute).unwrap();
    for (live_byte_count, is_dismissed) in [(plan.quota_bytes + 1, false), (min_plan.quota_bytes, true)] {
        let signed = harness.sign_checkpoint(Checkpoint { live_byte_count, ..checkpoint }, [1, 2]);
        assert_eq!(harness.answer_dispute(ACCUSED, &dispute, &signed, Defense::OverLimit).is_ok(), is_dismissed);
    }
}

#[test]
fn writer_without_credits_disputes_its_own_receipt_only() {
    let mut harness = Harness::new();
    harness.disputer = harness.create_key_without_credits();
    assert!(harness.open_dispute(&harness.acknowledge_entry().1).unwrap_err().contains("has 0 credits"));
    harness.writer = harness.disputer.public_key();
    let (_, dispute) = harness.acknowledge_entry();
    harness.open_dispute(&dispute).unwrap();
    harness.run_ticks(2 * RECEIPT_DEADLINE_MS);
    assert!(harness.get_verdict(&dispute).is_some());
    assert_eq!(harness.get_balance(&harness.disputer), Credits::ZERO);
    harness.check_supply();
}

#[test]
fn deadline_runs_while_ledger_time_is_ahead_of_the_corrected_clocks() {
    let mut harness = Harness::new();
    harness.ledger.apply(&bucketlog_ledger::state::Command::Tick, harness.time_ms + 3_600_000).unwrap();
    let entry = harness.create_entry();
    let dispute = harness.sign_receipts(ACCUSED, std::slice::from_ref(&entry), harness.time_ms + 3_600_000).remove(0);
    harness.run_ticks(RECEIPT_DEADLINE_MS + 1_000);
    let round = harness.save_entry(&entry);
    let anchor = harness.post_anchor(ACCUSED, &round);
    harness.open_dispute(&dispute).unwrap();
    assert!(harness.answer_as_saved(ACCUSED, &dispute, &round, Some(anchor)).unwrap_err().contains("no anchor within"));
}

#[test]
fn deletion_of_the_bucket_dismisses_a_dispute_only_within_the_deadline() {
    for (delay_ms, is_dismissed) in [(RECEIPT_DEADLINE_MS, true), (RECEIPT_DEADLINE_MS + 500, false)] {
        let mut harness = Harness::new();
        let (entry, dispute) = harness.acknowledge_entry();
        harness.run_ticks(delay_ms);
        let operation = Operation::Management(ManagementOperation::DeleteBucket(entry.header.bucket));
        harness.execute_transaction(&Transaction::sign(operation, &harness.parties.owner, &harness.parties.network));
        harness.open_dispute(&dispute).unwrap();
        harness.run_ticks(2 * ANSWER_TIMEOUT_MS);
        let outcome = (harness.get_dismissal(&dispute).is_some(), harness.get_verdict(&dispute).is_some());
        assert_eq!(outcome, (is_dismissed, !is_dismissed));
        harness.check_supply();
    }
}

#[test]
fn quota_that_was_raised_before_the_receipt_yields_evidence_without_blame() {
    let mut harness = Harness::new();
    let (bucket, plan) = (harness.parties.get_bucket_id(0), MarketConfig::for_test_network().initial_plan);
    let min_plan = Plan { quota_bytes: 2 * plan.quota_bytes, ..plan };
    let purchase = Purchase { buckets: vec![bucket], min_plan, min_paid_until_ms: 0, max_cost: Credits(u128::MAX) };
    harness.execute_action(&harness.parties.owner.clone(), MarketAction::Purchase(purchase));
    harness.run_ticks(1_000);
    let (_, dispute) = harness.acknowledge_entry();
    let checkpoint = harness.save_entry(&harness.create_entry()).checkpoint.checkpoint;
    harness.open_dispute(&dispute).unwrap();
    let signed = harness.sign_checkpoint(Checkpoint { live_byte_count: plan.quota_bytes, ..checkpoint }, [1, 2]);
    harness.answer_dispute(ACCUSED, &dispute, &signed, Defense::OverLimit).unwrap_err();
    harness.run_ticks(RECEIPT_DEADLINE_MS + ANSWER_TIMEOUT_MS);
    assert_eq!(harness.get_verdict(&dispute).unwrap().1.exemption, Some(Exemption::LostProof));
    harness.check_supply();
}

#[test]
fn proof_from_a_provider_that_is_no_primary_does_not_hasten_a_verdict() {
    let mut harness = Harness::new();
    let (entry, dispute) = harness.acknowledge_entry();
    let round = harness.save_entry(&entry);
    let anchor = harness.post_anchor(ACCUSED, &round);
    harness.run_ticks(RECEIPT_DEADLINE_MS);
    harness.execute_operation(&harness.disputer.clone(), DisputeOperation::Open(vec![dispute.clone()]))[0]
        .clone()
        .unwrap();
    assert!(harness.answer_as_saved(5, &dispute, &round, None).is_err());
    // The feeds of the primaries lag.
    harness.run_ticks(3 * ANSWER_TIMEOUT_MS);
    harness.answer_as_saved(ACCUSED, &dispute, &round, Some(anchor)).unwrap();
    assert_eq!(harness.get_dismissal(&dispute), Some(DismissalReason::Saved));
}
