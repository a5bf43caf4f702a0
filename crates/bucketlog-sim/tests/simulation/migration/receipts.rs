//! Receipts of a provider that leaves the bucket before their entries are saved.

use bucketlog_protocol::Message;
use bucketlog_sim::packet::Node;
use bucketlog_sim::transcript::Candidate;

use super::*;

/// Moves the bucket to `C`, `D` and `E` while `A` holds an entry with a receipt, and no peer hears `A`.
fn retire_with_receipt() -> (Script, Candidate) {
    let mut script = Script::start_for_migration();
    script.run_for(2 * SECOND_US);
    script.drop_packets(|envelope| envelope.sender == Node::Provider(A) && matches!(envelope.packet, Packet::Peer(_)));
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
