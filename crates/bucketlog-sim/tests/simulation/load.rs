//! Many devices and buckets on providers with limited CPU, or in distant sites. All times are simulated.

mod backlog;

use std::collections::BTreeMap;

use bucketlog_proof::{Digest, RoundValue, WindowConfig};
use bucketlog_protocol::{Input, Message, RequestToken, ShardConfig};
use bucketlog_sim::Cluster;
use bucketlog_sim::adversary::Adversary;
use bucketlog_sim::client::{Operation, WriteOptions};
use bucketlog_sim::cpu::CpuCosts;
use bucketlog_sim::packet::{Node, Packet};
use bucketlog_sim::random::Random;
use bucketlog_sim::topology::Topology;

use crate::script::{A, EXCHANGE_US, SECOND_US, Script, X};

const PROVIDER_COUNT: usize = 6;
const BUCKET_COUNT: usize = 600;

#[derive(Debug)]
struct Counts {
    entry_count: usize,
    round_count: usize,
    ledger_round_count: usize,
}

fn start_cluster(config: ShardConfig) -> Cluster {
    let mut random = Random::from_seed(0);
    let draw_members = |_| {
        let mut indexes: Vec<usize> = (0..PROVIDER_COUNT).collect();
        random.shuffle_items(&mut indexes);
        [indexes[0], indexes[1], indexes[2]]
    };
    let memberships: Vec<_> = (0..BUCKET_COUNT).map(draw_members).collect();
    let mut cluster =
        Cluster::start(Topology::new(PROVIDER_COUNT, &memberships, WindowConfig::default()), config, random);
    cluster.run_for(SECOND_US);
    cluster
}

/// Provider `index` is in site `index % 3`. The round trips between sites take 60, 100 and 140 ms.
fn start_three_sites() -> Cluster {
    let mut cluster = start_cluster(ShardConfig::default());
    for first in 0..PROVIDER_COUNT {
        for second in (0..PROVIDER_COUNT).filter(|second| second % 3 != first % 3) {
            let delay_us = 10_000 + 20_000 * (first % 3 + second % 3) as u64;
            cluster.env.network.link_delays_us.insert((Node::Provider(first), Node::Provider(second)), delay_us);
        }
    }
    cluster
}

fn count_rounds(cluster: &Cluster) -> [usize; 3] {
    let histories = cluster.env.topology.buckets.iter().map(|layout| cluster.env.checker.get_history(&layout.id));
    histories.fold([0; 3], |[entry_count, round_count, decision_count], history| {
        [
            entry_count + history.entries.len(),
            round_count + history.checkpoints.len(),
            decision_count + history.decisions.len(),
        ]
    })
}

/// Starts `rate` writes per second, and a fresh read with every fourth. Each bucket has its own device.
fn run_load(cluster: &mut Cluster, rate: u64, duration_s: u64) -> Counts {
    let before = count_rounds(cluster);
    for index in 0..rate * duration_s {
        let client = cluster.env.random.draw_index(BUCKET_COUNT);
        let bucket = cluster.env.topology.buckets[client].id;
        let entry = cluster.create_entry(bucket);
        cluster.start_write(entry, WriteOptions { client, ..WriteOptions::default() });
        if index % 4 == 0 {
            cluster.start_read(client, bucket, false);
        }
        cluster.run_for(SECOND_US / rate);
    }
    let after = count_rounds(cluster);
    let [entry_count, round_count, ledger_round_count] = std::array::from_fn(|index| after[index] - before[index]);
    let counts = Counts { entry_count, round_count, ledger_round_count };
    println!("{rate} writes/s for {duration_s} s: {counts:?}");
    counts
}

fn finish_requests(cluster: &mut Cluster, timeout_us: u64) -> bool {
    let start_us = cluster.env.now_us;
    let is_finished = cluster
        .run_until(timeout_us, |cluster| cluster.clients.requests.iter().all(|request| request.outcome.is_some()));
    println!("waited {} us for the requests", cluster.env.now_us - start_us);
    is_finished
}

#[test]
fn three_times_the_capacity_costs_only_the_excess() {
    const CAPACITY: u64 = 200;
    let mut cluster = start_cluster(ShardConfig { max_queued_entries: 32, ..ShardConfig::default() });
    for provider in &mut cluster.providers {
        provider.conditions.cpu = CpuCosts { packet_us: 50, signature_us: 2_000, handshake_us: 0 };
    }
    run_load(&mut cluster, CAPACITY, 4);
    assert!(finish_requests(&mut cluster, 3 * SECOND_US));
    let overload = run_load(&mut cluster, 3 * CAPACITY, 8);
    assert!(overload.entry_count as u64 >= 8 * CAPACITY * 8 / 10, "{overload:?}");
    assert!((overload.entry_count as u64) < 8 * CAPACITY * 3 / 2, "CAPACITY is too low: {overload:?}");
    assert!(overload.ledger_round_count * 100 <= overload.round_count, "{overload:?}");
    assert!(finish_requests(&mut cluster, 30 * SECOND_US));
}

fn start_device_cluster() -> Cluster {
    let topology = Topology::new(3, &[[0, 1, 2]; BUCKET_COUNT], WindowConfig::default());
    let mut cluster = Cluster::start(topology, ShardConfig::default(), Random::from_seed(0));
    for provider in &mut cluster.providers {
        provider.conditions.cpu = CpuCosts { packet_us: 40, signature_us: 200, handshake_us: 2_000 };
    }
    cluster.run_for(SECOND_US);
    cluster
}

/// Starts device `index` of `rate` per second, and runs until the next one is due.
///
/// Each device reads a fresh head, and writes 4 times, one second apart.
fn start_session(cluster: &mut Cluster, index: usize, rate: usize) {
    let get_bucket = |cluster: &Cluster, client: usize| cluster.env.topology.buckets[client % BUCKET_COUNT].id;
    cluster.start_read(index, get_bucket(cluster, index), false);
    for client in (0..4).filter_map(|age_s| index.checked_sub(age_s * rate)) {
        let entry = cluster.create_entry(get_bucket(cluster, client));
        cluster.start_write(entry, WriteOptions { client, ..WriteOptions::default() });
    }
    cluster.run_for(SECOND_US / rate as u64);
}

/// Starts `rate` new devices per second.
///
/// Returns the counts of the last half, and the longest that a write with a receipt was unfinished, in seconds.
fn run_sessions(rate: usize, duration_s: usize) -> (Counts, usize) {
    let mut cluster = start_device_cluster();
    let (mut before, mut receipt_ages_s) = ([0; 3], BTreeMap::<usize, usize>::new());
    for index in 0..rate * duration_s {
        start_session(&mut cluster, index, rate);
        if index == rate * duration_s / 2 {
            before = count_rounds(&cluster);
        }
        for (request_index, request) in cluster.clients.requests.iter().enumerate().take_while(|_| index % rate == 0) {
            if request.outcome.is_none()
                && matches!(&request.operation, Operation::Write(write) if !write.receipts.is_empty())
            {
                *receipt_ages_s.entry(request_index).or_default() += 1;
            }
        }
    }
    let after = count_rounds(&cluster);
    let [entry_count, round_count, ledger_round_count] = std::array::from_fn(|index| after[index] - before[index]);
    (Counts { entry_count, round_count, ledger_round_count }, receipt_ages_s.into_values().max().unwrap_or(0))
}

#[test]
fn three_times_the_capacity_in_new_devices_costs_only_the_excess() {
    const SESSION_CAPACITY: usize = 200;
    let (normal, _) = run_sessions(SESSION_CAPACITY, 8);
    assert!(normal.entry_count >= 4 * 4 * SESSION_CAPACITY * 95 / 100, "{normal:?}");
    let (overload, max_receipt_age_s) = run_sessions(3 * SESSION_CAPACITY, 16);
    println!("{normal:?}, and then {overload:?}");
    assert!(overload.entry_count >= 8 * 4 * SESSION_CAPACITY * 85 / 100, "{overload:?}");
    assert!(overload.entry_count < 8 * 4 * SESSION_CAPACITY * 3 / 2, "SESSION_CAPACITY is too low: {overload:?}");
    assert!(overload.ledger_round_count * 100 <= overload.round_count, "{overload:?}");
    assert!(max_receipt_age_s <= 3, "a receipt is {max_receipt_age_s} s old");
}

/// Provider 0 sends receipts whose proposals never leave it, and loses power. The others refuse most new devices.
#[test]
fn devices_with_receipts_of_a_failed_primary_are_admitted_during_an_overload() {
    const RATE: usize = 800;
    let mut cluster = start_device_cluster();
    let mut indexes = 0..;
    let mut run_overload = |cluster: &mut Cluster, session_count: usize| {
        indexes.by_ref().take(session_count).for_each(|index| start_session(cluster, index, RATE));
    };
    cluster.env.network.filter = Some(Box::new(|envelope| {
        !matches!((envelope.sender, envelope.recipient), (Node::Provider(0), Node::Provider(_) | Node::Ledger))
    }));
    let start_write = |index: usize| {
        let entry = cluster.create_entry(cluster.env.topology.buckets[index].id);
        let options = WriteOptions { client: 1_000_000 + index, first_provider: Some(0), ..WriteOptions::default() };
        cluster.start_write(entry, options)
    };
    let request_indexes = Vec::from_iter((0..20).map(start_write));
    cluster.run_for(100_000);
    cluster.cut_power(0);
    // The devices reach the other primaries only once the overload has begun.
    cluster.env.network.filter = Some(Box::new(|envelope| !matches!(envelope.sender, Node::Client(1_000_000..))));
    run_overload(&mut cluster, 2 * RATE);
    for request in request_indexes.iter().map(|index| &cluster.clients.requests[*index]) {
        let has_receipt = matches!(&request.operation, Operation::Write(write) if !write.receipts.is_empty());
        assert!(has_receipt && request.outcome.is_none(), "client {} does not wait with a receipt", request.client);
    }
    cluster.env.network.filter = None;
    run_overload(&mut cluster, 6 * RATE);
    let unsaved_count = request_indexes.iter().filter(|index| cluster.get_outcome(**index).is_none()).count();
    assert_eq!(unsaved_count, 0, "writes are unsaved 8 s after their receipts");
}

#[test]
fn backlog_of_one_client_causes_fewer_retries_than_writes() {
    const WRITE_COUNT: u64 = 4000;
    let mut cluster = start_cluster(ShardConfig { max_queued_entries: 32, ..ShardConfig::default() });
    for provider in &mut cluster.providers {
        provider.conditions.cpu = CpuCosts { packet_us: 50, signature_us: 2_000, handshake_us: 0 };
    }
    for index in 0..WRITE_COUNT as usize {
        let entry = cluster.create_entry(cluster.env.topology.buckets[index % BUCKET_COUNT].id);
        cluster.start_write(entry, WriteOptions::default());
        cluster.run_for(500);
    }
    assert!(finish_requests(&mut cluster, 30 * SECOND_US));
    assert!(cluster.clients.retry_count <= WRITE_COUNT, "{} retries", cluster.clients.retry_count);
}

#[test]
fn queue_that_is_full_for_clients_accepts_a_forwarded_entry() {
    let mut script = Script::start_with_config(ShardConfig { max_queued_entries: 4, ..ShardConfig::default() });
    script.adversary = Some(Adversary { index: X, withhold_probability: 1.0, ..Adversary::default() });
    script.drop_packets(|envelope| envelope.sender == Node::Provider(A));
    let count_queued = |script: &Script| {
        script.providers[A].process.as_ref().expect("provider A is running").shard.get_statistics().queued_entry_count
    };
    // One bucket may take half of the queue, so the third write is refused.
    for (request_id, expected_count) in (0..).zip([1, 2, 2]) {
        let (token, entry) = (RequestToken { connection_id: 0, request_id }, script.create_entry());
        script.send_input(A, Input::Append { token, entry, authenticators: Default::default() });
        script.run_for(EXCHANGE_US);
        assert_eq!(count_queued(&script), expected_count);
    }
    let (bucket, entries) = (script.bucket, vec![script.create_entry()]);
    script.get_forger().send_message(A, Message::Forward { bucket, entries, authenticators: Vec::new() });
    script.run_for(EXCHANGE_US / 2);
    assert_eq!(count_queued(&script), 3);
}

#[test]
fn writes_to_stalled_buckets_leave_queue_space_for_another() {
    let topology = Topology::new(3, &[[0, 1, 2]; 21], WindowConfig::default());
    let config = ShardConfig { max_queued_entries: 16, ..ShardConfig::default() };
    let mut cluster = Cluster::start(topology, config, Random::from_seed(0));
    let mut stalled_buckets = Vec::from_iter(cluster.env.topology.buckets.iter().map(|layout| layout.id));
    let bucket = stalled_buckets.pop().unwrap();
    // No primary holds the decided proposal.
    for stalled_bucket in &stalled_buckets {
        let value = RoundValue { bucket: *stalled_bucket, epoch: 0, round: 1, proposal: Digest([1; 32]) };
        (0..3).for_each(|provider| cluster.send_input(provider, Input::Decision(value)));
    }
    for second in 0..20 {
        for (index, stalled_bucket) in stalled_buckets.iter().enumerate() {
            let entry = cluster.create_entry(*stalled_bucket);
            cluster.start_write(entry, WriteOptions { client: 1 + index, ..WriteOptions::default() });
        }
        let entry = cluster.create_entry(bucket);
        let request_index = cluster.start_write(entry, WriteOptions::default());
        cluster.run_for(SECOND_US);
        assert!(cluster.get_outcome(request_index).is_some(), "the write of second {second} is not saved");
    }
    assert!(stalled_buckets.iter().all(|bucket| cluster.env.checker.get_history(bucket).entries.is_empty()));
}

#[test]
fn healthy_providers_in_distant_sites_need_no_ledger() {
    let mut cluster = start_three_sites();
    cluster.env.network.conditions.max_delay_us = 10_000;
    let counts = run_load(&mut cluster, 300, 5);
    assert!(counts.round_count > 1000 && counts.ledger_round_count == 0, "{counts:?}");
}

#[test]
fn distant_provider_is_awaited_again_after_a_pause() {
    let mut cluster = start_three_sites();
    for is_paused in [false, true, false] {
        cluster.providers[0].is_paused = is_paused;
        assert!(run_load(&mut cluster, 200, 2).ledger_round_count > 0 || !is_paused);
    }
    assert_eq!(run_load(&mut cluster, 200, 2).ledger_round_count, 0);
}

#[test]
fn stalls_of_a_provider_do_not_lengthen_the_wait_for_it() {
    let mut cluster = start_cluster(ShardConfig::default());
    run_load(&mut cluster, 300, 2);
    for pause_ms in [90, 150, 250, 350] {
        for time_ms in 0..pause_ms + 50 {
            cluster.providers[0].is_paused = time_ms < pause_ms;
            let client = cluster.env.random.draw_index(BUCKET_COUNT);
            let entry = cluster.create_entry(cluster.env.topology.buckets[client].id);
            cluster.start_write(entry, WriteOptions { client, ..WriteOptions::default() });
            cluster.run_for(1_000);
        }
    }
    assert!(finish_requests(&mut cluster, SECOND_US));
    cluster.run_for(SECOND_US);
    cluster.providers[0].is_paused = true;
    for client in 0..BUCKET_COUNT {
        let layout = &cluster.env.topology.buckets[client];
        let (bucket, first_provider) = (layout.id, layout.members.into_iter().find(|index| *index != 0));
        let entry = cluster.create_entry(bucket);
        cluster.start_write(entry, WriteOptions { client, first_provider, ..WriteOptions::default() });
    }
    // This allows for a takeover after two vote timeouts, and for a round through the ledger.
    assert!(finish_requests(&mut cluster, 250_000));
}

#[test]
fn writes_are_saved_within_5_s_after_the_power_of_a_site_returns() {
    let mut cluster = start_three_sites();
    run_load(&mut cluster, 100, 1);
    [0, 3].into_iter().for_each(|index| cluster.cut_power(index));
    run_load(&mut cluster, 50, 20);
    [0, 3].into_iter().for_each(|index| cluster.power_on(index));
    assert!(finish_requests(&mut cluster, 5 * SECOND_US));
}

#[test]
fn write_does_not_wait_for_the_fetches_of_a_returning_provider() {
    let mut cluster = start_cluster(ShardConfig::default());
    cluster.cut_power(0);
    run_load(&mut cluster, 200, 3);
    assert!(finish_requests(&mut cluster, 5 * SECOND_US));
    cluster.env.network.filter = Some(Box::new(|envelope| !matches!(envelope.packet, Packet::FetchReply { .. })));
    cluster.power_on(0);
    cluster.run_for(SECOND_US / 2);
    for index in 0..BUCKET_COUNT {
        let entry = cluster.create_entry(cluster.env.topology.buckets[index].id);
        cluster.start_write(entry, WriteOptions { client: BUCKET_COUNT + index, ..WriteOptions::default() });
    }
    // This allows for one vote timeout, but not for a takeover or a client's failover timeout.
    assert!(finish_requests(&mut cluster, 170_000));
}

#[test]
fn only_distant_follower_is_awaited_again_although_the_ledger_is_nearer() {
    let mut script = Script::start_honest();
    script.env.network.link_delays_us.insert((Node::Provider(X), Node::Provider(A)), 60_000);
    script.providers[X].is_paused = true;
    script.save_entry_at(A);
    script.providers[X].is_paused = false;
    (0..2).for_each(|_| script.save_entry_at(A));
    let decision = script.get_decision().expect("the ledger has decided a round during the pause");
    script.save_entry_at(A);
    assert_eq!(script.get_decision(), Some(decision));
}
