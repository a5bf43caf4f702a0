//! Migrations with a Byzantine provider, and the schedules that broke earlier designs.

use std::cell::RefCell;
use std::collections::BTreeSet;

use bucketlog_proof::{Statement, SupportKind};
use bucketlog_protocol::Message;
use bucketlog_sim::adversary::Adversary;
use bucketlog_sim::packet::Node;

use super::*;

/// `X` stays connected and posts heartbeats, but sends only what the test forges.
fn start_with_silent_adversary() -> Script {
    let mut script = Script::start_for_migration();
    script.adversary = Some(Adversary { index: X, withhold_probability: 1.0, ..Adversary::default() });
    script
}

#[test]
fn source_that_serves_wrong_bytes_is_replaced_by_another() {
    let mut script = Script::start_for_migration();
    script.fill_with_large_blobs();
    script.adversary = Some(Adversary { index: X, lie_probability: 1.0, ..Adversary::default() });
    script.migrate_to([C, D, E]);
    script.check_writes();
    let count_invalid =
        |index: usize| script.providers[index].process.as_ref().unwrap().shard.get_statistics().invalid_message_count;
    assert!([C, D, E].into_iter().map(count_invalid).sum::<u64>() > 0);
}

#[test]
fn old_primary_that_refuses_to_seal_cannot_keep_the_bucket() {
    let mut script = start_with_silent_adversary();
    script.migrate_to([C, D, E]);
    script.check_writes();
}

#[test]
fn old_primary_that_proposes_continuously_cannot_keep_the_bucket() {
    let mut script = start_with_silent_adversary();
    script.start_migration([C, D, E]);
    let end_us = script.env.now_us + PROGRESS_TIMEOUT_US;
    while script.list_members() != [C, D, E] {
        assert!(script.env.now_us < end_us, "the bucket has not moved");
        let round = script.get_history().checkpoints.len() as u64 + 1;
        let candidate = script.offer_competing_proposal(round, &[A, B]);
        script.submit_as_adversary(&candidate);
    }
    script.check_progress();
}

#[test]
fn seal_without_a_migration_gets_no_vote() {
    let mut script = start_with_silent_adversary();
    let candidate = script.get_forger().create_candidate(Vec::new());
    [A, B].into_iter().for_each(|peer| script.get_forger().send_offer(peer, &candidate, SupportKind::Vote));
    script.run_for(EXCHANGE_US);
    assert!(!script.submit_as_adversary(&candidate));
    script.check_writes();
}

#[test]
fn old_primary_that_seals_during_the_copy_cannot_abort_the_migration() {
    let mut script = start_with_silent_adversary();
    script.drop_packets(|envelope| {
        envelope.recipient >= Node::Provider(C) && matches!(envelope.packet, Packet::FetchReply { .. })
    });
    let (bucket, epoch) = (script.bucket, script.start_migration([C, D, E]));
    for _ in 0..10 {
        script.run_for(SECOND_US / 2);
        let candidate = script.get_forger().create_candidate(Vec::new());
        for peer in [A, B] {
            script.get_forger().send_message(peer, Message::Ready { bucket, epoch });
            script.get_forger().send_offer(peer, &candidate, SupportKind::Vote);
        }
        script.run_for(EXCHANGE_US);
        assert!(!script.submit_as_adversary(&candidate));
        script.run_with_writes(SECOND_US / 2);
    }
    script.heal_network();
    script.wait_for_members([C, D, E]);
    assert_eq!(script.get_abort_reason(), None);
    script.check_writes();
}

#[test]
fn destination_that_tells_only_one_primary_that_it_is_ready_causes_no_seal() {
    let mut script = start_with_silent_adversary();
    script.migrate_to([A, B, C]);
    let (bucket, epoch) = (script.bucket, script.start_migration([X, A, B]));
    for _ in 0..10 {
        script.get_forger().send_message(A, Message::Ready { bucket, epoch });
        script.run_with_writes(SECOND_US);
    }
    let candidates = &script.env.transcript.get_traffic(&bucket).candidates;
    assert!(!candidates.iter().any(|candidate| candidate.proposal.epoch == 1 && candidate.proposal.is_seal()));
    script.check_writes();
}

#[test]
fn destination_that_claims_to_be_ready_and_never_signs_costs_one_timeout() {
    let mut script = start_with_silent_adversary();
    script.migrate_to([A, B, C]);
    script.cut_power(D);
    let (bucket, epoch) = (script.bucket, script.start_migration([X, D, A]));
    [A, B, C].into_iter().for_each(|peer| script.get_forger().send_message(peer, Message::Ready { bucket, epoch }));
    script.run_with_writes(SECOND_US);
    assert!(script.clients.requests.last().unwrap().outcome.is_some(), "one destination alone caused a seal");
    script.power_on(D);
    script.run_until_sent(|envelope| matches!(&envelope.packet, Packet::Peer(Message::Ready { .. })));
    script.cut_power(D);
    [A, B, C].into_iter().for_each(|peer| script.get_forger().send_message(peer, Message::Ready { bucket, epoch }));
    script.run_with_writes(5 * SECOND_US);
    script.check_writes();
    assert_eq!((script.list_members(), script.get_abort_reason()), ([A, B, C], Some(AbortReason::SealTimeout)));
}

#[test]
fn repair_replaces_a_destination_that_posts_heartbeats_and_never_copies() {
    let mut script = Script::start_for_migration();
    script.set_repair_delay(6_000);
    script.cut_power(X);
    let (bucket, idle_provider) = (script.bucket, script.wait_for_repair());
    script.drop_packets(move |envelope| {
        envelope.sender == Node::Provider(idle_provider) && matches!(envelope.packet, Packet::Fetch { .. })
    });
    assert!(script.run_until(2 * PROGRESS_TIMEOUT_US, |cluster| cluster.env.checker.list_members(&bucket)[0] != X));
    assert_ne!(script.list_members()[0], idle_provider);
    script.check_writes();
}

#[test]
fn repair_replaces_a_destination_that_never_confirms_its_copy() {
    let mut script = Script::start_for_migration();
    script.set_repair_delay(6_000);
    script.drop_packets(|envelope| {
        let is_proof = matches!(envelope.packet, Packet::Migrate(_) | Packet::Peer(Message::Cosign { .. }));
        envelope.sender == Node::Provider(C) && is_proof
    });
    script.migrate_to([C, A, B]);
    let bucket = script.bucket;
    assert!(script.run_until(3 * PROGRESS_TIMEOUT_US, |cluster| cluster.env.checker.list_members(&bucket)[0] != C));
    script.check_final_state();
}

/// Schedule 4.
#[test]
fn submissions_of_an_earlier_epoch_do_not_let_a_competing_proposal_win_the_current_round() {
    let mut script = start_with_silent_adversary();
    let round = script.get_history().checkpoints.len() as u64 + 1;
    let old = script.offer_competing_proposal(round, &[A]);
    assert!(script.submit_as_adversary(&old));
    script.migrate_to([X, A, C]);
    script.check_progress();
    script.run_for(2 * SECOND_US);

    let decision = script.get_decision();
    script.drop_packets(is_honest_submission);
    let current = script.propose_at(A);
    script.get_forger().send_support(A, current.proposal.to_value(), SupportKind::Vote);
    script.run_for(EXCHANGE_US);
    assert!(script.find_candidate(&current).is_some());
    let bucket = script.bucket;
    for candidate in script.env.transcript.get_traffic(&bucket).candidates.clone() {
        if candidate.proposal.epoch == 0 {
            assert!(!script.submit_as_adversary(&candidate));
        }
    }
    let mut competing = script.offer_competing_proposal(current.proposal.round, &[A, B, C]);
    assert!(!script.submit_as_adversary(&competing));
    competing.proposal.epoch = 0;
    [A, B, C].into_iter().for_each(|peer| script.get_forger().send_offer(peer, &competing, SupportKind::Vote));
    script.run_for(EXCHANGE_US);
    assert!(!script.submit_as_adversary(&competing));
    assert_eq!(script.get_decision(), decision);
    script.check_progress();
}

/// Schedule 5.
#[test]
fn activation_just_after_the_timeout_is_refused() {
    let mut script = Script::start_for_migration();
    let held = Rc::new(RefCell::new(None));
    let filter_held = held.clone();
    script.drop_packets(move |envelope| {
        let is_held = is_activation(envelope) && envelope.sender >= Node::Provider(C);
        filter_held.replace_with(|previous| if is_held { Some(envelope.packet.clone()) } else { previous.take() });
        is_held
    });
    script.start_migration([C, D, E]);
    script.run_with_writes(SECOND_US);
    while script.get_abort_reason().is_none() {
        script.run_for(10);
    }
    script.adversary = Some(Adversary { index: X, ..Adversary::default() });
    let activation = held.take().expect("the new set has co-signed");
    script.get_forger().send_packet(Node::Ledger, activation.clone());
    script.run_with_writes(SECOND_US);
    script.get_forger().send_packet(Node::Ledger, activation);
    script.adversary = None;
    script.check_final_state();
    assert_eq!((script.list_members(), script.get_abort_reason()), ([X, A, B], Some(AbortReason::SealTimeout)));
    assert_eq!(script.get_history().epochs.keys().collect::<Vec<_>>(), [&0, &2]);
}

/// Schedule 6.
#[test]
fn empty_proposal_is_a_seal_for_every_primary() {
    let mut script = start_with_silent_adversary();
    // `A` and `B` hear that the copies are ready, but not from each other, so neither proposes a seal itself.
    let ready_nodes = Rc::new(RefCell::new(BTreeSet::new()));
    let filter_nodes = ready_nodes.clone();
    script.drop_packets(move |envelope| {
        let is_dropped = is_between_honest(envelope) && matches!(envelope.packet, Packet::Peer(Message::Ready { .. }));
        filter_nodes.borrow_mut().extend(is_dropped.then_some(envelope.sender));
        is_dropped
    });
    script.start_migration([C, D, E]);
    assert!(script.run_until(PROGRESS_TIMEOUT_US, |_| ready_nodes.borrow().len() == 2));
    let candidate = script.get_forger().create_candidate(Vec::new());
    [A, B].into_iter().for_each(|peer| script.get_forger().send_offer(peer, &candidate, SupportKind::Vote));
    script.run_for(EXCHANGE_US);
    let seal = script.get_forger().compute_checkpoint(&candidate);
    let unsealed = bucketlog_proof::Checkpoint { is_sealed: false, ..seal };
    script.get_forger().send_commit(A, &candidate);
    script.get_forger().send_cosignature(B, unsealed);
    script.run_with_writes(5 * SECOND_US);
    assert!(script.has_signed(A, Statement::Checkpoint(seal)));
    assert!([A, B].iter().all(|provider| !script.has_signed(*provider, Statement::Checkpoint(unsealed))));
    script.check_writes();
}
