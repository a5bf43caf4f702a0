//! Primaries that lack the ledger's latest record of the owner's devices or of the paid limits.

use bucketlog_proof::market::Limits;
use bucketlog_proof::{SignedEntry, SigningKey};
use bucketlog_protocol::{Input, Message};
use bucketlog_sim::packet::Node;

use super::*;

const HOUR_MS: u64 = 3_600_000;

fn start_with_device() -> (Script, SigningKey) {
    let mut script = Script::start_for_migration();
    let device = script.enroll_device().unwrap();
    script.run_for(2 * SECOND_US);
    (script, device)
}

impl Script {
    fn start_device_write(&mut self, device: &SigningKey, options: WriteOptions) -> (usize, SignedEntry) {
        let bucket = self.bucket;
        let signed = self.create_device_entry(bucket, device);
        (self.start_write(signed.clone(), options), signed)
    }

    /// Has `A` issue a receipt to `device`, while no peer gets any entry from `A`.
    fn acknowledge_in_isolation(&mut self, device: &SigningKey) -> SignedEntry {
        self.drop_packets(|envelope| {
            envelope.sender == Node::Provider(A)
                && matches!(envelope.packet, Packet::Peer(Message::Propose(_) | Message::Forward { .. }))
        });
        let options = WriteOptions { first_provider: Some(A), is_receipt_final: true, ..Default::default() };
        let (request_index, signed) = self.start_device_write(device, options);
        assert_eq!(self.wait_for_outcome(request_index), Outcome::Acknowledged);
        signed
    }

    fn set_feed_lag(&mut self, providers: &[usize], lag_ms: u64) {
        providers.iter().for_each(|index| self.providers[*index].conditions.feed_lag_ms = lag_ms);
    }

    /// Moves the bucket to `C`, `D` and `E`, of which only `C` learns of the activation.
    fn migrate_with_late_activation(&mut self) {
        self.start_migration([C, D, E]);
        self.run_for(EXCHANGE_US);
        self.set_feed_lag(&[D, E], HOUR_MS);
        self.wait_for_members([C, D, E]);
    }
}

#[test]
fn joining_primaries_neither_refuse_a_device_nor_cancel_its_receipt() {
    let (mut script, device) = start_with_device();
    let acknowledged = script.acknowledge_in_isolation(&device);
    script.migrate_with_late_activation();
    script.cut_power(C);
    script.heal_network();
    let (request_index, _) = script.start_device_write(&device, WriteOptions::default());
    script.run_for(20 * SECOND_US);
    assert_eq!(script.get_outcome(request_index), None);

    script.set_feed_lag(&[D, E], 0);
    script.power_on(C);
    script.check_final_state();
    assert!(script.get_history().find_entry(&acknowledged.entry).is_some());
}

#[test]
fn rejoining_primary_keeps_the_receipt_of_a_device() {
    for should_restart in [false, true] {
        let (mut script, device) = start_with_device();
        let acknowledged = script.acknowledge_in_isolation(&device);
        for members in [[C, D, E], [A, C, D]] {
            script.start_migration(members);
            script.run_for(EXCHANGE_US);
            if should_restart {
                script.restart_provider(A);
            }
            script.wait_for_members(members);
        }
        script.run_for(5 * SECOND_US);
        script.check_final_state();
        assert!(script.get_history().find_entry(&acknowledged.entry).is_some());
    }
}

#[test]
fn primary_without_the_latest_devices_or_limits_follows_both_peers_in_a_ledger_outage() {
    for lacks_device in [true, false] {
        let (mut script, mut device) = start_with_device();
        let bucket = script.bucket;
        if lacks_device {
            script.set_feed_lag(&[X], HOUR_MS);
            device = script.enroll_device().unwrap();
        } else {
            script.set_limits(
                X,
                bucket,
                Limits { quota_bytes: 0, write_limit_bytes: 1 << 40, paid_until_ms: u64::MAX },
            );
        }
        script.run_for(SECOND_US);
        script.ledger.is_available = false;
        script.run_for(5 * SECOND_US);
        let options = WriteOptions { first_provider: Some(A), ..Default::default() };
        let (request_index, _) = script.start_device_write(&device, options);
        assert!(matches!(script.wait_for_outcome(request_index), Outcome::Saved { .. }));
    }
}

#[test]
fn client_learns_of_an_exceeded_limit_in_a_ledger_outage() {
    let mut script = Script::start_for_migration();
    let (bucket, limits) =
        (script.bucket, Limits { quota_bytes: 0, write_limit_bytes: 1 << 40, paid_until_ms: u64::MAX });
    script.run_for(2 * SECOND_US);
    [X, A, B].into_iter().for_each(|index| script.set_limits(index, bucket, limits));
    script.ledger.is_available = false;
    script.run_for(5 * SECOND_US);
    let request_index = script.start_write_at(A, false);
    assert_eq!(script.wait_for_outcome(request_index), Outcome::OverLimit);
}

#[test]
fn only_a_primary_can_forward_the_entry_of_a_revoked_device() {
    for (sender_index, is_saved) in [(E, false), (B, true)] {
        let (mut script, device) = start_with_device();
        script.revoke_device(&device.public_key());
        script.run_for(SECOND_US);
        let (bucket, sender) = (script.bucket, script.env.topology.get_provider_id(sender_index));
        let signed = script.create_device_entry(bucket, &device);
        let message = Message::Forward { bucket, entries: vec![signed.clone()], authenticators: Vec::new() };
        script.send_input(A, Input::Message { sender, message });
        script.run_for(5 * SECOND_US);
        assert_eq!(script.get_history().find_entry(&signed.entry).is_some(), is_saved);
    }
}
