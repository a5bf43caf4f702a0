//! Migrations between honest, working providers.

use bucketlog_proof::migration::AbortReason;
use bucketlog_proof::{Entry, EntryKind, SignedEntry, WriteId};
use bucketlog_protocol::Message;
use bucketlog_protocol::api::{AppendReply, MAX_RANGE_BYTES, Refusal};
use bucketlog_protocol::storage::Role;
use bucketlog_sim::packet::Node;

use super::*;

#[test]
fn bucket_moves_to_a_disjoint_set_and_the_old_one_deletes_it() {
    let mut script = Script::start_for_migration();
    script.migrate_to([C, D, E]);
    script.check_final_state();
    assert_eq!(script.get_history().epochs.keys().collect::<Vec<_>>(), [&0, &1]);
}

#[test]
fn bucket_moves_to_overlapping_sets() {
    let mut script = Script::start_for_migration();
    for members in [[B, A, C], [D, E, B], [X, D, E]] {
        script.migrate_to(members);
        script.check_final_state();
    }
}

/// A co-signature of the first checkpoint arrives while its recipient still copies the tail.
#[test]
fn activation_needs_no_retry_in_whichever_order_the_new_primaries_sign() {
    for order in [[C, D, E], [C, E, D], [D, C, E], [D, E, C], [E, C, D], [E, D, C]] {
        let mut script = Script::start_for_migration();
        script.env.is_tracing = false;
        script.env.network.inbound_delays_us = order.map(Node::Provider).into_iter().zip([0, 20_000, 40_000]).collect();
        script.start_migration([C, D, E]);
        let mut sealed_us = 0;
        while script.list_members() != [C, D, E] {
            let entry = script.create_entry();
            script.start_write(entry, WriteOptions::default());
            script.run_for(10_000);
            sealed_us += 10_000 * u64::from(script.get_history().checkpoints.values().any(|item| item.is_sealed));
            assert!(sealed_us < 250_000 && script.clients.requests.len() < 500, "{order:?}");
        }
        script.check_final_state();
    }
}

#[test]
fn bucket_without_a_round_moves() {
    let mut script = Script::start_with_providers(6, ShardConfig::default());
    script.start_migration([C, D, E]);
    script.wait_for_members([C, D, E]);
    script.check_final_state();
}

#[test]
fn bucket_moves_back_to_a_set_that_has_deleted_it() {
    let mut script = Script::start_for_migration();
    script.migrate_to([C, D, E]);
    script.check_final_state();
    script.migrate_to([X, A, B]);
    script.check_final_state();
}

#[test]
fn bucket_moves_back_to_a_set_that_is_not_released_yet() {
    let mut script = Script::start_for_migration();
    script.drop_packets(|envelope| matches!(envelope.packet, Packet::Migrate(MigrationStep::Confirm { .. })));
    script.migrate_to([C, D, E]);
    script.run_with_writes(10 * SECOND_US);
    let bucket = script.bucket;
    assert!([X, A, B].iter().all(|provider| script.count_stored_entries(*provider, &bucket) >= 20));
    script.migrate_to([X, A, B]);
    script.check_final_state();
}

#[test]
fn one_of_two_concurrent_requests_wins_and_a_replay_has_no_effect() {
    let mut script = Script::start_for_migration();
    let bucket = script.bucket;
    assert_eq!(script.submit_migration_request(bucket, 1, Some([C, D, E])), Ok(1));
    let reason = script.submit_migration_request(bucket, 1, Some([A, B, C])).unwrap_err();
    assert!(reason.contains("another migration came first"), "{reason}");
    let reason = script.submit_migration_request(bucket, 2, Some([A, B, C])).unwrap_err();
    assert!(reason.contains("still open"), "{reason}");
    assert_eq!(script.submit_migration_request(bucket, 1, Some([C, D, E])), Ok(1));
    script.wait_for_members([C, D, E]);
    script.migrate_to([X, A, B]);
    assert!(script.submit_migration_request(bucket, 1, Some([C, D, E])).is_err());
    script.check_final_state();
    assert_eq!(script.list_members(), [X, A, B]);
}

#[test]
fn cancellation_during_the_seal_round_resumes_the_old_set() {
    let mut script = Script::start_for_migration();
    let (bucket, epoch) = (script.bucket, script.start_migration([C, D, E]));
    script.run_until_sent(
        |envelope| matches!(&envelope.packet, Packet::Peer(Message::Commit(commit)) if commit.checkpoint.is_sealed),
    );
    script.submit_migration_request(bucket, epoch, None).unwrap();
    script.run_with_writes(SECOND_US);
    script.check_final_state();
    assert_eq!((script.list_members(), script.get_history().get_active().epoch), ([X, A, B], 2));
    assert_eq!(script.get_abort_reason(), Some(AbortReason::Cancelled));
}

#[test]
fn client_that_still_uses_the_old_set_is_redirected_and_reads_nothing_stale() {
    let mut script = Script::start_for_migration();
    // `A` never learns that the epoch has ended.
    script.start_migration([C, D, E]);
    script.run_until_sent(is_activation);
    script.providers[A].conditions.feed_lag_ms = 600_000;
    script.run_with_writes(3 * SECOND_US);
    script.check_writes();
    let (bucket, size) = (script.bucket, script.get_history().entries.len() as u64);
    let read_index = script.start_read(7, bucket, false);
    assert_eq!(script.wait_for_outcome(read_index), Outcome::Read { size });

    let held_index = script.start_write_at(A, false);
    script.start_write_at(B, false);
    script.run_until_sent(|envelope| {
        matches!(envelope.packet, Packet::AppendReply { reply: AppendReply::Refused(Refusal::Moved), .. })
    });
    assert!(matches!(script.wait_for_outcome(held_index), Outcome::Saved { .. }));
    script.providers[A].conditions.feed_lag_ms = 0;
    script.check_final_state();
}

#[test]
fn write_that_is_retried_in_the_next_epoch_keeps_its_position() {
    let mut script = Script::start_for_migration();
    let entry = script.clients.requests[5].get_entry().unwrap().clone();
    let expected = script.wait_for_outcome(5);
    script.migrate_to([C, D, E]);
    let retry_index = script.start_write(entry, WriteOptions { first_provider: Some(D), ..WriteOptions::default() });
    assert_eq!(script.wait_for_outcome(retry_index), expected);
}

#[test]
fn receipt_that_loses_its_round_to_the_seal_is_honored_by_the_new_set() {
    let mut script = Script::start_for_migration();
    script.run_for(2 * SECOND_US);
    let is_from_a = |envelope: &Envelope| envelope.sender == Node::Provider(A) && is_round_traffic(envelope);
    script.drop_packets(is_from_a);
    let candidate = script.propose_at(A);
    script.start_migration([C, D, E]);
    script.wait_for_members([C, D, E]);
    script.check_final_state();
    let seal = script.get_history().checkpoints.values().find(|checkpoint| checkpoint.is_sealed).unwrap();
    assert_eq!(script.find_candidate(&candidate), Some(seal.size as usize));
}

/// A former primary restarts between its retirement and the release of its lost proposal.
#[test]
fn retired_primary_keeps_no_entry_after_a_restart() {
    for delay_us in (0..10_000).step_by(500) {
        let mut script = Script::start_for_migration();
        script.run_for(2 * SECOND_US);
        script.drop_packets(|envelope| envelope.sender == Node::Provider(A) && is_round_traffic(envelope));
        script.propose_at(A);
        script.start_migration([C, D, E]);
        while script.providers[A].disk.0.borrow().current.buckets[&script.bucket].state.info.role != Role::Retired {
            script.run_for(40);
        }
        script.run_for(delay_us);
        // The journal is durable exactly up to the retirement, unless a sync has gone further.
        let mut disk = script.providers[A].disk.0.borrow_mut();
        while disk.durable.buckets[&script.bucket].state.info.role != Role::Retired {
            let sequence = disk.durable.sequence + 1;
            disk.complete_sync(sequence);
        }
        drop(disk);
        script.restart_provider(A);
        script.heal_network();
        let bucket = script.bucket;
        script.check_migrations(&[bucket]);
        script.check_quiescence();
    }
}

/// Nobody hears `A`, and only `A` hears that a peer is ready, so it alone proposes seals.
pub(super) fn is_dropped_for_lost_seals(envelope: &Envelope) -> bool {
    let is_ready = matches!(envelope.packet, Packet::Peer(Message::Ready { .. }));
    let is_peer_ready = is_ready && envelope.sender < Node::Provider(C) && envelope.recipient != Node::Provider(A);
    is_peer_ready
        || (envelope.sender == Node::Provider(A) && matches!(envelope.packet, Packet::Peer(_) | Packet::Submit(_)))
}

#[test]
fn receipt_survives_a_restart_after_its_signer_has_also_lost_a_seal_round() {
    let mut script = Script::start_for_migration();
    script.run_for(2 * SECOND_US);
    script.drop_packets(is_dropped_for_lost_seals);
    let (bucket, candidate) = (script.bucket, script.propose_at(A));
    script.start_migration([A, B, C]);
    (0..4).for_each(|_| script.save_entry_at(B));
    assert!(script.env.transcript.get_traffic(&bucket).candidates.iter().any(|other| other.proposal.is_seal()));
    assert_eq!(script.find_candidate(&candidate), None);
    script.restart_provider(A);
    script.heal_network();
    script.wait_for_members([A, B, C]);
    script.check_final_state();
}

#[test]
fn long_log_is_copied_from_all_sources_at_once() {
    let mut script = Script::start_for_migration();
    script.fill_with_large_blobs();
    // The entries from each source, and the current and highest numbers of fetches in flight.
    let counts = Rc::new(Cell::new(([0; 3], 0, 0)));
    let filter_counts = counts.clone();
    script.drop_packets(move |envelope| {
        let (mut entry_counts, mut fetch_count, max_fetch_count) = filter_counts.get();
        match (envelope.sender, envelope.recipient, &envelope.packet) {
            (Node::Provider(C), _, Packet::Fetch { .. }) => fetch_count += 1,
            (Node::Provider(source), Node::Provider(C), Packet::FetchReply { response, .. }) => {
                entry_counts[source] += response.range.as_ref().map_or(0, |range| range.entries.len());
                fetch_count -= 1;
            }
            _ => {}
        }
        filter_counts.set((entry_counts, fetch_count, fetch_count.max(max_fetch_count)));
        false
    });
    script.start_migration([A, B, C]);
    script.wait_for_members([A, B, C]);
    let ((entry_counts, _, max_fetch_count), size) = (counts.get(), script.get_history().entries.len());
    assert_eq!(entry_counts.iter().sum::<usize>(), size, "no entry is fetched twice");
    assert!(entry_counts.iter().all(|count| *count >= size / 5), "{entry_counts:?}");
    assert!((3..=17).contains(&max_fetch_count), "{max_fetch_count} fetches were in flight");
    script.check_final_state();
}

/// A response carries three entries here, and more than that arrive during its round trip.
#[test]
fn bucket_moves_although_no_response_reaches_the_end_of_its_log() {
    let mut script = Script::start_for_migration();
    script.env.is_tracing = false;
    script.env.network.inbound_delays_us = [C, D, E].map(|provider| (Node::Provider(provider), 60_000)).into();
    script.start_migration([C, D, E]);
    while script.list_members() != [C, D, E] {
        assert!(script.clients.requests.len() < 600, "the copies do not become ready");
        let entry = script.create_entry();
        script.start_write(entry, WriteOptions::default());
        script.run_for(12_000);
    }
    script.check_final_state();
}

impl Script {
    /// Appends about 10 ranges of blobs whose sizes vary, so that some responses are shorter than requested.
    pub(super) fn fill_with_large_blobs(&mut self) {
        let topology = self.env.topology.clone();
        for index in 0..60u8 {
            let blob = vec![index; MAX_RANGE_BYTES / if index % 20 < 8 { 3 } else { 30 }];
            let owner = topology.owner_key.public_key();
            let entry = Entry::new(self.bucket, EntryKind::Blob, WriteId([index; 16]), owner, blob.into()).unwrap();
            self.env.checker.record_issued_entry(&entry);
            let signed = SignedEntry::sign_entries(vec![entry], &topology.owner_key, &topology.network).remove(0);
            self.start_write(signed, WriteOptions::default());
        }
        self.check_writes();
    }
}
