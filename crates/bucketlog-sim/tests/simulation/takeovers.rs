//! When a primary with a waiting write takes over from the leader.

use std::cell::RefCell;
use std::rc::Rc;

use bucketlog_protocol::{Input, Message};
use bucketlog_sim::client::{Outcome, WriteOptions};
use bucketlog_sim::packet::Packet;

use crate::script::*;

#[test]
fn takeover_request_does_not_contest_an_active_leader() {
    let mut script = Script::start_honest();
    for first_provider in [None, Some(X), None, Some(A), None, Some(B)] {
        let request_indexes = [None, first_provider].map(|first_provider| {
            let (entry, client) = (script.create_entry(), usize::from(first_provider.is_some()));
            script.start_write(entry, WriteOptions { client, first_provider, ..Default::default() })
        });
        for index in request_indexes {
            assert!(matches!(script.wait_for_outcome(index), Outcome::Saved { .. }));
        }
    }
    let bucket = script.bucket;
    let candidates = &script.env.transcript.get_traffic(&bucket).candidates;
    assert!(candidates.iter().all(|candidate| candidate.proposal.proposer == candidates[0].proposal.proposer));
}

#[test]
fn write_does_not_wait_for_the_round_of_a_disconnected_proposer() {
    let mut script = Script::start_honest();
    script.save_entry_at(B);
    script.drop_packets(|envelope| matches!(envelope.packet, Packet::Peer(Message::Support { .. })));
    script.propose_at(A);
    script.cut_power(A);
    script.heal_network();
    let request_index = script.start_write_at(B, false);
    // A simulated provider notices a lost link within 100 ms. The takeover timeout is at least 200 ms.
    script.run_for(100_000 + EXCHANGE_US);
    assert_eq!(script.get_outcome(request_index), Some(Outcome::Saved { sequence: 2 }));
}

#[test]
fn forwarded_entries_of_one_writer_keep_their_order_on_a_slow_link() {
    for byte_count in [10_000, 40_000] {
        let mut script = Script::start_honest();
        let bucket = script.bucket;
        script.save_entry_at(X);
        let options = WriteOptions::default();
        let entry = script.create_entry();
        let request_index = script.start_write(entry, options);
        script.wait_for_outcome(request_index);
        let leader = script.env.transcript.get_traffic(&bucket).candidates.last().unwrap().proposal.proposer;
        let follower = (script.env.topology.get_provider_index(&leader) + 1) % 3;
        script.env.network.uplink_bytes_per_second.insert(follower, 2_000_000);
        // The simulated network reorders what has left a link, so the test observes the link's end.
        let forwarded = Rc::new(RefCell::new(Vec::new()));
        let observed = forwarded.clone();
        script.drop_packets(move |envelope| {
            if let Packet::Peer(Message::Forward { entries, .. }) = &envelope.packet {
                observed.borrow_mut().extend(entries.iter().map(|signed| signed.entry.header.id()));
            }
            false
        });
        // The first three entries share a step, and so one bulk message.
        let mut entries = Vec::from_iter((0..3).map(|_| script.create_large_entry(bucket, byte_count)));
        entries.push(script.create_entry());
        let sender = script.env.topology.get_provider_id((follower + 1) % 3);
        for group in entries.chunks(3) {
            let message = Message::Forward { bucket, entries: group.to_vec(), authenticators: Vec::new() };
            script.send_input(follower, Input::Message { sender, message });
            script.run_for(1_000);
        }
        script.run_for(2 * SECOND_US);
        assert_eq!(*forwarded.borrow(), Vec::from_iter(entries.iter().map(|signed| signed.entry.header.id())));
    }
}

#[test]
fn write_that_was_sent_in_an_outage_is_saved_soon_after_its_connections_are_reset() {
    let mut script = Script::start_honest();
    script.env.has_connection_resets = true;
    let start_write = |script: &mut Script| {
        let entry = script.create_entry();
        script.start_write(entry, Default::default())
    };
    let index = start_write(&mut script);
    script.wait_for_outcome(index);
    (0..3).for_each(|provider| script.cut_power(provider));
    let (index, start_us) = (start_write(&mut script), script.env.now_us);
    script.run_for(SECOND_US);
    (0..3).for_each(|provider| script.power_on(provider));
    script.wait_for_outcome(index);
    assert!(script.env.now_us - start_us < 5 * SECOND_US, "the write took {} µs", script.env.now_us - start_us);
}
