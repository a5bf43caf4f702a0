//! Providers 0 and 1 collude with an owner against provider 2, and then move the bucket to honest providers.

use bucketlog_ledger::state::{AuditAction, Command, DisputeCommand, DisputeRequest, VerifiedMigrationRequest};
use bucketlog_proof::audit::{ByteRange, Loss};
use bucketlog_proof::equivocation::{ConflictingCheckpoints, Equivocation};
use bucketlog_proof::{BucketId, Checkpoint, Digest, MigrationStep};

use crate::harness::*;
use crate::migration::label_checkpoint;

const ACCUSED: u8 = 2;
/// The round of the first checkpoint of epoch 1.
const FIRST_ROUND: u64 = 11;

/// Returns whether `cause_fault` in four moved buckets, which no two operators cover, gets the provider avoided.
fn is_avoided_after(cause_fault: impl Fn(&mut Harness, BucketId)) -> bool {
    let mut harness = Harness::with_offers();
    for (index, peers) in (0..).zip([[3, 4], [4, 5], [3, 5], [0, 1]]) {
        let bucket = get_bucket_id(index);
        harness.create_buckets(PAYER, index..index + 1, [if peers == [0, 1] { 3 } else { 0 }, 1, ACCUSED]);
        let primaries = Some(get_primaries([ACCUSED, peers[0], peers[1]]));
        harness.submit_request(VerifiedMigrationRequest { owner: OWNER, bucket, epoch: 1, primaries }).unwrap();
        harness.activate_target(index);
        cause_fault(&mut harness, bucket);
    }
    let faults = harness.get_listing(ACCUSED).faults;
    assert_eq!(faults.causes[0].count, 4);
    faults.is_avoided()
}

fn report_undelivered(harness: &mut Harness, bucket: BucketId) {
    let loss = Loss { bucket, bytes: ByteRange { start: 0, end: 100 } };
    harness.execute_audit(get_provider(ACCUSED), AuditAction::ReportUndelivered(loss));
}

/// Reports two co-signatures of `round`, one in each of `epochs`, from different starts of the process.
fn report_equivocation(harness: &mut Harness, bucket: BucketId, epochs: [u32; 2], round: u64) {
    harness.report_step(get_provider(ACCUSED), MigrationStep::Confirm { bucket, epoch: 1 });
    let checkpoints = [0, 1].map(|index| Checkpoint {
        epoch: epochs[index],
        round,
        root: Digest([index as u8; 32]),
        ..Checkpoint::initial(bucket)
    });
    let mut signatures = label_checkpoint(checkpoints[0], [get_provider(ACCUSED); 2]).signatures;
    signatures[1].position.boot_id = harness.view().summary.frontier.size() as u32;
    let statements = Equivocation::Checkpoints(ConflictingCheckpoints { checkpoints, signatures, prefix: None });
    let request = DisputeRequest { sender: OWNER, id: Digest(bucket.0), item: Ok(Box::new(statements)) };
    harness.apply_command(&Command::Dispute(DisputeCommand::ReportEquivocation(request))).unwrap();
}

#[test]
fn missing_entries_count_toward_avoidance_only_after_the_copy_is_confirmed() {
    assert!(!is_avoided_after(report_undelivered));
    assert!(is_avoided_after(|harness, bucket| {
        harness.report_step(get_provider(ACCUSED), MigrationStep::Confirm { bucket, epoch: 1 });
        report_undelivered(harness, bucket);
    }));
}

#[test]
fn conflicting_signatures_count_toward_avoidance_only_against_the_peers_that_can_have_caused_them() {
    for (epochs, round, expected) in [
        ([0, 0], 5, false),
        ([0, 1], FIRST_ROUND + 1, false),
        ([1, 1], FIRST_ROUND, false),
        ([1, 1], FIRST_ROUND + 1, true),
    ] {
        let is_avoided = is_avoided_after(|harness, bucket| report_equivocation(harness, bucket, epochs, round));
        assert_eq!(is_avoided, expected, "epochs {epochs:?}, round {round}");
    }
}
