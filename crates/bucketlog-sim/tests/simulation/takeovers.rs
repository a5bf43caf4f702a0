//! When a primary with a waiting write takes over from the leader.

use bucketlog_protocol::Message;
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
