//! Three honest primaries while the whole ledger is down.

use bucketlog_proof::WindowConfig;
use bucketlog_protocol::Message;
use bucketlog_protocol::leader::get_window;
use bucketlog_sim::client::Outcome;
use bucketlog_sim::packet::{Node, Packet};

use crate::script::*;

fn start_without_ledger() -> Script {
    let mut script = Script::start_honest();
    script.ledger.is_available = false;
    script.run_for(SECOND_US);
    script
}

fn assert_saved(script: &mut Script, request_indexes: impl IntoIterator<Item = usize>) {
    for request_index in request_indexes {
        assert!(matches!(script.wait_for_outcome(request_index), Outcome::Saved { .. }));
    }
    assert_eq!(script.get_decision(), None);
}

#[test]
fn simultaneous_takeovers_are_all_saved_in_every_order_of_precedence() {
    let mut script = start_without_ledger();
    for _ in 0..6 {
        let request_indexes = [X, A, B].map(|provider| script.start_write_at(provider, false));
        assert_saved(&mut script, request_indexes);
        script.run_for(2 * SECOND_US);
    }
}

#[test]
fn paused_primary_and_its_successor_both_save_their_writes() {
    let mut script = start_without_ledger();
    for paused_index in [X, A, B] {
        script.providers[paused_index].is_paused = true;
        let request_indexes = [X, A, B].map(|provider| script.start_write_at(provider, false));
        script.run_for(2 * SECOND_US);
        script.providers[paused_index].is_paused = false;
        assert_saved(&mut script, request_indexes);
    }
}

/// Returns a cluster at the start of its bucket's next window.
fn start_at_handoff() -> Script {
    let mut script = Script::start_honest();
    script.save_entry_at(A);
    let get_window_after =
        |delay_ms| get_window(&WindowConfig::default(), &script.bucket, script.env.get_unix_ms(delay_ms));
    let delay_ms = (0..).find(|delay_ms| get_window_after(*delay_ms) > get_window_after(0)).unwrap();
    script.run_for(delay_ms as u64 * 1000);
    script
}

#[test]
fn concurrent_writes_at_a_handoff_are_saved_before_the_outage_is_detected() {
    let mut script = start_at_handoff();
    script.drop_packets(|envelope| matches!(envelope.packet, Packet::Submit(_)));
    let request_indexes = [X, A, B].map(|provider| script.start_write_at(provider, false));
    assert_saved(&mut script, request_indexes);
}

#[test]
fn withheld_grant_delays_a_write_only_until_the_handoff_ends() {
    let mut script = start_at_handoff();
    script.drop_packets(|envelope| matches!(envelope.packet, Packet::Peer(Message::Grant { .. })));
    let request_index = script.start_write_at(A, false);
    script.run_for(SECOND_US / 2 - EXCHANGE_US);
    assert!(script.get_outcome(request_index).is_none());
    script.run_for(3 * EXCHANGE_US);
    assert!(matches!(script.get_outcome(request_index), Some(Outcome::Saved { .. })));
}

#[test]
fn late_feed_does_not_stop_two_primaries_while_the_ledger_decides() {
    let mut script = Script::start_honest();
    script.cut_power(X);
    script.run_for(SECOND_US);
    for index in [A, B] {
        script.providers[index].process.as_mut().unwrap().shard.set_ledger_late(true);
    }
    script.save_entry_at(A);
    assert!(script.get_decision().is_some());
}

#[test]
fn stalled_round_is_repeated_when_a_link_returns_and_not_after_its_backoff() {
    let retry_interval = std::time::Duration::from_secs(6);
    let mut script =
        Script::start_with_config(bucketlog_protocol::ShardConfig { retry_interval, ..Default::default() });
    script.drop_packets(is_round_traffic);
    let candidate = script.propose_at(A);
    [X, B].into_iter().for_each(|provider| script.cut_power(provider));
    script.heal_network();
    script.run_for(7 * SECOND_US);
    script.power_on(B);
    script.run_for(SECOND_US);
    assert_eq!(script.find_candidate(&candidate), Some(0));
}

#[test]
fn round_finishes_if_the_ledger_told_only_its_proposer_the_decision() {
    let mut script = Script::start_honest();
    [X, B].into_iter().for_each(|follower| script.cut_link(Node::Provider(follower), Node::Ledger));
    script.providers[B].is_paused = true;
    let request_index = script.start_write_at(A, false);
    assert!(
        script
            .run_until(SECOND_US, |cluster| cluster.ledger.get_decision(&cluster.env.topology.buckets[0].id).is_some())
    );
    script.run_for(EXCHANGE_US);
    script.ledger.is_available = false;
    script.providers[B].is_paused = false;
    assert!(matches!(script.wait_for_outcome(request_index), Outcome::Saved { .. }));
}
