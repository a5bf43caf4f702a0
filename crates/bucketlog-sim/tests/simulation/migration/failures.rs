//! Migrations in which a party fails, and repairs.

use bucketlog_protocol::Message;
use bucketlog_sim::disk::Image;
use bucketlog_sim::packet::Node;

use super::*;

/// Longer than the ledger's seal timeout, and than the time after which it lists a provider as offline.
const OUTAGE_US: u64 = 7 * SECOND_US;

/// Each step of a migration, with the packet that marks it.
const STEPS: [(&str, PacketFilter); 8] = [
    ("fetch", |envelope| matches!(envelope.packet, Packet::Fetch { .. })),
    ("ready", |envelope| matches!(envelope.packet, Packet::Peer(Message::Ready { .. }))),
    (
        "seal proposal",
        |envelope| matches!(&envelope.packet, Packet::Peer(Message::Propose(offer)) if offer.proposal.is_seal()),
    ),
    (
        "seal decision",
        |envelope| matches!(&envelope.packet, Packet::Peer(Message::Commit(commit)) if commit.checkpoint.is_sealed),
    ),
    ("seal checkpoint", |envelope| envelope.packet.get_checkpoint().is_some_and(|signed| signed.checkpoint.is_sealed)),
    (
        "first co-signature",
        |envelope| matches!(&envelope.packet, Packet::Peer(Message::Cosign { checkpoint, .. }) if checkpoint.epoch == 1),
    ),
    ("activation", is_activation),
    ("confirmation", |envelope| matches!(envelope.packet, Packet::Migrate(MigrationStep::Confirm { .. }))),
];

/// Runs `inject_fault` for each provider, at each step of a migration to a disjoint set and to an overlapping one.
fn run_at_each_step(inject_fault: impl Fn(&mut Script, usize)) {
    for members in [[C, D, E], [A, B, C]] {
        for (step, is_step) in STEPS {
            for provider in 0..=members[2] {
                println!("provider {provider} at step {step} of a migration to {members:?}");
                let mut script = Script::start_with_providers(6, ShardConfig::default());
                script.env.is_tracing = false;
                script.run_with_writes(SECOND_US / 2);
                script.start_migration(members);
                script.start_write_at(A, false);
                script.run_until_sent(is_step);
                inject_fault(&mut script, provider);
                assert!([members, [X, A, B]].contains(&script.list_members()));
            }
        }
    }
}

#[test]
fn restart_of_each_provider_at_each_step_only_delays_the_migration() {
    run_at_each_step(|script, provider| {
        script.restart_provider(provider);
        script.run_with_writes(SECOND_US);
        script.check_final_state();
        assert_ne!(script.list_members(), [X, A, B]);
    });
}

#[test]
fn power_loss_on_all_providers_at_each_step_only_delays_the_migration() {
    run_at_each_step(|script, first_provider| {
        (0..6).for_each(|provider| script.cut_power(provider));
        for offset in 0..6 {
            script.power_on((first_provider + offset) % 6);
            script.run_with_writes(WRITE_INTERVAL_US);
        }
        script.check_final_state();
        assert_ne!(script.list_members(), [X, A, B]);
    });
}

#[test]
fn killing_each_provider_at_each_step_leaves_one_active_set() {
    run_at_each_step(|script, provider| {
        script.cut_power(provider);
        script.run_with_writes(OUTAGE_US);
        script.check_writes();
        script.power_on(provider);
        script.check_final_state();
    });
}

#[test]
fn pausing_each_provider_at_each_step_leaves_one_active_set() {
    run_at_each_step(|script, provider| {
        script.providers[provider].is_paused = true;
        script.run_with_writes(OUTAGE_US);
        script.providers[provider].is_paused = false;
        script.check_final_state();
    });
}

#[test]
fn partitioning_each_provider_at_each_step_leaves_one_active_set() {
    run_at_each_step(|script, provider| {
        for node in (0..6).map(Node::Provider).chain([Node::Ledger]) {
            script.cut_link(Node::Provider(provider), node);
        }
        script.run_with_writes(OUTAGE_US);
        script.check_final_state();
    });
}

#[test]
fn disk_loss_of_each_provider_at_each_step_leaves_one_active_set() {
    run_at_each_step(|script, provider| {
        script.lose_disk(provider, Image::default());
        script.run_with_writes(SECOND_US);
        script.check_final_state();
    });
}

#[test]
fn ledger_outage_at_each_step_only_delays_the_migration() {
    run_at_each_step(|script, outage_factor| {
        script.ledger.is_available = false;
        script.run_with_writes((2 + outage_factor as u64) * SECOND_US);
        script.ledger.is_available = true;
        script.check_final_state();
        assert_ne!(script.list_members(), [X, A, B]);
    });
}

/// Requires that the migration is aborted for `reason`, and that no write waits for that.
fn check_abort(mut script: Script, reason: AbortReason, timeout_seconds: u64) {
    for _ in 0..timeout_seconds {
        script.run_with_writes(SECOND_US);
        assert!(script.clients.requests.iter().all(|request| request.outcome.is_some()));
    }
    assert_eq!(script.get_abort_reason(), Some(reason));
    script.providers[D].disk.0.borrow_mut().is_full = false;
    script.power_on(D);
    script.check_final_state();
    assert_eq!(script.get_history().get_active().epoch, 0);
}

#[test]
fn destination_that_fills_up_aborts_the_migration_while_writes_go_on() {
    let mut script = Script::start_for_migration();
    script.start_migration([C, D, E]);
    script.providers[D].disk.0.borrow_mut().is_full = true;
    let reason = AbortReason::DestinationFull(script.env.topology.get_provider_id(D));
    check_abort(script, reason, 15);
}

#[test]
fn dead_destination_aborts_the_migration_while_writes_go_on() {
    let mut script = Script::start_for_migration();
    script.cut_power(D);
    script.start_migration([C, D, E]);
    let reason = AbortReason::DestinationUnavailable(script.env.topology.get_provider_id(D));
    // The wait for a restart ends at 40 s, and the ledger then checks every 10 s.
    check_abort(script, reason, 50);
}

#[test]
fn migration_resumes_after_a_destination_was_offline_for_20_seconds() {
    let mut script = Script::start_for_migration();
    script.cut_power(D);
    script.start_migration([C, D, E]);
    script.run_for(20 * SECOND_US);
    script.power_on(D);
    script.run_for(10 * SECOND_US);
    assert_eq!((script.list_members(), script.get_abort_reason()), ([C, D, E], None));
    script.check_writes();
}

#[test]
fn destinations_that_are_cut_off_from_different_sources_delay_no_write() {
    let mut script = Script::start_for_migration();
    script.cut_link(Node::Provider(C), Node::Provider(X));
    script.cut_link(Node::Provider(D), Node::Provider(A));
    script.start_migration([C, D, E]);
    for _ in 0..60 {
        script.run_with_writes(SECOND_US);
        assert!(script.clients.requests.iter().all(|request| request.outcome.is_some()));
    }
    script.heal_network();
    script.cut_link(Node::Provider(C), Node::Provider(X));
    script.wait_for_members([C, D, E]);
    script.check_final_state();
}

#[test]
fn destinations_that_die_after_the_seal_return_the_bucket_to_the_old_set() {
    let mut script = Script::start_for_migration();
    script.start_migration([C, D, E]);
    script.run_until_sent(STEPS[3].1);
    [C, D].into_iter().for_each(|provider| script.cut_power(provider));
    script.run_with_writes(SECOND_US);
    script.check_writes();
    assert_eq!((script.list_members(), script.get_abort_reason()), ([X, A, B], Some(AbortReason::SealTimeout)));
    [C, D].into_iter().for_each(|provider| script.power_on(provider));
    script.check_final_state();
}

#[test]
fn source_that_stops_answering_does_not_stall_a_long_copy() {
    let mut script = Script::start_for_migration();
    script.fill_with_large_blobs();
    script.drop_packets(|envelope| {
        envelope.sender == Node::Provider(X) && matches!(envelope.packet, Packet::FetchReply { .. })
    });
    script.start_migration([A, C, D]);
    script.wait_for_members([A, C, D]);
    script.check_final_state();
}

#[test]
fn provider_that_stays_offline_is_replaced_without_the_owner() {
    let mut script = Script::start_for_migration();
    script.set_repair_delay(20_000);
    script.cut_power(X);
    script.run_with_writes(18 * SECOND_US);
    assert_eq!(script.get_history().latest_epoch, 0);
    script.run_with_writes(5 * SECOND_US);
    let members = script.list_members();
    assert!(members[0] >= C && members[1..] == [A, B], "{members:?}");
    script.power_on(X);
    script.check_final_state();
}

#[test]
fn repair_that_cannot_be_sealed_polls_rarely_and_finishes_when_it_can() {
    let mut script = Script::start_for_migration();
    script.set_repair_delay(6_000);
    script.cut_power(X);
    let fetch_count = Rc::new(Cell::new(0));
    let filter_count = fetch_count.clone();
    script.drop_packets(move |envelope| {
        filter_count.set(filter_count.get() + usize::from(matches!(envelope.packet, Packet::Fetch { .. })));
        envelope.sender == Node::Provider(A) && matches!(envelope.packet, Packet::Peer(_) | Packet::Submit(_))
    });
    script.run_for(200 * SECOND_US);
    assert!(fetch_count.get() < 200, "{} fetches", fetch_count.get());
    script.heal_network();
    let bucket = script.bucket;
    assert!(script.run_until(10 * SECOND_US, |cluster| cluster.env.checker.list_members(&bucket)[0] != X));
    script.check_writes();
}

#[test]
fn slow_repair_of_a_large_bucket_is_not_aborted() {
    let mut script = Script::start_for_migration();
    script.fill_with_large_blobs();
    script.set_repair_delay(6_000);
    script.cut_power(X);
    let destination = script.wait_for_repair();
    script.env.network.inbound_delays_us.insert(Node::Provider(destination), 1_500_000);
    let (bucket, start_us) = (script.bucket, script.env.now_us);
    assert!(script.run_until(4 * PROGRESS_TIMEOUT_US, |cluster| cluster.env.checker.list_members(&bucket)[0] != X));
    assert!(script.env.now_us - start_us > 40 * SECOND_US, "the copy must outlast the shortest timeout");
    assert_eq!((script.list_members()[0], script.get_abort_reason()), (destination, None));
}

#[test]
fn repair_chooses_another_destination_after_a_full_one() {
    let mut script = Script::start_for_migration();
    script.set_repair_delay(6_000);
    script.cut_power(X);
    let (bucket, full_provider) = (script.bucket, script.wait_for_repair());
    script.providers[full_provider].disk.0.borrow_mut().is_full = true;
    assert!(script.run_until(PROGRESS_TIMEOUT_US, |cluster| cluster.env.checker.list_members(&bucket)[0] != X));
    assert_ne!(script.list_members()[0], full_provider);
    script.check_writes();
}

#[test]
fn no_seal_starts_while_the_ledger_is_late() {
    let mut script = Script::start_for_migration();
    let set_ledger_late = |script: &mut Script, is_late: bool| {
        for provider in &mut script.providers {
            provider.process.as_mut().unwrap().shard.set_ledger_late(is_late);
        }
    };
    script.start_migration([C, D, E]);
    set_ledger_late(&mut script, true);
    script.run_with_writes(3 * SECOND_US);
    assert!(script.get_history().checkpoints.values().all(|checkpoint| !checkpoint.is_sealed));
    script.ledger.is_available = false;
    script.save_entry_at(A);
    script.ledger.is_available = true;
    set_ledger_late(&mut script, false);
    script.wait_for_members([C, D, E]);
    script.check_final_state();
}

#[test]
fn no_seal_starts_before_the_primaries_notice_that_the_ledger_has_stopped() {
    let mut script = Script::start_for_migration();
    script.start_migration([A, B, C]);
    // The links to the ledger stay up, and nothing reaches it.
    script.drop_packets(|envelope| envelope.recipient == bucketlog_sim::packet::Node::Ledger);
    script.run_with_writes(3 * SECOND_US);
    assert!(script.get_history().checkpoints.values().all(|checkpoint| !checkpoint.is_sealed));
    script.heal_network();
    script.wait_for_members([A, B, C]);
    script.check_final_state();
}

#[test]
fn primary_survives_the_loss_of_its_activation_record() {
    for provider in [A, C] {
        let mut script = Script::start_for_migration();
        let bucket = script.bucket;
        script.start_migration([A, B, C]);
        script.run_until_sent(is_activation);
        let before = script.providers[provider].disk.0.borrow().current.clone();
        script.wait_for_members([A, B, C]);
        script.save_entry_at(B);
        script.drop_packets(|envelope| matches!(envelope.packet, Packet::Peer(Message::Support { .. })));
        script.propose_at(B);
        let mut image = script.providers[provider].create_backup();
        image.buckets.get_mut(&bucket).unwrap().state.info = before.buckets[&bucket].state.info.clone();
        image.feed_cursor = before.feed_cursor;
        script.lose_disk(provider, image);
        script.check_final_state();
    }
}

#[test]
fn smaller_plan_starts_an_epoch_on_the_same_primaries_despite_one_outage_at_any_step() {
    // Nobody joins, so no copy is fetched or confirmed before the seal.
    let steps = STEPS.into_iter().filter(|(step, _)| step.starts_with("seal") || *step == "activation");
    for (step, is_step) in steps {
        for provider in [X, A, B] {
            println!("provider {provider} at step {step}");
            let mut script = Script::start_for_migration();
            script.env.is_tracing = false;
            let bucket = script.bucket;
            script.request_plan_reduction(bucket);
            script.run_until_sent(is_step);
            script.cut_power(provider);
            script.run_with_writes(3 * SECOND_US);
            assert_eq!(script.get_history().epochs.keys().collect::<Vec<_>>(), [&0, &1]);
            script.power_on(provider);
            script.check_final_state();
        }
    }
}
