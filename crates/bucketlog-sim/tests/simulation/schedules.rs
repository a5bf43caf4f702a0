//! Schedules in which the primary `X` is Byzantine, and `A` and `B` are honest.

use bucketlog_proof::{ProviderStatus, RoundValue, Statement, SupportKind};
use bucketlog_protocol::{Message, ShardConfig};
use bucketlog_sim::adversary::Adversary;
use bucketlog_sim::client::Outcome;
use bucketlog_sim::disk::Image;
use bucketlog_sim::packet::{Node, Packet};

use crate::script::*;

#[test]
fn equivocation_across_a_partition_decides_one_value() {
    let mut script = Script::start_with_adversary();
    script.drop_packets(is_between_honest);
    let offers = [A, B].map(|recipient| (recipient, script.offer_competing_proposal(1, &[recipient])));
    for (recipient, candidate) in &offers {
        assert!(script.has_signed(*recipient, Statement::Vote(candidate.proposal.to_value())));
        let checkpoint = script.get_forger().compute_checkpoint(candidate);
        script.get_forger().send_commit(*recipient, candidate);
        script.get_forger().send_cosignature(*recipient, checkpoint);
    }
    script.run_for(EXCHANGE_US);
    assert!(script.get_history().checkpoints.is_empty());

    let [(_, first), (_, second)] = &offers;
    assert!(script.submit_as_adversary(first));
    assert!(!script.submit_as_adversary(second));
    script.run_for(5 * SECOND_US);
    script.check_progress();
    assert_eq!((script.find_candidate(first), script.find_candidate(second)), (Some(0), None));
}

#[test]
fn equivocation_costs_no_retry_interval_after_the_decision() {
    let mut script = Script::start_with_adversary();
    let winner = script.offer_competing_proposal(1, &[A]);
    script.offer_competing_proposal(1, &[B]);
    assert!(script.submit_as_adversary(&winner));
    script.run_for(EXCHANGE_US);
    assert!([A, B].iter().all(|index| script.providers[*index].disk.0.borrow().current.get_round(&script.bucket) == 1));
}

#[test]
fn two_proposers_restart_while_the_adversary_withholds_its_vote() {
    let mut script = Script::start_with_adversary();
    script.drop_packets(is_between_honest);
    let candidates = [A, B].map(|proposer| script.propose_at(proposer));
    script.restart_provider(A);
    script.restart_provider(B);
    script.check_progress();
    assert!(candidates.iter().all(|candidate| script.find_candidate(candidate).is_some()));
    let providers = script.providers[A].create_backup().providers;
    assert_eq!(providers[&script.env.topology.get_provider_id(X)].status, ProviderStatus::Active);
}

#[test]
fn yielded_blobs_survive_a_restart_when_the_adversary_withholds_them() {
    let mut script = Script::start_with_adversary();
    script.drop_packets(is_honest_round_traffic);
    let own = script.propose_at(A);
    let competing = script.offer_competing_proposal(1, &[A]);
    assert!(script.has_signed(A, Statement::Yield(competing.proposal.to_value())));
    script.cut_power(A);
    assert!(script.submit_as_adversary(&competing));
    script.power_on(A);
    script.check_progress();
    assert_eq!(script.find_candidate(&competing), Some(0));
    assert!(script.find_candidate(&own).is_some());
}

#[test]
fn replayed_submission_does_not_reopen_the_current_round() {
    let mut script = Script::start_with_adversary();
    let earlier = script.offer_competing_proposal(1, &[A, B]);
    assert!(script.submit_as_adversary(&earlier));
    script.run_for(2 * SECOND_US);

    script.drop_packets(is_honest_submission);
    let current = script.propose_at(A);
    script.drop_packets(is_honest_round_traffic);
    let competing = script.offer_competing_proposal(2, &[A]);
    assert!(script.has_signed(A, Statement::Yield(competing.proposal.to_value())));
    assert!(script.submit_as_adversary(&current));

    assert!(!script.submit_as_adversary(&earlier));
    assert!(!script.submit_as_adversary(&competing));
    let mut other_epoch = competing.clone();
    other_epoch.proposal.epoch += 1;
    script.get_forger().send_offer(A, &other_epoch, SupportKind::Vote);
    assert!(!script.submit_as_adversary(&other_epoch));
    assert_eq!(script.get_decision(), Some(current.proposal.to_value()));
    script.check_progress();
    assert_eq!((script.find_candidate(&current), script.find_candidate(&competing)), (Some(1), None));
}

#[test]
fn proposer_remembers_its_cosignature_across_a_restart() {
    let mut script = Script::start_with_adversary();
    let decided = script.decide_directly_at(A);
    script.restart_provider(A);
    script.run_for(SECOND_US);
    let competing = script.offer_competing_proposal(1, &[A, B]);
    assert!(!script.submit_as_adversary(&competing));
    script.check_progress();
    assert_eq!(script.find_candidate(&decided), Some(0));
}

#[test]
fn ledger_refuses_a_proposal_from_before_a_disk_loss() {
    let mut script = Script::start_with_adversary();
    script.drop_packets(is_between_honest);
    let forgotten = script.propose_at(A);
    script.lose_disk(A, Image::default());
    script.run_for(EXCHANGE_US);
    script.heal_network();
    assert!(script.run_recovery(A));

    let decided = script.decide_directly_at(B);
    assert_eq!(decided.proposal.round, forgotten.proposal.round);
    assert!(!script.submit_as_adversary(&forgotten));
    script.get_forger().send_offer(B, &forgotten, SupportKind::Vote);
    script.check_progress();
    assert_eq!((script.find_candidate(&decided), script.find_candidate(&forgotten)), (Some(0), None));
}

/// The adversary's next proposal is always waiting when a round ends, because only its co-signature ends a round.
#[test]
fn censoring_leader_cannot_hold_back_an_acknowledged_entry() {
    check_censorship_ends(false);
}

/// Only a repeated forward then tells B about the entry.
#[test]
fn censoring_leader_cannot_hold_back_an_entry_whose_reservations_and_offers_are_lost() {
    check_censorship_ends(true);
}

fn check_censorship_ends(is_only_forward_delivered: bool) {
    let mut script = Script::start_with_adversary();
    script.drop_packets(is_honest_round_traffic);
    let acknowledged = script.propose_at(A);
    let mut competing = script.offer_competing_proposal(1, &[A, B]);
    assert!(script.submit_as_adversary(&competing));

    let mut forward_count = 0;
    script.drop_packets(move |envelope| match envelope.packet {
        Packet::Peer(Message::Cosign { .. }) => is_between_honest(envelope),
        // The first attempt to enlist B is lost too.
        Packet::Peer(Message::Forward { .. }) if is_between_honest(envelope) => {
            forward_count += 1;
            forward_count == 1
        }
        Packet::Peer(Message::Reserve { .. } | Message::Propose(_)) if is_only_forward_delivered => {
            forward_count < 2 && is_between_honest(envelope)
        }
        _ => false,
    });
    // The entry becomes overdue at A, is forwarded again and becomes overdue at B, after 1.2 s each. Six rounds follow.
    let deadline_us = script.env.now_us + 6 * SECOND_US;
    while script.find_candidate(&acknowledged).is_none() {
        assert!(
            script.env.now_us < deadline_us,
            "the entry is still censored after round {}",
            competing.proposal.round
        );
        if script.get_decision() == Some(competing.proposal.to_value()) && script.find_candidate(&competing).is_some() {
            let checkpoint = script.get_forger().compute_checkpoint(&competing);
            competing = script.offer_competing_proposal(checkpoint.round + 1, &[A, B]);
            [A, B].into_iter().for_each(|recipient| script.get_forger().send_cosignature(recipient, checkpoint));
        }
        [A, B]
            .into_iter()
            .for_each(|recipient| script.get_forger().send_offer(recipient, &competing, SupportKind::Vote));
        script.run_for(4 * EXCHANGE_US);
        script.submit_as_adversary(&competing);
    }
    assert!(script.find_candidate(&acknowledged) > Some(5), "the adversary did not lead");
    script.check_progress();
}

/// A proposer accepts a vote on its link alone, and must verify the signature before it passes the vote on.
#[test]
fn vote_with_a_false_signature_is_not_submitted() {
    let mut script = Script::start_with_adversary();
    script.drop_packets(|envelope| {
        assert!(!is_honest_submission(envelope), "a round was submitted without two valid signatures");
        is_between_honest(envelope)
    });
    let candidate = script.propose_at(A);
    script.get_forger().send_false_vote(A, candidate.proposal.to_value(), true);
    script.run_for(2 * SECOND_US);
    script.check_progress();
}

/// Returns how long a new device's fresh read takes if it starts at `relay`. If `is_claimed`, `X` claims a pending round.
fn measure_fresh_read_us(relay: usize, withhold_probability: f64, is_claimed: bool) -> u64 {
    let mut script = Script::start_honest();
    script.adversary = Some(Adversary { index: X, withhold_probability, ..Adversary::default() });
    script.save_entry_at(A);
    let (bucket, topology) = (script.bucket, &script.env.topology);
    let (window, primaries, relay) =
        (topology.genesis.window, topology.get_bucket(&bucket).primaries, topology.get_provider_id(relay));
    // A new device starts at the leader.
    while bucketlog_protocol::leader::rank_primaries(&window, &bucket, &primaries, script.env.get_unix_ms(0))[0]
        != relay
    {
        script.run_for(SECOND_US / 10);
    }
    let entry = script.create_entry();
    let mut pending = script.get_forger().create_candidate(vec![entry]);
    pending.proposal.round += 1;
    for recipient in [A, B].into_iter().filter(|_| is_claimed) {
        script.get_forger().send_offer(recipient, &pending, SupportKind::Vote);
        let value = RoundValue { round: 2, ..pending.proposal.to_value() };
        script.get_forger().send_support(recipient, value, SupportKind::Vote);
    }
    script.run_for(EXCHANGE_US);
    let (start_us, request_index) = (script.env.now_us, script.start_read(0, bucket, true));
    assert_eq!(script.wait_for_outcome(request_index), Outcome::Read { size: 1 });
    script.env.now_us - start_us
}

#[test]
fn fresh_read_skips_an_adversary_that_claims_a_pending_round_forever() {
    // `A` has seen the silent adversary miss a vote. An adversary that answers delays no relay.
    for (relay, withhold_probability) in [(A, 1.0), (X, 0.0), (A, 0.0), (B, 0.0)] {
        let duration_us = measure_fresh_read_us(relay, withhold_probability, true);
        assert!(duration_us <= EXCHANGE_US, "relay {relay}, withholding {withhold_probability}: {duration_us} us");
    }
}

#[test]
fn unnoticed_silence_costs_a_fresh_read_only_its_timeouts_with_or_without_a_claimed_round() {
    // `B` waits for one vote timeout. A device that starts at `X` first waits for its handshake, and then asks `B`.
    for (relay, timeout_us) in [(B, 100_000), (X, 270_000 + 100_000)] {
        for is_claimed in [false, true] {
            let duration_us = measure_fresh_read_us(relay, 1.0, is_claimed);
            assert!(duration_us <= timeout_us + EXCHANGE_US, "relay {relay}, claim {is_claimed}: {duration_us} us");
        }
    }
}

#[test]
fn offers_for_later_rounds_are_held_only_up_to_the_byte_limit() {
    for (entry_count, is_held) in [(1, true), (20, false)] {
        let mut script = Script::start_with_config(ShardConfig { max_queued_bytes: 2000, ..ShardConfig::default() });
        script.adversary = Some(Adversary { index: X, withhold_probability: 1.0, ..Adversary::default() });
        let entries = (0..entry_count).map(|_| script.create_entry()).collect();
        let mut early = script.get_forger().create_candidate(entries);
        early.proposal.round += 1;
        script.get_forger().send_offer(A, &early, SupportKind::Vote);
        script.run_for(EXCHANGE_US);
        // A held offer makes the primary look for the rounds before it.
        let statistics = script.providers[A].process.as_ref().unwrap().shard.get_statistics();
        assert_eq!(statistics.lagging_bucket_count, usize::from(is_held));
    }
}

#[test]
fn relay_cannot_hide_a_round_that_the_ledger_decided_behind_a_lagging_primary() {
    let mut script = Script::start_honest();
    script.adversary = Some(Adversary { index: X, claimed_round: Some(1), ..Adversary::default() });
    script.save_entry_at(A);
    script.providers[B].conditions.feed_lag_ms = 600_000;
    // `B` hears only the relay's questions, and the readers reach only the relay.
    script.drop_packets(|envelope| {
        let is_question =
            envelope.sender == Node::Provider(X) && matches!(envelope.packet, Packet::Peer(Message::Relay(_)));
        (envelope.recipient == Node::Provider(B) && !is_question)
            || (envelope.sender == Node::Client(1) && envelope.recipient != Node::Provider(X))
    });
    script.save_entry_at(A);
    let bucket = script.bucket;
    let read_indexes = Vec::from_iter((0..20).map(|_| script.start_read(1, bucket, true)));
    script.run_for(5 * SECOND_US);
    assert!(script.clients.rejected_answer_count >= 20);
    script.providers[B].conditions.feed_lag_ms = 0;
    script.heal_network();
    read_indexes.into_iter().for_each(|index| assert_eq!(script.wait_for_outcome(index), Outcome::Read { size: 2 }));
}

/// Saves a second entry whose checkpoint `B` lacks, and reads from `B` and an adversary that replays the first
/// checkpoint.
fn read_with_replayed_answer(has_voted: bool) {
    let mut script = Script::start_honest();
    script.adversary =
        Some(Adversary { index: X, censored_client: Some(1), claimed_round: Some(1), ..Adversary::default() });
    script.save_entry_at(A);
    let bucket = script.bucket;

    script.providers[B].conditions.feed_lag_ms = 600_000;
    script.drop_packets(move |envelope| {
        let is_delivered = match envelope.packet {
            Packet::Peer(Message::Propose(_)) => has_voted,
            Packet::Read { .. }
            | Packet::Ping { .. }
            | Packet::Peer(Message::Relay(_))
            | Packet::ProgressReply { .. } => true,
            _ => false,
        };
        (envelope.recipient == Node::Provider(B) && !is_delivered)
            || (envelope.sender, envelope.recipient) == (Node::Provider(A), Node::Client(1))
            || (envelope.sender == Node::Provider(A) && matches!(envelope.packet, Packet::Peer(Message::Relay(_))))
    });
    let write_index = script.start_write_at(A, false);
    assert_eq!(script.wait_for_outcome(write_index), Outcome::Saved { sequence: 1 });
    assert_eq!(script.get_decision().is_none(), has_voted);

    let read_index = script.start_read(1, bucket, true);
    script.run_for(5 * SECOND_US);
    assert_eq!(script.get_outcome(read_index), None);
    script.heal_network();
    assert_eq!(script.wait_for_outcome(read_index), Outcome::Read { size: 2 });
}

#[test]
fn replayed_answer_does_not_hide_a_round_that_the_ledger_decided() {
    read_with_replayed_answer(false);
}

#[test]
fn replayed_answer_does_not_hide_a_round_that_was_decided_directly() {
    read_with_replayed_answer(true);
}

#[test]
fn power_loss_of_a_proposer_does_not_hide_the_round_that_it_cosigned() {
    let mut script = Script::start_honest();
    script.adversary = Some(Adversary { index: X, claimed_round: Some(0), ..Adversary::default() });
    [X, B].into_iter().for_each(|index| script.providers[index].conditions.feed_lag_ms = 600_000);
    script.drop_packets(is_honest_round_traffic);
    let candidate = script.propose_at(A);
    script.get_forger().submit_value(candidate.proposal.to_value());
    assert!((0..EXCHANGE_US).any(|_| {
        script.run_for(1);
        script.find_candidate(&candidate).is_some()
    }));
    script.ledger.is_available = false;
    script.restart_provider(A);
    let bucket = script.bucket;
    let request_index = script.start_read(1, bucket, true);
    script.run_for(5 * SECOND_US);
    script.ledger.is_available = true;
    script.heal_network();
    assert_eq!(script.wait_for_outcome(request_index), Outcome::Read { size: 1 });
}
