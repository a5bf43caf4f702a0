//! Receipts over slow links. Unlike `slow_rounds`, these tests follow each entry beyond the round of its receipt.

use std::collections::BTreeMap;

use bucketlog_proof::WindowConfig;
use bucketlog_proof::limits::RECEIPT_DEADLINE_MS;
use bucketlog_protocol::{Input, Message, ShardConfig};
use bucketlog_sim::Cluster;
use bucketlog_sim::client::{Operation, Outcome, WriteOptions};
use bucketlog_sim::downlink::Downlink;
use bucketlog_sim::packet::{Node, Packet};
use bucketlog_sim::random::Random;
use bucketlog_sim::topology::Topology;

use crate::script::*;

const MIB: usize = 1 << 20;

/// The time at which each write was first seen with a receipt.
#[derive(Default)]
struct ReceiptWatcher {
    start_times_us: BTreeMap<usize, u64>,
    /// The longest that a write with a receipt has been unfinished.
    max_age_us: u64,
}

impl ReceiptWatcher {
    fn run_cluster(&mut self, cluster: &mut Cluster, second_count: u64) {
        for _ in 0..second_count {
            cluster.run_for(SECOND_US);
            for (index, request) in cluster.clients.requests.iter().enumerate() {
                if matches!(&request.operation, Operation::Write(write) if !write.receipts.is_empty()) {
                    let start_us = *self.start_times_us.entry(index).or_insert(cluster.env.now_us - SECOND_US);
                    let age_us = if request.outcome.is_none() { cluster.env.now_us - start_us } else { 0 };
                    self.max_age_us = self.max_age_us.max(age_us);
                }
            }
        }
    }
}

/// Keeps 150 appends of up to 1 MiB in flight for 70 s. `uplink_rates` has each provider's bytes per second.
fn run_uploads(seed: u64, uplink_rates: [u64; 6]) -> ReceiptWatcher {
    let layouts = Vec::from_iter((0..20).map(|index| [0, 1, 3].map(|offset| (index + offset) % 6)));
    let topology = Topology::new(6, &layouts, WindowConfig::default());
    let mut cluster = Cluster::start(topology, ShardConfig::default(), Random::from_seed(seed));
    cluster.env.network.uplink_bytes_per_second.extend(uplink_rates.into_iter().enumerate());
    let fetch_rate = uplink_rates.into_iter().min().unwrap() / 4;
    for provider in &mut cluster.providers {
        provider.process.as_mut().unwrap().downlink = Some(Downlink::new(fetch_rate));
    }
    let (mut watcher, mut request_indexes) = (ReceiptWatcher::default(), [None; 150]);
    cluster.run_for(3 * SECOND_US);
    for _ in 0..70 {
        for (client, index) in request_indexes.iter_mut().enumerate() {
            if index.is_none_or(|index| cluster.get_outcome(index).is_some()) {
                let bucket = cluster.env.topology.buckets[cluster.env.random.draw_index(20)].id;
                let byte_count = (100 << cluster.env.random.draw_below(15)).min(MIB);
                let entry = cluster.create_large_entry(bucket, byte_count);
                *index = Some(cluster.start_write(entry, WriteOptions { client, ..WriteOptions::default() }));
            }
        }
        watcher.run_cluster(&mut cluster, 1);
    }
    watcher.run_cluster(&mut cluster, 40);
    watcher
}

/// With receipts that followed the links' measured rates, each of the first three runs lapsed one.
#[test]
fn entries_that_lose_their_rounds_on_shared_uplinks_lapse_no_receipt() {
    let runs = [(0, 250_000, 10_000), (6, 250_000, 10_000), (1, 60_000, 15_000), (4, 60_000, RECEIPT_DEADLINE_MS)];
    for (seed, bytes_per_second, max_age_ms) in runs {
        let watcher = run_uploads(seed, [bytes_per_second; 6]);
        assert!(watcher.max_age_us < max_age_ms * 1000, "seed {seed}: {} us", watcher.max_age_us);
        assert!(watcher.start_times_us.len() >= 100, "seed {seed}: {} receipts", watcher.start_times_us.len());
    }
}

/// Starts three providers with two buckets. Only the link from `sender` to `recipient` is slow.
fn start_cluster_with_slow_link(sender: usize, recipient: usize) -> Cluster {
    let topology = Topology::new(3, &[[X, A, B]; 2], WindowConfig::default());
    let mut cluster = Cluster::start(topology, ShardConfig::default(), Random::from_seed(0));
    cluster.env.network.bytes_per_second.insert((sender, recipient), 100_000);
    cluster.run_for(SECOND_US);
    cluster
}

fn start_write_at(cluster: &mut Cluster, provider: usize, bucket_index: usize, byte_count: usize) -> usize {
    let entry = cluster.create_large_entry(cluster.env.topology.buckets[bucket_index].id, byte_count);
    cluster.start_write(entry, WriteOptions { first_provider: Some(provider), ..WriteOptions::default() })
}

/// Saves `byte_count` bytes at X while its votes are 50 ms late. Returns true if the receipt precedes those.
///
/// Panics if the write gets no receipt.
fn is_receipt_early(cluster: &mut Cluster, byte_count: usize) -> bool {
    let delays_us = [A, B].map(|peer| ((Node::Provider(peer), Node::Provider(X)), 50_000));
    cluster.env.network.link_delays_us.extend(delays_us);
    let index = start_write_at(cluster, X, 1, byte_count);
    let has_receipt = |cluster: &Cluster| matches!(&cluster.clients.requests[index].operation, Operation::Write(write) if !write.receipts.is_empty());
    cluster.run_for(40_000);
    let is_early = has_receipt(cluster);
    cluster.run_for(2 * SECOND_US);
    assert!(has_receipt(cluster) && matches!(cluster.get_outcome(index), Some(Outcome::Saved { .. })));
    is_early
}

#[test]
fn only_a_proposal_that_overtakes_blobs_gets_early_receipts() {
    let mut cluster = start_cluster_with_slow_link(A, B);
    assert_eq!([15 << 10, 16 << 10].map(|byte_count| is_receipt_early(&mut cluster, byte_count)), [true, false]);
}

/// The blob takes 10 s.
#[test]
fn receipts_come_with_their_checkpoints_during_and_after_a_slow_transfer_in_either_direction() {
    for (sender, recipient) in [(X, A), (A, X)] {
        let mut cluster = start_cluster_with_slow_link(sender, recipient);
        start_write_at(&mut cluster, sender, 0, MIB);
        let is_early = [3, 15, 30].map(|pause_s| {
            cluster.run_for(pause_s * SECOND_US);
            is_receipt_early(&mut cluster, 100)
        });
        assert_eq!(is_early, [false, false, true], "link from {sender} to {recipient}");
    }
}

#[test]
fn lost_proposal_is_repeated_without_later_blobs() {
    let mut script = Script::start_honest();
    let proposer = script.env.topology.get_provider_id(A);
    script.drop_packets(|envelope| envelope.sender == Node::Provider(A) && matches!(envelope.packet, Packet::Peer(_)));
    for byte_count in [100, MIB] {
        let bucket = script.bucket;
        let entries = vec![script.create_large_entry(bucket, byte_count)];
        let message = Message::Forward { bucket, entries, authenticators: Vec::new() };
        script.send_input(A, Input::Message { sender: proposer, message });
        script.run_for(100_000);
    }
    script.save_entry_at(B);
    script.run_for(SECOND_US);
    let bucket = script.bucket;
    let proposals = script.env.transcript.get_traffic(&bucket).candidates.iter().map(|item| item.proposal);
    let sizes = proposals.filter(|item| item.proposer == proposer).map(|item| (item.round, item.entry_count));
    assert_eq!(Vec::from_iter(sizes), [(1, 1), (2, 1)]);
}
