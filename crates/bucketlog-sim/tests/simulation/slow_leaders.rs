//! Writes to the buckets of a provider that is slow for long enough to be deprioritized. All times are simulated.

use std::num::NonZeroU64;

use bucketlog_proof::{BucketId, Primaries, ProviderStatus, WindowConfig};
use bucketlog_protocol::ShardConfig;
use bucketlog_protocol::leader::rank_primaries;
use bucketlog_sim::Cluster;
use bucketlog_sim::client::WriteOptions;
use bucketlog_sim::packet::Node;
use bucketlog_sim::random::Random;
use bucketlog_sim::topology::Topology;

use crate::script::{A, B, SECOND_US, X};

const TICK_US: u64 = 5_000;
/// `X` sends once in each period, so many of its votes miss the vote timeout. Its peers would take a constant delay for distance.
const PERIOD_US: u64 = 160_000;

fn run_with_stalls(cluster: &mut Cluster, duration_us: u64) {
    for _ in 0..duration_us / TICK_US {
        let delay_us = PERIOD_US - cluster.env.now_us % PERIOD_US;
        let nodes = [Node::Provider(A), Node::Provider(B), Node::Client(0), Node::Client(1)];
        cluster.env.network.link_delays_us.extend(nodes.map(|node| ((Node::Provider(X), node), delay_us)));
        cluster.run_for(TICK_US);
    }
}

/// Returns a cluster whose ledger has deprioritized `X`, and a bucket in which `X` ranks first. Client 1 is unused.
fn start_with_deprioritized_provider() -> (Cluster, BucketId) {
    let window = WindowConfig { length_ms: NonZeroU64::MAX, is_aligned: true };
    let topology = Topology::new(3, &[[X, A, B]; 60], window);
    let mut cluster = Cluster::start(topology, ShardConfig::default(), Random::from_seed(0));
    cluster.run_for(SECOND_US);
    let primaries = Primaries([X, A, B].map(|index| cluster.env.topology.get_provider_id(index)));
    let is_led = |bucket: &BucketId| rank_primaries(&window, bucket, &primaries, 0)[0] == primaries.0[0];
    let (led_buckets, other_buckets): (Vec<_>, Vec<_>) =
        cluster.env.topology.buckets.iter().map(|layout| layout.id).partition(is_led);
    for bucket in other_buckets.iter().cycle().take(1000) {
        let entry = cluster.create_entry(*bucket);
        cluster.start_write(entry, WriteOptions::default());
        run_with_stalls(&mut cluster, 5 * TICK_US);
    }
    let status = cluster.providers[X].create_backup().providers[&primaries.0[0]].status;
    assert_eq!(status, ProviderStatus::Deprioritized);
    (cluster, led_buckets[0])
}

/// Returns the latency of a write of client 1.
fn save_write(cluster: &mut Cluster, bucket: BucketId, first_provider: Option<usize>) -> u64 {
    let (entry, start_us) = (cluster.create_entry(bucket), cluster.env.now_us);
    let index = cluster.start_write(entry, WriteOptions { client: 1, first_provider, ..WriteOptions::default() });
    while cluster.get_outcome(index).is_none() {
        assert!(cluster.env.now_us < start_us + 5 * SECOND_US, "the write is not saved after 5 s");
        run_with_stalls(cluster, TICK_US);
    }
    cluster.env.now_us - start_us
}

#[test]
fn only_the_first_write_of_a_client_waits_for_a_deprioritized_leader() {
    let (mut cluster, bucket) = start_with_deprioritized_provider();
    let latencies_us = [(); 8].map(|()| {
        run_with_stalls(&mut cluster, SECOND_US);
        save_write(&mut cluster, bucket, None)
    });
    assert!(latencies_us[1..].iter().all(|latency_us| *latency_us < PERIOD_US), "{latencies_us:?}");
}

#[test]
fn client_that_reaches_only_the_deprioritized_provider_saves_its_write() {
    let (mut cluster, bucket) = start_with_deprioritized_provider();
    let links = [A, B].map(|index| ((Node::Client(1), Node::Provider(index)), 3600 * SECOND_US));
    cluster.env.network.link_delays_us.extend(links);
    save_write(&mut cluster, bucket, Some(X));
}
