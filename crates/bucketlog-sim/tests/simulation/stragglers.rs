//! Writes to the buckets of providers that are much slower than their peers. All times are simulated.

use std::cell::Cell;
use std::ops::Range;
use std::rc::Rc;

use bucketlog_proof::WindowConfig;
use bucketlog_protocol::api::{AppendReply, QueuedCause, Refusal};
use bucketlog_protocol::{Input, Message, ShardConfig};
use bucketlog_sim::Cluster;
use bucketlog_sim::client::{Outcome, WriteOptions};
use bucketlog_sim::packet::{Node, Packet};
use bucketlog_sim::random::Random;
use bucketlog_sim::topology::Topology;

use crate::script::SECOND_US;

const PROVIDER_COUNT: usize = 12;
const BUCKET_COUNT: usize = 1000;
const CLIENT_COUNT: usize = 2;
const WRITE_INTERVAL_US: u64 = 1_000;

/// The writes to the buckets of provider 0.
#[derive(Debug)]
struct LoadResult {
    p50_us: u64,
    p99_us: u64,
    /// Of all buckets.
    decision_count: usize,
}

fn start_cluster() -> Cluster {
    let mut random = Random::from_seed(0);
    let draw_members = |_| {
        let mut indexes = Vec::from_iter(0..PROVIDER_COUNT);
        random.shuffle_items(&mut indexes);
        [indexes[0], indexes[1], indexes[2]]
    };
    let memberships = Vec::from_iter((0..BUCKET_COUNT).map(draw_members));
    let topology = Topology::new(PROVIDER_COUNT, &memberships, WindowConfig::default());
    let mut cluster = Cluster::start(Topology { max_shard_count: 4, ..topology }, ShardConfig::default(), random);
    cluster.run_for(SECOND_US);
    run_load(&mut cluster, 1, |_| ());
    cluster
}

fn count_decisions(cluster: &Cluster) -> usize {
    let buckets = cluster.env.topology.buckets.iter();
    buckets.map(|layout| cluster.env.checker.get_history(&layout.id).decisions.len()).sum()
}

/// Calls `inject_fault` before each write, and until all are saved.
fn run_load(cluster: &mut Cluster, duration_s: u64, inject_fault: impl Fn(&mut Cluster)) -> LoadResult {
    let (end_us, earlier_count) = (cluster.env.now_us + duration_s * SECOND_US, count_decisions(cluster));
    let (mut pending_writes, mut latencies_us) = (Vec::new(), Vec::new());
    while cluster.env.now_us < end_us || !pending_writes.is_empty() {
        assert!(cluster.env.now_us < end_us + 30 * SECOND_US, "{} writes are unsaved", pending_writes.len());
        inject_fault(cluster);
        if cluster.env.now_us < end_us {
            let bucket_index = cluster.env.random.draw_index(BUCKET_COUNT);
            let layout = &cluster.env.topology.buckets[bucket_index];
            let (bucket, is_affected) = (layout.id, layout.members.contains(&0));
            let entry = cluster.create_entry(bucket);
            let options = WriteOptions { client: bucket_index % CLIENT_COUNT, ..WriteOptions::default() };
            pending_writes.push((cluster.start_write(entry, options), cluster.env.now_us, is_affected));
        }
        cluster.run_for(WRITE_INTERVAL_US);
        let saved = pending_writes.extract_if(.., |(index, ..)| cluster.get_outcome(*index).is_some());
        latencies_us.extend(saved.filter(|write| write.2).map(|(_, start_us, _)| cluster.env.now_us - start_us));
    }
    latencies_us.sort_unstable();
    let [p50_us, p99_us] = [50, 99].map(|percent| latencies_us[latencies_us.len() * percent / 100]);
    LoadResult { p50_us, p99_us, decision_count: count_decisions(cluster) - earlier_count }
}

/// Returns the result of the load once the fault has lasted for 2 s.
fn measure_lasting_fault(cluster: &mut Cluster, inject_fault: impl Fn(&mut Cluster)) -> LoadResult {
    run_load(cluster, 2, &inject_fault);
    run_load(cluster, 3, &inject_fault)
}

fn delay_providers(cluster: &mut Cluster, indexes: Range<usize>, delay_us: u64) {
    let nodes = (0..PROVIDER_COUNT).map(Node::Provider).chain((0..CLIENT_COUNT).map(Node::Client));
    for node in nodes.chain([Node::Ledger]) {
        let links = indexes.clone().map(|index| ((Node::Provider(index), node), delay_us));
        cluster.env.network.link_delays_us.extend(links);
    }
}

fn count_packets(cluster: &mut Cluster, predicate: fn(&Packet) -> bool) -> Rc<Cell<usize>> {
    let count = Rc::new(Cell::new(0));
    let counter = count.clone();
    cluster.env.network.filter = Some(Box::new(move |envelope| {
        counter.update(|count| count + usize::from(predicate(&envelope.packet)));
        true
    }));
    count
}

fn is_referral(packet: &Packet) -> bool {
    matches!(
        packet,
        Packet::AppendReply {
            reply: AppendReply::Refused(Refusal::CatchingUp | Refusal::Queued { cause: QueuedCause::Referral, .. }),
            ..
        }
    )
}

#[test]
fn slow_provider_costs_its_buckets_at_most_twice_as_much_as_a_dead_one() {
    let mut cluster = start_cluster();
    cluster.cut_power(0);
    let dead = measure_lasting_fault(&mut cluster, |_| ());
    let faults: [(_, fn(&mut Cluster)); 4] = [
        ("delay of 80 ms", |cluster| delay_providers(cluster, 0..1, 80_000)),
        ("delay of 300 ms", |cluster| delay_providers(cluster, 0..1, 300_000)),
        ("slow disk", |cluster| cluster.providers[0].conditions.max_sync_delay_us = 100_000),
        ("stalls", |cluster| cluster.providers[0].is_paused = cluster.env.now_us % 150_000 < 75_000),
    ];
    for (name, inject_fault) in faults {
        let slow = measure_lasting_fault(&mut start_cluster(), inject_fault);
        println!("{name}: {slow:?} against {dead:?}");
        assert!(slow.p50_us <= 2 * dead.p50_us && slow.p99_us <= 2 * dead.p99_us, "{name}");
    }
}

#[test]
fn recovered_provider_needs_no_ledger_and_leads_again() {
    let mut cluster = start_cluster();
    let referral_count = count_packets(&mut cluster, is_referral);
    let slow = run_load(&mut cluster, 2, |cluster| delay_providers(cluster, 0..1, 80_000));
    assert!(slow.decision_count > 300 && referral_count.get() > 0, "{slow:?}");
    run_load(&mut cluster, 5, |cluster| delay_providers(cluster, 0..1, 0));
    referral_count.set(0);
    // The clients return after 10 s.
    assert_eq!((run_load(&mut cluster, 6, |_| ()).decision_count, referral_count.get()), (0, 0));
}

#[test]
fn straggler_does_not_make_a_client_upload_a_large_blob_again() {
    let mut cluster = start_cluster();
    run_load(&mut cluster, 2, |cluster| delay_providers(cluster, 0..1, 30_000));
    let referral_count = count_packets(&mut cluster, is_referral);
    let bucket = cluster.env.topology.buckets.iter().find(|layout| layout.members.contains(&0)).unwrap().id;
    for (client, byte_count, expected_count) in [(CLIENT_COUNT, 20_000, 0), (CLIENT_COUNT + 1, 100, 1)] {
        let entry = cluster.create_large_entry(bucket, byte_count);
        let index = cluster.start_write(entry, WriteOptions { client, first_provider: Some(0), ..Default::default() });
        assert!(cluster.run_until(SECOND_US, |cluster| cluster.get_outcome(index).is_some()));
        assert_eq!(referral_count.get(), expected_count, "{byte_count} bytes");
    }
}

#[test]
fn refusal_is_unconfirmed_while_a_straggler_keeps_the_entry() {
    let mut cluster = start_cluster();
    let layout = cluster.env.topology.buckets.iter().find(|layout| layout.members.contains(&0)).unwrap();
    let (bucket, peer) = (layout.id, layout.members.into_iter().find(|index| *index != 0).unwrap());
    let write_at = |cluster: &mut Cluster, entry, provider| {
        let options = WriteOptions { client: CLIENT_COUNT, first_provider: Some(provider), ..Default::default() };
        let index = cluster.start_write(entry, options);
        assert!(cluster.run_until(10 * SECOND_US, |cluster| cluster.get_outcome(index).is_some()));
        index
    };
    let grant = cluster.create_policy_entry(bucket, true);
    write_at(&mut cluster, grant, peer);
    run_load(&mut cluster, 2, |cluster| delay_providers(cluster, 0..1, 30_000));
    // The straggler misses the revocation, and does not notice that its links are silent.
    cluster.env.network.filter = Some(Box::new(|envelope| {
        let nodes = [envelope.sender, envelope.recipient];
        !nodes.contains(&Node::Provider(0)) || nodes.contains(&Node::Client(CLIENT_COUNT))
    }));
    cluster.providers[0].conditions.feed_lag_ms = 60_000;
    let revocation = cluster.create_policy_entry(bucket, false);
    write_at(&mut cluster, revocation, peer);

    let entry = cluster.create_guest_entry(bucket);
    let index = write_at(&mut cluster, entry, 0);
    assert_eq!(cluster.get_outcome(index), Some(Outcome::Unauthorized));
    assert_eq!(cluster.providers[0].process.as_ref().unwrap().shard.get_statistics().queued_entry_count, 1);
    assert!(cluster.clients.requests[index].is_refusal_unconfirmed, "the refusal of a queued entry is final");
}

#[test]
fn slowness_of_half_of_the_providers_sends_no_rounds_to_the_ledger() {
    let result = measure_lasting_fault(&mut start_cluster(), |cluster| delay_providers(cluster, 0..6, 60_000));
    assert!(result.decision_count <= 3, "{result:?}");
}

#[test]
fn slow_ledger_gets_few_hedges_and_delays_no_round() {
    let mut cluster = start_cluster();
    cluster.env.network.inbound_delays_us.insert(Node::Ledger, 300_000);
    let result = measure_lasting_fault(&mut cluster, |cluster| delay_providers(cluster, 0..1, 60_000));
    // Each provider measures the ledger twice a second. A write may wait for its bucket's previous round.
    assert!(result.decision_count <= 3 * 2 * PROVIDER_COUNT && result.p99_us < 150_000, "{result:?}");
}

#[test]
fn reports_of_one_peer_or_about_another_bucket_do_not_make_a_provider_defer() {
    let mut cluster = start_cluster();
    let announcement_count =
        count_packets(&mut cluster, |packet| matches!(packet, Packet::Peer(Message::Defer { .. })));
    let send_report = |cluster: &mut Cluster, reporter: usize, is_primary: bool| {
        let topology = &cluster.env.topology;
        let mut layouts = topology.buckets.iter().filter(|layout| layout.members.contains(&0));
        let bucket = layouts.find(|layout| layout.members.contains(&reporter) == is_primary).unwrap().id;
        let sender = topology.get_provider_id(reporter);
        cluster.send_input(0, Input::Message { sender, message: Message::ReportStraggler { bucket } });
        cluster.run_for(10_000);
    };
    for reporter in 2..PROVIDER_COUNT {
        send_report(&mut cluster, 1, true);
        send_report(&mut cluster, reporter, false);
    }
    assert_eq!(announcement_count.get(), 0);
    (2..PROVIDER_COUNT).for_each(|reporter| send_report(&mut cluster, reporter, true));
    assert_eq!(announcement_count.get(), PROVIDER_COUNT - 1);
}

#[test]
fn clients_leave_a_paused_provider_after_an_outage_of_all() {
    let mut cluster = start_cluster();
    (0..PROVIDER_COUNT).for_each(|index| cluster.cut_power(index));
    let restart_us = cluster.env.now_us + SECOND_US;
    run_load(&mut cluster, 4, |cluster| {
        if cluster.env.now_us == restart_us {
            (0..PROVIDER_COUNT).for_each(|index| cluster.power_on(index));
        }
    });
    let result = measure_lasting_fault(&mut cluster, |cluster| cluster.providers[0].is_paused = true);
    assert!(result.p99_us < 100_000, "{result:?}");
}
