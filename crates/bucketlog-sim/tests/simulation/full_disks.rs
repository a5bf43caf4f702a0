//! Providers that run out of space issue no receipt that lapses, and still apply deletions.

use bucketlog_proof::WindowConfig;
use bucketlog_proof::limits::MAX_BLOB_BYTES;
use bucketlog_protocol::{Message, ShardConfig};
use bucketlog_sim::client::{Operation, Outcome, WriteOptions};
use bucketlog_sim::disk::Reserve;
use bucketlog_sim::packet::{Node, Packet};
use bucketlog_sim::random::Random;
use bucketlog_sim::topology::Topology;
use bucketlog_sim::{Cluster, PROGRESS_TIMEOUT_US};

use crate::script::{A, B, SECOND_US, Script, X};

const BLOB_BYTES: usize = 1000;

fn fill_disk(cluster: &mut Cluster, provider: usize, reserve: Reserve) {
    let mut disk = cluster.providers[provider].disk.0.borrow_mut();
    (disk.is_full, disk.reserve) = (true, reserve);
}

impl Script {
    fn save_blobs(&mut self, count: usize) {
        self.save_sized_blobs(count, BLOB_BYTES);
    }

    fn save_sized_blobs(&mut self, count: usize, blob_bytes: usize) {
        for _ in 0..count {
            let bucket = self.bucket;
            let entry = self.create_sized_entry(bucket, blob_bytes);
            let request_index = self.start_write(entry, WriteOptions { first_provider: Some(A), ..Default::default() });
            assert!(matches!(self.wait_for_outcome(request_index), Outcome::Saved { .. }));
        }
        self.run_for(5 * SECOND_US);
    }

    fn save_deletion(&mut self, sequences: std::ops::Range<u64>) {
        let bucket = self.bucket;
        let entry = self.create_delete_entry(bucket, sequences);
        let request_index = self.start_write(entry, WriteOptions { first_provider: Some(A), ..Default::default() });
        assert!(matches!(self.wait_for_outcome(request_index), Outcome::Saved { .. }));
        self.run_for(5 * SECOND_US);
    }

    /// Returns the size of the log at `provider`, and its number of live blobs.
    fn get_stored_counts(&self, provider: usize) -> (u64, u64) {
        let state = &self.providers[provider].disk.0.borrow().current.buckets[&self.bucket].state;
        (state.end.frontier.size(), state.checkpoint.live_byte_count / BLOB_BYTES as u64)
    }
}

#[test]
fn disks_that_fill_in_any_order_lapse_no_receipt() {
    for seed in 0..12 {
        let layouts = [[0, 1, 2], [0, 1, 3], [0, 2, 3], [1, 2, 3]].repeat(8);
        let topology = Topology::new(4, &layouts, WindowConfig::default());
        let mut cluster = Cluster::start(topology, ShardConfig::default(), Random::from_seed(seed));
        let buckets = Vec::from_iter(cluster.env.topology.buckets.iter().map(|layout| layout.id));
        cluster.run_for(SECOND_US);
        cluster.ledger.is_available = seed % 3 != 0;
        cluster.run_for(SECOND_US);
        let fill_steps = [0, 1, 2, 3].map(|_| 10 + cluster.env.random.draw_below(100));
        for step in 0..150 {
            for (provider, fill_step) in fill_steps.into_iter().enumerate() {
                if step >= fill_step {
                    let reserve = if step < fill_step + 20 { Reserve::AcceptedEntries } else { Reserve::None };
                    fill_disk(&mut cluster, provider, reserve);
                }
            }
            let entry = cluster.create_entry(buckets[step as usize % buckets.len()]);
            cluster.start_write(entry, WriteOptions { is_receipt_final: true, ..Default::default() });
            cluster.run_for(SECOND_US / 10);
        }
        cluster.run_for(10 * SECOND_US);
        let mut receipt_count = 0;
        for (index, request) in cluster.clients.requests.iter().enumerate() {
            if let Operation::Write(write) = &request.operation
                && !write.receipts.is_empty()
            {
                let history = cluster.env.checker.get_history(&write.entry.entry.header.bucket);
                assert!(history.find_entry(&write.entry.entry).is_some(), "seed {seed}: receipt {index} lapses");
                receipt_count += 1;
            }
        }
        assert!(receipt_count >= 10, "seed {seed}: {receipt_count} receipts");
        cluster.providers.iter().for_each(|provider| provider.disk.0.borrow_mut().is_full = false);
        cluster.ledger.is_available = true;
        cluster.check_progress(&buckets);
    }
}

#[test]
fn blob_is_refused_and_deletion_is_saved_beside_two_full_disks() {
    let mut script = Script::start_honest();
    script.save_blobs(2);
    [X, B].into_iter().for_each(|provider| fill_disk(&mut script, provider, Reserve::Deletions(1 << 20)));
    script.run_for(SECOND_US);
    script.start_write_at(A, false);
    script.run_for(SECOND_US);
    assert_eq!(script.providers[A].process.as_ref().unwrap().shard.get_statistics().queued_entry_count, 0);
    script.save_deletion(0..1);
    assert_eq!([X, A, B].map(|provider| script.get_stored_counts(provider)), [(3, 1); 3]);
}

#[test]
fn provider_that_still_votes_for_blobs_also_catches_up() {
    let mut script = Script::start_honest();
    fill_disk(&mut script, B, Reserve::AcceptedEntries);
    script.cut_power(B);
    script.save_blobs(3);
    script.power_on(B);
    script.run_for(10 * SECOND_US);
    assert_eq!(script.get_stored_counts(B), (3, 3));
}

#[test]
fn full_provider_catches_up_only_if_that_frees_space_and_fits_its_reserve() {
    for (reserve_bytes, deleted, expected) in
        [(1 << 20, 0..6, (14, 7)), (1 << 20, 0..2, (10, 10)), (2000, 0..6, (10, 10)), (8000, 4..13, (14, 4))]
    {
        let mut script = Script::start_honest();
        script.save_blobs(10);
        fill_disk(&mut script, B, Reserve::Deletions(reserve_bytes));
        script.save_blobs(3);
        assert_eq!(script.get_stored_counts(B), (10, 10));
        script.save_deletion(deleted);
        assert_eq!(script.get_stored_counts(B), expected, "reserve_bytes {reserve_bytes}");
        script.providers[B].disk.0.borrow_mut().is_full = false;
        script.check_progress();
    }
}

#[test]
fn full_provider_catches_up_once_the_blobs_that_exceed_its_reserve_are_deleted() {
    let mut script = Script::start_honest();
    script.save_blobs(10);
    fill_disk(&mut script, B, Reserve::Deletions(2500));
    script.save_blobs(3);
    script.save_deletion(4..10);
    assert_eq!(script.get_stored_counts(B), (10, 10));
    script.save_deletion(10..13);
    assert_eq!(script.get_stored_counts(B), (15, 4));
}

/// B has `stored_count` blobs, and misses three that fill a range each. The first four blobs and `further_deleted` are then
/// deleted. Returns the number of B's new entries, each of which takes its blob's bytes from `reserve_bytes`.
fn copy_large_blobs(stored_count: u64, further_deleted: Option<std::ops::Range<u64>>, reserve_bytes: u64) -> u64 {
    let mut script = Script::start_honest();
    script.save_sized_blobs(stored_count as usize, MAX_BLOB_BYTES);
    fill_disk(&mut script, B, Reserve::SmallDeletions(reserve_bytes));
    script.save_sized_blobs(3, MAX_BLOB_BYTES);
    further_deleted.into_iter().for_each(|sequences| script.save_deletion(sequences));
    let bucket = script.bucket;
    let entry = script.create_delete_entry(bucket, 0..4);
    script.start_write(entry, WriteOptions { first_provider: Some(A), ..Default::default() });
    for _ in 0..10_000 {
        script.run_for(SECOND_US / 1000);
        let copied_bytes = (script.get_stored_counts(B).0 - stored_count).min(3) * MAX_BLOB_BYTES as u64;
        fill_disk(&mut script, B, Reserve::SmallDeletions(reserve_bytes.saturating_sub(copied_bytes)));
    }
    script.get_stored_counts(B).0 - stored_count
}

#[test]
fn full_provider_copies_several_ranges_only_if_all_fit_its_reserve() {
    assert_eq!([7 << 19, 5 << 19].map(|reserve_bytes| copy_large_blobs(4, None, reserve_bytes)), [4, 0]);
}

/// An expected failure. See `journal/bugs/lagging-full-provider-never-frees-deleted-blobs.md`.
#[test]
#[should_panic(expected = "the missed live blobs fit")]
fn full_provider_with_live_blobs_copies_missed_ones_that_precede_deleted_ones() {
    assert_eq!(copy_large_blobs(6, Some(8..9), 5 << 19), 5, "the missed live blobs fit");
}

#[test]
fn full_provider_stores_no_decided_proposal() {
    let mut script = Script::start_honest();
    fill_disk(&mut script, B, Reserve::None);
    // The round stays open, so the peers answer B's request with the proposal.
    script.drop_packets(|envelope| {
        matches!(envelope.packet, Packet::Peer(Message::Cosign { .. })) && envelope.recipient != Node::Provider(B)
    });
    script.start_write_at(A, false);
    script.run_for(5 * SECOND_US);
    assert!(script.get_decision().is_some());
    let disk = script.providers[B].disk.0.borrow();
    let state = &disk.current.buckets[&script.bucket].state;
    assert!(state.end.frontier.size() == 0 && state.pending.iter().all(|pending| pending.list_staged().is_empty()));
}

/// Returns a bucket whose primary B is full and has missed `missed_count` blobs, and whose primary X is dead.
fn start_with_full_and_dead_primaries(missed_count: usize, is_restarted: bool, reserve_bytes: u64) -> Script {
    let mut script = Script::start_with_providers(6, ShardConfig::default());
    script.save_blobs(2);
    fill_disk(&mut script, B, Reserve::Deletions(reserve_bytes));
    if is_restarted {
        script.cut_power(B);
    }
    script.save_blobs(missed_count);
    if is_restarted {
        script.power_on(B);
        script.run_for(5 * SECOND_US);
    }
    assert_eq!(script.get_stored_counts(B), (2, 2));
    script.cut_power(X);
    script
}

#[test]
fn full_primary_that_missed_blobs_catches_up_for_a_round_that_needs_its_vote() {
    for case in 0..16 {
        let [is_restarted, is_peer_connected, is_deletion, is_sent_to_full] = [1, 2, 4, 8].map(|bit| case & bit != 0);
        let mut script = start_with_full_and_dead_primaries(3, is_restarted, 1 << 20);
        if is_peer_connected {
            fill_disk(&mut script, X, Reserve::None);
            script.power_on(X);
        }
        let bucket = script.bucket;
        let entry = match is_deletion {
            true => script.create_delete_entry(bucket, 0..1),
            false => script.create_policy_entry(bucket, false),
        };
        let first_provider = Some(if is_sent_to_full { B } else { A });
        let request_index = script.start_write(entry, WriteOptions { first_provider, ..Default::default() });
        assert!(matches!(script.wait_for_outcome(request_index), Outcome::Saved { .. }), "case {case}");
        script.run_for(SECOND_US);
        assert_eq!(script.get_stored_counts(B).0, 6, "case {case}");
    }
}

#[test]
fn repair_ends_beside_a_full_primary_that_missed_blobs() {
    for case in 0..4 {
        let [is_restarted, has_stalled_blob] = [1, 2].map(|bit| case & bit != 0);
        let mut script = start_with_full_and_dead_primaries(3, is_restarted, 1 << 20);
        if has_stalled_blob {
            script.start_write_at(A, false);
        }
        script.set_repair_delay(6_000);
        let bucket = script.bucket;
        let is_repaired = |cluster: &Cluster| !cluster.env.checker.list_members(&bucket).contains(&X);
        assert!(script.run_until(2 * PROGRESS_TIMEOUT_US, is_repaired), "case {case}");
    }
}

#[test]
fn full_primary_copies_nothing_for_a_round_if_the_missed_blobs_exceed_its_reserve() {
    let mut script = start_with_full_and_dead_primaries(3, false, 2500);
    let bucket = script.bucket;
    let entry = script.create_policy_entry(bucket, false);
    let request_index = script.start_write(entry, WriteOptions { first_provider: Some(A), ..Default::default() });
    script.run_for(10 * SECOND_US);
    assert_eq!(script.get_stored_counts(B), (2, 2));
    script.providers[B].disk.0.borrow_mut().is_full = false;
    assert!(matches!(script.wait_for_outcome(request_index), Outcome::Saved { .. }));
}

#[test]
fn large_blob_of_a_rewrite_uses_the_deletion_reserve_only_if_it_fits() {
    for (reserve_bytes, expected_size) in [(100_000, 0), (1 << 20, 1)] {
        let mut script = Script::start_honest();
        fill_disk(&mut script, B, Reserve::Deletions(reserve_bytes));
        let bucket = script.bucket;
        let entry = script.create_rewritten_entry(bucket, 200_000);
        let request_index = script.start_write(entry, WriteOptions { first_provider: Some(A), ..Default::default() });
        assert!(matches!(script.wait_for_outcome(request_index), Outcome::Saved { .. }));
        script.run_for(5 * SECOND_US);
        assert_eq!(script.get_stored_counts(B).0, expected_size, "reserve_bytes {reserve_bytes}");
    }
}
