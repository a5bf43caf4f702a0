//! A primary of the first epoch gets only those later records that a pruned feed has.

use bucketlog_proof::{BucketRecord, MigrationRecord, Primaries};
use bucketlog_protocol::Input;
use bucketlog_protocol::storage::Role;

use super::*;

fn build_record(script: &Script, epoch: u32, members: [usize; 3]) -> BucketRecord {
    let primaries = Primaries(members.map(|index| script.env.topology.get_provider_id(index)));
    BucketRecord { epoch, primaries, ..script.ledger.get_bucket(&script.bucket).record }
}

/// Returns the role of `A` after `records`.
fn apply_records(script: &mut Script, records: impl IntoIterator<Item = MigrationRecord>) -> Role {
    records.into_iter().for_each(|record| script.send_input(A, Input::Migration(record)));
    script.run_for(EXCHANGE_US);
    script.providers[A].disk.0.borrow().current.buckets[&script.bucket].state.info.role.clone()
}

/// Moves the bucket to `C`, `D` and `E` while the feed of `A` delivers nothing.
fn migrate_unseen() -> Script {
    let mut script = Script::start_for_migration();
    script.providers[A].conditions.feed_lag_ms = 600_000;
    script.migrate_to([C, D, E]);
    script
}

#[test]
fn primary_that_missed_the_end_of_its_epoch_joins_a_later_one() {
    let mut script = migrate_unseen();
    let (source, target) = (build_record(&script, 1, [C, D, E]), build_record(&script, 2, [A, C, D]));
    assert_eq!(apply_records(&mut script, [MigrationRecord::Opened { source, target }]), Role::Joining { source });
}

#[test]
fn later_abort_does_not_hide_an_activation() {
    let mut script = migrate_unseen();
    let (bucket, source, target) =
        (script.bucket, build_record(&script, 0, [X, A, B]), build_record(&script, 1, [C, D, E]));
    // A provider that leaves reads neither checkpoint.
    let signed =
        Box::new(script.providers[C].disk.0.borrow().current.buckets[&bucket].signed_checkpoint.clone().unwrap());
    let records = [
        MigrationRecord::Opened { source, target },
        MigrationRecord::Aborted { bucket, epoch: 2, reason: AbortReason::Cancelled },
        MigrationRecord::Activated { target, seal: signed.clone(), first_checkpoint: signed },
    ];
    assert_eq!(apply_records(&mut script, records), Role::Retired);
}

#[test]
fn release_without_a_later_activation_leaves_an_active_primary_its_copy() {
    let mut script = Script::start_for_migration();
    script.migrate_to([A, C, D]);
    let (bucket, provider) = (script.bucket, script.env.topology.get_provider_id(A));
    // A ledger that has lost the activation opens and aborts the same migration again, in this epoch or a later one.
    for epoch in [1, 2] {
        let (source, target) = (build_record(&script, 0, [X, B, E]), build_record(&script, epoch, [A, C, D]));
        let records = [
            MigrationRecord::Opened { source, target },
            MigrationRecord::Aborted { bucket, epoch, reason: AbortReason::Cancelled },
            MigrationRecord::Released { bucket, epoch, provider },
        ];
        assert!(matches!(apply_records(&mut script, records), Role::Active { .. }));
        assert!(script.count_stored_entries(A, &bucket) > 0);
    }
}

#[test]
fn restored_activation_is_confirmed_again() {
    let mut script = Script::start_for_migration();
    script.migrate_to([C, D, E]);
    script.check_final_state();
    let target = script.ledger.get_bucket(&script.bucket).record;
    let signed = bucketlog_protocol::LogReader::get_checkpoint(&script.providers[C].disk, &target.bucket);
    let first_checkpoint = Box::new(signed.unwrap().unwrap());
    let record = MigrationRecord::Activated { target, seal: first_checkpoint.clone(), first_checkpoint };
    [C, D, E].into_iter().for_each(|provider| script.send_input(provider, Input::Migration(record.clone())));
    script.run_until_sent(|envelope| matches!(envelope.packet, Packet::Migrate(MigrationStep::Confirm { .. })));
}

/// Gives the providers the record of a migration to `C`, `D` and `E`, which the ledger has lost.
fn open_lost_migration(epoch: u32) -> Script {
    let mut script = Script::start_for_migration();
    let (source, target) = (build_record(&script, 0, [X, A, B]), build_record(&script, epoch, [C, D, E]));
    (X..=E).for_each(|index| script.send_input(index, Input::Migration(MigrationRecord::Opened { source, target })));
    script
}

#[test]
fn migration_that_the_ledger_has_lost_causes_no_seal() {
    let mut script = open_lost_migration(1);
    script.run_with_writes(10 * SECOND_US);
    script.check_writes();
    assert_eq!(script.get_history().latest_epoch, 0);
}

#[test]
fn migration_replaces_one_that_the_ledger_has_lost() {
    for (lost_epoch, members) in [(1, [C, D, E]), (1, [A, C, D]), (3, [C, D, E])] {
        let mut script = open_lost_migration(lost_epoch);
        script.migrate_to(members);
        script.check_writes();
    }
}
