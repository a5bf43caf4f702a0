//! A withdrawn entry is never saved in a later round.

use bucketlog_proof::{SignedEntry, Statement, SupportKind};
use bucketlog_protocol::{Input, Message};
use bucketlog_sim::client::{Outcome, WriteOptions};
use bucketlog_sim::packet::{Node, Packet};

use crate::script::*;

fn withdraw_entry(script: &mut Script, signed: &SignedEntry, provider: usize) {
    let entry = script.create_withdrawal(&signed.entry.header);
    let request_index =
        script.start_write(entry, WriteOptions { first_provider: Some(provider), ..Default::default() });
    assert!(matches!(script.wait_for_outcome(request_index), Outcome::Saved { .. }));
}

#[test]
fn withdrawn_entry_is_refused_and_gets_no_vote() {
    let mut script = Script::start_with_adversary();
    let entry = script.create_entry();
    withdraw_entry(&mut script, &entry, A);
    script.run_for(SECOND_US);
    let candidate = script.get_forger().create_candidate(vec![entry.clone()]);
    script.get_forger().send_offer(B, &candidate, SupportKind::Vote);
    let request_index = script.start_write(entry, WriteOptions::default());
    assert_eq!(script.wait_for_outcome(request_index), Outcome::Withdrawn);
    assert!(!script.has_signed(B, Statement::Vote(candidate.proposal.to_value())));
}

/// The proposer learns of the withdrawal by its round, by catch-up, or after a restart.
#[test]
fn proposer_drops_a_promised_entry_that_is_withdrawn() {
    for (is_isolated, is_restarted) in [(false, false), (true, false), (true, true)] {
        let mut script = Script::start_honest();
        script.drop_packets(move |envelope| {
            let is_own_proposal =
                matches!(&envelope.packet, Packet::Peer(Message::Propose(_) | Message::Forward { .. }));
            let is_peer_packet = matches!(envelope.packet, Packet::Peer(_));
            envelope.sender == Node::Provider(A) && is_own_proposal
                || is_isolated && is_peer_packet && envelope.recipient == Node::Provider(A)
        });
        let candidate = script.propose_at(A);
        withdraw_entry(&mut script, &candidate.entries[0], B);
        if is_restarted {
            script.cut_power(A);
            script.power_on(A);
        }
        script.check_progress();
        script.check_quiescence();
        assert_eq!(script.find_candidate(&candidate), None);
        let bucket = script.bucket;
        let candidates = &script.env.transcript.get_traffic(&bucket).candidates;
        assert_eq!(candidates.iter().filter(|other| other.entries.contains(&candidate.entries[0])).count(), 1);
    }
}

/// The lost proposal stays on disk for its other entry.
#[test]
fn restart_does_not_restore_the_withdrawn_entry_of_a_lost_proposal() {
    let mut script = Script::start_honest();
    script.save_entry_at(A);
    script.drop_packets(|envelope| {
        envelope.sender == Node::Provider(A)
            && matches!(envelope.packet, Packet::Peer(Message::Propose(_) | Message::Forward { .. }))
    });
    let (bucket, entries) = (script.bucket, vec![script.create_entry(), script.create_entry()]);
    let message = Message::Forward { bucket, entries: entries.clone(), authenticators: Vec::new() };
    let sender = script.env.topology.get_provider_id(B);
    script.send_input(A, Input::Message { sender, message });
    script.run_for(EXCHANGE_US);
    withdraw_entry(&mut script, &entries[0], B);
    script.run_for(2 * SECOND_US);
    script.cut_power(A);
    script.power_on(A);
    script.check_progress();
    script.check_quiescence();
    let is_saved = |signed: &SignedEntry| script.get_history().find_entry(&signed.entry).is_some();
    assert!(!is_saved(&entries[0]) && is_saved(&entries[1]));
    let candidates = &script.env.transcript.get_traffic(&bucket).candidates;
    assert_eq!(candidates.iter().filter(|candidate| candidate.entries.contains(&entries[0])).count(), 1);
}
