//! Measures 5 nodes with default settings at full size. Run it with
//! `cargo test --release -p bucketlog-ledger --test node load:: -- --ignored --nocapture --test-threads 1`.

use std::collections::HashMap;
use std::fs;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::{Duration, Instant};

use bucketlog_ledger::LedgerConfig;
use bucketlog_ledger::state::Outcome;
use bucketlog_proof::market::{MONTH_MS, MarketAction, MarketOperation, MarketQuery, Plan, Purchase};
use bucketlog_proof::{BucketRequest, Credits, Digest, Operation, Record, SigningKey, Transaction};
use bucketlog_rpc::{LedgerClient, TlsIdentity};
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::{sleep, sleep_until};

use crate::cluster::{Cluster, TIMEOUT, wait_until};
use crate::disk_faults::list_files;
use crate::fixtures::Parties;
use crate::workload::read_feed;

const PROVIDER_COUNT: u32 = 60;
const CREATION_BATCH: u32 = 4000;
/// The parts of a large state's creation that are measured separately.
const CREATION_STEP_COUNT: u32 = 20;
/// The buckets of the first transactions have one owner, so that decisions can name them.
const KNOWN_BUCKET_COUNT: u32 = 600_000;
const BUCKET_COUNT: u32 = 3_000_000;
const FLOOD_CLIENT_COUNT: usize = 24;
const FLOOD_CALL_COUNT: usize = 6000;

/// For each decision in flight: its scheduled time, and the number of feeds that have delivered it.
type PendingDecisions = Arc<Mutex<HashMap<Digest, (Instant, u8)>>>;

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
#[ignore = "takes about two minutes and 10 GB of disk"]
async fn measure_full_size() {
    let mut cluster = start_cluster(5).await;
    measure_phase(&cluster, "idle", sleep(Duration::from_secs(10))).await;
    measure_phase(&cluster, "creation of 3,000,000 buckets", create_buckets(&cluster, 0..BUCKET_COUNT)).await;
    let size = cluster.client.get_status().await.unwrap().history_size;
    let records = read_feed(&cluster.client, cluster.parties.get_provider(0).public_key(), size);
    let records = measure_phase(&cluster, "one provider's whole feed", records).await;
    assert!(records.len() >= (3 * BUCKET_COUNT / PROVIDER_COUNT) as usize);

    measure_phase(&cluster, "renewal of 600,000 buckets", renew_buckets(&cluster)).await;
    let start = Instant::now();
    cluster.client.query_market(&MarketQuery::Listings).await.unwrap();
    println!("settlement of all providers: {:.1?}", start.elapsed());

    for (round, rate, batch_size) in [(1, 200, 1), (2, 2000, 1), (3, 20_000, 10), (4, 50_000, 50)] {
        let name = format!("{rate} decisions/s in batches of {batch_size}");
        measure_phase(&cluster, &name, decide_rounds(&cluster, round, rate, batch_size)).await;
    }
    measure_failovers(&mut cluster).await;
    measure_rebuild(&mut cluster, 5).await;
}

/// Measures the memory, restart and rebuild of three nodes with `BUCKET_COUNT` buckets. A node needs about 1 KB for each.
/// No part of the creation starts after `CREATION_SECONDS`.
#[tokio::test(flavor = "multi_thread")]
#[ignore = "takes about 15 minutes and 90 GB of disk"]
async fn measure_large_state() {
    let bucket_count = std::env::var("BUCKET_COUNT").map_or(10 * BUCKET_COUNT, |count| count.parse().unwrap());
    let max_seconds = std::env::var("CREATION_SECONDS").map_or(u64::MAX, |seconds| seconds.parse().unwrap());
    let (mut cluster, start) = (create_cluster(3), Instant::now());
    // The rate limit lets one address create about 10,000 buckets a second.
    cluster.configs.iter_mut().for_each(|config| config.admission.source_cpu_percent = 0);
    cluster.start_network().await;
    let step_count = bucket_count.div_ceil(CREATION_STEP_COUNT * CREATION_BATCH) * CREATION_BATCH;
    for first_index in
        (0..bucket_count).step_by(step_count as usize).take_while(|_| start.elapsed().as_secs() < max_seconds)
    {
        let indexes = first_index..bucket_count.min(first_index + step_count);
        measure_phase(&cluster, &format!("creation of {indexes:?}"), create_buckets(&cluster, indexes)).await;
    }
    let byte_count: u64 = list_files(&cluster.configs[0].data_directory)
        .iter()
        .filter_map(|path| Some(path.metadata().ok()?.len()))
        .sum();
    println!("one node's files: {} MB", byte_count / 1_000_000);
    measure_failovers(&mut cluster).await;
    measure_rebuild(&mut cluster, 1).await;
    measure_phase(&cluster, "20,000 decisions/s", decide_rounds(&cluster, u32::MAX.into(), 20_000, 10)).await;
    measure_phase(&cluster, "renewal of 600,000 buckets", renew_buckets(&cluster)).await;
}

/// Empties a follower, and submits 2,000 decisions/s from `first_round` on until it is ready again.
async fn measure_rebuild(cluster: &mut Cluster, first_round: u64) {
    let follower = (cluster.find_leader().await + 1) % cluster.configs.len();
    cluster.kill_nodes(&[follower]);
    fs::remove_dir_all(&cluster.configs[follower].data_directory).unwrap();
    cluster.start_nodes(&[follower]);
    let decide_until_ready = async {
        for round in first_round.. {
            decide_rounds(cluster, round, 2000, 1).await;
            if cluster.is_ready(follower).await {
                break;
            }
        }
    };
    measure_phase(cluster, "rebuild of an empty node, rounded up", decide_until_ready).await;
}

/// Measures 10,000 decisions/s beside each kind of client call, of which `FLOOD_CALL_COUNT` are always in progress.
#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
#[ignore = "takes about two minutes"]
async fn measure_overload() {
    let cluster = start_cluster(5).await;
    create_buckets(&cluster, 0..KNOWN_BUCKET_COUNT).await;
    for (round, flood) in (1..).zip([None, Some(Flood::Lookups), Some(Flood::Proofs), Some(Flood::Creations)]) {
        let (call_count, start) = (Arc::new(AtomicU32::new(0)), Instant::now());
        let _callers = flood.map(|flood| start_flood(&cluster, flood, &call_count));
        measure_phase(&cluster, &format!("flood {flood:?}"), decide_rounds(&cluster, round, 10_000, 5)).await;
        println!(
            "  {:.0} calls/s answered",
            f64::from(call_count.load(Ordering::Relaxed)) / start.elapsed().as_secs_f64()
        );
    }
}

/// Measures the CPU time of 10,000 decisions/s, and the highest rate when each provider has one transaction in flight.
#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
#[ignore = "takes about a minute"]
async fn measure_decisions() {
    const BATCH_SIZE: u32 = 250;
    let bucket_count = std::env::var("BUCKET_COUNT").map_or(BUCKET_COUNT, |count| count.parse().unwrap());
    let mut cluster = start_cluster(5).await;
    measure_failovers(&mut cluster).await;
    measure_phase(&cluster, "creation", create_buckets(&cluster, 0..bucket_count)).await;
    measure_phase(&cluster, "30,000 lookups", look_up_buckets(&cluster, 30_000)).await;
    measure_phase(&cluster, "10,000 decisions/s", decide_rounds(&cluster, 1, 10_000, 4)).await;
    let sign_transactions = |provider_index| {
        let parties = cluster.parties.clone();
        spawn_blocking(move || {
            let list_values = |round| {
                (provider_index..KNOWN_BUCKET_COUNT).step_by(PROVIDER_COUNT as usize).map(move |index| (index, round))
            };
            let values: Vec<_> =
                (2..4).flat_map(list_values).map(|(index, round)| parties.build_value(index, round)).collect();
            values
                .chunks(BATCH_SIZE as usize)
                .map(|values| parties.sign_submissions(provider_index, values))
                .collect::<Vec<_>>()
        })
    };
    let transactions = futures::future::try_join_all((0..PROVIDER_COUNT).map(sign_transactions)).await.unwrap();
    let (status, start_time) = (cluster.client.get_status().await.unwrap(), Instant::now());
    let (mut feeds, mut providers) = (JoinSet::new(), JoinSet::new());
    for (index, transactions) in (0..).zip(transactions) {
        let client = cluster.connect_as_provider(index);
        feeds.spawn(client.follow(cluster.parties.get_provider(index).public_key(), status.history_size).count());
        providers.spawn(async move {
            for transaction in transactions {
                let Operation::SubmitRounds(submissions) = &transaction.operation else { unreachable!() };
                let expected = Outcome::Decisions(submissions.iter().map(|item| Some(item.value)).collect());
                assert_eq!(client.submit(&transaction).await, Ok(expected));
            }
        });
    }
    println!("saturating");
    measure_phase(&cluster, "saturation", providers.join_all()).await;
    println!("highest rate: {:.0} decisions/s", f64::from(2 * KNOWN_BUCKET_COUNT) / start_time.elapsed().as_secs_f64());
}

/// Prints the disk use of one node with a retention of 10 s, under 60 anchors and 6,000 decisions a second.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "takes eight minutes"]
async fn measure_growth() {
    let mut cluster = Cluster::new(1, PROVIDER_COUNT as usize);
    cluster.has_disk_faults = false;
    cluster.configs[0].history_retention = Duration::from_secs(10);
    cluster.configs[0].snapshot_interval_bytes = 2 << 20;
    cluster.start_network().await;
    create_buckets(&cluster, 0..2 * CREATION_BATCH).await;
    let (parties, mut interval) = (&cluster.parties, tokio::time::interval(Duration::from_secs(1)));
    let clients: Vec<_> = (0..PROVIDER_COUNT).map(|index| cluster.connect_as_provider(index)).collect();
    for round in 1..=480 {
        interval.tick().await;
        let submit_transactions = async |(index, client): (u32, &LedgerClient)| {
            sleep(Duration::from_millis(14) * index).await;
            let values: Vec<_> =
                (0..100).map(|offset| parties.build_value(index + offset * PROVIDER_COUNT, round)).collect();
            client.submit(&parties.sign_submissions(index, &values)).await.unwrap();
            client
                .submit(&parties.sign_operation(index, Operation::PostAnchor(parties.build_anchor(index, 100))))
                .await
                .unwrap();
        };
        futures::future::join_all((0..).zip(&clients).map(submit_transactions)).await;
        if round % 20 == 0 {
            let [state_bytes, log_bytes] = ["raft/state", "raft/log"].map(|name| {
                let files = list_files(&cluster.configs[0].data_directory.join(name));
                files.iter().filter_map(|path| Some(path.metadata().ok()?.len())).sum::<u64>()
            });
            let [history_mb, state_mb, log_mb] =
                [cluster.client.get_status().await.unwrap().history_bytes, state_bytes, log_bytes]
                    .map(|bytes| bytes / 1_000_000);
            println!("{history_mb} MB of records appended: state {state_mb} MB, log {log_mb} MB");
        }
    }
    let (bucket, genesis) = (parties.get_bucket_id(0), &cluster.genesis);
    cluster
        .client
        .lookup_bucket(bucket)
        .await
        .unwrap()
        .unwrap()
        .verify(&bucket, genesis, &bucketlog_proof::DirectVerifier)
        .unwrap();
}

#[derive(Clone, Copy, Debug)]
enum Flood {
    Lookups,
    Proofs,
    Creations,
}

fn start_flood(cluster: &Cluster, flood: Flood, call_count: &Arc<AtomicU32>) -> JoinSet<()> {
    let connect = |_| LedgerClient::new(&TlsIdentity::generate(cluster.parties.network), &cluster.genesis);
    let clients: Vec<_> = (0..FLOOD_CLIENT_COUNT).map(connect).collect();
    let start_caller = |client: &LedgerClient| {
        let (client, parties, call_count) = (client.clone(), cluster.parties.clone(), call_count.clone());
        async move {
            loop {
                let bucket = parties.get_bucket_id(rand::random_range(0..KNOWN_BUCKET_COUNT));
                let is_answered = match flood {
                    Flood::Lookups => client.get_bucket(bucket).await.is_ok(),
                    Flood::Proofs => {
                        client.prove_record(rand::random_range(0..KNOWN_BUCKET_COUNT.into())).await.is_ok()
                    }
                    Flood::Creations => {
                        let index = rand::random_range(KNOWN_BUCKET_COUNT..1 << 31);
                        client.submit(&parties.sign_creation(index..index + 8)).await.is_ok()
                    }
                };
                call_count.fetch_add(is_answered.into(), Ordering::Relaxed);
            }
        }
    };
    clients.iter().cycle().take(FLOOD_CALL_COUNT).map(start_caller).collect()
}

async fn start_cluster(node_count: u16) -> Cluster {
    let mut cluster = create_cluster(node_count);
    cluster.start_network().await;
    cluster
}

fn create_cluster(node_count: u16) -> Cluster {
    let mut cluster = Cluster::new(node_count, PROVIDER_COUNT as usize);
    cluster.has_disk_faults = false;
    cluster.parties.third_primary_count = PROVIDER_COUNT - 2;
    for config in &mut cluster.configs {
        *config = LedgerConfig::new(config.data_directory.clone(), config.listen_address, config.http_address);
    }
    cluster
}

/// Prints the duration of `phase`, and each node's CPU use, peak memory and term.
async fn measure_phase<T>(cluster: &Cluster, name: &str, phase: impl Future<Output = T>) -> T {
    let read_process_file =
        |index, file| fs::read_to_string(format!("/proc/{}/{file}", cluster.get_process_id(index))).unwrap();
    let read_cpu_ticks = |index| -> u64 {
        read_process_file(index, "stat").split(' ').skip(13).take(2).map(|field| field.parse::<u64>().unwrap()).sum()
    };
    let (start, start_ticks) = (Instant::now(), Vec::from_iter((0..cluster.configs.len()).map(read_cpu_ticks)));
    let output = phase.await;
    let seconds = start.elapsed().as_secs_f64();
    print!("{name}: {seconds:.1} s;");
    for (index, start_ticks) in start_ticks.into_iter().enumerate() {
        let status = read_process_file(index, "status");
        let peak_kib: u64 =
            status.split_whitespace().skip_while(|word| *word != "VmHWM:").nth(1).unwrap().parse().unwrap();
        print!(" {:.1}% CPU {} MiB,", (read_cpu_ticks(index) - start_ticks) as f64 / seconds, peak_kib >> 10);
    }
    println!(" term {:?}", cluster.read_metric(0, "term").await);
    output
}

async fn create_buckets(cluster: &Cluster, indexes: Range<u32>) {
    let create_batch = async |first_index: u32| {
        let parties = cluster.parties.clone();
        let transaction = spawn_blocking(move || sign_creation(&parties, first_index)).await.unwrap();
        let outcome = cluster.client.submit(&transaction).await.unwrap();
        assert!(matches!(outcome, Outcome::Buckets(results) if results.iter().all(Result::is_ok)));
    };
    stream::iter(indexes.step_by(CREATION_BATCH as usize)).for_each_concurrent(16, create_batch).await;
}

async fn renew_buckets(cluster: &Cluster) {
    let parties = &cluster.parties;
    let min_paid_until_ms = cluster.read_metric(0, "time_ms").await.unwrap() + 2 * MONTH_MS;
    for (nonce, first_index) in (0..).zip((0..KNOWN_BUCKET_COUNT).step_by(CREATION_BATCH as usize)) {
        let buckets = (first_index..first_index + CREATION_BATCH).map(|index| parties.get_bucket_id(index)).collect();
        let purchase = Purchase { buckets, min_plan: Plan::default(), min_paid_until_ms, max_cost: Credits(u128::MAX) };
        let operation =
            Operation::Market(MarketOperation { nonce, request_id: 0, action: MarketAction::Purchase(purchase) });
        cluster.client.submit(&Transaction::sign(operation, &parties.owner, &parties.network)).await.unwrap();
    }
}

fn sign_creation(parties: &Parties, first_index: u32) -> Transaction {
    let indexes = first_index..first_index + CREATION_BATCH;
    if first_index < KNOWN_BUCKET_COUNT {
        return parties.sign_creation(indexes);
    }
    let sign_request =
        |index| BucketRequest::sign(&SigningKey::generate(), &parties.network, 0, parties.get_primaries(index));
    parties.sign_operation(0, Operation::CreateBuckets(indexes.map(sign_request).collect()))
}

/// Submits decisions on a fixed schedule for 8 s, and prints the time until all three primaries' feeds deliver each.
async fn decide_rounds(cluster: &Cluster, round: u64, rate: u32, batch_size: u32) {
    let parties = cluster.parties.clone();
    let sign_transaction = move |index: u32| {
        let first_bucket = index / PROVIDER_COUNT * batch_size * PROVIDER_COUNT + index % PROVIDER_COUNT;
        let build_value = |offset| parties.build_value(first_bucket + offset * PROVIDER_COUNT, round);
        let values: Vec<_> = (0..batch_size).map(build_value).collect();
        (parties.sign_submissions(index, &values), values)
    };
    let transactions: Vec<_> =
        spawn_blocking(move || (0..8 * rate / batch_size).map(sign_transaction).collect()).await.unwrap();
    let (pending, latencies) = (PendingDecisions::default(), Arc::<Mutex<Vec<Duration>>>::default());
    let from_index = cluster.client.get_status().await.unwrap().history_size;
    let (mut feeds, mut clients) = (JoinSet::new(), Vec::new());
    for provider in &cluster.parties.providers {
        let client = LedgerClient::new(&TlsIdentity::new(provider, cluster.parties.network), &cluster.genesis);
        client.get_provider(provider.public_key()).await.unwrap();
        let mut feed = client.follow(provider.public_key(), from_index);
        feed.next().await;
        let (pending, latencies) = (pending.clone(), latencies.clone());
        feeds.spawn(feed.flat_map(|batch| stream::iter(batch.records)).for_each(move |item| {
            latencies.lock().extend(count_delivery(&pending, &item.record));
            async {}
        }));
        clients.push(client.with_timeout(TIMEOUT));
    }
    let (start, mut submissions) = (Instant::now(), JoinSet::new());
    for (index, (transaction, values)) in transactions.into_iter().enumerate() {
        let scheduled_time = start + Duration::from_secs(1) * batch_size * index as u32 / rate;
        sleep_until(scheduled_time.into()).await;
        pending.lock().extend(values.iter().map(|value| (value.proposal, (scheduled_time, 0))));
        let client = clients[index % clients.len()].clone();
        submissions.spawn(async move { client.submit(&transaction).await.unwrap() });
    }
    submissions.join_all().await;
    wait_until("the feeds deliver each decision", async || pending.lock().is_empty().then_some(())).await;
    let mut latencies = latencies.lock();
    latencies.sort_unstable();
    let [p50, p99, max] = [50, 99, 100].map(|percent| latencies[(latencies.len() - 1) * percent / 100]);
    println!("  submission to three feeds: p50 {p50:.1?}, p99 {p99:.1?}, max {max:.1?}");
}

/// Returns the decision's latency if this was its third delivery.
fn count_delivery(pending: &PendingDecisions, record: &Record) -> Option<Duration> {
    let Record::Decision(value) = record else { return None };
    let mut pending = pending.lock();
    let (_, delivery_count) = pending.get_mut(&value.proposal)?;
    *delivery_count += 1;
    if *delivery_count < 3 { None } else { pending.remove(&value.proposal).map(|(time, _)| time.elapsed()) }
}

async fn measure_failovers(cluster: &mut Cluster) {
    for bucket_index in BUCKET_COUNT..BUCKET_COUNT + 3 {
        let leader = cluster.find_leader().await;
        let start = Instant::now();
        cluster.kill_nodes(&[leader]);
        cluster.client.submit(&cluster.parties.sign_creation(bucket_index..bucket_index + 1)).await.unwrap();
        let failover_time = start.elapsed();
        cluster.start_stopped_nodes().await;
        println!(
            "leader killed: next commit after {failover_time:.0?}; restart {:.1?}",
            start.elapsed() - failover_time
        );
    }
}

async fn look_up_buckets(cluster: &Cluster, lookup_count: usize) {
    let clients = [0, 1, 2, 3, 4].map(|index| cluster.connect_to_node(index));
    let look_up_bucket = async |index: usize| {
        let bucket = cluster.parties.get_bucket_id(rand::random_range(0..KNOWN_BUCKET_COUNT));
        let lookup = clients[index % clients.len()].lookup_bucket(bucket).await.unwrap().unwrap();
        lookup.verify(&bucket, &cluster.genesis, &bucketlog_proof::DirectVerifier).unwrap();
    };
    stream::iter(0..lookup_count).for_each_concurrent(64, look_up_bucket).await;
}
