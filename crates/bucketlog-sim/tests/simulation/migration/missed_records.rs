//! A primary of the first epoch gets only those later records that a pruned feed has.

use bucketlog_proof::{BucketRecord, MigrationRecord, Primaries};
use bucketlog_protocol::storage::Role;
use bucketlog_protocol::{Input, Message};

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

/// Has the bucket sealed for a migration to `members` in `epoch`, whose request the ledger has lost.
fn seal_for_lost_migration(script: &mut Script, epoch: u32, members: [usize; 3]) {
    let (source, target) = (build_record(script, 0, [X, A, B]), build_record(script, epoch, members));
    script.env.checker.record_lost_migration(&source.bucket, epoch);
    script.drop_packets(|envelope| matches!(envelope.packet, Packet::Migrate(_) | Packet::Locate(_)));
    for index in (X..=E).filter(|index| *index <= B || members.contains(index)) {
        script.send_input(index, Input::Migration(MigrationRecord::Opened { source, target }));
    }
    for _ in 0..SECOND_US / EXCHANGE_US {
        (X..=B).for_each(|index| script.send_input(index, Input::Located(source, Some(Box::new(target)))));
        script.run_for(EXCHANGE_US);
    }
    assert!(script.get_history().checkpoints.values().any(|checkpoint| checkpoint.is_sealed));
    script.heal_network();
}

#[test]
fn sealed_bucket_resumes_in_an_unused_epoch_after_the_ledger_has_lost_its_migration() {
    for (lost_epoch, members) in [(1, [C, D, E]), (1, [A, B, C]), (1, [X, A, B]), (2, [A, B, C]), (3, [A, C, D])] {
        let mut script = Script::start_for_migration();
        seal_for_lost_migration(&mut script, lost_epoch, members);
        script.run_with_writes(SECOND_US);
        script.check_writes();
        assert_eq!(script.ledger.get_bucket(&script.bucket).record, build_record(&script, lost_epoch + 1, [X, A, B]));
    }
}

#[test]
fn sealed_bucket_resumes_with_a_dead_primary_and_a_restart_after_the_reports() {
    let mut script = Script::start_for_migration();
    seal_for_lost_migration(&mut script, 1, [A, C, D]);
    script.cut_power(X);
    script.run_until_sent(|envelope| {
        matches!(&envelope.packet, Packet::Peer(Message::Cosign { checkpoint, .. }) if checkpoint.epoch == 2)
    });
    for index in [A, B] {
        script.cut_power(index);
        script.power_on(index);
    }
    script.run_with_writes(SECOND_US);
    script.check_writes();
}

/// Restarts `uninformed` in the state of primaries that have missed the lost migration or lost their disks, and have
/// copied the seal since. They know only `earlier_target`.
fn forget_lost_target(script: &mut Script, uninformed: &[usize], earlier_target: Option<BucketRecord>) {
    uninformed.iter().for_each(|index| script.cut_power(*index));
    for &index in uninformed {
        {
            let mut disk = script.providers[index].disk.0.borrow_mut();
            let info = &mut disk.current.buckets.get_mut(&script.bucket).unwrap().state.info;
            let Role::Active { successor, .. } = &mut info.role else { panic!("provider {index} is not active") };
            (*successor, info.latest_epoch) = (earlier_target, earlier_target.map_or(0, |target| target.epoch));
        }
        script.power_on(index);
    }
}

/// `X` knows at most a change of the plan, so only the reports' targets show it that another migration has replaced that.
#[test]
fn primary_that_does_not_know_the_lost_target_gives_no_consent_to_a_resumption() {
    for (lost_epoch, knows_plan_change) in [(1, false), (2, true)] {
        let mut script = Script::start_for_migration();
        seal_for_lost_migration(&mut script, lost_epoch, [C, D, E]);
        [C, D, E].into_iter().for_each(|index| script.cut_power(index));
        let expected = knows_plan_change.then(|| build_record(&script, 1, [X, A, B]));
        forget_lost_target(&mut script, &[X], expected);
        script.run_for(60 * SECOND_US);
        let disk = script.providers[X].disk.0.borrow();
        assert_eq!(disk.current.buckets[&script.bucket].state.info.get_successor(), expected.as_ref());
    }
}

#[test]
fn bucket_does_not_resume_if_no_primary_knows_the_lost_target() {
    let mut script = Script::start_for_migration();
    seal_for_lost_migration(&mut script, 1, [C, D, E]);
    [C, D, E].into_iter().for_each(|index| script.cut_power(index));
    forget_lost_target(&mut script, &[X, A, B], None);
    script.run_for(60 * SECOND_US);
    let epoch = script.ledger.get_bucket(&script.bucket).record.epoch;
    assert_eq!(epoch, 0, "the bucket has resumed without the lost target");
}

#[test]
fn sealed_bucket_resumes_although_a_continuing_primary_has_missed_the_lost_migration() {
    for members in [[X, A, B], [X, C, D]] {
        let mut script = Script::start_for_migration();
        seal_for_lost_migration(&mut script, 1, members);
        forget_lost_target(&mut script, &[X], None);
        script.run_with_writes(SECOND_US);
        script.check_writes();
    }
}

/// The ledger still knows a cancelled migration. It has it open, or has lost only what followed the cancellation.
#[test]
fn sealed_bucket_resumes_if_a_lost_migration_has_followed_one_that_the_ledger_knows() {
    for (is_open, members) in [(true, [A, C, D]), (true, [X, A, B]), (false, [X, A, B])] {
        let mut script = Script::start_for_migration();
        script.cut_power(E);
        let bucket = script.bucket;
        script.request_migration(bucket, [E, A, B]).unwrap();
        if !is_open {
            script.submit_migration_request(bucket, 1, None).unwrap();
        }
        script.run_for(SECOND_US);
        let cluster = &mut *script;
        cluster.ledger.accept_loss(&mut cluster.env);
        seal_for_lost_migration(&mut script, 2, members);
        script.run_with_writes(SECOND_US);
        script.check_writes();
        assert_eq!(script.ledger.get_bucket(&bucket).record.primaries, build_record(&script, 0, [X, A, B]).primaries);
    }
}

/// `C` and one other primary may have saved writes in the lost epoch.
#[test]
fn sealed_bucket_does_not_resume_while_one_destination_may_have_seen_a_lost_activation() {
    let faults: [fn(&mut Script); 3] = [
        |script| script.cut_power(C),
        |script| script.lose_disk(C, Default::default()),
        |script| script.providers[C].process.as_mut().unwrap().shard.set_ledger_late(true),
    ];
    let targets = [(1, [C, D, E]), (1, [A, B, C]), (2, [A, B, C])];
    for (apply_fault, (epoch, members)) in faults.into_iter().flat_map(|fault| targets.map(|target| (fault, target))) {
        let mut script = Script::start_for_migration();
        seal_for_lost_migration(&mut script, epoch, members);
        apply_fault(&mut script);
        script.run_for(60 * SECOND_US);
        let entry = script.ledger.get_bucket(&script.bucket);
        assert_eq!((entry.record.epoch, entry.migration.latest_epoch), (0, 1));
    }
}
