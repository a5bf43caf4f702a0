//! Receipts of a provider that leaves the bucket before their entries are saved.

use bucketlog_proof::market::Limits;
use bucketlog_protocol::Message;
use bucketlog_sim::packet::Node;
use bucketlog_sim::transcript::Candidate;

use super::*;

fn is_peer_packet_of_a(envelope: &Envelope) -> bool {
    envelope.sender == Node::Provider(A) && matches!(envelope.packet, Packet::Peer(_))
}

/// Moves the bucket to `C`, `D` and `E` while `A` holds an entry with a receipt, and no peer hears `A`.
fn retire_with_receipt() -> (Script, Candidate) {
    let mut script = Script::start_for_migration();
    script.run_for(2 * SECOND_US);
    script.drop_packets(is_peer_packet_of_a);
    let candidate = script.propose_at(A);
    script.start_migration([C, D, E]);
    script.wait_for_members([C, D, E]);
    let bucket = script.bucket;
    assert!(script.run_until(PROGRESS_TIMEOUT_US, |cluster| cluster.count_stored_entries(B, &bucket) == 0));
    script.run_for(2 * SECOND_US);
    assert_eq!(script.find_candidate(&candidate), None);
    (script, candidate)
}

#[test]
fn receipt_of_a_former_primary_outlasts_a_lost_link_its_release_and_a_restart() {
    let (mut script, candidate) = retire_with_receipt();
    script.restart_provider(A);
    script.check_final_state();
    assert!(script.find_candidate(&candidate).is_some());
}

#[test]
fn receipt_of_a_former_primary_follows_a_second_migration() {
    let (mut script, candidate) = retire_with_receipt();
    script.start_migration([X, B, C]);
    script.wait_for_members([X, B, C]);
    script.cut_power(C);
    script.check_writes();
    assert!(script.find_candidate(&candidate).is_some());
}

#[test]
fn one_primary_cannot_cancel_the_receipt_of_a_former_primary() {
    let (mut script, candidate) = retire_with_receipt();
    script.adversary = Some(bucketlog_sim::adversary::Adversary { index: C, ..Default::default() });
    let message = Message::Resolved { bucket: script.bucket, ids: vec![candidate.entries[0].entry.header.id(); 2] };
    (0..2).for_each(|_| script.get_forger().send_message(A, message.clone()));
    script.run_for(SECOND_US);
    script.check_writes();
    assert!(script.find_candidate(&candidate).is_some());
}

#[test]
fn former_primary_stops_forwarding_an_entry_that_the_horizon_covers() {
    let mut script = Script::start_for_migration();
    let bucket = script.bucket;
    script.run_for(2 * SECOND_US);
    script.drop_packets(is_peer_packet_of_a);
    // Only the simulator's delete entries have a time in their write ID.
    let signed = script.create_delete_entry(bucket, 0..1);
    let options = WriteOptions { first_provider: Some(A), is_receipt_final: true, ..Default::default() };
    let request_index = script.start_write(signed.clone(), options);
    assert_eq!(script.wait_for_outcome(request_index), Outcome::Acknowledged);
    script.start_migration([C, D, E]);
    script.wait_for_members([C, D, E]);
    script.run_for(5 * SECOND_US);
    assert!(script.count_stored_entries(A, &bucket) > 0, "the former primary keeps its copy while it has a receipt");

    // The new primaries get the horizon that a later collapse entry would set.
    for provider in [C, D, E] {
        script.cut_power(provider);
        {
            let disk = &mut *script.providers[provider].disk.0.borrow_mut();
            for image in [&mut disk.current, &mut disk.durable] {
                let horizon = &mut image.buckets.get_mut(&bucket).unwrap().state.info.horizon;
                horizon.write_time_us = signed.entry.header.write_id.get_time_us();
            }
        }
        script.power_on(provider);
    }
    script.heal_network();
    script.check_quiescence();
    assert_eq!(script.count_stored_entries(A, &bucket), 0);
    assert_eq!(script.get_history().find_entry(&signed.entry), None);
}

const UNLIMITED: Limits = Limits { quota_bytes: 1 << 40, write_limit_bytes: 1 << 40, paid_until_ms: u64::MAX };
/// Limits that a later purchase has replaced.
const OUTDATED_LIMITS: Limits = Limits { quota_bytes: 0, ..UNLIMITED };

#[test]
fn former_primary_keeps_its_receipt_whatever_its_last_limits_were() {
    let (mut script, candidate) = retire_with_receipt();
    let bucket = script.bucket;
    script.set_limits(A, bucket, OUTDATED_LIMITS);
    script.run_for(2 * SECOND_US);
    script.restart_provider(A);
    script.check_final_state();
    assert!(script.find_candidate(&candidate).is_some());
}

#[test]
fn rejoining_providers_do_not_apply_the_limits_of_their_earlier_membership() {
    let mut script = Script::start_for_migration();
    let bucket = script.bucket;
    script.run_for(2 * SECOND_US);
    script.drop_packets(is_peer_packet_of_a);
    let candidate = script.propose_at(A);
    script.start_migration([C, D, E]);
    while ![D, E].iter().all(|index| script.providers[*index].disk.0.borrow().current.buckets.contains_key(&bucket)) {
        script.run_for(100);
    }
    [D, E].into_iter().for_each(|index| script.providers[index].conditions.feed_lag_ms = 3_600_000);
    script.wait_for_members([C, D, E]);
    // They have kept these limits since an earlier epoch, and their feeds lack the activation.
    script.set_feed_state(&[D, E], OUTDATED_LIMITS, false);
    script.run_for(SECOND_US);
    script.cut_power(C);
    script.heal_network();
    script.run_for(20 * SECOND_US);
    assert_eq!(script.find_candidate(&candidate), None);
    [D, E].into_iter().for_each(|index| script.providers[index].conditions.feed_lag_ms = 0);
    script.power_on(C);
    script.check_final_state();
    assert!(script.find_candidate(&candidate).is_some());
}

#[test]
fn primaries_whose_feed_is_behind_do_not_cancel_the_receipt_of_a_former_primary() {
    let (mut script, candidate) = retire_with_receipt();
    script.set_feed_state(&[C, D, E], OUTDATED_LIMITS, true);
    script.heal_network();
    script.run_for(10 * SECOND_US);
    script.set_feed_state(&[C, D, E], UNLIMITED, false);
    script.check_final_state();
    assert!(script.find_candidate(&candidate).is_some());
}

#[test]
fn primary_whose_feed_is_behind_keeps_the_entries_of_its_lost_proposal() {
    let mut script = Script::start_for_migration();
    script.run_for(2 * SECOND_US);
    script.drop_packets(is_peer_packet_of_a);
    let candidate = script.propose_at(A);
    script.set_feed_state(&[A], OUTDATED_LIMITS, true);
    script.save_entry_at(B);
    script.set_feed_state(&[X, B], OUTDATED_LIMITS, true);
    script.run_for(5 * SECOND_US);
    // The kept entry must not block the others, although no ledger can decide between two proposals.
    script.heal_network();
    script.run_for(5 * SECOND_US);
    script.ledger.is_available = false;
    for _ in 0..8 {
        script.run_for(30 * SECOND_US);
        let bucket = script.bucket;
        let entry = script.create_delete_entry(bucket, 0..1);
        let request_index = script.start_write(entry, WriteOptions { first_provider: Some(A), ..Default::default() });
        assert!(matches!(script.wait_for_outcome(request_index), Outcome::Saved { .. }));
    }
    assert_eq!(script.find_candidate(&candidate), None);
    script.ledger.is_available = true;
    script.set_feed_state(&[X, A, B], UNLIMITED, false);
    script.check_final_state();
    assert!(script.find_candidate(&candidate).is_some());
}

#[test]
fn deferred_entry_outlasts_a_lost_seal() {
    let mut script = Script::start_for_migration();
    script.run_for(2 * SECOND_US);
    script.drop_packets(requests::is_dropped_for_lost_seals);
    let (bucket, candidate) = (script.bucket, script.propose_at(A));
    script.set_feed_state(&[A], OUTDATED_LIMITS, true);
    script.start_migration([A, B, C]);
    (0..4).for_each(|_| script.save_entry_at(B));
    assert!(script.env.transcript.get_traffic(&bucket).candidates.iter().any(|other| other.proposal.is_seal()));
    assert_eq!(script.find_candidate(&candidate), None);
    script.set_feed_state(&[A], UNLIMITED, false);
    script.check_final_state();
}

#[test]
fn deferred_entry_outlasts_a_second_lost_proposal() {
    let mut script = Script::start_for_migration();
    script.run_for(2 * SECOND_US);
    script.drop_packets(is_peer_packet_of_a);
    let bucket = script.bucket;
    script.propose_at(A);
    script.set_feed_state(&[A], OUTDATED_LIMITS, true);
    script.save_entry_at(B);
    let entry = script.create_delete_entry(bucket, 0..1);
    script.start_write(entry, WriteOptions { first_provider: Some(A), is_receipt_final: true, ..Default::default() });
    script.run_for(SECOND_US);
    script.save_entry_at(B);
    script.set_feed_state(&[A], UNLIMITED, false);
    script.check_final_state();
}

impl Script {
    fn set_feed_state(&mut self, providers: &[usize], limits: Limits, is_behind: bool) {
        let bucket = self.bucket;
        for &provider in providers {
            self.providers[provider].process.as_mut().unwrap().shard.set_feed_behind(is_behind);
            self.set_limits(provider, bucket, limits);
        }
    }
}

#[test]
fn receipt_of_a_former_primary_is_honored_after_the_term_has_ended() {
    let (mut script, candidate) = retire_with_receipt();
    let (bucket, paid_until_ms) = (script.bucket, script.env.get_unix_ms(0));
    [C, D, E]
        .into_iter()
        .for_each(|provider| script.set_limits(provider, bucket, Limits { paid_until_ms, ..UNLIMITED }));
    script.heal_network();
    script.run_for(10 * SECOND_US);
    assert!(script.find_candidate(&candidate).is_some());
}
