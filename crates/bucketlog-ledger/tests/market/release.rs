//! The release of former primaries while a new one recovers from a disk loss or declares losses.

use bucketlog_ledger::state::{AuditAction, Command, TICK_INTERVAL_MS, VerifiedRegistration};
use bucketlog_proof::audit::{ByteRange, Loss};
use bucketlog_proof::{AnchorRecord, BatchPosition, Digest, MigrationStep};

use crate::harness::*;

pub fn declare_disk_loss(harness: &mut Harness, index: u8) {
    let (provider, operator, address) = (get_provider(index), get_operator(index), "localhost:1".into());
    let previous_record_index = harness.view().get_provider(&provider).unwrap().map(|entry| entry.record_index);
    let registration = VerifiedRegistration { provider, operator, address, incarnation: 2, previous_record_index };
    harness.apply_command(&Command::RegisterProvider(registration)).unwrap();
}

fn prove_last_copy(harness: &mut Harness) {
    harness.report_step(get_provider(3), MigrationStep::Confirm { bucket: get_bucket_id(0), epoch: 1 });
    assert_eq!(harness.pass_challenges(3), 1);
}

#[test]
fn disk_loss_before_the_migration_does_not_delay_the_release() {
    let mut harness = Harness::with_bucket();
    declare_disk_loss(&mut harness, 3);
    harness.migrate_blobs();
    assert_eq!(harness.pass_challenges(4), 1);
    prove_last_copy(&mut harness);
    assert_eq!(harness.get_entry(0).migration.retained_count, 0);
}

#[test]
fn disk_damage_before_the_migration_permits_the_repair_unless_a_release_challenge_is_due() {
    let mut harness = Harness::with_bucket();
    declare_disk_loss(&mut harness, 3);
    harness.execute_audit(get_provider(2), AuditAction::DeclareDiskDamage);
    harness.migrate_blobs();
    harness.report_step(get_provider(3), MigrationStep::Confirm { bucket: get_bucket_id(0), epoch: 1 });
    let list_confirmed_bytes = |harness: &Harness| {
        let get_status = |index| harness.view().get_audit_status(&get_provider(index), Some(get_bucket_id(0)));
        [2, 3, 4].map(|index| get_status(index).unwrap().confirmed_byte_count)
    };
    // Provider 2 has stayed, and the others have joined.
    assert_eq!(list_confirmed_bytes(&harness), [0, 100, 100]);
    assert_eq!((harness.pass_challenges(4), harness.pass_challenges(3)), (1, 1));
    assert_eq!(list_confirmed_bytes(&harness), [0, 0, 100]);
}

#[test]
fn disk_loss_after_a_passed_challenge_delays_the_release_until_the_recovery_ends() {
    let mut harness = Harness::with_bucket();
    harness.migrate_blobs();
    assert_eq!(harness.pass_challenges(4), 1);
    declare_disk_loss(&mut harness, 4);
    prove_last_copy(&mut harness);
    for expected_count in [2, 0] {
        for _ in 0..30 {
            harness.time_ms += TICK_INTERVAL_MS;
            harness.apply_command(&Command::Tick).unwrap();
        }
        assert_eq!(harness.get_entry(0).migration.retained_count, expected_count);
        if let Some(period) = harness.view().get_audit_status(&get_provider(4), None).unwrap().recovery {
            harness.execute_audit(get_provider(4), AuditAction::FinishRecovery { record_index: period.record_index });
        }
    }
}

#[test]
fn return_during_an_earlier_disk_loss_repeats_the_running_release_challenge() {
    let mut harness = Harness::with_bucket();
    declare_disk_loss(&mut harness, 3);
    harness.migrate_blobs();
    assert_eq!(harness.pass_challenges(4), 1);
    harness.report_step(get_provider(3), MigrationStep::Confirm { bucket: get_bucket_id(0), epoch: 1 });
    let get_status = |harness: &Harness| harness.view().get_audit_status(&get_provider(3), Some(get_bucket_id(0)));
    assert_eq!(get_status(&harness).unwrap().challenges.len(), 1);
    harness.run_heartbeats(6_000, &[3]);
    let position = BatchPosition { incarnation: 2, boot_id: 1, journal_sequence: 1 };
    let anchor = AnchorRecord { provider: get_provider(3), position, checkpoint_count: 0, root: Digest([0; 32]) };
    harness.apply_command(&Command::PostAnchor(anchor)).unwrap();
    // Its peers now supply the whole bucket, so no release challenge may run.
    let status = get_status(&harness).unwrap();
    assert_eq!((status.confirmed_byte_count, status.challenges.len()), (0, 0));
    let record_index = status.recovery.unwrap().record_index;
    harness.execute_audit(get_provider(3), AuditAction::FinishRecovery { record_index });
    assert_eq!(harness.get_entry(0).migration.retained_count, 2);
    assert_eq!(harness.pass_challenges(3), 1);
    assert_eq!(harness.get_entry(0).migration.retained_count, 0);
}

#[test]
fn new_primary_that_postpones_its_release_challenge_with_losses_is_replaced() {
    let mut harness = Harness::with_bucket();
    harness.migrate_blobs();
    assert_eq!(harness.pass_challenges(4), 1);
    harness.report_step(get_provider(3), MigrationStep::Confirm { bucket: get_bucket_id(0), epoch: 1 });
    let delay_minutes = harness.view().summary.market.config.repair_delay_ms / 60_000;
    let find_replacement = |minute| {
        let loss = Loss { bucket: get_bucket_id(0), bytes: ByteRange { start: 0, end: 1 } };
        harness.execute_audit(get_provider(3), AuditAction::DeclareLoss(loss));
        harness.run_heartbeats(60_000, &[]);
        let target = harness.get_entry(0).migration.target?;
        Some((minute, target.primaries.0.contains(&get_provider(3))))
    };
    assert_eq!((0..delay_minutes + 5).find_map(find_replacement), Some((delay_minutes, false)));
}
