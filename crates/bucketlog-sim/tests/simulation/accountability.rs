//! Receipts and equivocation reports.

use bucketlog_protocol::Message;
use bucketlog_sim::PROGRESS_TIMEOUT_US;
use bucketlog_sim::packet::{Node, Packet};

use crate::script::*;

#[test]
fn receipt_is_honored_when_its_proposer_loses_the_round_and_restarts() {
    let mut script = Script::start_honest();
    script.drop_packets(|envelope| {
        let has_entries = matches!(envelope.packet, Packet::Peer(Message::Propose(_) | Message::Forward { .. }));
        envelope.sender == Node::Provider(A) && has_entries
    });
    let loser = script.propose_at(A);
    script.start_write_at(B, true);
    let bucket = script.bucket;
    let has_lost =
        |cluster: &bucketlog_sim::Cluster| cluster.providers[A].disk.0.borrow().current.get_round(&bucket) == 1;
    assert!(script.run_until(PROGRESS_TIMEOUT_US, has_lost));
    let sequence = script.providers[A].disk.0.borrow().current.sequence;
    script.providers[A].disk.0.borrow_mut().complete_sync(sequence);
    script.restart_provider(A);
    assert_eq!(script.find_candidate(&loser), None);
    script.check_progress();
    assert_eq!(script.find_candidate(&loser), Some(1));
    script.check_quiescence();
}
