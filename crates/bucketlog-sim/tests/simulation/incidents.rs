//! Failures that other systems have had with power, disks, clocks and overload.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use bucketlog_proof::fresh::hash_policy;
use bucketlog_proof::market::Limits;
use bucketlog_proof::{Policy, Statement, SupportKind};
use bucketlog_protocol::relay::RelayMessage;
use bucketlog_protocol::{Input, Message, ShardConfig};
use bucketlog_sim::client::{Operation, Outcome, WriteOptions};
use bucketlog_sim::packet::{Node, Packet};

use crate::script::*;

fn count_receipts(script: &Script) -> usize {
    let operations = script.clients.requests.iter().map(|request| &request.operation);
    operations.filter(|operation| matches!(operation, Operation::Write(write) if !write.receipts.is_empty())).count()
}

#[test]
fn power_loss_on_all_primaries_right_after_saved_loses_nothing() {
    let mut script = Script::start_honest();
    let bucket = script.bucket;
    for sequence in 0..10 {
        let write_index = script.start_write_at(A, false);
        assert_eq!(script.wait_for_outcome(write_index), Outcome::Saved { sequence });
        [X, A, B].into_iter().for_each(|provider| script.restart_provider(provider));
        let read_index = script.start_read(0, bucket, true);
        assert_eq!(script.wait_for_outcome(read_index), Outcome::Read { size: sequence + 1 });
    }
}

#[test]
fn follower_that_lost_power_pairs_with_a_lagging_primary_without_a_fork() {
    let mut script = Script::start_honest();
    script.providers[B].conditions.feed_lag_ms = 600_000;
    script.drop_packets(|envelope| envelope.recipient == Node::Provider(B));
    let first_index = script.start_write_at(X, false);
    assert_eq!(script.wait_for_outcome(first_index), Outcome::Saved { sequence: 0 });
    script.cut_power(X);
    script.restart_provider(A);
    script.heal_network();
    let second_index = script.start_write_at(B, false);
    assert_eq!(script.wait_for_outcome(second_index), Outcome::Saved { sequence: 1 });
}

#[test]
fn followers_refuse_a_blob_with_a_flipped_bit() {
    let mut script = Script::start_with_adversary();
    let mut signed =
        std::iter::repeat_with(|| script.create_entry()).find(|signed| !signed.entry.blob.is_empty()).unwrap();
    let mut blob = signed.entry.blob.to_vec();
    blob[0] ^= 1;
    signed.entry.blob = blob.into();
    let candidate = script.get_forger().create_candidate(vec![signed]);
    script.get_forger().send_offer(A, &candidate, SupportKind::Vote);
    script.run_for(EXCHANGE_US);
    assert!(!script.has_signed(A, Statement::Vote(candidate.proposal.to_value())));
}

#[test]
fn full_disks_stop_receipts_until_space_returns() {
    let mut script = Script::start_honest();
    script.providers.iter().for_each(|provider| provider.disk.0.borrow_mut().is_full = true);
    let request_index = script.start_write_at(A, false);
    script.run_for(10 * SECOND_US);
    assert_eq!(count_receipts(&script), 0);
    script.providers.iter().for_each(|provider| provider.disk.0.borrow_mut().is_full = false);
    assert_eq!(script.wait_for_outcome(request_index), Outcome::Saved { sequence: 0 });
}

#[test]
fn leader_refuses_writes_while_both_followers_accept_no_proposal() {
    let mut script = Script::start_honest();
    [X, B].into_iter().for_each(|index| script.providers[index].disk.0.borrow_mut().is_full = true);
    script.start_write_at(A, true);
    script.run_for(10 * SECOND_US);
    let request_index = script.start_write_at(A, false);
    script.run_for(10 * SECOND_US);
    let statistics = script.providers[A].process.as_ref().unwrap().shard.get_statistics();
    assert_eq!(statistics.queued_entry_count, 1);
    script.providers[B].disk.0.borrow_mut().is_full = false;
    assert_eq!(script.wait_for_outcome(request_index), Outcome::Saved { sequence: 1 });
}

#[test]
fn fresh_read_finishes_with_two_full_disks_and_an_unanswered_proposal() {
    for missed_count in [1, 20] {
        let mut script = Script::start_honest();
        script.providers[X].disk.0.borrow_mut().is_full = true;
        (0..missed_count).for_each(|_| script.save_entry_at(A));
        script.providers[B].disk.0.borrow_mut().is_full = true;
        script.propose_at(A);
        script.run_for(10 * SECOND_US);
        let hashes = Rc::new(RefCell::new(BTreeMap::new()));
        let sent_hashes = hashes.clone();
        script.drop_packets(move |envelope| {
            if let Packet::Peer(Message::Relay(RelayMessage::Answer { signed: Some(signed), .. })) = &envelope.packet {
                sent_hashes.borrow_mut().insert(envelope.sender, signed.statement.policy_hash);
            }
            false
        });
        let bucket = script.bucket;
        let request_index = script.start_read(0, bucket, true);
        assert_eq!(script.wait_for_outcome(request_index), Outcome::Read { size: missed_count });
        assert_eq!(script.clients.restart_count, 0, "the read has timed out");
        // A missed round may have replaced the policy that X has stored.
        assert_ne!(hashes.borrow()[&Node::Provider(X)], hash_policy(&Policy::default(), 0));
    }
}

#[test]
fn lost_proposal_stays_on_disk_if_the_quota_shortens_its_repetition() {
    let mut script = Script::start_honest();
    let (bucket, sender) = (script.bucket, script.env.topology.get_provider_id(A));
    let entries = vec![script.create_large_entry(bucket, 1000), script.create_large_entry(bucket, 1000)];
    let limits = Limits { quota_bytes: 1500, write_limit_bytes: 1 << 40, paid_until_ms: u64::MAX };
    script.drop_packets(|envelope| envelope.sender == Node::Provider(A) && matches!(envelope.packet, Packet::Peer(_)));
    script.send_input(
        A,
        Input::Message {
            sender,
            message: Message::Forward { bucket, entries: entries.clone(), authenticators: Vec::new() },
        },
    );
    script.run_for(EXCHANGE_US);
    script.set_limits(A, bucket, limits);
    (0..2).for_each(|_| script.save_entry_at(B));
    script.set_limits(A, bucket, Limits { quota_bytes: 1 << 40, ..limits });
    script.run_for(2 * SECOND_US);
    script.restart_provider(A);
    script.heal_network();
    script.run_for(10 * SECOND_US);
    assert!(entries.iter().all(|signed| script.get_history().find_entry(&signed.entry).is_some()));
}

#[test]
fn overload_refuses_writes_and_honors_every_receipt() {
    let mut script = Script::start_with_config(ShardConfig { max_queued_entries: 16, ..ShardConfig::default() });
    for _ in 0..60 {
        script.start_write_at(A, true);
    }
    script.run_for(SECOND_US / 2);
    let statistics = script.providers[A].process.as_ref().unwrap().shard.get_statistics();
    assert!(statistics.refused_append_count >= 30, "{statistics:?}");
    script.check_progress();
    assert_eq!(script.get_history().entries.len(), 61);
}

#[test]
fn clocks_that_are_an_hour_off_do_not_change_the_order() {
    let mut script = Script::start_honest();
    script.providers[A].conditions.clock_offset_ms = 3_600_000;
    script.providers[B].conditions.clock_offset_ms = -3_600_000;
    for sequence in 0..12 {
        let entry = script.create_entry();
        let clock_offset_ms = (sequence as i64 % 3 - 1) * 3_600_000;
        let request_index = script.start_write(entry, WriteOptions { clock_offset_ms, ..WriteOptions::default() });
        assert_eq!(script.wait_for_outcome(request_index), Outcome::Saved { sequence });
        script.run_for(20 * SECOND_US);
    }
}

#[test]
fn proposal_without_a_vote_does_not_block_fresh_reads() {
    let mut script = Script::start_honest();
    script.save_entry_at(A);
    script.cut_power(X);
    script.run_for(SECOND_US);
    script.providers[B].disk.0.borrow_mut().is_full = true;
    script.propose_at(A);
    for _ in 0..2 {
        let bucket = script.bucket;
        let request_index = script.start_read(1, bucket, true);
        assert_eq!(script.wait_for_outcome(request_index), Outcome::Read { size: 1 });
        script.restart_provider(A);
    }
}
