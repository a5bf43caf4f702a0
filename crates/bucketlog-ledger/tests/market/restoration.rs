//! Activations that providers return after an accepted loss.

use bucketlog_ledger::state::{Command, MembershipCommand, MigrationCommand, VerifiedRegistration};
use bucketlog_proof::market::Plan;
use bucketlog_proof::recovery::RecoveryOperation;
use bucketlog_proof::{BucketRecord, Membership, MigrationStep};

use crate::harness::*;
use crate::management::{MANAGER, create_delegation};
use crate::migration::{create_seal, label_checkpoint};

/// Returns the epoch after `source` on the providers at `indexes`, and the command that restores it.
fn build_restoration(source: &BucketRecord, indexes: [u8; 3]) -> (BucketRecord, Command) {
    let target = BucketRecord { epoch: source.epoch + 1, primaries: get_primaries(indexes), ..*source };
    let (seal, [_, signers @ ..]) = (create_seal(source), target.primaries.0);
    let first_checkpoint = label_checkpoint(seal.checkpoint.to_successor(target.epoch).unwrap(), signers);
    (target, Command::Migration(MigrationCommand::Restore { target, seal, first_checkpoint }))
}

#[test]
fn restoration_replaces_whatever_the_ledger_has_opened_since() {
    let histories: [fn(&mut Harness); 7] = [
        |_| {},
        |harness| _ = harness.request_migration(1, Some([3, 1, 2])).unwrap(),
        |harness| _ = harness.request_migration(1, Some([4, 1, 2])).unwrap(),
        |harness| {
            harness.request_migration(1, Some([4, 1, 2])).unwrap();
            harness.request_migration(1, None).unwrap();
            harness.request_migration(2, Some([3, 4, 5])).unwrap();
        },
        |harness| {
            let seal = create_seal(&harness.get_entry(0).record);
            harness.report_step(get_provider(0), MigrationStep::PostSeal(seal));
        },
        |harness| harness.publish_offer(3, create_offer(10, 1000)).unwrap(),
        |harness| harness.publish_offer(3, create_offer(1, 0)).unwrap(),
    ];
    for apply_history in histories {
        let mut harness = Harness::with_bucket();
        let agreement = harness.get_agreement(0);
        apply_history(&mut harness);
        let previous = harness.get_entry(0);
        let (target, command) = build_restoration(&previous.record, [3, 1, 2]);
        harness.apply_command(&command).unwrap();
        let entry = harness.get_entry(0);
        assert_eq!((entry.record, entry.migration.target), (target, None));
        assert_eq!(entry.migration.latest_epoch, previous.migration.latest_epoch.max(1));
        assert_eq!(harness.get_agreement(0).prices, agreement.prices);

        harness.report_step(get_provider(3), MigrationStep::Confirm { bucket: target.bucket, epoch: 1 });
        assert!([0, 4, 5].into_iter().all(|index| harness.get_custody(index).is_empty()));
        assert_eq!([1, 2, 3].map(|index| harness.get_custody(index).primary_count), [1; 3]);
        harness.request_migration(entry.migration.latest_epoch + 1, Some([0, 1, 2])).unwrap();
    }
}

#[test]
fn restoration_applies_only_to_the_epoch_that_it_sealed() {
    let mut harness = Harness::with_bucket();
    let (first_target, first) = build_restoration(&harness.get_entry(0).record, [3, 1, 2]);
    let (_, second) = build_restoration(&first_target, [0, 1, 2]);
    let epochs = [&second, &first, &first, &second, &first].map(|command| {
        harness.apply_command(command).unwrap();
        harness.get_entry(0).record.epoch
    });
    assert_eq!(epochs, [0, 1, 1, 2, 2]);
}

#[test]
fn closure_is_restored_only_by_a_primary_of_a_bucket_that_preceded_it() {
    let mut harness = Harness::with_bucket();
    for (index, delay_ms, is_closed) in [(3, 1, false), (0, 0, false), (0, 1, true), (1, 1, true)] {
        let (sender, bucket, time_ms) = (get_provider(index), get_bucket_id(0), harness.time_ms + delay_ms);
        harness
            .apply_command(&Command::Migration(MigrationCommand::RestoreClosure { sender, bucket, time_ms }))
            .unwrap();
        assert_eq!((harness.get_agreement(0).is_closed, harness.get_custody(2).is_empty()), (is_closed, is_closed));
    }
}

/// Has provider `sender_index` report that bucket 0 has moved to the providers at `indexes`. Returns the active epoch.
fn report_activation(harness: &mut Harness, sender_index: u8, indexes: [u8; 3], time_ms: u64) -> u32 {
    let (_, command) = build_restoration(&harness.get_entry(0).record, indexes);
    let Command::Migration(MigrationCommand::Restore { target, seal, first_checkpoint }) = command else { panic!() };
    let step = MigrationStep::ReportActivation { target, seal, first_checkpoint, time_ms };
    harness.report_step(get_provider(sender_index), step);
    harness.get_entry(0).record.epoch
}

fn accept_loss(harness: &mut Harness) {
    let membership = Membership { nodes: Vec::new(), changes: Default::default() };
    let command = MembershipCommand::AcceptLoss { membership, retired_keys: Vec::new(), is_adopted: false };
    harness.apply_command(&Command::Membership(command)).unwrap();
}

fn confirm_restoration(harness: &mut Harness, indexes: &[u8]) {
    for sender in indexes.iter().copied().map(get_provider) {
        let loss_time_ms = harness.view().find_unrestored_loss(&sender).unwrap().unwrap();
        let operation = RecoveryOperation::ConfirmRestoration { loss_time_ms };
        harness.apply_command(&Command::Recovery { sender, operation }).unwrap();
    }
}

fn post_seal(harness: &mut Harness) {
    harness.report_step(get_provider(0), MigrationStep::PostSeal(create_seal(&harness.get_entry(0).record)));
}

fn consent_to_resumption(harness: &mut Harness, epoch: u32) {
    for index in [1, 2] {
        let step = MigrationStep::Resume { bucket: get_bucket_id(0), source_epoch: 0, epoch };
        harness.report_step(get_provider(index), step);
    }
}

/// Returns a ledger that has accepted a loss 20 s ago, with its manager's migration to providers 3, 4 and 5 open.
fn lose_records_during_migration(confirmed_indexes: &[u8]) -> Harness {
    let mut harness = Harness::with_bucket();
    harness.delegate_bucket(0, 1, create_delegation(None)).unwrap();
    harness.request_as(MANAGER, Some([3, 4, 5])).unwrap();
    accept_loss(&mut harness);
    confirm_restoration(&mut harness, confirmed_indexes);
    harness.run_heartbeats(20_000, &[]);
    harness
}

/// The events that abort the migration of [`lose_records_during_migration`] if no loss prevents it.
const ABORTS: [fn(&mut Harness); 6] = [
    |harness| _ = harness.request_migration(1, None),
    |harness| harness.delegate_bucket(0, 2, None).unwrap(),
    |harness| harness.delegate_bucket(0, 2, create_delegation(Some(&[3, 4]))).unwrap(),
    |harness| harness.report_step(get_provider(3), MigrationStep::Decline { bucket: get_bucket_id(0), epoch: 1 }),
    |harness| harness.run_heartbeats(120_000, &[3]),
    |harness| _ = harness.request_migration(2, Some([3, 1, 2])),
];

#[test]
fn activation_without_a_proof_is_restored_on_equal_reports_of_two_former_primaries() {
    let mut harness = Harness::with_bucket();
    accept_loss(&mut harness);
    let time_ms = harness.time_ms;
    let reports = [(0, [3, 4, 5]), (0, [3, 4, 5]), (3, [3, 4, 5]), (1, [3, 4, 1]), (2, [3, 4, 5])];
    let epochs = reports.map(|(sender_index, indexes)| report_activation(&mut harness, sender_index, indexes, time_ms));
    assert_eq!(epochs, [0, 0, 0, 0, 1]);
    assert_eq!(harness.get_entry(0).record.primaries, get_primaries([3, 4, 5]));
}

#[test]
fn reports_restore_no_activation_without_a_loss_or_from_before_the_bucket_or_with_a_repeated_primary() {
    for (has_loss, is_earlier, indexes) in
        [(false, false, [3, 4, 5]), (true, true, [3, 4, 5]), (true, false, [3, 3, 5])]
    {
        let mut harness = Harness::with_bucket();
        if has_loss {
            accept_loss(&mut harness);
        }
        let time_ms = if is_earlier { 0 } else { harness.time_ms };
        for sender_index in 0..3 {
            assert_eq!(report_activation(&mut harness, sender_index, indexes, time_ms), 0);
        }
    }
}

/// Submits the first checkpoint of `epoch` that providers 1 and 2 have signed, twice. Returns the active epoch.
fn repeat_activation(harness: &mut Harness, epoch: u32) -> u32 {
    let seal = create_seal(&harness.get_entry(0).record);
    let first_checkpoint = label_checkpoint(seal.checkpoint.to_successor(epoch).unwrap(), [1, 2].map(get_provider));
    let step = MigrationStep::Activate { seal, first_checkpoint };
    (0..2).for_each(|_| harness.report_step(get_provider(2), step.clone()));
    harness.get_entry(0).record.epoch
}

#[test]
fn bucket_that_was_sealed_before_a_loss_resumes_only_with_the_consent_of_two_primaries() {
    for knows_cancellation in [false, true] {
        let mut harness = Harness::with_bucket();
        if knows_cancellation {
            harness.request_migration(1, Some([3, 4, 5])).unwrap();
            harness.request_migration(1, None).unwrap();
        }
        accept_loss(&mut harness);
        assert_eq!(repeat_activation(&mut harness, 2), 0);
        for (sender_index, source_epoch, epoch) in [(1, 0, 3), (1, 0, 3), (3, 0, 3), (2, 1, 3), (2, 0, 4)] {
            let step = MigrationStep::Resume { bucket: get_bucket_id(0), source_epoch, epoch };
            harness.report_step(get_provider(sender_index), step);
            assert_eq!([2, 3, 4].map(|epoch| repeat_activation(&mut harness, epoch)), [0; 3]);
        }
        harness.report_step(
            get_provider(0),
            MigrationStep::Resume { bucket: get_bucket_id(0), source_epoch: 0, epoch: 3 },
        );
        assert_eq!([2, 3].map(|epoch| repeat_activation(&mut harness, epoch)), [0, 3]);
    }
}

#[test]
fn sealed_migration_awaits_its_destinations_only_if_it_was_open_at_a_loss() {
    for is_open_at_loss in [true, false] {
        let mut harness = Harness::with_bucket();
        accept_loss(&mut harness);
        confirm_restoration(&mut harness, &[0, 1]);
        harness.run_heartbeats(20_000, &[]);
        harness.request_migration(1, Some([3, 4, 5])).unwrap();
        if is_open_at_loss {
            accept_loss(&mut harness);
        }
        let seal = create_seal(&harness.get_entry(0).record);
        harness.report_step(get_provider(0), MigrationStep::PostSeal(seal));
        harness.run_heartbeats(120_000, &[3, 4, 5]);
        assert_eq!(repeat_activation(&mut harness, 2), if is_open_at_loss { 0 } else { 2 });
        if is_open_at_loss {
            assert_eq!(harness.activate_target(0).primaries, get_primaries([3, 4, 5]));
        }
    }
}

#[test]
fn sealed_migration_that_was_open_at_a_loss_cannot_be_cancelled() {
    let mut harness = Harness::with_bucket();
    harness.request_migration(1, Some([3, 4, 5])).unwrap();
    accept_loss(&mut harness);
    harness.run_heartbeats(20_000, &[]);
    harness.report_step(get_provider(0), MigrationStep::PostSeal(create_seal(&harness.get_entry(0).record)));
    assert!(harness.request_migration(1, None).is_err());
    assert_eq!(harness.activate_target(0).primaries, get_primaries([3, 4, 5]));
}

#[test]
fn migration_that_may_be_sealed_since_before_a_loss_is_not_aborted() {
    for (index, abort_migration) in ABORTS.iter().enumerate() {
        for is_seal_posted in [false, true] {
            let mut harness = lose_records_during_migration(&[0]);
            if is_seal_posted {
                post_seal(&mut harness);
                confirm_restoration(&mut harness, &[1, 2]);
            }
            abort_migration(&mut harness);
            harness.activate_target(0);
            assert_eq!(harness.get_entry(0).record.primaries, get_primaries([3, 4, 5]), "abort {index}");
        }
    }
}

#[test]
fn sealed_migration_that_was_open_at_a_loss_is_activated_although_a_destination_is_full() {
    for (confirmed_indexes, expected) in [(&[][..], [3, 4, 5]), (&[0, 1, 2], [0, 1, 2])] {
        let mut harness = lose_records_during_migration(confirmed_indexes);
        harness.publish_offer(3, create_offer(1, 0)).unwrap();
        harness.activate_target(0);
        assert_eq!(harness.get_entry(0).record.primaries, get_primaries(expected));
    }
}

#[test]
fn migration_of_a_revoked_manager_is_aborted_once_two_primaries_have_confirmed_without_a_seal() {
    for delegation in [None, create_delegation(Some(&[3, 4]))] {
        let mut harness = lose_records_during_migration(&[0]);
        harness.delegate_bucket(0, 2, delegation).unwrap();
        confirm_restoration(&mut harness, &[1]);
        harness.run_heartbeats(20_000, &[]);
        assert_eq!(harness.get_entry(0).migration.target, None);
    }
}

#[test]
fn bucket_resumes_if_its_migration_is_cancelled_after_a_loss_and_before_the_seal_is_posted() {
    for (index, abort_migration) in ABORTS[..5].iter().enumerate() {
        for is_seal_posted in [false, true] {
            let mut harness = lose_records_during_migration(&[0, 1, 2]);
            if is_seal_posted {
                post_seal(&mut harness);
            }
            abort_migration(&mut harness);
            assert_eq!(repeat_activation(&mut harness, 2), 2, "abort {index}");
        }
    }
}

/// An expected failure. See `journal/bugs/cancellation-after-ledger-loss-stalls-bucket.md`.
#[test]
#[should_panic(expected = "the bucket stays sealed")]
fn bucket_resumes_if_its_migration_is_cancelled_during_the_seal_round_and_a_primary_is_down_since_a_loss() {
    let mut harness = lose_records_during_migration(&[1, 2]);
    harness.request_migration(1, None).unwrap();
    assert_eq!(repeat_activation(&mut harness, 2), 2, "the bucket stays sealed");
}

#[test]
fn wait_for_a_lost_activation_has_no_timeout() {
    let mut lost_request = Harness::with_bucket();
    accept_loss(&mut lost_request);
    for mut harness in [lost_request, lose_records_during_migration(&[])] {
        post_seal(&mut harness);
        let expected = harness.get_entry(0);
        harness.run_heartbeats(25 * 60 * 60 * 1000, &[3, 4, 5]);
        assert_eq!(repeat_activation(&mut harness, 2), 0);
        assert_eq!(harness.get_entry(0), expected);
        consent_to_resumption(&mut harness, 3);
        assert_eq!(repeat_activation(&mut harness, 3), 3);
    }
}

#[test]
fn consent_resumes_in_the_epoch_of_a_lost_resumption_but_not_in_that_of_another_target() {
    let mut harness = Harness::with_bucket();
    harness.request_migration(1, Some([3, 4, 5])).unwrap();
    harness.request_migration(1, None).unwrap();
    accept_loss(&mut harness);
    assert_eq!(repeat_activation(&mut harness, 2), 0);
    consent_to_resumption(&mut harness, 2);
    assert_eq!(repeat_activation(&mut harness, 2), 2);

    let mut harness = lose_records_during_migration(&[]);
    post_seal(&mut harness);
    consent_to_resumption(&mut harness, 1);
    assert_eq!(harness.activate_target(0).primaries, get_primaries([3, 4, 5]));
}

/// Provider 0 may be a destination of the lost migration, and would send no `ReportInactive` after its release.
#[test]
fn former_primary_is_retained_while_the_ledger_awaits_a_lost_activation() {
    for is_deleted in [false, true] {
        let mut harness = Harness::with_bucket();
        accept_loss(&mut harness);
        let (BucketRecord { bucket, .. }, command) = build_restoration(&harness.get_entry(0).record, [3, 1, 2]);
        harness.apply_command(&command).unwrap();
        post_seal(&mut harness);
        harness.report_step(get_provider(3), MigrationStep::Confirm { bucket, epoch: 1 });
        harness.run_heartbeats(20_000, &[]);
        assert_eq!(harness.get_custody(0).retained_count, 1);
        if is_deleted {
            let (sender, time_ms) = (get_provider(1), harness.time_ms);
            let closure = MigrationCommand::RestoreClosure { sender, bucket, time_ms };
            harness.apply_command(&Command::Migration(closure)).unwrap();
        } else {
            for sender in [1, 2].map(get_provider) {
                harness.report_step(sender, MigrationStep::Resume { bucket, source_epoch: 1, epoch: 3 });
            }
        }
        assert!(harness.get_custody(0).is_empty());
    }
}

#[test]
fn repair_opens_only_once_the_primaries_have_had_time_to_post_their_seals_after_a_loss() {
    let mut harness = Harness::with_bucket();
    accept_loss(&mut harness);
    confirm_restoration(&mut harness, &[0, 1, 2]);
    harness.start_exit(0);
    harness.run_heartbeats(10_000, &[]);
    assert_eq!(harness.get_entry(0).migration.target, None);
    harness.run_heartbeats(20_000, &[]);
    assert!(harness.get_entry(0).migration.target.is_some());
}

/// Providers 1 and 2 have signed for a lost epoch 1 with provider 3, which may have saved writes.
#[test]
fn migration_that_opens_before_a_lost_seal_is_posted_is_not_activated() {
    let openings: [fn(&mut Harness); 3] = [
        |harness| assert!(harness.request_migration(1, Some([4, 1, 2])).unwrap_err().contains("has lost records")),
        |harness| assert!(harness.lower_plan(OWNER, 0, Plan::default()).unwrap_err().contains("has lost records")),
        |harness| {
            harness.start_exit(0);
            harness.run_heartbeats(20_000, &[]);
        },
    ];
    for open_migration in openings {
        let mut harness = Harness::with_large_plan();
        accept_loss(&mut harness);
        confirm_restoration(&mut harness, &[0, 3, 4, 5]);
        harness.run_heartbeats(20_000, &[]);
        open_migration(&mut harness);
        assert_eq!(repeat_activation(&mut harness, 1), 0, "another set has replaced the lost epoch");
    }
}

#[test]
fn repair_after_a_loss_needs_the_confirmations_of_two_primaries_that_have_their_disks() {
    for has_lost_disk in [false, true] {
        let mut harness = Harness::with_bucket();
        accept_loss(&mut harness);
        harness.run_heartbeats(20_000, &[]);
        if has_lost_disk {
            let (provider, operator, address) = (get_provider(1), get_operator(1), "localhost:1".into());
            let previous_record_index = harness.view().get_provider(&provider).unwrap().map(|item| item.record_index);
            let item = VerifiedRegistration { provider, operator, address, incarnation: 2, previous_record_index };
            harness.apply_command(&Command::RegisterProvider(item)).unwrap();
        }
        confirm_restoration(&mut harness, &[1, 2]);
        harness.start_exit(0);
        harness.run_heartbeats(10_000, &[1]);
        assert_eq!(harness.get_entry(0).migration.target.is_none(), has_lost_disk);
    }
}

#[test]
fn report_of_one_former_primary_keeps_other_migrations_from_opening() {
    let mut harness = Harness::with_bucket();
    accept_loss(&mut harness);
    let time_ms = harness.time_ms;
    report_activation(&mut harness, 0, [3, 4, 5], time_ms);
    confirm_restoration(&mut harness, &[0, 1]);
    harness.run_heartbeats(20_000, &[]);
    assert!(harness.request_as(OWNER, Some([4, 1, 2])).is_err());
}

/// An expected failure. Provider 0 is down, provider 1 hides the seal that both have signed, and provider 2 has missed it.
#[test]
#[should_panic(expected = "another set has replaced the lost epoch")]
fn lost_seal_that_two_confirming_primaries_omit_activates_no_other_migration() {
    let mut harness = Harness::with_bucket();
    accept_loss(&mut harness);
    confirm_restoration(&mut harness, &[1, 2]);
    harness.run_heartbeats(20_000, &[]);
    harness.request_migration(1, Some([4, 1, 2])).unwrap();
    assert_eq!(repeat_activation(&mut harness, 1), 0, "another set has replaced the lost epoch");
}
