//! The order in which clients with shared connections save the writes that an outage has delayed. All times are simulated.

use bucketlog_proof::WindowConfig;
use bucketlog_protocol::ShardConfig;
use bucketlog_sim::Cluster;
use bucketlog_sim::client::WriteOptions;
use bucketlog_sim::cpu::CpuCosts;
use bucketlog_sim::random::Random;
use bucketlog_sim::topology::Topology;

use crate::script::SECOND_US;

const PROVIDER_COUNT: usize = 6;
const BUCKET_COUNT: usize = 1200;
const CLIENT_COUNT: usize = 4;
const OUTAGE_SECONDS: u64 = 7;
const LOAD_SECONDS: u64 = 24;
/// The writes per second. The providers save about 700, so the backlog lasts for about 15 s after the outage.
const RATE: u64 = 450;
const MAX_LATENCY_US: u64 = (OUTAGE_SECONDS + 6) * SECOND_US;

fn start_cluster(seed: u64, slow_provider_count: usize) -> Cluster {
    let mut random = Random::from_seed(seed);
    let draw_members = |_| {
        let mut indexes: Vec<usize> = (0..PROVIDER_COUNT).collect();
        random.shuffle_items(&mut indexes);
        [indexes[0], indexes[1], indexes[2]]
    };
    let memberships: Vec<_> = (0..BUCKET_COUNT).map(draw_members).collect();
    let topology = Topology::new(
        PROVIDER_COUNT,
        &memberships,
        WindowConfig { length_ms: 10_000.try_into().unwrap(), is_aligned: false },
    );
    let mut cluster =
        Cluster::start(topology, ShardConfig { max_queued_entries: 128, ..ShardConfig::default() }, random);
    for (index, provider) in cluster.providers.iter_mut().enumerate() {
        let factor = if index < slow_provider_count { 2 } else { 1 };
        provider.conditions.cpu = CpuCosts { packet_us: 50 * factor, signature_us: 700 * factor, handshake_us: 0 };
    }
    cluster
}

/// Cuts the power of all providers after the first second of the load.
fn check_outage(seed: u64, slow_provider_count: usize) {
    let mut cluster = start_cluster(seed, slow_provider_count);
    let (mut pending, mut max_latency_us) = (Vec::new(), 0);
    for index in 0.. {
        if index == RATE {
            (0..PROVIDER_COUNT).for_each(|provider| cluster.cut_power(provider));
        } else if index == (1 + OUTAGE_SECONDS) * RATE {
            (0..PROVIDER_COUNT).for_each(|provider| cluster.power_on(provider));
        }
        if index < LOAD_SECONDS * RATE {
            let bucket_index = cluster.env.random.draw_index(BUCKET_COUNT);
            let entry = cluster.create_entry(cluster.env.topology.buckets[bucket_index].id);
            let options = WriteOptions { client: bucket_index % CLIENT_COUNT, ..WriteOptions::default() };
            pending.push((cluster.start_write(entry, options), cluster.env.now_us));
        }
        cluster.run_for(SECOND_US / RATE);
        pending.retain(|(request_index, _)| cluster.get_outcome(*request_index).is_none());
        match pending.first() {
            Some((_, start_us)) => max_latency_us = max_latency_us.max(cluster.env.now_us - start_us),
            None if index >= LOAD_SECONDS * RATE => break,
            None => {}
        }
        assert!(max_latency_us < MAX_LATENCY_US, "a write is unsaved after {max_latency_us} us");
    }
    assert!(max_latency_us > OUTAGE_SECONDS * SECOND_US, "the outage has delayed no write");
}

#[test]
fn backlog_of_an_outage_is_saved_oldest_first() {
    check_outage(0, 0);
}

#[test]
fn backlog_of_a_slow_leader_moves_to_the_other_primaries() {
    check_outage(1, 1);
}

/// Providers 0 and 1 stay down. One client writes to 90 of their buckets, and once a second to a bucket of the other three.
///
/// The others are down too for the first `outage_seconds`.
fn check_healthy_bucket(outage_seconds: u64) {
    const WRITE_RATE: u64 = 100;
    let memberships = Vec::from_iter((0..90).map(|index| [0, 1, 2 + index % 3]).chain([[2, 3, 4]]));
    let topology = Topology::new(5, &memberships, WindowConfig::default());
    let mut cluster = Cluster::start(topology, ShardConfig::default(), Random::from_seed(0));
    let start_write = |cluster: &mut Cluster, bucket_index: usize| {
        let entry = cluster.create_entry(cluster.env.topology.buckets[bucket_index].id);
        cluster.start_write(entry, WriteOptions::default())
    };
    (0..if outage_seconds == 0 { 2 } else { 5 }).for_each(|index| cluster.cut_power(index));
    cluster.run_for(5 * SECOND_US);
    for second in 0..outage_seconds + 10 {
        if second == outage_seconds {
            (2..5).for_each(|index| cluster.power_on(index));
        }
        let request_index = (second >= outage_seconds + 4).then(|| start_write(&mut cluster, 90));
        for index in 0..WRITE_RATE {
            let is_late =
                index == WRITE_RATE / 2 && request_index.is_some_and(|index| cluster.get_outcome(index).is_none());
            assert!(!is_late, "the write of second {second} is unsaved after 500 ms");
            start_write(&mut cluster, index as usize % 90);
            cluster.run_for(SECOND_US / WRITE_RATE);
        }
    }
}

#[test]
fn buckets_without_a_quorum_do_not_delay_a_healthy_one() {
    check_healthy_bucket(0);
}

#[test]
fn buckets_without_a_quorum_do_not_delay_a_healthy_one_after_an_outage() {
    check_healthy_bucket(8);
}
