//! Receipt disputes in a bucket that migrates.

use bucketlog_ledger::state::{Command, DisputeCommand, DisputeRequest, Outcome, VerifiedAnswer};
use bucketlog_proof::dispute::{
    ANSWER_TIMEOUT_MS, DISPUTE_DEPOSIT, DISPUTE_FEE, DisputeRecord, Finding, NonInclusionStatement,
};
use bucketlog_proof::market::GIB;
use bucketlog_proof::verdict::{Exemption, Fault, LapsedReceipt};
use bucketlog_proof::{AnchorRecord, Digest, PublicKey, Record, RoundValue};

use crate::cases::create_disputed_entry;
use crate::harness::*;
use crate::migration::{POSITION, create_seal};

const GUEST: PublicKey = PublicKey([200; 32]);

/// Disputes a lapsed receipt of epoch 0 for a blob of `writer`, which a current primary testifies to be missing.
fn open_dispute(harness: &mut Harness, writer: PublicKey) -> Digest {
    let value = RoundValue { bucket: get_bucket_id(0), epoch: 0, round: 1, proposal: Digest([1; 32]) };
    let mut promise = create_disputed_entry(value, get_provider(0), harness.time_ms - 40_000);
    promise.entry.writer = writer;
    let (case, sender) = (promise.id(), harness.get_entry(0).record.primaries.0[1]);
    for command in [
        DisputeCommand::Open(vec![DisputeRequest { sender: OWNER, id: case, item: Ok(promise) }]),
        DisputeCommand::Testify { sender, testimonies: vec![NonInclusionStatement { case, is_withheld: false }] },
    ] {
        assert_eq!(harness.apply_command(&Command::Dispute(command)), Ok(Outcome::Items(vec![Ok(())])));
    }
    case
}

fn get_lapse(harness: &Harness) -> LapsedReceipt {
    let Record::Verdict(verdict) = harness.view().list_verdicts(0).unwrap().remove(0).record else { unreachable!() };
    let Fault::LapsedReceipt(lapse) = verdict.fault else { panic!("unexpected verdict {verdict:?}") };
    lapse
}

#[test]
fn primaries_that_join_during_a_dispute_get_it_once_and_can_answer() {
    let mut harness = Harness::with_bucket();
    harness.run_heartbeats(50_000, &[]);
    harness.request_migration(1, Some([1, 2, 3])).unwrap();
    harness.finish_migration(0);
    let case = open_dispute(&mut harness, OWNER);
    harness.request_migration(2, Some([2, 4, 5])).unwrap();
    harness.finish_migration(0);
    harness.run_heartbeats(ANSWER_TIMEOUT_MS + 3_000, &[]);
    let finding = Finding::Saved { anchor_root: None };
    let answers = vec![Ok(VerifiedAnswer { case, epoch: 2, signers: [4, 5].map(get_provider), finding })];
    harness.apply_command(&Command::Dispute(DisputeCommand::Answer { sender: get_provider(4), answers })).unwrap();
    harness.run_heartbeats(ANSWER_TIMEOUT_MS, &[]);
    for index in 0..PROVIDER_COUNT {
        let records = harness.view().read_feed(&get_provider(index), 0, 1000).unwrap().records;
        let names = records.iter().filter_map(|item| match item.record {
            Record::Dispute(DisputeRecord::Opened(_)) => Some("opened"),
            Record::Verdict(_) => Some("verdict"),
            _ => None,
        });
        assert_eq!(Vec::from_iter(names), ["opened", "verdict"], "provider {index}");
    }
    assert!(get_lapse(&harness).is_saved_late);
}

#[test]
fn lapse_counts_against_nobody_if_a_migration_may_have_erased_the_proof_of_a_cancellation() {
    for (writer, byte_count, targets, expected) in [
        (GUEST, 0, &[[2, 3, 4]][..], Exemption::LostProof),
        (OWNER, GIB, &[[3, 4, 5]], Exemption::LostProof),
        (GUEST, 0, &[[3, 4, 5], [0, 1, 2]], Exemption::LostProof),
        (OWNER, GIB - 1, &[[3, 4, 5]], Exemption::Migration),
        (GUEST, 0, &[[0, 1, 3]], Exemption::LostProof),
    ] {
        let mut harness = Harness::with_bucket();
        harness.run_heartbeats(50_000, &[]);
        for (epoch, target) in (1..).zip(targets) {
            harness.request_migration(epoch, Some(*target)).unwrap();
            let mut seal = create_seal(&harness.get_entry(0).record);
            seal.checkpoint.byte_count = byte_count;
            harness.activate_with_seal(0, seal);
        }
        open_dispute(&mut harness, writer);
        harness.run_heartbeats(ANSWER_TIMEOUT_MS + 1_000, &[]);
        assert_eq!(get_lapse(&harness).exemption, Some(expected), "{byte_count} bytes, {targets:?}");
    }
}

#[test]
fn dispute_of_an_honored_receipt_costs_only_the_fee_once_the_bucket_has_moved() {
    for (is_moved, expected_cost) in [(false, DISPUTE_DEPOSIT), (true, DISPUTE_FEE)] {
        let (mut harness, provider, root) = (Harness::with_bucket(), get_provider(0), Digest([7; 32]));
        harness.run_heartbeats(50_000, &[]);
        harness
            .apply_command(&Command::PostAnchor(AnchorRecord {
                provider,
                root,
                checkpoint_count: 1,
                position: POSITION,
            }))
            .unwrap();
        harness.run_heartbeats(35_000, &[]);
        if is_moved {
            harness.request_migration(1, Some([3, 4, 5])).unwrap();
            harness.finish_migration(0);
        }
        let balance = harness.get_balance(OWNER);
        let (case, finding) = (open_dispute(&mut harness, OWNER), Finding::Saved { anchor_root: Some(root) });
        let answers = vec![Ok(VerifiedAnswer { case, epoch: 0, signers: [0, 1].map(get_provider), finding })];
        let outcome = harness.apply_command(&Command::Dispute(DisputeCommand::Answer { sender: provider, answers }));
        assert_eq!((outcome, balance - harness.get_balance(OWNER)), (Ok(Outcome::Items(vec![Ok(())])), expected_cost));
    }
}
