//! How long a write waits for a primary that is paused or slow. All times are simulated.

use std::num::NonZeroU64;

use bucketlog_proof::{BucketId, Primaries, WindowConfig};
use bucketlog_protocol::leader::rank_primaries;
use bucketlog_protocol::{Message, ShardConfig};
use bucketlog_sim::Cluster;
use bucketlog_sim::client::WriteOptions;
use bucketlog_sim::packet::{Node, Packet};
use bucketlog_sim::random::Random;
use bucketlog_sim::topology::Topology;

use crate::script::{A, B, EXCHANGE_US, SECOND_US, X};

const WINDOW_US: u64 = 4 * SECOND_US;
/// The client's failover timeout on a fast link.
const FAILOVER_US: u64 = 200_000;
const VOTE_TIMEOUT_US: u64 = 100_000;

/// Three providers, of which `X` has just paused. Client 0 is connected to `X`.
struct PausedLeader {
    cluster: Cluster,
    /// Buckets that `X` leads in the current window.
    buckets: Vec<BucketId>,
}

impl PausedLeader {
    /// `pause_time_us` is within the first window.
    fn start(pause_time_us: u64) -> Self {
        let window = WindowConfig { length_ms: NonZeroU64::new(WINDOW_US / 1000).unwrap(), is_aligned: true };
        let topology = Topology::new(3, &[[X, A, B]; 30], window);
        let config = ShardConfig { window, ..ShardConfig::default() };
        let mut cluster = Cluster::start(topology, config, Random::from_seed(0));
        cluster.run_for(SECOND_US);
        let (topology, unix_ms) = (&cluster.env.topology, cluster.env.get_unix_ms(0));
        let primaries = Primaries([X, A, B].map(|index| topology.get_provider_id(index)));
        let is_led = |bucket: &BucketId| rank_primaries(&window, bucket, &primaries, unix_ms)[0] == primaries.0[0];
        let buckets = topology.buckets.iter().map(|layout| layout.id).filter(is_led).collect();
        let mut script = Self { cluster, buckets };
        for (bucket_index, provider) in [(0, None), (1, None), (2, Some(A)), (3, Some(B))] {
            script.start_write(bucket_index, provider);
            script.run_until_saved(SECOND_US);
        }
        script.cluster.run_for(pause_time_us - script.cluster.env.now_us);
        script.cluster.providers[X].is_paused = true;
        script
    }

    /// With a `first_provider`, that one proposes the entry of another client.
    fn start_write(&mut self, bucket_index: usize, first_provider: Option<usize>) {
        let entry = self.cluster.create_entry(self.buckets[bucket_index]);
        let client = usize::from(first_provider.is_some());
        self.cluster.start_write(entry, WriteOptions { client, first_provider, ..WriteOptions::default() });
    }

    /// Starts a round at each follower, whose vote timeout shows that `X` is slow.
    fn start_follower_rounds(&mut self) {
        self.start_write(2, Some(A));
        self.start_write(3, Some(B));
    }

    #[track_caller]
    fn run_until_saved(&mut self, timeout_us: u64) {
        let is_saved = |cluster: &Cluster| cluster.clients.requests.iter().all(|request| request.outcome.is_some());
        assert!(self.cluster.run_until(timeout_us, is_saved), "a write is not saved after {timeout_us} us");
    }
}

#[test]
fn takeover_does_not_wait_for_the_vote_of_the_silent_leader() {
    let mut script = PausedLeader::start(WINDOW_US / 2);
    script.start_write(0, None);
    script.run_until_saved(FAILOVER_US + 2 * VOTE_TIMEOUT_US + 2 * EXCHANGE_US);
}

#[test]
fn forwarded_write_stops_waiting_once_another_bucket_shows_that_the_leader_is_slow() {
    let mut script = PausedLeader::start(WINDOW_US / 2);
    script.start_write(0, None);
    script.cluster.run_for(FAILOVER_US - VOTE_TIMEOUT_US / 2);
    script.start_follower_rounds();
    script.run_until_saved(3 * VOTE_TIMEOUT_US / 2 + 2 * EXCHANGE_US);
}

#[test]
fn write_does_not_wait_for_the_round_of_a_slow_proposer() {
    let mut script = PausedLeader::start(WINDOW_US / 2);
    script.cluster.providers[X].is_paused = false;
    // Only the proposals of `X` arrive, and it receives no vote.
    script.cluster.env.network.filter = Some(Box::new(|envelope| {
        let is_at_leader = [envelope.sender, envelope.recipient].contains(&Node::Provider(X));
        !is_at_leader || matches!(envelope.packet, Packet::Append { .. } | Packet::Peer(Message::Propose(_)))
    }));
    script.start_follower_rounds();
    script.run_until_saved(SECOND_US);
    script.start_write(0, None);
    script.cluster.run_for(EXCHANGE_US);
    script.start_write(0, Some(A));
    script.cluster.run_for(2 * EXCHANGE_US);
    assert!(script.cluster.clients.requests.last().is_some_and(|request| request.outcome.is_some()));
}

#[test]
fn hand_off_does_not_wait_for_the_grant_of_a_slow_peer() {
    let mut script = PausedLeader::start(WINDOW_US - 2 * VOTE_TIMEOUT_US);
    script.start_follower_rounds();
    script.cluster.run_for(2 * VOTE_TIMEOUT_US);
    script.start_follower_rounds();
    script.run_until_saved(2 * EXCHANGE_US);
}

#[test]
fn all_pending_writes_leave_a_provider_once_one_has_shown_its_stall() {
    let mut script = PausedLeader::start(WINDOW_US / 2);
    script.start_follower_rounds();
    script.run_until_saved(SECOND_US);
    script.start_write(0, None);
    script.cluster.run_for(FAILOVER_US - EXCHANGE_US);
    script.start_write(1, None);
    script.run_until_saved(4 * EXCHANGE_US);
}

/// Four clients write 1,000 times a second to 10 providers, so a pair of providers shares as many rounds as among 60
/// with 40,000 writes/s. After 1 s, `inject_fault` runs. Returns the highest latency.
fn measure_slowest_write_ms(seed: u64, inject_fault: impl Fn(&mut Cluster)) -> u64 {
    const BUCKET_COUNT: usize = 500;
    const END_TIME_MS: u64 = 3000;
    let mut random = Random::from_seed(seed);
    let draw_members = |_| {
        let mut indexes = Vec::from_iter(0..10);
        random.shuffle_items(&mut indexes);
        [indexes[0], indexes[1], indexes[2]]
    };
    let memberships = Vec::from_iter((0..BUCKET_COUNT).map(draw_members));
    let topology = Topology::new(10, &memberships, WindowConfig::default());
    let mut cluster = Cluster::start(topology, ShardConfig::default(), random);
    // A write then takes about 30 ms, as on a busy machine.
    cluster.env.network.conditions.max_delay_us = 12_000;
    cluster.run_for(SECOND_US);
    let (mut pending_writes, mut max_latency_ms) = (Vec::new(), 0);
    for time_ms in 0..2 * END_TIME_MS {
        if time_ms == 1000 {
            inject_fault(&mut cluster);
        }
        if time_ms < END_TIME_MS {
            let bucket_index = cluster.env.random.draw_index(BUCKET_COUNT);
            let entry = cluster.create_entry(cluster.env.topology.buckets[bucket_index].id);
            let options = WriteOptions { client: bucket_index % 4, ..WriteOptions::default() };
            pending_writes.push((cluster.start_write(entry, options), time_ms));
        }
        cluster.run_for(1000);
        pending_writes.retain(|(request_index, _)| cluster.get_outcome(*request_index).is_none());
        max_latency_ms = max_latency_ms.max(pending_writes.first().map_or(0, |(_, start_ms)| time_ms + 1 - start_ms));
    }
    max_latency_ms
}

#[test]
fn slowest_write_under_load_takes_under_600_ms_with_a_paused_or_delayed_provider() {
    let delay_provider = |cluster: &mut Cluster| {
        let nodes = (0..10).map(Node::Provider).chain((0..4).map(Node::Client)).chain([Node::Ledger]);
        cluster.env.network.link_delays_us.extend(nodes.map(|node| ((Node::Provider(X), node), 500_000)));
    };
    for seed in 0..2 {
        let paused_ms = measure_slowest_write_ms(seed, |cluster| cluster.providers[X].is_paused = true);
        let delayed_ms = measure_slowest_write_ms(seed, delay_provider);
        assert!(paused_ms.max(delayed_ms) < 600, "seed {seed}: {paused_ms} ms if paused, {delayed_ms} ms if delayed");
    }
}
