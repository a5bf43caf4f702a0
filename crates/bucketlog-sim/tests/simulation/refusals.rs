//! A refusal is final only if it is true by the ledger's latest records, and no primary can still save the entry.

use std::cell::Cell;
use std::rc::Rc;

use bucketlog_protocol::Message;
use bucketlog_sim::client::{Outcome, WriteOptions};
use bucketlog_sim::packet::{Envelope, Node, Packet};

use crate::script::{A, B, EXCHANGE_US, SECOND_US, Script, X};

fn set_guest_access(script: &mut Script, is_allowed: bool) -> usize {
    let bucket = script.bucket;
    let entry = script.create_policy_entry(bucket, is_allowed);
    script.start_write(entry, WriteOptions { first_provider: Some(X), ..Default::default() })
}

#[test]
fn new_device_is_not_refused_by_feeds_that_look_current() {
    let mut script = Script::start_honest();
    script.save_entry_at(A);
    // A provider notices only a longer delay.
    script.providers.iter_mut().for_each(|provider| provider.conditions.feed_lag_ms = 400);
    let (bucket, device) = (script.bucket, script.enroll_device().unwrap());
    let entry = script.create_device_entry(bucket, &device);
    let index = script.start_write(entry, WriteOptions::default());
    assert_eq!(script.wait_for_outcome(index), Outcome::Saved { sequence: 1 });
}

#[test]
fn unknown_key_gets_a_final_refusal_while_the_ledger_answers() {
    let mut script = Script::start_honest();
    script.save_entry_at(A);
    let bucket = script.bucket;
    let entry = script.create_guest_entry(bucket);
    let index = script.start_write(entry, WriteOptions::default());
    script.run_for(2 * EXCHANGE_US);
    assert_eq!(script.get_outcome(index), Some(Outcome::Unauthorized));
    assert!(!script.clients.requests[index].is_refusal_unconfirmed);
}

/// Has `A` forward a guest's entry to `B` or `X` during the guest's revocation. The packets for which `is_dropped` returns
/// true are lost. Returns true if the refusal, which must arrive within `timeout_us`, is unconfirmed.
fn refuse_forwarded_entry(timeout_us: u64, is_dropped: fn(&Envelope) -> bool) -> bool {
    let mut script = Script::start_honest();
    let grant = set_guest_access(&mut script, true);
    script.wait_for_outcome(grant);
    script.run_for(2 * SECOND_US);
    let (bucket, is_forward_sent) = (script.bucket, Rc::new(Cell::new(false)));
    let flag = is_forward_sent.clone();
    script.drop_packets(move |envelope| match (envelope.sender, envelope.recipient, &envelope.packet) {
        (Node::Provider(A), _, Packet::Peer(Message::Forward { .. })) => {
            flag.set(true);
            true
        }
        // The revocation stays open until `A` has forwarded the entry.
        (_, Node::Provider(X), Packet::Peer(_)) if !flag.get() => true,
        _ => is_dropped(envelope),
    });
    set_guest_access(&mut script, false);
    script.run_for(EXCHANGE_US);
    let entry = script.create_guest_entry(bucket);
    let index = script.start_write(entry, WriteOptions { first_provider: Some(A), ..Default::default() });
    assert!(script.run_until(timeout_us, |cluster| cluster.get_outcome(index).is_some()));
    assert_eq!(script.get_outcome(index), Some(Outcome::Unauthorized));
    assert!(is_forward_sent.get());
    script.clients.requests[index].is_refusal_unconfirmed
}

#[test]
fn refusal_of_a_forwarded_entry_is_final_only_once_each_recipient_has_refused_it() {
    assert!(!refuse_forwarded_entry(SECOND_US / 4, |_| false));
    assert!(refuse_forwarded_entry(5 * SECOND_US, |envelope| {
        matches!((envelope.sender, envelope.recipient), (Node::Client(_), Node::Provider(B)))
    }));
}

/// A link keeps its order, so one that has yet to deliver the `Forward` has not delivered the later request either.
#[test]
fn refusal_is_unconfirmed_while_a_forward_of_its_entry_is_in_transit() {
    assert!(refuse_forwarded_entry(5 * SECOND_US, |envelope| matches!(
        envelope.packet,
        Packet::Peer(Message::ConfirmForwards { .. })
    )));
}
