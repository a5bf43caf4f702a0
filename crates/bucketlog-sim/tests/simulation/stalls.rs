//! Buckets that cannot finish a round leave the queues and the connections to the others.

use bucketlog_proof::{BucketId, WindowConfig};
use bucketlog_protocol::{Message, ShardConfig};
use bucketlog_sim::Cluster;
use bucketlog_sim::client::{Outcome, WriteOptions};
use bucketlog_sim::packet::{Node, Packet};
use bucketlog_sim::random::Random;
use bucketlog_sim::topology::Topology;

use crate::script::SECOND_US;

const STALLED_BUCKET_COUNT: usize = 150;
const MAX_QUEUED_BYTES: usize = 64 << 10;
const BLOB_BYTES: usize = 4 << 10;
const HEALTHY_PRIMARIES: [usize; 3] = [2, 3, 4];

#[derive(Clone, Copy, Debug)]
enum Cause {
    /// Providers 0 and 1 ignore the proposals of the stalled buckets, and vote in others.
    TwoPeersIgnoreProposals,
    PeerIgnoresProposalsWithoutLedger,
    TwoFullDisks,
    FullDiskWithoutLedger,
    PeerFailsWithLedger,
}

/// Returns a cluster, a bucket on `HEALTHY_PRIMARIES`, two that providers 0 and 1 vote in, and those that `cause` stalls.
fn start_cluster(cause: Cause, seed: u64) -> (Cluster, Vec<BucketId>) {
    let has_ledger = matches!(cause, Cause::TwoPeersIgnoreProposals | Cause::TwoFullDisks);
    let select_primaries = |index: usize| match has_ledger {
        true => [0, 1, 2 + index % 3],
        false => [0, 2 + index % 3, 2 + (index + 1) % 3],
    };
    let stalled_layouts = (0..STALLED_BUCKET_COUNT).map(select_primaries);
    let layouts = Vec::from_iter([HEALTHY_PRIMARIES, [0, 2, 3], [1, 3, 4]].into_iter().chain(stalled_layouts));
    let config = ShardConfig { max_queued_bytes: MAX_QUEUED_BYTES, ..ShardConfig::default() };
    let mut cluster =
        Cluster::start(Topology::new(5, &layouts, WindowConfig::default()), config, Random::from_seed(seed));
    cluster.run_for(SECOND_US);
    let buckets = Vec::from_iter(cluster.env.topology.buckets.iter().map(|layout| layout.id));
    cluster.ledger.is_available = has_ledger;
    match cause {
        Cause::TwoPeersIgnoreProposals | Cause::PeerIgnoresProposalsWithoutLedger => {
            let stalled_buckets = buckets[3..].to_vec();
            cluster.env.network.filter = Some(Box::new(move |envelope| {
                let is_faulty = |node| node == Node::Provider(0) || (node == Node::Provider(1) && has_ledger);
                !matches!(&envelope.packet, Packet::Peer(Message::Propose(message))
                    if (is_faulty(envelope.sender) || is_faulty(envelope.recipient))
                        && stalled_buckets.contains(&message.proposal.bucket))
            }));
        }
        Cause::TwoFullDisks => (0..2).for_each(|index| cluster.providers[index].disk.0.borrow_mut().is_full = true),
        Cause::FullDiskWithoutLedger => cluster.providers[0].disk.0.borrow_mut().is_full = true,
        Cause::PeerFailsWithLedger => cluster.providers[0].is_paused = true,
    }
    (cluster, buckets)
}

fn check_stall(cause: Cause, seed: u64) {
    println!("{cause:?} with seed {seed}");
    let (mut cluster, buckets) = start_cluster(cause, seed);
    let start_write = |cluster: &mut Cluster, bucket, client| {
        let entry = cluster.create_large_entry(bucket, BLOB_BYTES);
        cluster.start_write(entry, WriteOptions { client, ..WriteOptions::default() })
    };
    // The first half arrives before any round counts as stalled, and fills the queues.
    let (burst, later_buckets) = buckets[3..].split_at(STALLED_BUCKET_COUNT / 2);
    burst.iter().for_each(|bucket| _ = start_write(&mut cluster, *bucket, 0));
    let mut waiting_count = 0;
    for (second, stalled_buckets) in later_buckets.chunks(3).enumerate() {
        stalled_buckets.iter().for_each(|bucket| _ = start_write(&mut cluster, *bucket, 0));
        if matches!(cause, Cause::TwoPeersIgnoreProposals) {
            buckets[1..3].iter().for_each(|bucket| _ = start_write(&mut cluster, *bucket, 1));
        }
        let request_index = (second >= 8).then(|| start_write(&mut cluster, buckets[0], 1));
        cluster.run_for(SECOND_US);
        let Some(outcome) = request_index.map(|index| cluster.get_outcome(index)) else { continue };
        assert!(matches!(outcome, Some(Outcome::Saved { .. })), "the write of second {second} is not saved");
        let processes = HEALTHY_PRIMARIES.map(|index| cluster.providers[index].process.as_ref().unwrap());
        for process in processes {
            let queued_count = process.shard.get_statistics().queued_entry_count;
            assert!(queued_count * BLOB_BYTES <= 3 * MAX_QUEUED_BYTES, "{queued_count} entries are queued");
        }
        waiting_count = processes.iter().map(|process| process.count_pending_appends()).sum();
    }
    assert_eq!(waiting_count, 0, "appends to stalled buckets hold their connections' budgets");

    (cluster.ledger.is_available, cluster.env.network.filter, cluster.providers[0].is_paused) = (true, None, false);
    cluster.providers.iter().for_each(|provider| provider.disk.0.borrow_mut().is_full = false);
    cluster.check_progress(&buckets);
    cluster.check_quiescence();
}

#[test]
fn rounds_that_two_peers_ignore_block_no_other_bucket() {
    (0..3).for_each(|seed| check_stall(Cause::TwoPeersIgnoreProposals, seed));
}

#[test]
fn rounds_that_one_peer_ignores_in_a_ledger_outage_block_no_other_bucket() {
    (0..3).for_each(|seed| check_stall(Cause::PeerIgnoresProposalsWithoutLedger, seed));
}

#[test]
fn two_full_disks_block_no_other_bucket() {
    (0..3).for_each(|seed| check_stall(Cause::TwoFullDisks, seed));
}

#[test]
fn full_disk_in_a_ledger_outage_blocks_no_other_bucket() {
    (0..3).for_each(|seed| check_stall(Cause::FullDiskWithoutLedger, seed));
}

#[test]
fn peer_that_fails_with_the_ledger_blocks_no_other_bucket() {
    (0..3).for_each(|seed| check_stall(Cause::PeerFailsWithLedger, seed));
}
